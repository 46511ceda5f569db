//! The division of packets between a host's kernel and its device, as the socket filters make it.

use tframe_fabric::{Header, flags};
use tframe_proto::wire::starts_with_offer;

/// Returns whether the options start as Linux's do: NOP, NOP, timestamps.
#[inline]
pub fn has_kernel_timestamps(header: &Header) -> bool {
    header.options.as_slice().starts_with(&[1, 1, 8, 10])
}

#[inline]
pub fn reaches_device(header: &Header, payload: &[u8]) -> bool {
    !has_kernel_timestamps(header) || starts_with_offer(payload)
}

/// Returns whether the window or the options show that no kernel sent the segment.
#[inline]
pub fn is_framed(header: &Header) -> bool {
    !header.has_flag(flags::SYN | flags::RST)
        && (header.window >= 0x8000 || header.options.as_slice().starts_with(&[8, 10]))
}

/// Returns whether the segment is a SYN that the listener's filter leaves to the engine.
#[inline]
pub fn is_claim_probe(header: &Header) -> bool {
    let options = header.options.as_slice();
    header.has_flag(flags::SYN) && options.len() == 12 && options.starts_with(&[8, 10])
}
