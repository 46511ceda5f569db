//! An engine with its side of the queues. Its own thread or a borrower runs it.

use tframe_io::queue::Consumer;
use tframe_proto::{Nanos, Payload};

use crate::Poller;
use crate::interface::{Adapter, Command, Receiver, Reporter};
use crate::poller::PollerKind;

/// New commands per pass. More would delay the input, and their records would leave the cache.
const MAX_BATCH_LENGTH: usize = 192;

pub(super) struct Runner {
    pub(super) poller: Poller,
    pub(super) adapter: Adapter,
    /// Empty unless the engine has shards in use.
    pub(super) shard_commands: Vec<Receiver<Command>>,
    /// Whether commands have found a queue full since this was last cleared.
    pub(super) has_blocked_producer: bool,
}

impl Runner {
    pub(super) fn new(poller: Poller, adapter: Adapter) -> Self {
        Self {
            poller,
            adapter,
            shard_commands: Vec::new(),
            has_blocked_producer: false,
        }
    }

    #[inline(always)]
    pub(super) fn is_embedded(&self) -> bool {
        matches!(self.poller.0, PollerKind::Embedded(_))
    }

    #[inline(always)]
    pub(super) fn has_shards(&self) -> bool {
        !self.shard_commands.is_empty()
    }

    /// Returns the command queues, the primary channel's first.
    #[inline(always)]
    pub(super) fn list_command_queues(&mut self) -> impl Iterator<Item = &mut Consumer> {
        let receivers = std::iter::once(&mut self.adapter.commands).chain(&mut self.shard_commands);
        receivers.map(|receiver| &mut receiver.queue)
    }

    /// Runs a pass and reports its events. Returns whether there was work.
    #[inline]
    pub(super) fn run_pass(&mut self) -> bool {
        let is_busy = match &mut self.poller.0 {
            PollerKind::Embedded(poller) => poller.run_pass(&mut Some(&mut self.adapter.reporter)),
            PollerKind::Attached(poller) => poller.poll(),
        };
        let now = self.get_pass_time();
        self.report_events(now);
        is_busy
    }

    /// See [`Driver::poll_send_excess`](crate::driver::Driver::poll_send_excess).
    #[inline]
    pub(super) fn poll_send_excess(&mut self) -> bool {
        match &mut self.poller.0 {
            PollerKind::Embedded(poller) => poller.driver.poll_send_excess(&poller.engine),
            PollerKind::Attached(_) => false,
        }
    }

    #[inline]
    pub(super) fn get_pass_time(&mut self) -> Nanos {
        self.poller.0.get_driver().get_pass_time()
    }

    #[inline]
    pub(super) fn report_events(&mut self, now: Nanos) {
        let reporter = &mut self.adapter.reporter;
        match &mut self.poller.0 {
            PollerKind::Embedded(poller) => {
                if reporter.report_events(now, &mut poller.engine) {
                    poller.driver.record_activity(now);
                }
            }
            PollerKind::Attached(poller) => {
                if let Some(notice) = poller.take_await_notice() {
                    reporter.report_notice(notice);
                }
                while let Some((event, is_first)) = poller.take_event() {
                    reporter.forward_event(event, is_first);
                }
                reporter.report_backlog(poller.has_backlog());
            }
        }
    }

    #[inline(always)]
    pub(super) fn apply_command(&mut self, now: Nanos, command: Command, payload: Payload<'_>) {
        apply_command(
            &mut self.poller,
            &mut self.adapter.reporter,
            now,
            command,
            payload,
        );
    }

    /// Applies a batch of the queued commands, and returns their number.
    ///
    /// A command of the primary channel, such as a shutdown, follows every earlier one of a shard. So that
    /// queue is polled first and read last, and no queue is polled again before all have been read.
    #[inline]
    pub(super) fn apply_queued_commands(&mut self) -> usize {
        if !(self.list_command_queues()).any(|queue| queue.has_available_entries()) {
            // The flag shares a cache line with the position, which a later load could find invalid again.
            let (has_entries, is_blocked) =
                (self.list_command_queues()).fold((false, false), |any, queue| {
                    (
                        any.0 | queue.poll_entries(),
                        any.1 | queue.is_producer_blocked(),
                    )
                });
            self.has_blocked_producer |= is_blocked;
            if !has_entries {
                return 0;
            }
        }
        self.list_command_queues()
            .for_each(Consumer::prefetch_entries);
        let Adapter { commands, reporter } = &mut self.adapter;
        let now = crate::read_clock();
        let driver = self.poller.0.get_driver();
        driver.record_activity(now);
        reporter.set_pass_duration(now - driver.get_pass_time());
        // The dequeue and the answer of every reported message fit, or input would displace them.
        let limit = MAX_BATCH_LENGTH.max(2 * reporter.count_undequeued());
        let mut command_count = 0;
        for (index, commands) in self.shard_commands.iter_mut().chain([commands]).enumerate() {
            while command_count < limit
                && let Some((command, body)) =
                    commands.pop().expect("the handles write valid records")
            {
                command_count += 1;
                if let (Command::Dequeue { .. } | Command::Requeue(..), Some(queue)) =
                    (&command, reporter.shards.queues.get_mut(index))
                {
                    queue.message_count -= 1;
                    queue.has_dequeues = true;
                }
                apply_command(&mut self.poller, reporter, now, command, body.as_payload());
            }
            commands.queue.release_entries();
        }
        self.finish_commands(now);
        command_count
    }

    /// Follows a batch of commands.
    #[inline]
    pub(super) fn finish_commands(&mut self, now: Nanos) {
        match &mut self.poller.0 {
            PollerKind::Embedded(poller) => self
                .adapter
                .reporter
                .finish_commands(now, &mut poller.engine),
            PollerKind::Attached(poller) => poller.flush(),
        }
    }
}

#[inline(always)]
fn apply_command(
    poller: &mut Poller,
    reporter: &mut Reporter,
    now: Nanos,
    command: Command,
    payload: Payload<'_>,
) {
    match &mut poller.0 {
        PollerKind::Embedded(poller) => {
            reporter.apply_command(now, &mut poller.engine, command, payload)
        }
        PollerKind::Attached(poller) => {
            reporter.record_forwarded_command(&command);
            poller.forward_command(now, command, payload)
        }
    }
}
