//! Short messages that share a flow with long ones.

use anyhow::Result;
use itertools::iproduct;
use tframe_fabric::{BlockRule, Change, Match, NetworkConfig, SwitchKind};

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::sim::{MILLISECOND, SimReport};
use crate::workload::MAX_MESSAGE_BYTES;

/// The long message's segments are dropped for this long, which is too short for a fallback.
const STALL_NS: u64 = 50 * MILLISECOND;

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let stalls = ["stalled", "timed-out", "cancelled"].map(|fate| create_stall_case(options, fate));
    let queues = iproduct!([0, 3, 64], ["loss", "priority"], [1, 2])
        .filter(|&(queue_length, _, flow_count)| queue_length > 0 || flow_count == 1)
        .map(|(queue_length, cause, flow_count)| {
            create_in_order_case(options, queue_length, cause, flow_count)
        });
    stalls.into_iter().chain(queues).collect()
}

fn list_latency_figures(report: &SimReport) -> Vec<Figure> {
    let latency = report.common.measurements.short_latency_us;
    vec![
        Figure::require_short_delivered(report),
        Figure::from_short_p99(report),
        Figure::new("short p99.9, µs", latency.p999),
    ]
}

fn create_stall_case(options: &ScenarioOptions, fate: &'static str) -> Result<Case> {
    let network = NetworkConfig::default();
    let mut blocking = network.firewall.clone();
    blocking.rules.push(BlockRule {
        matches: Match::Tagged,
        ..BlockRule::default()
    });
    let changes = [(300_000, blocking), (STALL_NS, network.firewall.clone())];
    let rows = (0..2 * STALL_NS)
        .step_by(20_000)
        .map(|time_ns| create_row(time_ns, 0, 1, 600));
    let rows = rows.chain([create_row(0, 0, 1, MAX_MESSAGE_BYTES)]);
    let mut simulation = options.create_replay(network, 2, rows.collect())?;
    simulation
        .changes
        .extend(changes.map(|(time, firewall)| (time, Change::Firewall(firewall))));
    match fate {
        "timed-out" => simulation.timeout_ns = 10 * MILLISECOND,
        "cancelled" => simulation.cancellation = Some((10 * MILLISECOND, 0, 1)),
        _ => {}
    }
    Ok(Case::new(fate, simulation, move |report| {
        let failed_count = f64::from(fate != "stalled");
        let mut figures = list_latency_figures(report);
        figures[2].max = Some(50.0);
        figures.extend([
            Figure::from_count("failed", report.common.measurements.messages.failed)
                .require_min(failed_count)
                .require_max(failed_count),
            Figure::from_count("firewall drops", report.common.firewall.dropped_packets)
                .require_min(1.0),
        ]);
        figures
    }))
}

/// A firewall that holds `queue_length` segments after a hole. The holes come from 0.1% loss, or
/// from short packets that overtake long ones. A second endpoint on each host stands for a second
/// flow that carries the long messages.
fn create_in_order_case(
    options: &ScenarioOptions,
    queue_length: usize,
    cause: &str,
    flow_count: u32,
) -> Result<Case> {
    let mut network = NetworkConfig::default();
    network.firewall.in_order_queue_segments = queue_length;
    match cause {
        "loss" => network.faults.loss = 0.001,
        _ => network.switch.kind = SwitchKind::Priority,
    }
    let duration_ns = options.choose_scale(10, 200) * MILLISECOND;
    let short_rows = (0..duration_ns)
        .step_by(2000)
        .map(|time_ns| create_row(time_ns, 0, flow_count, 600));
    let long_rows = (0..duration_ns).step_by(2_500_000).map(|time_ns| {
        create_row(
            time_ns,
            flow_count - 1,
            2 * flow_count - 1,
            MAX_MESSAGE_BYTES,
        )
    });
    let mut options = options.clone();
    options.sim.endpoints_per_host = flow_count;
    let simulation = options.create_replay(network, 2, short_rows.chain(long_rows).collect())?;
    Ok(Case::new(
        format!("queue-{queue_length}-{cause}-{flow_count}-flow"),
        simulation,
        |report| {
            let mut figures = list_latency_figures(report);
            figures.extend([
                Figure::new(
                    "long slowdown p50",
                    report.common.measurements.long_slowdown.p50,
                ),
                Figure::from_count("firewall drops", report.common.firewall.dropped_packets),
            ]);
            figures
        },
    ))
}
