//! Failures and overload at peak load.

use anyhow::Result;
use itertools::iproduct;
use tframe_fabric::{
    BlockRule, Change, DropReason, FaultConfig, NetworkConfig, PartitionRule, Scope,
};

use super::{Case, Figure, MAX_ACCEPTED_WAIT_MS, ScenarioOptions, create_row};
use crate::sim::endpoint::Control;
use crate::sim::{MILLISECOND, SECOND, SimReport};
use crate::workload::{Parameters, Workload, WorkloadName, derive_seed};

const FAULT_MS: u64 = 100;
const FAULT_NS: u64 = FAULT_MS * MILLISECOND;
const OVERLOAD_MS: u64 = 100;
/// What one engine at the default costs carries of `lanmark` without a backlog: 80% of 10 Gb/s.
const ENGINE_GBPS: f64 = 8.0;

/// Three racks. The small network is 25 times slower, and so is its latency target.
fn create_racks(options: &ScenarioOptions) -> (NetworkConfig, u32, f64) {
    let (default_size, link_gbps) = options.choose_scale((2, 1.0), (8, 25.0));
    let rack_size = options.rack_size.map_or(default_size, usize::from);
    let network = NetworkConfig {
        rack_size,
        link_gbps,
        spines: rack_size.div_ceil(4),
        ..NetworkConfig::default()
    };
    (network, rack_size as u32, 50.0 * 25.0 / link_gbps)
}

pub(super) fn create_recovery_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let (network, rack_size, target_us) = create_racks(options);
    let hosts = 3 * rack_size;
    let last_rack = 2 * rack_size..hosts;
    let evaluate = move |report: &SimReport| {
        let timeline = report.common.measurements.timeline.iter();
        let worst_p99 = timeline
            .map(|interval| interval.short_p99_us)
            .fold(0.0, f64::max);
        vec![
            Figure::require_short_delivered(report),
            Figure::from_short_p99(report).require_max(target_us),
            Figure::new("short p99 of the worst 25 ms, µs", worst_p99).require_max(target_us),
        ]
    };

    let mut crash = options.create_lanmark(network.clone(), hosts, 0.8, (FAULT_MS, 500))?;
    crash
        .controls
        .push((FAULT_NS, hosts - 1, Control::PowerOff));
    crash.excluded = hosts - 1..hosts;

    let mut cut = options.create_lanmark(network.clone(), hosts, 0.8, (FAULT_MS, 500))?;
    let faults = FaultConfig {
        partitions: vec![PartitionRule {
            racks: vec![2],
            ..PartitionRule::default()
        }],
        ..FaultConfig::default()
    };
    cut.changes.push((FAULT_NS, Change::Faults(faults)));
    cut.excluded = last_rack.clone();

    let recovered_ms = FAULT_MS + OVERLOAD_MS + 1000;
    let mut combined =
        options.create_lanmark(network, hosts, 0.8, (recovered_ms - 65, recovered_ms + 100))?;
    let surplus = Parameters {
        load: 0.7,
        duration_ns: OVERLOAD_MS * MILLISECOND,
        seed: !options.seed,
        ..*combined.workloads[0].1.get_parameters()
    };
    let incast = (1..hosts).map(|source| create_row(0, source, 0, 1 << 20));
    let incast = combined.create_replay(incast.collect());
    combined.workloads.push((FAULT_NS, incast));
    combined.workloads.push((
        FAULT_NS,
        Workload::generate(WorkloadName::Storage, surplus)?,
    ));
    for host in last_rack {
        let start = Control::Start(derive_seed(options.seed, host.into()));
        combined.controls.push((FAULT_NS, host, Control::PowerOff));
        combined
            .controls
            .push((FAULT_NS + 10 * MILLISECOND, host, start));
    }
    let evaluate_recovery = move |report: &SimReport| {
        let timeline = &report.common.measurements.timeline;
        let last_miss = timeline
            .iter()
            .rposition(|interval| interval.short_p99_us > target_us);
        let recovery = timeline.get(last_miss.map_or(0, |index| index + 1));
        let delay_ms = recovery.map_or(f64::INFINITY, |interval| interval.start_ms)
            - (FAULT_MS + OVERLOAD_MS) as f64;
        vec![
            Figure::require_short_delivered(report),
            Figure::from_short_p99(report).require_max(target_us),
            Figure::new("p99 on target after the overload, ms", delay_ms.max(0.0))
                .require_max(1000.0),
        ]
    };
    Ok(vec![
        Case::new("host-crash", crash, evaluate),
        Case::new("rack-cut-off", cut, evaluate),
        Case::new("incast-restart-overload", combined, evaluate_recovery),
    ])
}

/// Fallback runs at 1 Gb/s, which kernel TCP's cost per message allows. The limits scale with the link.
pub(super) fn create_overload_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let hosts = options.choose_scale(4, 8);
    let create_case = |(path, cause): (&str, &str)| {
        let mut network = NetworkConfig::default();
        if path == "fallback" || options.small {
            network.link_gbps = 1.0;
        }
        if path == "fallback" {
            network.firewall.scope = Scope::All;
            network.firewall.rules.push(BlockRule::default());
        }
        let divisor = (25.0 / network.link_gbps) as usize;
        let is_overloaded = cause == "load-150";
        let load = if is_overloaded { 1.5 } else { 0.8 };
        let interval_ms = if divisor == 1 {
            (500, 800)
        } else {
            (1000, 2000)
        };
        let mut simulation = options.create_lanmark(network, hosts, load, interval_ms)?;
        simulation.timeout_ns = 5 * SECOND;
        simulation.limits.long_bytes_per_peer /= divisor;
        simulation.limits.long_bytes /= divisor;
        match cause {
            "stalled-reader" => {
                simulation.stall = Some((hosts - 1, 0..interval_ms.1 * MILLISECOND))
            }
            "dead-peer" => simulation.controls.push((0, hosts - 1, Control::PowerOff)),
            _ => {}
        }
        if !is_overloaded {
            simulation.excluded = hosts - 1..hosts;
        }
        let bound = (simulation.limits.short_messages * simulation.get_engine_count()) as f64;
        Ok(Case::new(
            format!("{path}-{cause}"),
            simulation,
            move |report| {
                let measurements = &report.common.measurements;
                let utilization = Figure::new("link utilization", measurements.link_utilization);
                vec![
                    Figure::require_short_delivered(report),
                    Figure::from_count("refused", measurements.messages.refused).require_min(1.0),
                    Figure::from_count("most messages queued", report.peak_unresolved_messages)
                        .require_max(bound),
                    if is_overloaded {
                        utilization.require_min(0.9)
                    } else {
                        utilization
                    },
                    Figure::from_short_p99(report),
                    Figure::new("long slowdown p50", measurements.long_slowdown.p50),
                    Figure::from_count("sessions that fell back", report.common.fallback_sessions),
                ]
            },
        ))
    };
    iproduct!(
        ["framed", "fallback"],
        ["load-150", "stalled-reader", "dead-peer"]
    )
    .map(create_case)
    .chain(
        (options.choose_scale(&[16][..], &[16, 24]).iter())
            .map(|&gbps| create_engine_case(options, gbps)),
    )
    .collect()
}

/// One engine, whose capacity is `ENGINE_GBPS`, has 80% of `link_gbps` to and from its peers.
fn create_engine_case(options: &ScenarioOptions, link_gbps: u32) -> Result<Case> {
    let (host_count, interval_ms) = options.choose_scale((40, (200, 400)), (200, (500, 1000)));
    let mut options = options.clone();
    options.sim.engines = Some(1);
    let network = NetworkConfig {
        link_gbps: link_gbps.into(),
        ..NetworkConfig::default()
    };
    let mut simulation = options.create_lanmark(network, host_count, 0.8, interval_ms)?;
    simulation.keep_traffic_of_first_host();
    Ok(Case::new(
        format!("engine-{link_gbps}-gbps"),
        simulation,
        move |report| {
            let measurements = &report.common.measurements;
            let gbps = measurements.link_utilization * f64::from(host_count * link_gbps) / 2.0;
            let waits = measurements
                .timeline
                .iter()
                .filter(|interval| interval.start_ms >= interval_ms.0 as f64);
            let wait_us = waits
                .map(|interval| interval.delivered_short_p99_us)
                .fold(0.0, f64::max);
            let drop_count = report.network.get_drops(DropReason::RxQueueFull);
            vec![
                Figure::new("delivered in each direction, Gb/s", gbps)
                    .require_min(0.9 * ENGINE_GBPS),
                Figure::new("accepted short p99 at its worst, ms", wait_us / 1e3)
                    .require_max(MAX_ACCEPTED_WAIT_MS),
                Figure::from_count("refused", measurements.messages.refused).require_min(1.0),
                Figure::from_count("failed", measurements.messages.failed).require_max(0.0),
                Figure::from_count("drops at a full receive queue", drop_count.packets)
                    .require_max(0.0),
            ]
        },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn engine_with_199_peers_at_1_6_times_its_capacity_keeps_the_wait_short() {
        let mut options = ScenarioOptions {
            seed: 1,
            ..ScenarioOptions::default()
        };
        options.sim.threads = Some(1);
        let figures = create_engine_case(&options, 16).unwrap().run().figures;
        let [wrong_deliveries, goodput, wait, ..] = &figures[..] else {
            panic!("{figures:?}")
        };
        assert!(
            wrong_deliveries.is_met() && goodput.is_met() && wait.is_met(),
            "{figures:?}"
        );
    }
}
