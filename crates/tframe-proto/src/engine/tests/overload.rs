//! Retransmission and stall timeouts, with and without recent overload.

use super::{Packets, Pair};
use crate::{MILLISECOND, Nanos, SECOND};

/// Sends a message whose packets are dropped for `outage`, and runs until it is confirmed.
fn send_through_outage(pair: &mut Pair, tag: u64, outage: Nanos) {
    pair.send_to(1, tag, 100);
    pair.run_with(outage, |_| Vec::new());
    pair.run(SECOND);
    assert_eq!(pair.list_confirmed_tags().last(), Some(&tag));
}

fn create_overloaded_pair() -> Pair {
    let mut pair = Pair::new();
    send_through_outage(&mut pair, 0, 0);
    send_through_outage(&mut pair, 1, 60 * MILLISECOND);
    pair
}

#[test]
fn stall_timeout_is_longer_for_ten_seconds_after_a_late_acknowledgment() {
    let mut pair = create_overloaded_pair();
    send_through_outage(&mut pair, 2, 250 * MILLISECOND);
    assert_eq!(pair.engines[0].get_counters().flows_stalled, 0);
    pair.run(11 * SECOND);
    send_through_outage(&mut pair, 3, 250 * MILLISECOND);
    assert_eq!(pair.engines[0].get_counters().flows_stalled, 1);
}

#[test]
fn blocked_framing_is_abandoned_in_time_during_overload() {
    let mut pair = create_overloaded_pair();
    pair.send_to(1, 2, 100);
    pair.run_with(650 * MILLISECOND, |_| Vec::new());
    let counters = pair.engines[0].get_counters();
    assert_eq!((counters.flows_stalled, counters.dials_unanswered), (1, 1));
}

#[test]
fn a_stalled_reader_does_not_get_the_whole_backlog_at_every_query() {
    const MESSAGE_COUNT: u64 = 8000;
    let mut pair = Pair::new();
    let mut config = (*pair.engines[1].context.config).clone();
    config.limits.receive_short_messages = 1000;
    pair.engines[1] = crate::Engine::create_group(config, 0).remove(0);
    pair.engines[1].set_delivery_paused(true);
    (0..MESSAGE_COUNT).for_each(|tag| pair.send_to(1, tag, 600));
    pair.run(2000 * MILLISECOND);
    let resent_count = pair.engines[0].get_counters().messages_resent;
    assert!(
        (1..MESSAGE_COUNT / 4).contains(&resent_count),
        "{resent_count} resends"
    );

    pair.engines[1].set_delivery_paused(false);
    pair.run(600 * MILLISECOND);
    assert_eq!(pair.list_payloads(1).len() as u64, MESSAGE_COUNT);
    assert_eq!(pair.list_confirmed_tags().len() as u64, MESSAGE_COUNT);
}

#[test]
fn lost_burst_is_repaired_after_the_round_trip_falls_below_its_minimum() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 64_000);
    // Each direction takes 5 ms until the burst is sent, and the burst is lost.
    while pair.engines[0].get_counters().bytes_sent < 64_000 {
        for side in [1, 0] {
            let mut packets = Packets::default();
            pair.engines[side].handle_timers(pair.now);
            pair.engines[side].transmit(pair.now, &mut packets);
            pair.now += 5 * MILLISECOND;
            for packet in packets.0.iter().filter(|packet| packet.len() < 500) {
                pair.engines[1 - side].handle_packet(pair.now, packet, true);
            }
        }
    }
    pair.run(150 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
}
