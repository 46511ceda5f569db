//! The timers that would wake a sleeping driver for nothing, or for one receipt.
//!
//! The short-message path never cancels a timer: it leaves a deadline that is too early, and the timer's
//! handler computes the true one. A wake-up costs a hundred times as much, so a driver has that computed
//! before it sleeps. See `journal/sparse-pairs.md`.

use crate::Nanos;
use crate::engine::{Engine, MAX_PEER_TIMERS_PER_CALL};

impl Engine {
    /// Raises `get_next_deadline` past the timers that have no work, or lowers it to `now` for an isolated
    /// reply's receipt. Call it before a sleep.
    pub fn prepare_sleep(&mut self, now: Nanos) {
        self.correct_peer_timers(now);
        self.control.handshakes.drop_cancelled_timers();
        self.drop_answered_probe_timers();
    }

    fn correct_peer_timers(&mut self, now: Nanos) {
        let timers = &mut self.data.timers;
        for _ in 0..MAX_PEER_TIMERS_PER_CALL {
            let Some(index) = timers.find_expired(Nanos::MAX) else {
                return;
            };
            let subflow = self.data.subflows.get_steady_mut(index);
            let deadline = subflow.map_or(Nanos::MAX, |subflow| {
                subflow.session.update_keepalive(now);
                subflow.session.stop_unused_timers();
                subflow.session.expedite_isolated_receipt(now);
                subflow.get_deadline()
            });
            if deadline <= timers.get_next_deadline() {
                return timers.arm(index, deadline);
            }
            timers.reschedule(index, deadline);
        }
    }
}
