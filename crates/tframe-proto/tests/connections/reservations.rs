//! Receive memory that is reserved for the long message of a paused sender.

use tframe_proto::{Destination, Event, SendOptions};

use crate::network::{MICROSECOND, Network, SECOND, get_address};

const MAX_MESSAGE_BYTES: usize = 4 << 20;
const PAUSED_BYTES: usize = 1_500_000;
const RECEIVER_HOST: u8 = 2;
const LONG_SEND: SendOptions = SendOptions {
    tag: u64::MAX,
    timeout_ns: 60 * SECOND,
};

fn start_long_send(network: &mut Network, sender: usize, length: usize) {
    let (destination, data) = (
        Destination::Address(get_address(RECEIVER_HOST)),
        vec![0; length],
    );
    (network.processes[sender].engine)
        .send(network.now, destination, data[..].into(), LONG_SEND)
        .unwrap();
}

/// Returns the sender and the receiver, whose limit has room for one message of the largest size.
fn pause_during_long_message(network: &mut Network) -> (usize, usize) {
    let sender = network.start_process("sender", 1);
    let receiver = network.start_process_with("receiver", RECEIVER_HOST, |config| {
        config.limits.max_message_bytes = MAX_MESSAGE_BYTES;
        config.limits.receive_long_bytes = MAX_MESSAGE_BYTES;
    });
    start_long_send(network, sender, PAUSED_BYTES);
    while network.processes[receiver].engine.get_receive_usage().1 < PAUSED_BYTES {
        network.run_for(MICROSECOND);
    }
    network.processes[sender].is_running = false;
    (sender, receiver)
}

#[test]
fn paused_sender_keeps_memory_for_which_no_peer_waits() {
    let mut network = Network::default();
    let (sender, receiver) = pause_during_long_message(&mut network);
    network.run_for(3 * SECOND);
    let usage = network.processes[receiver].engine.get_receive_usage();
    assert_eq!(usage, (0, PAUSED_BYTES));
    network.processes[sender].is_running = true;
    assert_eq!(network.wait_for_outcome(sender, LONG_SEND.tag), Ok(()));
}

#[test]
fn paused_sender_loses_memory_that_the_largest_message_needs() {
    let mut network = Network::default();
    let other = network.start_process("other", 3);
    pause_during_long_message(&mut network);
    let start = network.now;
    start_long_send(&mut network, other, MAX_MESSAGE_BYTES);
    assert_eq!(network.wait_for_outcome(other, LONG_SEND.tag), Ok(()));
    let wait_ns = network.now - start;
    assert!((SECOND / 2..2 * SECOND).contains(&wait_ns), "{wait_ns} ns");
}

#[test]
fn paused_sender_loses_memory_to_a_peer_that_also_sends_smaller_messages() {
    let mut network = Network::default();
    let other = network.start_process("other", 3);
    pause_during_long_message(&mut network);
    start_long_send(&mut network, other, MAX_MESSAGE_BYTES);
    let (destination, data) = (
        Destination::Address(get_address(RECEIVER_HOST)),
        vec![0; 300_000],
    );
    for _ in 0..40 {
        let (now, engine) = (network.now, &mut network.processes[other].engine);
        (engine.send(now, destination, data[..].into(), SendOptions::default())).unwrap();
        network.run_for(SECOND / 20);
    }
    let is_confirmed =
        |event: &Event| matches!(event, Event::Confirmed { tag, .. } if *tag == LONG_SEND.tag);
    assert!(network.processes[other].events.iter().any(is_confirmed));
}
