//! Which stalled flows wait for their peer, and which are replaced at once.
//!
//! A flow waits while pings show no prompt process. But a firewall that filters pings, or whose table is
//! full, would look the same. So the first flow that stalls is replaced as a canary. If its peer
//! completes a handshake at once, the others do not wait either. That peer may have stopped, so each
//! of the others whose pings get no answer tests its own peer with a kernel connection.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Nanos;
use crate::timeouts::{
    CANARY_DIAL_NS, CANARY_INTERVAL_NS, MAX_STALL_CHECK_NS, MAX_STALL_NS, MIN_STALL_CHECK_NS,
    STALL_NS, UNANSWERED_SLOT_NS,
};

/// Replaced flows whose peers are watched for a hello.
const MAX_RESETS: usize = 8;

pub struct StallCanary<K> {
    next_canary_at: Nanos,
    /// Each first test of a flow moves this by `UNANSWERED_SLOT_NS`, from the present at the earliest.
    test_schedule_end: Nanos,
    next_retest_at: Nanos,
    /// The owners of the latest flows that ended in a stall, and when they did.
    resets: VecDeque<(K, Nanos)>,
    /// The owner of the last canary, until its peer answers.
    canary: Option<K>,
    /// The owners of the latest canaries whose peers answered late, and when they did.
    late_answers: VecDeque<(K, Nanos)>,
    replacing: Range<Nanos>,
}

impl<K> Default for StallCanary<K> {
    fn default() -> Self {
        Self {
            next_canary_at: 0,
            test_schedule_end: 0,
            next_retest_at: 0,
            resets: VecDeque::new(),
            canary: None,
            late_answers: VecDeque::new(),
            replacing: 0..0,
        }
    }
}

impl<K: Copy + PartialEq> StallCanary<K> {
    /// Returns whether a flow that has just stalled is the canary.
    pub fn select_canary(&mut self, now: Nanos, key: K) -> bool {
        let is_due = now >= self.next_canary_at;
        if is_due {
            self.canary = Some(key);
            self.next_canary_at = now + CANARY_INTERVAL_NS;
        }
        is_due
    }

    /// Returns whether a waiting flow may test its peer now. Tests are paced, and much more with
    /// `is_failure_likely`, as in an outage or an overload.
    pub fn admit_test(&mut self, now: Nanos, is_failure_likely: bool) -> bool {
        if is_failure_likely {
            let is_due = now >= self.next_retest_at;
            if is_due {
                self.next_retest_at = now + MAX_STALL_CHECK_NS;
            }
            return is_due;
        }
        let has_room = self.test_schedule_end < now + MIN_STALL_CHECK_NS;
        if has_room {
            self.test_schedule_end = self.test_schedule_end.max(now) + UNANSWERED_SLOT_NS;
        }
        has_room
    }

    /// Records the end of the stalled flow of `key`.
    pub fn record_reset(&mut self, now: Nanos, key: K) {
        self.resets.truncate(MAX_RESETS - 1);
        self.resets.push_front((key, now));
    }

    pub fn has_recent_reset(&self, now: Nanos) -> bool {
        self.resets
            .front()
            .is_some_and(|&(_, time)| now < time + STALL_NS)
    }

    /// Records that the peer of `key` has sent a hello.
    pub fn handle_hello(&mut self, now: Nanos, key: K) {
        if self
            .resets
            .iter()
            .any(|&(other, time)| other == key && now < time + CANARY_DIAL_NS)
        {
            let start = if self.is_replacing(now) {
                self.replacing.start
            } else {
                now
            };
            self.replacing = start..now + CANARY_INTERVAL_NS;
        } else if self.canary == Some(key) && !self.is_replacing(now) {
            // The outage has ended, so a flow that does not resume soon is broken.
            self.replacing = now + STALL_NS..now + CANARY_INTERVAL_NS;
            self.late_answers.truncate(MAX_RESETS - 1);
            self.late_answers.push_front((key, now));
        }
        self.canary.take_if(|canary| *canary == key);
    }

    /// Returns when the peer of `key` last turned out to have been paused or cut off as a canary.
    pub fn find_late_answer(&self, key: K) -> Option<Nanos> {
        Some(self.late_answers.iter().find(|entry| entry.0 == key)?.1)
    }

    /// Returns whether flows are known to stall although kernel TCP reaches their peers.
    pub fn is_replacing(&self, now: Nanos) -> bool {
        self.replacing.contains(&now)
    }
}

/// The wait of one subflow's stalled flow.
#[derive(Default)]
pub struct StallWait {
    started_at: Nanos,
    /// A stall before this time continues the wait. A flow that progresses takes longer to stall again.
    continues_until: Nanos,
    forbidden_until: Nanos,
    /// When the flow last began a test of its peer.
    pub tested_at: Option<Nanos>,
    pub is_testing: bool,
}

impl StallWait {
    /// Returns when the wait began, if a stall at `now` continues one.
    pub fn get_start(&self, now: Nanos) -> Option<Nanos> {
        (now < self.continues_until).then_some(self.started_at)
    }

    /// Returns the time whose evidence applies to the flow. After a long wait, an outage may have ended
    /// just now, so the evidence must precede the flow's last retransmission.
    pub fn get_evidence_time(&self, now: Nanos) -> Nanos {
        match self.get_start(now) {
            Some(start) if now >= start + STALL_NS / 2 => self.continues_until - STALL_NS,
            _ => now,
        }
    }

    /// Makes the flow end if it is or becomes stalled, because another connection needs its resources.
    pub fn forbid(&mut self, now: Nanos) {
        self.forbidden_until = now + 2 * STALL_NS;
    }

    /// Returns when to check the flow again, unless it has waited long enough.
    pub fn schedule_check(
        &mut self,
        now: Nanos,
        has_answer: bool,
        random: &mut fastrand::Rng,
    ) -> Option<Nanos> {
        self.started_at = self.get_start(now).unwrap_or(now);
        let waited_ns = now.saturating_sub(self.started_at);
        let check_at = now
            + (waited_ns / 2 * u64::from(!has_answer))
                .clamp(MIN_STALL_CHECK_NS, MAX_STALL_CHECK_NS - MIN_STALL_CHECK_NS)
            + random.u64(..MIN_STALL_CHECK_NS);
        self.continues_until = now + STALL_NS;
        (now >= self.forbidden_until && waited_ns < MAX_STALL_NS).then_some(check_at)
    }
}
