//! Choosing which announced long messages to start when there are more than can finish in time.

use std::collections::BTreeSet;

use crate::Nanos;
use crate::congestion::LinkState;
use crate::engine::data::subflow::SubflowTable;
use crate::session::{Backlog, ReceiveBudget, TransferTime, WaitingSummary};
use crate::stats::Counters;
use crate::timeouts::STANDING_QUEUE_NS;

/// A review is repeated no sooner than this time per waiting message.
const REVIEW_NS_PER_MESSAGE: Nanos = 500;

pub struct LongAdmission {
    /// Subflows that may have announced messages without a grant.
    indices: BTreeSet<u32>,
    backlog: Backlog,
    /// Whether old announcements yield to recent ones.
    is_deferring: bool,
    review_at: Nanos,
}

impl Default for LongAdmission {
    fn default() -> Self {
        Self {
            indices: BTreeSet::new(),
            backlog: Backlog::default(),
            is_deferring: false,
            review_at: Nanos::MAX,
        }
    }
}

impl LongAdmission {
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.review_at
    }

    pub fn record_announcement(&mut self, now: Nanos, index: u32) {
        self.indices.insert(index);
        if self.review_at == Nanos::MAX {
            self.review_at = now + STANDING_QUEUE_NS / 4;
        }
    }

    /// Refuses the announced messages that cannot finish on `link`, and
    /// reorders the rest. Returns the subflows whose grant priority may have changed.
    pub fn review(
        &mut self,
        now: Nanos,
        link: &mut LinkState,
        subflows: &mut SubflowTable,
        budget: &mut ReceiveBudget,
        counters: &mut Counters,
    ) -> Vec<u32> {
        let reviewed: Vec<u32> = std::mem::take(&mut self.indices).into_iter().collect();
        let sessions = reviewed
            .iter()
            .filter_map(|&index| Some(&subflows.get(index)?.session));
        for session in sessions.clone() {
            if session
                .get_reassembly()
                .is_some_and(|reassembly| reassembly.get_priority().is_some())
            {
                link.record_waiting_sender(now, session.get_remote_host());
            }
        }
        budget.starved_peer = sessions
            .filter_map(|session| session.get_reassembly()?.check_starvation(now))
            .min();
        let transfer = TransferTime::new(link);
        let mut summary = WaitingSummary::default();
        for &index in &reviewed {
            let Some(subflow) = subflows.get_mut(index) else {
                continue;
            };
            let previous_count = summary.message_count;
            let refused_count = subflow.session.review_announcements(
                now,
                transfer,
                self.is_deferring,
                &mut summary,
                budget,
            );
            if refused_count > 0 {
                subflows.mark_ready(index);
            }
            counters.dropped_overload += refused_count;
            if summary.message_count > previous_count {
                self.indices.insert(index);
            }
        }
        budget.max_waiting_length = summary.max_length;
        let Some((oldest, newest)) = summary.oldest.zip(summary.newest) else {
            (*self, budget.starved_peer) = Default::default();
            return reviewed;
        };
        self.is_deferring = self.backlog.should_defer_old(
            now,
            summary.byte_count,
            link.get_received_long_bytes(),
            (oldest, newest),
        );
        let due_at = summary
            .first_refusal_at
            .unwrap_or(Nanos::MAX)
            .min(now + STANDING_QUEUE_NS / 4);
        let interval_ns = summary.message_count * REVIEW_NS_PER_MESSAGE;
        self.review_at = due_at.max(now + interval_ns * link.get_scan_interval_factor(now));
        reviewed
    }
}
