//! Estimates and limits that must recover from a disturbance.

use std::collections::BTreeMap;

use tframe_proto::Nanos;

use crate::framed_network::FramedNetwork;
use crate::network::{MICROSECOND, MILLISECOND, SECOND, get_address};

const CLIENT: usize = 0;
const SERVER: usize = 1;
const SERVER_HOST: u8 = 2;
const TIMEOUT_NS: Nanos = 5 * SECOND;

fn start_pair(rtt_ns: Nanos, link_mbps: Option<u64>) -> FramedNetwork {
    let mut network = FramedNetwork::new(rtt_ns);
    network.link_mbps = link_mbps;
    for host in [1, SERVER_HOST] {
        network.start_process("", host, |_| {});
    }
    assert_eq!(
        network.send_message(CLIENT, SERVER_HOST, TIMEOUT_NS),
        Ok(())
    );
    network
}

/// Keeps `open_count` messages with random `lengths` open for 8 s at 1 Gb/s, as tasks with `send_when_ready`
/// do. The server pauses for 150 ms at each of `pause_times_ms`. Returns the number of failures.
fn count_closed_loop_failures(
    open_count: usize,
    lengths: &[usize],
    pause_times_ms: &[u64],
) -> usize {
    let mut network = start_pair(100 * MICROSECOND, Some(1000));
    network.processes[CLIENT].engine.set_accepts_delay(true);
    network.processes[CLIENT].engine.set_skips_peer_limit(true);
    let (data, mut random) = (vec![0; 4 << 20], fastrand::Rng::with_seed(1));
    let (mut idle_count, mut failure_count) = (open_count, 0);
    for time_ms in 0..8000 {
        if pause_times_ms.contains(&time_ms) {
            network.processes[SERVER].resume_time = network.now + 150 * MILLISECOND;
        }
        for _ in 0..idle_count {
            let length = *random.choice(lengths).unwrap();
            network.start_send(CLIENT, SERVER_HOST, &data[..length], TIMEOUT_NS);
        }
        network.run_for(MILLISECOND);
        let outcomes = network.take_outcomes(CLIENT);
        idle_count = outcomes.len();
        failure_count += (outcomes.iter().filter(|(_, outcome)| outcome.is_err())).count();
    }
    failure_count
}

#[test]
fn closed_loop_of_mixed_lengths_fails_no_message() {
    assert_eq!(count_closed_loop_failures(25, &[4 << 20], &[]), 0);
    for lengths in [
        &[20_000, 4 << 20][..],
        &[64 << 10, 256 << 10, 1 << 20, 4 << 20],
    ] {
        for open_count in [20, 25, 30] {
            assert_eq!(
                count_closed_loop_failures(open_count, lengths, &[]),
                0,
                "{open_count} of {lengths:?}; see journal/bugs/low-service-samples-starve-backlog.md"
            );
        }
    }
}

#[test]
fn brief_pauses_of_a_receiver_fail_no_message_of_a_closed_loop() {
    assert_eq!(count_closed_loop_failures(300, &[100_000], &[]), 0);
    assert_eq!(
        count_closed_loop_failures(300, &[100_000], &[1000, 1152, 1304, 1456]),
        0,
        "see journal/bugs/low-service-samples-starve-backlog.md"
    );
}

/// Sends 2,000 messages per second over a round trip of 100 ms, and ten more with `extra_timeout_ns`.
/// Returns the 90th percentile of the former's times until their receipts.
fn measure_latency_beside(extra_timeout_ns: Nanos) -> Nanos {
    let mut network = start_pair(100 * MILLISECOND, None);
    let (mut send_times, mut latencies) = (BTreeMap::new(), Vec::new());
    for step in 0..10_000 {
        let tag = network.start_send(CLIENT, SERVER_HOST, &[0; 100], TIMEOUT_NS);
        send_times.extend((step >= 4000).then_some((tag, network.now)));
        if step % 200 == 0 {
            network.start_send(CLIENT, SERVER_HOST, &[0; 100], extra_timeout_ns);
        }
        network.run_for(500 * MICROSECOND);
        for (tag, outcome) in network.take_outcomes(CLIENT) {
            if let Some(send_time) = send_times.remove(&tag) {
                assert_eq!(outcome, Ok(()));
                latencies.push(network.now - send_time);
            }
        }
    }
    latencies.sort();
    latencies[latencies.len() * 9 / 10]
}

#[test]
fn timeouts_below_the_round_trip_delay_no_other_message() {
    let max_latency_ns = 110 * MILLISECOND;
    assert!(measure_latency_beside(TIMEOUT_NS) < max_latency_ns);
    let latency_ns = measure_latency_beside(50 * MILLISECOND);
    assert!(
        latency_ns < max_latency_ns,
        "latency_ns = {latency_ns}; see journal/bugs/short-timeouts-delay-other-calls.md"
    );
}

/// Offers 400 Mb/s in messages of 1 MB for 16 s, between processes that wake up to 3 ms late. The link has
/// `first_link_mbps` for 2 s, and then no limit. Returns how many messages of the last 4 s are confirmed.
fn count_confirmations_after(first_link_mbps: Option<u64>, seed: u64) -> usize {
    let mut network = start_pair(100 * MICROSECOND, first_link_mbps);
    let (data, mut random) = (vec![0; 1_000_000], fastrand::Rng::with_seed(seed));
    let destination = get_address(SERVER_HOST).into();
    for step in 0..160_000 {
        network.link_mbps = first_link_mbps.filter(|_| step < 20_000);
        if step == 120_000 {
            network.take_outcomes(CLIENT);
        }
        if step % 200 == 0 {
            let engine = &mut network.processes[CLIENT].engine;
            // A refusal shows in the result.
            _ = engine.send(
                network.now,
                destination,
                data[..].into(),
                Default::default(),
            );
        }
        let now = network.now;
        network.run_for(100 * MICROSECOND);
        for process in (network.processes.iter_mut()).filter(|process| process.resume_time <= now) {
            process.resume_time = now + random.u64(..3 * MILLISECOND);
        }
    }
    let outcomes = network.take_outcomes(CLIENT);
    (outcomes.iter().filter(|(_, outcome)| outcome.is_ok())).count()
}

#[test]
fn link_estimate_recovers_between_processes_that_wake_up_late() {
    assert!(count_confirmations_after(None, 1) >= 195);
    for seed in 1..6 {
        let confirmed_count = count_confirmations_after(Some(200), seed);
        assert!(
            confirmed_count >= 195,
            "{confirmed_count} of 200 with seed {seed}; see journal/bugs/link-rate-stays-low.md"
        );
    }
}
