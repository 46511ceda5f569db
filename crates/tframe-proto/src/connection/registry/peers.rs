//! The names that an endpoint knows.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use hashlink::LinkedHashSet;
use rustc_hash::FxBuildHasher;
use slab::Slab;
use smallvec::SmallVec;

use crate::Nanos;
use crate::connection::incarnation::is_default_name;
use crate::connection::succession::Succession;
use crate::event::{PeerId, SubflowId};

/// Names without a subflow whose incumbent is remembered, at about 300 bytes each.
const MAX_DORMANT_NAMES: usize = 1 << 16;

#[derive(Debug)]
#[cfg_attr(test, derive(Clone, Hash))]
pub struct Peer {
    generation: u32,
    pub name: Arc<str>,
    pub succession: Succession,
    /// Whether the incumbent has replaced another incarnation and has had no connection yet.
    pub is_restart_unreported: bool,
    /// Those of the incumbent, and those of candidates that have not been accepted.
    pub subflows: SmallVec<[SubflowId; 2]>,
    pub is_forced_tcp: bool,
    /// The addresses by which the operator named the peer for that.
    pub forced_addresses: Vec<std::net::SocketAddr>,
    /// No extra subflow is dialled before this time.
    pub next_extra_at: Nanos,
}

impl Peer {
    /// Iterates over the addresses by which the operator may have named the peer.
    fn iter_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let incumbent = self.succession.get_incumbent();
        let stated = incumbent.and_then(|incumbent| incumbent.location.get_dial_address());
        self.forced_addresses.iter().copied().chain(stated)
    }

    /// Records that the operator has forced the peer to TCP by naming `address`.
    pub fn force_by_address(&mut self, address: Option<std::net::SocketAddr>) {
        self.is_forced_tcp = true;
        self.forced_addresses
            .extend(address.filter(|address| !self.forced_addresses.contains(address)));
    }
}

#[derive(Debug, Default)]
#[cfg_attr(test, derive(Clone))]
pub struct PeerTable {
    peers: Slab<Peer>,
    names: BTreeMap<Arc<str>, PeerId>,
    /// Peers without a subflow, longest first.
    dormant: LinkedHashSet<PeerId, FxBuildHasher>,
    /// Names that are forced to TCP and have no peer yet, oldest first.
    forced_names: LinkedHashSet<Arc<str>>,
    last_generation: u32,
}

impl PeerTable {
    pub fn new(last_generation: u32) -> Self {
        Self {
            last_generation,
            ..Self::default()
        }
    }

    pub fn get(&self, id: PeerId) -> Option<&Peer> {
        (self.peers.get(id.index as usize)).filter(|peer| peer.generation == id.generation)
    }

    pub fn get_mut(&mut self, id: PeerId) -> Option<&mut Peer> {
        (self.peers.get_mut(id.index as usize)).filter(|peer| peer.generation == id.generation)
    }

    /// Returns how many peers have a subflow.
    pub fn get_active_count(&self) -> usize {
        self.peers.len() - self.dormant.len()
    }

    pub fn find_name(&self, name: &str) -> Option<PeerId> {
        self.names.get(name).copied()
    }

    /// Adds a subflow to the peer with `name`, which is created if necessary.
    pub fn add_subflow(&mut self, name: &str, subflow: SubflowId) -> PeerId {
        let id = self
            .find_name(name)
            .unwrap_or_else(|| self.create_peer(name.into()));
        self.dormant.remove(&id);
        self.peers[id.index as usize].subflows.push(subflow);
        id
    }

    fn create_peer(&mut self, name: Arc<str>) -> PeerId {
        self.last_generation = self.last_generation.wrapping_add(1);
        let index = self.peers.insert(Peer {
            generation: self.last_generation,
            name: name.clone(),
            succession: Succession::default(),
            is_restart_unreported: false,
            subflows: SmallVec::new(),
            is_forced_tcp: self.forced_names.remove(&name),
            forced_addresses: Vec::new(),
            next_extra_at: 0,
        });
        let id = PeerId {
            index: index as u32,
            generation: self.last_generation,
        };
        self.names.insert(name, id);
        id
    }

    /// A peer outlives its last subflow if an older incarnation could still appear under its name.
    pub fn remove_subflow(&mut self, id: PeerId, subflow: SubflowId) {
        let Some(peer) = self.get_mut(id) else { return };
        peer.subflows.retain(|other| *other != subflow);
        if !peer.subflows.is_empty() {
            return;
        }
        let incumbent = peer.succession.get_incumbent();
        // A failed first handshake must not end the forcing of the name.
        if incumbent.is_none() && peer.is_forced_tcp && peer.forced_addresses.is_empty() {
            let name = peer.name.clone();
            self.forced_names.insert(name);
            return self.remove_peer(id);
        }
        if incumbent.is_none_or(|incumbent| is_default_name(&peer.name, incumbent.id)) {
            return self.remove_peer(id);
        }
        self.dormant.insert(id);
        if self.dormant.len() > MAX_DORMANT_NAMES
            && let Some(oldest) = self.dormant.pop_front()
        {
            self.remove_peer(oldest);
        }
    }

    fn remove_peer(&mut self, id: PeerId) {
        self.names
            .remove(&self.peers.remove(id.index as usize).name);
    }

    #[cfg(test)]
    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().map(|(_, peer)| peer)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.iter_mut().map(|(_, peer)| peer)
    }
}

impl super::Registry {
    /// Sets whether a peer that connects later with the unknown `name` is forced to TCP.
    pub fn set_forced_name(&mut self, name: &str, is_forced: bool) {
        let names = &mut self.peers.forced_names;
        if !is_forced {
            names.remove(name);
        } else if names.insert(name.into()) && names.len() > self.max_peers {
            names.pop_front();
        }
    }

    /// Sets whether a peer without an accepted subflow is forced to TCP. Returns the subflows that a
    /// release affects: they hold its addresses, and would force it again at its next handshake.
    pub fn set_forced_peer(&mut self, id: PeerId, is_forced: bool) -> Vec<SubflowId> {
        let Some(peer) = self.peers.get_mut(id) else {
            return Vec::new();
        };
        peer.is_forced_tcp = is_forced;
        if is_forced {
            return Vec::new();
        }
        let addresses = Vec::from_iter(peer.iter_addresses());
        peer.forced_addresses.clear();
        let holders = Vec::from_iter(
            (addresses.into_iter())
                .filter_map(|address| self.find_address(address))
                .filter(|holder| self.entries[holder.index as usize].key.is_none()),
        );
        for &holder in &holders {
            self.set_forced_tcp(holder, false);
        }
        holders
    }

    /// Like `list_aliases`, for a peer without an accepted subflow.
    pub fn list_peer_aliases(&self, id: PeerId) -> (Vec<Arc<str>>, Vec<SocketAddr>) {
        (self.peers.get(id))
            .map(|peer| (vec![peer.name.clone()], peer.iter_addresses().collect()))
            .unwrap_or_default()
    }

    /// Returns the names and the stated or forced addresses of the peer of `id`, and of the peers that
    /// have the address of `id` among those.
    pub fn list_aliases(&mut self, id: SubflowId) -> (Vec<Arc<str>>, Vec<SocketAddr>) {
        let (mut names, mut addresses, address) = (Vec::new(), Vec::new(), self.get_address(id));
        for peer in self.peers.iter_mut() {
            if peer.subflows.contains(&id)
                || peer.iter_addresses().any(|other| Some(other) == address)
            {
                names.push(peer.name.clone());
                addresses.extend(peer.iter_addresses());
            }
        }
        (names, addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forced_name_outlives_a_failed_first_handshake() {
        let mut table = PeerTable::default();
        table.forced_names.insert("client".into());
        let subflow = SubflowId {
            index: 0,
            generation: 1,
        };
        for _ in 0..2 {
            let peer = table.add_subflow("client", subflow);
            assert!(table.get(peer).unwrap().is_forced_tcp);
            table.remove_subflow(peer, subflow);
            assert_eq!(table.find_name("client"), None);
        }
    }
}
