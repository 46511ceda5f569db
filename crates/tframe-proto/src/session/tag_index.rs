//! Finding a session's open messages by their tag. Only a cancellation pays for the index.

use std::collections::BTreeSet;

use super::outgoing::Outgoing;
use crate::collections::NumberTable;

/// The index is rebuilt once its stale entries outnumber the open messages by this many.
const MAX_EXCESS_ENTRIES: usize = 64;

#[derive(Default)]
pub struct TagIndex {
    /// Tags and numbers, also of messages that have an outcome by now.
    entries: BTreeSet<(u64, u64)>,
    /// Messages from this number on are not indexed yet.
    indexed_end: u64,
}

impl TagIndex {
    /// Returns the numbers of the open messages that have `tag`.
    pub fn list_numbers(&mut self, tag: u64, messages: &mut NumberTable<Outgoing>) -> Vec<u64> {
        if self.entries.len() > 2 * messages.len() + MAX_EXCESS_ENTRIES {
            *self = Self::default();
        }
        while let Some(number) = messages.find_first(self.indexed_end..u64::MAX)
            && let Some(message) = messages.get_mut(number)
        {
            self.entries.insert((message.submission.ticket.tag, number));
            self.indexed_end = number + 1;
        }
        let mut numbers = Vec::new();
        self.entries
            .extract_if((tag, 0)..=(tag, u64::MAX), |&(_, number)| {
                let is_open = messages.get_mut(number).is_some();
                numbers.extend(is_open.then_some(number));
                !is_open
            })
            .for_each(drop);
        numbers
    }
}
