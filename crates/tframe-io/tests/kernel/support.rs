//! Topologies, and packets built by an independent library.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use etherparse::{NetSlice, PacketBuilder, SlicedPacket, TcpHeader, TransportSlice};
use rustix::event::{PollFd, PollFlags, poll};
use tframe_io::{Device, DeviceChoice, DeviceInfo, Ports, open_devices};
use tframe_lab::namespace::{self, Namespace};
use tframe_proto::{Class, Packet, PacketPayload};

pub const TIMEOUT: Duration = Duration::from_secs(20);
/// A segment with this window field is sent in the short class.
pub const PRIORITY_WINDOW: u16 = 0x8046;
pub const IPV4: [&str; 2] = ["10.0.0.1", "10.0.0.2"];
pub const IPV6: [&str; 2] = ["fd00::1", "fd00::2"];

pub fn parse_address(address: &str) -> IpAddr {
    address.parse().unwrap()
}

pub fn wait_until<T>(mut condition: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = condition() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "the condition did not hold within {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub fn configure_interface(name: &str, address: &str, mtu: u32) {
    namespace::set_link_up(name, mtu).unwrap();
    let address = parse_address(address);
    namespace::add_address(name, address, if address.is_ipv4() { 24 } else { 64 }).unwrap();
}

/// Joins this namespace to a new one. The interface is `eth0` in both.
pub fn create_link(addresses: [&str; 2], mtu: u32) -> Namespace {
    let peer = Namespace::create().unwrap();
    namespace::create_veth("eth0", "eth0", &peer, 1).unwrap();
    configure_interface("eth0", addresses[0], mtu);
    peer.run(|| configure_interface("eth0", addresses[1], mtu))
        .unwrap();
    peer
}

/// Returns a counter of `/proc/net/snmp`, such as `Tcp:` `OutRsts`, in the thread's namespace.
pub fn read_kernel_counter(group: &str, name: &str) -> u64 {
    let text = ["snmp", "netstat"]
        .map(|file| std::fs::read_to_string(format!("/proc/thread-self/net/{file}")).unwrap())
        .concat();
    let lines: Vec<_> = text
        .lines()
        .filter(|line| line.starts_with(group))
        .collect();
    let mut fields = lines[0].split(' ').zip(lines[1].split(' '));
    fields
        .find(|&(field, _)| field == name)
        .unwrap()
        .1
        .parse()
        .unwrap()
}

pub fn generate_payload(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

/// A TCP packet to send, or one that was received.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub header: TcpHeader,
    pub payload: Vec<u8>,
}

impl Segment {
    /// Returns a slot-0 segment.
    pub fn new(source: SocketAddr, destination: SocketAddr, payload_length: usize) -> Self {
        let mut header = TcpHeader::new(source.port(), destination.port(), u32::MAX - 3000, 0x8000);
        (header.ack, header.psh) = (true, true);
        Self {
            source,
            destination,
            header,
            payload: generate_payload(payload_length),
        }
    }

    pub fn with_header(mut self, change: impl FnOnce(&mut TcpHeader)) -> Self {
        change(&mut self.header);
        self
    }

    /// Returns the IP packet with a complete checksum.
    pub fn encode(&self) -> Vec<u8> {
        let builder = match (self.source.ip(), self.destination.ip()) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => {
                PacketBuilder::ipv4(source.octets(), destination.octets(), 64)
            }
            (IpAddr::V6(source), IpAddr::V6(destination)) => {
                PacketBuilder::ipv6(source.octets(), destination.octets(), 64)
            }
            _ => panic!("the addresses are of different families"),
        };
        let mut bytes = Vec::new();
        builder
            .tcp_header(self.header.clone())
            .write(&mut bytes, &self.payload)
            .unwrap();
        bytes
    }

    /// Parses an IP packet. Unless `checksum_verified` is set, its checksum must be right.
    pub fn decode(bytes: &[u8], checksum_verified: bool) -> Self {
        let packet = SlicedPacket::from_ip(bytes).unwrap();
        let (source, destination): (IpAddr, IpAddr) = match packet.net.unwrap() {
            NetSlice::Ipv4(ip) => (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
            ),
            NetSlice::Ipv6(ip) => (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
            ),
            other => panic!("expected IP, got {other:?}"),
        };
        let Some(TransportSlice::Tcp(tcp)) = packet.transport else {
            panic!("expected TCP")
        };
        let segment = Self {
            source: (source, tcp.source_port()).into(),
            destination: (destination, tcp.destination_port()).into(),
            header: TcpHeader {
                checksum: 0,
                ..tcp.to_header()
            },
            payload: tcp.payload().to_vec(),
        };
        if !checksum_verified {
            let tcp_offset = bytes.len() - tcp.slice().len();
            assert_eq!(
                segment.encode()[tcp_offset..],
                bytes[tcp_offset..],
                "wrong TCP checksum"
            );
        }
        segment
    }

    /// Queues the segment as an engine would.
    pub fn queue(&self, device: &mut Box<dyn Device>, segment_size: Option<u16>) {
        let mut headers = self.encode();
        let (addresses, tcp_offset) = if self.source.is_ipv4() {
            (12..20, 20)
        } else {
            (8..40, 40)
        };
        let class = if self.header.window_size == PRIORITY_WINDOW {
            Class::Short
        } else {
            Class::Long
        };
        let mut sum = internet_checksum::Checksum::new();
        sum.add_bytes(&headers[addresses]);
        sum.add_bytes(&[0, 6]);
        sum.add_bytes(&((headers.len() - tcp_offset) as u16).to_be_bytes());
        headers[tcp_offset + 16..][..2].copy_from_slice(&sum.checksum().map(|byte| !byte));
        headers.truncate(headers.len() - self.payload.len());
        let payload = match self.header.window_size & 0xfc00 {
            0x8400.. => PacketPayload::Tagged(self.payload.clone().into()),
            _ => PacketPayload::Records(&self.payload),
        };
        device.send_packet(Packet {
            destination: self.destination.ip(),
            class,
            headers: &headers,
            payload,
            segment_size,
        });
    }

    pub fn send(&self, device: &mut Box<dyn Device>, segment_size: Option<u16>) {
        self.queue(device, segment_size);
        device.flush();
    }
}

/// Returns the packets that have arrived.
pub fn drain_device(device: &mut Box<dyn Device>) -> Vec<Segment> {
    let mut segments = Vec::new();
    while device.receive(|bytes, verified| segments.push(Segment::decode(bytes, verified))) != 0 {}
    segments
}

/// Sleeps on the device's descriptors until packets arrive, and returns them.
pub fn receive_segments(device: &mut Box<dyn Device>) -> Vec<Segment> {
    loop {
        let segments = drain_device(device);
        if !segments.is_empty() {
            return segments;
        }
        if device.prepare_sleep() {
            let descriptors = device.list_descriptors();
            let mut watches: Vec<_> = descriptors
                .iter()
                .map(|descriptor| PollFd::new(descriptor, PollFlags::IN))
                .collect();
            assert_ne!(
                poll(&mut watches, Some(&TIMEOUT.try_into().unwrap())).unwrap(),
                0,
                "no packet arrived"
            );
        }
    }
}

/// Receives the pieces of `expected`, checks them, and returns their number.
pub fn receive_burst(device: &mut Box<dyn Device>, expected: &Segment) -> usize {
    let mut segments = Vec::new();
    while segments
        .iter()
        .map(|segment: &Segment| segment.payload.len())
        .sum::<usize>()
        < expected.payload.len()
    {
        segments.extend(receive_segments(device));
    }
    let get_offset = |segment: &Segment| {
        segment
            .header
            .sequence_number
            .wrapping_sub(expected.header.sequence_number) as usize
    };
    segments.sort_by_key(get_offset);
    let mut payload = Vec::new();
    for segment in &segments {
        assert_eq!(
            (segment.source, segment.destination),
            (expected.source, expected.destination)
        );
        assert_eq!(
            (get_offset(segment), segment.header.window_size),
            (payload.len(), expected.header.window_size)
        );
        payload.extend_from_slice(&segment.payload);
    }
    assert!(payload == expected.payload, "the payload differs");
    segments.len()
}

/// An endpoint's ports and one device.
pub struct Host {
    pub address: SocketAddr,
    pub ports: Ports,
    pub device: Box<dyn Device>,
    pub info: DeviceInfo,
}

impl Host {
    pub fn open(address: &str) -> Self {
        Self::open_at((parse_address(address), 0).into(), &DeviceChoice::Auto)
    }

    pub fn open_at(address: SocketAddr, choice: &DeviceChoice) -> Self {
        let ports = Ports::reserve(address, 2).unwrap();
        let (mut devices, info) = open_devices(&ports, choice, 1).unwrap();
        Self {
            address: ports.get_address(),
            ports,
            device: devices.remove(0),
            info,
        }
    }

    /// Returns whether the kernel loaded the device's eBPF programs. It must, given the privilege,
    /// which a user namespace does not give.
    pub fn has_bpf(&self) -> bool {
        let description = &self.info.description;
        assert!(!description.contains("os error"), "{description}");
        !description.contains("needs CAP_BPF")
    }

    /// Checks that one segment reaches `receiver` unchanged.
    pub fn check_delivery(&mut self, receiver: &mut Host, payload_length: usize) {
        let segment = Segment::new(self.address, receiver.address, payload_length);
        segment.send(&mut self.device, None);
        assert_eq!(receive_segments(&mut receiver.device), [segment]);
    }

    /// Sends to `receiver` until a segment bypasses the kernel's IP layer. The thread must be
    /// in the namespace of `self`.
    pub fn resolve_next_hop(&mut self, receiver: &mut Host) {
        let mut sequence_number = 0;
        wait_until(|| {
            sequence_number += 1;
            let segment = Segment::new(self.address, receiver.address, 1)
                .with_header(|header| header.sequence_number = sequence_number);
            let before = count_ip_output();
            segment.send(&mut self.device, None);
            (drain_device(&mut receiver.device).contains(&segment) && count_ip_output() == before)
                .then_some(())
        });
    }
}

/// Returns the number of bytes that have passed the IP output path of the thread's namespace.
fn count_ip_output() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/net/snmp6").unwrap();
    let line = text
        .lines()
        .find_map(|line| line.strip_prefix("Ip6OutOctets"))
        .unwrap();
    line.trim().parse::<u64>().unwrap() + read_kernel_counter("IpExt:", "OutOctets")
}
