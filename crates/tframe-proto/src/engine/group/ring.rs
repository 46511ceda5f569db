//! A single-producer ring for the frequent hand-offs from one engine to another.

use rtrb::{Consumer, Producer, PushError, RingBuffer};

use crate::collections::prefetch_range;

/// An engine cycles through two rings for each other engine, and all of them must fit its cache.
/// A larger backlog goes to the locked queue, whose cost it then divides among many hand-offs.
const RING_LENGTH: usize = 32;
const RING_BYTES: usize = 16 << 10;
/// How far the writer prefetches for the next hand-off. The reader has used that memory last.
const WRITE_PREFETCH_BYTES: usize = 768;

pub(super) struct RingWriter<T> {
    /// Each with the length of its bytes.
    handoffs: Producer<(T, usize)>,
    bytes: Producer<u8>,
}

pub(super) struct RingReader<T> {
    handoffs: Consumer<(T, usize)>,
    bytes: Consumer<u8>,
}

pub(super) fn create_ring<T>() -> (RingWriter<T>, RingReader<T>) {
    let ((handoffs, read_handoffs), (bytes, read_bytes)) =
        (RingBuffer::new(RING_LENGTH), RingBuffer::new(RING_BYTES));
    let reader = RingReader {
        handoffs: read_handoffs,
        bytes: read_bytes,
    };
    (RingWriter { handoffs, bytes }, reader)
}

/// Starts to load at most `count` of the slots that `producer` writes next.
#[inline(always)]
fn prefetch_slots<T>(producer: &mut Producer<T>, count: usize) {
    if let Ok(mut chunk) = producer.write_chunk_uninit(count.min(producer.cached_slots())) {
        let slots = chunk.as_mut_slices().0;
        for offset in (0..size_of_val(slots)).step_by(64) {
            branches::prefetch_write_data::<u8, 0>(slots.as_ptr().wrapping_byte_add(offset).cast());
        }
    }
}

impl<T> RingWriter<T> {
    /// Publishes `handoff` and its `bytes`, or returns it if they do not fit.
    #[inline]
    pub(super) fn try_push(&mut self, handoff: T, bytes: &[u8]) -> Result<(), T> {
        if self.handoffs.is_full() || self.bytes.push_entire_slice(bytes).is_err() {
            return Err(handoff);
        }
        (self.handoffs.push((handoff, bytes.len())))
            .map_err(|PushError::Full((handoff, _))| handoff)?;
        prefetch_slots(&mut self.handoffs, 1);
        prefetch_slots(&mut self.bytes, WRITE_PREFETCH_BYTES);
        Ok(())
    }
}

impl<T> RingReader<T> {
    #[inline(always)]
    pub(super) fn has_handoffs(&self) -> bool {
        !self.handoffs.is_empty()
    }

    /// Starts to load the published bytes, so that their cache misses overlap with those of other rings.
    #[inline]
    pub(super) fn prefetch_bytes(&mut self) {
        if let Ok(chunk) = self.bytes.read_chunk(self.bytes.slots()) {
            let bytes = chunk.as_slices().0;
            prefetch_range(bytes.as_ptr(), bytes.len().min(2 * WRITE_PREFETCH_BYTES));
        }
    }

    /// Appends all that has been published to `handoffs` and `bytes`.
    #[inline]
    pub(super) fn take_handoffs(&mut self, handoffs: &mut Vec<T>, bytes: &mut Vec<u8>) {
        let mut byte_count = 0;
        if let Ok(chunk) = self.handoffs.read_chunk(self.handoffs.slots()) {
            handoffs.extend(chunk.into_iter().map(|(handoff, length)| {
                byte_count += length;
                handoff
            }));
        }
        let chunk = (self.bytes.read_chunk(byte_count)).expect("bytes precede their hand-off");
        let (first, second) = chunk.as_slices();
        bytes.extend_from_slice(first);
        bytes.extend_from_slice(second);
        chunk.commit_all();
    }
}
