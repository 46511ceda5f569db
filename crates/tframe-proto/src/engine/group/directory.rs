//! Which engine owns which peer and flow. It is locked only when a local lookup misses.

use std::net::SocketAddr;

use hashlink::LinkedHashMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::connection::{DelayMonitor, FlowPingTable, OfferTable, PingTable, RateLimit, Registry};
use crate::event::SubflowId;
use crate::path::FlowKey;
use crate::timeouts::{
    HALF_OPEN_ENTRY_NS, MOVE_INTERVAL_NS, RATIONED_PROBE_GAP_NS, RATIONED_PROBE_TIMEOUT_NS,
};
use crate::{Config, Nanos, StreamId};

/// With this many sessions in fallback, probes are rationed to spare the firewall's table.
const RATIONED_FALLBACK_COUNT: usize = 8;

pub struct Directory {
    pub(super) registry: Registry,
    pub flows: FxHashMap<FlowKey, usize>,
    /// How many open streams have each 4-tuple.
    pub streams: FxHashMap<FlowKey, usize>,
    pub offers: OfferTable,
    /// Bound paths and dials, which is what the flow budget limits.
    pub path_count: usize,
    pub fallback_count: usize,
    /// Until this time, `path_count` may include the paths that one engine has evicted together.
    pub evicting_until: Nanos,
    /// The ports besides `Config::dial_ports` that may have carried a flow.
    pub added_ports: FxHashSet<u16>,
    /// How often the claim probes of each address have left a silent port, and when they last did, oldest first.
    claim_rotations: LinkedHashMap<SocketAddr, (usize, Nanos), FxBuildHasher>,
    pub pings: PingTable,
    pub delays: DelayMonitor,
    /// Each lossy flow that is left keeps its firewall entry for a while. With 800 hosts, this burst fits the table.
    pub move_limit: RateLimit<16, MOVE_INTERVAL_NS>,
    pub flow_pings: FlowPingTable,
    /// By engine, the subflows that its drain waits for.
    pub draining_subflows: FxHashMap<usize, Vec<SubflowId>>,
    last_stream: u64,
    probes_blocked_until: Nanos,
    /// The only peer that may probe before `probes_blocked_until`.
    probing_peer: Option<SubflowId>,
}

impl Directory {
    pub fn new(registry: Registry) -> Self {
        Self {
            offers: OfferTable::default(),
            registry,
            flows: FxHashMap::default(),
            streams: FxHashMap::default(),
            path_count: 0,
            fallback_count: 0,
            evicting_until: 0,
            added_ports: FxHashSet::default(),
            claim_rotations: LinkedHashMap::default(),
            pings: PingTable::default(),
            delays: DelayMonitor::default(),
            move_limit: RateLimit::default(),
            flow_pings: FlowPingTable::default(),
            draining_subflows: FxHashMap::default(),
            last_stream: 0,
            probes_blocked_until: 0,
            probing_peer: None,
        }
    }

    /// Returns whether no connection or ping has the 4-tuple.
    pub fn is_key_free(&self, key: FlowKey) -> bool {
        !self.flows.contains_key(&key)
            && !self.streams.contains_key(&key)
            && !self.pings.has_key(key)
            && !self.flow_pings.has_key(key)
    }

    /// Prefers the same port every time, so that a firewall which keeps half-open entries blocks no other.
    pub fn find_probe_key(&self, address: SocketAddr, dial_ports: &[u16]) -> Option<FlowKey> {
        dial_ports
            .iter()
            .map(|&port| FlowKey::new(address, port))
            .rfind(|&key| self.is_key_free(key))
    }

    /// The same for a claim probe, which starts at the port that the previous one has moved to.
    pub fn find_claim_key(&self, address: SocketAddr, config: &Config) -> Option<FlowKey> {
        let mut ports = config.dial_ports.clone();
        let start = (config.get_connection_ports().len()).min(ports.len().saturating_sub(2));
        let count = self
            .get_claim_rotation(address)
            .checked_rem(ports.len() - start)?;
        ports[start..].rotate_right(count);
        self.find_probe_key(address, &ports)
    }

    fn get_claim_rotation(&self, address: SocketAddr) -> usize {
        self.claim_rotations
            .get(&address)
            .map_or(0, |entry| entry.0)
    }

    pub fn rotate_claim_port(&mut self, now: Nanos, address: SocketAddr) {
        let count = self.get_claim_rotation(address) + 1;
        let rotations = &mut self.claim_rotations;
        while (rotations.front()).is_some_and(|(_, entry)| now >= entry.1 + HALF_OPEN_ENTRY_NS) {
            rotations.pop_front();
        }
        rotations.insert(address, (count, now));
    }

    pub fn add_stream(&mut self, key: FlowKey) {
        *self.streams.entry(key).or_default() += 1;
    }

    pub fn remove_stream(&mut self, key: FlowKey) {
        if let Some(count @ 2..) = self.streams.remove(&key) {
            self.streams.insert(key, count - 1);
        }
    }

    pub fn allocate_stream(&mut self) -> StreamId {
        self.last_stream += 1;
        StreamId(self.last_stream)
    }

    /// Returns whether `peer` may probe for framing now. A failed probe leaves a firewall entry
    /// behind, so a large fallback probes one peer at a time, and repeats a failure on its 4-tuple.
    pub fn begin_probe(&mut self, now: Nanos, peer: SubflowId) -> bool {
        if self.fallback_count < RATIONED_FALLBACK_COUNT {
            return true;
        }
        if now >= self.probes_blocked_until {
            self.probes_blocked_until = now + RATIONED_PROBE_TIMEOUT_NS;
            self.probing_peer = Some(peer);
        }
        self.probing_peer == Some(peer)
    }

    /// Lets other peers probe, because the probe of `peer` found no block.
    pub fn end_probe(&mut self, now: Nanos, peer: SubflowId) {
        if self
            .probing_peer
            .take_if(|probing| *probing == peer)
            .is_some()
        {
            self.probes_blocked_until = now + RATIONED_PROBE_GAP_NS;
        }
    }
}
