//! Scheduling parameters, derived from the link rate. `journal/congestion-control.md` has the
//! measurements behind the factors.

use super::link::Link;
use super::tuning::{CongestionControl, Tuning};
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// Bursts stay at least this long on slow links, where the cost per burst would dominate.
const MIN_BURST_BYTES: usize = 6000;

pub struct Parameters {
    /// 0 if the rate is unknown.
    pub bytes_per_ns: f64,
    /// Wire time of one burst; the unit of the other times.
    pub burst_ns: Nanos,
    /// Long bytes per packet while short messages compete.
    pub burst_bytes: usize,
    /// Long bytes per packet while no short message competes.
    pub bulk_burst_bytes: usize,
    /// NIC backlog above which long data waits.
    pub long_backlog_ns: Nanos,
    /// NIC backlog above which short messages wait, and so share segments.
    pub short_backlog_ns: Nanos,
    /// A peer that has had no long data for this long gets one burst, whatever its priority.
    pub fair_share_ns: Nanos,
    /// Long messages up to this length are sent without a grant.
    pub unscheduled_bytes: usize,
    /// What a peer may have outstanding beyond its delivery rate times its target round trip.
    pub window_slack_bytes: usize,
    /// The same for the whole link.
    pub budget_slack_bytes: usize,
    /// Queueing delay that the target round trip allows.
    pub target_delay_ns: Nanos,
    /// Delay that grants themselves cause on a busy network.
    pub ambient_threshold_ns: Nanos,
    /// Priority that a waiting long message gains, in bytes per microsecond.
    pub aging_bytes_per_us: u64,
}

impl Parameters {
    pub fn new(link: &Link, tuning: &Tuning) -> Self {
        let mut parameters = link.get_rate().map_or(Self::UNPACED, |bits_per_second| {
            Self::derive_from_rate(bits_per_second as f64 / 8e9, tuning.burst_ns)
        });
        if tuning.congestion_control == CongestionControl::Homa {
            parameters.burst_bytes = 64_000;
            parameters.bulk_burst_bytes = 64_000;
            parameters.unscheduled_bytes = 40_000;
            parameters.long_backlog_ns = parameters.burst_ns * 5 / 2;
        }
        parameters
    }

    const UNPACED: Self = Self {
        bytes_per_ns: 0.0,
        burst_ns: 50 * MICROSECOND,
        burst_bytes: 64_000,
        bulk_burst_bytes: 65_535,
        long_backlog_ns: MILLISECOND,
        short_backlog_ns: MILLISECOND,
        fair_share_ns: MILLISECOND,
        unscheduled_bytes: 16 << 10,
        window_slack_bytes: 128 << 10,
        budget_slack_bytes: 256 << 10,
        target_delay_ns: 200 * MICROSECOND,
        ambient_threshold_ns: 200 * MICROSECOND,
        aging_bytes_per_us: 10,
    };

    fn derive_from_rate(bytes_per_ns: f64, burst_ns: Nanos) -> Self {
        let burst_bytes =
            ((bytes_per_ns * burst_ns as f64) as usize).clamp(MIN_BURST_BYTES, 65_535);
        let burst_ns = (burst_bytes as f64 / bytes_per_ns) as Nanos;
        Self {
            bytes_per_ns,
            burst_ns,
            burst_bytes,
            bulk_burst_bytes: 4 * burst_bytes,
            long_backlog_ns: burst_ns / 2,
            short_backlog_ns: 16 * burst_ns,
            fair_share_ns: 40 * burst_ns,
            // One segment. Any more lets a fan-out of small replies queue ahead of short messages.
            unscheduled_bytes: 1460,
            window_slack_bytes: burst_bytes * 3 / 2,
            budget_slack_bytes: burst_bytes * 5 / 2,
            target_delay_ns: burst_ns,
            ambient_threshold_ns: 4 * burst_ns,
            // 1% of the link rate.
            aging_bytes_per_us: (bytes_per_ns * 10.0).ceil() as u64,
        }
    }

    pub fn is_paced(&self) -> bool {
        self.bytes_per_ns > 0.0
    }
}
