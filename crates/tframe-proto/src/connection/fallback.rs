//! Which parts of the framing to use with a peer: tags, full-size segments, or none.
//!
//! Only a failure that directly follows a success counts. Silence alone, as from a pause or a
//! partition, is no evidence against framing.

use super::failure::DialFailure;
use crate::path::PathLoss;
use crate::timeouts::{
    FALLBACK_LIFETIME_NS, MAX_PROBE_INTERVAL_NS, MIN_PROBE_INTERVAL_NS, REDIAL_NS, TAG_PENALTY_NS,
};
use crate::wire::frame::Rejection;
use crate::{Nanos, PathKind};

/// Segment sizes to try: the largest, one for tunnels, and one for any IPv4 path.
const SEGMENT_LIMITS: [usize; 3] = [usize::MAX, 1188, 524];
/// The MSS of a connection that follows two stalled streams. Linux starts its MTU probing there.
const BLACK_HOLE_MSS: u16 = 1024;
/// A pause that starts within a handshake fails one verification, and very rarely two in a row.
const MAX_BLOCK_SCORE: u8 = 2 * BLOCKED_HANDSHAKE_SCORE;
const BLOCKED_HANDSHAKE_SCORE: u8 = 3;
/// A slow handshake may only show an overloaded host.
const SLOW_HANDSHAKE_SCORE: u8 = 2;
/// After this many flows in a row have failed early, tags are turned off; after one more, framing.
const MAX_TAGGED_EARLY_FAILURES: u8 = 3;
/// This many probes of a stream may reach another backend of a load balancer without a backoff.
const MAX_PROMPT_MISROUTED_PROBES: u8 = 32;
const FAILING_FLOWS: &str = "framed flows open and then fail";

#[derive(Default)]
pub struct FallbackPolicy {
    /// Index in `SEGMENT_LIMITS`.
    size_index: u8,
    /// The sum over the failed verifications since the last flow.
    block_score: u8,
    /// Whether the last flow failed while kernel TCP has worked since. That counts like a blocked handshake.
    is_flow_failure_unexplained: bool,
    /// Flows in a row that failed just after their handshake.
    early_failure_count: u8,
    /// Streams in a row that stalled, all but the first just after their handshake.
    stream_stall_count: u8,
    /// Probes that have failed on the current stream.
    failed_probe_count: u8,
    /// Further probes, which have reached another endpoint.
    misrouted_probe_count: u8,
    /// When the evidence against framing lapses.
    fallback_until: Nanos,
    /// A flow has been rejected for forced TCP, so dials propose none before this time.
    rejected_until: Nanos,
    /// Whether the current flow replaced one whose failure is unexplained.
    is_replacement: bool,
    tags_blocked_until: Nanos,
    degradation: Option<&'static str>,
}

impl FallbackPolicy {
    pub(super) fn allows_framing(&mut self, now: Nanos) -> bool {
        if now < self.rejected_until {
            return false;
        }
        if now >= self.fallback_until {
            self.block_score = 0;
            return true;
        }
        self.block_score < MAX_BLOCK_SCORE && self.early_failure_count <= MAX_TAGGED_EARLY_FAILURES
    }

    #[inline]
    pub fn allows_tags(&self, now: Nanos) -> bool {
        now >= self.tags_blocked_until
    }

    /// Returns whether one blocked handshake causes the fallback, because a flow has just failed.
    pub fn is_last_attempt(&self) -> bool {
        self.is_flow_failure_unexplained
    }

    /// Returns whether nothing since the last flow suggests that the next one fails.
    pub fn expects_framing(&self) -> bool {
        self.degradation.is_none()
            && !self.is_flow_failure_unexplained
            && self.early_failure_count == 0
    }

    /// Returns why the session is not framed with full-size segments.
    pub fn get_degradation(&self) -> Option<&'static str> {
        self.degradation
    }

    pub fn set_degradation(&mut self, cause: &'static str) {
        self.degradation = Some(cause);
    }

    pub(super) fn get_segment_limit(&self) -> usize {
        SEGMENT_LIMITS[usize::from(self.size_index)]
    }

    /// Returns a limit if streams stall although their handshakes pass, as in an MTU black hole. A stream is
    /// replaced before the kernel would lower its MSS.
    pub(super) fn get_mss_limit(&self) -> Option<u16> {
        (self.stream_stall_count >= 2).then_some(BLACK_HOLE_MSS)
    }

    /// Records the end of any path.
    pub(super) fn count_stream_stall(&mut self, is_stalled_stream: bool, is_early: bool) {
        self.stream_stall_count = match (is_stalled_stream, is_early) {
            (true, true) => self.stream_stall_count.saturating_add(1),
            (true, false) => 1,
            (false, _) => 0,
        };
    }

    /// A probe that passes and yields a failing flow interrupts the traffic, so those back off further.
    pub(super) fn get_probe_interval(&self) -> Nanos {
        let double = |count: u8| MIN_PROBE_INTERVAL_NS << count.min(8);
        (double(self.failed_probe_count).min(MAX_PROBE_INTERVAL_NS))
            .max(double(self.early_failure_count).min(5 * MAX_PROBE_INTERVAL_NS))
    }

    pub(super) fn handle_path_opened(&mut self, kind: PathKind, is_initiator: bool) {
        (self.failed_probe_count, self.misrouted_probe_count) = (0, 0);
        self.is_replacement = std::mem::take(&mut self.is_flow_failure_unexplained);
        let size_index = std::mem::take(&mut self.size_index);
        if kind == PathKind::Framed {
            self.block_score = 0;
            self.degradation =
                (size_index > 0).then_some("full-size segments are dropped or split");
        } else if !is_initiator {
            self.degradation
                .get_or_insert("the peer connected over kernel TCP");
        }
    }

    pub(super) fn handle_flow_failed(&mut self, now: Nanos, loss: PathLoss, is_early: bool) {
        self.is_flow_failure_unexplained = true;
        self.fallback_until = now + FALLBACK_LIFETIME_NS;
        self.early_failure_count = if is_early {
            self.early_failure_count.saturating_add(1)
        } else {
            0
        };
        if loss == PathLoss::TagsFailed || self.early_failure_count >= MAX_TAGGED_EARLY_FAILURES {
            self.tags_blocked_until = now + TAG_PENALTY_NS;
        }
        if !self.allows_framing(now) {
            self.set_degradation(FAILING_FLOWS);
        }
    }

    /// Handles a flow that worked until an eviction or a reconnect ended it.
    pub(super) fn handle_flow_finished(&mut self) {
        self.early_failure_count = 0;
    }

    /// Handles a flow that passed its verification and then made no lasting progress. If it was a replacement,
    /// there is no time for a third.
    pub(super) fn handle_unusable_flow(&mut self) {
        if self.is_replacement {
            self.early_failure_count = self.early_failure_count.max(MAX_TAGGED_EARLY_FAILURES + 1);
            self.set_degradation(FAILING_FLOWS);
        }
    }

    /// Returns whether a segment size remains to be tried.
    pub fn handle_dial_failed(
        &mut self,
        now: Nanos,
        failure: DialFailure,
        is_distant: bool,
    ) -> bool {
        if matches!(
            failure,
            DialFailure::SegmentTooLarge
                | DialFailure::FramingBlocked
                | DialFailure::SlowVerification
        ) {
            self.fallback_until = now + FALLBACK_LIFETIME_NS;
        }
        match failure {
            DialFailure::Lost(PathLoss::Rejected(Rejection::UseTcp)) => {
                self.rejected_until = now + REDIAL_NS
            }
            DialFailure::SegmentTooLarge
                if usize::from(self.size_index) + 1 < SEGMENT_LIMITS.len() =>
            {
                self.size_index += 1;
                return true;
            }
            DialFailure::SegmentTooLarge => {
                self.block_score = MAX_BLOCK_SCORE;
                self.set_degradation("segments are dropped or split at every size");
            }
            DialFailure::FramingBlocked => {
                self.block_score = self.block_score.saturating_add(
                    BLOCKED_HANDSHAKE_SCORE
                        * (1 + u8::from(self.is_flow_failure_unexplained || is_distant)),
                );
                self.set_degradation(
                    "kernel TCP passes, and a firewall or a proxy stops framed segments",
                );
            }
            DialFailure::SlowVerification => {
                self.block_score = self.block_score.saturating_add(if is_distant {
                    MAX_BLOCK_SCORE
                } else {
                    SLOW_HANDSHAKE_SCORE
                });
                self.set_degradation("the framed handshake is slow and gets no answer");
            }
            // This side has ended the handshake, which shows nothing about kernel TCP.
            DialFailure::Lost(PathLoss::Revoked) => {}
            DialFailure::Unanswered | DialFailure::Lost(_) => self.handle_tcp_failure(),
            _ => {}
        }
        false
    }

    /// Withdraws the verdict on a flow whose verification has timed out.
    pub fn handle_late_answer(&mut self) {
        self.block_score = 0;
    }

    /// Records that kernel TCP fails too, which explains the last flow's end.
    pub fn handle_tcp_failure(&mut self) {
        self.stream_stall_count = 0;
        self.is_flow_failure_unexplained = false;
        self.early_failure_count = self.early_failure_count.saturating_sub(1);
    }

    pub(super) fn handle_probe_failed(&mut self, is_misrouted: bool) {
        self.size_index = 0;
        if is_misrouted && self.misrouted_probe_count < MAX_PROMPT_MISROUTED_PROBES {
            self.misrouted_probe_count += 1;
        } else {
            self.failed_probe_count = self.failed_probe_count.saturating_add(1);
        }
    }
}
