//! The public poll API, over an engine in this process or in the daemon.

use std::net::SocketAddr;
use std::task::Waker;
use std::time::Duration;

use tframe_proto::{
    Counters, Destination, Event, GuardedHandler, Handler, Message, MessageId, Nanos, Payload,
    SendError, SendOptions,
};

use super::EmbeddedPoller;
use super::wait_set::{Readiness, WaitSet};
use crate::attached::AttachedPoller;
use crate::driver::Driver;
use crate::{Config, EndpointInfo, EngineStatus, Monitor, PeerStatus};

#[expect(
    clippy::large_enum_variant,
    reason = "a box would add a load to each embedded call"
)]
pub(crate) enum PollerKind {
    Embedded(EmbeddedPoller),
    Attached(Box<AttachedPoller>),
}

macro_rules! dispatch {
    ($kind:expr, $method:ident($($argument:expr),*)) => {
        match $kind {
            PollerKind::Embedded(poller) => poller.$method($($argument),*),
            PollerKind::Attached(poller) => poller.$method($($argument),*),
        }
    };
}

/// What an [`Endpoint`](crate::Endpoint) needs to wait for either kind.
impl PollerKind {
    #[inline]
    pub(crate) fn get_driver(&mut self) -> &mut Driver {
        match self {
            Self::Embedded(poller) => &mut poller.driver,
            Self::Attached(poller) => &mut poller.driver,
        }
    }

    pub(crate) fn get_wake_time(&self) -> Nanos {
        dispatch!(self, get_wake_time())
    }

    /// Returns whether an outcome is still to be dequeued.
    pub(crate) fn has_open_sends(&mut self) -> bool {
        dispatch!(self, has_open_sends())
    }

    /// Returns the limits that apply, which a daemon may have lowered.
    pub(crate) fn get_limits(&self) -> &tframe_proto::Limits {
        match self {
            Self::Embedded(poller) => &poller.get_config().limits,
            Self::Attached(poller) => poller.get_limits(),
        }
    }

    pub(crate) fn may_sleep(&mut self) -> bool {
        dispatch!(self, may_sleep())
    }

    pub(crate) fn sleep_until(&mut self, deadline: Nanos) {
        dispatch!(self, sleep_until(deadline))
    }

    pub(crate) fn create_wait_set(&self) -> Option<WaitSet> {
        dispatch!(self, create_wait_set())
    }

    pub(crate) fn begin_sleep(&mut self) -> bool {
        dispatch!(self, begin_sleep())
    }

    pub(crate) fn end_sleep(&mut self, readiness: Readiness) {
        dispatch!(self, end_sleep(readiness))
    }
}

/// One engine of an endpoint, run by the thread that owns it.
///
/// Nothing happens between calls: poll every poller of the endpoint continually. The loop is
/// [`wait`](Self::wait) or [`poll`](Self::poll), then [`poll_event`](Self::poll_event) until it
/// returns `None`. Sends, replies and receipts leave at the next `wait`, `poll` or
/// [`flush`](Self::flush). Short messages cause no allocation.
///
/// ```
/// use tframe::{Config, Event, MemoryNetwork, MessageKind, SendOptions};
///
/// let network = MemoryNetwork::new();
/// let mut server = network.bind("192.0.2.1:7000", &Config::default())?.remove(0);
/// let mut client = network.bind("192.0.2.2:7000", &Config::default())?.remove(0);
/// client.call(server.get_info().address, b"ping", SendOptions { tag: 7, ..Default::default() })?;
/// let reply = loop {
///     server.poll();
///     while let Some(event) = server.poll_event() {
///         if let Event::Message(request) = event {
///             server.reply(request.id, b"pong", SendOptions::default())?;
///         }
///     }
///     client.poll();
///     match client.poll_event() {
///         Some(Event::Message(reply)) => break reply,
///         Some(Event::Failed { reason, .. }) => panic!("call failed: {reason:?}"),
///         _ => {}
///     }
/// };
/// assert_eq!(reply.kind, MessageKind::Reply { tag: 7 });
/// assert_eq!(reply.data, "pong");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Poller(pub(crate) PollerKind);

impl std::fmt::Debug for Poller {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("Poller")
            .field(self.get_info())
            .field(&self.get_index())
            .finish()
    }
}

impl Poller {
    /// Transmits what is queued, reads a bounded batch of input and runs timers, without blocking.
    /// Returns whether there may be new events.
    #[inline]
    pub fn poll(&mut self) -> bool {
        dispatch!(&mut self.0, poll())
    }

    /// Like [`poll`](Self::poll), and passes every event to `handler`. This is the fastest way to
    /// receive: a short message is lent from its packet, with no copy and no queue.
    ///
    /// After 50 ms without a poll, it can block for up to 50 ms while senders renew their leases.
    /// After 300 ms, it also waits that long for their handshakes and long messages.
    #[inline]
    pub fn poll_with(&mut self, handler: &mut impl Handler) -> bool {
        self.run_guarded(handler, |kind, handler| dispatch!(kind, poll_with(handler)))
    }

    /// Like [`wait`](Self::wait), and passes every event to `handler`.
    #[inline]
    pub fn wait_with(&mut self, timeout: Option<Duration>, handler: &mut impl Handler) -> bool {
        self.run_guarded(handler, |kind, handler| {
            dispatch!(kind, wait_with(timeout, handler))
        })
    }

    /// Calls `run`, and fails the calls for which `handler` has panicked.
    #[inline(always)]
    fn run_guarded<H: Handler>(
        &mut self,
        handler: &mut H,
        run: impl FnOnce(&mut PollerKind, &mut GuardedHandler<'_, H>) -> bool,
    ) -> bool {
        let mut failed_requests = Vec::new();
        let is_busy = run(
            &mut self.0,
            &mut GuardedHandler {
                handler,
                failed_requests: &mut failed_requests,
            },
        );
        for request in failed_requests {
            self.abandon_request(request);
        }
        is_busy
    }

    /// Transmits queued sends, replies and receipts now. Under overload some wait for the next call.
    #[inline]
    pub fn flush(&mut self) {
        dispatch!(&mut self.0, flush())
    }

    /// Polls until there may be new events, the [waker](Self::get_waker) is called or `timeout`
    /// has passed, and returns false in the last case. Drain the events before calling it.
    ///
    /// It spins for at most `spin_us` after the last activity and then sleeps, unless `busy_poll` is set.
    #[inline]
    pub fn wait(&mut self, timeout: Option<Duration>) -> bool {
        dispatch!(&mut self.0, wait(timeout))
    }

    /// Returns a waker that ends the current or the next [`wait`](Self::wait), from any thread.
    #[inline]
    pub fn get_waker(&self) -> Waker {
        dispatch!(&self.0, get_waker())
    }

    /// Returns the next event. Returning a message confirms it.
    ///
    /// If the application has not polled for 50 ms and messages have outlived their senders'
    /// leases, it waits for the round trip that renews them, at most 50 ms. After 300 ms, it also
    /// waits that long for incoming handshakes and long messages. An attached poller uses the same wait
    /// to pass long messages and new connections to its daemon.
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        dispatch!(&mut self.0, poll_event())
    }

    /// Like [`poll_event`](Self::poll_event), but the receipt of a one-way message or a request waits for
    /// [`confirm`](Self::confirm) or for the reply.
    #[inline]
    pub fn poll_event_deferred(&mut self) -> Option<Event> {
        dispatch!(&mut self.0, poll_event_deferred())
    }

    /// Appends up to `limit` events to `events` and returns how many. It is faster than
    /// [`poll_event`](Self::poll_event), because the batch is dequeued at one reading of the clock.
    #[inline]
    pub fn poll_events(&mut self, events: &mut Vec<Event>, limit: usize) -> usize {
        dispatch!(&mut self.0, poll_events(events, limit))
    }

    /// Sends the receipt of a message from [`poll_event_deferred`](Self::poll_event_deferred).
    #[inline]
    pub fn confirm(&mut self, message: MessageId) {
        dispatch!(&mut self.0, confirm(message))
    }

    /// Takes back an unconfirmed message that a queue held past [`Message::valid_until`]. It is
    /// returned again once its sender's lease is renewed.
    #[inline]
    pub fn requeue(&mut self, message: Message) {
        dispatch!(&mut self.0, requeue(message))
    }

    /// Queues a one-way message. Its outcome is one `Confirmed` or `Failed` event.
    #[inline(always)]
    pub fn send<'a>(
        &mut self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.begin_batch().send(destination, payload, options)
    }

    /// Queues a request. Its outcome is one `Message` of kind `Reply`, or one `Failed` event.
    #[inline(always)]
    pub fn call<'a>(
        &mut self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.begin_batch().call(destination, payload, options)
    }

    /// Queues the reply to `request`, which also confirms the request. Its outcome is one
    /// `Confirmed` or `Failed` event.
    #[inline(always)]
    pub fn reply<'a>(
        &mut self,
        request: MessageId,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.begin_batch().reply(request, payload, options)
    }

    /// Fails the call of a request that will get no reply, as `ReplyFailed`. Otherwise its caller waits for
    /// its timeout. It has no effect on a request that has been answered.
    pub fn abandon_request(&mut self, request: MessageId) {
        dispatch!(&mut self.0, abandon_request(request))
    }

    /// Like [`send`](Self::send), but the receiving engine confirms and discards the message. Its
    /// application does not see it.
    #[inline]
    pub fn probe<'a>(
        &mut self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        dispatch!(&mut self.0, probe(destination, payload, options))
    }

    /// Fails the sends and calls to `destination` that have this tag, and tells the receiver. It
    /// spares later sends that reuse the tag.
    #[inline]
    pub fn cancel<'a>(&mut self, destination: impl Into<Destination<'a>>, tag: u64) {
        dispatch!(&mut self.0, cancel(destination, tag))
    }

    /// Sets whether later sends and calls fail as soon as their destination is known to be down,
    /// starting or draining, so that the caller can try a replica. By default they wait for it.
    #[inline]
    pub fn set_fail_fast(&mut self, is_fail_fast: bool) {
        dispatch!(&mut self.0, set_fail_fast(is_fail_fast))
    }

    /// Opens a path to `address` ahead of the first send.
    #[inline]
    pub fn connect(&mut self, address: SocketAddr) -> Result<(), SendError> {
        dispatch!(&mut self.0, connect(address))
    }

    /// Returns the index of the poller that owns `destination`. Any poller can send to any peer,
    /// but sending from the owner avoids a hand-off.
    #[inline]
    pub fn get_owner<'a>(&mut self, destination: impl Into<Destination<'a>>) -> Option<usize> {
        dispatch!(&mut self.0, get_owner(destination))
    }

    /// Moves one peer, or with `None` this poller's present and later peers, to kernel TCP or back.
    #[inline]
    pub fn set_forced_tcp(&mut self, destination: Option<Destination<'_>>, forced: bool) {
        dispatch!(&mut self.0, set_forced_tcp(destination, forced))
    }

    /// Replaces every connection of this poller, so that the host's current firewall and routing rules
    /// apply to it. Messages continue on the new connections. Call it on every poller of the endpoint.
    #[inline]
    pub fn reconnect_all(&mut self) {
        dispatch!(&mut self.0, reconnect_all())
    }

    /// See [`Endpoint::begin_drain`](crate::Endpoint::begin_drain). Call it on every poller of the endpoint.
    pub fn begin_drain(&mut self) {
        dispatch!(&mut self.0, begin_drain())
    }

    /// Starts to drain: peers are told to stop sending, and new sends and calls are refused unless an accepted
    /// request is unanswered. The other pollers learn of such a request within a millisecond. What
    /// is unresolved after `timeout` fails. Call it on every poller of the endpoint, and keep
    /// polling and replying until [`is_closed`](Self::is_closed). A later call can shorten the drain
    /// but not extend it.
    #[inline]
    pub fn shut_down(&mut self, timeout: Duration) {
        dispatch!(&mut self.0, shut_down(timeout))
    }

    /// Returns whether the shutdown is complete and every event has been returned.
    #[inline]
    pub fn is_closed(&self) -> bool {
        dispatch!(&self.0, is_closed())
    }

    /// Returns whether the endpoint has stopped, because a peer knows a later process of its name. It
    /// then closes without a [`shut_down`](Self::shut_down). Keep polling until
    /// [`is_closed`](Self::is_closed) for the failures of the open sends, and exit with
    /// [`SUPERSEDED_EXIT_STATUS`](crate::SUPERSEDED_EXIT_STATUS).
    #[inline]
    pub fn is_superseded(&self) -> bool {
        dispatch!(&self.0, is_superseded())
    }

    /// Returns whether the start-up silence of about 300 ms is over. Earlier sends are queued.
    #[inline]
    pub fn is_ready(&self) -> bool {
        dispatch!(&self.0, is_ready())
    }

    /// Returns this poller's index among the endpoint's.
    #[inline]
    pub fn get_index(&self) -> usize {
        dispatch!(&self.0, get_index())
    }

    /// Returns the endpoint's name, incarnation, address and device.
    #[inline]
    pub fn get_info(&self) -> &EndpointInfo {
        dispatch!(&self.0, get_info())
    }

    /// Returns the settings that the endpoint was bound with.
    #[inline]
    pub fn get_config(&self) -> &Config {
        dispatch!(&self.0, get_config())
    }

    /// Returns this engine's counters. An attached endpoint has only `messages_accepted`,
    /// `messages_refused` and `messages_delivered` here, and all in [`get_status`](Self::get_status).
    #[inline]
    pub fn get_counters(&self) -> &Counters {
        dispatch!(&self.0, get_counters())
    }

    /// Returns a snapshot of this engine.
    #[inline]
    pub fn get_status(&mut self) -> EngineStatus {
        dispatch!(&mut self.0, get_status())
    }

    /// Returns a snapshot of each peer that this engine owns.
    #[inline]
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        dispatch!(&self.0, list_peers())
    }

    /// Returns a handle from which other threads read the status of the whole endpoint.
    #[inline]
    pub fn get_monitor(&self) -> Monitor {
        dispatch!(&self.0, get_monitor())
    }

    pub(crate) fn get_ready_time(&self) -> Nanos {
        dispatch!(&self.0, get_ready_time())
    }
}
