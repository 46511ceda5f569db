//! How often peers move between the engines of one server.

use fastrand::Rng;

use super::{MILLISECOND, SimOptions, SimReport, Simulation};
use crate::report::RunOptions;
use crate::workload::{Trace, TraceRow, Workload};

const PEER_COUNT: u32 = 60;

/// Sends the server a call every 2 µs, and on average a message of 2 MB every 4 ms.
fn run_server(duration_ms: u64) -> SimReport {
    let run = RunOptions {
        hosts: PEER_COUNT + 1,
        ..RunOptions::default()
    };
    let mut simulation = Simulation::new(&run, &SimOptions::default()).unwrap();
    let mut random = Rng::with_seed(1);
    let create_row = |time_ns| {
        let (request_bytes, reply_bytes) = match random.u32(..2000) {
            0 => (2_000_000, 0),
            _ => (600, 600),
        };
        TraceRow {
            time_ns,
            source: random.u32(..PEER_COUNT),
            destination: PEER_COUNT,
            request_bytes,
            reply_bytes,
        }
    };
    let rows = (0..duration_ms * MILLISECOND).step_by(2000).map(create_row);
    let workload = Workload::replay(
        Trace::from_rows(PEER_COUNT + 1, rows.collect()),
        *simulation.workloads[0].1.get_parameters(),
    );
    simulation.window = workload.get_window(Some(duration_ms * MILLISECOND / 2));
    simulation.workloads = vec![(0, workload)];
    simulation.observed = PEER_COUNT..PEER_COUNT + 1;
    simulation.run(&|_| {})
}

#[test]
fn long_messages_move_no_peer_under_a_steady_load() {
    let [early, late] = [100, 400].map(run_server);
    let [early_count, late_count] = [&early, &late].map(|report| report.counters["peers_moved"]);
    assert!(
        late_count <= early_count + 6,
        "{early_count} moves after 100 ms, and {late_count} after 400 ms"
    );
    assert!(late.common.core_load_max_over_mean < 1.2, "{late}");
}
