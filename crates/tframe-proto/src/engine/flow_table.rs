//! The routes of an engine's flows.

use std::net::IpAddr;

use rustc_hash::FxHashMap;

use super::Route;
use crate::path::FlowKey;

#[derive(Default)]
pub(super) struct FlowTable {
    /// Packed keys stay in a register, and make an entry 16 bytes instead of 32.
    ipv4: FxHashMap<u64, Route>,
    ipv6: FxHashMap<FlowKey, Route>,
}

#[inline(always)]
fn pack_ipv4_key(key: FlowKey) -> Option<u64> {
    let IpAddr::V4(ip) = key.remote_ip else {
        return None;
    };
    let ports = u64::from(key.remote_port) << 16 | u64::from(key.local_port);
    Some(ports << 32 | u64::from(ip.to_bits()))
}

impl FlowTable {
    #[inline(always)]
    pub fn get(&self, key: FlowKey) -> Option<Route> {
        match pack_ipv4_key(key) {
            Some(packed) => self.ipv4.get(&packed).copied(),
            None => self.ipv6.get(&{ key }).copied(),
        }
    }

    pub fn insert(&mut self, key: FlowKey, route: Route) -> Option<Route> {
        match pack_ipv4_key(key) {
            Some(packed) => self.ipv4.insert(packed, route),
            None => self.ipv6.insert(key, route),
        }
    }

    pub fn remove(&mut self, key: &FlowKey) -> Option<Route> {
        match pack_ipv4_key(*key) {
            Some(packed) => self.ipv4.remove(&packed),
            None => self.ipv6.remove(key),
        }
    }
}
