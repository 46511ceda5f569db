//! A shard's side of the network: the peers' NICs, the middleboxes, and the hash and the rules of host 0's NIC.

use std::borrow::Cow;

use rustc_hash::FxHashMap;
use tframe_fabric::{Checksum, Header, MAX_HEADER_LEN, MiddleboxPath, Packet, segment_packet};
use tframe_io::RuleKey;
use tframe_proto::wire::starts_with_offer;

use super::Shared;
use super::channel::{Descriptor, Producer};
use super::rules::RuleChange;
use crate::device_filter::{is_framed, reaches_device};
use crate::emulator::EmulatorResult;
use crate::rate::PacketSink;
use crate::vhost::ETHERNET_HEADER;

/// Bounds the search for traced messages, some of which are refused or divided among segments.
const MAX_TRACED_MESSAGES: usize = 8;

pub(super) struct ShardPort<'a> {
    shared: &'a Shared,
    middleboxes: MiddleboxPath,
    /// Indexed by downlink thread. Thread `i` serves the receive queues that equal `i` modulo their number.
    producers: Vec<Producer>,
    /// The receive queue of each of the peers' flows that has a rule.
    rules: FxHashMap<RuleKey, usize>,
    /// The peer that sends now, and the time.
    sender: (u32, u64),
    buffer: Vec<u8>,
    /// The senders and stamps of the traced messages that are not yet in a packet.
    traced_messages: Vec<(u32, u64)>,
    /// Only its drops and firewall counters are used.
    pub result: EmulatorResult,
}

impl<'a> ShardPort<'a> {
    pub fn new(shared: &'a Shared, producers: Vec<Producer>, seed: u64) -> Self {
        Self {
            shared,
            middleboxes: MiddleboxPath::new(&shared.network, seed),
            producers,
            rules: FxHashMap::default(),
            sender: (0, 0),
            buffer: Vec::new(),
            traced_messages: Vec::new(),
            result: EmulatorResult::default(),
        }
    }

    /// Attributes the following packets to `peer`, and dates them at `now_ns`.
    #[inline]
    pub fn select_sender(&mut self, peer: u32, now_ns: u64) {
        self.sender = (peer, now_ns);
    }

    pub fn change_rule(&mut self, (flow, queue): RuleChange) {
        match queue {
            Some(queue) => self.rules.insert(flow, queue),
            None => self.rules.remove(&flow),
        };
    }

    /// Marks the next packet of `peer` that contains the label with `stamp`, or with TLS, any payload.
    pub fn trace_message(&mut self, peer: u32, stamp: u64) {
        if self.traced_messages.len() == MAX_TRACED_MESSAGES {
            self.traced_messages.remove(0);
        }
        self.traced_messages.push((peer, stamp));
    }

    /// Segments a packet of the selected sender, and passes each segment to the thread of its receive queue.
    #[inline]
    pub fn send_burst(&mut self, header: Header, payload: &[u8], segment_size: Option<u16>) {
        let (shared, (peer, time_ns)) = (self.shared, self.sender);
        let crosses_middleboxes = self.middleboxes.applies_to(shared.get_network_index(peer));
        let burst = Packet::new(header, Cow::from(payload));
        segment_packet(burst, segment_size.map_or(0, usize::from), |segment| {
            let (mut header, payload) = (segment.header, &*segment.payload);
            if crosses_middleboxes {
                let (now_ns, stats) = (time_ns - shared.epoch_ns, &mut self.result.stats);
                match self
                    .middleboxes
                    .process_segment(now_ns, header, payload.len(), stats)
                {
                    Some(rewritten) => header = rewritten,
                    None => return,
                }
            }
            let is_in_segment = |&mut (sender, stamp): &mut (u32, u64)| {
                sender == peer
                    && match shared.authenticator {
                        // An engine sends its short messages first, unless their window is full.
                        Some(_) => !payload.is_empty(),
                        None => memchr::memmem::find(payload, &stamp.to_le_bytes()).is_some(),
                    }
            };
            let traced_message = self.traced_messages.extract_if(.., is_in_segment).last();
            let rss = shared.network.get_rss();
            let queue = match self
                .rules
                .get(&(header.source.into(), header.destination.port()))
            {
                Some(&queue) => queue,
                None => rss.get_queue(rss.get_hash(header.source, header.destination)),
            };
            let thread_count = self.producers.len();
            let Some(bytes) = self.producers[queue % thread_count].push_packet(Descriptor {
                time_ns,
                length: (header.get_len() + payload.len()) as u32,
                target: (queue / thread_count) as u16,
                traced_stamp: traced_message.map_or(0, |(_, stamp)| stamp),
                ..Descriptor::default()
            }) else {
                return self.result.overload_drops += 1;
            };
            let mut buffer = [0; MAX_HEADER_LEN];
            let (head, body) = bytes.split_at_mut(header.write(payload.len(), &mut buffer));
            head.copy_from_slice(&buffer[..head.len()]);
            body.copy_from_slice(payload);
        });
    }

    #[inline]
    pub fn publish_packets(&mut self) {
        self.producers
            .iter_mut()
            .for_each(Producer::publish_packets);
    }

    /// Takes a packet from host 0, and calls `deliver` with what reaches the peer's engine. A burst
    /// arrives whole, as after receive coalescing, unless the middleboxes have rewritten its segments.
    #[inline]
    pub fn receive_burst(
        &mut self,
        now_ns: u64,
        descriptor: Descriptor,
        bytes: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) {
        let shared = self.shared;
        let Ok((header, range)) = Header::parse(bytes, Checksum::Offloaded) else {
            return;
        };
        let mut dispatch_packet = |header: &Header, bytes: &[u8]| {
            let payload = &bytes[header.get_len()..];
            if !is_framed(header) || starts_with_offer(payload) {
                // The kernel counts the frames that it refuses.
                let _ = shared
                    .kernel
                    .send(&[&ETHERNET_HEADER, bytes].concat(), None, true);
            }
            if reaches_device(header, payload) {
                deliver(bytes);
            }
        };
        if !(self.middleboxes).applies_to(shared.get_network_index(descriptor.target.into())) {
            return dispatch_packet(&header, &bytes[..range.end]);
        }
        let burst = Packet::new(header, Cow::from(&bytes[range]));
        segment_packet(burst, descriptor.segment_size.into(), |mut segment| {
            let (now_ns, length) = (now_ns - shared.epoch_ns, segment.get_payload_len());
            let stats = &mut self.result.stats;
            if let Some(header) =
                self.middleboxes
                    .process_segment(now_ns, segment.header, length, stats)
            {
                segment.header = header;
                self.buffer.clear();
                segment.append_to(&mut self.buffer, Checksum::Offloaded);
                dispatch_packet(&header, &self.buffer);
            }
        });
    }
}

impl PacketSink for ShardPort<'_> {
    #[inline]
    fn has_capacity(&mut self) -> bool {
        self.producers.iter_mut().all(Producer::has_capacity)
    }

    #[inline]
    fn send_packet(&mut self, packet: tframe_proto::Packet<'_>) {
        let header =
            Header::parse_headers(packet.headers).expect("an engine writes valid IPv4 headers");
        self.send_burst(header, packet.payload.as_slice(), packet.segment_size);
    }
}
