//! The senders of replies that one engine has passed to another.
//!
//! A reference count that all engines change for each reply costs two cache misses. So both ends of a pair
//! of engines keep the same direct-mapped table, and a hand-off carries an identity only if it changes an entry.

use std::sync::Arc;

use crate::PeerIdentity;

const ENTRY_COUNT: usize = 512;

#[derive(Default)]
pub struct IdentityTable(Vec<Option<Arc<PeerIdentity>>>);

impl IdentityTable {
    #[inline]
    pub fn get_entry(&mut self, subflow_index: u32) -> &mut Option<Arc<PeerIdentity>> {
        let index = subflow_index as usize % ENTRY_COUNT;
        if index >= self.0.len() {
            std::hint::cold_path();
            self.0.resize(index + 1, None);
        }
        &mut self.0[index]
    }

    /// Stores `identity`, and returns it if the other end lacks it.
    #[inline]
    pub fn update_entry(
        &mut self,
        subflow_index: u32,
        identity: &Arc<PeerIdentity>,
    ) -> Option<Arc<PeerIdentity>> {
        let entry = self.get_entry(subflow_index);
        let is_known = (entry.as_ref()).is_some_and(|known| Arc::ptr_eq(known, identity));
        (!is_known).then(|| entry.insert(identity.clone()).clone())
    }
}
