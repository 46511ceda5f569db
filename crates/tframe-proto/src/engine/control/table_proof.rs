//! The frames and test dials that renew the proof of an address while a firewall's table is full.

use crate::Nanos;
use crate::connection::{DialFailure, DialTest};
use crate::engine::Engine;
use crate::event::SubflowId;
use crate::wire::frame::Frame;

impl Engine {
    pub(crate) fn handle_table_request(&mut self, now: Nanos, index: u32, token: u64) {
        if let Some(subflow) = self.data.subflows.get(index)
            && (subflow.session.get_path()).is_some_and(|path| path.is_initiator())
            && let id = subflow.id
            && self
                .group
                .with_registry(|registry| registry.admit_table_request(now, id))
        {
            self.begin_test_dial(now, id, DialTest::Requested(token));
        }
    }

    pub(super) fn send_table_result(&mut self, id: SubflowId, token: u64, result: DialFailure) {
        if let Some(subflow) = self.data.subflows.activate(id) {
            let is_answered = result != DialFailure::Unanswered;
            subflow
                .session
                .push_control(Frame::TableResult { token, is_answered });
        }
    }

    pub(crate) fn handle_table_result(
        &mut self,
        now: Nanos,
        id: SubflowId,
        token: u64,
        is_answered: bool,
    ) {
        if let Some(notice) = self
            .group
            .with_registry(|registry| registry.handle_table_result(now, id, token, is_answered))
        {
            self.handle_notice(now, id, notice);
        }
    }
}
