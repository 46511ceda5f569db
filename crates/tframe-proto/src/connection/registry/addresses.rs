//! Address bindings.
//!
//! A subflow keeps its address while it has no connection, and then dials only that address. Each
//! new connection must earn the address again, by having been dialled there or by a verified claim.

use std::net::SocketAddr;

use super::{Notice, Notices, Registry};
use crate::Nanos;
use crate::event::SubflowId;
use crate::timeouts::REACHED_LIFETIME_NS;

impl Registry {
    pub fn find_address(&self, address: SocketAddr) -> Option<SubflowId> {
        self.addresses.get(&address).copied()
    }

    pub fn get_address(&self, id: SubflowId) -> Option<SocketAddr> {
        self.get_entry(id)?.address
    }

    /// Creates a subflow on `engine` that dials `address`, which has none. Returns `None` at the limit.
    pub fn add_address(&mut self, address: SocketAddr, engine: usize) -> Option<SubflowId> {
        let id = self.has_room().then(|| self.add_subflow(engine))?;
        self.bind_address(id, address, &mut Notices::new());
        Some(id)
    }

    /// Gives `address` to a subflow, unless another one has a connection for it.
    pub(super) fn bind_address(
        &mut self,
        id: SubflowId,
        address: SocketAddr,
        notices: &mut Notices,
    ) {
        if let Some(holder) = self.find_address(address) {
            if holder == id || self.entries[holder.index as usize].connection.is_some() {
                return;
            }
            self.release_address(holder);
            notices.push((holder, Notice::Reroute));
        }
        self.release_address(id);
        self.addresses.insert(address, id);
        self.entries[id.index as usize].address = Some(address);
    }

    pub fn release_address(&mut self, id: SubflowId) {
        if let Some(address) = self.entries[id.index as usize].address.take() {
            self.addresses.remove(&address);
            self.version += 1;
        }
    }

    /// Handles a `Reached` frame: the peer has just accepted a connection at its stated address.
    pub fn verify_claim(&mut self, id: SubflowId, notices: &mut Notices) {
        if let Some(address) = self.get_entry(id).and_then(|entry| entry.connection?.claim) {
            self.bind_address(id, address, notices);
        }
    }

    /// Records that a peer has connected to the address that this endpoint states.
    pub(super) fn record_reached(&mut self, now: Nanos, notices: &mut Notices) {
        self.reached_at = self.reached_at.max(Some(now));
        while let Some(id) = self.unannounced.pop_front() {
            notices.push((id, Notice::AnnounceReached));
        }
    }

    /// Returns whether any peer has done so.
    pub fn was_reached(&self) -> bool {
        self.reached_at.is_some()
    }

    /// Returns whether a peer has done so recently. Whatever ended the subflow's previous connection
    /// may have moved the address too, so an earlier time does not count.
    pub(super) fn is_reached(&self, now: Nanos, id: SubflowId) -> bool {
        let received_at = self.entries[id.index as usize].received_at;
        (self.reached_at).is_some_and(|time| time > received_at && now < time + REACHED_LIFETIME_NS)
    }
}
