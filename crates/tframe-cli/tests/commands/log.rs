//! Warnings while the reader of standard error has stopped.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Read};
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tframe_lab::namespace::isolate_test;
use tframe_tls::{Issuer, KeyType};

use crate::process::{Pipe, create_command, encode_data, run_command, send_signal};

/// Returns the options of an endpoint with TLS, and the directory of its files.
fn create_tls_options() -> (String, TempDir) {
    let directory = TempDir::new().unwrap();
    (Issuer::new(KeyType::P256).write_files("urn:service", directory.path())).unwrap();
    let settings = ["certificate", "private_key", "trust_roots"]
        .map(|setting| format!("{setting} = \"{setting}.pem\"\n"));
    let path = directory.path().join("tls.toml");
    std::fs::write(&path, format!("[tls]\n{}", settings.concat())).unwrap();
    (format!("--tcp-only --config {}", path.display()), directory)
}

/// Makes the endpoint at `address` log a warning, and requires that it then answers a peer with `options`.
fn cause_warning(address: &str, options: &str) {
    let ping = format!("ping --count 1 --timeout-ms 25000 {address}");
    let (output, _) = run_command(&format!("{ping} --tcp-only"), 1);
    assert!(output.contains("unauthenticated"), "{output}");
    run_command(&format!("{ping} {options}"), 0);
}

/// Returns both ends, and the number of bytes between them.
fn create_full_pipe() -> (PipeReader, PipeWriter, usize) {
    let (reader, writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    assert_eq!(rustix::io::write(&writer, &vec![0; capacity]), Ok(capacity));
    (reader, writer, capacity)
}

#[test]
fn failed_command_exits_although_standard_error_is_full() {
    let (_reader, writer, _) = create_full_pipe();
    let mut command = create_command("pipe --bind 127.0.0.1:0 --config /nonexistent");
    let mut child = command.stderr(writer).spawn().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(child.wait().unwrap().code()));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok(Some(1)));
}

#[test]
fn warning_follows_the_partly_written_line_of_a_shared_output() {
    if !isolate_test() {
        return;
    }
    let (options, _directory) = create_tls_options();
    let mut command = create_command(&format!("pipe --bind 127.0.0.1:0 {options}"));
    // SAFETY: The closure makes one system call, and allocates nothing.
    #[allow(unsafe_code)]
    unsafe {
        command.pre_exec(|| Ok(rustix::stdio::dup2_stderr(rustix::stdio::stdout())?))
    };
    let (mut receiver, mut sender) = (Pipe::spawn(command), Pipe::start(&options));
    let data = vec![7; 2 << 20];
    sender.send_message(0, &receiver.address, &data);
    receiver.wait_for_output(1024);
    cause_warning(&receiver.address, &options);

    let mut message_count = 0;
    let warning = loop {
        let line = receiver.read_text().unwrap();
        let Ok(event) = serde_json::from_str::<Value>(&line) else {
            break line;
        };
        message_count += usize::from(event["data"] == encode_data(&data));
    };
    assert_eq!(message_count, 1);
    assert!(warning.contains("WARN Unauthenticated"), "{warning}");
    sender.expect_event("confirmed");
}

#[test]
fn full_standard_error_blocks_neither_the_engine_nor_the_exit() {
    if !isolate_test() {
        return;
    }
    let (options, _directory) = create_tls_options();
    for reads_log in [true, false] {
        let (log_reader, log_writer, capacity) = create_full_pipe();
        let mut command = create_command(&format!("pipe --bind 127.0.0.1:0 {options}"));
        command.stderr(Stdio::from(log_writer));
        let receiver = Pipe::spawn(command);
        cause_warning(&receiver.address, &options);
        let mut log = BufReader::new(log_reader);
        if reads_log {
            log.read_exact(&mut vec![0; capacity]).unwrap();
            let warning = log.by_ref().lines().next().unwrap().unwrap();
            assert!(warning.contains("WARN Unauthenticated"), "{warning}");
        }
        send_signal(&receiver.child, Signal::TERM);
        assert!(receiver.finish().1.success());
    }
}
