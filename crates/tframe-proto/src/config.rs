//! Endpoint settings.

use std::net::SocketAddr;
use std::sync::Arc;

use ipnet::IpNet;

use crate::authentication::Authenticator;
use crate::collections::BufferPool;
use crate::congestion::{Link, Tuning};
use crate::limits::Limits;

/// Settings of one endpoint, shared by its engines.
#[derive(Clone, Debug)]
pub struct Config {
    /// Stable identity of the endpoint, 1 to 255 bytes.
    pub name: String,
    /// Random value, different at each start.
    pub incarnation: u64,
    /// Orders the incarnations of `name` ahead of their start times. `None` counts as 0.
    pub fencing_token: Option<u64>,
    /// Where the generations of peer and message identifiers start. Each endpoint, and each later
    /// engine of one, gets a distant value, so that the identifiers of another match nothing.
    pub first_generation: u32,
    /// When the application bound its address, if that was before this engine started.
    pub process_start_time: Option<crate::Nanos>,
    /// Equal for all endpoints that read the same monotonic clock, and new at each boot. 0 if unknown.
    pub boot_id: u64,
    /// Seed for jitter, and with `entropy` for keys and secrets.
    pub seed: u64,
    /// Random bytes from the operating system. Only a simulation may leave them zero.
    pub entropy: [u8; 24],
    /// The address that the driver has bound exclusively.
    pub address: SocketAddr,
    /// Whether the kernel chose the port. With a default name, such an endpoint is ready at once.
    pub has_ephemeral_port: bool,
    /// The forwarded address at which peers reach an endpoint behind NAT. It lets a peer that
    /// sends to this address use the flow that this endpoint opened.
    pub advertised_address: Option<SocketAddr>,
    /// Source ports for first dials, claim probes and pings, reserved by the driver. Empty makes the endpoint TCP-only.
    pub dial_ports: Vec<u16>,
    /// Whether the device reaches its peers over a link that kernel TCP does not use.
    pub has_separate_link: bool,
    /// Whether a peer that states such a link is believed. Only a shared-memory device can have one.
    pub accepts_separate_link: bool,
    /// Whether the driver can send and receive single packets through the host's IP layer.
    pub has_raw_sockets: bool,
    /// Largest IP packet on the wire.
    pub mtu: usize,
    /// Largest IP packet that the device segments. At most `mtu` disables segmentation offload.
    pub max_burst_bytes: usize,
    /// The link that the endpoint is attached to. Endpoints on one link share clones of it.
    pub link: Link,
    /// Reads the clock for the last check of a reply or a long message, which may follow a pause in the middle of a pass. The
    /// default returns 0, for a driver that is never paused there.
    pub read_clock: fn() -> crate::Nanos,
    /// After this long without a packet, a peer whose path has failed counts as disconnected.
    pub silence_timeout_ns: crate::Nanos,
    /// The lease that this endpoint states, in whole milliseconds from `LEASE_NS` to `MAX_LEASE_NS`. A pair
    /// uses the shorter of its two.
    pub lease_ns: crate::Nanos,
    /// The longest lease that a predecessor may have stated. The start waits for the longer of the two.
    pub predecessor_lease_ns: crate::Nanos,
    /// The buffers of records and long messages. Endpoints in one process may share clones of it.
    pub buffer_pool: BufferPool,
    /// Number of engines.
    pub engine_count: usize,
    /// A lasting light load is gathered on as few as this many engines.
    pub min_engine_count: usize,
    /// Subflows to keep open to each peer that has unresolved messages. Above 1 it spends firewall
    /// entries that load has not asked for: raise it to put extra subflows under faults. See
    /// `journal/subflows.md`.
    pub min_parallel_subflows: usize,
    /// DSCP of short messages, control frames and pure ACKs. Long messages use 0, and so does
    /// everything by default: a second DSCP lets priority switches reorder a flow, which some firewalls
    /// punish. See `journal/loss-recovery.md`.
    pub short_dscp: u8,
    /// Whether flows are ECN-capable.
    pub ecn: bool,
    /// Whether long messages may travel as tagged segments. Otherwise the window field is constant.
    pub tags: bool,
    /// Subnets that peers may be in. Empty allows all.
    pub allowed_subnets: Vec<IpNet>,
    /// Bounds on queues and tables.
    pub limits: Limits,
    /// Whether the device sends and receives without system calls. The engine then runs often enough to
    /// keep its link busy with short queues.
    pub has_cheap_packets: bool,
    /// Congestion-control parameters, for experiments.
    pub tuning: Tuning,
    /// The endpoint's credentials. Without them every path is plaintext, and any peer may take any name.
    pub authenticator: Option<Arc<dyn Authenticator>>,
}

impl Config {
    /// The length of `dial_ports` for which the dial policy is designed.
    pub const DIAL_PORT_COUNT: usize = 12;

    /// Returns the `dial_ports` that open connections. The last third is left to claim probes and pings,
    /// whose half-open firewall entries would make a dial fail.
    pub(crate) fn get_connection_ports(&self) -> &[u16] {
        &self.dial_ports[..self.dial_ports.len() - self.dial_ports.len() / 3]
    }

    /// Returns the settings of a TCP-only endpoint with one engine on a link of unknown rate.
    pub fn new(name: String, address: SocketAddr, incarnation: u64, seed: u64) -> Self {
        Self {
            name,
            incarnation,
            fencing_token: None,
            first_generation: 0,
            process_start_time: None,
            boot_id: 0,
            seed,
            entropy: [0; 24],
            address,
            has_ephemeral_port: false,
            advertised_address: None,
            dial_ports: Vec::new(),
            has_separate_link: false,
            accepts_separate_link: false,
            has_raw_sockets: false,
            mtu: 1500,
            max_burst_bytes: 65_535,
            link: Link::new(None),
            read_clock: || 0,
            lease_ns: crate::LEASE_NS,
            predecessor_lease_ns: crate::LEASE_NS,
            silence_timeout_ns: crate::timeouts::SILENCE_TIMEOUT_NS,
            buffer_pool: BufferPool::default(),
            engine_count: 1,
            min_engine_count: usize::MAX,
            min_parallel_subflows: 1,
            short_dscp: 0,
            ecn: true,
            tags: true,
            allowed_subnets: Vec::new(),
            limits: Limits::default(),
            has_cheap_packets: false,
            tuning: Tuning::default(),
            authenticator: None,
        }
    }
}
