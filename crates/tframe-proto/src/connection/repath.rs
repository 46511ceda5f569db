//! Replacing a flow whose network path has failed, within milliseconds.
//!
//! A flow without acknowledgments may have a paused peer, a stalled core or a dead path. Only the last
//! calls for a new connection. So the flow's owner pings the peer's session from one port after another,
//! and the engine that owns that session answers once it has read its input. If the flow stays silent
//! across two answers, its initiator resets it. The first dial has the flow's 4-tuple, and so its firewall
//! entry. If that gets no answer, the next starts at the port whose pings did. These dials accept only the
//! same session. `journal/leaving-a-failed-path.md` has the alternatives.

use super::failure::DialFailure;
use crate::Nanos;
use crate::path::PathLoss;
use crate::timeouts::{
    MAX_FLOW_PING_INTERVAL_NS, MIN_FLOW_PING_INTERVAL_NS, MIN_REPLACEMENT_AGE_NS,
    REPLACEMENT_INTERVAL_NS, RESPONDER_REPATH_DELAY_NS, STALL_NS,
};
use crate::wire::frame::Rejection;

/// The pings of one check use this many ports. If one of four ECMP paths is dead in both directions,
/// all of them fail for one flow in 700.
const PING_PORT_COUNT: u8 = 8;
/// The peer may be preempted between its first answer and the flow's acknowledgment, but has sent
/// that before its second answer.
const REQUIRED_ANSWER_COUNT: u8 = 2;
/// A NAT or a load balancer may give a dial another path or backend than the ping from its port had.
const MAX_DIAL_COUNT: u8 = 8;
/// A subflow replaces this many flows at once, and then one per `REPLACEMENT_INTERVAL_NS`.
const MAX_REPLACEMENT_BURST: u64 = 3;

/// What a check needs to know about the subflow's flow.
#[derive(Clone, Copy)]
pub struct FlowHealth {
    /// Whether the peer has acknowledged nothing since a probe timeout.
    pub is_unanswered: bool,
    pub is_initiator: bool,
    /// The time after which an answer is late.
    pub rtt_bound_ns: Nanos,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepathStep {
    /// Send a flow ping from the ping port with this index.
    Ping(u8),
    /// End the flow.
    Replace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Healthy,
    Checking,
    /// The flow has ended, and its replacement is being dialled.
    Dialing,
    /// The flow is left to its stall timeout, unless it gets an acknowledgment first.
    Abandoned,
}

#[derive(Clone, Copy, Default)]
struct Check {
    state: State,
    started_at: Nanos,
    port_index: u8,
    /// Whether the last ping from `port_index` has had no answer from the peer.
    is_port_unanswered: bool,
    ping_count: u8,
    answer_count: u8,
    failed_dial_count: u8,
}

/// One subflow's check of its flow, and its past replacements.
pub struct Repath {
    deadline: Nanos,
    check: Check,
    /// A flow that goes silent before this time is left to its stall timeout. A middlebox may be blocking
    /// each flow after its handshake, which only that timeout turns into a fallback.
    trusted_at: Nanos,
    /// Each replacement moves this by `REPLACEMENT_INTERVAL_NS`, from the present at the earliest.
    schedule_end: Nanos,
}

impl Default for Repath {
    fn default() -> Self {
        Self {
            deadline: Nanos::MAX,
            check: Check::default(),
            trusted_at: 0,
            schedule_end: 0,
        }
    }
}

impl Repath {
    #[inline(always)]
    pub fn get_deadline(&self) -> Nanos {
        self.deadline
    }

    #[inline]
    pub fn is_healthy(&self) -> bool {
        self.check.state == State::Healthy
    }

    pub fn is_dialing(&self) -> bool {
        self.check.state == State::Dialing
    }

    /// Returns whether the check has sent no ping yet.
    pub fn is_starting(&self) -> bool {
        self.check.ping_count == 0 && self.check.answer_count == 0
    }

    pub fn end_check(&mut self) {
        (self.deadline, self.check) = (Nanos::MAX, Check::default());
    }

    pub fn abandon_check(&mut self) {
        (self.deadline, self.check.state) = (Nanos::MAX, State::Abandoned);
    }

    fn may_replace(&self, now: Nanos) -> bool {
        self.schedule_end <= now + (MAX_REPLACEMENT_BURST - 1) * REPLACEMENT_INTERVAL_NS
    }

    /// Runs at each timer of the subflow. A step must be followed by `record_ping`, `postpone_ping`,
    /// `begin_dials` or `abandon_check`.
    pub fn poll_step(&mut self, now: Nanos, flow: FlowHealth) -> Option<RepathStep> {
        match self.check.state {
            _ if !flow.is_unanswered => self.end_check(),
            State::Healthy if now < self.trusted_at || !self.may_replace(now) => {
                self.abandon_check()
            }
            State::Healthy => {
                let delay_ns = match flow.is_initiator {
                    true => MIN_FLOW_PING_INTERVAL_NS,
                    false => RESPONDER_REPATH_DELAY_NS,
                };
                (self.check.state, self.check.started_at) = (State::Checking, now);
                self.deadline = now + delay_ns + flow.rtt_bound_ns;
            }
            State::Checking if now >= self.check.started_at + STALL_NS => self.abandon_check(),
            State::Checking | State::Dialing | State::Abandoned => {}
        }
        if now < self.deadline {
            return None;
        }
        let check = &mut self.check;
        if std::mem::take(&mut check.is_port_unanswered) {
            check.port_index = (check.port_index + 1) % PING_PORT_COUNT;
        }
        Some(match check.answer_count {
            REQUIRED_ANSWER_COUNT.. => RepathStep::Replace,
            _ => RepathStep::Ping(check.port_index),
        })
    }

    pub fn record_ping(&mut self, now: Nanos, flow: FlowHealth) {
        let check = &mut self.check;
        check.is_port_unanswered = true;
        check.ping_count = check.ping_count.saturating_add(1);
        let doublings = check.ping_count.saturating_sub(PING_PORT_COUNT).min(16);
        let interval_ns = (MIN_FLOW_PING_INTERVAL_NS << doublings).min(MAX_FLOW_PING_INTERVAL_NS);
        self.deadline = now + interval_ns + flow.rtt_bound_ns;
    }

    /// Repeats the step later, because the endpoint's pings are at their limit.
    pub fn postpone_ping(&mut self, now: Nanos, random: &mut fastrand::Rng) {
        let delay_ns = (now.saturating_sub(self.check.started_at) / 8)
            .clamp(MIN_FLOW_PING_INTERVAL_NS, MAX_FLOW_PING_INTERVAL_NS);
        self.deadline = now + random.u64(delay_ns / 2..=delay_ns);
    }

    /// Handles the answer of the peer's session to a ping from `port_index`. Returns whether the flow
    /// must send a probe, whose acknowledgment would end the check.
    pub fn handle_answer(&mut self, now: Nanos, port_index: u8, flow: FlowHealth) -> bool {
        let check = &mut self.check;
        // The answers to several pings may have left in one pass of the peer, and then count once.
        if check.state != State::Checking || !flow.is_unanswered || !check.is_port_unanswered {
            return false;
        }
        if !flow.is_initiator {
            // The ping has made the initiator check the flow.
            self.abandon_check();
            return false;
        }
        if check.answer_count > 0 && port_index != check.port_index {
            return false;
        }
        (check.port_index, check.is_port_unanswered) = (port_index, false);
        (check.answer_count, check.ping_count) = (check.answer_count + 1, 0);
        self.deadline = now + MIN_FLOW_PING_INTERVAL_NS + flow.rtt_bound_ns;
        true
    }

    /// Records that the flow is being ended.
    pub fn begin_dials(&mut self, now: Nanos) {
        (self.deadline, self.check.state) = (Nanos::MAX, State::Dialing);
        self.trusted_at = now + MIN_REPLACEMENT_AGE_NS;
        self.schedule_end = self.schedule_end.max(now) + REPLACEMENT_INTERVAL_NS;
    }

    /// Handles a failed dial. If another port may have another result, the failure says nothing about the peer,
    /// and this returns the index of the next ping port. Otherwise the ordinary dials take over.
    pub fn handle_dial_failure(&mut self, failure: DialFailure) -> Option<u8> {
        let depends_on_port = matches!(
            failure,
            DialFailure::Unanswered
                | DialFailure::Lost(PathLoss::Refused | PathLoss::Rejected(Rejection::Retry))
        );
        let check = &mut self.check;
        let port_index = (check.port_index + check.failed_dial_count) % PING_PORT_COUNT;
        check.failed_dial_count += 1;
        if !depends_on_port || check.failed_dial_count == MAX_DIAL_COUNT {
            self.end_check();
        }
        depends_on_port.then_some(port_index)
    }
}
