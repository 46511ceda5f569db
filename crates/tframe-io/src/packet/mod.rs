//! The `AF_PACKET` device, with segmentation, coalescing and checksum offload, and the
//! accelerations that privileges allow.

mod backlog;
mod receiver;
mod sender;
mod setup;

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use tframe_proto::Packet;

use self::backlog::Backlog;
use self::receiver::Receiver;
use self::sender::Sender;
pub(crate) use self::setup::open_group;
use crate::PacketBatch;
use crate::bpf::programs::{self, SteeringTable};
use crate::route::RouteCache;
use crate::xdp::XdpPath;

/// Limits of one call to `receive`, which bound the time until the engine transmits again.
const BATCH_PACKETS: usize = 64;
const BATCH_BYTES: usize = 256 << 10;

/// The eBPF objects that an endpoint's devices share.
#[derive(Default)]
struct Attachments {
    steering: Option<SteeringTable>,
    links: Vec<OwnedFd>,
}

pub(crate) struct PacketDevice {
    receiver: Receiver,
    backlog: Backlog,
    sent_packet_count: usize,
    sender: Sender,
    xdp: XdpPath,
    routes: RouteCache,
    attachments: Arc<Attachments>,
}

impl PacketDevice {
    #[inline]
    pub(crate) fn receive(&mut self, handler: &mut impl FnMut(PacketBatch<'_, '_>)) -> usize {
        let packet_count = if self.backlog.is_empty() {
            self.xdp.receive(handler) + self.receiver.receive(handler)
        } else {
            self.backlog.pop(handler)
        };
        if packet_count >= BATCH_PACKETS || !self.backlog.is_empty() {
            self.relieve_rings();
        }
        packet_count
    }

    /// Moves packets to the backlog until the rings are at most half full.
    fn relieve_rings(&mut self) {
        while !self.backlog.is_full() && (self.receiver.is_half_full() || self.xdp.is_half_full()) {
            let mut store = |batch: PacketBatch<'_, '_>| {
                batch.for_each(|(packet, checksum_verified)| {
                    self.backlog.push(packet, checksum_verified)
                })
            };
            if self.xdp.receive(&mut store) + self.receiver.receive(&mut store) == 0 {
                return;
            }
        }
    }

    #[inline]
    pub(crate) fn has_capacity(&mut self) -> bool {
        if self.sender.is_full() {
            self.flush();
            return self.sender.is_empty();
        }
        true
    }

    /// The packets of a batch leave in order: the XDP path takes a packet only while the packet
    /// socket has none, and is flushed first.
    #[inline]
    pub(crate) fn send_packet(&mut self, packet: Packet<'_>) {
        // Replies arrive while the engine is still transmitting to its other peers.
        self.sent_packet_count += 1;
        if self.sent_packet_count.is_multiple_of(BATCH_PACKETS) {
            self.relieve_rings();
        }
        let Some(next_hop) = self.routes.find_next_hop(&packet) else {
            self.flush();
            self.sender.dropped_packets += u64::from(!self.routes.send_through_kernel(&packet));
            return;
        };
        if !self.has_capacity() {
            self.sender.dropped_packets += 1;
        } else if !(self.sender.is_empty() && self.xdp.queue_packet(&next_hop, &packet)) {
            self.sender.queue_packet(&next_hop, packet);
        }
    }

    #[inline]
    pub(crate) fn flush(&mut self) {
        self.xdp.flush();
        if !self.sender.is_empty() {
            self.sender.flush();
        }
        self.routes.apply_updates();
    }

    pub(crate) fn prepare_sleep(&mut self) -> bool {
        self.flush();
        self.sender.is_empty()
            && self.backlog.is_empty()
            && self.xdp.is_idle()
            && !self.receiver.has_packets()
    }

    pub(crate) fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.xdp
            .list_descriptors()
            .chain([self.receiver.as_fd()])
            .collect()
    }

    pub(crate) fn steer_flow(&self, remote: SocketAddr, local_port: u16, engine: Option<usize>) {
        if let Some(table) = &self.attachments.steering {
            // The engines forward the packets of a flow that is not in the table.
            let _ = table.set_value(
                programs::build_steering_key(remote, local_port),
                engine.map(|engine| engine as u32),
            );
        }
    }

    /// Returns the packets dropped when sending and when receiving.
    pub(crate) fn count_drops(&mut self) -> (u64, u64) {
        let (send_drops, receive_drops) = self.xdp.count_drops();
        (
            self.sender.dropped_packets + send_drops,
            self.receiver.count_drops() + receive_drops,
        )
    }
}
