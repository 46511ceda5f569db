//! Unpredictable values, and the secrets with which two incarnations recognize each other.

use std::hash::Hasher;

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};
use siphasher::sip128::{Hasher128, SipHasher24};

/// A cryptographic generator for every value that a peer must not predict.
pub struct SecretGenerator(ChaCha20Rng);

impl SecretGenerator {
    /// Equal arguments give equal sequences, which makes a simulation repeatable.
    pub fn new(seed: u64, entropy: [u8; 24]) -> Self {
        let mut key = [0; 32];
        key[..8].copy_from_slice(&seed.to_be_bytes());
        key[8..].copy_from_slice(&entropy);
        Self(ChaCha20Rng::from_seed(key))
    }

    /// Returns an independent generator.
    pub fn fork(&mut self) -> Self {
        Self(ChaCha20Rng::from_rng(&mut self.0))
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn draw_secret(&mut self) -> Secret {
        Secret(u128::from(self.draw_u64()) << 64 | u128::from(self.draw_u64()))
    }
}

/// A key of the pseudorandom function SipHash-2-4.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Secret(pub u128);

impl Secret {
    /// Returns the function's value for the concatenation of `parts`.
    pub fn derive(self, parts: &[&[u8]]) -> Self {
        let mut hasher = SipHasher24::new_with_key(&self.0.to_be_bytes());
        parts.iter().for_each(|part| hasher.write(part));
        Self(u128::from_be_bytes(hasher.finish128().as_bytes()))
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Secret")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generator_is_chacha20() {
        // RFC 8439, appendix A.1, test vector 1.
        let value = SecretGenerator::new(0, [0; 24]).draw_u64();
        assert_eq!(value.swap_bytes(), 0x76b8_e0ad_a0f1_3d90);
    }

    #[test]
    fn seed_entropy_and_fork_each_change_the_sequence() {
        let mut values = vec![
            SecretGenerator::new(1, [0; 24]).draw_u64(),
            SecretGenerator::new(2, [0; 24]).draw_u64(),
            SecretGenerator::new(1, [1; 24]).draw_u64(),
            SecretGenerator::new(1, [0; 24]).fork().draw_u64(),
        ];
        values.sort_unstable();
        values.dedup();
        assert_eq!(values.len(), 4);
    }
}
