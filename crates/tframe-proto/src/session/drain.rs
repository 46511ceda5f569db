//! The exchange that lets an endpoint close a path without causing an unknown outcome.

use crate::Nanos;
use crate::timeouts::REDIAL_NS;

/// Which new sends and calls the peer takes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    #[default]
    Open,
    /// Only those that continue an exchange with this very peer.
    Draining,
    /// None.
    Closing,
}

/// Belongs to one path. A closing endpoint repeats `Closing` on each new path.
#[derive(Default)]
pub struct Drain {
    peer_phase: Phase,
    /// Whether `Closing` is certain to arrive, because the peer's drain has ended an earlier path.
    expects_closing: bool,
    has_announced_drained: bool,
    is_peer_drained: bool,
    /// How many of the received messages had a receipt or a refusal before the peer's `Drained`, or
    /// before the last `Ping`.
    covered_count: u64,
    /// How many messages have left the session because this path has not proved their address, and until when
    /// `Drained` waits for them. None returns if another endpoint has the address.
    redirected: Option<(usize, Nanos)>,
}

impl Drain {
    /// Records the peer's `Draining` or `Closing`, and returns whether it is the first of either.
    pub fn advance_phase(&mut self, phase: Phase) -> bool {
        let was_open = self.peer_phase == Phase::Open;
        self.peer_phase = self.peer_phase.max(phase);
        was_open
    }

    #[inline(always)]
    pub fn accepts_submission(&self, is_continuation: bool) -> bool {
        !self.expects_closing
            && (self.peer_phase == Phase::Open
                || (self.peer_phase == Phase::Draining && is_continuation))
    }

    pub fn add_redirected_messages(&mut self, now: Nanos, message_count: usize) {
        if message_count > 0 && !self.has_announced_drained {
            let previous_count = self.redirected.map_or(0, |(count, _)| count);
            self.redirected = Some((previous_count + message_count, now + REDIAL_NS));
        }
    }

    /// Returns whether `Drained` has waited for a rerouted message, which a closing peer then still takes.
    pub fn take_redirected_message(&mut self) -> bool {
        let Some((count, deadline)) = self.redirected else {
            return false;
        };
        self.redirected = (count > 1).then_some((count - 1, deadline));
        true
    }

    /// Returns when `take_announcement` stops waiting for redirected messages.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        (self.redirected).map_or(Nanos::MAX, |(_, deadline)| deadline)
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
        self.peer_phase == Phase::Closing
    }

    pub fn is_peer_drained(&self) -> bool {
        self.is_peer_drained
    }

    /// Returns whether to send `Drained`, which happens once.
    #[inline]
    pub fn take_announcement(&mut self, now: Nanos, has_unresolved_messages: bool) -> bool {
        self.redirected.take_if(|(_, deadline)| now >= *deadline);
        self.is_peer_closing()
            && self.redirected.is_none()
            && !has_unresolved_messages
            && !std::mem::replace(&mut self.has_announced_drained, true)
    }
}

impl super::Session {
    /// Makes the next path refuse sends and calls from its start, which precedes the peer's `Closing`.
    pub fn expect_closing(&mut self) {
        self.drain.expects_closing = true;
    }
}
