//! NIC offloads. The transmit queue and the link are in `port`.

mod coalescing;
mod rss;
mod segmentation;

pub use coalescing::{Burst, Coalescer};
pub use rss::Rss;
pub use segmentation::segment_packet;
