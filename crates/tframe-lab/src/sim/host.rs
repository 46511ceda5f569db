//! A machine: one link and the endpoints that share it.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use tframe_fabric::{Coalescer, Delivery, Header, Network, Packet, Partition};
use tframe_proto::Nanos;

use super::endpoint::{Endpoint, Program, get_port_owner};
use super::host_filter::HostFilter;
use super::runner::Outbox;

/// Payloads are cut from buffers of this size, which spares an allocation per packet.
const ARENA_BYTES: usize = 16 << 10;

/// A shard's part of the network, and buffers that its hosts use in turn.
pub(super) struct Scratch {
    pub partition: Partition,
    pub outbox: Outbox,
    pub coalescer: Coalescer<Bytes>,
    pub packet_buffer: Vec<u8>,
    arena: BytesMut,
    /// Time that the NIC's transmit queue holds, less one full burst.
    max_backlog_ns: Nanos,
}

impl Scratch {
    pub fn new(network: &Network, partition: Partition, outbox: Outbox) -> Self {
        let config = network.get_config();
        let queue_bytes = (config.nic.tx_queue_bytes as f64 - 70_000.0).max(1500.0);
        Self {
            partition,

            outbox,
            coalescer: Coalescer::new(config.nic.receive_offload),
            packet_buffer: Vec::new(),
            arena: BytesMut::new(),
            max_backlog_ns: (queue_bytes * 8.0 / config.link_gbps) as Nanos,
        }
    }
}

/// If present, it gets a line for each packet that the host sends or receives.
type PacketLog = Option<Vec<(Nanos, String)>>;

/// A packet that a core hands to the NIC at `time`.
struct Departure {
    time: Nanos,
    packet: Packet,
    segment_size: Option<u16>,
}

/// A host's network card, as its endpoints use it.
pub(super) struct Nic<'a> {
    host: usize,
    departures: &'a mut VecDeque<Departure>,
    packet_log: &'a mut PacketLog,
    filter: &'a mut HostFilter,
    pub scratch: &'a mut Scratch,
}

impl Nic<'_> {
    /// Queues a packet. A core runs ahead of the host's other cores, so the packet waits here
    /// until they have caught up with `time`.
    pub fn send_packet(
        &mut self,
        time: Nanos,
        header: Header,
        payload: Bytes,
        segment_size: Option<u16>,
    ) {
        let mut departure = Departure {
            time,
            packet: Packet::new(header, payload),
            segment_size,
        };
        if !self
            .filter
            .filter_outgoing(time, &mut departure.packet.header)
        {
            return self.log_packet(time, "loses", &departure.packet);
        }
        self.log_packet(time, "sends", &departure.packet);
        let previous = self.departures.iter().rposition(|other| other.time <= time);
        let index = previous.map_or(0, |index| index + 1);
        self.departures.insert(index, departure);
    }

    fn log_packet(&mut self, time: Nanos, verb: &str, packet: &Packet) {
        let Some(log) = self.packet_log else { return };
        let Header {
            source,
            destination,
            seq,
            ack,
            window,
            ..
        } = packet.header;
        let flags: String = ("FSRP.".chars().zip(0..))
            .filter_map(|(letter, bit)| packet.header.has_flag(1 << bit).then_some(letter))
            .collect();
        let kinds: Vec<u8> = packet.header.options.iter().map(|(kind, _)| kind).collect();
        let (host, length) = (self.host, packet.get_payload_len());
        let start = &packet.payload[..length.min(24)];
        log.push((time, format!("  host {host} {verb} {source} > {destination} [{flags}] seq {seq} ack {ack} window {window:#x} options {kinds:?} length {length} {:02x}", start.iter().format(""))));
    }

    pub fn has_capacity(&self, time: Nanos) -> bool {
        let backlog_ns = self.scratch.partition.get_tx_backlog_ns(self.host, time);
        backlog_ns < self.scratch.max_backlog_ns && self.departures.len() < 64
    }

    pub fn copy_payload(&mut self, bytes: &[u8]) -> Bytes {
        let arena = &mut self.scratch.arena;
        if bytes.is_empty() {
            return Bytes::new();
        }
        if arena.capacity() < bytes.len() {
            *arena = BytesMut::with_capacity(bytes.len().max(ARENA_BYTES));
        }
        arena.extend_from_slice(bytes);
        arena.split().freeze()
    }

    /// Passes the packets queued for times before `end` to the network.
    fn release_departures(&mut self, end: Nanos) {
        while let Some(next) = self.departures.pop_front_if(|next| next.time < end) {
            let Scratch {
                partition, outbox, ..
            } = self.scratch;
            partition.send(next.time, self.host, next.packet, next.segment_size, outbox);
        }
    }
}

pub(super) struct Host<P> {
    index: usize,
    pub endpoints: Vec<Endpoint<P>>,
    /// Packets that will arrive, in time order.
    arrivals: VecDeque<Delivery>,
    departures: VecDeque<Departure>,
    pub packet_log: PacketLog,
    pub filter: HostFilter,
}

impl<P: Program> Host<P> {
    pub fn new(index: usize, endpoints: Vec<Endpoint<P>>) -> Self {
        Self {
            index,
            endpoints,
            arrivals: VecDeque::new(),
            departures: VecDeque::new(),
            packet_log: None,
            filter: HostFilter::default(),
        }
    }

    pub fn push_delivery(&mut self, delivery: Delivery) {
        self.arrivals.push_back(delivery);
    }

    pub fn is_done(&self) -> bool {
        self.endpoints.iter().all(Endpoint::is_done)
    }

    /// Runs every event before `end` and returns the time of the next.
    pub fn run_until(&mut self, end: Nanos, scratch: &mut Scratch) -> Nanos {
        let mut nic = Nic {
            host: self.index,
            departures: &mut self.departures,
            packet_log: &mut self.packet_log,
            filter: &mut self.filter,
            scratch,
        };
        loop {
            let (step_time, index) = (self.endpoints.iter().map(Endpoint::get_next_time))
                .zip(0..)
                .min()
                .expect("a host has an endpoint");
            let is_due = |next: &mut Delivery| next.time_ns <= step_time.min(end - 1);
            if let Some(mut delivery) = self.arrivals.pop_front_if(is_due) {
                if !nic
                    .filter
                    .filter_incoming(delivery.time_ns, &mut delivery.packet.header)
                {
                    nic.log_packet(delivery.time_ns, "loses", &delivery.packet);
                    continue;
                }
                nic.log_packet(delivery.time_ns, "receives", &delivery.packet);
                let index = get_port_owner(
                    delivery.packet.header.destination.port(),
                    self.endpoints.len(),
                );
                self.endpoints[index].receive_packet(delivery, &mut nic);
            } else if step_time < end {
                nic.release_departures(step_time + 1);
                self.endpoints[index].run_step(step_time, &mut nic);
            } else {
                nic.release_departures(end);
                let arrival_time = self.arrivals.front().map(|next| next.time_ns);
                let departure_time = nic.departures.front().map(|next| next.time);
                let times = [arrival_time, departure_time].into_iter().flatten();
                return times.fold(step_time, Nanos::min);
            }
        }
    }
}
