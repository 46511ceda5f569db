use super::deadlines::{create_connected_pair, start_call};
use super::{Packets, Pair, get_address};
use crate::wire::frame::Frame;
use crate::{MILLISECOND, SECOND};

#[test]
fn cancellations_are_bounded_while_delivery_is_paused() {
    let mut pair = Pair::new();
    super::cancellation::start_calls(&mut pair, 0..100_000, 1100);
    pair.run(SECOND);
    pair.engines[1].set_delivery_paused(true);
    for batch in 0..100 {
        let session = &mut pair.engines[0].data.subflows.mark_ready(0).unwrap().session;
        (batch * 1000..)
            .take(1000)
            .for_each(|number| session.push_control(Frame::Cancel { number }));
        for side in 0..2 {
            pair.now += MILLISECOND;
            let mut packets = Packets::default();
            pair.engines[side].transmit(pair.now, &mut packets);
            for packet in packets.0 {
                pair.engines[1 - side].handle_packet(pair.now, &packet, true);
            }
        }
    }
    let event_count = std::iter::from_fn(|| pair.engines[1].poll_event(pair.now)).count();
    assert_eq!(event_count, 1 << 16);
}

#[test]
fn largest_limits_do_not_overflow() {
    let mut pair = super::Pair::new();
    for engine in &mut pair.engines {
        let mut config = (*engine.config).clone();
        config.limits.max_peers = usize::MAX;
        config.limits.flow_budget = usize::MAX;
        config.limits.receive_long_bytes = usize::MAX;
        *engine = crate::Engine::create_group(config, 0).remove(0);
    }
    pair.send_to(1, 0, 100_000);
    pair.run(crate::SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
}

#[test]
fn new_subflow_does_not_inherit_the_pause_at_its_index() {
    let mut pair = super::Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(crate::SECOND);
    pair.engines[1].set_sender_paused(0, true);
    pair.engines[0].shut_down(pair.now, pair.now + crate::SECOND);
    pair.run(2 * crate::timeouts::FORGET_NS);
    pair.engines[0] = super::create_engine(0, 3, pair.now);
    pair.send_to(1, 1, 10);
    pair.run(crate::SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0, 1]);
}

#[test]
fn forgotten_subflow_frees_the_records_of_its_unsent_messages() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(SECOND);
    pair.send_to(1, 0, 10);
    pair.run_disconnected(2 * SECOND);
    // These wait in the old incarnation's subflow, which has lost its path, and then move to the successor's.
    (1..=100).for_each(|tag| pair.send_to(1, tag, 1000));
    pair.engines[1] = super::create_engine(1, 3, pair.now);
    pair.run(3 * SECOND);
    assert_eq!(pair.list_confirmed_tags().len(), 101);
    assert_eq!(pair.engines[0].data.records.count_used_records(), 0);
}

/// See `journal/bugs/unreported-gaps-block-session.md`.
#[test]
fn failures_above_open_calls_block_no_message_without_shared_ranges() {
    const GAP_COUNT: u64 = 900;
    const CANCELLED_TAG: u64 = u64::MAX;
    for open_call_count in [1, 5000] {
        let mut pair = create_connected_pair([4096; 2]);
        (pair.engines[1].delivery.receive_budget).exhaust_shared_ranges();
        (0..open_call_count).for_each(|_| start_call(&mut pair, 10, 3600 * SECOND));
        pair.run(100 * MILLISECOND);
        for tag in 0..GAP_COUNT {
            pair.send_to(1, CANCELLED_TAG, 10);
            pair.engines[0].cancel(pair.now, get_address(1).into(), CANCELLED_TAG);
            pair.send_to(1, tag, 10);
            pair.run(MILLISECOND);
        }
        pair.run(SECOND);
        assert_eq!(
            pair.list_confirmed_tags().len() as u64,
            GAP_COUNT,
            "open_call_count = {open_call_count}"
        );
    }
}
