//! Which engine owns which peer and flow. It is locked only when a local lookup misses.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use crate::path::FlowKey;
use crate::{MILLISECOND, Nanos, PeerId, SECOND, StreamId};

/// With this many sessions in fallback, probes are rationed to spare the firewall's table.
const RATIONED_FALLBACK_COUNT: usize = 8;

#[derive(Default)]
pub struct PeerEntry {
    generation: u32,
    is_live: bool,
    pub engine: usize,
    /// This endpoint's number for its state about the peer. It never repeats in an incarnation.
    pub session: u64,
    pub name: Option<String>,
    addresses: Vec<SocketAddr>,
    pub is_forced_tcp: bool,
}

#[derive(Default)]
pub struct Directory {
    peers: Vec<PeerEntry>,
    free_indices: Vec<u32>,
    names: BTreeMap<String, PeerId>,
    addresses: FxHashMap<SocketAddr, PeerId>,
    pub flows: FxHashMap<FlowKey, usize>,
    /// How many open streams have each 4-tuple.
    pub streams: FxHashMap<FlowKey, usize>,
    pub peer_counts: Vec<usize>,
    /// Bound paths and dials, which is what the flow budget limits.
    pub path_count: usize,
    pub fallback_count: usize,
    /// The highest path epoch seen or assigned.
    pub epoch: u64,
    last_session: u64,
    last_stream: u64,
    probes_blocked_until: Nanos,
    /// The only peer that may probe before `probes_blocked_until`.
    probing_peer: Option<PeerId>,
}

impl Directory {
    pub fn new(engine_count: usize) -> Self {
        Self {
            peer_counts: vec![0; engine_count],
            ..Self::default()
        }
    }

    pub fn get_peer_count(&self) -> usize {
        self.peers.len() - self.free_indices.len()
    }

    pub fn get_entry(&mut self, peer: PeerId) -> Option<&mut PeerEntry> {
        self.peers
            .get_mut(peer.index as usize)
            .filter(|entry| entry.is_live && entry.generation == peer.generation)
    }

    pub fn find_name(&self, name: &str) -> Option<PeerId> {
        self.names.get(name).copied()
    }

    pub fn find_address(&self, address: SocketAddr) -> Option<PeerId> {
        self.addresses.get(&address).copied()
    }

    pub fn allocate_session(&mut self) -> u64 {
        self.last_session += 1;
        self.last_session
    }

    pub fn allocate_stream(&mut self) -> StreamId {
        self.last_stream += 1;
        StreamId(self.last_stream)
    }

    pub fn add_peer(&mut self, engine: usize) -> PeerId {
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.peers.push(PeerEntry::default());
            self.peers.len() as u32 - 1
        });
        let generation = self.peers[index as usize].generation.wrapping_add(1);
        self.peers[index as usize] = PeerEntry {
            generation,
            is_live: true,
            engine,
            session: self.allocate_session(),
            ..PeerEntry::default()
        };
        self.peer_counts[engine] += 1;
        PeerId { index, generation }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.clear_addresses(peer);
        let entry = &mut self.peers[peer.index as usize];
        entry.is_live = false;
        if let Some(name) = entry.name.take() {
            self.names.remove(&name);
        }
        self.peer_counts[entry.engine] -= 1;
        self.free_indices.push(peer.index);
    }

    pub fn move_peer(&mut self, peer: PeerId, engine: usize) {
        let previous_engine =
            std::mem::replace(&mut self.peers[peer.index as usize].engine, engine);
        self.peer_counts[previous_engine] -= 1;
        self.peer_counts[engine] += 1;
    }

    pub fn set_name(&mut self, peer: PeerId, name: &str) {
        self.peers[peer.index as usize].name = Some(name.to_owned());
        self.names.insert(name.to_owned(), peer);
    }

    pub fn set_address(&mut self, peer: PeerId, address: SocketAddr) {
        if let Some(previous) = self.addresses.insert(address, peer) {
            self.peers[previous.index as usize]
                .addresses
                .retain(|&other| other != address);
        }
        self.peers[peer.index as usize].addresses.push(address);
    }

    /// Returns the peer's address that follows `current`, cyclically, or else its first.
    pub fn find_next_address(
        &self,
        peer: PeerId,
        current: Option<SocketAddr>,
    ) -> Option<SocketAddr> {
        let addresses = &self.peers[peer.index as usize].addresses;
        let mut rest = addresses
            .iter()
            .skip_while(|&&other| Some(other) != current);
        rest.nth(1).or(addresses.first()).copied()
    }

    pub fn has_address(&self, peer: PeerId) -> bool {
        !self.peers[peer.index as usize].addresses.is_empty()
    }

    pub fn clear_addresses(&mut self, peer: PeerId) {
        for address in std::mem::take(&mut self.peers[peer.index as usize].addresses) {
            self.addresses.remove(&address);
        }
    }

    /// Returns whether `peer` may probe for framing now. A failed probe leaves a firewall entry
    /// behind, so a large fallback probes one peer at a time, and repeats a failure on its 4-tuple.
    pub fn begin_probe(&mut self, now: Nanos, peer: PeerId) -> bool {
        if self.fallback_count < RATIONED_FALLBACK_COUNT {
            return true;
        }
        if now >= self.probes_blocked_until {
            self.probes_blocked_until = now + 10 * SECOND;
            self.probing_peer = Some(peer);
        }
        self.probing_peer == Some(peer)
    }

    /// Lets other peers probe, because the probe of `peer` found no block.
    pub fn end_probe(&mut self, now: Nanos, peer: PeerId) {
        if self
            .probing_peer
            .take_if(|probing| *probing == peer)
            .is_some()
        {
            self.probes_blocked_until = now + MILLISECOND;
        }
    }
}
