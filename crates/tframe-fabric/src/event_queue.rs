//! A calendar queue: events are appended to the bucket of their time and sorted when it is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An event: its time in the upper 64 bits, and a tie-breaker and a reference in the lower 64.
pub(crate) type Event = u128;

const BUCKET_SHIFT: u32 = 6;
const BUCKET_COUNT: usize = 4096;
const WORD_COUNT: usize = BUCKET_COUNT / 64;

#[inline]
pub(crate) fn get_time(event: Event) -> u64 {
    (event >> 64) as u64
}

#[inline]
fn get_bucket(event: Event) -> u64 {
    get_time(event) >> BUCKET_SHIFT
}

pub(crate) struct EventQueue {
    /// Events of bucket `cursor` and earlier, in descending order.
    due: Vec<Event>,
    cursor: u64,
    /// Events of buckets `cursor + 1..cursor + BUCKET_COUNT`, unsorted.
    ring: Box<[Vec<Event>; BUCKET_COUNT]>,
    /// One bit per nonempty bucket of `ring`.
    occupied: [u64; WORD_COUNT],
    /// The earliest nonempty bucket of `ring`, or `u64::MAX`.
    first_ring_bucket: u64,
    /// Allocations of emptied buckets. Reusing the most recent one keeps it in the cache.
    spare: Vec<Vec<Event>>,
    /// Events that were beyond the ring when they were pushed.
    overflow: BinaryHeap<Reverse<Event>>,
}

impl EventQueue {
    pub(crate) fn new() -> Self {
        Self {
            due: Vec::new(),
            cursor: 0,
            ring: vec![Vec::new(); BUCKET_COUNT]
                .try_into()
                .expect("the length is BUCKET_COUNT"),
            occupied: [0; WORD_COUNT],
            first_ring_bucket: u64::MAX,
            spare: Vec::new(),
            overflow: BinaryHeap::new(),
        }
    }

    #[inline]
    pub(crate) fn push(&mut self, event: Event) {
        let bucket = get_bucket(event);
        if bucket <= self.cursor {
            let index = self.due.partition_point(|&other| other > event);
            self.due.insert(index, event);
        } else if bucket - self.cursor < BUCKET_COUNT as u64 {
            let index = bucket as usize % BUCKET_COUNT;
            if self.ring[index].is_empty() {
                self.ring[index] = self.spare.pop().unwrap_or_default();
                self.occupied[index / 64] |= 1 << (index % 64);
                self.first_ring_bucket = self.first_ring_bucket.min(bucket);
            }
            self.ring[index].push(event);
        } else {
            self.overflow.push(Reverse(event));
        }
    }

    /// Removes the earliest event if its time is before `until`.
    #[inline]
    pub(crate) fn pop_before(&mut self, until: u64) -> Option<Event> {
        if self.due.is_empty() {
            self.load_bucket(until);
        }
        self.due.pop_if(|event| get_time(*event) < until)
    }

    pub(crate) fn get_next_time(&self) -> Option<u64> {
        if let Some(&event) = self.due.last() {
            return Some(get_time(event));
        }
        let bucket = &self.ring[self.first_ring_bucket as usize % BUCKET_COUNT];
        let overflow = self.overflow.peek().map(|event| &event.0);
        bucket
            .iter()
            .chain(overflow)
            .min()
            .map(|&event| get_time(event))
    }

    /// Moves the earliest bucket to `due`, unless it starts after `until`.
    fn load_bucket(&mut self, until: u64) {
        let overflow_bucket = self
            .overflow
            .peek()
            .map_or(u64::MAX, |event| get_bucket(event.0));
        let bucket = self.first_ring_bucket.min(overflow_bucket);
        if bucket > until >> BUCKET_SHIFT {
            // Draining with `u64::MAX` must not move the cursor past all later events.
            if until != u64::MAX {
                self.cursor = self.cursor.max(until >> BUCKET_SHIFT);
            }
            return;
        }
        self.cursor = bucket;
        if bucket == self.first_ring_bucket {
            let index = bucket as usize % BUCKET_COUNT;
            let events = std::mem::take(&mut self.ring[index]);
            self.spare.push(std::mem::replace(&mut self.due, events));
            self.occupied[index / 64] &= !(1 << (index % 64));
            self.first_ring_bucket = self.find_first_ring_bucket();
        }
        while self
            .overflow
            .peek()
            .is_some_and(|event| get_bucket(event.0) == bucket)
        {
            self.due.extend(self.overflow.pop().map(|event| event.0));
        }
        self.due.sort_unstable_by(|left, right| right.cmp(left));
    }

    fn find_first_ring_bucket(&self) -> u64 {
        let mut bucket = self.cursor;
        while bucket < self.cursor + BUCKET_COUNT as u64 {
            let bits = self.occupied[bucket as usize / 64 % WORD_COUNT] >> (bucket % 64);
            if bits != 0 {
                return bucket + u64::from(bits.trailing_zeros());
            }
            bucket = (bucket | 63) + 1;
        }
        u64::MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pops_in_the_order_of_a_binary_heap() {
        for seed in 0..50 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut queue = EventQueue::new();
            let mut expected = BinaryHeap::new();
            let mut now = 1000_u64;
            for _ in 0..2000 {
                for _ in 0..rng.usize(0..4) {
                    let range = 1 << rng.u32(0..24);
                    let time = now - 500 + rng.u64(0..range);
                    let event = Event::from(time) << 64 | Event::from(rng.u64(..));
                    queue.push(event);
                    expected.push(Reverse(event));
                }
                let range = 1 << rng.u32(0..20);
                now += rng.u64(0..range);
                while let Some(event) = queue.pop_before(now) {
                    assert_eq!(Some(Reverse(event)), expected.pop(), "seed {seed}");
                    assert!(get_time(event) < now, "seed {seed}");
                }
                let next_time = expected.peek().map(|event| get_time(event.0));
                assert_eq!(queue.get_next_time(), next_time, "seed {seed}");
                assert!(next_time.is_none_or(|time| time >= now), "seed {seed}");
            }
        }
    }
}
