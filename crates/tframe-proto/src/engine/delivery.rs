//! Handing received messages to the application while their sender's lease is valid.

use bytes::Bytes;

use super::Engine;
use super::group::{Command, Target};
use super::handler::{Handler, MessageView};
use super::held::HeldMessage;
use crate::Nanos;
use crate::event::{Event, FailureReason, Message, MessageId, MessageKind};
use crate::session::{Charge, Ticket};
use crate::wire::frame::Refusal;

impl Engine {
    /// Returns the next event. Returning a message confirms it. `now` must be current, because it
    /// is compared with the sender's lease.
    #[inline(always)]
    pub fn poll_event(&mut self, now: Nanos) -> Option<Event> {
        let event = self.poll_event_deferred(now);
        if let Some(Event::Message(message)) = &event {
            self.confirm(now, message.id);
        }
        event
    }

    /// Returns whether an event is queued.
    #[inline]
    pub fn has_events(&self) -> bool {
        self.events.has_events()
    }

    /// Passes the result of [`poll_event`](Self::poll_event) to `handler`, and returns whether there
    /// was one.
    #[inline]
    pub fn dispatch_event(&mut self, now: Nanos, handler: &mut impl Handler) -> bool {
        match self.poll_event(now) {
            None => return false,
            Some(Event::Message(message)) => handler.handle_message(MessageView {
                id: message.id,
                kind: message.kind,
                data: &message.data,
                queued: Some(&message),
                engine: self,
                now,
            }),
            Some(event) => handler.handle_event(event),
        }
        true
    }

    /// Appends the results of at most `limit` calls of [`poll_event`](Self::poll_event) to `events`.
    pub fn poll_events(&mut self, now: Nanos, events: &mut Vec<Event>, limit: usize) {
        for _ in 0..limit {
            if let Some(id) = self.events.move_valid_message(
                now,
                events,
                &mut self.send_budget,
                &mut self.receive_budget,
            ) {
                self.counters.messages_delivered += 1;
                self.confirm(now, id);
            } else if let Some(event) = self.poll_event(now) {
                events.push(event);
            } else {
                break;
            }
        }
    }

    /// Like `poll_event`, but a message's receipt waits for [`confirm`](Self::confirm).
    #[inline(always)]
    pub fn poll_event_deferred(&mut self, now: Nanos) -> Option<Event> {
        loop {
            match self.events.pop_event(&mut self.receive_budget)? {
                (Event::Message(message), charge) if now >= message.valid_until => {
                    self.hold_message(now, message, charge)
                }
                (event, charge) => {
                    self.counters.messages_delivered +=
                        u64::from(matches!(event, Event::Message(_)));
                    self.send_budget.release(charge);
                    return Some(event);
                }
            }
        }
    }

    /// Sends the receipt of a message from `poll_event_deferred`.
    #[inline(always)]
    pub fn confirm(&mut self, now: Nanos, message: MessageId) {
        match self.subflows.activate(message.peer) {
            Some(subflow) => subflow.confirm_message(now, message),
            None => self.route_command(now, Target::Peer(message.peer), Command::Confirm(message)),
        }
    }

    /// Takes back an unconfirmed message that the application has not seen. It is returned again
    /// once its sender's lease is renewed. A reply whose sender is gone becomes a `Failed` event.
    pub fn requeue(&mut self, now: Nanos, message: Message) {
        self.hold_message(now, message, None);
    }

    fn hold_message(&mut self, now: Nanos, message: Message, charge: Option<Charge>) {
        let ticket = match message.kind {
            MessageKind::Reply { tag } => Some(Ticket {
                tag,
                engine: self.index as u32,
                charge,
            }),
            _ => None,
        };
        self.route_command(
            now,
            Target::Peer(message.id.peer),
            Command::Requeue(Box::new(HeldMessage::new(now, message, ticket))),
        );
    }

    /// Returns whether messages are waiting for a lease renewal, which takes one round trip.
    pub fn has_held_messages(&self) -> bool {
        self.receive_budget.has_held_messages()
    }

    /// While delivery is paused, one-way messages and requests stay in the engine, where the
    /// receive limits bound them. Outcomes, replies and peer events are still returned.
    pub fn set_delivery_paused(&mut self, is_paused: bool) {
        self.events.set_delivery_paused(is_paused);
    }

    /// Offers a newly accepted message. A reply has its call's `ticket`.
    #[inline(always)]
    pub(super) fn queue_message(
        &mut self,
        now: Nanos,
        id: MessageId,
        ticket: Option<Ticket>,
        data: Bytes,
    ) {
        let Some(from) = self
            .subflows
            .get(id.peer.index)
            .and_then(|subflow| subflow.identity.clone())
        else {
            return;
        };
        let message = Message {
            id,
            from,
            kind: MessageKind::OneWay,
            data,
            valid_until: 0,
        };
        self.offer_message(now, HeldMessage::new(now, message, ticket));
    }

    /// Queues a message for the application if the sender's lease is valid, and holds it otherwise.
    /// Its subflow is on this engine and is ready.
    #[inline(always)]
    pub(super) fn offer_message(&mut self, now: Nanos, mut held: HeldMessage) {
        let id = held.message.id;
        let Some(subflow) = self.subflows.get_mut(id.peer.index) else {
            return;
        };
        if id.session != subflow.session.get_serial() {
            return self.events.report_failures(
                held.into_failure(FailureReason::PeerRestarted),
                &mut self.counters,
            );
        }
        let Some((kind, valid_until)) = subflow.check_lease(now, id, held.ticket) else {
            subflow.held.push(held, &mut self.receive_budget);
            return subflow.session.request_echo(now);
        };
        held.message.kind = kind;
        held.message.valid_until = valid_until;
        match held.ticket {
            Some(ticket) => self
                .events
                .report_outcome(ticket, Event::Message(held.message)),
            None => self
                .events
                .push_inbound(Event::Message(held.message), &mut self.receive_budget),
        }
    }

    /// Offers a ready subflow's held messages again, and refuses those that have expired.
    pub(super) fn offer_held_messages(&mut self, now: Nanos, index: u32) {
        let Some(subflow) = self
            .subflows
            .get_mut(index)
            .filter(|subflow| !subflow.held.is_empty())
        else {
            return;
        };
        let mut messages = subflow.held.take_all(&mut self.receive_budget);
        for held in messages.extract_if(.., |held| now >= held.expires_at) {
            subflow.refuse_message(held.message.id, Refusal::LeaseExpired);
            self.events.report_failures(
                held.into_failure(FailureReason::Timeout),
                &mut self.counters,
            );
        }
        messages
            .into_iter()
            .for_each(|held| self.offer_message(now, held));
    }
}
