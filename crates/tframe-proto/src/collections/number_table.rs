//! A map from consecutive message numbers to values.

use std::collections::BTreeMap;
use std::ops::Range;

/// A ring of at most this length grows even if it is sparse.
const MAX_SPARSE_SLOTS: usize = 16;

/// Recent numbers index a ring. Old entries leave the ring when it would grow mostly empty.#[repr(C)]
pub struct NumberTable<T> {
    /// The length is 0 or a power of two. Slots outside `window` are empty.
    slots: Box<[Option<T>]>,
    /// The numbers in `slots`. The first is always present.
    window: Range<u64>,
    /// The number whose slot index is 0.
    origin: u64,
    live_count: usize,
    /// Slots below `window`, of which none is empty.
    old_entries: BTreeMap<u64, Option<T>>,
}

impl<T> Default for NumberTable<T> {
    fn default() -> Self {
        Self {
            slots: Box::default(),
            window: 0..0,
            origin: 0,
            live_count: 0,
            old_entries: BTreeMap::new(),
        }
    }
}

impl<T> NumberTable<T> {
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, old_entries);

    pub fn len(&self) -> usize {
        self.live_count
    }

    pub fn is_empty(&self) -> bool {
        self.live_count == 0
    }

    #[inline(always)]
    fn get_index(&self, number: u64) -> usize {
        (number - self.origin) as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub fn prefetch_first(&self) {
        let slot = self
            .slots
            .as_ptr()
            .wrapping_add(self.get_index(self.window.start));
        super::prefetch_value(slot);
    }

    /// Adds a value. Unless the table is empty, `number` follows that of the previous `push`.
    #[inline(always)]
    pub fn push(&mut self, number: u64, create_value: impl FnOnce() -> T) -> &mut T {
        if self.window.is_empty() {
            // Rewinds the ring, so that a peer with one message reuses one cache line.
            (self.origin, self.window) = (number, number..number);
        }
        debug_assert_eq!(number, self.window.end);
        if number - self.window.start == self.slots.len() as u64 {
            self.make_room();
        }
        self.window.end = number + 1;
        self.live_count += 1;
        let slot = &mut self.slots[self.get_index(number)];
        // The slot is empty. Without a drop in between, the value is built in place.
        std::mem::forget(slot.replace(create_value()));
        slot.as_mut().expect("the slot has just been filled")
    }

    #[cold]
    fn make_room(&mut self) {
        let (length, first_index) = (self.slots.len(), self.get_index(self.window.start));
        if length > MAX_SPARSE_SLOTS && 2 * (self.live_count - self.old_entries.len()) < length {
            let number = self.window.start;
            self.old_entries
                .insert(number, self.slots[first_index].take());
            return self.advance_window();
        }
        let mut slots = std::mem::take(&mut self.slots).into_vec();
        slots.rotate_left(first_index);
        slots.reserve_exact(length.max(1));
        slots.resize_with((2 * length).max(1), || None);
        (self.slots, self.origin) = (slots.into(), self.window.start);
    }

    /// Moves the window's start from an emptied slot to the next entry.
    #[inline(always)]
    fn advance_window(&mut self) {
        self.window.start += 1;
        if self.is_first_slot_empty() {
            self.skip_empty_slots();
        }
    }

    #[inline(always)]
    fn is_first_slot_empty(&self) -> bool {
        self.window.start != self.window.end
            && self.slots[self.get_index(self.window.start)].is_none()
    }

    #[inline(never)]
    fn skip_empty_slots(&mut self) {
        while self.is_first_slot_empty() {
            self.window.start += 1;
        }
    }

    /// Returns the lowest present number in `range`.
    #[inline(always)]
    pub fn find_first(&self, range: Range<u64>) -> Option<u64> {
        if range.start == self.window.start && !range.is_empty() && !self.window.is_empty() {
            return Some(range.start);
        }
        self.search_first(range)
    }

    #[inline(never)]
    fn search_first(&self, range: Range<u64>) -> Option<u64> {
        if !self.old_entries.is_empty()
            && !range.is_empty()
            && let Some((&number, _)) = self.old_entries.range(range.clone()).next()
        {
            return Some(number);
        }
        (range.start.max(self.window.start)..range.end.min(self.window.end))
            .find(|&number| self.slots[self.get_index(number)].is_some())
    }

    #[inline(always)]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        self.find_slot(number)?.as_mut()
    }

    #[inline(always)]
    fn find_slot(&mut self, number: u64) -> Option<&mut Option<T>> {
        if !self.window.contains(&number) {
            return self.find_old_slot(number);
        }
        Some(&mut self.slots[self.get_index(number)])
    }

    #[cold]
    #[inline(never)]
    fn find_old_slot(&mut self, number: u64) -> Option<&mut Option<T>> {
        self.old_entries.get_mut(&number)
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        self.update_slot(number, Option::take)
    }

    /// Calls `update` if `number` has a value, which `update` may remove.
    #[inline(always)]
    pub fn update_slot<R>(
        &mut self,
        number: u64,
        update: impl FnOnce(&mut Option<T>) -> Option<R>,
    ) -> Option<R> {
        let slot = self.find_slot(number).filter(|slot| slot.is_some())?;
        let result = update(slot);
        if slot.is_none() {
            self.live_count -= 1;
            if number == self.window.start {
                self.advance_window();
            } else if number < self.window.start {
                self.remove_old_slot(number);
            }
        }
        result
    }

    #[cold]
    #[inline(never)]
    fn remove_old_slot(&mut self, number: u64) {
        self.old_entries.remove(&number);
    }

    /// Iterates in the order of the numbers.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let recent = self
            .window
            .clone()
            .filter_map(|number| Some((number, self.slots[self.get_index(number)].as_ref()?)));
        self.old_entries
            .iter()
            .filter_map(|(&number, slot)| Some((number, slot.as_ref()?)))
            .chain(recent)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.old_entries
            .values_mut()
            .chain(self.slots.iter_mut())
            .flatten()
    }

    /// Frees the ring if it is empty.
    pub fn shrink_to_fit(&mut self) {
        if self.window.is_empty() {
            self.slots = Box::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_a_btree(steps in proptest::collection::vec((0u8..6, 0u64..8, 0u64..300), 0..2000)) {
            let mut table = NumberTable::default();
            let mut expected = BTreeSet::new();
            let mut next_number = 5_u64;
            for (operation, age, any_number) in steps {
                let number = if operation == 1 { any_number } else { next_number.saturating_sub(age) };
                if operation == 0 {
                    table.push(next_number, || next_number);
                    expected.insert(next_number);
                    next_number += 1;
                } else {
                    assert_eq!(table.get_mut(number).copied(), expected.get(&number).copied());
                    assert_eq!(table.remove(number), expected.take(&number));
                    table.shrink_to_fit();
                }
                assert_eq!(table.find_first(number..number + 9), expected.range(number..number + 9).next().copied());
                assert_eq!(table.len(), expected.len());
                assert!(table.iter().eq(expected.iter().map(|number| (*number, number))));
            }
        }
    }

    #[test]
    fn old_entry_does_not_grow_the_ring() {
        let mut table = NumberTable::default();
        table.push(0, || 0);
        for number in 1..10_000 {
            table.push(number, || number);
            table.remove(number);
        }
        assert_eq!(table.slots.len(), 2 * MAX_SPARSE_SLOTS);
        assert_eq!(table.find_first(0..10_000), Some(0));
        assert_eq!((table.remove(0), table.len()), (Some(0), 0));
    }
}
