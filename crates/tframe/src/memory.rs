//! An in-process network for applications' tests.

mod streams;

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tframe_io::{Device, DeviceCounters, LentPacket, PacketBatch, PacketHead};
use tframe_proto::{Link, StreamId};

use self::streams::MemoryStream;
use crate::bind::{Attachment, check_arguments, create_pollers};
use crate::poller::backend::PacketDevice;
use crate::{BindError, Config, ConfigError, Endpoint, Poller};

const MTU: usize = 9000;
const QUEUE_BYTES: usize = 16 << 20;
const EPHEMERAL_PORTS: std::ops::RangeInclusive<u16> = 49152..=65535;

/// Packets stored back to back.
#[derive(Default)]
struct PacketList {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

#[derive(Default)]
struct Queue {
    packets: PacketList,
    /// New connections, and with an identifier those that another engine has transferred.
    streams: Vec<(Option<StreamId>, MemoryStream)>,
    waker: Option<Waker>,
}

impl Queue {
    fn wake_engine(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }

    fn push_stream(&mut self, id: Option<StreamId>, stream: MemoryStream) {
        self.streams.push((id, stream));
        self.wake_engine();
    }
}

type SharedQueue = Arc<Mutex<Queue>>;

#[derive(Default)]
struct Routes {
    queues: FxHashMap<SocketAddr, SharedQueue>,
    disconnected: FxHashSet<IpAddr>,
}

impl Routes {
    fn are_connected(&self, first: IpAddr, second: IpAddr) -> bool {
        !self.disconnected.contains(&first) && !self.disconnected.contains(&second)
    }

    /// Routes `address` to `queue`, after replacing port 0 with a free port.
    fn reserve(
        &mut self,
        address: SocketAddr,
        queue: &SharedQueue,
    ) -> Result<SocketAddr, BindError> {
        let ports = if address.port() == 0 {
            EPHEMERAL_PORTS
        } else {
            address.port()..=address.port()
        };
        let mut candidates = ports.map(|port| SocketAddr::new(address.ip(), port));
        let free = candidates
            .find(|candidate| !self.queues.contains_key(candidate))
            .ok_or(BindError::AddressInUse(address))?;
        self.queues.insert(free, queue.clone());
        Ok(free)
    }
}

/// A network inside the process. It runs the real protocol with no sockets and no privileges, and
/// any unicast address can be bound. It does not support `tcp_only`.
///
/// ```
/// use std::time::Duration;
/// use tframe::{Config, MemoryNetwork};
///
/// let network = MemoryNetwork::new();
/// let client = network.bind_endpoint("192.0.2.1:0", &Config::default())?;
/// let server = network.bind_endpoint("192.0.2.2:7000", &Config::default())?;
/// let address = server.get_info().address;
///
/// network.set_connected(address.ip(), false);
/// let receipt = client.with_timeout(Duration::from_millis(400)).send(address, b"lost")?;
/// assert!(receipt.wait().is_err());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Default)]
pub struct MemoryNetwork {
    routes: Arc<RwLock<Routes>>,
}

impl MemoryNetwork {
    /// Returns a network without endpoints.
    pub fn new() -> Self {
        Self::default()
    }

    /// The counterpart of [`Poller::bind`].
    pub fn bind(
        &self,
        address: impl ToSocketAddrs,
        config: &Config,
    ) -> Result<Vec<Poller>, BindError> {
        let address = check_arguments(address, config)?;
        if config.tcp_only {
            let message = "a MemoryNetwork has no kernel TCP; set tcp_only = false";
            return Err(ConfigError::Value(message.into()).into());
        }
        // Engine 0 receives all packets, and forwards those of the other engines.
        let queues: Vec<_> = (0..config.engines)
            .map(|_| SharedQueue::default())
            .collect();
        let queue = &queues[0];
        let address = self.routes.write().reserve(address, queue)?;
        let create_device = |queue: &SharedQueue| MemoryDevice {
            network: self.clone(),
            source: address.ip(),
            port: address.port(),
            queue: queue.clone(),
            engine_queues: queues.clone(),
            received: PacketList::default(),
            counters: DeviceCounters::default(),
            streams: FxHashMap::default(),
            added_addresses: Vec::new(),
        };
        let devices: Vec<_> = queues.iter().map(create_device).collect();
        let dial_address = self
            .routes
            .write()
            .reserve(SocketAddr::new(address.ip(), 0), queue)?;
        let attachment = Attachment {
            address,
            dial_ports: vec![dial_address.port()],
            has_separate_link: true,
            is_ring: false,
            has_ephemeral_port: false,
            mtu: MTU,
            min_burst_ns: 0,
            has_cheap_packets: false,
            max_burst_bytes: MTU,
            link: Arc::new(Link::new(config.get_link_rate())),
            min_engine_count: config.engines,
            device_name: "memory".into(),
            device_description: "in-process network".into(),
            devices: devices.into_iter().map(PacketDevice::Memory).collect(),
            ports: None,
        };
        let pollers = create_pollers(attachment, config)?;
        for (queue, poller) in queues.iter().zip(&pollers) {
            queue.lock().waker = Some(poller.get_waker());
        }
        Ok(pollers)
    }

    /// The counterpart of [`Endpoint::bind`].
    pub fn bind_endpoint(
        &self,
        address: impl ToSocketAddrs,
        config: &Config,
    ) -> Result<Endpoint, BindError> {
        Endpoint::start(self.bind(address, config)?)
    }

    /// Drops all packets from and to `host`, or stops doing so.
    pub fn set_connected(&self, host: IpAddr, is_connected: bool) {
        let disconnected = &mut self.routes.write().disconnected;
        if is_connected {
            disconnected.remove(&host);
        } else {
            disconnected.insert(host);
        }
    }
}

/// One engine's attachment to a [`MemoryNetwork`].
pub(crate) struct MemoryDevice {
    network: MemoryNetwork,
    source: IpAddr,
    port: u16,
    queue: SharedQueue,
    /// The queues of all engines of the endpoint.
    engine_queues: Vec<SharedQueue>,
    received: PacketList,
    counters: DeviceCounters,
    streams: FxHashMap<StreamId, MemoryStream>,
    added_addresses: Vec<SocketAddr>,
}

impl Device for MemoryDevice {
    fn receive_batches(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        std::mem::swap(&mut self.queue.lock().packets, &mut self.received);
        let packet_count = self.received.lengths.len();
        let mut remaining = &self.received.bytes[..];
        let mut packets = self.received.lengths.drain(..).map(|length| LentPacket {
            bytes: remaining
                .split_off(..length)
                .expect("the lengths add up to the bytes"),
            is_checksum_verified: true,
            arrived_at: None,
        });
        while packets.len() > 0 {
            handler(&mut packets);
        }
        drop(packets);
        self.received.bytes.clear();
        self.counters.received_packets += packet_count as u64;
        packet_count
    }

    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_in_place(&mut self, packet: PacketHead<'_>, write_payload: &mut dyn FnMut(&mut [u8])) {
        self.counters.sent_packets += 1;
        let port_offset = if packet.destination.is_ipv4() { 22 } else { 42 };
        let port =
            u16::from_be_bytes([packet.headers[port_offset], packet.headers[port_offset + 1]]);
        let routes = self.network.routes.read();
        if !routes.are_connected(self.source, packet.destination) {
            return;
        }
        let Some(queue) = routes
            .queues
            .get(&SocketAddr::new(packet.destination, port))
        else {
            return;
        };
        let Queue { packets, waker, .. } = &mut *queue.lock();
        if packets.bytes.len() < QUEUE_BYTES {
            packets.bytes.extend_from_slice(packet.headers);
            let start = packets.bytes.len();
            packets.bytes.resize(start + packet.payload_bytes, 0);
            write_payload(&mut packets.bytes[start..]);
            packets
                .lengths
                .push(packet.headers.len() + packet.payload_bytes);
            waker.iter().for_each(Waker::wake_by_ref);
        }
    }

    fn flush(&mut self) {}

    /// A sender calls the engine's waker.
    fn prepare_sleep(&mut self) -> bool {
        true
    }

    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        Vec::new()
    }

    fn steer_flow(&mut self, _remote: SocketAddr, _local_port: u16, _engine: Option<usize>) {}

    fn get_counters(&mut self) -> DeviceCounters {
        self.counters
    }
}

impl Drop for MemoryDevice {
    fn drop(&mut self) {
        self.network
            .routes
            .write()
            .queues
            .retain(|_, queue| !Arc::ptr_eq(queue, &self.queue));
        // A stream refers to its queue, and locks the peer's when it is dropped.
        let unaccepted = std::mem::take(&mut self.queue.lock().streams);
        drop(unaccepted);
    }
}
