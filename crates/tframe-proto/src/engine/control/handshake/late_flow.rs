//! Verifying a distant peer's flow while the stream that would replace it is dialled.
//!
//! Such a peer leaves no time for a second framed attempt, and its silence may be a pause. A peer that
//! resumes answers the flow before it answers the new connection.

use super::table::{Dial, Opening};
use crate::Nanos;
use crate::connection::{DialFailure, DialPurpose, DialResult};
use crate::engine::Engine;
use crate::engine::group::Directory;
use crate::timeouts::{DISTANT_PEER_RTT_NS, FRAMING_ATTEMPT_NS, HANDSHAKE_TIMEOUT_NS};

impl Dial {
    /// On a slow network, or where pings are known to pass, the dial waits alone.
    pub(super) fn may_become_late_flow(&self, now: Nanos, directory: &Directory) -> bool {
        self.plan.purpose == DialPurpose::Session
            && !directory.delays.is_slow(now)
            && !directory.pings.is_reliable(now, self.address)
    }
}

impl Engine {
    /// Handles the timeout of a dial with `failure`. Returns `None` unless it continues as a late flow.
    pub(super) fn keep_late_flow(
        &mut self,
        now: Nanos,
        index: u32,
        failure: DialFailure,
    ) -> Option<()> {
        let Opening {
            handshake, dial, ..
        } = self.control.handshakes.activate_opening(index)?;
        let (dial, path) = (dial.as_mut()?, handshake.get_path());
        let rtt_ns = (handshake.get_rtt()).filter(|&rtt_ns| rtt_ns > DISTANT_PEER_RTT_NS)?;
        let subflow = self.data.subflows.find(dial.peer)?;
        let is_silent = matches!(
            failure,
            DialFailure::FramingBlocked | DialFailure::SlowVerification
        );
        let is_starting = is_silent
            && (path.get_flow()).is_some_and(|flow| !flow.has_received_framed_header())
            && dial.may_become_late_flow(now, &self.group.lock_directory());
        let is_continuing = dial.plan.purpose == DialPurpose::LateFlow
            && subflow.awaits_path()
            && now < path.get_open_time() + HANDSHAKE_TIMEOUT_NS;
        (is_starting || is_continuing).then(|| handshake.set_deadline(now + rtt_ns))?;
        if is_starting {
            dial.plan.purpose = DialPurpose::LateFlow;
            let id = dial.peer;
            subflow.dialer.set_handshake_rtt(rtt_ns);
            self.control.handshakes.dial_limiter.release_slot(id);
            self.finish_dial(now, id.index, DialResult::Failed(failure));
            // The next dial has another port, so no RST can precede it.
            self.data.subflows.find(id)?.dialer.skip_backoff(now);
        }
        Some(())
    }

    /// Makes a late flow the session's dial again once its peer has answered.
    pub(super) fn resume_late_flow(&mut self, now: Nanos, index: u32) -> Option<()> {
        let opening = self.control.handshakes.activate_opening(index)?;
        let dial =
            (opening.dial.as_mut()).filter(|dial| dial.plan.purpose == DialPurpose::LateFlow)?;
        let (id, flow) = (dial.peer, opening.handshake.get_path().get_flow()?);
        if !flow.has_received_framed_header() {
            return None;
        }
        if !(self.data.subflows.find(id)).is_some_and(|subflow| subflow.awaits_path()) {
            self.fail_handshake(now, index, DialFailure::Redundant);
            return None;
        }
        dial.plan.purpose = DialPurpose::Session;
        opening.handshake.set_deadline(now + FRAMING_ATTEMPT_NS);
        self.cancel_redundant_dial(now, id.index);
        let dialer = &mut self.data.subflows.find(id)?.dialer;
        dialer.fallback.handle_late_answer();
        dialer.begin_handshake(index);
        Some(())
    }
}
