//! The `AF_XDP` path for single segments. It has no offloads, so the rest of the traffic
//! stays on the packet socket.

mod setup;
mod socket;

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

pub(crate) use self::setup::XdpGroup;
use self::socket::{MAX_FRAME_BYTES, XdpSocket};
use crate::bpf::Map;
use crate::headers::{self, ETHERNET_HEADER_BYTES};
use crate::interface::Interface;
use crate::route::NextHop;
use crate::{LentPacket, PacketBatch, PacketHead};

const BATCH_PACKETS: u32 = 32;

/// One engine's sockets. It transmits on the first one. The default has none and carries nothing.
#[derive(Default)]
pub(crate) struct XdpPath {
    sockets: Vec<XdpSocket>,
    interface_index: u32,
    /// The program's map from queues to the sockets of all engines, and its length.
    socket_map: Option<(Arc<Map<4>>, u32)>,

    /// Whether a local sender's packets can arrive with the checksum left to offload.
    is_virtual: bool,
    is_receive_only: bool,
    has_queued_frames: bool,
    checksum_failures: u64,
}

impl XdpPath {
    fn new(interface: &Interface, socket_map: &Arc<Map<4>>) -> Self {
        Self {
            socket_map: Some((socket_map.clone(), interface.receive_queue_count as u32)),
            interface_index: interface.index,
            is_virtual: !interface.is_on_pci_bus,
            ..Self::default()
        }
    }

    #[inline]
    pub(crate) fn receive(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        let mut packet_count = 0;
        for socket in &mut self.sockets {
            socket.receive(2 * BATCH_PACKETS, |frames| {
                handler(&mut frames.filter_map(|frame| {
                    let packet = headers::trim_padding(
                        frame.get(ETHERNET_HEADER_BYTES..).unwrap_or_default(),
                    );
                    let is_valid = headers::verify_checksum(packet, self.is_virtual);
                    packet_count += usize::from(is_valid);
                    self.checksum_failures += u64::from(!is_valid);
                    is_valid.then_some(LentPacket {
                        bytes: packet,
                        is_checksum_verified: true,
                        arrived_at: None,
                    })
                }))
            });
        }
        packet_count
    }

    /// Queues `packet` if it is of the kind that this path carries and a frame is free.
    #[inline]
    pub(crate) fn queue_packet(
        &mut self,
        next_hop: &NextHop,
        packet: PacketHead<'_>,
        write_payload: &mut dyn FnMut(&mut [u8]),
    ) -> bool {
        let (Some(socket), Some(link_header), None) = (
            self.sockets.first_mut(),
            &next_hop.ethernet_header,
            packet.segment_size,
        ) else {
            return false;
        };
        let length = ETHERNET_HEADER_BYTES + packet.headers.len() + packet.payload_bytes;
        if self.is_receive_only
            || socket.is_unbound
            || next_hop.interface_index != self.interface_index
            || length > MAX_FRAME_BYTES
        {
            return false;
        }
        self.has_queued_frames = true;
        let is_queued = socket.queue_frame(length, |frame| {
            let (link_part, ip_part) = frame.split_at_mut(ETHERNET_HEADER_BYTES);
            write_payload(&mut ip_part[packet.headers.len()..]);
            ip_part[..packet.headers.len()].copy_from_slice(packet.headers);
            link_part.copy_from_slice(link_header);
            headers::complete_checksum(ip_part);
        });
        if socket.count_queued() >= BATCH_PACKETS {
            socket.flush();
        }
        is_queued
    }

    #[inline]
    pub(crate) fn flush(&mut self) {
        if self.has_queued_frames {
            self.has_queued_frames = self.sockets[0].flush();
            if self.sockets[0].is_unbound {
                self.stop_redirection();
            }
        }
    }

    /// The program stays on an interface that moves between namespaces. It drops what it redirects to
    /// an unbound socket, and passes the packets of a queue without one to the packet socket.
    #[cold]
    fn stop_redirection(&mut self) {
        if let Some((map, queue_count)) = self.socket_map.take() {
            // A queue may have no entry.
            (0..queue_count).for_each(|queue| _ = map.set_value(queue.to_ne_bytes(), None));
        }
    }

    pub(crate) fn is_half_full(&self) -> bool {
        self.sockets.iter().any(XdpSocket::is_half_full)
    }

    pub(crate) fn is_idle(&self) -> bool {
        !self.has_queued_frames && !self.sockets.iter().any(XdpSocket::has_packets)
    }

    pub(crate) fn list_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sockets.iter().map(XdpSocket::as_fd)
    }

    /// Returns the packets dropped when sending and when receiving.
    pub(crate) fn count_drops(&self) -> (u64, u64) {
        let receive_drops: u64 = self
            .sockets
            .iter()
            .map(XdpSocket::count_receive_drops)
            .sum();
        (
            self.sockets
                .iter()
                .map(|socket| socket.dropped_packets)
                .sum(),
            receive_drops + self.checksum_failures,
        )
    }
}
