//! Reassembly buffers that are reused across long messages.
//!
//! The allocator returns large blocks to the kernel. That stalls the thread that drops a message for
//! about a millisecond, and the next message pays a page fault per 4 KiB. See
//! `journal/reassembly-buffers.md`.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::{MILLISECOND, Nanos, SECOND};

/// A pool frees the buffers that stay unused for a whole interval of this length.
pub const TRIM_INTERVAL_NS: Nanos = 5 * SECOND;
/// Freeing a long buffer stalls the engine, so it frees them this far apart.
const FREE_INTERVAL_NS: Nanos = 20 * MILLISECOND;
/// The allocator itself reuses shorter buffers.
const MIN_POOLED_BYTES: usize = 64 << 10;
/// Limit of the idle buffers of one pool.
const MAX_IDLE_BYTES: usize = 64 << 20;
/// Buffer sizes per doubling, which bounds a new buffer's unused part at a fifth.
const SIZES_PER_DOUBLING: usize = 4;

/// Idle reassembly buffers, most recently used last. Clones share them, because messages are dropped
/// on any thread.
#[derive(Clone, Default)]
pub struct BufferPool(Arc<Mutex<IdleBuffers>>);

#[derive(Default)]
struct IdleBuffers {
    buffers: Vec<Vec<u8>>,
    /// How many of the first buffers have been idle since the last two marks, older mark first.
    marked_counts: [usize; 2],
    mark_at: Nanos,
}

impl IdleBuffers {
    fn remove(&mut self, index: usize) -> Vec<u8> {
        for count in &mut self.marked_counts {
            *count -= usize::from(index < *count);
        }
        self.buffers.remove(index)
    }
}

impl std::fmt::Debug for BufferPool {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BufferPool").finish_non_exhaustive()
    }
}

impl BufferPool {
    fn lock_idle_buffers(&self) -> MutexGuard<'_, IdleBuffers> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns an empty buffer with room for `length` bytes, and for at most twice as many.
    pub fn allocate_buffer(&self, length: usize) -> Vec<u8> {
        if length < MIN_POOLED_BYTES {
            return Vec::with_capacity(length);
        }
        let capacity = length.next_multiple_of((1 << length.ilog2()) / SIZES_PER_DOUBLING);
        let mut idle = self.lock_idle_buffers();
        let position = idle
            .buffers
            .iter()
            .rposition(|buffer| (length..=2 * length).contains(&buffer.capacity()));
        let reused = position.map(|position| idle.remove(position));
        drop(idle);
        reused.unwrap_or_else(|| Vec::with_capacity(capacity))
    }

    /// Frees one buffer that has long been idle, and returns when to call this again.
    pub fn trim_buffers(&self, now: Nanos) -> Nanos {
        let mut idle = self.lock_idle_buffers();
        if now >= idle.mark_at {
            idle.marked_counts = [idle.marked_counts[1], idle.buffers.len()];
            idle.mark_at = now + TRIM_INTERVAL_NS;
        }
        let unused = (idle.marked_counts[0] > 0).then(|| idle.remove(0));
        drop(idle);
        now + unused.map_or(TRIM_INTERVAL_NS, |_| FREE_INTERVAL_NS)
    }

    /// Returns the contents of `buffer`, which becomes idle when the last clone is dropped.
    pub fn freeze_buffer(&self, buffer: Vec<u8>) -> Bytes {
        if (MIN_POOLED_BYTES..=MAX_IDLE_BYTES).contains(&buffer.capacity()) {
            Bytes::from_owner(PooledBuffer(buffer, self.clone()))
        } else {
            buffer.into()
        }
    }
}

struct PooledBuffer(Vec<u8>, BufferPool);

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        self.0.clear();
        let mut idle = self.1.lock_idle_buffers();
        idle.buffers.push(std::mem::take(&mut self.0));
        let mut kept_bytes = 0;
        let last_excess = idle.buffers.iter().rposition(|buffer| {
            kept_bytes += buffer.capacity();
            kept_bytes > MAX_IDLE_BYTES
        });
        let evicted: Vec<_> = (0..last_excess.map_or(0, |index| index + 1))
            .map(|_| idle.remove(0))
            .collect();
        // Freeing is slow, so it happens outside the lock.
        drop(idle);
        drop(evicted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unused_buffers_are_freed() {
        let pool = BufferPool::default();
        let create_message = |()| pool.freeze_buffer(pool.allocate_buffer(MIN_POOLED_BYTES));
        drop([(); 10].map(create_message));
        let mut now = 0;
        while now < 4 * TRIM_INTERVAL_NS {
            drop([(); 3].map(create_message));
            now = pool.trim_buffers(now);
        }
        assert_eq!(pool.lock_idle_buffers().buffers.len(), 3);
    }

    #[test]
    fn reused_buffers_are_empty_and_bounded() {
        let pool = BufferPool::default();
        let create_message = |length| {
            let mut buffer = pool.allocate_buffer(length);
            assert!(buffer.is_empty() && buffer.capacity() >= length);
            buffer.resize(length, 7);
            pool.freeze_buffer(buffer)
        };
        for _ in 0..2 {
            let messages: Vec<_> = (1..=40)
                .map(|index| create_message(index * 100_000))
                .collect();
            assert_eq!(messages[39].len(), 4_000_000);
        }
        let idle_bytes: usize = pool
            .lock_idle_buffers()
            .buffers
            .iter()
            .map(Vec::capacity)
            .sum();
        assert!((1..=MAX_IDLE_BYTES).contains(&idle_bytes));
    }
}
