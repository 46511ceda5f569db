//! The tag in the TCP window field: `1 | slot (5 bits) | phase (10 bits)`.

const MARKER: u16 = 0x8000;
const PHASE_BITS: u32 = 10;
const PHASE_MASK: u64 = (1 << PHASE_BITS) - 1;

/// Number of slots, including slot 0.
pub const SLOT_COUNT: usize = 32;

/// How far a grant may reach past the first missing segment of its message.
pub const MAX_GRANTED_SEGMENTS: usize = 512;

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

/// Returns the message offset of the segment at `position`, given that the message's bytes below
/// `first_missing` have arrived.
pub fn resolve_offset(
    window: u16,
    position: u64,
    first_missing: usize,
    segment_size: usize,
) -> usize {
    let base = (first_missing / segment_size) as u64;
    let index = position / segment_size as u64 + u64::from(window);
    (base + (index.wrapping_sub(base) & PHASE_MASK)) as usize * segment_size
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
        #[test]
        fn every_segment_of_a_burst_resolves_to_its_offset(
            slot in 1u8..32, position in 0u64..1 << 50, size in 400usize..8960,
            first_missing in 0usize..5000, ahead in 0usize..468, segment in 0usize..44,
        ) {
            let offset = (first_missing + ahead) * size;
            let window = encode(slot, position, offset, size);
            assert_eq!(get_slot(window), usize::from(slot));
            let position = position + (segment * size) as u64;
            assert_eq!(resolve_offset(window, position, first_missing * size, size), offset + segment * size);
        }
    }
}
