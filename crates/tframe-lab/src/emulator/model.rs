//! One shard's replica of the network model.

use std::collections::VecDeque;
use std::sync::Arc;

use tframe_fabric::{Delivery, Layout, Output, Packet, Partition, Payload, Stats, Transit};

use super::Shared;
use super::link_work::LinkWorkReader;

/// Least time between two exchanges of link work, each of which misses the cache once per shard.
const EXCHANGE_INTERVAL_NS: u64 = 1000;

/// The packets that the model has emitted ahead of their time, indexed by host.
struct PendingDeliveries<P>(Vec<VecDeque<Delivery<P>>>);

impl<P> Output<P> for PendingDeliveries<P> {
    #[inline]
    fn deliver(&mut self, delivery: Delivery<P>) {
        self.0[delivery.host].push_back(delivery);
    }

    fn forward(&mut self, _: usize, _: Transit<P>) {
        unreachable!("a network of one partition forwards nothing");
    }
}

pub(super) struct Model<P> {
    shared: Arc<Shared>,
    partition: Partition<P>,
    pending: PendingDeliveries<P>,
    link_work: LinkWorkReader,
    next_exchange_ns: u64,
    /// The packets sent before the origin was set, once it is.
    setup_packet_count: Option<u64>,
}

impl<P: Payload> Model<P> {
    pub fn new(index: usize, shared: Arc<Shared>, seed: u64) -> Self {
        let Shared {
            network, layout, ..
        } = &*shared;
        let seed = seed.wrapping_add(index as u64);
        let mut partition = network.create_partitions(Layout::Single, seed).remove(0);
        partition.restrict_nat_ports(index as u8, layout.shard_count as u8);
        Self {
            partition,
            pending: PendingDeliveries((0..layout.host_count).map(|_| VecDeque::new()).collect()),
            link_work: LinkWorkReader::new(index, layout.host_count),
            next_exchange_ns: if layout.shard_count > 1 { 0 } else { u64::MAX },
            setup_packet_count: None,
            shared,
        }
    }

    #[inline(always)]
    pub fn send_packet(
        &mut self,
        time_ns: u64,
        host: usize,
        packet: Packet<P>,
        segment_size: Option<u16>,
    ) {
        self.adopt_origin();
        capture_packet(&self.shared, time_ns, host, &packet);
        (self.partition).send(time_ns, host, packet, segment_size, &mut self.pending);
    }

    #[inline(always)]
    fn adopt_origin(&mut self) {
        if self.setup_packet_count.is_none()
            && let Some(timeline) = self.shared.timeline.get()
        {
            (self.partition).schedule_configured_changes(timeline.origin_ns);
            self.setup_packet_count = Some(self.partition.get_stats().sent_packets);
        }
    }

    /// Starts to load what the next `advance` reads from other shards.
    #[inline]
    pub fn prefetch_link_work(&self, now_ns: u64) {
        if now_ns >= self.next_exchange_ns {
            self.shared.link_work.prefetch_totals();
        }
    }

    /// Runs the model until `now_ns`.
    #[inline]
    pub fn advance(&mut self, now_ns: u64) {
        self.adopt_origin();
        if now_ns >= self.next_exchange_ns {
            (self.link_work).exchange(&self.shared.link_work, &mut self.partition, now_ns);
            self.next_exchange_ns = now_ns + EXCHANGE_INTERVAL_NS;
        }
        self.partition.advance(now_ns + 1, &mut self.pending);
    }

    /// Returns the next packet that reaches `host` by `time_ns`.
    #[inline(always)]
    pub fn pop_delivery(&mut self, host: usize, time_ns: u64) -> Option<Delivery<P>> {
        let delivery = self.pending.0[host].pop_front_if(|next| next.time_ns <= time_ns)?;
        capture_packet(&self.shared, delivery.time_ns, host, &delivery.packet);
        Some(delivery)
    }

    /// Returns when the next event or delivery is due.
    pub fn get_next_time(&self) -> Option<u64> {
        let deliveries = self.pending.0.iter().filter_map(VecDeque::front);
        (deliveries.map(|delivery| delivery.time_ns))
            .chain(self.partition.get_next_event_time())
            .min()
    }

    /// `sent_packets` leaves out the packets that opened the flows of a warm start.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.partition.get_stats();
        stats.sent_packets -= self.setup_packet_count.unwrap_or(0);
        stats
    }
}

#[inline]
fn capture_packet(shared: &Shared, time_ns: u64, host: usize, packet: &Packet<impl Payload>) {
    if let Some((captured_host, capture)) = &shared.capture
        && *captured_host == host
        && let Ok(mut capture) = capture.lock()
    {
        capture.write_packet(time_ns, packet);
    }
}
