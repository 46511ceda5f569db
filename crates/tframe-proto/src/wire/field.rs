//! Variable-length integers (RFC 9000, section 16) and byte strings.

/// The largest variable-length integer.
pub const MAX_INTEGER: u64 = (1 << 62) - 1;

/// Encodes `value` at the start of `target`, which has room for 8 bytes, and returns its length.
#[inline(always)]
pub(super) fn encode_integer(target: &mut [u8], value: u64) -> usize {
    let (length, word) = match value {
        0..0x40 => (1, value << 56),
        0x40..0x4000 => (2, value << 48 | 1 << 62),
        0x4000..0x4000_0000 => (4, value << 32 | 2 << 62),
        _ => (8, value | !MAX_INTEGER),
    };
    target[..8].copy_from_slice(&word.to_be_bytes());
    length
}

pub(super) fn write_integer(buffer: &mut Vec<u8>, value: u64) {
    let mut bytes = [0; 8];
    let length = encode_integer(&mut bytes, value);
    buffer.extend_from_slice(&bytes[..length]);
}

#[inline(always)]
pub(super) fn write_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    write_integer(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

/// Decodes the frames of one record.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[cfg(any(test, feature = "fuzzing"))]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub(super) fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*array)
    }

    #[inline(always)]
    pub(super) fn read_integer(&mut self) -> Option<u64> {
        // Comparisons take fewer instructions than the jump table of a `match`.
        let first = *self.0.first()?;
        Some(if first < 0x80 {
            if first < 0x40 {
                u8::from_be_bytes(self.read_array()?).into()
            } else {
                (u16::from_be_bytes(self.read_array()?) & 0x3fff).into()
            }
        } else if first < 0xc0 {
            (u32::from_be_bytes(self.read_array()?) & 0x3fff_ffff).into()
        } else {
            u64::from_be_bytes(self.read_array()?) & MAX_INTEGER
        })
    }

    #[inline(always)]
    pub(super) fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length = usize::try_from(self.read_integer()?).ok()?;
        self.0.split_off(..length)
    }
}
