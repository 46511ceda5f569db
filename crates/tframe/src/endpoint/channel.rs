//! The application's side of the interface to one engine.
//!
//! A lock makes the application's threads one producer of commands and one consumer of completions.
//! Whichever thread takes it reads the completions for all, so that slots and payloads stay in its
//! cache and its executor's wake-ups are local. The engine's thread reads them only for an
//! application that does not. See `journal/library-hand-off.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tframe_io::queue::Urgency;
use tframe_proto::{
    Arena, Delivery, FailureReason, Limits, MessageId, MessageKind, Nanos, PathKind, Payload,
    PeerIdentity, SHORT_MESSAGE_BYTES, SendError,
};

use super::budget::Charge;
use super::inbox::{Inbox, Received};
use super::outcome::Failure;
use super::shared::{Notifications, PeerChange};
use super::slots::{Outcome, Progress, Slots};
use crate::interface::{
    Body, Command, Completion, MessageHeader, Notice, Operation, Receiver, Sender, Target,
};
use crate::read_clock;

/// How many completions are read per acquisition of the lock.
const BATCH_LENGTH: usize = 64;

/// What the application gets of a successful [`Outcome`].
pub(super) enum Success {
    Confirmed(PathKind),
    Replied(Bytes),
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Open,
    Draining,
    /// The engine has stopped.
    Closed,
}

struct State {
    commands: Sender<Command>,
    completions: Receiver<Completion>,
    slots: Slots,
    inbox: Inbox,
    /// By sender index.
    senders: Vec<Option<Arc<PeerIdentity>>>,
    arena: Arena,
    phase: Phase,
}

/// What a batch of completions leaves to do without the lock. Calling or dropping a waker may drop a
/// future, which takes the lock.
#[derive(Default)]
struct Deferred {
    wakers: SmallVec<[Waker; BATCH_LENGTH]>,
    cancelled: Vec<MessageId>,
    peer_changes: Vec<PeerChange>,
}

pub(super) struct Channel {
    state: CachePadded<Mutex<State>>,
    /// How many one-way messages and requests the engine has reported.
    pub(super) reported_count: CachePadded<AtomicU64>,
    /// How many of them have left the inbox. Written under the lock.
    removed_count: CachePadded<AtomicU64>,
    /// Notified when the budget has been released or the phase has changed.
    pub(super) capacity: event_listener::Event,
    notifications: Arc<Notifications>,
    engine_index: usize,
    engine_waker: Waker,
}

impl Channel {
    pub(super) fn new(
        (commands, completions): (Sender<Command>, Receiver<Completion>),
        limits: &Limits,
        notifications: Arc<Notifications>,
        engine_index: usize,
        engine_waker: Waker,
    ) -> Self {
        let state = State {
            commands,
            completions,
            slots: Slots::new(limits),
            inbox: Inbox::default(),
            senders: Vec::new(),
            arena: Arena::default(),
            phase: Phase::Open,
        };
        Self {
            state: Mutex::new(state).into(),
            reported_count: CachePadded::default(),
            removed_count: CachePadded::default(),
            capacity: event_listener::Event::new(),
            notifications,
            engine_index,
            engine_waker,
        }
    }

    pub(super) fn wake_engine(&self) {
        self.engine_waker.wake_by_ref();
    }

    /// Takes the lock after reading the waiting completions.
    #[inline(always)]
    fn lock_updated(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if state.completions.queue.poll_entries() {
            self.read_and_unlock(state, usize::MAX);
            return self.state.lock();
        }
        state
    }

    #[inline(always)]
    fn flush_and_unlock(&self, mut state: MutexGuard<'_, State>, urgency: Urgency) {
        let must_wake = state.commands.flush(urgency);
        drop(state);
        if must_wake {
            self.wake_engine();
        }
    }

    /// Reads up to `limit` of the available completions.
    #[inline(never)]
    fn read_and_unlock<'a>(&'a self, mut state: MutexGuard<'a, State>, mut limit: usize) {
        loop {
            let mut deferred = Deferred::default();
            let has_more = (0..limit.min(BATCH_LENGTH))
                .all(|_| self.read_completion(&mut state, &mut deferred));
            let State {
                completions,
                commands,
                slots,
                inbox,
                ..
            } = &mut *state;
            completions.queue.release_entries();
            inbox.unblock_senders(slots, commands);
            self.flush_and_unlock(state, Urgency::Immediate);
            deferred.wakers.drain(..).for_each(Waker::wake);
            if !deferred.cancelled.is_empty() {
                self.notifications
                    .cancellations
                    .update(&mut deferred.cancelled);
            }
            for change in deferred.peer_changes {
                // An error means that nobody has subscribed.
                _ = self.notifications.peer_changes.try_broadcast(change);
            }
            limit = limit.saturating_sub(BATCH_LENGTH);
            if !has_more || limit == 0 {
                self.capacity.notify(usize::MAX);
                return;
            }
            state = self.state.lock();
        }
    }

    /// Returns false if no completion is available.
    #[inline(always)]
    fn read_completion(&self, state: &mut State, deferred: &mut Deferred) -> bool {
        let Some((completion, body)) = state
            .completions
            .pop()
            .expect("the engine writes valid records")
        else {
            return false;
        };
        let (tag, outcome) = match completion {
            Completion::Message { header, is_first } => {
                let data = match body {
                    Body::Inline(bytes) => state.arena.copy_bytes(bytes),
                    Body::Buffer(bytes) => bytes,
                };
                let MessageHeader {
                    id,
                    kind,
                    valid_until,
                } = header;
                let MessageKind::Reply { tag } = kind else {
                    let from = state.senders[id.get_sender_index() as usize]
                        .clone()
                        .expect("a sender precedes its messages");
                    state.inbox.push(
                        Received {
                            data,
                            from,
                            header,
                            engine_index: self.engine_index,
                        },
                        is_first,
                    );
                    return true;
                };
                (
                    tag,
                    Outcome::Replied {
                        id,
                        valid_until,
                        data,
                    },
                )
            }
            Completion::Confirmed { tag, path } => (tag, Outcome::Confirmed(path)),
            Completion::Failed {
                tag,
                reason,
                delivery,
            } => (tag, Outcome::Failed(Failure { reason, delivery })),
            Completion::Notice(notice) => {
                self.handle_notice(state, notice, deferred);
                return true;
            }
        };
        match state.slots.store_outcome(tag, outcome) {
            Ok(Some(waker)) => deferred.wakers.push(waker),
            Err(Outcome::Replied { id, .. }) => state.commands.push(Command::DiscardReply(id)),
            Ok(None) | Err(_) => {}
        }
        true
    }

    #[cold]
    fn handle_notice(&self, state: &mut State, notice: Notice, deferred: &mut Deferred) {
        match notice {
            Notice::Sender(index, identity) => {
                state
                    .senders
                    .resize(state.senders.len().max(index as usize + 1), None);
                state.senders[index as usize] = Some(identity);
            }
            Notice::Backlog(has_backlog) => state.inbox.has_backlog = has_backlog,
            Notice::Owner(target, engine_index) => {
                self.notifications.set_owner(&target, engine_index)
            }
            Notice::Fence(_) => {}
            Notice::Cancelled(request) => deferred.cancelled.push(request),
            Notice::Peer(peer, identity, event) => deferred.peer_changes.push(PeerChange {
                peer,
                identity,
                event,
            }),
        }
    }

    /// Reads the completions for an idle application, and publishes the commands that now fit.
    pub(super) fn update_queues(&self) {
        self.flush_and_unlock(self.lock_updated(), Urgency::Immediate);
    }

    /// Reads up to `limit` completions, unless another thread has the lock.
    pub(super) fn try_read_completions(&self, limit: usize) {
        if let Some(mut state) = self.state.try_lock()
            && state.completions.queue.poll_entries()
        {
            self.read_and_unlock(state, limit);
        }
    }

    pub(super) fn push(&self, command: Command) {
        self.push_and_unlock(self.state.lock(), command);
    }

    #[inline(always)]
    fn push_and_unlock(&self, mut state: MutexGuard<'_, State>, command: Command) {
        if state.phase != Phase::Closed {
            state.commands.push(command);
            self.flush_and_unlock(state, Urgency::Immediate);
        }
    }

    /// Returns the refusal that `submit` would return.
    pub(super) fn check(
        &self,
        operation: Operation,
        target: &Target,
        length: usize,
    ) -> Result<(), SendError> {
        self.lock_updated()
            .check_submission(operation, target, length)
            .map(drop)
    }

    /// Accepts a message and returns its tag.
    #[inline]
    pub(super) fn submit(
        &self,
        operation: Operation,
        target: Target,
        payload: Payload<'_>,
        timeout_ns: Nanos,
        is_fail_fast: bool,
    ) -> Result<u64, SendError> {
        let length = payload.as_slice().len();
        let mut copy = None;
        if length > SHORT_MESSAGE_BYTES && matches!(payload, Payload::Slice(_)) {
            // The copy is made outside the lock, and not for a message that is refused.
            self.check(operation, &target, length)?;
            copy = Some(payload.to_bytes());
        }
        let mut state = self.lock_updated();
        let charge = state.check_submission(operation, &target, length)?;
        let tag = state.slots.insert(target.clone(), charge);
        let command = Command::Submit {
            operation,
            target,
            tag,
            timeout_ns,
            is_fail_fast,
        };
        state
            .commands
            .push_with_payload(command, copy.as_ref().map_or(payload, Payload::Shared));
        self.flush_and_unlock(state, Urgency::Immediate);
        Ok(tag)
    }

    /// Takes a send's outcome, which frees its slot. This is the dequeue of a reply: it checks the
    /// lease and sends the receipt.
    #[inline]
    pub(super) fn poll_outcome(
        &self,
        tag: u64,
        context: &Context<'_>,
    ) -> Poll<Result<Success, Failure>> {
        // Declared first, so that it is dropped without the lock.
        let mut replaced_waker = None;
        let mut state = self.lock_updated();
        let result = match std::task::ready!(state.slots.poll_outcome(
            tag,
            context.waker(),
            &mut replaced_waker
        )) {
            Outcome::Replied {
                id,
                valid_until,
                data,
            } if read_clock() < valid_until => {
                state.slots.remove(tag);
                state.commands.push(Command::Dequeue {
                    id,
                    length: data.len() as u32,
                    is_confirmed: true,
                });
                self.flush_and_unlock(state, Urgency::Deferrable);
                return Poll::Ready(Ok(Success::Replied(data)));
            }
            Outcome::Replied {
                id,
                valid_until,
                data,
            } if state.phase != Phase::Closed => {
                std::hint::cold_path();
                _ = state
                    .slots
                    .poll_outcome(tag, context.waker(), &mut replaced_waker);
                // A reply's sender is never shown to the application.
                let command = Command::Requeue(
                    MessageHeader {
                        id,
                        kind: MessageKind::Reply { tag },
                        valid_until,
                    },
                    Arc::default(),
                );
                state
                    .commands
                    .push_with_payload(command, Payload::Shared(&data));
                self.flush_and_unlock(state, Urgency::Immediate);
                return Poll::Pending;
            }
            Outcome::Replied { .. } => Err(Failure {
                reason: FailureReason::Closed,
                delivery: Delivery::Yes,
            }),
            Outcome::Confirmed(path) => Ok(Success::Confirmed(path)),
            Outcome::Failed(failure) => Err(failure),
        };
        state.slots.remove(tag);
        Poll::Ready(result)
    }

    /// Asks the engine to fail a send.
    pub(super) fn cancel(&self, tag: u64) {
        let state = self.state.lock();
        if let Some(target) = state.slots.get_pending_target(tag) {
            self.push_and_unlock(state, Command::Cancel(target, tag));
        }
    }

    /// Discards a send's outcome, now or when it arrives.
    pub(super) fn abandon(&self, tag: u64) {
        let mut state = self.state.lock();
        let progress = state.slots.abandon_send(tag);
        match progress {
            Progress::Complete(Outcome::Replied { id, .. }) => {
                self.push_and_unlock(state, Command::DiscardReply(id))
            }
            _ => drop(state),
        }
    }

    /// Dequeues a one-way message or a request, and sends its receipt if it `is_confirmed`.
    #[inline]
    pub(super) fn pop_message(&self, is_confirmed: bool) -> Option<Received> {
        if self.reported_count.load(Ordering::Acquire) <= self.removed_count.load(Ordering::Relaxed)
        {
            return None;
        }
        let mut state = self.lock_updated();
        let State {
            inbox,
            slots,
            commands,
            ..
        } = &mut *state;
        let length = inbox.get_length();
        let message = inbox.pop(slots, commands);
        let removed_count =
            self.removed_count.load(Ordering::Relaxed) + (length - inbox.get_length()) as u64;
        self.removed_count.store(removed_count, Ordering::Relaxed);
        if let Some(message) = &message {
            commands.push(Command::Dequeue {
                id: message.header.id,
                length: message.data.len() as u32,
                is_confirmed,
            });
        }
        self.flush_and_unlock(state, Urgency::Immediate);
        message
    }

    /// See [`Inbox::expects_messages`].
    pub(super) fn expects_messages(&self) -> bool {
        self.lock_updated().inbox.expects_messages()
    }

    /// See [`Slots::has_open_sends`].
    pub(super) fn has_open_sends(&self, includes_awaited: bool) -> bool {
        self.lock_updated().slots.has_open_sends(includes_awaited)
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

    /// Fails every send that has no outcome once the engine has stopped, and discards the messages,
    /// which it can no longer confirm. `drain_queues` runs when no more commands are accepted.
    pub(super) fn close(&self, drain_queues: impl FnOnce()) {
        self.state.lock().phase = Phase::Closed;
        drain_queues();
        let mut state = self.state.lock();
        state.inbox = Inbox::default();
        let wakers = state.slots.fail_pending();
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
        self.capacity.notify(usize::MAX);
    }

    /// Frees the memory that a past load needed.
    pub(super) fn release_idle_memory(&self) {
        let mut state = self.state.lock();
        state.slots.shrink_to_fit();
        state.inbox.shrink_to_fit();
        state.arena = Arena::default();
    }
}

impl State {
    #[inline(always)]
    fn check_submission(
        &mut self,
        operation: Operation,
        target: &Target,
        length: usize,
    ) -> Result<Charge, SendError> {
        let charge = Charge {
            length,
            is_reply: matches!(operation, Operation::Reply(_)),
        };
        if self.phase != Phase::Open && !(self.phase == Phase::Draining && charge.is_reply) {
            return Err(SendError::Closed);
        }
        self.slots.check_capacity(target, charge).map(|()| charge)
    }
}
