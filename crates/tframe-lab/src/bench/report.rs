//! The report of a wall-clock run, with the figures that say how far it can be trusted.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use serde::Serialize;
use tframe_fabric::DropReason;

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
const MAX_POLLING_NOISE_US: f64 = 1000.0;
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
struct Totals {
    measurements: Measurements,
    stats: TransportStats,
    send_lateness: Distribution,
    core_load_max_over_mean: f64,
}

fn sum_results(
    bench: &Bench,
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
    let network = &bench.network;
    let capacity_gbps = f64::from(traffic.host_count) * network.get_config().link_gbps;
    let measurements = recorder.summarize(capacity_gbps, |envelope| {
        let (source, destination) = (envelope.source as usize, envelope.destination as usize);
        network.get_idle_time_ns(source, destination, envelope.length.into()) as f64
    });
    Totals {
        measurements,
        stats,
        send_lateness,
        core_load_max_over_mean,
    }
}

fn is_bottleneck(emulator: &EmulatorSummary, noise: Quantiles, figures: &Measurements) -> bool {
    let (read, lateness) = (emulator.read_delay_us, emulator.lateness_us);
    let short = figures.short_latency_us;
    let dominates = |delay: f64, latency: f64| latency > 0.0 && delay > MAX_DELAY_SHARE * latency;
    emulator.overload_drops > 0
        || dominates(read.p50.max(lateness.p50) - noise.p50, short.p50)
        || dominates(read.p99.max(lateness.p99) - noise.p99, short.p99)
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
            bench,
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
    let stats = &emulated.stats;
    let mut emulator = EmulatorSummary {
        is_bottleneck: false,
        threads: bench.layout.thread_count,
        shards: bench.layout.shard_count,
        interface,
        read_delay_us: (&emulated.read_delay).into(),
        lateness_us: (&emulated.delivery_lateness).into(),
        busiest_thread_load: (emulated.busiest_thread_load * 1e3).round() / 1e3,
        overload_drops: emulated.overload_drops,
        packets: stats.sent_packets,
        peak_queue_bytes: stats.peak_queue_bytes,
        drops: (stats
            .drops
            .iter()
            .map(|(&reason, count)| (reason, count.packets)))
        .collect(),
    };
    // Elsewhere, lateness includes the work of the hosts' kernels or a thread's wake-up.
    let is_late = bench.layout.attachment == Attachment::Vhost
        && emulator.lateness_us.p50 > MAX_VHOST_LATENESS_US;
    emulator.is_bottleneck = is_late || is_bottleneck(&emulator, noise.into(), &main.measurements);
    let traffic = &bench.traffic[0];
    let divide = |dividend: u64, divisor: u64| dividend as f64 / divisor.max(1) as f64;
    Ok(BenchReport {
        report: Report {
            mode: Mode::WallClock,
            transport: traffic.transport.as_str().into(),
            hosts: traffic.host_count,
            offered_load: traffic.create_workload()?.get_offered_load(),
            retransmitted_byte_ratio: divide(main.stats.bytes_retransmitted, main.stats.bytes_sent),
            packets_per_message: divide(stats.sent_packets, main.measurements.messages.delivered),
            core_load_max_over_mean: main.core_load_max_over_mean,
            firewall: FirewallSummary {
                peak_entries: stats.firewall_peak_entries,
                dropped_packets: stats.get_firewall_dropped_packets(),
            },
            // Both ends count a session.
            fallback_sessions: main.stats.fallback_sessions.div_ceil(2) as u64,
            measurements: main.measurements,
        },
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
        let emulator = &self.emulator;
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
        writeln!(
            out,
            "emulator         {} Gb/s links, {} threads, {} packets, {} lost to overload",
            self.link_gbps, emulator.threads, emulator.packets, emulator.overload_drops
        )?;
        writeln!(out, "  read delay     {}", emulator.read_delay_us)?;
        writeln!(out, "  lateness       {}", emulator.lateness_us)?;
        writeln!(out, "  peak queue     {} bytes", emulator.peak_queue_bytes)?;
        for (reason, count) in &emulator.drops {
            writeln!(out, "  dropped        {count} {reason:?}")?;
        }
        (self.list_warnings().iter()).try_for_each(|warning| writeln!(out, "warning: {warning}"))
    }
}
