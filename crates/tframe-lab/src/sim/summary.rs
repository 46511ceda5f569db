//! The report of a simulated run.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde::Serialize;
use tframe_fabric::Stats;
use tframe_proto::Counters;

use super::host::Host;
use super::impact::{FaultImpact, ImpactRecorder};
use super::queueing::Queueing;
use super::simulation::Setup;
use super::traffic::TrafficProgram;
use super::{CostTable, Simulation, Wait};
use crate::report::{FirewallSummary, Mode, Recorder, Report};

/// The common report, and what only a simulation knows.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SimReport {
    /// The fields shared with `tframe bench`.
    #[serde(flatten)]
    pub common: Report,
    /// The workload's short p99 with only its short messages and no protocol.
    pub floor_p99_us: f64,
    /// Where short messages wait.
    pub queueing: Vec<Wait>,
    /// The costs that the cores were charged.
    pub cpu_costs: CostTable,
    /// Cores of each endpoint.
    pub engines: usize,
    /// Busy time of an endpoint's cores over the measured time, on average.
    pub busy_cores: f64,
    /// Busy fraction of the busiest core of all.
    pub max_core_utilization: f64,
    /// The same without wake-ups and the fixed cost of passes, which larger batches amortize.
    pub max_core_work_share: f64,
    /// Most sends and calls without an outcome on one endpoint.
    pub peak_unresolved_messages: u64,
    /// Sessions on kernel TCP when the run ended, counted at both ends.
    pub final_fallback_sessions: usize,
    /// Flows that a warm start could not open before time 0, counted at both ends.
    pub unopened_flows: usize,
    /// Longest run of passes in which an engine claimed pending work and did nothing.
    pub max_idle_passes: u32,
    /// Victims and bystanders, in a run of `tframe scenario failure`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault_impact: Option<FaultImpact>,
    /// The network's counters.
    pub network: Stats,
    /// The engines' counters, summed.
    pub counters: BTreeMap<&'static str, u64>,
}

fn get_ratio(numerator: u64, denominator: u64) -> f64 {
    numerator as f64 / denominator.max(1) as f64
}

impl SimReport {
    pub(super) fn new(
        simulation: &Simulation,
        setup: &Setup,
        hosts: Vec<Host<TrafficProgram>>,
        network: Stats,
        floor_p99_us: f64,
    ) -> Self {
        let host_count = hosts.len();
        let engines = simulation.get_engine_count();
        let mut recorder = Recorder::new(simulation.get_endpoint_count(), simulation.window);
        let mut counters = Counters::default();
        let mut queueing = Queueing::default();
        let mut impacts = Vec::new();
        let mut max_work_ns = 0;
        let (mut busy_ns, mut max_busy_ns, mut max_over_mean) = (0, 0, 1.0_f64);
        let (mut peak_unresolved_messages, mut final_fallback_sessions, mut max_idle_passes) =
            (0, 0, 0);
        for endpoint in hosts.into_iter().flat_map(|host| host.endpoints) {
            counters += &endpoint.get_counters();
            let totals = &endpoint.totals;
            queueing.merge(&totals.queueing, &endpoint.program.send_wait);
            let sum_ns: u64 = totals.busy_ns.iter().sum();
            let max_ns = totals.busy_ns.into_iter().fold(0, u64::max);
            busy_ns += sum_ns;
            if simulation.observed.contains(&endpoint.program.index) {
                max_busy_ns = max_busy_ns.max(max_ns);
                max_work_ns = totals.work_ns.into_iter().fold(max_work_ns, u64::max);
                max_over_mean = max_over_mean.max(get_ratio(max_ns * engines as u64, sum_ns));
            }
            max_idle_passes = max_idle_passes.max(totals.max_idle_passes);
            peak_unresolved_messages =
                peak_unresolved_messages.max(endpoint.program.peak_unresolved);
            for core in &endpoint.cores {
                final_fallback_sessions += core.engine.get_status().fallback_sessions;
            }
            impacts.extend(endpoint.program.impact);
            recorder.merge(endpoint.program.application.into_recorder());
        }
        let capacity_gbps = host_count as f64 * simulation.network.get_config().link_gbps;
        let get_host = |endpoint: u32| (endpoint / simulation.options.endpoints_per_host) as usize;
        let measurements = recorder.summarize(capacity_gbps, |envelope| {
            let (source, destination) = (get_host(envelope.source), get_host(envelope.destination));
            simulation
                .network
                .get_idle_time_ns(source, destination, envelope.length.into()) as f64
        });
        let window_ns = simulation.window.end_ns - simulation.window.start_ns;
        Self {
            common: Report {
                mode: Mode::Simulated,
                transport: "framed".to_owned(),
                hosts: host_count as u32,
                offered_load: simulation.workloads[0].1.get_offered_load(),
                retransmitted_byte_ratio: get_ratio(
                    counters.bytes_retransmitted,
                    counters.bytes_sent,
                ),
                packets_per_message: get_ratio(
                    network.sent_packets - setup.packet_count,
                    measurements.messages.delivered,
                ),
                core_load_max_over_mean: max_over_mean,
                firewall: FirewallSummary {
                    peak_entries: network.firewall_peak_entries,
                    dropped_packets: network.get_firewall_dropped_packets(),
                },
                // Both ends of a session count its move.
                fallback_sessions: counters.fallbacks.div_ceil(2),
                measurements,
            },
            floor_p99_us,
            queueing: queueing.summarize(),
            cpu_costs: simulation.get_costs(),
            engines,
            busy_cores: get_ratio(
                busy_ns,
                window_ns * u64::from(simulation.get_endpoint_count()),
            ),
            max_core_utilization: get_ratio(max_busy_ns, window_ns),
            max_core_work_share: get_ratio(max_work_ns, window_ns),
            peak_unresolved_messages,
            final_fallback_sessions,
            unopened_flows: setup.unopened_flow_count,
            max_idle_passes,
            fault_impact: (impacts.into_iter().reduce(ImpactRecorder::merge))
                .map(|impact| impact.summarize()),
            network,
            counters: counters
                .iter()
                .map(|(name, _, value)| (name, value))
                .collect(),
        }
    }
}

impl fmt::Display for SimReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}", self.common)?;
        writeln!(
            out,
            "short messages wait in        p50 µs      p99 µs    p99.9 µs"
        )?;
        for wait in &self.queueing {
            writeln!(
                out,
                "{:<24}{:>12.1}{:>12.1}{:>12.1}",
                wait.stage, wait.p50_us, wait.p99_us, wait.p999_us
            )?;
        }
        let costs = &self.cpu_costs;
        writeln!(
            out,
            "\nfloor            short p99 {:.1} µs",
            self.floor_p99_us
        )?;
        writeln!(
            out,
            "cores            {:.2} of {} busy per endpoint, busiest {:.0}%",
            self.busy_cores,
            self.engines,
            self.max_core_utilization * 100.0
        )?;
        writeln!(
            out,
            "CPU costs        {:?}: {} ns per packet sent, {} per packet received, {} per message, {} per kB",
            costs.device,
            costs.transmit_packet_ns,
            costs.receive_packet_ns,
            costs.message_ns,
            costs.kilobyte_ns
        )?;
        writeln!(
            out,
            "switch queue     {} bytes at peak",
            self.network.peak_queue_bytes
        )?;
        if self.unopened_flows > 0 {
            writeln!(
                out,
                "warm start       {} flow ends were not open at time 0",
                self.unopened_flows
            )?;
        }
        for (reason, count) in &self.network.drops {
            writeln!(
                out,
                "dropped          {} packets: {reason:?}",
                count.packets
            )?;
        }
        writeln!(out, "\nengine counters")?;
        let counters = self.counters.iter().filter(|(_, value)| **value > 0);
        for line in &counters.chunks(2) {
            let line = line.format_with("", |(name, value), write| {
                write(&format_args!("  {name:<26}{value:>14}"))
            });
            writeln!(out, "{line}")?;
        }
        Ok(())
    }
}
