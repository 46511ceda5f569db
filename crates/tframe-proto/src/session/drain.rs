//! The exchange that lets an endpoint close a path without causing an unknown outcome.

/// Belongs to one path. A closing endpoint repeats `Closing` on each new path.
#[derive(Default)]
pub struct Drain {
    is_peer_closing: bool,
    has_announced_drained: bool,
    is_peer_drained: bool,
    /// How many of the received messages had a receipt or a refusal before the peer's `Drained`, or
    /// before the last `Ping`.
    covered_count: u64,
}

impl Drain {
    /// Records the peer's `Closing`, and returns whether it is the first.
    pub fn handle_closing(&mut self) -> bool {
        !std::mem::replace(&mut self.is_peer_closing, true)
    }

    pub fn handle_drained(&mut self, received_count: u64) {
        (self.is_peer_drained, self.covered_count) = (true, received_count);
    }

    /// Returns whether replies have arrived since the peer's `Drained` and the last call.
    pub fn take_late_replies(&mut self, received_count: u64) -> bool {
        std::mem::replace(&mut self.covered_count, received_count) != received_count
    }

    #[inline]
    pub fn is_peer_closing(&self) -> bool {
        self.is_peer_closing
    }

    pub fn is_peer_drained(&self) -> bool {
        self.is_peer_drained
    }

    /// Returns whether to send `Drained`, which happens once.
    #[inline]
    pub fn take_announcement(&mut self, has_unresolved_messages: bool) -> bool {
        self.is_peer_closing
            && !has_unresolved_messages
            && !std::mem::replace(&mut self.has_announced_drained, true)
    }
}
