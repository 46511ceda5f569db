//! `tframe rate` from outside: every transport, device and interface completes verified calls.

use std::process::{Command, Output};

use serde_json::Value;

fn run_rate(arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tframe"))
        .args(["rate", "--duration-ms", "400", "--idle-ms", "10"])
        .args(arguments.split_whitespace())
        .output()
        .unwrap()
}

fn measure_rate(arguments: &str) -> Value {
    let output = run_rate(&format!("--json {arguments}"));
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "rate {arguments}: {errors}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn get_number(value: &Value, field: &str) -> f64 {
    value[field]
        .as_f64()
        .unwrap_or_else(|| panic!("no number {field} in {value}"))
}

#[test]
fn default_run_reports_the_raw_device_and_every_baseline() {
    let report = measure_rate("--peers 20");
    assert_eq!(report["skipped"], serde_json::json!([]));
    let trials: Vec<_> = [&report]
        .into_iter()
        .chain(report["baselines"].as_array().unwrap())
        .collect();
    let names: Vec<_> = trials.iter().map(|trial| &trial["transport"]).collect();
    assert_eq!(names, ["framed", "raw", "tcp", "tcp-tuned", "quic"]);
    for trial in trials {
        assert!(
            get_number(trial, "messages_per_second_per_core") > 0.0,
            "{trial}"
        );
        assert!(get_number(trial, "packets_per_message") > 0.0, "{trial}");
    }
}

#[test]
fn rate_per_core_counts_engine_and_application_threads() {
    for (arguments, device, cores_used) in [
        ("--device ring --cores 2 --depth 4", "ring", 2.0),
        ("--device ring --interface blocking", "ring", 2.0),
        (
            "--device packet --interface tokio --size 0-70000",
            "packet",
            2.0,
        ),
        ("--fallback", "socket", 1.0),
        ("--device ring --role replier", "ring", 1.0),
        ("--device ring --role replier --size 70000", "ring", 1.0),
    ] {
        let report = measure_rate(&format!("{arguments} --peers 6 --baselines"));
        assert_eq!(report["device"], device);
        assert_eq!(get_number(&report, "cores_used"), cores_used);
        let expected = 2.0 * get_number(&report, "calls_per_second") / cores_used;
        let actual = get_number(&report, "messages_per_second_per_core");
        assert!((actual / expected - 1.0).abs() < 1e-9, "{report}");
    }
}

#[test]
fn invalid_options_are_refused_with_the_cause() {
    for (arguments, expected) in [
        ("--size 4194305", "0 to 4194304"),
        ("--size 900-200", "ascending range"),
        ("--transport quic --interface tokio", "framed transport"),
        ("--peers 10000 --depth 100", "outstanding calls"),
    ] {
        let output = run_rate(arguments);
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && errors.contains(expected),
            "{arguments}: {errors}"
        );
    }
}

#[test]
#[cfg(feature = "dpdk")]
fn dpdk_device_carries_segments_and_bursts_on_several_queues() {
    for arguments in ["--cores 2 --size 0-70000 --baselines", "--baselines raw"] {
        let report = measure_rate(&format!(
            "--device dpdk --peers 6 --peer-threads 1 {arguments}"
        ));
        assert_eq!(report["device"], "dpdk");
        assert_eq!(report["skipped"], serde_json::json!([]));
    }
}

#[test]
#[cfg(not(feature = "dpdk"))]
fn dpdk_device_names_its_cargo_feature() {
    let errors = String::from_utf8(run_rate("--device dpdk").stderr).unwrap();
    assert!(errors.contains("--features dpdk"), "{errors}");
}
