//! Whether the packets that wait in a device precede the application's next sends.

/// Every device's full batch has at least this many short packets, so more probably wait behind them.
const FULL_BATCH_PACKETS: u64 = 32;
/// After this many consecutive full batches, input has a backlog that outlasts a burst.
const BACKLOG_BATCH_COUNT: u32 = 4;
/// During a backlog, the open sends may exceed their lowest count by this many.
const MAX_ADDED_SENDS: usize = 2 * FULL_BATCH_PACKETS as usize;

#[derive(Default)]
pub(super) struct InputBacklog {
    /// Consecutive passes that ended with a full batch.
    full_batch_count: u32,
    /// The lowest count of open sends since the backlog began.
    min_send_count: usize,
}

impl InputBacklog {
    /// Records a pass whose last batch had `batch_length` packets, and returns whether it has left any.
    #[inline]
    pub fn record_pass(&mut self, batch_length: u64) -> bool {
        let is_full = batch_length >= FULL_BATCH_PACKETS;
        self.full_batch_count = self.full_batch_count.saturating_add(1) * u32::from(is_full);
        is_full
    }

    /// Returns whether the application, which has `send_count` open sends, adds them faster than the passes
    /// read their outcomes. That would move its own backlog into the device, where it overflows.
    #[inline]
    pub fn poll_send_excess(&mut self, send_count: usize) -> bool {
        if self.full_batch_count < BACKLOG_BATCH_COUNT || send_count < self.min_send_count {
            self.min_send_count = send_count;
        }
        send_count > self.min_send_count + MAX_ADDED_SENDS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_open_sends_that_grow_during_a_backlog_are_an_excess() {
        for (batch_length, growth, expected) in [(32, 0, false), (8, 32, false), (32, 32, true)] {
            let mut backlog = InputBacklog::default();
            let poll_pass = |index: usize| {
                backlog.record_pass(batch_length);
                backlog.poll_send_excess(800 + index * growth)
            };
            assert_eq!((0..10).any(poll_pass), expected);
        }
    }
}
