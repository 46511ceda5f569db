//! The wire format.

pub(crate) mod checksum;
pub(crate) mod cipher;
pub(crate) mod claim;
mod field;
pub(crate) mod frame;
pub(crate) mod hello;
pub(crate) mod host_packet;
pub(crate) mod offer;
pub(crate) mod packet;
mod plain;
#[doc(hidden)]
pub mod record;
pub(crate) mod sealed;
pub(crate) mod tag;

pub use offer::{OFFER_PREFIX, starts_with_offer};
pub(crate) use plain::HeaderTemplate;
pub use plain::PlainSegment;

/// The only protocol version that this implementation speaks.
pub const VERSION: u8 = 6;

/// The largest window scale that a flow applies. The smallest tag then advertises 4 MiB.
pub(crate) const WINDOW_SCALE: u8 = 7;

/// Smallest segment size of a flow. Every handshake record fits in it.
pub(crate) const MIN_SEGMENT_BYTES: usize = 400;

/// Largest segment size of a flow: a 9,000-byte MTU less the IPv4 and TCP headers.
pub(crate) const MAX_SEGMENT_BYTES: usize = 8960;
