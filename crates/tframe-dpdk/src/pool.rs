//! Packet buffers that one queue owns.
//!
//! DPDK's own pools are fast only on threads that are registered with the EAL, and an engine runs on
//! any thread. This pool is a stack without synchronization, so it also reuses the buffer that was
//! most recently in the cache.

use std::ffi::{CString, c_int, c_uint, c_void};
use std::{io, ptr};

use crate::ffi::{self, AddObject, HEADROOM_BYTES, Mbuf, Mempool, MempoolOperations, ObjectSize};

use crate::history::MbufHistory;

/// More than a receive ring and what a driver stages beside it.
pub type PostedMbufs = MbufHistory<8192>;
/// Room for `rte_pktmbuf_pool_private`.
const PRIVATE_BYTES: c_uint = 64;
/// From the start of an mbuf to its data.
pub const DATA_OFFSET: usize = size_of::<Mbuf>() + HEADROOM_BYTES;

pub static OPERATIONS: MempoolOperations = MempoolOperations {
    name: *b"tframe_single_threaded_stack\0\0\0\0",
    allocate: accept_pool,
    free: 0,
    enqueue: push_mbufs,
    dequeue: pop_mbufs,
    get_count: count_mbufs,
    calculate_memory_size: 0,
    populate: populate_chunk,
    optional: [0; 5],
};

/// Aligned, because one thread allocates those of all queues.
#[derive(Default)]
#[repr(align(128))]
struct Stack {
    mbufs: Vec<*mut Mbuf>,
    /// What the driver has taken for its receive ring.
    posted: PostedMbufs,
    object_size: ObjectSize,
}

/// A driver uses the pool only within calls for its queue, which need the same exclusive borrow as
/// the methods here.
pub struct Pool {
    pub mempool: *mut Mempool,
    stack: *mut Stack,
    /// The largest frame that a buffer holds.
    pub frame_bytes: usize,
}

impl Pool {
    /// Allocates `count` buffers on the NUMA node `socket`, whose data starts `line_offset` bytes
    /// into a cache line. The EAL must be initialized.
    pub fn create(
        name: &str,
        count: usize,
        frame_bytes: usize,
        line_offset: u16,
        socket: c_int,
    ) -> io::Result<Self> {
        let name = CString::new(name)?;
        let element_bytes = (DATA_OFFSET + frame_bytes) as u32 + u32::from(line_offset);
        let layout = ffi::BufferLayout {
            buffer_bytes: (HEADROOM_BYTES + frame_bytes)
                .try_into()
                .map_err(io::Error::other)?,
            private_bytes: line_offset,
            flags: 0,
        };
        // SAFETY: These are the steps of `rte_pktmbuf_pool_create`. The stack outlives the pool.
        unsafe {
            let pool = Self {
                mempool: ffi::rte_mempool_create_empty(
                    name.as_ptr(),
                    count as _,
                    element_bytes,
                    0,
                    PRIVATE_BYTES,
                    socket,
                    0,
                ),
                stack: Box::into_raw(Box::default()),
                frame_bytes,
            };
            if pool.mempool.is_null() {
                return Err(ffi::get_last_error());
            }
            ffi::rte_mempool_calc_obj_size(element_bytes, 0, &mut (*pool.stack).object_size);
            let operations = OPERATIONS.name.as_ptr().cast();
            ffi::check_status(ffi::rte_mempool_set_ops_byname(
                pool.mempool,
                operations,
                pool.stack.cast(),
            ))?;
            ffi::rte_pktmbuf_pool_init(pool.mempool, &layout);
            ffi::check_status(ffi::rte_mempool_populate_default(pool.mempool))?;
            ffi::rte_mempool_obj_iter(pool.mempool, ffi::rte_pktmbuf_init, ptr::null_mut());
            Ok(pool)
        }
    }

    #[inline(always)]
    fn get_free_mbufs(&mut self) -> &mut Vec<*mut Mbuf> {
        // SAFETY: No driver call is in progress while the pool is borrowed.
        unsafe { &mut (*self.stack).mbufs }
    }

    /// Returns the mbufs that the driver has taken for its receive ring.
    #[inline(always)]
    pub fn get_posted_mbufs(&self) -> &PostedMbufs {
        // SAFETY: No driver call is in progress while the pool is borrowed.
        unsafe { &(*self.stack).posted }
    }

    /// Returns an mbuf of `length` bytes without offloads, and its data.
    #[inline(always)]
    pub fn allocate_frame(&mut self, length: usize) -> Option<(&mut Mbuf, &mut [u8])> {
        /// Enough for most short messages.
        const PREFETCH_LINES: usize = 14;
        if length > self.frame_bytes {
            return None;
        }
        let mbufs = self.get_free_mbufs();
        let mbuf = mbufs.pop()?;
        if let Some(&[later, _]) = mbufs.last_chunk() {
            let data = later.cast::<u8>().wrapping_add(DATA_OFFSET);
            prefetch_mbuf(later);
            tframe_io::prefetch_lines_for_write::<PREFETCH_LINES>(data);
        }
        // SAFETY: The mbuf has left the stack, and its buffer has room for `length` bytes.
        unsafe {
            let mbuf = &mut *mbuf;
            mbuf.data_offset = HEADROOM_BYTES as u16;
            mbuf.offload_flags = 0;
            mbuf.transmit_offload = 0;
            mbuf.packet_length = length as u32;
            mbuf.data_length = length as u16;
            let data = std::slice::from_raw_parts_mut(mbuf.buffer.add(HEADROOM_BYTES), length);
            Some((mbuf, data))
        }
    }

    /// Takes back received mbufs.
    ///
    /// # Safety
    /// The caller must own `mbufs`, which must be from this pool.
    #[inline]
    pub unsafe fn free_mbufs(&mut self, mbufs: &[*mut Mbuf]) {
        for &mbuf in mbufs {
            // SAFETY: The caller owns the mbuf.
            unsafe {
                match (*mbuf).segment_count {
                    1 => self.get_free_mbufs().push(mbuf),
                    _ => ffi::tframe_free_mbuf(mbuf),
                }
            }
        }
    }
}

/// Starts to load the descriptor `mbuf`, which need not be valid.
#[inline(always)]
pub fn prefetch_mbuf(mbuf: *mut Mbuf) {
    tframe_io::prefetch_lines_for_write::<2>(mbuf.cast());
}

// SAFETY: Nothing in a pool belongs to a thread.
unsafe impl Send for Pool {}

impl Drop for Pool {
    fn drop(&mut self) {
        // SAFETY: The port, which is closed first, no longer uses the buffers. Null is accepted.
        unsafe {
            ffi::rte_mempool_free(self.mempool);
            drop(Box::from_raw(self.stack));
        }
    }
}

/// # Safety
/// `pool` must be that of a [`Pool`], which must not be in use elsewhere.
unsafe fn get_stack<'a>(pool: *mut Mempool) -> &'a mut Stack {
    // SAFETY: `Pool::create` has set the field.
    unsafe { &mut *(*pool).pool_config.cast() }
}

extern "C" fn accept_pool(_: *mut Mempool) -> c_int {
    0
}

unsafe extern "C" fn push_mbufs(
    pool: *mut Mempool,
    mbufs: *const *mut Mbuf,
    count: c_uint,
) -> c_int {
    // SAFETY: DPDK passes its pool and `count` pointers.
    let (stack, mbufs) = unsafe {
        (
            get_stack(pool),
            std::slice::from_raw_parts(mbufs, count as usize),
        )
    };
    match mbufs {
        // Most drivers free one mbuf at a time, for which a call of `memcpy` is slow.
        &[mbuf] if stack.mbufs.len() != stack.mbufs.capacity() => {
            stack.mbufs.push(mbuf);
            0
        }
        _ => extend_stack(stack, mbufs),
    }
}

#[inline(never)]
fn extend_stack(stack: &mut Stack, mbufs: &[*mut Mbuf]) -> c_int {
    stack.mbufs.extend_from_slice(mbufs);
    0
}

unsafe extern "C" fn pop_mbufs(pool: *mut Mempool, mbufs: *mut *mut Mbuf, count: c_uint) -> c_int {
    // SAFETY: DPDK passes its pool and room for `count` pointers.
    unsafe {
        let Stack {
            mbufs: free_mbufs,
            posted,
            ..
        } = get_stack(pool);
        let Some(start) = free_mbufs.len().checked_sub(count as usize) else {
            return -libc::ENOBUFS;
        };
        mbufs.copy_from_nonoverlapping(free_mbufs[start..].as_ptr(), count as usize);
        posted.extend(&free_mbufs[start..]);
        free_mbufs.truncate(start);
    }
    0
}

unsafe extern "C" fn count_mbufs(pool: *mut Mempool) -> c_uint {
    // SAFETY: DPDK passes its pool.
    unsafe { get_stack(pool) }.mbufs.len() as _
}

/// Divides a chunk that is contiguous for the NIC into mbufs. DPDK's default skips to the next page
/// for each one that would cross a page, which with small pages maps all to the same cache sets.
unsafe extern "C" fn populate_chunk(
    pool: *mut Mempool,
    max_count: c_uint,
    start: *mut u8,
    io_address: u64,
    length: usize,
    add_object: AddObject,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: DPDK passes its pool and `length` unused bytes, aligned to a cache line.
    unsafe {
        let ObjectSize { header, total, .. } = get_stack(pool).object_size;
        let count = (length / total as usize).min(max_count as usize);
        for offset in (0..count).map(|index| index * total as usize + header as usize) {
            let mbuf = start.add(offset).cast();
            // The largest value means that there is no address.
            add_object(
                pool,
                argument,
                mbuf,
                io_address.saturating_add(offset as u64),
            );
            get_stack(pool).mbufs.push(mbuf);
        }
        if ffi::rte_eal_has_hugepages() == 0 {
            tframe_io::request_huge_pages(start, count * total as usize);
        }
        count as _
    }
}
