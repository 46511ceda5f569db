//! Snapshots of a daemon and its clients.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tframe_proto::Nanos;

use super::control::{ControlSocket, MAX_MESSAGE_BYTES};
use super::handshake::{HANDSHAKE_TIMEOUT_NS, Request, connect_to_daemon};
use crate::{EndpointStatus, read_clock};

/// Snapshot of a daemon.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DaemonStatus {
    /// Time since the daemon started.
    pub uptime_ns: Nanos,
    /// The address, kind and accelerations of each open device.
    pub devices: Vec<String>,
    /// For each worker thread, the time spent neither sleeping nor polling in vain.
    pub worker_busy_ns: Vec<Nanos>,
    /// For each worker thread, its CPU time, which includes polling.
    #[serde(default)]
    pub worker_cpu_ns: Vec<Nanos>,
    /// Clients that have attached since the start.
    pub attach_count: u64,
    /// Connections that were refused, or ended for invalid input.
    pub rejection_count: u64,
    /// The attached clients that the caller may see.
    pub clients: Vec<ClientStatus>,
}

/// Snapshot of an attached endpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientStatus {
    /// The process, in the daemon's PID namespace.
    pub process_id: i32,
    /// The process's user.
    pub user_id: u32,
    /// Index of the worker thread that runs the engine.
    pub worker: usize,
    /// The endpoint.
    pub endpoint: EndpointStatus,
}

impl DaemonStatus {
    /// Asks the daemon at `socket_path`. Root and the daemon's user see all clients, and other users
    /// their own.
    pub fn fetch(socket_path: &Path) -> io::Result<Self> {
        fetch_status(socket_path, None, read_clock() + HANDSHAKE_TIMEOUT_NS)
    }
}

/// Returns where a daemon listens that has left `socket_path` to a successor and still serves its clients.
pub fn get_draining_path(socket_path: &Path) -> PathBuf {
    let mut path = socket_path.as_os_str().to_owned();
    path.push(".draining");
    path.into()
}

pub(crate) fn fetch_client_status(
    path: &Path,
    token: u128,
    deadline: Nanos,
) -> Option<EndpointStatus> {
    [path, &get_draining_path(path)]
        .into_iter()
        .find_map(|path| {
            let mut status = fetch_status(path, Some(token), deadline).ok()?;
            Some(status.clients.pop()?.endpoint)
        })
}

fn fetch_status(path: &Path, token: Option<u128>, deadline: Nanos) -> io::Result<DaemonStatus> {
    let socket = connect_to_daemon(path, deadline)?;
    socket.send_until(deadline, &Request::Status(token), &[])?;
    let mut json = Vec::new();
    loop {
        let (chunk, _) = socket.receive_until::<Vec<u8>>(deadline)?;
        if chunk.is_empty() {
            return Ok(serde_json::from_slice(&json)?);
        }
        json.extend(chunk);
    }
}

/// Answers [`Request::Status`]. It blocks for at most five seconds.
pub fn send_status(socket: &ControlSocket, status: &DaemonStatus) -> io::Result<()> {
    let deadline = read_clock() + HANDSHAKE_TIMEOUT_NS;
    serde_json::to_vec(status)?
        .chunks(MAX_MESSAGE_BYTES - size_of::<u32>())
        .chain([&[][..]])
        .try_for_each(|chunk| socket.send_until(deadline, &chunk, &[]))
}
