//! Packet queues in memory that processes share.
//!
//! A [`RingLink`] joins a host to the emulator or to another host. Bursts cross it unsegmented
//! with their segment size. A [`Device`] marks its packets as verified and leaves
//! the pseudo-header sum in their checksum field, as it would for a NIC with checksum offload.

mod channel;
mod link;

use std::hash::BuildHasher;
use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};

use rustc_hash::FxBuildHasher;
use tframe_proto::Packet;

use self::channel::{COPY_BUFFER_BYTES, Consumer, Entries, Producer};
use self::link::LinkMemory;
pub use self::link::RingLink;
use crate::error::{Context, Error};
use crate::headers::{self, get_low_bits};
use crate::{Device, DeviceCounters, DeviceInfo, DeviceKind, LentPacket, PacketBatch, PacketHead};

const MTU: usize = 1500;
const BATCH_PACKETS: usize = 64;
/// Sent bytes become visible at this count without a flush, so that the receiver works in parallel.
const PUBLISH_BYTES: u64 = 32 << 10;

/// One end of a [`RingLink`]. The two ends behave alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The host's end.
    Host,
    /// The end of the emulator or of the second host.
    Network,
}

impl Side {
    #[inline]
    fn get_opposite(self) -> Self {
        match self {
            Self::Host => Self::Network,
            Self::Network => Self::Host,
        }
    }
}

/// A copy of a received packet.
#[derive(Debug)]
pub struct RingPacket<'a> {
    /// The IP packet.
    pub bytes: &'a [u8],
    /// Payload bytes per segment if the packet is a burst.
    pub segment_size: Option<u16>,
    /// Whether the receiver may skip the TCP checksum.
    pub checksum_verified: bool,
}

/// One thread's queue on a [`RingLink`]. Its descriptor is for [`prepare_sleep`](Self::prepare_sleep).
pub struct RingQueue {
    memory: Arc<LinkMemory>,
    side: Side,
    index: usize,
    producers: Vec<Producer>,
    consumers: Vec<Consumer>,
    copy_buffer: Vec<u8>,
    next_consumer: usize,
    /// Bit set of the queues that have been sent to since the last flush.
    unflushed_queues: u64,
    is_sleep_announced: bool,
}

impl RingQueue {
    /// Opens the queues of one side of the link at `path`. A side can be open only once at a time.
    pub fn open_all(path: &Path, side: Side) -> Result<Vec<Self>, Error> {
        let memory =
            Arc::new(LinkMemory::open(path, side).context(format!("open the ring link {path:?}"))?);
        let opposite = side.get_opposite();
        let others = 0..memory.get_queue_count(opposite);
        let queues = (0..memory.get_queue_count(side)).map(|index| Self {
            memory: memory.clone(),
            side,
            index,
            producers: others
                .clone()
                .map(|other| Producer::new(memory.get_channel(side, index, other)))
                .collect(),
            consumers: others
                .clone()
                .map(|other| Consumer::new(memory.get_channel(opposite, other, index)))
                .collect(),
            copy_buffer: vec![0; COPY_BUFFER_BYTES],
            next_consumer: 0,
            unflushed_queues: 0,
            is_sleep_announced: false,
        });
        Ok(queues.collect())
    }

    /// Returns a queue that takes over all sending, for another thread. This one then only receives.
    pub fn split_sender(&mut self) -> Self {
        Self {
            memory: self.memory.clone(),
            producers: std::mem::take(&mut self.producers),
            consumers: Vec::new(),
            copy_buffer: Vec::new(),
            ..*self
        }
    }

    /// Returns a device without [`Ports`](crate::Ports), for a load generator that runs many
    /// endpoints on one queue.
    pub fn into_device(self) -> Box<dyn Device> {
        Box::new(RingDevice {
            queue: self,
            is_full: false,
            has_known_capacity: false,
            counters: DeviceCounters::default(),
        })
    }

    /// Copies one IP packet, the concatenation of `parts`, to `queue` of the other side. Returns
    /// `false` if that queue is full.
    ///
    /// # Panics
    /// If `queue` does not exist or the packet is longer than 65,575 bytes.
    #[inline]
    pub fn send(
        &mut self,
        queue: usize,
        parts: &[&[u8]],
        segment_size: Option<u16>,
        checksum_verified: bool,
    ) -> bool {
        let producer = &mut self.producers[queue];
        let is_sent = producer.push(parts, segment_size, checksum_verified);
        if producer.count_unpublished_bytes() >= PUBLISH_BYTES {
            producer.publish();
        }
        self.unflushed_queues |= 1 << queue;
        is_sent
    }

    /// Starts to load the queue's state. A thread that serves many queues calls this on each, and then
    /// [`prefetch_packets`](Self::prefetch_packets) on each, so that their cache misses overlap.
    #[inline]
    pub fn prefetch_positions(&self) {
        self.consumers.iter().for_each(Consumer::prefetch_position);
    }

    /// Starts to load the first waiting packets.
    #[inline]
    pub fn prefetch_packets(&mut self) {
        self.consumers
            .iter_mut()
            .for_each(Consumer::prefetch_entries);
    }

    /// Makes the sent packets visible without a memory fence. A [`flush`](Self::flush) must follow.
    #[inline]
    pub fn publish_packets(&mut self) {
        for producer in &mut self.producers {
            if producer.count_unpublished_bytes() > 0 {
                producer.publish();
            }
        }
    }

    /// Makes the sent packets visible and wakes their receivers.
    #[inline]
    pub fn flush(&mut self) {
        let unflushed_queues = std::mem::take(&mut self.unflushed_queues);
        if unflushed_queues == 0 {
            return;
        }
        let queues = (0..self.producers.len()).filter(|queue| unflushed_queues >> queue & 1 != 0);
        self.publish_packets();
        // With the fence in `prepare_sleep`, the receiver sees the packets or this sees its flag.
        fence(Ordering::SeqCst);
        let opposite = self.side.get_opposite();
        for queue in queues {
            let flag = self.memory.get_sleep_flag(opposite, queue);
            if flag.load(Ordering::Relaxed) != 0 && flag.swap(0, Ordering::Relaxed) != 0 {
                // This fails only if the pipe is full, which also wakes the receiver.
                let _ = self.memory.get_doorbell(opposite, queue).write(&[0]);
            }
        }
    }

    /// Passes at most `max_packets` packets to `handler` and returns their number.
    #[inline]
    pub fn receive(
        &mut self,
        max_packets: usize,
        mut handler: impl FnMut(RingPacket<'_>),
    ) -> usize {
        self.receive_batches(max_packets, |entries| entries.for_each(&mut handler))
    }

    #[inline]
    fn receive_batches(
        &mut self,
        max_packets: usize,
        mut handler: impl FnMut(&mut Entries<'_>),
    ) -> usize {
        if std::mem::take(&mut self.is_sleep_announced) {
            self.memory
                .get_sleep_flag(self.side, self.index)
                .store(0, Ordering::Relaxed);
        }
        let mut packet_count = 0;
        for _ in 0..self.consumers.len() {
            packet_count += self.consumers[self.next_consumer].pop(
                max_packets - packet_count,
                &mut self.copy_buffer,
                &mut handler,
            );
            self.next_consumer += 1;
            if self.next_consumer == self.consumers.len() {
                self.next_consumer = 0;
            }
            if packet_count == max_packets {
                break;
            }
        }
        packet_count
    }

    /// Makes the descriptor readable when the next packet arrives. Returns `false` if one is
    /// already waiting.
    pub fn prepare_sleep(&mut self) -> bool {
        self.flush();
        // This fails if the doorbell has not been rung.
        let _ = self
            .memory
            .get_doorbell(self.side, self.index)
            .read(&mut [0; 64]);
        self.memory
            .get_sleep_flag(self.side, self.index)
            .store(1, Ordering::Relaxed);
        self.is_sleep_announced = true;
        fence(Ordering::SeqCst);
        !self.consumers.iter().any(Consumer::has_packets)
    }

    /// Returns the queue to which the other side has steered the flow of an IP packet, if any.
    #[inline]
    pub fn get_steered_queue(&self, packet: &[u8]) -> Option<usize> {
        if !self.memory.has_steered(self.side.get_opposite()) {
            return None;
        }
        let (source, destination) = headers::parse_flow(packet)?;
        let hashes = [
            hash_connection(source, destination),
            hash_flow(source, destination.port()),
        ];
        hashes
            .into_iter()
            .find_map(|hash| self.memory.get_steering(self.side.get_opposite(), hash))
    }

    /// Makes the other side send the connection of a received IP packet to `queue` of this side.
    /// Connections whose hashes collide share a queue.
    pub fn steer_packet(&self, packet: &[u8], queue: usize) {
        if let Some((source, destination)) = headers::parse_flow(packet) {
            self.memory
                .set_steering(self.side, hash_connection(source, destination), Some(queue));
        }
    }

    /// Makes the other side send what `remote` sends to `local_port` to `queue` of this side.
    #[inline]
    pub fn steer_flow(&self, remote: SocketAddr, local_port: u16, queue: Option<usize>) {
        self.memory
            .set_steering(self.side, hash_flow(remote, local_port), queue);
    }
}

impl AsFd for RingQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.memory.get_doorbell(self.side, self.index).as_fd()
    }
}

#[inline]
fn hash_flow(remote: SocketAddr, local_port: u16) -> u64 {
    let ports = u64::from(remote.port()) << 16 | u64::from(local_port);
    FxBuildHasher.hash_one(u64::from(get_low_bits(remote.ip())) << 32 | ports)
}

#[inline]
fn hash_connection(source: SocketAddr, destination: SocketAddr) -> u64 {
    FxBuildHasher.hash_one((
        hash_flow(source, destination.port()),
        get_low_bits(destination.ip()),
    ))
}

/// Returns the queue to which a [`Device`] sends a flow that is not steered: the sum
/// of the last 32 bits of the addresses, modulo `queue_count`.
#[inline]
pub fn select_queue(source: IpAddr, destination: IpAddr, queue_count: usize) -> usize {
    (get_low_bits(source).wrapping_add(get_low_bits(destination)) % queue_count as u32) as usize
}

/// A queue in the role of an engine's device.
pub(crate) struct RingDevice {
    queue: RingQueue,
    counters: DeviceCounters,
    /// Whether the last capacity check failed. Nothing signals the return of capacity.
    is_full: bool,
    /// Whether a packet is known to fit in every queue.
    has_known_capacity: bool,
}

impl RingDevice {
    pub(crate) fn open_queues(
        path: &Path,
        side: Side,
        engine_count: usize,
    ) -> Result<(Vec<RingQueue>, DeviceInfo), Error> {
        let queues = RingQueue::open_all(path, side)?;
        if queues.len() != engine_count {
            return Err(Error::InvalidParameter(format!(
                "engine_count is {engine_count}, but side {side:?} of the ring link has {0} queues; use {0} engines",
                queues.len()
            )));
        }
        let info = DeviceInfo {
            kind: DeviceKind::Ring,
            interface: path.display().to_string(),
            mtu: MTU,
            max_burst_bytes: 65_535,
            link_bits_per_second: None,
            description: "shared-memory ring".into(),
        };
        Ok((queues, info))
    }

    #[inline(always)]
    fn send_parts(&mut self, headers: &[u8], payload: &[u8], segment_size: Option<u16>) {
        let queue = match self.queue.producers.len() {
            1 => Some(0),
            queue_count => self.queue.get_steered_queue(headers).or_else(|| {
                let (source, destination) = headers::parse_flow(headers)?;
                Some(select_queue(source.ip(), destination.ip(), queue_count))
            }),
        };
        let is_sent = queue.is_some_and(|queue| {
            let is_sent = self
                .queue
                .send(queue, &[headers, payload], segment_size, true);
            self.has_known_capacity &= self.queue.producers[queue].has_capacity();
            is_sent
        });
        self.counters.sent_packets += 1;
        self.counters.send_drops += u64::from(!is_sent);
    }
}

impl Device for RingDevice {
    fn receive_batches(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        let packet_count = self.queue.receive_batches(BATCH_PACKETS, |entries| {
            handler(&mut entries.map(|packet| LentPacket {
                bytes: packet.bytes,
                is_checksum_verified: packet.checksum_verified,
                arrived_at: None,
            }))
        });
        self.counters.received_packets += packet_count as u64;
        packet_count
    }

    fn has_capacity(&mut self) -> bool {
        if !self.has_known_capacity {
            self.has_known_capacity = self.queue.producers.iter_mut().all(Producer::has_capacity);
            self.is_full = !self.has_known_capacity;
        }
        self.has_known_capacity
    }

    fn send_in_place(&mut self, head: PacketHead<'_>, write_payload: &mut dyn FnMut(&mut [u8])) {
        let mut buffer = std::mem::take(&mut self.queue.copy_buffer);
        let payload = &mut buffer[..head.payload_bytes];
        write_payload(payload);
        self.send_parts(head.headers, payload, head.segment_size);
        self.queue.copy_buffer = buffer;
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        self.send_parts(
            packet.headers,
            packet.payload.as_slice(),
            packet.segment_size,
        );
    }

    fn flush(&mut self) {
        self.queue.flush();
    }

    fn prepare_sleep(&mut self) -> bool {
        !std::mem::take(&mut self.is_full) && self.queue.prepare_sleep()
    }

    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.queue.as_fd()]
    }

    fn steer_flow(&mut self, remote: SocketAddr, local_port: u16, engine: Option<usize>) {
        self.queue.steer_flow(remote, local_port, engine);
    }

    fn get_counters(&mut self) -> DeviceCounters {
        self.counters
    }
}
