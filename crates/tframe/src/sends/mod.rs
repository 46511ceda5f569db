//! The application's record of its accepted sends, for an engine that another thread or process may run.

mod budget;

use slab::Slab;
use tframe_proto::{AwaitedRequests, Limits, MessageId, SHORT_MESSAGE_BYTES, SendError};

use self::budget::Budget;
pub(crate) use self::budget::Charge;
use crate::interface::{Operation, TAG_INDEX_BITS, Target};

pub(crate) struct SendEntry<State> {
    /// A serial number above the table's prefix and the entry's index. A cancellation or an outcome can arrive after the
    /// index has been reused, and must not match then.
    pub(crate) tag: u64,
    pub(crate) target: Target,
    charge: Option<Charge>,
    pub(crate) state: State,
}

impl<State> SendEntry<State> {
    /// Returns `None` once the charge has been released.
    pub(crate) fn get_charge(&self) -> Option<Charge> {
        self.charge
    }
}

/// Sends by tag, within the send limits.
pub(crate) struct SendTable<State> {
    entries: Slab<SendEntry<State>>,
    serial_number: u32,
    tag_prefix: u64,
    budget: Budget,
    pub(crate) awaited: AwaitedRequests,
}

fn get_index(tag: u64) -> usize {
    tag as usize % (1 << TAG_INDEX_BITS)
}

fn list_charges<State>(
    entries: &Slab<SendEntry<State>>,
) -> impl Iterator<Item = (&Target, Charge)> {
    entries
        .iter()
        .filter_map(|(_, entry)| Some((&entry.target, entry.charge?)))
}

impl<State> SendTable<State> {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            entries: Slab::new(),
            serial_number: 0,
            tag_prefix: 0,
            budget: Budget::new(limits),
            awaited: AwaitedRequests::default(),
        }
    }

    /// Sets the bits between the index and the serial number of later tags.
    pub(crate) fn set_tag_prefix(&mut self, tag_prefix: u64) {
        self.tag_prefix = tag_prefix;
    }

    pub(crate) fn get_length(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get_limits(&self) -> &Limits {
        &self.budget.limits
    }

    pub(crate) fn set_limits(&mut self, limits: &Limits) {
        self.budget = Budget::new(limits);
        list_charges(&self.entries)
            .for_each(|(target, charge)| self.budget.add_charge(target, charge));
    }

    /// See [`Budget::check_capacity`].
    #[inline(always)]
    pub(crate) fn check_capacity(
        &mut self,
        target: &Target,
        charge: Charge,
    ) -> Result<(), SendError> {
        self.budget
            .check_capacity(target, charge, || list_charges(&self.entries))
    }

    /// Like `check_capacity`, but an awaited reply may take the margin. `charge` and `operation` then record that.
    #[inline(always)]
    pub(crate) fn admit_send(
        &mut self,
        operation: &mut Operation,
        target: &Target,
        charge: &mut Charge,
    ) -> Result<(), SendError> {
        let long_lengths = SHORT_MESSAGE_BYTES + 1..=self.get_limits().max_message_bytes;
        if let Operation::Reply(request) = operation
            && long_lengths.contains(&charge.length)
            && let levels @ [_, 1..=u8::MAX] = self.awaited.list_reply_levels(request)
        {
            request.await_level = (self.budget)
                .select_budget(target, charge.length, levels, || {
                    list_charges(&self.entries)
                })
                .ok_or(SendError::Backpressure)?;
            charge.is_in_margin = request.await_level > 0;
            return Ok(());
        }
        self.check_capacity(target, *charge)
    }

    /// Returns the serial number of the last send.
    pub(crate) fn get_serial_number(&self) -> u32 {
        self.serial_number
    }

    /// See [`Budget::would_delay`]. The later sends are those after `serial_number`.
    pub(crate) fn would_delay(
        &mut self,
        target: &Target,
        charge: Charge,
        (reserved, serial_number): (Charge, u32),
    ) -> bool {
        let is_later = |tag: u64| ((tag >> 32) as u32).wrapping_sub(serial_number) as i32 > 0;
        let later_charges = (self.entries.iter())
            .filter(|(_, entry)| is_later(entry.tag) && entry.target == *target)
            .filter_map(|(_, entry)| entry.charge);
        (self.budget).would_delay(target, charge, reserved, later_charges, || {
            list_charges(&self.entries)
        })
    }

    /// Returns the lowest await level at which a reply of any length to the sender of `request` would be accepted.
    #[inline(always)]
    pub(crate) fn find_answerable_level(&mut self, request: MessageId) -> u8 {
        let target = Target::Peer(request.get_peer());
        (self.budget).find_answerable_level(&target, || list_charges(&self.entries))
    }

    /// Returns that level if `request` has a lower one, and otherwise 0.
    #[inline(always)]
    pub(crate) fn find_missing_level(&mut self, request: MessageId) -> u8 {
        match self.find_answerable_level(request) {
            level @ 1.. if self.awaited.list_reply_levels(&request)[1] < level => level,
            _ => 0,
        }
    }

    /// Returns whether every request can be answered, by the totals alone.
    #[inline(always)]
    pub(crate) fn can_answer_all(&self) -> bool {
        self.budget.has_room_for_any_reply()
    }

    /// Adds a send and returns its tag.
    #[inline(always)]
    pub(crate) fn insert(&mut self, target: Target, charge: Charge, state: State) -> u64 {
        self.budget.add_charge(&target, charge);
        self.serial_number = self.serial_number.wrapping_add(1);
        let tag = u64::from(self.serial_number) << 32
            | self.tag_prefix
            | self.entries.vacant_key() as u64;
        self.entries.insert(SendEntry {
            tag,
            target,
            charge: Some(charge),
            state,
        });
        tag
    }

    #[inline(always)]
    pub(crate) fn get_mut(&mut self, tag: u64) -> Option<&mut SendEntry<State>> {
        self.entries
            .get_mut(get_index(tag))
            .filter(|entry| entry.tag == tag)
    }

    /// Returns a send that stays in the table, and no longer counts against the limits.
    #[inline(always)]
    pub(crate) fn release_charge(&mut self, tag: u64) -> Option<&mut SendEntry<State>> {
        let entry = self
            .entries
            .get_mut(get_index(tag))
            .filter(|entry| entry.tag == tag)?;
        if let Some(charge) = entry.charge.take() {
            self.budget.release_charge(&entry.target, charge);
        }
        Some(entry)
    }

    #[inline(always)]
    pub(crate) fn remove(&mut self, tag: u64) -> Option<State> {
        self.release_charge(tag)?;
        Some(self.entries.remove(get_index(tag)).state)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &SendEntry<State>> {
        self.entries.iter().map(|(_, entry)| entry)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut SendEntry<State>> {
        self.entries.iter_mut().map(|(_, entry)| entry)
    }

    pub(crate) fn list_tags(&self, is_selected: impl Fn(&SendEntry<State>) -> bool) -> Vec<u64> {
        self.iter()
            .filter(|entry| is_selected(entry))
            .map(|entry| entry.tag)
            .collect()
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.entries.shrink_to_fit();
    }
}
