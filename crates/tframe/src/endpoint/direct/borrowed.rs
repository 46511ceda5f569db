//! The turns that a borrower gives an engine. None blocks.

use std::sync::Arc;

use tframe_proto::Arena;
use tframe_proto::Nanos;

use super::policy::{LagMeter, TrafficMeter};
use crate::buffers::BUFFER_POOL;
use crate::endpoint::runner::Runner;
use crate::poller::PollerKind;
use crate::poller::wait_set::{Readiness, WaitSet};
use crate::read_clock;

/// A turn starts no further pass after this long.
const MAX_TURN_NS: Nanos = 50_000;
/// A pass that reads fewer packets has emptied the device's queue.
const MIN_FULL_BATCH_PACKETS: u64 = 16;
/// The kernel's timers are too coarse for shorter sleeps.
const MIN_SLEEP_NS: Nanos = 10_000;
/// A timer is postponed only by at least this much, and only if it would expire within twice this.
const MIN_POSTPONEMENT_NS: Nanos = 500_000;
/// Passes rely on the wait set for the listener's events for this long after a poll of it.
const MAX_WATCH_NS: Nanos = 10_000_000;
const NAMESPACE_CHECK_INTERVAL_NS: Nanos = 100_000_000;

/// Identifies the calling thread's network namespace.
fn read_namespace() -> Option<u64> {
    Some(rustix::fs::stat("/proc/thread-self/ns/net").ok()?.st_ino)
}

pub(crate) struct BorrowedRunner {
    pub(crate) runner: Box<Runner>,
    pub(super) wait_set: Arc<WaitSet>,
    /// While the wait set reports the engine's work, when that is due at the latest.
    wake_time: Option<Nanos>,
    timer_time: Nanos,
    /// Whether a turn that has messages relies on their dequeue to start the next one. On a multi-thread
    /// runtime, a driver task that yields instead wakes another worker.
    pub(super) sleeps_until_dequeue: bool,
    /// The duration of the last turn.
    pub(super) turn_ns: Nanos,
    /// Whether a socket may still be ready, for which an edge-triggered waiter gets no new event.
    must_poll: bool,
    /// When the wait set was last polled.
    polled_at: Nanos,
    /// That of the engine's thread. A borrower in another would open the engine's sockets there.
    namespace: Option<u64>,
    namespace_check_at: Nanos,
    /// Whether the engine's thread could run beside the application.
    has_spare_cpu: bool,
    lag: LagMeter,
    traffic: TrafficMeter,
}

impl BorrowedRunner {
    /// Call it on the engine's thread.
    pub(crate) fn new(mut runner: Box<Runner>, wait_set: WaitSet, has_spare_cpu: bool) -> Self {
        runner.adapter.reporter.completions.bypass =
            Some((Default::default(), Arena::new(BUFFER_POOL.clone())));
        Self {
            runner,
            wait_set: wait_set.into(),
            wake_time: None,
            timer_time: 0,
            sleeps_until_dequeue: false,
            turn_ns: 0,
            must_poll: true,
            polled_at: 0,
            namespace: read_namespace(),
            namespace_check_at: 0,
            has_spare_cpu,
            lag: LagMeter::default(),
            traffic: TrafficMeter::default(),
        }
    }

    pub(crate) fn into_runner(mut self) -> Box<Runner> {
        let now = read_clock();
        self.end_sleep(now);
        // No turn has followed the last commands.
        self.runner.finish_commands(now);
        self.runner.adapter.reporter.completions.bypass = None;
        self.runner
    }

    /// Returns whether the wait set reports all further work other than commands.
    pub(super) fn is_asleep(&self) -> bool {
        self.wake_time.is_some()
    }

    fn end_sleep(&mut self, now: Nanos) {
        let poller = &mut self.runner.poller.0;
        if let Some(wake_time) = self.wake_time.take() {
            poller.end_sleep(Readiness::default());
            poller.get_driver().end_sleep(now, wake_time);
        }
    }

    /// Runs passes until the engine sleeps or has something for the application. Returns when the next
    /// turn is due, or `None` if the loan must end.
    pub(super) fn run_turn(
        &mut self,
        due_at: Nanos,
        is_readable: bool,
        may_sleep: bool,
    ) -> Option<Nanos> {
        let start = read_clock();
        if start >= self.namespace_check_at {
            self.namespace_check_at = start + NAMESPACE_CHECK_INTERVAL_NS;
            (read_namespace() == self.namespace).then_some(())?;
        }
        // The borrower has watched the wait set since the last turn, unless it keeps running turns by sending.
        let is_watched = self.is_asleep() && start < self.polled_at + MAX_WATCH_NS;
        self.end_sleep(start);
        self.must_poll |= is_readable;
        if let PollerKind::Embedded(poller) = &mut self.runner.poller.0
            && (is_watched || self.must_poll)
        {
            poller.mark_watched(start);
        }
        // The application does not run beside these passes.
        self.runner.adapter.reporter.set_pass_duration(0);
        self.runner.finish_commands(start);
        loop {
            let runner = &mut *self.runner;
            if self.must_poll {
                let readiness = self.wait_set.poll_readiness();
                (self.must_poll, self.polled_at) = (readiness.has_socket_input, start);
                runner.poller.0.end_sleep(readiness);
            }
            runner.apply_queued_commands();
            let packet_count = runner.poller.get_counters().packets_received;
            let message_count = runner.adapter.reporter.count_undequeued();
            let is_busy = runner.run_pass() || self.must_poll;
            let has_input = runner.poller.get_counters().packets_received - packet_count
                >= MIN_FULL_BATCH_PACKETS;
            let has_messages = runner.adapter.reporter.count_undequeued() > message_count;
            // Only the engine's thread closes the endpoint.
            if runner.poller.is_superseded()
                || matches!(&runner.poller.0, PollerKind::Attached(poller) if !poller.suits_wait_set())
            {
                return None;
            }
            let now = read_clock();
            if is_busy && !has_messages && now < start + MAX_TURN_NS {
                continue;
            }
            runner.poller.0.get_driver().end_work(now);
            let wake_time = if has_input {
                now
            } else {
                runner.poller.0.get_wake_time().max(now)
            };
            if may_sleep && !is_busy && !has_messages {
                self.begin_sleep(now, wake_time);
            } else if self.sleeps_until_dequeue && has_messages && !has_input && !self.must_poll {
                // Should no dequeue follow, the engine's thread notices that a turn is due.
                self.wake_time = runner.poller.0.begin_sleep().then_some(wake_time);
            }
            self.turn_ns = now - start;
            // On a single CPU, the engine's thread would need as long for these passes.
            let served_at = if self.has_spare_cpu { now } else { start };
            return self
                .keeps_up(due_at.min(start), served_at, has_input)
                .then_some(wake_time);
        }
    }

    fn begin_sleep(&mut self, now: Nanos, wake_time: Nanos) {
        if wake_time < now + MIN_SLEEP_NS || !self.runner.poller.0.begin_sleep() {
            return;
        }
        self.wake_time = Some(wake_time);
        // A needless expiry costs more than one system call, and less than one per message.
        let is_needless = self.timer_time
            < (now + 2 * MIN_POSTPONEMENT_NS).min(wake_time.saturating_sub(MIN_POSTPONEMENT_NS));
        if is_needless || !(now + 1..=wake_time).contains(&self.timer_time) {
            self.timer_time = wake_time;
            self.wait_set.set_timer(wake_time);
        }
    }

    fn keeps_up(&mut self, due_at: Nanos, now: Nanos, has_input: bool) -> bool {
        let counters = self.runner.poller.get_counters();
        let is_heavy = self.traffic.is_heavy(
            now,
            counters.bytes_sent + counters.bytes_received,
            counters.messages_accepted + counters.messages_delivered,
        );
        let has_backlog = has_input || self.runner.adapter.reporter.has_backlog();
        !(self
            .lag
            .record_turn(due_at, now, has_backlog && self.has_spare_cpu)
            || (is_heavy && self.has_spare_cpu))
    }
}
