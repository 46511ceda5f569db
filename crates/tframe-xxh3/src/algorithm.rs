//! XXH3 for long inputs, over any vector type of eight 64-bit lanes.

/// XXH3 has other algorithms for shorter inputs.
pub const MIN_BYTES: usize = 241;
pub const STRIPE_BYTES: usize = 64;
pub const STRIPES_PER_BLOCK: usize = 16;
pub const PRIME32_1: u64 = 0x9e37_79b1;
pub const PRIME64_1: u64 = 0x9e37_79b1_85eb_ca87;
pub const INITIAL_LANES: [u64; 8] = [
    0xc2b2_ae3d,
    PRIME64_1,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x85eb_ca77,
    0x27d4_eb2f_1656_67c5,
    PRIME32_1,
];
pub const SECRET: [u8; 192] = [
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c,
    0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f,
    0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21,
    0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c,
    0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65, 0x8b, 0x1b, 0x53, 0x2e, 0xa3,
    0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19, 0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8,
    0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d,
    0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64,
    0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb,
    0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e,
    0x2b, 0x16, 0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce,
    0x45, 0xcb, 0x3a, 0x8f, 0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
];
/// Offsets in `SECRET`.
pub const SCRAMBLE_OFFSET: usize = 128;
pub const LAST_STRIPE_OFFSET: usize = 121;
pub const MERGE_OFFSET: usize = 11;

#[inline(always)]
pub fn read_lanes(bytes: &[u8]) -> [u64; 8] {
    let (words, _) = bytes[..STRIPE_BYTES].as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}

/// Returns the hash of `length` bytes from the final `lanes`, which are already keyed.
#[inline(always)]
pub fn merge_lanes(lanes: [u64; 8], length: usize) -> u64 {
    let mut hash = (length as u64).wrapping_mul(PRIME64_1);
    // One store and eight loads take half the instructions of extracting each lane.
    for &[low, high] in std::hint::black_box(&lanes).as_chunks().0 {
        let product = u128::from(low) * u128::from(high);
        hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
    }
    hash = (hash ^ hash >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    hash ^ hash >> 32
}

/// Defines `hash_bytes` from the module's `Vector` and its operations. A generic function could not
/// have a different `target_feature` for each.
macro_rules! define_hash {
    ($feature:literal) => {
        #[inline]
        #[target_feature(enable = $feature)]
        fn add_stripes<const N: usize>(
            mut state: Vector,
            stripes: &[[u8; STRIPE_BYTES]; N],
            secret: &[u8],
        ) -> Vector {
            let mut data_sum = create_vector([0; 8]);
            for (index, stripe) in stripes.iter().enumerate() {
                let data = create_vector(read_lanes(stripe));
                let keyed = xor_lanes(data, create_vector(read_lanes(&secret[8 * index..])));
                data_sum = add_lanes(data_sum, data);
                state = add_lanes(state, multiply_halves(keyed));
            }
            add_lanes(state, swap_pairs(data_sum))
        }

        /// Consumes the first `N` of `stripes`, if there are as many.
        #[inline]
        #[target_feature(enable = $feature)]
        fn add_run<const N: usize>(
            state: Vector,
            stripes: &mut &[[u8; STRIPE_BYTES]],
            secret: &mut &[u8],
        ) -> Vector {
            let Some((run, rest)) = stripes.split_first_chunk::<N>() else {
                return state;
            };
            let state = add_stripes(state, run, secret);
            (*stripes, *secret) = (rest, &secret[8 * N..]);
            state
        }

        /// `bytes` has at least `MIN_BYTES`.
        #[target_feature(enable = $feature)]
        pub fn hash_bytes(bytes: &[u8]) -> u64 {
            assert!(bytes.len() >= MIN_BYTES);
            let read_secret = |offset: usize| create_vector(read_lanes(&SECRET[offset..]));
            let (mut stripes, _) = bytes[..bytes.len() - 1].as_chunks::<STRIPE_BYTES>();
            let mut state = create_vector(INITIAL_LANES);
            while let Some((block, rest)) = stripes.split_first_chunk::<STRIPES_PER_BLOCK>() {
                state = add_stripes(state, block, &SECRET);
                (state, stripes) = (scramble_state(state, read_secret(SCRAMBLE_OFFSET)), rest);
            }
            // Runs of constant lengths are unrolled, which halves the instructions per stripe.
            let mut secret = &SECRET[..];
            state = add_run::<8>(state, &mut stripes, &mut secret);
            state = add_run::<4>(state, &mut stripes, &mut secret);
            state = add_run::<2>(state, &mut stripes, &mut secret);
            state = add_run::<1>(state, &mut stripes, &mut secret);
            (stripes, _) = bytes[bytes.len() - STRIPE_BYTES..].as_chunks();
            state = add_run::<1>(state, &mut stripes, &mut &SECRET[LAST_STRIPE_OFFSET..]);
            let keyed = xor_lanes(state, read_secret(MERGE_OFFSET));
            merge_lanes(extract_lanes(keyed), bytes.len())
        }
    };
}

pub(crate) use define_hash;
