//! When an engine is lent, and when its borrower does not keep up.

use tframe_proto::Nanos;

const MILLISECOND: Nanos = 1_000_000;
/// Work that waits longer than this counts as lag.
const MAX_DELAY_NS: Nanos = MILLISECOND;
/// One turn adds at most this much lag, so that a single preemption ends no loan.
const MAX_LAG_PER_TURN_NS: Nanos = 2 * MILLISECOND;
const MAX_LAG_NS: Nanos = 4 * MAX_LAG_PER_TURN_NS;
/// Time without lag removes this fraction of its length.
const RECOVERY_DIVISOR: Nanos = 8;
const TRAFFIC_INTERVAL_NS: Nanos = 4 * MILLISECOND;
/// Long data per interval, 2 Gb/s, that takes a large share of a thread.
const MAX_LONG_BYTES: u64 = 1 << 20;
/// A short message with its padding has fewer bytes.
const BYTES_PER_SHORT_MESSAGE: u64 = 2048;
const MIN_BACKOFF_NS: Nanos = 100 * MILLISECOND;
const MAX_BACKOFF_NS: Nanos = 64 * MIN_BACKOFF_NS;
/// A loan that has lasted this long resets the back-off.
const STABLE_LOAN_NS: Nanos = 2000 * MILLISECOND;

/// Measures whether a borrower leaves the engine's work waiting.
#[derive(Default)]
pub(super) struct LagMeter {
    behind_since: Option<Nanos>,
    turn_end: Nanos,
    lag_ns: Nanos,
}

impl LagMeter {
    /// Records a turn that was due at `due_at`. Returns whether the loan must end.
    pub(super) fn record_turn(&mut self, due_at: Nanos, now: Nanos, has_backlog: bool) -> bool {
        let delay_ns = now - *self.behind_since.get_or_insert(due_at);
        let elapsed_ns = now - std::mem::replace(&mut self.turn_end, now);
        if delay_ns > MAX_DELAY_NS {
            self.lag_ns += delay_ns.min(elapsed_ns).min(MAX_LAG_PER_TURN_NS);
        } else {
            self.lag_ns = self.lag_ns.saturating_sub(elapsed_ns / RECOVERY_DIVISOR);
        }
        self.behind_since.take_if(|_| !has_backlog);
        self.lag_ns >= MAX_LAG_NS
    }
}

/// Measures an engine's long data.
#[derive(Default)]
pub(super) struct TrafficMeter {
    interval_end: Nanos,
    /// The bytes and the messages before the interval.
    start: (u64, u64),
}

impl TrafficMeter {
    /// Takes the engine's totals, and returns whether the long data deserves its own thread.
    pub(super) fn is_heavy(&mut self, now: Nanos, byte_count: u64, message_count: u64) -> bool {
        if now >= self.interval_end {
            (self.interval_end, self.start) =
                (now + TRAFFIC_INTERVAL_NS, (byte_count, message_count));
        }
        byte_count - self.start.0
            > MAX_LONG_BYTES + (message_count - self.start.1) * BYTES_PER_SHORT_MESSAGE
    }
}

/// Spaces the loans of an engine whose borrowers fail.
#[derive(Default)]
pub(crate) struct LendingSchedule {
    attempt_at: Nanos,
    backoff_ns: Nanos,
    /// The engine's busy time when the back-off began.
    busy_ns: Nanos,
}

impl LendingSchedule {
    /// Returns whether to offer the engine, whose busy time is `busy_ns`.
    #[inline]
    pub(crate) fn begin_attempt(&mut self, now: Nanos, busy_ns: Nanos) -> bool {
        if now < self.attempt_at {
            return false;
        }
        // Each failed loan delays messages, so a load that has outgrown its borrower must fall first.
        let is_loaded = self.backoff_ns == MAX_BACKOFF_NS
            && busy_ns - std::mem::replace(&mut self.busy_ns, busy_ns) > MAX_BACKOFF_NS / 2;
        self.attempt_at = now
            + if is_loaded {
                MAX_BACKOFF_NS
            } else {
                MIN_BACKOFF_NS / 10
            };
        !is_loaded
    }

    /// Returns whether the last three loans have failed.
    pub(crate) fn has_failed_repeatedly(&self) -> bool {
        self.backoff_ns >= 16 * MIN_BACKOFF_NS
    }

    pub(crate) fn record_failure(&mut self, now: Nanos, busy_ns: Nanos) {
        if now >= self.attempt_at + STABLE_LOAN_NS {
            self.backoff_ns = 0;
        }
        self.backoff_ns = (4 * self.backoff_ns).clamp(MIN_BACKOFF_NS, MAX_BACKOFF_NS);
        (self.attempt_at, self.busy_ns) = (now + self.backoff_ns, busy_ns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of the turn that ends the loan, if one of 1,000 does.
    fn find_last_turn(
        interval_ns: Nanos,
        get_delay: impl Fn(u64) -> Nanos,
        has_backlog: bool,
    ) -> Option<u64> {
        let (mut meter, mut now) = (LagMeter::default(), 0);
        (1..=1000).find(|&number| {
            now += interval_ns + get_delay(number);
            meter.record_turn(now - get_delay(number), now, has_backlog)
        })
    }

    #[test]
    fn repeated_delays_or_a_standing_backlog_end_a_loan_and_rare_delays_do_not() {
        assert_eq!(find_last_turn(0, |_| 5 * MILLISECOND, false), Some(4));
        assert!(find_last_turn(100_000, |_| 0, true).is_some_and(|number| number < 100));
        let get_rare_delay = |number| u64::from(number % 50 == 0) * 5 * MILLISECOND;
        assert_eq!(find_last_turn(MILLISECOND, get_rare_delay, false), None);
    }

    #[test]
    fn only_long_data_is_heavy_traffic() {
        let mut meter = TrafficMeter::default();
        assert!(!meter.is_heavy(0, 0, 0));
        assert!(!meter.is_heavy(MILLISECOND, 4 << 20, 4000));
        assert!(meter.is_heavy(2 * MILLISECOND, 16 << 20, 4003));
    }

    #[test]
    fn failed_loans_back_off_and_stop_until_the_load_falls() {
        let mut schedule = LendingSchedule::default();
        let attempt_times_ms = Vec::from_iter((0..30_000).filter(|time_ms| {
            let now = time_ms * MILLISECOND;
            let busy_ns = now.min(20_000 * MILLISECOND);
            schedule
                .begin_attempt(now, busy_ns)
                .then(|| schedule.record_failure(now, busy_ns))
                .is_some()
        }));
        assert_eq!(attempt_times_ms, [0, 100, 500, 2100, 27_700]);
    }
}
