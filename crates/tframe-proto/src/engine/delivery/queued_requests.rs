//! The queued requests of the peers that cancel calls.
//!
//! The application is not told of a cancelled request that it has not seen. Such events take no room in its
//! window, so a peer could otherwise cause them without limit.

use rustc_hash::FxHashMap;

use crate::event::{Event, MessageId, MessageKind};

/// By peer, and then by session and number, whether a request is cancelled.
#[derive(Default)]
pub struct QueuedRequests(FxHashMap<u32, FxHashMap<(u64, u64), bool>>);

fn get_key(id: MessageId) -> (u64, u64) {
    (id.get_session_key(), id.number)
}

fn get_request_id(event: &Event) -> Option<MessageId> {
    match event {
        Event::Message(message) if matches!(message.kind, MessageKind::Request { .. }) => {
            Some(message.id)
        }
        _ => None,
    }
}

impl QueuedRequests {
    #[inline(always)]
    pub fn has_peers(&self) -> bool {
        !self.0.is_empty()
    }

    /// Returns whether the request `id` is among `events`, which are all that its peer has queued.
    #[cold]
    pub fn cancel_request<'a>(
        &mut self,
        id: MessageId,
        events: impl Iterator<Item = &'a Event>,
    ) -> bool {
        let requests = self.0.entry(id.get_sender_index()).or_insert_with(|| {
            events
                .filter_map(get_request_id)
                .map(|id| (get_key(id), false))
                .collect()
        });
        requests
            .get_mut(&get_key(id))
            .map(|is_cancelled| *is_cancelled = true)
            .is_some()
    }

    #[cold]
    pub fn add_event(&mut self, event: &Event) {
        if let Some(id) = get_request_id(event)
            && let Some(requests) = self.0.get_mut(&id.get_sender_index())
        {
            requests.insert(get_key(id), false);
        }
    }

    /// Returns whether `event` is a cancelled request.
    #[cold]
    pub fn remove_event(&mut self, event: &Event) -> bool {
        get_request_id(event)
            .and_then(|id| self.0.get_mut(&id.get_sender_index())?.remove(&get_key(id)))
            == Some(true)
    }
}
