//! Awaited calls, and the requests that a server withholds. See `journal/awaited-calls.md`.

use std::ops::Range;

use super::deadlines::list_failures;
use super::replies::{UnreadTags, extract_messages, reply_to_all, run_with_reader};
use super::{Pair, drop_packets_of, get_address};
use crate::{
    Config, Delivery, Engine, FailureReason, MILLISECOND, Nanos, SECOND, SendError, SendOptions,
};

const UNREAD_COUNT: usize = 10;

fn start_calls(pair: &mut Pair, tags: Range<u64>, timeout_ns: Nanos) {
    for tag in tags {
        let (payload, options) = (tag.to_le_bytes(), SendOptions { tag, timeout_ns });
        (pair.engines[0].call(pair.now, get_address(1).into(), (&payload).into(), options))
            .unwrap();
    }
    pair.run(50 * MILLISECOND);
    pair.events[0].retain(|event| matches!(event, crate::Event::Failed { .. }));
}

/// Returns a pair whose side 0 keeps `UNREAD_COUNT` replies of `length` bytes.
fn create_pair(length: usize) -> Pair {
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[0].config);
    config.limits.max_message_bytes = length;
    config.limits.receive_long_bytes = UNREAD_COUNT * length;
    pair.engines[0] = Engine::create_group(config, 0).remove(0);
    pair
}

/// Awaits the call with `tag` at `level`, and returns whether its reply is in `unread` after 200 ms.
fn await_call(pair: &mut Pair, unread: &mut UnreadTags, tag: u64, level: u8) -> bool {
    pair.engines[0].await_reply(pair.now, get_address(1).into(), tag, level);
    (0..200).any(|_| {
        run_with_reader(pair, MILLISECOND, |engine, now| {
            while engine.dispatch_event(now, unread) {}
        });
        unread.0.contains(&tag)
    })
}

fn list_request_tags(pair: &mut Pair) -> Vec<u64> {
    extract_messages(pair.events[1].drain(..))
        .map(|request| u64::from_le_bytes(request.data[..].try_into().unwrap()))
        .collect()
}

#[test]
fn reply_to_the_oldest_call_passes_a_full_announcement_window() {
    for is_awaited_first in [false, true] {
        let (mut pair, mut unread) = (create_pair(40_000), UnreadTags::default());
        start_calls(&mut pair, 0..6000, 60 * SECOND);
        if is_awaited_first {
            assert!(!await_call(&mut pair, &mut unread, 0, 1));
        }
        reply_to_all(&mut pair, 40_000);
        run_with_reader(&mut pair, 50 * MILLISECOND, |engine, now| {
            while engine.dispatch_event(now, &mut unread) {}
        });
        assert_eq!(unread.0.contains(&0), is_awaited_first);
        assert!(await_call(&mut pair, &mut unread, 0, 1));
        assert!(unread.0.len() <= UNREAD_COUNT + 1);
    }
}

#[test]
fn awaited_reply_that_needs_no_grant_is_resent_before_earlier_ones() {
    let (mut pair, mut unread) = (create_pair(2000), UnreadTags::default());
    start_calls(&mut pair, 0..300, 60 * SECOND);
    reply_to_all(&mut pair, 2000);
    run_with_reader(&mut pair, SECOND, |_, _| {});
    let start = pair.now;
    for tag in 0..50 {
        assert!(await_call(&mut pair, &mut unread, tag, 1), "tag = {tag}");
        pair.engines[0].release_reply(2000);
    }
    assert!(
        pair.now < start + SECOND,
        "each reply has waited for a round of queries"
    );
}

#[test]
fn higher_level_passes_the_replies_of_calls_that_are_no_longer_awaited() {
    let (mut pair, mut unread) = (create_pair(40_000), UnreadTags::default());
    start_calls(&mut pair, 0..6000, 60 * SECOND);
    reply_to_all(&mut pair, 40_000);
    for tag in 2..6000 {
        pair.engines[0].await_reply(pair.now, get_address(1).into(), tag, 1);
    }
    run_with_reader(&mut pair, 100 * MILLISECOND, |_, _| {});
    assert!(!await_call(&mut pair, &mut unread, 0, 1));
    assert!(await_call(&mut pair, &mut unread, 0, 2));
    assert_eq!(unread.0.len(), UNREAD_COUNT + 2);
}

#[test]
fn only_awaited_requests_and_other_messages_pass_withheld_requests() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 8);
    pair.run(10 * MILLISECOND);
    let index = extract_messages(pair.events[1].drain(..))
        .next()
        .unwrap()
        .id
        .get_sender_index();
    pair.engines[1].withhold_requests(index, 2);
    start_calls(&mut pair, 0..5, 60 * SECOND);
    start_calls(&mut pair, 5..6, SECOND);
    assert!(!pair.engines[1].has_backlog());
    pair.send_to(1, 6, 100);
    pair.run(SECOND);
    assert_eq!(extract_messages(pair.events[1].drain(..)).count(), 1);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::Backpressure, Delivery::No)]
    );

    for (tag, level) in [(2, 1), (3, 2)] {
        pair.engines[0].await_reply(pair.now, get_address(1).into(), tag, level);
    }
    pair.engines[0].cancel(pair.now, get_address(1).into(), 1);
    for (min_level, expected_tags) in [(2, vec![3]), (1, vec![2]), (0, vec![0, 4])] {
        pair.engines[1].withhold_requests(index, min_level);
        pair.run(10 * MILLISECOND);
        assert_eq!(list_request_tags(&mut pair), expected_tags);
    }
    assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
}

#[test]
fn awaited_reply_passes_the_limit_of_an_engine_that_has_moved_its_peer() {
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[1].config);
    let limits = &mut config.limits;
    (
        config.engine_count,
        limits.max_message_bytes,
        limits.long_bytes_per_peer,
    ) = (2, 2000, 2000);
    let mut engines = Engine::create_group(config, 0);
    let run_engines = |pair: &mut Pair, engines: &mut [Engine]| {
        for step in 0..40 {
            std::mem::swap(&mut pair.engines[1], &mut engines[step % 2]);
            pair.run(MILLISECOND);
            std::mem::swap(&mut pair.engines[1], &mut engines[step % 2]);
        }
    };
    for tag in 0..10 {
        let options = SendOptions {
            tag,
            timeout_ns: 60 * SECOND,
        };
        (pair.engines[0].call(pair.now, get_address(1).into(), b"".into(), options)).unwrap();
    }
    for owner in [1, 0] {
        run_engines(&mut pair, &mut engines);
        engines[1 - owner].move_all_peers(owner);
    }
    for tag in [0, 1] {
        pair.engines[0].await_reply(pair.now, get_address(1).into(), tag, 1);
    }
    run_engines(&mut pair, &mut engines);
    assert_eq!(engines[0].list_peers().len(), 1);
    let requests = Vec::from_iter(extract_messages(pair.events[1].drain(..)));
    let results = [2, 3, 4, 5, 6, 0, 1].map(|index| {
        let payload = &[0; 2000][..];
        engines[1].reply(
            pair.now,
            requests[index].id,
            payload.into(),
            SendOptions::default(),
        )
    });
    let (accepted, refused) = (Ok(()), Err(SendError::Backpressure));
    assert_eq!(results[3..], [accepted, refused, accepted, refused]);
}

#[test]
fn calls_awaited_in_order_complete_after_a_server_pause() {
    const CALL_COUNT: u64 = 60;
    let (mut pair, mut unread) = (create_pair(4000), UnreadTags::default());
    start_calls(&mut pair, 0..CALL_COUNT, 60 * SECOND);
    // The replies arrive after their lease, and are held and then dropped.
    pair.now += 370 * MILLISECOND;
    reply_to_all(&mut pair, 4000);
    pair.run_with(20 * MILLISECOND, drop_packets_of(0));
    assert!(pair.engines[0].has_held_messages());
    pair.run_disconnected(12 * SECOND);
    assert_eq!(pair.engines[0].get_receive_usage().1, 0);
    while pair.engines[0].get_receive_usage().1 == 0 {
        pair.run(1);
    }
    for tag in 0..CALL_COUNT {
        // The repeated replies may have taken the first margin.
        let has_reply = (1..=2).any(|level| await_call(&mut pair, &mut unread, tag, level));
        assert!(has_reply, "tag = {tag}");
        pair.engines[0].release_reply(4000);
    }
    assert_eq!(pair.engines[0].get_receive_usage(), (0, 0));
}

/// See `journal/bugs/long-replies-block-short-messages.md`.
#[test]
fn long_reply_does_not_delay_the_receipt_of_its_request() {
    let mut pair = create_pair(40_000);
    pair.defers_receipts = true;
    start_calls(&mut pair, 0..100, 60 * SECOND);
    reply_to_all(&mut pair, 40_000);
    run_with_reader(&mut pair, MILLISECOND, |_, _| {});
    assert_eq!(pair.engines[0].get_counters().messages_confirmed, 100);
}

/// See `journal/bugs/reconnection-hides-awaited-call.md`.
#[test]
fn call_is_reported_although_its_subflow_has_released_the_address() {
    let mut pair = Pair::new();
    start_calls(&mut pair, 0..1, 60 * SECOND);
    let request = extract_messages(pair.events[1].drain(..))
        .next()
        .unwrap()
        .id;
    // Side 1 opens the next connection, which does not hold its address without a proof.
    pair.engines[0].revoke_flows(pair.now, |_, _| true);
    let subflow = pair.engines[0].data.subflows.get_mut(0).unwrap();
    subflow.dialer.delay_dial(pair.now + SECOND);
    pair.engines[1].revoke_flows(pair.now, |_, _| true);
    pair.engines[1].connect(pair.now, get_address(0)).unwrap();
    pair.run(500 * MILLISECOND);
    let subflow = pair.engines[0].data.subflows.get(0).unwrap();
    assert!(subflow.released_address.is_some());

    pair.engines[0].await_reply(pair.now, get_address(1).into(), 0, 1);
    pair.run(MILLISECOND);
    let awaited = pair.engines[1].get_awaited_requests();
    assert_eq!(awaited.get_level(request.get_key()), 1);
}
