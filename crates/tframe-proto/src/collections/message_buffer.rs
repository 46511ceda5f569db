//! Buffers that are reused across messages, and a reserve of them whose pages are already mapped.
//!
//! The allocator returns large blocks to the kernel. That stalls the thread that drops a message for
//! about a millisecond, and the next message pays a page fault per 4 KiB. A growing backlog pays them
//! too, just when the engine has no time. See `journal/reassembly-buffers.md`.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use bytes::Bytes;

use crate::limits::SHORT_MESSAGE_BYTES;
use crate::{MILLISECOND, Nanos, Payload, SECOND};

/// A pool frees the buffers that stay unused for a whole interval of this length.
pub const TRIM_INTERVAL_NS: Nanos = 5 * SECOND;
/// Freeing stalls the calling thread and interrupts all others, so it takes steps of this size.
const FREE_INTERVAL_NS: Nanos = 20 * MILLISECOND;
const FREE_STEP_BYTES: usize = 4 << 20;
/// Limit of the idle buffers of one pool, and what a thread that frees them adds to it.
const MAX_IDLE_BYTES: usize = 64 << 20;
const THREAD_IDLE_BYTES: usize = 192 << 20;

/// The capacity of class 0, which is for outgoing records.
pub const RECORD_BUFFER_BYTES: usize = 1460;
/// The other classes double from 2 KiB to 64 MiB.
const CLASS_COUNT: usize = 17;
const PAGE_BYTES: usize = 4096;

/// A smaller reserve is not worth waking a thread.
const MIN_RESERVE_BYTES: usize = 256 << 10;
/// The reserve of a class is at most this many buffers, within this range of bytes.
const MAX_RESERVE_COUNT: usize = 8;
const RESERVE_LIMIT_RANGE: (usize, usize) = (2 << 20, 32 << 20);
/// The same for records. It holds those of a stall of 20 ms at 500,000 messages a second.
const MAX_RECORD_RESERVE_BYTES: usize = 16 << 20;
/// `keep_full_reserve` covers the classes up to this capacity.
const MAX_FULL_RESERVE_CAPACITY: usize = 4 << 20;
/// An engine does without the pool if a class stays locked for this many attempts.
const MAX_LOCK_ATTEMPTS: usize = 256;

fn get_class_capacity(class: usize) -> usize {
    match class {
        0 => RECORD_BUFFER_BYTES,
        _ => SHORT_MESSAGE_BYTES << class,
    }
}

/// Returns the class of a long message of `length` bytes.
fn find_class(length: usize) -> Option<usize> {
    let class = (length.saturating_sub(1) / SHORT_MESSAGE_BYTES).checked_ilog2()? as usize + 1;
    (class < CLASS_COUNT).then_some(class)
}

/// Returns how many idle buffers a class keeps ready if `demand` were used in one trim interval.
fn compute_reserve(class: usize, demand: usize) -> usize {
    let capacity = get_class_capacity(class);
    // Engines keep their records, so that demand is a number in use. The others are taken in turn.
    let (count, max_bytes) = match class {
        0 => (2 * demand, MAX_RECORD_RESERVE_BYTES),
        _ => (
            demand / 4,
            (MAX_RESERVE_COUNT * capacity).clamp(RESERVE_LIMIT_RANGE.0, RESERVE_LIMIT_RANGE.1),
        ),
    };
    let count = count.min(max_bytes / capacity);
    count * usize::from(count * capacity >= MIN_RESERVE_BYTES)
}

#[derive(Default)]
struct SizeClass {
    /// Most recently used last.
    buffers: Vec<Vec<u8>>,
    reserve_count: usize,
    /// The least `reserve_count`, whatever the demand.
    min_reserve_count: usize,
    /// The buffers that were used, and the least number of idle ones, in the current trim interval.
    demand: usize,
    least_count: usize,
    /// How many buffers are still to be freed.
    excess_count: usize,
    is_refill_due: bool,
}

#[derive(Default)]
struct Shared {
    classes: [Mutex<SizeClass>; CLASS_COUNT],
    idle_bytes: AtomicUsize,
    /// `THREAD_IDLE_BYTES` while there is a waker, and otherwise 0.
    extra_bytes: AtomicUsize,
    mark_at: AtomicU64,
    waker: Mutex<Option<Waker>>,
    /// Whether the waker's thread will call `trim_buffers` again by itself.
    is_trim_scheduled: AtomicBool,
}

/// Idle buffers by size. Clones share them, because messages are dropped on any thread.
#[derive(Clone, Default)]
pub struct BufferPool(Arc<Shared>);

impl std::fmt::Debug for BufferPool {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BufferPool").finish_non_exhaustive()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl BufferPool {
    /// Never sleeps, even if the holder of the lock has been preempted.
    fn try_lock_class(&self, class: usize) -> Option<MutexGuard<'_, SizeClass>> {
        (0..MAX_LOCK_ATTEMPTS).find_map(|_| {
            let guard = self.0.classes[class].try_lock();
            guard.inspect_err(|_| std::hint::spin_loop()).ok()
        })
    }

    /// Sets the waker of a thread that then calls `refill_buffers` and `trim_buffers`, instead of the engines.
    pub fn set_waker(&self, waker: Option<Waker>) {
        (self.0.extra_bytes).store(waker.as_ref().map_or(0, |_| THREAD_IDLE_BYTES), Relaxed);
        *lock(&self.0.waker) = waker;
    }

    /// Keeps the largest reserve for messages of up to `max_length` bytes until `clear_buffers`, even
    /// without demand. Otherwise a load that starts abruptly takes page faults until the reserve has grown.
    pub fn keep_full_reserve(&self, max_length: usize) {
        let last_class = find_class(max_length.min(MAX_FULL_RESERVE_CAPACITY)).unwrap_or(0);
        for class in 0..=last_class {
            let (mut state, count) = (
                lock(&self.0.classes[class]),
                compute_reserve(class, 1 << 24),
            );
            (state.reserve_count, state.min_reserve_count) = (count, count);
            state.is_refill_due = true;
        }
    }

    /// Returns the addresses of each idle buffer.
    pub fn list_idle_ranges(&self) -> Vec<Range<usize>> {
        let get_range = |buffer: &Vec<u8>| {
            let start = buffer.as_ptr().addr();
            start..start + buffer.capacity()
        };
        (self.0.classes.iter())
            .flat_map(|class| Vec::from_iter(lock(class).buffers.iter().map(get_range)))
            .collect()
    }

    pub(crate) fn has_waker(&self) -> bool {
        self.0.extra_bytes.load(Relaxed) > 0
    }

    #[cfg(test)]
    pub(crate) fn get_idle_bytes(&self) -> usize {
        self.0.idle_bytes.load(Relaxed)
    }

    #[cold]
    fn wake_thread(&self) {
        let waker = lock(&self.0.waker).clone();
        waker.into_iter().for_each(Waker::wake);
    }

    /// `demand` is 1 if the buffer counts towards the reserve now, and otherwise 0.
    fn take_buffer(&self, class: usize, demand: usize) -> Vec<u8> {
        let capacity = get_class_capacity(class);
        let Some(mut state) = self.try_lock_class(class) else {
            return Vec::with_capacity(capacity);
        };
        let buffer = state.buffers.pop();
        state.least_count = state.least_count.min(state.buffers.len());
        state.demand += demand;
        state.reserve_count = (state.reserve_count).max(compute_reserve(class, state.demand));
        let needs_refill = 4 * state.buffers.len() < 3 * state.reserve_count
            && !std::mem::replace(&mut state.is_refill_due, true);
        drop(state);
        if needs_refill {
            self.wake_thread();
        }
        buffer
            .inspect(|_| _ = self.0.idle_bytes.fetch_sub(capacity, Relaxed))
            .unwrap_or_else(|| Vec::with_capacity(capacity))
    }

    /// Makes a buffer idle, or frees it. Returns whether it was kept.
    fn put_buffer(&self, class: usize, mut buffer: Vec<u8>) -> bool {
        let capacity = get_class_capacity(class);
        let has_room = self.0.idle_bytes.load(Relaxed) + capacity
            <= MAX_IDLE_BYTES + self.0.extra_bytes.load(Relaxed);
        let Some(mut state) = (has_room && buffer.capacity() == capacity)
            .then(|| self.try_lock_class(class))
            .flatten()
        else {
            return false;
        };
        buffer.clear();
        state.buffers.push(buffer);
        self.0.idle_bytes.fetch_add(capacity, Relaxed);
        drop(state);
        if !self.0.is_trim_scheduled.load(Relaxed) && !self.0.is_trim_scheduled.swap(true, Relaxed)
        {
            self.wake_thread();
        }
        true
    }

    /// Returns an empty buffer with room for `length` bytes, and for less than twice as many.
    pub fn allocate_buffer(&self, length: usize) -> Vec<u8> {
        self.allocate_with_demand(length, 1)
    }

    /// The same for a message that a peer has only announced. It counts towards the reserve at
    /// `add_received_demand`, so that a peer cannot make the pool map memory that it never fills.
    pub(crate) fn allocate_announced_buffer(&self, length: usize) -> Vec<u8> {
        self.allocate_with_demand(length, 0)
    }

    fn allocate_with_demand(&self, length: usize, demand: usize) -> Vec<u8> {
        find_class(length).map_or_else(
            || Vec::with_capacity(length),
            |class| self.take_buffer(class, demand),
        )
    }

    /// Records that an announced message of `length` bytes is complete.
    pub(crate) fn add_received_demand(&self, length: usize) {
        if let Some(mut state) = find_class(length).and_then(|class| self.try_lock_class(class)) {
            state.demand += 1;
        }
    }

    /// Returns the contents of `buffer`, which becomes idle when the last clone is dropped.
    pub fn freeze_buffer(&self, buffer: Vec<u8>) -> Bytes {
        match find_class(buffer.capacity()) {
            Some(class) => Bytes::from_owner(PooledBuffer {
                buffer,
                class,
                pool: self.clone(),
            }),
            None => buffer.into(),
        }
    }

    /// Like [`Payload::to_bytes`], with a copy in a buffer of the pool.
    pub fn share_payload(&self, payload: Payload<'_>) -> Bytes {
        let Payload::Slice(bytes) = payload else {
            return payload.to_bytes();
        };
        let mut buffer = self.allocate_buffer(bytes.len());
        buffer.extend_from_slice(bytes);
        self.freeze_buffer(buffer)
    }

    pub(super) fn allocate_record_buffer(&self) -> Vec<u8> {
        self.take_buffer(0, 1)
    }

    /// Keeps the reserve for an engine that has used `count` records in its last trim interval.
    pub(super) fn add_record_demand(&self, count: usize) {
        if let Some(mut state) = self.try_lock_class(0) {
            state.demand += count;
        }
    }

    /// Allocates the missing buffers of each reserve, and touches their pages.
    pub fn refill_buffers(&self) {
        let refill_class = |class: usize| {
            let mut state = lock(&self.0.classes[class]);
            state.is_refill_due &= state.buffers.len() < state.reserve_count;
            if !state.is_refill_due {
                return false;
            }
            drop(state);
            let mut buffer = vec![0; get_class_capacity(class)];
            let last_index = buffer.len() - 1;
            for index in (0..last_index).step_by(PAGE_BYTES).chain([last_index]) {
                buffer[index] = 1;
            }
            self.put_buffer(class, std::hint::black_box(buffer))
        };
        // The classes take turns, so that thousands of records do not delay the others.
        while (0..CLASS_COUNT)
            .filter(|&class| refill_class(class))
            .count()
            > 0
        {}
    }

    /// Frees some buffers that have long been idle. Returns when to call this again, or `None` if no
    /// buffer is idle.
    pub fn trim_buffers(&self, now: Nanos) -> Option<Nanos> {
        self.0.is_trim_scheduled.store(false, Relaxed);
        let is_interval_over = now >= self.0.mark_at.load(Relaxed);
        if is_interval_over {
            self.0.mark_at.store(now + TRIM_INTERVAL_NS, Relaxed);
        }
        let (mut freed_bytes, mut has_buffers) = (0, false);
        for (class, mutex) in self.0.classes.iter().enumerate() {
            let (mut state, capacity) = (lock(mutex), get_class_capacity(class));
            let idle_count = state.buffers.len();
            if is_interval_over {
                state.reserve_count = compute_reserve(class, std::mem::take(&mut state.demand))
                    .max(state.min_reserve_count);
                state.excess_count = std::mem::replace(&mut state.least_count, idle_count)
                    .saturating_sub(state.reserve_count);
            }
            state.excess_count =
                (state.excess_count).min(idle_count.saturating_sub(state.reserve_count));
            let count = (state.excess_count).min(
                FREE_STEP_BYTES
                    .saturating_sub(freed_bytes)
                    .div_ceil(capacity),
            );
            let unused = state.buffers.split_off(idle_count - count);
            state.excess_count -= count;
            state.least_count = state.least_count.saturating_sub(count);
            has_buffers |= count < idle_count;
            freed_bytes += count * capacity;
            // Freeing is slow, so it happens outside the lock.
            drop(state);
            drop(unused);
        }
        self.0.idle_bytes.fetch_sub(freed_bytes, Relaxed);
        self.0.is_trim_scheduled.fetch_or(has_buffers, Relaxed);
        has_buffers.then(|| match freed_bytes {
            ..FREE_STEP_BYTES => self.0.mark_at.load(Relaxed),
            _ => now + FREE_INTERVAL_NS,
        })
    }

    /// Frees all idle buffers, and forgets the demand.
    pub fn clear_buffers(&self) {
        for (class, mutex) in self.0.classes.iter().enumerate() {
            let state = std::mem::take(&mut *lock(mutex));
            (self.0.idle_bytes).fetch_sub(state.buffers.len() * get_class_capacity(class), Relaxed);
        }
    }
}

struct PooledBuffer {
    buffer: Vec<u8>,
    class: usize,
    pool: BufferPool,
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        (self.pool).put_buffer(self.class, std::mem::take(&mut self.buffer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_idle_buffers(pool: &BufferPool, length: usize) -> usize {
        let class = find_class(length).unwrap();
        lock(&pool.0.classes[class]).buffers.len()
    }

    #[test]
    fn only_unused_buffers_are_freed() {
        let pool = BufferPool::default();
        let create_message = |()| pool.freeze_buffer(pool.allocate_buffer(64 << 10));
        drop([(); 10].map(create_message));
        let mut now = 0;
        while now < 4 * TRIM_INTERVAL_NS {
            drop([(); 3].map(create_message));
            now = pool.trim_buffers(now).unwrap();
        }
        assert_eq!(count_idle_buffers(&pool, 64 << 10), 3);
    }

    #[test]
    fn reused_buffers_are_empty_and_bounded() {
        let pool = BufferPool::default();
        let create_message = |length| {
            let mut buffer = pool.allocate_buffer(length);
            assert!(buffer.is_empty() && (length..2 * length).contains(&buffer.capacity()));
            buffer.resize(length, 7);
            pool.freeze_buffer(buffer)
        };
        for _ in 0..2 {
            let messages: Vec<_> = (1..=80)
                .map(|index| create_message(index * 100_000))
                .collect();
            assert_eq!(messages[39].len(), 4_000_000);
        }
        let idle_bytes: usize = (pool.0.classes.iter())
            .map(|class| lock(class).buffers.iter().map(Vec::capacity).sum::<usize>())
            .sum();
        assert!((1..=MAX_IDLE_BYTES).contains(&idle_bytes));
        assert_eq!(pool.get_idle_bytes(), idle_bytes);
    }

    #[test]
    fn reserve_follows_the_demand_and_ends_with_it() {
        const LENGTH: usize = 1 << 20;
        let pool = BufferPool::default();
        let mut messages = vec![pool.allocate_buffer(LENGTH)];
        pool.refill_buffers();
        assert_eq!(count_idle_buffers(&pool, LENGTH), 0);
        for _ in 0..100 {
            messages.push(pool.allocate_buffer(LENGTH));
            pool.refill_buffers();
        }
        assert!((6..=MAX_RESERVE_COUNT).contains(&count_idle_buffers(&pool, LENGTH)));
        let last_time = std::iter::successors(Some(0), |&now| pool.trim_buffers(now)).last();
        assert!(last_time < Some(3 * TRIM_INTERVAL_NS));
        assert_eq!(count_idle_buffers(&pool, LENGTH), 0);
    }

    #[test]
    fn full_reserve_needs_no_demand_and_outlasts_trimming() {
        let pool = BufferPool::default();
        pool.keep_full_reserve(1 << 20);
        pool.refill_buffers();
        (0..4).for_each(|index| _ = pool.trim_buffers(index * TRIM_INTERVAL_NS));
        let counts = [1 << 20, 2 << 20].map(|length| count_idle_buffers(&pool, length));
        assert_eq!(counts, [MAX_RESERVE_COUNT, 0]);
    }

    #[test]
    fn announced_messages_build_a_reserve_only_if_they_arrive() {
        const LENGTH: usize = 1 << 20;
        for (arrives, expected) in [(false, 0..=0), (true, 6..=MAX_RESERVE_COUNT)] {
            let pool = BufferPool::default();
            for _ in 0..100 {
                drop(pool.allocate_announced_buffer(LENGTH));
                if arrives {
                    pool.add_received_demand(LENGTH);
                }
                pool.refill_buffers();
            }
            assert!(expected.contains(&count_idle_buffers(&pool, LENGTH)));
        }
    }

    #[test]
    fn locked_class_does_not_block() {
        let pool = BufferPool::default();
        let _guard = lock(&pool.0.classes[find_class(5000).unwrap()]);
        assert_eq!(
            pool.share_payload(Payload::Slice(&[7; 5000])),
            [7; 5000][..]
        );
    }
}
