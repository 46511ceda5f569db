//! The event loop that moves packets through NICs, middleboxes and switches.
//!
//! A packet costs one event per switch, and one more if it crosses the middleboxes of a network
//! with several racks. The middleboxes add no delay: they sit halfway along the fixed delay from
//! the sender's NIC to its rack switch.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;

use crate::event_queue::{Batch, EventQueue};
use crate::faults::Faults;
use crate::middlebox::Middleboxes;
use crate::network::Topology;
use crate::port::Port;
use crate::switch::{SharedBuffer, hash_flow};
use crate::{
    Change, Delivery, DropReason, Network, Output, Packet, Payload, Scope, Stage, Stats, Transit,
    segment_packet,
};

/// Smaller firewall tables stay in a core's cache.
const MIN_PREFETCH_ENTRIES: u64 = 4096;

/// Where a packet goes next. The models decide this on a reference to the packet, so that the
/// packet itself moves once per hop.
#[derive(Clone, Copy)]
enum Hop {
    /// Nowhere. A drop has been counted already.
    End,
    /// To the low-class queue of a busy port.
    Wait {
        arrival: u64,
        node: u16,
        port_index: u16,
    },
    /// To the random faults of its sender's link.
    Faults { departure: u64 },
    /// To another node.
    Node {
        arrival: u64,
        origin: u16,
        target: u16,
    },
    /// To its destination host.
    Host { arrival: u64 },
}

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
        Self {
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
        }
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
            Change::Faults(config) => self.faults = Faults::new(config.clone(), &self.network),
            Change::Firewall(config) => self.is_firewall_global = config.scope == Scope::All,
            _ => {}
        }
        if let Some(middleboxes) = &mut self.middleboxes {
            middleboxes.apply_change(time, change);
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

    #[inline(always)]
    fn handle_arrival(&mut self, event: &mut Option<Transit<P>>, output: &mut impl Output<P>) {
        let Some(Transit {
            time_ns: now,
            target,
            packet,
            ..
        }) = event
        else {
            return;
        };
        let (now, mut node) = (*now, usize::from(*target));
        while self.get_service_time() <= now {
            self.run_service(output);
        }
        self.apply_changes(now);
        let hop = 'hop: {
            if node == self.nodes.len() - 1 {
                if !self.cross_middleboxes(now, packet, output) {
                    break 'hop Hop::End;
                }
                let topology = self.network.get_topology();
                if topology.rack_count > 1 {
                    break 'hop self.leave_middleboxes(now, packet);
                }
                node = topology.host_count;
            }
            self.enter_switch(now, node, packet)
        };
        if let Some(transit) = event.take() {
            self.move_packet(hop, transit.packet, output);
        }
    }

    #[inline(always)]
    fn move_packet(&mut self, hop: Hop, packet: Packet<P>, output: &mut impl Output<P>) {
        match hop {
            Hop::Node {
                arrival,
                origin,
                target,
            } => {
                let transit = Transit {
                    time_ns: arrival,
                    origin,
                    target,
                    packet,
                };
                match self.node_partitions[usize::from(target)] {
                    partition if partition == self.index => self.events.push(transit),
                    partition => output.forward(usize::from(partition), transit),
                }
            }
            Hop::Host { arrival } => {
                let rss = self.network.get_rss();
                let hash = rss.get_hash(packet.header.source, packet.header.destination);
                let (host, queue) = (usize::from(packet.destination_host), rss.get_queue(hash));
                output.deliver(Delivery {
                    time_ns: arrival,
                    host,
                    queue,
                    hash,
                    packet,
                });
            }
            Hop::Wait {
                arrival,
                node,
                port_index,
            } => {
                self.nodes[usize::from(node)].ports[usize::from(port_index)]
                    .enqueue(arrival, packet);
                self.schedule_service(node, port_index);
            }
            Hop::Faults { departure } => self.apply_uplink_faults(departure, packet, output),
            Hop::End => {}
        }
    }

    #[inline]
    fn get_service_time(&self) -> u64 {
        self.services.peek().map_or(u64::MAX, |service| service.0.0)
    }

    #[inline]
    fn schedule_service(&mut self, node: u16, port_index: u16) {
        let port = &mut self.nodes[usize::from(node)].ports[usize::from(port_index)];
        if let Some(time) = port.request_service() {
            self.services.push(Reverse((time, node, port_index)));
        }
    }

    fn run_service(&mut self, output: &mut impl Output<P>) {
        let Some(Reverse((now, node, port_index))) = self.services.pop() else {
            return;
        };
        self.apply_changes(now);
        self.nodes[usize::from(node)].ports[usize::from(port_index)].handle_service_event();
        self.serve_port(now, node.into(), port_index.into(), output);
        self.schedule_service(node, port_index);
    }

    /// Sends the waiting packets whose transmission starts by `now`.
    #[inline(always)]
    fn serve_port(
        &mut self,
        now: u64,
        node: usize,
        port_index: usize,
        output: &mut impl Output<P>,
    ) {
        while self.nodes[node].ports[port_index].can_dequeue(now) {
            self.serve_packet(node, port_index, output);
        }
    }

    #[inline(never)]
    fn serve_packet(&mut self, node: usize, port_index: usize, output: &mut impl Output<P>) {
        let Some((departure, mut packet)) = self.nodes[node].ports[port_index].dequeue() else {
            return;
        };
        let hop = if node < self.network.get_host_count() {
            self.leave_nic(departure, &mut packet)
        } else {
            self.leave_switch(departure, node, port_index, &packet)
        };
        self.move_packet(hop, packet, output);
    }

    #[cold]
    fn drop_packet(&mut self, reason: DropReason, packet: &Packet<P>) -> Hop {
        self.stats.count_drop(reason, packet.get_payload_len());
        Hop::End
    }

    #[inline(always)]
    fn enter_nic(&mut self, now: u64, host: usize, packet: &mut Packet<P>) -> Hop {
        let config = self.network.get_config();
        let port = &mut self.nodes[host].ports[0];
        let wire_len = packet.get_wire_len();
        if packet.get_ip_len() > config.mtu {
            return self.drop_packet(DropReason::Oversized, packet);
        }
        if port.get_queue_bytes(now, packet.header.tos) + wire_len > config.nic.tx_queue_bytes {
            return self.drop_packet(DropReason::TxQueueFull, packet);
        }
        self.stats.sent_packets += 1;
        self.stats.sent_wire_bytes += wire_len;
        packet.source_host = host as u16;
        if port.must_wait(now, packet.header.tos) {
            return Hop::Wait {
                arrival: now,
                node: host as u16,
                port_index: 0,
            };
        }
        let departure = port.transmit(now, packet);
        self.leave_nic(departure, packet)
    }

    #[inline(always)]
    fn leave_nic(&mut self, departure: u64, packet: &mut Packet<P>) -> Hop {
        if self.faults.has_uplink_faults() {
            return Hop::Faults { departure };
        }
        self.route_from_nic(departure, packet)
    }

    #[inline(never)]
    fn apply_uplink_faults(
        &mut self,
        departure: u64,
        packet: Packet<P>,
        output: &mut impl Output<P>,
    ) {
        let rng = &mut self.nodes[packet.get_source_host()].rng;
        let copies = self
            .faults
            .apply_uplink_faults(packet, rng, &mut self.stats);
        for (delay_ns, mut copy) in copies.into_iter().flatten() {
            let hop = self.route_from_nic(departure + delay_ns, &mut copy);
            self.move_packet(hop, copy, output);
        }
    }

    #[inline(always)]
    fn route_from_nic(&mut self, departure: u64, packet: &mut Packet<P>) -> Hop {
        let network = &self.network;
        let topology = network.get_topology();
        let host = packet.get_source_host();
        let (source, destination) = (*packet.header.source.ip(), *packet.header.destination.ip());
        let bypasses_middleboxes =
            !self.is_firewall_global && network.is_inside(source) == network.is_inside(destination);
        let mut delay_ns = topology.get_uplink_delay_ns();
        let target = match network
            .find_host(destination)
            .filter(|_| bypasses_middleboxes)
        {
            Some(destination_host) if self.faults.is_partitioned(host, destination_host) => {
                return self.drop_packet(DropReason::Partitioned, packet);
            }
            Some(destination_host) => {
                packet.destination_host = destination_host as u16;
                topology.host_count + network.get_rack(host)
            }
            None => {
                if topology.rack_count > 1 {
                    delay_ns /= 2;
                }
                topology.get_middlebox_node()
            }
        };
        Hop::Node {
            arrival: departure + delay_ns,
            origin: host as u16,
            target: target as u16,
        }
    }

    /// Returns whether `packet` continues. Sends on any other packet that the middleboxes emit.
    #[inline(always)]
    fn cross_middleboxes(
        &mut self,
        now: u64,
        packet: &mut Packet<P>,
        output: &mut impl Output<P>,
    ) -> bool {
        let middleboxes = self
            .middleboxes
            .as_mut()
            .expect("the transit is for this partition");
        let extra = &mut self.middlebox_output;
        let continues = middleboxes.process(now, packet, &self.faults, &mut self.stats, extra);
        if !continues {
            self.flush_middlebox_output(now, output);
        }
        continues
    }

    #[inline(never)]
    fn flush_middlebox_output(&mut self, now: u64, output: &mut impl Output<P>) {
        let mut packets = std::mem::take(&mut self.middlebox_output);
        for mut packet in packets.drain(..) {
            let hop = match self.network.get_topology() {
                &Topology {
                    rack_count: 1,
                    host_count,
                    ..
                } => self.enter_switch(now, host_count, &mut packet),
                _ => self.leave_middleboxes(now, &packet),
            };
            self.move_packet(hop, packet, output);
        }
        self.middlebox_output = packets;
    }

    #[inline]
    fn leave_middleboxes(&self, now: u64, packet: &Packet<P>) -> Hop {
        let topology = self.network.get_topology();
        Hop::Node {
            arrival: now + topology.get_uplink_delay_ns().div_ceil(2),
            origin: topology.get_middlebox_node() as u16,
            target: (topology.host_count + self.network.get_rack(packet.get_source_host())) as u16,
        }
    }

    #[inline(always)]
    fn enter_switch(&mut self, now: u64, node: usize, packet: &mut Packet<P>) -> Hop {
        let topology = self.network.get_topology();
        let Node {
            ports,
            buffer,
            hash_seed,
            ..
        } = &mut self.nodes[node];
        let switch_index = node - topology.host_count;
        let (rack, rack_port) = topology.locations[usize::from(packet.destination_host)];
        let port_index = if switch_index == usize::from(rack) {
            usize::from(rack_port)
        } else if switch_index < topology.rack_count {
            topology.config.rack_size + hash_flow(&packet.header, *hash_seed, topology.spine_count)
        } else {
            usize::from(rack)
        };
        if !buffer.admit(now, ports, port_index, packet, &mut self.stats) {
            return Hop::End;
        }
        let port = &mut ports[port_index];
        if port.must_wait(now, packet.header.tos) {
            return Hop::Wait {
                arrival: now,
                node: node as u16,
                port_index: port_index as u16,
            };
        }
        let departure = port.transmit(now, packet);
        self.leave_switch(departure, node, port_index, packet)
    }

    #[inline(always)]
    fn leave_switch(
        &mut self,
        departure: u64,
        node: usize,
        port_index: usize,
        packet: &Packet<P>,
    ) -> Hop {
        let topology = self.network.get_topology();
        let first_spine = topology.host_count + topology.rack_count;
        let target = if node >= first_spine {
            topology.host_count + port_index
        } else if let Some(spine) = port_index.checked_sub(topology.config.rack_size) {
            first_spine + spine
        } else if self.faults.draw_downlink_loss(&mut self.nodes[node].rng) {
            return self.drop_packet(DropReason::Loss, packet);
        } else {
            self.stats.delivered_packets += 1;
            self.stats.delivered_wire_bytes += packet.get_wire_len();
            return Hop::Host {
                arrival: departure + topology.get_downlink_delay_ns(),
            };
        };
        let arrival = departure + topology.get_hop_delay_ns();
        Hop::Node {
            arrival,
            origin: node as u16,
            target: target as u16,
        }
    }
}
