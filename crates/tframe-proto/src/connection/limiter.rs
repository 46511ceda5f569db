//! The limit on an engine's concurrent dials.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddr;

use crate::Nanos;
use crate::timeouts::{
    DIAL_SLOT_NS, HANDSHAKE_SAMPLE_LIFETIME_NS, PERSISTENT_DIAL_GAP_NS, SLOW_HANDSHAKE_NS,
    YIELDED_DIAL_DELAY_NS,
};

const SLOT_COUNT: usize = 32;
const MIN_SLOT_COUNT: usize = 8;
/// The limits follow the fastest of this many handshakes, so that one slow peer does not change them.
const SAMPLE_COUNT: usize = 8;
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
/// dead peers do not hold up the rest. While all handshakes are slow, as on a saturated host, slots are
/// fewer and last longer. Otherwise retries would keep the host saturated.
///
/// Two endpoints that dial each other at once leave a second firewall entry. So during a burst, one
/// side of each new pair waits for the other.
pub struct DialLimiter<K> {
    /// The holders of the slots and their start times, oldest first.
    slots: VecDeque<(K, Nanos)>,
    waiting: VecDeque<K>,
    /// Requests that join `waiting` at the given times.
    yielded: VecDeque<(K, Nanos)>,
    burst_until: Nanos,
    /// Of the latest successful handshakes, newest first.
    durations_ns: [Nanos; SAMPLE_COUNT],
    sampled_at: Nanos,
    next_persistent_at: Nanos,
}

impl<K> Default for DialLimiter<K> {
    fn default() -> Self {
        Self {
            slots: VecDeque::new(),
            waiting: VecDeque::new(),
            yielded: VecDeque::new(),
            burst_until: 0,
            durations_ns: [0; SAMPLE_COUNT],
            sampled_at: 0,
            next_persistent_at: 0,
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

    /// Returns whether a dial for which no message waits may request a slot.
    pub fn admit_persistent_dial(&mut self, now: Nanos) -> bool {
        let is_admitted = now >= self.next_persistent_at;
        if is_admitted {
            self.next_persistent_at = now + PERSISTENT_DIAL_GAP_NS;
        }
        is_admitted
    }

    /// Records a dial that has opened a path after `duration_ns`.
    pub fn record_handshake(&mut self, now: Nanos, duration_ns: Nanos) {
        self.durations_ns.rotate_right(1);
        self.durations_ns[0] = duration_ns;
        self.sampled_at = now;
    }

    fn get_handshake_duration(&self) -> Nanos {
        self.durations_ns.into_iter().fold(Nanos::MAX, Nanos::min)
    }

    fn get_slot_count(&self) -> usize {
        let count = SLOT_COUNT as u64 * SLOW_HANDSHAKE_NS
            / self.get_handshake_duration().max(SLOW_HANDSHAKE_NS);
        MIN_SLOT_COUNT.max(count as usize)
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
        if now >= self.sampled_at + HANDSHAKE_SAMPLE_LIFETIME_NS {
            self.durations_ns = [0; SAMPLE_COUNT];
        }
        while self.slots.len() >= self.get_slot_count() {
            self.slots.pop_front();
        }
        self.slots.push_back((key, now));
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
        } else {
            let lifetime_ns = DIAL_SLOT_NS.max(4 * self.get_handshake_duration());
            (self.slots.len().checked_sub(self.get_slot_count()))
                .map_or(0, |index| self.slots[index].1 + lifetime_ns)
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
    fn slots_are_fewer_and_last_longer_only_while_every_handshake_is_slow() {
        const SLOW_NS: Nanos = 8 * SLOW_HANDSHAKE_NS;
        for (slow_count, now, slot_count, lifetime_ns) in [
            (SAMPLE_COUNT, 0, MIN_SLOT_COUNT, 4 * SLOW_NS),
            (SAMPLE_COUNT - 1, 0, SLOT_COUNT, DIAL_SLOT_NS),
            (
                SAMPLE_COUNT,
                HANDSHAKE_SAMPLE_LIFETIME_NS,
                SLOT_COUNT,
                DIAL_SLOT_NS,
            ),
        ] {
            let mut limiter = DialLimiter::default();
            (0..slow_count).for_each(|_| limiter.record_handshake(0, SLOW_NS));
            (0..100).for_each(|key| limiter.request_slot(now, key, false));
            assert_eq!(
                std::iter::from_fn(|| limiter.assign_slot(now)).count(),
                slot_count
            );
            assert_eq!(limiter.get_deadline(), now + lifetime_ns);
        }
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
