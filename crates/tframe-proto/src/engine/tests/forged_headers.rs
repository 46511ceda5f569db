//! TCP headers are not authenticated. On a sealed flow, forging them may cost time and nothing else.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::sealing::{
    SEQUENCE_OFFSET, WINDOW_OFFSET, add_to_field, create_connected_pair, intercept_packets,
    is_payload_of_side_0, replace_payload,
};
use super::{Pair, create_payload, get_address};
use crate::wire::packet::{ACK, ECE, FIN, PSH, RST, Segment, encode_sack_option};
use crate::{Counters, Destination, Engine, Event, MICROSECOND, MILLISECOND, SECOND, SendOptions};

const FLAGS_OFFSET: usize = 33;
const SEED_COUNT: u64 = 12;
/// Both sides of each seed open one path before any forgery.
const FIRST_PATH_COUNT: u64 = 2 * SEED_COUNT;
const LENGTHS: [usize; 4] = [300, 1300, 9000, 200_000];

#[derive(Clone, Copy, Debug)]
enum Forgery {
    /// Drops a segment, and acknowledges it to its sender.
    Ack,
    /// The same with a SACK block.
    Sack,
    Flags(u8),
    Window,
    Sequence,
    CongestionMark,
}

/// Returns an empty segment from the recipient of `packet`, with `options`, that acknowledges its start.
fn build_answer(packet: &[u8], options: &[u8]) -> Vec<u8> {
    let mut answer = replace_payload(packet, options);
    // The addresses, the ports, and the sequence and acknowledgment numbers.
    for (offset, length) in [(12, 4), (20, 2), (SEQUENCE_OFFSET, 4)] {
        answer[offset..][..2 * length].rotate_left(length);
    }
    answer[FLAGS_OFFSET - 1] = ((5 + options.len() / 4) << 4) as u8;
    answer
}

/// Returns the packet that arrives instead of `packet`, and one for its sender.
fn forge_packets(forgery: Forgery, mut packet: Vec<u8>, random: &mut Rng) -> [Option<Vec<u8>>; 2] {
    let segment = Segment::parse(&packet, true).unwrap();
    let (start, length) = (segment.header.sequence, segment.payload.len() as u32);
    match forgery {
        Forgery::Ack => {
            let mut answer = build_answer(&packet, &[]);
            add_to_field(&mut answer, SEQUENCE_OFFSET + 4, length);
            return [None, Some(answer)];
        }
        Forgery::Sack => {
            let options = encode_sack_option([(start, start.wrapping_add(length))].into_iter());
            let mut answer = build_answer(&packet, &options);
            add_to_field(&mut answer, SEQUENCE_OFFSET + 4, 100_000_u32.wrapping_neg());
            return [None, Some(answer)];
        }
        Forgery::Flags(flags) => packet[FLAGS_OFFSET] = flags,
        Forgery::Window => {
            let window = random.u16(..) >> random.choice([0, 0, 8, 15]).unwrap();
            packet[WINDOW_OFFSET..][..2].copy_from_slice(&(window & !1).to_be_bytes());
        }
        Forgery::Sequence => {
            add_to_field(&mut packet, SEQUENCE_OFFSET, random.i32(-9000..9000) as u32)
        }
        Forgery::CongestionMark => packet[1] |= 3,
    }
    [Some(packet), None]
}

fn send_message(pair: &mut Pair, side: usize, tag: u64) {
    let payload = create_payload(tag, LENGTHS[tag as usize % LENGTHS.len()]);
    let options = SendOptions {
        tag,
        timeout_ns: 10 * SECOND,
    };
    let destination = get_address(1 - side).into();
    (pair.engines[side].send(pair.now, destination, payload[..].into(), options)).unwrap();
}

/// Requires that each side has had exactly the messages with `tags` delivered and confirmed, and
/// no other event than those of its path.
fn assert_exchanged(pair: &mut Pair, tags: std::ops::Range<u64>, context: &str) {
    for side in 0..2 {
        let confirmed = pair.events[side].iter().filter_map(|event| match event {
            Event::Confirmed { tag, .. } => Some(*tag),
            Event::Failed { .. } => panic!("{context}: {event:?}"),
            _ => None,
        });
        assert_eq!(
            BTreeSet::from_iter(confirmed),
            tags.clone().collect(),
            "{context}"
        );
        let build_payload = |tag| create_payload(tag, LENGTHS[tag as usize % LENGTHS.len()]);
        let mut expected = Vec::from_iter(tags.clone().map(build_payload));
        let mut payloads = pair.list_payloads(side);
        expected.sort();
        payloads.sort();
        assert!(payloads == expected, "{context}");
    }
    pair.events = Default::default();
}

/// Forges some packets of both sides for 20 ms. Every message must then arrive within a second, and
/// so must a later one at each step through several windows. Returns the sum of all counters.
fn assert_only_delayed(forgery: Forgery) -> Counters {
    let mut totals = Counters::default();
    for seed in 0..SEED_COUNT {
        let (mut pair, mut random) = (create_connected_pair(), Rng::with_seed(seed));
        let (context, share) = (
            format!("{forgery:?}, seed {seed}"),
            [0.002, 0.05, 1.0][seed as usize % 3],
        );
        for tag in 0..20 {
            (0..2).for_each(|side| send_message(&mut pair, side, tag));
            for _ in 0..50 {
                let mut answers = Vec::new();
                pair.run_with(MILLISECOND / 50, |packet| {
                    if random.f64() >= share {
                        return vec![packet];
                    }
                    let [arrival, answer] = forge_packets(forgery, packet, &mut random);
                    answers.extend(answer);
                    Vec::from_iter(arrival)
                });
                for answer in answers {
                    let deliver =
                        |engine: &mut Engine| engine.handle_packet(pair.now, &answer, true);
                    pair.engines.iter_mut().for_each(deliver);
                }
            }
        }
        pair.run(SECOND);
        assert_exchanged(&mut pair, 0..20, &context);
        for tags in [20..120, 120..220] {
            for tag in tags.clone() {
                (0..2).for_each(|side| send_message(&mut pair, side, tag));
            }
            pair.run(SECOND);
            assert_exchanged(&mut pair, tags, &context);
        }
        (pair.engines.iter()).for_each(|engine| totals += engine.get_counters());
    }
    totals
}

#[test]
fn forged_acknowledgments_only_delay_messages() {
    assert!(assert_only_delayed(Forgery::Ack).flows_stalled > 0);
}

#[test]
fn forged_selective_acknowledgments_only_delay_messages() {
    assert!(assert_only_delayed(Forgery::Sack).flows_stalled > 0);
}

#[test]
fn forged_resets_only_delay_messages() {
    assert!(assert_only_delayed(Forgery::Flags(RST)).paths_opened > FIRST_PATH_COUNT);
    assert!(assert_only_delayed(Forgery::Flags(RST | ACK)).paths_opened > FIRST_PATH_COUNT);
}

#[test]
fn forged_fins_only_delay_messages() {
    assert!(assert_only_delayed(Forgery::Flags(FIN | ACK)).paths_opened > FIRST_PATH_COUNT);
}

#[test]
fn a_drain_waits_for_a_peer_whose_fin_was_forged() {
    let mut pair = create_connected_pair();
    // A message to an address would wait for the successor instead.
    let (destination, options) = (Destination::Name("side1"), SendOptions::default());
    (pair.engines[0].send(pair.now, destination, b"data".into(), options)).unwrap();
    let packet = intercept_packets(&mut pair, MICROSECOND, is_payload_of_side_0).remove(0);
    let mut fin = replace_payload(&packet, &[]);
    fin[FLAGS_OFFSET] = FIN | ACK;
    pair.engines[1].handle_packet(pair.now, &fin, true);
    pair.engines[1].shut_down(pair.now, pair.now + 10 * SECOND);
    pair.run(SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
    assert!(pair.engines[1].is_closed());
}

#[test]
fn a_fin_after_closing_causes_no_prompt_redial() {
    let mut pair = create_connected_pair();
    let dial_count = pair.engines[0].get_counters().syns_sent;
    pair.engines[1].shut_down(pair.now, pair.now + SECOND);
    pair.run(20 * MILLISECOND);
    assert!(pair.engines[1].is_closed());
    assert_eq!(pair.engines[0].get_counters().syns_sent, dial_count);
}

#[test]
fn forged_windows_only_delay_messages() {
    assert!(assert_only_delayed(Forgery::Window).dropped_bad_tag > 0);
}

#[test]
fn forged_sequence_numbers_only_delay_messages() {
    assert!(assert_only_delayed(Forgery::Sequence).dropped_bad_record > 0);
}

#[test]
fn forged_congestion_signals_only_delay_messages() {
    for forgery in [Forgery::CongestionMark, Forgery::Flags(ACK | PSH | ECE)] {
        assert_eq!(assert_only_delayed(forgery).paths_opened, FIRST_PATH_COUNT);
    }
}
