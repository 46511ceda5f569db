//! Pooled, reference-counted buffers of outgoing records.
//!
//! A short message is copied once, into the record that carries it. The record lives until TCP has
//! acknowledged it and each of its messages has an outcome.
//!
//! A record is checksummed or sealed when it is sent, so the peer could not detect that a stale handle had
//! selected another record's bytes. Every access therefore checks the handle, in every build.

use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;

use super::message_buffer::{BufferPool, RECORD_BUFFER_BYTES, TRIM_INTERVAL_NS};
use crate::Nanos;
use crate::wire::record::{self, AckPolicy};

/// Bounds how long one trim stalls the engine.
const MAX_TRIMMED_RECORDS: usize = 8192;

/// Enough for a short message of the median length.
const PREFETCH_BYTES: usize = 640;

/// The low byte of a generation identifies the store, and is never zero.
const GENERATION_STEP: u32 = 1 << 8;

/// Using it after the record's last release, or with another store, panics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordId {
    index: u32,
    generation: NonZeroU32,
}

/// The fields fill one cache line.
#[repr(align(64))]
pub struct StoredRecord {
    pub bytes: Vec<u8>,
    /// Changes when the record is freed.
    generation: NonZeroU32,
    pub reference_count: u16,
    pub ack_policy: AckPolicy,
    /// Whether more frames may be appended.
    pub is_open: bool,
    pub first_sent_at: Option<Nanos>,
    pub last_sent_at: Nanos,
    /// `Nanos::MAX` until then.
    pub acknowledged_at: Nanos,
}

impl StoredRecord {
    fn new(bytes: Vec<u8>, generation: NonZeroU32, ack_policy: AckPolicy) -> Self {
        Self {
            bytes,
            generation,
            reference_count: 1,
            ack_policy,
            is_open: true,
            first_sent_at: None,
            last_sent_at: 0,
            acknowledged_at: Nanos::MAX,
        }
    }

    /// Returns the record's length on the wire if it got its checksum now.
    pub fn get_checksummed_length(&self) -> usize {
        self.bytes.len() + record::CHECKSUM_BYTES
    }

    /// Appends padding, so that the record has at least `checksummed_length` bytes with a checksum.
    pub fn pad_to(&mut self, checksummed_length: usize) {
        let length = checksummed_length.saturating_sub(record::CHECKSUM_BYTES);
        self.bytes.resize(length.max(self.bytes.len()), 0);
    }

    /// Returns whether `length` more bytes fit in a record of at most `capacity` bytes.
    pub fn has_room(&self, length: usize, capacity: usize) -> bool {
        self.is_open && self.get_checksummed_length() + length <= capacity
    }
}

pub struct RecordStore {
    records: Vec<StoredRecord>,
    /// Indices of the free records.
    free: Vec<u32>,
    first_generation: NonZeroU32,
    /// How many of the first free records have not been used since the last trim.
    unused_count: usize,
    trim_at: Nanos,
    pool: BufferPool,
}

/// Records in transit to another engine's store, by their old identifiers.
pub struct ExportedRecords {
    records: FxHashMap<RecordId, StoredRecord>,
    imported: FxHashMap<RecordId, RecordId>,
}

#[cfg(test)]
impl Default for RecordStore {
    fn default() -> Self {
        Self::new(0, BufferPool::default())
    }
}

impl RecordStore {
    pub fn new(engine_index: usize, pool: BufferPool) -> Self {
        Self {
            records: Vec::new(),
            free: Vec::new(),
            first_generation: NonZeroU32::MIN
                .saturating_add(engine_index as u32 % (GENERATION_STEP - 1)),
            unused_count: 0,
            trim_at: 0,
            pool,
        }
    }

    pub fn get_pool(&self) -> &BufferPool {
        &self.pool
    }

    /// Begins a record with one reference.
    #[inline(always)]
    pub fn allocate(&mut self, ack_policy: AckPolicy) -> RecordId {
        self.begin_record(ack_policy).0
    }

    /// Like `allocate`, and returns the record too.
    #[inline(always)]
    pub fn begin_record(&mut self, ack_policy: AckPolicy) -> (RecordId, &mut StoredRecord) {
        let index = self.free.pop().unwrap_or_else(|| {
            std::hint::cold_path();
            let record = StoredRecord::new(Vec::new(), self.first_generation, ack_policy);
            self.records.push(record);
            self.records.len() as u32 - 1
        });
        self.unused_count = self.unused_count.min(self.free.len());

        let record = &mut self.records[index as usize];
        if record.bytes.capacity() < RECORD_BUFFER_BYTES {
            std::hint::cold_path();
            record.bytes = self.pool.allocate_record_buffer();
        }
        record.bytes.clear();
        record::begin(&mut record.bytes);
        // Without a drop in between, the buffer is not moved.
        let bytes = std::mem::take(&mut record.bytes);
        std::mem::forget(std::mem::replace(
            record,
            StoredRecord::new(bytes, record.generation, ack_policy),
        ));
        let generation = record.generation;
        (RecordId { index, generation }, record)
    }

    #[inline(always)]
    pub fn release(&mut self, id: RecordId) {
        self.release_after(id, |_| {});
    }

    /// Calls `update`, and then releases one reference.
    #[inline(always)]
    pub fn release_after(&mut self, id: RecordId, update: impl FnOnce(&mut StoredRecord)) {
        let record = &mut self[id];
        update(record);
        record.reference_count -= 1;
        if record.reference_count == 0 {
            record.generation = NonZeroU32::new(id.generation.get().wrapping_add(GENERATION_STEP))
                .expect("the low byte of a generation is not zero");
            // The next message is written here, and the buffer has often left the cache since its transmission.
            super::prefetch_bytes(record.bytes.as_ptr(), PREFETCH_BYTES);
            self.free.push(id.index);
        }
    }

    /// Starts to load the fields of a record, without its bytes.
    #[inline(always)]
    pub fn prefetch_record(&self, id: RecordId) {
        super::prefetch_element(&self.records, id.index as usize);
    }

    /// Releases the reference of a flow whose peer has acknowledged the record.
    #[inline(always)]
    pub fn release_acknowledged(&mut self, now: Nanos, id: RecordId) {
        self.release_after(id, |record| record.acknowledged_at = now);
    }

    #[cfg(test)]
    pub fn count_used_records(&self) -> usize {
        self.records.len() - self.free.len()
    }

    /// Frees the buffers of records that have long been unused.
    pub fn trim_buffers(&mut self, now: Nanos) {
        if now < self.trim_at {
            return;
        }
        self.trim_at = now + TRIM_INTERVAL_NS;
        (self.pool).add_record_demand(self.records.len() - self.unused_count);
        let unused = &self.free[..std::mem::replace(&mut self.unused_count, self.free.len())];
        let mut freed_count = 0;
        for &index in unused {
            freed_count +=
                usize::from(std::mem::take(&mut self.records[index as usize].bytes).capacity() > 0);
            if freed_count == MAX_TRIMMED_RECORDS {
                break;
            }
        }
    }

    /// Moves out the references that `visit_references` visits. A record that has other references,
    /// such as a closing path's, is copied and stays valid for them.
    pub fn export_records(
        &mut self,
        visit_references: impl FnOnce(&mut dyn FnMut(&mut RecordId)),
    ) -> ExportedRecords {
        let mut reference_counts = FxHashMap::<RecordId, u16>::default();
        visit_references(&mut |id| *reference_counts.entry(*id).or_default() += 1);
        let export_record = |(id, reference_count): (RecordId, u16)| {
            let bytes = std::mem::take(&mut self[id].bytes);
            let record = StoredRecord {
                bytes,
                reference_count,
                ..self[id]
            };
            if self[id].reference_count > reference_count {
                self[id].bytes = record.bytes.clone();
            }
            (0..reference_count).for_each(|_| self.release(id));
            (id, record)
        };
        ExportedRecords {
            records: reference_counts.into_iter().map(export_record).collect(),
            imported: FxHashMap::default(),
        }
    }

    /// Moves a record in, unless that has happened already, and updates `id`.
    pub fn import_record(&mut self, id: &mut RecordId, exported: &mut ExportedRecords) {
        if let Some(record) = exported.records.remove(id) {
            let new_id = self.allocate(record.ack_policy);
            self[new_id] = StoredRecord {
                generation: new_id.generation,
                ..record
            };
            exported.imported.insert(*id, new_id);
        }
        *id = exported.imported[id];
    }
}

#[cold]
#[inline(never)]
fn panic_on_stale_id(id: RecordId) -> ! {
    panic!("{id:?} was freed, or belongs to another engine's store")
}

impl Index<RecordId> for RecordStore {
    type Output = StoredRecord;

    #[inline(always)]
    fn index(&self, id: RecordId) -> &StoredRecord {
        match self.records.get(id.index as usize) {
            Some(record) if record.generation == id.generation => record,
            _ => panic_on_stale_id(id),
        }
    }
}

impl IndexMut<RecordId> for RecordStore {
    #[inline(always)]
    fn index_mut(&mut self, id: RecordId) -> &mut StoredRecord {
        match self.records.get_mut(id.index as usize) {
            Some(record) if record.generation == id.generation => record,
            _ => panic_on_stale_id(id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "was freed")]
    fn id_of_a_reused_record_is_rejected() {
        let mut store = RecordStore::default();
        let stale_id = store.allocate(AckPolicy::Prompt);
        store.release(stale_id);
        store.allocate(AckPolicy::Prompt);
        let _ = store[stale_id].get_checksummed_length();
    }

    #[test]
    #[should_panic(expected = "another engine's store")]
    fn id_of_another_store_is_rejected() {
        let mut stores = [0, 1].map(|index| RecordStore::new(index, BufferPool::default()));
        let ids = stores
            .each_mut()
            .map(|store| store.allocate(AckPolicy::Prompt));
        stores[1].release(ids[0]);
    }

    #[test]
    fn export_keeps_a_record_for_the_references_that_stay() {
        let [mut source, mut target] =
            [0, 1].map(|index| RecordStore::new(index, BufferPool::default()));
        let staying_id = source.allocate(AckPolicy::Prompt);
        source[staying_id].bytes.extend(b"data");
        source[staying_id].reference_count = 3;
        let mut moving_ids = [staying_id; 2];
        let mut exported = source.export_records(|visit| moving_ids.iter_mut().for_each(visit));
        for id in &mut moving_ids {
            target.import_record(id, &mut exported);
        }
        source.allocate(AckPolicy::Prompt);
        for (record, reference_count) in [(&source[staying_id], 1), (&target[moving_ids[1]], 2)] {
            assert!(record.bytes.ends_with(b"data"));
            assert_eq!(record.reference_count, reference_count);
        }
    }

    #[test]
    fn only_unused_buffers_are_freed() {
        let mut store = RecordStore::default();
        for (seconds, count) in [(0, 100), (10, 7)] {
            let ids: Vec<_> = (0..count)
                .map(|_| store.allocate(AckPolicy::Prompt))
                .collect();
            ids.into_iter().for_each(|id| store.release(id));
            store.trim_buffers(seconds * crate::SECOND);
        }
        assert_eq!(
            store
                .records
                .iter()
                .filter(|record| record.bytes.capacity() > 0)
                .count(),
            7
        );
    }
}
