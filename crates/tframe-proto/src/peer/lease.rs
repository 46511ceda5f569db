//! The lease, and the liveness checks that use the same token and echo.
//!
//! A token is this endpoint's clock. An echo of it proves that the peer ran after that time, and a
//! successor of the peer is silent for one lease after the peer stopped. So no successor is ready
//! before the echoed time plus the lease.
//!
//! The peer adds the time for which it has held the token, so a message that follows a silence
//! renews the lease without a round trip.

use super::Peer;
use crate::collections::StoredRecord;
use crate::context::Context;
use crate::path::{Path, PathLoss};
use crate::wire::frame::{Frame, MAX_CONTROL_BYTES};
use crate::wire::record::AckPolicy;
use crate::{LEASE_NS, MILLISECOND, Nanos, SECOND};

const TOKEN_INTERVAL_NS: Nanos = LEASE_NS / 6;
/// An echo omits this fraction of the holding time, which covers clock rates that differ by 2%.
const CLOCK_RATE_DIVISOR: u64 = 50;
/// A path that stays silent for this long after an urgent token is dead.
const ECHO_TIMEOUT_NS: Nanos = 600 * MILLISECOND;
/// Well inside a firewall's 30 s idle timeout. The responder waits longer, so one side sends.
const KEEPALIVE_NS: Nanos = 10 * SECOND;
/// Behind NAT only this side can redial, so it must notice a blocked path by itself.
const NAT_KEEPALIVE_NS: Nanos = 300 * MILLISECOND;

/// The peer's newest token on the current path.
struct PeerToken {
    value: u64,
    held_since: Nanos,
    /// Whether `held_since` was read after the token arrived. A driver reads the clock before the
    /// packets, and a pause between the two must not count as holding time.
    is_time_valid: bool,
}

impl PeerToken {
    /// Returns a lower bound on the peer's clock at `now`, in milliseconds.
    fn compute_echo(&self, now: Nanos) -> u64 {
        let held_ns = now.saturating_sub(self.held_since) * u64::from(self.is_time_valid);
        self.value + (held_ns - held_ns / CLOCK_RATE_DIVISOR) / MILLISECOND
    }
}

#[derive(Default)]
pub struct Lease {
    pub valid_until: Nanos,
    next_token_at: Nanos,
    peer_token: Option<PeerToken>,
    is_echo_due: bool,
    /// When the unanswered urgent token was queued.
    requested_at: Option<Nanos>,
    keepalive_ns: Nanos,
    /// Messages sent and received before the last keepalive.
    message_count: u64,
}

impl Lease {
    /// Starts on a new path, whose handshake proved that the peer ran at `valid_until` less a lease.
    pub fn restart(&mut self, valid_until: Nanos, is_initiator: bool, is_behind_nat: bool) {
        let keepalive_ns = match (is_initiator, is_behind_nat) {
            (true, true) => NAT_KEEPALIVE_NS,
            (true, false) => KEEPALIVE_NS,
            (false, _) => KEEPALIVE_NS + 2 * SECOND,
        };
        *self = Self {
            valid_until: self.valid_until.max(valid_until),
            keepalive_ns,
            ..Self::default()
        };
    }

    /// Starts a new token's holding time, if `now` is a later clock reading than that of its arrival.
    #[inline(always)]
    pub fn start_holding_time(&mut self, now: Nanos) {
        if let Some(token) = &mut self.peer_token
            && !token.is_time_valid
            && now > token.held_since
        {
            token.held_since = now;
            token.is_time_valid = true;
        }
    }

    /// Queues a record for a token and an echo if the peer's lease on this endpoint may end soon.
    /// The records of an unscheduled long message carry neither.
    pub fn queue_renewal(&self, now: Nanos, path: &mut Path, context: &mut Context) {
        if now >= self.next_token_at + TOKEN_INTERVAL_NS {
            path.open_control_record(AckPolicy::Background, &mut context.records);
        }
    }

    /// Adds a token and an echo to a record that is being sent anyway.
    #[inline(always)]
    pub fn append_frames(&mut self, now: Nanos, record: &mut StoredRecord, capacity: usize) {
        if (now >= self.next_token_at || self.is_echo_due)
            && record.has_room(MAX_CONTROL_BYTES, capacity)
        {
            if now >= self.next_token_at {
                self.next_token_at = now + TOKEN_INTERVAL_NS;
                Frame::Token {
                    value: now / MILLISECOND,
                    urgent: false,
                }
                .encode(&mut record.bytes);
            }
            self.is_echo_due = false;
            if let Some(token) = &self.peer_token {
                Frame::Echo(token.compute_echo(now)).encode(&mut record.bytes);
            }
        }
    }
}

impl Peer {
    /// Asks the peer for an echo at once, unless a request is outstanding.
    pub(super) fn request_echo(&mut self, now: Nanos, context: &mut Context) {
        if self.lease.requested_at.is_none() {
            self.lease.requested_at = Some(now);
            self.send_urgent_token(now, context);
        }
    }

    pub(super) fn send_urgent_token(&mut self, now: Nanos, context: &mut Context) {
        self.lease.next_token_at = now + TOKEN_INTERVAL_NS;
        self.push_control(
            &Frame::Token {
                value: now / MILLISECOND,
                urgent: true,
            },
            context,
        );
    }

    pub(super) fn handle_token(
        &mut self,
        now: Nanos,
        value: u64,
        urgent: bool,
        context: &mut Context,
    ) {
        let lease = &mut self.lease;
        if (lease.peer_token.as_ref()).is_none_or(|token| value > token.value) {
            lease.peer_token = Some(PeerToken {
                // Keeps the echo within the range of a variable-length integer.
                value: value.min(Nanos::MAX / MILLISECOND),
                held_since: now,
                is_time_valid: false,
            });
            lease.is_echo_due = !urgent;
        }
        if urgent {
            self.push_control(&Frame::Echo(value), context);
        }
    }

    /// Drops a token whose holding time has not started, before the peer moves to an engine whose
    /// clock reading may precede the token's arrival.
    pub fn discard_new_token(&mut self) {
        self.lease.peer_token.take_if(|token| !token.is_time_valid);
    }

    pub(super) fn handle_echo(&mut self, now: Nanos, value: u64, context: &mut Context) {
        // An echo from the future shows that one of the two clocks stopped or jumped.
        let time = value.saturating_mul(MILLISECOND);
        if time <= now {
            self.lease.valid_until = self.lease.valid_until.max(time + LEASE_NS);
        }
        self.lease.requested_at = None;
        if !self.inbox.held.is_empty() {
            self.offer_held_messages(now, context);
        }
    }

    #[inline]
    pub(super) fn get_liveness_deadline(&self, path: &Path) -> Nanos {
        self.lease
            .requested_at
            .map_or(path.received_at + self.lease.keepalive_ns, |time| {
                time + ECHO_TIMEOUT_NS + 4 * path.get_rtt()
            })
    }

    pub(super) fn check_liveness(
        &mut self,
        now: Nanos,
        context: &mut Context,
    ) -> Result<(), PathLoss> {
        let Some(path) = &mut self.path else {
            return Ok(());
        };
        let received_at = path.received_at;
        if let Some(flow) = path.get_flow_mut() {
            if now >= flow.sender.get_stall_time() {
                let is_peer_responsive = received_at + 80 * MILLISECOND > now;
                return Err(
                    if is_peer_responsive && flow.sender.is_first_span_tagged() {
                        PathLoss::TagsFailed
                    } else {
                        PathLoss::Stalled
                    },
                );
            }
            if flow.sender.handle_timers(now, context) {
                context.counters.retransmission_timeouts += 1;
                // An answer to this token shows that only the tagged segments are being dropped.
                if flow.sender.timeout_count > 2 && flow.sender.is_first_span_tagged() {
                    self.send_urgent_token(now, context);
                }
            }
        }
        if self
            .path
            .as_ref()
            .is_none_or(|path| now < self.get_liveness_deadline(path))
        {
            return Ok(());
        }
        if self
            .lease
            .requested_at
            .take()
            .is_some_and(|time| received_at < time)
        {
            return Err(PathLoss::Stalled);
        }
        let message_count = self.outbox.next_number + self.inbox.message_count;
        let previous_count = std::mem::replace(&mut self.lease.message_count, message_count);
        if self.is_idle() {
            // Only an initiator that the peer can dial has this keepalive interval.
            if message_count == previous_count
                && self.lease.keepalive_ns == KEEPALIVE_NS
                && context.suspects_full_table(now)
            {
                return Err(PathLoss::Unused);
            }
            self.release_idle_memory();
        }
        self.request_echo(now, context);
        Ok(())
    }

    fn release_idle_memory(&mut self) {
        self.outbox.shrink_to_fit();
        self.reassembly
            .take_if(|reassembly| !reassembly.has_bound_slots());
        if let Some(path) = &mut self.path {
            path.shrink_to_fit();
        }
    }
}
