//! The packets that an endpoint sends through its host's IP layer, in the name of its connections.

use std::io;
use std::net::{SocketAddr, TcpStream};

use tframe_proto::{CloseMode, TrackerClose};

use super::{Ports, RawSockets};
use crate::stream::{self, DEFAULT_HOP_LIMIT, MAX_HOP_LIMIT};
use crate::{KernelStream, headers};

impl Ports {
    /// Closes a stream whose SYN to `remote` got no answer, and frees its firewall entries. The
    /// kernel would send nothing, so dials to a dead host from new ports would fill the tables.
    pub fn abandon_connect(&self, stream: KernelStream, remote: SocketAddr) {
        // The other holder of a shared socket can connect it elsewhere, and bind it to another address.
        let local = (stream.local_addr().ok()).filter(|local| {
            local.ip() == self.address.ip() && stream::is_connecting(&stream, remote)
        });
        if let Some(routes) = &self.policy_routes {
            routes.record_user(&stream);
        }
        let resets = local.map(|local| {
            let send_packet = |packet: &[u8]| self.send_raw_packet(packet);
            (self.sequence_reader.as_ref())
                .and_then(|reader| reader.build_resets(&stream, (local, remote), send_packet))
                .unwrap_or_else(|| {
                    // Linux conntrack also accepts 0 in this state, but other firewalls check the window.
                    let sequence = match self.sequence_reader.is_some() || stream.is_shared() {
                        true => 0,
                        false => stream::read_send_sequence(&stream).unwrap_or(0),
                    };
                    vec![stream::build_reset(
                        local,
                        remote,
                        sequence,
                        DEFAULT_HOP_LIMIT,
                        &[],
                    )]
                })
        });
        stream::close_stream(stream, CloseMode::Reset);
        for reset in resets.into_iter().flatten() {
            self.send_raw_packet(&reset);
        }
    }

    /// Closes a stream that a flow continues, without a packet to the peer. If the process lacks a
    /// capability for that, it returns the stream for [`end_tracking`](Self::end_tracking).
    pub fn close_silently(&self, stream: KernelStream) -> Option<KernelStream> {
        if stream::remove_route(&stream).is_err()
            && self.raw_sockets.is_some()
            && stream::ignore_remote_packets(&stream, self.address).is_ok()
        {
            // This cannot fail on a TCP socket.
            _ = socket2::SockRef::from(&stream).set_linger(Some(std::time::Duration::ZERO));
            return Some(stream);
        }
        stream::close_stream(stream, CloseMode::Reset);
        None
    }

    /// Carries out [`tframe_proto::Action::EndTracking`], and closes `replaced_stream`.
    pub fn end_tracking(&self, close: &TrackerClose, replaced_stream: Option<KernelStream>) {
        let (Some(sockets), Some(routes)) = (&self.raw_sockets, &self.policy_routes) else {
            return;
        };
        sockets.send_to_tracker(close, routes);
        if close.is_remote_translated {
            routes.follow_all_routes();
        }
        if let Some(stream) = replaced_stream {
            // After a failure the peer receives a RST, and the handshake is repeated.
            _ = (close.stream_sequence).map(|sequence| reset_locally(sockets, &stream, sequence));
            stream::close_stream(stream, CloseMode::Reset);
        }
    }

    /// Sends a TCP/IP packet through the host's firewall, on the route of a connection with its
    /// addresses and ports. It is dropped if a raw socket cannot reach that route.
    ///
    /// The firewall sees the user that opened the raw socket. If the streams have another, a dial port
    /// sends only to the addresses that a stream has reached, and the error is any other destination.
    pub fn send_through_host(&self, packet: &[u8]) -> Result<(), SocketAddr> {
        if let (Some(sockets), Some(routes)) = (&self.raw_sockets, &self.policy_routes)
            && let Some((source, destination)) = headers::parse_flow(packet)
            && source.port() != self.address.port()
            && !sockets.may_probe(routes.get_stream_owner(), destination)
        {
            return Err(destination);
        }
        self.send_raw_packet(packet);
        Ok(())
    }

    fn send_raw_packet(&self, packet: &[u8]) {
        if let (Some(sockets), Some(routes)) = (&self.raw_sockets, &self.policy_routes)
            && let Some(next_hop) = routes.find_raw_destination(packet)
        {
            sockets.send_packet(next_hop, packet);
        }
    }
}

/// Gives `stream` a RST in its peer's name, after which closing it sends nothing.
fn reset_locally(sockets: &RawSockets, stream: &TcpStream, first_sequence: u32) -> io::Result<()> {
    let (local, remote) = (stream.local_addr()?, stream.peer_addr()?);
    let sequence = first_sequence.wrapping_add(stream::read_received_bytes(stream)?);
    // A device ignores packets with these timestamps.
    let options = [headers::tcp::TIMESTAMP_PREFIX, 0, 0]
        .map(u32::to_be_bytes)
        .concat();
    let reset = stream::build_reset(remote, local, sequence, MAX_HOP_LIMIT, &options);
    sockets.send_packet(local.ip(), &reset);
    Ok(())
}
