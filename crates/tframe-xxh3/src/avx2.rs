//! The vector operations of XXH3 with AVX2.

use std::arch::x86_64::*;

use crate::algorithm::*;

type Vector = [__m256i; 2];

define_hash!("avx2");

#[inline]
#[target_feature(enable = "avx2")]
fn create_vector(lanes: [u64; 8]) -> Vector {
    let [a, b, c, d, e, f, g, h] = lanes.map(u64::cast_signed);
    [
        _mm256_setr_epi64x(a, b, c, d),
        _mm256_setr_epi64x(e, f, g, h),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn extract_lanes(vector: Vector) -> [u64; 8] {
    [
        _mm256_extract_epi64::<0>(vector[0]),
        _mm256_extract_epi64::<1>(vector[0]),
        _mm256_extract_epi64::<2>(vector[0]),
        _mm256_extract_epi64::<3>(vector[0]),
        _mm256_extract_epi64::<0>(vector[1]),
        _mm256_extract_epi64::<1>(vector[1]),
        _mm256_extract_epi64::<2>(vector[1]),
        _mm256_extract_epi64::<3>(vector[1]),
    ]
    .map(i64::cast_unsigned)
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_lanes(left: Vector, right: Vector) -> Vector {
    [
        _mm256_add_epi64(left[0], right[0]),
        _mm256_add_epi64(left[1], right[1]),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
fn xor_lanes(left: Vector, right: Vector) -> Vector {
    [
        _mm256_xor_si256(left[0], right[0]),
        _mm256_xor_si256(left[1], right[1]),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_halves(vector: Vector) -> Vector {
    [
        _mm256_mul_epu32(vector[0], _mm256_srli_epi64::<32>(vector[0])),
        _mm256_mul_epu32(vector[1], _mm256_srli_epi64::<32>(vector[1])),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
fn swap_pairs(vector: Vector) -> Vector {
    [
        _mm256_shuffle_epi32::<0b0100_1110>(vector[0]),
        _mm256_shuffle_epi32::<0b0100_1110>(vector[1]),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
fn scramble_state(state: Vector, secret: Vector) -> Vector {
    let shifted = [
        _mm256_srli_epi64::<47>(state[0]),
        _mm256_srli_epi64::<47>(state[1]),
    ];
    let keyed = xor_lanes(xor_lanes(state, shifted), secret);
    let prime = _mm256_set1_epi64x(PRIME32_1.cast_signed());
    let multiply_lanes = |lanes| {
        let high = _mm256_mul_epu32(_mm256_srli_epi64::<32>(lanes), prime);
        _mm256_add_epi64(
            _mm256_mul_epu32(lanes, prime),
            _mm256_slli_epi64::<32>(high),
        )
    };
    [multiply_lanes(keyed[0]), multiply_lanes(keyed[1])]
}
