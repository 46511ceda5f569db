//! The handle that owns an endpoint's receive queue.

use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tframe::{
    BindError, Config, Destination, Endpoint, FailureReason, PeerId, PeerIdentity, ReplicaSet,
    SendError,
};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::backlog::Backlog;
use crate::dispatch::run_dispatcher;
use crate::grpc::{EncodingQueue, Target};
use crate::link::{Link, LinkKey};
use crate::open::{Incoming, Opened, OpeningCall, OpeningMessage, Openings};
use crate::wire::{ACCEPTOR_BIT, OPEN_HEADER_BYTES, OpenKind, ReplyKind};
use crate::{Channel, Stream, StreamError};

const DEFAULT_PEER_TIMEOUT: Duration = Duration::from_secs(60);

/// The incarnations of the endpoints that have a transport.
static OWNED_ENDPOINTS: Mutex<Vec<u64>> = Mutex::new(Vec::new());

/// Starts the task of an incoming RPC or stream.
pub type Handler = Arc<dyn Fn(Incoming) + Send + Sync>;

/// A drain waits until all of these have been dropped.
pub type Activity = watch::Receiver<()>;

/// An index of `Shared::handlers`.
#[derive(Clone, Copy)]
pub enum Protocol {
    Grpc,
    Streams,
}

pub struct Shared {
    pub endpoint: Endpoint,
    pub runtime: Handle,
    pub max_message_bytes: usize,
    pub openings: Openings,
    pub backlog: Backlog,
    pub encodings: EncodingQueue,
    peer_timeout_ns: AtomicU64,
    links: Mutex<FxHashMap<LinkKey, Arc<Link>>>,
    handlers: RwLock<[Option<Handler>; 2]>,
    activities: watch::Sender<()>,
    /// Held until the drain, because the end of the last activity takes a lock.
    serving_activity: Mutex<Option<Activity>>,
    is_draining: AtomicBool,
    is_closed: watch::Sender<bool>,
    dispatcher: std::sync::OnceLock<AbortHandle>,
}

impl Shared {
    pub fn get_peer_timeout(&self) -> Duration {
        Duration::from_nanos(self.peer_timeout_ns.load(Ordering::Relaxed))
    }

    /// Returns the handle for the frames of open streams.
    pub fn create_stream_endpoint(&self, timeout: Duration) -> Endpoint {
        self.endpoint.with_timeout(timeout)
    }

    pub fn create_activity(&self) -> Activity {
        self.activities.subscribe()
    }

    pub fn admit_request(&self, kind: OpenKind) -> Result<(Handler, Activity), StreamError> {
        // A drain sets its flag under the write lock, so it sees every activity that was admitted.
        let handlers = self.handlers.read();
        if self.is_draining.load(Ordering::Relaxed) {
            return Err(StreamError::Draining);
        }
        let protocol = match kind {
            OpenKind::CompleteRpc | OpenKind::StreamingRpc => Protocol::Grpc,
            OpenKind::Stream => Protocol::Streams,
        };
        let handler = handlers[protocol as usize].clone();
        Ok((
            handler.ok_or(StreamError::NotServing)?,
            self.create_activity(),
        ))
    }

    pub fn add_stream(
        self: &Arc<Self>,
        peer: PeerId,
        identity: &Arc<PeerIdentity>,
        key: u64,
    ) -> Result<Stream, StreamError> {
        let mut new_task = None;
        let mut links = self.links.lock();
        let link = links
            .entry((peer, identity.incarnation))
            .or_insert_with(|| {
                let (link, task) = Link::create(self.clone(), peer, identity.clone());
                new_task = Some(task);
                link
            });
        let activity = (key & ACCEPTOR_BIT != 0).then(|| self.create_activity());
        let result = link.update_state(|state| state.add_stream(key, activity));
        let stream = result.map(|()| Stream::new(link.clone(), key));
        drop(links);
        // A runtime that has shut down drops the task here, which takes the lock.
        if let Some(task) = new_task {
            self.runtime.spawn(task);
        }
        stream
    }

    pub fn find_link(&self, key: LinkKey) -> Option<Arc<Link>> {
        self.links.lock().get(&key).cloned()
    }

    pub fn remove_link_if_idle(&self, link: &Link) -> bool {
        let mut links = self.links.lock();
        link.update_state(|state| state.get_stream_count() == 0)
            && links.remove(&link.get_key()).is_some()
    }

    /// Removes `link`, unless another has replaced it.
    pub fn remove_link(&self, link: &Arc<Link>) {
        let mut links = self.links.lock();
        if (links.get(&link.get_key())).is_some_and(|entry| Arc::ptr_eq(entry, link)) {
            links.remove(&link.get_key());
        }
    }

    pub fn handle_close(&self) {
        (self.links.lock().values()).for_each(|link| link.report_loss(FailureReason::Closed));
        self.is_closed.send_replace(true);
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.dispatcher.get().inspect(|task| task.abort());
        let incarnation = self.endpoint.get_info().incarnation;
        OWNED_ENDPOINTS.lock().retain(|&other| other != incarnation);
    }
}

/// Removes a handler when the future of `serve` or `serve_streams` ends.
struct Registration(Transport, Protocol);

impl Drop for Registration {
    fn drop(&mut self) {
        let _handler = self.0.shared.handlers.write()[self.1 as usize].take();
    }
}

/// gRPC and streams on one [`Endpoint`], as client, server or both. Clones share the endpoint.
///
/// It dequeues all of the endpoint's messages in a task of the tokio runtime that created it. That runtime
/// needs its time driver. The endpoint closes after the last clone, channel and stream have been dropped.
#[derive(Clone)]
pub struct Transport {
    pub(crate) shared: Arc<Shared>,
}

impl fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter
            .debug_tuple("Transport")
            .field(self.get_endpoint()))
        .finish()
    }
}

impl Transport {
    /// Binds an endpoint as [`Endpoint::bind`] does.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn bind(address: impl ToSocketAddrs, config: &Config) -> Result<Self, BindError> {
        Endpoint::bind(address, config).map(Self::new)
    }

    /// Takes over the receive queue of `endpoint`. Its other clones may still send and call.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime, or if the endpoint already has a transport.
    pub fn new(endpoint: Endpoint) -> Self {
        let runtime = Handle::current();
        let incarnation = endpoint.get_info().incarnation;
        let mut owned_endpoints = OWNED_ENDPOINTS.lock();
        assert!(
            !owned_endpoints.contains(&incarnation),
            "the endpoint already has a Transport; clone that one"
        );
        owned_endpoints.push(incarnation);
        drop(owned_endpoints);
        let (activities, serving_activity) = watch::channel(());
        let shared = Arc::new(Shared {
            endpoint: endpoint.clone(),
            encodings: EncodingQueue::new(runtime.metrics().num_workers()),
            runtime,
            max_message_bytes: endpoint.get_limits().max_message_bytes,
            openings: Openings::new(),
            backlog: Backlog::default(),
            peer_timeout_ns: AtomicU64::new(DEFAULT_PEER_TIMEOUT.as_nanos() as u64),
            links: Mutex::default(),
            handlers: RwLock::default(),
            activities,
            serving_activity: Mutex::new(Some(serving_activity)),
            is_draining: AtomicBool::new(false),
            is_closed: watch::Sender::new(false),
            dispatcher: Default::default(),
        });
        let changes = endpoint.subscribe_to_peers();
        let task = tokio::spawn(run_dispatcher(Arc::downgrade(&shared), endpoint, changes));
        _ = shared.dispatcher.set(task.abort_handle());
        Self { shared }
    }

    /// Returns the endpoint, for its address, its status and plain calls. Do not receive from it.
    pub fn get_endpoint(&self) -> &Endpoint {
        &self.shared.endpoint
    }

    /// Sets how long a peer may leave a frame of a stream unconfirmed, or an RPC without a deadline
    /// unanswered, before they fail. The default is 60 s. Set it before the first RPC or stream.
    pub fn set_peer_timeout(&self, timeout: Duration) {
        let timeout_ns = timeout.as_nanos().try_into().unwrap_or(u64::MAX);
        (self.shared.peer_timeout_ns).store(timeout_ns, Ordering::Relaxed);
    }

    /// Returns the number of streams that have state here, including those of streaming RPCs.
    pub fn get_stream_count(&self) -> usize {
        let links = self.shared.links.lock();
        let count_streams = |link: &Arc<Link>| link.update_state(|state| state.get_stream_count());
        links.values().map(count_streams).sum()
    }

    /// Returns a channel to the server at `address`, for a generated client. It connects at its first RPC.
    pub fn create_channel(&self, address: SocketAddr) -> Channel {
        Channel::new(self.clone(), Target::Address(address))
    }

    /// Returns a channel that balances its RPCs over `replicas`, with their retries and hedges. An RPC that is
    /// not [idempotent](Channel::with_idempotent_methods) is repeated only if it is certainly
    /// [undelivered](crate::is_undelivered). The RPC's deadline replaces the timeout of `replicas`.
    ///
    /// # Panics
    ///
    /// If `replicas` was not created with [`get_endpoint`](Self::get_endpoint).
    pub fn create_balanced_channel(&self, replicas: ReplicaSet) -> Channel {
        assert!(
            replicas.get_endpoint().get_info().incarnation
                == self.get_endpoint().get_info().incarnation,
            "replicas has another endpoint than this transport; create it with get_endpoint()"
        );
        Channel::new(self.clone(), Target::Replicas(replicas))
    }

    /// Opens a stream to the handler of a peer's [`serve_streams`](Self::serve_streams), which gets `header`.
    /// It takes one call.
    pub async fn open_stream<'a>(
        &self,
        destination: impl Into<Destination<'a>>,
        header: &[u8],
    ) -> Result<Stream, StreamError> {
        let shared = &self.shared;
        let endpoint = shared.endpoint.with_timeout(shared.get_peer_timeout());
        let message = [&[0; OPEN_HEADER_BYTES], header].concat();
        let message = OpeningMessage::new(&shared.openings, OpenKind::Stream, message);
        let call = OpeningCall::begin(shared, &endpoint, destination.into(), &message).await?;
        match call.await? {
            Opened::Accepted(stream) => Ok(stream),
            _ => Err(StreamError::Malformed),
        }
    }

    /// Accepts streams from now on, and runs `handler` in a new task for each, with the opener's header.
    /// The future is like [`wait_until_closed`](Self::wait_until_closed). Dropping it refuses further streams.
    ///
    /// # Panics
    ///
    /// If the future of an earlier call still exists.
    pub fn serve_streams<H, F>(
        &self,
        handler: H,
    ) -> impl Future<Output = Result<(), SendError>> + use<H, F>
    where
        H: Fn(Bytes, Stream) -> F + Send + Sync + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let handler = Arc::new(handler);
        self.register_handler(Protocol::Streams, move |incoming: Incoming| {
            let handler = handler.clone();
            tokio::spawn(async move {
                let stream = match incoming.create_stream() {
                    Ok(stream) => stream,
                    Err(error) => return incoming.send_refusal(error).await,
                };
                let header = Bytes::copy_from_slice(&incoming.request.data);
                let reply = Bytes::from_static(&[ReplyKind::Accepted as u8]);
                let _activity = Box::pin(incoming.confirm_stream(&stream.sender, reply)).await;
                handler(header, stream).await;
            });
        })
    }

    pub(crate) fn register_handler<H>(
        &self,
        protocol: Protocol,
        handler: H,
    ) -> impl Future<Output = Result<(), SendError>> + use<H>
    where
        H: Fn(Incoming) + Send + Sync + 'static,
    {
        let slot = &mut self.shared.handlers.write()[protocol as usize];
        assert!(slot.is_none(), "the transport is already serving");
        *slot = Some(Arc::new(handler));
        let registration = Registration(self.clone(), protocol);
        async move {
            let registration = registration;
            registration.0.wait_until_closed().await
        }
    }

    /// Waits until the endpoint has closed.
    ///
    /// # Errors
    ///
    /// [`SendError::Superseded`] if a later process has taken its name. This process should then exit with
    /// [`tframe::SUPERSEDED_EXIT_STATUS`].
    pub async fn wait_until_closed(&self) -> Result<(), SendError> {
        let mut is_closed = self.shared.is_closed.subscribe();
        _ = is_closed.wait_for(|&is_closed| is_closed).await;
        match self.shared.endpoint.is_superseded() {
            true => Err(SendError::Superseded),
            false => Ok(()),
        }
    }

    /// Refuses new RPCs and streams for good, and waits for the accepted ones. This endpoint's own RPCs
    /// and streams keep working.
    pub async fn drain_handlers(&self) {
        {
            let _handlers = self.shared.handlers.write();
            self.shared.is_draining.store(true, Ordering::Relaxed);
        }
        self.shared.endpoint.begin_drain();
        self.shared.serving_activity.lock().take();
        self.shared.activities.closed().await;
    }

    /// Runs [`drain_handlers`](Self::drain_handlers), and then shuts the endpoint down. What is still open
    /// after `timeout` fails.
    pub async fn shut_down(&self, timeout: Duration) {
        let start_time = Instant::now();
        _ = tokio::time::timeout(timeout, self.drain_handlers()).await;
        let remaining_time = timeout.saturating_sub(start_time.elapsed());
        self.shared.endpoint.shut_down(remaining_time).await;
    }
}
