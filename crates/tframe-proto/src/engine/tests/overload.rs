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

/// Runs for 2 s with a reader that takes one message per step of 100 µs, except in `paused_steps`.
/// `count_sends` gets the step and the open sends. Returns the refusals and the longest delay.
fn run_slow_reader(
    accepts_delay: bool,
    paused_steps: std::ops::Range<u64>,
    count_sends: impl Fn(u64, u64) -> u64,
) -> (u64, crate::Nanos) {
    let mut pair = super::deadlines::create_connected_pair([4096; 2]);
    pair.engines[0].set_accepts_delay(accepts_delay);
    let (mut open_count, mut max_delay_ns) = (0, 0);
    for step in 0..20_000 {
        let now = pair.now + step * MILLISECOND / 10;
        for _ in 0..count_sends(step, open_count) {
            let result = pair.engines[0].send(
                now,
                super::get_address(1).into(),
                (&now.to_be_bytes()).into(),
                Default::default(),
            );
            open_count += u64::from(result.is_ok());
        }
        if !paused_steps.contains(&step)
            && let Some(crate::Event::Message(message)) = pair.engines[1].poll_event(now)
        {
            let sent_at = u64::from_be_bytes(message.data[..].try_into().unwrap());
            max_delay_ns = max_delay_ns.max(now - sent_at);
        }
        while let Some(event) = pair.engines[0].poll_event(now) {
            assert!(matches!(event, crate::Event::Confirmed { .. }), "{event:?}");
            open_count -= 1;
        }
        for side in 0..2 {
            let mut packets = Packets::default();
            pair.engines[side].handle_timers(now);
            pair.engines[side].transmit(now, &mut packets);
            for packet in packets.0 {
                pair.engines[1 - side].handle_packet(now, &packet, true);
            }
        }
    }
    (
        pair.engines[0].get_counters().messages_refused,
        max_delay_ns,
    )
}

#[test]
fn growing_queue_refuses_the_excess_long_before_the_timeout() {
    let (refused_count, max_delay_ns) =
        run_slow_reader(false, 0..0, |step, _| 1 + u64::from(step % 5 == 0));
    assert!((3000..4000).contains(&refused_count), "{refused_count}");
    assert!(max_delay_ns < 100 * MILLISECOND, "{max_delay_ns}");
}

#[test]
fn pauses_closed_loops_and_waiting_senders_are_not_refused() {
    assert_eq!(
        run_slow_reader(false, 1000..6000, |step, _| u64::from(step % 5 != 0)).0,
        0
    );
    assert_eq!(
        run_slow_reader(false, 0..0, |_, open_count| 3000 - open_count).0,
        0
    );
    assert_eq!(
        run_slow_reader(true, 0..0, |step, _| 1 + u64::from(step % 5 == 0)).0,
        0
    );
}

#[test]
fn backlog_of_an_outage_refuses_no_send() {
    for (outage_ms, expected) in [(1, Err(crate::SendError::Backpressure)), (200, Ok(()))] {
        let mut pair = super::deadlines::create_connected_pair([4096; 2]);
        pair.send_to(1, 1, 100);
        pair.run_with(outage_ms * MILLISECOND, |_| Vec::new());
        let receiver = pair.engines[1].data.subflows.mark_ready(0).unwrap();
        receiver
            .session
            .push_control(crate::wire::frame::Frame::Throttle(100 * MILLISECOND));
        pair.run(MILLISECOND);
        let result = pair.engines[0].send(
            pair.now,
            super::get_address(1).into(),
            b"next".into(),
            Default::default(),
        );
        assert_eq!(result, expected);
    }
}

#[test]
fn queued_cancellation_passes_a_later_pause() {
    for pauses_all_senders in [false, true] {
        let mut pair = super::deadlines::create_connected_pair([4096; 2]);
        super::cancellation::start_calls(&mut pair, 0..1, 10);
        pair.run(MILLISECOND);
        super::cancellation::start_calls(&mut pair, 1..10, 10);
        for is_cancelled in [false, true] {
            if is_cancelled {
                pair.engines[0].cancel(pair.now, super::get_address(1).into(), 0);
            }
            let mut packets = Packets::default();
            pair.engines[0].transmit(pair.now, &mut packets);
            for packet in packets.0 {
                pair.engines[1].handle_packet(pair.now, &packet, true);
            }
        }
        assert_eq!(pair.engines[1].count_queued_messages(), 10);
        if pauses_all_senders {
            pair.engines[1].set_delivery_paused(true);
        } else {
            pair.engines[1].set_sender_paused(0, true);
        }
        pair.run(MILLISECOND);
        assert_eq!(super::cancellation::count_cancellations(&pair), 1);
        assert_eq!(pair.engines[1].get_receive_usage(), (9, 0));
    }
}
