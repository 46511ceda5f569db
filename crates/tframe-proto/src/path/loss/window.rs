//! The loss window of one class. Grants control queues; this window responds to congestive drops.

use super::rtt::RttEstimator;
use crate::driver::Class;

const MAX_BYTES: u32 = 4 << 20;
/// Without a standing queue, a window grows by one part in this many per round trip.
const GROWTH_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LossWindow {
    bytes: u32,
    is_slow_start: bool,
}

impl LossWindow {
    pub fn new(class: Class) -> Self {
        let bytes = match class {
            Class::Short => 128 << 10,
            Class::Long => 1 << 20,
        };
        Self {
            bytes,
            is_slow_start: true,
        }
    }

    #[inline(always)]
    pub fn get_bytes(&self) -> u32 {
        self.bytes
    }

    #[inline(always)]
    pub fn is_half_used(&self, in_flight: u32) -> bool {
        2 * in_flight >= self.bytes
    }

    /// Grows the window for `length` acknowledged bytes.
    #[cold]
    pub fn add_acknowledged(&mut self, length: u32, segment_size: u32, rtt: &RttEstimator) {
        let additive_growth = (length * segment_size).div_ceil(self.bytes);
        let growth = if self.is_slow_start {
            length
        } else if rtt.has_standing_queue() {
            additive_growth
        } else {
            additive_growth.max(length / GROWTH_DIVISOR)
        };
        self.bytes = (self.bytes + growth).min(MAX_BYTES);
    }

    /// Sets the window to 70% of `in_flight`, which counts as at least half of the window.
    pub fn reduce_size(&mut self, in_flight: u32, min_bytes: u32) {
        self.bytes =
            (in_flight.clamp(self.bytes / 2, self.bytes) * 7 / 10).max(min_bytes.min(self.bytes));
        self.is_slow_start = false;
    }
}
