//! The order of transmission: control and short messages, then long data by priority, all paced so
//! that the NIC's queue stays short.

use super::Engine;
use crate::{Nanos, Output};

/// Long bytes per `transmit` call, so that input is not kept waiting.
const MAX_LONG_BYTES_PER_CALL: usize = 192 << 10;
/// A longer delay is a pause of the process, which says nothing about the next one.
const MAX_LATENESS_NS: Nanos = 100 * crate::MICROSECOND;
/// The limit rises to this while most calls are late, as on a core shared with busy processes.
const MAX_REPEATED_LATENESS_NS: Nanos = 10 * crate::MILLISECOND;

/// Choosing a burst compares at most this many peers. With more, a served peer goes to the back.
const MAX_COMPARED_SENDERS: usize = 48;

#[derive(Default)]
pub(super) struct Scheduler {
    /// Peers that may have long data to send.
    senders: Vec<u32>,
    short_resume_at: Nanos,
    long_resume_at: Nanos,
    /// The deadline after the last `transmit`, if it was in the future.
    due_at: Option<Nanos>,
}

impl Scheduler {
    pub fn remove_sender(&mut self, index: u32) {
        self.senders.retain(|&sender| sender != index);
    }
}

impl Engine {
    /// Writes what is due, short messages and control first, until `output` or the link is full.
    pub fn transmit(&mut self, now: Nanos, output: &mut impl Output) {
        if let Some(lateness) = self.scheduler.due_at.and_then(|time| now.checked_sub(time)) {
            let context = &mut self.context;
            context.record_delay(now, lateness);
            let limit = (8 * context.lateness_ns).clamp(MAX_LATENESS_NS, MAX_REPEATED_LATENESS_NS);
            context.lateness_ns = (15 * context.lateness_ns + lateness.min(limit)) / 16;
        }
        self.context.link.begin_transmit(now);
        self.scheduler.short_resume_at = 0;
        while output.has_capacity()
            && let Some(envelope) = self.final_packets.pop_front()
        {
            envelope.send_empty(&[], &mut self.context, output);
        }
        while output.has_capacity()
            && let Some(index) = self.handshakes.ready.pop()
        {
            self.transmit_handshake(now, index, output);
        }
        self.issue_grants(now);
        self.transmit_short(now, output);
        if !self.scheduler.senders.is_empty() {
            self.transmit_long(now, output);
        }
        self.context.link.end_transmit(now);
        self.context.group.flush_mail();
        self.scheduler.due_at = Some(
            self.peer_timers
                .get_next_deadline()
                .min(self.get_transmit_deadline()),
        )
        .filter(|&time| time > now);
    }

    #[inline]
    fn transmit_short(&mut self, now: Nanos, output: &mut impl Output) {
        let context = &mut self.context;
        while let Some(&index) = context.ready_peers.front() {
            // Waiting for a quarter of the backlog to drain lets the next call send a batch.
            let backlog_ns = context.parameters.short_backlog_ns + 4 * context.lateness_ns;
            if context.link.get_idle_time() > now + backlog_ns {
                self.scheduler.short_resume_at = context.link.get_idle_time() - backlog_ns * 3 / 4;
                return;
            }
            if !output.has_capacity() {
                self.scheduler.short_resume_at = now + context.parameters.burst_ns;
                return;
            }
            context.ready_peers.pop_front();
            let Some(peer) = self.peers.get_mut(index) else {
                continue;
            };
            peer.is_ready = false;
            let sent_packets = context.counters.packets_sent;
            peer.transmit_short(now, context, output);
            if context.counters.packets_sent > sent_packets {
                self.balancer.add_peer_work(index, 0);
            }
            self.peer_timers.reschedule(index, peer.get_deadline());
            if !peer.is_sending && peer.find_long_data().is_some() {
                peer.is_sending = true;
                self.scheduler.senders.push(index);
            }
        }
    }

    fn transmit_long(&mut self, now: Nanos, output: &mut impl Output) {
        let (context, senders) = (&mut self.context, &mut self.scheduler.senders);
        self.scheduler.long_resume_at = 0;
        for _ in 0..MAX_LONG_BYTES_PER_CALL.div_ceil(context.get_burst_bytes(now)) {
            let mut best = None;
            let mut position = 0;
            senders.retain(|&index| {
                if position == MAX_COMPARED_SENDERS {
                    return true;
                }
                let Some(peer) = self.peers.get_mut(index) else {
                    return false;
                };
                let long_data = peer.find_long_data();
                peer.is_sending = long_data.is_some();
                if let Some((priority, remaining_bytes)) = long_data {
                    // A receiver learns that this sender is busy only from bytes that arrive late.
                    let is_overdue = now >= peer.served_at + context.parameters.fair_share_ns;
                    let candidate = if is_overdue {
                        (false, peer.served_at, 0, position)
                    } else {
                        (true, priority, remaining_bytes, position)
                    };
                    best = Some(best.map_or(candidate, |best: (bool, u64, usize, usize)| {
                        best.min(candidate)
                    }));
                    position += 1;
                }
                peer.is_sending
            });
            let Some((_, _, remaining_bytes, position)) = best else {
                return;
            };
            // The engines of a link compete for it. A shorter message tolerates a slightly longer
            // backlog, so its engine sends first.
            let advantage = u64::from(24_u32.saturating_sub((remaining_bytes | 1).ilog2())).min(12);
            let backlog_ns = context.parameters.long_backlog_ns
                + 2 * context.lateness_ns
                + context.parameters.burst_ns * advantage / 32;
            if context.link.get_idle_time() > now + backlog_ns {
                self.scheduler.long_resume_at = context.link.get_idle_time() - backlog_ns;
                return;
            }
            if !output.has_capacity() {
                self.scheduler.long_resume_at = now + context.parameters.burst_ns;
                return;
            }
            let index = senders[position];
            if senders.len() > MAX_COMPARED_SENDERS {
                senders[position..].rotate_left(1);
            }
            let Some(peer) = self.peers.get_mut(index) else {
                return;
            };
            peer.served_at = now;
            let sent_bytes = context.counters.bytes_sent;
            peer.transmit_long(now, context, output);
            self.balancer
                .add_peer_work(index, (context.counters.bytes_sent - sent_bytes) as usize);
            self.peer_timers.arm(index, peer.get_deadline());
        }
    }

    pub(super) fn get_transmit_deadline(&self) -> Nanos {
        let has_short = !self.context.ready_peers.is_empty()
            || !self.final_packets.is_empty()
            || !self.handshakes.ready.is_empty();
        let short_at = if has_short {
            self.scheduler.short_resume_at
        } else {
            Nanos::MAX
        };
        let long_at = if self.scheduler.senders.is_empty() {
            Nanos::MAX
        } else {
            self.scheduler.long_resume_at
        };
        let grant_at = if self.context.grant_updates.is_empty() {
            self.grants.deadline
        } else {
            0
        };
        short_at.min(long_at).min(grant_at)
    }
}
