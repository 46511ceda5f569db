//! A busy host, one of whose cores stalls.

use super::{MILLISECOND, SimOptions, SimReport, Simulation};
use crate::report::RunOptions;

/// Stalls the last engine of host 0 for 200 ms, at about 60% of its capacity. Asserts that this costs only a delay.
fn run_stall(hosts: u32, engines: u8) -> SimReport {
    let run = RunOptions {
        hosts,
        link_gbps: Some(6.0 * f64::from(engines)),
        duration_ms: Some(600.0),
        ..RunOptions::default()
    };
    let options = SimOptions {
        engines: Some(engines),
        first_host_only: true,
        busy_poll: true,
        threads: Some(1),
        ..SimOptions::default()
    };
    let mut simulation = Simulation::new(&run, &options).unwrap();
    simulation.core_stall = Some((0, 50 * MILLISECOND..250 * MILLISECOND));
    let report = simulation.run(&|_| {});
    let measurements = &report.common.measurements;
    assert_eq!(
        measurements.messages.delivered, measurements.messages.offered,
        "{report}"
    );
    let latencies = || (measurements.timeline.iter()).map(|interval| interval.short_p99_us);
    let max_latency_us = latencies().fold(0.0, f64::max);
    assert!((190_000.0..300_000.0).contains(&max_latency_us), "{report}");
    assert!(latencies().next_back().unwrap() < 1000.0, "{report}");
    report
}

#[test]
fn missed_sends_of_a_stalled_core_are_no_overload() {
    run_stall(40, 2);
}

#[test]
fn default_limits_hold_the_calls_of_a_busy_peer_during_a_stall() {
    let report = run_stall(8, 1);
    assert!(report.peak_unresolved_messages > 16_000, "{report}");
}
