//! Extra subflows: which one takes a message, and when one is no longer worth its firewall entry.

use crate::Nanos;
use crate::event::SubflowId;
use crate::timeouts::{CLOSING_TIMEOUT_NS, EXTRA_CHECK_NS, EXTRA_DIAL_NS, EXTRA_LINGER_NS};
use crate::wire::hello::ExtraRole;

/// A parallel subflow that is idle and has carried fewer messages than this between two checks is
/// not needed, since one core does a thousand times as much.
const MIN_PARALLEL_MESSAGES: u64 = 1000;

/// A subflow and the engine that owns it.
pub type Member = (SubflowId, usize);

/// A primary subflow and the extra ones that may take its messages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SubflowSet {
    /// Starts with the primary subflow.
    parallel: Vec<Member>,
    short_only: Option<Member>,
    /// Separate for `select_subflow` and `select_engine`, so that neither skips members.
    next_indices: [usize; 2],
}

impl SubflowSet {
    pub fn new(primary: Member) -> Self {
        Self {
            parallel: vec![primary],
            ..Self::default()
        }
    }

    pub fn add_member(&mut self, role: ExtraRole, member: Member) {
        match role {
            ExtraRole::Parallel => self.parallel.push(member),
            ExtraRole::ShortOnly => _ = self.short_only.get_or_insert(member),
        }
    }

    pub fn iter_parallel(&self) -> impl Iterator<Item = Member> {
        self.parallel.iter().copied()
    }

    pub fn has_short_only(&self) -> bool {
        self.short_only.is_some()
    }

    pub fn contains(&self, id: SubflowId) -> bool {
        self.iter_parallel()
            .chain(self.short_only)
            .any(|(member, _)| member == id)
    }

    fn take_turn(&mut self, rotation: usize) -> Member {
        let index = &mut self.next_indices[rotation];
        *index = (*index + 1) % self.parallel.len();
        self.parallel[*index]
    }

    /// A short message stays on the `engine` that accepted it if it can, because a hand-off would
    /// cost as much as sending it. Long messages take turns.
    #[inline]
    pub fn select_subflow(&mut self, engine: usize, is_short: bool) -> SubflowId {
        let find_local = || self.iter_parallel().find(|&(_, owner)| owner == engine);
        let preferred = is_short
            .then(|| self.short_only.or_else(find_local))
            .flatten();
        preferred.unwrap_or_else(|| self.take_turn(0)).0
    }

    /// Returns the engine that should accept the next messages.
    pub fn select_engine(&mut self) -> usize {
        self.short_only.unwrap_or_else(|| self.take_turn(1)).1
    }
}

/// An extra subflow at one of its checks.
#[derive(Clone, Copy, Debug)]
pub struct ExtraUsage {
    pub has_connected: bool,
    pub has_path: bool,
    /// Whether it takes no new messages.
    pub is_retired: bool,
    pub is_idle: bool,
    pub is_peer_drained: bool,
    /// Whether its load is light while the endpoint has few extra subflows left to open.
    pub is_surplus: bool,
    /// Sent and received.
    pub message_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtraStep {
    Keep,
    /// Give it no new messages, and ask the peer not to.
    Drain,
    Close,
    Forget,
}

/// Ends an extra subflow in steps that lose no message, even one from a peer that cannot dial.
#[derive(Debug)]
pub struct ExtraMonitor {
    role: ExtraRole,
    check_at: Nanos,
    message_count: u64,
    used_at: Nanos,
    is_draining: bool,
}

impl ExtraMonitor {
    pub fn new(now: Nanos, role: ExtraRole) -> Self {
        Self {
            role,
            check_at: now + EXTRA_DIAL_NS,
            message_count: 0,
            used_at: now,
            is_draining: false,
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.check_at
    }

    pub fn check_usage(&mut self, now: Nanos, usage: ExtraUsage) -> ExtraStep {
        self.check_at = now + EXTRA_CHECK_NS;
        // A short-only subflow is opened only after a loss has delayed messages, so it stays longer.
        let (min_messages, idle_ns) = match self.role {
            ExtraRole::Parallel => (MIN_PARALLEL_MESSAGES, EXTRA_CHECK_NS),
            ExtraRole::ShortOnly => (1, EXTRA_LINGER_NS),
        };
        let previous_count = std::mem::replace(&mut self.message_count, usage.message_count);
        if !usage.is_idle || usage.message_count >= previous_count + min_messages {
            self.used_at = now;
        }
        if !usage.has_path {
            let is_over = !usage.has_connected || now >= self.used_at + EXTRA_LINGER_NS;
            if is_over {
                ExtraStep::Forget
            } else {
                ExtraStep::Keep
            }
        } else if usage.is_peer_drained && usage.is_idle {
            ExtraStep::Close
        } else if usage.is_retired
            || now >= self.used_at + idle_ns
            || (usage.is_surplus && self.role == ExtraRole::Parallel)
        {
            // An idle peer answers within a round trip, and a new path would restart the exchange.
            if !std::mem::replace(&mut self.is_draining, true) {
                self.check_at = now + CLOSING_TIMEOUT_NS;
            }
            ExtraStep::Drain
        } else {
            ExtraStep::Keep
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ExtraStep::{Close, Drain, Forget, Keep};
    use super::*;

    fn create_member(index: u32) -> Member {
        (
            SubflowId {
                index,
                generation: 1,
            },
            index as usize,
        )
    }

    #[test]
    fn short_messages_stay_on_their_engine_or_avoid_long_ones() {
        let mut set = SubflowSet::new(create_member(0));
        set.add_member(ExtraRole::Parallel, create_member(1));
        let select = |set: &mut SubflowSet| {
            [true, true, false, false, false].map(|is_short| set.select_subflow(1, is_short).index)
        };
        assert_eq!(select(&mut set), [1, 1, 1, 0, 1]);
        set.add_member(ExtraRole::ShortOnly, create_member(2));
        assert_eq!(select(&mut set), [2, 2, 0, 1, 0]);
    }

    #[test]
    fn lightly_used_subflow_closes_only_after_both_sides_have_drained() {
        let mut monitor = ExtraMonitor::new(0, ExtraRole::Parallel);
        let mut check = |usage| monitor.check_usage(monitor.get_deadline(), usage);
        let mut usage = ExtraUsage {
            has_connected: true,
            has_path: true,
            is_retired: false,
            is_idle: true,
            is_peer_drained: false,
            is_surplus: false,
            message_count: 5000,
        };
        assert_eq!(check(usage), Keep);
        usage.message_count += 10;
        assert_eq!(check(usage), Drain);
        (usage.is_retired, usage.is_peer_drained) = (true, true);
        assert_eq!(
            check(ExtraUsage {
                is_idle: false,
                ..usage
            }),
            Drain
        );
        assert_eq!(check(usage), Close);
        usage.has_path = false;
        let steps = [(); 9].map(|()| check(usage));
        assert_eq!(steps[7..], [Keep, Forget]);
    }
}
