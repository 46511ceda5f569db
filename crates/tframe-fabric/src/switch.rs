//! Admission to a switch's shared buffer, ECN marking and ECMP.

use crate::packet::pack_endpoint;
use crate::port::Port;
use crate::{DropReason, Header, Packet, Stats, SwitchConfig, SwitchKind};

const ECN_MASK: u8 = 0b11;

pub(crate) struct SharedBuffer {
    capacity_bytes: u64,
    /// Alpha, with 16 fractional bits.
    scaled_alpha: u64,
    ecn_threshold_bytes: u64,
    /// An upper bound of the occupancy: it grows with each admission and ignores departures. The
    /// ports are summed only when the bound would refuse a packet, so every decision is exact.
    used_bound_bytes: u64,
}

impl SharedBuffer {
    pub(crate) fn new(config: &SwitchConfig) -> Self {
        Self {
            capacity_bytes: config.buffer_bytes,
            scaled_alpha: (config.alpha * 65_536.0) as u64,
            ecn_threshold_bytes: if config.ecn.unwrap_or(config.kind == SwitchKind::Priority) {
                config.ecn_threshold_bytes
            } else {
                u64::MAX
            },
            used_bound_bytes: 0,
        }
    }

    /// Makes the next admission sum the ports, after their backlog has grown without one.
    pub(crate) fn invalidate_bound(&mut self) {
        self.used_bound_bytes = self.capacity_bytes;
    }

    #[inline]
    fn has_room(&self, queue_bytes: u64, wire_len: u64) -> bool {
        let free_bytes = self.capacity_bytes.saturating_sub(self.used_bound_bytes);
        wire_len <= free_bytes && queue_bytes << 16 < self.scaled_alpha * free_bytes
    }

    /// Applies the dynamic threshold and ECN to a packet for `ports[port_index]`. Returns whether
    /// the packet is admitted.
    #[inline]
    pub(crate) fn admit<P>(
        &mut self,
        now: u64,
        ports: &[Port<P>],
        port_index: usize,
        packet: &mut Packet<P>,
        stats: &mut Stats,
    ) -> bool {
        let wire_len = packet.get_wire_len();
        let queue_bytes = ports[port_index].get_queue_bytes(now, packet.header.tos);
        if !self.has_room(queue_bytes, wire_len) {
            self.used_bound_bytes = ports.iter().map(|port| port.get_backlog_bytes(now)).sum();
            if !self.has_room(queue_bytes, wire_len) {
                stats.count_drop(DropReason::SwitchBufferFull, packet.get_payload_len());
                return false;
            }
        }
        self.used_bound_bytes += wire_len;
        stats.peak_queue_bytes = stats.peak_queue_bytes.max(queue_bytes);
        if queue_bytes > self.ecn_threshold_bytes && packet.header.tos & ECN_MASK != 0 {
            packet.header.tos |= ECN_MASK;
            stats.ecn_marks += 1;
        }
        true
    }
}

/// Maps a flow to one of `count` choices. Different seeds give independent choices.
#[inline]
pub(crate) fn hash_flow(header: &Header, seed: u64, count: usize) -> usize {
    let mix = |value: u64| {
        let product = u128::from(value) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    let hash = mix(mix(
        mix(pack_endpoint(header.source) ^ seed) ^ pack_endpoint(header.destination)
    ));
    ((u128::from(hash) * count as u128) >> 64) as usize
}
