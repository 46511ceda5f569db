//! The rule by which a send is admitted. Each layer that accepts sends applies it to those that it has
//! accepted and that have no outcome. A lower layer has a subset of them, and so admits the send too.

use crate::limits::{Limits, SHORT_MESSAGE_BYTES};

/// The last part in this many of each total is given out in shrinking shares. Long messages need more,
/// because a share is at least one message.
const SHORT_RESERVE_DIVISOR: usize = 12;
const LONG_RESERVE_DIVISOR: usize = 4;
/// Replies that their caller may be waiting for have this multiple of the peer's limit and share.
const EARLIEST_REPLY_FACTOR: usize = 2;

/// The open sends to one peer, or to all. Short messages are counted, and long ones measured in bytes.
///
/// Replies are counted apart, and have twice the limits. Otherwise two endpoints whose budgets are full of
/// calls to each other would refuse every reply, and replies to a paused caller would block other sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[doc(hidden)]
pub struct SendUsage([[usize; 2]; 2]);

/// Returns whether a message is long, and what it takes from its limit.
#[inline(always)]
fn measure_message(length: usize) -> (bool, usize) {
    let is_long = length > SHORT_MESSAGE_BYTES;
    (is_long, if is_long { length } else { 1 })
}

impl SendUsage {
    /// Returns the bytes of the long messages or the number of the short ones, of replies or of other sends.
    #[inline(always)]
    pub fn get_amount(&self, is_long: bool, is_reply: bool) -> usize {
        self.0[usize::from(is_reply)][usize::from(is_long)]
    }

    /// Counts a message of `length` bytes.
    #[inline(always)]
    pub fn add_message(&mut self, length: usize, is_reply: bool) {
        let (is_long, amount) = measure_message(length);
        self.0[usize::from(is_reply)][usize::from(is_long)] += amount;
    }

    /// Reverses [`add_message`](Self::add_message).
    #[inline(always)]
    pub fn remove_message(&mut self, length: usize, is_reply: bool) {
        let (is_long, amount) = measure_message(length);
        self.0[usize::from(is_reply)][usize::from(is_long)] -= amount;
    }

    /// Returns whether a peer with this usage may get another message of `length` bytes.
    ///
    /// A peer may use no more than is still free. Each dead peer halves that, so within the reserve
    /// the share falls with the fifth power of what is free, down to one message.
    #[inline(always)]
    pub fn has_room(&self, total: &Self, limits: &Limits, length: usize, is_reply: bool) -> bool {
        self.is_within_limits(total, limits, length, is_reply, 1)
    }

    /// Like [`has_room`](Self::has_room), for a reply whose request precedes those of all open replies
    /// to the peer. A caller that awaits its calls in order reads none of those before this one.
    pub fn has_room_for_earliest_reply(
        &self,
        total: &Self,
        limits: &Limits,
        length: usize,
    ) -> bool {
        self.is_within_limits(total, limits, length, true, EARLIEST_REPLY_FACTOR)
    }

    #[inline(always)]
    fn is_within_limits(
        &self,
        total: &Self,
        limits: &Limits,
        length: usize,
        is_reply: bool,
        peer_factor: usize,
    ) -> bool {
        let (is_long, amount) = measure_message(length);
        let [peer_limit, total_limit] = match is_long {
            false => [limits.short_messages_per_peer, limits.short_messages],
            true => [limits.long_bytes_per_peer, limits.long_bytes],
        }
        .map(|limit| limit.saturating_mul(1 + usize::from(is_reply)));
        let free = total_limit.saturating_sub(total.get_amount(is_long, is_reply));
        let reserve = match is_long {
            false => total_limit / SHORT_RESERVE_DIVISOR,
            true => total_limit / LONG_RESERVE_DIVISOR,
        };
        let share = if free >= reserve {
            free
        } else {
            let factor = (free as f64 / reserve as f64).powi(4);
            free.min(amount.max((free as f64 * factor) as usize))
        };
        amount <= free
            && self.get_amount(is_long, is_reply) + amount
                <= peer_limit.min(share).saturating_mul(peer_factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the default budget with unread replies of `length` bytes, in turns of `turn_length` per caller.
    /// A caller that then gets its earliest reply reads them all, unless it is one of the last `paused_count`.
    fn check_ordered_callers(
        caller_count: usize,
        paused_count: usize,
        length: usize,
        turn_length: usize,
    ) {
        let (limits, mut total) = (Limits::default(), SendUsage::default());
        let mut callers = vec![SendUsage::default(); caller_count];
        let mut previous_total = None;
        while previous_total.replace(total) != Some(total) {
            for usage in &mut callers {
                for _ in 0..turn_length {
                    if !usage.has_room(&total, &limits, length, true) {
                        break;
                    }
                    usage.add_message(length, true);
                    total.add_message(length, true);
                }
            }
        }
        callers.truncate(caller_count - paused_count);
        while !callers.is_empty() {
            let index = (callers.iter())
                .position(|usage| usage.has_room_for_earliest_reply(&total, &limits, length))
                .unwrap_or_else(|| {
                    panic!("every earliest reply is refused: caller_count = {caller_count}")
                });
            let mut usage = callers.swap_remove(index);
            while usage != SendUsage::default() {
                usage.remove_message(length, true);
                total.remove_message(length, true);
            }
        }
    }

    #[test]
    fn callers_that_fill_the_budget_get_their_earliest_replies_in_turn() {
        for (length, max_caller_count) in [(4 << 20, 30), (100_000, 100), (10, 100)] {
            for caller_count in 1..=max_caller_count {
                for turn_length in [1, 7, usize::MAX] {
                    check_ordered_callers(caller_count, 0, length, turn_length);
                }
            }
        }
    }

    /// See `journal/bug-several-ordered-callers-deadlock.md`.
    #[test]
    #[should_panic(expected = "every earliest reply is refused")]
    fn callers_that_exhaust_the_total_get_their_earliest_replies() {
        check_ordered_callers(256, 0, 4 << 20, 1);
    }

    /// See `journal/bug-several-ordered-callers-deadlock.md`.
    #[test]
    #[should_panic(expected = "every earliest reply is refused")]
    fn three_callers_get_their_earliest_replies_beside_a_paused_one() {
        check_ordered_callers(4, 1, 4 << 20, usize::MAX);
    }
}
