//! The cloneable handle, for blocking and asynchronous code.

mod cancellation;
pub(crate) mod channel;
mod direct;
mod inbox;
mod outcome;
mod pacer;
mod polling_task;
mod receivers;
mod runner;
mod service;
mod shard_polling;
mod sharding;
mod shared;
mod slots;
mod watchers;
mod worker;
mod yielding;

use std::future::poll_fn;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use futures_util::future::select;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tframe_proto::{Destination, Limits, Nanos, Payload, SendError, SendOptions};

use self::channel::{CapacityWaiter, Channel};
pub use self::inbox::Received;
use self::outcome::Ticket;
pub use self::outcome::{Call, Failure, Receipt, Reply};
use self::runner::Runner;
pub use self::service::Client;
pub use self::shared::PeerChange;
use self::shared::Shared;
use self::worker::Worker;
use self::yielding::yield_periodically;
use crate::blocking::block_until;
use crate::clock::{convert_to_nanos, get_deadline};
use crate::interface::{Command, Operation, Target};
use crate::poller::{PollerKind, RENEWAL_TIMEOUT_NS, signal};
use crate::sends::Charge;
use crate::{
    BindError, Config, EndpointInfo, EndpointStatus, Poller, block_on, find_source_address,
    read_clock,
};

/// How often `try_recv` checks whether the message that it waits for is still expected.
const RECHECK_INTERVAL: Duration = Duration::from_micros(200);
/// How long dropping the last handle waits for the shutdown.
const DROP_TIMEOUT: Duration = Duration::from_millis(100);
/// How often it checks whether the sends that it waits for have their outcome.
const LINGER_INTERVAL: Duration = Duration::from_millis(1);

/// A subscription to [`PeerChange`]s. It is also a `Stream`.
pub type PeerChanges = async_broadcast::Receiver<PeerChange>;

/// Stops the engine threads when the last handle is dropped.
struct Threads {
    shared: Arc<Shared>,
    handles: Vec<JoinHandle<()>>,
}

impl Drop for Threads {
    fn drop(&mut self) {
        let shared = self.shared.clone();
        let shut_down = move || {
            while shared.has_lingering_sends() {
                shared.refuse_messages();
                thread::sleep(LINGER_INTERVAL);
            }
            shared.shut_down(get_deadline(DROP_TIMEOUT));
        };
        // A waker or a payload can own the last handle, and engines drop those.
        let current = thread::current().id();
        if !direct::is_in_turn()
            && self
                .handles
                .iter()
                .all(|handle| handle.thread().id() != current)
        {
            shut_down();
            // The panic hook has already reported a thread's panic.
            self.handles.drain(..).for_each(|handle| _ = handle.join());
        } else if thread::Builder::new().spawn(shut_down).is_err() {
            self.shared.shut_down(get_deadline(DROP_TIMEOUT));
        }
    }
}

/// A handle to an endpoint. The thread or the tokio runtime that waits on it runs its engines, and
/// background threads do so whenever that one cannot.
///
/// Clones share the endpoint. The futures work on any executor, tokio included, and
/// [`block_on`] runs any of them from blocking code. Dropping the last clone blocks until every send
/// whose [`Receipt`] was dropped has its outcome, and then shuts down with a timeout of 100 ms. That
/// includes the replies to other processes.
#[derive(Clone)]
pub struct Endpoint {
    threads: Arc<Threads>,
    timeout_ns: Nanos,
    is_fail_fast: bool,
}

impl std::fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("Endpoint")
            .field(self.get_info())
            .finish()
    }
}

impl Endpoint {
    /// Binds `address` and starts [`Config::max_engines`] engine threads. See [`Poller::bind`].
    pub fn bind(address: impl ToSocketAddrs, config: &Config) -> Result<Self, BindError> {
        Self::start(Poller::bind_engines(
            address,
            config,
            config.compute_max_engines(),
        )?)
    }

    /// Binds a free port at the address from which this host reaches `server`. See [`find_source_address`].
    pub fn bind_client(server: impl ToSocketAddrs, config: &Config) -> Result<Self, BindError> {
        Self::bind(find_source_address(server)?, config)
    }

    /// Starts one thread for each poller. The threads inherit the caller's capabilities.
    ///
    /// It fails with [`BindError::OpenSends`] unless the outcome of each poller's every send, call and
    /// reply has been dequeued.
    ///
    /// # Panics
    ///
    /// If `pollers` is not the whole result of one bind, in its order.
    pub fn start(mut pollers: Vec<Poller>) -> Result<Self, BindError> {
        let config = pollers
            .first()
            .expect("pollers is empty")
            .get_config()
            .clone();
        assert!(
            pollers.iter().map(Poller::get_index).eq(0..config.engines),
            "pollers must hold all {} engines of the endpoint, in order",
            config.engines
        );
        // Their tags could be those of the endpoint's own sends.
        if pollers.iter_mut().any(|poller| poller.0.has_open_sends()) {
            return Err(BindError::OpenSends);
        }
        for poller in &mut pollers {
            if let PollerKind::Embedded(poller) = &mut poller.0 {
                poller.engine.delegate_drain_admission();
            }
        }
        let (shared, adapters) = Shared::new(&pollers).map_err(BindError::System)?;
        let shared = Arc::new(shared);
        let mut threads = Threads {
            shared: shared.clone(),
            handles: Vec::new(),
        };
        for (index, (poller, adapter)) in pollers.into_iter().zip(adapters).enumerate() {
            let worker = Worker::new(Runner::new(poller, adapter), shared.clone());
            let handle = spawn_worker(worker, index, config.cores.get(index).copied())
                // The started engines would wait for the drain of the others.
                .inspect_err(|_| shared.monitor.signal_engines(signal::ABORT))?;
            threads.handles.push(handle);
        }
        Ok(Self {
            threads: Arc::new(threads),
            timeout_ns: SendOptions::default().timeout_ns,
            is_fail_fast: false,
        })
    }

    pub(crate) fn get_timeout_ns(&self) -> Nanos {
        self.timeout_ns
    }

    /// Returns a future that completes within 1 ms after `deadline`, or once the endpoint has closed. It needs no executor's timer.
    pub(crate) fn sleep_until(
        &self,
        deadline: Nanos,
    ) -> impl Future<Output = ()> + Unpin + use<'_> {
        let shared = self.get_shared();
        (shared.notifications.cancellations).watch(&shared.channels[0], None, deadline)
    }

    fn get_shared(&self) -> &Shared {
        &self.threads.shared
    }

    /// Waits for the end of the start-up silence of about 300 ms, after which peers can connect.
    /// Returns false if the endpoint has closed.
    pub async fn wait_until_ready(&self) -> bool {
        let shared = self.get_shared();
        retry_on_event(&shared.phase_change, || {
            let is_closed = shared.is_closed();
            (is_closed || read_clock() >= shared.ready_time).then_some(!is_closed)
        })
        .await
    }

    /// Returns a clone whose sends and calls fail after `timeout` instead of 5 s. A reply has its call's deadline.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout_ns: convert_to_nanos(timeout),
            ..self.clone()
        }
    }

    /// Returns a clone whose sends and calls fail as soon as their destination is known to be down,
    /// starting or draining, so that the caller can try a replica. By default they wait for it.
    pub fn with_fail_fast(&self) -> Self {
        Self {
            is_fail_fast: true,
            ..self.clone()
        }
    }

    /// Returns the endpoint's name, incarnation, address and device.
    pub fn get_info(&self) -> &EndpointInfo {
        self.get_shared().monitor.get_info()
    }

    /// Returns the limits that apply, which a daemon may have lowered.
    pub fn get_limits(&self) -> Limits {
        self.get_shared().channels[0].get_limits()
    }

    /// Returns a snapshot of the engines and their peers. It blocks until the engines answer.
    pub fn get_status(&self) -> EndpointStatus {
        let shared = self.get_shared();
        shared
            .channels
            .iter()
            .for_each(|channel| channel.end_loan());
        shared.monitor.get_status()
    }

    /// Returns whether the endpoint has stopped, because a peer knows a later process of its name. Every
    /// send then fails, and [`recv`](Self::recv) returns `None`. The process should exit with
    /// [`SUPERSEDED_EXIT_STATUS`](crate::SUPERSEDED_EXIT_STATUS).
    pub fn is_superseded(&self) -> bool {
        self.get_shared().monitor.is_superseded()
    }

    /// Subscribes to later changes of peers. A subscriber that lags by more than 4,096 changes
    /// loses the oldest, and is told how many.
    pub fn subscribe_to_peers(&self) -> PeerChanges {
        self.get_shared().notifications.peer_changes.new_receiver()
    }

    /// Opens a path to `address` ahead of the first send.
    pub fn connect(&self, address: SocketAddr) {
        self.get_shared()
            .get_channel(&Target::Address(address))
            .push(Command::Connect(address));
    }

    /// Queues an empty message that the engine at `address` confirms without its application.
    pub(crate) fn probe(&self, address: SocketAddr) -> Result<Receipt, SendError> {
        (self.submit(
            Operation::Probe,
            Target::Address(address),
            Payload::Slice(&[]),
        ))
        .map(Receipt)
    }

    /// Moves one peer, or with `None` all present and later peers, to kernel TCP or back.
    pub fn set_forced_tcp(&self, destination: Option<Destination<'_>>, forced: bool) {
        let shared = self.get_shared();
        let target = destination.map(Target::from);
        let channels = match &target {
            // The owner's channel can change, and a later setting must not overtake this one.
            Some(_) => &shared.channels[..1],
            None => &shared.channels,
        };
        for channel in channels {
            channel.push(Command::SetForcedTcp(target.clone(), forced));
        }
    }

    /// Replaces every connection, so that the host's current firewall and routing rules apply to it.
    /// Messages continue on the new connections.
    pub fn reconnect_all(&self) {
        for channel in &self.get_shared().channels {
            channel.push(Command::ReconnectAll);
        }
    }

    /// Queues a one-way message and returns at once.
    ///
    /// A full queue refuses it with [`SendError::Backpressure`]. An unknown destination is
    /// reported by the [`Receipt`].
    pub fn send<'a>(
        &self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
    ) -> Result<Receipt, SendError> {
        self.submit(Operation::Send, destination.into().into(), payload.into())
            .inspect_err(|&error| self.get_shared().monitor.count_refusal(error))
            .map(Receipt)
    }

    /// Queues a request and returns at once. The timeout covers the reply, and the server sees it.
    pub fn call<'a>(
        &self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
    ) -> Result<Call, SendError> {
        self.submit(Operation::Call, destination.into().into(), payload.into())
            .inspect_err(|&error| self.get_shared().monitor.count_refusal(error))
            .map(Call)
    }

    /// Queues the reply to `request`, which also confirms the request, and returns at once.
    pub fn reply<'a>(
        &self,
        request: &Received,
        payload: impl Into<Payload<'a>>,
    ) -> Result<Receipt, SendError> {
        let channel = self.get_shared().get_receiving_channel(request);
        let target = Target::Peer(request.get_peer());
        let result = self.submit_to(
            channel,
            Operation::Reply(request.header.id),
            target,
            payload.into(),
            None,
            self.timeout_ns,
        );
        request.record_reply(&result);
        result
            .inspect_err(|&error| self.get_shared().monitor.count_refusal(error))
            .map(Receipt)
    }

    /// Like [`send`](Self::send), but waits while the queue is full. The timeout covers that wait, and
    /// ends it with [`SendError::Timeout`]. Cancellation-safe.
    pub async fn send_when_ready<'a>(
        &self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
    ) -> Result<Receipt, SendError> {
        let target = destination.into().into();
        let channel = self.get_shared().get_channel(&target);
        self.submit_when_ready(channel, Operation::SendWhenReady, target, payload.into())
            .await
            .map(Receipt)
    }

    /// Like [`call`](Self::call), but waits while the queue is full. The timeout covers that wait, and
    /// ends it with [`SendError::Timeout`]. Cancellation-safe.
    pub async fn call_when_ready<'a>(
        &self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
    ) -> Result<Call, SendError> {
        let target = destination.into().into();
        let channel = self.get_shared().get_channel(&target);
        self.submit_when_ready(channel, Operation::CallWhenReady, target, payload.into())
            .await
            .map(Call)
    }

    /// Like [`reply`](Self::reply), but waits while the queue is full. If the call's deadline ends that
    /// wait, the [`Receipt`] reports it. Cancellation-safe.
    pub async fn reply_when_ready<'a>(
        &self,
        request: &Received,
        payload: impl Into<Payload<'a>>,
    ) -> Result<Receipt, SendError> {
        let channel = self.get_shared().get_receiving_channel(request);
        let (operation, target) = (
            Operation::Reply(request.header.id),
            Target::Peer(request.get_peer()),
        );
        let result = match self
            .submit_when_ready(channel, operation, target, payload.into())
            .await
        {
            // A slow caller must not end a server's loop.
            Err(SendError::Timeout) => Ok(Ticket::new(
                channel.clone(),
                channel.insert_expired_reply(request.header.id),
            )),
            result => result,
        };
        request.record_reply(&result);
        result.map(Receipt)
    }

    fn submit(
        &self,
        operation: Operation,
        target: Target,
        payload: Payload<'_>,
    ) -> Result<Ticket, SendError> {
        self.submit_to(
            self.get_shared().get_channel(&target),
            operation,
            target,
            payload,
            None,
            self.timeout_ns,
        )
    }

    fn submit_to(
        &self,
        channel: &Arc<Channel>,
        operation: Operation,
        target: Target,
        payload: Payload<'_>,
        waiter: Option<&CapacityWaiter>,
        timeout_ns: Nanos,
    ) -> Result<Ticket, SendError> {
        if let Some(shard) = channel.find_shard(payload.as_slice().len()) {
            shard.prefetch_submission(payload.as_slice().len());
            let now = read_clock();
            let deadline = operation.compute_deadline(now, timeout_ns);
            let submit =
                || shard.try_submit(operation, &target, payload, deadline, self.is_fail_fast);
            if let Some(tag) = self.threads.shared.poll_around(now, submit) {
                return Ok(Ticket::new(shard.clone(), tag));
            }
        }
        let result = channel.submit(
            operation,
            target,
            payload,
            timeout_ns,
            self.is_fail_fast,
            waiter.map(|waiter| waiter.number),
        );
        if let (Err(SendError::TooLarge { .. }), Operation::Reply(request)) = (result, operation) {
            channel.push(Command::ReportOversizedReply(request));
        }
        Ok(Ticket::new(channel.clone(), result?))
    }

    async fn submit_when_ready(
        &self,
        channel: &Arc<Channel>,
        operation: Operation,
        target: Target,
        payload: Payload<'_>,
    ) -> Result<Ticket, SendError> {
        let charge = Charge::new(operation, payload.as_slice().len());
        let waiter = CapacityWaiter::new(channel, &target, charge);
        let submit = |timeout_ns| {
            self.submit_to(
                channel,
                operation,
                target.clone(),
                payload,
                waiter.as_ref(),
                timeout_ns,
            )
        };
        match submit(self.timeout_ns) {
            Err(SendError::Backpressure) => {}
            result => return result,
        }
        let deadline = operation.compute_deadline(read_clock(), self.timeout_ns);
        self.wait_for_capacity(channel, deadline, || {
            submit(compute_remaining_time(deadline)?)
        })
        .await
    }

    /// Repeats `submit` until it is not refused for backpressure. It must fail after `deadline`.
    async fn wait_for_capacity<T>(
        &self,
        channel: &Channel,
        deadline: Nanos,
        mut submit: impl FnMut() -> Result<T, SendError>,
    ) -> Result<T, SendError> {
        let mut timer = self.sleep_until(deadline);
        loop {
            let listener = channel.capacity.listen();
            match submit() {
                Err(SendError::Backpressure) => channel.begin_wait(false),
                result => return result,
            }
            select(listener, &mut timer).await;
        }
    }

    /// Waits for a one-way message or a request, and sends its receipt. Returns `None` once the
    /// endpoint has shut down or [is superseded](Self::is_superseded).
    /// Cancellation-safe: dropping the future loses no message. After 64 messages
    /// without a wait, it yields to the executor once.
    pub async fn recv(&self) -> Option<Received> {
        yield_periodically(self.dequeue_message(true)).await
    }

    /// Like [`recv`](Self::recv), but the receipt waits for [`confirm`](Self::confirm) or for the
    /// reply.
    pub async fn recv_deferred(&self) -> Option<Received> {
        yield_periodically(self.dequeue_message(false)).await
    }

    async fn dequeue_message(&self, is_confirmed: bool) -> Option<Received> {
        let shared = self.get_shared();
        let mut is_waiting = false;
        loop {
            let shard_index =
                poll_fn(|context| Poll::Ready(shared.select_receiving_shard(context.waker())))
                    .await;
            if let Some(message) = shared.pop_message(shard_index, is_confirmed) {
                return Some(message);
            }
            if !std::mem::replace(&mut is_waiting, true) {
                (shared.channels.iter()).for_each(|channel| channel.begin_wait(true));
            }
            let listener = shared.notifications.receivers.create_listener(shard_index);
            match shared.pop_message(shard_index, is_confirmed) {
                None if !shared.is_closed() => {
                    let receivers = &shared.notifications.receivers;
                    let _wait = shard_index.map(|index| receivers.begin_shard_wait(index));
                    listener.await
                }
                message => return message,
            }
        }
    }

    /// Sends the receipt of a message from [`recv_deferred`](Self::recv_deferred).
    pub fn confirm(&self, message: &Received) {
        self.get_shared()
            .get_receiving_channel(message)
            .push(Command::Confirm(message.header.id));
    }

    /// The blocking form of [`recv`](Self::recv).
    pub fn recv_blocking(&self) -> Option<Received> {
        block_on(self.recv())
    }

    /// Like [`try_recv`](Self::try_recv), but blocks for up to `timeout`.
    pub fn recv_timeout(&self, timeout: Duration) -> Option<Received> {
        self.try_recv()
            .or_else(|| block_until(self.recv(), get_deadline(timeout))?)
    }

    /// Returns a queued message and sends its receipt.
    ///
    /// It can block briefly for a message that has arrived: while an engine passes on its backlog, or
    /// for the round trip that renews a lease, at most 50 ms. Otherwise a rare caller would never get one.
    pub fn try_recv(&self) -> Option<Received> {
        let shared = self.get_shared();
        let mut deadline = None;
        let mut message = shared.pop_message(None, true).or_else(|| {
            shared
                .channels
                .iter()
                .for_each(|channel| channel.poll_loan());
            shared.pop_message(None, true)
        });
        while message.is_none()
            && shared
                .list_channels()
                .any(|channel| channel.expects_messages())
            && read_clock() < *deadline.get_or_insert_with(|| read_clock() + RENEWAL_TIMEOUT_NS)
        {
            message = block_until(self.recv(), get_deadline(RECHECK_INTERVAL)).flatten();
        }
        message
    }

    /// Returns whether the caller of `request` has cancelled it or is gone, or its deadline has passed.
    pub fn is_cancelled(&self, request: &Received) -> bool {
        let deadline = request.get_deadline().unwrap_or(Nanos::MAX);
        self.get_shared()
            .notifications
            .cancellations
            .has_ended(request.registration.as_ref(), deadline)
    }

    /// Completes when [`is_cancelled`](Self::is_cancelled) becomes true.
    pub fn wait_for_cancellation<'a>(
        &'a self,
        request: &Received,
    ) -> impl Future<Output = ()> + Unpin + use<'a> {
        let shared = self.get_shared();
        let deadline = request.get_deadline().unwrap_or(Nanos::MAX);
        shared.notifications.cancellations.watch(
            &shared.channels[0],
            request.registration.as_ref(),
            deadline,
        )
    }

    /// Tells peers to start nothing new here, for an application whose exchanges outlast a call, such as streams.
    ///
    /// Peers get [`PeerEvent::Closing`](crate::PeerEvent::Closing). Their sends and calls to this endpoint's
    /// address or name then fail as `Unreachable` with delivery `No`. Those to its [`PeerId`](crate::PeerId)
    /// continue, and so do this endpoint's own. Call [`shut_down`](Self::shut_down) once the exchanges have ended.
    pub fn begin_drain(&self) {
        for channel in &self.get_shared().channels {
            channel.push(Command::BeginDrain);
        }
    }

    /// Starts to drain at once, and returns a future that completes when the engines have stopped.
    ///
    /// Peers are told to stop sending. New sends and calls are refused unless a received request is
    /// unanswered, whose handler may need them. Keep receiving and
    /// replying until [`recv`](Self::recv) returns `None`. What is unresolved after `timeout` fails.
    /// A later call, or the drop of the last clone, can shorten the drain but not extend it.
    pub fn shut_down(&self, timeout: Duration) -> impl Future<Output = ()> + use<'_> {
        let shared = self.get_shared();
        shared.shut_down(get_deadline(timeout));
        retry_on_event(&shared.phase_change, || shared.is_closed().then_some(()))
    }

    /// The blocking form of [`shut_down`](Self::shut_down).
    pub fn shut_down_blocking(&self, timeout: Duration) {
        block_on(self.shut_down(timeout));
    }
}

fn compute_remaining_time(deadline: Nanos) -> Result<Nanos, SendError> {
    deadline.checked_sub(read_clock()).ok_or(SendError::Timeout)
}

/// Calls `attempt` until it returns a value, waiting for a notification of `event` in between.
async fn retry_on_event<T>(
    event: &event_listener::Event,
    mut attempt: impl FnMut() -> Option<T>,
) -> T {
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        let listener = event.listen();
        if let Some(value) = attempt() {
            return value;
        }
        listener.await;
    }
}

/// Starts a worker's thread, which inherits `core` as its affinity from the calling thread.
fn spawn_worker(
    worker: Worker,
    index: usize,
    core: Option<usize>,
) -> Result<JoinHandle<()>, BindError> {
    let spawn = || {
        let builder = thread::Builder::new().name(format!("tframe-{index}"));
        builder.spawn(|| worker.run()).map_err(BindError::System)
    };
    let Some(core) = core else { return spawn() };
    let convert_error = |error: rustix::io::Errno| BindError::Core {
        core,
        error: error.into(),
    };
    let original = sched_getaffinity(None).map_err(convert_error)?;
    let mut pinned = CpuSet::new();
    pinned.set(core);
    sched_setaffinity(None, &pinned).map_err(convert_error)?;
    let handle = spawn();
    sched_setaffinity(None, &original).map_err(convert_error)?;
    handle
}
