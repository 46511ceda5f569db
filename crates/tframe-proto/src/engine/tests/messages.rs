use super::{Pair, create_engine, create_payload, get_address};
use crate::wire::packet::Segment;
use crate::wire::tag;
use crate::{
    Config, Delivery, Destination, Engine, Event, FailureReason, MILLISECOND, MessageKind, SECOND,
    SendError, SendOptions,
};

#[test]
fn messages_at_every_size_boundary_arrive_once() {
    let lengths = [
        0,
        1,
        1024,
        1025,
        1428,
        1429,
        1460,
        8192,
        16_384,
        16_385,
        17_520,
        747_520,
        747_521,
        4 << 20,
    ];
    let mut pair = Pair::new();
    for length in lengths {
        pair.send_to(1, length as u64, length);
    }
    pair.run(SECOND);
    let mut payloads = pair.list_payloads(1);
    payloads.sort_by_key(|payload| payload.len());
    assert!(payloads == lengths.map(|length| create_payload(length as u64, length)));
    assert_eq!(pair.list_confirmed_tags().len(), lengths.len());
}

#[test]
fn an_endpoint_can_send_to_itself() {
    let mut pair = Pair::new();
    pair.send_to(0, 1, 100);
    pair.send_to(0, 2, 1 << 20);
    pair.run(SECOND);
    assert!(pair.list_payloads(0) == [create_payload(1, 100), create_payload(2, 1 << 20)]);
    assert_eq!(pair.list_confirmed_tags(), [1, 2]);
}

pub(super) fn drop_tagged_segment(packet: Vec<u8>) -> Vec<Vec<u8>> {
    let is_tagged = Segment::parse(&packet, true).is_ok_and(|segment| {
        !segment.payload.is_empty() && tag::get_slot(segment.header.window) != 0
    });
    if is_tagged { Vec::new() } else { vec![packet] }
}

#[test]
fn a_hole_in_a_long_message_does_not_delay_a_short_one() {
    let mut pair = Pair::new();
    pair.send_to(1, 1, 4 << 20);
    pair.run_with(MILLISECOND, drop_tagged_segment);
    pair.send_to(1, 2, 500);
    pair.run_with(MILLISECOND / 10, drop_tagged_segment);
    assert_eq!(pair.list_confirmed_tags(), [2]);
    // The flow is replaced by one that uses chunk frames.
    pair.run_with(SECOND, drop_tagged_segment);
    assert_eq!(pair.list_confirmed_tags(), [2, 1]);
}

#[test]
fn stalled_long_message_delays_no_short_one_at_an_mtu_of_1000() {
    let mut pair = Pair::new();
    for engine in &mut pair.engines {
        let config = Config {
            mtu: 1000,
            ..Config::clone(&engine.config)
        };
        *engine = Engine::create_group(config, 0).remove(0);
    }
    pair.send_to(1, 0, 4 << 20);
    pair.run_with(MILLISECOND, drop_tagged_segment);
    // One message is too few: the first two are confirmed without delay.
    for tag in 1..=20 {
        pair.send_to(1, tag, 1000);
        pair.run_with(MILLISECOND, drop_tagged_segment);
        assert!(
            pair.list_confirmed_tags().contains(&tag),
            "each short message must be confirmed during the loss: tag = {tag}"
        );
    }
}

#[test]
fn a_restart_fails_the_unconfirmed_message() {
    let mut pair = Pair::new();
    pair.engines[1].set_delivery_paused(true);
    pair.send_to(1, 1, 100);
    pair.run(10 * MILLISECOND);
    pair.engines[1] = create_engine(1, 3, pair.now);
    pair.run(SECOND);
    let expected = |event: &Event| {
        matches!(
            event,
            Event::Failed {
                tag: 1,
                reason: FailureReason::PeerRestarted,
                delivery: Delivery::Unknown
            }
        )
    };
    assert!(pair.events[0].iter().any(expected));
    assert!(pair.list_payloads(1).is_empty());
}

#[test]
fn a_queued_message_is_not_delivered_after_its_sender_has_restarted() {
    let mut pair = Pair::new();
    pair.engines[1].set_delivery_paused(true);
    pair.send_to(1, 1, 100);
    pair.run(10 * MILLISECOND);
    pair.engines[0] = create_engine(0, 3, pair.now);
    pair.now = pair.engines[0].get_ready_time();
    pair.engines[1].set_delivery_paused(false);
    pair.send_to(1, 2, 200);
    pair.run(SECOND);
    assert_eq!(pair.list_payloads(1), [create_payload(2, 200)]);
}

#[test]
fn a_full_long_budget_refuses_no_short_message() {
    let mut pair = Pair::new();
    let long = bytes::Bytes::from(vec![0; (4 << 20) + 1]);
    let mut send = |length| {
        pair.engines[0].send(
            0,
            Destination::Address(get_address(1)),
            (&long.slice(..length)).into(),
            SendOptions::default(),
        )
    };
    assert_eq!(
        send(long.len()),
        Err(SendError::TooLarge {
            length: long.len(),
            limit: 4 << 20
        })
    );
    assert_eq!((0..100).filter(|_| send(4 << 20).is_ok()).count(), 32);
    assert_eq!(send(1025), Err(SendError::Backpressure));
    assert_eq!(send(1024), Ok(()));
}

#[test]
fn a_reply_of_any_length_passes_a_full_receive_budget() {
    for length in [100, 5000, 1 << 20] {
        let mut pair = Pair::new();
        let mut config = (*pair.engines[0].config).clone();
        config.limits.receive_long_bytes = 4 << 20;
        pair.engines[0] = crate::Engine::create_group(config, 0).remove(0);
        pair.engines[0].set_delivery_paused(true);
        let options = SendOptions::default();
        let [caller, server] = [0, 1].map(|side| Destination::Address(get_address(side)));
        pair.engines[0]
            .call(pair.now, server, b""[..].into(), options)
            .unwrap();
        // The first message fills the budget, and the second waits ahead of a scheduled reply.
        for filler_length in [4 << 20, 20_000] {
            pair.run(100 * MILLISECOND);
            let filler = create_payload(0, filler_length);
            pair.engines[1]
                .send(pair.now, caller, filler[..].into(), options)
                .unwrap();
        }
        let request = pair.events[1].iter().find_map(|event| match event {
            Event::Message(message) => Some(message.id),
            _ => None,
        });
        let reply = create_payload(1, length);
        pair.engines[1]
            .reply(pair.now, request.unwrap(), reply[..].into(), options)
            .unwrap();
        pair.run(SECOND);
        let is_reply = |event: &Event| matches!(event, Event::Message(message) if message.kind == MessageKind::Reply { tag: 0 });
        assert!(
            pair.events[0].iter().any(is_reply),
            "no reply of {length} bytes"
        );
        assert!(pair.list_payloads(0) == [reply]);
    }
}

#[test]
fn short_messages_pass_repeated_holes_of_messages_that_time_out() {
    let mut pair = Pair::new();
    for round in 0..3 {
        let mut dropped_count = 0;
        let mut drop_tagged = |packet: Vec<u8>| {
            let is_tagged = Segment::parse(&packet, true).is_ok_and(|segment| {
                !segment.payload.is_empty() && tag::get_slot(segment.header.window) != 0
            });
            dropped_count += usize::from(is_tagged);
            if is_tagged { Vec::new() } else { vec![packet] }
        };
        let options = SendOptions {
            tag: u64::MAX,
            timeout_ns: 40 * MILLISECOND,
        };
        let long = create_payload(round, 4 << 20);
        let destination = Destination::Address(get_address(1));
        pair.engines[0]
            .send(pair.now, destination, long[..].into(), options)
            .unwrap();
        // The hole lasts 150 ms, which is past the timeout and below the stall timer.
        for tag in 150 * round..150 * (round + 1) {
            pair.send_to(1, tag, 500);
            pair.run_with(MILLISECOND, &mut drop_tagged);
            assert_eq!(pair.list_confirmed_tags().last(), Some(&tag));
        }
        assert!(dropped_count > 0, "round {round} had no hole");
        pair.run(300 * MILLISECOND);
    }
    let is_timeout = |event: &&Event| {
        matches!(
            event,
            Event::Failed {
                reason: FailureReason::Timeout,
                delivery: Delivery::No,
                ..
            }
        )
    };
    assert_eq!(pair.events[0].iter().filter(is_timeout).count(), 3);
    assert_eq!(pair.list_payloads(1).len(), 450);
}

#[test]
fn probe_is_confirmed_and_not_delivered() {
    let mut pair = Pair::new();
    pair.engines[0]
        .probe(
            pair.now,
            super::get_address(1).into(),
            b"probe".into(),
            Default::default(),
        )
        .unwrap();
    pair.run(crate::SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
    assert!(pair.list_payloads(1).is_empty());
}

#[test]
fn stray_reset_with_the_expected_sequence_number_costs_no_flow() {
    let mut pair = super::deadlines::create_connected_pair([1 << 20; 2]);
    let path_count = pair.engines[0].get_counters().paths_opened;
    let mut is_reset_pending = true;
    pair.send_to(1, 1, 100);
    pair.run_with(SECOND, |packet| {
        // The headers of the first segment, without options, as a RST with window 0.
        let reset = std::mem::take(&mut is_reset_pending).then(|| {
            let mut reset = packet[..40].to_vec();
            reset[2..4].copy_from_slice(&40_u16.to_be_bytes());
            reset[32..36].copy_from_slice(&[5 << 4, 0x04, 0, 0]);
            reset
        });
        reset.into_iter().chain([packet]).collect()
    });
    assert!(!is_reset_pending);
    assert_eq!(pair.list_confirmed_tags(), [1]);
    assert_eq!(
        pair.engines[0].get_counters().paths_opened,
        path_count,
        "journal/bugs/stray-reset-replaces-flow.md"
    );
}

/// See `journal/bugs/short-waits-behind-one-record-long-messages.md`.
#[test]
fn short_message_passes_a_backlog_of_long_ones_that_fit_a_record() {
    const LONG_COUNT: u64 = 5000;
    for length in [1025, 1200, 1380, 2000] {
        let mut pair = Pair::new();
        pair.send_to(1, 0, 10);
        pair.run(10 * MILLISECOND);
        pair.events[1].clear();
        (1..=LONG_COUNT).for_each(|tag| pair.send_to(1, tag, length));
        pair.send_to(1, LONG_COUNT + 1, 100);
        pair.run(200 * MILLISECOND);
        let payloads = pair.list_payloads(1);
        assert_eq!(payloads.len() as u64, LONG_COUNT + 1);
        let index = payloads.iter().position(|payload| payload.len() == 100);
        assert!(index < Some(64), "length = {length}, index = {index:?}");
    }
}

/// See `journal/bugs/short-waits-behind-one-record-long-messages.md`.
#[test]
fn long_message_that_fits_a_record_is_not_starved_by_later_short_ones() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(10 * MILLISECOND);
    pair.events[1].clear();
    (1..100).for_each(|tag| pair.send_to(1, tag, 1000));
    pair.send_to(1, 100, 1200);
    pair.now += crate::MICROSECOND;
    (101..5000).for_each(|tag| pair.send_to(1, tag, 1000));
    pair.run(200 * MILLISECOND);
    let payloads = pair.list_payloads(1);
    assert_eq!(payloads.len(), 4999);
    let index = payloads.iter().position(|payload| payload.len() == 1200);
    assert!(index < Some(200), "index = {index:?}");
}
