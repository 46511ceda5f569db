//! Which messages fail at once because of what the last dials found.

use crate::timeouts::UNAVAILABLE_NS;
use crate::{FailureReason, Nanos};

/// Which of the peer's messages fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageFailure {
    All(FailureReason),
    /// Those that asked to fail fast, as unreachable.
    FailFast,
}

#[derive(Default)]
pub struct Availability {
    /// The reason with which every message fails, and until when.
    fatal_failure: Option<(FailureReason, Nanos)>,
    /// Until this time fail-fast messages do not wait for a dial. A process that is starting or
    /// exiting holds its port without answering, so a dial can take long to fail.
    unavailable_until: Nanos,
    due_failure: Option<MessageFailure>,
}

impl Availability {
    /// Records that the peer is down, and returns which of the waiting messages fail.
    pub fn record_failure(
        &mut self,
        now: Nanos,
        fatal_failure: Option<(FailureReason, Nanos)>,
    ) -> MessageFailure {
        *self = Self {
            fatal_failure,
            unavailable_until: now + UNAVAILABLE_NS,
            due_failure: None,
        };
        fatal_failure.map_or(MessageFailure::FailFast, |(reason, _)| {
            MessageFailure::All(reason)
        })
    }

    /// Handles a new message. Returns whether to dial without waiting for the backoff, because a
    /// closed port answers at once.
    pub fn handle_request(&mut self, now: Nanos) -> bool {
        let expired = self.fatal_failure.take_if(|(_, until)| now >= *until);
        self.due_failure = match self.fatal_failure {
            Some((reason, _)) => Some(MessageFailure::All(reason)),
            None => (now < self.unavailable_until).then_some(MessageFailure::FailFast),
        };
        matches!(expired, Some((FailureReason::Unreachable, _)))
    }

    #[inline]
    pub fn has_due_failure(&self) -> bool {
        self.due_failure.is_some()
    }

    pub fn take_due_failure(&mut self) -> Option<MessageFailure> {
        self.due_failure.take()
    }
}
