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

/// Returns one bit for each cache line that a range covers. Each is an offset from `base`, and a length.
pub const fn select_lines(base: usize, ranges: &[(usize, usize)]) -> u64 {
    let [(offset, length), rest @ ..] = ranges else {
        return 0;
    };
    let start = base + *offset;
    let (first, end) = (
        start / CACHE_LINE_BYTES,
        (start + *length).div_ceil(CACHE_LINE_BYTES),
    );
    ((1 << end) - (1 << first)) | select_lines(base, rest)
}

/// Starts to load the cache lines from `start` that `LINES` selects.
#[inline(always)]
pub fn prefetch_lines<const LINES: u64>(start: *const u8) {
    for index in 0..const { LINES.ilog2() as usize + 1 } {
        if LINES >> index & 1 != 0 {
            prefetch_bytes(start.wrapping_add(index * CACHE_LINE_BYTES), 1);
        }
    }
}

/// Starts to load `value`, which need not be valid.
#[inline(always)]
pub fn prefetch_value<T>(value: *const T) {
    // The value need not start on a cache line.
    let max_offset = CACHE_LINE_BYTES.saturating_sub(align_of::<T>());
    prefetch_bytes(value.cast(), size_of::<T>() + max_offset);
}

/// Starts to load the first cache line of `slice[index]`. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_bytes(slice.as_ptr().wrapping_add(index).cast(), 1);
}

/// Like `prefetch_bytes`, for a `length` that is not a constant. It rounds that up to four cache lines.
#[inline(always)]
pub fn prefetch_range(start: *const u8, length: usize) {
    let mut offset = 0;
    while offset < length {
        prefetch_bytes(start.wrapping_add(offset), 4 * CACHE_LINE_BYTES);
        offset += 4 * CACHE_LINE_BYTES;
    }
}
