//! Finding a flow whose network path keeps losing packets that other flows' paths do not.
//!
//! Such a flow still works, so its initiator dials another port first, and keeps the flow until that
//! handshake has reached the same session. `journal/leaving-a-failed-path.md` has the measurements.

use super::rate_limit::RateLimit;
use crate::Nanos;
use crate::timeouts::{MIN_LOSS_WINDOW_NS, REPLACEMENT_INTERVAL_NS};

/// A window has at least this many losses. It is lossy if they are one byte in `LOSS_DIVISOR`.
const MIN_LOSS_COUNT: u64 = 6;
const LOSS_DIVISOR: u64 = 25;
/// One burst of losses falls into at most two windows.
const MIN_LOSSY_WINDOW_COUNT: u8 = 3;

/// The totals of a flow and of its engine, whose other flows show whether the loss is on the host's own link.
#[derive(Clone, Copy, Default)]
pub struct LossTotals {
    pub loss_count: u64,
    pub lost_bytes: u64,
    /// With retransmissions.
    pub sent_bytes: u64,
    pub retransmitted_bytes: u64,
    pub engine: usize,
    pub engine_sent_bytes: u64,
    pub engine_retransmitted_bytes: u64,
}

impl LossTotals {
    /// Returns whether the flow has been lossy since `start`, and the engine's other flows at most half as much.
    fn is_lossy_since(&self, start: &Self) -> bool {
        let get_delta = |get: fn(&Self) -> u64| get(self).saturating_sub(get(start));
        let (lost, sent) = (
            get_delta(|totals| totals.lost_bytes),
            get_delta(|totals| totals.sent_bytes),
        );
        let other_sent = get_delta(|totals| totals.engine_sent_bytes).saturating_sub(sent);
        let other_lost = get_delta(|totals| totals.engine_retransmitted_bytes)
            .saturating_sub(get_delta(|totals| totals.retransmitted_bytes));
        self.engine == start.engine
            && LOSS_DIVISOR * lost >= sent
            && 8 * other_sent >= sent
            && 2 * u128::from(other_lost) * u128::from(sent)
                < u128::from(lost) * u128::from(other_sent)
    }
}

#[derive(Default)]
pub struct LossMonitor {
    /// The start of the current window.
    window: Option<(Nanos, LossTotals)>,
    lossy_window_count: u8,
    /// Nearly half of the ports are no better if one of four ECMP paths is lossy.
    pub move_limit: RateLimit<5, REPLACEMENT_INTERVAL_NS>,
    /// Whether the replacement is due or being dialled.
    pub is_moving: bool,
}

impl LossMonitor {
    pub fn handle_path_opened(&mut self) {
        *self = Self {
            move_limit: self.move_limit,
            ..Self::default()
        };
    }

    /// Returns whether the flow has just turned out to be lossy.
    pub fn add_sample(&mut self, now: Nanos, totals: LossTotals) -> bool {
        let (started_at, start) = *self.window.get_or_insert((now, totals));
        if totals.loss_count < start.loss_count + MIN_LOSS_COUNT
            || now < started_at + MIN_LOSS_WINDOW_NS
        {
            return false;
        }
        self.window = Some((now, totals));
        match totals.is_lossy_since(&start) {
            true => self.lossy_window_count += 1,
            false => self.lossy_window_count = self.lossy_window_count.saturating_sub(1),
        }
        let is_lossy = self.lossy_window_count == MIN_LOSSY_WINDOW_COUNT;
        self.lossy_window_count %= MIN_LOSSY_WINDOW_COUNT;
        is_lossy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each millisecond, a flow and the rest of its engine each send 200 segments. Returns when the flow is
    /// found lossy if `get_losses` gives the segments that each of them loses.
    fn find_verdict_time(get_losses: impl Fn(u64) -> (u64, u64)) -> Option<u64> {
        let (mut monitor, mut totals) = (LossMonitor::default(), LossTotals::default());
        (0..100).find(|&time_ms| {
            let (own_count, other_count) = get_losses(time_ms);
            totals.loss_count += own_count;
            totals.lost_bytes += 1000 * own_count;
            totals.retransmitted_bytes = totals.lost_bytes;
            totals.sent_bytes += 200_000;
            totals.engine_sent_bytes += 400_000;
            totals.engine_retransmitted_bytes += 1000 * (own_count + other_count);
            monitor.add_sample(time_ms * crate::MILLISECOND, totals)
        })
    }

    #[test]
    fn only_lasting_heavy_loss_that_other_flows_lack_counts() {
        assert_eq!(find_verdict_time(|_| (20, 2)), Some(3));
        assert_eq!(find_verdict_time(|_| (20, 20)), None);
        assert_eq!(find_verdict_time(|_| (2, 0)), None);
        let lose_in_bursts = |time_ms| (if time_ms % 40 == 1 { 50 } else { 0 }, 0);
        assert_eq!(find_verdict_time(lose_in_bursts), None);
    }
}
