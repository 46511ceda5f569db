//! The XDP device. Without `CAP_BPF` these tests check its error.

use std::net::SocketAddr;

use tframe_io::TunQueue;
use tframe_io::{DeviceChoice, DeviceKind, Error, Ports, open_devices};
use tframe_lab::namespace::{self, Namespace};

use crate::bypass::check_plain_client;
use crate::support::*;

fn check_refusal(address: &str) {
    let ports = Ports::reserve((parse_address(address), 0).into(), 1).unwrap();
    let result = open_devices(&ports, &DeviceChoice::Xdp, 1);
    assert!(matches!(result, Err(Error::XdpUnavailable { .. })));
}

/// Returns whether XDP is permitted, after checking the error if it is not.
fn check_permission() -> bool {
    let is_permitted = Host::open("127.0.0.1").has_bpf();
    if !is_permitted {
        check_refusal("127.0.0.1");
    }
    is_permitted
}

fn open_xdp(address: &str) -> Host {
    Host::open_at((parse_address(address), 7000).into(), &DeviceChoice::Xdp)
}

fn check_traffic(addresses: [&str; 2]) {
    let peer = create_link(addresses, 9000);
    let mut host = open_xdp(addresses[0]);
    assert_eq!(host.info.kind, DeviceKind::Xdp);
    let open_remote = || {
        Host::open_at(
            (parse_address(addresses[1]), 0).into(),
            &DeviceChoice::Packet,
        )
    };
    let mut remote = peer.run(open_remote).unwrap();
    host.resolve_next_hop(&mut remote);
    peer.run(|| remote.resolve_next_hop(&mut host)).unwrap();
    // More packets than frames, with sizes on both sides of the frame size.
    for index in 0..3000 {
        let length = if index % 10 == 0 { index } else { index % 1400 };
        remote.check_delivery(&mut host, length);
        host.check_delivery(&mut remote, length);
    }
    let burst = Segment::new(remote.address, host.address, 60_000)
        .with_header(|header| header.window_size = 0x8401);
    burst.send(&mut remote.device, Some(1400));
    assert_eq!(receive_burst(&mut host.device, &burst), 1);

    // A second endpoint cannot take XDP, and works without it.
    check_refusal(addresses[0]);
    remote.check_delivery(&mut Host::open(addresses[0]), 10);
    drop(host);
    remote.check_delivery(&mut open_xdp(addresses[0]), 10);
}

#[test]
fn carries_ipv4() {
    if namespace::isolate_test() && check_permission() {
        check_traffic(IPV4);
    }
}

#[test]
fn carries_ipv6() {
    if namespace::isolate_test() && check_permission() {
        check_traffic(IPV6);
    }
}

#[test]
fn waits_for_the_program_of_a_predecessor() {
    use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
    if !namespace::isolate_test() || !check_permission() {
        return;
    }
    let _peer = create_link(IPV4, 1500);
    let predecessor = open_xdp(IPV4[0]);
    let is_xdp_link = |descriptor: &i32| {
        std::fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}"))
            .is_ok_and(|text| text.contains("link_type:\txdp"))
    };
    let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
    let descriptor = (0..1024).find(is_xdp_link).unwrap();
    let link = pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty()).unwrap();
    drop(predecessor);
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(300));
        drop(link);
    });
    assert_eq!(open_xdp(IPV4[0]).info.kind, DeviceKind::Xdp);
}

#[test]
fn passes_kernel_connections() {
    if namespace::isolate_test() && check_permission() {
        check_plain_client(IPV4, &DeviceChoice::Xdp);
    }
}

#[test]
fn takes_only_slot_0_and_checks_its_checksum() {
    if !namespace::isolate_test() || !check_permission() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let own_address = [2, 0, 0, 0, 0, 1];
    namespace::set_hardware_address("eth0", own_address).unwrap();
    let mut host = open_xdp(IPV4[0]);
    let wire = peer
        .run(|| TunQueue::open_packet_socket("eth0"))
        .unwrap()
        .unwrap();
    let slot_0 = Segment::new((parse_address(IPV4[1]), 9).into(), host.address, 101);
    host.device
        .steer_flow(slot_0.source, host.address.port(), Some(0));
    let tagged = slot_0
        .clone()
        .with_header(|header| header.window_size = 0x8400);
    let mut corrupted = slot_0.encode();
    corrupted[90] ^= 1;
    for packet in [corrupted, slot_0.encode(), tagged.encode()] {
        wire.send(
            &[&own_address[..], &[2; 6], &[8, 0], &packet].concat(),
            None,
            false,
        )
        .unwrap();
    }
    // Only the XDP path verifies a checksum that the kernel has not.
    let mut received = Vec::new();
    wait_until(|| {
        host.device
            .receive(|bytes, verified| received.push((Segment::decode(bytes, false), verified)));
        (received.len() >= 2).then_some(())
    });
    assert_eq!(received, [(slot_0, true), (tagged, false)]);
    assert_eq!(host.device.get_counters().receive_drops, 1);
}

#[test]
fn serves_every_queue_with_any_engine_count() {
    if !namespace::isolate_test() || !check_permission() {
        return;
    }
    let peer = Namespace::create().unwrap();
    namespace::create_veth("eth0", "eth0", &peer, 3).unwrap();
    configure_interface("eth0", IPV4[0], 1500);
    peer.run(|| configure_interface("eth0", IPV4[1], 1500))
        .unwrap();
    let mut remote = peer.run(|| Host::open(IPV4[1])).unwrap();
    for engine_count in [1, 2, 4] {
        let ports = Ports::reserve((parse_address(IPV4[0]), 0).into(), 1).unwrap();
        let (mut devices, _) = open_devices(&ports, &DeviceChoice::Xdp, engine_count).unwrap();
        for index in 0..40 {
            let source = SocketAddr::new(remote.address.ip(), 1000 + index as u16);
            let request = Segment::new(source, ports.get_address(), 10);
            request.send(&mut remote.device, None);
            let received = wait_until(|| {
                devices
                    .iter_mut()
                    .find_map(|device| drain_device(device).pop())
            });
            assert_eq!(received, request);
            let reply = Segment::new(ports.get_address(), remote.address, index);
            reply.send(&mut devices[index % engine_count], None);
            assert_eq!(receive_segments(&mut remote.device), [reply]);
        }
    }
}
