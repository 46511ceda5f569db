//! Seeded fuzzing of the parsers and the state machine. `PROPTEST_CASES` sets the number of cases.

use std::collections::BTreeSet;

use fastrand::Rng;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::{Pair, create_engine, create_payload, get_address};
use crate::wire::frame::{Frame, MAX_INTEGER, Reader, Refusal, Rejection, Role};
use crate::{Counters, Delivery, Destination, Event, MILLISECOND, SECOND, SendOptions};

fn count_drops(counters: &Counters) -> u64 {
    counters
        .iter()
        .filter(|(name, ..)| name.starts_with("dropped_"))
        .map(|(.., value)| value)
        .sum()
}

/// Returns a truncated copy of `packet`, or one with a changed byte, usually in its headers.
fn mutate_packet(packet: &[u8], random: &mut Rng) -> Vec<u8> {
    let mut copy = packet.to_vec();
    match random.u8(..4) {
        0 => copy.truncate(random.usize(..packet.len())),
        1 => copy[random.usize(..packet.len())] ^= random.u8(1..),
        _ => copy[random.usize(..packet.len().min(60))] ^= 1 << random.u8(..8),
    }
    copy
}

/// Returns a value that is likely to name something that exists, or to lie at a limit.
fn pick_integer(random: &mut Rng) -> u64 {
    match random.u8(..8) {
        0 => MAX_INTEGER - random.u64(..2),
        1 => random.u64(..MAX_INTEGER) >> random.u8(..62),
        2 => random.u64(..5 << 20),
        3 => random.u64(..3000),
        _ => random.u64(..12),
    }
}

fn pick_frame<'a>(random: &mut Rng, data: &'a [u8]) -> Frame<'a> {
    let (number, value) = (pick_integer(random), pick_integer(random));
    let range = number..number + value.min(MAX_INTEGER - number);
    let query_range = number..range.end.min(number + crate::wire::frame::MAX_QUERY_LENGTH);
    let role = [
        Role::OneWay {
            deadline_us: MAX_INTEGER,
        },
        Role::Probe,
        Role::Request { deadline_us: value },
        Role::Reply { request: value },
    ][random.usize(..4)];
    let data = &data[..random.usize(..=data.len())];
    match random.u8(..39) {
        0..3 => Frame::Message { number, role, data },
        3..9 => Frame::Announce {
            number,
            role,
            length: pick_integer(random),
            unscheduled: random.bool(),
        },
        9..14 => Frame::Chunk {
            number,
            offset: value,
            data,
        },
        14..16 => Frame::Finish {
            number,
            checksum: value,
        },
        16..21 => Frame::Grant {
            number,
            slot: random.u8(..32),
            limit: value,
        },
        21..23 => Frame::Cancel { number },
        23..25 => Frame::Receipt(range),
        25..27 => Frame::Query(query_range),
        27..30 => Frame::Missing(query_range),
        30 => Frame::Refuse {
            number,
            refusal: Refusal::TooLarge,
        },
        31 if random.bool() => Frame::Resolved(number),
        31 => Frame::ResolvedRange(range),
        32 | 33 => Frame::Token {
            value,
            urgent: random.bool(),
        },
        34 | 35 => Frame::Echo {
            earliest: value,
            value,
            clock: value,
        },
        36 if random.bool() => Frame::Draining,
        36 => Frame::Closing,
        37 => Frame::Drained,
        _ => [Frame::Goodbye, Frame::Reject(Rejection::UseTcp)][random.usize(..2)].clone(),
    }
}

fn list_outcome_tags(events: &[Event]) -> Vec<u64> {
    let mut tags: Vec<u64> = events
        .iter()
        .filter_map(|event| match event {
            Event::Confirmed { tag, .. } | Event::Failed { tag, .. } => Some(*tag),
            _ => None,
        })
        .collect();
    tags.sort_unstable();
    tags
}

const LENGTHS: [usize; 8] = [10, 700, 1500, 9000, 40_000, 100_001, 300_000, 900_000];

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn frames_decode_to_what_was_encoded(seed: u64, data: Vec<u8>) {
        let frame = pick_frame(&mut Rng::with_seed(seed), &data);
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        let mut reader = Reader(&bytes);
        assert_eq!(reader.read_frame(), Some(frame));
        assert!(reader.is_empty());
        assert!((0..bytes.len()).all(|length| Reader(&bytes[..length]).read_frame().is_none()));
    }

    #[test]
    fn the_frame_parser_consumes_any_bytes(frame_type in 0u8..30, rest: Vec<u8>) {
        let bytes = [&[frame_type], &rest[..]].concat();
        let mut reader = Reader(&bytes);
        assert!(std::iter::from_fn(|| reader.read_frame()).count() <= bytes.len());
    }

    #[test]
    fn each_stray_or_malformed_packet_is_counted(seed: u64, garbage: Vec<u8>) {
        let (mut pair, mut packets) = (Pair::new(), vec![garbage]);
        let mut random = Rng::with_seed(seed);
        pair.send_to(1, 0, 40_000);
        pair.run_with(MILLISECOND, |packet| {
            packets.extend([packet.clone(), mutate_packet(&packet, &mut random)]);
            vec![packet]
        });
        let mut engine = create_engine(1, 9, 0);
        let is_syn = |packet: &&Vec<u8>| packet.get(33).is_some_and(|flags| flags & 2 != 0);
        for (count, packet) in (1..).zip(packets.iter().filter(|packet| !is_syn(packet))) {
            engine.handle_packet(0, packet, random.bool());
            assert_eq!(count_drops(engine.get_counters()), count);
        }
    }

    #[test]
    fn garbage_on_a_stream_delivers_nothing(chunks: Vec<Vec<u8>>) {
        let mut pair = Pair::new();
        let stream = pair.engines[1].accept_stream(pair.now, get_address(0), crate::TcpParameters::new_unrestricted(7000)).unwrap();
        chunks.iter().for_each(|chunk| pair.engines[1].handle_stream_data(pair.now, stream, chunk));
        pair.run(crate::timeouts::HANDSHAKE_TIMEOUT_NS + MILLISECOND);
        assert!(pair.events[1].is_empty());
        assert!(pair.engines[1].data.streams.is_empty());
    }

    #[test]
    fn mutated_packets_cause_no_wrong_delivery(seed: u64) {
        let (mut pair, mut random) = (Pair::new(), Rng::with_seed(seed));
        for (tag, length) in (0..).zip(LENGTHS) {
            pair.send_to(1, tag, length);
        }
        let mut remaining_mutations = 40_u32;
        pair.run_with(6 * SECOND, |packet| {
            let is_mutated = remaining_mutations > 0 && random.u8(..4) == 0;
            remaining_mutations -= u32::from(is_mutated);
            is_mutated.then(|| mutate_packet(&packet, &mut random)).into_iter().chain([packet]).collect()
        });
        let mut delivered = BTreeSet::new();
        for payload in pair.list_payloads(1) {
            let tag = LENGTHS.iter().position(|&length| length == payload.len()).unwrap() as u64;
            assert!(payload == create_payload(tag, payload.len()) && delivered.insert(tag));
        }
        assert_eq!(list_outcome_tags(&pair.events[0]), Vec::from_iter(0..8));
        assert!(pair.list_confirmed_tags().iter().all(|tag| delivered.contains(tag)));
        assert!(!pair.events[0].iter().any(|event| matches!(event, Event::Failed { tag, delivery: Delivery::No, .. } if delivered.contains(tag))));
    }

    /// Side 0 adds arbitrary frames, under valid checksums, to its real traffic.
    #[test]
    fn arbitrary_frames_leave_each_send_one_outcome(seed: u64) {
        let (mut pair, mut random) = (Pair::new(), Rng::with_seed(seed));

        for (tag, length) in (0..).zip(LENGTHS) {
            pair.send_to(1, tag, length);
            let options = SendOptions { tag, ..SendOptions::default() };
            let is_accepted = pair.engines[1].send(pair.now, Destination::Address(get_address(0)), create_payload(tag, length)[..].into(), options).is_ok();
            prop_assume!(is_accepted);
            for _ in 0..8 {
                pair.run(random.u64(..20_000));
                let engine = &mut pair.engines[0];
                if let Some(peer) = engine.data.subflows.mark_ready(0) && let Some(path) = peer.session.get_path_mut() {
                    path.push_handshake_frame(pick_frame(&mut random, &[7; 900]), 0);

                }
            }
        }
        pair.run(6 * SECOND);
        assert_eq!(list_outcome_tags(&pair.events[1]), Vec::from_iter(0..8));
        assert!(pair.engines[1].delivery.receive_budget.get_usage().long_bytes <= pair.engines[1].config.limits.receive_long_bytes);
    }
}
