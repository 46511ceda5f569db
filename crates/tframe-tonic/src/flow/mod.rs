//! Ordering and flow control of one direction of a stream, without I/O.
//!
//! A frame occupies its payload's length plus `FRAME_CHARGE` in the stream's offsets. The bound per peer
//! counts bytes that were sent and not read, instead of granted credit, so an idle stream uses none of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tframe::SHORT_MESSAGE_BYTES;

use crate::StreamError;
use crate::wire::{Chunk, ChunkKind, Control};

/// Bounds the number of frames in a window.
const FRAME_CHARGE: u64 = 64;
const INITIAL_WINDOW_BYTES: u64 = 256 << 10;
const MIN_WINDOW_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// What each stream may have unread outside the pool, so that unread streams never block another.
pub const RESERVED_BYTES: u64 = 4 << 10;
/// What all streams to one peer may have unread beyond their reserves.
const POOL_BYTES: u64 = 64 << 20;
/// A receiver enforces more than `POOL_BYTES`, because the sender frees a stream that it resets first.
const ENFORCED_POOL_BYTES: u64 = 2 * POOL_BYTES;
/// A trailer is exempt from the window.
pub const MAX_TRAILER_BYTES: usize = 64 << 10;

/// The unread bytes of one peer's streams in one direction, beyond their reserves.
#[derive(Default)]
pub struct Pool {
    used_bytes: u64,
}

/// One stream's unread bytes, as counted in a [`Pool`].
#[derive(Default)]
struct PoolShare {
    unread_bytes: u64,
}

impl PoolShare {
    fn set_unread_bytes(&mut self, unread_bytes: u64, pool: &mut Pool) {
        pool.used_bytes -= self.unread_bytes.saturating_sub(RESERVED_BYTES);
        pool.used_bytes += unread_bytes.saturating_sub(RESERVED_BYTES);
        self.unread_bytes = unread_bytes;
    }
}

/// The sending side.
pub struct SendWindow {
    sent_offset: u64,
    consumed_offset: u64,
    limit_offset: u64,
    share: PoolShare,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            sent_offset: 0,
            consumed_offset: 0,
            limit_offset: INITIAL_WINDOW_BYTES,
            share: PoolShare::default(),
        }
    }
}

impl SendWindow {
    pub fn get_sent_offset(&self) -> u64 {
        self.sent_offset
    }

    /// Returns how much of `length` bytes the next frame may carry, or `None` if it must wait for an
    /// acknowledgment of this stream.
    pub fn compute_allowance(&self, length: usize, pool: &Pool) -> Option<usize> {
        let pool_bytes = POOL_BYTES.saturating_sub(pool.used_bytes)
            + RESERVED_BYTES.saturating_sub(self.share.unread_bytes);
        let allowance = (self.limit_offset - self.sent_offset)
            .min(pool_bytes)
            .checked_sub(FRAME_CHARGE)? as usize;
        (allowance >= length.min(SHORT_MESSAGE_BYTES)).then_some(allowance.min(length))
    }

    /// Records a frame within the allowance, and returns its offset.
    pub fn record_frame(&mut self, length: usize, pool: &mut Pool) -> u64 {
        let offset = self.sent_offset;
        self.sent_offset += length as u64 + FRAME_CHARGE;
        (self.share).set_unread_bytes(self.sent_offset - self.consumed_offset, pool);
        offset
    }

    /// Acknowledgments arrive in any order.
    pub fn handle_ack(
        &mut self,
        consumed_offset: u64,
        limit_offset: u64,
        pool: &mut Pool,
    ) -> Result<(), StreamError> {
        if consumed_offset > self.sent_offset {
            return Err(StreamError::Malformed);
        }
        self.consumed_offset = self.consumed_offset.max(consumed_offset);
        self.limit_offset = self.limit_offset.max(limit_offset);
        (self.share).set_unread_bytes(self.sent_offset - self.consumed_offset, pool);
        Ok(())
    }

    pub fn release_pool(&mut self, pool: &mut Pool) {
        self.share.set_unread_bytes(0, pool);
    }
}

fn compute_charge(chunk: &Chunk) -> u64 {
    match chunk.kind {
        ChunkKind::End => 1,
        _ => chunk.data.len() as u64 + FRAME_CHARGE,
    }
}

/// The receiving side.
pub struct ReceiveQueue {
    /// By offset. They do not overlap.
    chunks: BTreeMap<u64, Chunk>,
    consumed_offset: u64,
    /// Everything before it has arrived.
    contiguous_offset: u64,
    /// The offset after the trailer.
    end_offset: Option<u64>,
    acknowledged_offset: u64,
    limit_offset: u64,
    window_bytes: u64,
    share: PoolShare,
}

impl Default for ReceiveQueue {
    fn default() -> Self {
        Self {
            chunks: BTreeMap::new(),
            consumed_offset: 0,
            contiguous_offset: 0,
            end_offset: None,
            acknowledged_offset: 0,
            limit_offset: INITIAL_WINDOW_BYTES,
            window_bytes: INITIAL_WINDOW_BYTES,
            share: PoolShare::default(),
        }
    }
}

impl ReceiveQueue {
    /// Returns whether everything has arrived. What is unread then no longer counts in the pool.
    pub fn is_complete(&self) -> bool {
        self.end_offset == Some(self.contiguous_offset)
    }

    /// Returns the bytes that have arrived in order and are unread.
    pub fn get_unread_bytes(&self) -> u64 {
        self.contiguous_offset - self.consumed_offset
    }

    pub fn insert_chunk(
        &mut self,
        offset: u64,
        mut chunk: Chunk,
        pool: &mut Pool,
    ) -> Result<(), StreamError> {
        let charge = compute_charge(&chunk);
        let next_offset = offset.saturating_add(charge);
        let is_end = chunk.kind == ChunkKind::End;
        let overlap_bound = if is_end { u64::MAX } else { next_offset };
        let last_offset = (self.chunks.range(..overlap_bound).next_back())
            .map(|(offset, chunk)| offset + compute_charge(chunk));
        if offset < last_offset.unwrap_or(self.consumed_offset)
            || offset < self.contiguous_offset
            || self.end_offset.is_some_and(|end| next_offset >= end)
            || next_offset - u64::from(is_end) > self.limit_offset
            || (is_end && chunk.data.len() > MAX_TRAILER_BYTES)
        {
            return Err(StreamError::Malformed);
        }
        (self.share).set_unread_bytes(self.share.unread_bytes + charge, pool);
        if pool.used_bytes > ENFORCED_POOL_BYTES {
            return Err(StreamError::Malformed);
        }
        if chunk.data.len() <= SHORT_MESSAGE_BYTES {
            // It would keep the endpoint's shared receive buffer allocated.
            chunk.data = Bytes::copy_from_slice(&chunk.data);
        }
        self.chunks.insert(offset, chunk);
        self.end_offset = self.end_offset.or(is_end.then_some(next_offset));
        while let Some(chunk) = self.chunks.get(&self.contiguous_offset) {
            self.contiguous_offset += compute_charge(chunk);
        }
        if self.is_complete() {
            self.share.set_unread_bytes(0, pool);
        }
        Ok(())
    }

    /// Returns the next chunk, and the acknowledgment that its removal makes due.
    pub fn pop_chunk(&mut self, pool: &mut Pool) -> Option<(Chunk, Option<Control>)> {
        let chunk = self.chunks.remove(&self.consumed_offset)?;
        let charge = compute_charge(&chunk);
        self.consumed_offset += charge;
        if self.is_complete() {
            return Some((chunk, None));
        }
        (self.share).set_unread_bytes(self.share.unread_bytes - charge, pool);
        Some((chunk, self.update_window()))
    }

    /// Returns the chunk that `pop_chunk` would remove.
    pub fn peek_chunk(&self) -> Option<&Chunk> {
        self.chunks.get(&self.consumed_offset)
    }

    /// The window doubles per window read while the reader keeps up, and otherwise shrinks by an eighth.
    /// A reader that has caught up leaves less than half of the reserve unacknowledged.
    fn update_window(&mut self) -> Option<Control> {
        let read_bytes = self.consumed_offset - self.acknowledged_offset;
        let has_caught_up = self.consumed_offset == self.contiguous_offset;
        self.window_bytes = if has_caught_up && read_bytes >= RESERVED_BYTES / 2 {
            (self.window_bytes + read_bytes).min(MAX_WINDOW_BYTES)
        } else if read_bytes >= self.window_bytes / 4 {
            (self.window_bytes.saturating_sub(read_bytes / 8)).max(MIN_WINDOW_BYTES)
        } else {
            return None;
        };
        self.acknowledged_offset = self.consumed_offset;
        self.limit_offset = (self.consumed_offset + self.window_bytes).max(self.limit_offset);
        Some(Control::Ack {
            consumed_offset: self.consumed_offset,
            limit_offset: self.limit_offset,
        })
    }

    pub fn discard_chunks(&mut self, pool: &mut Pool) {
        self.chunks = BTreeMap::new();
        self.share.set_unread_bytes(0, pool);
    }
}

#[cfg(test)]
mod tests;
