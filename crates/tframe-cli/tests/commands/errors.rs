//! Each error names its cause and the fix.

use tframe_lab::namespace::isolate_test;

use crate::process::{Pipe, assert_contains, run_command};

#[track_caller]
fn assert_error(arguments: &str, expected_code: i32, expected_parts: &[&str]) {
    assert_contains(&run_command(arguments, expected_code).1, expected_parts);
}

#[test]
fn invalid_options() {
    assert_error("pipe", 2, &["--bind <IP:PORT>", "required"]);
    assert_error("pipe --bind 127.0.0.1", 2, &["--bind <IP:PORT>", "invalid"]);
    assert_error("pipe --bnd 127.0.0.1:0", 2, &["--bnd", "--bind"]);
    assert_error(
        "pipe --bind 0.0.0.0:0",
        1,
        &["0.0.0.0:0", "address of an interface"],
    );
    assert_error(
        "pipe --bind 127.0.0.1:0 --name=",
        1,
        &["name", "from 1 to 255"],
    );
    assert_error("ping 127.0.0.1", 1, &["127.0.0.1", "IP:PORT"]);
    assert_error(
        "ping 127.0.0.1:1 --size 5000000",
        1,
        &["5000000", "max_message_bytes"],
    );
}

#[test]
fn invalid_fleet_options() {
    let run = "fleet run --hosts 127.0.0.[1-2]";
    assert_error(&format!("{run} --start 1"), 1, &["127.0.0.2", "--index"]);
    assert_error(
        &format!("{run} --start 1 --index 2"),
        1,
        &["--index is 2", "below"],
    );
    assert_error(
        &format!("{run} --start 1 --index 0"),
        1,
        &["the run is over", "date"],
    );
    assert_error(
        &format!("{run} --start 1 --rate NaN"),
        1,
        &["--rate is NaN"],
    );
    assert_error(
        &format!("{run} --start 1 --incast-senders 2"),
        1,
        &["--endpoints"],
    );
    let directory = tempfile::tempdir().unwrap();
    let merge = format!("fleet merge {}", directory.path().display());
    assert_error(&merge, 1, &["no .tfr files", "--output"]);
    std::fs::write(directory.path().join("e0-0.tfr"), "text\n").unwrap();
    assert_error(&merge, 1, &["e0-0.tfr", "not a fleet record"]);
}

#[test]
fn invalid_configuration_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tframe.toml");
    let command = format!("pipe --bind 127.0.0.1:0 --config {}", path.display());
    assert_error(&command, 1, &["tframe.toml", "No such file"]);
    for (text, expected_parts) in [
        (
            "\ntcponly = true",
            ["line 2", "unknown field `tcponly`", "`tcp_only`"],
        ),
        (
            "short_dscp = 64",
            ["tframe.toml", "short_dscp is 64", "from 0 to 63"],
        ),
    ] {
        std::fs::write(&path, text).unwrap();
        assert_error(&command, 1, &expected_parts);
    }
}

#[test]
fn unusable_address() {
    if !isolate_test() {
        return;
    }
    let holder = Pipe::start("");
    let expected_parts = [holder.address.as_str(), "in use", "another port"];
    assert_error(
        &format!("pipe --bind {}", holder.address),
        1,
        &expected_parts,
    );
    assert_contains(
        &run_command(&format!("doctor --bind {}", holder.address), 1).0,
        &expected_parts,
    );
    assert_error(
        "pipe --bind 192.0.2.1:7000",
        1,
        &["192.0.2.1", "ip address"],
    );
}

#[test]
fn missing_capability() {
    if !isolate_test() {
        return;
    }
    // Without this flag, a child of root would regain the capabilities.
    rustix::thread::set_no_new_privs(true).unwrap();
    tframe_io::drop_capabilities().unwrap();
    assert_error(
        "pipe --bind 127.0.0.1:0",
        1,
        &["CAP_NET_RAW", "setcap", "tcp_only"],
    );
    assert_contains(
        &run_command("doctor", 1).0,
        &["CAP_NET_RAW", "fix: sudo setcap"],
    );
    assert_contains(
        &run_command("pipe --bind 127.0.0.1:0 --tcp-only", 0).0,
        &["ready"],
    );
}

#[test]
fn oversized_message() {
    let mut pipe = Pipe::start("--tcp-only");
    pipe.send_message(1, &pipe.address.clone(), &vec![0; (4 << 20) + 1]);
    let error = pipe.expect_event("failed")["error"].to_string();
    assert_contains(
        &error,
        &["4194305 bytes", "max_message_bytes = 4194304", "split it"],
    );
}
