//! The network model for a set of flows, with the rings that carry them.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use tframe_fabric::{Checksum, Delivery, DropReason, Header, Stats};
use tframe_io::ring::RingQueue;

use super::channel::{Message, Senders};
use super::ingress::{PayloadArena, Transmission};
use super::model::Model;
use super::ring::{Receiver, Ring, RingPort};
use super::staging::{LocalPayload, Staging};
use super::{EmulatorResult, Shared};

/// Most packets read from one ring in one iteration.
const RING_BATCH: usize = 64;

pub(super) struct Shard {
    index: usize,
    shared: Arc<Shared>,
    model: Model<LocalPayload>,
    /// Indexed by host. Empty without rings.
    ports: Vec<RingPort>,
    staging: Staging,
    /// Holds the payloads that go to other threads.
    arena: PayloadArena,
}

impl Shard {
    pub fn new(index: usize, shared: Arc<Shared>, seed: u64, rings: Vec<Vec<RingQueue>>) -> Self {
        let Shared {
            network, layout, ..
        } = &*shared;
        let offload = network.get_config().nic.receive_offload;
        Self {
            index,
            model: Model::new(index, shared.clone(), seed),
            ports: (rings.into_iter())
                .map(|queues| {
                    RingPort::new(queues, layout.queue_count / layout.endpoint_count, offload)
                })
                .collect(),
            staging: Staging::default(),
            arena: PayloadArena::default(),
            shared,
        }
    }

    /// Takes a packet that another thread has read. It is from a ring only until its flow is steered.
    pub fn transmit(&mut self, time_ns: u64, host: usize, sent: Transmission, ring: Option<usize>) {
        if let Some(ring) = ring
            && let Some(port) = self.ports.get_mut(host)
        {
            port.assign_port(&sent.packet.header, ring);
        }
        self.staging
            .push(sent.packet.header, &sent.packet.payload, sent.segment_size);
        self.send_staged_packets(time_ns, host);
    }

    #[inline]
    fn send_staged_packets(&mut self, time_ns: u64, host: usize) {
        self.staging.drain(|packet, segment_size| {
            self.model.send_packet(time_ns, host, packet, segment_size);
        });
    }

    /// Reads a batch from each ring. Returns whether there was a packet.
    pub fn read_rings(
        &mut self,
        now_ns: u64,
        senders: &mut Senders,
        result: &mut EmulatorResult,
    ) -> bool {
        let is_measured = self.shared.is_measured(now_ns);
        let mut has_packets = false;
        self.model.prefetch_link_work(now_ns);
        self.iter_rings_mut()
            .for_each(|ring| ring.queue.prefetch_positions());
        self.iter_rings_mut()
            .for_each(|ring| ring.queue.prefetch_packets());
        // The first packet from each port, and those of flows that are not yet steered to their shard.
        let mut forwarded = VecDeque::new();
        let ring_count = self.shared.layout.endpoint_count;
        let list_rings = |host| (0..ring_count).map(move |index| (host, index));
        for (host, ring_index) in (0..self.ports.len()).flat_map(list_rings) {
            let (shared, port) = (&*self.shared, &mut self.ports[host]);
            let (ring, port_rings) = (&mut port.rings[ring_index], &port.port_rings);
            let packet_count = ring.queue.receive(RING_BATCH, |entry| {
                let Ok((header, range)) = Header::parse(entry.bytes, Checksum::Offloaded) else {
                    return (result.stats).count_drop(DropReason::Malformed, entry.bytes.len());
                };
                let shard = shared.layout.get_shard(&shared.network, host, &header);
                let (payload, segment_size) = (&entry.bytes[range], entry.segment_size);
                if shard == self.index && port_rings.get(&header.source.port()) == Some(&ring_index)
                {
                    return self.staging.push(header, payload, segment_size);
                }
                let packet = self.arena.create_packet(header, payload);
                forwarded.push_back((
                    shard,
                    Transmission {
                        packet,
                        segment_size,
                    },
                ));
            });
            while let Some((shard, transmission)) = forwarded.pop_front() {
                ring.steer_flow(&transmission.packet.header, shard);
                let message = Message::Transmit {
                    time_ns: now_ns,
                    host,
                    transmission,
                    ring: Some(ring_index),
                };
                senders.send(shard, message);
            }
            if packet_count > 0 && is_measured {
                let delay_ns = now_ns.saturating_sub(ring.empty_ns);
                result.read_delay.record_many(delay_ns, packet_count as u64);
            }
            if packet_count < RING_BATCH {
                ring.empty_ns = now_ns;
            }
            if packet_count > 0 {
                has_packets = true;
                self.send_staged_packets(now_ns, host);
            }
        }
        has_packets
    }

    /// Runs the model until `now_ns` and passes on the packets that are due. Returns whether there
    /// was one.
    pub fn deliver_due_packets(
        &mut self,
        now_ns: u64,
        senders: &mut Senders,
        result: &mut EmulatorResult,
    ) -> bool {
        let shared = &*self.shared;
        self.model.advance(now_ns);
        let is_measured = shared.is_measured(now_ns);
        let mut has_packets = false;
        for host in 0..shared.layout.host_count {
            let mut ring = self.ports.get_mut(host);
            while let Some(delivery) = self.model.pop_delivery(host, now_ns) {
                has_packets = true;
                let header = &delivery.packet.header;
                let receiver = (ring.as_ref()).map_or(Receiver::Kernel, |ring| {
                    ring.select_receiver(header, delivery.packet.payload.as_ref())
                });
                if receiver != Receiver::Ring {
                    let Delivery {
                        time_ns,
                        queue,
                        hash,
                        ..
                    } = delivery;
                    let packet = self
                        .arena
                        .create_packet(*header, delivery.packet.payload.as_ref());
                    senders.send(
                        shared.layout.get_writer(host),
                        Message::Deliver(Delivery {
                            time_ns,
                            host,
                            queue,
                            hash,
                            packet,
                        }),
                    );
                }
                if let Some(ring) = ring.as_mut().filter(|_| receiver != Receiver::Kernel) {
                    if is_measured {
                        result.delivery_lateness.record(now_ns - delivery.time_ns);
                    }
                    ring.deliver(delivery, &mut result.stats);
                }
            }
            if let Some(ring) = ring {
                ring.flush(&mut result.stats);
            }
        }
        if has_packets {
            // Only the first of these fences waits for the stores to the rings.
            self.iter_rings_mut().for_each(|ring| ring.queue.flush());
        }
        has_packets
    }

    /// Returns when the next event or delivery is due. That is 0 if a ring has packets; otherwise
    /// the rings' descriptors become readable with their next packet.
    pub fn prepare_sleep(&mut self) -> Option<u64> {
        if !self.iter_rings_mut().all(|ring| ring.queue.prepare_sleep()) {
            return Some(0);
        }
        self.model.get_next_time()
    }

    /// Records that the rings were empty until `now_ns`.
    pub fn end_sleep(&mut self, now_ns: u64) {
        self.iter_rings_mut()
            .for_each(|ring| ring.empty_ns = now_ns);
    }

    fn iter_rings_mut(&mut self) -> impl Iterator<Item = &mut Ring> {
        self.ports.iter_mut().flat_map(|port| &mut port.rings)
    }

    pub fn list_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.ports
            .iter()
            .flat_map(|port| &port.rings)
            .map(|ring| ring.queue.as_fd())
    }

    pub fn get_stats(&self) -> Stats {
        self.model.get_stats()
    }
}
