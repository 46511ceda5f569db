//! What the two processes of a trial agree on: addresses, CPUs and transport settings.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Device, RateOptions, Subject};
use crate::transport::{TransportConfig, TransportKind};

pub(super) const HOST_INTERFACE: &str = "host";
pub(super) const PEER_INTERFACE: &str = "peers";
const PORT: u16 = 7000;
pub(super) const HOST_ADDRESS: SocketAddr =
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1)), PORT);
/// The peers' end of the veth pair. Peers with kernel sockets have consecutive ports on it.
pub(super) const GATEWAY: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2));
/// Peers that share a device have consecutive addresses in this /16, which no kernel owns.
pub(super) const PEER_SUBNET: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 0);
pub(super) const PEER_PREFIX_LENGTH: u8 = 16;
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// More peer threads only spin, and give the host more rings to poll.
const PEER_THREADS_PER_CORE: usize = 3;
const MIN_PEER_THREADS: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Role {
    Host,
    Peers,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Trial {
    pub options: RateOptions,
    pub subject: Subject,
    /// The CPU of each application thread, followed by those of the endpoints' and the daemon's threads.
    pub host_cpus: Vec<usize>,
    /// The CPU of each peer thread.
    pub peer_cpus: Vec<usize>,
    /// The CPU of each thread of the emulated NIC.
    pub nic_cpus: Vec<usize>,
    /// There are more threads than CPUs, so idle threads must yield.
    pub shares_cpus: bool,
    /// The link to the peers, from the host or from its emulated NIC.
    pub ring: Option<PathBuf>,
    pub dpdk: Option<tframe::DpdkConfig>,
    pub tls: Option<tframe::TlsConfig>,
}

impl Trial {
    pub(super) fn new(options: &RateOptions, subject: Subject) -> Result<Self> {
        let cpus = tframe_io::list_allowed_cpus()?;
        let cores = options.cores as usize;
        let threads_per_caller = if options.interface.is_polled() || options.direct {
            1
        } else {
            2
        };
        let host_threads = match options.daemon_clients {
            Some(client_count) => client_count as usize * threads_per_caller + cores,
            None => cores * threads_per_caller,
        };
        let has_nic =
            options.device == Device::Dpdk && matches!(subject, Subject::Framed | Subject::Raw);
        let nic_threads = if has_nic { 2 * cores } else { 0 };
        let spare_cpus = cpus.len().saturating_sub(host_threads + nic_threads);
        let default_threads = spare_cpus.clamp(
            1,
            (PEER_THREADS_PER_CORE * cores).clamp(MIN_PEER_THREADS, 64),
        );
        let peer_threads = options
            .peer_threads
            .map_or(default_threads, |count| count as usize)
            .min(options.peers as usize);
        let mut assignment = cpus.iter().copied().cycle();
        Ok(Self {
            options: options.clone(),
            subject,
            host_cpus: assignment.by_ref().take(host_threads).collect(),
            nic_cpus: assignment.by_ref().take(nic_threads).collect(),
            peer_cpus: assignment.take(peer_threads).collect(),
            shares_cpus: peer_threads > spare_cpus,
            ring: None,
            dpdk: None,
            tls: None,
        })
    }

    pub(super) fn build_command(&self, role: Role) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["rate", "--trial", &serde_json::to_string(&(role, self))?]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        crate::namespace::kill_with_parent(&mut command);
        Ok(command)
    }

    /// Returns whether packets pass through a tframe device instead of kernel sockets.
    pub(super) fn uses_device(&self) -> bool {
        matches!(self.subject, Subject::Framed | Subject::Raw) && !self.options.fallback
    }

    pub(super) fn get_peer_address(&self, index: u32) -> SocketAddr {
        if self.uses_device() {
            (Ipv4Addr::from(PEER_SUBNET.to_bits() + index), PORT).into()
        } else {
            (GATEWAY, PORT + index as u16).into()
        }
    }

    /// Returns the choice for a device on the veth pair.
    pub(super) fn get_kernel_device(&self) -> tframe_io::DeviceChoice {
        match self.options.device {
            Device::Auto | Device::Ring | Device::Dpdk => tframe_io::DeviceChoice::Auto,
            Device::Packet => tframe_io::DeviceChoice::Packet,
            Device::Xdp => tframe_io::DeviceChoice::Xdp,
        }
    }

    pub(super) fn build_transport_config(
        &self,
        kind: TransportKind,
        address: SocketAddr,
    ) -> TransportConfig {
        let device = match self.options.device {
            _ if self.dpdk.is_some() => tframe::DeviceChoice::Dpdk,
            Device::Auto | Device::Ring | Device::Dpdk => tframe::DeviceChoice::Auto,
            Device::Packet => tframe::DeviceChoice::Packet,
            Device::Xdp => tframe::DeviceChoice::Xdp,
        };
        TransportConfig {
            timeout: CALL_TIMEOUT,
            framed: tframe::Config {
                device,
                dpdk: self.dpdk.clone().unwrap_or_default(),
                tcp_only: self.options.fallback,
                tls: self.tls.clone(),
                ..Default::default()
            },
            ..TransportConfig::new(kind, address)
        }
    }

    /// Called by a polling thread that found no work.
    pub(super) fn yield_if_shared(&self) {
        if self.shares_cpus {
            std::thread::yield_now();
        } else {
            // The host under test may be on the other thread of this core.
            std::hint::spin_loop();
        }
    }
}

pub(super) fn convert_to_ipv4(address: SocketAddr) -> SocketAddrV4 {
    match address {
        SocketAddr::V4(address) => address,
        SocketAddr::V6(_) => unreachable!("trials use IPv4"),
    }
}

/// Runs `function` on each item in a thread pinned to the corresponding CPU, and `supervise` on
/// the calling thread meanwhile.
pub(super) fn run_pinned<I: Send, T: Send, S>(
    cpus: &[usize],
    items: impl IntoIterator<Item = I>,
    function: impl Fn(I) -> Result<T> + Sync,
    supervise: impl FnOnce() -> Result<S>,
) -> Result<(Vec<T>, S)> {
    std::thread::scope(|scope| {
        let function = &function;
        let spawn = |(&cpu, item)| {
            scope.spawn(move || {
                tframe_io::pin_thread(cpu)?;
                function(item)
            })
        };
        let threads: Vec<_> = cpus.iter().zip(items).map(spawn).collect();
        let supervision = supervise();
        let results = threads.into_iter().map(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        Ok((results.collect::<Result<_>>()?, supervision?))
    })
}
