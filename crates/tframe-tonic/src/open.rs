//! The call that opens an RPC or a stream, at the opener and at the acceptor.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tframe::{Call, Destination, Endpoint, FailureReason, Receipt, Received, Reply, SendError};

use crate::backlog::BacklogEntry;
use crate::transport::{Activity, Shared};
use crate::wire::{ACCEPTOR_BIT, OpenKind, ReplyKind};
use crate::{Stream, StreamError, StreamSender};

/// The opening calls without an outcome. The acceptor's frames can overtake its reply, and the first of
/// them then creates the stream. Only the reply says who the acceptor is, so each sender of a frame gets one.
pub struct Openings {
    /// It starts at random, so that frames for a previous incarnation match no stream.
    next_key: AtomicU64,
    early_streams: Mutex<FxHashMap<u64, Vec<Stream>>>,
}

impl Openings {
    pub fn new() -> Self {
        Self {
            next_key: AtomicU64::new(fastrand::u64(..) & !ACCEPTOR_BIT),
            early_streams: Mutex::default(),
        }
    }

    pub fn has_key(&self, key: u64) -> bool {
        self.early_streams.lock().contains_key(&key)
    }

    /// Creates the stream that `frame` is for, if its call has no outcome yet.
    pub fn create_early_stream(&self, shared: &Arc<Shared>, key: u64, frame: &Received) {
        if key & ACCEPTOR_BIT == 0
            && let Some(streams) = self.early_streams.lock().get_mut(&key)
        {
            // It fails if this sender already has the stream.
            streams.extend(shared.add_stream(frame.get_peer(), &frame.from, key));
        }
    }
}

/// The answer to an opening call. The data follows the reply's header.
pub enum Opened {
    Complete(Bytes),
    Partial(Bytes, Stream),
    Accepted(Stream),
}

/// An entry of [`Openings`].
struct Opening {
    shared: Arc<Shared>,
    key: u64,
    call: Option<Call>,
}

impl Opening {
    fn poll_answer(&mut self, context: &mut Context<'_>) -> Poll<Result<Opened, StreamError>> {
        let call = self.call.as_mut().expect("the call has been made");
        let outcome = ready!(call.poll_reply(context));
        self.call = None;
        let mut reply = outcome.map_err(StreamError::CallFailed)?;
        Poll::Ready(Ok(match ReplyKind::decode_header(&mut reply.data)? {
            ReplyKind::Complete => Opened::Complete(reply.data),
            ReplyKind::Partial => {
                let stream = self.take_stream(&reply)?;
                Opened::Partial(reply.data, stream)
            }
            ReplyKind::Accepted => Opened::Accepted(self.take_stream(&reply)?),
        }))
    }

    fn take_stream(&self, reply: &Reply) -> Result<Stream, StreamError> {
        let mut early_streams = self.shared.openings.early_streams.lock();
        let mut streams = early_streams.remove(&self.key).unwrap_or_default();
        let replier = (reply.get_peer(), reply.from.incarnation);
        let result = match (streams.iter())
            .position(|stream| stream.sender.get_link().get_key() == replier)
        {
            Some(index) => Ok(streams.swap_remove(index)),
            // The lock is held, so that the dispatcher finds the key in one of the two tables.
            None => (self.shared).add_stream(reply.get_peer(), &reply.from, self.key),
        };
        drop(early_streams);
        result
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        let _early_streams = self.shared.openings.early_streams.lock().remove(&self.key);
    }
}

/// If it is dropped before the answer, it cancels the call, and then drops any stream that the peer had
/// already accepted.
pub struct OpeningCall(Option<Opening>);

impl OpeningCall {
    /// Makes the call, and waits while the queue to `destination` is full.
    pub async fn begin(
        shared: &Arc<Shared>,
        endpoint: &Endpoint,
        destination: Destination<'_>,
        message: &OpeningMessage,
    ) -> Result<Self, StreamError> {
        let (shared, key) = (shared.clone(), message.key);
        shared.openings.early_streams.lock().insert(key, Vec::new());
        let mut opening = Opening {
            shared,
            key,
            call: None,
        };
        let call = endpoint.call_when_ready(destination, &message.data).await;
        opening.call = Some(call.map_err(|error| StreamError::CallFailed(error.into()))?);
        Ok(Self(Some(opening)))
    }
}

impl Future for OpeningCall {
    type Output = Result<Opened, StreamError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let opening = self.0.as_mut().expect("only the drop takes the opening");
        opening.poll_answer(context)
    }
}

impl Drop for OpeningCall {
    fn drop(&mut self) {
        if let Some(mut opening) = self.0.take()
            && let Some(call) = &opening.call
        {
            call.cancel();
            let runtime = opening.shared.runtime.clone();
            runtime
                .spawn(async move { drop(poll_fn(|context| opening.poll_answer(context)).await) });
        }
    }
}

/// The request of an opening call. A key opens at most one call.
#[derive(Clone)]
pub struct OpeningMessage {
    pub kind: OpenKind,
    key: u64,
    data: Bytes,
}

impl OpeningMessage {
    /// `data` starts with space for its header.
    pub fn new(openings: &Openings, kind: OpenKind, mut data: Vec<u8>) -> Self {
        let key = openings.next_key.fetch_add(2, Ordering::Relaxed);
        kind.write_header(key, &mut data);
        let data = data.into();
        Self { kind, key, data }
    }

    pub fn copy_with_new_key(&self, openings: &Openings) -> Self {
        Self::new(openings, self.kind, self.data.to_vec())
    }
}

/// An opening call at its acceptor. A drain waits for it.
pub struct Incoming {
    pub shared: Arc<Shared>,
    /// Its data follows the call's header.
    pub request: Received,
    pub kind: OpenKind,
    pub key: u64,
    pub activity: Activity,
    pub backlog_entry: BacklogEntry,
}

impl Incoming {
    pub fn create_stream(&self) -> Result<Stream, StreamError> {
        (self.shared).add_stream(self.request.get_peer(), &self.request.from, self.key)
    }

    /// Returns the reply's receipt, unless the call has ended.
    pub async fn send_reply(&self, reply: Bytes) -> Option<Receipt> {
        send_reply(&self.shared.endpoint, &self.request, reply).await
    }

    pub async fn send_refusal(&self, error: StreamError) {
        let reply = Bytes::copy_from_slice(&ReplyKind::encode_refusal(error));
        self.send_reply(reply).await;
    }

    /// Sends the reply that gives the opener the stream of `sender`. If the reply fails, a task fails the stream.
    /// The handler keeps the returned activity.
    pub async fn confirm_stream(self, sender: &StreamSender, reply: Bytes) -> Activity {
        let receipt = self.send_reply(reply).await;
        let (link, key) = (sender.get_link().clone(), self.key);
        self.shared.runtime.spawn(async move {
            let outcome = match receipt {
                Some(receipt) => receipt.await.map_err(|failure| failure.reason),
                None => Err(FailureReason::Cancelled),
            };
            match outcome {
                Ok(_) => {}
                Err(FailureReason::Cancelled) => link.abort_stream(key, StreamError::Cancelled),
                // The opener may have the reply, and has not cancelled.
                Err(_) => link.abort_stream(key, StreamError::Discarded),
            }
        });
        self.activity
    }
}

pub async fn send_reply(endpoint: &Endpoint, request: &Received, reply: Bytes) -> Option<Receipt> {
    let wait_for_capacity = async || {
        tokio::select! {
            receipt = endpoint.reply_when_ready(request, &reply) => receipt.ok(),
            () = endpoint.wait_for_cancellation(request) => None,
        }
    };
    match endpoint.reply(request, &reply) {
        Err(SendError::Backpressure) => Box::pin(wait_for_capacity()).await,
        result => result.ok(),
    }
}
