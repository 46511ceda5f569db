//! The eBPF programs, emitted for one endpoint's address and ports.

use std::io;
use std::net::SocketAddr;

use libc::{
    BPF_ADD, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_JSET, BPF_LSH, BPF_MUL, BPF_RSH, BPF_W,
    BPF_XOR,
};

use super::assembler::{Assembler, JUMP_IF_NOT_EQUAL, Label, MOVE, Register};
use super::{Map, PortTable, Program, ProgramType};
use crate::filter::Selector;
use crate::headers::{self, ETHERNET_HEADER_BYTES, IpLayout, tcp};

const R0: Register = Register(0);
const R1: Register = Register(1);
const R2: Register = Register(2);
const R3: Register = Register(3);
const R4: Register = Register(4);
const R5: Register = Register(5);
const CONTEXT: Register = Register(6);
const PACKET: Register = Register(7);
const PACKET_END: Register = Register(8);
const SAVED: Register = Register(9);
const STACK: Register = Register(10);

const HELPER_MAP_LOOKUP: i32 = 1;
const HELPER_REDIRECT_MAP: i32 = 51;
const HELPER_SOCKET_RELEASE: i32 = 86;
const HELPER_SOCKET_LOOKUP: i32 = 99;
const CURRENT_NAMESPACE: i32 = -1;

/// Field offsets of `__sk_buff`, `xdp_md` and `bpf_sock`.
const BUFFER_PACKET_TYPE: usize = 4;
const BUFFER_PROTOCOL: usize = 16;
const BUFFER_HAS_VLAN_TAG: usize = 20;
const BUFFER_VLAN_TAG: usize = 24;
const BUFFER_DATA: usize = 76;
const XDP_DATA: usize = 0;
const XDP_QUEUE_INDEX: usize = 16;
const SOCKET_STATE: usize = 72;
const STATE_LISTEN: u8 = 10;

const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;
const XDP_PASS: i32 = 2;

/// A flow's key in the steering table: the last 32 bits of the remote address, and both ports.
pub(crate) type SteeringTable = Map<8>;

pub(crate) fn build_steering_key(remote: SocketAddr, local_port: u16) -> [u8; 8] {
    let words = [
        headers::get_low_bits(remote.ip()),
        u32::from(remote.port()) << 16 | u32::from(local_port),
    ];
    words
        .map(u32::to_ne_bytes)
        .as_flattened()
        .try_into()
        .expect("two words are 8 bytes")
}

/// Loads the fanout program that returns a flow's engine from `table`, or else a hash of the flow.
pub(crate) fn load_steering(layout: &IpLayout, table: &SteeringTable) -> io::Result<Program> {
    let (mut code, mut unsteered) = (Assembler::default(), Label::default());
    code.compute(MOVE, CONTEXT, R1)
        .load_packet(BPF_W, layout.destination - 4)
        .store(BPF_W, STACK, -8, R0)
        .compute(MOVE, SAVED, R0)
        .load_packet(BPF_W, layout.header_bytes)
        .store(BPF_W, STACK, -4, R0)
        .compute(BPF_LSH, SAVED, 32)
        .compute(BPF_XOR, SAVED, R0)
        .load_map(R1, &table.0)
        .compute(MOVE, R2, STACK)
        .compute(BPF_ADD, R2, -8)
        .call(HELPER_MAP_LOOKUP)
        .jump_on_pointer(BPF_JEQ, R0, 0, &mut unsteered)
        .load(BPF_W, R0, R0, 0)
        .exit()
        .define_label(unsteered);
    // Multiplication and shifts make every bit of the key reach the low bits.
    for _ in 0..3 {
        code.compute(BPF_MUL, SAVED, 0x9e37_79b1_u32 as i32)
            .compute(MOVE, R0, SAVED)
            .compute(BPF_RSH, R0, 29)
            .compute(BPF_XOR, SAVED, R0);
    }
    code.exit();
    Program::load(ProgramType::SocketFilter, &code.0)
}

/// Loads the tcx program that keeps framed packets, which packet sockets have seen by then, out of
/// the IP layer. Without `port_table`, it does so for every destination port.
pub(crate) fn load_stack_bypass(
    selector: &Selector,
    port_table: Option<&PortTable>,
    flows: &SteeringTable,
    ip_offset: usize,
) -> io::Result<Program> {
    let (mut code, mut other) = (Assembler::default(), Label::default());
    load_packet_bounds(&mut code, BUFFER_DATA);
    // The device does not receive a frame for another MAC address, which a bridge or MACVLAN may have.
    code.load(BPF_W, R0, CONTEXT, BUFFER_PACKET_TYPE).jump(
        JUMP_IF_NOT_EQUAL,
        R0,
        libc::PACKET_HOST,
        &mut other,
    );
    // Nor does it receive one with a VLAN ID, until the VLAN's interface has removed the tag.
    let mut untagged = Label::default();
    code.load(BPF_W, R0, CONTEXT, BUFFER_HAS_VLAN_TAG)
        .jump(BPF_JEQ, R0, 0_u8, &mut untagged)
        .load(BPF_W, R0, CONTEXT, BUFFER_VLAN_TAG)
        .jump(BPF_JSET, R0, headers::VLAN_ID_MASK, &mut other)
        .define_label(untagged);
    let ethertype = IpLayout::for_address(selector.subnet.addr()).ethertype;
    code.load(BPF_W, R0, CONTEXT, BUFFER_PROTOCOL).jump(
        JUMP_IF_NOT_EQUAL,
        R0,
        ethertype.to_be(),
        &mut other,
    );
    match_framed_packet(
        &mut code, selector, port_table, flows, ip_offset, &mut other,
    );
    code.exit_with(TCX_DROP)
        .define_label(other)
        .exit_with(TCX_NEXT);
    Program::load(ProgramType::TrafficControl, &code.0)
}

/// Loads the XDP program that gives slot-0 segments of at most `max_frame_bytes` to the socket of
/// their queue.
pub(crate) fn load_redirect(
    selector: &Selector,
    port_table: Option<&PortTable>,
    flows: &SteeringTable,
    sockets: &Map<4>,
    max_frame_bytes: usize,
    takes_tagged_segments: bool,
) -> io::Result<Program> {
    let (mut code, mut other, mut fits) =
        (Assembler::default(), Label::default(), Label::default());
    let layout = IpLayout::for_address(selector.subnet.addr());
    load_packet_bounds(&mut code, XDP_DATA);
    require_length(&mut code, max_frame_bytes + 1, &mut fits);
    code.exit_with(XDP_PASS).define_label(fits);
    let tcp_offset = ETHERNET_HEADER_BYTES + layout.header_bytes;
    require_length(&mut code, tcp_offset + tcp::OPTIONS, &mut other);
    code.load(BPF_H, R0, PACKET, ETHERNET_HEADER_BYTES - 2)
        .jump(JUMP_IF_NOT_EQUAL, R0, layout.ethertype.to_be(), &mut other);
    if !takes_tagged_segments {
        code.load(BPF_B, R0, PACKET, tcp_offset + tcp::WINDOW).jump(
            BPF_JSET,
            R0,
            tcp::TAG_SLOT,
            &mut other,
        );
    }
    match_framed_packet(
        &mut code,
        selector,
        port_table,
        flows,
        ETHERNET_HEADER_BYTES,
        &mut other,
    );
    code.load_map(R1, &sockets.0)
        .load(BPF_W, R2, CONTEXT, XDP_QUEUE_INDEX)
        .compute(MOVE, R3, XDP_PASS)
        .call(HELPER_REDIRECT_MAP)
        .exit()
        .define_label(other)
        .exit_with(XDP_PASS);
    Program::load(ProgramType::Xdp, &code.0)
}

fn load_packet_bounds(code: &mut Assembler, data_field: usize) {
    code.compute(MOVE, CONTEXT, R1)
        .load(BPF_W, PACKET, CONTEXT, data_field)
        .load(BPF_W, PACKET_END, CONTEXT, data_field + 4);
}

fn require_length(code: &mut Assembler, length: usize, shorter: &mut Label) {
    code.compute(MOVE, R0, PACKET)
        .compute(BPF_ADD, R0, length as i32)
        .jump_on_pointer(BPF_JGT, R0, PACKET_END, shorter);
}

/// Continues for a tagged packet of an established flow, and jumps to `other` for everything else.
fn match_framed_packet(
    code: &mut Assembler,
    selector: &Selector,
    port_table: Option<&PortTable>,
    flows: &SteeringTable,
    ip_offset: usize,
    other: &mut Label,
) {
    let layout = IpLayout::for_address(selector.subnet.addr());
    let tcp_offset = ip_offset + layout.header_bytes;
    require_length(code, tcp_offset + tcp::OPTIONS, other);
    code.load(BPF_B, R0, PACKET, ip_offset + layout.protocol)
        .jump(JUMP_IF_NOT_EQUAL, R0, headers::PROTOCOL_TCP, other);
    for (offset, mask, value) in selector.list_address_words() {
        code.load(BPF_W, R0, PACKET, ip_offset + offset)
            .compute(BPF_AND, R0, mask.to_be() as i32)
            .jump(JUMP_IF_NOT_EQUAL, R0, value.to_be(), other);
    }
    if layout.is_ipv4() {
        code.load(BPF_B, R0, PACKET, ip_offset)
            .jump(JUMP_IF_NOT_EQUAL, R0, headers::IPV4_WITHOUT_OPTIONS, other)
            .load(BPF_H, R0, PACKET, ip_offset + headers::IPV4_FRAGMENT)
            .jump(BPF_JSET, R0, headers::IPV4_FRAGMENT_MASK.to_be(), other);
    }
    code.load(BPF_B, R0, PACKET, tcp_offset + tcp::FLAGS)
        .jump(BPF_JSET, R0, tcp::SYN | tcp::RST, other)
        .load(BPF_B, R0, PACKET, tcp_offset + tcp::WINDOW)
        .compute(BPF_AND, R0, i32::from(tcp::TAG_PRESENT))
        .jump(BPF_JEQ, R0, 0_u8, other);
    if let Some(table) = port_table {
        code.load(BPF_H, SAVED, PACKET, tcp_offset + tcp::DESTINATION_PORT)
            .convert_u16(SAVED)
            .compute(MOVE, R0, SAVED)
            .compute(BPF_RSH, R0, PortTable::INDEX_SHIFT as i32)
            .store(BPF_W, STACK, -8, R0);
        require_key(code, &table.map, other);
        code.load(BPF_W, R0, R0, 0)
            .compute(BPF_AND, SAVED, 31)
            .compute(BPF_RSH, R0, SAVED)
            .compute(BPF_AND, R0, 1)
            .jump(BPF_JEQ, R0, 0_u8, other);
        exclude_other_traffic(code, layout, flows, ip_offset, other);
        exclude_kernel_connections(code, layout, ip_offset, other);
    }
}

/// The host may masquerade another connection on one of the ports, and the programs run before its NAT.
/// Jumps to `other` unless the packet has the timestamps of a framed packet or is of one of `flows`.
fn exclude_other_traffic(
    code: &mut Assembler,
    layout: &IpLayout,
    flows: &SteeringTable,
    ip_offset: usize,
    other: &mut Label,
) {
    let tcp_offset = ip_offset + layout.header_bytes;
    let (mut unmarked, mut framed) = (Label::default(), Label::default());
    code.load(BPF_B, R0, PACKET, tcp_offset + tcp::DATA_OFFSET)
        // The header has at least 32 bytes.
        .compute(BPF_AND, R0, 0x80)
        .jump(BPF_JEQ, R0, 0_u8, &mut unmarked);
    require_length(code, tcp_offset + tcp::OPTIONS + 2, &mut unmarked);
    let prefix = u16::from_ne_bytes(tcp::FRAMED_TIMESTAMP_PREFIX);
    code.load(BPF_H, R0, PACKET, tcp_offset + tcp::OPTIONS)
        .jump(BPF_JEQ, R0, prefix, &mut framed)
        .define_label(unmarked);
    // The two words of `build_steering_key`.
    for (stack_offset, offset) in [(-8, ip_offset + layout.destination - 4), (-4, tcp_offset)] {
        code.load(BPF_H, R0, PACKET, offset)
            .convert_u16(R0)
            .compute(BPF_LSH, R0, 16)
            .load(BPF_H, R1, PACKET, offset + 2)
            .convert_u16(R1)
            .compute(BPF_XOR, R0, R1)
            .store(BPF_W, STACK, stack_offset, R0);
    }
    require_key(code, flows, other);
    code.define_label(framed);
}

/// Jumps to `absent` unless `table` has the key that starts 8 bytes below the top of the stack.
/// `R0` then points to its value.
fn require_key<const KEY_BYTES: usize>(
    code: &mut Assembler,
    table: &Map<KEY_BYTES>,
    absent: &mut Label,
) {
    code.load_map(R1, &table.0)
        .compute(MOVE, R2, STACK)
        .compute(BPF_ADD, R2, -8)
        .call(HELPER_MAP_LOOKUP)
        .jump_on_pointer(BPF_JEQ, R0, 0, absent);
}

/// A proxy or health checker may advertise a window that looks like a tag. Jumps to `other` for
/// the packets that such a connection needs.
fn exclude_kernel_connections(
    code: &mut Assembler,
    layout: &IpLayout,
    ip_offset: usize,
    other: &mut Label,
) {
    let tcp_offset = ip_offset + layout.header_bytes;
    let mut pushed = Label::default();
    // The last ACK of a handshake with SYN cookies has no socket yet, and neither PSH nor payload.
    code.load(BPF_B, R0, PACKET, tcp_offset + tcp::FLAGS)
        .jump(BPF_JSET, R0, tcp::PSH, &mut pushed)
        .load(BPF_B, R1, PACKET, tcp_offset + tcp::DATA_OFFSET)
        .compute(BPF_RSH, R1, 2)
        .compute(
            BPF_ADD,
            R1,
            (layout.header_bytes - layout.uncounted_bytes) as i32,
        )
        .load(BPF_H, R0, PACKET, ip_offset + layout.length)
        .convert_u16(R0)
        .compute(BPF_XOR, R0, R1)
        .jump(BPF_JEQ, R0, 0_u8, other)
        .define_label(pushed);
    // The addresses and ports in the packet have the layout of `bpf_sock_tuple`.
    code.compute(MOVE, R1, CONTEXT)
        .compute(MOVE, R2, PACKET)
        .compute(BPF_ADD, R2, (ip_offset + layout.source) as i32)
        .compute(MOVE, R3, (layout.header_bytes - layout.source + 4) as i32)
        .compute(MOVE, R4, CURRENT_NAMESPACE)
        .compute(MOVE, R5, 0)
        .call(HELPER_SOCKET_LOOKUP)
        // Without a listener the process is exiting, and the kernel answers with RST.
        .jump_on_pointer(BPF_JEQ, R0, 0, other)
        .load(BPF_W, SAVED, R0, SOCKET_STATE)
        .compute(MOVE, R1, R0)
        .call(HELPER_SOCKET_RELEASE)
        .jump(JUMP_IF_NOT_EQUAL, SAVED, STATE_LISTEN, other);
}
