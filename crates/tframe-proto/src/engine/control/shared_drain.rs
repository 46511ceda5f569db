//! The state of an engine that drains together with others, as the clients of a daemon do.

use rustc_hash::FxHashSet;

use crate::Nanos;
use crate::event::SubflowId;

#[derive(Default)]
pub struct SharedDrain {
    pub prepared_at: Nanos,
    /// Those that a drain would wait for, and that have received nothing since `prepared_at`.
    pub silent_subflows: FxHashSet<SubflowId>,
    /// When a drain stops waiting for `silent_subflows`.
    pub silence_deadline: Nanos,
    /// When `admit_nested_sends` first succeeded.
    pub nested_sends_since: Option<Nanos>,
    pub has_drained_peers: bool,
    pub is_kept_open: bool,
}

impl SharedDrain {
    pub fn is_silent(&self, id: SubflowId) -> bool {
        self.silent_subflows.contains(&id)
    }
}
