//! Holds the segments that follow a hole until the hole is filled.

use std::collections::VecDeque;

use super::window::{get_later, is_before};
use crate::{DropReason, Packet, Stats};

/// One direction of a connection.
pub(super) struct InOrderQueue<P> {
    /// Everything before this sequence number has been forwarded.
    next_seq: u32,
    /// Sorted by sequence number.
    held: VecDeque<Packet<P>>,
}

impl<P> InOrderQueue<P> {
    pub(super) fn new(next_seq: u32) -> Self {
        Self {
            next_seq,
            held: VecDeque::new(),
        }
    }

    /// `acknowledged_seq` is the receiver's cumulative acknowledgement. It covers the bytes that
    /// passed before queueing was enabled.
    pub(super) fn push(
        &mut self,
        packet: Packet<P>,
        acknowledged_seq: u32,
        capacity: usize,
        stats: &mut Stats,
        mut emit: impl FnMut(Packet<P>),
    ) {
        let seq = packet.header.seq;
        if packet.header.get_end(packet.get_payload_len()) == seq {
            return emit(packet);
        }
        self.next_seq = get_later(self.next_seq, acknowledged_seq);
        if is_before(self.next_seq, seq) && self.held.len() >= capacity {
            return stats.count_drop(DropReason::FirewallQueueFull, packet.get_payload_len());
        }
        let index = self
            .held
            .partition_point(|other| !is_before(seq, other.header.seq));
        self.held.insert(index, packet);
        while let Some(packet) = self
            .held
            .pop_front_if(|packet| !is_before(self.next_seq, packet.header.seq))
        {
            let end = packet.header.get_end(packet.get_payload_len());
            self.next_seq = get_later(self.next_seq, end);
            emit(packet);
        }
    }
}
