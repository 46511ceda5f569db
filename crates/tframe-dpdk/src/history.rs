//! The order in which mbufs entered a driver's ring, which predicts the order in which it next uses
//! them. By then they have left the cache, and drivers prefetch few of them.

use std::ptr;

use crate::ffi::Mbuf;

/// The last `N` mbufs. They belong to the driver, so they are only prefetched.
pub struct MbufHistory<const N: usize> {
    mbufs: Box<[*mut Mbuf; N]>,
    count: usize,
}

impl<const N: usize> Default for MbufHistory<N> {
    fn default() -> Self {
        Self {
            mbufs: Box::new([ptr::null_mut(); N]),
            count: 0,
        }
    }
}

impl<const N: usize> MbufHistory<N> {
    /// Appends `mbuf` and returns its position.
    #[inline(always)]
    pub fn push(&mut self, mbuf: *mut Mbuf) -> usize {
        self.mbufs[self.count % N] = mbuf;
        self.count += 1;
        self.count - 1
    }

    /// Appends `mbufs`.
    #[inline]
    pub fn extend(&mut self, mbufs: &[*mut Mbuf]) {
        if let Some(target) = self.mbufs[self.count % N..].get_mut(..mbufs.len()) {
            target.copy_from_slice(mbufs);
            self.count += mbufs.len();
        } else {
            mbufs.iter().for_each(|&mbuf| _ = self.push(mbuf));
        }
    }

    /// Returns the latest mbuf whose position equals `position` modulo `N`.
    #[inline(always)]
    pub fn get(&self, position: usize) -> *mut Mbuf {
        self.mbufs[position % N]
    }

    /// Returns the latest position of `mbuf`.
    pub fn find_position(&self, mbuf: *mut Mbuf) -> Option<usize> {
        (self.count.saturating_sub(N)..self.count).rfind(|&position| self.get(position) == mbuf)
    }
}
