//! The application through which the outside checker tests what `tframe pipe` does not use:
//! [`Endpoint`], several engines, and calls.
//!
//! It reads and writes the send, `ready`, `received` and outcome lines of `tframe pipe`. Half of the
//! sends are calls, which the receiver echoes; their `confirmed` line has the path `reply`.
//! SIGTERM drains the endpoint.

use std::future::{Future, poll_fn};
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use signal_hook::{consts::SIGTERM, iterator::Signals};
use tframe::{Bytes, Config, Destination, Endpoint, Failure, block_on};
use tokio::runtime::{Builder, Handle};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const RECEIVER_THREAD_COUNT: usize = 2;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    bind: SocketAddr,
    #[arg(long)]
    name: String,
    #[arg(long)]
    config: PathBuf,
}

#[derive(serde::Deserialize)]
struct SendLine {
    id: u64,
    to: String,
    data: String,
    timeout_ms: u64,
}

fn main() -> anyhow::Result<()> {
    // The checker detects a panic in any thread as the exit of the process.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
    let args = Args::parse();
    let mut config = Config::load(&args.config)?;
    config.name = Some(args.name);
    let mut signals = Signals::new([SIGTERM])?;
    let endpoint = Endpoint::bind(args.bind, &config)?;
    // The documented silence after a bind, with the protocol's 2% allowance for clock drift.
    std::thread::sleep(Duration::from_nanos(tframe::LEASE_NS).mul_f64(1.02));
    print_line(json!({"event": "ready"}));

    let runtime = Builder::new_current_thread().build()?;
    let receivers = [(); RECEIVER_THREAD_COUNT].map(|()| {
        let endpoint = endpoint.clone();
        runtime.spawn_blocking(move || receive_messages(&endpoint))
    });
    // Each unresolved send holds one reference, beside those of this thread and of the input thread.
    let unresolved = Arc::new(());
    let arguments = (
        endpoint.clone(),
        runtime.handle().clone(),
        unresolved.clone(),
    );
    std::thread::spawn(move || submit_lines(&arguments.0, &arguments.1, &arguments.2));
    runtime.block_on(runtime.spawn_blocking(move || {
        signals.forever().next();
        endpoint.shut_down_blocking(DRAIN_TIMEOUT);
        while Arc::strong_count(&unresolved) > 2 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }))?;
    for receiver in receivers {
        runtime.block_on(receiver)?;
    }
    Ok(())
}

fn print_line(fields: Value) {
    let line = format!("{fields}\n");
    (std::io::stdout().write_all(line.as_bytes())).expect("the checker reads standard output");
}

fn submit_lines(endpoint: &Endpoint, runtime: &Handle, unresolved: &Arc<()>) {
    for text in std::io::stdin().lines() {
        let text = text.expect("the checker writes UTF-8");
        let line: SendLine = serde_json::from_str(&text).expect("the checker writes only sends");
        let endpoint = endpoint.with_timeout(Duration::from_millis(line.timeout_ms));
        let unresolved = unresolved.clone();
        runtime.spawn(async move {
            print_line(match send_message(&endpoint, &line).await {
                Ok(path) => json!({"event": "confirmed", "id": line.id, "path": path}),
                Err(failure) => json!({
                    "event": "failed",
                    "id": line.id,
                    "reason": failure.reason.as_str(),
                    "delivery": failure.delivery.as_str(),
                }),
            });
            drop(unresolved);
        });
    }
}

async fn send_message(endpoint: &Endpoint, line: &SendLine) -> Result<&'static str, Failure> {
    let data = base64_simd::STANDARD.decode_to_vec(&line.data);
    let data = Bytes::from(data.expect("the checker writes base64"));
    let destination = (line.to.parse()).map_or(Destination::Name(&line.to), Destination::Address);
    // The lowest bit alone would be constant for each of an even number of loads.
    if line.id.count_ones().is_multiple_of(2) {
        return Ok(endpoint.send(destination, &data)?.await?.as_str());
    }
    let reply = endpoint.call(destination, &data)?.await?;
    assert!(reply == data, "call {} got a wrong reply", line.id);
    Ok("reply")
}

/// Prints each message with `time`, a reading of `CLOCK_MONOTONIC` just before its dequeue, because
/// the line itself can wait for standard output past the sender's lease.
fn receive_messages(endpoint: &Endpoint) {
    loop {
        let mut receive = pin!(endpoint.recv_deferred());
        let (time, message) = block_on(poll_fn(|context| {
            let time = clock_gettime(ClockId::Monotonic);
            (receive.as_mut().poll(context)).map(|message| (time, message))
        }));
        let Some(message) = message else { return };
        print_line(json!({
            "event": "received",
            "from": message.from.name,
            "incarnation": format!("{:016x}", message.from.incarnation),
            "data": base64_simd::STANDARD.encode_to_string(&message.data),
            "time": time.tv_sec as f64 + time.tv_nsec as f64 / 1e9,
        }));
        if !message.is_request() || endpoint.reply(&message, &message.data).is_err() {
            endpoint.confirm(&message);
        }
    }
}
