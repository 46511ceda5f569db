//! The application's side of an engine: sending, receiving and confirming.

use std::net::SocketAddr;

use super::Engine;
use crate::group::{Command, Target};
use crate::handler::{Handler, MessageView, Source};
use crate::peer::{HeldMessage, Submission, hash_address};
use crate::queues::{Charge, Ticket};
use crate::wire::frame::Role;
use crate::{
    Destination, Event, Message, MessageId, MessageKind, Nanos, Payload, SendError, SendOptions,
};

impl Engine {
    /// Opens a path to `address` ahead of the first send.
    pub fn connect(&mut self, now: Nanos, address: SocketAddr) -> Result<(), SendError> {
        let id = self.resolve_target(now, Target::Address(address))?;
        self.route_command(now, Target::Peer(id), Command::Connect);
        Ok(())
    }

    /// Queues a one-way message.
    #[inline(always)]
    pub fn send(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.submit(now, destination, Role::OneWay, 0, payload, options)
    }

    /// Queues a request.
    #[inline(always)]
    pub fn call(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.submit(
            now,
            destination,
            Role::Request { timeout_us: 0 },
            0,
            payload,
            options,
        )
    }

    /// Queues the reply to `request`, which also confirms the request.
    #[inline(always)]
    pub fn reply(
        &mut self,
        now: Nanos,
        request: MessageId,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.submit(
            now,
            Destination::Peer(request.peer),
            Role::Reply {
                request: request.number,
            },
            request.session,
            payload,
            options,
        )
    }

    /// Queues a message that the receiving engine checks, confirms and discards. Its application
    /// does not see it.
    pub fn probe(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.submit(now, destination, Role::Probe, 0, payload, options)
    }

    #[inline(always)]
    fn submit(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        role: Role,
        session: u32,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        let length = payload.as_slice().len();
        self.context.check_send(now, role, length)?;
        // A separate arm keeps an IPv4 address in registers. A `SocketAddr` is copied in unaligned
        // parts, which defeats store forwarding.
        let (id, address_hash) = match destination {
            Destination::Address(SocketAddr::V4(address)) => (
                self.resolve_ipv4_address(now, address)?,
                hash_address(address.into()),
            ),
            Destination::Address(address) => (
                self.resolve_target(now, Target::Address(address))?,
                hash_address(address),
            ),
            _ => (
                self.resolve_target(now, self.convert_destination(destination)?)?,
                0,
            ),
        };
        let context = &mut self.context;
        let peer = self.peers.find(id);
        match &peer {
            Some(peer) => peer.check_submission(role, session)?,
            None => drop(
                context
                    .group
                    .find_peer_owner(id)
                    .ok_or(SendError::Unreachable)?,
            ),
        }
        let submission = Submission {
            session,
            address_hash,
            ..context.accept_send(now, id.index, role, length, options)?
        };
        match peer {
            Some(peer) => peer.submit(now, submission, payload, context),
            None => {
                let data = if let Payload::Slice(bytes) = payload {
                    context.arena.copy_bytes(bytes)
                } else {
                    payload.to_bytes()
                };
                let target = match destination {
                    Destination::Address(address) => Target::Address(address),
                    _ => Target::Peer(id),
                };
                self.route_command(now, target, Command::Submit(submission, data));
            }
        }
        Ok(())
    }

    /// Fails the sends and calls to `destination` that have this tag and no outcome yet, and tells
    /// the receiver. Call it on the engine that accepted them.
    pub fn cancel(&mut self, now: Nanos, destination: Destination<'_>, tag: u64) {
        if let Ok(target) = self.convert_destination(destination) {
            self.route_command(
                now,
                target,
                Command::Cancel {
                    tag,
                    engine: self.context.index as u32,
                },
            );
        }
    }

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
        self.context.queues.has_events()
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
                source: Source::Queue(self, &message, now),
            }),
            Some(event) => handler.handle_event(event),
        }
        true
    }

    /// Appends the results of at most `limit` calls of [`poll_event`](Self::poll_event) to `events`.
    pub fn poll_events(&mut self, now: Nanos, events: &mut Vec<Event>, limit: usize) {
        for _ in 0..limit {
            if let Some(id) = self.context.queues.move_valid_message(now, events) {
                self.context.counters.messages_delivered += 1;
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
            match self.context.queues.pop_event()? {
                (Event::Message(message), charge) if now >= message.valid_until => {
                    self.hold_message(now, message, charge)
                }
                (event, charge) => {
                    self.context.counters.messages_delivered +=
                        u64::from(matches!(event, Event::Message(_)));
                    self.context.queues.release_send(charge);
                    return Some(event);
                }
            }
        }
    }

    /// Sends the receipt of a message from `poll_event_deferred`.
    #[inline(always)]
    pub fn confirm(&mut self, now: Nanos, message: MessageId) {
        match self.peers.find(message.peer) {
            Some(peer) => peer.confirm_message(now, message, &mut self.context),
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
                engine: self.context.index as u32,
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
        self.context.held_count > 0
    }

    /// While delivery is paused, one-way messages and requests stay in the engine, where the
    /// receive limits bound them. Outcomes, replies and peer events are still returned.
    pub fn set_delivery_paused(&mut self, is_paused: bool) {
        self.context.queues.is_delivery_paused = is_paused;
    }

    /// Moves one peer, or with `None` all of this engine's peers and its later ones, to kernel TCP or back.
    pub fn set_forced_tcp(
        &mut self,
        now: Nanos,
        destination: Option<Destination<'_>>,
        forced: bool,
    ) {
        match destination.map(|destination| self.convert_destination(destination)) {
            Some(Ok(target)) => self.route_command(now, target, Command::ForceTcp(forced)),
            Some(Err(_)) => {}
            None => {
                self.context.is_forced_tcp = forced;
                for index in self.peers.list_indices() {
                    self.enforce_tcp(now, index);
                }
            }
        }
    }
}
