use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use tframe_fabric::flags::{ACK, CWR, FIN, PSH};
use tframe_fabric::{
    Burst, Coalescer, Header, NicConfig, Packet, ReceiveOffload, Rss, RssFields, RssKey,
    segment_packet,
};

use crate::common::{build_packet, build_sack_option, get_endpoints};

fn create_rss(rss_key: RssKey, rss_fields: RssFields) -> Rss {
    Rss::new(&NicConfig {
        rss_key,
        rss_fields,
        rss_queues: 16,
        ..NicConfig::default()
    })
}

/// The IPv4 vectors of Microsoft's "Verifying the RSS Hash Calculation".
#[test]
fn toeplitz_matches_microsofts_vectors() {
    for (source, destination, address_hash, full_hash) in [
        (
            "66.9.149.187:2794",
            "161.142.100.80:1766",
            0x323e_8fc2,
            0x51cc_c178,
        ),
        (
            "199.92.111.2:14230",
            "65.69.140.83:4739",
            0xd718_262a,
            0xc626_b0ea,
        ),
        (
            "24.19.198.95:12898",
            "12.22.207.184:38024",
            0xd2d0_a5de,
            0x5c2b_394a,
        ),
        (
            "38.27.205.30:48228",
            "209.142.163.6:2217",
            0x8298_9176,
            0xafc7_327f,
        ),
        (
            "153.39.163.191:44251",
            "202.188.127.2:1303",
            0x5d18_09c5,
            0x10e8_28a2,
        ),
    ] {
        let (source, destination) = (source.parse().unwrap(), destination.parse().unwrap());
        let get_hash = |key, fields| create_rss(key, fields).get_hash(source, destination);
        assert_eq!(
            get_hash(RssKey::Microsoft, RssFields::Addresses),
            address_hash
        );
        assert_eq!(
            get_hash(RssKey::Microsoft, RssFields::AddressesAndPorts),
            full_hash
        );
        let symmetric = create_rss(RssKey::Symmetric, RssFields::AddressesAndPorts);
        assert_eq!(
            symmetric.get_hash(source, destination),
            symmetric.get_hash(destination, source)
        );
    }
}

#[test]
fn symmetric_key_puts_ports_that_follow_the_address_on_one_queue() {
    for (key, expected_queue_count) in [(RssKey::Microsoft, 16), (RssKey::Symmetric, 1)] {
        let rss = create_rss(key, RssFields::AddressesAndPorts);
        let get_queue = |host: u16| {
            let source =
                SocketAddrV4::new(Ipv4Addr::from(0x0a00_0000 + u32::from(host)), 32_768 + host);
            rss.get_queue(rss.get_hash(source, get_endpoints(0)[1]))
        };
        assert_eq!(
            (0..1000).map(get_queue).collect::<BTreeSet<_>>().len(),
            expected_queue_count
        );
    }
}

fn create_header(seq: u32, window: u16) -> Header {
    let [source, destination] = get_endpoints(1);
    Header {
        seq,
        window,
        ..Header::new_tcp(source, destination, ACK)
    }
}

fn coalesce(
    mode: ReceiveOffload,
    packets: impl IntoIterator<Item = Packet>,
) -> Vec<(Header, Vec<u8>)> {
    let mut bursts = Vec::new();
    let mut emit = |burst: &Burst| bursts.push((burst.header, burst.payloads.concat()));
    let mut coalescer = Coalescer::new(mode);
    packets
        .into_iter()
        .for_each(|packet| coalescer.push(packet, &mut emit));
    coalescer.flush(&mut emit);
    bursts
}

#[test]
fn tso_advances_seq_and_gro_reverses_it() {
    let header = Header {
        flags: ACK | PSH | FIN,
        ip_id: u16::MAX,
        ..create_header(u32::MAX - 1500, 0x8401)
    };
    let burst = build_packet(header, 2500);
    let mut segments = Vec::new();
    segment_packet(burst.clone(), 1000, |segment| segments.push(segment));
    let fields: Vec<_> = segments
        .iter()
        .map(|segment| {
            (
                segment.header.seq,
                segment.header.ip_id,
                segment.header.flags,
            )
        })
        .collect();
    assert_eq!(
        fields,
        [
            (header.seq, u16::MAX, ACK),
            (header.seq + 1000, 0, ACK),
            (499, 1, header.flags)
        ]
    );
    assert_eq!(
        coalesce(ReceiveOffload::Gro, segments),
        [(header, burst.payload.to_vec())]
    );

    let mut flags = Vec::new();
    segment_packet(
        build_packet(
            Header {
                flags: CWR,
                ..header
            },
            2,
        ),
        1,
        |segment| flags.push(segment.header.flags),
    );
    assert_eq!(flags, [CWR, 0]);
}

#[test]
fn only_lro_merges_across_tags() {
    let packets = [(0, 0x8400), (1000, 0x8400), (2000, 0x8800)]
        .map(|(seq, window)| build_packet(create_header(seq, window), 1000));
    let get_shapes = |mode| -> Vec<_> {
        coalesce(mode, packets.clone())
            .iter()
            .map(|(header, bytes)| (header.seq, header.window, bytes.len()))
            .collect()
    };
    assert_eq!(get_shapes(ReceiveOffload::Off).len(), 3);
    assert_eq!(
        get_shapes(ReceiveOffload::Gro),
        [(0, 0x8400, 2000), (2000, 0x8800, 1000)]
    );
    assert_eq!(get_shapes(ReceiveOffload::Lro), [(0, 0x8800, 3000)]);
}

#[test]
fn lro_does_not_merge_segments_with_sack() {
    let packets = [0, 1000].map(|seq| {
        build_packet(
            Header {
                options: build_sack_option(1, 2),
                ..create_header(seq, 0)
            },
            1000,
        )
    });
    assert_eq!(coalesce(ReceiveOffload::Lro, packets).len(), 2);
}

#[test]
fn many_flows_evict_the_oldest_without_loss() {
    let packets = (0..200).map(|index| {
        build_packet(
            Header {
                source: get_endpoints(index)[0],
                ..create_header(index, 0)
            },
            10,
        )
    });
    assert!(
        coalesce(ReceiveOffload::Gro, packets)
            .iter()
            .map(|(header, _)| header.seq)
            .eq(0..200)
    );
}
