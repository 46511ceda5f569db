//! The firewall's table as the scarce resource.

use anyhow::Result;
use itertools::{Itertools, iproduct};
use tframe_fabric::{BlockRule, Change, DropReason, NetworkConfig, Scope};

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::sim::{MILLISECOND, SECOND, SimReport};

const MESSAGE_BYTES: u32 = 600;

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let mut cases = vec![
        create_idle_case(options)?,
        create_blocked_case(options)?,
        create_sparse_case(options)?,
        create_mesh_case(options)?,
    ];
    // The few peers of a small network are no burst.
    if !options.small {
        cases.push(create_cold_case(options)?);
    }
    Ok(cases)
}

fn list_table_figures(report: &SimReport, max_entries: usize) -> Vec<Figure> {
    vec![
        Figure::require_all_delivered(report),
        Figure::from_count("peak entries", report.common.firewall.peak_entries)
            .require_max(max_entries as f64 - 1.0),
        Figure::from_count(
            "drops at a full table",
            report
                .network
                .get_drops(DropReason::FirewallTableFull)
                .packets,
        )
        .require_max(0.0),
    ]
}

/// Returns the host count, and the network whose table has the same margin at either scale.
fn create_reference(options: &ScenarioOptions) -> (u32, NetworkConfig) {
    let mut network = NetworkConfig::default();
    network.firewall.max_entries = options.choose_scale(107, 64_000);
    (options.choose_scale(20, 1000), network)
}

/// Returns the host count and a network whose table holds a fifth of the pairs, all of which cross it.
fn create_global_firewall(options: &ScenarioOptions) -> (u32, NetworkConfig) {
    let mut network = NetworkConfig::default();
    network.firewall.scope = Scope::All;
    network.firewall.max_entries = options.choose_scale(640, 64_000);
    (options.choose_scale(80, 800), network)
}

/// Every host starts `lanmark` at once, without a flow.
fn create_cold_case(options: &ScenarioOptions) -> Result<Case> {
    let (hosts, network) = create_reference(options);
    let max_entries = network.firewall.max_entries;
    let mut simulation = options.create_lanmark(network, hosts, 0.8, (0, 30))?;
    simulation.is_cold = true;
    Ok(Case::new("cold-start", simulation, move |report| {
        list_table_figures(report, max_entries)
    }))
}

/// A millisecond of `lanmark` on a full mesh, 35 s of silence, and another millisecond.
fn create_idle_case(options: &ScenarioOptions) -> Result<Case> {
    let (hosts, network) = create_reference(options);
    let max_entries = network.firewall.max_entries;
    let mut simulation = options.create_lanmark(network.clone(), hosts, 0.8, (0, 1))?;
    let (_, repetition) = options
        .create_lanmark(network, hosts, 0.8, (0, 1))?
        .workloads
        .remove(0);
    let resume_ns = 35 * SECOND + MILLISECOND;
    simulation.workloads.push((resume_ns, repetition));
    simulation.window = crate::report::Window {
        start_ns: resume_ns,
        end_ns: resume_ns + MILLISECOND,
    };
    Ok(Case::new("idle-35-s", simulation, move |report| {
        let mut figures = list_table_figures(report, max_entries);
        figures.extend([
            Figure::from_count(
                "firewall drops of any kind",
                report.common.firewall.dropped_packets,
            )
            .require_max(0.0),
            Figure::from_short_p99(report),
        ]);
        figures
    }))
}

/// Every pair across the firewall has a flow, and sends just after framing is blocked.
fn create_blocked_case(options: &ScenarioOptions) -> Result<Case> {
    let (hosts, network) = create_reference(options);
    let inside_count = (hosts / 2).min(64);
    let rows = iproduct!(0..inside_count, inside_count..hosts).flat_map(|(inside, outside)| {
        [(inside, outside), (outside, inside)].map(|(source, destination)| {
            create_row(
                u64::from(outside) * 1000,
                source,
                destination,
                MESSAGE_BYTES,
            )
        })
    });
    let mut firewall = network.firewall.clone();
    let max_entries = firewall.max_entries;
    firewall.rules.push(BlockRule::default());
    let mut simulation = options.create_replay(network, hosts, rows.collect())?;
    simulation.changes.push((0, Change::Firewall(firewall)));
    Ok(Case::new("all-blocked", simulation, move |report| {
        let session_count = f64::from(inside_count * (hosts - inside_count));
        let mut figures = list_table_figures(report, max_entries);
        figures.extend([
            Figure::new(
                "last delivery, ms",
                report.common.measurements.completion_us / 1e3,
            )
            .require_max(1000.0),
            Figure::from_count("sessions in fallback", report.common.fallback_sessions)
                .require_min(session_count),
        ]);
        figures
    }))
}

/// Every 12 s each host turns to new peers, so that more pairs are used than the table holds.
fn create_sparse_case(options: &ScenarioOptions) -> Result<Case> {
    let (hosts, network) = create_global_firewall(options);
    let max_entries = network.firewall.max_entries;
    let dial_count = hosts * 3 / 80;
    let rows = iproduct!(0..4, 0..hosts, 1..=dial_count, 0..4).map(
        |(phase, source, offset, repetition)| {
            let time_ns = u64::from(phase) * 12 * SECOND
                + u64::from(offset + 1000 * repetition) * MILLISECOND;
            create_row(
                time_ns,
                source,
                (source + phase * dial_count + offset) % hosts,
                MESSAGE_BYTES,
            )
        },
    );
    let mut simulation = options.create_replay(network, hosts, rows.collect())?;
    simulation.is_cold = true;
    simulation.limits.flow_budget = hosts as usize / 10;
    Ok(Case::new("sparse", simulation, move |report| {
        let mut figures = list_table_figures(report, max_entries);
        figures.extend([
            Figure::from_count("pairs used", u64::from(4 * hosts * dial_count)),
            Figure::from_counter(report, "paths_evicted"),
        ]);
        figures
    }))
}

/// The first hosts are witnesses, and only their messages are measured. They use one set of flows
/// throughout, while all other hosts attempt a full mesh, and open another set much later.
fn create_mesh_case(options: &ScenarioOptions) -> Result<Case> {
    let (hosts, network) = create_global_firewall(options);
    let witness_count = hosts / 25 + 2;
    let recovery_ns = 150 * SECOND;
    let create_witness_row = |time_ns, source, offset| {
        create_row(
            time_ns,
            source,
            (source + offset) % witness_count,
            MESSAGE_BYTES,
        )
    };
    let mut rows: Vec<_> = iproduct!(0..1500, 0..witness_count)
        .map(|(step, source)| create_witness_row(step * recovery_ns / 1500, source, 1))
        .chain((0..witness_count).map(|source| create_witness_row(recovery_ns, source, 2)))
        .collect();
    let witness_row_count = rows.len();
    rows.extend(
        (witness_count..hosts)
            .array_combinations()
            .map(|[first, second]| {
                let (source, destination) = if (first + second).is_multiple_of(2) {
                    (first, second)
                } else {
                    (second, first)
                };
                create_row(
                    SECOND + u64::from(second - first) * MILLISECOND,
                    source,
                    destination,
                    MESSAGE_BYTES,
                )
            }),
    );
    let pair_count = (rows.len() - witness_row_count) as f64;
    let mut simulation = options.create_replay(network, hosts, rows)?;
    simulation.is_cold = true;
    simulation.excluded = witness_count..hosts;
    Ok(Case::new("full-mesh", simulation, move |report| {
        let measurements = &report.common.measurements;
        let counts = measurements.messages;
        let silent_count = counts
            .offered
            .saturating_sub(counts.delivered + counts.failed + counts.refused);
        vec![
            Figure::require_short_delivered(report),
            Figure::from_short_p99(report).require_max(50.0),
            Figure::new("pairs in the mesh", pair_count),
            Figure::from_count("failed explicitly", counts.failed + counts.refused),
            Figure::from_count("lost without a failure", silent_count).require_max(0.0),
            Figure::new(
                "framed SYNs per pair",
                report.counters["syns_sent"] as f64 / pair_count,
            )
            .require_max(10.0),
            Figure::new(
                "drops at a full table per pair",
                report
                    .network
                    .get_drops(DropReason::FirewallTableFull)
                    .packets as f64
                    / pair_count,
            ),
        ]
    }))
}
