//! Delays that start from the link's stated rate, which is an upper bound and may be unknown.

use crate::timeouts::MAX_PROMPT_DELAY_NS;
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// A 1,000-to-1 incast of full segments, with a margin.
const INCAST_BYTES: u64 = 2_500_000;
/// What a loaded host typically sends between a request and its reply.
const REPLY_BACKLOG_BYTES: u64 = 75_000;
/// The rate to assume when none is stated.
const DEFAULT_BITS_PER_SECOND: u64 = 6_000_000_000;

fn compute_wire_time(bytes: u64, bits_per_second: Option<u64>) -> Nanos {
    bytes * 8 * SECOND / bits_per_second.unwrap_or(DEFAULT_BITS_PER_SECOND).max(1)
}

/// Returns a new flow's probe allowance: the time in which an incast drains, plus a random part so
/// that flows that lose packets together probe apart.
pub fn pick_probe_allowance(bits_per_second: Option<u64>, random: &mut fastrand::Rng) -> Nanos {
    let drain_ns =
        compute_wire_time(INCAST_BYTES, bits_per_second).clamp(800 * MICROSECOND, 10 * MILLISECOND);
    drain_ns + random.u64(..drain_ns * 3 / 4)
}

/// Returns how long an acknowledgment or a receipt waits for a prompt reply.
pub fn compute_prompt_delay(bits_per_second: Option<u64>) -> Nanos {
    compute_wire_time(REPLY_BACKLOG_BYTES, bits_per_second)
        .clamp(24 * MICROSECOND, MAX_PROMPT_DELAY_NS)
}
