//! A framed flow: one TCP 4-tuple, with correct sequence and acknowledgment numbers.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;

use super::PathLoss;
use super::receiver::Receiver;
use super::rtt::RttEstimator;
use super::sender::{Class, Content, Sender};
use super::writer::{ETHERNET_OVERHEAD_BYTES, PacketWriter};
use crate::collections::{RecordId, RecordStore};
use crate::stats::Counters;
use crate::wire::packet::{self, ACK, FIN, IpHeader, PSH, RST, SYN, Segment, TcpHeader};
use crate::wire::record::{self, AckPolicy};
use crate::wire::{MIN_SEGMENT_BYTES, SYN_WINDOW, WINDOW_SCALE, tag};
use crate::{Nanos, Output, Packet, PacketPayload};

/// Segments that start further than this from the cumulative position are dropped.
const RECEIVE_WINDOW_BYTES: u64 = 0x8000 << WINDOW_SCALE;

/// How far a RST may trail the flow. A blind one matches with a probability of about 2^-17.
const RESET_TOLERANCE_BYTES: u64 = 32 << 10;

/// The MSS to assume when a middlebox has removed the option (RFC 9293, section 3.7.1).
const DEFAULT_MSS: usize = 536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FlowKey {
    pub remote_ip: IpAddr,
    pub remote_port: u16,
    pub local_port: u16,
}

impl FlowKey {
    pub fn new(remote: SocketAddr, local_port: u16) -> Self {
        Self {
            remote_ip: remote.ip(),
            remote_port: remote.port(),
            local_port,
        }
    }

    pub fn from_segment(segment: &Segment<'_>) -> Self {
        Self {
            remote_ip: segment.get_source(),
            remote_port: segment.header.source_port,
            local_port: segment.header.destination_port,
        }
    }

    pub fn get_remote(&self) -> SocketAddr {
        SocketAddr::new(self.remote_ip, self.remote_port)
    }
}

/// Everything in an outgoing packet's headers except options.
pub struct Envelope {
    pub key: FlowKey,
    pub class: Class,
    pub identification: u16,
    pub sequence: u32,
    pub acknowledgment: u32,
    pub flags: u8,
    pub window: u16,
}

impl Envelope {
    /// Returns an RST. Its window is 0, so it also passes rules that block tagged windows.
    pub fn new_reset(key: FlowKey, sequence: u32, acknowledgment: Option<u32>) -> Self {
        let flags = if acknowledgment.is_some() {
            RST | ACK
        } else {
            RST
        };
        Self {
            key,
            class: Class::Short,
            identification: 0,
            sequence,
            acknowledgment: acknowledgment.unwrap_or(0),
            flags,
            window: 0,
        }
    }

    /// Sends one packet and returns its number of segments.
    #[inline(always)]
    pub fn send(
        &self,
        options: &[u8],
        payload: PacketPayload<'_>,
        segment_size: usize,
        writer: &mut PacketWriter<'_, impl Output>,
    ) -> usize {
        let length = payload.as_slice().len();
        let ip = IpHeader {
            source: writer.settings.source_ip,
            destination: self.key.remote_ip,
            dscp: if self.class == Class::Short {
                writer.settings.short_dscp
            } else {
                0
            },
            identification: self.identification,
        };
        let tcp = TcpHeader {
            source_port: self.key.local_port,
            destination_port: self.key.remote_port,
            sequence: self.sequence,
            acknowledgment: self.acknowledgment,
            flags: self.flags,
            window: self.window,
        };
        let mut buffer = [0; _];
        let headers = packet::write_headers(&mut buffer, &ip, &tcp, options, length);
        let is_burst = length > segment_size;
        let segment_count = if is_burst {
            length.div_ceil(segment_size)
        } else {
            1
        };
        writer.totals.packets += 1;
        writer.totals.segments += segment_count as u64;
        writer.totals.payload_bytes += length as u64;
        writer.totals.wire_bytes +=
            (length + segment_count * (headers.len() + ETHERNET_OVERHEAD_BYTES)) as u64;
        let segment_size = is_burst.then_some(segment_size as u16);
        writer.output.send_packet(Packet {
            destination: self.key.remote_ip,
            headers,
            payload,
            segment_size,
        });
        segment_count
    }

    pub fn send_empty(&self, options: &[u8], writer: &mut PacketWriter<'_, impl Output>) {
        self.send(options, PacketPayload::Records(&[]), 0, writer);
    }
}

pub struct Flow {
    pub key: FlowKey,
    /// Sequence numbers of position 0 in each direction.
    local_base: u32,
    remote_base: u32,
    identification: u16,
    /// The peer's window scale, if both SYNs had the option.
    pub window_scale: Option<u8>,
    sack_permitted: bool,
    pub sender: Sender,
    pub receiver: Receiver,
    /// The peer's segment size, from its hello.
    pub receive_segment_size: usize,
    /// Whether the peer's window field arrives unchanged, so that slots may be bound.
    pub receives_tags: bool,
    /// The engine at which the device delivers this flow's packets.
    pub arrival_engine: usize,
}

impl Flow {
    pub fn new(
        key: FlowKey,
        segment_size: usize,
        min_timeout_ns: Nanos,
        arrival_engine: usize,
        random: &mut fastrand::Rng,
    ) -> Self {
        Self {
            key,
            local_base: random.u32(..),
            remote_base: 0,
            identification: random.u16(..),
            window_scale: Some(WINDOW_SCALE),
            sack_permitted: true,
            sender: Sender::new(segment_size, min_timeout_ns, random),
            receiver: Receiver::new(),
            receive_segment_size: segment_size,
            receives_tags: false,
            arrival_engine,
        }
    }

    /// Adopts the sequence number and options of the peer's SYN or SYN-ACK.
    pub fn apply_syn(&mut self, segment: &Segment<'_>) {
        self.remote_base = segment.header.sequence.wrapping_add(1);
        self.window_scale = segment
            .get_window_scale()
            .map(|scale| scale.min(WINDOW_SCALE));
        self.sack_permitted = segment.is_sack_permitted();
        self.sender.segment_size = self
            .sender
            .segment_size
            .min(segment.get_mss().unwrap_or(DEFAULT_MSS))
            .max(MIN_SEGMENT_BYTES);
        self.set_peer_window(tag::get_usable_window(segment.header.window));
    }

    pub fn set_initial_rtt(&mut self, sample: Nanos) {
        self.sender.rtt = RttEstimator::new(sample);
    }

    fn set_peer_window(&mut self, bytes: u64) {
        self.sender.peer_window = bytes.max(4 * self.sender.segment_size as u64);
    }

    /// Returns whether `segment` repeats the SYN or SYN-ACK that opened this flow.
    pub fn is_own_syn(&self, segment: &Segment<'_>) -> bool {
        segment.header.sequence.wrapping_add(1) == self.remote_base
    }

    /// Returns whether `segment` answers this flow's SYN.
    pub fn is_syn_acknowledged(&self, segment: &Segment<'_>) -> bool {
        segment.has_flag(ACK) && segment.header.acknowledgment == self.local_base
    }

    /// Sends a SYN with `extra_flags`: ACK to answer one, and PSH for the second mark.
    pub fn send_syn(&mut self, extra_flags: u8, writer: &mut PacketWriter<'_, impl Output>) {
        let mut envelope = self.build_envelope(0, Class::Short, SYN_WINDOW);
        envelope.sequence = self.local_base.wrapping_sub(1);
        envelope.flags = SYN | extra_flags;
        let window_scale = self.window_scale.map(|_| WINDOW_SCALE);
        envelope.send_empty(
            &packet::encode_syn_options(
                self.receive_segment_size,
                window_scale,
                self.sack_permitted,
            ),
            writer,
        );
    }

    /// Returns the packets that end this flow. Linux conntrack closes an entry only on a RST that
    /// has the peer's acknowledgment number or directly follows a packet from the same side, so an
    /// ACK goes first.
    pub fn build_reset(&mut self) -> [Envelope; 2] {
        let ack = self.build_envelope(self.sender.next_position, Class::Short, 0);
        let reset = Envelope::new_reset(self.key, ack.sequence, Some(ack.acknowledgment));
        [ack, reset]
    }

    /// Returns the RST that answers a SYN-ACK.
    pub fn build_syn_reset(&self) -> Envelope {
        Envelope::new_reset(self.key, self.local_base, None)
    }

    /// Returns this side's FIN.
    pub fn build_fin(&mut self) -> Envelope {
        let mut envelope =
            self.build_envelope(self.sender.next_position, Class::Short, tag::RECORD_WINDOW);
        envelope.flags |= FIN;
        envelope
    }

    /// Returns the packet that acknowledges the peer's FIN: this side's FIN, or the last ACK if
    /// that FIN has been sent.
    pub fn build_fin_answer(&mut self, has_sent_fin: bool) -> Envelope {
        let mut envelope = self.build_fin();
        envelope.acknowledgment = envelope.acknowledgment.wrapping_add(1);
        if has_sent_fin {
            envelope.flags &= !FIN;
            envelope.sequence = envelope.sequence.wrapping_add(1);
        }
        envelope
    }

    #[inline(always)]
    fn build_envelope(&mut self, position: u64, class: Class, window: u16) -> Envelope {
        Envelope {
            key: self.key,
            class,
            identification: self.identification,
            sequence: self.local_base.wrapping_add(position as u32),
            acknowledgment: self
                .remote_base
                .wrapping_add(self.receiver.take_ack_position() as u32),
            flags: ACK | PSH,
            window,
        }
    }

    #[inline(always)]
    fn send_payload(
        &mut self,
        position: u64,
        class: Class,
        window: u16,
        payload: PacketPayload<'_>,
        segment_size: usize,
        writer: &mut PacketWriter<'_, impl Output>,
    ) {
        let segment_count =
            self.build_envelope(position, class, window)
                .send(&[], payload, segment_size, writer);
        self.identification = self.identification.wrapping_add(segment_count as u16);
    }

    /// Seals and sends records as one packet. All but the last have the same length.
    #[inline(always)]
    pub fn send_records(
        &mut self,
        now: Nanos,
        ids: &[RecordId],
        class: Class,
        key: u64,
        records: &mut RecordStore,
        writer: &mut PacketWriter<'_, impl Output>,
    ) {
        let position = self.sender.next_position;

        for &id in ids {
            let record = &mut records[id];
            let ack_policy = if self.sender.is_window_low(class) {
                AckPolicy::Immediate
            } else {
                record.ack_policy
            };
            record::seal(
                &mut record.bytes,
                0,
                ack_policy,
                key,
                self.sender.next_position,
            );
            record.first_sent_at = Some(now);
            record.last_sent_at = now;
            self.sender.push_span(
                now,
                Content::Record(id),
                record.bytes.len(),
                class,
                ack_policy,
            );
            if ids.len() > 1 {
                writer.buffer.extend_from_slice(&record.bytes);
            }
        }
        let first = &records[ids[0]].bytes;
        let mut burst = std::mem::take(writer.buffer);
        let payload = if ids.len() > 1 { &burst } else { first };
        self.send_payload(
            position,
            class,
            tag::RECORD_WINDOW,
            PacketPayload::Records(payload),
            first.len(),
            writer,
        );
        burst.clear();
        *writer.buffer = burst;
    }

    /// Sends the bytes of a long message from `offset`, a multiple of the segment size.
    pub fn send_tagged(
        &mut self,
        now: Nanos,
        slot: u8,
        offset: usize,
        data: Bytes,
        writer: &mut PacketWriter<'_, impl Output>,
    ) {
        let (position, segment_size) = (self.sender.next_position, self.sender.segment_size);
        let window = tag::encode(slot, position, offset, segment_size);
        self.sender.push_span(
            now,
            Content::Tagged {
                data: data.clone(),
                window,
            },
            data.len(),
            Class::Long,
            AckPolicy::Prompt,
        );
        self.send_payload(
            position,
            Class::Long,
            window,
            PacketPayload::Tagged(data),
            segment_size,
            writer,
        );
    }

    /// Retransmits one lost span of `class` unchanged, and returns whether there was one.
    pub fn send_repair(
        &mut self,
        now: Nanos,
        class: Class,
        max_bytes: usize,
        records: &mut RecordStore,
        writer: &mut PacketWriter<'_, impl Output>,
    ) -> bool {
        let Some(span) = self.sender.take_repair(now, class, max_bytes) else {
            return false;
        };

        writer.totals.retransmitted_bytes += span.length as u64;
        let position = span.position;
        let (window, payload) = match span.content.clone() {
            Content::Record(id) => {
                records[id].last_sent_at = now;
                (
                    tag::RECORD_WINDOW,
                    PacketPayload::Records(&records[id].bytes),
                )
            }
            Content::Tagged { data, window } => (window, PacketPayload::Tagged(data)),
        };
        self.send_payload(
            position,
            class,
            window,
            payload,
            self.sender.segment_size,
            writer,
        );
        true
    }

    #[inline]
    pub fn send_due_acks(&mut self, now: Nanos, writer: &mut PacketWriter<'_, impl Output>) {
        while self.receiver.ack_deadline <= now {
            let blocks = self.receiver.take_sack_blocks();
            let to_sequence = |position: u64| self.remote_base.wrapping_add(position as u32);
            let blocks = if self.sack_permitted {
                &blocks[..]
            } else {
                &[]
            };
            let options = packet::encode_sack_option(
                blocks
                    .iter()
                    .map(|block| (to_sequence(block.start), to_sequence(block.end))),
            );
            self.build_envelope(self.sender.next_position, Class::Short, tag::RECORD_WINDOW)
                .send_empty(&options, writer);
        }
    }

    /// Processes the header of a segment without SYN. Returns the position of its payload, or
    /// `None` if the segment is to be dropped.
    #[inline(always)]
    pub fn handle_header(
        &mut self,
        now: Nanos,
        segment: &Segment<'_>,
        records: &mut RecordStore,
        counters: &mut Counters,
    ) -> Result<Option<u64>, PathLoss> {
        let cumulative = self.receiver.received.get_prefix_end();
        let position = extend_sequence(
            segment.header.sequence.wrapping_sub(self.remote_base),
            cumulative,
        )
        .filter(|position| position.abs_diff(cumulative) <= RECEIVE_WINDOW_BYTES);
        // A RST without ACK means that the peer knows no such flow. It echoes a recent acknowledgment.
        if segment.has_flag(RST)
            && !segment.has_flag(ACK)
            && position.is_some_and(|position| {
                position <= cumulative && cumulative - position <= RESET_TOLERANCE_BYTES
            })
        {
            return Err(PathLoss::Forgotten);
        }
        let (acknowledged, next) = (self.sender.acknowledged_position, self.sender.next_position);
        let local_base = self.local_base;
        let to_position =
            |sequence: u32| extend_sequence(sequence.wrapping_sub(local_base), acknowledged);
        // A FIN may acknowledge this side's FIN, which follows the last position.
        let ack_position = to_position(segment.header.acknowledgment).filter(|&ack| {
            ack <= next + u64::from(segment.has_flag(FIN))
                && ack + RECEIVE_WINDOW_BYTES >= acknowledged
        });
        let (Some(position), Some(ack_position), true) =
            (position, ack_position, segment.has_flag(ACK))
        else {
            counters.dropped_out_of_window += 1;
            return Ok(None);
        };
        if segment.has_flag(RST) {
            let is_recent = ack_position + RESET_TOLERANCE_BYTES >= acknowledged;
            counters.dropped_out_of_window += u64::from(!is_recent);
            return if is_recent {
                Err(PathLoss::ResetByPeer)
            } else {
                Ok(None)
            };
        }
        if ack_position >= acknowledged {
            self.set_peer_window(
                tag::get_usable_window(segment.header.window) << self.window_scale.unwrap_or(0),
            );
        }
        let sack_blocks = segment
            .iter_sack_blocks()
            .filter_map(|(left, right)| Some(to_position(left)?..to_position(right)?));
        self.sender.handle_ack(
            now,
            ack_position.min(next),
            sack_blocks.filter(|block| block.end <= next),
            records,
        );
        if segment.has_flag(FIN) && position == cumulative {
            return Err(PathLoss::Finished);
        }
        Ok(self.receiver.has_room(position).then_some(position))
    }
}

/// Returns the position nearest to `reference` whose low 32 bits are `relative_sequence`.
#[inline]
fn extend_sequence(relative_sequence: u32, reference: u64) -> Option<u64> {
    reference.checked_add_signed(i64::from(
        relative_sequence.wrapping_sub(reference as u32) as i32
    ))
}
