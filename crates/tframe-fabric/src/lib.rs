//! Models of NICs, switches and middleboxes for testing tframe.
//!
//! The crate does no I/O and reads no clock: a driver supplies packets and times, in nanoseconds.
//! It has its own packet parser, so a mistake in the transport's parser cannot cancel out.
//!
//! ```
//! use bytes::Bytes;
//! use tframe_fabric::{Header, Layout, Network, NetworkConfig, Outbox, Packet, flags};
//!
//! let network = Network::new(NetworkConfig::default(), 4)?;
//! let mut partition = network.create_partitions(Layout::Single, 1).remove(0);
//! let source = std::net::SocketAddrV4::new(network.get_host_address(3), 40000);
//! let syn = Header::new_tcp(source, network.get_peer_address(3, 0, 7000), flags::SYN);
//!
//! let mut outbox = Outbox::default();
//! partition.send(0, 3, Packet::new(syn, Bytes::new()), None, &mut outbox);
//! partition.advance(10_000, &mut outbox);
//! assert_eq!(outbox.deliveries[0].host, 0);
//! # Ok::<(), tframe_fabric::ConfigError>(())
//! ```

mod config;
mod event_queue;
mod expiring_map;
mod faults;
mod firewall;
mod floor;
mod forgery;
mod middlebox;
mod nat;
mod network;
mod nic;
mod options;
mod output;
mod packet;
mod partition;
mod port;
mod star;
mod stats;
mod switch;
mod validation;

pub use config::*;
pub use firewall::Firewall;
pub use floor::{FloorMessage, compute_floor};
pub use network::{
    FORWARDED_PORT_COUNT, LOAD_BALANCER_ADDRESS, Layout, MAX_HOST_COUNT, NAT_ADDRESS, Network,
    SERVICE_PORT, get_wire_bytes,
};
pub use nic::{Burst, Coalescer, Rss, segment_packet};
pub use options::TcpOptions;
pub use output::{Delivery, Outbox, Output, Transit};
pub use packet::{
    Checksum, Header, MAX_HEADER_LEN, Packet, ParseError, Payload, Protocol, Stage, flags,
};
pub use partition::Partition;
pub use star::{LinkCursor, MiddleboxPath, SharedLink};
pub use stats::{DropCount, DropReason, Stats};
pub use validation::ConfigError;
