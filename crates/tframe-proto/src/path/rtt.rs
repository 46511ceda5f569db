//! Round-trip time estimation, as in RFC 6298.

use crate::Nanos;

#[derive(Clone, Copy)]
pub struct RttEstimator {
    pub smoothed: Nanos,
    pub variation: Nanos,
    pub minimum: Nanos,
}

impl RttEstimator {
    pub fn new(sample: Nanos) -> Self {
        Self {
            smoothed: sample,
            variation: sample / 2,
            minimum: sample,
        }
    }

    pub fn add_sample(&mut self, sample: Nanos) {
        self.variation = (3 * self.variation + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (7 * self.smoothed + sample) / 8;
    }

    /// Returns the time after which an acknowledgment is late.
    pub fn get_upper_bound(&self) -> Nanos {
        self.smoothed + (4 * self.variation).max(self.smoothed / 2)
    }
}
