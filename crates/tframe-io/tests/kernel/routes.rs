//! Routes and neighbours that change while a device is open.

use tframe_io::{DeviceChoice, Ports, open_devices};
use tframe_lab::namespace::{self, Namespace};

use crate::support::*;

#[test]
fn follows_a_change_of_hardware_addresses() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut sender = Host::open(IPV4[0]);
    let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
    sender.resolve_next_hop(&mut receiver);
    // The change empties the peer's neighbour table, and its next ARP request tells the sender.
    peer.run(|| namespace::set_hardware_address("eth0", [2, 0, 0, 0, 0, 7]))
        .unwrap()
        .unwrap();
    receiver.check_delivery(&mut sender, 10);
    sender.resolve_next_hop(&mut receiver);
}

#[test]
fn follows_a_change_of_route() {
    if !namespace::isolate_test() {
        return;
    }
    let service = "10.5.0.1";
    let first = create_link(IPV4, 1500);
    let second = Namespace::create().unwrap();
    namespace::create_veth("eth1", "eth0", &second, 1).unwrap();
    configure_interface("eth1", "10.0.1.1", 1500);
    second
        .run(|| configure_interface("eth0", "10.0.1.2", 1500))
        .unwrap();
    // The service address is on the loopback interface of both peers.
    let open_service = || {
        namespace::add_address("lo", parse_address(service), 32).unwrap();
        Host::open_at((parse_address(service), 7000).into(), &Default::default())
    };
    let mut receivers = [&first, &second].map(|namespace| namespace.run(open_service).unwrap());
    assert_eq!(receivers[0].info.mtu, 1500);
    let mut sender = Host::open(IPV4[0]);

    Segment::new(sender.address, receivers[0].address, 1).send(&mut sender.device, None);
    assert_eq!(sender.device.get_counters().send_drops, 1);
    for (index, interface, gateway) in [
        (0, "eth0", IPV4[1]),
        (1, "eth1", "10.0.1.2"),
        (0, "eth0", IPV4[1]),
    ] {
        namespace::add_route(
            interface,
            parse_address(service),
            32,
            Some(parse_address(gateway)),
        )
        .unwrap();
        sender.resolve_next_hop(&mut receivers[index]);
    }
}

#[test]
fn first_packet_of_an_idle_device_takes_the_current_route() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
    let ports = Ports::reserve((parse_address(IPV4[0]), 0).into(), 2).unwrap();
    let (mut devices, info) = open_devices(&ports, &DeviceChoice::Packet, 2).unwrap();
    let mut sender = Host {
        address: ports.get_address(),
        ports,
        device: devices.remove(0),
        info,
    };
    sender.resolve_next_hop(&mut receiver);
    let mut idle_device = std::mem::replace(&mut sender.device, devices.remove(0));
    sender.resolve_next_hop(&mut receiver);

    // The gateway is absent, so the resolver has published the route once a packet enters the IP layer.
    let gateway = Some(parse_address("10.0.0.9"));
    namespace::add_route("eth0", receiver.address.ip(), 32, gateway).unwrap();
    let segment = Segment::new(sender.address, receiver.address, 1);
    let passes_ip_layer = |device: &mut _| {
        let count = read_kernel_counter("IpExt:", "OutOctets");
        segment.send(device, None);
        read_kernel_counter("IpExt:", "OutOctets") > count
    };
    wait_until(|| passes_ip_layer(&mut sender.device).then_some(()));
    assert!(passes_ip_layer(&mut idle_device));
}

#[test]
fn serves_live_peers_beside_dead_ones() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut sender = Host::open(IPV4[0]);
    let mut receiver = peer.run(|| Host::open(IPV4[1])).unwrap();
    sender.resolve_next_hop(&mut receiver);
    for index in 0..5000 {
        let dead_peer = ([10, 0, 0, 10 + (index % 200) as u8], 7000).into();
        Segment::new(sender.address, dead_peer, 1400).send(&mut sender.device, None);
    }
    sender.check_delivery(&mut receiver, 10);
    // A new destination must get through although the unanswered packets are still queued.
    peer.run(|| namespace::add_address("eth0", parse_address("10.0.0.3"), 24))
        .unwrap()
        .unwrap();
    let mut newcomer = peer.run(|| Host::open("10.0.0.3")).unwrap();
    sender.check_delivery(&mut newcomer, 10);
}
