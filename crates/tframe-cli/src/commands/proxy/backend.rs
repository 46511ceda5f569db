//! `--backend`: the HTTP/2 client of the local server.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use http::uri::{Authority, Scheme};
use http::{HeaderValue, Request, Response, Uri};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tframe::PeerIdentity;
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

    async fn get_connection(&self) -> io::Result<SendRequest<Body>> {
        let mut connection = self.connection.lock().await;
        Ok(match &*connection {
            Some(sender) if !sender.is_closed() => sender.clone(),
            _ => connection.insert(self.open_connection().await?).clone(),
        })
    }

    async fn forward_rpc(
        self: Arc<Self>,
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
            let mut metadata = MetadataMap::from_headers(head.headers);
            metadata.insert_bin(
                "tframe-peer-name-bin",
                MetadataValue::from_bytes(peer.name.as_bytes()),
            );
            head.headers = metadata.into_headers();
        }
        let mut connection = (self.get_connection().await).map_err(|error| {
            Status::unavailable(format!("the proxy cannot connect to its backend: {error}"))
        })?;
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

/// Returns the service that passes every RPC to `address`, and to no other.
pub fn create_service(
    address: Address,
    counters: Arc<RpcCounters>,
) -> impl Service<Request<Body>, Response = Response<Body>, Error = Infallible, Future: Send> + Clone
{
    let authority = match &address {
        Address::Tcp(address) => Authority::try_from(address.to_string()).ok(),
        Address::Unix(_) => None,
    };
    let backend = Arc::new(Backend {
        address,
        authority: authority.unwrap_or(Authority::from_static("localhost")),
        connection: Mutex::default(),
    });
    tower::service_fn(move |request| {
        let backend = backend.clone();
        let response = relay_rpc(request, counters.clone(), |request| {
            backend.forward_rpc(request)
        });
        async { Ok(response.await) }
    })
}
