//! The part of the `tframe pipe` interface that the outside checker's applications share.
//!
//! They read and write its send, `reconnect`, `force_tcp`, `ready`, `received` and outcome lines.
//! Half of the sends are calls,
//! which the receiver echoes; their `confirmed` line has the path `reply`. SIGTERM drains the endpoint
//! once the input has ended. A superseded application also waits for that, so that it fails every line.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tframe::{Bytes, Config, Destination, Failure, PeerIdentity};

pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Args {
    #[arg(long)]
    bind: SocketAddr,
    #[arg(long)]
    name: Option<String>,
    #[arg(long)]
    fencing_token: Option<u64>,
    #[arg(long)]
    config: PathBuf,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum Line {
    Send(SendLine),
    Command(Command),
}

#[derive(Clone, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case")]
pub enum Command {
    Reconnect,
    ForceTcp {
        enabled: bool,
        to: Option<SocketAddr>,
    },
}

#[derive(Deserialize)]
pub struct SendLine {
    pub id: u64,
    to: String,
    #[serde(deserialize_with = "decode_base64")]
    pub data: Bytes,
    pub timeout_ms: u64,
    #[serde(default)]
    pub fail_fast: bool,
}

impl SendLine {
    pub fn get_destination(&self) -> Destination<'_> {
        (self.to.parse()).map_or(Destination::Name(&self.to), Destination::Address)
    }

    pub fn is_call(&self) -> bool {
        // The lowest bit alone would be constant for each of an even number of loads.
        !self.id.count_ones().is_multiple_of(2)
    }

    /// Panics unless `reply` is the echo of this call. Returns the path for its `confirmed` line.
    pub fn check_reply(&self, reply: &[u8]) -> &'static str {
        let is_echo = self.is_call() && reply == self.data;
        assert!(is_echo, "send {} got a wrong reply", self.id);
        "reply"
    }
}

fn decode_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let data = base64_simd::STANDARD.decode_to_vec(String::deserialize(deserializer)?);
    data.map(Bytes::from).map_err(serde::de::Error::custom)
}

/// Makes a panic in any thread end the process, which the checker detects.
pub fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
}

pub fn parse_arguments() -> anyhow::Result<(SocketAddr, Config)> {
    let args = Args::parse();
    let mut config = Config::load(&args.config)?;
    config.name = args.name;
    config.fencing_token = args.fencing_token;
    Ok((args.bind, config))
}

pub fn get_exit_code(is_superseded: bool) -> ExitCode {
    match is_superseded {
        true => tframe::SUPERSEDED_EXIT_STATUS.into(),
        false => ExitCode::SUCCESS,
    }
}

pub fn read_lines() -> impl Iterator<Item = Line> {
    std::io::stdin().lines().map(|text| {
        let text = text.expect("the checker writes UTF-8");
        serde_json::from_str(&text).expect("the checker writes valid lines")
    })
}

/// Returns `CLOCK_MONOTONIC`, which is the checker's clock.
pub fn read_monotonic_seconds() -> f64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// First becomes the user that `TFRAME_USER_ID` states, if it is set.
#[allow(unsafe_code)]
pub fn print_ready() {
    if let Ok(user_id) = std::env::var("TFRAME_USER_ID") {
        let user_id = user_id.parse().expect("it is a number");
        // SAFETY: The call has no precondition.
        let status = unsafe { libc::setuid(user_id) };
        assert_eq!(status, 0);
    }
    print_line(json!({"event": "ready"}));
}

/// The line states `delivery_time`, because it can wait for standard output past the sender's lease.
pub fn print_message(sender: &PeerIdentity, data: &[u8], delivery_time: f64) {
    print_line(json!({
        "event": "received",
        "from": sender.name,
        "incarnation": format!("{:016x}", sender.incarnation),
        "data": base64_simd::STANDARD.encode_to_string(data),
        "time": delivery_time,
    }));
}

/// Prints the path of a confirmed send, or its failure.
pub fn print_outcome(id: u64, outcome: Result<&str, Failure>) {
    print_line(match outcome {
        Ok(path) => json!({"event": "confirmed", "id": id, "path": path}),
        Err(failure) => json!({
            "event": "failed",
            "id": id,
            "reason": failure.reason.as_str(),
            "delivery": failure.delivery.as_str(),
        }),
    });
}

fn print_line(fields: Value) {
    let line = format!("{fields}\n");
    (std::io::stdout().write_all(line.as_bytes())).expect("the checker reads standard output");
}
