//! Messages that follow a full-size `Bind` on a flow that has not been verified.

use super::*;
use crate::wire::packet::{PSH, Segment};
use crate::{MILLISECOND, PathKind, SECOND};

const WINDOW_OFFSET: usize = 34;
const FLAGS_OFFSET: usize = 33;

fn get_sender(packet: &[u8]) -> usize {
    const LAST_SOURCE_BYTE_OFFSET: usize = 15;
    usize::from(packet[LAST_SOURCE_BYTE_OFFSET] - 1)
}

/// Sends a short and a long first message through `forward`, and returns the pair after `duration`.
fn run_first_messages(duration: Nanos, mut forward: impl FnMut(&mut Vec<u8>) -> bool) -> Pair {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 100);
    pair.send_to(1, 1, 50_000);
    pair.run_with(duration, |mut packet| {
        Vec::from_iter(forward(&mut packet).then_some(packet))
    });
    let (mut tags, mut payloads) = (pair.list_confirmed_tags(), pair.list_payloads(1));
    tags.sort();
    payloads.sort_by_key(|payload| payload.len());
    assert_eq!(tags, [0, 1]);
    assert_eq!(
        payloads,
        [create_payload(0, 100), create_payload(1, 50_000)]
    );
    pair
}

#[test]
fn first_message_needs_no_framed_packet_of_the_responder() {
    let (mut pair, mut lengths) = (Pair::new(), Vec::new());
    pair.send_to(1, 0, 100);
    pair.run_with(100 * MICROSECOND, |packet| {
        lengths.push((get_sender(&packet), packet.len()));
        drop_packets_of(1)(packet)
    });
    assert_eq!(pair.list_payloads(1), [create_payload(0, 100)]);
    assert_eq!((lengths[0], lengths[2]), ((0, 1500), (1, 1500)));
}

#[test]
fn loss_of_any_early_packet_costs_no_second_dial() {
    for lost_index in 0..8 {
        let mut indices = 0..;
        let pair = run_first_messages(SECOND, |_| indices.next() != Some(lost_index));
        assert_eq!(pair.engines[0].get_counters().syns_sent, 1);
    }
}

#[test]
fn block_of_either_direction_causes_a_fallback_after_two_attempts() {
    for blocked_side in 0..2 {
        let pair = run_first_messages(300 * MILLISECOND, |packet| {
            get_sender(packet) != blocked_side
        });
        assert_eq!(pair.engines[0].list_peers()[0].path, Some(PathKind::Tcp));
    }
}

#[test]
fn size_limit_in_either_direction_lowers_the_segment_size() {
    for limited_side in 0..2 {
        let mut pair = Pair::new();
        for engine in &mut pair.engines {
            std::sync::Arc::make_mut(&mut engine.config).max_burst_bytes = 1500;
        }
        pair.send_to(1, 0, 100);
        pair.run_with(200 * MILLISECOND, |packet| {
            let passes = get_sender(&packet) != limited_side || packet.len() < 1300;
            Vec::from_iter(passes.then_some(packet))
        });
        assert_eq!(pair.list_confirmed_tags(), [0]);
        assert_eq!(pair.list_payloads(1).len(), 1);
        let subflow = pair.engines[0].data.subflows.iter().next().unwrap();
        let path = subflow.session.get_path().unwrap();
        assert_eq!(path.get_segment_size(), 1188, "side {limited_side}");
    }
}

/// Returns the segments of at most 500 bytes into which a middlebox splits `packet`.
fn split_packet(packet: &[u8]) -> Vec<Vec<u8>> {
    const MAX_PAYLOAD_BYTES: usize = 500;
    let segment = Segment::parse(packet, true).unwrap();
    let headers = &packet[..packet.len() - segment.payload.len()];
    let chunks = segment.payload.chunks(MAX_PAYLOAD_BYTES).enumerate();
    Vec::from_iter(chunks.map(|(index, chunk)| {
        let mut piece = [headers, chunk].concat();
        let offset = (index * MAX_PAYLOAD_BYTES) as u32;
        let (length, sequence) = (piece.len() as u16, segment.header.sequence);
        piece[2..4].copy_from_slice(&length.to_be_bytes());
        piece[24..28].copy_from_slice(&sequence.wrapping_add(offset).to_be_bytes());
        piece
    }))
}

/// See `journal/bugs/gro-hides-resegmentation.md`.
#[test]
fn resegmentation_that_every_handshake_misses_causes_a_fallback_without_a_stall() {
    for sender in 0..2 {
        let mut pair = Pair::new();
        pair.send_to(1, 0, 100);
        pair.run(200 * MILLISECOND);
        let (destination, data) = (Destination::Name(["side1", "side0"][sender]), [7; 1000]);
        let engine = &mut pair.engines[sender];
        (engine.send(
            pair.now,
            destination,
            data[..].into(),
            SendOptions::default(),
        ))
        .unwrap();
        // GRO merges the pieces of each full-size record again.
        pair.run_with(100 * MILLISECOND, |packet| match packet.len() {
            1000..1500 => split_packet(&packet),
            _ => vec![packet],
        });
        let payloads = pair.list_payloads(1 - sender);
        assert_eq!(payloads.last(), Some(&&data[..]), "sender = {sender}");
    }
}

#[test]
fn rewritten_window_keeps_the_flow_and_a_proxy_ends_it() {
    for (is_proxy, expected_path) in [(false, PathKind::Framed), (true, PathKind::Tcp)] {
        let pair = run_first_messages(300 * MILLISECOND, |packet| {
            packet[WINDOW_OFFSET] = 0x40;
            if is_proxy && Segment::parse(packet, true).unwrap().payload.is_empty() {
                packet[FLAGS_OFFSET] &= !PSH;
            }
            true
        });
        let engine = &pair.engines[0];
        assert_eq!(engine.list_peers()[0].path, Some(expected_path));
        assert_eq!(engine.get_counters().syns_sent > 1, is_proxy);
    }
}

/// A proxy could lead the next dial to another backend, which cannot take a message that has been sent.
#[test]
fn no_message_precedes_the_verification_at_an_address_that_the_responder_does_not_state() {
    let mut pair = Pair::new();
    let config = Config {
        address: SocketAddr::new(get_address(1).ip(), 7001),
        ..Config::clone(&pair.engines[1].config)
    };
    pair.engines[1] = Engine::create_group(config, 0).remove(0);
    pair.send_to(1, 0, 100);
    let mut packet_count = 0;
    pair.run_with(50 * MILLISECOND, |_| {
        packet_count += 1;
        Vec::new()
    });
    assert!(packet_count > 0);
    assert_eq!(pair.engines[0].get_counters().paths_opened, 0);
}
