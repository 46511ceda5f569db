//! The queue of one engine's hand-offs: a locked batch that all engines write, and a ring from each.
//!
//! A writer uses its ring only while the batch is empty, and the reader empties the rings before the batch,
//! under its lock. So each writer's hand-offs keep their order, and those in the batch also keep their order
//! with all that any engine has sent before or posts afterwards.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, fence};
use std::sync::{Mutex, MutexGuard, PoisonError, RwLock, TryLockError};
use std::task::Waker;

use super::ring::{RingReader, RingWriter, count_slots, create_ring};
use crate::collections::prefetch_range;

/// Packets are not forwarded to a queue that holds this much. Other hand-offs are bounded by budgets.
const MAX_QUEUE_LENGTH: usize = 8192;
/// A batch with room for more hand-offs or bytes than this has held a backlog.
const SPARE_LENGTH: usize = 256;
const SPARE_BYTES: usize = 64 << 10;
/// A batch is trimmed if it has room for this many times the recent peak.
const TRIM_RATIO: usize = 16;
/// How far the reader of a batch prefetches. Another core has written it.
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
        self.handoffs.push(handoff);
        self.bytes.extend_from_slice(bytes);
    }

    /// Moves all of `other` behind this batch's hand-offs.
    fn append(&mut self, other: &mut Self) {
        self.handoffs.append(&mut other.handoffs);
        self.bytes.append(&mut other.bytes);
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

/// The hand-offs that an engine has taken from its queue, and has yet to run.
pub struct TakenBatch<T> {
    pub handoffs: VecDeque<T>,
    pub bytes: Vec<u8>,
    /// The bytes of the hand-offs that have run.
    pub read_length: usize,
}

impl<T> Default for TakenBatch<T> {
    fn default() -> Self {
        Batch::default().into()
    }
}

impl<T> From<Batch<T>> for TakenBatch<T> {
    #[inline]
    fn from(Batch { handoffs, bytes }: Batch<T>) -> Self {
        Self {
            handoffs: handoffs.into(),
            bytes,
            read_length: 0,
        }
    }
}

impl<T> TakenBatch<T> {
    /// Lets `update` use the buffers of a batch without hand-offs.
    #[inline]
    pub(super) fn reuse_buffers(&mut self, update: impl FnOnce(&mut Batch<T>)) {
        if self.handoffs.is_empty() {
            let Self {
                mut handoffs,
                mut bytes,
                ..
            } = std::mem::take(self);
            // This also rewinds it, so that the conversion moves nothing.
            handoffs.clear();
            bytes.clear();
            let mut batch = Batch {
                handoffs: handoffs.into(),
                bytes,
            };
            update(&mut batch);
            *self = batch.into();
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
    /// Whether the reader checks its rings before it next waits, so that their writers need not wake it.
    is_polling: AtomicBool,
    /// Rings that the reader has not seen. It is locked after `batch`.
    new_rings: Mutex<Vec<RingReader<T>>>,
    waker: RwLock<Option<Waker>>,
}

impl<T> Default for HandoffQueue<T> {
    fn default() -> Self {
        Self {
            batch: Mutex::default(),
            has_handoffs: false.into(),
            is_full: false.into(),
            is_polling: false.into(),
            new_rings: Mutex::default(),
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
    fn send_batch(&self, unsent: &mut Batch<T>, must_wait: bool) -> bool {
        let Some(mut batch) = self.lock_batch(must_wait) else {
            return false;
        };
        let was_empty = batch.handoffs.is_empty();
        // An enlarged batch stays with its reader. Otherwise each of them would grow, with page faults.
        if was_empty && !batch.is_enlarged() {
            std::mem::swap(&mut *batch, unsent);
        } else {
            batch.append(unsent);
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

    fn open_ring(&self) -> RingWriter<T> {
        let (writer, reader) = create_ring();
        let batch = self.lock_batch(true);
        super::lock(&self.new_rings).push(reader);
        self.has_handoffs.store(true, SeqCst);
        drop(batch);
        self.wake_engine();
        writer
    }

    pub(super) fn trim_buffers(&self, peak_length: usize) {
        if let Some(mut batch) = self.lock_batch(false) {
            batch.trim_buffers(peak_length);
        }
    }
}

/// One engine's end of another's queue.
pub(super) struct QueueWriter<T> {
    /// Posted since the last flush.
    pub unsent: Batch<T>,
    /// Whether one of those must keep its order with the hand-offs of other engines.
    needs_lock: bool,
    ring: Option<RingWriter<T>>,
    /// Whether the ring has got a batch since the last `notify_reader`.
    is_notification_due: bool,
}

impl<T> Default for QueueWriter<T> {
    fn default() -> Self {
        Self {
            unsent: Batch::default(),
            needs_lock: false,
            ring: None,
            is_notification_due: false,
        }
    }
}

impl<T> QueueWriter<T> {
    /// Posts a hand-off that may take the ring.
    #[inline]
    pub fn post_handoff(&mut self, handoff: T, bytes: &[u8]) {
        let start = count_slots(&self.unsent.handoffs, &self.unsent.bytes);
        self.unsent.push_with_bytes(handoff, bytes);
        if let Some(ring) = &mut self.ring {
            ring.prefetch_slots(
                start,
                count_slots(&self.unsent.handoffs, &self.unsent.bytes),
            );
        }
    }

    /// Posts a hand-off that must pass through the locked batch.
    pub fn post_ordered(&mut self, handoff: T, bytes: &[u8]) {
        self.needs_lock = true;
        self.unsent.push_with_bytes(handoff, bytes);
    }

    /// Moves the posted hand-offs to the ring, if they may take it and fit. Returns whether
    /// `notify_reader` is due.
    #[inline]
    pub fn write_ring(&mut self, queue: &HandoffQueue<T>) -> bool {
        if !self.unsent.handoffs.is_empty() && !self.needs_lock {
            let ring = self.ring.get_or_insert_with(|| queue.open_ring());
            let Batch { handoffs, bytes } = &mut self.unsent;
            self.is_notification_due |=
                !queue.has_handoffs.load(Acquire) && ring.try_push(handoffs, bytes);
        }
        self.is_notification_due
    }

    /// Wakes the reader of new hand-offs in the ring, unless it is polling. A `SeqCst` fence must follow
    /// `write_ring`; it pairs with the one in `QueueReader::set_polling`.
    #[inline]
    pub fn notify_reader(&mut self, queue: &HandoffQueue<T>) {
        if std::mem::take(&mut self.is_notification_due) && !queue.is_polling.load(Relaxed) {
            queue.wake_engine();
        }
    }

    /// Moves the posted hand-offs to the locked batch. Returns false if it has not waited for the lock.
    pub fn write_locked(&mut self, queue: &HandoffQueue<T>, must_wait: bool) -> bool {
        let is_sent = queue.send_batch(&mut self.unsent, must_wait);
        self.needs_lock &= !is_sent;
        is_sent
    }
}

/// An engine's end of its own queue.
pub(super) struct QueueReader<T> {
    rings: Vec<RingReader<T>>,
    /// Is exchanged for the locked batch. A large one waits here while the rings' hand-offs run.
    pub spare: Batch<T>,
}

impl<T> Default for QueueReader<T> {
    fn default() -> Self {
        Self {
            rings: Vec::new(),
            spare: Batch::default(),
        }
    }
}

impl<T> QueueReader<T> {
    #[inline(always)]
    pub fn has_handoffs(&self, queue: &HandoffQueue<T>) -> bool {
        queue.has_handoffs() | self.poll_rings()
    }

    #[inline(always)]
    fn poll_rings(&self) -> bool {
        (self.rings.iter()).fold(false, |has_slots, ring| has_slots | ring.poll_slots())
    }

    /// After a change to false, each hand-off shows in `has_handoffs` or wakes the engine.
    #[inline]
    pub fn set_polling(&self, queue: &HandoffQueue<T>, is_polling: bool) {
        if queue.is_polling.load(Relaxed) != is_polling {
            queue.is_polling.store(is_polling, Relaxed);
            fence(SeqCst);
        }
    }

    /// Fills `empty` from `spare`, or else from the queue. Unless it `must_wait`, it leaves a locked batch.
    pub fn take_handoffs(
        &mut self,
        queue: &HandoffQueue<T>,
        empty: &mut Batch<T>,
        must_wait: bool,
    ) {
        if !self.spare.handoffs.is_empty() {
            return self.take_spare(empty);
        }
        let batch = (queue.has_handoffs().then(|| queue.lock_batch(must_wait))).flatten();
        if batch.is_some() {
            self.rings.append(&mut super::lock(&queue.new_rings));
        }
        if self.poll_rings() {
            self.rings.iter_mut().for_each(RingReader::prefetch_slots);
            (self.rings.iter_mut())
                .for_each(|ring| ring.take_slots(&mut empty.handoffs, &mut empty.bytes));
        }
        let Some(mut batch) = batch else { return };
        std::mem::swap(&mut *batch, &mut self.spare);
        queue.has_handoffs.store(false, Release);
        queue.is_full.store(false, Relaxed);
        drop(batch);
        if empty.handoffs.is_empty() {
            self.take_spare(empty);
        } else if self.spare.handoffs.len() <= SPARE_LENGTH {
            empty.append(&mut self.spare);
        }
    }

    fn take_spare(&mut self, empty: &mut Batch<T>) {
        std::mem::swap(empty, &mut self.spare);
        let (handoffs, bytes) = (&empty.handoffs[..], &empty.bytes[..]);
        prefetch_range(
            handoffs.as_ptr().cast(),
            size_of_val(handoffs).min(READ_PREFETCH_BYTES),
        );
        prefetch_range(bytes.as_ptr(), bytes.len().min(READ_PREFETCH_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn ring_wakes_only_a_reader_that_is_not_polling() {
        let (queue, counter) = (HandoffQueue::default(), Arc::new(WakeCounter::default()));
        let (mut writer, mut reader) = (QueueWriter::default(), QueueReader::default());
        writer.ring = Some(queue.open_ring());
        reader.take_handoffs(&queue, &mut Batch::default(), true);
        queue.set_waker(counter.clone().into());
        for (is_polling, expected_count) in [(true, 0), (false, 1)] {
            reader.set_polling(&queue, is_polling);
            writer.post_handoff((), b"");
            assert!(writer.write_ring(&queue));
            writer.notify_reader(&queue);
            assert!(reader.has_handoffs(&queue) && !queue.has_handoffs());
            assert_eq!(counter.0.load(Relaxed), expected_count);
        }
    }

    /// The threads take turns to send consecutive numbers, so each send precedes the next post.
    #[test]
    fn no_handoff_overtakes_a_locked_one_or_one_of_its_own_writer() {
        const HANDOFF_COUNT: usize = 20_000;
        let get_bytes = |number: usize| vec![number as u8; number * 37 % 1500];
        let (queue, next_number) = (HandoffQueue::default(), Mutex::new(0));
        let run_writer = |index: usize| {
            let mut writer = QueueWriter::default();
            loop {
                let mut number = next_number.lock().unwrap();
                if *number == HANDOFF_COUNT {
                    return;
                }
                let (is_locked, bytes) = (*number % 23 == 0, get_bytes(*number));
                let handoff = (*number, index, is_locked);
                match is_locked {
                    true => writer.post_ordered(handoff, &bytes),
                    false => writer.post_handoff(handoff, &bytes),
                }
                writer.write_ring(&queue);
                if !writer.unsent.handoffs.is_empty() {
                    writer.write_locked(&queue, true);
                }
                *number += 1;
                drop(number);
                std::thread::yield_now();
            }
        };
        let (mut reader, mut received) = (QueueReader::default(), Batch::default());
        std::thread::scope(|scope| {
            for index in 0..3 {
                scope.spawn(move || run_writer(index));
            }
            while received.handoffs.len() < HANDOFF_COUNT {
                let mut batch = Batch::default();
                reader.take_handoffs(&queue, &mut batch, false);
                received.append(&mut batch);
                std::thread::yield_now();
            }
        });
        let (mut unread, mut last_numbers) = (&received.bytes[..], [None; 3]);
        for (position, &(number, index, is_locked)) in received.handoffs.iter().enumerate() {
            let expected = get_bytes(number);
            assert_eq!(split_bytes(&mut unread, expected.len()), expected);
            assert!(last_numbers[index].replace(number) < Some(number));
            let is_latest = last_numbers.iter().max() == Some(&Some(number));
            assert!(!is_locked || (position == number && is_latest), "{number}");
        }
    }

    #[test]
    fn locked_queue_delays_a_batch_and_keeps_the_order() {
        let (queue, mut unsent, mut taken) =
            (HandoffQueue::default(), Batch::default(), Batch::default());
        let mut reader = QueueReader::default();
        unsent.push_with_bytes(1, b"a");
        assert!(queue.send_batch(&mut unsent, false));
        unsent.push_with_bytes(2, b"bc");
        let guard = queue.batch.lock();
        assert!(!queue.send_batch(&mut unsent, false));
        reader.take_handoffs(&queue, &mut taken, false);
        assert!(taken.handoffs.is_empty() && queue.has_handoffs());
        drop(guard);
        assert!(queue.send_batch(&mut unsent, false));
        reader.take_handoffs(&queue, &mut taken, false);
        assert_eq!(
            (&taken.handoffs[..], &taken.bytes[..]),
            (&[1, 2][..], &b"abc"[..])
        );
        assert!(unsent.bytes.is_empty() && !queue.has_handoffs());
    }
}
