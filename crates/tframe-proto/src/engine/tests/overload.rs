//! Budgets, admission and repair under overload.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;

use super::cancellation::{count_cancellations, list_requests, start_calls};
use super::deadlines::{create_connected_pair, list_failures};
use super::messages::drop_tagged_segment;
use super::{Packets, Pair, get_address};
use crate::congestion::RemoteHosts;
use crate::{Link, MILLISECOND, Nanos, SECOND, SendError, SendOptions};

fn submit_message(
    pair: &mut Pair,
    address: SocketAddr,
    data: &Bytes,
    timeout_ns: Nanos,
) -> Result<(), SendError> {
    let options = SendOptions { tag: 1, timeout_ns };
    pair.engines[0].send(pair.now, address.into(), data.into(), options)
}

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
            let is_open = side == 0 && pair.engines[1].get_counters().paths_opened > 0;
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
            get_address(1).into(),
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

/// A reader that takes one message per step of 100 µs, except in `paused_steps`, and its sender.
struct SlowReader {
    pair: Pair,
    accepts_delay: bool,
    paused_steps: Range<u64>,
    timeout_ns: Nanos,
    length: usize,
    confirmation_delay_ns: Nanos,
    /// Delays count from this step.
    first_measured_step: u64,
}

impl Default for SlowReader {
    fn default() -> Self {
        Self {
            pair: create_connected_pair([4096; 2]),
            accepts_delay: false,
            paused_steps: 0..0,
            timeout_ns: 5 * SECOND,
            length: 8,
            confirmation_delay_ns: 0,
            first_measured_step: 0,
        }
    }
}

fn run_slow_reader(
    accepts_delay: bool,
    paused_steps: Range<u64>,
    count_sends: impl Fn(u64, u64) -> u64,
) -> (u64, Nanos) {
    let pair = create_connected_pair([4096; 2]);
    run_slow_reader_on(pair, accepts_delay, paused_steps, count_sends)
}

fn run_slow_reader_on(
    pair: Pair,
    accepts_delay: bool,
    paused_steps: Range<u64>,
    count_sends: impl Fn(u64, u64) -> u64,
) -> (u64, Nanos) {
    let reader = SlowReader {
        pair,
        accepts_delay,
        paused_steps,
        ..SlowReader::default()
    };
    reader.run(count_sends)
}

impl SlowReader {
    /// Runs for 2 s. `count_sends` gets the step and the open sends. Returns the refusals and the longest delay.
    fn run(self, count_sends: impl Fn(u64, u64) -> u64) -> (u64, Nanos) {
        let (mut pair, mut data) = (self.pair, vec![0; self.length]);
        pair.engines[0].set_accepts_delay(self.accepts_delay);
        let options = SendOptions {
            tag: 0,
            timeout_ns: self.timeout_ns,
        };
        let (mut open_count, mut max_delay_ns, mut unconfirmed) = (0, 0, VecDeque::new());
        for step in 0..20_000 {
            let now = pair.now + step * MILLISECOND / 10;
            data[..8].copy_from_slice(&now.to_be_bytes());
            for _ in 0..count_sends(step, open_count) {
                let result =
                    pair.engines[0].send(now, get_address(1).into(), data[..].into(), options);
                open_count += u64::from(result.is_ok());
            }
            if !self.paused_steps.contains(&step)
                && let Some(crate::Event::Message(message)) =
                    pair.engines[1].poll_event_deferred(now)
            {
                let sent_at = u64::from_be_bytes(message.data[..8].try_into().unwrap());
                if step >= self.first_measured_step {
                    max_delay_ns = max_delay_ns.max(now - sent_at);
                }
                unconfirmed.push_back((now + self.confirmation_delay_ns, message.id));
            }
            while let Some((_, id)) = unconfirmed.pop_front_if(|entry| entry.0 <= now) {
                pair.engines[1].confirm(now, id);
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
}

#[test]
fn growing_queue_refuses_the_excess_long_before_the_timeout() {
    let (refused_count, max_delay_ns) =
        run_slow_reader(false, 0..0, |step, _| 1 + u64::from(step % 5 == 0));
    assert!((3000..4000).contains(&refused_count), "{refused_count}");
    assert!(max_delay_ns < 130 * MILLISECOND, "{max_delay_ns}");
}

fn create_pair_with_receive_limit(message_count: usize) -> Pair {
    let mut pair = Pair::new();
    let mut config = (*pair.engines[1].config).clone();
    config.limits.receive_short_messages = message_count;
    pair.engines[1] = crate::Engine::create_group(config, 0).remove(0);
    pair.engines[0].connect(pair.now, get_address(1)).unwrap();
    pair.run(10 * MILLISECOND);
    pair
}

#[test]
fn queue_that_grows_beyond_the_receive_limit_refuses_the_excess() {
    let pair = create_pair_with_receive_limit(1000);
    let (refused_count, max_delay_ns) = run_slow_reader_on(pair, false, 0..0, |_, _| 2);
    assert!((19_000..20_000).contains(&refused_count), "{refused_count}");
    assert!(max_delay_ns < 600 * MILLISECOND, "{max_delay_ns}");
}

#[test]
fn full_receive_queue_refuses_no_closed_loop() {
    let pair = create_pair_with_receive_limit(400);
    let result = run_slow_reader_on(pair, false, 0..0, |_, open_count| 3000 - open_count);
    assert_eq!(result.0, 0);
}

#[test]
fn full_receive_queue_refuses_no_waiting_sender() {
    for receive_limit in [400, 1500] {
        let pair = create_pair_with_receive_limit(receive_limit);
        let result = run_slow_reader_on(pair, true, 0..0, |step, _| 1 + u64::from(step % 4 == 0));
        assert_eq!(result.0, 0);
    }
}

/// Returns a connected pair whose messages of 1,000 bytes take two packets.
fn create_pair_with_small_mtu(bits_per_second: Option<u64>) -> Pair {
    let mut pair = Pair::new();
    for engine in &mut pair.engines {
        let mut config = (*engine.config).clone();
        (config.mtu, config.link) = (1000, Link::new(bits_per_second));
        *engine = crate::Engine::create_group(config, 0).remove(0);
    }
    pair.engines[0].connect(pair.now, get_address(1)).unwrap();
    pair.run(100 * MILLISECOND);
    pair
}

#[test]
fn growing_queue_refuses_the_excess_at_a_small_mtu() {
    let mut pair = create_pair_with_small_mtu(Some(20_000_000));
    let data = Bytes::from(vec![0; 1000]);
    for _ in 0..6000 {
        _ = submit_message(&mut pair, get_address(1), &data, 5 * SECOND);
        pair.run(MILLISECOND / 4);
    }
    // The link carries about 220 in 100 ms.
    let queued_count = pair.engines[0].get_status().queued_short_messages;
    assert!(queued_count < 220, "{queued_count}");
    assert!(pair.list_confirmed_tags().len() > 3000);
    assert_eq!(list_failures(&pair.events[0]), []);
}

#[test]
fn backlog_at_a_small_mtu_does_not_wait_for_a_stalled_long_message() {
    let mut pair = create_pair_with_small_mtu(None);
    pair.send_to(1, 0, 4 << 20);
    pair.run_with(10 * MILLISECOND, drop_tagged_segment);
    pair.is_device_full[0] = true;
    for tag in 1..=200 {
        pair.send_to(1, tag, 1000);
        pair.run_with(MILLISECOND / 5, drop_tagged_segment);
    }
    pair.is_device_full[0] = false;
    pair.run_with(100 * MILLISECOND, drop_tagged_segment);
    assert_eq!(pair.list_confirmed_tags().len(), 200);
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

/// Returns the refusals of a sender that gradually opens up to 2,000 messages, which the reader takes in 0.2 s.
fn count_refusals_of_gradual_closed_loop(timeout_ns: Nanos) -> u64 {
    let reader = SlowReader {
        timeout_ns,
        ..SlowReader::default()
    };
    let (refused_count, _) =
        reader.run(|step, open_count| (step / 3).min(2000).saturating_sub(open_count).min(2));
    refused_count
}

#[test]
#[should_panic(expected = "journal/bugs/closed-loop-refused-by-slow-reader.md")]
fn closed_loop_that_reaches_its_limit_slowly_is_not_refused() {
    assert_eq!(
        count_refusals_of_gradual_closed_loop(5 * SECOND),
        0,
        "journal/bugs/closed-loop-refused-by-slow-reader.md"
    );
}

#[test]
fn closed_loop_within_a_fortieth_of_its_timeout_is_not_refused() {
    assert_eq!(count_refusals_of_gradual_closed_loop(10 * SECOND), 0);
}

#[test]
fn application_that_confirms_late_is_no_queue() {
    let reader = SlowReader {
        confirmation_delay_ns: 300 * MILLISECOND,
        ..SlowReader::default()
    };
    let result = reader.run(|step, _| u64::from(step > 8000 || step % 10 == 0));
    assert_eq!(result.0, 0);
}

#[test]
fn slow_reader_of_long_messages_refuses_them_at_half_of_their_timeout() {
    for length in [1100, 2000] {
        let reader = SlowReader {
            timeout_ns: SECOND / 2,
            length,
            ..SlowReader::default()
        };
        let (refused_count, max_delay_ns) = reader.run(|_, _| 2);
        assert!((19_000..20_000).contains(&refused_count), "{refused_count}");
        assert!(max_delay_ns < 260 * MILLISECOND, "{max_delay_ns}");
    }
}

#[test]
fn messages_at_twice_and_ten_times_the_capacity_wait_less_than_200_ms() {
    let delays = [2, 10].map(|factor| run_slow_reader(false, 0..0, |_, _| factor).1);
    assert!(
        delays.iter().all(|&delay| delay < 200 * MILLISECOND),
        "{delays:?} ns"
    );
}

#[test]
fn latency_is_normal_within_a_second_of_a_readers_overload() {
    let reader = SlowReader {
        first_measured_step: 19_000,
        ..SlowReader::default()
    };
    let (refused_count, max_delay_ns) = reader.run(|step, _| {
        if step < 9000 {
            2
        } else {
            u64::from(step % 5 != 0)
        }
    });
    assert!((8000..9000).contains(&refused_count), "{refused_count}");
    assert!(max_delay_ns < MILLISECOND, "{max_delay_ns}");
}

#[test]
fn backlog_of_an_outage_refuses_no_send() {
    let mut pair = create_connected_pair([4096; 2]);
    let data = Bytes::from(vec![0; 1000]);
    for step in 0..8000 {
        submit_message(&mut pair, get_address(1), &data, 5 * SECOND).unwrap();
        match step {
            1000..2200 => pair.run_with(MILLISECOND / 4, |_| Vec::new()),
            _ => pair.run(MILLISECOND / 4),
        }
    }
    assert_eq!(pair.list_confirmed_tags().len(), 8000);
}

#[test]
fn queued_cancellation_passes_a_later_pause() {
    for pauses_all_senders in [false, true] {
        let mut pair = create_connected_pair([4096; 2]);
        start_calls(&mut pair, 0..1, 10);
        pair.run(MILLISECOND);
        start_calls(&mut pair, 1..10, 10);
        for is_cancelled in [false, true] {
            if is_cancelled {
                pair.engines[0].cancel(pair.now, get_address(1).into(), 0);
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
        assert_eq!(count_cancellations(&pair), 1);
        assert_eq!(pair.engines[1].get_receive_usage(), (9, 0));
    }
}

#[test]
fn dead_peers_leave_room_for_a_live_one_within_the_total_limit() {
    for (length, dead_count) in [(10, 1000), (20_000, 1000), (4 << 20, 20)] {
        let (mut pair, data) = (Pair::new(), Bytes::from(vec![0; length]));
        for port in 1..=dead_count {
            let address = SocketAddr::from(([192, 0, 2, 9], port));
            while submit_message(&mut pair, address, &data, SECOND).is_ok() {}
        }
        assert_eq!(
            submit_message(&mut pair, get_address(1), &data, SECOND),
            Ok(())
        );
        for port in 1..=5000 {
            _ = submit_message(
                &mut pair,
                SocketAddr::from(([192, 0, 2, 10], port)),
                &data,
                SECOND,
            );
        }
        let (status, limits) = (pair.engines[0].get_status(), &pair.engines[0].config.limits);
        assert!(status.queued_short_messages <= limits.short_messages);
        assert!(status.queued_long_bytes <= limits.long_bytes);
    }
}

#[test]
fn a_few_dead_peers_leave_room_for_a_burst() {
    for (length, dead_count, burst_count) in [(10, 6, 8192), (10, 10, 256), (100_000, 3, 300)] {
        let (mut pair, data) = (Pair::new(), Bytes::from(vec![0; length]));
        for port in 1..=dead_count {
            let address = SocketAddr::from(([192, 0, 2, 9], port));
            while submit_message(&mut pair, address, &data, SECOND).is_ok() {}
        }
        for _ in 0..burst_count {
            submit_message(&mut pair, get_address(1), &data, SECOND).unwrap();
        }
    }
}

#[test]
fn twenty_peers_can_use_nine_tenths_of_the_total_limit() {
    let mut pair = Pair::new();
    for index in 0..60_000 {
        let address = SocketAddr::from(([192, 0, 2, 9], 1 + index / 3000));
        submit_message(&mut pair, address, &Bytes::new(), SECOND).unwrap();
    }
}

#[test]
fn replies_and_other_sends_have_separate_budgets() {
    for are_replies_first in [true, false] {
        let (mut pair, data) = (Pair::new(), Bytes::from(vec![0; 4 << 20]));
        start_calls(&mut pair, 0..200, 10);
        pair.run(10 * MILLISECOND);
        let (requests, now) = (list_requests(&pair), pair.now);
        for is_reply in [are_replies_first, !are_replies_first] {
            let (engine, options) = (&mut pair.engines[1], SendOptions::default());
            let accepted = requests.iter().filter(|request| match is_reply {
                true => engine
                    .reply(now, **request, (&data).into(), options)
                    .is_ok(),
                false => engine
                    .send(now, request.get_peer().into(), (&data).into(), options)
                    .is_ok(),
            });
            assert_eq!(accepted.count(), if is_reply { 128 } else { 32 });
        }
    }
}

#[test]
fn slow_sender_causes_no_refusal_of_another_hosts_messages() {
    let mut pair = create_connected_pair([4 << 20; 2]);
    let slow_host = RemoteHosts::new([192, 0, 2, 9].into());
    let data = Bytes::from(vec![0; 4_000_000]);
    let link_state = &mut pair.engines[1].bulk.link_state;
    pair.now = link_state.receive_at_50_mbps(pair.now, slow_host);
    assert!(link_state.get_receive_limit().unwrap() < 0.007);
    for _ in 0..4 {
        submit_message(&mut pair, get_address(1), &data, 500 * MILLISECOND).unwrap();
    }
    pair.run(SECOND);
    assert_eq!(list_failures(&pair.events[0]), []);
    assert_eq!(pair.list_confirmed_tags().len(), 4);
}

#[test]
fn earlier_timeout_does_not_starve_the_messages_of_a_later_outage() {
    for idle_ms in [100, 2000] {
        let mut pair = create_connected_pair([4096; 2]);
        let data = Bytes::from(vec![0; 1000]);
        submit_message(&mut pair, get_address(1), &data, 20 * MILLISECOND).unwrap();
        pair.run_with(40 * MILLISECOND, |_| Vec::new());
        pair.run(idle_ms * MILLISECOND);
        assert_eq!(list_failures(&std::mem::take(&mut pair.events[0])).len(), 1);
        for _ in 0..100 {
            submit_message(&mut pair, get_address(1), &data, SECOND).unwrap();
        }
        pair.run_with(280 * MILLISECOND, |_| Vec::new());
        pair.run(SECOND);
        assert_eq!(pair.list_confirmed_tags().len(), 100, "idle_ms = {idle_ms}");
    }
}

#[test]
fn burst_of_long_messages_loses_no_announcement() {
    const MESSAGE_COUNT: usize = 30_000;
    let mut pair = Pair::new();
    for engine in &mut pair.engines {
        let mut config = (*engine.config).clone();
        config.link = Link::new(Some(25_000_000_000));
        *engine = crate::Engine::create_group(config, 0).remove(0);
    }
    pair.send_to(1, 0, 10);
    pair.run(10 * MILLISECOND);
    let data = Bytes::from(vec![0; 4000]);
    for _ in 0..MESSAGE_COUNT {
        submit_message(&mut pair, get_address(1), &data, 5 * SECOND).unwrap();
    }
    pair.run(2 * SECOND);
    assert_eq!(pair.list_confirmed_tags().len(), 1 + MESSAGE_COUNT);
    assert_eq!(pair.engines[1].get_counters().dropped_queue_full, 0);
}

#[test]
fn reply_passes_an_announcement_window_that_unread_messages_fill() {
    let mut pair = Pair::new();
    let mut config = (*pair.engines[0].config).clone();
    (
        config.limits.max_message_bytes,
        config.limits.receive_long_bytes,
    ) = (20_000, 200_000);
    pair.engines[0] = crate::Engine::create_group(config, 0).remove(0);
    start_calls(&mut pair, 0..1, 10);
    pair.run(50 * MILLISECOND);
    pair.engines[0].set_delivery_paused(true);
    let (request, data) = (list_requests(&pair)[0], Bytes::from(vec![0; 20_000]));
    for _ in 0..5000 {
        (pair.engines[1].send(
            pair.now,
            request.get_peer().into(),
            (&data).into(),
            SendOptions::default(),
        ))
        .unwrap();
    }
    pair.run(50 * MILLISECOND);
    (pair.engines[1].reply(pair.now, request, (&data).into(), SendOptions::default())).unwrap();
    pair.run(50 * MILLISECOND);
    assert_eq!(pair.list_payloads(0), [&data]);
}

/// Side 0 is its own greedy sender, and each dequeue frees too little memory for side 1's message.
#[test]
fn shorter_messages_do_not_keep_another_peer_from_receive_memory() {
    let mut pair = Pair::new();
    let mut config = (*pair.engines[0].config).clone();
    config.limits.receive_long_bytes = 6_000_000;
    pair.engines[0] = crate::Engine::create_group(config, 0).remove(0);
    let (shorter, longer) = (
        Bytes::from(vec![0; 300_000]),
        Bytes::from(vec![0; 2_000_000]),
    );
    let send_shorter =
        |pair: &mut Pair| submit_message(pair, get_address(0), &shorter, 5 * SECOND).unwrap();
    (0..30).for_each(|_| send_shorter(&mut pair));
    let is_delivered = (0..400).any(|step| {
        if step == 20 {
            let (address, options) = (get_address(0).into(), SendOptions::default());
            (pair.engines[1].send(pair.now, address, (&longer).into(), options)).unwrap();
        }
        pair.engines[0].set_delivery_paused(true);
        pair.run(10 * MILLISECOND);
        pair.engines[0].set_delivery_paused(false);
        let Some(crate::Event::Message(message)) = pair.engines[0].poll_event(pair.now) else {
            return false;
        };
        send_shorter(&mut pair);
        message.data.len() == longer.len()
    });
    assert!(is_delivered);
}

/// Keeps 2,048 long messages open for 8 s, from a sender that waits for capacity. The reader dequeues one
/// per millisecond, or a quarter of that for the first `slow_duration_ms`. In order, each takes under 4 s.
fn check_closed_loop_of_long_messages(slow_duration_ms: u64) {
    let (mut pair, data) = (Pair::new(), Bytes::from(vec![0; 8192]));
    pair.engines[0].connect(pair.now, get_address(1)).unwrap();
    pair.run(10 * MILLISECOND);
    pair.engines[0].set_accepts_delay(true);
    let mut free_count = 2048;
    for time_ms in 0..8000 {
        for _ in 0..free_count {
            submit_message(&mut pair, get_address(1), &data, 5 * SECOND).unwrap();
        }
        if time_ms >= slow_duration_ms || time_ms % 4 == 0 {
            pair.engines[1].set_delivery_paused(false);
            pair.engines[1].poll_event(pair.now);
        }
        pair.engines[1].set_delivery_paused(true);
        pair.run(MILLISECOND);
        free_count = pair.list_confirmed_tags().len();
        for event in pair.events[0].drain(..) {
            if let crate::Event::Failed { reason, .. } = event {
                panic!("a send failed as {reason:?}: time_ms = {time_ms}");
            }
        }
    }
    assert!(pair.engines[1].counters.messages_delivered > 7500 - slow_duration_ms);
}

#[test]
fn closed_loop_of_long_messages_is_not_shed() {
    check_closed_loop_of_long_messages(0);
}

/// See `journal/bugs/closed-loop-of-long-calls-is-shed.md`.
#[test]
fn closed_loop_of_long_messages_is_not_shed_after_a_slow_start() {
    check_closed_loop_of_long_messages(500);
}

/// See `journal/bugs/closed-loop-of-long-calls-is-shed.md`.
#[test]
fn closed_loop_of_long_messages_is_not_shed_after_half_a_timeout_of_slow_reading() {
    check_closed_loop_of_long_messages(2500);
}
