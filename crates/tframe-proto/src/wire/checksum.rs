//! 64-bit checksums of records and long messages.

use tframe_xxh3::hash_bytes;

const BLOCK_BYTES: usize = 8192;

/// The SplitMix64 finalizer, a bijection.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Returns the checksum of a record's header and frames.
#[inline(always)]
pub fn compute_record_checksum(bytes: &[u8], key: u64, position: u64) -> u64 {
    hash_bytes(bytes) ^ mix_bits(key ^ position)
}

/// Incremental checksum of a long message.
#[derive(Clone, Copy, Debug)]
pub struct Digest {
    state: u64,
    hashed_bytes: usize,
}

impl Digest {
    pub fn new(key: u64, number: u64, length: usize) -> Self {
        Self {
            state: mix_bits(mix_bits(key ^ number) ^ length as u64),
            hashed_bytes: 0,
        }
    }

    /// Hashes the whole blocks of the message's `prefix` that are not hashed yet.
    #[inline(always)]
    pub fn hash_prefix(&mut self, prefix: &[u8]) {
        if prefix.len() >= self.hashed_bytes + BLOCK_BYTES {
            self.hash_blocks(prefix);
        }
    }

    #[inline(never)]
    fn hash_blocks(&mut self, prefix: &[u8]) {
        for block in prefix[self.hashed_bytes..].chunks_exact(BLOCK_BYTES) {
            self.state = mix_bits(self.state ^ hash_bytes(block));
            self.hashed_bytes += BLOCK_BYTES;
        }
    }

    /// Returns the checksum of the complete `message`.
    pub fn finish(mut self, message: &[u8]) -> u64 {
        self.hash_prefix(message);
        mix_bits(self.state ^ hash_bytes(&message[self.hashed_bytes..]))
    }
}
