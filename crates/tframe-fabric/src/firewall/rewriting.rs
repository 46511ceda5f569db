//! Stateless header rewriting and rule matching.

use crate::flags::{ACK, RST, SYN};
use crate::{BlockAction, BlockRule, Header, Match, NormalizerConfig, Packet, Payload, options};

const FRAMED_WINDOW_BIT: u16 = 0x8000;
const SLOT_MASK: u16 = 0x7c00;

/// Returns the action of the first rule that matches a TCP segment.
#[inline]
pub(super) fn find_action<P>(rules: &[BlockRule], packet: &Packet<P>) -> Option<BlockAction> {
    let header = &packet.header;
    let rule = rules.iter().find(|rule| {
        let is_framed = !header.has_flag(SYN) && header.window & FRAMED_WINDOW_BIT != 0;
        rule.direction
            .includes(header.source.ip() < header.destination.ip())
            && match rule.matches {
                Match::Framed => is_framed,
                Match::Tagged => {
                    is_framed && header.window & SLOT_MASK != 0 && packet.payload_len > 0
                }
                Match::Syn => header.flags & (SYN | ACK) == SYN,
                Match::All => true,
            }
    });
    rule.map(|rule| rule.action)
}

#[inline]
pub(super) fn normalize(config: &NormalizerConfig, header: &mut Header) {
    if let Some(max_window) = config.rewrite_window {
        header.window = header.window.min(max_window);
    }
    if !config.strip_options && !header.has_flag(SYN) {
        return;
    }
    header
        .options
        .retain_mut(|kind, value| match (kind, value) {
            (options::MSS, [high, low]) => {
                let mss = u16::from_be_bytes([*high, *low]);
                [*high, *low] = mss.min(config.mss_clamp.unwrap_or(mss)).to_be_bytes();
                true
            }
            (options::WINDOW_SCALE, _) => !config.strip_window_scale,
            _ => !config.strip_options,
        });
}

/// Subtracts `offset` from the acknowledgement number and the SACK edges.
#[inline]
pub(super) fn shift_acknowledgements(header: &mut Header, offset: u32) {
    if header.has_flag(ACK) {
        header.ack = header.ack.wrapping_sub(offset);
    }
    header.options.retain_mut(|kind, value| {
        if kind == options::SACK {
            for edge in value.as_chunks_mut().0 {
                *edge = u32::from_be_bytes(*edge).wrapping_sub(offset).to_be_bytes();
            }
        }
        true
    });
}

/// Returns the RST that the receiver of a segment with `header` would send back (RFC 9293).
pub(super) fn build_reset_reply(header: &Header, payload_len: usize) -> Header {
    let reset = Header::new_tcp(header.destination, header.source, RST);
    if header.has_flag(ACK) {
        Header {
            seq: header.ack,
            ..reset
        }
    } else {
        Header {
            flags: RST | ACK,
            ack: header.get_end(payload_len),
            ..reset
        }
    }
}

pub(super) fn build_empty_packet<P: Payload>(header: Header, source_host: u16) -> Packet<P> {
    let mut packet = Packet::new(header, P::from(Vec::new()));
    packet.source_host = source_host;
    packet
}
