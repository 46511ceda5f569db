//! Telling a firewall that blocks each flow after its verification from a NAT that has lost its table.
//!
//! Either restarts a long message. A limit on a flow's bytes, packets or time ends each replacement, which
//! is busy from its start, after about the same bytes. The first flow may have delivered fewer.

use super::path_summary::PathSummary;
use crate::path::PathLoss;
use crate::timeouts::STALL_NS;

/// This many failed flows during one long message count as a block, wherever they ended.
const MAX_LOSS_COUNT: u8 = 5;
/// Under such a limit, the bytes of two replacements differ by at most one part in this many.
const BYTE_TOLERANCE_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct LateBlockDetector {
    loss_count: u8,
    last_delivered_bytes: u64,
    was_repath: bool,
}

impl LateBlockDetector {
    /// Records the failure of a `flow`, and returns whether it shows a block. `is_repath` says that
    /// it was noticed within milliseconds.
    pub fn record_loss(&mut self, loss: PathLoss, flow: &PathSummary, is_repath: bool) -> bool {
        let was_repath = std::mem::replace(&mut self.was_repath, is_repath);
        let bytes = flow.delivered_bytes;
        let last_bytes = std::mem::replace(&mut self.last_delivered_bytes, bytes);
        if !flow.has_restarted_transfers {
            self.loss_count = 1;
            return false;
        }
        self.loss_count = self.loss_count.saturating_add(1);
        let is_similar = bytes.abs_diff(last_bytes) <= bytes / BYTE_TOLERANCE_DIVISOR;
        // Only after a brief replacement can the fallback still come within a second.
        let is_brief = flow.received_at < flow.opened_at + STALL_NS;
        match self.loss_count {
            // Without a stall timeout between them, evenly spaced faults end two flows after the same bytes.
            ..=2 if is_repath || (was_repath && !is_brief) => false,
            // A flow that is reset at once costs no stall timeout, so there is time for a third.
            ..=2 => loss != PathLoss::Forgotten && (is_similar || (is_brief && bytes > last_bytes)),
            3..MAX_LOSS_COUNT => is_similar || is_brief,
            MAX_LOSS_COUNT.. => true,
        }
    }
}
