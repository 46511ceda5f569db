//! Deduplication of received messages, and their receipts.

use std::collections::BTreeMap;
use std::ops::Range;

use super::outgoing::Confirmation;
use crate::Nanos;
use crate::collections::{RangeSet, StoredRecord};
use crate::wire::frame::{Frame, MAX_CONTROL_BYTES, Refusal};
use crate::wire::record::AckPolicy;

/// Bounds the deduplication sets and the unsent receipts of a session.
const MAX_RANGES: usize = 1 << 16;
/// Bounds the refusals that a session can repeat. It is a peer's default budget for replies.
const MAX_REFUSALS: usize = 1 << 14;
/// This many consecutive receipts are sent without delay, because each holds budget at its sender.
const MAX_DELAYED_RECEIPTS: u64 = 512;

/// An accepted message for the application, apart from its number and bytes. Deadlines are on the
/// sender's clock.
#[derive(Clone, Copy)]
pub enum Arrival {
    OneWay {
        deadline_us: u64,
    },
    Request {
        deadline_us: u64,
    },
    /// It has ended `call`.
    Reply {
        call: Confirmation,
        deadline_us: u64,
    },
}

pub struct Inbox {
    /// Numbers that are never accepted again.
    accepted: RangeSet,
    /// Numbers that the application has dequeued, or that the sender has resolved.
    confirmed: RangeSet,
    /// The refusals that the sender has not resolved.
    refusals: BTreeMap<u64, Refusal>,
    /// The newest unsent receipts. It is empty only if there are none.
    last_receipt: Range<u64>,
    earlier_receipts: Vec<Range<u64>>,
    receipt_deadline: Nanos,
    /// For a record that carries only these receipts.
    receipt_ack_policy: AckPolicy,
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            accepted: RangeSet::default(),
            confirmed: RangeSet::default(),
            refusals: BTreeMap::new(),
            last_receipt: 0..0,
            earlier_receipts: Vec::new(),
            receipt_deadline: Nanos::MAX,
            receipt_ack_policy: AckPolicy::Background,
        }
    }
}

impl Inbox {
    #[inline(always)]
    pub fn has_receipts(&self) -> bool {
        self.last_receipt.start != self.last_receipt.end
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.receipt_deadline
    }

    #[inline(always)]
    pub fn is_duplicate(&self, number: u64) -> bool {
        self.accepted.contains(number)
    }

    /// Returns whether `number` can be recorded without exceeding the bound on ranges.
    #[inline]
    pub fn has_room(&self, number: u64) -> bool {
        self.accepted
            .get_ranges()
            .len()
            .max(self.confirmed.get_ranges().len())
            < MAX_RANGES
            || number <= self.accepted.get_prefix_end()
    }

    #[inline(always)]
    pub fn accept_number(&mut self, number: u64) {
        self.accepted.insert(number..number + 1);
    }

    /// Records that a message is never accepted again, and what to answer a query for it.
    pub fn refuse_number(&mut self, number: u64, refusal: Refusal) {
        self.accept_number(number);
        self.refusals.insert(number, refusal);
        if self.refusals.len() > MAX_REFUSALS {
            self.refusals.pop_first();
        }
    }

    /// Records that the application has a message, whose receipt must leave by `deadline`.
    #[inline(always)]
    pub fn confirm_number(&mut self, number: u64, policy: AckPolicy, deadline: Nanos) {
        self.confirmed.insert(number..number + 1);
        self.add_receipt(number..number + 1, policy, deadline);
    }

    #[inline(always)]
    fn add_receipt(&mut self, numbers: Range<u64>, policy: AckPolicy, deadline: Nanos) {
        if !self.has_receipts() {
            self.last_receipt = numbers;
        } else if self.last_receipt.end == numbers.start {
            self.last_receipt.end = numbers.end;
        } else if self.earlier_receipts.len() + 1 < MAX_RANGES {
            std::hint::cold_path();
            self.earlier_receipts
                .push(std::mem::replace(&mut self.last_receipt, numbers));
        } else {
            return;
        }
        self.receipt_deadline = self.receipt_deadline.min(deadline);
        if policy < AckPolicy::Delayed {
            self.receipt_ack_policy = AckPolicy::Delayed;
        }
    }

    /// A reply stands for its request's receipt.
    #[inline(always)]
    pub fn confirm_by_reply(&mut self, request: u64) {
        self.confirmed.insert(request..request + 1);
        if self.has_receipts() {
            let last = &mut self.last_receipt;
            if last.end == request + 1 {
                last.end -= 1;
            } else if last.start == request {
                last.start += 1;
            }
            if last.start == last.end {
                self.remove_last_receipt();
            }
        }
    }

    #[inline(always)]
    pub fn pop_receipt(&mut self) -> Option<Range<u64>> {
        let numbers = self.has_receipts().then(|| self.last_receipt.clone())?;
        self.remove_last_receipt();
        Some(numbers)
    }

    #[inline(always)]
    fn remove_last_receipt(&mut self) {
        if let Some(numbers) = self.earlier_receipts.pop() {
            std::hint::cold_path();
            self.last_receipt = numbers;
        } else {
            self.last_receipt = 0..0;
            self.receipt_deadline = Nanos::MAX;
            self.receipt_ack_policy = AckPolicy::Background;
        }
    }

    #[inline(always)]
    pub fn append_receipts(&mut self, record: &mut StoredRecord, capacity: usize) {
        while self.has_receipts()
            && record.has_room(MAX_CONTROL_BYTES, capacity)
            && let Some(numbers) = self.pop_receipt()
        {
            Frame::Receipt(numbers).encode(&mut record.bytes);
        }
    }

    /// Returns the policy of a record for the receipts, if they can wait no longer. If
    /// `has_more_messages`, their records can carry a few overdue receipts.
    #[inline(always)]
    pub fn get_due_policy(&self, now: Nanos, has_more_messages: bool) -> Option<AckPolicy> {
        let has_many = self.last_receipt.end - self.last_receipt.start >= MAX_DELAYED_RECEIPTS;
        (has_many || (!has_more_messages && now >= self.receipt_deadline))
            .then_some(self.receipt_ack_policy)
    }

    /// Closes the gaps that failed messages left below `end`.
    pub fn handle_resolved(&mut self, end: u64) {
        self.accepted.insert(0..end);
        self.confirmed.insert(0..end);
        self.refusals = self.refusals.split_off(&end);
    }

    /// Repeats the receipts in `numbers`, and passes the other answers to `push_answer`. Messages
    /// that wait for the application get none.
    pub fn answer_query(
        &mut self,
        now: Nanos,
        numbers: Range<u64>,
        mut push_answer: impl FnMut(Frame<'static>),
    ) {
        for (&number, &refusal) in self.refusals.range(numbers.clone()) {
            push_answer(Frame::Refuse { number, refusal });
        }
        let mut start = numbers.start;
        while start < numbers.end {
            let unconfirmed = self
                .confirmed
                .find_gap(start..numbers.end)
                .unwrap_or(numbers.end..numbers.end);
            if start < unconfirmed.start {
                self.add_receipt(start..unconfirmed.start, AckPolicy::Immediate, now);
            }
            start = unconfirmed.end;
        }
        start = numbers.start;
        while let Some(missing) = self.accepted.find_gap(start..numbers.end) {
            start = missing.end;
            push_answer(Frame::Missing(missing));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_gets_no_answer_for_a_message_that_waits_for_the_application() {
        let mut inbox = Inbox::default();
        inbox.accept_number(0);
        inbox.accept_number(1);
        inbox.confirm_number(0, AckPolicy::Immediate, 5);
        inbox.pop_receipt();
        let mut answers = Vec::new();
        inbox.answer_query(9, 0..4, |frame| answers.push(frame));
        assert_eq!(answers, [Frame::Missing(2..4)]);
        assert_eq!(
            (inbox.pop_receipt(), inbox.pop_receipt()),
            (Some(0..1), None)
        );
    }

    #[test]
    fn a_reply_replaces_the_receipt_of_its_request() {
        let mut inbox = Inbox::default();
        inbox.confirm_number(3, AckPolicy::Prompt, 5);
        assert_eq!(inbox.get_due_policy(5, false), Some(AckPolicy::Delayed));
        inbox.confirm_by_reply(3);
        assert_eq!(inbox.get_due_policy(5, false), None);
    }
}
