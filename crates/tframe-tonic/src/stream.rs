//! The two handles of a stream.

use std::fmt;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use tframe::PeerIdentity;

use crate::StreamError;
use crate::link::{Link, LinkState, Notice};
use crate::wire::{self, Chunk, ChunkKind, DATA_HEADER_BYTES};

/// The longest payload of a data frame.
const MAX_CHUNK_BYTES: usize = 256 << 10;
const DEFAULT_MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A counted reference to a stream's state.
struct Handle {
    link: Arc<Link>,
    key: u64,
}

impl Handle {
    fn update_state<T>(&self, update: impl FnOnce(&mut LinkState, u64) -> T) -> T {
        self.link.update_state(|state| update(state, self.key))
    }

    fn abort_stream(&self, error: StreamError) {
        self.link.abort_stream(self.key, error);
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.update_state(LinkState::release_reference);
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}/{}", self.link.identity.name, self.key)
    }
}

/// Names a stream, and keeps neither it nor its endpoint.
#[derive(Clone, Debug)]
pub(crate) struct WeakHandle {
    link: Weak<Link>,
    key: u64,
}

impl WeakHandle {
    /// Fails both directions at both ends, if the stream still exists.
    pub(crate) fn abort_stream(&self, error: StreamError) {
        if let Some(link) = self.link.upgrade() {
            link.abort_stream(self.key, error);
        }
    }
}

/// Its drop consumes the chunk that `peek_chunk` has returned.
pub(crate) struct UnreadChunk(WeakHandle);

impl Drop for UnreadChunk {
    fn drop(&mut self) {
        if let Some(link) = self.0.link.upgrade() {
            link.update_state(|state| state.consume_chunk(self.0.key));
        }
    }
}

/// An ordered, flow-controlled stream of messages in each direction. The directions end independently.
#[derive(Debug)]
pub struct Stream {
    /// The direction to the peer.
    pub sender: StreamSender,
    /// The direction from the peer.
    pub receiver: StreamReceiver,
}

impl Stream {
    /// Returns the handles of a stream that has just been added to `link`.
    pub(crate) fn new(link: Arc<Link>, key: u64) -> Self {
        Self {
            sender: StreamSender {
                handle: Handle {
                    link: link.clone(),
                    key,
                },
                unsent_message: None,
                is_finished: false,
            },
            receiver: StreamReceiver {
                handle: Handle { link, key },
                partial_message: BytesMut::new(),
                max_message_bytes: DEFAULT_MAX_MESSAGE_BYTES,
                end: None,
            },
        }
    }

    /// Returns the incarnation at the other end, which never changes.
    pub fn get_peer_identity(&self) -> &Arc<PeerIdentity> {
        &self.sender.get_link().identity
    }
}

/// The sending direction of a [`Stream`]. Dropping it before [`finish`](Self::finish) fails the peer's
/// receiver with [`StreamError::Cancelled`].
#[derive(Debug)]
pub struct StreamSender {
    handle: Handle,
    /// The rest of a message whose `send` was cancelled.
    unsent_message: Option<Bytes>,
    is_finished: bool,
}

impl StreamSender {
    /// Queues a message of any length, and waits while the stream's window is full.
    ///
    /// If the future is dropped, the message is either not sent, or completed by the next `send` or `finish`.
    pub async fn send(&mut self, message: impl Into<Bytes>) -> Result<(), StreamError> {
        self.flush_message().await?;
        self.unsent_message = Some(message.into());
        self.flush_message().await
    }

    /// Ends this direction, and waits until the peer's endpoint holds every message.
    pub async fn finish(mut self) -> Result<(), StreamError> {
        self.flush_message().await?;
        self.write_trailer(&[]);
        self.wait_for_outcome().await
    }

    /// Waits until the peer's receiver has been dropped or the stream has failed, and returns why.
    pub async fn wait_until_closed(&mut self) -> StreamError {
        // A peer must not confirm a direction that has not been finished.
        let outcome = self.wait_for_outcome().await;
        outcome.err().unwrap_or(StreamError::Malformed)
    }

    pub(crate) fn get_link(&self) -> &Arc<Link> {
        &self.handle.link
    }

    pub(crate) async fn wait_for_outcome(&self) -> Result<(), StreamError> {
        poll_fn(|context| {
            (self.handle).update_state(|state, key| state.poll_send_outcome(key, context))
        })
        .await
    }

    async fn flush_message(&mut self) -> Result<(), StreamError> {
        while let Some(message) = &mut self.unsent_message {
            write_chunk(&self.handle, message).await?;
            self.unsent_message.take_if(|message| message.is_empty());
        }
        Ok(())
    }

    /// Sends one frame from the start of `data`. Cancellation-safe.
    pub(crate) async fn write_chunk(&self, data: &mut impl Buf) -> Result<(), StreamError> {
        write_chunk(&self.handle, data).await
    }

    /// Ends this direction. The frames are delivered even if the handle is dropped.
    pub(crate) fn write_trailer(&mut self, trailer: &[u8]) {
        self.is_finished = true;
        self.handle.update_state(|state, key| {
            let frame = wire::encode_data(key, ChunkKind::End, state.get_sent_offset(key), trailer);
            state.queue_frame(key, frame, None);
        });
    }

    /// Fails both directions, at both ends.
    pub(crate) fn abort_stream(&self, error: StreamError) {
        self.handle.abort_stream(error);
    }

    /// Closes a direction that both ends know to be unused.
    pub(crate) fn close_unused(self) {
        (self.handle).update_state(|state, key| state.close_sending(key, Ok(()), Notice::Omit));
    }
}

impl Drop for StreamSender {
    fn drop(&mut self) {
        if !self.is_finished {
            let outcome = Err(StreamError::Cancelled);
            (self.handle)
                .update_state(|state, key| state.close_sending(key, outcome, Notice::Send));
        }
    }
}

async fn write_chunk(handle: &Handle, data: &mut impl Buf) -> Result<(), StreamError> {
    let frame_limit = handle.link.shared.max_message_bytes;
    let chunk_limit = (frame_limit.saturating_sub(DATA_HEADER_BYTES)).clamp(1, MAX_CHUNK_BYTES);
    // Equal parts avoid a very short last frame.
    let part_count = data.remaining().div_ceil(chunk_limit).max(1);
    let max_length = data.remaining().div_ceil(part_count);
    let (offset, length, permit) = loop {
        let length = poll_fn(|context| {
            handle.update_state(
                |state, key| match state.compute_allowance(key, max_length) {
                    Some(length) => Poll::Ready(Ok(length)),
                    None => (state.poll_send_outcome(key, context))
                        .map(|outcome| outcome.and(Err(StreamError::Malformed))),
                },
            )
        })
        .await?;
        let permit = handle
            .link
            .acquire_transit(DATA_HEADER_BYTES + length)
            .await;
        // Other streams may have taken the pool meanwhile.
        let recorded = handle.update_state(|state, key| {
            let length = state.compute_allowance(key, length)?;
            Some((state.record_frame(key, length), length))
        });
        if let Some((offset, length)) = recorded {
            break (offset, length, permit);
        }
    };
    let kind = match length == data.remaining() {
        true => ChunkKind::Message,
        false => ChunkKind::Fragment,
    };
    let frame = wire::encode_data(handle.key, kind, offset, data.take(length));
    handle.update_state(|state, key| state.queue_frame(key, frame, Some(permit)));
    Ok(())
}

/// The receiving direction of a [`Stream`]. Dropping it before the end fails the peer's sender with
/// [`StreamError::Cancelled`].
#[derive(Debug)]
pub struct StreamReceiver {
    handle: Handle,
    partial_message: BytesMut,
    max_message_bytes: usize,
    end: Option<Result<(), StreamError>>,
}

impl StreamReceiver {
    /// Sets the length above which a message fails the stream with [`StreamError::TooLarge`]. The default
    /// is 64 MiB.
    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        self.max_message_bytes = max_message_bytes;
    }

    /// Returns the next message, or `None` after the peer's [`finish`](StreamSender::finish).
    /// Cancellation-safe.
    pub async fn recv(&mut self) -> Result<Option<Bytes>, StreamError> {
        poll_fn(|context| self.poll_recv(context)).await
    }

    /// The polling form of [`recv`](Self::recv).
    pub fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<Bytes>, StreamError>> {
        loop {
            if let Some(end) = self.end {
                return Poll::Ready(end.map(|()| None));
            }
            let Chunk { kind, data } = ready!(self.poll_chunk(context))?;
            match kind {
                ChunkKind::End if self.partial_message.is_empty() => self.end = Some(Ok(())),
                ChunkKind::End => self.abort_stream(StreamError::Malformed),
                _ if self.partial_message.len() + data.len() > self.max_message_bytes => {
                    self.abort_stream(StreamError::TooLarge)
                }
                ChunkKind::Fragment => self.partial_message.extend_from_slice(&data),
                ChunkKind::Message if self.partial_message.is_empty() => {
                    return Poll::Ready(Ok(Some(data)));
                }
                ChunkKind::Message => {
                    self.partial_message.extend_from_slice(&data);
                    let message = std::mem::take(&mut self.partial_message);
                    return Poll::Ready(Ok(Some(message.freeze())));
                }
            }
        }
    }

    /// Must not be called again after the trailer.
    pub(crate) fn poll_chunk(&self, context: &Context<'_>) -> Poll<Result<Chunk, StreamError>> {
        self.handle.update_state(|state, key| {
            let chunk = ready!(state.peek_chunk(key, context))?;
            state.consume_chunk(key);
            Poll::Ready(Ok(chunk))
        })
    }

    /// Like `poll_chunk`, but the chunk stays unread until the guard is dropped, which must precede the next call.
    pub(crate) fn peek_chunk(
        &self,
        context: &Context<'_>,
    ) -> Poll<Result<(Chunk, UnreadChunk), StreamError>> {
        (self
            .handle
            .update_state(|state, key| state.peek_chunk(key, context)))
        .map_ok(|chunk| (chunk, UnreadChunk(self.create_weak_handle())))
    }

    pub(crate) fn create_weak_handle(&self) -> WeakHandle {
        WeakHandle {
            link: Arc::downgrade(&self.handle.link),
            key: self.handle.key,
        }
    }

    /// Fails both directions, at both ends.
    pub(crate) fn abort_stream(&mut self, error: StreamError) {
        self.end = Some(Err(error));
        self.partial_message = BytesMut::new();
        self.handle.abort_stream(error);
    }

    /// Closes a direction that both ends know to be unused.
    pub(crate) fn close_unused(self) {
        self.close_direction(Notice::Omit);
    }

    fn close_direction(&self, notice: Notice) {
        (self.handle).update_state(|state, key| state.drop_receiver(key, notice));
    }
}

impl Drop for StreamReceiver {
    fn drop(&mut self) {
        self.close_direction(Notice::Send);
    }
}
