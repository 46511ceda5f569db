//! The state of one TCP connection. It gives the verdicts of Linux conntrack with `tcp_loose=0`
//! and `tcp_be_liberal=0`, which the `kernel_oracle` tests check.

use super::window::{Segment, Side, SynOptions, WindowCheck, is_before};
use crate::flags::{ACK, FIN, RST, SYN, URG};
use crate::{DropReason, FirewallConfig, Header};

/// A valid combination of flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Syn,
    SynAck,
    Ack,
    Fin,
    Rst,
}

impl Kind {
    #[inline]
    pub(super) fn classify(header: &Header) -> Option<Self> {
        let has_ack = header.has_flag(ACK);
        match (
            header.flags & (SYN | FIN | RST),
            has_ack,
            header.has_flag(URG),
        ) {
            (0, true, _) => Some(Self::Ack),
            (SYN, false, _) => Some(Self::Syn),
            (SYN, true, false) => Some(Self::SynAck),
            (FIN, true, _) => Some(Self::Fin),
            (RST, _, false) => Some(Self::Rst),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    SynSent,
    /// Both sides have sent a SYN.
    BothSynSent,
    SynReceived,
    Established,
    FinWait,
    CloseWait,
    LastAck,
    TimeWait,
    Closed,
}

enum Transition {
    To(State),
    /// A SYN on a closed connection.
    Reopen,
    /// The segment may belong to a connection that the firewall has missed. It passes untracked.
    Unexpected,
    Invalid,
}

#[inline]
fn get_transition(state: State, kind: Kind, is_reply: bool) -> Transition {
    use {State::*, Transition::*};
    match (kind, state, is_reply) {
        (Kind::Ack, Established, _) | (Kind::Ack, SynReceived, false) => To(Established),
        (Kind::Rst, ..) => To(Closed),
        (Kind::Ack, SynSent | BothSynSent, true) => Unexpected,
        (Kind::Ack | Kind::Fin, SynSent | BothSynSent, _) => Invalid,
        (Kind::Ack, FinWait, _) => To(CloseWait),
        (Kind::Ack, LastAck, _) => To(TimeWait),
        (Kind::Fin, SynReceived | Established, _) => To(FinWait),
        (Kind::Fin, FinWait | CloseWait, _) => To(LastAck),
        (Kind::Ack | Kind::Fin, ..) => To(state),
        (Kind::Syn, SynSent, false) => To(SynSent),
        (Kind::Syn, SynSent | BothSynSent, _) => To(BothSynSent),
        (Kind::Syn, TimeWait, _) | (Kind::Syn, Closed, false) => Reopen,
        (Kind::SynAck, BothSynSent, _)
        | (Kind::SynAck, SynSent, true)
        | (Kind::SynAck, SynReceived, false) => To(SynReceived),
        (Kind::Syn, _, false) | (Kind::SynAck, _, true) => Unexpected,
        (Kind::Syn | Kind::SynAck, ..) => Invalid,
    }
}

/// What the table does with a segment that is not dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// Pass it and refresh the entry.
    Refresh,
    /// Pass it and leave the expiry.
    Pass,
    /// Pass it and remove the entry.
    Remove,
    /// Replace the entry with one for this SYN.
    Replace,
}

/// The latest segment, which decides how a following RST or SYN-ACK is read.
#[derive(Clone, Copy, Debug)]
struct LastSegment {
    kind: Kind,
    is_reply: bool,
    end: u32,
    ack: u32,
    window: u16,
}

#[derive(Debug)]
pub(super) struct Tracker {
    /// The initiator, then the responder.
    sides: [Side; 2],
    last: LastSegment,
    state: State,
    /// The options of the latest unexpected SYN.
    unexpected_syn_options: SynOptions,
    has_reply: bool,
    is_handshake_complete: bool,
    is_simultaneous_open: bool,
    has_fin: bool,
    expects_challenge_ack: bool,
}

impl Tracker {
    pub(super) fn from_syn(header: &Header, end: u32) -> Self {
        Self {
            sides: [
                Side::from_syn(end, header.window, SynOptions::parse(header)),
                Side::default(),
            ],
            last: LastSegment {
                kind: Kind::Syn,
                is_reply: false,
                end: 0,
                ack: 0,
                window: 0,
            },
            state: State::SynSent,
            unexpected_syn_options: SynOptions::default(),
            has_reply: false,
            is_handshake_complete: false,
            is_simultaneous_open: false,
            has_fin: false,
            expects_challenge_ack: false,
        }
    }

    /// Returns the highest acknowledgement of the initiator's (0) or the responder's (1) data.
    pub(super) fn get_acknowledged_seq(&self, side: usize) -> u32 {
        self.sides[1 - side]
            .get_max_ack()
            .unwrap_or(self.sides[side].limit)
    }

    #[inline]
    pub(super) fn track(
        &mut self,
        header: &Header,
        kind: Kind,
        end: u32,
        is_reply: bool,
        config: &FirewallConfig,
    ) -> Result<Outcome, DropReason> {
        let outcome = self.apply_segment(header, kind, end, is_reply, config)?;
        let is_ignored =
            config.ignore_stray_resets && kind == Kind::Rst && outcome == Outcome::Pass;
        self.has_reply |= is_reply && !is_ignored;
        Ok(outcome)
    }

    #[inline]
    fn apply_segment(
        &mut self,
        header: &Header,
        kind: Kind,
        end: u32,
        is_reply: bool,
        config: &FirewallConfig,
    ) -> Result<Outcome, DropReason> {
        let follows_syn = self.last.kind == Kind::Syn && self.last.is_reply != is_reply;
        let mut previous = self.state;
        let mut next = match get_transition(self.state, kind, is_reply) {
            Transition::To(state) => state,
            Transition::Invalid => return Err(DropReason::FirewallInvalidState),
            Transition::Reopen
                if self.has_fin
                    || (self.last.kind == Kind::Rst && self.last.is_reply == is_reply) =>
            {
                return Ok(Outcome::Replace);
            }
            Transition::Unexpected
                if kind == Kind::SynAck && follows_syn && header.ack == self.last.end =>
            {
                self.resynchronize();
                previous = State::SynSent;
                State::SynReceived
            }
            Transition::Reopen | Transition::Unexpected => {
                self.record_unexpected(header, kind, end, is_reply);
                return Ok(Outcome::Pass);
            }
        };
        let mut needs_window_check = true;
        match (next, kind) {
            (State::BothSynSent, _) => self.is_simultaneous_open = true,
            (State::SynReceived, Kind::Ack) if self.is_simultaneous_open => {
                next = State::Established;
            }
            // RFC 5961: this acknowledges the unexpected SYN, not the last FIN.
            (State::TimeWait, Kind::Ack)
                if previous == State::LastAck && follows_syn && self.expects_challenge_ack =>
            {
                self.expects_challenge_ack = false;
                return Ok(Outcome::Pass);
            }
            (_, Kind::Rst) => (next, needs_window_check) = self.check_reset(header, is_reply)?,
            _ => {}
        }
        if needs_window_check {
            let saved_sides = (config.ignore_stray_resets
                && kind == Kind::Rst
                && is_reply
                && self.is_stray_reset(header))
            .then_some(self.sides);
            match self.check_window(header, kind, end, is_reply, config.strict) {
                WindowCheck::Inside | WindowCheck::Tolerated if let Some(sides) = saved_sides => {
                    self.sides = sides;
                    return Ok(Outcome::Pass);
                }
                WindowCheck::Inside => {}
                WindowCheck::Tolerated => return Ok(Outcome::Pass),
                WindowCheck::Outside => {
                    self.record_invalid(kind, is_reply);
                    return Err(DropReason::FirewallOutOfWindow);
                }
            }
        }
        (self.last.kind, self.last.is_reply, self.state) = (kind, is_reply, next);
        self.has_fin |= next == State::FinWait;
        if !self.has_reply {
            match kind {
                Kind::Rst => return Ok(Outcome::Remove),
                // A retransmitted SYN does not keep the entry alive.
                Kind::Syn if previous == State::SynSent => return Ok(Outcome::Pass),
                _ => {}
            }
        } else if next == State::Established {
            self.is_handshake_complete = true;
        }
        Ok(Outcome::Refresh)
    }

    /// Returns whether a responder's RST follows its SYN-ACK and matches neither side's numbers.
    fn is_stray_reset(&self, header: &Header) -> bool {
        let [initiator, responder] = &self.sides;
        let is_ack_exact = header.has_flag(ACK)
            && (header.ack == initiator.end || Some(header.ack) == responder.get_max_ack());
        self.state == State::SynReceived && header.seq != responder.end && !is_ack_exact
    }

    /// Restarts the connection from an unexpected SYN that the responder has accepted.
    fn resynchronize(&mut self) {
        let initiator =
            Side::from_syn(self.last.end, self.last.window, self.unexpected_syn_options);
        self.sides = [initiator, Side::default()];
        self.has_fin = false;
        self.expects_challenge_ack = false;
    }

    fn record_unexpected(&mut self, header: &Header, kind: Kind, end: u32, is_reply: bool) {
        self.last = LastSegment {
            kind,
            is_reply,
            end,
            window: header.window,
            ..self.last
        };
        if kind == Kind::Syn && !is_reply {
            self.unexpected_syn_options = SynOptions::parse(header);
            self.is_simultaneous_open = false;
            self.expects_challenge_ack = self.state == State::LastAck;
        } else if kind == Kind::Ack && self.state == State::SynSent {
            self.last.ack = header.ack;
        }
    }

    fn record_invalid(&mut self, kind: Kind, is_reply: bool) {
        let is_closing = |kind| matches!(kind, Kind::Fin | Kind::Rst);
        let answers_close = is_closing(self.last.kind) && self.last.is_reply != is_reply;
        if self.is_handshake_complete && is_closing(kind) && !answers_close {
            (self.last.kind, self.last.is_reply) = (kind, is_reply);
        }
    }

    /// Returns the state after a RST, and whether the RST must also be inside the window.
    fn check_reset(&self, header: &Header, is_reply: bool) -> Result<(State, bool), DropReason> {
        use State::*;
        if matches!(
            self.state,
            FinWait | CloseWait | LastAck | TimeWait | Closed
        ) {
            return Ok((Closed, false));
        }
        let last = &self.last;
        let mut next = Closed;
        if let Some(expected_seq) = self.sides[usize::from(!is_reply)].get_max_ack()
            && last.kind != Kind::Syn
        {
            let is_established = self.state == Established && self.is_handshake_complete;
            if is_before(header.seq, expected_seq) && (is_established || header.seq != 0) {
                return Err(DropReason::FirewallOutOfWindow);
            }
            let follows_own_data =
                last.kind == Kind::Ack && last.is_reply == is_reply && header.seq == last.end;
            if !is_established || header.seq == expected_seq || follows_own_data {
                return Ok((Closed, true));
            }
            // The receiver answers an inexact RST with a challenge ACK and stays open.
            next = Established;
        }
        let answers_last = header.ack == last.end
            && match last.kind {
                Kind::Syn => self.has_reply && last.is_reply != is_reply,
                Kind::Ack => !self.is_handshake_complete,
                _ => false,
            };
        let answers_challenge_ack = self.state == SynSent
            && last.kind == Kind::Ack
            && last.is_reply
            && header.seq == last.ack;
        Ok((next, !(answers_last || answers_challenge_ack)))
    }

    #[inline]
    fn check_window(
        &mut self,
        header: &Header,
        kind: Kind,
        end: u32,
        is_reply: bool,
        is_strict: bool,
    ) -> WindowCheck {
        let [initiator, responder] = &mut self.sides;
        let (sender, receiver) = if is_reply {
            (responder, initiator)
        } else {
            (initiator, responder)
        };
        let mut segment = Segment::new(header, end, receiver);
        if matches!(kind, Kind::Syn | Kind::SynAck) {
            let is_first = !sender.is_initialized();
            let is_opening = matches!(self.state, State::SynSent | State::SynReceived);
            // A SYN-ACK that acknowledges the SYN exactly overrides an earlier stray answer.
            let answers_syn =
                kind == Kind::SynAck && self.state == State::SynSent && header.ack == receiver.end;
            if is_first || answers_syn || (is_opening && is_before(sender.end, end)) {
                sender.restart(header, end);
                if is_reply {
                    sender.negotiate_scale(receiver);
                }
                if kind == Kind::Syn && (is_first || is_reply) {
                    return WindowCheck::Inside;
                }
            }
        } else if !sender.is_initialized() {
            sender.adopt(receiver, &segment, header.window);
        }
        if !header.has_flag(ACK) || (kind == Kind::Rst && header.ack == 0) {
            (segment.ack, segment.sack) = (receiver.end, receiver.end);
        }
        if kind == Kind::Rst && header.seq == 0 && self.state == State::SynSent {
            (segment.seq, segment.end) = (sender.end, sender.end);
        }
        let check = sender.check(receiver, &segment, header, is_strict);
        if check == WindowCheck::Inside && kind == Kind::Ack {
            (self.last.end, self.last.ack, self.last.window) = (end, header.ack, header.window);
        }
        check
    }
}
