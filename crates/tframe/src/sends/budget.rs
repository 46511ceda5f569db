//! The send limits, applied on the application's thread so that a refusal is immediate.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tframe_proto::{Limits, SHORT_MESSAGE_BYTES, SendError, is_within_share};

use crate::interface::Target;

/// What one send takes from the budget.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub(crate) length: usize,
    /// As in the engine, a reply has twice the limits.
    pub(crate) is_reply: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Usage {
    short_messages: usize,
    long_bytes: usize,
    reply_count: usize,
}

impl Usage {
    #[inline(always)]
    fn apply_charge(&mut self, charge: Charge, operation: fn(usize, usize) -> usize) {
        if charge.length <= SHORT_MESSAGE_BYTES {
            self.short_messages = operation(self.short_messages, 1);
        } else {
            self.long_bytes = operation(self.long_bytes, charge.length);
        }
        self.reply_count = operation(self.reply_count, charge.is_reply.into());
    }
}

/// Counts the messages without an outcome, per target and in total.
///
/// Each `list_charges` argument returns the target and the charge of every such message.
pub(crate) struct Budget {
    limits: Limits,
    /// Absent while the total would be within the share of a single target.
    targets: Option<FxHashMap<Target, Usage>>,
    total: Usage,
}

impl Budget {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            limits: limits.clone(),
            targets: None,
            total: Usage::default(),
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

    /// Returns whether `target` has so many unconfirmed replies that another could be refused.
    #[inline(always)]
    pub(crate) fn is_full_of_replies<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        list_charges: impl FnOnce() -> Charges,
    ) -> bool {
        if self.accepts_any_reply(self.total) {
            return false;
        }
        let usage = self.get_usage(target, list_charges);
        !self.accepts_any_reply(usage)
    }

    #[inline(always)]
    fn accepts_any_reply(&self, usage: Usage) -> bool {
        let accepts_length = |length| {
            self.has_capacity(
                usage,
                Charge {
                    length,
                    is_reply: true,
                },
            )
        };
        usage.reply_count == 0
            || ((usage.short_messages == 0 || accepts_length(0))
                && (usage.long_bytes == 0 || accepts_length(self.limits.max_message_bytes)))
    }

    #[cold]
    fn get_usage<'a, Charges: Iterator<Item = (&'a Target, Charge)>>(
        &mut self,
        target: &Target,
        list_charges: impl FnOnce() -> Charges,
    ) -> Usage {
        let targets = self.targets.get_or_insert_with(|| {
            let mut targets = FxHashMap::default();
            list_charges()
                .for_each(|(target, charge)| add_target_charge(&mut targets, target, charge));
            targets
        });
        targets.get(target).copied().unwrap_or_default()
    }

    #[inline(always)]
    fn has_capacity(&self, usage: Usage, Charge { length, is_reply }: Charge) -> bool {
        let (total, limits) = (self.total, &self.limits);
        let scale = |limit: usize| limit.saturating_mul(1 + usize::from(is_reply));
        if length <= SHORT_MESSAGE_BYTES {
            is_within_share(
                1,
                usage.short_messages,
                scale(limits.short_messages_per_peer),
                total.short_messages,
                scale(limits.short_messages),
            )
        } else {
            is_within_share(
                length,
                usage.long_bytes,
                scale(limits.long_bytes_per_peer),
                total.long_bytes,
                scale(limits.long_bytes),
            )
        }
    }

    #[inline(always)]
    pub(crate) fn add_charge(&mut self, target: &Target, charge: Charge) {
        self.total.apply_charge(charge, usize::wrapping_add);
        if let Some(targets) = &mut self.targets {
            add_target_charge(targets, target, charge);
        }
    }

    #[inline(always)]
    pub(crate) fn release_charge(&mut self, target: &Target, charge: Charge) {
        self.total.apply_charge(charge, usize::wrapping_sub);
        let Some(targets) = &mut self.targets else {
            return;
        };
        if self.total == Usage::default() {
            self.targets = None;
        } else if let Entry::Occupied(mut entry) = targets.entry(target.clone()) {
            entry.get_mut().apply_charge(charge, usize::wrapping_sub);
            if *entry.get() == Usage::default() {
                entry.remove();
            }
        }
    }
}

fn add_target_charge(targets: &mut FxHashMap<Target, Usage>, target: &Target, charge: Charge) {
    targets
        .entry(target.clone())
        .or_default()
        .apply_charge(charge, usize::wrapping_add);
}
