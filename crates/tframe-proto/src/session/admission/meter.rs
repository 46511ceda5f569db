//! What a sender's receipts show about the queues on the way to its peer's application.
//!
//! The meter is read at submissions, so it resolves receipts no more finely than those.

use crate::Nanos;
use crate::timeouts::{
    BASE_LATENCY_WINDOW_NS, MAX_QUERY_INTERVAL_NS, MAX_SLOWDOWN_NS, MIN_RATE_SAMPLE_NS,
    RATE_WINDOW_NS,
};

/// A shorter queue is not sampled, and a sample has this many receipts unless it lasts for `RATE_WINDOW_NS`.
pub const MIN_MEASURED_COUNT: u32 = 8;
const WINDOW_COUNT: usize = (MAX_SLOWDOWN_NS / RATE_WINDOW_NS) as usize;

/// The outcomes of an interval.
#[derive(Clone, Copy)]
pub struct Outcomes {
    /// The least time from a submission to its receipt, which is the wait that every message had.
    pub latency_ns: Nanos,
    pub receipt_count: u32,
    pub failure_count: u32,
}

impl Default for Outcomes {
    fn default() -> Self {
        Self {
            latency_ns: Nanos::MAX,
            receipt_count: 0,
            failure_count: 0,
        }
    }
}

impl Outcomes {
    fn extend(&mut self, later: Self) {
        self.latency_ns = self.latency_ns.min(later.latency_ns);
        self.receipt_count = self.receipt_count.saturating_add(later.receipt_count);
        self.failure_count = self.failure_count.saturating_add(later.failure_count);
    }
}

/// An interval in which messages were queued throughout. It ends at a receipt, so it holds whole batches.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub duration_ns: Nanos,
    pub outcomes: Outcomes,
    /// The messages that joined the queue.
    pub arrival_count: f32,
    /// The longest time without a receipt.
    pub gap_ns: Nanos,
    peak_queued_count: u32,
}

impl Sample {
    /// Adds the duration and the outcomes of `other`.
    pub fn extend(&mut self, other: &Self) {
        self.outcomes.extend(other.outcomes);
        self.duration_ns += other.duration_ns;
    }

    /// Returns the receipts per nanosecond.
    pub fn get_rate(&self) -> f32 {
        self.outcomes.receipt_count as f32 / self.duration_ns.max(1) as f32
    }
}

pub struct ReceiptMeter {
    /// When the current sample began, or `None` while the queue is too short for one.
    sample_start: Option<Nanos>,
    start_queued_count: u32,
    queued_count: u32,
    last_receipt_at: Nanos,
    /// The least latency of the receipts at that time.
    newest_latency_ns: Nanos,
    pub current: Sample,
    /// The last two complete samples of this queue, newest first.
    pub recent: [Sample; 2],
    window_start: Nanos,
    window_receipt_count: u32,
    /// The rates in the last windows of at least `RATE_WINDOW_NS`, each with its end.
    window_rates: [(f32, Nanos); WINDOW_COUNT],
    /// The least latency in the current and the previous `BASE_LATENCY_WINDOW_NS`.
    base_latencies_ns: [Nanos; 2],
    base_window_start: Nanos,
    /// The peer's last deferred count, and when it arrived.
    deferred: Option<(f32, Nanos)>,
}

impl ReceiptMeter {
    pub fn new(now: Nanos) -> Self {
        Self {
            sample_start: None,
            start_queued_count: 0,
            queued_count: 0,
            last_receipt_at: now,
            newest_latency_ns: 0,
            current: Sample::default(),
            recent: Default::default(),
            window_start: now,
            window_receipt_count: 0,
            window_rates: Default::default(),
            base_latencies_ns: [Nanos::MAX; 2],
            base_window_start: now,
            deferred: None,
        }
    }

    /// Adds the `outcomes` since the last call, while the queue is too short to be sampled.
    pub fn skip_outcomes(&mut self, now: Nanos, outcomes: Outcomes) {
        self.add_to_windows(now, outcomes);
        self.end_window(now);
        self.sample_start = None;
    }

    /// Forgets the sample and the base latency of the previous path.
    pub fn handle_new_path(&mut self) {
        (self.sample_start, self.base_latencies_ns) = (None, [Nanos::MAX; 2]);
    }

    pub fn is_sampling(&self) -> bool {
        self.sample_start.is_some()
    }

    /// Adds the `outcomes` from before the queue reached `queued_count`, and begins its first sample.
    pub fn start_sampling(&mut self, now: Nanos, outcomes: Outcomes, queued_count: u32) {
        self.skip_outcomes(now, outcomes);
        (self.sample_start, self.last_receipt_at) = (Some(now), now);
        (self.current, self.recent) = Default::default();
        (self.start_queued_count, self.queued_count) = (queued_count, queued_count);
    }

    /// Adds the `outcomes` since the last call. Returns true if they complete a sample of `min_duration_ns`.
    pub fn add_outcomes(
        &mut self,
        now: Nanos,
        outcomes: Outcomes,
        queued_count: u32,
        min_duration_ns: Nanos,
    ) -> bool {
        self.add_to_windows(now, outcomes);
        self.queued_count = queued_count;
        let sample = &mut self.current;
        sample.outcomes.extend(outcomes);
        let previous_count = queued_count.saturating_add(outcomes.receipt_count);
        sample.peak_queued_count = sample.peak_queued_count.max(previous_count);
        sample.duration_ns = now.saturating_sub(self.sample_start.unwrap_or(now));
        let ended_count =
            sample.outcomes.receipt_count as f32 + sample.outcomes.failure_count as f32;
        sample.arrival_count = queued_count as f32 + ended_count - self.start_queued_count as f32;
        if outcomes.receipt_count == 0 {
            return false;
        }
        self.newest_latency_ns = outcomes.latency_ns;
        let previous_receipt_at = std::mem::replace(&mut self.last_receipt_at, now);
        sample.gap_ns = sample.gap_ns.max(now.saturating_sub(previous_receipt_at));
        let is_complete = sample.duration_ns >= min_duration_ns.max(MIN_RATE_SAMPLE_NS)
            && (sample.outcomes.receipt_count >= MIN_MEASURED_COUNT
                || sample.duration_ns >= RATE_WINDOW_NS);
        if is_complete {
            self.recent = [std::mem::take(sample), self.recent[0]];
            (self.sample_start, self.start_queued_count) = (Some(now), queued_count);
            self.end_window(now);
        }
        is_complete
    }

    fn add_to_windows(&mut self, now: Nanos, outcomes: Outcomes) {
        self.window_receipt_count =
            (self.window_receipt_count).saturating_add(outcomes.receipt_count);
        if outcomes.receipt_count > 0 && now >= self.base_window_start + BASE_LATENCY_WINDOW_NS {
            self.base_latencies_ns = [Nanos::MAX, self.base_latencies_ns[0]];
            self.base_window_start = now;
        }
        self.base_latencies_ns[0] = self.base_latencies_ns[0].min(outcomes.latency_ns);
    }

    fn end_window(&mut self, now: Nanos) {
        let duration_ns = now.saturating_sub(self.window_start);
        if duration_ns >= RATE_WINDOW_NS {
            let receipt_count = std::mem::take(&mut self.window_receipt_count);
            self.window_rates.rotate_right(1);
            self.window_rates[0] = (receipt_count as f32 / duration_ns as f32, now);
            self.window_start = now;
        }
    }

    /// Keeps the base latency from rising to that of a queue that a limit maintains.
    pub fn retain_base_latency(&mut self, now: Nanos) {
        self.base_window_start = now;
    }

    /// Returns the latency without a queue: the round trip, and any time for which the peer defers every receipt.
    pub fn get_base_latency(&self) -> Nanos {
        self.base_latencies_ns[0].min(self.base_latencies_ns[1])
    }

    /// Returns the least latency in the last sample, or 0 before the first.
    pub fn get_last_latency(&self) -> Nanos {
        let outcomes = &self.recent[0].outcomes;
        if outcomes.receipt_count > 0 {
            outcomes.latency_ns
        } else {
            0
        }
    }

    /// Returns the time that every message of the last sample has spent in queues.
    pub fn get_last_wait(&self) -> Nanos {
        self.get_last_latency()
            .saturating_sub(self.get_base_latency())
    }

    /// Returns whether messages take at least `latency_ns`, for another reason than a pause that has just ended.
    pub fn has_recent_latency(&self, latency_ns: Nanos) -> bool {
        let [newer, older] = &self.recent;
        self.newest_latency_ns >= latency_ns
            && older.duration_ns > 0
            && (self.current.gap_ns.max(newer.gap_ns) < latency_ns / 4
                || newer.outcomes.latency_ns.min(older.outcomes.latency_ns) >= latency_ns)
    }

    pub fn handle_deferred_count(&mut self, now: Nanos, count: f32) {
        self.deferred = (count >= 1.0).then_some((count, now));
    }

    pub fn get_deferred_count(&self, now: Nanos) -> f32 {
        (self.deferred)
            .filter(|&(_, time)| now < time + 2 * MAX_QUERY_INTERVAL_NS)
            .map_or(0.0, |(count, _)| count)
    }

    /// Returns whether the peer has reported deferred receipts within `BASE_LATENCY_WINDOW_NS`.
    pub fn has_peer_deferred(&self, now: Nanos) -> bool {
        (self.deferred).is_some_and(|(_, time)| now < time + BASE_LATENCY_WINDOW_NS)
    }

    pub fn get_queued_count(&self) -> u32 {
        self.queued_count
    }

    /// Returns the queued messages without those that are deferred, or in transit at `rate`.
    pub fn count_waiting(&self, now: Nanos, rate: f32, min_rtt_ns: Nanos) -> f32 {
        let base_latency_ns = self.get_base_latency();
        let stated_count =
            self.get_deferred_count(now) + rate * min_rtt_ns.min(base_latency_ns) as f32;
        self.queued_count as f32 - stated_count.max(rate * base_latency_ns as f32)
    }

    pub fn get_time_since_receipt(&self, now: Nanos) -> Nanos {
        now.saturating_sub(self.last_receipt_at)
    }

    /// Returns the higher rate of the last two samples.
    pub fn get_recent_rate(&self) -> f32 {
        self.recent[0].get_rate().max(self.recent[1].get_rate())
    }

    /// Returns the rate over the last two samples.
    pub fn get_mean_rate(&self) -> f32 {
        let [mut sum, older] = self.recent;
        sum.extend(&older);
        sum.get_rate()
    }

    /// Returns the rate of the incomplete sample, or 0 if that is too short to have one.
    pub fn get_current_rate(&self) -> f32 {
        let last_duration_ns = self.recent[0].duration_ns.min(RATE_WINDOW_NS);
        match self.current.duration_ns >= last_duration_ns.max(MIN_RATE_SAMPLE_NS) {
            true => self.current.get_rate(),
            false => 0.0,
        }
    }

    /// Returns by how much the queue is shorter than at its peak since the start of the last two samples.
    pub fn count_below_peak(&self) -> u32 {
        let [newer, older] = self.recent.map(|sample| sample.peak_queued_count);
        (self.current.peak_queued_count.max(newer).max(older)).saturating_sub(self.queued_count)
    }

    /// Returns the longest time without a receipt in the last two samples.
    pub fn get_recent_gap(&self) -> Nanos {
        self.recent[0].gap_ns.max(self.recent[1].gap_ns)
    }

    /// Returns the highest rate that the peer has sustained within `MAX_SLOWDOWN_NS`.
    pub fn get_sustained_rate(&self, now: Nanos) -> f32 {
        let duration_ns = now
            .saturating_sub(self.window_start)
            .max(MIN_RATE_SAMPLE_NS);
        let current_rate = self.window_receipt_count as f32 / duration_ns as f32;
        (self.window_rates.iter())
            .filter(|(_, end)| now < end + MAX_SLOWDOWN_NS)
            .fold(current_rate, |highest, (rate, _)| rate.max(highest))
    }
}
