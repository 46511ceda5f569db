//! When a sender asks about messages that lack a receipt, and how many it may then resend.

use super::awaited::MAX_AWAIT_LEVEL;
use crate::Nanos;
use crate::timeouts::{MAX_QUERY_INTERVAL_NS, MIN_QUERY_INTERVAL_NS, RESEND_INTERVAL_NS};

const MIN_RESENDS_PER_ROUND: u32 = 64;

/// Limits the resends after one round of queries to twice the messages resolved since the previous
/// round. A receiver with a full queue would otherwise get the whole backlog in every round.
pub struct QuerySchedule {
    query_at: Nanos,
    interval_ns: Nanos,
    remaining_resends: u32,
    /// By await level, the resends of this round that `remaining_resends` had no room for.
    awaited_resends: [u8; MAX_AWAIT_LEVEL as usize],
    /// Whether a missing message was left for the next round.
    is_budget_exceeded: bool,
    /// The session's resolved messages at the start of the round.
    resolved_total: u64,
    /// The first message without a receipt in the last round, or `u64::MAX` if the next round must query all.
    first_number: u64,
}

impl Default for QuerySchedule {
    fn default() -> Self {
        Self {
            query_at: Nanos::MAX,
            interval_ns: MIN_QUERY_INTERVAL_NS,
            remaining_resends: 0,
            awaited_resends: Default::default(),
            is_budget_exceeded: false,
            resolved_total: 0,
            first_number: u64::MAX,
        }
    }
}

impl QuerySchedule {
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.query_at
    }

    pub fn get_interval(&self) -> Nanos {
        self.interval_ns
    }

    /// Starts the schedule for a session's only unresolved message.
    #[inline(always)]
    pub fn restart(&mut self, now: Nanos) {
        self.interval_ns = MIN_QUERY_INTERVAL_NS;
        self.query_at = now + MIN_QUERY_INTERVAL_NS;
    }

    pub fn stop(&mut self) {
        self.query_at = Nanos::MAX;
    }

    /// Stops the schedule, as a round does that finds all `resolved_total` messages resolved.
    pub fn reset(&mut self, resolved_total: u64) {
        if self.query_at != Nanos::MAX {
            self.start_round(resolved_total);
            self.update_first_number(None);
            self.stop();
        }
    }

    /// Starts a round. Returns whether the previous one made progress and was limited by the budget.
    pub fn start_round(&mut self, resolved_total: u64) -> bool {
        let resolved_count = resolved_total
            .saturating_sub(std::mem::replace(&mut self.resolved_total, resolved_total));
        self.remaining_resends = u32::try_from(2 * resolved_count)
            .unwrap_or(u32::MAX)
            .max(MIN_RESENDS_PER_ROUND);
        self.awaited_resends = Default::default();
        std::mem::take(&mut self.is_budget_exceeded) && resolved_count > 0
    }

    /// Starts the first round of a path, which resends all that the previous path lost.
    pub fn start_unlimited_round(&mut self) {
        (self.remaining_resends, self.first_number) = (u32::MAX, u64::MAX);
    }

    /// Records the round's first message without a receipt, and returns whether that of the previous round has ended. The
    /// overdue messages then wait in a queue that is being served, and querying all would only add to its load.
    pub fn update_first_number(&mut self, number: Option<u64>) -> bool {
        let number = number.unwrap_or(u64::MAX);
        std::mem::replace(&mut self.first_number, number) < number
    }

    /// Returns whether one more message may be resent in this round. Each await level has a minimum of its own,
    /// because the receiver may drop all others.
    pub fn take_resend(&mut self, await_level: u8) -> bool {
        self.first_number = u64::MAX;
        if self.remaining_resends > 0 {
            self.remaining_resends -= 1;
            return true;
        }
        self.is_budget_exceeded = true;
        (await_level.checked_sub(1))
            .map(|index| &mut self.awaited_resends[usize::from(index)])
            .filter(|count| u32::from(**count) < MIN_RESENDS_PER_ROUND)
            .map(|count| *count += 1)
            .is_some()
    }

    pub fn schedule_round(
        &mut self,
        now: Nanos,
        is_resending: bool,
        is_overdue: bool,
        random: &mut fastrand::Rng,
    ) {
        self.interval_ns = if is_resending {
            RESEND_INTERVAL_NS
        } else if is_overdue {
            (2 * self.interval_ns).min(MAX_QUERY_INTERVAL_NS)
        } else {
            MIN_QUERY_INTERVAL_NS
        };
        self.query_at = now + random.u64(self.interval_ns / 2..=self.interval_ns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_resends_twice_what_the_previous_one_resolved() {
        let mut schedule = QuerySchedule::default();
        for (resolved_total, expected) in [(0, (false, 64)), (0, (false, 64)), (100, (true, 200))] {
            let is_resending = schedule.start_round(resolved_total);
            let resend_count = (0..).take_while(|_| schedule.take_resend(0)).count();
            assert_eq!((is_resending, resend_count), expected);
        }
    }
}
