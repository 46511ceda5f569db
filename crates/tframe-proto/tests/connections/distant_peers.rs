//! Dials, successions and fallbacks over long round trips.

use tframe_proto::{Nanos, PathKind};
use tframe_tls::{Cipher, Issuer, KeyType};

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
    send_message(&mut network)?;
    network.run_for(5 * SECOND);
    let peers = network.processes[CLIENT].engine.list_peers();
    assert!(
        peers.iter().any(|peer| peer.path == Some(PathKind::Framed)),
        "rtt_ms = {rtt_ms}"
    );
    Ok(())
}

#[test]
fn restarted_server_is_accepted_at_a_round_trip_of_180_ms() {
    assert_eq!(send_after_restart(100), Ok(()));
    assert_eq!(
        send_after_restart(180),
        Ok(()),
        "see journal/bugs/distant-successor-is-never-accepted.md"
    );
    for rtt_ms in (110..=290).step_by(10) {
        assert_eq!(send_after_restart(rtt_ms), Ok(()), "rtt_ms = {rtt_ms}");
    }
}

/// Without a waiting message, a client verifies its flow first, as it always does behind a load balancer.
fn is_restarted_client_accepted(rtt_ms: u64) -> bool {
    let mut network = FramedNetwork::new(rtt_ms * MILLISECOND);
    network.start_process("client", 1, |_| {});
    network.start_process("server", SERVER_HOST, |_| {});
    assert_eq!(send_message(&mut network), Ok(()), "the first send");
    network.run_for(5 * SECOND);
    network.processes[CLIENT].resume_time = Nanos::MAX;
    let successor = network.start_process("client", 1, |_| {});
    let address = network.processes[CLIENT].engine.list_peers()[0].address;
    (0..20).any(|_| {
        let engine = &mut network.processes[successor].engine;
        engine.connect(network.now, address.unwrap()).unwrap();
        network.run_for(SECOND);
        let incarnation = successor as u64 + 1;
        (network.processes[SERVER].engine.list_peers().iter()).any(|peer| {
            peer.path.is_some()
                && (peer.identity.as_ref()).is_some_and(|known| known.incarnation == incarnation)
        })
    })
}

#[test]
#[should_panic(expected = "journal/bugs/distant-client-is-never-accepted.md")]
fn restarted_client_that_verifies_its_flow_is_accepted_at_a_round_trip_of_180_ms() {
    assert!(is_restarted_client_accepted(100));
    assert!(
        is_restarted_client_accepted(180),
        "see journal/bugs/distant-client-is-never-accepted.md"
    );
}

#[test]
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

#[test]
fn tls_handshake_completes_at_a_round_trip_within_the_lease() {
    let authenticator = Issuer::new(KeyType::Ed25519).create_fleet_authenticator(Cipher::Aes128Gcm);
    for rtt_ms in (100..MAX_LEASE_MS).step_by(200) {
        let mut network = FramedNetwork::new(rtt_ms * MILLISECOND);
        for host in [1, SERVER_HOST] {
            network.start_process("", host, |config| {
                config.lease_ns = MAX_LEASE_MS * MILLISECOND;
                config.authenticator = Some(authenticator.clone());
            });
        }
        assert_eq!(send_message(&mut network), Ok(()), "rtt_ms = {rtt_ms}");
        network.run_for(30 * SECOND);
        assert_eq!(
            get_path(&network),
            Some(PathKind::Framed),
            "rtt_ms = {rtt_ms}"
        );
        let counters = network.processes[CLIENT].engine.get_counters();
        assert_eq!(counters.paths_opened, 1, "rtt_ms = {rtt_ms}");
    }
}

fn send_after_round_trip_increase(rtt_ms: u64) -> Outcome {
    let mut network = start_connected_pair(1, MAX_LEASE_MS);
    network.rtt_ns = rtt_ms * MILLISECOND;
    (0..10).try_for_each(|_| send_message(&mut network))
}

#[test]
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
