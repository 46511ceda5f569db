//! Tells a server which requests their callers no longer wait for.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use slab::Slab;
use tframe_proto::{MessageId, Nanos};

use super::Received;
use super::channel::Channel;
use crate::read_clock;

/// At this many recent cancellations the older half is evicted, except those of registered requests.
const REMEMBERED_COUNT: usize = 65_536;
/// A list of registrations is pruned after at least this many new entries.
const MIN_PRUNE_INTERVAL: usize = 64;
/// Deadlines are rounded up to this, which bounds the rate of scans.
const RESOLUTION_NS: Nanos = 1_000_000;

/// Keeps a request's cancellation from being evicted. A one-way message has none.
pub(super) type Registration = Option<Arc<MessageId>>;

type RegistrationList = CachePadded<Mutex<Vec<Weak<MessageId>>>>;

struct Watcher {
    request: MessageId,
    deadline: Nanos,
    waker: Option<Waker>,
}

#[derive(Default)]
struct State {
    cancelled: FxHashSet<MessageId>,
    /// The recent entries of `cancelled`. Their requests may still be on their way to a channel.
    order: VecDeque<MessageId>,
    /// The older entries, whose requests were registered at the last eviction.
    retained: Vec<MessageId>,
    watchers: Slab<Watcher>,
    is_closed: bool,
}

impl State {
    fn has_ended(&self, now: Nanos, request: MessageId, deadline: Nanos) -> bool {
        self.is_closed || now >= deadline || self.cancelled.contains(&request)
    }
}

#[repr(align(128))]
pub(super) struct Cancellations {
    state: Mutex<State>,
    /// By engine index. No other lock is taken while one of these is held.
    registrations: Box<[RegistrationList]>,
    /// When the thread of engine 0 must call `update`. Written under the lock.
    next_deadline: AtomicU64,
}

impl Cancellations {
    pub(super) fn new(engine_count: usize) -> Self {
        Self {
            state: Mutex::default(),
            registrations: (0..engine_count).map(|_| Default::default()).collect(),
            next_deadline: AtomicU64::new(Nanos::MAX),
        }
    }

    pub(super) fn register_request(
        &self,
        engine_index: usize,
        request: MessageId,
    ) -> Arc<MessageId> {
        let registration = Arc::new(request);
        let mut entries = self.registrations[engine_index].lock();
        if entries.len() == entries.capacity() {
            prune_registrations(&mut entries);
        }
        entries.push(Arc::downgrade(&registration));
        registration
    }

    pub(super) fn release_idle_memory(&self, engine_index: usize) {
        prune_registrations(&mut self.registrations[engine_index].lock());
    }

    #[cold]
    fn evict_cancellations(&self, state: &mut State) {
        let mut evicted = FxHashSet::from_iter(state.order.drain(..REMEMBERED_COUNT / 2));
        evicted.extend(state.retained.drain(..));
        for entries in &self.registrations {
            for request in entries.lock().iter().filter_map(Weak::upgrade) {
                state.retained.extend(evicted.take(&request));
            }
        }
        for request in &evicted {
            state.cancelled.remove(request);
        }
    }

    pub(super) fn get_next_deadline(&self) -> Nanos {
        self.next_deadline.load(Ordering::Acquire)
    }

    pub(super) fn has_ended(&self, request: MessageId, deadline: Nanos) -> bool {
        self.state.lock().has_ended(read_clock(), request, deadline)
    }

    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        self.update(&mut Vec::new());
    }

    /// Records `requests` as cancelled, and wakes the watchers whose requests have ended.
    pub(super) fn update(&self, requests: &mut Vec<MessageId>) {
        let mut state = self.state.lock();
        for request in requests.drain(..) {
            if state.order.len() == REMEMBERED_COUNT {
                self.evict_cancellations(&mut state);
            }
            state.cancelled.insert(request);
            state.order.push_back(request);
        }
        let now = read_clock();
        let mut watchers = std::mem::take(&mut state.watchers);
        let mut wakers = Vec::new();
        let mut next_deadline = Nanos::MAX;
        for (_, watcher) in &mut watchers {
            if state.has_ended(now, watcher.request, watcher.deadline) {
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

    /// Returns a future that completes when `request` has ended. `timer_channel` is engine 0's.
    pub(super) fn watch<'a>(
        &'a self,
        timer_channel: &'a Channel,
        request: &Received,
        deadline: Nanos,
    ) -> Watch<'a> {
        Watch {
            cancellations: self,
            timer_channel,
            request: request.header.id,
            _registration: request.registration.clone(),
            deadline,
            index: None,
        }
    }
}

/// Removes the entries of dropped requests, and sets the capacity at which that is due again.
fn prune_registrations(entries: &mut Vec<Weak<MessageId>>) {
    entries.retain(|entry| entry.strong_count() > 0);
    let spare_count = entries.len().max(MIN_PRUNE_INTERVAL);
    entries.shrink_to(4 * spare_count);
    entries.reserve(spare_count);
}

fn round_deadline(deadline: Nanos) -> Nanos {
    deadline
        .checked_next_multiple_of(RESOLUTION_NS)
        .unwrap_or(Nanos::MAX)
}

pub(super) struct Watch<'a> {
    cancellations: &'a Cancellations,
    timer_channel: &'a Channel,
    request: MessageId,
    deadline: Nanos,
    index: Option<usize>,
    /// The future can outlive its [`Received`].
    _registration: Registration,
}

impl Future for Watch<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self {
            cancellations,
            request,
            deadline,
            ..
        } = *self;
        let mut state = cancellations.state.lock();
        if state.has_ended(read_clock(), request, deadline) {
            return Poll::Ready(());
        }
        let index = *self.index.get_or_insert_with(|| {
            state.watchers.insert(Watcher {
                request,
                deadline,
                waker: None,
            })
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
            // The waker is dropped after the lock has been released.
            let _watcher = self.cancellations.state.lock().watchers.remove(index);
        }
    }
}
