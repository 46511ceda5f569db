//! Address bindings.
//!
//! A subflow keeps its address while it has no connection, and then dials only that address. Each
//! new connection must earn the address again, by having been dialled there or by a verified claim.

use std::net::SocketAddr;

use hashlink::LinkedHashSet;
use rustc_hash::FxBuildHasher;

use super::{Notice, Notices, Registry};
use crate::Nanos;
use crate::connection::local::HelloPair;
use crate::event::SubflowId;
use crate::timeouts::REACHED_LIFETIME_NS;

/// An address that this endpoint states.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct OwnAddress {
    /// When a peer last connected to it.
    reached_at: Option<Nanos>,
    /// Subflows whose connection this endpoint opened, and has not sent `Reached` on.
    pub unannounced: LinkedHashSet<SubflowId, FxBuildHasher>,
}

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
            if holder == id {
                return;
            }
            if self.entries[holder.index as usize].connection.is_some() {
                // Its connections may all be dead, and would otherwise stall one after another.
                self.retire_extras(holder);
                return notices.push((holder, Notice::Probe));
            }
            self.release_address(holder);
            notices.push((holder, Notice::Reroute));
        }
        self.release_address(id);
        self.retire_extras(id);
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

    fn get_own_address(&mut self, hellos: &HelloPair) -> &mut OwnAddress {
        &mut self.own_addresses[usize::from(hellos.uses_bound_address(hellos.is_initiator))]
    }

    /// Records that a peer has connected to an address that this endpoint states.
    pub(super) fn record_reached(&mut self, now: Nanos, hellos: &HelloPair, notices: &mut Notices) {
        let address = self.get_own_address(hellos);
        address.reached_at = address.reached_at.max(Some(now));
        while let Some(id) = address.unannounced.pop_front() {
            notices.push((id, Notice::AnnounceReached));
        }
    }

    /// Returns whether any peer has connected to the advertised address.
    pub fn was_reached(&self) -> bool {
        self.own_addresses[0].reached_at.is_some()
    }

    /// Returns whether a new connection may report `Reached` at once, and otherwise arranges for it to
    /// do so later. Whatever ended the subflow's previous connection may have moved the address too,
    /// so an earlier time does not count.
    pub(super) fn begin_claim(&mut self, now: Nanos, id: SubflowId, hellos: &HelloPair) -> bool {
        let received_at = self.entries[id.index as usize].received_at;
        let address = self.get_own_address(hellos);
        let is_reached = (address.reached_at)
            .is_some_and(|time| time > received_at && now < time + REACHED_LIFETIME_NS);
        if !is_reached {
            address.unannounced.insert(id);
        }
        is_reached
    }
}
