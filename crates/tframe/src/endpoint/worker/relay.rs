//! The thread of an attached [`Endpoint`](crate::Endpoint). It stands in for the engine, so the
//! handles keep one pair of queues while the daemon restarts.

use tframe_io::queue::Urgency;
use tframe_proto::Nanos;

use super::Worker;
use crate::attached::AttachedPoller;
use crate::read_clock;

impl Worker<Box<AttachedPoller>> {
    pub(in crate::endpoint) fn run(mut self) {
        while !self.poller.is_closed() {
            let mut is_busy = self.poller.poll();
            let now = self.poller.driver.get_pass_time();
            let reporter = &mut self.application.adapter.reporter;
            while let Some((event, is_first)) = self.poller.take_event() {
                reporter.forward_event(event, is_first);
            }
            reporter.report_backlog(self.poller.has_backlog());
            is_busy |= now >= self.exchange_at && self.forward_commands(now);
            if now >= self.get_next_deadline() {
                self.handle_timers(now);
            }
            if !is_busy && self.poller.may_sleep() && !self.poller.is_closed() {
                let deadline = self.get_next_deadline();
                self.application.drain_completions();
                let commands = &mut self.application.adapter.commands.queue;
                if commands.begin_wait(Urgency::Deferrable) {
                    self.poller.sleep_until(deadline);
                }
                commands.end_wait();
                self.exchange_at = 0;
            }
        }
    }

    /// Publishes the completions and passes on the commands. Returns whether there were commands.
    fn forward_commands(&mut self, pass_time: Nanos) -> bool {
        self.application.publish_completions();
        let adapter = &mut self.application.adapter;
        let mut command_count = 0;
        if adapter.commands.queue.poll_entries() {
            let now = read_clock();
            self.poller.driver.record_activity(now);
            while let Some((command, body)) = adapter
                .commands
                .pop()
                .expect("the handles write valid records")
            {
                command_count += 1;
                adapter.reporter.record_forwarded_command(&command);
                self.poller.forward_command(now, command, body.as_payload());
            }
            adapter.commands.queue.release_entries();
            self.poller.flush();
        }
        self.finish_exchange(pass_time, command_count);
        command_count > 0
    }
}
