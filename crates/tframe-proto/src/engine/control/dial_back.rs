//! The frames, probes and test dials of `DialBackCheck`.

use crate::Nanos;
use crate::connection::{DialFailure, DialTest};
use crate::engine::Engine;
use crate::event::SubflowId;
use crate::path::PathLoss;
use crate::wire::frame::{DialBack, Frame};

impl Engine {
    #[cold]
    pub(in crate::engine) fn handle_dial_back(
        &mut self,
        now: Nanos,
        id: SubflowId,
        frame: DialBack,
    ) -> Option<()> {
        let subflow = self.data.subflows.find(id)?;
        match (frame, subflow.session.get_path()?.is_initiator()) {
            // The previous answer may have been dropped from a full control queue.
            (DialBack::Request, false) if subflow.dial_back.get_result() == Some(true) => {
                self.finish_dial_back(now, id, true)
            }
            (DialBack::Request, false) => self.advance_dial_back(now, id),
            (DialBack::Succeeded | DialBack::Failed, true) => {
                self.finish_dial_back(now, id, frame == DialBack::Succeeded)
            }
            _ => None,
        }
    }

    /// Takes the next step of a subflow's check, if one is due.
    pub(super) fn advance_dial_back(&mut self, now: Nanos, id: SubflowId) -> Option<()> {
        let subflow = self.data.subflows.activate(id)?;
        if !subflow.dial_back.is_due(now) || self.control.shutdown_deadline.is_some() {
            return None;
        }
        if subflow.session.get_path()?.is_initiator() {
            (subflow.session).push_control(Frame::DialBack(DialBack::Request));
            subflow.dial_back.record_request(now);
            return Some(());
        }
        let is_verified = subflow.has_verified_address;
        let Some(address) = subflow.dialer.address.filter(|_| !is_verified) else {
            return self.finish_dial_back(now, id, is_verified);
        };
        // An answered probe leaves no firewall entry, unlike a dial.
        if !std::mem::replace(&mut subflow.dial_back.has_probed, true) {
            self.start_claim_probe(now, address);
        }
        if (self.group).with_registry(|registry| registry.find_claim_probe(address).is_some()) {
            return Some(());
        }
        self.data.subflows.find(id)?.dial_back.await_result();
        self.begin_test_dial(now, id, DialTest::DialBack)
    }

    pub(super) fn finish_dial_back_test(
        &mut self,
        now: Nanos,
        id: SubflowId,
        started_at: Nanos,
        result: DialFailure,
    ) -> Option<()> {
        let subflow = self.data.subflows.find(id)?;
        let path = subflow.session.get_path()?;
        if path.is_initiator() || path.get_open_time() > started_at {
            return None;
        }
        subflow.dialer.redial.is_test_refused = Some(result == PathLoss::Refused.into());
        self.finish_dial_back(now, id, result == DialFailure::TestAnswered)
    }

    pub(super) fn finish_dial_back(
        &mut self,
        now: Nanos,
        id: SubflowId,
        is_dialable: bool,
    ) -> Option<()> {
        let subflow = self.data.subflows.activate(id)?;
        let session = &mut subflow.session;
        match (session.get_path()?.is_initiator(), is_dialable) {
            (true, true) => session.end_dial_back_requests(),
            (true, false) => {}
            (false, true) => session.push_control(Frame::DialBack(DialBack::Succeeded)),
            (false, false) => session.push_control(Frame::DialBack(DialBack::Failed)),
        }
        subflow.dial_back.record_result(now, is_dialable);
        let protects_name = subflow.dial_back.is_named && !is_dialable;
        self.group
            .with_registry(|registry| registry.set_name_protection(id, protects_name));
        if subflow.dial_back.is_named && self.control.budget_check_at != Nanos::MAX {
            self.control.budget_check_at = now;
        }
        Some(())
    }
}
