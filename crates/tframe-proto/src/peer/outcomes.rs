//! Giving each sent message its one outcome: a receipt, a reply, a refusal or a timeout.

use std::ops::Range;
use std::sync::Arc;

use super::Peer;
use super::outbox::{Body, Outgoing, release_body};
use crate::collections::RecordStore;
use crate::context::Context;
use crate::handler::{Handler, Recipient};
use crate::path::Path;
use crate::queues::Ticket;
use crate::stats::SLOW_MESSAGE_NS;
use crate::wire::frame::{Frame, Refusal};
use crate::wire::record::AckPolicy;
use crate::{
    Delivery, Event, FailureReason, MessageId, Nanos, PathKind, PeerIdentity, SHORT_MESSAGE_BYTES,
    SlowMessage,
};

/// A scan for expired messages is repeated no sooner than this time per message.
const EXPIRY_SCAN_NS_PER_MESSAGE: Nanos = 50;

impl Peer {
    #[inline]
    pub(super) fn handle_receipt(
        &mut self,
        now: Nanos,
        mut numbers: Range<u64>,
        context: &mut Context,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        while let Some(number) = self.outbox.messages.find_first(numbers.clone()) {
            numbers.start = number + 1;
            let Some(message) = self.outbox.messages.get_mut(number) else {
                break;
            };
            record_confirmation(now, message, &self.identity, context);
            if message.submission.is_call() {
                message.body = Body::Delivered;
            } else {
                let ticket = message.submission.ticket;
                self.outbox.messages.delete(number);
                let path = self.path.as_ref().map_or(PathKind::Framed, Path::get_kind);
                let create_event = || Event::Confirmed {
                    tag: ticket.tag,
                    path,
                };
                match recipient.get_handler(context) {
                    Some(handler) if context.is_local(ticket) => {
                        context.queues.release_send(ticket.charge);
                        handler.handle_event(create_event());
                    }
                    _ => context.report_outcome(ticket, create_event()),
                }
            }
        }
    }

    /// Ends the call that a reply answers, and returns its ticket and deadline.
    #[inline(always)]
    pub(super) fn take_call(
        &mut self,
        now: Nanos,
        request: u64,
        context: &mut Context,
    ) -> Option<(Ticket, Nanos)> {
        let call = self
            .outbox
            .messages
            .get_mut(request)
            .filter(|message| message.submission.is_call())?;
        record_confirmation(now, call, &self.identity, context);
        let result = (call.submission.ticket, call.submission.deadline);
        self.outbox.messages.delete(request);
        Some(result)
    }

    /// Gives a message its failure outcome. `is_refused` means that the receiver will never deliver it.
    fn fail_message(
        &mut self,
        number: u64,
        reason: FailureReason,
        is_refused: bool,
        context: &mut Context,
    ) {
        let Some(message) = self.outbox.messages.remove(number) else {
            return;
        };
        let delivery = if is_refused {
            Delivery::No
        } else {
            message.get_delivery(&context.records)
        };
        let is_cancelled_call = reason == FailureReason::Cancelled
            && message.submission.is_call()
            && delivery != Delivery::No;
        if is_cancelled_call
            || matches!(&message.body, Body::Long(long) if long.finished_at.is_none())
        {
            self.push_control(&Frame::Cancel { number }, context);
        }
        self.outbox.uncovered_failure = self.outbox.uncovered_failure.max(Some(number));
        release_body(&message.body, &mut context.records);
        context.report_failure(message.submission.ticket, reason, delivery);
    }

    pub(super) fn fail_selected(
        &mut self,
        reason: FailureReason,
        context: &mut Context,
        predicate: impl Fn(&Outgoing, &RecordStore) -> bool,
    ) {
        for number in self
            .outbox
            .select_numbers(|message| predicate(message, &context.records))
        {
            self.fail_message(number, reason, false, context);
        }
        self.outbox.drop_empty_records(&mut context.records);
        self.mark_ready(context);
    }

    pub fn fail_all(&mut self, reason: FailureReason, context: &mut Context) {
        self.fail_selected(reason, context, |_, _| true);
    }

    pub fn cancel_messages(&mut self, tag: u64, engine: u32, context: &mut Context) {
        self.fail_selected(FailureReason::Cancelled, context, |message, _| {
            (
                message.submission.ticket.tag,
                message.submission.ticket.engine,
            ) == (tag, engine)
        });
    }

    pub(super) fn handle_refusal(&mut self, number: u64, refusal: Refusal, context: &mut Context) {
        let reason = match refusal {
            Refusal::CallEnded => FailureReason::Cancelled,
            Refusal::TooLarge => FailureReason::TooLarge,
            Refusal::LeaseExpired => FailureReason::Timeout,
        };
        self.fail_message(number, reason, true, context);
    }

    pub(super) fn expire_messages(&mut self, now: Nanos, context: &mut Context) {
        if now < self.outbox.expiry_at {
            return;
        }
        if self.path.is_none() {
            self.fail_selected(FailureReason::Unreachable, context, |message, records| {
                message.submission.deadline <= now && message.get_delivery(records) == Delivery::No
            });
        }
        self.fail_selected(FailureReason::Timeout, context, |message, _| {
            message.submission.deadline <= now
        });
        let earliest = self
            .outbox
            .messages
            .iter()
            .map(|(_, message)| message.submission.deadline)
            .min();
        self.outbox.expiry_at = earliest
            .unwrap_or(Nanos::MAX)
            .max(now + self.outbox.messages.len() as u64 * EXPIRY_SCAN_NS_PER_MESSAGE);
    }

    pub(super) fn build_message_id(&self, number: u64, receipt_policy: AckPolicy) -> MessageId {
        MessageId {
            peer: self.id,
            session: self.session.serial,
            number,
            receipt_policy,
            call_deadline: Nanos::MAX,
        }
    }
}

/// Counts the confirmation of `message` and releases its body, unless that has been done.
#[inline(always)]
fn record_confirmation(
    now: Nanos,
    message: &Outgoing,
    identity: &Option<Arc<PeerIdentity>>,
    context: &mut Context,
) {
    let Outgoing {
        submission, body, ..
    } = message;
    let latency = now.saturating_sub(submission.accepted_at);
    match body {
        Body::Delivered => return,
        Body::Inline { length, .. } if usize::from(*length) > SHORT_MESSAGE_BYTES => {
            context.latencies.long.add_sample(latency)
        }
        Body::Long(_) => context.latencies.long.add_sample(latency),
        // The receipt of a reply is delayed on purpose.
        Body::Inline { .. } if submission.is_reply() => {}
        Body::Inline { record, length, .. } => {
            context.latencies.short.add_sample(latency);
            if latency > SLOW_MESSAGE_NS
                && context.latencies.accepts_slow_message(now)
                && let Some(peer) = identity.clone()
            {
                let record = &context.records[*record];
                let first_sent_at = record.first_sent_at.unwrap_or(now);
                let acknowledged_at = record.acknowledged_at.unwrap_or(now);
                context.latencies.add_slow_message(SlowMessage {
                    peer,
                    length: (*length).into(),
                    confirmed_at: now,
                    send_queue_ns: first_sent_at.saturating_sub(submission.accepted_at),
                    retransmission_ns: record.last_sent_at.saturating_sub(first_sent_at),
                    network_ns: acknowledged_at.saturating_sub(record.last_sent_at),
                    reader_ns: now.saturating_sub(acknowledged_at),
                });
            }
        }
    }
    context.counters.messages_confirmed += 1;
    release_body(body, &mut context.records);
}
