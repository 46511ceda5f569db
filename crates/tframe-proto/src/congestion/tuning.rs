//! Congestion-control parameters, for experiments.

use crate::{MICROSECOND, Nanos};

/// How a receiver sizes its grants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum CongestionControl {
    /// A link budget, and per-message windows that shrink when granted bytes arrive late.
    #[default]
    DelayWindow,
    /// The link budget alone. It improves the median slowdown of long messages by about 6%, and is
    /// off because short p99 rises by 60%. For comparisons only (`journal/congestion-control.md`).
    GrantsOnly,
    /// Homa's default parameters: 400 KB of grants, 40 KB unscheduled, 64 KB bursts. It saves a few
    /// packets, and is off because it needs switch priorities. For comparisons only (same entry).
    Homa,
}

/// Congestion-control parameters. The defaults suit every link rate.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How grants are sized.
    pub congestion_control: CongestionControl,
    /// Wire time of one burst of long data while short messages are being sent or received.
    pub burst_ns: Nanos,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            congestion_control: CongestionControl::default(),
            burst_ns: 2 * MICROSECOND,
        }
    }
}
