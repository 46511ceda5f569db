//! Packets that can move between threads.

use bytes::BytesMut;
use tframe_fabric::{Header, Packet};

/// Size of the allocations that consecutive payloads share.
const CHUNK_BYTES: usize = 96 << 10;

/// A packet or burst that a host has given to its NIC.
#[derive(Debug)]
pub struct Transmission {
    /// The packet.
    pub packet: Packet,
    /// Payload bytes per segment, if the NIC must segment the packet.
    pub segment_size: Option<u16>,
}

/// Holds payloads with one allocation per [`CHUNK_BYTES`].
#[derive(Debug, Default)]
pub(super) struct PayloadArena(BytesMut);

impl PayloadArena {
    pub fn create_packet(&mut self, header: Header, payload: &[u8]) -> Packet {
        if self.0.capacity() < payload.len() {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES);
        }
        self.0.extend_from_slice(payload);
        Packet::new(header, self.0.split().freeze())
    }
}
