//! The messages that open and carry streams. `docs/grpc.md` specifies them.

use bytes::{Buf, BufMut, Bytes, TryGetError};

use crate::StreamError;

/// The length of a data frame without its payload.
pub const DATA_HEADER_BYTES: usize = 17;
/// The length of an opening call without its payload.
pub const OPEN_HEADER_BYTES: usize = 9;
/// The most keys in one audit, which keeps it a short message.
pub const MAX_AUDIT_KEY_COUNT: usize = 120;
/// Set in the acceptor's key of a stream, and clear in the opener's.
pub const ACCEPTOR_BIT: u64 = 1;

/// The errors that cross the wire, by reason code. Any other is sent as the first.
const REASONS: [StreamError; 12] = [
    StreamError::Cancelled,
    StreamError::DeadlineExceeded,
    StreamError::NotServing,
    StreamError::Draining,
    StreamError::TooManyStreams,
    StreamError::Malformed,
    StreamError::TooLarge,
    StreamError::Overloaded,
    StreamError::Shed,
    StreamError::BackendUnreachable,
    StreamError::BackendRefused,
    StreamError::Discarded,
];

fn encode_reason(error: StreamError) -> u8 {
    let index = REASONS.iter().position(|&reason| reason == error);
    index.unwrap_or_default() as u8
}

fn decode_reason(data: &mut Bytes) -> Result<StreamError, StreamError> {
    let reason = REASONS.get(usize::from(data.try_get_u8()?));
    reason.copied().ok_or(StreamError::Malformed)
}

impl From<TryGetError> for StreamError {
    fn from(_: TryGetError) -> Self {
        Self::Malformed
    }
}

/// The first byte of an opening call. The opener's key and a payload follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenKind {
    /// An RPC with its whole request.
    CompleteRpc = 0x01,
    /// An RPC whose request continues on the stream.
    StreamingRpc = 0x02,
    /// A stream without gRPC.
    Stream = 0x03,
}

impl OpenKind {
    /// Writes the header of a call into the first `OPEN_HEADER_BYTES` of `message`.
    pub fn write_header(self, key: u64, mut message: &mut [u8]) {
        message.put_u8(self as u8);
        message.put_u64(key);
    }

    /// Removes the header from `data`, and returns the kind and the acceptor's key.
    pub fn decode_header(data: &mut Bytes) -> Result<(Self, u64), StreamError> {
        let (byte, key) = (data.try_get_u8()?, data.try_get_u64()?);
        [Self::CompleteRpc, Self::StreamingRpc, Self::Stream]
            .into_iter()
            .find(|&kind| kind as u8 == byte && key & ACCEPTOR_BIT == 0)
            .map(|kind| (kind, key | ACCEPTOR_BIT))
            .ok_or(StreamError::Malformed)
    }
}

/// The first byte of the reply to an opening call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyKind {
    /// The whole response follows. There is no stream.
    Complete = 0x11,
    /// The start of the response follows, and the stream has the rest.
    Partial = 0x12,
    /// Nothing follows. The stream has the whole response.
    Accepted = 0x13,
}

const REFUSED: u8 = 0x14;

impl ReplyKind {
    pub fn encode_refusal(error: StreamError) -> [u8; 2] {
        [REFUSED, encode_reason(error)]
    }

    /// Removes the header from `data`. A refusal is returned as its reason.
    pub fn decode_header(data: &mut Bytes) -> Result<Self, StreamError> {
        match data.try_get_u8()? {
            REFUSED => Err(decode_reason(data)?),
            byte => [Self::Complete, Self::Partial, Self::Accepted]
                .into_iter()
                .find(|&kind| kind as u8 == byte)
                .ok_or(StreamError::Malformed),
        }
    }
}

/// What the payload of a data frame is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkKind {
    /// A part of a message that continues in the next frame.
    Fragment = 0x21,
    /// A whole message, or its last part.
    Message = 0x22,
    /// The trailer, which ends this direction of the stream.
    End = 0x23,
}

/// The payload of a data frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub kind: ChunkKind,
    pub data: Bytes,
}

/// Returns the data frame for the stream whose local key is `key`.
pub fn encode_data(key: u64, kind: ChunkKind, offset: u64, payload: impl Buf) -> Bytes {
    let mut frame = Vec::with_capacity(DATA_HEADER_BYTES + payload.remaining());
    frame.put_u8(kind as u8);
    frame.put_u64(key ^ ACCEPTOR_BIT);
    frame.put_u64(offset);
    frame.put(payload);
    frame.into()
}

const ACK: u8 = 0x24;
const RECEIVED: u8 = 0x25;
const STOP: u8 = 0x26;
const RESET: u8 = 0x27;
const AUDIT: u8 = 0x28;
const UNKNOWN: u8 = 0x29;

/// A frame of one stream that has no payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// The application has read up to `consumed_offset`, and data may be sent up to `limit_offset`.
    Ack {
        consumed_offset: u64,
        limit_offset: u64,
    },
    /// Every data frame has arrived, including the trailer.
    Received,
    /// The frame's sender reads no more.
    Stop(StreamError),
    /// The frame's sender has abandoned its direction.
    Reset(StreamError),
}

impl Control {
    /// Returns the frame for the stream whose local key is `key`.
    pub fn encode(self, key: u64) -> Bytes {
        let mut frame = Vec::with_capacity(25);
        frame.put_u8(match self {
            Self::Ack { .. } => ACK,
            Self::Received => RECEIVED,
            Self::Stop(_) => STOP,
            Self::Reset(_) => RESET,
        });
        frame.put_u64(key ^ ACCEPTOR_BIT);
        match self {
            Self::Ack {
                consumed_offset,
                limit_offset,
            } => {
                frame.put_u64(consumed_offset);
                frame.put_u64(limit_offset);
            }
            Self::Received => {}
            Self::Stop(error) | Self::Reset(error) => frame.put_u8(encode_reason(error)),
        }
        frame.into()
    }
}

/// A frame of one stream.
#[derive(Debug, PartialEq, Eq)]
pub enum StreamFrame {
    Data { offset: u64, chunk: Chunk },
    Control(Control),
}

impl StreamFrame {
    fn decode(kind: u8, mut data: Bytes) -> Result<Self, StreamError> {
        let chunk_kinds = [ChunkKind::Fragment, ChunkKind::Message, ChunkKind::End];
        if let Some(kind) = chunk_kinds.into_iter().find(|&other| other as u8 == kind) {
            let offset = data.try_get_u64()?;
            let chunk = Chunk { kind, data };
            return Ok(Self::Data { offset, chunk });
        }
        Ok(Self::Control(match kind {
            ACK => Control::Ack {
                consumed_offset: data.try_get_u64()?,
                limit_offset: data.try_get_u64()?,
            },
            RECEIVED => Control::Received,
            STOP => Control::Stop(decode_reason(&mut data)?),
            RESET => Control::Reset(decode_reason(&mut data)?),
            _ => return Err(StreamError::Malformed),
        }))
    }
}

/// Streams between this endpoint and one incarnation of the audited endpoint.
#[derive(Debug, PartialEq, Eq)]
pub struct KeyList {
    pub incarnation: u64,
    /// Local keys.
    pub keys: Vec<u64>,
}

impl KeyList {
    pub fn encode_audit(&self) -> Bytes {
        self.encode(AUDIT)
    }

    pub fn encode_unknown(&self) -> Bytes {
        self.encode(UNKNOWN)
    }

    fn encode(&self, kind: u8) -> Bytes {
        let mut frame = vec![kind];
        frame.put_u64(self.incarnation);
        (self.keys.iter()).for_each(|key| frame.put_u64(key ^ ACCEPTOR_BIT));
        frame.into()
    }

    fn decode(incarnation: u64, mut data: Bytes) -> Self {
        let keys = std::iter::from_fn(|| data.try_get_u64().ok());
        let keys = keys.take(MAX_AUDIT_KEY_COUNT).collect();
        Self { incarnation, keys }
    }
}

/// A one-way message.
#[derive(Debug, PartialEq, Eq)]
pub enum Frame {
    /// A frame for the stream with this local key. A malformed one fails that stream.
    Stream(u64, Result<StreamFrame, StreamError>),
    /// Asks which of these streams the receiver does not know.
    Audit(KeyList),
    /// The answer to an audit, if it is not empty.
    Unknown(KeyList),
}

impl Frame {
    /// Returns `None` for a message that is too short to name a stream.
    pub fn decode(mut data: Bytes) -> Option<Self> {
        let (kind, subject) = (data.try_get_u8().ok()?, data.try_get_u64().ok()?);
        Some(match kind {
            AUDIT => Self::Audit(KeyList::decode(subject, data)),
            UNKNOWN => Self::Unknown(KeyList::decode(subject, data)),
            _ => Self::Stream(subject, StreamFrame::decode(kind, data)),
        })
    }
}
