//! `--backend`: the HTTP/2 client of the local server.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use http::uri::{Authority, Scheme};
use http::{HeaderValue, Request, Response, Uri};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tframe::PeerIdentity;
use tframe_tonic::StreamError;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Mutex;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::{MetadataMap, MetadataValue};
use tower::Service;

use super::address::{Address, Socket};
use super::metrics::RpcCounters;
use super::prefetch::prefetch_body;
use super::relay::{self, convert_connection_error, relay_rpc};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// One connection, which is replaced when it closes or the server begins to drain it.
struct Backend {
    address: Address,
    authority: Authority,
    connection: Mutex<Option<SendRequest<Body>>>,
    /// Whether the last connection attempt failed. Only the first failure of a series is logged.
    is_unreachable: AtomicBool,
    counters: Arc<RpcCounters>,
}

impl Backend {
    async fn open_connection(&self) -> io::Result<SendRequest<Body>> {
        let socket: Box<dyn Socket> = match &self.address {
            Address::Tcp(address) => {
                let socket =
                    tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
                socket.set_nodelay(true)?;
                Box::new(socket)
            }
            Address::Unix(path) => Box::new(UnixStream::connect(path).await?),
        };
        let (sender, connection) = Builder::new(TokioExecutor::new())
            .initial_stream_window_size(relay::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(relay::CONNECTION_WINDOW_BYTES)
            .max_frame_size(relay::MAX_FRAME_BYTES)
            .max_header_list_size(relay::MAX_HEADER_LIST_BYTES)
            .handshake(TokioIo::new(socket))
            .await
            .map_err(io::Error::other)?;
        // Its error also reaches each open RPC.
        tokio::spawn(connection);
        Ok(sender)
    }

    /// Returns the open connection without waiting, if there is one.
    fn find_connection(&self) -> Option<SendRequest<Body>> {
        let connection = self.connection.try_lock().ok()?;
        connection.clone().filter(|sender| !sender.is_closed())
    }

    async fn get_connection(self: Arc<Self>) -> Result<SendRequest<Body>, StreamError> {
        let mut connection = self.connection.lock().await;
        if let Some(sender) = connection.clone().filter(|sender| !sender.is_closed()) {
            return Ok(sender);
        }
        let result = self.open_connection().await;
        let was_unreachable = self.is_unreachable.swap(result.is_err(), Ordering::Relaxed);
        match result {
            Ok(sender) => Ok(connection.insert(sender).clone()),
            Err(error) => {
                if !was_unreachable {
                    eprintln!(
                        "warning: cannot connect to --backend {}: {error}",
                        self.address
                    );
                }
                self.counters.count_refusal();
                Err(StreamError::BackendUnreachable)
            }
        }
    }

    async fn forward_rpc(
        self: Arc<Self>,
        mut connection: SendRequest<Body>,
        request: Request<Body>,
    ) -> Result<Response<Body>, Status> {
        let (mut head, body) = request.into_parts();
        let mut uri = head.uri.into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(self.authority.clone()));
        head.uri =
            Uri::from_parts(uri).map_err(|error| Status::invalid_argument(error.to_string()))?;
        if let Some(peer) = head.extensions.remove::<Arc<PeerIdentity>>() {
            let address =
                HeaderValue::try_from(peer.address.to_string()).expect("an address is ASCII");
            head.headers.insert("tframe-peer-address", address);
            if let Some(principal) = &peer.principal {
                let principal =
                    HeaderValue::try_from(principal).expect("a principal is printable ASCII");
                head.headers.insert("tframe-peer-principal", principal);
            }
            let mut metadata = MetadataMap::from_headers(head.headers);
            metadata.insert_bin(
                "tframe-peer-name-bin",
                MetadataValue::from_bytes(peer.name.as_bytes()),
            );
            head.headers = metadata.into_headers();
        }
        match connection
            .send_request(Request::from_parts(head, body))
            .await
        {
            Ok(response) => {
                let mut response = response.map(Body::new);
                prefetch_body(response.body_mut()).await;
                Ok(response)
            }
            Err(error) if error.is_canceled() => {
                Err(Status::unavailable("the backend's connection has closed"))
            }
            Err(error) => Err(convert_connection_error(Status::from_error(error.into()))),
        }
    }
}

/// Passes every RPC to one address, and to no other. It is ready once it has a connection, so an RPC that cannot
/// reach the backend is refused as undelivered, and its client tries another replica.
pub struct BackendService {
    backend: Arc<Backend>,
    readiness: Readiness,
}

#[derive(Default)]
enum Readiness {
    #[default]
    Unknown,
    Connecting(Pin<Box<dyn Future<Output = Result<SendRequest<Body>, StreamError>> + Send>>),
    Connected(SendRequest<Body>),
}

impl BackendService {
    pub fn new(address: Address, counters: Arc<RpcCounters>) -> Self {
        let authority = match &address {
            Address::Tcp(address) => Authority::try_from(address.to_string()).ok(),
            Address::Unix(_) => None,
        };
        let backend = Backend {
            address,
            authority: authority.unwrap_or(Authority::from_static("localhost")),
            connection: Mutex::default(),
            is_unreachable: AtomicBool::new(false),
            counters,
        };
        Self {
            backend: backend.into(),
            readiness: Readiness::Unknown,
        }
    }
}

impl Clone for BackendService {
    fn clone(&self) -> Self {
        Self {
            backend: self.backend.clone(),
            readiness: Readiness::Unknown,
        }
    }
}

impl Service<Request<Body>> for BackendService {
    type Response = Response<Body>;
    type Error = StreamError;
    type Future = Pin<Box<dyn Future<Output = Result<Response<Body>, StreamError>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), StreamError>> {
        loop {
            self.readiness = match &mut self.readiness {
                Readiness::Unknown => match self.backend.find_connection() {
                    Some(connection) => Readiness::Connected(connection),
                    None => Readiness::Connecting(Box::pin(self.backend.clone().get_connection())),
                },
                Readiness::Connecting(future) => {
                    Readiness::Connected(ready!(future.as_mut().poll(context))?)
                }
                Readiness::Connected(_) => return Poll::Ready(Ok(())),
            };
        }
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let Readiness::Connected(connection) = std::mem::take(&mut self.readiness) else {
            panic!("call must follow a successful poll_ready");
        };
        let backend = self.backend.clone();
        Box::pin(async move {
            let counters = backend.counters.clone();
            Ok(relay_rpc(request, counters, |request| {
                backend.forward_rpc(connection, request)
            })
            .await)
        })
    }
}
