//! Wrappers of the system calls and instructions that `rustix` and `socket2` lack.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::ptr::{self, NonNull};
pub(crate) use std::sync::atomic::{AtomicU64, fence};
use std::time::{Duration, Instant};

use libc::c_int;
use rustix::mm::{MapFlags, ProtFlags};
use socket2::{Domain, Protocol, SockAddr, SockAddrStorage, Socket, Type};

use crate::error::{Context, Error};

pub(crate) const CACHE_LINE_BYTES: usize = 64;
pub(crate) const QUEUE_BUFFER_BYTES: u64 = 1 << 20;
/// The size of a transparent huge page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Converts the C convention of -1 and `errno`.
pub(crate) fn check_status(status: c_int) -> io::Result<c_int> {
    if status < 0 {
        Err(io::Error::last_os_error())
    } else {
        Ok(status)
    }
}

/// Repeats `operation` for up to `timeout` while it fails with `kind`.
pub(crate) fn retry_on_error<T>(
    kind: io::ErrorKind,
    timeout: Duration,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match operation() {
            Err(error) if error.kind() == kind && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(5))
            }
            result => return result,
        }
    }
}

/// Sets a socket option. The kernel must not write through pointers in `value`.
pub(crate) fn set_option<T>(
    socket: impl AsFd,
    level: c_int,
    name: c_int,
    value: T,
) -> io::Result<()> {
    let descriptor = socket.as_fd().as_raw_fd();
    // SAFETY: The kernel reads at most `size_of::<T>()` bytes of `value`.
    let status = unsafe {
        libc::setsockopt(
            descriptor,
            level,
            name,
            (&raw const value).cast(),
            size_of::<T>() as _,
        )
    };
    check_status(status).map(drop)
}

/// Reads a socket option.
///
/// # Safety
/// Every bit pattern must be a valid `T`.
pub(crate) unsafe fn get_option<T>(socket: impl AsFd, level: c_int, name: c_int) -> io::Result<T> {
    let descriptor = socket.as_fd().as_raw_fd();
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: The kernel writes at most `length` bytes, and any bytes are a valid `T`.
    unsafe {
        let mut value: T = std::mem::zeroed();
        check_status(libc::getsockopt(
            descriptor,
            level,
            name,
            (&raw mut value).cast(),
            &mut length,
        ))?;
        Ok(value)
    }
}

/// Limits a socket's receive buffer to `bytes`. Without `CAP_NET_ADMIN` the kernel also limits it
/// to twice `net.core.rmem_max`.
pub(crate) fn set_receive_buffer(socket: impl AsFd, bytes: usize) -> io::Result<()> {
    set_buffer(socket, [libc::SO_RCVBUFFORCE, libc::SO_RCVBUF], bytes)
}

/// Like [`set_receive_buffer`], for the send buffer and `net.core.wmem_max`.
pub(crate) fn set_send_buffer(socket: impl AsFd, bytes: usize) -> io::Result<()> {
    set_buffer(socket, [libc::SO_SNDBUFFORCE, libc::SO_SNDBUF], bytes)
}

fn set_buffer(socket: impl AsFd, [forced, limited]: [c_int; 2], bytes: usize) -> io::Result<()> {
    // The kernel doubles the value.
    let value = (bytes / 2) as c_int;
    set_option(&socket, libc::SOL_SOCKET, forced, value)
        .or_else(|_| set_option(&socket, libc::SOL_SOCKET, limited, value))
}

/// Opens a non-blocking socket of a kind that needs `CAP_NET_RAW`.
pub(crate) fn open_raw_socket(domain: Domain, protocol: c_int) -> Result<Socket, Error> {
    match Socket::new(
        domain,
        Type::RAW.nonblocking(),
        Some(Protocol::from(protocol)),
    ) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            Err(Error::MissingCapability)
        }
        result => result.context("open a raw socket"),
    }
}

/// Returns the packet-socket address of an interface. Index 0 stands for all interfaces.
pub(crate) fn build_link_address(interface_index: u32, ethertype: u16) -> libc::sockaddr_ll {
    libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: ethertype.to_be(),
        sll_ifindex: interface_index as c_int,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    }
}

/// Makes a packet socket receive all incoming packets of an interface.
pub(crate) fn bind_packet_socket(socket: &Socket, interface_index: u32) -> io::Result<()> {
    set_option(socket, libc::SOL_PACKET, libc::PACKET_IGNORE_OUTGOING, 1)?;
    let mut storage = SockAddrStorage::zeroed();
    // SAFETY: The storage holds a complete `sockaddr_ll`, and the length is that of the type.
    let address = unsafe {
        *storage.view_as() = build_link_address(interface_index, libc::ETH_P_ALL as u16);
        SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as _)
    };
    socket.bind(&address)
}

/// Readable and writable memory that is shared with the kernel or with other processes.
#[derive(Debug)]
pub struct Mapping {
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: A mapping only hands out raw pointers, whose users synchronize their accesses.
unsafe impl Send for Mapping {}
// SAFETY: As for `Send`.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps `length` bytes of a file or socket.
    pub(crate) fn map_shared(file: impl AsFd, offset: u64, length: usize) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED | MapFlags::POPULATE;
        // SAFETY: The kernel chooses the address, so no existing memory is replaced.
        let start =
            unsafe { rustix::mm::mmap(ptr::null_mut(), length, protection, flags, file, offset)? };
        let start = NonNull::new(start.cast()).expect("mmap does not return address 0");
        Ok(Self { start, length })
    }

    /// Maps `length` bytes of a memory file, in huge pages if the kernel can provide them.
    pub fn map_huge_pages(file: impl AsFd, length: usize) -> io::Result<Self> {
        let length = length.next_multiple_of(rustix::param::page_size());
        // A huge page must be aligned in both the file and the address space.
        let reservation = Self::map_anonymous(length + HUGE_PAGE_BYTES)?;
        let head_length = reservation.start.align_offset(HUGE_PAGE_BYTES);
        let start = reservation.get_pointer(head_length, length);
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED | MapFlags::POPULATE | MapFlags::FIXED;
        // SAFETY: All ranges are inside `reservation`, which has no other user. It is forgotten
        // once its head and tail are unmapped, and the result owns the rest.
        unsafe {
            rustix::mm::mmap(start.cast(), length, protection, flags, file, 0)?;
            let _ = rustix::mm::munmap(reservation.start.as_ptr().cast(), head_length);
            let _ = rustix::mm::munmap(start.add(length).cast(), HUGE_PAGE_BYTES - head_length);
        }
        request_huge_pages(start, length);
        std::mem::forget(reservation);
        let start = NonNull::new(start).expect("mmap does not return address 0");
        Ok(Self { start, length })
    }

    /// Maps `length` zeroed bytes.
    pub(crate) fn map_anonymous(length: usize) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: The kernel chooses the address, so no existing memory is replaced.
        let start = unsafe {
            rustix::mm::mmap_anonymous(ptr::null_mut(), length, protection, MapFlags::SHARED)?
        };
        let start = NonNull::new(start.cast()).expect("mmap does not return address 0");
        Ok(Self { start, length })
    }

    /// Returns a pointer to `length` bytes at `offset`. Panics unless they are inside the mapping.
    #[inline]
    pub fn get_pointer(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(offset <= self.length && length <= self.length - offset);
        self.start.as_ptr().wrapping_add(offset)
    }

    /// Returns the aligned word that contains the byte at `offset`.
    #[inline(always)]
    pub(crate) fn get_word(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: The word is aligned and lives as long as the mapping.
        unsafe { AtomicU64::from_ptr(self.get_pointer(offset & !7, 8).cast()) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: The range is this mapping, and its users hold it while they use its pointers.
        let _ = unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), self.length) };
    }
}

/// Asks the kernel to move the mapped part of a range to transparent huge pages. The content is
/// unchanged, and after a failure the range keeps its small pages.
pub fn request_huge_pages(start: *mut u8, length: usize) {
    /// `libc` defines it for glibc only.
    const MADV_COLLAPSE: c_int = 25;
    let first_page = start.addr() & !(HUGE_PAGE_BYTES - 1);
    for page in (first_page..start.addr() + length).step_by(HUGE_PAGE_BYTES) {
        let page = ptr::without_provenance_mut(page);
        // SAFETY: This advice changes neither the content nor the protection of any memory.
        unsafe { libc::madvise(page, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
    }
}

/// Starts loading `values` into the cache.
#[inline]
pub fn prefetch<T>(values: &[T]) {
    iter_cache_lines(values.as_ptr().cast(), size_of_val(values)).for_each(prefetch_line);
}

/// Like [`prefetch`], and takes the lines from other cores' caches.
#[inline]
pub fn prefetch_for_write<T>(values: &[T]) {
    prefetch_range_for_write(values.as_ptr().cast(), size_of_val(values));
}

/// Like [`prefetch_for_write`], for addresses that need not be valid.
#[inline]
pub fn prefetch_range_for_write(start: *const u8, length: usize) {
    iter_cache_lines(start, length).for_each(prefetch_line_for_write);
}

/// Like [`prefetch_range_for_write`], for `N` cache lines and with one instruction for each.
#[inline(always)]
pub fn prefetch_lines_for_write<const N: usize>(start: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch does not fault and has no visible effect.
    unsafe {
        std::arch::asm!(
            ".set .Lline_offset, 0",
            ".rept {count}",
            "prefetchw .Lline_offset({start})",
            ".set .Lline_offset, .Lline_offset + {step}",
            ".endr",
            start = in(reg) start.addr(),
            count = const N,
            step = const CACHE_LINE_BYTES,
            options(att_syntax, nostack, readonly, preserves_flags),
        );
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = start;
}

#[inline]
fn iter_cache_lines(start: *const u8, length: usize) -> impl Iterator<Item = *const u8> {
    (0..length.div_ceil(CACHE_LINE_BYTES))
        .map(move |line| start.wrapping_add(line * CACHE_LINE_BYTES))
}

/// Starts loading the cache line at `address`, which need not be valid.
#[inline]
pub(crate) fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch does not fault and has no visible effect.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Like [`prefetch_line`], and takes the line from other cores' caches.
#[inline]
pub(crate) fn prefetch_line_for_write(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch does not fault and has no visible effect.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
