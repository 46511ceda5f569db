//! Answering the TLS flights of `FlightQueue`.

use crate::Nanos;
use crate::engine::Engine;
use crate::path::Cursor;

impl Engine {
    /// Returns whether [`answer_queued_flight`](Self::answer_queued_flight) has work.
    #[inline]
    pub fn has_queued_flights(&self) -> bool {
        !self.control.handshakes.flights.is_empty()
    }

    /// Returns whether the driver should leave new connections in the kernel during this pass.
    pub fn is_flight_queue_full(&self) -> bool {
        self.control.handshakes.flights.is_full()
    }

    /// Answers the newest queued TLS flight, and returns whether there was one. The timers answer at most one in a
    /// pass, so this is for a driver that has read all input and has time for more.
    #[cold]
    pub fn answer_queued_flight(&mut self, now: Nanos) -> bool {
        let table = &mut self.control.handshakes;
        let Some(index) = table.flights.pop_newest(now) else {
            return false;
        };
        if let Some(opening) = table.activate_opening(index) {
            opening.handshake.release_first_flight(now);
            self.advance_handshake(
                now,
                index,
                &mut Cursor {
                    position: 0,
                    bytes: &[],
                },
            );
        }
        true
    }

    #[inline]
    pub(in crate::engine) fn handle_flight_timer(&mut self, now: Nanos) {
        if (self.control.handshakes.flights).poll_turn(now, self.data.has_input_backlog) {
            self.answer_queued_flight(now);
        }
    }
}
