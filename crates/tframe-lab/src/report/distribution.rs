//! Percentiles in which a missing sample is infinite.

use serde::{Deserialize, Serialize};

/// Each power of two is divided into `1 << PRECISION_BITS` buckets.
const PRECISION_BITS: u32 = 7;

/// Returns the highest value of the bucket at `index`.
fn get_bucket_limit(index: usize) -> u64 {
    let shift = (index as u64 >> PRECISION_BITS).saturating_sub(1);
    ((index as u64 - (shift << PRECISION_BITS) + 1) << shift) - 1
}

/// A mergeable histogram whose percentiles are at most 0.8% too high. It has the buckets of an
/// HdrHistogram with two digits, whose crate takes three times the instructions per sample.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Distribution(Vec<u64>);

impl Distribution {
    /// Adds a sample.
    #[inline]
    pub fn record(&mut self, value: u64) {
        self.record_many(value, 1);
    }

    /// Adds `count` equal samples.
    #[inline]
    pub fn record_many(&mut self, value: u64, count: u64) {
        let value = value.min(1 << 60);
        let shift = (value | 1 << PRECISION_BITS).ilog2() - PRECISION_BITS;
        let index = (shift << PRECISION_BITS) as usize + (value >> shift) as usize;
        if index >= self.0.len() {
            std::hint::cold_path();
            self.0.resize(index + 1, 0);
        }
        self.0[index] += count;
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        for (sum, count) in self.0.iter_mut().zip(&other.0) {
            *sum += count;
        }
    }

    /// Returns the number of samples.
    pub fn get_count(&self) -> u64 {
        self.0.iter().sum()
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
            let mut sum = 0;
            let index = self.0.iter().position(|count| {
                sum += count;
                sum as f64 >= rank.max(1.0)
            });
            index.map_or(0, get_bucket_limit) as f64 / 1000.0
        }
    }
}

impl From<Distribution> for Vec<(u64, u64)> {
    fn from(distribution: Distribution) -> Self {
        (distribution.0.into_iter().enumerate())
            .filter(|&(_, count)| count > 0)
            .map(|(index, count)| (get_bucket_limit(index), count))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_and_quantiles_equal_those_of_hdrhistogram() {
        let mut expected = hdrhistogram::Histogram::<u64>::new(2).unwrap();
        let (mut distribution, mut random) = (Distribution::default(), fastrand::Rng::with_seed(1));
        for _ in 0..10_001 {
            let value = random.u64(..) >> random.u32(4..64);
            distribution.record(value);
            expected.record(value).unwrap();
        }
        for quantile in [0.01, 0.5, 0.99, 1.0] {
            assert_eq!(
                distribution.get_scaled_quantile(quantile, 0),
                expected.value_at_quantile(quantile) as f64 / 1000.0
            );
        }
        let buckets = expected
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        assert!(buckets.eq(Vec::from(distribution)));
    }
}
