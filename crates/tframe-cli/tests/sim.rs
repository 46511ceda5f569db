//! `tframe sim`, `tframe faults` and `tframe plot`, run as a user runs them.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};

fn run_tframe(directory: &Path, arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tframe"))
        .args(arguments.split(' '))
        .current_dir(directory)
        .output()
        .unwrap()
}

#[test]
fn a_trace_is_replayed_and_its_report_is_plotted() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let trace = "time_ns,source,destination,request_bytes,reply_bytes\n\
        0,0,1,200,300\n1500,1,2,0,1\n2000,2,0,4194304,100000\n9000,2,1,5000,0\n";
    std::fs::write(directory.join("trace.csv"), trace).unwrap();
    let output = run_tframe(directory, "sim --hosts 3 --trace trace.csv --json");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["mode"], "simulated");
    assert_eq!(
        report["messages"],
        json!({"offered": 7, "delivered": 7, "refused": 0, "failed": 0, "duplicated": 0, "corrupted": 0})
    );
    for pointer in [
        "/offered_load",
        "/link_utilization",
        "/short_latency_us/p999",
        "/short_latency_us/worst_receiver_p99",
        "/long_slowdown/p99",
        "/retransmitted_byte_ratio",
        "/packets_per_message",
        "/core_load_max_over_mean",
        "/firewall/peak_entries",
        "/fallback_sessions",
    ] {
        assert!(
            report.pointer(pointer).is_some_and(Value::is_number),
            "{pointer}"
        );
    }

    std::fs::write(directory.join("replay.json"), output.stdout).unwrap();
    assert!(
        run_tframe(directory, "plot size replay.json --output size.svg")
            .status
            .success()
    );
    let svg = std::fs::read_to_string(directory.join("size.svg")).unwrap();
    assert!(svg.contains("replay (simulated)"));
}

#[test]
fn invalid_options_name_the_cause() {
    for (arguments, expected) in [
        ("sim --load 80", "expected a number from"),
        (
            "sim --duration-ms 5 --warmup-ms 5",
            "--warmup-ms 5 leaves nothing",
        ),
        ("sim --senders 3", "add --workload incast"),
        ("sim --workload incast --senders 4", "below --hosts 4"),
        ("sim --trace missing.csv", "cannot read \"missing.csv\""),
        (
            "scenario incast --small --case none",
            "the cases are 200-senders",
        ),
    ] {
        let output = run_tframe(tempfile::tempdir().unwrap().path(), arguments);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && error.contains(expected),
            "{arguments}: {error}"
        );
    }
}

#[test]
fn a_seed_prints_its_history() {
    let output = run_tframe(Path::new("."), "faults --seed 7 --verbose");
    let history = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && history.contains("Delivered"),
        "{history}"
    );
}
