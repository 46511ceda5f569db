//! The timeouts, failures and memory of replies.

use bytes::Bytes;

use super::deadlines::{create_connected_pair, list_failures, start_call};
use super::{Packets, Pair, drop_packets_of, get_address};
use crate::{
    Delivery, Engine, Event, FailureReason, MICROSECOND, MILLISECOND, Message, MessageKind, Nanos,
    RequestOrder, SECOND, SendOptions,
};

fn extract_messages(events: impl IntoIterator<Item = Event>) -> impl Iterator<Item = Message> {
    events.into_iter().filter_map(|event| match event {
        Event::Message(message) => Some(message),
        _ => None,
    })
}

/// Replies to side 1's messages, from the newest to the oldest.
fn reply_to_all(pair: &mut Pair, length: usize, timeout_ns: Nanos) {
    let data = Bytes::from(vec![0; length]);
    for request in extract_messages(pair.events[1].drain(..).rev()) {
        let options = SendOptions { tag: 0, timeout_ns };
        pair.engines[1]
            .reply(pair.now, request.id, (&data).into(), options)
            .unwrap();
    }
}

fn create_pair_with_request(timeout_ns: Nanos) -> Pair {
    let mut pair = create_connected_pair([1 << 20; 2]);
    start_call(&mut pair, 100, timeout_ns);
    pair.run(MILLISECOND);
    pair
}

/// Runs for `duration`, with `read_events` as side 0's application.
fn run_with_reader(
    pair: &mut Pair,
    duration: Nanos,
    mut read_events: impl FnMut(&mut Engine, Nanos),
) {
    const STEP_NS: Nanos = 20 * MICROSECOND;
    for _ in 0..duration / STEP_NS {
        let now = pair.now;
        read_events(&mut pair.engines[0], now);
        pair.events[1].extend(std::iter::from_fn(|| pair.engines[1].poll_event(now)));
        for side in 0..2 {
            let mut packets = Packets::default();
            pair.engines[side].handle_timers(now);
            pair.engines[side].transmit(now, &mut packets);
            for packet in packets.0 {
                pair.engines[1 - side].handle_packet(now, &packet, true);
            }
        }
        pair.now += STEP_NS;
    }
}

fn assert_reply_failed(pair: &Pair) {
    assert!(pair.list_payloads(0).is_empty());
    let failures = list_failures(&pair.events[0]);
    assert!(
        matches!(failures[..], [(reason, Delivery::Yes)] if reason.as_str() == "reply_failed"),
        "{failures:?}"
    );
}

#[test]
fn reply_is_not_dequeued_after_its_timeout() {
    for (length, unread_ms) in [(100, 110), (100, 2000), (100_000, 110)] {
        let mut pair = create_pair_with_request(60 * SECOND);
        reply_to_all(&mut pair, length, 100 * MILLISECOND);
        run_with_reader(&mut pair, unread_ms * MILLISECOND, |_, _| {});
        assert_eq!(
            list_failures(&pair.events[1]),
            [(FailureReason::Timeout, Delivery::Unknown)]
        );
        pair.run(10 * MILLISECOND);
        assert_reply_failed(&pair);
    }
}

#[test]
fn reply_that_expires_unsent_fails_its_call() {
    let mut pair = create_pair_with_request(60 * SECOND);
    reply_to_all(&mut pair, 1 << 20, 10 * MILLISECOND);
    pair.run_with(20 * MILLISECOND, drop_packets_of(0));
    pair.run(100 * MILLISECOND);
    assert_reply_failed(&pair);
}

#[test]
fn reply_that_expires_during_an_outage_fails_its_call_on_the_next_path() {
    let mut pair = create_pair_with_request(60 * SECOND);
    reply_to_all(&mut pair, 100, 10 * MILLISECOND);
    pair.run_with(20 * MILLISECOND, |_| Vec::new());
    for engine in &mut pair.engines {
        engine.reconnect_all(pair.now);
    }
    pair.run(2 * SECOND);
    assert_reply_failed(&pair);
}

#[test]
fn held_reply_does_not_time_out_with_its_call() {
    let mut pair = create_pair_with_request(380 * MILLISECOND);
    reply_to_all(&mut pair, 100, 5 * SECOND);
    run_with_reader(&mut pair, 370 * MILLISECOND, |_, _| {});
    pair.now += 330 * MILLISECOND;
    pair.run(100 * MILLISECOND);
    assert_eq!(
        pair.events.each_ref().map(|events| list_failures(events)),
        [
            [(FailureReason::Timeout, Delivery::Yes)],
            [(FailureReason::Cancelled, Delivery::No)]
        ]
    );
}

#[test]
fn reply_to_a_one_way_message_does_not_delay_its_receipt() {
    let mut pair = create_connected_pair([4096; 2]);
    pair.send_to(1, 7, 100);
    run_with_reader(&mut pair, 20 * MICROSECOND, |_, _| {});
    pair.events[1].push(pair.engines[1].poll_event(pair.now).unwrap());
    reply_to_all(&mut pair, 100, SECOND);
    pair.run(MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [7]);
}

#[test]
fn unread_replies_are_bounded_and_can_be_read_in_the_order_of_their_calls() {
    const LIMIT_BYTES: usize = 4 << 20;
    const REPLY_BYTES: usize = LIMIT_BYTES / 64;
    const CALL_COUNT: u64 = 800;
    let mut pair = Pair::new();
    let mut config = (*pair.engines[0].config).clone();
    config.limits.receive_long_bytes = LIMIT_BYTES;
    pair.engines[0] = Engine::create_group(config, 0).remove(0);
    for tag in 0..CALL_COUNT {
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        pair.engines[0]
            .call(pair.now, get_address(1).into(), b"call".into(), options)
            .unwrap();
    }
    pair.run(20 * MILLISECOND);
    reply_to_all(&mut pair, REPLY_BYTES, 5 * SECOND);
    let (mut unread, mut next_tag) = (Vec::new(), 0);
    for is_reading in [false, true] {
        run_with_reader(&mut pair, SECOND, |engine, now| {
            unread.extend(extract_messages(std::iter::from_fn(|| {
                engine.poll_event_deferred(now)
            })));
            assert!(unread.len() * REPLY_BYTES <= LIMIT_BYTES + LIMIT_BYTES / 8);
            let kind = MessageKind::Reply { tag: next_tag };
            for reply in unread.extract_if(.., |reply| is_reading && reply.kind == kind) {
                engine.confirm(now, reply.id);
                next_tag += 1;
            }
        });
    }
    assert_eq!(
        (next_tag, pair.engines[0].get_receive_usage()),
        (CALL_COUNT, (0, 0))
    );
}

/// Makes calls that the engine accepts in the order of `call_times`, and returns their requests with those times.
fn make_timed_calls(
    pair: &mut Pair,
    call_times: &[u8],
    length: usize,
) -> Vec<(u8, crate::MessageId)> {
    for &time in call_times {
        let (destination, payload) = (super::get_address(1).into(), vec![time; length]);
        pair.engines[0].set_call_time(Some(time.into()));
        (pair.engines[0].call(
            pair.now,
            destination,
            payload[..].into(),
            Default::default(),
        ))
        .unwrap();
    }
    pair.run(500 * MILLISECOND);
    let find_request = |event| match event {
        Event::Message(request) => Some((request.data[0], request.id)),
        _ => None,
    };
    pair.events[1].drain(..).filter_map(find_request).collect()
}

#[test]
fn requests_have_the_order_in_which_their_calls_were_made() {
    for (length, is_forced_tcp) in [
        (1, false),
        (5000, false),
        (500_000, false),
        (1, true),
        (5000, true),
        (500_000, true),
    ] {
        let mut pair = Pair::new();
        pair.engines[0].set_forced_tcp(pair.now, None, is_forced_tcp);
        let expected = Vec::from_iter(1..=40);
        let mut call_times = expected.clone();
        let mut random = fastrand::Rng::with_seed(length as u64);
        call_times
            .chunks_mut(10)
            .for_each(|times| random.shuffle(times));
        let mut requests = make_timed_calls(&mut pair, &call_times, length);
        requests.sort_by_key(|(_, id)| id.get_order());
        assert_eq!(
            Vec::from_iter(requests.iter().map(|request| request.0)),
            expected
        );
    }
}

#[test]
fn serialized_identifier_has_an_order_only_if_its_call_was_overtaken() {
    let mut requests = make_timed_calls(&mut Pair::new(), &[2, 1], 1);
    requests[0].1.is_requeued = true;
    let lengths = requests.iter().map(|(_, id)| {
        let bytes = borsh::to_vec(id).unwrap();
        let copy: crate::MessageId = borsh::from_slice(&bytes).unwrap();
        assert_eq!(format!("{copy:?}"), format!("{id:?}"));
        bytes.len()
    });
    assert_eq!(Vec::from_iter(lengths), [45, 61]);
}

/// Returns how many of `requests` arrived with a `CallOrder` frame.
fn count_call_orders(requests: impl Iterator<Item = crate::MessageId>) -> usize {
    requests
        .filter(|id| id.get_order() != RequestOrder::from_number(id.number))
        .count()
}

#[test]
fn overtaken_calls_have_a_call_order() {
    for (length, is_forced_tcp) in [1, 5000, 500_000]
        .into_iter()
        .flat_map(|length| [(length, false), (length, true)])
    {
        let mut pair = Pair::new();
        pair.engines[0].set_forced_tcp(pair.now, None, is_forced_tcp);
        // The first calls are queued before the handshake.
        for call_times in [[3, 1, 2], [6, 4, 5]] {
            let requests = make_timed_calls(&mut pair, &call_times, length);
            let order_count = count_call_orders(requests.iter().map(|request| request.1));
            assert_eq!((requests.len(), order_count), (3, 2));
        }
    }
}

#[test]
fn calls_of_a_batch_with_descending_tags_need_no_call_order() {
    let mut pair = Pair::new();
    for tag in (0..10).rev() {
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        (pair.engines[0].call(pair.now, get_address(1).into(), b"".into(), options)).unwrap();
    }
    pair.run(500 * MILLISECOND);
    let requests = Vec::from_iter(extract_messages(pair.events[1].drain(..)));
    let order_count = count_call_orders(requests.iter().map(|request| request.id));
    assert_eq!((requests.len(), order_count), (10, 0));
}

#[test]
fn overtaken_call_is_answered_although_later_replies_fill_the_budget() {
    let mut pair = Pair::new();
    let mut config = crate::Config::clone(&pair.engines[1].config);
    config.limits.short_messages_per_peer = 1;
    pair.engines[1] = crate::Engine::create_group(config, 0).remove(0);
    pair.defers_receipts = true;
    // Each reply has arrived, and is unread, before the next call reaches the engine.
    let are_accepted = [20, 40, 50, 30, 10].map(|time| {
        let request = make_timed_calls(&mut pair, &[time], 1)[0].1;
        let result = pair.engines[1].reply(pair.now, request, b"".into(), Default::default());
        pair.run(MILLISECOND);
        result.is_ok()
    });
    assert_eq!(are_accepted, [true, true, false, true, true]);
}
