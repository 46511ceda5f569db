//! What others see of an endpoint that has lost its daemon.

use std::io;
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};

use tframe_io::Ports;

/// During a shorter outage, peers' connections wait in the accept queue for the next engine.
const GRACE_PERIOD: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(10);

pub(super) struct Outage<'a> {
    socket_path: &'a Path,
    start_time: Instant,
    is_listener_blocked: bool,
    last_error: String,
}

impl<'a> Outage<'a> {
    pub(super) fn begin(socket_path: &'a Path) -> Self {
        tracing::warn!(daemon = ?socket_path, "detached from the daemon");
        Self {
            socket_path,
            start_time: Instant::now(),
            is_listener_blocked: false,
            last_error: String::new(),
        }
    }

    /// Makes TCP health checks fail after the grace period. Closing the listener would release the
    /// port, so this fills its accept queue, and the kernel then drops SYNs.
    pub(super) fn record_failure(&mut self, ports: &Ports, error: &io::Error) {
        if std::mem::replace(&mut self.last_error, error.to_string()) != self.last_error {
            tracing::warn!(daemon = ?self.socket_path, error = self.last_error, "cannot attach again");
        }
        if !self.is_listener_blocked && self.start_time.elapsed() >= GRACE_PERIOD {
            self.is_listener_blocked = rustix::net::listen(ports, 0).is_ok();
            // This fails if the queue is full already.
            _ = TcpStream::connect_timeout(&ports.get_address(), CONNECT_TIMEOUT);
        }
    }

    pub(super) fn end(self, ports: &Ports) {
        tracing::info!(daemon = ?self.socket_path, "attached again");
        // This cannot fail on a listening socket. The kernel limits the backlog to `somaxconn`.
        _ = rustix::net::listen(ports, i32::MAX);
    }
}
