//! A single-producer, single-consumer queue of byte strings, in private or shared memory.
//!
//! Neither end trusts the memory. Each keeps its own position, copies entries in and out without
//! forming a reference, and checks every length and position that it reads.
//!
//! Positions count bytes. An entry is a 64-bit length and its bytes, padded to 8 bytes. It is
//! contiguous: one that starts near the end of the buffer extends into a spill area.
//!
//! `tests/queue_model.rs` compiles this file against a model of `sys`, and checks it with loom.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::process::{Resource, getrlimit};

use crate::sys::{self, AtomicU64, CACHE_LINE_BYTES, Mapping, fence};

/// The length of the longest entry.
pub const MAX_ENTRY_BYTES: usize = 1536;

const BUFFER_BYTES: u64 = sys::QUEUE_BUFFER_BYTES;
const SMALL_BUFFER_BYTES: u64 = 256 << 10;
const STAGING_BYTES: usize = 8 << 10;
const WORD_BYTES: usize = size_of::<u64>();
/// The words of different writers are two cache lines apart, because processors fetch pairs.
const WRITE_POSITION_OFFSET: usize = 0;
const IS_BLOCKED_OFFSET: usize = WORD_BYTES;
/// Nonzero once the queue has that end.
const HAS_PRODUCER_OFFSET: usize = 2 * WORD_BYTES;
const HAS_CONSUMER_OFFSET: usize = 3 * WORD_BYTES;
const READ_POSITION_OFFSET: usize = 2 * CACHE_LINE_BYTES;
const WAKE_THRESHOLD_OFFSET: usize = 4 * CACHE_LINE_BYTES;
const CUTOFF_OFFSET: usize = WAKE_THRESHOLD_OFFSET + WORD_BYTES;
const BUFFER_OFFSET: usize = 6 * CACHE_LINE_BYTES;
const MEMORY_BYTES: usize = BUFFER_OFFSET + BUFFER_BYTES as usize + MAX_ENTRY_BYTES;
/// How far each end prefetches beyond its position.
const PREFETCH_BYTES: u64 = 3072;

/// The other end has written an impossible position or length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the queue's memory holds an invalid position or entry length")]
pub struct CorruptQueue;

/// How soon the consumer must see an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A consumer that soon wakes by itself need not be woken.
    Deferrable = 1,
    /// At once.
    Immediate,
}

/// Returns the ends of a queue for the threads of this process.
pub fn allocate_queue() -> io::Result<(Producer, Consumer)> {
    allocate_masked_queue(u64::MAX)
}

/// Like [`allocate_queue`], for one of many queues whose consumers keep up.
///
/// Together they must not displace their threads' other data from the caches. The consumer's hardware prefetcher
/// takes the lines beyond the last entry, so the producer stages each entry while it fetches those lines back.
pub fn allocate_small_queue() -> io::Result<(Producer, Consumer)> {
    let (mut producer, consumer) = allocate_masked_queue(SMALL_BUFFER_BYTES - 1)?;
    producer.staging = vec![0; STAGING_BYTES].into();
    let length = SMALL_BUFFER_BYTES as usize + MAX_ENTRY_BYTES;
    let start = producer.memory.mapping.get_pointer(BUFFER_OFFSET, length);
    // SAFETY: The bytes are inside the new mapping. Writing them takes the page faults ahead of the traffic.
    unsafe { start.write_bytes(0, length) };
    Ok((producer, consumer))
}

fn allocate_masked_queue(offset_mask: u64) -> io::Result<(Producer, Consumer)> {
    let memory = QueueMemory {
        mapping: Mapping::map_anonymous(MEMORY_BYTES)?.into(),
        offset_mask,
    };
    Ok((Producer::new(memory.share_mapping()), Consumer::new(memory)))
}

/// One end's mapping of a queue. It cannot be cloned, because two producers would race:
///
/// ```compile_fail,E0277
/// fn require_clone<T: Clone>() {}
/// require_clone::<tframe_io::queue::QueueMemory>();
/// ```
pub struct QueueMemory {
    mapping: Arc<Mapping>,
    /// Selects the part of the buffer that the queue uses.
    offset_mask: u64,
}

impl QueueMemory {
    /// Creates a sealed memory file that holds an empty queue.
    pub fn create_file() -> io::Result<File> {
        // Exceeding the limit would raise SIGXFSZ.
        if let Some(limit) = getrlimit(Resource::Fsize).current
            && limit < MEMORY_BYTES as u64
        {
            return Err(io::Error::other(format!(
                "RLIMIT_FSIZE is {limit}, and a queue has {MEMORY_BYTES} bytes; raise it with `ulimit -f`"
            )));
        }
        let file = File::from(rustix::fs::memfd_create(
            "tframe-queue",
            MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING,
        )?);
        file.set_len(MEMORY_BYTES as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok(file)
    }

    /// Maps the result of [`create_file`](Self::create_file), which may come from another process.
    pub fn map_file(file: impl AsFd) -> io::Result<Self> {
        if !rustix::fs::fcntl_get_seals(&file)?.contains(SealFlags::SHRINK)
            || rustix::fs::fstat(&file)?.st_size != MEMORY_BYTES as i64
        {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("a queue's file must have {MEMORY_BYTES} bytes and F_SEAL_SHRINK"),
            ));
        }
        Ok(Self {
            mapping: Mapping::map_shared(file, 0, MEMORY_BYTES)?.into(),
            offset_mask: u64::MAX,
        })
    }

    fn share_mapping(&self) -> Self {
        Self {
            mapping: Arc::clone(&self.mapping),
            offset_mask: self.offset_mask,
        }
    }

    #[inline(always)]
    fn prefetch_write_position(&self) {
        sys::prefetch_line(self.mapping.get_pointer(WRITE_POSITION_OFFSET, 0));
    }

    #[inline(always)]
    fn get_capacity(&self) -> u64 {
        (BUFFER_BYTES - 1).min(self.offset_mask) + 1
    }

    #[inline(always)]
    fn get_entry_offset(&self, position: u64) -> usize {
        BUFFER_OFFSET + ((position % BUFFER_BYTES) & self.offset_mask) as usize
    }

    /// `offset` must be a multiple of `WORD_BYTES`.
    #[inline(always)]
    fn get_word(&self, offset: usize) -> &AtomicU64 {
        self.mapping.get_word(offset)
    }

    fn claim_end(&self, offset: usize) {
        let is_first = self.get_word(offset).swap(1, Ordering::Relaxed) == 0;
        assert!(is_first, "the queue has this end already");
    }

    /// Prefetches the lines between `*prefetched` and `end`, and advances `*prefetched`.
    #[inline(always)]
    fn prefetch_lines(&self, prefetched: &mut u64, end: u64, prefetch_line: impl Fn(*const u8)) {
        let start = self.mapping.get_pointer(0, 0);
        while *prefetched < end {
            prefetch_line(start.wrapping_add(self.get_entry_offset(*prefetched)));
            *prefetched += CACHE_LINE_BYTES as u64;
        }
    }
}

#[inline(always)]
fn get_entry_size(length: usize) -> u64 {
    (WORD_BYTES + length.next_multiple_of(WORD_BYTES)) as u64
}

/// An entry that is being written.
pub struct EntryWriter<'a> {
    /// Has `MAX_ENTRY_BYTES` of the mapping or of the staging buffer.
    start: *mut u8,
    length: usize,
    memory: PhantomData<&'a QueueMemory>,
}

impl EntryWriter<'_> {
    /// Panics if the entry becomes longer than [`MAX_ENTRY_BYTES`].
    #[inline(always)]
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let (start, length) = (self.start, self.length);
        self.length += bytes.len();
        assert!(
            self.length <= MAX_ENTRY_BYTES,
            "the entry exceeds MAX_ENTRY_BYTES"
        );
        // SAFETY: The destination is inside the mapping or the staging buffer, and no reference to it exists.
        unsafe {
            start
                .add(length)
                .copy_from_nonoverlapping(bytes.as_ptr(), bytes.len())
        };
    }
}

impl io::Write for EntryWriter<'_> {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.append_bytes(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The writing end of a queue.
pub struct Producer {
    memory: QueueMemory,
    position: u64,
    prefetched_position: u64,
    /// The consumer's position, as last read.
    read_position: u64,
    is_blocked: bool,
    has_changed: bool,
    /// Starts with the last `staged_bytes` before `position`, which the mapping lacks. It is empty for a
    /// producer that writes in place.
    staging: Box<[u8]>,
    staged_bytes: usize,
}

impl Producer {
    /// Returns the writing end of an empty queue.
    ///
    /// # Panics
    ///
    /// If another mapping of the queue has had one.
    pub fn new(memory: QueueMemory) -> Self {
        memory.claim_end(HAS_PRODUCER_OFFSET);
        Self {
            memory,
            position: 0,
            prefetched_position: 0,
            read_position: 0,
            is_blocked: false,
            has_changed: false,
            staging: Box::default(),
            staged_bytes: 0,
        }
    }

    /// Appends the concatenation of `parts` as one entry, and returns false if the queue is full.
    ///
    /// # Panics
    ///
    /// If the entry is longer than [`MAX_ENTRY_BYTES`].
    #[inline(always)]
    pub fn push(&mut self, parts: [&[u8]; 2]) -> bool {
        self.push_with(|entry| parts.into_iter().for_each(|part| entry.append_bytes(part)))
    }

    /// Like [`push`](Self::push), for an entry that `write_entry` writes in place.
    #[inline(always)]
    pub fn push_with(&mut self, write_entry: impl FnOnce(&mut EntryWriter<'_>)) -> bool {
        let end = self.position + get_entry_size(MAX_ENTRY_BYTES) + PREFETCH_BYTES;
        let is_first = !std::mem::replace(&mut self.has_changed, true);
        let capacity = self.memory.get_capacity();
        self.is_blocked =
            end > self.read_position + capacity && end > self.read_consumer_position() + capacity;
        if self.is_blocked {
            return false;
        }
        if !self.staging.is_empty() {
            self.stage_entry(is_first, write_entry);
            return true;
        }
        self.memory.prefetch_lines(
            &mut self.prefetched_position,
            end,
            sys::prefetch_line_for_write,
        );
        let offset = self.memory.get_entry_offset(self.position);
        let mut entry = EntryWriter {
            start: self
                .memory
                .mapping
                .get_pointer(offset + WORD_BYTES, MAX_ENTRY_BYTES),
            length: 0,
            memory: PhantomData,
        };
        write_entry(&mut entry);
        self.memory
            .get_word(offset)
            .store(entry.length as u64, Ordering::Relaxed);
        self.position += get_entry_size(entry.length);
        true
    }

    #[inline(always)]
    fn stage_entry(&mut self, is_first: bool, write_entry: impl FnOnce(&mut EntryWriter<'_>)) {
        let (word, bytes) = self.staging[self.staged_bytes..].split_at_mut(WORD_BYTES);
        let mut entry = EntryWriter {
            start: bytes[..MAX_ENTRY_BYTES].as_mut_ptr(),
            length: 0,
            memory: PhantomData,
        };
        write_entry(&mut entry);
        word.copy_from_slice(&(entry.length as u64).to_ne_bytes());
        let (size, offset) = (
            get_entry_size(entry.length),
            self.memory.get_entry_offset(self.position),
        );
        self.prefetch_lines(size, is_first);
        self.position += size;
        self.staged_bytes += size as usize;
        // The entries that follow one at the end of the buffer are not contiguous with it.
        if self.memory.get_entry_offset(self.position) < offset
            || self.staged_bytes + WORD_BYTES + MAX_ENTRY_BYTES > STAGING_BYTES
        {
            self.copy_staged_entries();
        }
    }

    #[inline]
    fn copy_staged_entries(&mut self) {
        let entries = &self.staging[..std::mem::take(&mut self.staged_bytes)];
        let offset = (self.memory).get_entry_offset(self.position - entries.len() as u64);
        let start = self.memory.mapping.get_pointer(offset, entries.len());
        // SAFETY: The destination is inside the mapping, and the consumer has released it.
        unsafe { start.copy_from_nonoverlapping(entries.as_ptr(), entries.len()) };
    }

    /// Starts to take the cache lines from the consumer that the next entry, of about `length` bytes, and its
    /// publication will write. That takes about 200 ns between chiplets.
    #[inline(always)]
    pub fn prefetch_entry(&mut self, length: usize) {
        self.prefetch_lines(get_entry_size(length), true);
    }

    #[inline(always)]
    fn prefetch_lines(&mut self, size: u64, includes_position: bool) {
        let (prefetch_line, end) = (sys::prefetch_line_for_write, self.position + size);
        if includes_position {
            prefetch_line(self.memory.mapping.get_pointer(WRITE_POSITION_OFFSET, 0));
        }
        (self.memory).prefetch_lines(&mut self.prefetched_position, end, prefetch_line);
    }

    /// Makes the pushed entries visible, and returns whether the consumer must be woken.
    #[inline(always)]
    pub fn publish_entries(&mut self, urgency: Urgency) -> bool {
        if !self.store_position() {
            return false;
        }
        // With the fence in `begin_wait`, the consumer sees the entries or this sees its flag.
        fence(Ordering::SeqCst);
        let threshold = self.memory.get_word(WAKE_THRESHOLD_OFFSET);
        (1..=urgency as u64).contains(&threshold.load(Ordering::Relaxed))
            && threshold.swap(0, Ordering::Relaxed) != 0
    }

    /// Makes the pushed entries visible to a consumer that never calls `begin_wait`, without waiting for a
    /// cache miss. Returns whether there has been a push.
    #[inline(always)]
    pub fn store_position(&mut self) -> bool {
        if !std::mem::take(&mut self.has_changed) {
            return false;
        }
        if self.staged_bytes > 0 {
            self.copy_staged_entries();
            self.prefetched_position = self.position - self.position % CACHE_LINE_BYTES as u64;
        }
        self.memory
            .get_word(IS_BLOCKED_OFFSET)
            .store(self.is_blocked.into(), Ordering::Relaxed);
        self.memory
            .get_word(WRITE_POSITION_OFFSET)
            .store(self.position, Ordering::Release);
        true
    }

    /// Returns the value of [`Consumer::publish_cutoff`], or 0. If the consumer publishes a later one, its next
    /// poll sees every entry of an earlier [`publish_entries`](Self::publish_entries), also in another queue.
    #[inline]
    pub fn read_cutoff(&self) -> u64 {
        self.memory.get_word(CUTOFF_OFFSET).load(Ordering::Relaxed)
    }

    /// Returns how many bytes have been pushed.
    #[inline]
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Returns how many bytes the consumer has released.
    #[inline]
    pub fn read_consumer_position(&mut self) -> u64 {
        if self.read_position < self.position {
            let stated = self
                .memory
                .get_word(READ_POSITION_OFFSET)
                .load(Ordering::Acquire);
            self.read_position = stated.clamp(self.read_position, self.position);
        }
        self.read_position
    }

    /// Returns whether the consumer has released every entry.
    #[inline]
    pub fn is_empty(&mut self) -> bool {
        self.read_consumer_position() == self.position
    }
}

/// Shows whether a queue has entries, to a thread that has neither end.
pub struct Watcher(QueueMemory);

impl Watcher {
    /// Returns whether a published entry has not been released. It is a hint, and orders no memory.
    #[inline(always)]
    pub fn has_entries(&self) -> bool {
        !self.load_positions().is_empty()
    }

    /// Starts to load what `has_entries` reads.
    #[inline(always)]
    pub fn prefetch_position(&self) {
        self.0.prefetch_write_position();
    }

    /// Starts to load the first unreleased entries into the calling core's cache.
    #[inline(always)]
    pub fn prefetch_entries(&self) {
        let Range { mut start, end } = self.load_positions();
        let end = end.min(start.saturating_add(PREFETCH_BYTES));
        start -= start % CACHE_LINE_BYTES as u64;
        self.0.prefetch_lines(&mut start, end, sys::prefetch_line);
    }

    #[inline(always)]
    fn load_positions(&self) -> Range<u64> {
        let load_word = |offset| self.0.get_word(offset).load(Ordering::Relaxed);
        load_word(READ_POSITION_OFFSET)..load_word(WRITE_POSITION_OFFSET)
    }
}

/// The reading end of a queue.
pub struct Consumer {
    memory: QueueMemory,
    position: u64,
    released_position: u64,
    prefetched_position: u64,
    /// The producer's position, as last read.
    write_position: u64,
    /// The copy of the last entry.
    entry: Box<[u8; MAX_ENTRY_BYTES]>,
}

impl Consumer {
    /// Returns the reading end of a queue.
    ///
    /// # Panics
    ///
    /// If another mapping of the queue has had one.
    pub fn new(memory: QueueMemory) -> Self {
        memory.claim_end(HAS_CONSUMER_OFFSET);
        Self {
            memory,
            position: 0,
            released_position: 0,
            prefetched_position: 0,
            write_position: 0,
            entry: Box::new([0; MAX_ENTRY_BYTES]),
        }
    }

    /// Returns how many bytes have been popped.
    #[inline]
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Returns a view of the queue for threads that share this end under a lock.
    pub fn create_watcher(&self) -> Watcher {
        Watcher(self.memory.share_mapping())
    }

    /// Starts to load what `poll_entries` reads.
    #[inline(always)]
    pub fn prefetch_position(&self) {
        self.memory.prefetch_write_position();
    }

    /// Makes the published entries available to [`pop`](Self::pop), and returns whether there are any.
    #[inline(always)]
    pub fn poll_entries(&mut self) -> bool {
        self.write_position = self
            .memory
            .get_word(WRITE_POSITION_OFFSET)
            .load(Ordering::Acquire);
        self.write_position != self.position
    }

    /// Returns whether the last poll has made entries available that have not been popped.
    #[inline(always)]
    pub fn has_available_entries(&self) -> bool {
        self.write_position != self.position
    }

    /// Starts to load the next available entries.
    #[inline(always)]
    pub fn prefetch_entries(&mut self) {
        let available_bytes = self.write_position.wrapping_sub(self.position);
        let end = self.position + available_bytes.min(PREFETCH_BYTES);
        (self.memory).prefetch_lines(&mut self.prefetched_position, end, sys::prefetch_line);
    }

    /// Returns a copy of the next available entry.
    #[inline(always)]
    pub fn pop(&mut self) -> Result<Option<&[u8]>, CorruptQueue> {
        let available_bytes = self.write_position.wrapping_sub(self.position);
        if available_bytes == 0 {
            return Ok(None);
        }
        self.prefetch_entries();
        let offset = self.memory.get_entry_offset(self.position);
        let length = self.memory.get_word(offset).load(Ordering::Relaxed) as usize;
        let entry = self.entry.get_mut(..length).ok_or(CorruptQueue)?;
        if !(get_entry_size(length)..=BUFFER_BYTES).contains(&available_bytes) {
            return Err(CorruptQueue);
        }
        let source = self.memory.mapping.get_pointer(offset + WORD_BYTES, length);
        // SAFETY: Both have `length` bytes, and `entry` is outside the mapping. If another process
        // writes meanwhile, the copy holds arbitrary bytes, and only the copy is used.
        unsafe { source.copy_to_nonoverlapping(entry.as_mut_ptr(), length) };
        self.position += get_entry_size(length);
        Ok(Some(entry))
    }

    /// Gives the space of the popped entries back to the producer.
    #[inline]
    pub fn release_entries(&mut self) {
        if std::mem::replace(&mut self.released_position, self.position) != self.position {
            self.memory
                .get_word(READ_POSITION_OFFSET)
                .store(self.position, Ordering::Release);
        }
    }

    /// Returns whether the producer's last push found the queue full.
    #[inline]
    pub fn is_producer_blocked(&self) -> bool {
        self.memory
            .get_word(IS_BLOCKED_OFFSET)
            .load(Ordering::Relaxed)
            != 0
    }

    /// Sets the result of [`Producer::read_cutoff`].
    pub fn publish_cutoff(&mut self, cutoff: u64) {
        self.memory
            .get_word(CUTOFF_OFFSET)
            .store(cutoff, Ordering::Relaxed);
        // With the fence in `publish_entries`, the next poll sees the entries or the producer sees `cutoff`.
        fence(Ordering::SeqCst);
    }

    /// Asks for a wake-up at the next publication with at least `urgency`. Returns false if there is
    /// work already.
    pub fn begin_wait(&mut self, urgency: Urgency) -> bool {
        self.memory
            .get_word(WAKE_THRESHOLD_OFFSET)
            .store(urgency as u64, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        !self.poll_entries() && !self.is_producer_blocked()
    }

    /// Withdraws the request of [`begin_wait`](Self::begin_wait).
    pub fn end_wait(&mut self) {
        self.memory
            .get_word(WAKE_THRESHOLD_OFFSET)
            .store(0, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn map_ends(file: &File) -> (Producer, Consumer) {
        (
            Producer::new(QueueMemory::map_file(file).unwrap()),
            Consumer::new(QueueMemory::map_file(file).unwrap()),
        )
    }

    #[test]
    fn entries_cross_two_mappings_in_order_and_no_wake_up_is_lost() {
        const ENTRY_COUNT: usize = 100_000;
        let create_entry = |index: usize| vec![index as u8; index * 7 % (MAX_ENTRY_BYTES + 1)];
        let (mut producer, mut consumer) = map_ends(&QueueMemory::create_file().unwrap());
        let (wake_sender, wake_receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let mut index = 0;
            while index < ENTRY_COUNT {
                let entry = create_entry(index);
                index += usize::from(producer.push(entry.split_at(entry.len() / 3).into()));
                if producer.publish_entries(Urgency::Immediate) {
                    _ = wake_sender.send(());
                }
            }
        });
        let mut index = 0;
        while index < ENTRY_COUNT {
            if consumer.begin_wait(Urgency::Immediate) {
                wake_receiver
                    .recv()
                    .expect("the producer ended without a wake-up");
            }
            consumer.end_wait();
            while let Some(entry) = consumer.pop().unwrap() {
                assert_eq!(entry, create_entry(index));
                index += 1;
            }
            consumer.release_entries();
        }
    }

    #[test]
    fn small_queue_keeps_its_entries_in_batches_of_any_length() {
        let create_entry = |index: usize| vec![index as u8; index * 7 % (MAX_ENTRY_BYTES + 1)];
        let (mut producer, mut consumer) = allocate_small_queue().unwrap();
        let (mut pushed_count, mut popped_count, mut was_full) = (0, 0, false);
        for batch_length in (0..800).cycle().take(1000) {
            for _ in 0..batch_length {
                let is_pushed = producer.push([&create_entry(pushed_count), &[]]);
                pushed_count += usize::from(is_pushed);
                was_full |= !is_pushed;
            }
            assert!(!consumer.poll_entries());
            producer.store_position();
            consumer.poll_entries();
            while let Some(entry) = consumer.pop().unwrap() {
                assert_eq!(entry, create_entry(popped_count));
                popped_count += 1;
            }
            consumer.release_entries();
            assert_eq!(popped_count, pushed_count);
        }
        assert!(was_full);
    }

    #[test]
    fn a_consumer_is_woken_once_and_only_at_its_urgency() {
        let (mut producer, mut consumer) = map_ends(&QueueMemory::create_file().unwrap());
        assert!(consumer.begin_wait(Urgency::Immediate));
        let must_wake = |urgency| producer.push([b"", b""]) && producer.publish_entries(urgency);
        assert_eq!(
            [Urgency::Deferrable, Urgency::Immediate, Urgency::Immediate].map(must_wake),
            [false, true, false]
        );
    }

    #[test]
    fn invalid_positions_and_lengths_are_detected() {
        for offset in [WRITE_POSITION_OFFSET, BUFFER_OFFSET] {
            for value in [9, MAX_ENTRY_BYTES as u64 + BUFFER_BYTES, u64::MAX] {
                let file = QueueMemory::create_file().unwrap();
                let (mut producer, mut consumer) = map_ends(&file);
                producer.push([b"entry", b""]);
                producer.publish_entries(Urgency::Immediate);
                file.write_all_at(&value.to_ne_bytes(), offset as u64)
                    .unwrap();
                file.write_all_at(&value.to_ne_bytes(), READ_POSITION_OFFSET as u64)
                    .unwrap();
                assert!(consumer.poll_entries());
                assert_eq!(consumer.pop(), Err(CorruptQueue));
                assert!(producer.read_consumer_position() <= get_entry_size(5));
            }
        }
    }

    #[test]
    #[should_panic(expected = "has this end already")]
    fn second_mapping_gives_no_second_producer() {
        let file = QueueMemory::create_file().unwrap();
        let _ends = map_ends(&file);
        Producer::new(QueueMemory::map_file(&file).unwrap());
    }

    #[test]
    fn a_file_that_can_shrink_is_refused() {
        let file = File::from(rustix::fs::memfd_create("unsealed", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(MEMORY_BYTES as u64).unwrap();
        assert!(
            QueueMemory::map_file(&file)
                .is_err_and(|error| error.to_string().contains("F_SEAL_SHRINK"))
        );
    }
}
