//! Keeping a stalled flow through a pause or a partition.

use crate::Nanos;
use crate::connection::{DialFailure, DialTest};
use crate::engine::Engine;
use crate::event::SubflowId;
use crate::path::PathLoss;
use crate::timeouts::{
    CANARY_INTERVAL_NS, MIN_RESPONSIVE_NS, MIN_STALL_CHECK_NS, PROMPT_ANSWER_NS, STALL_NS,
};

impl Engine {
    /// Handles a timeout of a subflow's path.
    #[cold]
    pub(in crate::engine) fn handle_path_timeout(
        &mut self,
        now: Nanos,
        index: u32,
        loss: PathLoss,
    ) {
        self.report_flow_input(index);
        let is_delayed = loss == PathLoss::Stalled && self.await_slow_network(now, index).is_some();
        if !is_delayed && self.postpone_stall(now, index, loss).is_none() {
            self.handle_path_loss(now, index, loss);
        }
    }

    /// Returns whether silence needs no pings to count. Among slow peers, one prompt handshake is chance.
    pub(super) fn is_replacing_flows(&self, now: Nanos) -> bool {
        self.control.canary.is_replacing(now)
            && !self.group.lock_directory().pings.has_late_answers(now)
    }

    /// Dials the peer of a flow that has waited since `wait_start`, unless pings show its state.
    fn begin_stall_test(&mut self, now: Nanos, id: SubflowId, wait_start: Nanos) -> Option<()> {
        let dialer = &mut self.data.subflows.find(id)?.dialer;
        let (wait, canary) = (&mut dialer.stall_wait, &mut self.control.canary);
        // The late answers of other peers suggest an overload, which more connections would prolong.
        let may_be_overloaded = now < wait_start + CANARY_INTERVAL_NS
            && self.group.lock_directory().pings.has_late_answers(now);
        if wait.is_testing
            || (self.group.lock_directory().pings).was_answered(dialer.address?)
            || !canary.admit_test(now, may_be_overloaded || wait.tested_at >= Some(wait_start))
        {
            return None;
        }
        (wait.tested_at, wait.is_testing) = (Some(now), true);
        self.begin_test_dial(now, id, DialTest::Stall)
    }

    /// Ends the wait of a flow whose peer has answered a new connection promptly, and has not answered
    /// the retransmission that left with its SYN.
    pub(super) fn finish_stall_test(
        &mut self,
        now: Nanos,
        id: SubflowId,
        started_at: Nanos,
        result: DialFailure,
    ) -> Option<()> {
        let subflow = self.data.subflows.activate(id)?;
        let wait = &mut subflow.dialer.stall_wait;
        wait.is_testing = false;
        let path = subflow.session.get_path_mut()?;
        if result != DialFailure::TestAnswered
            || wait.get_start(now)? > started_at
            || path.get_receive_time() >= started_at
        {
            return None;
        }
        if now > started_at + PROMPT_ANSWER_NS + 4 * path.get_rtt() {
            // The peer has resumed, so the next test is conclusive.
            wait.tested_at = None;
            return None;
        }
        wait.forbid(now);
        path.get_flow_mut()?.postpone_stall(now + MIN_RESPONSIVE_NS);
        (self.group.lock_directory().pings).record_filtered(subflow.dialer.address?);
        Some(())
    }

    /// Returns `None` if the path must end.
    fn postpone_stall(&mut self, now: Nanos, index: u32, loss: PathLoss) -> Option<()> {
        let stall_wait = &self.data.subflows.get(index)?.dialer.stall_wait;
        let is_replacing = self.is_replacing_flows(stall_wait.get_evidence_time(now));
        let subflow = self.data.subflows.get_mut(index)?;
        let (path, address) = (subflow.session.get_path()?, subflow.dialer.address?);
        let (rtt_ns, wait_start) = (path.get_rtt(), subflow.dialer.stall_wait.get_start(now));
        let is_silent = loss == PathLoss::Stalled && now >= path.get_receive_time() + STALL_NS / 2;
        // A firewall may let only the peer open connections, and then drops pings too.
        let can_wait = path.get_flow().is_some()
            && subflow.has_verified_address
            && subflow.extra.is_none()
            && !subflow.session.is_peer_closing()
            && self.control.shutdown_deadline.is_none()
            && !is_replacing
            && !subflow.session.has_fail_fast_messages();
        let id = subflow.id;
        // Each replacement restarts a long message, which a peer that pauses often would never get.
        let would_restart_again = (self.control.canary.find_late_answer(id))
            .is_some_and(|time| subflow.session.has_unfinished_message_before(time));
        // A responder's RST may be lost, so it is the canary only after a wait in which pings fail.
        // A firewall that drops them may drop its test connections too.
        let may_be_canary = match wait_start {
            None => path.is_initiator() && !would_restart_again,
            Some(_) => {
                !path.is_initiator() && !self.group.lock_directory().pings.is_reliable(now, address)
            }
        };
        if !can_wait
            || (wait_start.is_none() && !is_silent)
            || (may_be_canary && self.control.canary.select_canary(now, id))
        {
            return None;
        }
        let responsive_ns = wait_start.and_then(|start| self.get_responsive_time(address, start));
        if responsive_ns >= Some(MIN_RESPONSIVE_NS) {
            return None;
        }
        // The first check is left to the canary, so that a fleet-wide block causes no burst of pings.
        if wait_start.is_some() {
            self.send_ping(now, address, rtt_ns)?;
        }
        if let Some(start) = wait_start.filter(|start| now >= start + 2 * MIN_STALL_CHECK_NS) {
            self.begin_stall_test(now, id, start);
        }
        self.schedule_stall_check(now, index, responsive_ns.is_some())
    }

    /// Lets a failing flow's own past outweigh an earlier slow round trip of another connection.
    pub(super) fn report_flow_input(&self, index: u32) -> Option<()> {
        let path = self.data.subflows.get(index)?.session.get_path()?;
        let rtt_ns = path.get_flow()?.get_rtt().get_upper_bound();
        (self.group.lock_directory().delays).record_flow_input(path.get_receive_time(), rtt_ns);
        Some(())
    }

    /// Keeps a stalled path, without pings, for as long as the delays of new connections explain its silence.
    fn await_slow_network(&mut self, now: Nanos, index: u32) -> Option<()> {
        let extension_ns = self.group.lock_directory().delays.get_extension(now);
        let subflow = self.data.subflows.get_mut(index)?;
        let path = subflow.session.get_path()?;
        if path.get_flow().is_none() {
            return (now < path.get_receive_time() + extension_ns)
                .then(|| subflow.session.request_echo(now));
        }
        let wait_start = subflow.dialer.stall_wait.get_start(now).unwrap_or(now);
        (now < wait_start + extension_ns).then(|| self.schedule_stall_check(now, index, false))?
    }

    /// Makes a stalled flow retransmit, and stall again. Returns `None` if it has waited long enough.
    fn schedule_stall_check(&mut self, now: Nanos, index: u32, has_answer: bool) -> Option<()> {
        let subflow = self.data.subflows.get_mut(index)?;
        let check_at =
            (subflow.dialer.stall_wait).schedule_check(now, has_answer, &mut self.random)?;
        let session = &mut subflow.session;
        session
            .get_path_mut()?
            .get_flow_mut()?
            .postpone_stall(check_at);
        session.request_echo(now);
        // A peer that holds scarce reassembly memory gets no more time.
        session
            .get_reassembly()
            .is_none_or(|reassembly| now < reassembly.get_deadline())
            .then_some(())
    }
}
