//! Counters of the kernel TCP baselines.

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
