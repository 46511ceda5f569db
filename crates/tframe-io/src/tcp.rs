//! Counters and options of kernel TCP sockets.

use std::io;
use std::os::fd::AsFd;

use crate::sys;

/// Indexes of `tcpi_bytes_sent` and `tcpi_bytes_retrans` in `tcp_info`, taken as 64-bit words.
const BYTES_SENT: usize = 25;
const BYTES_RETRANSMITTED: usize = 26;

/// Returns the payload bytes that a TCP socket has sent, and how many of them were retransmissions.
pub fn get_tcp_byte_counts(socket: impl AsFd) -> io::Result<(u64, u64)> {
    // SAFETY: Every bit pattern is a valid array of integers.
    let info: [u64; BYTES_RETRANSMITTED + 1] =
        unsafe { sys::get_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO)? };
    Ok((info[BYTES_SENT], info[BYTES_RETRANSMITTED]))
}

/// Lets `connect` choose the port of a socket that is bound to port 0. Otherwise `bind` searches for
/// a port that no connection uses, which is slow with thousands of connections.
pub fn defer_port_selection(socket: impl AsFd) -> io::Result<()> {
    sys::set_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)
}
