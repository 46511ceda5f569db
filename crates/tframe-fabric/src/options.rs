//! TCP options.

use std::ops::Range;

pub(crate) const END: u8 = 0;
pub(crate) const NOP: u8 = 1;
pub(crate) const MSS: u8 = 2;
pub(crate) const WINDOW_SCALE: u8 = 3;
pub(crate) const SACK_PERMITTED: u8 = 4;
pub(crate) const SACK: u8 = 5;
pub(crate) const TIMESTAMP: u8 = 8;

const CAPACITY: usize = 40;

/// The option bytes of a TCP header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TcpOptions {
    /// Zero from `len` on, so that equal options compare equal.
    bytes: [u8; CAPACITY],
    len: u8,
}

impl Default for TcpOptions {
    fn default() -> Self {
        Self {
            bytes: [0; CAPACITY],
            len: 0,
        }
    }
}

impl TcpOptions {
    /// Copies `bytes` and pads them to a multiple of 4.
    ///
    /// # Panics
    /// If `bytes` is longer than 40.
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let mut options = Self::default();
        if !bytes.is_empty() {
            options.bytes[..bytes.len()].copy_from_slice(bytes);
            options.len = bytes.len().next_multiple_of(4) as u8;
        }
        options
    }

    /// Returns the bytes as they are on the wire.
    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }

    /// Returns the range of the first option from `start` on. Parsing ends at a malformed option.
    #[inline]
    fn find_next(&self, mut start: usize) -> Option<Range<usize>> {
        let bytes = self.as_slice();
        while *bytes.get(start)? == NOP {
            start += 1;
        }
        let len = usize::from(*bytes.get(start + 1)?);
        (bytes[start] != END && len >= 2 && start + len <= bytes.len())
            .then_some(start..start + len)
    }

    /// Returns each option's kind and value.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (u8, &[u8])> {
        std::iter::successors(self.find_next(0), |range| self.find_next(range.end))
            .map(|range| (self.bytes[range.start], &self.bytes[range][2..]))
    }

    /// Calls `edit` with each option's kind and value. An option for which it returns `false` is
    /// overwritten with NOPs.
    #[inline]
    pub(crate) fn retain_mut(&mut self, mut edit: impl FnMut(u8, &mut [u8]) -> bool) {
        let mut start = 0;
        while let Some(range) = self.find_next(start) {
            start = range.end;
            let option = &mut self.bytes[range];
            if !edit(option[0], &mut option[2..]) {
                option.fill(NOP);
            }
        }
    }
}
