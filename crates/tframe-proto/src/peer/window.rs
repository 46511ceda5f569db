//! How many bytes one peer may have granted and not yet delivered.
//!
//! The window is what arrived during the last target round trip, plus a constant slack. Whatever
//! limits the peer (its own link, the core or this link) then holds about that slack in a queue.

use crate::context::Context;
use crate::path::{Carrier, Path};
use crate::{CongestionControl, MILLISECOND, Nanos};

const STREAM_SLACK_BYTES: usize = 1 << 20;

/// Grants stop counting against the link's budget after this many silent target round trips.
const STALE_ROUND_TRIPS: u64 = 4;

/// A sum whose terms decay, so that it settles at the input rate times the time constant.
#[derive(Default)]
pub struct DecayingSum {
    value: f64,
    updated_at: Nanos,
}

impl DecayingSum {
    fn get_decay(&self, now: Nanos, time_constant: Nanos) -> f64 {
        time_constant as f64 / (time_constant + now.saturating_sub(self.updated_at)) as f64
    }

    /// Adds what arrived since the last update, and returns the sum.
    pub fn add_amount(&mut self, now: Nanos, amount: f64, time_constant: Nanos) -> f64 {
        self.value = (self.value + amount) * self.get_decay(now, time_constant);
        self.updated_at = now;
        self.value
    }
}

#[derive(Default)]
pub struct GrantWindow {
    pub outstanding_bytes: usize,
    arrivals: DecayingSum,
    /// When bytes last arrived, or were granted with none outstanding.
    active_at: Nanos,
    target_rtt_ns: Nanos,
}

impl GrantWindow {
    pub fn add_arrival(&mut self, now: Nanos, bytes: usize, context: &mut Context) {
        self.outstanding_bytes -= bytes;
        self.arrivals
            .add_amount(now, bytes as f64, self.target_rtt_ns);
        self.active_at = now;
        context.link.unpublished_byte_delay += bytes as u64 * self.target_rtt_ns / 1024;
    }

    pub fn add_grant(&mut self, now: Nanos, bytes: usize) {
        if self.outstanding_bytes == 0 {
            self.active_at = now;
        }
        self.outstanding_bytes += bytes;
    }

    pub fn get_target_rtt(&self) -> Nanos {
        self.target_rtt_ns
    }

    /// Returns when the outstanding bytes stop counting against the link's budget.
    pub fn get_stale_time(&self) -> Nanos {
        self.active_at + STALE_ROUND_TRIPS * self.target_rtt_ns
    }

    /// Returns how many more bytes may be granted.
    pub fn update_room(&mut self, now: Nanos, path: &Path, context: &Context) -> usize {
        let parameters = &context.parameters;
        let mut slack =
            parameters.window_slack_bytes * context.get_burst_bytes(now) / parameters.burst_bytes;
        self.target_rtt_ns = match &path.carrier {
            Carrier::Flow(flow) if parameters.is_paced() => {
                flow.sender.rtt.minimum + parameters.target_delay_ns
            }
            Carrier::Flow(flow) => 2 * flow.sender.rtt.minimum + parameters.target_delay_ns,
            Carrier::Stream(stream) => {
                slack = STREAM_SLACK_BYTES;
                2 * stream.rtt_ns + MILLISECOND
            }
        };
        let link_bytes = parameters.bytes_per_ns * self.target_rtt_ns as f64;
        if self.outstanding_bytes == 0 && now > self.active_at + self.target_rtt_ns {
            // Without a known link rate, the last measured rate is the best estimate.
            let value = if parameters.is_paced() {
                parameters.initial_share * link_bytes
            } else {
                self.arrivals.value
            };
            self.arrivals = DecayingSum {
                value,
                updated_at: now,
            };
        }
        let window = match context.config.tuning.congestion_control {
            CongestionControl::GrantsOnly if parameters.is_paced() => link_bytes as usize + slack,
            CongestionControl::Homa => 200_000,
            _ => {
                (self.arrivals.value * self.arrivals.get_decay(now, self.target_rtt_ns)) as usize
                    + slack
            }
        };
        window.saturating_sub(self.outstanding_bytes)
    }
}
