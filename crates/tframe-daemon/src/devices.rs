//! The daemon's devices, one for each network namespace and local address that clients have bound.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tframe::{Config, DeviceChoice, Nanos};
use tframe_io::{Device, DeviceInfo, DeviceKind, PortSet};

use crate::client_device::PacketQueue;

/// Any user can bind all of 127.0.0.0/8, and a device in the daemon's namespace is never closed.
const MAX_LOOPBACK_DEVICES: usize = 16;

/// One worker's queues on a device.
pub(crate) struct DeviceQueue {
    /// Only that worker takes the lock. A [`ClientDevice`](crate::client_device::ClientDevice) takes the
    /// content for one batch.
    pub(crate) device: CachePadded<Mutex<Option<Box<dyn Device>>>>,
    pub(crate) descriptors: Vec<OwnedFd>,
}

pub(crate) struct SharedDevice {
    /// With port 0.
    address: SocketAddr,
    /// The network namespace's cookie, unless it is the daemon's.
    namespace: Option<u64>,
    pub(crate) info: DeviceInfo,
    /// By worker index.
    pub(crate) queues: Vec<DeviceQueue>,
    /// By local port.
    routes: RwLock<FxHashMap<u16, Arc<PacketQueue>>>,
    /// The keys of `routes`. A device that has taken the NIC gives all other ports to the kernel.
    ports: PortSet,
}

/// Returns the source and destination port of a TCP packet without IP options.
#[inline(always)]
pub(crate) fn read_ports(packet: &[u8]) -> Option<[u16; 2]> {
    let offset = if packet.first()? >> 4 == 6 { 40 } else { 20 };
    let word = u32::from_be_bytes(*packet.get(offset..)?.first_chunk()?);
    Some([(word >> 16) as u16, word as u16])
}

impl SharedDevice {
    fn open(address: SocketAddr, choice: DeviceChoice, config: &Config) -> io::Result<Self> {
        let ports = PortSet::from_iter([]);
        let (devices, info) = match choice {
            #[cfg(feature = "dpdk")]
            DeviceChoice::Dpdk => tframe_io::exception::Tap::attach_shared(address, ports.clone())
                .and_then(|tap| {
                    tframe_dpdk::open_tap_devices(
                        tap,
                        &config.dpdk.port,
                        &config.dpdk.eal_arguments,
                        config.engines,
                    )
                }),
            DeviceChoice::Xdp => unreachable!("check_config rejects the device"),
            _ => tframe_io::open_shared_devices(address, config.engines),
        }
        .map_err(io::Error::other)?;
        Self::new(address, devices, info, ports)
    }

    pub(crate) fn new(
        address: SocketAddr,
        devices: Vec<Box<dyn Device>>,
        info: DeviceInfo,
        ports: PortSet,
    ) -> io::Result<Self> {
        let create_queue = |device: Box<dyn Device>| {
            let descriptors = device
                .list_descriptors()
                .into_iter()
                .map(|descriptor| descriptor.try_clone_to_owned());
            Ok(DeviceQueue {
                descriptors: descriptors.collect::<io::Result<_>>()?,
                device: Mutex::new(Some(device)).into(),
            })
        };
        let queues = devices
            .into_iter()
            .map(create_queue)
            .collect::<io::Result<_>>()?;
        Ok(Self {
            address,
            namespace: None,
            info,
            queues,
            routes: RwLock::default(),
            ports,
        })
    }

    /// Fails if one of `ports` has a route, which `SO_REUSEPORT` makes possible.
    pub(crate) fn add_routes(&self, ports: &[u16], packets: &Arc<PacketQueue>) -> io::Result<()> {
        let mut routes = self.routes.write();
        if let Some(port) = ports.iter().find(|port| routes.contains_key(port)) {
            return Err(io::Error::other(format!(
                "port {port} belongs to another client"
            )));
        }
        for &port in ports {
            routes.insert(port, packets.clone());
            self.ports.insert(port);
        }
        Ok(())
    }

    pub(crate) fn remove_routes(&self, ports: &[u16]) {
        let mut routes = self.routes.write();
        for port in ports {
            routes.remove(port);
            self.ports.remove(*port);
        }
    }

    /// Copies a batch of one worker's received packets to their clients. Returns whether there were any.
    #[inline]
    pub(crate) fn distribute_packets(&self, now: Nanos, worker_index: usize) -> bool {
        let mut device = self.queues[worker_index].device.lock();
        let Some(device) = &mut *device else {
            return false;
        };
        device.receive_batches(&mut |batch| {
            let routes = self.routes.read();
            let mut batch = batch
                .filter_map(|packet| Some((read_ports(packet.bytes)?[1], packet)))
                .peekable();
            while let Some(&(port, _)) = batch.peek() {
                let run = std::iter::from_fn(|| Some(batch.next_if(|next| next.0 == port)?.1));
                match routes.get(&port) {
                    Some(queue) => queue.push_packets(now, worker_index, run),
                    None => run.for_each(drop),
                }
            }
        }) > 0
    }
}

#[derive(Default)]
pub(crate) struct DeviceTable(Vec<Arc<SharedDevice>>);

impl DeviceTable {
    /// Returns the device of the IP address of `address`. A new one is passed to `announce_device`.
    pub(crate) fn open_device(
        &mut self,
        mut address: SocketAddr,
        namespace: Option<u64>,
        config: &Config,
        announce_device: impl FnOnce(&Arc<SharedDevice>),
    ) -> io::Result<Arc<SharedDevice>> {
        address.set_port(0);
        if let Some(device) = self
            .0
            .iter()
            .find(|device| (device.address, device.namespace) == (address, namespace))
        {
            return Ok(device.clone());
        }
        let loopback_count = self
            .0
            .iter()
            .filter(|device| device.address.ip().is_loopback() && device.namespace == namespace)
            .count();
        let is_usual = address.is_ipv6() || address.ip() == std::net::Ipv4Addr::LOCALHOST;
        if address.ip().is_loopback() && !is_usual && loopback_count >= MAX_LOOPBACK_DEVICES {
            return Err(io::Error::other(format!(
                "the daemon serves {MAX_LOOPBACK_DEVICES} loopback addresses already; bind 127.0.0.1, or set tcp_only"
            )));
        }
        // The port serves one address. The kernel gets the packets of others through the TAP interface.
        let has_port = self
            .0
            .iter()
            .any(|device| device.info.kind == DeviceKind::Dpdk);
        let choice = match has_port || address.ip().is_loopback() || namespace.is_some() {
            true => DeviceChoice::Packet,
            false => config.device,
        };
        let device = Arc::new(SharedDevice {
            namespace,
            ..SharedDevice::open(address, choice, config)?
        });
        announce_device(&device);
        self.0.push(device.clone());
        Ok(device)
    }

    /// Removes the devices that have no client and would keep another namespace alive.
    pub(crate) fn remove_unused_devices(&mut self) -> Vec<Arc<SharedDevice>> {
        self.0
            .extract_if(.., |device| {
                device.namespace.is_some() && device.routes.read().is_empty()
            })
            .collect()
    }

    pub(crate) fn list_descriptions(&self) -> Vec<String> {
        let format_device = |device: &Arc<SharedDevice>| {
            format!(
                "{} at {}: {}",
                device.info.kind,
                device.address.ip(),
                device.info.description
            )
        };
        self.0.iter().map(format_device).collect()
    }
}
