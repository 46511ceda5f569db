//! A fallback path: the same records, back to back on a kernel TCP connection.

use bytes::Bytes;

use super::drain_rate::DrainRate;
use super::writer::{ETHERNET_OVERHEAD_BYTES, PacketWriter};
use super::{Cursor, FlowKey, PathLoss};
use crate::stats::Counters;
use crate::timeouts::{MAX_QUERY_INTERVAL_NS, MISSING_LIFETIME_NS};
use crate::wire::cipher::Ciphers;
use crate::wire::frame::{Frame, is_partial_chunk};
use crate::wire::record::{self, AckPolicy, Record};
use crate::wire::sealed;
use crate::{Nanos, Output, StreamId};

/// Unwritten bytes above which no more messages are added. Control frames wait behind them.
const MAX_BUFFERED_BYTES: usize = 256 << 10;

/// A side that keeps receiving writes a record at this interval, before its peer takes it for silent.
const PROGRESS_REPORT_NS: Nanos = MAX_QUERY_INTERVAL_NS / 2;

/// IPv4 and TCP with timestamps.
const HEADER_BYTES: usize = 52;

/// The payload, with timestamps, of the largest segment that every IPv4 path carries.
const SAFE_SEGMENT_BYTES: usize = 524;

pub struct Stream {
    id: StreamId,
    /// The connection's 4-tuple, whose packets must not be answered with RST.
    key: FlowKey,
    rtt_ns: Nanos,
    read_position: u64,
    write_position: u64,
    /// Present once the peer's records are sealed.
    ciphers: Option<Box<Ciphers>>,
    /// Records that were queued before `ciphers` was set, and so are still written with a checksum.
    unsealed_record_count: usize,
    /// The start of a record whose end has not arrived.
    partial_record: Vec<u8>,
    unwritten: Vec<u8>,
    /// Measured from a `Ping` to its `Pong`, because the kernel's buffers hide the backlog.
    drain_rate: DrainRate,
    /// Bytes sent without a grant since the last `Ping` that was answered.
    unscheduled_bytes: u32,
    is_ping_due: bool,
    /// The next `Ping` waits for the `Pong`, because one `Pong` answers all that have arrived.
    is_ping_unanswered: bool,
    ping_sent_at: Nanos,
    /// The peer has read everything that was written before this time.
    acknowledged_before: Nanos,
    is_pong_due: bool,
    /// When bytes first arrived after this side's last record.
    unreported_since: Option<Nanos>,
    is_report_due: bool,
    /// Set after a partial write, until the driver reports that the socket is writable.
    is_blocked: bool,
    /// Whether it writes only segments that pass an MTU black hole. A key exchange precedes the test
    /// of the segment size, and has flights of several KiB.
    pub has_small_segments: bool,
    /// Whether the path leads from the endpoint to itself, with no socket.
    is_loopback: bool,
    /// When the peer last reported a message as missing.
    missing_at: Option<Nanos>,
}

impl Stream {
    /// Returns the link's bytes for `length` bytes of a stream in full segments.
    pub fn compute_wire_bytes(length: usize, mtu: usize) -> usize {
        length + length.div_ceil(mtu - HEADER_BYTES) * (HEADER_BYTES + ETHERNET_OVERHEAD_BYTES)
    }

    pub fn new(id: StreamId, key: FlowKey) -> Self {
        Self {
            id,
            key,
            rtt_ns: 0,
            read_position: 0,
            write_position: 0,
            ciphers: None,
            unsealed_record_count: 0,
            partial_record: Vec::new(),
            unwritten: Vec::new(),
            drain_rate: DrainRate::new(),
            unscheduled_bytes: 0,
            is_ping_due: false,
            is_ping_unanswered: false,
            ping_sent_at: 0,
            acknowledged_before: 0,
            is_pong_due: false,
            unreported_since: None,
            is_report_due: false,
            is_blocked: false,
            has_small_segments: false,
            is_loopback: false,
            missing_at: None,
        }
    }

    /// Requires a MAC on every further record that is read, and on those that are written after the
    /// next `queued_record_count`.
    pub(super) fn begin_sealing(&mut self, ciphers: Box<Ciphers>, queued_record_count: usize) {
        (self.ciphers, self.unsealed_record_count) = (Some(ciphers), queued_record_count);
    }

    #[inline(always)]
    pub fn is_sealed(&self) -> bool {
        self.ciphers.is_some()
    }

    pub fn get_write_position(&self) -> u64 {
        self.write_position
    }

    #[inline(always)]
    pub fn new_loopback(id: StreamId, key: FlowKey) -> Self {
        Self {
            is_loopback: true,
            ..Self::new(id, key)
        }
    }

    #[inline(always)]
    pub fn get_id(&self) -> StreamId {
        self.id
    }

    #[inline(always)]
    /// Records the port that the driver has selected for a dial.
    pub fn set_local_port(&mut self, port: u16) {
        self.key.local_port = port;
    }

    pub fn get_key(&self) -> FlowKey {
        self.key
    }

    #[inline(always)]
    pub fn get_rtt(&self) -> Nanos {
        self.rtt_ns
    }

    #[inline(always)]
    pub fn set_rtt(&mut self, rtt_ns: Nanos) {
        self.rtt_ns = rtt_ns;
    }

    #[inline(always)]
    pub fn get_read_position(&self) -> u64 {
        self.read_position
    }

    #[inline(always)]
    pub fn is_loopback(&self) -> bool {
        self.is_loopback
    }

    #[inline(always)]
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    #[inline(always)]
    pub fn handle_writable(&mut self) {
        self.is_blocked = false;
    }

    #[inline(always)]
    pub fn record_missing(&mut self, now: Nanos) {
        self.missing_at = Some(now);
    }

    pub fn get_room(&self) -> usize {
        if self.is_blocked {
            0
        } else {
            MAX_BUFFERED_BYTES.saturating_sub(self.unwritten.len())
        }
    }

    /// Returns how many more bytes with `timeout_ns` would be delivered in time.
    pub fn admit_unscheduled(&mut self, now: Nanos, timeout_ns: Nanos) -> usize {
        let (room, is_measuring) =
            self.drain_rate
                .admit_bytes(now, self.unscheduled_bytes, timeout_ns, self.rtt_ns);
        self.is_ping_due |= is_measuring;
        room
    }

    pub fn add_unscheduled(&mut self, length: usize) {
        self.unscheduled_bytes = self.unscheduled_bytes.saturating_add(length as u32);
    }

    pub fn handle_ping(&mut self) {
        self.is_pong_due = true;
    }

    /// Asks for proof that the peer has read what has been written so far.
    pub fn request_pong(&mut self) {
        self.is_ping_due = true;
    }

    pub fn awaits_pong(&self) -> bool {
        self.is_ping_due || self.is_ping_unanswered
    }

    pub fn handle_pong(&mut self, now: Nanos) {
        self.is_ping_unanswered = false;
        self.acknowledged_before = self.ping_sent_at;
        self.unscheduled_bytes -= self.drain_rate.finish_measurement(now);
    }

    /// Returns whether a `Pong` has shown that the peer has read what was written up to `time`.
    pub(super) fn is_acknowledged_until(&self, time: Nanos) -> bool {
        time < self.acknowledged_before
    }

    /// Schedules a record if bytes keep arriving while this side is silent. The peer does not see the
    /// kernel's acknowledgments, and its urgent token waits behind those bytes.
    pub(super) fn record_arrival(&mut self, now: Nanos) {
        self.is_report_due |= now >= *self.unreported_since.get_or_insert(now) + PROGRESS_REPORT_NS;
    }

    /// Returns how long a message waits for its receipt before a query. A stream loses messages only
    /// at a full receive queue, and each query costs both sides a system call.
    pub fn get_min_query_age(&self, now: Nanos) -> Nanos {
        let is_dropping = self
            .missing_at
            .is_some_and(|time| now < time + MISSING_LIFETIME_NS);
        if is_dropping {
            0
        } else {
            MAX_QUERY_INTERVAL_NS
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.unwritten.is_empty()
    }

    /// Appends one record, with its checksum or sealed. `write_record` begins it and adds its frames.
    pub fn append_record(
        &mut self,
        key: u64,
        writer: &mut PacketWriter<'_, impl Output>,
        write_record: impl FnOnce(&mut Vec<u8>),
    ) {
        if self.unwritten.capacity() == 0 {
            self.unwritten = std::mem::take(writer.buffer);
        }
        (self.unreported_since, self.is_report_due) = (None, false);
        let start = self.unwritten.len();
        let position = self.write_position;
        match &mut self.ciphers {
            Some(ciphers) if self.unsealed_record_count == 0 => {
                ciphers.sealer.discard_keys_below(position);
                let (sealer, output) = (&mut ciphers.sealer, &mut self.unwritten);
                sealed::seal_stream_record(sealer, position, output, write_record);
            }
            _ => {
                self.unsealed_record_count = self.unsealed_record_count.saturating_sub(1);
                write_record(&mut self.unwritten);
                let ack_policy = AckPolicy::Immediate;
                record::append_checksum(&mut self.unwritten, start, ack_policy, key, position);
            }
        }
        self.write_position += (self.unwritten.len() - start) as u64;
    }

    pub fn flush(&mut self, now: Nanos, key: u64, writer: &mut PacketWriter<'_, impl Output>) {
        let can_ping = self.is_ping_due && !self.is_ping_unanswered;
        if (can_ping || self.is_pong_due || self.is_report_due) && !self.is_blocked {
            if can_ping {
                (self.is_ping_due, self.is_ping_unanswered) = (false, true);
                self.ping_sent_at = now;
            }
            let report = self.is_report_due.then_some(Frame::Padding);
            let ping = can_ping.then_some(Frame::Ping);
            let pong = std::mem::take(&mut self.is_pong_due).then_some(Frame::Pong);
            self.append_record(key, writer, |buffer| {
                record::begin(buffer);
                ping.iter()
                    .chain(&pong)
                    .chain(&report)
                    .for_each(|frame| frame.encode(buffer));
            });
        }
        if self.is_blocked || self.unwritten.is_empty() {
            return;
        }
        if self.is_loopback {
            writer
                .loopback_records
                .push((self.id, Bytes::copy_from_slice(&self.unwritten)));
            self.unwritten.clear();
        } else {
            let written_length = match self.has_small_segments {
                true => self.write_small_segments(writer.output),
                false => writer.output.write_stream(self.id, &self.unwritten),
            };
            writer.totals.wire_bytes +=
                Self::compute_wire_bytes(written_length, writer.settings.mtu) as u64;
            self.unwritten.drain(..written_length);
            self.is_blocked = !self.unwritten.is_empty();
        }
        if self.unwritten.is_empty() {
            *writer.buffer = std::mem::take(&mut self.unwritten);
        }
    }

    /// Returns the number of bytes that the socket has taken.
    #[cold]
    fn write_small_segments(&self, output: &mut impl Output) -> usize {
        let mut written_length = 0;
        for segment in self.unwritten.chunks(SAFE_SEGMENT_BYTES) {
            let length = output.write_stream_segment(self.id, segment);
            written_length += length;
            if length < segment.len() {
                break;
            }
        }
        written_length
    }

    /// Returns the record that `bytes` completes, if any, and the whole records after it. Keeps
    /// the rest.
    pub fn split_records<'a>(&mut self, mut bytes: &'a [u8]) -> (Vec<u8>, &'a [u8]) {
        let mut completed = Vec::new();
        while !self.partial_record.is_empty() {
            let length = record::read_length(&self.partial_record);
            if length == Some(self.partial_record.len()) {
                completed = std::mem::take(&mut self.partial_record);
            } else if bytes.is_empty() {
                return (completed, bytes);
            } else {
                let missing_length = length.map_or(1, |length| length - self.partial_record.len());
                let (head, tail) = bytes.split_at(missing_length.min(bytes.len()));
                self.partial_record.extend_from_slice(head);
                bytes = tail;
            }
        }
        let mut end = 0;
        while let Some(length) =
            record::read_length(&bytes[end..]).filter(|length| end + length <= bytes.len())
        {
            end += length;
        }
        self.partial_record
            .reserve(record::read_length(&bytes[end..]).unwrap_or(0));
        self.partial_record.extend_from_slice(&bytes[end..]);
        (completed, &bytes[..end])
    }

    /// Returns whether a second length, a chunk's or the inverted one, confirms that the last record is
    /// incomplete. The record's own length may be corrupted, so that it absorbs all later records.
    pub(super) fn has_partial_record(&self) -> bool {
        if self.is_sealed() {
            return sealed::has_consistent_length(&self.partial_record);
        }
        (self.partial_record.get(record::HEADER_BYTES..)).is_some_and(is_partial_chunk)
    }

    /// Returns the next record, which is decrypted into `buffer` if the stream is sealed. One that
    /// fails its checksum or its MAC ends the stream.
    #[inline(always)]
    pub(super) fn read_record<'a: 'b, 'b>(
        &mut self,
        cursor: &mut Cursor<'a>,
        (key, buffer): (u64, Option<&'b mut Vec<u8>>),
        counters: &mut Counters,
    ) -> Result<Option<Record<'b>>, PathLoss> {
        let Some((range, bytes)) = cursor.split_record() else {
            return Ok(None);
        };
        let record = match &mut self.ciphers {
            None => record::verify(bytes, key, range.start),
            Some(ciphers) => buffer.and_then(|buffer| {
                ciphers.opener.discard_keys_below(range.start);
                let bytes = (bytes, sealed::STREAM_HEADER_BYTES);
                sealed::open_record(&mut ciphers.opener, range.start, bytes, buffer)
            }),
        };
        let Some(record) = record else {
            counters.dropped_bad_record += 1;
            return Err(PathLoss::ProtocolError);
        };
        self.read_position = range.end;
        Ok(Some(record))
    }

    pub fn shrink_to_fit(&mut self) {
        self.unwritten.shrink_to_fit();
    }
}
