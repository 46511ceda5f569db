//! Replacing a flow whose network path has failed, within milliseconds.
//!
//! A flow without acknowledgments may have a paused peer, a stalled core or a dead path. Only the last
//! calls for a new connection. So the flow's owner pings the peer's session from one port after another,
//! and the engine that owns that session answers once it has read its input. If the flow stays silent
//! across two answers, its initiator resets it. The first dial has the flow's 4-tuple, and so its firewall
//! entry. If that gets no answer, the next starts at the port whose pings did. These dials accept only the
//! same session. `journal/leaving-a-failed-path.md` has the alternatives.

use super::failure::DialFailure;
use super::rate_limit::RateLimit;
use crate::Nanos;
use crate::path::PathLoss;
use crate::timeouts::{
    LATE_ANSWER_MEMORY_NS, MAX_FLOW_PING_INTERVAL_NS, MIN_FLOW_PING_INTERVAL_NS,
    MIN_LATE_ANSWER_NS, MIN_REPLACEMENT_AGE_NS, PROMPT_FLOW_PING_NS, REPLACEMENT_INTERVAL_NS,
    RESPONDER_REPATH_DELAY_NS, STALL_NS,
};
use crate::wire::frame::Rejection;

/// The pings of one check use this many ports, less the flow's own. If one of four ECMP paths is dead in both
/// directions, all of them fail for one flow in 330.
const PING_PORT_COUNT: u8 = 8;
/// Two prompt answers are needed. The peer may be preempted between its first answer and the flow's
/// acknowledgment, but has sent that before its second answer.
const REQUIRED_SCORE: u8 = 2 * PROMPT_ANSWER_SCORE;
/// A late answer counts 1. It suggests a full queue, which drops the flow's probes by chance.
const PROMPT_ANSWER_SCORE: u8 = 3;
/// A NAT or a load balancer may give a dial another path or backend than the ping from its port had.
const MAX_DIAL_COUNT: u8 = 8;

/// What a check needs to know about the subflow's flow.
#[derive(Clone, Copy)]
pub struct FlowHealth {
    /// Whether the peer has acknowledged nothing since a probe timeout.
    pub is_unanswered: bool,
    pub acknowledged_position: u64,
    pub is_initiator: bool,
    /// The time after which an answer is late.
    pub rtt_bound_ns: Nanos,
    pub min_rtt_ns: Nanos,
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
    /// The flow's acknowledged position, and the last time at which the flow was still unanswered there.
    position: u64,
    silent_at: Nanos,
    port_index: u8,
    /// Whether the last ping from `port_index` has had no answer from the peer.
    is_port_unanswered: bool,
    ping_count: u8,
    answer_score: u8,
    /// When the last answer that counted arrived, and the flow was probed.
    answered_at: Nanos,
    failed_dial_count: u8,
}

/// One subflow's check of its flow, and its past replacements.
pub struct Repath {
    deadline: Nanos,
    check: Check,
    /// A flow that goes silent before this time is left to its stall timeout. A middlebox may be blocking
    /// each flow after its handshake, which only that timeout turns into a fallback.
    trusted_at: Nanos,
    /// The longest recent silence that the peer has ended itself, and when that is forgotten. Pings would only
    /// lengthen the queue of a busy peer, so a check waits for twice that time.
    late_answer: (Nanos, Nanos),
    limit: RateLimit<3, REPLACEMENT_INTERVAL_NS>,
}

impl Default for Repath {
    fn default() -> Self {
        Self {
            deadline: Nanos::MAX,
            check: Check::default(),
            trusted_at: 0,
            late_answer: (0, 0),
            limit: RateLimit::default(),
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
        self.check.ping_count == 0 && self.check.answer_score == 0
    }

    pub fn end_check(&mut self) {
        (self.deadline, self.check) = (Nanos::MAX, Check::default());
    }

    pub fn abandon_check(&mut self) {
        (self.deadline, self.check.state) = (Nanos::MAX, State::Abandoned);
    }

    fn get_late_answer_delay(&self, now: Nanos) -> Nanos {
        let (delay_ns, expires_at) = self.late_answer;
        if now < expires_at { delay_ns } else { 0 }
    }

    /// Ends a check whose flow has had an acknowledgment.
    fn record_answer(&mut self) {
        let Check {
            started_at,
            silent_at,
            ..
        } = self.check;
        if silent_at >= started_at + MIN_LATE_ANSWER_NS {
            let delay_ns = (silent_at - started_at).max(self.get_late_answer_delay(started_at));
            self.late_answer = (delay_ns, silent_at + LATE_ANSWER_MEMORY_NS);
        }
        self.end_check();
    }

    /// Runs at each timer of the subflow. A step must be followed by `record_ping`, `postpone_ping`,
    /// `begin_dials` or `abandon_check`.
    pub fn poll_step(&mut self, now: Nanos, flow: FlowHealth) -> Option<RepathStep> {
        // No timer may have run between an acknowledgment and the next probe timeout.
        if matches!(self.check.state, State::Checking | State::Abandoned)
            && (!flow.is_unanswered || flow.acknowledged_position != self.check.position)
        {
            self.record_answer();
        }
        if self.is_healthy() {
            (self.check.started_at, self.check.position) = (now, flow.acknowledged_position);
        }
        self.check.silent_at = now;
        match self.check.state {
            _ if !flow.is_unanswered => self.end_check(),
            State::Healthy if now < self.trusted_at || !self.limit.has_room(now) => {
                self.abandon_check()
            }
            State::Healthy => {
                let delay_ns = match flow.is_initiator {
                    true => MIN_FLOW_PING_INTERVAL_NS,
                    false => RESPONDER_REPATH_DELAY_NS,
                };
                self.check.state = State::Checking;
                self.deadline =
                    now + (delay_ns + flow.rtt_bound_ns).max(2 * self.get_late_answer_delay(now));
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
        Some(match check.answer_score {
            REQUIRED_SCORE.. => RepathStep::Replace,
            _ => RepathStep::Ping(check.port_index),
        })
    }

    /// Returns the index of the next ping port, because the flow itself has the current one.
    pub fn skip_port(&mut self) -> u8 {
        self.check.port_index = (self.check.port_index + 1) % PING_PORT_COUNT;
        self.check.port_index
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

    /// Handles the answer of the peer's session to the ping that left `port_index` at `sent_at`.
    /// Returns whether the flow
    /// must send a probe, whose acknowledgment would end the check.
    pub fn handle_answer(
        &mut self,
        now: Nanos,
        (port_index, sent_at): (u8, Nanos),
        flow: FlowHealth,
    ) -> bool {
        let check = &mut self.check;
        // The answers to several pings may have left in one pass of the peer, and then count once.
        if check.state != State::Checking || !flow.is_unanswered || sent_at <= check.answered_at {
            return false;
        }
        if !flow.is_initiator {
            // The ping has made the initiator check the flow.
            self.abandon_check();
            return false;
        }
        (check.port_index, check.is_port_unanswered) = (port_index, false);
        let is_prompt = now <= sent_at + PROMPT_FLOW_PING_NS + 2 * flow.min_rtt_ns;
        check.answer_score += if is_prompt { PROMPT_ANSWER_SCORE } else { 1 };
        (check.answered_at, check.ping_count) = (now, 0);
        self.deadline = now + MIN_FLOW_PING_INTERVAL_NS + flow.rtt_bound_ns;
        true
    }

    /// Records that the flow is being ended.
    pub fn begin_dials(&mut self, now: Nanos) {
        (self.deadline, self.check.state) = (Nanos::MAX, State::Dialing);
        self.trusted_at = now + MIN_REPLACEMENT_AGE_NS;
        self.limit.record_event(now);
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
