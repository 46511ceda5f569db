//! Cancelling the requests of a caller that is gone. See `journal/dead-callers.md`.

use std::net::IpAddr;

use crate::connection::DialFailure;
use crate::engine::Engine;
use crate::engine::data::subflow::Subflow;
use crate::event::SubflowId;
use crate::path::PathLoss;
use crate::session::QueueTimes;
use crate::timeouts::{CALLER_REDIAL_NS, LEASE_NS, MIN_SILENCE_WAIT_NS};
use crate::wire::record::AckPolicy;
use crate::{Event, FailureReason, Nanos, PeerEvent};

impl Subflow {
    /// Follows the interruption of a path that last received at `receive_time`.
    pub(super) fn start_silence_timer(
        &mut self,
        now: Nanos,
        receive_time: Nanos,
        timeout_ns: Nanos,
    ) {
        self.has_exited = false;
        self.session.disconnect_at =
            (receive_time.saturating_add(timeout_ns)).max(now + MIN_SILENCE_WAIT_NS);
    }

    /// Follows a failed dial. A firewall may refuse dials for a live peer, so a refusal is evidence of an exit
    /// only on this host, or if it `is_refusal_conclusive` and the peer does not redial.
    pub(super) fn record_dial_failure(
        &mut self,
        now: Nanos,
        failure: DialFailure,
        local_ip: IpAddr,
    ) {
        if self.session.disconnect_at == Nanos::MAX || self.dialer.alternate_address.is_some() {
            return;
        }
        let is_on_this_host = (self.dialer.address)
            .is_some_and(|address| address.ip().is_loopback() || address.ip() == local_ip);
        let exit_time = match failure {
            DialFailure::Lost(PathLoss::Refused) if is_on_this_host => now,
            DialFailure::Lost(PathLoss::Refused) if self.is_refusal_conclusive => {
                self.disconnected_at + CALLER_REDIAL_NS
            }
            // The peer's kernel has accepted the connection.
            DialFailure::Lost(PathLoss::Stalled | PathLoss::ResetByPeer) => {
                return self.is_refusal_conclusive = true;
            }
            _ => return,
        };
        self.session.disconnect_at = exit_time.min(self.session.disconnect_at);
        self.has_exited = true;
    }
}

impl Engine {
    /// Starts the dial-back check of a caller whose request is open, because its result decides what a refused
    /// dial means once that caller is silent.
    pub(crate) fn check_caller(&mut self, now: Nanos, id: SubflowId) {
        if self.data.subflows.find(id).is_some_and(|subflow| {
            subflow.dial_back.get_result().is_none()
                && (subflow.session.get_path()).is_some_and(|path| !path.is_initiator())
                && subflow.session.has_open_requests(now)
        }) {
            self.advance_dial_back(now, id);
        }
    }

    pub(crate) fn handle_disconnection_timer(&mut self, now: Nanos, index: u32) {
        let Some(subflow) = (self.data.subflows.get_mut(index))
            .filter(|subflow| now >= subflow.session.disconnect_at)
        else {
            return;
        };
        if !subflow.has_exited && now > subflow.session.disconnect_at + LEASE_NS {
            // This endpoint has been paused, so the silence may be its own.
            subflow.session.disconnect_at = now + MIN_SILENCE_WAIT_NS;
            return;
        }
        // A message to an address or a name may still reach a successor.
        let has_exited = subflow.has_exited;
        let failures = (subflow.session).fail_messages(
            FailureReason::Unreachable,
            &mut self.data.records,
            |submission| submission.is_reply() || (has_exited && submission.is_continuation),
        );
        (self.delivery.events).report_failures(failures, &mut self.counters);
        self.disconnect_peer(index, FailureReason::Unreachable);
    }

    /// Cancels the requests of a subflow whose peer is gone for `reason`, and reports that once.
    pub(crate) fn disconnect_peer(&mut self, index: u32, reason: FailureReason) {
        self.cancel_open_requests(index);
        let Some(subflow) = self.data.subflows.mark_ready(index) else {
            return;
        };
        subflow.session.record_disconnection(reason);
        // The same incarnation may still be connected at another address.
        let has_other_subflow = reason != FailureReason::PeerRestarted
            && (self.group.find_peer_subflow(subflow.peer)).is_some_and(|id| id != subflow.id);
        // The next path is then reported as the first.
        if subflow.path_kind.take().is_some() && !has_other_subflow {
            subflow.report_event(PeerEvent::Disconnected, &mut self.delivery.events);
        }
    }

    /// Tells the application of all unanswered requests at once, because their session may be about to end.
    pub(super) fn cancel_open_requests(&mut self, index: u32) {
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return;
        };
        for number in subflow.session.abandon_requests() {
            self.delivery.events.push_inbound(
                index,
                QueueTimes::new(self.polled_at, Nanos::MAX),
                Event::Cancelled(subflow.build_message_id(number, AckPolicy::Prompt, 0)),
                &mut self.delivery.receive_budget,
            );
        }
    }
}
