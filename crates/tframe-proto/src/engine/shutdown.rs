//! Draining an endpoint.

use super::Engine;
use crate::path::PathLoss;
use crate::queues::Usage;
use crate::{FailureReason, MILLISECOND, Nanos};

impl Engine {
    /// Starts to drain: new sends and calls are refused, replies are accepted, and peers are told
    /// to stop sending. What is unresolved at `deadline` fails. Call it on every engine.
    pub fn shut_down(&mut self, now: Nanos, deadline: Nanos) {
        if self.context.shutdown_deadline.replace(deadline).is_none() {
            for index in self.peers.list_indices() {
                if let Some(peer) = self.peers.get_mut(index) {
                    peer.announce_closing(&mut self.context);
                }
            }
        }
        self.drain_check_at = now;
    }

    /// Returns whether the shutdown is complete and every event has been returned.
    pub fn is_closed(&self) -> bool {
        self.context.group.is_drained()
            && self.context.queues.sent == Usage::default()
            && !self.context.queues.has_events()
    }

    pub(super) fn drain_peers(&mut self, now: Nanos) {
        self.drain_check_at = now + MILLISECOND;
        let is_overdue = self
            .context
            .shutdown_deadline
            .is_some_and(|deadline| now >= deadline);
        for index in self.peers.list_indices() {
            if is_overdue {
                self.cancel_dial(now, index);
            }
            let Some(peer) = self.peers.get_mut(index) else {
                continue;
            };
            if is_overdue {
                peer.fail_all(FailureReason::Closed, &mut self.context);
                peer.discard_held_messages(FailureReason::Closed, &mut self.context);
            }
            if (is_overdue || peer.is_drained())
                && let Some(path) = self.detach_path(now, index, PathLoss::Finished)
            {
                self.begin_closing(now, path, None);
            }
        }
        let has_sessions = self
            .peers
            .iter()
            .any(|peer| peer.path.is_some() || peer.has_unresolved_messages());
        self.context.group.set_drained(
            !has_sessions
                && !self.handshakes.has_unfinished()
                && self.final_packets.is_empty()
                && self.actions.is_empty(),
        );
    }
}
