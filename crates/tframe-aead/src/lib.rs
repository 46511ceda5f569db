//! AES-GCM from the library that is faster on this processor, with keys that can be prefetched.
//!
//! AWS-LC uses VAES only together with AVX-512, and ring only with AVX2. With hundreds of peers a key's
//! nine or ten cache lines miss the cache. See `journal/sealed-records.md`.
#![allow(unsafe_code)]

mod aws_lc;
mod ring;

/// Length of an authentication tag.
pub const TAG_BYTES: usize = 16;
/// Length of a nonce.
pub const NONCE_BYTES: usize = 12;
/// An upper bound of the memory at [`Key::get_address`].
pub const EXPANDED_KEY_BYTES: usize = size_of::<aws_lc::Context>();
const _: () = assert!(size_of::<ring::Context>() <= EXPANDED_KEY_BYTES);

/// An authentication tag.
pub type Tag = [u8; TAG_BYTES];
/// The caller must never seal two messages with one key and nonce.
pub type Nonce = [u8; NONCE_BYTES];

/// A key of AES-128-GCM or AES-256-GCM, which is zeroized when it is dropped.
pub struct Key(Provider);

enum Provider {
    AwsLc(Box<aws_lc::Context>),
    Ring(Box<ring::Context>),
}

/// Returns whether the processor has VAES without AVX-512, like AMD's Zen 3.
fn is_ring_faster() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            is_x86_feature_detected!("vaes")
                && is_x86_feature_detected!("vpclmulqdq")
                && !is_x86_feature_detected!("avx512f")
        }
        _ => false,
    }
}

impl Key {
    /// Expands `key`.
    ///
    /// # Panics
    /// Unless `key` has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        Self::with_provider(key, is_ring_faster())
    }

    fn with_provider(key: &[u8], uses_ring: bool) -> Self {
        assert!(
            matches!(key.len(), 16 | 32),
            "an AES-GCM key has 16 or 32 bytes, not {}",
            key.len()
        );
        Self(match uses_ring {
            true => Provider::Ring(ring::Context::new(key)),
            false => Provider::AwsLc(aws_lc::Context::new(key)),
        })
    }

    /// Returns the start of the memory that each operation reads. See [`EXPANDED_KEY_BYTES`].
    #[inline(always)]
    pub fn get_address(&self) -> *const u8 {
        match &self.0 {
            Provider::AwsLc(context) => (&raw const **context).cast(),
            Provider::Ring(context) => (&raw const **context).cast(),
        }
    }

    /// Appends the ciphertext of `plaintext` and the tag to `output`, and returns the tag.
    #[inline(always)]
    pub fn seal_append(
        &self,
        nonce: &Nonce,
        aad: &[u8],
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> Tag {
        let (start, length) = (output.len(), plaintext.len());
        output.reserve(length + TAG_BYTES);
        let tag = match &self.0 {
            // SAFETY: The spare capacity is long enough and borrowed exclusively, and `seal` returns only
            // after it has written `length` bytes of it.
            Provider::AwsLc(context) => unsafe {
                let pointers = (plaintext.as_ptr(), output.as_mut_ptr().add(start));
                let tag = context.seal(nonce, aad, pointers, length);
                output.set_len(start + length);
                tag
            },
            Provider::Ring(context) => {
                output.extend_from_slice(plaintext);
                context.seal(nonce, aad, &mut output[start..])
            }
        };
        output.extend_from_slice(&tag);
        tag
    }

    /// Encrypts `data`, and returns the tag.
    #[inline(always)]
    pub fn seal_in_place(&self, nonce: &Nonce, aad: &[u8], data: &mut [u8]) -> Tag {
        match &self.0 {
            Provider::AwsLc(context) => {
                let pointer = data.as_mut_ptr();
                // SAFETY: Both pointers are that of one exclusive slice.
                unsafe { context.seal(nonce, aad, (pointer, pointer), data.len()) }
            }
            Provider::Ring(context) => context.seal(nonce, aad, data),
        }
    }

    /// Decrypts `ciphertext` to `offset` in `output`, and returns whether `tag` is authentic. Otherwise
    /// it writes zeros. A shorter `output` is extended, with zeros before `offset`.
    #[inline(always)]
    #[must_use]
    pub fn open(
        &self,
        nonce: &Nonce,
        aad: &[u8],
        (ciphertext, tag): (&[u8], &Tag),
        (output, offset): (&mut Vec<u8>, usize),
    ) -> bool {
        if offset > output.len() {
            std::hint::cold_path();
            output.resize(offset, 0);
        }
        let end = offset + ciphertext.len();
        output.reserve(end.saturating_sub(output.len()));
        // SAFETY: The capacity reaches `end`, and the exclusive `output` cannot overlap `ciphertext`. All
        // bytes below `offset` are initialized, and both providers write all from there to `end`.
        unsafe {
            let destination = output.as_mut_ptr().add(offset);
            let is_authentic = match &self.0 {
                Provider::AwsLc(context) => {
                    context.open(nonce, aad, (ciphertext, tag), destination)
                }
                Provider::Ring(context) => {
                    destination.copy_from_nonoverlapping(ciphertext.as_ptr(), ciphertext.len());
                    let data = std::slice::from_raw_parts_mut(destination, ciphertext.len());
                    context.open(nonce, aad, data, tag)
                }
            };
            output.set_len(output.len().max(end));
            is_authentic
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::{self, AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, UnboundKey};

    use super::*;

    const NONCE: Nonce = [3; NONCE_BYTES];

    #[test]
    fn every_length_matches_aws_lc_rs_and_opens_only_unchanged() {
        let bytes = Vec::from_iter((0..1500).map(|index| (index * 7) as u8));
        let variants = [&AES_128_GCM, &AES_256_GCM].map(|each| [(each, false), (each, true)]);
        for &(algorithm, uses_ring) in variants.as_flattened() {
            let key_bytes = &bytes[..algorithm.key_len()];
            let reference = LessSafeKey::new(UnboundKey::new(algorithm, key_bytes).unwrap());
            let key = Key::with_provider(key_bytes, uses_ring);
            for length in 0..bytes.len() {
                let (plaintext, aad) = (&bytes[..length], &bytes[..length % 17]);
                let (mut expected, mut data, mut output) =
                    (plaintext.to_vec(), plaintext.to_vec(), vec![9]);
                let nonce = aead::Nonce::assume_unique_for_key(NONCE);
                (reference.seal_in_place_append_tag(nonce, Aad::from(aad), &mut expected)).unwrap();
                let mut tag = key.seal_append(&NONCE, aad, plaintext, &mut output);
                assert_eq!(key.seal_in_place(&NONCE, aad, &mut data), tag);
                assert_eq!(output, [&[9], &expected[..]].concat());
                assert_eq!([&data[..], &tag].concat(), expected);

                output = Vec::new();
                assert!(key.open(&NONCE, aad, (&data, &tag), (&mut output, 0)));
                assert_eq!(output, plaintext);
                tag[length % TAG_BYTES] ^= 1;
                assert!(!key.open(&NONCE, aad, (&data, &tag), (&mut output, 0)));
                assert_eq!(output, vec![0; length]);
            }
        }
    }

    #[test]
    fn open_changes_only_its_range_and_exposes_no_spare_capacity() {
        for uses_ring in [false, true] {
            let (key, mut data) = (Key::with_provider(&[1; 16], uses_ring), [7; 2]);
            let tag = key.seal_in_place(&NONCE, &[], &mut data);
            for (offset, tag, expected) in [
                (0, tag, &[7, 7, 9][..]),
                (2, tag, &[9, 9, 7, 7]),
                (5, tag, &[9, 9, 9, 0, 0, 7, 7]),
                (4, [0; TAG_BYTES], &[9, 9, 9, 0, 0, 0]),
            ] {
                let mut output = vec![9; 6];
                output.truncate(3);
                let is_authentic = key.open(&NONCE, &[], (&data, &tag), (&mut output, offset));
                assert_eq!(
                    (is_authentic, &output[..]),
                    (expected.contains(&7), expected)
                );
            }
        }
    }
}
