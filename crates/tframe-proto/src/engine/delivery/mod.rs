//! Messages and outcomes on their way to the application.

mod abort;
mod awaited;
mod dequeue;
pub(super) mod events;
pub(super) mod held;
mod queued_requests;
mod replies;
mod withheld;

use std::collections::VecDeque;

use crate::session::{AwaitedRequests, ReceiveBudget, ReplyBudget, SendBudget};
use crate::wire::frame::Role;
use crate::{Config, MessageKey, Nanos};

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
    /// What `Engine::take_awaited_request` has not returned, or `None` if that is never called.
    await_reports: Option<VecDeque<(MessageKey, u8)>>,
}

impl DeliveryQueue {
    pub fn new(
        engine_index: usize,
        config: &Config,
        replies: ReplyBudget,
        awaited: AwaitedRequests,
    ) -> Self {
        Self {
            accepts_delay: false,
            defers_reply_receipts: false,
            may_have_cancelled_requests: false,
            await_reports: None,
            events: events::EventQueues::new(engine_index, awaited),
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
