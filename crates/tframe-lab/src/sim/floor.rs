//! The floor of a workload: its short p99 with only its short messages and no protocol.

use itertools::Itertools;
use tframe_fabric::{FloorMessage, Network, compute_floor};

use crate::report::{Distribution, Window};
use crate::workload::Workload;

/// A longer workload's floor comes from this many of its first requests.
const MAX_REQUEST_COUNT: usize = 2_000_000;

/// Returns the floor in microseconds.
pub(super) fn compute_floor_p99(network: &Network, workload: &Workload, window: Window) -> f64 {
    let parameters = workload.get_parameters();
    let get_host = |endpoint: u32| (endpoint / parameters.hosts_per_link) as usize;
    let schedules = (0..parameters.host_count).map(|source| {
        workload
            .create_schedule(source)
            .map(move |arrival| FloorMessage {
                time_ns: arrival.time_ns,
                source: get_host(source),
                destination: get_host(arrival.destination),
                request_bytes: arrival.request_bytes as usize,
                reply_bytes: arrival.reply_bytes as usize,
            })
    });
    let messages: Vec<_> = (schedules.kmerge_by(|a, b| a.time_ns < b.time_ns))
        .take(MAX_REQUEST_COUNT)
        .collect();
    let warmup_ns = match messages.get(MAX_REQUEST_COUNT - 1) {
        Some(last) => window.start_ns.min(last.time_ns / 5),
        None => window.start_ns,
    };
    let mut latencies = Distribution::default();
    compute_floor(network, messages, |time_ns, _, latency_ns| {
        if time_ns >= warmup_ns {
            latencies.record(latency_ns);
        }
    });
    latencies.get_scaled_quantile(0.99, 0)
}
