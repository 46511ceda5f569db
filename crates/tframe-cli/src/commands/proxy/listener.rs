//! `--listen`: the HTTP/2 server for local clients.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use http::{Request, Response};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::graceful::GracefulShutdown;
use tframe_tonic::Channel;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{TcpListener, UnixListener, UnixStream};
use tokio::sync::watch;
use tonic::Status;
use tonic::body::Body;
use tower::Service;

use super::address::{Address, Socket, configure_socket};
use super::authority::AuthorityFilter;
use super::client_index::{ClientIndexes, set_client_index};
use super::metrics::{OpenRpc, RpcCounters};
use super::prefetch::prefetch_body;
use super::relay::{self, relay_rpc};

/// The delay after a failed `accept`, as when the process has no free descriptor.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
/// Above tframe-tonic's limit, whose status is clearer than HTTP/2's reset.
const MAX_HEADER_LIST_BYTES: u32 = 128 << 10;

pub enum Listener {
    Tcp(TcpListener),
    /// Dropping it removes the path.
    Unix(UnixListener, PathBuf),
}

async fn is_stale_socket(path: &Path) -> bool {
    path.symlink_metadata()
        .is_ok_and(|metadata| metadata.file_type().is_socket())
        && (UnixStream::connect(path).await)
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

/// Returns to hyper, which looks for a reset only while the service is pending. A proxy that has been paused finds
/// a request together with its cancellation. tokio's `yield_now` would also poll the I/O driver for every RPC.
async fn check_for_reset() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

async fn forward_rpc(
    mut channel: Channel,
    client_index: u8,
    mut request: Request<Body>,
) -> Result<Response<Body>, Status> {
    set_client_index(request.headers_mut(), client_index);
    let max_message_bytes = (channel.is_idempotent(request.uri().path()))
        .then(|| (channel.get_transport().get_endpoint().get_limits()).max_message_bytes);
    prefetch_body(request.body_mut(), max_message_bytes).await;
    check_for_reset().await;
    channel.call(request).await
}

impl Listener {
    /// Replaces a Unix socket at which no process listens, and no other file.
    pub async fn bind(address: &Address) -> io::Result<Self> {
        match address {
            Address::Tcp(address) => TcpListener::bind(address).await.map(Self::Tcp),
            Address::Unix(path) => {
                if is_stale_socket(path).await {
                    std::fs::remove_file(path)?;
                }
                Ok(Self::Unix(UnixListener::bind(path)?, path.clone()))
            }
        }
    }

    pub fn get_address(&self) -> io::Result<Address> {
        match self {
            Self::Tcp(listener) => listener.local_addr().map(Address::Tcp),
            Self::Unix(_, path) => Ok(Address::Unix(path.clone())),
        }
    }

    async fn accept_socket(&self) -> io::Result<Box<dyn Socket>> {
        match self {
            Self::Tcp(listener) => {
                let (socket, _) = listener.accept().await?;
                configure_socket(&socket)?;
                Ok(Box::new(AuthorityFilter::new(socket)))
            }
            Self::Unix(listener, _) => {
                Ok(Box::new(AuthorityFilter::new(listener.accept().await?.0)))
            }
        }
    }

    /// Passes every RPC to `channel`, whatever its authority. After `end`, it waits for the open RPCs.
    pub async fn serve_clients(
        self,
        channel: Channel,
        counters: Arc<RpcCounters>,
        end: impl Future,
    ) {
        let client_indexes = ClientIndexes::new();
        let create_service = || {
            let (channel, counters) = (channel.clone(), counters.clone());
            let client_index = client_indexes.allocate_index();
            service_fn(move |request: Request<hyper::body::Incoming>| {
                let (channel, client_index) = (channel.clone(), *client_index.as_ref());
                let rpc = OpenRpc::new(counters.clone());
                let response = relay_rpc(request.map(Body::new), rpc, move |request| {
                    forward_rpc(channel, client_index, request)
                });
                // hyper resets the stream with this reason, as the backend has done.
                async { (response.await).map_err(|_| h2::Error::from(h2::Reason::REFUSED_STREAM)) }
            })
        };
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder
            .auto_date_header(false)
            .max_concurrent_streams(tframe_tonic::MAX_STREAMS_PER_PEER as u32)
            // The default of 20 would close the connection of a client that cancels a burst of RPCs.
            .max_pending_accept_reset_streams(tframe_tonic::MAX_STREAMS_PER_PEER)
            .initial_stream_window_size(relay::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(relay::CONNECTION_WINDOW_BYTES)
            .max_frame_size(relay::MAX_FRAME_BYTES)
            .max_header_list_size(MAX_HEADER_LIST_BYTES);
        let connections = GracefulShutdown::new();
        let (drain_signal, drain) = watch::channel(());
        let mut end = pin!(end);
        loop {
            let socket = tokio::select! {
                socket = self.accept_socket() => socket,
                _ = &mut end => break,
            };
            match socket {
                Ok(socket) => {
                    let (builder, service) = (builder.clone(), create_service());
                    let (watcher, mut drain) = (connections.watcher(), drain.clone());
                    // An error concerns that client alone.
                    tokio::spawn(async move {
                        // hyper's shutdown waits for the preface, which a port check never sends.
                        let mut socket = BufReader::with_capacity(1, socket);
                        tokio::select! {
                            biased;
                            _ = socket.fill_buf() => {}
                            _ = drain.changed() => return,
                        }
                        _ = watcher
                            .watch(builder.serve_connection(TokioIo::new(socket), service))
                            .await;
                    });
                }
                Err(_) => tokio::time::sleep(ACCEPT_BACKOFF).await,
            }
        }
        drop((self, drain_signal));
        connections.shutdown().await;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Self::Unix(_, path) = self {
            // The next proxy replaces a socket that remains.
            _ = std::fs::remove_file(path);
        }
    }
}
