//! The queue of one-way messages and requests that the application has not dequeued.
//!
//! While it is full, the engines keep further messages under their receive limits and still
//! report outcomes and replies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use event_listener::IntoNotification;
use parking_lot::Mutex;
use tframe_proto::{Message, MessageId, MessageKind, Nanos, PeerId, PeerIdentity};

use super::batch::{Command, load_cache_lines};
use super::channel::Channel;
use crate::poller::RENEWAL_TIMEOUT_NS;
use crate::read_clock;

const PRELOAD_COUNT: usize = 16;
/// The queue is full when the weight of its messages reaches this, and until it falls to half.
pub(super) const CAPACITY: usize = 16 << 20;

/// Returns how much of [`CAPACITY`] a message takes. At most 4,096 messages fit.
pub(super) fn get_weight(message: &Message) -> usize {
    message.data.len().max(CAPACITY / 4096)
}

/// A one-way message or a request, complete and checked.
#[derive(Debug)]
pub struct Received {
    /// The payload. Short messages share 16 KiB buffers, so copy one that is kept for long.
    pub data: Bytes,
    /// The sender's name and incarnation.
    pub from: Arc<PeerIdentity>,
    pub(super) id: MessageId,
    pub(super) deadline: Option<Nanos>,
    pub(super) engine_index: usize,
}

impl Received {
    /// Returns the sender, as a destination for later messages.
    pub fn get_peer(&self) -> PeerId {
        self.id.get_peer()
    }

    /// Returns whether the sender waits for a reply.
    pub fn is_request(&self) -> bool {
        self.deadline.is_some()
    }

    /// Returns how much longer the caller waits, or `None` for a one-way message. Pass it to
    /// [`Endpoint::with_timeout`](crate::Endpoint::with_timeout) to propagate the deadline.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(Duration::from_nanos(
            self.deadline?.saturating_sub(read_clock()),
        ))
    }
}

pub(super) enum Dequeued {
    Message(Received),
    /// Nothing is queued. Requeued messages are expected back before `renewal_deadline`.
    Empty {
        renewal_deadline: Nanos,
    },
    Closed,
}

struct State {
    /// Each message with the index of the engine that returned it.
    messages: VecDeque<(usize, Message)>,
    /// How many more dequeues the last preload covers.
    preloaded_count: usize,
    weight: usize,
    is_full: bool,
    open_engine_count: usize,
    renewal_deadline: Nanos,
    /// How many messages must arrive before the requeued ones can all be back.
    renewal_count: usize,
}

impl State {
    /// Loads the next payloads into the cache together, ahead of their dequeues.
    fn preload_messages(&mut self) {
        if self.preloaded_count == 0 {
            self.preloaded_count = self.messages.len().min(PRELOAD_COUNT);
            for (_, message) in self.messages.range(..self.preloaded_count) {
                load_cache_lines(&message.data);
            }
        }
        self.preloaded_count = self.preloaded_count.saturating_sub(1);
    }

    fn subtract_weight(&mut self, weight: usize, channels: &[Arc<Channel>]) {
        self.weight -= weight;
        if self.is_full && self.weight <= CAPACITY / 2 {
            self.is_full = false;
            channels.iter().for_each(|channel| channel.wake_engine());
        }
    }
}

#[repr(align(128))]
pub(super) struct Inbox {
    state: Mutex<State>,
    /// Notifies one listener per message, and all of them at the close.
    pub(super) arrival: event_listener::Event,
    pub(super) closure: event_listener::Event,
}

impl Inbox {
    pub(super) fn new(engine_count: usize) -> Self {
        Self {
            state: Mutex::new(State {
                messages: VecDeque::new(),
                preloaded_count: 0,
                weight: 0,
                is_full: false,
                open_engine_count: engine_count,
                renewal_deadline: 0,
                renewal_count: 0,
            }),
            arrival: event_listener::Event::new(),
            closure: event_listener::Event::new(),
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.state.lock().is_full
    }

    /// Appends `messages` and returns the queue's previous length, and whether it is full. The
    /// engines are woken when it no longer is.
    pub(super) fn push(&self, engine_index: usize, messages: &mut Vec<Message>) -> (usize, bool) {
        let count = messages.len();
        let weight: usize = messages.iter().map(get_weight).sum();
        let mut state = self.state.lock();
        state.weight += weight;
        state.is_full |= state.weight >= CAPACITY;
        let result = (state.messages.len(), state.is_full);
        state
            .messages
            .extend(messages.drain(..).map(|message| (engine_index, message)));
        state.renewal_count = state.renewal_count.saturating_sub(count);
        drop(state);
        self.arrival.notify(count.additional());
        result
    }

    /// Returns the first message whose lease is valid, and gives those before it back to their
    /// engines for renewal.
    pub(super) fn pop(&self, channels: &[Arc<Channel>]) -> Dequeued {
        let mut state = self.state.lock();
        state.preload_messages();
        while let Some((engine_index, message)) = state.messages.pop_front() {
            state.subtract_weight(get_weight(&message), channels);
            let now = read_clock();
            if now >= message.valid_until {
                if now >= state.renewal_deadline {
                    state.renewal_count = 0;
                }
                state.renewal_count += 1;
                state.renewal_deadline = now + RENEWAL_TIMEOUT_NS;
                channels[engine_index].push(Command::Requeue(message));
                continue;
            }
            return Dequeued::Message(Received {
                data: message.data,
                from: message.from,
                id: message.id,
                deadline: match message.kind {
                    MessageKind::Request { deadline } => Some(deadline),
                    _ => None,
                },
                engine_index,
            });
        }
        if state.open_engine_count == 0 {
            return Dequeued::Closed;
        }
        let renewal_deadline = if state.renewal_count > 0 {
            state.renewal_deadline
        } else {
            0
        };
        Dequeued::Empty { renewal_deadline }
    }

    /// Discards the messages of a stopped engine, which can no longer confirm them.
    pub(super) fn close_engine(&self, engine_index: usize, channels: &[Arc<Channel>]) {
        let mut state = self.state.lock();
        let discarded = state
            .messages
            .iter()
            .filter(|(index, _)| *index == engine_index);
        let weight = discarded.map(|(_, message)| get_weight(message)).sum();
        state.subtract_weight(weight, channels);
        state.messages.retain(|(index, _)| *index != engine_index);
        state.open_engine_count -= 1;
        drop(state);
        self.arrival.notify(usize::MAX);
        self.closure.notify(usize::MAX);
    }

    pub(super) fn is_closed(&self) -> bool {
        self.state.lock().open_engine_count == 0
    }
}
