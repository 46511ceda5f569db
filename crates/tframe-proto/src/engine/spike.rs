//! Message rates over tens of microseconds.
//!
//! A peer that needs more than a core adds about 0.3 µs of latency in every microsecond until it has another
//! subflow, which the averages of `load` would take milliseconds to show. Messages are counted instead of work,
//! because a saturated engine merges them into fewer packets. `journal/dominant-peer.md` has the measurements.

use crate::{MICROSECOND, Nanos};

/// An engine publishes its rate after this many messages.
const RATE_WINDOW_MESSAGES: u64 = 64;
/// An engine is busy while it handles at least this many messages between any two polls, and works for most of
/// that time. The time alone shows nothing, because an engine with spare time fills it with smaller batches.
const MIN_BUSY_MESSAGES: u64 = 6;
/// A peer has a spike if it has this many messages on a busy engine within `MAX_SPIKE_WINDOW_NS`.
const MIN_SPIKE_MESSAGES: u64 = 128;
const MAX_SPIKE_WINDOW_NS: Nanos = 500 * MICROSECOND;
/// A peer with a large share of an engine's messages is among the first that are sampled.
const MAX_SAMPLED_PEERS: usize = 8;

/// The total of sent and received messages at one time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CountSample {
    pub time: Nanos,
    pub message_count: u64,
}

impl CountSample {
    /// If `next` has at least `min_messages` more, replaces this sample and returns the messages per nanosecond.
    #[inline]
    fn finish_window(&mut self, next: Self, min_messages: u64) -> Option<f64> {
        (next.message_count >= self.message_count + min_messages && next.time > self.time).then(
            || {
                let start = std::mem::replace(self, next);
                (next.message_count - start.message_count) as f64 / (next.time - start.time) as f64
            },
        )
    }
}

/// Returns an engine's messages per nanosecond, if it has completed no window for `age_ns` after one with `rate`.
pub(crate) fn decay_rate(rate: f64, age_ns: Nanos) -> f64 {
    rate.min(RATE_WINDOW_MESSAGES as f64 / age_ns as f64)
}

#[derive(Default)]
pub(crate) struct SpikeDetector {
    /// The engine's messages and its busy time up to the last poll.
    polled: CountSample,
    polled_busy_ns: Nanos,
    /// The engine's messages up to the last published rate.
    window_start: CountSample,
    /// The index and the start of the window of each sampled subflow.
    peers: Vec<(u32, CountSample)>,
    /// When `peers` is next cleared.
    clear_at: Nanos,
}

impl SpikeDetector {
    /// Returns the engine's messages per nanosecond if they are due to be published.
    #[inline]
    pub fn measure_engine_rate(&mut self, sample: CountSample) -> Option<f64> {
        (self.window_start).finish_window(sample, RATE_WINDOW_MESSAGES)
    }

    /// Records the engine's messages and its total busy time at a poll, and returns whether it is busy.
    #[inline]
    pub fn record_poll(&mut self, sample: CountSample, busy_ns: Nanos) -> bool {
        let previous = std::mem::replace(&mut self.polled, sample);
        let previous_busy_ns = std::mem::replace(&mut self.polled_busy_ns, busy_ns);
        let is_busy = sample.message_count >= previous.message_count + MIN_BUSY_MESSAGES
            && busy_ns > previous_busy_ns + sample.time.saturating_sub(previous.time) / 2;
        if !is_busy || sample.time >= self.clear_at {
            self.peers.clear();
            self.clear_at = sample.time + MAX_SPIKE_WINDOW_NS;
        }
        is_busy
    }

    /// Records the messages of the subflow at `index` at a busy poll. If it has had a spike, returns its
    /// messages per nanosecond.
    pub fn measure_spike(&mut self, index: u32, sample: CountSample) -> Option<f64> {
        if let Some((_, start)) = self.peers.iter_mut().find(|peer| peer.0 == index) {
            return start.finish_window(sample, MIN_SPIKE_MESSAGES);
        }
        if self.peers.len() < MAX_SAMPLED_PEERS {
            self.peers.push((index, sample));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls an engine with one peer for 10 ms, and returns the time of the first spike in microseconds.
    fn find_first_spike(
        interval_us: usize,
        busy_percent: u64,
        batch_lengths: &[u64],
    ) -> Option<u64> {
        let (mut detector, mut sample) = (SpikeDetector::default(), CountSample::default());
        let times_us = (0..10_000).step_by(interval_us);
        (times_us.zip(batch_lengths.iter().cycle())).find_map(|(time_us, batch_length)| {
            sample.time = time_us * MICROSECOND;
            sample.message_count += batch_length;
            (detector.record_poll(sample, sample.time * busy_percent / 100))
                .then(|| detector.measure_spike(7, sample))?
                .map(|_| time_us)
        })
    }

    #[test]
    fn spike_needs_a_high_rate_on_a_continuously_busy_engine() {
        assert_eq!(find_first_spike(2, 100, &[8]), Some(34));
        assert_eq!(find_first_spike(2, 40, &[8]), None);
        assert_eq!(find_first_spike(1, 100, &[4]), None);
        assert_eq!(find_first_spike(2, 100, &[64, 64, 0]), None);
        assert_eq!(find_first_spike(40, 100, &[8]), None);
    }

    #[test]
    fn rate_of_an_engine_without_messages_decays() {
        assert_eq!(decay_rate(0.002, 0), 0.002);
        assert_eq!(decay_rate(0.002, 640 * MICROSECOND), 0.0001);
    }
}
