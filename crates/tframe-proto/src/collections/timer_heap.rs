//! One timer per small integer key.

use crate::Nanos;

const ABSENT: u32 = u32::MAX;
const ARITY: usize = 4;

/// An indexed heap. A timer only moves earlier; its owner re-arms it when it fires early.
#[derive(Default)]
pub struct TimerHeap {
    heap: Vec<(Nanos, u32)>,
    indices: Vec<u32>,
}

impl TimerHeap {
    pub fn get_next_deadline(&self) -> Nanos {
        self.heap.first().map_or(Nanos::MAX, |entry| entry.0)
    }

    /// Makes `key` expire at `deadline` or earlier.
    #[inline]
    pub fn arm(&mut self, key: u32, deadline: Nanos) {
        if self.indices.len() <= key as usize {
            self.indices.resize(key as usize + 1, ABSENT);
        }
        let mut index = self.indices[key as usize] as usize;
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

    fn store_entry(&mut self, index: usize, entry: (Nanos, u32)) {
        self.heap[index] = entry;
        self.indices[entry.1 as usize] = index as u32;
    }

    #[inline]
    pub fn pop_expired(&mut self, now: Nanos) -> Option<u32> {
        let key = self.heap.first().filter(|entry| entry.0 <= now)?.1;
        let last = self.heap.pop()?;
        if !self.heap.is_empty() {
            let mut index = 0;
            loop {
                let children = index * ARITY + 1..self.heap.len().min(index * ARITY + 1 + ARITY);
                let earliest = children.min_by_key(|&child| self.heap[child].0);
                let Some(child) = earliest.filter(|&child| self.heap[child].0 < last.0) else {
                    break;
                };
                self.store_entry(index, self.heap[child]);
                index = child;
            }
            self.store_entry(index, last);
        }
        self.indices[key as usize] = ABSENT;
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    proptest::proptest! {
        #[test]
        fn keys_expire_once_at_their_earliest_deadline(timers in proptest::collection::vec((0u32..40, 0u64..200), 0..99)) {
            let mut heap = TimerHeap::default();
            let mut expected = BTreeMap::new();
            for (key, deadline) in timers {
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
