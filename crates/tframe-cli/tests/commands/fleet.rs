//! `tframe fleet`, with three loopback addresses as the machines.

use std::process::Child;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::Signal;
use serde_json::Value;
use tframe_lab::namespace::isolate_test;

use crate::process::{assert_contains, create_command, run_command, send_signal};

struct Fleet {
    directory: tempfile::TempDir,
    start: Duration,
    options: String,
}

fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap()
}

impl Fleet {
    fn new(options: &str) -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            start: Duration::from_secs(get_unix_time().as_secs() + 3),
            options: format!("--hosts 127.0.0.[1-3] --endpoints 2 --timeout-ms 2000 {options}"),
        }
    }

    fn start_machine(&self, index: usize) -> Child {
        let arguments = format!(
            "fleet run --index {index} --start {} {}",
            self.start.as_secs(),
            self.options
        );
        let output_directory = self.directory.path().join(index.to_string());
        create_command(&arguments)
            .arg("--output")
            .arg(output_directory)
            .spawn()
            .unwrap()
    }

    fn sleep_until(&self, offset_ms: u64) {
        std::thread::sleep(
            (self.start + Duration::from_millis(offset_ms)).saturating_sub(get_unix_time()),
        );
    }

    fn merge_records(&self, machines: [Child; 3]) -> Value {
        for mut machine in machines {
            assert!(machine.wait().unwrap().success());
        }
        let command = format!("fleet merge --json {}", self.directory.path().display());
        serde_json::from_str(&run_command(&command, 0).0).unwrap()
    }
}

#[test]
fn compares_transports_through_the_emulator() {
    if !isolate_test() {
        return;
    }
    let fleet = Fleet::new(
        "--emulator --duration-s 2 --rate 100 --max-long-bytes 200000 --incast-senders 4",
    );
    let report = fleet.merge_records([0, 1, 2].map(|index| fleet.start_machine(index)));
    assert_eq!(report["emulator"], true);
    assert!(
        report["sessions"]["stayed_framed"].as_u64() > Some(0),
        "{report}"
    );
    for class in [
        "framed_short",
        "framed_long",
        "tcp_tuned_short",
        "tcp_tuned_long",
    ] {
        assert!(
            report["round_trip_us"][class]["p50"].is_u64(),
            "{class}: {report}"
        );
    }
    let (_, error) = run_command(
        &format!("fleet merge {}/0", fleet.directory.path().display()),
        1,
    );
    assert_contains(
        &error,
        &["4 endpoints have no record file", "--allow-missing"],
    );
}

#[test]
fn keeps_promises_across_kill_and_pause() {
    if !isolate_test() {
        return;
    }
    let fleet = Fleet::new("--no-baseline --duration-s 4 --rate 100 --max-long-bytes 200000");
    let mut machines = [0, 1, 2].map(|index| fleet.start_machine(index));
    fleet.sleep_until(1000);
    // An endpoint that has no record file yet would count no pause and no restart.
    for index in ["1", "2"] {
        let path = fleet.directory.path().join(index);
        while path.read_dir().map_or(0, Iterator::count) < 2 {
            assert!(get_unix_time() < fleet.start + Duration::from_secs(4));
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    send_signal(&machines[1], Signal::STOP);
    fleet.sleep_until(1200);
    machines[2].kill().unwrap();
    machines[2].wait().unwrap();
    machines[2] = fleet.start_machine(2);
    fleet.sleep_until(2500);
    send_signal(&machines[1], Signal::CONT);
    let report = fleet.merge_records(machines);
    assert_eq!(report["restarts"], 2);
    assert!(report["pauses"].as_u64() >= Some(2), "{report}");
}

#[test]
fn runs_lanmark_in_alternating_rounds() {
    if !isolate_test() {
        return;
    }
    let fleet = Fleet::new(
        "--workload lanmark --load 0.5 --link-gbps 0.01 --rounds 2 --baseline-first --duration-s 1",
    );
    let report = fleet.merge_records([0, 1, 2].map(|index| fleet.start_machine(index)));
    let [framed_count, baseline_count] = ["framed_short", "tcp_tuned_short"]
        .map(|class| report["round_trip_us"][class]["calls"].as_u64().unwrap());
    // Three machines make 400 calls/s for 0.75 s after the warm-up of each round.
    assert!((1000..2000).contains(&framed_count), "{report}");
    assert!((1000..2000).contains(&baseline_count), "{report}");
    assert_eq!(report["restarts"], 0);
}

/// Each release wrote its record files, in a run with a restart, and merged them to `report.json`.
#[test]
fn merges_the_records_of_earlier_releases() {
    for release in ["0.1.0", "3d62bdc", "f4fef28"] {
        let directory = format!("tests/commands/fleet_records_{release}");
        let [report, expected] = [
            run_command(&format!("fleet merge --json {directory}"), 0).0,
            std::fs::read_to_string(format!("{directory}/report.json")).unwrap(),
        ]
        .map(|text| serde_json::from_str::<Value>(&text).unwrap());
        assert_eq!(report, expected, "release = {release}");
    }
}

#[test]
fn acceptance_test_fails_a_run_that_a_signal_interrupted() {
    if !isolate_test() {
        return;
    }
    let fleet = Fleet::new("--no-baseline --duration-s 600 --rate 5 --long-share 0");
    let machines = [0, 1, 2].map(|index| fleet.start_machine(index));
    fleet.sleep_until(2000);
    for mut machine in machines {
        send_signal(&machine, Signal::INT);
        machine.wait().unwrap();
    }
    let directory = fleet.directory.path().display();
    let (_, error) = run_command(&format!("fleet merge --expect-no-faults {directory}"), 1);
    assert_contains(&error, &["do not cover a framed phase"]);
}

#[test]
fn acceptance_test_names_the_restarted_endpoint_of_version_0_1_0() {
    let command = "fleet merge --expect-no-faults tests/commands/fleet_records_0.1.0";
    let (_, error) = run_command(command, 1);
    assert_contains(&error, &["records of 1 endpoints", "such as endpoint 1"]);
}
