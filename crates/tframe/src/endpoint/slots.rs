//! The accepted sends of one channel, from their submission until the application has their outcome.

use std::mem;
use std::task::{Poll, Waker};

use tframe_proto::{Delivery, FailureReason, PathKind};

use super::outcome::{Failure, Reply};
use crate::interface::{Command, Target};
use crate::sends::SendTable;

pub(super) type Outcome = Result<Success, Failure>;

pub(super) enum Success {
    Confirmed(PathKind),
    Replied(Reply),
}

pub(super) enum Progress {
    /// With the await level that has been reported.
    Pending(Option<Waker>, u8),
    /// The future has been dropped.
    Abandoned,
    Complete(Outcome),
}

pub(super) type Slots = SendTable<Progress>;

impl Slots {
    #[inline(always)]
    fn get_progress(&mut self, tag: u64) -> &mut Progress {
        &mut self.get_mut(tag).expect("a future owns its slot").state
    }

    /// Stores an outcome and returns the waker of its future, or the outcome if that has been dropped.
    #[inline(always)]
    pub(super) fn store_outcome(
        &mut self,
        tag: u64,
        outcome: Outcome,
    ) -> Result<Option<Waker>, Outcome> {
        let slot = self
            .release_charge(tag)
            .expect("a slot stays until its outcome");
        match &mut slot.state {
            Progress::Pending(waker, _) => {
                let waker = waker.take();
                slot.state = Progress::Complete(outcome);
                Ok(waker)
            }
            Progress::Abandoned => {
                self.remove(tag);
                Err(outcome)
            }
            Progress::Complete(_) => unreachable!("the send with tag {tag} has two outcomes"),
        }
    }

    /// Takes the outcome and frees the slot. Without an outcome it stores `waker`, and moves
    /// the one that this replaces to `replaced`.
    #[inline(always)]
    pub(super) fn poll_outcome(
        &mut self,
        tag: u64,
        waker: &Waker,
        replaced: &mut Option<Waker>,
    ) -> Poll<Outcome> {
        let progress = self.get_progress(tag);
        if let Progress::Pending(stored, _) = progress {
            if !stored
                .as_ref()
                .is_some_and(|stored| stored.will_wake(waker))
            {
                *replaced = stored.replace(waker.clone());
            }
            return Poll::Pending;
        }
        match self.remove(tag) {
            Some(Progress::Complete(outcome)) => Poll::Ready(outcome),
            _ => unreachable!("the abandoned send with tag {tag} was polled"),
        }
    }

    /// Returns the target of a send that has no outcome.
    pub(super) fn get_pending_target(&mut self, tag: u64) -> Option<Target> {
        let slot = self.get_mut(tag)?;
        matches!(slot.state, Progress::Pending(..)).then(|| slot.target.clone())
    }

    /// Returns the command that reports a pending send as awaited, if its await level is below `min_level`.
    pub(super) fn mark_awaited(&mut self, tag: u64, min_level: u8) -> Option<Command> {
        let slot = self.get_mut(tag)?;
        let Progress::Pending(_, level) = &mut slot.state else {
            return None;
        };
        (*level < min_level).then(|| {
            *level = min_level;
            Command::AwaitReply(slot.target.clone(), tag, min_level)
        })
    }

    /// Frees a slot, now or at its outcome, and returns its progress.
    #[inline]
    pub(super) fn abandon_send(&mut self, tag: u64) -> Progress {
        let progress = mem::replace(self.get_progress(tag), Progress::Abandoned);
        if matches!(progress, Progress::Complete(_)) {
            self.remove(tag);
        }
        progress
    }

    /// Returns whether a send has no outcome. One that still has its future counts if `includes_awaited`.
    ///
    /// A reply does not count if its sender index `is_local_caller`: the waiting thread may be the one that polls its caller.
    pub(super) fn has_open_sends(
        &self,
        includes_awaited: bool,
        is_local_caller: impl Fn(usize) -> bool,
    ) -> bool {
        self.iter().any(|slot| match slot.state {
            Progress::Pending(..) => includes_awaited,
            Progress::Abandoned => slot.get_charge().is_some_and(|charge| {
                !charge.is_reply || !is_local_caller(charge.sender_index.into())
            }),
            Progress::Complete(_) => false,
        })
    }

    /// Fails every send that has no outcome, and returns the wakers.
    pub(super) fn fail_pending(&mut self, reason: FailureReason) -> Vec<Waker> {
        let pending = self.list_tags(|slot| !matches!(slot.state, Progress::Complete(_)));
        let delivery = Delivery::Unknown;
        pending
            .into_iter()
            .filter_map(|tag| {
                self.store_outcome(tag, Err(Failure { reason, delivery }))
                    .ok()?
            })
            .collect()
    }
}
