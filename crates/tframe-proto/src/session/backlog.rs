//! The times of queued messages, and which end of the queue of announced long messages to serve.
//!
//! A queue is served oldest first while that finishes everything in time. Once it would not, the
//! queue is overloaded: recent messages go first, and the older ones get only spare capacity until
//! they are refused. Recent messages also pass a backlog that is shrinking and has time to spare.
//! `journal/overload.md` has the alternatives.

use crate::Nanos;
use crate::congestion::LinkState;
use crate::timeouts::{
    MAX_REFUSAL_MARGIN_NS, MIN_OVERLOAD_NS, RECENT_MESSAGE_NS, STANDING_QUEUE_NS,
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

    /// Like `new`, for a message that would start behind `committed_bytes`. Only that order depends on the core's
    /// rate, which is too low after light traffic to refuse a message that has the core to itself.
    pub fn new_behind(link: &LinkState, committed_bytes: usize) -> Self {
        let mut time = Self::new(link);
        if let Some(rate) = link.get_core_rate().filter(|_| committed_bytes > 0) {
            time.ns_per_byte = WIRE_BYTES_PER_BYTE / rate;
        }
        time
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

/// What is known about a queue since it began to stand.
#[derive(Default)]
pub struct Backlog {
    /// The start of the current measurement of the service rate, or 0 if the queue does not stand.
    measured_since: Nanos,
    /// The served total at that time.
    start_total: u64,
    /// Nanoseconds per unit in the last two measurements. A pause of the reader inflates only one.
    service_ns: [f32; 2],
    peak_amount: u64,
    /// The least amount since the peak, and when the queue fell to it.
    least_amount: u64,
    shrunk_at: Nanos,
    overloaded_until: Nanos,
}

impl Backlog {
    fn is_overloaded(&self, now: Nanos) -> bool {
        now < self.overloaded_until
    }

    /// Returns whether the old messages of a queue that holds `amount` bytes yield to the recent ones.
    /// `served_total` counts each byte as it arrives, because one message can outlast many measurements.
    pub fn should_defer_old(
        &mut self,
        now: Nanos,
        amount: u64,
        served_total: u64,
        (oldest, newest): (QueueTimes, QueueTimes),
    ) -> bool {
        if now < oldest.queued_at + STANDING_QUEUE_NS {
            (self.measured_since, self.overloaded_until) = (0, 0);
            return false;
        }
        let drain_ns = (amount as f32 * self.measure_service(now, served_total)) as Nanos;
        // Refusals keep an overloaded queue just short of its limit, so the state ends at half of it.
        let limit_ns = newest.refuse_at.saturating_sub(now) >> u32::from(self.is_overloaded(now));
        if drain_ns > limit_ns {
            self.overloaded_until = self.overloaded_until.max(newest.refuse_at);
        } else if self.can_drain(
            amount,
            oldest.refuse_at.min(newest.refuse_at).saturating_sub(now),
        ) {
            // Oldest first finishes everything, so pauses have lowered the rate that began the overload.
            self.overloaded_until = 0;
        }
        if amount >= self.peak_amount || amount < self.least_amount {
            (self.least_amount, self.shrunk_at) = (amount, now);
        }
        self.peak_amount = self.peak_amount.max(amount);
        let can_wait = !oldest.is_recent(now)
            && 16 * amount < 15 * self.peak_amount
            && now < self.shrunk_at + MIN_OVERLOAD_NS
            && oldest.refuse_at.saturating_sub(now) / 5 > drain_ns / 4;
        match self.is_overloaded(now) {
            // A message with a longer timeout than the rest would wait for the end of the overload.
            true => oldest.refuse_at <= self.overloaded_until.max(newest.refuse_at),
            false => can_wait && newest.is_recent(now),
        }
    }

    /// Returns whether `amount` takes under half of `duration_ns` by both measurements.
    fn can_drain(&self, amount: u64, duration_ns: Nanos) -> bool {
        ((amount as f32 * self.service_ns[0].max(self.service_ns[1])) as Nanos) < duration_ns / 2
    }

    /// Returns the service time per unit, which is 0 until it has been measured twice.
    fn measure_service(&mut self, now: Nanos, served_total: u64) -> f32 {
        if self.measured_since == 0 {
            *self = Self {
                measured_since: now,
                start_total: served_total,
                ..Self::default()
            };
        } else if now >= self.measured_since + STANDING_QUEUE_NS && served_total > self.start_total
        {
            let elapsed_ns = now - std::mem::replace(&mut self.measured_since, now);
            let amount = served_total - std::mem::replace(&mut self.start_total, served_total);
            self.service_ns = [self.service_ns[1], elapsed_ns as f32 / amount as f32];
        }
        self.service_ns[0].min(self.service_ns[1])
    }
}
