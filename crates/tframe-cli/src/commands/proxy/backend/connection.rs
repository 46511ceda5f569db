//! The connections to the backend, and the wait for a free stream.
//!
//! A server's stream limit, its connection window and its defences against resets all apply to a connection. So each
//! client has its own, as it would without the proxies.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use h2::client::SendRequest;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tframe_tonic::StreamError;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::io::InspectReader;

use super::stream::QueuedData;
use crate::commands::proxy::address::{Address, Socket, configure_socket};
use crate::commands::proxy::relay;
use crate::log::write_line;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A Unix socket with a full accept queue fails a non-blocking `connect`, where TCP repeats its SYN.
const CONNECT_BACKOFF: Duration = Duration::from_millis(10);
/// A backend that has sent nothing for this long after a request is probed. A live one answers at once, so a needless
/// probe costs two frames, and delays new RPCs by a local round trip.
const PROBE_DELAY: Duration = Duration::from_millis(200);
/// How long RPCs wait for a backend that is silent. It is gRPC's default timeout for a handshake and a keepalive.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// It exceeds a balancer's interval between trials, so a connection remembers that its backend is unreachable.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A status can quote a whole message. `h2` closes the connection for a longer list, while tframe-tonic's own limit
/// fails only that RPC.
const MAX_HEADER_LIST_BYTES: u32 = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ClientKey {
    pub address: SocketAddr,
    pub incarnation: u64,
    pub client_index: u8,
}

pub struct ConnectionPool {
    address: Address,
    /// The latest connection of each client. An earlier one lasts until its streams have ended.
    connections: Mutex<FxHashMap<ClientKey, Arc<Connection>>>,
    /// Only the first failure of a series is logged.
    has_logged_failure: AtomicBool,
}

impl ConnectionPool {
    pub fn new(address: Address) -> Self {
        Self {
            address,
            connections: Mutex::default(),
            has_logged_failure: AtomicBool::new(false),
        }
    }

    /// Waits for a free stream, in the order of arrival.
    pub async fn acquire_stream(
        self: Arc<Self>,
        key: ClientKey,
    ) -> Result<StreamPermit, StreamError> {
        loop {
            if let Some(permit) = self.get_connection(key).acquire_stream().await? {
                return Ok(permit);
            }
        }
    }

    fn get_connection(self: &Arc<Self>, key: ClientKey) -> Arc<Connection> {
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.get(&key)
            && connection.state.lock().accepts_streams()
        {
            return connection.clone();
        }
        let connection = Arc::new(Connection::new());
        connections.insert(key, connection.clone());
        tokio::spawn(self.clone().run_connection(key, connection.clone()));
        connection
    }

    async fn run_connection(self: Arc<Self>, key: ClientKey, connection: Arc<Connection>) {
        tokio::select! {
            result = connection.drive_socket(&self) => {
                // The error of a connection that has had streams reaches their RPCs.
                if let Err(error) = result && !connection.state.lock().has_had_stream {
                    self.log_failure(error);
                }
            }
            () = connection.wait_until_idle() => {}
        }
        connection.state.lock().is_closed = true;
        connection.change.notify_waiters();
        let mut connections = self.connections.lock();
        if (connections.get(&key)).is_some_and(|latest| Arc::ptr_eq(latest, &connection)) {
            connections.remove(&key);
        }
    }

    async fn open_socket(&self) -> io::Result<Box<dyn Socket>> {
        Ok(match &self.address {
            Address::Tcp(address) => {
                let socket = TcpStream::connect(address).await?;
                configure_socket(&socket)?;
                Box::new(socket)
            }
            Address::Unix(path) => loop {
                match UnixStream::connect(path).await {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        sleep(CONNECT_BACKOFF).await
                    }
                    result => break Box::new(result?),
                }
            },
        })
    }

    fn log_failure(&self, cause: impl std::fmt::Display) {
        if !self.has_logged_failure.swap(true, Ordering::Relaxed) {
            let address = &self.address;
            write_line(format_args!(
                "warning: cannot connect to --backend {address}: {cause}"
            ));
        }
    }
}

/// Any input from the backend makes a connection `Responsive`.
#[derive(Clone, Copy, PartialEq)]
enum Health {
    Responsive,
    /// A stream was opened at this time.
    Awaited(Instant),
    /// The handshake or a probe began at this time. New RPCs wait.
    Silent(Instant),
    /// New RPCs are refused.
    Unreachable,
}

struct State {
    sender: Option<SendRequest<QueuedData>>,
    health: Health,
    open_count: usize,
    /// When an RPC last asked for a stream or ended.
    used_at: Instant,
    has_had_stream: bool,
    is_closed: bool,
}

impl State {
    /// Returns false after a GOAWAY, an error, or the last stream ID.
    fn accepts_streams(&mut self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        let readiness = (self.sender.as_mut()).map(|sender| sender.poll_ready(context));
        !self.is_closed && !matches!(readiness, Some(Poll::Ready(Err(_))))
    }
}

struct Connection {
    state: Mutex<State>,
    /// Its holder is the next to get a stream.
    queue: tokio::sync::Mutex<()>,
    /// Wakes that holder.
    change: Notify,
    /// Wakes the connection's task when its health becomes `Awaited`.
    request: Notify,
}

impl Connection {
    fn new() -> Self {
        let now = Instant::now();
        let state = State {
            sender: None,
            health: Health::Silent(now),
            open_count: 0,
            used_at: now,
            has_had_stream: false,
            is_closed: false,
        };
        Self {
            state: state.into(),
            queue: Default::default(),
            change: Notify::new(),
            request: Notify::new(),
        }
    }

    /// Returns `None` if the RPC needs a new connection.
    async fn acquire_stream(self: Arc<Self>) -> Result<Option<StreamPermit>, StreamError> {
        self.state.lock().used_at = Instant::now();
        let _position = self.queue.lock().await;
        loop {
            let change = self.change.notified();
            match self.try_acquire_stream() {
                Poll::Ready(result) => return result,
                Poll::Pending => change.await,
            }
        }
    }

    /// `h2` would queue a stream beyond the backend's limit, and later send it even if it has been reset.
    fn try_acquire_stream(self: &Arc<Self>) -> Poll<Result<Option<StreamPermit>, StreamError>> {
        let state = &mut *self.state.lock();
        let accepts_streams = state.accepts_streams();
        if !accepts_streams && state.has_had_stream {
            return Poll::Ready(Ok(None));
        }
        if !accepts_streams || state.health == Health::Unreachable {
            return Poll::Ready(Err(StreamError::BackendUnreachable));
        }
        let Some(sender) = (state.sender.as_ref()).filter(|sender| {
            !matches!(state.health, Health::Silent(_))
                && state.open_count < sender.current_max_send_streams()
        }) else {
            return Poll::Pending;
        };
        (state.open_count, state.has_had_stream) = (state.open_count + 1, true);
        if state.health == Health::Responsive {
            state.health = Health::Awaited(Instant::now());
            self.request.notify_one();
        }
        Poll::Ready(Ok(Some(StreamPermit {
            connection: self.clone(),
            sender: sender.clone(),
        })))
    }

    fn set_unreachable(&self, pool: &ConnectionPool, silence: Duration) {
        self.state.lock().health = Health::Unreachable;
        self.change.notify_waiters();
        pool.log_failure(format_args!("no answer for {silence:?}"));
    }

    /// Connects, and runs HTTP/2 until the connection ends. It keeps waiting for an unreachable backend.
    async fn drive_socket(&self, pool: &ConnectionPool) -> anyhow::Result<()> {
        let socket = loop {
            match timeout(CONNECT_TIMEOUT, pool.open_socket()).await {
                Ok(result) => break result?,
                Err(_) => self.set_unreachable(pool, CONNECT_TIMEOUT),
            }
        };
        let socket = InspectReader::new(socket, |bytes: &[u8]| {
            if !bytes.is_empty() {
                let state = &mut *self.state.lock();
                if matches!(state.health, Health::Silent(_) | Health::Unreachable) {
                    pool.has_logged_failure.store(false, Ordering::Relaxed);
                }
                state.health = Health::Responsive;
            }
        });
        let (sender, mut connection) = h2::client::Builder::new()
            .enable_push(false)
            // The backend's SETTINGS replace it.
            .initial_max_send_streams(0)
            .initial_window_size(relay::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(relay::CONNECTION_WINDOW_BYTES)
            .max_frame_size(relay::MAX_FRAME_BYTES)
            .max_header_list_size(MAX_HEADER_LIST_BYTES)
            .handshake(socket)
            .await?;
        self.state.lock().sender = Some(sender);
        loop {
            let run_protocol = poll_fn(|context| {
                let result = Pin::new(&mut connection).poll(context);
                self.change.notify_waiters();
                result
            });
            tokio::select! {
                biased;
                result = run_protocol => return Ok(result?),
                () = self.wait_for_silence(pool) => {}
            }
            // The probe is a SETTINGS frame that changes nothing, because gRPC servers close a connection for frequent
            // PINGs. It fails only if an earlier one awaits its acknowledgment, which serves as well.
            _ = connection.set_initial_window_size(relay::STREAM_WINDOW_BYTES);
        }
    }

    /// Returns when the backend needs a probe.
    async fn wait_for_silence(&self, pool: &ConnectionPool) {
        loop {
            let (health, now) = (self.state.lock().health, Instant::now());
            match health {
                Health::Awaited(time) if now < time + PROBE_DELAY => {
                    sleep_until(time + PROBE_DELAY).await
                }
                Health::Awaited(_) => return self.state.lock().health = Health::Silent(now),
                Health::Silent(time) if now < time + SILENCE_TIMEOUT => {
                    _ = timeout_at(time + SILENCE_TIMEOUT, self.request.notified()).await
                }
                Health::Silent(_) => self.set_unreachable(pool, SILENCE_TIMEOUT),
                Health::Responsive | Health::Unreachable => self.request.notified().await,
            }
        }
    }

    async fn wait_until_idle(&self) {
        loop {
            let has_waiters = self.queue.try_lock().is_err();
            let deadline = match &*self.state.lock() {
                state if has_waiters || state.open_count > 0 => Instant::now() + IDLE_TIMEOUT,
                state => state.used_at + IDLE_TIMEOUT,
            };
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline).await;
        }
    }
}

/// The right to one of a connection's concurrent streams.
pub struct StreamPermit {
    connection: Arc<Connection>,
    pub sender: SendRequest<QueuedData>,
}

impl Drop for StreamPermit {
    fn drop(&mut self) {
        let mut state = self.connection.state.lock();
        (state.open_count, state.used_at) = (state.open_count - 1, Instant::now());
        self.connection.change.notify_waiters();
    }
}
