//! Repair under overload.

use super::{Packets, Pair};
use crate::MILLISECOND;

#[test]
fn a_stalled_reader_does_not_get_the_whole_backlog_at_every_query() {
    const MESSAGE_COUNT: u64 = 8000;
    let mut pair = Pair::new();
    let mut config = (*pair.engines[1].config).clone();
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
            pair.run_streams(side, packets.1);
            let is_open = pair.engines[0].get_counters().paths_opened > 0;
            for packet in packets
                .0
                .iter()
                .filter(|packet| !is_open || packet.len() < 500)
            {
                pair.engines[1 - side].handle_packet(pair.now, packet, true);
            }
        }
    }
    pair.run(150 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
}

#[test]
fn overloaded_link_sheds_no_message_that_can_still_finish() {
    let mut pair = Pair::new();
    let mut config = (*pair.engines[0].config).clone();
    config.link = crate::Link::new(Some(10_000_000));
    pair.engines[0] = crate::Engine::create_group(config, 0).remove(0);
    let mut expected_tags = Vec::new();
    for tag in 0..6000 {
        let has_time = tag % 20 == 0;
        let timeout_ns = if has_time { 60_000 } else { 300 } * MILLISECOND;
        let result = pair.engines[0].send(
            pair.now,
            super::get_address(1).into(),
            (&[0; 600]).into(),
            crate::SendOptions { tag, timeout_ns },
        );
        expected_tags.extend((has_time && result.is_ok()).then_some(tag));
        pair.run(MILLISECOND / 4);
    }
    pair.run(1000 * MILLISECOND);
    let mut tags = pair.list_confirmed_tags();
    assert!(tags.len() < 4500 && expected_tags.len() > 100);
    tags.retain(|tag| tag % 20 == 0);
    tags.sort();
    assert_eq!(tags, expected_tags);
}
