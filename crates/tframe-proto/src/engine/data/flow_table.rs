//! The routes of an engine's flows.

use std::net::IpAddr;

use rustc_hash::FxHashMap;

use crate::collections::{Ipv4Key, Ipv4Map};
use crate::path::FlowKey;
use crate::wire::packet::Segment;

/// Who on this engine handles a path's input.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    Peer(u32),
    Handshake(u32),
}

#[derive(Default)]
pub(crate) struct FlowTable {
    pub ipv4: Ipv4Map<Route>,
    ipv6: FxHashMap<FlowKey, Route>,
}

#[inline(always)]
fn read_ipv4_key(segment: &Segment<'_>) -> Option<Ipv4Key> {
    let header = &segment.header;
    Some(Ipv4Key::new(
        segment.get_ipv4_source()?,
        header.source_port,
        header.destination_port,
    ))
}

fn pack_ipv4_key(key: FlowKey) -> Option<Ipv4Key> {
    let IpAddr::V4(ip) = key.remote_ip else {
        return None;
    };
    Some(Ipv4Key::new(ip.to_bits(), key.remote_port, key.local_port))
}

impl FlowTable {
    #[inline(always)]
    pub fn find_route(&self, segment: &Segment<'_>) -> Option<Route> {
        match read_ipv4_key(segment) {
            Some(key) => self.ipv4.get(key),
            None => self.ipv6.get(&FlowKey::from_segment(segment)).copied(),
        }
    }

    pub fn get(&self, key: FlowKey) -> Option<Route> {
        match pack_ipv4_key(key) {
            Some(packed) => self.ipv4.get(packed),
            None => self.ipv6.get(&key).copied(),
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
            Some(packed) => self.ipv4.remove(packed),
            None => self.ipv6.remove(key),
        }
    }
}
