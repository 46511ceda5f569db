//! Sealed paths, with a party on the network that reads, changes and replays packets.

use std::sync::Arc;

use fastrand::Rng;

use super::credentials::FakeAuthenticator;
use super::{Pair, create_payload, get_address};
use crate::path::{Flow, Path};
use crate::wire::frame::{Frame, Role};
use crate::wire::packet::Segment;
use crate::wire::record::{self, AckPolicy};
use crate::wire::tag;
use crate::{Config, Engine, Event, MICROSECOND, MILLISECOND, PathKind, SECOND, TcpParameters};

pub(super) const SEQUENCE_OFFSET: usize = 24;
pub(super) const WINDOW_OFFSET: usize = 34;
/// IPv4 and TCP without options.
pub(super) const HEADER_BYTES: usize = 40;
const SEGMENT_BYTES: usize = 1456;

/// Returns sealed engines whose keys protect `1 << generation_bits` bytes each.
pub(super) fn create_sealed_pair(generation_bits: u32, configure: impl Fn(&mut Config)) -> Pair {
    let mut pair = Pair::new();
    for engine in &mut pair.engines {
        let mut config = Config::clone(&engine.config);
        let random = Rng::with_seed(config.seed).into();
        config.authenticator = Some(Arc::new(FakeAuthenticator {
            generation_bits,
            random,
        }));
        configure(&mut config);
        *engine = Engine::create_group(config, 0).remove(0);
    }
    pair
}

/// Returns a pair with an idle sealed flow, on which each packet is one segment.
pub(super) fn create_connected_pair() -> Pair {
    let mut pair = create_sealed_pair(32, |config| config.max_burst_bytes = 0);
    pair.send_to(1, u64::MAX, 0);
    pair.run(20 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [u64::MAX]);
    pair.events = Default::default();
    pair
}

pub(super) fn get_path(engine: &Engine) -> &Path {
    let mut subflows = engine.data.subflows.iter();
    subflows
        .find_map(|subflow| subflow.session.get_path())
        .unwrap()
}

pub(super) fn get_flow(engine: &Engine) -> &Flow {
    get_path(engine).get_flow().unwrap()
}

fn count_rejections(engine: &Engine) -> u64 {
    let counters = engine.get_counters();
    counters.dropped_bad_record + counters.dropped_bad_tag
}

pub(super) fn is_payload_of_side_0(packet: &[u8]) -> bool {
    let segment = Segment::parse(packet, true).unwrap();
    segment.get_source() == get_address(0).ip() && !segment.payload.is_empty()
}

fn is_tagged(packet: &[u8]) -> bool {
    let segment = Segment::parse(packet, true).unwrap();
    !segment.payload.is_empty() && tag::get_slot(segment.header.window) != 0
}

/// Runs for `duration`, and returns the selected packets instead of delivering them.
pub(super) fn intercept_packets(
    pair: &mut Pair,
    duration: u64,
    is_selected: impl Fn(&[u8]) -> bool,
) -> Vec<Vec<u8>> {
    let mut packets = Vec::new();
    pair.run_with(duration, |packet| {
        if !is_selected(&packet) {
            return vec![packet];
        }
        packets.push(packet);
        Vec::new()
    });
    packets
}

/// Returns the headers of `packet` with another payload.
pub(super) fn replace_payload(packet: &[u8], payload: &[u8]) -> Vec<u8> {
    let mut packet = [&packet[..HEADER_BYTES], payload].concat();
    let length = packet.len() as u16;
    packet[2..4].copy_from_slice(&length.to_be_bytes());
    packet
}

pub(super) fn add_to_field(packet: &mut [u8], offset: usize, addend: u32) {
    let field = packet[offset..].first_chunk_mut().unwrap();
    *field = u32::from_be_bytes(*field)
        .wrapping_add(addend)
        .to_be_bytes();
}

/// Requires that `engine` counts `packet` as bad, and acknowledges none of it.
fn assert_rejected(engine: &mut Engine, now: u64, packet: &[u8]) {
    let read_state = |engine: &Engine| {
        let position = get_flow(engine).get_received_position();
        (count_rejections(engine), position)
    };
    let (rejection_count, position) = read_state(engine);
    engine.handle_packet(now, packet, true);
    assert_eq!(read_state(engine), (rejection_count + 1, position));
}

/// A name, and the settings that select one way in which a message travels.
type Carrier = (&'static str, fn(&mut Config));

const CARRIERS: [Carrier; 6] = [
    ("tagged segments", |_| {}),
    ("single segments", |config| config.max_burst_bytes = 0),
    ("small segments", |config| config.mtu = 576),
    ("jumbo segments", |config| config.mtu = 9000),
    ("chunks", |config| config.tags = false),
    ("fallback", |config| config.dial_ports.clear()),
];

#[test]
fn messages_at_every_size_boundary_arrive_once_in_segments_of_the_mtu() {
    let lengths = (0..3).chain(460..530).chain(1380..1470);
    let lengths = Vec::from_iter(lengths.chain([17_328, 17_329, 1444 << 10, 4 << 20]));
    for (name, configure) in CARRIERS {
        let mut pair = create_sealed_pair(14, configure);
        for &length in &lengths {
            pair.send_to(1, length as u64, length);
        }
        let config = pair.engines[0].config.clone();
        pair.run_with(SECOND, |packet| {
            assert!(
                packet.len() <= config.mtu.max(config.max_burst_bytes),
                "{name}"
            );
            let mut payload = Segment::parse(&packet, true).unwrap().payload;
            while let Some(length) = record::read_length(payload).filter(|_| !is_tagged(&packet)) {
                assert!(HEADER_BYTES + length <= config.mtu, "{name}");
                payload = &payload[length..];
            }
            vec![packet]
        });
        let mut payloads = pair.list_payloads(1);
        payloads.sort_by_key(|payload| payload.len());
        let expected = (lengths.iter()).map(|&length| create_payload(length as u64, length));
        assert!(payloads == Vec::from_iter(expected), "{name}");
        assert_eq!(pair.list_confirmed_tags().len(), lengths.len(), "{name}");
        let path = get_path(&pair.engines[1]);
        assert_eq!(path.get_kind() == PathKind::Tcp, name == "fallback");
        assert_eq!(
            pair.engines.each_ref().map(count_rejections),
            [0; 2],
            "{name}"
        );
    }
}

#[test]
fn payloads_are_visible_only_without_sealing() {
    const MARKER: &[u8] = b"marker";
    for ((name, configure), is_sealed) in CARRIERS.iter().flat_map(|c| [(c, false), (c, true)]) {
        for repetition_count in [2, 1000, 100_000] {
            let mut pair = create_sealed_pair(32, |config| {
                configure(config);
                config.authenticator.take_if(|_| !is_sealed);
            });
            let (payload, mut capture) = (MARKER.repeat(repetition_count), Vec::new());
            let destination = get_address(1).into();
            pair.engines[0]
                .send(
                    pair.now,
                    destination,
                    payload[..].into(),
                    Default::default(),
                )
                .unwrap();
            pair.stream_capture = Some(Vec::new());
            pair.run_with(20 * MILLISECOND, |packet| {
                capture.extend_from_slice(&packet);
                vec![packet]
            });
            capture.extend(
                pair.stream_capture
                    .iter()
                    .flatten()
                    .flat_map(|write| &write.1),
            );
            assert!(pair.list_payloads(1) == [payload], "{name}");
            let is_visible = capture.windows(MARKER.len()).any(|bytes| bytes == MARKER);
            assert_eq!(is_visible, !is_sealed, "{name}");
        }
    }
}

#[test]
fn retransmissions_are_identical_and_keys_update_under_loss_and_reordering() {
    for generation_bits in [11, 24] {
        let mut pair = create_sealed_pair(generation_bits, |_| {});
        let (mut random, mut delayed) = (Rng::with_seed(1), [None, None]);
        let mut first_copies = std::collections::HashMap::new();
        let lengths = Vec::from_iter((0..200).map(|tag| [900, 9000, 700_000][tag % 3]));
        for (tag, &length) in (0..).zip(&lengths) {
            pair.send_to(1, tag, length);
        }
        pair.run_with(4 * SECOND, |packet| {
            if !is_payload_of_side_0(&packet) {
                return vec![packet];
            }
            let segment = Segment::parse(&packet, true).unwrap();
            let unit_length = match is_tagged(&packet) {
                true => SEGMENT_BYTES,
                false => record::read_length(segment.payload).unwrap(),
            };
            let mut arrivals = Vec::new();
            for (index, unit) in segment.payload.chunks(unit_length).enumerate() {
                let mut single = replace_payload(&packet, unit);
                add_to_field(&mut single, SEQUENCE_OFFSET, (index * unit_length) as u32);
                let sequence = Segment::parse(&single, true).unwrap().header.sequence;
                let hash = tframe_xxh3::hash_bytes(unit);
                assert_eq!(*first_copies.entry(sequence).or_insert(hash), hash);
                match random.usize(..50) {
                    index @ 0..2 => arrivals.extend(delayed[index].replace(single)),
                    2 => {}
                    _ => arrivals.push(single),
                }
            }
            arrivals
        });
        let mut expected = Vec::from_iter(
            (0..)
                .zip(lengths)
                .map(|(tag, length)| create_payload(tag, length)),
        );
        let mut payloads = pair.list_payloads(1);
        expected.sort();
        payloads.sort();
        assert!(payloads == expected);
        let counters = pair.engines[0].get_counters();
        assert!(counters.bytes_sent > 2 << 24 && counters.bytes_retransmitted > 0);
        assert_eq!(
            (counters.paths_opened, count_rejections(&pair.engines[1])),
            (1, 0)
        );
    }
}

#[test]
fn one_flow_passes_two_key_updates_at_the_real_interval() {
    let mut pair = create_sealed_pair(32, |config| config.mtu = 9000);
    let payload = bytes::Bytes::from(create_payload(0, 4 << 20));
    for _ in 0..(1 << 33) / payload.len() {
        let destination = get_address(1).into();
        pair.engines[0]
            .send(pair.now, destination, (&payload).into(), Default::default())
            .unwrap();
        while pair.list_confirmed_tags().is_empty() {
            assert!(
                !pair.events[0]
                    .iter()
                    .any(|event| matches!(event, Event::Failed { .. }))
            );
            pair.run(MILLISECOND);
        }
        assert!(pair.list_payloads(1) == [&payload[..]]);
        pair.events = Default::default();
    }
    assert!(get_flow(&pair.engines[1]).get_received_position() > 1 << 33);
    assert_eq!(count_rejections(&pair.engines[1]), 0);
}

#[test]
fn changed_records_and_segments_are_not_acknowledged_and_the_flow_repairs_them() {
    for (length, is_selected) in [
        (300, is_payload_of_side_0 as fn(&[u8]) -> bool),
        (100_000, is_tagged),
    ] {
        let mut pair = create_connected_pair();
        pair.send_to(1, 1, length);
        pair.send_to(1, 2, 1300);
        let packets = intercept_packets(&mut pair, 100 * MICROSECOND, is_selected);
        let (packet, payload) = (&packets[0], &packets[0][HEADER_BYTES..]);
        let mut forgeries = vec![replace_payload(packet, &packets[1][HEADER_BYTES..])];
        forgeries.extend((1..payload.len()).map(|end| replace_payload(packet, &payload[..end])));
        let mut changed_bits = Vec::from_iter(8 * HEADER_BYTES..8 * packet.len());
        if is_tagged(packet) {
            changed_bits.extend(8 * WINDOW_OFFSET..8 * (WINDOW_OFFSET + 2));
        }
        for bit in changed_bits {
            forgeries.push(packet.clone());
            forgeries.last_mut().unwrap()[bit / 8] ^= 1 << (bit % 8);
        }
        for distance in [1, SEGMENT_BYTES as u32] {
            forgeries.push(packet.clone());
            add_to_field(forgeries.last_mut().unwrap(), SEQUENCE_OFFSET, distance);
        }
        for forgery in forgeries {
            assert_rejected(&mut pair.engines[1], pair.now, &forgery);
        }
        pair.run(100 * MILLISECOND);
        let mut payloads = pair.list_payloads(1);
        payloads.sort_by_key(|payload| payload.len() != length);
        assert!(payloads == [create_payload(1, length), create_payload(2, 1300)]);
        assert_eq!(pair.engines[0].get_counters().paths_opened, 1);
    }
}

#[test]
fn a_record_with_a_valid_checksum_is_rejected() {
    let mut pair = create_connected_pair();
    pair.send_to(1, 1, 300);
    let packet = intercept_packets(&mut pair, MICROSECOND, is_payload_of_side_0).remove(0);
    let (path, mut forgery) = (get_path(&pair.engines[1]), Vec::new());
    record::begin(&mut forgery);
    let (number, role, data) = (1, Role::Probe, &b"forged"[..]);
    Frame::Message { number, role, data }.encode(&mut forgery);
    let position = get_flow(&pair.engines[1]).get_received_position();
    let key = path.get_receive_key();
    record::append_checksum(&mut forgery, 0, AckPolicy::Prompt, key, position);
    assert_rejected(
        &mut pair.engines[1],
        pair.now,
        &replace_payload(&packet, &forgery),
    );
}

#[test]
fn a_side_without_the_secrets_gets_no_path() {
    for (unsealed_side, (name, configure)) in (0..2).flat_map(|side| CARRIERS.map(|c| (side, c))) {
        let mut pair = create_sealed_pair(32, configure);
        Arc::make_mut(&mut pair.engines[unsealed_side].config).authenticator = None;
        pair.send_to(1, 1, 300);
        pair.run(2 * SECOND);
        assert!(pair.list_payloads(1).is_empty() && pair.list_confirmed_tags().is_empty());
        assert_eq!(pair.engines[1].get_counters().paths_opened, 0, "{name}");
    }
}

#[test]
fn forged_segments_of_a_cancelled_message_are_not_acknowledged() {
    let mut pair = create_connected_pair();
    pair.send_to(1, 1, 100_000);
    let packets = intercept_packets(&mut pair, 100 * MICROSECOND, is_tagged);
    pair.engines[0].cancel(pair.now, get_address(1).into(), 1);
    intercept_packets(&mut pair, 100 * MICROSECOND, is_tagged);
    assert_eq!(
        pair.engines[1]
            .delivery
            .receive_budget
            .get_usage()
            .long_bytes,
        0
    );
    let forgery = replace_payload(&packets[0], &[0; SEGMENT_BYTES]);
    assert_rejected(&mut pair.engines[1], pair.now, &forgery);

    for packet in packets.iter().rev() {
        pair.engines[1].handle_packet(pair.now, packet, true);
    }
    let sent_position = get_flow(&pair.engines[0]).get_send_position();
    assert_eq!(
        get_flow(&pair.engines[1]).get_received_position(),
        sent_position
    );
    assert_eq!(count_rejections(&pair.engines[1]), 1);
}

#[test]
fn replayed_and_reflected_records_are_duplicates_or_fail() {
    let mut pair = create_connected_pair();
    pair.send_to(1, 1, 300);
    let original = intercept_packets(&mut pair, MICROSECOND, is_payload_of_side_0).remove(0);
    let payload = &original[HEADER_BYTES..];
    pair.run(20 * MILLISECOND);
    let duplicate_count = pair.engines[1].get_counters().dropped_duplicate_segment;
    pair.engines[1].handle_packet(pair.now, &original, true);
    let counters = pair.engines[1].get_counters();
    assert_eq!(counters.dropped_duplicate_segment, duplicate_count + 1);

    // The record takes the headers of the next one in each direction, on this flow and on a new one.
    for is_new_flow in [false, true] {
        if is_new_flow {
            pair.engines[0].reconnect_all(pair.now);
            pair.run(100 * MILLISECOND);
        }
        for side in 0..2 {
            let destination = get_address(1 - side).into();
            pair.engines[side]
                .probe(pair.now, destination, b""[..].into(), Default::default())
                .unwrap();
            let is_record = |packet: &[u8]| {
                let segment = Segment::parse(packet, true).unwrap();
                segment.get_source() == get_address(side).ip() && segment.payload.len() > 3
            };
            let mut packets = Vec::new();
            while packets.is_empty() {
                packets = intercept_packets(&mut pair, MICROSECOND, is_record);
            }
            let forgery = replace_payload(&packets[0], payload);
            assert_rejected(&mut pair.engines[1 - side], pair.now, &forgery);
            pair.run(100 * MILLISECOND);
        }
    }
    assert!(pair.list_payloads(0).is_empty() && pair.list_payloads(1) == [create_payload(1, 300)]);
}

#[test]
fn a_replayed_stream_opens_no_path() {
    let mut pair = create_sealed_pair(32, |config| config.dial_ports.clear());
    pair.stream_capture = Some(Vec::new());
    pair.send_to(1, 1, 300);
    pair.run(20 * MILLISECOND);
    let parameters = TcpParameters::new_unrestricted(get_address(1).port());
    let stream = (pair.engines[1].accept_stream(pair.now, get_address(0), parameters)).unwrap();
    for (_, bytes) in pair
        .stream_capture
        .take()
        .unwrap()
        .iter()
        .filter(|write| write.0 == 0)
    {
        pair.engines[1].handle_stream_data(pair.now, stream, bytes);
        pair.run(MILLISECOND);
    }
    assert_eq!(pair.list_payloads(1), [create_payload(1, 300)]);
    let counters = pair.engines[1].get_counters();
    assert_eq!((counters.paths_opened, counters.dropped_bad_record), (1, 1));
}

#[test]
fn sealed_segments_are_whole_blocks_of_the_cipher() {
    for (mtu, expected_bytes) in [(1500, 1456), (1496, 1456), (1280, 1232), (9000, 8960)] {
        let mut pair = create_sealed_pair(32, |config| config.mtu = mtu);
        pair.send_to(1, 1, 100_000);
        pair.run(20 * MILLISECOND);
        assert_eq!(pair.list_confirmed_tags(), [1]);
        for engine in &pair.engines {
            assert_eq!(
                get_flow(engine).get_segment_size(),
                expected_bytes,
                "mtu {mtu}"
            );
        }
    }
}
