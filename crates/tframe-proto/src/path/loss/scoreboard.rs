//! The bytes of a flow that are sent and not acknowledged.

use std::ops::Range;

use crate::Nanos;
use crate::collections::{Queue, RecordId};
use crate::driver::Class;
use crate::wire::record::AckPolicy;

/// Why a span is retransmitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairCause {
    /// A later transmission arrived, and the reordering window has passed.
    Overtaken,
    /// The probe timer expired, and this is the latest segment of its class.
    TailProbe,
    /// The probe timer expired, and this is the first segment of its class.
    HeadProbe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpanState {
    /// In flight for the first time.
    Sent,
    /// Waits for retransmission.
    Waiting(RepairCause),
    Retransmitted(RepairCause),
}

/// One record, or consecutive tagged segments. It shares no cache line with another engine's flow.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub struct Span {
    pub position: u64,
    /// Bytes that the flow transmitted before the latest copy, retransmissions included.
    pub order: u64,
    pub sent_at: Nanos,
    /// `None` for tagged segments.
    pub record: Option<RecordId>,
    pub length: u32,
    pub class: Class,
    pub ack_policy: AckPolicy,
    pub state: SpanState,
}

impl Span {
    #[inline(always)]
    pub fn get_end(&self) -> u64 {
        self.position + u64::from(self.length)
    }

    pub fn get_range(&self) -> Range<u64> {
        self.position..self.get_end()
    }

    #[inline(always)]
    pub fn is_waiting(&self) -> bool {
        matches!(self.state, SpanState::Waiting(_))
    }
}

/// Spans by position. Selectively acknowledged ones are removed, since peers never renege.
#[derive(Default)]
pub struct Scoreboard {
    spans: Queue<Span>,
    in_flight_bytes: [u32; 2],
    waiting_bytes: [u32; 2],
}

impl Scoreboard {
    #[inline(always)]
    pub fn get_spans(&self) -> &Queue<Span> {
        &self.spans
    }

    #[inline(always)]
    pub fn get_in_flight(&self, class: Class) -> u32 {
        self.in_flight_bytes[class as usize]
    }

    #[inline(always)]
    pub fn has_waiting(&self, class: Class) -> bool {
        self.waiting_bytes[class as usize] > 0
    }

    /// Returns the total that includes `span`.
    #[inline(always)]
    fn get_total_mut(&mut self, span: &Span) -> &mut u32 {
        let totals = if span.is_waiting() {
            &mut self.waiting_bytes
        } else {
            &mut self.in_flight_bytes
        };
        &mut totals[span.class as usize]
    }

    #[inline(always)]
    pub fn push_span(&mut self, span: Span) {
        *self.get_total_mut(&span) += span.length;
        self.spans.push_back(span);
    }

    /// Replaces the span at `index` with one of the same positions.
    pub fn replace_span(&mut self, index: usize, span: Span) {
        let previous = std::mem::replace(&mut self.spans[index], span);
        *self.get_total_mut(&previous) -= previous.length;
        *self.get_total_mut(&span) += span.length;
    }

    /// Splits the tagged span at `index` if `position` is a segment boundary inside it, and returns
    /// whether it is.
    pub fn split_span(&mut self, index: usize, position: u64, segment_size: u32) -> bool {
        let span = &mut self.spans[index];
        if span.record.is_some() || position <= span.position || position >= span.get_end() {
            return false;
        }
        let length = (position - span.position) as u32;
        if !length.is_multiple_of(segment_size) {
            return false;
        }
        let tail = Span {
            position,
            order: span.order + u64::from(length),
            length: span.length - length,
            ..*span
        };
        span.length = length;
        self.spans.insert(index + 1, tail);
        true
    }

    /// Removes the first span, or its leading segments, if they end at or before `position`.
    #[inline(always)]
    pub fn remove_below(&mut self, position: u64, segment_size: u32) -> Option<Span> {
        let mut span = *self.spans.front()?;
        if span.get_end() > position {
            std::hint::cold_path();
            span = self
                .split_span(0, position, segment_size)
                .then(|| self.spans[0])?;
        }
        self.spans.remove_front(1);

        *self.get_total_mut(&span) -= span.length;
        Some(span)
    }

    /// Like `remove_below`, if all spans are short records in their first transmission.
    #[inline(always)]
    pub fn remove_sent_record(&mut self, position: u64) -> Option<Span> {
        let span = Span {
            class: Class::Short,
            state: SpanState::Sent,
            ..*self
                .spans
                .front()
                .filter(|span| span.get_end() <= position)?
        };
        self.spans.remove_front(1);
        *self.get_total_mut(&span) -= span.length;
        Some(span)
    }

    /// Removes the first record or run of whole segments that lies inside `range`.
    pub fn remove_inside(&mut self, range: &Range<u64>, segment_size: u32) -> Option<Span> {
        let mut index = self
            .spans
            .partition_point(|span| span.get_end() <= range.start);
        if self.spans.get(index)?.position < range.start {
            self.split_span(index, range.start, segment_size);
            index += 1;
        }
        if self.spans.get(index)?.get_end() > range.end
            && !self.split_span(index, range.end, segment_size)
        {
            return None;
        }
        let span = self.spans.remove(index)?;
        *self.get_total_mut(&span) -= span.length;
        Some(span)
    }

    pub fn visit_records(&mut self, visit: &mut impl FnMut(&mut RecordId)) {
        self.spans
            .iter_mut()
            .filter_map(|span| span.record.as_mut())
            .for_each(visit);
    }

    pub fn shrink_to_fit(&mut self) {
        self.spans.shrink_to_fit();
    }
}
