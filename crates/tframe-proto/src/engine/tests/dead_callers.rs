//! The requests of a caller that is gone.

use super::cancellation::{count_cancellations, list_requests};
use super::deadlines::{create_connected_pair, list_failures, start_call};
use super::{Packets, Pair, create_engine, get_address};
use crate::timeouts::SILENCE_TIMEOUT_NS;
use crate::{
    Action, Delivery, Event, FailureReason, MILLISECOND, PeerEvent, SECOND, SendError, SendOptions,
};

fn create_pair_with_request() -> Pair {
    let mut pair = create_connected_pair([1 << 20; 2]);
    start_call(&mut pair, 100, 3600 * SECOND);
    pair.run(100 * MILLISECOND);
    pair
}

/// Returns side 1's numbers of cancellations and of `Disconnected` events.
fn count_events(pair: &Pair) -> (usize, usize) {
    let is_disconnection = |event: &&Event| {
        matches!(
            event,
            Event::Peer {
                event: PeerEvent::Disconnected,
                ..
            }
        )
    };
    (
        count_cancellations(pair),
        pair.events[1].iter().filter(is_disconnection).count(),
    )
}

#[test]
fn short_outage_or_reset_cancels_nothing() {
    let mut pair = create_pair_with_request();
    pair.run_disconnected(9 * SECOND);
    pair.run(SECOND);
    pair.engines[0].abandon_flows(pair.now);
    pair.run(2 * SILENCE_TIMEOUT_NS);
    assert_eq!(count_events(&pair), (0, 0));
    let request = list_requests(&pair)[0];
    (pair.engines[1].reply(pair.now, request, b"reply".into(), SendOptions::default())).unwrap();
    pair.run(MILLISECOND);
    assert_eq!(pair.list_payloads(0), [b"reply"]);
}

#[test]
fn silence_cancels_at_its_timeout_and_fails_the_call_of_a_caller_that_returns() {
    let mut pair = create_pair_with_request();
    pair.run_disconnected(SILENCE_TIMEOUT_NS - SECOND);
    assert_eq!(count_events(&pair), (0, 0));
    pair.run_disconnected(2 * SECOND);
    assert_eq!(count_events(&pair), (1, 1));
    pair.run(2 * SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::Unreachable, Delivery::Yes)]
    );
    assert_eq!(count_events(&pair), (1, 1));
    pair.send_to(1, 7, 100);
    pair.run(MILLISECOND);
    assert!(pair.list_confirmed_tags().contains(&7));
}

#[test]
fn every_call_fails_whose_request_is_given_up_during_an_outage() {
    const CALL_COUNT: usize = 70_000;
    for outage_ns in [SECOND, SILENCE_TIMEOUT_NS + SECOND] {
        let mut pair = Pair::new();
        let mut config = (*pair.engines[0].config).clone();
        config.limits.short_messages_per_peer = CALL_COUNT;
        pair.engines[0] = crate::Engine::create_group(config, 0).remove(0);
        for _ in 0..CALL_COUNT / 100 {
            (0..100).for_each(|_| start_call(&mut pair, 10, 3600 * SECOND));
            pair.run(MILLISECOND);
        }
        let requests = list_requests(&pair);
        assert_eq!(requests.len(), CALL_COUNT);
        if outage_ns == SECOND {
            for request in requests {
                pair.engines[1].abandon_request(pair.now, request);
            }
        }
        pair.run_disconnected(outage_ns);
        pair.run(3 * SECOND);
        assert_eq!(list_failures(&pair.events[0]).len(), CALL_COUNT);
    }
}

#[test]
fn silence_fails_a_reply() {
    let mut pair = create_pair_with_request();
    let request = list_requests(&pair)[0];
    (pair.engines[1].reply(pair.now, request, b"".into(), SendOptions::default())).unwrap();
    pair.run_disconnected(SILENCE_TIMEOUT_NS + SECOND);
    assert_eq!(
        list_failures(&pair.events[1]),
        [(FailureReason::Unreachable, Delivery::Unknown)]
    );
    pair.run(2 * SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::ReplyFailed, Delivery::Yes)]
    );
}

/// See `journal/bugs/reply-to-disconnected-caller-has-no-outcome.md`.
#[test]
fn reply_to_a_disconnected_caller_is_refused_until_that_caller_returns() {
    let mut pair = create_pair_with_request();
    let send_reply = |pair: &mut Pair| {
        let request = *list_requests(pair).last().unwrap();
        pair.engines[1].reply(pair.now, request, b"reply".into(), SendOptions::default())
    };
    pair.run_disconnected(SILENCE_TIMEOUT_NS + SECOND);
    assert_eq!(send_reply(&mut pair), Err(SendError::Unreachable));
    pair.run(2 * SECOND);
    assert_eq!(
        list_failures(&pair.events[0]),
        [(FailureReason::Unreachable, Delivery::Yes)]
    );

    start_call(&mut pair, 100, 3600 * SECOND);
    pair.run(100 * MILLISECOND);
    pair.run_disconnected(9 * SECOND);
    assert_eq!(send_reply(&mut pair), Ok(()));
    pair.run(2 * SECOND);
    assert_eq!(pair.list_payloads(0), [b"reply"]);
}

#[test]
fn pause_of_the_server_is_no_silence_of_its_caller() {
    for outage_ns in [0, 12 * SECOND] {
        let mut pair = create_pair_with_request();
        pair.run_disconnected(outage_ns);
        pair.now += 2 * SILENCE_TIMEOUT_NS;
        pair.engines[0].reconnect_all(pair.now);
        pair.run(5 * SECOND);
        assert_eq!(count_events(&pair), (0, 0));
    }
}

#[test]
fn successor_cancels_the_requests_of_its_predecessor() {
    let mut pair = create_pair_with_request();
    pair.engines[0] = create_engine(0, 3, pair.now);
    (pair.engines[0].connect(pair.now, get_address(1))).unwrap();
    pair.run(SECOND);
    assert_eq!(count_events(&pair), (1, 1));
}

/// Returns the server's cancellations one second after the exit of a caller whose call was open for
/// `lifetime_ms`. The caller's host refuses dials, but no reset of the flow arrives.
fn count_cancellations_after_exit(lifetime_ms: u64) -> usize {
    let mut pair = create_connected_pair([1 << 20; 2]);
    start_call(&mut pair, 100, 3600 * SECOND);
    pair.run(lifetime_ms * MILLISECOND);
    for _ in 0..1000 {
        pair.now += MILLISECOND;
        let server = &mut pair.engines[1];
        server.handle_timers(pair.now);
        server.transmit(pair.now, &mut Packets::default());
        while let Some(action) = server.poll_action() {
            if let Action::Connect { stream, .. } = action {
                server.handle_stream_closed(pair.now, stream, true);
            }
        }
        pair.events[1].extend(std::iter::from_fn(|| server.poll_event(pair.now)));
    }
    count_cancellations(&pair)
}

#[test]
fn refused_dial_cancels_the_request_of_a_checked_caller() {
    for lifetime_ms in (250..1200).step_by(50) {
        assert_eq!(count_cancellations_after_exit(lifetime_ms), 1);
    }
}

#[test]
fn refused_dial_cancels_the_request_of_a_caller_that_exits_at_once() {
    assert_eq!(
        count_cancellations_after_exit(100),
        1,
        "see journal/bugs/unchecked-dead-caller-waits-for-silence.md"
    );
}

#[test]
fn shutdown_of_the_caller_cancels_its_requests() {
    let mut pair = create_pair_with_request();
    pair.engines[0].shut_down(pair.now, pair.now + 10 * MILLISECOND);
    pair.run(100 * MILLISECOND);
    assert_eq!(count_events(&pair), (1, 1));
}
