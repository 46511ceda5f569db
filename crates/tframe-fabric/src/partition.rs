//! The event loop that moves packets through NICs, middleboxes and switches.
//!
//! A packet costs one event per switch, and one more if it crosses the middleboxes of a network
//! with several racks. The middleboxes add no delay: they sit halfway along the fixed delay from
//! the sender's NIC to its rack switch.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;

use crate::event_queue::{Event, EventQueue, get_time};
use crate::faults::Faults;
use crate::middlebox::Middleboxes;
use crate::network::Topology;
use crate::port::Port;
use crate::switch::{SharedBuffer, hash_flow};
use crate::{Change, DropReason, Network, Packet, Payload, Scope, Stage, Stats, segment_packet};

// The lower half of an event holds the origin node, its sequence number and a reference. The
// first two order simultaneous events in the same way in every layout and on any thread.
const NODE_SHIFT: u32 = 50;
const SEQUENCE_SHIFT: u32 = 28;
const SEQUENCE_MASK: u32 = (1 << (NODE_SHIFT - SEQUENCE_SHIFT)) - 1;
/// Set if the reference is a port of the origin node to serve. Otherwise it is a packet's slot.
const SERVICE_BIT: u64 = 1 << (SEQUENCE_SHIFT - 1);

/// A packet that reaches a host.
#[derive(Debug)]
pub struct Delivery<P = Bytes> {
    /// When it enters the receive queue. This never decreases for one host.
    pub time_ns: u64,
    /// The receiving host.
    pub host: usize,
    /// The RSS queue.
    pub queue: usize,
    /// The RSS hash.
    pub hash: u32,
    /// The packet.
    pub packet: Packet<P>,
}

/// A packet on its way to another partition.
#[derive(Debug)]
pub struct Transit<P = Bytes> {
    time_ns: u64,
    sequence: u32,
    origin: u16,
    packet: Packet<P>,
}

impl<P> Transit<P> {
    /// Returns when it arrives.
    pub fn get_time_ns(&self) -> u64 {
        self.time_ns
    }
}

/// Where a partition writes.
pub trait Output<P = Bytes> {
    /// Takes a packet for a host, ahead of its time.
    fn deliver(&mut self, delivery: Delivery<P>);

    /// Takes a packet for [`Partition::receive`] of the partition with index `partition`.
    fn forward(&mut self, partition: usize, transit: Transit<P>);
}

/// An [`Output`] that collects.
#[derive(Debug)]
pub struct Outbox<P = Bytes> {
    /// Packets for hosts.
    pub deliveries: Vec<Delivery<P>>,
    /// Packets for other partitions, with the partition's index.
    pub transits: Vec<(usize, Transit<P>)>,
}

impl<P> Default for Outbox<P> {
    fn default() -> Self {
        Self {
            deliveries: Vec::new(),
            transits: Vec::new(),
        }
    }
}

impl<P> Output<P> for Outbox<P> {
    #[inline]
    fn deliver(&mut self, delivery: Delivery<P>) {
        self.deliveries.push(delivery);
    }

    #[inline]
    fn forward(&mut self, partition: usize, transit: Transit<P>) {
        self.transits.push((partition, transit));
    }
}

/// A NIC (one port), a switch, or the middleboxes (no port).
struct Node<P> {
    /// A rack switch has its hosts' ports first, then one per spine. A spine has one per rack.
    ports: Vec<Port<P>>,
    buffer: SharedBuffer,
    sequence: u32,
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
    events: EventQueue,
    /// Each packet that has an event.
    slots: Vec<Option<Packet<P>>>,
    free_slots: Vec<u32>,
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
                    sequence: 0,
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
            events: EventQueue::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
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
        mut packet: Packet<P>,
        segment_size: Option<u16>,
        output: &mut impl Output<P>,
    ) {
        self.apply_changes(time);
        packet.source_host = host as u16;
        self.serve_port(time, host, 0, output);
        segment_packet(packet, segment_size.map_or(0, usize::from), |segment| {
            let config = self.network.get_config();
            let wire_len = segment.get_wire_len();
            let queue_bytes = self.nodes[host].ports[0].get_queue_bytes(time, segment.header.tos);
            if segment.get_ip_len() > config.mtu {
                self.count_drop(DropReason::Oversized, segment.get_payload_len());
            } else if queue_bytes + wire_len > config.nic.tx_queue_bytes {
                self.count_drop(DropReason::TxQueueFull, segment.get_payload_len());
            } else {
                self.stats.sent_packets += 1;
                self.stats.sent_wire_bytes += wire_len;
                if let Some((departure, segment)) = self.transmit(time, host, 0, segment) {
                    self.leave_nic(departure, segment, output);
                }
            }
        });
    }

    /// Takes a packet that another partition forwarded. The order of calls has no effect.
    #[inline]
    pub fn receive(&mut self, transit: Transit<P>) {
        let entry = Some(transit.packet);
        let slot = match self.free_slots.pop() {
            Some(slot) => {
                self.slots[slot as usize] = entry;
                u64::from(slot)
            }
            None => {
                self.slots.push(entry);
                assert!(
                    self.slots.len() as u64 <= SERVICE_BIT,
                    "more than 2^27 packets in flight"
                );
                self.slots.len() as u64 - 1
            }
        };
        let order =
            u64::from(transit.origin) << NODE_SHIFT | u64::from(transit.sequence) << SEQUENCE_SHIFT;
        self.events
            .push(Event::from(transit.time_ns) << 64 | Event::from(order | slot));
    }

    /// Runs every event whose time is before `until`.
    pub fn advance(&mut self, until: u64, output: &mut impl Output<P>) {
        let middlebox_node = self.network.get_topology().get_middlebox_node();
        while let Some(event) = self.events.pop_before(until) {
            let now = get_time(event);
            self.apply_changes(now);
            let reference = (event as u64 & (SERVICE_BIT - 1)) as usize;
            if event as u64 & SERVICE_BIT != 0 {
                let node = (event as u64 >> NODE_SHIFT) as usize;
                self.nodes[node].ports[reference].handle_service_event();
                self.serve_port(now, node, reference, output);
                self.schedule_service(node, reference);
                continue;
            }
            let packet = self.slots[reference]
                .take()
                .expect("an event owns its slot");
            self.free_slots.push(reference as u32);
            let target = usize::from(packet.next_node);
            if target == middlebox_node {
                self.cross_middleboxes(now, packet, output);
            } else {
                self.enter_switch(now, target, packet, output);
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
        self.events.get_next_time()
    }

    /// Returns how long after `time` a host's NIC will have sent all that it holds.
    pub fn get_tx_backlog_ns(&self, host: usize, time: u64) -> u64 {
        self.nodes[host].ports[0].get_backlog_ns(time)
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

    /// Returns the packet and its departure time, unless it has to wait in the port's queue.
    #[inline]
    fn transmit(
        &mut self,
        now: u64,
        node: usize,
        port_index: usize,
        mut packet: Packet<P>,
    ) -> Option<(u64, Packet<P>)> {
        let port = &mut self.nodes[node].ports[port_index];
        if port.must_wait(now, packet.header.tos) {
            port.enqueue(now, packet);
            self.schedule_service(node, port_index);
            return None;
        }
        Some((port.transmit(now, &mut packet), packet))
    }

    fn schedule_service(&mut self, node: usize, port_index: usize) {
        if let Some(time) = self.nodes[node].ports[port_index].request_service() {
            let reference = (node as u64) << NODE_SHIFT | SERVICE_BIT | port_index as u64;
            self.events
                .push(Event::from(time) << 64 | Event::from(reference));
        }
    }

    /// Sends the waiting packets whose transmission starts by `now`.
    #[inline]
    fn serve_port(
        &mut self,
        now: u64,
        node: usize,
        port_index: usize,
        output: &mut impl Output<P>,
    ) {
        while let Some((departure, packet)) = self.nodes[node].ports[port_index].dequeue(now) {
            if node < self.network.get_host_count() {
                self.leave_nic(departure, packet, output);
            } else {
                self.leave_switch(departure, node, port_index, packet, output);
            }
        }
    }

    #[inline]
    fn leave_nic(&mut self, departure: u64, packet: Packet<P>, output: &mut impl Output<P>) {
        if !self.faults.has_uplink_faults() {
            return self.route_from_nic(departure, packet, output);
        }
        let rng = &mut self.nodes[packet.get_source_host()].rng;
        let copies = self
            .faults
            .apply_uplink_faults(packet, rng, &mut self.stats);
        for (delay_ns, copy) in copies.into_iter().flatten() {
            self.route_from_nic(departure + delay_ns, copy, output);
        }
    }

    #[inline]
    fn route_from_nic(
        &mut self,
        departure: u64,
        mut packet: Packet<P>,
        output: &mut impl Output<P>,
    ) {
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
                return self.count_drop(DropReason::Partitioned, packet.get_payload_len());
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
        self.dispatch(departure + delay_ns, host, target, packet, output);
    }

    #[inline]
    fn cross_middleboxes(&mut self, now: u64, mut packet: Packet<P>, output: &mut impl Output<P>) {
        let middleboxes = self
            .middleboxes
            .as_mut()
            .expect("the transit is for this partition");
        let extra = &mut self.middlebox_output;
        if middleboxes.process(now, &mut packet, &self.faults, &mut self.stats, extra) {
            return self.leave_middleboxes(now, packet, output);
        }
        let mut extra = std::mem::take(extra);
        extra
            .drain(..)
            .for_each(|packet| self.leave_middleboxes(now, packet, output));
        self.middlebox_output = extra;
    }

    #[inline]
    fn leave_middleboxes(&mut self, now: u64, packet: Packet<P>, output: &mut impl Output<P>) {
        let topology = self.network.get_topology();
        let switch = topology.host_count + self.network.get_rack(packet.get_source_host());
        if topology.rack_count == 1 {
            return self.enter_switch(now, switch, packet, output);
        }
        let arrival = now + topology.get_uplink_delay_ns().div_ceil(2);
        self.dispatch(
            arrival,
            topology.get_middlebox_node(),
            switch,
            packet,
            output,
        );
    }

    #[inline]
    fn enter_switch(
        &mut self,
        now: u64,
        node: usize,
        mut packet: Packet<P>,
        output: &mut impl Output<P>,
    ) {
        let topology = self.network.get_topology();
        let switch_index = node - topology.host_count;
        let (rack, rack_port) = topology.locations[usize::from(packet.destination_host)];
        let port_index = if switch_index == usize::from(rack) {
            usize::from(rack_port)
        } else if switch_index < topology.rack_count {
            let spine = hash_flow(
                &packet.header,
                self.nodes[node].hash_seed,
                topology.spine_count,
            );
            topology.config.rack_size + spine
        } else {
            usize::from(rack)
        };
        self.serve_port(now, node, port_index, output);
        let Node { ports, buffer, .. } = &mut self.nodes[node];
        if buffer.admit(now, ports, port_index, &mut packet, &mut self.stats)
            && let Some((departure, packet)) = self.transmit(now, node, port_index, packet)
        {
            self.leave_switch(departure, node, port_index, packet, output);
        }
    }

    #[inline]
    fn leave_switch(
        &mut self,
        departure: u64,
        node: usize,
        port_index: usize,
        packet: Packet<P>,
        output: &mut impl Output<P>,
    ) {
        let topology = self.network.get_topology();
        let first_spine = topology.host_count + topology.rack_count;
        let target = if node >= first_spine {
            topology.host_count + port_index
        } else if let Some(spine) = port_index.checked_sub(topology.config.rack_size) {
            first_spine + spine
        } else if self.faults.draw_downlink_loss(&mut self.nodes[node].rng) {
            return self.count_drop(DropReason::Loss, packet.get_payload_len());
        } else {
            self.stats.delivered_packets += 1;
            self.stats.delivered_wire_bytes += packet.get_wire_len();
            let hash = topology
                .rss
                .get_hash(packet.header.source, packet.header.destination);
            return output.deliver(Delivery {
                time_ns: departure + topology.get_downlink_delay_ns(),
                host: usize::from(packet.destination_host),
                queue: topology.rss.get_queue(hash),
                hash,
                packet,
            });
        };
        self.dispatch(
            departure + topology.get_hop_delay_ns(),
            node,
            target,
            packet,
            output,
        );
    }

    #[inline]
    fn dispatch(
        &mut self,
        time_ns: u64,
        origin: usize,
        target: usize,
        mut packet: Packet<P>,
        output: &mut impl Output<P>,
    ) {
        let sequence = (self.nodes[origin].sequence + 1) & SEQUENCE_MASK;
        self.nodes[origin].sequence = sequence;
        packet.next_node = target as u16;
        let transit = Transit {
            time_ns,
            sequence,
            origin: origin as u16,
            packet,
        };
        match self.node_partitions[target] {
            partition if partition == self.index => self.receive(transit),
            partition => output.forward(usize::from(partition), transit),
        }
    }
}
