//! `tframe daemon`: one process owns the NIC and runs an engine for each application that attaches.
//!
//! Each connection's handshake has a thread of its own. A worker thread then runs the client's engine
//! on its queue of the device. `docs/daemon.md` describes the use, and `journal/daemon.md` the design.
#![forbid(unsafe_code)]

mod client_device;
mod devices;
mod server;
mod socket_file;
mod worker;

use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Wake;
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::net::{AddressFamily, SocketFlags, SocketType};
use rustix::thread::CapabilitySet;
use tframe::attached::{MetricsServer, Signal};
use tframe::{BindError, Config, ConfigError, DeviceChoice, read_clock};
use tframe_io::queue::QueueMemory;

use self::server::Server;
use self::socket_file::SocketFile;
use self::worker::Task;

/// Why a daemon could not start.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// A setting is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The process lacks a capability.
    #[error(
        "the daemon needs CAP_NET_RAW and CAP_NET_ADMIN; start it as root or with contrib/systemd/tframe-daemon.service"
    )]
    MissingCapability,
    /// The process has the capabilities, and still cannot open a device's sockets.
    #[error(
        "cannot open an {family} socket: {error}; allow that address family, give the daemon its \
         capabilities in the user namespace that owns the network, or set tcp_only"
    )]
    DeviceSocket {
        /// The name of the address family.
        family: &'static str,
        /// The cause.
        error: io::Error,
    },
    /// The socket could not be created.
    #[error("cannot listen on {}: {error}", path.display())]
    Socket {
        /// The socket's path.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// A device could not be opened.
    #[error("cannot open the device of {address}: {error}")]
    Device {
        /// The local address.
        address: IpAddr,
        /// The cause.
        error: io::Error,
    },
    /// A client's shared memory could not be created.
    #[error("cannot create shared memory: {0}")]
    SharedMemory(io::Error),
    /// The metrics listener, a descriptor or a thread could not be created.
    #[error(transparent)]
    Resource(#[from] BindError),
}

/// A running daemon. Dropping it detaches every client and removes the socket.
pub struct Daemon {
    server: Arc<Server>,
    stop_signal: Arc<Signal>,
    listener_thread: Option<JoinHandle<()>>,
    metrics_server: Option<MetricsServer>,
    /// Each client that has not answered since `prepare_drain` holds a clone.
    ping_token: Arc<()>,
    /// So does each client with a peer that has not.
    peer_token: Arc<()>,
    socket: Option<Arc<SocketFile>>,
    socket_path: PathBuf,
}

fn check_config(config: &Config) -> Result<(), ConfigError> {
    let application_keys = [
        ("name", config.name.is_some()),
        ("fencing_token", config.fencing_token.is_some()),
        ("advertised_address", config.advertised_address.is_some()),
        ("drop_capabilities", config.drop_capabilities),
        ("daemon", config.daemon.is_some()),
        ("tls", config.tls.is_some()),
    ];
    if let Some((key, _)) = application_keys.into_iter().find(|(_, is_set)| *is_set) {
        return Err(ConfigError::Value(format!(
            "{key} is a setting of each application; remove it from the daemon's configuration"
        )));
    }
    if config.max_engines > Some(config.engines) {
        return Err(ConfigError::Value(
            "the daemon has a fixed number of threads; set engines instead of max_engines".into(),
        ));
    }
    if config.device == DeviceChoice::Xdp {
        return Err(ConfigError::Value(
            r#"the daemon has no xdp device; set device to "packet" or "dpdk""#.into(),
        ));
    }
    config.validate()
}

fn check_capabilities() -> Result<(), StartError> {
    let required = CapabilitySet::NET_RAW | CapabilitySet::NET_ADMIN;
    match rustix::thread::capabilities(None) {
        Ok(sets) if sets.effective.contains(required) => Ok(()),
        _ => Err(StartError::MissingCapability),
    }
}

/// Without this check, a daemon that opens no device at its start would be ready and refuse every client.
fn check_device_sockets() -> Result<(), StartError> {
    for (family, value) in [
        ("AF_PACKET", AddressFamily::PACKET),
        ("AF_NETLINK", AddressFamily::NETLINK),
    ] {
        rustix::net::socket_with(value, SocketType::RAW, SocketFlags::CLOEXEC, None).map_err(
            |error| StartError::DeviceSocket {
                family,
                error: error.into(),
            },
        )?;
    }
    Ok(())
}

impl Daemon {
    /// Starts `config.engines` worker threads, and listens at `socket_path`.
    pub fn start(socket_path: &Path, config: &Config) -> Result<Self, StartError> {
        Self::start_with_devices(socket_path, config, &[])
    }

    /// Like [`start`](Self::start), and first opens the device of each of `addresses`. A DPDK port
    /// goes to the first address that gets a device and is not a loopback one.
    pub fn start_with_devices(
        socket_path: &Path,
        config: &Config,
        addresses: &[IpAddr],
    ) -> Result<Self, StartError> {
        check_config(config)?;
        if !config.tcp_only {
            check_capabilities()?;
            if addresses.is_empty() {
                check_device_sockets()?;
            }
        }
        QueueMemory::create_file().map_err(StartError::SharedMemory)?;
        let socket = SocketFile::create(socket_path).map_err(|error| StartError::Socket {
            path: socket_path.into(),
            error,
        })?;
        let metrics_listener = config
            .metrics_address
            .map(MetricsServer::bind_listener)
            .transpose()?;
        let server = Arc::new(Server::start(config)?);
        for &address in addresses {
            server
                .open_device(address)
                .map_err(|error| StartError::Device { address, error })?;
        }
        let start_threads = || {
            let source = server.clone();
            let metrics_server = metrics_listener.map(|(listener, _)| {
                MetricsServer::start(listener, move || {
                    source.get_status(None, Default::default())
                })
            });
            let (metrics_server, stop_signal) =
                (metrics_server.transpose()?, Arc::new(Signal::new()?));
            let (signal, acceptor) = (stop_signal.clone(), server.clone());
            let builder = std::thread::Builder::new().name("tframe-listen".into());
            let socket = Arc::new(socket);
            let thread_socket = socket.clone();
            let listener_thread = Some(builder.spawn(move || {
                acceptor.serve_connections(thread_socket.get_listener(), &signal)
            })?);
            Ok(Self {
                server,
                stop_signal,
                ping_token: Arc::default(),
                peer_token: Arc::default(),
                socket: Some(socket),
                socket_path: socket_path.into(),
                listener_thread,
                metrics_server,
            })
        };
        Ok(start_threads().map_err(BindError::System)?)
    }

    /// Replaces every connection of every client, so that the host's current policy applies.
    pub fn reconnect_all(&self) {
        self.server.broadcast_task(|| Task::ReconnectAll);
    }

    /// Leaves the socket and the metrics address to a successor, and pings the clients and their peers.
    /// All clients are still served, because a silent one or its silent peer would keep the drained ones
    /// waiting for this daemon's exit. The drain does not wait for a peer that stays silent for `timeout`.
    pub fn prepare_drain(&mut self, timeout: Duration) {
        self.metrics_server = None;
        if let Some(socket) = &self.socket {
            socket.release_path();
        }
        self.server
            .broadcast_task(|| Task::Ping(self.ping_token.clone()));
        self.server
            .broadcast_task(|| Task::PingPeers(self.peer_token.clone(), timeout.as_nanos() as u64));
    }

    /// Returns whether all clients and their peers have answered since [`prepare_drain`](Self::prepare_drain).
    pub fn is_drain_prepared(&self) -> bool {
        self.count_stopped_clients() == 0 && Arc::strong_count(&self.peer_token) == 1
    }

    /// Returns how many clients have not answered since [`prepare_drain`](Self::prepare_drain).
    pub fn count_stopped_clients(&self) -> usize {
        Arc::strong_count(&self.ping_token) - 1
    }

    /// Leaves the socket and the metrics address to a successor, and has each client finish its
    /// messages within `timeout`. Their new sends wait for that successor.
    pub fn begin_drain(&mut self, timeout: Duration) {
        self.stop_listening();
        let deadline = read_clock().saturating_add(timeout.as_nanos() as u64);
        let token = Arc::new(self.socket_path.clone());
        self.server
            .broadcast_task(|| Task::Drain(deadline, token.clone()));
    }

    /// Returns whether a client other than the stopped ones is attached.
    pub fn has_clients(&self) -> bool {
        self.server.count_clients() > self.count_stopped_clients()
    }

    fn stop_listening(&mut self) {
        self.metrics_server = None;
        self.stop_signal.wake_by_ref();
        // The panic hook has already reported a thread's panic.
        _ = self.listener_thread.take().map(JoinHandle::join);
        self.socket = None;
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.stop_listening();
        self.server.stop_workers();
    }
}
