//! The sequence number of an unanswered SYN, on a socket that another process also holds.
//!
//! Repair mode would give that process `CAP_NET_ADMIN` over the socket. But Linux continues a socket's
//! sequence numbers in its next connection, so a SYN to the host's own address discloses them.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Mutex, PoisonError};

use rustix::net::RecvFlags;
use socket2::{Domain, Socket, Type};

use super::replace_port;
use crate::headers::{self, IpLayout, tcp};
use crate::interface::{LOOPBACK_INDEX, get_process_vrf};
use crate::{filter, run_without_linger, sys};

/// What `tcp_disconnect` adds to the next sequence number if the peer has advertised no window.
const RECONNECTION_GAP: u32 = 2;

/// Captures the SYNs that the host sends to port 0 of one of its addresses, where nothing can listen.
pub struct SequenceReader {
    /// With port 0.
    address: SocketAddr,
    /// A packet socket. The kernel clones outgoing packets for it only during a read.
    capture: Mutex<Socket>,
}

impl SequenceReader {
    /// Opens a reader for the streams of the IP address of `address`. This needs `CAP_NET_RAW`.
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let capture = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), None)?;
        capture.attach_filter(&filter::build_sequence_filter(address.ip()))?;
        let interface_index = match get_process_vrf()? {
            0 => LOOPBACK_INDEX,
            vrf_index => vrf_index,
        };
        sys::bind_packet_socket(&capture, interface_index)?;
        Ok(Self {
            address: replace_port(address, 0),
            capture: capture.into(),
        })
    }

    /// Ends the connection attempt of `stream`, and returns the sequence number that follows its SYN.
    pub(super) fn take_sequence(&self, stream: &TcpStream) -> Option<u32> {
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
        _ = run_without_linger(|| rustix::net::connect(stream, &self.address));
        ignore_outgoing(true).ok()?;
        let local_port = stream.local_addr().ok()?.port();
        let offset = IpLayout::for_address(self.address.ip()).header_bytes + tcp::SEQUENCE;
        let (mut packet, mut sequence) = ([0; headers::IPV6.header_bytes + tcp::OPTIONS], None);
        while rustix::net::recv(&*capture, &mut packet, RecvFlags::empty()).is_ok() {
            if headers::parse_flow(&packet)?.0.port() == local_port {
                sequence = Some(u32::from_be_bytes(*packet[offset..].first_chunk()?));
            }
        }
        Some(sequence?.wrapping_sub(RECONNECTION_GAP))
    }
}
