//! Faults between a host's processes and its link.

use std::net::{Ipv4Addr, SocketAddrV4};

use tframe_fabric::Header;
use tframe_fabric::flags::SYN;
use tframe_proto::Nanos;

/// Rewrites and drops the packets of one host. The default passes all of them unchanged.
#[derive(Clone, Debug, Default)]
pub(super) struct HostFilter {
    pub container: Option<ContainerNat>,
    pub handshake_loss: Option<HandshakeLoss>,
}

/// Translates between the address that the host's processes bind and the host's own.
#[derive(Clone, Copy, Debug)]
pub(super) struct ContainerNat {
    pub private: Ipv4Addr,
    pub public: Ipv4Addr,
}

/// Drops one packet of the first connection whose SYN passes at or after `start`.
#[derive(Clone, Debug)]
pub(super) struct HandshakeLoss {
    start: Nanos,
    /// Packets of the connection, in either direction, that still pass before the lost one.
    remaining_count: u32,
    /// The connection's local port and remote address.
    connection: Option<(u16, SocketAddrV4)>,
}

impl HandshakeLoss {
    /// `packet_index` 0 is the SYN.
    pub fn new(start: Nanos, packet_index: u32) -> Self {
        Self {
            start,
            remaining_count: packet_index,
            connection: None,
        }
    }

    fn drops_packet(&mut self, now: Nanos, is_syn: bool, connection: (u16, SocketAddrV4)) -> bool {
        if is_syn && now >= self.start {
            self.connection.get_or_insert(connection);
        }
        if self.connection != Some(connection) {
            return false;
        }
        let is_lost = self.remaining_count == 0;
        self.remaining_count = self.remaining_count.saturating_sub(1);
        is_lost
    }
}

impl HostFilter {
    /// Rewrites a packet that the host sends, and returns whether it passes.
    #[inline]
    pub fn filter_outgoing(&mut self, now: Nanos, header: &mut Header) -> bool {
        if let Some(nat) = self.container {
            header.source.set_ip(nat.public);
        }
        self.passes_packet(now, header, (header.source.port(), header.destination))
    }

    /// Rewrites a packet that the host receives, and returns whether it passes.
    #[inline]
    pub fn filter_incoming(&mut self, now: Nanos, header: &mut Header) -> bool {
        if let Some(nat) = self.container {
            header.destination.set_ip(nat.private);
        }
        self.passes_packet(now, header, (header.destination.port(), header.source))
    }

    #[inline]
    fn passes_packet(
        &mut self,
        now: Nanos,
        header: &Header,
        connection: (u16, SocketAddrV4),
    ) -> bool {
        (self.handshake_loss)
            .take_if(|loss| loss.drops_packet(now, header.has_flag(SYN), connection))
            .is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tframe_fabric::flags::ACK;

    #[test]
    fn drops_one_packet_of_the_first_connection_after_start() {
        let mut filter = HostFilter {
            handshake_loss: Some(HandshakeLoss::new(10, 2)),
            ..HostFilter::default()
        };
        let packets = [
            (9, 1, SYN),
            (10, 1, ACK),
            (11, 2, SYN),
            (12, 3, SYN),
            (13, 2, ACK),
            (14, 2, ACK),
            (15, 2, ACK),
        ];
        let passed = packets.map(|(now, port, flags)| {
            let [source, destination] =
                [port, 7000].map(|port| SocketAddrV4::new(Ipv4Addr::LOCALHOST, port));
            filter.filter_outgoing(now, &mut Header::new_tcp(source, destination, flags))
        });
        assert_eq!(passed, [true, true, true, true, true, false, true]);
    }
}
