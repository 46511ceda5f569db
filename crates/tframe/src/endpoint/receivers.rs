//! The futures that wait for a one-way message or a request, and the shards that they have claimed.
//!
//! A claim belongs to a task and not to a thread, because a work-stealing executor moves tasks constantly.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize, fence};
use std::task::Waker;

use crossbeam_utils::CachePadded;
use event_listener::{Event, EventListener, IntoNotification};

use crate::interface::SHARD_COUNT;

const UNCLAIMED: usize = 0;

/// The shards with one index, across the engines.
#[derive(Default)]
struct ShardState {
    /// How many of their receivers wait for a message.
    waiter_count: AtomicUsize,
    /// A bit for each engine whose shard has messages. Each changes under the lock of that shard.
    message_mask: AtomicU64,
}

#[derive(Default)]
pub(super) struct Receivers {
    /// The receivers without a shard.
    arrival: Event,
    shard_arrivals: [CachePadded<Event>; SHARD_COUNT],
    shard_states: [CachePadded<ShardState>; SHARD_COUNT],
    /// Increases after each announcement of a primary channel.
    announcement_count: CachePadded<AtomicU64>,
    /// The shards in which a receiver has ever waited.
    listened_mask: AtomicU8,
    /// The task that receives from each shard, as the address in its waker.
    claims: CachePadded<[AtomicUsize; SHARD_COUNT]>,
}

pub(super) struct ShardWait<'a>(&'a AtomicUsize);

impl Drop for ShardWait<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Receivers {
    /// Returns a listener for the messages of the primary channels, and of the shard with `shard_index`.
    pub(super) fn create_listener(&self, shard_index: Option<usize>) -> EventListener {
        let Some(index) = shard_index else {
            return self.arrival.listen();
        };
        if self.listened_mask.load(Relaxed) >> index & 1 == 0 {
            self.listened_mask.fetch_or(1 << index, SeqCst);
        }
        self.shard_arrivals[index].listen()
    }

    /// Counts a receiver of the shard with `shard_index` as waiting, until the result is dropped.
    #[inline]
    pub(super) fn begin_shard_wait(&self, shard_index: usize) -> ShardWait<'_> {
        let waiter_count = &self.shard_states[shard_index].waiter_count;
        waiter_count.fetch_add(1, Relaxed);
        ShardWait(waiter_count)
    }

    pub(super) fn has_shard_waiters(&self) -> bool {
        (self.shard_states.iter()).any(|state| state.waiter_count.load(Relaxed) > 0)
    }

    /// Returns a bit for each engine whose shard with `shard_index` has messages.
    #[inline(always)]
    pub(super) fn get_message_mask(&self, shard_index: usize) -> u64 {
        self.shard_states[shard_index].message_mask.load(Relaxed)
    }

    /// Sets one of those bits. It precedes the announcement, whose fence orders it.
    #[inline(always)]
    pub(super) fn set_message_bit(&self, shard_index: usize, engine_index: usize, is_set: bool) {
        if (self.get_message_mask(shard_index) >> engine_index & 1 != 0) != is_set {
            (self.shard_states[shard_index].message_mask).fetch_xor(1 << engine_index, Relaxed);
        }
    }

    /// Returns a number that changes before a message of a primary channel wakes a receiver.
    #[inline(always)]
    pub(super) fn count_announcements(&self) -> u64 {
        self.announcement_count.load(Acquire)
    }

    fn list_shard_events(&self) -> impl Iterator<Item = &Event> {
        let mask = self.listened_mask.load(SeqCst);
        (self.shard_arrivals.iter().enumerate())
            .take(mask.checked_ilog2().map_or(0, |bit| bit as usize + 1))
            .filter_map(move |(index, event)| (mask >> index & 1 != 0).then_some(&**event))
    }

    /// Wakes receivers for `message_count` messages in a primary channel, and returns their number. Each
    /// event gets all notifications, because a dropped listener passes its own on only within its event.
    #[inline]
    pub(super) fn announce_messages(&self, message_count: usize) -> usize {
        self.announcement_count.fetch_add(1, Release);
        // Its fence also precedes the load of `listened_mask`.
        let woken_count = self.arrival.notify(message_count.additional());
        (self.list_shard_events()).fold(woken_count, |count, event| {
            count + event.notify(message_count.additional())
        })
    }

    #[inline]
    pub(super) fn announce_shard_messages(
        &self,
        shard_index: usize,
        message_count: usize,
    ) -> usize {
        self.shard_arrivals[shard_index].notify(message_count.additional())
    }

    #[cold]
    pub(super) fn wake_all(&self) {
        fence(SeqCst);
        for event in self.list_shard_events().chain([&self.arrival]) {
            event.notify(usize::MAX);
        }
    }

    pub(super) fn count_listeners(&self) -> usize {
        (self.list_shard_events().chain([&self.arrival]))
            .map(Event::total_listeners)
            .sum()
    }

    /// Returns the shard that the task of `waker` has claimed, or claims the first free one of `candidates`.
    #[inline]
    pub(super) fn claim_shard(
        &self,
        waker: &Waker,
        mut candidates: impl Iterator<Item = usize>,
    ) -> Option<usize> {
        let task = waker.data().addr() | 1;
        let try_claim = |claim: &AtomicUsize| {
            claim.load(Relaxed) == UNCLAIMED
                && (claim.compare_exchange(UNCLAIMED, task, Relaxed, Relaxed)).is_ok()
        };
        (self.claims.iter())
            .position(|claim| claim.load(Relaxed) == task)
            .or_else(|| candidates.find(|&index| try_claim(&self.claims[index])))
    }

    /// Returns a bit for each claimed shard.
    #[inline]
    pub(super) fn get_claimed_mask(&self) -> u8 {
        (self.claims.iter().rev()).fold(0, |mask, claim| {
            mask << 1 | u8::from(claim.load(Relaxed) != UNCLAIMED)
        })
    }

    /// Ends the claim of a task that has stopped receiving. If it is waiting after all, it wakes and claims again.
    #[cold]
    pub(super) fn revoke_claim(&self, shard_index: usize) {
        if self.claims[shard_index].swap(UNCLAIMED, Relaxed) != UNCLAIMED {
            self.wake_all();
        }
    }
}
