//! Handshakes that an outage, an eviction or an operator interrupts.

use tframe_proto::{Destination, FailureReason};

use crate::network::{BIND_FRAME, MICROSECOND, MILLISECOND, Network, SECOND, get_address};

#[test]
fn outage_before_the_first_bind_fails_no_message() {
    let mut network = Network::default();
    let sender = network.start_process("sender", 1);
    network.start_process("receiver", 2);
    network.processes[sender].delayed_frame = Some(BIND_FRAME);
    let destination = Destination::Address(get_address(2));
    let tag = (network.start_send(sender, destination, 60 * SECOND)).unwrap();
    network.run_for(10 * MILLISECOND);
    network.processes[sender].is_partitioned = true;
    network.run_for(30 * SECOND);
    network.processes[sender].is_partitioned = false;
    network.processes[sender].delayed_frame = None;
    assert_eq!(network.wait_for_outcome(sender, tag), Ok(()));
}

#[test]
fn known_peer_is_not_evicted_between_its_hello_and_its_bind() {
    let mut network = Network::default();
    let server = network.start_process_with("server", 1, |config| config.limits.max_peers = 1);
    let [client, newcomer] = [2, 3].map(|host| network.start_process("", host));
    assert_eq!(network.send_to_host(client, 1), Ok(()));
    network.run_for(SECOND);
    network.processes[client].delayed_frame = Some(BIND_FRAME);
    let now = network.now;
    network.processes[server].engine.reconnect_all(now);
    network.run_for(20 * MILLISECOND);
    let destination = Destination::Address(get_address(1));
    let tag = network.start_send(client, destination, SECOND).unwrap();
    network.start_send(newcomer, destination, SECOND).unwrap();
    network.run_for(20 * MILLISECOND);
    network.processes[client].delayed_frame = None;
    assert_eq!(network.wait_for_outcome(client, tag), Ok(()));
}

#[test]
fn refused_process_does_not_keep_its_name_in_a_full_peer_table() {
    let mut network = Network::default();
    let endpoint = network.start_process_with("endpoint", 1, |config| config.limits.max_peers = 1);
    let [stale, successor] = [2, 3].map(|host| network.start_process("shard", host));
    let newcomer = network.start_process("newcomer", 4);
    assert_eq!(network.send_to_host(endpoint, 3), Ok(()));
    assert_eq!(
        network.send_to_host(endpoint, 2),
        Err(FailureReason::Rejected)
    );
    network.processes[stale].is_partitioned = true;
    network.kill_process(successor);
    network.run_for(SECOND);
    let destination = Destination::Address(get_address(2));
    (network.start_send(endpoint, destination, 30 * SECOND)).unwrap();
    network.run_for(SECOND);
    assert_eq!(network.send_to_host(newcomer, 1), Ok(()));
}

#[test]
fn two_reconnect_commands_fail_no_fail_fast_message() {
    for command_order in [[0, 0], [0, 1], [1, 0], [1, 1]] {
        let mut network = Network::default();
        let sender = network.start_process("sender", 1);
        network.start_process("receiver", 2);
        network.processes[sender].engine.set_fail_fast(true);
        assert_eq!(network.send_to_host(sender, 2), Ok(()));
        for gap_us in (100..8000).step_by(100) {
            let mut tags = Vec::new();
            for (index, delay_ns) in command_order
                .into_iter()
                .zip([SECOND, gap_us * MICROSECOND])
            {
                network.run_for(delay_ns);
                let now = network.now;
                network.processes[index].engine.reconnect_all(now);
                let destination = Destination::Address(get_address(2));
                tags.push(network.start_send(sender, destination, SECOND).unwrap());
            }
            for tag in tags {
                let outcome = network.wait_for_outcome(sender, tag);
                assert_eq!(outcome, Ok(()), "{command_order:?}, {gap_us} µs apart");
            }
        }
    }
}
