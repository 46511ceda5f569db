//! More traffic than one link carries, for longer than the timeout.

use anyhow::Result;
use itertools::iproduct;
use tframe_fabric::{BlockRule, NetworkConfig, Scope};
use tframe_proto::Nanos;

use super::{Case, Figure, MAX_ACCEPTED_WAIT_MS, ScenarioOptions, create_row};
use crate::report::Interval;
use crate::sim::{MILLISECOND, SECOND, SimReport};
use crate::workload::{TraceRow, get_load_bytes};

const NORMAL_LOAD: f64 = 0.8;
/// Blocked framing falls back in this time.
const OVERLOAD_START_NS: Nanos = SECOND;

#[derive(Clone, Copy)]
struct Overload {
    link_mbps: u32,
    /// The load before and after the overload.
    normal_load: f64,
    start_ns: Nanos,
    /// Otherwise the last flows open under the normal load.
    extends_setup: bool,
    /// The load that fills the link together with the protocol's own bytes.
    max_load: f64,
    is_fallback: bool,
    length: u32,
    sender_count: u32,
    factor: u32,
    timeout_ms: u64,
}

/// Messages that share the link with more than four others all expire.
const MANY_LONG_SENDERS: Overload = Overload {
    link_mbps: 1000,
    normal_load: NORMAL_LOAD,
    start_ns: OVERLOAD_START_NS,
    extends_setup: true,
    max_load: 1.0,
    is_fallback: false,
    length: 1 << 20,
    sender_count: 100,
    factor: 10,
    timeout_ms: 50,
};
/// One message of each sender takes the link twice the timeout.
const MANY_SHORT_SENDERS: Overload = Overload {
    link_mbps: 10,
    normal_load: 0.4,
    start_ns: 5 * SECOND,
    extends_setup: false,
    // Each message also costs 55 bytes of frames, and the acknowledgment of its receipt.
    max_load: 0.82,
    length: 600,
    sender_count: 180,
    factor: 2,
    ..MANY_LONG_SENDERS
};

impl Overload {
    fn get_end(&self) -> Nanos {
        2 * self.start_ns + self.timeout_ms * MILLISECOND * 3 / 2
    }

    fn get_transfer_ns(&self) -> f64 {
        get_load_bytes(self.length) as f64 * 8000.0 / f64::from(self.link_mbps)
    }

    /// Returns evenly spaced messages from random senders to host 0.
    fn create_rows(&self, end: Nanos, seed: u64) -> Vec<TraceRow> {
        let mut random = fastrand::Rng::with_seed(seed);
        let get_next_time = |time: &Nanos| {
            let is_overloaded = (self.start_ns..self.get_end()).contains(time);
            let load = if is_overloaded {
                self.factor.into()
            } else {
                self.normal_load
            };
            Some(time + (self.get_transfer_ns() / load) as Nanos).filter(|&time| time < end)
        };
        std::iter::successors(Some(OVERLOAD_START_NS * 9 / 10), get_next_time)
            .map(|time| create_row(time, random.u32(1..=self.sender_count), 0, self.length))
            .collect()
    }

    fn evaluate(&self, report: &SimReport) -> Vec<Figure> {
        let measurements = &report.common.measurements;
        let overloaded_ms =
            (self.start_ns / MILLISECOND) as f64..=(self.get_end() / MILLISECOND) as f64;
        let intervals: Vec<_> = (measurements.timeline.windows(2))
            .filter(|pair| {
                pair.iter()
                    .all(|interval| overloaded_ms.contains(&interval.start_ms))
            })
            .map(|pair| pair[0])
            .collect();
        let last_third = &intervals[intervals.len() * 2 / 3..];
        let utilization_sum: f64 = last_third
            .iter()
            .map(|interval| interval.link_utilization)
            .sum();
        let find_worst_wait = |intervals: &[Interval]| {
            let waits = intervals
                .iter()
                .map(|interval| interval.delivered_short_p99_us);
            waits.fold(0.0, f64::max) / 1e3
        };
        let counts = measurements.messages;
        let latency_us = measurements
            .latency_by_size
            .iter()
            .map(|class| class.p99_us)
            .fold(0.0, f64::max);
        vec![
            Figure::new(
                "goodput in the last third of the overload",
                utilization_sum * f64::from(self.sender_count + 1) / last_third.len() as f64,
            )
            .require_min(0.9 * self.max_load),
            Figure::new(
                "share of the excess that is refused",
                counts.refused as f64 / (counts.refused + counts.failed) as f64,
            )
            .require_min(0.95),
            // A message may wait for one that has started, and for a millisecond of queues.
            Figure::new("p99 from 1 s after the overload, µs", latency_us)
                .require_max(3.0 * self.get_transfer_ns() / 1e3 + 1000.0),
            Figure::new(
                "accepted short p99 in the last third, ms",
                find_worst_wait(last_third),
            )
            .require_max(MAX_ACCEPTED_WAIT_MS),
            Figure::new(
                "accepted short p99 at its worst, ms",
                find_worst_wait(&measurements.timeline),
            ),
        ]
    }

    fn create_case(self, options: &ScenarioOptions) -> Result<Case> {
        let mut network = NetworkConfig {
            link_gbps: f64::from(self.link_mbps) / 1000.0,
            ..NetworkConfig::default()
        };
        if self.is_fallback {
            network.firewall.scope = Scope::All;
            network.firewall.rules.push(BlockRule::default());
        }
        let end = self.get_end() + 2 * SECOND;
        let mut simulation = options.create_replay(
            network,
            self.sender_count + 1,
            self.create_rows(end, options.seed),
        )?;
        simulation.extends_setup = self.extends_setup;
        simulation.timeout_ns = self.timeout_ms * MILLISECOND;
        simulation.window.start_ns = self.get_end() + SECOND;
        let Self {
            length,
            sender_count,
            factor,
            timeout_ms,
            ..
        } = self;
        let path = if self.is_fallback {
            "fallback"
        } else {
            "framed"
        };
        let name = format!("{path}-{length}B-{sender_count}-senders-{factor}x-{timeout_ms}ms");
        Ok(Case::new(name, simulation, move |report| {
            self.evaluate(report)
        }))
    }
}

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let sender_counts = options.choose_scale(&[8][..], &[1, 200]);
    let factors = options.choose_scale(&[2][..], &[2, 10]);
    let timeouts = options.choose_scale(&[500][..], &[50, 500, 5000]);
    iproduct!(
        [false, true],
        [1000, 64 << 10, 4 << 20],
        sender_counts,
        factors,
        timeouts
    )
    .map(
        |(is_fallback, length, &sender_count, &factor, &timeout_ms)| Overload {
            link_mbps: 1000,
            normal_load: NORMAL_LOAD,
            start_ns: OVERLOAD_START_NS,
            extends_setup: true,
            max_load: 1.0,
            is_fallback,
            length,
            sender_count,
            factor,
            timeout_ms,
        },
    )
    .chain([options.choose_scale(
        Overload {
            link_mbps: 200,
            length: 200 << 10,
            sender_count: 20,
            ..MANY_LONG_SENDERS
        },
        MANY_LONG_SENDERS,
    )])
    .chain(options.choose_scale(None, Some(MANY_SHORT_SENDERS)))
    .map(|overload| overload.create_case(options))
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::SimOptions;
    use crate::sim::cost::Device;

    #[test]
    fn senders_that_outnumber_the_packets_of_a_timeout_keep_their_goodput() {
        check_many_short_senders(false);
    }

    /// See `journal/bugs/slow-link-incast-collapses.md`.
    #[test]
    #[should_panic(expected = "goodput in the last third")]
    fn senders_that_connected_on_an_idle_link_keep_their_goodput() {
        check_many_short_senders(true);
    }

    #[test]
    #[should_panic(expected = "journal/bugs/link-overload-misses-targets.md")]
    fn senders_that_outnumber_the_packets_of_a_timeout_meet_the_targets_of_other_overloads() {
        let figures = run_overload(Overload {
            link_mbps: 5,
            sender_count: 90,
            max_load: 1.0,
            ..MANY_SHORT_SENDERS
        });
        assert!(figures[0].is_met(), "{figures:?}");
        assert!(
            figures.iter().all(Figure::is_met),
            "journal/bugs/link-overload-misses-targets.md: {figures:?}"
        );
    }

    #[test]
    fn refusals_by_the_receiver_make_no_delivery_count_as_corrupted() {
        let figures = run_overload(Overload {
            link_mbps: 100,
            length: 64 << 10,
            sender_count: 1,
            factor: 2,
            ..MANY_LONG_SENDERS
        });
        assert!(figures.iter().all(Figure::is_met), "{figures:?}");
    }

    #[test]
    fn long_messages_of_slow_hosts_fill_an_overloaded_link() {
        let slow_hosts = SimOptions {
            device: Device::Packet,
            cost_scale: 10.0,
            stated_gbps: Some(0.0),
            ..SimOptions::default()
        };
        let figures = run_overload_with(MANY_LONG_SENDERS, slow_hosts);
        assert!(figures.iter().all(Figure::is_met), "{figures:?}");
    }

    #[test]
    fn long_messages_with_short_timeouts_keep_the_goodput_of_a_cpu_bound_receiver() {
        let [long_timeout_goodput, goodput] = [500, 50].map(|timeout_ms| {
            let slow_hosts = SimOptions {
                device: Device::Packet,
                cost_scale: 25.0,
                stated_gbps: Some(0.0),
                ..SimOptions::default()
            };
            let overload = Overload {
                normal_load: 0.2,
                sender_count: 8,
                factor: 1,
                timeout_ms,
                ..MANY_LONG_SENDERS
            };
            let figures = run_overload_with(overload, slow_hosts);
            assert!(figures[0].is_met() && figures[3].is_met(), "{figures:?}");
            figures[1].value
        });
        assert!(long_timeout_goodput > 0.7, "{long_timeout_goodput}");
        assert!(
            goodput >= 0.9 * long_timeout_goodput,
            "journal/bugs/cpu-bound-receiver-loses-long-goodput.md: goodput is {goodput}"
        );
    }

    fn run_overload(overload: Overload) -> Vec<Figure> {
        run_overload_with(overload, SimOptions::default())
    }

    fn run_overload_with(overload: Overload, sim: SimOptions) -> Vec<Figure> {
        let mut options = ScenarioOptions {
            seed: 1,
            sim,
            ..ScenarioOptions::default()
        };
        (options.sim.engines, options.sim.threads) = (Some(1), Some(1));
        overload.create_case(&options).unwrap().run().figures
    }

    fn check_many_short_senders(extends_setup: bool) {
        let overload = Overload {
            link_mbps: 5,
            sender_count: 90,
            extends_setup,
            ..MANY_SHORT_SENDERS
        };
        let figures = run_overload(overload);
        let [wrong_deliveries, goodput, refused_share, recovery, ..] = &figures[..] else {
            panic!("{figures:?}")
        };
        assert!(
            wrong_deliveries.is_met() && goodput.is_met() && recovery.is_met(),
            "{figures:?}"
        );
        // `journal/bugs/link-overload-misses-targets.md` explains no lower share.
        assert!(refused_share.value >= 0.82, "{refused_share:?}");
    }
}
