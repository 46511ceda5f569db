//! Snapshots of a running endpoint. Their JSON form is the body of `GET /status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tframe_proto::{LatencyHistogram, Nanos};

/// Snapshot of an endpoint. Names are text from users and peers: escape them on output.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct EndpointStatus {
    /// The endpoint's name.
    pub name: String,
    /// The endpoint's incarnation, as 16 hexadecimal digits.
    pub incarnation: String,
    /// The bound address.
    pub address: SocketAddr,
    /// The device in use, or `tcp` for a TCP-only endpoint.
    pub device: String,
    /// Time since the endpoint was bound.
    pub uptime_ns: Nanos,
    /// Whether the endpoint has stopped, because a peer knows a later process of its name.
    #[serde(default)]
    pub is_superseded: bool,
    /// How often an engine has opened shards for an [`Endpoint`](crate::Endpoint)'s contending threads.
    #[serde(default)]
    pub shard_openings: u64,
    /// `None` without a `[tls]` table.
    #[serde(default)]
    pub tls: Option<crate::TlsStatus>,
    /// One entry per engine.
    pub engines: Vec<EngineStatus>,
    /// One entry per peer.
    pub peers: Vec<PeerStatus>,
    /// The most recent short messages that took more than 1 ms, oldest first.
    pub slow_messages: Vec<SlowMessage>,
}

impl EndpointStatus {
    /// Returns false if [`get_down_reason`](Self::get_down_reason) has a result.
    pub fn is_up(&self) -> bool {
        self.get_down_reason().is_none()
    }

    /// Returns why the endpoint carries no messages, if it does not.
    pub fn get_down_reason(&self) -> Option<&'static str> {
        if self.is_superseded {
            Some("a later process has superseded it")
        } else {
            (self.engines.is_empty()).then_some("its daemon is down or does not answer")
        }
    }

    /// Returns the sum over all engines of the counter `name`.
    pub fn sum_counter(&self, name: &str) -> u64 {
        self.engines
            .iter()
            .filter_map(|engine| engine.counters.get(name))
            .sum()
    }
}

/// Snapshot of one engine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[non_exhaustive]
pub struct EngineStatus {
    /// Age of this snapshot. It is large if the application has not polled the engine.
    pub age_ns: Nanos,
    /// Time spent neither sleeping nor polling in vain. Its rate of growth is the core's load.
    pub busy_ns: Nanos,
    /// Monotonic counters by name.
    pub counters: BTreeMap<String, u64>,
    /// Send-to-receipt latency of short messages.
    pub short_latency: Histogram,
    /// Send-to-receipt latency of long messages.
    pub long_latency: Histogram,
    /// Send-to-receipt latency of short replies, whose receipt may wait for other traffic.
    #[serde(default)]
    pub reply_latency: Histogram,
    /// Peers owned by this engine.
    pub peer_count: usize,
    /// Peers on a framed flow.
    pub framed_sessions: usize,
    /// Peers on kernel TCP.
    pub fallback_sessions: usize,
    /// Peers on a path without TLS. A rollout is complete when no endpoint has one.
    #[serde(default)]
    pub plaintext_sessions: usize,
    /// The peer's address and the cause of the last handshake that counts in `dropped_unauthenticated`.
    #[serde(default)]
    pub last_authentication_failure: Option<String>,
    /// Short messages and calls without an outcome.
    pub queued_short_messages: usize,
    /// Bytes of long messages without an outcome.
    pub queued_long_bytes: usize,
}

/// A latency distribution.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// `buckets[i]` counts latencies below `1024 << i` ns that are in no earlier bucket. The last
    /// bucket has no upper bound.
    pub buckets: Vec<u64>,
    /// Sum of all latencies.
    pub sum_ns: Nanos,
}

impl From<&LatencyHistogram> for Histogram {
    fn from(histogram: &LatencyHistogram) -> Self {
        Self {
            buckets: histogram.buckets.to_vec(),
            sum_ns: histogram.sum_ns,
        }
    }
}

/// Snapshot of one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct PeerStatus {
    /// `None` until the first handshake completes.
    pub name: Option<String>,
    /// The peer's incarnation, as 16 hexadecimal digits.
    pub incarnation: Option<String>,
    /// What the peer's certificate proves; `None` if its paths are plaintext.
    #[serde(default)]
    pub principal: Option<String>,
    /// Remote address of the path, or else the address being dialled.
    pub address: Option<SocketAddr>,
    /// Index of the engine that owns the peer.
    pub engine: usize,
    /// `framed` or `tcp`; `None` while no path is open.
    pub path: Option<String>,
    /// Whether long messages travel as tagged segments instead of chunk frames.
    pub tagged: bool,
    /// Why the session does not use tagged segments of full size, if it does not.
    pub degradation: Option<String>,
    /// Payload bytes per outgoing segment.
    pub segment_size: usize,
    /// Smoothed round-trip time.
    pub rtt_ns: Nanos,
    /// Messages without an outcome.
    pub unresolved_messages: usize,
    /// Messages accepted for this peer.
    pub messages_sent: u64,
    /// Messages received from this peer.
    pub messages_received: u64,
    /// Bytes retransmitted on the current flow.
    pub bytes_retransmitted: u64,
}

impl PeerStatus {
    pub(crate) fn new(engine: usize, peer: &tframe_proto::PeerStatus) -> Self {
        let identity = peer.identity.as_deref();
        Self {
            name: identity.map(|identity| identity.name.clone()),
            incarnation: identity.map(|identity| format_incarnation(identity.incarnation)),
            principal: identity.and_then(|identity| identity.principal.clone()),
            address: peer.address,
            engine,
            path: peer.path.map(|path| path.as_str().into()),
            tagged: peer.tagged,
            degradation: peer.degradation.map(String::from),
            segment_size: peer.segment_size,
            rtt_ns: peer.rtt_ns,
            unresolved_messages: peer.unresolved_messages,
            messages_sent: peer.messages_sent,
            messages_received: peer.messages_received,
            bytes_retransmitted: peer.bytes_retransmitted,
        }
    }
}

/// Where the time of a slow short message went, as seen by its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct SlowMessage {
    /// The receiver's name.
    pub peer: String,
    /// Message length in bytes.
    pub length: usize,
    /// Time since the receipt arrived.
    pub age_ns: Nanos,
    /// From acceptance to first transmission.
    pub send_queue_ns: Nanos,
    /// From first to last transmission.
    pub retransmission_ns: Nanos,
    /// From last transmission to the TCP acknowledgment.
    pub network_ns: Nanos,
    /// From the TCP acknowledgment to the receipt.
    pub reader_ns: Nanos,
    /// From last transmission to the receipt, if no TCP acknowledgment divides that time, as on kernel TCP.
    /// `network_ns` and `reader_ns` are then 0.
    pub network_and_reader_ns: Option<Nanos>,
}

impl SlowMessage {
    pub(crate) fn new(now: Nanos, message: &tframe_proto::SlowMessage) -> Self {
        Self {
            peer: message.peer.name.clone(),
            length: message.length,
            age_ns: now.saturating_sub(message.confirmed_at),
            send_queue_ns: message.send_queue_ns,
            retransmission_ns: message.retransmission_ns,
            network_ns: message.network_ns,
            reader_ns: message.reader_ns,
            network_and_reader_ns: message.network_and_reader_ns,
        }
    }
}

pub(crate) fn format_incarnation(incarnation: u64) -> String {
    format!("{incarnation:016x}")
}
