//! The budgets that bound an engine's queues.

use crate::collections::{BufferPool, prefetch_element};
use crate::limits::{Limits, SHORT_MESSAGE_BYTES};

/// What one accepted send takes from the budget of the engine that accepted it.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    peer_index: u32,
    length: u32,
}

/// Short messages are counted, and long messages are measured in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub short_messages: usize,
    pub long_bytes: usize,
}

impl Usage {
    #[inline]
    fn add_message(&mut self, length: usize) {
        if length <= SHORT_MESSAGE_BYTES {
            self.short_messages += 1
        } else {
            self.long_bytes += length
        }
    }

    #[inline]
    fn remove_message(&mut self, length: usize) {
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

/// Accepted sends whose outcome the application has not dequeued.
pub struct SendBudget {
    limits: Limits,
    by_peer: Vec<Usage>,
    total: Usage,
}

impl SendBudget {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            by_peer: Vec::new(),
            total: Usage::default(),
        }
    }

    pub fn get_usage(&self) -> Usage {
        self.total
    }

    /// A reply has twice the limits. Otherwise two endpoints whose budgets are full of calls to each
    /// other would refuse every reply, and stay full until the calls time out.
    #[inline(always)]
    pub fn reserve(&mut self, peer_index: u32, length: usize, is_reply: bool) -> Option<Charge> {
        if self.by_peer.len() <= peer_index as usize {
            self.by_peer
                .resize(peer_index as usize + 1, Usage::default());
        }
        let (peer, limits) = (&mut self.by_peer[peer_index as usize], &self.limits);
        let scale = |limit: usize| limit.saturating_mul(1 + usize::from(is_reply));
        let has_room = if length <= SHORT_MESSAGE_BYTES {
            is_within_share(
                1,
                peer.short_messages,
                scale(limits.short_messages_per_peer),
                self.total.short_messages,
                scale(limits.short_messages),
            )
        } else {
            is_within_share(
                length,
                peer.long_bytes,
                scale(limits.long_bytes_per_peer),
                self.total.long_bytes,
                scale(limits.long_bytes),
            )
        };
        has_room.then(|| {
            peer.add_message(length);
            self.total.add_message(length);
            Charge {
                peer_index,
                length: length as u32,
            }
        })
    }

    #[inline(always)]
    pub fn release(&mut self, charge: Option<Charge>) {
        let Some(charge) = charge else { return };
        self.by_peer[charge.peer_index as usize].remove_message(charge.length as usize);
        self.total.remove_message(charge.length as usize);
    }

    #[inline(always)]
    pub fn prefetch_usage(&self, peer_index: u32) {
        prefetch_element(&self.by_peer, peer_index as usize);
    }
}

/// Received messages that are in reassembly, held for a lease renewal, or queued.
pub struct ReceiveBudget {
    limit: Usage,
    usage: Usage,
    held_count: usize,
    pool: BufferPool,
}

impl ReceiveBudget {
    pub fn new(limits: &Limits, pool: BufferPool) -> Self {
        let limit = Usage {
            short_messages: limits.receive_short_messages,
            long_bytes: limits.receive_long_bytes,
        };
        Self {
            limit,
            usage: Usage::default(),
            held_count: 0,
            pool,
        }
    }

    pub fn get_usage(&self) -> Usage {
        self.usage
    }

    pub(super) fn get_pool(&self) -> &BufferPool {
        &self.pool
    }

    pub(super) fn is_long_memory_scarce(&self) -> bool {
        self.usage.long_bytes > self.limit.long_bytes / 2
    }

    /// Returns whether a message can be accepted from a peer whose unfinished long messages
    /// already have `peer_bytes` reserved.
    #[inline]
    pub fn has_room(&self, length: usize, peer_bytes: usize) -> bool {
        if length <= SHORT_MESSAGE_BYTES {
            self.usage.short_messages < self.limit.short_messages
        } else {
            is_within_share(
                length,
                peer_bytes,
                usize::MAX,
                self.usage.long_bytes,
                self.limit.long_bytes,
            )
        }
    }

    #[inline]
    pub fn add_message(&mut self, length: usize) {
        self.usage.add_message(length);
    }

    #[inline]
    pub fn remove_message(&mut self, length: usize) {
        self.usage.remove_message(length);
    }

    pub fn add_held_message(&mut self, length: usize) {
        self.held_count += 1;
        self.add_message(length);
    }

    pub fn remove_held_message(&mut self, length: usize) {
        self.held_count -= 1;
        self.remove_message(length);
    }

    pub fn has_held_messages(&self) -> bool {
        self.held_count > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_takes_at_most_what_is_still_free() {
        let mut budget = SendBudget::new(Limits {
            short_messages: 16,
            ..Limits::default()
        });
        let counts =
            [0, 1, 2].map(|peer| std::iter::from_fn(|| budget.reserve(peer, 1, false)).count());
        assert_eq!(counts, [8, 4, 2]);
        assert!(
            budget.reserve(0, 1, true).is_some(),
            "a reply has twice the limit"
        );
    }
}
