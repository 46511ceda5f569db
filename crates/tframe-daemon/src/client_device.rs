//! The device of one client's engine: its own ports on a shared device.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;
use std::time::Duration;

use parking_lot::Mutex;
use tframe::attached::Signal;
use tframe_io::{Device, DeviceCounters, LentPacket, PacketBatch, PacketHead};
use tframe_proto::{Nanos, Packet};

use crate::devices::{PORT_DISPUTE_TIMEOUT, SharedDevice, read_ports};

/// Packets beyond this are dropped, as from the receive ring of a stopped process.
const MAX_QUEUE_BYTES: usize = 4 << 20;
const RECEIVE_BATCH: usize = 64;

#[derive(Default)]
struct PacketBuffer {
    bytes: Vec<u8>,
    /// Each packet's range of `bytes`, whether its checksum is verified, and its arrival time.
    packets: Vec<(Range<usize>, bool, Nanos)>,
    drop_count: u64,
}

/// The packets that any worker has received for one client.
pub(crate) struct PacketQueue {
    buffer: Mutex<PacketBuffer>,
    /// Written under the lock.
    has_packets: AtomicBool,
    /// Whether the client has left its worker, whose device it must then not use.
    is_closed: AtomicBool,
    /// Whether another client has asked for one of this client's ports.
    is_port_disputed: AtomicBool,
    worker_index: usize,
    worker_signal: Arc<Signal>,
}

impl PacketQueue {
    pub(crate) fn new(worker_index: usize, worker_signal: Arc<Signal>) -> Self {
        Self {
            buffer: Mutex::default(),
            has_packets: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            is_port_disputed: AtomicBool::new(false),
            worker_index,
            worker_signal,
        }
    }

    pub(crate) fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// Asks the worker to check that the client still holds its ports.
    pub(crate) fn dispute_ports(&self) {
        self.is_port_disputed.store(true, Ordering::Relaxed);
        self.worker_signal.wake_by_ref();
    }

    /// Returns whether [`dispute_ports`](Self::dispute_ports) has been called since the last call.
    #[inline]
    pub(crate) fn take_port_dispute(&self) -> bool {
        self.is_port_disputed.load(Ordering::Relaxed)
            && self.is_port_disputed.swap(false, Ordering::Relaxed)
    }

    #[inline]
    pub(crate) fn has_packets(&self) -> bool {
        self.has_packets.load(Ordering::Relaxed)
    }

    #[inline]
    pub(crate) fn push_packets<'a>(
        &self,
        now: Nanos,
        worker_index: usize,
        packets: impl Iterator<Item = LentPacket<'a>>,
    ) {
        let mut buffer = self.buffer.lock();
        for packet in packets {
            let range = buffer.bytes.len()..buffer.bytes.len() + packet.bytes.len();
            if range.end > MAX_QUEUE_BYTES {
                buffer.drop_count += 1;
                continue;
            }
            buffer.bytes.extend_from_slice(packet.bytes);
            buffer.packets.push((
                range,
                packet.is_checksum_verified,
                packet.arrived_at.unwrap_or(now),
            ));
        }
        let had_packets = self.has_packets();
        self.has_packets.store(true, Ordering::Relaxed);
        drop(buffer);
        if !had_packets && worker_index != self.worker_index {
            self.worker_signal.wake_by_ref();
        }
    }
}

pub(crate) struct ClientDevice {
    shared: Arc<SharedDevice>,
    ports: Vec<u16>,
    queue: Arc<PacketQueue>,
    received: PacketBuffer,
    /// How many packets of `received` the engine has taken.
    lent_count: usize,
    /// The worker's device, from the first packet of a batch until its flush.
    borrowed: Option<Box<dyn Device>>,
    counters: DeviceCounters,
}

impl ClientDevice {
    pub(crate) fn open(
        shared: Arc<SharedDevice>,
        ports: Vec<u16>,
        queue: Arc<PacketQueue>,
    ) -> io::Result<Self> {
        shared.add_routes(&ports, &queue, PORT_DISPUTE_TIMEOUT)?;
        Ok(Self {
            shared,
            ports,
            queue,
            received: PacketBuffer::default(),
            lent_count: 0,
            borrowed: None,
            counters: DeviceCounters::default(),
        })
    }

    #[inline(always)]
    fn borrow_device(&mut self) -> Option<&mut dyn Device> {
        if self.borrowed.is_none() && !self.queue.is_closed() {
            self.borrowed = self.shared.queues[self.queue.worker_index]
                .device
                .lock()
                .take();
        }
        self.borrowed.as_mut().map(|device| &mut **device as _)
    }

    /// Returns the device if the packet with `headers` is from one of the client's ports.
    #[inline(always)]
    fn check_source(&mut self, headers: &[u8]) -> Option<&mut dyn Device> {
        let is_own = read_ports(headers).is_some_and(|[source, _]| self.ports.contains(&source));
        self.counters.sent_packets += 1;
        self.counters.send_drops += u64::from(!is_own);
        is_own.then(|| self.borrow_device())?
    }
}

impl Device for ClientDevice {
    fn receive_batches(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        if self.lent_count == self.received.packets.len() {
            if !self.queue.has_packets() {
                return 0;
            }
            self.received.bytes.clear();
            self.received.packets.clear();
            self.lent_count = 0;
            let mut buffer = self.queue.buffer.lock();
            self.counters.receive_drops += std::mem::take(&mut buffer.drop_count);
            std::mem::swap(&mut *buffer, &mut self.received);
            self.queue.has_packets.store(false, Ordering::Relaxed);
        }
        let mut packet_count = 0;
        let packets = self.received.packets[self.lent_count..]
            .iter()
            .take(RECEIVE_BATCH);
        handler(
            &mut packets.map(|(range, is_checksum_verified, arrived_at)| {
                packet_count += 1;
                LentPacket {
                    bytes: &self.received.bytes[range.clone()],
                    is_checksum_verified: *is_checksum_verified,
                    arrived_at: Some(*arrived_at),
                }
            }),
        );
        self.lent_count += packet_count;
        self.counters.received_packets += packet_count as u64;
        packet_count
    }

    fn has_capacity(&mut self) -> bool {
        self.borrow_device().is_none_or(Device::has_capacity)
    }

    fn send_in_place(&mut self, head: PacketHead<'_>, write_payload: &mut dyn FnMut(&mut [u8])) {
        if let Some(device) = self.check_source(head.headers) {
            device.send_in_place(head, write_payload);
        }
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        if let Some(device) = self.check_source(packet.headers) {
            device.send_packet(packet);
        }
    }

    fn flush(&mut self) {
        if let Some(mut device) = self.borrowed.take() {
            device.flush();
            *self.shared.queues[self.queue.worker_index].device.lock() = Some(device);
        }
    }

    fn prepare_sleep(&mut self) -> bool {
        self.lent_count == self.received.packets.len() && !self.queue.has_packets()
    }

    /// The worker sleeps on those of the shared device.
    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        Vec::new()
    }

    fn refresh_routes(&mut self) {
        if let Some(device) = self.borrow_device() {
            device.refresh_routes();
            self.flush();
        }
    }

    fn confirm_neighbours(&mut self, is_acknowledged: tframe_io::AcknowledgmentCheck<'_>) {
        if let Some(device) = self.borrow_device() {
            device.confirm_neighbours(is_acknowledged);
        }
    }

    fn steer_flow(&mut self, remote: SocketAddr, local_port: u16, engine: Option<usize>) {
        let worker_index = engine.and(Some(self.queue.worker_index));
        if self.ports.contains(&local_port)
            && let Some(device) = self.borrow_device()
        {
            device.steer_flow(remote, local_port, worker_index);
            self.flush();
        }
    }

    fn update_ports(&mut self, added: u16, removed: &[u16]) -> io::Result<()> {
        (self.shared).add_routes(&[added], &self.queue, Duration::ZERO)?;
        self.shared.remove_routes(removed, &self.queue);
        self.ports.retain(|port| !removed.contains(port));
        self.ports.push(added);
        Ok(())
    }

    fn get_counters(&mut self) -> DeviceCounters {
        self.counters
    }
}

impl Drop for ClientDevice {
    fn drop(&mut self) {
        self.flush();
        self.shared.remove_routes(&self.ports, &self.queue);
    }
}
