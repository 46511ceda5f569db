//! The engine's side of the completion queues of an endpoint's shards. See `journal/endpoint-shards.md`.
//!
//! An outcome returns to the shard that its tag names. One-way messages and requests go to the shards
//! that have a receiver.

use std::sync::Arc;

use tframe_proto::{MessageId, PeerIdentity};

use super::{Completion, Notice, Sender};

/// The shards of each engine. A `u8` has a bit for each.
pub(crate) const SHARD_COUNT: usize = 8;
/// The low bits of a tag are its send's index. The four above them are its shard's index plus one, or zero.
pub(crate) const TAG_INDEX_BITS: u32 = 28;
/// How many consecutive messages go to one shard, whose thread then reads them together.
const MAX_RUN_LENGTH: usize = 4;

/// Returns the bits that mark a tag of the shard with `shard_index`.
pub(crate) fn compute_tag_prefix(shard_index: usize) -> u64 {
    (shard_index as u64 + 1) << TAG_INDEX_BITS
}

pub(crate) struct ShardQueue {
    pub(crate) completions: Sender<Completion>,
    /// By sender index, the session whose identity the shard has.
    announced_sessions: Vec<Option<u64>>,
    /// One-way messages and requests in the shard, as far as the applied commands show.
    pub(crate) message_count: usize,
    /// Whether one of them has left since this was last cleared.
    pub(crate) has_dequeues: bool,
    /// Whether completions are waiting to be published.
    pub(crate) has_unpublished: bool,
}

impl ShardQueue {
    pub(crate) fn new(completions: Sender<Completion>) -> Self {
        Self {
            completions,
            announced_sessions: Vec::new(),
            message_count: 0,
            has_dequeues: false,
            has_unpublished: false,
        }
    }

    /// Reports the sender of `id`, unless the shard has it.
    #[inline(always)]
    pub(super) fn announce_sender(
        &mut self,
        id: MessageId,
        get_identity: impl FnOnce() -> Arc<PeerIdentity>,
    ) {
        let (index, session) = (id.get_sender_index(), Some(id.get_session_key()));
        if self.announced_sessions.len() <= index as usize {
            self.announced_sessions.resize(index as usize + 1, None);
        }
        if std::mem::replace(&mut self.announced_sessions[index as usize], session) != session {
            std::hint::cold_path();
            (self.completions).push(Completion::Notice(Notice::Sender(index, get_identity())));
        }
    }
}

#[derive(Default)]
pub(crate) struct ShardRouter {
    /// Empty unless the engine has shards in use.
    pub(crate) queues: Vec<ShardQueue>,
    /// The shards that take one-way messages and requests.
    receiver_mask: u8,
    selected_index: usize,
    /// How many more messages the selected shard gets.
    remaining_count: usize,
}

impl ShardRouter {
    /// Also ends the current run of messages.
    #[inline]
    pub(crate) fn set_receivers(&mut self, receiver_mask: u8) {
        (self.receiver_mask, self.remaining_count) = (receiver_mask, 0);
    }

    /// Returns the shard that gets the outcome of the send with `tag`.
    #[inline(always)]
    pub(super) fn find_queue(&mut self, tag: u64) -> Option<&mut ShardQueue> {
        let index = ((tag as u32 >> TAG_INDEX_BITS) as usize).wrapping_sub(1);
        let queue = self.queues.get_mut(index)?;
        queue.has_unpublished = true;
        Some(queue)
    }

    /// Returns the shard for the next one-way message or request: in rotation, one with the fewest of them.
    #[inline(always)]
    pub(super) fn select_queue(&mut self) -> Option<&mut ShardQueue> {
        if self.receiver_mask == 0 {
            return None;
        }
        if self.remaining_count == 0 {
            self.selected_index = (1..=SHARD_COUNT)
                .map(|offset| (self.selected_index + offset) % SHARD_COUNT)
                .filter(|index| self.receiver_mask >> index & 1 != 0)
                .min_by_key(|&index| self.queues[index].message_count)?;
            self.remaining_count = MAX_RUN_LENGTH;
        }
        self.remaining_count -= 1;
        let queue = &mut self.queues[self.selected_index];
        queue.message_count += 1;
        queue.has_unpublished = true;
        Some(queue)
    }
}
