use super::scenarios::{Case, CaseResult, Scenario, ScenarioOptions};
use super::*;
use crate::report::RunOptions;
use crate::workload::{Parameters, Workload};

fn run_simulation(run: &RunOptions, options: SimOptions) -> SimReport {
    Simulation::new(run, &options).unwrap().run(&|_| {})
}

#[test]
fn the_result_does_not_depend_on_the_thread_count() {
    check_thread_counts(Device::Dpdk);
    check_thread_counts(Device::Ring);
}

fn check_thread_counts(device: Device) {
    let run = RunOptions {
        hosts: 40,
        duration_ms: Some(1.0),
        ..RunOptions::default()
    };
    let [first, second] = [1, 3].map(|threads| {
        run_simulation(
            &run,
            SimOptions {
                threads: Some(threads),
                device,
                ..SimOptions::default()
            },
        )
    });
    assert_eq!(first, second);
    let messages = first.common.measurements.messages;
    assert!(messages.offered > 70_000);
    assert_eq!(messages.delivered, messages.offered);
    assert_eq!(first.network.firewall_entries, 20 * 20);
    // A claim probe has an entry for one round trip.
    assert!(first.common.firewall.peak_entries <= 20 * 20 + 1);
    assert_eq!(first.common.firewall.dropped_packets, 0);
}

#[test]
fn flow_rules_end_the_forwarding_between_engines() {
    let run = RunOptions {
        hosts: 6,
        link_gbps: Some(10.0),
        duration_ms: Some(60.0),
        ..RunOptions::default()
    };
    let options = SimOptions {
        engines: Some(4),
        threads: Some(1),
        ..SimOptions::default()
    };
    let [without_rules, with_rules] = [0, 128].map(|flow_rules| {
        let mut simulation = Simulation::new(&run, &options).unwrap();
        let mut config = simulation.network.get_config().clone();
        config.nic.flow_rules = flow_rules;
        // Every flow arrives at one queue.
        config.nic.rss_queues = 1;
        simulation.network = tframe_fabric::Network::new(config, run.hosts as usize).unwrap();
        let report = simulation.run(&|_| {});
        let messages = report.common.measurements.messages;
        assert_eq!(messages.delivered, messages.offered);
        report.counters["packets_forwarded"] as f64 / report.counters["packets_received"] as f64
    });
    assert!(
        without_rules > 0.3 && with_rules < 0.1,
        "{without_rules} {with_rules}"
    );
}

#[test]
fn engines_sleep_under_a_light_load_and_return_for_a_heavy_one() {
    let run = RunOptions {
        hosts: 9,
        link_gbps: Some(5.0),
        load: 0.04,
        warmup_ms: Some(2200.0),
        duration_ms: Some(2230.0),
        ..RunOptions::default()
    };
    let options = SimOptions {
        device: Device::Packet,
        steering: true,
        threads: Some(1),
        ..SimOptions::default()
    };
    let mut simulation = Simulation::new(&run, &options).unwrap();
    let light = simulation.run(&|_| {});
    assert!(
        light.max_core_utilization > 0.9 * light.busy_cores,
        "{light}"
    );

    let parameters = Parameters {
        load: 0.7,
        duration_ns: 80 * MILLISECOND,
        seed: !run.seed,
        ..*simulation.workloads[0].1.get_parameters()
    };
    let start_ns = simulation.window.start_ns - 50 * MILLISECOND;
    simulation.workloads.push((
        start_ns,
        Workload::generate(run.workload, parameters).unwrap(),
    ));
    let heavy = simulation.run(&|_| {});
    assert!(
        heavy.busy_cores > 1.5 && heavy.max_core_utilization < 0.95,
        "{heavy}"
    );
    let messages = heavy.common.measurements.messages;
    assert_eq!(messages.delivered, messages.offered);
}

#[test]
fn an_idle_message_takes_the_networks_time_plus_the_cpu_costs() {
    let run = RunOptions {
        hosts: 2,
        workload: crate::workload::WorkloadName::Incast,
        ..RunOptions::default()
    };
    let [free, packet] = [Device::Free, Device::Packet].map(|device| {
        run_simulation(
            &run,
            SimOptions {
                device,
                engines: Some(1),
                ..SimOptions::default()
            },
        )
    });
    let [free_us, packet_us] =
        [&free, &packet].map(|report| report.common.measurements.completion_us);
    assert!((free_us - free.floor_p99_us).abs() < 0.1, "{free}");
    let costs = packet.cpu_costs;
    let cost_ns = 2 * (costs.poll_ns + costs.message_ns + costs.kilobyte_ns)
        + costs.transmit_packet_ns
        + costs.receive_packet_ns
        + costs.wake_delay_ns;
    assert!(
        (packet_us - free_us - cost_ns as f64 / 1e3).abs() < 0.1,
        "{packet}"
    );
}

#[test]
fn endpoints_that_share_a_link_start_cold() {
    let run = RunOptions {
        cold: true,
        duration_ms: Some(2.0),
        ..RunOptions::default()
    };
    let report = run_simulation(
        &run,
        SimOptions {
            endpoints_per_host: 4,
            ..SimOptions::default()
        },
    );
    let messages = report.common.measurements.messages;
    assert!(messages.offered.abs_diff(16_000) < 800);
    assert_eq!(messages.delivered, messages.offered);
}

fn create_small_cases(scenario: Scenario) -> Vec<Case> {
    let mut options = ScenarioOptions {
        small: true,
        seed: 1,
        ..ScenarioOptions::default()
    };
    options.sim.threads = Some(1);
    scenario.create_cases(&options).unwrap()
}

fn check_scenario(scenario: Scenario) {
    for case in create_small_cases(scenario) {
        let result = case.run();
        for figure in result.figures {
            assert!(figure.is_met(), "{scenario:?} {}: {figure}", result.case);
        }
    }
}

#[test]
fn no_byte_reaches_the_wrong_message() {
    check_scenario(Scenario::Aliasing);
}

#[test]
fn peers_spread_over_the_cores() {
    check_scenario(Scenario::Hashing);
}

#[test]
fn the_firewall_table_is_used_sparingly() {
    check_scenario(Scenario::Firewall);
}

#[test]
fn incast_completes_without_a_retransmission_storm() {
    check_scenario(Scenario::Incast);
}

#[test]
fn loss_and_reordering_leave_the_goodput() {
    check_scenario(Scenario::Loss);
}

#[test]
fn failures_leave_the_other_hosts_unharmed() {
    check_scenario(Scenario::Recovery);
}

#[test]
fn overload_is_refused() {
    check_scenario(Scenario::Overload);
}

#[test]
fn a_stalled_long_message_delays_no_short_one() {
    check_scenario(Scenario::HeadOfLine);
}

/// Runs the failure cases with `names`. Only the figures in `known_misses` may miss their targets.
fn run_failure_cases(names: &[&str], known_misses: &[&str]) -> Vec<CaseResult> {
    let mut cases = create_small_cases(Scenario::Failure);
    cases.retain(|case| names.contains(&case.name.as_str()));
    assert_eq!(cases.len(), names.len());
    let results: Vec<_> = cases.into_iter().map(Case::run).collect();
    for result in &results {
        let impact = result.report.fault_impact.as_ref().unwrap();
        assert!(impact.victim_share > 0.05, "{} has no victims", result.case);
        for figure in result.figures.iter().filter(|figure| !figure.is_met()) {
            assert!(
                known_misses.contains(&figure.name),
                "{}: {figure}",
                result.case
            );
        }
    }
    results
}

fn list_misses(results: &[CaseResult]) -> Vec<String> {
    let mut misses = Vec::new();
    for result in results {
        let figures = result.figures.iter().filter(|figure| !figure.is_met());
        misses.extend(figures.map(|figure| format!("{}: {figure}", result.case)));
    }
    misses
}

#[test]
fn a_slow_spine_link_or_a_paused_host_leaves_the_bystanders_unharmed() {
    run_failure_cases(&["slow-spine", "host-pause"], &[]);
}

#[test]
fn a_stalled_core_costs_only_a_delay() {
    run_failure_cases(&["core-stall", "server-stall"], &[]);
}

#[test]
fn flows_leave_a_failed_spine_link_within_25_ms() {
    run_failure_cases(&["black-hole"], &[]);
}

#[test]
fn flows_recover_from_a_firewall_failure_within_25_ms() {
    run_failure_cases(&["firewall-flush", "failover", "firewall-outage"], &[]);
}

#[test]
fn a_lossy_spine_link_fails_no_message() {
    run_failure_cases(&["lossy-spine"], &["victims' recovery, ms"]);
}

#[test]
#[should_panic(expected = "journal/bugs/failed-path-is-left-late.md")]
fn flows_recover_within_25_ms_of_what_a_syn_limit_allows() {
    let misses = list_misses(&run_failure_cases(
        &["syn-limit"],
        &[
            "victims' recovery, ms",
            "drops at a full firewall table",
            "failed",
        ],
    ));
    assert!(
        misses.is_empty(),
        "{misses:?}: journal/bugs/failed-path-is-left-late.md"
    );
}

#[test]
fn a_restart_leaves_the_bystanders_unharmed() {
    let results = run_failure_cases(&["host-restart", "rack-restart"], &[]);
    for result in results {
        // About four times the p99 without a fault.
        let p99_us = result.report.fault_impact.unwrap().worst_bystander_p99_us;
        assert!(p99_us <= 500.0, "{}: {p99_us} µs", result.case);
    }
}

#[test]
fn one_pair_spreads_over_its_engines() {
    let run = RunOptions {
        hosts: 2,
        link_gbps: Some(100.0),
        duration_ms: Some(30.0),
        ..RunOptions::default()
    };
    let report = run_simulation(
        &run,
        SimOptions {
            engines: Some(6),
            ..SimOptions::default()
        },
    );
    let messages = report.common.measurements.messages;
    assert_eq!(messages.delivered, messages.offered);
    assert!(report.common.core_load_max_over_mean < 2.0, "{report}");
    assert!(report.common.firewall.peak_entries <= 12, "{report}");
}

fn create_incast(hosts: u32) -> RunOptions {
    RunOptions {
        hosts,
        workload: crate::workload::WorkloadName::Incast,
        ..RunOptions::default()
    }
}

#[test]
fn simultaneous_tls_dials_of_a_whole_fleet_all_frame_within_a_second() {
    let run = RunOptions {
        cold: true,
        tls: true,
        ..create_incast(800)
    };
    let report = run_simulation(&run, SimOptions::default());
    assert_eq!(
        report.common.measurements.messages.delivered, 799,
        "{report}"
    );
    assert_eq!(report.common.fallback_sessions, 0, "{report}");
    assert!(report.common.measurements.completion_us < 1e6, "{report}");
}

#[test]
fn storm_of_tls_handshakes_that_outlasts_the_wait_for_an_offer_does_not_collapse() {
    let run = RunOptions {
        cold: true,
        tls: true,
        ..create_incast(800)
    };
    // The receiver needs 2 ms for each flight, and so over 3 s for all.
    let options = SimOptions {
        cost_scale: 8.0,
        engines: Some(1),
        ..SimOptions::default()
    };
    let report = run_simulation(&run, options);
    assert_eq!(
        report.common.measurements.messages.delivered, 799,
        "{report}"
    );
    assert_eq!(report.common.fallback_sessions, 0, "{report}");
}

#[test]
fn a_warm_start_measures_no_handshake() {
    let run = RunOptions {
        link_gbps: Some(0.01),
        ..create_incast(16)
    };
    let report = run_simulation(&run, SimOptions::default());
    assert_eq!(report.unopened_flows, 0);
    assert!(
        report.common.measurements.completion_us < 1.2 * report.floor_p99_us,
        "{report}"
    );
    let report = run_simulation(&create_incast(4), SimOptions::default());
    assert!(report.common.packets_per_message <= 4.0, "{report}");
}

#[test]
fn the_report_has_the_scaled_costs() {
    let options = SimOptions {
        cost_scale: 3.0,
        ..SimOptions::default()
    };
    let report = run_simulation(&create_incast(2), options);
    assert_eq!(
        report.cpu_costs.poll_ns,
        3 * CostTable::new(Device::Dpdk).poll_ns
    );
}

#[test]
fn a_trace_names_hosts_whatever_their_endpoint_count() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "time_ns,source,destination,request_bytes,reply_bytes\n0,0,1,4000000,0\n0,1,2,4000000,0\n0,2,3,4000000,0";
    std::fs::write(&file, text).unwrap();
    let run = RunOptions {
        trace: Some(file.path().into()),
        link_gbps: Some(1.0),
        ..RunOptions::default()
    };
    let [expected_us, completion_us] = [1, 4].map(|endpoints_per_host| {
        let options = SimOptions {
            endpoints_per_host,
            ..SimOptions::default()
        };
        run_simulation(&run, options)
            .common
            .measurements
            .completion_us
    });
    assert!(
        (completion_us / expected_us - 1.0).abs() < 0.1,
        "{completion_us} µs, expected {expected_us}"
    );
}
