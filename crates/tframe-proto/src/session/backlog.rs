//! Which end of a queue of messages with deadlines to serve.
//!
//! A queue is served oldest first while that finishes everything in time. Once it would not, the
//! queue is overloaded: recent messages go first, and the older ones get only spare capacity until
//! they are refused. Recent messages also pass a backlog that is shrinking and has time to spare.
//! A queue that grows while it is served has its senders refuse new messages.
//! `journal/overload.md` has the alternatives.

use crate::Nanos;
use crate::congestion::LinkState;
use crate::timeouts::{
    MAX_QUEUE_DELAY_NS, MAX_REFUSAL_MARGIN_NS, MAX_THROTTLE_NS, MIN_OVERLOAD_NS, RECENT_MESSAGE_NS,
    STANDING_QUEUE_NS,
};

/// Headers at an MTU of 1,500 bytes.
const WIRE_BYTES_PER_BYTE: f64 = 1538.0 / 1448.0;
/// Committed bytes count this many times against a new message. Hosts that answer grants slowly share the
/// link almost equally, so a start also delays the messages that are nearer to their deadlines.
const COMMITMENT_FACTOR: usize = 3;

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
        now < self.queued_at + RECENT_MESSAGE_NS.min(self.get_max_wait() / 4)
    }
}

/// How long a long message takes.
#[derive(Clone, Copy)]
pub struct TransferTime {
    /// At the link's capacity; 0 if that is unknown.
    pub ns_per_byte: f64,
    /// Whether that time is taken from other messages.
    pub is_link_saturated: bool,
    /// Whether more than one peer has bytes to grant.
    pub has_several_peers: bool,
}

impl TransferTime {
    pub fn new(link: &LinkState) -> Self {
        Self {
            ns_per_byte: link
                .get_receive_limit()
                .map_or(0.0, |rate| WIRE_BYTES_PER_BYTE / rate),
            is_link_saturated: link.is_saturated(),
            has_several_peers: link.get_waiting_peer_count() > 1,
        }
    }

    pub fn compute_duration(&self, bytes: usize) -> Nanos {
        (bytes as f64 * self.ns_per_byte) as Nanos
    }

    /// Returns whether a message of `length` may start behind `committed_bytes` of others. On a saturated
    /// link it needs time to spare, or all messages would expire just before their end.
    pub fn can_start(
        &self,
        now: Nanos,
        length: usize,
        committed_bytes: usize,
        times: QueueTimes,
    ) -> bool {
        let duration = self.compute_duration(COMMITMENT_FACTOR * committed_bytes + length);
        let spare_ns = times
            .get_max_wait()
            .saturating_sub(self.compute_duration(length));
        (!self.is_link_saturated && committed_bytes == 0)
            || now + duration + duration.min(spare_ns / 2) <= times.refuse_at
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
    standing_since: Nanos,
    served_amount: u64,
    /// Nanoseconds per unit in the last two measurements. A pause of the reader inflates only one.
    service_ns: [f32; 2],
    peak_amount: u64,
    /// The least amount since the peak, and when the queue fell to it.
    least_amount: u64,
    shrunk_at: Nanos,
    /// The peak of the queued and the dropped amount together.
    peak_demand: u64,
    /// That peak soon after the queue began to stand. A closed loop has reached its limit by then.
    initial_demand: u64,
    /// When the queue's sender can next be told to refuse, or 0 if it has not been told.
    throttled_until: Nanos,
    overloaded_until: Nanos,
}

impl Backlog {
    pub fn is_overloaded(&self, now: Nanos) -> bool {
        now < self.overloaded_until
    }

    pub fn is_standing(&self) -> bool {
        self.measured_since != 0
    }

    fn was_throttled(&self, now: Nanos) -> bool {
        self.throttled_until > 0 && now < self.throttled_until + MIN_OVERLOAD_NS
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
        if amount >= self.peak_amount || amount < self.least_amount {
            (self.least_amount, self.shrunk_at) = (amount, now);
        }
        self.peak_amount = self.peak_amount.max(amount);
        let can_wait = !self.was_throttled(now)
            && !oldest.is_recent(now)
            && 16 * amount < 15 * self.peak_amount
            && now < self.shrunk_at + MIN_OVERLOAD_NS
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

    /// Follows `choose_end`. Returns for how long the sender must refuse new messages, if it is to be told
    /// now. A queue that a pause or a closed loop has filled does not grow, and so refuses none.
    /// `demand` includes what a full queue has dropped and the sender will repeat.
    #[inline(always)]
    pub fn update_throttle(
        &mut self,
        now: Nanos,
        demand: u64,
        rtt_ns: impl FnOnce() -> Nanos,
    ) -> Option<Nanos> {
        if self.measured_since == 0 {
            return None;
        }
        std::hint::cold_path();
        self.peak_demand = self.peak_demand.max(demand);
        if now < self.standing_since + MIN_OVERLOAD_NS / 2 {
            self.initial_demand = self.peak_demand;
        }
        if now < self.throttled_until {
            return None;
        }
        let is_growing = now >= self.standing_since + MIN_OVERLOAD_NS
            && demand > self.initial_demand + self.initial_demand / 4 + 1
            && demand >= self.peak_demand;
        let has_grown = is_growing || self.was_throttled(now);
        let mut drain_ns = (demand as f32 * self.get_service_time()) as Nanos;
        if self.is_overloaded(now) {
            // Most of the queue expires before its turn.
            drain_ns = drain_ns.min((self.overloaded_until - now) / 2);
        }
        let duration = drain_ns
            .checked_sub(MAX_QUEUE_DELAY_NS + 8 * rtt_ns())
            .filter(|_| has_grown)?
            .clamp(STANDING_QUEUE_NS, MAX_THROTTLE_NS);
        self.throttled_until = now + duration / 2;
        Some(duration)
    }

    /// Returns the service time per unit, which is 0 until it has been measured twice.
    pub fn get_service_time(&self) -> f32 {
        self.service_ns[0].min(self.service_ns[1])
    }

    fn measure_service(&mut self, now: Nanos) -> f32 {
        if self.measured_since == 0 {
            *self = Self {
                measured_since: now,
                standing_since: now,
                throttled_until: self.throttled_until,
                ..Self::default()
            };
        } else if now >= self.measured_since + STANDING_QUEUE_NS && self.served_amount > 0 {
            let elapsed_ns = now - std::mem::replace(&mut self.measured_since, now);
            // What a queue gains while nothing serves it is the backlog of a pause.
            if elapsed_ns > MAX_QUEUE_DELAY_NS + (4.0 * self.service_ns[1]) as Nanos {
                self.standing_since = now;
            }
            self.service_ns = [
                self.service_ns[1],
                elapsed_ns as f32 / std::mem::take(&mut self.served_amount) as f32,
            ];
        }
        self.get_service_time()
    }
}
