//! The sends of an attached endpoint that have no outcome. Each gets one, whatever happens to the daemon.

use bytes::Bytes;
use slab::Slab;
use tframe_proto::{Delivery, Event, FailureReason, Limits, Nanos, SendError};

use crate::endpoint::budget::{Budget, Charge};
use crate::interface::{Command, Operation, Target};

/// How long after a deadline the daemon's more exact outcome is awaited.
pub(super) const OUTCOME_GRACE_NS: Nanos = 50_000_000;
const MIN_SCAN_INTERVAL_NS: Nanos = 20_000_000;

pub(super) enum SendState {
    /// It waits for a daemon, with its operation, fail-fast setting and payload.
    Unsent(Box<(Operation, bool, Bytes)>),
    Submitted,
    /// A call whose reply went back to the daemon.
    Requeued,
    /// The application has been told of the timeout. The send keeps its charge while the daemon has it.
    Expired,
}

pub(super) struct OpenSend {
    pub(super) application_tag: u64,
    pub(super) target: Target,
    pub(super) charge: Charge,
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
            SendState::Submitted => Delivery::Unknown,
            SendState::Requeued => Delivery::Yes,
            SendState::Expired => return None,
        };
        Some(Event::Failed {
            tag: self.application_tag,
            reason,
            delivery,
        })
    }
}

/// The daemon knows a send by a tag that has a serial number above the send's 32-bit index.
pub(super) struct OpenSends {
    /// With their tags.
    sends: Slab<(u64, OpenSend)>,
    serial_number: u32,
    budget: Budget,
    scan_at: Nanos,
}

impl OpenSends {
    pub(super) fn new(limits: &Limits) -> Self {
        Self {
            sends: Slab::new(),
            serial_number: 0,
            budget: Budget::new(limits),
            scan_at: Nanos::MAX,
        }
    }

    /// Adopts the limits of a new daemon, and returns the failures of the sends that are too large for it.
    pub(super) fn set_limits(&mut self, limits: &Limits) -> Vec<Event> {
        self.budget = Budget::new(limits);
        for (_, (_, send)) in &self.sends {
            self.budget.add_charge(&send.target, send.charge);
        }
        self.fail_sends(FailureReason::TooLarge, |send| {
            send.charge.length > limits.max_message_bytes
        })
    }

    #[inline(always)]
    pub(super) fn check_capacity(
        &mut self,
        target: &Target,
        charge: Charge,
    ) -> Result<(), SendError> {
        let list_charges = || {
            self.sends
                .iter()
                .map(|(_, (_, send))| (&send.target, send.charge))
        };
        self.budget.check_capacity(target, charge, list_charges)
    }

    /// Returns the send's tag.
    #[inline(always)]
    pub(super) fn insert(&mut self, send: OpenSend) -> u64 {
        self.budget.add_charge(&send.target, send.charge);
        self.scan_at = self
            .scan_at
            .min(send.deadline.saturating_add(OUTCOME_GRACE_NS));
        self.serial_number = self.serial_number.wrapping_add(1);
        let tag = u64::from(self.serial_number) << 32 | self.sends.vacant_key() as u64;
        self.sends.insert((tag, send));
        tag
    }

    /// Removes a send at the daemon's outcome. Returns the application's tag unless it has an outcome already.
    #[inline(always)]
    pub(super) fn resolve_send(&mut self, tag: u64) -> Option<u64> {
        let index = tag as u32 as usize;
        self.sends.get(index).filter(|entry| entry.0 == tag)?;
        let (_, send) = self.sends.remove(index);
        self.budget.release_charge(&send.target, send.charge);
        (!matches!(send.state, SendState::Expired)).then_some(send.application_tag)
    }

    pub(super) fn find_tags(
        &self,
        is_selected: impl Fn(&OpenSend) -> bool,
    ) -> impl Iterator<Item = u64> {
        self.sends
            .iter()
            .filter_map(move |(_, (tag, send))| is_selected(send).then_some(*tag))
    }

    /// Removes the selected sends, which no daemon may have, and returns their failures.
    pub(super) fn fail_sends(
        &mut self,
        reason: FailureReason,
        is_selected: impl Fn(&OpenSend) -> bool,
    ) -> Vec<Event> {
        let mut failures = Vec::new();
        self.sends.retain(|_, (_, send)| {
            let is_removed = is_selected(send);
            if is_removed {
                failures.extend(send.build_failure(reason));
                self.budget.release_charge(&send.target, send.charge);
            }
            !is_removed
        });
        failures
    }

    /// Returns when [`expire_sends`](Self::expire_sends) is due.
    pub(super) fn get_next_deadline(&self) -> Nanos {
        self.scan_at
    }

    pub(super) fn expire_sends(&mut self, now: Nanos) -> Vec<Event> {
        let mut failures = self.fail_sends(FailureReason::Timeout, |send| {
            send.is_unsent() && now >= send.deadline
        });
        self.scan_at = Nanos::MAX;
        for (_, (_, send)) in &mut self.sends {
            let expiry_time = send.deadline.saturating_add(OUTCOME_GRACE_NS);
            if now < expiry_time {
                self.scan_at = self
                    .scan_at
                    .min(expiry_time.max(now + MIN_SCAN_INTERVAL_NS));
            } else {
                failures.extend(send.build_failure(FailureReason::Timeout));
                send.state = SendState::Expired;
            }
        }
        self.sends.shrink_to_fit();
        failures
    }

    /// Returns the submissions that have waited for a daemon.
    pub(super) fn take_unsent(&mut self) -> impl Iterator<Item = (Command, Bytes)> {
        self.sends.iter_mut().filter_map(|(_, (tag, send))| {
            let SendState::Unsent(unsent) =
                std::mem::replace(&mut send.state, SendState::Submitted)
            else {
                return None;
            };
            let (operation, is_fail_fast, payload) = *unsent;
            let command = Command::Submit {
                operation,
                target: send.target.clone(),
                tag: *tag,
                timeout_ns: send.deadline,
                is_fail_fast,
            };
            Some((command, payload))
        })
    }
}
