//! Received packets that have been moved out of the kernel's rings.
//!
//! The rings are small because their memory is pinned for as long as the endpoint exists. The
//! backlog takes memory only while the engine is behind, as when thousands of peers reply at once.

use std::collections::VecDeque;

use tframe_proto::Nanos;

use super::{BATCH_BYTES, BATCH_PACKETS};
use crate::{LentPacket, PacketBatch, sys};

const MAX_BYTES: usize = 32 << 20;
/// Counted for each packet in addition to its length.
const OVERHEAD_BYTES: usize = 64;
/// How many packets ahead `pop` prefetches, and how much of each.
const PREFETCH_DISTANCE: usize = 2;
const PREFETCH_BYTES: usize = 1500;

#[derive(Default)]
pub(super) struct Backlog {
    /// The fields of each [`LentPacket`].
    packets: VecDeque<(Box<[u8]>, bool, Option<Nanos>)>,
    byte_count: usize,
}

impl Backlog {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.byte_count >= MAX_BYTES
    }

    pub(super) fn push(&mut self, packet: LentPacket<'_>) {
        self.byte_count += packet.bytes.len() + OVERHEAD_BYTES;
        self.packets.push_back((
            packet.bytes.into(),
            packet.is_checksum_verified,
            packet.arrived_at,
        ));
    }

    /// Passes a batch of the oldest packets to `handler` and returns their number.
    pub(super) fn pop(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        let remaining_bytes = self.byte_count.saturating_sub(BATCH_BYTES);
        let mut packet_count = 0;
        handler(&mut std::iter::from_fn(|| {
            if packet_count == BATCH_PACKETS || self.byte_count <= remaining_bytes {
                return None;
            }
            if let Some((later_packet, ..)) = self.packets.get(packet_count + PREFETCH_DISTANCE) {
                sys::prefetch(&later_packet[..later_packet.len().min(PREFETCH_BYTES)]);
            }
            let &(ref packet, is_checksum_verified, arrived_at) = self.packets.get(packet_count)?;
            self.byte_count -= packet.len() + OVERHEAD_BYTES;
            packet_count += 1;
            Some(LentPacket {
                bytes: packet,
                is_checksum_verified,
                arrived_at,
            })
        }));
        self.packets.drain(..packet_count);
        packet_count
    }
}
