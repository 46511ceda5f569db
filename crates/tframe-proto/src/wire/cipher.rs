//! The AEAD of sealed paths, and its key schedule. No other file names the cryptography provider.
//!
//! A nonce is a position, and a key's generation is that position's high bits. So neither travels
//! on the wire, and a key update needs no message. See `journal/sealed-records.md`.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use aws_lc_rs::{digest, hkdf};
use tframe_aead::NONCE_BYTES;
use zeroize::Zeroizing;

use crate::collections::prefetch_bytes;

/// Length of the authentication tag that ends each sealed unit.
pub const MAC_BYTES: usize = tframe_aead::TAG_BYTES;

/// Length of the cipher's block, which divides `MAC_BYTES`. A partial last block adds a tenth to the time of a segment.
pub const BLOCK_BYTES: usize = 16;

const SECRET_BYTES: usize = 32;
const MAX_KEY_BYTES: usize = 32;
const KEY_LABEL: &[u8] = b"tframe keys";
/// One key protects 4 GiB.
const GENERATION_BITS: u32 = 32;
/// After this many failures a direction opens nothing more, so its sender stalls and replaces the path.
const MAX_FAILURE_COUNT: u64 = 1 << 32;

/// The authentication tag of one sealed unit.
pub type Mac = [u8; MAC_BYTES];
type Secret = Zeroizing<[u8; SECRET_BYTES]>;

/// The AEAD of a sealed path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CipherSuite {
    /// AES-128-GCM.
    Aes128Gcm,
    /// AES-256-GCM.
    Aes256Gcm,
}

/// Sees every encryption of a path, so that a test can detect a repeated nonce.
pub trait SealObserver: Send + Sync {
    /// Reports that the key whose SHA-256 hash is `key_hash` produced `mac` with `nonce`.
    fn record_seal(&self, key_hash: [u8; 32], nonce: [u8; NONCE_BYTES], mac: Mac);
}

#[derive(Clone)]
struct KeySettings {
    suite: CipherSuite,
    generation_bits: u32,
    observer: Option<Arc<dyn SealObserver>>,
}

/// The keying material of one kernel connection, and of the flow that continues it.
///
/// Both sides must hold the same bytes, and no other connection may ever have them, because every
/// path counts its nonces from 0. So this type is not `Clone`, and a handshake consumes it.
pub struct PathSecrets {
    bytes: Box<Zeroizing<[u8; Self::LENGTH]>>,
    settings: KeySettings,
}

impl PathSecrets {
    /// The label for the TLS exporter (RFC 8446, section 7.5). Its context is the two offers.
    pub const EXPORTER_LABEL: &[u8] = b"EXPORTER-tframe";
    /// The number of bytes to export.
    pub const LENGTH: usize = 4 * SECRET_BYTES;

    /// Returns the secrets that `export` writes, in memory that is zeroized afterwards.
    pub fn export_with<E>(
        suite: CipherSuite,
        export: impl FnOnce(&mut [u8; Self::LENGTH]) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut bytes = Box::new(Zeroizing::new([0; Self::LENGTH]));
        export(&mut bytes)?;
        let settings = KeySettings {
            suite,
            generation_bits: GENERATION_BITS,
            observer: None,
        };
        Ok(Self { bytes, settings })
    }

    /// For tests: updates the keys every `1 << generation_bits` bytes. Both sides must agree.
    #[doc(hidden)]
    pub fn with_generation_bits(mut self, generation_bits: u32) -> Self {
        self.settings.generation_bits = generation_bits.min(GENERATION_BITS);
        self
    }

    /// For tests: reports each encryption to `observer`.
    #[doc(hidden)]
    pub fn with_observer(mut self, observer: Arc<dyn SealObserver>) -> Self {
        self.settings.observer = Some(observer);
        self
    }

    /// For tests: returns the suite, and the SHA-256 hash of the keying material.
    #[doc(hidden)]
    pub fn compute_fingerprint(&self) -> (CipherSuite, [u8; 32]) {
        (self.settings.suite, compute_hash(&**self.bytes))
    }

    /// Returns one side's ciphers for the stream and for the flow.
    pub(crate) fn into_ciphers(self, is_initiator: bool) -> [Box<Ciphers>; 2] {
        let secrets = self.bytes.as_chunks::<SECRET_BYTES>().0;
        let create_schedule = |index| KeySchedule::new(&secrets[index], self.settings.clone());
        [0, 2].map(|first_index| {
            Box::new(Ciphers {
                sealer: Sealer {
                    keys: create_schedule(first_index + usize::from(!is_initiator)),
                    unused_position: 0,
                },
                opener: Opener {
                    keys: create_schedule(first_index + usize::from(is_initiator)),
                    failure_count: 0,
                },
            })
        })
    }
}

impl fmt::Debug for PathSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("PathSecrets")
            .finish_non_exhaustive()
    }
}

/// Both directions of one stream or flow.
pub struct Ciphers {
    pub sealer: Sealer,
    pub opener: Opener,
}

impl Ciphers {
    /// Starts to load the current key of each direction.
    #[inline(always)]
    pub fn prefetch_keys(&self) {
        self.opener.keys.prefetch_key();
        self.sealer.prefetch_key();
    }
}

/// One generation's key.
struct Key {
    aead: tframe_aead::Key,
    /// Its first 8 bytes and its last 4, little-endian.
    iv: Zeroizing<(u64, u32)>,
    observer: Option<Box<KeyObserver>>,
}

/// An observer, and the hash by which it knows a key.
type KeyObserver = (Arc<dyn SealObserver>, [u8; 32]);

fn compute_hash(bytes: &[u8]) -> [u8; 32] {
    let hash = digest::digest(&digest::SHA256, bytes);
    hash.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

struct ExpansionLength;

impl hkdf::KeyType for ExpansionLength {
    fn len(&self) -> usize {
        MAX_KEY_BYTES + NONCE_BYTES + SECRET_BYTES
    }
}

impl Key {
    /// Returns the key of `secret`, and replaces that with the next generation's.
    fn derive_next(secret: &mut Secret, settings: &KeySettings) -> Self {
        let mut output = Zeroizing::new([0; MAX_KEY_BYTES + NONCE_BYTES + SECRET_BYTES]);
        hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &**secret)
            .expand(&[KEY_LABEL], ExpansionLength)
            .and_then(|material| material.fill(&mut *output))
            .expect("the length is within HKDF's limit");
        let (key, rest) = output.split_at(MAX_KEY_BYTES);
        let (iv, next_secret) = rest.split_at(NONCE_BYTES);
        secret.copy_from_slice(next_secret);
        let iv = (iv.iter()).rfold(0, |value, &byte| value << 8 | u128::from(byte));
        let key = match settings.suite {
            CipherSuite::Aes128Gcm => &key[..16],
            CipherSuite::Aes256Gcm => key,
        };
        Self {
            aead: tframe_aead::Key::new(key),
            iv: Zeroizing::new((iv as u64, (iv >> 64) as u32)),
            observer: (settings.observer.clone())
                .map(|observer| Box::new((observer, compute_hash(key)))),
        }
    }

    /// It is stored in the two words in which it is loaded. A load across two stores would wait for all earlier ones.
    #[inline(always)]
    fn build_nonce(&self, position: u64) -> [u8; NONCE_BYTES] {
        let (mut nonce, position) = ([0; NONCE_BYTES], position.swap_bytes());
        nonce[..8].copy_from_slice(&(self.iv.0 ^ position << 32).to_le_bytes());
        nonce[8..].copy_from_slice(&(self.iv.1 ^ (position >> 32) as u32).to_le_bytes());
        nonce
    }

    /// Appends the ciphertext and the MAC to `output`, and returns the MAC.
    #[inline(always)]
    fn seal(&self, position: u64, aad: &[u8], plaintext: &[u8], output: &mut Vec<u8>) -> Mac {
        let nonce = self.build_nonce(position);
        self.report_seal(nonce, self.aead.seal_append(&nonce, aad, plaintext, output))
    }

    fn seal_in_place(&self, position: u64, aad: &[u8], data: &mut [u8]) -> Mac {
        let nonce = self.build_nonce(position);
        self.report_seal(nonce, self.aead.seal_in_place(&nonce, aad, data))
    }

    /// Returns `mac`.
    #[inline(always)]
    fn report_seal(&self, nonce: [u8; NONCE_BYTES], mac: Mac) -> Mac {
        if let Some((observer, key_hash)) = self.observer.as_deref() {
            std::hint::cold_path();
            observer.record_seal(*key_hash, nonce, mac);
        }
        mac
    }
}

/// The keys of one direction, from the oldest generation that is still needed.
struct KeySchedule {
    oldest_key: Key,
    /// The positions that `oldest_key` protects.
    positions: std::ops::Range<u64>,
    later: Box<LaterKeys>,
}

/// The part of a [`KeySchedule`] that only a key update reads.
struct LaterKeys {
    /// Derived on demand. A flow's window is far below 4 GiB, so only tests have more than one.
    keys: VecDeque<Key>,
    next_secret: Secret,
    settings: KeySettings,
}

impl LaterKeys {
    fn derive_key(&mut self) -> Key {
        Key::derive_next(&mut self.next_secret, &self.settings)
    }
}

impl KeySchedule {
    fn new(secret: &[u8; SECRET_BYTES], settings: KeySettings) -> Self {
        let mut later = Box::new(LaterKeys {
            keys: VecDeque::new(),
            next_secret: Zeroizing::new(*secret),
            settings,
        });
        Self {
            oldest_key: later.derive_key(),
            positions: 0..1 << later.settings.generation_bits,
            later,
        }
    }

    #[inline(always)]
    fn prefetch_key(&self) {
        let address = self.oldest_key.aead.get_address();
        prefetch_bytes(address, tframe_aead::EXPANDED_KEY_BYTES);
    }

    /// Returns `None` if the key has been discarded.
    #[inline(always)]
    fn get_key(&mut self, position: u64) -> Option<&Key> {
        if self.positions.contains(&position) {
            Some(&self.oldest_key)
        } else {
            self.get_later_key(position)
        }
    }

    #[cold]
    fn get_later_key(&mut self, position: u64) -> Option<&Key> {
        let distance = position.checked_sub(self.positions.end)?;
        let index = (distance >> self.later.settings.generation_bits) as usize;
        while self.later.keys.len() <= index {
            let key = self.later.derive_key();
            self.later.keys.push_back(key);
        }
        self.later.keys.get(index)
    }

    #[inline(always)]
    fn discard_keys_below(&mut self, position: u64) {
        while position >= self.positions.end {
            self.discard_oldest_key();
        }
    }

    #[cold]
    fn discard_oldest_key(&mut self) {
        self.oldest_key = (self.later.keys.pop_front()).unwrap_or_else(|| self.later.derive_key());
        let start = self.positions.end;
        self.positions = start..start + (1 << self.later.settings.generation_bits);
    }
}

/// Encrypts one direction. Two plaintexts under one nonce would disclose the authentication key, so
/// every build checks that this cannot happen, before the second ciphertext is sent.
pub struct Sealer {
    keys: KeySchedule,
    /// No unit has been sealed at this position or above.
    unused_position: u64,
}

impl Sealer {
    /// Appends the ciphertext and the MAC of a new unit to `output`, and returns the MAC.
    #[inline(always)]
    pub fn seal(
        &mut self,
        position: u64,
        aad: &[u8],
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> Mac {
        self.claim_position(position)
            .seal(position, aad, plaintext, output)
    }

    /// Encrypts the `data` of a new unit, and returns its MAC.
    pub fn seal_in_place(&mut self, position: u64, aad: &[u8], data: &mut [u8]) -> Mac {
        self.claim_position(position)
            .seal_in_place(position, aad, data)
    }

    /// Like `seal`, for a retransmission of the unit that had `mac`. Returns whether it is unchanged.
    /// Otherwise `output` must not be sent.
    #[must_use]
    pub fn seal_again(
        &mut self,
        position: u64,
        aad: &[u8],
        (plaintext, mac): (&[u8], &Mac),
        output: &mut Vec<u8>,
    ) -> bool {
        (self.get_key(position)).seal(position, aad, plaintext, output) == *mac
    }

    /// Starts to load the current key.
    #[inline(always)]
    pub fn prefetch_key(&self) {
        self.keys.prefetch_key();
    }

    /// Returns whether a unit has been sealed with a later key than the oldest.
    #[inline(always)]
    pub fn has_old_key(&self) -> bool {
        self.unused_position > self.keys.positions.end
    }

    /// Returns the key for a new unit at `position`.
    #[inline(always)]
    fn claim_position(&mut self, position: u64) -> &Key {
        assert!(
            position >= self.unused_position,
            "the nonce of position {position} may have been used"
        );
        self.unused_position = position + 1;
        self.get_key(position)
    }

    #[inline(always)]
    fn get_key(&mut self, position: u64) -> &Key {
        (self.keys.get_key(position)).expect("a key is kept while its units are unacknowledged")
    }

    /// Zeroizes the keys that protect only positions below `position`.
    #[inline(always)]
    pub fn discard_keys_below(&mut self, position: u64) {
        self.keys.discard_keys_below(position);
    }
}

/// Authenticates and decrypts one direction.
pub struct Opener {
    keys: KeySchedule,
    failure_count: u64,
}

impl Opener {
    /// Decrypts a unit to an offset in a buffer, which it extends as needed, and returns whether it is
    /// authentic. Otherwise that range of the buffer may be overwritten with zeros.
    ///
    /// The caller limits `position` to its receive window, because it derives the keys up to there.
    #[inline(always)]
    #[must_use]
    pub fn open(
        &mut self,
        position: u64,
        aad: &[u8],
        (ciphertext, mac): (&[u8], &Mac),
        output: (&mut Vec<u8>, usize),
    ) -> bool {
        let is_authentic = self.failure_count < MAX_FAILURE_COUNT
            && self.keys.get_key(position).is_some_and(|key| {
                (key.aead).open(&key.build_nonce(position), aad, (ciphertext, mac), output)
            });
        self.failure_count += u64::from(!is_authentic);
        is_authentic
    }

    /// Zeroizes the keys that protect only positions below `position`.
    #[inline(always)]
    pub fn discard_keys_below(&mut self, position: u64) {
        self.keys.discard_keys_below(position);
    }
}

#[cfg(any(test, feature = "fuzzing"))]
impl PathSecrets {
    /// Returns the secrets of the known answers, whose bytes count up from 0.
    pub(crate) fn create_example(suite: CipherSuite) -> Self {
        let Ok(secrets) = Self::export_with::<std::convert::Infallible>(suite, |bytes| {
            *bytes = std::array::from_fn(|index| index as u8);
            Ok(())
        });
        secrets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GENERATION_BYTES: u64 = 1 << GENERATION_BITS;

    /// Returns the stream's and the flow's ciphers of the initiator, and then those of the responder.
    fn create_sides() -> [[Box<Ciphers>; 2]; 2] {
        [true, false].map(|is_initiator| {
            PathSecrets::create_example(CipherSuite::Aes128Gcm).into_ciphers(is_initiator)
        })
    }

    fn create_direction() -> (Sealer, Opener) {
        let [[_, initiator], [_, responder]] = create_sides();
        (initiator.sealer, responder.opener)
    }

    fn seal_unit(sealer: &mut Sealer, position: u64) -> Vec<u8> {
        let mut unit = Vec::new();
        sealer.seal(position, b"header", b"data", &mut unit);
        unit
    }

    fn open_unit(opener: &mut Opener, position: u64, unit: &[u8]) -> bool {
        let mut plaintext = Vec::new();
        let parts = unit.split_last_chunk().unwrap();
        let is_authentic = opener.open(position, b"header", parts, (&mut plaintext, 0));
        assert_eq!(is_authentic, plaintext == b"data");
        is_authentic
    }

    #[test]
    fn a_unit_opens_only_at_the_peer_and_on_its_own_carrier() {
        for (side, carrier) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let mut sides = create_sides();
            let unit = seal_unit(&mut sides[side][carrier].sealer, 5);
            let results =
                sides.map(|side| side.map(|mut own| open_unit(&mut own.opener, 5, &unit)));
            let mut expected = [[false; 2]; 2];
            expected[1 - side][carrier] = true;
            assert_eq!(results, expected);
        }
    }

    #[test]
    fn a_replay_at_the_same_sequence_number_of_a_later_generation_fails() {
        let (mut sealer, mut opener) = create_direction();
        let unit = seal_unit(&mut sealer, 5);
        assert!(!open_unit(&mut opener, 5 + GENERATION_BYTES, &unit));
        assert!(!open_unit(&mut opener, 6, &unit));
        assert!(open_unit(&mut opener, 5, &unit));
    }

    #[test]
    fn a_key_is_kept_until_its_last_position_has_passed() {
        let (mut sealer, mut opener) = create_direction();
        let positions = [GENERATION_BYTES - 1, GENERATION_BYTES, 3 * GENERATION_BYTES];
        let units = positions.map(|position| seal_unit(&mut sealer, position));
        for (discarded_end, expected) in [
            (GENERATION_BYTES - 1, [true, true, true]),
            (GENERATION_BYTES, [false, true, true]),
            (3 * GENERATION_BYTES, [false, false, true]),
        ] {
            opener.discard_keys_below(discarded_end);
            let results = std::array::from_fn(|index| {
                open_unit(&mut opener, positions[index], &units[index])
            });
            assert_eq!(results, expected);
        }
        assert!(opener.keys.later.keys.is_empty());
    }

    #[test]
    fn nothing_opens_after_the_limit_of_failures() {
        let (mut sealer, mut opener) = create_direction();
        let unit = seal_unit(&mut sealer, 5);
        opener.failure_count = MAX_FAILURE_COUNT - 1;
        let results = [5, 6, 5].map(|position| open_unit(&mut opener, position, &unit));
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    #[should_panic(expected = "nonce of position 5 may have been used")]
    fn a_position_is_not_sealed_twice() {
        let (mut sealer, _) = create_direction();
        seal_unit(&mut sealer, 5);
        seal_unit(&mut sealer, 5);
    }

    #[test]
    fn debug_output_has_no_key_material() {
        let secrets = PathSecrets::create_example(CipherSuite::Aes256Gcm);
        assert_eq!(format!("{secrets:?}"), "PathSecrets { .. }");
    }
}
