//! The vector operations of XXH3 with AVX-512.

use std::arch::x86_64::*;

use crate::algorithm::*;

type Vector = __m512i;

define_hash!("avx512f");

/// Processors that have AVX-512 without VBMI lower their clock rate when it is used.
#[inline]
pub fn is_preferred() -> bool {
    is_x86_feature_detected!("avx512vbmi")
}

#[inline]
#[target_feature(enable = "avx512f")]
fn create_vector(lanes: [u64; 8]) -> Vector {
    let [a, b, c, d, e, f, g, h] = lanes.map(u64::cast_signed);
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn extract_lanes(vector: Vector) -> [u64; 8] {
    crate::avx2::extract_lanes([
        _mm512_castsi512_si256(vector),
        _mm512_extracti64x4_epi64::<1>(vector),
    ])
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_lanes(left: Vector, right: Vector) -> Vector {
    _mm512_add_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn xor_lanes(left: Vector, right: Vector) -> Vector {
    _mm512_xor_si512(left, right)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn multiply_halves(vector: Vector) -> Vector {
    _mm512_mul_epu32(vector, _mm512_srli_epi64::<32>(vector))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn swap_pairs(vector: Vector) -> Vector {
    _mm512_shuffle_epi32::<_MM_PERM_BADC>(vector)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn scramble_state(state: Vector, secret: Vector) -> Vector {
    let keyed = xor_lanes(xor_lanes(state, _mm512_srli_epi64::<47>(state)), secret);
    _mm512_mullox_epi64(keyed, create_vector([PRIME32_1; 8]))
}
