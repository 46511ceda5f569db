//! Shards: further channels to an engine, one for each busy thread. See `journal/endpoint-shards.md`.
//!
//! A shard takes a short message if its small part of the send limits has room. The primary channel takes
//! or refuses everything else, so a shard never refuses and never reserves. A thread that holds the lock
//! of a shard takes no other channel's.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{OnceLock, Weak};

use crossbeam_utils::CachePadded;
use tframe_io::queue::{Urgency, Watcher};
use tframe_proto::{Limits, Nanos, Payload, SHORT_MESSAGE_BYTES};

use super::{Channel, Phase, State};
use crate::endpoint::Received;
use crate::endpoint::inbox::Inbox;
use crate::interface::{
    Command, Operation, Receiver, SHARD_COUNT, ShardQueue, Target, compute_tag_prefix,
    create_small_queue,
};
use crate::sends::Charge;

/// Smaller shards would pass most sends on to the primary channel.
const MIN_SHARD_MESSAGES_PER_PEER: usize = 32;

/// Returns the index of the calling thread's shard. Threads take them in rotation.
#[inline]
pub(in crate::endpoint) fn get_thread_shard() -> usize {
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static SHARD_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % SHARD_COUNT;
    }
    SHARD_INDEX.with(|index| *index)
}

/// Returns a value that differs between running threads.
#[inline(always)]
fn get_thread_key() -> usize {
    thread_local! {
        static MARKER: u8 = const { 0 };
    }
    MARKER.with(|marker| std::ptr::from_ref(marker).addr())
}

/// Returns the limits of the primary channel and of each shard, or `None` if `limits` cannot be divided.
///
/// Together they leave an eighth of `short_messages` free. The engine lets a peer use no more than is free,
/// so it admits whatever they do if that covers `short_messages_per_peer`.
fn divide_limits(limits: &Limits) -> Option<[Limits; 2]> {
    let (peer_limit, total_limit) = (limits.short_messages_per_peer, limits.short_messages);
    let create_limits = |short_messages_per_peer, short_messages| Limits {
        short_messages_per_peer,
        short_messages,
        ..limits.clone()
    };
    let shard_limits = create_limits(peer_limit / 4 / SHARD_COUNT, total_limit / 8 / SHARD_COUNT);
    (shard_limits.short_messages_per_peer >= MIN_SHARD_MESSAGES_PER_PEER
        && peer_limit <= total_limit / 8)
        .then(|| {
            [
                create_limits(peer_limit / 4 * 3, total_limit / 4 * 3),
                shard_limits,
            ]
        })
}

/// What a channel has because it is a shard.
pub(super) struct ShardRole {
    pub(super) index: usize,
    pub(super) primary: Weak<Channel>,
    completions: Watcher,
}

/// What a primary channel has for its shards.
#[derive(Default)]
pub(super) struct ShardSet {
    channels: OnceLock<Vec<Arc<Channel>>>,
    /// Whether they accept sends. Written under the lock, like `may_refuse_replies`.
    is_open: AtomicBool,
    /// Whether the primary channel has so many replies that it must check the sender of each request.
    may_refuse_replies: AtomicBool,
    /// How often consecutive submissions have come from different threads. Written under the lock, and read
    /// without it, because the contending threads hardly ever leave it free.
    switch_count: CachePadded<AtomicUsize>,
}

/// The side of the primary channel.
impl Channel {
    #[inline(always)]
    pub(in crate::endpoint) fn list_shards(&self) -> &[Arc<Channel>] {
        self.shards.channels.get().map_or(&[], Vec::as_slice)
    }

    #[inline(always)]
    pub(in crate::endpoint) fn has_open_shards(&self) -> bool {
        self.shards.is_open.load(Relaxed)
    }

    /// Returns whether a request may be dequeued from a shard, which cannot tell whether its reply will fit.
    #[inline(always)]
    pub(in crate::endpoint) fn accepts_any_reply(&self) -> bool {
        !self.shards.may_refuse_replies.load(Relaxed)
    }

    /// Follows a change of the send budget.
    #[inline(always)]
    pub(super) fn update_reply_capacity(&self, state: &State) {
        if self.has_open_shards() && state.slots.can_answer_all() != self.accepts_any_reply() {
            self.shards.may_refuse_replies.fetch_not(Relaxed);
        }
    }

    /// Returns the calling thread's shard, if it may take a message of `length` bytes.
    #[inline(always)]
    pub(in crate::endpoint) fn find_shard(&self, length: usize) -> Option<&Arc<Channel>> {
        (self.has_open_shards() && length <= SHORT_MESSAGE_BYTES)
            .then(|| self.list_shards().get(get_thread_shard()))?
    }

    /// Follows a submission of the calling thread.
    #[inline(always)]
    pub(super) fn record_submitter(&self, state: &mut State) {
        let thread = get_thread_key();
        if std::mem::replace(&mut state.last_submitter, thread) != thread {
            (self.shards.switch_count).store(self.get_switch_count().wrapping_add(1), Relaxed);
        }
    }

    /// Returns how often the submitting thread has changed.
    #[inline]
    pub(in crate::endpoint) fn get_switch_count(&self) -> usize {
        self.shards.switch_count.load(Relaxed)
    }

    /// Creates the shards, and returns the engine's ends of their queues. Call it once.
    pub(in crate::endpoint) fn create_shards(
        self: &Arc<Self>,
    ) -> io::Result<(Vec<Receiver<Command>>, Vec<ShardQueue>)> {
        let (mut channels, mut ends) = (Vec::new(), (Vec::new(), Vec::new()));
        for index in 0..SHARD_COUNT {
            let (command_sender, command_receiver) = create_small_queue()?;
            let (completion_sender, completion_receiver) = create_small_queue()?;
            let role = ShardRole {
                index,
                primary: Arc::downgrade(self),
                completions: completion_receiver.queue.create_watcher(),
            };
            let mut channel = Self::new(
                (command_sender, completion_receiver),
                &self.get_limits(),
                self.notifications.clone(),
                self.engine_index,
                self.engine_waker.clone(),
            );
            let state = channel.state.get_mut();
            state.slots.set_tag_prefix(compute_tag_prefix(index));
            (state.phase, channel.shard_role) = (Phase::Suspended, Some(role));
            channels.push(Arc::new(channel));
            ends.0.push(command_receiver);
            ends.1.push(ShardQueue::new(completion_sender));
        }
        self.shards.channels.get_or_init(|| channels);
        Ok(ends)
    }

    /// Gives the shards their part of the limits, if that is unused. Returns whether they accept sends.
    pub(in crate::endpoint) fn open_shards(&self) -> bool {
        let mut state = self.state.lock();
        if self.has_open_shards() {
            return true;
        }
        let Some([primary_limits, shard_limits]) = divide_limits(&state.limits) else {
            return false;
        };
        if state.phase != Phase::Open
            || state.slots.get_length() > primary_limits.short_messages_per_peer
        {
            return false;
        }
        state.slots.set_limits(&primary_limits);
        for shard in self.list_shards() {
            let mut shard_state = shard.state.lock();
            shard_state.slots.set_limits(&shard_limits);
            shard_state.phase = Phase::Open;
        }
        self.shards.is_open.store(true, Relaxed);
        self.update_reply_capacity(&state);
        self.notifications.sharded_count.fetch_add(1, Relaxed);
        drop(state);
        self.get_monitor().count_shard_opening();
        self.wake_receivers();
        true
    }

    /// Makes the shards pass on all later sends, and publishes their commands.
    pub(in crate::endpoint) fn suspend_shards(&self) {
        self.suspend_locked_shards(&mut self.state.lock());
    }

    pub(super) fn suspend_locked_shards(&self, _state: &mut State) {
        if self.shards.is_open.swap(false, Relaxed) {
            self.notifications.sharded_count.fetch_sub(1, Relaxed);
            for shard in self.list_shards() {
                let mut shard_state = shard.state.lock();
                shard_state.phase = Phase::Suspended;
                shard.flush_and_unlock(shard_state, Urgency::Immediate);
            }
        }
    }

    /// Takes back the limits of the suspended shards if those have no sends or commands, and returns whether it has.
    pub(in crate::endpoint) fn release_shards(&self) -> bool {
        let is_unused = self.list_shards().iter().all(|shard| {
            let mut state = shard.state.lock();
            state.slots.get_length() == 0 && state.commands.is_empty()
        });
        if is_unused {
            self.set_limits(&self.get_limits());
        }
        is_unused
    }

    /// Queues the messages that a shard's receiver has left. The caller announces them.
    pub(in crate::endpoint) fn adopt_messages(&self, messages: impl Iterator<Item = Received>) {
        let inbox = &mut self.state.lock().inbox;
        messages.for_each(|message| inbox.push(message, false));
    }
}

/// The side of a shard.
impl Channel {
    #[inline(always)]
    pub(super) fn is_shard(&self) -> bool {
        self.shard_role.is_some()
    }

    /// Follows a change of the locked `inbox`, and tells a shard's receivers whether it has messages.
    #[inline(always)]
    pub(super) fn update_message_bit(&self, inbox: &Inbox) {
        if let Some(role) = &self.shard_role {
            let receivers = &self.notifications.receivers;
            receivers.set_message_bit(role.index, self.engine_index, inbox.get_length() > 0);
        }
    }

    /// Precedes `try_submit`, by as much other work as possible.
    #[inline(always)]
    pub(in crate::endpoint) fn prefetch_submission(&self, length: usize) {
        self.state.lock().commands.prefetch_record(length);
    }

    /// Accepts a short message and returns its tag, or `None` if the primary channel must decide.
    #[inline]
    pub(in crate::endpoint) fn try_submit(
        &self,
        operation: Operation,
        target: &Target,
        payload: Payload<'_>,
        deadline: Nanos,
        is_fail_fast: bool,
    ) -> Option<u64> {
        let charge = Charge::new(operation, payload.as_slice().len());
        let mut state = self.state.lock();
        if state.phase != Phase::Open || self.get_monitor().is_superseded() {
            return None;
        }
        state.slots.check_capacity(target, charge).ok()?;
        let (tag, command) =
            state.insert_submission(operation, target.clone(), charge, deadline, is_fail_fast);
        state.commands.push_with_payload(command, payload);
        self.flush_and_unlock(state, Urgency::Immediate);
        Some(tag)
    }

    /// Returns whether the shard has completions to read. It takes no lock.
    #[inline(always)]
    pub(in crate::endpoint) fn has_completions(&self) -> bool {
        (self.shard_role.as_ref()).is_some_and(|role| role.completions.has_entries())
    }

    #[inline(always)]
    pub(in crate::endpoint) fn prefetch_completion_position(&self) {
        if let Some(role) = &self.shard_role {
            role.completions.prefetch_position();
        }
    }

    #[inline(always)]
    pub(in crate::endpoint) fn prefetch_completions(&self) {
        if let Some(role) = &self.shard_role {
            role.completions.prefetch_entries();
        }
    }

    /// Publishes the commands and removes the messages, unless another thread has the lock.
    #[cold]
    pub(in crate::endpoint) fn try_take_messages(&self) -> Option<Vec<Received>> {
        self.try_read_completions(usize::MAX);
        let mut state = self.state.try_lock()?;
        let messages = state.inbox.take_messages();
        self.update_message_bit(&state.inbox);
        self.flush_and_unlock(state, Urgency::Immediate);
        Some(messages)
    }
}
