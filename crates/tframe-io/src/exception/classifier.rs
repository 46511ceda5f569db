//! Which of the frames that a NIC receives belong to the engines, and which to the kernel.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, PoisonError, RwLock};

use rustc_hash::FxHashSet;
use tframe_proto::wire::{PlainSegment, starts_with_offer};

use crate::PortSet;
use crate::headers::{self, ETHERNET_HEADER_BYTES, IpLayout, tcp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Recipient {
    Kernel,
    Engine,
    /// The listener's filter and the engine each ignore the other's packets.
    Both,
}

#[derive(Clone)]
pub(super) struct Classifier {
    address: IpAddr,
    ports: PortSet,
    /// The remote address and local port of each framed flow. Only packets without timestamps need it.
    framed_flows: Arc<RwLock<FxHashSet<(SocketAddr, u16)>>>,
}

impl Classifier {
    pub(super) fn new(address: IpAddr, ports: PortSet) -> Self {
        Self {
            address,
            ports,
            framed_flows: Arc::default(),
        }
    }

    pub(super) fn set_flow_framed(&self, remote: SocketAddr, local_port: u16, is_framed: bool) {
        let mut flows = self
            .framed_flows
            .write()
            .unwrap_or_else(PoisonError::into_inner);
        if is_framed {
            flows.insert((remote, local_port));
        } else {
            flows.remove(&(remote, local_port));
        }
    }

    #[inline(always)]
    pub(super) fn find_segment<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        match self.address {
            IpAddr::V4(address) => find_segment(frame, &address.octets(), &headers::IPV4),
            IpAddr::V6(address) => find_segment(frame, &address.octets(), &headers::IPV6),
        }
    }

    /// Returns the packet of the common frame for [`Recipient::Engine`]: IPv4, with timestamps as the only
    /// option, and without padding.
    #[inline(always)]
    pub(super) fn match_framed_packet<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        let IpAddr::V4(address) = self.address else {
            return None;
        };
        let (link_header, packet) = frame.split_first_chunk::<ETHERNET_HEADER_BYTES>()?;
        let segment = PlainSegment::parse(packet, address)?;
        (link_header.ends_with(&headers::IPV4.ethertype.to_be_bytes())
            && segment.get_timestamp().is_some()
            && self.ports.contains(segment.get_destination_port()))
        .then_some(packet)
    }

    #[inline(always)]
    pub(super) fn classify_frame(&self, frame: &[u8]) -> Recipient {
        let segment = self.find_segment(frame);
        let Some((header, rest)) = segment.and_then(<[u8]>::split_first_chunk::<{ tcp::OPTIONS }>)
        else {
            return Recipient::Kernel;
        };
        let option_bytes =
            (usize::from(header[tcp::DATA_OFFSET] >> 4) * 4).wrapping_sub(tcp::OPTIONS);
        let port = headers::read_u16(header, tcp::DESTINATION_PORT);
        let Some((options, payload)) = rest
            .split_at_checked(option_bytes)
            .filter(|_| self.ports.contains(port))
        else {
            return Recipient::Kernel;
        };
        if options.starts_with(&tcp::TIMESTAMP_PREFIX.to_be_bytes()) {
            if starts_with_offer(payload) {
                Recipient::Both
            } else {
                Recipient::Kernel
            }
        } else if header[tcp::FLAGS] & (tcp::SYN | tcp::RST) == 0
            && (options.starts_with(&tcp::FRAMED_TIMESTAMP_PREFIX) || self.is_framed_flow(frame))
        {
            Recipient::Engine
        } else {
            Recipient::Both
        }
    }

    #[inline(never)]
    fn is_framed_flow(&self, frame: &[u8]) -> bool {
        let flows = self
            .framed_flows
            .read()
            .unwrap_or_else(PoisonError::into_inner);
        headers::parse_flow(&frame[ETHERNET_HEADER_BYTES..])
            .is_some_and(|(source, destination)| flows.contains(&(source, destination.port())))
    }
}

/// Returns the TCP segment of an unfragmented packet to `address` that has no IP options.
#[inline(always)]
fn find_segment<'a>(frame: &'a [u8], address: &[u8], layout: &IpLayout) -> Option<&'a [u8]> {
    let (link_header, packet) = frame.split_first_chunk::<ETHERNET_HEADER_BYTES>()?;
    let (header, segment) = packet.split_at_checked(layout.header_bytes)?;
    let is_plain = !layout.is_ipv4()
        || header[0] == headers::IPV4_WITHOUT_OPTIONS
            && headers::read_u16(header, headers::IPV4_FRAGMENT) & headers::IPV4_FRAGMENT_MASK == 0;
    let is_match = link_header.ends_with(&layout.ethertype.to_be_bytes())
        && header[layout.protocol] == headers::PROTOCOL_TCP
        && header[layout.destination..] == *address;
    (is_plain && is_match).then_some(segment)
}

#[cfg(test)]
mod tests {
    use etherparse::{PacketBuilder, TcpHeader};
    use tframe_proto::wire::OFFER_PREFIX;

    use super::Recipient::{Both, Engine, Kernel};
    use super::*;

    const KERNEL_OPTIONS: &[u8] = &[1, 1, 8, 10, 0, 0, 0, 0, 0, 0, 0, 0];
    const FRAMED_OPTIONS: &[u8] = &[8, 10, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1];

    fn build_frame(host: u8, port: u16, is_reset: bool, options: &[u8], payload: &[u8]) -> Vec<u8> {
        let mut header = TcpHeader::new(9, port, 0, 0xffff);
        (header.rst, header.ack) = (is_reset, true);
        header.set_options_raw(options).unwrap();
        let mut frame = Vec::new();
        let builder =
            PacketBuilder::ethernet2([2; 6], [4; 6]).ipv4([10, 0, 0, 9], [10, 0, 0, host], 64);
        builder
            .tcp_header(header)
            .write(&mut frame, payload)
            .unwrap();
        frame
    }

    #[test]
    fn only_framed_packets_are_kept_from_the_kernel() {
        let classifier = Classifier::new([10, 0, 0, 1].into(), PortSet::from_iter([7000]));
        let framed = build_frame(1, 7000, false, FRAMED_OPTIONS, b"");
        let without_timestamps = build_frame(1, 7000, false, &[], b"data");
        for (frame, expected) in [
            (&framed, Engine),
            (&without_timestamps, Both),
            (&build_frame(2, 7000, false, FRAMED_OPTIONS, b""), Kernel),
            (&build_frame(1, 22, false, FRAMED_OPTIONS, b""), Kernel),
            (&build_frame(1, 7000, true, FRAMED_OPTIONS, b""), Both),
            (
                &build_frame(1, 7000, false, KERNEL_OPTIONS, b"data"),
                Kernel,
            ),
            (
                &build_frame(1, 7000, false, KERNEL_OPTIONS, &OFFER_PREFIX),
                Both,
            ),
        ] {
            assert_eq!(classifier.classify_frame(frame), expected, "{frame:x?}");
        }
        assert!(classifier.match_framed_packet(&framed).is_some());
        for bit in 0..8 * framed.len() {
            let mut frame = framed.clone();
            frame[bit / 8] ^= 1 << (bit % 8);
            if let Some(packet) = classifier.match_framed_packet(&frame) {
                assert_eq!(classifier.classify_frame(&frame), Engine, "bit {bit}");
                assert_eq!(
                    packet,
                    headers::trim_padding(&frame[ETHERNET_HEADER_BYTES..])
                );
            }
        }
        for length in 0..framed.len() {
            assert_eq!(classifier.classify_frame(&framed[..length]), Kernel);
        }
        for (is_framed, expected) in [(true, Engine), (false, Both)] {
            classifier.set_flow_framed(([10, 0, 0, 9], 9).into(), 7000, is_framed);
            assert_eq!(classifier.classify_frame(&without_timestamps), expected);
        }
    }
}
