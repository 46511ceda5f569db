//! The receiving half of a flow: which positions have arrived, and when to acknowledge them.

use std::ops::Range;

use smallvec::SmallVec;

use crate::Nanos;
use crate::collections::RangeSet;
use crate::wire::packet::MAX_SACK_BLOCKS;

/// Unacknowledged bytes that cause an immediate acknowledgment.
const ACK_THRESHOLD_BYTES: u64 = 32 << 10;
const MAX_REPORTS: usize = 256;
/// Bounds the memory that a peer can claim with scattered segments.
const MAX_HOLES: usize = 4096;

/// An arrival that the cumulative position does not express.
enum Report {
    /// The SACK block that contains this position has grown.
    Block(u64),
    Duplicate(Range<u64>),
}

pub struct Receiver {
    received: RangeSet,
    /// The acknowledgment number in the last packet sent.
    reported_position: u64,
    /// The position of the last pure ACK.
    pure_ack_position: u64,
    reports: Vec<Report>,
    ack_deadline: Nanos,
}

impl Receiver {
    pub fn new() -> Self {
        Self {
            received: RangeSet::default(),
            reported_position: 0,
            pure_ack_position: 0,
            reports: Vec::new(),
            ack_deadline: Nanos::MAX,
        }
    }

    /// Returns the position below which everything has arrived.
    #[inline(always)]
    pub fn get_position(&self) -> u64 {
        self.received.get_prefix_end()
    }

    #[inline(always)]
    pub fn get_received_end(&self) -> u64 {
        self.received.get_end()
    }

    #[inline(always)]
    pub fn get_ack_deadline(&self) -> Nanos {
        self.ack_deadline
    }

    #[inline(always)]
    pub fn has_received(&self, position: u64) -> bool {
        self.received.contains(position)
    }

    /// Returns whether there is no hole, and nothing for a SACK block to report.
    #[inline(always)]
    pub fn is_in_order(&self) -> bool {
        self.received.get_ranges().is_empty() && self.reports.is_empty()
    }

    /// Returns whether a segment at `position` can be recorded.
    #[inline(always)]
    pub fn has_room(&self, position: u64) -> bool {
        self.received.get_ranges().len() < MAX_HOLES || position <= self.get_position()
    }

    /// Records an arrival. One that lies above a hole or fills one is reported by `sack_deadline`.
    #[inline(always)]
    pub fn add_arrival(&mut self, range: Range<u64>, ack_deadline: Nanos, sack_deadline: Nanos) {
        self.received.insert(range.clone());
        self.schedule_ack(ack_deadline);
        if range.end != self.get_position() {
            std::hint::cold_path();
            self.report_block(range.start);
            self.request_ack(sack_deadline);
        }
    }

    /// Like `add_arrival` for the `length` bytes at the cumulative position, while `is_in_order`.
    #[inline(always)]
    pub fn add_next_arrival(&mut self, length: usize, ack_deadline: Nanos) {
        self.received.extend_prefix(length as u64);
        self.schedule_ack(ack_deadline);
    }

    #[inline(always)]
    fn schedule_ack(&mut self, deadline: Nanos) {
        self.request_ack(deadline);
        if self.get_position() - self.reported_position >= ACK_THRESHOLD_BYTES {
            self.request_ack(0);
        }
    }

    /// Reports a duplicate at once: the sender has missed an acknowledgment or repaired needlessly.
    #[cold]
    pub fn add_duplicate(&mut self, mut range: Range<u64>) {
        // The length of a duplicate record is unverified, and a block must name only arrived bytes.
        range.end = self
            .find_gap(range.clone())
            .map_or(range.end, |gap| gap.start);
        if let Some(Report::Duplicate(last)) = self.reports.last_mut()
            && (last.start..=last.end).contains(&range.start)
        {
            last.end = last.end.max(range.end);
        } else if self.reports.len() < MAX_REPORTS {
            self.reports.push(Report::Duplicate(range));
        }
        self.request_ack(0);
    }

    /// Returns the first run of positions in `range` that have not arrived.
    #[inline]
    pub fn find_gap(&self, range: Range<u64>) -> Option<Range<u64>> {
        self.received.find_gap(range)
    }

    #[inline(always)]
    fn request_ack(&mut self, deadline: Nanos) {
        self.ack_deadline = self.ack_deadline.min(deadline);
    }

    /// Requests a pure ACK if only segments with payload have carried the reported position.
    #[cold]
    pub fn repeat_piggybacked_ack(&mut self) {
        if self.pure_ack_position < self.reported_position {
            self.request_ack(0);
        }
    }

    fn report_block(&mut self, position: u64) {
        if let Some(block) = self.received.find_range(position)
            && !matches!(self.reports.last(), Some(Report::Block(last)) if block.contains(last))
            && self.reports.len() < MAX_REPORTS
        {
            self.reports.push(Report::Block(position));
        }
    }

    /// Returns the cumulative position for an outgoing packet. Reports keep the deadline armed,
    /// because they travel only on pure ACKs.
    #[inline(always)]
    pub fn take_ack_position(&mut self) -> u64 {
        let position = self.get_position();
        self.reported_position = position;
        if self.reports.is_empty() {
            self.ack_deadline = Nanos::MAX;
        } else {
            self.remove_covered_reports(position);
        }
        position
    }

    #[cold]
    fn remove_covered_reports(&mut self, position: u64) {
        self.reports
            .retain(|report| !matches!(*report, Report::Block(start) if start <= position));
        if self.reports.is_empty() {
            self.ack_deadline = Nanos::MAX;
        }
    }

    #[inline(always)]
    pub fn record_pure_ack(&mut self) {
        self.pure_ack_position = self.get_position();
    }

    /// Returns the blocks of one ACK: a duplicate (RFC 2883) or unreported blocks, then the highest
    /// ones again in case an ACK was lost.
    pub fn take_sack_blocks(&mut self) -> SmallVec<[Range<u64>; MAX_SACK_BLOCKS]> {
        self.record_pure_ack();
        let mut blocks = SmallVec::new();
        let report_count = if let Some(Report::Duplicate(range)) = self.reports.first() {
            blocks.push(range.clone());
            1
        } else {
            (self.reports.iter().take(MAX_SACK_BLOCKS))
                .take_while(|report| matches!(report, Report::Block(_)))
                .count()
        };
        let duplicate_count = blocks.len();
        let unreported = self
            .reports
            .drain(..report_count)
            .rev()
            .filter_map(|report| {
                let (Report::Block(start) | Report::Duplicate(Range { start, .. })) = report;
                self.received.find_range(start)
            });
        let highest = self
            .received
            .get_ranges()
            .iter()
            .rev()
            .take(MAX_SACK_BLOCKS);
        for block in unreported.chain(highest) {
            if blocks.len() < MAX_SACK_BLOCKS && !blocks[duplicate_count..].contains(block) {
                blocks.push(block.clone());
            }
        }
        blocks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACK_DEADLINE: Nanos = 1000;
    const SACK_DEADLINE: Nanos = 10;

    fn create_receiver(arrivals: &[Range<u64>]) -> Receiver {
        let mut receiver = Receiver::new();
        for range in arrivals {
            receiver.add_arrival(range.clone(), ACK_DEADLINE, SACK_DEADLINE);
        }
        receiver
    }

    fn take_acks(receiver: &mut Receiver) -> Vec<Vec<Range<u64>>> {
        let mut acks = Vec::new();
        while receiver.get_ack_deadline() < Nanos::MAX {
            acks.push(receiver.take_sack_blocks().to_vec());
            receiver.take_ack_position();
        }
        acks
    }

    #[test]
    fn every_new_block_is_reported() {
        let mut receiver = create_receiver(&[10..20, 30..40, 50..60, 70..80]);
        assert_eq!(receiver.get_ack_deadline(), SACK_DEADLINE);
        assert_eq!(
            take_acks(&mut receiver),
            [[50..60, 30..40, 10..20], [70..80, 50..60, 30..40]]
        );
    }

    #[test]
    fn a_duplicate_precedes_the_block_that_contains_it() {
        let mut receiver = create_receiver(&[0..20, 30..40, 50..60]);
        take_acks(&mut receiver);
        for range in [0..10, 10..20, 30..40, 30..45] {
            receiver.add_duplicate(range);
        }
        assert_eq!(
            take_acks(&mut receiver),
            [[0..20, 50..60, 30..40], [30..40, 30..40, 50..60]]
        );
    }

    #[test]
    fn a_filled_hole_is_acknowledged_promptly() {
        let mut receiver = create_receiver(&[0..10, 20..30]);
        take_acks(&mut receiver);
        for (range, expected_deadline) in [(10..20, SACK_DEADLINE), (30..40, ACK_DEADLINE)] {
            receiver.add_arrival(range, ACK_DEADLINE, SACK_DEADLINE);
            assert_eq!(receiver.get_ack_deadline(), expected_deadline);
            take_acks(&mut receiver);
        }
    }
}
