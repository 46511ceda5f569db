//! The headers that nearly all of a flow's segments have, recognized with a few comparisons and
//! written from a template.

use std::net::Ipv4Addr;

use super::packet::{
    ACK, CONGESTION_EXPERIENCED, OPTION_TIMESTAMPS, PROTOCOL_TCP, PSH, TIMESTAMP_OPTION_BYTES,
};

/// An IPv4 header and a TCP header, both without options.
const HEADER_BYTES: usize = 40;
/// The data offset and the flags of the TCP header.
const WITHOUT_OPTIONS: u16 = u16::from_le_bytes([5 << 4, ACK | PSH]);
const WITH_TIMESTAMPS: u16 = u16::from_le_bytes([8 << 4, ACK | PSH]);

/// An unfragmented IPv4 segment without a congestion mark, with no flag but ACK and perhaps PSH, and
/// with no option but a flow's timestamps.
#[derive(Clone, Copy)]
pub struct PlainSegment<'a> {
    header: &'a [u8; HEADER_BYTES],
    timestamp: Option<u32>,
    pub(crate) payload: &'a [u8],
}

impl<'a> PlainSegment<'a> {
    /// Returns `None` unless `packet` is exactly one such segment to `destination`. Checksums are not verified.
    #[inline(always)]
    pub fn parse(packet: &'a [u8], destination: Ipv4Addr) -> Option<Self> {
        let (header, rest) = packet.split_first_chunk()?;
        let segment = Self {
            header,
            timestamp: None,
            payload: rest,
        };
        if header[0] != 0x45
            || header[1] & CONGESTION_EXPERIENCED == CONGESTION_EXPERIENCED
            || usize::from(u16::from_be_bytes(segment.read_field(2))) != packet.len()
            || u16::from_be_bytes(segment.read_field(6)) & 0x3fff != 0
            || header[9] != PROTOCOL_TCP
            || segment.read_field(16) != destination.octets()
        {
            std::hint::cold_path();
            return None;
        }
        let layout = u16::from_le_bytes(segment.read_field(32)) | u16::from(PSH) << 8;
        if layout != WITH_TIMESTAMPS {
            return (layout == WITHOUT_OPTIONS).then_some(segment);
        }
        let (option, payload) = rest.split_first_chunk::<TIMESTAMP_OPTION_BYTES>()?;
        let value = option
            .strip_prefix(&[OPTION_TIMESTAMPS, 10])?
            .first_chunk()?;
        Some(Self {
            header,
            timestamp: Some(u32::from_be_bytes(*value)),
            payload,
        })
    }

    /// Returns whether `packet` has `window`, if it is such a segment.
    #[inline(always)]
    pub(crate) fn has_window(packet: &[u8], window: u16) -> bool {
        (packet.first_chunk::<HEADER_BYTES>())
            .is_some_and(|header| header[34..36] == window.to_be_bytes())
    }

    #[inline(always)]
    fn read_field<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.header[offset..]
            .first_chunk()
            .expect("the field lies within HEADER_BYTES")
    }

    /// Returns the sender's TCP timestamp, if the segment has the option.
    #[inline(always)]
    pub fn get_timestamp(&self) -> Option<u32> {
        self.timestamp
    }

    /// Returns the TCP destination port.
    #[inline(always)]
    pub fn get_destination_port(&self) -> u16 {
        u16::from_be_bytes(self.read_field(22))
    }

    #[inline(always)]
    pub(crate) fn get_source(&self) -> Ipv4Addr {
        self.read_field(12).into()
    }

    #[inline(always)]
    pub(crate) fn get_source_port(&self) -> u16 {
        u16::from_be_bytes(self.read_field(20))
    }

    #[inline(always)]
    pub(crate) fn get_sequence(&self) -> u32 {
        u32::from_be_bytes(self.read_field(24))
    }

    #[inline(always)]
    pub(crate) fn get_acknowledgment(&self) -> u32 {
        u32::from_be_bytes(self.read_field(28))
    }

    #[inline(always)]
    pub(crate) fn get_window(&self) -> u16 {
        u16::from_be_bytes(self.read_field(34))
    }
}

/// The headers of one flow's plain segments with timestamps.
pub struct HeaderTemplate {
    /// Those of the last packet.
    headers: [u8; HEADER_BYTES + TIMESTAMP_OPTION_BYTES],
    /// The sums of the IP header and of the TCP pseudo-header, without payload and identification.
    ip_sum: u16,
    tcp_sum: u16,
}

impl HeaderTemplate {
    /// Takes the `headers` of a packet without payload whose identification is 0, if they have that layout.
    pub fn new(headers: &[u8]) -> Option<Self> {
        let read_sum = |offset: usize| u16::from_be_bytes([headers[offset], headers[offset + 1]]);
        Some(Self {
            headers: headers.try_into().ok()?,
            ip_sum: !read_sum(10),
            tcp_sum: read_sum(36),
        })
    }

    /// Returns the headers with these fields, and with both checksum fields updated as in RFC 1624.
    #[inline(always)]
    pub fn build_headers(
        &mut self,
        payload_length: u16,
        identification: u16,
        [sequence, acknowledgment, timestamp, timestamp_echo]: [u32; 4],
    ) -> &[u8] {
        let add_words = |left: u16, right: u16| {
            let (sum, has_carry) = left.overflowing_add(right);
            sum + u16::from(has_carry)
        };
        let headers = &mut self.headers;
        for (offset, value) in [
            (2, headers.len() as u16 + payload_length),
            (4, identification),
            (
                10,
                !add_words(add_words(self.ip_sum, payload_length), identification),
            ),
            (36, add_words(self.tcp_sum, payload_length)),
        ] {
            headers[offset..][..2].copy_from_slice(&value.to_be_bytes());
        }
        for (offset, value) in [
            (24, sequence),
            (28, acknowledgment),
            (42, timestamp),
            (46, timestamp_echo),
        ] {
            headers[offset..][..4].copy_from_slice(&value.to_be_bytes());
        }
        headers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::packet::{IpHeader, TcpHeader, Timestamps, write_headers};

    proptest::proptest! {
        #[test]
        fn template_gives_the_general_headers(
            addresses: [[u8; 4]; 2],
            words: [u32; 4],
            identification: u16,
            length in 0..9000_u16,
        ) {
            let mut template = HeaderTemplate::new(&build_headers(addresses, 0, 0, [7; 4])).unwrap();
            assert_eq!(
                template.build_headers(length, identification, words)[..],
                build_headers(addresses, length, identification, words)
            );
        }
    }

    fn build_headers(
        addresses: [[u8; 4]; 2],
        length: u16,
        identification: u16,
        [sequence, acknowledgment, local, remote]: [u32; 4],
    ) -> Vec<u8> {
        let [source, destination] = addresses.map(Into::into);
        let ip = IpHeader {
            source,
            destination,
            traffic_class: 2,
            identification,
        };
        let tcp = TcpHeader {
            source_port: 7000,
            destination_port: 40_000,
            sequence,
            acknowledgment,
            flags: ACK | PSH,
            window: 0x83ff,
        };
        write_headers(
            &mut [0; _],
            &ip,
            &tcp,
            Some(Timestamps { local, remote }),
            &[],
            length.into(),
        )
        .to_vec()
    }
}
