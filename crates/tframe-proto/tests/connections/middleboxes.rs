//! Proxies and firewalls that do not pass framing.

use tframe_proto::PathKind;

use crate::framed_network::{FramedNetwork, PROXY_HOST};
use crate::network::{MICROSECOND, MILLISECOND, SECOND, get_address};

const RTT_NS: u64 = 100 * MICROSECOND;

#[test]
fn first_messages_pass_a_round_robin_proxy() {
    for advertised_address in [None, Some(get_address(PROXY_HOST))] {
        let mut network = FramedNetwork::new(RTT_NS);
        let client = network.start_process("", 1, |_| {});
        for host in 2..5 {
            let backend = network.start_process(&format!("backend{host}"), host, |config| {
                config.advertised_address = advertised_address;
            });
            network.proxy_backends.push(backend);
        }
        let expected = Vec::from_iter((0..100).map(|_| {
            let tag = network.start_send(client, PROXY_HOST, b"data", 5 * SECOND);
            network.run_for(10 * MILLISECOND);
            (tag, Ok(()))
        }));
        network.run_for(SECOND);
        let mut outcomes = network.take_outcomes(client);
        outcomes.sort_by_key(|(tag, _)| *tag);
        assert_eq!(
            outcomes, expected,
            "advertised_address = {advertised_address:?}"
        );
    }
}

/// Ends the block of `unblocked_count` of a client's 40 peers, and returns how many are framed 30 s later.
fn count_framed_peers_after_block(unblocked_count: usize) -> usize {
    let (mut network, hosts) = (FramedNetwork::new(RTT_NS), 2..42);
    let client = network.start_process("", 1, |_| {});
    for host in hosts.clone() {
        let server = network.start_process("", host, |_| {});
        network.processes[server].is_framing_blocked = true;
    }
    let run_traffic = |network: &mut FramedNetwork, duration_s| {
        for _ in 0..duration_s {
            for host in hosts.clone() {
                network.start_send(client, host, b"data", 5 * SECOND);
            }
            network.run_for(SECOND);
        }
        let outcomes = network.take_outcomes(client);
        assert!(outcomes.iter().all(|(_, outcome)| outcome.is_ok()));
        let peers = network.processes[client].engine.list_peers();
        (peers.iter())
            .filter(|peer| peer.path == Some(PathKind::Framed))
            .count()
    };
    assert_eq!(run_traffic(&mut network, 3), 0);
    for server in &mut network.processes[1..=unblocked_count] {
        server.is_framing_blocked = false;
    }
    run_traffic(&mut network, 30)
}

#[test]
#[should_panic(expected = "journal/bugs/blocked-peers-delay-return-of-framing.md")]
fn framing_resumes_beside_peers_that_stay_blocked() {
    assert_eq!(count_framed_peers_after_block(40), 40);
    assert_eq!(
        count_framed_peers_after_block(8),
        8,
        "see journal/bugs/blocked-peers-delay-return-of-framing.md"
    );
}
