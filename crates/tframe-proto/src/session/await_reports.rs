//! A session's exchange of the calls that are [awaited](super::awaited).

use super::reply_budget::ReplyBudget;
use super::state::Session;
use crate::Nanos;
use crate::collections::RecordStore;
use crate::wire::frame::Frame;

impl Session {
    /// Gives `level` to the calls with `tag` that `engine_index` has accepted, and tells their server.
    pub fn mark_awaited_calls(
        &mut self,
        now: Nanos,
        (engine_index, tag): (u32, u64),
        level: u8,
        replies: &ReplyBudget,
    ) {
        for number in self.outbox.list_tagged_numbers(tag) {
            let Some(call) = (self.outbox.get_mut(number))
                .map(|message| message.submission)
                .filter(|call| call.is_call() && call.ticket.engine == engine_index)
            else {
                continue;
            };
            let level = level.max(call.await_level);
            replies.postpone_refusals(call.deadline);
            self.raise_await_level(now, number, level);
            self.push_control(Frame::Await { number, level });
            if let Some(reassembly) = &mut self.reassembly
                && let Some(reply) = reassembly.find_waiting_reply(number)
            {
                reassembly.raise_await_level(reply, level);
            }
        }
    }

    /// Gives `level` to the peer's `request` if that waits for a grant, and to its reply if there is one.
    pub fn handle_await(&mut self, now: Nanos, request: u64, level: u8, records: &RecordStore) {
        if let Some(reassembly) = &mut self.reassembly {
            reassembly.raise_await_level(request, level);
        }
        if self.inbox.is_open_request(request) {
            return;
        }
        for number in self.outbox.list_reply_numbers(request) {
            // The caller drops a reply that needs no grant if it has no room.
            if self.raise_await_level(now, number, level) {
                self.query_settled_message(number, records);
            }
        }
    }

    /// Returns whether the sent message `number` had a lower level.
    fn raise_await_level(&mut self, now: Nanos, number: u64, level: u8) -> bool {
        let Some(message) =
            (self.outbox.get_mut(number)).filter(|message| message.submission.await_level < level)
        else {
            return false;
        };
        message.submission.await_level = level;
        if self.announcements.remove_deferred(number) {
            self.start_long_message(now, number);
        }
        true
    }
}
