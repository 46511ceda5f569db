//! One long message in reassembly.

use bytes::Bytes;

use crate::collections::RangeSet;
use crate::wire::checksum::Digest;
use crate::wire::frame::Role;

/// Bounds the memory that a peer can claim with scattered chunks.
const MAX_HOLES: usize = 4096;

/// The fields of an `Announce` frame.
#[derive(Clone, Copy)]
pub struct Announcement {
    pub number: u64,
    pub role: Role,
    pub length: u64,
    pub is_unscheduled: bool,
}

/// A long message that has passed its checksum.
pub struct CompleteMessage {
    pub number: u64,
    pub role: Role,
    pub data: Bytes,
}

pub struct Incoming {
    pub(super) role: Role,
    pub(super) length: usize,
    pub(super) is_unscheduled: bool,
    /// Memory is reserved once this is not 0.
    pub(super) granted_bytes: usize,
    pub(super) slot: u8,
    /// The part of the priority that depends on the time of the announcement.
    age_priority: u64,
    received: RangeSet,
    received_bytes: usize,
    buffer: Vec<u8>,
    digest: Option<Digest>,
    checksum: Option<u64>,
}

impl Incoming {
    pub fn new(announcement: Announcement, age_priority: u64, digest: Option<Digest>) -> Self {
        Self {
            role: announcement.role,
            length: announcement.length as usize,
            is_unscheduled: announcement.is_unscheduled,
            granted_bytes: 0,
            slot: 0,
            age_priority,
            received: RangeSet::default(),
            received_bytes: 0,
            buffer: Vec::new(),
            digest,
            checksum: None,
        }
    }

    /// Lower is better.
    pub fn get_priority(&self) -> u64 {
        (self.length - self.granted_bytes) as u64 + self.age_priority
    }

    pub fn get_received_bytes(&self) -> usize {
        self.received_bytes
    }

    pub fn get_first_missing_offset(&self) -> usize {
        self.received.get_prefix_end() as usize
    }

    pub fn set_buffer(&mut self, buffer: Vec<u8>) {
        self.buffer = buffer;
    }

    pub fn set_checksum(&mut self, checksum: u64) {
        self.checksum = Some(checksum);
    }

    pub fn is_complete(&self) -> bool {
        self.received_bytes == self.length && self.checksum.is_some()
    }

    /// Places `data` if it is granted and has not arrived, and returns whether it did.
    pub fn place_bytes(&mut self, offset: usize, data: &[u8]) -> bool {
        let range = offset as u64..offset.saturating_add(data.len()) as u64;
        if range.end > self.granted_bytes as u64
            || self.received.find_gap(range.clone()) != Some(range.clone())
            || self.received.get_ranges().len() >= MAX_HOLES
        {
            return false;
        }
        if offset >= self.buffer.len() {
            self.buffer.resize(offset, 0);
            self.buffer.extend_from_slice(data);
        } else {
            self.buffer[offset..offset + data.len()].copy_from_slice(data);
        }
        self.received.insert(range);
        self.received_bytes += data.len();
        if let Some(digest) = &mut self.digest {
            digest.hash_prefix(&self.buffer[..self.received.get_prefix_end() as usize]);
        }
        true
    }

    /// Returns the bytes of a complete message, unless they fail the checksum.
    pub fn into_verified_buffer(self) -> Option<Vec<u8>> {
        self.digest
            .is_none_or(|digest| self.checksum == Some(digest.finish(&self.buffer)))
            .then_some(self.buffer)
    }
}
