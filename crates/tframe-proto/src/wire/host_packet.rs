//! Packets without payload that pass through the host's IP layer instead of a device.

use std::net::IpAddr;

use super::packet::{IpHeader, TcpHeader, get_header_length, write_headers};

pub const URG: u8 = 0x20;
const TCP_HEADER_BYTES: usize = 20;
const MAX_OPTION_BYTES: usize = 40;
const CHECKSUM_OFFSET: usize = 16;

/// Returns an IP packet with complete checksums.
pub fn build_packet(
    source: IpAddr,
    destination: IpAddr,
    tcp: &TcpHeader,
    options: &[u8],
) -> Vec<u8> {
    let ip = IpHeader {
        source,
        destination,
        traffic_class: 0,
        identification: 0,
    };
    let mut packet = write_headers(&mut [0; _], &ip, tcp, None, options, 0).to_vec();
    let segment = &mut packet[get_header_length(source) - TCP_HEADER_BYTES..];
    let checksum = internet_checksum::checksum(segment);
    segment[CHECKSUM_OFFSET..][..2].copy_from_slice(&checksum);
    packet
}

/// Returns the IP packet that consists of `tcp_header`, unless its length or the addresses are invalid.
pub fn prepend_ip_header(
    source: IpAddr,
    destination: IpAddr,
    tcp_header: &[u8],
) -> Option<Vec<u8>> {
    let options = (tcp_header.get(TCP_HEADER_BYTES..)).filter(|options| {
        options.len() <= MAX_OPTION_BYTES && source.is_ipv4() == destination.is_ipv4()
    })?;
    let placeholder = TcpHeader {
        source_port: 0,
        destination_port: 0,
        sequence: 0,
        acknowledgment: 0,
        flags: 0,
        window: 0,
    };
    let mut packet = build_packet(source, destination, &placeholder, options);
    packet[get_header_length(source) - TCP_HEADER_BYTES..].copy_from_slice(tcp_header);
    Some(packet)
}

/// Returns the timestamp option in Linux's layout.
pub fn encode_kernel_timestamps(value: u32, echo: u32) -> Vec<u8> {
    [[1, 1, 8, 10], value.to_be_bytes(), echo.to_be_bytes()].concat()
}
