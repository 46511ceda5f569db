//! Cancellations and refusals, also across a change of path and a full control queue.

use super::deadlines::{create_connected_pair, list_failures, start_call};
use super::{Pair, get_address};
use crate::wire::frame::Frame;
use crate::{Delivery, Event, FailureReason, MILLISECOND, MessageId, SECOND, SendOptions};

const LONG_TIMEOUT: SendOptions = SendOptions {
    tag: 0,
    timeout_ns: 60 * SECOND,
};

pub(super) fn start_calls(pair: &mut Pair, tags: std::ops::Range<u64>, length: usize) {
    for tag in tags {
        let (options, data) = (
            SendOptions {
                tag,
                ..LONG_TIMEOUT
            },
            vec![0; length],
        );
        pair.engines[0]
            .call(pair.now, get_address(1).into(), data[..].into(), options)
            .unwrap();
    }
}

fn cancel_calls(pair: &mut Pair, tags: std::ops::Range<u64>) {
    for tag in tags {
        pair.engines[0].cancel(pair.now, get_address(1).into(), tag);
    }
}

pub(super) fn count_cancellations(pair: &Pair) -> usize {
    let is_cancellation = |event: &&Event| matches!(event, Event::Cancelled(_));
    pair.events[1].iter().filter(is_cancellation).count()
}

pub(super) fn list_requests(pair: &Pair) -> Vec<MessageId> {
    let get_id = |event: &Event| match event {
        Event::Message(message) => Some(message.id),
        _ => None,
    };
    pair.events[1].iter().filter_map(get_id).collect()
}

/// Ends the flow on both sides, with everything that is queued on it.
pub(super) fn revoke_flows(pair: &mut Pair) {
    for engine in &mut pair.engines {
        engine.revoke_flows(pair.now, |_, _| true);
    }
}

fn create_pair_with_requests(count: u64) -> Pair {
    let mut pair = create_connected_pair([1 << 20; 2]);
    start_calls(&mut pair, 0..count, 1100);
    pair.run(SECOND);
    assert_eq!(list_requests(&pair).len() as u64, count);
    pair
}

#[test]
fn cancellations_above_an_open_call_survive_the_loss_of_their_path() {
    let mut pair = create_pair_with_requests(21);
    cancel_calls(&mut pair, 1..21);
    revoke_flows(&mut pair);
    pair.run(SECOND);
    assert_eq!(count_cancellations(&pair), 20);
}

#[test]
fn cancellations_beyond_the_control_queue_reach_the_server() {
    let mut pair = create_pair_with_requests(40_001);
    cancel_calls(&mut pair, 1..40_001);
    pair.run(SECOND);
    assert_eq!(count_cancellations(&pair), 40_000);
}

#[test]
fn cancellation_waits_for_room_in_the_receive_queue() {
    let mut pair = create_pair_with_requests(70_000);
    pair.engines[1].set_delivery_paused(true);
    cancel_calls(&mut pair, 0..70_000);
    pair.run(SECOND);
    assert_eq!(count_cancellations(&pair), 70_000);
}

#[test]
fn failed_replies_beyond_the_control_queue_end_their_calls() {
    let mut pair = create_pair_with_requests(10);
    let session = &mut pair.engines[1].data.subflows.mark_ready(0).unwrap().session;
    (0..20_000).for_each(|_| session.push_control(Frame::Padding));
    for request in list_requests(&pair) {
        pair.engines[1].abandon_request(pair.now, request);
    }
    pair.run(SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::ReplyFailed, Delivery::Yes); 10]
    );
}

#[test]
fn closing_is_not_dropped_at_a_full_control_queue() {
    let mut pair = create_connected_pair([4096; 2]);
    let session = &mut pair.engines[1].data.subflows.mark_ready(0).unwrap().session;
    (0..20_000).for_each(|_| session.push_control(Frame::Padding));
    pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
    pair.run(SECOND);
    assert!(pair.engines[1].is_closed());
}

#[test]
fn refusal_of_an_announcement_survives_the_loss_of_its_path() {
    let mut pair = create_connected_pair([1 << 20, 100_000]);
    start_call(&mut pair, 200_000, 10 * SECOND);
    pair.run_with(10 * MILLISECOND, super::drop_packets_of(1));
    revoke_flows(&mut pair);
    pair.run(SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::TooLarge, Delivery::No)]
    );
}

#[test]
fn cancellation_finds_a_call_whose_subflow_has_released_the_address() {
    let mut pair = create_pair_with_requests(1);
    // Side 1 opens the next connection, which does not hold its address without a proof.
    pair.engines[0].revoke_flows(pair.now, |_, _| true);
    let subflow = pair.engines[0].data.subflows.get_mut(0).unwrap();
    subflow.dialer.delay_dial(pair.now + SECOND);
    pair.engines[1].revoke_flows(pair.now, |_, _| true);
    pair.engines[1].connect(pair.now, get_address(0)).unwrap();
    pair.run(500 * MILLISECOND);
    let subflow = pair.engines[0].data.subflows.get(0).unwrap();
    assert!(subflow.released_address.is_some());

    cancel_calls(&mut pair, 0..1);
    pair.run(MILLISECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::Cancelled, Delivery::Yes)]
    );
    assert_eq!(count_cancellations(&pair), 1);
}

fn queue_reply(pair: &mut Pair) {
    let request = list_requests(pair)[0];
    pair.engines[1]
        .reply(pair.now, request, b"reply".into(), LONG_TIMEOUT)
        .unwrap();
}

#[test]
fn cancel_spares_a_reply_with_the_same_tag() {
    let mut pair = create_pair_with_requests(1);
    queue_reply(&mut pair);
    let caller = list_requests(&pair)[0].get_peer();
    pair.engines[1].cancel(pair.now, crate::Destination::Peer(caller), 0);
    pair.run(SECOND);
    assert_eq!(pair.list_payloads(0), [b"reply"]);
}

#[test]
fn cancelled_reply_ends_its_call_unless_another_follows() {
    for is_replaced in [false, true] {
        let mut pair = create_pair_with_requests(1);
        queue_reply(&mut pair);
        let caller = list_requests(&pair)[0].get_peer();
        pair.engines[1].cancel_submission(pair.now, crate::Destination::Peer(caller), 0);
        pair.run(MILLISECOND);
        if is_replaced {
            queue_reply(&mut pair);
        }
        pair.run(30 * MILLISECOND);
        let expected = (!is_replaced).then_some((FailureReason::ReplyFailed, Delivery::Yes));
        assert_eq!(list_failures(&pair.events[0]), expected.as_slice());
        assert_eq!(pair.list_payloads(0).len(), usize::from(is_replaced));
    }
}

#[test]
fn reply_of_a_fail_fast_endpoint_outlasts_an_outage() {
    let mut pair = create_pair_with_requests(1);
    pair.engines[1].set_fail_fast(true);
    queue_reply(&mut pair);
    pair.run_disconnected(2 * SECOND);
    pair.run(2 * SECOND);
    assert_eq!(pair.list_payloads(0), [b"reply"]);
}

#[test]
fn open_call_does_not_block_the_session_after_many_cancelled_ones() {
    let mut pair = create_pair_with_requests(1);
    for batch in 0..70 {
        // Each call that is cancelled before it leaves is a gap in the receiver's numbers.
        for tag in (1 + batch * 2000..).step_by(2).take(1000) {
            pair.send_to(1, tag, 1);
            start_calls(&mut pair, tag + 1..tag + 2, 1);
            cancel_calls(&mut pair, tag + 1..tag + 2);
        }
        pair.run(5 * MILLISECOND);
    }
    pair.run(SECOND);
    assert_eq!(pair.list_confirmed_tags().len(), 70_000);
}

#[test]
fn cancellation_examines_only_the_messages_with_its_tag() {
    let mut pair = create_pair_with_requests(1000);
    let data = &mut pair.engines[0].data;
    let session = &mut data.subflows.get_mut(0).unwrap().session;
    let examined_count = std::cell::Cell::new(0);
    for tag in 0..1000 {
        let failures = session.cancel_messages(pair.now, tag, &mut data.records, |_| {
            examined_count.update(|count| count + 1);
            true
        });
        assert!(matches!(failures[..], [failure] if failure.ticket.tag == tag));
    }
    assert_eq!(examined_count.get(), 1000);
}

#[test]
fn cancellation_reaches_a_send_that_a_move_of_its_peer_has_delayed() {
    let mut pair = Pair::new();
    let config = crate::Config {
        engine_count: 2,
        ..(*pair.engines[0].config).clone()
    };
    let mut engines = crate::Engine::create_group(config, 0);
    let mut other = engines.remove(1);
    pair.engines[0] = engines.remove(0);
    // The two engines take turns as side 0.
    let run_both = |pair: &mut Pair, other: &mut crate::Engine| {
        for _ in 0..20 {
            pair.run(MILLISECOND);
            std::mem::swap(&mut pair.engines[0], other);
        }
    };
    pair.send_to(1, 9, 10);
    run_both(&mut pair, &mut other);
    pair.engines[0].move_all_peers(1);
    run_both(&mut pair, &mut other);
    assert_eq!(other.list_peers().len(), 1);

    start_calls(&mut pair, 0..1, 10);
    other.move_all_peers(0);
    pair.run(MILLISECOND);
    assert_eq!(pair.engines[0].list_peers().len(), 1);
    cancel_calls(&mut pair, 0..1);
    // A later send with the same tag is not affected.
    pair.send_to(1, 0, 10);
    run_both(&mut pair, &mut other);
    assert_eq!(pair.list_confirmed_tags(), [9, 0]);
    let is_cancelled = |event: &Event| {
        matches!(
            event,
            Event::Failed {
                tag: 0,
                reason: FailureReason::Cancelled,
                ..
            }
        )
    };
    assert!(pair.events[0].iter().any(is_cancelled));
}
