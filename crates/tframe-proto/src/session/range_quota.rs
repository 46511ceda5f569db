//! An engine's bound on the gaps that its sessions remember among received numbers.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Every session may have this many ranges per set.
pub const MIN_RANGES: usize = 256;
/// The sessions of one budget share this many further ones.
const SHARED_RANGES: usize = 1 << 18;

/// How many of the shared ranges are taken. A session keeps its budget when it moves to another engine.
pub type RangeBudget = Arc<AtomicUsize>;

/// One session's part of a `RangeBudget`.
pub struct RangeQuota {
    limit: usize,
    budget: RangeBudget,
}

impl Default for RangeQuota {
    fn default() -> Self {
        Self {
            limit: MIN_RANGES,
            budget: RangeBudget::default(),
        }
    }
}

impl RangeQuota {
    #[inline(always)]
    pub fn get_limit(&self) -> usize {
        self.limit
    }

    #[inline(always)]
    pub fn has_shared_ranges(&self) -> bool {
        self.limit > MIN_RANGES
    }

    pub fn set_budget(&mut self, budget: &RangeBudget) {
        if !self.has_shared_ranges() {
            self.budget = budget.clone();
        }
    }

    /// Doubles a limit that `range_count` has reached, if the budget allows it, and halves an unused one.
    #[cold]
    pub fn adjust_limit(&mut self, range_count: usize) {
        let take_ranges = |taken| Some(taken + self.limit).filter(|&sum| sum <= SHARED_RANGES);
        if range_count >= self.limit
            && self
                .budget
                .fetch_update(Relaxed, Relaxed, take_ranges)
                .is_ok()
        {
            self.limit *= 2;
        }
        while self.has_shared_ranges() && range_count < self.limit / 4 {
            self.limit /= 2;
            self.budget.fetch_sub(self.limit, Relaxed);
        }
    }
}

impl Drop for RangeQuota {
    fn drop(&mut self) {
        self.adjust_limit(0);
    }
}

impl super::Session {
    pub fn share_range_budget(&mut self, budget: &super::ReceiveBudget) {
        self.inbox.quota.set_budget(&budget.ranges);
    }
}

#[cfg(test)]
impl super::ReceiveBudget {
    pub fn count_shared_ranges(&self) -> usize {
        self.ranges.load(Relaxed)
    }

    pub fn exhaust_shared_ranges(&self) {
        self.ranges.fetch_add(SHARED_RANGES, Relaxed);
    }
}
