//! Socket options for the kernel TCP baselines.

use std::io;
use std::os::fd::AsFd;

use crate::sys;

/// Indexes of `tcpi_bytes_sent` and `tcpi_bytes_retrans` in `tcp_info`, taken as 64-bit words.
const BYTES_SENT: usize = 25;
const BYTES_RETRANSMITTED: usize = 26;

/// Limits the window that a TCP socket advertises.
pub fn set_tcp_window_clamp(socket: impl AsFd, bytes: u32) -> io::Result<()> {
    sys::set_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, bytes)
}

/// Limits the rate at which a socket transmits.
pub fn set_max_pacing_rate(socket: impl AsFd, bytes_per_second: u64) -> io::Result<()> {
    sys::set_option(
        socket,
        libc::SOL_SOCKET,
        libc::SO_MAX_PACING_RATE,
        bytes_per_second,
    )
}

/// Returns the payload bytes that a TCP socket has sent, and how many of them were retransmissions.
pub fn get_tcp_byte_counts(socket: impl AsFd) -> io::Result<(u64, u64)> {
    // SAFETY: Every bit pattern is a valid array of integers.
    let info: [u64; BYTES_RETRANSMITTED + 1] =
        unsafe { sys::get_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO)? };
    Ok((info[BYTES_SENT], info[BYTES_RETRANSMITTED]))
}
