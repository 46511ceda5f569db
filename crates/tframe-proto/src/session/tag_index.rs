//! Finding a session's open messages by their tag, or by the request that they answer. Only a search pays
//! for the index.

use std::collections::BTreeSet;

use super::outgoing::{Outgoing, Submission};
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
    /// Returns the numbers of the open messages for which `get_tag` returns `tag`. It is the same at each call.
    pub fn list_numbers(
        &mut self,
        tag: u64,
        messages: &mut NumberTable<Outgoing>,
        get_tag: impl Fn(&Submission) -> Option<u64>,
    ) -> Vec<u64> {
        if self.entries.len() > 2 * messages.len() + MAX_EXCESS_ENTRIES {
            *self = Self::default();
        }
        while let Some(number) = messages.find_first(self.indexed_end..u64::MAX)
            && let Some(message) = messages.get_mut(number)
        {
            (self.entries).extend(get_tag(&message.submission).map(|tag| (tag, number)));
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
