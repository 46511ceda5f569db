//! GRO and LRO.

use bytes::Bytes;

use crate::flags::{CWR, FIN, PSH, RST, SYN, URG};
use crate::{Checksum, Header, Packet, Payload, Protocol, ReceiveOffload, options};

/// Linux holds eight flows per hash bucket and has eight buckets.
const MAX_HELD_FLOWS: usize = 64;
const MAX_IP_LEN: usize = 65_535;

/// One or more consecutive segments that reach the host as one packet.
#[derive(Debug)]
pub struct Burst<P = Bytes> {
    /// The headers of the merged packet.
    pub header: Header,
    /// The payload of each segment.
    pub payloads: Vec<P>,
    /// The sum of the payloads' sizes.
    pub payload_len: usize,
    /// The size of the first payload.
    pub segment_size: usize,
    /// The IP identification's increment per segment, known from the second segment on.
    ip_id_step: u16,
}

impl<P: Payload> Burst<P> {
    /// Returns the segment size if several segments were merged.
    pub fn get_segment_size(&self) -> Option<u16> {
        (self.payloads.len() > 1).then_some(self.segment_size as u16)
    }

    /// Appends the whole IP packet to `output`.
    pub fn append_to(&self, output: &mut Vec<u8>, checksum: Checksum) {
        self.header
            .append_packet(&self.payloads, self.payload_len, output, checksum);
    }

    fn can_append(&self, packet: &Packet<P>, mode: ReceiveOffload) -> bool {
        let (first, next) = (&self.header, &packet.header);
        let len = packet.get_payload_len();
        let is_consecutive = len > 0
            && next.seq == first.seq.wrapping_add(self.payload_len as u32)
            && self.payload_len + packet.get_ip_len() <= MAX_IP_LEN
            && (first.flags ^ next.flags) & !(CWR | FIN | PSH) == 0
            && !next.has_flag(CWR);
        if mode == ReceiveOffload::Lro {
            return is_consecutive && first.get_len() == next.get_len() && is_lro_candidate(next);
        }
        let ip_id_offset = next.ip_id.wrapping_sub(first.ip_id);
        let is_ip_id_regular = match self.payloads.len() {
            1 => ip_id_offset <= 1,
            count => ip_id_offset == self.ip_id_step * count as u16,
        };
        is_consecutive
            && is_ip_id_regular
            && len <= self.segment_size
            && (
                first.ack,
                first.window,
                first.tos,
                first.ttl,
                first.dont_fragment,
            ) == (
                next.ack,
                next.window,
                next.tos,
                next.ttl,
                next.dont_fragment,
            )
            && first.options == next.options
    }

    fn append(&mut self, packet: Packet<P>) {
        if self.payloads.len() == 1 {
            self.ip_id_step = packet.header.ip_id.wrapping_sub(self.header.ip_id);
        }
        self.header.flags |= packet.header.flags & (FIN | PSH);
        // GRO merges only when these are equal already.
        self.header.ack = packet.header.ack;
        self.header.window = packet.header.window;
        self.header.options = packet.header.options;
        self.payload_len += packet.get_payload_len();
        self.payloads.push(packet.payload);
    }
}

fn is_lro_candidate(header: &Header) -> bool {
    header
        .options
        .iter()
        .all(|(kind, _)| kind == options::TIMESTAMP)
}

/// Merges the segments of one poll of one receive queue.
#[derive(Debug)]
pub struct Coalescer<P = Bytes> {
    mode: ReceiveOffload,
    /// At most one burst per flow, oldest first.
    held: Vec<Burst<P>>,
    spare_payload_lists: Vec<Vec<P>>,
}

impl<P: Payload> Coalescer<P> {
    /// Returns a coalescer that holds nothing.
    pub fn new(mode: ReceiveOffload) -> Self {
        Self {
            mode,
            held: Vec::new(),
            spare_payload_lists: Vec::new(),
        }
    }

    /// Takes a received packet and emits the bursts that it completes.
    pub fn push(&mut self, packet: Packet<P>, emit: &mut impl FnMut(&Burst<P>)) {
        let header = &packet.header;
        let len = packet.get_payload_len();
        let ends_burst = len == 0
            || header.protocol != Protocol::Tcp
            || match self.mode {
                ReceiveOffload::Gro => header.has_flag(URG | PSH | RST | SYN | FIN),
                ReceiveOffload::Lro => {
                    header.has_flag(URG | RST | SYN | FIN) || !is_lro_candidate(header)
                }
                ReceiveOffload::Off => true,
            };
        let held_index = self.held.iter().position(|burst| {
            (
                burst.header.source,
                burst.header.destination,
                burst.header.protocol,
            ) == (header.source, header.destination, header.protocol)
        });
        if let Some(index) = held_index {
            let burst = &mut self.held[index];
            if burst.can_append(&packet, self.mode) {
                burst.append(packet);
                if ends_burst || (self.mode == ReceiveOffload::Gro && len < burst.segment_size) {
                    self.release(index, emit);
                }
                return;
            }
            self.release(index, emit);
        }
        let mut payloads = self.spare_payload_lists.pop().unwrap_or_default();
        payloads.push(packet.payload);
        let header = packet.header;
        let burst = Burst {
            header,
            payloads,
            payload_len: len,
            segment_size: len,
            ip_id_step: 0,
        };
        if ends_burst {
            return self.emit_burst(burst, emit);
        }
        if self.held.len() == MAX_HELD_FLOWS {
            self.release(0, emit);
        }
        self.held.push(burst);
    }

    /// Emits every held burst, as the end of a poll does.
    pub fn flush(&mut self, emit: &mut impl FnMut(&Burst<P>)) {
        let mut held = std::mem::take(&mut self.held);
        held.drain(..)
            .for_each(|burst| self.emit_burst(burst, emit));
        self.held = held;
    }

    fn release(&mut self, index: usize, emit: &mut impl FnMut(&Burst<P>)) {
        let burst = self.held.remove(index);
        self.emit_burst(burst, emit);
    }

    #[inline]
    fn emit_burst(&mut self, mut burst: Burst<P>, emit: &mut impl FnMut(&Burst<P>)) {
        emit(&burst);
        burst.payloads.clear();
        self.spare_payload_lists.push(burst.payloads);
    }
}
