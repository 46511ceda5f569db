//! A map from increasing message numbers to values.

use std::collections::VecDeque;
use std::ops::Range;

/// Lookup is by subtraction while numbers are dense, and by binary search after a compaction.
pub struct NumberTable<T> {
    /// Sorted by number. The first entry is never empty.
    entries: VecDeque<(u64, Option<T>)>,
    live_count: usize,
}

impl<T> Default for NumberTable<T> {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
            live_count: 0,
        }
    }
}

impl<T> NumberTable<T> {
    pub fn len(&self) -> usize {
        self.live_count
    }

    pub fn is_empty(&self) -> bool {
        self.live_count == 0
    }

    #[inline(always)]
    pub fn prefetch_first(&self) {
        self.entries
            .front()
            .inspect(|entry| super::prefetch_value(*entry));
    }

    /// Adds a value whose number exceeds all present ones.
    #[inline(always)]
    pub fn push(&mut self, number: u64, value: T) {
        // `push_back` is not inlined; see `Queues::push_outcome`.
        if self.entries.capacity() == 0 {
            // Most peers never have a second message outstanding.
            self.entries.reserve_exact(1);
        }
        let entry = self.entries.push_back_mut(const { (0, None) });
        entry.0 = number;
        // An assignment would check for a value to drop, and keep `value` on the stack meanwhile.
        std::mem::forget(entry.1.replace(value));
        self.live_count += 1;
    }

    /// Returns the index of the first entry at or above `number`.
    #[inline(always)]
    fn find_index(&self, number: u64) -> usize {
        let Some(&(last, _)) = self.entries.back() else {
            return 0;
        };
        let index =
            (self.entries.len() as u64 - 1).wrapping_sub(last.wrapping_sub(number)) as usize;
        match self.entries.get(index) {
            Some(entry) if entry.0 == number => index,
            _ => self.entries.partition_point(|entry| entry.0 < number),
        }
    }

    /// Returns the lowest present number in `range`.
    #[inline]
    pub fn find_first(&self, range: Range<u64>) -> Option<u64> {
        if range.is_empty() {
            return None;
        }
        let mut entries = self
            .entries
            .range(self.find_index(range.start)..)
            .take_while(|entry| entry.0 < range.end);
        entries.find(|entry| entry.1.is_some()).map(|entry| entry.0)
    }

    #[inline(always)]
    fn get_entry(&mut self, number: u64) -> Option<&mut Option<T>> {
        let index = self.find_index(number);
        self.entries
            .get_mut(index)
            .filter(|entry| entry.0 == number)
            .map(|entry| &mut entry.1)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        self.get_entry(number)?.as_mut()
    }

    #[inline(always)]
    pub fn remove(&mut self, number: u64) -> Option<T> {
        let value = self.get_entry(number)?.take()?;
        self.live_count -= 1;
        if self.live_count == 0 {
            // This also rewinds the ring buffer, so that a peer with one message reuses one cache line.
            self.entries.clear();
            return Some(value);
        }
        while self.entries.front().is_some_and(|entry| entry.1.is_none()) {
            self.entries.pop_front();
        }
        if self.entries.len() > 2 * self.live_count + 32 {
            self.entries.retain(|entry| entry.1.is_some());
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.entries
            .iter()
            .filter_map(|(number, value)| Some((*number, value.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        self.entries
            .iter_mut()
            .filter_map(|(number, value)| Some((*number, value.as_mut()?)))
    }

    pub fn shrink_to_fit(&mut self) {
        self.entries.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_a_btree(removals in proptest::collection::vec(0u64..300, 0..900)) {
            let mut table = NumberTable::default();
            let mut expected: BTreeSet<u64> = (5..250).collect();
            expected.iter().for_each(|&number| table.push(number, number));
            for number in removals {
                assert_eq!(table.remove(number), expected.take(&number));
                assert_eq!(table.find_first(number..number + 9), expected.range(number..number + 9).next().copied());
                assert_eq!(table.len(), expected.len());
            }
        }
    }
}
