//! Two flows joined by a programmable network, for tests and fuzzing. Side 0 sends the data.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;

use super::{Flow, FlowSetup};
use crate::collections::RecordStore;
use crate::driver::{Class, Output, Packet, StreamId};
use crate::path::{Cursor, FlowKey, PacketWriter, PathLoss, WriterSettings};
use crate::stats::Counters;
use crate::wire::cipher::{CipherSuite, PathSecrets};
use crate::wire::packet::{Segment, Timestamps};
use crate::wire::record::AckPolicy;
use crate::wire::sealed::SegmentRun;
use crate::wire::tag::{self, OffsetResolver};
use crate::{MICROSECOND, MILLISECOND, Nanos};

pub const SEGMENT_BYTES: usize = 1000;
const BURST_SEGMENTS: usize = 4;
const PROMPT_DELAY_NS: Nanos = 10 * MICROSECOND;
/// Sequence numbers wrap after a few segments.
const FIRST_SEQUENCE: u32 = u32::MAX - 2500;

/// A segment that enters the network.
pub struct SentSegment {
    pub class: Class,
    pub bytes: Vec<u8>,
}

struct SegmentList(Vec<SentSegment>);

impl Output for SegmentList {
    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        let payload = packet.payload.as_slice();
        let size = packet.segment_size.map_or(SEGMENT_BYTES, usize::from);
        for start in (0..payload.len().max(1)).step_by(size) {
            let mut bytes = [
                packet.headers,
                &payload[start..payload.len().min(start + size)],
            ]
            .concat();
            let (length, sequence) = (
                bytes.len() as u16,
                u32::from_be_bytes([bytes[24], bytes[25], bytes[26], bytes[27]]),
            );
            bytes[2..4].copy_from_slice(&length.to_be_bytes());
            bytes[24..28].copy_from_slice(&sequence.wrapping_add(start as u32).to_be_bytes());
            self.0.push(SentSegment {
                class: packet.class,
                bytes,
            });
        }
    }

    fn write_stream(&mut self, _stream: StreamId, _bytes: &[u8]) -> usize {
        0
    }
}

pub struct FlowPair {
    pub now: Nanos,
    pub flows: [Flow; 2],
    /// Segments by class that wait to be sent, and that have been delivered.
    pub unsent_counts: [usize; 2],
    pub delivered_counts: [usize; 2],
    pub input_delay_ns: Nanos,
    pub counters: Counters,
    records: RecordStore,
    /// The receiving side and the bytes of each segment, by arrival time.
    in_transit: BTreeMap<Nanos, Vec<(usize, Vec<u8>)>>,
}

impl FlowPair {
    pub fn new(rtt_ns: Nanos, sack_permitted: bool) -> Self {
        let flows = [0, 1].map(|side| {
            let setup = FlowSetup {
                key: FlowKey::new(get_address(1 - side), 7000),
                local_sequence: FIRST_SEQUENCE,
                remote_sequence: FIRST_SEQUENCE,
                send_segment_size: SEGMENT_BYTES,
                receive_segment_size: SEGMENT_BYTES,
                window_scale: 7,
                sack_permitted,
                uses_ecn: true,
                receives_tags: true,
                timestamps: Some(Timestamps {
                    local: 100 * side as u32,
                    remote: 0,
                }),
                rtt_ns,
                probe_allowance_ns: MILLISECOND,
                arrival_engine: 0,
            };
            let mut flow = Flow::new(0, &setup, None);
            flow.sender.set_peer_window(4 << 20);
            flow
        });
        Self {
            now: 0,
            flows,
            unsent_counts: [0; 2],
            delivered_counts: [0; 2],
            input_delay_ns: 0,
            counters: Counters::default(),
            records: RecordStore::new(0, Default::default()),
            in_transit: BTreeMap::new(),
        }
    }

    /// Seals both flows, with keys that last for about two segments. Call it before they send.
    pub fn begin_sealing(&mut self) {
        for (side, flow) in self.flows.iter_mut().enumerate() {
            let secrets = PathSecrets::create_example(CipherSuite::Aes128Gcm);
            let [_, ciphers] = secrets.with_generation_bits(11).into_ciphers(side == 0);
            flow.ciphers = Some(ciphers);
        }
    }

    /// Runs until `end`, or until nothing is left to do. `forward` gets the time, the sending side
    /// and the segment, and returns its delay, or `None` to drop it.
    pub fn run_until(
        &mut self,
        end: Nanos,
        mut forward: impl FnMut(Nanos, usize, &mut SentSegment) -> Option<Nanos>,
    ) -> Result<(), PathLoss> {
        loop {
            while let Some(entry) = self
                .in_transit
                .first_entry()
                .filter(|entry| *entry.key() <= self.now)
            {
                for (side, bytes) in entry.remove() {
                    self.receive_segment(side, &bytes)?;
                }
            }
            self.flows[0].handle_timers(
                self.now,
                self.input_delay_ns,
                false,
                &mut self.counters,
            )?;
            for side in 0..2 {
                for mut segment in self.transmit_segments(side) {
                    if let Some(delay) = forward(self.now, side, &mut segment) {
                        self.in_transit
                            .entry(self.now + delay)
                            .or_default()
                            .push((1 - side, segment.bytes));
                    }
                }
            }
            let deadlines = self.flows.iter().map(Flow::get_deadline);
            match deadlines
                .chain(self.in_transit.keys().next().copied())
                .min()
            {
                None | Some(Nanos::MAX) => return Ok(()),
                Some(time) if time > end => {
                    self.now = end;
                    return Ok(());
                }
                Some(time) => self.now = time.max(self.now),
            }
        }
    }

    fn receive_segment(&mut self, side: usize, bytes: &[u8]) -> Result<(), PathLoss> {
        let (now, flow, counters) = (self.now, &mut self.flows[side], &mut self.counters);
        let Ok(segment) = Segment::parse(bytes, true) else {
            return Ok(());
        };
        let Some(position) = flow.handle_header(now, &segment, &mut self.records, counters)? else {
            return Ok(());
        };
        let mut cursor = Cursor {
            position,
            bytes: segment.payload,
        };
        if tag::get_slot(segment.header.window) == 0 {
            while flow
                .read_record(
                    now,
                    &mut cursor,
                    (0, Some(&mut Vec::new())),
                    PROMPT_DELAY_NS,
                    counters,
                )
                .is_some()
            {
                self.delivered_counts[Class::Short as usize] += 1;
            }
        } else {
            flow.receive_tagged(&cursor, now + PROMPT_DELAY_NS, counters, |run, opener| {
                let is_valid = opener.is_none_or(|opener| {
                    let location = SegmentRun {
                        number: 0,
                        position: run.position,
                        segment_size: SEGMENT_BYTES,
                    };
                    let (segments, mut buffer) = ((segment.header.window, run.bytes), Vec::new());
                    location
                        .open(opener, segments, &mut OffsetResolver::default(), |_| {
                            Some((&mut buffer, 0))
                        })
                        .is_some()
                });
                self.delivered_counts[Class::Long as usize] +=
                    usize::from(is_valid) * run.bytes.len() / SEGMENT_BYTES;
                is_valid
            });
        }
        Ok(())
    }

    fn transmit_segments(&mut self, side: usize) -> Vec<SentSegment> {
        let (now, flow, records) = (self.now, &mut self.flows[side], &mut self.records);
        let (mut segments, mut buffer) = (SegmentList(Vec::new()), Vec::new());
        let settings = WriterSettings {
            source_ip: get_address(side).ip(),
            short_dscp: 0,
            mtu: 1500,
        };
        let writer = &mut PacketWriter::new(now, &mut segments, settings, &mut buffer);
        for class in [Class::Short, Class::Long] {
            while flow.send_repair(now, class, BURST_SEGMENTS * SEGMENT_BYTES, records, writer) {}
            let unsent_count = &mut self.unsent_counts[class as usize];
            while side == 0 && *unsent_count > 0 && flow.get_room(class) >= SEGMENT_BYTES {
                if class == Class::Short {
                    let id = records.allocate(AckPolicy::Prompt);
                    records[id].pad_to(SEGMENT_BYTES - flow.get_extra_record_bytes());
                    flow.send_record(now, (id, &mut records[id]), class, 0, writer);
                    *unsent_count -= 1;
                } else {
                    let count = BURST_SEGMENTS
                        .min(*unsent_count)
                        .min(flow.get_room(class) / SEGMENT_BYTES);
                    flow.send_tagged(
                        now,
                        (0, 1),
                        0,
                        Bytes::from(vec![
                            0;
                            count * (SEGMENT_BYTES - flow.get_tagged_overhead())
                        ]),
                        writer,
                    );
                    *unsent_count -= count;
                }
            }
        }
        flow.send_due_acks(now, writer);
        segments.0
    }
}

fn get_address(side: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1 + side as u8], 7000))
}
