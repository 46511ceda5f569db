//! The thread that runs one engine for an [`Endpoint`](crate::Endpoint).

mod relay;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use event_listener::IntoNotification;
use tframe_io::queue::Urgency;
use tframe_proto::Nanos;

use super::channel::Channel;
use super::pacer::Pacer;
use super::shared::Shared;
use crate::interface::Adapter;
use crate::poller::EmbeddedPoller;
use crate::read_clock;

/// An application with at most this many pending messages may be asleep. The worker reads as many
/// completions for it, and the first future that they wake reads the rest.
const PROMPT_COMPLETION_COUNT: usize = 4;
/// The worker also reads completions for an application that has read none for this long.
const READ_TIMEOUT_NS: Nanos = 4_000;
/// A channel without commands for this long frees the memory that a past load needed.
const IDLE_TIMEOUT_NS: Nanos = 5_000_000_000;

pub(super) struct Worker<P> {
    poller: P,
    index: usize,
    /// Dropped after `poller`, so that a completed shutdown has released the address.
    application: Application,
    pacer: Pacer,
    exchange_at: Nanos,
    ready_at: Nanos,
    release_memory_at: Nanos,
}

impl<P> Worker<P> {
    pub(super) fn new(poller: P, index: usize, adapter: Adapter, shared: Arc<Shared>) -> Self {
        Self {
            ready_at: shared.ready_time,
            application: Application {
                adapter,
                channel: shared.channels[index].clone(),
                shared,
                notified_count: 0,
                read_position: 0,
                read_at: 0,
                read_limit: PROMPT_COMPLETION_COUNT,
            },
            poller,
            index,
            pacer: Pacer::default(),
            exchange_at: 0,
            release_memory_at: Nanos::MAX,
        }
    }

    /// Serves the application's side of the queues, and plans the next exchange.
    #[inline]
    fn finish_exchange(&mut self, pass_time: Nanos, command_count: usize) {
        let application = &mut self.application;
        if application.adapter.commands.queue.is_producer_blocked() {
            application.channel.update_queues();
        }
        let backlog = application.adapter.reporter.measure_backlog();
        self.exchange_at = pass_time
            + self
                .pacer
                .compute_interval(pass_time, command_count, backlog);
        application.read_completions_if_idle(pass_time, backlog);
        if command_count > 0 {
            self.release_memory_at = pass_time + IDLE_TIMEOUT_NS;
        }
    }

    fn get_next_deadline(&self) -> Nanos {
        let deadline = self.ready_at.min(self.release_memory_at);
        match self.index {
            0 => deadline.min(
                self.application
                    .shared
                    .notifications
                    .cancellations
                    .get_next_deadline(),
            ),
            _ => deadline,
        }
    }

    #[cold]
    fn handle_timers(&mut self, now: Nanos) {
        let Application {
            shared, channel, ..
        } = &self.application;
        if now >= self.ready_at {
            self.ready_at = Nanos::MAX;
            shared.phase_change.notify(usize::MAX);
        }
        if now >= self.release_memory_at {
            self.release_memory_at = Nanos::MAX;
            channel.release_idle_memory();
        }
        shared.notifications.cancellations.update(&mut Vec::new());
    }
}

impl Worker<EmbeddedPoller> {
    pub(super) fn run(mut self) {
        while !self.poller.is_closed() {
            let reporter = &mut self.application.adapter.reporter;
            let is_busy = self.poller.run_pass(&mut Some(reporter));
            let now = self.poller.driver.get_pass_time();
            self.report_events(now);
            let has_commands = now >= self.exchange_at && self.exchange_records(now);
            if now >= self.get_next_deadline() {
                self.handle_timers(now);
            }
            if !is_busy && !has_commands && self.poller.may_sleep() && !self.poller.is_closed() {
                self.sleep();
            }
        }
    }

    #[inline]
    fn report_events(&mut self, now: Nanos) {
        if self
            .application
            .adapter
            .reporter
            .report_events(now, &mut self.poller.engine)
        {
            self.poller.driver.record_activity(now);
        }
    }

    /// Publishes the completions and applies the commands. Returns whether there were commands.
    #[inline]
    fn exchange_records(&mut self, pass_time: Nanos) -> bool {
        let application = &mut self.application;
        application.publish_completions();
        let mut command_count = 0;
        if application.adapter.commands.queue.poll_entries() {
            // A send's timeout must not start before the application has made it.
            let now = read_clock();
            self.poller.driver.record_activity(now);
            command_count = application
                .adapter
                .apply_commands(now, &mut self.poller.engine)
                .expect("the handles write valid records");
        }
        self.finish_exchange(pass_time, command_count);
        if command_count > 0 {
            self.report_events(read_clock());
        }
        command_count > 0
    }

    fn sleep(&mut self) {
        let deadline = self.get_next_deadline();
        self.application.drain_completions();
        let commands = &mut self.application.adapter.commands.queue;
        // The receipt of a reply waits for other traffic anyway.
        let receipt_time =
            self.poller.driver.get_pass_time() + self.poller.engine.get_reply_receipt_delay();
        let wakes_in_time = self.poller.get_wake_time() <= receipt_time;
        if commands.begin_wait(if wakes_in_time {
            Urgency::Immediate
        } else {
            Urgency::Deferrable
        }) {
            self.poller.sleep_until(deadline);
        }
        commands.end_wait();
        self.exchange_records(self.poller.driver.get_pass_time());
        self.exchange_at = 0;
    }
}

/// An application in the same process, as its worker sees it.
struct Application {
    adapter: Adapter,
    channel: Arc<Channel>,
    shared: Arc<Shared>,
    /// For how many one-way messages and requests receivers have been notified.
    notified_count: u64,
    /// How far the completions have been read, and when the application last read one.
    read_position: u64,
    read_at: Nanos,
    /// How many completions the worker reads next. It doubles while the application reads none.
    read_limit: usize,
}

impl Application {
    #[inline]
    fn publish_completions(&mut self) {
        self.adapter.reporter.completions.flush(Urgency::Immediate);
        let reported_count = self.adapter.reporter.get_reported_count();
        let new_count =
            reported_count - std::mem::replace(&mut self.notified_count, reported_count);
        if new_count > 0 {
            self.channel
                .reported_count
                .store(reported_count, Ordering::Release);
            self.shared.arrival.notify(new_count.additional());
        }
    }

    #[inline]
    fn read_completions_if_idle(&mut self, now: Nanos, backlog: usize) {
        let completions = &mut self.adapter.reporter.completions;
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

    fn drain_completions(&mut self) {
        while !self.adapter.reporter.completions.is_empty() {
            self.publish_completions();
            self.channel.update_queues();
        }
    }
}

/// Reports the end of the engine, also after a panic, so that no future waits for it.
impl Drop for Application {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.shared.shut_down(0);
        }
        self.channel.clone().close(|| {
            self.channel.update_queues();
            while self.adapter.commands.queue.poll_entries() {
                self.adapter.reject_commands();
                self.channel.update_queues();
            }
            self.drain_completions();
        });
        self.shared.remove_engine();
    }
}
