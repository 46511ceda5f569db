//! Round-trip time estimation, as in RFC 6298.

use crate::Nanos;
use crate::timeouts::MAX_PROMPT_DELAY_NS;

/// Durations are 32-bit nanoseconds, which keeps a flow's state small.
#[derive(Clone, Copy)]
pub struct RttEstimator {
    smoothed_ns: u32,
    variation_ns: u32,
    minimum_ns: u32,
    /// The last sample for the minimum, and the low bits of the time at which it was taken.
    previous_sample: (u32, u32),
}

#[inline(always)]
fn saturate_duration(duration: Nanos) -> u32 {
    duration.try_into().unwrap_or(u32::MAX)
}

impl RttEstimator {
    pub(super) fn new(sample: Nanos) -> Self {
        let sample = saturate_duration(sample);
        Self {
            smoothed_ns: sample,
            variation_ns: sample / 2,
            minimum_ns: sample,
            previous_sample: (sample, 0),
        }
    }

    #[inline(always)]
    pub fn get_smoothed(&self) -> Nanos {
        self.smoothed_ns.into()
    }

    #[inline(always)]
    pub fn get_variation(&self) -> Nanos {
        self.variation_ns.into()
    }

    #[inline(always)]
    pub fn get_minimum(&self) -> Nanos {
        self.minimum_ns.into()
    }

    /// Returns the last sample, including any delay of its acknowledgment.
    #[inline(always)]
    pub fn get_latest(&self) -> Nanos {
        self.previous_sample.0.into()
    }

    /// Returns whether the last sample was taken at `time`.
    #[inline(always)]
    pub fn is_sampled_at(&self, time: Nanos) -> bool {
        self.previous_sample.1 == time as u32
    }

    #[inline(always)]
    pub(super) fn add_sample(&mut self, sample: Nanos) {
        let sample = Nanos::from(saturate_duration(sample));
        self.variation_ns =
            ((3 * self.get_variation() + self.get_smoothed().abs_diff(sample)) / 4) as u32;
        self.smoothed_ns = ((7 * self.get_smoothed() + sample) / 8) as u32;
    }

    /// Lowers the minimum to the larger of `sample` and the previous poll's. One sample can be too
    /// low: a poll that is preempted after reading the clock sees acknowledgments from later.
    #[inline(always)]
    pub(super) fn lower_minimum(&mut self, now: Nanos, sample: Nanos) {
        let (previous, sampled_at) = self.previous_sample;
        if now as u32 != sampled_at {
            let sample = saturate_duration(sample);
            self.minimum_ns = self.minimum_ns.min(sample.max(previous));
            self.previous_sample = (sample, now as u32);
        }
    }

    /// Returns the time after which an acknowledgment is late.
    #[inline(always)]
    pub fn get_upper_bound(&self) -> Nanos {
        self.get_smoothed() + self.get_smoothed().max(4 * self.get_variation())
    }

    /// Returns whether even the shortest recent round trips are well above the minimum. Jitter and
    /// delayed acknowledgments raise only some of them.
    pub(super) fn has_standing_queue(&self) -> bool {
        self.get_smoothed()
            > 2 * self.get_variation() + self.get_minimum() * 5 / 4 + MAX_PROMPT_DELAY_NS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    #[test]
    fn one_poll_cannot_lower_the_minimum() {
        let mut rtt = RttEstimator::new(100);
        for (now, sample) in [(1, 4), (1, 5), (2, 110)] {
            rtt.lower_minimum(now, sample);
        }
        assert_eq!(rtt.get_minimum(), 100);
        rtt.lower_minimum(3, 80);
        rtt.lower_minimum(4, 70);
        assert_eq!(rtt.get_minimum(), 80);
    }

    #[test]
    fn jitter_is_not_a_standing_queue() {
        for (samples_ms, expected) in [([1, 5], false), ([3, 3], true)] {
            let mut rtt = RttEstimator::new(MILLISECOND);
            for sample_ms in samples_ms.repeat(20) {
                rtt.add_sample(sample_ms * MILLISECOND);
            }
            assert_eq!(rtt.has_standing_queue(), expected);
        }
    }
}
