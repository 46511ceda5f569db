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
use crate::{filter, run_without_linger, stream, sys};

/// What `tcp_disconnect` adds to the next sequence number if the peer has advertised no window.
const RECONNECTION_GAP: u32 = 2;
/// It identifies a second SYN to the peer, which then passes no router.
const HOP_LIMIT: u8 = 1;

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
        capture.attach_filter(&filter::build_sequence_filter(address.ip(), HOP_LIMIT))?;
        sys::bind_packet_socket(&capture, 0)?;
        Ok(Self {
            address: replace_port(address, 0),
            capture: capture.into(),
            has_port_translation: false.into(),
        })
    }

    /// Ends the attempt of `stream` to connect to `remote`. Returns the sequence number that follows its
    /// SYN, and the RST for the second SYN if that has left the host.
    pub(super) fn take_sequence(
        &self,
        stream: &TcpStream,
        remote: SocketAddr,
    ) -> Option<(u32, Option<Vec<u8>>)> {
        match remote {
            SocketAddr::V4(_) => stream.set_ttl(HOP_LIMIT.into()),
            SocketAddr::V6(_) => SockRef::from(stream).set_unicast_hops_v6(HOP_LIMIT.into()),
        }
        .ok()?;
        // Nothing can listen on port 0.
        if let Some(sequence) = self.capture_syn(stream, self.address) {
            return Some((sequence.wrapping_sub(RECONNECTION_GAP), None));
        }
        if self.has_port_translation.load(Ordering::Relaxed) {
            return None;
        }
        // The output chain has dropped that SYN. Only `remote` is known to pass it.
        let sequence = self.capture_syn(stream, remote);
        // A SYN that was not captured may have left too, and from another port.
        let [first, second] = sequence.map_or([0; 2], |sequence| {
            [
                sequence.wrapping_sub(2 * RECONNECTION_GAP + 1),
                sequence.wrapping_add(1),
            ]
        });
        let reset = stream::build_reset(stream.local_addr().ok()?, remote, second, HOP_LIMIT, &[]);
        Some((first, Some(reset)))
    }

    /// Connects `stream` again, and returns the sequence number of its SYN.
    fn capture_syn(&self, stream: &TcpStream, destination: SocketAddr) -> Option<u32> {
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
        rustix::net::connect_unspec(stream).ok()?;
        ignore_outgoing(false).ok()?;
        // The other process can clear `O_NONBLOCK`.
        _ = run_without_linger(|| rustix::net::connect(stream, &destination));
        ignore_outgoing(true).ok()?;
        let local = stream.local_addr().ok()?;
        let offset = IpLayout::for_address(self.address.ip()).header_bytes + tcp::SEQUENCE;
        let (mut packet, mut sequence) = ([0; headers::IPV6.header_bytes + tcp::OPTIONS], None);
        while rustix::net::recv(&*capture, &mut packet, RecvFlags::empty()).is_ok() {
            let (source, target) = headers::parse_flow(&packet)?;
            // The host may translate either.
            if source.port() == local.port() || (target == destination && target.port() != 0) {
                (self.has_port_translation)
                    .fetch_or(source.port() != local.port(), Ordering::Relaxed);
                sequence = Some(u32::from_be_bytes(*packet[offset..].first_chunk()?));
            }
        }
        sequence
    }
}
