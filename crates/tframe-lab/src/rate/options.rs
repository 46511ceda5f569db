//! The options of `tframe rate`.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use serde::{Deserialize, Serialize};

use crate::transport::TransportKind;
use crate::workload::MAX_MESSAGE_BYTES;

/// Limit on the bytes of outstanding requests, which is tframe's default limit for one peer.
pub(super) const MAX_OUTSTANDING_BYTES: usize = 128 << 20;

/// The device that carries framed packets. Kernel transports always use the veth pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Device {
    /// The device that an endpoint picks on veth
    Auto,
    /// AF_PACKET on veth
    Packet,
    /// AF_XDP on veth
    Xdp,
    /// Shared-memory rings, without a driver
    Ring,
    /// DPDK on an emulated virtio NIC
    Dpdk,
}

/// The library interface that the host under test calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Interface {
    /// The application runs the engine, and borrows each message in a handler
    Poll,
    /// The application runs the engine, and dequeues events that own their messages
    PollOwned,
    /// One blocking application thread beside each engine thread
    Blocking,
    /// One tokio thread beside each engine thread, with one task per outstanding call
    Tokio,
}

impl Interface {
    /// Returns whether the application's thread runs the engine.
    pub(super) fn is_polled(self) -> bool {
        matches!(self, Self::Poll | Self::PollOwned)
    }
}

/// The side of each call that the host under test takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HostRole {
    /// The host calls its peers
    Caller,
    /// The peers call the host
    Replier,
}

/// What a trial measures: a transport, or the device without a protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Subject {
    /// tframe through the poll API
    Framed,
    /// Packets echoed through the device, with no protocol
    Raw,
    /// One kernel connection per pair
    Tcp,
    /// Tuned kernel TCP
    TcpTuned,
    /// quinn
    Quic,
}

impl From<TransportKind> for Subject {
    fn from(kind: TransportKind) -> Self {
        match kind {
            TransportKind::Framed => Self::Framed,
            TransportKind::Tcp => Self::Tcp,
            TransportKind::TcpTuned => Self::TcpTuned,
            TransportKind::Quic => Self::Quic,
        }
    }
}

impl Subject {
    pub(super) fn get_transport(self) -> Option<TransportKind> {
        let mut kinds = TransportKind::value_variants().iter().copied();
        kinds.find(|kind| Self::from(*kind) == self)
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_transport().map_or("raw", TransportKind::as_str))
    }
}

/// Message lengths in bytes, drawn uniformly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeRange {
    /// The smallest length.
    pub min: u32,
    /// The largest length.
    pub max: u32,
}

impl SizeRange {
    pub(super) fn get_mean(self) -> u32 {
        self.min.midpoint(self.max)
    }
}

impl FromStr for SizeRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        match (min.parse(), max.parse()) {
            (Ok(min), Ok(max)) if min <= max && max <= MAX_MESSAGE_BYTES => Ok(Self { min, max }),
            _ => Err(format!(
                "expected a byte count from 0 to {MAX_MESSAGE_BYTES}, or an ascending range such as 200-1000"
            )),
        }
    }
}

impl fmt::Display for SizeRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.min == self.max {
            write!(formatter, "{}", self.min)
        } else {
            write!(formatter, "{}-{}", self.min, self.max)
        }
    }
}

/// The traffic and the host of a rate measurement.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct RateOptions {
    /// Transport of the host under test and of its peers
    #[arg(long, value_enum, default_value = "framed")]
    pub transport: TransportKind,
    /// Device that carries framed packets
    #[arg(long, value_enum, default_value = "auto")]
    pub device: Device,
    /// Library interface that the host under test calls
    #[arg(long, value_enum, default_value = "poll")]
    pub interface: Interface,
    /// Give the blocking or tokio interface no engine core, as with the default configuration
    #[arg(long)]
    pub direct: bool,
    /// Side of each call that the host under test takes; the baselines always call
    #[arg(long, value_enum, default_value = "caller")]
    pub role: HostRole,
    /// Force the framed transport onto its kernel TCP fallback
    #[arg(long, conflicts_with = "device")]
    pub fallback: bool,
    /// Generate certificates, and require mutual TLS of the framed transport; the framed baseline is plaintext
    #[arg(long)]
    #[serde(default)]
    pub tls: bool,
    /// Divide the peers among this many endpoints, attached to a daemon that has --cores threads
    #[arg(long, value_name = "N", conflicts_with = "fallback", value_parser = value_parser!(u32).range(1..=64))]
    pub daemon_clients: Option<u32>,
    /// Number of peers
    #[arg(long, value_name = "N", default_value_t = 800, value_parser = value_parser!(u32).range(1..=16_000))]
    pub peers: u32,
    /// Transport cores of the host under test
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=64))]
    pub cores: u32,
    /// Length of each request and reply, or a range to draw it from
    #[arg(long, value_name = "BYTES", default_value = "200-1000")]
    pub size: SizeRange,
    /// Outstanding calls per peer
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=8192))]
    pub depth: u32,
    /// Measured time of each trial, after a warm-up of a quarter of it
    #[arg(long, value_name = "D", default_value_t = 1000, value_parser = value_parser!(u64).range(10..=3_600_000))]
    pub duration_ms: u64,
    /// Time for which the connected, idle host is observed
    #[arg(long, value_name = "D", default_value_t = 200, value_parser = value_parser!(u64).range(10..=3_600_000))]
    pub idle_ms: u64,
    /// Threads that run the peers [default: one per remaining CPU, at most 8 per core]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=64))]
    pub peer_threads: Option<u32>,
    /// What to measure for comparison; give no value for none
    #[arg(long, value_enum, value_name = "NAMES", value_delimiter = ',', num_args = 0..,
          default_value = "framed,raw,tcp,tcp-tuned,quic")]
    pub baselines: Vec<Subject>,
}

impl RateOptions {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            !self.direct || (!self.interface.is_polled() && self.cores == 1),
            "--direct needs --interface blocking or tokio, and --cores 1"
        );
        ensure!(
            self.transport == TransportKind::Framed || !(self.has_library_options() || self.tls),
            "--interface, --daemon-clients, --fallback and --tls apply to the framed transport; remove them or --transport {}",
            self.transport.as_str()
        );
        ensure!(
            self.daemon_clients.is_none() || !matches!(self.device, Device::Ring | Device::Xdp),
            "--daemon-clients needs --device packet or dpdk"
        );
        if self.role == HostRole::Replier {
            ensure!(
                self.transport == TransportKind::Framed
                    && !self.has_library_options()
                    && (self.cores, self.depth) == (1, 1),
                "--role replier needs the defaults of --transport, --interface, --fallback, --daemon-clients, --cores and --depth"
            );
            ensure!(
                self.peers as usize * self.size.max as usize <= MAX_OUTSTANDING_BYTES,
                "--role replier needs --peers × --size of at most {MAX_OUTSTANDING_BYTES} bytes"
            );
        }
        if self.device == Device::Dpdk {
            tframe::DpdkConfig::check_support()?;
        }
        let call_count = self.peers * self.depth;
        let limit = tframe::Limits::default().short_messages as u32 * self.cores;
        ensure!(
            call_count <= limit,
            "--peers × --depth is {call_count} outstanding calls, above the limit of {limit}; lower one of them"
        );
        Ok(())
    }

    fn has_library_options(&self) -> bool {
        self.fallback || self.daemon_clients.is_some() || self.interface != Interface::Poll
    }

    /// Lists the baselines that differ from the main trial.
    pub(super) fn list_baselines(&self) -> impl Iterator<Item = Subject> {
        let differs = |subject: &Subject| {
            *subject != self.transport.into() || self.has_library_options() || self.tls
        };
        self.baselines.iter().copied().filter(differs)
    }

    /// Returns the options of the baselines, which use the poll API without fallback or TLS.
    pub(super) fn derive_baseline_options(&self) -> Self {
        Self {
            interface: Interface::Poll,
            direct: false,
            role: HostRole::Caller,
            fallback: false,
            tls: false,
            daemon_clients: None,
            ..self.clone()
        }
    }
}
