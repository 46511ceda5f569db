//! The send limits, applied on the application's thread so that a refusal is immediate.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tframe_proto::{Limits, MAX_AWAIT_LEVEL, SHORT_MESSAGE_BYTES, SendError, SendUsage};

use crate::interface::{Operation, Target};

/// What one send takes from the budget.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub(crate) length: usize,
    pub(crate) is_reply: bool,
    /// Whether it is an awaited reply that is counted apart. See [`SendUsage::select_budget`].
    pub(super) is_in_margin: bool,
    /// The low bits of the subflow index of a reply's request.
    pub(crate) sender_index: u16,
}

impl Charge {
    #[inline(always)]
    pub(crate) fn new(operation: Operation, length: usize) -> Self {
        let (is_reply, sender_index) = match operation {
            Operation::Reply(request) => (true, request.get_sender_index() as u16),
            _ => (false, 0),
        };
        Self {
            length,
            is_reply,
            is_in_margin: false,
            sender_index,
        }
    }

    /// Returns whether this is a long one-way message or request.
    #[inline(always)]
    pub(crate) fn is_long_send(self) -> bool {
        self.length > SHORT_MESSAGE_BYTES && !self.is_reply
    }
}

/// Counts the messages without an outcome, per target and in total.
///
/// Each `list_charges` argument returns the target and the charge of every such message.
pub(crate) struct Budget {
    pub(super) limits: Limits,
    /// Absent while the total would be within the share of a single target.
    targets: Option<FxHashMap<Target, SendUsage>>,
    total: SendUsage,
}

impl Budget {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            limits: limits.clone(),
            targets: None,
            total: SendUsage::default(),
        }
    }

    /// Returns the refusal that a message to `target` would get.
    #[inline(always)]
    pub(crate) fn check_capacity<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        charge: Charge,
        list_charges: impl FnOnce() -> Charges,
    ) -> Result<(), SendError> {
        let (length, limit) = (charge.length, self.limits.max_message_bytes);
        if length > limit {
            return Err(SendError::TooLarge { length, limit });
        }
        if self.has_capacity(self.total, charge) {
            return Ok(());
        }
        let usage = self.get_usage(target, list_charges);
        self.has_capacity(usage, charge)
            .then_some(())
            .ok_or(SendError::Backpressure)
    }

    /// Returns whether a long send to `target` with `charge` would delay one with `reserved`. It does not if
    /// that one fits only with fewer messages to other targets, or to its own that are not in `later_charges`.
    pub(super) fn would_delay<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        charge: Charge,
        reserved: Charge,
        later_charges: impl Iterator<Item = Charge>,
        list_charges: impl FnOnce() -> Charges,
    ) -> bool {
        let (mut usage, mut total) = (self.get_usage(target, list_charges), self.total);
        let fits_alone = usage.has_room(&usage, &self.limits, reserved.length, false);
        if fits_alone && !self.has_capacity(usage, reserved) {
            for later in later_charges {
                usage.remove_message(later.length, later.is_reply, later.is_in_margin);
                total.remove_message(later.length, later.is_reply, later.is_in_margin);
            }
            return usage.has_room(&total, &self.limits, reserved.length, false);
        }
        usage.add_message(charge.length, false, false);
        total.add_message(charge.length, false, false);
        !usage.has_room(&total, &self.limits, reserved.length, false)
    }

    /// See [`SendUsage::select_budget`]. The message is a reply of `length` bytes.
    #[cold]
    pub(super) fn select_budget<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        length: usize,
        await_levels: [u8; 2],
        list_charges: impl FnOnce() -> Charges,
    ) -> Option<u8> {
        let usage = self.get_usage(target, list_charges);
        usage.select_budget(&self.total, &self.limits, length, true, await_levels)
    }

    /// Returns the lowest await level at which `target` would get a reply of any length.
    #[inline(always)]
    pub(super) fn find_answerable_level<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        list_charges: impl FnOnce() -> Charges,
    ) -> u8 {
        if self.has_room_for_any_reply() {
            return 0;
        }
        let usage = self.get_usage(target, list_charges);
        match self.check_reply_room(usage) {
            [true, true] => 0,
            [true, false] => usage.find_margin_level(&self.total, &self.limits),
            [false, _] => MAX_AWAIT_LEVEL + 1,
        }
    }

    /// Returns whether one target with all the unconfirmed replies could get another.
    #[inline(always)]
    pub(super) fn has_room_for_any_reply(&self) -> bool {
        self.check_reply_room(self.total) == [true; 2]
    }

    /// Returns whether a target with `usage` has room for a short reply, and for the longest.
    #[inline(always)]
    fn check_reply_room(&self, usage: SendUsage) -> [bool; 2] {
        let has_room = |is_long, length| {
            usage.get_amount(is_long, true) == 0
                || usage.has_room(&self.total, &self.limits, length, true)
        };
        [
            has_room(false, 0),
            has_room(true, self.limits.max_message_bytes),
        ]
    }

    #[cold]
    fn get_usage<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        list_charges: impl FnOnce() -> Charges,
    ) -> SendUsage {
        let targets = self.targets.get_or_insert_with(|| {
            let mut targets = FxHashMap::default();
            list_charges()
                .for_each(|(target, charge)| add_target_charge(&mut targets, target, charge));
            targets
        });
        targets.get(target).copied().unwrap_or_default()
    }

    #[inline(always)]
    fn has_capacity(
        &self,
        usage: SendUsage,
        Charge {
            length, is_reply, ..
        }: Charge,
    ) -> bool {
        usage.has_room(&self.total, &self.limits, length, is_reply)
    }

    #[inline(always)]
    pub(crate) fn add_charge(&mut self, target: &Target, charge: Charge) {
        self.total
            .add_message(charge.length, charge.is_reply, charge.is_in_margin);
        if let Some(targets) = &mut self.targets {
            add_target_charge(targets, target, charge);
        }
    }

    #[inline(always)]
    pub(crate) fn release_charge(&mut self, target: &Target, charge: Charge) {
        self.total
            .remove_message(charge.length, charge.is_reply, charge.is_in_margin);
        let Some(targets) = &mut self.targets else {
            return;
        };
        if is_far_below_peer_limits(self.total, &self.limits) {
            self.targets = None;
        } else if let Entry::Occupied(mut entry) = targets.entry(target.clone()) {
            entry
                .get_mut()
                .remove_message(charge.length, charge.is_reply, charge.is_in_margin);
            if *entry.get() == SendUsage::default() {
                entry.remove();
            }
        }
    }
}

/// Returns whether the sends with `total` are so few that counting them by target again is far off, and cheap.
fn is_far_below_peer_limits(total: SendUsage, limits: &Limits) -> bool {
    let short_count = (limits.short_messages_per_peer / 2).min(limits.short_messages / 8);
    total.get_margin_bytes() == 0
        && [false, true].into_iter().all(|is_reply| {
            total.get_amount(true, is_reply) == 0
                && total.get_amount(false, is_reply) <= short_count << u8::from(is_reply)
        })
}

fn add_target_charge(targets: &mut FxHashMap<Target, SendUsage>, target: &Target, charge: Charge) {
    targets.entry(target.clone()).or_default().add_message(
        charge.length,
        charge.is_reply,
        charge.is_in_margin,
    );
}
