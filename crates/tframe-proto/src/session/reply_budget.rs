//! The memory of long replies, from their first grant until the application has read them.
//!
//! A reply that does not fit waits at its sender while the application reads others. If it neither reads
//! nor awaits one, the reply is refused, which frees its server's memory. See `journal/replies-confirmed-on-arrival.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crate::Nanos;
use crate::limits::Limits;
use crate::path::MAX_SHORT_RECORD_BYTES;
use crate::timeouts::UNREAD_REPLIES_TIMEOUT_NS;

/// Returns whether a reply of `length` bytes counts against the budget. The number of open calls bounds
/// the shorter ones, which need no grant.
#[inline(always)]
pub fn is_budgeted_reply(length: usize) -> bool {
    length > MAX_SHORT_RECORD_BYTES
}

/// One engine reassembles a reply, and another may hand it to the application, so they share these.
#[derive(Default)]
struct Totals {
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` that is confirmed.
    unread_bytes: AtomicUsize,
    read_count: AtomicU64,
    /// The latest deadline of the calls that have been awaited since the last read.
    awaited_until: AtomicU64,
}

/// Clones share the totals.
#[derive(Clone)]
pub struct ReplyBudget {
    totals: Arc<Totals>,
    limit: usize,
    /// When this engine first found the budget full at this `read_count`.
    full_since: Option<(u64, Nanos)>,
}

impl ReplyBudget {
    pub fn new(limits: &Limits) -> Self {
        Self {
            totals: Arc::default(),
            limit: limits.receive_long_bytes,
            full_since: None,
        }
    }

    pub(super) fn get_used_bytes(&self) -> usize {
        self.totals.used_bytes.load(Relaxed)
    }

    /// Records that the application waits for a call with `deadline`. It may read the other replies after that one.
    pub(super) fn postpone_refusals(&self, deadline: Nanos) {
        self.totals.awaited_until.fetch_max(deadline, Relaxed);
    }

    pub(super) fn reserve_bytes(&self, length: usize) {
        self.totals.used_bytes.fetch_add(length, Relaxed);
    }

    pub(super) fn release_bytes(&self, length: usize) {
        self.totals.used_bytes.fetch_sub(length, Relaxed);
    }

    /// Counts a confirmed reply until [`remove_unread_reply`](Self::remove_unread_reply).
    #[inline(always)]
    pub fn add_unread_reply(&self, length: usize) {
        if is_budgeted_reply(length) {
            self.reserve_bytes(length);
            self.totals.unread_bytes.fetch_add(length, Relaxed);
        }
    }

    #[inline(always)]
    pub fn remove_unread_reply(&self, length: usize) {
        if is_budgeted_reply(length) {
            self.totals.unread_bytes.fetch_sub(length, Relaxed);
            self.totals.read_count.fetch_add(1, Relaxed);
            self.totals.awaited_until.store(0, Relaxed);
            self.release_bytes(length);
        }
    }

    /// Returns whether unread replies keep out one of `length` bytes, none has been read for the timeout, and no call is awaited.
    pub(super) fn poll_refusal(&mut self, now: Nanos, length: usize) -> bool {
        if self.totals.unread_bytes.load(Relaxed) + length <= self.limit {
            return false;
        }
        let read_count = self.totals.read_count.load(Relaxed);
        self.full_since.take_if(|(count, _)| *count != read_count);
        let (_, start) = self.full_since.get_or_insert((read_count, now));
        now >= (*start).max(self.totals.awaited_until.load(Relaxed)) + UNREAD_REPLIES_TIMEOUT_NS
    }
}
