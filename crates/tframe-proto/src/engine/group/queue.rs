//! The queue of one engine's hand-offs, which all engines write.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError, RwLock, TryLockError};
use std::task::Waker;

use crate::collections::prefetch_range;

/// Packets are not forwarded to a queue that holds this much. Other hand-offs are bounded by budgets.
const MAX_QUEUE_LENGTH: usize = 8192;
/// A batch with room for more hand-offs or bytes than this has held a backlog.
const SPARE_LENGTH: usize = 256;
const SPARE_BYTES: usize = 64 << 10;
/// A batch is trimmed if it has room for this many times the recent peak.
const TRIM_RATIO: usize = 16;
/// How far the writer and the reader of a batch prefetch. Another core has used its memory last.
const WRITE_PREFETCH_BYTES: usize = 1024;
const READ_PREFETCH_BYTES: usize = 4096;

/// Hand-offs, and the bytes that belong to them in the same order. Engines exchange whole batches, so
/// a hand-off needs no allocation or reference count.
pub struct Batch<T> {
    pub handoffs: Vec<T>,
    pub bytes: Vec<u8>,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self {
            handoffs: Vec::new(),
            bytes: Vec::new(),
        }
    }
}

impl<T> Batch<T> {
    pub(super) fn is_full(&self) -> bool {
        self.handoffs.len() >= MAX_QUEUE_LENGTH
    }

    #[inline]
    pub(super) fn push_with_bytes(&mut self, handoff: T, bytes: &[u8]) {
        let end = self.bytes.as_ptr_range().end;
        for offset in (0..bytes.len().min(WRITE_PREFETCH_BYTES)).step_by(64) {
            branches::prefetch_write_data::<u8, 0>(end.wrapping_add(offset));
        }
        self.handoffs.push(handoff);
        self.bytes.extend_from_slice(bytes);
    }

    fn is_enlarged(&self) -> bool {
        self.handoffs.capacity() > SPARE_LENGTH || self.bytes.capacity() > SPARE_BYTES
    }

    /// Frees the memory that an earlier backlog has left. A recent batch had `peak_length` hand-offs.
    pub fn trim_buffers(&mut self, peak_length: usize) {
        if TRIM_RATIO * peak_length < self.handoffs.capacity() {
            self.handoffs.shrink_to(SPARE_LENGTH);
            self.bytes.shrink_to(SPARE_BYTES);
        }
    }
}

/// Removes the first `length` bytes of a batch's `unread` ones, and prefetches those that follow.
#[inline]
pub fn split_bytes<'a>(unread: &mut &'a [u8], length: usize) -> &'a [u8] {
    let later = unread.get(READ_PREFETCH_BYTES..).unwrap_or_default();
    prefetch_range(
        later.as_ptr(),
        later.len().min(length).min(READ_PREFETCH_BYTES),
    );
    let bytes;
    (bytes, *unread) = unread.split_at(length);
    bytes
}

#[repr(align(128))]
pub(super) struct HandoffQueue<T> {
    batch: Mutex<Batch<T>>,
    has_handoffs: AtomicBool,
    is_full: AtomicBool,
    waker: RwLock<Option<Waker>>,
}

impl<T> Default for HandoffQueue<T> {
    fn default() -> Self {
        Self {
            batch: Mutex::default(),
            has_handoffs: false.into(),
            is_full: false.into(),
            waker: RwLock::default(),
        }
    }
}

impl<T> HandoffQueue<T> {
    /// The holder of the lock may have been preempted, so an engine waits only if it `must_wait`.
    /// A panic on another engine leaves the batch usable.
    fn lock_batch(&self, must_wait: bool) -> Option<MutexGuard<'_, Batch<T>>> {
        match self.batch.try_lock() {
            Ok(batch) => Some(batch),
            Err(TryLockError::WouldBlock) if !must_wait => None,
            Err(_) => Some(self.batch.lock().unwrap_or_else(PoisonError::into_inner)),
        }
    }

    pub(super) fn set_waker(&self, waker: Waker) {
        *self.waker.write().unwrap_or_else(PoisonError::into_inner) = Some(waker);
    }

    pub(super) fn wake_engine(&self) {
        if let Some(waker) = &*self.waker.read().unwrap_or_else(PoisonError::into_inner) {
            waker.wake_by_ref();
        }
    }

    #[inline(always)]
    pub(super) fn has_handoffs(&self) -> bool {
        self.has_handoffs.load(SeqCst)
    }

    pub(super) fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Empties `unsent` into the queue. Returns false if it has not waited for the lock.
    pub(super) fn send_batch(&self, unsent: &mut Batch<T>, must_wait: bool) -> bool {
        let Some(mut batch) = self.lock_batch(must_wait) else {
            return false;
        };
        let was_empty = batch.handoffs.is_empty();
        // An enlarged batch stays with its reader. Otherwise each of them would grow, with page faults.
        if was_empty && !batch.is_enlarged() {
            std::mem::swap(&mut *batch, unsent);
        } else {
            batch.handoffs.append(&mut unsent.handoffs);
            batch.bytes.append(&mut unsent.bytes);
        }
        if was_empty {
            self.has_handoffs.store(true, SeqCst);
        }
        self.is_full.store(batch.is_full(), Relaxed);
        drop(batch);
        if was_empty {
            self.wake_engine();
        }
        true
    }

    /// Exchanges the queue's contents for `empty`, unless it has not waited for the lock.
    pub(super) fn take_batch(&self, empty: &mut Batch<T>, must_wait: bool) {
        let Some(mut batch) = self.lock_batch(must_wait) else {
            return;
        };
        std::mem::swap(&mut *batch, empty);
        self.has_handoffs.store(false, Relaxed);
        self.is_full.store(false, Relaxed);
        drop(batch);
        let (handoffs, bytes) = (&empty.handoffs[..], &empty.bytes[..]);
        prefetch_range(
            handoffs.as_ptr().cast(),
            size_of_val(handoffs).min(READ_PREFETCH_BYTES),
        );
        prefetch_range(bytes.as_ptr(), bytes.len().min(READ_PREFETCH_BYTES));
    }

    pub(super) fn trim_buffers(&self, peak_length: usize) {
        if let Some(mut batch) = self.lock_batch(false) {
            batch.trim_buffers(peak_length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn locked_queue_delays_a_batch_and_keeps_the_order() {
        let (queue, mut unsent, mut taken) =
            (HandoffQueue::default(), Batch::default(), Batch::default());
        unsent.push_with_bytes(1, b"a");
        assert!(queue.send_batch(&mut unsent, false));
        unsent.push_with_bytes(2, b"bc");
        let guard = queue.batch.lock();
        assert!(!queue.send_batch(&mut unsent, false));
        queue.take_batch(&mut taken, false);
        assert!(taken.handoffs.is_empty() && queue.has_handoffs());
        drop(guard);
        assert!(queue.send_batch(&mut unsent, false));
        queue.take_batch(&mut taken, false);
        assert_eq!(
            (&taken.handoffs[..], &taken.bytes[..]),
            (&[1, 2][..], &b"abc"[..])
        );
        assert!(unsent.bytes.is_empty() && !queue.has_handoffs());
    }
}
