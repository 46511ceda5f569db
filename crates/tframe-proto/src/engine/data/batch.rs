//! Receiving packets in a pipeline, so that their cache misses overlap with work.
//!
//! One packet follows a chain of pointers from its flow to its subflow, queues and record. With
//! hundreds of busy peers each step misses the cache. So while one packet is processed, each of
//! the following ones has a step of its chain prefetched.

use super::handler::{Handler, Recipient};
use crate::collections::Ipv4Key;
use crate::engine::{Engine, Route};
use crate::wire::packet::Segment;
use crate::{Nanos, ReceivedPacket};

/// A packet is processed when this many are in the pipeline.
const PIPELINE_LENGTH: usize = 8;
/// After how many further packets a subflow's queues and a sealed flow's keys are prefetched.
const QUEUE_STAGE: usize = 4;
const KEY_STAGE: usize = 6;
/// The packets of a batch that count as marked during a lasting backlog.
const MARKS_PER_BATCH: usize = 4;
const NO_SUBFLOW: u32 = u32::MAX;

struct Entry<'a> {
    packet: ReceivedPacket<'a>,
    /// That of the packet's subflow.
    index: u32,
    /// The same, or `NO_SUBFLOW` if it repeats the previous packet's.
    new_index: u32,
}

impl Entry<'_> {
    const EMPTY: Self = Self {
        packet: (&[], false, 0),
        index: NO_SUBFLOW,
        new_index: NO_SUBFLOW,
    };
}

#[inline(always)]
fn get_subflow_index(route: Option<Route>) -> u32 {
    let Some(Route::Peer(index)) = route else {
        std::hint::cold_path();
        return NO_SUBFLOW;
    };
    index
}

impl Engine {
    /// Like [`handle_packet`](Self::handle_packet) for each of `packets`, and faster.
    ///
    /// A `handler` gets short messages and receipts at once, while no event is queued, and long messages
    /// between two packets. Follow with [`dispatch_event`](Self::dispatch_event) for the rest. Before each
    /// short message, its lease is compared with `read_clock`, which must return the current time or a later one.
    /// That of a long message is compared with [`Config::read_clock`](crate::Config::read_clock).
    #[inline]
    pub fn handle_packets<'a>(
        &mut self,
        now: Nanos,
        packets: impl Iterator<Item = ReceivedPacket<'a>>,
        handler: Option<impl Handler>,
        read_clock: impl FnMut() -> Nanos,
    ) {
        let mut recipient = Recipient {
            now,
            handler,
            read_clock,
        };
        let (is_queued, is_sealed) = (
            recipient.handler.is_none(),
            self.config.authenticator.is_some(),
        );
        let mut pipeline = [Entry::EMPTY; PIPELINE_LENGTH];
        let (mut count, mut previous_index) = (0_usize, NO_SUBFLOW);
        for packet in packets {
            let get_slot = |age| count.wrapping_sub(age) % PIPELINE_LENGTH;
            let index = self.find_subflow_index(packet.0);
            let new_index = if index == previous_index {
                NO_SUBFLOW
            } else {
                index
            };
            pipeline[get_slot(0)] = Entry {
                packet,
                index,
                new_index,
            };
            previous_index = index;
            if let Some(subflow) = self.data.subflows.get(new_index) {
                subflow.prefetch_hot_fields();
                self.delivery.send_budget.prefetch_usage(index);
                self.data.timers.prefetch_key(index);
            }
            self.prefetch_queues(pipeline[get_slot(QUEUE_STAGE)].new_index, is_queued);
            if is_sealed {
                self.prefetch_keys(pipeline[get_slot(KEY_STAGE)].new_index);
            }
            let oldest = &pipeline[get_slot(PIPELINE_LENGTH - 1)];
            count += 1;
            if count >= PIPELINE_LENGTH {
                self.receive_subflow_packet(oldest.index, &oldest.packet, &mut recipient);
            }
        }
        // An engine that keeps up has batches of a few packets, which all end before these stages.
        let iter_last = |length| {
            (count.saturating_sub(length)..count)
                .map(|position| &pipeline[position % PIPELINE_LENGTH])
        };
        for entry in iter_last(QUEUE_STAGE) {
            self.prefetch_queues(entry.new_index, is_queued);
        }
        if is_sealed {
            iter_last(KEY_STAGE).for_each(|entry| self.prefetch_keys(entry.new_index));
        }
        for entry in iter_last(PIPELINE_LENGTH - 1) {
            self.receive_subflow_packet(entry.index, &entry.packet, &mut recipient);
        }
        if now >= self.data.marks_from {
            iter_last(MARKS_PER_BATCH).for_each(|entry| self.mark_flow(now, entry.index));
        }
    }

    /// Treats a packet as if a switch had marked it, because the device's backlog stands. The busiest
    /// senders then keep their short messages, before the device overflows and while they can still refuse more.
    #[cold]
    fn mark_flow(&mut self, now: Nanos, index: u32) {
        if let Some(flow) = (self.data.subflows.get_mut(index))
            .and_then(|subflow| subflow.session.get_path_mut()?.get_flow_mut())
        {
            flow.request_congestion_echo(now);
        }
    }

    /// Starts to load the queues of the subflow at `index`, and if `is_queued` what its event needs.
    #[inline(always)]
    fn prefetch_queues(&self, index: u32, is_queued: bool) {
        if let Some(subflow) = self.data.subflows.get(index) {
            subflow.session.prefetch_queues(&self.data.records);
            if is_queued {
                subflow.prefetch_identity();
                self.delivery.events.get_inbound().prefetch_peer(index);
            }
        }
    }

    #[inline(never)]
    fn prefetch_keys(&self, index: u32) {
        if let Some(flow) = self.data.get_flow(index) {
            flow.prefetch_keys();
        }
    }

    /// Returns the subflow that `packet` appears to be for, or `NO_SUBFLOW`.
    #[inline(always)]
    fn find_subflow_index(&self, packet: &[u8]) -> u32 {
        let Some([source, _]) = Ipv4Key::read_packet(packet) else {
            return self.find_other_index(packet);
        };
        // The application may soon send to the source.
        (self.group).prefetch_ipv4_address(source.without_local_port());
        get_subflow_index(self.data.flows.ipv4.get(source))
    }

    #[inline(never)]
    fn find_other_index(&self, packet: &[u8]) -> u32 {
        let segment = Segment::parse(packet, true).ok();
        get_subflow_index(segment.and_then(|segment| self.data.flows.find_route(&segment)))
    }
}
