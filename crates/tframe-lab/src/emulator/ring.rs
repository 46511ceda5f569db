//! One shard's end of a host's shared-memory ring.

use std::net::SocketAddrV4;

use rustc_hash::FxHashSet;
use tframe_fabric::{
    Burst, Coalescer, Delivery, DropReason, Header, MAX_HEADER_LEN, Protocol, ReceiveOffload,
    Stats, flags,
};
use tframe_io::ring::RingQueue;

use super::staging::LocalPayload;

/// Kernel TCP sends this option unless a middlebox strips it. Framed packets never have it.
const TIMESTAMP_OPTION: u8 = 8;

/// Which of a host's receivers gets a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Receiver {
    Ring,
    Kernel,
    /// The listener's filter and the engine each ignore the other's packets.
    Both,
}

pub(super) struct RingPort {
    pub queue: RingQueue,
    /// When the ring was last found empty.
    pub empty_ns: u64,
    /// One for each of the host's queues.
    coalescers: Vec<Coalescer<LocalPayload>>,
    /// The local port and the remote address of the flows on which the kernel has sent since
    /// the ring's last SYN.
    kernel_flows: FxHashSet<(u16, SocketAddrV4)>,
}

impl RingPort {
    pub fn new(queue: RingQueue, queue_count: usize, offload: ReceiveOffload) -> Self {
        Self {
            queue,
            empty_ns: 0,
            coalescers: (0..queue_count).map(|_| Coalescer::new(offload)).collect(),
            kernel_flows: FxHashSet::default(),
        }
    }

    /// Records a packet from the kernel or a SYN from the ring. Fallback reuses a framed flow's addresses.
    pub fn assign_flow(&mut self, header: &Header, is_from_kernel: bool) {
        let flow = (header.source.port(), header.destination);
        if is_from_kernel {
            self.kernel_flows.insert(flow);
        } else {
            self.kernel_flows.remove(&flow);
        }
    }

    /// Makes the host send the flow of `header` to `shard`.
    pub fn steer_flow(&self, header: &Header, shard: usize) {
        let mut buffer = [0; MAX_HEADER_LEN];
        let header_len = header.write(0, &mut buffer);
        self.queue.steer_packet(&buffer[..header_len], shard);
    }

    /// Divides packets as a packet socket does, but spares the kernel the flows that it has no part in.
    #[inline]
    pub fn select_receiver(&self, header: &Header) -> Receiver {
        let has_timestamps = header
            .options
            .iter()
            .any(|(kind, _)| kind == TIMESTAMP_OPTION);
        if has_timestamps || header.protocol != Protocol::Tcp {
            Receiver::Kernel
        } else if header.has_flag(flags::SYN)
            || (self.kernel_flows).contains(&(header.destination.port(), header.source))
        {
            Receiver::Both
        } else {
            Receiver::Ring
        }
    }

    /// Gives a packet to GRO, which may hold it until [`flush`](Self::flush).
    #[inline]
    pub fn deliver(&mut self, delivery: Delivery<LocalPayload>, stats: &mut Stats) {
        let index = match self.coalescers.len() {
            1 => 0,
            queue_count => delivery.queue % queue_count,
        };
        self.coalescers[index].push(delivery.packet, &mut |burst| {
            write_burst(&mut self.queue, index, burst, stats);
        });
    }

    pub fn flush(&mut self, stats: &mut Stats) {
        for (index, coalescer) in self.coalescers.iter_mut().enumerate() {
            coalescer.flush(&mut |burst| write_burst(&mut self.queue, index, burst, stats));
        }
        self.queue.flush();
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
