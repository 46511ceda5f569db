//! Creates the pollers of an endpoint: address, name, device and engines.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tframe_io::ring::Side;
use tframe_io::{DeviceInfo, DeviceKind, Ports};
use tframe_proto::{Engine, Link, Nanos};
use tframe_tls::{Reloader, Watcher};

use crate::attached::AttachedPoller;
use crate::buffers::{BUFFER_POOL, PoolThread, map_full_reserve};
use crate::metrics::MetricsServer;
use crate::poller::backend::{Backend, PacketDevice};
use crate::poller::signal::Signal;
use crate::poller::streams::{Streams, TransferQueue};
use crate::poller::{EmbeddedPoller, PollerKind};
use crate::supersession::check_name;
use crate::tls::{load_credentials, start_watcher};
use crate::{Config, ConfigError, DeviceChoice, EndpointInfo, Monitor, Poller, read_clock};

pub(crate) const DIAL_PORT_COUNT: usize = tframe_proto::Config::DIAL_PORT_COUNT;

/// Why an endpoint could not be bound.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BindError {
    /// A setting is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A file of the `[tls]` table is missing, malformed, or does not match the others.
    #[error(transparent)]
    Credentials(#[from] tframe_tls::CredentialError),
    /// The address could not be parsed or resolved.
    #[error("cannot resolve the address to bind: {0}; give IP:PORT or HOST:PORT")]
    Resolve(io::Error),
    /// The address is a wildcard or a multicast address.
    #[error(
        "cannot bind {0}: an endpoint listens on one unicast address; give the IP address of an interface, or in a client use Endpoint::bind_client"
    )]
    NotUnicast(SocketAddr),
    /// The host has no route to the server of a client.
    #[error("cannot find a local address that reaches {server}: {error}; check `ip route get {}`", server.ip())]
    NoRoute {
        /// The server.
        server: SocketAddr,
        /// The cause.
        error: io::Error,
    },
    /// Framing needs a capability that the process lacks.
    #[error(
        "framing needs CAP_NET_RAW and CAP_NET_ADMIN; grant them with \
         `sudo setcap cap_net_raw,cap_net_admin+ep PROGRAM`, set daemon to the socket of a `tframe daemon`, \
         or set tcp_only = true to use kernel TCP without privileges"
    )]
    MissingCapability,
    /// Another socket or endpoint holds the address.
    #[error("address {0} is in use; stop the program that holds it or choose another port")]
    AddressInUse(SocketAddr),
    /// The address or the device could not be opened.
    #[error(transparent)]
    Device(tframe_io::Error),
    /// The daemon did not answer, or refused the endpoint.
    #[error("cannot attach to the daemon at {}: {error}", path.display())]
    Daemon {
        /// The configured socket.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The metrics listener could not be bound.
    #[error(
        "cannot listen on metrics_address = {address}: {error}; choose a free port on a local address"
    )]
    Metrics {
        /// The configured address.
        address: SocketAddr,
        /// The cause.
        error: io::Error,
    },
    /// An engine thread could not be pinned.
    #[error(
        "cannot run an engine on core {core}: {error}; list in cores only those that this process may use"
    )]
    Core {
        /// The configured core.
        core: usize,
        /// The cause.
        error: io::Error,
    },
    /// A poller that was passed to [`Endpoint::start`](crate::Endpoint::start) has an open send.
    #[error(
        "a poller has a send, call or reply whose outcome has not been dequeued; \
         dequeue every outcome before Endpoint::start"
    )]
    OpenSends,
    /// An endpoint of this process was superseded under the same name, and a new one would supersede its
    /// successor in turn.
    #[error(
        "this process was superseded as {name:?}; exit, or bind with a fencing_token above {fencing_token}"
    )]
    Superseded {
        /// The configured name.
        name: String,
        /// The token of the superseded endpoint, or 0 if it had none.
        fencing_token: u64,
    },
    /// A descriptor or a thread could not be created.
    #[error(
        "cannot create a descriptor or a thread: {0}; check the process's limits with `ulimit -a`"
    )]
    System(io::Error),
}

impl From<tframe_io::Error> for BindError {
    fn from(error: tframe_io::Error) -> Self {
        match error {
            tframe_io::Error::MissingCapability => Self::MissingCapability,
            tframe_io::Error::PortInUse(address) => Self::AddressInUse(address),
            error => Self::Device(error),
        }
    }
}

/// A packet through the kernel and a virtual NIC costs several microseconds, so shorter bursts would
/// make the CPU the bottleneck.
const VIRTUAL_LINK_BURST_NS: u64 = 50_000;

/// What the pollers of an endpoint share. It is released with the last of them.
pub(crate) struct Resources {
    pub(crate) config: Config,
    pub(crate) monitor: Monitor,
    pub(crate) watcher: Option<Arc<Watcher>>,
    _metrics_server: Option<MetricsServer>,
    _link: Arc<Link>,
    _pool_thread: Option<PoolThread>,
}

/// What an endpoint keeps across the engines that successive daemons run for it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProcessHistory {
    key: u128,
    start_time: Nanos,
    /// The number of its previous engines.
    pub(crate) attach_count: u32,
}

impl ProcessHistory {
    /// The caller must hold the endpoint's address.
    pub(crate) fn new() -> Result<Self, BindError> {
        Ok(Self {
            key: u128::from_ne_bytes(draw_random()?),
            start_time: read_clock(),
            attach_count: 0,
        })
    }
}

/// An endpoint's attachment to a network.
pub(crate) struct Attachment {
    pub(crate) address: SocketAddr,
    pub(crate) dial_ports: Vec<u16>,
    pub(crate) has_separate_link: bool,
    pub(crate) is_ring: bool,
    pub(crate) has_ephemeral_port: bool,
    pub(crate) mtu: usize,
    pub(crate) max_burst_bytes: usize,
    pub(crate) min_burst_ns: u64,
    pub(crate) has_cheap_packets: bool,
    pub(crate) link: Arc<Link>,
    pub(crate) device_name: String,
    pub(crate) device_description: String,
    /// See [`tframe_proto::Config::min_engine_count`].
    pub(crate) min_engine_count: usize,
    /// One per engine.
    pub(crate) devices: Vec<PacketDevice>,
    /// `None` on a memory network.
    pub(crate) ports: Option<Arc<Ports>>,
}

/// Resolves `HOST:PORT` or `IP:PORT` to its first address, with the blocking system resolver.
pub fn resolve(address: impl ToSocketAddrs) -> io::Result<SocketAddr> {
    address
        .to_socket_addrs()?
        .next()
        .ok_or_else(|| io::Error::other("the name has no address"))
}

/// Returns the address from which this host reaches `server`, with port 0, for a client to bind. It consults
/// the routing table and sends no packet.
pub fn find_source_address(server: impl ToSocketAddrs) -> Result<SocketAddr, BindError> {
    let server = resolve(server).map_err(BindError::Resolve)?;
    let wildcard = match server {
        SocketAddr::V4(_) => IpAddr::from([0u8; 4]),
        SocketAddr::V6(_) => IpAddr::from([0u8; 16]),
    };
    let mut source = UdpSocket::bind((wildcard, 0))
        .and_then(|socket| socket.connect(server).and_then(|()| socket.local_addr()))
        .map_err(|error| BindError::NoRoute { server, error })?;
    source.set_port(0);
    Ok(source)
}

impl EndpointInfo {
    /// Resolves `HOST:PORT` to an address of this endpoint's IP version, with the blocking system
    /// resolver.
    pub fn resolve_peer(&self, address: impl ToSocketAddrs) -> io::Result<SocketAddr> {
        Ok(self.resolve_peers(address)?[0])
    }

    /// Like `resolve_peer`, for all such addresses. There is at least one.
    pub(crate) fn resolve_peers(&self, name: impl ToSocketAddrs) -> io::Result<Vec<SocketAddr>> {
        let has_same_version =
            |candidate: &SocketAddr| candidate.is_ipv4() == self.address.is_ipv4();
        let addresses = Vec::from_iter(name.to_socket_addrs()?.filter(has_same_version));
        if addresses.is_empty() {
            return Err(io::Error::other(format!(
                "the name has no address of the same IP version as {}",
                self.address
            )));
        }
        Ok(addresses)
    }
}

impl Poller {
    /// Binds `address` and returns `config.engines` pollers. Port 0 picks a free port.
    ///
    /// It returns at once. The endpoint is then silent for about 300 ms, until the lease of any
    /// previous incarnation has ended, and queues what is sent meanwhile.
    pub fn bind(address: impl ToSocketAddrs, config: &Config) -> Result<Vec<Self>, BindError> {
        Self::bind_engines(address, config, config.engines)
    }

    /// Returns `engine_count` pollers, of which a light load uses `config.engines`.
    pub(crate) fn bind_engines(
        address: impl ToSocketAddrs,
        config: &Config,
        engine_count: usize,
    ) -> Result<Vec<Self>, BindError> {
        config.validate()?;

        if let Some(path) = &config.daemon {
            check_name(config)?;
            let poller = AttachedPoller::attach(check_arguments(address, config)?, config, path)?;
            return Ok(vec![Self(PollerKind::Attached(poller.into()))]);
        }
        let min_engine_count = config.engines;
        let config = &Config {
            engines: engine_count,
            ..config.clone()
        };
        let mut attachment = attach_to_host(address, config, |ports| open_devices(ports, config))?;
        // An engine cannot sleep while the NIC's hash gives it packets, as with `AF_XDP`.
        if config.device != DeviceChoice::Xdp
            && matches!(&attachment.devices[0], PacketDevice::Real(device) if device.can_steer_flows())
        {
            attachment.min_engine_count = min_engine_count;
        }
        create_pollers(attachment, config)
    }

    /// Like [`bind`](Self::bind), but framed packets use one side of the shared-memory link at
    /// `path`, a [`tframe_io::ring::RingLink`] with one queue per engine on that side. Fallback
    /// uses the kernel.
    pub fn bind_ring(
        address: impl ToSocketAddrs,
        config: &Config,
        path: &Path,
        side: Side,
    ) -> Result<Vec<Self>, BindError> {
        let choice = tframe_io::DeviceChoice::Ring {
            path: path.into(),
            side,
        };
        let open = |ports: &Ports| tframe_io::open_devices(ports, &choice, config.engines);
        let attachment = Attachment {
            // The host's side of a ring may face an emulator, which also carries kernel TCP.
            has_separate_link: side == Side::Network,
            ..attach_to_host(address, config, open)?
        };
        create_pollers(attachment, config)
    }
}

/// Validates the arguments of a bind and returns the address.
pub(crate) fn check_arguments(
    address: impl ToSocketAddrs,
    config: &Config,
) -> Result<SocketAddr, BindError> {
    config.validate()?;
    let address = resolve(address).map_err(BindError::Resolve)?;
    if address.ip().is_unspecified() || address.ip().is_multicast() {
        return Err(BindError::NotUnicast(address));
    }
    Ok(address)
}

type OpenedDevices = Result<(Vec<Box<dyn tframe_io::Device>>, DeviceInfo), tframe_io::Error>;

fn open_devices(ports: &Ports, config: &Config) -> OpenedDevices {
    let choice = match config.device {
        DeviceChoice::Auto => tframe_io::DeviceChoice::Auto,
        DeviceChoice::Packet => tframe_io::DeviceChoice::Packet,
        DeviceChoice::Xdp => tframe_io::DeviceChoice::Xdp,
        #[cfg(feature = "dpdk")]
        DeviceChoice::Dpdk => {
            let dpdk = &config.dpdk;
            return tframe_dpdk::open_devices(
                ports,
                &dpdk.port,
                &dpdk.eal_arguments,
                config.engines,
            );
        }
        #[cfg(not(feature = "dpdk"))]
        DeviceChoice::Dpdk => unreachable!("validation rejects the device"),
    };
    tframe_io::open_devices(ports, &choice, config.engines)
}

fn attach_to_host(
    address: impl ToSocketAddrs,
    config: &Config,
    open_devices: impl FnOnce(&Ports) -> OpenedDevices,
) -> Result<Attachment, BindError> {
    let address = check_arguments(address, config)?;
    check_name(config)?;
    if config.drop_capabilities {
        tframe_io::announce_capability_drop();
    }
    if config.device == DeviceChoice::Dpdk {
        tframe_io::exception::activate_address(address.ip())?;
    }
    let ports = Arc::new(match config.tcp_only {
        // Without filters, the kernel answers the pings and the flows of a framing predecessor.
        true => Ports::reserve_for_daemon(address, 0)?,
        false => Ports::reserve(address, DIAL_PORT_COUNT)?,
    });
    let tcp_only = Attachment {
        has_ephemeral_port: address.port() == 0,
        ..Attachment::new_tcp_only(ports.clone(), config)
    };
    if config.tcp_only {
        return Ok(tcp_only);
    }
    let (devices, info) = open_devices(&ports)?;
    Ok(tcp_only.add_devices(devices, info, config))
}

impl Attachment {
    pub(crate) fn new_tcp_only(ports: Arc<Ports>, config: &Config) -> Self {
        Self {
            address: ports.get_address(),
            dial_ports: ports.get_dial_ports(),
            has_separate_link: false,
            is_ring: false,
            has_ephemeral_port: false,
            mtu: 1500,
            max_burst_bytes: 0,
            min_burst_ns: 0,
            has_cheap_packets: false,
            link: Arc::new(Link::new(config.get_link_rate())),
            min_engine_count: config.engines,
            device_name: "tcp".into(),
            device_description: "kernel TCP only".into(),
            devices: (0..config.engines).map(|_| PacketDevice::Absent).collect(),
            ports: Some(ports),
        }
    }

    pub(crate) fn add_devices(
        self,
        devices: Vec<Box<dyn tframe_io::Device>>,
        info: DeviceInfo,
        config: &Config,
    ) -> Self {
        let link_rate = config.get_link_rate().or(info.link_bits_per_second);
        Self {
            is_ring: info.kind == DeviceKind::Ring,
            mtu: info.mtu,
            max_burst_bytes: info.max_burst_bytes,
            min_burst_ns: match (info.kind, link_rate) {
                (DeviceKind::Packet | DeviceKind::Xdp, None) => VIRTUAL_LINK_BURST_NS,
                _ => 0,
            },
            has_cheap_packets: matches!(info.kind, DeviceKind::Dpdk | DeviceKind::Ring),
            link: get_shared_link(&info, self.address.ip(), link_rate),
            device_name: info.kind.to_string(),
            device_description: info.description,
            devices: devices.into_iter().map(PacketDevice::Real).collect(),
            ..self
        }
    }
}

/// Returns the link that this user's endpoints on the interface share. A ring serves one
/// endpoint, so the rings of one `address` count as queues of one interface.
fn get_shared_link(
    device: &DeviceInfo,
    address: IpAddr,
    bits_per_second: Option<u64>,
) -> Arc<Link> {
    /// Network namespace, interface name and rate.
    type Key = (PathBuf, String, Option<u64>);
    static LINKS: Mutex<Vec<(Key, Weak<Link>)>> = Mutex::new(Vec::new());

    let Ok(namespace) = std::fs::read_link("/proc/thread-self/ns/net") else {
        return Arc::new(Link::new(bits_per_second));
    };
    let interface = match device.kind {
        DeviceKind::Ring => address.to_string(),
        _ => device.interface.clone(),
    };
    let key = (namespace, interface, bits_per_second);
    let mut links = LINKS.lock();
    links.retain(|(_, link)| link.strong_count() > 0);
    links
        .iter()
        .filter(|(other, _)| *other == key)
        .find_map(|(_, link)| link.upgrade())
        .unwrap_or_else(|| {
            let new_link = Arc::new(if address.is_loopback() {
                Link::new(bits_per_second)
            } else {
                tframe_io::open_shared_link(&key.1, bits_per_second)
            });
            links.push((key, Arc::downgrade(&new_link)));
            new_link
        })
}

pub(crate) fn create_pollers(
    attachment: Attachment,
    config: &Config,
) -> Result<Vec<Poller>, BindError> {
    let pollers =
        create_embedded_pollers(attachment, config, None, load_credentials(config)?)?.into_iter();
    Ok(pollers.map(PollerKind::Embedded).map(Poller).collect())
}

pub(crate) fn create_embedded_pollers(
    attachment: Attachment,
    config: &Config,
    history: Option<ProcessHistory>,
    credentials: Option<Reloader>,
) -> Result<Vec<EmbeddedPoller>, BindError> {
    let address = attachment.address;
    let metrics_listener = config
        .metrics_address
        .map(MetricsServer::bind_listener)
        .transpose()?;
    if config.drop_capabilities {
        tframe_io::drop_capabilities()?;
    }
    // In the daemon, the thread would keep the first client's network namespace alive.
    let pool_thread = history.is_none().then(PoolThread::start);
    if matches!(pool_thread, Some(Ok(_))) && config.device == DeviceChoice::Dpdk {
        // The port's own buffers take more, and stay mapped too.
        map_full_reserve(config.limits.max_message_bytes);
    }
    let watcher = start_watcher(credentials)?;
    let history = history.map_or_else(ProcessHistory::new, Ok)?;
    let incarnation = tframe_proto::derive_incarnation(history.key, history.attach_count);
    let info = EndpointInfo {
        name: config.name.clone().unwrap_or_else(|| {
            tframe_proto::format_default_name(
                config.advertised_address.unwrap_or(address),
                incarnation,
            )
        }),
        incarnation,
        address,
        device: attachment.device_name,
        device_description: attachment.device_description,
        metrics_address: metrics_listener.as_ref().map(|(_, address)| *address),
    };
    let engine_config = tframe_proto::Config {
        fencing_token: config.fencing_token,
        lease_ns: config.lease_ms * 1_000_000,
        predecessor_lease_ns: config.predecessor_lease_ms * 1_000_000,
        silence_timeout_ns: config.silence_timeout_s * 1_000_000_000,
        // It is random per endpoint, and those of its successive engines are as far apart as possible.
        first_generation: (history.key as u32).wrapping_add(history.attach_count.reverse_bits()),
        process_start_time: Some(history.start_time),
        boot_id: tframe_io::read_boot_id(),
        entropy: draw_random()?,
        advertised_address: config.advertised_address,
        dial_ports: attachment.dial_ports,
        has_separate_link: attachment.has_separate_link,
        has_ephemeral_port: attachment.has_ephemeral_port,
        accepts_separate_link: attachment.is_ring,
        has_raw_sockets: !attachment.is_ring
            && attachment
                .ports
                .as_ref()
                .is_some_and(|ports| ports.get_raw_sockets().is_some()),
        mtu: attachment.mtu,
        max_burst_bytes: attachment.max_burst_bytes,
        link: Link::clone(&attachment.link),
        read_clock,
        buffer_pool: BUFFER_POOL.clone(),
        engine_count: config.engines,
        min_engine_count: attachment.min_engine_count,
        short_dscp: config.short_dscp,
        ecn: config.ecn,
        tags: config.tags,
        allowed_subnets: config.allowed_subnets.clone(),
        authenticator: (watcher.as_ref())
            .map(|watcher| watcher.get_reloader().get_authenticator().clone() as _),
        limits: config.limits.clone(),
        has_cheap_packets: attachment.has_cheap_packets,
        tuning: tframe_proto::Tuning {
            burst_ns: config.tuning.burst_ns.max(attachment.min_burst_ns),
            ..config.tuning
        },
        ..tframe_proto::Config::new(
            info.name.clone(),
            address,
            incarnation,
            u64::from_ne_bytes(draw_random()?),
        )
    };
    let signals = (0..config.engines)
        .map(|_| Signal::new().map(Arc::new))
        .collect::<io::Result<Vec<_>>>()
        .map_err(BindError::System)?;
    let transfer_queues: Arc<[TransferQueue]> =
        signals.iter().cloned().map(TransferQueue::new).collect();
    let monitor = Monitor::new(info, signals.clone(), None, watcher.as_ref());
    let metrics_server =
        metrics_listener.map(|(listener, _)| MetricsServer::start(listener, monitor.clone()));
    let resources = Arc::new(Resources {
        config: config.clone(),
        monitor,
        _metrics_server: metrics_server.transpose().map_err(BindError::System)?,
        watcher,
        _link: attachment.link,
        _pool_thread: pool_thread.transpose().map_err(BindError::System)?,
    });
    let engines = Engine::create_group(engine_config, read_clock());
    let create_poller = |(index, (engine, device))| {
        let streams = attachment
            .ports
            .clone()
            .map(|ports| Streams::new(ports, transfer_queues.clone(), index));
        let backend = Backend::new(device, streams.transpose()?)?;
        Ok(EmbeddedPoller::new(
            engine,
            backend,
            Arc::clone(&signals[index]),
            resources.clone(),
            index,
        ))
    };
    let pollers = engines
        .into_iter()
        .zip(attachment.devices)
        .enumerate()
        .map(create_poller);
    pollers
        .collect::<io::Result<_>>()
        .map_err(BindError::System)
}

pub(crate) fn draw_random<const N: usize>() -> Result<[u8; N], BindError> {
    let mut bytes = [0; N];
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())
        .map_err(|error| BindError::System(error.into()))?;
    Ok(bytes)
}
