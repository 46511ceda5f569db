//! Dispatching packets and stream bytes to their peers and handshakes.

use super::handler::{Handler, Recipient};
use crate::congestion::PacketArrival;
use crate::engine::group::Handoff;
use crate::engine::{Engine, Route};
use crate::path::ETHERNET_OVERHEAD_BYTES;
use crate::path::{Cursor, Envelope, FlowKey, Path, PathLoss, Stream};
use crate::wire::packet::{ACK, FIN, Options, PSH, ParseError, RST, SYN, Segment};
use crate::wire::{record, starts_with_offer, tag};
use crate::{Action, CloseMode, Nanos, ReceivedPacket, StreamId};

/// Bounds the answers to a flood of stray packets between two `transmit` calls.
pub(crate) const MAX_STRAY_RESETS: usize = 1024;

/// Returns whether `segment` cannot be ordinary TCP. The device also sees the connections that the host
/// masquerades on one of the endpoint's ports, and those of the port's previous owner. Without timestamps,
/// their window can look like a tag.
fn is_unambiguously_framed(segment: &Segment<'_>) -> bool {
    if !segment.has_flag(ACK) || segment.has_flag(RST) {
        return false;
    }
    let (window, has_timestamps) = (segment.header.window, segment.has_framed_timestamps());
    if segment.payload.is_empty() {
        // Some stacks set PSH on an empty FIN.
        segment.has_flag(PSH)
            && (has_timestamps || !segment.has_flag(FIN) || window == tag::RECORD_WINDOW)
    } else if has_timestamps {
        tag::has_marker(window)
    } else {
        let mut remainders = std::iter::successors(Some(segment.payload), |bytes| {
            bytes.get(record::read_length(bytes)?..)
        });
        window == tag::RECORD_WINDOW && remainders.any(<[u8]>::is_empty)
    }
}

impl Engine {
    /// Processes one IP packet, possibly coalesced. The engine checks the TCP checksum unless
    /// `checksum_verified` is set.
    pub fn handle_packet(&mut self, now: Nanos, packet: &[u8], checksum_verified: bool) {
        self.receive_packet(
            (packet, checksum_verified, now),
            &mut Recipient::without_handler(now),
        );
    }

    #[inline(never)]
    pub(crate) fn receive_packet(
        &mut self,
        (packet, checksum_verified, arrived_at): ReceivedPacket<'_>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        self.counters.packets_received += 1;
        match Segment::parse(packet, checksum_verified) {
            Err(ParseError::Malformed) => self.counters.dropped_malformed += 1,
            Err(ParseError::Checksum) => self.counters.dropped_tcp_checksum += 1,
            Ok(segment) if !segment.has_destination(&self.config.address) => {
                self.counters.dropped_foreign += 1
            }
            Ok(segment) => {
                let length = segment.payload.len();
                let header_length = packet.len() - length;
                let segment_count = if packet.len() <= self.config.mtu {
                    1
                } else {
                    length.div_ceil(self.config.mtu.saturating_sub(header_length).max(1))
                };
                self.counters.bytes_received += length as u64;
                self.bulk.link_state.add_received_bytes(
                    length + segment_count * (header_length + ETHERNET_OVERHEAD_BYTES),
                );
                self.bulk.link_state.set_arrival(PacketArrival {
                    delay_ns: recipient.now.saturating_sub(arrived_at),
                    is_marked: segment.is_ce(),
                });
                self.dispatch_segment(packet, &segment, self.index, recipient);
            }
        }
    }

    pub(crate) fn handle_forwarded_packet(
        &mut self,
        packet: &[u8],
        (arrival_engine, arrived_at): (usize, Nanos),
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        if let Ok(segment) = Segment::parse(packet, true) {
            self.bulk.link_state.set_arrival(PacketArrival {
                delay_ns: recipient.now.saturating_sub(arrived_at),
                is_marked: segment.is_ce(),
            });
            self.dispatch_segment(packet, &segment, arrival_engine, recipient);
        }
    }

    #[inline(always)]
    fn dispatch_segment(
        &mut self,
        packet: &[u8],
        segment: &Segment<'_>,
        arrival_engine: usize,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        let now = recipient.now;
        if starts_with_offer(segment.payload)
            && self.handle_offer_segment(now, packet, segment, arrival_engine)
        {
            return;
        }
        let must_dispatch_again = match self.data.flows.find_route(segment) {
            Some(Route::Peer(index)) => {
                return self.handle_peer_segment(index, segment, arrival_engine, recipient);
            }
            Some(Route::Handshake(index)) => {
                self.handle_handshake_segment(now, index, segment, arrival_engine)
            }
            None => return self.handle_unknown_segment(now, packet, segment, arrival_engine),
        };
        if must_dispatch_again {
            let arrival = (arrival_engine, self.get_arrival_time(now));
            self.handle_forwarded_packet(packet, arrival, recipient);
        }
    }

    #[inline(always)]
    fn handle_peer_segment(
        &mut self,
        index: u32,
        segment: &Segment<'_>,
        arrival_engine: usize,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        let Some(subflow) = self.data.subflows.mark_ready(index) else {
            return;
        };
        let Some(flow) = subflow
            .session
            .get_path_mut()
            .and_then(|path| path.get_flow_mut())
        else {
            return;
        };
        if segment.has_flag(SYN) {
            self.counters.dropped_stray += 1;
            return;
        }
        flow.set_arrival_engine(arrival_engine);
        let length = segment.payload.len();
        (self.balancer).add_peer_work(index, length, subflow.session.is_long_data(length));
        if let Err(loss) = self.handle_segment(index, segment, recipient) {
            self.handle_flow_error(recipient.now, index, loss);
        }
    }

    /// Returns when the device received the packet that is being processed at `now`.
    fn get_arrival_time(&self, now: Nanos) -> Nanos {
        now.saturating_sub(self.bulk.link_state.get_arrival().delay_ns)
    }

    pub(crate) fn forward_packet(
        &mut self,
        now: Nanos,
        owner: usize,
        packet: &[u8],
        arrival_engine: usize,
    ) {
        if self.group.is_queue_full(owner) {
            self.counters.dropped_queue_full += 1;
        } else {
            self.counters.packets_forwarded += 1;
            self.balancer.add_forwarding_work(packet.len());
            let handoff = Handoff::Packet {
                length: packet.len(),
                arrival_engine,
                arrived_at: self.get_arrival_time(now),
            };
            self.group.post_with_bytes(owner, handoff, packet);
        }
    }

    fn sample_forwarded_flow(&mut self, key: FlowKey, owner: usize) {
        /// It is prime, so that flows which alternate are all sampled.
        const SAMPLE_INTERVAL: u64 = 61;
        let packet_count = self.counters.packets_forwarded + self.counters.dropped_queue_full;
        if (packet_count + 1).is_multiple_of(SAMPLE_INTERVAL) {
            self.control.actions.push_back(crate::Action::RequestRule {
                remote: key.get_remote(),
                local_port: key.local_port,
                engine: owner,
            });
        }
    }

    fn handle_unknown_segment(
        &mut self,
        now: Nanos,
        packet: &[u8],
        segment: &Segment<'_>,
        arrival_engine: usize,
    ) {
        let key = FlowKey::from_segment(segment);
        if let Some(owner) = self.group.find_flow_owner(key) {
            self.sample_forwarded_flow(key, owner);
            return self.forward_packet(now, owner, packet, arrival_engine);
        }
        let is_listening_port = key.local_port == self.config.address.port();
        if !is_listening_port
            && !self.config.dial_ports.contains(&key.local_port)
            && !(self.group.lock_directory().added_ports).contains(&key.local_port)
        {
            self.counters.dropped_foreign += 1;
        } else if segment.has_flag(SYN | RST) && self.handle_claim_segment(now, segment) {
            self.flush_handoffs();
        } else if !segment.has_flag(SYN) && !self.group.lock_directory().streams.contains_key(&key)
        {
            self.counters.dropped_stray += 1;
            if is_unambiguously_framed(segment)
                && self.is_ip_allowed(key.remote_ip)
                && self.control.can_queue_answer()
            {
                // The host has admitted no connection of this source, so its firewall must see the RST.
                let reset = Envelope::new_reset(key, segment.header.acknowledgment, None);
                self.control
                    .send_claim_packet(&self.config, reset, Options::new());
            }
        }
    }

    /// Returns a stream of this engine. The driver is told to close an unknown one.
    fn find_stream(&mut self, now: Nanos, id: StreamId) -> Option<&mut Path> {
        // The stream's state, and records that another engine has read, may be in the hand-off queue.
        self.handle_handoffs(now);
        let path = match self.data.streams.get(&id) {
            Some(&Route::Peer(index)) => {
                let subflow = self.data.subflows.mark_ready(index)?;

                subflow.session.get_path_mut()?
            }
            Some(&Route::Handshake(index)) => {
                self.control.handshakes.mark_ready(index)?.get_path_mut()
            }
            None => {
                self.control.actions.push_back(Action::Close {
                    stream: id,
                    mode: CloseMode::Reset,
                });
                return None;
            }
        };
        Some(path)
    }

    /// Starts to load the state of a stream that is about to be read, and of the one after it.
    pub fn prefetch_streams(&mut self, stream: StreamId, next_stream: StreamId) {
        for id in [next_stream, stream] {
            if let Some(&Route::Peer(index)) = self.data.streams.get(&id)
                && let Some(subflow) = self.data.subflows.get_mut(index)
            {
                subflow.prefetch_hot_fields();
                if id == stream {
                    subflow.session.prefetch_queues(&self.data.records);
                }
            }
        }
    }

    /// Processes bytes read from a stream. Drain `poll_action` before reading the stream again.
    pub fn handle_stream_data(&mut self, now: Nanos, stream: StreamId, bytes: &[u8]) {
        self.bulk
            .link_state
            .add_received_bytes(Stream::compute_wire_bytes(bytes.len(), self.config.mtu));
        let Some((completed, records)) = self
            .find_stream(now, stream)
            .and_then(|path| path.receive_stream_bytes(now, bytes))
        else {
            return;
        };
        self.handle_stream_records(now, stream, &completed);
        self.handle_stream_records(now, stream, records);
        self.flush_handoffs();
    }

    pub(crate) fn handle_stream_records(
        &mut self,
        now: Nanos,
        stream: StreamId,
        mut records: &[u8],
    ) {
        while !records.is_empty() {
            match self.data.streams.get(&stream) {
                Some(&Route::Handshake(index)) => {
                    records = self.handle_handshake_records(now, index, records)
                }
                Some(&Route::Peer(index)) => {
                    let Some(subflow) = self.data.subflows.mark_ready(index) else {
                        return;
                    };
                    let Some(stream) = subflow
                        .session
                        .get_path_mut()
                        .and_then(|path| path.get_stream_mut())
                    else {
                        return;
                    };
                    let cursor = Cursor {
                        position: stream.get_read_position(),
                        bytes: records,
                    };

                    if let Err(loss) = self.read_records(
                        index,
                        cursor,
                        false,
                        &mut Recipient::without_handler(now),
                    ) {
                        self.handle_path_loss(now, index, loss);
                    }
                    return;
                }
                None => {
                    let new_owner = self
                        .control
                        .actions
                        .iter()
                        .find_map(|action| match *action {
                            Action::Transfer {
                                stream: transferred,
                                engine,
                            } if transferred == stream => Some(engine),
                            _ => None,
                        });
                    if let Some(engine) = new_owner {
                        self.group.post_handoff(
                            engine,
                            Handoff::StreamRecords(stream, self.data.arena.copy_bytes(records)),
                        );
                    }
                    return;
                }
            }
        }
    }

    /// Resumes writing after a partial write.
    pub fn handle_stream_writable(&mut self, now: Nanos, stream: StreamId) {
        if let Some(stream) = self.find_stream(now, stream).and_then(Path::get_stream_mut) {
            stream.handle_writable();
        }
    }

    /// Reports that a stream ended or failed; the driver closes it. `refused` means that the
    /// connection attempt was refused.
    pub fn handle_stream_closed(&mut self, now: Nanos, stream: StreamId, refused: bool) {
        self.handle_handoffs(now);
        let loss = if refused {
            PathLoss::Refused
        } else {
            PathLoss::ResetByPeer
        };
        match self.data.streams.get(&stream) {
            Some(&Route::Peer(index)) => self.handle_path_loss(now, index, loss),
            Some(&Route::Handshake(index)) => self.fail_handshake(now, index, loss.into()),
            None => {}
        }
        self.control.actions.retain(
            |action| !matches!(action, Action::Close { stream: closed, .. } if *closed == stream),
        );
    }
}
