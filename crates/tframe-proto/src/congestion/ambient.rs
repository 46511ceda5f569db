//! Delay that sending less does not remove: slow hosts, interrupt moderation, or the standing queue
//! of kernel TCP on the same links. Windows must cover it, or they would shrink without limit.
//!
//! A sample is the time from a grant to its first byte when nothing else was outstanding, less the
//! lowest round trip. Congestion that grants can control affects some paths some of the time, so a
//! low quantile over all peers passes over it.

use crate::Nanos;

/// The last `N` samples, and the delay that is tolerated because of them.
pub struct AmbientDelay<const N: usize> {
    samples: [u32; N],
    next_index: usize,
    pub delay_ns: Nanos,
}

impl<const N: usize> Default for AmbientDelay<N> {
    fn default() -> Self {
        Self {
            samples: [0; N],
            next_index: 0,
            delay_ns: 0,
        }
    }
}

impl<const N: usize> AmbientDelay<N> {
    /// Adds a sample. The estimate exceeds the lower quartile's excess over `threshold_ns` by
    /// half, because the mean of such delays lies above their lower quartile.
    pub fn add_sample(&mut self, sample: Nanos, threshold_ns: Nanos) {
        self.samples[self.next_index] = u32::try_from(sample).unwrap_or(u32::MAX);
        self.next_index = (self.next_index + 1) % N;
        let mut sorted = self.samples;
        let quartile = Nanos::from(*sorted.select_nth_unstable((N - 1) / 4).1);
        self.delay_ns = quartile.saturating_sub(threshold_ns) * 3 / 2;
    }

    /// Reduces the estimate. A link that is full needs no larger window.
    pub fn decay(&mut self) {
        self.delay_ns -= self.delay_ns.div_ceil(64);
    }
}
