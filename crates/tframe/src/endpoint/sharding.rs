//! What an engine's thread does for its [shards](super::channel): it opens them for contending threads, and
//! takes over whatever a thread leaves in one. See `journal/endpoint-shards.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tframe_io::queue::Urgency;
use tframe_proto::{Nanos, SendError};

use super::channel::Channel;
use super::runner::Runner;
use crate::interface::{Adapter, Command, Receiver, SHARD_COUNT, ShardQueue};

/// The shards open if the submitting thread changes this often within the interval.
const MIN_SWITCH_COUNT: usize = 64;
const CONTENTION_INTERVAL_NS: Nanos = 4_000_000;
/// They are suspended if the engine gets fewer commands within the interval.
const MIN_COMMAND_COUNT: usize = 400;
const USAGE_INTERVAL_NS: Nanos = 100_000_000;
/// The timeouts below count only one part in this many of the engine's busy time. A busy engine has no time for a
/// thread's work, and each task that it wakes takes the lock of that thread's shard to another thread.
const BUSY_TIME_DIVISOR: u64 = 8;
/// A shard's thread has this long to read a completion, so that the task wakes on that thread.
const READ_TIMEOUT_NS: Nanos = 16_000;
/// The same for a thread with a polling task, which is busy and not parked.
const POLLED_READ_TIMEOUT_NS: Nanos = 100_000;
/// Any other thread gets no such time after this long without a command.
const THREAD_IDLE_NS: Nanos = 100_000;
/// The engine's thread reads this many completions at once.
const READ_LIMIT: usize = 64;
const RETRY_INTERVAL_NS: Nanos = 4_000;
/// The messages of a shard move to the primary channel after this long without a dequeue.
const DEQUEUE_TIMEOUT_NS: Nanos = 400_000;

/// The deadlines of one shard, which are `Nanos::MAX` while nothing is waiting. Their clock is behind by
/// [`Sharding::clock_lag_ns`].
#[derive(Clone, Copy)]
struct ShardTimers {
    /// The completions before `read_position` must have been read by `read_deadline`.
    read_position: u64,
    read_deadline: Nanos,
    /// Until then, a polling task postpones that.
    polled_read_deadline: Nanos,
    dequeue_deadline: Nanos,
    command_position: u64,
    command_time: Nanos,
}

pub(super) struct Sharding {
    channel: Arc<Channel>,
    /// The engine's ends of the queues, while the runner does not have them.
    idle_ends: (Vec<Receiver<Command>>, Vec<ShardQueue>),
    timers: [ShardTimers; SHARD_COUNT],
    /// The part of the engine's busy time that `timers` do not count.
    clock_lag_ns: Nanos,
    interval_start: Nanos,
    /// Commands since `interval_start`.
    command_count: usize,
    /// The channel's count of switches at that time.
    start_switch_count: usize,
}

impl Sharding {
    pub(super) fn new(channel: Arc<Channel>) -> Self {
        let timers = ShardTimers {
            read_position: 0,
            read_deadline: Nanos::MAX,
            polled_read_deadline: 0,
            dequeue_deadline: Nanos::MAX,
            command_position: 0,
            command_time: 0,
        };
        Self {
            channel,
            idle_ends: Default::default(),
            timers: [timers; SHARD_COUNT],
            clock_lag_ns: 0,
            interval_start: 0,
            command_count: 0,
            start_switch_count: 0,
        }
    }

    /// Returns when `serve_shards` or `update_phase` is due, for an engine that has shards in use.
    pub(super) fn get_deadline(&self) -> Nanos {
        (self.timers.iter())
            .map(|timers| timers.dequeue_deadline.saturating_add(self.clock_lag_ns))
            .fold(self.interval_start + USAGE_INTERVAL_NS, Nanos::min)
    }

    /// Follows an exchange with `command_count` commands. Opens the shards if the engine `may_open` them, or
    /// suspends or releases them.
    #[inline]
    pub(super) fn update_phase(
        &mut self,
        now: Nanos,
        runner: &mut Runner,
        command_count: usize,
        may_open: bool,
    ) {
        self.command_count += command_count;
        let is_open = self.channel.has_open_shards();
        let interval_ns = match is_open {
            true => USAGE_INTERVAL_NS,
            false => CONTENTION_INTERVAL_NS,
        };
        // A load that starts at its full rate builds a backlog in the rest of the interval.
        let is_contended = may_open && !is_open && command_count > 0 && self.is_contended(now);
        if is_contended || now >= self.interval_start + interval_ns {
            self.end_interval(now, runner, is_contended);
        }
    }

    #[inline]
    fn is_contended(&self, now: Nanos) -> bool {
        let interval_count = (now - self.interval_start) / CONTENTION_INTERVAL_NS;
        let min_switch_count = MIN_SWITCH_COUNT * interval_count.max(1) as usize;
        self.command_count >= min_switch_count
            && (self.channel.get_switch_count()).wrapping_sub(self.start_switch_count)
                >= min_switch_count
    }

    #[cold]
    fn end_interval(&mut self, now: Nanos, runner: &mut Runner, is_contended: bool) {
        (self.interval_start, self.start_switch_count) = (now, self.channel.get_switch_count());
        let command_count = std::mem::take(&mut self.command_count);
        if self.channel.has_open_shards() {
            if command_count < MIN_COMMAND_COUNT {
                self.channel.suspend_shards();
            }
        } else if is_contended {
            self.open_shards(runner);
        } else if runner.has_shards()
            && (runner.adapter.reporter.shards.queues.iter_mut())
                .all(|queue| queue.message_count == 0 && queue.completions.is_empty())
            && self.channel.release_shards()
        {
            runner.adapter.reporter.shards.set_receivers(0);
            self.swap_ends(runner);
        }
    }

    /// Returns whether the shards exist. Without memory for their queues, the primary channel carries everything.
    pub(super) fn create_shards(&mut self) -> bool {
        !self.channel.list_shards().is_empty()
            || (self.channel.create_shards()).is_ok_and(|ends| {
                self.idle_ends = ends;
                true
            })
    }

    pub(super) fn open_shards(&mut self, runner: &mut Runner) {
        if self.create_shards() && self.channel.open_shards() && !runner.has_shards() {
            self.swap_ends(runner);
        }
    }

    fn swap_ends(&mut self, runner: &mut Runner) {
        std::mem::swap(&mut self.idle_ends.0, &mut runner.shard_commands);
        let queues = &mut runner.adapter.reporter.shards.queues;
        std::mem::swap(&mut self.idle_ends.1, queues);
    }

    /// Publishes the shards' completions, reads those that their threads have not, and moves the messages
    /// that their receivers have left.
    pub(super) fn serve_shards(&mut self, now: Nanos, runner: &mut Runner) {
        let busy_ns = runner.poller.0.get_driver().get_busy_time();
        self.clock_lag_ns = busy_ns - busy_ns / BUSY_TIME_DIVISOR;
        let now = now - self.clock_lag_ns;
        let (channel, reporter) = (&self.channel, &mut runner.adapter.reporter);
        let receivers = &channel.get_notifications().receivers;
        let receiver_mask = match channel.has_open_shards() && channel.accepts_any_reply() {
            true => receivers.get_claimed_mask(),
            false => 0,
        };
        reporter.shards.set_receivers(receiver_mask);
        if reporter.has_backlog() && receiver_mask != 0 && receivers.has_shard_waiters() {
            reporter.record_starved_receiver();
        }
        let polled_mask = channel.get_notifications().polled_mask.load(Relaxed);
        let mut moved_count = 0;
        for (index, queue) in reporter.shards.queues.iter_mut().enumerate() {
            let (shard, timers) = (&channel.list_shards()[index], &mut self.timers[index]);
            let commands = &runner.shard_commands[index].queue;
            if commands.get_position() != timers.command_position {
                (timers.command_position, timers.command_time) = (commands.get_position(), now);
            }
            if queue.has_unpublished {
                timers.publish_completions(now, queue);
            }
            let is_polled = polled_mask >> index & 1 != 0 && now < timers.polled_read_deadline;
            if now >= timers.read_deadline && !is_polled {
                timers.read_late_completions(now, queue, shard);
            }
            if std::mem::take(&mut queue.has_dequeues) || queue.message_count == 0 {
                timers.dequeue_deadline = Nanos::MAX;
            }
            if queue.message_count > 0 {
                timers.dequeue_deadline = timers.dequeue_deadline.min(now + DEQUEUE_TIMEOUT_NS);
            }
            if now >= timers.dequeue_deadline {
                timers.dequeue_deadline = now + READ_TIMEOUT_NS;
                let messages = shard.try_take_messages().unwrap_or_default();
                if !messages.is_empty() {
                    queue.message_count -= messages.len();
                    moved_count += messages.len();
                    channel.adopt_messages(messages.into_iter());
                    receivers.revoke_claim(index);
                }
            }
        }
        if moved_count > 0 {
            reporter.add_reported_messages(moved_count);
            channel.announce_messages(reporter.get_reported_count());
        }
    }

    /// Reads all completions, for an engine that will sleep or has stopped.
    pub(super) fn drain_completions(&mut self, adapter: &mut Adapter) {
        let queues = &mut adapter.reporter.shards.queues;
        for (queue, shard) in queues.iter_mut().zip(self.channel.list_shards()) {
            drain_queue(queue, shard);
        }
    }

    /// Closes the shards of an engine that has stopped. `ends` is absent after a panic.
    pub(super) fn close_shards(
        &mut self,
        mut ends: Option<(&mut Adapter, &mut [Receiver<Command>])>,
        error: SendError,
    ) {
        self.channel.suspend_shards();
        for (index, shard) in self.channel.list_shards().iter().enumerate() {
            shard.close(|| {
                if let Some((Adapter { reporter, .. }, commands)) = &mut ends
                    && let Some(commands) = commands.get_mut(index)
                {
                    reporter.reject_commands(commands, error, || shard.update_queues());
                    drain_queue(&mut reporter.shards.queues[index], shard);
                }
            });
        }
    }
}

fn drain_queue(queue: &mut ShardQueue, shard: &Channel) {
    while !queue.completions.is_empty() {
        queue.completions.flush(Urgency::Immediate);
        shard.update_queues();
    }
}

impl ShardTimers {
    #[inline]
    fn publish_completions(&mut self, now: Nanos, queue: &mut ShardQueue) {
        queue.completions.flush_without_wake();
        queue.has_unpublished = queue.completions.has_overflow();
        if self.read_deadline == Nanos::MAX {
            let is_idle = now >= self.command_time + THREAD_IDLE_NS;
            self.read_position = queue.completions.get_position();
            self.read_deadline = now + if is_idle { 0 } else { READ_TIMEOUT_NS };
            self.polled_read_deadline = now + POLLED_READ_TIMEOUT_NS;
        }
    }

    fn read_late_completions(&mut self, now: Nanos, queue: &mut ShardQueue, shard: &Channel) {
        let completions = &mut queue.completions;
        let position = completions.read_receiver_position();
        self.read_deadline = if position < self.read_position {
            shard.try_read_completions(READ_LIMIT);
            now + RETRY_INTERVAL_NS
        } else if position < completions.get_position() {
            self.read_position = completions.get_position();
            self.polled_read_deadline = now + POLLED_READ_TIMEOUT_NS;
            now + READ_TIMEOUT_NS
        } else {
            Nanos::MAX
        };
    }
}
