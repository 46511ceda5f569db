//! Confirms a stale neighbour once a packet through it has been acknowledged.
//!
//! Kernel TCP does so with each acknowledgment, and therefore needs no answer to ARP or neighbour
//! discovery while its connection makes progress. The kernel never sees a flow's acknowledgments.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use tframe_proto::Nanos;

use super::query::NeighbourKey;
use crate::headers::{self, IpLayout, tcp};

/// Linux's default `delay_first_probe_time`. After it the kernel probes, and ignores a confirmation.
const MAX_WAIT_NS: Nanos = 5_000_000_000;
/// The kernel accepts a confirmation that is at most `delay_first_probe_time` old when the timer of that
/// length fires, which can be 512 ms late. The shortest setting other than 0 is 1 s.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(750);
/// Bounds the work of one call of `take_acknowledged`.
const MAX_CHECKS_PER_CALL: usize = 8;
/// Makes `sendto` look up the route and send nothing.
const MSG_PROBE: libc::c_int = 0x10;
/// UDP refuses port 0, although no datagram is sent.
const DISCARD_PORT: u16 = 9;

/// Takes a flow's local port and remote address, and returns whether its byte with this sequence
/// number has been acknowledged.
pub type AcknowledgmentCheck<'a> = &'a mut dyn FnMut(u16, SocketAddr, u32) -> bool;

struct SentPacket {
    neighbour: NeighbourKey,
    local_port: u16,
    remote: SocketAddr,
    sequence: u32,
    expires_at: Nanos,
}

/// The packets that were sent to stale neighbours, and have no acknowledgment yet.
#[derive(Default)]
pub(super) struct PendingConfirmations(VecDeque<SentPacket>);

impl PendingConfirmations {
    #[inline(always)]
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn add_packet(&mut self, now: Nanos, neighbour: NeighbourKey, headers: &[u8]) {
        if let Some((local, remote)) = headers::parse_flow(headers)
            && let offset = IpLayout::for_address(remote.ip()).header_bytes + tcp::SEQUENCE
            && let Some(&sequence) = headers[offset..].first_chunk()
        {
            self.0.push_back(SentPacket {
                neighbour,
                local_port: local.port(),
                remote,
                sequence: u32::from_be_bytes(sequence),
                expires_at: now + MAX_WAIT_NS,
            });
        }
    }

    /// Checks some of the packets in turn, and returns the neighbour of the first acknowledged one.
    pub(super) fn take_acknowledged(
        &mut self,
        now: Nanos,
        is_acknowledged: AcknowledgmentCheck<'_>,
    ) -> Option<NeighbourKey> {
        for _ in 0..MAX_CHECKS_PER_CALL.min(self.0.len()) {
            let packet = self.0.pop_front()?;
            if now >= packet.expires_at {
                continue;
            }
            if is_acknowledged(packet.local_port, packet.remote, packet.sequence) {
                self.0.retain(|other| other.neighbour != packet.neighbour);
                return Some(packet.neighbour);
            }
            self.0.push_back(packet);
        }
        None
    }
}

/// The neighbours that the resolver thread is to confirm, and when.
#[derive(Default)]
pub(super) struct ScheduledConfirmations(VecDeque<(Instant, NeighbourKey)>);

impl ScheduledConfirmations {
    pub(super) fn add_neighbour(&mut self, neighbour: NeighbourKey) {
        self.0
            .push_back((Instant::now() + CONFIRMATION_DELAY, neighbour));
    }

    /// Returns the neighbours that are due, and the time until the next one is.
    pub(super) fn take_due_neighbours(&mut self) -> (Vec<NeighbourKey>, Option<Duration>) {
        let now = Instant::now();
        let due_count = self.0.partition_point(|&(due_at, _)| due_at <= now);
        let neighbours = self.0.drain(..due_count).map(|(_, key)| key).collect();
        (neighbours, self.0.front().map(|&(due_at, _)| due_at - now))
    }
}

/// Tells the kernel that a neighbour forwards packets. This sends none, and needs no capability.
pub(super) fn confirm_neighbour((interface_index, ip): NeighbourKey) -> io::Result<()> {
    let address = SocketAddr::new(ip, DISCARD_PORT);
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Both address families have the same option.
    socket.bind_device_by_index_v4(NonZeroU32::new(interface_index))?;
    let flags = libc::MSG_CONFIRM | libc::MSG_DONTROUTE | MSG_PROBE;
    socket.send_to_with_flags(&[], &address.into(), flags)?;
    Ok(())
}
