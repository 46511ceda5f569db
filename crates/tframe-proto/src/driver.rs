//! What an engine asks of its driver.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;

/// A kernel TCP connection used for fallback. Unique within the endpoint and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

/// A received IP packet, possibly coalesced, and whether its TCP checksum has been verified.
pub type ReceivedPacket<'a> = (&'a [u8], bool);

/// The payload of an outgoing packet.
#[derive(Debug)]
pub enum PacketPayload<'a> {
    /// Slot-0 bytes, valid during the call. Empty for a packet without payload.
    Records(&'a [u8]),
    /// Bytes of a long message, which the device may hold instead of copying them.
    Tagged(Bytes),
}

impl PacketPayload<'_> {
    /// Returns the payload bytes.
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Records(bytes) => bytes,
            Self::Tagged(bytes) => bytes,
        }
    }
}

/// The priority of a packet in the host's queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Short messages, control frames and pure ACKs. They may overtake long data.
    Short,
    /// The bytes of long messages.
    Long,
}

/// An outgoing IP packet, or a burst for the device to segment.
#[derive(Debug)]
pub struct Packet<'a> {
    /// Destination address, as in `headers`.
    pub destination: IpAddr,
    /// The priority that the device gives the packet.
    pub class: Class,
    /// IP header (20 bytes for IPv4, 40 for IPv6) and TCP header. The TCP checksum field holds
    /// the uncomplemented pseudo-header sum, as checksum offload expects.
    pub headers: &'a [u8],
    /// TCP payload.
    pub payload: PacketPayload<'a>,
    /// Payload bytes per segment if the device must segment the packet.
    pub segment_size: Option<u16>,
}

/// Where [`Engine::transmit`](crate::Engine::transmit) writes.
pub trait Output {
    /// Returns whether the device can take another packet.
    fn has_capacity(&mut self) -> bool;

    /// Queues a packet. A packet that the device drops is repaired like any other loss.
    fn send_packet(&mut self, packet: Packet<'_>);

    /// Writes to a stream without blocking and returns the number of bytes taken. After a partial
    /// write the engine waits for [`Engine::handle_stream_writable`](crate::Engine::handle_stream_writable).
    fn write_stream(&mut self, stream: StreamId, bytes: &[u8]) -> usize;
}

/// A socket operation for the driver to carry out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Start a kernel TCP connection. Report failure with `handle_stream_closed`. Success needs no
    /// report, because the accepting side sends first.
    Connect {
        /// The new stream.
        stream: StreamId,
        /// The address to connect to.
        remote: SocketAddr,
        /// A dial port to connect from, so that the connection replaces the firewall entry of a
        /// reset flow. If it cannot be used, any port will do.
        local_port: Option<u16>,
    },
    /// Close a stream. The engine has already forgotten it.
    Close {
        /// The stream to close.
        stream: StreamId,
        /// Close with RST, which frees firewall entries sooner and discards unsent bytes.
        reset: bool,
    },
    /// Stop reading a stream and give it to another engine's driver, which then calls
    /// `handle_stream_writable`.
    Transfer {
        /// The stream to move.
        stream: StreamId,
        /// Index of the engine that now owns it.
        engine: usize,
    },
    /// Packets of this flow are now handled by `engine`. A device that can steer flows should do
    /// so; otherwise the engines forward the packets to each other.
    Steer {
        /// Source address of the flow's incoming packets.
        remote: SocketAddr,
        /// Destination port of the flow's incoming packets.
        local_port: u16,
        /// Index of the owning engine, or `None` when the flow has closed.
        engine: Option<usize>,
    },
}
