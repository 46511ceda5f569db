//! Packets that both the model tests and the kernel oracle use.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use tframe_fabric::flags::{ACK, RST, SYN};
use tframe_fabric::{Firewall, Header, Packet, Stats, TcpOptions};

/// MSS 1,460, SACK permitted and window scale 7.
pub const SYN_OPTIONS: [u8; 12] = [2, 4, 5, 180, 1, 1, 4, 2, 1, 3, 3, 7];

/// Returns the client's and the server's endpoint of connection number `index`.
pub fn get_endpoints(index: u32) -> [SocketAddrV4; 2] {
    let [_, high, middle, low] = index.to_be_bytes();
    let client = SocketAddrV4::new(
        Ipv4Addr::new(10, 1, high, 1),
        u16::from_be_bytes([middle, low]),
    );
    [client, SocketAddrV4::new(Ipv4Addr::new(10, 2, 0, 1), 7000)]
}

/// Returns a packet whose payload bytes depend on their sequence numbers.
pub fn build_packet(header: Header, payload_len: usize) -> Packet {
    let bytes = (0..payload_len as u32).map(|offset| (header.seq.wrapping_add(offset) % 251) as u8);
    Packet::new(header, Bytes::from_iter(bytes))
}

pub fn build_sack_option(left_edge: u32, right_edge: u32) -> TcpOptions {
    TcpOptions::new(
        &[
            [1, 1, 5, 10],
            left_edge.to_be_bytes(),
            right_edge.to_be_bytes(),
        ]
        .concat(),
    )
}

/// Returns whether `firewall` passes `packet`.
pub fn is_passed(firewall: &mut Firewall, packet: &Packet) -> bool {
    let mut output = Vec::new();
    firewall.process(0, packet.clone(), &mut Stats::default(), &mut output);
    !output.is_empty()
}

/// A way to put message identity into TCP headers.
#[derive(Clone, Copy, Debug)]
pub enum Encoding {
    /// STT: message length and offset in seq, message number in ack.
    Stt,
    /// Homa's TCP mode: SYN and RST together, the offset in seq.
    SynRst,
    /// The message number in the high bits of seq.
    HighSeqBits,
    /// tframe: dense sequence numbers, and a tag in the window field.
    TaggedWindow,
}

/// Each encoding, and how many of its 200 data segments pass after a handshake.
pub const ENCODINGS: [(Encoding, usize); 4] = [
    (Encoding::Stt, 0),
    (Encoding::SynRst, 0),
    // Only message 0 lies inside the window.
    (Encoding::HighSeqBits, 4),
    (Encoding::TaggedWindow, 200),
];

/// Sends a handshake and 50 messages of four segments, and counts the data segments that pass.
pub fn count_passed_segments(
    encoding: Encoding,
    connection_index: u32,
    mut is_passed: impl FnMut(&Packet) -> bool,
) -> usize {
    let [client, server] = get_endpoints(connection_index);
    let (client_start, server_start) = (0xffff_0000_u32, 0x1234_5678_u32);
    let options = TcpOptions::new(&SYN_OPTIONS);
    let data = Header {
        seq: client_start,
        ack: server_start,
        window: 0x8000,
        ..Header::new_tcp(client, server, ACK)
    };
    let reply = Header {
        source: server,
        destination: client,
        seq: server_start,
        ack: client_start,
        ..data
    };
    let syn = Header {
        seq: client_start - 1,
        ack: 0,
        flags: SYN,
        options,
        ..data
    };
    let syn_ack = Header {
        seq: server_start - 1,
        flags: SYN | ACK,
        options,
        ..reply
    };
    for header in [syn, syn_ack, data, reply] {
        assert!(is_passed(&build_packet(header, 0)), "{header:?}");
    }
    let build_header = |index: u32| {
        let (message, offset) = (index / 4, index % 4 * 1460);
        match encoding {
            Encoding::Stt => Header {
                seq: (4 * 1460) << 16 | offset,
                ack: message,
                ..data
            },
            Encoding::SynRst => Header {
                seq: offset,
                flags: SYN | RST,
                urgent_pointer: 0xb97d,
                ..data
            },
            Encoding::HighSeqBits => Header {
                seq: client_start.wrapping_add(message << 24 | offset),
                ..data
            },
            Encoding::TaggedWindow => Header {
                seq: client_start.wrapping_add(index * 1460),
                window: (0x8000 | (message % 31 + 1) << 10 | ((1024 - message * 4) % 1024)) as u16,
                ..data
            },
        }
    };
    (0..200)
        .filter(|&index| is_passed(&build_packet(build_header(index), 1460)))
        .count()
}
