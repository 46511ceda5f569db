//! The rule by which a send is admitted. Each layer that accepts sends applies it to those that it has
//! accepted and that have no outcome. A lower layer has a subset of them, and so admits the send too.

use super::awaited::{MAX_AWAIT_LEVEL, compute_margin};
use crate::limits::{Limits, SHORT_MESSAGE_BYTES};

/// The last part in this many of each total is given out in shrinking shares. Long messages need more,
/// because a share is at least one message.
const SHORT_RESERVE_DIVISOR: usize = 12;
const LONG_RESERVE_DIVISOR: usize = 4;
/// The margins of all peers together have one part in this many of `long_bytes` more than that of one peer.
const MARGIN_DIVISOR: usize = 4;

/// The open sends to one peer, or to all. Short messages are counted, and long ones measured in bytes.
///
/// Replies are counted apart, and have twice the limits. Otherwise two endpoints whose budgets are full of
/// calls to each other would refuse every reply, and replies to a paused caller would block other sends.
///
/// A full budget of long replies withholds a caller's requests, short calls included. So those have four times
/// the limit per peer, which by default is the share of an only peer. An awaited one may use a margin beyond that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[doc(hidden)]
pub struct SendUsage {
    amounts: [[usize; 2]; 2],
    margin_bytes: usize,
}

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
        self.amounts[usize::from(is_reply)][usize::from(is_long)]
    }

    /// Returns the bytes of the awaited replies that `get_amount` omits.
    #[inline(always)]
    pub fn get_margin_bytes(&self) -> usize {
        self.margin_bytes
    }

    /// Returns the total in which a message counts, and its amount. A branch is cheaper than a computed index.
    #[inline(always)]
    fn select_total(
        &mut self,
        length: usize,
        is_reply: bool,
        is_in_margin: bool,
    ) -> (&mut usize, usize) {
        let [short, long] = &mut self.amounts[usize::from(is_reply)];
        match measure_message(length) {
            (false, amount) => (short, amount),
            (true, amount) => {
                std::hint::cold_path();
                (
                    if is_in_margin {
                        &mut self.margin_bytes
                    } else {
                        long
                    },
                    amount,
                )
            }
        }
    }

    /// Counts a message of `length` bytes.
    #[inline(always)]
    pub fn add_message(&mut self, length: usize, is_reply: bool, is_in_margin: bool) {
        let (total, amount) = self.select_total(length, is_reply, is_in_margin);
        *total += amount;
    }

    /// Reverses [`add_message`](Self::add_message).
    #[inline(always)]
    pub fn remove_message(&mut self, length: usize, is_reply: bool, is_in_margin: bool) {
        let (total, amount) = self.select_total(length, is_reply, is_in_margin);
        *total -= amount;
    }

    /// Returns a number of short messages such that `has_room` holds while the peer's and the total
    /// ones together are fewer.
    pub(super) fn compute_safe_count(limits: &Limits) -> usize {
        let reserve = limits.short_messages / SHORT_RESERVE_DIVISOR;
        (limits.short_messages - reserve).min(limits.short_messages_per_peer)
    }

    /// Returns whether a peer with this usage may get another message of `length` bytes.
    ///
    /// A peer may use no more than is still free. Each dead peer halves that, so within the reserve
    /// the share falls with the fifth power of what is free, down to one message.
    #[inline(always)]
    pub fn has_room(&self, total: &Self, limits: &Limits, length: usize, is_reply: bool) -> bool {
        let (is_long, amount) = measure_message(length);
        let factor = 1 + usize::from(is_reply);
        let [peer_limit, total_limit] = match is_long {
            false => [limits.short_messages_per_peer, limits.short_messages],
            true => [
                limits.long_bytes_per_peer.saturating_mul(factor),
                limits.long_bytes,
            ],
        }
        .map(|limit| limit.saturating_mul(factor));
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
        amount <= free && self.get_amount(is_long, is_reply) + amount <= peer_limit.min(share)
    }

    /// Returns the lowest await level at which the margin admits another long reply to a peer with this usage. It
    /// exceeds [`MAX_AWAIT_LEVEL`] if there is none.
    pub fn find_margin_level(&self, total: &Self, limits: &Limits) -> u8 {
        let excess_bytes = (total.margin_bytes).saturating_sub(limits.long_bytes / MARGIN_DIVISOR);
        let used_bytes = self.margin_bytes.max(excess_bytes);
        (1..=MAX_AWAIT_LEVEL)
            .find(|&level| used_bytes < compute_margin(level, limits.max_message_bytes))
            .unwrap_or(MAX_AWAIT_LEVEL + 1)
    }

    /// Returns 0 if a message is admitted by `has_room`, and an await level if it is a reply that takes the margin.
    ///
    /// `charged_level` is that result of the next higher layer, and `await_level` that of the reply's call. What
    /// the higher layer has charged to the margin must not take the room that it has left for other replies.
    #[inline(always)]
    pub fn select_budget(
        &self,
        total: &Self,
        limits: &Limits,
        length: usize,
        is_reply: bool,
        [charged_level, await_level]: [u8; 2],
    ) -> Option<u8> {
        let fits_margin = |level: u8| {
            level > 0
                && length > SHORT_MESSAGE_BYTES
                && level >= self.find_margin_level(total, limits)
        };
        if fits_margin(charged_level) {
            Some(charged_level)
        } else if self.has_room(total, limits, length, is_reply) {
            Some(0)
        } else {
            fits_margin(await_level).then_some(await_level)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the budget with the replies of callers that take turns. The first `paused_count` then keep an awaited
    /// reply in the margin, and each other caller must get one.
    fn check_awaited_replies(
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
                    usage.add_message(length, true, false);
                    total.add_message(length, true, false);
                }
            }
        }
        for (index, usage) in callers.iter().enumerate() {
            let level = usage.select_budget(&total, &limits, length, true, [0, 1]);
            assert_eq!(level, Some(1), "caller {index} of {caller_count}");
            if index < paused_count {
                total.add_message(length, true, true);
            }
        }
    }

    #[test]
    fn callers_that_fill_the_budget_get_their_awaited_replies() {
        for length in [4 << 20, 100_000] {
            for caller_count in (1..=100).chain([256]) {
                for turn_length in [1, 7, usize::MAX] {
                    check_awaited_replies(caller_count, 0, length, turn_length);
                }
            }
        }
    }

    #[test]
    fn callers_get_their_awaited_replies_beside_paused_ones() {
        check_awaited_replies(4, 1, 4 << 20, usize::MAX);
        check_awaited_replies(256, 32, 4 << 20, 1);
    }
}
