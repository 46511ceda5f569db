//! One RPC's HTTP/2 stream to the backend, and how it ends.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use h2::{Reason, RecvStream, SendStream};
use http::{Request, Response};
use http_body::{Body as _, Frame};
use tframe_tonic::StreamError;
use tokio::task::JoinHandle;
use tonic::body::Body;
use tonic::{Code, Status};

use super::connection::StreamPermit;
use crate::commands::proxy::prefetch::read_frame;

/// The most of the connection's window that one stream claims at a time.
const MAX_RESERVED_BYTES: usize = 256 << 10;

/// Data in `h2`'s queue. Its reference tells the stream that the data has not been written.
pub struct QueuedData {
    data: Bytes,
    _reference: Arc<()>,
}

impl Buf for QueuedData {
    fn remaining(&self) -> usize {
        self.data.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.data.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.data.advance(count);
    }
}

/// What the two directions share.
struct StreamState {
    _permit: StreamPermit,
    has_complete_response: AtomicBool,
}

/// The frame that has ended a request.
#[derive(Clone, Copy)]
enum RequestEnd {
    Data,
    Trailers,
}

struct RequestStream {
    sender: SendStream<QueuedData>,
    state: Arc<StreamState>,
    queue_references: Arc<()>,
    end: Option<RequestEnd>,
}

impl RequestStream {
    /// Returns how many of `length` bytes the backend's windows admit, or `None` if the stream has closed.
    ///
    /// Only an open stream has capacity. `h2` discards the queue of such a stream at a reset, and not that of a stream
    /// whose head still waits for the socket. So data that is queued only with capacity never follows a cancellation.
    async fn wait_for_capacity(&mut self, length: usize) -> Option<usize> {
        self.sender.reserve_capacity(length.min(MAX_RESERVED_BYTES));
        while self.sender.capacity() == 0 {
            (poll_fn(|context| self.sender.poll_capacity(context)).await)?.ok()?;
        }
        Some(self.sender.capacity().min(length))
    }

    fn queue_data(&mut self, data: Bytes, is_last: bool) -> Option<()> {
        let _reference = self.queue_references.clone();
        (self
            .sender
            .send_data(QueuedData { data, _reference }, is_last))
        .ok()?;
        self.end = is_last.then_some(RequestEnd::Data);
        Some(())
    }

    /// Sends a frame, or without one the end. Returns `None` if the stream has closed.
    async fn send_frame(&mut self, frame: Option<Frame<Bytes>>, is_last: bool) -> Option<()> {
        match frame.map(Frame::into_data) {
            Some(Ok(mut data)) => {
                while !data.is_empty() {
                    let part = data.split_to(self.wait_for_capacity(data.len()).await?);
                    self.queue_data(part, is_last && data.is_empty())?;
                }
            }
            Some(Err(frame)) => {
                (self.sender.send_trailers(frame.into_trailers().ok()?)).ok()?;
                self.end = Some(RequestEnd::Trailers);
            }
            None => self.queue_data(Bytes::new(), true)?,
        }
        Some(())
    }

    /// Fails with the body's error. If the backend closes the stream, its response tells why.
    async fn send_body(mut self, mut body: Body) -> Result<Self, Status> {
        let mut has_data = false;
        while self.end.is_none() {
            let frame = tokio::select! {
                biased;
                _ = poll_fn(|context| self.sender.poll_reset(context)) => break,
                frame = read_frame(&mut body) => frame.transpose()?,
            };
            has_data |= frame.as_ref().is_some_and(Frame::is_data);
            // The end of an empty request needs no capacity, and must not be queued on an unopened stream either.
            if (!has_data && self.wait_for_capacity(1).await.is_none())
                || self.send_frame(frame, body.is_end_stream()).await.is_none()
            {
                break;
            }
        }
        Ok(self)
    }
}

impl Drop for RequestStream {
    /// `h2` cancels a stream that has no handle left, and tonic presents that CANCEL as the regular end of the request.
    fn drop(&mut self) {
        let is_request_complete = match self.end {
            None => false,
            // No CANCEL follows, and the queue is written.
            Some(_) if self.state.has_complete_response.load(Ordering::Relaxed) => true,
            Some(RequestEnd::Data) => Arc::strong_count(&self.queue_references) == 1,
            Some(RequestEnd::Trailers) => false,
        };
        if !is_request_complete {
            self.sender.send_reset(Reason::INTERNAL_ERROR);
        }
    }
}

/// The request of a stream that has its response's head.
enum Upload {
    Finished { _stream: RequestStream },
    Running(JoinHandle<Option<RequestStream>>),
}

struct ResponseBody {
    receiver: RecvStream,
    state: Arc<StreamState>,
    upload: Upload,
}

impl http_body::Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let receiver = &mut self.receiver;
        let frame = match ready!(receiver.poll_data(context)) {
            Some(result) => Some(result.map(|data| {
                // It fails only for more than has been received.
                _ = receiver.flow_control().release_capacity(data.len());
                Frame::data(data)
            })),
            None => (ready!(receiver.poll_trailers(context)).transpose())
                .map(|result| result.map(Frame::trailers)),
        };
        Poll::Ready(frame.map(|result| result.map_err(convert_error)))
    }

    fn is_end_stream(&self) -> bool {
        self.receiver.is_end_stream()
    }
}

impl Drop for ResponseBody {
    /// As over HTTP/2, a request can outlast a complete response.
    fn drop(&mut self) {
        if self.receiver.is_end_stream() {
            (self.state.has_complete_response).store(true, Ordering::Relaxed);
        } else if let Upload::Running(task) = &self.upload {
            task.abort();
        }
    }
}

/// tonic gives the loss of a connection the code `UNKNOWN`, and gRPC specifies `UNAVAILABLE`.
fn convert_error(error: h2::Error) -> Status {
    let status = Status::from(error);
    match status.code() {
        Code::Unknown => Status::unavailable(format!(
            "the backend's connection failed: {}",
            status.message()
        )),
        _ => status,
    }
}

/// Returns the response at its head. Dropping the future or the response's body resets the stream.
pub async fn send_request(
    mut permit: StreamPermit,
    head: Request<()>,
    body: Body,
) -> Result<Response<Body>, Status> {
    let (mut response, sender) = match permit.sender.send_request(head, false) {
        Ok(stream) => stream,
        Err(error) if error.is_go_away() || error.is_io() => {
            return Err(StreamError::BackendRefused.into());
        }
        Err(error) => {
            return Err(Status::internal(format!(
                "HTTP/2 forbids the request: {error}"
            )));
        }
    };
    let state = Arc::new(StreamState {
        _permit: permit,
        has_complete_response: AtomicBool::new(false),
    });
    let stream = RequestStream {
        sender,
        state: state.clone(),
        queue_references: Arc::default(),
        end: None,
    };
    let mut sending = Box::pin(stream.send_body(body));
    let (result, finished_stream) = tokio::select! {
        biased;
        result = &mut response => (result, None),
        stream = &mut sending => {
            let stream = stream?;
            (response.await, Some(stream))
        }
    };
    let response = result.map_err(|error| {
        // `h2` gives a GOAWAY only to the streams above its last stream ID. RFC 9113, section 8.7, has the guarantee.
        let is_unprocessed = error.is_go_away() || error.reason() == Some(Reason::REFUSED_STREAM);
        match error.is_remote() && is_unprocessed {
            true => StreamError::BackendRefused.into(),
            false => convert_error(error),
        }
    })?;
    let upload = match finished_stream {
        Some(_stream) => Upload::Finished { _stream },
        None => Upload::Running(tokio::spawn(async { sending.await.ok() })),
    };
    Ok(response.map(|receiver| {
        Body::new(ResponseBody {
            receiver,
            state,
            upload,
        })
    }))
}
