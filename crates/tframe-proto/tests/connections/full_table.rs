//! Sends to the address of a peer that opened the connection, while dials get no answer.

use tframe_proto::FailureReason;

use crate::network::{Network, SECOND, get_address};

const INITIATOR: usize = 0;
const RESPONDER: usize = 1;

/// Returns a pair whose responder, on host 2, has proved the address of its initiator, on host 1.
fn connect_pair() -> Network {
    let mut network = Network::default();
    for host in [1, 2] {
        network.start_process("", host);
    }
    assert_eq!(network.send_to_host(INITIATOR, 2), Ok(()));
    assert_eq!(network.send_to_host(RESPONDER, 1), Ok(()));
    network
}

/// Forwards the initiator's address to a new process, and returns that one once the proof has expired.
fn move_address(network: &mut Network) -> usize {
    let new_owner = network.start_process("", 3);
    network.processes[new_owner].listener_address = Some(get_address(1));
    network.processes[INITIATOR].listener_address = None;
    network.processes[new_owner].is_partitioned = true;
    network.run_for(11 * SECOND);
    new_owner
}

fn assert_unreachable(network: &mut Network) {
    for _ in 0..20 {
        assert_eq!(
            network.send_to_host(RESPONDER, 1),
            Err(FailureReason::Unreachable)
        );
    }
}

#[test]
fn accepted_connection_carries_addressed_messages_with_a_full_table() {
    for interval_ns in [SECOND, 25 * SECOND] {
        let mut network = connect_pair();
        network.is_table_full = true;
        for _ in 0..20 {
            network.run_for(interval_ns);
            assert_eq!(network.send_to_host(INITIATOR, 2), Ok(()));
            let outcome = network.send_to_host(RESPONDER, 1);
            assert_eq!(outcome, Ok(()), "the proof of the address has expired");
        }
    }
}

#[test]
fn former_owner_gets_no_message_while_the_new_owner_is_silent() {
    let mut network = connect_pair();
    move_address(&mut network);
    assert_unreachable(&mut network);
}

#[test]
fn full_table_returns_no_address_that_has_refused_a_dial_or_had_another_owner() {
    for is_refused in [false, true] {
        let mut network = connect_pair();
        let new_owner = move_address(&mut network);
        network.processes[new_owner].is_partitioned = false;
        if is_refused {
            network.kill_process(new_owner);
        }
        assert_eq!(network.send_to_host(RESPONDER, 1).is_err(), is_refused);
        network.is_table_full = true;
        network.kill_process(new_owner);
        network.run_for(SECOND);
        assert_unreachable(&mut network);
    }
}

#[test]
fn full_table_proves_no_address_that_a_peer_only_advertises() {
    let mut network = Network::default();
    network.start_process_with("", 3, |config| {
        config.advertised_address = Some(get_address(1))
    });
    network.processes[INITIATOR].source_address = get_address(1);
    network.start_process("", 2);
    assert_eq!(network.send_to_host(INITIATOR, 2), Ok(()));
    network.is_table_full = true;
    assert_unreachable(&mut network);
}

#[test]
fn renewal_with_a_full_table_closes_no_idle_connection() {
    let mut network = connect_pair();
    network.start_process("", 3);
    assert_eq!(network.send_to_host(RESPONDER, 3), Ok(()));
    network.is_table_full = true;
    for _ in 0..40 {
        network.run_for(SECOND);
        assert_eq!(network.send_to_host(RESPONDER, 1), Ok(()));
    }
    assert_eq!(network.send_to_host(RESPONDER, 3), Ok(()));
}
