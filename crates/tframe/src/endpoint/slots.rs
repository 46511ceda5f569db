//! The accepted sends of one channel, from their submission until the application has their outcome.

use std::mem;
use std::task::{Poll, Waker};

use bytes::Bytes;
use slab::Slab;
use tframe_proto::{Delivery, FailureReason, Limits, MessageId, Nanos, PathKind, SendError};

use super::budget::{Budget, Charge};
use super::outcome::Failure;
use crate::interface::Target;

pub(super) enum Outcome {
    Confirmed(PathKind),
    /// A reply whose receipt has not been sent.
    Replied {
        id: MessageId,
        valid_until: Nanos,
        data: Bytes,
    },
    Failed(Failure),
}

pub(super) enum Progress {
    Pending(Option<Waker>),
    /// The future has been dropped.
    Abandoned,
    Complete(Outcome),
}

struct Slot {
    target: Target,
    /// Released at the first outcome.
    charge: Option<Charge>,
    progress: Progress,
}

/// A send's tag is a serial number above its slot's 32-bit index. A cancellation that other engines
/// forward can arrive after the slot has been reused, and must not match then.
fn get_slot_index(tag: u64) -> usize {
    tag as u32 as usize
}

fn list_charges(slots: &Slab<Slot>) -> impl Iterator<Item = (&Target, Charge)> {
    slots
        .iter()
        .filter_map(|(_, slot)| Some((&slot.target, slot.charge?)))
}

pub(super) struct Slots {
    slots: Slab<Slot>,
    serial_number: u32,
    budget: Budget,
}

impl Slots {
    pub(super) fn new(limits: &Limits) -> Self {
        Self {
            slots: Slab::new(),
            serial_number: 0,
            budget: Budget::new(limits),
        }
    }

    #[inline(always)]
    pub(super) fn check_capacity(
        &mut self,
        target: &Target,
        charge: Charge,
    ) -> Result<(), SendError> {
        self.budget
            .check_capacity(target, charge, || list_charges(&self.slots))
    }

    /// See [`Budget::is_full_of_replies`].
    #[inline(always)]
    pub(super) fn is_full_of_replies(&mut self, target: &Target) -> bool {
        self.budget
            .is_full_of_replies(target, || list_charges(&self.slots))
    }

    /// Adds a send and returns its tag.
    #[inline(always)]
    pub(super) fn insert(&mut self, target: Target, charge: Charge) -> u64 {
        self.budget.add_charge(&target, charge);
        self.serial_number = self.serial_number.wrapping_add(1);
        let index = self.slots.insert(Slot {
            target,
            charge: Some(charge),
            progress: Progress::Pending(None),
        });
        u64::from(self.serial_number) << 32 | index as u64
    }

    /// Stores an outcome and returns the waker of its future, or the outcome if that has been dropped.
    #[inline(always)]
    pub(super) fn store_outcome(
        &mut self,
        tag: u64,
        outcome: Outcome,
    ) -> Result<Option<Waker>, Outcome> {
        let slot = &mut self.slots[get_slot_index(tag)];
        if let Some(charge) = slot.charge.take() {
            self.budget.release_charge(&slot.target, charge);
        }
        match &mut slot.progress {
            Progress::Pending(waker) => {
                let waker = waker.take();
                slot.progress = Progress::Complete(outcome);
                Ok(waker)
            }
            Progress::Abandoned => {
                self.slots.remove(get_slot_index(tag));
                Err(outcome)
            }
            Progress::Complete(_) => unreachable!("the send with tag {tag} has two outcomes"),
        }
    }

    /// Takes the outcome and leaves the slot pending. Without an outcome it stores `waker`, and moves
    /// the one that this replaces to `replaced`.
    #[inline(always)]
    pub(super) fn poll_outcome(
        &mut self,
        tag: u64,
        waker: &Waker,
        replaced: &mut Option<Waker>,
    ) -> Poll<Outcome> {
        let progress = &mut self.slots[get_slot_index(tag)].progress;
        if let Progress::Pending(stored) = progress {
            if !stored
                .as_ref()
                .is_some_and(|stored| stored.will_wake(waker))
            {
                *replaced = stored.replace(waker.clone());
            }
            return Poll::Pending;
        }
        match mem::replace(progress, Progress::Pending(None)) {
            Progress::Complete(outcome) => Poll::Ready(outcome),
            _ => unreachable!("the abandoned send with tag {tag} was polled"),
        }
    }

    #[inline(always)]
    pub(super) fn remove(&mut self, tag: u64) {
        self.slots.remove(get_slot_index(tag));
    }

    /// Returns the target of a send that has no outcome.
    pub(super) fn get_pending_target(&self, tag: u64) -> Option<Target> {
        let slot = &self.slots[get_slot_index(tag)];
        matches!(slot.progress, Progress::Pending(_)).then(|| slot.target.clone())
    }

    /// Frees a slot, now or at its outcome, and returns its progress.
    #[inline]
    pub(super) fn abandon_send(&mut self, tag: u64) -> Progress {
        let progress = mem::replace(
            &mut self.slots[get_slot_index(tag)].progress,
            Progress::Abandoned,
        );
        if matches!(progress, Progress::Complete(_)) {
            self.remove(tag);
        }
        progress
    }

    /// Returns whether a send has no outcome. One that still has its future counts if `includes_awaited`.
    pub(super) fn has_open_sends(&self, includes_awaited: bool) -> bool {
        self.slots.iter().any(|(_, slot)| match slot.progress {
            Progress::Pending(_) => includes_awaited,
            Progress::Abandoned => true,
            Progress::Complete(_) => false,
        })
    }

    /// Fails every send that has no outcome, and returns the wakers.
    pub(super) fn fail_pending(&mut self) -> Vec<Waker> {
        let pending: Vec<_> = (self.slots.iter())
            .filter(|(_, slot)| !matches!(slot.progress, Progress::Complete(_)))
            // A pending slot without a charge had a reply, which was requeued.
            .map(|(index, slot)| {
                (
                    index as u64,
                    slot.charge.map_or(Delivery::Yes, |_| Delivery::Unknown),
                )
            })
            .collect();
        let reason = FailureReason::Closed;
        pending
            .into_iter()
            .filter_map(|(tag, delivery)| {
                self.store_outcome(tag, Outcome::Failed(Failure { reason, delivery }))
                    .ok()?
            })
            .collect()
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.slots.shrink_to_fit();
    }
}
