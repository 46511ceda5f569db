//! Received messages that wait for their sender to renew its lease.
//!
//! No message fails before its deadline because it was held. To free its memory it is dropped, and its
//! sender repeats it after the next query. A dropped reply leaves its call's ticket here until then.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::event::{Delivery, FailureReason, Message};
use crate::limits::SHORT_MESSAGE_BYTES;
use crate::session::{Failure, Purpose, ReceiveBudget, Reservation, Ticket};
use crate::timeouts::{LEASE_NS, MAX_HOLD_NS, SCARCE_HOLD_NS};
use crate::{MICROSECOND, Nanos};

/// A message is held for at least this long. An echo that takes longer would renew nothing.
const MIN_HOLD_NS: Nanos = LEASE_NS;
/// Up to this many messages are scanned at every lease frame.
const MAX_UNLIMITED_SCAN_LENGTH: usize = 8;

/// A message that the application has not seen.
pub struct HeldMessage {
    pub message: Message,
    /// For a reply, its call's ticket.
    pub ticket: Option<Ticket>,
    held_since: Nanos,
    /// When a reply fails its call.
    pub expires_at: Nanos,
    pub drop_at: Nanos,
    /// Whether this is only the record of a dropped reply.
    pub is_dropped: bool,
    /// Whether this is a reply whose call has been cancelled. `HeldMessages::take_all` sets it.
    pub is_call_cancelled: bool,
}

impl HeldMessage {
    #[inline(always)]
    pub fn new(now: Nanos, message: Message, ticket: Option<Ticket>) -> Self {
        Self {
            held_since: now,
            expires_at: Nanos::MAX,
            drop_at: Nanos::MAX,
            is_dropped: false,
            is_call_cancelled: false,
            message,
            ticket,
        }
    }

    /// `deadline` is the estimate of when the sender stops waiting, if its clock is known.
    fn schedule_end(&mut self, now: Nanos, deadline: Option<Nanos>, budget: &ReceiveBudget) {
        let deadline = deadline.map_or(Nanos::MAX, |time| time.max(self.held_since + MIN_HOLD_NS));
        let is_long = self.message.data.len() > SHORT_MESSAGE_BYTES;
        if self.ticket.is_some() {
            self.expires_at = self.message.id.call_deadline;
            // Its record would take as much of the budget.
            if !is_long {
                return;
            }
        } else {
            self.drop_at = self.drop_at.min(deadline);
        }
        let hold_ns = match is_long {
            true if budget.is_long_memory_scarce() => SCARCE_HOLD_NS,
            false if budget.is_short_memory_scarce() => MIN_HOLD_NS,
            _ => MAX_HOLD_NS,
        };
        self.drop_at = self.drop_at.min(now + hold_ns);
    }

    pub fn drop_payload(&mut self) {
        self.message.data = Bytes::new();
        (self.drop_at, self.is_dropped) = (Nanos::MAX, true);
    }

    fn get_reservation(&self) -> Reservation {
        Reservation {
            length: self.message.data.len(),
            purpose: self.ticket.map_or(Purpose::Other, |_| Purpose::Reply),
            await_level: 0,
        }
    }

    /// Drops the message, and returns the failure of its call if it is a reply.
    pub fn into_failure(self, reason: FailureReason) -> Option<Failure> {
        Some(Failure {
            ticket: self.ticket?,
            reason,
            delivery: Delivery::Yes,
        })
    }
}

pub struct HeldMessages {
    messages: Vec<HeldMessage>,
    /// By number.
    dropped_replies: BTreeMap<u64, HeldMessage>,
    /// By the engine and the tag of each cancellation since the last scan, the last serial number that it
    /// covers.
    cancellations: BTreeMap<(u32, u64), u64>,
    expiry_at: Nanos,
    /// No request causes a scan before this time.
    requested_scan_at: Nanos,
}

impl Default for HeldMessages {
    fn default() -> Self {
        Self {
            messages: Vec::new(),
            dropped_replies: BTreeMap::new(),
            cancellations: BTreeMap::new(),
            expiry_at: Nanos::MAX,
            requested_scan_at: 0,
        }
    }
}

impl HeldMessages {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.get_length() == 0
    }

    #[inline]
    fn get_length(&self) -> usize {
        self.messages.len() + self.dropped_replies.len()
    }

    #[inline(always)]
    pub fn has_dropped_replies(&self) -> bool {
        !self.dropped_replies.is_empty()
    }

    /// Returns the await level of the reply `number`, if that has been dropped. Its first copy had memory, so the
    /// level is at least 1.
    pub fn get_dropped_reply_level(&self, number: u64) -> Option<u8> {
        (self.dropped_replies.get(&number)).map(|held| held.message.id.await_level.max(1))
    }

    /// Raises the await level of the dropped reply to the call with `tag` of `engine`, and returns its number.
    pub fn mark_dropped_reply(&mut self, engine: u32, tag: u64, level: u8) -> Option<u64> {
        let has_call = |held: &&mut HeldMessage| {
            (held.ticket).is_some_and(|ticket| (ticket.engine, ticket.tag) == (engine, tag))
        };
        let id = &mut self.dropped_replies.values_mut().find(has_call)?.message.id;
        id.await_level = id.await_level.max(level);
        Some(id.number)
    }

    pub fn take_dropped_reply(
        &mut self,
        number: u64,
        budget: &mut ReceiveBudget,
    ) -> Option<HeldMessage> {
        self.dropped_replies
            .remove(&number)
            .inspect(|held| budget.remove_held_message(held.get_reservation()))
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.expiry_at
    }

    pub fn iter_reservations(&self) -> impl Iterator<Item = Reservation> {
        let messages = self.messages.iter().chain(self.dropped_replies.values());
        messages.map(HeldMessage::get_reservation)
    }

    /// `deadline` is the message's own on this endpoint's clock, if the sender's is known.
    pub fn push(
        &mut self,
        now: Nanos,
        mut held: HeldMessage,
        deadline: Option<Nanos>,
        budget: &mut ReceiveBudget,
    ) {
        budget.add_held_message(held.get_reservation());
        held.schedule_end(now, deadline, budget);
        self.expiry_at = self.expiry_at.min(held.expires_at).min(held.drop_at);
        if !held.is_dropped {
            self.messages.push(held);
        } else if let Some(copy) = self.dropped_replies.insert(held.message.id.number, held) {
            budget.remove_held_message(copy.get_reservation());
        }
    }

    pub fn take_all(&mut self, budget: &mut ReceiveBudget) -> Vec<HeldMessage> {
        self.iter_reservations()
            .for_each(|reservation| budget.remove_held_message(reservation));
        self.expiry_at = Nanos::MAX;
        let mut messages = std::mem::take(&mut self.messages);
        messages.extend(std::mem::take(&mut self.dropped_replies).into_values());
        let cancellations = std::mem::take(&mut self.cancellations);
        for held in &mut messages {
            held.is_call_cancelled = held.ticket.is_some_and(|ticket| {
                (cancellations.get(&(ticket.engine, ticket.tag)))
                    .is_some_and(|&last_serial| ticket.serial <= last_serial)
            });
        }
        messages
    }

    /// Makes the next scan end the calls with `tag` that `engine` has accepted up to `last_serial`, if
    /// their replies are held.
    pub fn cancel_calls(&mut self, engine: u32, tag: u64, last_serial: u64) {
        if !self.is_empty() {
            let serial = self.cancellations.entry((engine, tag)).or_default();
            *serial = last_serial.max(*serial);
        }
    }

    /// Returns whether a lease frame or a cancellation may cause a scan now, and otherwise schedules one.
    /// Both can come much faster than many messages are scanned.
    pub fn request_scan(&mut self, now: Nanos) -> bool {
        if self.get_length() <= MAX_UNLIMITED_SCAN_LENGTH {
            return true;
        }
        if now < self.requested_scan_at {
            self.expiry_at = self.expiry_at.min(self.requested_scan_at);
            return false;
        }
        self.requested_scan_at = now + self.get_length() as u64 * MICROSECOND;
        true
    }

    /// Bounds the number of scans when many messages expire one after another.
    pub fn postpone_scan(&mut self, now: Nanos) {
        self.expiry_at = self
            .expiry_at
            .max(now + self.get_length() as u64 * MICROSECOND);
    }
}
