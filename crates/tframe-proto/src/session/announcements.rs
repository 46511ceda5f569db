//! Limits a sender's announcements without a grant to those that its receiver keeps.

use std::collections::{BTreeMap, BTreeSet};

use crate::wire::frame::RequestOrder;

/// The announcements without a grant that a receiver keeps per path. It drops further ones.
pub(super) const MAX_ANNOUNCEMENTS: usize = 4096;
/// Beyond this many, only a reply to an earlier request than all announced ones is announced. A caller
/// without receive memory grants no other.
const MAX_ORDINARY_ANNOUNCEMENTS: usize = MAX_ANNOUNCEMENTS * 3 / 4;

#[derive(Default)]
struct MessageSet {
    /// For the number of each message, the order of the request which it answers.
    requests: BTreeMap<u64, Option<RequestOrder>>,
    /// The same for the replies, by request.
    replies: BTreeSet<(RequestOrder, u64)>,
}

impl MessageSet {
    fn insert(&mut self, number: u64, request: Option<RequestOrder>) {
        self.requests.insert(number, request);
        self.replies
            .extend(request.map(|request| (request, number)));
    }

    fn remove(&mut self, number: u64) {
        if let Some(Some(request)) = self.requests.remove(&number) {
            self.replies.remove(&(request, number));
        }
    }
}

/// The long messages that wait for their first grant on the current path.
#[derive(Default)]
pub(super) struct AnnouncementWindow {
    announced: MessageSet,
    deferred: MessageSet,
}

impl AnnouncementWindow {
    fn has_room(&self) -> bool {
        self.announced.requests.len() < MAX_ORDINARY_ANNOUNCEMENTS
    }

    fn has_room_for_reply(&self, request: RequestOrder) -> bool {
        self.announced.requests.len() < MAX_ANNOUNCEMENTS
            && self
                .announced
                .replies
                .first()
                .is_none_or(|first| request < first.0)
    }

    /// Returns whether the message may be announced now, and defers it otherwise. `request` is set for a reply.
    pub(super) fn admit_message(&mut self, number: u64, request: Option<RequestOrder>) -> bool {
        let is_next = self
            .deferred
            .requests
            .keys()
            .next()
            .is_none_or(|&first| number < first);
        let is_admitted = (is_next && self.has_room())
            || request.is_some_and(|request| self.has_room_for_reply(request));
        match is_admitted {
            true => self.announced.insert(number, request),
            false => self.deferred.insert(number, request),
        };
        is_admitted
    }

    pub(super) fn is_deferred(&self, number: u64) -> bool {
        self.deferred.requests.contains_key(&number)
    }

    /// Removes a deferred message that may be announced now.
    #[inline(always)]
    pub(super) fn take_due_message(&mut self) -> Option<u64> {
        let (&oldest, _) = self.deferred.requests.first_key_value()?;
        std::hint::cold_path();
        let number = match self.deferred.replies.first() {
            _ if self.has_room() => oldest,
            Some(&(request, number)) if self.has_room_for_reply(request) => number,
            _ => return None,
        };
        self.deferred.remove(number);
        Some(number)
    }

    /// Follows a message's grant or failure.
    #[inline]
    pub(super) fn remove_message(&mut self, number: u64) {
        self.announced.remove(number);
        self.deferred.remove(number);
    }

    /// Removes the announced messages that have ended in another way, such as the receipt of an earlier copy.
    pub(super) fn retain_announced(&mut self, mut is_open: impl FnMut(u64) -> bool) {
        self.announced.requests.retain(|&number, _| is_open(number));
        self.announced
            .replies
            .retain(|&(_, number)| is_open(number));
    }
}
