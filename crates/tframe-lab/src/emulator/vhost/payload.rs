//! Payloads that cross the model while their bytes stay in the sender's buffer.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use tframe_fabric::Payload;

/// A packet that stays in the model for longer is copied, so that its sender gets the buffer back.
const MAX_HOLD_NS: u64 = 100_000;

struct Buffer {
    bytes: Cell<*const [u8]>,
    /// Once set, `bytes` points into it.
    copy: OnceCell<Vec<u8>>,
    /// How many [`PinnedPayload`]s exist.
    pin_count: Cell<u32>,
}

#[derive(Clone)]
pub(super) struct HostPayload {
    buffer: Rc<Buffer>,
    start: u32,
    end: u32,
}

impl AsRef<[u8]> for HostPayload {
    #[inline(always)]
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `HeldBuffers` releases the bytes only after it has replaced the pointer, between
        // calls of the model, which keeps no slices.
        let bytes = unsafe { &*self.buffer.bytes.get() };
        &bytes[self.start as usize..self.end as usize]
    }
}

impl From<Vec<u8>> for HostPayload {
    fn from(bytes: Vec<u8>) -> Self {
        let end = bytes.len() as u32;
        let buffer = Buffer {
            bytes: Cell::new(bytes.as_slice()),
            copy: bytes.into(),
            pin_count: Cell::new(0),
        };
        Self {
            buffer: Rc::new(buffer),
            start: 0,
            end,
        }
    }
}

impl Payload for HostPayload {
    #[inline(always)]
    fn slice(&self, range: Range<usize>) -> Self {
        Self {
            buffer: self.buffer.clone(),
            start: self.start + range.start as u32,
            end: self.start + range.end as u32,
        }
    }
}

/// Keeps the bytes of a payload at their address, while another thread reads them.
pub(super) struct PinnedPayload(Rc<Buffer>);

impl From<HostPayload> for PinnedPayload {
    #[inline(always)]
    fn from(payload: HostPayload) -> Self {
        payload.buffer.pin_count.update(|count| count + 1);
        Self(payload.buffer)
    }
}

impl Drop for PinnedPayload {
    #[inline(always)]
    fn drop(&mut self) {
        self.0.pin_count.update(|count| count - 1);
    }
}

/// The buffers that one reader has lent to a shard, oldest first.
#[derive(Default)]
pub(super) struct HeldBuffers {
    /// Each with the time at which the shard took it.
    held: VecDeque<(u64, Rc<Buffer>)>,
    unused: Vec<Rc<Buffer>>,
}

impl HeldBuffers {
    /// # Safety
    /// `bytes` must stay valid until `release_buffers` has counted it.
    #[inline(always)]
    pub unsafe fn hold_buffer(&mut self, now_ns: u64, bytes: *const [u8]) -> HostPayload {
        let buffer = self.unused.pop().unwrap_or_else(|| {
            Rc::new(Buffer {
                bytes: Cell::new(bytes),
                copy: OnceCell::new(),
                pin_count: Cell::new(0),
            })
        });
        buffer.bytes.set(bytes);
        self.held.push_back((now_ns, buffer.clone()));
        HostPayload {
            buffer,
            start: 0,
            end: bytes.len() as u32,
        }
    }

    /// Returns how many of the oldest buffers are no longer referred to.
    #[inline]
    pub fn release_buffers(&mut self, now_ns: u64) -> usize {
        let initial_count = self.held.len();
        let can_release = |(time_ns, buffer): &mut (u64, Rc<Buffer>)| {
            Rc::strong_count(buffer) == 1
                || *time_ns + MAX_HOLD_NS < now_ns && buffer.pin_count.get() == 0
        };
        while let Some((_, buffer)) = self.held.pop_front_if(can_release) {
            if Rc::strong_count(&buffer) == 1 {
                self.unused.push(buffer);
            } else {
                // SAFETY: The bytes are valid until this call returns.
                let bytes = unsafe { &*buffer.bytes.get() };
                buffer
                    .bytes
                    .set(buffer.copy.get_or_init(|| bytes.into()).as_slice());
            }
        }
        initial_count - self.held.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_packet_is_copied_once_no_writer_reads_it() {
        let mut bytes = [1, 2, 3, 4];
        let mut buffers = HeldBuffers::default();
        // SAFETY: `bytes` is unchanged until both buffers are released.
        let (delayed, _) = unsafe {
            (
                buffers.hold_buffer(0, &bytes).slice(1..3),
                buffers.hold_buffer(0, &bytes),
            )
        };
        assert_eq!(buffers.release_buffers(MAX_HOLD_NS), 0);
        let pinned = PinnedPayload::from(delayed.clone());
        assert_eq!(buffers.release_buffers(2 * MAX_HOLD_NS), 0);
        drop(pinned);
        assert_eq!(buffers.release_buffers(2 * MAX_HOLD_NS), 2);
        std::hint::black_box(&mut bytes).fill(0);
        assert_eq!(delayed.as_ref(), [2, 3]);
    }
}
