//! Payloads that the receiver can verify byte for byte.
//!
//! A message of 20 bytes to 16 KiB starts with a [`Label`], which determines its other bytes.
//! A shorter message has no room for one, and a longer message is a slice of a shared pattern, so
//! that sending it copies nothing. Those two kinds carry a fingerprint of 16 bits instead,
//! and the recorder joins their sends with their deliveries. Fleet mode, which has no common
//! recorder, labels long messages too.

use std::sync::LazyLock;

use bytes::Bytes;
use tframe_proto::Payload;

use super::{MAX_MESSAGE_BYTES, mix_bits};
use crate::report::Envelope;

pub(crate) const LABEL_BYTES: usize = 20;
/// A shorter message is padded to this length, because its delivery could not be joined with its send.
pub(super) const FINGERPRINT_BYTES: u32 = 2;
const MAX_LABELLED_BYTES: usize = 16 << 10;
/// Labelled bodies start within this many bytes of the pattern, which keeps them in the cache.
const BODY_OFFSET_COUNT: u64 = 4096;

/// 8-byte words whose low 16 bits are their index, so a slice names its own offset.
static PATTERN: LazyLock<&[u8]> = LazyLock::new(|| {
    let pattern = (0..u64::from(MAX_MESSAGE_BYTES) / 8 + (1 << 16))
        .flat_map(|index| (mix_bits(index + 1) << 16 | index & 0xffff).to_le_bytes())
        .collect::<Vec<u8>>()
        .leak();
    tframe_io::request_huge_pages(pattern.as_mut_ptr(), pattern.len());
    pattern
});

/// The bytes of an outgoing message.
#[derive(Clone, Debug)]
pub enum Body<'a> {
    /// In the application's buffer, until its next message.
    Slice(&'a [u8]),
    /// Part of a static pattern.
    Shared(Bytes),
}

impl Body<'_> {
    /// Returns the body as the engine takes it.
    pub fn as_payload(&self) -> Payload<'_> {
        match self {
            Self::Slice(bytes) => Payload::Slice(bytes),
            Self::Shared(bytes) => Payload::Shared(bytes),
        }
    }

    /// Returns the bytes.
    pub fn as_slice(&self) -> &[u8] {
        self.as_payload().as_slice()
    }
}

pub(super) fn has_label(length: u32) -> bool {
    (LABEL_BYTES..=MAX_LABELLED_BYTES).contains(&(length as usize))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    /// The scheduled send time in nanoseconds, or in fleet mode the caller's epoch.
    pub stamp: u64,
    /// Counts the labelled messages from the source to the destination, or in fleet mode its calls.
    pub sequence: u32,
    pub reply_bytes: u32,
}

impl Label {
    /// Returns the label's check value and the bytes that follow the label.
    fn derive_content(&self, envelope: &Envelope) -> (u32, &'static [u8]) {
        let hash = [
            u64::from(envelope.source) << 32 | u64::from(envelope.destination),
            u64::from(envelope.length) << 32 | envelope.role as u64,
            u64::from(self.sequence) << 32 | u64::from(self.reply_bytes),
        ]
        .into_iter()
        .fold(mix_bits(self.stamp), |hash, word| mix_bits(hash ^ word));
        let body = &PATTERN[(hash % BODY_OFFSET_COUNT) as usize..];
        (
            (hash >> 32) as u32,
            &body[..envelope.length as usize - LABEL_BYTES],
        )
    }

    pub fn write_message<'a>(&self, envelope: &Envelope, buffer: &'a mut Vec<u8>) -> Body<'a> {
        let (check, body) = self.derive_content(envelope);
        buffer.clear();
        buffer.extend_from_slice(&self.stamp.to_le_bytes());
        buffer.extend_from_slice(&self.sequence.to_le_bytes());
        buffer.extend_from_slice(&self.reply_bytes.to_le_bytes());
        buffer.extend_from_slice(&check.to_le_bytes());
        buffer.extend_from_slice(body);
        Body::Slice(buffer)
    }

    /// Returns the label if every byte of `data` is as its sender wrote it.
    pub fn verify_message(envelope: &Envelope, mut data: &[u8]) -> Option<Self> {
        use bytes::Buf;
        if !(LABEL_BYTES..=MAX_MESSAGE_BYTES as usize).contains(&data.len()) {
            return None;
        }
        let label = Self {
            stamp: data.get_u64_le(),
            sequence: data.get_u32_le(),
            reply_bytes: data.get_u32_le(),
        };
        let check = data.get_u32_le();
        (label.derive_content(envelope) == (check, data)).then_some(label)
    }
}

/// Returns the unlabelled message with this index among those of its source.
pub(super) fn get_unlabelled_content(envelope: &Envelope, index: u64) -> &'static [u8] {
    let start = mix_bits(u64::from(envelope.source) << 2 | envelope.role as u64);
    get_expected_content(start.wrapping_add(index) as u16, envelope.length)
}

/// Returns the first two bytes of an unlabelled message, or as many as it has.
pub(super) fn read_fingerprint(data: &[u8]) -> u16 {
    u16::from_le_bytes([0, 1].map(|index| data.get(index).copied().unwrap_or(0)))
}

/// Returns the unlabelled message with this fingerprint, cut at [`MAX_MESSAGE_BYTES`].
pub(crate) fn get_expected_content(fingerprint: u16, length: u32) -> &'static [u8] {
    &PATTERN[usize::from(fingerprint) * 8..][..length.min(MAX_MESSAGE_BYTES) as usize]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Role;

    #[test]
    fn any_changed_byte_or_envelope_fails_verification() {
        let envelope = Envelope {
            source: 1,
            destination: 4,
            length: 99,
            role: Role::Request,
        };
        let label = Label {
            stamp: 2,
            sequence: 3,
            reply_bytes: 50,
        };
        let mut payload = Vec::new();
        label.write_message(&envelope, &mut payload);
        assert_eq!(Label::verify_message(&envelope, &payload), Some(label));
        assert_eq!(
            Label::verify_message(
                &Envelope {
                    source: 2,
                    ..envelope
                },
                &payload
            ),
            None
        );
        for index in 0..payload.len() {
            let truncated = Envelope {
                length: index as u32,
                ..envelope
            };
            assert_eq!(Label::verify_message(&truncated, &payload[..index]), None);
            let mut changed = payload.clone();
            changed[index] ^= 1;
            assert_eq!(Label::verify_message(&envelope, &changed), None);
        }
    }
}
