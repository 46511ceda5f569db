//! A shard's copy of the packets that it has taken from its hosts.
//!
//! Payloads are reference-counted without atomic operations. An atomic operation waits for all
//! earlier stores, and a shard's stores to a ring each wait for a cache line from another core.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use tframe_fabric::{Header, Packet, Payload};

/// Beyond this many buffers, the oldest leave the pool and are freed with their last packet.
const MAX_POOLED_BUFFERS: usize = 256;

/// A payload that stays on its shard's thread.
#[derive(Clone, Debug)]
pub(super) struct LocalPayload {
    buffer: Rc<Vec<u8>>,
    start: u32,
    end: u32,
}

impl AsRef<[u8]> for LocalPayload {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        &self.buffer[self.start as usize..self.end as usize]
    }
}

impl From<Vec<u8>> for LocalPayload {
    fn from(bytes: Vec<u8>) -> Self {
        Self {
            start: 0,
            end: bytes.len() as u32,
            buffer: Rc::new(bytes),
        }
    }
}

impl Payload for LocalPayload {
    #[inline]
    fn slice(&self, range: Range<usize>) -> Self {
        Self {
            buffer: self.buffer.clone(),
            start: self.start + range.start as u32,
            end: self.start + range.end as u32,
        }
    }
}

/// Collects a batch of packets in one buffer, which is reused once they have all left the model.
#[derive(Default)]
pub(super) struct Staging {
    payloads: Vec<u8>,
    /// Each packet's header, the end of its payload, and its segment size.
    packets: Vec<(Header, u32, Option<u16>)>,
    /// The buffers of earlier batches, roughly oldest first.
    pool: VecDeque<Rc<Vec<u8>>>,
}

impl Staging {
    #[inline]
    pub fn push(&mut self, header: Header, payload: &[u8], segment_size: Option<u16>) {
        self.payloads.extend_from_slice(payload);
        self.packets
            .push((header, self.payloads.len() as u32, segment_size));
    }

    /// Ends the batch and calls `handle` with each packet and its segment size.
    #[inline]
    pub fn drain(&mut self, mut handle: impl FnMut(Packet<LocalPayload>, Option<u16>)) {
        if self.packets.is_empty() {
            return;
        }
        let mut buffer = self.take_free_buffer();
        let bytes = Rc::get_mut(&mut buffer).expect("no packet refers to a free buffer");
        std::mem::swap(bytes, &mut self.payloads);
        self.payloads.clear();
        let mut start = 0;
        for &(header, end, segment_size) in &self.packets {
            let buffer = buffer.clone();
            handle(
                Packet::new(header, LocalPayload { buffer, start, end }),
                segment_size,
            );
            start = end;
        }
        self.packets.clear();
        self.pool.push_back(buffer);
    }

    fn take_free_buffer(&mut self) -> Rc<Vec<u8>> {
        // A buffer whose packets wait in a long queue must not hide the free ones behind it.
        for _ in 0..4 {
            match self.pool.pop_front() {
                None => break,
                Some(_) if self.pool.len() >= MAX_POOLED_BUFFERS => {}
                Some(buffer) if Rc::strong_count(&buffer) == 1 => return buffer,
                Some(buffer) => self.pool.push_back(buffer),
            }
        }
        Rc::default()
    }
}
