//! Calls whose reply was too large or cancelled. Each fails unless another reply follows soon.

use std::collections::BTreeMap;

use crate::timeouts::REPLY_REPLACEMENT_NS;
use crate::wire::frame::Refusal;
use crate::{MILLISECOND, Nanos};

/// Bounds the number of scans when many calls fail one after another.
const MIN_SCAN_INTERVAL_NS: Nanos = MILLISECOND;

#[derive(Default)]
pub struct FailedReplies {
    /// When and how each request is refused, by its number.
    requests: BTreeMap<u64, (Nanos, Refusal)>,
    scan_at: Nanos,
}

impl FailedReplies {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    #[inline(always)]
    pub fn get_deadline(&self) -> Nanos {
        if self.is_empty() {
            Nanos::MAX
        } else {
            self.scan_at
        }
    }

    pub fn insert(&mut self, now: Nanos, request: u64, refusal: Refusal) {
        let refuse_at = now + REPLY_REPLACEMENT_NS;
        self.scan_at = self.get_deadline().min(refuse_at);
        self.requests.entry(request).or_insert((refuse_at, refusal));
    }

    #[inline(always)]
    pub fn remove(&mut self, request: u64) {
        if !self.is_empty() {
            self.requests.remove(&request);
        }
    }

    /// Removes the requests that must be refused at `now`.
    pub fn take_due(&mut self, now: Nanos) -> Vec<(u64, Refusal)> {
        if now < self.get_deadline() {
            return Vec::new();
        }
        let due = self.requests.extract_if(.., |_, entry| now >= entry.0);
        let refusals = due.map(|(number, entry)| (number, entry.1)).collect();
        let earliest = self.requests.values().map(|entry| entry.0).min();
        self.scan_at = earliest.unwrap_or(0).max(now + MIN_SCAN_INTERVAL_NS);
        refusals
    }
}
