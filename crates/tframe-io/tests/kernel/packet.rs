//! The packet device on each kind of interface.

use std::net::SocketAddr;

use etherparse::TcpOptionElement;
use tframe_io::{DeviceChoice, DeviceKind, Error, Interface, Offloads, Ports, open_devices, ring};
use tframe_io::{TunLayer, TunQueue};
use tframe_lab::namespace;

use crate::support::*;

const ALL_OFFLOADS: Offloads = Offloads {
    transmit_checksum: true,
    tso: true,
    gro: false,
    lro: false,
};

fn create_burst(sender: &Host, receiver: &Host, length: usize) -> Segment {
    Segment::new(sender.address, receiver.address, length)
        .with_header(|header| header.window_size = 0x8c05)
}

fn check_veth(addresses: [&str; 2], mtu: u32) {
    let peer = create_link(addresses, mtu);
    let mut sender = Host::open(addresses[0]);
    let mut receiver = peer.run(|| Host::open(addresses[1])).unwrap();
    assert_eq!(
        (sender.info.kind, sender.info.interface.as_str()),
        (DeviceKind::Packet, "eth0")
    );
    assert_eq!(
        (sender.info.mtu, sender.info.link_bits_per_second),
        (mtu as usize, None)
    );
    let header_bytes = if sender.address.is_ipv4() { 40 } else { 60 };
    let segment_size = mtu as usize - header_bytes;
    let burst = create_burst(
        &sender,
        &receiver,
        sender.info.max_burst_bytes - header_bytes,
    );
    let segment_count = burst.payload.len().div_ceil(segment_size);

    // The neighbour is not yet known, so the device segments the burst itself.
    burst.send(&mut sender.device, Some(segment_size as u16));
    assert_eq!(receive_burst(&mut receiver.device, &burst), segment_count);

    sender.resolve_next_hop(&mut receiver);
    for length in [0, 1, 700, segment_size] {
        sender.check_delivery(&mut receiver, length);
        receiver.check_delivery(&mut sender, length);
    }
    burst.send(&mut sender.device, Some(segment_size as u16));
    assert_eq!(receive_burst(&mut receiver.device, &burst), 1);

    let no_offloads = Offloads {
        transmit_checksum: false,
        tso: false,
        ..ALL_OFFLOADS
    };
    namespace::set_offloads("eth0", no_offloads).unwrap();
    assert_eq!(
        Interface::find_by_name("eth0")
            .unwrap()
            .get_offloads()
            .unwrap(),
        no_offloads
    );
    burst.send(&mut sender.device, Some(segment_size as u16));
    assert_eq!(receive_burst(&mut receiver.device, &burst), segment_count);

    peer.run(|| {
        namespace::set_offloads(
            "eth0",
            Offloads {
                gro: true,
                ..ALL_OFFLOADS
            },
        )
    })
    .unwrap()
    .unwrap();
    burst.send(&mut sender.device, Some(segment_size as u16));
    receive_burst(&mut receiver.device, &burst);
    assert_eq!(sender.device.get_counters().send_drops, 0);
}

#[test]
fn carries_ipv4_over_veth() {
    if namespace::isolate_test() {
        check_veth(IPV4, 1500);
    }
}

#[test]
fn carries_ipv6_over_veth() {
    if namespace::isolate_test() {
        check_veth(IPV6, 1500);
    }
}

#[test]
fn carries_jumbo_frames() {
    if namespace::isolate_test() {
        check_veth(IPV4, 9000);
    }
}

#[test]
fn connects_endpoints_on_one_machine() {
    if !namespace::isolate_test() {
        return;
    }
    let _peer = create_link(IPV4, 1500);
    namespace::add_address("eth0", parse_address(IPV6[0]), 64).unwrap();
    for addresses in [
        &["127.0.0.1", "127.0.0.1", "127.0.0.9"][..],
        &[IPV4[0], IPV4[0], "127.0.0.1"],
        &["::1", "::1"],
        &[IPV6[0], IPV6[0]],
    ] {
        let mut hosts: Vec<_> = addresses
            .iter()
            .map(|address| Host::open(address))
            .collect();
        let (first, others) = hosts.split_first_mut().unwrap();
        for other in others {
            first.check_delivery(other, 100);
            other.check_delivery(first, 100);
            first.resolve_next_hop(other);
            let burst = create_burst(first, other, 60_000);
            burst.send(&mut first.device, Some(1400));
            assert_eq!(receive_burst(&mut other.device, &burst), 1);
        }
        assert!(
            hosts
                .iter_mut()
                .all(|host| drain_device(&mut host.device).is_empty())
        );
    }
    assert_eq!(read_kernel_counter("Tcp:", "OutRsts"), 0);
}

#[test]
fn carries_packets_over_a_layer_3_interface() {
    if !namespace::isolate_test() {
        return;
    }
    let queue = match TunQueue::create_all("tun0", TunLayer::Ip, 1) {
        Ok(mut queues) => TunQueue::from(std::os::fd::OwnedFd::from(queues.remove(0))),
        // Some systems restrict the device node to root.
        Err(error) => return assert!(std::fs::File::open("/dev/net/tun").is_err(), "{error}"),
    };
    configure_interface("tun0", IPV4[0], 1500);
    let mut host = Host::open(IPV4[0]);
    let remote = SocketAddr::new(parse_address(IPV4[1]), 7000);
    let mut buffer = vec![0; 65_600];
    let outgoing = Segment::new(host.address, remote, 5000);
    wait_until(|| {
        outgoing.send(&mut host.device, Some(1460));
        let packet = std::iter::from_fn(|| queue.receive(&mut buffer).unwrap())
            .find(|packet| packet.segment_size.is_some())?;
        assert_eq!(
            (packet.segment_size, packet.needs_checksum),
            (Some(1460), true)
        );
        assert_eq!(Segment::decode(&buffer[..packet.length], true), outgoing);
        Some(())
    });
    for (length, segment_size, is_verified) in [
        (10, None, false),
        (10, None, true),
        (30_000, Some(1460), true),
    ] {
        let incoming = Segment::new(remote, host.address, length);
        queue
            .send(&incoming.encode(), segment_size, is_verified)
            .unwrap();
        let mut received = None;
        wait_until(|| {
            host.device.receive(|bytes, verified| {
                received = Some((Segment::decode(bytes, verified), verified))
            });
            received.as_ref().map(drop)
        });
        assert_eq!(received, Some((incoming, is_verified)));
    }
}

#[test]
fn receives_only_its_own_packets() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut host = Host::open(IPV4[0]);
    let wire = peer
        .run(|| TunQueue::open_packet_socket("eth0"))
        .unwrap()
        .unwrap();
    let own_address = [2, 0, 0, 0, 0, 1];
    namespace::set_hardware_address("eth0", own_address).unwrap();
    let send_frame = |destination: [u8; 6], tag: &[u8], packet: &[u8]| {
        let frame = [
            &destination[..],
            &[2, 0, 0, 0, 0, 2],
            tag,
            &[8, 0],
            packet,
            &[0; 6],
        ]
        .concat();
        wire.send(&frame, None, false).unwrap();
    };
    let remote = SocketAddr::new(parse_address(IPV4[1]), 7000);
    let own = Segment::new(remote, host.address, 3);
    let timestamp = [
        TcpOptionElement::Noop,
        TcpOptionElement::Noop,
        TcpOptionElement::Timestamp(1, 2),
    ];
    for foreign in [
        Segment::new(remote, (host.address.ip(), 9).into(), 3),
        Segment::new(
            remote,
            (parse_address("10.0.0.7"), host.address.port()).into(),
            3,
        ),
        own.clone()
            .with_header(|header| header.set_options(&timestamp).unwrap()),
    ] {
        send_frame(own_address, &[], &foreign.encode());
    }
    // UDP, a fragment, and IP options.
    for (offset, byte) in [(9, 17), (6, 0x20), (0, 0x46)] {
        let mut packet = own.encode();
        packet[offset] = byte;
        send_frame(own_address, &[], &packet);
    }
    send_frame([2, 0, 0, 0, 0, 9], &[], &own.encode());
    send_frame(own_address, &[0x81, 0, 0, 100], &own.encode());

    let to_dial_port = Segment::new(
        remote,
        (host.address.ip(), host.ports.get_dial_ports()[1]).into(),
        4,
    );
    send_frame(own_address, &[], &to_dial_port.encode());
    assert_eq!(receive_segments(&mut host.device), [to_dial_port]);
    // VLAN 0 carries only a priority.
    send_frame(own_address, &[0x81, 0, 0xa0, 0], &own.encode());
    let mut received = Vec::new();
    wait_until(|| {
        (host
            .device
            .receive(|bytes, _| received.push(bytes.to_vec()))
            != 0)
            .then_some(())
    });
    assert_eq!(received, [own.encode()]);
}

#[test]
fn counts_drops_when_the_ring_is_full_and_recovers() {
    if !namespace::isolate_test() {
        return;
    }
    let (mut sender, mut receiver) = (Host::open("127.0.0.1"), Host::open("127.0.0.1"));
    sender.resolve_next_hop(&mut receiver);
    let segments = [100, 3000].map(|length| Segment::new(sender.address, receiver.address, length));
    for segment in segments.iter().cycle().take(5000) {
        segment.send(&mut sender.device, None);
    }
    let mut received_count = 0;
    let drop_count = wait_until(|| {
        let received = drain_device(&mut receiver.device);
        assert!(received.iter().all(|segment| segments.contains(segment)));
        received_count += received.len() as u64;
        Some(receiver.device.get_counters().receive_drops)
            .filter(|count| received_count + count == 5000)
    });
    assert!(drop_count > 0 && received_count > 800);
    sender.check_delivery(&mut receiver, 3000);
}

#[test]
fn holds_more_than_the_ring_while_the_engine_is_behind() {
    if !namespace::isolate_test() {
        return;
    }
    let (mut sender, mut receiver) = (Host::open("127.0.0.1"), Host::open("127.0.0.1"));
    sender.resolve_next_hop(&mut receiver);
    // Packets that are sent from different CPUs can pass each other.
    tframe_io::pin_thread(tframe_io::list_allowed_cpus().unwrap()[0]).unwrap();
    let mut received = Vec::new();
    for number in 0..12_000 {
        Segment::new(sender.address, receiver.address, 700)
            .with_header(|header| header.sequence_number = number)
            .send(&mut sender.device, None);
        if number % 300 == 0 {
            receiver
                .device
                .receive(|bytes, verified| received.push(Segment::decode(bytes, verified)));
        }
    }
    while received.len() < 12_000 {
        received.extend(receive_segments(&mut receiver.device));
    }
    assert!(
        received
            .iter()
            .map(|segment| segment.header.sequence_number)
            .eq(0..12_000)
    );
}

#[test]
fn holds_what_arrives_during_a_long_transmission() {
    if !namespace::isolate_test() {
        return;
    }
    let mut host = Host::open("127.0.0.1");
    let segment = Segment::new(host.address, host.address, 700);
    (0..5000).for_each(|_| segment.send(&mut host.device, None));
    let mut received_count = 0;
    while received_count < 5000 {
        received_count += receive_segments(&mut host.device).len();
    }
    assert_eq!(host.device.get_counters().receive_drops, 0);
}

#[test]
fn reports_no_capacity_while_the_interface_queue_is_full() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut sender = Host::open(IPV4[0]);
    let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
    sender.resolve_next_hop(&mut receiver);
    namespace::set_rate_limit("eth0", 8_000, 100_000, 24).unwrap();
    let burst = create_burst(&sender, &receiver, 60_000);
    let mut sent_count = 0;
    while sender.device.has_capacity() {
        burst.queue(&mut sender.device, Some(1460));
        sent_count += 1;
        assert!(sent_count < 100, "the device queues without limit");
    }
    assert!(!sender.device.prepare_sleep());
    namespace::set_rate_limit("eth0", 100_000_000, 100_000, 24).unwrap();
    let mut received_count = 0;
    wait_until(|| {
        sender.device.flush();
        received_count += drain_device(&mut receiver.device).len() as u64;
        (sender.device.prepare_sleep() && received_count > 1).then_some(())
    });
    assert_eq!(sender.device.get_counters().send_drops, 0);
}

#[test]
fn short_packets_pass_the_interface_queue() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    namespace::set_rate_limit("eth0", 80_000, 3000, 24).unwrap();
    let mut sender = Host::open(IPV4[0]);
    let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
    sender.resolve_next_hop(&mut receiver);
    // These take 15 s to leave.
    let long = create_burst(&sender, &receiver, 1460);
    (0..100).for_each(|_| long.queue(&mut sender.device, None));
    let short = Segment::new(sender.address, receiver.address, 10)
        .with_header(|header| header.window_size = PRIORITY_WINDOW);
    short.send(&mut sender.device, None);
    let mut received = Vec::new();
    while !received.contains(&short) {
        received.extend(receive_segments(&mut receiver.device));
    }
    assert!(received.iter().filter(|&segment| *segment == long).count() < 50);
}

#[test]
fn spreads_flows_over_engines() {
    if !namespace::isolate_test() {
        return;
    }
    let ports = Ports::reserve("127.0.0.1:0".parse().unwrap(), 1).unwrap();
    let (mut devices, _) = open_devices(&ports, &DeviceChoice::Packet, 4).unwrap();
    let mut sender = Host::open("127.0.0.2");
    for source_port in 1000..1400 {
        Segment::new(
            (sender.address.ip(), source_port).into(),
            ports.get_address(),
            10,
        )
        .send(&mut sender.device, None);
    }
    let mut counts = [0; 4];
    wait_until(|| {
        devices
            .iter_mut()
            .zip(&mut counts)
            .for_each(|(device, count)| *count += drain_device(device).len());
        (counts.iter().sum::<usize>() == 400).then_some(())
    });
    assert!(counts.iter().all(|&count| count > 40), "{counts:?}");
}

#[test]
fn divides_a_subnet_between_generator_devices() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    namespace::add_route(
        "eth0",
        parse_address("10.9.0.0"),
        16,
        Some(parse_address(IPV4[1])),
    )
    .unwrap();
    let mut host = Host::open(IPV4[0]);
    let open = || {
        tframe_io::open_subnet_devices(
            parse_address(IPV4[1]),
            "10.9.0.0/16".parse().unwrap(),
            &DeviceChoice::Auto,
            3,
        )
    };
    let (mut devices, _) = peer.run(open).unwrap().unwrap();
    for index in 0..12 {
        let remote = SocketAddr::from(([10, 9, index, 2 * index + 1], 7000 + u16::from(index)));
        let device = &mut devices[ring::select_queue(host.address.ip(), remote.ip(), 3)];
        let (request, reply) = (
            Segment::new(host.address, remote, 10),
            Segment::new(remote, host.address, 20),
        );
        request.send(&mut host.device, None);
        assert_eq!(receive_segments(device), [request]);
        reply.send(device, None);
        assert_eq!(receive_segments(&mut host.device), [reply]);
    }
}

#[test]
fn needs_a_capability_only_to_open() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut sender = Host::open(IPV4[0]);
    let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
    tframe_io::drop_capabilities().unwrap();
    sender.resolve_next_hop(&mut receiver);
    receiver.check_delivery(&mut sender, 10);
    let _client = std::net::TcpStream::connect(sender.address).unwrap();
    wait_until(|| sender.ports.accept_stream().unwrap());
    let ports = Ports::reserve("127.0.0.1:0".parse().unwrap(), 1).unwrap();
    let error = open_devices(&ports, &DeviceChoice::Auto, 1).err().unwrap();
    assert!(matches!(error, Error::MissingCapability) && error.to_string().contains("setcap"));
}

#[test]
fn arrival_time_excludes_the_time_in_the_ring() {
    if namespace::isolate_test() {
        let peer = create_link(IPV4, 1500);
        let mut sender = Host::open(IPV4[0]);
        let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
        let sent_at = tframe_io::get_time();
        Segment::new(sender.address, receiver.address, 100).send(&mut sender.device, None);
        wait_until(|| (!receiver.device.prepare_sleep()).then_some(()));
        let seen_at = tframe_io::get_time();
        std::thread::sleep(std::time::Duration::from_millis(200));
        let (mut arrived_at, start) = (None, tframe_io::get_time());
        receiver
            .device
            .receive_batches(&mut |batch| arrived_at = batch.next().unwrap().arrived_at);
        // The result is too late by the time between the readings of the two clocks.
        let tolerance_ns = tframe_io::get_time() - start;
        assert!((sent_at..seen_at + tolerance_ns).contains(&arrived_at.unwrap()));
    }
}
