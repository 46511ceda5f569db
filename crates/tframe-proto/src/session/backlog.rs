//! Which end of a queue of messages with deadlines to serve.
//!
//! A queue is served oldest first while that finishes everything in time. Once it would not, the
//! queue is overloaded: recent messages go first, and the older ones get only spare capacity until
//! they are refused. Recent messages also pass a backlog that is shrinking and has time to spare.
//! `journal/overload.md` has the alternatives.

use crate::Nanos;
use crate::timeouts::{MAX_REFUSAL_MARGIN_NS, RECENT_MESSAGE_NS, STANDING_QUEUE_NS};

/// When a message entered a queue, and when it must have left it.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueTimes {
    pub queued_at: Nanos,
    pub refuse_at: Nanos,
}

impl QueueTimes {
    /// Keeps an eighth of the time until `deadline` for the work and its answer, or for the refusal.
    #[inline(always)]
    pub fn new(now: Nanos, deadline: Nanos) -> Self {
        Self {
            queued_at: now,
            refuse_at: deadline - (deadline.saturating_sub(now) / 8).min(MAX_REFUSAL_MARGIN_NS),
        }
    }

    #[inline(always)]
    pub fn get_max_wait(&self) -> Nanos {
        self.refuse_at.saturating_sub(self.queued_at)
    }

    /// Returns the time from `refuse_at` to the deadline.
    pub fn get_margin(&self) -> Nanos {
        (self.get_max_wait() / 7).min(MAX_REFUSAL_MARGIN_NS)
    }

    pub fn is_recent(&self, now: Nanos) -> bool {
        now < self.queued_at + RECENT_MESSAGE_NS
    }
}

/// How long a long message takes.
#[derive(Clone, Copy)]
pub struct TransferTime {
    /// Nanoseconds per byte; 0 if unknown.
    pub at_capacity: f64,
    pub measured: f64,
    /// Whether that time is taken from other messages.
    pub is_link_saturated: bool,
}

impl TransferTime {
    /// A measurement may extrapolate a short stall, so it claims at most half of a message's time. A
    /// message that has started may only be waiting for shorter ones, so only the capacity counts for it.
    pub fn estimate_duration(&self, bytes: usize, has_started: bool, times: QueueTimes) -> Nanos {
        let [minimum, measured] =
            [self.at_capacity, self.measured].map(|ns| (bytes as f64 * ns) as Nanos);
        if has_started {
            return minimum;
        }
        minimum.max(measured.min(times.get_max_wait() / 2))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Oldest,
    Newest,
    /// The oldest, but only if nothing else waits for the same resource.
    OldestIfIdle,
}

/// What is known about a queue since it began to stand.
#[derive(Default)]
pub struct Backlog {
    /// The start of the current measurement of the service rate, or 0 if the queue does not stand.
    measured_since: Nanos,
    served_amount: u64,
    /// Nanoseconds per unit in the last two measurements. A pause of the reader inflates only one.
    service_ns: [f32; 2],
    peak_amount: u64,
    overloaded_until: Nanos,
}

impl Backlog {
    pub fn is_overloaded(&self, now: Nanos) -> bool {
        now < self.overloaded_until
    }

    /// Returns whether the queue is overloaded with messages that have at least as long as `times`.
    pub fn is_in_excess(&self, now: Nanos, times: QueueTimes) -> bool {
        self.is_overloaded(now) && times.refuse_at <= self.overloaded_until
    }

    #[inline(always)]
    pub fn record_service(&mut self, amount: u64) {
        self.served_amount += amount;
    }

    /// Returns which message to serve from a queue that holds `amount`, in messages or in bytes.
    #[inline(always)]
    pub fn choose_end(
        &mut self,
        now: Nanos,
        amount: u64,
        oldest: QueueTimes,
        get_newest: impl FnOnce() -> QueueTimes,
    ) -> Choice {
        if now < oldest.queued_at + STANDING_QUEUE_NS {
            (self.measured_since, self.overloaded_until) = (0, 0);
            return Choice::Oldest;
        }
        self.choose_standing_end(now, amount, oldest, get_newest())
    }

    fn choose_standing_end(
        &mut self,
        now: Nanos,
        amount: u64,
        oldest: QueueTimes,
        newest: QueueTimes,
    ) -> Choice {
        let drain_ns = (amount as f32 * self.measure_service(now)) as Nanos;
        // Refusals keep an overloaded queue just short of its limit, so the state ends at half of it.
        let limit_ns = newest.refuse_at.saturating_sub(now) >> u32::from(self.is_overloaded(now));
        if drain_ns > limit_ns {
            self.overloaded_until = self.overloaded_until.max(newest.refuse_at);
        }
        self.peak_amount = self.peak_amount.max(amount);
        let can_wait = !oldest.is_recent(now)
            && 16 * amount < 15 * self.peak_amount
            && oldest.refuse_at.saturating_sub(now) / 5 > drain_ns / 4;
        match (self.is_overloaded(now), newest.is_recent(now)) {
            // A message with a longer timeout than the rest would wait for the end of the overload.
            (true, _) if !self.is_in_excess(now, oldest) && oldest.refuse_at > newest.refuse_at => {
                Choice::Oldest
            }
            (true, true) => Choice::Newest,
            (true, false) => Choice::OldestIfIdle,
            (false, true) if can_wait => Choice::Newest,
            (false, _) => Choice::Oldest,
        }
    }

    /// Returns the service time per unit, which is 0 until it has been measured twice.
    pub fn get_service_time(&self) -> f32 {
        self.service_ns[0].min(self.service_ns[1])
    }

    fn measure_service(&mut self, now: Nanos) -> f32 {
        if self.measured_since == 0 {
            *self = Self {
                measured_since: now,
                ..Self::default()
            };
        } else if now >= self.measured_since + STANDING_QUEUE_NS && self.served_amount > 0 {
            let elapsed_ns = now - std::mem::replace(&mut self.measured_since, now);
            self.service_ns = [
                self.service_ns[1],
                elapsed_ns as f32 / std::mem::take(&mut self.served_amount) as f32,
            ];
        }
        self.get_service_time()
    }
}
