//! What others see of an endpoint whose daemon is absent or does not answer.

use std::io;
use std::net::TcpStream;
use std::sync::Weak;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use tframe_io::Ports;
use tframe_proto::Nanos;

/// During a shorter outage, peers' connections wait in the accept queue for the next engine.
const GRACE_PERIOD: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(10);
const PING_INTERVAL_NS: Nanos = 1_000_000_000;

/// Makes TCP health checks fail. Closing the listener would release the port, so this fills its accept
/// queue, and the kernel then drops SYNs.
fn block_listener(ports: &Ports) {
    // This cannot fail on a listening socket.
    _ = rustix::net::listen(ports, 0);
    // This fails if the queue is full already.
    _ = TcpStream::connect_timeout(&ports.get_address(), CONNECT_TIMEOUT);
}

fn unblock_listener(ports: &Ports) {
    // The kernel limits the backlog to `somaxconn`.
    _ = rustix::net::listen(ports, i32::MAX);
}

/// Blocks the listener while a daemon that is stopped or hung leaves a ping unanswered.
pub(super) enum Watchdog {
    Responsive { ping_time: Nanos },
    AwaitingAnswer { deadline: Nanos },
    Unresponsive,
}

impl Watchdog {
    pub(super) fn new(now: Nanos) -> Self {
        // All clients ping at the same time, so that they share the daemon's wake-ups.
        Self::Responsive {
            ping_time: (now + 1).next_multiple_of(PING_INTERVAL_NS),
        }
    }

    pub(super) fn get_deadline(&self) -> Nanos {
        match *self {
            Self::Responsive { ping_time } => ping_time,
            Self::AwaitingAnswer { deadline } => deadline,
            Self::Unresponsive => Nanos::MAX,
        }
    }

    pub(super) fn is_listener_blocked(&self) -> bool {
        matches!(self, Self::Unresponsive)
    }

    /// Any control message counts as an answer.
    pub(super) fn record_answer(&mut self, now: Nanos, ports: &Ports) {
        if std::mem::replace(self, Self::new(now)).is_listener_blocked() {
            tracing::info!("the daemon answers again");
            unblock_listener(ports);
        }
    }

    /// Returns whether to send a ping. The control messages up to `now` must have been read.
    pub(super) fn handle_timer(&mut self, now: Nanos, ports: &Ports) -> bool {
        if now < self.get_deadline() {
            return false;
        }
        if matches!(self, Self::Responsive { .. }) {
            *self = Self::AwaitingAnswer {
                deadline: now + GRACE_PERIOD.as_nanos() as Nanos,
            };
            return true;
        }
        tracing::warn!(timeout = ?GRACE_PERIOD, "the daemon does not answer");
        block_listener(ports);
        *self = Self::Unresponsive;
        false
    }
}

/// Calls `attach`, and blocks the listener from the end of the grace period until it returns. One
/// attempt on a stopped daemon outlasts that period, so another thread measures it.
pub(super) fn run_during_outage<T>(
    ports: &Weak<Ports>,
    attach: impl FnOnce() -> T,
) -> io::Result<T> {
    let result = std::thread::scope(|scope| {
        let (_end_sender, end_receiver) = mpsc::channel::<()>();
        let builder = std::thread::Builder::new().name("tframe-outage".into());
        builder.spawn_scoped(scope, move || {
            if end_receiver.recv_timeout(GRACE_PERIOD) == Err(RecvTimeoutError::Timeout)
                && let Some(ports) = ports.upgrade()
            {
                block_listener(&ports);
            }
        })?;
        io::Result::Ok(attach())
    })?;
    if let Some(ports) = ports.upgrade() {
        unblock_listener(&ports);
    }
    Ok(result)
}
