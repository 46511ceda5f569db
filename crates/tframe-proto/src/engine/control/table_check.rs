//! The test dials of `TableCheck`.

use crate::Nanos;
use crate::connection::{DialFailure, DialTest, PathUsage};
use crate::engine::Engine;
use crate::engine::data::subflow::{Subflow, SubflowTable};
use crate::event::SubflowId;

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
        if let Some(usage) = self
            .control
            .handshakes
            .table_check
            .pop_finished_recheck(now)
            && is_unused(now, &self.data.subflows, usage)
            && (self.data.subflows.find(usage.0))
                .is_some_and(|subflow| subflow.dial_back.get_result() == Some(true))
        {
            self.close_idle_path(now, usage.0.index);
        }
        let id = self
            .control
            .handshakes
            .table_check
            .begin_test(now, |usage| is_unused(now, &self.data.subflows, usage));
        if let Some(id) = id
            && let Some(subflow) = self.data.subflows.activate(id)
        {
            subflow.session.send_urgent_token(now);
            self.begin_test_dial(now, id, DialTest::Table);
        }
    }

    pub(crate) fn finish_table_test(&mut self, now: Nanos, result: DialFailure) {
        let check = &mut self.control.handshakes.table_check;
        let is_outage = check.get_test().is_some_and(|(id, tested_at)| {
            let path = (self.data.subflows.find(id)).and_then(|subflow| subflow.session.get_path());
            path.is_none_or(|path| path.get_receive_time() < tested_at)
        });
        if is_outage && result == DialFailure::Unanswered {
            return check.skip_path(now);
        }
        let usage = check.finish_test(now, result != DialFailure::Unanswered);
        if let Some(usage @ (id, _)) =
            usage.filter(|&usage| is_unused(now, &self.data.subflows, usage))
        {
            self.cancel_dial(now, id.index);
            self.close_idle_path(now, id.index);
            if let Some(subflow) = self.data.subflows.activate(id)
                && subflow.dial_back.get_result() != Some(true)
            {
                let time = self
                    .control
                    .handshakes
                    .table_check
                    .schedule_recheck(now, usage);
                subflow.dialer.schedule_redials(time);
            }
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
