//! Delay in hosts, which sending less does not remove. Windows and pacing cover it, so that only
//! delay in the network counts as congestion.

use std::ops::RangeInclusive;

use crate::{MICROSECOND, MILLISECOND, Nanos};

/// One sample counts as at most eight times the mean, within this range. A single pause of a
/// process says nothing about the next delay.
const SAMPLE_LIMIT_NS: RangeInclusive<Nanos> = 100 * MICROSECOND..=20 * MILLISECOND;

/// Windows cover at most two intervals of common interrupt moderation, one in each host.
const MAX_INTERRUPT_DELAY_NS: Nanos = 100 * MICROSECOND;
const INTERRUPT_SAMPLE_COUNT: usize = 32;

/// The mean time from when work is due until an engine runs it.
#[derive(Default)]
pub struct HostDelay {
    mean_ns: Nanos,
}

impl HostDelay {
    pub fn get_mean(&self) -> Nanos {
        self.mean_ns
    }

    #[inline]
    pub fn add_sample(&mut self, delay: Nanos) {
        let limit = (8 * self.mean_ns).clamp(*SAMPLE_LIMIT_NS.start(), *SAMPLE_LIMIT_NS.end());
        self.mean_ns = (7 * self.mean_ns + delay.min(limit)) / 8;
    }
}

/// Decides when a sender tells a peer how long its grants wait between arrival and processing.
#[derive(Default)]
pub struct HoldingTimeReporter {
    reported_ns: u32,
}

impl HoldingTimeReporter {
    /// Returns whether to report `holding_ns`: if it differs from the last report by a quarter, and
    /// by more than `resolution_ns`.
    pub fn update_report(&mut self, holding_ns: Nanos, resolution_ns: Nanos) -> bool {
        let reported_ns = Nanos::from(self.reported_ns);
        let is_due = holding_ns.abs_diff(reported_ns) > resolution_ns.max(reported_ns / 4);
        if is_due {
            self.reported_ns = holding_ns.try_into().unwrap_or(u32::MAX);
        }
        is_due
    }
}

/// The delay of interrupt moderation. It precedes a software timestamp, so it appears as a network
/// delay on all paths at all times. Congestion affects some paths some of the time.
#[derive(Default)]
pub struct InterruptDelay {
    samples: [u32; INTERRUPT_SAMPLE_COUNT],
    next_index: usize,
    lower_quartile_ns: Nanos,
}

impl InterruptDelay {
    /// Adds the excess latency of a grant to a peer that had nothing outstanding.
    pub fn add_sample(&mut self, delay: Nanos) {
        self.samples[self.next_index] = delay.try_into().unwrap_or(u32::MAX);
        self.next_index = (self.next_index + 1) % INTERRUPT_SAMPLE_COUNT;
        let mut sorted = self.samples;
        self.lower_quartile_ns =
            (*sorted.select_nth_unstable(INTERRUPT_SAMPLE_COUNT / 4 - 1).1).into();
    }

    /// Returns the delay that windows cover. Grants themselves can cause `threshold_ns`.
    pub fn get_tolerance(&self, threshold_ns: Nanos) -> Nanos {
        // On a slow link, the slack covers the interrupts.
        if self.lower_quartile_ns <= threshold_ns || threshold_ns > MAX_INTERRUPT_DELAY_NS / 2 {
            return 0;
        }
        // The lower quartile waits for one interrupt, and a whole window for two or three.
        (4 * self.lower_quartile_ns).min(MAX_INTERRUPT_DELAY_NS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn one_pause_barely_changes_the_host_delay_and_repeated_delays_do() {
        let mut delay = HostDelay::default();
        delay.add_sample(SECOND);
        assert!(delay.get_mean() < 20 * MICROSECOND);
        (0..50).for_each(|_| delay.add_sample(3 * MILLISECOND));
        assert!(delay.get_mean() > 2900 * MICROSECOND);
    }

    #[test]
    fn only_a_changed_holding_time_is_reported() {
        let mut reporter = HoldingTimeReporter::default();
        let reports = [900, 80_000, 90_000, 500, 1000]
            .map(|holding_ns| reporter.update_report(holding_ns, 4000));
        assert_eq!(reports, [false, true, false, true, false]);
    }

    #[test]
    fn delay_on_half_of_the_paths_is_not_interrupt_moderation() {
        for (samples, expected) in [
            ([1000, 40_000], 0),
            ([30_000, 80_000], MAX_INTERRUPT_DELAY_NS),
        ] {
            let mut delay = InterruptDelay::default();
            samples
                .repeat(20)
                .into_iter()
                .for_each(|sample| delay.add_sample(sample));
            assert_eq!(delay.get_tolerance(16_000), expected);
        }
    }
}
