//! One window in a closed loop with a FIFO bottleneck.

use std::ops::Range;

use super::*;
use crate::MICROSECOND;
use crate::congestion::{Link, PacketArrival, Tuning};

const SEGMENT_BYTES: usize = 1000;
/// The receiver's link carries one byte per nanosecond.
const LINK_BITS_PER_SECOND: u64 = 8_000_000_000;

const DEMAND: Demand = Demand {
    remaining_bytes: 1_000_000,
    is_best: false,
};

struct Model {
    duration_ns: Nanos,
    min_rtt_ns: Nanos,
    bottleneck_ns_per_byte: u64,
    /// The wait of each grant in the sender's host, and of each segment in the receiver's.
    holding_ns: Nanos,
    input_delay_ns: Nanos,
    has_cheap_packets: bool,
    /// A delay of each segment that no host reports, and the time until which it lasts.
    foreign_delay_ns: Nanos,
    foreign_until: Nanos,
    /// The bottleneck marks a segment that waits for longer.
    mark_threshold_ns: Nanos,
}

const MODEL: Model = Model {
    duration_ns: 200 * MILLISECOND,
    min_rtt_ns: 20 * MICROSECOND,
    bottleneck_ns_per_byte: 1,
    holding_ns: 0,
    input_delay_ns: 0,
    has_cheap_packets: false,
    foreign_delay_ns: 0,
    foreign_until: Nanos::MAX,
    mark_threshold_ns: Nanos::MAX,
};

impl Model {
    /// Checks the bottleneck's utilization and its mean queueing delay in the second half of the run.
    #[track_caller]
    fn check_run(&self, expected_utilization: Range<f64>, max_queue_ns: Nanos) {
        let mut link = LinkState::new(&Link::new(Some(LINK_BITS_PER_SECOND)), &Tuning::default())
            .with_cheap_packets(self.has_cheap_packets);
        let path = PathProfile {
            min_rtt_ns: self.min_rtt_ns,
            segment_size: Some(SEGMENT_BYTES),
        };
        let mut window = GrantWindow::default();
        // The times of processing and of the grant, and the wait at the bottleneck, of each segment.
        let mut segments: VecDeque<(Nanos, Nanos, Nanos)> = VecDeque::new();
        let (mut now, mut idle_at, mut segment_count, mut total_queue_ns) = (0, 0, 0, 0);
        while now < self.duration_ns {
            link.record_short_message(now);
            if let Some(allowance) = window.update_allowance(now, DEMAND, path, &link)
                && (allowance.room_bytes >= allowance.min_grant_bytes.max(SEGMENT_BYTES)
                    || segments.is_empty())
            {
                let granted_count = (allowance.room_bytes / SEGMENT_BYTES).max(1);
                window.add_grant(now, granted_count * SEGMENT_BYTES);
                let foreign_ns = if now < self.foreign_until {
                    self.foreign_delay_ns
                } else {
                    0
                };
                let reached_at = now + self.min_rtt_ns + self.holding_ns + foreign_ns;
                for _ in 0..granted_count {
                    idle_at = reached_at.max(idle_at)
                        + SEGMENT_BYTES as u64 * self.bottleneck_ns_per_byte;
                    segments.push_back((idle_at + self.input_delay_ns, now, idle_at - reached_at));
                }
            }
            let Some((processed_at, granted_at, queue_ns)) = segments.pop_front() else {
                now = window.get_resume_time();
                continue;
            };
            now = processed_at;
            link.set_arrival(PacketArrival {
                delay_ns: self.input_delay_ns,
                is_marked: queue_ns > self.mark_threshold_ns,
            });
            window.set_holding_time(self.holding_ns);
            window.add_arrival(SEGMENT_BYTES);
            window.apply_arrivals(now, now - granted_at, &mut link);
            if now > self.duration_ns / 2 {
                segment_count += 1;
                total_queue_ns += queue_ns;
            }
        }
        let busy_ns = segment_count * SEGMENT_BYTES as u64 * self.bottleneck_ns_per_byte;
        let (utilization, queue_ns) = (
            2.0 * busy_ns as f64 / self.duration_ns as f64,
            total_queue_ns / segment_count,
        );
        assert!(
            expected_utilization.contains(&utilization) && queue_ns <= max_queue_ns,
            "utilization {utilization}, queue {queue_ns} ns"
        );
    }
}

#[test]
fn acknowledgments_wait_for_the_next_grant_on_a_slow_link() {
    let delays = [100_000_000, 25_000_000_000].map(|rate| {
        let link = LinkState::new(&Link::new(Some(rate)), &Tuning::default());
        let (mut window, demand) = (
            GrantWindow::default(),
            Demand {
                remaining_bytes: 1 << 20,
                is_best: true,
            },
        );
        window.update_allowance(1, demand, PathProfile::default(), &link);
        window.get_ack_delay()
    });
    assert_eq!(delays, [800 * MICROSECOND, 4 * MICROSECOND]);
}

const FULL: Range<f64> = 0.97..1.01;

#[test]
fn the_bottleneck_stays_full_with_a_queue_of_a_few_bursts() {
    MODEL.check_run(FULL, 16 * MICROSECOND);
}

#[test]
fn a_wait_at_the_sender_leaves_a_window_that_a_queue_on_the_path_closes() {
    let (min_rtt_ns, latency_ns) = (20 * MICROSECOND, 400 * MICROSECOND);
    let [busy_sender_bytes, congested_bytes] = [min_rtt_ns, latency_ns].map(|rtt_ns| {
        let mut link = LinkState::new(&Link::new(Some(LINK_BITS_PER_SECOND)), &Tuning::default());
        link.record_short_message(0);
        let path = PathProfile {
            min_rtt_ns,
            segment_size: Some(SEGMENT_BYTES),
        };
        let (mut window, mut now, mut bytes) = (GrantWindow::default(), 0, 0);
        for _ in 0..30 {
            let Some(allowance) = window.update_allowance(now, DEMAND, path, &link) else {
                now = window.get_resume_time();
                continue;
            };
            bytes = allowance.room_bytes.max(SEGMENT_BYTES);
            window.add_grant(now, bytes);
            now += latency_ns;
            window.add_arrival(bytes);
            window.apply_arrivals(now, rtt_ns, &mut link);
        }
        bytes
    });
    // The slack of 1.5 bursts.
    assert!(busy_sender_bytes >= 9000, "{busy_sender_bytes}");
    assert!(congested_bytes < 4500, "{congested_bytes}");
}

#[test]
fn a_long_queue_on_the_path_lowers_the_slack_of_long_messages_first() {
    for (queue_us, remaining_bytes, utilization, expected_share) in [
        (18, 1_000_000, 0.8, 1.0),
        (36, 1_000_000, 0.8, 0.5),
        (36, 62_500, 0.8, 1.0),
        (360, 1_000_000, 0.8, MIN_QUEUED_SLACK_SHARE),
        (36, 1_000_000, 1.0, 1.0),
    ] {
        let mut link = LinkState::new(&Link::new(Some(LINK_BITS_PER_SECOND)), &Tuning::default());
        link.record_short_message(0);
        link.set_utilization([utilization; 2]);
        let window = GrantWindow {
            queue_ns: Some(queue_us * MICROSECOND),
            ..GrantWindow::default()
        };
        let demand = Demand {
            remaining_bytes,
            ..DEMAND
        };
        assert_eq!(
            window.compute_queued_slack_share(0, demand, &link),
            expected_share,
            "queue_us = {queue_us}, remaining_bytes = {remaining_bytes}"
        );
    }
}

#[test]
fn a_slow_peer_queues_less_than_the_full_slack() {
    let bottleneck_ns_per_byte = 100;
    Model {
        bottleneck_ns_per_byte,
        ..MODEL
    }
    .check_run(FULL, 7000 * bottleneck_ns_per_byte);
}

#[test]
fn delay_in_either_host_costs_no_throughput_and_adds_no_queue() {
    Model {
        holding_ns: 200 * MICROSECOND,
        ..MODEL
    }
    .check_run(FULL, 16 * MICROSECOND);
    Model {
        input_delay_ns: 200 * MICROSECOND,
        ..MODEL
    }
    .check_run(FULL, 16 * MICROSECOND);
}

#[test]
fn with_cheap_packets_a_queue_at_the_own_core_counts_as_congestion_and_a_slow_peer_does_not() {
    for (holding_us, input_delay_us, utilization) in [(80, 0, FULL), (0, 80, 0.05..0.2)] {
        Model {
            holding_ns: holding_us * MICROSECOND,
            input_delay_ns: input_delay_us * MICROSECOND,
            has_cheap_packets: true,
            ..MODEL
        }
        .check_run(utilization, 16 * MICROSECOND);
    }
}

#[test]
fn hosts_hold_a_bounded_number_of_bytes() {
    Model {
        input_delay_ns: MILLISECOND,
        ..MODEL
    }
    .check_run(0.24..0.3, 100 * MICROSECOND);
}

#[test]
fn interrupt_moderation_costs_no_throughput() {
    Model {
        foreign_delay_ns: 80 * MICROSECOND,
        ..MODEL
    }
    .check_run(0.9..1.01, 36 * MICROSECOND);
}

#[test]
fn a_long_path_fills_within_twenty_round_trips() {
    let min_rtt_ns = 10 * MILLISECOND;
    Model {
        min_rtt_ns,
        duration_ns: 40 * min_rtt_ns,
        bottleneck_ns_per_byte: 8,
        ..MODEL
    }
    .check_run(FULL, min_rtt_ns);
}

#[test]
fn a_foreign_queue_does_not_starve_the_window() {
    Model {
        foreign_delay_ns: 4 * MILLISECOND,
        duration_ns: 4 * SECOND,
        ..MODEL
    }
    .check_run(0.8..1.01, 3 * MILLISECOND);
}

#[test]
fn the_queue_is_short_again_after_the_foreign_traffic_ends() {
    Model {
        foreign_delay_ns: 4 * MILLISECOND,
        foreign_until: 1500 * MILLISECOND,
        duration_ns: 4 * SECOND,
        ..MODEL
    }
    .check_run(FULL, 120 * MICROSECOND);
}

#[test]
fn marks_keep_the_queue_below_their_threshold() {
    let model = Model {
        min_rtt_ns: 2 * MILLISECOND,
        bottleneck_ns_per_byte: 8,
        duration_ns: SECOND,
        mark_threshold_ns: 500 * MICROSECOND,
        ..MODEL
    };
    model.check_run(0.85..1.01, model.mark_threshold_ns);
}

#[test]
fn waiting_peers_divide_the_slack_of_a_stream() {
    let path = PathProfile {
        min_rtt_ns: 500 * MICROSECOND,
        segment_size: None,
    };
    let rooms = [1, 2, 3, 100].map(|peer_count| {
        let mut link = LinkState::new(&Link::new(Some(LINK_BITS_PER_SECOND)), &Tuning::default());
        link.read_other_grants(0, peer_count);
        let allowance = GrantWindow::default().update_allowance(0, DEMAND, path, &link);
        allowance.unwrap().room_bytes
    });
    assert_eq!(rooms, [1_500_000, 750_000, 500_000, 500_000]);
}
