//! `--listen`: the HTTP/2 server for local clients.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::graceful::GracefulShutdown;
use tframe_tonic::Channel;
use tokio::net::{TcpListener, UnixListener, UnixStream};
use tonic::body::Body;
use tower::Service;

use super::address::{Address, Socket};
use super::authority::AuthorityFilter;
use super::metrics::RpcCounters;
use super::prefetch::prefetch_body;
use super::relay::{self, relay_rpc};

/// The delay after a failed `accept`, as when the process has no free descriptor.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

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
                socket.set_nodelay(true)?;
                Ok(Box::new(socket))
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
        let service = service_fn(move |request: http::Request<hyper::body::Incoming>| {
            let mut channel = channel.clone();
            let response = relay_rpc(
                request.map(Body::new),
                counters.clone(),
                async move |mut request: http::Request<Body>| {
                    prefetch_body(request.body_mut()).await;
                    channel.call(request).await
                },
            );
            async { Ok::<_, Infallible>(response.await) }
        });
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder
            .auto_date_header(false)
            .max_concurrent_streams(tframe_tonic::MAX_STREAMS_PER_PEER as u32)
            // The default of 20 would close the connection of a client that cancels a burst of RPCs.
            .max_pending_accept_reset_streams(tframe_tonic::MAX_STREAMS_PER_PEER)
            .initial_stream_window_size(relay::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(relay::CONNECTION_WINDOW_BYTES)
            .max_frame_size(relay::MAX_FRAME_BYTES)
            .max_header_list_size(relay::MAX_HEADER_LIST_BYTES);
        let connections = GracefulShutdown::new();
        let mut end = pin!(end);
        loop {
            let socket = tokio::select! {
                socket = self.accept_socket() => socket,
                _ = &mut end => break,
            };
            match socket {
                Ok(socket) => {
                    let connection =
                        builder.serve_connection(TokioIo::new(socket), service.clone());
                    // An error concerns that client alone.
                    tokio::spawn(connections.watch(connection));
                }
                Err(_) => tokio::time::sleep(ACCEPT_BACKOFF).await,
            }
        }
        drop(self);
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
