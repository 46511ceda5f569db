//! One timer per small integer key.

use crate::Nanos;

const ABSENT: u32 = u32::MAX;
const ARITY: usize = 4;

#[derive(Clone, Copy)]
struct Timer {
    /// At or after the time in the timer's heap entry.
    deadline: Nanos,
    heap_index: u32,
}

/// An indexed heap. A postponed timer keeps its entry until that reaches the top, so postponing
/// costs one store.
#[derive(Default)]
pub struct TimerHeap {
    heap: Vec<(Nanos, u32)>,
    timers: Vec<Timer>,
}

impl TimerHeap {
    /// Returns a time before which no key expires.
    pub fn get_next_deadline(&self) -> Nanos {
        self.heap.first().map_or(Nanos::MAX, |entry| entry.0)
    }

    /// Makes `key` expire at `deadline` or earlier.
    #[inline]
    pub fn arm(&mut self, key: u32, deadline: Nanos) {
        let current = self
            .timers
            .get(key as usize)
            .filter(|timer| timer.heap_index != ABSENT)
            .map_or(Nanos::MAX, |timer| timer.deadline);
        self.reschedule(key, deadline.min(current));
    }

    /// Makes `key` expire at `deadline`, also if that is later than its current one.
    #[inline(always)]
    pub fn reschedule(&mut self, key: u32, deadline: Nanos) {
        if self.timers.len() <= key as usize {
            let absent = Timer {
                deadline,
                heap_index: ABSENT,
            };
            self.timers.resize(key as usize + 1, absent);
        }
        let timer = &mut self.timers[key as usize];
        if std::mem::replace(&mut timer.deadline, deadline) <= deadline
            && timer.heap_index != ABSENT
        {
            return;
        }
        self.advance_entry(key, deadline);
    }

    /// Gives `key` a heap entry at `deadline` or earlier.
    fn advance_entry(&mut self, key: u32, deadline: Nanos) {
        let mut index = self.timers[key as usize].heap_index as usize;
        match self.heap.get(index) {
            Some(entry) if entry.0 <= deadline => return,
            Some(_) => {}
            None => {
                index = self.heap.len();
                self.heap.push((deadline, key));
            }
        }
        while index > 0 && self.heap[(index - 1) / ARITY].0 > deadline {
            self.store_entry(index, self.heap[(index - 1) / ARITY]);
            index = (index - 1) / ARITY;
        }
        self.store_entry(index, (deadline, key));
    }

    #[inline(always)]
    pub fn prefetch_timer(&self, key: u32) {
        super::prefetch_element(&self.timers, key as usize);
    }

    fn store_entry(&mut self, index: usize, entry: (Nanos, u32)) {
        self.heap[index] = entry;
        self.timers[entry.1 as usize].heap_index = index as u32;
    }

    #[inline]
    pub fn pop_expired(&mut self, now: Nanos) -> Option<u32> {
        loop {
            let key = self.heap.first().filter(|entry| entry.0 <= now)?.1;
            let deadline = self.timers[key as usize].deadline;
            if deadline > now {
                self.replace_top((deadline, key));
                continue;
            }
            let last = self.heap.pop()?;
            if !self.heap.is_empty() {
                self.replace_top(last);
            }
            self.timers[key as usize].heap_index = ABSENT;
            return Some(key);
        }
    }

    fn replace_top(&mut self, entry: (Nanos, u32)) {
        let mut index = 0;
        loop {
            let children = index * ARITY + 1..self.heap.len().min(index * ARITY + 1 + ARITY);
            for child in children.start..=children.start + ARITY {
                super::prefetch_element(&self.heap, child * ARITY + 1);
            }
            let earliest = children.min_by_key(|&child| self.heap[child].0);
            let Some(child) = earliest.filter(|&child| self.heap[child].0 < entry.0) else {
                break;
            };
            self.store_entry(index, self.heap[child]);
            index = child;
        }
        self.store_entry(index, entry);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    proptest::proptest! {
        #[test]
        fn keys_expire_once_at_their_deadline(timers in proptest::collection::vec((0u32..40, 0u64..200, proptest::bool::ANY), 0..99)) {
            let mut heap = TimerHeap::default();
            let mut expected = BTreeMap::new();
            for (key, deadline, is_exact) in timers {
                if is_exact {
                    heap.reschedule(key, deadline);
                    expected.insert(key, deadline);
                    continue;
                }
                heap.arm(key, deadline);
                expected.entry(key).and_modify(|earliest| *earliest = deadline.min(*earliest)).or_insert(deadline);
            }
            for now in 0..200 {
                while let Some(key) = heap.pop_expired(now) {
                    assert_eq!(expected.remove(&key), Some(now));
                }
            }
            assert!(expected.is_empty());
        }
    }
}
