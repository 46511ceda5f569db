//! Which incarnation holds a name.

use tframe_proto::{Destination, FailureReason, Nanos};

use crate::network::{BIND_FRAME, MICROSECOND, MILLISECOND, Network, Outcome, SECOND, get_address};

const PUBLIC_HOST: u8 = 100;

#[test]
fn superseded_sender_stays_refused_after_a_restart_behind_a_forwarded_port() {
    // The restarted receiver keeps its private address, its public address, or both.
    for (private_host, public_host) in [(1, PUBLIC_HOST), (9, PUBLIC_HOST), (1, PUBLIC_HOST + 1)] {
        let mut network = Network::default();
        let receiver = network.start_process("", 1);
        network.processes[receiver].listener_address = Some(get_address(PUBLIC_HOST));
        let [predecessor, successor] = [2, 3].map(|host| {
            let sender = network.start_process_with("shard", host, |config| {
                config.fencing_token = Some(host.into())
            });
            assert_eq!(network.send_to_host(sender, PUBLIC_HOST), Ok(()));
            sender
        });
        network.run_for(SECOND);
        assert!(network.is_superseded(predecessor));
        network.kill_process(successor);
        network.kill_process(receiver);
        let restarted = network.start_process("", private_host);
        network.processes[restarted].listener_address = Some(get_address(public_host));
        assert_eq!(
            network.send_to_host(predecessor, public_host),
            Err(FailureReason::Rejected),
            "private host {private_host}, public host {public_host}"
        );
    }
}

#[test]
fn earlier_start_is_superseded_when_the_address_moves_to_it() {
    let mut network = Network::default();
    network.start_process("receiver", 1);
    let [earlier, later] = [(); 2].map(|()| network.start_process("shard", 2));
    assert_eq!(network.send_to_host(later, 1), Ok(()));
    network.kill_process(later);
    network.run_for(100 * SECOND);
    assert_eq!(
        network.send_to_host(earlier, 1),
        Err(FailureReason::Rejected)
    );
    assert!(network.is_superseded(earlier));
}

#[test]
fn incumbent_keeps_its_name_at_any_stage_of_a_redial() {
    for step_count in 0..12 {
        let mut network = Network::default();
        let receiver = network.start_process("receiver", 1);
        let [incumbent, newcomer] = [2, 3].map(|host| network.start_process("shard", host));
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        network.run_for(SECOND);
        let now = network.now;
        network.processes[receiver].engine.reconnect_all(now);
        let count_dials =
            |network: &Network| network.processes[receiver].engine.get_counters().syns_sent;
        while count_dials(&network) < 2 {
            network.run_for(MICROSECOND);
        }
        (0..step_count).for_each(|_| network.run_for(MICROSECOND));
        network.processes[incumbent].is_partitioned = true;
        let destination = Destination::Address(get_address(1));
        let tag = network.start_send(newcomer, destination, SECOND).unwrap();
        network.run_for(50 * MILLISECOND);
        network.processes[incumbent].is_partitioned = false;
        assert_eq!(
            network.wait_for_outcome(newcomer, tag),
            Err(FailureReason::Rejected),
            "after {step_count} steps"
        );
        assert!(!network.is_superseded(incumbent));
    }
}

#[test]
fn successor_that_started_during_its_predecessors_handshake_is_accepted() {
    // The successor's start falls into the first and into the second half of that handshake.
    for (delay_ms, remaining_ms) in [(500, 2000), (2000, 500)] {
        let mut network = Network::default();
        network.start_process("receiver", 1);
        let predecessor = network.start_process("shard", 2);
        network.processes[predecessor].delayed_frame = Some(BIND_FRAME);
        let destination = Destination::Address(get_address(1));
        network
            .start_send(predecessor, destination, SECOND)
            .unwrap();
        network.run_for(10 * MILLISECOND);
        network.kill_process(predecessor);
        network.run_for(delay_ms * MILLISECOND);
        let successor = network.start_process("shard", 3);
        network.run_for(remaining_ms * MILLISECOND);
        network.processes[predecessor].delayed_frame = None;
        network.run_for(10 * MILLISECOND);
        assert_eq!(network.send_to_host(successor, 1), Ok(()));
    }
}

#[test]
fn superseded_sender_stays_refused_by_a_restarted_receiver_that_had_dialled_it() {
    for is_advertised in [false, true] {
        let mut network = Network::default();
        let start_receiver = |network: &mut Network, host| {
            let receiver = network.start_process_with("", host, |config| {
                config.advertised_address = is_advertised.then(|| get_address(PUBLIC_HOST))
            });
            network.processes[receiver].listener_address = Some(get_address(PUBLIC_HOST));
            network.processes[receiver].source_address = get_address(PUBLIC_HOST);
            receiver
        };
        let receiver = start_receiver(&mut network, 1);
        let predecessor = network.start_process("shard", 2);
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        let expected = Err(FailureReason::Rejected);
        if !is_advertised {
            assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), expected);
        }
        network.kill_process(receiver);
        start_receiver(&mut network, 9);
        network.run_for(SECOND);
        assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), expected);
    }
}

/// Starts a default-named process on `host`, which advertises `PUBLIC_HOST` and dials from there.
fn start_translated_process(network: &mut Network, host: u8) -> usize {
    let index = network.start_process_with("", host, |config| {
        config.advertised_address = Some(get_address(PUBLIC_HOST))
    });
    network.processes[index].source_address = get_address(PUBLIC_HOST);
    index
}

#[test]
fn peer_that_advertises_a_fenced_address_is_refused_whoever_answers_there() {
    for owner in ["receiver", "newcomer", "nobody"] {
        let mut network = Network::default();
        let receiver = start_translated_process(&mut network, 1);
        network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
        let predecessor = network.start_process("shard", 2);
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        let newcomer = start_translated_process(&mut network, 9);
        let listener = match owner {
            "receiver" => Some(receiver),
            "newcomer" => Some(newcomer),
            _ => None,
        };
        network.forwarded_address = listener.map(|index| (get_address(PUBLIC_HOST), index));
        let outcome = network.send_message(newcomer, get_address(2).into(), 2 * SECOND);
        assert_eq!(outcome, Err(FailureReason::Rejected), "owner {owner}");
        network.kill_process(receiver);
        network.forwarded_address = Some((get_address(PUBLIC_HOST), newcomer));
        network.run_for(SECOND);
        let outcome = network.send_to_host(predecessor, PUBLIC_HOST);
        assert_eq!(outcome, Err(FailureReason::Rejected), "owner {owner}");
    }
}

#[test]
fn receiver_that_restarts_with_other_addresses_is_found_at_its_forwarded_port() {
    let other_port = std::net::SocketAddr::new(get_address(PUBLIC_HOST).ip(), 9000);
    for advertised_address in [None, Some(other_port), Some(get_address(PUBLIC_HOST + 1))] {
        for is_dialled in [false, true] {
            let mut network = Network::default();
            let start_receiver = |network: &mut Network, host| {
                let index = network.start_process_with("", host, |config| {
                    config.advertised_address = advertised_address
                });
                network.forwarded_address = Some((get_address(PUBLIC_HOST), index));
                index
            };
            let receiver = start_receiver(&mut network, 1);
            let predecessor = network.start_process("shard", 2);
            assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), Ok(()));
            supersede_shard(&mut network, predecessor, PUBLIC_HOST);
            let unrelated = network.start_process("", 5);
            assert_eq!(network.send_to_host(unrelated, 2), Ok(()));
            network.kill_process(receiver);
            network.run_for(2 * SECOND);
            let restarted = start_receiver(&mut network, 9);
            let outcome = match is_dialled {
                true => network.send_to_host(predecessor, 9),
                false => network.send_to_host(restarted, 2),
            };
            assert_eq!(
                outcome,
                Err(FailureReason::Rejected),
                "{advertised_address:?}, {is_dialled}"
            );
        }
    }
}

#[test]
fn fence_covers_an_advertised_address_that_was_neither_dialled_nor_a_source() {
    let mut network = Network::default();
    let start_receiver = |network: &mut Network, host| {
        network.start_process_with("", host, |config| {
            config.advertised_address = Some(get_address(PUBLIC_HOST))
        })
    };
    let receiver = start_receiver(&mut network, 1);
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(receiver, 2), Ok(()));
    supersede_shard(&mut network, predecessor, 1);
    network.kill_process(receiver);
    let restarted = start_receiver(&mut network, 9);
    assert_eq!(
        network.send_to_host(restarted, 2),
        Err(FailureReason::Rejected)
    );
}

#[test]
fn fence_covers_the_load_balancer_of_a_receiver_that_was_last_dialled_at_its_own_address() {
    let mut network = Network::default();
    let receiver = network.start_process("", 1);
    let name = tframe_proto::format_default_name(get_address(1), 1);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    let predecessor = network.start_process("shard", 2);
    network.processes[predecessor].listener_address = None;
    assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), Ok(()));
    network.run_for(SECOND);
    network.forwarded_address = None;
    let now = network.now;
    network.processes[predecessor].engine.reconnect_all(now);
    assert_eq!(
        network.send_message(predecessor, Destination::Name(&name), SECOND),
        Ok(())
    );
    supersede_shard(&mut network, predecessor, 1);
    network.kill_process(receiver);
    let restarted = network.start_process("", 9);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), restarted));
    assert_eq!(
        network.send_to_host(predecessor, PUBLIC_HOST),
        Err(FailureReason::Rejected)
    );
}

/// See `journal/bug-unadvertised-port-takes-second-entry.md`.
#[test]
#[should_panic(expected = "the pair has a second connection")]
fn forwarded_port_that_is_not_advertised_takes_no_second_connection() {
    let mut network = Network::default();
    let [inside, outside] = [1, 2].map(|host| network.start_process("", host));
    network.processes[inside].listener_address = Some(get_address(PUBLIC_HOST));
    network.processes[inside].source_address = get_address(PUBLIC_HOST);
    assert_eq!(network.send_to_host(inside, 2), Ok(()));
    assert_eq!(network.send_to_host(outside, PUBLIC_HOST), Ok(()));
    let counters = network.processes[outside].engine.get_counters();
    assert_eq!(counters.paths_opened, 1, "the pair has a second connection");
}

/// Returns a default-named receiver behind `PUBLIC_HOST`, and a sender that it has superseded.
fn start_fenced_pair(network: &mut Network) -> (usize, usize) {
    let receiver = network.start_process("", 1);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), Ok(()));
    supersede_shard(network, predecessor, PUBLIC_HOST);
    (receiver, predecessor)
}

#[test]
fn fence_check_fails_no_fail_fast_send_to_an_unrelated_peer() {
    let mut network = Network::default();
    let (_, predecessor) = start_fenced_pair(&mut network);
    network.processes[predecessor].engine.set_fail_fast(true);
    network.start_process("named", 5);
    assert_eq!(network.send_to_host(predecessor, 5), Ok(()));
    network.start_process("", 6);
    let outcome = network.send_to_host(predecessor, 6);
    assert_eq!(outcome, Ok(()), "the fence check has failed the send");
}

#[test]
fn superseded_sender_stays_refused_while_the_forwarded_port_is_silent_or_closed() {
    for is_closed in [false, true] {
        let mut network = Network::default();
        let (receiver, predecessor) = start_fenced_pair(&mut network);
        network.kill_process(receiver);
        network.processes[receiver].is_partitioned = true;
        network.forwarded_address.take_if(|_| is_closed);
        let restarted = network.start_process("", 9);
        _ = network.send_message(restarted, get_address(2).into(), 30 * SECOND);
        network.forwarded_address = Some((get_address(PUBLIC_HOST), restarted));
        let name = tframe_proto::format_default_name(get_address(9), restarted as u64 + 1);
        let result = network.start_send(predecessor, Destination::Name(&name), SECOND);
        assert_eq!(
            result,
            Err(FailureReason::Unreachable),
            "is_closed is {is_closed}"
        );
        assert_eq!(
            network.send_to_host(predecessor, 9),
            Err(FailureReason::Rejected)
        );
    }
}

/// See `journal/bug-lost-syns-bypass-fence-check.md`.
#[test]
#[should_panic(expected = "the replacement has delivered")]
fn superseded_sender_is_refused_once_the_port_moves_to_a_connected_peer() {
    let mut network = Network::default();
    let (receiver, predecessor) = start_fenced_pair(&mut network);
    let replacement = network.start_process("", 9);
    _ = network.send_to_host(replacement, 2);
    network.kill_process(receiver);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), replacement));
    let name = tframe_proto::format_default_name(get_address(9), replacement as u64 + 1);
    let outcome = network.send_message(predecessor, Destination::Name(&name), SECOND);
    assert!(outcome.is_err(), "the replacement has delivered");
}

/// See `journal/bug-fence-check-fails-unrelated-sends.md`.
#[test]
#[should_panic(expected = "the fence check has failed the send")]
fn unanswered_fence_check_fails_no_send_to_an_unrelated_peer() {
    let mut network = Network::default();
    let (receiver, predecessor) = start_fenced_pair(&mut network);
    network.processes[receiver].is_partitioned = true;
    network.start_process("", 6);
    let outcome = network.send_to_host(predecessor, 6);
    assert_eq!(outcome, Ok(()), "the fence check has failed the send");
}

fn check_send_from_unrelated_peer(is_closed: bool) {
    let mut network = Network::default();
    let (receiver, _) = start_fenced_pair(&mut network);
    network.kill_process(receiver);
    network.forwarded_address.take_if(|_| is_closed);
    let unrelated = network.start_process("", 5);
    let outcome = network.send_to_host(unrelated, 2);
    assert_eq!(outcome, Ok(()), "the fence check has failed the send");
}

/// See `journal/bug-fence-check-fails-unrelated-sends.md`.
#[test]
#[should_panic(expected = "the fence check has failed the send")]
fn unanswered_fence_check_fails_no_send_from_an_unrelated_peer() {
    check_send_from_unrelated_peer(false);
}

/// See `journal/bug-fence-check-fails-unrelated-sends.md`.
#[test]
#[should_panic(expected = "the fence check has failed the send")]
fn refused_fence_check_fails_no_send_from_an_unrelated_peer() {
    check_send_from_unrelated_peer(true);
}

#[test]
fn peer_stops_dialling_after_an_unanswered_fence_check() {
    for (is_closed, max_syn_count) in [(false, 60), (true, 5)] {
        let mut network = Network::default();
        let (receiver, _) = start_fenced_pair(&mut network);
        network.processes[receiver].is_partitioned = true;
        network.forwarded_address.take_if(|_| is_closed);
        let peer = network.start_process("", 5);
        _ = network.send_to_host(peer, 2);
        network.run_for(10 * SECOND);
        let syn_count = network.processes[peer].engine.get_counters().syns_sent;
        assert!(
            syn_count <= max_syn_count,
            "{syn_count} SYNs, is_closed is {is_closed}"
        );
    }
}

/// See `journal/bug-silent-port-admits-rescheduled-receiver.md`.
#[test]
#[should_panic(expected = "the replacement has delivered")]
fn superseded_sender_is_refused_once_a_silent_advertised_port_moves() {
    let mut network = Network::default();
    let receiver = start_translated_process(&mut network, 1);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(receiver, 2), Ok(()));
    supersede_shard(&mut network, predecessor, PUBLIC_HOST);
    network.kill_process(receiver);
    let replacement = network.start_process_with("", 9, |config| {
        config.advertised_address = Some(get_address(PUBLIC_HOST + 1))
    });
    network.processes[replacement].source_address = get_address(PUBLIC_HOST + 1);
    _ = network.send_to_host(replacement, 2);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), replacement));
    let name = tframe_proto::format_default_name(get_address(9), replacement as u64 + 1);
    let outcome = network.send_message(predecessor, Destination::Name(&name), SECOND);
    assert!(outcome.is_err(), "the replacement has delivered");
}

/// Starts a default-named receiver that advertises `PUBLIC_HOST`, and dials from `source_host`.
fn start_receiver_with_source(network: &mut Network, source_host: u8) -> usize {
    let receiver = start_translated_process(network, 1);
    network.processes[receiver].source_address = get_address(source_host);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    receiver
}

/// Sends to the default name of the process with index `receiver`, which runs on `host`.
fn send_to_default_name(
    network: &mut Network,
    sender: usize,
    receiver: usize,
    host: u8,
) -> Outcome {
    let name = tframe_proto::format_default_name(get_address(host), receiver as u64 + 1);
    network.send_message(sender, Destination::Name(&name), SECOND)
}

/// Replaces `receiver` with a process at other addresses, which connects to `predecessor` while
/// `PUBLIC_HOST` is in `port_state`. Returns the outcome of a send to it once it has that port.
fn send_to_replacement(
    network: &mut Network,
    predecessor: usize,
    receiver: usize,
    port_state: &str,
) -> Outcome {
    network.kill_process(receiver);
    let replacement = network.start_process_with("", 9, |config| {
        config.advertised_address = Some(get_address(PUBLIC_HOST + 1))
    });
    network.processes[replacement].source_address = get_address(PUBLIC_HOST + 1);
    let moved_address = Some((get_address(PUBLIC_HOST), replacement));
    match port_state {
        "silent" => network.processes[receiver].is_partitioned = true,
        "closed" => network.forwarded_address = None,
        _ => network.forwarded_address = moved_address,
    }
    _ = network.send_to_host(replacement, 2);
    network.forwarded_address = moved_address;
    send_to_default_name(network, predecessor, replacement, 9)
}

/// See `journal/bug-other-ingress-address-admits-replacement.md`.
#[test]
fn silent_port_refuses_the_replacement_of_a_receiver_with_another_source_address() {
    for source_host in [PUBLIC_HOST + 2, 1] {
        for port_state in ["silent", "closed", "moved"] {
            let mut network = Network::default();
            let receiver = start_receiver_with_source(&mut network, source_host);
            let predecessor = network.start_process("shard", 2);
            assert_eq!(network.send_to_host(receiver, 2), Ok(()));
            assert_eq!(
                send_to_default_name(&mut network, predecessor, receiver, 1),
                Ok(())
            );
            supersede_shard(&mut network, predecessor, PUBLIC_HOST);
            let unrelated = network.start_process("", 5);
            assert_eq!(network.send_to_host(unrelated, 2), Ok(()));
            assert!(
                send_to_replacement(&mut network, predecessor, receiver, port_state).is_err(),
                "the replacement has delivered: source_host is {source_host}, the port is {port_state}"
            );
        }
    }
}

#[test]
fn next_engine_refuses_the_replacement_of_a_receiver_with_another_source_address() {
    for is_by_name in [false, true] {
        let mut network = Network::default();
        let receiver = start_receiver_with_source(&mut network, PUBLIC_HOST + 2);
        let previous = network.start_process("shard", 2);
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        let outcome = match is_by_name {
            true => send_to_default_name(&mut network, previous, receiver, 1),
            false => network.send_to_host(previous, PUBLIC_HOST),
        };
        assert_eq!(outcome, Ok(()));
        network.kill_process(previous);
        let predecessor = network.start_process("shard", 2);
        while let Some(record) = network.processes[previous].engine.take_new_fence() {
            network.processes[predecessor].engine.restore_fence(record);
        }
        network.run_for(SECOND);
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        assert!(
            send_to_replacement(&mut network, predecessor, receiver, "silent").is_err(),
            "the replacement has delivered: is_by_name is {is_by_name}"
        );
    }
}

/// See `journal/bug-other-ingress-address-admits-replacement.md`.
#[test]
#[should_panic(expected = "the replacement has delivered")]
fn moved_port_refuses_the_replacement_of_an_unchosen_receiver_with_another_source_address() {
    let mut network = Network::default();
    let receiver = start_receiver_with_source(&mut network, PUBLIC_HOST + 2);
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(receiver, 2), Ok(()));
    supersede_shard(&mut network, predecessor, PUBLIC_HOST);
    let outcome = send_to_replacement(&mut network, predecessor, receiver, "moved");
    assert!(outcome.is_err(), "the replacement has delivered");
}

#[test]
fn advertised_address_is_dialled_only_if_it_is_chosen_and_allowed() {
    for (is_chosen, is_allowed) in [(true, true), (true, false), (false, true)] {
        let mut network = Network::default();
        let receiver = start_receiver_with_source(&mut network, 20);
        let predecessor = network.start_process_with("shard", 2, |config| {
            let subnet = if is_allowed {
                "192.0.2.0/24"
            } else {
                "192.0.2.0/26"
            };
            config.allowed_subnets = vec![subnet.parse().unwrap()];
        });
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        if is_chosen {
            assert_eq!(
                send_to_default_name(&mut network, predecessor, receiver, 1),
                Ok(())
            );
        }
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        let unrelated = network.start_process("", 5);
        let outcome = network.send_to_host(unrelated, 2);
        let syn_count = network.processes[predecessor]
            .engine
            .get_counters()
            .syns_sent;
        assert_eq!(
            (syn_count > 0, outcome.is_ok()),
            (is_chosen && is_allowed, is_allowed),
            "is_chosen is {is_chosen}, is_allowed is {is_allowed}"
        );
    }
}

/// Lets `choose` name a receiver that has dialled the sender, and then replaces it at another IP address.
fn check_replacement_of_chosen_receiver(choose: impl Fn(&mut Network, usize, usize)) {
    for is_closed in [false, true] {
        let mut network = Network::default();
        let receiver = start_translated_process(&mut network, 1);
        network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
        let predecessor = network.start_process("shard", 2);
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        choose(&mut network, predecessor, receiver);
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        network.kill_process(receiver);
        network.forwarded_address.take_if(|_| is_closed);
        let replacement = network.start_process_with("", 9, |config| {
            config.advertised_address = Some(get_address(PUBLIC_HOST + 1))
        });
        network.processes[replacement].source_address = get_address(PUBLIC_HOST + 1);
        _ = network.send_to_host(replacement, 2);
        network.forwarded_address = Some((get_address(PUBLIC_HOST), replacement));
        let name = tframe_proto::format_default_name(get_address(9), replacement as u64 + 1);
        let outcome = network.send_message(predecessor, Destination::Name(&name), SECOND);
        assert!(
            outcome.is_err(),
            "the replacement has delivered, is_closed is {is_closed}"
        );
    }
}

/// Returns the first peer that the process with `index` has reported.
fn find_first_peer(network: &Network, index: usize) -> Destination<'static> {
    let peer = (network.processes[index].events.iter()).find_map(|event| match event {
        tframe_proto::Event::Peer { peer, .. } => Some(*peer),
        _ => None,
    });
    Destination::Peer(peer.expect("a peer must have connected"))
}

#[test]
fn silent_port_refuses_the_replacement_of_a_receiver_chosen_by_name() {
    check_replacement_of_chosen_receiver(|network, sender, receiver| {
        let name = tframe_proto::format_default_name(get_address(1), receiver as u64 + 1);
        assert_eq!(
            network.send_message(sender, Destination::Name(&name), SECOND),
            Ok(())
        );
    });
}

#[test]
fn silent_port_refuses_the_replacement_of_a_receiver_chosen_after_a_redial() {
    check_replacement_of_chosen_receiver(|network, sender, _| {
        // The sender's redial binds the advertised address before any message is for it.
        let (listener_address, now) = (
            network.processes[sender].listener_address.take(),
            network.now,
        );
        network.processes[sender].engine.reconnect_all(now);
        let peer = find_first_peer(network, sender);
        assert_eq!(network.send_message(sender, peer, SECOND), Ok(()));
        assert_eq!(network.send_to_host(sender, PUBLIC_HOST), Ok(()));
        network.processes[sender].listener_address = listener_address;
    });
}

#[test]
fn answer_to_a_stranger_by_its_peer_id_locks_out_no_peer_elsewhere() {
    let mut network = Network::default();
    let stranger = start_translated_process(&mut network, 1);
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(stranger, 2), Ok(()));
    let peer = find_first_peer(&network, predecessor);
    assert_eq!(network.send_message(predecessor, peer, SECOND), Ok(()));
    supersede_shard(&mut network, predecessor, 1);
    let unrelated = network.start_process("", 5);
    assert_eq!(network.send_to_host(unrelated, 2), Ok(()));
}

/// Returns a superseded sender, and an undialable client that had connected to it before the fence.
fn start_fenced_server_with_client(network: &mut Network) -> (usize, usize) {
    let receiver = network.start_process("", 1);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), Ok(()));
    let client = network.start_process("", 5);
    network.processes[client].listener_address = None;
    assert_eq!(network.send_to_host(client, 2), Ok(()));
    supersede_shard(network, predecessor, PUBLIC_HOST);
    (predecessor, client)
}

/// See `journal/bug-fence-denial-ends-redials.md`.
#[test]
fn undialable_client_redials_after_an_unanswered_fence_check() {
    let mut network = Network::default();
    let (predecessor, client) = start_fenced_server_with_client(&mut network);
    let (forwarded_address, now) = (network.forwarded_address.take(), network.now);
    network.processes[predecessor].engine.reconnect_all(now);
    network.run_for(400 * MILLISECOND);
    network.forwarded_address = forwarded_address;
    network.run_for(1500 * MILLISECOND);
    let name = tframe_proto::format_default_name(get_address(5), client as u64 + 1);
    let outcome = network.send_message(predecessor, Destination::Name(&name), 2 * SECOND);
    assert_eq!(outcome, Ok(()), "the denial has ended the redials");
}

#[test]
fn temporarily_denied_client_backs_off_and_reconnects_after_a_long_outage() {
    for (is_closed, max_syn_count) in [(false, 300), (true, 50)] {
        let mut network = Network::default();
        let (predecessor, client) = start_fenced_server_with_client(&mut network);
        let (address, receiver) = network.forwarded_address.unwrap();
        network.processes[receiver].is_partitioned = true;
        network.forwarded_address.take_if(|_| is_closed);
        let now = network.now;
        network.processes[predecessor].engine.reconnect_all(now);
        network.run_for(60 * SECOND);
        let syn_count = network.processes[client].engine.get_counters().syns_sent;
        assert!(
            syn_count <= max_syn_count,
            "{syn_count} SYNs, is_closed is {is_closed}"
        );
        network.processes[receiver].is_partitioned = false;
        network.forwarded_address = Some((address, receiver));
        network.run_for(7 * SECOND);
        let name = tframe_proto::format_default_name(get_address(5), client as u64 + 1);
        let outcome = network.send_message(predecessor, Destination::Name(&name), SECOND);
        assert_eq!(outcome, Ok(()), "is_closed is {is_closed}");
    }
}

#[test]
fn resumed_fence_check_refuses_the_replacement_that_ends_the_outage() {
    let mut network = Network::default();
    let (receiver, predecessor) = start_fenced_pair(&mut network);
    network.processes[receiver].is_partitioned = true;
    let replacement = network.start_process("", 9);
    for owner in [receiver, receiver, replacement, replacement] {
        network.forwarded_address = Some((get_address(PUBLIC_HOST), owner));
        let outcome = network.send_to_host(predecessor, 9);
        assert_eq!(outcome, Err(FailureReason::Rejected), "owner {owner}");
        network.run_for(5 * SECOND);
    }
}

/// See `journal/bug-fence-denial-outlasts-outage.md`.
#[test]
fn first_send_succeeds_after_an_outage_of_the_fenced_address() {
    for (is_closed, is_inbound) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut network = Network::default();
        let (receiver, predecessor) = start_fenced_pair(&mut network);
        network.processes[receiver].is_partitioned = true;
        network.forwarded_address.take_if(|_| is_closed);
        let peer = network.start_process("", 5);
        let (sender, host) = if is_inbound {
            (peer, 2)
        } else {
            (predecessor, 5)
        };
        _ = network.send_to_host(sender, host);
        network.run_for(3 * SECOND);
        network.processes[receiver].is_partitioned = false;
        network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
        network.run_for(20 * SECOND);
        assert_eq!(
            network.send_to_host(sender, host),
            Ok(()),
            "the denial has outlasted the outage: is_closed is {is_closed}, is_inbound is {is_inbound}"
        );
    }
}

#[test]
fn closed_port_admits_an_earlier_peer_that_connects_much_later() {
    let mut network = Network::default();
    let earlier = network.start_process("", 5);
    let (receiver, _) = start_fenced_pair(&mut network);
    network.kill_process(receiver);
    network.forwarded_address = None;
    network.run_for(100 * SECOND);
    assert_eq!(network.send_to_host(earlier, 2), Ok(()));
}

/// Returns the outcome of a send `delay_ns` after an outage of the fenced address that has refused one.
fn send_after_fence_outage(delay_ns: Nanos) -> Result<(), FailureReason> {
    let mut network = Network::default();
    network.start_process("", 5);
    let (receiver, predecessor) = start_fenced_pair(&mut network);
    network.processes[receiver].is_partitioned = true;
    network.start_process("named", 6);
    network.start_process("", 7);
    let outcomes = [5, 6, 7].map(|host| network.send_to_host(predecessor, host));
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(FailureReason::Rejected)]);
    network.processes[receiver].is_partitioned = false;
    network.run_for(delay_ns);
    network.send_to_host(predecessor, 7)
}

#[test]
fn unanswered_fence_check_refuses_only_later_default_names_until_an_answer() {
    assert_eq!(send_after_fence_outage(400 * MILLISECOND), Ok(()));
}

/// See `journal/bug-fence-denial-outlasts-outage.md`.
#[test]
#[should_panic(expected = "the denial has outlasted the outage")]
fn send_at_the_end_of_an_outage_of_the_fenced_address_succeeds() {
    let outcome = send_after_fence_outage(0);
    assert_eq!(outcome, Ok(()), "the denial has outlasted the outage");
}

/// Cuts off a receiver that has superseded the process at host 2. `is_dialled` tells whether that
/// process had sent to the receiver's advertised address.
fn start_fence_at_silent_advertised_address(is_dialled: bool) -> Network {
    let mut network = Network::default();
    let receiver = start_translated_process(&mut network, 1);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    let predecessor = network.start_process("shard", 2);
    let (sender, host) = if is_dialled {
        (predecessor, PUBLIC_HOST)
    } else {
        (receiver, 2)
    };
    assert_eq!(network.send_to_host(sender, host), Ok(()));
    supersede_shard(&mut network, predecessor, PUBLIC_HOST);
    network.processes[receiver].is_partitioned = true;
    network
}

#[test]
fn unanswered_advertised_address_locks_out_only_peers_at_its_ip_address() {
    for (is_closed, timeout_ns) in [(false, 600 * MILLISECOND), (true, 100 * MILLISECOND)] {
        let mut network = start_fence_at_silent_advertised_address(false);
        network.forwarded_address.take_if(|_| is_closed);
        let [first, second, restarted] = [5, 6, 9].map(|host| network.start_process("", host));
        for unrelated in [first, second] {
            let outcome = network.send_message(unrelated, get_address(2).into(), timeout_ns);
            assert_eq!(outcome, Ok(()), "is_closed is {is_closed}");
        }
        network.processes[restarted].source_address = get_address(PUBLIC_HOST);
        assert!(network.send_to_host(restarted, 2).is_err());
    }
}

fn check_delay_by_silent_advertised_address(is_dialled: bool) {
    let mut network = start_fence_at_silent_advertised_address(is_dialled);
    let [unrelated, restarted] = [5, 9].map(|host| network.start_process("", host));
    network.processes[restarted].source_address = get_address(PUBLIC_HOST);
    let outcome = network.send_message(unrelated, get_address(2).into(), 10 * MILLISECOND);
    assert!(network.send_to_host(restarted, 2).is_err());
    assert_eq!(outcome, Ok(()), "the fence check has delayed the send");
}

/// See `journal/bug-fence-check-fails-unrelated-sends.md`.
#[test]
#[should_panic(expected = "the fence check has delayed the send")]
fn silent_advertised_address_delays_only_peers_at_its_ip_address() {
    check_delay_by_silent_advertised_address(true);
}

/// See `journal/bug-fence-check-fails-unrelated-sends.md`.
#[test]
#[should_panic(expected = "the fence check has delayed the send")]
fn silent_advertised_address_that_was_never_dialled_delays_no_peer_elsewhere() {
    check_delay_by_silent_advertised_address(false);
}

#[test]
fn receiver_that_advertises_another_address_after_a_restart_is_found_at_the_first() {
    for is_dialled in [false, true] {
        let mut network = Network::default();
        let receiver = start_translated_process(&mut network, 1);
        network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
        let predecessor = network.start_process("shard", 2);
        let (sender, host) = if is_dialled {
            (predecessor, PUBLIC_HOST)
        } else {
            (receiver, 2)
        };
        assert_eq!(network.send_to_host(sender, host), Ok(()));
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        network.kill_process(receiver);
        let restarted = network.start_process_with("", 9, |config| {
            config.advertised_address = Some(get_address(PUBLIC_HOST + 1))
        });
        network.forwarded_address = Some((get_address(PUBLIC_HOST), restarted));
        let outcome = network.send_to_host(restarted, 2);
        assert_eq!(
            outcome,
            Err(FailureReason::Rejected),
            "is_dialled is {is_dialled}"
        );
    }
}

#[test]
fn address_that_only_a_stranger_has_stated_locks_out_no_peer_elsewhere() {
    let mut network = Network::default();
    let predecessor = network.start_process("shard", 2);
    let stranger = network.start_process("stranger", PUBLIC_HOST);
    let receiver = network.start_process("", 1);
    for sender in [stranger, receiver] {
        assert_eq!(network.send_to_host(sender, 2), Ok(()));
    }
    supersede_shard(&mut network, predecessor, 1);
    // The redial of the stated address reaches the fenced receiver.
    network.kill_process(stranger);
    network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
    let outcome = network.send_message(predecessor, Destination::Name("stranger"), SECOND);
    assert_eq!(outcome, Err(FailureReason::Rejected));
    network.processes[receiver].is_partitioned = true;
    let unrelated = network.start_process("", 5);
    assert_eq!(network.send_to_host(unrelated, 2), Ok(()));
}

#[test]
fn drift_allowance_does_not_fence_a_peer_that_started_before_the_receiver() {
    for is_known in [false, true] {
        let mut network = Network::default();
        let [backend, receiver] = [5, 1].map(|host| start_translated_process(&mut network, host));
        network.forwarded_address = Some((get_address(PUBLIC_HOST), receiver));
        let predecessor = network.start_process("shard", 2);
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        match is_known {
            true => assert_eq!(network.send_to_host(backend, 2), Ok(())),
            false => network.run_for(100 * SECOND),
        }
        assert_eq!(network.send_to_host(receiver, 2), Ok(()));
        supersede_shard(&mut network, predecessor, PUBLIC_HOST);
        network.run_for(200 * SECOND);
        let now = network.now;
        network.processes[backend].engine.reconnect_all(now);
        assert_eq!(
            network.send_to_host(backend, 2),
            Ok(()),
            "is_known is {is_known}"
        );
    }
}

/// Lets a successor of `predecessor` reach `receiver_host`, and kills it.
fn supersede_shard(network: &mut Network, predecessor: usize, receiver_host: u8) {
    let successor = network.start_process_with("shard", 3, |config| config.fencing_token = Some(1));
    assert_eq!(network.send_to_host(successor, receiver_host), Ok(()));
    network.run_for(SECOND);
    assert!(network.is_superseded(predecessor));
    network.kill_process(successor);
}

#[test]
fn superseded_sender_stays_refused_after_its_receiver_reattaches() {
    let mut network = Network::default();
    let start_receiver = |network: &mut Network, attach_count| {
        network.start_process_with("", 1, |config| {
            config.incarnation = tframe_proto::derive_incarnation(7, attach_count);
            config.name = tframe_proto::format_default_name(config.address, config.incarnation);
            config.process_start_time = Some(0);
        })
    };
    let receiver = start_receiver(&mut network, 0);
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(predecessor, 1), Ok(()));
    supersede_shard(&mut network, predecessor, 1);
    network.kill_process(receiver);
    start_receiver(&mut network, 1);
    network.run_for(SECOND);
    assert_eq!(
        network.send_to_host(predecessor, 1),
        Err(FailureReason::Rejected)
    );
}

#[test]
fn superseded_sender_reaches_a_clone_that_ran_beside_its_receiver() {
    let mut network = Network::default();
    for public_host in [PUBLIC_HOST, PUBLIC_HOST + 1] {
        let clone = network.start_process("", 1);
        network.processes[clone].listener_address = Some(get_address(public_host));
    }
    let predecessor = network.start_process("shard", 2);
    assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST), Ok(()));
    supersede_shard(&mut network, predecessor, PUBLIC_HOST);
    network.run_for(100 * SECOND);
    assert_eq!(network.send_to_host(predecessor, PUBLIC_HOST + 1), Ok(()));
}

#[test]
fn flow_budget_evicts_a_named_client_only_if_it_can_be_dialled() {
    for is_dialable in [true, false] {
        let mut network = Network::default();
        let server =
            network.start_process_with("server", 1, |config| config.limits.flow_budget = 2);
        let client = network.start_process("client", 2);
        network.processes[client]
            .listener_address
            .take_if(|_| !is_dialable);
        assert_eq!(network.send_to_host(client, 1), Ok(()));
        for host in 3..7 {
            let other = network.start_process("", host);
            assert_eq!(network.send_to_host(other, 1), Ok(()));
        }
        network.run_for(SECOND);
        let peers = network.processes[client].engine.list_peers();
        assert_eq!(
            peers[0].path.is_none(),
            is_dialable,
            "is_dialable is {is_dialable}"
        );
        assert_eq!(
            network.send_message(server, Destination::Name("client"), SECOND),
            Ok(())
        );
    }
}

#[test]
fn keepalives_do_not_count_as_use_of_a_path() {
    let mut network = Network::default();
    let server = network.start_process_with("server", 1, |config| config.limits.flow_budget = 5);
    let clients = Vec::from_iter((2..8).map(|host| network.start_process("", host)));
    let (idle_clients, active_clients) = clients.split_at(3);
    for &client in idle_clients {
        network.processes[client].listener_address = None;
        assert_eq!(network.send_to_host(client, 1), Ok(()));
    }
    let eviction_counts = [(); 6].map(|()| {
        for &client in active_clients {
            assert_eq!(network.send_to_host(client, 1), Ok(()));
            network.run_for(SECOND);
        }
        network.processes[server]
            .engine
            .get_counters()
            .paths_evicted
    });
    assert!(eviction_counts[0] > 0);
    assert_eq!(eviction_counts[2], eviction_counts[5]);
}
