//! IP and TCP headers.

use std::net::{IpAddr, SocketAddr};

use internet_checksum::Checksum;

use crate::{MILLISECOND, Nanos};

pub const FIN: u8 = 0x01;
pub const SYN: u8 = 0x02;
pub const RST: u8 = 0x04;
pub const PSH: u8 = 0x08;
pub const ACK: u8 = 0x10;
pub const ECE: u8 = 0x40;

/// ECT(0) in the ECN field of the IP header.
pub const ECN_CAPABLE: u8 = 2;
pub(super) const CONGESTION_EXPERIENCED: u8 = 3;

pub(super) const PROTOCOL_TCP: u8 = 6;
const HOP_LIMIT: u8 = 64;
const TCP_HEADER_BYTES: usize = 20;

const OPTION_END: u8 = 0;
const OPTION_NOP: u8 = 1;
const OPTION_SACK: u8 = 5;
pub(super) const OPTION_TIMESTAMPS: u8 = 8;

/// Length of the timestamp option and its padding.
pub const TIMESTAMP_OPTION_BYTES: usize = 12;

/// SACK blocks that fit in one header beside timestamps.
pub const MAX_SACK_BLOCKS: usize = 3;

/// Room for an IPv6 header and a TCP header with options.
pub type HeaderBuffer = [u8; 100];

/// Encoded TCP options, a multiple of 4 bytes.
pub type Options = smallvec::SmallVec<[u8; 40]>;

/// Returns the length of the IP header and an option-less TCP header.
pub fn get_header_length(ip: IpAddr) -> usize {
    TCP_HEADER_BYTES + if ip.is_ipv4() { 20 } else { 40 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TcpHeader {
    pub source_port: u16,
    pub destination_port: u16,
    pub sequence: u32,
    pub acknowledgment: u32,
    pub flags: u8,
    pub window: u16,
}

/// The values of the timestamp option (RFC 7323), as their sender sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamps {
    pub local: u32,
    pub remote: u32,
}

/// Returns the timestamp clock at `time`. It ticks in milliseconds, as Linux's does.
#[inline(always)]
pub fn convert_to_timestamp(time: Nanos) -> u32 {
    (time / MILLISECOND) as u32
}

/// The IP fields that the sender chooses. Both addresses have the same version.
pub struct IpHeader {
    pub source: IpAddr,
    pub destination: IpAddr,
    /// The DSCP and the ECN field.
    pub traffic_class: u8,
    pub identification: u16,
}

/// A received TCP segment, or several that the device coalesced.
pub struct Segment<'a> {
    /// The source and then the destination, as in the IP header. An `IpAddr` is written and read in
    /// parts of different sizes, which defeats store forwarding.
    addresses: &'a [u8],
    is_ce: bool,
    pub header: TcpHeader,
    options: &'a [u8],
    pub payload: &'a [u8],
}

#[derive(Debug, PartialEq, Eq)]
pub enum ParseError {
    Malformed,
    Checksum,
}

fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes([bytes[offset], bytes[offset + 1]])
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes([
        bytes[offset],
        bytes[offset + 1],
        bytes[offset + 2],
        bytes[offset + 3],
    ])
}

/// Returns the ones' complement sum of the 16-bit words of `sum`, without a branch.
#[inline(always)]
fn fold_sum(sum: u64) -> u16 {
    let sum = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16
}

#[inline(always)]
fn sum_address(ip: IpAddr) -> u64 {
    match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.segments().into_iter().map(u64::from).sum(),
    }
}

#[inline(always)]
fn sum_pseudo_header(source: IpAddr, destination: IpAddr, tcp_length: usize) -> u16 {
    fold_sum(
        sum_address(source)
            + sum_address(destination)
            + u64::from(PROTOCOL_TCP)
            + tcp_length as u64,
    )
}

/// Returns the addresses, the part of the IP header that has a checksum, and the TCP bytes.
/// Fragments and IPv6 extension headers are not accepted.
#[inline(always)]
fn split_ip_packet(packet: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let header: &[u8; 40] = packet.first_chunk()?;
    match header[0] >> 4 {
        4 if header[9] == PROTOCOL_TCP
            && read_u16(header, 6) & 0x3fff == 0
            && header[0] & 15 >= 5 =>
        {
            let (ip, tcp) = packet
                .get(..read_u16(header, 2).into())?
                .split_at_checked(usize::from(header[0] & 15) * 4)?;
            Some((&header[12..20], ip, tcp))
        }
        6 if header[6] == PROTOCOL_TCP => Some((
            &header[8..],
            &[],
            packet[40..].get(..read_u16(header, 4).into())?,
        )),
        _ => None,
    }
}

impl<'a> Segment<'a> {
    #[inline(always)]
    pub fn parse(packet: &'a [u8], checksum_verified: bool) -> Result<Self, ParseError> {
        let (addresses, ip_header, tcp) = split_ip_packet(packet).ok_or(ParseError::Malformed)?;
        let fixed: &[u8; TCP_HEADER_BYTES] = tcp.first_chunk().ok_or(ParseError::Malformed)?;
        let header_length = usize::from(fixed[12] >> 4) * 4;
        let options = tcp
            .get(TCP_HEADER_BYTES..header_length)
            .ok_or(ParseError::Malformed)?;
        if !checksum_verified {
            let mut checksum = Checksum::new();
            checksum.add_bytes(addresses);
            checksum.add_bytes(&(u32::from(PROTOCOL_TCP) << 16 | tcp.len() as u32).to_be_bytes());
            checksum.add_bytes(tcp);
            if checksum.checksum() != [0; 2]
                || (!ip_header.is_empty() && internet_checksum::checksum(ip_header) != [0; 2])
            {
                return Err(ParseError::Checksum);
            }
        }
        let header = TcpHeader {
            source_port: read_u16(fixed, 0),
            destination_port: read_u16(fixed, 2),
            sequence: read_u32(fixed, 4),
            acknowledgment: read_u32(fixed, 8),
            flags: fixed[13],
            window: read_u16(fixed, 14),
        };
        let ecn_field = packet[1] >> if ip_header.is_empty() { 4 } else { 0 } & 3;
        Ok(Self {
            addresses,
            is_ce: ecn_field == CONGESTION_EXPERIENCED,
            header,
            options,
            payload: &tcp[header_length..],
        })
    }

    pub fn get_source(&self) -> IpAddr {
        match self.addresses.first_chunk::<16>() {
            Some(&octets) => octets.into(),
            None => read_u32(self.addresses, 0).to_be_bytes().into(),
        }
    }

    /// Returns the bits of the source address, if it is an IPv4 address.
    #[inline(always)]
    pub fn get_ipv4_source(&self) -> Option<u32> {
        (self.addresses.len() == 8).then(|| read_u32(self.addresses, 0))
    }

    #[inline(always)]
    pub fn has_destination(&self, address: &SocketAddr) -> bool {
        match address {
            SocketAddr::V4(address) => self.addresses[4..] == address.ip().octets(),
            SocketAddr::V6(address) => self.addresses.get(16..) == Some(&address.ip().octets()),
        }
    }

    /// Returns whether a switch has marked the packet with Congestion Experienced.
    #[inline(always)]
    pub fn is_ce(&self) -> bool {
        self.is_ce
    }

    pub fn has_flag(&self, flag: u8) -> bool {
        self.header.flags & flag != 0
    }

    /// Returns whether the timestamp option is the only one, and precedes its padding.
    pub fn has_only_timestamps(&self) -> bool {
        self.options.len() == TIMESTAMP_OPTION_BYTES && self.options[0] == OPTION_TIMESTAMPS
    }

    /// Returns TSval and TSecr.
    pub fn get_timestamps(&self) -> Option<(u32, u32)> {
        let value = find_option(self.options, OPTION_TIMESTAMPS)?.first_chunk::<8>()?;
        Some((read_u32(value, 0), read_u32(value, 4)))
    }

    /// Returns whether the options start with the timestamps. Kernels put two NOPs first.
    pub fn has_framed_timestamps(&self) -> bool {
        self.options.starts_with(&[OPTION_TIMESTAMPS, 10])
    }

    /// Returns the sender's timestamp, and the value of the SACK option, which is empty if absent.
    #[inline(always)]
    pub fn read_flow_options(&self) -> (Option<u32>, &'a [u8]) {
        match *self.options {
            [OPTION_TIMESTAMPS, 10, ..] if self.options.len() == TIMESTAMP_OPTION_BYTES => {
                (Some(read_u32(self.options, 2)), &[])
            }
            [] => (None, &[]),
            _ => (
                find_option(self.options, OPTION_TIMESTAMPS)
                    .and_then(|value| Some(u32::from_be_bytes(*value.first_chunk()?))),
                find_option(self.options, OPTION_SACK).unwrap_or_default(),
            ),
        }
    }
}

/// Returns the value of the first option of `expected_kind`.
#[inline(never)]
fn find_option(mut options: &[u8], expected_kind: u8) -> Option<&[u8]> {
    loop {
        match *options {
            [] | [OPTION_END, ..] | [_] => return None,
            [OPTION_NOP, ..] => options = &options[1..],
            [kind, length, ..] => {
                let value = options.split_off(..usize::from(length))?.get(2..)?;
                if kind == expected_kind {
                    return Some(value);
                }
            }
        }
    }
}

/// Iterates over the left and right edges in the `value` of a SACK option.
pub fn decode_sack_option(value: &[u8]) -> impl Iterator<Item = (u32, u32)> {
    value
        .chunks_exact(8)
        .map(|block| (read_u32(block, 0), read_u32(block, 4)))
}

pub fn encode_sack_option(blocks: impl ExactSizeIterator<Item = (u32, u32)>) -> Options {
    let mut options = Options::new();
    if blocks.len() > 0 {
        options.extend_from_slice(&[
            OPTION_NOP,
            OPTION_NOP,
            OPTION_SACK,
            2 + 8 * blocks.len() as u8,
        ]);
        options.extend(
            blocks
                .flat_map(|(left, right)| [left, right])
                .flat_map(u32::to_be_bytes),
        );
    }
    options
}

/// Linux puts the padding first, so this order tells an engine's packets from a kernel's.
#[inline(always)]
fn build_timestamp_words(value: u32, echo: u32) -> [[u8; 4]; 3] {
    [
        u32::from_be_bytes([OPTION_TIMESTAMPS, 10, 0, 0]) | value >> 16,
        value << 16 | echo >> 16,
        echo << 16 | u32::from_be_bytes([0, 0, OPTION_NOP, OPTION_NOP]),
    ]
    .map(u32::to_be_bytes)
}

pub fn encode_timestamp_option(value: u32, echo: u32) -> Options {
    Options::from_slice(build_timestamp_words(value, echo).as_flattened())
}

/// Writes both headers and returns them. The TCP checksum field gets the pseudo-header sum.
#[inline(always)]
pub fn write_headers<'a>(
    buffer: &'a mut HeaderBuffer,
    ip: &IpHeader,
    tcp: &TcpHeader,
    timestamps: Option<Timestamps>,
    options: &[u8],
    payload_length: usize,
) -> &'a [u8] {
    let options_start = TCP_HEADER_BYTES + timestamps.map_or(0, |_| TIMESTAMP_OPTION_BYTES);
    let tcp_header_length = options_start + options.len();
    let tcp_length = tcp_header_length + payload_length;
    let ip_length = match (ip.source, ip.destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            let mut words = [
                0x45 << 24 | u32::from(ip.traffic_class) << 16 | (20 + tcp_length as u32),
                u32::from(ip.identification) << 16 | 0x4000, // Don't Fragment
                u32::from(HOP_LIMIT) << 24 | u32::from(PROTOCOL_TCP) << 16,
                source.to_bits(),
                destination.to_bits(),
            ];
            words[2] |= u32::from(!fold_sum(words.into_iter().map(u64::from).sum()));
            buffer[..20].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
            20
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            buffer[..4]
                .copy_from_slice(&(6 << 28 | u32::from(ip.traffic_class) << 20).to_be_bytes());
            buffer[4..6].copy_from_slice(&(tcp_length as u16).to_be_bytes());
            buffer[6..8].copy_from_slice(&[PROTOCOL_TCP, HOP_LIMIT]);
            buffer[8..24].copy_from_slice(&source.octets());
            buffer[24..40].copy_from_slice(&destination.octets());
            40
        }
        _ => unreachable!("addresses of another IP version are refused at send and at input"),
    };
    let words = [
        u32::from(tcp.source_port) << 16 | u32::from(tcp.destination_port),
        tcp.sequence,
        tcp.acknowledgment,
        (tcp_header_length as u32) << 26 | u32::from(tcp.flags) << 16 | u32::from(tcp.window),
        u32::from(sum_pseudo_header(ip.source, ip.destination, tcp_length)) << 16,
    ];
    let header = &mut buffer[ip_length..ip_length + tcp_header_length];
    header[..TCP_HEADER_BYTES].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
    if let Some(Timestamps { local, remote }) = timestamps {
        header[TCP_HEADER_BYTES..][..TIMESTAMP_OPTION_BYTES]
            .copy_from_slice(build_timestamp_words(local, remote).as_flattened());
    }
    header[options_start..].copy_from_slice(options);
    &buffer[..ip_length + tcp_header_length]
}
