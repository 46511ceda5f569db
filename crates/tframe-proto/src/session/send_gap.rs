//! A window of less than one packet for short messages.
//!
//! With enough senders, one packet of each fills a slow link's queue for longer than their timeouts.
//! Each then keeps one packet in flight, and pauses after its round trip. The queue is shorter by exactly
//! that pause, so the pause takes over the excess of the round trip.

use crate::Nanos;
use crate::path::Flow;
use crate::timeouts::{MAX_SEND_GAP_NS, MIN_DRAIN_TIME_NS};

/// The queue should take one part in this many of a message's time.
const TARGET_DIVISOR: u64 = 4;
/// Below one part in this many of that, it counts as gone.
const EMPTY_QUEUE_DIVISOR: u64 = 16;
/// The gap changes by this share of the queue's distance from the target.
const GAIN: f64 = 0.3;
/// A message that has waited is sent only while it has time for this many round trips and gaps.
const MIN_REMAINING_ROUND_TRIPS: u64 = TARGET_DIVISOR - 1;
/// The gap ends after this many packets unless one of them has timed out too. The first timeout was then a
/// pause, and the delay that remains may be the peer's polling interval, which no gap shortens.
const TRIAL_PACKET_COUNT: u32 = 2;

/// Exists from the timeout of a message in the network until the queue is gone.
#[derive(Default)]
pub struct SendGap {
    gap_ns: Nanos,
    /// When the last packet was sent, or 0 before the first.
    sent_at: Nanos,
    /// When the next packet may be sent.
    resume_at: Nanos,
    /// When a packet last met a queue that needs a gap. Other traffic may keep a shorter one for ever.
    queued_at: Nanos,
    /// The flow's position and retransmitted bytes at that time, until the packet is acknowledged.
    pending: Option<(u64, u64)>,
    /// The round trip of that packet, or 0 before the first.
    last_rtt_ns: Nanos,
    /// The packets left of `TRIAL_PACKET_COUNT`, or `None` after a further timeout.
    remaining_trial_count: Option<u32>,
    /// The longest timeout that has ended in the network.
    max_timeout_ns: Nanos,
}

pub enum GapVerdict {
    Send,
    /// Ask again at this time, or after an acknowledgment or a submission.
    Wait(Nanos),
    End,
}

impl SendGap {
    pub fn new(now: Nanos, flow: &Flow) -> Self {
        Self {
            queued_at: now,
            remaining_trial_count: Some(TRIAL_PACKET_COUNT),
            pending: Some((flow.get_send_position(), 0)),
            ..Self::default()
        }
    }

    /// Records that a message with `timeout_ns` has timed out in the network.
    pub fn record_timeout(&mut self, timeout_ns: Nanos) {
        self.max_timeout_ns = self.max_timeout_ns.max(timeout_ns);
        if self.sent_at > 0 {
            self.remaining_trial_count = None;
        }
    }

    /// Returns whether packets wait for the gap, and not for the peer.
    pub fn is_pausing(&self, now: Nanos) -> bool {
        self.gap_ns > 0 && now < self.resume_at + MAX_SEND_GAP_NS
    }

    /// Decides on a packet whose messages may wait for `max_wait_ns` in all, until `refuse_at`.
    #[cold]
    pub fn admit_packet(
        &mut self,
        now: Nanos,
        max_wait_ns: Nanos,
        refuse_at: Nanos,
        flow: &Flow,
    ) -> GapVerdict {
        let rtt = flow.get_rtt();
        // A timeout that the distance alone explains shows no queue to messages that have ample time.
        if self.max_timeout_ns < 2 * rtt.get_minimum()
            && max_wait_ns / TARGET_DIVISOR > rtt.get_upper_bound()
        {
            return GapVerdict::End;
        }
        let target_ns = (max_wait_ns / TARGET_DIVISOR).max(MIN_DRAIN_TIME_NS) + rtt.get_minimum();
        if let Some((position, retransmitted_bytes)) = self.pending {
            if flow.has_short_bytes_below(position) {
                if now >= self.sent_at + max_wait_ns {
                    self.record_timeout(max_wait_ns);
                }
                return GapVerdict::Wait(Nanos::MAX);
            }
            if self.remaining_trial_count == Some(0) {
                return GapVerdict::End;
            }
            self.pending = None;
            // A retransmitted packet gives no sample.
            let is_retransmitted = flow.get_retransmitted_bytes() > retransmitted_bytes;
            let rtt_ns = if is_retransmitted {
                (now - self.sent_at).min(3 * target_ns)
            } else {
                rtt.get_latest()
            };
            // If the first packet is retransmitted, only the second tells a queue from an outage.
            if self.sent_at > 0
                && (std::mem::replace(&mut self.last_rtt_ns, rtt_ns) > 0 || !is_retransmitted)
            {
                let queue_ns = rtt_ns.saturating_sub(rtt.get_minimum());
                let gap_ns = self.gap_ns as f64 + GAIN * (queue_ns as f64 - target_ns as f64);
                self.gap_ns = (gap_ns as Nanos).min(MAX_SEND_GAP_NS);
                self.resume_at = self.sent_at + rtt_ns + self.gap_ns;
                if self.gap_ns > 0 && queue_ns > target_ns / 4 {
                    self.queued_at = self.sent_at;
                }
                if (self.gap_ns == 0 && queue_ns <= target_ns / EMPTY_QUEUE_DIVISOR)
                    || self.sent_at > self.queued_at + MAX_SEND_GAP_NS
                {
                    return GapVerdict::End;
                }
            }
        }
        if now < self.resume_at {
            return GapVerdict::Wait(self.resume_at);
        }
        // A message that has waited for too long to pass the queue leaves the turn to the next.
        let needed_ns = (MIN_REMAINING_ROUND_TRIPS * (self.last_rtt_ns + self.gap_ns))
            .min(max_wait_ns - max_wait_ns / TARGET_DIVISOR);
        if self.gap_ns > 0
            && self.remaining_trial_count.is_none()
            && refuse_at.saturating_sub(now) < needed_ns
        {
            return GapVerdict::Wait(Nanos::MAX);
        }
        self.sent_at = now;
        self.remaining_trial_count = self.remaining_trial_count.map(|count| count - 1);
        self.pending = Some((flow.get_send_position() + 1, flow.get_retransmitted_bytes()));
        GapVerdict::Send
    }
}
