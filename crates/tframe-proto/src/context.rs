//! The state of an engine that all its peers share.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::collections::{Arena, RecordStore};
use crate::group::{Group, Mail};
use crate::link::LinkMember;
use crate::parameters::Parameters;
use crate::path::Wire;
use crate::peer::{AmbientDelay, Submission};
use crate::queues::{Queues, Ticket};
use crate::stats::LatencyRecorder;
use crate::wire::frame::Role;
use crate::wire::record::AckPolicy;
use crate::{Config, Counters, Delivery, Event, FailureReason, Nanos, SendError, SendOptions};

/// Short traffic counts as competing for this many burst times after the last short message.
const COMPETITION_BURSTS: u64 = 5000;

/// This many new peers that do not answer within `FULL_TABLE_NS` suggest a full firewall table.
const FULL_TABLE_PEER_COUNT: usize = 3;
const FULL_TABLE_NS: Nanos = 60 * crate::SECOND;

/// Keeps the timeouts that precede a stall within a second.
const MAX_ACK_WAIT_NS: Nanos = 64 * crate::MILLISECOND;

/// A longer wait for a peer, or for this process to run, indicates overload.
const OVERLOAD_DELAY_NS: Nanos = 50 * crate::MILLISECOND;
/// How long the timeouts that end a path stay doubled after such a wait.
const OVERLOAD_DURATION_NS: Nanos = 10 * crate::SECOND;

pub struct Context {
    /// This engine's index in its group.
    pub index: usize,
    pub config: Arc<Config>,
    pub parameters: Parameters,
    pub random: fastrand::Rng,
    pub counters: Counters,
    pub latencies: LatencyRecorder,
    pub queues: Queues,
    pub records: RecordStore,
    pub arena: Arena,
    pub link: LinkMember,
    pub group: Group,
    /// Indices of the peers with something to transmit or a timer to arm.
    pub ready_peers: VecDeque<u32>,
    /// Indices of the peers whose announcements or arrivals may allow new grants.
    pub grant_updates: Vec<u32>,
    /// Messages that wait for a lease renewal.
    pub held_count: usize,
    /// When a short message was last sent or received.
    pub short_message_at: Option<Nanos>,
    /// When the first dial of each of the last few new peers got no answer, oldest first.
    unanswered_at: [Option<Nanos>; FULL_TABLE_PEER_COUNT],
    /// How late the driver runs the engine after a deadline, on average.
    pub lateness_ns: Nanos,
    /// Delay that affects most peers.
    pub ambient_delay: AmbientDelay<16>,
    /// Whether this transport's traffic fills the incoming link.
    pub is_link_saturated: bool,
    /// Peers of all engines on the link that have bytes to grant.
    pub waiting_peer_count: usize,
    pub is_forced_tcp: bool,
    pub shutdown_deadline: Option<Nanos>,
    /// Mean time that all flows wait for an acknowledgment.
    ack_wait_ns: Nanos,
    overloaded_until: Nanos,
    burst_buffer: Vec<u8>,
}

impl Context {
    pub fn new(index: usize, config: Arc<Config>, group: Group, random: fastrand::Rng) -> Self {
        Self {
            index,
            parameters: Parameters::new(&config),
            random,
            counters: Counters::default(),
            latencies: LatencyRecorder::default(),
            queues: Queues::default(),
            records: RecordStore::default(),
            arena: Arena::default(),
            link: LinkMember::new(&config.link),
            group,
            ready_peers: VecDeque::new(),
            grant_updates: Vec::new(),
            held_count: 0,
            short_message_at: None,
            unanswered_at: Default::default(),
            lateness_ns: 0,
            ambient_delay: AmbientDelay::default(),
            is_link_saturated: false,
            waiting_peer_count: 0,
            is_forced_tcp: false,
            shutdown_deadline: None,
            ack_wait_ns: 0,
            overloaded_until: 0,
            burst_buffer: Vec::new(),
            config,
        }
    }

    /// Borrows what sending needs, the record store, and a buffer for joining records.
    #[inline]
    pub fn split_wire<'a, O>(
        &'a mut self,
        output: &'a mut O,
    ) -> (Wire<'a, O>, &'a mut RecordStore, &'a mut Vec<u8>) {
        let wire = Wire {
            config: &self.config,
            counters: &mut self.counters,
            link: &mut self.link,
            output,
        };
        (wire, &mut self.records, &mut self.burst_buffer)
    }

    #[inline]
    pub fn get_ack_deadline(&self, now: Nanos, policy: AckPolicy) -> Nanos {
        now + if policy == AckPolicy::Prompt {
            self.parameters.prompt_delay_ns
        } else {
            policy.get_fixed_delay()
        }
    }

    #[inline]
    pub fn add_ack_wait(&mut self, now: Nanos, wait: Nanos) {
        self.record_delay(now, wait);
        self.ack_wait_ns = (63 * self.ack_wait_ns + wait.min(MAX_ACK_WAIT_NS)) / 64;
    }

    /// Records a wait that has ended, and so was not caused by a blocked path.
    #[inline]
    pub fn record_delay(&mut self, now: Nanos, delay: Nanos) {
        if delay > OVERLOAD_DELAY_NS {
            self.record_overload(now);
        }
    }

    pub fn record_overload(&mut self, now: Nanos) {
        self.overloaded_until = now + OVERLOAD_DURATION_NS;
    }

    /// Doubles a timeout that ends a path if there was overload recently. A larger factor would
    /// delay fallback beyond one second. See `journal/slow-peers.md`.
    pub fn scale_timeout(&self, now: Nanos, timeout: Nanos) -> Nanos {
        timeout << u32::from(now < self.overloaded_until)
    }

    /// Returns a lower bound on every flow's retransmission timeout. When this engine's input is
    /// backlogged, the flows that were answered tell the others, whose answers are still queued.
    pub fn get_min_timeout(&self) -> Nanos {
        2 * self.ack_wait_ns
    }

    /// Returns the payload bytes of one burst of long data.
    pub fn get_burst_bytes(&self, now: Nanos) -> usize {
        let is_competing = self
            .short_message_at
            .is_some_and(|time| now < time + COMPETITION_BURSTS * self.parameters.burst_ns);
        if is_competing {
            self.parameters.burst_bytes
        } else {
            self.parameters.bulk_burst_bytes
        }
    }

    /// Returns the most payload that the device takes in one packet; 0 without segmentation.
    pub fn get_max_burst_payload(&self) -> usize {
        if self.config.max_burst_bytes <= self.config.mtu {
            return 0;
        }
        self.config.max_burst_bytes.min(65_535)
            - crate::wire::packet::get_header_length(self.config.address.ip())
    }

    /// Returns why no peer can take a message of `length` bytes, if none can.
    #[inline(always)]
    pub fn check_send(&self, now: Nanos, role: Role, length: usize) -> Result<(), SendError> {
        let limit = self.config.limits.max_message_bytes;
        if length > limit {
            return Err(SendError::TooLarge { length, limit });
        }
        if self
            .shutdown_deadline
            .is_some_and(|deadline| now >= deadline || !matches!(role, Role::Reply { .. }))
        {
            return Err(SendError::Closed);
        }
        Ok(())
    }

    /// Charges a send to the budgets. The result has neither `session` nor `address_hash`.
    #[inline(always)]
    pub fn accept_send(
        &mut self,
        now: Nanos,
        peer_index: u32,
        role: Role,
        length: usize,
        options: SendOptions,
    ) -> Result<Submission, SendError> {
        let is_reply = matches!(role, Role::Reply { .. });
        let charge = self
            .queues
            .reserve_send(peer_index, length, is_reply, &self.config.limits);
        if charge.is_none() {
            self.counters.messages_refused += 1;
            return Err(SendError::Backpressure);
        }
        self.counters.messages_accepted += 1;
        Ok(Submission {
            ticket: Ticket {
                tag: options.tag,
                engine: self.index as u32,
                charge,
            },
            role,
            session: 0,
            address_hash: 0,
            accepted_at: now,
            deadline: now.saturating_add(options.timeout_ns),
        })
    }

    /// Returns whether this engine accepted the send of `ticket`.
    #[inline(always)]
    pub fn is_local(&self, ticket: Ticket) -> bool {
        ticket.engine as usize == self.index
    }

    /// Reports an outcome on the engine that accepted the send.
    #[inline(always)]
    pub fn report_outcome(&mut self, ticket: Ticket, event: Event) {
        if self.is_local(ticket) {
            self.queues.push_outcome(event, ticket.charge);
        } else {
            self.group
                .post_mail(ticket.engine as usize, Mail::Outcome(event, ticket.charge));
        }
    }

    pub fn report_failure(&mut self, ticket: Ticket, reason: FailureReason, delivery: Delivery) {
        *match reason {
            FailureReason::Timeout => &mut self.counters.failed_timeout,
            FailureReason::Unreachable => &mut self.counters.failed_unreachable,
            FailureReason::PeerRestarted => &mut self.counters.failed_peer_restarted,
            _ => &mut self.counters.failed_other,
        } += 1;
        self.report_outcome(
            ticket,
            Event::Failed {
                tag: ticket.tag,
                reason,
                delivery,
            },
        );
    }

    pub fn record_unanswered_peer(&mut self, now: Nanos) {
        self.unanswered_at[0] = Some(now);
        self.unanswered_at.rotate_left(1);
    }

    /// Returns whether a firewall's table may be full, so that idle paths should give up their entries.
    pub fn suspects_full_table(&self, now: Nanos) -> bool {
        self.unanswered_at[0].is_some_and(|time| now < time + FULL_TABLE_NS)
    }

    /// Returns a time between half of `delay` and all of it.
    pub fn add_jitter(&mut self, delay: Nanos) -> Nanos {
        self.random.u64(delay / 2..=delay)
    }
}
