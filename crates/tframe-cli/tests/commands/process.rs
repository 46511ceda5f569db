//! Runs the `tframe` binary.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

const EVENT_TIMEOUT: Timespec = Timespec {
    tv_sec: 30,
    tv_nsec: 0,
};

/// Returns `tframe` with the whitespace-separated `arguments`. It does not outlive the test.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tframe"));
    command
        .args(arguments.split_whitespace())
        .stdin(Stdio::null());
    tframe_lab::namespace::kill_with_parent(&mut command);
    command
}

/// Runs a command that must exit with `expected_code`, and returns its output and error text.
#[track_caller]
pub fn run_command(arguments: &str, expected_code: i32) -> (String, String) {
    let output = create_command(arguments).output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(
        output.status.code(),
        Some(expected_code),
        "{arguments}\n{stdout}\n{stderr}"
    );
    (stdout, stderr)
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "{part:?} is not in:\n{text}");
    }
}

pub fn send_signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(child), signal).unwrap();
}

pub fn encode_data(data: &[u8]) -> String {
    base64_simd::STANDARD.encode_to_string(data)
}

/// A ready `tframe pipe`. Its output is read only on request, so a test can block it.
pub struct Pipe {
    pub child: Child,
    pub address: String,
    output: BufReader<ChildStdout>,
}

impl Pipe {
    pub fn start(options: &str) -> Self {
        Self::spawn(create_command(&format!(
            "pipe --bind 127.0.0.1:0 {options}"
        )))
    }

    pub fn spawn(mut command: Command) -> Self {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let mut pipe = Self {
            child,
            address: String::new(),
            output,
        };
        pipe.address = pipe.expect_event("ready")["address"]
            .as_str()
            .unwrap()
            .into();
        pipe
    }

    pub fn write_line(&mut self, line: impl ToString) {
        let input = self.child.stdin.as_mut().unwrap();
        input
            .write_all((line.to_string() + "\n").as_bytes())
            .unwrap();
    }

    pub fn send_message(&mut self, id: usize, to: &str, data: &[u8]) {
        self.write_line(
            json!({"id": id, "to": to, "data": encode_data(data), "timeout_ms": 25_000}),
        );
    }

    /// Returns the next event that is not about a peer, or `None` at the end of output.
    pub fn read_event(&mut self) -> Option<Value> {
        std::iter::from_fn(|| self.read_line()).find(|event| event["event"] != "peer")
    }

    pub fn read_line(&mut self) -> Option<Value> {
        (self.read_text()).map(|line| serde_json::from_str(&line).unwrap())
    }

    /// Returns the next line without parsing it.
    pub fn read_text(&mut self) -> Option<String> {
        if self.output.buffer().is_empty() {
            let mut descriptors = [PollFd::new(self.output.get_ref(), PollFlags::IN)];
            assert_eq!(
                poll(&mut descriptors, Some(&EVENT_TIMEOUT)),
                Ok(1),
                "no event arrived"
            );
        }
        let mut line = String::new();
        (self.output.read_line(&mut line).unwrap() > 0).then_some(line)
    }

    /// Waits until `min_bytes` of output are unread, and returns how many are.
    pub fn wait_for_output(&self, min_bytes: usize) -> usize {
        let deadline = Instant::now() + Duration::from_secs(EVENT_TIMEOUT.tv_sec as u64);
        loop {
            let unread_bytes = self.output.buffer().len()
                + rustix::io::ioctl_fionread(self.output.get_ref()).unwrap() as usize;
            if unread_bytes >= min_bytes {
                return unread_bytes;
            }
            assert!(
                Instant::now() < deadline,
                "only {unread_bytes} bytes of output"
            );
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[track_caller]
    pub fn expect_event(&mut self, expected_kind: &str) -> Value {
        let event = self.read_event().expect("the output ended");
        assert_eq!(event["event"], expected_kind, "{event}");
        event
    }

    /// Closes the input, and returns the remaining events and the exit status.
    pub fn finish(mut self) -> (Vec<Value>, ExitStatus) {
        drop(self.child.stdin.take());
        let events = std::iter::from_fn(|| self.read_event()).collect();
        (events, self.child.wait().unwrap())
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}
