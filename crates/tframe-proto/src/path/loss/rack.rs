//! Time-based loss detection, after RFC 8985, section 6.
//!
//! A span is lost when a later transmission has arrived and the span is overdue by a reordering
//! window. Hosts and switches give the short class priority, so its arrivals say nothing about long
//! spans. Any other reordering, as between a NIC's transmit queues, widens the window.

use super::rtt::RttEstimator;
use super::scoreboard::{RepairCause, Span, SpanState};
use crate::Nanos;
use crate::driver::Class;

/// What the spans of one class are compared with.
#[derive(Clone, Copy, Default)]
struct Reference {
    /// The order of the latest transmission that has arrived.
    order: u64,
    /// The round trip of that transmission, or of an earlier one that took longer.
    rtt_ns: Nanos,
    /// The part of the reordering window that needless repairs have added.
    reordering_ns: Nanos,
    /// No span counts as lost before this time.
    suspended_until: Nanos,
}

#[derive(Default)]
pub struct Rack([Reference; 2]);

impl Rack {
    /// Records an arrival. If `is_behind_repair`, the span may have arrived long before.
    pub fn add_acknowledged(
        &mut self,
        now: Nanos,
        span: &Span,
        is_behind_repair: bool,
        rtt: &RttEstimator,
    ) {
        let elapsed = now.saturating_sub(span.sent_at);
        if span.state == SpanState::Retransmitted(RepairCause::Overtaken)
            && elapsed < rtt.get_minimum()
        {
            // The acknowledgment is for an earlier copy.
            return;
        }
        let own_class = &mut self.0[span.class as usize];
        if !is_behind_repair {
            own_class.rtt_ns = own_class.rtt_ns.max(elapsed);
        }
        for reference in &mut self.0[..=span.class as usize] {
            if span.order > reference.order {
                reference.order = span.order;
                reference.rtt_ns = elapsed;
            }
        }
    }

    /// Gives the spans sent before a probe until `time` to arrive. The acknowledgment that covered
    /// the probe may have been for its first copy.
    pub fn suspend_detection(&mut self, time: Nanos) {
        for reference in &mut self.0 {
            reference.suspended_until = time;
        }
    }

    /// Returns the order above which no span has been overtaken.
    pub fn get_latest_order(&self) -> u64 {
        self.0[Class::Short as usize].order
    }

    /// Returns when `span` counts as lost, if it has been overtaken. The reordering window is at most
    /// `max_window_ns`, because a lost acknowledgment also causes a needless repair.
    pub fn compute_loss_time(
        &self,
        span: &Span,
        rtt: &RttEstimator,
        max_window_ns: Nanos,
    ) -> Option<Nanos> {
        let reference = &self.0[span.class as usize];
        let round_trip = reference.rtt_ns.max(rtt.get_smoothed());
        let overdue_at =
            span.sent_at + round_trip * 5 / 4 + reference.reordering_ns.min(max_window_ns);
        (span.order < reference.order).then(|| overdue_at.max(reference.suspended_until))
    }

    /// Widens the window of `class` to cover a span that was taken for lost and arrived within `delay`.
    pub fn widen_window(&mut self, class: Class, delay: Nanos, rtt: &RttEstimator) {
        let reordering_ns = &mut self.0[class as usize].reordering_ns;
        *reordering_ns = delay.saturating_sub(rtt.get_smoothed()).max(*reordering_ns);
    }

    pub fn narrow_windows(&mut self, max_window_ns: Nanos) {
        for reference in &mut self.0 {
            reference.reordering_ns = reference.reordering_ns.min(max_window_ns) * 7 / 8;
        }
    }
}
