//! Dials, successions and fallbacks over long round trips.

use tframe_proto::{Nanos, PathKind};

use crate::framed_network::FramedNetwork;
use crate::network::{MILLISECOND, Outcome, SECOND};

const CLIENT: usize = 0;
const SERVER: usize = 1;
const SERVER_HOST: u8 = 2;
const DEFAULT_LEASE_MS: u64 = 300;
const MAX_LEASE_MS: u64 = 2000;

fn start_pair(rtt_ms: u64, lease_ms: u64) -> FramedNetwork {
    let mut network = FramedNetwork::new(rtt_ms * MILLISECOND);
    for (name, host) in [("", 1), ("server", SERVER_HOST)] {
        network.start_process(name, host, |config| {
            config.lease_ns = lease_ms * MILLISECOND;
        });
    }
    network
}

fn start_connected_pair(rtt_ms: u64, lease_ms: u64) -> FramedNetwork {
    let mut network = start_pair(rtt_ms, lease_ms);
    assert_eq!(send_message(&mut network), Ok(()), "the first send");
    network.run_for(5 * SECOND);
    assert_eq!(get_path(&network), Some(PathKind::Framed));
    network
}

fn send_message(network: &mut FramedNetwork) -> Outcome {
    network.send_message(CLIENT, SERVER_HOST, 20 * SECOND)
}

fn get_path(network: &FramedNetwork) -> Option<PathKind> {
    network.processes[CLIENT].engine.list_peers()[0].path
}

fn send_after_restart(rtt_ms: u64) -> Outcome {
    let mut network = start_connected_pair(rtt_ms, DEFAULT_LEASE_MS);
    network.drain_process(SERVER, 5 * SECOND);
    network.start_process("server", SERVER_HOST, |_| {});
    network.run_for(2 * SECOND);
    send_message(&mut network)
}

#[test]
#[should_panic(expected = "journal/bugs/distant-successor-is-never-accepted.md")]
fn restarted_server_is_accepted_at_a_round_trip_of_180_ms() {
    assert_eq!(send_after_restart(100), Ok(()));
    assert_eq!(
        send_after_restart(180),
        Ok(()),
        "see journal/bugs/distant-successor-is-never-accepted.md"
    );
}

#[test]
#[should_panic(expected = "journal/bugs/dials-time-out-within-lease.md")]
fn first_dial_completes_at_a_round_trip_within_the_lease() {
    assert_eq!(send_message(&mut start_pair(450, MAX_LEASE_MS)), Ok(()));
    for rtt_ms in [700, 1000, 1800] {
        assert_eq!(
            send_message(&mut start_pair(rtt_ms, MAX_LEASE_MS)),
            Ok(()),
            "rtt_ms = {rtt_ms}; see journal/bugs/dials-time-out-within-lease.md"
        );
    }
}

fn send_after_round_trip_increase(rtt_ms: u64) -> Outcome {
    let mut network = start_connected_pair(1, MAX_LEASE_MS);
    network.rtt_ns = rtt_ms * MILLISECOND;
    (0..10).try_for_each(|_| send_message(&mut network))
}

#[test]
#[should_panic(expected = "journal/bugs/dials-time-out-within-lease.md")]
fn pair_survives_a_sudden_round_trip_within_the_lease() {
    assert_eq!(send_after_round_trip_increase(250), Ok(()));
    for rtt_ms in [450, 1000, 1800] {
        assert_eq!(
            send_after_round_trip_increase(rtt_ms),
            Ok(()),
            "rtt_ms = {rtt_ms}; see journal/bugs/dials-time-out-within-lease.md"
        );
    }
}

/// Returns the time from the start of a block of framing to the delivery of the next message.
fn measure_fallback(rtt_ms: u64) -> Nanos {
    let mut network = start_connected_pair(rtt_ms, DEFAULT_LEASE_MS);
    network.processes[SERVER].is_framing_blocked = true;
    let start = network.now;
    assert_eq!(send_message(&mut network), Ok(()));
    assert_eq!(get_path(&network), Some(PathKind::Tcp));
    network.now - start - network.rtt_ns / 2
}

#[test]
#[should_panic(expected = "journal/bugs/fallback-takes-twenty-round-trips.md")]
fn fallback_takes_under_a_second_at_a_round_trip_of_80_ms() {
    assert!(measure_fallback(20) < SECOND);
    let duration_ns = measure_fallback(80);
    assert!(
        duration_ns < SECOND,
        "duration_ns = {duration_ns}; see journal/bugs/fallback-takes-twenty-round-trips.md"
    );
}
