//! Closing an engine whose group has lost a member.

use crate::{Config, Delivery, Engine, Event, FailureReason, Nanos};

impl Engine {
    /// Closes the engine at once, because another of its group will never run again and may have any of its
    /// sends. Each send that has no outcome fails as closed. The driver closes the device and the streams.
    pub fn abort(&mut self, now: Nanos) {
        let config = Config {
            engine_count: 1,
            min_engine_count: 1,
            ..Config::clone(&self.config)
        };
        let mut previous = std::mem::replace(self, Self::create_group(config, now).remove(0));
        previous.set_delivery_paused(true);
        while let Some(event) = previous.poll_event_deferred(now) {
            match event {
                Event::Message(reply) => self.requeue_reply(reply),
                event => self.delivery.events.push_outcome(event, None),
            }
        }
        for (tag, _) in previous.delivery.send_budget.iter_open_sends() {
            let event = Event::Failed {
                tag,
                reason: FailureReason::Closed,
                delivery: Delivery::Unknown,
            };
            self.delivery.events.push_outcome(event, None);
        }
        self.counters = previous.counters;
        self.shut_down(now, now);
        self.drain_peers(now);
    }
}
