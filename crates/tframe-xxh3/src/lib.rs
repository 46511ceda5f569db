//! XXH3-64 with the default secret, with the AVX-512 path that `twox-hash` lacks.
//!
//! Selecting that path takes one `unsafe` call, which `tframe-proto` forbids in its own code.

use twox_hash::XxHash3_64;

/// Returns the XXH3-64 hash of `bytes`.
#[inline(always)]
pub fn hash_bytes(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "calls a function that needs a CPU feature")]
    if bytes.len() >= avx512::MIN_BYTES && avx512::is_preferred() {
        // SAFETY: `is_preferred` has detected an extension of AVX-512F.
        return unsafe { avx512::hash_bytes(bytes) };
    }
    hash_portably(bytes)
}

#[inline(never)]
fn hash_portably(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    /// XXH3 has other algorithms for shorter inputs.
    pub const MIN_BYTES: usize = 241;
    const STRIPE_BYTES: usize = 64;
    const STRIPES_PER_BLOCK: usize = 16;
    const PRIME32_1: u64 = 0x9e37_79b1;
    const PRIME64_1: u64 = 0x9e37_79b1_85eb_ca87;
    const INITIAL_LANES: [u64; 8] = [
        0xc2b2_ae3d,
        PRIME64_1,
        0xc2b2_ae3d_27d4_eb4f,
        0x1656_67b1_9e37_79f9,
        0x85eb_ca77_c2b2_ae63,
        0x85eb_ca77,
        0x27d4_eb2f_1656_67c5,
        PRIME32_1,
    ];
    const SECRET: [u8; 192] = [
        0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad,
        0x1c, 0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3,
        0x67, 0x1f, 0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc,
        0xff, 0x72, 0x21, 0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6,
        0x81, 0x3a, 0x26, 0x4c, 0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65,
        0x8b, 0x1b, 0x53, 0x2e, 0xa3, 0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19,
        0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8, 0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9,
        0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d, 0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31,
        0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64, 0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb,
        0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb, 0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0,
        0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e, 0x2b, 0x16, 0xbe, 0x58, 0x7d,
        0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce, 0x45, 0xcb, 0x3a, 0x8f,
        0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
    ];
    /// Offsets in `SECRET`.
    const SCRAMBLE_OFFSET: usize = 128;
    const LAST_STRIPE_OFFSET: usize = 121;
    const MERGE_OFFSET: usize = 11;

    /// Processors that have AVX-512 without VBMI lower their clock rate when it is used.
    #[inline]
    pub fn is_preferred() -> bool {
        is_x86_feature_detected!("avx512vbmi")
    }

    #[inline(always)]
    fn read_lanes(bytes: &[u8]) -> [u64; 8] {
        let (words, _) = bytes[..STRIPE_BYTES].as_chunks();
        std::array::from_fn(|index| u64::from_le_bytes(words[index]))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn create_vector(lanes: [u64; 8]) -> __m512i {
        let [a, b, c, d, e, f, g, h] = lanes.map(u64::cast_signed);
        _mm512_setr_epi64(a, b, c, d, e, f, g, h)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn add_stripes(state: __m512i, stripes: &[[u8; STRIPE_BYTES]], secret: &[u8]) -> __m512i {
        // Separate sums are independent dependency chains.
        let (mut data_sum, mut product_sum) = (_mm512_setzero_si512(), _mm512_setzero_si512());
        for (index, stripe) in stripes.iter().enumerate() {
            let data = create_vector(read_lanes(stripe));
            let keyed = _mm512_xor_si512(data, create_vector(read_lanes(&secret[8 * index..])));
            let product = _mm512_mul_epu32(keyed, _mm512_srli_epi64::<32>(keyed));
            data_sum = _mm512_add_epi64(data_sum, data);
            product_sum = _mm512_add_epi64(product_sum, product);
        }
        let swapped = _mm512_shuffle_epi32::<_MM_PERM_BADC>(data_sum);
        _mm512_add_epi64(state, _mm512_add_epi64(product_sum, swapped))
    }

    /// Consumes the first `N` of `stripes`, if there are as many.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn add_run<const N: usize>(
        state: __m512i,
        stripes: &mut &[[u8; STRIPE_BYTES]],
        secret: &mut &[u8],
    ) -> __m512i {
        let Some((run, rest)) = stripes.split_first_chunk::<N>() else {
            return state;
        };
        let state = add_stripes(state, run, secret);
        (*stripes, *secret) = (rest, &secret[8 * N..]);
        state
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn scramble_state(state: __m512i) -> __m512i {
        let secret = create_vector(read_lanes(&SECRET[SCRAMBLE_OFFSET..]));
        let keyed = _mm512_xor_si512(
            _mm512_xor_si512(state, _mm512_srli_epi64::<47>(state)),
            secret,
        );
        _mm512_mullox_epi64(keyed, create_vector([PRIME32_1; 8]))
    }

    /// `bytes` has at least `MIN_BYTES`.
    #[target_feature(enable = "avx512f")]
    pub fn hash_bytes(bytes: &[u8]) -> u64 {
        assert!(bytes.len() >= MIN_BYTES);
        let (mut stripes, _) = bytes[..bytes.len() - 1].as_chunks::<STRIPE_BYTES>();
        let mut state = create_vector(INITIAL_LANES);
        while let Some((block, rest)) = stripes.split_first_chunk::<STRIPES_PER_BLOCK>() {
            (state, stripes) = (scramble_state(add_stripes(state, block, &SECRET)), rest);
        }
        // Runs of constant lengths are unrolled, which halves the instructions per stripe.
        let mut secret = &SECRET[..];
        state = add_run::<8>(state, &mut stripes, &mut secret);
        state = add_run::<4>(state, &mut stripes, &mut secret);
        state = add_run::<2>(state, &mut stripes, &mut secret);
        state = add_run::<1>(state, &mut stripes, &mut secret);
        let (final_stripe, _) = bytes[bytes.len() - STRIPE_BYTES..].as_chunks();
        state = add_stripes(state, final_stripe, &SECRET[LAST_STRIPE_OFFSET..]);

        let keyed = _mm512_xor_si512(state, create_vector(read_lanes(&SECRET[MERGE_OFFSET..])));
        let mut hash = (bytes.len() as u64).wrapping_mul(PRIME64_1);
        for pair in [
            _mm512_extracti32x4_epi32::<0>(keyed),
            _mm512_extracti32x4_epi32::<1>(keyed),
            _mm512_extracti32x4_epi32::<2>(keyed),
            _mm512_extracti32x4_epi32::<3>(keyed),
        ] {
            let (low, high) = (
                _mm_extract_epi64::<0>(pair) as u64,
                _mm_extract_epi64::<1>(pair) as u64,
            );
            let product = u128::from(low) * u128::from(high);
            hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
        }
        hash = (hash ^ hash >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
        hash ^ hash >> 32
    }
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
                hash_bytes(input),
                XxHash3_64::oneshot(input),
                "length {length}"
            );
        }
    }
}
