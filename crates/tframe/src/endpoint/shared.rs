//! What the handles and the engine threads of an endpoint share.

use std::hash::BuildHasher;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use crossbeam_utils::CachePadded;
use event_listener::Event;
use rustc_hash::FxBuildHasher;
use tframe_proto::{Nanos, PeerEvent, PeerId, PeerIdentity};

use super::Received;
use super::cancellation::Cancellations;
use super::channel::{Channel, UnreadReplies};
use crate::interface::{Adapter, Command, Target, create_queue};
use crate::{Monitor, Poller};

const OWNER_TABLE_LENGTH: usize = 1 << 16;
const REFUSAL_BATCH_LENGTH: usize = 4096;
const PEER_CHANGE_CAPACITY: usize = 4096;

/// A change in a peer's state.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct PeerChange {
    /// The peer.
    pub peer: PeerId,
    /// Its current incarnation.
    pub identity: Arc<PeerIdentity>,
    /// What changed.
    pub event: PeerEvent,
}

/// Where the channels put the completions that concern the whole endpoint.
pub(super) struct Notifications {
    /// The engine to submit to, by hash of the target. A wrong entry costs one more hand-off.
    owners: Box<[AtomicU8]>,
    /// Notifies one listener per message, and all of them at the close.
    pub(super) arrival: Event,
    pub(super) cancellations: Cancellations,
    pub(super) monitor: Monitor,
    pub(super) unread_replies: CachePadded<UnreadReplies>,
    pub(super) peer_changes: async_broadcast::Sender<PeerChange>,
    /// Keeps `peer_changes` open while nobody has subscribed.
    _inactive_receiver: async_broadcast::InactiveReceiver<PeerChange>,
}

impl Notifications {
    #[inline]
    fn get_owner_entry(&self, target: &Target) -> &AtomicU8 {
        &self.owners[FxBuildHasher.hash_one(target) as usize % OWNER_TABLE_LENGTH]
    }

    pub(super) fn set_owner(&self, target: &Target, engine_index: u8) {
        self.get_owner_entry(target)
            .store(engine_index, Ordering::Relaxed);
    }
}

pub(super) struct Shared {
    pub(super) channels: Vec<Arc<Channel>>,
    pub(super) notifications: Arc<Notifications>,
    /// The channel that the next dequeue tries first.
    next_channel: CachePadded<AtomicUsize>,
    open_engine_count: AtomicUsize,
    pub(super) monitor: Monitor,
    /// The end of the start-up silence.
    pub(super) ready_time: Nanos,
    /// Notified at `ready_time`, and when the endpoint has closed.
    pub(super) phase_change: Event,
}

impl Shared {
    /// Also returns the engine's side of each channel.
    pub(super) fn new(pollers: &[Poller]) -> io::Result<(Self, Vec<Adapter>)> {
        let (mut peer_changes, receiver) = async_broadcast::broadcast(PEER_CHANGE_CAPACITY);
        peer_changes.set_overflow(true);
        let owner_count = if pollers.len() > 1 {
            OWNER_TABLE_LENGTH
        } else {
            0
        };
        let notifications = Arc::new(Notifications {
            owners: (0..owner_count).map(|_| AtomicU8::new(0)).collect(),
            arrival: Event::new(),
            cancellations: Cancellations::new(pollers.len()),
            monitor: pollers[0].get_monitor(),
            unread_replies: CachePadded::default(),
            peer_changes,
            _inactive_receiver: receiver.deactivate(),
        });
        let (mut channels, mut adapters) = (Vec::new(), Vec::new());
        for poller in pollers {
            let (command_sender, command_receiver) = create_queue()?;
            let (completion_sender, completion_receiver) = create_queue()?;
            adapters.push(Adapter::new(command_receiver, completion_sender));
            channels.push(Arc::new(Channel::new(
                (command_sender, completion_receiver),
                poller.0.get_limits(),
                notifications.clone(),
                poller.get_index(),
                poller.get_waker(),
            )));
        }
        notifications.unread_replies.set_channels(&channels);
        let shared = Self {
            channels,
            notifications,
            next_channel: CachePadded::default(),
            open_engine_count: pollers.len().into(),
            monitor: pollers[0].get_monitor(),
            ready_time: pollers[0].get_ready_time(),
            phase_change: Event::new(),
        };
        Ok((shared, adapters))
    }

    #[inline]
    pub(super) fn get_channel(&self, target: &Target) -> &Arc<Channel> {
        match &self.channels[..] {
            [channel] => channel,
            channels => {
                &channels[usize::from(
                    self.notifications
                        .get_owner_entry(target)
                        .load(Ordering::Relaxed),
                )]
            }
        }
    }

    /// Returns the channel that delivered `message`. Every engine refuses a message of another
    /// endpoint, which may have more engines.
    #[inline]
    pub(super) fn get_receiving_channel(&self, message: &Received) -> &Arc<Channel> {
        &self.channels[message.engine_index.min(self.channels.len() - 1)]
    }

    /// Dequeues from the channels in rotation.
    #[inline]
    pub(super) fn pop_message(&self, is_confirmed: bool) -> Option<Received> {
        let mut message = self.pop_unowned_message(is_confirmed)?;
        if let Some(registration) = &mut message.registration {
            registration.channel = Some(self.channels[message.engine_index].clone());
        }
        Some(message)
    }

    /// Like `pop_message`, but dropping the result fails no call.
    #[inline]
    fn pop_unowned_message(&self, is_confirmed: bool) -> Option<Received> {
        let start = self.next_channel.load(Ordering::Relaxed);
        let (earlier, later) = self.channels.split_at(start);
        let message = later
            .iter()
            .chain(earlier)
            .find_map(|channel| channel.pop_message(is_confirmed))?;
        if message.engine_index + 1 != start {
            self.next_channel
                .store(message.engine_index + 1, Ordering::Relaxed);
        }
        Some(message)
    }

    /// Returns whether closing now would fail a send unnoticed, or before it could be transmitted.
    pub(super) fn has_lingering_sends(&self) -> bool {
        let is_starting = crate::read_clock() < self.ready_time;
        self.channels
            .iter()
            .any(|channel| channel.has_open_sends(is_starting))
    }

    /// Refuses a batch of the messages that no handle is left to dequeue.
    pub(super) fn refuse_messages(&self) {
        for message in
            std::iter::from_fn(|| self.pop_unowned_message(false)).take(REFUSAL_BATCH_LENGTH)
        {
            self.channels[message.engine_index].push(Command::Refuse(message.header.id));
        }
    }

    pub(super) fn shut_down(&self, deadline: Nanos) {
        for channel in &self.channels {
            channel.shut_down(deadline);
        }
    }

    /// Records that an engine has stopped and its channel is closed.
    pub(super) fn remove_engine(&self) {
        if self.open_engine_count.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.notifications.cancellations.close();
            self.notifications.peer_changes.close();
            self.notifications.arrival.notify(usize::MAX);
            self.phase_change.notify(usize::MAX);
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.open_engine_count.load(Ordering::Acquire) == 0
    }
}
