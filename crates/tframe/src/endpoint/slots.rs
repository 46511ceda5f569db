//! The accepted sends of one channel, from their submission until the application has their outcome.

use std::mem;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use tframe_proto::{
    Delivery, FailureReason, MessageId, MessageKind, Nanos, PathKind, Payload, PeerIdentity,
};

use super::outcome::Failure;
use crate::interface::{Command, MessageHeader, Sender, Target};
use crate::sends::SendTable;

pub(super) enum Outcome {
    Confirmed(PathKind),
    /// A reply whose receipt has not been sent.
    Replied {
        id: MessageId,
        valid_until: Nanos,
        data: Bytes,
        from: Arc<PeerIdentity>,
    },
    Failed(Failure),
}

pub(super) enum Progress {
    Pending(Option<Waker>),
    /// The future has been dropped.
    Abandoned,
    Complete(Outcome),
}

pub(super) type Slots = SendTable<Progress>;

/// Gives a reply back to the engine for a lease renewal. Its slot must be pending.
#[cold]
pub(super) fn requeue_reply(
    tag: u64,
    id: MessageId,
    valid_until: Nanos,
    data: &Bytes,
    commands: &mut Sender<Command>,
) {
    let header = MessageHeader {
        id,
        kind: MessageKind::Reply { tag },
        valid_until,
    };
    // The engine restores the sender.
    commands.push_with_payload(
        Command::Requeue(header, Arc::default()),
        Payload::Shared(data),
    );
}

impl Slots {
    /// Requeues the replies whose lease has ended, and returns when the next one's does. Their futures
    /// have been woken, so they store a waker at their next poll.
    pub(super) fn requeue_expired_replies(
        &mut self,
        now: Nanos,
        commands: &mut Sender<Command>,
    ) -> Nanos {
        let mut expiry_time = Nanos::MAX;
        for slot in self.iter_mut() {
            let Progress::Complete(Outcome::Replied {
                id,
                valid_until,
                data,
                ..
            }) = &slot.state
            else {
                continue;
            };
            if now < *valid_until {
                expiry_time = expiry_time.min(*valid_until);
            } else {
                requeue_reply(slot.tag, *id, *valid_until, data, commands);
                slot.state = Progress::Pending(None);
            }
        }
        expiry_time
    }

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
            Progress::Pending(waker) => {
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

    /// Takes the outcome and leaves the slot pending. Without an outcome it stores `waker`, and moves
    /// the one that this replaces to `replaced`.
    #[inline(always)]
    pub(super) fn poll_outcome(
        &mut self,
        tag: u64,
        waker: &Waker,
        replaced: &mut Option<Waker>,
    ) -> Poll<Outcome> {
        let progress = self.get_progress(tag);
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

    /// Returns the target of a send that has no outcome.
    pub(super) fn get_pending_target(&mut self, tag: u64) -> Option<Target> {
        let slot = self.get_mut(tag)?;
        matches!(slot.state, Progress::Pending(_)).then(|| slot.target.clone())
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
    /// A reply does not count if its sender index `is_local_caller`: the waiting thread may be the one to read it.
    pub(super) fn has_open_sends(
        &self,
        includes_awaited: bool,
        is_local_caller: impl Fn(usize) -> bool,
    ) -> bool {
        self.iter().any(|slot| match slot.state {
            Progress::Pending(_) => includes_awaited,
            Progress::Abandoned => slot.get_charge().is_some_and(|charge| {
                !charge.is_reply || !is_local_caller(charge.sender_index.into())
            }),
            Progress::Complete(_) => false,
        })
    }

    /// Fails every send that has no outcome, and returns the wakers.
    pub(super) fn fail_pending(&mut self, reason: FailureReason) -> Vec<Waker> {
        let pending: Vec<_> = self
            .iter()
            .filter(|slot| !matches!(slot.state, Progress::Complete(_)))
            // A pending slot without a charge had a reply, which was requeued.
            .map(|slot| {
                (
                    slot.tag,
                    slot.get_charge()
                        .map_or(Delivery::Yes, |_| Delivery::Unknown),
                )
            })
            .collect();
        pending
            .into_iter()
            .filter_map(|(tag, delivery)| {
                self.store_outcome(tag, Outcome::Failed(Failure { reason, delivery }))
                    .ok()?
            })
            .collect()
    }
}
