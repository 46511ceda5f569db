//! The extra subflows of an endpoint, and the limit on their firewall entries.
//!
//! An extra subflow borrows the address of the primary one, so it takes new messages only while both
//! still have the connections that they had when it was accepted.

use std::net::SocketAddr;

use super::{Extras, Notice, Notices, Registry, SubflowKey};
use crate::Nanos;
use crate::connection::extras::SubflowSet;
use crate::event::{PeerId, SubflowId};
use crate::timeouts::{EXTRA_CHECK_NS, EXTRA_LINGER_NS};
use crate::wire::hello::SubflowNumber;

/// Extra subflows that are dialling, open or recently closed, whichever side opened them.
const MAX_EXTRAS: usize = 32;

impl Extras {
    /// Counts a handshake, unless that would exceed the limit.
    pub fn begin_attempt(&mut self, now: Nanos) -> bool {
        self.attempts.retain(|time| now < time + EXTRA_LINGER_NS);
        let has_room = self.attempts.len() + self.subflows.len() < MAX_EXTRAS;
        self.attempts.extend(has_room.then_some(now));
        has_room
    }

    pub fn remove_subflow(&mut self, id: SubflowId) {
        self.subflows.retain(|&(extra, _)| extra != id);
    }
}

impl Registry {
    /// Creates a subflow on `engine` that dials the same incarnation as `sibling`, unless too many
    /// exist or a recent one has not connected.
    pub fn add_extra(
        &mut self,
        now: Nanos,
        sibling: SubflowId,
        number: SubflowNumber,
        engine: usize,
    ) -> Option<SubflowId> {
        let key = SubflowKey {
            number,
            ..self.get_entry(sibling)?.key?
        };
        self.find_connected_primary(key.peer)?;
        let is_allowed = now >= self.peers.get(key.peer)?.next_extra_at
            && self.has_room()
            && self.extras.begin_attempt(now);
        let peer = self.peers.get_mut(key.peer).filter(|_| is_allowed)?;
        peer.next_extra_at = now + EXTRA_CHECK_NS;
        let (name, id) = (peer.name.clone(), self.add_subflow(engine));
        self.peers.add_subflow(&name, id);
        self.set_key(id, key);
        Some(id)
    }

    /// Returns whether half of the limit on extra subflows is in use.
    pub fn are_extras_scarce(&self) -> bool {
        self.extras.subflows.len() >= MAX_EXTRAS / 2
    }

    pub fn find_connected_primary(&self, peer: PeerId) -> Option<SubflowId> {
        self.find_peer_subflow(peer).filter(|id| {
            let entry = &self.entries[id.index as usize];
            entry.connection.is_some() && entry.key.is_some_and(|key| key.number.is_primary())
        })
    }

    /// Records the first connection of an extra subflow, which was dialled at `address` or comes from
    /// there. It cannot borrow any other address.
    pub(super) fn join_primary(
        &mut self,
        id: SubflowId,
        peer: PeerId,
        address: Option<SocketAddr>,
        notices: &mut Notices,
    ) {
        let primary = (self.find_connected_primary(peer)).filter(|&primary| {
            self.get_address(primary)
                .is_none_or(|held| Some(held) == address)
        });
        self.extras.attempts.pop_back();
        self.extras.subflows.push((id, primary));
        // Its connection may be dead, and its address elsewhere, without any message showing it.
        notices.extend(primary.map(|primary| (primary, Notice::Probe)));
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.next_extra_at = 0;
        }
        self.version += 1;
    }

    /// Gives no more messages to an extra subflow, or to the extra ones of a primary subflow.
    pub fn retire_extras(&mut self, id: SubflowId) {
        for (extra, primary) in &mut self.extras.subflows {
            self.version += u64::from(
                primary
                    .take_if(|primary| *primary == id || *extra == id)
                    .is_some(),
            );
        }
    }

    /// Stops counting a retired extra subflow against the limit, although its session is kept.
    pub fn release_extra_slot(&mut self, id: SubflowId) {
        self.extras.remove_subflow(id);
    }

    /// Returns whether `list_sets` may name the subflow.
    pub fn is_set_member(&self, id: SubflowId) -> bool {
        (self.extras.subflows.iter()).any(|&(extra, primary)| extra == id || primary == Some(id))
    }

    /// Returns each primary subflow that has extra ones.
    pub fn list_sets(&self) -> Vec<(SubflowId, SubflowSet)> {
        let mut sets: Vec<(SubflowId, SubflowSet)> = Vec::new();
        let create_member = |id: SubflowId| (id, self.entries[id.index as usize].engine);
        for &(extra, primary) in &self.extras.subflows {
            let role = self.entries[extra.index as usize]
                .key
                .and_then(|key| key.number.get_extra_role());
            let Some((primary, role)) = primary.zip(role) else {
                continue;
            };
            let index = sets
                .iter()
                .position(|(id, _)| *id == primary)
                .unwrap_or_else(|| {
                    sets.push((primary, SubflowSet::new(create_member(primary))));
                    sets.len() - 1
                });
            sets[index].1.add_member(role, create_member(extra));
        }
        sets
    }
}
