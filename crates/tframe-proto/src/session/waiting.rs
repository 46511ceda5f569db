//! The indices of a path's announced messages that have no grant.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::awaited::MAX_AWAIT_LEVEL;
use super::budget::Purpose;
use super::incoming::Incoming;
use crate::wire::frame::Role;

/// The await level of a message, the number of its call, and its own number.
type CallKey = (Reverse<u8>, u64, u64);

#[derive(Default)]
pub(super) struct WaitingMessages {
    /// The priority and the number of each.
    pub(super) by_priority: BTreeSet<(u64, u64)>,
    /// Those that answer a call of this endpoint.
    replies: BTreeSet<CallKey>,
    /// Those that are requests and have an await level.
    awaited_requests: BTreeSet<CallKey>,
}

impl WaitingMessages {
    fn select_call_index(
        &mut self,
        number: u64,
        message: &Incoming,
    ) -> Option<(&mut BTreeSet<CallKey>, CallKey)> {
        let level = Reverse(message.await_level);
        match message.role {
            Role::Reply { request } if message.purpose == Purpose::Reply => {
                Some((&mut self.replies, (level, request, number)))
            }
            Role::Request { .. } if message.await_level > 0 => {
                Some((&mut self.awaited_requests, (level, number, number)))
            }
            _ => None,
        }
    }

    pub(super) fn insert(&mut self, number: u64, message: &Incoming) {
        self.by_priority.insert((message.get_priority(), number));
        if let Some((index, key)) = self.select_call_index(number, message) {
            index.insert(key);
        }
    }

    pub(super) fn remove(&mut self, number: u64, message: &Incoming) {
        self.by_priority.remove(&(message.get_priority(), number));
        if let Some((index, key)) = self.select_call_index(number, message) {
            index.remove(&key);
        }
    }

    pub(super) fn count_replies(&self) -> usize {
        self.replies.len()
    }

    pub(super) fn iter_replies(&self) -> impl Iterator<Item = u64> {
        self.replies.iter().map(|key| key.2)
    }

    /// Returns the reply and the awaited request with the highest await level, and then with the oldest call.
    pub(super) fn find_first_of_calls(&self) -> [Option<u64>; 2] {
        [&self.replies, &self.awaited_requests].map(|index| index.first().map(|key| key.2))
    }

    /// Returns the number of the reply to `call_number`.
    pub(super) fn find_reply(&self, call_number: u64) -> Option<u64> {
        (0..=MAX_AWAIT_LEVEL).map(Reverse).find_map(|level| {
            let keys = (level, call_number, 0)..=(level, call_number, u64::MAX);
            self.replies.range(keys).next().map(|key| key.2)
        })
    }
}
