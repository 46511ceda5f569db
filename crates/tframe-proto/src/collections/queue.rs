//! A first-in first-out queue that is always one slice.

use std::ops::{Deref, DerefMut};

/// Its values never wrap around, so both ends cost half the instructions of a `VecDeque`'s. A queue that
/// has become empty reuses its first cache line.
pub struct Queue<T> {
    values: Vec<T>,
    /// How many of `values` have been removed.
    start: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            values: Vec::new(),
            start: 0,
        }
    }
}

impl<T: Copy> Queue<T> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    #[inline(always)]
    pub fn front(&self) -> Option<&T> {
        self.values.get(self.start)
    }

    #[inline(always)]
    pub fn back(&self) -> Option<&T> {
        self.values.last()
    }

    #[inline(always)]
    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.values.last_mut()
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.values.len() - self.start
    }

    #[inline(always)]
    pub fn prefetch_front(&self) {
        super::prefetch_element(&self.values, self.start);
    }

    /// Takes amortized constant time if the front is removed next.
    #[cold]
    pub fn move_back_to_front(&mut self) {
        let Some(value) = self.values.pop() else {
            return;
        };
        if self.start == 0 {
            self.values.insert(0, value);
        } else {
            self.start -= 1;
            self.values[self.start] = value;
        }
    }

    #[inline(always)]
    pub fn push_back(&mut self, value: T) {
        // The loop lets the compiler omit the second test of the capacity.
        while self.values.len() == self.values.capacity() {
            self.make_room();
        }
        self.values.push(value);
    }

    #[cold]
    #[inline(never)]
    fn make_room(&mut self) {
        self.values.drain(..std::mem::take(&mut self.start));
        self.values.reserve(self.values.len().max(1));
    }

    #[inline(always)]
    pub fn pop_front(&mut self) -> Option<T> {
        let value = *self.front()?;
        self.remove_front(1);
        Some(value)
    }

    /// Removes at most `count` values.
    #[inline(always)]
    pub fn remove_front(&mut self, count: usize) {
        self.start += count;
        if self.start >= self.values.len() {
            self.clear();
        }
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.values.clear();
        self.start = 0;
    }

    /// Moves the shorter side of `index`, if there is room.
    pub fn insert(&mut self, index: usize, value: T) {
        if self.start == 0 || 2 * index > self.len() {
            return self.values.insert(self.start + index, value);
        }
        self.start -= 1;
        self.copy_within(1..=index, 0);
        self[index] = value;
    }

    /// Moves the shorter side of `index`.
    pub fn remove(&mut self, index: usize) -> Option<T> {
        let value = *self.get(index)?;
        if 2 * index < self.len() {
            self.copy_within(..index, 1);
            self.remove_front(1);
        } else {
            self.values.remove(self.start + index);
        }
        Some(value)
    }

    pub fn retain(&mut self, predicate: impl FnMut(&T) -> bool) {
        self.values.drain(..std::mem::take(&mut self.start));
        self.values.retain(predicate);
    }

    pub fn shrink_to_fit(&mut self) {
        self.retain(|_| true);
        self.values.shrink_to_fit();
    }
}

impl<T> Deref for Queue<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.values[self.start..]
    }
}

impl<T> DerefMut for Queue<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.values[self.start..]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    proptest::proptest! {
            #[test]
            fn queue_equals_a_deque(operations in proptest::collection::vec((0..9, 0usize..99), 0..300)) {
                let (mut queue, mut expected) = (Queue::default(), VecDeque::new());
                for (operation, value) in operations {
                    let index = value % (expected.len() + 1);
                    match operation {
                        0..3 => _ = (queue.push_back(value), expected.push_back(value)),
                        3..5 => assert_eq!(queue.pop_front(), expected.pop_front()),
                        5 => _ = (queue.insert(index, value), expected.insert(index, value)),
                        7 => _ = (queue.move_back_to_front(), expected.rotate_right(expected.len().min(1))),
    6 => assert_eq!(queue.remove(index), expected.remove(index)),
                        _ => _ = (queue.retain(|&each| each != value), expected.retain(|&each| each != value)),
                    }
                    assert_eq!(expected, &queue[..]);
                    assert_eq!((queue.back(), queue.is_empty()), (expected.back(), expected.is_empty()));
                }
            }
        }
}
