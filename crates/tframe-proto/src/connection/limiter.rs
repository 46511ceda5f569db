//! The limit on an engine's concurrent dials.

use std::collections::VecDeque;

use crate::Nanos;
use crate::timeouts::DIAL_SLOT_NS;

const SLOT_COUNT: usize = 32;

/// Starts dials in the order of their requests, as fast as earlier ones finish. Thousands of
/// simultaneous handshakes would delay each other past their timeouts. A slot expires, so dials to
/// dead peers do not hold up the rest.
pub struct DialLimiter<K> {
    /// The holders of the slots and their expiry times, oldest first.
    slots: VecDeque<(K, Nanos)>,
    waiting: VecDeque<K>,
}

impl<K> Default for DialLimiter<K> {
    fn default() -> Self {
        Self {
            slots: VecDeque::new(),
            waiting: VecDeque::new(),
        }
    }
}

impl<K: Copy + PartialEq> DialLimiter<K> {
    pub fn request_slot(&mut self, key: K) {
        self.waiting.push_back(key);
    }

    /// Gives a slot to the next request, if one is free.
    pub fn assign_slot(&mut self, now: Nanos) -> Option<K> {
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
            Nanos::MAX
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
    fn requests_start_in_order_as_slots_are_released_or_expire() {
        let mut limiter = DialLimiter::default();
        (0..100).for_each(|key| limiter.request_slot(key));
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
