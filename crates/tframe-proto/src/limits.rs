//! Bounds on message sizes, queues and tables.

/// Messages of at most this length are short: they have their own budget and are sent first.
pub const SHORT_MESSAGE_BYTES: usize = 1024;
/// A packet with one short message is no longer than this.
pub(crate) const MAX_SHORT_PACKET_BYTES: usize = SHORT_MESSAGE_BYTES + 256;

/// An engine passes no further message to an `Endpoint` or a daemon's client that holds this many undequeued bytes.
#[doc(hidden)]
pub const HANDLE_WINDOW_BYTES: usize = 16 << 20;

/// Bounds on queues and tables. Totals apply to each engine unless stated otherwise. A reply is
/// accepted up to twice the send limits, and up to four times `long_bytes_per_peer`.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Largest message sent or received.
    pub max_message_bytes: usize,
    /// Short messages and calls without an outcome, to one peer. The default holds a stall of
    /// 200 ms at 160,000 calls a second.
    pub short_messages_per_peer: usize,
    /// Short messages and calls without an outcome, in total.
    pub short_messages: usize,
    /// Bytes of long messages without an outcome, to one peer.
    pub long_bytes_per_peer: usize,
    /// Bytes of long messages without an outcome, in total.
    pub long_bytes: usize,
    /// Short messages received and not yet dequeued.
    pub receive_short_messages: usize,
    /// Bytes of long messages in reassembly or not yet dequeued. All engines together have as many again for replies.
    pub receive_long_bytes: usize,
    /// Open paths of the endpoint. At the limit, the least recently used idle path is closed.
    pub flow_budget: usize,
    /// Peers that the endpoint keeps state for.
    pub max_peers: usize,
}

impl Limits {
    /// Keeps the indices of peers and paths, and small multiples of their limits, within 32 bits.
    pub(crate) fn clamp_table_sizes(&mut self) {
        for limit in [&mut self.flow_budget, &mut self.max_peers] {
            *limit = (*limit).min(1 << 28);
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_message_bytes: 4 << 20,
            short_messages_per_peer: 32_768,
            short_messages: 262_144,
            long_bytes_per_peer: 128 << 20,
            long_bytes: 512 << 20,
            receive_short_messages: 65_536,
            receive_long_bytes: 256 << 20,
            flow_budget: 16_384,
            max_peers: 32_768,
        }
    }
}
