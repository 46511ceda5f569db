//! The rule by which a sender refuses new messages in an overload.
//!
//! Every queue between a send and the peer's application delays its receipt: the sender's own, a switch's,
//! the receive ring and the reader's. So the messages without a receipt, divided by the rate of receipts, are
//! the wait of a new message wherever the bottleneck is. Refusals start when that wait is long and has grown, and
//! then keep it short. `journal/admission.md` has the alternatives.

use crate::Nanos;
use crate::timeouts::{
    MAX_QUERY_INTERVAL_NS, MAX_RATE_SAMPLE_NS, MIN_OVERLOAD_NS, MIN_RATE_SAMPLE_NS,
    MIN_READER_PAUSE_NS, OVERLOAD_DELAY_NS, RATE_DECAY_NS, STREAM_START_NS, TARGET_QUEUE_DELAY_NS,
};

/// A shorter queue is not measured, and starts no refusals.
pub const MIN_MEASURED_COUNT: u32 = 8;
/// A shorter queue starts refusals only if its messages would expire. A path that loses only some messages leaves
/// as many without a receipt under a light load.
const MIN_OVERLOAD_COUNT: f32 = 64.0;
/// Added to the limit during an overload. It makes the senders that share a bottleneck converge on equal rates.
const EXTRA_COUNT: f32 = 2.0;
/// A short message may wait for one part in this many of its timeout, if that exceeds `OVERLOAD_DELAY_NS`.
const TIMEOUT_DIVISOR: u64 = 40;
/// A queue has grown if it exceeds its initial length by this factor.
const GROWTH_FACTOR: f32 = 1.25;
/// The initial length is taken at this many consecutive samples that found a standing queue.
const INITIAL_SAMPLE_COUNT: u8 = 2;
/// This many of the path's shortest round trips do not count as a wait.
const ROUND_TRIP_COUNT: u64 = 4;

/// The messages of one session that wait for their receipt. One that is short or fits a record counts from its
/// submission, any other from its last byte, and a reply never.
#[derive(Default)]
pub struct Admission {
    queued_count: u32,
    /// Receipts in the current sample.
    receipt_count: u32,
    /// Whether a message has been refused within `MIN_OVERLOAD_NS` of the last check.
    is_overloaded: bool,
    /// Whether the last submission was checked, so that the queue may be standing.
    is_measuring: bool,
    estimate: Option<Box<Estimate>>,
}

#[derive(Default)]
struct Estimate {
    /// Receipts per nanosecond: a mean during an overload, and otherwise the highest recent sample, because a
    /// pause or a light load lowers a sample.
    rate: f32,
    standing_sample_count: u8,
    /// What a burst, a closed loop or a pause has queued. Only growth beyond it is an overload.
    initial_count: u32,
    sampled_at: Nanos,
    /// A sample that ends after this time includes a pause.
    pause_at: Nanos,
    /// The end of the overload for short and for long messages.
    overloaded_until: [Nanos; 2],
    /// For each, the longest `compute_max_wait` of a message that has started refusals. One that may wait much longer
    /// keeps its own threshold.
    exceeded_wait_ns: [Nanos; 2],
    /// Until this time, the messages wait for an application that has dequeued them or for a new stream, and not in an overload.
    deferred_until: Nanos,
}

impl Admission {
    #[inline(always)]
    pub fn add_message(&mut self, is_counted: bool) {
        self.queued_count += u32::from(is_counted);
    }

    #[inline(always)]
    pub fn confirm_message(&mut self, is_counted: bool) {
        self.remove_message(is_counted);
        self.receipt_count = self.receipt_count.wrapping_add(is_counted.into());
    }

    #[inline(always)]
    pub fn remove_message(&mut self, is_counted: bool) {
        self.queued_count -= u32::from(is_counted);
    }

    /// Forgets the standing queue and the overload.
    pub fn restart(&mut self) {
        (self.is_overloaded, self.is_measuring) = (false, false);
    }

    /// Starts no refusals while a new kernel connection is in slow start with the backlog of its fallback,
    /// because its rate is not yet the path's.
    pub fn handle_new_stream(&mut self, now: Nanos) {
        self.estimate.get_or_insert_default().deferred_until = now + STREAM_START_NS;
    }

    /// Handles the peer's report that its application has dequeued `count` messages without confirming them.
    pub fn handle_deferred_count(&mut self, now: Nanos, count: u64) {
        if count >= u64::from(self.queued_count / 2) {
            self.restart();
            self.estimate.get_or_insert_default().deferred_until = now + 2 * MAX_QUERY_INTERVAL_NS;
        }
    }

    /// Returns whether a message with `timeout_ns` is accepted.
    #[inline(always)]
    pub fn admit_message(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        is_long: bool,
        get_min_rtt: impl FnOnce() -> Nanos,
    ) -> bool {
        if self.queued_count < MIN_MEASURED_COUNT && !self.is_overloaded {
            self.is_measuring = false;
            return true;
        }
        self.check_wait(now, timeout_ns, is_long, ROUND_TRIP_COUNT * get_min_rtt())
    }

    #[inline(never)]
    fn check_wait(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        is_long: bool,
        transit_ns: Nanos,
    ) -> bool {
        let target_ns = TARGET_QUEUE_DELAY_NS.min(timeout_ns / 4) + transit_ns;
        let estimate = self.estimate.get_or_insert_default();
        if !std::mem::replace(&mut self.is_measuring, true) {
            // The rate before the queue formed is kept, so that a brief slowdown does not predict a long wait.
            let elapsed_ns = now.saturating_sub(estimate.sampled_at);
            if elapsed_ns >= MIN_RATE_SAMPLE_NS {
                estimate.update_rate(std::mem::take(&mut self.receipt_count), elapsed_ns, false);
                estimate.sampled_at = now;
            }
            (estimate.standing_sample_count, estimate.overloaded_until) = (0, [0; 2]);
            estimate.pause_at = now + MIN_READER_PAUSE_NS;
        }
        // A limit sends messages in bunches, so a sample then covers a whole wait.
        let min_sample_ns = if self.is_overloaded { target_ns } else { 0 };
        let elapsed_ns = now.saturating_sub(estimate.sampled_at);
        let min_receipt_count = if elapsed_ns < MAX_RATE_SAMPLE_NS {
            MIN_MEASURED_COUNT
        } else {
            1
        };
        if elapsed_ns >= min_sample_ns.max(MIN_RATE_SAMPLE_NS)
            && self.receipt_count >= min_receipt_count
        {
            let receipt_count = std::mem::take(&mut self.receipt_count);
            estimate.update_rate(receipt_count, elapsed_ns, self.is_overloaded);
            estimate.begin_sample(now, self.queued_count, target_ns);
        }
        let (class, max_wait_ns) = (usize::from(is_long), compute_max_wait(timeout_ns, is_long));
        let is_limited = now < estimate.overloaded_until[class]
            && max_wait_ns - max_wait_ns / 5 <= estimate.exceeded_wait_ns[class];
        let limit = match is_limited {
            true => estimate.count_served(target_ns) + EXTRA_COUNT,
            false => estimate.compute_threshold(now, timeout_ns, max_wait_ns, transit_ns),
        };
        let is_admitted = (self.queued_count as f32) < limit;
        if !is_admitted {
            estimate.overloaded_until[class] = now + MIN_OVERLOAD_NS;
            if !is_limited {
                estimate.exceeded_wait_ns[class] = max_wait_ns;
            }
        }
        self.is_overloaded = estimate.overloaded_until.iter().any(|&time| now < time);
        // A queue that has emptied far below its limit ends the overload, so that the next burst is accepted.
        if self.queued_count < MIN_MEASURED_COUNT
            && estimate.count_served(target_ns) >= (4 * MIN_MEASURED_COUNT) as f32
        {
            self.restart();
        }
        is_admitted
    }
}

/// Returns the wait beyond which a growing queue refuses a message with `timeout_ns`.
fn compute_max_wait(timeout_ns: Nanos, is_long: bool) -> Nanos {
    match is_long {
        true => timeout_ns / 2,
        false => (timeout_ns / TIMEOUT_DIVISOR).max(OVERLOAD_DELAY_NS.min(timeout_ns / 2)),
    }
}

impl Estimate {
    fn count_served(&self, duration: Nanos) -> f32 {
        self.rate * duration as f32
    }

    fn update_rate(&mut self, receipt_count: u32, elapsed_ns: Nanos, is_overloaded: bool) {
        let sample = receipt_count as f32 / elapsed_ns as f32;
        let decay = RATE_DECAY_NS as f32 / (RATE_DECAY_NS + elapsed_ns) as f32;
        self.rate = match is_overloaded {
            true => sample.midpoint(self.rate),
            false => sample.max(self.rate * decay),
        };
    }

    /// Ends a sample with `queued_count` messages. They are a standing queue if they take over `target_ns`.
    fn begin_sample(&mut self, now: Nanos, queued_count: u32, target_ns: Nanos) {
        if now >= self.pause_at || queued_count as f32 <= self.count_served(target_ns) {
            self.standing_sample_count = 0;
        } else if self.standing_sample_count < INITIAL_SAMPLE_COUNT {
            self.standing_sample_count += 1;
            self.initial_count = queued_count;
        }
        self.pause_at = now + MIN_READER_PAUSE_NS + 4 * (now - self.sampled_at);
        self.sampled_at = now;
    }

    /// Returns the number of queued messages at which refusals start.
    fn compute_threshold(
        &self,
        now: Nanos,
        timeout_ns: Nanos,
        max_wait_ns: Nanos,
        transit_ns: Nanos,
    ) -> f32 {
        if self.standing_sample_count < INITIAL_SAMPLE_COUNT
            || !(self.deferred_until..self.pause_at).contains(&now)
        {
            return f32::INFINITY;
        }
        self.count_served(max_wait_ns + transit_ns)
            .max(GROWTH_FACTOR * self.initial_count as f32)
            .max(MIN_OVERLOAD_COUNT)
            // Beyond this, messages expire instead of making the queue grow.
            .min(self.count_served(timeout_ns / 4 * 3 + transit_ns))
            .max(MIN_MEASURED_COUNT as f32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};

    #[test]
    fn refusal_of_a_short_timeout_refuses_no_message_with_a_long_one() {
        for is_long in [false, true] {
            let mut admission = Admission::default();
            let timeouts = [40 * MILLISECOND, 5 * SECOND];
            let mut refused_counts = [0; 2];
            // Per step: one receipt, one message with the short timeout, and in every second step one with the long.
            for step in 1..10_000 {
                for index in 0..=step as usize % 2 {
                    let now = step * MILLISECOND / 10;
                    let is_admitted = admission.admit_message(now, timeouts[index], is_long, || 0);
                    admission.add_message(is_admitted);
                    refused_counts[index] += u32::from(!is_admitted);
                }
                admission.confirm_message(admission.queued_count > 0);
            }
            assert!(refused_counts[0] > 4000, "{refused_counts:?}");
            assert_eq!(refused_counts[1], 0, "is_long = {is_long}");
        }
    }

    #[test]
    fn brief_slowdown_of_a_fast_peer_refuses_nothing() {
        let mut admission = Admission::default();
        // 100,000 messages a second, which normally have their receipts in tens. For 40 ms, 2% do.
        for step in 1..10_000 {
            let now = step * MILLISECOND / 100;
            assert!(
                admission.admit_message(now, 5 * SECOND, false, || 0),
                "step = {step}"
            );
            admission.add_message(true);
            let receipt_count = match step {
                5000..9000 => u32::from(step % 50 == 0),
                _ => admission.queued_count * u32::from(step % 10 == 0),
            };
            (0..receipt_count).for_each(|_| admission.confirm_message(true));
        }
    }
}
