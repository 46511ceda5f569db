//! The event loop that moves packets through NICs, middleboxes and switches.
//!
//! A packet costs one event per switch, and one more if it crosses the middleboxes of a network
//! with several racks. The middleboxes add no delay: they sit halfway along the fixed delay from
//! the sender's NIC to its rack switch.

mod hops;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;

use crate::event_queue::{Batch, EventQueue};
use crate::faults::Faults;
use crate::middlebox::Middleboxes;
use crate::network::Topology;
use crate::port::{Port, Rate};
use crate::switch::SharedBuffer;
use crate::{
    Change, DropReason, Network, Output, Packet, Payload, Scope, Stage, Stats, Transit,
    segment_packet,
};

/// Smaller firewall tables stay in a core's cache.
const MIN_PREFETCH_ENTRIES: u64 = 4096;

/// A NIC (one port), a switch, or the middleboxes (no port).
struct Node<P> {
    /// A rack switch has its hosts' ports first, then one per spine. A spine has one per rack.
    ports: Vec<Port<P>>,
    buffer: SharedBuffer,
    rng: Rng,
    hash_seed: u64,
}

/// A part of a running network. See [`Layout`](crate::Layout).
///
/// Times are nanoseconds from any origin, and must stay below 200 days.
pub struct Partition<P = Bytes> {
    network: Network,
    index: u16,
    node_partitions: Arc<[u16]>,
    /// Indexed by node. Nodes of other partitions have no ports.
    nodes: Vec<Node<P>>,
    middleboxes: Option<Box<Middleboxes<P>>>,
    middlebox_output: Vec<Packet<P>>,
    faults: Faults,
    is_firewall_global: bool,
    events: EventQueue<Transit<P>>,
    /// The time, node and port index of each port that has waiting packets to serve.
    services: BinaryHeap<Reverse<(u64, u16, u16)>>,
    lookahead_ns: u64,
    /// Sorted by time.
    changes: VecDeque<(u64, Change)>,
    stats: Stats,
}

impl<P: Payload> Partition<P> {
    pub(crate) fn new(
        network: &Network,
        index: u16,
        node_partitions: Arc<[u16]>,
        seed: u64,
    ) -> Self {
        let topology = network.get_topology();
        let config = &topology.config;
        let mut rng = Rng::with_seed(seed);
        let nodes = node_partitions
            .iter()
            .enumerate()
            .map(|(node, &partition)| {
                let create_ports =
                    |count, rate, stage| (0..count).map(move |_| Port::new(rate, stage, config));
                let Topology {
                    host_rate,
                    uplink_rate,
                    rack_count,
                    spine_count,
                    ..
                } = *topology;
                let ports = match node.checked_sub(topology.host_count) {
                    _ if partition != index || node == topology.get_middlebox_node() => Vec::new(),
                    None => create_ports(1, host_rate, Stage::Nic).collect(),
                    Some(rack) if rack < rack_count => {
                        create_ports(config.rack_size, host_rate, Stage::Downlink)
                            .chain(create_ports(spine_count, uplink_rate, Stage::Uplink))
                            .collect()
                    }
                    Some(_) => create_ports(rack_count, uplink_rate, Stage::Spine).collect(),
                };
                Node {
                    ports,
                    buffer: SharedBuffer::new(&config.switch),
                    hash_seed: rng.u64(..),
                    rng: rng.fork(),
                }
            });
        let mut partition = Self {
            nodes: nodes.collect(),
            middleboxes: (node_partitions[topology.get_middlebox_node()] == index)
                .then(|| Box::new(Middleboxes::new(network, rng))),
            middlebox_output: Vec::new(),
            faults: Faults::new(config.faults.clone(), network),
            is_firewall_global: config.firewall.scope == Scope::All,
            network: network.clone(),
            index,
            node_partitions,
            events: EventQueue::new(network.get_lookahead_ns()),
            services: BinaryHeap::new(),
            lookahead_ns: network.get_lookahead_ns(),
            changes: VecDeque::new(),
            stats: Stats::default(),
        };
        partition.update_spine_link_rates();
        partition
    }

    /// Gives a packet to a host's NIC at `time`, which segments it if `segment_size` is set.
    ///
    /// # Panics
    /// If `host` belongs to another partition.
    #[inline]
    pub fn send(
        &mut self,
        time: u64,
        host: usize,
        packet: Packet<P>,
        segment_size: Option<u16>,
        output: &mut impl Output<P>,
    ) {
        self.apply_changes(time);
        self.serve_port(time, host, 0, output);
        segment_packet(
            packet,
            segment_size.map_or(0, usize::from),
            #[inline(always)]
            |mut segment| {
                let hop = self.enter_nic(time, host, &mut segment);
                self.move_packet(hop, segment, output);
            },
        );
    }

    /// Takes a packet that another partition forwarded. Packets from one partition must keep their
    /// order; the order among partitions has no effect.
    #[inline]
    pub fn receive(&mut self, transit: Transit<P>) {
        self.events.push(transit);
    }

    /// Runs every event whose time is before `until`.
    pub fn advance(&mut self, until: u64, output: &mut impl Output<P>) {
        loop {
            // Serving a port creates events, but none before this time.
            let limit = until.min(self.get_service_time().saturating_add(self.lookahead_ns));
            if let Some(mut batch) = self.events.start_batch(limit) {
                if self.stats.firewall_entries >= MIN_PREFETCH_ENTRIES {
                    self.prefetch_middlebox_entries(&batch);
                }
                batch.handle_events(|event| self.handle_arrival(event, output));
                self.events.finish_batch(batch);
            } else if self.get_service_time() < limit {
                self.run_service(output);
            } else {
                break;
            }
        }
        if until != u64::MAX {
            self.apply_changes(until.saturating_sub(1));
            if let Some(middleboxes) = &mut self.middleboxes {
                self.stats.firewall_entries = middleboxes.firewall.count_entries(until) as u64;
            }
        }
    }

    /// Returns the time of the earliest event.
    pub fn get_next_event_time(&self) -> Option<u64> {
        let service_time = self.services.peek().map(|service| service.0.0);
        self.events
            .get_next_time()
            .into_iter()
            .chain(service_time)
            .min()
    }

    /// Returns how long after `time` a host's NIC will have sent all that it holds.
    pub fn get_tx_backlog_ns(&self, host: usize, time: u64) -> u64 {
        self.nodes[host].ports[0].get_backlog_ns(time)
    }

    /// Returns the link time that this partition's packets have taken on a host's uplink and on
    /// its downlink. Replicas of a [`Layout::Single`](crate::Layout) partition that each carry
    /// some of the flows share the links by passing increments to [`Self::add_link_work`].
    pub fn get_link_work_ps(&self, host: usize) -> [u64; 2] {
        let (switch, port_index) = self.network.get_topology().get_downlink(host);
        [
            self.nodes[host].ports[0].get_work_ps(),
            self.nodes[switch].ports[port_index].get_work_ps(),
        ]
    }

    /// Occupies a host's uplink and downlink from `time` with another replica's traffic.
    pub fn add_link_work(&mut self, time: u64, host: usize, work_ps: [u64; 2]) {
        let downlink = self.network.get_topology().get_downlink(host);
        for ((node, port_index), work_ps) in [(host, 0), downlink].into_iter().zip(work_ps) {
            if work_ps > 0 {
                self.nodes[node].ports[port_index].add_foreign_work(time, work_ps);
                self.nodes[node].buffer.invalidate_bound();
            }
        }
    }

    /// Schedules a change that [`Network::validate_change`] accepts. Call it on every partition.
    pub fn schedule_change(&mut self, time: u64, change: Change) {
        let index = self
            .changes
            .partition_point(|&(other_time, _)| other_time <= time);
        self.changes.insert(index, (time, change));
    }

    /// Schedules the network file's changes, with `at_ms` counted from `origin`.
    pub fn schedule_configured_changes(&mut self, origin: u64) {
        for scheduled in self.network.get_config().changes.clone() {
            self.schedule_change(
                origin + (scheduled.at_ms * 1e6).round() as u64,
                scheduled.change,
            );
        }
    }

    /// Makes the NAT of replica `index` among `count` allocate only the ports that equal `index`
    /// modulo `count`. Replicas then never share a port, and a port names its replica.
    ///
    /// # Panics
    /// If `index` is not below `count`.
    pub fn restrict_nat_ports(&mut self, index: u8, count: u8) {
        assert!(index < count, "replica {index} is not below count {count}");
        if let Some(middleboxes) = &mut self.middleboxes {
            middleboxes.nat.restrict_ports(index.into(), count.into());
        }
    }

    /// Returns this partition's counters.
    pub fn get_stats(&self) -> Stats {
        self.stats.clone()
    }

    /// Counts a packet that the driver dropped.
    pub fn count_drop(&mut self, reason: DropReason, payload_bytes: usize) {
        self.stats.count_drop(reason, payload_bytes);
    }

    #[inline]
    fn apply_changes(&mut self, now: u64) {
        while self.changes.front().is_some_and(|&(time, _)| time <= now) {
            self.apply_first_change();
        }
    }

    #[cold]
    fn apply_first_change(&mut self) {
        let Some((time, change)) = self.changes.pop_front() else {
            return;
        };
        match &change {
            Change::Faults(config) => {
                self.faults = Faults::new(config.clone(), &self.network);
                self.update_spine_link_rates();
            }
            Change::Firewall(config) => self.is_firewall_global = config.scope == Scope::All,
            Change::LinkGbps(gbps) => (self.nodes.iter_mut().flat_map(|node| &mut node.ports))
                .for_each(|port| port.set_host_rate(Rate::from_gbps(*gbps))),
            _ => {}
        }
        if let Some(middleboxes) = &mut self.middleboxes {
            middleboxes.apply_change(time, change);
        }
    }

    fn update_spine_link_rates(&mut self) {
        let topology = self.network.get_topology();
        for (node, Node { ports, .. }) in self.nodes.iter_mut().enumerate() {
            for (port_index, port) in ports.iter_mut().enumerate() {
                if let Some((rack, spine)) = topology.find_spine_link(node, port_index) {
                    let gbps =
                        (self.faults.find_spine_link(rack, spine)).and_then(|link| link.gbps);
                    port.set_rate(gbps.map_or(topology.uplink_rate, Rate::from_gbps));
                }
            }
        }
    }

    fn prefetch_middlebox_entries(&mut self, batch: &Batch<Transit<P>>) {
        let Some(middleboxes) = &mut self.middleboxes else {
            return;
        };
        let node = self.network.get_topology().get_middlebox_node();
        let arrivals = batch
            .iter()
            .filter(|transit| usize::from(transit.target) == node);
        middleboxes.prefetch(arrivals.map(|transit| &transit.packet.header));
    }
}
