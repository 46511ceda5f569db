//! HTTP bodies: the outgoing one as a source of bytes, and the incoming one from a message and a stream.

use std::future::poll_fn;
use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use futures_util::FutureExt;
use http::HeaderMap;
use http_body::{Body as _, Frame};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, Sleep, sleep_until};
use tonic::body::Body;
use tonic::{Code, Status};

use super::create_status;
use super::head::{put_metadata, take_metadata};
use super::loan::{Loan, lend_data};
use crate::backlog::BacklogEntry;
use crate::flow::RESERVED_BYTES;
use crate::wire::{Chunk, ChunkKind};
use crate::{StreamError, StreamReceiver, StreamSender};

/// Frames that are ready are merged up to this length.
pub const COALESCING_BYTES: usize = 64 << 10;
/// The compression flag and the length that precede each gRPC message.
const MESSAGE_PREFIX_BYTES: usize = 5;

/// An outgoing body, with the frames that have been read from it and not yet sent.
pub struct BodySource {
    body: Body,
    frames: SmallVec<[Bytes; 2]>,
    buffered_bytes: usize,
    /// The trailers or the error that ended `body`.
    end: Option<Result<HeaderMap, Status>>,
}

impl BodySource {
    pub fn new(body: Body) -> Self {
        Self {
            body,
            frames: SmallVec::new(),
            buffered_bytes: 0,
            end: None,
        }
    }

    /// Reads one frame or the end.
    fn poll_body(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let poll_frame = AssertUnwindSafe(|| Pin::new(&mut self.body).poll_frame(context));
        let report_panic =
            |_| Poll::Ready(Some(Err(Status::internal("the message stream panicked"))));
        self.end = match ready!(catch_unwind(poll_frame).unwrap_or_else(report_panic)) {
            Some(Ok(frame)) => match frame.into_data() {
                Ok(data) => {
                    self.buffered_bytes += data.len();
                    self.frames
                        .extend(Some(data).filter(|data| !data.is_empty()));
                    return Poll::Ready(());
                }
                Err(frame) => Some(Ok(frame.into_trailers().unwrap_or_default())),
            },
            Some(Err(status)) => Some(Err(status)),
            None => Some(Ok(HeaderMap::new())),
        };
        self.body = Body::empty();
        Poll::Ready(())
    }

    /// Reads the frames that are ready, while `needs_more` holds. tonic's unary body is pending once its task
    /// has used up tokio's cooperative budget, which must not turn the RPC into a stream.
    fn read_ready_frames(&mut self, needs_more: impl Fn(&Self) -> bool) {
        let read_frames = poll_fn(|context| {
            while self.end.is_none() && needs_more(self) {
                ready!(self.poll_body(context));
            }
            Poll::Ready(())
        });
        unconstrained(read_frames).now_or_never();
    }

    /// Reads what is ready as long as the body may be that of a unary RPC which fits `max_bytes`.
    pub fn read_ahead(&mut self, max_bytes: usize) {
        self.read_ready_frames(|source| {
            let first_length = (source.chunk().get(1..MESSAGE_PREFIX_BYTES))
                .map_or(0, |mut field| {
                    field.get_u32() as usize + MESSAGE_PREFIX_BYTES
                });
            source.buffered_bytes < COALESCING_BYTES
                || (source.buffered_bytes..=max_bytes).contains(&first_length)
        });
    }

    /// Returns the error that has ended the body.
    pub fn get_error(&self) -> Option<&Status> {
        self.end.as_ref()?.as_ref().err()
    }

    /// Appends the trailers. An error, or trailers that are too long, become a status.
    fn put_trailers(&self, buffer: &mut Vec<u8>) {
        let start_length = buffer.len();
        let mut result = match self.end.as_ref().expect("the body has ended") {
            Ok(trailers) => put_metadata(buffer, trailers),
            Err(status) => Err(status.clone()),
        };
        // The errors of this loop's own two steps are short and valid.
        while let Err(status) = result {
            buffer.truncate(start_length);
            let mut trailers = HeaderMap::new();
            result =
                (status.add_header(&mut trailers)).and_then(|()| put_metadata(buffer, &trailers));
        }
    }

    /// Appends the trailers and the whole body to a call or a reply if that then fits `max_bytes`, and returns
    /// true. Otherwise it appends as much of the body as is exempt from flow control.
    pub fn put_inline(&mut self, message: &mut Vec<u8>, max_bytes: usize) -> bool {
        let head_length = message.len();
        if self.end.is_some() {
            self.put_trailers(message);
            if message.len() + self.buffered_bytes <= max_bytes {
                message.reserve_exact(self.buffered_bytes);
                message.put(self);
                return true;
            }
            message.truncate(head_length);
        }
        if self.buffered_bytes
            <= max_bytes
                .saturating_sub(head_length)
                .min(RESERVED_BYTES as usize)
        {
            message.put(self);
        }
        false
    }

    /// Returns the capacity that a call or reply with a typical head needs.
    pub fn estimate_message_length(&self) -> usize {
        128 + self.buffered_bytes.min(COALESCING_BYTES)
    }

    /// Sends the rest of the body, without its trailers.
    pub async fn send_data(&mut self, sender: &mut StreamSender) -> Result<(), StreamError> {
        loop {
            while self.buffered_bytes == 0 {
                if self.end.is_some() {
                    return Ok(());
                }
                tokio::select! {
                    biased;
                    error = sender.wait_until_closed() => return Err(error),
                    () = poll_fn(|context| self.poll_body(context)) => {}
                }
            }
            self.read_ready_frames(|source| source.buffered_bytes < COALESCING_BYTES);
            let is_long = self.buffered_bytes >= COALESCING_BYTES;
            sender.write_chunk(self).await?;
            if is_long {
                // The frame leaves, and other RPCs run, before more of this body is encoded.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Ends the stream after `send_data`.
    pub fn send_trailers(&self, sender: &mut StreamSender) {
        let mut trailer = Vec::new();
        self.put_trailers(&mut trailer);
        sender.write_trailer(&trailer);
    }
}

impl Buf for BodySource {
    fn remaining(&self) -> usize {
        self.buffered_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.frames.first().map_or(&[], |frame| frame)
    }

    fn advance(&mut self, mut count: usize) {
        self.buffered_bytes -= count;
        while count > 0 {
            let length = count.min(self.frames[0].len());
            self.frames[0].advance(length);
            count -= length;
            if self.frames[0].is_empty() {
                self.frames.remove(0);
            }
        }
    }
}

/// A body that was complete in its call or reply.
pub struct CompleteBody {
    data: Bytes,
    trailers: HeaderMap,
    /// Released when `data` has been read.
    backlog_entry: BacklogEntry,
    loan: Option<Loan>,
}

impl CompleteBody {
    /// `data` is what `put_inline` has appended.
    pub fn decode(mut data: Bytes, backlog_entry: BacklogEntry) -> Result<Body, Status> {
        let trailers = take_metadata(&mut data)?;
        Ok(Body::new(Self {
            data,
            trailers,
            backlog_entry,
            loan: None,
        }))
    }
}

impl http_body::Body for CompleteBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let (mut data, entry) = (take(&mut self.data), take(&mut self.backlog_entry));
        self.loan = None;
        if entry.has_amount() {
            (data, self.loan) = lend_data(data, entry);
        }
        Poll::Ready(if !data.is_empty() {
            Some(Ok(Frame::data(data)))
        } else if !self.trailers.is_empty() {
            Some(Ok(Frame::trailers(take(&mut self.trailers))))
        } else {
            None
        })
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_empty() && self.trailers.is_empty()
    }
}

/// What a response has of the task that still sends its request.
pub struct Upload {
    /// The error of the request's body, which has failed the stream.
    pub error: Arc<OnceLock<Status>>,
    /// Takes the receiver of a response that is dropped.
    pub handover: oneshot::Sender<StreamReceiver>,
}

/// A body that continues on a stream.
pub struct StreamBody {
    inline_data: Bytes,
    /// `None` after the end.
    receiver: Option<StreamReceiver>,
    is_request: bool,
    loan: Option<Loan>,
    deadline: Option<Pin<Box<Sleep>>>,
    upload: Option<Upload>,
}

impl StreamBody {
    pub fn create_request(inline_data: &[u8], receiver: StreamReceiver) -> Body {
        Body::new(Self {
            inline_data: Bytes::copy_from_slice(inline_data),
            receiver: Some(receiver),
            is_request: true,
            loan: None,
            deadline: None,
            upload: None,
        })
    }

    pub fn create_response(
        inline_data: &[u8],
        receiver: StreamReceiver,
        deadline: Option<Instant>,
        upload: Option<Upload>,
    ) -> Body {
        Body::new(Self {
            inline_data: Bytes::copy_from_slice(inline_data),
            receiver: Some(receiver),
            is_request: false,
            loan: None,
            deadline: deadline.map(|deadline| Box::pin(sleep_until(deadline))),
            upload,
        })
    }

    fn convert_error(&self, error: StreamError) -> Status {
        match (self.upload.as_ref()).and_then(|upload| upload.error.get()) {
            Some(status) => status.clone(),
            // tonic would present `CANCELLED` to the handler as the regular end of a truncated request.
            None if self.is_request && error == StreamError::Cancelled => {
                create_status(Code::Aborted, error)
            }
            None => error.into(),
        }
    }
}

impl http_body::Body for StreamBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = &mut *self;
        if !this.inline_data.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(take(&mut this.inline_data)))));
        }
        let Some(receiver) = &mut this.receiver else {
            return Poll::Ready(None);
        };
        if (this.deadline.as_mut()).is_some_and(|sleep| sleep.as_mut().poll(context).is_ready()) {
            // A response that has arrived completely stays readable.
            receiver.abort_stream(StreamError::DeadlineExceeded);
            this.deadline = None;
        }
        this.loan = None;
        let result = match this.is_request {
            true => ready!(receiver.peek_chunk(context)).map(|(mut chunk, guard)| {
                (chunk.data, this.loan) = lend_data(chunk.data, guard);
                chunk
            }),
            false => ready!(receiver.poll_chunk(context)),
        };
        let end = match result {
            Ok(Chunk {
                kind: ChunkKind::End,
                mut data,
            }) => take_metadata(&mut data),
            Ok(Chunk { data, .. }) => return Poll::Ready(Some(Ok(Frame::data(data)))),
            Err(error) => Err(this.convert_error(error)),
        };
        this.receiver = None;
        Poll::Ready(match end {
            Ok(trailers) if trailers.is_empty() => None,
            end => Some(end.map(Frame::trailers)),
        })
    }
}

impl Drop for StreamBody {
    fn drop(&mut self) {
        if let (Some(upload), Some(receiver)) = (self.upload.take(), self.receiver.take()) {
            _ = upload.handover.send(receiver);
        }
    }
}
