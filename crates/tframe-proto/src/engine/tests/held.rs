//! Messages that wait for a lease renewal.

use std::sync::Arc;

use super::deadlines::list_failures;
use super::{Pair, create_payload, get_address};
use crate::{
    Config, Delivery, Destination, Engine, Event, FailureReason, Limits, MILLISECOND, Message,
    MessageKind, Nanos, SECOND, SendOptions,
};

const LONG_BYTES: usize = 100_000;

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

/// Returns the replies to `count` calls of side 0, which has dequeued them without a receipt.
fn dequeue_replies(pair: &mut Pair, count: u64, length: usize, timeout_ns: Nanos) -> Vec<Message> {
    for tag in 0..count {
        let options = SendOptions {
            tag,
            timeout_ns: 60 * SECOND,
        };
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
    pair.defers_receipts = true;
    pair.run(100 * MILLISECOND);
    pair.defers_receipts = false;
    let replies = take_messages(pair, 0);
    assert_eq!(replies.len() as u64, count);
    replies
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
    for (count, length, outage_s) in [(2, 100, 12), (2, LONG_BYTES, 12), (6, LONG_BYTES, 3)] {
        let mut pair = create_small_pair();
        let replies = dequeue_replies(&mut pair, count, length, 60 * SECOND);
        pair.run_disconnected(400 * MILLISECOND);
        for reply in replies {
            pair.engines[0].requeue(pair.now, reply);
        }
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
fn held_reply_fails_its_call_when_it_expires() {
    for (count, length) in [(1, 100), (6, LONG_BYTES)] {
        let mut pair = create_small_pair();
        let replies = dequeue_replies(&mut pair, count, length, 4 * SECOND);
        pair.run_disconnected(400 * MILLISECOND);
        for reply in replies {
            pair.engines[0].requeue(pair.now, reply);
        }
        let count_failures = |pair: &Pair| {
            let is_failure = |event: &&Event| {
                matches!(
                    event,
                    Event::Failed {
                        reason: FailureReason::ReplyFailed,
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
    // The long replies have been dropped by the time of the cancellation.
    for (count, length) in [(2, 100), (10, 100), (6, LONG_BYTES)] {
        let mut pair = create_small_pair();
        let replies = dequeue_replies(&mut pair, count, length, 60 * SECOND);
        pair.run_disconnected(400 * MILLISECOND);
        for reply in replies {
            pair.engines[0].requeue(pair.now, reply);
        }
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
    let mut reply = dequeue_replies(&mut pair, 1, 100, SECOND).remove(0);
    reply.from = Arc::default();
    pair.engines[0].requeue(pair.now, reply);
    pair.run(10 * MILLISECOND);
    assert_eq!(take_messages(&mut pair, 0)[0].from.name, "side1");
}

#[test]
fn repeated_reply_passes_unread_requests() {
    let mut pair = create_small_pair();
    pair.send_to(0, 0, 10);
    pair.run(10 * MILLISECOND);
    take_messages(&mut pair, 0);
    let replies = dequeue_replies(&mut pair, 6, LONG_BYTES, 60 * SECOND);
    pair.run_disconnected(400 * MILLISECOND);
    for reply in replies {
        pair.engines[0].requeue(pair.now, reply);
    }
    pair.run_disconnected(3 * SECOND);
    // Unread messages of the caller to itself take the memory of the dropped replies.
    pair.engines[0].set_delivery_paused(true);
    (0..10).for_each(|tag| pair.send_to(0, tag, LONG_BYTES));
    pair.run_disconnected(100 * MILLISECOND);
    assert_eq!(pair.engines[0].get_receive_usage().1, 10 * LONG_BYTES);
    pair.run(2 * SECOND);
    assert_eq!(take_messages(&mut pair, 0).len(), 6);
}

/// Awaits 200 calls in the order of their tags, with receive memory for 64 replies. Side 1 serves the
/// first 40, and the caller itself stands in for a second server.
///
/// The engine accepts the first two calls in the order of `first_tags`. `[1, 0]` models calls that reach
/// their session through different engines. If `has_pause`, side 1 is silent for 3.5 s once the memory is full.
fn await_calls_in_order(first_tags: [u64; 2], has_pause: bool) {
    const CALL_COUNT: u64 = 200;
    const LIMIT_BYTES: usize = 64 * LONG_BYTES;
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[0].config);
    config.limits.receive_long_bytes = LIMIT_BYTES;
    pair.engines[0] = Engine::create_group(config, 0).remove(0);
    let timeout_ns = 14 * SECOND;
    let deadline = pair.now + timeout_ns;
    for tag in first_tags.into_iter().chain(2..CALL_COUNT) {
        let server = get_address(usize::from(tag < 40)).into();
        let options = SendOptions { tag, timeout_ns };
        (pair.engines[0].call(pair.now, server, b"call".into(), options)).unwrap();
        pair.run(MILLISECOND);
    }
    let requests = [1, 0].map(|side| (side, take_messages(&mut pair, side)));
    let payload = create_payload(0, LONG_BYTES);
    pair.defers_receipts = true;
    for (side, requests) in requests {
        for request in requests {
            let options = SendOptions { tag: 0, timeout_ns };
            (pair.engines[side].reply(pair.now, request.id, payload[..].into(), options)).unwrap();
        }
        pair.run(50 * MILLISECOND);
    }
    let mut unread = take_messages(&mut pair, 0);
    assert!(pair.engines[0].get_receive_usage().1 >= LIMIT_BYTES);

    if has_pause {
        pair.run_disconnected(400 * MILLISECOND);
        for reply in unread.extract_if(.., |reply| reply.from.name == "side1") {
            pair.engines[0].requeue(pair.now, reply);
        }
        pair.run_disconnected(3100 * MILLISECOND);
    }

    let mut next_tag = 0;
    while next_tag < CALL_COUNT && pair.now + SECOND < deadline {
        pair.run(MILLISECOND);
        unread.extend(take_messages(&mut pair, 0));
        let kind = MessageKind::Reply { tag: next_tag };
        for reply in unread.extract_if(.., |reply| reply.kind == kind) {
            pair.engines[0].confirm(pair.now, reply.id);
            next_tag += 1;
        }
    }
    assert!(
        next_tag == CALL_COUNT,
        "call {next_tag} has no reply 1 s before its timeout"
    );
}

#[test]
fn calls_awaited_in_order_complete_after_a_server_pause() {
    await_calls_in_order([0, 1], true);
}

#[test]
fn calls_accepted_out_of_order_complete_without_a_server_pause() {
    await_calls_in_order([1, 0], false);
}

#[test]
fn calls_accepted_out_of_order_complete_after_a_server_pause() {
    await_calls_in_order([1, 0], true);
}

/// The application makes 100 calls in the order of their tags, and the engine accepts them in reverse.
#[test]
fn reply_to_the_applications_first_call_passes_those_accepted_before_it() {
    let mut pair = create_small_pair();
    for tag in (0..100).rev() {
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        pair.engines[0].set_call_time(Some(tag));
        (pair.engines[0].call(pair.now, get_address(1).into(), b"call".into(), options)).unwrap();
        pair.run(MILLISECOND);
    }
    pair.defers_receipts = true;
    let payload = create_payload(0, LONG_BYTES);
    for request in take_messages(&mut pair, 1) {
        let options = SendOptions::default();
        (pair.engines[1].reply(pair.now, request.id, payload[..].into(), options)).unwrap();
        pair.run(MILLISECOND);
    }
    let mut unread = Vec::new();
    for tag in 0..100 {
        pair.run(10 * MILLISECOND);
        unread.extend(take_messages(&mut pair, 0));
        let reply = unread
            .iter()
            .find(|reply| reply.kind == MessageKind::Reply { tag });
        let reply = reply.unwrap_or_else(|| panic!("call {tag} has no reply"));
        pair.engines[0].confirm(pair.now, reply.id);
    }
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
