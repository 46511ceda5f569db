//! The tokio task that polls a thread's [shards](super::channel) whenever that thread has no other ready task.
//!
//! Without it, a worker parks between two messages. The engine then reads its completions after a timeout,
//! and wakes it with a system call. See `journal/endpoint-shards.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tframe_proto::Nanos;
use tokio::runtime::Handle;

use super::channel::get_thread_shard;
use super::shared::Shared;
use crate::clock::read_real_time_offset;
use crate::driver::{SpinPolicy, ThreadTimes};
use crate::read_clock;

/// The interval between attempts for a thread that has not run its task, and so is probably no worker.
const RETRY_INTERVAL_NS: Nanos = 1_000_000;

/// Starts at most one task for the shards with one index.
pub(super) struct PollingTaskSlot {
    /// When the next task may start. It is `Nanos::MAX` while one exists.
    spawn_time: AtomicU64,
    /// The task has it meanwhile.
    spin_policy: Mutex<Option<SpinPolicy>>,
}

impl PollingTaskSlot {
    /// With a `spin_us` of 0, it starts no task.
    pub(super) fn new(spin_us: u64) -> Self {
        let spin_policy = SpinPolicy::new(spin_us * 1000, read_real_time_offset());
        Self {
            spawn_time: AtomicU64::new(if spin_us == 0 { Nanos::MAX } else { 0 }),
            spin_policy: Some(spin_policy).into(),
        }
    }

    #[inline(always)]
    pub(super) fn is_spawn_due(&self, now: Nanos) -> bool {
        now >= self.spawn_time.load(Relaxed)
    }
}

/// Dropping it frees its slot, also when the runtime shuts down.
struct PollingTask {
    shared: Arc<Shared>,
    shard_index: usize,
    spin_policy: Option<SpinPolicy>,
    next_spawn_time: Nanos,
}

impl Shared {
    /// Starts the task of the calling thread's shards, if that thread belongs to a runtime.
    #[inline(never)]
    pub(super) fn spawn_polling_task(self: &Arc<Self>, now: Nanos, shard_index: usize) {
        let slot = &self.shard_pollings[shard_index].task_slot;
        let Some(spin_policy) = slot.spin_policy.lock().take() else {
            return;
        };
        slot.spawn_time.store(Nanos::MAX, Relaxed);
        let task = PollingTask {
            shared: self.clone(),
            shard_index,
            spin_policy: Some(spin_policy),
            next_spawn_time: now + RETRY_INTERVAL_NS,
        };
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(task.poll_shards());
        }
    }
}

impl PollingTask {
    /// Ends with the spin, or when another worker has stolen it.
    async fn poll_shards(mut self) {
        let polling = &self.shared.shard_pollings[self.shard_index];
        let spin_policy = self.spin_policy.as_mut().expect("only the drop takes it");
        // The submission that has started this task is its first.
        let mut previous_count = polling.submission_count.load(Relaxed) - 1;
        (self.shared.notifications.polled_mask).fetch_or(1 << self.shard_index, Relaxed);
        while get_thread_shard() == self.shard_index {
            self.next_spawn_time = 0;
            let now = read_clock();
            polling.poll_time.store(now, Relaxed);
            let count = polling.submission_count.load(Relaxed);
            let new_count = count.saturating_sub(std::mem::replace(&mut previous_count, count));
            if self.shared.read_completions(self.shard_index) || new_count > 0 {
                // Each submission answers a message or gets an answer.
                spin_policy.record_messages(2 * new_count);
                spin_policy.end_wait(now);
            } else if now >= spin_policy.begin_wait(now, ThreadTimes::read) {
                return;
            }
            tokio::task::yield_now().await;
        }
    }
}

impl Drop for PollingTask {
    fn drop(&mut self) {
        let slot = &self.shared.shard_pollings[self.shard_index].task_slot;
        (self.shared.notifications.polled_mask).fetch_and(!(1 << self.shard_index), Relaxed);
        let mut spin_policy = slot.spin_policy.lock();
        *spin_policy = self.spin_policy.take();
        slot.spawn_time.store(self.next_spawn_time, Relaxed);
    }
}
