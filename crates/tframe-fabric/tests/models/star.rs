//! The link and the middleboxes that several threads share.

use std::net::SocketAddrV4;

use tframe_fabric::{
    DropReason, Header, LinkCursor, MiddleboxPath, NAT_ADDRESS, Network, NetworkConfig, SharedLink,
    Stats, flags,
};

const MICROSECOND_PS: u64 = 1_000_000;

fn create_network() -> Network {
    Network::new(NetworkConfig::default(), 800).unwrap()
}

#[test]
fn downlink_serializes_packets_and_drops_at_half_of_the_shared_buffer() {
    let (link, mut cursor) = (
        SharedLink::create_downlink(&create_network()),
        LinkCursor::default(),
    );
    let duration_ps = link.get_duration_ps(40, 4 * 1460, 4);
    assert_eq!(duration_ps, 4 * 1538 * 320);
    let starts: Vec<_> =
        std::iter::from_fn(|| link.reserve_time(&mut cursor, 0, 0, duration_ps)).collect();
    assert_eq!(starts.len(), 8_000_000_usize.div_ceil(4 * 1538));
    assert!(
        starts
            .windows(2)
            .all(|pair| pair[1] - pair[0] == duration_ps)
    );
}

#[test]
fn late_thread_takes_only_the_time_that_was_idle_and_loses_no_packet() {
    let link = SharedLink::create_uplink(&create_network());
    let [mut punctual, mut late] = [(); 2].map(|()| LinkCursor::default());
    // The link is half busy for 10 ms, which is longer than its queue.
    for time_us in (0..=10_000).step_by(2) {
        link.reserve_time(
            &mut punctual,
            time_us * 1000,
            time_us * 1000,
            MICROSECOND_PS,
        )
        .unwrap();
    }
    link.reserve_time(&mut late, 0, 10_000_000, 5100 * MICROSECOND_PS)
        .unwrap();
    let start_ps = link.reserve_time(&mut punctual, 10_000_000, 10_000_000, MICROSECOND_PS);
    assert_eq!(start_ps, Some(10_101 * MICROSECOND_PS));
}

#[test]
fn middlebox_path_translates_and_checks_the_segments_of_the_first_two_racks() {
    let network = create_network();
    let (mut path, mut stats) = (MiddleboxPath::new(&network, 1), Stats::default());
    assert!(path.applies_to(63) && !path.applies_to(64));
    let source = SocketAddrV4::new(network.get_host_address(799), 40_000);
    let destination = network.get_peer_address(799, 5, 7000);
    assert_eq!(*destination.ip(), NAT_ADDRESS);

    let data = Header::new_tcp(source, destination, flags::ACK);
    assert_eq!(path.process_segment(0, data, 100, &mut stats), None);
    assert_eq!(
        stats.get_drops(DropReason::FirewallNoEntry).payload_bytes,
        100
    );
    let syn = Header::new_tcp(source, destination, flags::SYN);
    let translated = path.process_segment(0, syn, 0, &mut stats).unwrap();
    assert_eq!(*translated.destination.ip(), network.get_host_address(5));
    assert_ne!(translated.seq, syn.seq);
}
