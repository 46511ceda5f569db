//! Sharing a queue with TCP, which fills it until packets are dropped or marked. A window that
//! yields to delay would starve there.

use crate::Nanos;

/// The window drains once in this many round trips or up to twice as many.
const DRAIN_INTERVAL_ROUND_TRIPS: u64 = 24;
/// CUBIC's response to a mark.
const MARK_DECREASE: f64 = 0.7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Open,
    /// Nothing is granted until all outstanding bytes have arrived.
    Draining,
    /// One segment is outstanding, and its latency is the next measurement.
    Sampling,
}

pub struct QueueThresholds {
    /// The window drains periodically while the queue stays above this.
    pub drain_ns: Nanos,
    /// Grants alone do not keep a queue above `foreign_ns` for `duration_ns`.
    pub foreign_ns: Nanos,
    pub duration_ns: Nanos,
}

/// A queue of other traffic, measured as the delay that remains once the window has drained.
///
/// Drains start at multiples of a power of two on the host's clock. So all windows of a host drain
/// together, and none takes the others' bytes for foreign ones.
#[derive(Default)]
pub struct ForeignQueue {
    phase: Phase,
    delay_ns: Nanos,
    /// Since when the queue has exceeded both the foreign threshold and the tolerance.
    exceeded_at: Option<Nanos>,
    /// `None` while the queue is short.
    drain_at: Option<Nanos>,
}

impl ForeignQueue {
    /// Returns the delay that the window covers. TCP's queue grows by up to half between drops.
    pub fn get_tolerance(&self) -> Nanos {
        self.delay_ns * 3 / 2
    }

    /// Returns whether at most one segment may be outstanding.
    pub fn is_measuring(&self) -> bool {
        self.phase != Phase::Open
    }

    /// Records a grant with nothing outstanding before it.
    pub fn record_first_grant(&mut self) {
        if self.phase == Phase::Draining {
            self.phase = Phase::Sampling;
        }
    }

    /// Adds the time that a complete grant spent in network queues. `grant_delay` also includes
    /// waits that only long data has.
    pub fn add_sample(
        &mut self,
        now: Nanos,
        delay: Nanos,
        grant_delay: Nanos,
        min_rtt_ns: Nanos,
        thresholds: &QueueThresholds,
    ) {
        let is_measurement = self.phase == Phase::Sampling;
        // A known queue stays above half the threshold through TCP's decrease.
        if delay < thresholds.foreign_ns / 2 {
            self.delay_ns = 0;
        }
        if delay < thresholds.foreign_ns.max(self.get_tolerance()) {
            self.exceeded_at = None;
        } else {
            self.exceeded_at.get_or_insert(now);
        }
        if is_measurement {
            // Other hosts' windows look foreign too. If the tolerance followed every measurement
            // upwards, they would raise each other's without limit.
            let is_starved = self
                .exceeded_at
                .take_if(|time| now >= *time + thresholds.duration_ns)
                .is_some();
            self.delay_ns = if is_starved {
                delay
            } else {
                delay.min(self.delay_ns)
            };
        }
        if is_measurement
            || (self.delay_ns == 0 && grant_delay < thresholds.drain_ns.min(thresholds.foreign_ns))
        {
            (self.phase, self.drain_at) = (Phase::Open, None);
            return;
        }
        let interval =
            (DRAIN_INTERVAL_ROUND_TRIPS * (min_rtt_ns + grant_delay)).next_power_of_two();
        if now
            >= *self
                .drain_at
                .get_or_insert((now + interval / 2).next_multiple_of(interval))
        {
            self.phase = Phase::Draining;
        }
    }
}

/// A limit on the window that responds to ECN marks as TCP's does.
#[derive(Default)]
pub struct MarkLimit {
    /// `None` until the first mark.
    bytes: Option<f64>,
    reduced_at: Nanos,
}

impl MarkLimit {
    pub fn get_bytes(&self) -> Option<f64> {
        self.bytes
    }

    /// Reduces the limit for a mark on bytes granted at `granted_at`, once per round trip.
    pub fn add_mark(&mut self, now: Nanos, granted_at: Nanos, outstanding_bytes: usize) {
        if granted_at >= self.reduced_at {
            self.reduced_at = now;
            self.bytes = Some(MARK_DECREASE * outstanding_bytes as f64);
        }
    }

    /// Raises the limit by one segment per round trip.
    pub fn add_arrival(&mut self, arrived_bytes: usize, segment_size: usize) {
        if let Some(bytes) = &mut self.bytes {
            *bytes += segment_size as f64 * (arrived_bytes as f64 / *bytes).min(1.0);
        }
    }
}
