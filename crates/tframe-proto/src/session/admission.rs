//! The rule by which a sender refuses new messages in an overload.
//!
//! Every queue between a send and the peer's application delays its receipt: the sender's own, a switch's,
//! the receive ring and the reader's. So the messages without a receipt, divided by the rate of receipts, are
//! the wait of a new message wherever the bottleneck is. Refusals start when that wait is long and has grown, and
//! then keep it short. A queue that forms because receipts stop or slow down is a fault, and not yet an overload.
//! `journal/admission.md` has the alternatives.

use crate::Nanos;
use crate::timeouts::{
    MAX_QUERY_INTERVAL_NS, MAX_RATE_SAMPLE_NS, MAX_SLOWDOWN_NS, MIN_OVERLOAD_NS,
    MIN_RATE_SAMPLE_NS, MIN_READER_PAUSE_NS, OVERLOAD_DELAY_NS, RATE_DECAY_NS,
    TARGET_QUEUE_DELAY_NS,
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
/// Receipts have slowed down if their rate is below this share of the normal one.
const SLOWDOWN_SHARE: f32 = 0.8;
/// The initial length is taken at this many consecutive samples that found a standing queue.
const INITIAL_SAMPLE_COUNT: u8 = 2;
/// This many of the path's shortest round trips do not count as a wait.
const ROUND_TRIP_COUNT: u64 = 4;

/// What the rule reads of a session's path.
#[derive(Clone, Copy, Default)]
pub struct PathState {
    pub min_rtt_ns: Nanos,
    /// Whether a switch or an engine has recently reported congestion, so that a slowdown is no fault.
    pub is_marked: bool,
    /// Whether the application is submitting what it missed during a pause of this engine.
    pub has_sender_paused: bool,
}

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
    /// The mean rate of receipts without a standing queue, over about `MAX_SLOWDOWN_NS`.
    normal_rate: f32,
    /// The end of the last sample that had no standing queue or included a pause.
    standing_since: Nanos,
    /// `MAX_SLOWDOWN_NS` after the last pause of either side. One batch of receipts does not end its backlog.
    paused_until: Nanos,
    /// Whether the last sample attributed a standing queue to a pause or a slowdown.
    is_in_fault: bool,
    standing_sample_count: u8,
    /// What a burst, a closed loop, a pause or a slowdown has queued. Only growth beyond it is an overload.
    initial_count: u32,
    sampled_at: Nanos,
    /// A sample that ends after this time includes a pause.
    pause_at: Nanos,
    /// The end of the overload for short and for long messages.
    overloaded_until: [Nanos; 2],
    /// For each, the longest timeout of a message that has started refusals. A much longer one keeps its own threshold.
    refused_timeout_ns: [Nanos; 2],
    /// Until this time, the messages wait for an application that has dequeued them or for a new path, and not in an overload.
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

    /// Calls `begin_catch_up` if the new path has a backlog, or is a kernel connection, which is in slow start.
    pub fn handle_new_path(&mut self, now: Nanos, is_stream: bool) {
        if is_stream || self.queued_count >= MIN_MEASURED_COUNT {
            self.begin_catch_up(now);
        }
    }

    /// Starts no refusals while a path takes over a backlog, because its first rate is not yet its capacity.
    pub fn begin_catch_up(&mut self, now: Nanos) {
        self.restart();
        self.estimate.get_or_insert_default().deferred_until = now + MAX_SLOWDOWN_NS;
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
        get_path: impl FnOnce() -> PathState,
    ) -> bool {
        if self.queued_count < MIN_MEASURED_COUNT && !self.is_overloaded {
            self.is_measuring = false;
            return true;
        }
        self.check_wait(now, timeout_ns, is_long, get_path())
    }

    #[inline(never)]
    fn check_wait(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        is_long: bool,
        path: PathState,
    ) -> bool {
        let transit_ns = ROUND_TRIP_COUNT * path.min_rtt_ns;
        let target_ns = TARGET_QUEUE_DELAY_NS.min(timeout_ns / 4) + transit_ns;
        let estimate = self.estimate.get_or_insert_default();
        if !std::mem::replace(&mut self.is_measuring, true) {
            // The rate before the queue formed is kept, so that a brief slowdown does not predict a long wait.
            let elapsed_ns = now.saturating_sub(estimate.sampled_at);
            if elapsed_ns >= MIN_RATE_SAMPLE_NS {
                let sample = std::mem::take(&mut self.receipt_count) as f32 / elapsed_ns as f32;
                estimate.update_rate(sample, elapsed_ns, false);
                estimate.update_normal_rate(sample, elapsed_ns);
                estimate.sampled_at = now;
            }
            (estimate.standing_since, estimate.paused_until) = (now, 0);
            (estimate.standing_sample_count, estimate.overloaded_until) = (0, [0; 2]);
            estimate.is_in_fault = false;
            estimate.pause_at = now + MIN_READER_PAUSE_NS;
        }
        if path.has_sender_paused {
            estimate.paused_until = now + MAX_SLOWDOWN_NS;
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
            let sample = std::mem::take(&mut self.receipt_count) as f32 / elapsed_ns as f32;
            estimate.update_rate(sample, elapsed_ns, self.is_overloaded);
            estimate.end_sample(now, sample, self.queued_count, target_ns, path.is_marked);
        }
        let class = usize::from(is_long);
        let is_limited = now < estimate.overloaded_until[class]
            && timeout_ns - timeout_ns / 5 <= estimate.refused_timeout_ns[class];
        let limit = match is_limited {
            true => estimate.count_served(target_ns) + EXTRA_COUNT,
            false => estimate.compute_threshold(now, timeout_ns, is_long, transit_ns),
        };
        let is_admitted = (self.queued_count as f32) < limit;
        if !is_admitted {
            estimate.overloaded_until[class] = now + MIN_OVERLOAD_NS;
            if !is_limited {
                estimate.refused_timeout_ns[class] = timeout_ns;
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

    fn update_normal_rate(&mut self, sample: f32, elapsed_ns: Nanos) {
        let weight = (elapsed_ns as f32 / MAX_SLOWDOWN_NS as f32).min(1.0);
        self.normal_rate += weight * (sample - self.normal_rate);
    }

    fn update_rate(&mut self, sample: f32, elapsed_ns: Nanos, is_overloaded: bool) {
        let decay = RATE_DECAY_NS as f32 / (RATE_DECAY_NS + elapsed_ns) as f32;
        self.rate = match is_overloaded {
            true => sample.midpoint(self.rate),
            false => sample.max(self.rate * decay),
        };
    }

    /// Ends a sample with `queued_count` messages. They are a standing queue if they take over `target_ns`.
    fn end_sample(
        &mut self,
        now: Nanos,
        sample: f32,
        queued_count: u32,
        target_ns: Nanos,
        is_marked: bool,
    ) {
        let has_paused = now >= self.pause_at;
        let is_standing = queued_count as f32 > self.count_served(target_ns);
        if has_paused || !is_standing {
            self.standing_since = now;
        }
        if has_paused {
            self.paused_until = now + MAX_SLOWDOWN_NS;
        }
        if !has_paused && !is_standing {
            self.update_normal_rate(sample, now - self.sampled_at);
        }
        let is_slow =
            !is_marked && (now < self.paused_until || sample < SLOWDOWN_SHARE * self.normal_rate);
        self.is_in_fault =
            is_standing && !has_paused && is_slow && now < self.standing_since + MAX_SLOWDOWN_NS;
        if !is_standing || has_paused || self.is_in_fault {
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
        is_long: bool,
        transit_ns: Nanos,
    ) -> f32 {
        if !(self.deferred_until..self.pause_at).contains(&now) {
            return f32::INFINITY;
        }
        let expiry_count =
            (self.count_served(timeout_ns / 4 * 3 + transit_ns)).max(MIN_MEASURED_COUNT as f32);
        let is_measured = self.standing_sample_count >= INITIAL_SAMPLE_COUNT;
        let growth_count = match is_measured {
            true => (self.count_served(compute_max_wait(timeout_ns, is_long) + transit_ns))
                .max(MIN_OVERLOAD_COUNT)
                .min(expiry_count)
                .max(GROWTH_FACTOR * self.initial_count as f32),
            false => f32::INFINITY,
        };
        // In a queue that has stood for this long, messages expire instead of making it grow.
        match (is_measured || self.is_in_fault) && now > self.standing_since + timeout_ns / 2 {
            true => growth_count.min(expiry_count),
            false => growth_count,
        }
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
                    let is_admitted =
                        admission.admit_message(now, timeouts[index], is_long, PathState::default);
                    admission.add_message(is_admitted);
                    refused_counts[index] += u32::from(!is_admitted);
                }
                admission.confirm_message(admission.queued_count > 0);
            }
            assert!(refused_counts[0] > 4000, "{refused_counts:?}");
            assert_eq!(refused_counts[1], 0, "is_long = {is_long}");
        }
    }

    /// Offers 10,000 messages a second for 3 s. From 1 s on, `percent` of that rate is served for `slowdown_ms`,
    /// and afterwards 120%. Returns the time from the slowdown's start to the first refusal.
    fn find_refusal_in_slowdown(percent: u64, slowdown_ms: u64, is_marked: bool) -> Option<Nanos> {
        let (mut admission, mut credit) = (Admission::default(), 0);
        (1..30_000).find_map(|step| {
            let now = step * MILLISECOND / 10;
            let path = PathState {
                is_marked,
                ..PathState::default()
            };
            if !admission.admit_message(now, 5 * SECOND, false, || path) {
                return Some(now - SECOND);
            }
            admission.add_message(true);
            let is_slow = (SECOND..SECOND + slowdown_ms * MILLISECOND).contains(&now);
            credit += if is_slow { percent } else { 120 };
            for _ in 0..(credit / 100).min(admission.queued_count.into()) {
                admission.confirm_message(true);
            }
            credit %= 100;
            None
        })
    }

    #[test]
    fn slowdown_of_350_ms_refuses_nothing() {
        for percent in (0..100).step_by(2) {
            let refused_after = find_refusal_in_slowdown(percent, 350, false);
            assert_eq!(refused_after, None, "percent = {percent}");
        }
    }

    #[test]
    fn backlog_of_a_periodic_reader_refuses_no_send_unless_it_grows() {
        let mut admission = Admission::default();
        (0..150).for_each(|_| admission.add_message(true));
        for now in (0..4).map(|period| period * 700 * MILLISECOND) {
            assert!(
                admission.admit_message(now, 5 * SECOND, false, PathState::default),
                "now = {now}"
            );
            (0..4).for_each(|_| admission.confirm_message(true));
        }
    }

    #[test]
    fn lone_receipt_in_an_outage_starts_no_refusals() {
        for timeout_ns in [4 * SECOND, 5 * SECOND] {
            let mut admission = Admission::default();
            // 250 messages a second. From 1 s on, only one more gets its receipt.
            for now_ms in (0..3000).step_by(4) {
                let now = now_ms * MILLISECOND;
                let is_admitted =
                    admission.admit_message(now, timeout_ns, false, PathState::default);
                assert!(is_admitted, "timeout_ns = {timeout_ns}, now_ms = {now_ms}");
                admission.add_message(true);
                if now_ms < 1000 || now_ms == 1300 {
                    admission.confirm_message(true);
                }
            }
        }
    }

    #[test]
    fn lasting_slowdown_starts_refusals_within_700_ms() {
        for percent in (2..80).step_by(2) {
            let refused_after = find_refusal_in_slowdown(percent, 2000, false).unwrap();
            assert!(
                refused_after < 700 * MILLISECOND,
                "percent = {percent}: {refused_after} ns"
            );
        }
    }

    #[test]
    fn slowdown_with_congestion_marks_starts_refusals_within_100_ms() {
        let refused_after = find_refusal_in_slowdown(30, 2000, true).unwrap();
        assert!(refused_after < 100 * MILLISECOND, "{refused_after} ns");
    }

    #[test]
    fn slowdown_refuses_only_the_timeout_that_it_exceeds() {
        let (mut admission, mut refused_counts) = (Admission::default(), [0; 2]);
        // Two messages in each step. From 1 s on, a fifth of them is served.
        for step in 1..13_500 {
            let now = step * MILLISECOND / 10;
            for (index, timeout_ns) in [60 * MILLISECOND, 4 * SECOND].into_iter().enumerate() {
                let is_admitted =
                    admission.admit_message(now, timeout_ns, false, PathState::default);
                admission.add_message(is_admitted);
                refused_counts[index] += u32::from(!is_admitted);
                admission.confirm_message(now < SECOND || step % 5 == 0);
            }
        }
        assert!(refused_counts[0] > 3000, "{refused_counts:?}");
        assert_eq!(refused_counts[1], 0);
    }

    #[test]
    fn message_that_would_expire_in_a_draining_backlog_refuses_no_longer_timeout() {
        let mut admission = Admission::default();
        (0..2800).for_each(|_| admission.add_message(true));
        for now in (1..500).map(|step| step * MILLISECOND) {
            (0..6).for_each(|_| admission.confirm_message(true));
            if now == 200 * MILLISECOND {
                assert!(!admission.admit_message(
                    now,
                    357 * MILLISECOND,
                    false,
                    PathState::default
                ));
            }
            for _ in 0..3 {
                assert!(
                    admission.admit_message(now, 4 * SECOND, false, PathState::default),
                    "now = {now}"
                );
                admission.add_message(true);
            }
        }
    }

    #[test]
    fn new_stream_or_flow_with_a_backlog_starts_no_refusals_for_400_ms() {
        let paths = [(false, 0), (false, 20), (true, 0)];
        let [framed_ns, backlog_ns, stream_ns] = paths.map(|(is_stream, backlog_count)| {
            let mut admission = Admission::default();
            (0..backlog_count).for_each(|_| admission.add_message(true));
            admission.handle_new_path(0, is_stream);
            // Per millisecond: five messages and one receipt.
            (1..).map(|step| step * MILLISECOND / 5).find(|&now| {
                let is_admitted =
                    admission.admit_message(now, 5 * SECOND, false, PathState::default);
                admission.add_message(is_admitted);
                admission.confirm_message(now % MILLISECOND == 0);
                !is_admitted
            })
        });
        assert!(framed_ns.unwrap() < 50 * MILLISECOND, "{framed_ns:?}");
        assert_eq!([backlog_ns, stream_ns], [Some(400 * MILLISECOND); 2]);
    }

    #[test]
    fn brief_slowdown_of_a_fast_peer_refuses_nothing() {
        let mut admission = Admission::default();
        // 100,000 messages a second, which normally have their receipts in tens. For 40 ms, 2% do.
        for step in 1..10_000 {
            let now = step * MILLISECOND / 100;
            assert!(
                admission.admit_message(now, 5 * SECOND, false, PathState::default),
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
