//! Matching the segments in which a device receives offers with their handshakes.
//!
//! Both offers of a connection hold the initiator's nonce. An initiator's offer may reach the device
//! before its connection has been accepted, so it waits until a stream yields that nonce.

use std::collections::BTreeMap;

use crate::path::FlowKey;
use crate::wire::offer::Offer;

/// The waiting packets of one generation take this much. It holds a full accept queue of plaintext hellos.
const GENERATION_BYTES: usize = 2 << 20;

/// The initiator's nonce, and the side that receives the offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OfferKey {
    pub nonce: u64,
    pub is_for_initiator: bool,
}

impl From<Offer> for OfferKey {
    fn from(offer: Offer) -> Self {
        let is_for_initiator = offer.echoed_nonce != 0;
        Self {
            nonce: [offer.nonce, offer.echoed_nonce][usize::from(is_for_initiator)],
            is_for_initiator,
        }
    }
}

/// A handshake whose device has not yet received the peer's offer.
#[derive(Clone, Copy)]
pub struct OfferRecipient {
    pub engine: usize,
    pub index: u32,
    pub stream_key: FlowKey,
}

/// Peers choose the keys, so the maps are not hashed.
#[derive(Default)]
pub struct OfferTable {
    recipients: BTreeMap<OfferKey, OfferRecipient>,
    /// The current and the previous generation of the packets without a recipient.
    packets: [BTreeMap<OfferKey, Box<[u8]>>; 2],
    generation_bytes: usize,
}

impl OfferTable {
    /// Returns false if another handshake has `key`.
    pub fn add_recipient(&mut self, key: OfferKey, recipient: OfferRecipient) -> bool {
        let is_vacant = !self.recipients.contains_key(&key);
        self.recipients.entry(key).or_insert(recipient);
        is_vacant
    }

    pub fn remove_recipient(&mut self, key: OfferKey) {
        self.recipients.remove(&key);
    }

    pub fn find_recipient(&self, key: OfferKey) -> Option<OfferRecipient> {
        self.recipients.get(&key).copied()
    }

    pub fn store_packet(&mut self, key: OfferKey, packet: &[u8]) {
        self.generation_bytes += packet.len();
        if self.generation_bytes > GENERATION_BYTES {
            self.packets[1] = std::mem::take(&mut self.packets[0]);
            self.generation_bytes = packet.len();
        }
        self.packets[0].insert(key, packet.into());
    }

    pub fn take_packet(&mut self, key: OfferKey) -> Option<Box<[u8]>> {
        (self.packets.iter_mut()).find_map(|packets| packets.remove(&key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_without_a_recipient_take_bounded_memory_and_the_recent_ones_stay() {
        let mut table = OfferTable::default();
        let create_key = |nonce| OfferKey {
            nonce,
            is_for_initiator: false,
        };
        let generation_count = (GENERATION_BYTES / 1024) as u64;
        for nonce in 0..10 * generation_count {
            table.store_packet(create_key(nonce), &[0; 1024]);
        }
        let kept_nonces = (0..10 * generation_count)
            .filter(|&nonce| table.take_packet(create_key(nonce)).is_some());
        assert!(kept_nonces.eq(8 * generation_count..10 * generation_count));
    }
}
