//! Limits how often an engine thread takes the locks that it shares with a saturated application.
//!
//! Each exchange moves cache lines to the engine's core and back, and the application stalls on
//! each. An engine that exchanges after every few commands takes most of the application's time.
//! See `journal/library-hand-off.md`.

use tframe_proto::Nanos;

const WINDOW_NS: Nanos = 256_000;
/// Less than the time that an application takes for one message.
const INTERVAL_PER_MESSAGE_NS: Nanos = 128;
const MAX_INTERVAL_NS: Nanos = 32_000;

#[derive(Default)]
pub(super) struct Pacer {
    window_start: Nanos,
    /// Commands in the current window.
    command_count: usize,
    /// Commands per window, as last measured.
    command_rate: usize,
}

impl Pacer {
    /// Records an exchange that took `command_count` commands while `backlog` messages and
    /// outcomes were waiting for the application, and returns the time until the next exchange.
    /// That is zero for an application that keeps up, and for one that has stopped.
    pub(super) fn compute_interval(
        &mut self,
        now: Nanos,
        command_count: usize,
        backlog: usize,
    ) -> Nanos {
        let elapsed_ns = now - self.window_start;
        if elapsed_ns >= WINDOW_NS {
            self.command_rate = (self.command_count as u64 * WINDOW_NS / elapsed_ns) as usize;
            (self.window_start, self.command_count) = (now, 0);
        }
        self.command_count += command_count;
        (self.command_rate.min(backlog) as u64 * INTERVAL_PER_MESSAGE_NS).min(MAX_INTERVAL_NS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_needs_both_a_backlog_and_a_command_rate() {
        let mut pacer = Pacer::default();
        assert_eq!(pacer.compute_interval(1, 1000, 1000), 0);
        assert_eq!(pacer.compute_interval(WINDOW_NS, 0, 1000), MAX_INTERVAL_NS);
        assert_eq!(pacer.compute_interval(WINDOW_NS + 1, 0, 0), 0);
        assert_eq!(pacer.compute_interval(3 * WINDOW_NS, 0, 1000), 0);
    }
}
