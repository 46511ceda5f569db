//! `tframe pipe`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use rustix::fs::{OFlags, fcntl_getfl};
use rustix::process::Signal;
use serde_json::{Value, json};
use tframe_lab::namespace::isolate_test;

use crate::process::{Pipe, create_command, encode_data, run_command, send_signal};

/// Its `received` line exceeds the capacity of a kernel pipe.
const BLOCKING_MESSAGE: &[u8] = &[7; 2 << 20];

fn get_failure(event: &Value) -> (&str, &str) {
    (
        event["reason"].as_str().unwrap(),
        event["delivery"].as_str().unwrap(),
    )
}

/// Returns once `receiver` has dequeued a message whose line it cannot finish.
fn block_output(sender: &mut Pipe, receiver: &mut Pipe) {
    sender.send_message(0, &receiver.address, BLOCKING_MESSAGE);
    // No peer event is this long.
    receiver.wait_for_output(1024);
}

#[test]
fn carries_every_length_on_both_paths() {
    if !isolate_test() {
        return;
    }
    for (options, expected_path) in [("", "framed"), ("--tcp-only", "tcp")] {
        let mut sender = Pipe::start(&format!("--name \"a\\ {options}"));
        let mut receiver = Pipe::start(options);
        for length in [0, 1, 1024, 1025, 100_000, 4 << 20] {
            let data: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..))
                .take(length)
                .collect();
            sender.send_message(length, &receiver.address, &data);
            let received = receiver.expect_event("received");
            assert_eq!(received["from"], "\"a\\");
            assert!(received["data"] == encode_data(&data), "length {length}");
            let expected = json!({"event": "confirmed", "id": length, "path": expected_path});
            assert_eq!(sender.expect_event("confirmed"), expected);
        }
    }
}

#[test]
fn sends_to_host_names_and_peer_names() {
    if !isolate_test() {
        return;
    }
    let (mut client, mut server) = (Pipe::start("--name client:1"), Pipe::start(""));
    client.send_message(
        1,
        &server.address.replace("127.0.0.1", "localhost"),
        b"request",
    );
    server.expect_event("received");
    server.send_message(2, "client:1", b"response");
    assert_eq!(server.expect_event("confirmed")["id"], 2);
    server.send_message(3, "nobody", b"");
    assert_eq!(
        get_failure(&server.expect_event("failed")),
        ("unreachable", "no")
    );
}

#[test]
fn answers_every_line_and_exits_at_end_of_input() {
    if !isolate_test() {
        return;
    }
    let (mut sender, receiver) = (Pipe::start(""), Pipe::start(""));
    sender.send_message(1, &receiver.address, b"first");
    sender.write_line("not json");
    sender.write_line(json!({"id": 3, "to": receiver.address, "data": "*"}));
    sender.send_message(4, &receiver.address, &vec![0; (4 << 20) + 1]);
    sender.send_message(5, &receiver.address, &vec![0; 12 << 20]);
    sender.send_message(6, &receiver.address, b"last");
    let (events, status) = sender.finish();
    let summarize = |event: &Value| {
        let outcome = event
            .get("reason")
            .unwrap_or(&event["event"])
            .as_str()
            .unwrap();
        format!("{} {outcome}", event.get("id").unwrap_or(&event["line"]))
    };
    let mut outcomes: Vec<_> = events.iter().map(summarize).collect();
    outcomes.sort();
    assert_eq!(
        outcomes,
        [
            "1 confirmed",
            "2 error",
            "3 invalid",
            "4 too_large",
            "5 too_large",
            "6 confirmed"
        ]
    );
    assert_eq!(status.code(), Some(1));
    let (events, status) = receiver.finish();
    assert_eq!((events.len(), status.code()), (2, Some(0)));
}

#[test]
fn full_queue_refuses_or_waits() {
    if !isolate_test() {
        return;
    }
    const MESSAGE_COUNT: usize = 300;
    let config = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config, "limits.short_messages_per_peer = 4").unwrap();
    for (options, expects_refusals) in [("", true), ("--wait-for-capacity", false)] {
        let mut sender = Pipe::start(&format!("--config {} {options}", config.path().display()));
        let receiver = Pipe::start("");
        let create_line = |id| json!({"id": id, "to": receiver.address, "data": ""}).to_string();
        sender.write_line(
            (0..MESSAGE_COUNT)
                .map(create_line)
                .collect::<Vec<_>>()
                .join("\n"),
        );
        let (events, _) = sender.finish();
        let ids: BTreeSet<_> = events.iter().map(|event| event["id"].as_u64()).collect();
        assert_eq!((events.len(), ids.len()), (MESSAGE_COUNT, MESSAGE_COUNT));
        let refused_count = events
            .iter()
            .filter(|event| event["reason"] == "backpressure")
            .count();
        assert_eq!(refused_count > 0, expects_refusals);
        assert_eq!(receiver.finish().0.len(), MESSAGE_COUNT - refused_count);
    }
}

#[test]
fn blocked_output_withholds_receipts_and_keeps_the_engine_running() {
    if !isolate_test() {
        return;
    }
    let (mut sender, mut receiver) = (Pipe::start(""), Pipe::start(""));
    block_output(&mut sender, &mut receiver);
    let mut late_sender = Pipe::start("");
    late_sender.send_message(1, &receiver.address, b"late");
    assert_eq!(late_sender.read_line().unwrap()["change"], "connected");
    for pipe in [&mut sender, &mut late_sender] {
        pipe.write_line(json!({"command": "status"}));
        assert_eq!(
            pipe.expect_event("status")["engine"]["counters"]["messages_confirmed"],
            0
        );
    }
    receiver.expect_event("received");
    assert_eq!(
        receiver.expect_event("received")["data"],
        encode_data(b"late")
    );
    sender.expect_event("confirmed");
    late_sender.expect_event("confirmed");
}

#[test]
fn message_behind_blocked_output_is_not_delivered_after_its_sender_restarts() {
    if !isolate_test() {
        return;
    }
    let (mut blocker, mut receiver) = (Pipe::start(""), Pipe::start(""));
    block_output(&mut blocker, &mut receiver);
    let start_sender = || Pipe::spawn(create_command("pipe --bind 127.0.0.1:7000"));
    let mut sender = start_sender();
    let old_data = encode_data(&[1; 1000]);
    let line = json!({"id": 1, "to": receiver.address, "data": old_data}).to_string();
    sender.write_line(vec![line; 500].join("\n"));
    // The messages collect in the engine, so that output next blocks in the middle of a batch.
    std::thread::sleep(Duration::from_millis(200));
    for _ in 0..10 {
        receiver.expect_event("received");
    }
    receiver.wait_for_output(32 << 10);
    drop(sender);
    let mut sender = start_sender();
    let written_bytes = receiver.wait_for_output(0);
    sender.send_message(1, &receiver.address, b"new");
    let mut line_start = 0;
    loop {
        let event = receiver.expect_event("received");
        if event["data"] != old_data {
            break;
        }
        assert!(
            line_start < written_bytes,
            "a line began after the successor was ready"
        );
        line_start += event.to_string().len() + 1;
    }
    assert_eq!(receiver.finish().0, [Value::Null; 0]);
}

#[test]
fn forces_tcp_and_returns_to_framing() {
    if !isolate_test() {
        return;
    }
    let (mut sender, mut receiver) = (Pipe::start(""), Pipe::start(""));
    let to = json!(receiver.address);
    sender.send_message(0, &receiver.address, b"");
    sender.expect_event("confirmed");
    receiver.expect_event("received");
    for to in [to, Value::Null] {
        for (enabled, change, path) in [(true, "fallback", "tcp"), (false, "recovered", "framed")] {
            sender.write_line(json!({"command": "force_tcp", "enabled": enabled, "to": to}));
            sender.expect_event("done");
            assert_eq!(sender.read_line().unwrap()["change"], change);
            sender.send_message(1, &receiver.address, b"");
            receiver.expect_event("received");
            assert_eq!(sender.expect_event("confirmed")["path"], path);
        }
    }
}

#[test]
fn cancels_by_id() {
    if !isolate_test() {
        return;
    }
    let (mut sender, receiver) = (Pipe::start(""), Pipe::start(""));
    send_signal(&receiver.child, Signal::STOP);
    sender.send_message(1, &receiver.address, b"cancelled");
    sender.send_message(2, &receiver.address, b"kept");
    sender.write_line(json!({"command": "cancel", "id": 1}));
    sender.expect_event("done");
    let failed = sender.expect_event("failed");
    assert_eq!(
        (&failed["id"], get_failure(&failed)),
        (&json!(1), ("cancelled", "no"))
    );
    send_signal(&receiver.child, Signal::CONT);
    assert_eq!(sender.expect_event("confirmed")["id"], 2);
}

#[test]
fn sigterm_drains_accepted_sends() {
    if !isolate_test() {
        return;
    }
    let (mut sender, mut receiver) = (Pipe::start("--keep-open --drain-ms 20000"), Pipe::start(""));
    block_output(&mut sender, &mut receiver);
    send_signal(&sender.child, Signal::TERM);
    receiver.expect_event("received");
    let (events, status) = sender.finish();
    assert_eq!(
        events,
        [json!({"event": "confirmed", "id": 0, "path": "framed"})]
    );
    assert!(status.success());
}

/// Starts a `pipe` whose output and errors go to `writer`, and returns it with its address.
fn start_with_shared_output(
    reader: &std::io::PipeReader,
    writer: &std::io::PipeWriter,
) -> (Child, String) {
    let child = create_command("pipe --bind 127.0.0.1:0 --tcp-only --drain-ms 100")
        .stdin(Stdio::piped())
        .stdout(writer.try_clone().unwrap())
        .stderr(writer.try_clone().unwrap())
        .spawn()
        .unwrap();
    let mut line = String::new();
    BufReader::new(reader).read_line(&mut line).unwrap();
    let event: Value = serde_json::from_str(&line).unwrap();
    (child, event["address"].as_str().unwrap().into())
}

fn block_shared_output(sender: &mut Pipe, address: &str, reader: &std::io::PipeReader) {
    sender.send_message(0, address, BLOCKING_MESSAGE);
    let deadline = Instant::now() + Duration::from_secs(30);
    while rustix::io::ioctl_fionread(reader).unwrap() < 1024 {
        assert!(Instant::now() < deadline, "the message was not written");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn shared_output_stays_blocking_for_other_processes() {
    let (reader, writer) = std::io::pipe().unwrap();
    let (mut child, _) = start_with_shared_output(&reader, &writer);
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(!fcntl_getfl(&writer).unwrap().contains(OFlags::NONBLOCK));
}

#[test]
fn blocked_output_keeps_the_engine_running_after_another_writer_exits() {
    let (reader, writer) = std::io::pipe().unwrap();
    let (mut first, _) = start_with_shared_output(&reader, &writer);
    let (mut second, address) = start_with_shared_output(&reader, &writer);
    drop(first.stdin.take());
    assert!(first.wait().unwrap().success());
    let mut sender = Pipe::start("--tcp-only");
    block_shared_output(&mut sender, &address, &reader);
    run_command(
        &format!("ping {address} --tcp-only --count 1 --timeout-ms 10000"),
        0,
    );
    second.kill().unwrap();
    second.wait().unwrap();
}

#[test]
fn exits_after_a_signal_although_errors_share_the_blocked_output() {
    let (reader, writer) = std::io::pipe().unwrap();
    let (mut child, address) = start_with_shared_output(&reader, &writer);
    let mut sender = Pipe::start("--tcp-only");
    block_shared_output(&mut sender, &address, &reader);
    send_signal(&child, Signal::TERM);
    let deadline = Instant::now() + Duration::from_secs(30);
    while child.try_wait().unwrap().is_none() {
        assert!(Instant::now() < deadline, "the process has not exited");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(child.wait().unwrap().code(), Some(1));
}

#[test]
fn cancel_finds_an_id_that_is_escaped_differently() {
    if !isolate_test() {
        return;
    }
    let (mut sender, receiver) = (Pipe::start(""), Pipe::start(""));
    send_signal(&receiver.child, Signal::STOP);
    sender.write_line(json!({"id": "é", "to": receiver.address, "data": ""}));
    sender.write_line(r#"{"command":"cancel","id":"\u00e9"}"#);
    sender.expect_event("done");
    assert_eq!(sender.expect_event("failed")["reason"], "cancelled");
}

/// See `journal/bugs/wait-for-capacity-fails-file.md`.
#[test]
#[should_panic(expected = "lines have failed")]
fn waiting_for_capacity_fails_no_line_at_a_slow_reader() {
    const LINE_COUNT: usize = 3000;
    let mut receiver = Pipe::start("--tcp-only");
    let mut sender = Pipe::start("--tcp-only --wait-for-capacity");
    let (to, data) = (receiver.address.clone(), encode_data(&[7; 600]));
    let mut input = sender.child.stdin.take().unwrap();
    std::thread::spawn(move || {
        for id in 0..LINE_COUNT {
            let line = json!({"id": id, "to": to, "data": data, "timeout_ms": 1500});
            writeln!(input, "{line}").unwrap();
        }
    });
    let receiver_id = rustix::process::Pid::from_child(&receiver.child);
    let reader = std::thread::spawn(move || {
        while receiver.read_event().is_some() {
            std::thread::sleep(Duration::from_millis(2));
        }
    });
    let (events, _) = sender.finish();
    rustix::process::kill_process(receiver_id, Signal::TERM).unwrap();
    reader.join().unwrap();
    assert_eq!(events.len(), LINE_COUNT);
    let failed_count = events
        .iter()
        .filter(|event| event["event"] == "failed")
        .count();
    assert!(failed_count == 0, "{failed_count} lines have failed");
}
