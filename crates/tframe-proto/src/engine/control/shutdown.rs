//! Draining an endpoint.

use std::net::SocketAddr;

use crate::engine::Engine;
use crate::event::SubflowId;
use crate::path::PathLoss;
use crate::session::Usage;
use crate::timeouts::{CLOSING_TIMEOUT_NS, DRAIN_CHECK_NS};
use crate::wire::frame::Frame;
use crate::wire::hello::Hello;
use crate::{FailureReason, Nanos};

impl Engine {
    /// Requests an answer from each peer that a drain would wait for, and stays in service. A later
    /// drain waits only until `deadline` for those that never answer. The endpoint must have one engine.
    pub fn prepare_drain(&mut self, now: Nanos, deadline: Nanos) {
        let drain = &mut self.control.shared_drain;
        (drain.prepared_at, drain.silence_deadline) = (now, deadline);
        for index in self.data.subflows.list_indices() {
            if let Some(subflow) = self.data.subflows.mark_ready(index) {
                if subflow.session.get_path().is_some() {
                    subflow.session.request_echo(now);
                }
                subflow.begin_drain(now, deadline);
                drain.silent_subflows.insert(subflow.id);
            }
        }
    }

    /// Returns whether a drain would wait for a peer that has not answered since
    /// [`prepare_drain`](Self::prepare_drain).
    pub fn poll_silent_peers(&mut self, now: Nanos) -> bool {
        let drain = &mut self.control.shared_drain;
        drain.silent_subflows.retain(|&id| {
            (self.data.subflows.find(id)).is_some_and(|subflow| match subflow.session.get_path() {
                Some(path) => path.get_receive_time() < drain.prepared_at,
                None => subflow.needs_path(now, true),
            })
        });
        !drain.silent_subflows.is_empty()
    }

    /// While `is_kept_open`, a drain ends only at its deadline, so that draining peers can still connect.
    pub fn set_kept_open(&mut self, is_kept_open: bool) {
        self.control.shared_drain.is_kept_open = is_kept_open;
    }

    /// Returns whether the drain has reached a time at which no peer had an open message, and no message
    /// waited for a path.
    pub fn has_drained_peers(&self) -> bool {
        self.control.shared_drain.has_drained_peers
    }

    /// Tells peers to start nothing new here. They still send what they address by this endpoint's `PeerId`,
    /// and nothing else changes. Call it on every engine.
    pub fn begin_drain(&mut self) {
        if !std::mem::replace(&mut self.control.is_draining, true) {
            for index in self.data.subflows.list_indices() {
                if let Some(subflow) = self.data.subflows.mark_ready(index) {
                    subflow.session.push_control(Frame::Draining);
                }
            }
        }
    }

    /// Makes a drain accept every send and call. It is for a layer that knows the unanswered requests of all
    /// engines, and has refused the rest.
    pub fn delegate_drain_admission(&mut self) {
        self.control.delegates_drain_admission = true;
    }

    /// Returns whether a send or a call may be one that the handler of an accepted request needs.
    #[cold]
    pub(crate) fn admits_sends_in_drain(&self, now: Nanos) -> bool {
        self.control.admits_nested_sends
            || self.control.delegates_drain_admission
            || self.group.has_remote_open_requests()
            || self.has_open_requests(now)
    }

    fn has_open_requests(&self, now: Nanos) -> bool {
        (self.data.subflows.iter()).any(|subflow| subflow.session.has_open_requests(now))
    }

    /// Starts to close: peers are told to stop sending, and new sends and calls are refused unless an accepted
    /// request is unanswered. What is unresolved at `deadline` fails. Call it on every engine.
    /// The earliest `deadline` of all calls applies.
    pub fn shut_down(&mut self, now: Nanos, deadline: Nanos) {
        let deadline = deadline.min(self.control.shutdown_deadline.unwrap_or(Nanos::MAX));
        if self.control.shutdown_deadline.replace(deadline).is_none() {
            for index in self.data.subflows.list_indices() {
                if let Some(subflow) = self.data.subflows.mark_ready(index) {
                    subflow.session.push_control(Frame::Closing);
                    subflow.begin_drain(now, deadline);
                }
            }
        }
        (
            self.control.drain_check_at,
            self.control.admits_nested_sends,
        ) = (now, false);
    }

    /// If the drain waits for a peer's messages, whose handlers may wait for sends of their own, accepts
    /// sends and stays open until the next [`shut_down`](Self::shut_down). Returns whether that has begun.
    pub fn admit_nested_sends(&mut self, now: Nanos) -> bool {
        let has_open_work = self.data.subflows.iter().any(|subflow| {
            subflow.session.get_path().is_some()
                && !subflow.session.is_peer_drained()
                && subflow.has_open_work(now)
        });
        let has_begun = has_open_work
            && !self.control.admits_nested_sends
            && (self.control.shutdown_deadline).is_some_and(|deadline| now < deadline);
        if has_begun {
            self.control.admits_nested_sends = true;
            (self.control.shared_drain.nested_sends_since).get_or_insert(now);
        }
        has_begun
    }

    /// Precedes a new path. If an earlier one of its session ended with the peer's drain, that peer is still closing,
    /// and refuses all that is submitted since. Otherwise each nested send would add work to its drain.
    ///
    /// The sends of a draining endpoint pass, because they are nested too.
    pub(super) fn refuse_sends_to_closing_peer(&mut self, id: SubflowId) {
        if let Some(subflow) = self.data.subflows.find(id)
            && subflow.has_peer_shut_down
            && self.control.shutdown_deadline.is_none()
        {
            subflow.session.expect_closing();
            let failures = subflow.session.fail_messages(
                FailureReason::Unreachable,
                &mut self.data.records,
                |submission| !submission.is_reply(),
            );
            (self.delivery.events).report_failures(failures, &mut self.counters);
        }
    }

    /// Resets every flow of an engine that is about to be dropped. Its peers dial at once instead of
    /// waiting for a redial, and so find the port closed.
    pub fn abandon_flows(&mut self, now: Nanos) {
        self.revoke_flows(now, |_, _| true);
        self.data
            .final_packets
            .iter_mut()
            .for_each(|packet| packet.mark_forgotten());
    }

    /// Returns whether the shutdown is complete and every event has been returned.
    pub fn is_closed(&self) -> bool {
        self.group.is_drained()
            && self.delivery.send_budget.get_usage() == Usage::default()
            && !self.delivery.events.has_events()
    }

    /// Keeps the other engines running for a new reply or path. Returns false if they may have stopped.
    #[cold]
    pub(crate) fn extend_drain(&mut self) -> bool {
        self.group.set_drained(false)
    }

    /// Returns whether the sender of `hello` may connect from `source`. A drain admits the subflows that it waits for, and
    /// draining peers, because two drains would otherwise each wait for the other's successor.
    pub(crate) fn is_admitting(&self, hello: &Hello, source: SocketAddr) -> bool {
        self.control.shutdown_deadline.is_none_or(|deadline| {
            let id = (self.group)
                .with_registry(|registry| registry.find_initiator_subflow(hello, source));
            let directory = self.group.lock_directory();
            let is_awaited =
                (directory.draining_subflows.values().flatten()).any(|&other| Some(other) == id);
            self.polled_at < deadline
                && (is_awaited || hello.features & Hello::FEATURE_DRAINING != 0)
        })
    }

    pub(crate) fn drain_peers(&mut self, now: Nanos) {
        self.control.drain_check_at = now + DRAIN_CHECK_NS;
        let is_overdue = self
            .control
            .shutdown_deadline
            .is_some_and(|deadline| now >= deadline);
        let is_silence_overdue =
            self.poll_silent_peers(now) && now >= self.control.shared_drain.silence_deadline;
        for index in self.data.subflows.list_indices() {
            let is_overdue = is_overdue
                || (is_silence_overdue
                    && (self.data.subflows.get(index))
                        .is_some_and(|subflow| self.control.shared_drain.is_silent(subflow.id)));
            if is_overdue {
                self.cancel_dial(now, index);
                self.fail_all_messages(index, FailureReason::Closed);
            } else if (self.data.subflows.get_mut(index))
                .is_some_and(|subflow| subflow.poll_successor_timeout(now))
            {
                self.cancel_dial(now, index);
                self.fail_all_messages(index, FailureReason::Unreachable);
            }
            let Some(subflow) = self.data.subflows.get_mut(index) else {
                continue;
            };

            let is_finished = subflow.session.is_peer_drained()
                && subflow.is_idle(now)
                && (self.data.subflows.mark_ready(index))
                    .is_some_and(|subflow| subflow.session.verify_receipts());
            if (is_overdue || is_finished)
                && let Some(path) = self.detach_path(now, index, PathLoss::Finished)
            {
                self.begin_closing(now, path, None);
            }
        }
        if is_overdue {
            // Closing paths were bound, and have a short time to end in order.
            let is_final = now
                >= *self
                    .control
                    .closing_deadline
                    .get_or_insert(now + 2 * CLOSING_TIMEOUT_NS);
            self.revoke_handshakes(now, |path| is_final || !path.is_bound());
            if is_final {
                self.data.final_packets.clear();
            }
        }
        self.group.set_open_requests(self.has_open_requests(now));
        let (mut has_sessions, mut has_senders, mut awaited_ids) = (false, false, Vec::new());
        for subflow in self.data.subflows.iter() {
            if subflow.session.get_path().is_some() || subflow.needs_path(now, true) {
                has_sessions = true;
                // An own message or call may depend on an engine that is kept open only until `has_drained_peers`.
                has_senders |= subflow.session.has_unresolved_messages()
                    || match subflow.session.get_path() {
                        Some(_) => !subflow.session.is_peer_drained(),
                        None => subflow.is_interrupted,
                    };
                awaited_ids.extend(subflow.identity.is_some().then_some(subflow.id));
            }
        }
        self.group
            .lock_directory()
            .draining_subflows
            .insert(self.index, awaited_ids);
        let drain = &mut self.control.shared_drain;
        drain.has_drained_peers |= !has_senders;
        let is_kept_open = drain.is_kept_open || self.control.admits_nested_sends;
        // A send that this engine accepted may depend on any other engine.
        self.group.set_drained(
            !has_sessions
                && (is_overdue || !is_kept_open)
                && self.delivery.send_budget.get_usage() == Usage::default()
                && !self.control.handshakes.has_unfinished()
                && std::sync::Arc::strong_count(&self.control.binding_guard) == 1
                && self.data.final_packets.is_empty()
                && self.control.actions.is_empty()
                && !(0..self.group.get_engine_count())
                    .any(|index| self.group.has_incoming_peers(index)),
        );
    }
}
