//! The promises about addresses, names and reconnection, judged by where and when each process
//! really started.

use tframe_proto::Nanos;

use super::{Checker, Lifetime, Promise};
use crate::sim::SECOND;
use crate::sim::faults::kind::FaultKind;
use crate::sim::faults::program::Record;
use crate::sim::faults::workload::Route;
use crate::workload::Role;

/// The first time at which one incarnation's application saw a connection or a message of another.
pub(super) struct Acceptance {
    receiver: u64,
    sender: u64,
    time: Nanos,
}

impl Checker<'_> {
    pub(super) fn add_acceptance(&mut self, record: &Record, sender: u64) {
        let (receiver, time) = (record.incarnation, record.time);
        if !self
            .acceptances
            .iter()
            .any(|other| (other.receiver, other.sender) == (receiver, sender))
        {
            self.acceptances.push(Acceptance {
                receiver,
                sender,
                time,
            });
        }
    }

    /// Checks that message `id` may pass from the process of `sent` to that of `delivered`.
    pub(super) fn check_identities(&mut self, id: usize, sent: &Record, delivered: &Record) {
        self.add_acceptance(delivered, sent.incarnation);
        let sender = self.get_lifetime(sent.incarnation);
        let has_successor = self.lifetimes.iter().any(|other| {
            other.endpoint == sender.endpoint
                && other.start > sender.start
                && other.ready <= delivered.time
        });
        let mut accepted_with_name = (self.acceptances.iter())
            .filter(|other| {
                other.receiver == delivered.incarnation && other.sender != sender.incarnation
            })
            .map(|other| (self.get_lifetime(other.sender), other.time))
            .filter(|(other, _)| other.name == sender.name);
        let (promise, problem) = if !self.is_at_destination(id, sent, delivered) {
            (Promise::Destination, "another endpoint is the destination")
        } else if has_successor {
            (Promise::Incarnation, "the sender's successor is ready")
        } else if accepted_with_name
            .clone()
            .any(|(other, _)| other.start > sender.start)
        {
            (
                Promise::Incarnation,
                "the receiver has accepted a later start of the name",
            )
        } else if accepted_with_name
            .any(|(other, time)| time < sender.ready && other.exit > delivered.time)
            && self.can_always_answer()
        {
            (
                Promise::LiveName,
                "the receiver knows a running process of the name",
            )
        } else {
            return;
        };
        self.report_record(promise, delivered, problem);
    }

    fn is_at_destination(&self, id: usize, sent: &Record, delivered: &Record) -> bool {
        let message = &self.plan.messages[id];
        match (message.role, message.route) {
            (Role::Reply, _) => self.trails[id - 1]
                .sent
                .is_some_and(|(call, _)| call.incarnation == delivered.incarnation),
            (_, Route::Address) => delivered.endpoint == message.destination,
            (_, Route::Name) => {
                self.get_lifetime(delivered.incarnation).name
                    == self.plan.get_destination_name(message)
            }
            (_, Route::LoadBalancer) => self
                .plan
                .is_backend(delivered.endpoint, sent.time..delivered.time),
        }
    }

    /// Returns whether no fault of the schedule keeps a running process from answering its peers.
    fn can_always_answer(&self) -> bool {
        use FaultKind::*;
        self.plan.kinds.iter().all(|kind| {
            matches!(
                kind,
                NameCollision
                    | Containers
                    | DefaultNames
                    | SmallTables
                    | Cancellation
                    | ShortTimeouts
                    | DeferredReceipts
                    | SlowReader
            )
        })
    }

    /// Returns whether the last process of either host has been superseded at the other: a later
    /// start of its name was accepted there, or by a predecessor of the process there.
    pub(super) fn is_pair_fenced(&self, first_host: usize, second_host: usize) -> bool {
        let [first, second] = [first_host, second_host].map(|host| {
            self.lifetimes
                .iter()
                .rfind(|lifetime| lifetime.endpoint == host)
                .expect("a probed host has started")
        });
        let is_superseded = |process: &Lifetime, peer: &Lifetime| {
            self.acceptances.iter().any(|acceptance| {
                let successor = self.get_lifetime(acceptance.sender);
                successor.name == process.name
                    && successor.start > process.start
                    && self.get_lifetime(acceptance.receiver).name == peer.name
            })
        };
        is_superseded(first, second) || is_superseded(second, first)
    }

    /// Every pair must deliver a message in the second after the recovery time. In the first half
    /// of that second, one that was sent earlier does not count: it may have been in flight.
    pub(super) fn check_reconnection(&mut self) {
        let start = self.plan.recovery_time;
        let mut pairs = self.plan.list_final_pairs();
        for trail in &self.trails {
            if let (Some((sent, _)), Some(delivered)) = (trail.sent, trail.delivered)
                && delivered.time <= start + SECOND
                && (sent.time >= start || delivered.time >= start + SECOND / 2)
            {
                pairs.retain(|&pair| pair != (sent.endpoint, delivered.endpoint));
            }
        }
        pairs.retain(|&(source, destination)| !self.is_pair_fenced(source, destination));
        self.violations.extend(pairs.into_iter().map(|(source, destination)| super::Violation {
            promise: Promise::ReconnectInTime,
            detail: format!("host {destination} received nothing from host {source} in the second after {:.4} ms", start as f64 / 1e6),
        }));
    }
}
