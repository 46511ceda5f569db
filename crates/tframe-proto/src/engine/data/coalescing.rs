//! Fewer and fuller packets for a peer whose device has a backlog.
//!
//! A window of bytes cannot bound that backlog, because hundreds of senders fill a receive ring with a few small
//! packets each. So the engine reports its backlog in the records that it sends anyway, and a peer then transmits
//! once per queueing delay. The ring holds about one burst of each, and each packet carries more messages.
//! `journal/backlog-capacity.md` has the measurements.

use crate::engine::Engine;
use crate::timeouts::{LONG_QUEUE_NS, MAX_INPUT_BACKLOG_NS, MAX_UNARMED_NS};
use crate::{MILLISECOND, Nanos};

/// A `Backlog` frame counts for this long. The next one follows a postponement and a round trip.
const REPORT_LIFETIME_NS: Nanos = 25 * MILLISECOND;

impl Engine {
    /// Returns whether the records that are sent at `now` carry a `Backlog` frame.
    #[inline]
    pub(super) fn must_report_backlog(&self, now: Nanos) -> bool {
        now.saturating_sub(self.data.backlog_start) >= MAX_INPUT_BACKLOG_NS
            && self.bulk.link_state.has_short_traffic(now)
    }

    /// Returns whether this engine or the peer of the subflow at `index` reports a backlog.
    pub(crate) fn has_backlog_on_path(&self, now: Nanos, index: u32) -> bool {
        self.must_report_backlog(now)
            || (self.data.subflows.get(index)).is_some_and(|subflow| now < subflow.coalescing_end)
    }

    pub(super) fn handle_backlog_report(&mut self, now: Nanos, index: u32) {
        if let Some(subflow) = self.data.subflows.get_steady_mut(index) {
            (subflow.is_coalescing, subflow.coalescing_end) = (true, now + REPORT_LIFETIME_NS);
        }
    }

    /// Follows a transmission of the coalescing subflow at `index`, and postpones its next one.
    #[cold]
    pub(super) fn postpone_next_output(&mut self, now: Nanos, index: u32) {
        let Some(subflow) = self.data.subflows.get_steady_mut(index) else {
            return;
        };
        subflow.is_coalescing = now < subflow.coalescing_end;
        if subflow.is_coalescing
            && let Some(flow) = self.data.get_flow(index)
        {
            // One sample shows that the queue has gone, whereas one pause does not show a queue.
            let rtt = flow.get_rtt();
            let queue_ns =
                (rtt.get_latest().min(rtt.get_smoothed())).saturating_sub(rtt.get_minimum());
            if queue_ns >= LONG_QUEUE_NS {
                // The timeout of a new message is armed only at that transmission.
                (self.data.subflows).postpone_output(index, now + queue_ns.min(MAX_UNARMED_NS));
            }
        }
    }

    /// Lets the next `transmit` send what waits for a peer's backlog. Call it before the last one.
    pub fn resume_postponed_output(&mut self) {
        self.data.subflows.resume_due_output(Nanos::MAX);
    }
}
