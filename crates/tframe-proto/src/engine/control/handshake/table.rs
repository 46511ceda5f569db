//! An engine's handshakes and closing paths.

use std::net::SocketAddr;

use crate::Nanos;
use crate::collections::TimerTree;
use crate::connection::{
    Admission, ClosingPath, DialLimiter, DialPlan, FlightQueue, Handshake, OfferKey, TableCheck,
};
use crate::event::SubflowId;
use crate::path::Path;
use crate::wire::hello::Hello;

#[derive(Clone, Copy)]
pub struct Dial {
    pub peer: SubflowId,
    pub address: SocketAddr,
    pub plan: DialPlan,
}

pub struct Opening {
    pub handshake: Handshake,
    /// Present while the directory leads the peer's offer to this handshake.
    pub offer_key: Option<OfferKey>,
    pub dial: Option<Dial>,
    /// An initiator's hello.
    pub sent_hello: Option<Box<Hello>>,
    pub admission: Option<Box<Admission>>,
}

#[expect(clippy::large_enum_variant, reason = "entries are boxed")]
pub enum Entry {
    Opening(Opening),
    Closing(ClosingPath),
}

impl Entry {
    pub fn get_path(&self) -> &Path {
        match self {
            Self::Opening(opening) => opening.handshake.get_path(),
            Self::Closing(closing) => closing.get_path(),
        }
    }

    pub fn get_path_mut(&mut self) -> &mut Path {
        match self {
            Self::Opening(opening) => opening.handshake.get_path_mut(),
            Self::Closing(closing) => closing.get_path_mut(),
        }
    }
}

struct Slot {
    entry: Box<Entry>,
    is_ready: bool,
}

#[derive(Default)]
pub struct HandshakeTable {
    slots: Vec<Option<Slot>>,
    free_indices: Vec<u32>,
    /// Indices of the entries with something to transmit or a timer to arm.
    ready: Vec<u32>,
    pub(super) flights: FlightQueue,
    pub timers: TimerTree,
    pub dial_limiter: DialLimiter<SubflowId>,
    pub table_check: TableCheck<SubflowId>,
}

impl HandshakeTable {
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.timers
            .get_next_deadline()
            .min(self.flights.get_deadline())
            .min(self.dial_limiter.get_deadline())
            .min(self.table_check.get_deadline())
    }

    /// Raises `get_deadline` past the timers of removed entries.
    pub fn drop_cancelled_timers(&mut self) {
        while let Some(index) = self.timers.find_expired(Nanos::MAX)
            && self.get(index).is_none()
        {
            self.timers.reschedule(index, Nanos::MAX);
        }
    }

    /// Returns the index of the next `insert`.
    pub(super) fn get_free_index(&self) -> u32 {
        self.free_indices
            .last()
            .copied()
            .unwrap_or(self.slots.len() as u32)
    }

    pub(super) fn insert(&mut self, entry: Entry) {
        let slot = Some(Slot {
            entry: Box::new(entry),
            is_ready: true,
        });
        self.ready.push(self.get_free_index());
        match self.free_indices.pop() {
            Some(index) => self.slots[index as usize] = slot,
            None => self.slots.push(slot),
        }
    }

    pub(super) fn remove(&mut self, index: u32) -> Option<Entry> {
        let slot = self.slots.get_mut(index as usize)?.take()?;
        self.free_indices.push(index);
        self.flights.remove(index);
        Some(*slot.entry)
    }

    pub(super) fn get_mut(&mut self, index: u32) -> Option<&mut Entry> {
        Some(&mut self.slots.get_mut(index as usize)?.as_mut()?.entry)
    }

    pub(super) fn get_count(&self) -> usize {
        self.slots.len() - self.free_indices.len()
    }

    pub(super) fn get(&self, index: u32) -> Option<&Entry> {
        Some(&self.slots.get(index as usize)?.as_ref()?.entry)
    }

    /// Returns an entry that the caller is about to change, and schedules its transmission.
    pub fn mark_ready(&mut self, index: u32) -> Option<&mut Entry> {
        let slot = self.slots.get_mut(index as usize)?.as_mut()?;
        if !std::mem::replace(&mut slot.is_ready, true) {
            self.ready.push(index);
        }
        Some(&mut slot.entry)
    }

    pub(super) fn activate_opening(&mut self, index: u32) -> Option<&mut Opening> {
        match self.mark_ready(index)? {
            Entry::Opening(opening) => Some(opening),
            Entry::Closing(_) => None,
        }
    }

    #[inline]
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    #[inline]
    pub fn pop_ready(&mut self) -> Option<u32> {
        let index = self.ready.pop()?;
        if let Some(slot) = &mut self.slots[index as usize] {
            slot.is_ready = false;
        }
        Some(index)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &Entry)> {
        (0..)
            .zip(&self.slots)
            .filter_map(|(index, slot)| Some((index, &*slot.as_ref()?.entry)))
    }

    pub fn has_incoming(&self) -> bool {
        self.iter()
            .any(|(_, entry)| matches!(entry, Entry::Opening(opening) if opening.dial.is_none()))
    }

    /// Returns whether a path may still carry messages or has a close to finish. A refused hello counts
    /// only until its rejection is written, because redialling peers would never leave a moment without one.
    pub fn has_unfinished(&self) -> bool {
        self.iter().any(|(_, entry)| match entry {
            Entry::Opening(opening) => opening.handshake.may_carry_messages(),
            Entry::Closing(closing) => {
                closing.get_path().is_bound() || closing.get_path().has_control()
            }
        })
    }
}
