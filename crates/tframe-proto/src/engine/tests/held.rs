//! Messages that wait for a lease renewal.

use std::cell::Cell;
use std::sync::Arc;

use super::deadlines::list_failures;
use super::{Pair, create_payload, get_address};
use crate::{
    Config, Delivery, Destination, Engine, Event, FailureReason, Limits, MILLISECOND, Message,
    MessageKind, Nanos, SECOND, SendOptions,
};

const LONG_BYTES: usize = 100_000;

thread_local! {
/// What the engines of `create_small_pair` read as the current time, if it is after their `now`.
static CLOCK: Cell<Nanos> = const { Cell::new(0) };
}

/// Returns a pair whose receive limits are more than half full with six messages.
fn create_small_pair() -> Pair {
    let mut pair = Pair::new();
    for engine in &mut pair.engines {
        let mut config = Config::clone(&engine.config);
        config.limits = Limits {
            max_message_bytes: LONG_BYTES,
            receive_long_bytes: 10 * LONG_BYTES,
            receive_short_messages: 10,
            ..config.limits
        };
        config.read_clock = || CLOCK.get();
        *engine = Engine::create_group(config, 0).remove(0);
    }
    pair
}

/// Queues `count` messages at side 1, which dequeues none.
fn queue_messages(pair: &mut Pair, count: u64, length: usize, timeout_ns: Nanos) {
    pair.engines[1].set_delivery_paused(true);
    for tag in 0..count {
        let payload = create_payload(tag, length);
        let options = SendOptions { tag, timeout_ns };
        pair.engines[0]
            .send(pair.now, get_address(1).into(), payload[..].into(), options)
            .unwrap();
    }
    pair.run(100 * MILLISECOND);
    assert_eq!(pair.engines[1].count_queued_messages() as u64, count);
}

/// Lets the replies to `count` calls of side 0 arrive without a valid lease, and starts an outage of 400 ms.
fn hold_replies(pair: &mut Pair, count: u64, length: usize, timeout_ns: Nanos) {
    for tag in 0..count {
        let options = SendOptions { tag, timeout_ns };
        let destination = Destination::Address(get_address(1));
        pair.engines[0]
            .call(pair.now, destination, (&[tag as u8]).into(), options)
            .unwrap();
    }
    pair.run(10 * MILLISECOND);
    for request in take_messages(pair, 1) {
        let tag = request.data[0].into();
        let (payload, options) = (create_payload(tag, length), SendOptions { tag, timeout_ns });
        pair.engines[1]
            .reply(pair.now, request.id, payload[..].into(), options)
            .unwrap();
    }
    CLOCK.set(pair.now + SECOND);
    pair.run(100 * MILLISECOND);
    pair.run_disconnected(400 * MILLISECOND);
    CLOCK.set(0);
    assert!(take_messages(pair, 0).is_empty() && pair.engines[0].has_held_messages());
}

fn take_messages(pair: &mut Pair, side: usize) -> Vec<Message> {
    let events = std::mem::take(&mut pair.events[side]).into_iter();
    let find_message = |event| match event {
        Event::Message(message) => Some(message),
        Event::Failed { .. } => panic!("{event:?}"),
        _ => None,
    };
    events.filter_map(find_message).collect()
}

#[test]
fn outage_fails_no_held_message() {
    for (count, length, outage_s) in [
        (2, 100, 12),
        (2, LONG_BYTES, 12),
        (6, 100, 3),
        (6, LONG_BYTES, 3),
    ] {
        let mut pair = create_small_pair();
        queue_messages(&mut pair, count, length, 60 * SECOND);
        pair.run_disconnected(400 * MILLISECOND);
        pair.engines[1].set_delivery_paused(false);
        pair.run_disconnected(outage_s * SECOND);
        assert!(pair.list_payloads(1).is_empty(), "the lease has ended");
        assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
        pair.run(3 * SECOND);

        let mut tags = pair.list_confirmed_tags();
        tags.sort();
        assert_eq!(tags, Vec::from_iter(0..count), "{count} of {length} bytes");
        let payloads = pair.list_payloads(1);
        assert_eq!(payloads.len() as u64, count);
        assert!((0..count).all(|tag| payloads.contains(&&create_payload(tag, length)[..])));
    }
}

#[test]
fn held_message_soon_frees_the_memory_that_the_largest_message_needs() {
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[1].config);
    config.limits.receive_long_bytes = config.limits.max_message_bytes;
    pair.engines[1] = Engine::create_group(config, 0).remove(0);
    queue_messages(&mut pair, 1, LONG_BYTES, 60 * SECOND);
    pair.run_disconnected(400 * MILLISECOND);
    pair.engines[1].set_delivery_paused(false);
    pair.run_disconnected(3 * SECOND);
    assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
    pair.run(3 * SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
    assert_eq!(pair.list_payloads(1), [create_payload(0, LONG_BYTES)]);
}

#[test]
fn outage_fails_no_held_reply() {
    for (count, length, outage_s) in [(2, 100, 12), (2, LONG_BYTES, 12), (6, LONG_BYTES, 12)] {
        let mut pair = create_small_pair();
        hold_replies(&mut pair, count, length, 60 * SECOND);

        pair.run_disconnected(outage_s * SECOND);
        assert_eq!(pair.engines[0].get_receive_usage().1, 0);
        pair.run(3 * SECOND);

        let replies = take_messages(&mut pair, 0);
        assert_eq!(replies.len() as u64, count, "{count} of {length} bytes");
        for reply in replies {
            let MessageKind::Reply { tag } = reply.kind else {
                panic!("{:?} is not a reply", reply.kind);
            };
            assert!(reply.data == create_payload(tag, length));
        }
        assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
        let is_confirmed = |event: &&Event| matches!(event, Event::Confirmed { .. });
        assert_eq!(
            pair.events[1].iter().filter(is_confirmed).count() as u64,
            count
        );
    }
}

#[test]
fn held_long_reply_that_moves_between_engines_counts_as_no_short_message() {
    let mut pair = create_small_pair();
    hold_replies(&mut pair, 1, 100_000, 30 * SECOND);
    let engine = &mut pair.engines[0];
    let subflow = engine.data.subflows.iter().next().unwrap();
    let budget = &mut engine.delivery.receive_budget;
    let expected_usage = budget.get_usage();
    for is_added in [false, true] {
        subflow.account_received(is_added, budget);
        assert_eq!(budget.get_usage(), expected_usage);
        assert_eq!(budget.has_held_messages(), is_added);
    }
}

#[test]
fn held_replies_soon_leave_half_of_the_budget() {
    let mut pair = create_small_pair();
    hold_replies(&mut pair, 6, LONG_BYTES, 60 * SECOND);
    pair.run_disconnected(3 * SECOND);
    assert!(pair.engines[0].get_receive_usage().1 <= 5 * LONG_BYTES);
    pair.run(3 * SECOND);
    assert_eq!(take_messages(&mut pair, 0).len(), 6);
}

#[test]
fn held_reply_fails_its_call_when_it_expires() {
    for (count, length) in [(1, 100), (6, LONG_BYTES)] {
        let mut pair = create_small_pair();
        hold_replies(&mut pair, count, length, 4 * SECOND);

        let count_failures = |pair: &Pair| {
            let is_failure = |event: &&Event| {
                matches!(
                    event,
                    Event::Failed {
                        reason: FailureReason::Timeout,
                        delivery: Delivery::Yes,
                        ..
                    }
                )
            };
            pair.events[0].iter().filter(is_failure).count() as u64
        };
        pair.run_disconnected(3400 * MILLISECOND);
        assert_eq!(count_failures(&pair), 0);
        pair.run_disconnected(200 * MILLISECOND);
        assert_eq!(count_failures(&pair), count);
        assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
    }
}

#[test]
fn cancellation_ends_a_call_whose_reply_is_held() {
    // Some long replies have been dropped by the time of the cancellation.
    for (count, length) in [(2, 100), (10, 100), (6, LONG_BYTES)] {
        let mut pair = create_small_pair();
        hold_replies(&mut pair, count, length, 60 * SECOND);

        pair.run_disconnected(3 * SECOND);
        for tag in 1..count {
            pair.engines[0].cancel(pair.now, get_address(1).into(), tag);
        }
        pair.run_disconnected(MILLISECOND);
        assert_eq!(
            list_failures(&std::mem::take(&mut pair.events[0])),
            vec![(FailureReason::Cancelled, Delivery::Yes); count as usize - 1]
        );

        pair.run(3 * SECOND);
        let kinds = Vec::from_iter(take_messages(&mut pair, 0).iter().map(|reply| reply.kind));
        assert_eq!(kinds, [MessageKind::Reply { tag: 0 }]);
        assert_eq!(
            list_failures(&pair.events[1]),
            vec![(FailureReason::Cancelled, Delivery::No); count as usize - 1]
        );
        assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
    }
}

#[test]
fn held_message_leaves_the_queue_when_it_expires() {
    let mut pair = create_small_pair();
    queue_messages(&mut pair, 2, 100, 2 * SECOND);
    pair.run_disconnected(400 * MILLISECOND);
    pair.engines[1].set_delivery_paused(false);
    pair.run_disconnected(1400 * MILLISECOND);
    assert_eq!(pair.engines[1].get_receive_usage(), (2, 0));
    pair.run_disconnected(200 * MILLISECOND);
    assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
}

#[test]
fn requeued_message_names_the_sender_of_its_session() {
    let mut pair = Pair::new();
    pair.defers_receipts = true;
    pair.send_to(1, 0, 100);
    pair.run(10 * MILLISECOND);
    let mut message = take_messages(&mut pair, 1).remove(0);
    message.from = Arc::default();
    pair.engines[1].requeue(pair.now, message);
    pair.run(10 * MILLISECOND);
    assert_eq!(take_messages(&mut pair, 1)[0].from.name, "side0");
}

#[test]
fn requeued_message_precedes_the_later_ones_of_its_sender() {
    let mut pair = Pair::new();
    pair.engines[1].set_delivery_paused(true);
    (0..3).for_each(|tag| pair.send_to(1, tag, 100));
    pair.run(10 * MILLISECOND);
    pair.engines[1].set_delivery_paused(false);
    let Some(Event::Message(oldest)) = pair.engines[1].poll_event_deferred(pair.now) else {
        panic!("no message is queued");
    };
    pair.engines[1].set_delivery_paused(true);
    pair.engines[1].requeue(pair.now, oldest);
    pair.run(10 * MILLISECOND);
    pair.engines[1].set_delivery_paused(false);
    pair.run(10 * MILLISECOND);
    let payloads = pair.list_payloads(1);
    let indices = [0, 1, 2].map(|tag| {
        let expected = create_payload(tag, 100);
        payloads.iter().position(|data| *data == expected).unwrap()
    });
    assert_eq!(
        indices,
        [0, 1, 2],
        "see journal/bugs/requeued-message-loses-its-position.md"
    );
}

#[test]
fn repeated_reply_passes_unread_requests() {
    let mut pair = create_small_pair();
    pair.send_to(0, 0, 10);
    pair.run(10 * MILLISECOND);
    take_messages(&mut pair, 0);
    hold_replies(&mut pair, 6, LONG_BYTES, 60 * SECOND);

    pair.run_disconnected(3 * SECOND);
    // Three replies have been dropped, and unread messages of the caller to itself fill their budget.
    pair.engines[0].set_delivery_paused(true);
    (0..10).for_each(|tag| pair.send_to(0, tag, LONG_BYTES));
    pair.run_disconnected(100 * MILLISECOND);
    assert_eq!(pair.engines[0].get_receive_usage().1, 13 * LONG_BYTES);
    pair.run(2 * SECOND);
    assert_eq!(take_messages(&mut pair, 0).len(), 6);
}

#[test]
fn failed_dial_fails_no_held_message_of_a_sender_that_returns() {
    for length in [100, LONG_BYTES] {
        let mut pair = create_small_pair();
        queue_messages(&mut pair, 3, length, 5 * SECOND);
        // The receipt of the first message is lost.
        pair.engines[1].set_delivery_paused(false);
        pair.events[1].extend(pair.engines[1].poll_event(pair.now));
        pair.engines[1].set_delivery_paused(true);
        pair.run_disconnected(400 * MILLISECOND);
        pair.engines[1].set_delivery_paused(false);
        pair.run_disconnected(10 * MILLISECOND);
        assert!(pair.engines[1].has_held_messages());
        pair.engines[1].fail_all_messages(0, FailureReason::Unreachable);
        assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
        pair.run(2 * SECOND);

        assert_eq!(pair.list_confirmed_tags().len(), 3);
        let payloads = pair.list_payloads(1);
        assert_eq!(payloads.len(), 3);
        assert!((0..3).all(|tag| payloads.contains(&&create_payload(tag, length)[..])));
    }
}

/// See `journal/bugs/failed-long-reply-hangs-its-call.md`.
#[test]
fn dropped_reply_that_its_server_has_failed_fails_its_call() {
    for length in [2000, LONG_BYTES] {
        let mut pair = create_small_pair();
        hold_replies(&mut pair, 2, length, 600 * SECOND);
        pair.run_disconnected(35 * SECOND);
        assert_eq!(super::deadlines::list_failures(&pair.events[1]).len(), 2);
        pair.run(3 * SECOND);
        assert_eq!(
            super::deadlines::list_failures(&pair.events[0]),
            [(FailureReason::ReplyFailed, Delivery::Yes); 2]
        );
        assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
    }
}
