//! The results of `tframe rate`, as JSON and as a table.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::call_loop::Totals;
use super::trial::Trial;
use super::{Interface, RateOptions, SizeRange, Subject};

/// A host that waits for more than this share of the time is limited by its peers or by latency.
const WAITING_SHARE_LIMIT: f64 = 0.1;

/// Percentiles of the time from a call to its reply, in microseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RoundTrip {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
}

/// The cost of a host whose peers are connected and silent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IdleCost {
    /// Growth of the process's anonymous memory per peer. It excludes kernel sockets.
    pub memory_bytes_per_peer: u64,
    /// CPU time of the process over wall-clock time.
    pub core_share: f64,
}

/// The result of one trial. In a `raw` trial, each packet counts as a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurement {
    /// What was measured.
    pub transport: Subject,
    /// `packet`, `xdp`, `ring`, or `socket` for kernel TCP and UDP.
    pub device: String,
    /// The library interface.
    pub interface: Interface,
    /// Whether framing was forced onto kernel TCP.
    pub fallback: bool,
    /// CPUs of the host under test: application threads and engine threads.
    pub cores_used: usize,
    /// Messages sent plus received, over `cores_used`.
    pub messages_per_second_per_core: f64,
    /// Calls completed by the whole host. Each is one message sent and one received.
    pub calls_per_second: f64,
    /// Payload sent plus received, over `cores_used`.
    pub gbps_per_core: f64,
    /// Packets sent plus received, over messages. An offloaded burst counts once.
    pub packets_per_message: f64,
    /// Absent for `raw` with more than one packet in flight.
    pub round_trip_us: Option<RoundTrip>,
    /// Share of the time in which the host found nothing to do. Only for the poll interface.
    pub waiting_share: Option<f64>,
    /// Absent for `raw`.
    pub idle: Option<IdleCost>,
    /// Threads that ran the peers.
    pub peer_threads: usize,
    /// Whether threads had to share CPUs, which makes the figures too low.
    pub shares_cpus: bool,
}

impl Measurement {
    pub(super) fn new(
        trial: &Trial,
        device: &str,
        totals: &Totals,
        packet_count: u64,
        idle: Option<IdleCost>,
    ) -> Self {
        let options = &trial.options;
        let seconds = options.duration_ms as f64 / 1e3;
        let core_seconds = seconds * trial.host_cpus.len() as f64;
        let message_count = 2.0 * totals.measured_calls as f64;
        let get_quantile = |quantile| totals.round_trips.get_scaled_quantile(quantile, 0);
        let is_polled = options.interface.is_polled() && trial.subject != Subject::Raw;
        Self {
            transport: trial.subject,
            device: device.into(),
            interface: options.interface,
            fallback: options.fallback,
            cores_used: trial.host_cpus.len(),
            messages_per_second_per_core: message_count / core_seconds,
            calls_per_second: totals.measured_calls as f64 / seconds,
            gbps_per_core: 2.0 * 8.0 * totals.measured_bytes as f64 / 1e9 / core_seconds,
            packets_per_message: packet_count as f64 / message_count,
            round_trip_us: (totals.round_trips.get_count() > 0).then(|| RoundTrip {
                p50: get_quantile(0.5),
                p99: get_quantile(0.99),
                p999: get_quantile(0.999),
            }),
            waiting_share: is_polled.then(|| totals.idle_ns as f64 / 1e9 / core_seconds),
            idle,
            peer_threads: trial.peer_cpus.len(),
            shares_cpus: trial.shares_cpus,
        }
    }

    fn get_label(&self) -> String {
        let path = if self.fallback {
            "fallback"
        } else {
            &self.device
        };
        match self.interface {
            Interface::Poll if path == "socket" => self.transport.to_string(),
            Interface::Poll => format!("{} {path}", self.transport),
            Interface::PollOwned => format!("{} {path} poll-owned", self.transport),
            Interface::Blocking => format!("{} {path} blocking", self.transport),
            Interface::Tokio => format!("{} {path} tokio", self.transport),
        }
    }
}

/// A baseline whose trial failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkippedBaseline {
    /// The baseline.
    pub transport: Subject,
    /// The cause.
    pub error: String,
}

/// The main trial and its baselines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RateReport {
    /// Always `wall-clock`.
    pub mode: String,
    /// Number of peers.
    pub peers: u32,
    /// Transport cores.
    pub cores: u32,
    /// Message lengths.
    pub size: SizeRange,
    /// Outstanding calls per peer.
    pub depth: u32,
    /// The trial of `--transport`.
    #[serde(flatten)]
    pub measurement: Measurement,
    /// The other trials.
    pub baselines: Vec<Measurement>,
    /// The baselines that could not be measured.
    pub skipped: Vec<SkippedBaseline>,
}

impl RateReport {
    pub(super) fn new(options: &RateOptions, measurement: Measurement) -> Self {
        Self {
            mode: "wall-clock".into(),
            peers: options.peers,
            cores: options.cores,
            size: options.size,
            depth: options.depth,
            measurement,
            baselines: Vec::new(),
            skipped: Vec::new(),
        }
    }

    fn format_row(&self, trial: &Measurement) -> [String; 12] {
        let format = |value: Option<f64>, precision| {
            value.map_or("-".into(), |value| format!("{value:.precision$}"))
        };
        let ratio =
            self.measurement.messages_per_second_per_core / trial.messages_per_second_per_core;
        [
            trial.get_label(),
            trial.cores_used.to_string(),
            format(Some(trial.messages_per_second_per_core), 0),
            format(Some(ratio), 2),
            format(Some(trial.calls_per_second), 0),
            format(Some(trial.gbps_per_core), 2),
            format(trial.round_trip_us.map(|times| times.p50), 1),
            format(trial.round_trip_us.map(|times| times.p99), 1),
            format(Some(trial.packets_per_message), 2),
            format(trial.waiting_share.map(|share| 100.0 * share), 0),
            format(trial.idle.map(|idle| idle.memory_bytes_per_peer as f64), 0),
            format(trial.idle.map(|idle| 100.0 * idle.core_share), 2),
        ]
    }
}

impl fmt::Display for RateReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            peers,
            size,
            depth,
            measurement,
            ..
        } = self;
        writeln!(
            formatter,
            "wall-clock: {peers} peers, depth {depth}, {size} bytes, {} peer threads\n",
            measurement.peer_threads
        )?;
        let headings = [
            [
                "",
                "",
                "messages/s",
                "first",
                "",
                "Gb/s",
                "RTT p50",
                "RTT p99",
                "packets",
                "waiting",
                "idle B",
                "idle",
            ],
            [
                "", "cores", "per core", "÷ this", "calls/s", "per core", "µs", "µs", "per msg",
                "%", "per peer", "CPU %",
            ],
        ];
        let trials = || [measurement].into_iter().chain(&self.baselines);
        let mut rows: Vec<_> = headings.iter().map(|row| row.map(String::from)).collect();
        rows.extend(trials().map(|trial| self.format_row(trial)));
        let get_width = |column: usize| {
            rows.iter()
                .map(|row| row[column].chars().count())
                .max()
                .unwrap_or(0)
        };
        for row in &rows {
            write!(formatter, "{:<1$}", row[0], get_width(0))?;
            for (column, cell) in row.iter().enumerate().skip(1) {
                write!(formatter, "  {cell:>0$}", get_width(column))?;
            }
            writeln!(formatter)?;
        }
        if measurement.shares_cpus {
            writeln!(
                formatter,
                "note: threads shared CPUs, so the rates are too low; lower --cores or --peer-threads"
            )?;
        }
        for trial in trials().filter(|trial| trial.waiting_share > Some(WAITING_SHARE_LIMIT)) {
            writeln!(
                formatter,
                "note: {} waited for its peers, so its rate is not the host's limit",
                trial.get_label()
            )?;
        }
        for SkippedBaseline { error, .. } in &self.skipped {
            writeln!(formatter, "note: {error}")?;
        }
        Ok(())
    }
}
