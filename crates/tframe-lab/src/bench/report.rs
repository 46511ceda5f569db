//! The report of a wall-clock run, with the figures that say how far it can be trusted.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use serde::Serialize;
use tframe_fabric::{DropReason, Network, Stats};

use super::Bench;
use super::control::HostResult;
use super::traffic::Traffic;
use crate::emulator::{Attachment, EmulatorResult};
use crate::report::{
    Distribution, FirewallSummary, Measurements, MessageCounts, Mode, Recorder, Report, Slowdown,
};
use crate::transport::TransportStats;

/// The emulator is the bottleneck if its delay beyond the machine noise exceeds this share of the
/// short latency, at the median or the 99th percentile.
const MAX_DELAY_SHARE: f64 = 0.5;
/// The median lateness of an emulator that keeps up with its virtio NICs.
const MAX_VHOST_LATENESS_US: f64 = 2.0;

/// A thread that polls on a core of its own is not this late at the 99th percentile.
pub(super) const MAX_POLLING_NOISE_US: f64 = 1000.0;
/// A host that keeps up does not send this much later than the machine noise at the median.
const MAX_SEND_LATENESS_US: f64 = 200.0;

/// Quantiles of a delay, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Quantiles {
    /// Median.
    pub p50: f64,
    /// 99th percentile.
    pub p99: f64,
    /// 99.9th percentile.
    pub p999: f64,
}

impl From<&Distribution> for Quantiles {
    fn from(distribution: &Distribution) -> Self {
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|quantile| distribution.get_scaled_quantile(quantile, 0));
        Self { p50, p99, p999 }
    }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999 } = self;
        write!(out, "p50 {p50:.1} µs, p99 {p99:.1} µs, p99.9 {p999:.1} µs")
    }
}

/// How well the emulator kept up, and what its models dropped.
#[derive(Clone, Debug, Serialize)]
pub struct EmulatorSummary {
    /// Whether the figures describe the emulator more than the transport.
    pub is_bottleneck: bool,
    /// Number of threads.
    pub threads: usize,
    /// Number of threads that ran the network model.
    pub shards: usize,
    /// The kind of the hosts' kernel interfaces: `tap` or `veth`.
    pub interface: &'static str,
    /// Upper bound of the time that packets waited to be read.
    pub read_delay_us: Quantiles,
    /// Time from when packets were due until they were delivered.
    pub lateness_us: Quantiles,
    /// The busiest thread's share of time in iterations that moved packets.
    pub busiest_thread_load: f64,
    /// Packets lost because the emulator was behind.
    pub overload_drops: u64,
    /// Packets on the emulated wires.
    pub packets: u64,
    /// The longest queue that a packet found at a switch port.
    pub peak_queue_bytes: u64,
    /// Packets that the models dropped.
    pub drops: BTreeMap<DropReason, u64>,
}

impl EmulatorSummary {
    /// The caller sets `is_bottleneck`.
    pub(super) fn new(
        emulated: &EmulatorResult,
        threads: usize,
        shards: usize,
        interface: &'static str,
    ) -> Self {
        let stats = &emulated.stats;
        Self {
            is_bottleneck: false,
            threads,
            shards,
            interface,
            read_delay_us: (&emulated.read_delay).into(),
            lateness_us: (&emulated.delivery_lateness).into(),
            busiest_thread_load: (emulated.busiest_thread_load * 1e3).round() / 1e3,
            overload_drops: emulated.overload_drops,
            packets: stats.sent_packets,
            peak_queue_bytes: stats.peak_queue_bytes,
            drops: (stats.drops.iter())
                .map(|(&reason, count)| (reason, count.packets))
                .collect(),
        }
    }

    pub(super) fn write_table(&self, out: &mut fmt::Formatter<'_>, link_gbps: f64) -> fmt::Result {
        writeln!(
            out,
            "emulator         {link_gbps} Gb/s links, {} threads, {} packets, {} lost to overload",
            self.threads, self.packets, self.overload_drops
        )?;
        writeln!(out, "  read delay     {}", self.read_delay_us)?;
        writeln!(out, "  lateness       {}", self.lateness_us)?;
        writeln!(out, "  peak queue     {} bytes", self.peak_queue_bytes)?;
        (self.drops.iter())
            .try_for_each(|(reason, count)| writeln!(out, "  dropped        {count} {reason:?}"))
    }
}

/// The competing kernel TCP traffic.
#[derive(Clone, Debug, Serialize)]
pub struct BulkSummary {
    /// Traffic scheduled in the measured interval.
    pub offered_load: f64,
    /// Traffic delivered in the measured interval.
    pub link_utilization: f64,
    /// Message counts.
    pub messages: MessageCounts,
    /// Slowdown of its messages.
    pub long_slowdown: Slowdown,
}

/// The result of `tframe bench`. `Display` prints a table.
#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    /// The figures that a simulation also has.
    #[serde(flatten)]
    pub report: Report,
    /// Rate of each host's link.
    pub link_gbps: f64,
    /// How the transport was attached.
    pub attach: Attachment,
    /// Transport threads of each host.
    pub cores_per_host: usize,
    /// Whether each of them had a core and polled without sleeping.
    pub hosts_busy_poll: bool,
    /// Endpoints of each host.
    pub endpoints_per_host: usize,
    /// One-way latency through the same chain of threads, doing no work.
    #[serde(rename = "noise_floor_us")]
    pub machine_noise_us: Quantiles,
    /// Time from a message's scheduled time until its host sent it. It is part of the latency.
    pub send_lateness_us: Quantiles,
    /// The share of the received records that took the fast path.
    pub fast_path_share: f64,
    /// The emulator's own figures.
    pub emulator: EmulatorSummary,
    /// The competing traffic, with `--tcp-share`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bulk_tcp: Option<BulkSummary>,
}

/// The sum of all hosts' results for one kind of traffic.
pub(super) struct Totals {
    pub measurements: Measurements,
    pub stats: TransportStats,
    pub send_lateness: Distribution,
    pub core_load_max_over_mean: f64,
}

pub(super) fn divide(dividend: u64, divisor: u64) -> f64 {
    dividend as f64 / divisor.max(1) as f64
}

impl Totals {
    pub fn create_report(&self, traffic: &Traffic, offered_load: f64, emulated: &Stats) -> Report {
        Report {
            mode: Mode::WallClock,
            transport: traffic.transport.as_str().into(),
            hosts: traffic.host_count,
            offered_load,
            retransmitted_byte_ratio: divide(self.stats.bytes_retransmitted, self.stats.bytes_sent),
            packets_per_message: divide(
                emulated.sent_packets,
                self.measurements.messages.delivered,
            ),
            core_load_max_over_mean: self.core_load_max_over_mean,
            firewall: FirewallSummary {
                peak_entries: emulated.firewall_peak_entries,
                dropped_packets: emulated.get_firewall_dropped_packets(),
            },
            // Both ends count a session.
            fallback_sessions: self.stats.fallback_sessions.div_ceil(2) as u64,
            measurements: self.measurements.clone(),
        }
    }
}

/// The load is relative to `link_count` links. `get_index` returns a host's index in `network`.
pub(super) fn sum_results(
    network: &Network,
    link_count: u32,
    get_index: impl Fn(u32) -> usize,
    traffic: &Traffic,
    results: impl Iterator<Item = HostResult>,
) -> Totals {
    let mut recorder = Recorder::new(traffic.host_count, traffic.window);
    let (mut stats, mut send_lateness) = (TransportStats::default(), Distribution::default());
    let mut core_load_max_over_mean: f64 = 1.0;
    for result in results {
        recorder.merge(result.recorder);
        send_lateness.merge(&result.send_lateness);
        for core in result.stats {
            stats.fallback_sessions += core.fallback_sessions;
            stats.bytes_sent += core.bytes_sent;
            stats.bytes_retransmitted += core.bytes_retransmitted;
            stats.records_fast_path += core.records_fast_path;
            stats.records_received += core.records_received;
        }
        let counts = &result.core_message_counts;
        let mean = counts.iter().sum::<u64>().max(1) as f64 / counts.len() as f64;
        let busiest = counts.iter().max().copied().unwrap_or(0);
        core_load_max_over_mean = core_load_max_over_mean.max(busiest as f64 / mean);
    }
    let capacity_gbps = f64::from(link_count) * network.get_config().link_gbps;
    let measurements = recorder.summarize(capacity_gbps, |envelope| {
        let (source, destination) = (get_index(envelope.source), get_index(envelope.destination));
        network.get_idle_time_ns(source, destination, envelope.length.into()) as f64
    });
    Totals {
        measurements,
        stats,
        send_lateness,
        core_load_max_over_mean,
    }
}

/// Returns whether `delay`, beyond `noise`, makes up most of the short latency.
pub(super) fn dominates_latency(
    delay: Quantiles,
    noise: Quantiles,
    figures: &Measurements,
) -> bool {
    let short = figures.short_latency_us;
    let dominates = |delay: f64, latency: f64| latency > 0.0 && delay > MAX_DELAY_SHARE * latency;
    dominates(delay.p50 - noise.p50, short.p50) || dominates(delay.p99 - noise.p99, short.p99)
}

fn is_bottleneck(emulator: &EmulatorSummary, noise: Quantiles, figures: &Measurements) -> bool {
    let mut delays = [emulator.read_delay_us, emulator.lateness_us].into_iter();
    emulator.overload_drops > 0 || delays.any(|delay| dominates_latency(delay, noise, figures))
}

/// `results` is indexed by host and then by kind of traffic.
pub(super) fn create_report(
    bench: &Bench,
    results: Vec<Vec<HostResult>>,
    emulated: &EmulatorResult,
    interface: &'static str,
    noise: &Distribution,
) -> Result<BenchReport> {
    let mut results: Vec<_> = results.into_iter().map(Vec::into_iter).collect();
    let mut totals = (bench.traffic.iter()).map(|traffic| {
        sum_results(
            &bench.network,
            traffic.host_count,
            |host| host as usize,
            traffic,
            results.iter_mut().filter_map(Iterator::next),
        )
    });
    let main = totals.next().expect("a run has traffic under test");
    let bulk_tcp = totals
        .next()
        .map(|Totals { measurements, .. }| BulkSummary {
            offered_load: measurements.measured_offered_load,
            link_utilization: measurements.link_utilization,
            messages: measurements.messages,
            long_slowdown: measurements.long_slowdown,
        });
    let (threads, shards) = (bench.layout.thread_count, bench.layout.shard_count);
    let mut emulator = EmulatorSummary::new(emulated, threads, shards, interface);
    // Elsewhere, lateness includes the work of the hosts' kernels or a thread's wake-up.
    let is_late = bench.layout.attachment == Attachment::Vhost
        && emulator.lateness_us.p50 > MAX_VHOST_LATENESS_US;
    emulator.is_bottleneck = is_late || is_bottleneck(&emulator, noise.into(), &main.measurements);
    let traffic = &bench.traffic[0];
    let offered_load = traffic.create_workload()?.get_offered_load();
    Ok(BenchReport {
        report: main.create_report(traffic, offered_load, &emulated.stats),
        link_gbps: bench.network.get_config().link_gbps,
        attach: bench.layout.attachment,
        cores_per_host: traffic.core_count,
        endpoints_per_host: traffic.endpoint_count,
        hosts_busy_poll: traffic.busy_poll,
        machine_noise_us: noise.into(),
        fast_path_share: divide(main.stats.records_fast_path, main.stats.records_received),
        send_lateness_us: (&main.send_lateness).into(),
        emulator,
        bulk_tcp,
    })
}

impl BenchReport {
    /// Returns a sentence for each reason why the figures do not describe the transport alone.
    pub fn list_warnings(&self) -> Vec<&'static str> {
        let short_p50 = self.report.measurements.short_latency_us.p50;
        let host_delay = self.send_lateness_us.p50 - self.machine_noise_us.p50;
        let mut warnings = Vec::new();
        if self.emulator.is_bottleneck {
            warnings.push(
                "the emulator is the bottleneck of this measurement; lower --link-gbps, give it \
                 more cores, or use --attach ring",
            );
        }
        if self.hosts_busy_poll && self.machine_noise_us.p99 > MAX_POLLING_NOISE_US {
            warnings.push(
                "other programs are using the cores, as the machine noise shows; stop them, or \
                 select idle cores with taskset",
            );
        }
        if host_delay > MAX_SEND_LATENESS_US && short_p50 > 0.0 {
            warnings.push("the hosts' cores cannot keep up with the schedule; lower --link-gbps");
        }
        warnings
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}", self.report)?;
        if let Some(bulk) = &self.bulk_tcp {
            writeln!(
                out,
                "bulk TCP         {:.3} offered, {:.3} delivered, slowdown p50 {:.2}, p99 {:.2}",
                bulk.offered_load,
                bulk.link_utilization,
                bulk.long_slowdown.p50,
                bulk.long_slowdown.p99
            )?;
        }
        writeln!(
            out,
            "each host        threads {}, endpoints {}",
            self.cores_per_host, self.endpoints_per_host
        )?;
        writeln!(out, "machine noise    {}", self.machine_noise_us)?;
        writeln!(out, "send lateness    {}", self.send_lateness_us)?;
        self.emulator.write_table(out, self.link_gbps)?;
        (self.list_warnings().iter()).try_for_each(|warning| writeln!(out, "warning: {warning}"))
    }
}
