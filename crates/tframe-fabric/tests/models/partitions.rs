//! The result must not depend on the layout or on the order in which partitions run.

use std::net::SocketAddrV4;

use fastrand::Rng;
use tframe_fabric::{Header, Layout, Network, NetworkConfig, Outbox, SERVICE_PORT, Stats, flags};

use crate::common::build_packet;

const NETWORK_FILE: &str = "
rack_size = 4
spines = 2
oversubscription = 2
switch.buffer_bytes = 100000
faults = { loss = 0.01, downlink_loss = 0.01, duplication = 0.01, reordering = 0.01, corruption = 0.01 }
firewall = { max_entries = 100, normalizer.resegment_bytes = 1000 }
changes = [{ at_ms = 0.2, change = 'rebind_nat' }, { at_ms = 0.3, change.firewall.enabled = false }]
";

type Record = (u64, Header, Vec<u8>);

/// Runs random traffic in lookahead windows and returns each host's deliveries.
fn run_traffic(network: &Network, layout: Layout, order_seed: u64) -> (Vec<Vec<Record>>, Stats) {
    let host_count = network.get_host_count();
    let mut partitions = network.create_partitions(layout, 1);
    partitions
        .iter_mut()
        .for_each(|partition| partition.schedule_configured_changes(0));
    let (mut rng, mut order_rng) = (Rng::with_seed(1), Rng::with_seed(order_seed));
    let mut order: Vec<_> = (0..partitions.len()).collect();
    let mut records = vec![Vec::new(); host_count];
    let mut outbox = Outbox::default();
    let lookahead_ns = network.get_lookahead_ns();
    for start in (0..2_000_000).step_by(lookahead_ns as usize) {
        for from in (0..host_count).filter(|_| start < 400_000) {
            let source = SocketAddrV4::new(network.get_host_address(from), rng.u16(40_000..40_050));
            let to = rng.usize(..host_count).min(rng.usize(..host_count));
            let destination = network.get_peer_address(from, to, SERVICE_PORT);
            let header = Header {
                tos: rng.u8(..),
                ..Header::new_tcp(source, destination, flags::SYN)
            };
            let packet = build_packet(header, rng.usize(..3) * 1460);
            partitions[network.get_host_partition(layout, from)].send(
                start,
                from,
                packet,
                Some(1460),
                &mut outbox,
            );
        }
        order_rng.shuffle(&mut order);
        let end = start + lookahead_ns;
        order
            .iter()
            .for_each(|&index| partitions[index].advance(end, &mut outbox));
        for (index, transit) in outbox.transits.drain(..) {
            assert!(
                transit.get_time_ns() >= end,
                "a transit violates the lookahead"
            );
            partitions[index].receive(transit);
        }
        for delivery in outbox.deliveries.drain(..) {
            assert!(delivery.time_ns >= end, "a delivery violates the lookahead");
            let packet = delivery.packet;
            records[delivery.host].push((delivery.time_ns, packet.header, packet.payload.to_vec()));
        }
    }
    let mut stats = Stats::default();
    for partition in &partitions {
        assert_eq!(partition.get_next_event_time(), None);
        stats.merge(&partition.get_stats());
    }
    (records, stats)
}

#[test]
fn results_are_equal_in_every_layout_and_order() {
    for (host_count, kind) in [(4, "fifo"), (4, "priority"), (14, "fifo"), (14, "priority")] {
        let mut config = NetworkConfig::from_toml(NETWORK_FILE).unwrap();
        config.switch.kind = kind.parse().unwrap();
        let network = Network::new(config, host_count).unwrap();
        let (expected_records, expected_stats) = run_traffic(&network, Layout::Single, 0);
        assert!(
            expected_stats.delivered_packets > 500 && expected_stats.drops.len() >= 2,
            "{expected_stats:?}"
        );
        assert!(
            expected_records
                .iter()
                .all(|records| records.is_sorted_by_key(|record| record.0))
        );
        for (seed, layout) in (1..).zip([
            Layout::PerRack,
            Layout::PerRack,
            Layout::HostGroups(1),
            Layout::HostGroups(3),
        ]) {
            let (records, stats) = run_traffic(&network, layout, seed);
            assert_eq!(
                stats, expected_stats,
                "{host_count} hosts, {kind}, {layout:?}"
            );
            assert!(
                records == expected_records,
                "{host_count} hosts, {kind}, {layout:?}"
            );
        }
    }
}

#[test]
fn late_sends_are_delivered_in_order() {
    let mut harness = crate::harness::Harness::new(64, "inside_hosts = 0");
    harness.run_for(1_000_000_000);
    harness.now -= 100_000_000;
    harness.send(harness.create_end(0, 63, 1), 1460 * 1000);
    let seqs = harness
        .run_for(100_000_000)
        .into_iter()
        .map(|delivery| delivery.packet.header.seq);
    assert!(seqs.eq((0..1000).map(|index| index * 1460)));
}
