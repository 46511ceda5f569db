//! Delivery by callback. A short message is lent from its packet, with no copy and no queue.

use std::cell::Cell;
use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use bytes::Bytes;

use crate::{
    Engine, Event, Message, MessageId, MessageKind, Nanos, Payload, PeerIdentity, SendError,
    SendOptions,
};

/// Receives an engine's events by callback. Passing a message to it confirms the message.
///
/// The engine does nothing else while a method runs, so hand slow work to another thread.
pub trait Handler {
    /// Receives a message. A panic for a request fails only that call, unless it has its reply.
    fn handle_message(&mut self, message: MessageView<'_>);

    /// Receives any event other than [`Event::Message`].
    fn handle_event(&mut self, event: Event);

    /// Returns whether the receipt of a one-way message or a request waits for `confirm` or for the reply.
    #[inline(always)]
    fn defers_receipts(&self) -> bool {
        false
    }

    /// Returns whether a reply counts as unread until `Engine::release_reply`.
    #[doc(hidden)]
    #[inline(always)]
    fn retains_replies(&self) -> bool {
        false
    }
}

impl<H: Handler + ?Sized> Handler for &mut H {
    #[inline(always)]
    fn handle_message(&mut self, message: MessageView<'_>) {
        (**self).handle_message(message);
    }

    #[inline(always)]
    fn handle_event(&mut self, event: Event) {
        (**self).handle_event(event);
    }

    #[inline(always)]
    fn defers_receipts(&self) -> bool {
        (**self).defers_receipts()
    }

    #[inline(always)]
    fn retains_replies(&self) -> bool {
        (**self).retains_replies()
    }
}

/// The type of an absent handler, as in `None::<Infallible>`.
impl Handler for Infallible {
    fn handle_message(&mut self, _: MessageView<'_>) {
        match *self {}
    }

    fn handle_event(&mut self, _: Event) {
        match *self {}
    }
}

thread_local! {
    /// Whether the current panic comes from an engine, whose state may then be inconsistent.
    static HAS_ENGINE_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Is dropped only by a panic.
struct EnginePanicMarker;

impl Drop for EnginePanicMarker {
    fn drop(&mut self) {
        HAS_ENGINE_PANICKED.set(true);
    }
}

/// Keeps the panic of an application's handler for a request from reaching the engine.
#[doc(hidden)]
pub struct GuardedHandler<'a, H> {
    /// The application's handler.
    pub handler: &'a mut H,
    /// The requests for which it has panicked.
    pub failed_requests: &'a mut Vec<MessageId>,
}

impl<H: Handler> Handler for GuardedHandler<'_, H> {
    #[inline(always)]
    fn handle_message(&mut self, message: MessageView<'_>) {
        let (id, is_request) = (
            message.id,
            matches!(message.kind, MessageKind::Request { .. }),
        );
        if let Err(panic) = catch_unwind(AssertUnwindSafe(
            #[inline(always)]
            || self.handler.handle_message(message),
        )) {
            if HAS_ENGINE_PANICKED.take() || !is_request {
                resume_unwind(panic);
            }
            self.failed_requests.push(id);
        }
    }

    #[inline(always)]
    fn handle_event(&mut self, event: Event) {
        self.handler.handle_event(event);
    }

    #[inline(always)]
    fn defers_receipts(&self) -> bool {
        self.handler.defers_receipts()
    }
}

/// Takes the replies to messages whose engine is in another process.
#[doc(hidden)]
pub trait Replier {
    /// See [`Engine::reply`].
    fn reply(
        &mut self,
        now: Nanos,
        request: MessageId,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError>;
}

pub(crate) enum Origin<'a> {
    Engine(&'a mut Engine),
    Remote(&'a mut (dyn Replier + Send)),
}

/// What holds the data of a lent message.
pub(crate) enum Source<'a> {
    Packet,
    /// Another engine has received it from this peer.
    Handoff(&'a PeerIdentity),
    Queue(&'a Message),
}

/// A complete, checked message that a [`Handler`] borrows.
pub struct MessageView<'a> {
    pub(crate) id: MessageId,
    /// The message's role.
    pub kind: MessageKind,
    /// The payload.
    pub data: &'a [u8],
    /// See [`Message::valid_until`].
    pub valid_until: Nanos,
    pub(crate) source: Source<'a>,
    pub(crate) origin: Origin<'a>,
    pub(crate) now: Nanos,
}

impl<'a> MessageView<'a> {
    /// Lends a message that an engine in another process has received.
    #[doc(hidden)]
    #[inline(always)]
    pub fn from_message(
        now: Nanos,
        message: &'a Message,
        replier: &'a mut (dyn Replier + Send),
    ) -> Self {
        Self {
            id: message.id,
            kind: message.kind,
            data: &message.data,
            valid_until: message.valid_until,
            source: Source::Queue(message),
            origin: Origin::Remote(replier),
            now,
        }
    }

    /// Returns the identifier for a reply after the handler has returned.
    #[inline(always)]
    pub fn get_id(&self) -> MessageId {
        self.id
    }

    /// Returns the sender's name and incarnation.
    #[inline(always)]
    pub fn get_sender(&self) -> &PeerIdentity {
        let identity = match (&self.source, &self.origin) {
            (Source::Handoff(identity), _) => Some(*identity),
            (Source::Queue(message), _) => Some(&*message.from),
            (Source::Packet, Origin::Engine(engine)) => engine
                .data
                .subflows
                .get(self.id.subflow.index)
                .and_then(|subflow| subflow.identity.as_deref()),
            (Source::Packet, Origin::Remote(_)) => None,
        };
        identity.expect("a subflow with a path has an identity")
    }

    /// Returns `data` in a form that is sent or kept without a copy if the message is long.
    #[inline(always)]
    pub fn get_payload(&self) -> Payload<'a> {
        match self.source {
            Source::Queue(message) => Payload::Shared(&message.data),
            _ => Payload::Slice(self.data),
        }
    }

    /// Returns the time of the poll that delivers the message.
    #[inline(always)]
    pub fn get_delivery_time(&self) -> Nanos {
        self.now
    }

    /// Returns the engine, for pausing delivery. It is in the middle of a packet.
    #[doc(hidden)]
    #[inline(always)]
    pub fn get_engine(&mut self) -> &mut Engine {
        match &mut self.origin {
            Origin::Engine(engine) => engine,
            Origin::Remote(_) => panic!("the message's engine is in another process"),
        }
    }

    /// Returns `data` as an owned buffer.
    pub fn to_bytes(&self) -> Bytes {
        self.get_payload().to_bytes()
    }

    /// Queues the reply to this request, as [`Engine::reply`] does.
    #[inline(always)]
    pub fn reply<'payload>(
        &mut self,
        payload: impl Into<Payload<'payload>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        let marker = EnginePanicMarker;
        let result = match &mut self.origin {
            Origin::Engine(engine) => engine.reply(self.now, self.id, payload.into(), options),
            Origin::Remote(replier) => replier.reply(self.now, self.id, payload.into(), options),
        };
        std::mem::forget(marker);
        result
    }
}

/// Where the events of a packet go: to a handler if possible, and otherwise to the queues.
pub(crate) struct Recipient<H, C> {
    /// The time of the pass that reads the packet.
    pub now: Nanos,
    pub handler: Option<H>,
    /// Returns the current time or a later one. The previous call of `handler` may have taken long.
    pub read_clock: C,
}

impl Recipient<Infallible, fn() -> Nanos> {
    pub fn without_handler(now: Nanos) -> Self {
        Self {
            now,
            handler: None,
            read_clock: || Nanos::MAX,
        }
    }
}
