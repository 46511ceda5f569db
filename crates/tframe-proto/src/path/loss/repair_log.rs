//! Recent repairs. One that the receiver reports as a duplicate (D-SACK, RFC 2883) was needless.

use std::collections::VecDeque;
use std::ops::Range;

use super::scoreboard::{RepairCause, Span};
use crate::Nanos;

const MAX_ENTRIES: usize = 256;
/// The loss rate is a mean over about this many transmissions.
const LOSS_RATE_TRANSMISSIONS: u64 = 128;
/// Losing more than one byte in this many is congestion even without a queue, as at a policer.
const HEAVY_LOSS_DIVISOR: u64 = 8;

#[derive(Clone, Copy)]
pub struct Repair {
    /// The transmission that was taken for lost.
    pub span: Span,
    pub cause: RepairCause,
    decided_at: Nanos,
    unreported_bytes: u64,
}

#[derive(Default)]
pub struct RepairLog(VecDeque<Repair>);

impl RepairLog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_repair(&mut self, now: Nanos, span: Span, cause: RepairCause) {
        if self.0.len() < MAX_ENTRIES {
            self.0.push_back(Repair {
                span,
                cause,
                decided_at: now,
                unreported_bytes: span.length.into(),
            });
        }
    }

    /// Removes the repairs that were decided by `cutoff` and lie below `acknowledged_position`, and
    /// returns their causes. No duplicate was reported in time, so their losses were real.
    pub fn remove_confirmed(
        &mut self,
        cutoff: Nanos,
        acknowledged_position: u64,
    ) -> impl Iterator<Item = RepairCause> {
        let is_confirmed = move |repair: &mut Repair| {
            repair.decided_at <= cutoff && repair.span.get_end() <= acknowledged_position
        };
        std::iter::from_fn(move || self.0.pop_front_if(is_confirmed)).map(|repair| repair.cause)
    }

    /// Removes the bytes in `range`. Returns the latest repair among them, and its bytes in `range`.
    pub fn remove_needless(&mut self, range: &Range<u64>) -> Option<(Repair, u64)> {
        let mut latest = None;
        self.0.retain_mut(|repair| {
            let overlap = (range.end.min(repair.span.get_end()))
                .saturating_sub(range.start.max(repair.span.position));
            if overlap > 0 {
                latest = Some((*repair, overlap));
            }
            repair.unreported_bytes = repair.unreported_bytes.saturating_sub(overlap);
            repair.unreported_bytes > 0
        });
        latest
    }
}

/// The share of recent bytes that were lost. It is updated only at a loss, from the flow's totals.
#[derive(Default)]
pub struct LossRate {
    lost_bytes: u64,
    sent_bytes: u64,
    /// The flow's totals at the last update.
    total_bytes: u64,
    transmission_count: u32,
}

impl LossRate {
    pub fn add_loss(&mut self, length: u64, total_bytes: u64, transmission_count: u32) {
        let new_count = u64::from(transmission_count.wrapping_sub(self.transmission_count));
        let decay_bytes = |bytes: u64| {
            bytes.saturating_mul(LOSS_RATE_TRANSMISSIONS) / (LOSS_RATE_TRANSMISSIONS + new_count)
        };
        *self = Self {
            lost_bytes: decay_bytes(self.lost_bytes) + length,
            sent_bytes: decay_bytes(self.sent_bytes + total_bytes - self.total_bytes),
            total_bytes,
            transmission_count,
        };
    }

    pub fn remove_loss(&mut self, length: u64) {
        self.lost_bytes = self.lost_bytes.saturating_sub(length);
    }

    pub fn is_heavy(&self) -> bool {
        self.lost_bytes * HEAVY_LOSS_DIVISOR > self.sent_bytes
    }
}
