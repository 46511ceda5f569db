//! The `AF_XDP` path for single slot-0 segments. It has no offloads, so the rest of the traffic
//! stays on the packet socket.

mod socket;

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use self::socket::{MAX_FRAME_BYTES, XdpSocket};
use crate::bpf::{Hook, Map, programs};
use crate::filter::Selector;
use crate::headers::{self, ETHERNET_HEADER_BYTES};
use crate::interface::Interface;
use crate::route::NextHop;
use crate::{LentPacket, PacketBatch, PacketHead, sys};

const BATCH_PACKETS: u32 = 32;
/// The kernel frees a queue shortly after the exit of the process that was bound to it.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);

/// One engine's sockets. It transmits on the first one. The default has none and carries nothing.
#[derive(Default)]
pub(crate) struct XdpPath {
    sockets: Vec<XdpSocket>,
    interface_index: u32,
    is_receiver: bool,
    /// Whether a local sender's packets can arrive with the checksum left to offload.
    is_virtual: bool,
    has_queued_frames: bool,
    checksum_failures: u64,
}

impl XdpPath {
    /// Binds the interface's queues, in turn, for `engine_count` engines.
    pub(crate) fn open_group(
        interface: &Interface,
        engine_count: usize,
        is_receiver: bool,
    ) -> io::Result<Vec<Self>> {
        let mut paths: Vec<_> = (0..engine_count)
            .map(|_| Self {
                interface_index: interface.index,
                is_receiver,
                is_virtual: !interface.is_on_pci_bus,
                ..Self::default()
            })
            .collect();
        let queue_count = interface.receive_queue_count.min(if is_receiver {
            usize::MAX
        } else {
            engine_count
        });
        let timeout = if is_receiver {
            BIND_TIMEOUT
        } else {
            Duration::ZERO
        };
        for queue in 0..queue_count {
            let open = || XdpSocket::open(interface.index, queue as u32, is_receiver);
            let socket = sys::retry_on_error(io::ErrorKind::ResourceBusy, timeout, open)?;
            paths[queue % engine_count].sockets.push(socket);
        }
        Ok(paths)
    }

    /// Attaches the program that feeds `paths`. Returns its link and the name of the mode.
    pub(crate) fn attach_program(
        paths: &[Self],
        interface: &Interface,
        selector: &Selector,
    ) -> io::Result<(OwnedFd, &'static str)> {
        let sockets = Map::create_socket_array(interface.receive_queue_count as u32)?;
        for (engine, path) in paths.iter().enumerate() {
            for (queue, socket) in (engine as u32..).step_by(paths.len()).zip(&path.sockets) {
                sockets.set_value(queue.to_ne_bytes(), Some(socket.as_fd().as_raw_fd() as u32))?;
            }
        }
        let program = programs::load_redirect(selector, &sockets, MAX_FRAME_BYTES)?;
        let attach = |hook, mode| {
            program
                .attach(interface.index, hook)
                .map(|link| (link, mode))
        };
        if paths[0].sockets[0].is_zero_copy {
            return attach(Hook::NativeXdp, "zero-copy");
        }
        // A native program on a veth interface turns off segmentation offload at its peer.
        if !interface.is_veth() {
            match attach(Hook::NativeXdp, "native copy") {
                Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
                result => return result,
            }
        }
        attach(Hook::GenericXdp, "generic copy")
    }

    #[inline]
    pub(crate) fn receive(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        if !self.is_receiver {
            return 0;
        }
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
        if next_hop.interface_index != self.interface_index || length > MAX_FRAME_BYTES {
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
        }
    }

    pub(crate) fn is_half_full(&self) -> bool {
        self.sockets.iter().any(XdpSocket::is_half_full)
    }

    pub(crate) fn is_idle(&self) -> bool {
        !self.has_queued_frames && !self.sockets.iter().any(XdpSocket::has_packets)
    }

    pub(crate) fn list_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sockets
            .iter()
            .filter(|_| self.is_receiver)
            .map(XdpSocket::as_fd)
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
