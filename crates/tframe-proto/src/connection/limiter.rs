//! The limit on an engine's concurrent dials.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::net::SocketAddr;

use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::Nanos;
use crate::timeouts::{
    CONNECTED_SLOT_NS, MAX_YIELD_NS, MIN_YIELD_NS, PERSISTENT_DIAL_GAP_NS, UNANSWERED_SLOT_NS,
};

const SLOT_COUNT: usize = 32;
/// This many concurrent dials suggest that a whole fleet is starting.
const BURST_DIAL_COUNT: usize = 8;

/// Returns whether the endpoint at `local` lets the one at `remote` dial first. It is true for exactly
/// one of the two, and for about half of an endpoint's peers.
pub fn yields_first_dial(local: SocketAddr, remote: SocketAddr) -> bool {
    let hash = FxBuildHasher.hash_one((local.min(remote), local.max(remote)));
    (local < remote) == hash.count_ones().is_multiple_of(2)
}

/// Starts dials in the order of their requests, as fast as earlier ones finish. Thousands of
/// simultaneous handshakes would all finish late. Only the slot of a dead or paused peer expires.
///
/// Two endpoints that dial each other at once leave a second firewall entry. So during a burst, one
/// side of each new pair waits for the other.
pub struct DialLimiter<K> {
    /// The holders of the slots and when each expires.
    slots: VecDeque<(K, Nanos)>,
    waiting: VecDeque<K>,
    /// Requests that wait for the other side, and since when.
    yielded: VecDeque<(K, Nanos)>,
    burst_until: Nanos,
    /// Background dials in the order of their requests, each with the time at which its path ended.
    persistent: LinkedHashMap<K, Nanos, FxBuildHasher>,
    next_persistent_at: Nanos,
    /// Whether the last of them was the one whose path ended last.
    was_latest_loss: bool,
}

impl<K> Default for DialLimiter<K> {
    fn default() -> Self {
        Self {
            slots: VecDeque::new(),
            waiting: VecDeque::new(),
            yielded: VecDeque::new(),
            burst_until: 0,
            persistent: LinkedHashMap::default(),
            next_persistent_at: 0,
            was_latest_loss: false,
        }
    }
}

impl<K: Copy + Eq + Hash> DialLimiter<K> {
    pub fn request_slot(&mut self, now: Nanos, key: K, can_yield: bool) {
        if self.slots.len() + self.waiting.len() >= BURST_DIAL_COUNT {
            self.burst_until = now + MIN_YIELD_NS;
        }
        if can_yield && now < self.burst_until {
            self.yielded.push_back((key, now));
        } else {
            self.waiting.push_back(key);
        }
    }

    /// Queues a background dial to a peer whose path ended at `lost_at`.
    pub fn request_persistent_dial(&mut self, key: K, lost_at: Nanos) {
        self.persistent.insert(key, lost_at);
    }

    /// Returns the next background dial that is due and that `is_needed` accepts, and drops those that
    /// it does not.
    ///
    /// The peer that was lost last, which is the likeliest to return, alternates with the oldest
    /// request. So departed peers neither delay the former nor starve one that returns late.
    #[inline]
    pub fn pop_persistent_dial(
        &mut self,
        now: Nanos,
        mut is_needed: impl FnMut(K) -> bool,
    ) -> Option<K> {
        while now >= self.get_persistent_time() {
            let (&key, _) = match self.was_latest_loss {
                true => self.persistent.front(),
                false => self.persistent.iter().max_by_key(|&(_, lost_at)| lost_at),
            }?;
            self.persistent.remove(&key);
            let is_started = is_needed(key);
            // A stale latest request ends its turn too, which bounds the scans to one per gap.
            self.was_latest_loss = !(self.was_latest_loss && is_started);
            if is_started {
                self.next_persistent_at = now + PERSISTENT_DIAL_GAP_NS;
                return Some(key);
            }
        }
        None
    }

    #[inline]
    fn get_persistent_time(&self) -> Nanos {
        match self.persistent.is_empty() {
            true => Nanos::MAX,
            false => self.next_persistent_at,
        }
    }

    /// Records that the peer's kernel has answered the dial of `key`.
    pub fn handle_connected(&mut self, now: Nanos, key: K) {
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.0 == key) {
            slot.1 = now + CONNECTED_SLOT_NS;
        }
    }

    /// Returns from when fewer than `count` slots are held.
    fn get_free_time(&self, count: usize) -> Nanos {
        let Some(index) = self.slots.len().checked_sub(count) else {
            return 0;
        };
        let mut expiries =
            SmallVec::<[Nanos; SLOT_COUNT]>::from_iter(self.slots.iter().map(|slot| slot.1));
        *expiries.select_nth_unstable(index).1
    }

    /// Gives a slot to the next request, if one is free.
    pub fn assign_slot(&mut self, now: Nanos) -> Option<K> {
        while let Some((key, _)) = self
            .yielded
            .pop_front_if(|entry| now >= entry.1 + MAX_YIELD_NS)
        {
            self.waiting.push_back(key);
        }
        if now < self.get_slot_time() {
            return None;
        }
        let key = self
            .waiting
            .pop_front()
            .or_else(|| Some(self.yielded.pop_front()?.0))?;
        self.slots.retain(|slot| now < slot.1);
        self.slots.push_back((key, now + UNANSWERED_SLOT_NS));
        Some(key)
    }

    pub fn release_slot(&mut self, key: K) {
        self.slots.retain(|&(holder, _)| holder != key);
    }

    /// Returns when `assign_slot` or `pop_persistent_dial` is next due.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.get_slot_time().min(self.get_persistent_time())
    }

    #[inline]
    fn get_slot_time(&self) -> Nanos {
        if !self.waiting.is_empty() {
            return self.get_free_time(SLOT_COUNT);
        }
        self.yielded.front().map_or(Nanos::MAX, |&(_, since)| {
            self.get_free_time(BURST_DIAL_COUNT)
                .clamp(since + MIN_YIELD_NS, since + MAX_YIELD_NS)
        })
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
        assert_eq!(limiter.get_deadline(), MIN_YIELD_NS);
        assert_eq!(limiter.assign_slot(MIN_YIELD_NS), Some(BURST_DIAL_COUNT));
    }

    #[test]
    fn connected_dials_hold_their_slots_and_the_yield_until_they_finish() {
        let mut limiter = DialLimiter::default();
        (0..SLOT_COUNT + 2).for_each(|key| limiter.request_slot(0, key, key > SLOT_COUNT));
        while let Some(key) = limiter.assign_slot(0) {
            limiter.handle_connected(0, key);
        }
        let now = CONNECTED_SLOT_NS - 1;
        assert_eq!(limiter.assign_slot(now), None);
        let assignments = (0..SLOT_COUNT).filter_map(|key| {
            limiter.release_slot(key);
            Some((key, limiter.assign_slot(now)?))
        });
        assert_eq!(
            Vec::from_iter(assignments),
            [
                (0, SLOT_COUNT),
                (SLOT_COUNT + 1 - BURST_DIAL_COUNT, SLOT_COUNT + 1)
            ]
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
        assert_eq!(limiter.get_deadline(), UNANSWERED_SLOT_NS);
        limiter.release_slot(5);
        assert_eq!(assign_all(&mut limiter, 1), [SLOT_COUNT]);
        assert_eq!(
            assign_all(&mut limiter, UNANSWERED_SLOT_NS),
            Vec::from_iter(SLOT_COUNT + 1..2 * SLOT_COUNT)
        );
    }
}
