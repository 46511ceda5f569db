//! Messages that a drain has for a peer that has shut down.

use tframe_proto::{Destination, FailureReason};

use crate::network::{MILLISECOND, Network, SECOND, get_address};

#[test]
fn drain_waits_only_for_a_successor_that_it_can_dial() {
    for (access, max_duration_ns, expected) in [
        ("nat", 100 * MILLISECOND, Err(FailureReason::Unreachable)),
        (
            "firewall",
            1500 * MILLISECOND,
            Err(FailureReason::Unreachable),
        ),
        ("open", 4 * SECOND, Ok(())),
    ] {
        let mut network = Network::default();
        let server = network.start_process("server", 1);
        let client = network.start_process("client", 2);
        if access == "nat" {
            network.processes[client].source_address = get_address(100);
        }
        let (sender, host) = if access == "open" {
            (server, 2)
        } else {
            (client, 1)
        };
        assert_eq!(network.send_to_host(sender, host), Ok(()));
        network.is_table_full = true;
        let now = network.now;
        network.processes[client]
            .engine
            .shut_down(now, now + SECOND);
        network.run_for(100 * MILLISECOND);
        network.kill_process(client);
        let tag = network
            .start_send(server, Destination::Name("client"), 5 * SECOND)
            .unwrap();
        let start = network.now;
        network.processes[server]
            .engine
            .shut_down(start, start + 5 * SECOND);
        if access == "open" {
            network.run_for(2 * SECOND);
            network.start_process("client", 2);
            network.is_table_full = false;
        }
        network.run_for(start + max_duration_ns - network.now);
        assert!(
            network.processes[server].engine.is_closed(),
            "access {access}"
        );
        assert_eq!(
            network.wait_for_outcome(server, tag),
            expected,
            "access {access}"
        );
    }
}

/// See `journal/bug-drain-waits-for-killed-clients-successor.md`.
#[test]
fn drain_does_not_wait_for_the_undialable_successor_of_a_killed_client() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let start_client = |network: &mut Network| {
        let client = network.start_process("client", 2);
        network.processes[client].source_address = get_address(100);
        network.processes[client].listener_address = None;
        client
    };
    // Dials of the client's private and public addresses get no answer.
    for host in [2, 100] {
        let index = network.start_process("", host);
        network.processes[index].is_partitioned = true;
    }
    let client = start_client(&mut network);
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    network.kill_process(client);
    network.run_for(100 * MILLISECOND);
    let successor = start_client(&mut network);
    network
        .start_send(server, Destination::Name("client"), 5 * SECOND)
        .unwrap();
    let now = network.now;
    network.processes[server]
        .engine
        .shut_down(now, now + 5 * SECOND);
    network.run_for(50 * MILLISECOND);
    network
        .start_send(successor, get_address(1).into(), 5 * SECOND)
        .unwrap();
    network.run_for(3 * SECOND);
    assert!(
        network.processes[server].engine.is_closed(),
        "the drain waits for a successor that it refuses"
    );
}

#[test]
fn drain_waits_for_a_paused_client_whose_name_another_process_states() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let [client, impostor] = [2, 3].map(|host| network.start_process("client", host));
    network.processes[client].source_address = get_address(100);
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    network.processes[client].is_running = false;
    let now = network.now;
    network.processes[server].engine.reconnect_all(now);
    let tag = network
        .start_send(server, Destination::Name("client"), 5 * SECOND)
        .unwrap();
    network.processes[server]
        .engine
        .shut_down(now, now + 5 * SECOND);
    let outcome = network.send_message(impostor, get_address(1).into(), 3 * SECOND);
    assert!(outcome.is_err());
    network.processes[client].is_running = true;
    assert_eq!(network.wait_for_outcome(server, tag), Ok(()));
}
