//! Sending long messages: announcement, granted bytes as tagged segments or chunks, and checksum.

use std::cmp::Reverse;

use bytes::Bytes;

use super::Peer;
use super::outbox::{Body, Outgoing};
use crate::context::Context;
use crate::path::{Carrier, Class, Path, RecordBatch};
use crate::wire::checksum::Digest;
use crate::wire::frame::{Frame, MAX_CONTROL_BYTES, MAX_DATA_HEADER_BYTES, Role};
use crate::wire::record::{self, AckPolicy};
use crate::{MICROSECOND, Nanos, Output};

/// The longest message that may be sent without a grant. Streams use all of it, because the kernel
/// controls their congestion.
pub const MAX_UNSCHEDULED_BYTES: usize = 256 << 10;

/// Bytes of a record that holds one granted chunk, apart from the chunk's data.
pub const CHUNK_OVERHEAD_BYTES: usize = record::OVERHEAD_BYTES + MAX_DATA_HEADER_BYTES;

/// A record of this length is copied and hashed within the first-level cache.
const STREAM_RECORD_BYTES: usize = 16 << 10;

const MAX_REPEATED_ANNOUNCEMENTS: usize = 64;

/// Returns a long message's priority; lower is better. Waiting improves it, so that a stream of
/// shorter messages cannot starve a longer one.
pub fn compute_priority(remaining_bytes: usize, queued_at: Nanos, context: &Context) -> u64 {
    remaining_bytes as u64 + queued_at / MICROSECOND * context.parameters.aging_bytes_per_us
}

/// Starts a message's checksum. A stream needs none, because it carries every byte in a record.
pub fn create_digest(path: &Path, key: u64, number: u64, length: usize) -> Option<Digest> {
    path.get_flow().map(|_| Digest::new(key, number, length))
}

pub struct LongMessage {
    pub data: Bytes,
    sent_bytes: usize,
    granted_bytes: usize,
    /// 0 sends chunk frames.
    slot: u8,
    is_unscheduled: bool,
    digest: Option<Digest>,
    /// When the checksum was sent. Before that the message cannot be delivered.
    pub finished_at: Option<Nanos>,
}

impl LongMessage {
    pub fn new(data: Bytes) -> Self {
        Self {
            data,
            sent_bytes: 0,
            granted_bytes: 0,
            slot: 0,
            is_unscheduled: false,
            digest: None,
            finished_at: None,
        }
    }

    fn build_announcement(&self, number: u64, role: Role) -> Frame<'static> {
        Frame::Announce {
            number,
            role,
            length: self.data.len() as u64,
            unscheduled: self.is_unscheduled,
        }
    }

    fn build_finish(&self, number: u64) -> Frame<'static> {
        let checksum = self.digest.map_or(0, |digest| digest.finish(&self.data));
        Frame::Finish { number, checksum }
    }

    /// Appends the next chunk to a record of `capacity` bytes. An unscheduled chunk repeats the
    /// announcement, so it can be placed whichever arrives first.
    fn write_chunk(&mut self, number: u64, role: Role, capacity: usize, buffer: &mut Vec<u8>) {
        let mut room = capacity - CHUNK_OVERHEAD_BYTES;
        if self.is_unscheduled {
            self.build_announcement(number, role).encode(buffer);
            room -= 2 * MAX_CONTROL_BYTES;
        }
        let end = self.granted_bytes.min(self.sent_bytes + room);
        Frame::Chunk {
            number,
            offset: self.sent_bytes as u64,
            data: &self.data[self.sent_bytes..end],
        }
        .encode(buffer);
        self.sent_bytes = end;
        if self.is_unscheduled && end == self.data.len() {
            self.build_finish(number).encode(buffer);
        }
    }

    /// Sends granted bytes in one packet of at most `max_bytes`, or of one segment.
    #[expect(
        clippy::too_many_arguments,
        reason = "the message, its path and the engine are borrowed apart"
    )]
    fn send_burst(
        &mut self,
        now: Nanos,
        number: u64,
        role: Role,
        max_bytes: usize,
        path: &mut Path,
        context: &mut Context,
        output: &mut impl Output,
    ) {
        let segment_size = path.get_segment_size();
        let segment_count = (max_bytes / segment_size).max(1);
        match &mut path.carrier {
            Carrier::Flow(flow) if self.slot != 0 => {
                let end = self
                    .granted_bytes
                    .min(self.sent_bytes + segment_count * segment_size);
                flow.send_tagged(
                    now,
                    self.slot,
                    self.sent_bytes,
                    self.data.slice(self.sent_bytes..end),
                    context,
                    output,
                );
                self.sent_bytes = end;
            }
            Carrier::Flow(_) => {
                let mut batch = RecordBatch::new();
                while batch.len() < segment_count && self.sent_bytes < self.granted_bytes {
                    let id = context.records.allocate(AckPolicy::Prompt);
                    self.write_chunk(number, role, segment_size, &mut context.records[id].bytes);
                    batch.push(id);
                }
                path.send_records(now, &batch, Class::Long, context, output);
            }
            Carrier::Stream(stream) => {
                while stream.get_room() > 0 && self.sent_bytes < self.granted_bytes {
                    stream.append_record(path.send_key, |buffer| {
                        record::begin(buffer);
                        self.write_chunk(number, role, STREAM_RECORD_BYTES, buffer);
                    });
                }
            }
        }
    }
}

impl Peer {
    /// Announces a long message on the current path, if there is one.
    pub(super) fn start_long_message(&mut self, now: Nanos, number: u64, context: &mut Context) {
        let (
            Some(path),
            Some(Outgoing {
                submission,
                body: Body::Long(message),
                is_announced,
                ..
            }),
        ) = (&mut self.path, self.outbox.messages.get_mut(number))
        else {
            return;
        };
        *is_announced = true;
        let length = message.data.len();
        message.digest = create_digest(path, path.send_key, number, length);
        message.is_unscheduled = length
            <= if path.get_flow().is_some() {
                context.parameters.unscheduled_bytes
            } else {
                MAX_UNSCHEDULED_BYTES
            };
        if message.is_unscheduled {
            self.lease.queue_renewal(now, path, context);
            message.granted_bytes = length;
            self.outbox.sendable.push(Reverse((
                compute_priority(length, submission.accepted_at, context),
                number,
            )));
        } else {
            path.push_control(
                &message.build_announcement(number, submission.get_wire_role(now)),
                &mut context.records,
            );
        }
    }

    /// Repeats announcements if no grant has arrived since `cutoff`, and returns whether it did.
    /// The receiver drops announcements when its table is full.
    pub(super) fn repeat_announcements(
        &mut self,
        now: Nanos,
        cutoff: Nanos,
        context: &mut Context,
    ) -> bool {
        let Some(path) = self
            .path
            .as_mut()
            .filter(|_| self.outbox.granted_at <= cutoff)
        else {
            return false;
        };
        let mut count = 0;
        for (
            number,
            Outgoing {
                submission, body, ..
            },
        ) in self.outbox.messages.iter()
        {
            if let Body::Long(message) = body
                && message.sent_bytes == message.granted_bytes
                && message.finished_at.is_none()
                && submission.accepted_at <= cutoff
                && count < MAX_REPEATED_ANNOUNCEMENTS
            {
                path.push_control(
                    &message.build_announcement(number, submission.get_wire_role(now)),
                    &mut context.records,
                );
                count += 1;
            }
        }
        count > 0
    }

    pub(super) fn handle_grant(
        &mut self,
        now: Nanos,
        number: u64,
        slot: u8,
        limit: u64,
        context: &mut Context,
    ) {
        let (
            Some(path),
            Some(Outgoing {
                submission,
                body: Body::Long(message),
                ..
            }),
        ) = (&self.path, self.outbox.messages.get_mut(number))
        else {
            return;
        };
        if message.finished_at.is_some() {
            return;
        }
        if message.granted_bytes == 0 && path.get_flow().is_some() && self.dialer.allows_tags(now) {
            message.slot = slot;
        }
        let length = message.data.len();
        let mut limit = limit.min(length as u64) as usize;
        if message.slot != 0 && limit < length {
            limit -= limit % path.get_segment_size();
        }
        if limit > message.granted_bytes {
            if message.sent_bytes == message.granted_bytes {
                self.outbox.sendable.push(Reverse((
                    compute_priority(length - message.sent_bytes, submission.accepted_at, context),
                    number,
                )));
            }
            message.granted_bytes = limit;
            self.outbox.granted_at = now;
        }
    }

    /// Returns the priority and remaining bytes of the long data that can be sent now. Repairs
    /// come first.
    #[inline]
    pub fn find_long_data(&mut self) -> Option<(u64, usize)> {
        let path = self.path.as_ref()?;
        if path
            .get_flow()
            .is_some_and(|flow| flow.sender.find_repair(Class::Long).is_some())
        {
            return Some((0, 0));
        }
        loop {
            let &Reverse((priority, number)) = self.outbox.sendable.peek()?;
            if let Some(Outgoing {
                body: Body::Long(message),
                ..
            }) = self.outbox.messages.get_mut(number)
                && message.sent_bytes < message.granted_bytes
            {
                let remaining_bytes = message.data.len() - message.sent_bytes;
                return (path.get_room(Class::Long) >= path.get_segment_size())
                    .then_some((priority, remaining_bytes));
            }
            self.outbox.sendable.pop();
        }
    }

    /// Sends one burst of the data that `find_long_data` found.
    pub fn transmit_long(&mut self, now: Nanos, context: &mut Context, output: &mut impl Output) {
        let Some(path) = &mut self.path else { return };
        let max_bytes = context
            .get_burst_bytes(now)
            .min(context.get_max_burst_payload());
        if path
            .get_flow_mut()
            .is_some_and(|flow| flow.send_repair(now, Class::Long, max_bytes, context, output))
        {
            return;
        }
        let Some(&Reverse((_, number))) = self.outbox.sendable.peek() else {
            return;
        };
        let Some(Outgoing {
            submission,
            body: Body::Long(message),
            ..
        }) = self.outbox.messages.get_mut(number)
        else {
            return;
        };
        if path.get_flow().is_none() {
            // Receipts and lease frames would otherwise need writes of their own.
            let capacity = path.get_short_capacity();
            path.open_control_record(AckPolicy::Prompt, &mut context.records);
            path.send_control(now, context, output, |record| {
                self.inbox.append_receipts(record, capacity);
                self.lease.append_frames(now, record, capacity);
            });
        }
        message.send_burst(
            now,
            number,
            submission.get_wire_role(now),
            max_bytes.min(path.get_room(Class::Long)),
            path,
            context,
            output,
        );
        if message.sent_bytes == message.data.len() {
            message.finished_at = Some(now);
        }
        if !message.is_unscheduled {
            if let Some(digest) = &mut message.digest {
                digest.hash_prefix(&message.data[..message.sent_bytes]);
            }
            if message.finished_at.is_some() {
                path.push_control(&message.build_finish(number), &mut context.records);
                path.send_control(now, context, output, |_| {});
            }
        }
        path.flush(now, context, output);
        if path.has_control() {
            self.mark_ready(context);
        }
    }
}
