//! The record of each call, and statistics over it. Times are seconds since the client's start.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Replied,
    /// Backpressure with delivery `no`.
    Refused,
    Failed,
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub scheduled_at: f64,
    pub finished_at: f64,
    pub outcome: Outcome,
}

#[derive(Serialize, Deserialize)]
pub struct Samples(pub Vec<Sample>);

impl Samples {
    fn iter_scheduled(&self, interval: Range<f64>) -> impl Iterator<Item = &Sample> {
        self.0
            .iter()
            .filter(move |sample| interval.contains(&sample.scheduled_at))
    }

    pub fn count_outcomes(&self, interval: Range<f64>, outcome: Outcome) -> usize {
        self.iter_scheduled(interval)
            .filter(|sample| sample.outcome == outcome)
            .count()
    }

    /// Returns the replies per second that arrived in `interval`.
    pub fn compute_goodput(&self, interval: Range<f64>) -> f64 {
        let is_counted = |sample: &&Sample| {
            sample.outcome == Outcome::Replied && interval.contains(&sample.finished_at)
        };
        self.0.iter().filter(is_counted).count() as f64 / (interval.end - interval.start)
    }

    /// Returns a quantile of the latency of the calls scheduled in `interval`. A call without a
    /// reply has infinite latency.
    pub fn compute_latency_ms(&self, interval: Range<f64>, quantile: f64) -> f64 {
        let get_latency = |sample: &Sample| match sample.outcome {
            Outcome::Replied => (sample.finished_at - sample.scheduled_at) * 1e3,
            _ => f64::INFINITY,
        };
        let mut latencies: Vec<_> = self.iter_scheduled(interval).map(get_latency).collect();
        latencies.sort_by(f64::total_cmp);
        latencies
            .get((latencies.len() as f64 * quantile) as usize)
            .copied()
            .unwrap_or(f64::INFINITY)
    }
}
