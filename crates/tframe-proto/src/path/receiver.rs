//! The receiving half of a flow: which positions have arrived, and when to acknowledge them.

use std::ops::Range;

use smallvec::SmallVec;

use crate::Nanos;
use crate::collections::RangeSet;
use crate::wire::packet::MAX_SACK_BLOCKS;

/// Unacknowledged bytes that cause an immediate acknowledgment.
const ACK_THRESHOLD_BYTES: u64 = 32 << 10;
const MAX_UNREPORTED_BLOCKS: usize = 256;
/// Bounds the memory that a peer can claim with scattered segments.
const MAX_HOLES: usize = 4096;

pub struct Receiver {
    pub received: RangeSet,
    /// The acknowledgment number in the last packet sent.
    reported_position: u64,
    /// One position in each SACK block that has grown since it was last reported.
    unreported_blocks: Vec<u64>,
    pub ack_deadline: Nanos,
}

impl Receiver {
    pub fn new() -> Self {
        Self {
            received: RangeSet::default(),
            reported_position: 0,
            unreported_blocks: Vec::new(),
            ack_deadline: Nanos::MAX,
        }
    }

    /// Returns whether a segment at `position` can be recorded.
    pub fn has_room(&self, position: u64) -> bool {
        self.received.get_ranges().len() < MAX_HOLES || position <= self.received.get_prefix_end()
    }

    /// Records an arrival. Above a hole it is reported by `sack_deadline` at the latest.
    #[inline(always)]
    pub fn add_arrival(&mut self, range: Range<u64>, ack_deadline: Nanos, sack_deadline: Nanos) {
        self.received.insert(range.clone());
        self.request_ack(ack_deadline);
        if range.start > self.received.get_prefix_end() {
            self.report_block(range.start);
            self.request_ack(sack_deadline);
        } else if self.received.get_prefix_end() - self.reported_position >= ACK_THRESHOLD_BYTES {
            self.request_ack(0);
        }
    }

    /// A duplicate means that the sender missed an acknowledgment.
    pub fn add_duplicate(&mut self, position: u64) {
        self.report_block(position);
        self.request_ack(0);
    }

    pub fn request_ack(&mut self, deadline: Nanos) {
        self.ack_deadline = self.ack_deadline.min(deadline);
    }

    fn report_block(&mut self, position: u64) {
        if let Some(block) = self.received.find_range(position)
            && !self
                .unreported_blocks
                .last()
                .is_some_and(|last| block.contains(last))
            && self.unreported_blocks.len() < MAX_UNREPORTED_BLOCKS
        {
            self.unreported_blocks.push(position);
        }
    }

    /// Returns the cumulative position for an outgoing packet. Unreported SACK blocks keep the
    /// deadline armed, because they travel only on pure ACKs.
    #[inline(always)]
    pub fn take_ack_position(&mut self) -> u64 {
        self.reported_position = self.received.get_prefix_end();
        self.unreported_blocks
            .retain(|&position| position > self.reported_position);
        if self.unreported_blocks.is_empty() {
            self.ack_deadline = Nanos::MAX;
        }
        self.reported_position
    }

    /// Returns unreported blocks, then the highest ones again in case an ACK was lost.
    pub fn take_sack_blocks(&mut self) -> SmallVec<[Range<u64>; MAX_SACK_BLOCKS]> {
        let mut blocks = SmallVec::new();
        let count = self.unreported_blocks.len().min(MAX_SACK_BLOCKS);
        let unreported = self
            .unreported_blocks
            .drain(..count)
            .rev()
            .filter_map(|position| self.received.find_range(position));
        for block in unreported.chain(
            self.received
                .get_ranges()
                .iter()
                .rev()
                .take(MAX_SACK_BLOCKS),
        ) {
            if blocks.len() < MAX_SACK_BLOCKS && !blocks.contains(block) {
                blocks.push(block.clone());
            }
        }
        blocks
    }
}
