//! The routes of an engine's flows.

use std::net::IpAddr;

use rustc_hash::FxHashMap;

use super::Route;
use crate::path::FlowKey;
use crate::wire::packet::Segment;

#[derive(Default)]
pub(super) struct FlowTable {
    /// Packed keys stay in a register, and make an entry 16 bytes instead of 32.
    ipv4: FxHashMap<u64, Route>,
    ipv6: FxHashMap<FlowKey, Route>,
}

#[inline(always)]
fn pack_fields(remote_ip: u32, remote_port: u16, local_port: u16) -> u64 {
    u64::from(remote_port) << 48 | u64::from(local_port) << 32 | u64::from(remote_ip)
}

fn pack_ipv4_key(key: FlowKey) -> Option<u64> {
    let IpAddr::V4(ip) = key.remote_ip else {
        return None;
    };
    Some(pack_fields(ip.to_bits(), key.remote_port, key.local_port))
}

impl FlowTable {
    #[inline(always)]
    pub fn find_route(&self, segment: &Segment<'_>) -> Option<Route> {
        let header = &segment.header;
        match segment.get_ipv4_source() {
            Some(ip) => self
                .ipv4
                .get(&pack_fields(
                    ip,
                    header.source_port,
                    header.destination_port,
                ))
                .copied(),
            None => self.ipv6.get(&FlowKey::from_segment(segment)).copied(),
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
