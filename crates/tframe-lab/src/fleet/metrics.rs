//! The listener for `metrics_address`. It stays in the host's network namespace when the endpoints
//! move behind the emulator.

use std::net::{SocketAddr, TcpListener};

use anyhow::Context;
use rustix::net::{Shutdown, listen, shutdown};
use tframe::Monitor;
use tframe::attached::MetricsServer;

const BACKLOG: i32 = 128;

/// A bound socket that refuses connections except while a server runs.
pub struct MetricsSocket(TcpListener);

impl MetricsSocket {
    /// Binds `address` in the calling thread's network namespace.
    pub fn bind(address: SocketAddr) -> anyhow::Result<Self> {
        let (listener, _) = MetricsServer::bind_listener(address)?;
        shutdown(&listener, Shutdown::Read)?;
        Ok(Self(listener))
    }

    /// Serves `monitor` until the result is dropped. The previous server must have been dropped.
    pub fn start_server(&self, monitor: Monitor) -> anyhow::Result<MetricsServer> {
        listen(&self.0, BACKLOG).context("cannot listen on metrics_address")?;
        Ok(MetricsServer::start(self.0.try_clone()?, monitor)?)
    }
}
