//! Limits a sender's announcements without a grant to those that its receiver keeps.

use std::collections::BTreeSet;

/// The announcements without a grant that a receiver keeps per path. It drops further ones.
pub(super) const MAX_ANNOUNCEMENTS: usize = 4096;
/// Beyond this many, only a reply is announced. The receiver may read no other message until it has that.
const MAX_ORDINARY_ANNOUNCEMENTS: usize = MAX_ANNOUNCEMENTS * 3 / 4;

/// The long messages that wait for their first grant on the current path.
#[derive(Default)]
pub(super) struct AnnouncementWindow {
    announced: BTreeSet<u64>,
    deferred: BTreeSet<u64>,
    /// The replies in `deferred`.
    deferred_replies: BTreeSet<u64>,
}

impl AnnouncementWindow {
    /// Returns the deferred messages that a message competes with, and whether there is room for one.
    fn get_queue(&self, is_reply: bool) -> (&BTreeSet<u64>, bool) {
        match is_reply {
            true => (
                &self.deferred_replies,
                self.announced.len() < MAX_ANNOUNCEMENTS,
            ),
            false => (
                &self.deferred,
                self.announced.len() < MAX_ORDINARY_ANNOUNCEMENTS,
            ),
        }
    }

    /// Returns whether the message may be announced now, and defers it otherwise.
    pub(super) fn admit_message(&mut self, number: u64, is_reply: bool) -> bool {
        let (queue, has_room) = self.get_queue(is_reply);
        let is_admitted = has_room && queue.first().is_none_or(|&first| number < first);
        if is_admitted {
            self.announced.insert(number);
        } else {
            self.deferred.insert(number);
            self.deferred_replies.extend(is_reply.then_some(number));
        }
        is_admitted
    }

    pub(super) fn is_deferred(&self, number: u64) -> bool {
        self.deferred.contains(&number)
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
        let number = [false, true].into_iter().find_map(|is_reply| {
            let (queue, has_room) = self.get_queue(is_reply);
            queue.first().copied().filter(|_| has_room)
        })?;
        self.remove_message(number);
        Some(number)
    }

    /// Follows a message's grant or failure.
    #[inline]
    pub(super) fn remove_message(&mut self, number: u64) {
        self.announced.remove(&number);
        if self.deferred.remove(&number) {
            self.deferred_replies.remove(&number);
        }
    }

    /// Removes the announced messages that have ended in another way, such as the receipt of an earlier copy.
    pub(super) fn retain_announced(&mut self, mut is_open: impl FnMut(u64) -> bool) {
        self.announced.retain(|&number| is_open(number));
    }
}
