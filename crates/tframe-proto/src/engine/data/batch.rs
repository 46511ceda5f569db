//! Receiving packets in a pipeline, so that their cache misses overlap with work.
//!
//! One packet follows a chain of pointers from its flow to its subflow, queues and record. With
//! hundreds of busy peers each step misses the cache. So while one packet is processed, each of
//! the following ones has a step of its chain prefetched.

use super::handler::{Handler, Recipient};
use crate::collections::{Ipv4Key, prefetch_value};
use crate::engine::{Engine, Route};
use crate::wire::packet::Segment;
use crate::{Nanos, ReceivedPacket};

/// A packet is processed when this many are in the pipeline.
const PIPELINE_LENGTH: usize = 8;
/// After how many further packets a subflow's queues and its oldest record are prefetched.
const QUEUE_STAGE: usize = 4;
const RECORD_STAGE: usize = 6;
const NO_SUBFLOW: u32 = u32::MAX;

impl Engine {
    /// Like [`handle_packet`](Self::handle_packet) for each of `packets`, and faster.
    ///
    /// A `handler` gets short messages and receipts at once, while no event is queued. Follow with
    /// [`dispatch_event`](Self::dispatch_event) for the rest. Before each message, its lease is
    /// compared with `read_clock`, which must return the current time or a later one.
    #[inline]
    pub fn handle_packets<'a>(
        &mut self,
        now: Nanos,
        packets: impl Iterator<Item = ReceivedPacket<'a>>,
        handler: Option<impl Handler>,
        read_clock: impl FnMut() -> Nanos,
    ) {
        let mut recipient = Recipient {
            handler,
            read_clock,
        };
        let mut pipeline: [ReceivedPacket<'a>; PIPELINE_LENGTH] = Default::default();
        let mut indices = [NO_SUBFLOW; PIPELINE_LENGTH];
        // The same, without those that repeat the previous packet's.
        let mut new_indices = [NO_SUBFLOW; PIPELINE_LENGTH];
        let mut count = 0_usize;
        for packet in packets {
            let get_slot = |age| count.wrapping_sub(age) % PIPELINE_LENGTH;
            let index = self.find_subflow_index(packet.0);
            (
                pipeline[get_slot(0)],
                indices[get_slot(0)],
                new_indices[get_slot(0)],
            ) = (packet, index, NO_SUBFLOW);
            if index != indices[get_slot(1)]
                && let Some(subflow) = self.data.subflows.get(index)
            {
                new_indices[get_slot(0)] = index;
                prefetch_value(subflow);
                self.balancer.meter.prefetch_subflow(index);
                self.delivery.send_budget.prefetch_usage(index);
            }
            self.prefetch_queues(
                new_indices[get_slot(QUEUE_STAGE)],
                recipient.handler.is_none(),
            );
            self.prefetch_record(new_indices[get_slot(RECORD_STAGE)]);
            let slot = get_slot(PIPELINE_LENGTH - 1);
            count += 1;
            if count >= PIPELINE_LENGTH {
                self.receive_subflow_packet(now, indices[slot], &pipeline[slot], &mut recipient);
            }
        }
        // An engine that keeps up has batches of a few packets, which all end before these stages.
        for position in count.saturating_sub(QUEUE_STAGE)..count {
            let index = new_indices[position % PIPELINE_LENGTH];
            self.prefetch_queues(index, recipient.handler.is_none());
        }
        for position in count.saturating_sub(RECORD_STAGE)..count {
            self.prefetch_record(new_indices[position % PIPELINE_LENGTH]);
        }
        for position in count.saturating_sub(PIPELINE_LENGTH - 1)..count {
            let slot = position % PIPELINE_LENGTH;
            self.receive_subflow_packet(now, indices[slot], &pipeline[slot], &mut recipient);
        }
    }

    /// Starts to load the queues of the subflow at `index`, and if `is_queued` what its event needs.
    #[inline(always)]
    fn prefetch_queues(&self, index: u32, is_queued: bool) {
        if let Some(subflow) = self.data.subflows.get(index) {
            subflow.session.prefetch_queues();
            if is_queued {
                subflow.prefetch_identity();
                self.delivery.events.get_inbound().prefetch_peer(index);
            }
        }
    }

    #[inline(always)]
    fn prefetch_record(&self, index: u32) {
        if let Some(flow) = self.data.get_flow(index) {
            flow.prefetch_first_record(&self.data.records);
        }
    }

    /// Returns the subflow that `packet` appears to be for, or `NO_SUBFLOW`.
    #[inline(always)]
    fn find_subflow_index(&self, packet: &[u8]) -> u32 {
        let route = if let Some([source, _]) = Ipv4Key::read_packet(packet) {
            // The application may soon send to the source.
            self.group
                .prefetch_ipv4_address(source.without_local_port());
            self.data.flows.ipv4.get(source)
        } else {
            self.find_other_route(packet)
        };
        if let Some(Route::Peer(index)) = route {
            index
        } else {
            NO_SUBFLOW
        }
    }

    #[inline(never)]
    fn find_other_route(&self, packet: &[u8]) -> Option<Route> {
        self.data
            .flows
            .find_route(&Segment::parse(packet, true).ok()?)
    }
}
