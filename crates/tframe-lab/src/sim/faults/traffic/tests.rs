use super::TrafficKind;
use crate::sim::faults::{FaultOptions, run_seed};

fn check_seeds(kind: TrafficKind, seeds: impl IntoIterator<Item = u64>) {
    let options = FaultOptions {
        traffic: vec![kind],
        ..FaultOptions::default()
    };
    for seed in seeds {
        let result = run_seed(seed, &options);
        let violation = result.violations.first();
        assert!(violation.is_none(), "{kind:?}, seed {seed}: {violation:?}");
        assert!(result.delivered_count > 0);
    }
}

#[test]
fn sparse_sends_succeed_once_one_has_met_the_fault() {
    check_seeds(TrafficKind::SparseSends, 0..400);
}

#[test]
fn long_timeouts_outlast_outages() {
    check_seeds(TrafficKind::LongTimeouts, 0..200);
}

#[test]
fn periodic_readers_receive_every_message() {
    check_seeds(TrafficKind::PeriodicReaders, 0..200);
}

#[test]
fn cancellations_arrive_and_block_no_other_message() {
    check_seeds(TrafficKind::ManyCancellations, 0..60);
}

#[test]
fn undialable_clients_are_reached_again() {
    check_seeds(TrafficKind::NatClient, 0..200);
    check_seeds(TrafficKind::FirewalledClient, 0..200);
}

#[test]
fn firewalled_client_is_reached_within_a_second() {
    check_seeds(TrafficKind::FirewalledClientStrict, 0..200);
}

#[test]
fn send_to_a_firewalled_client_outlasts_a_pause() {
    check_seeds(TrafficKind::FirewalledClientStrict, [2686]);
}

#[test]
fn send_to_a_firewalled_client_outlasts_repeated_partitions() {
    check_seeds(TrafficKind::FirewalledClientStrict, [341]);
}

#[test]
fn established_flows_work_with_a_full_table() {
    check_seeds(TrafficKind::FullTable, 0..200);
}

/// See `journal/bugs/full-table-ends-established-flow.md`.
#[test]
#[should_panic(expected = "by Address")]
fn responders_send_by_address_with_a_full_table() {
    check_seeds(TrafficKind::FullTableByAddress, 0..200);
}

#[test]
fn small_flow_budget_causes_no_failure_or_fallback() {
    check_seeds(TrafficKind::FlowChurn, 0..100);
}

#[test]
fn fail_fast_send_outlasts_a_stale_dial_port() {
    check_seeds(
        TrafficKind::FlowChurn,
        [191, 240, 248, 427, 678, 743, 1399, 1452],
    );
}
