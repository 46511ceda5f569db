//! One shard's end of a host's shared-memory rings.

use rustc_hash::FxHashMap;
use tframe_fabric::{
    Burst, Coalescer, Delivery, DropReason, Header, MAX_HEADER_LEN, Protocol, ReceiveOffload,
    SERVICE_PORT, Stats,
};
use tframe_io::ring::RingQueue;
use tframe_proto::wire::starts_with_offer;

use super::staging::LocalPayload;
use crate::device_filter::{is_framed, reaches_device};

/// Which of a host's receivers gets a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Receiver {
    Ring,
    Kernel,
    /// The listener's filter and the engine each ignore the other's packets.
    Both,
}

/// The ring of one endpoint.
pub(super) struct Ring {
    pub queue: RingQueue,
    /// When the ring was last found empty.
    pub empty_ns: u64,
    /// One for each of the endpoint's queues.
    coalescers: Vec<Coalescer<LocalPayload>>,
    needs_flush: bool,
}

impl Ring {
    /// Makes the host send the flow of `header` to `shard`.
    pub fn steer_flow(&self, header: &Header, shard: usize) {
        let mut buffer = [0; MAX_HEADER_LEN];
        let header_len = header.write(0, &mut buffer);
        self.queue.steer_packet(&buffer[..header_len], shard);
    }
}

pub(super) struct RingPort {
    pub rings: Vec<Ring>,
    /// The ring of each listening port, and of each port from which a ring has started a flow.
    pub port_rings: FxHashMap<u16, usize>,
}

impl RingPort {
    pub fn new(queues: Vec<RingQueue>, queues_per_ring: usize, offload: ReceiveOffload) -> Self {
        let create_ring = |queue| Ring {
            queue,
            empty_ns: 0,
            coalescers: (0..queues_per_ring)
                .map(|_| Coalescer::new(offload))
                .collect(),
            needs_flush: false,
        };
        Self {
            port_rings: (SERVICE_PORT..).zip(0..queues.len()).collect(),
            rings: queues.into_iter().map(create_ring).collect(),
        }
    }

    /// Records that `ring` has sent `header`.
    pub fn assign_port(&mut self, header: &Header, ring: usize) {
        self.port_rings.insert(header.source.port(), ring);
    }

    /// Divides packets as a packet socket and the tcx program do.
    #[inline]
    pub fn select_receiver(&self, header: &Header, payload: &[u8]) -> Receiver {
        if header.protocol != Protocol::Tcp || !reaches_device(header, payload) {
            Receiver::Kernel
        } else if is_framed(header) && !starts_with_offer(payload) {
            Receiver::Ring
        } else {
            Receiver::Both
        }
    }

    /// Gives a packet to GRO, which may hold it until [`flush`](Self::flush).
    #[inline]
    pub fn deliver(&mut self, delivery: Delivery<LocalPayload>, stats: &mut Stats) {
        match self
            .port_rings
            .get(&delivery.packet.header.destination.port())
        {
            Some(&ring_index) => self.deliver_to_ring(ring_index, delivery, stats),
            // The owner of a dial port is unknown until its first flow starts.
            None => (0..self.rings.len()).for_each(|index| {
                self.deliver_to_ring(
                    index,
                    Delivery {
                        packet: delivery.packet.clone(),
                        ..delivery
                    },
                    stats,
                )
            }),
        }
    }

    #[inline]
    fn deliver_to_ring(
        &mut self,
        ring_index: usize,
        delivery: Delivery<LocalPayload>,
        stats: &mut Stats,
    ) {
        let ring = &mut self.rings[ring_index];
        let index = match ring.coalescers.len() {
            1 => 0,
            queue_count => delivery.queue % queue_count,
        };
        ring.needs_flush = true;
        ring.coalescers[index].push(delivery.packet, &mut |burst| {
            write_burst(&mut ring.queue, index, burst, stats);
        });
    }

    /// Publishes the delivered packets. The caller must then flush the queues to wake their hosts.
    pub fn flush(&mut self, stats: &mut Stats) {
        for ring in self.rings.iter_mut().filter(|ring| ring.needs_flush) {
            for (index, coalescer) in ring.coalescers.iter_mut().enumerate() {
                coalescer.flush(&mut |burst| write_burst(&mut ring.queue, index, burst, stats));
            }
            ring.queue.publish_packets();
            ring.needs_flush = false;
        }
    }
}

#[inline]
fn write_burst(
    ring: &mut RingQueue,
    rss_queue: usize,
    burst: &Burst<LocalPayload>,
    stats: &mut Stats,
) {
    let mut buffer = [0; MAX_HEADER_LEN];
    let header_len = burst.header.write(burst.payload_len, &mut buffer);
    let headers = &buffer[..header_len];
    let queue = ring.get_steered_queue(headers).unwrap_or(rss_queue);
    let is_sent = if let [payload] = &burst.payloads[..] {
        ring.send(queue, &[headers, payload.as_ref()], None, true)
    } else {
        let payloads = burst.payloads.iter().map(AsRef::as_ref);
        let parts: Vec<_> = [headers].into_iter().chain(payloads).collect();
        ring.send(queue, &parts, burst.get_segment_size(), true)
    };
    if !is_sent {
        stats.count_drop(DropReason::RxQueueFull, burst.payload_len);
    }
}
