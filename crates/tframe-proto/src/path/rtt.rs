//! Round-trip time estimation, as in RFC 6298.

use crate::{MILLISECOND, Nanos};

/// Round trips of milliseconds have a longer tail than their variation predicts, so a retransmission
/// waits for this many of them, up to `MAX_TAIL_TIMEOUT_NS`. See `journal/fleet-tuning.md`.
const TAIL_ROUND_TRIPS: u64 = 8;
/// Four retransmissions must fit in the stall timeout.
const MAX_TAIL_TIMEOUT_NS: Nanos = 24 * MILLISECOND;

#[derive(Clone, Copy)]
pub struct RttEstimator {
    pub smoothed: Nanos,
    pub variation: Nanos,
    pub minimum: Nanos,
    /// The last sample for `minimum`, and the time at which it was taken.
    previous_sample: (Nanos, Nanos),
}

impl RttEstimator {
    pub fn new(sample: Nanos) -> Self {
        Self {
            smoothed: sample,
            variation: sample / 2,
            minimum: sample,
            previous_sample: (sample, 0),
        }
    }

    pub fn add_sample(&mut self, sample: Nanos) {
        self.variation = (3 * self.variation + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (7 * self.smoothed + sample) / 8;
    }

    /// Lowers `minimum` to the larger of this sample and the previous poll's. One sample can be too
    /// low: a poll that is preempted after reading the clock sees acknowledgments from later.
    #[inline]
    pub fn lower_minimum(&mut self, now: Nanos, sample: Nanos) {
        let (previous, sampled_at) = self.previous_sample;
        if now != sampled_at {
            self.minimum = self.minimum.min(sample.max(previous));
            self.previous_sample = (sample, now);
        }
    }

    /// Returns the lowest retransmission timeout for this round trip.
    #[inline]
    pub fn get_timeout(&self) -> Nanos {
        self.get_upper_bound()
            .max((TAIL_ROUND_TRIPS * self.smoothed).min(MAX_TAIL_TIMEOUT_NS))
    }

    /// Returns the time after which an acknowledgment is late.
    pub fn get_upper_bound(&self) -> Nanos {
        self.smoothed + (4 * self.variation).max(self.smoothed / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_poll_cannot_lower_the_minimum() {
        let mut rtt = RttEstimator::new(100);
        for (now, sample) in [(1, 4), (1, 5), (2, 110)] {
            rtt.lower_minimum(now, sample);
        }
        assert_eq!(rtt.minimum, 100);
        rtt.lower_minimum(3, 80);
        rtt.lower_minimum(4, 70);
        assert_eq!(rtt.minimum, 80);
    }
}
