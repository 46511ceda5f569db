//! A limit on the rate of rare events that allows a burst.

use crate::Nanos;

/// Allows `BURST` events at once, and then one per `INTERVAL_NS`.
#[derive(Clone, Copy, Default)]
pub struct RateLimit<const BURST: u64, const INTERVAL_NS: Nanos> {
    /// Each event moves this by the interval, from the present at the earliest.
    schedule_end: Nanos,
}

impl<const BURST: u64, const INTERVAL_NS: Nanos> RateLimit<BURST, INTERVAL_NS> {
    pub fn has_room(self, now: Nanos) -> bool {
        self.schedule_end <= now + (BURST - 1) * INTERVAL_NS
    }

    pub fn record_event(&mut self, now: Nanos) {
        self.schedule_end = self.schedule_end.max(now) + INTERVAL_NS;
    }
}
