//! The interface between an engine and the network.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;

use ipnet::IpNet;
use tframe_proto::{Packet, ReceivedPacket};

use crate::Ports;
use crate::error::{self, Error};
use crate::packet::{self, PacketDevice};
use crate::ring::{self, RingDevice, RingQueue};

const MAX_ENGINES: usize = 64;

/// Received packets. Each stays valid until the handler of the batch returns.
pub type PacketBatch<'batch, 'packet> = &'batch mut dyn Iterator<Item = ReceivedPacket<'packet>>;

/// Which device to open.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum DeviceChoice {
    /// The fastest device that works and leaves the machine's other traffic unaffected.
    #[default]
    Auto,
    /// `AF_PACKET`.
    Packet,
    /// `AF_XDP` for slot-0 segments and `AF_PACKET` for the rest.
    Xdp,
    /// One side of a [`ring::RingLink`].
    Ring {
        /// The result of [`ring::RingLink::get_path`].
        path: PathBuf,
        /// The side to attach to, which must have one queue per engine.
        side: ring::Side,
    },
}

/// Which device was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceKind {
    /// `AF_PACKET`.
    Packet,
    /// `AF_XDP` beside `AF_PACKET`.
    Xdp,
    /// Shared memory.
    Ring,
}

impl fmt::Display for DeviceKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Packet => "packet",
            Self::Xdp => "xdp",
            Self::Ring => "ring",
        })
    }
}

/// The properties of an endpoint's devices.
#[derive(Clone, Debug)]
pub struct DeviceInfo {
    /// The kind of device.
    pub kind: DeviceKind,
    /// Name of the interface that has the bound address.
    pub interface: String,
    /// The value for [`tframe_proto::Config::mtu`].
    pub mtu: usize,
    /// The value for [`tframe_proto::Config::max_burst_bytes`].
    pub max_burst_bytes: usize,
    /// The rate of the link if it is physical.
    pub link_bits_per_second: Option<u64>,
    /// One line that lists the accelerations in use and says why others are not.
    pub description: String,
}

/// Packet counts of a device. A burst counts once.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceCounters {
    /// Packets passed to [`Device::send_packet`].
    pub sent_packets: u64,
    /// Packets returned by [`Device::receive`].
    pub received_packets: u64,
    /// Packets that had no route or that the interface refused.
    pub send_drops: u64,
    /// Packets that arrived while the receive ring was full.
    pub receive_drops: u64,
}

/// Opens one device per engine for the address and ports that `ports` holds.
///
/// After [`Error::MissingCapability`] the endpoint can still use kernel TCP.
pub fn open_devices(
    ports: &Ports,
    choice: &DeviceChoice,
    engine_count: usize,
) -> Result<(Vec<Device>, DeviceInfo), Error> {
    if !ports.is_filtered && !matches!(choice, DeviceChoice::Ring { .. }) {
        return Err(Error::MissingCapability);
    }
    let address = ports.get_address();
    open_group(
        address,
        address.ip().into(),
        ports.list_ports(),
        choice,
        engine_count,
    )
}

/// Opens `count` devices for a load generator that plays all hosts of `subnet`, which is routed to
/// `interface_address` and is not local. They receive all TCP to the subnet, divided as by
/// [`ring::select_queue`], and send from any address.
pub fn open_subnet_devices(
    interface_address: IpAddr,
    subnet: IpNet,
    choice: &DeviceChoice,
    count: usize,
) -> Result<(Vec<Device>, DeviceInfo), Error> {
    open_group(
        (interface_address, 0).into(),
        subnet,
        Vec::new(),
        choice,
        count,
    )
}

fn open_group(
    address: SocketAddr,
    subnet: IpNet,
    ports: Vec<u16>,
    choice: &DeviceChoice,
    engine_count: usize,
) -> Result<(Vec<Device>, DeviceInfo), Error> {
    error::check_count("engine_count", engine_count, MAX_ENGINES)?;
    if let DeviceChoice::Ring { path, side } = choice {
        let (queues, info) = RingDevice::open_queues(path, *side, engine_count)?;
        return Ok((queues.into_iter().map(Device::from).collect(), info));
    }
    let (devices, info) = packet::open_group(address, subnet, ports, choice, engine_count)?;
    let devices = devices
        .into_iter()
        .map(|device| Device::new(Backend::Packet(Box::new(device))));
    Ok((devices.collect(), info))
}

enum Backend {
    Packet(Box<PacketDevice>),
    Ring(RingDevice),
}

/// One engine's receive and transmit queues. No method blocks.
pub struct Device {
    backend: Backend,
    counters: DeviceCounters,
}

impl Device {
    fn new(backend: Backend) -> Self {
        Self {
            backend,
            counters: DeviceCounters::default(),
        }
    }

    /// Calls `handler(ip_packet, checksum_verified)` for a bounded batch of packets and returns
    /// their number. A packet may be a coalesced burst. An idle device makes no system call.
    #[inline]
    pub fn receive(&mut self, mut handler: impl FnMut(&[u8], bool)) -> usize {
        self.receive_batches(|batch| {
            batch.for_each(|(packet, checksum_verified)| handler(packet, checksum_verified))
        })
    }

    /// Like [`receive`](Self::receive), for a `handler` that looks ahead. It must take at least
    /// one packet of each batch. Those that it does not take are offered again.
    #[inline]
    pub fn receive_batches(&mut self, mut handler: impl FnMut(PacketBatch<'_, '_>)) -> usize {
        let packet_count = match &mut self.backend {
            Backend::Packet(device) => device.receive(&mut handler),
            Backend::Ring(device) => device.receive(&mut handler),
        };
        self.counters.received_packets += packet_count as u64;
        packet_count
    }

    /// Returns whether [`send_packet`](Self::send_packet) can queue another packet.
    #[inline]
    pub fn has_capacity(&mut self) -> bool {
        match &mut self.backend {
            Backend::Packet(device) => device.has_capacity(),
            Backend::Ring(device) => device.has_capacity(),
        }
    }

    /// Queues a packet until the next [`flush`](Self::flush) at the latest. A packet that cannot
    /// be sent is dropped and counted.
    #[inline]
    pub fn send_packet(&mut self, packet: Packet<'_>) {
        self.counters.sent_packets += 1;
        match &mut self.backend {
            Backend::Packet(device) => device.send_packet(packet),
            Backend::Ring(device) => {
                self.counters.send_drops += u64::from(!device.send_packet(&packet))
            }
        }
    }

    /// Sends the queued packets. It costs nothing when there are none.
    #[inline]
    pub fn flush(&mut self) {
        match &mut self.backend {
            Backend::Packet(device) => device.flush(),
            Backend::Ring(device) => device.queue.flush(),
        }
    }

    /// Must precede each sleep on the [descriptors](Self::list_descriptors). Returns `false` if
    /// the device has work and the caller must not sleep.
    pub fn prepare_sleep(&mut self) -> bool {
        match &mut self.backend {
            Backend::Packet(device) => device.prepare_sleep(),
            Backend::Ring(device) => device.prepare_sleep(),
        }
    }

    /// Returns the descriptors that become readable when a packet arrives. They never change.
    ///
    /// Prefer `ppoll` to `epoll`: a permanent registration costs a callback per received packet.
    pub fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        match &self.backend {
            Backend::Packet(device) => device.list_descriptors(),
            Backend::Ring(device) => vec![device.queue.as_fd()],
        }
    }

    /// Carries out [`tframe_proto::Action::Steer`] if the device can steer flows.
    pub fn steer_flow(&mut self, remote: SocketAddr, local_port: u16, engine: Option<usize>) {
        match &mut self.backend {
            Backend::Packet(device) => device.steer_flow(remote, local_port, engine),
            Backend::Ring(device) => device.queue.steer_flow(remote, local_port, engine),
        }
    }

    /// Returns the counts since the device was opened. This makes a system call.
    pub fn get_counters(&mut self) -> DeviceCounters {
        if let Backend::Packet(device) = &mut self.backend {
            (self.counters.send_drops, self.counters.receive_drops) = device.count_drops();
        }
        self.counters
    }
}

/// A device without [`Ports`], for a load generator that runs many endpoints on one queue.
impl From<RingQueue> for Device {
    fn from(queue: RingQueue) -> Self {
        Self::new(Backend::Ring(RingDevice::new(queue)))
    }
}
