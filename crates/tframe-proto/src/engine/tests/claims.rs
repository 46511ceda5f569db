//! Side 1 sends to the address of side 0, which has opened their connection.

use super::*;
use crate::timeouts::{CLAIM_LIFETIME_NS, CLAIM_PROBE_DELAY_NS, CLAIM_WAIT_NS};
use crate::wire::packet::{ACK, RST, SYN, Segment};
use crate::{MILLISECOND, SECOND};

const ACKNOWLEDGMENT_OFFSET: usize = 28;
const FLAGS_OFFSET: usize = 33;
const PROOF_OFFSET: usize = 42;

/// Checks that the message arrives within `timeout`, and returns the number of dials by side 1.
/// The byte at `corrupt_offset` of the probe's answer is changed.
fn count_dials(timeout: Nanos, corrupt_offset: Option<usize>) -> u64 {
    let mut pair = Pair::new();
    pair.send_to(1, 1, 10);
    while pair.engines[1].get_counters().paths_opened == 0 {
        pair.run(MICROSECOND);
    }
    let destination = Destination::Address(get_address(0));
    pair.engines[1]
        .send(
            pair.now,
            destination,
            b"data"[..].into(),
            SendOptions::default(),
        )
        .unwrap();
    pair.run_with(timeout, |mut packet| {
        if let Some(offset) = corrupt_offset
            && packet[FLAGS_OFFSET] == RST | ACK
            && let Some(byte) = packet.get_mut(offset)
        {
            *byte ^= 1;
        }
        vec![packet]
    });
    assert_eq!(pair.list_payloads(0), [b"data"]);
    pair.engines[1].get_counters().syns_sent
}

#[test]
fn verified_claim_needs_no_dial() {
    assert_eq!(count_dials(2 * CLAIM_PROBE_DELAY_NS, None), 0);
}

#[test]
fn answer_with_a_wrong_proof_causes_a_dial_before_the_timeout() {
    assert_eq!(count_dials(2 * CLAIM_PROBE_DELAY_NS, Some(PROOF_OFFSET)), 1);
}

#[test]
fn answer_that_does_not_acknowledge_the_probe_is_ignored() {
    assert_eq!(
        count_dials(
            CLAIM_WAIT_NS + CLAIM_PROBE_DELAY_NS,
            Some(ACKNOWLEDGMENT_OFFSET)
        ),
        1
    );
}

/// Sends from side 1 every 100 ms for three lifetimes of a claim. Returns the numbers of probes, of
/// dials, and of messages that took longer than 100 µs.
fn count_renewals(passes_probes: bool) -> (usize, u64, usize) {
    let (mut pair, mut probe_count, mut delayed_count) = (Pair::new(), 0, 0);
    let mut forward = |packet: Vec<u8>| {
        probe_count += usize::from(packet[FLAGS_OFFSET] == SYN);
        Vec::from_iter((passes_probes || packet[FLAGS_OFFSET] != SYN).then_some(packet))
    };
    pair.send_to(1, 1, 10);
    pair.run_with(SECOND, &mut forward);
    for sent_count in 1..=(3 * CLAIM_LIFETIME_NS / (100 * MILLISECOND)) as usize {
        let destination = Destination::Address(get_address(0));
        pair.engines[1]
            .send(
                pair.now,
                destination,
                b"data"[..].into(),
                SendOptions::default(),
            )
            .unwrap();
        pair.run_with(100 * MICROSECOND, &mut forward);
        delayed_count += usize::from(sent_count > 2 && pair.list_payloads(0).len() < sent_count);
        pair.run_with(100 * MILLISECOND, &mut forward);
    }
    (
        probe_count,
        pair.engines[1].get_counters().syns_sent,
        delayed_count,
    )
}

#[test]
fn used_claim_is_renewed_without_delaying_a_message() {
    let counts = [true, false].map(count_renewals);
    assert!(
        matches!(counts, [(4..=6, 0, 0), (_, 4..=6, 0)]),
        "{counts:?}"
    );
}

#[test]
fn transmitting_before_the_timers_run_uses_no_expired_proof() {
    let mut pair = Pair::new();
    pair.send_to(1, 1, 10);
    pair.run(SECOND);
    pair.engines[1].connect(pair.now, get_address(0)).unwrap();
    pair.run(SECOND);
    let packet_counts = [0, CLAIM_LIFETIME_NS].map(|pause_ns| {
        let (now, engine, mut packets) = (
            pair.now + pause_ns,
            &mut pair.engines[1],
            Packets::default(),
        );
        engine
            .send(
                now,
                Destination::Address(get_address(0)),
                b"data"[..].into(),
                SendOptions::default(),
            )
            .unwrap();
        engine.transmit(now, &mut packets);
        packets
            .0
            .iter()
            .filter(|packet| packet.windows(4).any(|bytes| bytes == b"data"))
            .count()
    });
    assert_eq!(packet_counts, [1, 0]);
}

#[test]
fn probe_leaves_a_port_that_gets_no_answer() {
    let (mut pair, mut blocked_port) = (Pair::new(), None);
    pair.send_to(1, 1, 10);
    pair.run(10 * MILLISECOND);
    pair.engines[1]
        .send(
            pair.now,
            Destination::Address(get_address(0)),
            b"data"[..].into(),
            SendOptions::default(),
        )
        .unwrap();
    pair.run_with(CLAIM_WAIT_NS / 4, |packet| {
        let port = [packet[20], packet[21]];
        let is_blocked = packet[FLAGS_OFFSET] == SYN && *blocked_port.get_or_insert(port) == port;
        Vec::from_iter((!is_blocked).then_some(packet))
    });
    assert_eq!(pair.list_payloads(0), [b"data"]);
}

#[test]
fn endpoint_on_a_fixed_port_receives_probes_from_its_first_dial() {
    for has_ephemeral_port in [false, true] {
        let mut config = Config::new("side0".into(), get_address(0), 1, 1);
        config.has_raw_sockets = true;
        config.has_ephemeral_port = has_ephemeral_port;
        let mut engine = Engine::create_group(config, 0).remove(0);
        let now = engine.get_ready_time();
        engine.connect(now, get_address(1)).unwrap();
        for step in 0..30 {
            engine.handle_timers(now + step * MILLISECOND);
            engine.transmit(now + step * MILLISECOND, &mut Packets::default());
        }
        assert_eq!(engine.get_counters().syns_sent, 1);
        let is_receiving = std::iter::from_fn(|| engine.poll_action())
            .any(|action| matches!(action, Action::ReceiveProbes));
        assert_eq!(is_receiving, !has_ephemeral_port);
    }
}

#[test]
fn long_message_that_awaits_a_proof_on_each_flow_reveals_a_late_block() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(100 * MILLISECOND);
    let (data, options) = (vec![0; 4 << 20], SendOptions::default());
    (pair.engines[1].send(pair.now, get_address(0).into(), data[..].into(), options)).unwrap();
    // A firewall drops each flow after 1 MB, until a RST ends its entry.
    let mut byte_counts = std::collections::BTreeMap::new();
    pair.run_with(SECOND, |packet| {
        let segment = Segment::parse(&packet, true).unwrap();
        let dial_port = (segment.header.source_port).max(segment.header.destination_port);
        let byte_count = byte_counts.entry(dial_port).or_insert(0);
        *byte_count = match segment.has_flag(RST) {
            true => 0,
            false => *byte_count + packet.len(),
        };
        Vec::from_iter((*byte_count <= 1_000_000).then_some(packet))
    });
    assert_eq!(pair.list_payloads(0).len(), 1);
}
