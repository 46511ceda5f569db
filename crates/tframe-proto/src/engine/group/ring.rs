//! A single-producer ring for the frequent hand-offs from one engine to another.
//!
//! Hand-offs and their bytes share one sequence of slots, so a batch changes one position, and its reader
//! waits for two cache misses in sequence: that position, and then all slots at once.

use rtrb::{Consumer, Producer, RingBuffer};

use crate::collections::prefetch_range;

/// An engine cycles through two rings for each other engine, and all of them must fit its cache.
/// A larger backlog goes to the locked queue, whose cost it then divides among many hand-offs.
const RING_LENGTH: usize = 128;
/// With its length and discriminant, a slot of bytes fills three cache lines.
const SLOT_BYTES: usize = 184;
const READ_PREFETCH_BYTES: usize = 2048;

#[repr(align(64))]
enum Slot<T> {
    Handoff(T),
    /// A part of a batch's bytes, and its length without the padding.
    Bytes([u8; SLOT_BYTES], u8),
}

pub(super) struct RingWriter<T>(Producer<Slot<T>>);

pub(super) struct RingReader<T>(Consumer<Slot<T>>);

pub(super) fn create_ring<T>() -> (RingWriter<T>, RingReader<T>) {
    let (producer, consumer) = RingBuffer::new(RING_LENGTH);
    (RingWriter(producer), RingReader(consumer))
}

/// Returns how many slots `handoffs` and their `bytes` take.
#[inline(always)]
pub(super) fn count_slots<T>(handoffs: &[T], bytes: &[u8]) -> usize {
    handoffs.len() + bytes.len().div_ceil(SLOT_BYTES)
}

impl<T> RingWriter<T> {
    /// Empties `handoffs` and their `bytes` into the ring, or returns false if they do not fit.
    #[inline]
    pub(super) fn try_push(&mut self, handoffs: &mut Vec<T>, bytes: &mut Vec<u8>) -> bool {
        let length = bytes.len();
        let Ok(chunk) = self.0.write_chunk_uninit(count_slots(handoffs, bytes)) else {
            return false;
        };
        bytes.resize(length.next_multiple_of(SLOT_BYTES), 0);
        let byte_slots = (bytes.as_chunks().0.iter().enumerate()).map(|(index, part)| {
            Slot::Bytes(*part, (length - index * SLOT_BYTES).min(SLOT_BYTES) as u8)
        });
        chunk.fill_from_iter(handoffs.drain(..).map(Slot::Handoff).chain(byte_slots));
        bytes.clear();
        true
    }

    /// Starts to take the free slots from `start` to `end` from the reader's cache. That cannot be
    /// done ahead of the batch, because the reader's hardware prefetcher takes the slots after the last one.
    #[inline(always)]
    pub(super) fn prefetch_slots(&mut self, start: usize, end: usize) {
        if let Ok(mut chunk) = self.0.write_chunk_uninit(end.min(self.0.cached_slots())) {
            let (first, second) = chunk.as_mut_slices();
            for slot in first.iter().chain(&*second).skip(start) {
                for offset in (0..size_of_val(slot)).step_by(64) {
                    let line = slot.as_ptr().wrapping_byte_add(offset);
                    branches::prefetch_write_data::<u8, 0>(line.cast());
                }
            }
        }
    }
}

impl<T> RingReader<T> {
    /// Loads the writer's position. It has no branch on that, so the cache misses of several rings overlap.
    #[inline(always)]
    pub(super) fn poll_slots(&self) -> bool {
        self.0.slots() > 0
    }

    /// Starts to load the slots that the last poll has found.
    #[inline]
    pub(super) fn prefetch_slots(&mut self) {
        if let Ok(chunk) = self.0.read_chunk(self.0.cached_slots()) {
            for slots in <[_; 2]>::from(chunk.as_slices()) {
                let length = size_of_val(slots).min(READ_PREFETCH_BYTES);
                prefetch_range(slots.as_ptr().cast(), length);
            }
        }
    }

    /// Appends the slots that the last poll has found to `handoffs` and `bytes`.
    #[inline]
    pub(super) fn take_slots(&mut self, handoffs: &mut Vec<T>, bytes: &mut Vec<u8>) {
        // Committing an empty chunk would take the position's cache line from the writer.
        if let count @ 1.. = self.0.cached_slots()
            && let Ok(chunk) = self.0.read_chunk(count)
        {
            for slot in chunk {
                match slot {
                    Slot::Handoff(handoff) => handoffs.push(handoff),
                    Slot::Bytes(part, length) => {
                        let end = bytes.len() + usize::from(length);
                        bytes.extend_from_slice(&part);
                        bytes.truncate(end);
                    }
                }
            }
        }
    }
}
