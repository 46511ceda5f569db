//! Choosing which announced long messages to start when there are more than can finish in time.

use std::collections::BTreeSet;

use crate::Nanos;
use crate::congestion::LinkState;
use crate::engine::data::subflow::SubflowTable;
use crate::session::{Backlog, ReceiveBudget, StarvedPeer, TransferTime, WaitingSummary};
use crate::stats::Counters;
use crate::timeouts::STANDING_QUEUE_NS;

/// A step of a review is followed by the next no sooner than this time per waiting message.
const REVIEW_NS_PER_MESSAGE: Nanos = 500;
/// The same for the next review, unless a refusal is due.
const PERIODIC_REVIEW_NS_PER_MESSAGE: Nanos = 4000;
/// A step ends with the subflow at which it reaches this many messages, so that a backlog lengthens no pass.
const STEP_MESSAGE_COUNT: usize = 512;
/// A subflow takes as long as this many messages.
const MESSAGES_PER_SUBFLOW: usize = 8;

/// A review of all subflows that is in progress.
#[derive(Default)]
struct Review {
    remaining_indices: BTreeSet<u32>,
    summary: WaitingSummary,
    starved_peer: Option<StarvedPeer>,
}

pub struct LongAdmission {
    /// Subflows that may have announced messages without a grant.
    indices: BTreeSet<u32>,
    review: Option<Review>,
    backlog: Backlog,
    /// Whether old announcements yield to recent ones.
    is_deferring: bool,
    review_at: Nanos,
}

impl Default for LongAdmission {
    fn default() -> Self {
        Self {
            indices: BTreeSet::new(),
            review: None,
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

    /// Runs one step of a review, which refuses the announced messages that cannot finish on `link`, and
    /// reorders the rest. Returns the subflows whose grant priority may have changed.
    pub fn review(
        &mut self,
        now: Nanos,
        link: &mut LinkState,
        subflows: &mut SubflowTable,
        budget: &mut ReceiveBudget,
        counters: &mut Counters,
    ) -> Vec<u32> {
        let mut review = self.review.take().unwrap_or_else(|| Review {
            remaining_indices: std::mem::take(&mut self.indices),
            ..Review::default()
        });
        let (mut reviewed, mut work_count) = (Vec::new(), 0);
        while work_count < STEP_MESSAGE_COUNT
            && let Some(index) = review.remaining_indices.pop_first()
        {
            reviewed.push(index);
            work_count += MESSAGES_PER_SUBFLOW;
            if let Some(session) = subflows.get(index).map(|subflow| &subflow.session)
                && let Some(reassembly) = session.get_reassembly()
            {
                work_count += reassembly.count_messages();
                if reassembly.get_priority().is_some() {
                    link.record_waiting_sender(now, session.get_remote_host());
                }
                review.starved_peer = (review.starved_peer.into_iter())
                    .chain(reassembly.check_starvation(now))
                    .min();
            }
        }
        let transfer = TransferTime::new(link);
        let summary = &mut review.summary;
        let initial_count = summary.message_count;
        for &index in &reviewed {
            let Some(subflow) = subflows.get_mut(index) else {
                continue;
            };
            let previous_count = summary.message_count;
            let refused_count = (subflow.session).review_announcements(
                now,
                transfer,
                self.is_deferring,
                summary,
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
        let step_count = summary.message_count - initial_count;
        self.review_at =
            now + step_count * REVIEW_NS_PER_MESSAGE * link.get_scan_interval_factor(now);
        if review.remaining_indices.is_empty() {
            self.finish_review(now, review, link, budget);
        } else {
            self.review = Some(review);
        }
        reviewed
    }

    /// Applies the totals of a complete `review`, and schedules the next one.
    fn finish_review(
        &mut self,
        now: Nanos,
        review: Review,
        link: &LinkState,
        budget: &mut ReceiveBudget,
    ) {
        let summary = review.summary;
        (budget.starved_peer, budget.max_waiting_length) =
            (review.starved_peer, summary.max_length);
        let Some((oldest, newest)) = summary.oldest.zip(summary.newest) else {
            budget.starved_peer = None;
            // These were announced between two steps.
            let indices = std::mem::take(self).indices;
            return (indices.into_iter()).for_each(|index| self.record_announcement(now, index));
        };
        self.is_deferring = self.backlog.should_defer_old(
            now,
            summary.byte_count,
            link.get_received_long_bytes(),
            (oldest, newest),
        );
        let interval_ns =
            (summary.message_count * PERIODIC_REVIEW_NS_PER_MESSAGE).max(STANDING_QUEUE_NS / 4);
        let due_at = (summary.first_refusal_at.unwrap_or(Nanos::MAX)).min(now + interval_ns);
        self.review_at = self.review_at.max(due_at);
    }
}
