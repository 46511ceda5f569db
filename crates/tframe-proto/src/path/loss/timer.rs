//! The probe timer, which also detects a stalled flow.
//!
//! The timeout is a bound on the round trip plus an allowance for delay that no sample predicts,
//! such as an incast's queue. Real losses halve the allowance and needless probes double it.

use super::rtt::RttEstimator;
use crate::Nanos;
use crate::timeouts::{
    MAX_PROBE_ALLOWANCE_NS, MAX_PROBE_BACKOFF_NS, MAX_PROMPT_DELAY_NS, MAX_REPEATED_PROBE_NS,
    STALL_NS,
};
use crate::wire::record::AckPolicy;

/// A flow is stalled only after this many unanswered retransmissions.
const MIN_STALL_ATTEMPTS: u8 = 3;
const MAX_BACKOFF_EXPONENT: u8 = 10;

pub struct ProbeTimer {
    deadline: Nanos,
    /// When the flow last advanced or left the idle state, plus the lateness of this timer since.
    progress_at: Nanos,
    allowance_ns: u32,
    initial_allowance_ns: u32,
    /// Kept until an acknowledgment can give a round-trip sample (Karn's algorithm).
    backoff_exponent: u8,
    /// Timeouts since `progress_at`.
    timeout_count: u8,
    /// Timeouts, and other retransmissions of the first span, since `progress_at`.
    attempt_count: u8,
    /// Whether no bytes have been acknowledged since the last timeout, not even above a hole.
    pub is_unanswered: bool,
}

impl ProbeTimer {
    pub fn new(allowance_ns: Nanos) -> Self {
        let allowance_ns = allowance_ns.clamp(MAX_PROMPT_DELAY_NS, MAX_PROBE_ALLOWANCE_NS) as u32;
        Self {
            deadline: Nanos::MAX,
            progress_at: 0,
            allowance_ns,
            initial_allowance_ns: allowance_ns,
            backoff_exponent: 0,
            timeout_count: 0,
            attempt_count: 0,
            is_unanswered: false,
        }
    }

    #[inline(always)]
    pub fn get_deadline(&self) -> Nanos {
        self.deadline
    }

    pub fn get_timeout_count(&self) -> u8 {
        self.timeout_count
    }

    /// Returns the timeout before back-off.
    #[inline(always)]
    pub fn compute_base_timeout(&self, rtt: &RttEstimator) -> Nanos {
        rtt.get_upper_bound() + Nanos::from(self.allowance_ns)
    }

    #[inline(always)]
    pub fn compute_timeout(&self, rtt: &RttEstimator, ack_policy: AckPolicy) -> Nanos {
        let base = self.compute_base_timeout(rtt);
        let timeout = base + ack_policy.get_fixed_delay() * 3 / 2;
        if self.backoff_exponent == 0 {
            return timeout;
        }
        std::hint::cold_path();
        let timeout = timeout + ((base << self.backoff_exponent) - base).min(MAX_PROBE_BACKOFF_NS);
        if self.timeout_count == 0 {
            return timeout;
        }
        // The first timeout has waited for the path's queue, which a fault may have emptied since.
        // The timeouts that remain until a stall still leave the first probe 1.5 round trips.
        timeout.min((MAX_REPEATED_PROBE_NS + 2 * rtt.get_minimum()).max(rtt.get_smoothed() / 2))
    }

    /// Returns the longest wait for an overtaken span, whose repair must precede the next probe.
    pub fn compute_max_wait(&self, rtt: &RttEstimator) -> Nanos {
        self.compute_base_timeout(rtt) / 2
    }

    /// Returns when the acknowledgment of a transmission at `sent_at` is overdue.
    pub fn compute_due_time(
        &self,
        rtt: &RttEstimator,
        sent_at: Nanos,
        ack_policy: AckPolicy,
    ) -> Nanos {
        sent_at.max(self.progress_at) + self.compute_timeout(rtt, ack_policy)
    }

    /// Stops the timer and restarts the time until a stall.
    #[inline(always)]
    pub fn record_progress(&mut self, now: Nanos) {
        self.deadline = Nanos::MAX;
        self.progress_at = now;
        self.timeout_count = 0;
        self.attempt_count = 0;
        self.is_unanswered = false;
    }

    /// Makes the timer expire at `deadline` or sooner.
    #[inline(always)]
    pub fn lower_deadline(&mut self, deadline: Nanos) {
        self.deadline = self.deadline.min(deadline);
    }

    #[inline(always)]
    pub fn reset_backoff(&mut self) {
        self.backoff_exponent = 0;
    }

    pub fn record_attempt(&mut self) {
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    pub fn record_timeout(&mut self) {
        self.record_attempt();
        self.is_unanswered = true;
        self.timeout_count = self.timeout_count.saturating_add(1);
        self.backoff_exponent = (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
    }

    /// Handles an expiry and returns whether the flow has stalled. Time in which this process did not
    /// run is left out, since it sent no probes then.
    pub fn handle_expiry(&mut self, now: Nanos) -> bool {
        self.progress_at += now - self.deadline;
        let stall_at = self.progress_at + STALL_NS;
        let is_stall_pending = self.attempt_count > MIN_STALL_ATTEMPTS && now < stall_at;
        self.deadline = if is_stall_pending {
            stall_at
        } else {
            Nanos::MAX
        };
        self.attempt_count >= MIN_STALL_ATTEMPTS && now >= stall_at
    }

    /// Makes a stalled flow probe at `time`, and then stall again.
    pub fn postpone_stall(&mut self, time: Nanos) {
        self.deadline = time;
        self.progress_at = (time + 1).saturating_sub(STALL_NS);
    }

    pub fn halve_allowance(&mut self) {
        self.allowance_ns = (self.allowance_ns / 2).max(MAX_PROMPT_DELAY_NS as u32);
    }

    /// Doubles the allowance after a probe of bytes that had arrived. Unless the probe
    /// `was_premature`, it may have replaced a lost acknowledgment, and the initial value is the limit.
    pub fn double_allowance(&mut self, was_premature: bool) {
        let limit = if was_premature {
            MAX_PROBE_ALLOWANCE_NS as u32
        } else {
            self.initial_allowance_ns
        };
        self.allowance_ns = (2 * self.allowance_ns).min(limit).max(self.allowance_ns);
    }
}
