//! Percentiles in which a missing sample is infinite.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A mergeable histogram whose percentiles are at most 0.8% too high.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Distribution(Histogram<u64>);

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are supported"))
    }
}

impl Distribution {
    /// Adds a sample.
    pub fn record(&mut self, value: u64) {
        self.record_many(value, 1);
    }

    /// Adds `count` equal samples.
    pub fn record_many(&mut self, value: u64, count: u64) {
        (self.0.record_n(value.min(1 << 60), count)).expect("the histogram resizes itself");
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the number of samples.
    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns a quantile of the samples in thousands, so nanoseconds become microseconds. The
    /// samples missing from `expected_count` are infinite. Without samples the result is 0.
    pub fn get_scaled_quantile(&self, quantile: f64, expected_count: u64) -> f64 {
        let count = self.get_count();
        let rank = (quantile * expected_count.max(count) as f64).ceil();
        if rank > count as f64 {
            f64::INFINITY
        } else if count == 0 {
            0.0
        } else {
            self.0.value_at_quantile((rank - 0.5) / count as f64) as f64 / 1000.0
        }
    }
}

impl From<Distribution> for Vec<(u64, u64)> {
    fn from(distribution: Distribution) -> Self {
        (distribution.0.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

impl From<Vec<(u64, u64)>> for Distribution {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut distribution = Self::default();
        for (value, count) in buckets {
            distribution.record_many(value, count);
        }
        distribution
    }
}
