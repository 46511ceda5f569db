//! The requests that an attached application has and must answer.

use rustc_hash::FxHashSet;
use tframe_proto::{Event, MessageId, MessageKind, Nanos};

use crate::read_clock;

/// Expired requests are removed once the set has grown by its last pruned length and this many entries.
const MIN_GROWTH: usize = 1024;

#[derive(Default)]
pub(super) struct OpenRequests {
    ids: FxHashSet<MessageId>,
    pruned_length: usize,
}

impl OpenRequests {
    /// Records an event that the application gets.
    #[inline(always)]
    pub(super) fn record_event(&mut self, event: &Event) {
        match event {
            Event::Message(message) if matches!(message.kind, MessageKind::Request { .. }) => {
                self.ids.insert(message.id);
                if self.ids.len() >= 2 * self.pruned_length + MIN_GROWTH {
                    self.remove_expired_requests();
                }
            }
            Event::Cancelled(request) => self.remove_request(*request),
            _ => {}
        }
    }

    /// A caller need not report the calls that time out.
    #[cold]
    fn remove_expired_requests(&mut self) {
        let now = read_clock();
        self.ids.retain(|id| now < id.get_call_deadline());
        self.pruned_length = self.ids.len();
    }

    #[inline(always)]
    pub(super) fn remove_request(&mut self, request: MessageId) {
        self.ids.remove(&request);
    }

    /// Returns whether a caller still waits at `now`.
    #[cold]
    pub(super) fn has_waiting_caller(&self, now: Nanos) -> bool {
        self.ids.iter().any(|id| now < id.get_call_deadline())
    }

    /// Returns a cancellation for each request that has none among the `queued` events.
    pub(super) fn into_cancellations<'a>(
        mut self,
        queued: impl Iterator<Item = &'a Event>,
    ) -> Vec<Event> {
        queued.for_each(|event| self.record_event(event));
        self.ids.into_iter().map(Event::Cancelled).collect()
    }
}
