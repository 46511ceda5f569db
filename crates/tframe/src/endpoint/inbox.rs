//! The one-way messages and requests of one engine that the application has not dequeued.
//!
//! It is short, because the engine keeps the backlog.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tframe_proto::{MessageKind, Nanos, Payload, PeerId, PeerIdentity, SendError};

use super::cancellation::Registration;
use super::slots::Slots;
use crate::interface::{Command, MessageHeader, Sender};
use crate::poller::RENEWAL_TIMEOUT_NS;
use crate::{MessageId, read_clock};

/// How many messages may overtake the others between two of their dequeues.
const MAX_OVERTAKE_COUNT: usize = 4;

/// A one-way message or a request, complete and checked.
///
/// Dropping a request without a reply fails its call as `ReplyFailed`.
pub struct Received {
    /// The payload. Short messages share 16 KiB buffers, so copy one that is kept for long.
    pub data: Bytes,
    /// The sender's name, incarnation and address.
    pub from: Arc<PeerIdentity>,
    pub(super) header: MessageHeader,
    pub(super) engine_index: usize,
    pub(super) registration: Option<Registration>,
}

impl std::fmt::Debug for Received {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Received")
            .field("data", &self.data)
            .field("from", &self.from)
            .field("kind", &self.header.kind)
            .finish_non_exhaustive()
    }
}

impl Received {
    /// Returns the sender, as a destination for later messages.
    pub fn get_peer(&self) -> PeerId {
        self.header.id.get_peer()
    }

    /// Returns whether the sender waits for a reply.
    pub fn is_request(&self) -> bool {
        self.get_deadline().is_some()
    }

    /// Returns how much longer the caller waits, or `None` for a one-way message. Pass it to
    /// [`Endpoint::with_timeout`](crate::Endpoint::with_timeout) to propagate the deadline.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(Duration::from_nanos(
            self.get_deadline()?.saturating_sub(read_clock()),
        ))
    }

    /// Records that the engine ends the call, with a reply or as too large.
    pub(super) fn record_reply<T>(&self, result: &Result<T, SendError>) {
        if let (Some(registration), Ok(_) | Err(SendError::TooLarge { .. })) =
            (&self.registration, result)
        {
            registration.mark_answered();
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Nanos> {
        match self.header.kind {
            MessageKind::Request { deadline } => Some(deadline),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    messages: VecDeque<Received>,
    /// How many of the leading messages are their sender's first.
    first_count: usize,
    overtake_count: usize,
    /// A request of each sender whose requests stay in the engine, and the await level that passes.
    blocked_senders: Vec<(MessageId, u8)>,
    /// Whether the engine has more messages.
    pub(super) has_backlog: bool,
    renewal_deadline: Nanos,
    /// How many messages must arrive before the requeued ones can all be back.
    renewal_count: usize,
}

impl Inbox {
    pub(super) fn get_length(&self) -> usize {
        self.messages.len()
    }

    /// Adds a message. A sender's first overtakes those of senders that have several, as it would
    /// have in the engine.
    #[inline(always)]
    pub(super) fn push(&mut self, message: Received, is_first: bool) {
        self.renewal_count = self.renewal_count.saturating_sub(1);
        let overtakes = is_first && self.first_count < self.messages.len();
        if overtakes && self.overtake_count < MAX_OVERTAKE_COUNT {
            self.messages.insert(self.first_count, message);
            self.first_count += 1;
            self.overtake_count += 1;
        } else {
            self.messages.push_back(message);
            self.first_count += usize::from(is_first && !overtakes);
        }
    }

    /// Returns the first message that is valid and can be answered, and gives those before it back to
    /// the engine. A server that waited for the capacity to answer one caller would delay all others.
    #[inline(always)]
    pub(super) fn pop(
        &mut self,
        now: Nanos,
        mut find_missing_level: impl FnMut(MessageId) -> u8,
        commands: &mut Sender<Command>,
    ) -> Option<Received> {
        loop {
            let message = self.messages.pop_front()?;
            match self.first_count {
                0 => self.overtake_count = 0,
                _ => self.first_count -= 1,
            }
            let id = message.header.id;
            if now < message.header.valid_until {
                match message.is_request().then(|| find_missing_level(id)) {
                    Some(level @ 1..) => self.block_sender(id, level, commands),
                    _ => return Some(message),
                }
            }
            self.requeue_message(now, message, commands);
        }
    }

    pub(super) fn take_messages(&mut self) -> Vec<Received> {
        (self.first_count, self.overtake_count) = (0, 0);
        self.messages.drain(..).collect()
    }

    /// Requeues the messages whose lease has ended, and returns when the next one's does.
    pub(super) fn requeue_expired(&mut self, now: Nanos, commands: &mut Sender<Command>) -> Nanos {
        let (mut expiry_time, first_count) = (Nanos::MAX, self.first_count);
        for index in 0..self.messages.len() {
            let message = self
                .messages
                .pop_front()
                .expect("index is below the length");
            if now < message.header.valid_until {
                expiry_time = expiry_time.min(message.header.valid_until);
                self.messages.push_back(message);
            } else {
                self.first_count -= usize::from(index < first_count);
                self.requeue_message(now, message, commands);
            }
        }
        expiry_time
    }

    #[cold]
    fn requeue_message(&mut self, now: Nanos, message: Received, commands: &mut Sender<Command>) {
        if now >= message.header.valid_until
            && message.get_deadline().is_none_or(|deadline| now < deadline)
        {
            self.renewal_count = if now < self.renewal_deadline {
                self.renewal_count + 1
            } else {
                1
            };
            self.renewal_deadline = now + RENEWAL_TIMEOUT_NS;
        }
        commands.push_with_payload(
            Command::Requeue(message.header),
            Payload::Shared(&message.data),
        );
    }

    #[cold]
    fn block_sender(&mut self, id: MessageId, level: u8, commands: &mut Sender<Command>) {
        (self.blocked_senders).retain(|other| other.0.get_sender_index() != id.get_sender_index());
        self.blocked_senders.push((id, level));
        commands.push(Command::WithholdRequests(id, level));
    }

    /// Asks for the requests that can be answered again, and returns whether there may be any.
    pub(super) fn unblock_senders(
        &mut self,
        slots: &mut Slots,
        commands: &mut Sender<Command>,
    ) -> bool {
        let mut has_change = false;
        self.blocked_senders.retain_mut(|(request, level)| {
            let new_level = slots.find_answerable_level(*request);
            if new_level < *level {
                (*level, has_change) = (new_level, true);
                commands.push(Command::WithholdRequests(*request, new_level));
            }
            *level > 0
        });
        has_change
    }

    /// Returns whether messages that have reached the endpoint are on their way here.
    pub(super) fn expects_messages(&self) -> bool {
        self.has_backlog
            || !self.messages.is_empty()
            || (self.renewal_count > 0 && read_clock() < self.renewal_deadline)
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.messages.shrink_to_fit();
    }
}
