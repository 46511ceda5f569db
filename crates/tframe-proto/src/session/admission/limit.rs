//! The limit on the queue during an overload, and the overload's end.
//!
//! The limit restricts the rate of receipts, so only a sample whose messages have waited in a queue may lower it.
//! The overload ends by the demand, refused messages included, and by a capacity that the limit cannot lower.

use super::conditions::Conditions;
use super::meter::{MIN_MEASURED_COUNT, ReceiptMeter, Sample};
use crate::Nanos;
use crate::timeouts::{MAX_RECEIPT_GAP_NS, MIN_OVERLOAD_NS, RATE_WINDOW_NS, TARGET_QUEUE_DELAY_NS};

/// Added to the limit. It makes the senders that share a bottleneck converge on equal rates.
const EXTRA_COUNT: f32 = 2.0;
/// A limit that leaves capacity unused rises per sample by this much work, or by this share if that is less.
const PROBE_WAIT_NS: Nanos = 2 * TARGET_QUEUE_DELAY_NS;
const MAX_PROBE_SHARE: f32 = 0.5;
/// A lower share of the capacity does not use it.
const FULL_SHARE: f32 = 0.9;
/// A rate of this many times the capacity shows that the peer has changed.
const SPEEDUP_FACTOR: f32 = 1.3;

fn compute_target_wait(timeout_ns: Nanos) -> Nanos {
    TARGET_QUEUE_DELAY_NS.min(timeout_ns / 4)
}

pub struct QueueLimit {
    /// The longest timeout of a message that has started refusals.
    max_timeout_ns: Nanos,
    /// The receipts per nanosecond from which the limit follows.
    rate: f32,
    /// The highest rate of receipts at the start or in an interval.
    capacity: f32,
    /// The interval of the peer's batches or the application's bursts, from before the limit formed its own.
    batch_interval_ns: Nanos,
    /// Until the queue has emptied once, the base latency may include a part of it.
    is_draining: bool,
    refused_at: Nanos,
    interval: Interval,
}

/// The time over which the demand is compared with the capacity.
struct Interval {
    start: Nanos,
    end: Nanos,
    submission_count: f32,
    samples: Sample,
}

impl Interval {
    fn new(now: Nanos) -> Self {
        Self {
            start: now,
            end: now + MIN_OVERLOAD_NS,
            submission_count: 0.0,
            samples: Sample::default(),
        }
    }
}

impl QueueLimit {
    pub fn new(now: Nanos, capacity: f32, meter: &ReceiptMeter) -> Self {
        Self {
            max_timeout_ns: 0,
            rate: capacity,
            capacity: meter.get_mean_rate(),
            batch_interval_ns: meter.recent[0].gap_ns.min(meter.recent[1].gap_ns),
            is_draining: true,
            refused_at: now,
            interval: Interval::new(now),
        }
    }

    /// Records the refusal of a message with `timeout_ns` that `covers_timeout` did not cover.
    pub fn extend_to_timeout(&mut self, now: Nanos, timeout_ns: Nanos) {
        (self.max_timeout_ns, self.refused_at) = (timeout_ns, now);
    }

    /// A message with a much longer timeout than those that started refusals keeps its own threshold.
    pub fn covers_timeout(&self, timeout_ns: Nanos) -> bool {
        timeout_ns - timeout_ns / 5 <= self.max_timeout_ns
    }

    /// Returns the wait at the limit for a message with `timeout_ns`.
    fn compute_wait(&self, meter: &ReceiptMeter, timeout_ns: Nanos) -> Nanos {
        let batch_interval_ns = self.batch_interval_ns.min(meter.get_recent_gap());
        compute_target_wait(timeout_ns) + batch_interval_ns.min(timeout_ns / 4)
    }

    /// Returns the time from a submission to its receipt at the limit.
    pub fn compute_latency(&self, meter: &ReceiptMeter) -> Nanos {
        meter.get_base_latency() + self.compute_wait(meter, self.max_timeout_ns)
    }

    pub fn admit_message(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        meter: &ReceiptMeter,
        conditions: &Conditions,
    ) -> bool {
        let count_served = |duration_ns: Nanos| self.rate * duration_ns as f32;
        let deferred_count = meter.get_deferred_count(now);
        self.is_draining &= meter.get_queued_count() as f32 - deferred_count
            >= count_served(compute_target_wait(timeout_ns) / 4) + EXTRA_COUNT;
        let limit = count_served(self.compute_wait(meter, timeout_ns)) + EXTRA_COUNT;
        let is_admitted =
            !self.is_draining && meter.count_waiting(now, self.rate, conditions.min_rtt_ns) < limit;
        if !is_admitted {
            self.refused_at = now;
        }
        is_admitted
    }

    /// Follows the newest sample of `meter`.
    pub fn handle_sample(&mut self, now: Nanos, meter: &ReceiptMeter, conditions: &Conditions) {
        let sample = &meter.recent[0];
        self.interval.samples.extend(sample);
        let (rate, wait_ns) = (sample.get_rate(), meter.get_last_wait());
        let has_paused = sample.gap_ns >= 2 * meter.recent[1].gap_ns + MAX_RECEIPT_GAP_NS;
        let min_wait_ns = compute_target_wait(self.max_timeout_ns) / 2;
        // Receipts that are deferred for different times hide the reader's batches, up to twice their mean.
        let fixed_deferral_ns = meter
            .get_base_latency()
            .saturating_sub(conditions.min_rtt_ns);
        let deferral_ns = (meter.get_deferred_count(now) / rate) as Nanos;
        let spread_ns = 2 * deferral_ns
            .saturating_sub(fixed_deferral_ns)
            .min(RATE_WINDOW_NS / 2);
        // A message also waits for its batch or behind its burst, after which the peer may be idle.
        let has_queued =
            wait_ns >= self.compute_wait(meter, self.max_timeout_ns) + spread_ns - min_wait_ns;
        let is_limited = !has_paused && self.refused_at + sample.duration_ns >= now;
        let probe_factor =
            1.0 + (PROBE_WAIT_NS as f32 / sample.duration_ns as f32).min(MAX_PROBE_SHARE);
        self.rate = if has_queued && !has_paused {
            self.rate.midpoint(rate)
        } else if is_limited && meter.get_recent_rate() < FULL_SHARE * self.capacity {
            (probe_factor * self.rate).min(self.rate.max((1.0 + MAX_PROBE_SHARE) * self.capacity))
        } else if is_limited && wait_ns < min_wait_ns {
            self.rate.max(probe_factor * rate)
        } else {
            self.rate.max(rate)
        };
    }

    /// Counts a submission, and returns whether the overload has ended before it.
    pub fn poll_end(&mut self, now: Nanos, meter: &ReceiptMeter, conditions: &Conditions) -> bool {
        let latency_ns = self.compute_latency(meter);
        let has_waited = meter.get_last_wait() >= compute_target_wait(self.max_timeout_ns) / 2;
        // The peer has become faster, by more than probing may find in time.
        if !has_waited && meter.get_mean_rate() > SPEEDUP_FACTOR * self.capacity {
            return true;
        }
        // The queue of a sender with a tiny share of its bottleneck also empties between two submissions.
        let idle_ns = match has_waited {
            false => latency_ns,
            true if self.rate * latency_ns as f32 >= MIN_MEASURED_COUNT as f32 => 2 * latency_ns,
            true => (2 * latency_ns).max(MIN_OVERLOAD_NS),
        };
        if meter.get_queued_count() == 0 && now >= self.refused_at + idle_ns {
            return true;
        }
        let interval = &mut self.interval;
        interval.submission_count += 1.0;
        // The demand is known only once a paused application has caught up.
        if now >= interval.end
            && interval.end == interval.start + MIN_OVERLOAD_NS
            && (conditions.sender.resumed_at).is_some_and(|time| now < time + RATE_WINDOW_NS)
        {
            interval.end = now + RATE_WINDOW_NS;
        }
        if now < interval.end {
            return false;
        }
        let interval = std::mem::replace(interval, Interval::new(now));
        let demand = interval.submission_count / (now - interval.start) as f32;
        let rate = interval.samples.get_rate();
        self.capacity = self.capacity.max(rate);
        demand < FULL_SHARE * self.capacity
            || (self.refused_at <= interval.start && FULL_SHARE * demand <= rate)
    }
}
