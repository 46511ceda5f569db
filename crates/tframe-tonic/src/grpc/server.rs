//! The server's side of an RPC.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::{BoxFuture, FutureExt};
use http::{Request, Response};
use parking_lot::Mutex;
use tframe::{SHORT_MESSAGE_BYTES, SendError};
use tokio::runtime::RuntimeFlavor;
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Instant, sleep};
use tonic::Status;
use tonic::body::Body;
use tonic::transport::server::TcpConnectInfo;
use tower_service::Service;

use super::body::{BodySource, CompleteBody, StreamBody};
use super::encoding::MethodHash;
use super::head::{put_response_head, take_request_head};
use super::service::{BoxError, ServiceCall, ServiceError, ServiceResult};
use super::timeout::{parse_timeout, wait_for_deadline};
use crate::open::Incoming;
use crate::transport::Protocol;
use crate::wire::{OpenKind, ReplyKind};
use crate::{Stream, StreamError, StreamSender, Transport};

/// An RPC that has no response after this time moves to a stream, and so frees its call. A request does not
/// say whether it is a query, a long poll or a stream whose first message comes much later.
const MAX_CALL_DURATION: Duration = Duration::from_millis(100);
/// An RPC whose service is not ready keeps its call for this long. Its client meanwhile counts it as unanswered and
/// so avoids the replica, and can take a refused request stream elsewhere. It exceeds the proxy's connect timeout.
const MAX_UNREADY_CALL_DURATION: Duration = Duration::from_secs(6);
const ACCEPTED_REPLY: Bytes = Bytes::from_static(&[ReplyKind::Accepted as u8]);

impl Transport {
    /// Serves RPCs from now on. The future is like [`wait_until_closed`](Self::wait_until_closed). Dropping it
    /// refuses further RPCs.
    ///
    /// Each RPC has its own task. On a current-thread runtime, it may get that only when it first waits.
    ///
    /// `service` is a generated server, a `tonic::service::Routes` of several, or either inside tower layers.
    /// Requests have the extensions `TcpConnectInfo`, for `remote_addr`, and `Arc<tframe::PeerIdentity>`,
    /// which with TLS has the client's `principal`.
    ///
    /// # Panics
    ///
    /// If the future of an earlier call still exists.
    pub fn serve<S, B>(&self, service: S) -> impl Future<Output = Result<(), SendError>> + use<S, B>
    where
        S: Service<Request<Body>, Response = Response<B>> + Clone + Send + 'static,
        S::Error: Into<BoxError>,
        S::Future: Send,
        B: http_body::Body<Data = Bytes> + Send + 'static,
        B::Error: Into<BoxError>,
    {
        // The lock spares the service the bound `Sync`.
        let service = Mutex::new(service);
        self.serve_with_factory(move |_| service.lock().clone())
    }

    /// Like [`serve`](Self::serve), with a new service for each RPC, whose readiness can thus depend on the peer or the
    /// metadata. `create_service` gets the request without its body.
    ///
    /// # Panics
    ///
    /// If the future of an earlier call still exists.
    pub fn serve_with_factory<F, S, B>(
        &self,
        create_service: F,
    ) -> impl Future<Output = Result<(), SendError>> + use<F, S, B>
    where
        F: Fn(&Request<Body>) -> S + Send + Sync + 'static,
        S: Service<Request<Body>, Response = Response<B>> + Send + 'static,
        S::Error: Into<BoxError>,
        S::Future: Send,
        B: http_body::Body<Data = Bytes> + Send + 'static,
        B::Error: Into<BoxError>,
    {
        let factory = Arc::new(create_service);
        let has_one_thread = self.shared.runtime.runtime_flavor() == RuntimeFlavor::CurrentThread;
        self.register_handler(Protocol::Grpc, move |incoming| {
            if incoming.kind != OpenKind::CompleteRpc {
                tokio::spawn(handle_streaming_request(incoming, factory.clone()).boxed());
            } else if has_one_thread && has_budget_remaining() {
                // No other thread could run a task, and most RPCs end without one. A panic that
                // `ServiceCall` does not catch, as in a destructor, fails only its call.
                let begin = AssertUnwindSafe(|| begin_complete_request(incoming, &*factory));
                if let Ok(Some(rest)) = catch_unwind(begin) {
                    tokio::spawn(rest);
                }
            } else {
                let factory = factory.clone();
                tokio::spawn(async move {
                    let continuation = begin_complete_request(incoming, &*factory);
                    drop(factory);
                    finish_rpc(continuation).await
                });
            }
        })
    }
}

/// What remains of an RPC after the steps that need no wait. The common case has nothing, and so allocates no future.
type Continuation = Option<BoxFuture<'static, ()>>;

async fn finish_rpc(continuation: Continuation) {
    if let Some(future) = continuation {
        future.await;
    }
}

/// Removes the request's head from its data. Returns a request without a body, and its deadline.
fn decode_head(incoming: &mut Incoming) -> Result<(Request<Body>, Option<Instant>), Status> {
    let mut request = take_request_head(&mut incoming.request.data)?;
    // The field has the time at the RPC's start. The call's deadline also reflects queues and earlier attempts.
    let deadline = parse_timeout(request.headers())?.map(|timeout| {
        let remaining_time = incoming.request.get_remaining_time().unwrap_or(timeout);
        Instant::now() + timeout.min(remaining_time)
    });
    request.extensions_mut().insert(TcpConnectInfo {
        local_addr: Some(incoming.shared.endpoint.get_info().address),
        remote_addr: Some(incoming.request.from.address),
    });
    request
        .extensions_mut()
        .insert(incoming.request.from.clone());
    Ok((request, deadline))
}

/// Waits until the service is ready, or has kept the call for too long. Returns false if the call has ended.
async fn wait_for_service<S: Service<Request<Body>, Error: Into<BoxError>>>(
    incoming: &Incoming,
    mut call: Pin<&mut ServiceCall<S>>,
    deadline: Option<Instant>,
) -> bool {
    let (shared, request) = (&incoming.shared, &incoming.request);
    let result = match call.as_mut().wait_until_ready().now_or_never() {
        Some(result) => result,
        None => match shared.backlog.add_waiting_rpc(request.get_peer()) {
            None => Err(ServiceError::Refused(StreamError::Overloaded)),
            Some(entry) => {
                let rpc = call.as_mut().get_waiting_rpc();
                rpc.expect("the service is not ready").backlog_entry = entry;
                // An RPC without a deadline must be accepted well before its call's timeout.
                let call_time = request.get_remaining_time().filter(|_| deadline.is_none());
                let max_duration = call_time.map_or(Duration::MAX, |time| time / 2);
                tokio::select! {
                    biased;
                    () = shared.endpoint.wait_for_cancellation(request) => return false,
                    result = call.wait_until_ready() => result,
                    () = sleep(max_duration.min(MAX_UNREADY_CALL_DURATION)) => Ok(()),
                }
            }
        },
    };
    if let Err(error) = result {
        send_error(incoming, error).await;
        return false;
    }
    true
}

async fn handle_streaming_request<S>(
    mut incoming: Incoming,
    create_service: Arc<impl Fn(&Request<Body>) -> S>,
) where
    S: Service<Request<Body>, Error: Into<BoxError>>,
    ServiceCall<S>: Future<Output = ServiceResult>,
{
    let (request, deadline) = match decode_head(&mut incoming) {
        Ok(parts) => parts,
        Err(status) => return send_status(&incoming, status).await,
    };
    let mut call = pin!(ServiceCall::new(
        create_service(&request),
        request,
        deadline
    ));
    drop(create_service);
    // The client sends the rest of its request after the reply, and can then no longer choose another replica.
    if !wait_for_service(&incoming, call.as_mut(), deadline).await {
        return;
    }
    let Stream { sender, receiver } = match incoming.create_stream() {
        Ok(stream) => stream,
        Err(error) => return incoming.send_refusal(error).await,
    };
    let rpc = (call.as_mut().get_waiting_rpc()).expect("the service has not been called");
    *rpc.request.body_mut() = StreamBody::create_request(&incoming.request.data, receiver);
    let _activity = incoming.confirm_stream(&sender, ACCEPTED_REPLY).await;
    answer_on_stream(sender, call, deadline).await;
}

/// Calls the service, and replies at once if it has a short response.
fn begin_complete_request<S>(
    mut incoming: Incoming,
    create_service: &impl Fn(&Request<Body>) -> S,
) -> Continuation
where
    S: Service<Request<Body>, Error: Into<BoxError>, Future: Send> + Send + 'static,
    ServiceCall<S>: Future<Output = ServiceResult>,
{
    let (service, request, deadline) = match decode_complete_request(&mut incoming, create_service)
    {
        Ok(parts) => parts,
        Err(status) => return Some(async move { send_status(&incoming, status).await }.boxed()),
    };
    let method = MethodHash::new(request.uri().path());
    let mut response = Box::pin(ServiceCall::new(service, request, deadline));
    if let Some(result) = response.as_mut().now_or_never() {
        return begin_response(incoming, result, method, deadline);
    }
    Some(Box::pin(async move {
        if matches!(*response, ServiceCall::Waiting(_))
            && !(wait_for_service(&incoming, response.as_mut(), deadline).boxed()).await
        {
            return;
        }
        match wait_for_response(&incoming, response.as_mut()).await {
            Some(Ok(result)) => {
                finish_rpc(begin_response(incoming, result, method, deadline)).await
            }
            Some(Err(stream)) => {
                answer_late(incoming, stream, response.as_mut(), deadline)
                    .boxed()
                    .await
            }
            None => {}
        }
    }))
}

fn begin_response(
    incoming: Incoming,
    result: ServiceResult,
    method: MethodHash,
    deadline: Option<Instant>,
) -> Continuation {
    match result {
        Err(error) => Some(async move { send_error(&incoming, error).await }.boxed()),
        Ok(response) if incoming.shared.encodings.is_long(method) => Some(Box::pin(async move {
            let shared = incoming.shared.clone();
            let turn = shared.encodings.wait_for_turn().await;
            let continuation = encode_response(incoming, response, method, deadline);
            drop(turn);
            finish_rpc(continuation).await;
        })),
        Ok(response) => encode_response(incoming, response, method, deadline),
    }
}

/// Replies with the response, or moves the RPC to a stream if that is incomplete or long.
fn encode_response(
    incoming: Incoming,
    response: Response<Body>,
    method: MethodHash,
    deadline: Option<Instant>,
) -> Continuation {
    let shared = &incoming.shared;
    let mut reply = Vec::with_capacity(SHORT_MESSAGE_BYTES);
    reply.push(ReplyKind::Complete as u8);
    let mut source = BodySource::new(put_response(&mut reply, response));
    source.read_ahead(shared.max_message_bytes);
    shared.encodings.record_length(method, source.remaining());
    if !source.put_inline(&mut reply, shared.max_message_bytes) {
        reply[0] = ReplyKind::Partial as u8;
        return Some(continue_response(incoming, reply.into(), source, deadline).boxed());
    }
    // The endpoint copies a short reply in any case, and a long one unless it is `Bytes`.
    let is_sent = reply.len() <= SHORT_MESSAGE_BYTES
        && shared.endpoint.reply(&incoming.request, &reply[..]).is_ok();
    (!is_sent).then(|| async move { drop(incoming.send_reply(reply.into()).await) }.boxed())
}

fn decode_complete_request<S>(
    incoming: &mut Incoming,
    create_service: &impl Fn(&Request<Body>) -> S,
) -> Result<(S, Request<Body>, Option<Instant>), Status> {
    let (mut request, deadline) = decode_head(incoming)?;
    let service = create_service(&request);
    *request.body_mut() = CompleteBody::decode(
        std::mem::take(&mut incoming.request.data),
        std::mem::take(&mut incoming.backlog_entry),
    )?;
    Ok((service, request, deadline))
}

/// Returns the response, a new stream if the response is late, or `None` if the call has ended.
async fn wait_for_response(
    incoming: &Incoming,
    response: Pin<&mut impl Future<Output = ServiceResult>>,
) -> Option<Result<ServiceResult, Stream>> {
    let create_late_stream = async {
        loop {
            sleep(MAX_CALL_DURATION).await;
            // At the limit of streams, the RPC keeps its call.
            if let Ok(stream) = incoming.create_stream() {
                return stream;
            }
        }
    };
    tokio::select! {
        biased;
        () = incoming.shared.endpoint.wait_for_cancellation(&incoming.request) => None,
        response = response => Some(Ok(response)),
        stream = create_late_stream => Some(Err(stream)),
    }
}

async fn answer_late<S>(
    incoming: Incoming,
    Stream { sender, receiver }: Stream,
    response: Pin<&mut ServiceCall<S>>,
    deadline: Option<Instant>,
) where
    S: Service<Request<Body>, Error: Into<BoxError>>,
    ServiceCall<S>: Future<Output = ServiceResult>,
{
    receiver.close_unused();
    let _activity = incoming.confirm_stream(&sender, ACCEPTED_REPLY).await;
    answer_on_stream(sender, response, deadline).await;
}

/// Appends the head of `response`, or that of a status if its metadata is too long. Returns the body.
fn put_response(message: &mut Vec<u8>, response: Response<Body>) -> Body {
    let start_length = message.len();
    let (head, body) = response.into_parts();
    match put_response_head(message, &head) {
        Ok(()) => body,
        Err(status) => {
            message.truncate(start_length);
            put_response(message, status.into_http())
        }
    }
}

async fn send_error(incoming: &Incoming, error: ServiceError) {
    match error {
        ServiceError::Refused(error) => incoming.send_refusal(error).await,
        ServiceError::Failed(status) => send_status(incoming, status).await,
    }
}

async fn send_status(incoming: &Incoming, status: Status) {
    let mut reply = vec![ReplyKind::Complete as u8];
    let mut source = BodySource::new(put_response(&mut reply, status.into_http()));
    source.read_ahead(0);
    source.put_inline(&mut reply, usize::MAX);
    incoming.send_reply(reply.into()).await;
}

async fn continue_response(
    incoming: Incoming,
    reply: Bytes,
    mut source: BodySource,
    deadline: Option<Instant>,
) {
    let Stream {
        mut sender,
        receiver,
    } = match incoming.create_stream() {
        Ok(stream) => stream,
        // The handler has run, so this is a status and not a refusal.
        Err(error) => return send_status(&incoming, error.into()).await,
    };
    receiver.close_unused();
    let _activity = incoming.confirm_stream(&sender, reply).await;
    tokio::select! {
        _ = send_body(&mut source, &mut sender) => {}
        () = wait_for_deadline(deadline) => sender.abort_stream(StreamError::DeadlineExceeded),
    }
}

async fn send_body(source: &mut BodySource, sender: &mut StreamSender) -> Result<(), StreamError> {
    source.send_data(sender).await?;
    source.send_trailers(sender);
    Ok(())
}

/// Sends the response's head as the stream's first message, and then its body.
async fn answer_on_stream<S>(
    mut sender: StreamSender,
    mut call: Pin<&mut ServiceCall<S>>,
    deadline: Option<Instant>,
) where
    S: Service<Request<Body>, Error: Into<BoxError>>,
    ServiceCall<S>: Future<Output = ServiceResult>,
{
    let send_response = async {
        // The service is not called after a cancellation, but a running handler can still see it in its request.
        let readiness = tokio::select! {
            biased;
            error = sender.wait_until_closed() => return Err(error),
            result = call.as_mut().wait_until_ready() => result,
        };
        let result = tokio::select! {
            biased;
            result = async { readiness?; call.await } => result,
            error = sender.wait_until_closed() => return Err(error),
        };
        let response = match result {
            Ok(response) => response,
            Err(ServiceError::Failed(status)) => status.into_http(),
            Err(ServiceError::Refused(error)) => {
                sender.abort_stream(error);
                return Err(error);
            }
        };
        let mut head = Vec::new();
        let mut source = BodySource::new(put_response(&mut head, response));
        sender.send(head).await?;
        send_body(&mut source, &mut sender).await
    };
    tokio::select! {
        _ = send_response => {}
        () = wait_for_deadline(deadline) => sender.abort_stream(StreamError::DeadlineExceeded),
    }
}
