//! An `AF_XDP` socket with its own packet memory and four rings.

use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering, fence};

use libc::{SOL_XDP, xdp_desc, xdp_ring_offset};
use rustix::io::Errno;
use rustix::net::xdp::{SocketAddrXdp, SocketAddrXdpFlags};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

use crate::sys::{self, Mapping};

const FRAME_BYTES: usize = 2048;
/// The kernel reserves 256 bytes at the start of a received frame.
pub(super) const MAX_FRAME_BYTES: usize = FRAME_BYTES - 256;
const TRANSMIT_FRAMES: u32 = 512;
const RECEIVE_RING_LENGTH: u32 = 2048;
/// Frames that a driver may hold besides those in its ring.
const SPARE_FRAMES: u32 = 256;
/// Packets that one system call takes from the driver.
const BUSY_POLL_BUDGET: libc::c_int = 64;

/// A ring that this process either only produces to or only consumes from.
struct Ring<T> {
    mapping: Mapping,
    offsets: xdp_ring_offset,
    length: u32,
    /// This process's index, ahead of the shared one until it is published.
    index: u32,
    entry_type: PhantomData<T>,
}

impl<T: Copy> Ring<T> {
    fn map(
        socket: &OwnedFd,
        page_offset: u64,
        offsets: xdp_ring_offset,
        length: u32,
    ) -> io::Result<Self> {
        let mapping = Mapping::map_shared(
            socket,
            page_offset,
            offsets.desc as usize + length as usize * size_of::<T>(),
        )?;
        Ok(Self {
            mapping,
            offsets,
            length,
            index: 0,
            entry_type: PhantomData,
        })
    }

    #[inline]
    fn get_word(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: The kernel's offsets are those of aligned words that it accesses atomically.
        unsafe { AtomicU32::from_ptr(self.mapping.get_pointer(offset as usize, 4).cast()) }
    }

    #[inline]
    fn get_entry(&self, index: u32) -> *mut T {
        let offset =
            self.offsets.desc as usize + (index & (self.length - 1)) as usize * size_of::<T>();
        self.mapping.get_pointer(offset, size_of::<T>()).cast()
    }

    /// There is always room, because a ring is as long as the number of frames that use it.
    #[inline]
    fn push(&mut self, entry: T) {
        // SAFETY: The entry is aligned, and the kernel does not read it before it is published.
        unsafe { self.get_entry(self.index).write(entry) };
        self.index = self.index.wrapping_add(1);
    }

    #[inline]
    fn publish(&self) {
        self.get_word(self.offsets.producer)
            .store(self.index, Ordering::Release);
    }

    #[inline]
    fn count_unconsumed(&self) -> u32 {
        self.index
            .wrapping_sub(self.get_word(self.offsets.consumer).load(Ordering::Acquire))
    }

    #[inline]
    fn count_available(&self) -> u32 {
        self.get_word(self.offsets.producer)
            .load(Ordering::Acquire)
            .wrapping_sub(self.index)
    }

    /// `offset` must be below `count_available`.
    #[inline]
    fn peek(&self, offset: u32) -> T {
        // SAFETY: The entry is aligned and consists of integers.
        unsafe { self.get_entry(self.index.wrapping_add(offset)).read() }
    }

    /// The caller has checked `count_available`.
    #[inline]
    fn pop(&mut self) -> T {
        let entry = self.peek(0);
        self.index = self.index.wrapping_add(1);
        entry
    }

    #[inline]
    fn release(&self) {
        self.get_word(self.offsets.consumer)
            .store(self.index, Ordering::Release);
    }

    #[inline]
    fn needs_wakeup(&self) -> bool {
        self.get_word(self.offsets.flags).load(Ordering::Relaxed) & libc::XDP_RING_NEED_WAKEUP != 0
    }
}

pub(super) struct XdpSocket {
    socket: OwnedFd,
    frames: Mapping,
    fill: Ring<u64>,
    received: Ring<xdp_desc>,
    transmit: Ring<xdp_desc>,
    completed: Ring<u64>,
    free_frames: Vec<u64>,
    is_busy_polling: bool,
    pub(super) is_zero_copy: bool,
    pub(super) dropped_packets: u64,
    /// The interface was unregistered. The socket stays unusable even if its index returns.
    pub(super) is_unbound: bool,
}

impl XdpSocket {
    /// Binds a socket to a queue, in zero-copy mode if the driver supports that. On a queue that
    /// `is_dedicated`, the caller's thread runs the driver.
    pub(super) fn open(
        interface_index: u32,
        queue: u32,
        hardware_ring_length: u32,
        is_dedicated: bool,
    ) -> io::Result<Self> {
        let socket = rustix::net::socket_with(
            AddressFamily::XDP,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            None,
        )?;
        // A zero-copy queue receives all its traffic into these frames. When a paused process leaves
        // the receive ring full, enough must remain for the driver.
        let receive_frames = RECEIVE_RING_LENGTH + hardware_ring_length + SPARE_FRAMES;
        let fill_length = receive_frames.next_power_of_two();
        let memory_bytes = (TRANSMIT_FRAMES + receive_frames) as usize * FRAME_BYTES;
        let frames = Mapping::map_anonymous(memory_bytes)?;
        let registration = libc::xdp_umem_reg {
            addr: frames.get_pointer(0, memory_bytes).expose_provenance() as u64,
            len: memory_bytes as u64,
            chunk_size: FRAME_BYTES as u32,
            headroom: 0,
            flags: 0,
            tx_metadata_len: 0,
        };
        sys::set_option(&socket, SOL_XDP, libc::XDP_UMEM_REG, registration)?;
        for (option, length) in [
            (libc::XDP_UMEM_FILL_RING, fill_length),
            (libc::XDP_RX_RING, RECEIVE_RING_LENGTH),
            (libc::XDP_TX_RING, TRANSMIT_FRAMES),
            (libc::XDP_UMEM_COMPLETION_RING, TRANSMIT_FRAMES),
        ] {
            sys::set_option(&socket, SOL_XDP, option, length)?;
        }
        sys::set_send_buffer(&socket, 2 * TRANSMIT_FRAMES as usize * FRAME_BYTES)?;
        // SAFETY: `xdp_mmap_offsets` consists of integers.
        let offsets: libc::xdp_mmap_offsets =
            unsafe { sys::get_option(&socket, SOL_XDP, libc::XDP_MMAP_OFFSETS)? };
        let mut addresses = (0..memory_bytes as u64).step_by(FRAME_BYTES);
        let mut this = Self {
            fill: Ring::map(
                &socket,
                libc::XDP_UMEM_PGOFF_FILL_RING,
                offsets.fr,
                fill_length,
            )?,
            received: Ring::map(
                &socket,
                libc::XDP_PGOFF_RX_RING as u64,
                offsets.rx,
                RECEIVE_RING_LENGTH,
            )?,
            transmit: Ring::map(
                &socket,
                libc::XDP_PGOFF_TX_RING as u64,
                offsets.tx,
                TRANSMIT_FRAMES,
            )?,
            completed: Ring::map(
                &socket,
                libc::XDP_UMEM_PGOFF_COMPLETION_RING,
                offsets.cr,
                TRANSMIT_FRAMES,
            )?,
            free_frames: addresses.by_ref().take(TRANSMIT_FRAMES as usize).collect(),
            socket,
            frames,
            is_busy_polling: is_dedicated,
            is_zero_copy: false,
            dropped_packets: 0,
            is_unbound: false,
        };
        addresses.for_each(|address| this.fill.push(address));
        this.fill.publish();
        if is_dedicated {
            for (option, value) in [
                (libc::SO_PREFER_BUSY_POLL, 1),
                (libc::SO_BUSY_POLL, 1),
                (libc::SO_BUSY_POLL_BUDGET, BUSY_POLL_BUDGET),
            ] {
                sys::set_option(&this.socket, libc::SOL_SOCKET, option, value)?;
            }
        }
        let flags = SocketAddrXdpFlags::XDP_USE_NEED_WAKEUP;
        rustix::net::bind(
            &this.socket,
            &SocketAddrXdp::new(flags, interface_index, queue),
        )?;
        // SAFETY: Every bit pattern is a valid `u32`.
        let options: u32 = unsafe { sys::get_option(&this.socket, SOL_XDP, libc::XDP_OPTIONS)? };
        this.is_zero_copy = options & libc::XDP_OPTIONS_ZEROCOPY != 0;
        Ok(this)
    }

    #[inline]
    pub(super) fn has_packets(&self) -> bool {
        self.received.count_available() != 0
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.received.count_available() > RECEIVE_RING_LENGTH / 2
    }

    /// Passes at most `max_frames` Ethernet frames to `handler` and returns their number.
    #[inline]
    pub(super) fn receive(
        &mut self,
        max_frames: u32,
        handler: impl FnOnce(&mut dyn Iterator<Item = &[u8]>),
    ) -> usize {
        let available_count = self.received.count_available();
        let mut frame_count = 0;
        if available_count != 0 {
            let get_frame = |offset| {
                let descriptor = self.received.peek(offset);
                let length = descriptor.len as usize;
                let start = self.frames.get_pointer(descriptor.addr as usize, length);
                // SAFETY: The frame belongs to this process until it is published on the fill ring.
                unsafe { std::slice::from_raw_parts(start, length) }
            };
            sys::prefetch(get_frame(0));
            handler(&mut (0..available_count.min(max_frames)).map(|offset| {
                frame_count += 1;
                if offset + 1 < available_count {
                    sys::prefetch(get_frame(offset + 1));
                }
                get_frame(offset)
            }));
            for _ in 0..frame_count {
                self.fill.push(self.received.pop().addr);
            }
            self.received.release();
            self.fill.publish();
        }
        if (self.is_busy_polling && frame_count == available_count)
            || (self.is_zero_copy && self.fill.needs_wakeup())
        {
            let _ = rustix::net::recv(&self.socket, &mut [0_u8; 0], RecvFlags::DONTWAIT);
        }
        frame_count as usize
    }

    /// Returns the number of frames that the kernel has not yet taken.
    #[inline]
    pub(super) fn count_queued(&self) -> u32 {
        self.transmit.count_unconsumed()
    }

    /// Queues a frame of `length` bytes that `fill` writes. Returns `false` if no frame is free.
    #[inline]
    pub(super) fn queue_frame(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        assert!(length <= MAX_FRAME_BYTES);
        let Some(address) = self.free_frames.pop() else {
            return false;
        };
        // SAFETY: A free frame belongs to this process, and holds `length` initialized bytes.
        fill(unsafe {
            std::slice::from_raw_parts_mut(
                self.frames.get_pointer(address as usize, length),
                length,
            )
        });
        self.transmit.push(xdp_desc {
            addr: address,
            len: length as u32,
            options: 0,
        });
        true
    }

    /// Starts the transmission of the queued frames and takes back the transmitted ones. Returns
    /// whether it must be called again soon.
    pub(super) fn flush(&mut self) -> bool {
        self.transmit.publish();
        let mut is_link_up = true;
        if self.is_zero_copy {
            // The driver sees the frames, or this sees its request for a wake-up.
            fence(Ordering::SeqCst);
        }
        let mut queued_count = self.count_queued();
        // In copy mode one call sends a limited batch, and ends at a dropped packet.
        while queued_count != 0 && (!self.is_zero_copy || self.transmit.needs_wakeup()) {
            match rustix::net::send(&self.socket, &[], SendFlags::DONTWAIT) {
                Err(Errno::BUSY) => self.dropped_packets += 1,
                Err(Errno::NETDOWN) => is_link_up = false,
                // Drivers also return this while they reconfigure a queue, without a socket error.
                Err(Errno::NXIO) => {
                    is_link_up = false;
                    self.is_unbound |=
                        rustix::net::sockopt::socket_error(&self.socket) == Ok(Err(Errno::NETDOWN));
                }
                _ => {}
            }
            let previous_count = std::mem::replace(&mut queued_count, self.count_queued());
            if queued_count == previous_count || self.is_zero_copy {
                break;
            }
        }
        for _ in 0..self.completed.count_available() {
            self.free_frames.push(self.completed.pop());
        }
        self.completed.release();
        queued_count != 0 && is_link_up
    }

    /// Returns the packets lost to a full receive ring since the socket was opened.
    pub(super) fn count_receive_drops(&self) -> u64 {
        // SAFETY: `xdp_statistics` consists of integers.
        let statistics = unsafe {
            sys::get_option::<libc::xdp_statistics>(&self.socket, SOL_XDP, libc::XDP_STATISTICS)
        };
        statistics.map_or(0, |statistics| {
            statistics.rx_dropped + statistics.rx_ring_full
        })
    }
}

impl AsFd for XdpSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
