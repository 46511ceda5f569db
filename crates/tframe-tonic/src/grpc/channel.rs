//! The service that generated clients call.

use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::future::{BoxFuture, FutureExt};
use http::{Request, Response};
use tframe::{BindError, Config, Endpoint, ReplicaSet};
use tokio::time::Instant;
use tonic::Status;
use tonic::body::Body;
use tower_service::Service;

use super::addresses::AddressList;
use super::balance::open_balanced_rpc;
use super::body::BodySource;
use super::client::{
    Answer, EncodedRequest, RpcResult, compute_call_timeout, continue_on_stream,
    convert_call_error, decode_answer, encode_request,
};
use super::method::MethodPattern;
use crate::open::{OpeningCall, OpeningMessage};
use crate::wire::OpenKind;
use crate::{StreamError, Transport};

/// Replaces `tonic::transport::Channel` in a generated client. Clones are cheap.
///
/// It is always ready: an RPC waits in its future while the queue to its server is full.
#[derive(Clone, Debug)]
pub struct Channel(Arc<Route>);

#[derive(Clone, Debug)]
pub enum Target {
    Address(SocketAddr),
    FailFastAddress(SocketAddr),
    AddressList {
        list: Arc<AddressList>,
        is_fail_fast: bool,
    },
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
    /// by the blocking system resolver. If it has several addresses, RPCs try them in order and stay with one that
    /// they reach. Each IP version then has its own endpoint.
    ///
    /// A process with several servers should bind one [`Transport`], and create all channels from it.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn connect(server: impl ToSocketAddrs, config: &Config) -> Result<Self, BindError> {
        let addresses = Vec::from_iter(server.to_socket_addrs().map_err(BindError::Resolve)?);
        if addresses.len() > 1 {
            let list = Arc::new(AddressList::bind(&addresses, config)?);
            let (transport, is_fail_fast) = (list.get_selected_transport().clone(), false);
            return Ok(Self::new(
                transport,
                Target::AddressList { list, is_fail_fast },
            ));
        }
        let address = tframe::resolve(&addresses[..]).map_err(BindError::Resolve)?;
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
            Target::AddressList { list, .. } => Target::AddressList {
                list,
                is_fail_fast: true,
            },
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

    /// Returns whether the method with this path, such as `/kv.Store/Get`, is among the idempotent ones.
    pub fn is_idempotent(&self, path: &str) -> bool {
        (self.0.idempotent_methods.iter()).any(|pattern| pattern.matches_path(path))
    }

    /// Returns the transport that carries the channel.
    pub fn get_transport(&self) -> &Transport {
        match &self.0.target {
            Target::AddressList { list, .. } => list.get_selected_transport(),
            _ => &self.0.transport,
        }
    }

    /// An RPC to one address whose queue has capacity needs no boxed future, and frees its request at once.
    fn begin_rpc(
        &self,
        message: OpeningMessage,
        source: &mut Option<Box<BodySource>>,
        deadline: Option<Instant>,
        is_idempotent: bool,
    ) -> Step {
        let shared = &self.0.transport.shared;
        let timeout = compute_call_timeout(shared, deadline);
        let (endpoint, address) = match &self.0.target {
            Target::Address(address) => (shared.endpoint.with_timeout(timeout), *address),
            Target::FailFastAddress(address) => (
                shared.endpoint.with_timeout(timeout).with_fail_fast(),
                *address,
            ),
            Target::AddressList { list, is_fail_fast } => {
                let (list, is_fail_fast) = (list.clone(), *is_fail_fast);
                return Step::Answering(Box::pin(async move {
                    list.open_rpc(message, deadline, is_fail_fast).await
                }));
            }
            Target::Replicas(replicas) => {
                let (shared, mut replicas) = (shared.clone(), replicas.clone());
                let source = source.take();
                if is_idempotent {
                    replicas = replicas.with_idempotent_calls();
                }
                return Step::Answering(Box::pin(async move {
                    open_balanced_rpc(&shared, &replicas, message, source, deadline).await
                }));
            }
        };
        let call = OpeningCall::begin(shared, &endpoint, address.into(), &message).now_or_never();
        match call {
            Some(Ok(call)) => Step::Calling(call, message.kind),
            Some(Err(error)) => Step::Answering(Box::pin(std::future::ready(Err(error)))),
            None => {
                let shared = shared.clone();
                Step::Answering(Box::pin(async move {
                    // The first poll may be late, and the request must not be delivered after its deadline.
                    let endpoint = endpoint.with_timeout(compute_call_timeout(&shared, deadline));
                    let call = OpeningCall::begin(&shared, &endpoint, address.into(), &message);
                    decode_answer(call.await?.await?, message.kind, deadline)
                }))
            }
        }
    }
}

enum Step {
    Calling(OpeningCall, OpenKind),
    /// The RPC waits for capacity, or is balanced.
    Answering(BoxFuture<'static, Result<Answer, StreamError>>),
    /// The RPC has moved to a stream, or could not be encoded.
    Responding(BoxFuture<'static, RpcResult>),
}

/// The future of an RPC on a [`Channel`], until its response's head. Dropping it cancels the RPC.
pub struct ResponseFuture {
    step: Step,
    /// The rest of the request's body.
    source: Option<Box<BodySource>>,
    deadline: Option<Instant>,
}

impl std::fmt::Debug for ResponseFuture {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ResponseFuture")
            .finish_non_exhaustive()
    }
}

impl Future for ResponseFuture {
    type Output = RpcResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<RpcResult> {
        let deadline = self.deadline;
        loop {
            let answer = match &mut self.step {
                Step::Calling(call, kind) => ready!(call.poll_unpin(context))
                    .and_then(|opened| decode_answer(opened, *kind, deadline)),
                Step::Answering(answer) => ready!(answer.poll_unpin(context)),
                Step::Responding(response) => return response.poll_unpin(context),
            };
            match answer.map_err(|error| convert_call_error(error, deadline))? {
                Answer::Response(result) => return Poll::Ready(result),
                Answer::Accepted(stream) => {
                    let response = continue_on_stream(stream, self.source.take(), deadline);
                    self.step = Step::Responding(Box::pin(response));
                }
            }
        }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = Status;
    type Future = ResponseFuture;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let is_idempotent = self.is_idempotent(request.uri().path());
        match encode_request(&self.0.transport.shared, request) {
            Ok(EncodedRequest {
                message,
                mut source,
                deadline,
            }) => ResponseFuture {
                step: self.begin_rpc(message, &mut source, deadline, is_idempotent),
                source,
                deadline,
            },
            Err(status) => ResponseFuture {
                step: Step::Responding(Box::pin(std::future::ready(Err(status)))),
                source: None,
                deadline: None,
            },
        }
    }
}
