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
    /// Slow round trips less the others, saturating.
    slow_round_trip_count: i8,
    input_at: Nanos,
    /// The share of recent time in which input came without long gaps.
    continuous_share: f64,
    tolerance_ns: Nanos,
}

impl InterruptDelay {
    /// Adds the excess latency of a grant to a peer that had nothing outstanding. Grants themselves can
    /// cause `threshold_ns`.
    pub fn add_sample(&mut self, delay: Nanos, threshold_ns: Nanos) {
        // Moderated input comes in batches. A queue that other processes keep delivers it evenly.
        let delay = if self.continuous_share > 0.5 {
            0
        } else {
            delay
        };
        self.samples[self.next_index] = delay.try_into().unwrap_or(u32::MAX);
        self.next_index = (self.next_index + 1) % INTERRUPT_SAMPLE_COUNT;
        let mut sorted = self.samples;
        let lower_quartile =
            Nanos::from(*sorted.select_nth_unstable(INTERRUPT_SAMPLE_COUNT / 4 - 1).1);
        // On a slow link, the slack covers the interrupts.
        let is_detected =
            lower_quartile > threshold_ns && threshold_ns <= MAX_INTERRUPT_DELAY_NS / 2;
        // The lower quartile waits for one interrupt, and a whole window for two or three.
        self.tolerance_ns = if is_detected {
            (4 * lower_quartile).min(MAX_INTERRUPT_DELAY_NS)
        } else {
            0
        };
    }

    /// Records that the engine has read packets. A gap is long from `threshold_ns`.
    pub fn record_input(&mut self, now: Nanos, threshold_ns: Nanos) {
        let gap_ns = now.saturating_sub(std::mem::replace(&mut self.input_at, now));
        let weight = (gap_ns as f64 / MILLISECOND as f64).min(0.5);
        self.continuous_share +=
            (f64::from(gap_ns <= threshold_ns) - self.continuous_share) * weight;
    }

    /// Adds the excess of any round trip over its path's minimum.
    #[inline(always)]
    pub fn add_round_trip(&mut self, delay: Nanos, threshold_ns: Nanos) {
        let count = &mut self.slow_round_trip_count;
        if delay > threshold_ns {
            *count = count.saturating_add(1);
        } else if *count != i8::MIN {
            *count -= 1;
        }
    }

    pub fn has_slow_round_trips(&self) -> bool {
        self.slow_round_trip_count > 0
    }

    /// Returns the delay that windows cover.
    #[inline(always)]
    pub fn get_tolerance(&self) -> Nanos {
        self.tolerance_ns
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
                .for_each(|sample| delay.add_sample(sample, 16_000));
            assert_eq!(delay.get_tolerance(), expected);
        }
    }

    #[test]
    fn delay_without_gaps_in_the_input_is_not_interrupt_moderation() {
        for (gap_ns, expected) in [(5000, 0), (50_000, MAX_INTERRUPT_DELAY_NS)] {
            let mut delay = InterruptDelay::default();
            for step in 0..1000 {
                delay.record_input(step * gap_ns, 16_000);
                delay.add_sample(40_000, 16_000);
            }
            assert_eq!(delay.get_tolerance(), expected);
        }
    }
}
