//! The parts of Ethernet, IP, TCP and virtio headers that devices handle.

use std::net::{IpAddr, SocketAddr};

use internet_checksum::Checksum;

use crate::PacketHead;

/// The bits of a VLAN tag that hold its ID.
pub(crate) const VLAN_ID_MASK: u16 = 0xfff;
/// Length of an Ethernet header without a VLAN tag.
pub const ETHERNET_HEADER_BYTES: usize = 14;
pub(crate) const VIRTIO_HEADER_BYTES: usize = 10;
/// An IPv6 header with the largest payload.
pub(crate) const MAX_PACKET_BYTES: usize = 40 + 65_535;
pub(crate) const PROTOCOL_TCP: u8 = 6;
/// The first byte of a 20-byte IPv4 header.
pub(crate) const IPV4_WITHOUT_OPTIONS: u8 = 0x45;
/// Offset of the IPv4 flags and fragment offset, and the bits that mark a fragment.
pub(crate) const IPV4_FRAGMENT: usize = 6;
pub(crate) const IPV4_FRAGMENT_MASK: u16 = 0x3fff;
const IPV4_CHECKSUM: usize = 10;

/// Offsets and flags of the TCP header.
pub(crate) mod tcp {
    pub(crate) const SOURCE_PORT: usize = 0;
    pub(crate) const DESTINATION_PORT: usize = 2;
    pub(crate) const SEQUENCE: usize = 4;
    pub(crate) const DATA_OFFSET: usize = 12;
    pub(crate) const FLAGS: usize = 13;
    pub(crate) const WINDOW: usize = 14;
    pub(crate) const CHECKSUM: usize = 16;
    pub(crate) const OPTIONS: usize = 20;

    pub(crate) const FIN: u8 = 0x01;
    pub(crate) const SYN: u8 = 0x02;
    pub(crate) const RST: u8 = 0x04;
    pub(crate) const PSH: u8 = 0x08;
    pub(crate) const URG: u8 = 0x20;

    /// Bits of the window field's first byte.
    pub(crate) const TAG_PRESENT: u8 = 0x80;
    pub(crate) const TAG_SLOT: u8 = 0x7c;

    /// The kind and the length of the MSS option.
    pub(crate) const MSS_PREFIX: u16 = 0x0204;
    /// NOP, NOP, timestamp kind and length: how Linux starts the options after the handshake.
    pub(crate) const TIMESTAMP_PREFIX: u32 = 0x0101_080a;
    /// A framed segment has no NOPs before its timestamps.
    pub(crate) const FRAMED_TIMESTAMP_PREFIX: [u8; 2] = [8, 10];
}

/// Field offsets of an IP header without options.
pub(crate) struct IpLayout {
    pub(crate) ethertype: u16,
    pub(crate) header_bytes: usize,
    pub(crate) protocol: usize,
    pub(crate) hop_limit: usize,
    pub(crate) source: usize,
    pub(crate) destination: usize,
    pub(crate) length: usize,
    /// Bytes of the packet that the length field does not count.
    pub(crate) uncounted_bytes: usize,
}

pub(crate) const IPV4: IpLayout = IpLayout {
    ethertype: libc::ETH_P_IP as u16,
    header_bytes: 20,
    protocol: 9,
    hop_limit: 8,
    source: 12,
    destination: 16,
    length: 2,
    uncounted_bytes: 0,
};
pub(crate) const IPV6: IpLayout = IpLayout {
    ethertype: libc::ETH_P_IPV6 as u16,
    header_bytes: 40,
    protocol: 6,
    hop_limit: 7,
    source: 8,
    destination: 24,
    length: 4,
    uncounted_bytes: 40,
};

impl IpLayout {
    #[inline]
    pub(crate) fn for_address(address: IpAddr) -> &'static Self {
        if address.is_ipv4() { &IPV4 } else { &IPV6 }
    }

    #[inline]
    fn for_packet(packet: &[u8]) -> &'static Self {
        if packet.first().is_some_and(|byte| byte >> 4 == 6) {
            &IPV6
        } else {
            &IPV4
        }
    }

    #[inline]
    pub(crate) fn is_ipv4(&self) -> bool {
        self.ethertype == IPV4.ethertype
    }
}

#[inline]
pub(crate) fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes([bytes[offset], bytes[offset + 1]])
}

/// Returns the 32-bit words of an address, most significant first.
pub(crate) fn list_address_words(address: IpAddr) -> Vec<u32> {
    match address {
        IpAddr::V4(address) => vec![address.to_bits()],
        IpAddr::V6(address) => (0..4)
            .rev()
            .map(|index| (address.to_bits() >> (32 * index)) as u32)
            .collect(),
    }
}

/// Returns the last 32 bits of an address.
#[inline]
pub(crate) fn get_low_bits(address: IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => address.to_bits() as u32,
    }
}

/// Returns the source and destination of a TCP packet that has no IP options.
#[inline(always)]
pub fn parse_flow(packet: &[u8]) -> Option<(SocketAddr, SocketAddr)> {
    let layout = IpLayout::for_packet(packet);
    let ports = packet.get(layout.header_bytes..layout.header_bytes + 4)?;
    let parse = |offset: usize, port_offset| {
        let address = match layout.is_ipv4() {
            true => IpAddr::from(*packet[offset..].first_chunk::<4>()?),
            false => IpAddr::from(*packet[offset..].first_chunk::<16>()?),
        };
        Some(SocketAddr::new(address, read_u16(ports, port_offset)))
    };
    Some((
        parse(layout.source, tcp::SOURCE_PORT)?,
        parse(layout.destination, tcp::DESTINATION_PORT)?,
    ))
}

/// Removes the padding that follows an IP packet in a short Ethernet frame.
#[inline]
pub(crate) fn trim_padding(packet: &[u8]) -> &[u8] {
    let layout = IpLayout::for_packet(packet);
    if packet.len() < layout.header_bytes {
        return packet;
    }
    let length = usize::from(read_u16(packet, layout.length)) + layout.uncounted_bytes;
    packet.get(..length).unwrap_or(packet)
}

/// Writes the length and all checksums of a TCP packet.
fn finish_segment(packet: &mut [u8]) {
    let layout = IpLayout::for_packet(packet);
    let length = (packet.len() - layout.uncounted_bytes) as u16;
    let ip_header = &mut packet[..layout.header_bytes];
    ip_header[layout.length..][..2].copy_from_slice(&length.to_be_bytes());
    if layout.is_ipv4() {
        ip_header[IPV4_CHECKSUM..][..2].fill(0);
        let checksum = internet_checksum::checksum(ip_header);
        ip_header[IPV4_CHECKSUM..][..2].copy_from_slice(&checksum);
    }
    let (sum, offset) = sum_pseudo_header(packet);
    packet[offset..][..2].copy_from_slice(&sum);
    complete_checksum(packet);
}

/// Returns the Internet checksum of `bytes`. Unlike a chain of carries, this loop is vectorized.
/// `bytes` has at least 8 bytes.
#[inline]
fn compute_checksum(bytes: &[u8]) -> [u8; 2] {
    let (words, rest) = bytes.as_chunks();
    let (mut low_sum, mut high_sum) = (0, 0);
    for word in words.iter().map(|&word| u64::from_le_bytes(word)) {
        low_sum += word & 0xffff_ffff;
        high_sum += word >> 32;
    }
    let last_word = bytes
        .last_chunk()
        .map_or(0, |&word| u64::from_le_bytes(word));
    let sum = low_sum + high_sum + (last_word >> 8 >> (56 - 8 * rest.len()));
    let sum = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (!(sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16).to_le_bytes()
}

/// Turns the pseudo-header sum in the checksum field of a TCP packet into its checksum.
#[inline]
pub fn complete_checksum(packet: &mut [u8]) {
    let tcp_offset = IpLayout::for_packet(packet).header_bytes;
    let segment = &mut packet[tcp_offset..];
    let checksum = compute_checksum(segment);
    segment[tcp::CHECKSUM..][..2].copy_from_slice(&checksum);
}

/// Returns whether the checksum of a TCP packet is right or, if `accepts_offloaded`, is the
/// pseudo-header sum that a sender on the same machine leaves for checksum offload.
#[inline]
pub(crate) fn verify_checksum(packet: &[u8], accepts_offloaded: bool) -> bool {
    let tcp_offset = IpLayout::for_packet(packet).header_bytes;
    if packet.len() < tcp_offset + tcp::OPTIONS {
        return false;
    }
    let (sum, offset) = sum_pseudo_header(packet);
    if accepts_offloaded && packet[offset..][..2] == sum {
        return true;
    }
    let mut checksum = Checksum::new();
    checksum.add_bytes(&sum);
    checksum.add_bytes(&packet[tcp_offset..]);
    checksum.checksum() == [0, 0]
}

/// Does the work of segmentation and checksum offload, and passes each segment to `handler`.
pub(crate) fn segment_packet(
    packet: PacketHead<'_>,
    payload: &[u8],
    buffer: &mut Vec<u8>,
    mut handler: impl FnMut(&[u8]),
) {
    let segment_size = packet
        .segment_size
        .map_or(payload.len(), usize::from)
        .max(1);
    let tcp_offset = IpLayout::for_packet(packet.headers).header_bytes;
    for start in (0..payload.len().max(1)).step_by(segment_size) {
        let end = payload.len().min(start + segment_size);
        buffer.clear();
        buffer.extend_from_slice(packet.headers);
        buffer.extend_from_slice(&payload[start..end]);
        let header = &mut buffer[tcp_offset..];
        let sequence = header[tcp::SEQUENCE..]
            .first_chunk_mut()
            .expect("headers hold a TCP header");
        *sequence = u32::from_be_bytes(*sequence)
            .wrapping_add(start as u32)
            .to_be_bytes();
        if end < payload.len() {
            header[tcp::FLAGS] &= !(tcp::PSH | tcp::FIN);
        }
        finish_segment(buffer);
        handler(buffer);
    }
}

/// The kernel's `virtio_net_hdr`, in native byte order.
#[derive(Clone, Copy, Default)]
pub(crate) struct VirtioHeader(pub(crate) [u8; VIRTIO_HEADER_BYTES]);

impl VirtioHeader {
    const NEEDS_CHECKSUM: u8 = 1;
    const GSO_TCPV4: u8 = 1;
    const GSO_TCPV6: u8 = 4;

    /// Returns the header that requests checksum offload and, with `segment_size`, segmentation of
    /// a TCP packet that follows `link_header_bytes`. Returns `None` if `packet` is not TCP.
    #[inline]
    pub(crate) fn request_offload(
        link_header_bytes: usize,
        packet: &[u8],
        segment_size: Option<u16>,
    ) -> Option<Self> {
        let layout = IpLayout::for_packet(packet);
        let tcp_header_bytes =
            usize::from(packet.get(layout.header_bytes + tcp::DATA_OFFSET)? >> 4) * 4;
        if packet[layout.protocol] != PROTOCOL_TCP {
            return None;
        }
        let tcp_offset = link_header_bytes + layout.header_bytes;
        let segmentation = match segment_size {
            None => 0,
            Some(_) if layout.is_ipv4() => Self::GSO_TCPV4,
            Some(_) => Self::GSO_TCPV6,
        };
        let fields = [
            u16::from_ne_bytes([Self::NEEDS_CHECKSUM, segmentation]),
            (tcp_offset + tcp_header_bytes) as u16,
            segment_size.unwrap_or(0),
            tcp_offset as u16,
            tcp::CHECKSUM as u16,
        ];
        let mut header = Self::default();
        header
            .0
            .copy_from_slice(fields.map(u16::to_ne_bytes).as_flattened());
        Some(header)
    }

    pub(crate) fn needs_checksum(self) -> bool {
        self.0[0] & Self::NEEDS_CHECKSUM != 0
    }

    pub(crate) fn get_segment_size(self) -> Option<u16> {
        (self.0[1] != 0).then(|| u16::from_ne_bytes([self.0[4], self.0[5]]))
    }
}

/// Returns the uncomplemented pseudo-header sum of a TCP packet that has no IP options, and the
/// offset of the checksum field.
pub(crate) fn sum_pseudo_header(packet: &[u8]) -> ([u8; 2], usize) {
    let layout = IpLayout::for_packet(packet);
    let mut checksum = Checksum::new();
    checksum.add_bytes(&packet[layout.source..layout.header_bytes]);
    checksum.add_bytes(&[0, PROTOCOL_TCP]);
    checksum.add_bytes(&((packet.len() - layout.header_bytes) as u16).to_be_bytes());
    (
        checksum.checksum().map(|byte| !byte),
        layout.header_bytes + tcp::CHECKSUM,
    )
}
