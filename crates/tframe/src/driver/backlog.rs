//! The packets that wait in a device: for how long, and whether they precede the application's sends.

use tframe_proto::Nanos;

/// Every device's full batch has at least this many short packets, so more probably wait behind them.
pub(super) const FULL_BATCH_PACKETS: u64 = 32;
/// After this many consecutive full batches, input has a backlog that outlasts a burst.
const BACKLOG_BATCH_COUNT: u32 = 4;
/// During a backlog, the open sends may exceed their lowest count by this many.
const MAX_ADDED_SENDS: usize = 2 * FULL_BATCH_PACKETS as usize;

#[derive(Default)]
pub(super) struct InputBacklog {
    /// Consecutive passes that ended with a full batch.
    full_batch_count: u32,
    /// The time of the last pass that emptied the device, or of the last wake-up.
    emptied_at: Nanos,
    /// An upper bound of how long the last full batch waited, from its round trips.
    max_wait_ns: Nanos,
    /// The lowest count of open sends since the backlog began.
    min_send_count: usize,
}

impl InputBacklog {
    /// Records a pass at `now` whose last batch had `batch_length` packets. `round_trip_excess` is the
    /// result of `Engine::take_round_trip_excess`.
    #[inline]
    pub fn record_pass(&mut self, now: Nanos, batch_length: u64, round_trip_excess: Option<Nanos>) {
        if batch_length >= FULL_BATCH_PACKETS {
            self.full_batch_count = self.full_batch_count.saturating_add(1);
            self.max_wait_ns = round_trip_excess.unwrap_or(self.max_wait_ns);
        } else {
            self.record_empty_device(now);
        }
    }

    #[inline]
    pub fn record_empty_device(&mut self, now: Nanos) {
        (self.full_batch_count, self.emptied_at, self.max_wait_ns) = (0, now, 0);
    }

    /// Estimates when the packets without a timestamp arrived that a pass reads at `now`.
    ///
    /// Without a backlog they have arrived since the pass at `previous_time`. Behind a backlog they are
    /// older, which delays the round trips of all flows alike. Congestion control would otherwise take
    /// that delay for a queue in the network, and starve the long messages of a busy engine.
    #[inline]
    pub fn estimate_arrival_time(&self, previous_time: Nanos, now: Nanos) -> Nanos {
        let earliest = now.saturating_sub(self.max_wait_ns).max(self.emptied_at);
        previous_time.midpoint(now).min(earliest)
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
    fn wait_behind_a_backlog_is_bounded_by_the_round_trips_and_by_its_start() {
        let mut backlog = InputBacklog::default();
        backlog.record_pass(1000, 3, Some(700));
        assert_eq!(backlog.estimate_arrival_time(1000, 1100), 1050);
        backlog.record_pass(1100, 32, Some(700));
        assert_eq!(backlog.estimate_arrival_time(1100, 1200), 1000);
        backlog.record_pass(5000, 32, None);
        assert_eq!(backlog.estimate_arrival_time(5000, 5100), 4400);
        backlog.record_pass(5100, 31, Some(700));
        assert_eq!(backlog.estimate_arrival_time(5100, 5200), 5150);
    }

    #[test]
    fn only_open_sends_that_grow_during_a_backlog_are_an_excess() {
        for (batch_length, growth, expected) in [(32, 0, false), (8, 32, false), (32, 32, true)] {
            let mut backlog = InputBacklog::default();
            let poll_pass = |index: usize| {
                backlog.record_pass(0, batch_length, None);
                backlog.poll_send_excess(800 + index * growth)
            };
            assert_eq!((0..10).any(poll_pass), expected);
        }
    }
}
