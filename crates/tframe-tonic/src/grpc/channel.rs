//! The client's side of an RPC.

use std::future::poll_fn;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use http::{Request, Response};
use tframe::{BindError, Config, Endpoint, FailureReason};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tonic::body::Body;
use tonic::{Code, Status};
use tower_service::Service;

use super::body::{BodySource, CompleteBody, StreamBody, Upload};
use super::head::{MAX_HEAD_BYTES, put_request_head, take_response_head};
use super::{create_status, parse_timeout, wait_for_deadline};
use crate::open::{Opened, make_opening_call};
use crate::wire::{ChunkKind, OPEN_HEADER_BYTES, OpenKind};
use crate::{Stream, StreamError, StreamReceiver, StreamSender, Transport};

/// Replaces `tonic::transport::Channel` in a generated client. Clones are cheap.
///
/// It is always ready: an RPC waits in its future while the queue to its server is full.
#[derive(Clone, Debug)]
pub struct Channel {
    route: Arc<Route>,
    is_fail_fast: bool,
}

#[derive(Debug)]
struct Route {
    transport: Transport,
    addresses: Box<[SocketAddr]>,
    next_index: AtomicUsize,
}

struct EncodedRequest {
    /// The opening call.
    message: Vec<u8>,
    /// The rest of the body, unless `message` has all of it.
    source: Option<Box<BodySource>>,
    deadline: Option<Instant>,
}

impl Channel {
    pub(crate) fn new(transport: Transport, addresses: &[SocketAddr]) -> Self {
        assert!(!addresses.is_empty(), "addresses is empty");
        let route = Route {
            transport,
            addresses: addresses.into(),
            next_index: fastrand::usize(..addresses.len()).into(),
        };
        Self {
            route: route.into(),
            is_fail_fast: false,
        }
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

    /// Returns a clone whose RPCs fail as soon as the server is known to be down, starting or draining.
    /// By default they wait for a server that is starting, or whose path is down.
    pub fn with_fail_fast(&self) -> Self {
        Self {
            is_fail_fast: true,
            ..self.clone()
        }
    }

    /// Returns the transport that carries the channel.
    pub fn get_transport(&self) -> &Transport {
        &self.route.transport
    }

    /// Encodes the opening call, with as much of the body as is ready.
    fn encode_request(&self, request: Request<Body>) -> Result<EncodedRequest, Status> {
        let deadline = parse_timeout(request.headers())?.map(|timeout| Instant::now() + timeout);
        let max_bytes = self.route.transport.shared.max_message_bytes;
        let (head, body) = request.into_parts();
        let mut source = BodySource::new(body);
        source.read_ahead(max_bytes);
        if let Some(status) = source.get_error() {
            return Err(status.clone());
        }
        let mut message = Vec::with_capacity(source.estimate_message_length());
        message.resize(OPEN_HEADER_BYTES, 0);
        put_request_head(&mut message, &head)?;
        let is_complete = source.put_inline(&mut message, max_bytes);
        let source = (!is_complete).then(|| Box::new(source));
        Ok(EncodedRequest {
            message,
            source,
            deadline,
        })
    }

    /// Tries each address with fail-fast, and then each without it, unless the channel is fail-fast. An
    /// address that is known to be down may have restarted, while the others are draining.
    async fn call_server(
        &self,
        kind: OpenKind,
        mut message: Vec<u8>,
        deadline: Option<Instant>,
    ) -> Result<Opened, StreamError> {
        let Route {
            transport,
            addresses,
            next_index,
        } = &*self.route;
        let (mut index, mut retry_count) = match addresses.len() {
            1 => (0, 0),
            count => (
                next_index.fetch_add(1, Ordering::Relaxed) % count,
                count * (2 - usize::from(self.is_fail_fast)) - 1,
            ),
        };
        loop {
            let shared = transport.shared.clone();
            let timeout = deadline.map_or(shared.get_peer_timeout(), |deadline| {
                deadline - Instant::now()
            });
            let mut endpoint = shared.endpoint.with_timeout(timeout);
            if self.is_fail_fast || retry_count >= addresses.len() {
                endpoint = endpoint.with_fail_fast();
            }
            let message = if retry_count > 0 {
                message.clone()
            } else {
                std::mem::take(&mut message)
            };
            match make_opening_call(shared, &endpoint, addresses[index].into(), kind, message).await
            {
                Err(error) if retry_count > 0 && error.is_undelivered() => retry_count -= 1,
                result => return result,
            }
            index = (index + 1) % addresses.len();
        }
    }

    async fn make_rpc(self, request: EncodedRequest) -> Result<Response<Body>, Status> {
        let EncodedRequest {
            message,
            source,
            deadline,
        } = request;
        let kind = match source {
            None => OpenKind::CompleteRpc,
            Some(_) => OpenKind::StreamingRpc,
        };
        let opened = self.call_server(kind, message, deadline).await;
        match (
            opened.map_err(|error| convert_call_error(error, deadline))?,
            source,
        ) {
            (Opened::Complete(mut data), _) => {
                let head = take_response_head(&mut data)?;
                let body = CompleteBody::decode(data, Default::default())?;
                Ok(head.map(|()| body))
            }
            (Opened::Partial(mut data, Stream { sender, receiver }), None) => {
                sender.close_unused();
                let head = take_response_head(&mut data)?;
                Ok(head.map(|()| StreamBody::create_response(&data, receiver, deadline, None)))
            }
            (Opened::Partial(..), Some(_)) => Err(StreamError::Malformed.into()),
            (Opened::Accepted(stream), source) => {
                Box::pin(continue_on_stream(stream, source, deadline)).await
            }
        }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Response<Body>, Status>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        match self.encode_request(request) {
            Ok(request) => Box::pin(self.clone().make_rpc(request)),
            Err(status) => Box::pin(std::future::ready(Err(status))),
        }
    }
}

/// The call's timeout is the RPC's deadline if it has one. Otherwise the server is unavailable.
fn convert_call_error(error: StreamError, deadline: Option<Instant>) -> Status {
    match (error, deadline) {
        (StreamError::CallFailed(failure), Some(deadline))
            if failure.reason == FailureReason::Timeout || Instant::now() >= deadline =>
        {
            create_status(Code::DeadlineExceeded, error)
        }
        _ => error.into(),
    }
}

/// Sends the rest of the request, and returns when the response's head has arrived on `stream`.
async fn continue_on_stream(
    stream: Stream,
    source: Option<Box<BodySource>>,
    deadline: Option<Instant>,
) -> Result<Response<Body>, Status> {
    let Stream {
        sender,
        mut receiver,
    } = stream;
    let upload = match source {
        Some(source) => {
            let (handover, dropped_response) = oneshot::channel();
            let error = Arc::<OnceLock<Status>>::default();
            let runtime = sender.get_link().shared.runtime.clone();
            runtime.spawn(upload_request(
                source,
                sender,
                deadline,
                error.clone(),
                dropped_response,
            ));
            Some(Upload { error, handover })
        }
        None => {
            sender.close_unused();
            None
        }
    };
    receiver.set_max_message_bytes(MAX_HEAD_BYTES);
    // Until the head has arrived, dropping this future or failing it cancels both directions.
    let mut guard = AbortOnDrop(Some(receiver));
    let receiver = guard.0.as_mut().expect("the guard is new");
    let message = tokio::select! {
        biased;
        message = receiver.recv() => message.and_then(|head| head.ok_or(StreamError::Malformed)),
        () = wait_for_deadline(deadline) => Err(StreamError::DeadlineExceeded),
    };
    let mut message = message.map_err(|error| {
        receiver.abort_stream(error);
        let upload_error = upload.as_ref().and_then(|upload| upload.error.get());
        upload_error.cloned().unwrap_or_else(|| error.into())
    })?;
    let head = take_response_head(&mut message)?;
    let receiver = guard.0.take().expect("the guard is full");
    Ok(head.map(|()| StreamBody::create_response(&[], receiver, deadline, upload)))
}

struct AbortOnDrop(Option<StreamReceiver>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        if let Some(receiver) = &mut self.0 {
            receiver.abort_stream(StreamError::Cancelled);
        }
    }
}

/// Sends a request's body. As over HTTP/2, a client that drops the response does not interrupt it: the
/// response is then discarded until the request has arrived, and cancelled afterwards.
async fn upload_request(
    mut source: Box<BodySource>,
    mut sender: StreamSender,
    deadline: Option<Instant>,
    error: Arc<OnceLock<Status>>,
    dropped_response: oneshot::Receiver<StreamReceiver>,
) {
    let upload = async {
        source.send_data(&mut sender).await?;
        if let Some(status) = source.get_error() {
            _ = error.set(status.clone());
            sender.abort_stream(StreamError::Cancelled);
            return Ok(());
        }
        source.send_trailers(&mut sender);
        sender.wait_for_outcome().await
    };
    let discard_response = async {
        if let Ok(receiver) = dropped_response.await {
            while let Ok(chunk) = poll_fn(|context| receiver.poll_chunk(context)).await
                && chunk.kind != ChunkKind::End
            {}
        }
        wait_for_deadline(None).await
    };
    tokio::select! {
        _ = upload => {}
        () = discard_response => {}
        () = wait_for_deadline(deadline) => sender.abort_stream(StreamError::DeadlineExceeded),
    }
}
