//! Receiving packets in a pipeline, so that their cache misses overlap with work.
//!
//! One packet follows a chain of pointers from its flow to its peer, queues and record. With
//! hundreds of busy peers each step misses the cache. So while one packet is processed, each of
//! the following ones has a step of its chain prefetched.

use super::handler::{Handler, Recipient};
use crate::collections::{Ipv4Key, prefetch_half};
use crate::engine::{Engine, Route};
use crate::path::Path;
use crate::wire::packet::{Segment, peek_ipv4_flow};
use crate::{Nanos, ReceivedPacket};

/// A packet is processed when this many are in the pipeline.
const PIPELINE_LENGTH: usize = 8;
const NO_PEER: u32 = u32::MAX;

impl Engine {
    /// Like [`handle_packet`](Self::handle_packet) for each of `packets`, and faster with many
    /// busy peers.
    ///
    /// A `handler` gets short messages and receipts at once, while no event is queued. Follow with
    /// [`dispatch_event`](Self::dispatch_event) for the rest. Before each message, its lease is
    /// compared with `read_clock`, which must return the current time or a later one.
    #[inline]
    pub fn handle_packets<'a>(
        &mut self,
        now: Nanos,
        mut packets: impl Iterator<Item = ReceivedPacket<'a>>,
        handler: Option<impl Handler>,
        read_clock: impl FnMut() -> Nanos,
    ) {
        let mut recipient = Recipient {
            handler,
            read_clock,
        };
        let mut pipeline: [ReceivedPacket<'a>; PIPELINE_LENGTH] = Default::default();
        let mut peer_indices = [NO_PEER; PIPELINE_LENGTH];
        let mut read_count = 0;
        for step in 0_usize.. {
            if step == read_count
                && let Some(packet) = packets.next()
            {
                self.prefetch_lookups(packet.0);
                pipeline[step % PIPELINE_LENGTH] = packet;
                read_count += 1;
            }
            // Returns the pipeline slot of the packet that was read `age` steps ago.
            let find_slot = |age| {
                let index = step.wrapping_sub(age);
                (index < read_count).then_some(index % PIPELINE_LENGTH)
            };
            if let Some(slot) = find_slot(1) {
                peer_indices[slot] = self.prefetch_tables(pipeline[slot].0).unwrap_or(NO_PEER);
            }
            let find_peer = |age| self.data.subflows.get(peer_indices[find_slot(age)?]);
            // More prefetches in a row would wait for the core's fill buffers.
            for (age, half) in [(2, 0), (3, 1)] {
                if let Some(peer) = find_peer(age) {
                    prefetch_half(peer, half);
                }
            }
            if let Some(peer) = find_peer(5) {
                peer.session.prefetch_queues();
                if recipient.handler.is_none() {
                    peer.prefetch_identity();
                    self.delivery
                        .events
                        .get_inbound()
                        .prefetch_peer(peer.id.index);
                }
            }
            if let Some(flow) = find_peer(6)
                .and_then(|peer| peer.session.get_path())
                .and_then(Path::get_flow)
            {
                flow.prefetch_first_record(&self.data.records);
            }
            let Some(index) = step.checked_sub(PIPELINE_LENGTH - 1) else {
                continue;
            };
            if index == read_count {
                return;
            }
            self.receive_packet(now, pipeline[index % PIPELINE_LENGTH], &mut recipient);
        }
    }

    /// Prefetches the flow of `packet`, and its source address, which may soon be sent to.
    #[inline(always)]
    fn prefetch_lookups(&self, packet: &[u8]) {
        if let Some((ip, remote_port, local_port)) = peek_ipv4_flow(packet) {
            self.data
                .flows
                .ipv4
                .prefetch_slot(Ipv4Key::new(ip, remote_port, local_port));
            self.group.prefetch_ipv4_address(ip, remote_port);
        }
    }

    /// Returns the index of the peer of `packet`, and prefetches its entries in the engine's tables.
    #[inline(always)]
    fn prefetch_tables(&self, packet: &[u8]) -> Option<u32> {
        let route = match peek_ipv4_flow(packet) {
            Some((ip, remote_port, local_port)) => {
                self.data
                    .flows
                    .ipv4
                    .get(Ipv4Key::new(ip, remote_port, local_port))
            }
            None => self
                .data
                .flows
                .find_route(&Segment::parse(packet, true).ok()?),
        };
        let Route::Peer(index) = route? else {
            return None;
        };
        self.data.subflows.prefetch_entry(index);

        self.balancer.prefetch_peer_work(index);
        self.delivery.send_budget.prefetch_usage(index);
        Some(index)
    }
}
