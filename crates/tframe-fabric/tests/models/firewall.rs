use tframe_fabric::DropReason::*;
use tframe_fabric::flags::{ACK, FIN, RST, SYN};
use tframe_fabric::{Change, Firewall, FirewallConfig, Header, Protocol, TcpOptions};

use crate::common::{ENCODINGS, SYN_OPTIONS, build_sack_option, count_passed_segments, is_passed};
use crate::harness::{End, Harness, SECOND_NS};

#[test]
fn only_the_tagged_window_encoding_passes() {
    for strict in [true, false] {
        let config = FirewallConfig {
            strict,
            randomize_isn: false,
            ..FirewallConfig::default()
        };
        let mut firewall = Firewall::new(config, 0);
        for (index, (encoding, expected_count)) in (1..).zip(ENCODINGS) {
            let count =
                count_passed_segments(encoding, index, |packet| is_passed(&mut firewall, packet));
            assert_eq!(count, expected_count, "{encoding:?}, strict {strict}");
        }
    }
}

#[test]
fn isn_randomization_shifts_seq_ack_and_sack() {
    let mut harness = Harness::new(4, "");
    let (client, mut server) = harness.connect(0, 3);
    let seen_seq = harness
        .try_send(client.with_offset(100), 100)
        .unwrap()
        .packet
        .header
        .seq;
    assert_ne!(seen_seq, 100);
    server.header.options = build_sack_option(seen_seq, seen_seq.wrapping_add(100));
    let header = harness.try_send(server, 0).unwrap().packet.header;
    assert_eq!(
        (header.ack, header.options),
        (0, build_sack_option(100, 200))
    );
}

#[test]
fn strict_mode_also_drops_below_and_just_above_the_window() {
    for (strict, expected) in [(true, Some(FirewallOutOfWindow)), (false, None)] {
        let mut harness = Harness::new(4, &format!("firewall.strict = {strict}"));
        let (client, _) = harness.connect(3, 0);
        assert_eq!(
            harness.get_drop_reason(client.with_offset(-128_010), 10),
            None
        );
        assert_eq!(
            harness.get_drop_reason(client.with_offset(-128_011), 10),
            expected
        );
        assert_eq!(
            harness.get_drop_reason(client.with_offset(128_001), 10),
            expected
        );
        assert_eq!(
            harness.get_drop_reason(client.with_offset(128_000), 10),
            None
        );
        assert_eq!(
            harness.get_drop_reason(client.with_offset(1 << 20), 10),
            Some(FirewallOutOfWindow)
        );
    }
}

#[test]
fn idle_entries_expire_and_traffic_refreshes_them() {
    let mut harness = Harness::new(4, "");
    let (client, _) = harness.connect(3, 0);
    for _ in 0..3 {
        harness.run_for(29 * SECOND_NS);
        assert_eq!(harness.get_drop_reason(client, 0), None);
    }
    harness.run_for(30 * SECOND_NS);
    assert_eq!(harness.partition.get_stats().firewall_entries, 0);
    assert_eq!(harness.get_drop_reason(client, 0), Some(FirewallNoEntry));
}

#[test]
fn full_table_keeps_established_flows_and_closed_entries_linger() {
    let mut harness = Harness::new(4, "firewall.max_entries = 2");
    let (first, _) = harness.connect(3, 0);
    let (second, _) = harness.connect(2, 0);
    let third = harness.create_end(3, 1, 40_000);
    assert_eq!(harness.try_connect(third).err(), Some(FirewallTableFull));
    assert_eq!(harness.get_drop_reason(first, 100), None);

    assert_eq!(harness.get_drop_reason(second.with_flags(RST), 0), None);
    harness.run_for(9 * SECOND_NS);
    assert_eq!(harness.try_connect(third).err(), Some(FirewallTableFull));
    harness.run_for(SECOND_NS);
    harness.try_connect(third).unwrap();
    assert_eq!(harness.partition.get_stats().firewall_peak_entries, 2);
}

#[test]
fn syn_replaces_a_closed_entry_in_a_full_table() {
    let mut harness = Harness::new(4, "firewall.max_entries = 1");
    let (client, _) = harness.connect(0, 3);
    harness.try_send(client.with_flags(RST), 0).unwrap();
    let (client, server) = harness.try_connect(client.with_offset(1 << 30)).unwrap();

    harness.try_send(client.with_flags(FIN | ACK), 0).unwrap();
    harness.try_send(server.with_flags(FIN | ACK), 0).unwrap();
    harness.try_send(client.with_offset(1), 0).unwrap();
    let (client, _) = harness.try_connect(client.with_offset(-(1 << 29))).unwrap();
    assert_eq!(harness.get_drop_reason(client, 1000), None);
}

#[test]
fn scope_selects_the_traffic_that_needs_entries() {
    for (scope, expected) in [("boundary", None), ("all", Some(FirewallNoEntry))] {
        let mut harness = Harness::new(4, &format!("firewall.scope = '{scope}'"));
        assert_eq!(
            harness.get_drop_reason(harness.create_end(0, 1, 1), 0),
            expected
        );
        assert_eq!(
            harness.get_drop_reason(harness.create_end(2, 3, 1), 0),
            expected
        );
        assert_eq!(
            harness.get_drop_reason(harness.create_end(1, 2, 1), 0),
            Some(FirewallNoEntry)
        );
        harness.connect(2, 3);
    }
}

#[test]
fn udp_takes_one_entry_for_both_directions() {
    let mut harness = Harness::new(4, "");
    let mut client = harness.create_end(0, 3, 40_000);
    client.header.protocol = Protocol::Udp;
    let mut server = End::from_delivery(&harness.try_send(client, 1200).unwrap(), 0);
    server.header.protocol = Protocol::Udp;
    assert_eq!(
        harness
            .try_send(server, 1200)
            .unwrap()
            .packet
            .header
            .destination,
        client.header.source
    );
    assert_eq!(harness.partition.get_stats().firewall_entries, 1);
}

#[test]
fn flush_forgets_connections() {
    let mut harness = Harness::new(4, "");
    let (client, _) = harness.connect(0, 3);
    harness.apply(Change::FlushFirewall);
    assert_eq!(harness.get_drop_reason(client, 10), Some(FirewallNoEntry));
}

#[test]
fn normalizer_rewrites_options_and_window() {
    for (setting, options, window) in [
        (
            "mss_clamp = 1380",
            [2, 4, 5, 100, 1, 1, 4, 2, 1, 3, 3, 7],
            1000,
        ),
        ("mss_clamp = 9000", SYN_OPTIONS, 1000),
        (
            "strip_options = true",
            [2, 4, 5, 180, 1, 1, 1, 1, 1, 3, 3, 7],
            1000,
        ),
        (
            "strip_window_scale = true",
            [2, 4, 5, 180, 1, 1, 4, 2, 1, 1, 1, 1],
            1000,
        ),
        ("rewrite_window = 512", SYN_OPTIONS, 512),
    ] {
        let mut harness = Harness::new(4, &format!("firewall.normalizer.{setting}"));
        let mut syn = harness.create_end(0, 3, 40_000).with_flags(SYN);
        syn.header.options = TcpOptions::new(&SYN_OPTIONS);
        let header = harness.try_send(syn, 0).unwrap().packet.header;
        assert_eq!(
            (header.options.as_slice(), header.window),
            (&options[..], window),
            "{setting}"
        );
    }
}

#[test]
fn stripped_window_scale_shrinks_the_tracked_window() {
    let mut harness = Harness::new(4, "firewall.normalizer.strip_window_scale = true");
    let (client, _) = harness.connect(0, 3);
    assert_eq!(
        harness.get_drop_reason(client.with_offset(1001), 10),
        Some(FirewallOutOfWindow)
    );
}

#[test]
fn resegmenting_keeps_the_byte_stream() {
    let mut harness = Harness::new(4, "firewall.normalizer.resegment_bytes = 400");
    let (client, server) = harness.connect(0, 3);
    let pieces = harness.exchange(client, 1000);
    let offsets: Vec<_> = pieces
        .iter()
        .map(|piece| piece.packet.header.seq.wrapping_sub(server.header.ack))
        .collect();
    assert_eq!(offsets, [0, 400, 800]);
    let bytes: Vec<u8> = pieces
        .iter()
        .flat_map(|piece| piece.packet.payload.clone())
        .collect();
    assert_eq!(
        bytes,
        crate::common::build_packet(client.header, 1000).payload
    );
}

#[test]
fn in_order_queue_holds_segments_until_the_hole_is_filled() {
    let mut harness = Harness::new(4, "firewall.in_order_queue_segments = 2");
    let (client, server) = harness.connect(0, 3);
    for offset in [200, 100, 300] {
        assert!(harness.exchange(client.with_offset(offset), 100).is_empty());
    }
    assert_eq!(
        harness
            .partition
            .get_stats()
            .get_drops(FirewallQueueFull)
            .packets,
        1
    );
    assert_eq!(harness.get_drop_reason(client.with_offset(400), 0), None);
    let released = harness.exchange(client, 100);
    let offsets: Vec<_> = released
        .iter()
        .map(|piece| piece.packet.header.seq.wrapping_sub(server.header.ack))
        .collect();
    assert_eq!(offsets, [0, 100, 200]);
    assert_eq!(
        harness.get_drop_reason(client, 100),
        None,
        "a retransmission passes"
    );
}

#[test]
fn rules_match_framing_tags_and_direction() {
    let (untagged, tagged) = (0x8000, 0x8400);
    for (rule, expected) in [
        ("matches = 'framed'", [false, true, true, true]),
        ("matches = 'tagged'", [false, false, true, true]),
        (
            "matches = 'framed', direction = 'outbound'",
            [false, true, true, false],
        ),
        (
            "matches = 'framed', direction = 'inbound'",
            [false, false, false, true],
        ),
    ] {
        let mut harness = Harness::new(4, &format!("firewall.rules = [{{ {rule} }}]"));
        let syn = harness.create_end(3, 0, 40_000).with_window(0xf7a3);
        let (outside, inside) = harness.try_connect(syn).unwrap();
        let ends = [
            inside,
            inside.with_window(untagged),
            inside.with_window(tagged),
            outside.with_window(tagged),
        ];
        let blocked = ends.map(|end| harness.get_drop_reason(end, 100) == Some(FirewallRule));
        assert_eq!(blocked, expected, "{rule}");
    }
}

#[test]
fn injected_resets_are_exact_for_both_ends() {
    for (from, to) in [(0, 3), (3, 0)] {
        let mut harness = Harness::new(4, "firewall.rules = [{ action = 'reset' }]");
        let (client, server) = harness.connect(from, to);
        let resets = harness.exchange(client.with_window(0x8000), 100);
        assert_eq!(resets.len(), 2);
        for end in [client, server] {
            let reset = resets.iter().find(|reset| reset.host == end.host).unwrap();
            let expected = Header::new_tcp(end.header.destination, end.header.source, RST);
            assert_eq!(
                reset.packet.header,
                Header {
                    seq: end.header.ack,
                    ..expected
                }
            );
        }
        harness.try_connect(client.with_offset(1 << 30)).unwrap();
    }
}

#[test]
fn path_mtu_drops_larger_packets_from_its_scheduled_time() {
    let mut harness = Harness::new(
        4,
        "[[changes]]\nat_ms = 1000\nchange.firewall.path_mtu = 1400",
    );
    let (client, _) = harness.connect(0, 3);
    assert_eq!(harness.get_drop_reason(client, 1460), None);
    harness.run_for(SECOND_NS);
    assert_eq!(harness.get_drop_reason(client, 1361), Some(FirewallPathMtu));
    assert_eq!(harness.get_drop_reason(client, 1360), None);
    let stats = harness.partition.get_stats();
    assert_eq!(
        (
            stats.get_firewall_dropped_packets(),
            stats.get_dropped_payload_bytes()
        ),
        (1, 1361)
    );
}

#[test]
fn kept_half_open_entry_blocks_only_its_own_ports() {
    for (is_kept, expected) in [(true, Some(FirewallInvalidState)), (false, None)] {
        let mut harness = Harness::new(4, &format!("firewall.keep_half_open = {is_kept}"));
        let client = harness.create_end(3, 0, 40_000);
        assert_eq!(
            harness.get_drop_reason(client.with_flags(SYN).with_offset(-1), 0),
            None
        );
        assert_eq!(harness.get_drop_reason(client.with_flags(RST), 0), None);
        harness.run_for(20 * SECOND_NS);
        assert_eq!(
            harness.get_drop_reason(client.with_flags(SYN).with_offset(500), 0),
            None
        );
        harness.run_for(20 * SECOND_NS);
        assert_eq!(
            harness.try_connect(client.with_offset(1000)).err(),
            expected
        );
        harness
            .try_connect(harness.create_end(3, 0, 40_001))
            .unwrap();
    }
}

#[test]
fn syn_rule_blocks_new_connections_in_one_direction() {
    let mut harness = Harness::new(
        4,
        r#"firewall.rules = [{ matches = "syn", direction = "inbound" }]"#,
    );
    assert_eq!(
        harness.try_connect(harness.create_end(3, 0, 40_000)).err(),
        Some(FirewallRule)
    );
    let (_, server) = harness.connect(0, 3);
    assert_eq!(harness.get_drop_reason(server, 10), None);
}

#[test]
fn syns_above_the_limit_are_dropped_and_established_connections_pass() {
    let mut harness = Harness::new(4, "firewall.max_syns_per_second = 1000");
    let (client, _) = harness.connect(0, 3);
    let mut passed_count = 0;
    for source_port in 1..=1000 {
        harness.send(harness.create_end(1, 3, source_port).with_flags(SYN), 0);
        passed_count += harness.run_for(100_000).len();
    }
    // 100 ms at the limit, and the burst.
    assert!((109..=110).contains(&passed_count), "{passed_count}");
    assert_eq!(harness.get_drop_reason(client, 100), None);
    let drops = harness.partition.get_stats().get_drops(FirewallSynLimit);
    assert_eq!(drops.packets, 890);
}
