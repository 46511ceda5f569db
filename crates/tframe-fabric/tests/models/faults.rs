use tframe_fabric::{Change, Checksum, Delivery, DropReason, FaultConfig, Header, flags};

use crate::common::build_packet;
use crate::harness::Harness;

/// Sends 2,000 consecutive segments and returns the harness and what arrives.
fn send_stream(faults: &str) -> (Harness, Vec<Delivery>) {
    let mut harness = Harness::new(2, &format!("inside_hosts = 0\n[faults]\n{faults}"));
    harness.send(harness.create_end(0, 1, 1), 1460 * 2000);
    let deliveries = harness.run_for(1_000_000_000);
    (harness, deliveries)
}

#[track_caller]
fn assert_about_a_tenth(count: usize) {
    assert!((150..250).contains(&count), "{count} of 2,000");
}

#[test]
fn loss_is_counted() {
    for key in ["loss", "downlink_loss"] {
        let (harness, deliveries) = send_stream(&format!("{key} = 0.1"));
        let lost_count = harness
            .partition
            .get_stats()
            .get_drops(DropReason::Loss)
            .packets as usize;
        assert_eq!(deliveries.len() + lost_count, 2000);
        assert_about_a_tenth(lost_count);
    }
}

#[test]
fn duplicates_arrive_after_their_delay() {
    let (_, deliveries) = send_stream("duplication = 0.1\nduplicate_delay_us = 500000");
    let (originals, duplicates) = deliveries.split_at(2000);
    assert_about_a_tenth(duplicates.len());
    for duplicate in duplicates {
        let original = &originals[duplicate.packet.header.seq as usize / 1460];
        assert_eq!(duplicate.packet.payload, original.packet.payload);
        assert!((duplicate.time_ns - original.time_ns).abs_diff(500_000_000) < 1000);
    }
}

#[test]
fn reordering_loses_nothing() {
    let (_, deliveries) = send_stream("reordering = 0.1\nreorder_delay_us = 100");
    let mut seqs: Vec<_> = deliveries
        .iter()
        .map(|delivery| delivery.packet.header.seq)
        .collect();
    assert_about_a_tenth(seqs.windows(2).filter(|pair| pair[0] > pair[1]).count());
    seqs.sort_unstable();
    assert!(seqs.into_iter().eq((0..2000).map(|index| index * 1460)));
}

#[test]
fn corruption_inverts_one_bit_under_a_valid_checksum() {
    for key in ["corruption", "header_corruption"] {
        let (harness, deliveries) = send_stream(&format!("{key} = 0.1"));
        let mut corrupted_count = 0;
        for (index, delivery) in deliveries.iter().enumerate() {
            let sent = harness
                .create_end(0, 1, 1)
                .with_offset(index as i32 * 1460)
                .header;
            let (mut expected, mut actual) = (Vec::new(), Vec::new());
            build_packet(
                Header {
                    ip_id: index as u16,
                    ..sent
                },
                1460,
            )
            .append_to(&mut expected, Checksum::Offloaded);
            delivery.packet.append_to(&mut actual, Checksum::Offloaded);
            let bit_count: u32 = expected
                .iter()
                .zip(&actual)
                .map(|(left, right)| (left ^ right).count_ones())
                .sum();
            assert!(bit_count <= 1, "{key}: {bit_count} bits differ");
            corrupted_count += bit_count as usize;
            actual.clear();
            delivery.packet.append_to(&mut actual, Checksum::Complete);
            Header::parse(&actual, Checksum::Complete).unwrap();
        }
        assert_about_a_tenth(corrupted_count);
    }
}

#[test]
fn partitions_cut_exactly_their_pairs_until_healed() {
    type IsCut = fn(usize, usize) -> bool;
    let cases: [(&str, IsCut); 5] = [
        ("hosts = [0]", |from, to| (from == 0) != (to == 0)),
        ("hosts = [0], direction = 'outbound'", |from, to| {
            from == 0 && to != 0
        }),
        ("hosts = [5], direction = 'inbound'", |from, to| {
            to == 5 && from != 5
        }),
        ("racks = [0]", |from, to| (from < 2) != (to < 2)),
        ("hosts = [1], peers = [4]", |from, to| {
            [(1, 4), (4, 1)].contains(&(from, to))
        }),
    ];
    for (rule, is_cut) in cases {
        let network_file =
            format!("rack_size = 2\nfirewall.enabled = false\nfaults.partitions = [{{ {rule} }}]");
        let mut harness = Harness::new(6, &network_file);
        for is_healed in [false, true] {
            for (from, to) in (0..36).map(|index| (index / 6, index % 6)) {
                let expected = (!is_healed && is_cut(from, to)).then_some(DropReason::Partitioned);
                let actual = harness.get_drop_reason(harness.create_end(from, to, 40_000), 10);
                assert_eq!(actual, expected, "{rule}: {from} to {to}");
            }
            harness.apply(Change::Faults(FaultConfig::default()));
        }
    }
}

/// Sends 100 segments on each of 20 flows from host `from` to host `to`, which are in different racks.
fn send_across_racks(harness: &mut Harness, from: usize, to: usize) -> Vec<Delivery> {
    for source_port in 1..=20 {
        harness.send(harness.create_end(from, to, source_port), 1460 * 100);
    }
    harness.run_for(1_000_000_000)
}

fn create_three_racks(spine_count: usize, link: &str) -> Harness {
    let network = format!("inside_hosts = 0\nrack_size = 4\nspines = {spine_count}");
    Harness::new(
        12,
        &format!("{network}\nfaults.spine_links = [{{ {link} }}]"),
    )
}

#[test]
fn a_dead_spine_link_drops_whole_flows_of_its_rack_in_both_directions() {
    let mut harness = create_three_racks(2, "rack = 1, spine = 1, loss = 1");
    for (from, to) in [(0, 4), (4, 8)] {
        let count = send_across_racks(&mut harness, from, to).len();
        assert!(
            (400..=1600).contains(&count) && count.is_multiple_of(100),
            "{count}"
        );
    }
    assert_eq!(send_across_racks(&mut harness, 0, 8).len(), 2000);
    assert_eq!(
        harness.partition.get_stats().spine_link_pairs,
        [(0, 4), (4, 8)].into()
    );
}

#[test]
fn a_slow_spine_link_has_its_own_rate_until_the_fault_ends() {
    let mut harness = create_three_racks(1, "rack = 1, gbps = 5");
    let measure_gbps = |harness: &mut Harness, from, to| {
        let deliveries = send_across_racks(harness, from, to);
        let duration_ns = deliveries[1999].time_ns - deliveries[0].time_ns;
        (1999.0 * 1538.0 * 8.0 / duration_ns as f64).round()
    };
    assert_eq!(
        [(0, 4), (4, 8), (0, 8)].map(|(from, to)| measure_gbps(&mut harness, from, to)),
        [5.0, 5.0, 25.0]
    );
    harness.apply(Change::Faults(FaultConfig::default()));
    assert_eq!(measure_gbps(&mut harness, 0, 4), 25.0);
}

#[test]
fn forgery_changes_a_field_or_answers_the_sender() {
    let (_, originals) = send_stream("");
    let (_, deliveries) = send_stream("forgery = 1");
    let headers = Vec::from_iter(deliveries.iter().map(|delivery| delivery.packet.header));
    let source = originals[0].packet.header.source;
    let (answers, forwarded): (Vec<Header>, _) =
        (headers.iter()).partition(|header| header.destination == source);
    assert_eq!(headers.len(), 2000);
    assert!(answers.iter().any(|header| header.has_flag(flags::RST)));
    assert!(
        answers
            .iter()
            .any(|header| header.options.iter().count() == 1)
    );
    for flag in [flags::RST, flags::FIN, flags::ECE] {
        assert!(forwarded.iter().any(|header| header.has_flag(flag)));
    }
}
