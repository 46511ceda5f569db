//! Calls that an application is waiting for, and the margins by which their messages may exceed the budgets.
//!
//! Such a call has an *await level* from 1 to [`MAX_AWAIT_LEVEL`], and any other has level 0. The margin grows with the
//! level, so the replies of calls that are no longer awaited cannot keep out one of a higher level. See
//! `journal/awaited-calls.md`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustc_hash::FxHashMap;

use crate::Nanos;
use crate::event::{MessageId, MessageKey};
use crate::timeouts::AWAIT_REPEAT_NS;

/// The highest await level.
pub const MAX_AWAIT_LEVEL: u8 = 4;
/// The most requests in one generation of [`AwaitedRequests`]. It is a peer's default limit of open calls.
const MAX_GENERATION_LENGTH: usize = 1 << 15;

/// Returns by how many bytes a budget may be exceeded before it stops admitting messages of `level`.
///
/// The admission does not depend on a message's length, so short ones cannot keep out a long one. Each level
/// can therefore take two messages of `max_message_bytes`.
pub fn compute_margin(level: u8, max_message_bytes: usize) -> usize {
    (2 * usize::from(level.min(MAX_AWAIT_LEVEL))).saturating_sub(1) * max_message_bytes
}

#[derive(Default)]
struct Generations {
    current: FxHashMap<MessageKey, u8>,
    previous: FxHashMap<MessageKey, u8>,
    rotate_at: Nanos,
}

impl Generations {
    fn rotate_if_due(&mut self, now: Nanos) {
        if now >= self.rotate_at || self.current.len() >= MAX_GENERATION_LENGTH {
            self.previous = std::mem::take(&mut self.current);
            self.rotate_at = now + 2 * AWAIT_REPEAT_NS;
        }
    }
}

#[derive(Default)]
struct SharedState {
    generations: Mutex<Generations>,
    /// Written under the lock.
    has_entries: AtomicBool,
}

/// The await levels of an endpoint's received requests. Clones share them.
///
/// A caller repeats its report while it waits, so entries expire and are never removed one by one.
#[derive(Clone, Default)]
pub struct AwaitedRequests(Arc<SharedState>);

impl AwaitedRequests {
    fn lock_generations(&self) -> MutexGuard<'_, Generations> {
        (self.0.generations.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Records a report of `request`'s caller.
    pub fn insert_request(&self, now: Nanos, request: MessageKey, level: u8) {
        let mut generations = self.lock_generations();
        generations.rotate_if_due(now);
        generations.current.insert(request, level);
        self.0.has_entries.store(true, Relaxed);
    }

    /// Returns the await level of `request`.
    #[inline]
    pub fn get_level(&self, request: MessageKey) -> u8 {
        if !self.0.has_entries.load(Relaxed) {
            return 0;
        }
        let generations = self.lock_generations();
        (generations.current.get(&request))
            .or_else(|| generations.previous.get(&request))
            .map_or(0, |&level| level)
    }

    /// Returns the levels of [`SendUsage::select_budget`](super::SendUsage::select_budget) for a reply to `request`.
    #[inline]
    pub fn list_reply_levels(&self, request: &MessageId) -> [u8; 2] {
        let charged_level = request.await_level.min(MAX_AWAIT_LEVEL);
        [
            charged_level,
            charged_level.max(self.get_level(request.get_key())),
        ]
    }

    /// Frees the entries whose report has not been repeated.
    pub fn remove_expired(&self, now: Nanos) {
        let mut generations = self.lock_generations();
        generations.rotate_if_due(now);
        let is_empty = generations.current.is_empty() && generations.previous.is_empty();
        self.0.has_entries.store(!is_empty, Relaxed);
    }
}
