//! The models for traffic between one host and its peers, divided among threads.
//!
//! Only that host's link can be congested, so a packet needs no events: it crosses the
//! [`MiddleboxPath`] of its peer, waits for a [`SharedLink`], and takes a fixed delay.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use bytes::Bytes;

use crate::faults::Faults;
use crate::middlebox::Middleboxes;
use crate::packet::{ETHERNET_OVERHEAD, get_wire_len};
use crate::port::{PS_PER_NS, Rate};
use crate::{FaultConfig, Header, Network, NetworkConfig, Packet, Scope, Stats, SwitchKind};

impl NetworkConfig {
    /// Returns the first setting that needs a [`Partition`](crate::Partition), because
    /// [`MiddleboxPath`] and [`SharedLink`] do not model it.
    pub fn find_partition_setting(&self) -> Option<&'static str> {
        let firewall = &self.firewall;
        [
            ("faults", self.faults != FaultConfig::default()),
            ("changes", !self.changes.is_empty()),
            ("switch.kind", self.switch.kind != SwitchKind::Fifo),
            ("switch.ecn", self.switch.ecn == Some(true)),
            ("oversubscription", self.oversubscription > 1.0),
            (
                "nic.interrupt_interval_us",
                self.nic.interrupt_interval_us > 0,
            ),
            (
                "load_balancer.backends",
                !self.load_balancer.backends.is_empty(),
            ),
            ("firewall.rules", !firewall.rules.is_empty()),
            (
                "firewall.in_order_queue_segments",
                firewall.in_order_queue_segments > 0,
            ),
            (
                "firewall.normalizer.resegment_bytes",
                firewall.normalizer.resegment_bytes.is_some(),
            ),
        ]
        .into_iter()
        .find_map(|(key, is_set)| is_set.then_some(key))
    }
}

/// The firewall and the NAT between an outside host and some of its peers. It reads no payload.
pub struct MiddleboxPath {
    middleboxes: Middleboxes<Bytes>,
    faults: Faults,
    /// The packets of hosts below this index cross the middleboxes.
    host_limit: usize,
}

impl MiddleboxPath {
    /// Returns middleboxes with empty tables. `seed` determines every random choice.
    pub fn new(network: &Network, seed: u64) -> Self {
        Self {
            middleboxes: Middleboxes::new(network, fastrand::Rng::with_seed(seed)),
            faults: Faults::new(FaultConfig::default(), network),
            host_limit: match network.get_config().firewall.scope {
                Scope::Boundary => network.get_inside_host_count(),
                Scope::All => network.get_host_count(),
            },
        }
    }

    /// Returns whether the segments from and to `peer` must go to [`Self::process_segment`].
    #[inline]
    pub fn applies_to(&self, peer: usize) -> bool {
        peer < self.host_limit
    }

    /// Returns the header with which a segment leaves, or `None` and a count in `stats`.
    #[inline]
    pub fn process_segment(
        &mut self,
        now_ns: u64,
        header: Header,
        payload_len: usize,
        stats: &mut Stats,
    ) -> Option<Header> {
        let mut packet = Packet::new(header, Bytes::new());
        packet.payload_len = payload_len as u32;
        (self.middleboxes)
            .process(now_ns, &mut packet, &self.faults, stats, &mut Vec::new())
            .then_some(packet.header)
    }
}

/// One direction of a host's link, with a FIFO queue that several threads fill.
pub struct SharedLink {
    rate: Rate,
    /// The transmission time of a full queue.
    max_backlog_ps: u64,
    busy_until_ps: AtomicU64,
    /// The time before `busy_until_ps` that no packet has taken.
    idle_ps: AtomicI64,
}

impl SharedLink {
    /// Returns the link from a host, behind its NIC's transmit queue.
    pub fn create_uplink(network: &Network) -> Self {
        Self::new(network, network.get_config().nic.tx_queue_bytes)
    }

    /// Returns the link to a host, behind the only congested port of its switch.
    pub fn create_downlink(network: &Network) -> Self {
        // The queue reaches its dynamic threshold at `alpha` times the rest of the buffer.
        let switch = &network.get_config().switch;
        let share = switch.alpha / (1.0 + switch.alpha);
        Self::new(network, (switch.buffer_bytes as f64 * share) as u64)
    }

    fn new(network: &Network, queue_bytes: u64) -> Self {
        let rate = network.get_topology().host_rate;
        Self {
            rate,
            max_backlog_ps: rate.get_duration_ps(queue_bytes),
            busy_until_ps: AtomicU64::new(0),
            idle_ps: AtomicI64::new(0),
        }
    }

    /// Returns the link time of `segment_count` segments that divide `payload_len` bytes.
    #[inline]
    pub fn get_duration_ps(
        &self,
        header_len: usize,
        payload_len: usize,
        segment_count: usize,
    ) -> u64 {
        let packet_bytes = get_wire_len((header_len + payload_len) as u64);
        let extra_bytes = (segment_count as u64 - 1) * (header_len as u64 + ETHERNET_OVERHEAD);
        self.rate.get_duration_ps(packet_bytes + extra_bytes)
    }

    /// Returns the bytes that the link carries in `duration_ps`.
    pub fn count_bytes(&self, duration_ps: u64) -> u64 {
        self.rate.count_bytes(duration_ps)
    }

    /// Appends packets that take `duration_ps` to the queue. Returns the time in picoseconds at which
    /// their transmission starts, or `None` if the queue is full at `now_ns`.
    ///
    /// They arrived at `arrival_ns`, which is earlier if the calling thread is late. They then take
    /// the time for which the link has been idle since, so that the lateness does not look like a burst.
    #[inline]
    pub fn reserve_time(
        &self,
        cursor: &mut LinkCursor,
        arrival_ns: u64,
        now_ns: u64,
        duration_ps: u64,
    ) -> Option<u64> {
        let (arrival_ps, now_ps) = (arrival_ns * PS_PER_NS, now_ns * PS_PER_NS);
        // A read-modify-write takes the cache line once, where a load and then a store take it twice.
        let idle_ps = self.idle_ps.fetch_add(0, Ordering::Relaxed);
        let usable_ps = (idle_ps.saturating_sub(cursor.idle_ps).max(0) as u64)
            .min(now_ps.saturating_sub(arrival_ps))
            .min(duration_ps);
        let get_start =
            |busy_until_ps: u64| busy_until_ps.saturating_sub(usable_ps).max(arrival_ps);
        let append = |busy_until_ps| {
            (busy_until_ps < now_ps + self.max_backlog_ps)
                .then(|| get_start(busy_until_ps) + duration_ps)
        };
        let previous_ps = (self.busy_until_ps)
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, append)
            .ok()?;
        let start_ps = get_start(previous_ps);
        let change_ps = start_ps as i64 - previous_ps as i64;
        cursor.idle_ps = self.idle_ps.fetch_add(change_ps, Ordering::Relaxed) + change_ps;
        Some(start_ps)
    }
}

/// One thread's state at a [`SharedLink`].
#[derive(Default)]
pub struct LinkCursor {
    /// The link's idle time after the thread's previous reservation.
    idle_ps: i64,
}
