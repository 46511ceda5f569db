//! The rate at which a path delivers bytes that need no grant.
//!
//! Many senders can fill a switch's or a kernel's buffers with more such bytes than drain within
//! their timeouts, and nothing is lost until then. So each keeps no more in flight than it delivers
//! in a part of the timeout. The rest waits in the session, which can still refuse it.

use crate::Nanos;
use crate::timeouts::MIN_DRAIN_TIME_NS;

/// This much may always be in flight. Less than half of it is never measured.
const MIN_LIMIT_BYTES: u32 = 4 << 10;
/// Bytes in flight must drain within one part in this many of their timeout.
const TIMEOUT_DIVISOR: u64 = 3;
/// While the limit is far, there are at most this many measurements per timeout.
const MEASUREMENTS_PER_TIMEOUT: u64 = 32;

const RATE_SHIFT: u32 = 24;

pub struct DrainRate {
    /// The start of the current or last measurement.
    started_at: Nanos,
    /// The bytes that were in flight then, or 0 if that measurement has ended.
    measured_bytes: u32,
    /// Bytes per `1 << RATE_SHIFT` nanoseconds.
    scaled_rate: u32,
}

impl DrainRate {
    pub fn new() -> Self {
        Self {
            started_at: 0,
            measured_bytes: 0,
            scaled_rate: u32::MAX,
        }
    }

    #[inline(always)]
    pub fn get_measured_bytes(&self) -> u32 {
        self.measured_bytes
    }

    /// Returns whether `in_flight` starts no measurement, and leaves room for any short record.
    #[inline(always)]
    pub fn is_negligible(in_flight: u32) -> bool {
        const { assert!(super::MAX_SHORT_RECORD_BYTES as u32 <= MIN_LIMIT_BYTES / 2) };
        in_flight < MIN_LIMIT_BYTES / 2
    }

    /// Returns the most bytes with `timeout_ns` to have in flight. The limit covers two round trips
    /// of `min_rtt_ns`, so it shrinks only in a queue.
    fn compute_limit(&self, timeout_ns: Nanos, min_rtt_ns: Nanos) -> u32 {
        if self.scaled_rate == u32::MAX {
            return u32::MAX;
        }
        let drain_ns = (timeout_ns / TIMEOUT_DIVISOR).max(MIN_DRAIN_TIME_NS) + 2 * min_rtt_ns;
        let bytes = drain_ns.saturating_mul(self.scaled_rate.into()) >> RATE_SHIFT;
        bytes.clamp(MIN_LIMIT_BYTES.into(), u32::MAX.into()) as u32
    }

    /// Returns how many bytes with `timeout_ns` may be added to `in_flight`, and whether a
    /// measurement of those in flight has just started.
    #[inline(always)]
    pub fn admit_bytes(
        &mut self,
        now: Nanos,
        in_flight: u32,
        timeout_ns: Nanos,
        min_rtt_ns: Nanos,
    ) -> (usize, bool) {
        let limit = self.compute_limit(timeout_ns, min_rtt_ns);
        let is_starting = !Self::is_negligible(in_flight)
            && self.measured_bytes == 0
            && (in_flight >= limit / 2
                || now >= self.started_at + timeout_ns / MEASUREMENTS_PER_TIMEOUT);
        if is_starting {
            (self.started_at, self.measured_bytes) = (now, in_flight);
        }
        (limit.saturating_sub(in_flight) as usize, is_starting)
    }

    /// Ends the measurement, if any, once its bytes have arrived. Returns their number.
    pub fn finish_measurement(&mut self, now: Nanos) -> u32 {
        if self.measured_bytes > 0 {
            let elapsed_ns = now.saturating_sub(self.started_at).max(1);
            let rate = (u64::from(self.measured_bytes) << RATE_SHIFT).div_ceil(elapsed_ns);
            self.scaled_rate = rate.try_into().unwrap_or(u32::MAX);
        }
        std::mem::take(&mut self.measured_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};

    /// Returns the rate after `bytes` took `duration` to drain.
    fn measure_rate(bytes: u32, duration: Nanos) -> DrainRate {
        let mut rate = DrainRate::new();
        assert!(rate.admit_bytes(SECOND, bytes, SECOND, 0).1);
        assert!(!rate.admit_bytes(SECOND, bytes, SECOND, 0).1);
        assert_eq!(rate.finish_measurement(SECOND + duration), bytes);
        rate
    }

    #[test]
    fn a_queue_limits_only_messages_that_would_expire_in_it() {
        let mut rate = measure_rate(100_000, 100 * MILLISECOND);
        assert_eq!(
            rate.admit_bytes(2 * SECOND, 0, 60 * MILLISECOND, 0).0,
            20_000
        );
        assert!(rate.admit_bytes(2 * SECOND, 0, 5 * SECOND, 0).0 > 1 << 20);
    }

    #[test]
    fn distance_is_no_queue() {
        let mut rate = measure_rate(100_000, 20 * MILLISECOND);
        assert!(
            rate.admit_bytes(2 * SECOND, 0, 30 * MILLISECOND, 20 * MILLISECOND)
                .0
                > 200_000
        );
    }

    #[test]
    fn a_path_at_its_limit_is_always_being_measured() {
        let mut rate = measure_rate(3000, SECOND);
        assert_eq!(rate.admit_bytes(SECOND, 3000, SECOND, 0), (1096, true));
    }
}
