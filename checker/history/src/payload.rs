//! Payloads that their receiver can verify, and their lengths.

/// A shorter payload cannot hold its message's identifier, so such messages are only counted.
pub const ID_BYTES: usize = 8;
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// The first word is `id`. Every later one depends on `id`, `length` and its offset.
pub fn build_payload(id: u64, length: usize) -> Vec<u8> {
    let id = if length < ID_BYTES {
        0x0123_4567_89ab_cdef
    } else {
        id
    };
    let factor = fastrand::Rng::with_seed(id ^ (length as u64).rotate_left(40)).u64(..) | 1;
    let mut payload = vec![0; length.next_multiple_of(8)];
    for (index, word) in (0u64..).zip(payload.as_chunks_mut().0) {
        let value = if index == 0 {
            id
        } else {
            factor.wrapping_mul(index + 7).rotate_left(29)
        };
        *word = value.to_le_bytes();
    }
    payload.truncate(length);
    payload
}

/// Returns the identifier in `payload`, or 0 if it is too short for one.
pub fn parse_id(payload: &[u8]) -> u64 {
    payload
        .first_chunk()
        .map_or(0, |word| u64::from_le_bytes(*word))
}

/// Draws mostly short lengths, and otherwise ones near the protocol's boundaries.
pub fn draw_length(random: &mut fastrand::Rng, long_per_100k: u32) -> usize {
    const BOUNDARIES: [usize; 7] = [
        8192,
        16_384,
        16_385,
        65_536,
        262_144,
        262_145,
        MAX_MESSAGE_BYTES - 1,
    ];
    match random.u32(..100_000) {
        draw if draw < long_per_100k => match random.u8(..8) {
            0 => MAX_MESSAGE_BYTES,
            1 => BOUNDARIES[random.usize(..BOUNDARIES.len())],
            _ => {
                let base = 16_384 << random.u8(..8);
                random.usize(base..2 * base)
            }
        },
        0..5000 => random.usize(1025..17_000),
        5000..7000 => random.usize(1300..1500),
        7000..8000 => 0,
        8000..9000 => random.usize(..32),
        _ => random.usize(200..=1024),
    }
}
