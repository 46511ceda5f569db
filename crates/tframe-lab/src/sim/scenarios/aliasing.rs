//! Whether a byte can reach the wrong message.
//!
//! A misplaced byte fails its message's checksum before anything can repair it, so the count of
//! those failures is the count of misplacements.

use anyhow::Result;
use fastrand::Rng;
use tframe_fabric::{Change, FaultConfig, NetworkConfig};
use tframe_proto::Limits;

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::sim::{Device, MILLISECOND, SECOND, Simulation};
use crate::workload::{MAX_MESSAGE_BYTES, TraceRow};

const SEQUENCE_SPACE: f64 = (1_u64 << 32) as f64;

/// Without a firewall, which would drop old duplicates before the receiver sees them.
fn create_simulation(
    options: &ScenarioOptions,
    faults: FaultConfig,
    rows: Vec<TraceRow>,
) -> Result<Simulation> {
    let network = NetworkConfig {
        inside_hosts: Some(0),
        faults,
        ..NetworkConfig::default()
    };
    let mut simulation = options.create_replay(network, 2, rows)?;
    simulation.limits = Limits {
        short_messages_per_peer: 1 << 20,
        short_messages: 1 << 20,
        long_bytes_per_peer: 16 << 30,
        long_bytes: 16 << 30,
        ..Limits::default()
    };
    simulation.timeout_ns = 30 * SECOND;
    // 64 KB at 25 Gb/s, also while short messages compete.
    simulation.tuning.burst_ns = 22_000;
    Ok(simulation)
}

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    let mut cases = vec![create_in_flight_case(options)?];
    if !options.small {
        cases.push(create_wrapped_duplicate_case(options)?);
    }
    Ok(cases)
}

fn create_in_flight_case(options: &ScenarioOptions) -> Result<Case> {
    let (wave_count, long_count) = options.choose_scale((1, 200), (3, 4000));
    let mut rng = Rng::with_seed(options.seed);
    let mut rows = Vec::new();
    for wave in 0..wave_count {
        let mut lengths: Vec<u32> = (0..200_000).map(|_| rng.u32(20..=1024)).collect();
        lengths.extend((0..long_count).map(|_| (1025.0 * 4092_f64.powf(rng.f64())) as u32));
        rng.shuffle(&mut lengths);
        rows.extend(
            lengths
                .into_iter()
                .map(|length| create_row(wave * 400 * MILLISECOND, 0, 1, length)),
        );
    }
    let faults = FaultConfig {
        loss: 0.001,
        duplication: 0.02,
        duplicate_delay_us: 500,
        reordering: 0.01,
        ..FaultConfig::default()
    };
    let min_wraps = options.choose_scale(0.0, 1.0);
    let mut simulation = create_simulation(options, faults, rows)?;
    // A sender that pays for each send cannot get 100,000 messages ahead of its link.
    simulation.options.device = Device::Free;
    Ok(Case::new("in-flight", simulation, move |report| {
        let wraps = report.counters["bytes_sent"] as f64 / SEQUENCE_SPACE;
        vec![
            Figure::require_all_delivered(report),
            Figure::from_counter(report, "long_checksum_failures").require_max(0.0),
            Figure::from_count("most messages in flight", report.peak_unresolved_messages)
                .require_min(1e5),
            Figure::new("sequence wraps", wraps).require_min(min_wraps),
            Figure::from_counter(report, "paths_opened").require_max(2.0),
            Figure::from_counter(report, "dropped_duplicate_segment").require_min(1.0),
        ]
    }))
}

/// The link takes about 1.5 s for 2^32 bytes. The delays sweep over that time, so that some
/// duplicates arrive inside the window of the next wrap.
fn create_wrapped_duplicate_case(options: &ScenarioOptions) -> Result<Case> {
    let rows = vec![create_row(0, 0, 1, MAX_MESSAGE_BYTES); 1800];
    let mut simulation = create_simulation(options, FaultConfig::default(), rows)?;
    simulation.changes.extend((0..=4000).map(|step| {
        let faults = FaultConfig {
            duplication: if step < 4000 { 0.05 } else { 0.0 },
            duplicate_delay_us: 1_400_000 + step * 100,
            ..FaultConfig::default()
        };
        (step * 100_000, Change::Faults(faults))
    }));
    Ok(Case::new("wrapped-duplicates", simulation, |report| {
        vec![
            Figure::require_all_delivered(report),
            Figure::from_counter(report, "dropped_out_of_window"),
            Figure::from_counter(report, "dropped_bad_tag"),
            Figure::from_counter(report, "long_checksum_failures"),
            Figure::from_counter(report, "messages_resent"),
        ]
    }))
}
