use tframe::FailureReason;

use super::*;
use crate::fleet::record::{FORMAT, Writer};
use crate::fleet::workload::tests::parse_workload;

/// Endpoint, ready time and timed records of one file.
type FileContent<'a> = (u32, i64, &'a [(u64, Record)]);

const SENT: Record = Record::Sent {
    destination: 1,
    is_long: false,
};
const RECEIVED: Record = Record::Received {
    source: 0,
    epoch: 0,
    sequence: 0,
};
const REPLIED: Record = Record::Replied {
    age: 0,
    round_trip_us: 100,
};

fn create_failure(delivery: Delivery) -> Record {
    Record::Failed {
        age: 0,
        reason: FailureReason::Timeout,
        delivery,
    }
}

fn merge_files(files: &[FileContent<'_>], allow_missing: bool) -> Report {
    let directory = tempfile::tempdir().unwrap();
    for &(endpoint, ready_ms, records) in files {
        let header = Header {
            format: FORMAT.into(),
            endpoint,
            epoch: ready_ms as u32 / 100,
            phase: 0,
            ready_ms,
            endpoint_count: 2,
            start_unix_ms: 0,
            timeout_ms: 1000,
            run: String::new(),
            emulator: false,
            workload: parse_workload("--warm-up-s 0"),
        };
        let mut writer = Writer::create(directory.path(), &header).unwrap();
        records
            .iter()
            .for_each(|(time_ms, record)| writer.push_record(*time_ms, record));
        writer.flush().unwrap();
    }
    merge_records(&MergeOptions {
        paths: vec![directory.path().into()],
        clock_tolerance_ms: 100,
        allow_missing,
    })
    .unwrap()
}

fn list_violations(sender: &[(u64, Record)], receiver: &[(u64, Record)]) -> Vec<&'static str> {
    merge_files(&[(0, 0, sender), (1, 0, receiver)], false)
        .violations
        .into_keys()
        .collect()
}

#[test]
fn accepts_permitted_histories() {
    let paused = [(0, SENT), (9000, Record::Resumed), (9001, REPLIED)];
    let unknown = [(0, SENT), (1000, create_failure(Delivery::Unknown))];
    for sender in [
        &[(0, SENT), (2, REPLIED)][..],
        &[(0, SENT)],
        &paused,
        &unknown,
    ] {
        assert_eq!(list_violations(sender, &[(1, RECEIVED)]), [""; 0]);
    }
}

#[test]
fn detects_each_broken_promise() {
    let (confirmed, received) = ([(0, SENT), (2, REPLIED)], [(1, RECEIVED)]);
    assert_eq!(
        list_violations(&confirmed, &[(1, RECEIVED), (1, RECEIVED)]),
        ["at_most_once"]
    );
    assert_eq!(list_violations(&confirmed, &[]), ["receipt"]);
    assert_eq!(list_violations(&[], &received), ["origin"]);
    assert_eq!(
        list_violations(&[], &[(1, Record::Corrupt { length: 3 })]),
        ["integrity"]
    );
    let undelivered = [(0, SENT), (2, create_failure(Delivery::No))];
    assert_eq!(
        list_violations(&undelivered, &received),
        ["definite_failure"]
    );
    let repeated = [(0, SENT), (2, REPLIED), (2, REPLIED)];
    assert_eq!(list_violations(&repeated, &received), ["one_outcome"]);
    assert_eq!(
        list_violations(&[(0, SENT), (2001, Record::Alive)], &[]),
        ["one_outcome"]
    );
    assert_eq!(
        list_violations(&[(0, SENT), (2001, REPLIED)], &received),
        ["timeout"]
    );
}

#[test]
fn detects_delivery_from_previous_incarnation() {
    let count_violations = |receiver: &[(u64, Record)]| {
        let files = [
            (0, 0, &[(0, SENT)][..]),
            (0, 500, &[(500, SENT)]),
            (1, 0, receiver),
        ];
        merge_files(&files, false)
            .violations
            .get("incarnation")
            .map_or(0, |found| found.count)
    };
    assert_eq!(count_violations(&[(600, RECEIVED)]), 0);
    assert_eq!(count_violations(&[(601, RECEIVED)]), 1);
    let from_successor = Record::Received {
        source: 0,
        epoch: 5,
        sequence: 0,
    };
    assert_eq!(
        count_violations(&[(501, from_successor), (502, RECEIVED)]),
        1
    );
}

#[test]
fn missing_records_are_reported_and_excused_only_on_request() {
    let files = [(0, 0, &[(0, SENT), (2, REPLIED)][..])];
    assert!(
        merge_files(&files, false)
            .violations
            .contains_key("receipt")
    );
    let report = merge_files(&files, true);
    assert!(report.violations.is_empty());
    assert_eq!(report.missing_endpoints, [1]);
}

#[test]
fn failed_calls_count_as_infinite_latency() {
    let baseline = Record::Baseline {
        is_long: false,
        failed_count: 2,
        round_trips: vec![(70, 98)],
    };
    let report = merge_files(&[(0, 0, &[(0, baseline)])], true);
    let latency = &report.round_trip_us["tcp_tuned_short"];
    assert_eq!(
        (latency.p50, latency.p99, latency.replied_p99),
        (Some(70), None, Some(70))
    );
}

#[test]
fn only_a_file_from_the_start_to_the_end_of_a_framed_phase_is_complete() {
    let end_ms = parse_workload("").list_phases()[0].end / MILLISECOND;
    let sessions = Record::Sessions {
        stayed_framed: 1,
        used_tcp: 0,
        ended_on_tcp: 0,
    };
    let complete = [(end_ms, sessions.clone())];
    for (ready_ms, records, expected) in [
        (-300, &complete[..], &[][..]),
        (100, &complete, &[1]),
        (0, &[(400, Record::Resumed), complete[0].clone()], &[]),
        (0, &[(end_ms, Record::Resumed), complete[0].clone()], &[1]),
        (0, &[(end_ms - 1, sessions)], &[1]),
        (0, &[(end_ms, Record::Alive)], &[1]),
    ] {
        let report = merge_files(&[(0, 0, &complete), (1, ready_ms, records)], false);
        assert_eq!(report.incomplete_endpoints, expected, "{records:?}");
    }
}

#[test]
fn baseline_counts_the_failures_of_its_warm_up_and_needs_its_own_file() {
    let records = [(
        0,
        Record::BaselineEnd {
            unanswered_count: 2,
        },
    )];
    let report = merge_files(&[(0, 0, &records)], true);
    assert_eq!(report.unanswered_baseline_calls, 2);
    assert_eq!(report.incomplete_baseline_endpoints, [0]);
}
