//! Tells a server which requests their callers no longer wait for.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use tframe_proto::{MessageId, MessageKey, Nanos};

use super::channel::Channel;
use super::watchers::{WatcherId, Watchers};
use crate::interface::Command;
use crate::read_clock;

/// At this many recent cancellations the older half is evicted. Registered requests keep theirs.
const REMEMBERED_COUNT: usize = 65_536;
/// How many entries of a pool are tried before another is allocated.
const SEARCH_LENGTH: usize = 2;
/// A longer pool drops free entries, which would otherwise all pass through the cache after a burst.
const MAX_IDLE_POOL_LENGTH: usize = 512;
/// The words of the filter, which has at least eight bits for each recent cancellation.
const FILTER_LENGTH: usize = REMEMBERED_COUNT / 8;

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
    /// As of the last eviction.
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

/// The recent cancellations. Their requests may still be on their way to a channel.
#[derive(Default)]
struct RecentCancellations {
    keys: FxHashSet<MessageKey>,
    order: VecDeque<MessageKey>,
}

/// Returns the word and the bit of `key` in [`Cancellations::filter`].
#[inline]
fn find_filter_bit(key: MessageKey) -> (usize, u64) {
    let hash = FxBuildHasher.hash_one(key) as usize;
    (hash / 64 % FILTER_LENGTH, 1 << (hash % 64))
}

#[repr(align(128))]
pub(super) struct Cancellations {
    recent: Mutex<RecentCancellations>,
    /// Has the bit of each recent cancellation, so that most checks take no lock. Written under that lock.
    filter: OnceLock<Box<[AtomicU64]>>,
    /// By channel index. No other lock is taken while one of these is held.
    registrations: Box<[CachePadded<Mutex<RequestPool>>]>,
    pub(super) watchers: Watchers,
    is_closed: AtomicBool,
}

impl Cancellations {
    pub(super) fn new(channel_count: usize) -> Self {
        Self {
            recent: Mutex::default(),
            filter: OnceLock::new(),
            registrations: (0..channel_count).map(|_| Default::default()).collect(),
            watchers: Watchers::new(),
            is_closed: AtomicBool::new(false),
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
    fn evict_cancellations(&self, recent: &mut RecentCancellations, filter: &[AtomicU64]) {
        for entries in &self.registrations {
            for request in entries.lock().list_requests() {
                if recent.keys.contains(&request.id.get_key()) {
                    request.is_cancelled.store(true, Ordering::Relaxed);
                }
            }
        }
        for key in recent.order.drain(..REMEMBERED_COUNT / 2) {
            recent.keys.remove(&key);
        }
        let mut words = vec![0; FILTER_LENGTH];
        for (index, bit) in recent.keys.iter().copied().map(find_filter_bit) {
            words[index] |= bit;
        }
        for (word, bits) in filter.iter().zip(words) {
            word.store(bits, Ordering::Release);
        }
    }

    fn is_cancelled(&self, request: &RegisteredRequest) -> bool {
        let key = request.id.get_key();
        let is_recent = self.filter.get().is_some_and(|filter| {
            let (index, bit) = find_filter_bit(key);
            filter[index].load(Ordering::Acquire) & bit != 0
                && self.recent.lock().keys.contains(&key)
        });
        // An eviction sets this first, so it is read last.
        is_recent || request.is_cancelled.load(Ordering::Relaxed)
    }

    pub(super) fn has_ended(&self, registration: Option<&Registration>, deadline: Nanos) -> bool {
        self.is_closed.load(Ordering::Acquire)
            || read_clock() >= deadline
            || registration.is_some_and(|registration| self.is_cancelled(&registration.request))
    }

    pub(super) fn close(&self) {
        self.is_closed.store(true, Ordering::Release);
        self.watchers.wake_expired(Nanos::MAX);
    }

    /// Records `requests` as cancelled, and wakes their watchers.
    pub(super) fn cancel_requests(&self, requests: &[MessageId]) {
        let mut recent = self.recent.lock();
        let filter =
            (self.filter).get_or_init(|| (0..FILTER_LENGTH).map(|_| AtomicU64::new(0)).collect());
        for key in requests.iter().map(|request| request.get_key()) {
            if recent.order.len() == REMEMBERED_COUNT {
                self.evict_cancellations(&mut recent, filter);
            }
            recent.keys.insert(key);
            recent.order.push_back(key);
            let (index, bit) = find_filter_bit(key);
            filter[index].fetch_or(bit, Ordering::Release);
        }
        drop(recent);
        self.watchers.wake_cancelled(requests);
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
            registration: registration.map(Registration::clone_passive),
            deadline,
            id: None,
        }
    }
}

pub(super) struct Watch<'a> {
    cancellations: &'a Cancellations,
    timer_channel: &'a Channel,
    registration: Option<Registration>,
    deadline: Nanos,
    id: Option<WatcherId>,
}

impl Future for Watch<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self {
            cancellations,
            timer_channel,
            ref registration,
            deadline,
            ref mut id,
        } = *self;
        let key = (registration.as_ref()).map(|registration| registration.request.id.get_key());
        // The check follows the registration, so an event between them is not lost.
        let is_earliest =
            (cancellations.watchers).register_waker(id, key, deadline, context.waker());
        // Other watchers rely on the new deadline, also if this one has ended.
        if is_earliest {
            timer_channel.wake_worker();
        }
        match cancellations.has_ended(registration.as_ref(), deadline) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.cancellations.watchers.remove_watcher(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a request on the first session of the first peer.
    fn create_request(number: u64) -> MessageId {
        let bytes = borsh::to_vec(&([0u32; 5], number, [0u64; 2], [0u8; 3])).unwrap();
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
