//! Which kind of path to try next, and when.

use std::net::SocketAddr;

use crate::event::SubflowId;
use crate::path::{Path, PathLoss};
use crate::wire::frame::Rejection;
use crate::{FailureReason, MILLISECOND, Nanos, PathKind, SECOND};

/// Segment sizes to try after the largest: one for tunnels, and one for any IPv4 path.
pub const REDUCED_SEGMENT_SIZES: [usize; 2] = [1200, 536];

/// A peer that lost its path waits this long for the path's initiator to redial, because the
/// initiator can reuse the firewall entry.
const RESPONDER_DELAY_NS: Nanos = 350 * MILLISECOND;
const STEP_TIMEOUT_NS: Nanos = 100 * MILLISECOND;
/// A new peer's round trip is unknown, and no stall has used part of the time until fallback.
const FIRST_STEP_TIMEOUT_NS: Nanos = 300 * MILLISECOND;
/// A flow that ends sooner than this counts against framing.
const HEALTHY_FLOW_NS: Nanos = 700 * MILLISECOND;
const TAG_PENALTY_NS: Nanos = 60 * SECOND;
const MIN_PROBE_INTERVAL_NS: Nanos = 100 * MILLISECOND;
const MAX_PROBE_INTERVAL_NS: Nanos = 2 * SECOND;
/// State about a peer without a path is dropped after this long, or sooner if it never connected.
const FORGET_NS: Nanos = 600 * SECOND;
const FORGET_ANONYMOUS_NS: Nanos = 5 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialState {
    /// Nothing to do. Without a path, the peer is forgotten at this time.
    Idle(Nanos),
    Scheduled(Nanos),
    /// The handshake with this index is in progress.
    Active(u32),
    /// The path is with the engine that owns the peer that answered.
    Binding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialStep {
    Framed,
    Tcp,
}

/// How far a failed handshake got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialFailure {
    /// The SYN got no answer.
    Unanswered,
    /// Small records passed and a full-size one did not.
    SegmentTooLarge,
    Lost(PathLoss),
}

#[derive(Clone, Copy)]
pub enum DialResult {
    /// This subflow answered, and now has a path.
    Reached(SubflowId),
    Failed(DialFailure),
}

pub struct Dialer {
    pub state: DialState,
    pub address: Option<SocketAddr>,
    pub step: DialStep,
    /// Whether the SYN also has PSH, for paths that rewrite the window field.
    pub uses_push_mark: bool,
    /// How many entries of `REDUCED_SEGMENT_SIZES` have been applied.
    size_reduction: usize,
    /// Whether the handshake must prove that full-size segments pass.
    pub verifies_size: bool,
    pub port_index: usize,
    /// Whether the last framed SYN got no answer. The kernel then dials from the next port, because
    /// it abandons a SYN without RST, which would obstruct the next framed SYN in a firewall.
    pub was_unanswered: bool,
    /// Rounds of attempts that have failed since the last path.
    round_count: u32,
    /// No round starts before this time.
    earliest_at: Nanos,
    /// Until this time a path is opened even if no message waits.
    required_until: Nanos,
    /// Flows in a row that ended early.
    strike_count: u32,
    tags_blocked_until: Nanos,
    probe_interval_ns: Nanos,
    /// Round trip of the last path, if there was one.
    last_rtt_ns: Option<Nanos>,
    pub is_behind_nat: bool,
    pub is_forced_tcp: bool,
    pub degradation: Option<&'static str>,
}

impl Dialer {
    pub fn new(now: Nanos, random: &mut fastrand::Rng) -> Self {
        Self {
            state: DialState::Idle(now + FORGET_ANONYMOUS_NS),
            address: None,
            step: DialStep::Framed,
            uses_push_mark: false,
            size_reduction: 0,
            verifies_size: false,
            port_index: random.usize(..1 << 16),
            was_unanswered: false,
            round_count: 0,
            earliest_at: 0,
            required_until: 0,
            strike_count: 0,
            tags_blocked_until: 0,
            probe_interval_ns: MIN_PROBE_INTERVAL_NS,
            last_rtt_ns: None,
            is_behind_nat: false,
            is_forced_tcp: false,
            degradation: None,
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        match self.state {
            DialState::Idle(time) | DialState::Scheduled(time) => time,
            DialState::Active(_) | DialState::Binding => Nanos::MAX,
        }
    }

    pub fn is_dialing(&self) -> bool {
        matches!(self.state, DialState::Active(_) | DialState::Binding)
    }

    pub fn allows_tags(&self, now: Nanos) -> bool {
        now >= self.tags_blocked_until
    }

    /// Returns whether the peer was never reached and a whole round has failed. Further rounds send
    /// one SYN each.
    pub fn is_unresponsive(&self) -> bool {
        self.last_rtt_ns.is_none() && self.round_count > 0
    }

    pub fn is_required(&self, now: Nanos) -> bool {
        now < self.required_until
    }

    pub fn get_segment_limit(&self) -> usize {
        self.size_reduction
            .checked_sub(1)
            .map_or(usize::MAX, |index| REDUCED_SEGMENT_SIZES[index])
    }

    /// Returns how long one step of a handshake may take. For a peer that was never reached it
    /// grows with each round, so that a slow path is found eventually.
    pub fn get_step_timeout(&self) -> Nanos {
        let timeout = match self.last_rtt_ns {
            None => (STEP_TIMEOUT_NS << self.round_count.min(4)).max(FIRST_STEP_TIMEOUT_NS),
            // Round trips of milliseconds have a long tail, and get the timeout for overload.
            Some(rtt) => (8 * rtt)
                .min(SECOND)
                .max((64 * rtt).min(2 * STEP_TIMEOUT_NS)),
        };
        timeout.max(STEP_TIMEOUT_NS)
    }

    /// Schedules a dial, and keeps trying for `duration` even if no message waits.
    pub fn request_path(&mut self, now: Nanos, duration: Nanos) {
        self.required_until = self.required_until.max(now + duration);
        if let DialState::Idle(_) = self.state {
            self.state = DialState::Scheduled(self.earliest_at);
        }
    }

    /// Dials now if a dial is scheduled, and keeps the next rounds close together.
    pub fn skip_backoff(&mut self, now: Nanos) {
        self.round_count = 0;
        self.earliest_at = now;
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

    pub fn set_idle(&mut self, now: Nanos, has_path: bool) {
        let lifetime = if self.last_rtt_ns.is_some() {
            FORGET_NS
        } else {
            FORGET_ANONYMOUS_NS
        };
        self.state = DialState::Idle(if has_path { Nanos::MAX } else { now + lifetime });
    }

    fn restart_round(&mut self, at: Nanos) {
        self.step = DialStep::Framed;
        self.was_unanswered = false;
        self.size_reduction = 0;
        self.earliest_at = at;
        self.state = DialState::Scheduled(at);
    }

    pub fn schedule_probe(&mut self, now: Nanos, random: &mut fastrand::Rng) {
        self.verifies_size = true;
        self.restart_round(now + add_jitter(random, self.probe_interval_ns));
    }

    pub fn handle_path_opened(&mut self, now: Nanos, path: &Path, random: &mut fastrand::Rng) {
        self.round_count = 0;
        self.required_until = 0;
        self.last_rtt_ns = Some(path.get_rtt());
        self.set_idle(now, true);
        if path.get_kind() == PathKind::Framed {
            self.degradation =
                (self.size_reduction > 0).then_some("full-size segments are dropped or split");
        } else if path.is_initiator {
            self.probe_interval_ns =
                (MIN_PROBE_INTERVAL_NS << self.strike_count.min(8)).min(5 * MAX_PROBE_INTERVAL_NS);
            self.schedule_probe(now, random);
        } else {
            self.degradation
                .get_or_insert("the peer connected over kernel TCP");
        }
    }

    /// Plans the replacement of a lost path. Returns the reason if all messages must fail.
    pub fn handle_path_lost(
        &mut self,
        now: Nanos,
        path: &Path,
        loss: PathLoss,
        random: &mut fastrand::Rng,
    ) -> Option<FailureReason> {
        self.last_rtt_ns = Some(path.get_rtt());
        let is_orderly = matches!(
            loss,
            PathLoss::Finished | PathLoss::Goodbye | PathLoss::Replaced | PathLoss::Rejected(_)
        );
        if !is_orderly {
            self.verifies_size = true;
            if path.get_kind() == PathKind::Framed {
                self.strike_count = if now < path.opened_at + HEALTHY_FLOW_NS {
                    self.strike_count + 1
                } else {
                    1
                };
                if loss == PathLoss::TagsFailed || (self.strike_count > 2 && path.is_initiator) {
                    self.tags_blocked_until = now + TAG_PENALTY_NS;
                }
            }
            if path.is_initiator {
                // The peer may have messages for this side and no way to dial it.
                self.required_until = now
                    + if self.is_behind_nat {
                        60 * SECOND
                    } else {
                        SECOND
                    };
            }
        }
        if self.is_dialing() {
            return None;
        }
        let delay = match loss {
            PathLoss::Rejected(rejection) => {
                return self.handle_failure(
                    now,
                    DialFailure::Lost(PathLoss::Rejected(rejection)),
                    false,
                    random,
                );
            }

            PathLoss::Stalled
            | PathLoss::TagsFailed
            | PathLoss::ResetByPeer
            | PathLoss::ProtocolError
                if !path.is_initiator =>
            {
                RESPONDER_DELAY_NS
            }
            // One path may end at once in a simultaneous open. More must not cause a tight loop.
            _ if now < path.opened_at + 10 * MILLISECOND
                && (is_orderly || self.strike_count > 1) =>
            {
                add_jitter(random, 10 * MILLISECOND)
            }
            _ => 0,
        };
        self.restart_round(now + delay);
        if self.strike_count > 3 && path.get_kind() == PathKind::Framed && !is_orderly {
            self.step = DialStep::Tcp;
            self.degradation = Some("framed flows open and then fail");
        }
        None
    }

    /// Plans the next attempt. Returns the reason if all messages must fail.
    pub fn handle_failure(
        &mut self,
        now: Nanos,
        failure: DialFailure,
        has_path: bool,
        random: &mut fastrand::Rng,
    ) -> Option<FailureReason> {
        self.state = DialState::Scheduled(now);
        let mut fatal_reason = None;
        match (self.step, failure) {
            (_, DialFailure::Lost(PathLoss::Rejected(Rejection::Retry))) if !has_path => {
                self.restart_round(now + add_jitter(random, 20 * MILLISECOND));
                return None;
            }
            (
                _,
                DialFailure::Lost(PathLoss::Rejected(Rejection::Denied | Rejection::Superseded)),
            ) => fatal_reason = Some(FailureReason::Rejected),
            (DialStep::Framed, DialFailure::Lost(PathLoss::KernelAnswered))
                if !self.uses_push_mark =>
            {
                self.uses_push_mark = true;
                return None;
            }
            (DialStep::Framed, DialFailure::SegmentTooLarge)
                if self.size_reduction < REDUCED_SEGMENT_SIZES.len() =>
            {
                self.size_reduction += 1;
                return None;
            }
            (DialStep::Framed, _) => {
                self.degradation = Some(describe_failure(failure));
                self.was_unanswered = failure == DialFailure::Unanswered;
                self.uses_push_mark = false;
                if !has_path {
                    self.step = DialStep::Tcp;
                    if matches!(
                        failure,
                        DialFailure::Lost(PathLoss::Forgotten | PathLoss::ResetByPeer)
                    ) {
                        // More resets may be in flight, and would close the 4-tuple's new firewall entry.
                        let delay = MILLISECOND + 2 * self.last_rtt_ns.unwrap_or(MILLISECOND);
                        self.state = DialState::Scheduled(now + delay);
                    }
                    return None;
                }
            }
            (DialStep::Tcp, DialFailure::Lost(PathLoss::Refused)) => {
                fatal_reason = Some(FailureReason::Unreachable)
            }
            (DialStep::Tcp, _) => {}
        }

        self.round_count += 1;
        // A middlebox or the peer's kernel may hold state for the 4-tuple that a SYN does not replace.
        // Probes visit every port; other rounds skip the one that the kernel has dialled from.
        self.port_index += (2 - usize::from(has_path)) * usize::from(self.round_count % 4 == 1);
        if has_path {
            self.probe_interval_ns = self
                .probe_interval_ns
                .max((2 * self.probe_interval_ns).min(MAX_PROBE_INTERVAL_NS));
            self.schedule_probe(now, random);
            return None;
        }
        // A known peer may be restarting, and its messages must then fail within a second.
        let is_quick =
            self.last_rtt_ns.is_some() || fatal_reason == Some(FailureReason::Unreachable);
        let delay = ((10 * MILLISECOND) << self.round_count.min(8)).min(if is_quick {
            250 * MILLISECOND
        } else {
            2 * SECOND
        });
        self.restart_round(now + add_jitter(random, delay));
        fatal_reason
    }
}

fn describe_failure(failure: DialFailure) -> &'static str {
    match failure {
        DialFailure::Unanswered => "the framed SYN got no answer",
        DialFailure::SegmentTooLarge => "segments are dropped or split at every size",
        DialFailure::Lost(PathLoss::KernelAnswered) => {
            "a TCP-only endpoint, a proxy or a SYN proxy answered the SYN"
        }
        DialFailure::Lost(PathLoss::Rejected(Rejection::UseTcp)) => {
            "the peer's operator has forced kernel TCP"
        }
        DialFailure::Lost(PathLoss::Stalled) => "the SYN passes and framed segments do not",
        DialFailure::Lost(_) => "the framed handshake was reset",
    }
}

/// Returns a time between half of `delay` and all of it.
pub fn add_jitter(random: &mut fastrand::Rng, delay: Nanos) -> Nanos {
    random.u64(delay / 2..=delay)
}
