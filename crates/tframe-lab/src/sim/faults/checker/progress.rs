//! The time limits that the traffic patterns set for their messages.

use tframe_proto::Nanos;

use super::{Checker, Promise};
use crate::sim::faults::program::Outcome;
use crate::sim::faults::traffic::RECOVERY_NS;
use crate::sim::faults::workload::Expectation;

impl Checker<'_> {
    /// Checks that message `id` or its cancellation has reached the receiving application in time.
    pub(super) fn check_progress(&self, id: usize, sent_time: Nanos) -> Option<Promise> {
        let trail = &self.trails[id];
        let (promise, start, end) = match self.plan.messages[id].expectation {
            Expectation::SuccessAfter(time) => (
                Promise::Progress,
                time.max(sent_time),
                trail.delivered.map(|record| record.time),
            ),
            Expectation::CancellationAfter(time) => {
                let (cancel_time, Outcome::Failed(..)) = trail.delivered.and(trail.outcome)? else {
                    return None;
                };
                (
                    Promise::CancellationArrives,
                    time.max(cancel_time),
                    trail.cancellation_time,
                )
            }
            _ => return None,
        };
        end.is_none_or(|end| end > start + RECOVERY_NS)
            .then_some(promise)
    }
}
