//! The wire format.

pub(crate) mod checksum;
pub(crate) mod frame;
pub(crate) mod hello;
pub(crate) mod packet;
pub(crate) mod record;
pub(crate) mod tag;

/// Window field of a framed SYN or SYN-ACK. A SYN is framed if it has this window or has PSH set.
pub const SYN_WINDOW: u16 = 0xf7a3;

/// The protocol version that this implementation speaks.
pub const VERSION: u64 = 1;

/// Window scale offered in a SYN. The smallest tag then advertises 4 MiB.
pub(crate) const WINDOW_SCALE: u8 = 7;

/// Smallest segment size of a flow. Every handshake record fits in it.
pub(crate) const MIN_SEGMENT_BYTES: usize = 400;

/// Largest segment size of a flow: a 9,000-byte MTU less the IPv4 and TCP headers.
pub(crate) const MAX_SEGMENT_BYTES: usize = 8960;
