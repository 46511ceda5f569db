//! The offer: the first frame in each direction of a connection. It names the protocol versions,
//! and lets the recipient find the connection's packets on its device.

use super::record;

/// An extension type, so every version can skip the frame or read its versions.
pub(super) const FRAME_TYPE: u8 = 0x80;
const BODY_BYTES: usize = 22;
/// The record's header, the frame's type and the body's length.
const BODY_OFFSET: usize = 5;

/// The first bytes of a record that holds an offer. A device must receive each segment of kernel TCP
/// whose payload starts with them, and the kernel must receive it too.
pub const OFFER_PREFIX: [u8; 4] = [
    0,
    (record::OVERHEAD_BYTES + 2 + BODY_BYTES) as u8,
    0,
    FRAME_TYPE,
];

/// Returns whether a TCP payload starts with [`OFFER_PREFIX`].
#[inline(always)]
pub fn starts_with_offer(payload: &[u8]) -> bool {
    payload.first_chunk() == Some(&OFFER_PREFIX)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    pub lowest_version: u8,
    pub highest_version: u8,
    /// Whether the sender's device is joined to the recipient's by a link that kernel TCP does not use.
    pub has_separate_link: bool,
    /// Whether the sender responds to ECN marks.
    pub has_ecn: bool,
    /// Whether the sender has a certificate. If both sides have one, a key exchange precedes the hellos.
    pub has_credentials: bool,
    /// The scale of the sender's window field.
    pub window_scale: u8,
    /// The largest segment payload that the sender proposes.
    pub segment_size: u16,
    /// A random value that identifies the sender's handshake, or 0 if the sender declines framing.
    pub nonce: u64,
    /// The initiator's nonce, in a responder's offer that follows the initiator's whole flight. Otherwise 0.
    pub echoed_nonce: u64,
}

impl Offer {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.extend([
            FRAME_TYPE,
            BODY_BYTES as u8,
            self.lowest_version,
            self.highest_version,
        ]);
        buffer.extend([
            u8::from(self.has_separate_link)
                | u8::from(self.has_ecn) << 1
                | u8::from(self.has_credentials) << 2,
            self.window_scale,
        ]);
        buffer.extend(self.segment_size.to_be_bytes());
        buffer.extend(self.nonce.to_be_bytes());
        buffer.extend(self.echoed_nonce.to_be_bytes());
    }

    /// Further bytes are ignored, so that later versions can add fields.
    pub(super) fn decode(body: &[u8]) -> Option<Self> {
        let (&[lowest_version, highest_version, flags, window_scale], rest) =
            body.split_first_chunk()?;
        let (&segment_size, rest) = rest.split_first_chunk()?;
        let (&nonce, rest) = rest.split_first_chunk()?;
        Some(Self {
            lowest_version,
            highest_version,
            has_separate_link: flags & 1 != 0,
            has_ecn: flags & 2 != 0,
            has_credentials: flags & 4 != 0,
            window_scale,
            segment_size: u16::from_be_bytes(segment_size),
            nonce: u64::from_be_bytes(nonce),
            echoed_nonce: u64::from_be_bytes(*rest.first_chunk()?),
        })
    }

    /// Returns the offer that a TCP payload starts with.
    #[inline(always)]
    pub fn peek(payload: &[u8]) -> Option<Self> {
        let body = payload
            .get(BODY_OFFSET..)
            .filter(|_| starts_with_offer(payload))?;
        Self::decode(body)
    }
}
