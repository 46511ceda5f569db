//! Whole hosts on links whose capacity differs from the stated rate.

use super::{SimOptions, Simulation};
use crate::report::RunOptions;

#[test]
fn a_wrong_link_rate_costs_little_latency_and_throughput() {
    let run = RunOptions {
        link_gbps: Some(1.0),
        duration_ms: Some(2000.0),
        warmup_ms: Some(800.0),
        ..RunOptions::default()
    };
    let measure = |stated_gbps, halve_after_ms| {
        let options = SimOptions {
            stated_gbps,
            halve_after_ms,
            threads: Some(1),
            ..SimOptions::default()
        };
        let measurements = Simulation::new(&run, &options)
            .unwrap()
            .run(&|_| {})
            .common
            .measurements;
        (
            measurements.short_latency_us.p99,
            measurements.link_utilization,
        )
    };
    let (expected_p99, expected_utilization) = measure(None, None);
    for (stated_gbps, halve_after_ms) in [(Some(0.0), None), (None, Some(200.0))] {
        let (p99, utilization) = measure(stated_gbps, halve_after_ms);
        assert!(
            p99 <= 1.3 * expected_p99 && utilization >= expected_utilization - 0.02,
            "stated_gbps {stated_gbps:?}: p99 {p99} µs against {expected_p99}, utilization {utilization} against {expected_utilization}"
        );
    }
}
