//! One core's share of an endpoint.

mod balance;
mod batch;
mod binding;
mod dial;
mod flow_table;
mod grants;
mod handshake;
mod input;
mod mail;
mod messages;
mod paths;
mod peers;
mod shutdown;
#[cfg(test)]
mod tests;
mod transmit;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use rustc_hash::FxHashMap;

use crate::collections::TimerHeap;
use crate::context::Context;
use crate::group::{Group, Mail};
use crate::path::Envelope;
use crate::{Action, Config, Counters, LEASE_NS, Nanos, PathKind, PeerStatus, Status, StreamId};

/// The starting endpoint's wait exceeds the lease by 2%, which covers differences in clock rate.
const START_DELAY_NS: Nanos = LEASE_NS + LEASE_NS / 50;

/// Well below a driver's receive batch. Otherwise an engine with a backlog of acknowledgments would
/// spend its time retransmitting what they acknowledge.
const MAX_PEER_TIMERS_PER_CALL: usize = 32;

/// Who on this engine handles a path's input.
#[derive(Clone, Copy)]
enum Route {
    Peer(u32),
    Handshake(u32),
}

/// One core's share of an endpoint. It is `Send`.
///
/// Each peer belongs to one engine at a time. Any engine accepts any packet, send, reply or
/// confirmation, and forwards it to the owner if necessary. Peers move between engines when the
/// load is uneven.
pub struct Engine {
    context: Context,
    peers: peers::PeerTable,
    peer_timers: TimerHeap,
    handshakes: handshake::HandshakeTable,
    flows: flow_table::FlowTable,
    streams: FxHashMap<StreamId, Route>,
    scheduler: transmit::Scheduler,
    grants: grants::GrantScheduler,
    balancer: balance::Balancer,
    /// RST and FIN packets of flows that have no state any more.
    final_packets: VecDeque<Envelope>,
    actions: VecDeque<Action>,
    /// Reused for taking the mailbox's contents.
    mail_buffer: Vec<Mail>,
    ready_at: Nanos,
    drain_check_at: Nanos,
    /// The time of the last `handle_timers`.
    polled_at: Nanos,
}

impl Engine {
    /// Creates the `config.engine_count` engines of an endpoint whose address the driver bound
    /// before `now`. They open no session until [`get_ready_time`](Self::get_ready_time); earlier
    /// sends are queued.
    ///
    /// # Panics
    ///
    /// If `name` is not 1 to 255 bytes long or `max_message_bytes` does not fit 32 bits.
    pub fn create_group(config: Config, now: Nanos) -> Vec<Engine> {
        assert!(
            (1..=255).contains(&config.name.len()),
            "name must be 1 to 255 bytes long"
        );
        assert!(
            u32::try_from(config.limits.max_message_bytes).is_ok(),
            "max_message_bytes must be below 4 GiB"
        );
        let mut random = fastrand::Rng::with_seed(config.seed);
        let config = Arc::new(config);
        let create_engine = |(index, group)| Engine {
            context: Context::new(index, config.clone(), group, random.fork()),
            peers: peers::PeerTable::default(),
            peer_timers: TimerHeap::default(),
            handshakes: handshake::HandshakeTable::default(),
            flows: flow_table::FlowTable::default(),
            streams: FxHashMap::default(),
            scheduler: transmit::Scheduler::default(),
            grants: grants::GrantScheduler::default(),
            balancer: balance::Balancer::default(),
            final_packets: VecDeque::new(),
            actions: VecDeque::new(),
            mail_buffer: Vec::new(),
            ready_at: now + START_DELAY_NS,
            drain_check_at: Nanos::MAX,
            polled_at: now,
        };
        Group::create_members(config.engine_count.max(1))
            .enumerate()
            .map(create_engine)
            .collect()
    }

    /// Returns when the previous incarnation's lease has certainly ended.
    pub fn get_ready_time(&self) -> Nanos {
        self.ready_at
    }

    /// Sets the waker that other engines call after they have forwarded work to this one.
    pub fn set_waker(&mut self, waker: Waker) {
        self.context.group.set_waker(waker);
    }

    /// Runs a bounded batch of expired timers, and the work that other engines have forwarded.
    pub fn handle_timers(&mut self, now: Nanos) {
        self.polled_at = now;
        self.handle_mail(now);
        for _ in 0..MAX_PEER_TIMERS_PER_CALL {
            let Some(index) = self.peer_timers.pop_expired(now) else {
                break;
            };
            self.handle_peer_timers(now, index);
        }
        while let Some(index) = self.handshakes.timers.pop_expired(now) {
            self.handle_handshake_timers(now, index);
        }
        self.balance_load(now);
        if now >= self.drain_check_at {
            self.drain_peers(now);
        }
        self.context.group.flush_mail();
    }

    fn handle_peer_timers(&mut self, now: Nanos, index: u32) {
        let Some(peer) = self.peers.get_mut(index) else {
            return;
        };
        let deadline = peer.get_deadline();
        if now < deadline {
            return self.peer_timers.arm(index, deadline);
        }
        if let Err(loss) = peer.handle_timers(now, &mut self.context) {
            self.handle_path_loss(now, index, loss);
        }
        self.handle_dial_timer(now, index);
    }

    /// Returns the next socket operation.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns when the driver must run the engine again if nothing arrives. A time that has
    /// passed means that work is pending.
    pub fn get_next_deadline(&self) -> Nanos {
        if self.context.queues.has_events()
            || !self.actions.is_empty()
            || self.context.group.has_mail()
        {
            return 0;
        }
        let timers = self
            .peer_timers
            .get_next_deadline()
            .min(self.handshakes.timers.get_next_deadline());
        timers
            .min(self.get_transmit_deadline())
            .min(self.drain_check_at)
    }

    /// Returns the counters.
    pub fn get_counters(&self) -> &Counters {
        &self.context.counters
    }

    /// Returns a snapshot of the engine. The cost grows with the number of peers.
    pub fn get_status(&self) -> Status {
        let context = &self.context;
        let count_sessions = |kind| {
            self.peers
                .iter()
                .filter(|peer| {
                    peer.path
                        .as_ref()
                        .is_some_and(|path| path.get_kind() == kind)
                })
                .count()
        };
        Status {
            counters: context.counters.clone(),
            short_latency: context.latencies.short.clone(),
            long_latency: context.latencies.long.clone(),
            peer_count: self.peers.iter().count(),
            framed_sessions: count_sessions(PathKind::Framed),
            fallback_sessions: count_sessions(PathKind::Tcp),
            queued_short_messages: context.queues.sent.short_messages,
            queued_long_bytes: context.queues.sent.long_bytes,
            slow_messages: context.latencies.slow_messages.iter().cloned().collect(),
        }
    }

    /// Returns a snapshot of each peer that this engine owns.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        self.peers
            .iter()
            .map(|peer| peer.get_status(self.polled_at))
            .collect()
    }
}
