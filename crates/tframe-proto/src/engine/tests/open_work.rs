//! Sessions with open work are not drained, evicted or forgotten, and are dialled.

use super::cancellation::{count_cancellations, list_requests, revoke_flows, start_calls};
use super::deadlines::{create_connected_pair, list_failures};
use super::{Packets, Pair, create_engine, get_address};
use crate::timeouts::{EXTRA_LINGER_NS, FORGET_NS};
use crate::wire::packet::{RST, Segment};
use crate::{Delivery, MILLISECOND, SECOND, SendOptions};

const OPTIONS: SendOptions = SendOptions {
    tag: 0,
    timeout_ns: 60 * SECOND,
};

fn create_pair() -> Pair {
    create_connected_pair([1 << 20; 2])
}

fn reply_to_all(pair: &mut Pair) {
    for request in list_requests(pair) {
        pair.engines[1]
            .reply(pair.now, request, b"reply".into(), OPTIONS)
            .unwrap();
    }
}

#[test]
fn drain_resumes_a_session_with_queued_messages() {
    let mut pair = create_pair();
    pair.engines[1].set_delivery_paused(true);
    (0..10).for_each(|tag| pair.send_to(1, tag, 10));
    pair.run(MILLISECOND);
    pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
    pair.run(MILLISECOND);
    pair.engines[0].reconnect_all(pair.now);
    pair.run(SECOND);
    assert!(!pair.engines[1].is_closed());
    pair.engines[1].set_delivery_paused(false);
    pair.run(SECOND);
    assert_eq!(pair.list_confirmed_tags().len(), 10);
    assert!(pair.engines[1].is_closed());
}

#[test]
fn drain_waits_for_messages_that_were_sent_during_an_outage() {
    for shutdown_delay_ns in [0, 2 * SECOND] {
        let mut pair = create_pair();
        pair.send_to(1, 1, 10);
        pair.engines[1].revoke_flows(pair.now, |_, _| shutdown_delay_ns > 0);
        pair.run_disconnected(shutdown_delay_ns);
        pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
        pair.run_disconnected(SECOND);
        assert!(!pair.engines[1].is_closed());
        pair.run(1500 * MILLISECOND);
        assert_eq!(pair.list_confirmed_tags(), [1]);
        assert!(pair.engines[1].is_closed());
    }
}

#[test]
fn drain_delivers_a_message_after_an_outage_of_any_length() {
    for outage_ms in (0..2000).step_by(50) {
        let mut pair = create_pair();
        pair.send_to(1, 1, 10);
        pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
        pair.run_disconnected(outage_ms * MILLISECOND);
        pair.run(1500 * MILLISECOND);
        assert!(pair.engines[1].is_closed());
        assert_eq!(
            pair.list_confirmed_tags(),
            [1],
            "after {outage_ms} ms; see journal/bugs/drain-dials-before-sender.md"
        );
    }
}

#[test]
fn drain_of_a_silent_peer_ends_at_its_deadline() {
    let mut pair = create_pair();
    pair.engines[1].shut_down(pair.now, pair.now + 3 * SECOND);
    pair.run_disconnected(3100 * MILLISECOND);
    assert!(pair.engines[1].is_closed());
}

#[test]
fn draining_endpoint_admits_no_new_session() {
    let mut pair = create_pair();
    pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
    pair.engines[0] = create_engine(0, 3, pair.now);
    // The lost session keeps the drain open, and is not dialled.
    let subflow = pair.engines[1].data.subflows.get_mut(0).unwrap();
    (subflow.dialer.address, subflow.has_verified_address) = (None, true);
    pair.send_to(1, 1, 10);
    pair.run(2 * SECOND);
    assert!(!pair.engines[1].is_closed());
    assert!(pair.list_payloads(1).is_empty());
}

#[test]
fn flow_budget_spares_a_path_until_its_request_has_ended() {
    let mut pair = create_pair();
    start_calls(&mut pair, 0..1, 10);
    pair.run(SECOND);
    pair.engines[1].evict_path(pair.now);
    assert_eq!(pair.engines[1].get_counters().paths_evicted, 0);
    reply_to_all(&mut pair);
    pair.run(SECOND);
    pair.engines[1].evict_path(pair.now);
    assert_eq!(pair.engines[1].get_counters().paths_evicted, 1);
}

#[test]
fn server_dials_for_an_open_request_and_learns_of_its_cancellation() {
    let mut pair = create_pair();
    start_calls(&mut pair, 0..1, 10);
    pair.run(SECOND);
    pair.engines[0].cancel(pair.now, get_address(1).into(), 0);
    revoke_flows(&mut pair);
    pair.run_disconnected(5 * SECOND);
    pair.run(2 * SECOND);
    assert_eq!(count_cancellations(&pair), 1);
}

/// Returns a pair with a parallel subflow that side 0 has opened.
fn create_pair_with_extra_subflow() -> Pair {
    let mut pair = create_pair();
    std::sync::Arc::make_mut(&mut pair.engines[0].config).min_parallel_subflows = 2;
    start_calls(&mut pair, 100..101, 10);
    pair.run(200 * MILLISECOND);
    assert_eq!(pair.engines[1].get_counters().extra_subflows_opened, 1);
    std::sync::Arc::make_mut(&mut pair.engines[0].config).min_parallel_subflows = 1;
    pair
}

#[test]
fn extra_subflow_with_open_requests_outlasts_a_long_outage() {
    let mut pair = create_pair_with_extra_subflow();
    start_calls(&mut pair, 0..10, 2000);
    pair.run(10 * MILLISECOND);
    pair.run_disconnected(EXTRA_LINGER_NS + 5 * SECOND);
    pair.run(2 * SECOND);
    reply_to_all(&mut pair);
    pair.run(SECOND);
    assert_eq!(list_failures(&pair.events[0]), []);
    assert_eq!(pair.list_payloads(0).len(), 11);
}

#[test]
fn drain_skips_an_extra_subflow_whose_retirement_got_no_answer() {
    let mut pair = create_pair_with_extra_subflow();
    reply_to_all(&mut pair);
    pair.run_with(5 * SECOND, |packet| {
        let is_reset = Segment::parse(&packet, true).unwrap().has_flag(RST);
        Vec::from_iter((!is_reset).then_some(packet))
    });
    let now = pair.now;
    for engine in &mut pair.engines {
        let extra = engine.data.subflows.get(1).unwrap();
        assert!(extra.extra.is_some() && extra.session.get_path().is_none());
        assert!(!extra.needs_path(now, true));
    }
}

#[test]
fn messages_in_flight_outlast_a_partition_of_any_length() {
    let mut pair = create_pair_with_extra_subflow();
    let options = SendOptions {
        tag: 0,
        timeout_ns: 2 * FORGET_NS,
    };
    // Long messages alternate between the subflows. These fit a record, so they leave at once.
    for _ in 0..10 {
        pair.engines[0]
            .send(
                pair.now,
                get_address(1).into(),
                (&[0; 1100]).into(),
                options,
            )
            .unwrap();
    }
    pair.run_disconnected(FORGET_NS + 100 * SECOND);
    pair.run(2 * SECOND);
    assert_eq!(pair.list_confirmed_tags().len(), 10);
}

#[test]
fn endpoint_behind_nat_redials_an_interrupted_extra_subflow() {
    let mut pair = create_pair_with_extra_subflow();
    for index in 0..2 {
        let [inside, outside] = &mut pair.engines;
        inside
            .data
            .subflows
            .get_mut(index)
            .unwrap()
            .dialer
            .is_behind_nat = true;
        outside.data.subflows.get_mut(index).unwrap().dialer.address = None;
    }
    let destination = crate::Destination::Name("side0");
    for _ in 0..10 {
        pair.engines[1]
            .send(pair.now, destination, (&[0; 2000]).into(), OPTIONS)
            .unwrap();
    }
    pair.engines[0].revoke_flows(pair.now, |_, _| true);
    pair.run_disconnected(EXTRA_LINGER_NS + 5 * SECOND);
    pair.run(2 * SECOND);
    assert_eq!(pair.list_payloads(0).len(), 10);
}

#[test]
fn held_reply_fails_once_its_sender_has_restarted() {
    let mut pair = create_pair();
    start_calls(&mut pair, 0..1, 10);
    pair.run(MILLISECOND);
    reply_to_all(&mut pair);
    let mut packets = Packets::default();
    pair.engines[1].transmit(pair.now, &mut packets);
    pair.now += 700 * MILLISECOND;
    for packet in packets.0 {
        pair.engines[0].handle_packet(pair.now, &packet, true);
    }
    assert!(pair.engines[0].has_held_messages());
    pair.run_disconnected(2 * SECOND);
    pair.engines[1] = create_engine(1, 3, pair.now);
    pair.run(1300 * MILLISECOND);
    let failures = list_failures(&pair.events[0]);
    assert!(matches!(failures[..], [(_, Delivery::Yes)]), "{failures:?}");
}

#[test]
fn drain_on_a_stream_waits_until_the_peer_has_read_the_last_receipts() {
    let mut pair = create_pair();
    pair.engines[0].set_forced_tcp(pair.now, None, true);
    start_calls(&mut pair, 0..1, 10);
    pair.run(SECOND);
    pair.engines[0].shut_down(pair.now, pair.now + 20 * SECOND);
    pair.run(10 * MILLISECOND);
    reply_to_all(&mut pair);
    let (mut replies, mut delayed) = (Packets::default(), Packets::default());
    pair.engines[1].transmit(pair.now, &mut replies);
    pair.run_streams(1, replies.1);
    for _ in 0..150 {
        pair.now += MILLISECOND;
        let (now, engine) = (pair.now, &mut pair.engines[0]);
        engine.handle_timers(now);
        engine.poll_events(now, &mut pair.events[0], usize::MAX);
        engine.transmit(now, &mut delayed);
        assert!(engine.poll_action().is_none(), "the stream must stay open");
    }
    assert_eq!(pair.list_payloads(0), [b"reply"]);
    pair.run_streams(0, delayed.1);
    pair.run(100 * MILLISECOND);
    assert!(pair.engines[0].is_closed());
    assert_eq!(list_failures(&pair.events[1]), []);
}

#[test]
fn repeated_eviction_attempts_send_one_dial_back_request() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(100 * MILLISECOND);
    let mut packets = Packets::default();
    for _ in 0..20 {
        pair.engines[0].evict_path(pair.now);
        pair.engines[0].transmit(pair.now, &mut packets);
    }
    assert_eq!(packets.0.len(), 1);
}

#[test]
fn later_shut_down_shortens_a_drain_but_does_not_extend_it() {
    for timeouts_ms in [[300, 4000], [4000, 300]] {
        let mut pair = create_connected_pair([4096; 2]);
        pair.engines[1].set_delivery_paused(true);
        pair.send_to(1, 1, 10);
        for timeout_ms in timeouts_ms {
            pair.engines[0].shut_down(pair.now, pair.now + timeout_ms * MILLISECOND);
            pair.run(100 * MILLISECOND);
            assert!(!pair.engines[0].is_closed());
        }
        pair.run(400 * MILLISECOND);
        assert!(pair.engines[0].is_closed(), "{timeouts_ms:?}");
    }
}
