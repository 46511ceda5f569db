//! A party on the path that forges the TCP and IP fields which no MAC covers.

use fastrand::Rng;

use crate::flags::{ACK, ECE, FIN, RST, SYN};
use crate::options::{SACK, TIMESTAMP};
use crate::{Header, Packet, Payload, TcpOptions};

/// How far a forged sequence or acknowledgment number is from the true one.
const MAX_DISTANCE_BYTES: i32 = 9000;
const ECN_CE: u8 = 3;

/// Changes one field of a TCP `packet`, or replaces it with an answer to its sender.
pub(crate) fn forge_packet<P: Payload>(packet: &mut Packet<P>, rng: &mut Rng) {
    let header = &mut packet.header;
    let distance = rng.i32(-MAX_DISTANCE_BYTES..MAX_DISTANCE_BYTES);
    if header.flags & (SYN | ACK) == SYN {
        // This refuses a dial, answers a ping, or contradicts a claim.
        let (value, echo) = (rng.u32(..2), read_timestamp(header));
        let options = encode_option(TIMESTAMP, [value, echo]);
        return replace_with_answer(packet, RST | ACK, 1, options);
    }
    match rng.u8(..12) {
        0 => header.seq = header.seq.wrapping_add_signed(distance),
        1 => header.ack = header.ack.wrapping_add_signed(distance),
        2 => header.window = rng.u16(..) >> [0, 0, 8, 15][rng.usize(..4)],
        3 => header.flags = [RST, RST | ACK, FIN | ACK][rng.usize(..3)],
        4 => header.flags |= ECE,
        5 => header.tos |= ECN_CE,
        6 => header.options.retain_mut(|kind, value| {
            if kind == TIMESTAMP {
                rng.fill(value);
            }
            true
        }),
        7 => {
            // A tag names a slot that may be bound, draining or free.
            header.window = 0x8000 | rng.u16(..);
            packet.payload = vec![rng.u8(..); packet.get_payload_len()].into();
        }
        8 => replace_with_answer(packet, RST | ACK, 0, TcpOptions::default()),
        9 => {
            let end = header.seq.wrapping_add(packet.payload_len);
            let options = encode_option(SACK, [header.seq, end]);
            replace_with_answer(packet, ACK, -MAX_DISTANCE_BYTES, options);
        }
        kind => {
            // The second kind acknowledges up to the middle of a record or a segment.
            let length = packet.payload_len as i32 / (i32::from(kind) - 9);
            replace_with_answer(packet, ACK, length, TcpOptions::default());
        }
    }
}

/// Returns the value of the timestamp option, or 0.
fn read_timestamp(header: &Header) -> u32 {
    let option = header.options.iter().find(|option| option.0 == TIMESTAMP);
    (option.and_then(|option| option.1.first_chunk())).map_or(0, |bytes| u32::from_be_bytes(*bytes))
}

fn encode_option(kind: u8, words: [u32; 2]) -> TcpOptions {
    let [first, second] = words.map(u32::to_be_bytes);
    TcpOptions::new([[1, 1, kind, 10], first, second].as_flattened())
}

/// Drops the payload, and answers with an acknowledgment number that is `distance` after its start.
fn replace_with_answer<P: Payload>(
    packet: &mut Packet<P>,
    flags: u16,
    distance: i32,
    options: TcpOptions,
) {
    let header = packet.header;
    packet.header = Header {
        seq: header.ack,
        ack: header.seq.wrapping_add_signed(distance),
        window: header.window,
        options,
        ..Header::new_tcp(header.destination, header.source, flags)
    };
    (packet.payload, packet.payload_len) = (Vec::new().into(), 0);
}
