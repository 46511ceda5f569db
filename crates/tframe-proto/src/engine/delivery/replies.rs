//! Replies, which are confirmed as soon as the caller's host holds them. Nothing fails one after that.

use std::sync::Arc;

use bytes::Bytes;

use crate::Nanos;
use crate::engine::Engine;
use crate::engine::data::handler::{Handler, MessageView, Origin, Recipient, Source};
use crate::engine::group::{Handoff, ShortReply};
use crate::event::{Event, Message, MessageId, MessageKind, PeerIdentity};
use crate::session::Ticket;

impl Engine {
    /// Like `queue_message`, for a short reply. `time_bound` is the current time or a later one, and usually
    /// saves a reading of the clock.
    #[inline(never)]
    pub(crate) fn queue_reply(
        &mut self,
        now: Nanos,
        time_bound: Nanos,
        id: MessageId,
        ticket: Ticket,
        data: &[u8],
    ) {
        if let Some(subflow) = self.data.subflows.get_steady_mut(id.subflow.index)
            && (subflow.check_lease(time_bound, id, Some(ticket)))
                .is_some_and(|validity| time_bound < validity.valid_until)
            && let Some(from) = &subflow.identity
        {
            if self.delivery.events.is_local(ticket) {
                let (from, data) = (from.clone(), self.data.arena.copy_bytes(data));
                return self.deliver_reply(now, id, ticket, from, data);
            }
            let identities = &mut self.group.sent_identities[ticket.engine as usize];
            let reply = ShortReply {
                id,
                tag: ticket.tag,
                charge: ticket.charge,
                length: data.len() as u32,
                owner: self.index as u32,
                new_sender: identities.update_entry(id.subflow.index, from),
            };
            subflow.confirm_message(now, id);
            (self.group).post_with_bytes(ticket.engine as usize, Handoff::Reply(reply), data);
        } else {
            let data = self.data.arena.copy_bytes(data);
            self.queue_message(now, id, Some(ticket), data);
        }
    }

    /// Lends or queues the reply to a call of this engine that another engine has received.
    #[inline]
    pub(crate) fn handle_remote_reply(
        &mut self,
        reply: ShortReply,
        data: &[u8],
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        let now = recipient.now;
        let (id, owner) = (reply.id, reply.owner as usize);
        let kind = MessageKind::Reply { tag: reply.tag };
        // The entry is empty while the handler borrows the engine.
        let known = self.group.received_identities[owner].get_entry(id.subflow.index);
        let from = (reply.new_sender.or(known.take())).expect("the owner has the same table");
        if let Some(handler) = &mut recipient.handler
            && self.delivery.events.can_bypass()
            && self.delivery.lending.is_open(now, (recipient.read_clock)())
        {
            self.delivery.send_budget.release(reply.charge);
            self.counters.messages_delivered += 1;
            handler.handle_message(MessageView {
                id,
                kind,
                data,
                valid_until: Nanos::MAX,
                source: Source::Handoff(&from),
                origin: Origin::Engine(self),
                now,
            });
        } else {
            let message = Message {
                id,
                from: from.clone(),
                kind,
                data: self.data.arena.copy_bytes(data),
                valid_until: Nanos::MAX,
            };
            (self.delivery.events).push_outcome(Event::Message(message), reply.charge);
        }
        *self.group.received_identities[owner].get_entry(id.subflow.index) = Some(from);
    }

    /// Confirms a valid reply of a ready subflow, and queues it as its call's outcome.
    #[inline(always)]
    pub(super) fn deliver_reply(
        &mut self,
        now: Nanos,
        id: MessageId,
        ticket: Ticket,
        from: Arc<PeerIdentity>,
        data: Bytes,
    ) {
        if let Some(subflow) = self.data.subflows.get_steady_mut(id.subflow.index) {
            subflow.take_reply(now, id, self.delivery.defers_reply_receipts);
        }
        (self.delivery.receive_budget.replies).add_unread_reply(data.len());
        let reply = Message {
            id,
            from,
            kind: MessageKind::Reply { tag: ticket.tag },
            data,
            valid_until: Nanos::MAX,
        };
        (self.delivery.events).report_outcome(ticket, Event::Message(reply));
    }

    /// Makes the receipt of each reply wait for [`confirm_reply`](Self::confirm_reply). It is for an application
    /// in another process, which outlives the engine. The endpoint must have one engine.
    pub fn defer_reply_receipts(&mut self) {
        self.delivery.defers_reply_receipts = true;
    }

    /// Sends the receipt of `reply` after [`defer_reply_receipts`](Self::defer_reply_receipts). Without this
    /// call, the reply times out at its sender.
    #[inline]
    pub fn confirm_reply(&mut self, now: Nanos, reply: MessageId) {
        if let Some(subflow) = self.data.subflows.activate_steady(reply.subflow) {
            subflow.confirm_message(now, reply);
        }
    }

    /// States that a reply to `request` follows, which then replaces an oversized or cancelled one however long
    /// its payload takes to arrive from another process. The endpoint must have one engine.
    pub fn expect_reply(&mut self, request: MessageId) {
        if let Some(subflow) = self.data.subflows.find(request.subflow) {
            (subflow.session).expect_reply(request.number, request.session);
        }
    }

    /// Queues a dequeued reply again.
    pub(super) fn requeue_reply(&mut self, mut reply: Message) {
        reply.id.is_requeued = true;
        (self.delivery.receive_budget.replies).add_unread_reply(reply.data.len());
        (self.delivery.events).push_outcome(Event::Message(reply), None);
    }

    /// Frees the budget of a reply that a handler with [`retains_replies`](crate::Handler::retains_replies) has got.
    #[inline]
    pub fn release_reply(&mut self, length: usize) {
        (self.delivery.receive_budget.replies).remove_unread_reply(length);
    }
}
