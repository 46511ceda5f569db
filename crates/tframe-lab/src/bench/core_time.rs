//! How a polling core spends its time, measured in a sample of its passes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Quantiles;
use super::report::divide;
use crate::report::{Distribution, Window};

/// One in this many passes is timed. It is prime, so that it does not follow a period of the engine.
const SAMPLE_INTERVAL: u64 = 17;
/// A phase that takes longer delays its core's messages noticeably. An idle one was interrupted.
const LONG_PHASE_NS: u64 = 20_000;

/// A part of a pass of the load loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The engine builds packets, and the device sends them.
    Output,
    /// The engine reads packets and hand-offs, runs timers and queues replies.
    Input,
    /// The application verifies and records a message, and builds its reply.
    Handler,
    /// The application builds scheduled messages, and the engine queues them.
    Submission,
    /// The application compares long messages.
    Verification,
    /// Any of them that found no work.
    Idle,
}

const PHASES: [Phase; 6] = [
    Phase::Output,
    Phase::Input,
    Phase::Handler,
    Phase::Submission,
    Phase::Verification,
    Phase::Idle,
];

/// The sampled passes of one core.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PhaseTimes {
    pass_count: u64,
    /// Indexed by phase.
    total_ns: [u64; PHASES.len()],
    /// The part of `total_ns` in phases of over [`LONG_PHASE_NS`].
    long_ns: [u64; PHASES.len()],
    /// The durations of passes, each weighted by itself.
    pass_durations: Distribution,
}

impl PhaseTimes {
    /// Counts a pass, and returns whether to time it.
    #[inline]
    pub fn count_pass(&mut self) -> bool {
        self.pass_count += 1;
        self.pass_count.is_multiple_of(SAMPLE_INTERVAL)
    }

    /// Records the phases of a timed pass: each with its duration and whether it had work.
    pub fn record_pass(&mut self, phases: &[(Phase, u64, bool)]) {
        let mut pass_ns = 0;
        for &(phase, duration_ns, has_work) in phases {
            let index = if has_work { phase } else { Phase::Idle } as usize;
            self.total_ns[index] += duration_ns;
            self.long_ns[index] += duration_ns * u64::from(duration_ns > LONG_PHASE_NS);
            pass_ns += duration_ns;
        }
        self.pass_durations.record_many(pass_ns, pass_ns);
    }

    /// Returns the figures of the passes in `window`.
    pub fn summarize(&self, window: Window, suspended_ratio: f64) -> CoreTime {
        let sampled_ns = (window.end_ns - window.start_ns) / SAMPLE_INTERVAL;
        let list_shares = |times: [u64; PHASES.len()]| -> BTreeMap<_, _> {
            (PHASES.into_iter().filter(|&phase| phase != Phase::Idle))
                .map(|phase| (phase, divide(times[phase as usize], sampled_ns)))
                .collect()
        };
        // The clock reads lengthen a timed idle pass, so idle time is what work leaves.
        let mut shares = list_shares(self.total_ns);
        shares.insert(Phase::Idle, (1.0 - shares.values().sum::<f64>()).max(0.0));
        let idle_index = Phase::Idle as usize;
        CoreTime {
            shares,
            long_shares: list_shares(self.long_ns),
            interrupted_ratio: divide(self.long_ns[idle_index], self.total_ns[idle_index]),
            suspended_ratio,
            pass_us: (&self.pass_durations).into(),
        }
    }
}

/// How one core of host 0 spent the measured interval.
#[derive(Clone, Debug, Serialize)]
pub struct CoreTime {
    /// The share of the time in each phase.
    pub shares: BTreeMap<Phase, f64>,
    /// The share of the time in phases that took over 20 µs.
    pub long_shares: BTreeMap<Phase, f64>,
    /// The share of the idle time in interruptions of over 20 µs, which strike the other phases alike.
    pub interrupted_ratio: f64,
    /// The share of the time for which the thread had no CPU.
    pub suspended_ratio: f64,
    /// The duration of the pass that runs at a random instant.
    pub pass_us: Quantiles,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sampled_work_is_scaled_to_the_window_and_the_rest_is_idle() {
        let mut times = PhaseTimes::default();
        for _ in 0..10 * SAMPLE_INTERVAL {
            if times.count_pass() {
                times.record_pass(&[
                    (Phase::Output, 10_000, true),
                    (Phase::Input, 40_000, true),
                    (Phase::Submission, 50_000, false),
                ]);
            }
        }
        let window = Window {
            start_ns: 5,
            end_ns: 5 + 10 * SAMPLE_INTERVAL * 100_000,
        };
        let summary = times.summarize(window, 0.0);
        let shares = PHASES.map(|phase| summary.shares[&phase]);
        assert_eq!(shares, [0.1, 0.4, 0.0, 0.0, 0.0, 0.5]);
        assert_eq!(summary.long_shares[&Phase::Output], 0.0);
        assert_eq!(summary.long_shares[&Phase::Input], 0.4);
        assert_eq!(summary.interrupted_ratio, 1.0);
    }
}
