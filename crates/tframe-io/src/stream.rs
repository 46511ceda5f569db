//! Kernel TCP sockets, which carry every handshake and the sessions in fallback.

use std::borrow::Borrow;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::time::Duration;

use internet_checksum::Checksum;
use socket2::{Domain, SockRef, Socket, Type};
use tframe_proto::{CloseMode, TcpParameters};

use crate::headers::{IPV4_WITHOUT_OPTIONS, PROTOCOL_TCP, tcp};
use crate::sys;

/// Unsent bytes in a stream's socket, behind which a later short message waits.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The largest window field that does not look like a tag.
const MAX_RAW_WINDOW: usize = 32_767;
const MAX_RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const SO_BUF_LOCK: libc::c_int = 72;
/// An interface index that the kernel does not assign.
const ABSENT_INTERFACE_INDEX: u32 = i32::MAX as u32;

pub(crate) const DEFAULT_HOP_LIMIT: u8 = 64;
pub(crate) const MAX_HOP_LIMIT: u8 = 255;

/// The leading fields of the kernel's `tcp_info`.
#[repr(C)]
struct TcpInfo {
    _states: [u8; 5],
    options: u8,
    window_scales: u8,
    _timeouts: [u8; 9],
    send_segment_size: u32,
    _counters: [u32; 12],
    rtt_us: u32,
}

/// Bits of `TcpInfo::options`.
const HAS_TIMESTAMPS: u8 = 1;
const HAS_SACK: u8 = 2;

/// Opens a socket with the options of a stream. Accepted sockets inherit them.
pub(crate) fn open_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    if address.is_ipv6() {
        // Framed packets have flow label 0, and a router that hashes the label must send them where it
        // sent their handshake.
        sys::set_option(&socket, libc::IPPROTO_IPV6, libc::IPV6_AUTOFLOWLABEL, 0)?;
    }
    // The first window is small in case the scale is refused. Unlocking the buffer makes the
    // kernel offer its usual scale regardless. Before Linux 5.15 it cannot be unlocked.
    let unlock_buffer = || sys::set_option(&socket, libc::SOL_SOCKET, SO_BUF_LOCK, 0);
    if unlock_buffer().is_ok() {
        // The window is half of the buffer, and the peer limits its segments to half of the window.
        sys::set_receive_buffer(&socket, 2 * MAX_RAW_WINDOW)?;
        unlock_buffer()?;
    }
    Ok(socket)
}

/// Returns what an established connection has negotiated, and keeps its window field below 32768,
/// so that a middlebox that drops tagged segments passes the stream.
pub(crate) fn configure_connection(stream: &TcpStream) -> io::Result<TcpParameters> {
    // SAFETY: `TcpInfo` consists of integers.
    let info: TcpInfo = unsafe { sys::get_option(stream, libc::IPPROTO_TCP, libc::TCP_INFO)? };
    let mut scales = [info.window_scales & 0xf, info.window_scales >> 4];
    if cfg!(target_endian = "big") {
        scales.reverse();
    }
    let [send_window_scale, receive_window_scale] = scales;
    let window = (MAX_RAW_WINDOW << receive_window_scale).min(MAX_RECEIVE_BUFFER_BYTES);
    // Buffer autotuning would overwrite the clamp. A fixed buffer turns it off.
    sys::set_receive_buffer(stream, window)?;
    let clamp = window as libc::c_int;
    sys::set_option(stream, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, clamp)?;
    // Each step of a handshake then carries the acknowledgment of the previous one.
    sys::set_option(stream, libc::IPPROTO_TCP, libc::TCP_QUICKACK, 0)?;
    Ok(TcpParameters {
        local_port: stream.local_addr()?.port(),
        segment_size: info.send_segment_size as usize,
        send_window_scale,
        receive_window_scale,
        rtt_ns: u64::from(info.rtt_us) * 1000,
        has_sack: info.options & HAS_SACK != 0,
        has_timestamps: info.options & HAS_TIMESTAMPS != 0,
        ..TcpParameters::default()
    })
}

/// Leaves the packets of `stream` without a route. This needs `CAP_NET_RAW` only if the socket is bound
/// to an interface already, as in a VRF or on a link-local address.
pub(crate) fn remove_route(stream: &TcpStream) -> io::Result<()> {
    sys::set_option(
        stream,
        libc::SOL_SOCKET,
        libc::SO_BINDTOIFINDEX,
        ABSENT_INTERFACE_INDEX,
    )
}

/// Makes a TCP socket of `address` ignore every packet with a lower hop limit than [`MAX_HOP_LIMIT`],
/// and so every framed one. Unlike a filter, this needs no capability.
pub(crate) fn ignore_remote_packets(socket: impl AsFd, address: SocketAddr) -> io::Result<()> {
    let (level, name) = match address {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MINTTL),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MINHOPCOUNT),
    };
    sys::set_option(socket, level, name, libc::c_int::from(MAX_HOP_LIMIT))
}

/// Returns the count of bytes that the kernel has received in order, modulo 2^32.
pub(crate) fn read_received_bytes(stream: &TcpStream) -> io::Result<u32> {
    /// The index of `tcpi_bytes_received` in `tcp_info`, taken as 64-bit words.
    const INDEX: usize = 16;
    // SAFETY: Every bit pattern is a valid array of integers.
    let info: [u64; INDEX + 1] =
        unsafe { sys::get_option(stream, libc::IPPROTO_TCP, libc::TCP_INFO)? };
    Ok(info[INDEX] as u32)
}

/// Closes an established connection.
pub fn close_stream(stream: impl Borrow<TcpStream>, mode: CloseMode) {
    let stream = stream.borrow();
    if mode == CloseMode::Silent {
        // After a failure the peer receives the RST, and the handshake is repeated.
        let _ = remove_route(stream);
    }
    if mode != CloseMode::Orderly {
        // This cannot fail on a TCP socket.
        let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
        // Unlike closing, this also takes effect while a forked child holds the descriptor.
        let _ = rustix::net::connect_unspec(stream);
    }
}

/// Returns whether `stream` waits for the answer to its SYN to `remote`.
pub(crate) fn is_connecting(stream: &TcpStream, remote: SocketAddr) -> bool {
    // Unlike `getpeername`, the option has a value before the handshake completes.
    let (level, name) = (libc::SOL_SOCKET, libc::SO_PEERNAME);
    // SAFETY: Both structures consist of integers.
    let destination = unsafe {
        match remote {
            SocketAddr::V4(_) => {
                sys::get_option(stream, level, name).map(|peer: libc::sockaddr_in| {
                    (
                        IpAddr::from(peer.sin_addr.s_addr.to_ne_bytes()),
                        peer.sin_port,
                    )
                })
            }
            SocketAddr::V6(_) => sys::get_option(stream, level, name)
                .map(|peer: libc::sockaddr_in6| (peer.sin6_addr.s6_addr.into(), peer.sin6_port)),
        }
    };
    destination.ok() == Some((remote.ip(), remote.port().to_be())) && stream.peer_addr().is_err()
}

/// Returns the stream's next sequence number. Only repair mode discloses it, which needs `CAP_NET_ADMIN`.
pub(crate) fn read_send_sequence(stream: &TcpStream) -> io::Result<u32> {
    const REPAIR_ON: libc::c_int = 1;
    const REPAIR_OFF_WITHOUT_PROBE: libc::c_int = -1;
    const SEND_QUEUE: libc::c_int = 2;
    let set_option = |name, value| sys::set_option(stream, libc::IPPROTO_TCP, name, value);
    set_option(libc::TCP_REPAIR, REPAIR_ON)?;
    let sequence = set_option(libc::TCP_REPAIR_QUEUE, SEND_QUEUE).and_then(|()| {
        // SAFETY: The option is an integer.
        unsafe { sys::get_option(stream, libc::IPPROTO_TCP, libc::TCP_QUEUE_SEQ) }
    });
    set_option(libc::TCP_REPAIR, REPAIR_OFF_WITHOUT_PROBE)?;
    sequence
}

/// Returns the IP packet of a RST without ACK.
pub(crate) fn build_reset(
    source: SocketAddr,
    destination: SocketAddr,
    sequence: u32,
    hop_limit: u8,
    options: &[u8],
) -> Vec<u8> {
    let tcp_length = (tcp::OPTIONS + options.len()) as u8;
    let list_octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let addresses = [source, destination].map(list_octets).concat();
    let mut segment = [&[0; tcp::OPTIONS], options].concat();
    segment[tcp::SOURCE_PORT..][..2].copy_from_slice(&source.port().to_be_bytes());
    segment[tcp::DESTINATION_PORT..][..2].copy_from_slice(&destination.port().to_be_bytes());
    segment[tcp::SEQUENCE..][..4].copy_from_slice(&sequence.to_be_bytes());
    segment[tcp::DATA_OFFSET] = tcp_length << 2;
    segment[tcp::FLAGS] = tcp::RST;
    let mut checksum = Checksum::new();
    for bytes in [&addresses[..], &[0, PROTOCOL_TCP, 0, tcp_length], &segment] {
        checksum.add_bytes(bytes);
    }
    segment[tcp::CHECKSUM..][..2].copy_from_slice(&checksum.checksum());
    // The kernel fills in the length and the checksum of an IPv4 header.
    let fields: &[u8] = if source.is_ipv4() {
        &[
            IPV4_WITHOUT_OPTIONS,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            hop_limit,
            PROTOCOL_TCP,
            0,
            0,
        ]
    } else {
        &[0x60, 0, 0, 0, 0, tcp_length, PROTOCOL_TCP, hop_limit]
    };
    [fields, &addresses, &segment].concat()
}
