//! The service that generated clients call.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use http::{Request, Response};
use tframe::{BindError, Config, Endpoint, ReplicaSet};
use tonic::Status;
use tonic::body::Body;
use tower_service::Service;

use super::balance::open_balanced_rpc;
use super::client::{
    Answer, EncodedRequest, RpcResult, compute_call_timeout, continue_on_stream,
    convert_call_error, encode_request, open_rpc,
};
use super::method::MethodPattern;
use crate::Transport;

/// Replaces `tonic::transport::Channel` in a generated client. Clones are cheap.
///
/// It is always ready: an RPC waits in its future while the queue to its server is full.
#[derive(Clone, Debug)]
pub struct Channel(Arc<Route>);

#[derive(Clone, Debug)]
pub enum Target {
    Address(SocketAddr),
    FailFastAddress(SocketAddr),
    Replicas(ReplicaSet),
}

#[derive(Clone, Debug)]
struct Route {
    transport: Transport,
    target: Target,
    idempotent_methods: Vec<MethodPattern>,
}

impl Channel {
    pub(crate) fn new(transport: Transport, target: Target) -> Self {
        Self(Arc::new(Route {
            transport,
            target,
            idempotent_methods: Vec::new(),
        }))
    }

    /// Binds an endpoint on a free port, and returns its channel to `server`. A host name is resolved once,
    /// by the blocking system resolver.
    ///
    /// A process with several servers should bind one [`Transport`], and create all channels from it.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn connect(server: impl ToSocketAddrs, config: &Config) -> Result<Self, BindError> {
        let address = tframe::resolve(server).map_err(BindError::Resolve)?;
        let endpoint = Endpoint::bind_client(address, config)?;
        Ok(Transport::new(endpoint).create_channel(address))
    }

    /// Returns a clone whose RPCs fail as soon as the server, or every replica, is known to be down, starting
    /// or draining. By default they wait for a server that is starting, or whose path is down.
    pub fn with_fail_fast(&self) -> Self {
        let mut route = Route::clone(&self.0);
        route.target = match route.target {
            Target::Address(address) | Target::FailFastAddress(address) => {
                Target::FailFastAddress(address)
            }
            Target::Replicas(replicas) => Target::Replicas(replicas.with_fail_fast()),
        };
        Self(route.into())
    }

    /// Returns a clone that also treats `methods` as idempotent, so that several replicas may execute one RPC.
    ///
    /// Until its response's head has arrived, such an RPC is hedged if it is unusually slow, and repeated after
    /// the failure of a replica or the status `UNAVAILABLE`. If its request is a stream, that ends once a replica
    /// has accepted it. This has no effect on the channel to a single address.
    pub fn with_idempotent_methods(
        &self,
        methods: impl IntoIterator<Item = MethodPattern>,
    ) -> Self {
        let mut route = Route::clone(&self.0);
        route.idempotent_methods.extend(methods);
        Self(route.into())
    }

    /// Returns the transport that carries the channel.
    pub fn get_transport(&self) -> &Transport {
        &self.0.transport
    }

    async fn make_rpc(self, request: EncodedRequest, is_idempotent: bool) -> RpcResult {
        let EncodedRequest {
            message,
            source,
            deadline,
        } = request;
        let shared = &self.0.transport.shared;
        let timeout = compute_call_timeout(shared, deadline);
        let answer = match &self.0.target {
            Target::Address(address) | Target::FailFastAddress(address) => {
                let mut endpoint = shared.endpoint.with_timeout(timeout);
                if let Target::FailFastAddress(_) = self.0.target {
                    endpoint = endpoint.with_fail_fast();
                }
                open_rpc(shared.clone(), &endpoint, *address, message, deadline).await
            }
            Target::Replicas(replicas) => {
                let mut replicas = replicas.with_timeout(timeout);
                if is_idempotent {
                    replicas = replicas.with_idempotent_calls();
                }
                Box::pin(open_balanced_rpc(shared, &replicas, message, deadline)).await
            }
        };
        match answer.map_err(|error| convert_call_error(error, deadline))? {
            Answer::Response(result) => result,
            Answer::Accepted(stream) => {
                Box::pin(continue_on_stream(stream, source, deadline)).await
            }
        }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = Status;
    type Future = BoxFuture<'static, RpcResult>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let is_idempotent = (self.0.idempotent_methods.iter())
            .any(|pattern| pattern.matches_path(request.uri().path()));
        match encode_request(&self.0.transport.shared, request) {
            Ok(request) => Box::pin(self.clone().make_rpc(request, is_idempotent)),
            Err(status) => Box::pin(std::future::ready(Err(status))),
        }
    }
}
