//! Loss recovery: which spans to repair, when to reduce a window, and when to undo that.
//! `journal/loss-recovery.md` has the measurements.

use std::ops::Range;

use super::scoreboard::{RepairCause, Span, SpanState};
use super::{Recovery, Sender};
use crate::Nanos;
use crate::collections::RecordId;
use crate::driver::Class;
use crate::timeouts::{BLOCKED_FLOW_NS, LONG_QUEUE_NS};
use crate::wire::record::AckPolicy;

const MIN_WINDOW_SEGMENTS: u32 = 2;
/// Behind a short queue, congestion marks leave the short class this many segments, since other traffic may cause them.
const MIN_MARKED_WINDOW_SEGMENTS: u32 = 10;
/// This many unanswered probes indicate congestion.
const CONGESTION_TIMEOUT_COUNT: u8 = 2;

/// What the loss timers found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimerOutcome {
    NoTimeout,
    /// The probe timeout has expired this many times without progress.
    Timeout(u8),
    Stalled,
}

impl Sender {
    fn get_recovery(&mut self) -> &mut Recovery {
        self.recovery.get_or_insert_default()
    }

    #[inline(never)]
    pub(super) fn handle_recovery_ack(
        &mut self,
        now: Nanos,
        position: u64,
        sack_blocks: &[Range<u64>],
        release_record: &mut dyn FnMut(RecordId),
    ) {
        let duplicate = find_duplicate_block(position, sack_blocks);
        let reports_hole = sack_blocks.iter().any(|block| block.start > position);
        self.get_recovery().has_reported_hole |= reports_hole;
        self.get_recovery().is_ordered &= !reports_hole;
        let mut was_duplicate_acknowledged = true;
        let has_hidden_losses = self.has_hidden_losses();
        let mut sampled_span: Option<Span> = None;
        for range in std::iter::once(&(0..position)).chain(sack_blocks) {
            self.recovery_end = self.recovery_end.max(range.end);
            let (mut last_span, mut has_repair) = (None, false);
            while let Some(span) = self.scoreboard.remove_inside(range, self.segment_size) {
                self.count_acknowledged(now, &span);
                span.record.map(&mut *release_record);
                self.timer.is_unanswered = false;
                let Recovery {
                    rack,
                    is_ordered,
                    prefers_head_probe,
                    ..
                } = &mut **self.recovery.get_or_insert_default();
                let is_head_probe = span.state == SpanState::Retransmitted(RepairCause::HeadProbe);
                *is_ordered |= is_head_probe && self.has_sack && !reports_hole;
                *prefers_head_probe |= *is_ordered && is_head_probe;
                rack.add_acknowledged(now, &span, has_repair, &self.rtt);
                if *is_ordered && span.state != SpanState::Sent {
                    // Repairs are sent in one class, so this one has overtaken no long span.
                    let class = Class::Long;
                    rack.add_acknowledged(now, &Span { class, ..span }, true, &self.rtt);
                }
                if is_head_probe && !has_hidden_losses {
                    rack.suspend_detection(now + self.timer.compute_max_wait(&self.rtt));
                }
                if span.is_waiting() {
                    self.undo_repair(now, &span.get_range(), false);
                }
                was_duplicate_acknowledged &=
                    duplicate.is_none_or(|block| !block.contains(&span.position));
                has_repair |= span.state != SpanState::Sent;
                let recovery = self.get_recovery();
                if span.state != SpanState::Sent && span.position < position {
                    recovery.repaired_order = recovery.repaired_order.max(span.order);
                }
                last_span = (span.position >= position || span.order > recovery.repaired_order)
                    .then_some(span);
            }
            // The spans beside or behind a repaired one may have waited for it.
            if !has_repair {
                sampled_span = sampled_span
                    .into_iter()
                    .chain(last_span)
                    .max_by_key(|span| span.order);
            }
        }
        if let Some(span) = sampled_span {
            self.sample_rtt(now, span.sent_at, span.ack_policy);
        }
        if let Some(block) = duplicate {
            self.undo_repair(now, block, was_duplicate_acknowledged);
        }
        self.detect_losses(now);
    }

    /// Returns whether probes go unanswered while short messages follow unacknowledged long data, on
    /// a path that has never delivered anything above a hole.
    pub fn is_blocked_by_hole(&self) -> bool {
        let is_timeout_long = self.timer.compute_base_timeout(&self.rtt) >= BLOCKED_FLOW_NS;
        self.timer
            .get_timeout_count()
            .saturating_add(is_timeout_long.into())
            >= CONGESTION_TIMEOUT_COUNT
            && self
                .recovery
                .as_ref()
                .is_some_and(|recovery| !recovery.has_reported_hole)
            && self
                .get_first_span()
                .is_some_and(|span| span.class == Class::Long)
            && self.scoreboard.get_in_flight(Class::Short) > 0
    }

    /// Returns whether the peer has acknowledged nothing since the last probe timeout.
    #[inline(always)]
    pub fn is_unanswered(&self) -> bool {
        self.timer.is_unanswered
    }

    /// Returns how many spans and bytes were lost although the path had no standing queue.
    #[inline]
    pub fn get_random_losses(&self) -> (u64, u64) {
        (self.recovery.as_ref()).map_or((0, 0), |recovery| recovery.random_losses)
    }

    /// Retransmits the first segment now, without counting a timeout.
    pub fn probe_first_segment(&mut self, now: Nanos) {
        if let Some(span) = self.get_first_span().filter(|span| !span.is_waiting()) {
            let end = span.position + u64::from(self.segment_size);
            self.scoreboard.split_span(0, end, self.segment_size);
            self.schedule_repair(now, 0, RepairCause::HeadProbe, false);
        }
    }

    /// Returns whether data has been lost, and nothing above a hole has ever been reported.
    pub fn has_hidden_losses(&self) -> bool {
        self.has_sack
            && self
                .recovery
                .as_ref()
                .is_some_and(|recovery| recovery.has_confirmed_loss && !recovery.has_reported_hole)
    }

    #[inline(always)]
    pub(super) fn prefers_head_probe(&self) -> bool {
        (self.recovery.as_ref()).is_some_and(|recovery| recovery.prefers_head_probe)
    }

    /// Returns whether a firewall may hold new segments above a hole, with the acknowledgments in them.
    #[inline(always)]
    pub fn may_have_held_segments(&self, now: Nanos) -> bool {
        self.timer.get_timeout_count() > 0
            || (self.prefers_head_probe()
                && self.get_first_span().is_some_and(|span| {
                    span.state != SpanState::Sent
                        || now >= span.sent_at + self.rtt.get_upper_bound()
                }))
    }

    /// Reverts the effects of a needless repair of `range`, and makes the next one less likely.
    fn undo_repair(&mut self, now: Nanos, range: &Range<u64>, was_acknowledged: bool) {
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        let Some((repair, length)) = recovery.repairs.remove_needless(range) else {
            return;
        };
        match repair.cause {
            RepairCause::Overtaken => {
                recovery.loss_rate.remove_loss(length);
                let (count, bytes) = recovery.random_losses;
                recovery.random_losses = (count.saturating_sub(1), bytes.saturating_sub(length));
                recovery.rack.widen_window(
                    repair.span.class,
                    now.saturating_sub(repair.span.sent_at),
                    &self.rtt,
                );
            }
            RepairCause::TailProbe | RepairCause::HeadProbe => {
                recovery.prefers_head_probe &= repair.cause == RepairCause::TailProbe;
                self.timer.double_allowance(was_acknowledged)
            }
        }
        if recovery.repairs.is_empty() {
            for (window, undo_window) in self.windows.iter_mut().zip(&mut recovery.undo_windows) {
                *window = undo_window
                    .take()
                    .map_or(*window, |previous| previous.max(*window));
            }
        }
    }

    fn detect_losses(&mut self, now: Nanos) {
        self.loss_check_at = Nanos::MAX;
        for index in 0..self.scoreboard.get_spans().len() {
            let span = self.scoreboard.get_spans()[index];
            let total_bytes = self.get_transmitted_bytes();
            let Some(recovery) = &mut self.recovery else {
                return;
            };
            if span.state == SpanState::Sent && span.order > recovery.rack.get_latest_order() {
                return;
            }
            match recovery
                .rack
                .compute_loss_time(&span, &self.rtt, self.timer.compute_max_wait(&self.rtt))
                .filter(|_| !span.is_waiting())
            {
                // One hole loses everything behind it, so only a lost repair indicates congestion.
                Some(lost_at) if lost_at <= now && recovery.is_ordered => {
                    self.timer.reset_backoff();
                    self.timer.halve_allowance();
                    let is_congestion =
                        span.state != SpanState::Sent || self.rtt.has_standing_queue();
                    self.schedule_repair(now, index, RepairCause::Overtaken, is_congestion);
                }
                Some(lost_at) if lost_at <= now => {
                    recovery.loss_rate.add_loss(
                        span.length.into(),
                        total_bytes,
                        self.transmission_count,
                    );
                    if !self.rtt.has_standing_queue() {
                        recovery.random_losses.0 += 1;
                        recovery.random_losses.1 += u64::from(span.length);
                    }
                    // Light loss on a path without a queue is random. Sending less would not prevent it.
                    let is_congestion =
                        recovery.loss_rate.is_heavy() || self.rtt.has_standing_queue();
                    self.schedule_repair(now, index, RepairCause::Overtaken, is_congestion);
                }
                Some(lost_at) => self.loss_check_at = self.loss_check_at.min(lost_at),
                None => {}
            }
        }
    }

    fn schedule_repair(
        &mut self,
        now: Nanos,
        index: usize,
        cause: RepairCause,
        is_congestion: bool,
    ) {
        let span = self.scoreboard.get_spans()[index];

        self.scoreboard.replace_span(
            index,
            Span {
                state: SpanState::Waiting(cause),
                ..span
            },
        );
        self.recovery_end = self.next_position;
        let recovery = self.recovery.get_or_insert_default();
        let cutoff = now.saturating_sub(self.rtt.get_upper_bound());
        let confirmed = recovery
            .repairs
            .remove_confirmed(cutoff, self.acknowledged_position);
        if let Some(has_head_probe) = confirmed.map(|cause| cause == RepairCause::HeadProbe).max() {
            recovery.has_confirmed_loss |= has_head_probe;
            recovery.undo_windows = [None; 2];
            recovery
                .rack
                .narrow_windows(self.timer.compute_max_wait(&self.rtt));
            self.timer.halve_allowance();
        }
        recovery.repairs.add_repair(now, span, cause);
        let window = self.windows[span.class as usize];
        if is_congestion && self.reduce_window(now, span.class, span.sent_at, MIN_WINDOW_SEGMENTS) {
            self.get_recovery().undo_windows[span.class as usize].get_or_insert(window);
        }
    }

    /// Reduces the window of `class` for a transmission at `sent_at`, unless it has been reduced
    /// since. Returns whether it did.
    fn reduce_window(
        &mut self,
        now: Nanos,
        class: Class,
        sent_at: Nanos,
        min_segments: u32,
    ) -> bool {
        let next_reduction_at = &mut self.get_recovery().next_reduction_at[class as usize];
        let is_due = sent_at >= *next_reduction_at;
        if is_due {
            *next_reduction_at = now + 1;
            self.windows[class as usize].reduce_size(
                self.scoreboard.get_in_flight(class),
                min_segments * self.segment_size,
            );
        }
        is_due
    }

    /// Responds to the peer's report of a congestion mark on a record, or of its own input backlog.
    #[cold]
    pub fn handle_congestion_echo(&mut self, now: Nanos) {
        let is_queue_long = self.rtt.get_smoothed() >= self.rtt.get_minimum() + LONG_QUEUE_NS;
        let min_segments = match is_queue_long {
            true => MIN_WINDOW_SEGMENTS,
            false => MIN_MARKED_WINDOW_SEGMENTS,
        };
        if self.scoreboard.get_in_flight(Class::Short) <= min_segments * self.segment_size {
            return;
        }
        let sent_at = now.saturating_sub(self.rtt.get_smoothed());
        self.reduce_window(now, Class::Short, sent_at, min_segments);
        self.get_recovery().undo_windows[Class::Short as usize] = None;
    }

    /// Returns the index of the first span of `class` that may be retransmitted now. The loss window
    /// does not apply to probes.
    #[cold]
    pub(super) fn find_repair(&self, class: Class) -> Option<usize> {
        let is_due = |span: &Span| {
            matches!(span.state, SpanState::Waiting(cause)
                if cause != RepairCause::Overtaken || self.get_window_room(span.class) > 0)
        };
        let spans = self.scoreboard.get_spans();
        if self.has_ordered_repairs() {
            let index = spans.iter().position(Span::is_waiting)?;
            // The spans that fill the window cannot arrive before the first one.
            return (class == Class::Short && (index == 0 || is_due(&spans[index])))
                .then_some(index);
        }
        (spans.iter()).position(|span| span.class == class && is_due(span))
    }

    /// Returns the span to retransmit now, cut to at most `max_bytes` or one segment.
    pub fn take_repair(&mut self, now: Nanos, class: Class, max_bytes: usize) -> Option<Span> {
        if !self.has_waiting_spans() {
            return None;
        }
        let index = self.find_repair(class)?;
        let class = self.scoreboard.get_spans()[index].class;
        let segment_count =
            (max_bytes.min(self.get_window_room(class)) / self.get_segment_size()).max(1);
        let end = self.scoreboard.get_spans()[index].position
            + (segment_count * self.get_segment_size()) as u64;
        self.scoreboard.split_span(index, end, self.segment_size);
        let mut span = self.scoreboard.get_spans()[index];
        let SpanState::Waiting(cause) = span.state else {
            return None;
        };
        span.state = SpanState::Retransmitted(cause);
        span.order = self.get_transmitted_bytes();
        span.sent_at = now;
        if cause == RepairCause::Overtaken && index == 0 {
            self.timer.record_attempt();
        }
        self.scoreboard.replace_span(index, span);
        self.recovery_end = self.next_position;
        self.retransmitted_bytes += u64::from(span.length);
        self.transmission_count = self.transmission_count.wrapping_add(1);
        Some(span)
    }

    /// Follows the peer's repetition of a record, which shows that an acknowledgment was lost. If a
    /// record with the background policy has carried it, its probe is now due as after a prompt one.
    #[cold]
    pub fn expedite_probe(&mut self, now: Nanos) {
        let Some(&span) = self.get_first_span() else {
            return;
        };
        if span.ack_policy == AckPolicy::Background
            && now >= span.sent_at + self.rtt.get_upper_bound()
        {
            let ack_policy = AckPolicy::Prompt;
            self.scoreboard.replace_span(0, Span { ack_policy, ..span });
            let due_at = (self.timer).compute_due_time(&self.rtt, span.sent_at, ack_policy);
            self.timer.lower_deadline(due_at.max(now));
        }
    }

    /// Runs the loss timers. An acknowledgment may be waiting in this host's input queue for
    /// `input_delay_ns`.
    pub fn handle_timers(&mut self, now: Nanos, input_delay_ns: Nanos) -> TimerOutcome {
        if now >= self.loss_check_at {
            self.detect_losses(now);
        }
        if now < self.timer.get_deadline() {
            return TimerOutcome::NoTimeout;
        }
        if self.timer.handle_expiry(now) {
            return TimerOutcome::Stalled;
        }
        let mut due_times = [Nanos::MAX; 2];
        for span in self.scoreboard.get_spans().iter() {
            let due_at = self
                .timer
                .compute_due_time(&self.rtt, span.sent_at, span.ack_policy)
                + input_delay_ns;
            due_times[span.class as usize] = due_at.min(due_times[span.class as usize]);
        }
        let first_due_at = due_times[0].min(due_times[1]);
        // With no span left, a corrupted SACK block has hidden a loss, and the flow must stall.
        if now < first_due_at && self.get_first_span().is_some() {
            self.timer.lower_deadline(first_due_at);
            return TimerOutcome::NoTimeout;
        }
        // LRO can merge a record with the tagged segment behind it, at every repetition of both.
        if self.timer.get_timeout_count() >= 2
            && self
                .get_first_span()
                .is_some_and(|span| span.class == Class::Short)
        {
            due_times[Class::Long as usize] = Nanos::MAX;
        }
        if self.prefers_head_probe()
            && self.timer.get_timeout_count() == 0
            && let Some(first) = self.get_first_span()
        {
            // The other class may be due first, and its probe would stay above the hole.
            due_times[first.class as usize] = now;
        }
        for class in [Class::Short, Class::Long] {
            if now >= due_times[class as usize]
                && let Some((index, cause)) = self.select_probe(now, class)
            {
                let is_congestion = self.timer.get_timeout_count() == CONGESTION_TIMEOUT_COUNT;
                self.schedule_repair(now, index, cause, is_congestion);
            }
        }
        self.timer.record_timeout();
        self.restart_timer(now);
        TimerOutcome::Timeout(self.timer.get_timeout_count())
    }

    /// Splits off one segment of `class` for a probe, and returns its index.
    ///
    /// The first probe is the latest segment: the SACK of either copy proves that the others are
    /// lost, so a probe that was only early repairs nothing else. Further probes are the first
    /// segment, which also passes a firewall that holds back everything above a hole.
    /// A flow that has met such a firewall starts with those.
    fn select_probe(&mut self, now: Nanos, class: Class) -> Option<(usize, RepairCause)> {
        let spans = self.scoreboard.get_spans().iter().copied().enumerate();
        let mut spans = spans.filter(|(_, span)| {
            span.class == class && span.sent_at + self.rtt.get_upper_bound() <= now
        });
        if self.has_sack
            && !self.has_hidden_losses()
            && !self.prefers_head_probe()
            && self.timer.get_timeout_count() == 0
        {
            let (index, span) = spans.max_by_key(|(_, span)| span.order)?;
            let offset = (span.length - 1) / self.segment_size * self.segment_size;
            let is_split = self.scoreboard.split_span(
                index,
                span.position + u64::from(offset),
                self.segment_size,
            );
            Some((index + usize::from(is_split), RepairCause::TailProbe))
        } else {
            let (index, span) = spans.next()?;
            self.scoreboard.split_span(
                index,
                span.position + u64::from(self.segment_size),
                self.segment_size,
            );
            Some((index, RepairCause::HeadProbe))
        }
    }
}

/// Returns the first of `sack_blocks` if it reports a duplicate (RFC 2883, section 5).
fn find_duplicate_block(position: u64, sack_blocks: &[Range<u64>]) -> Option<&Range<u64>> {
    let (first, rest) = sack_blocks.split_first()?;
    let is_inside_second = rest
        .first()
        .is_some_and(|second| second.start <= first.start && first.end <= second.end);
    (first.end <= position || is_inside_second).then_some(first)
}
