//! Length-prefixed messages on a byte stream.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, SendFlags};
use socket2::Socket;

use crate::transport::Payload;
use crate::transport::baseline::MAX_MESSAGE_BYTES;

/// Kind (2 bits) and length (30 bits), then the call number.
const HEADER_BYTES: usize = 8;
/// Longer shared payloads are written from the caller's buffer.
const COPY_LIMIT_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug)]
pub(super) enum FrameKind {
    OneWay,
    Request,
    Reply,
    /// The first frame in each direction. Its call number is the sender's host index.
    HostIndex,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub kind: FrameKind,
    pub call: u32,
}

/// The first bytes from the dialling side of a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hello {
    /// The same on all connections of a pair.
    pub pair_id: u64,
    /// Index of the connection in its pair.
    pub channel: usize,
    /// Where the dialling host is reachable.
    pub address: SocketAddr,
}

impl Hello {
    pub(super) const BYTES: usize = 31;
    const MAGIC: u32 = u32::from_be_bytes(*b"tfbl");

    pub(super) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let magic = bytes.get_u32();
        let hello = Self {
            pair_id: bytes.get_u64(),
            channel: bytes.get_u8().into(),
            address: (
                Ipv6Addr::from(bytes.get_u128()).to_canonical(),
                bytes.get_u16(),
            )
                .into(),
        };
        (magic == Self::MAGIC).then_some(hello)
    }
}

/// Bytes not yet taken by the socket.
#[derive(Default)]
pub(super) struct Writer {
    chunks: VecDeque<Bytes>,
    tail: BytesMut,
    queued_bytes: usize,
}

impl Writer {
    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn push_hello(&mut self, hello: Hello) {
        let ip = match hello.address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        self.tail.put_u32(Hello::MAGIC);
        self.tail.put_u64(hello.pair_id);
        self.tail.put_u8(hello.channel as u8);
        self.tail.put_u128(ip.into());
        self.tail.put_u16(hello.address.port());
        self.queued_bytes += Hello::BYTES;
    }

    pub(super) fn push_message(&mut self, header: Header, payload: Payload<'_>) {
        let length = payload.as_slice().len();
        self.tail
            .put_u32((header.kind as u32) << 30 | length as u32);
        self.tail.put_u32(header.call);
        if length > COPY_LIMIT_BYTES {
            self.chunks.push_back(self.tail.split().freeze());
            self.chunks.push_back(payload.to_bytes());
        } else {
            self.tail.extend_from_slice(payload.as_slice());
        }
        self.queued_bytes += HEADER_BYTES + length;
    }

    /// Writes until the queue is empty, or fails with `WouldBlock`. With `burst_bytes`, the kernel
    /// builds no larger packet: each write is at most that long and ends a record.
    pub(super) fn write(&mut self, socket: &Socket, burst_bytes: Option<usize>) -> io::Result<()> {
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::EOR, burst_bytes.is_some());
        let (flags, limit) = (flags.bits() as i32, burst_bytes.unwrap_or(usize::MAX));
        while self.queued_bytes > 0 {
            let mut written = if self.chunks.is_empty() {
                socket.send_with_flags(&self.tail[..self.tail.len().min(limit)], flags)?
            } else {
                let parts = self
                    .chunks
                    .iter()
                    .map(|chunk| &chunk[..])
                    .chain([&self.tail[..]]);
                let slices: Vec<_> = parts
                    .take(64)
                    .scan(limit, |room, part| {
                        let length = part.len().min(*room);
                        (std::mem::replace(room, *room - length) > 0)
                            .then(|| IoSlice::new(&part[..length]))
                    })
                    .collect();
                socket.send_vectored_with_flags(&slices, flags)?
            };
            self.queued_bytes -= written;
            while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= written) {
                written -= chunk.len();
            }
            match self.chunks.front_mut() {
                Some(chunk) => chunk.advance(written),
                None => self.tail.advance(written),
            }
        }
        Ok(())
    }
}

/// The incomplete message at the end of what was read.
#[derive(Default)]
pub(super) struct Reader {
    partial_header: Vec<u8>,
    /// The body's capacity is the message length.
    partial_message: Option<(Header, Vec<u8>)>,
}

impl Reader {
    /// Reads once and passes on each complete message. Returns whether the socket may hold more.
    /// The end of the stream is an error.
    pub(super) fn read(
        &mut self,
        socket: &Socket,
        scratch: &mut Vec<u8>,
        mut deliver: impl FnMut(Header, Bytes),
    ) -> io::Result<bool> {
        if let Some((_, body)) = &mut self.partial_message
            && body.capacity() - body.len() > COPY_LIMIT_BYTES
        {
            let is_full = receive_into(socket, body)?;
            self.deliver_if_complete(&mut deliver);
            return Ok(is_full);
        }
        scratch.clear();
        scratch.extend_from_slice(&self.partial_header);
        let is_full = receive_into(socket, scratch)?;
        self.partial_header.clear();
        let mut input = &scratch[..];
        if let Some((_, body)) = &mut self.partial_message {
            let (head, rest) = input.split_at(input.len().min(body.capacity() - body.len()));
            body.extend_from_slice(head);
            input = rest;
            self.deliver_if_complete(&mut deliver);
        }
        // The complete messages of one read share one allocation.
        let mut shared = None;
        while input.len() >= HEADER_BYTES {
            let (header, length) = decode_header(&mut input)?;
            if length > input.len() {
                let mut body = Vec::with_capacity(length);
                body.extend_from_slice(input);
                self.partial_message = Some((header, body));
                return Ok(is_full);
            }
            let shared = shared.get_or_insert_with(|| Bytes::copy_from_slice(input));
            shared.advance(shared.len() - input.len());
            deliver(header, shared.split_to(length));
            input.advance(length);
        }
        self.partial_header.extend_from_slice(input);
        Ok(is_full)
    }

    fn deliver_if_complete(&mut self, deliver: &mut impl FnMut(Header, Bytes)) {
        let complete = self
            .partial_message
            .take_if(|(_, body)| body.len() == body.capacity());
        if let Some((header, body)) = complete {
            deliver(header, body.into());
        }
    }
}

/// Appends to `buffer` and returns whether its capacity is used up.
fn receive_into(socket: &Socket, buffer: &mut Vec<u8>) -> io::Result<bool> {
    match rustix::net::recv(socket, spare_capacity(buffer), RecvFlags::empty())? {
        (0, _) => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(buffer.len() == buffer.capacity()),
    }
}

fn decode_header(input: &mut &[u8]) -> io::Result<(Header, usize)> {
    let (word, call) = (input.get_u32(), input.get_u32());
    let length = (word & ((1 << 30) - 1)) as usize;
    let kinds = [
        FrameKind::OneWay,
        FrameKind::Request,
        FrameKind::Reply,
        FrameKind::HostIndex,
    ];
    if length > MAX_MESSAGE_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let kind = kinds[(word >> 30) as usize];
    Ok((Header { kind, call }, length))
}
