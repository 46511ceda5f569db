//! Passing the calls that an application waits for through the budgets of both sides.

use crate::Nanos;
use crate::engine::Engine;
use crate::engine::group::{Command, Target};
use crate::event::{Destination, MessageKey};
use crate::session::{AwaitedRequests, MAX_AWAIT_LEVEL};
use crate::wire::frame::Role;
use crate::wire::record::AckPolicy;

/// Further reports for the application are dropped. Their callers repeat them.
const MAX_AWAIT_REPORTS: usize = 1 << 15;

impl Engine {
    /// States that the application is waiting for its call with `tag`, and may read no other reply first. That
    /// call's request and reply then pass the budgets of both sides, within the margin of the await `level`.
    /// Repeat it every second while the application waits.
    pub fn await_reply(&mut self, now: Nanos, destination: Destination<'_>, tag: u64, level: u8) {
        let (engine, level) = (self.index as u32, level.clamp(1, MAX_AWAIT_LEVEL));
        if let Ok(target) = self.convert_destination(destination) {
            for id in self.list_carrying_subflows(target) {
                self.route_command(
                    now,
                    Target::Subflow(id),
                    Command::AwaitReply { tag, engine, level },
                );
            }
        }
    }

    /// Applies `await_reply` of the engine and the tag in `call` to a ready subflow.
    pub(crate) fn mark_awaited_calls(
        &mut self,
        now: Nanos,
        index: u32,
        call: (u32, u64),
        level: u8,
    ) {
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return;
        };
        let session = &mut subflow.session;
        session.mark_awaited_calls(now, call, level, &self.delivery.receive_budget.replies);
        if let Some(number) = subflow.held.mark_dropped_reply(call.0, call.1, level)
            && let Some(reassembly) = session.get_reassembly_mut()
        {
            reassembly.raise_await_level(number, level);
        }
        self.bulk.grants.check_update(index, session);
    }

    /// Handles an `Await` frame of a ready subflow. It may precede its request.
    pub(crate) fn handle_await(&mut self, now: Nanos, index: u32, number: u64, level: u8) {
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return;
        };
        let level = level.clamp(1, MAX_AWAIT_LEVEL);
        let request = subflow.build_message_id(number, AckPolicy::Prompt, 0);
        let session = &mut subflow.session;
        session.handle_await(now, number, level, &self.data.records);
        self.bulk.grants.check_update(index, session);
        if session.has_accepted(number) && !session.is_open_request(number) {
            return;
        }
        self.delivery
            .events
            .mark_awaited_request(now, request, level);
        if let Some(reports) = &mut self.delivery.await_reports
            && reports.len() < MAX_AWAIT_REPORTS
        {
            reports.push_back((request.get_key(), level));
        }
    }

    /// Returns the await level of a message that the subflow at `index` receives, if it is a request.
    pub(crate) fn get_request_level(&self, index: u32, number: u64, role: Role) -> u8 {
        let subflow = self.data.subflows.get(index);
        (subflow.filter(|_| matches!(role, Role::Request { .. }))).map_or(0, |subflow| {
            let request = subflow.build_message_id(number, AckPolicy::Prompt, 0);
            self.delivery.events.awaited.get_level(request.get_key())
        })
    }

    /// Returns the await levels of the endpoint's received requests, for a layer that admits replies itself.
    pub fn get_awaited_requests(&self) -> &AwaitedRequests {
        &self.delivery.events.awaited
    }

    /// Returns an entry that this engine has added to those since the first call.
    #[inline]
    pub fn take_awaited_request(&mut self) -> Option<(MessageKey, u8)> {
        self.delivery
            .await_reports
            .get_or_insert_default()
            .pop_front()
    }

    /// Keeps the requests with one [sender index](crate::MessageId::get_sender_index) in the engine if their
    /// await level is below `min_level`. That sender's other messages pass them.
    pub fn withhold_requests(&mut self, sender_index: u32, min_level: u8) {
        self.delivery
            .events
            .withhold_requests(sender_index, min_level);
    }
}
