//! Each test covers one mechanism, and fails without it.

use fastrand::Rng;

use super::Sender;
use super::rtt::RttEstimator;
use super::timer::ProbeTimer;
use crate::driver::Class::{self, Long, Short};
use crate::path::PathLoss;
use crate::path::pair::{FlowPair, SEGMENT_BYTES};
use crate::timeouts::STALL_NS;
use crate::wire::packet::Segment;
use crate::wire::record::AckPolicy;
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

const RTT_NS: Nanos = 40 * MICROSECOND;

/// Sends `counts` segments by class until all are acknowledged, and returns the time taken.
/// `forward` returns the round trip of each data segment, or `None` to drop it.
fn transfer_segments(
    pair: &mut FlowPair,
    counts: [usize; 2],
    mut forward: impl FnMut(Nanos, Class) -> Option<Nanos>,
) -> Nanos {
    let start = pair.now;
    (pair.unsent_counts, pair.delivered_counts) = (counts, [0; 2]);
    let outcome = pair.run_until(start + 100 * SECOND, |now, side, segment| {
        if side == 0 {
            forward(now, segment.class)
        } else {
            Some(1)
        }
    });
    assert_eq!((outcome, pair.delivered_counts), (Ok(()), counts));
    pair.now - start
}

/// Returns a network that drops the data segments with these `indices`.
fn drop_segments(indices: std::ops::Range<usize>) -> impl FnMut(Nanos, Class) -> Option<Nanos> {
    let mut index = 0..;
    move |_, _| (!indices.contains(&index.next()?)).then_some(RTT_NS)
}

/// Returns a link that forwards one segment per `service_ns` and queues for at most `max_queue_ns`.
fn create_bottleneck(
    rtt_ns: Nanos,
    service_ns: Nanos,
    max_queue_ns: Nanos,
) -> impl FnMut(Nanos, Class) -> Option<Nanos> {
    let mut idle_at: Nanos = 0;
    move |now, _| {
        (idle_at <= now + max_queue_ns).then(|| {
            idle_at = idle_at.max(now) + service_ns;
            idle_at - now + rtt_ns
        })
    }
}

fn count_repairs(pair: &FlowPair) -> usize {
    pair.flows[0].get_retransmitted_bytes() as usize / SEGMENT_BYTES
}

#[test]
fn an_overtaken_segment_is_repaired_without_a_timeout() {
    for counts in [[20, 0], [0, 20], [2, 20]] {
        let mut pair = FlowPair::new(RTT_NS, true);
        assert!(transfer_segments(&mut pair, counts, drop_segments(1..2)) < 4 * RTT_NS);
        assert_eq!(
            (count_repairs(&pair), pair.counters.retransmission_timeouts),
            (1, 0)
        );
    }
}

#[test]
fn a_hole_among_tagged_segments_is_reported_at_once() {
    let [short_time, long_time] = [[20, 0], [0, 20]].map(|counts| {
        transfer_segments(
            &mut FlowPair::new(RTT_NS, true),
            counts,
            drop_segments(1..2),
        )
    });
    assert!(long_time < short_time);
}

#[test]
fn one_probe_reveals_a_lost_tail() {
    for (counts, sack_permitted) in [([30, 0], true), ([0, 30], true), ([0, 30], false)] {
        let mut pair = FlowPair::new(RTT_NS, sack_permitted);
        transfer_segments(&mut pair, counts, drop_segments(10..30));
        assert_eq!(
            (count_repairs(&pair), pair.counters.retransmission_timeouts),
            (20, 1)
        );
    }
}

#[test]
fn scattered_losses_of_an_outage_are_repaired_together_without_sack() {
    let mut pair = FlowPair::new(RTT_NS, false);
    let mut index = 0..;
    let time = transfer_segments(&mut pair, [60, 0], |now, _| {
        (index
            .next()
            .is_some_and(|index| index < 60 && index % 2 == 1)
            || now > 250 * MILLISECOND)
            .then_some(RTT_NS)
    });
    assert!(time < 310 * MILLISECOND, "{time} ns");
}

#[test]
fn a_firewall_that_drops_everything_above_a_hole_costs_one_timeout_per_loss() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let mut times = Vec::new();
    for _ in 0..20 {
        let (start, mut expected_sequence) = (pair.now, None);
        pair.unsent_counts = [10, 0];
        let outcome = pair.run_until(Nanos::MAX, |_, side, segment| {
            if side == 0 {
                let sequence = Segment::parse(&segment.bytes, true).ok()?.header.sequence;
                if expected_sequence != Some(sequence) {
                    expected_sequence.get_or_insert(sequence);
                    return None;
                }
                expected_sequence = Some(sequence.wrapping_add(SEGMENT_BYTES as u32));
            }
            Some(RTT_NS / 2)
        });
        assert_eq!(outcome, Ok(()));
        times.push(pair.now - start);
        transfer_segments(&mut pair, [1, 0], |_, _| Some(RTT_NS));
    }
    assert!(pair.counters.retransmission_timeouts <= 22);
    assert!(times[19] < 14 * RTT_NS, "{times:?}");
}

#[test]
fn interleaved_classes_behind_such_a_firewall_are_repaired_in_order() {
    let (mut pair, mut expected_sequence) = (FlowPair::new(RTT_NS, true), None);
    for round in 0..=20 {
        pair.unsent_counts = [2, 2];
        let end = if round < 20 {
            pair.now + MICROSECOND
        } else {
            Nanos::MAX
        };
        let outcome = pair.run_until(end, |_, side, segment| {
            if side == 0 {
                let sequence = Segment::parse(&segment.bytes, true).ok()?.header.sequence;
                if expected_sequence != Some(sequence) {
                    expected_sequence.get_or_insert(sequence);
                    return None;
                }
                expected_sequence = Some(sequence.wrapping_add(SEGMENT_BYTES as u32));
            }
            Some(RTT_NS / 2)
        });
        assert_eq!(outcome, Ok(()));
    }
    assert_eq!(pair.delivered_counts, [42, 42]);
    assert_eq!(pair.counters.retransmission_timeouts, 2);
}

#[test]
fn an_early_probe_repairs_nothing_else() {
    let mut pair = FlowPair::new(RTT_NS, true);
    transfer_segments(
        &mut pair,
        [20, 0],
        create_bottleneck(RTT_NS, 1500 * MICROSECOND, SECOND),
    );
    assert_eq!(count_repairs(&pair), 1);
}

#[test]
fn short_segments_may_overtake_long_ones() {
    let mut pair = FlowPair::new(RTT_NS, true);
    for counts in [[0, 8], [8, 0]] {
        pair.unsent_counts = counts;
        let end = pair.now + 300 * MICROSECOND;
        pair.run_until(end, |_, _, segment| {
            Some(if segment.class == Long {
                20 * RTT_NS
            } else {
                RTT_NS / 2
            })
        })
        .unwrap();
    }
    assert_eq!((pair.delivered_counts, count_repairs(&pair)), ([8, 0], 0));
}

#[test]
fn a_slower_transmit_queue_causes_one_round_of_repairs_and_shrinks_no_window() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let initial_room = pair.flows[0].get_room(Short);
    for _ in 0..50 {
        transfer_segments(&mut pair, [4, 4], |_, class| {
            Some(if class == Short { 10 * RTT_NS } else { RTT_NS })
        });
        assert_eq!(
            (count_repairs(&pair), pair.flows[0].get_room(Short)),
            (4, initial_room)
        );
    }
}

#[test]
fn real_losses_narrow_the_reordering_window_again() {
    let mut pair = FlowPair::new(RTT_NS, true);
    transfer_segments(&mut pair, [1, 1], |_, class| {
        Some(if class == Short { 10 * RTT_NS } else { RTT_NS })
    });
    let times: Vec<_> = (0..60)
        .map(|_| transfer_segments(&mut pair, [20, 0], drop_segments(0..1)))
        .collect();
    assert!(
        times[0] > 10 * RTT_NS && times[59] < 4 * RTT_NS,
        "{times:?}"
    );
}

#[test]
fn real_tail_losses_shorten_the_probe_timeout() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let times: Vec<_> = (0..6)
        .map(|_| transfer_segments(&mut pair, [2, 0], drop_segments(1..2)))
        .collect();
    assert!(
        times[0] > MILLISECOND && times[5] < MILLISECOND / 2,
        "{times:?}"
    );
}

#[test]
fn needless_probes_lengthen_the_probe_timeout() {
    let mut pair = FlowPair::new(RTT_NS, true);
    for index in 0..1000 {
        transfer_segments(&mut pair, [1, 0], |_, _| {
            Some(if index % 20 == 0 {
                5 * MILLISECOND
            } else {
                RTT_NS
            })
        });
    }
    assert!(
        count_repairs(&pair) <= 5,
        "{} repairs",
        count_repairs(&pair)
    );
}

#[test]
fn a_round_trip_above_the_timeout_is_measured() {
    let mut pair = FlowPair::new(RTT_NS, false);
    for _ in 0..100 {
        transfer_segments(&mut pair, [1, 0], |_, _| Some(10 * MILLISECOND));
    }
    assert!(
        count_repairs(&pair) <= 10,
        "{} repairs",
        count_repairs(&pair)
    );
}

#[test]
fn random_loss_shrinks_no_window() {
    for (rtt_ns, loss) in [(10 * MILLISECOND, 0.01), (RTT_NS, 0.05)] {
        let (mut pair, mut random) = (FlowPair::new(rtt_ns, true), Rng::with_seed(1));
        let time = transfer_segments(&mut pair, [0, 50_000], |_, _| {
            (random.f64() > loss).then_some(rtt_ns)
        });
        assert!(time < 100 * rtt_ns, "{} round trips", time / rtt_ns);
    }
}

#[test]
fn light_loss_at_a_full_queue_shrinks_the_window() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let mut bottleneck = create_bottleneck(RTT_NS, 10 * MICROSECOND, MILLISECOND);
    transfer_segments(&mut pair, [50_000, 0], &mut bottleneck);
    assert!(
        count_repairs(&pair) < 500,
        "{} repairs",
        count_repairs(&pair)
    );
}

#[test]
fn heavy_loss_without_a_queue_shrinks_the_window_until_it_ends() {
    let mut pair = FlowPair::new(10 * MILLISECOND, true);
    transfer_segments(
        &mut pair,
        [0, 20_000],
        create_bottleneck(10 * MILLISECOND, 100 * MICROSECOND, MILLISECOND),
    );
    assert!(
        count_repairs(&pair) < 8000,
        "{} repairs",
        count_repairs(&pair)
    );
    assert!(transfer_segments(&mut pair, [0, 50_000], |_, _| Some(10 * MILLISECOND)) < SECOND);
}

#[test]
fn unanswered_probes_shrink_the_window() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let initial_room = pair.flows[0].get_room(Short);
    transfer_segments(&mut pair, [1, 0], drop_segments(0..3));
    assert!(pair.flows[0].get_room(Short) < initial_room);
}

#[test]
fn a_backlog_of_input_postpones_the_probe() {
    let mut pair = FlowPair::new(RTT_NS, true);
    pair.input_delay_ns = 20 * MILLISECOND;
    transfer_segments(&mut pair, [1, 0], |_, _| Some(RTT_NS + 20 * MILLISECOND));
    assert_eq!(count_repairs(&pair), 0);
}

/// Blocks the flow, and returns the time until it stalls.
fn measure_stall(pair: &mut FlowPair) -> Nanos {
    let start = pair.now;
    pair.unsent_counts = [1, 0];
    assert_eq!(
        pair.run_until(start + 100 * SECOND, |_, _, _| None),
        Err(PathLoss::Stalled)
    );
    pair.now - start
}

#[test]
fn pauses_of_the_peer_neither_stall_a_flow_nor_delay_the_next_stall() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let initial_room = pair.flows[0].get_room(Long);
    for _ in 0..20 {
        let resume_at = pair.now + 250 * MILLISECOND;
        let mut queue = create_bottleneck(RTT_NS, 20 * MICROSECOND, SECOND);
        transfer_segments(&mut pair, [0, 5], |now, class| {
            Some(resume_at.saturating_sub(now) + queue(now.max(resume_at), class)?)
        });
        for _ in 0..50 {
            transfer_segments(&mut pair, [0, 1], |_, _| Some(RTT_NS));
        }
    }
    assert_eq!(pair.flows[0].get_room(Long), initial_room);
    assert_eq!(
        count_repairs(&pair) as u64,
        pair.counters.retransmission_timeouts
    );
    assert_eq!(measure_stall(&mut pair), STALL_NS);
}

#[test]
fn queue_before_a_block_delays_the_stall_only_once() {
    let mut pair = FlowPair::new(RTT_NS, true);
    for queue_ms in (0..150).chain([150; 50]) {
        let rtt_ns = RTT_NS + queue_ms * MILLISECOND;
        transfer_segments(&mut pair, [1, 0], |_, _| Some(rtt_ns));
    }
    let stall_ms = measure_stall(&mut pair) / MILLISECOND;
    assert!((600..650).contains(&stall_ms), "stall_ms = {stall_ms}");
}

#[test]
fn a_pause_of_this_process_is_no_round_trip() {
    let mut pair = FlowPair::new(RTT_NS, true);
    pair.unsent_counts = [1, 0];
    pair.run_until(RTT_NS, |_, _, _| Some(RTT_NS / 2)).unwrap();
    pair.now += 2 * SECOND;
    assert_eq!(measure_stall(&mut pair), STALL_NS);
}

#[test]
fn acknowledgments_that_wait_for_a_pause_count_as_one_late_round_trip() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let resume_at = 2 * SECOND;
    for _ in 0..20 {
        transfer_segments(&mut pair, [4, 0], |_, _| Some(RTT_NS / 2));
    }
    for _ in 0..10 {
        pair.unsent_counts = [1, 0];
        let end = pair.now + MILLISECOND;
        pair.run_until(end, |now, side, _| {
            Some(if side == 0 {
                RTT_NS / 2
            } else {
                resume_at - now
            })
        })
        .unwrap();
    }
    pair.now = resume_at;
    assert_eq!(measure_stall(&mut pair), STALL_NS);
}

#[test]
fn a_pause_of_this_process_does_not_count_towards_a_stall() {
    let mut pair = FlowPair::new(RTT_NS, true);
    pair.unsent_counts = [1, 0];
    pair.run_until(100 * MILLISECOND, |_, _, _| None).unwrap();
    pair.now += SECOND;
    assert_eq!(pair.run_until(Nanos::MAX, |_, _, _| Some(RTT_NS)), Ok(()));
    assert_eq!(pair.delivered_counts, [1, 0]);
}

#[test]
fn random_loss_in_both_directions_stalls_no_flow() {
    for rtt_ns in [RTT_NS, 10 * MILLISECOND] {
        let (mut pair, mut random) = (FlowPair::new(rtt_ns, true), Rng::with_seed(2));
        for _ in 0..20_000 {
            pair.unsent_counts = [1, 0];
            pair.run_until(Nanos::MAX, |_, _, _| {
                (random.f64() > 0.05).then_some(rtt_ns / 2)
            })
            .unwrap();
        }
        assert_eq!(pair.delivered_counts, [20_000, 0]);
    }
}

#[test]
fn one_very_late_segment_does_not_delay_later_repairs_until_a_timeout() {
    let mut pair = FlowPair::new(RTT_NS, true);
    let mut delays = std::iter::once(20 * MILLISECOND);
    transfer_segments(&mut pair, [2, 0], |_, _| delays.next().or(Some(RTT_NS)));
    assert!(transfer_segments(&mut pair, [20, 0], drop_segments(0..1)) < MILLISECOND);
}

#[test]
fn arrivals_of_first_copies_postpone_the_repairs_that_a_probe_suggests() {
    let mut pair = FlowPair::new(RTT_NS, true);
    transfer_segments(
        &mut pair,
        [20, 0],
        create_bottleneck(5 * MILLISECOND, 200 * MICROSECOND, SECOND),
    );
    assert_eq!(count_repairs(&pair), 2);
}

#[test]
fn lost_acknowledgments_do_not_raise_the_allowance_above_its_initial_value() {
    let mut timer = ProbeTimer::new(MILLISECOND);
    timer.halve_allowance();
    (0..3).for_each(|_| timer.double_allowance(false));
    assert_eq!(
        timer.compute_base_timeout(&RttEstimator::new(0)),
        MILLISECOND
    );
}

/// Returns a sender that has sent one short span of 1,000 bytes at each of `times`.
fn create_sender(times: &[Nanos]) -> Sender {
    let mut sender = Sender::new(1000, true, RTT_NS, MILLISECOND);
    sender.set_peer_window(1 << 20);
    for &time in times {
        sender.push_span(time, None, 1000, Short, AckPolicy::Prompt);
    }
    sender
}

/// Returns a sender of three spans that has repaired the first at `2 * RTT_NS`, after the second's SACK.
fn create_repairing_sender() -> Sender {
    let mut sender = create_sender(&[0, RTT_NS, 2 * RTT_NS]);
    sender.handle_ack(2 * RTT_NS, 0, std::slice::from_ref(&(1000..2000)), drop);
    assert!(sender.take_repair(2 * RTT_NS, Short, 0).is_some());
    sender
}

#[test]
fn an_acknowledgment_too_early_for_a_repair_reveals_no_loss() {
    let mut sender = create_repairing_sender();
    sender.handle_ack(2 * RTT_NS + 1, 2000, &[], drop);
    sender.handle_timers(10 * RTT_NS, 0);
    assert!(!sender.has_repairs(Short));
}

#[test]
fn the_wait_behind_a_hole_is_no_round_trip() {
    let mut sender = create_repairing_sender();
    sender.handle_ack(3 * RTT_NS, 2000, &[], drop);
    sender.handle_ack(3 * RTT_NS + RTT_NS / 8, 3000, &[], drop);
    assert_eq!(sender.get_rtt().get_smoothed(), RTT_NS);
}

#[test]
fn short_bytes_in_flight_follow_the_drain_rate() {
    let mut sender = create_sender(&[SECOND; 20]);
    sender.admit_unscheduled(SECOND, 60 * MILLISECOND);
    sender.handle_ack(SECOND + 40 * MILLISECOND, 20_000, &[], drop);
    assert_eq!(
        sender.admit_unscheduled(2 * SECOND, 60 * MILLISECOND) / 1000,
        10
    );
}

#[test]
fn repeated_probes_of_a_record_leave_without_the_tagged_segment_behind_it() {
    let mut late_classes = Vec::new();
    let mut pair = FlowPair::new(RTT_NS, true);
    let start = pair.now;
    transfer_segments(&mut pair, [1, 1], |now, class| {
        let is_dropped = now < start + STALL_NS / 2;
        late_classes.extend((is_dropped && now > start + STALL_NS / 8).then_some(class));
        (!is_dropped).then_some(RTT_NS)
    });
    late_classes.dedup();
    assert_eq!(late_classes, [Short]);
}
