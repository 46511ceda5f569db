//! Reusable buffers for received short messages.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::BufferPool;

const BUFFER_BYTES: usize = 16 << 10;
const PREFETCH_BYTES: usize = 1024;
const MAX_RETIRED_BUFFERS: usize = 256;

/// Hands out `Bytes` that share buffers, and reuses a buffer once all its users have dropped it.
pub struct Arena {
    current: BytesMut,
    retired: VecDeque<BytesMut>,
    pool: BufferPool,
}

impl Arena {
    /// Returns an arena that takes its buffers from `pool`.
    pub fn new(pool: BufferPool) -> Self {
        Self {
            current: BytesMut::new(),
            retired: VecDeque::new(),
            pool,
        }
    }

    /// Returns a copy of `bytes`.
    #[inline(always)]
    pub fn copy_bytes(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > self.current.capacity() {
            if bytes.len() > BUFFER_BYTES {
                return self.pool.share_payload(bytes.into());
            }
            self.replace_buffer();
        }
        // Another thread may have read the previous messages in this buffer.
        for offset in
            (PREFETCH_BYTES..self.current.capacity().min(PREFETCH_BYTES + bytes.len())).step_by(64)
        {
            branches::prefetch_write_data::<u8, 0>(self.current.as_ptr().wrapping_add(offset));
        }
        self.current.extend_from_slice(bytes);
        self.current.split().freeze()
    }

    fn replace_buffer(&mut self) {
        if self.current.try_reclaim(BUFFER_BYTES) {
            return;
        }
        // The second attempt passes over a buffer in which the application keeps a message.
        let reclaimed = (0..2).find_map(|_| {
            let mut oldest = self.retired.pop_front()?;
            if oldest.try_reclaim(BUFFER_BYTES) {
                return Some(oldest);
            }
            self.retired.push_back(oldest);
            None
        });
        let next = reclaimed
            .unwrap_or_else(|| Bytes::from(self.pool.allocate_buffer(BUFFER_BYTES)).into());
        self.retired.truncate(MAX_RETIRED_BUFFERS);
        self.retired
            .push_back(std::mem::replace(&mut self.current, next));
    }
}
