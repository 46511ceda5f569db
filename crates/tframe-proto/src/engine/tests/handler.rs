//! Delivery to a [`Handler`].

use super::*;
use crate::{Handler, LEASE_NS, MILLISECOND, MessageKind, MessageView};

/// Echoes requests and records everything else.
#[derive(Default)]
struct Recorder {
    request_count: usize,
    replies: Vec<(u64, Vec<u8>)>,
    confirmed_count: usize,
}

impl Handler for Recorder {
    fn handle_message(&mut self, mut message: MessageView<'_>) {
        if let MessageKind::Reply { tag } = message.kind {
            assert_eq!(message.get_sender().name, "side1");
            self.replies.push((tag, message.data.to_vec()));
        } else {
            self.request_count += 1;
            message
                .reply(message.get_payload(), SendOptions::default())
                .unwrap();
        }
    }

    fn handle_event(&mut self, event: Event) {
        assert!(matches!(event, Event::Confirmed { .. }), "{event:?}");
        self.confirmed_count += 1;
    }
}

fn create_connected_pair() -> Pair {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 1);
    pair.run(20 * MILLISECOND);
    pair
}

fn start_call(pair: &mut Pair, tag: u64, payload: &[u8]) {
    let options = SendOptions {
        tag,
        ..SendOptions::default()
    };
    pair.engines[0]
        .call(pair.now, get_address(1).into(), payload.into(), options)
        .unwrap();
}

fn transmit_packets(pair: &mut Pair, side: usize) -> Vec<Vec<u8>> {
    let mut packets = Packets::default();
    pair.engines[side].handle_timers(pair.now);
    pair.engines[side].transmit(pair.now, &mut packets);
    packets.0
}

#[test]
fn calls_complete_once_despite_loss_duplication_and_reordering() {
    let mut pair = create_connected_pair();
    let mut recorders: [Recorder; 2] = Default::default();
    let mut random = fastrand::Rng::with_seed(1);
    let mut expected = Vec::new();
    for step in 0..20_000 {
        if step < 2000 {
            let length = if step % 50 == 0 {
                30_000
            } else {
                random.usize(..1000)
            };
            let payload = create_payload(step, length);
            start_call(&mut pair, step, &payload);
            expected.push((step, payload));
        }
        let (side, now) = (random.usize(..2), pair.now);
        let sent = transmit_packets(&mut pair, 1 - side);
        let mut arrived = Vec::new();
        for packet in &sent {
            let copy_count = match random.u8(..20) {
                0 => 0,
                1 => 2,
                _ => 1,
            };
            arrived.extend(std::iter::repeat_n(
                (&packet[..], true, u64::MAX),
                copy_count,
            ));
        }
        random.shuffle(&mut arrived);
        let (engine, recorder) = (&mut pair.engines[side], &mut recorders[side]);
        engine.handle_packets(now, arrived.into_iter(), Some(&mut *recorder), || now);
        while engine.dispatch_event(now, recorder) {}
        pair.now += 50 * MICROSECOND;
    }
    let [mut client, server] = recorders;
    client.replies.sort();
    assert!(client.replies == expected);
    assert_eq!((server.request_count, server.confirmed_count), (2000, 2000));
    for status in pair.engines.iter().map(Engine::get_status) {
        assert_eq!(
            (status.queued_short_messages, status.queued_long_bytes),
            (0, 0)
        );
    }
}

#[test]
fn request_is_lent_only_with_a_valid_lease_and_an_empty_queue() {
    for (pause_ns, has_queued_event, expected_count) in
        [(0, false, 1), (LEASE_NS, false, 0), (0, true, 0)]
    {
        let mut pair = create_connected_pair();
        let now = pair.now;
        if has_queued_event {
            pair.send_to(1, 1, 1);
            for packet in transmit_packets(&mut pair, 0) {
                pair.engines[1].handle_packet(now, &packet, true);
            }
        }
        start_call(&mut pair, 2, b"request");
        let packets = transmit_packets(&mut pair, 0);
        let mut recorder = Recorder::default();
        let packets = packets.iter().map(|packet| (&packet[..], true, u64::MAX));
        pair.engines[1].handle_packets(now, packets, Some(&mut recorder), || now + pause_ns);
        assert_eq!(recorder.request_count, expected_count);
        assert_eq!(pair.engines[1].has_events(), expected_count == 0);
    }
}

#[test]
fn short_request_behind_a_long_one_is_lent() {
    let mut pair = create_connected_pair();
    let (now, mut packets) = (pair.now, Vec::new());
    for (tag, length) in [(1, 3000), (2, 10)] {
        start_call(&mut pair, tag, &vec![0; length]);
        packets.extend(transmit_packets(&mut pair, 0));
    }
    let mut recorder = Recorder::default();
    let packets = packets.iter().map(|packet| (&packet[..], true, u64::MAX));
    pair.engines[1].handle_packets(now, packets, Some(&mut recorder), || now);
    assert_eq!(recorder.request_count, 2);
    assert!(!pair.engines[1].has_events());
}

/// See `journal/bugs/long-message-with-short-timeout-is-refused.md`.
#[test]
fn long_request_with_a_short_timeout_is_dispatched_despite_a_coarse_clock() {
    let mut pair = create_connected_pair();
    let options = SendOptions {
        timeout_ns: 10 * MILLISECOND,
        ..SendOptions::default()
    };
    let (now, payload) = (pair.now, [0; 3000]);
    (pair.engines[0].call(now, get_address(1).into(), payload[..].into(), options)).unwrap();
    let (packets, mut recorder) = (transmit_packets(&mut pair, 0), Recorder::default());
    let packets = packets.iter().map(|packet| (&packet[..], true, u64::MAX));
    pair.engines[1].handle_packets(now, packets, Some(&mut recorder), || now + 20 * MILLISECOND);
    assert_eq!(recorder.request_count, 1);
}

#[test]
fn receipts_of_replies_keep_up_when_request_records_are_full() {
    let mut pair = create_connected_pair();
    let mut recorders: [Recorder; 2] = Default::default();
    // The clock does not advance, so no receipt is sent for its deadline.
    let now = pair.now;
    for _ in 0..200 {
        (0..128).for_each(|tag| start_call(&mut pair, tag, &[0; 4]));
        for side in [1, 0] {
            let packets = transmit_packets(&mut pair, 1 - side);
            let packets = packets.iter().map(|packet| (&packet[..], true, u64::MAX));
            pair.engines[side].handle_packets(now, packets, Some(&mut recorders[side]), || now);
        }
        assert!(pair.engines[1].get_status().queued_short_messages < 1024);
    }
    assert_eq!(recorders[0].replies.len(), 200 * 128);
}

/// Another engine has reported the supersession, and this one has not yet read that hand-off.
#[test]
fn superseded_endpoint_delivers_nothing_that_arrives_later() {
    for (length, receiver) in [(10, 1), (10, 0), (3000, 1), (3000, 0)] {
        let mut pair = create_connected_pair();
        let mut recorders: [Recorder; 2] = Default::default();
        start_call(&mut pair, 1, &vec![0; length]);
        for side in [1, 0] {
            if side == receiver {
                pair.engines[side].group.mark_superseded();
            }
            let (now, packets) = (pair.now, transmit_packets(&mut pair, 1 - side));
            let packets = packets.iter().map(|packet| (&packet[..], true, u64::MAX));
            let (engine, recorder) = (&mut pair.engines[side], &mut recorders[side]);
            engine.handle_packets(now, packets, Some(&mut *recorder), || now);
            while engine.dispatch_event(now, recorder) {}
        }
        assert_eq!(
            (recorders[1].request_count, recorders[0].replies.len()),
            (1 - receiver, 0),
            "length = {length}, receiver = {receiver}"
        );
    }
}

/// Makes a call every 100 µs for 40 ms to a server that reads each packet after 2 ms. Returns the caller's packets
/// in the second half.
fn count_packets_to_slow_server(has_input_backlog: bool) -> usize {
    let mut pair = create_connected_pair();
    let mut recorders: [Recorder; 2] = Default::default();
    let (mut ring, mut packet_count) = (std::collections::VecDeque::new(), 0);
    for step in 0..500 {
        let now = pair.now;
        if step < 400 {
            start_call(&mut pair, step, &[0; 10]);
        }
        for packet in transmit_packets(&mut pair, 0) {
            ring.push_back((now + 2 * MILLISECOND, packet));
            packet_count += usize::from((200..400).contains(&step));
        }
        while let Some((_, packet)) = ring.pop_front_if(|entry| entry.0 <= now) {
            let packets = std::iter::once((&packet[..], true, u64::MAX));
            pair.engines[1].handle_packets(now, packets, Some(&mut recorders[1]), || now);
        }
        pair.engines[1].set_input_backlog(now, has_input_backlog);
        let packets = transmit_packets(&mut pair, 1);
        let packets = packets.iter().map(|packet| (&packet[..], true, u64::MAX));
        pair.engines[0].handle_packets(now, packets, Some(&mut recorders[0]), || now);
        pair.now += 100 * MICROSECOND;
    }
    assert_eq!(recorders[0].replies.len(), 400);
    packet_count
}

#[test]
fn caller_coalesces_requests_only_for_a_server_that_reports_a_backlog() {
    let counts = [false, true].map(count_packets_to_slow_server);
    assert!(counts[0] >= 200 && counts[1] <= 25, "{counts:?}");
}
