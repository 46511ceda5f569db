//! The work and the memory that a faulty peer's frames can cause.

use super::cancellation::{count_cancellations, start_calls};
use super::deadlines::create_connected_pair;
use super::{Packets, Pair};
use crate::timeouts::RESERVATION_TIMEOUT_NS;
use crate::wire::frame::{Frame, MAX_INTEGER, Role};
use crate::{Config, Engine, MILLISECOND, SECOND};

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

#[test]
fn repeated_finish_keeps_no_scarce_receive_memory() {
    const LENGTH: usize = 1 << 20;
    // A `Finish` of the granted message, and of one that waits for memory.
    for finished_number in [5, 6] {
        let mut pair = Pair::new();
        let mut config = Config::clone(&pair.engines[1].config);
        config.limits.receive_long_bytes = LENGTH;
        pair.engines[1] = Engine::create_group(config, 0).remove(0);
        pair.send_to(1, 0, 10);
        pair.run(10 * MILLISECOND);
        let announcements = [5, 6].map(|number| Frame::Announce {
            number,
            role: ONE_WAY,
            length: LENGTH as u64,
            unscheduled: false,
        });
        push_frames(&mut pair, announcements);
        pair.run(10 * MILLISECOND);
        assert_eq!(pair.engines[1].get_receive_usage(), (0, LENGTH));
        for _ in 0..4 {
            let (number, checksum) = (finished_number, 0);
            push_frames(&mut pair, [Frame::Finish { number, checksum }]);
            pair.run(RESERVATION_TIMEOUT_NS / 3);
        }
        assert_eq!(pair.engines[1].get_receive_usage(), (0, 0));
    }
}
