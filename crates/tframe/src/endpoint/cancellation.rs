//! Tells a server which requests their callers no longer wait for.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;
use smallvec::SmallVec;
use tframe_proto::{MessageId, MessageKey, Nanos};

use super::channel::Channel;
use crate::interface::Command;
use crate::read_clock;

/// At this many recent cancellations the older half is evicted. Registered requests keep theirs.
const REMEMBERED_COUNT: usize = 65_536;
/// How many entries of a pool are tried before another is allocated.
const SEARCH_LENGTH: usize = 2;
/// A longer pool drops free entries, which would otherwise all pass through the cache after a burst.
const MAX_IDLE_POOL_LENGTH: usize = 512;
/// Deadlines are rounded up to this, which bounds the rate of scans.
const RESOLUTION_NS: Nanos = 1_000_000;

/// The state of a request that its `Received` has.
pub(super) struct Registration {
    request: Arc<RegisteredRequest>,
    /// Set once the application has the request. Dropping it without a reply then fails its call.
    pub(super) channel: Option<Arc<Channel>>,
}

impl Registration {
    /// Returns a copy whose drop does not fail the call.
    pub(super) fn clone_passive(&self) -> Self {
        Self {
            request: self.request.clone(),
            channel: None,
        }
    }

    pub(super) fn mark_answered(&self) {
        self.request.is_answered.store(true, Ordering::Relaxed);
    }
}

impl Drop for Registration {
    #[inline]
    fn drop(&mut self) {
        let is_answered = &self.request.is_answered;
        if let Some(channel) = &self.channel
            && !is_answered.load(Ordering::Relaxed)
            && !is_answered.swap(true, Ordering::Relaxed)
        {
            channel.push(Command::AbandonRequest(self.request.id));
        }
    }
}

/// Stores a request's cancellation after its eviction.
struct RegisteredRequest {
    id: MessageId,
    is_answered: AtomicBool,
    /// As of the last eviction. Accessed under the lock of the `State`.
    is_cancelled: AtomicBool,
}

/// A channel's requests, roughly the oldest first. An entry that nothing else refers to is free for reuse.
#[derive(Default)]
struct RequestPool(VecDeque<Arc<RegisteredRequest>>);

impl RequestPool {
    #[inline]
    fn add_request(&mut self, id: MessageId) -> Arc<RegisteredRequest> {
        let request = RegisteredRequest {
            id,
            is_answered: AtomicBool::new(false),
            is_cancelled: AtomicBool::new(false),
        };
        let entry = match self.take_free_entry() {
            Some(mut entry) => {
                *Arc::get_mut(&mut entry).expect("the entry is free") = request;
                entry
            }
            None => Arc::new(request),
        };
        self.0.push_back(entry.clone());
        entry
    }

    /// Each search passes over entries in use, and only a failed one adds an entry. That keeps the pool within a
    /// small multiple of the most requests that were open at once.
    #[inline]
    fn take_free_entry(&mut self) -> Option<Arc<RegisteredRequest>> {
        (0..SEARCH_LENGTH.min(self.0.len())).find_map(|_| {
            let entry = self.0.pop_front()?;
            if !is_in_use(&entry) {
                if self.0.len() > MAX_IDLE_POOL_LENGTH {
                    self.0.pop_front_if(|next| !is_in_use(next));
                }
                return Some(entry);
            }
            self.0.push_back(entry);
            None
        })
    }

    fn list_requests(&self) -> impl DoubleEndedIterator<Item = &Arc<RegisteredRequest>> {
        self.0.iter().filter(|entry| is_in_use(entry))
    }
}

#[inline(always)]
fn is_in_use(entry: &Arc<RegisteredRequest>) -> bool {
    Arc::strong_count(entry) > 1
}

struct Watcher {
    request: Option<Arc<RegisteredRequest>>,
    deadline: Nanos,
    waker: Option<Waker>,
}

#[derive(Default)]
struct State {
    /// The recent cancellations. Their requests may still be on their way to a channel.
    cancelled: FxHashSet<MessageKey>,
    order: VecDeque<MessageKey>,
    watchers: Slab<Watcher>,
    /// The indices of the watchers of each request.
    watcher_indices: FxHashMap<MessageKey, SmallVec<[usize; 2]>>,
    is_closed: bool,
}

impl State {
    fn is_cancelled(&self, request: &RegisteredRequest) -> bool {
        request.is_cancelled.load(Ordering::Relaxed)
            || self.cancelled.contains(&request.id.get_key())
    }

    fn has_ended(&self, now: Nanos, request: Option<&RegisteredRequest>, deadline: Nanos) -> bool {
        self.is_closed
            || now >= deadline
            || request.is_some_and(|request| self.is_cancelled(request))
    }
}

#[repr(align(128))]
pub(super) struct Cancellations {
    state: Mutex<State>,
    /// By channel index. No other lock is taken while one of these is held.
    registrations: Box<[CachePadded<Mutex<RequestPool>>]>,
    /// When the thread of engine 0 must call `wake_expired_watchers`. Written under the lock.
    next_deadline: AtomicU64,
}

impl Cancellations {
    pub(super) fn new(channel_count: usize) -> Self {
        Self {
            state: Mutex::default(),
            registrations: (0..channel_count).map(|_| Default::default()).collect(),
            next_deadline: AtomicU64::new(Nanos::MAX),
        }
    }

    #[inline]
    pub(super) fn register_request(&self, channel_index: usize, id: MessageId) -> Registration {
        Registration {
            request: self.registrations[channel_index].lock().add_request(id),
            channel: None,
        }
    }

    /// Returns whether a received request of any engine has no reply and has not been dropped.
    #[cold]
    pub(super) fn has_open_requests(&self) -> bool {
        self.registrations.iter().any(|entries| {
            (entries.lock().list_requests().rev())
                .any(|request| !request.is_answered.load(Ordering::Relaxed))
        })
    }

    pub(super) fn release_idle_memory(&self, channel_index: usize) {
        let entries = &mut self.registrations[channel_index].lock().0;
        entries.retain(is_in_use);
        entries.shrink_to_fit();
    }

    #[cold]
    fn evict_cancellations(&self, state: &mut State) {
        for entries in &self.registrations {
            for request in entries.lock().list_requests() {
                (request.is_cancelled).store(state.is_cancelled(request), Ordering::Relaxed);
            }
        }
        for key in state.order.drain(..REMEMBERED_COUNT / 2) {
            state.cancelled.remove(&key);
        }
    }

    pub(super) fn get_next_deadline(&self) -> Nanos {
        self.next_deadline.load(Ordering::Acquire)
    }

    pub(super) fn has_ended(&self, registration: Option<&Registration>, deadline: Nanos) -> bool {
        let request = registration.map(|registration| &*registration.request);
        self.state.lock().has_ended(read_clock(), request, deadline)
    }

    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        self.wake_expired_watchers();
    }

    /// Records `requests` as cancelled, and wakes their watchers.
    pub(super) fn cancel_requests(&self, requests: &[MessageId]) {
        let mut state = self.state.lock();
        let mut wakers = Vec::new();
        for request in requests {
            if state.order.len() == REMEMBERED_COUNT {
                self.evict_cancellations(&mut state);
            }
            state.cancelled.insert(request.get_key());
            state.order.push_back(request.get_key());
            let State {
                watchers,
                watcher_indices,
                ..
            } = &mut *state;
            for &index in watcher_indices
                .get(&request.get_key())
                .into_iter()
                .flatten()
            {
                wakers.extend(watchers[index].waker.take());
            }
        }
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Wakes the watchers whose deadline has passed, or all of them after the close.
    pub(super) fn wake_expired_watchers(&self) {
        let mut state = self.state.lock();
        let now = read_clock();
        let mut watchers = std::mem::take(&mut state.watchers);
        let mut wakers = Vec::new();
        let mut next_deadline = Nanos::MAX;
        for (_, watcher) in &mut watchers {
            if state.has_ended(now, watcher.request.as_deref(), watcher.deadline) {
                wakers.extend(watcher.waker.take());
            } else {
                next_deadline = next_deadline.min(round_deadline(watcher.deadline));
            }
        }
        state.watchers = watchers;
        self.next_deadline.store(next_deadline, Ordering::Release);
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Returns a future that completes at `deadline`, or when the request is cancelled. `timer_channel` is engine 0's.
    pub(super) fn watch<'a>(
        &'a self,
        timer_channel: &'a Channel,
        registration: Option<&Registration>,
        deadline: Nanos,
    ) -> Watch<'a> {
        Watch {
            cancellations: self,
            timer_channel,
            request: registration.map(|registration| registration.request.clone()),
            deadline,
            index: None,
        }
    }
}

fn round_deadline(deadline: Nanos) -> Nanos {
    deadline
        .checked_next_multiple_of(RESOLUTION_NS)
        .unwrap_or(Nanos::MAX)
}

pub(super) struct Watch<'a> {
    cancellations: &'a Cancellations,
    timer_channel: &'a Channel,
    request: Option<Arc<RegisteredRequest>>,
    deadline: Nanos,
    index: Option<usize>,
}

impl Future for Watch<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self {
            cancellations,
            ref request,
            deadline,
            ref mut index,
            ..
        } = *self;
        let mut state = cancellations.state.lock();
        if state.has_ended(read_clock(), request.as_deref(), deadline) {
            return Poll::Ready(());
        }
        let index = *index.get_or_insert_with(|| {
            let index = state.watchers.insert(Watcher {
                request: request.clone(),
                deadline,
                waker: None,
            });
            if let Some(request) = request {
                state
                    .watcher_indices
                    .entry(request.id.get_key())
                    .or_default()
                    .push(index);
            }
            index
        });
        let _previous = state.watchers[index].waker.replace(context.waker().clone());
        let rounded = round_deadline(deadline);
        let is_earliest = rounded
            < cancellations
                .next_deadline
                .fetch_min(rounded, Ordering::AcqRel);
        drop(state);
        if is_earliest {
            self.timer_channel.wake_worker();
        }
        Poll::Pending
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        if let Some(index) = self.index {
            let mut state = self.cancellations.state.lock();
            if let Some(request) = &self.request
                && let Entry::Occupied(mut entry) =
                    state.watcher_indices.entry(request.id.get_key())
            {
                entry.get_mut().retain(|other| *other != index);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
            // The waker is dropped after the lock has been released.
            let _watcher = state.watchers.remove(index);
            drop(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a request on the first session of the first peer.
    fn create_request(number: u64) -> MessageId {
        let bytes = borsh::to_vec(&([0u32; 5], number, [0u64; 2], [0u8; 2])).unwrap();
        borsh::from_slice(&bytes).unwrap()
    }

    #[test]
    fn cancellations_of_held_requests_take_little_memory() {
        const HELD_COUNT: usize = 72_000;
        let cancellations = Cancellations::new(1);
        let mut held = VecDeque::with_capacity(HELD_COUNT + 1);
        let usage = allocation_counter::measure(|| {
            for request in (0..1_000_000).map(create_request) {
                held.push_back(cancellations.register_request(0, request));
                held.drain(..held.len().saturating_sub(HELD_COUNT));
                cancellations.cancel_requests(&[request]);
            }
            held.clear();
            cancellations.release_idle_memory(0);
        });
        assert!(usage.bytes_max < 24 << 20, "{usage:?}");
        assert!(usage.bytes_current < 10 << 20, "{usage:?}");
    }
}
