//! Received messages: deduplication, the lease check and receipts.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::Peer;
use crate::collections::{RangeSet, StoredRecord};
use crate::context::Context;
use crate::handler::{Handler, MessageView, Recipient, Source};
use crate::path::Path;
use crate::queues::Ticket;
use crate::wire::frame::{Frame, MAX_CONTROL_BYTES, Refusal, Role};
use crate::wire::record::AckPolicy;
use crate::{
    Delivery, Event, FailureReason, MICROSECOND, Message, MessageId, MessageKind, Nanos, SECOND,
};

/// Bounds the deduplication sets and the unsent receipts of a session.
const MAX_RANGES: usize = 1 << 16;

/// This many consecutive receipts are sent without delay, because each holds budget at its sender.
const MAX_DELAYED_RECEIPTS: u64 = 512;

/// A message whose sender does not renew its lease for this long is refused.
const MAX_HOLD_NS: Nanos = 10 * SECOND;

/// A message that the application has not seen.
pub struct HeldMessage {
    pub message: Message,
    /// For a reply, its call's ticket.
    pub ticket: Option<Ticket>,
    pub expires_at: Nanos,
}

impl HeldMessage {
    pub fn new(now: Nanos, message: Message, ticket: Option<Ticket>) -> Self {
        Self {
            expires_at: message.id.call_deadline.min(now + MAX_HOLD_NS),
            message,
            ticket,
        }
    }

    /// Drops the message. A reply's call fails.
    pub fn discard(self, reason: FailureReason, context: &mut Context) {
        if let Some(ticket) = self.ticket {
            context.report_failure(ticket, reason, Delivery::Yes);
        }
    }
}

/// An accepted message, apart from its bytes.
#[derive(Clone, Copy)]
struct Arrival {
    id: MessageId,
    kind: MessageKind,
    /// For a reply, its call's ticket.
    ticket: Option<Ticket>,
}

pub struct Inbox {
    /// Numbers that are never accepted again.
    pub accepted: RangeSet,
    /// Numbers that the application has dequeued, or that the sender has resolved.
    pub confirmed: RangeSet,
    receipts: SmallVec<[Range<u64>; 2]>,
    pub receipt_deadline: Nanos,
    /// For a record that carries only these receipts.
    receipt_ack_policy: AckPolicy,
    pub held: Vec<HeldMessage>,
    pub held_expiry_at: Nanos,
    /// Replies that the application has not confirmed. A drain waits for them.
    unconfirmed_replies: u32,
    pub message_count: u64,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            accepted: RangeSet::default(),
            confirmed: RangeSet::default(),
            receipts: SmallVec::new(),
            receipt_deadline: Nanos::MAX,
            receipt_ack_policy: AckPolicy::Background,
            held: Vec::new(),
            held_expiry_at: Nanos::MAX,
            unconfirmed_replies: 0,
            message_count: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.receipts.is_empty() && self.held.is_empty() && self.unconfirmed_replies == 0
    }

    /// Returns whether `number` can be recorded without exceeding the bound on ranges.
    #[inline]
    pub fn has_room(&self, number: u64) -> bool {
        self.accepted
            .get_ranges()
            .len()
            .max(self.confirmed.get_ranges().len())
            < MAX_RANGES
            || number <= self.accepted.get_floor()
    }

    #[inline(always)]
    pub fn add_receipt(&mut self, numbers: Range<u64>, policy: AckPolicy, deadline: Nanos) {
        let range_count = self.receipts.len();
        match self.receipts.last_mut() {
            Some(last) if last.end == numbers.start => last.end = numbers.end,
            _ if range_count < MAX_RANGES => self.receipts.push(numbers),
            _ => return,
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
        if let Some(last) = self.receipts.last_mut() {
            if last.end == request + 1 {
                last.end -= 1;
            } else if last.start == request {
                last.start += 1;
            }
            if last.start == last.end {
                self.pop_receipt();
            }
        }
    }

    #[inline(always)]
    fn pop_receipt(&mut self) -> Option<Range<u64>> {
        if self.receipts.len() <= 1 {
            self.receipt_deadline = Nanos::MAX;
            self.receipt_ack_policy = AckPolicy::Background;
        }
        self.receipts.pop()
    }

    #[inline(always)]
    pub fn append_receipts(&mut self, record: &mut StoredRecord, capacity: usize) {
        while !self.receipts.is_empty()
            && record.has_room(MAX_CONTROL_BYTES, capacity)
            && let Some(numbers) = self.pop_receipt()
        {
            Frame::Receipt(numbers).encode(&mut record.bytes);
        }
    }

    /// Moves receipts that can wait no longer into control records, and returns whether it did.
    /// If `has_more_messages`, their records can carry a few overdue receipts.
    #[inline(always)]
    pub fn queue_due_receipts(
        &mut self,
        now: Nanos,
        has_more_messages: bool,
        path: &mut Path,
        context: &mut Context,
    ) -> bool {
        let has_many = self
            .receipts
            .last()
            .is_some_and(|last| last.end - last.start >= MAX_DELAYED_RECEIPTS);
        if !has_many && (has_more_messages || now < self.receipt_deadline) {
            return false;
        }
        let capacity = path.get_short_capacity();
        while !self.receipts.is_empty() {
            match path.open_control_record(self.receipt_ack_policy, &mut context.records) {
                Some(record) => self.append_receipts(record, capacity),
                None => drop(self.pop_receipt()),
            }
        }
        true
    }
}

impl Peer {
    #[inline(always)]
    pub(super) fn handle_message(
        &mut self,
        now: Nanos,
        number: u64,
        role: Role,
        data: &[u8],
        context: &mut Context,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        context.short_message_at = Some(now);
        if !self.is_acceptable(number, data.len() as u64, context) {
            return;
        }
        // Replies are bounded by the calls that this endpoint has made.
        if !matches!(role, Role::Reply { .. })
            && !context
                .queues
                .can_receive(data.len(), 0, &context.config.limits)
        {
            context.counters.dropped_queue_full += 1;
            return;
        }
        let Some(arrival) = self.record_arrival(now, now, number, role, context) else {
            return;
        };
        if recipient.handler.is_some()
            && (recipient.read_clock)() < self.lease.valid_until
            && let Some(handler) = recipient.get_handler(context)
            && arrival.ticket.is_none_or(|ticket| context.is_local(ticket))
        {
            context
                .queues
                .release_send(arrival.ticket.and_then(|ticket| ticket.charge));
            context.counters.messages_delivered += 1;
            self.confirm_message(now, arrival.id, context);
            handler.handle_message(MessageView {
                id: arrival.id,
                kind: arrival.kind,
                data,
                source: Source::Packet(self, context, now),
            });
        } else {
            let data = context.arena.copy_bytes(data);
            self.queue_message(now, arrival, data, context);
        }
    }

    /// Returns whether a message is new and within the limits.
    #[inline(always)]
    pub(super) fn is_acceptable(
        &mut self,
        number: u64,
        length: u64,
        context: &mut Context,
    ) -> bool {
        if self.inbox.accepted.contains(number) {
            context.counters.dropped_duplicate_message += 1;
        } else if !self.inbox.has_room(number) {
            context.counters.dropped_queue_full += 1;
        } else if length > context.config.limits.max_message_bytes as u64 {
            self.refuse_message(number, Refusal::TooLarge, context);
        } else {
            return true;
        }
        false
    }

    fn refuse_message(&mut self, number: u64, refusal: Refusal, context: &mut Context) {
        self.inbox.accepted.insert(number..number + 1);
        self.push_control(&Frame::Refuse { number, refusal }, context);
    }

    /// Accepts a complete, checked message whose first frame arrived at `announced_at`.
    #[inline(always)]
    pub(super) fn accept_message(
        &mut self,
        now: Nanos,
        announced_at: Nanos,
        number: u64,
        role: Role,
        data: Bytes,
        context: &mut Context,
    ) {
        if let Some(arrival) = self.record_arrival(now, announced_at, number, role, context) {
            self.queue_message(now, arrival, data, context);
        }
    }

    /// Records a message as accepted, and returns it if it is for the application.
    #[inline(always)]
    fn record_arrival(
        &mut self,
        now: Nanos,
        announced_at: Nanos,
        number: u64,
        role: Role,
        context: &mut Context,
    ) -> Option<Arrival> {
        self.inbox.accepted.insert(number..number + 1);
        self.inbox.message_count += 1;
        let mut call = None;
        let (kind, receipt_policy) = match role {
            Role::OneWay => (MessageKind::OneWay, AckPolicy::Immediate),
            Role::Request { timeout_us } => (
                MessageKind::Request {
                    deadline: announced_at.saturating_add(timeout_us.saturating_mul(MICROSECOND)),
                },
                AckPolicy::Prompt,
            ),
            Role::Reply { request } => {
                call = self.take_call(now, request, context);
                let Some((ticket, _)) = call else {
                    self.refuse_message(number, Refusal::CallEnded, context);
                    return None;
                };
                self.inbox.unconfirmed_replies += 1;
                (MessageKind::Reply { tag: ticket.tag }, AckPolicy::Delayed)
            }
            Role::Probe => {
                let id = self.build_message_id(number, AckPolicy::Immediate);
                self.confirm_message(now, id, context);
                return None;
            }
        };
        Some(Arrival {
            id: MessageId {
                call_deadline: call.map_or(Nanos::MAX, |(_, deadline)| deadline),
                ..self.build_message_id(number, receipt_policy)
            },
            kind,
            ticket: call.map(|(ticket, _)| ticket),
        })
    }

    #[inline(always)]
    fn queue_message(&mut self, now: Nanos, arrival: Arrival, data: Bytes, context: &mut Context) {
        let Some(from) = self.identity.clone() else {
            return;
        };
        let Arrival { id, kind, ticket } = arrival;
        let message = Message {
            id,
            from,
            kind,
            data,
            valid_until: 0,
        };
        let held = HeldMessage::new(now, message, ticket);
        self.offer_message(now, held, context);
    }

    /// Queues a message for the application if the sender's lease is valid, and holds it otherwise.
    #[inline(always)]
    pub fn offer_message(&mut self, now: Nanos, mut held: HeldMessage, context: &mut Context) {
        if held.message.id.session != self.session.serial {
            held.discard(FailureReason::PeerRestarted, context);
        } else if now < self.lease.valid_until {
            held.message.valid_until = self.lease.valid_until;
            match held.ticket {
                Some(ticket) => context.report_outcome(ticket, Event::Message(held.message)),
                None => context.queues.push_inbound(Event::Message(held.message)),
            }
        } else {
            context.queues.received.add_message(held.message.data.len());
            context.held_count += 1;
            self.inbox.held_expiry_at = self.inbox.held_expiry_at.min(held.expires_at);
            self.inbox.held.push(held);
            self.request_echo(now, context);
            self.mark_ready(context);
        }
    }

    pub(super) fn take_held_messages(&mut self, context: &mut Context) -> Vec<HeldMessage> {
        let messages = std::mem::take(&mut self.inbox.held);
        messages.iter().for_each(|held| {
            context
                .queues
                .received
                .remove_message(held.message.data.len())
        });
        context.held_count -= messages.len();
        self.inbox.held_expiry_at = Nanos::MAX;
        messages
    }

    pub(super) fn offer_held_messages(&mut self, now: Nanos, context: &mut Context) {
        for held in self.take_held_messages(context) {
            if now < held.expires_at {
                self.offer_message(now, held, context);
            } else {
                self.inbox.unconfirmed_replies = self
                    .inbox
                    .unconfirmed_replies
                    .saturating_sub(held.ticket.is_some().into());
                self.refuse_message(held.message.id.number, Refusal::LeaseExpired, context);
                held.discard(FailureReason::Timeout, context);
            }
        }
    }

    pub(super) fn expire_held_messages(&mut self, now: Nanos, context: &mut Context) {
        if now >= self.inbox.held_expiry_at {
            self.offer_held_messages(now, context);
            // Bounds the number of scans when many messages expire one after another.
            self.inbox.held_expiry_at = self
                .inbox
                .held_expiry_at
                .max(now + self.inbox.held.len() as u64 * MICROSECOND);
        }
    }

    pub fn discard_held_messages(&mut self, reason: FailureReason, context: &mut Context) {
        for held in self.take_held_messages(context) {
            held.discard(reason, context);
        }
    }

    /// Records that the application has a message, and schedules its receipt.
    #[inline(always)]
    pub fn confirm_message(&mut self, now: Nanos, id: MessageId, context: &mut Context) {
        if id.session != self.session.serial {
            return;
        }
        if id.receipt_policy == AckPolicy::Delayed {
            self.inbox.unconfirmed_replies = self.inbox.unconfirmed_replies.saturating_sub(1);
        }
        self.inbox.confirmed.insert(id.number..id.number + 1);
        self.inbox.add_receipt(
            id.number..id.number + 1,
            id.receipt_policy,
            context.get_ack_deadline(now, id.receipt_policy),
        );
        self.mark_ready(context);
    }

    pub(super) fn handle_cancel(&mut self, number: u64, position: u64, context: &mut Context) {
        if self.inbox.accepted.contains(number) {
            if context.queues.can_receive(0, 0, &context.config.limits) {
                context.queues.push_inbound(Event::Cancelled(
                    self.build_message_id(number, AckPolicy::Prompt),
                ));
            }
        } else if self.inbox.has_room(number) {
            self.inbox.accepted.insert(number..number + 1);
        }
        self.discard_incoming(number..number + 1, position, context);
    }
}
