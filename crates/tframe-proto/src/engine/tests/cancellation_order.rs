//! Cancellations that pass their request, or the segments of another message.

use super::cancellation::start_calls;
use super::deadlines::create_connected_pair;
use super::{Packets, get_address};
use crate::wire::packet::Segment;
use crate::wire::tag;
use crate::{Event, MILLISECOND, SECOND};

const WINDOW_FIELD: std::ops::Range<usize> = 34..36;

#[test]
fn request_is_not_delivered_after_its_cancellation() {
    for is_held in [false, true] {
        let mut pair = create_connected_pair([4096; 2]);
        // After a second of silence, the request waits for a lease.
        pair.run(if is_held { SECOND } else { 0 });
        pair.engines[1].set_delivery_paused(!is_held);
        start_calls(&mut pair, 0..1, 10);
        let mut packets = Packets::default();
        pair.engines[0].transmit(pair.now, &mut packets);
        pair.engines[0].cancel(pair.now, get_address(1).into(), 0);
        for packet in packets.0 {
            pair.engines[1].handle_packet(pair.now, &packet, true);
        }
        pair.run(10 * MILLISECOND);
        pair.engines[1].set_delivery_paused(false);
        pair.run(10 * MILLISECOND);
        let last_event = pair.events[1].last();
        assert!(
            matches!(last_event, Some(Event::Cancelled(_))),
            "{last_event:?}"
        );
    }
}

/// LRO can give segments the tag of a cancelled message, whose slot acknowledges and discards them. This
/// does so to the first `packet_count` packets of a message, while others of `other_length` keep arriving.
fn check_absorbed_packets_are_repeated(packet_count: usize, other_length: usize) {
    let mut pair = create_connected_pair([4 << 20; 2]);
    let get_header = |packet: &[u8]| Segment::parse(packet, true).unwrap().header;
    // By slot, the packets of which every copy is lost until the cancellation has arrived.
    let mut lost_packets: [Vec<Vec<u8>>; 3] = Default::default();
    let mut drop_packets = |packet: Vec<u8>| {
        let header = get_header(&packet);
        let slot = tag::get_slot(header.window);
        let lost = &mut lost_packets[slot];
        if lost
            .iter()
            .all(|lost| get_header(lost).sequence != header.sequence)
        {
            if lost.len() == [0, 1, packet_count][slot] {
                return vec![packet];
            }
            lost.push(packet);
        }
        Vec::new()
    };
    start_calls(&mut pair, 1..2, 100_000);
    pair.send_to(1, 2, 4 << 20);
    pair.run_with(10 * MILLISECOND, &mut drop_packets);
    pair.engines[0].cancel(pair.now, get_address(1).into(), 1);
    pair.run_with(MILLISECOND, &mut drop_packets);
    let [_, cancelled, absorbed] = lost_packets;
    for mut packet in absorbed {
        packet[WINDOW_FIELD].copy_from_slice(&cancelled[0][WINDOW_FIELD]);
        pair.engines[1].handle_packet(pair.now, &packet, true);
    }
    for step in 0..20 {
        pair.send_to(1, 100 + step, other_length);
        pair.run(50 * MILLISECOND);
    }
    let tags = pair.list_confirmed_tags();
    assert!(tags.contains(&2) && tags.len() == 21, "{tags:?}");
    assert_eq!(pair.engines[1].get_counters().flows_stalled, 1);
}

#[test]
fn absorbed_segment_is_repeated_beside_granted_messages() {
    check_absorbed_packets_are_repeated(1, 100_000);
}

#[test]
fn absorbed_grant_window_is_repeated_beside_unscheduled_messages() {
    check_absorbed_packets_are_repeated(usize::MAX, 1450);
}
