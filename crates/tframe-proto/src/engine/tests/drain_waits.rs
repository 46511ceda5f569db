//! Which peers without a path a drain waits for.

use super::deadlines::{create_connected_pair, list_failures};
use super::{Pair, get_address};
use crate::{Action, Delivery, MILLISECOND, Nanos, SECOND, SendOptions};

const OPTIONS: SendOptions = SendOptions {
    tag: 0,
    timeout_ns: 60 * SECOND,
};

fn create_pair() -> Pair {
    create_connected_pair([4096; 2])
}

#[test]
fn drain_waits_for_a_peer_that_has_long_been_cut_off() {
    check_drain_after_partition(20 * SECOND);
}

/// See `journal/bugs/drain-skips-long-absent-peer.md`.
#[test]
#[should_panic(expected = "the drain has ended before its timeout")]
fn short_drain_waits_for_a_long_absent_peer_with_a_longer_timeout() {
    check_drain_after_partition(4 * SECOND);
}

fn check_drain_after_partition(drain_timeout_ns: Nanos) {
    let mut pair = create_pair();
    pair.engines[0]
        .send(pair.now, get_address(1).into(), b"data".into(), OPTIONS)
        .unwrap();
    pair.run_disconnected(40 * SECOND);
    pair.engines[1].shut_down(pair.now, pair.now + drain_timeout_ns);
    pair.run_disconnected(2 * SECOND);
    assert!(
        !pair.engines[1].is_closed(),
        "the drain has ended before its timeout"
    );
    pair.run(1500 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
}

#[test]
fn drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream() {
    for (idle_ns, is_dialable) in [
        (0, false),
        (SECOND, false),
        (5 * SECOND, false),
        (SECOND, true),
    ] {
        let mut pair = create_pair();
        pair.engines[0].set_forced_tcp(pair.now, None, true);
        pair.run(100 * MILLISECOND);
        let [(side, stream), _] = *pair.connections.last().unwrap();
        // Only the dial-back check of an idle path shows that the peer can be dialled.
        match is_dialable {
            true => pair.run(idle_ns),
            false => pair.run_disconnected(idle_ns),
        }
        pair.connections.clear();
        pair.engines[side]
            .data
            .subflows
            .get_mut(0)
            .unwrap()
            .has_verified_address = false;
        pair.engines[side].handle_stream_closed(pair.now, stream, false);
        pair.engines[side].shut_down(pair.now, pair.now + 20 * SECOND);
        pair.run_disconnected(900 * MILLISECOND);
        assert!(!pair.engines[side].is_closed());
        pair.run_disconnected(600 * MILLISECOND);
        assert_eq!(pair.engines[side].is_closed(), !is_dialable);
    }
}

#[test]
fn drain_waits_for_a_message_that_has_crossed_or_missed_an_eviction() {
    for outage_ns in [0, 200 * MILLISECOND] {
        let mut pair = create_pair();
        pair.engines[1].evict_path(pair.now);
        pair.run_disconnected(outage_ns);
        pair.send_to(1, 1, 10);
        pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
        pair.run(2 * SECOND);
        assert!(pair.engines[1].is_closed());
        // A message that the drain has reported missing may pass to the successor.
        pair.engines[1] = super::create_engine(1, 3, pair.now);
        pair.run(SECOND);
        assert_eq!(list_failures(&pair.events[0]), []);
        assert_eq!(pair.list_confirmed_tags(), [1]);
    }
}

#[test]
fn drain_skips_a_peer_that_has_answered_its_eviction() {
    for is_stream in [false, true] {
        let mut pair = create_pair();
        pair.engines[0].set_forced_tcp(pair.now, None, is_stream);
        pair.run(SECOND);
        pair.engines[1].evict_path(pair.now);
        pair.run(10 * MILLISECOND);
        pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
        pair.run_disconnected(100 * MILLISECOND);
        assert!(pair.engines[1].is_closed());
    }
}

#[test]
fn endpoints_that_drain_at_once_do_not_wait_for_each_other() {
    let mut pair = Pair::new();
    for side in 0..2 {
        let (engine, peer) = (&mut pair.engines[side], get_address(1 - side));
        engine
            .send(pair.now, peer.into(), b"data".into(), OPTIONS)
            .unwrap();
        engine.shut_down(pair.now, pair.now + 20 * SECOND);
    }
    pair.run(SECOND);
    for side in 0..2 {
        assert!(pair.engines[side].is_closed());
        let failures = list_failures(&pair.events[side]);
        assert!(failures.iter().all(|failure| failure.1 == Delivery::No));
        assert_eq!(failures.len() + pair.list_payloads(1 - side).len(), 1);
    }
}

#[test]
fn drain_outlasts_a_firewall_that_briefly_refuses_its_dials() {
    for (refusal_ms, is_closed) in [(800, false), (1400, true)] {
        let mut pair = create_pair();
        pair.engines[1]
            .send(
                pair.now,
                crate::Destination::Name("side0"),
                b"data".into(),
                OPTIONS,
            )
            .unwrap();
        pair.engines[0].revoke_flows(pair.now, |_, _| true);
        pair.engines[0].shut_down(pair.now, pair.now + 20 * SECOND);
        for _ in 0..refusal_ms {
            pair.now += MILLISECOND;
            for engine in &mut pair.engines {
                engine.handle_timers(pair.now);
                engine.transmit(pair.now, &mut super::Packets::default());
                while engine.poll_event(pair.now).is_some() {}
            }
            while let Some(action) = pair.engines[0].poll_action() {
                if let Action::Connect { stream, .. } = action {
                    pair.engines[0].handle_stream_closed(pair.now, stream, true);
                }
            }
        }
        assert_eq!(pair.engines[0].is_closed(), is_closed, "{refusal_ms} ms");
        if !is_closed {
            pair.run(SECOND);
            assert_eq!(pair.list_payloads(0), [b"data"]);
            assert!(pair.engines[0].is_closed());
        }
    }
}

#[test]
fn drain_waits_for_a_busy_peer_that_has_reset_its_flow() {
    check_drain_after_reset(false);
}

/// See `journal/bugs/drain-abandons-client-after-reset.md`.
#[test]
#[should_panic(expected = "the drain has ended before its timeout")]
fn drain_waits_for_a_busy_peer_that_has_reset_its_stream() {
    check_drain_after_reset(true);
}

fn check_drain_after_reset(is_stream: bool) {
    let mut pair = Pair::new();
    pair.engines[0].set_forced_tcp(pair.now, None, is_stream);
    pair.send_to(1, 0, 10);
    pair.run(100 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
    let ends = std::mem::take(&mut pair.connections)[0];
    pair.send_to(1, 1, 10);
    pair.run_disconnected(MILLISECOND);
    // Only the reset arrives.
    if is_stream {
        for (side, stream) in ends {
            pair.engines[side].handle_stream_closed(pair.now, stream, false);
        }
    } else {
        pair.engines[0].revoke_flows(pair.now, |_, _| true);
    }
    pair.is_disconnected = true;
    pair.run(MILLISECOND);
    pair.engines[1].shut_down(pair.now, pair.now + 20 * SECOND);
    pair.run_disconnected(2 * SECOND);
    assert!(
        !pair.engines[1].is_closed(),
        "the drain has ended before its timeout"
    );
    pair.run(SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0, 1]);
}

#[test]
fn prepared_drain_waits_for_a_silent_peer_only_once() {
    for (is_stream, has_answered) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut pair = create_pair();
        pair.engines[0].set_forced_tcp(pair.now, None, is_stream);
        pair.run(SECOND);
        pair.engines[0].prepare_drain(pair.now, pair.now + 5 * SECOND);
        assert!(pair.engines[0].poll_silent_peers(pair.now));
        if has_answered {
            pair.run(MILLISECOND);
        }
        assert_eq!(pair.engines[0].poll_silent_peers(pair.now), !has_answered);
        pair.connections.clear();
        pair.run_disconnected(4 * SECOND);
        pair.engines[0].shut_down(pair.now, pair.now + 5 * SECOND);
        pair.run_disconnected(900 * MILLISECOND);
        assert!(!pair.engines[0].is_closed());
        pair.run_disconnected(300 * MILLISECOND);
        assert_eq!(pair.engines[0].is_closed(), !has_answered);
    }
}

#[test]
fn nested_send_outlasts_an_outage_that_follows_its_dial() {
    let mut pair = create_pair();
    pair.engines[1]
        .call(
            pair.now,
            crate::Destination::Name("side0"),
            b"outer".into(),
            OPTIONS,
        )
        .unwrap();
    pair.run(10 * MILLISECOND);
    let (engine, deadline) = (&mut pair.engines[0], pair.now + 20 * SECOND);
    engine.shut_down(pair.now, deadline);
    assert!(engine.admit_nested_sends(pair.now));
    engine.revoke_flows(pair.now, |_, _| true);
    engine.set_fail_fast(true);
    engine
        .call(pair.now, get_address(1).into(), b"inner".into(), OPTIONS)
        .unwrap();
    engine.shut_down(pair.now, deadline);
    pair.run(500 * MILLISECOND);
    assert!(pair.list_payloads(1).contains(&&b"inner"[..]));
    pair.run_disconnected(3 * SECOND);
    assert_eq!(list_failures(&pair.events[0]), []);
}

/// Returns a pair whose side 0 drains, has answered its only call, and has then redialled side 1 for a
/// nested send. Side 1 has made the call `queued` between those two paths.
fn redial_finished_peer() -> Pair {
    let mut pair = create_pair();
    let call_side_zero = |pair: &mut Pair, payload: &[u8]| {
        let destination = crate::Destination::Name("side0");
        (pair.engines[1].call(pair.now, destination, payload.into(), OPTIONS)).unwrap();
        pair.run(10 * MILLISECOND);
    };
    call_side_zero(&mut pair, b"outer");
    let Some(crate::Event::Message(request)) = pair.events[0].pop() else {
        panic!("expected a request");
    };
    let (engine, deadline) = (&mut pair.engines[0], pair.now + 20 * SECOND);
    engine.shut_down(pair.now, deadline);
    assert!(engine.admit_nested_sends(pair.now));
    (engine.reply(pair.now, request.id, b"".into(), OPTIONS)).unwrap();
    pair.run(200 * MILLISECOND);
    call_side_zero(&mut pair, b"queued");
    assert!(pair.list_payloads(0).is_empty());
    let engine = &mut pair.engines[0];
    (engine.send(pair.now, get_address(1).into(), b"nested".into(), OPTIONS)).unwrap();
    engine.shut_down(pair.now, deadline);
    pair.run(200 * MILLISECOND);
    assert!(pair.list_payloads(1).contains(&&b"nested"[..]));
    pair
}

/// See `journal/bugs/released-sends-livelock-drain.md`.
#[test]
fn redial_for_a_nested_send_adds_no_call_to_a_drain() {
    let pair = redial_finished_peer();
    assert!(
        pair.list_payloads(0).is_empty(),
        "the drain has taken a new call"
    );
}

/// See `journal/bugs/released-sends-livelock-drain.md`.
#[test]
fn slow_handler_of_a_call_that_follows_a_redial_can_make_a_nested_call() {
    let mut pair = redial_finished_peer();
    pair.run(1500 * MILLISECOND);
    let has_open_call = pair.list_payloads(0).contains(&&b"queued"[..])
        && list_failures(&pair.events[1]).is_empty();
    assert!(
        !has_open_call || pair.engines[0].admit_nested_sends(pair.now),
        "the drain waits for a call whose nested sends it withholds"
    );
}

#[test]
fn call_that_waits_for_a_successor_fails_undelivered_when_its_closing_peer_redials() {
    let pair = redial_finished_peer();
    assert_eq!(
        list_failures(&pair.events[1]),
        [(crate::FailureReason::Unreachable, Delivery::No)]
    );
}
