//! The sending packet sockets and their batch.

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use tframe_proto::Class;

use super::send_socket::{PACKET_OVERHEAD_BYTES, SendSocket, SpareSockets};
use crate::error::Error;
use crate::headers::{IpLayout, VirtioHeader};
use crate::route::NextHop;
use crate::{PacketHead, sys};

/// A batch is sent when it reaches either limit, so that a receiver can start on its first packets.
const BATCH_PACKETS: usize = 32;
const BATCH_BYTES: usize = 128 << 10;

/// `TC_PRIO_INTERACTIVE`, the highest priority that needs no capability.
const SHORT_PRIORITY: u32 = 6;

pub(super) enum PayloadSource<'a> {
    /// Writes the payload into the sender's buffer.
    Writer(&'a mut dyn FnMut(&mut [u8])),
    /// Held until the kernel has copied it.
    Tagged(Bytes),
}

struct QueuedPacket {
    class: Class,
    address: libc::sockaddr_ll,
    /// The part of `Sender::buffer` with the headers and, unless it is tagged, the payload.
    range: Range<usize>,
    tagged_payload: Bytes,
}

pub(super) struct Sender {
    socket: SendSocket,
    /// For the short class. A queueing discipline takes the priority from the socket.
    priority_socket: SendSocket,
    buffer: Vec<u8>,
    queue: Vec<QueuedPacket>,
    queued_bytes: usize,
    pub(super) dropped_packets: u64,
}

impl Sender {
    pub(super) fn open(spare_sockets: &Arc<SpareSockets>) -> Result<Self, Error> {
        Ok(Self {
            socket: SendSocket::open(0, spare_sockets.clone())?,
            priority_socket: SendSocket::open(SHORT_PRIORITY, spare_sockets.clone())?,
            buffer: Vec::new(),
            queue: Vec::new(),
            queued_bytes: 0,
            dropped_packets: 0,
        })
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.queue.len() >= BATCH_PACKETS || self.queued_bytes >= BATCH_BYTES
    }

    #[inline]
    pub(super) fn queue_packet(
        &mut self,
        next_hop: &NextHop,
        packet: PacketHead<'_>,
        payload: PayloadSource<'_>,
    ) {
        let link_header = next_hop
            .ethernet_header
            .as_ref()
            .map_or(&[][..], |header| header);
        let offload =
            VirtioHeader::request_offload(link_header.len(), packet.headers, packet.segment_size);
        let Some(offload) = offload else {
            self.dropped_packets += 1;
            return;
        };
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&offload.0);
        self.buffer.extend_from_slice(link_header);
        self.buffer.extend_from_slice(packet.headers);
        self.queued_bytes += packet.payload_bytes;
        let tagged_payload = match payload {
            PayloadSource::Writer(write_payload) => {
                let payload_start = self.buffer.len();
                self.buffer.resize(payload_start + packet.payload_bytes, 0);
                write_payload(&mut self.buffer[payload_start..]);
                Bytes::new()
            }
            PayloadSource::Tagged(bytes) => bytes,
        };
        let ethertype = IpLayout::for_address(packet.destination).ethertype;
        self.queue.push(QueuedPacket {
            class: packet.class,
            address: sys::build_link_address(next_hop.interface_index, ethertype),
            range: start..self.buffer.len(),
            tagged_payload,
        });
    }

    /// Sends the queued packets, except those for which the socket has no room.
    pub(super) fn flush(&mut self) {
        while !self.queue.is_empty() {
            let finished_count = match self.send_batch() {
                Ok(count) => count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(_) => {
                    self.dropped_packets += 1;
                    1
                }
            };
            self.queue.drain(..finished_count);
        }
        self.buffer.clear();
        self.queued_bytes = 0;
    }

    /// Sends the leading packets of one priority. Returns their number, or the error of the first.
    fn send_batch(&mut self) -> io::Result<usize> {
        let describe = |bytes: &[u8]| libc::iovec {
            iov_base: bytes.as_ptr().cast_mut().cast(),
            iov_len: bytes.len(),
        };
        let mut vectors = [[describe(&[]); 2]; BATCH_PACKETS];
        // SAFETY: All zeros are a valid `mmsghdr`.
        let mut messages: [libc::mmsghdr; BATCH_PACKETS] = unsafe { std::mem::zeroed() };
        for ((packet, vector), message) in
            self.queue.iter_mut().zip(&mut vectors).zip(&mut messages)
        {
            *vector = [
                describe(&self.buffer[packet.range.clone()]),
                describe(&packet.tagged_payload),
            ];
            message.msg_hdr.msg_name = (&raw mut packet.address).cast();
            message.msg_hdr.msg_namelen = size_of::<libc::sockaddr_ll>() as _;
            message.msg_hdr.msg_iov = vector.as_mut_ptr();
            message.msg_hdr.msg_iovlen = if packet.tagged_payload.is_empty() {
                1
            } else {
                2
            };
        }
        let class = self.queue[0].class;
        let socket = if class == Class::Short {
            &mut self.priority_socket
        } else {
            &mut self.socket
        };
        let count = self
            .queue
            .iter()
            .take(BATCH_PACKETS)
            .take_while(|packet| packet.class == class)
            .count();
        let byte_count = self.queue[..count]
            .iter()
            .map(|packet| packet.range.len() + packet.tagged_payload.len() + PACKET_OVERHEAD_BYTES)
            .sum();
        socket.send_batch(byte_count, |socket| {
            // SAFETY: The first `count` messages point to addresses, vectors and bytes that outlive
            // the call. The kernel writes only to the messages.
            let status =
                unsafe { libc::sendmmsg(socket.as_raw_fd(), messages.as_mut_ptr(), count as _, 0) };
            sys::check_status(status).map(|count| count as usize)
        })
    }
}
