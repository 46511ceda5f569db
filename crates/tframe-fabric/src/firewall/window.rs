//! The sequence and acknowledgement bounds of one TCP connection, as Linux conntrack keeps them.

use crate::{Header, flags, options};

/// The least distance by which an acknowledgement may trail the data.
const MIN_ACK_WINDOW: u32 = 66_000;
const MAX_WINDOW_SCALE: u8 = 14;

/// Returns whether `left` precedes `right` in sequence space.
#[inline]
pub(super) fn is_before(left: u32, right: u32) -> bool {
    (left.wrapping_sub(right) as i32) < 0
}

#[inline]
pub(super) fn get_later(left: u32, right: u32) -> u32 {
    if is_before(left, right) { right } else { left }
}

/// The result of checking a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WindowCheck {
    Inside,
    /// Outside the window in a way that current kernels let pass without tracking it.
    Tolerated,
    Outside,
}

/// The options that a SYN offers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SynOptions {
    scale: u8,
    has_scale: bool,
    permits_sack: bool,
}

impl SynOptions {
    pub(super) fn parse(header: &Header) -> Self {
        let mut offered = Self::default();
        for option in header.options.iter() {
            match option {
                (options::SACK_PERMITTED, []) => offered.permits_sack = true,
                (options::WINDOW_SCALE, &[scale]) => {
                    offered.scale = scale.min(MAX_WINDOW_SCALE);
                    offered.has_scale = true;
                }
                _ => {}
            }
        }
        offered
    }
}

/// What one side has sent and may send.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Side {
    /// The highest sequence number sent, exclusive.
    pub(super) end: u32,
    /// The right edge of the window that the other side has offered.
    pub(super) limit: u32,
    /// The largest window that this side has offered. 0 until its first segment.
    max_window: u32,
    /// The highest acknowledgement that this side has sent, if `has_acked`.
    max_ack: u32,
    has_acked: bool,
    options: SynOptions,
}

/// The fields of a segment that the window check uses.
#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    pub(super) seq: u32,
    pub(super) end: u32,
    pub(super) ack: u32,
    /// The highest of `ack` and the right edges of the SACK blocks.
    pub(super) sack: u32,
}

impl Segment {
    #[inline]
    pub(super) fn new(header: &Header, end: u32, receiver: &Side) -> Self {
        let mut sack = header.ack;
        if receiver.options.permits_sack
            && let Some((_, blocks)) = header.options.iter().find(|(kind, value)| {
                *kind == options::SACK && !value.is_empty() && value.len() % 8 == 0
            })
        {
            let right_edges = blocks.as_chunks().0.iter().skip(1).step_by(2);
            sack = right_edges
                .map(|&edge| u32::from_be_bytes(edge))
                .fold(sack, get_later);
        }
        Self {
            seq: header.seq,
            end,
            ack: header.ack,
            sack,
        }
    }
}

impl Side {
    pub(super) fn from_syn(end: u32, window: u16, options: SynOptions) -> Self {
        Self {
            end,
            limit: end,
            max_window: u32::from(window).max(1),
            options,
            ..Self::default()
        }
    }

    pub(super) fn is_initialized(&self) -> bool {
        self.max_window != 0
    }

    pub(super) fn get_max_ack(&self) -> Option<u32> {
        self.has_acked.then_some(self.max_ack)
    }

    /// Starts this side over from its SYN. A SYN without options keeps the earlier SYN's.
    pub(super) fn restart(&mut self, header: &Header, end: u32) {
        let restarted = Self::from_syn(end, header.window, SynOptions::parse(header));
        *self = if header.options.as_slice().is_empty() {
            Self {
                options: self.options,
                max_ack: self.max_ack,
                has_acked: self.has_acked,
                ..restarted
            }
        } else {
            restarted
        };
    }

    /// Disables window scaling unless both SYNs offered it.
    pub(super) fn negotiate_scale(&mut self, other: &mut Self) {
        if !(self.options.has_scale && other.options.has_scale) {
            self.options.scale = 0;
            other.options.scale = 0;
        }
    }

    /// Initializes this side from a first segment that is not a SYN.
    pub(super) fn adopt(&mut self, receiver: &mut Self, segment: &Segment, window: u16) {
        self.end = segment.end;
        self.max_window = (u32::from(window) << self.options.scale).max(1);
        self.limit = segment.end.wrapping_add(self.max_window);
        if !receiver.is_initialized() {
            (receiver.end, receiver.limit) = (segment.sack, segment.sack);
        } else if segment.sack == receiver.end.wrapping_add(1) {
            receiver.end = segment.sack;
        }
    }

    /// Checks a segment from this side against the four bounds, and records it if it is inside.
    #[inline]
    pub(super) fn check(
        &mut self,
        receiver: &mut Self,
        segment: &Segment,
        header: &Header,
        is_strict: bool,
    ) -> WindowCheck {
        let is_seq_too_high = is_before(self.limit, segment.seq);
        let is_ack_too_high = is_before(receiver.end, segment.sack);
        let is_seq_too_low = receiver.is_initialized()
            && is_before(segment.end, self.end.wrapping_sub(receiver.max_window));
        let ack_window = self.max_window.max(MIN_ACK_WINDOW);
        let is_ack_too_low = is_before(segment.sack, receiver.end.wrapping_sub(ack_window));
        let is_too_low = is_seq_too_low || is_ack_too_low;
        if !(is_seq_too_high || is_ack_too_high || is_too_low) {
            self.record(receiver, segment, header);
            return WindowCheck::Inside;
        }
        if is_strict || is_ack_too_high {
            return WindowCheck::Outside;
        }
        if is_seq_too_high {
            let overshoot = segment.end.wrapping_sub(self.limit).wrapping_add(1);
            if is_too_low || overshoot > receiver.max_window {
                return WindowCheck::Outside;
            }
            // The receiver may acknowledge these bytes.
            self.end = segment.end;
        }
        WindowCheck::Tolerated
    }

    #[inline]
    fn record(&mut self, receiver: &mut Self, segment: &Segment, header: &Header) {
        let scale = if header.has_flag(flags::SYN) {
            0
        } else {
            self.options.scale
        };
        let window = u32::from(header.window) << scale;
        let sacked_span = segment.sack.wrapping_sub(segment.ack);
        self.max_window = self.max_window.max(window.wrapping_add(sacked_span));
        self.end = get_later(self.end, segment.end);
        if header.has_flag(flags::ACK) {
            self.max_ack = get_later(self.get_max_ack().unwrap_or(segment.ack), segment.ack);
            self.has_acked = true;
        }
        if receiver.is_initialized() && is_before(self.limit, segment.end) {
            let excess = segment.end.wrapping_sub(self.limit);
            receiver.max_window = receiver.max_window.wrapping_add(excess);
        }
        receiver.limit = get_later(receiver.limit, segment.sack.wrapping_add(window.max(1)));
    }
}
