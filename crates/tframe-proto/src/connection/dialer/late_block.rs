//! Telling a firewall that blocks each flow after its verification from a NAT that has lost its table.
//!
//! Either restarts a long message. A limit on a flow's bytes, packets or time lets a replacement, which is
//! busy from its start, deliver at least as much as the flow before it.

use crate::path::PathLoss;

/// This many failed flows during one long message count as a block, wherever they ended.
const MAX_LOSS_COUNT: u8 = 3;
/// Under such a limit, a replacement may still deliver fewer bytes by one part in this many.
const BYTE_TOLERANCE_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct LateBlockDetector {
    loss_count: u8,
    last_delivered_bytes: u64,
}

impl LateBlockDetector {
    /// Records a flow that failed after delivering `bytes`, and returns whether it shows a block.
    pub fn record_loss(
        &mut self,
        loss: PathLoss,
        bytes: u64,
        has_restarted_transfers: bool,
    ) -> bool {
        let last_bytes = std::mem::replace(&mut self.last_delivered_bytes, bytes);
        if !has_restarted_transfers {
            self.loss_count = 1;
            return false;
        }
        self.loss_count = self.loss_count.saturating_add(1);
        // A flow that is reset at once costs no stall timeout, so there is time for a third.
        self.loss_count >= MAX_LOSS_COUNT
            || (loss != PathLoss::Forgotten && bytes + bytes / BYTE_TOLERANCE_DIVISOR >= last_bytes)
    }
}
