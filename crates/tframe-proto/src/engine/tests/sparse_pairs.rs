//! The packets and the wake-ups of a pair that calls rarely.

use super::*;
use crate::timeouts::{CALLER_KEEPALIVE_NS, KEEPALIVE_NS, NAT_KEEPALIVE_NS};
use crate::{MILLISECOND, SECOND};

/// Returns a pair whose path has been silent for less than `NAT_KEEPALIVE_NS`.
fn create_new_pair() -> Pair {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 1);
    pair.run(100 * MILLISECOND);
    pair.events = Default::default();
    pair
}

/// Starts a call after `silence_ns`, and returns the request.
fn start_call(pair: &mut Pair, silence_ns: Nanos) -> crate::MessageId {
    pair.run(silence_ns);
    let options = SendOptions::default();
    (pair.engines[0].call(pair.now, get_address(1).into(), b"data".into(), options)).unwrap();
    pair.run(20 * MICROSECOND);
    let Some(Event::Message(request)) = pair.events[1].pop() else {
        panic!("the request has not arrived");
    };
    request.id
}

fn finish_call(pair: &mut Pair, silence_ns: Nanos) {
    let (request, options) = (start_call(pair, silence_ns), SendOptions::default());
    (pair.engines[1].reply(pair.now, request, b"data".into(), options)).unwrap();
}

fn count_packets(pair: &mut Pair, duration_ns: Nanos) -> usize {
    let mut packet_count = 0;
    pair.run_with(duration_ns, |packet| {
        packet_count += 1;
        vec![packet]
    });
    packet_count
}

fn compute_sleep_duration(pair: &mut Pair, side: usize) -> Nanos {
    pair.engines[side].prepare_sleep(pair.now);
    pair.engines[side].get_next_deadline() - pair.now
}

#[test]
fn finished_call_leaves_no_timer_before_the_keepalive() {
    let mut pair = create_new_pair();
    finish_call(&mut pair, SECOND);
    pair.run(18 * MILLISECOND);
    for side in 0..2 {
        assert!(compute_sleep_duration(&mut pair, side) > KEEPALIVE_NS - SECOND);
    }
}

#[test]
fn open_call_keeps_its_timers() {
    let mut pair = create_new_pair();
    start_call(&mut pair, SECOND);
    pair.run(10 * MILLISECOND);
    for side in 0..2 {
        assert!(compute_sleep_duration(&mut pair, side) <= CALLER_KEEPALIVE_NS);
    }
}

#[test]
fn only_the_receipt_of_an_isolated_reply_precedes_a_sleep() {
    let mut pair = create_new_pair();
    for (silence_ns, expected_count) in [(SECOND, 2), (MILLISECOND, 0)] {
        finish_call(&mut pair, silence_ns);
        assert_eq!(count_packets(&mut pair, 30 * MICROSECOND), 1);
        pair.engines[0].prepare_sleep(pair.now);
        assert_eq!(count_packets(&mut pair, 30 * MICROSECOND), expected_count);
        assert_eq!(pair.events[1].len(), expected_count / 2);
        pair.events = Default::default();
    }
}

#[test]
fn dial_back_check_of_an_idle_flow_takes_five_packets() {
    let mut pair = create_new_pair();
    assert_eq!(count_packets(&mut pair, 10 * NAT_KEEPALIVE_NS), 5);
}
