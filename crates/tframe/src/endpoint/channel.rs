//! The hand-off between application threads and one engine thread: commands go in, outcomes come
//! out. The engine thread takes the lock once per batch.
//!
//! Of a large batch of outcomes, the engine thread stores only the first few in their slots. The
//! next application thread to take the lock distributes the rest, so that slots and tasks stay in
//! its cache and its executor's wake-ups are local. See `journal/library-hand-off.md`.

use std::collections::VecDeque;
use std::mem;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use slab::Slab;
use smallvec::SmallVec;
use tframe_proto::{
    Delivery, FailureReason, Limits, Message, Nanos, PathKind, Payload, SHORT_MESSAGE_BYTES,
    SendError, SendOptions,
};

use super::batch::{Batch, Body, Command, Operation, load_cache_lines};
use super::budget::{Budget, Target};
use super::outcome::Failure;
use crate::read_clock;

/// How many outcomes of a batch the engine thread distributes at once.
const PROMPT_OUTCOME_COUNT: usize = 4;
/// The engine thread distributes the outcomes that no application thread has after this time.
const DISTRIBUTION_TIMEOUT_NS: Nanos = 50_000;
/// How many outcomes are distributed per acquisition of the lock.
const DISTRIBUTION_BATCH_LENGTH: usize = 64;

pub(super) enum Outcome {
    Confirmed(PathKind),
    /// A reply whose receipt has not been sent.
    Replied(Message),
    Failed(Failure),
}

/// What the application gets of a successful [`Outcome`].
pub(super) enum Success {
    Confirmed(PathKind),
    Replied(Bytes),
}

enum Progress {
    Pending(Option<Waker>),
    /// The future has been dropped.
    Abandoned,
    Complete(Outcome),
}

/// An accepted send.
struct Slot {
    /// A serial number above the slot's 32-bit index. A cancellation that other engines forward
    /// can arrive after the slot has been reused, and must not match then.
    tag: u64,
    target: Target,
    /// The length that is charged to the budget, until the first outcome.
    charged_length: Option<usize>,
    progress: Progress,
}

fn get_slot_index(tag: u64) -> usize {
    tag as u32 as usize
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Open,
    Draining,
    Closed,
}

struct State {
    batch: Batch,
    /// Outcomes, by tag, that are not in their slots yet.
    undistributed: VecDeque<(u64, Outcome)>,
    distribution_deadline: Nanos,
    /// The slot whose future was the last to return `Pending`.
    last_waiter: usize,
    slots: Slab<Slot>,
    /// Slots that hold an outcome.
    complete_count: usize,
    serial_number: u32,
    budget: Budget,
    phase: Phase,
}

/// Wakers are never called or dropped under the lock, because either may drop a future.
#[repr(align(128))]
pub(super) struct Channel {
    state: Mutex<State>,
    engine_waker: Waker,
    /// Notified when the budget has been released or the phase has changed.
    pub(super) capacity: event_listener::Event,
}

impl Channel {
    pub(super) fn new(limits: &Limits, engine_waker: Waker) -> Self {
        Self {
            state: Mutex::new(State {
                batch: Batch::default(),
                undistributed: VecDeque::new(),
                distribution_deadline: 0,
                last_waiter: 0,
                slots: Slab::new(),
                complete_count: 0,
                serial_number: 0,
                budget: Budget::new(limits),
                phase: Phase::Open,
            }),
            engine_waker,
            capacity: event_listener::Event::new(),
        }
    }

    pub(super) fn wake_engine(&self) {
        self.engine_waker.wake_by_ref();
    }

    /// Takes the lock once every outcome is in its slot.
    #[inline]
    fn lock_distributed(&self) -> MutexGuard<'_, State> {
        loop {
            let state = self.state.lock();
            if state.undistributed.is_empty() {
                return state;
            }
            self.distribute_and_unlock(state, DISTRIBUTION_BATCH_LENGTH);
        }
    }

    /// Stores up to `limit` outcomes in their slots and wakes their futures.
    fn distribute_and_unlock(&self, mut state: MutexGuard<'_, State>, limit: usize) {
        let had_commands = state.batch.count_entries() > 0;
        let mut wakers = SmallVec::<[Waker; DISTRIBUTION_BATCH_LENGTH]>::new();
        for _ in 0..limit {
            let Some((tag, outcome)) = state.undistributed.pop_front() else {
                break;
            };
            if let Outcome::Replied(reply) = &outcome {
                load_cache_lines(&reply.data);
            }
            wakers.extend(state.complete(get_slot_index(tag), outcome));
        }
        if wakers.is_empty() && limit == PROMPT_OUTCOME_COUNT && !state.undistributed.is_empty() {
            // Any future that is polled distributes the rest.
            wakers.extend(state.take_last_waker());
        }
        let has_first_command = !had_commands && state.batch.count_entries() > 0;
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
        self.capacity.notify(usize::MAX);
        if has_first_command {
            self.wake_engine();
        }
    }

    pub(super) fn push(&self, command: Command) {
        self.push_and_unlock(self.state.lock(), command);
    }

    fn push_and_unlock(&self, state: MutexGuard<'_, State>, command: Command) {
        self.extend_and_unlock(state, |batch| batch.push_command(|| command));
    }

    #[inline(always)]
    fn extend_and_unlock(
        &self,
        mut state: MutexGuard<'_, State>,
        add_entry: impl FnOnce(&mut Batch),
    ) {
        if state.phase == Phase::Closed {
            return;
        }
        add_entry(&mut state.batch);
        let is_first = state.batch.count_entries() == 1;
        drop(state);
        if is_first {
            self.wake_engine();
        }
    }

    /// Returns the refusal that `submit` would return.
    pub(super) fn check(
        &self,
        operation: Operation,
        target: &Target,
        length: usize,
    ) -> Result<(), SendError> {
        self.lock_distributed().check(operation, target, length)
    }

    /// Accepts a message and returns its slot index.
    pub(super) fn submit(
        &self,
        operation: Operation,
        target: Target,
        payload: Payload<'_>,
        timeout_ns: Nanos,
        is_fail_fast: bool,
    ) -> Result<usize, SendError> {
        let length = payload.as_slice().len();
        let mut long_bytes = None;
        if length > SHORT_MESSAGE_BYTES {
            // The copy is made outside the lock, and not for a message that is refused.
            self.check(operation, &target, length)?;
            long_bytes = Some(payload.to_bytes());
        }
        let mut state = self.lock_distributed();
        state.check(operation, &target, length)?;
        state.budget.charge(&target, length);
        state.serial_number = state.serial_number.wrapping_add(1);
        let tag = u64::from(state.serial_number) << 32 | state.slots.vacant_key() as u64;
        let index = state.slots.insert(Slot {
            tag,
            target: target.clone(),
            charged_length: Some(length),
            progress: Progress::Pending(None),
        });
        let body = long_bytes
            .map(Body::Shared)
            .unwrap_or_else(|| Body::Inline(state.batch.push_bytes(payload.as_slice())));
        let options = SendOptions { tag, timeout_ns };
        self.extend_and_unlock(state, |batch| {
            batch.push_command(|| Command::Submit {
                operation,
                target,
                body,
                options,
                is_fail_fast,
            })
        });
        Ok(index)
    }

    /// Takes the outcome in slot `index`, which frees the slot. This is the dequeue of a reply:
    /// it checks the lease and sends the receipt.
    pub(super) fn poll_outcome(
        &self,
        index: usize,
        context: &Context<'_>,
    ) -> Poll<Result<Success, Failure>> {
        let mut state = self.lock_distributed();
        let progress = &mut state.slots[index].progress;
        let is_stale = match progress {
            Progress::Pending(Some(waker)) if waker.will_wake(context.waker()) => {
                return Poll::Pending;
            }
            Progress::Complete(Outcome::Replied(reply)) => read_clock() >= reply.valid_until,
            Progress::Complete(_) => false,
            Progress::Pending(_) | Progress::Abandoned => {
                let waker = Some(context.waker().clone());
                let _previous = mem::replace(progress, Progress::Pending(waker));
                state.last_waiter = index;
                drop(state);
                return Poll::Pending;
            }
        };
        if is_stale && state.phase != Phase::Closed {
            let pending = Progress::Pending(Some(context.waker().clone()));
            if let Progress::Complete(Outcome::Replied(reply)) =
                mem::replace(&mut state.slots[index].progress, pending)
            {
                state.complete_count -= 1;
                self.push_and_unlock(state, Command::Requeue(reply));
            }
            return Poll::Pending;
        }
        let outcome = self.remove_complete(state, index);
        Poll::Ready(if is_stale {
            Err(Failure {
                reason: FailureReason::Closed,
                delivery: Delivery::Yes,
            })
        } else {
            outcome
        })
    }

    #[inline(always)]
    fn remove_complete(
        &self,
        mut state: MutexGuard<'_, State>,
        index: usize,
    ) -> Result<Success, Failure> {
        let Progress::Complete(outcome) = state.slots.remove(index).progress else {
            unreachable!("slot {index} has no outcome");
        };
        state.complete_count -= 1;
        match outcome {
            Outcome::Confirmed(path) => Ok(Success::Confirmed(path)),
            Outcome::Replied(Message { id, from, data, .. }) => {
                self.extend_and_unlock(state, |batch| batch.push_receipt(id, from));
                Ok(Success::Replied(data))
            }
            Outcome::Failed(failure) => Err(failure),
        }
    }

    /// Asks the engine to fail the send in slot `index`.
    pub(super) fn cancel(&self, index: usize) {
        let state = self.state.lock();
        let slot = &state.slots[index];
        if matches!(slot.progress, Progress::Pending(_)) {
            let command = Command::Cancel(slot.target.clone(), slot.tag);
            self.push_and_unlock(state, command);
        }
    }

    /// Discards the outcome in slot `index`, now or when it arrives.
    pub(super) fn abandon(&self, index: usize) {
        let mut state = self.state.lock();
        let progress = &mut state.slots[index].progress;
        if matches!(progress, Progress::Complete(_)) {
            state.complete_count -= 1;
            if let Progress::Complete(Outcome::Replied(reply)) = state.slots.remove(index).progress
            {
                self.push_and_unlock(state, Command::DiscardReply(reply.id));
            }
        } else {
            let _previous = mem::replace(progress, Progress::Abandoned);
            drop(state);
        }
    }

    /// Refuses later sends and calls, and starts the engine's shutdown after the earlier ones.
    pub(super) fn shut_down(&self, deadline: Nanos) {
        let mut state = self.state.lock();
        if state.phase == Phase::Open {
            state.phase = Phase::Draining;
            self.push_and_unlock(state, Command::ShutDown { deadline });
            self.capacity.notify(usize::MAX);
        }
    }

    /// Hands over `outcomes` and swaps the queued commands into the empty `batch`. Returns when the
    /// engine thread must call it again at the latest. An application that `is_saturated` is about
    /// to take the lock, and distributes all outcomes itself.
    pub(super) fn exchange(
        &self,
        now: Nanos,
        is_saturated: bool,
        outcomes: &mut Vec<(u64, Outcome)>,
        batch: &mut Batch,
    ) -> Nanos {
        let mut state = self.state.lock();
        mem::swap(&mut state.batch, batch);
        batch.backlog = state.complete_count + state.undistributed.len();
        let was_empty = state.undistributed.is_empty();
        if was_empty {
            if outcomes.is_empty() {
                return Nanos::MAX;
            }
            state.distribution_deadline = now + DISTRIBUTION_TIMEOUT_NS;
        }
        state.undistributed.extend(outcomes.drain(..));
        let deadline = state.distribution_deadline;
        if now >= deadline {
            drop(state);
            drop(self.lock_distributed());
            return Nanos::MAX;
        }
        if is_saturated {
            return deadline;
        }
        let is_small = was_empty && state.undistributed.len() <= PROMPT_OUTCOME_COUNT;
        if was_empty {
            self.distribute_and_unlock(state, PROMPT_OUTCOME_COUNT);
        }
        if is_small { Nanos::MAX } else { deadline }
    }

    /// Fails every send that has no outcome, once the engine has stopped.
    pub(super) fn close(&self) {
        let mut state = self.lock_distributed();
        state.phase = Phase::Closed;
        let fail = |delivery| {
            Outcome::Failed(Failure {
                reason: FailureReason::Closed,
                delivery,
            })
        };
        let mut wakers = Vec::new();
        for command in mem::take(&mut state.batch).commands {
            if let Command::Submit { options, .. } = command {
                wakers.extend(state.complete(get_slot_index(options.tag), fail(Delivery::No)));
            }
        }
        let is_open = |slot: &Slot| !matches!(slot.progress, Progress::Complete(_));
        let open: Vec<usize> = state
            .slots
            .iter()
            .filter_map(|(index, slot)| is_open(slot).then_some(index))
            .collect();
        for index in open {
            // An open slot without a charge had a reply, which was requeued.
            let delivery = state.slots[index]
                .charged_length
                .map_or(Delivery::Yes, |_| Delivery::Unknown);
            wakers.extend(state.complete(index, fail(delivery)));
        }
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
        self.capacity.notify(usize::MAX);
    }
}

impl State {
    #[inline]
    fn check(
        &mut self,
        operation: Operation,
        target: &Target,
        length: usize,
    ) -> Result<(), SendError> {
        match (self.phase, operation) {
            (Phase::Open, _) | (Phase::Draining, Operation::Reply(_)) => self.budget.check(
                target,
                length,
                matches!(operation, Operation::Reply(_)),
                || {
                    self.slots
                        .iter()
                        .filter_map(|(_, slot)| Some((&slot.target, slot.charged_length?)))
                },
            ),
            _ => Err(SendError::Closed),
        }
    }

    fn take_last_waker(&mut self) -> Option<Waker> {
        match &mut self.slots.get_mut(self.last_waiter)?.progress {
            Progress::Pending(waker) => waker.take(),
            _ => None,
        }
    }

    #[inline(always)]
    fn complete(&mut self, index: usize, outcome: Outcome) -> Option<Waker> {
        let slot = &mut self.slots[index];
        if let Some(length) = slot.charged_length.take() {
            self.budget.release(&slot.target, length);
        }
        match &mut slot.progress {
            Progress::Pending(waker) => {
                let waker = waker.take();
                slot.progress = Progress::Complete(outcome);
                self.complete_count += 1;
                waker
            }
            Progress::Abandoned => {
                self.slots.remove(index);
                if let Outcome::Replied(reply) = outcome {
                    self.batch.push_command(|| Command::DiscardReply(reply.id));
                }
                None
            }
            Progress::Complete(_) => unreachable!("the send with tag {index} has two outcomes"),
        }
    }
}
