//! Dividing the traffic of all engines in one direction into samples for the capacity estimate.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use zerocopy::{FromBytes, transmute};

use super::capacity::{CapacityEstimator, RateSample, RemoteHosts};
use crate::timeouts::MAX_TRAFFIC_GAP_NS;
use crate::{MICROSECOND, Nanos};

/// A sample covers at least this many bytes, so that one burst changes it by about 2%.
const SAMPLE_BYTES: u64 = 256 << 10;
/// It also covers this many round trips, within which traffic comes in batches.
const SAMPLE_ROUND_TRIPS: u64 = 4;
/// A queue counts as standing if it always held this many of the link's own long bytes.
const STANDING_QUEUE_BYTES: f64 = 1500.0;
/// And if it lasted this long. On a fast link, a host's work on one burst delays more bytes than that.
const MIN_STANDING_QUEUE_NS: Nanos = 4 * MICROSECOND;
/// The link was idle if, beyond two round trips, a gap in its traffic had room for this many bytes.
const MAX_GAP_BYTES: f64 = 40_000.0;

const ESTIMATOR_WORDS: usize = size_of::<CapacityEstimator>() / 8;

/// What one engine has seen in one direction since it last added to the meter.
#[derive(Clone, Copy)]
pub struct Traffic {
    pub wire_bytes: u64,
    pub long_bytes: u64,
    pub is_downlink: bool,
    pub hosts: RemoteHosts,
    /// The least excess of a round trip over its path's minimum; `Nanos::MAX` without a round trip.
    pub min_queue_delay_ns: Nanos,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            wire_bytes: 0,
            long_bytes: 0,
            is_downlink: false,
            hosts: RemoteHosts::default(),
            min_queue_delay_ns: Nanos::MAX,
        }
    }
}

/// It has no lock, so a process that stops during an update blocks no other. An update writes only the
/// first cache line, unless it ends a sample.
#[derive(Debug, FromBytes)]
#[repr(C, align(64))]
pub struct Meter {
    wire_bytes: AtomicU64,
    long_bytes: AtomicU64,
    traffic_at: AtomicU64,
    /// These three cover the current sample.
    hosts: AtomicU64,
    max_gap_ns: AtomicU64,
    min_queue_delay_ns: AtomicU64,
    /// When the direction will be idle: after all transmissions at the stated and at the measured rate,
    /// or after all grants at their pace.
    pub(super) idle_times: [AtomicU64; 2],
    /// The time, `wire_bytes` and `long_bytes` at its start.
    start_time: AtomicU64,
    start_bytes: AtomicU64,
    start_long_bytes: AtomicU64,
    estimator: [AtomicU64; ESTIMATOR_WORDS],
}

impl Meter {
    pub fn get_wire_bytes(&self) -> u64 {
        self.wire_bytes.load(Relaxed)
    }

    /// Returns `get_wire_bytes` as of the last sample. Reading it takes no cache line from a writer.
    pub fn get_sampled_bytes(&self) -> u64 {
        self.start_bytes.load(Relaxed)
    }

    pub fn get_long_bytes(&self) -> u64 {
        self.long_bytes.load(Relaxed)
    }

    pub fn load_estimator(&self) -> CapacityEstimator {
        transmute!(self.estimator.each_ref().map(|word| word.load(Relaxed)))
    }

    /// Adds an engine's traffic. `round_trip_ns` includes the delay in hosts.
    pub fn add_traffic(
        &self,
        now: Nanos,
        traffic: Traffic,
        round_trip_ns: Nanos,
        stated_rate: f64,
    ) {
        let total = self.wire_bytes.fetch_add(traffic.wire_bytes, Relaxed) + traffic.wire_bytes;
        if traffic.wire_bytes > 0 {
            let gap_ns = now.saturating_sub(self.traffic_at.load(Relaxed));
            self.traffic_at.store(now, Relaxed);
            if gap_ns > self.max_gap_ns.load(Relaxed) {
                self.max_gap_ns.fetch_max(gap_ns, Relaxed);
            }
        }
        if traffic.long_bytes > 0 {
            self.long_bytes.fetch_add(traffic.long_bytes, Relaxed);
            let hosts = RemoteHosts(self.hosts.load(Relaxed)).merge(traffic.hosts);
            self.hosts.store(hosts.0, Relaxed);
        }
        if traffic.min_queue_delay_ns < self.min_queue_delay_ns.load(Relaxed) {
            self.min_queue_delay_ns
                .fetch_min(traffic.min_queue_delay_ns, Relaxed);
        }
        let start_bytes = self.start_bytes.load(Relaxed);
        let duration = now.saturating_sub(self.start_time.load(Relaxed));
        if total < start_bytes + SAMPLE_BYTES || duration <= SAMPLE_ROUND_TRIPS * round_trip_ns {
            return;
        }
        let long_bytes = self.get_long_bytes();
        let long_rate =
            long_bytes.saturating_sub(self.start_long_bytes.load(Relaxed)) as f64 / duration as f64;
        let queue_delay = self.min_queue_delay_ns.load(Relaxed);
        let rate = (total - start_bytes) as f64 / duration as f64;
        let max_gap_ns = self.max_gap_ns.load(Relaxed);
        let idle_ns = max_gap_ns as f64 - 2.0 * (round_trip_ns as f64 + queue_delay as f64);
        let sample = RateSample {
            rate,
            duration_ns: duration,
            max_gap_ns,
            is_downlink: traffic.is_downlink,
            hosts: RemoteHosts(self.hosts.load(Relaxed)),
            has_standing_queue: (MIN_STANDING_QUEUE_NS..Nanos::MAX).contains(&queue_delay)
                && max_gap_ns < MAX_TRAFFIC_GAP_NS
                && idle_ns * rate < MAX_GAP_BYTES
                && queue_delay as f64 * long_rate >= STANDING_QUEUE_BYTES,
        };
        // A few round trips between hosts that wake up late can all look queued. A sample that may lower the
        // estimate therefore continues until its pauses are negligible.
        if (sample.has_standing_queue && self.load_estimator().has_pause(&sample))
            || (self.start_bytes)
                .compare_exchange(start_bytes, total, Relaxed, Relaxed)
                .is_err()
        {
            return;
        }
        self.start_time.store(now, Relaxed);
        self.start_long_bytes.store(long_bytes, Relaxed);
        self.hosts.store(0, Relaxed);
        self.max_gap_ns.store(0, Relaxed);
        self.min_queue_delay_ns.store(Nanos::MAX, Relaxed);
        let mut estimator = self.load_estimator();
        estimator.add_sample(sample, stated_rate);
        self.store_estimator(estimator);
    }

    pub fn store_estimator(&self, estimator: CapacityEstimator) {
        let words: [u64; ESTIMATOR_WORDS] = transmute!(estimator);
        for (target, word) in self.estimator.iter().zip(words) {
            target.store(word, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    /// Returns the capacity after 10 ms at 1 byte per nanosecond on a link stated as 3.
    fn measure_capacity(long_bytes: u64, queue_delays: &[Nanos]) -> f64 {
        let meter = Meter::new_zeroed();
        for (step, &min_queue_delay_ns) in (1..=1000).zip(queue_delays.iter().cycle()) {
            let traffic = Traffic {
                is_downlink: false,
                hosts: RemoteHosts::default(),
                wire_bytes: 10_000,
                long_bytes,
                min_queue_delay_ns,
            };
            meter.add_traffic(step * 10_000, traffic, 20_000, 3.0);
        }
        meter.load_estimator().get_rates(3.0).capacity
    }

    #[test]
    fn an_outage_is_not_a_queue() {
        let meter = Meter::new_zeroed();
        for step in 1..100 {
            let traffic = Traffic {
                is_downlink: false,
                hosts: RemoteHosts::default(),
                wire_bytes: 300_000,
                long_bytes: 300_000,
                min_queue_delay_ns: crate::SECOND,
            };
            meter.add_traffic(step * crate::SECOND, traffic, 20_000, 3.0);
        }
        assert_eq!(meter.load_estimator().get_rates(3.0).capacity, 3.0);
    }

    #[test]
    fn a_link_that_idles_between_messages_is_not_the_bottleneck() {
        let meter = Meter::new_zeroed();
        for step in (1..=10_000).filter(|step| step % 30 < 10) {
            let traffic = Traffic {
                is_downlink: false,
                hosts: RemoteHosts::default(),
                wire_bytes: 10_000,
                long_bytes: 10_000,
                min_queue_delay_ns: 8000,
            };
            meter.add_traffic(step * 10_000, traffic, 20_000, 3.0);
        }
        assert_eq!(meter.load_estimator().get_rates(3.0).capacity, 3.0);
    }

    #[test]
    fn only_a_queue_of_own_bytes_on_every_path_limits_the_capacity() {
        assert_eq!(measure_capacity(5000, &[8000, 20_000]), 1.0);
        assert_eq!(measure_capacity(5000, &[0, 20_000]), 3.0);
        assert_eq!(measure_capacity(100, &[8000, 20_000]), 3.0);
        assert_eq!(measure_capacity(5000, &[Nanos::MAX]), 3.0);
    }
}
