//! The thread that runs one engine for an [`Endpoint`](crate::Endpoint), unless it has lent it.

use std::sync::Arc;

use tframe_io::queue::{Consumer, Urgency};
use tframe_proto::{LEASE_NS, Nanos};

use super::channel::{AwaitReporter, Channel};
use super::direct::{BorrowedRunner, LendingSchedule};
use super::pacer::Pacer;
use super::runner::Runner;
use super::sharding::Sharding;
use super::shared::Shared;
use crate::interface::Adapter;
use crate::poller::{MAX_INPUT_PRIORITY_NS, PollerKind};
use crate::read_clock;

/// An application with at most this many pending messages may be asleep. The worker reads as many
/// completions for it, and the first future that they wake reads the rest.
const PROMPT_COMPLETION_COUNT: usize = 4;
/// The worker also reads completions for an application that has read none for this long.
const READ_TIMEOUT_NS: Nanos = 4_000;
/// A channel without commands for this long frees the memory that a past load needed.
const IDLE_TIMEOUT_NS: Nanos = 5_000_000_000;
/// An engine is lent only this soon after a command, while further ones are likely.
const RECENT_COMMAND_NS: Nanos = 10_000_000;
/// The bounds of the interval between two searches for undequeued messages whose lease has ended. A
/// renewed message is found before it expires again.
const MIN_RENEWAL_INTERVAL_NS: Nanos = LEASE_NS / 30;
const MAX_RENEWAL_INTERVAL_NS: Nanos = LEASE_NS / 2;

pub(super) struct Worker {
    /// `None` during a loan.
    runner: Option<Box<Runner>>,
    index: usize,
    channel: Arc<Channel>,
    shared: Arc<Shared>,
    /// `None` on a dedicated core.
    lending: Option<LendingSchedule>,
    has_spare_cpu: bool,
    sharding: Sharding,
    pacer: Pacer,
    await_reporter: AwaitReporter,
    exchange_at: Nanos,
    /// When commands were last taken.
    apply_time: Nanos,
    ready_at: Nanos,
    renew_at: Nanos,
    /// When the last command was applied, until the memory is released.
    command_time: Option<Nanos>,
    /// How far the completions have been read, and when the application last read one.
    read_position: u64,
    read_at: Nanos,
    /// How many completions the worker reads next. It doubles while the application reads none.
    read_limit: usize,
}

impl Worker {
    pub(super) fn new(runner: Runner, shared: Arc<Shared>) -> Self {
        let (index, config) = (runner.poller.get_index(), runner.poller.get_config());
        Self {
            lending: (!config.busy_poll && config.cores.is_empty()).then(LendingSchedule::default),
            has_spare_cpu: std::thread::available_parallelism().is_ok_and(|count| count.get() > 1),
            sharding: Sharding::new(shared.channels[index].clone()),
            runner: Some(runner.into()),
            index,
            channel: shared.channels[index].clone(),
            ready_at: shared.ready_time,
            shared,
            pacer: Pacer::default(),
            await_reporter: AwaitReporter::default(),
            exchange_at: 0,
            apply_time: 0,
            renew_at: 0,
            command_time: None,
            read_position: 0,
            read_at: 0,
            read_limit: PROMPT_COMPLETION_COUNT,
        }
    }

    pub(super) fn run(mut self) {
        // The engine of a dedicated core must not take those page faults when its load begins.
        if self.lending.is_none() && get_runner(&mut self.runner).is_embedded() {
            self.sharding.create_shards();
        }
        while let runner = get_runner(&mut self.runner)
            && !runner.poller.is_closed()
        {
            let is_busy = runner.run_pass();
            let now = runner.get_pass_time();
            let has_commands = now >= self.exchange_at && self.exchange_records();
            if now >= self.get_next_deadline() {
                self.handle_timers(now);
            }
            if is_busy || has_commands || self.lend_engine(now) {
                continue;
            }
            let poller = &mut get_runner(&mut self.runner).poller;
            if poller.0.may_sleep() && !poller.is_closed() {
                self.sleep();
            }
        }
        // Dropping the poller can wait for the kernel, so the last outcomes precede it.
        let adapter = &mut get_runner(&mut self.runner).adapter;
        publish_completions(adapter, &self.channel);
        drain_completions(adapter, &self.channel);
        self.sharding.drain_completions(adapter);
    }

    /// Publishes the completions and applies the commands. Returns whether there were commands, or they must wait for input.
    #[inline]
    fn exchange_records(&mut self) -> bool {
        let runner = get_runner(&mut self.runner);
        let now = runner.get_pass_time();
        // A borrower returns the engine when its daemon is lost, so only this thread reattaches.
        if let PollerKind::Attached(poller) = &mut runner.poller.0
            && let Some(limits) = poller.take_new_limits()
        {
            self.channel.set_limits(limits);
        }
        publish_completions(&mut runner.adapter, &self.channel);
        if runner.has_shards() {
            (runner.list_command_queues()).for_each(|queue| queue.prefetch_position());
            self.sharding.serve_shards(now, runner);
        }
        if now < self.apply_time + MAX_INPUT_PRIORITY_NS && runner.poll_send_excess() {
            return true;
        }
        self.apply_time = now;
        let command_count = runner.apply_queued_commands();
        // An engine with shards is not lent, and a loan is better for as long as its borrower keeps up.
        let may_open_shards = runner.is_embedded()
            && (self.lending.as_ref()).is_none_or(LendingSchedule::has_failed_repeatedly);
        (self.sharding).update_phase(now, runner, command_count, may_open_shards);
        if std::mem::take(&mut runner.has_blocked_producer) {
            (self.channel.list_shards().iter().chain([&self.channel]))
                .for_each(|channel| channel.update_queues());
        }
        let backlog = runner.adapter.reporter.measure_backlog();
        self.exchange_at = now + self.pacer.compute_interval(now, command_count, backlog);
        self.read_completions_if_idle(now, backlog);
        if command_count > 0 {
            self.command_time = Some(now);
            get_runner(&mut self.runner).report_events(read_clock());
        }
        command_count > 0
    }

    #[inline]
    fn read_completions_if_idle(&mut self, now: Nanos, backlog: usize) {
        let completions = &mut get_runner(&mut self.runner).adapter.reporter.completions;
        if completions.is_empty() || completions.read_receiver_position() != self.read_position {
            (self.read_at, self.read_limit) = (now, PROMPT_COMPLETION_COUNT);
        }
        if !completions.is_empty()
            && (backlog <= PROMPT_COMPLETION_COUNT || now >= self.read_at + READ_TIMEOUT_NS)
        {
            self.channel.try_read_completions(self.read_limit);
            self.read_limit = self.read_limit.saturating_mul(2);
        }
        self.read_position = completions.read_receiver_position();
    }

    fn sleep(&mut self) {
        let mut deadline = self.get_next_deadline();
        let runner = get_runner(&mut self.runner);
        drain_completions(&mut runner.adapter, &self.channel);
        if runner.has_shards() {
            self.sharding.serve_shards(read_clock(), runner);
            self.sharding.drain_completions(&mut runner.adapter);
            deadline = deadline.min(self.sharding.get_deadline());
        }
        // Every queue is polled, as `apply_queued_commands` requires.
        let begin_wait =
            |is_idle, queue: &mut Consumer| is_idle & queue.begin_wait(Urgency::Immediate);
        if runner.list_command_queues().fold(true, begin_wait) {
            runner.poller.0.sleep_until(deadline);
        }
        runner.list_command_queues().for_each(Consumer::end_wait);
        self.exchange_records();
        self.exchange_at = 0;
    }

    /// Lets the application run the idle engine for as long as it can. Returns whether it has.
    fn lend_engine(&mut self, now: Nanos) -> bool {
        let runner = get_runner(&mut self.runner);
        if runner.has_shards() {
            return false;
        }
        let (poller, adapter) = (&mut runner.poller, &mut runner.adapter);
        let busy_ns = poller.0.get_driver().get_busy_time();
        let may_lend = self
            .command_time
            .is_some_and(|time| now < time + RECENT_COMMAND_NS)
            && self
                .lending
                .as_mut()
                .is_some_and(|schedule| schedule.begin_attempt(now, busy_ns))
            && self.channel.has_borrower()
            && !poller.is_superseded();
        let Some(wait_set) = may_lend.then(|| poller.0.create_wait_set()).flatten() else {
            return false;
        };
        publish_completions(adapter, &self.channel);
        drain_completions(adapter, &self.channel);
        self.runner = self.runner.take().and_then(|runner| {
            let engine = BorrowedRunner::new(runner, wait_set, self.has_spare_cpu);
            self.channel
                .lend_engine(engine)
                .map(BorrowedRunner::into_runner)
        });
        while self.channel.supervise_loan(self.get_next_deadline()) {
            let now = read_clock();
            self.command_time = Some(now - RECENT_COMMAND_NS);
            if now >= self.get_next_deadline() {
                self.handle_timers(now);
            }
        }
        if let Some(loan) = self.channel.take_loan() {
            self.runner = loan.engine.map(|engine| engine.into_runner());
            if let Some(panic) = loan.panic {
                std::panic::resume_unwind(panic);
            }
            if loan.has_failed
                && let Some(schedule) = &mut self.lending
            {
                let driver = get_runner(&mut self.runner).poller.0.get_driver();
                schedule.record_failure(read_clock(), driver.get_busy_time());
            }
        }
        true
    }

    fn get_memory_release_time(&self) -> Nanos {
        self.command_time
            .map_or(Nanos::MAX, |time| time + IDLE_TIMEOUT_NS)
    }

    fn get_renewal_time(&self) -> Nanos {
        match &self.runner {
            Some(runner) if !runner.adapter.reporter.has_undequeued_messages() => Nanos::MAX,
            _ => self.renew_at,
        }
    }

    fn get_next_deadline(&self) -> Nanos {
        let deadline = self
            .ready_at
            .min(self.get_memory_release_time())
            .min(self.channel.get_reservation_deadline())
            .min(self.get_renewal_time());
        (deadline.min(self.get_watcher_deadline())).min(self.get_await_check_time())
    }

    fn get_await_check_time(&self) -> Nanos {
        match self.index {
            0 => self.shared.notifications.unread_replies.get_check_time(),
            _ => Nanos::MAX,
        }
    }

    /// Only engine 0 scans the watchers, because it could sleep through a deadline that another's scan sets.
    fn get_watcher_deadline(&self) -> Nanos {
        match self.index {
            0 => (self.shared.notifications.cancellations.watchers).get_next_deadline(),
            _ => Nanos::MAX,
        }
    }

    #[cold]
    fn handle_timers(&mut self, now: Nanos) {
        if now >= self.ready_at {
            self.ready_at = Nanos::MAX;
            self.shared.phase_change.notify(usize::MAX);
        }
        if now >= self.get_renewal_time() {
            self.renew_at = self
                .channel
                .renew_leases(now)
                .clamp(now + MIN_RENEWAL_INTERVAL_NS, now + MAX_RENEWAL_INTERVAL_NS);
        }
        if now >= self.channel.get_reservation_deadline() {
            self.channel.remove_expired_reservations(now);
        }
        if now >= self.get_memory_release_time() {
            self.command_time = None;
            (self.channel.list_shards().iter().chain([&self.channel]))
                .for_each(|channel| channel.release_idle_memory());
        }
        if now >= self.get_await_check_time() {
            self.await_reporter.report_calls(now, &self.shared);
        }
        if now >= self.get_watcher_deadline() {
            (self.shared.notifications.cancellations.watchers).wake_expired(now);
        }
    }
}

#[inline(always)]
fn get_runner(runner: &mut Option<Box<Runner>>) -> &mut Runner {
    runner.as_mut().expect("the engine is not lent")
}

#[inline]
fn publish_completions(adapter: &mut Adapter, channel: &Channel) {
    let completions = &mut adapter.reporter.completions;
    let had_overflow = completions.has_overflow();
    completions.flush(Urgency::Immediate);
    channel.announce_messages(adapter.reporter.get_reported_count());
    if had_overflow {
        // Receivers may have used their notifications before the announced messages were readable.
        channel.wake_receivers();
    }
}

fn drain_completions(adapter: &mut Adapter, channel: &Channel) {
    while !adapter.reporter.completions.is_empty() {
        publish_completions(adapter, channel);
        channel.update_queues();
    }
}

/// Reports the end of the engine, also after a panic, so that no future waits for it.
impl Drop for Worker {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.shared.shut_down(0);
        }
        let channel = &self.channel;
        let runner = self
            .runner
            .take()
            .or_else(|| Some(channel.take_loan()?.engine?.into_runner()));
        // This drops the poller, so that a completed shutdown has released the address.
        let mut ends = runner.map(|runner| (runner.adapter, runner.shard_commands));
        let error = self.shared.monitor.get_closed_error();
        let shard_ends = (ends.as_mut()).map(|(adapter, commands)| (adapter, &mut commands[..]));
        self.sharding.close_shards(shard_ends, error);
        channel.close(|| {
            let Some((mut adapter, _)) = ends else { return };
            (adapter.reporter)
                .reject_commands(&mut adapter.commands, error, || channel.update_queues());
            drain_completions(&mut adapter, channel);
        });
        self.shared.remove_engine();
    }
}

#[cfg(test)]
mod shard_tests;

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::interface::{Completion, Notice};
    use crate::{Config, Event, MemoryNetwork, SendOptions};

    #[test]
    fn message_that_leaves_the_overflow_wakes_a_receiver() {
        let network = MemoryNetwork::new();
        let mut pollers = network.bind("192.0.2.1:0", &Config::default()).unwrap();
        let address = pollers[0].get_info().address;
        pollers[0]
            .send(address, b"late", SendOptions::default())
            .unwrap();
        let message = loop {
            match pollers[0].poll_event() {
                Some(event @ Event::Message(_)) => break event,
                _ => _ = pollers[0].poll(),
            }
        };
        let (shared, mut adapters) = Shared::new(&pollers).unwrap();
        let (adapter, channel) = (&mut adapters[0], &shared.channels[0]);
        while !adapter.reporter.completions.has_overflow() {
            let notice = Completion::Notice(Notice::Backlog(false));
            adapter.reporter.completions.push(notice);
        }
        adapter.reporter.forward_event(message, true);
        publish_completions(adapter, channel);
        let listener = shared.notifications.receivers.create_listener(None);
        assert!(shared.pop_message(None, false).is_none());
        drain_completions(adapter, channel);
        assert!(listener.now_or_never().is_some());
    }
}
