//! The work and the memory that a faulty peer's frames can cause.

use super::cancellation::{count_cancellations, start_calls};
use super::deadlines::create_connected_pair;
use super::{Packets, Pair};
use crate::timeouts::RESERVATION_TIMEOUT_NS;
use crate::wire::frame::{Frame, MAX_INTEGER, Role};
use crate::{Config, Engine, Limits, MILLISECOND, SECOND};

const ONE_WAY: Role = Role::OneWay {
    deadline_us: MAX_INTEGER,
};

fn create_pair(is_forced_tcp: bool) -> Pair {
    let mut pair = create_connected_pair([1 << 20; 2]);
    pair.engines[0].set_forced_tcp(pair.now, None, is_forced_tcp);
    pair.run(SECOND);
    pair
}

fn push_frames(pair: &mut Pair, frames: impl IntoIterator<Item = Frame<'static>>) {
    let session = &mut pair.engines[0].data.subflows.mark_ready(0).unwrap().session;
    frames
        .into_iter()
        .for_each(|frame| session.push_control(frame));
}

#[test]
fn repeated_cancel_is_reported_once() {
    for is_forced_tcp in [false, true] {
        let mut pair = create_pair(is_forced_tcp);
        start_calls(&mut pair, 0..1, 10);
        pair.run(10 * MILLISECOND);
        // Number 0 is a one-way message.
        push_frames(
            &mut pair,
            (0..1000).map(|index| Frame::Cancel { number: index % 2 }),
        );
        pair.run(SECOND);
        assert_eq!(count_cancellations(&pair), 1);
    }
}

#[test]
fn message_longer_than_a_short_record_ends_the_path() {
    let mut pair = create_pair(true);
    let (number, data) = (5, &[0; 1461][..]);
    push_frames(
        &mut pair,
        [Frame::Message {
            number,
            role: ONE_WAY,
            data,
        }],
    );
    pair.run(MILLISECOND);
    assert_eq!(pair.engines[1].get_counters().dropped_bad_record, 1);
    assert!(pair.list_payloads(1).is_empty());
}

#[test]
fn many_echoes_cause_one_scan_of_the_held_messages() {
    let mut pair = create_pair(true);
    pair.now += SECOND;
    let create_message = |number| Frame::Message {
        number,
        role: ONE_WAY,
        data: b"x",
    };
    let create_echo = |value| Frame::Echo {
        value,
        clock: 0,
        earliest: 0,
    };
    let session = &mut pair.engines[0].data.subflows.get_mut(0).unwrap().session;
    // The first record has no room for lease frames of its own.
    session.send_urgent_token(pair.now - SECOND);
    let renewal = create_echo(pair.now / crate::MICROSECOND);
    push_frames(
        &mut pair,
        (1..=100)
            .map(create_message)
            .chain([create_echo(0), renewal]),
    );
    let mut packets = Packets::default();
    pair.engines[0].transmit(pair.now, &mut packets);
    pair.run_streams(0, packets.1);
    assert_eq!(pair.engines[1].count_queued_messages(), 0);
    assert!(pair.engines[1].has_held_messages());
    pair.run(MILLISECOND);
    assert_eq!(pair.list_payloads(1).len(), 100);
}

#[test]
fn repeated_receipt_visits_no_call_again() {
    let mut pair = create_pair(false);
    start_calls(&mut pair, 0..1000, 10);
    let session = &mut pair.engines[0].data.subflows.get_mut(0).unwrap().session;
    let runs = [0..500, 0..MAX_INTEGER, 0..MAX_INTEGER]
        .map(|mut numbers| session.take_receipt_run(&mut numbers));
    assert_eq!(runs, [Some(1..500), Some(500..1001), None]);
}

/// Returns a connected pair whose side 1 has `limits`.
fn create_limited_pair(limits: Limits) -> Pair {
    let mut pair = Pair::new();
    let config = Config {
        limits,
        ..Config::clone(&pair.engines[1].config)
    };
    pair.engines[1] = Engine::create_group(config, 0).remove(0);
    pair.send_to(1, 0, 10);
    pair.run(10 * MILLISECOND);
    pair
}

/// Announces messages whose bytes never follow.
fn announce_messages(
    pair: &mut Pair,
    numbers: std::ops::Range<u64>,
    length: u64,
    unscheduled: bool,
) {
    let announcements = numbers.map(|number| Frame::Announce {
        number,
        role: ONE_WAY,
        length,
        unscheduled,
    });
    push_frames(pair, announcements);
    pair.run(10 * MILLISECOND);
}

#[test]
fn unfinished_short_messages_have_a_bounded_share_with_a_minimum() {
    for (receive_short_messages, expected_count) in [(400, 80), (40, 32)] {
        for unscheduled in [false, true] {
            let mut pair = create_limited_pair(Limits {
                receive_short_messages,
                ..Limits::default()
            });
            announce_messages(&mut pair, 1..300, 10, unscheduled);
            assert_eq!(pair.engines[1].get_receive_usage(), (expected_count, 0));
        }
    }
}

#[test]
fn buffer_of_a_cancelled_message_is_reused() {
    let mut pair = create_pair(false);
    announce_messages(&mut pair, 1..2, 1 << 20, false);
    push_frames(&mut pair, [Frame::Cancel { number: 1 }]);
    pair.run(MILLISECOND);
    let pool = &pair.engines[1].config.buffer_pool;
    assert_eq!(pool.get_idle_bytes(), 1 << 20);
    assert_eq!(pool.allocate_buffer(1 << 20).capacity(), 1 << 20);
    assert_eq!(pool.get_idle_bytes(), 0);
}

#[test]
fn gaps_of_a_connected_session_count_against_the_engines_bound() {
    let mut pair = create_pair(false);
    let create_message = |index: u64| Frame::Message {
        number: 2 * index,
        role: Role::Probe,
        data: b"",
    };
    push_frames(&mut pair, (1..1000).map(create_message));
    pair.run(10 * MILLISECOND);
    assert!(
        pair.engines[1]
            .delivery
            .receive_budget
            .count_shared_ranges()
            > 0
    );
}

#[test]
fn repeated_finish_keeps_no_scarce_receive_memory() {
    const LENGTH: usize = 1 << 20;
    // A `Finish` of the granted message, and of one that waits for memory.
    for finished_number in [5, 6] {
        let mut pair = create_limited_pair(Limits {
            receive_long_bytes: LENGTH,
            ..Limits::default()
        });
        announce_messages(&mut pair, 5..7, LENGTH as u64, false);
        assert_eq!(pair.engines[1].get_receive_usage(), (0, LENGTH));
        for _ in 0..4 {
            let (number, checksum) = (finished_number, 0);
            push_frames(&mut pair, [Frame::Finish { number, checksum }]);
            pair.run(RESERVATION_TIMEOUT_NS / 3);
        }
        assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
    }
}

/// Returns the bytes that arrive in 3 s while 100 long messages wait for memory.
fn count_bytes_without_grants(has_backlog: bool) -> u64 {
    let mut pair = create_limited_pair(Limits {
        receive_long_bytes: 100_000,
        ..Limits::default()
    });
    pair.engines[1].set_delivery_paused(true);
    (0..100).for_each(|tag| pair.send_to(1, tag, 100_000));
    pair.run(500 * MILLISECOND);
    if has_backlog {
        (pair.engines[0].data.subflows.get_mut(0).unwrap()).coalescing_end = crate::Nanos::MAX;
    }
    let initial_bytes = pair.engines[1].get_counters().bytes_received;
    pair.run(3 * SECOND);
    pair.engines[1].get_counters().bytes_received - initial_bytes
}

#[test]
fn announcements_are_rarely_repeated_to_a_peer_with_a_backlog() {
    let [usual_bytes, backlog_bytes] = [false, true].map(count_bytes_without_grants);
    assert!(
        3 * backlog_bytes < usual_bytes,
        "{backlog_bytes} against {usual_bytes}"
    );
}

#[test]
fn review_of_many_subflows_takes_steps_and_visits_each_once() {
    let engine = &mut Pair::new().engines[0];
    let (bulk, mut reviewed) = (&mut engine.bulk, Vec::new());
    (0..1000).for_each(|index| bulk.admission.record_announcement(0, index));
    while bulk.admission.get_deadline() != crate::Nanos::MAX {
        let indices = bulk.admission.review(
            bulk.admission.get_deadline(),
            &mut bulk.link_state,
            &mut engine.data.subflows,
            &mut engine.delivery.receive_budget,
            &mut engine.counters,
        );
        assert!(indices.len() <= 64);
        reviewed.extend(indices);
    }
    assert!(reviewed.into_iter().eq(0..1000));
}
