//! Address bindings.
//!
//! A subflow keeps its address while it has no connection, and then dials only that address. Each
//! new connection must earn the address again, by having been dialled there or by a verified claim.

use std::net::SocketAddr;

use super::{Notice, Notices, Registry};
use crate::event::SubflowId;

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

    /// Returns whether any peer has connected to the advertised address.
    pub fn was_reached(&self) -> bool {
        self.was_reached
    }
}
