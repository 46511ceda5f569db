//! State shared by all engines on one network link: the transmit backlog and the grant budget.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crate::{MILLISECOND, Nanos};

/// Engines beyond this number share a member slot, which makes the grant budget approximate.
const MEMBER_SLOTS: usize = 64;

/// A member that has not published for this long is not being polled, and is ignored.
const MEMBER_TIMEOUT_NS: Nanos = 5 * MILLISECOND;

#[derive(Debug, Default)]
#[repr(align(64))]
struct MemberSlot {
    valid_until: AtomicU64,
    outstanding_bytes: AtomicU64,
    blocked_priority: AtomicU64,
    waiting_peer_count: AtomicUsize,
}

#[derive(Debug)]
struct Shared {
    bits_per_second: Option<u64>,
    /// When the NIC will have sent everything that it was given.
    idle_at: AtomicU64,
    /// Wire bytes received.
    received_bytes: AtomicU64,
    /// Sum over received long bytes of their peer's target round-trip time in microseconds.
    received_byte_delay: AtomicU64,
    member_count: AtomicUsize,
    members: [MemberSlot; MEMBER_SLOTS],
}

/// A network link. Clones share its transmit queue limit and its grant budget.
#[derive(Clone, Debug)]
pub struct Link(Arc<Shared>);

impl Link {
    /// Returns a link of the given rate. With `None`, as for a virtual interface, transmission is
    /// not paced and windows follow the measured arrival rate alone.
    pub fn new(bits_per_second: Option<u64>) -> Self {
        Self(Arc::new(Shared {
            bits_per_second: bits_per_second.filter(|&rate| rate > 0),
            idle_at: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            received_byte_delay: AtomicU64::new(0),
            member_count: AtomicUsize::new(0),
            members: std::array::from_fn(|_| MemberSlot::default()),
        }))
    }

    /// Returns the rate in bits per second.
    pub fn get_rate(&self) -> Option<u64> {
        self.0.bits_per_second
    }
}

/// The grants of one or several engines on a link.
pub struct GrantSummary {
    pub outstanding_bytes: u64,
    /// The best priority among their messages that wait for the budget; lower is better.
    pub blocked_priority: u64,
    /// How many of their peers have bytes to grant.
    pub waiting_peer_count: usize,
}

/// One engine's view of its link. Updates are batched, so that packets cost no atomic operation.
pub struct LinkMember {
    shared: Arc<Shared>,
    slot: usize,
    /// 0 if the rate is unknown.
    picoseconds_per_byte: u64,
    idle_at: Nanos,
    unpublished_sent_bytes: u64,
    pub unpublished_received_bytes: u64,
    pub unpublished_byte_delay: u64,
}

impl LinkMember {
    pub fn new(link: &Link) -> Self {
        Self {
            shared: link.0.clone(),
            slot: link.0.member_count.fetch_add(1, Relaxed) % MEMBER_SLOTS,
            picoseconds_per_byte: link
                .get_rate()
                .map_or(0, |rate| 8_000_000_000_000_u64.div_ceil(rate)),
            idle_at: 0,
            unpublished_sent_bytes: 0,
            unpublished_received_bytes: 0,
            unpublished_byte_delay: 0,
        }
    }

    fn get_unpublished_time(&self) -> Nanos {
        (self.unpublished_sent_bytes * self.picoseconds_per_byte).div_ceil(1000)
    }

    /// Returns when the NIC will be idle, as of `begin_transmit` and this engine's later packets.
    pub fn get_idle_time(&self) -> Nanos {
        self.idle_at + self.get_unpublished_time()
    }

    pub fn begin_transmit(&mut self, now: Nanos) {
        self.idle_at = now.max(self.shared.idle_at.load(Relaxed));
    }

    /// Sets the wire bytes that this engine has sent since `begin_transmit`.
    #[inline(always)]
    pub fn set_sent_bytes(&mut self, wire_bytes: u64) {
        self.unpublished_sent_bytes = wire_bytes;
    }

    pub fn end_transmit(&mut self, now: Nanos) {
        let duration = self.get_unpublished_time();
        self.unpublished_sent_bytes = 0;
        if duration > 0 {
            self.idle_at = now.max(self.shared.idle_at.fetch_max(now, Relaxed)) + duration;
            self.shared.idle_at.fetch_add(duration, Relaxed);
        }
        self.publish_arrivals();
    }

    fn publish_arrivals(&mut self) {
        let received_bytes = std::mem::take(&mut self.unpublished_received_bytes);
        if received_bytes > 0 && self.picoseconds_per_byte > 0 {
            self.shared
                .received_bytes
                .fetch_add(received_bytes, Relaxed);
        }
        if self.unpublished_byte_delay > 0 {
            self.shared
                .received_byte_delay
                .fetch_add(std::mem::take(&mut self.unpublished_byte_delay), Relaxed);
        }
    }

    /// Returns the link's wrapping totals of received bytes and of long bytes times delay.
    pub fn read_arrivals(&mut self) -> [u64; 2] {
        self.publish_arrivals();
        [
            self.shared.received_bytes.load(Relaxed),
            self.shared.received_byte_delay.load(Relaxed),
        ]
    }

    pub fn read_other_grants(&self, now: Nanos) -> GrantSummary {
        let mut others = GrantSummary {
            outstanding_bytes: 0,
            blocked_priority: u64::MAX,
            waiting_peer_count: 0,
        };
        for (slot, member) in self
            .shared
            .members
            .iter()
            .enumerate()
            .take(self.shared.member_count.load(Relaxed))
        {
            if slot != self.slot && now < member.valid_until.load(Relaxed) {
                others.outstanding_bytes += member.outstanding_bytes.load(Relaxed);
                others.waiting_peer_count += member.waiting_peer_count.load(Relaxed);
                others.blocked_priority = others
                    .blocked_priority
                    .min(member.blocked_priority.load(Relaxed));
            }
        }
        others
    }

    pub fn publish_grants(&self, now: Nanos, grants: &GrantSummary) {
        let member = &self.shared.members[self.slot];
        member
            .outstanding_bytes
            .store(grants.outstanding_bytes, Relaxed);
        member
            .blocked_priority
            .store(grants.blocked_priority, Relaxed);
        member
            .waiting_peer_count
            .store(grants.waiting_peer_count, Relaxed);
        member.valid_until.store(now + MEMBER_TIMEOUT_NS, Relaxed);
    }
}
