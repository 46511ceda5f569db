//! The tag in the TCP window field: `1 | slot (5 bits) | phase (10 bits)`.

const MARKER: u16 = 0x8000;
const PHASE_BITS: u32 = 10;
const PHASE_MASK: u64 = (1 << PHASE_BITS) - 1;

/// Number of slots, including slot 0.
pub const SLOT_COUNT: usize = 32;

/// How far a grant may reach past the highest segment of its message that has arrived.
const MAX_GRANTED_SEGMENTS: usize = 1 << PHASE_BITS;

/// Window field of slot-0 segments and pure ACKs.
pub const RECORD_WINDOW: u16 = MARKER | PHASE_MASK as u16;

/// Returns the window field of a burst that starts at `position` with message byte `offset`.
pub fn encode(slot: u8, position: u64, offset: usize, segment_size: usize) -> u16 {
    let index = (offset / segment_size) as u64;
    let phase = index.wrapping_sub(position / segment_size as u64) & PHASE_MASK;
    MARKER | u16::from(slot) << PHASE_BITS | phase as u16
}

/// Returns the slot that a window field names; 0 if it is not a tag.
pub fn get_slot(window: u16) -> usize {
    usize::from(window.saturating_sub(MARKER) >> PHASE_BITS)
}

/// Returns the offset up to which a message may be granted, if its arrivals end at `received_end`.
pub fn compute_grant_limit(received_end: usize, segment_size: usize) -> usize {
    (received_end / segment_size + MAX_GRANTED_SEGMENTS) * segment_size
}

/// The end of an arrival, in the flow and in its message.
#[derive(Clone, Copy, Default)]
struct Anchor {
    position: u64,
    offset: usize,
}

/// Finds the offsets of one message's segments. Offsets rise with positions, so the phase need only
/// tell apart the segments that follow the nearest lower arrival. A hole therefore limits no grant.
#[derive(Default)]
pub struct OffsetResolver {
    highest: Anchor,
    /// The start of each hole that the message has had, in ascending order.
    hole_starts: Vec<Anchor>,
}

impl OffsetResolver {
    /// Returns the message offset of the segment at `position`.
    #[inline]
    pub fn resolve_offset(&self, window: u16, position: u64, segment_size: usize) -> usize {
        let base_offset = if position >= self.highest.position {
            self.highest.offset
        } else {
            let count = self
                .hole_starts
                .partition_point(|start| start.position <= position);
            self.hole_starts[..count]
                .last()
                .map_or(0, |start| start.offset)
        };
        let base_index = (base_offset / segment_size) as u64;
        let index = position / segment_size as u64 + u64::from(window);
        (base_index + (index.wrapping_sub(base_index) & PHASE_MASK)) as usize * segment_size
    }

    /// Records that the `length` bytes at `position` were placed at `offset`.
    #[inline]
    pub fn add_arrival(&mut self, position: u64, offset: usize, length: usize) {
        if offset > self.highest.offset {
            self.hole_starts.push(self.highest);
        }
        if offset >= self.highest.offset {
            self.highest = Anchor {
                position: position + length as u64,
                offset: offset + length,
            };
        }
    }
}

/// Returns the unscaled window that a sender may use. The bits below the marker add nothing.
pub fn get_usable_window(window: u16) -> u32 {
    u32::from(window.min(MARKER))
}

/// Returns whether a window field has the tag marker.
pub fn has_marker(window: u16) -> bool {
    window >= MARKER
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        /// Other data lies between the bursts, and the granted segments arrive in any order.
        #[test]
        fn every_granted_segment_resolves_to_its_offset(
            slot in 1u8..32, mut position in 0u64..1 << 50, size in 400usize..8960, seed: u64,
        ) {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut resolver = OffsetResolver::default();
            let (mut offset, mut in_flight) = (0, Vec::new());
            for _ in 0..3000 {
                let limit = compute_grant_limit(resolver.highest.offset, size).min(5000 * size);
                while offset < limit {
                    position += random.u64(..3000);
                    let window = encode(slot, position, offset, size);
                    assert_eq!(get_slot(window), usize::from(slot));
                    for _ in 0..random.usize(1..45).min((limit - offset) / size) {
                        in_flight.push((window, position, offset));
                        (position, offset) = (position + size as u64, offset + size);
                    }
                }
                let (window, position, offset) = in_flight.swap_remove(random.usize(..in_flight.len()));
                assert_eq!(resolver.resolve_offset(window, position, size), offset);
                resolver.add_arrival(position, offset, size);
            }
            assert_eq!(offset, 5000 * size);
        }
    }
}
