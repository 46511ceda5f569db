//! Whether a thread without work polls or sleeps. See `journal/library-polling.md`.

use tframe_proto::Nanos;

/// The interval at which credit is renewed and the CPU is checked.
const PERIOD_NS: Nanos = 100_000_000;
/// A wait is short up to this fraction of the spin limit, and full credit is this many spin limits.
const CREDIT_RATIO: Nanos = 5;
/// Each message adds this to the credit, since a wait between large batches costs little per message.
const MESSAGE_CREDIT_NS: Nanos = 4_000;
/// The CPU is contended if the thread waited for it this long, and for an eighth of its run time.
const MIN_RUN_DELAY_NS: Nanos = 1_000_000;
/// The kernel's timers are too coarse for shorter sleeps, such as those of pacing.
const MIN_SLEEP_NS: Nanos = 20_000;
const MAX_BACKOFF_NS: Nanos = 64 * PERIOD_NS;

/// The scheduler's totals for a thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// Time on a CPU.
    pub run_ns: Nanos,
    /// Time in which it was runnable, and waited behind other threads or for a CPU quota.
    pub run_delay_ns: Nanos,
}

impl ThreadTimes {
    /// Returns the calling thread's, or zeros if the kernel does not report them.
    pub fn read() -> Self {
        use std::io::Read;
        let mut buffer = [0; 64];
        _ = std::fs::File::open("/proc/thread-self/schedstat")
            .and_then(|mut file| file.read(&mut buffer));
        let mut fields = str::from_utf8(&buffer).unwrap_or_default().split(' ');
        let mut parse_field = || {
            fields
                .next()
                .and_then(|field| field.parse().ok())
                .unwrap_or(0)
        };
        Self {
            run_ns: parse_field(),
            run_delay_ns: parse_field(),
        }
    }
}

/// Lets a thread spin while most of its idle time is in short waits, and nothing else needs its CPU.
///
/// Short waits add their length to a credit and long ones subtract theirs. Threads that wait for
/// each other have long waits as long as any of them sleeps, so all get new credit at the same time.
pub struct SpinPolicy {
    limit_ns: Nanos,
    credit_ns: Nanos,
    /// Added to the time, it gives a clock that hosts share.
    clock_offset_ns: Nanos,
    period_end: Nanos,
    /// Waits in the current period.
    wait_count: u64,
    times: Option<ThreadTimes>,
    /// The CPU counts as contended until then.
    backoff_end: Nanos,
    backoff_ns: Nanos,
    /// The start of the current wait, and the end of its spin.
    wait: Option<(Nanos, Nanos)>,
}

impl SpinPolicy {
    /// Returns a policy that spins for at most `limit_ns` per wait.
    pub fn new(limit_ns: Nanos, clock_offset_ns: Nanos) -> Self {
        Self {
            limit_ns,
            credit_ns: 0,
            clock_offset_ns,
            period_end: 0,
            wait_count: 0,
            times: None,
            backoff_end: 0,
            backoff_ns: 0,
            wait: Some((0, 0)),
        }
    }

    /// Returns the policy that `config` asks for, or `None` for a thread that never sleeps.
    pub fn from_config(config: &crate::Config) -> Option<Self> {
        (!config.busy_poll)
            .then(|| Self::new(config.spin_us * 1000, crate::clock::read_real_time_offset()))
    }

    /// Returns from when a thread without work sleeps instead of polling. It must run again at `wake_time`.
    #[inline]
    pub fn compute_sleep_time(
        &mut self,
        now: Nanos,
        wake_time: Nanos,
        read_times: impl FnOnce() -> ThreadTimes,
    ) -> Option<Nanos> {
        let spin_end = self.begin_wait(now, read_times).max(now);
        (wake_time >= spin_end + self.limit_ns.min(MIN_SLEEP_NS)).then_some(spin_end)
    }

    /// Returns the longest spin.
    pub fn get_limit(&self) -> Nanos {
        self.limit_ns
    }

    /// Begins a wait unless one is in progress, and returns when its spin ends.
    #[inline]
    pub fn begin_wait(&mut self, now: Nanos, read_times: impl FnOnce() -> ThreadTimes) -> Nanos {
        if let Some((_, spin_end)) = self.wait {
            return spin_end;
        }
        if now >= self.period_end && self.limit_ns > 0 {
            self.begin_period(now, read_times());
        }
        self.wait_count += 1;
        let may_spin = self.credit_ns >= self.limit_ns && now >= self.backoff_end;
        self.wait
            .insert((now, now + if may_spin { self.limit_ns } else { 0 }))
            .1
    }

    /// Records that the thread has sent or received `count` messages.
    #[inline(always)]
    pub fn record_messages(&mut self, count: u64) {
        self.credit_ns =
            (self.credit_ns + count * MESSAGE_CREDIT_NS).min(self.limit_ns * CREDIT_RATIO);
    }

    /// Records that the thread has work.
    #[inline(always)]
    pub fn end_wait(&mut self, now: Nanos) {
        let Some((start, _)) = self.wait else { return };
        self.wait = None;
        let wait_ns = now.saturating_sub(start);
        self.credit_ns = if wait_ns <= self.limit_ns / CREDIT_RATIO {
            (self.credit_ns + wait_ns).min(self.limit_ns * CREDIT_RATIO)
        } else {
            self.credit_ns.saturating_sub(wait_ns.min(self.limit_ns))
        };
    }

    #[cold]
    fn begin_period(&mut self, now: Nanos, times: ThreadTimes) {
        let is_after_pause = now >= self.period_end + PERIOD_NS / 10;
        self.period_end = now + PERIOD_NS - now.wrapping_add(self.clock_offset_ns) % PERIOD_NS;
        // Threads that wait for each other have at least one wait per spin limit and wake-up.
        if std::mem::take(&mut self.wait_count) * 2 * self.limit_ns >= PERIOD_NS || is_after_pause {
            self.credit_ns = self.limit_ns * CREDIT_RATIO;
        }
        let previous = self.times.replace(times).unwrap_or(times);
        let run_ns = times.run_ns.saturating_sub(previous.run_ns);
        if times.run_delay_ns.saturating_sub(previous.run_delay_ns)
            > MIN_RUN_DELAY_NS.max(run_ns / 8)
        {
            if now >= self.backoff_end {
                self.backoff_ns = (4 * self.backoff_ns).clamp(PERIOD_NS, MAX_BACKOFF_NS);
            }
            self.backoff_end = self.period_end + self.backoff_ns - PERIOD_NS;
        } else if now >= self.backoff_end {
            self.backoff_ns -= self.backoff_ns / 4;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK_NS: Nanos = 5_000;
    const SECOND: Nanos = 1_000_000_000;

    struct Thread {
        policy: SpinPolicy,
        now: Nanos,
        times: ThreadTimes,
        batch_length: u64,
    }

    impl Thread {
        fn new() -> Self {
            Self {
                policy: SpinPolicy::new(200_000, 0),
                now: SECOND,
                times: ThreadTimes::default(),
                batch_length: 2,
            }
        }

        /// Alternates work and waits of `wait_ns` beside `competitor_count` busy threads, and returns
        /// the percentage of the time that it spins.
        fn measure_spinning(
            &mut self,
            duration_ns: Nanos,
            wait_ns: Nanos,
            competitor_count: u64,
        ) -> u64 {
            let (end, mut total_ns) = (self.now + duration_ns, 0);
            while self.now < end {
                self.policy.end_wait(self.now);
                self.policy.record_messages(self.batch_length);
                self.now += WORK_NS;
                let spin_ns =
                    wait_ns.min(self.policy.begin_wait(self.now, || self.times) - self.now);
                self.times.run_ns += WORK_NS + spin_ns;
                self.times.run_delay_ns += spin_ns * competitor_count;
                self.now += wait_ns + spin_ns * competitor_count;
                total_ns += spin_ns;
            }
            total_ns * 100 / duration_ns
        }
    }

    #[test]
    fn a_thread_spins_through_short_waits_only() {
        let mut thread = Thread::new();
        assert!(thread.measure_spinning(SECOND, 95_000, 0) <= 1);
        assert!(thread.measure_spinning(SECOND, 20_000, 0) >= 79);
        assert_eq!(thread.measure_spinning(SECOND, 995_000, 0), 0);
    }

    #[test]
    fn a_thread_spins_between_large_batches() {
        let mut thread = Thread {
            batch_length: 64,
            ..Thread::new()
        };
        assert!(thread.measure_spinning(SECOND, 95_000, 0) >= 94);
    }

    #[test]
    fn a_thread_does_not_spin_while_its_cpu_is_contended() {
        let mut thread = Thread::new();
        assert!(thread.measure_spinning(20 * SECOND, 20_000, 1) <= 1);
        thread.measure_spinning(MAX_BACKOFF_NS, 20_000, 0);
        assert!(thread.measure_spinning(SECOND, 20_000, 0) >= 79);
    }

    #[test]
    fn threads_on_different_hosts_get_new_credit_at_the_same_time() {
        let shared_times = [0, 12_345_678].map(|clock_offset_ns| {
            let mut policy = SpinPolicy::new(200_000, clock_offset_ns);
            let spins = |shared_time: &Nanos| {
                let now = shared_time - clock_offset_ns;
                policy.end_wait(now);
                policy.begin_wait(now, ThreadTimes::default) > now
            };
            (SECOND..2 * SECOND)
                .step_by(150_000)
                .filter(spins)
                .collect::<Vec<_>>()
        });
        assert!(shared_times[0].len() >= 50);
        assert_eq!(shared_times[0], shared_times[1]);
    }
}
