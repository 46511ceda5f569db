//! Makes the authorities of gRPC's C core acceptable to `h2`.
//!
//! That client sends a Unix socket's percent-encoded path, or its target's list of addresses, and `h2` resets a stream
//! whose authority is not a host and a port. The proxy ignores the authority, so this replaces its punctuation. Lengths,
//! and so the HPACK table's size, stay the same.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::address::Socket;

const PREFACE_BYTES: u8 = 24;
const FRAME_HEADER_BYTES: usize = 9;
const PRIORITY_BYTES: usize = 5;
const HEADERS_TYPE: u8 = 1;
const CONTINUATION_TYPE: u8 = 9;
const PADDED_FLAG: u8 = 0x08;
const PRIORITY_FLAG: u8 = 0x20;
const AUTHORITY_NAME: &[u8] = b":authority";
/// Its index in HPACK's static table.
const AUTHORITY_INDEX: usize = 1;

/// The part of an HPACK field representation (RFC 7541, section 6) that the next byte belongs to.
#[derive(Clone, Copy, Default, PartialEq)]
enum FieldPart {
    #[default]
    Index,
    NameLength,
    Name,
    ValueLength,
    Value,
}

/// Follows the header blocks of a connection. It validates nothing, because `h2` reads the same bytes.
#[derive(Default)]
struct FieldScanner {
    part: FieldPart,
    /// The integer that is being read, or the remaining length of a name or a value.
    number: usize,
    /// The shift of an integer's next byte, after its prefix.
    shift: Option<u32>,
    is_literal: bool,
    /// Whether the field is the authority, without Huffman coding, by its bytes so far.
    is_authority: bool,
}

impl FieldScanner {
    fn scan_byte(&mut self, byte: &mut u8) {
        let is_complete = match (self.part, self.shift) {
            (FieldPart::Name, _) => {
                self.is_authority &= AUTHORITY_NAME.iter().rev().nth(self.number - 1) == Some(byte);
                self.number -= 1;
                self.number == 0
            }
            (FieldPart::Value, _) => {
                if self.is_authority && !byte.is_ascii_alphanumeric() {
                    *byte = b'_';
                }
                self.number -= 1;
                self.number == 0
            }
            (_, Some(shift)) => {
                self.number = (self.number).saturating_add(usize::from(*byte & 0x7f) << shift);
                self.shift = (*byte >= 0x80).then_some((shift + 7).min(28));
                self.shift.is_none()
            }
            (FieldPart::Index, None) => {
                let (mask, is_literal) = match *byte {
                    0x80.. => (0x7f, false),
                    0x40.. => (0x3f, true),
                    0x20.. => (0x1f, false),
                    _ => (0x0f, true),
                };
                self.is_literal = is_literal;
                self.read_prefix(*byte, mask)
            }
            (_, None) => {
                self.is_authority &= *byte < 0x80;
                self.read_prefix(*byte, 0x7f)
            }
        };
        if is_complete {
            self.begin_next_part();
        }
    }

    /// Returns whether the prefix is the whole integer.
    fn read_prefix(&mut self, byte: u8, mask: u8) -> bool {
        (self.number, self.shift) = ((byte & mask).into(), (byte & mask == mask).then_some(0));
        self.shift.is_none()
    }

    fn begin_next_part(&mut self) {
        match self.part {
            FieldPart::Index => self.is_authority = self.number <= AUTHORITY_INDEX,
            FieldPart::NameLength => self.is_authority &= self.number == AUTHORITY_NAME.len(),
            _ => {}
        }
        self.part = match (self.part, self.number) {
            (FieldPart::Index, _) if !self.is_literal => FieldPart::Index,
            (FieldPart::Index, 0) => FieldPart::NameLength,
            (FieldPart::NameLength, 1..) => FieldPart::Name,
            (FieldPart::Index | FieldPart::NameLength | FieldPart::Name, _) => {
                FieldPart::ValueLength
            }
            (FieldPart::ValueLength, 1..) => FieldPart::Value,
            (FieldPart::ValueLength | FieldPart::Value, _) => FieldPart::Index,
        };
    }
}

/// Finds the header blocks in a client's bytes, however they are split.
struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    /// The bytes of the current frame that have been scanned, including its header.
    offset: usize,
    padding_bytes: usize,
    fields: FieldScanner,
}

impl FrameScanner {
    /// The connection preface is skipped like the payload of a DATA frame.
    fn new() -> Self {
        Self {
            header: [0, 0, PREFACE_BYTES, 0, 0, 0, 0, 0, 0],
            offset: FRAME_HEADER_BYTES,
            padding_bytes: 0,
            fields: FieldScanner::default(),
        }
    }

    fn rewrite_authorities(&mut self, mut bytes: &mut [u8]) {
        while let Some(byte) = bytes.first_mut() {
            let [high, middle, low, frame_type, flags, ..] = self.header;
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            let has_flag = |flag| frame_type == HEADERS_TYPE && flags & flag != 0;
            let mut scanned_bytes = 1;
            match self.offset.checked_sub(FRAME_HEADER_BYTES) {
                None => self.header[self.offset] = *byte,
                Some(position) if position == length => {
                    (self.offset, self.padding_bytes, scanned_bytes) = (0, 0, 0)
                }
                Some(0) if has_flag(PADDED_FLAG) => self.padding_bytes = (*byte).into(),
                Some(position) if matches!(frame_type, HEADERS_TYPE | CONTINUATION_TYPE) => {
                    let start = usize::from(has_flag(PADDED_FLAG))
                        + PRIORITY_BYTES * usize::from(has_flag(PRIORITY_FLAG));
                    if position >= start && position + self.padding_bytes < length {
                        self.fields.scan_byte(byte);
                    }
                }
                Some(position) => scanned_bytes = (length - position).min(bytes.len()),
            }
            self.offset += scanned_bytes;
            bytes = &mut bytes[scanned_bytes..];
        }
    }
}

/// An accepted connection whose authorities are rewritten as they are read.
pub struct AuthorityFilter<S> {
    socket: S,
    scanner: FrameScanner,
}

impl<S> AuthorityFilter<S> {
    pub fn new(socket: S) -> Self {
        let scanner = FrameScanner::new();
        Self { socket, scanner }
    }
}

impl<S: Socket> AsyncRead for AuthorityFilter<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        (self.scanner).rewrite_authorities(&mut buffer.filled_mut()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: Socket> AsyncWrite for AuthorityFilter<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(frame_type: u8, flags: u8, parts: &[&[u8]]) -> Vec<u8> {
        let payload = parts.concat();
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[frame_type, flags, 0, 0, 0, 1], &payload].concat()
    }

    /// Returns a connection with `escape` in its plain authorities, and `%` everywhere else.
    fn encode_connection(escape: u8) -> Vec<u8> {
        let long_authority = [&[0x01, 0x7f, 0x81, 0x01][..], &[escape; 256]].concat();
        let other_fields: [&[u8]; 7] = [
            b"\x83\xff\x01\x3f\xe1\x1f",
            b"\x40\x0ax-decoding\x01%",
            b"\x00\x09authority\x01%",
            b"\x00\x00\x00",
            b"\x44\x02/%",
            b"\x0f\x01\x01%",
            b"\x41\x81%",
        ];
        [
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
            encode_frame(4, 0, &[]),
            encode_frame(HEADERS_TYPE, 0, &other_fields),
            encode_frame(
                CONTINUATION_TYPE,
                0,
                &[b"\x40\x0a:authority\x02a", &[escape]],
            ),
            encode_frame(0, PADDED_FLAG, &[b"\x00\x41\x01%"]),
            encode_frame(
                HEADERS_TYPE,
                PADDED_FLAG | PRIORITY_FLAG,
                &[b"\x02\x41\x03%%%\x41\x03", &[escape], b"%%"],
            ),
            encode_frame(
                CONTINUATION_TYPE,
                PADDED_FLAG,
                &[&[escape; 2], &long_authority],
            ),
        ]
        .concat()
    }

    #[test]
    fn only_plain_authorities_change_whatever_the_length_of_the_reads() {
        for read_length in [1, 2, 3, 7, 64, 4096] {
            let (mut bytes, mut scanner) = (encode_connection(b'%'), FrameScanner::new());
            (bytes.chunks_mut(read_length)).for_each(|chunk| scanner.rewrite_authorities(chunk));
            assert_eq!(bytes, encode_connection(b'_'), "read_length {read_length}");
        }
    }

    #[test]
    fn endless_integer_and_excess_padding_change_nothing() {
        let expected = [
            vec![0; PREFACE_BYTES.into()],
            encode_frame(HEADERS_TYPE, PADDED_FLAG, &[b"\xff\x41\x01%"]),
            encode_frame(HEADERS_TYPE, 0, &[b"\x44", &[0xff; 1000], b"\x7f\x41\x01%"]),
        ]
        .concat();
        let mut bytes = expected.clone();
        FrameScanner::new().rewrite_authorities(&mut bytes);
        assert_eq!(bytes, expected);
    }
}
