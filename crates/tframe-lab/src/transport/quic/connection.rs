//! Messages on one QUIC connection.
//!
//! A one-way message is a unidirectional stream. A request and its reply are the two halves of a
//! bidirectional stream. Each side's first unidirectional stream is a hello: its host index and
//! advertised address. Messages that overtake the hello are held until it arrives.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{ConnectionHandle, Dir, ReadError, StreamEvent, StreamId, VarInt, WriteError};
use rustc_hash::FxHashMap;

use super::settings::MAX_STREAM_LIMIT;
use crate::transport::baseline::MAX_MESSAGE_BYTES;

/// A message that has grown past this gets the largest buffer, so that it is not moved again.
const RESERVE_THRESHOLD_BYTES: usize = 128 << 10;

/// A stream that has been read to its end.
pub(super) enum Received {
    Hello(SocketAddr),
    OneWay(Bytes),
    Request(StreamId, Bytes),
    Reply(u32, Bytes),
}

pub(super) struct Connection {
    pub quic: quinn_proto::Connection,
    pub handle: ConnectionHandle,
    /// Where the peer is reachable. `None` until an accepted connection's hello arrives.
    pub address: Option<SocketAddr>,
    /// Time of this connection's live entry in the timer heap.
    pub timer: Option<Instant>,
    pub is_dirty: bool,
    /// Bytes of messages that the peer has not acknowledged in full.
    pub queued_bytes: usize,
    /// The peer's host index, from its hello.
    source: Option<u32>,
    held: Vec<Received>,
    /// Messages that wait for stream credit, with their call numbers, by `Dir`.
    unopened: [VecDeque<(Bytes, u32)>; 2],
    /// The length and the unwritten rest of each message being sent.
    sending: FxHashMap<StreamId, (usize, Bytes)>,
    receiving: FxHashMap<StreamId, Vec<u8>>,
    call_numbers: FxHashMap<StreamId, u32>,
}

impl Connection {
    pub(super) fn new(
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        hello: Bytes,
    ) -> Self {
        let mut connection = Self {
            source: None,
            held: Vec::new(),
            quic,
            handle,
            address: None,
            timer: None,
            is_dirty: false,
            queued_bytes: 0,
            unopened: Default::default(),
            sending: FxHashMap::default(),
            receiving: FxHashMap::default(),
            call_numbers: FxHashMap::default(),
        };
        connection.send_message(hello, None);
        connection
    }

    /// Sends a request with its call number, or else a one-way message.
    pub(super) fn send_message(&mut self, data: Bytes, call: Option<u32>) {
        let direction = if call.is_some() { Dir::Bi } else { Dir::Uni };
        self.queued_bytes += data.len();
        self.unopened[direction as usize].push_back((data, call.unwrap_or(0)));
        self.open_streams(direction);
    }

    pub(super) fn send_reply(&mut self, stream: StreamId, data: Bytes) {
        self.queued_bytes += data.len();
        self.start_writing(stream, data);
    }

    /// Handles quinn's events. Returns false if the connection is lost.
    pub(super) fn process_events(&mut self, mut deliver: impl FnMut(u32, Received)) -> bool {
        let mut is_open = true;
        while let Some(event) = self.quic.poll() {
            match event {
                quinn_proto::Event::ConnectionLost { .. } => is_open = false,
                quinn_proto::Event::Connected => {
                    self.open_streams(Dir::Uni);
                    self.open_streams(Dir::Bi);
                }
                quinn_proto::Event::Stream(event) => match event {
                    StreamEvent::Opened { dir } => self.accept_streams(dir),
                    StreamEvent::Readable { id } => self.read_stream(id),
                    StreamEvent::Writable { id } => self.write_stream(id),
                    StreamEvent::Available { dir } => self.open_streams(dir),
                    StreamEvent::Finished { id } | StreamEvent::Stopped { id, .. } => {
                        self.end_writing(id)
                    }
                },
                _ => {}
            }
        }
        if let Some(source) = self.source {
            self.held
                .drain(..)
                .for_each(|received| deliver(source, received));
        }
        is_open
    }

    fn open_streams(&mut self, direction: Dir) {
        // A stream opened during the handshake would be 0-RTT data, which a restarted peer discards.
        while !self.unopened[direction as usize].is_empty()
            && !self.quic.is_handshaking()
            && let Some(stream) = self.quic.streams().open(direction)
            && let Some((data, call)) = self.unopened[direction as usize].pop_front()
        {
            if direction == Dir::Bi {
                self.call_numbers.insert(stream, call);
            }
            self.start_writing(stream, data);
        }
    }

    fn start_writing(&mut self, stream: StreamId, data: Bytes) {
        if data.len() > tframe_proto::SHORT_MESSAGE_BYTES {
            // Shortest first. If the stream is closed, the write fails too.
            let _ = self
                .quic
                .send_stream(stream)
                .set_priority(-(data.len() as i32));
        }
        self.sending.insert(stream, (data.len(), data));
        self.write_stream(stream);
    }

    fn write_stream(&mut self, id: StreamId) {
        let Some((_, rest)) = self.sending.get_mut(&id) else {
            return;
        };
        let mut stream = self.quic.send_stream(id);
        while !rest.is_empty() {
            match stream.write_chunks(std::slice::from_mut(rest)) {
                Ok(_) => {}
                Err(WriteError::Blocked) => return,
                Err(_) => return self.end_writing(id),
            }
        }
        // It fails only if the stream is already finished, or stopped, which has its own event.
        let _ = stream.finish();
    }

    fn end_writing(&mut self, stream: StreamId) {
        self.queued_bytes -= self.sending.remove(&stream).map_or(0, |(length, _)| length);
    }

    fn accept_streams(&mut self, direction: Dir) {
        let mut accepted_count = 0;
        while let Some(stream) = self.quic.streams().accept(direction) {
            accepted_count += 1;
            self.read_stream(stream);
        }
        let open_count = self
            .quic
            .streams()
            .remote_open_streams(direction)
            .max(accepted_count);
        let limit = self.quic.max_concurrent_streams(direction);
        if open_count * 2 > limit && limit < MAX_STREAM_LIMIT {
            self.quic
                .set_max_concurrent_streams(direction, VarInt::from_u32(limit as u32 * 2));
        }
    }

    fn read_stream(&mut self, id: StreamId) {
        let Some(data) = self.read_message(id) else {
            return;
        };
        if id.initiator() == self.quic.side() {
            if let Some(call) = self.call_numbers.remove(&id) {
                self.held.push(Received::Reply(call, data));
            }
        } else if id.dir() == Dir::Bi {
            self.held.push(Received::Request(id, data));
        } else if id.index() != 0 {
            self.held.push(Received::OneWay(data));
        } else if let Some((source, address)) = parse_hello(&data) {
            self.source = Some(source);
            if self.address.is_none() {
                self.address = Some(address);
                self.held.push(Received::Hello(address));
            }
        }
    }

    /// Reads what has arrived, and returns the message at the end of the stream. A message that
    /// arrives in one packet is not copied.
    fn read_message(&mut self, id: StreamId) -> Option<Bytes> {
        let mut stream = self.quic.recv_stream(id);
        let mut chunks = stream.read(true).ok()?;
        let mut earlier = self.receiving.remove(&id).unwrap_or_default();
        let mut last = Bytes::new();
        let end = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => {
                    earlier.extend_from_slice(&std::mem::replace(&mut last, chunk.bytes))
                }
                end => break end,
            }
        };
        // The connection is flushed after its events in any case.
        let _ = chunks.finalize();
        if end.is_ok() && earlier.is_empty() {
            return Some(last);
        }
        earlier.extend_from_slice(&last);
        match end {
            Ok(_) => return Some(earlier.into()),
            Err(ReadError::Blocked) if earlier.len() <= MAX_MESSAGE_BYTES => {
                if earlier.len() > RESERVE_THRESHOLD_BYTES {
                    earlier.reserve_exact(MAX_MESSAGE_BYTES - earlier.len());
                }
                self.receiving.insert(id, earlier);
            }
            Err(_) => drop(stream.stop(0u32.into())),
        }
        None
    }
}

pub(super) fn build_hello(host_index: u32, address: SocketAddr) -> Bytes {
    format!("{host_index} {address}").into()
}

fn parse_hello(data: &[u8]) -> Option<(u32, SocketAddr)> {
    let (host_index, address) = str::from_utf8(data).ok()?.split_once(' ')?;
    Some((host_index.parse().ok()?, address.parse().ok()?))
}
