//! The sending half of a flow: unacknowledged bytes, loss detection and the loss windows.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::rtt::RttEstimator;
use crate::collections::{RecordId, RecordStore, prefetch_value};
use crate::timeouts::STALL_NS;
use crate::wire::record::AckPolicy;
use crate::{MILLISECOND, Nanos};

/// Timeouts back off to this value, so that a stall has seen several retransmissions.
const MAX_BACKOFF_NS: Nanos = 32 * MILLISECOND;
/// Bounds a retained timeout, so that a stall is still detected in time.
const MAX_RETAINED_TIMEOUT_NS: Nanos = 120 * MILLISECOND;
const MAX_WINDOW_BYTES: usize = 4 << 20;

/// A switch priority class. Short packets may overtake long ones, but not the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Short,
    Long,
}

#[derive(Clone)]
pub enum Content {
    Record(RecordId),
    Tagged { data: Bytes, window: u16 },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Sent,
    /// Waits for retransmission.
    Lost,
    /// Waits for retransmission, which the loss window does not hold back.
    TimedOut,
    Retransmitted,
    RetransmittedAfterTimeout,
}

/// One record, or consecutive tagged segments.
pub struct Span {
    pub position: u64,
    pub length: usize,
    pub content: Content,
    class: Class,
    ack_policy: AckPolicy,
    state: State,
    /// Increases with each transmission on the flow.
    serial: u64,
    sent_at: Nanos,
}

impl Span {
    fn get_end(&self) -> u64 {
        self.position + self.length as u64
    }

    /// Orders spans by transmission, also the parts of a burst that was split.
    fn get_order(&self) -> (u64, u64) {
        (self.serial, self.position)
    }

    fn is_waiting(&self) -> bool {
        matches!(self.state, State::Lost | State::TimedOut)
    }
}

/// Loss state of one class. Grants control queues; this window only responds to drops.
struct ClassState {
    window: usize,
    slow_start_threshold: usize,
    in_flight: usize,
    waiting_spans: usize,
    /// The serial number and position of the newest transmission known to have arrived.
    delivered: (u64, u64),
    /// Losses up to this transmission have already reduced the window.
    recovery_serial: u64,
}

impl ClassState {
    fn new(window: usize) -> Self {
        Self {
            window,
            slow_start_threshold: MAX_WINDOW_BYTES,
            in_flight: 0,
            waiting_spans: 0,
            delivered: (0, 0),
            recovery_serial: 0,
        }
    }
}

pub struct Sender {
    pub next_position: u64,
    pub acknowledged_position: u64,
    pub segment_size: usize,
    /// The peer's advertised window in bytes.
    pub peer_window: u64,
    pub rtt: RttEstimator,
    /// Sorted by position. Selectively acknowledged spans are removed, since peers never renege.
    spans: VecDeque<Span>,
    classes: [ClassState; 2],
    serial: u64,
    timeout_at: Nanos,
    loss_check_at: Nanos,
    /// Fixed per flow, so that the timers of flows that lost packets together fire apart.
    min_timeout_ns: Nanos,
    /// An acknowledgment after a timeout gives no round-trip sample, so the timeout stays backed
    /// off until one that does (Karn's algorithm). Otherwise a queue that delays packets by more
    /// than the timeout would cause a retransmission of every one of them.
    retained_timeout_ns: Nanos,
    progress_at: Nanos,

    /// Timeouts since the cumulative position last advanced.
    pub timeout_count: u32,
    /// Timeouts, and retransmissions of the first span, since then.
    attempt_count: u32,
    pub retransmitted_bytes: u64,
}

impl Sender {
    pub fn new(segment_size: usize, base_timeout: Nanos, random: &mut fastrand::Rng) -> Self {
        Self {
            next_position: 0,
            acknowledged_position: 0,
            segment_size,
            peer_window: 0,
            rtt: RttEstimator::new(0),
            spans: VecDeque::new(),
            classes: [ClassState::new(128 << 10), ClassState::new(1 << 20)],
            serial: 0,
            timeout_at: Nanos::MAX,
            loss_check_at: Nanos::MAX,
            min_timeout_ns: base_timeout + random.u64(..base_timeout * 3 / 4),
            retained_timeout_ns: 0,
            progress_at: 0,

            timeout_count: 0,
            attempt_count: 0,
            retransmitted_bytes: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.acknowledged_position == self.next_position
    }

    #[inline(always)]
    pub fn prefetch_first_span(&self) {
        self.spans.front().inspect(|span| prefetch_value(*span));
    }

    #[inline(always)]
    pub fn prefetch_first_record(&self, records: &RecordStore) {
        if let Some(Span {
            content: Content::Record(id),
            ..
        }) = self.spans.front()
        {
            prefetch_value(&records[*id]);
        }
    }

    /// Returns whether everything first sent up to `time` is acknowledged.
    pub fn is_acknowledged_until(&self, time: Nanos) -> bool {
        self.spans
            .front()
            .is_none_or(|span| span.state == State::Sent && span.sent_at > time)
    }

    pub fn is_first_span_tagged(&self) -> bool {
        self.spans
            .front()
            .is_some_and(|span| matches!(span.content, Content::Tagged { .. }))
    }

    /// Returns how many bytes the peer's window admits.
    pub fn get_sequence_room(&self) -> usize {
        (self.acknowledged_position + self.peer_window).saturating_sub(self.next_position) as usize
    }

    /// Returns how many new message bytes of `class` may be sent. The end of the peer's window is
    /// kept for control frames, and its last quarter for short messages.
    #[inline]
    pub fn get_room(&self, class: Class) -> usize {
        let state = &self.classes[class as usize];
        let reserved = self.peer_window as usize / if class == Class::Long { 4 } else { 16 };
        self.get_sequence_room()
            .saturating_sub(reserved)
            .min(state.window.saturating_sub(state.in_flight))
    }

    /// Returns whether a delayed acknowledgment would soon block `class`.
    pub fn is_window_low(&self, class: Class) -> bool {
        let state = &self.classes[class as usize];
        2 * (state.in_flight + self.segment_size) > state.window.min(self.peer_window as usize / 2)
    }

    fn get_timeout(&self, ack_policy: AckPolicy) -> Nanos {
        let timeout = self
            .min_timeout_ns
            .max(self.rtt.get_timeout())
            .max(self.retained_timeout_ns);
        (timeout << self.timeout_count.min(8)).min(MAX_BACKOFF_NS.max(2 * timeout))
            + ack_policy.get_fixed_delay() * 3 / 2
    }

    /// Assigns the next positions to `content`.
    #[inline(always)]
    pub fn push_span(
        &mut self,
        now: Nanos,
        content: Content,
        length: usize,
        class: Class,
        ack_policy: AckPolicy,
    ) {
        if self.is_idle() {
            self.progress_at = now;
        }
        self.serial += 1;
        let position = self.next_position;
        self.spans.push_back(Span {
            position,
            length,
            content,
            class,
            ack_policy,
            state: State::Sent,
            serial: self.serial,
            sent_at: now,
        });
        self.next_position += length as u64;
        self.classes[class as usize].in_flight += length;
        self.timeout_at = self.timeout_at.min(now + self.get_timeout(ack_policy));
    }

    /// Splits the span at `index` at `position`, if that is a segment boundary inside it.
    fn split_span(&mut self, index: usize, position: u64) {
        let Some(span) = self.spans.get_mut(index) else {
            return;
        };
        let length = position.saturating_sub(span.position) as usize;
        if let Content::Tagged { data, window } = &mut span.content
            && (1..span.length).contains(&length)
            && length.is_multiple_of(self.segment_size)
        {
            let content = Content::Tagged {
                data: data.split_off(length),
                window: *window,
            };
            let tail = Span {
                position,
                length: span.length - length,
                content,
                ..*span
            };
            span.length = length;
            self.classes[span.class as usize].waiting_spans += usize::from(span.is_waiting());
            self.spans.insert(index + 1, tail);
        }
    }

    /// Removes the spans inside `range`, and returns the last round-trip sample among them.
    #[inline(always)]
    fn acknowledge_range(
        &mut self,
        now: Nanos,
        range: Range<u64>,
        records: &mut RecordStore,
    ) -> Option<Nanos> {
        let mut index = 0;
        if range.start > 0 {
            index = self
                .spans
                .partition_point(|span| span.get_end() <= range.start);
            self.split_span(index, range.start);
            index += usize::from(
                self.spans
                    .get(index)
                    .is_some_and(|span| span.position < range.start),
            );
        }
        let mut sample = None;
        let mut has_repair = false;
        while self
            .spans
            .get(index)
            .is_some_and(|span| span.position < range.end)
        {
            if self.spans[index].get_end() > range.end {
                self.split_span(index, range.end);
                if self.spans[index].get_end() > range.end {
                    break;
                }
            }
            let span = if index == 0 {
                self.spans.pop_front()
            } else {
                self.spans.remove(index)
            };
            let Some(span) = span else { break };
            let state = &mut self.classes[span.class as usize];
            if span.is_waiting() {
                state.waiting_spans -= 1;
            } else {
                if 2 * state.in_flight >= state.window {
                    let is_slow_start = state.window < state.slow_start_threshold;
                    let growth = if is_slow_start {
                        span.length
                    } else {
                        (span.length * self.segment_size).div_ceil(state.window)
                    };
                    state.window = (state.window + growth).min(MAX_WINDOW_BYTES);
                }
                state.in_flight -= span.length;
            }
            let elapsed = now.saturating_sub(span.sent_at);
            // The acknowledgment of a retransmitted span may be for the first copy. After a
            // timeout that is likely if later spans arrived too.
            let is_latest_copy = match span.state {
                State::Sent => true,
                State::Lost | State::TimedOut => false,
                State::Retransmitted => elapsed >= self.rtt.minimum,
                State::RetransmittedAfterTimeout => {
                    elapsed >= self.rtt.minimum && span.get_end() == range.end
                }
            };
            if is_latest_copy {
                state.delivered = state.delivered.max(span.get_order());
            }
            has_repair |= span.state != State::Sent;
            if span.state == State::Sent {
                if span.get_end() == range.end {
                    self.rtt.lower_minimum(now, elapsed);
                }
                self.retained_timeout_ns = 0;
                // A delayed acknowledgment gives only a lower bound on the round trip.
                let round_trip = elapsed.saturating_sub(span.ack_policy.get_fixed_delay());
                if span.ack_policy <= AckPolicy::Prompt || round_trip > self.rtt.smoothed {
                    sample = Some(round_trip);
                }
            }
            if let Content::Record(id) = span.content {
                records[id].acknowledged_at = Some(now);
                records.release(id);
            }
        }
        if self.spans.is_empty() {
            // Rewinds the ring buffer, so that the next span reuses this one's cache line.
            self.spans.clear();
        }
        // Without SACK, the spans behind a hole have waited for its repair.
        sample.filter(|_| !has_repair)
    }

    #[inline]
    pub fn handle_ack(
        &mut self,
        now: Nanos,
        position: u64,
        sack_blocks: impl Iterator<Item = Range<u64>>,
        records: &mut RecordStore,
    ) {
        let orders = self.get_delivered_orders();
        let mut sample = None;
        let has_advanced = position > self.acknowledged_position;
        if has_advanced {
            if let Some(span) = self.spans.front() {
                // If only timeouts make progress, the first copies are lost, however soon the
                // acknowledgment came: a minimum that was measured behind a queue is too high.
                if span.state == State::RetransmittedAfterTimeout
                    && span.get_end() == position
                    && self.retained_timeout_ns > 0
                {
                    let delivered = &mut self.classes[span.class as usize].delivered;
                    *delivered = span.get_order().max(*delivered);
                }
            }
            if self.timeout_count > 0 {
                self.retained_timeout_ns =
                    (2 * now.saturating_sub(self.progress_at)).min(MAX_RETAINED_TIMEOUT_NS);
            }
            self.acknowledged_position = position;
            self.progress_at = now;
            self.timeout_count = 0;
            self.attempt_count = 0;
            sample = self.acknowledge_range(now, 0..position, records);
        }
        for block in sack_blocks {
            sample = self.acknowledge_range(now, block, records).or(sample);
        }
        if let Some(sample) = sample {
            self.rtt.add_sample(sample);
        }
        if has_advanced {
            self.timeout_at = match self.spans.front() {
                Some(span) => now + self.get_timeout(span.ack_policy),
                None if self.is_idle() => Nanos::MAX,
                None => now + self.get_timeout(AckPolicy::Immediate),
            };
        }
        if orders != self.get_delivered_orders() {
            self.detect_losses(now);
        }
    }

    /// Returns, for each class, the newest delivered transmission that cannot have overtaken it.
    fn get_delivered_orders(&self) -> [(u64, u64); 2] {
        let [short, long] = &self.classes;
        [short.delivered.max(long.delivered), long.delivered]
    }

    /// Marks spans as lost when a later one has arrived and a reordering window has passed.
    #[inline]
    fn detect_losses(&mut self, now: Nanos) {
        self.loss_check_at = Nanos::MAX;
        let orders = self.get_delivered_orders();
        for index in 0..self.spans.len() {
            let span = &self.spans[index];
            if span.state == State::Sent && span.get_order() > orders[0] {
                break;
            }
            if span.is_waiting() || span.get_order() > orders[span.class as usize] {
                continue;
            }
            let lost_at = span.sent_at + self.rtt.get_upper_bound();
            if now >= lost_at {
                self.reduce_window(span.class, span.serial);
                self.mark_for_repair(index, State::Lost);
            } else {
                self.loss_check_at = self.loss_check_at.min(lost_at);
            }
        }
    }

    fn reduce_window(&mut self, class: Class, lost_serial: u64) {
        let state = &mut self.classes[class as usize];
        if lost_serial > state.recovery_serial {
            state.recovery_serial = self.serial;
            state.window = (state.in_flight.clamp(state.window / 2, state.window) * 7 / 10)
                .max(2 * self.segment_size);
            state.slow_start_threshold = state.window;
        }
    }

    fn mark_for_repair(&mut self, index: usize, new_state: State) {
        let span = &mut self.spans[index];
        if !span.is_waiting() {
            let state = &mut self.classes[span.class as usize];
            state.in_flight -= span.length;
            state.waiting_spans += 1;
        }
        span.state = new_state;
    }

    #[inline]
    pub fn has_repairs(&self, class: Class) -> bool {
        self.classes[class as usize].waiting_spans > 0
    }

    /// Returns the index of the first span of `class` that waits for retransmission and may go.
    pub fn find_repair(&self, class: Class) -> Option<usize> {
        if !self.has_repairs(class) {
            return None;
        }
        let state = &self.classes[class as usize];
        let index = self
            .spans
            .iter()
            .position(|span| span.class == class && span.is_waiting())?;
        (self.spans[index].state == State::TimedOut || state.in_flight < state.window)
            .then_some(index)
    }

    /// Returns the span to retransmit now, cut to at most `max_bytes` or one segment.
    pub fn take_repair(&mut self, now: Nanos, class: Class, max_bytes: usize) -> Option<&Span> {
        let index = self.find_repair(class)?;
        let state = &self.classes[class as usize];
        let segment_count = (max_bytes.min(state.window.saturating_sub(state.in_flight))
            / self.segment_size)
            .max(1);
        self.split_span(
            index,
            self.spans[index].position + (segment_count * self.segment_size) as u64,
        );
        self.serial += 1;
        self.attempt_count += u32::from(index == 0);
        let span = &mut self.spans[index];
        span.state = if span.state == State::TimedOut {
            State::RetransmittedAfterTimeout
        } else {
            State::Retransmitted
        };
        span.serial = self.serial;
        span.sent_at = now;
        let state = &mut self.classes[class as usize];
        state.in_flight += span.length;
        state.waiting_spans -= 1;
        self.retransmitted_bytes += span.length as u64;
        Some(span)
    }

    /// Returns when the flow counts as stalled. Requiring attempts excludes a pause of this process.
    pub fn get_stall_time(&self) -> Nanos {
        if self.attempt_count < 4 {
            return Nanos::MAX;
        }
        self.progress_at + STALL_NS.max(4 * self.rtt.get_upper_bound())
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.get_repair_deadline().min(self.get_stall_time())
    }

    #[inline]
    pub fn get_repair_deadline(&self) -> Nanos {
        self.timeout_at.min(self.loss_check_at)
    }

    /// Runs the loss timers and returns whether the retransmission timeout fired. A timeout
    /// retransmits one segment per class; its acknowledgment reveals any further losses.
    pub fn handle_timers(&mut self, now: Nanos) -> bool {
        if now >= self.loss_check_at {
            self.detect_losses(now);
        }

        if now < self.timeout_at {
            return false;
        }
        for class in [Class::Short, Class::Long] {
            if let Some(index) = self.spans.iter().position(|span| span.class == class)
                && (index == 0 || now >= self.spans[index].sent_at + self.min_timeout_ns)
            {
                if self.timeout_count > 0 {
                    self.reduce_window(class, self.spans[index].serial);
                }
                self.split_span(index, self.spans[index].position + self.segment_size as u64);
                self.mark_for_repair(index, State::TimedOut);
            }
        }

        self.timeout_count += 1;
        self.attempt_count += 1;
        let ack_policy = self
            .spans
            .front()
            .map_or(AckPolicy::Immediate, |span| span.ack_policy);
        self.timeout_at = now + self.get_timeout(ack_policy);
        true
    }

    pub fn visit_records(&mut self, visit: &mut impl FnMut(&mut RecordId)) {
        for span in &mut self.spans {
            if let Content::Record(id) = &mut span.content {
                visit(id);
            }
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.spans.shrink_to_fit();
    }
}
