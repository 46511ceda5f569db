use std::collections::BTreeSet;

use tframe_fabric::DropReason::*;
use tframe_fabric::{Change, FloorMessage, Stage, compute_floor, get_wire_bytes};

use crate::harness::Harness;

const OPEN: &str = "inside_hosts = 0\n";
/// One full segment at 25 Gb/s.
const SEGMENT_NS: f64 = 1538.0 * 0.32;

#[test]
fn idle_latency_is_the_sum_of_the_reference_delays() {
    let mut harness = Harness::new(128, "");
    // 1,078 bytes take 345 ns at 25 Gb/s and 86 ns at 100 Gb/s.
    let in_rack_ns = 2 * 3500 + 2 * 250 + 800 + 2 * 345;
    let across_racks_ns = 2 * 3500 + 4 * 250 + 3 * 800 + 2 * 345 + 2 * 87;
    for (from, to, expected) in [
        (64, 65, in_rack_ns),
        (64, 127, across_racks_ns),
        (0, 127, across_racks_ns),
    ] {
        let (client, _) = harness.connect(from, to);
        let start = harness.now;
        assert_eq!(
            harness.try_send(client, 1000).unwrap().time_ns - start,
            expected
        );
    }
}

#[test]
fn idle_time_formula_matches_the_models() {
    for setting in [
        "",
        "link_gbps = 1",
        "oversubscription = 8",
        "switch.kind = 'priority'",
    ] {
        let mut harness = Harness::new(
            64,
            &format!("{OPEN}nic.tx_queue_bytes = 8000000\n{setting}"),
        );
        for (to, size) in [1, 63]
            .into_iter()
            .flat_map(|to| [0, 1, 1460, 1461, 65_536, 4 << 20].map(|size| (to, size)))
        {
            let start = harness.now;
            harness.send(harness.create_end(0, to, 1), size);
            let actual = harness.run_for(100_000_000).last().unwrap().time_ns - start;
            let expected = harness.network.get_idle_time_ns(0, to, size as u64);
            assert!(
                actual.abs_diff(expected) <= 4,
                "{setting}: {size} bytes to {to}: {actual} ns, expected {expected}"
            );
        }
    }
}

#[test]
fn a_rate_change_applies_to_later_packets() {
    let mut harness = Harness::new(2, OPEN);
    harness.apply(Change::LinkGbps(12.5));
    let deliveries = harness.exchange(harness.create_end(0, 1, 1), 1460 * 26);
    let duration_ns = deliveries[25].time_ns - deliveries[0].time_ns;
    assert!(duration_ns.abs_diff((50.0 * SEGMENT_NS) as u64) <= 1);
}

#[test]
fn interrupt_moderation_delays_all_but_the_first_packet() {
    let mut harness = Harness::new(2, &format!("{OPEN}nic.interrupt_interval_us = 50"));
    harness.run_for(1_000_000);
    let first_time = harness.now + harness.network.get_idle_time_ns(0, 1, 1460);
    let deliveries = harness.exchange(harness.create_end(0, 1, 1), 1460 * 150);
    let delays_us: BTreeSet<u64> = (deliveries.iter())
        .map(|delivery| (delivery.time_ns + 500 - first_time) / 1000)
        .collect();
    assert_eq!(delays_us, [0, 50, 100].into());
}

#[test]
fn load_counts_78_bytes_per_segment() {
    assert_eq!(
        [0, 1000, 1460, 1461].map(get_wire_bytes),
        [78, 1078, 1538, 1617]
    );
}

#[test]
fn congested_queues_settle_at_the_dynamic_threshold() {
    for (alpha, queue_count) in [(1.0, 1), (1.0, 3), (0.25, 1), (4.0, 2)] {
        let mut harness = Harness::new(
            32,
            &format!("{OPEN}[switch]\nbuffer_bytes = 512000\nalpha = {alpha}"),
        );
        for from in 8..20 {
            harness.send(harness.create_end(from, from % queue_count, 1), 1460 * 1000);
        }
        let deliveries = harness.run_for(10_000_000);
        let expected_bytes = alpha * 512_000.0 / (1.0 + queue_count as f64 * alpha);
        let last_wait_ns = deliveries
            .last()
            .unwrap()
            .packet
            .get_wait_ns(Stage::Downlink);
        assert!(
            (last_wait_ns as f64 / 0.32 - expected_bytes).abs() < 4000.0,
            "{alpha}, {queue_count}: {last_wait_ns}"
        );
        let drops = harness.partition.get_stats().get_drops(SwitchBufferFull);
        assert_eq!(deliveries.len() as u64 + drops.packets, 12_000);
        assert_eq!(drops.payload_bytes, drops.packets * 1460);
    }
}

#[test]
fn high_class_waits_for_at_most_one_packet_per_priority_port() {
    for (kind, wait_range) in [
        ("fifo", 40_000..200_000),
        ("priority", 0..SEGMENT_NS as u64 + 1),
    ] {
        let mut harness = Harness::new(4, &format!("{OPEN}switch.kind = '{kind}'"));
        for from in 1..4 {
            harness.send(harness.create_end(from, 0, 1), 1460 * 100);
        }
        let mut short = harness.create_end(1, 0, 2);
        short.header.tos = 46 << 2;
        let mut deliveries = harness.run_for(5000);
        deliveries.extend(harness.exchange(short, 100));
        let delivery = deliveries
            .iter()
            .find(|delivery| delivery.packet.header.tos != 0)
            .unwrap();
        for stage in [Stage::Nic, Stage::Downlink] {
            let wait_ns = delivery.packet.get_wait_ns(stage);
            assert!(
                wait_range.contains(&wait_ns),
                "{kind}, {stage:?}: {wait_ns} ns"
            );
        }
        // The downlink neither idles nor exceeds its rate.
        assert_eq!(deliveries.len(), 301);
        assert!(deliveries.is_sorted_by_key(|delivery| delivery.time_ns));
        let duration_ns = (deliveries[300].time_ns - deliveries[0].time_ns) as f64;
        assert!(
            (duration_ns - 299.0 * SEGMENT_NS - 178.0 * 0.32).abs() <= 1.0,
            "{kind}: {duration_ns}"
        );
    }
}

#[test]
fn only_priority_switches_mark_and_only_capable_packets() {
    for (kind, tos, is_marked) in [
        ("priority", 2, true),
        ("priority", 0, false),
        ("fifo", 2, false),
    ] {
        let mut harness = Harness::new(4, &format!("{OPEN}switch.kind = '{kind}'"));
        for from in 1..4 {
            let mut end = harness.create_end(from, 0, 1);
            end.header.tos = tos;
            harness.send(end, 1460 * 100);
        }
        let deliveries = harness.run_for(1_000_000);
        let marked_count = deliveries
            .iter()
            .filter(|delivery| delivery.packet.header.tos == 3)
            .count();
        // The queue grows by two packets in three and passes 150,000 bytes after about 147.
        let expected_range = if is_marked { 148..156 } else { 0..1 };
        assert!(
            expected_range.contains(&marked_count),
            "{kind}: {marked_count}"
        );
        assert_eq!(harness.partition.get_stats().ecn_marks, marked_count as u64);
    }
}

#[test]
fn nic_reports_its_backlog_and_drops_past_its_limits() {
    let mut harness = Harness::new(2, &format!("{OPEN}nic.tx_queue_bytes = 15380"));
    harness.send(harness.create_end(0, 1, 1), 1460 * 12);
    assert_eq!(
        harness.partition.get_tx_backlog_ns(0, 0),
        (10.0 * SEGMENT_NS).ceil() as u64
    );
    assert_eq!(harness.run_for(1_000_000).len(), 10);
    assert_eq!(
        harness.partition.get_stats().get_drops(TxQueueFull).packets,
        2
    );

    let mut harness = Harness::new(2, &format!("{OPEN}mtu = 1400"));
    assert_eq!(
        harness.get_drop_reason(harness.create_end(0, 1, 1), 1361),
        Some(Oversized)
    );
}

#[test]
fn ecmp_spreads_flows_over_all_uplinks_and_keeps_each_in_order() {
    // Each uplink runs at a tenth of the host rate, so the time shows how many are in use.
    let mut harness = Harness::new(64, &format!("{OPEN}oversubscription = 40"));
    for offset in 0..4 {
        for port in 0..400 {
            harness.send(harness.create_end(0, 32, port).with_offset(offset), 1460);
        }
    }
    let deliveries = harness.run_for(100_000_000);
    let duration_ns = deliveries.last().unwrap().time_ns as f64;
    assert!(
        duration_ns < 1.4 * 1600.0 * 10.0 * SEGMENT_NS / 8.0,
        "{duration_ns}"
    );
    let mut next_seqs = [0; 400];
    for header in deliveries.iter().map(|delivery| delivery.packet.header) {
        assert_eq!(header.seq, next_seqs[usize::from(header.source.port())]);
        next_seqs[usize::from(header.source.port())] += 1;
    }
    assert_eq!(next_seqs, [4; 400]);
    let queues: BTreeSet<_> = deliveries.iter().map(|delivery| delivery.queue).collect();
    assert_eq!(queues, (0..8).collect());
}

#[test]
fn another_replicas_link_work_delays_packets() {
    let [mut first, mut second] = [(); 2].map(|()| Harness::new(4, OPEN));
    first.exchange(first.create_end(0, 1, 1), 1460 * 10);
    let work_ps = 10 * 1538 * 320;
    assert_eq!(
        [0, 1].map(|host| first.partition.get_link_work_ps(host)),
        [[work_ps, 0], [0, work_ps]]
    );
    second.partition.add_link_work(0, 0, [work_ps, 0]);
    let delivery = second.try_send(second.create_end(0, 2, 1), 1460).unwrap();
    assert_eq!(
        delivery.packet.get_wait_ns(Stage::Nic),
        work_ps / 1000 / 32 * 32
    );
    assert_eq!(second.partition.get_link_work_ps(0), [work_ps / 10, 0]);
}

#[test]
fn floor_of_an_incast_is_the_serialization_time() {
    let network = Harness::new(256, "switch.buffer_bytes = 20000\nfaults.loss = 0.5").network;
    let messages = (1..=200).map(|source| FloorMessage {
        time_ns: 1000,
        source,
        destination: 0,
        request_bytes: 1000,
        reply_bytes: 0,
    });
    let mut latencies = Vec::new();
    compute_floor(&network, messages, |_, _, latency_ns| {
        latencies.push(latency_ns)
    });
    assert_eq!(latencies.len(), 200);
    assert_eq!(latencies[0], network.get_idle_time_ns(1, 0, 1000));
    assert!((latencies[199] - latencies[0]).abs_diff(199 * 1078 * 320 / 1000) <= 1);
}

#[test]
fn floor_includes_short_replies_and_no_long_message() {
    let network = Harness::new(4, "").network;
    let message = |time_ns, request_bytes, reply_bytes| FloorMessage {
        time_ns,
        source: 0,
        destination: 3,
        request_bytes,
        reply_bytes,
    };
    let messages = [
        message(0, 500, 1024),
        message(100_000, 1025, 200),
        message(200_000, 0, 1025),
    ];
    let mut records = Vec::new();
    compute_floor(&network, messages, |time, host, latency| {
        records.push((time / 100, host, latency / 100))
    });
    let get_idle_time = |size| network.get_idle_time_ns(0, 3, size) / 100;
    let expected = [
        (0, 3, get_idle_time(500)),
        (get_idle_time(500), 0, get_idle_time(1024)),
        (1000 + get_idle_time(1025), 0, get_idle_time(200)),
        (2000, 3, get_idle_time(0)),
    ];
    assert_eq!(records, expected);
}
