//! The state of all streams with one peer, and the effect of each frame on it.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use smallvec::SmallVec;
use tframe::PeerId;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::backlog::{Backlog, BacklogEntry};
use crate::flow::{Pool, ReceiveQueue, SendWindow};
use crate::transport::Activity;
use crate::wire::{ACCEPTOR_BIT, Chunk, Control, KeyList, MAX_AUDIT_KEY_COUNT, StreamFrame};
use crate::{MAX_STREAMS_PER_PEER, StreamError};

/// A frame from its queueing until its receipt.
pub struct QueuedFrame {
    pub data: Bytes,
    /// The stream that it references. An audit has none.
    pub key: Option<u64>,
    pub _permit: Option<OwnedSemaphorePermit>,
}

/// It exists while a handle or a queued frame references it, or its sending direction has no outcome.
/// So an audit cannot report a stream as unknown before its last frame has arrived.
#[derive(Default)]
struct Stream {
    reference_count: u32,
    window: SendWindow,
    /// `Ok` once the peer has received everything.
    send_outcome: Option<Result<(), StreamError>>,
    send_waker: Option<Waker>,
    queue: ReceiveQueue,
    receive_error: Option<StreamError>,
    receive_waker: Option<Waker>,
    /// Counts what is unread of an accepted stream that has arrived completely.
    backlog_entry: BacklogEntry,
    /// Makes a drain wait for an accepted stream.
    activity: Option<Activity>,
}

impl Stream {
    fn is_receiving(&self) -> bool {
        self.receive_error.is_none() && !self.queue.is_complete()
    }
}

/// Whether the peer is told that a direction has closed.
#[derive(Clone, Copy, PartialEq)]
pub enum Notice {
    Send,
    Omit,
}

pub struct LinkState {
    peer: PeerId,
    backlog: Backlog,
    streams: BTreeMap<u64, Stream>,
    accepted_count: usize,
    send_pool: Pool,
    receive_pool: Pool,
    /// The key at which the next audit starts.
    audit_key: u64,
    outbox: mpsc::UnboundedSender<QueuedFrame>,
    /// To be woken after the lock has been released.
    pub wakers: SmallVec<[Waker; 2]>,
}

fn get_stream(streams: &mut BTreeMap<u64, Stream>, key: u64) -> &mut Stream {
    streams.get_mut(&key).expect("a referenced stream exists")
}

fn store_waker(slot: &mut Option<Waker>, context: &Context<'_>) {
    match slot {
        Some(waker) => waker.clone_from(context.waker()),
        None => *slot = Some(context.waker().clone()),
    }
}

impl LinkState {
    pub fn new(peer: PeerId, backlog: Backlog, outbox: mpsc::UnboundedSender<QueuedFrame>) -> Self {
        Self {
            peer,
            backlog,
            streams: BTreeMap::new(),
            accepted_count: 0,
            send_pool: Pool::default(),
            receive_pool: Pool::default(),
            audit_key: 0,
            outbox,
            wakers: SmallVec::new(),
        }
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn has_stream(&self, key: u64) -> bool {
        self.streams.contains_key(&key)
    }

    /// Adds a stream with the references of its two handles.
    pub fn add_stream(&mut self, key: u64, activity: Option<Activity>) -> Result<(), StreamError> {
        let is_accepted = key & ACCEPTOR_BIT != 0;
        if self.has_stream(key) {
            return Err(StreamError::Malformed);
        }
        if is_accepted && self.accepted_count == MAX_STREAMS_PER_PEER {
            return Err(StreamError::TooManyStreams);
        }
        self.accepted_count += usize::from(is_accepted);
        let stream = Stream {
            reference_count: 2,
            activity,
            ..Stream::default()
        };
        self.streams.insert(key, stream);
        Ok(())
    }

    pub fn release_reference(&mut self, key: u64) {
        get_stream(&mut self.streams, key).reference_count -= 1;
        self.remove_if_finished(key);
    }

    fn remove_if_finished(&mut self, key: u64) {
        let stream = get_stream(&mut self.streams, key);
        if stream.reference_count == 0 && stream.send_outcome.is_some() {
            self.streams.remove(&key);
            self.accepted_count -= usize::from(key & ACCEPTOR_BIT != 0);
        }
    }

    pub fn queue_frame(&mut self, key: u64, data: Bytes, permit: Option<OwnedSemaphorePermit>) {
        let frame = QueuedFrame {
            data,
            key: Some(key),
            _permit: permit,
        };
        // The outbox of a failed link is closed.
        if self.outbox.send(frame).is_ok() {
            get_stream(&mut self.streams, key).reference_count += 1;
        }
    }

    fn queue_control(&mut self, key: u64, control: Control) {
        self.queue_frame(key, control.encode(key), None);
    }

    /// Lists the next streams in rotation.
    pub fn queue_audit(&mut self, incarnation: u64) {
        let keys = (self.streams.range(self.audit_key..))
            .chain(self.streams.range(..self.audit_key))
            .map(|(&key, _)| key);
        let keys: Vec<_> = keys.take(MAX_AUDIT_KEY_COUNT).collect();
        self.audit_key = keys.last().map_or(0, |key| key.wrapping_add(1));
        _ = self.outbox.send(QueuedFrame {
            data: KeyList { incarnation, keys }.encode_audit(),
            key: None,
            _permit: None,
        });
    }

    /// Returns the outcome of the sending direction, once it has one.
    pub fn poll_send_outcome(
        &mut self,
        key: u64,
        context: &Context<'_>,
    ) -> Poll<Result<(), StreamError>> {
        let stream = get_stream(&mut self.streams, key);
        stream.send_outcome.map(Poll::Ready).unwrap_or_else(|| {
            store_waker(&mut stream.send_waker, context);
            Poll::Pending
        })
    }

    /// Returns how much of `length` bytes a frame may carry now.
    pub fn compute_allowance(&self, key: u64, length: usize) -> Option<usize> {
        let stream = &self.streams[&key];
        let allowance = stream.window.compute_allowance(length, &self.send_pool);
        allowance.filter(|_| stream.send_outcome.is_none())
    }

    /// Returns the offset of a frame within the allowance.
    pub fn record_frame(&mut self, key: u64, length: usize) -> u64 {
        (get_stream(&mut self.streams, key).window).record_frame(length, &mut self.send_pool)
    }

    pub fn get_sent_offset(&self, key: u64) -> u64 {
        self.streams[&key].window.get_sent_offset()
    }

    /// Returns the next chunk, which stays unread until `consume_chunk`.
    pub fn peek_chunk(
        &mut self,
        key: u64,
        context: &Context<'_>,
    ) -> Poll<Result<Chunk, StreamError>> {
        let stream = get_stream(&mut self.streams, key);
        if let Some(error) = stream.receive_error {
            return Poll::Ready(Err(error));
        }
        let Some(chunk) = stream.queue.peek_chunk() else {
            store_waker(&mut stream.receive_waker, context);
            return Poll::Pending;
        };
        Poll::Ready(Ok(chunk.clone()))
    }

    /// Has no effect if the chunk has been discarded since `peek_chunk`.
    pub fn consume_chunk(&mut self, key: u64) {
        if let Some(stream) = self.streams.get_mut(&key)
            && let Some((_, ack)) = stream.queue.pop_chunk(&mut self.receive_pool)
        {
            (stream.backlog_entry).reduce_amount(stream.queue.get_unread_bytes() as usize);
            if let Some(ack) = ack {
                self.queue_control(key, ack);
            }
        }
    }

    /// Gives the sending direction its outcome, unless it has one.
    pub fn close_sending(&mut self, key: u64, outcome: Result<(), StreamError>, notice: Notice) {
        let stream = get_stream(&mut self.streams, key);
        if stream.send_outcome.is_some() {
            return;
        }
        stream.send_outcome = Some(outcome);
        stream.window.release_pool(&mut self.send_pool);
        self.wakers.extend(stream.send_waker.take());
        if let (Err(error), Notice::Send) = (outcome, notice) {
            self.queue_control(key, Control::Reset(error));
        }
    }

    /// Fails the receiving direction, unless all of it has arrived.
    pub fn close_receiving(&mut self, key: u64, error: StreamError, notice: Notice) {
        let stream = get_stream(&mut self.streams, key);
        if stream.is_receiving() {
            self.discard_received(key, error, notice);
        }
    }

    /// Frees what a dropped receiver has not read.
    pub fn drop_receiver(&mut self, key: u64, notice: Notice) {
        let is_receiving = self.streams[&key].is_receiving();
        let notice = if is_receiving { notice } else { Notice::Omit };
        self.discard_received(key, StreamError::Cancelled, notice);
    }

    fn discard_received(&mut self, key: u64, error: StreamError, notice: Notice) {
        let stream = get_stream(&mut self.streams, key);
        stream.backlog_entry = BacklogEntry::default();
        stream.receive_error = Some(error);
        stream.queue.discard_chunks(&mut self.receive_pool);
        self.wakers.extend(stream.receive_waker.take());
        if notice == Notice::Send {
            self.queue_control(key, Control::Stop(error));
        }
    }

    /// Fails both directions. Returns whether one of them was open.
    pub fn abort_stream(&mut self, key: u64, error: StreamError, notice: Notice) -> bool {
        let Some(stream) = self.streams.get(&key) else {
            return false;
        };
        let was_open = stream.is_receiving() || stream.send_outcome.is_none();
        self.close_receiving(key, error, notice);
        self.close_sending(key, Err(error), notice);
        self.remove_if_finished(key);
        was_open
    }

    /// Fails every stream of a link whose outbox has closed. A drain no longer waits for them.
    pub fn abort_all_streams(&mut self, error: StreamError) {
        (self.streams.values_mut()).for_each(|stream| stream.activity = None);
        for key in self.streams.keys().copied().collect::<Vec<_>>() {
            self.abort_stream(key, error, Notice::Omit);
        }
    }

    /// A frame for a stream that has been removed is ignored.
    pub fn handle_frame(&mut self, key: u64, frame: Result<StreamFrame, StreamError>) {
        if !self.has_stream(key) {
            return;
        }
        match frame.and_then(|frame| self.apply_frame(key, frame)) {
            Ok(()) => self.remove_if_finished(key),
            Err(error) => _ = self.abort_stream(key, error, Notice::Send),
        }
    }

    /// The peer then stops counting the unread bytes, so those of an accepted stream move to the backlog.
    fn confirm_reception(&mut self, key: u64) -> Result<(), StreamError> {
        if key & ACCEPTOR_BIT != 0 {
            let stream = get_stream(&mut self.streams, key);
            let unread_bytes = stream.queue.get_unread_bytes() as usize;
            let Some(entry) = self.backlog.add_bytes(self.peer, unread_bytes) else {
                self.discard_received(key, StreamError::Shed, Notice::Send);
                return Err(StreamError::Shed);
            };
            stream.backlog_entry = entry;
        }
        self.queue_control(key, Control::Received);
        Ok(())
    }

    fn apply_frame(&mut self, key: u64, frame: StreamFrame) -> Result<(), StreamError> {
        let stream = get_stream(&mut self.streams, key);
        match frame {
            StreamFrame::Data { offset, chunk } if stream.is_receiving() => {
                (stream.queue).insert_chunk(offset, chunk, &mut self.receive_pool)?;
                self.wakers.extend(stream.receive_waker.take());
                if stream.queue.is_complete() {
                    self.confirm_reception(key)?;
                }
            }
            StreamFrame::Control(Control::Ack {
                consumed_offset,
                limit_offset,
            }) if stream.send_outcome.is_none() => {
                (stream.window).handle_ack(consumed_offset, limit_offset, &mut self.send_pool)?;
                self.wakers.extend(stream.send_waker.take());
            }
            StreamFrame::Data { .. } | StreamFrame::Control(Control::Ack { .. }) => {}
            StreamFrame::Control(Control::Received) => {
                self.close_sending(key, Ok(()), Notice::Omit)
            }
            StreamFrame::Control(Control::Stop(error)) => {
                self.close_sending(key, Err(error), Notice::Omit)
            }
            StreamFrame::Control(Control::Reset(error)) => {
                self.close_receiving(key, error, Notice::Omit)
            }
        }
        Ok(())
    }
}
