//! Messages that cannot be delivered in time, and replies that cannot be delivered at all.

use super::{Packets, Pair, get_address};
use crate::{Delivery, Event, FailureReason, MILLISECOND, Nanos, SECOND, SendOptions};

pub(super) fn start_call(pair: &mut Pair, length: usize, timeout_ns: Nanos) {
    let options = SendOptions { tag: 9, timeout_ns };
    pair.engines[0]
        .call(
            pair.now,
            get_address(1).into(),
            vec![0; length][..].into(),
            options,
        )
        .unwrap();
}

pub(super) fn create_connected_pair(size_limits: [usize; 2]) -> Pair {
    let mut pair = Pair::new();
    for (engine, limit) in pair.engines.iter_mut().zip(size_limits) {
        std::sync::Arc::make_mut(&mut engine.config)
            .limits
            .max_message_bytes = limit;
    }
    pair.send_to(1, 0, 10);
    pair.run(10 * MILLISECOND);
    pair.events = Default::default();
    pair
}

pub(super) fn list_failures(events: &[Event]) -> Vec<(FailureReason, Delivery)> {
    let get_failure = |event: &Event| match *event {
        Event::Failed {
            reason, delivery, ..
        } => Some((reason, delivery)),
        _ => None,
    };
    events.iter().filter_map(get_failure).collect()
}

#[test]
fn a_queued_request_is_refused_before_its_deadline_and_never_delivered() {
    let mut pair = create_connected_pair([4096; 2]);
    pair.engines[1].set_delivery_paused(true);
    start_call(&mut pair, 100, 200 * MILLISECOND);
    pair.run(190 * MILLISECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::Backpressure, Delivery::No)]
    );
    pair.engines[1].set_delivery_paused(false);
    pair.run(SECOND);
    assert!(pair.list_payloads(1).is_empty());
}

#[test]
fn a_request_that_expired_during_its_retransmissions_is_not_delivered() {
    let mut pair = create_connected_pair([4096; 2]);
    start_call(&mut pair, 100, 20 * MILLISECOND);
    pair.run_with(50 * MILLISECOND, |_| Vec::new());
    pair.run(SECOND);
    assert!(pair.list_payloads(1).is_empty());
    assert_eq!(pair.engines[1].get_counters().dropped_overload, 1);
}

#[test]
fn a_reply_over_either_limit_fails_its_call() {
    for (size_limits, length) in [([500, 9000], 600), ([500, 9000], 8000), ([9000, 500], 600)] {
        let mut pair = create_connected_pair(size_limits);
        start_call(&mut pair, 100, 5 * SECOND);
        pair.run(MILLISECOND);
        reply_to_request(&mut pair, length);
        pair.run(30 * MILLISECOND);
        assert_eq!(
            list_failures(&pair.events[0]),
            [(FailureReason::TooLarge, Delivery::Yes)]
        );
        assert_eq!(pair.engines[0].get_counters().failed_too_large, 1);
    }
}

#[test]
fn a_smaller_reply_can_replace_an_oversized_one() {
    let mut pair = create_connected_pair([500; 2]);
    start_call(&mut pair, 100, 5 * SECOND);
    for length in [600, 10] {
        pair.run(MILLISECOND);
        reply_to_request(&mut pair, length);
    }
    pair.run(SECOND);
    assert_eq!(pair.list_payloads(0), [[0; 10]]);
}

#[test]
fn repeated_reports_of_an_oversized_reply_cause_one_refusal() {
    let packet_counts = [1, 10_000].map(|report_count| {
        let mut pair = create_connected_pair([500; 2]);
        start_call(&mut pair, 100, 5 * SECOND);
        pair.run(MILLISECOND);
        for _ in 0..report_count {
            reply_to_request(&mut pair, 600);
        }
        pair.run(100 * MILLISECOND);
        assert_eq!(pair.engines[0].get_counters().failed_too_large, 1);
        pair.engines[1].get_counters().packets_sent
    });
    assert_eq!(packet_counts[1], packet_counts[0]);
}

fn reply_to_request(pair: &mut Pair, length: usize) {
    let Event::Message(request) = &pair.events[1][0] else {
        panic!("the first event is not the request")
    };
    let result = pair.engines[1].reply(
        pair.now,
        request.id,
        vec![0; length][..].into(),
        SendOptions::default(),
    );
    assert_eq!(
        result.is_ok(),
        length <= pair.engines[1].config.limits.max_message_bytes
    );
}

#[test]
fn message_times_out_while_the_device_takes_nothing() {
    struct FullDevice;
    impl crate::Output for FullDevice {
        fn has_capacity(&mut self) -> bool {
            false
        }

        fn send_packet(&mut self, _: crate::Packet<'_>) {
            panic!("the device has no capacity");
        }

        fn write_stream(&mut self, _: crate::StreamId, _: &[u8]) -> usize {
            0
        }
    }
    let mut pair = create_connected_pair([1000; 2]);
    pair.run(SECOND);
    start_call(&mut pair, 10, MILLISECOND);
    let engine = &mut pair.engines[0];
    for now in (0..10).map(|step| pair.now + step * MILLISECOND) {
        engine.handle_timers(now);
        engine.transmit(now, &mut FullDevice);
    }
    let events = Vec::from_iter(engine.poll_event(pair.now + 10 * MILLISECOND));
    assert_eq!(
        list_failures(&events),
        [(FailureReason::Timeout, Delivery::No)]
    );
}

/// Runs both sides once, with side 0's clock ahead by `lead_ns`. Returns side 0's packets.
fn run_with_clock_lead(pair: &mut Pair, lead_ns: Nanos) -> Vec<Vec<u8>> {
    let mut packets = [Packets::default(), Packets::default()];
    for (side, now) in [(0, pair.now + lead_ns), (1, pair.now)] {
        let engine = &mut pair.engines[side];
        engine.handle_timers(now);
        pair.events[side].extend(std::iter::from_fn(|| engine.poll_event(now)));
        engine.transmit(now, &mut packets[side]);
    }
    for packet in &packets[1].0 {
        pair.engines[0].handle_packet(pair.now + lead_ns, packet, true);
    }
    pair.now += MILLISECOND / 10;
    std::mem::take(&mut packets[0].0)
}

#[test]
fn message_is_not_delivered_after_a_faster_clock_has_reported_its_timeout() {
    // The sender's clock gains 1% of the silence.
    const LEAD_NS: Nanos = 50 * MILLISECOND;
    for (delay_ns, expected_count) in [(30 * MILLISECOND, 0), (0, 1)] {
        let mut pair = create_connected_pair([4096; 2]);
        pair.run(5 * SECOND);
        pair.now += LEAD_NS;
        start_call(&mut pair, 100, 20 * MILLISECOND);
        pair.now -= LEAD_NS;
        let (start, mut packets) = (pair.now, Vec::new());
        while pair.now < start + 100 * MILLISECOND {
            packets.extend(run_with_clock_lead(&mut pair, LEAD_NS));
            for packet in packets.extract_if(.., |_| pair.now >= start + delay_ns) {
                pair.engines[1].handle_packet(pair.now, &packet, true);
            }
        }
        assert_eq!(
            pair.list_payloads(1).len(),
            expected_count,
            "delay_ns = {delay_ns}"
        );
    }
}

#[test]
fn refusal_that_is_lost_with_its_path_is_repeated() {
    let mut pair = create_connected_pair([4096, 50]);
    start_call(&mut pair, 100, 60 * SECOND);
    pair.run_with(MILLISECOND, super::drop_packets_of(1));
    pair.engines[0].reconnect_all(pair.now);
    pair.run_with(MILLISECOND, super::drop_packets_of(1));
    pair.engines[1].reconnect_all(pair.now);
    pair.run(2 * SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::TooLarge, Delivery::No)]
    );
}

/// Returns how long after its call's deadline a lost reply fails, if all of the caller's bytes take `delay_ms`.
fn measure_reply_lateness_ms(delay_ms: u64) -> u64 {
    const TIMEOUT_MS: u64 = 3000;
    let (mut pair, mut queue) = (Pair::new(), std::collections::VecDeque::new());
    pair.engines[0].set_forced_tcp(pair.now, None, true);
    start_call(&mut pair, 10, TIMEOUT_MS * MILLISECOND);
    for time_ms in 0..2 * TIMEOUT_MS {
        for side in 0..2 {
            let (engine, mut packets) = (&mut pair.engines[side], Packets::default());
            engine.handle_timers(pair.now);
            match engine.poll_event(pair.now) {
                Some(Event::Message(request)) => {
                    let options = SendOptions::default();
                    (engine.reply(pair.now, request.id, b"reply".into(), options)).unwrap();
                    pair.is_disconnected = true;
                }
                Some(Event::Failed { .. }) if side == 1 => {
                    return time_ms
                        .checked_sub(TIMEOUT_MS)
                        .expect("the reply has failed early");
                }
                _ => {}
            }
            engine.transmit(pair.now, &mut packets);
            if side == 0 {
                queue.push_back(std::mem::take(&mut packets.1));
                packets.1 = (time_ms >= delay_ms)
                    .then(|| queue.pop_front())
                    .flatten()
                    .unwrap_or_default();
            }
            packets.1.retain(|_| !pair.is_disconnected);
            pair.run_streams(side, packets.1);
        }
        pair.now += MILLISECOND;
    }
    panic!("the reply has no outcome");
}

#[test]
fn lost_reply_is_late_by_no_more_than_the_delay_from_its_caller() {
    for delay_ms in [0, 40, 110] {
        let lateness_ms = measure_reply_lateness_ms(delay_ms);
        assert!(
            lateness_ms <= delay_ms + 30,
            "{lateness_ms} ms at a delay of {delay_ms} ms"
        );
    }
}

#[test]
#[should_panic(expected = "journal/bugs/reply-timeout-is-imprecise.md")]
fn lost_reply_times_out_with_its_call_although_every_packet_of_its_caller_is_late() {
    assert!(
        measure_reply_lateness_ms(110) <= 50,
        "see journal/bugs/reply-timeout-is-imprecise.md"
    );
}
