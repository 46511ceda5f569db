//! Scheduling parameters, derived from the link rate. `journal/congestion-control.md` has the
//! measurements behind the factors.

use crate::{Config, CongestionControl, MICROSECOND, MILLISECOND, Nanos};

/// Bursts stay at least this long on slow links, where the cost per burst would dominate.
const MIN_BURST_BYTES: usize = 6000;

pub struct Parameters {
    /// 0 if the rate is unknown.
    pub bytes_per_ns: f64,
    /// Wire time of one burst; the unit of the other times.
    pub burst_ns: Nanos,
    /// Long bytes per packet while short messages compete, and the smallest grant.
    pub burst_bytes: usize,
    /// Long bytes per packet while no short message competes.
    pub bulk_burst_bytes: usize,
    /// NIC backlog above which long data waits.
    pub long_backlog_ns: Nanos,
    /// NIC backlog above which short messages wait, and so share segments.
    pub short_backlog_ns: Nanos,
    /// Granted data that has waited this long gets one burst, whatever its priority.
    pub fair_share_ns: Nanos,
    /// Long messages up to this length are sent without a grant.
    pub unscheduled_bytes: usize,
    /// What a peer may have outstanding beyond its arrival rate times its target round trip.
    pub window_slack_bytes: usize,
    /// The same for the whole link.
    pub budget_slack_bytes: usize,
    /// Queueing delay that the target round trip allows.
    pub target_delay_ns: Nanos,
    /// Share of the link rate that a peer's window starts from.
    pub initial_share: f64,
    /// Share of the link's unused rate that is added to the budget.
    pub spare_share: f64,
    /// Priority that a waiting long message gains, in bytes per microsecond.
    pub aging_bytes_per_us: u64,
    /// How long an acknowledgment or receipt waits for a prompt reply.
    pub prompt_delay_ns: Nanos,
    /// Long enough for a 200-to-1 incast of full segments to drain without retransmission.
    pub min_retransmission_ns: Nanos,
}

fn tune(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

impl Parameters {
    pub fn new(config: &Config) -> Self {
        let mut parameters = match config.link.get_rate() {
            Some(bits_per_second) => {
                Self::derive_from_rate(bits_per_second as f64 / 8e9, config.tuning.burst_ns)
            }
            None => Self::UNPACED,
        };
        if config.tuning.congestion_control == CongestionControl::Homa {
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
        initial_share: 0.0,
        spare_share: 0.0,
        aging_bytes_per_us: 10,
        prompt_delay_ns: 100 * MICROSECOND,
        min_retransmission_ns: 4 * MILLISECOND,
    };

    fn derive_from_rate(bytes_per_ns: f64, burst_ns: Nanos) -> Self {
        let burst_bytes = ((bytes_per_ns * burst_ns as f64 * tune("BURST", 1.0)) as usize)
            .clamp(tune("MINBURST", MIN_BURST_BYTES as f64) as usize, 65_535);
        let burst_ns = (burst_bytes as f64 / bytes_per_ns) as Nanos;
        let scale_time = |factor: f64| (burst_ns as f64 * factor) as Nanos;
        let scale_bytes = |factor: f64| (burst_bytes as f64 * factor) as usize;
        Self {
            bytes_per_ns,
            burst_ns,
            burst_bytes,
            bulk_burst_bytes: 4 * burst_bytes,
            long_backlog_ns: scale_time(tune("BACKLOG", 0.5)),
            short_backlog_ns: scale_time(16.0),
            fair_share_ns: scale_time(tune("FAIR", 10.0)),
            unscheduled_bytes: tune("UNSCHED", 4096.0) as usize,
            window_slack_bytes: scale_bytes(tune("ALPHA", 1.5)),
            budget_slack_bytes: scale_bytes(tune("BETA", 2.5)),
            target_delay_ns: scale_time(tune("DELAY", 1.0)),
            initial_share: tune("INITIAL", 0.25),
            spare_share: tune("SPARE", 0.5),
            aging_bytes_per_us: (bytes_per_ns * tune("AGING", 10.0)).ceil() as u64,
            prompt_delay_ns: scale_time(12.0).min(200 * MICROSECOND),
            min_retransmission_ns: scale_time(400.0).clamp(800 * MICROSECOND, 10 * MILLISECOND),
        }
    }

    pub fn is_paced(&self) -> bool {
        self.bytes_per_ns > 0.0
    }
}
