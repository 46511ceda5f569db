//! The sends of an attached endpoint that have no outcome. Each gets one, whatever happens to the daemon.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tframe_proto::{Delivery, Event, FailureReason, Limits, Nanos, PeerIdentity};

use crate::interface::{Command, Notice, Operation, Target};
use crate::sends::{Charge, SendEntry, SendTable};

/// How long after a deadline the daemon's more exact outcome is awaited: about one timer tick.
const OUTCOME_GRACE_NS: Nanos = 2_000_000;
/// The interval between scans is this, plus ten times the cost of a scan.
const MIN_SCAN_INTERVAL_NS: Nanos = 1_000_000;
const SCAN_INTERVAL_PER_SEND_NS: Nanos = 30;
/// An index of tags is dropped once it has grown by its initial length and this many entries.
const MIN_INDEX_GROWTH: usize = 1024;
/// How long after a reattachment the earlier engine's peers are expected to connect.
const RECONNECTION_TIMEOUT_NS: Nanos = 5_000_000_000;

pub(super) enum SendState {
    /// It waits for a daemon, with its operation, fail-fast setting and payload.
    Unsent(Box<(Operation, bool, Bytes)>),
    Submitted,
    /// A draining engine has it as a fail-fast send. If it reaches no peer, it is `Unsent` again.
    Released(Box<(Operation, bool, Bytes)>),
    /// A call whose long reply the daemon is passing on. That has no receipt yet.
    Copying,
    /// The application has been told of the timeout. The send keeps its charge while the daemon has it.
    Expired,
}

pub(super) struct OpenSend {
    pub(super) application_tag: u64,
    pub(super) deadline: Nanos,
    pub(super) state: SendState,
}

impl OpenSend {
    pub(super) fn is_unsent(&self) -> bool {
        matches!(self.state, SendState::Unsent(_))
    }

    fn build_failure(&self, reason: FailureReason) -> Option<Event> {
        let delivery = match self.state {
            SendState::Unsent(_) => Delivery::No,
            SendState::Submitted | SendState::Released(_) => Delivery::Unknown,
            SendState::Copying => Delivery::Yes,
            SendState::Expired => return None,
        };
        Some(Event::Failed {
            tag: self.application_tag,
            reason,
            delivery,
        })
    }
}

/// The application's and the daemon's tag of each send, also of those that have an outcome by now.
struct TagIndex {
    entries: BTreeSet<(u64, u64)>,
    max_length: usize,
}

/// The first send to it makes each engine dial it, because a killed daemon resets no flow.
struct AwaitedPeer {
    address: SocketAddr,
    is_dialled: bool,
}

impl AwaitedPeer {
    fn take_dial(&mut self) -> Option<Command> {
        (!std::mem::replace(&mut self.is_dialled, true)).then_some(Command::Connect(self.address))
    }
}

pub(super) struct OpenSends {
    pub(super) table: SendTable<OpenSend>,
    /// The last [`Notice::Awaited`]. An `Endpoint` shares the table's levels, and needs it to retry its replies.
    pub(super) await_notice: Option<Notice>,
    scan_at: Nanos,
    /// How many sends are `Expired`.
    expired_count: usize,
    /// Whether sends are `Unsent` until the daemon has released those.
    has_deferred: bool,
    /// A cancellation builds it, so that other applications do not pay for it.
    tag_index: Option<TagIndex>,
    /// The peers of earlier engines that the current one does not know yet. Sends to them stay `Unsent`.
    awaited_names: FxHashMap<String, AwaitedPeer>,
    /// Until when that applies to new sends.
    names_awaited_until: Nanos,
}

impl OpenSends {
    pub(super) fn new(limits: &Limits) -> Self {
        Self {
            table: SendTable::new(limits),
            await_notice: None,
            scan_at: Nanos::MAX,
            expired_count: 0,
            has_deferred: false,
            tag_index: None,
            awaited_names: FxHashMap::default(),
            names_awaited_until: 0,
        }
    }

    /// Adopts the limits of a new daemon, and returns the failures of the sends that are too large for it.
    pub(super) fn set_limits(&mut self, limits: &Limits) -> Vec<Event> {
        self.table.set_limits(limits);
        self.fail_sends(FailureReason::TooLarge, |entry| {
            entry
                .get_charge()
                .is_some_and(|charge| charge.length > limits.max_message_bytes)
        })
    }

    /// Reports the end of an engine that knew `peers`.
    pub(super) fn await_names<'a>(
        &mut self,
        now: Nanos,
        peers: impl Iterator<Item = &'a PeerIdentity>,
    ) {
        if now >= std::mem::replace(&mut self.names_awaited_until, Nanos::MAX) {
            self.awaited_names.clear();
        }
        (self.awaited_names.values_mut()).for_each(|peer| peer.is_dialled = false);
        for peer in peers {
            let awaited = AwaitedPeer {
                address: peer.address,
                is_dialled: false,
            };
            self.awaited_names.insert(peer.name.clone(), awaited);
        }
    }

    pub(super) fn record_reattachment(&mut self, now: Nanos) {
        self.names_awaited_until = now + RECONNECTION_TIMEOUT_NS;
    }

    pub(super) fn is_name_awaited(&self, now: Nanos, name: &str) -> bool {
        now < self.names_awaited_until && self.awaited_names.contains_key(name)
    }

    /// Returns the dial for a send that waits for the peer with `name`, once.
    pub(super) fn take_dial(&mut self, name: &str) -> Option<Command> {
        self.awaited_names.get_mut(name)?.take_dial()
    }

    /// Reports that the engine knows a peer with `name`.
    pub(super) fn handle_peer(&mut self, name: &str) {
        self.has_deferred |= self.awaited_names.remove(name).is_some();
    }

    /// Like [`resolve_send`](Self::resolve_send), for a failure.
    pub(super) fn resolve_failure(
        &mut self,
        tag: u64,
        reason: FailureReason,
        delivery: Delivery,
    ) -> Option<u64> {
        if matches!(
            (reason, delivery),
            (
                FailureReason::Unreachable | FailureReason::Closed,
                Delivery::No
            )
        ) && let send = &mut self.table.get_mut(tag)?.state
            && let SendState::Released(unsent) = &send.state
        {
            send.state = SendState::Unsent(unsent.clone());
            return None;
        }
        self.resolve_send(tag)
    }

    /// Returns the tag by which the daemon knows the send.
    #[inline(always)]
    pub(super) fn insert(&mut self, target: Target, charge: Charge, send: OpenSend) -> u64 {
        self.scan_at = self
            .scan_at
            .min(send.deadline.saturating_add(OUTCOME_GRACE_NS));
        let application_tag = send.application_tag;
        let tag = self.table.insert(target, charge, send);
        self.tag_index.take_if(|index| {
            index.entries.insert((application_tag, tag));
            index.entries.len() > index.max_length
        });
        tag
    }

    /// Returns the daemon's tags of the open sends with `application_tag`.
    pub(super) fn list_tags(&mut self, application_tag: u64, includes_replies: bool) -> Vec<u64> {
        let index = self.tag_index.get_or_insert_with(|| {
            let sends = self.table.iter();
            let entries =
                BTreeSet::from_iter(sends.map(|entry| (entry.state.application_tag, entry.tag)));
            let max_length = 2 * entries.len() + MIN_INDEX_GROWTH;
            TagIndex {
                entries,
                max_length,
            }
        });
        let mut tags = Vec::new();
        let range = (application_tag, 0)..=(application_tag, u64::MAX);
        let stale_entries = index.entries.extract_if(range, |&(_, tag)| {
            let Some(entry) = self.table.get_mut(tag) else {
                return true;
            };
            let is_reply = entry.get_charge().is_some_and(|charge| charge.is_reply);
            tags.extend((includes_replies || !is_reply).then_some(tag));
            false
        });
        stale_entries.for_each(drop);
        tags
    }

    /// Removes a send to `target` that still waits for a daemon, and returns its failure.
    pub(super) fn cancel_unsent(&mut self, tag: u64, target: &Target) -> Option<Event> {
        // The engine may have failed it already, and then ignores the cancellation.
        if let state @ SendState::Released(_) = &mut self.table.get_mut(tag)?.state.state {
            *state = SendState::Submitted;
        }
        self.table
            .get_mut(tag)
            .filter(|entry| entry.state.is_unsent() && entry.target == *target)?;
        self.table
            .remove(tag)?
            .build_failure(FailureReason::Cancelled)
    }

    /// Records that the payload of the reply to the call with `tag` follows.
    pub(super) fn begin_copy(&mut self, tag: u64) {
        if let Some(SendEntry { state: send, .. }) = self.table.get_mut(tag)
            && !matches!(send.state, SendState::Expired)
        {
            send.state = SendState::Copying;
        }
    }

    /// Removes a send at the daemon's outcome. Returns the application's tag unless it has an outcome already.
    #[inline(always)]
    pub(super) fn resolve_send(&mut self, tag: u64) -> Option<u64> {
        let send = self.remove_send(tag)?;
        (!matches!(send.state, SendState::Expired)).then_some(send.application_tag)
    }

    #[inline(always)]
    fn remove_send(&mut self, tag: u64) -> Option<OpenSend> {
        let send = self.table.remove(tag)?;
        self.expired_count -= usize::from(matches!(send.state, SendState::Expired));
        Some(send)
    }

    /// Returns whether a send that has no capacity may wait for that of the expired sends.
    pub(super) fn defer_behind_expired(&mut self) -> bool {
        self.has_deferred |= self.expired_count > 0;
        self.has_deferred
    }

    /// Returns true once when the deferred sends can be submitted.
    #[inline]
    pub(super) fn end_deferral(&mut self) -> bool {
        self.expired_count == 0 && std::mem::take(&mut self.has_deferred)
    }

    /// Removes the selected sends, which no daemon may have, and returns their failures.
    pub(super) fn fail_sends(
        &mut self,
        reason: FailureReason,
        is_selected: impl Fn(&SendEntry<OpenSend>) -> bool,
    ) -> Vec<Event> {
        let tags = self.table.list_tags(is_selected).into_iter();
        tags.filter_map(|tag| self.remove_send(tag)?.build_failure(reason))
            .collect()
    }

    /// Fails the `Unsent` sends other than replies at the application's shutdown, and keeps the `Released`
    /// ones from becoming `Unsent`. From then on the engine can close before a submission reaches it.
    pub(super) fn fail_unsent(&mut self, reason: FailureReason) -> Vec<Event> {
        for SendEntry { state: send, .. } in self.table.iter_mut() {
            if matches!(send.state, SendState::Released(_)) {
                send.state = SendState::Submitted;
            }
        }
        self.fail_sends(reason, |entry| {
            entry.state.is_unsent() && !entry.get_charge().is_some_and(|charge| charge.is_reply)
        })
    }

    /// Returns whether a send has no outcome.
    pub(super) fn has_open_sends(&self) -> bool {
        self.table
            .iter()
            .any(|entry| !matches!(entry.state.state, SendState::Expired))
    }

    /// Returns when [`expire_sends`](Self::expire_sends) is due.
    pub(super) fn get_next_deadline(&self) -> Nanos {
        self.scan_at
    }

    /// Returns the latest deadline of a submitted send that expires at `now`.
    pub(super) fn compute_cutoff(now: Nanos) -> Nanos {
        now.saturating_sub(OUTCOME_GRACE_NS)
    }

    pub(super) fn expire_sends(&mut self, now: Nanos) -> Vec<Event> {
        let mut failures = self.fail_sends(FailureReason::Timeout, |entry| {
            entry.state.is_unsent() && now >= entry.state.deadline
        });
        let (mut next_expiry_time, mut interval_ns) = (Nanos::MAX, MIN_SCAN_INTERVAL_NS);
        for SendEntry { state: send, .. } in self.table.iter_mut() {
            interval_ns += SCAN_INTERVAL_PER_SEND_NS;
            if send.deadline > Self::compute_cutoff(now) {
                let expiry_time = send.deadline.saturating_add(OUTCOME_GRACE_NS);
                next_expiry_time = next_expiry_time.min(expiry_time);
            } else if let Some(failure) = send.build_failure(FailureReason::Timeout) {
                failures.push(failure);
                self.expired_count += 1;
                send.state = SendState::Expired;
            }
        }
        self.scan_at = next_expiry_time.max(now + interval_ns);
        self.table.shrink_to_fit();
        failures
    }

    /// Returns the submissions that have waited, for an engine that `is_draining` or not, and the dials of awaited names.
    pub(super) fn take_unsent(
        &mut self,
        is_draining: bool,
    ) -> impl Iterator<Item = (Command, Bytes)> {
        let awaited_names = &mut self.awaited_names;
        self.table.iter_mut().filter_map(move |entry| {
            let SendEntry {
                tag,
                target,
                state: send,
                ..
            } = entry;
            let SendState::Unsent(unsent) = &send.state else {
                return None;
            };
            let (operation, is_fail_fast, payload) = (**unsent).clone();
            if !is_fail_fast
                && let Target::Name(name) = target
                && let Some(peer) = awaited_names.get_mut(&**name)
            {
                let dial = (!is_draining).then(|| peer.take_dial())??;
                return Some((dial, Bytes::new()));
            }
            send.state = match is_draining {
                true => SendState::Released(unsent.clone()),
                false => SendState::Submitted,
            };
            let command = Command::Submit {
                operation,
                target: target.clone(),
                tag: *tag,
                deadline: send.deadline,
                is_fail_fast: is_fail_fast || is_draining,
            };
            Some((command, payload))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_send(sends: &mut OpenSends, application_tag: u64) -> u64 {
        let target = Target::Address(([192, 0, 2, 1], 7000).into());
        let charge = Charge::new(Operation::Send, 1);
        let send = OpenSend {
            application_tag,
            deadline: Nanos::MAX,
            state: SendState::Submitted,
        };
        sends.insert(target, charge, send)
    }

    #[test]
    fn each_engine_dials_an_awaited_name_once() {
        let (mut sends, mut peer) = (OpenSends::new(&Limits::default()), PeerIdentity::default());
        peer.name = "peer".into();
        // The second engine ends before it has reached the peer.
        for known_peer in [Some(&peer), None] {
            sends.await_names(0, known_peer.into_iter());
            sends.record_reattachment(0);
            assert!(sends.take_dial("peer").is_some());
            assert!(sends.take_dial("peer").is_none());
        }
    }

    #[test]
    fn tag_index_follows_the_sends_and_stays_bounded() {
        let mut sends = OpenSends::new(&Limits::default());
        let first = insert_send(&mut sends, 0);
        assert_eq!(sends.list_tags(0, false), [first]);
        let second = insert_send(&mut sends, 0);
        sends.resolve_send(first);
        assert!(
            sends.tag_index.is_some(),
            "each cancellation would scan the table"
        );
        assert_eq!(sends.list_tags(0, false), [second]);

        for application_tag in 1..2 * MIN_INDEX_GROWTH as u64 {
            let tag = insert_send(&mut sends, application_tag);
            sends.resolve_send(tag);
        }
        assert!(sends.tag_index.is_none());
        assert_eq!(sends.list_tags(0, false), [second]);
    }
}
