//! Long messages and calls between two hosts, with random loss or two transmit queues.

use anyhow::Result;
use tframe_fabric::{Change, NetworkConfig};

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::workload::{MAX_MESSAGE_BYTES, TraceRow};

const CALL_COUNT: u64 = 2000;
const CALL_BYTES: u32 = 600;

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let mut cases = Vec::new();
    for (name, link_gbps, link_delay_ns, loss) in [
        ("1-percent-at-10-ms", 1.0, 2_500_000, 0.01),
        ("5-percent-at-1-gbps", 1.0, 250, 0.05),
        ("5-percent-at-25-gbps", 25.0, 250, 0.05),
    ] {
        let mut network = NetworkConfig {
            link_gbps,
            link_delay_ns,
            ..NetworkConfig::default()
        };
        network.faults.loss = loss;
        cases.push(create_case(options, name, network, 2.0 * loss)?);
    }
    for (name, tagged_delay_us, untagged_delay_us) in
        [("slow-short-queue", 0, 100), ("slow-long-queue", 100, 0)]
    {
        let mut network = NetworkConfig::default();
        network.faults.tagged_delay_us = tagged_delay_us;
        network.faults.untagged_delay_us = untagged_delay_us;
        cases.push(create_case(options, name, network, 0.001)?);
    }
    Ok(cases)
}

fn create_case(
    options: &ScenarioOptions,
    name: &str,
    mut network: NetworkConfig,
    max_retransmitted_ratio: f64,
) -> Result<Case> {
    let message_count = options.choose_scale(20, 30);
    let minimum_ns = f64::from(message_count * MAX_MESSAGE_BYTES) * 8.0 / network.link_gbps;
    let messages = (0..message_count).map(|_| create_row(0, 0, 1, MAX_MESSAGE_BYTES));
    let calls = (0..CALL_COUNT).map(|index| TraceRow {
        reply_bytes: CALL_BYTES,
        ..create_row(minimum_ns as u64 * index / CALL_COUNT, 0, 1, CALL_BYTES)
    });
    // Grants cannot tell a lasting delay of long data alone from congestion, and yield to it.
    let min_goodput = (network.faults.tagged_delay_us == 0).then_some(0.7);
    // The flow opens before the loss begins.
    let faults = network.faults.clone();
    network.faults.loss = 0.0;
    let mut simulation = options.create_replay(network, 2, messages.chain(calls).collect())?;
    simulation.changes.push((0, Change::Faults(faults)));
    Ok(Case::new(name, simulation, move |report| {
        let retransmitted_ratio =
            report.counters["bytes_retransmitted"] as f64 / report.counters["bytes_sent"] as f64;
        let goodput = minimum_ns / 1e3 / report.common.measurements.completion_us;
        vec![
            Figure::require_all_delivered(report),
            Figure {
                min: min_goodput,
                ..Figure::new("long goodput over the link rate", goodput)
            },
            Figure::from_short_p99(report),
            Figure::new("retransmitted share of bytes", retransmitted_ratio)
                .require_max(max_retransmitted_ratio),
            Figure::from_counter(report, "flows_stalled").require_max(0.0),
        ]
    }))
}
