//! Tells the engines which calls the application is waiting for, while its unread replies take much memory.
//!
//! An application that awaits its calls in order reads none of those replies before the awaited one.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use tframe_io::queue::Urgency;
use tframe_proto::{Limits, is_budgeted_reply};

use super::{Channel, State};
use crate::endpoint::slots::Progress;
use crate::interface::Command;

/// While this bit of [`UnreadReplies::state`] is set, each call whose future waits has been reported.
const SCARCE_BIT: usize = 1 << (usize::BITS - 1);

/// The long replies in the slots of all channels.
#[derive(Default)]
pub(in crate::endpoint) struct UnreadReplies {
    /// Their bytes and [`SCARCE_BIT`]. As one word, no channel can clear the bit because of an earlier count.
    state: AtomicUsize,
    channels: OnceLock<Vec<Weak<Channel>>>,
}

/// Returns the unread bytes above which memory is scarce. It stays so down to half of that.
fn compute_threshold(limits: &Limits) -> usize {
    (limits.receive_long_bytes / 2).saturating_sub(limits.max_message_bytes)
}

impl UnreadReplies {
    pub(in crate::endpoint) fn set_channels(&self, channels: &[Arc<Channel>]) {
        (self.channels).get_or_init(|| channels.iter().map(Arc::downgrade).collect());
    }

    #[inline(always)]
    pub(super) fn is_memory_scarce(&self) -> bool {
        self.state.load(Relaxed) & SCARCE_BIT != 0
    }

    /// Returns whether [`report_awaited_calls`](Self::report_awaited_calls) must follow.
    #[inline(always)]
    pub(super) fn add_reply(&self, length: usize, limits: &Limits) -> bool {
        is_budgeted_reply(length)
            && self.state.fetch_add(length, Relaxed) + length > compute_threshold(limits)
            && self.state.fetch_or(SCARCE_BIT, Relaxed) & SCARCE_BIT == 0
    }

    #[inline(always)]
    pub(super) fn remove_reply(&self, length: usize, limits: &Limits) {
        if is_budgeted_reply(length) {
            _ = self.state.fetch_update(Relaxed, Relaxed, |state| {
                let byte_count = (state - length) & !SCARCE_BIT;
                Some(match byte_count <= compute_threshold(limits) / 2 {
                    true => byte_count,
                    false => state - length,
                })
            });
        }
    }

    /// The caller must hold no channel's lock.
    #[cold]
    pub(super) fn report_awaited_calls(&self) {
        let primaries = (self.channels.get().into_iter().flatten()).filter_map(Weak::upgrade);
        let list_channels = |primary: Arc<Channel>| {
            [primary.list_shards(), std::slice::from_ref(&primary)].concat()
        };
        for channel in primaries.flat_map(list_channels) {
            let mut state = channel.state.lock();
            let State {
                slots, commands, ..
            } = &mut *state;
            for slot in slots.iter() {
                if matches!(slot.state, Progress::Pending(Some(_))) {
                    commands.push(Command::AwaitReply(slot.target.clone(), slot.tag));
                }
            }
            channel.flush_and_unlock(state, Urgency::Immediate);
        }
    }
}
