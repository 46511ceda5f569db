//! Leaving a failed path, and pacing the backlog of the outage.

use std::collections::BTreeSet;

use super::{Packets, Pair, create_payload, get_address};
use crate::path::{PacketWriter, WriterSettings};
use crate::wire::packet::{RST, SYN, Segment};
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND, SendOptions};

const RECOVERY_NS: Nanos = 25 * MILLISECOND;

/// Returns a pair whose flow side 0 has opened, with a proof of its address, and that flow's dial port.
fn connect_pair() -> (Pair, u16) {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(50 * MILLISECOND);
    send_from_responder(&mut pair);
    pair.run(50 * MILLISECOND);
    pair.send_to(1, 0, 10);
    let mut port = 0;
    pair.run_with(50 * MILLISECOND, |packet| {
        port = get_dial_port(&packet);
        vec![packet]
    });
    pair.events = Default::default();
    (pair, port)
}

fn send_from_responder(pair: &mut Pair) {
    let (destination, options) = (get_address(0).into(), SendOptions::default());
    (pair.engines[1].send(pair.now, destination, b"reverse"[..].into(), options)).unwrap();
}

fn get_dial_port(packet: &[u8]) -> u16 {
    let header = Segment::parse(packet, true).unwrap().header;
    header.source_port.max(header.destination_port)
}

/// Drops the packets with the dial `port` until a RST ends its flow.
fn drop_flow(port: u16) -> impl FnMut(Vec<u8>) -> Vec<Vec<u8>> {
    let mut has_ended = false;
    move |packet| {
        let is_flow = get_dial_port(&packet) == port;
        has_ended |= is_flow && Segment::parse(&packet, true).unwrap().has_flag(RST);
        Vec::from_iter((has_ended || !is_flow).then_some(packet))
    }
}

/// Runs in the smallest steps until `is_done` holds, which must be within a second.
fn run_until(
    pair: &mut Pair,
    mut forward: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>,
    is_done: impl Fn(&Pair) -> bool,
) {
    let deadline = pair.now + SECOND;
    while !is_done(pair) {
        assert!(pair.now < deadline, "the condition does not hold after 1 s");
        pair.run_with(5 * MICROSECOND, &mut forward);
    }
}

/// Sends 1,000 bytes every 20 µs, with the tags in `tags`.
fn send_steadily(
    pair: &mut Pair,
    tags: std::ops::Range<u64>,
    mut forward: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>,
) {
    for tag in tags {
        pair.send_to(1, tag, 1000);
        pair.run_with(20 * MICROSECOND, &mut forward);
    }
}

#[test]
fn silent_flow_is_replaced_on_its_4_tuple() {
    let (mut pair, port) = connect_pair();
    pair.send_to(1, 1, 100);
    pair.send_to(1, 2, 1 << 20);
    let (mut forward, mut data_ports) = (drop_flow(port), BTreeSet::new());
    pair.run_with(RECOVERY_NS, |packet| {
        if !Segment::parse(&packet, true).unwrap().payload.is_empty() {
            data_ports.insert(get_dial_port(&packet));
        }
        forward(packet)
    });
    assert_eq!(pair.list_confirmed_tags(), [1, 2]);
    assert_eq!(
        pair.list_payloads(1),
        [create_payload(1, 100), create_payload(2, 1 << 20)]
    );
    assert_eq!(data_ports, BTreeSet::from([port]));
}

#[test]
fn responder_has_an_idle_initiator_replace_the_flow_and_needs_no_new_proof() {
    let (mut pair, port) = connect_pair();
    send_from_responder(&mut pair);
    let (mut forward, mut claim_probe_count) = (drop_flow(port), 0);
    pair.run_with(RECOVERY_NS, |packet| {
        let token_id = crate::wire::claim::decode_probe(&Segment::parse(&packet, true).unwrap());
        claim_probe_count += usize::from(token_id >= Some(crate::wire::claim::CLAIM_ID_BIT));
        forward(packet)
    });
    assert_eq!(pair.list_payloads(0), [b"reverse"]);
    assert_eq!(claim_probe_count, 0);
    assert_eq!(pair.engines[1].get_counters().syns_sent, 0);
}

#[test]
fn flow_of_a_paused_peer_stays_and_each_ping_gets_one_answer() {
    let (mut pair, _) = connect_pair();
    pair.send_to(1, 1, 100);
    let mut queued = Vec::new();
    pair.run_with(200 * MILLISECOND, |packet| {
        queued.push(packet);
        Vec::new()
    });
    let is_ping = |packet: &&Vec<u8>| Segment::parse(packet, true).unwrap().has_flag(SYN);
    let ping_ports = BTreeSet::from_iter(
        queued
            .iter()
            .filter(is_ping)
            .map(|packet| get_dial_port(packet)),
    );
    assert!(queued.iter().filter(is_ping).count() > ping_ports.len());
    for packet in &queued {
        pair.engines[1].handle_packet(pair.now, packet, true);
    }
    let mut answer_count = 0;
    pair.run_with(SECOND, |packet| {
        answer_count += usize::from(Segment::parse(&packet, true).unwrap().has_flag(RST));
        vec![packet]
    });
    assert_eq!(pair.list_confirmed_tags(), [1]);
    assert_eq!(answer_count, ping_ports.len());
    assert_eq!(pair.engines[0].get_counters().syns_sent, 1);
}

#[test]
fn peer_that_has_just_been_slow_gets_no_further_pings() {
    let (mut pair, _) = connect_pair();
    let ping_counts = [1, 2].map(|tag| {
        pair.send_to(1, tag, 100);
        let mut queued = Vec::new();
        pair.run_with(300 * MILLISECOND, |packet| {
            queued.push(packet);
            Vec::new()
        });
        for packet in &queued {
            pair.engines[1].handle_packet(pair.now, packet, true);
        }
        pair.run(50 * MILLISECOND);
        pair.engines[0].get_counters().flow_pings_sent
    });
    assert_eq!(pair.list_confirmed_tags(), [1, 2]);
    assert!(ping_counts[0] > 0);
    assert_eq!(
        ping_counts[1], ping_counts[0],
        "each late acknowledgment starts another check"
    );
}

#[test]
fn flow_of_a_peer_that_has_been_slow_is_still_replaced_before_its_stall() {
    // The first probe timeout keeps its backoff of 48 ms, because the late acknowledgment gave no sample.
    for (idle_ns, recovery_ns) in [
        (50 * MILLISECOND, 200 * MILLISECOND),
        (2 * SECOND, 100 * MILLISECOND),
    ] {
        let (mut pair, port) = connect_pair();
        pair.send_to(1, 1, 100);
        let mut queued = Vec::new();
        pair.run_with(50 * MILLISECOND, |packet| {
            queued.push(packet);
            Vec::new()
        });
        for packet in &queued {
            pair.engines[1].handle_packet(pair.now, packet, true);
        }
        pair.run(idle_ns);
        pair.send_to(1, 2, 100);
        pair.run_with(recovery_ns, drop_flow(port));
        assert_eq!(pair.list_confirmed_tags(), [1, 2], "idle_ns = {idle_ns}");
    }
}

#[test]
fn peer_with_an_input_backlog_answers_no_ping() {
    let (mut pair, port) = connect_pair();
    pair.engines[1].set_input_backlog(pair.now, true);
    pair.send_to(1, 1, 100);
    pair.run_with(100 * MILLISECOND, drop_flow(port));
    let counters = pair.engines[0].get_counters();
    assert!(counters.flow_pings_sent > 0);
    assert_eq!(counters.flows_replaced, 0);
}

#[test]
fn flow_whose_acknowledgments_wait_for_the_device_is_not_replaced() {
    let (mut pair, _) = connect_pair();
    pair.send_to(1, 1, 100);
    for _ in 0..1000 {
        let (now, mut output) = (pair.now, Packets::default());
        pair.is_device_full[1] = true;
        pair.run(100 * MICROSECOND);
        // A raw socket takes the answers to pings while the device is full.
        let mut buffer = Vec::new();
        let settings = WriterSettings {
            source_ip: get_address(1).ip(),
            short_dscp: 0,
            mtu: 1500,
        };
        (pair.engines[1].control.claims).send_packets(&mut PacketWriter::new(
            now,
            &mut output,
            settings,
            &mut buffer,
        ));
        for packet in output.0 {
            pair.engines[0].handle_packet(pair.now, &packet, true);
        }
    }
    let counters = pair.engines[0].get_counters();
    assert!(counters.flow_pings_sent > 2);
    assert_eq!(counters.flows_replaced, 0);
}

#[test]
fn answer_of_another_incarnation_replaces_no_flow() {
    let (mut pair, _) = connect_pair();
    let mut other = super::create_engine(1, 3, 0);
    pair.send_to(1, 1, 100);
    let mut answer_count = 0;
    for _ in 0..1000 {
        let mut answers = Packets::default();
        let now = pair.now;
        pair.run_with(100 * MICROSECOND, |packet| {
            if Segment::parse(&packet, true).unwrap().has_flag(SYN) {
                other.handle_packet(now, &packet, true);
                other.handle_timers(now);
                other.transmit(now, &mut answers);
            }
            Vec::new()
        });
        for answer in answers.0 {
            answer_count += 1;
            pair.engines[0].handle_packet(pair.now, &answer, true);
        }
    }
    assert!(answer_count > 2);
    assert_eq!(pair.engines[0].get_counters().flows_replaced, 0);
    pair.run(100 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [1]);
}

#[test]
fn path_that_drops_only_full_segments_is_not_left() {
    let (mut pair, _) = connect_pair();
    pair.send_to(1, 1, 100_000);
    pair.run_with(300 * MILLISECOND, |packet| {
        Vec::from_iter((packet.len() < 1000).then_some(packet))
    });
    assert_eq!(pair.engines[0].get_counters().flows_replaced, 0);
}

#[test]
fn new_messages_pass_the_backlog_of_an_outage_and_each_arrives_once() {
    const BACKLOG_COUNT: u64 = 2000;
    let (mut pair, _) = connect_pair();
    send_steadily(&mut pair, 0..BACKLOG_COUNT, |_| Vec::new());
    let mut count = BACKLOG_COUNT;
    while pair
        .list_confirmed_tags()
        .iter()
        .all(|&tag| tag < BACKLOG_COUNT)
    {
        send_steadily(&mut pair, count..count + 1, |packet| vec![packet]);
        count += 1;
        assert!(count < 4 * BACKLOG_COUNT, "no new message is confirmed");
    }
    assert!(pair.list_confirmed_tags().len() < BACKLOG_COUNT as usize / 2);
    pair.run(100 * MILLISECOND);
    let mut tags = pair.list_confirmed_tags();
    tags.sort_unstable();
    assert_eq!(tags, Vec::from_iter(0..count));
    assert_eq!(pair.list_payloads(1).len() as u64, count);
}

#[test]
fn burst_before_an_outage_is_not_paced_after_it() {
    let (mut pair, port) = connect_pair();
    (0..5000).for_each(|tag| pair.send_to(1, tag, 1000));
    run_until(&mut pair, drop_flow(port), |pair| {
        !pair.list_confirmed_tags().is_empty()
    });
    // The pacing would take 13 ms.
    pair.run(5 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags().len(), 5000);
}

#[test]
fn replacement_dial_that_reaches_another_endpoint_fails_and_reroutes_no_message() {
    let (mut pair, port) = connect_pair();
    pair.send_to(1, 1, 100);
    run_until(&mut pair, drop_flow(port), |pair| {
        pair.engines[0].get_counters().flows_replaced > 0
    });
    pair.send_to(1, 2, 100);
    let mut other = super::create_engine(1, 3, 0);
    std::mem::swap(&mut pair.engines[1], &mut other);
    // The first connection and three attempts.
    run_until(
        &mut pair,
        |packet| vec![packet],
        |pair| pair.engines[0].get_counters().syns_sent == 4,
    );
    assert!(pair.list_payloads(1).is_empty());
    std::mem::swap(&mut pair.engines[1], &mut other);
    pair.run(SECOND);
    let mut tags = pair.list_confirmed_tags();
    tags.sort_unstable();
    assert_eq!(tags, [1, 2]);
    assert_eq!(pair.list_payloads(1).len(), 2);
}

#[test]
fn cancellations_reach_the_sends_on_their_way_to_a_restarted_peer() {
    const SEND_COUNT: u64 = 2000;
    let (mut pair, _) = connect_pair();
    pair.engines[1] = super::create_engine(1, 3, pair.now);
    super::cancellation::revoke_flows(&mut pair);
    (0..SEND_COUNT).for_each(|tag| pair.send_to(1, tag, 100));
    run_until(
        &mut pair,
        |packet| vec![packet],
        |pair| !pair.engines[0].control.reroutes.sends.is_empty(),
    );
    for tag in SEND_COUNT / 2..SEND_COUNT {
        pair.engines[0].cancel(pair.now, get_address(1).into(), tag);
    }
    pair.engines[0].trim_buffers(pair.now);
    pair.run(SECOND);
    let mut tags = pair.list_confirmed_tags();
    tags.sort_unstable();
    assert_eq!(tags, Vec::from_iter(0..SEND_COUNT / 2));
    assert_eq!(pair.list_payloads(1).len(), tags.len());
}
