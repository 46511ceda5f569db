//! One polled interface over tframe and its baselines, so that a load generator treats them alike.
//!
//! A driver owns one [`Transport`] per core and repeats: [`poll`](Transport::poll), handle the
//! events, send, [`flush`](Transport::flush), and optionally [`wait`](Transport::wait).

mod baseline;
mod calls;
pub(crate) mod framed;
mod quic;
mod tcp;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use tframe_proto::{Delivery, FailureReason, Payload, SendError};

use crate::workload::{Body, Role};

/// The protocol under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum TransportKind {
    /// tframe.
    Framed,
    /// One kernel TCP connection per pair, with TCP_NODELAY.
    Tcp,
    /// Kernel TCP with separate short and long connections, DSCP, batched writes and tuned buffers.
    TcpTuned,
    /// quinn, with one stream per message. It uses UDP on the same port number.
    Quic,
}

impl TransportKind {
    /// Returns the name used on the command line and in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Framed => "framed",
            Self::Tcp => "tcp",
            Self::TcpTuned => "tcp-tuned",
            Self::Quic => "quic",
        }
    }
}

/// Settings of one host's transport.
#[derive(Clone, Debug)]
pub struct TransportConfig {
    /// The protocol.
    pub kind: TransportKind,
    /// Identifies this host to its peers, which see it as the `source` of its messages.
    pub host_index: u32,
    /// The local address to bind.
    pub address: SocketAddr,
    /// The forwarded address at which peers reach a host behind NAT.
    pub advertised_address: Option<SocketAddr>,
    /// Number of [`Transport`] values to create, one per thread.
    pub core_count: usize,
    /// Rate of the host's link, if it is limited.
    pub link_bits_per_second: Option<u64>,
    /// Expected round-trip time of the idle network. The baselines size their buffers from it.
    pub round_trip: Duration,
    /// Time until a send or call fails.
    pub timeout: Duration,
    /// Makes `framed` use the host side of the ring link at this path instead of a kernel device.
    pub ring: Option<PathBuf>,
    /// Further settings of `framed`. The fields above replace its name, advertised address, engine
    /// count and link rate.
    pub framed: tframe::Config,
}

impl TransportConfig {
    /// Returns the settings of a one-core host on an unlimited link, without NAT.
    pub fn new(kind: TransportKind, address: SocketAddr) -> Self {
        Self {
            kind,
            host_index: 0,
            address,
            advertised_address: None,
            core_count: 1,
            link_bits_per_second: None,
            round_trip: Duration::from_micros(50),
            timeout: Duration::from_secs(5),
            ring: None,
            framed: tframe::Config::default(),
        }
    }

    /// Returns the bytes that the link carries in two round trips, if its rate is known. The tuned
    /// baselines derive their windows for long messages from it.
    fn get_window_bytes(&self) -> Option<usize> {
        let bytes = self.link_bits_per_second? as f64 / 8.0 * 2.0 * self.round_trip.as_secs_f64();
        Some((bytes as usize).clamp(8 << 10, 4 << 20))
    }
}

/// Identifies a received request. It is valid on the [`Transport`] that returned it.
#[derive(Clone, Copy, Debug)]
pub struct RequestId(RequestSource);

#[derive(Clone, Copy, Debug)]
enum RequestSource {
    Framed(tframe_proto::MessageId),
    Baseline { connection: u64, call: u64 },
}

/// The role of a received message.
#[derive(Clone, Copy, Debug)]
pub enum MessageKind {
    /// From [`Transport::send`].
    OneWay,
    /// From [`Transport::call`].
    Request(RequestId),
    /// The successful outcome of a call.
    Reply {
        /// The call's tag.
        tag: u64,
    },
}

/// A delivery or an outcome.
///
/// On every transport, an accepted call ends in exactly one `Reply` or `Failed`. Only `framed` has
/// receipts, so only there does every accepted send and reply end in `Confirmed` or `Failed`. The
/// baselines never report `Confirmed`, and may lose a one-way message or a reply without a report.
#[derive(Debug)]
pub enum Event {
    /// A complete message.
    Message {
        /// The sender's `host_index`.
        source: u32,
        /// Its role.
        kind: MessageKind,
        /// Its payload.
        data: Bytes,
    },
    /// The receiving application has the one-way message or reply.
    Confirmed {
        /// The send's tag.
        tag: u64,
    },
    /// A send, call or reply failed.
    Failed {
        /// Its tag.
        tag: u64,
        /// The cause.
        reason: FailureReason,
        /// Whether the message was delivered.
        delivery: Delivery,
    },
}

/// Totals of one [`Transport`]. The baselines count only connections that are still open.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TransportStats {
    /// Peers that can be sent to without a handshake.
    pub connected_peers: usize,
    /// Peers of `framed` that are on kernel TCP.
    pub fallback_sessions: usize,
    /// Packets on the wire, after segmentation. The TCP baselines leave it at 0.
    pub packets_sent: u64,
    /// Transport payload bytes sent, with retransmissions.
    pub bytes_sent: u64,
    /// Transport payload bytes retransmitted.
    pub bytes_retransmitted: u64,
    /// Records that tframe has received.
    pub records_received: u64,
    /// Those among them that took the fast path.
    pub records_fast_path: u64,
}

/// An application that receives by callback.
pub trait Responder {
    /// Receives a message from host `source`. Returns the reply, which only a request gets.
    fn handle_message(&mut self, source: u32, role: Role, data: Payload<'_>) -> Option<Body<'_>>;

    /// Records that the transport refused a reply.
    fn handle_refusal(&mut self);

    /// Records that an accepted send, call or reply failed.
    fn handle_failure(&mut self, reason: FailureReason, delivery: Delivery);
}

/// One core's share of a host's transport. No method blocks, except `wait`.
///
/// Peers are named by the address at which they are reachable. A connection serves both directions,
/// and is opened again on demand after it fails.
pub trait Transport: Send {
    /// Opens the connections to `peer` ahead of the first send. Call it on one side of a pair.
    fn connect(&mut self, peer: SocketAddr) -> Result<(), SendError>;

    /// Queues a one-way message. `tag` is returned in its outcome.
    fn send(&mut self, peer: SocketAddr, payload: Payload<'_>, tag: u64) -> Result<(), SendError>;

    /// Queues a request. `tag` is returned with the reply or the failure.
    fn call(&mut self, peer: SocketAddr, payload: Payload<'_>, tag: u64) -> Result<(), SendError>;

    /// Queues the reply to `request`. `tag` is returned in its outcome.
    fn reply(
        &mut self,
        request: RequestId,
        payload: Payload<'_>,
        tag: u64,
    ) -> Result<(), SendError>;

    /// Transmits what is queued. Call it after each batch of sends.
    fn flush(&mut self) -> anyhow::Result<()>;

    /// Reads a bounded batch of input, runs timers and appends the resulting events.
    fn poll(&mut self, events: &mut Vec<Event>) -> anyhow::Result<()>;

    /// Flushes, polls and passes the new events and those in `events` to `responder`.
    fn poll_with(
        &mut self,
        responder: &mut dyn Responder,
        events: &mut Vec<Event>,
    ) -> anyhow::Result<()> {
        self.flush()?;
        self.poll(events)?;
        self.dispatch_events(responder, events);
        Ok(())
    }

    /// Passes `events` to `responder` and queues its replies.
    fn dispatch_events(&mut self, responder: &mut dyn Responder, events: &mut Vec<Event>) {
        for event in events.drain(..) {
            match event {
                Event::Message { source, kind, data } => {
                    let role = match kind {
                        MessageKind::OneWay => Role::OneWay,
                        MessageKind::Request(_) => Role::Request,
                        MessageKind::Reply { .. } => Role::Reply,
                    };
                    let reply = responder.handle_message(source, role, Payload::Shared(&data));
                    if let (MessageKind::Request(request), Some(reply)) = (kind, reply)
                        && self.reply(request, reply.as_payload(), 0).is_err()
                    {
                        responder.handle_refusal();
                    }
                }
                Event::Confirmed { .. } => {}
                Event::Failed {
                    reason, delivery, ..
                } => responder.handle_failure(reason, delivery),
            }
        }
    }

    /// Sleeps until `poll` has work, for at most `timeout`. Call `flush` first.
    fn wait(&mut self, timeout: Duration) -> anyhow::Result<()>;

    /// Returns the index of the transport from which sends to `peer` need no hand-off between
    /// cores. `None` means the one that connected to it.
    fn get_owner(&mut self, _peer: SocketAddr) -> Option<usize> {
        None
    }

    /// Returns the counters of this core's engine, if the transport is `framed`.
    fn get_counters(&self) -> Option<&tframe_proto::Counters> {
        None
    }

    /// Returns the totals. The cost grows with the number of peers.
    fn get_stats(&mut self) -> TransportStats;
}

/// Binds `config.address` and returns `config.core_count` transports that are ready to send.
/// `framed` takes about 300 ms.
pub fn open_transports(config: &TransportConfig) -> anyhow::Result<Vec<Box<dyn Transport>>> {
    anyhow::ensure!(config.core_count > 0, "core_count must be at least 1");
    match config.kind {
        TransportKind::Tcp | TransportKind::TcpTuned => tcp::open(config),
        TransportKind::Quic => quic::open(config),
        TransportKind::Framed => framed::open(config),
    }
}
