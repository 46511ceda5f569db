//! The cancellations that an engine applies again when one of their sends returns to it.

use rustc_hash::FxHashMap;

use super::group::Target;
use crate::session::{Cancellation, SendBudget, Submission};

/// Fewer than this many remembered cancellations are kept without a search for obsolete ones.
const MIN_PRUNE_LENGTH: usize = 64;

/// An engine's cancellations whose sends may still return to it, by tag and target.
#[derive(Default)]
pub struct OpenCancellations {
    entries: FxHashMap<(u64, Target), Cancellation>,
    /// The length after the last `prune_entries`.
    pruned_length: usize,
}

impl OpenCancellations {
    /// Precedes an insertion. Pruning reads every open send, so it must be that much rarer.
    pub fn make_room(&mut self, budget: &SendBudget) {
        if self.entries.len() >= 2 * self.pruned_length + budget.get_list_capacity() / 4 {
            self.prune_entries(budget);
        }
    }

    pub fn insert(&mut self, target: Target, cancellation: Cancellation) {
        self.entries
            .insert((cancellation.tag, target), cancellation);
    }

    /// Returns the cancellation for `target` that covers `submission`.
    pub fn find_cancellation(
        &self,
        target: Target,
        submission: &Submission,
    ) -> Option<Cancellation> {
        let cancellation = self.entries.get(&(submission.ticket.tag, target))?;
        cancellation
            .covers_submission(submission)
            .then_some(*cancellation)
    }

    /// Forgets the cancellations that cover no open send.
    pub fn prune_entries(&mut self, budget: &SendBudget) {
        if self.entries.len() < MIN_PRUNE_LENGTH {
            return;
        }
        let mut first_serials = FxHashMap::default();
        for (tag, serial) in budget.iter_open_sends() {
            let first_serial = first_serials.entry(tag).or_insert(serial);
            *first_serial = serial.min(*first_serial);
        }
        self.entries.retain(|(tag, _), cancellation| {
            (first_serials.get(tag)).is_some_and(|&serial| serial <= cancellation.last_serial)
        });
        self.entries.shrink_to(MIN_PRUNE_LENGTH);
        self.pruned_length = self.entries.len();
    }

    #[cfg(test)]
    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }
}
