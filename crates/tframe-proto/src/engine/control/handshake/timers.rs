//! The timeouts of handshakes. A connected one is never abandoned only because its peer is slow.

use super::table::Entry;
use std::net::SocketAddr;

use crate::Nanos;
use crate::connection::{DialFailure, DialPurpose, MessageFailure};
use crate::engine::Engine;
use crate::event::SubflowId;
use crate::path::PathLoss;
use crate::timeouts::{
    HANDSHAKE_TIMEOUT_NS, MAX_HANDSHAKE_PING_NS, MAX_STALL_CHECK_NS, MIN_HANDSHAKE_PING_NS,
    MIN_RESPONSIVE_NS, OFFER_PING_DELAY_NS, OFFER_TIMEOUT_NS, compute_rtt_allowance,
};

/// For how long an offer is awaited while pings run.
const OVERDUE_OFFER_NS: Nanos = OFFER_TIMEOUT_NS - OFFER_PING_DELAY_NS;

/// A new connection whose peer has not answered in time.
struct OverdueDial {
    peer: SubflowId,
    address: SocketAddr,
    opened_at: Nanos,
    /// When the current step first timed out.
    since: Nanos,
    rtt_ns: Nanos,
}

impl Engine {
    pub(in crate::engine) fn handle_handshake_timers(&mut self, now: Nanos, index: u32) {
        let Some(entry) = self.control.handshakes.mark_ready(index) else {
            return;
        };
        let path_result = entry
            .get_path_mut()
            .handle_timers(now, 0, &mut self.counters);
        let result = match entry {
            Entry::Opening(opening) => {
                if let Some(flow) = opening
                    .handshake
                    .get_path_mut()
                    .get_flow_mut()
                    .filter(|_| path_result.is_err())
                {
                    flow.postpone_stall(now + MAX_STALL_CHECK_NS);
                }
                let result = opening.handshake.handle_timer(now);
                if result == Err(PathLoss::Stalled.into())
                    && opening.dial.is_some_and(|dial| dial.plan.defers_hello)
                {
                    self.begin_exchange(now, index);
                    return;
                }
                result
            }
            Entry::Closing(closing) if now >= closing.get_deadline() => {
                Err(PathLoss::Stalled.into())
            }
            Entry::Closing(_) => path_result.map(drop).map_err(DialFailure::from),
        };
        if let Err(failure) = result
            && self.keep_late_flow(now, index, failure).is_none()
            && self.extend_dial(now, index, failure).is_none()
        {
            self.fail_handshake(now, index, failure);
        }
    }

    /// Ends the dial of `id` if it waits only because its peer may be slow. An endpoint with that address
    /// has just completed a handshake, which shows more than a ping can. A dial that has the peer's hello
    /// continues, because its failure is the evidence for a fallback.
    pub(in crate::engine) fn abandon_overdue_dial(&mut self, now: Nanos, id: SubflowId) {
        let overdue = self.control.handshakes.iter().find(|(_, entry)| {
            matches!(entry, Entry::Opening(opening)
                if opening.handshake.overdue_since.is_some()
                    && opening.admission.is_none()
                    && opening.dial.is_some_and(|dial| dial.peer == id))
        });
        if let Some((index, _)) = overdue {
            if let Some(subflow) = self.data.subflows.find(id) {
                subflow.dialer.fallback.handle_tcp_failure();
            }
            self.fail_handshake(now, index, PathLoss::Revoked.into());
        }
    }

    /// Checks a flow that was bound early, and ends it as a failed handshake would have ended.
    #[inline]
    pub(in crate::engine) fn verify_bound_flow(&mut self, now: Nanos, index: u32) -> Option<()> {
        let subflow = self.data.subflows.get_mut(index)?;
        let verification = (subflow.dialer.verification.as_mut())
            .filter(|verification| now >= verification.get_poll_time())?;
        let path = subflow.session.get_path_mut();
        let Some(path) = path.and_then(|path| (!verification.poll_flow(now, path)).then_some(path))
        else {
            subflow.dialer.verification = None;
            return Some(());
        };
        if now < verification.deadline {
            return None;
        }
        let failure = verification.explain_timeout(now, path);
        let dial = OverdueDial {
            peer: subflow.id,
            address: subflow
                .dialer
                .address
                .unwrap_or(path.get_key().get_remote()),
            opened_at: path.get_open_time(),
            since: *verification.overdue_since.get_or_insert(now),
            rtt_ns: path.get_rtt(),
        };
        let deadline =
            (self.extend_for_delay(now, &dial)).or_else(|| self.extend_wait(now, dial, failure));
        let dialer = &mut self.data.subflows.get_mut(index)?.dialer;
        match deadline {
            Some(deadline) => dialer.verification.as_mut()?.deadline = deadline,
            None => {
                dialer.fallback.handle_dial_failed(now, failure, false);
                self.handle_path_loss(now, index, PathLoss::Unverified);
            }
        }
        None
    }

    /// Gives a dial that has timed out with `failure` more time if its peer may only be slow.
    fn extend_dial(&mut self, now: Nanos, index: u32, failure: DialFailure) -> Option<()> {
        let opening = self.control.handshakes.activate_opening(index)?;
        let dial = (opening.dial).filter(|dial| dial.plan.purpose != DialPurpose::LateFlow)?;
        let is_session = dial.plan.purpose == DialPurpose::Session;
        let dial = OverdueDial {
            peer: dial.peer,
            address: dial.address,
            opened_at: opening.handshake.get_path().get_open_time(),
            since: *opening.handshake.overdue_since.get_or_insert(now),
            rtt_ns: opening.handshake.get_kernel_rtt(),
        };
        let deadline = (self.extend_for_delay(now, &dial))
            .or_else(|| is_session.then(|| self.extend_wait(now, dial, failure))?)?;
        let opening = self.control.handshakes.activate_opening(index)?;
        opening.handshake.set_deadline(deadline);
        Some(())
    }

    pub(in crate::engine) fn is_network_slow(&self, now: Nanos) -> bool {
        self.group.lock_directory().delays.is_slow(now)
    }

    /// Returns the next deadline of `dial` if its own round trip or the delays of other connections explain
    /// its timeout.
    fn extend_for_delay(&self, now: Nanos, dial: &OverdueDial) -> Option<Nanos> {
        let deadline =
            dial.since + 2 * dial.rtt_ns.min(compute_rtt_allowance(self.config.lease_ns));
        if now < deadline {
            return Some(deadline);
        }
        let delays = &self.group.lock_directory().delays;
        let deadline = delays.get_extended_deadline(now, dial.since)?;
        Some(deadline.min(dial.opened_at + HANDSHAKE_TIMEOUT_NS)).filter(|&deadline| now < deadline)
    }

    /// Pings the peer of `dial`, and returns the next deadline unless `failure` is final.
    #[cold]
    fn extend_wait(
        &mut self,
        now: Nanos,
        dial: OverdueDial,
        failure: DialFailure,
    ) -> Option<Nanos> {
        let (min_responsive_ns, min_interval_ns) = match failure {
            DialFailure::Lost(PathLoss::Stalled) => (OVERDUE_OFFER_NS / 2, MAX_HANDSHAKE_PING_NS),
            DialFailure::FramingBlocked | DialFailure::SlowVerification
                if !self.is_replacing_flows(now) =>
            {
                (MIN_RESPONSIVE_NS, MIN_HANDSHAKE_PING_NS)
            }
            _ => return None,
        };
        let OverdueDial { since, rtt_ns, .. } = dial;
        if now >= dial.opened_at + HANDSHAKE_TIMEOUT_NS {
            return None;
        }
        if let Some(subflow) = self.data.subflows.find(dial.peer) {
            subflow.dialer.redial.handle_accepted_dial();
        }
        if self.get_responsive_time(dial.address, since) >= Some(min_responsive_ns) {
            return None;
        }
        // A firewall that drops both framed segments and pings must not delay the fallback. This ping
        // then tells the next attempt whether pings pass.
        let is_reliable = self
            .group
            .lock_directory()
            .pings
            .is_reliable(now, dial.address);
        let is_doubtful = failure == DialFailure::FramingBlocked && since == now && !is_reliable;
        if is_doubtful
            && self
                .data
                .subflows
                .find(dial.peer)?
                .dialer
                .fallback
                .is_last_attempt()
        {
            return None;
        }
        let has_pinged = self.send_ping(now, dial.address, rtt_ns).is_some();
        let is_unavailable = now >= since + OVERDUE_OFFER_NS;
        // The late answers of other peers do not explain the silence of one whose hello was prompt.
        let may_be_slow = match failure {
            DialFailure::FramingBlocked => {
                self.group.lock_directory().pings.was_answered(dial.address)
            }
            _ => is_reliable,
        };
        if is_doubtful || (is_unavailable && !(has_pinged && may_be_slow)) {
            return None;
        }
        if is_unavailable && let Some(subflow) = self.data.subflows.activate(dial.peer) {
            subflow.dialer.record_unavailable(now);
            self.apply_message_failure(dial.peer.index, Some(MessageFailure::FailFast));
        }
        let interval_ns = ((now - since) / 2).clamp(min_interval_ns, MAX_HANDSHAKE_PING_NS);
        Some(now + interval_ns)
    }
}
