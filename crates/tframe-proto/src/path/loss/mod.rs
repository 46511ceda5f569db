//! The sending half of a flow: unacknowledged bytes, loss detection and the loss windows.
//!
//! This file handles bytes that are acknowledged in order. `recovery` handles all others.

mod rack;
mod recovery;
mod repair_log;
mod rtt;
mod scoreboard;
#[cfg(test)]
mod tests;
mod timer;
mod window;

use std::ops::Range;

use rack::Rack;
pub use recovery::TimerOutcome;
use repair_log::{LossRate, RepairLog};
pub use rtt::RttEstimator;
pub use scoreboard::Span;
use scoreboard::{Scoreboard, SpanState};
use timer::ProbeTimer;
use window::LossWindow;

use super::drain_rate::DrainRate;
use crate::Nanos;
use crate::collections::RecordId;
use crate::driver::Class;
use crate::timeouts::MAX_CATCH_UP_NS;
use crate::wire::record::AckPolicy;

#[derive(Default)]
struct Recovery {
    rack: Rack,
    repairs: RepairLog,
    loss_rate: LossRate,
    /// The spans and bytes that were overtaken on a path without a standing queue, less the needless repairs.
    random_losses: (u64, u64),
    /// The order of the latest retransmission that the cumulative position has passed.
    repaired_order: u64,
    /// By class, transmissions before this time cause no further reduction.
    next_reduction_at: [Nanos; 2],
    /// By class, the window to restore if all logged repairs were needless.
    undo_windows: [Option<LossWindow>; 2],
    /// Whether the peer has reported data above a hole.
    has_reported_hole: bool,
    /// Whether a probe of the first segment has turned out to be needed.
    has_confirmed_loss: bool,
    /// Whether such a probe has been acknowledged, and no data above a hole has been reported since.
    is_ordered: bool,
    /// Whether such a probe has been acknowledged, and none has turned out to be needless since.
    prefers_head_probe: bool,
}

/// The fields that a short message touches come first.
#[repr(C)]
pub struct Sender {
    next_position: u64,
    acknowledged_position: u64,
    retransmitted_bytes: u64,
    scoreboard: Scoreboard,
    timer: ProbeTimer,
    rtt: RttEstimator,
    windows: [LossWindow; 2],
    drain_rate: DrainRate,
    /// The peer's advertised window.
    peer_window_bytes: u32,
    segment_size: u32,
    transmission_count: u32,
    /// Short bytes acknowledged during the current measurement of `drain_rate`.
    drained_bytes: u32,
    /// No span from this position on has been overtaken or retransmitted.
    recovery_end: u64,
    /// When an overtaken span leaves its reordering window.
    loss_check_at: Nanos,
    /// When a round-trip sample last exceeded its limit.
    sample_limited_at: Nanos,
    /// The short window does not grow before this time. A process that resumes from a pause submits what it
    /// has missed at line rate, and a larger window would only queue that ahead of its peer's other senders.
    short_growth_at: Nanos,
    /// Allocated at the first reordering, loss or congestion mark.
    recovery: Option<Box<Recovery>>,
    has_sack: bool,
}

impl Sender {
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, recovery_end);

    pub fn new(
        segment_size: usize,
        has_sack: bool,
        rtt_ns: Nanos,
        probe_allowance_ns: Nanos,
    ) -> Self {
        Self {
            next_position: 0,
            acknowledged_position: 0,
            recovery_end: 0,
            retransmitted_bytes: 0,
            loss_check_at: Nanos::MAX,
            sample_limited_at: 0,
            short_growth_at: 0,
            scoreboard: Scoreboard::default(),
            timer: ProbeTimer::new(probe_allowance_ns),
            recovery: None,
            rtt: RttEstimator::new(rtt_ns),
            windows: [Class::Short, Class::Long].map(LossWindow::new),
            drain_rate: DrainRate::new(),
            drained_bytes: 0,
            peer_window_bytes: 4 * segment_size as u32,
            segment_size: segment_size as u32,
            transmission_count: 0,
            has_sack,
        }
    }

    #[inline(always)]
    pub fn get_next_position(&self) -> u64 {
        self.next_position
    }

    #[inline(always)]
    pub fn get_acknowledged_position(&self) -> u64 {
        self.acknowledged_position
    }

    #[inline(always)]
    pub fn get_segment_size(&self) -> usize {
        self.segment_size as usize
    }

    #[inline(always)]
    pub fn get_rtt(&self) -> &RttEstimator {
        &self.rtt
    }

    pub fn has_bytes_below(&self, class: Class, position: u64) -> bool {
        self.scoreboard
            .get_spans()
            .iter()
            .any(|span| span.class == class && span.position < position)
    }

    pub fn get_retransmitted_bytes(&self) -> u64 {
        self.retransmitted_bytes
    }

    #[inline(always)]
    pub fn get_first_span(&self) -> Option<&Span> {
        self.scoreboard.get_spans().front()
    }

    #[inline(always)]
    pub fn prefetch_first_span(&self) {
        self.scoreboard.get_spans().prefetch_front();
    }

    #[inline(always)]
    pub fn is_idle(&self) -> bool {
        self.acknowledged_position == self.next_position
    }

    /// Returns whether everything first sent up to `time` is acknowledged.
    pub fn is_acknowledged_until(&self, time: Nanos) -> bool {
        self.get_first_span()
            .is_none_or(|span| span.state == SpanState::Sent && span.sent_at > time)
    }

    #[inline(always)]
    pub fn get_deadline(&self) -> Nanos {
        self.timer.get_deadline().min(self.loss_check_at)
    }

    #[inline(always)]
    pub fn get_probe_deadline(&self) -> Nanos {
        self.timer.get_deadline()
    }

    /// Returns whether all bytes in flight are short, and have been sent once and not overtaken.
    #[inline]
    pub fn is_steady(&self) -> bool {
        self.acknowledged_position >= self.recovery_end
            && self.loss_check_at == Nanos::MAX
            && self.scoreboard.get_in_flight(Class::Long) == 0
            && !self.has_waiting_spans()
            && self.timer.get_timeout_count() == 0
            && !self.prefers_head_probe()
    }

    #[inline(always)]
    pub fn set_peer_window(&mut self, bytes: u32) {
        self.peer_window_bytes = bytes.max(4 * self.segment_size);
    }

    /// Returns how many bytes the peer's window admits.
    #[inline(always)]
    pub fn get_sequence_room(&self) -> usize {
        (self.acknowledged_position + u64::from(self.peer_window_bytes))
            .saturating_sub(self.next_position) as usize
    }

    #[inline(always)]
    fn get_window_room(&self, class: Class) -> usize {
        self.windows[class as usize]
            .get_bytes()
            .saturating_sub(self.scoreboard.get_in_flight(class)) as usize
    }

    /// Returns how many new message bytes of `class` may be sent. The end of the peer's window is
    /// kept for control frames, and its last quarter for short messages.
    #[inline(always)]
    pub fn get_room(&self, class: Class) -> usize {
        if self.has_ordered_repairs() {
            return 0;
        }
        let reserved = self.peer_window_bytes as usize / if class == Class::Long { 4 } else { 16 };
        self.get_sequence_room()
            .saturating_sub(reserved)
            .min(self.get_window_room(class))
    }

    /// Returns how many bytes of short messages with `timeout_ns` may be sent.
    #[inline(always)]
    pub fn admit_unscheduled(&mut self, now: Nanos, timeout_ns: Nanos) -> usize {
        let in_flight = self.scoreboard.get_in_flight(Class::Short);
        let (room, _) =
            self.drain_rate
                .admit_bytes(now, in_flight, timeout_ns, self.rtt.get_minimum());
        room.min(self.get_room(Class::Short))
    }

    /// Like `admit_unscheduled` for one record of `length` bytes, without the test of the windows.
    #[inline(always)]
    pub fn admit_record(
        &mut self,
        now: Nanos,
        length: usize,
        get_timeout: impl FnOnce() -> Nanos,
    ) -> bool {
        let in_flight = self.scoreboard.get_in_flight(Class::Short);
        DrainRate::is_negligible(in_flight) || self.admit_unscheduled(now, get_timeout()) >= length
    }

    /// Returns whether a delayed acknowledgment would soon block `class`.
    #[inline(always)]
    pub fn is_window_low(&self, class: Class) -> bool {
        2 * (self.scoreboard.get_in_flight(class) + self.segment_size)
            > self.windows[class as usize]
                .get_bytes()
                .min(self.peer_window_bytes / 2)
    }

    #[inline(always)]
    fn get_transmitted_bytes(&self) -> u64 {
        self.next_position + self.retransmitted_bytes
    }

    /// Assigns the next `length` positions to `record`, or to tagged segments if it is `None`.
    #[inline(always)]
    pub fn push_span(
        &mut self,
        now: Nanos,
        record: Option<RecordId>,
        length: usize,
        class: Class,
        ack_policy: AckPolicy,
    ) {
        if self.is_idle() {
            self.timer.record_progress(now);
        }
        self.scoreboard.push_span(Span {
            position: self.next_position,
            order: self.get_transmitted_bytes(),
            sent_at: now,
            record,
            length: length as u32,
            class,
            ack_policy,
            state: SpanState::Sent,
        });
        self.next_position += length as u64;
        self.transmission_count = self.transmission_count.wrapping_add(1);
        self.timer
            .lower_deadline(now + self.timer.compute_timeout(&self.rtt, ack_policy));
    }

    /// Processes the cumulative `position` and the `sack_blocks` of a segment, none of which exceeds
    /// the next position. Passes each acknowledged record to `release_record`.
    #[inline(always)]
    pub fn handle_ack(
        &mut self,
        now: Nanos,
        position: u64,
        sack_blocks: &[Range<u64>],
        release_record: impl FnMut(RecordId),
    ) {
        self.apply_ack::<false>(now, position, sack_blocks, release_record);
    }

    /// Like `handle_ack`. If `IS_STEADY`, the sender [is steady](Self::is_steady) and there are no `sack_blocks`.
    #[inline(always)]
    pub fn apply_ack<const IS_STEADY: bool>(
        &mut self,
        now: Nanos,
        position: u64,
        sack_blocks: &[Range<u64>],
        mut release_record: impl FnMut(RecordId),
    ) {
        debug_assert!(!IS_STEADY || self.is_steady());
        let has_advanced = position > self.acknowledged_position;
        if !sack_blocks.is_empty()
            || (!IS_STEADY && has_advanced && self.acknowledged_position < self.recovery_end)
        {
            std::hint::cold_path();
            self.handle_recovery_ack(now, position, sack_blocks, &mut release_record);
        } else if has_advanced {
            let mut last_transmission = None;
            while let Some(span) = match IS_STEADY {
                true => self.scoreboard.remove_sent_record(position),
                false => self.scoreboard.remove_below(position, self.segment_size),
            } {
                self.count_acknowledged(now, &span);
                if let Some(id) = span.record {
                    release_record(id);
                }
                last_transmission = Some((span.sent_at, span.ack_policy));
                if span.get_end() == position {
                    break;
                }
            }
            if let Some((sent_at, ack_policy)) = last_transmission {
                self.sample_rtt(now, sent_at, ack_policy);
            }
        }
        if has_advanced {
            self.acknowledged_position = position;
            self.timer.record_progress(now);
            if !self.is_idle() {
                self.restart_timer(now);
            }
        }
    }

    /// Grows the window and measures the drain rate for a span that has left the scoreboard.
    #[inline(always)]
    fn count_acknowledged(&mut self, now: Nanos, span: &Span) {
        let in_flight = self.scoreboard.get_in_flight(span.class) + span.length;
        let window = &mut self.windows[span.class as usize];
        if window.is_half_used(in_flight)
            && (span.class == Class::Long || now >= self.short_growth_at)
        {
            window.add_acknowledged(span.length, self.segment_size, &self.rtt);
        }
        if self.drain_rate.get_measured_bytes() > 0 && span.class == Class::Short {
            self.drained_bytes += span.length;
            if self.drained_bytes >= self.drain_rate.get_measured_bytes() {
                self.drained_bytes = 0;
                self.drain_rate.finish_measurement(now);
            }
        }
    }

    /// Samples the round trip of the last span that an acknowledgment covers. None of them was retransmitted.
    #[inline(always)]
    fn sample_rtt(&mut self, now: Nanos, sent_at: Nanos, ack_policy: AckPolicy) {
        let elapsed = now.saturating_sub(sent_at);
        self.rtt.lower_minimum(now, elapsed);
        // A delayed acknowledgment gives only a lower bound on the round trip.
        let sample = elapsed.saturating_sub(ack_policy.get_fixed_delay());
        // Without a limit, a pause of either process would postpone the detection of the next stall.
        let max_sample = 2 * self.timer.compute_base_timeout(&self.rtt);
        if sample > max_sample {
            // One pause delays all acknowledgments in flight, and each would multiply the limit.
            if sent_at < self.sample_limited_at {
                return;
            }
            self.sample_limited_at = now;
            self.short_growth_at = now + (2 * sample).min(MAX_CATCH_UP_NS);
        }
        if ack_policy <= AckPolicy::Prompt || sample > self.rtt.get_smoothed() {
            self.rtt.add_sample(sample.min(max_sample));
        }
        if sample <= max_sample {
            self.timer.reset_backoff();
        }
    }

    #[inline]
    fn restart_timer(&mut self, now: Nanos) {
        let spans = self.scoreboard.get_spans();
        let ack_policy = (spans.front().zip(spans.back()))
            .map_or(AckPolicy::Immediate, |(first, last)| {
                first.ack_policy.min(last.ack_policy)
            });
        self.timer
            .lower_deadline(now + self.timer.compute_timeout(&self.rtt, ack_policy));
    }

    #[inline(always)]
    pub fn has_repairs(&self, class: Class) -> bool {
        self.has_waiting_spans() && self.find_repair(class).is_some()
    }

    #[inline(always)]
    fn has_waiting_spans(&self) -> bool {
        self.scoreboard.has_waiting(Class::Short) || self.scoreboard.has_waiting(Class::Long)
    }

    /// Returns whether repairs wait on a path that drops segments above a hole. They are then sent in
    /// the order of their positions, all in the short class, and before any new message.
    #[inline(always)]
    fn has_ordered_repairs(&self) -> bool {
        self.has_waiting_spans()
            && self
                .recovery
                .as_ref()
                .is_some_and(|recovery| recovery.is_ordered)
    }

    pub fn postpone_stall(&mut self, time: Nanos) {
        self.timer.postpone_stall(time);
    }

    pub fn visit_records(&mut self, visit: &mut impl FnMut(&mut RecordId)) {
        self.scoreboard.visit_records(visit);
    }

    pub fn shrink_to_fit(&mut self) {
        self.scoreboard.shrink_to_fit();
    }
}
