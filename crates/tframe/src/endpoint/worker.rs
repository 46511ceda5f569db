//! The thread that runs one engine for an [`Endpoint`](crate::Endpoint).

use std::sync::Arc;

use tframe_proto::{Event, Message, MessageId, MessageKind, Nanos, Payload};

use super::batch::{Batch, Body, Command, Operation};
use super::channel::Outcome;
use super::inbox;
use super::outcome::Failure;
use super::pacer::Pacer;
use super::{PeerChange, Shared};
use crate::{Poller, read_clock};

/// Every this many sends, the worker looks up which engine owns the destination.
const OWNER_SAMPLE_INTERVAL: u32 = 13;

/// A longer interval between exchanges means that the application is saturated.
const SATURATED_INTERVAL_NS: Nanos = 4_000;

/// How far ahead the payloads of a batch are prefetched.
const PREFETCH_BYTES: usize = 2048;

pub(super) struct Worker {
    poller: Poller,
    shared: Arc<Shared>,
    index: usize,
    batch: Batch,
    pacer: Pacer,
    /// The length of the inbox before the last push.
    inbox_backlog: usize,
    outcomes: Vec<(u64, Outcome)>,
    messages: Vec<Message>,
    cancelled: Vec<MessageId>,

    submit_count: u32,
    /// Whether the engine keeps its messages because the inbox is full.
    is_paused: bool,
    /// Dropped after `poller`, so that a completed shutdown has released the address.
    _close_guard: CloseGuard,
}

impl Worker {
    pub(super) fn new(poller: Poller, shared: Arc<Shared>, index: usize) -> Self {
        Self {
            _close_guard: CloseGuard {
                shared: shared.clone(),
                index,
            },
            poller,
            shared,
            index,
            batch: Batch::default(),
            pacer: Pacer::default(),
            inbox_backlog: 0,
            outcomes: Vec::new(),
            messages: Vec::new(),
            cancelled: Vec::new(),

            submit_count: 0,
            is_paused: false,
        }
    }

    pub(super) fn run(mut self) {
        let mut interval_ns = 0;
        let mut ready_deadline = self.shared.ready_time;
        loop {
            let channel = &self.shared.channels[self.index];
            let now = read_clock();
            if now >= ready_deadline {
                ready_deadline = Nanos::MAX;
                self.shared.readiness.notify(usize::MAX);
            }
            let exchange_deadline = channel.exchange(
                now,
                interval_ns > SATURATED_INTERVAL_NS,
                &mut self.outcomes,
                &mut self.batch,
            );
            let backlog = self.batch.backlog + std::mem::take(&mut self.inbox_backlog);
            interval_ns = self
                .pacer
                .compute_interval(now, self.batch.count_entries(), backlog);
            if self.batch.count_entries() > 0 {
                self.apply_commands();
                self.collect_events();
            }
            if !self.outcomes.is_empty() {
                self.poller.poll();
            } else if self.poller.is_closed() {
                return;
            } else {
                self.poller.wait_until(
                    exchange_deadline
                        .min(ready_deadline)
                        .min(self.get_watcher_deadline()),
                );
            }
            while self.poller.get_last_poll_time() < now + interval_ns {
                self.poller.poll();
            }
            self.collect_events();
        }
    }

    fn get_watcher_deadline(&self) -> Nanos {
        if self.index == 0 {
            self.shared.cancellations.get_next_deadline()
        } else {
            Nanos::MAX
        }
    }

    fn apply_commands(&mut self) {
        let now = read_clock();
        self.poller.record_activity(now);
        let engine = &mut self.poller.engine;
        tframe_io::prefetch(&self.batch.receipts);
        tframe_io::prefetch(&self.batch.commands);
        for (reply, _) in self.batch.receipts.drain(..) {
            engine.confirm(now, reply);
        }
        for command in self.batch.commands.drain(..) {
            match command {
                Command::Submit {
                    operation,
                    target,
                    body,
                    options,
                    is_fail_fast,
                } => {
                    engine.set_fail_fast(is_fail_fast);
                    let destination = target.as_destination();
                    let payload = match &body {
                        Body::Inline(range) => {
                            let ahead = range.start + PREFETCH_BYTES..range.end + PREFETCH_BYTES;
                            tframe_io::prefetch(self.batch.bytes.get(ahead).unwrap_or_default());
                            Payload::Slice(&self.batch.bytes[range.clone()])
                        }
                        Body::Shared(bytes) => Payload::Shared(bytes),
                    };
                    let result = match operation {
                        Operation::Send => engine.send(now, destination, payload, options),
                        Operation::Call => engine.call(now, destination, payload, options),
                        Operation::Reply(request) => engine.reply(now, request, payload, options),
                    };
                    if let Err(error) = result {
                        self.outcomes
                            .push((options.tag, Outcome::Failed(error.into())));
                    }
                    self.submit_count = self.submit_count.wrapping_add(1);
                    if self.shared.channels.len() > 1
                        && self.submit_count.is_multiple_of(OWNER_SAMPLE_INTERVAL)
                        && let Some(owner) = engine.get_owner(destination)
                    {
                        self.shared.set_owner(&target, owner);
                    }
                }
                Command::Confirm(message) => engine.confirm(now, message),
                Command::DiscardReply(reply) => engine.discard_reply(now, reply),
                Command::ReportOversizedReply(request) => {
                    engine.report_oversized_reply(now, request)
                }
                Command::Requeue(message) => engine.requeue(now, message),
                Command::Cancel(target, tag) => engine.cancel(now, target.as_destination(), tag),
                // `connect` is a hint: the first send reports an unusable address.
                Command::Connect(address) => _ = engine.connect(now, address),
                Command::SetForcedTcp(target, forced) => {
                    let destination = target.as_ref().map(|target| target.as_destination());
                    engine.set_forced_tcp(now, destination, forced);
                }
                Command::ShutDown { deadline } => engine.shut_down(now, deadline),
            }
        }
        self.batch.bytes.clear();
    }

    /// Drains the engine's events. `now` may age meanwhile, because the lease is checked again
    /// when the application dequeues a message.
    fn collect_events(&mut self) {
        if self.is_paused && !self.shared.inbox.is_full() {
            self.set_paused(false);
        }
        let mut weight = 0;
        let now = read_clock();
        while let Some(event) = self.poller.engine.poll_event_deferred(now) {
            self.poller.record_activity(now);
            match event {
                Event::Message(message) => match message.kind {
                    MessageKind::Reply { tag } => {
                        self.outcomes.push((tag, Outcome::Replied(message)))
                    }
                    _ => {
                        weight += inbox::get_weight(&message);
                        self.messages.push(message);
                        if weight >= inbox::CAPACITY {
                            self.set_paused(true);
                        }
                    }
                },
                Event::Confirmed { tag, path } => {
                    self.outcomes.push((tag, Outcome::Confirmed(path)))
                }
                Event::Failed {
                    tag,
                    reason,
                    delivery,
                } => {
                    self.outcomes
                        .push((tag, Outcome::Failed(Failure { reason, delivery })));
                }
                Event::Cancelled(request) => self.cancelled.push(request),
                // An error means that nobody has subscribed.
                Event::Peer {
                    peer,
                    identity,
                    event,
                } => {
                    _ = self.shared.peer_changes.try_broadcast(PeerChange {
                        peer,
                        identity,
                        event,
                    });
                }
            }
        }
        if !self.cancelled.is_empty() || now >= self.get_watcher_deadline() {
            self.shared.cancellations.update(&mut self.cancelled);
        }
        if !self.messages.is_empty() {
            let is_full;
            (self.inbox_backlog, is_full) = self.shared.inbox.push(self.index, &mut self.messages);
            if is_full {
                self.set_paused(true);
            }
        }
    }

    fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        self.poller.engine.set_delivery_paused(is_paused);
    }
}

/// Reports the end of an engine, also after a panic, so that no future waits for it.
struct CloseGuard {
    shared: Arc<Shared>,
    index: usize,
}

impl Drop for CloseGuard {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.shared.shut_down(0);
        }
        self.shared.channels[self.index].close();
        self.shared
            .inbox
            .close_engine(self.index, &self.shared.channels);
        if self.shared.inbox.is_closed() {
            self.shared.cancellations.close();
            self.shared.peer_changes.close();
            self.shared.readiness.notify(usize::MAX);
        }
    }
}
