//! The client's side of an RPC.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use tframe::FailureReason;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tonic::body::Body;
use tonic::{Code, Status};

use super::body::{BodySource, CompleteBody, StreamBody, Upload};
use super::create_status;
use super::head::{MAX_HEAD_BYTES, put_request_head, take_response_head};
use super::timeout::{parse_timeout, wait_for_deadline};
use crate::open::{Opened, OpeningMessage};
use crate::stream::WeakHandle;
use crate::transport::Shared;
use crate::wire::{ChunkKind, OPEN_HEADER_BYTES, OpenKind};
use crate::{Stream, StreamError, StreamReceiver, StreamSender};

/// An endpoint fails a call as `Backpressure` if it cannot be delivered by its deadline. With less time left than
/// this, that also happens at an idle server, and is no sign of overload.
const MIN_OVERLOAD_TIME: Duration = Duration::from_millis(10);

pub type RpcResult = Result<Response<Body>, Status>;

pub struct EncodedRequest {
    pub message: OpeningMessage,
    /// The rest of the body, unless `message` has all of it.
    pub source: Option<Box<BodySource>>,
    pub deadline: Option<Instant>,
}

/// Encodes the opening call, with as much of the body as is ready.
pub fn encode_request(shared: &Shared, request: Request<Body>) -> Result<EncodedRequest, Status> {
    let deadline = parse_timeout(request.headers())?.map(|timeout| Instant::now() + timeout);
    let (head, body) = request.into_parts();
    let mut source = BodySource::new(body);
    source.read_ahead(shared.max_message_bytes);
    if let Some(status) = source.get_error() {
        return Err(status.clone());
    }
    let mut data = Vec::with_capacity(source.estimate_message_length());
    data.resize(OPEN_HEADER_BYTES, 0);
    put_request_head(&mut data, &head)?;
    let (kind, source) = match source.put_inline(&mut data, shared.max_message_bytes) {
        true => (OpenKind::CompleteRpc, None),
        false => (OpenKind::StreamingRpc, Some(Box::new(source))),
    };
    Ok(EncodedRequest {
        message: OpeningMessage::new(&shared.openings, kind, data),
        source,
        deadline,
    })
}

pub fn compute_call_timeout(shared: &Shared, deadline: Option<Instant>) -> Duration {
    deadline.map_or_else(
        || shared.get_peer_timeout(),
        |deadline| deadline - Instant::now(),
    )
}

/// A server's answer to an opening call.
pub enum Answer {
    /// The response, or the status for its malformed head.
    Response(RpcResult),
    /// The response will follow on the stream.
    Accepted(Stream),
}

/// Decodes the reply to an opening call of `kind`.
pub fn decode_answer(
    opened: Opened,
    kind: OpenKind,
    deadline: Option<Instant>,
) -> Result<Answer, StreamError> {
    match opened {
        Opened::Complete(data) => Ok(Answer::Response(decode_response(data, |data| {
            CompleteBody::decode(data, Default::default())
        }))),
        Opened::Partial(data, Stream { sender, receiver }) if kind == OpenKind::CompleteRpc => {
            sender.close_unused();
            Ok(Answer::Response(decode_response(data, |data| {
                Ok(StreamBody::create_response(&data, receiver, deadline, None))
            })))
        }
        Opened::Partial(..) => Err(StreamError::Malformed),
        Opened::Accepted(stream) => Ok(Answer::Accepted(stream)),
    }
}

/// `create_body` gets what follows the head in `data`.
fn decode_response(
    mut data: Bytes,
    create_body: impl FnOnce(Bytes) -> Result<Body, Status>,
) -> RpcResult {
    let head = take_response_head(&mut data)?;
    let body = create_body(data)?;
    Ok(head.map(|()| body))
}

/// The call's timeout is the RPC's deadline if it has one. Otherwise the server is unavailable.
pub fn convert_call_error(error: StreamError, deadline: Option<Instant>) -> Status {
    let (StreamError::CallFailed(failure), Some(deadline)) = (error, deadline) else {
        return error.into();
    };
    let remaining_time = deadline - Instant::now();
    let has_expired = match failure.reason {
        FailureReason::Timeout => true,
        FailureReason::Backpressure => remaining_time < MIN_OVERLOAD_TIME,
        _ => remaining_time.is_zero(),
    };
    match has_expired {
        true => create_status(Code::DeadlineExceeded, error),
        false => error.into(),
    }
}

/// Sends the rest of the request, and returns when the response's head has arrived on `stream`.
pub async fn continue_on_stream(
    stream: Stream,
    source: Option<Box<BodySource>>,
    deadline: Option<Instant>,
) -> RpcResult {
    let Some(source) = source else {
        return wait_for_head(stream, deadline).await?;
    };
    let Stream { sender, receiver } = stream;
    let (handover, dropped_response) = oneshot::channel();
    let upload_error = Arc::<OnceLock<Status>>::default();
    let runtime = sender.get_link().shared.runtime.clone();
    runtime.spawn(upload_request(
        source,
        sender,
        deadline,
        upload_error.clone(),
        dropped_response,
    ));
    let upload = Upload {
        error: upload_error.clone(),
        handover,
    };
    let handle = UploadHandle(receiver.create_weak_handle());
    let mut response = (receive_head(receiver, deadline, Some(upload)).await)
        .map_err(|error| upload_error.get().cloned().unwrap_or_else(|| error.into()))??;
    response.extensions_mut().insert(handle);
    Ok(response)
}

/// An extension of each response whose request is a stream. Dropping that response lets the request finish.
#[derive(Clone, Debug)]
pub struct UploadHandle(WeakHandle);

impl UploadHandle {
    /// Cancels the request and the response at once, also while the request waits for flow control.
    pub fn cancel_rpc(&self) {
        self.0.abort_stream(StreamError::Cancelled);
    }
}

/// Returns the response to a complete request that has moved to `stream`.
pub async fn wait_for_head(
    stream: Stream,
    deadline: Option<Instant>,
) -> Result<RpcResult, StreamError> {
    stream.sender.close_unused();
    receive_head(stream.receiver, deadline, None).await
}

async fn receive_head(
    mut receiver: StreamReceiver,
    deadline: Option<Instant>,
    upload: Option<Upload>,
) -> Result<RpcResult, StreamError> {
    receiver.set_max_message_bytes(MAX_HEAD_BYTES);
    // Until the head has arrived, dropping this future or failing it cancels both directions.
    let mut guard = AbortOnDrop(Some(receiver));
    let receiver = guard.0.as_mut().expect("the guard is new");
    let message = tokio::select! {
        biased;
        message = receiver.recv() => message.and_then(|head| head.ok_or(StreamError::Malformed)),
        () = wait_for_deadline(deadline) => Err(StreamError::DeadlineExceeded),
    };
    let message = message.inspect_err(|&error| receiver.abort_stream(error))?;
    Ok(decode_response(message, |_| {
        let receiver = guard.0.take().expect("the guard is full");
        Ok(StreamBody::create_response(&[], receiver, deadline, upload))
    }))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_that_is_shed_just_before_its_deadline_has_exceeded_it() {
        let error = StreamError::CallFailed(tframe::SendError::Backpressure.into());
        for (timeout, expected_code) in [
            (Some(Duration::from_millis(9)), Code::DeadlineExceeded),
            (Some(Duration::from_secs(3600)), Code::ResourceExhausted),
            (None, Code::ResourceExhausted),
        ] {
            let status = convert_call_error(error, timeout.map(|timeout| Instant::now() + timeout));
            assert_eq!(status.code(), expected_code);
            assert!(crate::is_undelivered(&status));
        }
    }
}
