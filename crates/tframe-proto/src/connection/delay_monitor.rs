//! Telling a slow network from a broken connection.
//!
//! The timeouts of handshakes and flows suit a datacenter. If queues or stalled hosts delay packets for longer,
//! each timeout discards a connection that works, and its redial adds to the delay. So while the round trips
//! of an endpoint's new connections exceed those timeouts, silence is no evidence. See `journal/cold-start.md`.

use crate::Nanos;
use crate::timeouts::{
    HANDSHAKE_TIMEOUT_NS, MAX_FIRST_CONNECT_TIMEOUT_NS, MAX_TIMEOUT_EXTENSION_NS, STALL_NS,
    VERIFICATION_TIMEOUT_NS,
};

/// A stall can begin as another ends, and a lost packet takes a further round trip.
const EXTENSION_ROUND_TRIPS: Nanos = 4;
/// The network is slow from this score on. Each prompt round trip subtracts 1.
const SLOW_SCORE: u8 = 32;

/// What a round trip measures. The value is the score of a slow one.
#[derive(Clone, Copy)]
pub enum RoundTrip {
    /// The kernel's, from this side's SYN. It includes neither a retransmission nor a process.
    Connect = SLOW_SCORE as isize,
    /// The kernel's, from this side's SYN-ACK. It includes the repair of a lost ACK.
    Accept = 8,
    /// This side's hello, which also waits for a paused peer.
    Hello = 4,
}

/// The slow round trips of an endpoint's recent connections.
#[derive(Default)]
pub struct DelayMonitor {
    score: u8,
    max_rtt_ns: Nanos,
    has_slow_kernel_sample: bool,
    /// When these lapse.
    expires_at: Nanos,
    /// The period in which the network counts as slow. A single delay, such as a SYN's wait for ARP, must not
    /// postpone a later fallback, so each slow round trip extends it only by as long as it has lasted.
    slow_since: Nanos,
    slow_until: Nanos,
}

impl DelayMonitor {
    pub fn record_rtt(&mut self, now: Nanos, kind: RoundTrip, rtt_ns: Nanos) {
        if now >= self.expires_at {
            *self = Self::default();
        }
        if rtt_ns < VERIFICATION_TIMEOUT_NS {
            self.score = self.score.saturating_sub(1);
            return;
        }
        self.score = (self.score + kind as u8).min(2 * SLOW_SCORE);
        self.max_rtt_ns = self.max_rtt_ns.max(rtt_ns);
        self.has_slow_kernel_sample |= !matches!(kind, RoundTrip::Hello);
        self.expires_at = now + HANDSHAKE_TIMEOUT_NS;
        if self.score >= SLOW_SCORE {
            if !self.is_slow(now) {
                self.slow_since = now.saturating_sub(rtt_ns.min(MAX_FIRST_CONNECT_TIMEOUT_NS));
            }
            let duration_ns = now.saturating_sub(self.slow_since) + STALL_NS;
            self.slow_until = (now + duration_ns).min(self.expires_at);
        }
    }

    /// Ends the slow period if a flow with the round trip `rtt_ns` has received since the last slow sample.
    pub fn record_flow_input(&mut self, received_at: Nanos, rtt_ns: Nanos) {
        if rtt_ns < VERIFICATION_TIMEOUT_NS && received_at + HANDSHAKE_TIMEOUT_NS > self.expires_at
        {
            self.slow_until = 0;
        }
    }

    pub fn is_slow(&self, now: Nanos) -> bool {
        now < self.slow_until
    }

    /// Returns whether packets are late, and not only processes. Pings already tell a late process from a block.
    pub fn has_late_packets(&self, now: Nanos) -> bool {
        self.is_slow(now) && self.has_slow_kernel_sample
    }

    /// Returns until when late packets explain a timeout that first expired at `expired_at`.
    pub fn get_extended_deadline(&self, now: Nanos, expired_at: Nanos) -> Option<Nanos> {
        (self.has_late_packets(now))
            .then(|| (expired_at + self.get_extension(now)).min(self.slow_until))
    }

    /// Returns how much longer than its timeout a silent connection may wait.
    pub fn get_extension(&self, now: Nanos) -> Nanos {
        match self.is_slow(now) {
            true => (EXTENSION_ROUND_TRIPS * self.max_rtt_ns).min(MAX_TIMEOUT_EXTENSION_NS),
            false => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};

    #[test]
    fn one_slow_connect_extends_the_timeouts_until_it_lapses() {
        let mut monitor = DelayMonitor::default();
        for (now, rtt_ms, expected_ms) in [(0, 99, 0), (0, 900, 2000), (5, 1, 0), (5, 150, 600)] {
            monitor.record_rtt(now * SECOND, RoundTrip::Connect, rtt_ms * MILLISECOND);
            assert_eq!(
                monitor.get_extension(now * SECOND),
                expected_ms * MILLISECOND
            );
        }
    }

    #[test]
    fn network_stays_slow_for_as_long_as_it_has_been() {
        for (last_sample_ms, expected_end_ms) in [(1000, 1700), (2000, 3700), (9000, 14_000)] {
            let mut monitor = DelayMonitor::default();
            for now_ms in (1000..=last_sample_ms).step_by(500) {
                monitor.record_rtt(now_ms * MILLISECOND, RoundTrip::Connect, 300 * MILLISECOND);
            }
            assert!(monitor.is_slow(expected_end_ms * MILLISECOND - 1));
            assert!(!monitor.is_slow(expected_end_ms * MILLISECOND));
        }
    }

    #[test]
    fn only_later_input_of_a_prompt_flow_ends_the_slow_period() {
        for (received_ms, rtt_ms, is_slow) in [(1000, 1, true), (1001, 100, true), (1001, 1, false)]
        {
            let mut monitor = DelayMonitor::default();
            monitor.record_rtt(SECOND, RoundTrip::Connect, SECOND);
            monitor.record_flow_input(received_ms * MILLISECOND, rtt_ms * MILLISECOND);
            assert_eq!(monitor.is_slow(1500 * MILLISECOND), is_slow);
        }
    }

    #[test]
    fn late_hellos_count_only_if_they_are_frequent() {
        for (prompt_count, is_slow_expected) in [(1, true), (4, false)] {
            let mut monitor = DelayMonitor::default();
            for round in 0..100 {
                monitor.record_rtt(0, RoundTrip::Hello, SECOND);
                assert!(round >= 7 || !monitor.is_slow(0));
                (0..prompt_count).for_each(|_| monitor.record_rtt(0, RoundTrip::Connect, 0));
            }
            assert_eq!(monitor.is_slow(0), is_slow_expected);
            assert!(!monitor.has_late_packets(0));
        }
    }
}
