//! Classic BPF socket filters that divide a port's packets between the kernel and the engines.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGT,
    BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX, BPF_LEN, BPF_MISC, BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X,
};
use socket2::SockFilter;
use tframe_proto::wire::OFFER_PREFIX;

use crate::headers::{self, ETHERNET_HEADER_BYTES, tcp};
use crate::interface::Interface;
use crate::netlink::{MESSAGE_TYPE_OFFSET, ROUTE_TOS_OFFSET};

/// Keeps jumps below 256 instructions.
const MAX_LISTED_INTERFACES: usize = 96;

/// The interfaces on which packets are accepted. Both lists are safe to truncate.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum InterfaceFilter {
    /// Peers behind further interfaces use kernel TCP.
    Allow(Vec<u32>),
    /// The packets of further interfaces reach the engine twice, which discards the copies.
    Deny(Vec<u32>),
}

/// The incoming TCP packets that belong to a group of devices.
#[derive(Clone)]
pub(crate) struct Selector {
    /// Destination addresses.
    pub(crate) subnet: IpNet,
    /// Destination ports, for the packet sockets. Empty selects all.
    pub(crate) ports: Vec<u16>,
    /// Where the packets are expected. They are accepted on other interfaces too.
    pub(crate) interfaces: Vec<Interface>,
    pub(crate) interface_filter: InterfaceFilter,
}

impl Selector {
    /// Returns the offset in the IP header, the mask and the value of each word of the subnet.
    pub(crate) fn list_address_words(&self) -> impl Iterator<Item = (usize, u32, u32)> {
        let offsets = (headers::IpLayout::for_address(self.subnet.addr()).destination..).step_by(4);
        let [masks, values] =
            [self.subnet.netmask(), self.subnet.network()].map(headers::list_address_words);
        offsets
            .zip(masks)
            .zip(values)
            .map(|((offset, mask), value)| (offset, mask, value))
    }
}

/// Where a conditional jump goes.
#[derive(Clone, Copy)]
enum Target {
    Skip(usize),
    Accept,
    Reject,
}
use Target::{Accept, Reject, Skip};
const NEXT: Target = Skip(0);

/// A program under construction. It accepts the packets that reach its end.
#[derive(Default)]
struct Program(Vec<(u32, u32, [Target; 2])>);

impl Program {
    fn emit(&mut self, code: u32, operand: u32) -> &mut Self {
        self.0.push((code, operand, [NEXT; 2]));
        self
    }

    fn load(&mut self, size: u32, offset: usize) -> &mut Self {
        self.emit(BPF_LD | size | BPF_ABS, offset as u32)
    }

    fn load_metadata(&mut self, field: libc::c_int) -> &mut Self {
        self.emit(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + field) as u32)
    }

    fn jump(
        &mut self,
        test: u32,
        operand: impl Into<u32>,
        if_true: Target,
        if_false: Target,
    ) -> &mut Self {
        self.0
            .push((BPF_JMP | test, operand.into(), [if_true, if_false]));
        self
    }

    fn require_equal(&mut self, operand: impl Into<u32>) -> &mut Self {
        self.jump(BPF_JEQ, operand, NEXT, Reject)
    }

    /// Rejects all values other than `operands`, unless that is empty.
    fn require_any(&mut self, operands: impl ExactSizeIterator<Item = u32>) {
        for (remaining, operand) in (0..operands.len()).rev().zip(operands) {
            let if_false = if remaining == 0 { Reject } else { NEXT };
            self.jump(BPF_JEQ, operand, Skip(remaining), if_false);
        }
    }

    /// Tests whether the TCP header at `offset` has Linux's layout of the timestamp option.
    fn jump_on_kernel_timestamps(
        &mut self,
        offset: usize,
        if_true: Target,
        if_false: Target,
    ) -> &mut Self {
        let if_short = match if_false {
            Skip(count) => Skip(count + 2),
            target => target,
        };
        self.load(BPF_B, offset + tcp::DATA_OFFSET)
            .jump(BPF_JGT, 0x7f_u8, NEXT, if_short)
            .load(BPF_W, offset + tcp::OPTIONS)
            .jump(BPF_JEQ, tcp::TIMESTAMP_PREFIX, if_true, if_false)
    }

    /// Loads the length of the TCP header at `offset`.
    fn load_header_length(&mut self, offset: usize) -> &mut Self {
        self.load(BPF_B, offset + tcp::DATA_OFFSET)
            .emit(BPF_ALU | BPF_AND, 0xf0)
            .emit(BPF_ALU | BPF_RSH, 2)
    }

    fn assemble(&self) -> Vec<SockFilter> {
        let instructions = self
            .0
            .iter()
            .enumerate()
            .map(|(index, &(code, operand, targets))| {
                let [if_true, if_false] = targets.map(|target| {
                    let distance = match target {
                        Skip(count) => count,
                        Accept => self.0.len() - index - 1,
                        Reject => self.0.len() - index,
                    };
                    u8::try_from(distance)
                        .expect("the port limit keeps jumps below 256 instructions")
                });
                SockFilter::new(code as u16, if_true, if_false, operand)
            });
        instructions
            .chain([build_return(u32::MAX), build_return(0)])
            .collect()
    }
}

fn build_return(length: u32) -> SockFilter {
    SockFilter::new(BPF_RET as u16, 0, 0, length)
}

/// Returns the filter of a dial port's listener, which drops everything.
pub(crate) fn build_dial_filter() -> Vec<SockFilter> {
    vec![build_return(0)]
}

/// Returns the filter of an rtnetlink socket that ignores each route whose type and table are not local.
pub(crate) fn build_local_change_filter() -> Vec<SockFilter> {
    // The offsets of `rtm_table` and `rtm_type`. A filter loads the message type as big-endian.
    const TABLE_OFFSET: usize = 20;
    const ROUTE_TYPE_OFFSET: usize = 23;
    Program::default()
        .load(BPF_H, MESSAGE_TYPE_OFFSET)
        .jump(BPF_JEQ, libc::RTM_NEWROUTE.to_be(), Skip(1), NEXT)
        .jump(BPF_JEQ, libc::RTM_DELROUTE.to_be(), NEXT, Accept)
        .load(BPF_B, TABLE_OFFSET)
        .jump(BPF_JEQ, libc::RT_TABLE_LOCAL, Accept, NEXT)
        .load(BPF_B, ROUTE_TYPE_OFFSET)
        .require_equal(libc::RTN_LOCAL)
        .assemble()
}

/// Returns the filter of an rtnetlink socket that ignores each route without a `tos`.
pub(crate) fn build_tos_route_filter() -> Vec<SockFilter> {
    Program::default()
        .load(BPF_B, ROUTE_TOS_OFFSET)
        .jump(BPF_JEQ, 0_u8, Reject, Accept)
        .assemble()
}

/// Returns the filter of the endpoint's listener. It passes what a kernel handshake needs and no
/// framed packet other than RST, so the kernel never answers a framed flow or a claim probe.
pub(crate) fn build_listener_filter() -> Vec<SockFilter> {
    Program::default()
        .load(BPF_B, tcp::FLAGS)
        // The FIN that ends an entry of the connection tracker has URG.
        .jump(BPF_JSET, tcp::URG, Reject, NEXT)
        .jump(BPF_JSET, tcp::SYN, NEXT, Skip(4))
        // A claim probe is a SYN whose 32-byte header has the timestamps of a framed packet.
        .load(BPF_B, tcp::DATA_OFFSET)
        .jump(BPF_JEQ, 0x80_u8, NEXT, Accept)
        .load(BPF_H, tcp::OPTIONS)
        .jump(
            BPF_JEQ,
            u16::from_be_bytes(tcp::FRAMED_TIMESTAMP_PREFIX),
            Reject,
            Accept,
        )
        .jump_on_kernel_timestamps(0, Accept, NEXT)
        .load(BPF_B, tcp::FLAGS)
        .jump(BPF_JSET, tcp::PSH, Reject, NEXT)
        // The header length equals the segment length if there is no payload.
        .load_header_length(0)
        .emit(BPF_LDX | BPF_W | BPF_LEN, 0)
        .jump(BPF_JEQ | BPF_X, 0_u8, Accept, Reject)
        .assemble()
}

/// Returns the filter of a raw TCP socket that passes the claim probes for `address`.
pub(crate) fn build_probe_filter(address: SocketAddr) -> Vec<SockFilter> {
    // Only on an IPv4 socket does the packet start with the IP header.
    let offset = if address.is_ipv4() {
        headers::IPV4.header_bytes
    } else {
        0
    };
    Program::default()
        .load(BPF_H, offset + tcp::DESTINATION_PORT)
        .require_equal(address.port())
        .load(BPF_H, offset + tcp::DATA_OFFSET)
        .require_equal(u16::from_be_bytes([0x80, tcp::SYN]))
        .load(BPF_H, offset + tcp::OPTIONS)
        .require_equal(u16::from_be_bytes(tcp::FRAMED_TIMESTAMP_PREFIX))
        .assemble()
}

/// Returns the filter of a datagram packet socket that passes outgoing SYNs to port 0 or with `mss`, and
/// outgoing RSTs with sequence number 0 and no ACK.
pub(crate) fn build_sequence_filter(address: IpAddr, mss: u16) -> Vec<SockFilter> {
    let layout = headers::IpLayout::for_address(address);
    Program::default()
        .load_metadata(libc::SKF_AD_PKTTYPE)
        .require_equal(libc::PACKET_OUTGOING)
        .load_metadata(libc::SKF_AD_PROTOCOL)
        .require_equal(layout.ethertype)
        .load(BPF_B, layout.protocol)
        .require_equal(headers::PROTOCOL_TCP)
        .load(BPF_B, layout.header_bytes + tcp::FLAGS)
        .jump(BPF_JEQ, tcp::RST, NEXT, Skip(2))
        .load(BPF_W, layout.header_bytes + tcp::SEQUENCE)
        .jump(BPF_JEQ, 0_u8, Accept, Reject)
        .jump(BPF_JSET, tcp::SYN, NEXT, Reject)
        .load(BPF_H, layout.header_bytes + tcp::DESTINATION_PORT)
        .jump(BPF_JEQ, 0_u8, Accept, NEXT)
        // Linux puts this option first.
        .load(BPF_W, layout.header_bytes + tcp::OPTIONS)
        .require_equal(u32::from(tcp::MSS_PREFIX) << 16 | u32::from(mss))
        .assemble()
}

/// Returns the fanout program that computes the sum of [`crate::ring::select_queue`].
pub(crate) fn build_address_sum(address: IpAddr) -> Vec<SockFilter> {
    let layout = headers::IpLayout::for_address(address);
    Program::default()
        .load(BPF_W, layout.destination - 4)
        .emit(BPF_MISC | BPF_TAX, 0)
        .load(BPF_W, layout.header_bytes - 4)
        .emit(BPF_ALU | BPF_ADD | BPF_X, 0)
        .emit(BPF_RET | BPF_A, 0)
        .assemble()
}

/// Returns the filter of a packet socket. Of the packets with Linux's timestamps, which are kernel
/// TCP, it passes only those that start with an offer.
pub(crate) fn build_device_filter(selector: &Selector) -> Vec<SockFilter> {
    // Loads at fixed offsets are compiled inline, so Ethernet has its own copy of the tests.
    let ethernet_tests = build_packet_tests(ETHERNET_HEADER_BYTES, selector);
    let other_tests = build_packet_tests(libc::SKF_NET_OFF as u32 as usize, selector);
    let dispatch = Program::default()
        .load_metadata(libc::SKF_AD_HATYPE)
        .jump(BPF_JEQ, libc::ARPHRD_ETHER, Skip(1), NEXT)
        .jump(BPF_JEQ, libc::ARPHRD_LOOPBACK, NEXT, Skip(1))
        // Both jumps skip the two return instructions of the dispatch.
        .emit(BPF_JMP | BPF_JA, 3)
        .emit(BPF_JMP | BPF_JA, 2 + ethernet_tests.len() as u32)
        .assemble();
    dispatch
        .into_iter()
        .chain(ethernet_tests)
        .chain(other_tests)
        .collect()
}

fn build_packet_tests(ip_offset: usize, selector: &Selector) -> Vec<SockFilter> {
    let (address, ports) = (selector.subnet.addr(), &selector.ports);
    let layout = headers::IpLayout::for_address(address);
    let tcp_offset = ip_offset + layout.header_bytes;
    let mut program = Program::default();
    // The port comes first, because it rejects most of the other traffic.
    program.load(BPF_H, tcp_offset + tcp::DESTINATION_PORT);
    program.require_any(ports.iter().map(|&port| port.into()));
    program
        .load_metadata(libc::SKF_AD_PROTOCOL)
        .require_equal(layout.ethertype);
    program
        .load(BPF_B, ip_offset + layout.protocol)
        .require_equal(headers::PROTOCOL_TCP);
    for (offset, mask, value) in selector.list_address_words() {
        program
            .load(BPF_W, ip_offset + offset)
            .emit(BPF_ALU | BPF_AND, mask)
            .require_equal(value);
    }
    if address.is_ipv4() {
        program
            .load(BPF_B, ip_offset)
            .require_equal(headers::IPV4_WITHOUT_OPTIONS);
        program.load(BPF_H, ip_offset + headers::IPV4_FRAGMENT);
        program.jump(BPF_JSET, headers::IPV4_FRAGMENT_MASK, Reject, NEXT);
    }
    program.load_metadata(libc::SKF_AD_IFINDEX);
    match &selector.interface_filter {
        InterfaceFilter::Allow(indices) if indices.is_empty() => return vec![build_return(0)],
        InterfaceFilter::Allow(indices) => {
            program.require_any(indices.iter().copied().take(MAX_LISTED_INTERFACES));
        }
        InterfaceFilter::Deny(indices) => {
            for &index in indices.iter().take(MAX_LISTED_INTERFACES) {
                program.jump(BPF_JEQ, index, Reject, NEXT);
            }
        }
    }
    program
        .load_metadata(libc::SKF_AD_PKTTYPE)
        .require_equal(libc::PACKET_HOST)
        // A packet with a VLAN ID belongs to the VLAN's interface, where it appears untagged.
        .load_metadata(libc::SKF_AD_VLAN_TAG_PRESENT)
        .jump(BPF_JEQ, 0_u8, Skip(2), NEXT)
        .load_metadata(libc::SKF_AD_VLAN_TAG)
        .jump(BPF_JSET, headers::VLAN_ID_MASK, Reject, NEXT)
        .jump_on_kernel_timestamps(tcp_offset, NEXT, Accept)
        .load_header_length(tcp_offset)
        .emit(BPF_MISC | BPF_TAX, 0)
        // A load past the end of the packet rejects it.
        .emit(BPF_LD | BPF_W | BPF_IND, tcp_offset as u32)
        .require_equal(u32::from_be_bytes(OFFER_PREFIX))
        .assemble()
}
