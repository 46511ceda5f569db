//! The subflows that have released an address, and may still have messages for it.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use crate::event::SubflowId;

#[derive(Clone, Debug, Default)]
pub struct FormerHolders {
    subflows: FxHashMap<SocketAddr, Vec<SubflowId>>,
    addresses: FxHashMap<SubflowId, Vec<SocketAddr>>,
}

impl FormerHolders {
    pub fn insert(&mut self, id: SubflowId, address: SocketAddr) {
        let addresses = self.addresses.entry(id).or_default();
        if !addresses.contains(&address) {
            addresses.push(address);
            self.subflows.entry(address).or_default().push(id);
        }
    }

    pub fn remove_subflow(&mut self, id: SubflowId) {
        for address in self.addresses.remove(&id).into_iter().flatten() {
            let subflows = self.subflows.entry(address).or_default();
            subflows.retain(|&other| other != id);
            if subflows.is_empty() {
                self.subflows.remove(&address);
            }
        }
    }

    pub fn list_subflows(&self, address: SocketAddr) -> Vec<SubflowId> {
        self.subflows.get(&address).cloned().unwrap_or_default()
    }
}
