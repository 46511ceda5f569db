//! The report of the rig.

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use super::{Rig, RunResult, get_network_index};
use crate::bench::control::HostResult;
use crate::bench::report::{self, MAX_POLLING_NOISE_US, Totals, divide};
use crate::bench::traffic::Traffic;
use crate::bench::{
    CoreTime, EmulatorSummary, HostInterface, LatencyBreakdown, Quantiles, Slice, Submitter,
};
use crate::emulator::{Attachment, EmulatorResult};
use crate::report::{Distribution, Report};

/// A run holds if its utilization is this near to its load.
const MAX_UTILIZATION_ERROR: f64 = 0.02;
/// A thread of the rig does not keep up if it is busier than this, and its median lateness is higher than this.
const MAX_THREAD_LOAD: f64 = 0.9;
const MAX_MEDIAN_LATENESS_US: f64 = 5.0;
/// A message passes three threads, so above this their suspensions alone set the p99.
const MAX_SUSPENDED_TIME_RATIO: f64 = 0.003;

/// What the threads counted in one interval of the timeline, or in the drain that follows it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RigSlice {
    /// Start of the interval.
    pub start_ms: f64,
    /// The engine threads of host 0.
    pub host: Slice,
    /// The messages that each of them delivered.
    pub core_messages: Vec<u64>,
    /// The threads that only serve the NIC.
    pub nic: Slice,
    /// The threads that run the peers.
    pub peers: Slice,
}

/// The result of `tframe bench --peers`. `Display` prints a table.
#[derive(Clone, Debug, Serialize)]
pub struct RigReport {
    /// The figures that a simulation also has. The load is that of both directions of host 0's link.
    #[serde(flatten)]
    pub report: Report,
    /// Whether every message was delivered once and intact, and the utilization is within 0.02 of the load.
    pub holds: bool,
    /// Why the run does not hold.
    pub violations: Vec<String>,
    /// Rate of each link.
    pub link_gbps: f64,
    /// How host 0 was attached.
    pub attach: Attachment,
    /// Its threads, for the engines and the application.
    pub cores_per_host: usize,
    /// How the application used the library.
    pub interface: HostInterface,
    /// Which thread submitted each message.
    pub submit: Submitter,
    /// Latency of short messages at 1% load, on the same threads and CPUs.
    pub idle_latency_us: Quantiles,
    /// The share of host 0's received packets that one engine passed to another.
    pub forwarded_packet_ratio: f64,
    /// How often a peer changed its engine.
    pub peer_moves_per_second: f64,
    /// Page faults of the engine threads, which with the poll interface also run the load generator.
    pub page_faults_per_second: f64,
    /// The share of the time for which the rig's own threads had no CPU, because of the hypervisor or other programs.
    pub suspended_time_ratio: f64,
    /// Time from a message's scheduled time until host 0 sent it. It is part of the latency.
    pub send_lateness_us: Quantiles,
    /// Time for which a packet waited for the link from host 0, in its NIC.
    pub uplink_wait_us: Quantiles,
    /// Time for which a packet waited for the link to host 0, in its switch.
    pub downlink_wait_us: Quantiles,
    /// Time from when a packet or a scheduled message was due at a peer until its engine had it.
    pub peer_lateness_us: Quantiles,
    /// The share of host 0's received records that took the fast path.
    pub fast_path_share: f64,
    /// How each core of host 0 spent its time. It is empty with the tokio interface.
    pub core_time: Vec<CoreTime>,
    /// How the latency of short messages divides, if 1,000 or more were traced.
    pub latency_breakdown: Option<LatencyBreakdown>,
    /// The rig's own figures. Its shards run the peers.
    pub emulator: EmulatorSummary,
    /// The run over time.
    pub slices: Vec<RigSlice>,
}

fn sum_results(rig: &Rig, traffic: &Traffic, results: impl Iterator<Item = HostResult>) -> Totals {
    let get_index = |host| get_network_index(host, traffic.host_count);
    report::sum_results(&rig.network, 2, get_index, traffic, results)
}

pub(super) fn compute_short_latency(rig: &Rig, traffic: &Traffic, result: RunResult) -> Quantiles {
    let peers = result
        .workers
        .into_iter()
        .filter_map(|worker| Some(worker.peers?.0));
    let latency = sum_results(rig, traffic, peers.chain([result.host]))
        .measurements
        .short_latency_us;
    Quantiles {
        p50: latency.p50,
        p99: latency.p99,
        p999: latency.p999,
    }
}

fn combine_slices(result: &RunResult, interval_ns: u64) -> Vec<RigSlice> {
    let slice_count = result.host.slices.iter().map(Vec::len).max().unwrap_or(0);
    let create_slice = |index: usize| {
        let mut total = RigSlice {
            start_ms: (index as u64 * interval_ns) as f64 / 1e6,
            ..RigSlice::default()
        };
        for slice in result.host.slices.iter().filter_map(|core| core.get(index)) {
            total.host.merge(slice);
            total
                .core_messages
                .push(slice.get_count("messages_delivered"));
        }
        for worker in &result.workers {
            let sum = if worker.peers.is_some() {
                &mut total.peers
            } else {
                &mut total.nic
            };
            worker
                .slices
                .get(index)
                .into_iter()
                .for_each(|slice| sum.merge(slice));
        }
        total
    };
    (0..slice_count).map(create_slice).collect()
}

fn list_violations(report: &Report) -> Vec<String> {
    let (figures, messages) = (&report.measurements, report.measurements.messages);
    let unresolved = messages
        .offered
        .saturating_sub(messages.delivered + messages.refused + messages.failed);
    let mut violations: Vec<_> = [
        (messages.refused, "refused"),
        (messages.failed, "failed"),
        (messages.duplicated, "duplicated"),
        (messages.corrupted, "corrupted"),
        (unresolved, "without an outcome"),
    ]
    .into_iter()
    .filter(|&(count, _)| count > 0)
    .map(|(count, kind)| format!("{count} messages {kind}"))
    .collect();
    if (figures.link_utilization - report.offered_load).abs() > MAX_UTILIZATION_ERROR {
        violations.push(format!(
            "utilization {:.3} at a load of {:.3}, of which this seed and duration offered {:.3}",
            figures.link_utilization, report.offered_load, figures.measured_offered_load
        ));
    }
    violations
}

pub(super) fn create_report(
    rig: &Rig,
    mut result: RunResult,
    idle_latency_us: Quantiles,
) -> Result<RigReport> {
    let (traffic, window) = (&rig.traffic, rig.traffic.window);
    let interval_ns = window.get_interval_ns();
    let slices = combine_slices(&result, interval_ns);
    let (mut emulated, mut peer_lateness) = (EmulatorResult::default(), Distribution::default());
    let fallback_sessions = result
        .host
        .stats
        .iter()
        .map(|core| core.fallback_sessions as u64)
        .sum();
    // The rates cover the intervals that end after the warm-up.
    let measured = window.start_ns / interval_ns..window.end_ns.div_ceil(interval_ns);
    let measured_seconds = ((measured.end - measured.start) * interval_ns) as f64 / 1e9;
    let core_time = (result.host.phase_times.iter().zip(&result.host.slices))
        .map(|(times, slices)| {
            let slices = slices
                .iter()
                .take(measured.end as usize)
                .skip(measured.start as usize);
            let suspended_us: u64 = slices.map(|slice| slice.get_count("suspended_us")).sum();
            times.summarize(window, suspended_us as f64 / 1e6 / measured_seconds)
        })
        .collect();
    let mut message_log = std::mem::take(&mut result.host.message_log);
    let mut results = vec![result.host];
    let mut link_waits = <[Distribution; 2]>::default();
    for worker in result.workers {
        (link_waits.iter_mut().zip(&worker.link_waits)).for_each(|(sum, waits)| sum.merge(waits));
        emulated.merge(&worker.network);
        message_log.merge(worker.message_log);
        if let Some((peers, lateness)) = worker.peers {
            results.push(peers);
            peer_lateness.merge(&lateness);
        }
    }
    let totals = sum_results(rig, traffic, results.into_iter());
    let offered_load = match traffic.is_replayed() {
        true => totals.measurements.measured_offered_load,
        false => traffic.create_workload()?.get_offered_load(),
    };
    let report = Report {
        fallback_sessions,
        ..totals.create_report(traffic, offered_load, &emulated.stats)
    };

    let (mut host, mut suspended_us) = (Slice::default(), 0);
    for slice in slices
        .iter()
        .take(measured.end as usize)
        .skip(measured.start as usize)
    {
        host.merge(&slice.host);
        suspended_us += slice.nic.get_count("suspended_us") + slice.peers.get_count("suspended_us");
    }

    let peer_lateness_us = Quantiles::from(&peer_lateness);
    let mut emulator = EmulatorSummary::new(
        &emulated,
        rig.plan.thread_count,
        rig.plan.shard_count,
        "tap",
    );
    let delays = [
        emulator.read_delay_us,
        emulator.lateness_us,
        peer_lateness_us,
    ];
    let is_saturated = emulator.busiest_thread_load > MAX_THREAD_LOAD;
    emulator.is_bottleneck = emulator.overload_drops > 0
        || delays.into_iter().any(|delay| {
            is_saturated && delay.p50 > MAX_MEDIAN_LATENESS_US
                || report::dominates_latency(delay, idle_latency_us, &totals.measurements)
        });
    let violations = list_violations(&report);
    Ok(RigReport {
        report,
        holds: violations.is_empty(),
        violations,
        link_gbps: rig.network.get_config().link_gbps,
        attach: Attachment::Vhost,
        cores_per_host: rig.plan.host_cores,
        interface: rig.options.interface,
        submit: rig.submitter,
        idle_latency_us,
        forwarded_packet_ratio: divide(
            host.get_count("packets_forwarded"),
            host.get_count("packets_received"),
        ),
        peer_moves_per_second: host.get_count("peers_moved") as f64 / measured_seconds,
        page_faults_per_second: host.get_count("page_faults") as f64 / measured_seconds,
        suspended_time_ratio: suspended_us as f64
            / 1e6
            / measured_seconds
            / rig.plan.thread_count as f64,
        send_lateness_us: (&totals.send_lateness).into(),
        uplink_wait_us: (&link_waits[0]).into(),
        downlink_wait_us: (&link_waits[1]).into(),
        peer_lateness_us,
        fast_path_share: divide(
            totals.stats.records_fast_path,
            totals.stats.records_received,
        ),
        core_time,
        latency_breakdown: message_log.compute_breakdown(window),
        emulator,
        slices,
    })
}

impl RigReport {
    /// Returns a sentence for each reason why the figures do not describe host 0 alone.
    pub fn list_warnings(&self) -> Vec<&'static str> {
        [
            (
                self.emulator.is_bottleneck,
                "the rig is the bottleneck of this measurement; lower --link-gbps, or give it more CPUs",
            ),
            (
                self.idle_latency_us.p99 > MAX_POLLING_NOISE_US || self.suspended_time_ratio > MAX_SUSPENDED_TIME_RATIO,
                "other programs or virtual machines are using the CPUs; stop them, or select idle CPUs with taskset",
            ),
        ]
        .into_iter()
        .filter_map(|(applies, warning)| applies.then_some(warning))
        .collect()
    }

    fn write_core_time(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "\ncore, % of time   output    input  handler   submit   verify     idle  interrupted  pass p99 µs"
        )?;
        for (index, core) in self.core_time.iter().enumerate() {
            write!(out, "  {index:<13}")?;
            (core.shares.values()).try_for_each(|share| write!(out, "{:>9.1}", share * 100.0))?;
            writeln!(
                out,
                "{:>13.1}{:>13.1}",
                core.interrupted_ratio * 100.0,
                core.pass_us.p99
            )?;
        }
        Ok(())
    }

    fn write_slices(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n{:>74}{:>27}", "host 0", "longest pass, µs")?;
        writeln!(
            out,
            "      ms  offered delivered    p99 µs  errors  drops timeouts moves faults     host      NIC    peers"
        )?;
        for (interval, slice) in self.report.measurements.timeline.iter().zip(&self.slices) {
            let sum = |name| {
                [&slice.host, &slice.nic, &slice.peers]
                    .map(|part| part.get_count(name))
                    .iter()
                    .sum::<u64>()
            };
            writeln!(
                out,
                "{:>8.0}{:>9.3}{:>10.3}{:>10.1}{:>8}{:>7}{:>9}{:>6}{:>7}{:>9}{:>9}{:>9}",
                interval.start_ms,
                interval.offered_load,
                interval.link_utilization,
                interval.short_p99_us,
                sum("refused") + sum("failed"),
                sum("network_drops"),
                sum("retransmission_timeouts"),
                slice.host.get_count("peers_moved"),
                slice.host.get_count("page_faults"),
                slice.host.longest_pass_us,
                slice.nic.longest_pass_us,
                slice.peers.longest_pass_us,
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for RigReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", self.report)?;
        self.write_slices(out)?;
        if !self.core_time.is_empty() {
            self.write_core_time(out)?;
        }
        if let Some(breakdown) = &self.latency_breakdown {
            write!(out, "\n{breakdown}")?;
        }
        writeln!(out, "\nidle latency     {}", self.idle_latency_us)?;
        writeln!(
            out,
            "host 0           {} cores, {:.1}% of packets forwarded, {:.0} peer moves/s, {:.0} page faults/s",
            self.cores_per_host,
            self.forwarded_packet_ratio * 100.0,
            self.peer_moves_per_second,
            self.page_faults_per_second
        )?;
        writeln!(out, "  send lateness  {}", self.send_lateness_us)?;
        writeln!(out, "  uplink wait    {}", self.uplink_wait_us)?;
        writeln!(out, "  downlink wait  {}", self.downlink_wait_us)?;
        self.emulator.write_table(out, self.link_gbps)?;
        writeln!(out, "  peer lateness  {}", self.peer_lateness_us)?;
        writeln!(
            out,
            "  without a CPU  {:.2}% of the time",
            self.suspended_time_ratio * 100.0
        )?;
        match self.holds {
            true => writeln!(out, "the run holds")?,
            false => writeln!(out, "the run does not hold: {}", self.violations.join("; "))?,
        }
        (self.list_warnings().iter()).try_for_each(|warning| writeln!(out, "warning: {warning}"))
    }
}
