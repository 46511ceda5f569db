//! What counts as a subflow's open work. Draining, eviction, forgetting and dialling all depend on it.

use super::subflow::Subflow;
use crate::path::PathLoss;
use crate::timeouts::{FORGET_NS, MAX_STALL_NS, REDIAL_NS, RESPONDER_KEEPALIVE_NS, STALL_NS};
use crate::wire::record::AckPolicy;
use crate::{MessageId, Nanos};

impl Subflow {
    /// Returns whether either side may still wait for the outcome of a message or a call.
    pub fn has_open_work(&self, now: Nanos) -> bool {
        self.session.has_open_messages(now)
            || !self.held.is_empty()
            || (now < self.deferred_reply_deadline && self.session.has_unconfirmed_messages())
    }

    /// Returns whether closing the path would interrupt nothing.
    pub fn is_idle(&self, now: Nanos) -> bool {
        self.session.is_idle() && !self.has_open_work(now)
    }

    /// Returns whether a subflow without a path must get another.
    ///
    /// After an interruption the peer may have messages that have not arrived. It dials for them, unless
    /// it cannot, and it has no time to if this endpoint `is_draining`.
    pub fn needs_path(&self, now: Nanos, is_draining: bool) -> bool {
        if self.session.get_path().is_some() {
            return false;
        }
        let redials_extra = self.extra.is_some() && self.dialer.redial.is_persistent(now);
        // The peer chooses its deadlines, so they cause dials only for a bounded time.
        self.session.has_unresolved_messages()
            || (self.has_open_work(now) && now < self.disconnected_at + FORGET_NS)
            || (self.is_interrupted
                && ((is_draining && now < self.redial_deadline) || redials_extra))
    }

    /// Returns whether the peer may resume the session and depend on its state. Only a full peer table
    /// then forgets it, because the peer's timeouts are unknown.
    pub fn may_resume(&self, now: Nanos) -> bool {
        self.is_interrupted || self.needs_path(now, false)
    }

    /// Returns whether an undelivered message is a request whose caller has stopped waiting. It is dropped,
    /// because the application may already have dequeued its cancellation.
    pub fn is_cancelled(&self, id: MessageId) -> bool {
        id.receipt_policy == AckPolicy::Prompt
            && id.session == self.session.get_serial()
            && self.session.is_resolved_by_peer(id.number)
    }

    pub fn record_path_end(&mut self, loss: PathLoss, is_peer_closing: bool) {
        self.is_interrupted = true;
        // A reset may follow the exit of a process. No dial confirms that for a peer behind NAT, but a
        // live one redials.
        let may_have_exited = self
            .path_kind
            .is_some_and(|kind| loss.may_follow_exit(kind));
        // An extra subflow has no check of its own.
        let is_dialable = self.has_verified_address
            || (self.extra.is_none() && self.dial_back.get_result() == Some(true));
        self.is_refusal_conclusive = self.dial_back.get_result().unwrap_or(may_have_exited);
        self.redial_deadline = match may_have_exited && !is_dialable {
            true => self.disconnected_at + REDIAL_NS,
            false => Nanos::MAX,
        };
        let has_finished = is_peer_closing && loss == PathLoss::Finished;
        // `Closing` also retires an extra subflow.
        self.has_peer_shut_down |= has_finished && self.extra.is_none();
        self.successor_deadline = (has_finished && !is_dialable).then_some(Nanos::MAX);
        if matches!(loss, PathLoss::Goodbye | PathLoss::Finished) {
            self.abandon_peer();
        }
    }

    /// Starts a drain that ends by `deadline`. It waits for an absent peer while a message with the drain's
    /// timeout may be open. That peer has sent on the lost path until it noticed the loss.
    pub fn begin_drain(&mut self, now: Nanos, deadline: Nanos) {
        let noticed_at = self.disconnected_at + RESPONDER_KEEPALIVE_NS + STALL_NS + MAX_STALL_NS;
        self.is_interrupted &= now < noticed_at.saturating_add(deadline.saturating_sub(now));
        self.dialer.redial.begin_drain();
        if self.needs_path(now, true) {
            self.dialer.request_path(now, 0);
        }
    }

    /// Treats the peer as shut down if it may have exited and has missed its `redial_deadline`. The
    /// successor's hello alone proves nothing, because any host can state a name.
    pub fn record_refused_successor(&mut self, now: Nanos) {
        if self.session.get_path().is_none() && now >= self.redial_deadline {
            self.successor_deadline.get_or_insert(Nanos::MAX);
        }
    }

    /// Returns whether a drain must fail the messages for a peer that has shut down. It admits no successor,
    /// so only a dial could deliver them.
    pub fn poll_successor_timeout(&mut self, now: Nanos) -> bool {
        let is_waiting =
            self.session.get_path().is_none() && self.session.has_unresolved_messages();
        let Some(deadline) = self.successor_deadline.as_mut().filter(|_| is_waiting) else {
            return false;
        };
        *deadline = (now + REDIAL_NS).min(*deadline);
        now >= *deadline || self.dialer.address.is_none()
    }

    /// Stops waiting for a peer that has closed in order or is gone.
    pub fn abandon_peer(&mut self) {
        (self.is_interrupted, self.deferred_reply_deadline) = (false, 0);
        self.session.abandon_received_messages();
    }
}
