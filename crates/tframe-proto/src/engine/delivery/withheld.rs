//! Requests that stay in the engine, because the application has no room for their replies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use crate::Nanos;
use crate::event::{Event, MessageId};
use crate::session::{AwaitedRequests, QueueTimes};
use crate::timeouts::AWAIT_REPEAT_NS;

/// A scan for late requests is repeated no sooner than this time per request that it has left.
const SCAN_NS_PER_REQUEST: Nanos = 4000;

/// The longest interval between scans, which find the levels that a moved peer has reported to another engine.
const MAX_SCAN_INTERVAL_NS: Nanos = AWAIT_REPEAT_NS / 10;

/// A request's await level, session and number.
type RequestKey = (Reverse<u8>, u64, u64);

fn build_key(id: MessageId, level: u8) -> RequestKey {
    (Reverse(level), id.get_session_key(), id.number)
}

#[derive(Default)]
struct SenderRequests {
    requests: BTreeMap<RequestKey, (QueueTimes, Event)>,
    /// The lowest await level that is not withheld.
    min_level: u8,
    is_paused: bool,
    is_in_rotation: bool,
}

impl SenderRequests {
    fn get_highest_level(&self) -> Option<u8> {
        self.requests.first_key_value().map(|(key, _)| key.0.0)
    }

    fn has_answerable_request(&self) -> bool {
        self.get_highest_level() >= Some(self.min_level)
    }
}

#[derive(Default)]
pub(super) struct WithheldRequests {
    /// The senders that have requests here, or a `min_level` above 0.
    senders: BTreeMap<u32, SenderRequests>,
    /// Those that are not paused and have an answerable request, in the order of their turns.
    rotation: VecDeque<u32>,
    length: usize,
    scan_at: Nanos,
}

impl WithheldRequests {
    #[inline(always)]
    pub(super) fn has_senders(&self) -> bool {
        !self.senders.is_empty()
    }

    /// Returns whether the requests of the sender at `index` must pass through this queue.
    pub(super) fn has_sender(&self, index: u32) -> bool {
        self.senders.contains_key(&index)
    }

    #[inline(always)]
    pub(super) fn get_length(&self) -> usize {
        self.length
    }

    /// Returns whether `pop_request` has a result.
    #[inline(always)]
    pub(super) fn has_due_request(&self) -> bool {
        !self.rotation.is_empty()
    }

    /// Returns whether a request waits for nothing but its turn or the end of a pause.
    #[inline]
    pub(super) fn has_answerable_request(&self) -> bool {
        self.length > 0 && (self.senders.values()).any(SenderRequests::has_answerable_request)
    }

    /// Returns how many requests of the sender at `index` wait for nothing but their turn, at least.
    pub(super) fn count_released_requests(&self, index: u32) -> usize {
        (self
            .senders
            .get(&index)
            .filter(|sender| sender.min_level == 0))
        .map_or(0, |sender| sender.requests.len())
    }

    /// Returns the highest await level among the requests of the sender at `index`.
    pub(super) fn get_highest_level(&self, index: u32) -> Option<u8> {
        self.senders.get(&index)?.get_highest_level()
    }

    pub(super) fn iter_requests(&self, index: u32) -> impl Iterator<Item = &Event> {
        let sender = self.senders.get(&index).into_iter();
        sender.flat_map(|sender| sender.requests.values().map(|(_, event)| event))
    }

    /// Applies `update` to the sender at `index`, if there is one, and then updates `rotation` and `length`.
    fn update_sender<T>(
        &mut self,
        index: u32,
        update: impl FnOnce(&mut SenderRequests) -> T,
    ) -> Option<T> {
        let sender = self.senders.get_mut(&index)?;
        self.length -= sender.requests.len();
        let result = update(sender);
        self.length += sender.requests.len();
        let is_due = !sender.is_paused && sender.has_answerable_request();
        match (
            std::mem::replace(&mut sender.is_in_rotation, is_due),
            is_due,
        ) {
            (false, true) => self.rotation.push_back(index),
            (true, false) => self.rotation.retain(|&other| other != index),
            _ => {}
        }
        if sender.requests.is_empty() && sender.min_level == 0 {
            self.senders.remove(&index);
        }
        Some(result)
    }

    pub(super) fn set_min_level(&mut self, index: u32, min_level: u8, is_paused: bool) {
        self.senders.entry(index).or_default().is_paused = is_paused;
        self.update_sender(index, |sender| sender.min_level = min_level);
    }

    #[inline]
    pub(super) fn set_paused(&mut self, index: u32, is_paused: bool) {
        if self.has_senders() {
            self.update_sender(index, |sender| sender.is_paused = is_paused);
        }
    }

    /// Adds the request `id` of a sender for which `has_sender` holds.
    pub(super) fn push_request(&mut self, id: MessageId, level: u8, entry: (QueueTimes, Event)) {
        let times = entry.0;
        let scan_at = match self.length {
            0 => times.queued_at + MAX_SCAN_INTERVAL_NS,
            _ => self.scan_at,
        };
        self.scan_at = scan_at.min(times.refuse_at);
        self.update_sender(id.get_sender_index(), |sender| {
            sender.requests.insert(build_key(id, level), entry)
        });
    }

    pub(super) fn raise_level(&mut self, id: MessageId, level: u8) {
        self.update_sender(id.get_sender_index(), |sender| {
            let entry = (0..level).find_map(|lower| sender.requests.remove(&build_key(id, lower)));
            (sender.requests).extend(entry.map(|entry| (build_key(id, level), entry)));
        });
    }

    /// Removes the next sender's answerable request with the highest await level, and then with the lowest number.
    #[cold]
    pub(super) fn pop_request(&mut self) -> Option<(QueueTimes, Event)> {
        let index = self.rotation.pop_front()?;
        let ((Reverse(level), ..), (times, mut event)) =
            self.update_sender(index, |sender| {
                sender.is_in_rotation = false;
                sender.requests.pop_first()
            })??;
        if let Event::Message(request) = &mut event {
            request.id.await_level = level;
        }
        Some((times, event))
    }

    /// Returns when `remove_late` is due.
    #[inline]
    pub(super) fn get_deadline(&self) -> Nanos {
        match self.length {
            0 => Nanos::MAX,
            _ => self.scan_at,
        }
    }

    /// Removes the requests that can no longer finish in time, and gives the others their level in `awaited`.
    pub(super) fn remove_late(&mut self, now: Nanos, awaited: &AwaitedRequests) -> Vec<Event> {
        let (mut late, mut raised) = (Vec::new(), Vec::new());
        let mut earliest = now + MAX_SCAN_INTERVAL_NS;
        let mut is_late = |key: &RequestKey, (times, event): &mut (QueueTimes, Event)| {
            if let (Event::Message(request), true) = (event, now < times.refuse_at) {
                earliest = earliest.min(times.refuse_at);
                let level = awaited.get_level(request.id.get_key());
                raised.extend((level > key.0.0).then_some((request.id, level)));
            }
            now >= times.refuse_at
        };
        for index in Vec::from_iter(self.senders.keys().copied()) {
            self.update_sender(index, |sender| {
                let entries = sender.requests.extract_if(.., &mut is_late);
                late.extend(entries.map(|(_, (_, event))| event));
            });
        }
        for (id, level) in raised {
            self.raise_level(id, level);
        }
        self.scan_at = earliest.max(now + self.length as u64 * SCAN_NS_PER_REQUEST);
        late
    }
}
