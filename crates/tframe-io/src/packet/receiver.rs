//! The receiving packet socket and its memory-mapped ring.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use libc::{SOL_PACKET, tpacket2_hdr};
use rustix::net::RecvFlags;
use rustix::time::{ClockId, clock_gettime};
use socket2::{Domain, SockFilter, Socket};
use tframe_proto::Nanos;

use super::{BATCH_BYTES, BATCH_PACKETS};
use crate::bpf::Program;
use crate::error::{Context, Error};
use crate::headers::{self, ETHERNET_HEADER_BYTES, MAX_PACKET_BYTES};
use crate::sys::{self, CACHE_LINE_BYTES, Mapping};
use crate::{LentPacket, PacketBatch};

/// Holds the kernel's headers and a 1,500-byte packet. The kernel also puts a larger packet on the
/// socket's queue, so small frames cost a burst one system call and no extra copy.
const FRAME_BYTES: usize = 1600;
const BLOCK_BYTES: usize = 64 << 10;
const FRAMES_PER_BLOCK: usize = BLOCK_BYTES / FRAME_BYTES;
const BLOCK_COUNT: usize = 40;
const FRAME_COUNT: usize = FRAMES_PER_BLOCK * BLOCK_COUNT;
/// Limit of the socket's queue, which takes memory only while packets wait.
pub(super) const QUEUE_BYTES: usize = 32 << 20;
/// How many frames ahead of the current one the headers are prefetched.
const PREFETCH_DISTANCE: usize = 3;
const FANOUT_FLAG_IGNORE_OUTGOING: u32 = 0x4000;

/// Converts the kernel's `CLOCK_REALTIME` timestamps to the engines' clock.
struct ArrivalClock {
    now: Nanos,
    real_time_ns: u64,
}

impl ArrivalClock {
    fn read() -> Self {
        let real_time = clock_gettime(ClockId::Realtime);
        Self {
            now: crate::get_time(),
            real_time_ns: convert_to_nanos(real_time.tv_sec as u32, real_time.tv_nsec as u32),
        }
    }

    /// The result is never after the reading, even if the real-time clock has been set back.
    #[inline]
    fn convert_timestamp(&self, seconds: u32, nanoseconds: u32) -> Nanos {
        let age_ns = self
            .real_time_ns
            .saturating_sub(convert_to_nanos(seconds, nanoseconds));
        self.now.saturating_sub(age_ns)
    }
}

fn convert_to_nanos(seconds: u32, nanoseconds: u32) -> u64 {
    u64::from(seconds) * 1_000_000_000 + u64::from(nanoseconds)
}

pub(super) struct Receiver {
    // Declared first because a mapped ring keeps the socket open.
    ring: Mapping,
    pub(super) socket: Arc<Socket>,
    next_frame: usize,
    burst_buffer: Vec<u8>,
    dropped_packets: u64,
}

impl Receiver {
    /// Opens a socket that receives what `filter` accepts, from all interfaces.
    pub(super) fn open(filter: &[SockFilter]) -> Result<Self, Error> {
        let socket = sys::open_raw_socket(Domain::PACKET, 0)?;
        let ring = set_up_ring(&socket, filter).context("set up the receive ring")?;
        let burst_buffer = vec![0; ETHERNET_HEADER_BYTES + MAX_PACKET_BYTES];
        Ok(Self {
            ring,
            socket: socket.into(),
            next_frame: 0,
            burst_buffer,
            dropped_packets: 0,
        })
    }

    /// Makes the kernel give each packet to one of `receivers`, by a `PACKET_FANOUT_*` mode.
    pub(super) fn join_fanout(receivers: &[Self], mode: u32) -> io::Result<()> {
        let flags = mode | FANOUT_FLAG_IGNORE_OUTGOING;
        let first = &receivers[0].socket;
        sys::set_option(
            first,
            SOL_PACKET,
            libc::PACKET_FANOUT,
            (flags | libc::PACKET_FANOUT_FLAG_UNIQUEID) << 16,
        )?;
        // SAFETY: Every bit pattern is a valid `u32`.
        let group =
            unsafe { sys::get_option::<u32>(first, SOL_PACKET, libc::PACKET_FANOUT)? } & 0xffff;
        receivers[1..].iter().try_for_each(|receiver| {
            sys::set_option(
                &receiver.socket,
                SOL_PACKET,
                libc::PACKET_FANOUT,
                flags << 16 | group,
            )
        })
    }

    /// Sets the program of a `PACKET_FANOUT_CBPF` group.
    pub(super) fn set_fanout_filter(&self, program: &[SockFilter]) -> io::Result<()> {
        let program = libc::sock_fprog {
            len: program.len() as u16,
            filter: program.as_ptr().cast_mut().cast(),
        };
        // The kernel only reads the instructions, and `SockFilter` wraps a `sock_filter`.
        sys::set_option(&self.socket, SOL_PACKET, libc::PACKET_FANOUT_DATA, program)
    }

    /// Sets the program of a `PACKET_FANOUT_EBPF` group.
    pub(super) fn set_fanout_program(&self, program: &Program) -> io::Result<()> {
        sys::set_option(
            &self.socket,
            SOL_PACKET,
            libc::PACKET_FANOUT_DATA,
            program.0.as_raw_fd(),
        )
    }

    pub(super) fn get_queue_limit(&self) -> io::Result<usize> {
        self.socket.recv_buffer_size()
    }

    #[inline]
    fn get_frame(&self, index: usize) -> *mut u8 {
        let offset =
            index / FRAMES_PER_BLOCK * BLOCK_BYTES + index % FRAMES_PER_BLOCK * FRAME_BYTES;
        self.ring.get_pointer(offset, FRAME_BYTES)
    }

    #[inline]
    fn get_status(&self, index: usize) -> &AtomicU32 {
        // SAFETY: A frame is aligned and starts with `tp_status`, which the kernel accesses atomically.
        unsafe { AtomicU32::from_ptr(self.get_frame(index).cast()) }
    }

    #[inline]
    fn is_filled(&self, index: usize) -> bool {
        self.get_status(index).load(Ordering::Acquire) & libc::TP_STATUS_USER != 0
    }

    #[inline]
    pub(super) fn has_packets(&self) -> bool {
        self.is_filled(self.next_frame)
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.is_filled((self.next_frame + FRAME_COUNT / 2) % FRAME_COUNT)
    }

    /// Starts loading the first `length` bytes of frame `index`, and the headers of a later frame
    /// if more packets are waiting.
    #[inline]
    fn prefetch_frames(&self, index: usize, length: usize) {
        let frame = self.get_frame(index);
        for offset in (CACHE_LINE_BYTES..length).step_by(CACHE_LINE_BYTES) {
            sys::prefetch_line(frame.wrapping_add(offset));
        }
        // The first line is written when the frame is released.
        sys::prefetch_line_for_write(frame);
        if self.is_filled((index + 1) % FRAME_COUNT) {
            let later_frame = self.get_frame((index + PREFETCH_DISTANCE) % FRAME_COUNT);
            for line in 0..3 {
                sys::prefetch_line(later_frame.wrapping_add(line * CACHE_LINE_BYTES));
            }
        }
    }

    #[inline]
    pub(super) fn receive(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        let mut burst_buffer = std::mem::take(&mut self.burst_buffer);
        let (mut packet_count, mut byte_count) = (0, 0);
        while packet_count < BATCH_PACKETS && byte_count < BATCH_BYTES && self.has_packets() {
            let clock = ArrivalClock::read();
            let mut free_buffer = Some(&mut burst_buffer[..]);
            let (mut frame_count, first_packet_count) = (0, packet_count);
            handler(&mut std::iter::from_fn(|| {
                while packet_count < BATCH_PACKETS && byte_count < BATCH_BYTES {
                    let index = (self.next_frame + frame_count) % FRAME_COUNT;
                    // A burst ends the batch, because the next one needs its buffer.
                    if free_buffer.is_none() || !self.is_filled(index) {
                        break;
                    }
                    let (packet, length) = self.read_frame(index, &clock, &mut free_buffer);
                    frame_count += 1;
                    byte_count += length;
                    if packet.is_some() {
                        packet_count += 1;
                        return packet;
                    }
                }
                None
            }));
            self.dropped_packets += (frame_count - (packet_count - first_packet_count)) as u64;
            for _ in 0..frame_count {
                self.get_status(self.next_frame)
                    .store(libc::TP_STATUS_KERNEL, Ordering::Release);
                self.next_frame = (self.next_frame + 1) % FRAME_COUNT;
            }
        }
        self.burst_buffer = burst_buffer;
        packet_count
    }

    /// Returns the packet of the filled frame `index`, unless it was lost, and its length. A burst
    /// takes `burst_buffer`.
    #[inline]
    fn read_frame<'a>(
        &'a self,
        index: usize,
        clock: &ArrivalClock,
        burst_buffer: &mut Option<&'a mut [u8]>,
    ) -> (Option<LentPacket<'a>>, usize) {
        // SAFETY: The frame belongs to this process until its status is reset, and it starts
        // with an aligned `tpacket2_hdr`.
        let (header, frame) = unsafe {
            let frame = self.get_frame(index);
            (
                frame.cast::<tpacket2_hdr>().read(),
                std::slice::from_raw_parts(frame, FRAME_BYTES),
            )
        };
        let (link_offset, ip_offset) = (usize::from(header.tp_mac), usize::from(header.tp_net));
        let packet = if header.tp_status & libc::TP_STATUS_COPY != 0 {
            burst_buffer.take().and_then(|buffer| {
                let (_, length) =
                    rustix::net::recv(&self.socket, &mut *buffer, RecvFlags::TRUNC).ok()?;
                buffer.get(ip_offset - link_offset..length)
            })
        } else {
            self.prefetch_frames(index, link_offset + header.tp_snaplen as usize);
            // A truncated packet for which the socket's queue had no room ends outside the frame.
            frame.get(ip_offset..link_offset + header.tp_len as usize)
        };
        // A checksum that is not ready is that of a local or coalesced packet.
        let is_verified =
            header.tp_status & (libc::TP_STATUS_CSUM_VALID | libc::TP_STATUS_CSUMNOTREADY) != 0;
        (
            packet.map(|packet| LentPacket {
                bytes: headers::trim_padding(packet),
                is_checksum_verified: is_verified,
                arrived_at: Some(clock.convert_timestamp(header.tp_sec, header.tp_nsec)),
            }),
            header.tp_len as usize,
        )
    }

    /// Returns the packets lost to a full ring or queue since the socket was opened.
    pub(super) fn count_drops(&mut self) -> u64 {
        // SAFETY: `tpacket_stats` consists of integers.
        let statistics = unsafe {
            sys::get_option::<libc::tpacket_stats>(
                &self.socket,
                SOL_PACKET,
                libc::PACKET_STATISTICS,
            )
        };
        // Reading resets the kernel's counter.
        self.dropped_packets += statistics.map_or(0, |statistics| u64::from(statistics.tp_drops));
        self.dropped_packets
    }
}

impl AsFd for Receiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn set_up_ring(socket: &Socket, filter: &[SockFilter]) -> io::Result<Mapping> {
    socket.attach_filter(filter)?;
    sys::set_receive_buffer(socket, QUEUE_BYTES)?;
    sys::set_option(socket, SOL_PACKET, libc::PACKET_COPY_THRESH, 1)?;
    // Version 3 hands over a block only when it is full or after a timeout.
    sys::set_option(
        socket,
        SOL_PACKET,
        libc::PACKET_VERSION,
        libc::tpacket_versions::TPACKET_V2,
    )?;
    let request = libc::tpacket_req {
        tp_block_size: BLOCK_BYTES as u32,
        tp_block_nr: BLOCK_COUNT as u32,
        tp_frame_size: FRAME_BYTES as u32,
        tp_frame_nr: FRAME_COUNT as u32,
    };
    sys::set_option(socket, SOL_PACKET, libc::PACKET_RX_RING, request)?;
    let ring = Mapping::map_shared(socket, 0, BLOCK_BYTES * BLOCK_COUNT)?;
    sys::bind_packet_socket(socket, 0)?;
    Ok(ring)
}
