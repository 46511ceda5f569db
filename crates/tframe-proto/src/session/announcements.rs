//! Limits a sender's announcements without a grant to those that its receiver keeps.

use std::collections::{BTreeMap, BTreeSet};

use super::awaited::MAX_AWAIT_LEVEL;
use super::outgoing::Submission;

/// How many announcements without a grant there may be before one of each rank. The ranks are: other messages,
/// replies, and then the await levels. A receiver may grant no message until it has that of a higher rank.
const RANK_LIMITS: [usize; 2 + MAX_AWAIT_LEVEL as usize] = [3072, 4096, 4352, 4608, 4864, 5120];
/// The announcements without a grant that a receiver keeps per path. It drops further ones.
pub(super) const MAX_ANNOUNCEMENTS: usize = RANK_LIMITS[RANK_LIMITS.len() - 1];

fn compute_rank(submission: &Submission) -> usize {
    match submission.await_level {
        0 => submission.is_reply().into(),
        level => 1 + usize::from(level),
    }
}

/// The long messages that wait for their first grant on the current path.
#[derive(Default)]
pub(super) struct AnnouncementWindow {
    announced: BTreeSet<u64>,
    /// The rank of each deferred message, by number.
    deferred: BTreeMap<u64, usize>,
    /// The same pairs, by rank.
    deferred_by_rank: BTreeSet<(usize, u64)>,
}

impl AnnouncementWindow {
    /// Returns the first deferred message that one of `min_rank` competes with.
    fn find_first_deferred(&self, min_rank: usize) -> Option<u64> {
        (min_rank..RANK_LIMITS.len())
            .filter_map(|rank| self.deferred_by_rank.range((rank, 0)..).next())
            .map(|&(_, number)| number)
            .min()
    }

    /// Returns whether the message may be announced now, and defers it otherwise.
    pub(super) fn admit_message(&mut self, number: u64, submission: &Submission) -> bool {
        let rank = compute_rank(submission);
        self.remove_deferred(number);
        let is_admitted = self.announced.len() < RANK_LIMITS[rank]
            && (self.find_first_deferred(rank)).is_none_or(|first| number < first);
        if is_admitted {
            self.announced.insert(number);
        } else {
            self.deferred.insert(number, rank);
            self.deferred_by_rank.insert((rank, number));
        }
        is_admitted
    }

    pub(super) fn is_deferred(&self, number: u64) -> bool {
        self.deferred.contains_key(&number)
    }

    #[inline]
    pub(super) fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Removes a deferred message that may be announced now.
    #[inline(always)]
    pub(super) fn take_due_message(&mut self) -> Option<u64> {
        if self.deferred.is_empty() {
            return None;
        }
        std::hint::cold_path();
        let min_rank = (RANK_LIMITS.iter()).position(|&limit| self.announced.len() < limit)?;
        let number = self.find_first_deferred(min_rank)?;
        self.remove_message(number);
        Some(number)
    }

    /// Follows a message's grant or failure.
    #[inline]
    pub(super) fn remove_message(&mut self, number: u64) {
        self.announced.remove(&number);
        self.remove_deferred(number);
    }

    /// Returns whether the message was deferred.
    #[inline]
    pub(super) fn remove_deferred(&mut self, number: u64) -> bool {
        (self.deferred.remove(&number))
            .is_some_and(|rank| self.deferred_by_rank.remove(&(rank, number)))
    }

    /// Returns whether `retain_announced` can admit a message or free memory, with `open_count` open messages.
    pub(super) fn needs_pruning(&self, open_count: usize) -> bool {
        self.announced.len() > open_count.min(RANK_LIMITS[0] - 1)
    }

    /// Removes the announced messages that have ended in another way, such as the receipt of an earlier copy.
    pub(super) fn retain_announced(&mut self, mut is_open: impl FnMut(u64) -> bool) {
        self.announced.retain(|&number| is_open(number));
    }
}
