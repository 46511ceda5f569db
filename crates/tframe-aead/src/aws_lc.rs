//! AES-GCM through the public C interface of AWS-LC. aws-lc-rs makes the same calls, but hides the
//! address of the expanded key.

use std::mem::MaybeUninit;
use std::ptr::{null, null_mut};

use aws_lc_sys as sys;

use crate::{NONCE_BYTES, Nonce, TAG_BYTES, Tag};

#[repr(C, align(64))]
pub struct Context(MaybeUninit<sys::EVP_AEAD_CTX>);

// SAFETY: The context owns no thread-local state.
unsafe impl Send for Context {}
// SAFETY: `aead.h` lists AES-GCM among the algorithms whose context may be used concurrently.
unsafe impl Sync for Context {}

impl Context {
    /// The caller must not move the result out of its box.
    pub fn new(key: &[u8]) -> Box<Self> {
        sys::init();
        let mut context = Box::new(Self(MaybeUninit::zeroed()));
        // SAFETY: The context is writable, and `key` has the stated length. After a failure the context
        // has no algorithm, so its cleanup does nothing.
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
        assert!(result == 1, "AWS-LC refuses a key of {} bytes", key.len());
        context
    }

    /// Encrypts `length` bytes from `input` to `output`, and returns the tag.
    ///
    /// # Safety
    /// `input` must be readable and `output` writable for `length` bytes. They are equal or disjoint.
    #[inline(always)]
    pub unsafe fn seal(
        &self,
        nonce: &Nonce,
        aad: &[u8],
        (input, output): (*const u8, *mut u8),
        length: usize,
    ) -> Tag {
        let (mut tag, mut tag_length) = ([0; TAG_BYTES], 0);
        // SAFETY: The context is initialized, the caller vouches for the data, and each other pointer
        // comes with the length of its slice.
        let result = unsafe {
            sys::EVP_AEAD_CTX_seal_scatter(
                self.0.as_ptr(),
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

    /// Decrypts `ciphertext` to `output`, and returns whether `tag` is authentic. Otherwise it writes zeros.
    ///
    /// # Safety
    /// `output` must be writable for the length of `ciphertext`, and not overlap it.
    #[inline(always)]
    pub unsafe fn open(
        &self,
        nonce: &Nonce,
        aad: &[u8],
        (ciphertext, tag): (&[u8], &Tag),
        output: *mut u8,
    ) -> bool {
        // SAFETY: The context is initialized, the caller vouches for `output`, and each other pointer
        // comes with the length of its slice.
        let result = unsafe {
            sys::EVP_AEAD_CTX_open_gather(
                self.0.as_ptr(),
                output,
                nonce.as_ptr(),
                NONCE_BYTES,
                ciphertext.as_ptr(),
                ciphertext.len(),
                tag.as_ptr(),
                TAG_BYTES,
                aad.as_ptr(),
                aad.len(),
            )
        };
        result == 1
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: The context is initialized or zeroed, and is not used again.
        unsafe { sys::EVP_AEAD_CTX_cleanup(self.0.as_mut_ptr()) };
        erase_memory(&mut self.0);
    }
}

/// Zeroizes `memory` in a way that the compiler keeps.
pub fn erase_memory<T>(memory: &mut MaybeUninit<T>) {
    // SAFETY: The memory is writable, and may hold any bytes.
    unsafe { sys::OPENSSL_cleanse(memory.as_mut_ptr().cast(), size_of::<T>()) }
}
