//! The application through which the outside checker tests [`Endpoint`], several engines, and calls.

use std::future::{Future, poll_fn};
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use signal_hook::{consts::SIGTERM, iterator::Signals};
use tframe::{Endpoint, Failure, block_on};
use tokio::runtime::{Builder, Handle};

use crate::common::{self, Command, DRAIN_TIMEOUT, Line, SendLine};

const RECEIVER_THREAD_COUNT: usize = 2;

/// If it `is_direct`, only the runtime waits on the endpoint, and so runs its engines.
pub fn run_pipe(is_direct: bool) -> anyhow::Result<ExitCode> {
    common::install_panic_hook();
    let (address, config) = common::parse_arguments()?;
    let mut signals = Signals::new([SIGTERM])?;
    let endpoint = Endpoint::bind(address, &config)?;
    anyhow::ensure!(block_on(endpoint.wait_until_ready()), "endpoint closed");
    common::print_ready();

    let mut builder = Builder::new_current_thread();
    if is_direct {
        builder.enable_io();
    }
    let runtime = builder.build()?;
    let receivers = [(); RECEIVER_THREAD_COUNT].map(|()| {
        let endpoint = endpoint.clone();
        if is_direct {
            runtime.spawn(receive_messages(endpoint))
        } else {
            runtime.spawn_blocking(|| block_on(receive_messages(endpoint)))
        }
    });
    // Each unresolved send holds one reference, beside those of this thread and of the input thread.
    let unresolved = Arc::new(());
    let arguments = (
        endpoint.clone(),
        runtime.handle().clone(),
        unresolved.clone(),
    );
    let reader = std::thread::spawn(move || submit_lines(&arguments.0, &arguments.1, &arguments.2));
    let is_superseded = runtime.block_on(runtime.spawn_blocking(move || {
        signals.forever().next();
        reader.join().expect("a panic ends the process");
        endpoint.shut_down_blocking(DRAIN_TIMEOUT);
        while Arc::strong_count(&unresolved) > 2 {
            std::thread::sleep(Duration::from_millis(1));
        }
        endpoint.is_superseded()
    }))?;
    for receiver in receivers {
        runtime.block_on(receiver)?;
    }
    Ok(common::get_exit_code(is_superseded))
}

fn submit_lines(endpoint: &Endpoint, runtime: &Handle, unresolved: &Arc<()>) {
    for line in common::read_lines() {
        let line = match line {
            Line::Send(line) => line,
            Line::Command(Command::Reconnect) => {
                endpoint.reconnect_all();
                continue;
            }
            Line::Command(Command::ForceTcp { enabled, to }) => {
                endpoint.set_forced_tcp(to.map(Into::into), enabled);
                continue;
            }
        };
        let mut endpoint = endpoint.with_timeout(Duration::from_millis(line.timeout_ms));
        if line.fail_fast {
            endpoint = endpoint.with_fail_fast();
        }
        let unresolved = unresolved.clone();
        runtime.spawn(async move {
            common::print_outcome(line.id, send_message(&endpoint, &line).await);
            drop(unresolved);
        });
    }
}

async fn send_message(endpoint: &Endpoint, line: &SendLine) -> Result<&'static str, Failure> {
    let destination = line.get_destination();
    if line.is_call() {
        Ok(line.check_reply(&endpoint.call(destination, &line.data)?.await?))
    } else {
        Ok(endpoint.send(destination, &line.data)?.await?.as_str())
    }
}

/// Prints each message with a reading of the clock from just before its dequeue.
async fn receive_messages(endpoint: Endpoint) {
    loop {
        let mut receive = pin!(endpoint.recv_deferred());
        let (time, message) = poll_fn(|context| {
            let time = common::read_monotonic_seconds();
            (receive.as_mut().poll(context)).map(|message| (time, message))
        })
        .await;
        let Some(message) = message else { return };
        common::print_message(&message.from, &message.data, time);
        if !message.is_request() || endpoint.reply(&message, &message.data).is_err() {
            endpoint.confirm(&message);
        }
    }
}
