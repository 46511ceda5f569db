//! Messages and outcomes on their way to the application.

mod abort;
mod dequeue;
pub(super) mod events;
pub(super) mod held;
mod queued_requests;
mod replies;

use crate::session::{ReceiveBudget, ReplyBudget, SendBudget};
use crate::wire::frame::Role;
use crate::{Config, Nanos};

/// The events that the application has not dequeued, and the budgets that bound them.
pub(super) struct DeliveryQueue {
    pub events: events::EventQueues,
    pub lending: events::LendingPeriod,
    pub send_budget: SendBudget,
    pub receive_budget: ReceiveBudget,
    /// See `Engine::set_accepts_delay`.
    pub accepts_delay: bool,
    /// See `Engine::defer_reply_receipts`.
    pub defers_reply_receipts: bool,
    /// Whether a dequeued cancellation may have passed its request in the queue.
    may_have_cancelled_requests: bool,
}

impl DeliveryQueue {
    pub fn new(engine_index: usize, config: &Config, replies: ReplyBudget) -> Self {
        Self {
            accepts_delay: false,
            defers_reply_receipts: false,
            may_have_cancelled_requests: false,
            events: events::EventQueues::new(engine_index),
            lending: events::LendingPeriod::default(),
            send_budget: SendBudget::new(config.limits.clone(), config.engine_count > 1),
            receive_budget: ReceiveBudget::new(&config.limits, config.buffer_pool.clone(), replies),
        }
    }

    /// Returns whether the queue has room for a message. Replies are bounded by the calls that this endpoint has made.
    #[inline(always)]
    pub fn has_room(&self, role: Role, length: usize) -> bool {
        matches!(role, Role::Reply { .. }) || self.receive_budget.has_room(length, 0)
    }

    /// Returns 0 if an event is ready, and otherwise when a queued message becomes late.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        if self.events.has_events() || self.events.has_remote_outcomes() {
            return 0;
        }
        self.events.get_refusal_time()
    }
}
