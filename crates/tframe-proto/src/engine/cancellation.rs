//! Cancelling sends, whichever engine or hand-off queue has them.
//!
//! An engine numbers the sends that it accepts, and a cancellation covers those with its tag up to the
//! current serial number. So it spares every later send, however late it runs. It runs on each subflow
//! that has carried its destination, and the accepting engine remembers it, because a send that is in
//! none of those subflows by then returns to that engine before it enters another.

use super::Engine;
use super::group::{Command, Target};
use crate::event::SubflowId;
use crate::session::Cancellation;
use crate::{Destination, Nanos};

impl Engine {
    /// Fails the sends and calls to `destination` that have this tag and no outcome yet, and tells
    /// the receiver. Later sends may reuse the tag. Call it on the engine that accepted them.
    pub fn cancel(&mut self, now: Nanos, destination: Destination<'_>, tag: u64) {
        self.route_cancellation(now, destination, tag, false);
    }

    /// Like [`cancel`](Self::cancel), for a layer that gives each submission its own tag. A reply is
    /// cancelled too, and its call fails unless another reply follows within 20 ms.
    pub fn cancel_submission(&mut self, now: Nanos, destination: Destination<'_>, tag: u64) {
        self.route_cancellation(now, destination, tag, true);
    }

    fn route_cancellation(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        tag: u64,
        includes_replies: bool,
    ) {
        let Ok(target) = self.convert_destination(destination) else {
            return;
        };
        let budget = &self.delivery.send_budget;
        let cancellation = Cancellation {
            engine: self.index as u32,
            tag,
            last_serial: budget.get_last_serial(),
            includes_replies,
        };
        let subflows = self.list_carrying_subflows(target);
        let has_other_engines = self.group.get_engine_count() > 1;
        // A single engine lists no open sends, so pruning would forget all its cancellations.
        if has_other_engines {
            self.cancellations.make_room(budget);
        }
        if has_other_engines || !self.control.reroutes.sends.is_empty() {
            for target in (subflows.iter().copied().map(Target::Subflow)).chain([target]) {
                self.cancellations.insert(target, cancellation);
            }
            // A posted send must be in its engine's queue before a subflow that this cancellation has
            // already passed can move there.
            self.group.flush_handoffs();
        }
        for id in subflows {
            self.route_command(now, Target::Subflow(id), Command::Cancel(cancellation));
        }
    }

    /// Returns the subflows that may have open sends to `target`, including those that have released its address.
    pub(super) fn list_carrying_subflows(&self, target: Target) -> Vec<SubflowId> {
        self.group.with_registry(|registry| match target {
            Target::Address(address) => registry.list_address_subflows(address),
            Target::Peer(peer) => registry.list_peer_subflows(peer),
            Target::Subflow(id) => vec![id],
        })
    }

    /// Fails the sends that `cancellation` covers in a subflow of this engine.
    pub(super) fn apply_cancellation(
        &mut self,
        now: Nanos,
        id: SubflowId,
        cancellation: Cancellation,
    ) {
        let Some(subflow) = self.data.subflows.activate(id) else {
            return;
        };
        let Cancellation {
            engine,
            tag,
            last_serial,
            ..
        } = cancellation;
        subflow.held.cancel_calls(engine, tag, last_serial);
        let failures =
            (subflow.session).cancel_messages(now, tag, &mut self.data.records, |submission| {
                cancellation.covers_submission(submission)
            });
        self.delivery
            .events
            .report_failures(failures, &mut self.counters);
        self.request_held_scan(now, id.index);
    }
}
