//! The first TLS flights of incoming connections, each of whose answers costs a signature.
//!
//! An initiator abandons a silent dial after `OFFER_TIMEOUT_NS`. In a FIFO queue that is longer than that, every
//! signature would be for a dial that is about to end. So the newest flight is answered first, and an abandoned
//! dial leaves the queue without one. See `journal/handshake-storms.md`.

use crate::Nanos;

/// Further connections wait in the kernel, because each accepted one holds a descriptor.
const MAX_QUEUED_FLIGHTS: usize = 256;
/// While packets wait in the device, one in this many passes answers a flight. Those packets finish the
/// handshakes in progress, and late answers to them would cause redials and fallbacks.
const BACKLOG_PASS_COUNT: u32 = 16;

#[derive(Default)]
pub struct FlightQueue {
    /// The indices of the handshakes, oldest first.
    indices: Vec<u32>,
    answered_at: Nanos,
    /// The passes since then in which a flight was due.
    due_count: u32,
}

impl FlightQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.indices.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.indices.len() >= MAX_QUEUED_FLIGHTS
    }

    pub fn push(&mut self, index: u32) {
        self.indices.push(index);
    }

    pub fn remove(&mut self, index: u32) {
        self.indices.retain(|&other| other != index);
    }

    pub fn pop_newest(&mut self, now: Nanos) -> Option<u32> {
        let index = self.indices.pop()?;
        (self.answered_at, self.due_count) = (now, 0);
        Some(index)
    }

    /// A flight is due in each pass that has not answered one.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        match self.is_empty() {
            true => Nanos::MAX,
            false => self.answered_at + 1,
        }
    }

    /// Returns whether the timers of the pass at `now` answer a flight.
    #[inline]
    pub fn poll_turn(&mut self, now: Nanos, has_input_backlog: bool) -> bool {
        if now < self.get_deadline() {
            return false;
        }
        self.due_count += 1;
        !has_input_backlog || self.due_count >= BACKLOG_PASS_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_input_backlog_slows_the_flights_and_does_not_stop_them() {
        let mut queue = FlightQueue::default();
        (0..10).for_each(|index| queue.push(index));
        let answers = (1..=2 * Nanos::from(BACKLOG_PASS_COUNT))
            .filter_map(|now| queue.poll_turn(now, true).then(|| queue.pop_newest(now))?);
        assert_eq!(Vec::from_iter(answers), [9, 8]);
    }
}
