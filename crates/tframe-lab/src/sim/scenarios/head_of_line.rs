//! Short messages that share a flow with long ones.

use anyhow::Result;
use itertools::iproduct;
use tframe_fabric::{BlockRule, Change, Match, NetworkConfig, SwitchKind};

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::sim::{MILLISECOND, SimReport, Simulation};
use crate::workload::MAX_MESSAGE_BYTES;

/// The long message's segments are dropped for this long, which is too short for a fallback.
const STALL_NS: u64 = 50 * MILLISECOND;

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let stalls = [
        ("stalled", 0, 1),
        ("timed-out", 0, 1),
        ("cancelled", 0, 1),
        ("stalled", 64, 1),
        ("stalled", 64, 2),
    ]
    .map(|(fate, queue_length, flow_count)| {
        create_stall_case(options, fate, queue_length, flow_count)
    });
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
        Figure::new("short p50, µs", latency.p50),
        Figure::from_counter(report, "extra_subflows_opened"),
    ]
}

/// With a `flow_count` of 2, a second endpoint on each host carries the long messages. It stands
/// for a second flow.
fn create_simulation(
    options: &ScenarioOptions,
    network: NetworkConfig,
    flow_count: u32,
    short_times: impl Iterator<Item = u64>,
    long_times: impl Iterator<Item = u64>,
) -> Result<Simulation> {
    let short_rows = short_times.map(|time_ns| create_row(time_ns, 0, flow_count, 600));
    let long_rows = long_times.map(|time_ns| {
        create_row(
            time_ns,
            flow_count - 1,
            2 * flow_count - 1,
            MAX_MESSAGE_BYTES,
        )
    });
    let mut options = options.clone();
    options.sim.endpoints_per_host = flow_count;
    options.create_replay(network, 2, short_rows.chain(long_rows).collect())
}

fn create_stall_case(
    options: &ScenarioOptions,
    fate: &'static str,
    queue_length: usize,
    flow_count: u32,
) -> Result<Case> {
    let mut network = NetworkConfig::default();
    network.firewall.in_order_queue_segments = queue_length;
    let mut blocking = network.firewall.clone();
    blocking.rules.push(BlockRule {
        matches: Match::Tagged,
        ..BlockRule::default()
    });
    let changes = [(300_000, blocking), (STALL_NS, network.firewall.clone())];
    let short_times = (0..2 * STALL_NS).step_by(20_000);
    let mut simulation = create_simulation(options, network, flow_count, short_times, 0..1)?;
    simulation
        .changes
        .extend(changes.map(|(time, firewall)| (time, Change::Firewall(firewall))));
    match fate {
        "timed-out" => simulation.timeout_ns = 10 * MILLISECOND,
        "cancelled" => simulation.cancellation = Some((10 * MILLISECOND, 0, 1)),
        _ => {}
    }
    Ok(Case::new(
        format!("queue-{queue_length}-{fate}-{flow_count}-flow"),
        simulation,
        move |report| {
            let failed_count = f64::from(fate != "stalled");
            let mut figures = list_latency_figures(report);
            // No protocol can pass a hole in a firewall that delivers one flow in order.
            figures[2].max = (queue_length == 0 || flow_count == 2).then_some(50.0);
            // Later messages take an extra subflow.
            figures[3].max = Some(50.0);
            figures.extend([
                Figure::from_count("failed", report.common.measurements.messages.failed)
                    .require_min(failed_count)
                    .require_max(failed_count),
                Figure::from_count("firewall drops", report.common.firewall.dropped_packets)
                    .require_min(1.0),
            ]);
            figures
        },
    ))
}

/// A firewall that holds `queue_length` segments after a hole. The holes come from 0.1% loss, or
/// from short packets that overtake long ones.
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
    let [short_times, long_times] =
        [2000, 2_500_000].map(|gap_ns| (0..duration_ns).step_by(gap_ns));
    let simulation = create_simulation(options, network, flow_count, short_times, long_times)?;
    Ok(Case::new(
        format!("queue-{queue_length}-{cause}-{flow_count}-flow"),
        simulation,
        move |report| {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn count_undelivered(queue_length: usize, cause: &str, flow_count: u32, seed: u64) -> u64 {
        let mut options = ScenarioOptions {
            seed,
            ..ScenarioOptions::default()
        };
        options.sim.threads = Some(1);
        let result = create_in_order_case(&options, queue_length, cause, flow_count)
            .unwrap()
            .run();
        assert!(result.figures[0].is_met(), "{}", result.report);
        result.report.common.measurements.undelivered_short_messages
    }

    #[test]
    fn priority_before_a_firewall_with_a_short_queue_refuses_no_message() {
        assert_eq!(count_undelivered(3, "priority", 1, 1), 0);
    }

    /// See `journal/bugs/queueing-firewall-refuses-short-messages.md`.
    #[test]
    fn loss_before_a_queueing_firewall_refuses_no_message() {
        for (seed, queue_length, flow_count) in iproduct!(1..=4, [3, 64], [1, 2]) {
            assert_eq!(
                count_undelivered(queue_length, "loss", flow_count, seed),
                0,
                "seed = {seed}, queue_length = {queue_length}, flow_count = {flow_count}"
            );
        }
    }
}
