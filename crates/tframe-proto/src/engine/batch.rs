//! Receiving packets in a pipeline, so that their cache misses overlap with work.
//!
//! One packet follows a chain of pointers from its flow to its peer, queues and record. With
//! hundreds of busy peers each step misses the cache. So while one packet is processed, each of
//! the following ones has a step of its chain prefetched.

use super::{Engine, Route};
use crate::collections::prefetch_value;
use crate::handler::{Handler, Recipient};
use crate::path::Path;
use crate::wire::packet::Segment;
use crate::{Nanos, ReceivedPacket};

/// A packet is processed when this many are in the pipeline.
const PIPELINE_LENGTH: usize = 4;
const NO_PEER: u32 = u32::MAX;

impl Engine {
    /// Like [`handle_packet`](Self::handle_packet) for each of `packets`, and faster with many
    /// busy peers.
    ///
    /// A `handler` gets short messages and receipts at once, while no event is queued. Follow with
    /// [`dispatch_event`](Self::dispatch_event) for the rest. Their leases are compared with the
    /// time from `read_clock`, which is read once for several packets and only with a `handler`.
    #[inline]
    pub fn handle_packets<'a>(
        &mut self,
        now: Nanos,
        packets: impl Iterator<Item = ReceivedPacket<'a>>,
        handler: Option<impl Handler>,
        mut read_clock: impl FnMut() -> Nanos,
    ) {
        let mut recipient = Recipient {
            handler,
            dequeued_at: Nanos::MAX,
        };
        // Packets that had arrived before `dequeued_at`.
        let mut timed_count = 0;
        let mut packets = packets.fuse();
        let mut pipeline: [ReceivedPacket<'a>; PIPELINE_LENGTH] = Default::default();
        let mut peer_indices = [NO_PEER; 2];
        let mut read_count = 0;
        for index in 0.. {
            while read_count < index + PIPELINE_LENGTH
                && let Some(packet) = packets.next()
            {
                self.prefetch_peers(packet.0, &mut peer_indices);
                pipeline[read_count % PIPELINE_LENGTH] = packet;
                read_count += 1;
            }
            if index == read_count {
                return;
            }
            let (packet, checksum_verified) = pipeline[index % PIPELINE_LENGTH];
            if recipient.handler.is_some() && index == timed_count {
                (recipient.dequeued_at, timed_count) = (read_clock(), read_count);
            }
            self.receive_packet(now, packet, checksum_verified, &mut recipient);
        }
    }

    /// Prefetches the peer of `packet`, and the next step for the peers of the two packets before.
    #[inline]
    fn prefetch_peers(&self, packet: &[u8], [previous, oldest]: &mut [u32; 2]) {
        if let Some(peer) = self.peers.get(*oldest)
            && let Some(flow) = peer.path.as_ref().and_then(Path::get_flow)
        {
            flow.sender.prefetch_first_record(&self.context.records);
        }
        if let Some(peer) = self.peers.get(*previous) {
            peer.prefetch_queues();
        }
        *oldest = std::mem::replace(previous, NO_PEER);
        if let Ok(segment) = Segment::parse(packet, true)
            && let Some(Route::Peer(index)) = self.flows.find_route(&segment)
            && let Some(peer) = self.peers.get(index)
        {
            prefetch_value(peer);
            *previous = index;
        }
    }
}
