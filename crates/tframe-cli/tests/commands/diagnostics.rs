//! `tframe ping`, `tframe doctor` and `tframe stat`.

use serde_json::Value;
use tframe_lab::namespace::isolate_test;

use crate::process::{Pipe, assert_contains, run_command};

/// A name that would clear a terminal.
const CONTROL_NAME: &str = "a\u{1b}[2J";
const ESCAPED_NAME: &str = r"a\u{1b}[2J";

#[test]
fn ping_reports_each_probe_without_delivering_it() {
    if !isolate_test() {
        return;
    }
    let peer = Pipe::start(&format!("--name {CONTROL_NAME}"));
    let ping = format!("ping {} --count 2 --interval-ms 1", peer.address);
    let (output, _) = run_command(&format!("{ping} --size 100000"), 0);
    assert_contains(
        &output,
        &[ESCAPED_NAME, "probe=2 path=framed", "2 confirmed, 0 failed"],
    );
    assert_eq!(peer.finish().0, [Value::Null; 0]);
    let (output, error) = run_command(&format!("{ping} --timeout-ms 300"), 1);
    assert_contains(&output, &["0 confirmed, 2 failed"]);
    assert_contains(&error, &["tframe doctor"]);
}

#[test]
fn doctor_names_the_mode() {
    if !isolate_test() {
        return;
    }
    for (options, expected_mode) in [("", "tagged"), ("--tcp-only", "tcp")] {
        let peer = Pipe::start(options);
        let (output, _) = run_command(&format!("doctor {} --json", peer.address), 0);
        let diagnosis: Value = serde_json::from_str(&output).unwrap();
        assert_eq!(diagnosis["mode"], expected_mode, "{output}");
    }
}

#[test]
fn doctor_prints_fixes() {
    if !isolate_test() {
        return;
    }
    tframe_lab::namespace::set_link_up("lo", 1000).unwrap();
    let (output, _) = run_command("doctor 127.0.0.1:7000", 1);
    assert_contains(
        &output,
        &[
            "fix: sudo ip link set lo mtu 1500",
            "refuses connections",
            "fix: start an endpoint",
        ],
    );
}

#[test]
fn stat_shows_counters_and_peers() {
    if !isolate_test() {
        return;
    }
    assert_contains(
        &run_command("stat 127.0.0.1:9100", 1).1,
        &["refused", "metrics_address"],
    );
    let config = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config, "metrics_address = '127.0.0.1:9100'").unwrap();
    let mut sender = Pipe::start(&format!("--config {}", config.path().display()));
    let receiver = Pipe::start(&format!("--name {CONTROL_NAME}"));
    sender.send_message(1, &receiver.address, b"counted");
    sender.expect_event("confirmed");

    let (output, _) = run_command("stat 127.0.0.1:9100 --interval-ms 10 --peers --slow", 0);
    let words = output.split_whitespace().collect::<Vec<_>>().join(" ");
    assert_contains(
        &words,
        &[
            "messages_confirmed 1 0",
            "short 1 <",
            ESCAPED_NAME,
            "SEND QUEUE",
        ],
    );
    let status: Value =
        serde_json::from_str(&run_command("stat 127.0.0.1:9100 --json", 0).0).unwrap();
    assert_eq!(status["peers"][0]["name"], CONTROL_NAME);
}
