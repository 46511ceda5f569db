//! Events that wait for the application, and the budgets that bound all queues.

use std::collections::VecDeque;

use crate::{Event, Limits, MessageId, Nanos, PathKind, SHORT_MESSAGE_BYTES};

/// The initial value of a queue entry, which is overwritten at once. It owns no memory.
const PLACEHOLDER: Event = Event::Confirmed {
    tag: 0,
    path: PathKind::Framed,
};

/// What one accepted send takes from the budget of the engine that accepted it.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    peer_index: u32,
    length: u32,
}

impl Charge {
    pub fn get_length(self) -> usize {
        self.length as usize
    }
}

/// Where a send's outcome goes.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub tag: u64,
    pub engine: u32,
    /// Released when the application dequeues the outcome.
    pub charge: Option<Charge>,
}

/// Short messages are counted, and long messages are measured in bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    pub short_messages: usize,
    pub long_bytes: usize,
}

impl Usage {
    #[inline]
    pub fn add_message(&mut self, length: usize) {
        if length <= SHORT_MESSAGE_BYTES {
            self.short_messages += 1
        } else {
            self.long_bytes += length
        }
    }

    #[inline]
    pub fn remove_message(&mut self, length: usize) {
        if length <= SHORT_MESSAGE_BYTES {
            self.short_messages -= 1
        } else {
            self.long_bytes -= length
        }
    }
}

/// Returns whether a peer that uses `peer_usage` may add `amount`. A peer may use no more than is
/// still free, so any number of dead peers leave room for the others.
#[inline]
pub fn is_within_share(
    amount: usize,
    peer_usage: usize,
    peer_limit: usize,
    total_usage: usize,
    total_limit: usize,
) -> bool {
    peer_usage + amount <= peer_limit.min(total_limit.saturating_sub(total_usage))
}

#[derive(Default)]
pub struct Queues {
    /// Outcomes, replies and peer events.
    outcomes: VecDeque<(Event, Option<Charge>)>,
    /// One-way messages, requests and cancellations.
    inbound: VecDeque<Event>,
    sent_by_peer: Vec<Usage>,
    pub sent: Usage,
    /// Messages in `inbound`, in reassembly, or held for a lease renewal.
    pub received: Usage,
    pub is_delivery_paused: bool,
}

fn get_event_length(event: &Event) -> usize {
    if let Event::Message(message) = event {
        message.data.len()
    } else {
        0
    }
}

impl Queues {
    /// A reply has twice the limits. Otherwise two endpoints whose budgets are full of calls to each
    /// other would refuse every reply, and stay full until the calls time out.
    #[inline(always)]
    pub fn reserve_send(
        &mut self,
        peer_index: u32,
        length: usize,
        is_reply: bool,
        limits: &Limits,
    ) -> Option<Charge> {
        if self.sent_by_peer.len() <= peer_index as usize {
            self.sent_by_peer
                .resize(peer_index as usize + 1, Usage::default());
        }
        let peer = &mut self.sent_by_peer[peer_index as usize];
        let scale = |limit: usize| limit.saturating_mul(1 + usize::from(is_reply));
        let has_room = if length <= SHORT_MESSAGE_BYTES {
            is_within_share(
                1,
                peer.short_messages,
                scale(limits.short_messages_per_peer),
                self.sent.short_messages,
                scale(limits.short_messages),
            )
        } else {
            is_within_share(
                length,
                peer.long_bytes,
                scale(limits.long_bytes_per_peer),
                self.sent.long_bytes,
                scale(limits.long_bytes),
            )
        };
        has_room.then(|| {
            peer.add_message(length);
            self.sent.add_message(length);
            Charge {
                peer_index,
                length: length as u32,
            }
        })
    }

    #[inline(always)]
    pub fn prefetch_usage(&self, peer_index: u32) {
        crate::collections::prefetch_element(&self.sent_by_peer, peer_index as usize);
    }

    #[inline(always)]
    pub fn release_send(&mut self, charge: Option<Charge>) {
        let Some(charge) = charge else { return };
        self.sent_by_peer[charge.peer_index as usize].remove_message(charge.get_length());
        self.sent.remove_message(charge.get_length());
    }

    /// Returns whether a message can be accepted from a peer whose unfinished long messages
    /// already have `peer_bytes` reserved.
    #[inline]
    pub fn can_receive(&self, length: usize, peer_bytes: usize, limits: &Limits) -> bool {
        if length <= SHORT_MESSAGE_BYTES {
            self.received.short_messages < limits.receive_short_messages
        } else {
            is_within_share(
                length,
                peer_bytes,
                usize::MAX,
                self.received.long_bytes,
                limits.receive_long_bytes,
            )
        }
    }

    #[inline(always)]
    pub fn push_outcome(&mut self, event: Event, charge: Option<Charge>) {
        // `push_back` is not inlined, so its argument is written to the stack field by field and
        // copied with wide loads, which defeats store forwarding. The assignment writes in place.
        let entry = self.outcomes.push_back_mut(const { (PLACEHOLDER, None) });
        std::mem::forget(std::mem::replace(entry, (event, charge)));
    }

    #[inline(always)]
    pub fn push_inbound(&mut self, event: Event) {
        self.received.add_message(get_event_length(&event));
        let entry = self.inbound.push_back_mut(PLACEHOLDER);
        std::mem::forget(std::mem::replace(entry, event));
    }

    #[inline(always)]
    pub fn has_events(&self) -> bool {
        !self.outcomes.is_empty() || (!self.is_delivery_paused && !self.inbound.is_empty())
    }

    /// Moves the next event to `events` if it is a message whose lease is valid at `now`, and
    /// releases its budget. The event is copied once, from queue to vector.
    #[inline(always)]
    pub fn move_valid_message(&mut self, now: Nanos, events: &mut Vec<Event>) -> Option<MessageId> {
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
                self.release_send(charge);
            }
            None => {
                std::mem::forget(self.inbound.pop_front());
                self.received.remove_message(length);
            }
        }
        Some(id)
    }

    #[inline(always)]
    pub fn pop_event(&mut self) -> Option<(Event, Option<Charge>)> {
        if !self.outcomes.is_empty() || self.is_delivery_paused {
            return self.outcomes.pop_front();
        }
        let event = self.inbound.pop_front()?;
        self.received.remove_message(get_event_length(&event));
        Some((event, None))
    }
}
