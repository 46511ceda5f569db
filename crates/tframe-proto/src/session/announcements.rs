//! Limits a sender's announcements without a grant to those that its receiver keeps.

use std::collections::BTreeSet;

/// The announcements without a grant that a receiver keeps per path. It drops further ones.
pub(super) const MAX_ANNOUNCEMENTS: usize = 4096;

/// The numbers of the long messages that wait for their first grant on the current path.
#[derive(Default)]
pub(super) struct AnnouncementWindow {
    announced: BTreeSet<u64>,
    deferred: BTreeSet<u64>,
}

impl AnnouncementWindow {
    /// Returns whether the message may be announced now, and defers it otherwise.
    pub(super) fn admit_message(&mut self, number: u64) -> bool {
        let is_admitted = self.announced.len() < MAX_ANNOUNCEMENTS
            && self.deferred.first().is_none_or(|&first| number < first);
        match is_admitted {
            true => self.announced.insert(number),
            false => self.deferred.insert(number),
        };
        is_admitted
    }

    pub(super) fn is_deferred(&self, number: u64) -> bool {
        self.deferred.contains(&number)
    }

    /// Removes the oldest deferred message if it may be announced now.
    #[inline(always)]
    pub(super) fn take_due_message(&mut self) -> Option<u64> {
        if self.deferred.is_empty() || self.announced.len() >= MAX_ANNOUNCEMENTS {
            return None;
        }
        self.deferred.pop_first()
    }

    /// Follows a message's grant or failure.
    #[inline]
    pub(super) fn remove_message(&mut self, number: u64) {
        self.announced.remove(&number);
        self.deferred.remove(&number);
    }

    /// Removes the announced messages that have ended in another way, such as the receipt of an earlier copy.
    pub(super) fn retain_announced(&mut self, mut is_open: impl FnMut(u64) -> bool) {
        self.announced.retain(|&number| is_open(number));
    }
}
