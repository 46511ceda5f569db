//! Endpoint settings and protocol constants.

use std::net::SocketAddr;

use ipnet::IpNet;

use crate::{Link, MICROSECOND, MILLISECOND, Nanos};

/// Messages of at most this length are short: they have their own budget and are sent first.
pub const SHORT_MESSAGE_BYTES: usize = 1024;

/// A message is delivered only while its sender has proved, within this time, that it is running.
/// A starting endpoint is silent for slightly longer than this.
pub const LEASE_NS: Nanos = 300 * MILLISECOND;

/// Settings of one endpoint, shared by its engines.
#[derive(Clone, Debug)]
pub struct Config {
    /// Stable identity of the endpoint, 1 to 255 bytes.
    pub name: String,
    /// Random value, different at each start.
    pub incarnation: u64,
    /// Secret seed for sequence numbers, nonces and jitter.
    pub seed: u64,
    /// The address that the driver has bound exclusively.
    pub address: SocketAddr,
    /// The forwarded address at which peers reach an endpoint behind NAT. It lets a peer that
    /// sends to this address use the flow that this endpoint opened.
    pub advertised_address: Option<SocketAddr>,
    /// Source ports for outgoing flows, reserved by the driver. Empty makes the endpoint TCP-only.
    pub dial_ports: Vec<u16>,
    /// Largest IP packet on the wire.
    pub mtu: usize,
    /// Largest IP packet that the device segments. At most `mtu` disables segmentation offload.
    pub max_burst_bytes: usize,
    /// The link that the endpoint is attached to. Endpoints on one link share clones of it.
    pub link: Link,
    /// Number of engines.
    pub engine_count: usize,
    /// DSCP of short messages, control frames and pure ACKs. Long messages use 0.
    pub short_dscp: u8,
    /// Subnets that peers may be in. Empty allows all.
    pub allowed_subnets: Vec<IpNet>,
    /// Bounds on queues and tables.
    pub limits: Limits,
    /// Congestion-control parameters, for experiments.
    pub tuning: Tuning,
}

impl Config {
    /// Returns the settings of a TCP-only endpoint with one engine on a link of unknown rate.
    pub fn new(name: String, address: SocketAddr, incarnation: u64, seed: u64) -> Self {
        Self {
            name,
            incarnation,
            seed,
            address,
            advertised_address: None,
            dial_ports: Vec::new(),
            mtu: 1500,
            max_burst_bytes: 65_535,
            link: Link::new(None),
            engine_count: 1,
            short_dscp: 46,
            allowed_subnets: Vec::new(),
            limits: Limits::default(),
            tuning: Tuning::default(),
        }
    }
}

/// Bounds on queues and tables. Totals apply to each engine unless stated otherwise. A reply is
/// accepted up to twice the send limits.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Largest message sent or received.
    pub max_message_bytes: usize,
    /// Short messages and calls without an outcome, to one peer.
    pub short_messages_per_peer: usize,
    /// Short messages and calls without an outcome, in total.
    pub short_messages: usize,
    /// Bytes of long messages without an outcome, to one peer.
    pub long_bytes_per_peer: usize,
    /// Bytes of long messages without an outcome, in total.
    pub long_bytes: usize,
    /// Short messages received and not yet dequeued.
    pub receive_short_messages: usize,
    /// Bytes of long messages in reassembly or not yet dequeued.
    pub receive_long_bytes: usize,
    /// Open paths of the endpoint. At the limit, the least recently used idle path is closed.
    pub flow_budget: usize,
    /// Peers that the endpoint keeps state for.
    pub max_peers: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_message_bytes: 4 << 20,
            short_messages_per_peer: 8192,
            short_messages: 65_536,
            long_bytes_per_peer: 128 << 20,
            long_bytes: 512 << 20,
            receive_short_messages: 65_536,
            receive_long_bytes: 256 << 20,
            flow_budget: 16_384,
            max_peers: 32_768,
        }
    }
}

/// How a receiver sizes its grants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CongestionControl {
    /// A link budget, and per-message windows that shrink when granted bytes arrive late.
    #[default]
    DelayWindow,
    /// The link budget alone. It improves the median slowdown of long messages by about 6%, and is
    /// off because short p99 rises by 60%. For comparisons only (`journal/congestion-control.md`).
    GrantsOnly,
    /// Homa's default parameters: 400 KB of grants, 40 KB unscheduled, 64 KB bursts. It saves a few
    /// packets, and is off because it needs switch priorities. For comparisons only (same entry).
    Homa,
}

/// Congestion-control parameters. The defaults suit every link rate.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How grants are sized.
    pub congestion_control: CongestionControl,
    /// Wire time of one burst of long data while short messages are being sent or received.
    pub burst_ns: Nanos,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            congestion_control: CongestionControl::default(),
            burst_ns: 2 * MICROSECOND,
        }
    }
}
