//! The limit on an engine's concurrent dials.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddr;

use crate::Nanos;
use crate::timeouts::{DIAL_SLOT_NS, YIELDED_DIAL_DELAY_NS};

const SLOT_COUNT: usize = 32;
/// This many concurrent dials suggest that a whole fleet is starting.
const BURST_DIAL_COUNT: usize = 8;

/// Returns whether the endpoint at `local` lets the one at `remote` dial first. It is true for exactly
/// one of the two, and for about half of an endpoint's peers.
pub fn yields_first_dial(local: SocketAddr, remote: SocketAddr) -> bool {
    let hash = rustc_hash::FxBuildHasher.hash_one((local.min(remote), local.max(remote)));
    (local < remote) == hash.count_ones().is_multiple_of(2)
}

/// Starts dials in the order of their requests, as fast as earlier ones finish. Thousands of
/// simultaneous handshakes would delay each other past their timeouts. A slot expires, so dials to
/// dead peers do not hold up the rest.
///
/// Two endpoints that dial each other at once leave a second firewall entry. So during a burst, one
/// side of each new pair waits for the other.
pub struct DialLimiter<K> {
    /// The holders of the slots and their expiry times, oldest first.
    slots: VecDeque<(K, Nanos)>,
    waiting: VecDeque<K>,
    /// Requests that join `waiting` at the given times.
    yielded: VecDeque<(K, Nanos)>,
    burst_until: Nanos,
}

impl<K> Default for DialLimiter<K> {
    fn default() -> Self {
        Self {
            slots: VecDeque::new(),
            waiting: VecDeque::new(),
            yielded: VecDeque::new(),
            burst_until: 0,
        }
    }
}

impl<K: Copy + PartialEq> DialLimiter<K> {
    pub fn request_slot(&mut self, now: Nanos, key: K, can_yield: bool) {
        if self.slots.len() + self.waiting.len() >= BURST_DIAL_COUNT {
            self.burst_until = now + YIELDED_DIAL_DELAY_NS;
        }
        if can_yield && now < self.burst_until {
            self.yielded.push_back((key, now + YIELDED_DIAL_DELAY_NS));
        } else {
            self.waiting.push_back(key);
        }
    }

    /// Gives a slot to the next request, if one is free.
    pub fn assign_slot(&mut self, now: Nanos) -> Option<K> {
        while let Some((key, _)) = self.yielded.pop_front_if(|entry| now >= entry.1) {
            self.waiting.push_back(key);
        }
        if now < self.get_deadline() {
            return None;
        }
        let key = self.waiting.pop_front()?;
        if self.slots.len() == SLOT_COUNT {
            self.slots.pop_front();
        }
        self.slots.push_back((key, now + DIAL_SLOT_NS));
        Some(key)
    }

    pub fn release_slot(&mut self, key: K) {
        self.slots.retain(|&(holder, _)| holder != key);
    }

    /// Returns when `assign_slot` next succeeds.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        if self.waiting.is_empty() {
            self.yielded.front().map_or(Nanos::MAX, |entry| entry.1)
        } else if self.slots.len() < SLOT_COUNT {
            0
        } else {
            self.slots[0].1
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_side_of_a_pair_yields_and_only_during_a_burst() {
        let addresses = (1..40).map(|index| SocketAddr::from(([192, 0, 2, index], 7000)));
        let local = SocketAddr::from(([192, 0, 2, 0], 7000));
        assert!(
            addresses
                .into_iter()
                .all(|remote| yields_first_dial(local, remote) != yields_first_dial(remote, local))
        );
        let mut limiter = DialLimiter::default();
        (0..20).for_each(|key| limiter.request_slot(0, key, true));
        assert_eq!(
            std::iter::from_fn(|| limiter.assign_slot(0)).count(),
            BURST_DIAL_COUNT
        );
        assert_eq!(limiter.get_deadline(), YIELDED_DIAL_DELAY_NS);
        assert_eq!(
            limiter.assign_slot(YIELDED_DIAL_DELAY_NS),
            Some(BURST_DIAL_COUNT)
        );
    }

    #[test]
    fn requests_start_in_order_as_slots_are_released_or_expire() {
        let mut limiter = DialLimiter::default();
        (0..100).for_each(|key| limiter.request_slot(0, key, false));
        let assign_all = |limiter: &mut DialLimiter<usize>, now| {
            Vec::from_iter(std::iter::from_fn(|| limiter.assign_slot(now)))
        };
        assert_eq!(assign_all(&mut limiter, 0), Vec::from_iter(0..SLOT_COUNT));
        assert_eq!(limiter.get_deadline(), DIAL_SLOT_NS);
        limiter.release_slot(5);
        assert_eq!(assign_all(&mut limiter, 1), [SLOT_COUNT]);
        assert_eq!(
            assign_all(&mut limiter, DIAL_SLOT_NS),
            Vec::from_iter(SLOT_COUNT + 1..2 * SLOT_COUNT)
        );
    }
}
