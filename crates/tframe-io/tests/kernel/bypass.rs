//! The tcx and steering programs. Without `CAP_BPF` these tests check the behaviour without them.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use tframe_io::{DeviceChoice, Ports, open_devices};
use tframe_lab::namespace;

use crate::support::*;

#[test]
fn framed_packets_skip_the_ip_layer() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut receiver = Host::open(IPV4[0]);
    let mut sender = peer.run(|| Host::open(IPV4[1])).unwrap();
    // Half of the segments have the timestamps of a framed packet, and the others are of a known flow.
    for length in 0..10 {
        let segment =
            Segment::new(sender.address, receiver.address, length).with_header(|header| {
                header
                    .set_options_raw(&[8, 10, 0, 0, 0, 1, 0, 0, 0, 1, 1, 1])
                    .unwrap()
            });
        segment.send(&mut sender.device, None);
        assert_eq!(receive_segments(&mut receiver.device), [segment]);
    }
    (receiver.device).steer_flow(sender.address, receiver.address.port(), Some(0));
    for length in 0..10 {
        sender.check_delivery(&mut receiver, length);
    }
    let expected_count = if receiver.has_bpf() { 0 } else { 20 };
    wait_until(|| (read_kernel_counter("Ip:", "InReceives") == expected_count).then_some(()));

    // The program is gone with the device.
    let Host {
        address, device, ..
    } = receiver;
    drop(device);
    Segment::new(sender.address, address, 1).send(&mut sender.device, None);
    wait_until(|| (read_kernel_counter("Ip:", "InReceives") == expected_count + 1).then_some(()));
}

#[test]
fn port_that_is_added_without_capabilities_receives_framed_packets_until_it_is_closed() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut receiver = Host::open(IPV4[0]);
    let mut sender = peer.run(|| Host::open(IPV4[1])).unwrap();
    tframe_io::drop_capabilities().unwrap();
    let port = receiver.ports.open_dial_port().unwrap();
    receiver.device.set_port_open(port, true).unwrap();
    let destination = SocketAddr::new(receiver.address.ip(), port);
    let segment = Segment::new(sender.address, destination, 10);
    // The first copy is of an unknown flow, and so reaches the port's listener.
    for _ in 0..2 {
        segment.send(&mut sender.device, None);
        assert_eq!(
            receive_segments(&mut receiver.device),
            std::slice::from_ref(&segment)
        );
        (receiver.device).steer_flow(sender.address, port, Some(0));
    }
    let expected_count = if receiver.has_bpf() { 1 } else { 2 };
    wait_until(|| {
        (read_kernel_counter("TcpExt:", "TCPMinTTLDrop") == expected_count).then_some(())
    });
    assert_eq!(read_kernel_counter("Tcp:", "OutRsts"), 0);

    receiver.device.set_port_open(port, false).unwrap();
    receiver.ports.close_dial_port(port);
    segment.send(&mut sender.device, None);
    wait_until(|| (read_kernel_counter("Tcp:", "OutRsts") == 1).then_some(()));
    assert_eq!(receiver.device.receive(|_, _| {}), 0);
}

/// The host may forward such a segment to a container.
#[test]
fn segments_of_unknown_flows_without_framed_timestamps_reach_the_ip_layer() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV6, 1500);
    let mut receiver = Host::open(IPV6[0]);
    let mut sender = peer.run(|| Host::open(IPV6[1])).unwrap();
    let [known, unknown] = [1, 2].map(|port| SocketAddr::new(sender.address.ip(), port));
    (receiver.device).steer_flow(known, receiver.address.port(), Some(0));
    for source in [known, unknown] {
        let segment = Segment::new(source, receiver.address, 10);
        segment.send(&mut sender.device, None);
        assert_eq!(receive_segments(&mut receiver.device), [segment]);
    }
    let expected_count = if receiver.has_bpf() { 1 } else { 2 };
    wait_until(|| (read_kernel_counter("Tcp:", "InSegs") == expected_count).then_some(()));
}

/// A client without timestamps and window scaling advertises a window that looks like a tag.
pub fn check_plain_client(addresses: [&str; 2], choice: &DeviceChoice) {
    let peer = create_link(addresses, 1500);
    for (name, value) in [
        ("tcp_timestamps", "0"),
        ("tcp_window_scaling", "0"),
        ("tcp_syncookies", "2"),
    ] {
        std::fs::write(format!("/proc/sys/net/ipv4/{name}"), value).unwrap();
    }
    let server = Host::open_at((parse_address(addresses[0]), 7000).into(), choice);
    let mut client = peer
        .run(|| TcpStream::connect_timeout(&server.address, TIMEOUT))
        .unwrap()
        .unwrap();
    let (mut accepted, _) = wait_until(|| server.ports.accept_stream().unwrap());
    client.write_all(b"request").unwrap();
    assert_eq!(wait_until(|| accepted.read(&mut [0; 10]).ok()), 7);
}

#[test]
fn kernel_connections_pass_over_ipv4() {
    if namespace::isolate_test() {
        check_plain_client(IPV4, &DeviceChoice::Auto);
    }
}

#[test]
fn kernel_connections_pass_over_ipv6() {
    if namespace::isolate_test() {
        check_plain_client(IPV6, &DeviceChoice::Auto);
    }
}

#[test]
fn steered_flows_reach_their_engine() {
    if !namespace::isolate_test() {
        return;
    }
    for address in ["127.0.0.1", "::1"] {
        let mut sender = Host::open(address);
        let ports = Ports::reserve((sender.address.ip(), 0).into(), 1).unwrap();
        let (mut devices, _) = open_devices(&ports, &DeviceChoice::Packet, 3).unwrap();
        let (remote, local): (SocketAddr, _) = (sender.address, ports.get_address());
        let engines = [None, Some(0), Some(2), Some(1), None].map(|engine| {
            devices[0].steer_flow(remote, local.port(), engine);
            Segment::new(remote, local, 10).send(&mut sender.device, None);
            wait_until(|| {
                devices
                    .iter_mut()
                    .position(|device| !drain_device(device).is_empty())
            })
        });
        let hashed = engines[0];
        assert_eq!(
            engines,
            if sender.has_bpf() {
                [hashed, 0, 2, 1, hashed]
            } else {
                [hashed; 5]
            }
        );
    }
}
