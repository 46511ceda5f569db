//! The capacity of one direction of a link, estimated from its traffic. Rates are in bytes per
//! nanosecond.
//!
//! A rate that the link has sustained is a lower bound. It is also an upper bound if the link
//! stays at that rate while a queue stands on every path. The stated rate is only the first estimate
//! and its limit.

use std::hash::BuildHasher;
use std::net::IpAddr;

use rustc_hash::FxBuildHasher;
use zerocopy::{FromBytes, IntoBytes};

use crate::timeouts::CAPACITY_TIMEOUT_NS;
use crate::{MICROSECOND, Nanos};

/// The first estimate of a link without a stated rate: 10 Gb/s.
const DEFAULT_RATE: f64 = 1.25;
/// It stays above the highest rate so far by this factor.
const HEADROOM_FACTOR: f64 = 1.25;
/// The estimate falls to a plateau of this many samples. The queue may be elsewhere, so a small
/// decrease, which steady demand could explain, takes more.
const LARGE_DECREASE_SAMPLES: u32 = 5;
const SMALL_DECREASE_SAMPLES: u32 = 24;
const LARGE_DECREASE_FRACTION: f64 = 0.6;
/// The samples of a plateau are within this factor of its rate.
const PLATEAU_TOLERANCE: f64 = 1.05;
/// A plateau is dropped after this many consecutive lower samples with a standing queue.
const MAX_PLATEAU_MISSES: u32 = 12;
/// A sample reaches the estimate at this fraction of it.
const REACHED_FRACTION: f64 = 0.91;
/// A rate within this factor of the estimate is averaged with it. A higher one replaces it.
const NOISE_FACTOR: f64 = 1.1;
/// An estimate above this fraction of the stated rate confirms that rate.
const CONFIRMED_FRACTION: f64 = 0.97;
/// Pacing stays below a measured estimate, because any excess would accumulate in a queue.
const PACING_GAIN: f64 = 0.96;
/// Pacing hides a higher capacity, so a probe exceeds the estimate for at least this many samples.
const MIN_PROBE_SAMPLES: u32 = 2;
/// Most probes build a queue, so they barely exceed the noise.
const PROBE_GAIN: f64 = 1.12;
/// The gain of the first probe after a change, and of any probe from its sample `LONG_PROBE_SAMPLES`.
const HIGH_PROBE_GAIN: f64 = 2.0;
const LONG_PROBE_SAMPLES: u32 = 12;
/// The number of paced samples between probes doubles this many times.
const MAX_PROBE_BACKOFF: u32 = 5;
/// The peer's pacing hides a higher capacity too, until its own probe. So one in this many probes of a downlink lasts
/// until a queue stands or the demand ends. It is rare because it usually ends in a queue.
const LONG_PROBE_INTERVAL: u32 = 8;
/// Any probe does so within this many samples of a pause, which spoils a short probe.
const RECENT_PAUSE_SAMPLES: u32 = 8;
/// A sample with a pause has had enough demand for a probe from this fraction of the estimate.
const PAUSED_DEMAND_FRACTION: f64 = 0.4;
/// A gap in the traffic is a pause above one part in this many of its sample, which is about `PLATEAU_TOLERANCE`.
const PAUSE_DIVISOR: u64 = 16;
/// It must also exceed the gaps between batches of packets: this time, and that of these bytes. Before a measurement,
/// a packet can have 64 KiB.
const MIN_PAUSE_GAP_NS: Nanos = 100 * MICROSECOND;
const MIN_PAUSE_BYTES: f64 = 24_000.0;
const MIN_UNMEASURED_PAUSE_BYTES: f64 = 80_000.0;

/// The remote hosts of some long data: none, the hash of the only one, or several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes)]
#[repr(transparent)]
pub struct RemoteHosts(pub(super) u64);

impl RemoteHosts {
    const NONE: Self = Self(0);
    const SEVERAL: Self = Self(2);

    pub fn new(ip: IpAddr) -> Self {
        Self(FxBuildHasher.hash_one(ip) | 1)
    }

    pub(super) fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::NONE, hosts) | (hosts, Self::NONE) => hosts,
            _ if self == other => self,
            _ => Self::SEVERAL,
        }
    }
}

/// The traffic of one interval.
#[derive(Clone, Copy)]
pub struct RateSample {
    pub rate: f64,
    pub duration_ns: Nanos,
    /// Whether every round trip of the interval passed through a queue.
    pub has_standing_queue: bool,
    /// The longest time without traffic.
    pub max_gap_ns: Nanos,
    pub is_downlink: bool,
    pub hosts: RemoteHosts,
}

/// What is known about one direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    pub capacity: f64,
    /// The part of `capacity` that traffic has reached; 0 before the first samples.
    pub proven_capacity: f64,
    /// `capacity`, or more during a probe.
    pub probed_capacity: f64,
    /// Infinite while no limit is known.
    pub pacing_rate: f64,
    /// Whether `capacity` is a measured limit below the stated rate.
    pub is_measured: bool,
}

/// The highest recent rate below the estimate. A link's limit shows as the same rate again and again.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes)]
#[repr(C)]
struct Plateau {
    rate: f64,
    /// Samples with a standing queue at that rate, and below it since the last of those.
    sample_count: u32,
    miss_count: u32,
    /// The hosts of those samples. The first is left out, because it may include earlier traffic.
    hosts: RemoteHosts,
}

impl Plateau {
    fn add_sample(&mut self, sample: RateSample) {
        if sample.rate > PLATEAU_TOLERANCE * self.rate || self.miss_count >= MAX_PLATEAU_MISSES {
            *self = Self::default();
        }
        self.rate = self.rate.max(sample.rate);
        if sample.rate * PLATEAU_TOLERANCE >= self.rate {
            if sample.has_standing_queue && self.sample_count > 0 {
                self.hosts = self.hosts.merge(sample.hosts);
            }
            self.sample_count += u32::from(sample.has_standing_queue);
            self.miss_count = 0;
        } else {
            self.miss_count += u32::from(sample.has_standing_queue);
        }
    }
}

/// Plain data, so that processes can share it. Each `stated_rate` is infinite if there is none.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes)]
#[repr(C)]
pub struct CapacityEstimator {
    /// 0 unless a standing queue has shown that the link is slower than stated.
    measured_rate: f64,
    /// `measured_rate` before probes changed it.
    plateau_rate: f64,
    peak_rate: f64,
    previous_rate: f64,
    plateau: Plateau,
    /// The hosts behind the standing queues. The rate of a single one may be that of its own link.
    hosts: RemoteHosts,
    /// Those with which `measured_rate` was measured.
    measured_hosts: RemoteHosts,
    /// The time since a sample last met a standing queue, or reached the estimate without a pause.
    age_ns: Nanos,
    /// Samples with enough demand since the start of the last probe.
    paced_count: u32,
    /// The remaining ones of `RECENT_PAUSE_SAMPLES`.
    recent_pause_count: u32,
    /// Since the last large change of `measured_rate`.
    probe_count: u32,
    /// Of the sample that is being taken, from 1; 0 without a probe.
    probe_sample_number: u32,
}

impl CapacityEstimator {
    pub fn get_rates(&self, stated_rate: f64) -> Rates {
        let is_measured = self.measured_rate > 0.0;
        let gain = match (self.probe_sample_number, self.probe_count) {
            (0, _) => PACING_GAIN,
            (..=MIN_PROBE_SAMPLES, 0) | (LONG_PROBE_SAMPLES.., _) => HIGH_PROBE_GAIN,
            _ => PROBE_GAIN,
        };
        let (capacity, pacing_rate) = if is_measured {
            (
                self.measured_rate,
                stated_rate.min(gain * self.measured_rate),
            )
        } else if stated_rate.is_finite() {
            (stated_rate, stated_rate)
        } else {
            (
                DEFAULT_RATE.max(HEADROOM_FACTOR * self.peak_rate),
                stated_rate,
            )
        };
        Rates {
            capacity,
            proven_capacity: capacity.min(self.peak_rate),
            probed_capacity: if is_measured {
                capacity.max(pacing_rate)
            } else {
                capacity
            },
            pacing_rate,
            is_measured,
        }
    }

    /// Returns whether a host may have paused in `sample`, whose rate then says little about the link.
    pub fn has_pause(&self, sample: &RateSample) -> bool {
        let min_bytes = match self.measured_rate > 0.0 {
            true => MIN_PAUSE_BYTES,
            false => MIN_UNMEASURED_PAUSE_BYTES,
        };
        sample.max_gap_ns > MIN_PAUSE_GAP_NS.max(sample.duration_ns / PAUSE_DIVISOR)
            && sample.max_gap_ns as f64 * sample.rate > min_bytes
    }

    pub fn add_sample(&mut self, sample: RateSample, stated_rate: f64) {
        let has_pause = self.has_pause(&sample);
        self.recent_pause_count = match has_pause {
            true => RECENT_PAUSE_SAMPLES,
            false => self.recent_pause_count.saturating_sub(1),
        };
        let has_demand = sample.rate
            > self.measured_rate
                * if has_pause {
                    PAUSED_DEMAND_FRACTION
                } else {
                    REACHED_FRACTION
                };
        // One sample can be too high: a token bucket was full, or a host was catching up.
        let previous_rate = std::mem::replace(&mut self.previous_rate, sample.rate);
        let rate = sample.rate.min(previous_rate).min(stated_rate);
        // A much lower previous sample includes time before the queue formed.
        let has_standing_queue = sample.has_standing_queue && 2.0 * previous_rate > sample.rate;
        let sample = RateSample {
            rate,
            has_standing_queue,
            ..sample
        };
        self.peak_rate = self.peak_rate.max(rate);
        self.age_ns += sample.duration_ns;
        if self.age_ns > CAPACITY_TIMEOUT_NS {
            (self.measured_rate, self.hosts, self.age_ns) = Default::default();
        }
        let hosts = self.hosts.merge(sample.hosts);
        if has_standing_queue {
            (self.hosts, self.age_ns) = (hosts, 0);
        }
        if self.measured_rate > 0.0 {
            self.refine_measurement(sample, has_demand);
            if hosts != self.hosts || self.measured_rate > CONFIRMED_FRACTION * stated_rate {
                self.measured_rate = 0.0;
            }
        }
        let limit = if self.measured_rate > 0.0 {
            self.measured_rate
        } else {
            stated_rate
        };
        let is_reached = rate > REACHED_FRACTION * limit;
        if is_reached || (has_pause && has_demand && self.measured_rate > 0.0) {
            self.paced_count = self.paced_count.saturating_add(1);
            if self.probe_sample_number == 0
                && self.paced_count >= 1 << self.probe_count.min(MAX_PROBE_BACKOFF)
            {
                (self.paced_count, self.probe_sample_number) = (0, 1);
            }
        }
        if is_reached {
            self.plateau = Plateau::default();
            // Between hosts that wake up late, some samples reach any estimate by chance.
            if !has_pause {
                self.age_ns = 0;
            }
            return;
        }
        self.plateau.add_sample(sample);
        let required_count = if self.plateau.rate < LARGE_DECREASE_FRACTION * limit {
            LARGE_DECREASE_SAMPLES
        } else {
            SMALL_DECREASE_SAMPLES
        };
        if self.plateau.sample_count >= required_count {
            // Earlier hosts do not confirm a rate that the link has far exceeded.
            let was_exceeded = self.plateau.rate < LARGE_DECREASE_FRACTION * self.peak_rate;
            self.measured_hosts = if was_exceeded {
                self.plateau.hosts
            } else {
                self.hosts
            };
            self.measured_rate = std::mem::take(&mut self.plateau).rate;
            self.plateau_rate = self.measured_rate;
            (self.probe_count, self.age_ns) = (0, 0);
        }
    }

    /// Drops a measurement that was made with a single host other than `host`, because it may be the rate
    /// of that host's own link. Returns whether it did.
    pub fn discard_foreign_measurement(&mut self, host: RemoteHosts) -> bool {
        let is_foreign =
            self.measured_rate > 0.0 && self.measured_hosts.merge(host) != self.measured_hosts;
        if is_foreign {
            (self.measured_rate, self.plateau) = Default::default();
        }
        is_foreign
    }

    /// `has_demand` states whether `sample` has reached the estimate, or would have without its pauses.
    fn refine_measurement(&mut self, sample: RateSample, has_demand: bool) {
        let is_long_probe = self.recent_pause_count > 0
            || (sample.is_downlink && self.probe_count.is_multiple_of(LONG_PROBE_INTERVAL));
        let ends_probe = self.probe_sample_number >= MIN_PROBE_SAMPLES
            && (!is_long_probe || !has_demand || sample.has_standing_queue);
        self.probe_sample_number = match self.probe_sample_number {
            number if number > 0 && !ends_probe => number.saturating_add(1),
            _ => 0,
        };
        self.probe_count = self.probe_count.wrapping_add(u32::from(ends_probe));
        let ratio = sample.rate / self.measured_rate;
        let is_plateau_repeated = sample.has_standing_queue
            && (1.0 / PLATEAU_TOLERANCE..PLATEAU_TOLERANCE)
                .contains(&(sample.rate / self.plateau_rate));
        if is_plateau_repeated && self.measured_rate > self.plateau_rate.max(sample.rate) {
            // A probe has raised the estimate by emptying a token bucket.
            self.measured_rate = self.plateau_rate.max(sample.rate);
        } else if ratio > NOISE_FACTOR {
            (self.measured_rate, self.probe_count) = (sample.rate, 0);
        } else if ratio > 1.0
            || (ends_probe && sample.has_standing_queue && ratio * NOISE_FACTOR > 1.0)
        {
            self.measured_rate = self.measured_rate.midpoint(sample.rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    /// Sends as fast as pacing allows through a link of `true_rate`, and returns the pacing rates.
    fn saturate_link(
        estimator: &mut CapacityEstimator,
        stated_rate: f64,
        true_rate: f64,
        sample_count: usize,
    ) -> Vec<f64> {
        let add_sample = |_| {
            let pacing_rate = estimator.get_rates(stated_rate).pacing_rate;
            let sample = RateSample {
                hosts: RemoteHosts(1),
                duration_ns: SECOND / 10,
                rate: pacing_rate.min(true_rate),
                has_standing_queue: pacing_rate > true_rate,
                max_gap_ns: 0,
                is_downlink: false,
            };
            estimator.add_sample(sample, stated_rate);
            pacing_rate
        };
        (0..sample_count).map(add_sample).collect()
    }

    #[test]
    fn a_standing_queue_lowers_the_estimate_and_probes_become_rare() {
        for stated_rate in [0.2, 1.0, f64::INFINITY] {
            let mut estimator = CapacityEstimator::default();
            saturate_link(&mut estimator, stated_rate, 0.1, 10);
            assert_eq!(estimator.get_rates(stated_rate).capacity, 0.1);
            let pacing_rates = saturate_link(&mut estimator, stated_rate, 0.1, 1000);
            let excess_count = pacing_rates.iter().filter(|&&rate| rate >= 0.1).count();
            assert!(
                excess_count < 80,
                "{excess_count} samples were paced above the capacity"
            );
        }
    }

    #[test]
    fn a_slow_hosts_rate_stays_foreign_after_a_burst_of_a_fast_one() {
        let mut estimator = CapacityEstimator::default();
        for _ in 0..3 {
            saturate_link(&mut estimator, f64::INFINITY, 0.006, 40);
            assert!(estimator.discard_foreign_measurement(RemoteHosts(3)));
            for rate in [0.3, 0.5, 0.4] {
                let sample = RateSample {
                    rate,
                    duration_ns: SECOND / 1000,
                    has_standing_queue: true,
                    max_gap_ns: 0,
                    is_downlink: false,
                    hosts: RemoteHosts::SEVERAL,
                };
                estimator.add_sample(sample, f64::INFINITY);
            }
        }
    }

    #[test]
    fn low_demand_leaves_the_estimate_unchanged() {
        let mut estimator = CapacityEstimator::default();
        for _ in 0..100 {
            estimator.add_sample(
                RateSample {
                    hosts: RemoteHosts(1),
                    duration_ns: SECOND / 10,
                    rate: 0.1,
                    has_standing_queue: false,
                    max_gap_ns: 0,
                    is_downlink: false,
                },
                3.0,
            );
        }
        let rates = estimator.get_rates(3.0);
        assert_eq!(
            (rates.capacity, rates.pacing_rate, rates.proven_capacity),
            (3.0, 3.0, 0.1)
        );
    }

    #[test]
    fn a_varying_rate_behind_a_queue_is_not_the_links_limit() {
        let mut estimator = CapacityEstimator::default();
        for rate in [1.0, 1.3, 1.6, 2.0, 2.4, 2.4, 1.8, 1.2].repeat(10) {
            estimator.add_sample(
                RateSample {
                    hosts: RemoteHosts(1),
                    duration_ns: SECOND / 10,
                    rate,
                    has_standing_queue: true,
                    max_gap_ns: 0,
                    is_downlink: false,
                },
                3.0,
            );
        }
        assert_eq!(estimator.get_rates(3.0).capacity, 3.0);
    }

    #[test]
    fn probes_return_to_the_stated_rate_and_never_exceed_it() {
        let mut estimator = CapacityEstimator::default();
        saturate_link(&mut estimator, 3.0, 0.03, 200);
        let pacing_rates = saturate_link(&mut estimator, 3.0, 10.0, 60);
        assert!(pacing_rates.iter().all(|&rate| rate <= 3.0));
        assert_eq!(pacing_rates.last(), Some(&3.0));
        assert!(!estimator.get_rates(3.0).is_measured);
    }

    /// Returns the lesser of a sender's and a receiver's estimate, `sample_count` samples after their link of
    /// rate 0.1 has become fast. The samples lose `pause_percents` of their time, in rotation.
    fn recover_in_series(probe_offset: usize, pause_percents: &[u64], sample_count: usize) -> f64 {
        let mut estimators = [100, 100 + probe_offset].map(|sample_count| {
            let mut estimator = CapacityEstimator::default();
            saturate_link(&mut estimator, 3.0, 0.1, sample_count);
            estimator
        });
        for &pause_percent in pause_percents.iter().cycle().take(sample_count) {
            let [uplink, downlink] = estimators.map(|estimator| estimator.get_rates(3.0));
            let rate = uplink.pacing_rate.min(downlink.probed_capacity);
            for (estimator, is_downlink) in estimators.iter_mut().zip([false, true]) {
                let sample = RateSample {
                    rate: rate * (100 - pause_percent) as f64 / 100.0,
                    duration_ns: SECOND / 100,
                    has_standing_queue: false,
                    max_gap_ns: pause_percent * SECOND / 10_000,
                    is_downlink,
                    hosts: RemoteHosts(1),
                };
                estimator.add_sample(sample, 3.0);
            }
        }
        let [uplink, downlink] = estimators.map(|estimator| estimator.get_rates(3.0));
        uplink.capacity.min(downlink.capacity)
    }

    #[test]
    fn two_estimates_in_series_find_a_faster_link_despite_pauses() {
        for probe_offset in 0..34 {
            let capacity = recover_in_series(probe_offset, &[0, 30, 20], 150);
            assert!(
                capacity > 1.0,
                "capacity = {capacity} with probe_offset = {probe_offset}"
            );
        }
    }

    #[test]
    fn two_estimates_in_series_find_a_faster_link_without_pauses() {
        for probe_offset in 0..34 {
            let capacity = recover_in_series(probe_offset, &[0], 400);
            assert!(
                capacity > 1.0,
                "capacity = {capacity} with probe_offset = {probe_offset}"
            );
        }
    }

    #[test]
    fn a_queue_at_the_former_rate_reverts_an_increase() {
        let mut estimator = CapacityEstimator::default();
        saturate_link(&mut estimator, 3.0, 0.1, 100);
        while estimator.get_rates(3.0).capacity < 0.105 {
            saturate_link(&mut estimator, 3.0, 10.0, 1);
        }
        saturate_link(&mut estimator, 3.0, 0.1, 1);
        assert_eq!(estimator.get_rates(3.0).capacity, 0.1);
    }

    #[test]
    fn a_measurement_that_traffic_no_longer_reaches_expires() {
        let mut estimator = CapacityEstimator::default();
        saturate_link(&mut estimator, 3.0, 0.1, 20);
        estimator.add_sample(
            RateSample {
                hosts: RemoteHosts(1),
                rate: 0.001,
                duration_ns: 2 * CAPACITY_TIMEOUT_NS,
                has_standing_queue: false,
                max_gap_ns: 0,
                is_downlink: false,
            },
            3.0,
        );
        assert_eq!(estimator.get_rates(3.0).capacity, 3.0);
    }

    #[test]
    fn isolated_messages_do_not_lower_the_estimate_to_their_mean_rate() {
        let mut estimator = CapacityEstimator::default();
        for (rate, has_standing_queue) in [(0.001, false), (2.0, true)].repeat(50) {
            estimator.add_sample(
                RateSample {
                    hosts: RemoteHosts(1),
                    rate,
                    duration_ns: SECOND / 10,
                    has_standing_queue,
                    max_gap_ns: 0,
                    is_downlink: false,
                },
                3.0,
            );
        }
        assert_eq!(estimator.get_rates(3.0).capacity, 3.0);
    }

    #[test]
    fn the_burst_of_a_token_bucket_does_not_raise_the_estimate() {
        let mut estimator = CapacityEstimator::default();
        saturate_link(&mut estimator, 3.0, 0.1, 20);
        estimator.add_sample(
            RateSample {
                hosts: RemoteHosts(1),
                duration_ns: SECOND / 10,
                rate: 2.0,
                has_standing_queue: false,
                max_gap_ns: 0,
                is_downlink: false,
            },
            3.0,
        );
        assert_eq!(estimator.get_rates(3.0).capacity, 0.1);
    }

    #[test]
    fn the_rate_of_one_slow_host_limits_no_other_and_expires_without_a_stated_rate() {
        for (host, duration_ns, expected) in [
            (1, SECOND, true),
            (3, SECOND, false),
            (1, 6 * SECOND, false),
        ] {
            let mut estimator = CapacityEstimator::default();
            saturate_link(&mut estimator, f64::INFINITY, 0.006, 30);
            let sample = RateSample {
                rate: 0.001,
                duration_ns,
                has_standing_queue: false,
                max_gap_ns: 0,
                is_downlink: false,
                hosts: RemoteHosts(host),
            };
            estimator.add_sample(sample, f64::INFINITY);
            assert_eq!(estimator.get_rates(f64::INFINITY).is_measured, expected);
        }
    }
}
