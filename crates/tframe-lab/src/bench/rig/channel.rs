//! A queue of timed packets from one thread to another.
#![allow(unsafe_code)]

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crossbeam_utils::CachePadded;

const CAPACITY: usize = 4 << 20;
/// An entry is contiguous, so one that starts before `CAPACITY` extends up to this far beyond it.
const MAX_ENTRY_BYTES: usize = 128 << 10;
const LINE_BYTES: usize = 64;
/// How far ahead of their positions both sides load the bytes into their caches.
const PREFETCH_BYTES: usize = 4096;

/// What precedes the IP packet of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Descriptor {
    /// When the packet was sent, or when it is due.
    pub time_ns: u64,
    pub length: u32,
    /// The receiving peer, or the receive queue of host 0.
    pub target: u16,
    /// Payload bytes per segment of a burst, or 0.
    pub segment_size: u16,
    /// From host 0: how long before `time_ns` the NIC read the packet.
    pub transit_ns: u32,
    /// From host 0: how long before that the NIC had last found its queues empty.
    pub read_delay_ns: u32,
    /// To host 0: the stamp of a traced message in the packet, or 0.
    pub traced_stamp: u64,
}

impl Descriptor {
    #[inline(always)]
    fn get_entry_bytes(&self) -> usize {
        (size_of::<Self>() + self.length as usize).next_multiple_of(LINE_BYTES)
    }
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Line(#[expect(dead_code, reason = "it is read through pointers")] [u8; LINE_BYTES]);

/// A position counts the bytes of all earlier entries.
struct Ring {
    lines: *mut [Line],
    published: CachePadded<AtomicUsize>,
    released: CachePadded<AtomicUsize>,
}

// SAFETY: The consumer reads only between `released` and `published`, and the producer writes only elsewhere.
unsafe impl Send for Ring {}
// SAFETY: As for `Send`.
unsafe impl Sync for Ring {}

impl Ring {
    #[inline(always)]
    fn get_pointer(&self, position: usize) -> *mut u8 {
        self.lines.cast::<u8>().wrapping_add(position % CAPACITY)
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // SAFETY: The pointer is from `Box::into_raw`, and both sides are gone.
        drop(unsafe { Box::from_raw(self.lines) });
    }
}

pub(super) struct Producer {
    ring: Arc<Ring>,
    position: usize,
    /// Copies of the ring's fields.
    published: usize,
    released: usize,
}

/// Takes each entry in two steps: it reads the descriptor, and later pops the packet.
pub(super) struct Consumer {
    ring: Arc<Ring>,
    /// In ascending order.
    released: usize,
    popped: usize,
    read: usize,
    readable: usize,
    published: usize,
    prefetched: usize,
}

pub(super) fn create_channel() -> (Producer, Consumer) {
    // Bytes other than 0 make the kernel map the pages now.
    let lines = vec![Line([1; LINE_BYTES]); (CAPACITY + MAX_ENTRY_BYTES) / LINE_BYTES];
    let ring = Arc::new(Ring {
        lines: Box::into_raw(lines.into()),
        published: CachePadded::default(),
        released: CachePadded::default(),
    });
    tframe_io::request_huge_pages(ring.get_pointer(0), CAPACITY);
    let producer = Producer {
        ring: ring.clone(),
        position: 0,
        published: 0,
        released: 0,
    };
    let consumer = Consumer {
        ring,
        released: 0,
        popped: 0,
        read: 0,
        readable: 0,
        published: 0,
        prefetched: 0,
    };
    (producer, consumer)
}

impl Producer {
    /// Returns whether the segments of any burst fit.
    #[inline]
    pub fn has_capacity(&mut self) -> bool {
        self.has_free_bytes(2 * MAX_ENTRY_BYTES)
    }

    #[inline(always)]
    fn has_free_bytes(&mut self, length: usize) -> bool {
        if self.position + length > self.released + CAPACITY {
            self.released = self.ring.released.load(Ordering::Acquire);
        }
        self.position + length <= self.released + CAPACITY
    }

    /// Appends an entry and returns its packet's bytes, or `None` if it does not fit.
    #[inline(always)]
    pub fn push_packet(&mut self, descriptor: Descriptor) -> Option<&mut [u8]> {
        let entry_bytes = descriptor.get_entry_bytes();
        if entry_bytes > MAX_ENTRY_BYTES || !self.has_free_bytes(entry_bytes) {
            return None;
        }
        let start = self.ring.get_pointer(self.position);
        self.position += entry_bytes;
        tframe_io::prefetch_range_for_write(
            start.wrapping_add(PREFETCH_BYTES),
            entry_bytes.min(PREFETCH_BYTES / 2),
        );
        // SAFETY: The entry is aligned and inside the allocation. Any earlier entry that overlaps it
        // is at least `CAPACITY` before its end, and so has been released.
        unsafe {
            start.cast::<Descriptor>().write(descriptor);
            let packet = start.add(size_of::<Descriptor>());
            Some(std::slice::from_raw_parts_mut(
                packet,
                descriptor.length as usize,
            ))
        }
    }

    #[inline]
    pub fn publish_packets(&mut self) {
        if self.published != self.position {
            self.published = self.position;
            self.ring.published.store(self.position, Ordering::Release);
        }
    }
}

impl Consumer {
    /// Starts to load the producer's position, so that the cache misses of several channels overlap.
    #[inline]
    pub fn prefetch_position(&self) {
        tframe_io::prefetch(std::slice::from_ref(&*self.ring.published));
    }

    /// Starts to load the new entries. They become readable at the next call, when they are in the cache.
    #[inline]
    pub fn refresh(&mut self) {
        self.readable = self.published;
        self.published = self.ring.published.load(Ordering::Acquire);
        self.prefetch_entries();
        if self.popped >= self.released + MAX_ENTRY_BYTES {
            self.released = self.popped;
            self.ring.released.store(self.popped, Ordering::Release);
        }
    }

    #[inline(always)]
    fn prefetch_entries(&mut self) {
        let end = self.published.min(self.read + PREFETCH_BYTES);
        if end > self.prefetched {
            let start = self.prefetched.max(end.saturating_sub(MAX_ENTRY_BYTES));
            let length = (end - start).min(CAPACITY - start % CAPACITY);
            // SAFETY: The bytes are published and not released.
            tframe_io::prefetch(unsafe {
                std::slice::from_raw_parts(self.ring.get_pointer(start), length)
            });
            self.prefetched = end;
        }
    }

    /// Returns the next descriptor, if there is one whose time is at most `limit_ns`.
    #[inline(always)]
    pub fn read_descriptor(&mut self, limit_ns: u64) -> Option<Descriptor> {
        if self.read == self.readable {
            return None;
        }
        // SAFETY: A published entry starts at `read`.
        let descriptor = unsafe { self.ring.get_pointer(self.read).cast::<Descriptor>().read() };
        if descriptor.time_ns > limit_ns {
            return None;
        }
        self.read += descriptor.get_entry_bytes();
        self.prefetch_entries();
        Some(descriptor)
    }

    /// Returns the oldest packet whose descriptor has been read.
    ///
    /// # Panics
    /// If there is none.
    #[inline(always)]
    pub fn pop_packet(&mut self) -> (Descriptor, &[u8]) {
        assert!(self.popped < self.read, "no descriptor has been read");
        let start = self.ring.get_pointer(self.popped);
        // SAFETY: A published entry starts at `popped`. Only `refresh` releases it, after the borrow.
        unsafe {
            let descriptor = start.cast::<Descriptor>().read();
            self.popped += descriptor.get_entry_bytes();
            let packet = start.add(size_of::<Descriptor>());
            (
                descriptor,
                std::slice::from_raw_parts(packet, descriptor.length as usize),
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_channel_refuses_packets_and_keeps_its_content_across_wraps() {
        let (mut producer, mut consumer) = create_channel();
        let describe = |number: u64| Descriptor {
            time_ns: number,
            length: (number * 7919 % 66_000) as u32,
            target: 1,
            segment_size: 2,
            ..Descriptor::default()
        };
        let (mut sent_count, mut received_count) = (0, 0);
        for _ in 0..20 {
            while let Some(packet) = producer.push_packet(describe(sent_count)) {
                packet.fill(sent_count as u8);
                sent_count += 1;
            }
            assert!(!producer.has_capacity());
            producer.publish_packets();
            (0..2).for_each(|_| consumer.refresh());
            while consumer.read_descriptor(sent_count - 40).is_some() {
                let (descriptor, packet) = consumer.pop_packet();
                assert_eq!(descriptor, describe(received_count));
                assert!(packet.iter().all(|&byte| byte == received_count as u8));
                received_count += 1;
            }
            assert_eq!(received_count, sent_count - 39);
            consumer.refresh();
        }
        assert!(producer.position > 10 * CAPACITY);
    }
}
