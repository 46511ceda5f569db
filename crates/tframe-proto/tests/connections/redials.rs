//! Who dials, until when, and what a refused dial proves.

use tframe_proto::{Destination, FailureReason};

use crate::network::{MILLISECOND, Network, SECOND, get_address};

const NAT_HOST: u8 = 200;
const BALANCER_HOST: u8 = 201;

/// Starts a process that cannot be dialled, and connects it to the server on host 1.
fn start_client(network: &mut Network, is_behind_nat: bool) -> usize {
    let client = network.start_process("client", 2);
    network.processes[client].listener_address = None;
    if is_behind_nat {
        network.processes[client].source_address = get_address(NAT_HOST);
    }
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    client
}

fn drain_process(network: &mut Network, index: usize) {
    let now = network.now;
    network.processes[index].engine.shut_down(now, now + SECOND);
    while !network.processes[index].engine.is_closed() {
        network.run_for(MILLISECOND);
    }
    network.kill_process(index);
}

/// Asserts that a new server on host 1 reaches the client by name, one second after it is ready.
fn assert_client_redials(network: &mut Network) -> usize {
    let server = network.start_process("server", 1);
    network.run_for(SECOND);
    let outcome = network.send_message(server, Destination::Name("client"), 10 * MILLISECOND);
    assert_eq!(outcome, Ok(()));
    server
}

fn count_dials(network: &Network, index: usize) -> u64 {
    network.processes[index].engine.get_counters().syns_sent
}

#[test]
fn fallback_completes_after_its_message_has_timed_out() {
    let mut network = Network::default();
    let [client, _] = [1, 2].map(|host| {
        network.start_process_with("", host, |config| {
            config.dial_ports = vec![40_000, 40_001];
            config.has_separate_link = true;
        })
    });
    let outcomes = [(); 2].map(|()| {
        network.run_for(3 * SECOND);
        let destination = Destination::Address(get_address(2));
        network.send_message(client, destination, 50 * MILLISECOND)
    });
    assert_eq!(outcomes, [Err(FailureReason::Timeout), Ok(())]);
}

#[test]
fn succession_completes_after_its_message_has_timed_out() {
    let mut network = Network::default();
    let client = network.start_process("client", 1);
    let predecessor = network.start_process("server", 2);
    assert_eq!(network.send_to_host(client, 2), Ok(()));
    drain_process(&mut network, predecessor);
    network.start_process("server", 3);
    let outcomes = [(); 2].map(|()| {
        network.run_for(3 * SECOND);
        let destination = Destination::Address(get_address(3));
        network.send_message(client, destination, 100 * MILLISECOND)
    });
    assert_eq!(outcomes, [Err(FailureReason::Unreachable), Ok(())]);
}

#[test]
fn client_behind_nat_redials_after_a_drain_on_kernel_tcp() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    start_client(&mut network, true);
    drain_process(&mut network, server);
    network.run_for(1000 * SECOND);
    assert_client_redials(&mut network);
}

#[test]
fn client_behind_a_one_way_firewall_redials() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    start_client(&mut network, false);
    network.kill_process(server);
    network.run_for(30 * SECOND);
    assert_client_redials(&mut network);
}

#[test]
fn redials_to_a_departed_peer_are_bounded() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, false);
    network.kill_process(server);
    network.run_for(601 * SECOND);
    let dial_count = count_dials(&network, client);
    assert!(dial_count < 4 * 600, "{dial_count} dials in 600 s");
    network.run_for(1000 * SECOND);
    assert_eq!(count_dials(&network, client), dial_count);
    assert!(network.processes[client].engine.list_peers().is_empty());
}

#[test]
fn departed_peers_do_not_delay_a_redial() {
    let mut network = Network::default();
    let mut server = network.start_process("server", 1);
    let client = start_client(&mut network, true);
    for host in 3..NAT_HOST {
        let peer = network.start_process("", host);
        assert_eq!(network.send_to_host(client, host), Ok(()));
        network.kill_process(peer);
    }
    for _ in 0..8 {
        network.kill_process(server);
        network.run_for(2 * SECOND);
        server = assert_client_redials(&mut network);
    }
}

#[test]
fn name_is_reached_when_its_address_returns() {
    let mut network = Network::default();
    let client = network.start_process("client", 1);
    let owner = network.start_process("owner", 2);
    assert_eq!(network.send_to_host(client, 2), Ok(()));
    network.processes[owner].is_partitioned = true;
    let standby = network.start_process("standby", 2);
    assert_eq!(
        network.send_message(client, Destination::Name("owner"), 5 * SECOND),
        Err(FailureReason::PeerRestarted)
    );
    // The owner must not be the one that dials.
    network.processes[client].listener_address = None;
    let tag = (network.start_send(client, Destination::Name("owner"), 3 * SECOND)).unwrap();
    network.run_for(2 * SECOND);
    network.processes[standby].listener_address = None;
    network.processes[owner].is_partitioned = false;
    assert_eq!(network.wait_for_outcome(client, tag), Ok(()));
}

#[test]
fn refused_reverse_dial_fails_no_message_for_a_live_client() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, false);
    for outage_ns in [0, 5 * SECOND] {
        network.run_for(SECOND);
        network.processes[client].is_partitioned = true;
        let now = network.now;
        network.processes[server].engine.reconnect_all(now);
        let tag = (network.start_send(server, Destination::Name("client"), 60 * SECOND)).unwrap();
        network.run_for(outage_ns + 10 * MILLISECOND);
        network.processes[client].is_partitioned = false;
        assert_eq!(network.wait_for_outcome(server, tag), Ok(()));
    }
}

#[test]
fn message_for_a_dead_client_fails_before_its_timeout() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, false);
    network.kill_process(client);
    let start = network.now;
    let outcome = network.send_message(server, Destination::Name("client"), 60 * SECOND);
    assert_eq!(outcome, Err(FailureReason::Unreachable));
    assert!(network.now < start + 1300 * MILLISECOND);
}

#[test]
fn refusal_is_conclusive_once_the_client_has_accepted_a_dial() {
    let mut network = Network::default();
    let [server, client] =
        [("server", 1), ("client", 2)].map(|(name, host)| network.start_process(name, host));
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    network.processes[client].is_running = false;
    let now = network.now;
    network.processes[server].engine.reconnect_all(now);
    let tag = (network.start_send(server, Destination::Name("client"), 60 * SECOND)).unwrap();
    network.run_for(400 * MILLISECOND);
    network.kill_process(client);
    let start = network.now;
    assert_eq!(
        network.wait_for_outcome(server, tag),
        Err(FailureReason::Unreachable)
    );
    assert!(
        network.now < start + 10 * MILLISECOND,
        "the message has waited for a redial"
    );
}

/// Returns a client that has reached backend `a` through a load balancer, and the backends `a` and `b`.
/// The load balancer then selects `b`, and the client has no connection.
fn start_balanced_client(network: &mut Network) -> [usize; 3] {
    let client = network.start_process("client", 1);
    network.processes[client].listener_address = None;
    let [first, second] =
        [("a", 2), ("b", 3)].map(|(name, host)| network.start_process(name, host));
    network.forwarded_address = Some((get_address(BALANCER_HOST), first));
    assert_eq!(network.send_to_host(client, BALANCER_HOST), Ok(()));
    network.run_for(SECOND);
    network.forwarded_address = Some((get_address(BALANCER_HOST), second));
    let now = network.now;
    network.processes[client].engine.reconnect_all(now);
    [client, first, second]
}

#[test]
fn backend_is_dialled_at_its_own_address_when_the_load_balancer_selects_another() {
    let mut network = Network::default();
    let [client, backend, _] = start_balanced_client(&mut network);
    let tag = (network.start_send(backend, Destination::Name("client"), SECOND)).unwrap();
    let outcome = network.send_message(client, Destination::Name("a"), SECOND);
    assert_eq!(outcome, Ok(()));
    assert_eq!(network.wait_for_outcome(backend, tag), Ok(()));
}

#[test]
#[should_panic(expected = "journal/bugs/draining-backend-fails-live-backend.md")]
fn draining_backend_fails_no_message_for_a_live_one() {
    let mut network = Network::default();
    let [client, _, other] = start_balanced_client(&mut network);
    // A message to a silent address keeps the drain open.
    network.silent_address = Some(get_address(9));
    (network.start_send(other, get_address(9).into(), 20 * SECOND)).unwrap();
    let now = network.now;
    (network.processes[other].engine).shut_down(now, now + 20 * SECOND);
    let outcome = network.send_message(client, Destination::Name("a"), 5 * SECOND);
    assert!(!network.processes[other].engine.is_closed());
    assert_eq!(
        outcome,
        Ok(()),
        "see journal/bugs/draining-backend-fails-live-backend.md"
    );
}

#[test]
fn paused_backend_gives_peer_restarted_only_if_it_exits() {
    for (pause_ms, is_killed) in [(1500, false), (15_000, false), (1500, true)] {
        let mut network = Network::default();
        let [client, backend, _] = start_balanced_client(&mut network);
        network.processes[backend].is_running = false;
        let tag = (network.start_send(client, Destination::Name("a"), 20 * SECOND)).unwrap();
        network.run_for(pause_ms * MILLISECOND);
        network.processes[backend].is_running = true;
        let (mut expected, start) = (Ok(()), network.now);
        if is_killed {
            network.kill_process(backend);
            expected = Err(FailureReason::PeerRestarted);
        }
        assert_eq!(
            network.wait_for_outcome(client, tag),
            expected,
            "pause of {pause_ms} ms"
        );
        assert!(network.now < start + SECOND);
    }
}

/// See `journal/bugs/cut-off-backend-reported-restarted.md`.
#[test]
fn outage_of_a_backend_fails_no_message() {
    let mut network = Network::default();
    let [client, backend, _] = start_balanced_client(&mut network);
    network.processes[backend].is_partitioned = true;
    let tag = (network.start_send(client, Destination::Name("a"), 20 * SECOND)).unwrap();
    network.run_for(SECOND);
    network.processes[backend].is_partitioned = false;
    let outcome = network.wait_for_outcome(client, tag);
    assert_ne!(
        outcome,
        Err(FailureReason::PeerRestarted),
        "a live backend is reported as restarted"
    );
    assert_eq!(outcome, Ok(()));
}

#[test]
fn message_for_a_backend_with_a_private_address_waits_until_the_load_balancer_selects_it() {
    let mut network = Network::default();
    let [client, backend, _] = start_balanced_client(&mut network);
    network.silent_address = Some(get_address(2));
    let tag = (network.start_send(client, Destination::Name("a"), 4 * SECOND)).unwrap();
    network.run_for(3 * SECOND);
    network.forwarded_address = Some((get_address(BALANCER_HOST), backend));
    assert_eq!(network.wait_for_outcome(client, tag), Ok(()));
}

#[test]
fn silent_backend_is_reported_as_restarted_after_a_reset_or_a_later_start() {
    for has_reset in [true, false] {
        let mut network = Network::default();
        let [client, backend, mut other] = start_balanced_client(&mut network);
        network.forwarded_address = Some((get_address(BALANCER_HOST), backend));
        network.silent_address = Some(get_address(2));
        network.run_for(SECOND);
        network.processes[backend].is_running = false;
        let tag = (network.start_send(client, Destination::Name("a"), 20 * SECOND)).unwrap();
        network.run_for(MILLISECOND);
        if has_reset {
            network.kill_process(backend);
        } else {
            network.processes[backend].is_partitioned = true;
            other = network.start_process("c", 4);
        }
        network.forwarded_address = Some((get_address(BALANCER_HOST), other));
        let start = network.now;
        let outcome = network.wait_for_outcome(client, tag);
        assert_eq!(outcome, Err(FailureReason::PeerRestarted));
        assert!(network.now < start + SECOND, "has_reset = {has_reset}");
    }
}

#[test]
fn backend_without_an_own_address_is_reached_when_the_load_balancer_selects_it_again() {
    let mut network = Network::default();
    let [client, backend, _] = start_balanced_client(&mut network);
    network.processes[backend].listener_address = None;
    let outcome = network.send_message(client, Destination::Name("a"), SECOND);
    assert_eq!(outcome, Err(FailureReason::PeerRestarted));
    let tag = (network.start_send(client, Destination::Name("a"), 4 * SECOND)).unwrap();
    network.run_for(3 * SECOND);
    let counters = network.processes[client].engine.get_counters();
    assert_eq!(counters.paths_opened, 2, "the path to b must stay");
    network.forwarded_address = Some((get_address(BALANCER_HOST), backend));
    assert_eq!(network.wait_for_outcome(client, tag), Ok(()));
}

/// See `journal/bugs/full-table-ends-established-flow.md`.
#[test]
#[should_panic(expected = "the proof of the address has expired")]
fn accepted_connection_carries_addressed_messages_with_a_full_table() {
    let mut network = Network::default();
    let [initiator, responder] = [1, 2].map(|host| network.start_process("", host));
    assert_eq!(network.send_to_host(initiator, 2), Ok(()));
    assert_eq!(network.send_to_host(responder, 1), Ok(()));
    network.is_table_full = true;
    for _ in 0..20 {
        network.run_for(SECOND);
        assert_eq!(network.send_to_host(initiator, 2), Ok(()));
        let outcome = network.send_to_host(responder, 1);
        assert_eq!(outcome, Ok(()), "the proof of the address has expired");
    }
}

#[test]
fn idle_client_behind_a_one_way_firewall_recovers_within_a_second() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, false);
    network.run_for(SECOND);
    (
        network.is_table_full,
        network.processes[client].is_partitioned,
    ) = (true, true);
    let destination = Destination::Name("client");
    assert!(
        network
            .send_message(server, destination, 3 * SECOND)
            .is_err()
    );
    (
        network.is_table_full,
        network.processes[client].is_partitioned,
    ) = (false, false);
    let outcome = network.send_message(server, destination, SECOND);
    assert_eq!(
        outcome,
        Ok(()),
        "the client has not noticed the lost connection"
    );
}

#[test]
fn stopped_backend_fails_no_message_for_a_live_one() {
    let mut network = Network::default();
    let [client, backend, _] = start_balanced_client(&mut network);
    network.forwarded_address = None;
    let destination = Destination::Name("a");
    assert_eq!(network.send_message(client, destination, SECOND), Ok(()));
    let expected = Err(FailureReason::Unreachable);
    assert_eq!(network.send_to_host(client, BALANCER_HOST), expected);
    network.run_for(SECOND);
    network.kill_process(backend);
    let start = network.now;
    assert_eq!(network.send_message(client, destination, SECOND), expected);
    assert!(network.now < start + 10 * MILLISECOND);
}

#[test]
fn outage_is_not_taken_for_a_full_table() {
    for is_outage in [false, true] {
        let mut network = Network::default();
        let server = network.start_process("server", 1);
        let client = start_client(&mut network, false);
        let other = network.start_process("", 3);
        network.processes[other].is_partitioned = true;
        assert!(network.send_to_host(client, 3).is_err());
        network.run_for(13 * SECOND);
        network.is_table_full = true;
        network.processes[client].is_partitioned = is_outage;
        network.run_for(4 * SECOND);
        network.is_table_full = false;
        network.processes[client].is_partitioned = false;
        let counters = network.processes[client].engine.get_counters();
        assert_eq!(counters.paths_evicted, u64::from(!is_outage));
        if is_outage {
            assert_eq!(
                network.send_message(server, Destination::Name("client"), SECOND),
                Ok(())
            );
        }
    }
}

/// See `journal/bugs/full-table-closes-one-way-client-path.md`.
#[test]
#[should_panic(expected = "the client has evicted its path and has not redialled")]
fn client_behind_a_one_way_firewall_is_reachable_a_second_after_a_full_table() {
    check_send_after_full_table(0);
}

#[test]
fn client_behind_a_one_way_firewall_is_reachable_after_a_full_table() {
    check_send_after_full_table(12 * SECOND);
}

fn check_send_after_full_table(delay_ns: u64) {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, false);
    let destination = Destination::Name("client");
    assert_eq!(network.send_message(server, destination, SECOND), Ok(()));
    network.is_table_full = true;
    // The unanswered dial to host 3 starts the client's `TableCheck`.
    assert!(network.send_to_host(client, 3).is_err());
    network.run_for(20 * SECOND);
    network.is_table_full = false;
    network.run_for(delay_ns);
    let outcome = network.send_message(server, destination, SECOND);
    let counters = network.processes[client].engine.get_counters();
    assert!(
        outcome.is_ok() || counters.paths_evicted == 0,
        "the client has evicted its path and has not redialled: {outcome:?}"
    );
    assert_eq!(outcome, Ok(()));
}

#[test]
fn fail_fast_send_waits_only_for_the_redial_of_a_client_behind_nat() {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, true);
    let (now, destination) = (network.now, Destination::Name("client"));
    network.processes[server].engine.set_fail_fast(true);
    network.processes[server].engine.reconnect_all(now);
    assert_eq!(network.send_message(server, destination, SECOND), Ok(()));
    network.kill_process(client);
    for max_delay_ns in [1100 * MILLISECOND, 10 * MILLISECOND] {
        let start = network.now;
        let outcome = network.send_message(server, destination, 5 * SECOND);
        assert_eq!(outcome, Err(FailureReason::Unreachable));
        let delay_ns = network.now - start;
        assert!(delay_ns < max_delay_ns, "the send took {delay_ns} ns");
        network.run_for(3 * SECOND);
    }
}

#[test]
fn dialable_client_keeps_no_unused_path_after_a_full_table() {
    let mut network = Network::default();
    let [_, client] = [1, 2].map(|host| network.start_process("", host));
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    network.is_table_full = true;
    assert!(network.send_to_host(client, 3).is_err());
    network.run_for(20 * SECOND);
    network.is_table_full = false;
    network.run_for(60 * SECOND);
    let counters = network.processes[client].engine.get_counters();
    assert_eq!((counters.paths_opened, counters.paths_evicted), (2, 2));
}

/// See `journal/bugs/firewall-reset-fails-send-to-absent-client.md`.
#[test]
fn send_to_a_firewalled_client_outlasts_a_reset_stream() {
    check_send_after_reset_stream(|network, _| network.run_for(SECOND));
}

#[test]
fn send_to_a_firewalled_client_that_was_never_idle_outlasts_a_reset_stream() {
    check_send_after_reset_stream(|network, client| {
        for _ in 0..50 {
            assert_eq!(network.send_to_host(client, 1), Ok(()));
            network.run_for(20 * MILLISECOND);
        }
    });
}

fn check_send_after_reset_stream(run_client: impl FnOnce(&mut Network, usize)) {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let client = start_client(&mut network, false);
    run_client(&mut network, client);
    // The client resets its stream to the paused server, and pauses before its redial completes.
    network.processes[server].is_running = false;
    while network.processes[client]
        .engine
        .get_counters()
        .flows_stalled
        == 0
    {
        network.run_for(100 * MILLISECOND);
    }
    network.processes[client].is_running = false;
    network.processes[server].is_running = true;
    let tag = (network.start_send(server, Destination::Name("client"), 20 * SECOND)).unwrap();
    network.run_for(3 * SECOND);
    network.processes[client].is_running = true;
    let outcome = network.wait_for_outcome(server, tag);
    assert_ne!(
        outcome,
        Err(FailureReason::Unreachable),
        "the refused dials count as an exit"
    );
    assert_eq!(outcome, Ok(()));
}

/// See `journal/bugs/nat-client-stops-redialling-backend.md`.
#[test]
fn undialable_client_redials_its_backend_after_a_partition() {
    for partition_s in [0, 3] {
        let mut network = Network::default();
        let [_, backend, _] = start_balanced_client(&mut network);
        network.processes[backend].is_partitioned = true;
        network.run_for(partition_s * SECOND);
        network.processes[backend].is_partitioned = false;
        network.run_for(SECOND);
        let outcome = network.send_message(backend, Destination::Name("client"), 10 * SECOND);
        assert_eq!(
            outcome,
            Ok(()),
            "no redial after a partition of {partition_s} s"
        );
    }
}
