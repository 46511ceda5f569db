//! XXH3-64 with the default secret. It has the AVX-512 path that `twox-hash` lacks, and both that and
//! the AVX2 path are unrolled for the lengths of short records.
//!
//! Selecting a path takes an `unsafe` call, which `tframe-proto` forbids in its own code.

#[cfg(target_arch = "x86_64")]
mod algorithm;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use twox_hash::XxHash3_64;

/// Returns the XXH3-64 hash of `bytes`.
#[inline(always)]
pub fn hash_bytes(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "calls a function that needs a CPU feature")]
    if bytes.len() >= algorithm::MIN_BYTES && avx512::is_preferred() {
        // SAFETY: `is_preferred` has detected an extension of AVX-512F.
        return unsafe { avx512::hash_bytes(bytes) };
    }
    hash_without_avx512(bytes)
}

#[inline(never)]
fn hash_without_avx512(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "calls a function that needs a CPU feature")]
    if bytes.len() >= algorithm::MIN_BYTES && is_x86_feature_detected!("avx2") {
        // SAFETY: The processor has AVX2.
        return unsafe { avx2::hash_bytes(bytes) };
    }
    hash_portably(bytes)
}

#[inline(never)]
fn hash_portably(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_equals_the_reference_at_every_length() {
        let mut bytes = vec![0; 66_000];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        for length in (0..9000).chain(65_400..65_600) {
            let input = &bytes[length % 67..][..length];
            assert_eq!(
                [hash_bytes(input), hash_without_avx512(input)],
                [XxHash3_64::oneshot(input); 2],
                "length {length}"
            );
        }
    }
}
