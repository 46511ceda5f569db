//! A path carries a session's records: a framed flow or a kernel TCP stream.

mod control;
mod flow;
mod receiver;
mod rtt;
mod sender;
mod stream;
mod writer;

use control::ControlQueue;

pub use flow::{Envelope, Flow, FlowKey};
pub use sender::Class;
use smallvec::SmallVec;
pub use stream::Stream;
pub use writer::{ETHERNET_OVERHEAD_BYTES, PacketWriter, WriterSettings};

use crate::collections::{RecordId, RecordStore, StoredRecord};
use crate::stats::Counters;
use crate::wire::frame::{Frame, Reader, Rejection};
use crate::wire::packet::Segment;
use crate::wire::record::{self, AckPolicy};
use crate::{Nanos, Output, PathKind};

/// Largest record of short messages or control frames, also with jumbo frames and on streams.
pub const MAX_SHORT_RECORD_BYTES: usize = 1460;

/// Records that are sent together.
pub type RecordBatch = SmallVec<[RecordId; 48]>;

/// Why a path ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathLoss {
    /// It made no progress.
    Stalled,
    /// Tagged segments made no progress while other packets arrived, or a long message was damaged.
    TagsFailed,
    /// The peer reset it in order to replace it.
    ResetByPeer,
    /// The peer or a middlebox knows no such flow.
    Forgotten,
    /// The peer sent FIN.
    Finished,

    /// The peer said goodbye.
    Goodbye,
    /// The peer sent an invalid frame, or a stream was corrupted.
    ProtocolError,
    Rejected(Rejection),
    /// The connection attempt was refused.
    Refused,
    /// A kernel, proxy or SYN proxy answered the SYN.
    KernelAnswered,
    /// The operator forced kernel TCP, or another path took over.
    Replaced,
}

#[expect(
    clippy::large_enum_variant,
    reason = "flows are the common case and are on the hot path"
)]
pub enum Carrier {
    Flow(Flow),
    Stream(Stream),
}

/// Consecutive records that have not been read yet.
pub struct Cursor<'a> {
    pub position: u64,
    pub bytes: &'a [u8],
}

pub struct Path {
    pub carrier: Carrier,
    control: ControlQueue,
    /// How long an acknowledgment or receipt waits for a prompt reply.
    prompt_delay_ns: Nanos,
    pub send_key: u64,
    pub receive_key: u64,
    pub is_initiator: bool,
    /// The path's epoch and its initiator's incarnation. Of two paths the greater one stays.
    pub rank: (u64, u64),
    pub opened_at: Nanos,
    pub received_at: Nanos,
}

impl Path {
    pub fn new(now: Nanos, carrier: Carrier, is_initiator: bool, prompt_delay_ns: Nanos) -> Self {
        Self {
            carrier,
            control: ControlQueue::default(),
            prompt_delay_ns,
            send_key: 0,
            receive_key: 0,
            is_initiator,
            rank: (0, 0),
            opened_at: now,
            received_at: now,
        }
    }

    pub fn get_kind(&self) -> PathKind {
        match &self.carrier {
            Carrier::Stream(stream) if !stream.is_loopback => PathKind::Tcp,
            _ => PathKind::Framed,
        }
    }

    pub fn get_key(&self) -> FlowKey {
        match &self.carrier {
            Carrier::Flow(flow) => flow.key,
            Carrier::Stream(stream) => stream.key,
        }
    }

    #[inline]
    pub fn get_flow(&self) -> Option<&Flow> {
        match &self.carrier {
            Carrier::Flow(flow) => Some(flow),
            Carrier::Stream(_) => None,
        }
    }

    #[inline]
    pub fn get_flow_mut(&mut self) -> Option<&mut Flow> {
        match &mut self.carrier {
            Carrier::Flow(flow) => Some(flow),
            Carrier::Stream(_) => None,
        }
    }

    pub fn get_stream_mut(&mut self) -> Option<&mut Stream> {
        match &mut self.carrier {
            Carrier::Flow(_) => None,
            Carrier::Stream(stream) => Some(stream),
        }
    }

    /// Returns the largest record that this side can send.
    #[inline]
    pub fn get_segment_size(&self) -> usize {
        self.get_flow()
            .map_or(record::MAX_BYTES, |flow| flow.sender.segment_size)
    }

    #[inline]
    pub fn get_short_capacity(&self) -> usize {
        self.get_segment_size().min(MAX_SHORT_RECORD_BYTES)
    }

    pub fn get_rtt(&self) -> Nanos {
        match &self.carrier {
            Carrier::Flow(flow) => flow.sender.rtt.smoothed,
            Carrier::Stream(stream) => stream.rtt_ns,
        }
    }

    #[inline]
    pub fn get_room(&self, class: Class) -> usize {
        match &self.carrier {
            Carrier::Flow(flow) => flow.sender.get_room(class),
            Carrier::Stream(stream) => stream.get_room(),
        }
    }

    /// Returns whether everything queued on the path has been acknowledged or written.
    pub fn is_flushed(&self) -> bool {
        self.control.is_empty()
            && match &self.carrier {
                Carrier::Flow(flow) => flow.sender.is_idle(),
                Carrier::Stream(stream) => stream.is_flushed(),
            }
    }

    #[inline]
    pub fn has_control(&self) -> bool {
        !self.control.is_empty()
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        self.get_flow().map_or(Nanos::MAX, |flow| {
            flow.sender.get_deadline().min(flow.receiver.ack_deadline)
        })
    }

    /// Returns when an acknowledgment or a receipt with `policy` must be sent.
    #[inline]
    pub fn get_ack_deadline(&self, now: Nanos, policy: AckPolicy) -> Nanos {
        now + if policy == AckPolicy::Prompt {
            self.prompt_delay_ns
        } else {
            policy.get_fixed_delay()
        }
    }

    pub fn push_control(&mut self, frame: Frame<'static>) {
        self.push_control_with(frame, AckPolicy::Prompt);
    }

    /// Queues a frame whose acknowledgment may wait as `ack_policy` says.
    #[inline]
    pub fn push_control_with(&mut self, frame: Frame<'static>, ack_policy: AckPolicy) {
        self.control.push_shared(frame, ack_policy);
    }

    /// Queues a record that holds only `frame`, padded to at least `length` bytes.
    pub fn push_handshake_frame(&mut self, frame: Frame<'static>, length: usize) {
        self.control.push_alone(frame, length as u16);
    }

    /// Processes the header of a flow's segment, and returns its payload unless it is to be dropped.
    #[inline(always)]
    pub fn handle_segment<'a>(
        &mut self,
        now: Nanos,
        segment: &Segment<'a>,
        records: &mut RecordStore,
        counters: &mut Counters,
    ) -> Result<Option<Cursor<'a>>, PathLoss> {
        let Some(flow) = self.get_flow_mut() else {
            return Ok(None);
        };
        let Some(position) = flow.handle_header(now, segment, records, counters)? else {
            return Ok(None);
        };
        self.received_at = now;
        Ok(Some(Cursor {
            position,
            bytes: segment.payload,
        }))
    }

    /// Sends repairs of the short class, then control records, to which `append_frames` may add.
    #[inline]
    pub fn send_control(
        &mut self,
        now: Nanos,
        records: &mut RecordStore,
        writer: &mut PacketWriter<'_, impl Output>,
        mut append_frames: impl FnMut(&mut StoredRecord),
    ) {
        if let Carrier::Flow(flow) = &mut self.carrier {
            while flow.sender.has_repairs(Class::Short)
                && writer.has_capacity()
                && flow.send_repair(now, Class::Short, 0, records, writer)
            {}
        }
        while self.has_control() {
            let has_room = match &self.carrier {
                Carrier::Flow(flow) => {
                    flow.sender.get_sequence_room() >= flow.sender.segment_size
                        && writer.has_capacity()
                }
                Carrier::Stream(stream) => !stream.is_blocked,
            };
            if !has_room {
                break;
            }
            let id = self
                .control
                .build_record(self.get_short_capacity(), records);
            append_frames(&mut records[id]);
            self.send_records(now, &[id], Class::Short, records, writer);
        }
    }

    /// Sends records and takes over one reference to each. On a flow, several records form one
    /// burst, so all but the last are padded to the length of the longest.
    #[inline(always)]
    pub fn send_records(
        &mut self,
        now: Nanos,
        ids: &[RecordId],
        class: Class,
        records: &mut RecordStore,
        writer: &mut PacketWriter<'_, impl Output>,
    ) {
        match &mut self.carrier {
            Carrier::Flow(flow) => {
                if let [padded @ .., _] = ids
                    && !padded.is_empty()
                {
                    let length = ids
                        .iter()
                        .map(|&id| records[id].get_sealed_length())
                        .max()
                        .unwrap_or(0);
                    padded.iter().for_each(|&id| records[id].pad_to(length));
                }
                flow.send_records(now, ids, class, self.send_key, records, writer);
            }
            Carrier::Stream(stream) => {
                for &id in ids {
                    let record = &mut records[id];
                    stream.append_record(self.send_key, writer, |buffer| {
                        buffer.extend_from_slice(&record.bytes)
                    });
                    record.first_sent_at = Some(now);
                    record.last_sent_at = now;
                    records.release(id);
                }
            }
        }
    }

    /// Sends the acknowledgments that no other packet carried, or writes the stream.
    #[inline(always)]
    pub fn flush(&mut self, now: Nanos, writer: &mut PacketWriter<'_, impl Output>) {
        match &mut self.carrier {
            Carrier::Flow(flow) => flow.send_due_acks(now, writer),
            Carrier::Stream(stream) => stream.flush(writer),
        }
    }

    /// Returns the frames of the next new record that passes its checksum. On a flow a bad record
    /// drops the rest of its packet, which stays unacknowledged.
    #[inline(always)]
    pub fn read_record<'a>(
        &mut self,
        now: Nanos,
        cursor: &mut Cursor<'a>,
        counters: &mut Counters,
    ) -> Result<Option<Reader<'a>>, PathLoss> {
        while !cursor.bytes.is_empty() {
            let length = record::read_length(cursor.bytes)
                .unwrap_or(usize::MAX)
                .min(cursor.bytes.len());
            let (bytes, rest) = cursor.bytes.split_at(length);
            let range = cursor.position..cursor.position + length as u64;
            *cursor = Cursor {
                position: range.end,
                bytes: rest,
            };
            if let Carrier::Flow(flow) = &mut self.carrier
                && flow.receiver.received.contains(range.start)
            {
                counters.dropped_duplicate_segment += 1;
                flow.receiver.add_duplicate(range.start);
                continue;
            }
            let record = record::verify(bytes, self.receive_key, range.start);
            counters.dropped_bad_record += u64::from(record.is_none());
            let ack_policy = record
                .as_ref()
                .map_or(AckPolicy::Immediate, |record| record.ack_policy);
            let ack_deadline = self.get_ack_deadline(now, ack_policy);
            match (&mut self.carrier, &record) {
                (Carrier::Flow(_), None) => break,
                (Carrier::Stream(_), None) => return Err(PathLoss::ProtocolError),
                (Carrier::Flow(flow), Some(_)) => {
                    flow.receiver
                        .add_arrival(range, ack_deadline, now + self.prompt_delay_ns);
                }
                (Carrier::Stream(stream), Some(_)) => stream.read_position = range.end,
            }
            self.received_at = now;
            return Ok(record.map(|record| Reader(record.frames)));
        }
        Ok(None)
    }

    pub fn visit_records(&mut self, visit: &mut impl FnMut(&mut RecordId)) {
        if let Carrier::Flow(flow) = &mut self.carrier {
            flow.sender.visit_records(visit);
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.control.shrink_to_fit();
        match &mut self.carrier {
            Carrier::Flow(flow) => flow.sender.shrink_to_fit(),
            Carrier::Stream(stream) => stream.shrink_to_fit(),
        }
    }
}
