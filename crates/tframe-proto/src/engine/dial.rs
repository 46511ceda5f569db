//! Opening paths to a peer's address.

use std::net::SocketAddr;

use super::Engine;
use super::group::Handoff;
use crate::connection::{DialFailure, DialResult, DialState, DialStep};
use crate::event::SubflowId;
use crate::path::{Carrier, Flow, FlowKey, Path, PathLoss, Stream};
use crate::wire::frame::Rejection;
use crate::{Action, FailureReason, MILLISECOND, Nanos, PathKind};

/// How long a dial waits when the flow budget or the dial ports are exhausted.
const RESOURCE_RETRY_NS: Nanos = 10 * MILLISECOND;

impl Engine {
    pub(super) fn handle_dial_timer(&mut self, now: Nanos, index: u32) {
        let Some(peer) = self
            .subflows
            .get_mut(index)
            .filter(|peer| now >= peer.dialer.get_deadline())
        else {
            return;
        };

        let (id, has_path) = (peer.id, peer.session.get_path().is_some());
        let is_needed = match peer.session.get_path() {
            Some(path) => {
                path.get_kind() == PathKind::Tcp
                    && path.is_initiator
                    && !self.config.dial_ports.is_empty()
            }
            None => {
                peer.session.has_unresolved_messages()
                    || (peer.dialer.is_required(now) && self.shutdown_deadline.is_none())
            }
        };

        let Some(address) = peer.dialer.address.filter(|_| is_needed) else {
            let is_unused = matches!(peer.dialer.state, DialState::Idle(_))
                && !has_path
                && !peer.session.has_unresolved_messages();
            if is_unused && !peer.dialer.is_forced_tcp {
                self.forget_subflow(id, FailureReason::Unreachable);
            } else {
                peer.dialer.set_idle(now, has_path);
            }
            return;
        };
        if now < self.ready_at {
            peer.dialer.state = DialState::Scheduled(self.ready_at);
            return;
        }
        let is_forced = peer.dialer.is_forced_tcp || self.is_forced_tcp;
        if has_path && (is_forced || !self.group.lock_directory().begin_probe(now, id)) {
            return peer.dialer.schedule_probe(now, &mut self.random);
        }
        if is_forced || self.config.dial_ports.is_empty() {
            peer.dialer.step = DialStep::Tcp;
            peer.dialer.degradation = Some(if is_forced {
                "the operator has forced kernel TCP"
            } else {
                "this endpoint is TCP-only"
            });
        }
        peer.dialer.state = DialState::Scheduled(
            now + crate::connection::add_jitter(&mut self.random, RESOURCE_RETRY_NS),
        );
        if self.is_own_address(address) {
            return self.bind_loopback(now, id, address);
        }
        let is_within_budget =
            self.group.lock_directory().path_count < self.config.limits.flow_budget;
        // A probe replaces the path that it probes for, and does not evict another.
        if is_within_budget || has_path || self.evict_path(now) {
            self.start_dial(now, id, address);
        } else {
            // The budget is the endpoint's, so the idle paths may all be on other engines.
            let engine = self.random.usize(..self.group.get_engine_count());
            self.group.post_handoff(engine, Handoff::Evict);
        }
    }

    fn start_dial(&mut self, now: Nanos, id: SubflowId, address: SocketAddr) {
        let max_segment_size = self.get_max_segment_size();
        let Some(peer) = self.subflows.activate(id) else {
            return;
        };
        let mut directory = self.group.lock_directory();
        let ports = &self.config.dial_ports;
        let first_index = peer.dialer.port_index + usize::from(peer.dialer.was_unanswered);
        let free_port = (0..ports.len())
            .map(|offset| {
                (
                    offset,
                    FlowKey::new(address, ports[(first_index + offset) % ports.len()]),
                )
            })
            .find(|(_, key)| {
                !directory.flows.contains_key(key) && !directory.streams.contains_key(key)
            });
        // Otherwise a rotation from an occupied port would select the same free port again.
        peer.dialer.port_index += free_port.map_or(0, |(offset, _)| offset);
        let carrier = match (peer.dialer.step, free_port) {
            (DialStep::Framed, None) => return,
            (DialStep::Framed, Some((_, key))) => {
                directory.flows.insert(key, self.index);
                directory.path_count += 1;
                drop(directory);
                Carrier::Flow(Flow::new_unconnected(
                    key,
                    max_segment_size.min(peer.dialer.get_segment_limit()),
                    self.index,
                    &mut self.random,
                    self.config.ecn,
                ))
            }
            (DialStep::Tcp, _) => {
                let key = free_port.map_or(FlowKey::new(address, 0), |(_, key)| key);
                let stream = directory.allocate_stream();
                *directory.streams.entry(key).or_default() += 1;
                directory.path_count += 1;
                drop(directory);
                self.actions.push_back(Action::Connect {
                    stream,
                    remote: address,
                    local_port: free_port.map(|_| key.local_port),
                });
                Carrier::Stream(Stream::new(stream, key))
            }
        };
        self.begin_dial_handshake(
            now,
            Path::new(
                now,
                carrier,
                true,
                crate::path::compute_prompt_delay(self.config.link.get_rate()),
            ),
            id,
            address,
        );
    }

    /// Abandons a peer's handshake, if it has one.
    pub(super) fn cancel_dial(&mut self, now: Nanos, index: u32) {
        let Some(peer) = self.subflows.get_mut(index) else {
            return;
        };
        if let DialState::Active(handshake) = peer.dialer.state {
            peer.dialer.set_idle(now, peer.session.get_path().is_some());
            if let Some(handshake) = self.remove_handshake(handshake) {
                self.close_path(handshake.path, PathLoss::Replaced);
            }
        }
    }

    pub(super) fn finish_dial(&mut self, now: Nanos, index: u32, result: DialResult) {
        let Some(peer) = self
            .subflows
            .mark_ready(index)
            .filter(|peer| peer.dialer.is_dialing())
        else {
            return;
        };
        let (id, has_path) = (peer.id, peer.session.get_path().is_some());
        let failure = match result {
            DialResult::Failed(failure) => failure,
            // The peer itself answered and kept another path, or a load balancer chose another backend.
            DialResult::Reached(answering) if answering == id || has_path => {
                DialFailure::Lost(PathLoss::Rejected(Rejection::Retry))
            }
            DialResult::Reached(_) => return self.abandon_address(now, id),
        };
        if matches!(
            failure,
            DialFailure::Lost(PathLoss::KernelAnswered | PathLoss::Rejected(_))
        ) {
            self.group.lock_directory().end_probe(now, id);
        }
        self.counters.dials_unanswered += u64::from(failure == DialFailure::Unanswered);
        if !has_path && failure == DialFailure::Lost(PathLoss::Rejected(Rejection::Retry)) {
            let failures = peer.session.fail_messages(
                FailureReason::Unreachable,
                &mut self.records,
                |submission| submission.is_fail_fast,
            );
            self.events.report_failures(failures, &mut self.counters);
        }
        let fatal_reason = peer
            .dialer
            .handle_failure(now, failure, has_path, &mut self.random);
        if let Some(reason) = fatal_reason {
            self.fail_all_messages(index, reason);
        }
    }
}
