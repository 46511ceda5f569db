//! What the rule reads besides its own queue, and the causes of its refusals.

use crate::Nanos;
use crate::stats::Counters;

/// Why the rule refuses a message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OverloadCause {
    /// The demand has exceeded the capacity until the wait was too long.
    Growth,
    /// Messages wait for half of this one's timeout, and it would expire.
    Expiry,
    /// The queue is at the limit of an overload that one of the others has started.
    Limit,
}

impl OverloadCause {
    pub fn count_refusal(self, counters: &mut Counters) {
        counters.refused_queue_delay += 1;
        counters.overloads_by_growth += u64::from(self == Self::Growth);
        counters.overloads_by_expiry += u64::from(self == Self::Expiry);
    }
}

/// What the rule reads of its engine.
#[derive(Clone, Copy, Default)]
pub struct SenderState {
    /// When the engine last resumed after a pause.
    pub resumed_at: Option<Nanos>,
    /// The short sends without an outcome to all peers, if this engine counts them, or for a long message the session's sends.
    pub open_count: Option<usize>,
}

/// What the rule reads of its session and engine.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub sender: SenderState,
    pub is_long: bool,
    pub min_rtt_ns: Nanos,
    /// Whether a switch or an engine has recently reported congestion.
    pub is_marked: bool,
}
