//! The test dials of `TableCheck`.

use crate::Nanos;
use crate::connection::{DialFailure, DialPlan, DialPurpose, PathUsage};
use crate::engine::Engine;
use crate::engine::data::subflow::{Subflow, SubflowTable};
use crate::event::SubflowId;
use crate::timeouts::MAX_FIRST_CONNECT_TIMEOUT_NS;

impl Engine {
    pub(crate) fn begin_table_check(&mut self, now: Nanos) {
        let paths = self
            .data
            .subflows
            .iter()
            .filter_map(|subflow| get_idle_usage(now, subflow));
        self.control
            .handshakes
            .table_check
            .handle_unanswered_dial(now, paths);
    }

    pub(crate) fn start_test_dial(&mut self, now: Nanos) {
        let id = self
            .control
            .handshakes
            .table_check
            .begin_test(|usage| is_unused(now, &self.data.subflows, usage));
        if let Some(id) = id
            && let Some(address) = self
                .data
                .subflows
                .get(id.index)
                .and_then(|subflow| subflow.dialer.address)
        {
            let plan = DialPlan {
                purpose: DialPurpose::TableCheck,
                local_port: None,
                segment_limit: None,
                keeps_ephemeral_port: false,
                connect_timeout_ns: MAX_FIRST_CONNECT_TIMEOUT_NS,
            };
            self.begin_dial(now, id, address, plan);
        }
    }

    pub(crate) fn finish_test_dial(&mut self, now: Nanos, result: DialFailure) {
        let usage = self
            .control
            .handshakes
            .table_check
            .finish_test(now, result != DialFailure::Unanswered);
        if let Some((id, _)) = usage.filter(|&usage| is_unused(now, &self.data.subflows, usage)) {
            self.close_idle_path(now, id.index);
        }
    }
}

/// Returns the usage of an idle path that this side opened and that the peer does not depend on.
fn get_idle_usage(now: Nanos, subflow: &Subflow) -> Option<PathUsage<SubflowId>> {
    let (session, dialer) = (&subflow.session, &subflow.dialer);
    let can_close = session.get_path()?.is_initiator()
        && dialer.address.is_some()
        && !dialer.is_behind_nat
        && !subflow.protects_name
        && subflow.is_idle(now);
    can_close.then(|| {
        (
            subflow.id,
            session.get_sent_count() + session.get_received_count(),
        )
    })
}

fn is_unused(now: Nanos, subflows: &SubflowTable, usage: PathUsage<SubflowId>) -> bool {
    subflows
        .get(usage.0.index)
        .and_then(|subflow| get_idle_usage(now, subflow))
        == Some(usage)
}
