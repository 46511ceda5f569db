//! A calendar queue that stores its events inline.
//!
//! An event is appended to the bucket of its time. When the bucket is due, one sequential pass
//! builds 8-byte sort keys, which also brings the events into the cache, and they are then handled
//! where they lie. `journal/network-model-speed.md` has the alternatives.

use std::collections::BTreeMap;

const MAX_BUCKET_SHIFT: u32 = 8;
const BUCKET_COUNT: usize = 1024;
const WORD_COUNT: usize = BUCKET_COUNT / 64;

// A sort key holds the time within the last `MAX_LATENESS_NS`, the origin and the index.
const INDEX_BITS: u32 = 28;
const ORIGIN_BITS: u32 = 14;
const MAX_LATENESS_NS: u64 = 1 << (64 - ORIGIN_BITS - INDEX_BITS);

pub(crate) trait Event {
    fn get_time(&self) -> u64;

    /// Orders simultaneous events, and is below 2^14. Those of one origin keep their push order.
    fn get_origin(&self) -> u16;
}

/// `None` is an event that has been handled.
type Bucket<T> = Vec<Option<T>>;

/// The due events of one bucket.
pub(crate) struct Batch<T> {
    events: Bucket<T>,
    keys: Vec<u64>,
    /// The earliest time among the events that are not yet due, or `u64::MAX`.
    remaining_time: u64,
}

impl<T> Batch<T> {
    /// Returns the bucket's events in no particular order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.events.iter().flatten()
    }

    /// Calls `handle` with each event in order. It must take the event.
    #[inline]
    pub(crate) fn handle_events(&mut self, mut handle: impl FnMut(&mut Option<T>)) {
        for key in &self.keys {
            handle(&mut self.events[(key & ((1 << INDEX_BITS) - 1)) as usize]);
        }
    }
}

pub(crate) struct EventQueue<T> {
    bucket_shift: u32,
    cursor: u64,
    /// Events of bucket `cursor` and earlier.
    current: Bucket<T>,
    /// No event of `current` is earlier than this. `u64::MAX` if there is none.
    current_time: u64,
    /// Events of buckets `cursor + 1..cursor + BUCKET_COUNT`.
    ring: Box<[Bucket<T>; BUCKET_COUNT]>,
    /// One bit per nonempty bucket of `ring`.
    occupied: [u64; WORD_COUNT],
    /// The earliest nonempty bucket of `ring`, or `u64::MAX`.
    first_ring_bucket: u64,
    /// Events that were beyond the ring when they were pushed.
    overflow: BTreeMap<u64, Bucket<T>>,
    /// Emptied buckets. Reusing the most recent one keeps it in the cache.
    spare_buckets: Vec<Bucket<T>>,
    spare_keys: Vec<u64>,
}

impl<T: Event> EventQueue<T> {
    /// An event may cause others no sooner than `min_delay_ns` after it.
    pub(crate) fn new(min_delay_ns: u64) -> Self {
        Self {
            bucket_shift: min_delay_ns.ilog2().min(MAX_BUCKET_SHIFT),
            cursor: 0,
            current: Vec::new(),
            current_time: u64::MAX,
            ring: Box::new([const { Vec::new() }; BUCKET_COUNT]),
            occupied: [0; WORD_COUNT],
            first_ring_bucket: u64::MAX,
            overflow: BTreeMap::new(),
            spare_buckets: Vec::new(),
            spare_keys: Vec::new(),
        }
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, event: T) {
        // Unlike `push`, this reserves first and so builds the event in its final location.
        self.find_bucket(event.get_time())
            .extend(std::iter::once(Some(event)));
    }

    #[inline]
    fn find_bucket(&mut self, time: u64) -> &mut Bucket<T> {
        let bucket = time >> self.bucket_shift;
        if bucket <= self.cursor {
            self.current_time = self.current_time.min(time);
            return &mut self.current;
        }
        if bucket - self.cursor >= BUCKET_COUNT as u64 {
            return self.find_overflow_bucket(bucket);
        }
        let index = bucket as usize % BUCKET_COUNT;
        if self.ring[index].is_empty() {
            self.ring[index] = self.spare_buckets.pop().unwrap_or_default();
            self.occupied[index / 64] |= 1 << (index % 64);
            self.first_ring_bucket = self.first_ring_bucket.min(bucket);
        }
        &mut self.ring[index]
    }

    #[cold]
    fn find_overflow_bucket(&mut self, bucket: u64) -> &mut Bucket<T> {
        self.overflow.entry(bucket).or_default()
    }

    /// Returns the earliest bucket's events before `until`. Give it to [`Self::finish_batch`].
    pub(crate) fn start_batch(&mut self, until: u64) -> Option<Batch<T>> {
        if self.current_time == u64::MAX {
            self.load_bucket(until);
        }
        if self.current_time >= until {
            return None;
        }
        let mut batch = Batch {
            events: std::mem::take(&mut self.current),
            keys: std::mem::take(&mut self.spare_keys),
            remaining_time: u64::MAX,
        };
        self.current_time = u64::MAX;
        assert!(
            batch.events.len() <= 1 << INDEX_BITS,
            "more than 2^28 simultaneous events"
        );
        let base_time = ((self.cursor + 1) << self.bucket_shift).saturating_sub(MAX_LATENESS_NS);
        batch.keys.clear();
        for (index, event) in batch.events.iter().enumerate() {
            let Some(event) = event else { continue };
            let time = event.get_time();
            if time < until {
                let order =
                    time.saturating_sub(base_time) << ORIGIN_BITS | u64::from(event.get_origin());
                batch.keys.push(order << INDEX_BITS | index as u64);
            } else {
                batch.remaining_time = batch.remaining_time.min(time);
            }
        }
        batch.keys.sort_unstable();
        Some(batch)
    }

    pub(crate) fn finish_batch(&mut self, mut batch: Batch<T>) {
        if batch.remaining_time == u64::MAX {
            batch.events.clear();
        }
        batch.events.append(&mut self.current);
        self.current = batch.events;
        self.current_time = self.current_time.min(batch.remaining_time);
        self.spare_keys = batch.keys;
    }

    pub(crate) fn get_next_time(&self) -> Option<u64> {
        let get_min_time = |bucket: &Bucket<T>| bucket.iter().flatten().map(T::get_time).min();
        get_min_time(&self.current).or_else(|| {
            let ring_bucket = &self.ring[self.first_ring_bucket as usize % BUCKET_COUNT];
            let overflow_bucket = self.overflow.first_key_value().map(|(_, bucket)| bucket);
            overflow_bucket
                .into_iter()
                .chain([ring_bucket])
                .filter_map(get_min_time)
                .min()
        })
    }

    /// Makes the earliest bucket current, unless it starts after `until`.
    fn load_bucket(&mut self, until: u64) {
        let overflow_bucket = self
            .overflow
            .first_key_value()
            .map_or(u64::MAX, |(&bucket, _)| bucket);
        let bucket = self.first_ring_bucket.min(overflow_bucket);
        if bucket > until >> self.bucket_shift || bucket == u64::MAX {
            // Draining with `u64::MAX` must not move the cursor past all later events.
            if until != u64::MAX {
                self.cursor = self.cursor.max(until >> self.bucket_shift);
            }
            return;
        }
        self.cursor = bucket;
        self.current_time = bucket << self.bucket_shift;
        if bucket == self.first_ring_bucket {
            let index = bucket as usize % BUCKET_COUNT;
            let events = std::mem::take(&mut self.ring[index]);
            let emptied = std::mem::replace(&mut self.current, events);
            if self.spare_buckets.len() < BUCKET_COUNT {
                self.spare_buckets.push(emptied);
            }
            self.occupied[index / 64] &= !(1 << (index % 64));
            self.first_ring_bucket = self.find_first_ring_bucket();
        }
        if bucket == overflow_bucket {
            // These were pushed before those of the ring.
            self.current
                .splice(..0, self.overflow.remove(&bucket).unwrap_or_default());
        }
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
    use std::collections::BTreeSet;

    use super::*;

    /// Time, origin and push order.
    type TestEvent = (u64, u16, usize);

    impl Event for TestEvent {
        fn get_time(&self) -> u64 {
            self.0
        }

        fn get_origin(&self) -> u16 {
            self.1
        }
    }

    #[test]
    fn handles_events_in_the_order_of_a_sorted_set() {
        for seed in 0..50 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut queue = EventQueue::new(1 << (seed % 10));
            let mut expected = BTreeSet::new();
            let mut now = 1000_u64;
            for step in 0..2000 {
                for index in 0..rng.usize(0..8) {
                    // Some events are late, some are beyond the ring, and many are simultaneous.
                    let range = 1 << rng.u32(0..24);
                    let time = (now - 500 + rng.u64(0..range)) & !((1 << rng.u32(0..8)) - 1);
                    let event = (time, rng.u16(..3), step * 8 + index);
                    queue.push(event);
                    expected.insert(event);
                }
                let range = 1 << rng.u32(0..20);
                now += rng.u64(0..range);
                while let Some(mut batch) = queue.start_batch(now) {
                    batch.handle_events(|event| {
                        assert!(event.is_some_and(|event| event.0 < now), "seed {seed}");
                        assert_eq!(event.take(), expected.pop_first(), "seed {seed}");
                    });
                    queue.finish_batch(batch);
                }
                let next_time = expected.first().map(|event| event.0);
                assert_eq!(queue.get_next_time(), next_time, "seed {seed}");
                assert!(next_time.is_none_or(|time| time >= now), "seed {seed}");
            }
        }
    }
}
