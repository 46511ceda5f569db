//! The sequence number of an unanswered SYN, on a socket that another process also holds.
//!
//! Repair mode would give that process `CAP_NET_ADMIN` over the socket. But Linux continues a socket's
//! sequence numbers in its next connection, so a second SYN discloses them.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use rustix::net::RecvFlags;
use socket2::{Domain, SockRef, Socket, Type};

use super::replace_port;
use crate::headers::{self, IpLayout, tcp};
use crate::stream::DEFAULT_HOP_LIMIT;
use crate::{filter, run_without_linger, stream, sys};

/// What `tcp_disconnect` adds to the next sequence number if the peer has advertised no window.
const RECONNECTION_GAP: u32 = 2;
/// A second SYN to the peer passes no router, unless the host sets the hop limit.
const HOP_LIMIT: u8 = 1;
/// It identifies that SYN. It is the lowest value of `TCP_MAXSEG`, and a firewall only ever lowers an MSS.
const MARKER_MSS: u16 = 88;

/// A source and a destination.
type Addresses = (SocketAddr, SocketAddr);

/// Captures such SYNs on all interfaces.
pub struct SequenceReader {
    /// With port 0.
    address: SocketAddr,
    /// A packet socket. The kernel clones outgoing packets for it only during a read.
    capture: Mutex<Socket>,
    /// Whether the host translates source ports. A second SYN then replaces the mapping of the first.
    has_port_translation: AtomicBool,
}

impl SequenceReader {
    /// Opens a reader for the streams of the IP address of `address`. This needs `CAP_NET_RAW`.
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let capture = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), None)?;
        capture.attach_filter(&filter::build_sequence_filter(address.ip(), MARKER_MSS))?;
        sys::bind_packet_socket(&capture, 0)?;
        Ok(Self {
            address: replace_port(address, 0),
            capture: capture.into(),
            has_port_translation: false.into(),
        })
    }

    /// Ends the attempt of `stream` to connect, and returns the RSTs for the SYNs that have left the host.
    /// `send_packet` passes a packet to the host's IP layer.
    pub(super) fn build_resets(
        &self,
        stream: &TcpStream,
        addresses @ (local, remote): Addresses,
        send_packet: impl Fn(&[u8]),
    ) -> Option<Vec<Vec<u8>>> {
        let build_reset = |(source, destination): Addresses, sequence, hop_limit| {
            stream::build_reset(source, destination, sequence, hop_limit, &[])
        };
        match remote {
            SocketAddr::V4(_) => stream.set_ttl(HOP_LIMIT.into()),
            SocketAddr::V6(_) => SockRef::from(stream).set_unicast_hops_v6(HOP_LIMIT.into()),
        }
        .ok()?;
        // Nothing can listen on port 0.
        if let Some((sequence, _)) = self.capture_syn(stream, (local, self.address)) {
            let sequence = sequence.wrapping_sub(RECONNECTION_GAP);
            return Some(vec![build_reset(addresses, sequence, DEFAULT_HOP_LIMIT)]);
        }
        // The output chain has dropped that SYN, and only `remote` is known to pass it. A RST shows the
        // first SYN's mapping, before the next SYN replaces that.
        let mut first_addresses = None;
        if self.has_port_translation.load(Ordering::Relaxed) {
            let send_reset = || send_packet(&build_reset(addresses, 0, DEFAULT_HOP_LIMIT));
            first_addresses = Some(self.capture_packet(addresses, send_reset)?.1);
        }
        // A SYN that was not captured may have left too.
        let Some((sequence, second_addresses)) = self.capture_syn(stream, addresses) else {
            return Some(vec![build_reset(addresses, 0, DEFAULT_HOP_LIMIT)]);
        };
        let is_translated = second_addresses.0.port() != local.port();
        (self.has_port_translation).fetch_or(is_translated, Ordering::Relaxed);
        // A RST ends the host's mapping, so only one of them can rely on it.
        let [first, second] =
            first_addresses.map_or([addresses, second_addresses], |first| [first, addresses]);
        let first_sequence = sequence.wrapping_sub(2 * RECONNECTION_GAP + 1);
        Some(vec![
            build_reset(first, first_sequence, DEFAULT_HOP_LIMIT),
            build_reset(second, sequence.wrapping_add(1), HOP_LIMIT),
        ])
    }

    /// Connects `stream` again, and captures its SYN.
    fn capture_syn(&self, stream: &TcpStream, addresses: Addresses) -> Option<(u32, Addresses)> {
        // This also resets the MSS.
        rustix::net::connect_unspec(stream).ok()?;
        SockRef::from(stream).set_tcp_mss(MARKER_MSS.into()).ok()?;
        // The other process can clear `O_NONBLOCK`.
        let connect = || _ = run_without_linger(|| rustix::net::connect(stream, &addresses.1));
        self.capture_packet(addresses, connect)
    }

    /// Returns the sequence number of the packet that `send` sends, and its addresses after the host's NAT.
    fn capture_packet(
        &self,
        (local, destination): Addresses,
        send: impl FnOnce(),
    ) -> Option<(u32, Addresses)> {
        let capture = self.capture.lock().unwrap_or_else(PoisonError::into_inner);
        let ignore_outgoing = |is_ignored: bool| {
            let value = libc::c_int::from(is_ignored);
            sys::set_option(
                &*capture,
                libc::SOL_PACKET,
                libc::PACKET_IGNORE_OUTGOING,
                value,
            )
        };
        ignore_outgoing(false).ok()?;
        send();
        ignore_outgoing(true).ok()?;
        let offset = IpLayout::for_address(self.address.ip()).header_bytes + tcp::SEQUENCE;
        let (mut packet, mut result) = ([0; headers::IPV6.header_bytes + tcp::OPTIONS], None);
        while rustix::net::recv(&*capture, &mut packet, RecvFlags::empty()).is_ok() {
            let (source, target) = headers::parse_flow(&packet)?;
            // The host may translate either.
            if source.port() == local.port() || (target == destination && target.port() != 0) {
                let sequence = u32::from_be_bytes(*packet[offset..].first_chunk()?);
                result = Some((sequence, (source, target)));
            }
        }
        result
    }
}
