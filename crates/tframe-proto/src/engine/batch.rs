//! Receiving packets in batches, so that their cache misses overlap.
//!
//! One packet follows a chain of pointers from its flow to its peer, queues and record. With
//! thousands of busy peers each step misses the cache. A batch takes each step for all its packets
//! before the next.

use smallvec::SmallVec;

use super::{Engine, Route};
use crate::Nanos;
use crate::collections::prefetch_value;
use crate::path::FlowKey;
use crate::wire::packet::Segment;

const BATCH_PACKETS: usize = 16;
/// Copying a longer packet costs more than its cache misses.
const MAX_PACKET_BYTES: usize = 1536;
/// With fewer flows, the copy costs as much as the batch gains.
const MIN_FLOW_COUNT: usize = 1500;

#[derive(Default)]
pub(super) struct PacketBatch {
    bytes: Vec<u8>,
    /// Each packet's end in `bytes`, and whether its checksum has been verified.
    packets: Vec<(usize, bool)>,
}

impl PacketBatch {
    fn iter(&self) -> impl Iterator<Item = (&[u8], bool)> {
        self.packets.iter().scan(0, |start, &(end, is_verified)| {
            Some((&self.bytes[std::mem::replace(start, end)..end], is_verified))
        })
    }
}

impl Engine {
    /// Like [`handle_packet`](Self::handle_packet), and faster with many busy peers. The packet
    /// may wait until [`handle_queued_packets`](Self::handle_queued_packets), which must follow
    /// the last packet of a batch.
    #[inline]
    pub fn queue_packet(&mut self, now: Nanos, packet: &[u8], checksum_verified: bool) {
        if packet.len() > MAX_PACKET_BYTES || self.flows.len() < MIN_FLOW_COUNT {
            self.handle_queued_packets(now);
            return self.handle_packet(now, packet, checksum_verified);
        }
        let batch = &mut self.batch;
        batch.bytes.extend_from_slice(packet);
        batch.packets.push((batch.bytes.len(), checksum_verified));
        if batch.packets.len() == BATCH_PACKETS {
            self.handle_queued_packets(now);
        }
    }

    /// Processes the packets that [`queue_packet`](Self::queue_packet) has kept, in order.
    pub fn handle_queued_packets(&mut self, now: Nanos) {
        if self.batch.packets.is_empty() {
            return;
        }
        let mut batch = std::mem::take(&mut self.batch);
        self.prefetch_peers(&batch);
        for (packet, is_verified) in batch.iter() {
            self.handle_packet(now, packet, is_verified);
        }
        batch.bytes.clear();
        batch.packets.clear();
        self.batch = batch;
    }

    fn prefetch_peers(&self, batch: &PacketBatch) {
        let find_peer = |(packet, _)| {
            let segment = Segment::parse(packet, true).ok()?;
            match self.flows.get(&FlowKey::from_segment(&segment))? {
                Route::Peer(index) => self.peers.get(*index),
                Route::Handshake(_) => None,
            }
        };
        let peers: SmallVec<[_; BATCH_PACKETS]> = batch.iter().filter_map(find_peer).collect();
        peers.iter().for_each(|peer| prefetch_value(*peer));
        peers.iter().for_each(|peer| peer.prefetch_queues());
        for flow in peers
            .iter()
            .filter_map(|peer| peer.path.as_ref()?.get_flow())
        {
            flow.sender.prefetch_first_record(&self.context.records);
        }
    }
}
