//! Who reads the completions of a thread's [shards](super::channel), and when. See `journal/endpoint-shards.md`.
//!
//! On a tokio runtime, a task polls them whenever its thread has run its other ready tasks. It lasts while
//! that pays, and the engines meanwhile wake no task.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crossbeam_utils::CachePadded;
use tframe_proto::Nanos;

use super::channel::{Channel, get_thread_shard};
use super::direct::Borrower;
use super::shared::Shared;
use crate::clock::read_real_time_offset;
use crate::config::DEFAULT_SPIN_US;
use crate::driver::{SpinPolicy, ThreadTimes};
use crate::read_clock;

/// A thread that keeps submitting reads its completions at this interval, unless its task does.
const POLL_INTERVAL_NS: Nanos = 4_000;
/// A task that another worker has stolen ends, and has no successor for this long. It probably competes with
/// other tasks that yield, and only the first of those is safe from stealing.
const RESPAWN_DELAY_NS: Nanos = 1_000_000;
/// A receiver claims another thread's shard only if that has been polled so recently.
const RECENT_POLL_NS: Nanos = 1_000_000;

thread_local! {
    static SPIN_POLICY: RefCell<SpinPolicy> =
        SpinPolicy::new(DEFAULT_SPIN_US * 1000, read_real_time_offset()).into();
}

/// The polling of the shards with one index, across the engines.
#[derive(Default)]
pub(super) struct ShardPolling {
    /// Whether a task is polling. The engines read it in every pass, so it has its own cache line.
    is_polled: CachePadded<AtomicBool>,
    poll_time: AtomicU64,
    /// The engines whose completions the last submission has prefetched.
    prefetched_mask: AtomicU64,
    /// When the next task may start. It is `Nanos::MAX` while one exists, which may not have run yet.
    spawn_time: AtomicU64,
    /// Whether the application has used the shard since the task's last poll.
    has_activity: AtomicBool,
}

impl ShardPolling {
    #[inline(always)]
    pub(super) fn is_polled(&self) -> bool {
        self.is_polled.load(Relaxed)
    }

    /// An engine clears this for a task that is late, until that polls again.
    #[inline(always)]
    pub(super) fn set_polled(&self, is_polled: bool) {
        if self.is_polled() != is_polled {
            self.is_polled.store(is_polled, Relaxed);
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
        polling.has_activity.store(true, Relaxed);
        if now >= polling.spawn_time.load(Relaxed) {
            self.spawn_polling_task(shard_index);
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
        mut engine_mask: u64,
    ) -> impl Iterator<Item = &Channel> {
        std::iter::from_fn(move || {
            let channel = self.channels.get(engine_mask.trailing_zeros() as usize)?;
            engine_mask &= engine_mask - 1;
            Some(&*channel.list_shards()[shard_index])
        })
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

    /// Precedes a receiver's wait for the messages of the shard with `shard_index`.
    #[inline]
    pub(super) fn begin_shard_wait(self: &Arc<Self>, shard_index: usize) {
        let spawn_time = self.shard_pollings[shard_index].spawn_time.load(Relaxed);
        if spawn_time != Nanos::MAX
            && shard_index == get_thread_shard()
            && read_clock() >= spawn_time
        {
            self.spawn_polling_task(shard_index);
        }
    }

    /// Starts the task of the calling thread's shard, if that thread belongs to a runtime.
    #[inline(never)]
    fn spawn_polling_task(self: &Arc<Self>, shard_index: usize) {
        let spawn_time = &self.shard_pollings[shard_index].spawn_time;
        if let Some(Borrower::Runtime(runtime)) = Borrower::find_current()
            && spawn_time.swap(Nanos::MAX, Relaxed) != Nanos::MAX
        {
            let task = PollingTask {
                shared: self.clone(),
                shard_index,
                respawn_time: 0,
            };
            runtime.spawn(task.poll_completions());
        }
    }
}

/// Dropping it hands the reading back to the engines, also when the runtime shuts down.
struct PollingTask {
    shared: Arc<Shared>,
    shard_index: usize,
    respawn_time: Nanos,
}

impl PollingTask {
    async fn poll_completions(mut self) {
        let polling = &self.shared.shard_pollings[self.shard_index];
        loop {
            let now = read_clock();
            if get_thread_shard() != self.shard_index {
                self.respawn_time = now + RESPAWN_DELAY_NS;
                break;
            }
            polling.set_polled(true);
            polling.poll_time.store(now, Relaxed);
            let has_activity = self.shared.read_completions(self.shard_index)
                || polling.has_activity.load(Relaxed);
            polling.has_activity.store(false, Relaxed);
            let spin_end = SPIN_POLICY.with_borrow_mut(|policy| {
                if has_activity {
                    policy.end_wait(now);
                }
                policy.begin_wait(now, ThreadTimes::read)
            });
            if now >= spin_end && !has_activity {
                break;
            }
            tokio::task::yield_now().await;
        }
        polling.set_polled(false);
        // An engine may have relied on the task since the last poll.
        self.shared.read_completions(self.shard_index);
    }
}

impl Drop for PollingTask {
    fn drop(&mut self) {
        let polling = &self.shared.shard_pollings[self.shard_index];
        polling.set_polled(false);
        polling.spawn_time.store(self.respawn_time, Relaxed);
    }
}
