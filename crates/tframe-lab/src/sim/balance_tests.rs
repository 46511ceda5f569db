//! How peers move between engines, and when they spread over several.

use std::ops::Range;

use fastrand::Rng;
use tframe_proto::Nanos;

use super::{MILLISECOND, SimOptions, SimReport, Simulation};
use crate::report::RunOptions;
use crate::workload::{Trace, TraceRow, Workload};

const PEER_COUNT: u32 = 60;

/// Returns a simulation of `rows` whose measured interval starts at `warmup_ns`.
fn create_replay(hosts: u32, rows: Vec<TraceRow>, warmup_ns: Nanos) -> Simulation {
    let run = RunOptions {
        hosts,
        ..RunOptions::default()
    };
    create_replay_with(&run, rows, warmup_ns)
}

fn create_replay_with(run: &RunOptions, rows: Vec<TraceRow>, warmup_ns: Nanos) -> Simulation {
    let mut simulation = Simulation::new(run, &SimOptions::default()).unwrap();
    let workload = Workload::replay(
        Trace::from_rows(run.hosts, rows),
        *simulation.workloads[0].1.get_parameters(),
    );
    simulation.window = workload.get_window(Some(warmup_ns));
    simulation.workloads = vec![(0, workload)];
    simulation
}

/// Returns a call of 600 bytes each way in every `interval_ns` of `times`.
fn create_calls(
    (source, destination): (u32, u32),
    times: Range<Nanos>,
    interval_ns: usize,
) -> impl Iterator<Item = TraceRow> {
    times.step_by(interval_ns).map(move |time_ns| TraceRow {
        time_ns,
        source,
        destination,
        request_bytes: 600,
        reply_bytes: 600,
    })
}

/// Sends the server a call every 2 µs, and on average a message of 2 MB every 4 ms.
fn run_server(duration_ms: u64) -> SimReport {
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
    let mut simulation = create_replay(
        PEER_COUNT + 1,
        rows.collect(),
        duration_ms * MILLISECOND / 2,
    );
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

/// Returns a call in every `interval_ns` from host 0 to each of `peers` in turn, for `duration_ns` each.
fn create_dominant_calls(
    peers: Range<u32>,
    start_ns: Nanos,
    duration_ns: Nanos,
    interval_ns: usize,
) -> impl Iterator<Item = TraceRow> {
    (0..).zip(peers).flat_map(move |(index, peer)| {
        let start_ns = start_ns + index * duration_ns;
        create_calls((0, peer), start_ns..start_ns + duration_ns, interval_ns)
    })
}

/// One core cannot carry either rate of calls.
#[test]
fn each_new_dominant_peer_spreads_before_its_backlog_grows() {
    for (interval_ns, max_latency_us) in [(500, 100.0), (400, 200.0)] {
        let rows = create_dominant_calls(1..4, 0, 4 * MILLISECOND, interval_ns);
        let report = create_replay(4, rows.collect(), 0).run(&|_| {});
        let measurements = &report.common.measurements;
        assert_eq!(
            measurements.messages.delivered,
            measurements.messages.offered
        );
        assert!(
            measurements.short_latency_us.p99 < max_latency_us,
            "{report}"
        );
    }
}

#[test]
fn batches_of_calls_open_no_extra_subflow() {
    let rows = (0..20).flat_map(|index| {
        let start_ns = index * MILLISECOND / 2;
        create_calls((0, 1), start_ns..start_ns + 50, 1)
    });
    let report = create_replay(2, rows.collect(), 0).run(&|_| {});
    assert_eq!(report.counters["extra_subflows_opened"], 0, "{report}");
}

#[test]
fn short_spike_splits_only_a_plaintext_peer() {
    for tls in [false, true] {
        let run = RunOptions {
            hosts: 2,
            tls,
            ..RunOptions::default()
        };
        // The last call keeps the run going until a TLS handshake would have ended.
        let rows = create_calls((0, 1), 0..MILLISECOND / 8, 500).chain(create_calls(
            (0, 1),
            5 * MILLISECOND..5 * MILLISECOND + 1,
            1,
        ));
        let report = create_replay_with(&run, rows.collect(), 0).run(&|_| {});
        assert_eq!(
            report.counters["extra_subflows_opened"] == 0,
            tls,
            "{report}"
        );
    }
}

#[test]
fn former_dominant_peers_release_their_subflows_to_a_new_one() {
    let (last_peer, last_start_ns) = (13, 14_000 * MILLISECOND);
    let rows = create_dominant_calls(1..last_peer, 0, 3 * MILLISECOND, 400)
        .chain((1..=last_peer).flat_map(|peer| create_calls((0, peer), 0..last_start_ns, 400_000)))
        .chain(create_dominant_calls(
            last_peer..last_peer + 1,
            last_start_ns,
            5 * MILLISECOND,
            400,
        ));
    let mut simulation = create_replay(last_peer + 1, rows.collect(), last_start_ns);
    simulation.options.engines = Some(8);
    let report = simulation.run(&|_| {});
    let measurements = &report.common.measurements;
    assert_eq!(
        measurements.messages.delivered,
        measurements.messages.offered
    );
    assert!(measurements.short_latency_us.p99 < 500.0, "{report}");
}
