//! The stateful firewall: connection table, ISN randomization, normalizer and blocking rules.

mod half_open;
mod in_order;
mod rewriting;
mod tracker;
mod window;

use std::hint::black_box;
use std::net::SocketAddrV4;

use bytes::Bytes;

use crate::expiring_map::ExpiringMap;
use crate::packet::{TupleKey, pack_endpoint, pack_tuple};
use crate::{
    BlockAction, DropReason, FirewallConfig, Header, Packet, Payload, Protocol, Stats, flags,
    segment_packet,
};
use half_open::{HalfOpen, Verdict};
use in_order::InOrderQueue;
use rewriting::{build_empty_packet, build_reset_reply};
use tracker::{Kind, Outcome, Tracker};

/// How long an entry stays after a RST, unless the idle timeout is shorter.
const RESET_TIMEOUT_NS: u64 = 10_000_000_000;
/// A burst of SYNs may take what `max_syns_per_second` allows in this time.
const SYN_BURST_NS: u64 = 10_000_000;

struct Connection<P> {
    /// Unused for UDP.
    tracker: Tracker,
    /// With `keep_half_open`, set until the handshake ends.
    half_open: Option<HalfOpen>,
    /// Whether the initiator is the first endpoint of the table key.
    is_initiator_first: bool,
    /// Added to the initiator's and to the responder's sequence numbers.
    seq_offsets: [u32; 2],
    /// The initiator's and the responder's, created on first use.
    queues: [Option<Box<InOrderQueue<P>>>; 2],
}

/// A firewall that checks TCP as Linux conntrack does and drops what it finds invalid.
pub struct Firewall<P = Bytes> {
    config: FirewallConfig,
    connections: ExpiringMap<Connection<P>>,
    rng: fastrand::Rng,
    /// When the SYNs that have passed would have ended at `max_syns_per_second`.
    syn_backlog_until: u64,
}

fn get_idle_timeout_ns(config: &FirewallConfig) -> u64 {
    config.idle_timeout_ms * 1_000_000
}

fn get_reset_timeout_ns(config: &FirewallConfig) -> u64 {
    get_idle_timeout_ns(config).min(RESET_TIMEOUT_NS)
}

/// Returns the key that both directions share, and whether the source is its first endpoint.
#[inline]
fn get_key(header: &Header) -> (TupleKey, bool) {
    build_key(header.protocol, header.source, header.destination)
}

#[inline]
pub(crate) fn build_key(
    protocol: Protocol,
    source: SocketAddrV4,
    destination: SocketAddrV4,
) -> (TupleKey, bool) {
    let is_source_first = pack_endpoint(source) < pack_endpoint(destination);
    let (first, second) = if is_source_first {
        (source, destination)
    } else {
        (destination, source)
    };
    (pack_tuple(protocol, first, second), is_source_first)
}

impl<P: Payload> Firewall<P> {
    /// Returns a firewall with an empty table. `enabled` and `scope` are the caller's to apply.
    pub fn new(config: FirewallConfig, seed: u64) -> Self {
        Self {
            connections: ExpiringMap::new(get_reset_timeout_ns(&config)),
            config,
            rng: fastrand::Rng::with_seed(seed),
            syn_backlog_until: 0,
        }
    }

    pub(crate) fn get_config(&self) -> &FirewallConfig {
        &self.config
    }

    pub(crate) fn set_config(&mut self, config: FirewallConfig, now: u64) {
        self.connections
            .set_min_timeout(get_reset_timeout_ns(&config), now);
        self.config = config;
    }

    pub(crate) fn flush(&mut self) {
        self.connections.clear();
    }

    /// Loads the entries of `keys` into the cache.
    pub(crate) fn prefetch(&self, keys: &[TupleKey]) {
        for entry in keys.iter().filter_map(|&key| self.connections.get(key)) {
            black_box((entry.expiry_ns, entry.value.tracker.get_acknowledged_seq(0)));
        }
    }

    /// Returns the number of entries that have not expired at `now`.
    pub fn count_entries(&mut self, now: u64) -> usize {
        self.connections.expire(now, drop);
        self.connections.len()
    }

    /// Appends what leaves the firewall because of `packet` to `output`: usually the rewritten
    /// packet, or nothing and a count in `stats`.
    pub fn process(
        &mut self,
        now: u64,
        mut packet: Packet<P>,
        stats: &mut Stats,
        output: &mut Vec<Packet<P>>,
    ) {
        if self.inspect(now, &mut packet, stats, output) {
            self.forward(packet, stats, output);
        }
    }

    /// Checks and rewrites a packet in place and returns whether it passes. Injected RSTs go to
    /// `output`. A packet that passes must go to [`Self::forward`] if [`Self::alters_segments`].
    #[inline]
    pub(crate) fn inspect(
        &mut self,
        now: u64,
        packet: &mut Packet<P>,
        stats: &mut Stats,
        output: &mut Vec<Packet<P>>,
    ) -> bool {
        self.connections.expire(now, drop);
        let result = if self
            .config
            .path_mtu
            .is_some_and(|mtu| packet.get_ip_len() > mtu)
        {
            Err(DropReason::FirewallPathMtu)
        } else if packet.header.protocol == Protocol::Udp {
            self.track_datagram(now, &packet.header, stats)
        } else {
            match rewriting::find_action(&self.config.rules, packet) {
                None => {
                    rewriting::normalize(&self.config.normalizer, &mut packet.header);
                    let payload_len = packet.get_payload_len();
                    self.track_segment(now, &mut packet.header, payload_len, stats)
                }
                Some(action) => {
                    if action == BlockAction::Reset && !packet.header.has_flag(flags::RST) {
                        self.inject_resets(now, packet, stats, output);
                    }
                    Err(DropReason::FirewallRule)
                }
            }
        };
        result
            .map_err(|reason| stats.count_drop(reason, packet.get_payload_len()))
            .is_ok()
    }

    #[inline]
    pub(crate) fn alters_segments(&self) -> bool {
        self.config.in_order_queue_segments > 0 || self.config.normalizer.resegment_bytes.is_some()
    }

    /// Applies in-order queueing and resegmentation to a packet that has passed.
    pub(crate) fn forward(
        &mut self,
        packet: Packet<P>,
        stats: &mut Stats,
        output: &mut Vec<Packet<P>>,
    ) {
        if packet.header.protocol == Protocol::Udp {
            return output.push(packet);
        }
        let segment_size = self
            .config
            .normalizer
            .resegment_bytes
            .map_or(0, usize::from);
        let mut emit = |packet| segment_packet(packet, segment_size, |piece| output.push(piece));
        let capacity = self.config.in_order_queue_segments;
        let (key, is_source_first) = get_key(&packet.header);
        match self.connections.get_mut(key) {
            Some(entry) if capacity > 0 && !packet.header.has_flag(flags::SYN) => {
                let connection = &mut entry.value;
                let side = usize::from(is_source_first != connection.is_initiator_first);
                let next_seq = connection.tracker.get_acknowledged_seq(side);
                let next_seq = next_seq.wrapping_add(connection.seq_offsets[side]);
                connection.queues[side]
                    .get_or_insert_with(|| Box::new(InOrderQueue::new(next_seq)))
                    .push(packet, next_seq, capacity, stats, emit);
            }
            _ => emit(packet),
        }
    }

    fn check_syn_limit(&mut self, now: u64) -> Result<(), DropReason> {
        let Some(rate) = self.config.max_syns_per_second else {
            return Ok(());
        };
        if self.syn_backlog_until >= now + SYN_BURST_NS {
            return Err(DropReason::FirewallSynLimit);
        }
        self.syn_backlog_until = self.syn_backlog_until.max(now) + 1_000_000_000 / u64::from(rate);
        Ok(())
    }

    fn insert_connection(
        &mut self,
        now: u64,
        header: &Header,
        end: u32,
        stats: &mut Stats,
    ) -> Result<&mut Connection<P>, DropReason> {
        if self.connections.len() >= self.config.max_entries {
            return Err(DropReason::FirewallTableFull);
        }
        let (key, is_initiator_first) = get_key(header);
        let mask = if self.config.randomize_isn {
            u32::MAX
        } else {
            0
        };
        let connection = Connection {
            tracker: Tracker::from_syn(header, end),
            half_open: self.config.keep_half_open.then(|| HalfOpen::new(end)),
            is_initiator_first,
            seq_offsets: [self.rng.u32(..) & mask, self.rng.u32(..) & mask],
            queues: [None, None],
        };
        let entry_count = self.connections.len() as u64 + 1;
        stats.firewall_peak_entries = stats.firewall_peak_entries.max(entry_count);
        Ok(self
            .connections
            .insert(key, connection, now, get_idle_timeout_ns(&self.config)))
    }

    fn track_datagram(
        &mut self,
        now: u64,
        header: &Header,
        stats: &mut Stats,
    ) -> Result<(), DropReason> {
        match self.connections.get_mut(get_key(header).0) {
            Some(entry) => entry.expiry_ns = now + get_idle_timeout_ns(&self.config),
            None => _ = self.insert_connection(now, header, 0, stats)?,
        }
        Ok(())
    }

    /// Tracks a segment in its sender's own sequence numbers and translates it for its receiver.
    #[inline]
    fn track_segment(
        &mut self,
        now: u64,
        header: &mut Header,
        payload_len: usize,
        stats: &mut Stats,
    ) -> Result<(), DropReason> {
        let kind = Kind::classify(header).ok_or(DropReason::FirewallInvalidFlags)?;
        if kind == Kind::Syn {
            self.check_syn_limit(now)?;
        }
        let end = header.get_end(payload_len);
        let (key, is_source_first) = get_key(header);
        if let Some(entry) = self.connections.get_mut(key) {
            let connection = &mut entry.value;
            let is_reply = is_source_first != connection.is_initiator_first;
            rewriting::shift_acknowledgements(
                header,
                connection.seq_offsets[usize::from(!is_reply)],
            );
            let seq_offset = connection.seq_offsets[usize::from(is_reply)];
            if let Some(half_open) = &mut connection.half_open {
                match half_open.inspect_segment(header, kind, end, is_reply) {
                    Verdict::Track => {}
                    Verdict::Finish => connection.half_open = None,
                    Verdict::Ignore(result) => {
                        entry.expiry_ns = now + get_idle_timeout_ns(&self.config);
                        header.seq = header.seq.wrapping_add(seq_offset);
                        return result;
                    }
                }
            }
            let outcome = connection
                .tracker
                .track(header, kind, end, is_reply, &self.config)?;
            match (outcome, kind) {
                (Outcome::Refresh, Kind::Rst) => {
                    entry.expiry_ns = now + get_reset_timeout_ns(&self.config);
                }
                (Outcome::Refresh, _) => {
                    entry.expiry_ns = now + get_idle_timeout_ns(&self.config);
                    if kind == Kind::SynAck {
                        connection.queues = [None, None];
                    }
                }
                (Outcome::Pass, _) => {}
                (Outcome::Remove | Outcome::Replace, _) => self.connections.remove(key),
            }
            if outcome != Outcome::Replace {
                header.seq = header.seq.wrapping_add(seq_offset);
                return Ok(());
            }
        } else if kind != Kind::Syn {
            return Err(DropReason::FirewallNoEntry);
        }
        let connection = self.insert_connection(now, header, end, stats)?;
        header.seq = header.seq.wrapping_add(connection.seq_offsets[0]);
        Ok(())
    }

    /// Sends RST to both ends of a blocked segment's connection.
    #[cold]
    fn inject_resets(
        &mut self,
        now: u64,
        packet: &Packet<P>,
        stats: &mut Stats,
        output: &mut Vec<Packet<P>>,
    ) {
        let header = &packet.header;
        let to_sender = build_reset_reply(header, packet.get_payload_len());
        output.push(build_empty_packet(to_sender, packet.source_host));
        // Tracking this RST as the sender's closes the entry and translates the sequence number.
        let reset = Header::new_tcp(header.source, header.destination, flags::RST);
        let mut to_receiver = Header {
            seq: header.seq,
            ..reset
        };
        if self.track_segment(now, &mut to_receiver, 0, stats).is_ok() {
            output.push(build_empty_packet(to_receiver, packet.source_host));
        }
    }
}
