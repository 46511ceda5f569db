//! Properties of the parser, and of the models under arbitrary packets.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use tframe_fabric::flags::{ACK, FIN, RST, SYN};
use tframe_fabric::{
    Burst, Checksum, Coalescer, Header, LOAD_BALANCER_ADDRESS, NAT_ADDRESS, Outbox, Packet,
    ParseError, Protocol, ReceiveOffload, TcpOptions,
};

use crate::common::build_packet;
use crate::harness::Harness;

/// Few distinct values, so that packets meet in the same connections.
fn generate_endpoint() -> impl Strategy<Value = SocketAddrV4> {
    let hosts = [
        [10, 0, 0, 1],
        [10, 0, 0, 3],
        [10, 0, 1, 1],
        [10, 0, 0, 0],
        [10, 0, 0, 9],
        [255; 4],
    ];
    let addresses = [
        &hosts.map(Ipv4Addr::from)[..],
        &[NAT_ADDRESS, LOAD_BALANCER_ADDRESS],
    ]
    .concat();
    (select(addresses), select(&[7000, 10_000, 65_535][..]))
        .prop_map(|(address, port)| SocketAddrV4::new(address, port))
}

prop_compose! {
    fn generate_packet()(
        (source, destination) in (generate_endpoint(), generate_endpoint()),
        (tos, ttl, ip_id, dont_fragment, window, urgent_pointer) in any::<(u8, u8, u16, bool, u16, u16)>(),
        [seq, ack] in [0..3_u32, 0..3].prop_union([0..u32::MAX, 0..u32::MAX]),
        flags in prop_oneof![select(&[SYN, SYN | ACK, ACK, FIN | ACK, RST][..]), 0..0x1000_u16],
        options in vec(prop_oneof![0..12_u8, any::<u8>()], 0..=40),
        is_udp in prop::bool::weighted(0.1),
        payload_len in prop_oneof![0..3_usize, 0..4000_usize],
    ) -> Packet {
        let ip = Header { tos, ttl, ip_id, dont_fragment, ..Header::new_tcp(source, destination, 0) };
        let options = TcpOptions::new(&options);
        let tcp = Header { seq, ack, flags, window, urgent_pointer, options, ..ip };
        build_packet(if is_udp { Header { protocol: Protocol::Udp, ..ip } } else { tcp }, payload_len)
    }
}

fn serialize(packet: &Packet, checksum: Checksum) -> Vec<u8> {
    let mut bytes = Vec::new();
    packet.append_to(&mut bytes, checksum);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn parsing_reverses_writing(packet in generate_packet(), padding_len in 0..8_usize) {
        for checksum in [Checksum::Complete, Checksum::Offloaded] {
            let bytes = [serialize(&packet, checksum), vec![0; padding_len]].concat();
            let parsed = Packet::parse(&Bytes::from(bytes), checksum).unwrap();
            prop_assert_eq!((parsed.header, &parsed.payload), (packet.header, &packet.payload));
        }
    }

    #[test]
    fn truncated_packets_are_rejected(packet in generate_packet(), len: Index) {
        let bytes = serialize(&packet, Checksum::Offloaded);
        prop_assert_eq!(Header::parse(&bytes[..len.index(bytes.len())], Checksum::Offloaded), Err(ParseError::Length));
    }

    #[test]
    fn any_inverted_bit_of_a_tcp_packet_is_rejected(packet in generate_packet(), bit: Index) {
        prop_assume!(packet.header.protocol == Protocol::Tcp);
        let mut bytes = serialize(&packet, Checksum::Complete);
        let bit = bit.index(bytes.len().min(100) * 8);
        bytes[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(Header::parse(&bytes, Checksum::Complete).is_err());
    }

    #[test]
    fn mutated_headers_parse_within_bounds_or_fail(packet in generate_packet(), edits in vec((0..44_usize, any::<u8>()), 1..6)) {
        let mut bytes = serialize(&packet, Checksum::Offloaded);
        for (offset, value) in edits {
            let offset = offset % bytes.len();
            bytes[offset] = value;
        }
        for (header, range) in [Checksum::Offloaded, Checksum::Complete].iter().flat_map(|&checksum| Header::parse(&bytes, checksum)) {
            prop_assert!(range.start == header.get_len() && bytes.get(range).is_some());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_packets_are_delivered_or_counted(
        setting in select(&[
            "",
            "firewall = { strict = false, scope = 'all', randomize_isn = false }",
            "firewall.normalizer = { strip_options = true, mss_clamp = 500, rewrite_window = 9 }",
            "nat.enabled = false\nswitch.kind = 'priority'",
            "firewall = { in_order_queue_segments = 2, normalizer.resegment_bytes = 99, rules = [{ action = 'reset' }] }",
        ][..]),
        sends in vec((0..6_usize, generate_packet(), any::<bool>(), prop::option::of(0..2000_u16)), 1..200),
    ) {
        let mut harness = Harness::new(6, &format!("rack_size = 3\ninside_hosts = 2\nload_balancer.backends = [0, 3]\n{setting}"));
        let mut outbox = Outbox::default();
        let mut previous = sends[0].1.header;
        for (host, mut packet, is_reply, segment_size) in sends {
            if is_reply {
                (packet.header.source, packet.header.destination) = (previous.destination, previous.source);
            }
            previous = packet.header;
            harness.partition.send(harness.now, host, packet, segment_size, &mut outbox);
            harness.now += 1_000_000;
            harness.partition.advance(harness.now, &mut outbox);
        }
        let stats = harness.partition.get_stats();
        // In-order queues, resegmenting and RST injection change the number of packets.
        if !setting.contains("reset") {
            let oversized_count = stats.get_drops(tframe_fabric::DropReason::Oversized).packets;
            prop_assert_eq!(stats.sent_packets + oversized_count, stats.delivered_packets + stats.get_dropped_packets());
        }
        let mut coalescer = Coalescer::new(ReceiveOffload::Lro);
        let mut segment_count = 0;
        let mut check_burst = |burst: &Burst| {
            let mut bytes = Vec::new();
            burst.append_to(&mut bytes, Checksum::Complete);
            Header::parse(&bytes, Checksum::Complete).unwrap();
            segment_count += burst.payloads.len() as u64;
        };
        outbox.deliveries.into_iter().for_each(|delivery| coalescer.push(delivery.packet, &mut check_burst));
        coalescer.flush(&mut check_burst);
        prop_assert_eq!(segment_count, stats.delivered_packets);
    }
}
