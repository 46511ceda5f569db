//! Opening and closing extra subflows. `journal/subflows.md` has the measurements.

use crate::connection::{Admission, ExtraMonitor, ExtraStep, ExtraUsage};
use crate::engine::Engine;
use crate::engine::balance::MIN_LOAD;
use crate::event::SubflowId;
use crate::path::Flow;
use crate::timeouts::EXTRA_ATTEMPT_NS;
use crate::wire::frame::Frame;
use crate::wire::hello::{ExtraRole, SubflowNumber};
use crate::{FailureReason, Nanos, PathKind};

impl Engine {
    /// Dials another subflow to the peer of a framed one, if the limits allow it.
    fn open_extra(&mut self, now: Nanos, index: u32, role: ExtraRole) -> Option<SubflowId> {
        self.data.get_flow(index)?;
        let sibling = self.data.subflows.get(index)?;
        let (sibling, peer, address) = (sibling.id, sibling.peer, sibling.dialer.address?);
        if self.control.shutdown_deadline.is_some()
            || self.group.lock_directory().path_count >= self.config.limits.flow_budget / 2
        {
            return None;
        }
        let number = SubflowNumber::new_extra(self.control.secrets.draw_u64(), role);
        let id = self
            .group
            .with_registry(|registry| registry.add_extra(now, sibling, number, self.index))?;
        self.create_subflow(now, id);
        let subflow = self.data.subflows.find(id)?;
        subflow.peer = peer;
        subflow.extra = Some(ExtraMonitor::new(now, role).into());
        subflow.dialer.address = Some(address);
        subflow.dialer.request_path(now, EXTRA_ATTEMPT_NS);
        Some(id)
    }

    /// Adds a subflow beside one that saturates this engine, if another engine could serve it. The engine
    /// with the fewest messages dials it, so that the handshake neither waits in this one's backlog nor adds to it.
    pub(crate) fn split_subflow(&mut self, now: Nanos, index: u32) {
        let Some(id) = self.data.subflows.get(index).map(|subflow| subflow.id) else {
            return;
        };
        let counts = self.count_parallel_siblings(id);
        if counts.iter().sum::<usize>() + 1 < counts.len()
            && let Some(target) = (0..counts.len())
                .filter(|&engine| counts[engine] == 0 && !self.group.is_saturated(now, engine))
                .min_by_key(|&engine| self.group.get_message_rate(now, engine).to_bits())
            && let Some(extra) = self.open_extra(now, index, ExtraRole::Parallel)
        {
            self.move_peer(extra.index, target);
        }
    }

    pub(crate) fn open_configured_extra(&mut self, now: Nanos, id: SubflowId) {
        let minimum = self.config.min_parallel_subflows;
        if minimum > 1
            && self.data.subflows.find(id).is_some_and(|subflow| {
                subflow.extra.is_none() && subflow.session.has_unresolved_messages()
            })
            && self.count_parallel_siblings(id).iter().sum::<usize>() + 1 < minimum
        {
            self.open_extra(now, id.index, ExtraRole::Parallel);
        }
    }

    /// Returns, by engine, how many other subflows share the messages of one.
    pub(crate) fn count_parallel_siblings(&mut self, id: SubflowId) -> Vec<usize> {
        let mut counts = vec![0; self.group.get_engine_count()];
        for (member, engine) in self
            .group
            .find_containing_set(id)
            .into_iter()
            .flat_map(|set| set.iter_parallel())
        {
            counts[engine] += usize::from(member != id);
        }
        counts
    }

    /// Adds a subflow for short messages if they seem to wait behind a hole in long data.
    pub(crate) fn bypass_hole(&mut self, now: Nanos, id: SubflowId) {
        if self
            .data
            .get_flow(id.index)
            .is_some_and(Flow::is_blocked_by_hole)
            && !self
                .group
                .find_containing_set(id)
                .is_some_and(|set| set.has_short_only())
        {
            self.open_extra(now, id.index, ExtraRole::ShortOnly);
        }
    }

    /// Returns whether this side's first dial for an extra subflow has turned out to be pointless.
    /// A peer that was only paused answers on the primary flow before it completes a handshake.
    pub(crate) fn is_extra_needless(&mut self, admission: &Admission, kind: PathKind) -> bool {
        let is_first = self
            .data
            .subflows
            .find(admission.subflow)
            .is_some_and(|subflow| subflow.identity.is_none());
        match admission
            .hellos
            .select_subflow()
            .get_extra_role()
            .filter(|_| is_first && admission.dialer.is_some())
        {
            None => false,
            Some(_) if kind == PathKind::Tcp => true,
            Some(ExtraRole::Parallel) => false,
            Some(ExtraRole::ShortOnly) => {
                let siblings = self
                    .group
                    .with_registry(|registry| registry.list_siblings(admission.subflow));
                let mut flows = siblings
                    .iter()
                    .filter_map(|id| self.data.get_flow(id.index));
                !flows.any(|flow| flow.is_blocked_by_hole() || flow.has_hidden_losses())
            }
        }
    }

    pub(crate) fn handle_extra_timer(&mut self, now: Nanos, id: SubflowId) {
        let Some(subflow) = self.data.subflows.find(id) else {
            return;
        };
        let is_idle = subflow.extra.is_some() && subflow.is_idle(now);
        let Some(monitor) = subflow
            .extra
            .as_mut()
            .filter(|monitor| now >= monitor.get_deadline())
        else {
            return;
        };
        let session = &mut subflow.session;
        let usage = ExtraUsage {
            has_connected: subflow.identity.is_some(),
            has_path: session.get_path().is_some(),
            is_retired: self.group.find_containing_set(id).is_none(),
            is_idle,
            is_peer_drained: session.is_peer_drained(),
            is_surplus: self.config.min_parallel_subflows <= 1
                && self.balancer.meter.get_subflow_load(id.index) < MIN_LOAD
                && (self.group).with_registry(|registry| registry.are_extras_scarce()),
            message_count: session.get_sent_count() + session.get_received_count(),
        };
        match monitor.check_usage(now, usage) {
            ExtraStep::Keep => {}
            ExtraStep::Drain => {
                self.group
                    .with_registry(|registry| registry.retire_extras(id));
                session.push_control(Frame::Closing);
            }
            ExtraStep::Close => {
                self.close_idle_path(now, id.index);
                // After its `Drained`, the peer sends no message that could miss the `Goodbye`.
                if let Some(subflow) = self.data.subflows.find(id) {
                    subflow.abandon_peer();
                }
            }
            ExtraStep::Forget if subflow.is_interrupted => self
                .group
                .with_registry(|registry| registry.release_extra_slot(id)),
            ExtraStep::Forget => {
                self.cancel_dial(now, id.index);
                self.forget_subflow(id, FailureReason::Unreachable);
            }
        }
    }
}
