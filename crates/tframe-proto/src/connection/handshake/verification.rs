//! An initiator's check that its new flow passes the network.
//!
//! Each side's flow starts with a full-size record. The check succeeds once both have passed, and a
//! segment has had a header that no proxy forwards. It runs before `Bind`, or beside the first messages.

use crate::Nanos;
use crate::connection::failure::DialFailure;
use crate::path::{Flow, Path};
use crate::timeouts::{FRAMING_ATTEMPT_NS, VERIFICATION_TIMEOUT_NS};
use crate::wire::frame::Frame;

/// Further records with which an initiator asks for an empty segment. A retransmission may answer one.
const MAX_ACK_REQUESTS: u8 = 3;
/// A session's flow is polled at this interval, so that its input needs no further test.
const POLL_INTERVAL_NS: Nanos = VERIFICATION_TIMEOUT_NS / (MAX_ACK_REQUESTS as Nanos + 1);

pub struct Verification {
    pub deadline: Nanos,
    /// An earlier deadline, which the peer's first answer removes.
    pub(super) answer_deadline: Nanos,
    /// When the check first timed out.
    pub overdue_since: Option<Nanos>,
    started_at: Nanos,
    polled_at: Nanos,
    /// Whether `FRAMING_ATTEMPT_NS` has shortened the wait.
    is_slow: bool,
    ack_request_count: u8,
}

impl Verification {
    /// Starts after an exchange of hellos that took `hello_ns`.
    pub(super) fn new(now: Nanos, hello_ns: Nanos) -> Self {
        let timeout_ns = (3 * hello_ns).min(FRAMING_ATTEMPT_NS.saturating_sub(hello_ns));
        Self {
            deadline: now + timeout_ns.max(VERIFICATION_TIMEOUT_NS),
            answer_deadline: Nanos::MAX,
            overdue_since: None,
            started_at: now,
            polled_at: now,
            is_slow: 4 * hello_ns > FRAMING_ATTEMPT_NS,
            ack_request_count: 0,
        }
    }

    /// Returns when the owner of a session's flow calls `poll_flow` again.
    #[inline]
    pub fn get_poll_time(&self) -> Nanos {
        self.deadline.min(self.polled_at + POLL_INTERVAL_NS)
    }

    /// Returns whether the flow of `path` has passed.
    pub fn poll_flow(&mut self, now: Nanos, path: &mut Path) -> bool {
        self.polled_at = now;
        let rtt_ns = path.get_rtt();
        let Some(flow) = path.get_flow() else {
            return false;
        };
        if flow.has_received_framed_header() {
            self.answer_deadline = Nanos::MAX;
        }
        if !flow.has_exchanged_full_segments() {
            // Part of a record shows that the peer runs, so only retransmissions are awaited.
            if flow.has_received_bad_record() {
                self.deadline = (now + VERIFICATION_TIMEOUT_NS / 4 + 8 * rtt_ns).min(self.deadline);
            }
            return false;
        }
        if flow.has_received_framed_header() {
            return true;
        }
        // The responder's records carried its acknowledgments, under a rewritten window. It answers
        // another record with an empty segment.
        if self.ack_request_count < MAX_ACK_REQUESTS && path.is_flushed() {
            self.ack_request_count += 1;
            path.push_handshake_frame(Frame::Padding, 0);
        }
        false
    }

    /// Returns whether the flow has had no answer for half of the shortest timeout.
    pub fn is_silent(&self, now: Nanos, path: &Path) -> bool {
        now >= self.started_at + VERIFICATION_TIMEOUT_NS / 2
            && (path.get_flow()).is_some_and(|flow| !flow.has_received_framed_header())
    }

    /// Returns why the check has not succeeded by its deadline.
    pub fn explain_timeout(&self, now: Nanos, path: &Path) -> DialFailure {
        let has_answer = (path.get_flow()).is_some_and(Flow::has_received_framed_header);
        // A late timer means that this process did not run, and answers may be waiting.
        if (self.is_slow && !has_answer) || now > self.deadline + VERIFICATION_TIMEOUT_NS / 2 {
            DialFailure::SlowVerification
        } else if has_answer {
            DialFailure::SegmentTooLarge
        } else {
            DialFailure::FramingBlocked
        }
    }
}
