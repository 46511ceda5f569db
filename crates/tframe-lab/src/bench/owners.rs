//! Which of a host's cores sends each scheduled message.
//!
//! Every core walks the whole schedule and sends the messages to the peers that it owns. Peers move
//! between cores during a run, so the cores agree on one snapshot of the owners per epoch of
//! schedule time. Each message then has exactly one sender, however far the cores are apart.

use std::sync::OnceLock;

const MIN_EPOCH_NS: u64 = 20_000_000;
const MAX_EPOCH_COUNT: u64 = 4096;

pub(super) struct OwnerSnapshots {
    epoch_ns: u64,
    /// The cores of each host, for each epoch.
    snapshots: Vec<OnceLock<Vec<usize>>>,
}

impl OwnerSnapshots {
    /// Messages are scheduled at `end_ns` at the latest.
    pub fn new(end_ns: u64) -> Self {
        let epoch_ns = MIN_EPOCH_NS.max(end_ns / MAX_EPOCH_COUNT);
        Self {
            epoch_ns,
            snapshots: vec![OnceLock::new(); (end_ns / epoch_ns) as usize + 1],
        }
    }

    /// Returns each host's cores at `time_ns`. The first core to reach an epoch calls `list_owners`.
    #[inline]
    pub fn get_owners(&self, time_ns: u64, list_owners: impl FnOnce() -> Vec<usize>) -> &[usize] {
        self.snapshots[(time_ns / self.epoch_ns) as usize].get_or_init(list_owners)
    }
}
