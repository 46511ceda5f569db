//! The result of a run, as JSON and as a table.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

/// Reads `null`, which is how JSON holds an infinite value.
fn read_infinite<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or(f64::INFINITY))
}

/// The clock that a run was measured on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Virtual time.
    Simulated,
    /// Real processes.
    WallClock,
}

impl Mode {
    /// Returns the name used in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Simulated => "simulated",
            Self::WallClock => "wall-clock",
        }
    }
}

/// Messages of the whole run, warm-up included. Requests and replies each count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageCounts {
    /// Given to the transport.
    pub offered: u64,
    /// Delivered intact, each counted once.
    pub delivered: u64,
    /// Refused by the transport.
    pub refused: u64,
    /// Accepted and then reported as failed.
    pub failed: u64,
    /// Deliveries after a message's first.
    pub duplicated: u64,
    /// Deliveries that equal no message sent.
    pub corrupted: u64,
}

impl MessageCounts {
    /// Adds `other` to these counts.
    pub fn add(&mut self, other: &Self) {
        self.offered += other.offered;
        self.delivered += other.delivered;
        self.refused += other.refused;
        self.failed += other.failed;
        self.duplicated += other.duplicated;
        self.corrupted += other.corrupted;
    }
}

/// One-way latency of short messages in microseconds. Undelivered messages are infinite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShortLatency {
    /// Median.
    #[serde(deserialize_with = "read_infinite")]
    pub p50: f64,
    /// 99th percentile.
    #[serde(deserialize_with = "read_infinite")]
    pub p99: f64,
    /// 99.9th percentile.
    #[serde(deserialize_with = "read_infinite")]
    pub p999: f64,
    /// The highest 99th percentile of any receiver.
    #[serde(deserialize_with = "read_infinite")]
    pub worst_receiver_p99: f64,
}

/// How a figure varies among the hosts that have it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostQuantiles {
    /// Half of the hosts have at most this value.
    #[serde(deserialize_with = "read_infinite")]
    pub p50: f64,
    /// 90% of the hosts have at most this value.
    #[serde(deserialize_with = "read_infinite")]
    pub p90: f64,
    /// The highest value.
    #[serde(deserialize_with = "read_infinite")]
    pub max: f64,
}

impl HostQuantiles {
    /// `values` has one entry for each host, which is 0 if the host received nothing.
    pub(super) fn new(values: impl IntoIterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = values.into_iter().filter(|&value| value > 0.0).collect();
        values.sort_by(f64::total_cmp);
        let [p50, p90, max] = [50, 90, 100].map(|percent| {
            let rank = (values.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| values[index])
        });
        Self { p50, p90, max }
    }
}

/// Completion time of messages over 64 KiB, divided by their time on the idle network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slowdown {
    /// Median.
    #[serde(deserialize_with = "read_infinite")]
    pub p50: f64,
    /// 99th percentile.
    #[serde(deserialize_with = "read_infinite")]
    pub p99: f64,
}

/// Latency of the messages longer than half of `max_bytes`, or of all up to 64 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SizeClass {
    /// Longest message of the class.
    pub max_bytes: u32,
    /// Messages offered after the warm-up.
    pub messages: u64,
    /// Median.
    #[serde(deserialize_with = "read_infinite")]
    pub p50_us: f64,
    /// 99th percentile.
    #[serde(deserialize_with = "read_infinite")]
    pub p99_us: f64,
}

/// One twentieth of a run. A backlog grows while the load exceeds the utilization.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    /// Start of the interval.
    pub start_ms: f64,
    /// Traffic scheduled in the interval.
    pub offered_load: f64,
    /// Traffic delivered in the interval.
    pub link_utilization: f64,
    /// 99th percentile of the short messages scheduled in the interval.
    #[serde(deserialize_with = "read_infinite")]
    pub short_p99_us: f64,
    /// The same without the messages that were refused or have failed.
    #[serde(default)]
    pub delivered_short_p99_us: f64,
}

/// What the applications observed. It comes from [`Recorder::summarize`](super::Recorder::summarize).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// Traffic delivered in the measured interval, counted as load is.
    pub link_utilization: f64,
    /// Traffic scheduled in the measured interval. It differs from the nominal load by chance.
    pub measured_offered_load: f64,
    /// Message counts.
    pub messages: MessageCounts,
    /// Latency of messages of at most 1,024 bytes.
    pub short_latency_us: ShortLatency,
    /// The receivers' 99th percentiles of that latency.
    #[serde(default)]
    pub receiver_p99_us: HostQuantiles,
    /// Short messages scheduled after the warm-up that never arrived.
    pub undelivered_short_messages: u64,
    /// Slowdown of messages over 64 KiB.
    pub long_slowdown: Slowdown,
    /// Time of the last delivery.
    pub completion_us: f64,
    /// Times of the receivers' last deliveries.
    #[serde(default)]
    pub receiver_completion_us: HostQuantiles,
    /// Latency by message length.
    pub latency_by_size: Vec<SizeClass>,
    /// The run over time, warm-up included.
    pub timeline: Vec<Interval>,
}

/// What the firewall counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirewallSummary {
    /// Most entries in the table at once.
    pub peak_entries: u64,
    /// Packets dropped for any reason.
    pub dropped_packets: u64,
}

/// The result of a run. `Display` prints a table. A driver adds its own fields by flattening this
/// struct into another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The clock.
    pub mode: Mode,
    /// Name of the transport.
    pub transport: String,
    /// Number of hosts.
    pub hosts: u32,
    /// Nominal load of the workload.
    pub offered_load: f64,
    /// What the applications observed.
    #[serde(flatten)]
    pub measurements: Measurements,
    /// Retransmitted payload bytes over all payload bytes sent.
    pub retransmitted_byte_ratio: f64,
    /// Packets on the wire per delivered message.
    pub packets_per_message: f64,
    /// Load of the busiest transport core over its host's mean, on the worst host.
    pub core_load_max_over_mean: f64,
    /// What the firewall counted.
    pub firewall: FirewallSummary,
    /// Sessions that moved to kernel TCP.
    pub fallback_sessions: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Measurements {
            messages,
            short_latency_us: short,
            long_slowdown: slowdown,
            ..
        } = &self.measurements;
        let mode = self.mode.as_str();
        writeln!(out, "{} on {} hosts ({mode})", self.transport, self.hosts)?;
        writeln!(
            out,
            "load             {:.3} nominal, {:.3} offered, {:.3} delivered",
            self.offered_load,
            self.measurements.measured_offered_load,
            self.measurements.link_utilization
        )?;
        writeln!(
            out,
            "messages         {} offered, {} delivered, {} refused, {} failed, {} duplicated, {} corrupted",
            messages.offered,
            messages.delivered,
            messages.refused,
            messages.failed,
            messages.duplicated,
            messages.corrupted
        )?;
        writeln!(
            out,
            "short latency    p50 {:.1} µs, p99 {:.1} µs, p99.9 {:.1} µs, worst receiver's p99 {:.1} µs",
            short.p50, short.p99, short.p999, short.worst_receiver_p99
        )?;
        writeln!(
            out,
            "long slowdown    p50 {:.2}, p99 {:.2}",
            slowdown.p50, slowdown.p99
        )?;
        writeln!(
            out,
            "last delivery    {:.1} µs",
            self.measurements.completion_us
        )?;
        writeln!(
            out,
            "packets          {:.2} per message, {:.3}% of bytes retransmitted",
            self.packets_per_message,
            self.retransmitted_byte_ratio * 100.0
        )?;
        writeln!(
            out,
            "busiest core     {:.2} × mean",
            self.core_load_max_over_mean
        )?;
        writeln!(
            out,
            "firewall         {} entries at peak, {} packets dropped",
            self.firewall.peak_entries, self.firewall.dropped_packets
        )?;
        writeln!(out, "fallback         {} sessions", self.fallback_sessions)?;
        writeln!(out, "\n bytes up to    messages      p50 µs      p99 µs")?;
        for class in &self.measurements.latency_by_size {
            writeln!(
                out,
                "{:>12}{:>12}{:>12.1}{:>12.1}",
                class.max_bytes, class.messages, class.p50_us, class.p99_us
            )?;
        }
        Ok(())
    }
}
