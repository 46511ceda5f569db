//! Cache hints. With hundreds of busy peers their state does not stay in a core's cache, and
//! without hints each cache miss waits for the previous one.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the `length` bytes at `start`, which need not be initialized.
#[inline(always)]
pub fn prefetch_bytes(start: *const u8, length: usize) {
    for offset in (0..length).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}

/// Starts to load `value`.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    // The value need not start on a cache line.
    prefetch_bytes(
        std::ptr::from_ref(value).cast(),
        size_of::<T>() + CACHE_LINE_BYTES - 8,
    );
}

/// Starts to load the first cache line of `slice[index]`. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    if let Some(element) = slice.get(index) {
        prefetch_bytes(std::ptr::from_ref(element).cast(), 1);
    }
}

/// Starts to load the first `half` of `value` if that is 0, and the second if it is 1.
#[inline(always)]
pub fn prefetch_half<T>(value: &T, half: usize) {
    let length =
        (size_of::<T>() + CACHE_LINE_BYTES - 8).div_ceil(2 * CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
    prefetch_bytes(
        std::ptr::from_ref(value)
            .cast::<u8>()
            .wrapping_add(half * length),
        length,
    );
}
