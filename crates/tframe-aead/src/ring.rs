//! AES-GCM of ring, which works only in place.

use std::mem::MaybeUninit;

use ring::aead::{self, AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, UnboundKey};

use crate::{Nonce, Tag};

/// It is initialized until it is dropped. ring does not zeroize its keys.
#[repr(C, align(64))]
pub struct Context(MaybeUninit<LessSafeKey>);

const _: () = assert!(
    !std::mem::needs_drop::<LessSafeKey>(),
    "Context erases and prefetches only a key that owns no other memory"
);

impl Context {
    pub fn new(key: &[u8]) -> Box<Self> {
        let algorithm = match key.len() {
            16 => &AES_128_GCM,
            _ => &AES_256_GCM,
        };
        let key = UnboundKey::new(algorithm, key).expect("the key has the algorithm's length");
        Box::new(Self(MaybeUninit::new(LessSafeKey::new(key))))
    }

    #[inline(always)]
    fn get_key(&self) -> &LessSafeKey {
        // SAFETY: Only `drop` overwrites the key.
        unsafe { self.0.assume_init_ref() }
    }

    #[inline(always)]
    pub fn seal(&self, nonce: &Nonce, aad: &[u8], data: &mut [u8]) -> Tag {
        let nonce = aead::Nonce::assume_unique_for_key(*nonce);
        let tag = (self.get_key())
            .seal_in_place_separate_tag(nonce, Aad::from(aad), data)
            .expect("a message is within the length limit of AES-GCM");
        tag.as_ref().try_into().expect("a tag has 16 bytes")
    }

    /// Decrypts `data`, and returns whether `tag` is authentic. Otherwise it writes zeros.
    #[inline(always)]
    pub fn open(&self, nonce: &Nonce, aad: &[u8], data: &mut [u8], tag: &Tag) -> bool {
        let nonce = aead::Nonce::assume_unique_for_key(*nonce);
        (self.get_key())
            .open_in_place_separate_tag(nonce, Aad::from(aad), (*tag).into(), data, 0..)
            .is_ok()
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        crate::aws_lc::erase_memory(&mut self.0);
    }
}
