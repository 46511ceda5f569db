//! The NIC and the link of host 0. Each thread serves one direction of some of its queues.

use std::collections::VecDeque;

use tframe_fabric::{Checksum, DropReason, Header, LinkCursor};

use super::channel::{Consumer, Descriptor, Producer};
use super::{BATCH_PACKETS, Shared};
use crate::bench::tracing::{MessageLog, Passage};
use crate::emulator::EmulatorResult;
use crate::report::Distribution;
use crate::vhost::{ETHERNET_HEADER, ReceiveQueue, TransmitQueue};

pub(super) const PS_PER_NS: u64 = 1000;
/// How many frames ahead the uplink loads a payload into the cache, and how much of it.
const PREFETCH_DISTANCE: usize = 2;
const PREFETCH_BYTES: usize = 1536;
/// A later downlink writes faster than the link rate for so long that a full receive ring is its own fault.
const MAX_RING_LATENESS_NS: u64 = 2_000_000;

/// Returns when a packet is due whose batch ends with it at `end_ps`, and which was sent at `sent_ns`.
#[inline]
fn compute_due_time(shared: &Shared, sent_ns: u64, duration_ps: u64, end_ps: u64) -> u64 {
    (shared.epoch_ns + end_ps / PS_PER_NS).max(sent_ns + duration_ps / PS_PER_NS) + shared.delay_ns
}

struct TakenFrame {
    queue: usize,
    later_count: usize,
    /// The receiving peer, if the frame has one.
    peer: Option<u32>,
    duration_ps: u64,
}

/// Passes what host 0 sends to the shards of the receiving peers.
#[derive(Default)]
pub(super) struct Uplink {
    pub queues: Vec<TransmitQueue>,
    /// Indexed by shard.
    pub producers: Vec<Producer>,
    frames: Vec<TakenFrame>,
    /// When the queues were last found empty.
    empty_ns: u64,
    cursor: LinkCursor,
    /// How long each measured packet waited for the link.
    pub waits: Distribution,
}

impl Uplink {
    /// Returns whether there was a packet.
    pub fn forward_packets(&mut self, shared: &Shared, result: &mut EmulatorResult) -> bool {
        self.queues
            .iter()
            .for_each(TransmitQueue::prefetch_descriptor);
        self.frames.clear();
        let mut is_drained = true;
        for (index, queue) in self.queues.iter_mut().enumerate() {
            let frame_count = queue.take_frames(BATCH_PACKETS);
            is_drained &= frame_count < BATCH_PACKETS;
            self.frames
                .extend((0..frame_count).rev().map(|later_count| TakenFrame {
                    queue: index,
                    later_count,
                    peer: None,
                    duration_ps: 0,
                }));
        }
        let now_ns = tframe_io::get_time();
        let empty_ns = self.empty_ns.max(shared.epoch_ns);
        if is_drained {
            self.empty_ns = now_ns;
        }
        if self.frames.is_empty() {
            return false;
        }
        if shared.is_measured(now_ns) {
            (result.read_delay).record_many(now_ns - empty_ns, self.frames.len() as u64);
        }
        (0..PREFETCH_DISTANCE).for_each(|index| self.prefetch_frame(index));
        let duration_ps = self.parse_frames(shared, result);
        // The frames may have used the link since the last pass, but none arrives early.
        let (arrival_ns, link_ns) = (empty_ns - shared.epoch_ns, now_ns - shared.epoch_ns);
        let mut end_ps =
            shared
                .uplink
                .reserve_time(&mut self.cursor, arrival_ns, link_ns, duration_ps);
        if let Some(start_ps) = end_ps.filter(|_| shared.is_measured(now_ns)) {
            let wait_ns = (start_ps / PS_PER_NS).saturating_sub(link_ns);
            self.waits.record_many(wait_ns, self.frames.len() as u64);
        }
        for (index, taken) in self.frames.iter().enumerate() {
            self.prefetch_frame(index + PREFETCH_DISTANCE);
            let queue = &mut self.queues[taken.queue];
            let frame = queue.get_frame(taken.later_count);
            let packet = frame.get_ipv4_packet();
            match (taken.peer, &mut end_ps) {
                (None, _) => {}
                (_, None) => result
                    .stats
                    .count_drop(DropReason::TxQueueFull, packet.len()),
                (Some(peer), Some(end_ps)) => {
                    *end_ps += taken.duration_ps;
                    let time_ns = compute_due_time(shared, now_ns, taken.duration_ps, *end_ps);
                    match self.producers[shared.get_shard(peer)].push_packet(Descriptor {
                        time_ns,
                        length: packet.len() as u32,
                        target: peer as u16,
                        segment_size: frame.segment_size.unwrap_or(0),
                        transit_ns: (time_ns - now_ns) as u32,
                        read_delay_ns: (now_ns - empty_ns) as u32,
                        traced_stamp: 0,
                    }) {
                        Some(bytes) => bytes.copy_from_slice(packet),
                        None => result.overload_drops += 1,
                    }
                }
            }
            queue.release_frame();
        }
        self.producers
            .iter_mut()
            .for_each(Producer::publish_packets);
        true
    }

    #[inline]
    fn prefetch_frame(&self, index: usize) {
        if let Some(taken) = self.frames.get(index) {
            let bytes = self.queues[taken.queue].get_frame(taken.later_count).bytes;
            tframe_io::prefetch(&bytes[..bytes.len().min(PREFETCH_BYTES)]);
        }
    }

    /// Finds each frame's peer and link time, and returns the sum of the times.
    #[inline]
    fn parse_frames(&mut self, shared: &Shared, result: &mut EmulatorResult) -> u64 {
        let mut total_ps = 0;
        for taken in &mut self.frames {
            let frame = self.queues[taken.queue].get_frame(taken.later_count);
            // The kernel also sends IPv6 router solicitations and multicast reports.
            let Ok((header, payload)) = Header::parse(frame.get_ipv4_packet(), Checksum::Offloaded)
            else {
                continue;
            };
            taken.peer = shared.find_peer(header.destination);
            if taken.peer.is_none() {
                result.stats.count_drop(DropReason::NoRoute, payload.len());
                continue;
            }
            let segment_count = (frame.segment_size)
                .map_or(1, |size| payload.len().div_ceil(size.max(1).into()).max(1));
            taken.duration_ps =
                (shared.uplink).get_duration_ps(payload.start, payload.len(), segment_count);
            total_ps += taken.duration_ps;
            result.stats.sent_packets += segment_count as u64;
        }
        total_ps
    }
}

struct QueuedPacket {
    /// The time of the send until the packet has a place on the link, and then its due time.
    time_ns: u64,
    duration_ps: u64,
    shard: usize,
    is_dropped: bool,
}

/// Writes what the peers send to the receive queues of host 0.
#[derive(Default)]
pub(super) struct Downlink {
    pub queues: Vec<ReceiveQueue>,
    /// Indexed by shard.
    pub consumers: Vec<Consumer>,
    /// In the switch or on the wire. Their bytes stay in the channels.
    packets: VecDeque<QueuedPacket>,
    cursor: LinkCursor,
    /// How long each measured packet waited for the link.
    pub waits: Distribution,
    pub message_log: MessageLog,
}

impl Downlink {
    /// Returns whether there was a packet.
    pub fn forward_packets(
        &mut self,
        shared: &Shared,
        now_ns: u64,
        result: &mut EmulatorResult,
    ) -> bool {
        self.consumers.iter().for_each(Consumer::prefetch_position);
        self.queues.iter_mut().for_each(ReceiveQueue::notify_host);
        self.deliver_packets(shared, now_ns, result) | self.queue_packets(shared, now_ns, result)
    }

    fn deliver_packets(
        &mut self,
        shared: &Shared,
        now_ns: u64,
        result: &mut EmulatorResult,
    ) -> bool {
        let (is_measured, initial_count) = (shared.is_measured(now_ns), self.packets.len());
        for _ in 0..BATCH_PACKETS {
            let Some(queued) = self.packets.pop_front_if(|queued| queued.time_ns <= now_ns) else {
                break;
            };
            let (descriptor, packet) = self.consumers[queued.shard].pop_packet();
            if queued.is_dropped {
                result
                    .stats
                    .count_drop(DropReason::SwitchBufferFull, packet.len());
                continue;
            }
            if descriptor.traced_stamp != 0 {
                let origin_ns = shared.get_origin();
                (self.message_log).record_passage(descriptor.traced_stamp, || Passage {
                    is_inbound: true,
                    sent_ns: descriptor.time_ns - origin_ns,
                    queued_ns: descriptor.time_ns - origin_ns,
                    wire_ns: shared.delay_ns + queued.duration_ps / PS_PER_NS,
                    due_ns: queued.time_ns - origin_ns,
                    received_ns: now_ns - origin_ns,
                });
            }
            let write_frame = |frame: &mut [u8]| {
                let (link_header, rest) = frame.split_at_mut(ETHERNET_HEADER.len());
                link_header.copy_from_slice(&ETHERNET_HEADER);
                rest.copy_from_slice(packet);
            };
            let queue = &mut self.queues[usize::from(descriptor.target)];
            if !queue.write_frame(ETHERNET_HEADER.len() + packet.len(), write_frame) {
                if now_ns - queued.time_ns > MAX_RING_LATENESS_NS {
                    result.overload_drops += 1;
                } else {
                    result
                        .stats
                        .count_drop(DropReason::RxQueueFull, packet.len());
                }
            }
            if is_measured {
                result.delivery_lateness.record(now_ns - queued.time_ns);
            }
        }
        self.queues
            .iter_mut()
            .for_each(ReceiveQueue::publish_frames);
        self.packets.len() < initial_count
    }

    fn queue_packets(&mut self, shared: &Shared, now_ns: u64, result: &mut EmulatorResult) -> bool {
        let (initial_count, mut total_ps, mut arrival_ns) = (self.packets.len(), 0, u64::MAX);
        for (shard, consumer) in self.consumers.iter_mut().enumerate() {
            consumer.refresh();
            for _ in 0..BATCH_PACKETS {
                let Some(descriptor) = consumer.read_descriptor(u64::MAX) else {
                    break;
                };
                let duration_ps =
                    (shared.downlink).get_duration_ps(descriptor.length as usize, 0, 1);
                total_ps += duration_ps;
                arrival_ns = arrival_ns.min(descriptor.time_ns);
                self.packets.push_back(QueuedPacket {
                    time_ns: descriptor.time_ns,
                    duration_ps,
                    shard,
                    is_dropped: false,
                });
            }
        }
        if self.packets.len() == initial_count {
            return false;
        }
        result.stats.sent_packets += (self.packets.len() - initial_count) as u64;
        let batch = self.packets.range_mut(initial_count..);
        let (arrival_ns, link_ns) = (arrival_ns - shared.epoch_ns, now_ns - shared.epoch_ns);
        let Some(mut end_ps) =
            shared
                .downlink
                .reserve_time(&mut self.cursor, arrival_ns, link_ns, total_ps)
        else {
            batch.for_each(|queued| queued.is_dropped = true);
            return true;
        };
        let wait_ps = end_ps.saturating_sub(link_ns * PS_PER_NS);
        if shared.is_measured(now_ns) {
            self.waits
                .record_many(wait_ps / PS_PER_NS, batch.len() as u64);
        }
        let queue_bytes = shared.downlink.count_bytes(wait_ps);
        result.stats.peak_queue_bytes = result.stats.peak_queue_bytes.max(queue_bytes);
        for queued in batch {
            end_ps += queued.duration_ps;
            queued.time_ns = compute_due_time(shared, queued.time_ns, queued.duration_ps, end_ps);
        }
        true
    }
}
