//! A connection table whose entries expire.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use crate::packet::TupleKey;

/// An entry's timer fires at least once per `min_timeout_ns` and compares the expiry with the
/// time. So a refresh, even to a shorter timeout, is one store to `Entry::expiry_ns`.
pub(crate) struct ExpiringMap<V> {
    entries: FxHashMap<TupleKey, Entry<V>>,
    /// One live timer per entry, plus the stale timers of removed entries.
    timers: BinaryHeap<Reverse<(u64, TupleKey)>>,
    min_timeout_ns: u64,
}

pub(crate) struct Entry<V> {
    pub(crate) value: V,
    pub(crate) expiry_ns: u64,
    timer_ns: u64,
}

impl<V> ExpiringMap<V> {
    /// `min_timeout_ns` is the shortest timeout that the caller will give an entry.
    pub(crate) fn new(min_timeout_ns: u64) -> Self {
        Self {
            entries: FxHashMap::default(),
            timers: BinaryHeap::new(),
            min_timeout_ns,
        }
    }

    pub(crate) fn set_min_timeout(&mut self, min_timeout_ns: u64, now: u64) {
        self.min_timeout_ns = min_timeout_ns;
        self.timers.clear();
        for (&key, entry) in &mut self.entries {
            entry.timer_ns = now;
            self.timers.push(Reverse((now, key)));
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, key: TupleKey) -> Option<&mut Entry<V>> {
        self.entries.get_mut(&key)
    }

    #[inline]
    pub(crate) fn get(&self, key: TupleKey) -> Option<&Entry<V>> {
        self.entries.get(&key)
    }

    pub(crate) fn insert(&mut self, key: TupleKey, value: V, now: u64, timeout_ns: u64) -> &mut V {
        let timer_ns = now + self.min_timeout_ns;
        self.timers.push(Reverse((timer_ns, key)));
        let entry = Entry {
            value,
            expiry_ns: now + timeout_ns,
            timer_ns,
        };
        &mut self.entries.entry(key).insert_entry(entry).into_mut().value
    }

    pub(crate) fn remove(&mut self, key: TupleKey) {
        self.entries.remove(&key);
    }

    pub(crate) fn clear(&mut self) {
        self.entries.clear();
        self.timers.clear();
    }

    /// Removes the entries whose expiry is at or before `now` and passes their values to `handle`.
    #[inline]
    pub(crate) fn expire(&mut self, now: u64, mut handle: impl FnMut(V)) {
        while let Some(&Reverse((timer_ns, key))) = self.timers.peek()
            && timer_ns <= now
        {
            self.timers.pop();
            let Some(entry) = self
                .entries
                .get_mut(&key)
                .filter(|entry| entry.timer_ns == timer_ns)
            else {
                continue;
            };
            if entry.expiry_ns > now {
                entry.timer_ns = entry.expiry_ns.min(now + self.min_timeout_ns);
                self.timers.push(Reverse((entry.timer_ns, key)));
            } else if let Some(entry) = self.entries.remove(&key) {
                handle(entry.value);
            }
        }
    }
}
