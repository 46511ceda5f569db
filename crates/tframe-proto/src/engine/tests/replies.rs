//! The timeouts, failures and memory of replies.

use bytes::Bytes;

use super::deadlines::{create_connected_pair, list_failures, start_call};
use super::{Packets, Pair, drop_packets_of, get_address};
use crate::{
    Delivery, Engine, Event, FailureReason, Handler, MICROSECOND, MILLISECOND, Message,
    MessageKind, MessageView, Nanos, SECOND, SendOptions,
};

pub(super) fn extract_messages(
    events: impl IntoIterator<Item = Event>,
) -> impl Iterator<Item = Message> {
    events.into_iter().filter_map(|event| match event {
        Event::Message(message) => Some(message),
        _ => None,
    })
}

/// Replies to side 1's messages, from the newest to the oldest.
pub(super) fn reply_to_all(pair: &mut Pair, length: usize) {
    let data = Bytes::from(vec![0; length]);
    for request in extract_messages(pair.events[1].drain(..).rev()) {
        let options = SendOptions::default();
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
pub(super) fn run_with_reader(
    pair: &mut Pair,
    duration: Nanos,
    mut read_events: impl FnMut(&mut Engine, Nanos),
) {
    let end = pair.now + duration;
    while pair.now < end {
        let now = pair.now;
        let mut step_ns = 200 * MICROSECOND;
        read_events(&mut pair.engines[0], now);
        pair.events[1].extend(std::iter::from_fn(|| pair.engines[1].poll_event(now)));
        for side in 0..2 {
            let mut packets = Packets::default();
            pair.engines[side].handle_timers(now);
            pair.engines[side].transmit(now, &mut packets);
            for packet in packets.0 {
                pair.engines[1 - side].handle_packet(now, &packet, true);
                step_ns = 20 * MICROSECOND;
            }
        }
        pair.now += step_ns;
    }
}

#[test]
fn reply_is_confirmed_on_arrival_and_readable_after_every_timeout() {
    for length in [100, 100_000] {
        let mut pair = create_pair_with_request(100 * MILLISECOND);
        reply_to_all(&mut pair, length);
        run_with_reader(&mut pair, 20 * MILLISECOND, |_, _| {});
        assert!(matches!(pair.events[1][..], [Event::Confirmed { .. }]));
        // The lease ends too, and the server is gone.
        pair.now += 2 * SECOND;
        pair.run_disconnected(MILLISECOND);
        assert_eq!(pair.list_payloads(0), [vec![0; length]]);
        assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
    }
}

#[test]
fn reply_outlasts_an_outage_within_the_deadline_of_its_call() {
    for length in [100, 1 << 20] {
        let mut pair = create_pair_with_request(60 * SECOND);
        reply_to_all(&mut pair, length);
        pair.run_disconnected(8 * SECOND);
        pair.run(2 * SECOND);
        assert_eq!(pair.list_payloads(0), [vec![0; length]]);
    }
}

#[test]
fn reply_fails_at_the_deadline_of_its_call() {
    let mut pair = create_pair_with_request(200 * MILLISECOND);
    reply_to_all(&mut pair, 100);
    pair.run_disconnected(190 * MILLISECOND);
    assert_eq!(list_failures(&pair.events[1]), []);
    pair.run_disconnected(40 * MILLISECOND);
    assert_eq!(
        list_failures(&pair.events[1]),
        [(FailureReason::Timeout, Delivery::Unknown)]
    );
}

#[test]
fn failure_of_a_call_that_is_lost_in_an_outage_arrives_on_the_next_path() {
    let mut pair = create_pair_with_request(60 * SECOND);
    let request = extract_messages(pair.events[1].drain(..)).next().unwrap();
    pair.engines[1].abandon_request(pair.now, request.id);
    pair.run_with(20 * MILLISECOND, |_| Vec::new());
    for engine in &mut pair.engines {
        engine.reconnect_all(pair.now);
    }
    pair.run(2 * SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::ReplyFailed, Delivery::Yes)]
    );
}

#[test]
fn reply_that_waits_for_its_lease_is_refused_after_the_timeout_of_its_call() {
    let mut pair = create_pair_with_request(380 * MILLISECOND);
    pair.now += 370 * MILLISECOND;
    reply_to_all(&mut pair, 100);
    pair.run_with(20 * MILLISECOND, drop_packets_of(0));
    pair.run(SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::Timeout, Delivery::Yes)]
    );
    assert_eq!(list_failures(&pair.events[1]).len(), 1);
}

#[test]
fn reply_to_a_one_way_message_does_not_delay_its_receipt() {
    let mut pair = create_connected_pair([4096; 2]);
    pair.send_to(1, 7, 100);
    run_with_reader(&mut pair, 20 * MICROSECOND, |_, _| {});
    pair.events[1].push(pair.engines[1].poll_event(pair.now).unwrap());
    reply_to_all(&mut pair, 100);
    pair.run(MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [7]);
}

const BUDGETED_REPLY_COUNT: usize = 64;
const CALL_COUNT: usize = 200;

/// Returns a pair whose side 1 has answered `CALL_COUNT` calls, the last one first.
fn create_pair_with_replies(length: usize) -> Pair {
    let mut pair = Pair::new();
    let mut config = (*pair.engines[0].config).clone();
    config.limits.max_message_bytes = length;
    config.limits.receive_long_bytes = BUDGETED_REPLY_COUNT * length;
    pair.engines[0] = Engine::create_group(config, 0).remove(0);
    for tag in 0..CALL_COUNT as u64 {
        let options = SendOptions {
            tag,
            timeout_ns: 60 * SECOND,
        };
        (pair.engines[0].call(pair.now, get_address(1).into(), b"call".into(), options)).unwrap();
    }
    pair.run(20 * MILLISECOND);
    pair.events[0].clear();
    reply_to_all(&mut pair, length);
    pair
}

/// Keeps the tags of replies unread, as the queue of an `Endpoint` does.
#[derive(Default)]
pub(super) struct UnreadTags(pub(super) Vec<u64>);

impl Handler for UnreadTags {
    fn handle_message(&mut self, reply: MessageView<'_>) {
        let MessageKind::Reply { tag } = reply.kind else {
            panic!("{:?} is not a reply", reply.kind)
        };
        self.0.push(tag);
    }

    fn handle_event(&mut self, event: Event) {
        panic!("expected a reply, got {event:?}");
    }

    fn retains_replies(&self) -> bool {
        true
    }
}

#[test]
fn replies_beyond_a_budget_of_unread_ones_fail_their_calls() {
    // The shorter reply needs no grant.
    for length in [4000, 65_536] {
        let mut pair = create_pair_with_replies(length);
        run_with_reader(&mut pair, 11 * SECOND, |engine, _| {
            assert!(engine.get_receive_usage().1 <= BUDGETED_REPLY_COUNT * length);
        });
        let refused_count = CALL_COUNT - BUDGETED_REPLY_COUNT;
        assert_eq!(pair.events[1].len(), CALL_COUNT);
        assert_eq!(
            list_failures(&pair.events[1]),
            vec![(FailureReason::Backpressure, Delivery::No); refused_count]
        );
        pair.run(MILLISECOND);
        assert_eq!(pair.list_payloads(0).len(), BUDGETED_REPLY_COUNT);
        assert_eq!(
            list_failures(&pair.events[0]),
            vec![(FailureReason::ReplyFailed, Delivery::Yes); refused_count]
        );
        assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
    }
}

#[test]
fn slow_reader_loses_no_reply() {
    let mut pair = create_pair_with_replies(65_536);
    for _ in 0..2 {
        run_with_reader(&mut pair, 9 * SECOND, |_, _| {});
        pair.events[0].extend(pair.engines[0].poll_event(pair.now));
    }
    pair.run(SECOND);
    assert_eq!(pair.list_payloads(0).len(), CALL_COUNT);
}

/// See `journal/bugs/slow-call-fails-later-replies.md`.
#[test]
fn slow_call_of_an_ordered_reader_fails_no_later_call() {
    let mut pair = create_pair_with_replies(65_536);
    let (server, tag) = (get_address(1).into(), CALL_COUNT as u64);
    let timeout_ns = 60 * SECOND;
    (pair.engines[0].call(
        pair.now,
        server,
        b"slow".into(),
        SendOptions { tag, timeout_ns },
    ))
    .unwrap();
    pair.engines[0].await_reply(pair.now, server, tag, 1);
    run_with_reader(&mut pair, 11 * SECOND, |_, _| {});
    pair.run(SECOND);
    assert_eq!(list_failures(&pair.events[0]), []);
}

#[test]
fn awaited_replies_pass_unread_ones() {
    for length in [4000, 65_536] {
        let mut pair = create_pair_with_replies(length);
        let (mut unread, mut next_tag) = (UnreadTags::default(), 0);
        for is_reading in [false, true] {
            let duration = if is_reading {
                5 * SECOND
            } else {
                500 * MILLISECOND
            };
            run_with_reader(&mut pair, duration, |engine, now| {
                while engine.dispatch_event(now, &mut unread) {}
                assert!(unread.0.len() <= BUDGETED_REPLY_COUNT + 1);
                if is_reading && unread.0.extract_if(.., |tag| *tag == next_tag).count() == 1 {
                    engine.release_reply(length);
                    next_tag += 1;
                }
                engine.await_reply(now, get_address(1).into(), next_tag, 1);
            });
        }
        assert_eq!(
            (next_tag as usize, pair.engines[0].get_receive_usage()),
            (CALL_COUNT, (0, 0))
        );
    }
}

#[test]
fn unread_replies_keep_no_other_message_out() {
    let mut pair = create_pair_with_replies(65_536);
    run_with_reader(&mut pair, 100 * MILLISECOND, |_, _| {});
    let payload = vec![0; 65_536];
    (pair.engines[1].send(
        pair.now,
        get_address(0).into(),
        payload[..].into(),
        Default::default(),
    ))
    .unwrap();
    run_with_reader(&mut pair, 100 * MILLISECOND, |_, _| {});
    assert_eq!(pair.engines[0].count_queued_messages(), 1);
}
