//! Pooled, reference-counted buffers of outgoing records.
//!
//! A short message is copied once, into the record that carries it. The record lives until TCP has
//! acknowledged it and each of its messages has an outcome.

use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;

use crate::Nanos;
use crate::wire::record::{self, AckPolicy};

/// Bounds how long one trim stalls the engine.
const MAX_TRIMMED_RECORDS: usize = 8192;
const BUFFER_BYTES: usize = 1460;
/// How much of the next free buffer is prefetched: enough for most short messages.
const PREFETCH_BYTES: usize = 896;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordId(u32);

pub struct StoredRecord {
    pub bytes: Vec<u8>,
    pub reference_count: u32,
    pub ack_policy: AckPolicy,
    /// Whether more frames may be appended.
    pub is_open: bool,
    pub first_sent_at: Option<Nanos>,
    pub last_sent_at: Nanos,
    pub acknowledged_at: Option<Nanos>,
}

impl StoredRecord {
    fn new(bytes: Vec<u8>, ack_policy: AckPolicy) -> Self {
        Self {
            bytes,
            reference_count: 1,
            ack_policy,
            is_open: true,
            first_sent_at: None,
            last_sent_at: 0,
            acknowledged_at: None,
        }
    }

    /// Returns the record's length on the wire if it is sealed now.
    pub fn get_sealed_length(&self) -> usize {
        self.bytes.len() + record::CHECKSUM_BYTES
    }

    /// Appends padding, so that the sealed record has at least `sealed_length` bytes.
    pub fn pad_to(&mut self, sealed_length: usize) {
        let length = sealed_length.saturating_sub(record::CHECKSUM_BYTES);
        self.bytes.resize(length.max(self.bytes.len()), 0);
    }

    /// Returns whether `length` more bytes fit in a record of at most `capacity` bytes.
    pub fn has_room(&self, length: usize, capacity: usize) -> bool {
        self.is_open && self.get_sealed_length() + length <= capacity
    }
}

#[derive(Default)]
pub struct RecordStore {
    records: Vec<StoredRecord>,
    free: Vec<RecordId>,
    /// How many of the first free records have not been used since the last trim.
    unused_count: usize,
    trim_at: Nanos,
}

/// Records in transit to another engine's store, by their old identifiers.
#[derive(Default)]
pub struct ExportedRecords {
    records: FxHashMap<RecordId, StoredRecord>,
    imported: FxHashMap<RecordId, RecordId>,
}

impl RecordStore {
    /// Begins a record with one reference.
    #[inline(always)]
    pub fn allocate(&mut self, ack_policy: AckPolicy) -> RecordId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.records.push(StoredRecord::new(Vec::new(), ack_policy));
            RecordId(self.records.len() as u32 - 1)
        });
        self.unused_count = self.unused_count.min(self.free.len());
        if let Some(&next) = self.free.last() {
            super::prefetch_bytes(self[next].bytes.as_ptr(), PREFETCH_BYTES);
        }
        let mut bytes = std::mem::take(&mut self[id].bytes);
        bytes.clear();
        bytes.reserve(BUFFER_BYTES);
        record::begin(&mut bytes);
        self[id] = StoredRecord::new(bytes, ack_policy);
        id
    }

    #[inline(always)]
    pub fn release(&mut self, id: RecordId) {
        self[id].reference_count -= 1;
        if self[id].reference_count == 0 {
            self.free.push(id);
        }
    }

    /// Frees the buffers of records that have long been unused.
    pub fn trim_buffers(&mut self, now: Nanos) {
        if now < self.trim_at {
            return;
        }
        self.trim_at = now + super::message_buffer::TRIM_INTERVAL_NS;
        let unused = &self.free[..std::mem::replace(&mut self.unused_count, self.free.len())];
        let mut freed_count = 0;
        for id in unused {
            freed_count +=
                usize::from(std::mem::take(&mut self.records[id.0 as usize].bytes).capacity() > 0);
            if freed_count == MAX_TRIMMED_RECORDS {
                break;
            }
        }
    }

    /// Moves a record out. Every reference to it must move as well.
    pub fn export_record(&mut self, id: RecordId, exported: &mut ExportedRecords) {
        exported.records.entry(id).or_insert_with(|| {
            self.free.push(id);
            std::mem::replace(
                &mut self[id],
                StoredRecord::new(Vec::new(), AckPolicy::Immediate),
            )
        });
    }

    /// Moves a record in, unless that has happened already, and updates `id`.
    pub fn import_record(&mut self, id: &mut RecordId, exported: &mut ExportedRecords) {
        if let Some(record) = exported.records.remove(id) {
            let new_id = self.allocate(record.ack_policy);
            self[new_id] = record;
            exported.imported.insert(*id, new_id);
        }
        *id = exported.imported[id];
    }
}

impl Index<RecordId> for RecordStore {
    type Output = StoredRecord;

    fn index(&self, id: RecordId) -> &StoredRecord {
        &self.records[id.0 as usize]
    }
}

impl IndexMut<RecordId> for RecordStore {
    fn index_mut(&mut self, id: RecordId) -> &mut StoredRecord {
        &mut self.records[id.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
