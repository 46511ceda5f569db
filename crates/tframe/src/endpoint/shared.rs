//! What the handles and the engine threads of an endpoint share.

use std::hash::BuildHasher;
use std::io;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::Waker;

use crossbeam_utils::CachePadded;
use event_listener::Event;
use rustc_hash::FxBuildHasher;
use tframe_proto::{AwaitedRequests, Nanos, PeerEvent, PeerId, PeerIdentity};

use super::Received;
use super::cancellation::Cancellations;
use super::channel::{CHANNELS_PER_ENGINE, Channel, UnreadReplies, get_thread_shard};
use super::receivers::Receivers;
use super::shard_polling::ShardPolling;
use crate::interface::{Adapter, Command, SHARD_COUNT, Target, create_queue};
use crate::poller::PollerKind;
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
    /// Wakes one receiver per message, and all of them at the close.
    pub(super) receivers: Receivers,
    /// How many engines have open shards.
    pub(super) sharded_count: AtomicUsize,
    /// A bit for each shard index whose polling task runs.
    pub(super) polled_mask: CachePadded<AtomicU8>,
    pub(super) cancellations: Cancellations,
    pub(super) monitor: Monitor,
    pub(super) unread_replies: CachePadded<UnreadReplies>,
    pub(super) awaited_requests: AwaitedRequests,
    /// The primary channels.
    channels: OnceLock<Vec<Weak<Channel>>>,
    pub(super) peer_changes: async_broadcast::Sender<PeerChange>,
    /// Keeps `peer_changes` open while nobody has subscribed.
    _inactive_receiver: async_broadcast::InactiveReceiver<PeerChange>,
}

impl Notifications {
    #[inline(always)]
    pub(super) fn has_shards(&self) -> bool {
        self.sharded_count.load(Ordering::Relaxed) > 0
    }

    pub(super) fn list_primary_channels(&self) -> impl Iterator<Item = Arc<Channel>> {
        (self.channels.get().into_iter().flatten()).filter_map(Weak::upgrade)
    }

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
    /// The primary channel of each engine.
    pub(super) channels: Vec<Arc<Channel>>,
    pub(super) notifications: Arc<Notifications>,
    /// The channel that the next dequeue tries first.
    next_channel: CachePadded<AtomicUsize>,
    pub(super) shard_pollings: [ShardPolling; SHARD_COUNT],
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
            receivers: Receivers::default(),
            sharded_count: AtomicUsize::new(0),
            polled_mask: CachePadded::default(),
            cancellations: Cancellations::new(pollers.len() * CHANNELS_PER_ENGINE),
            monitor: pollers[0].get_monitor(),
            unread_replies: CachePadded::default(),
            awaited_requests: match &pollers[0].0 {
                PollerKind::Embedded(poller) => poller.engine.get_awaited_requests().clone(),
                PollerKind::Attached(poller) => poller.get_awaited_requests().clone(),
            },
            channels: OnceLock::new(),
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
        (notifications.channels).get_or_init(|| channels.iter().map(Arc::downgrade).collect());
        let shared = Self {
            channels,
            notifications,
            next_channel: CachePadded::default(),
            shard_pollings: std::array::from_fn(|_| {
                ShardPolling::new(pollers[0].get_config().spin_us)
            }),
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

    /// Returns the primary channels and the shards.
    pub(super) fn list_channels(&self) -> impl Iterator<Item = &Arc<Channel>> {
        (self.channels.iter()).flat_map(|channel| channel.list_shards().iter().chain([channel]))
    }

    /// Returns the shard from which the task of `waker` receives, if any engine has shards.
    #[inline]
    pub(super) fn select_receiving_shard(&self, waker: &Waker) -> Option<usize> {
        self.notifications.has_shards().then(|| {
            let own_index = get_thread_shard();
            let is_polled = |index: &usize| self.shard_pollings[*index].is_recently_polled();
            let candidates = std::iter::once(own_index).chain((0..SHARD_COUNT).filter(is_polled));
            (self.notifications.receivers.claim_shard(waker, candidates)).unwrap_or(own_index)
        })
    }

    /// Dequeues from the primary channels, or else from the shards with `shard_index`.
    #[inline]
    pub(super) fn pop_message(
        &self,
        shard_index: Option<usize>,
        is_confirmed: bool,
    ) -> Option<Received> {
        let pop_from = |channel: &Arc<Channel>| {
            let mut message = channel.pop_message(is_confirmed)?;
            if let Some(registration) = &mut message.registration {
                registration.channel = Some(channel.clone());
            }
            Some(message)
        };
        let Some(shard_index) = shard_index else {
            return self.pop_in_rotation(pop_from);
        };
        let (polling, receivers) = (
            &self.shard_pollings[shard_index],
            &self.notifications.receivers,
        );
        // A receiver that keeps up comes here three times per message, and must not visit every channel.
        let count = receivers.count_announcements();
        if count != polling.idle_announcement_count.load(Ordering::Relaxed) {
            if let Some(message) = self.pop_in_rotation(pop_from) {
                return Some(message);
            }
            if !(self.channels.iter()).any(|channel| channel.has_reported_messages()) {
                (polling.idle_announcement_count).store(count, Ordering::Relaxed);
            }
        }
        let pop_from_shards = || {
            let message_mask = receivers.get_message_mask(shard_index);
            let later_mask = u64::MAX << polling.next_engine.load(Ordering::Relaxed);
            [later_mask, !later_mask].into_iter().find_map(|mask| {
                self.select_channels(message_mask & mask)
                    .find_map(|(index, channel)| {
                        let shard = &channel.list_shards()[shard_index];
                        let message = channel.accepts_any_reply().then(|| pop_from(shard))??;
                        let next_index = (index + 1) % u64::BITS as usize;
                        polling.next_engine.store(next_index, Ordering::Relaxed);
                        Some(message)
                    })
            })
        };
        pop_from_shards().or_else(|| self.read_completions(shard_index).then(pop_from_shards)?)
    }

    /// Returns the primary channels that have a bit in `engine_mask`, each with its index.
    #[inline(always)]
    pub(super) fn select_channels(
        &self,
        mut engine_mask: u64,
    ) -> impl Iterator<Item = (usize, &Arc<Channel>)> {
        std::iter::from_fn(move || {
            let index = engine_mask.trailing_zeros() as usize;
            let channel = self.channels.get(index)?;
            engine_mask &= engine_mask - 1;
            Some((index, channel))
        })
    }

    /// Calls `pop_from` with the primary channels in rotation, until it returns a message.
    #[inline(always)]
    fn pop_in_rotation(
        &self,
        pop_from: impl Fn(&Arc<Channel>) -> Option<Received>,
    ) -> Option<Received> {
        let cursor = &self.next_channel;
        let (start, count) = (cursor.load(Ordering::Relaxed), self.channels.len());
        for position in start..start + count {
            let index = position.checked_sub(count).unwrap_or(position);
            let message = pop_from(&self.channels[index]);
            if message.is_some() {
                if index + 1 != start {
                    cursor.store(index + 1, Ordering::Relaxed);
                }
                return message;
            }
        }
        None
    }

    /// Returns whether closing now would fail a send unnoticed, or before it could be transmitted.
    pub(super) fn has_lingering_sends(&self) -> bool {
        let is_starting = crate::read_clock() < self.ready_time;
        self.list_channels()
            .any(|channel| channel.has_open_sends(is_starting))
    }

    /// Refuses a batch of the messages that no handle is left to dequeue.
    pub(super) fn refuse_messages(&self) {
        // These requests are not given a channel, so dropping them fails no call.
        let pop = || self.pop_in_rotation(|channel| channel.pop_message(false));
        for message in std::iter::from_fn(pop).take(REFUSAL_BATCH_LENGTH) {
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
            self.notifications.receivers.wake_all();
            self.phase_change.notify(usize::MAX);
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.open_engine_count.load(Ordering::Acquire) == 0
    }
}
