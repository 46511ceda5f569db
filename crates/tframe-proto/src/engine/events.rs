//! Events that wait for the application.

use std::collections::VecDeque;

use crate::Nanos;
use crate::event::{Event, FailureReason, MessageId, PathKind};
use crate::session::{Charge, Failure, ReceiveBudget, SendBudget, Ticket};
use crate::stats::Counters;

/// The initial value of a queue entry, which is overwritten at once. It owns no memory.
const PLACEHOLDER: Event = Event::Confirmed {
    tag: 0,
    path: PathKind::Framed,
};

pub struct EventQueues {
    engine_index: u32,
    /// Outcomes, replies and peer events.
    outcomes: VecDeque<(Event, Option<Charge>)>,
    /// Outcomes of sends that other engines accepted.
    remote_outcomes: Vec<(Ticket, Event)>,
    /// One-way messages, requests and cancellations.
    inbound: VecDeque<Event>,
    is_delivery_paused: bool,
}

fn get_event_length(event: &Event) -> usize {
    if let Event::Message(message) = event {
        message.data.len()
    } else {
        0
    }
}

impl EventQueues {
    pub fn new(engine_index: usize) -> Self {
        Self {
            engine_index: engine_index as u32,
            outcomes: VecDeque::new(),
            remote_outcomes: Vec::new(),
            inbound: VecDeque::new(),
            is_delivery_paused: false,
        }
    }

    pub fn set_delivery_paused(&mut self, is_paused: bool) {
        self.is_delivery_paused = is_paused;
    }

    /// Returns whether this engine accepted the send of `ticket`.
    #[inline(always)]
    pub fn is_local(&self, ticket: Ticket) -> bool {
        ticket.engine == self.engine_index
    }

    #[inline(always)]
    pub fn has_events(&self) -> bool {
        !self.outcomes.is_empty() || (!self.is_delivery_paused && !self.inbound.is_empty())
    }

    /// Returns whether an event may go straight to a handler, without overtaking a queued one.
    #[inline(always)]
    pub fn can_bypass(&self) -> bool {
        self.outcomes.is_empty() && self.inbound.is_empty() && !self.is_delivery_paused
    }

    #[inline(always)]
    pub fn push_outcome(&mut self, event: Event, charge: Option<Charge>) {
        // `push_back` is not inlined, so its argument is written to the stack field by field and
        // copied with wide loads, which defeats store forwarding. The assignment writes in place.
        let entry = self.outcomes.push_back_mut(const { (PLACEHOLDER, None) });
        std::mem::forget(std::mem::replace(entry, (event, charge)));
    }

    /// Queues an outcome for the engine that accepted the send.
    #[inline(always)]
    pub fn report_outcome(&mut self, ticket: Ticket, event: Event) {
        if self.is_local(ticket) {
            self.push_outcome(event, ticket.charge);
        } else {
            self.remote_outcomes.push((ticket, event));
        }
    }

    pub fn report_failures(
        &mut self,
        failures: impl IntoIterator<Item = Failure>,
        counters: &mut Counters,
    ) {
        for Failure {
            ticket,
            reason,
            delivery,
        } in failures
        {
            *match reason {
                FailureReason::Timeout => &mut counters.failed_timeout,
                FailureReason::Unreachable => &mut counters.failed_unreachable,
                FailureReason::PeerRestarted => &mut counters.failed_peer_restarted,
                _ => &mut counters.failed_other,
            } += 1;
            self.report_outcome(
                ticket,
                Event::Failed {
                    tag: ticket.tag,
                    reason,
                    delivery,
                },
            );
        }
    }

    #[inline]
    pub fn has_remote_outcomes(&self) -> bool {
        !self.remote_outcomes.is_empty()
    }

    pub fn drain_remote_outcomes(&mut self) -> impl Iterator<Item = (Ticket, Event)> {
        self.remote_outcomes.drain(..)
    }

    #[inline(always)]
    pub fn push_inbound(&mut self, event: Event, budget: &mut ReceiveBudget) {
        budget.add_message(get_event_length(&event));
        let entry = self.inbound.push_back_mut(PLACEHOLDER);
        std::mem::forget(std::mem::replace(entry, event));
    }

    /// Moves the next event to `events` if it is a message that is valid at `now`, and releases its
    /// budget. The event is copied once, from queue to vector.
    #[inline(always)]
    pub fn move_valid_message(
        &mut self,
        now: Nanos,
        events: &mut Vec<Event>,
        send_budget: &mut SendBudget,
        receive_budget: &mut ReceiveBudget,
    ) -> Option<MessageId> {
        let (event, charge) = match self.outcomes.front_mut() {
            Some((event, charge)) => (event, Some(*charge)),
            None if self.is_delivery_paused => return None,
            None => (self.inbound.front_mut()?, None),
        };
        let (id, length) = match event {
            Event::Message(message) if now < message.valid_until => {
                (message.id, message.data.len())
            }
            _ => return None,
        };
        events.extend(std::iter::once_with(|| {
            std::mem::replace(event, PLACEHOLDER)
        }));
        match charge {
            Some(charge) => {
                std::mem::forget(self.outcomes.pop_front());
                send_budget.release(charge);
            }
            None => {
                std::mem::forget(self.inbound.pop_front());
                receive_budget.remove_message(length);
            }
        }
        Some(id)
    }

    #[inline(always)]
    pub fn pop_event(&mut self, budget: &mut ReceiveBudget) -> Option<(Event, Option<Charge>)> {
        if !self.outcomes.is_empty() || self.is_delivery_paused {
            return self.outcomes.pop_front();
        }
        let event = self.inbound.pop_front()?;
        budget.remove_message(get_event_length(&event));
        Some((event, None))
    }
}
