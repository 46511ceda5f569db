//! The segments that verify a peer's claim of an address: a probe SYN, and the RST that answers it.
//!
//! Connection trackers delete an entry whose only reply is an RST, so the exchange leaves none.
//! Both values are in the timestamp option, which NAT and sequence number randomization preserve.

use super::packet::{ACK, Options, RST, SYN, Segment, encode_timestamp_option};

/// Set in the `id` of every claim. A probe without it is a ping, whose answer only echoes the value.
pub const CLAIM_ID_BIT: u32 = 1 << 31;
/// Set in the `id` of a flow ping, whose lower bits name a session. Only that session's owner echoes the value.
pub const FLOW_PING_BIT: u32 = 1 << 30;

/// Two values that both ends derive from a connection's hellos.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClaimToken {
    /// Identifies the connection in the probe.
    pub id: u32,
    /// Shows in the answer that the port's owner has opened that connection.
    pub proof: u32,
}

impl ClaimToken {
    pub fn new_ping(timestamp: u32) -> Self {
        Self {
            id: timestamp % FLOW_PING_BIT,
            proof: 0,
        }
    }

    pub fn new_flow_ping(session_id: u32) -> Self {
        Self {
            id: FLOW_PING_BIT | (session_id % FLOW_PING_BIT),
            proof: 0,
        }
    }

    pub fn encode_probe(self) -> Options {
        encode_timestamp_option(self.id, 0)
    }

    pub fn encode_answer(self) -> Options {
        encode_timestamp_option(self.proof, self.id)
    }

    pub fn is_proven_by(self, segment: &Segment<'_>) -> bool {
        segment.has_flag(RST) && segment.get_timestamps() == Some((self.proof, self.id))
    }
}

/// Returns the token's `id` if `segment` is a probe. A kernel's SYN also has an MSS option.
pub fn decode_probe(segment: &Segment<'_>) -> Option<u32> {
    let is_probe = segment.header.flags & (SYN | ACK | RST) == SYN && segment.has_only_timestamps();
    Some(segment.get_timestamps().filter(|_| is_probe)?.0)
}
