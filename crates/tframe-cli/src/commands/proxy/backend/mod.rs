//! `--backend`: the HTTP/2 client of the local server. See `journal/proxy-backend-streams.md`.

mod connection;
mod stream;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use http::uri::{Authority, Scheme};
use http::{HeaderValue, Request, Response, Uri};
use tframe::PeerIdentity;
use tframe_tonic::StreamError;
use tonic::body::Body;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::{Code, Status};
use tower::Service;

use self::connection::{ClientKey, ConnectionPool, StreamPermit};
use super::address::Address;
use super::client_index::get_client_index;
use super::metrics::{OpenRpc, RpcCounters};
use super::prefetch::prefetch_body;
use super::relay::relay_rpc;

type BoxFuture<T> = Pin<Box<dyn Future<Output = Result<T, StreamError>> + Send>>;

/// Passes every RPC to one address, and to no other.
pub struct Backend {
    pool: Arc<ConnectionPool>,
    authority: Authority,
    counters: Arc<RpcCounters>,
}

fn get_peer(request: &Request<Body>) -> Arc<PeerIdentity> {
    let peer = request.extensions().get::<Arc<PeerIdentity>>();
    peer.expect("a transport's request has its peer").clone()
}

impl Backend {
    pub fn new(address: Address, counters: Arc<RpcCounters>) -> Self {
        let authority = match &address {
            Address::Tcp(address) => Authority::try_from(address.to_string()).ok(),
            Address::Unix(_) => None,
        };
        Self {
            pool: ConnectionPool::new(address).into(),
            authority: authority.unwrap_or(Authority::from_static("localhost")),
            counters,
        }
    }

    pub fn create_service(&self, request: &Request<Body>) -> RpcService {
        let peer = get_peer(request);
        let key = ClientKey {
            address: peer.address,
            incarnation: peer.incarnation,
            client_index: get_client_index(request.headers()),
        };
        RpcService {
            authority: self.authority.clone(),
            rpc: Some(OpenRpc::new(self.counters.clone())),
            acquisition: Box::pin(self.pool.clone().acquire_stream(key)),
            permit: None,
        }
    }
}

async fn forward_rpc(
    permit: StreamPermit,
    authority: Authority,
    request: Request<Body>,
) -> Result<Response<Body>, Status> {
    let peer = get_peer(&request);
    let (mut head, body) = request.into_parts();
    let mut uri = head.uri.into_parts();
    (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(authority));
    head.uri = Uri::from_parts(uri).map_err(|error| Status::invalid_argument(error.to_string()))?;
    let address = HeaderValue::try_from(peer.address.to_string()).expect("an address is ASCII");
    head.headers.insert("tframe-peer-address", address);
    if let Some(principal) = &peer.principal {
        let principal = HeaderValue::try_from(principal).expect("a principal is printable ASCII");
        head.headers.insert("tframe-peer-principal", principal);
    }
    let mut metadata = MetadataMap::from_headers(head.headers);
    metadata.insert_bin(
        "tframe-peer-name-bin",
        MetadataValue::from_bytes(peer.name.as_bytes()),
    );
    head.headers = metadata.into_headers();
    let mut response = stream::send_request(permit, Request::from_parts(head, ()), body).await?;
    prefetch_body(response.body_mut(), None).await;
    Ok(response)
}

/// The service of one RPC. It is ready once the backend has a free stream for it. Until then nothing has been sent,
/// so the RPC can expire, be cancelled, or be refused as undelivered and move to another replica.
pub struct RpcService {
    authority: Authority,
    rpc: Option<OpenRpc>,
    acquisition: BoxFuture<StreamPermit>,
    permit: Option<StreamPermit>,
}

impl Service<Request<Body>> for RpcService {
    type Response = Response<Body>;
    type Error = StreamError;
    type Future = BoxFuture<Response<Body>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), StreamError>> {
        if let (Some(rpc), None) = (&mut self.rpc, &self.permit) {
            let result = ready!(self.acquisition.as_mut().poll(context));
            self.permit = Some(result.inspect_err(|_| rpc.set_code(Code::Unavailable))?);
        }
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let (Some(rpc), Some(permit)) = (self.rpc.take(), self.permit.take()) else {
            panic!("the only call must follow a successful poll_ready");
        };
        let authority = self.authority.clone();
        Box::pin(relay_rpc(request, rpc, |request| {
            forward_rpc(permit, authority, request)
        }))
    }
}
