//! Passing a subflow's unsent messages to another, a few at a time. The backlog for a restarted peer would
//! otherwise keep two engines from their other peers for milliseconds.

use bytes::Bytes;

use crate::engine::Engine;
use crate::engine::group::Target;
use crate::session::Submission;
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// This many messages are rerouted at once.
const FIRST_BATCH_LENGTH: usize = 64;
/// The rest take this long each. That is a few percent of a core, and faster than their pacing lets them leave.
const NS_PER_MESSAGE: Nanos = 4 * MICROSECOND;

impl Engine {
    pub(super) fn reroute_submissions(
        &mut self,
        now: Nanos,
        target: Target,
        messages: Vec<(Submission, Bytes)>,
    ) {
        if self.control.reroutes.sends.is_empty() {
            self.control.reroutes.served_at = now;
        }
        let first_batch_length = self.limit_reroutes(FIRST_BATCH_LENGTH);
        for (index, (mut submission, data)) in messages.into_iter().enumerate() {
            submission.is_rerouted = true;
            let queue = &mut self.control.reroutes.sends;
            // The queue has no timeouts, so a message enters it only with time to spare.
            let wait_ns = (queue.len() as u64 + 1) * NS_PER_MESSAGE;
            if index < first_batch_length || submission.deadline < now + 2 * wait_ns + MILLISECOND {
                self.reroute_submission(now, target, submission, data);
            } else {
                queue.push_back((target, submission, data));
            }
        }
    }

    /// A drain sees only the sends in subflows, so it lifts the limit.
    fn limit_reroutes(&self, count: usize) -> usize {
        self.control.shutdown_deadline.map_or(count, |_| usize::MAX)
    }

    #[inline]
    pub(in crate::engine) fn handle_reroute_timer(&mut self, now: Nanos) {
        if !self.control.reroutes.sends.is_empty() {
            self.continue_reroutes(now);
        }
    }

    #[cold]
    fn continue_reroutes(&mut self, now: Nanos) {
        let due_count = now.saturating_sub(self.control.reroutes.served_at) / NS_PER_MESSAGE;
        self.control.reroutes.served_at += due_count * NS_PER_MESSAGE;
        for _ in 0..self.limit_reroutes(due_count as usize) {
            let Some((target, submission, data)) = self.control.reroutes.sends.pop_front() else {
                return self.control.reroutes.sends.shrink_to_fit();
            };
            self.reroute_submission(now, target, submission, data);
        }
    }
}
