//! When to dial a peer, from which port, and whether to try framing.

#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use super::failure::DialFailure;
use super::fallback::FallbackPolicy;
use crate::event::SubflowId;
use crate::path::PathLoss;
use crate::timeouts::{
    CONNECT_TIMEOUT_NS, FIRST_CONNECT_TIMEOUT_NS, FLOW_BUDGET_WAIT_NS, FORGET_ANONYMOUS_NS,
    FORGET_NS, MAX_CONNECT_TIMEOUT_NS, MAX_DIAL_BACKOFF_NS, MAX_FIRST_CONNECT_TIMEOUT_NS,
    MAX_REFUSAL_LIFETIME_NS, MIN_DIAL_BACKOFF_NS, MIN_FLOW_LIFETIME_NS, RESPONDER_DELAY_NS,
};
use crate::wire::frame::Rejection;
use crate::{FailureReason, MILLISECOND, Nanos, PathKind, SECOND};

/// After this many unanswered dials the source port is ephemeral. A firewall may keep a half-open
/// entry for a 4-tuple, and drop the answers to later SYNs on it.
const MAX_UNANSWERED_DIAL_PORTS: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialState {
    /// Nothing to do. Without a path, the peer is forgotten at this time.
    Idle(Nanos),
    Scheduled(Nanos),
    /// The dial waits for a slot of the engine's `DialLimiter`.
    Queued,
    /// The handshake with this index is in progress.
    Active(u32),
    /// The path is with the engine that owns the peer that answered.
    Binding,
}

#[derive(Clone, Copy)]
pub enum DialResult {
    /// This subflow answered, and now has a path.
    Reached(SubflowId),
    Failed(DialFailure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialPurpose {
    /// The session has no path.
    Session,
    /// The session has a stream, which only a flow replaces.
    Probe,
    /// Only the answer to the SYN matters.
    TableCheck,
}

/// How to make the next dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DialPlan {
    pub purpose: DialPurpose,
    /// `None` for an ephemeral port.
    pub local_port: Option<u16>,
    /// The largest segment to propose, or `None` to stay on kernel TCP.
    pub segment_limit: Option<usize>,
    /// Whether a connection from an ephemeral port is kept as a stream. Otherwise it only shows that
    /// the peer is reachable.
    pub keeps_ephemeral_port: bool,
    pub connect_timeout_ns: Nanos,
}

/// Which of the peer's messages fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageFailure {
    All(FailureReason),
    /// Those that asked to fail fast, as unreachable.
    FailFast,
}

/// What the dial policy needs to know about a path.
#[derive(Clone, Copy, Debug)]
pub struct PathSummary {
    pub kind: PathKind,
    pub is_initiator: bool,
    pub rtt_ns: Nanos,
    pub opened_at: Nanos,
    /// The time of the last arrival.
    pub received_at: Nanos,
}

impl From<&crate::path::Path> for PathSummary {
    fn from(path: &crate::path::Path) -> Self {
        Self {
            kind: path.get_kind(),
            is_initiator: path.is_initiator(),
            rtt_ns: path.get_rtt(),
            opened_at: path.get_open_time(),
            received_at: path.get_receive_time(),
        }
    }
}

pub struct Dialer {
    pub state: DialState,
    pub address: Option<SocketAddr>,
    pub is_behind_nat: bool,
    pub is_forced_tcp: bool,
    pub fallback: FallbackPolicy,
    port_index: usize,
    /// Dials in a row whose SYN got no answer.
    unanswered_count: u32,
    /// Whether a dial from an ephemeral port was answered since the last path.
    is_known_reachable: bool,
    /// Failures since the last path that caused a backoff.
    backoff_count: u32,
    /// No dial starts before this time.
    earliest_at: Nanos,
    /// Until this time a path is opened even if no message waits.
    required_until: Nanos,
    /// The last dial's effect on messages, which also applies to new ones until this time.
    recent_failure: Option<(MessageFailure, Nanos)>,
    is_failure_due: bool,
    /// When the flow budget first delayed a dial, since the dialer was last idle.
    budget_wait_start: Option<Nanos>,
    /// Round trip of the last path, if there was one.
    last_rtt_ns: Option<Nanos>,
}

impl Dialer {
    pub fn new(now: Nanos, random: &mut fastrand::Rng) -> Self {
        Self {
            state: DialState::Idle(now + FORGET_ANONYMOUS_NS),
            address: None,
            is_behind_nat: false,
            is_forced_tcp: false,
            fallback: FallbackPolicy::default(),
            port_index: random.usize(..1 << 16),
            unanswered_count: 0,
            is_known_reachable: false,
            backoff_count: 0,
            earliest_at: 0,
            required_until: 0,
            recent_failure: None,
            is_failure_due: false,
            budget_wait_start: None,
            last_rtt_ns: None,
        }
    }

    /// Returns when `take_due_failure` or `is_dial_due` next has a result.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        if self.is_failure_due {
            0
        } else {
            self.get_dial_time()
        }
    }

    #[inline]
    fn get_dial_time(&self) -> Nanos {
        match self.state {
            DialState::Idle(time) | DialState::Scheduled(time) => time,
            DialState::Queued | DialState::Active(_) | DialState::Binding => Nanos::MAX,
        }
    }

    pub fn is_dial_due(&self, now: Nanos) -> bool {
        now >= self.get_dial_time()
    }

    pub fn is_dialing(&self) -> bool {
        matches!(
            self.state,
            DialState::Queued | DialState::Active(_) | DialState::Binding
        )
    }

    pub fn is_required(&self, now: Nanos) -> bool {
        now < self.required_until
    }

    /// Schedules a dial, and keeps trying for `duration` even if no message waits.
    pub fn request_path(&mut self, now: Nanos, duration: Nanos) {
        self.required_until = self.required_until.max(now + duration);
        match self.recent_failure {
            Some((failure, until)) if now < until => {
                self.is_failure_due = true;
                if failure == MessageFailure::FailFast {
                    // The message may fail, and the next one must find the peer if it is back.
                    self.required_until = self.required_until.max(until + MIN_DIAL_BACKOFF_NS);
                }
            }
            // A closed port answers at once, so a new message does not wait for the backoff.
            Some((MessageFailure::All(FailureReason::Unreachable), _)) if !self.is_dialing() => {
                self.recent_failure = None;
                self.schedule_dial(now);
            }
            _ => {}
        }
        if let DialState::Idle(_) = self.state {
            self.state = DialState::Scheduled(self.earliest_at);
        }
    }

    /// Returns which messages fail because they were submitted just after a failed dial.
    pub fn take_due_failure(&mut self) -> Option<MessageFailure> {
        let is_due = std::mem::take(&mut self.is_failure_due);
        self.recent_failure
            .filter(|_| is_due)
            .map(|(failure, _)| failure)
    }

    /// Dials now if a dial is scheduled, and restarts the backoff.
    pub fn skip_backoff(&mut self, now: Nanos) {
        self.backoff_count = 0;
        self.earliest_at = now;
        self.recent_failure = None;
        if let DialState::Scheduled(time) = &mut self.state {
            *time = now.min(*time);
        }
    }

    /// Postpones a scheduled dial until `time`.
    pub fn delay_dial(&mut self, time: Nanos) {
        if let DialState::Scheduled(scheduled_at) = &mut self.state {
            *scheduled_at = time.max(*scheduled_at);
        }
    }

    /// Returns whether a dial for which the flow budget has no room has waited long enough.
    pub fn may_exceed_budget(&mut self, now: Nanos) -> bool {
        now >= *self.budget_wait_start.get_or_insert(now) + FLOW_BUDGET_WAIT_NS
    }

    pub fn set_idle(&mut self, now: Nanos, has_path: bool) {
        self.budget_wait_start = None;
        let lifetime = if self.last_rtt_ns.is_some() {
            FORGET_NS
        } else {
            FORGET_ANONYMOUS_NS
        };
        self.state = DialState::Idle(if has_path { Nanos::MAX } else { now + lifetime });
    }

    fn schedule_dial(&mut self, time: Nanos) {
        self.earliest_at = time;
        self.state = DialState::Scheduled(time);
    }

    /// Schedules an attempt to replace a stream with a flow.
    pub fn schedule_probe(&mut self, now: Nanos, random: &mut fastrand::Rng) {
        self.schedule_dial(now + add_jitter(random, self.fallback.get_probe_interval()));
    }

    /// Plans a dial. It reuses the last dial port, and so the firewall entry, if `is_free` allows.
    pub fn plan_dial(
        &mut self,
        is_probe: bool,
        dial_ports: &[u16],
        is_free: impl Fn(u16) -> bool,
    ) -> DialPlan {
        let uses_dial_port = is_probe || self.unanswered_count < MAX_UNANSWERED_DIAL_PORTS;
        let free_port = (self.port_index..self.port_index + dial_ports.len())
            .map(|index| (index, dial_ports[index % dial_ports.len()]))
            .find(|&(_, port)| uses_dial_port && is_free(port));
        self.port_index = free_port.map_or(self.port_index, |(index, _)| index);
        let doublings = self.unanswered_count.min(2);
        let connect_timeout_ns = match self.last_rtt_ns {
            None => FIRST_CONNECT_TIMEOUT_NS << doublings,
            Some(rtt) => (CONNECT_TIMEOUT_NS << doublings)
                .min(MAX_CONNECT_TIMEOUT_NS)
                .max(4 * rtt),
        };
        DialPlan {
            purpose: if is_probe {
                DialPurpose::Probe
            } else {
                DialPurpose::Session
            },
            local_port: free_port.map(|(_, port)| port),
            segment_limit: (is_probe || self.fallback.allows_framing())
                .then(|| self.fallback.get_segment_limit()),
            keeps_ephemeral_port: self.is_known_reachable && !is_probe,
            connect_timeout_ns: connect_timeout_ns.min(MAX_FIRST_CONNECT_TIMEOUT_NS),
        }
    }

    pub fn handle_path_opened(
        &mut self,
        now: Nanos,
        path: impl Into<PathSummary>,
        random: &mut fastrand::Rng,
    ) {
        let path = path.into();
        self.unanswered_count = 0;
        self.is_known_reachable = false;
        self.backoff_count = 0;
        self.required_until = 0;
        self.recent_failure = None;
        self.last_rtt_ns = Some(path.rtt_ns);
        self.fallback
            .handle_path_opened(path.kind, path.is_initiator);
        self.set_idle(now, true);
        if path.kind == PathKind::Tcp && path.is_initiator {
            self.schedule_probe(now, random);
        }
    }

    /// Plans the replacement of a lost path.
    pub fn handle_path_lost(
        &mut self,
        now: Nanos,
        path: impl Into<PathSummary>,
        loss: PathLoss,
        random: &mut fastrand::Rng,
    ) -> Option<MessageFailure> {
        let path = path.into();
        self.last_rtt_ns = Some(path.rtt_ns);
        let is_orderly = matches!(
            loss,
            PathLoss::Finished | PathLoss::Goodbye | PathLoss::Replaced | PathLoss::Rejected(_)
        );
        let is_early = path.received_at
            < path.opened_at + MIN_FLOW_LIFETIME_NS + 8 * path.rtt_ns.min(MIN_FLOW_LIFETIME_NS)
            && now < path.opened_at + SECOND;
        if !is_orderly && path.kind == PathKind::Framed {
            self.fallback
                .handle_flow_failed(now, loss, is_early && path.is_initiator);
        }
        if path.is_initiator && (!is_orderly || loss == PathLoss::Rejected(Rejection::Retry)) {
            // The peer may have messages for this side and no way to dial it.
            self.required_until = now
                + if self.is_behind_nat {
                    60 * SECOND
                } else {
                    SECOND
                };
        }
        // The next connection must be new to every connection tracker.
        self.port_index += usize::from(
            matches!(loss, PathLoss::Displaced | PathLoss::Revoked)
                || (loss == PathLoss::Rejected(Rejection::Retry) && !is_early),
        );
        if self.is_dialing() {
            return None;
        }
        let delay = match loss {
            PathLoss::Rejected(_) if is_early || loss != PathLoss::Rejected(Rejection::Retry) => {
                return self.handle_failure(now, loss.into(), false, random);
            }
            PathLoss::Stalled
            | PathLoss::TagsFailed
            | PathLoss::ResetByPeer
            | PathLoss::ProtocolError
            | PathLoss::Displaced
                if !path.is_initiator =>
            {
                RESPONDER_DELAY_NS
            }
            // Paths that end at once must not cause a tight loop.
            _ if now < path.opened_at + MIN_DIAL_BACKOFF_NS / 2 => {
                add_jitter(random, MIN_DIAL_BACKOFF_NS / 2)
            }
            _ => self.get_reuse_delay(),
        };
        self.schedule_dial(now + delay);
        None
    }

    /// Returns how long the resets of a connection may be in flight. One that follows the next SYN
    /// would close the 4-tuple's new firewall entry.
    fn get_reuse_delay(&self) -> Nanos {
        (MILLISECOND + 2 * self.last_rtt_ns.unwrap_or(MILLISECOND)).min(MIN_DIAL_BACKOFF_NS)
    }

    /// Plans the next attempt.
    pub fn handle_failure(
        &mut self,
        now: Nanos,
        failure: DialFailure,
        has_path: bool,
        random: &mut fastrand::Rng,
    ) -> Option<MessageFailure> {
        let has_smaller_size = self.fallback.handle_dial_failed(failure);
        let used_dial_port = self.unanswered_count < MAX_UNANSWERED_DIAL_PORTS;
        self.port_index += usize::from(match failure {
            DialFailure::Unanswered | DialFailure::EphemeralPort => used_dial_port,
            DialFailure::Lost(PathLoss::ResetByPeer | PathLoss::ProtocolError) => true,
            _ => false,
        });
        self.unanswered_count = if failure == DialFailure::Unanswered && !has_path {
            self.unanswered_count.saturating_add(1)
        } else {
            0
        };
        self.schedule_dial(now + self.get_reuse_delay());
        if has_path {
            if !has_smaller_size {
                self.fallback.handle_probe_failed();
                self.schedule_probe(now, random);
            }
            return None;
        }
        self.recent_failure = match failure {
            DialFailure::EphemeralPort => {
                self.is_known_reachable = true;
                None
            }
            DialFailure::FramingBlocked
            | DialFailure::SegmentTooLarge
            | DialFailure::FramingDeclined => None,
            DialFailure::Redundant | DialFailure::Lost(PathLoss::Rejected(Rejection::UseTcp)) => {
                self.schedule_dial(now + add_jitter(random, MIN_DIAL_BACKOFF_NS));
                None
            }
            // A timeout is its own backoff. The peer counts as down while the next dial lasts.
            DialFailure::Unanswered | DialFailure::Lost(PathLoss::Stalled) => Some((
                MessageFailure::FailFast,
                self.earliest_at + MAX_FIRST_CONNECT_TIMEOUT_NS,
            )),
            DialFailure::Lost(PathLoss::Rejected(Rejection::Retry)) => {
                self.schedule_dial(now + add_jitter(random, MIN_DIAL_BACKOFF_NS));
                Some((MessageFailure::FailFast, self.earliest_at))
            }
            DialFailure::VersionMismatch(_) | DialFailure::Lost(_) => {
                Some(self.back_off(now, failure, random))
            }
        };
        self.recent_failure.map(|(failure, _)| failure)
    }

    /// Delays the next dial. Returns the effect of `failure` on messages, and until when it applies.
    fn back_off(
        &mut self,
        now: Nanos,
        failure: DialFailure,
        random: &mut fastrand::Rng,
    ) -> (MessageFailure, Nanos) {
        let delay = (MIN_DIAL_BACKOFF_NS << self.backoff_count.min(8)).min(MAX_DIAL_BACKOFF_NS);
        self.backoff_count = self.backoff_count.saturating_add(1);
        self.schedule_dial(now + add_jitter(random, delay));
        let until = match failure {
            DialFailure::Lost(PathLoss::Refused) => {
                now + (Nanos::from(self.backoff_count / 8) * MILLISECOND)
                    .min(MAX_REFUSAL_LIFETIME_NS)
            }
            _ => self.earliest_at,
        };
        (
            failure
                .get_fatal_reason()
                .map_or(MessageFailure::FailFast, MessageFailure::All),
            until,
        )
    }
}

/// Returns a random delay between half of `delay` and `delay`.
pub fn add_jitter(random: &mut fastrand::Rng, delay: Nanos) -> Nanos {
    random.u64(delay / 2..=delay)
}
