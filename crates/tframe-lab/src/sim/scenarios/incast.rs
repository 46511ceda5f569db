//! Many senders to one receiver at the same instant.

use anyhow::Result;
use itertools::iproduct;
use tframe_fabric::NetworkConfig;

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::workload::{MAX_MESSAGE_BYTES, get_load_bytes};

const LARGE_BUFFER_BYTES: u64 = 16_000_000;

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let sender_counts = options.choose_scale(&[200][..], &[200, 999]);
    let lengths = [
        1000,
        64_000,
        options.choose_scale(400_000, MAX_MESSAGE_BYTES),
    ];
    let create_case = |(&sender_count, length, buffer_bytes): (&u32, u32, u64)| {
        let mut network = NetworkConfig::default();
        network.switch.buffer_bytes = buffer_bytes;
        let minimum_us =
            (u64::from(sender_count) * get_load_bytes(length) * 8) as f64 / network.link_gbps / 1e3;
        let rows = (0..sender_count).map(|source| create_row(0, source, sender_count, length));
        let simulation = options.create_replay(network, sender_count + 1, rows.collect())?;
        let name = format!(
            "{sender_count}-senders-{length}-bytes-{}-kb-buffer",
            buffer_bytes / 1000
        );
        Ok(Case::new(name, simulation, move |report| {
            let dropped_bytes = report.network.get_dropped_payload_bytes() as f64;
            let (max_completion_us, max_retransmitted_bytes) = match buffer_bytes {
                LARGE_BUFFER_BYTES => (
                    1.1 * minimum_us + 25.0,
                    0.01 * report.counters["bytes_sent"] as f64,
                ),
                _ => (2.0 * minimum_us + 2000.0, 1.2 * dropped_bytes),
            };
            vec![
                Figure::require_all_delivered(report),
                Figure::new("link's minimum, µs", minimum_us),
                Figure::new("completion, µs", report.common.measurements.completion_us)
                    .require_max(max_completion_us),
                Figure::new("dropped bytes", dropped_bytes),
                Figure::from_counter(report, "bytes_retransmitted")
                    .require_max(max_retransmitted_bytes),
            ]
        }))
    };
    iproduct!(sender_counts, lengths, [LARGE_BUFFER_BYTES, 512_000])
        .map(create_case)
        .collect()
}
