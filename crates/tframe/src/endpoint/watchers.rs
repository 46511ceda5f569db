//! The futures that wait for a deadline or for a request's cancellation.
//!
//! A server adds and removes one for each request, so each thread has a table of its own.

use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use tframe_proto::{MessageId, MessageKey, Nanos};

use super::channel::get_thread_shard;
use crate::interface::SHARD_COUNT;

/// Deadlines are rounded up to this, which bounds the rate of scans.
const RESOLUTION_NS: Nanos = 1_000_000;

struct Watcher {
    request: Option<MessageKey>,
    deadline: Nanos,
    waker: Option<Waker>,
}

#[derive(Default)]
struct WatcherTable {
    watchers: Slab<Watcher>,
    /// The indices of the watchers of each request.
    indices: FxHashMap<MessageKey, SmallVec<[usize; 2]>>,
}

#[derive(Clone, Copy)]
pub(super) struct WatcherId {
    table_index: usize,
    index: usize,
}

pub(super) struct Watchers {
    tables: [CachePadded<Mutex<WatcherTable>>; SHARD_COUNT],
    /// When the thread of engine 0 must call `wake_expired`.
    next_deadline: AtomicU64,
}

impl Watchers {
    pub(super) fn new() -> Self {
        Self {
            tables: Default::default(),
            next_deadline: AtomicU64::new(Nanos::MAX),
        }
    }

    pub(super) fn get_next_deadline(&self) -> Nanos {
        self.next_deadline.load(Ordering::Acquire)
    }

    /// Sets the waker of the watcher `id`, which it adds if that is `None`. Returns whether the next deadline has moved.
    pub(super) fn register_waker(
        &self,
        id: &mut Option<WatcherId>,
        request: Option<MessageKey>,
        deadline: Nanos,
        waker: &Waker,
    ) -> bool {
        let table_index = id.map_or_else(get_thread_shard, |id| id.table_index);
        let mut table = self.tables[table_index].lock();
        let WatcherId { index, .. } = *id.get_or_insert_with(|| {
            let index = table.watchers.insert(Watcher {
                request,
                deadline,
                waker: None,
            });
            if let Some(request) = request {
                table.indices.entry(request).or_default().push(index);
            }
            WatcherId { table_index, index }
        });
        // A waker is dropped after the lock has been released.
        let _previous = table.watchers[index].waker.replace(waker.clone());
        drop(table);
        self.advance_deadline(deadline)
    }

    fn advance_deadline(&self, deadline: Nanos) -> bool {
        let rounded = (deadline.checked_next_multiple_of(RESOLUTION_NS)).unwrap_or(Nanos::MAX);
        rounded < self.get_next_deadline()
            && rounded < self.next_deadline.fetch_min(rounded, Ordering::AcqRel)
    }

    pub(super) fn remove_watcher(&self, WatcherId { table_index, index }: WatcherId) {
        let mut table = self.tables[table_index].lock();
        let watcher = table.watchers.remove(index);
        if let Some(request) = watcher.request
            && let Entry::Occupied(mut entry) = table.indices.entry(request)
        {
            entry.get_mut().retain(|other| *other != index);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
        drop(table);
    }

    pub(super) fn wake_cancelled(&self, requests: &[MessageId]) {
        self.wake_selected(|WatcherTable { watchers, indices }, wakers| {
            let indices = (requests.iter()).filter_map(|request| indices.get(&request.get_key()));
            wakers.extend((indices.flatten()).filter_map(|&index| watchers[index].waker.take()));
        });
    }

    /// Wakes the watchers whose deadline is not after `now`.
    pub(super) fn wake_expired(&self, now: Nanos) {
        // A watcher that the scan misses is added after this, and sets the deadline itself.
        self.next_deadline.store(Nanos::MAX, Ordering::Release);
        self.wake_selected(|table, wakers| {
            for (_, watcher) in &mut table.watchers {
                match now >= watcher.deadline {
                    true => wakers.extend(watcher.waker.take()),
                    false => _ = self.advance_deadline(watcher.deadline),
                }
            }
        });
    }

    /// Calls the wakers that `take_wakers` has taken from the tables, without their locks.
    fn wake_selected(&self, take_wakers: impl Fn(&mut WatcherTable, &mut Vec<Waker>)) {
        let mut wakers = Vec::new();
        for table in &self.tables {
            take_wakers(&mut table.lock(), &mut wakers);
        }
        wakers.into_iter().for_each(Waker::wake);
    }
}
