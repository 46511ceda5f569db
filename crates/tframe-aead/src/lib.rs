//! AES-GCM through the public C interface of AWS-LC.
//!
//! aws-lc-rs makes the same calls, but hides the address of a key's ten cache lines. With hundreds of
//! peers they miss the cache, so an engine prefetches them. See `journal/sealed-records.md`.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::ptr::{null, null_mut};

use aws_lc_sys as sys;

/// Length of an authentication tag.
pub const TAG_BYTES: usize = 16;
/// Length of a nonce. The caller must never seal two messages with one key and nonce.
pub const NONCE_BYTES: usize = 12;

/// An expanded key. Its memory is public only as an address.
#[repr(C, align(64))]
pub struct Context(MaybeUninit<sys::EVP_AEAD_CTX>);

/// A key of AES-128-GCM or AES-256-GCM, which is zeroized when it is dropped.
pub struct Key(Box<Context>);

// SAFETY: The context owns no thread-local state.
unsafe impl Send for Key {}
// SAFETY: `aead.h` lists AES-GCM among the algorithms whose context may be used concurrently.
unsafe impl Sync for Key {}

impl Key {
    /// Expands `key`.
    ///
    /// # Panics
    /// Unless `key` has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        sys::init();
        let mut context = Box::new(Context(MaybeUninit::zeroed()));
        // SAFETY: The context is writable and never moves, and `key` has the stated length.
        let result = unsafe {
            let algorithm = match key.len() {
                16 => sys::EVP_aead_aes_128_gcm(),
                _ => sys::EVP_aead_aes_256_gcm(),
            };
            sys::EVP_AEAD_CTX_init(
                context.0.as_mut_ptr(),
                algorithm,
                key.as_ptr(),
                key.len(),
                TAG_BYTES,
                null_mut(),
            )
        };
        assert_eq!(
            result,
            1,
            "an AES-GCM key has 16 or 32 bytes, not {}",
            key.len()
        );
        Self(context)
    }

    /// Returns the memory that each operation reads.
    #[inline(always)]
    pub fn get_context(&self) -> *const Context {
        &*self.0
    }

    /// Encrypts `length` bytes from `input` to `output`, and returns the tag.
    ///
    /// # Safety
    /// `input` must be readable and `output` writable for `length` bytes. They are equal or disjoint.
    #[inline(always)]
    unsafe fn seal_bytes(
        &self,
        nonce: &[u8; NONCE_BYTES],
        aad: &[u8],
        (input, output): (*const u8, *mut u8),
        length: usize,
    ) -> [u8; TAG_BYTES] {
        let (mut tag, mut tag_length) = ([0; TAG_BYTES], 0);
        // SAFETY: The context is initialized, the caller vouches for the data, and each other pointer
        // comes with the length of its slice.
        let result = unsafe {
            sys::EVP_AEAD_CTX_seal_scatter(
                self.0.0.as_ptr(),
                output,
                tag.as_mut_ptr(),
                &mut tag_length,
                TAG_BYTES,
                nonce.as_ptr(),
                NONCE_BYTES,
                input,
                length,
                null(),
                0,
                aad.as_ptr(),
                aad.len(),
            )
        };
        assert!(result == 1, "a message exceeds the length limit of AES-GCM");
        tag
    }

    /// Appends the ciphertext of `plaintext` and the tag to `output`, and returns the tag.
    #[inline(always)]
    pub fn seal_append(
        &self,
        nonce: &[u8; NONCE_BYTES],
        aad: &[u8],
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> [u8; TAG_BYTES] {
        output.reserve(plaintext.len() + TAG_BYTES);
        let pointers = (
            plaintext.as_ptr(),
            output.spare_capacity_mut().as_mut_ptr().cast(),
        );
        // SAFETY: The spare capacity is long enough and borrowed exclusively, and `seal_bytes` returns
        // only after it has written `plaintext.len()` bytes of it.
        let tag = unsafe {
            let tag = self.seal_bytes(nonce, aad, pointers, plaintext.len());
            output.set_len(output.len() + plaintext.len());
            tag
        };
        output.extend_from_slice(&tag);
        tag
    }

    /// Encrypts `data`, and returns the tag.
    pub fn seal_in_place(
        &self,
        nonce: &[u8; NONCE_BYTES],
        aad: &[u8],
        data: &mut [u8],
    ) -> [u8; TAG_BYTES] {
        let pointer = data.as_mut_ptr();
        // SAFETY: Both pointers are that of one exclusive slice.
        unsafe { self.seal_bytes(nonce, aad, (pointer, pointer), data.len()) }
    }

    /// Decrypts `ciphertext` into `plaintext`, and returns whether both have one length and `tag` is
    /// authentic. Otherwise `plaintext` has unspecified bytes.
    #[inline(always)]
    #[must_use]
    pub fn open(
        &self,
        nonce: &[u8; NONCE_BYTES],
        aad: &[u8],
        (ciphertext, tag): (&[u8], &[u8; TAG_BYTES]),
        plaintext: &mut [u8],
    ) -> bool {
        ciphertext.len() == plaintext.len()
            // SAFETY: The context is initialized, `plaintext` is exclusive and has the length of
            // `ciphertext`, and each other pointer comes with the length of its slice.
            && 1 == unsafe {
                sys::EVP_AEAD_CTX_open_gather(
                    self.0.0.as_ptr(), plaintext.as_mut_ptr(), nonce.as_ptr(), NONCE_BYTES, ciphertext.as_ptr(), ciphertext.len(),
                    tag.as_ptr(), TAG_BYTES, aad.as_ptr(), aad.len(),
                )
            }
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        let context = self.0.0.as_mut_ptr();
        // SAFETY: The context is initialized, and is not used again.
        unsafe {
            sys::EVP_AEAD_CTX_cleanup(context);
            sys::OPENSSL_cleanse(context.cast(), size_of::<sys::EVP_AEAD_CTX>());
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

    use super::*;

    #[test]
    fn every_length_matches_aws_lc_rs_and_opens_only_unchanged() {
        let (bytes, nonce) = (
            Vec::from_iter((0..1500).map(|index| (index * 7) as u8)),
            [3; NONCE_BYTES],
        );
        for algorithm in [&AES_128_GCM, &AES_256_GCM] {
            let key_bytes = &bytes[..algorithm.key_len()];
            let reference = LessSafeKey::new(UnboundKey::new(algorithm, key_bytes).unwrap());
            let key = Key::new(key_bytes);
            for length in 0..bytes.len() {
                let (plaintext, aad) = (&bytes[..length], &bytes[..length % 17]);
                let (mut expected, mut data, mut output) =
                    (plaintext.to_vec(), plaintext.to_vec(), vec![9]);
                (reference.seal_in_place_append_tag(
                    Nonce::assume_unique_for_key(nonce),
                    Aad::from(aad),
                    &mut expected,
                ))
                .unwrap();
                let mut tag = key.seal_append(&nonce, aad, plaintext, &mut output);
                assert_eq!(key.seal_in_place(&nonce, aad, &mut data), tag);
                assert_eq!(output, [&[9], &expected[..]].concat());
                assert_eq!([&data[..], &tag].concat(), expected);

                assert!(!key.open(&nonce, aad, (&data, &tag), &mut output));
                output.truncate(length);
                assert!(key.open(&nonce, aad, (&data, &tag), &mut output) && output == plaintext);
                tag[length % TAG_BYTES] ^= 1;
                assert!(!key.open(&nonce, aad, (&data, &tag), &mut output));
            }
        }
    }
}
