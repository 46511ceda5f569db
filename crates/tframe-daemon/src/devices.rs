//! The daemon's devices, one for each network namespace and local address that clients have bound.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tframe::{Config, DeviceChoice, Nanos};
use tframe_io::{Device, DeviceInfo, PortSet, SequenceReader};

use crate::client_device::PacketQueue;
use crate::worker::{Task, WorkerHandle, broadcast_task};

/// Any user can bind all of 127.0.0.0/8, and the kernel runs the filter of each device for each packet.
const MAX_LOOPBACK_DEVICES: usize = 16;
/// How long an attach waits for the disconnection of a client that has released one of its ports.
pub(crate) const PORT_DISPUTE_TIMEOUT: Duration = Duration::from_secs(1);
const PORT_DISPUTE_INTERVAL: Duration = Duration::from_millis(20);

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
    pub(crate) info: DeviceInfo,
    /// By worker index.
    pub(crate) queues: Vec<DeviceQueue>,
    /// By local port.
    routes: RwLock<FxHashMap<u16, Arc<PacketQueue>>>,
    /// The keys of `routes`. A device that has taken the NIC gives all other ports to the kernel.
    ports: PortSet,
    pub(crate) sequence_reader: Option<Arc<SequenceReader>>,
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
            _ => tframe_io::open_shared_devices(address, &ports, config.engines),
        }
        .map_err(io::Error::other)?;
        Ok(Self {
            sequence_reader: Some(SequenceReader::open(address)?.into()),
            ..Self::new(address, devices, info, ports)?
        })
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
            info,
            queues,
            routes: RwLock::default(),
            ports,
            sequence_reader: None,
        })
    }

    /// Fails if another client holds one of `ports` for `timeout`, which `SO_REUSEPORT` makes possible.
    pub(crate) fn add_routes(
        &self,
        ports: &[u16],
        packets: &Arc<PacketQueue>,
        timeout: Duration,
    ) -> io::Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let mut routes = self.routes.write();
            let Some((port, holder)) = ports.iter().find_map(|port| {
                Some((port, routes.get(port).filter(|holder| !holder.is_closed())?))
            }) else {
                for &port in ports {
                    routes.insert(port, packets.clone());
                    self.ports.insert(port);
                }
                return Ok(());
            };
            if Instant::now() >= deadline {
                return Err(io::Error::other(format!(
                    "port {port} belongs to another client"
                )));
            }
            holder.dispute_ports();
            drop(routes);
            std::thread::sleep(PORT_DISPUTE_INTERVAL);
        }
    }

    /// Removes the routes of `ports` that still lead to `packets`.
    pub(crate) fn remove_routes(&self, ports: &[u16], packets: &Arc<PacketQueue>) {
        let mut routes = self.routes.write();
        for port in ports {
            if (routes.get(port)).is_some_and(|holder| Arc::ptr_eq(holder, packets)) {
                routes.remove(port);
                self.ports.remove(*port);
            }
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

/// Keeps a device open. The workers release the device after the last clone is dropped.
pub(crate) struct DeviceEntry {
    /// With port 0.
    address: SocketAddr,
    /// The network namespace's cookie, unless it is the daemon's.
    namespace: Option<u64>,
    choice: DeviceChoice,
    /// Held while the device is opened, which can wait seconds for the kernel's RTNL lock. Only the
    /// clients of this address wait for it.
    open_lock: Mutex<()>,
    device: OnceLock<Arc<SharedDevice>>,
    workers: Weak<[WorkerHandle]>,
}

impl DeviceEntry {
    /// Returns the device. The first call opens it in the calling thread's network namespace.
    pub(crate) fn open_device(&self, config: &Config) -> io::Result<Arc<SharedDevice>> {
        let _guard = self.open_lock.lock();
        if let Some(device) = self.device.get() {
            return Ok(device.clone());
        }
        let device = Arc::new(SharedDevice::open(self.address, self.choice, config)?);
        if let Some(workers) = self.workers.upgrade() {
            broadcast_task(&workers, || Task::AddDevice(device.clone()));
        }
        Ok(self.device.get_or_init(|| device).clone())
    }
}

impl Drop for DeviceEntry {
    fn drop(&mut self) {
        if let (Some(device), Some(workers)) = (self.device.get(), self.workers.upgrade()) {
            broadcast_task(&workers, || Task::RemoveDevice(device.clone()));
        }
    }
}

/// No method blocks.
#[derive(Default)]
pub(crate) struct DeviceTable {
    entries: Vec<Weak<DeviceEntry>>,
    /// The devices that stay open without a client.
    permanent_entries: Vec<Arc<DeviceEntry>>,
}

impl DeviceTable {
    /// Returns the entry of the IP address of `address`, and adds one if there is none.
    pub(crate) fn acquire_entry(
        &mut self,
        mut address: SocketAddr,
        namespace: Option<u64>,
        config: &Config,
        workers: &Arc<[WorkerHandle]>,
    ) -> io::Result<Arc<DeviceEntry>> {
        address.set_port(0);
        self.entries.retain(|entry| entry.strong_count() > 0);
        let entries = || self.entries.iter().filter_map(Weak::upgrade);
        if let Some(entry) =
            entries().find(|entry| (entry.address, entry.namespace) == (address, namespace))
        {
            return Ok(entry);
        }
        let loopback_count = entries()
            .filter(|entry| entry.address.ip().is_loopback() && entry.namespace == namespace)
            .count();
        let is_usual = address.is_ipv6() || address.ip() == std::net::Ipv4Addr::LOCALHOST;
        if address.ip().is_loopback() && !is_usual && loopback_count >= MAX_LOOPBACK_DEVICES {
            return Err(io::Error::other(format!(
                "the daemon serves {MAX_LOOPBACK_DEVICES} loopback addresses already; bind 127.0.0.1, or set tcp_only"
            )));
        }
        // The port serves one address. The kernel gets the packets of others through the TAP interface.
        let has_port = entries().any(|entry| entry.choice == DeviceChoice::Dpdk);
        let choice = match has_port || address.ip().is_loopback() || namespace.is_some() {
            true => DeviceChoice::Packet,
            false => config.device,
        };
        let entry = Arc::new(DeviceEntry {
            address,
            namespace,
            choice,
            open_lock: Mutex::default(),
            device: OnceLock::new(),
            workers: Arc::downgrade(workers),
        });
        self.entries.push(Arc::downgrade(&entry));
        Ok(entry)
    }

    /// Keeps the device of `entry` open for as long as the daemon runs.
    pub(crate) fn make_permanent(&mut self, entry: &Arc<DeviceEntry>) {
        if !(self.permanent_entries.iter()).any(|other| Arc::ptr_eq(other, entry)) {
            self.permanent_entries.push(entry.clone());
        }
    }

    pub(crate) fn list_descriptions(&self) -> Vec<String> {
        let format_entry = |entry: &Weak<DeviceEntry>| {
            let entry = entry.upgrade()?;
            let device = entry.device.get()?;
            Some(format!(
                "{} at {}: {}",
                device.info.kind,
                device.address.ip(),
                device.info.description
            ))
        };
        self.entries.iter().filter_map(format_entry).collect()
    }
}
