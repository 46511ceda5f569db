//! Echoes that include the time for which the token was held.

use super::{Packets, Pair, create_engine};
use crate::{Config, Engine, LEASE_NS, MILLISECOND, Nanos, SECOND, format_default_name};

/// Returns a pair that has exchanged one message and then been silent for `silence`. Side 0 has a
/// default name.
fn create_silent_pair(silence: Nanos) -> Pair {
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[0].config);
    config.name = format_default_name(config.address, config.incarnation);
    pair.engines[0] = Engine::create_group(config, 0).remove(0);
    // The silence follows the path's dial-back check.
    pair.send_to(1, 0, 100);
    pair.run(SECOND);
    pair.events = Default::default();
    pair.send_to(1, 0, 100);
    pair.run(silence);
    assert_eq!(pair.list_confirmed_tags(), [0]);
    pair
}

/// Transmits from `side` now, and gives the packets to the other side with the time `arrival`.
fn forward_packets(pair: &mut Pair, side: usize, arrival: Nanos) {
    let mut packets = Packets::default();
    pair.engines[side].transmit(pair.now, &mut packets);
    assert!(!packets.0.is_empty());
    for packet in packets.0 {
        pair.engines[1 - side].handle_packet(arrival, &packet, true);
    }
}

/// Sends a message that takes `delay` to arrive. Returns whether it is delivered on arrival.
fn send_with_delay(pair: &mut Pair, length: usize, delay: Nanos) -> bool {
    pair.send_to(1, 1, length);
    forward_packets(pair, 0, pair.now + delay);
    pair.now += delay;
    pair.engines[1].poll_event(pair.now).is_some()
}

#[test]
fn message_after_silence_is_delivered_without_a_round_trip() {
    for (silence_ms, length) in [
        (400, 100),
        (5000, 3000),
        (9900, 100),
        (19_900, 100),
        (65_000, 100),
    ] {
        let mut pair = create_silent_pair(silence_ms * MILLISECOND);
        assert!(
            send_with_delay(&mut pair, length, 20 * MILLISECOND),
            "silence_ms = {silence_ms}"
        );
    }
}

#[test]
fn message_older_than_the_lease_is_held_even_if_the_receivers_clock_is_slow() {
    // The receiver's clock has lost 2% of the silence.
    let mut pair = create_silent_pair(5 * SECOND);
    assert!(!send_with_delay(
        &mut pair,
        100,
        LEASE_NS - 100 * MILLISECOND
    ));
}

#[test]
fn echo_from_the_future_does_not_renew_the_lease() {
    let mut pair = create_silent_pair(SECOND);
    let stopped_time = pair.now;
    pair.now += SECOND;
    pair.send_to(1, 1, 100);
    forward_packets(&mut pair, 0, stopped_time);
    assert!(pair.engines[1].poll_event(stopped_time).is_none());
}

#[test]
fn pause_before_a_token_is_read_is_not_holding_time() {
    let mut pair = create_silent_pair(SECOND);
    // Side 0 reads its clock and pauses. Side 1 asks for an echo 2 s later.
    let stale_time = pair.now;
    assert!(!send_with_delay(&mut pair, 100, 2 * SECOND));
    forward_packets(&mut pair, 1, stale_time);
    pair.engines[0].transmit(stale_time, &mut Packets::default());
    assert!(!send_with_delay(&mut pair, 100, 2 * SECOND));
}

#[test]
fn named_sender_needs_a_round_trip_after_a_silence() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 100);
    pair.run(SECOND);
    assert!(!send_with_delay(&mut pair, 100, MILLISECOND));
    pair.run(10 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0, 1]);
}

#[test]
fn message_that_is_read_after_half_of_its_timeout_needs_no_round_trip() {
    let mut pair = create_silent_pair(250 * MILLISECOND);
    let options = crate::SendOptions {
        tag: 1,
        timeout_ns: 25 * MILLISECOND,
    };
    (pair.engines[0].send(
        pair.now,
        super::get_address(1).into(),
        b"late".into(),
        options,
    ))
    .unwrap();
    let arrival = pair.now + 16 * MILLISECOND;
    forward_packets(&mut pair, 0, arrival);
    let Some(crate::Event::Message(message)) = pair.engines[1].poll_event_deferred(arrival) else {
        panic!("the message is held");
    };
    assert!(pair.engines[1].renew_validity(arrival, message.id) > Some(arrival));
}

/// Makes 300 sends with a timeout of 25 ms, `interval_ms` apart. The receiver runs every 16 ms if it
/// `is_polled` at that time. No send after the first 150 ms may fail.
fn check_sends_to_periodic_poller(interval_ms: u64, is_polled: impl Fn(u64) -> bool) {
    let mut pair = create_silent_pair(250 * MILLISECOND);
    let mut unread = Packets::default();
    for time_ms in 0..300 * interval_ms {
        if time_ms % interval_ms == 0 {
            let options = crate::SendOptions {
                tag: time_ms,
                timeout_ns: 25 * MILLISECOND,
            };
            let destination = super::get_address(1).into();
            (pair.engines[0].send(pair.now, destination, b"data".into(), options)).unwrap();
        }
        pair.engines[0].handle_timers(pair.now);
        pair.engines[0].transmit(pair.now, &mut unread);
        if time_ms % 16 == 0 && is_polled(time_ms) {
            let ([sender, receiver], mut answers) = (&mut pair.engines, Packets::default());
            let [read_time, answer_time, arrival_time] =
                [10, 20, 30].map(|delay| pair.now + delay * crate::MICROSECOND);
            for packet in unread.0.drain(..) {
                receiver.handle_packet(read_time, &packet, true);
            }
            receiver.handle_timers(read_time);
            while receiver.poll_event(read_time).is_some() {}
            receiver.transmit(answer_time, &mut answers);
            for packet in answers.0 {
                sender.handle_packet(arrival_time, &packet, true);
            }
        }
        pair.now += MILLISECOND;
    }
    let failure_count = std::iter::from_fn(|| pair.engines[0].poll_event(pair.now))
        .filter(|event| matches!(event, crate::Event::Failed { tag: 150.., .. }))
        .count();
    assert_eq!(
        failure_count, 0,
        "sends failed long after the last missed poll: interval_ms = {interval_ms}"
    );
}

#[test]
fn one_timeout_at_a_periodic_poller_fails_no_later_send() {
    for interval_ms in [307, 101, 37, 21, 9, 5, 2] {
        check_sends_to_periodic_poller(interval_ms, |time_ms| time_ms >= 32);
    }
}

/// See `journal/bugs/periodic-poller-misses-short-timeouts.md`.
#[test]
#[should_panic(expected = "sends failed long after the last missed poll")]
fn two_timeouts_at_a_periodic_poller_fail_no_later_send() {
    check_sends_to_periodic_poller(21, |time_ms| time_ms == 32 || time_ms >= 80);
}

#[test]
fn drift_during_sparse_sends_fails_no_short_timeout() {
    for (has_default_name, length) in [(true, 100), (false, 100), (false, 1_000_000)] {
        let mut pair = if has_default_name {
            create_silent_pair(SECOND)
        } else {
            Pair::new()
        };
        pair.send_to(1, 0, 100);
        pair.run(SECOND);
        let mut confirmed_count = 0;
        for step in 0..300_000 {
            // The receiver's clock is 1% fast.
            let times = [100, 101].map(|rate| pair.now + step * rate * crate::MICROSECOND);
            if step % 20_000 == 0 {
                let options = crate::SendOptions {
                    tag: step,
                    timeout_ns: if step < 200_000 {
                        SECOND
                    } else {
                        25 * MILLISECOND
                    },
                };
                let (destination, payload) = (super::get_address(1).into(), vec![0; length]);
                (pair.engines[0].send(times[0], destination, payload[..].into(), options)).unwrap();
            }
            for side in 0..2 {
                let (engine, mut packets) = (&mut pair.engines[side], Packets::default());
                engine.handle_timers(times[side]);
                while let Some(event) = engine.poll_event(times[side]) {
                    assert!(
                        !matches!(event, crate::Event::Failed { .. }),
                        "length = {length}: {event:?}"
                    );
                    confirmed_count += u32::from(matches!(event, crate::Event::Confirmed { .. }));
                }
                engine.transmit(times[side], &mut packets);
                for packet in packets.0 {
                    pair.engines[1 - side].handle_packet(times[1 - side], &packet, true);
                }
            }
        }
        assert_eq!(confirmed_count, 15);
    }
}

/// Returns whether side 1 gets a message of `length` bytes within 25 s if it runs for one pass in every
/// `interval`, and like a `Poller` up to 50 ms more for a lease renewal or partial input.
/// Its packets wait for it, and its kernel accepts connections meanwhile.
fn send_to_periodic_receiver(length: usize, interval: Nanos) -> bool {
    run_periodic_receiver(create_silent_pair(SECOND), length, interval)
}

fn run_periodic_receiver(mut pair: Pair, length: usize, interval: Nanos) -> bool {
    let options = crate::SendOptions {
        tag: 1,
        timeout_ns: 25 * SECOND,
    };
    let (destination, payload) = (super::get_address(1).into(), vec![7; length]);
    pair.engines[0]
        .send(pair.now, destination, payload[..].into(), options)
        .unwrap();
    let (end, mut input) = (pair.now + options.timeout_ns, Vec::<Vec<u8>>::new());
    let mut turn_at = pair.now + interval;
    let mut poll_at = turn_at;
    while pair.now < end {
        let mut output = Packets::default();
        pair.engines[0].handle_timers(pair.now);
        while pair.engines[0].poll_event(pair.now).is_some() {}
        pair.engines[0].transmit(pair.now, &mut output);
        input.append(&mut output.0);
        pair.run_streams(0, output.1);
        if pair.now >= poll_at {
            let (receiver, mut output) = (&mut pair.engines[1], Packets::default());
            for packet in input.drain(..) {
                receiver.handle_packet(pair.now, &packet, true);
            }
            receiver.handle_timers(pair.now);
            while let Some(event) = receiver.poll_event(pair.now) {
                if matches!(event, crate::Event::Message(_)) {
                    return true;
                }
            }
            receiver.transmit(pair.now, &mut output);
            let awaits_input = interval > crate::timeouts::LEASE_NS && receiver.has_partial_input();
            if (receiver.has_held_messages() || awaits_input)
                && pair.now < turn_at + 50 * MILLISECOND
            {
                poll_at = pair.now + MILLISECOND / 10;
            } else {
                turn_at += interval;
                poll_at = turn_at;
            }
            for packet in &output.0 {
                pair.engines[0].handle_packet(pair.now, packet, true);
            }
            pair.run_streams(1, output.1);
        }
        let deadline = pair.engines[0].get_next_deadline().min(poll_at);
        pair.now = deadline.max(pair.now + 5 * crate::MICROSECOND);
    }
    false
}

#[test]
fn rarely_polled_receiver_gets_a_short_message() {
    assert!(send_to_periodic_receiver(100, SECOND));
}

#[test]
fn rarely_polled_receiver_gets_a_long_message() {
    assert!(send_to_periodic_receiver(4_000_000, 200 * MILLISECOND));
    assert!(
        send_to_periodic_receiver(4_000_000, SECOND),
        "every path ended before the message"
    );
}

fn check_periodic_receiver_on_slow_link(opening_side: usize, is_fail_fast: bool) {
    let mut pair = Pair::new();
    for engine in &mut pair.engines {
        let link = crate::Link::new(Some(100_000_000));
        let config = crate::Config {
            link,
            ..(*engine.config).clone()
        };
        *engine = crate::Engine::create_group(config, 0).remove(0);
    }
    let address = super::get_address(1 - opening_side);
    pair.engines[opening_side]
        .connect(pair.now, address)
        .unwrap();
    pair.run(MILLISECOND);
    pair.send_to(1, 0, 10);
    pair.run(SECOND);
    pair.engines[0].set_fail_fast(is_fail_fast);
    assert!(
        run_periodic_receiver(pair, 4_000_000, SECOND),
        "every path ended before the message"
    );
}

#[test]
fn rarely_polled_receiver_gets_a_long_message_on_a_slow_link() {
    check_periodic_receiver_on_slow_link(0, false);
}

#[test]
fn rarely_polled_initiator_gets_a_long_message_on_a_slow_link() {
    check_periodic_receiver_on_slow_link(1, false);
}

/// See `journal/bugs/rare-poller-long-message.md`.
#[test]
#[should_panic(expected = "every path ended before the message")]
fn rarely_polled_receiver_gets_a_long_fail_fast_message_on_a_slow_link() {
    check_periodic_receiver_on_slow_link(0, true);
}

/// Returns whether a message is confirmed while each packet of its sender queues for `delay_ms`.
fn send_through_standing_queue(delay_ms: u64, leases_ms: [u64; 2]) -> bool {
    let (mut pair, mut queue) = (Pair::new(), std::collections::VecDeque::new());
    pair.engines = [0, 1].map(|side| create_engine_with_leases(side, leases_ms[side], 300));
    pair.now = pair
        .engines
        .iter()
        .map(Engine::get_ready_time)
        .max()
        .unwrap();
    pair.send_to(1, 0, 100);
    pair.run(SECOND);
    pair.send_to(1, 1, 100);
    for time_ms in 0..3000 {
        while let Some((_, packet)) = queue.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            let packet: Vec<u8> = packet;
            pair.engines[1].handle_packet(pair.now, &packet, true);
        }
        // A new connection would not meet the queue.
        pair.is_disconnected = true;
        pair.run_with(MILLISECOND, |packet| {
            let other_packets = super::drop_packets_of(0)(packet.clone());
            queue.extend(
                other_packets
                    .is_empty()
                    .then_some((time_ms + delay_ms, packet)),
            );
            other_packets
        });
    }
    pair.list_confirmed_tags() == [0, 1]
}

fn create_engine_with_leases(side: usize, lease_ms: u64, predecessor_lease_ms: u64) -> Engine {
    let config = Config {
        lease_ns: lease_ms * MILLISECOND,
        predecessor_lease_ns: predecessor_lease_ms * MILLISECOND,
        ..Config::clone(&create_engine(side, 1 + side as u64, 0).config)
    };
    Engine::create_group(config, 0).remove(0)
}

#[test]
#[should_panic(expected = "journal/bugs/round-trip-exceeds-lease.md")]
fn message_passes_a_queue_of_320_ms_with_default_settings() {
    let default_leases_ms = [create_engine(0, 1, 0).config.lease_ns / MILLISECOND; 2];
    assert!(send_through_standing_queue(250, default_leases_ms));
    assert!(
        send_through_standing_queue(320, default_leases_ms),
        "see journal/bugs/round-trip-exceeds-lease.md"
    );
}

#[test]
fn message_passes_a_queue_only_within_the_shorter_lease_of_its_pair() {
    for (delay_ms, leases_ms, is_delivery_expected) in [
        (250, [300, 300], true),
        (320, [1000, 300], false),
        (320, [300, 1000], false),
        (330, [350, 1000], true),
        (370, [350, 1000], false),
        (370, [1000, 350], false),
        (370, [1000, 1000], true),
    ] {
        assert_eq!(
            send_through_standing_queue(delay_ms, leases_ms),
            is_delivery_expected,
            "delay_ms = {delay_ms}, leases_ms = {leases_ms:?}"
        );
    }
}

#[test]
fn start_is_silent_for_the_longer_of_its_own_and_its_predecessors_lease() {
    let ready_times = [(300, 300), (1000, 300), (300, 1000)].map(|(own_ms, predecessor_ms)| {
        create_engine_with_leases(0, own_ms, predecessor_ms).get_ready_time() / MILLISECOND
    });
    assert_eq!(ready_times, [306, 1020, 1020]);
}
