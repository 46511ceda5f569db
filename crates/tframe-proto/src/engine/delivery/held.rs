//! Received messages that wait for their sender to renew its lease.

use crate::event::{Delivery, FailureReason, Message};
use crate::limits::SHORT_MESSAGE_BYTES;
use crate::session::{Failure, ReceiveBudget, Ticket};
use crate::timeouts::{MAX_HOLD_NS, SCARCE_HOLD_NS};
use crate::{MICROSECOND, Nanos};

/// Up to this many messages are scanned at every lease frame.
const MAX_UNLIMITED_SCAN_LENGTH: usize = 8;

/// A message that the application has not seen.
pub struct HeldMessage {
    pub message: Message,
    /// For a reply, its call's ticket.
    pub ticket: Option<Ticket>,
    pub expires_at: Nanos,
}

impl HeldMessage {
    #[inline(always)]
    pub fn new(now: Nanos, message: Message, ticket: Option<Ticket>) -> Self {
        Self {
            expires_at: message.id.call_deadline.min(now + MAX_HOLD_NS),
            message,
            ticket,
        }
    }

    /// A long reply keeps the reservation of its reassembly.
    fn get_charged_length(&self) -> usize {
        if self.ticket.is_some() {
            0
        } else {
            self.message.data.len()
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
    expiry_at: Nanos,
    /// No lease frame causes a scan before this time.
    requested_scan_at: Nanos,
}

impl Default for HeldMessages {
    fn default() -> Self {
        Self {
            messages: Vec::new(),
            expiry_at: Nanos::MAX,
            requested_scan_at: 0,
        }
    }
}

impl HeldMessages {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.expiry_at
    }

    pub fn iter_lengths(&self) -> impl Iterator<Item = usize> {
        self.messages.iter().map(HeldMessage::get_charged_length)
    }

    pub fn push(&mut self, now: Nanos, mut held: HeldMessage, budget: &mut ReceiveBudget) {
        budget.add_held_message(held.get_charged_length());
        if held.message.data.len() > SHORT_MESSAGE_BYTES && budget.is_long_memory_scarce() {
            held.expires_at = held.expires_at.min(now + SCARCE_HOLD_NS);
        }
        self.expiry_at = self.expiry_at.min(held.expires_at);
        self.messages.push(held);
    }

    pub fn take_all(&mut self, budget: &mut ReceiveBudget) -> Vec<HeldMessage> {
        self.iter_lengths()
            .for_each(|length| budget.remove_held_message(length));
        self.expiry_at = Nanos::MAX;
        std::mem::take(&mut self.messages)
    }

    /// Returns whether a lease frame may cause a scan now, and otherwise schedules one. A peer can send
    /// such frames much faster than many messages are scanned.
    pub fn request_scan(&mut self, now: Nanos) -> bool {
        if self.messages.len() <= MAX_UNLIMITED_SCAN_LENGTH {
            return true;
        }
        if now < self.requested_scan_at {
            self.expiry_at = self.expiry_at.min(self.requested_scan_at);
            return false;
        }
        self.requested_scan_at = now + self.messages.len() as u64 * MICROSECOND;
        true
    }

    /// Bounds the number of scans when many messages expire one after another.
    pub fn postpone_scan(&mut self, now: Nanos) {
        self.expiry_at = self
            .expiry_at
            .max(now + self.messages.len() as u64 * MICROSECOND);
    }
}
