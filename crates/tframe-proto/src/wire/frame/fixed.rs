//! The frames of short messages and receipts, with the integer widths of a long-lived session.
//!
//! A sender uses those widths while the values fit, so that neither side takes a branch for each integer. They
//! are ordinary variable-length integers, and a frame with other widths is equally valid.

use std::ops::Range;

use zerocopy::byteorder::network_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{MAX_INTEGER, MESSAGE, PROBE, RECEIPT, REPLY, REQUEST, Reader, Role};

/// The length prefixes of integers of two and four bytes.
const TWO_BYTE_PREFIX: u16 = 1 << 14;
const FOUR_BYTE_PREFIX: u32 = 2 << 30;
/// The values after the largest of one, two and four bytes.
const ONE_BYTE_END: u64 = 1 << 6;
const TWO_BYTE_END: usize = 1 << 14;
const FOUR_BYTE_END: u64 = 1 << 30;

/// `T` is the deadline, or the number of a reply's request.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct MessageHeader<T> {
    frame_type: u8,
    number: U32,
    argument: T,
    length: U16,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct ReceiptFrame {
    frame_type: u8,
    start: U32,
    count: u8,
}

#[inline(always)]
fn encode_number(number: u64) -> U32 {
    U32::new(number as u32 | FOUR_BYTE_PREFIX)
}

/// Returns at least `FOUR_BYTE_END` if the integer has another width.
#[inline(always)]
fn decode_number(field: U32) -> u64 {
    (field.get() ^ FOUR_BYTE_PREFIX).into()
}

/// Appends the fields of a message frame that precede its `length` bytes of data, and returns whether they fit.
#[inline(always)]
pub(super) fn write_message_header(
    buffer: &mut Vec<u8>,
    number: u64,
    role: Role,
    length: usize,
) -> bool {
    #[inline(always)]
    fn build_header<T>(
        frame_type: u8,
        number: u64,
        argument: T,
        length: usize,
    ) -> MessageHeader<T> {
        MessageHeader {
            frame_type,
            number: encode_number(number),
            argument,
            length: U16::new(length as u16 | TWO_BYTE_PREFIX),
        }
    }
    match role {
        _ if number >= FOUR_BYTE_END || length >= TWO_BYTE_END => return false,
        Role::OneWay { deadline_us } | Role::Request { deadline_us } => {
            let frame_type = MESSAGE + u8::from(matches!(role, Role::Request { .. }));
            let deadline = U64::new(deadline_us | !MAX_INTEGER);
            buffer.extend_from_slice(build_header(frame_type, number, deadline, length).as_bytes());
        }
        Role::Reply { request } if request < FOUR_BYTE_END => {
            buffer.extend_from_slice(
                build_header(REPLY, number, encode_number(request), length).as_bytes(),
            );
        }
        _ => return false,
    }
    true
}

/// Appends a receipt, and returns whether its fields fit.
#[inline(always)]
pub(super) fn write_receipt(buffer: &mut Vec<u8>, numbers: &Range<u64>) -> bool {
    let count = numbers.end - numbers.start;
    let has_room = numbers.start < FOUR_BYTE_END && count < ONE_BYTE_END;
    if has_room {
        let frame = ReceiptFrame {
            frame_type: RECEIPT,
            start: encode_number(numbers.start),
            count: count as u8,
        };
        buffer.extend_from_slice(frame.as_bytes());
    }
    has_room
}

impl<'a> Reader<'a> {
    /// Returns the number, the role and the data of the next frame, which has `FRAME_TYPE`. If its integers
    /// have other widths, it returns `None` and reads nothing.
    #[inline(always)]
    pub(super) fn read_fixed_message<const FRAME_TYPE: u8>(
        &mut self,
    ) -> Option<(u64, Role, &'a [u8])> {
        let (number, role, length, rest) = match FRAME_TYPE {
            PROBE => return None,
            REPLY => {
                let (header, rest) = MessageHeader::<U32>::read_from_prefix(self.0).ok()?;
                let request = Some(decode_number(header.argument))
                    .filter(|&number| number < FOUR_BYTE_END)?;
                (header.number, Role::Reply { request }, header.length, rest)
            }
            _ => {
                let (header, rest) = MessageHeader::<U64>::read_from_prefix(self.0).ok()?;
                let deadline_us = header.argument.get().checked_sub(!MAX_INTEGER)?;
                let role = match FRAME_TYPE {
                    REQUEST => Role::Request { deadline_us },
                    _ => Role::OneWay { deadline_us },
                };
                (header.number, role, header.length, rest)
            }
        };
        let (number, length) = (
            decode_number(number),
            usize::from(length.get() ^ TWO_BYTE_PREFIX),
        );
        if number >= FOUR_BYTE_END || length >= TWO_BYTE_END {
            return None;
        }
        let (data, rest) = rest.split_at_checked(length)?;
        self.0 = rest;
        Some((number, role, data))
    }

    /// The same for a receipt.
    #[inline(always)]
    pub(super) fn read_fixed_receipt(&mut self) -> Option<Range<u64>> {
        let (frame, rest) = ReceiptFrame::read_from_prefix(self.0).ok()?;
        let (start, count) = (decode_number(frame.start), u64::from(frame.count));
        (start < FOUR_BYTE_END && count < ONE_BYTE_END).then(|| {
            self.0 = rest;
            start..start + count
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::Frame;
    use super::*;

    /// Integers beside each limit of a width.
    fn pick_integer() -> impl Strategy<Value = u64> {
        let limits = [
            2,
            ONE_BYTE_END,
            TWO_BYTE_END as u64,
            FOUR_BYTE_END,
            MAX_INTEGER / 2,
        ];
        (proptest::sample::select(limits.to_vec()), 0..4_u64)
            .prop_map(|(limit, offset)| limit + offset - 2)
    }

    /// Returns the first frame of `bytes` and the rest, as the reader for its type finds them.
    fn read_by_type(bytes: &[u8]) -> Option<(Frame<'_>, &[u8])> {
        let mut reader = Reader(bytes);
        let (number, role, data) = match bytes[0] {
            MESSAGE => reader.read_message::<MESSAGE>()?,
            REQUEST => reader.read_message::<REQUEST>()?,
            REPLY => reader.read_message::<REPLY>()?,
            PROBE => reader.read_message::<PROBE>()?,
            _ => return Some((Frame::Receipt(reader.read_receipt()?), reader.0)),
        };
        Some((Frame::Message { number, role, data }, reader.0))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn fixed_and_variable_widths_decode_alike(
            (number, argument) in (pick_integer(), pick_integer()),
            length in proptest::sample::select(vec![0, 63, 64, TWO_BYTE_END - 1, TWO_BYTE_END]),
            type_index in 0..5_usize,
            (offset, bit) in (1..15_usize, 0..8_u8),
        ) {
            let data = &vec![7; length];
            let roles = [
                Role::OneWay { deadline_us: argument },
                Role::Request { deadline_us: argument },
                Role::Reply { request: argument },
                Role::Probe,
            ];
            let frame = match roles.get(type_index) {
                Some(&role) => Frame::Message { number, role, data },
                None => Frame::Receipt(number.min(FOUR_BYTE_END)..number.min(FOUR_BYTE_END) + argument),
            };
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            prop_assert_eq!(read_by_type(&bytes), Some((frame, &[][..])));

            bytes.extend([0; 16]);
            bytes[offset] ^= 1 << bit;
            let mut reader = Reader(&bytes);
            prop_assert_eq!(read_by_type(&bytes), reader.read_frame().map(|frame| (frame, reader.0)));
        }
    }
}
