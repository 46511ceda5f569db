//! How a thread reads the completions of its [shards](super::channel). See `journal/endpoint-shards.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tframe_proto::Nanos;

use super::channel::{Channel, get_thread_shard};
use super::polling_task::PollingTaskSlot;
use super::shared::Shared;
use crate::read_clock;

/// A thread that keeps submitting reads its completions at this interval.
const POLL_INTERVAL_NS: Nanos = 4_000;
/// A receiver claims another thread's shard only if that has been polled so recently.
const RECENT_POLL_NS: Nanos = 1_000_000;

/// The polling of the shards with one index, across the engines.
#[repr(align(128))]
pub(super) struct ShardPolling {
    pub(super) poll_time: AtomicU64,
    pub(super) submission_count: AtomicU64,
    /// The engines whose completions the last submission has prefetched.
    prefetched_mask: AtomicU64,
    /// The engine that the next dequeue tries first.
    pub(super) next_engine: AtomicUsize,
    /// The count of announcements at which no primary channel had messages.
    pub(super) idle_announcement_count: AtomicU64,
    pub(super) task_slot: PollingTaskSlot,
}

impl ShardPolling {
    pub(super) fn new(spin_us: u64) -> Self {
        Self {
            poll_time: AtomicU64::new(0),
            submission_count: AtomicU64::new(0),
            prefetched_mask: AtomicU64::new(0),
            next_engine: AtomicUsize::new(0),
            idle_announcement_count: AtomicU64::new(0),
            task_slot: PollingTaskSlot::new(spin_us),
        }
    }

    pub(super) fn is_recently_polled(&self) -> bool {
        read_clock() < self.poll_time.load(Relaxed) + RECENT_POLL_NS
    }
}

impl Shared {
    /// Runs `submit` for the calling thread's shard, and polls that shard around it.
    ///
    /// Each cache line from an engine takes about as long as a submission. So the positions are loaded
    /// during this one, and the completions that they show are read at the start of the next.
    #[inline(always)]
    pub(super) fn poll_around<T>(self: &Arc<Self>, now: Nanos, submit: impl FnOnce() -> T) -> T {
        let shard_index = get_thread_shard();
        let polling = &self.shard_pollings[shard_index];
        let is_due = now >= polling.poll_time.load(Relaxed) + POLL_INTERVAL_NS;
        if is_due {
            polling.poll_time.store(now, Relaxed);
            (self.list_shards(shard_index))
                .for_each(|(_, shard)| shard.prefetch_completion_position());
        }
        if let engine_mask @ 1.. = polling.prefetched_mask.load(Relaxed) {
            self.read_engines(shard_index, engine_mask);
        }
        let output = submit();
        if is_due {
            (polling.prefetched_mask).store(self.prefetch_completions(shard_index), Relaxed);
        }
        (polling.submission_count).store(polling.submission_count.load(Relaxed) + 1, Relaxed);
        if polling.task_slot.is_spawn_due(now) {
            self.spawn_polling_task(now, shard_index);
        }
        output
    }

    /// Returns the shards with `shard_index`, each with its engine's index.
    #[inline(always)]
    fn list_shards(&self, shard_index: usize) -> impl Iterator<Item = (usize, &Arc<Channel>)> {
        (self.channels.iter().enumerate()).filter_map(move |(index, channel)| {
            Some((index, channel.list_shards().get(shard_index)?))
        })
    }

    /// Returns a bit for each engine that has completions for the shard, and starts to load those.
    #[inline]
    fn prefetch_completions(&self, shard_index: usize) -> u64 {
        // Without a branch between them, the cache misses of these loads overlap.
        let engine_mask = self
            .list_shards(shard_index)
            .fold(0, |mask, (index, shard)| {
                mask | u64::from(shard.has_completions()) << index
            });
        self.select_shards(shard_index, engine_mask)
            .for_each(|shard| shard.prefetch_completions());
        engine_mask
    }

    #[inline(always)]
    fn select_shards(
        &self,
        shard_index: usize,
        engine_mask: u64,
    ) -> impl Iterator<Item = &Channel> {
        (self.select_channels(engine_mask))
            .map(move |(_, channel)| &*channel.list_shards()[shard_index])
    }

    #[inline(never)]
    fn read_engines(&self, shard_index: usize, engine_mask: u64) {
        (self.shard_pollings[shard_index].prefetched_mask).store(0, Relaxed);
        self.select_shards(shard_index, engine_mask)
            .for_each(|shard| shard.try_read_completions(usize::MAX));
    }

    /// Returns whether any engine had completions for the shard with `shard_index`.
    #[inline]
    pub(super) fn read_completions(&self, shard_index: usize) -> bool {
        let engine_mask = self.prefetch_completions(shard_index);
        if engine_mask != 0 {
            self.read_engines(shard_index, engine_mask);
        }
        engine_mask != 0
    }
}
