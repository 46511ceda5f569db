//! The rule by which a send is admitted. Each layer that accepts sends applies it to those that it has
//! accepted and that have no outcome. A lower layer has a subset of them, and so admits the send too.

use crate::limits::{Limits, SHORT_MESSAGE_BYTES};

/// The last part in this many of each total is given out in shrinking shares. Long messages need more,
/// because a share is at least one message.
const SHORT_RESERVE_DIVISOR: usize = 12;
const LONG_RESERVE_DIVISOR: usize = 4;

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

    /// Returns the total in which a message counts, and its amount. A branch is cheaper than a computed index.
    #[inline(always)]
    fn select_total(&mut self, length: usize, is_reply: bool) -> (&mut usize, usize) {
        let [short, long] = &mut self.0[usize::from(is_reply)];
        match measure_message(length) {
            (false, amount) => (short, amount),
            (true, amount) => {
                std::hint::cold_path();
                (long, amount)
            }
        }
    }

    /// Counts a message of `length` bytes.
    #[inline(always)]
    pub fn add_message(&mut self, length: usize, is_reply: bool) {
        let (total, amount) = self.select_total(length, is_reply);
        *total += amount;
    }

    /// Reverses [`add_message`](Self::add_message).
    #[inline(always)]
    pub fn remove_message(&mut self, length: usize, is_reply: bool) {
        let (total, amount) = self.select_total(length, is_reply);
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
        amount <= free && self.get_amount(is_long, is_reply) + amount <= peer_limit.min(share)
    }
}
