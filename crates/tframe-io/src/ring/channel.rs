//! A single-producer, single-consumer queue of variable-size entries in shared memory.
//!
//! Positions count bytes and never wrap. An entry starts on a cache line with an [`EntryHeader`],
//! and is contiguous: one that starts near the end of the buffer extends into an overflow area.
//!
//! The other process can write to the memory at any time, so no reference points into it: packets
//! are copied in and out.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::RingPacket;
use crate::headers::MAX_PACKET_BYTES;
use crate::sys::{self, CACHE_LINE_BYTES, Mapping};

const BUFFER_BYTES: u64 = 2 << 20;
const HEADER_BYTES: usize = size_of::<EntryHeader>();
const MAX_ENTRY_BYTES: usize = get_entry_size(MAX_PACKET_BYTES);
/// The positions are two cache lines apart, because processors fetch lines in pairs.
const WRITE_POSITION_OFFSET: usize = 0;
const READ_POSITION_OFFSET: usize = 2 * CACHE_LINE_BYTES;
const BUFFER_OFFSET: usize = 4 * CACHE_LINE_BYTES;
pub(super) const CHANNEL_BYTES: usize =
    (BUFFER_OFFSET + BUFFER_BYTES as usize + MAX_ENTRY_BYTES).next_multiple_of(4096);
/// A batch of bursts ends after this much, so that the producer gets space back.
const BATCH_BYTES: usize = 96 << 10;
/// Size of the buffer that a batch is copied to.
pub(super) const COPY_BUFFER_BYTES: usize = BATCH_BYTES + MAX_PACKET_BYTES;
/// How far each end prefetches beyond the current entry.
const PREFETCH_BYTES: u64 = 2048;
/// About one packet. A loop over single lines would end in a mispredicted branch for each packet.
const PREFETCH_STEP_BYTES: usize = 12 * CACHE_LINE_BYTES;

#[repr(C)]
#[derive(Clone, Copy)]
struct EntryHeader {
    length: u32,
    /// 0 for a packet that is not a burst.
    segment_size: u16,
    checksum_verified: u16,
}

const fn get_entry_size(packet_length: usize) -> usize {
    (HEADER_BYTES + packet_length).next_multiple_of(CACHE_LINE_BYTES)
}

/// The memory of one channel.
pub(super) struct Channel {
    mapping: Arc<Mapping>,
    offset: usize,
}

impl Channel {
    /// `offset` must be aligned to a cache line.
    pub(super) fn new(mapping: Arc<Mapping>, offset: usize) -> Self {
        Self { mapping, offset }
    }

    #[inline]
    fn get_position(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: The word is aligned, lives as long as the mapping and is only accessed atomically.
        unsafe { AtomicU64::from_ptr(self.mapping.get_pointer(self.offset + offset, 8).cast()) }
    }

    /// Returns a pointer to `MAX_ENTRY_BYTES` bytes, aligned to a cache line.
    #[inline]
    fn get_entry(&self, position: u64) -> *mut u8 {
        let index = (position % BUFFER_BYTES) as usize & !(CACHE_LINE_BYTES - 1);
        self.mapping
            .get_pointer(self.offset + BUFFER_OFFSET + index, MAX_ENTRY_BYTES)
    }

    /// Prefetches from `*position` to at least `end`, but not beyond `limit`, and advances `*position`.
    #[inline(always)]
    fn prefetch(
        &self,
        position: &mut u64,
        end: u64,
        limit: u64,
        prefetch_line: impl Fn(*const u8),
    ) {
        let buffer = self.get_entry(0);
        let mut next = *position;
        for step_bytes in [PREFETCH_STEP_BYTES, CACHE_LINE_BYTES] {
            while next < end && next + step_bytes as u64 <= limit {
                let start = buffer.wrapping_add((next % BUFFER_BYTES) as usize);
                for line in 0..step_bytes / CACHE_LINE_BYTES {
                    prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
                }
                next += step_bytes as u64;
            }
        }
        *position = next;
    }
}

pub(super) struct Producer {
    channel: Channel,
    position: u64,
    published_position: u64,
    prefetched_position: u64,
    /// The end of the free space when the consumer's position was last read.
    limit: u64,
}

impl Producer {
    pub(super) fn new(channel: Channel) -> Self {
        let position = channel
            .get_position(WRITE_POSITION_OFFSET)
            .load(Ordering::Acquire);
        Self {
            channel,
            position,
            published_position: position,
            prefetched_position: position,
            limit: position,
        }
    }

    /// Returns whether a packet of any size fits.
    #[inline]
    pub(super) fn has_capacity(&mut self) -> bool {
        let end = self.position + MAX_ENTRY_BYTES as u64;
        if end > self.limit {
            self.limit = self
                .channel
                .get_position(READ_POSITION_OFFSET)
                .load(Ordering::Acquire)
                .wrapping_add(BUFFER_BYTES);
        }
        end <= self.limit
    }

    #[inline]
    pub(super) fn push(
        &mut self,
        parts: &[&[u8]],
        segment_size: Option<u16>,
        checksum_verified: bool,
    ) -> bool {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        assert!(
            length <= MAX_PACKET_BYTES,
            "a packet of {length} bytes exceeds the limit of {MAX_PACKET_BYTES}"
        );
        if !self.has_capacity() {
            return false;
        }
        let entry = self.channel.get_entry(self.position);
        self.position += get_entry_size(length) as u64;
        self.prefetched_position = self.prefetched_position.max(self.position);
        let end = self.position + PREFETCH_BYTES;
        self.channel.prefetch(
            &mut self.prefetched_position,
            end,
            self.limit,
            sys::prefetch_line_for_write,
        );
        let header = EntryHeader {
            length: length as u32,
            segment_size: segment_size.unwrap_or(0),
            checksum_verified: checksum_verified.into(),
        };
        // SAFETY: The entry is aligned and has room for the header and `length` bytes. The
        // consumer has released it and does not read it before it is published.
        unsafe {
            entry.cast::<EntryHeader>().write(header);
            // The first part has usually just been written. Reading it last avoids a wait for its stores.
            let mut target = entry.add(HEADER_BYTES + length);
            for part in parts.iter().rev() {
                target = target.sub(part.len());
                target.copy_from_nonoverlapping(part.as_ptr(), part.len());
            }
        }
        true
    }

    #[inline]
    pub(super) fn count_unpublished_bytes(&self) -> u64 {
        self.position - self.published_position
    }

    /// Makes the pushed entries visible to the consumer.
    #[inline]
    pub(super) fn publish(&mut self) {
        self.published_position = self.position;
        self.channel
            .get_position(WRITE_POSITION_OFFSET)
            .store(self.position, Ordering::Release);
    }
}

pub(super) struct Consumer {
    channel: Channel,
    position: u64,
    prefetched_position: u64,
}

impl Consumer {
    pub(super) fn new(channel: Channel) -> Self {
        let position = channel
            .get_position(READ_POSITION_OFFSET)
            .load(Ordering::Acquire);
        Self {
            channel,
            position,
            prefetched_position: position,
        }
    }

    #[inline]
    pub(super) fn has_packets(&self) -> bool {
        self.channel
            .get_position(WRITE_POSITION_OFFSET)
            .load(Ordering::Acquire)
            != self.position
    }

    #[inline]
    pub(super) fn prefetch_position(&self) {
        sys::prefetch_line(
            self.channel
                .get_position(WRITE_POSITION_OFFSET)
                .as_ptr()
                .cast(),
        );
    }

    #[inline]
    pub(super) fn prefetch_entries(&mut self) {
        let end = self
            .channel
            .get_position(WRITE_POSITION_OFFSET)
            .load(Ordering::Relaxed)
            .min(self.position + PREFETCH_BYTES);
        self.prefetched_position = self.prefetched_position.max(self.position);
        self.channel
            .prefetch(&mut self.prefetched_position, end, end, sys::prefetch_line);
    }

    /// Returns at most `max_packets` packets, which are copied to `buffer`.
    #[inline]
    fn read_entries<'a>(&'a mut self, max_packets: usize, buffer: &'a mut [u8]) -> Entries<'a> {
        let limit = self
            .channel
            .get_position(WRITE_POSITION_OFFSET)
            .load(Ordering::Acquire);
        Entries {
            limit,
            batch_end: limit.min(self.position + BATCH_BYTES as u64),
            buffer,
            remaining_count: max_packets,
            consumer: self,
        }
    }

    /// Passes at most `max_packets` packets to `handler`, releases them and returns their number.
    #[inline]
    pub(super) fn pop(
        &mut self,
        max_packets: usize,
        buffer: &mut [u8],
        handler: &mut impl FnMut(&mut Entries<'_>),
    ) -> usize {
        if !self.has_packets() {
            return 0;
        }
        let mut entries = self.read_entries(max_packets, buffer);
        handler(&mut entries);
        let packet_count = max_packets - entries.remaining_count;
        self.channel
            .get_position(READ_POSITION_OFFSET)
            .store(self.position, Ordering::Release);
        packet_count
    }
}

/// Published entries.
pub(super) struct Entries<'a> {
    consumer: &'a mut Consumer,
    /// The unused part of the batch's buffer.
    buffer: &'a mut [u8],
    limit: u64,
    batch_end: u64,
    remaining_count: usize,
}

impl<'a> Iterator for Entries<'a> {
    type Item = RingPacket<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<RingPacket<'a>> {
        let Consumer {
            channel,
            position,
            prefetched_position,
        } = self.consumer;
        if *position >= self.batch_end {
            return None;
        }
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        *prefetched_position = (*prefetched_position).max(*position);
        let end = *position + 2 * PREFETCH_BYTES;
        channel.prefetch(prefetched_position, end, self.limit, sys::prefetch_line);
        let entry = channel.get_entry(*position);
        // SAFETY: The entry is aligned, and any bytes are a valid header. It is read only once.
        let header = unsafe { entry.cast::<EntryHeader>().read_volatile() };
        let bytes = self
            .buffer
            .split_off_mut(..MAX_PACKET_BYTES.min(header.length as usize))?;
        // SAFETY: The entry has room for `MAX_PACKET_BYTES`. A concurrent write only damages the copy.
        unsafe {
            entry
                .add(HEADER_BYTES)
                .copy_to_nonoverlapping(bytes.as_mut_ptr(), bytes.len())
        };
        *position += get_entry_size(bytes.len()) as u64;
        Some(RingPacket {
            bytes,
            segment_size: Some(header.segment_size).filter(|&size| size != 0),
            checksum_verified: header.checksum_verified != 0,
        })
    }
}
