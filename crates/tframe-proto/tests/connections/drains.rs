//! Messages for a peer that is draining or has shut down.

use tframe_proto::{Delivery, Destination, Event, FailureReason, Message, Nanos, SendOptions};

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

/// See `journal/bugs/drain-waits-for-killed-clients-successor.md`.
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

/// Starts a server on host 1 and a connected, idle client. The server drains, and an unanswered call of
/// the returned third process keeps the drain open for over 2 s.
fn begin_blocked_drain(network: &mut Network) -> [usize; 3] {
    let processes = [("server", 1), ("client", 2), ("caller", 3)]
        .map(|(name, host)| network.start_process(name, host));
    let [server, client, caller] = processes;
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    let options = SendOptions {
        tag: u64::MAX,
        timeout_ns: 10 * SECOND,
    };
    (network.processes[caller].engine)
        .call(
            network.now,
            get_address(1).into(),
            b"request"[..].into(),
            options,
        )
        .unwrap();
    network.run_for(SECOND);
    let now = network.now;
    network.processes[server]
        .engine
        .shut_down(now, now + 3 * SECOND);
    network.run_for(20 * MILLISECOND);
    processes
}

fn find_failure(
    network: &Network,
    sender: usize,
    expected_tag: u64,
) -> Option<(FailureReason, Delivery)> {
    network.processes[sender]
        .events
        .iter()
        .find_map(|event| match *event {
            Event::Failed {
                tag,
                reason,
                delivery,
            } if tag == expected_tag => Some((reason, delivery)),
            _ => None,
        })
}

#[test]
fn send_to_a_draining_peer_fails_at_once_while_the_pair_has_messages_in_flight() {
    let mut network = Network::default();
    let [_, _, caller] = begin_blocked_drain(&mut network);
    let result = network.start_send(caller, get_address(1).into(), 5 * SECOND);
    assert_eq!(result, Err(FailureReason::Unreachable));
}

#[test]
fn send_to_an_idle_draining_peer_waits_for_the_successor_or_the_closed_port() {
    for is_connected in [true, false] {
        for has_successor in [true, false] {
            let case = format!("is_connected {is_connected}, has_successor {has_successor}");
            let mut network = Network::default();
            let [server, client, _] = begin_blocked_drain(&mut network);
            let sender = match is_connected {
                true => client,
                false => network.start_process("new", 4),
            };
            let tag = (network.start_send(sender, get_address(1).into(), 10 * SECOND)).unwrap();
            while !network.processes[server].engine.is_closed() {
                assert_eq!(find_failure(&network, sender, tag), None, "{case}");
                network.run_for(MILLISECOND);
            }
            network.kill_process(server);
            if has_successor {
                let successor = network.start_process("server", 1);
                assert_eq!(network.wait_for_outcome(sender, tag), Ok(()), "{case}");
                let mut events = network.processes[successor].events.iter();
                assert!(
                    events.any(|event| matches!(event, Event::Message(_))),
                    "{case}"
                );
            } else {
                network.run_for(SECOND);
                let expected = Some((FailureReason::Unreachable, Delivery::No));
                assert_eq!(find_failure(&network, sender, tag), expected, "{case}");
            }
        }
    }
}

#[test]
fn fail_fast_send_to_an_idle_draining_peer_does_not_wait() {
    let mut network = Network::default();
    let [_, client, _] = begin_blocked_drain(&mut network);
    network.processes[client].engine.set_fail_fast(true);
    let start = network.now;
    assert_eq!(
        network.send_to_host(client, 1),
        Err(FailureReason::Unreachable)
    );
    assert!(network.now <= start + 10 * MILLISECOND);
}

const STEPS_PER_MILLISECOND: u64 = 10;
const CALL_OPTIONS: SendOptions = SendOptions {
    tag: u64::MAX,
    timeout_ns: 10 * SECOND,
};

fn start_call(network: &mut Network, caller: usize, host: u8) {
    let (engine, address) = (&mut network.processes[caller].engine, get_address(host));
    (engine.call(
        network.now,
        address.into(),
        b"request"[..].into(),
        CALL_OPTIONS,
    ))
    .unwrap();
}

fn find_message(network: &Network, receiver: usize) -> Option<&Message> {
    (network.processes[receiver].events.iter()).find_map(|event| match event {
        Event::Message(message) => Some(message),
        _ => None,
    })
}

#[test]
fn drain_ends_while_prompt_peers_redial() {
    check_drain_with_redialling_peers(|_| 1);
}

/// See `journal/bugs/redialling-peers-hold-drain.md`.
#[test]
fn drain_ends_while_periodically_polled_peers_redial() {
    check_drain_with_redialling_peers(|peer| (20 + peer as u64) * STEPS_PER_MILLISECOND);
}

/// One call holds a drain for 500 ms. From 200 ms on, each of 32 other peers has a send for the successor.
fn check_drain_with_redialling_peers(get_poll_interval_steps: fn(usize) -> u64) {
    let mut network = Network::default();
    let server = network.start_process("server", 1);
    let caller = network.start_process("caller", 2);
    let peers = Vec::from_iter((3..35).map(|host| network.start_process("", host)));
    for &peer in &peers {
        assert_eq!(network.send_to_host(peer, 1), Ok(()));
    }
    network.processes[server].events.clear();
    start_call(&mut network, caller, 1);
    network.run_for(10 * MILLISECOND);
    let request_id = find_message(&network, server).unwrap().id;
    let now = network.now;
    (network.processes[server].engine).shut_down(now, now + 5 * SECOND);
    let reply_step = 500 * STEPS_PER_MILLISECOND;
    for step in 0..4000 * STEPS_PER_MILLISECOND {
        for &peer in &peers {
            network.processes[peer].is_running = step % get_poll_interval_steps(peer) == 0;
            if step == 200 * STEPS_PER_MILLISECOND {
                (network.start_send(peer, get_address(1).into(), 10 * SECOND)).unwrap();
            }
        }
        if step == reply_step {
            let engine = &mut network.processes[server].engine;
            (engine.reply(network.now, request_id, b"reply"[..].into(), CALL_OPTIONS)).unwrap();
        }
        network.run_for(MILLISECOND / STEPS_PER_MILLISECOND);
        if network.processes[server].engine.is_closed() {
            assert!(step >= reply_step, "the drain has ended before the reply");
            return;
        }
    }
    let events = &network.processes[server].events;
    let is_message = |event: &&Event| matches!(event, Event::Message(_));
    assert_eq!(events.iter().filter(is_message).count(), 1);
    assert!((events.iter()).any(|event| matches!(event, Event::Confirmed { .. })));
    panic!("refused dials hold a drain that has no open message");
}

/// Returns a draining server and its client, whose path to host 1 has closed. An unanswered call keeps
/// the client's path to the forwarded address open.
fn begin_drain_at_two_addresses(network: &mut Network) -> [usize; 2] {
    const FORWARDED_HOST: u8 = 100;
    let [server, client] =
        [("server", 1), ("client", 2)].map(|(name, host)| network.start_process(name, host));
    network.forwarded_address = Some((get_address(FORWARDED_HOST), server));
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    start_call(network, client, FORWARDED_HOST);
    network.run_for(100 * MILLISECOND);
    let now = network.now;
    (network.processes[server].engine).shut_down(now, now + 5 * SECOND);
    network.run_for(100 * MILLISECOND);
    for process in &mut network.processes {
        process.events.clear();
    }
    [server, client]
}

/// See `journal/bugs/drain-accepts-new-calls-at-two-addresses.md`.
#[test]
fn open_call_at_one_address_admits_no_redial_at_another() {
    let mut network = Network::default();
    let [server, client] = begin_drain_at_two_addresses(&mut network);
    start_call(&mut network, client, 1);
    network.run_for(SECOND);
    assert!(!network.processes[server].engine.is_closed());
    assert!(
        network.processes[client].events.is_empty(),
        "the call must wait for the successor"
    );
}

/// See `journal/bugs/drain-accepts-new-calls-at-two-addresses.md`.
#[test]
fn path_to_a_peer_that_has_shut_down_takes_no_send_before_its_closing_frame() {
    let mut network = Network::default();
    let [server, client, _] = begin_blocked_drain(&mut network);
    // Only the client can dial, and it binds one round trip before `Closing` arrives.
    network.silent_address = Some(get_address(2));
    (network.start_send(server, Destination::Name("client"), SECOND)).unwrap();
    network.processes[server].events.clear();
    let end = network.now + 200 * MILLISECOND;
    while network.now < end {
        _ = network.start_send(client, get_address(1).into(), 5 * SECOND);
        network.run_for(MILLISECOND / STEPS_PER_MILLISECOND);
    }
    assert!(find_message(&network, client).is_some());
    assert!(
        find_message(&network, server).is_none(),
        "the drain has taken a new message"
    );
}

#[test]
fn handler_of_a_call_delivered_before_a_shared_drain_reaches_a_third_client() {
    check_nested_call_in_shared_drain(10 * MILLISECOND);
}

/// See `journal/bugs/early-local-call-stalls-drain.md`.
#[test]
fn handler_of_a_call_dialled_during_a_shared_drain_reaches_a_third_client() {
    check_nested_call_in_shared_drain(0);
}

/// Three engines drain as a daemon's clients do, `call_age_ns` after the first has called the second.
fn check_nested_call_in_shared_drain(call_age_ns: Nanos) {
    let mut network = Network::default();
    let clients = [("caller", 1), ("proxy", 2), ("backend", 3)]
        .map(|(name, host)| network.start_process(name, host));
    let [caller, proxy, backend] = clients;
    start_call(&mut network, caller, 2);
    network.run_for(call_age_ns);
    let deadline = network.now + 5 * SECOND;
    for client in clients {
        network.processes[client].engine.set_kept_open(true);
        (network.processes[client].engine).shut_down(network.now, deadline);
    }
    // The daemon keeps all engines open until each has drained its peers, and drops a closed one.
    let run_drain = |network: &mut Network| {
        for _ in 0..200 {
            network.run_for(MILLISECOND);
            let is_kept_open =
                (network.processes.iter()).any(|process| !process.engine.has_drained_peers());
            for client in clients {
                let process = &mut network.processes[client];
                process.engine.set_kept_open(is_kept_open);
                if process.is_running && process.engine.is_closed() {
                    network.kill_process(client);
                }
            }
        }
    };
    run_drain(&mut network);
    assert!(find_message(&network, proxy).is_some());
    assert!((network.processes[proxy].engine).admit_nested_sends(network.now));
    start_call(&mut network, proxy, 3);
    (network.processes[proxy].engine).shut_down(network.now, deadline);
    run_drain(&mut network);
    assert!(
        network.processes[backend].is_running,
        "the backend has closed while a call between two other clients is open"
    );
    assert!(find_message(&network, backend).is_some());
}
