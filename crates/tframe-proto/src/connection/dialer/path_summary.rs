//! What the dial policy needs to know about a path.

use crate::{Nanos, PathKind};

#[derive(Clone, Copy, Debug)]
pub struct PathSummary {
    pub kind: PathKind,
    pub is_initiator: bool,
    pub rtt_ns: Nanos,
    pub opened_at: Nanos,
    /// The time of the last arrival.
    pub received_at: Nanos,
    pub has_bad_records: bool,
    /// Whether the first unacknowledged bytes of a flow need a retransmission or have had one.
    pub is_retransmitting: bool,
    /// Whether it ended during the transfer of a long message that the previous loss had restarted.
    pub has_restarted_transfers: bool,
    /// The bytes that a flow has carried in both directions.
    pub delivered_bytes: u64,
}

impl From<&crate::path::Path> for PathSummary {
    fn from(path: &crate::path::Path) -> Self {
        Self {
            kind: path.get_kind(),
            is_initiator: path.is_initiator(),
            rtt_ns: path.get_rtt(),
            opened_at: path.get_open_time(),
            received_at: path.get_receive_time(),
            has_bad_records: path
                .get_flow()
                .is_some_and(|flow| flow.has_received_bad_record()),
            is_retransmitting: path
                .get_flow()
                .is_some_and(|flow| !flow.is_acknowledged_until(0)),
            has_restarted_transfers: false,
            delivered_bytes: path.get_flow().map_or(0, |flow| flow.get_delivered_bytes()),
        }
    }
}
