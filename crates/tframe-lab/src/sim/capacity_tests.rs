//! Whole hosts near the capacity of their links or their firewall.

use super::cost::Device;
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

#[test]
#[should_panic(expected = "journal/bugs/overstated-rate-raises-latency.md")]
fn tenfold_stated_rate_costs_several_engines_little_latency() {
    let run = RunOptions {
        hosts: 8,
        duration_ms: Some(60.0),
        ..RunOptions::default()
    };
    let [expected_p99, p99] = [None, Some(250.0)].map(|stated_gbps| {
        let options = SimOptions {
            device: Device::Ring,
            stated_gbps,
            threads: Some(1),
            ..SimOptions::default()
        };
        let report = Simulation::new(&run, &options).unwrap().run(&|_| {});
        report.common.measurements.short_latency_us.p99
    });
    assert!(
        p99 <= 1.3 * expected_p99,
        "journal/bugs/overstated-rate-raises-latency.md: p99 is {p99} µs against {expected_p99}"
    );
}

#[test]
#[should_panic(expected = "journal/bugs/long-messages-fail-on-busy-slow-link.md")]
fn no_message_fails_at_80_percent_of_100_mbps() {
    let run = RunOptions {
        hosts: 4,
        link_gbps: Some(0.1),
        duration_ms: Some(10_000.0),
        seed: 1,
        ..RunOptions::default()
    };
    let options = SimOptions {
        stated_gbps: Some(0.0),
        engines: Some(1),
        threads: Some(1),
        ..SimOptions::default()
    };
    let report = Simulation::new(&run, &options).unwrap().run(&|_| {});
    let messages = report.common.measurements.messages;
    assert!(messages.delivered > messages.offered - 100, "{report}");
    assert_eq!(
        messages.delivered, messages.offered,
        "journal/bugs/long-messages-fail-on-busy-slow-link.md"
    );
}

#[test]
#[should_panic(expected = "journal/bugs/proof-burst-takes-firewall-entries.md")]
fn proofs_of_400_pairs_within_10_ms_take_one_further_firewall_entry() {
    let run = RunOptions {
        hosts: 40,
        duration_ms: Some(1.0),
        ..RunOptions::default()
    };
    let options = SimOptions {
        threads: Some(1),
        ..SimOptions::default()
    };
    let mut simulation = Simulation::new(&run, &options).unwrap();
    simulation.has_proof_burst = true;
    let report = simulation.run(&|_| {});
    let (messages, peak_entries) = (
        report.common.measurements.messages,
        report.common.firewall.peak_entries,
    );
    assert_eq!(messages.delivered, messages.offered);
    assert_eq!(report.network.firewall_entries, 400);
    assert!(
        peak_entries <= 410,
        "{peak_entries} entries exceed the known peak"
    );
    assert!(
        peak_entries <= 401,
        "{peak_entries} entries: journal/bugs/proof-burst-takes-firewall-entries.md"
    );
}
