//! An unfinished handshake in a firewall that never replaces its first sequence number. The rules
//! follow the `SYN_SENT` and `SYN_RECV` states of Suricata 7.0's `stream-tcp.c`.

use super::tracker::Kind;
use crate::{DropReason, Header};

pub(super) struct HalfOpen {
    /// The sequence number after the first SYN.
    syn_end: u32,
    is_answered: bool,
}

pub(super) enum Verdict {
    /// The tracker decides.
    Track,
    /// The handshake is over, and the tracker decides.
    Finish,
    /// The segment passes or is dropped without a change of state, and refreshes the entry.
    Ignore(Result<(), DropReason>),
}

impl HalfOpen {
    pub(super) fn new(syn_end: u32) -> Self {
        Self {
            syn_end,
            is_answered: false,
        }
    }

    #[cold]
    pub(super) fn inspect_segment(
        &mut self,
        header: &Header,
        kind: Kind,
        end: u32,
        is_reply: bool,
    ) -> Verdict {
        const DROP: Verdict = Verdict::Ignore(Err(DropReason::FirewallInvalidState));
        match (kind, is_reply) {
            (Kind::Syn, false) if self.is_answered && end != self.syn_end => DROP,
            (Kind::Syn | Kind::Rst, false) if !self.is_answered => Verdict::Ignore(Ok(())),
            (Kind::SynAck, true) if header.ack != self.syn_end => DROP,
            (Kind::SynAck, true) => {
                self.is_answered = true;
                Verdict::Track
            }
            (Kind::Ack, false) if self.is_answered => Verdict::Finish,
            (Kind::Rst, _) => Verdict::Finish,
            _ => Verdict::Track,
        }
    }
}
