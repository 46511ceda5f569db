//! One fault at 80% load, with its victims measured apart from the bystanders.

use std::ops::Range;

use anyhow::Result;
use tframe_fabric::{
    BlockRule, Change, DropReason, FaultConfig, FirewallConfig, Match, Network, NetworkConfig,
    SpineLinkFault,
};
use tframe_proto::{Nanos, START_DELAY_NS};

use super::{Case, Figure, ScenarioOptions};
use crate::sim::endpoint::Control;
use crate::sim::impact::Victims;
use crate::sim::{MILLISECOND, SimReport, Simulation};
use crate::workload::derive_seed;

const FAULT_NS: Nanos = 30 * MILLISECOND;
/// The traffic continues for this long after the victims can recover.
const OBSERVATION_NS: Nanos = 100 * MILLISECOND;
const OUTAGE_NS: Nanos = 50 * MILLISECOND;
const PAUSE_NS: Nanos = 100 * MILLISECOND;
const DOWNTIME_NS: Nanos = 10 * MILLISECOND;
const CORE_STALL_NS: Nanos = 20 * MILLISECOND;
/// The SYN limit admits one SYN for each pair across the firewall in this time.
const SYN_ROUND_NS: Nanos = 50 * MILLISECOND;
/// The share of the firewall's table that one entry per pair takes, as with 800 hosts and 64,000 entries.
const TABLE_OCCUPANCY: f64 = 0.736;

const RECOVERY_TARGET_MS: f64 = 25.0;
/// The bystanders' targets on links of 25 Gb/s. They grow in proportion on slower ones.
const P99_TARGET_US: f64 = 50.0;
const P999_TARGET_US: f64 = 100.0;
const WORST_P99_TARGET_US: f64 = 200.0;

/// What a fault hits, which determines its targets.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Network,
    /// Messages to a process that is down or paused may be refused or fail.
    Process,
    Core,
}

struct CaseBuilder<'a> {
    options: &'a ScenarioOptions,
    host_count: u32,
    link_gbps: f64,
}

impl CaseBuilder<'_> {
    /// Returns the reference network, with smaller racks if it would have fewer than `min_rack_count`.
    fn create_network(&self, min_rack_count: usize) -> NetworkConfig {
        let reference = NetworkConfig::default();
        let rack_size = (self.host_count as usize)
            .div_ceil(min_rack_count)
            .min(reference.rack_size);
        // Uplinks keep four times the host rate, and three of them can carry the traffic of four.
        let spines = rack_size.div_ceil(4).max(4);
        NetworkConfig {
            link_gbps: self.link_gbps,
            rack_size,
            spines,
            oversubscription: rack_size as f64 / (4 * spines) as f64,
            ..reference
        }
    }

    /// Returns a case whose victims can recover `duration_ns` after the fault's start. `add_fault` schedules it.
    fn create_case(
        &self,
        (name, subject): (&str, Subject),
        network: NetworkConfig,
        (victims, duration_ns): (Victims, Nanos),
        add_fault: impl FnOnce(&mut Simulation),
    ) -> Result<Case> {
        let end_ns = FAULT_NS + duration_ns;
        let interval_ms = (
            FAULT_NS / MILLISECOND,
            (end_ns + OBSERVATION_NS) / MILLISECOND,
        );
        let mut simulation =
            (self.options).create_lanmark(network, self.host_count, 0.8, interval_ms)?;
        simulation.victims = Some(victims);
        add_fault(&mut simulation);
        let latency_scale = 25.0 / self.link_gbps;
        Ok(Case::new(name, simulation, move |report| {
            list_figures(report, subject, end_ns, latency_scale)
        }))
    }

    /// The first rack's link to the first spine gets `loss`, and the rate of `host_link_count` hosts' links.
    fn create_spine_case(
        &self,
        name: &str,
        loss: f64,
        host_link_count: Option<f64>,
    ) -> Result<Case> {
        let create_faults = |link| FaultConfig {
            spine_links: vec![link],
            ..FaultConfig::default()
        };
        // The network records the link's pairs from the start.
        let network = NetworkConfig {
            faults: create_faults(SpineLinkFault::default()),
            ..self.create_network(2)
        };
        let faults = create_faults(SpineLinkFault {
            loss,
            gbps: host_link_count.map(|count| count * self.link_gbps),
            ..SpineLinkFault::default()
        });
        self.create_case(
            (name, Subject::Network),
            network,
            (Victims::AcrossSpineLinks, 0),
            |simulation| {
                simulation.changes.push((FAULT_NS, Change::Faults(faults)));
            },
        )
    }

    /// `list_changes` gets the firewall's settings and its pair count. Its times count from the fault's start.
    fn create_firewall_case(
        &self,
        name: &str,
        duration_ns: Nanos,
        list_changes: impl FnOnce(FirewallConfig, usize) -> Vec<(Nanos, Change)>,
    ) -> Result<Case> {
        let (mut network, host_count) = (self.create_network(2), self.host_count as usize);
        let inside_count = Network::new(network.clone(), host_count)?.get_inside_host_count();
        let pair_count = inside_count * (host_count - inside_count);
        network.firewall.max_entries = (pair_count as f64 / TABLE_OCCUPANCY).round() as usize;
        let changes = list_changes(network.firewall.clone(), pair_count);
        let victims = Victims::AcrossFirewall(inside_count);
        self.create_case(
            (name, Subject::Network),
            network,
            (victims, duration_ns),
            |simulation| {
                (simulation.changes).extend(
                    changes
                        .into_iter()
                        .map(|(time, change)| (FAULT_NS + time, change)),
                );
            },
        )
    }

    /// Applies `control` to `hosts`, and then resumes or restarts them.
    fn create_process_case(&self, name: &str, hosts: Range<u32>, control: Control) -> Result<Case> {
        let (stopped_ns, start_delay_ns) = match control {
            Control::Pause => (PAUSE_NS, 0),
            _ => (DOWNTIME_NS, START_DELAY_NS),
        };
        let victims = Victims::Hosts(hosts.start as usize..hosts.end as usize);
        let fault = (victims, stopped_ns + start_delay_ns);
        self.create_case(
            (name, Subject::Process),
            self.create_network(4),
            fault,
            |simulation| {
                for index in list_endpoints(simulation, hosts) {
                    let next_control = match control {
                        Control::Pause => Control::Resume,
                        _ => Control::Start(derive_seed(self.options.seed, index.into())),
                    };
                    simulation.controls.push((FAULT_NS, index, control));
                    simulation
                        .controls
                        .push((FAULT_NS + stopped_ns, index, next_control));
                }
            },
        )
    }

    fn create_core_case(&self) -> Result<Case> {
        let host = self.host_count as usize - 1;
        let fault = (Victims::Hosts(host..host + 1), CORE_STALL_NS);
        self.create_case(
            ("core-stall", Subject::Core),
            self.create_network(2),
            fault,
            |simulation| {
                let index = simulation.get_endpoint_count() - 1;
                simulation.core_stall = Some((index, FAULT_NS..FAULT_NS + CORE_STALL_NS));
            },
        )
    }
}

/// One host has the traffic of `lanmark` with all others, which have no other. Their windows together
/// exceed the stalled core's receive queue.
fn create_server_case(options: &ScenarioOptions) -> Result<Case> {
    let host_count = options.choose_scale(200, 800);
    let end_ns = FAULT_NS + CORE_STALL_NS;
    let interval_ms = (
        FAULT_NS / MILLISECOND,
        (end_ns + OBSERVATION_NS) / MILLISECOND,
    );
    let mut simulation =
        options.create_lanmark(NetworkConfig::default(), host_count, 0.8, interval_ms)?;
    simulation.keep_traffic_of_first_host();
    simulation.victims = Some(Victims::Hosts(0..1));
    simulation.core_stall = Some((0, FAULT_NS..end_ns));
    Ok(Case::new("server-stall", simulation, move |report| {
        list_figures(report, Subject::Core, end_ns, 1.0)
    }))
}

fn list_endpoints(simulation: &Simulation, hosts: Range<u32>) -> Range<u32> {
    let count = simulation.options.endpoints_per_host;
    hosts.start * count..hosts.end * count
}

/// The victims can recover from `end_ns`.
fn list_figures(
    report: &SimReport,
    subject: Subject,
    end_ns: Nanos,
    latency_scale: f64,
) -> Vec<Figure> {
    let impact = (report.fault_impact.as_ref()).expect("the simulation has victims");
    let counts = report.common.measurements.messages;
    let create_figure = |name, value, subjects: &[Subject], max| Figure {
        max: subjects.contains(&subject).then_some(max),
        ..Figure::new(name, value)
    };
    let (network, hosts) = (&[Subject::Network], &[Subject::Process, Subject::Core]);
    let lossless = &[Subject::Network, Subject::Core];
    let recovery_ms = (impact.recovered_at_ms - (end_ns / MILLISECOND) as f64).max(0.0);
    let table_drops = report.network.get_drops(DropReason::FirewallTableFull);
    let switch_drops = report.network.get_drops(DropReason::SwitchBufferFull);
    vec![
        Figure::new("victims' share of the short messages", impact.victim_share),
        create_figure(
            "victims' recovery, ms",
            recovery_ms,
            network,
            RECOVERY_TARGET_MS,
        ),
        create_figure(
            "bystanders' p99, µs",
            impact.bystander_p99_us,
            network,
            P99_TARGET_US * latency_scale,
        ),
        create_figure(
            "bystanders' p99.9, µs",
            impact.bystander_p999_us,
            network,
            P999_TARGET_US * latency_scale,
        ),
        create_figure(
            "bystanders' p99 in the worst 5 ms, µs",
            impact.worst_bystander_p99_us,
            hosts,
            WORST_P99_TARGET_US * latency_scale,
        ),
        create_figure("refused", counts.refused as f64, lossless, 0.0),
        create_figure("failed", counts.failed as f64, lossless, 0.0),
        Figure::from_count("drops at a full firewall table", table_drops.packets).require_max(0.0),
        Figure::from_count("drops at a full switch buffer", switch_drops.packets),
        Figure::from_count("sessions that fell back", report.common.fallback_sessions)
            .require_max(0.0),
    ]
}

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let (default_host_count, link_gbps) = options.choose_scale((8, 2.5), (32, 25.0));
    let host_count = options.hosts.unwrap_or(default_host_count);
    let builder = CaseBuilder {
        options,
        host_count,
        link_gbps,
    };
    let fail_over_at = |time| vec![(time, Change::FlushFirewall), (time, Change::RebindNat)];
    let rack_size = builder.create_network(4).rack_size as u32;
    let (last_host, last_full_rack) = (host_count - 1..host_count, host_count / rack_size - 1);
    [
        builder.create_spine_case("black-hole", 1.0, None),
        builder.create_spine_case("lossy-spine", 0.1, None),
        builder.create_spine_case("slow-spine", 0.0, Some(0.4)),
        builder.create_firewall_case("firewall-flush", 0, |_, _| vec![(0, Change::FlushFirewall)]),
        builder.create_firewall_case("failover", 0, |_, _| fail_over_at(0)),
        builder.create_firewall_case("firewall-outage", OUTAGE_NS, |firewall, _| {
            let mut blocking = firewall.clone();
            blocking.rules.push(BlockRule {
                matches: Match::All,
                ..BlockRule::default()
            });
            let outage = vec![
                (0, Change::Firewall(blocking)),
                (OUTAGE_NS, Change::Firewall(firewall)),
            ];
            [outage, fail_over_at(OUTAGE_NS)].concat()
        }),
        // A pair needs one SYN for its connection, and one for the proof of its initiator's address.
        builder.create_firewall_case("syn-limit", 2 * SYN_ROUND_NS, |mut firewall, pair_count| {
            firewall.max_syns_per_second =
                Some((pair_count as f64 * 1e9 / SYN_ROUND_NS as f64) as u32);
            vec![(0, Change::Firewall(firewall)), (0, Change::FlushFirewall)]
        }),
        builder.create_process_case("host-restart", last_host.clone(), Control::Kill),
        builder.create_process_case("host-pause", last_host, Control::Pause),
        builder.create_process_case(
            "rack-restart",
            last_full_rack * rack_size..(last_full_rack + 1) * rack_size,
            Control::PowerOff,
        ),
        builder.create_core_case(),
        create_server_case(options),
    ]
    .into_iter()
    .collect()
}
