//! Sent messages that have no outcome yet, and the packing of short ones into records.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;

use super::Peer;
use super::long_send::LongMessage;
use super::query::{MIN_QUERY_INTERVAL_NS, ResendBudget};
use crate::collections::{NumberTable, RecordId, RecordStore, StoredRecord};
use crate::context::Context;
use crate::path::{Class, MAX_SHORT_RECORD_BYTES, Path, RecordBatch};
use crate::queues::Ticket;
use crate::wire::frame::{Frame, MAX_DATA_HEADER_BYTES, MAX_INTEGER, Role};
use crate::wire::record::{self, AckPolicy};
use crate::{Delivery, MICROSECOND, MessageId, Nanos, Output, Payload, SendError, SendOptions};

/// An accepted send, apart from its bytes.
#[derive(Clone, Copy)]
pub struct Submission {
    pub ticket: Ticket,
    /// A request's `timeout_us` is filled in from `deadline` at each encoding.
    pub role: Role,
    /// For a reply, the serial number of the request's session.
    pub session: u32,
    /// The hash of the address that the message is for, whoever answers there. 0 if it is for the
    /// peer. A peer behind a load balancer has several addresses.
    pub address_hash: u32,
    pub accepted_at: Nanos,
    pub deadline: Nanos,
}

/// Returns the value of `Submission::address_hash` for `address`.
#[inline(always)]
pub fn hash_address(address: SocketAddr) -> u32 {
    (FxBuildHasher.hash_one(address) as u32).max(1)
}

impl Submission {
    #[inline(always)]
    pub(super) fn get_wire_role(&self, now: Nanos) -> Role {
        match self.role {
            Role::Request { .. } => Role::Request {
                timeout_us: (self.deadline.saturating_sub(now) / MICROSECOND).min(MAX_INTEGER),
            },
            role => role,
        }
    }

    pub(super) fn is_call(&self) -> bool {
        matches!(self.role, Role::Request { .. })
    }

    pub(super) fn is_reply(&self) -> bool {
        matches!(self.role, Role::Reply { .. })
    }
}

pub enum Body {
    /// The message's frame is `frame` in `record`, and ends with `length` bytes of data.
    Inline {
        record: RecordId,
        frame: Range<u16>,
        length: u16,
    },
    Long(Box<LongMessage>),
    /// A call whose request is confirmed.
    Delivered,
}

pub struct Outgoing {
    pub submission: Submission,
    pub body: Body,
    /// Whether an earlier body was sent completely.
    was_sent: bool,
    /// Whether the current session has been told of this long message.
    pub is_announced: bool,
}

impl Outgoing {
    /// Returns when the current body was sent completely.
    pub fn get_sent_time(&self, records: &RecordStore) -> Option<Nanos> {
        match &self.body {
            Body::Inline { record, .. } => records[*record].first_sent_at,
            Body::Long(message) => message.finished_at,
            Body::Delivered => None,
        }
    }

    pub fn get_delivery(&self, records: &RecordStore) -> Delivery {
        match self.body {
            Body::Delivered => Delivery::Yes,
            _ if self.was_sent || self.get_sent_time(records).is_some() => Delivery::Unknown,
            _ => Delivery::No,
        }
    }

    /// Returns whether no incarnation has seen any part of the message, so that any may get it.
    pub fn is_unseen(&self, records: &RecordStore) -> bool {
        !self.is_announced && self.get_delivery(records) == Delivery::No
    }

    fn copy_data(&self, records: &RecordStore) -> Bytes {
        match &self.body {
            Body::Inline {
                record,
                frame,
                length,
            } => Bytes::copy_from_slice(
                &records[*record].bytes[usize::from(frame.end - length)..frame.end.into()],
            ),
            Body::Long(message) => message.data.clone(),
            Body::Delivered => Bytes::new(),
        }
    }
}

/// Releases a body. A frame that has not been sent becomes padding, so it never will be.
#[inline(always)]
pub fn release_body(body: &Body, records: &mut RecordStore) {
    if let Body::Inline {
        record, ref frame, ..
    } = *body
    {
        if records[record].first_sent_at.is_none() {
            records[record].bytes[frame.start.into()..frame.end.into()].fill(0);
        }
        records.release(record);
    }
}

pub struct Outbox {
    pub messages: NumberTable<Outgoing>,
    pub next_number: u64,
    /// Records of messages that wait for transmission. They do not depend on the path.
    unsent: VecDeque<RecordId>,
    record_capacity: usize,
    /// No message expires before this time.
    pub expiry_at: Nanos,
    pub query_at: Nanos,
    pub query_interval_ns: Nanos,
    pub resend_budget: ResendBudget,
    /// The highest failed message that no `Floor` frame has covered.
    pub uncovered_failure: Option<u64>,
    /// Long messages with granted bytes to send, by priority.
    pub sendable: BinaryHeap<Reverse<(u64, u64)>>,
    pub granted_at: Nanos,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            messages: NumberTable::default(),
            next_number: 0,
            unsent: VecDeque::new(),
            record_capacity: MAX_SHORT_RECORD_BYTES,
            expiry_at: Nanos::MAX,
            query_at: Nanos::MAX,
            query_interval_ns: MIN_QUERY_INTERVAL_NS,
            resend_budget: ResendBudget::default(),
            uncovered_failure: None,
            sendable: BinaryHeap::new(),
            granted_at: 0,
        }
    }

    /// Writes a message that fits a record into the last unsent one. Others become long messages.
    #[inline(always)]
    fn build_body(
        &mut self,
        now: Nanos,
        number: u64,
        submission: &Submission,
        payload: Payload<'_>,
        records: &mut RecordStore,
    ) -> Body {
        let data = payload.as_slice();
        let frame_length = data.len() + MAX_DATA_HEADER_BYTES;
        if frame_length + record::OVERHEAD_BYTES > self.record_capacity {
            return Body::Long(Box::new(LongMessage::new(payload.to_bytes())));
        }
        let ack_policy = if submission.is_reply() {
            AckPolicy::Delayed
        } else {
            AckPolicy::Prompt
        };
        let id = match self.unsent.back() {
            Some(&id) if records[id].has_room(frame_length, self.record_capacity) => id,
            _ => {
                let id = records.allocate(ack_policy);
                self.unsent.push_back(id);
                id
            }
        };
        let record = &mut records[id];
        let start = record.bytes.len() as u16;
        Frame::Message {
            number,
            role: submission.get_wire_role(now),
            data,
        }
        .encode(&mut record.bytes);
        record.ack_policy = record.ack_policy.min(ack_policy);
        record.reference_count += 1;
        Body::Inline {
            record: id,
            frame: start..record.bytes.len() as u16,
            length: data.len() as u16,
        }
    }

    /// Drops unsent records that no longer hold a message.
    pub fn drop_empty_records(&mut self, records: &mut RecordStore) {
        self.unsent.retain(|&id| {
            let has_message = records[id].reference_count > 1;
            if !has_message {
                records.release(id);
            }
            has_message
        });
    }

    /// Sends one packet of unsent records, and returns whether more can follow.
    #[inline]
    pub fn send_records(
        &mut self,
        now: Nanos,
        path: &mut Path,
        context: &mut Context,
        output: &mut impl Output,
        mut append_frames: impl FnMut(&mut StoredRecord),
    ) -> bool {
        let Some(&first) = self.unsent.front() else {
            return false;
        };
        let room = path.get_room(Class::Short);
        if room < self.record_capacity {
            return false;
        }
        if !output.has_capacity() && path.get_flow().is_some() {
            return true;
        }
        context.short_message_at = Some(now);
        append_frames(&mut context.records[first]);
        let mut count = 1;
        if self.unsent.len() > 1 {
            let is_flow = path.get_flow().is_some();
            let max_bytes = if is_flow {
                context
                    .get_max_burst_payload()
                    .min(context.parameters.bulk_burst_bytes)
            } else {
                usize::MAX
            };
            // Padding costs link time, so on a paced link only nearly full records share a burst.
            let min_length = if is_flow && context.parameters.is_paced() {
                self.record_capacity * 15 / 16
            } else {
                0
            };
            let full_count = self
                .unsent
                .iter()
                .take(room.min(max_bytes) / self.record_capacity)
                .take_while(|&&id| context.records[id].get_sealed_length() >= min_length)
                .count();
            count = full_count.max(1);
        }
        if count == 1 {
            self.unsent.pop_front();
            path.send_records(now, &[first], Class::Short, context, output);
        } else {
            path.send_records(
                now,
                &self.unsent.drain(..count).collect::<RecordBatch>(),
                Class::Short,
                context,
                output,
            );
        }
        !self.unsent.is_empty()
    }

    pub fn visit_records(&mut self, visit: &mut impl FnMut(&mut RecordId)) {
        self.unsent.iter_mut().for_each(&mut *visit);
        for message in self.messages.values_mut() {
            if let Body::Inline { record, .. } = &mut message.body {
                visit(record);
            }
        }
    }

    pub fn select_numbers(&self, predicate: impl Fn(&Outgoing) -> bool) -> Vec<u64> {
        self.messages
            .iter()
            .filter(|(_, message)| predicate(message))
            .map(|(number, _)| number)
            .collect()
    }

    pub fn shrink_to_fit(&mut self) {
        self.messages.shrink_to_fit();
        self.unsent.shrink_to_fit();
        self.sendable.shrink_to_fit();
    }
}

impl Peer {
    /// Returns why the peer cannot take a submission, if it cannot.
    #[inline(always)]
    pub fn check_submission(&self, role: Role, session: u32) -> Result<(), SendError> {
        match role {
            Role::Reply { .. } if session != self.session.serial => Err(SendError::PeerRestarted),
            Role::Reply { .. } => Ok(()),
            _ if self.session.is_peer_closing => Err(SendError::Unreachable),
            _ => Ok(()),
        }
    }

    /// Accepts the reply to a `request` of the current session.
    #[inline(always)]
    pub fn submit_reply(
        &mut self,
        now: Nanos,
        request: MessageId,
        payload: Payload<'_>,
        options: SendOptions,
        context: &mut Context,
    ) -> Result<(), SendError> {
        let role = Role::Reply {
            request: request.number,
        };
        let length = payload.as_slice().len();
        context.check_send(now, role, length)?;
        let submission = Submission {
            session: request.session,
            ..context.accept_send(now, self.id.index, role, length, options)?
        };
        self.submit(now, submission, payload, context);
        Ok(())
    }

    #[inline(always)]
    pub fn submit(
        &mut self,
        now: Nanos,
        submission: Submission,
        payload: Payload<'_>,
        context: &mut Context,
    ) {
        let outbox = &mut self.outbox;
        let number = outbox.next_number;
        outbox.next_number += 1;
        if outbox.messages.is_empty() {
            outbox.query_interval_ns = MIN_QUERY_INTERVAL_NS;
            outbox.query_at = now + MIN_QUERY_INTERVAL_NS;
        }
        outbox.expiry_at = outbox.expiry_at.min(submission.deadline);
        let body = outbox.build_body(now, number, &submission, payload, &mut context.records);
        let is_long = matches!(body, Body::Long(_));
        outbox.messages.push(number, || Outgoing {
            submission,
            body,
            was_sent: false,
            is_announced: false,
        });
        if is_long {
            self.start_long_message(now, number, context);
        }
        if let Role::Reply { request } = submission.role {
            self.inbox.confirm_by_reply(request);
        }
        if self.path.is_none() {
            self.dialer.request_path(now, 0);
        }
        self.mark_ready(context);
    }

    /// Queues a message again from its first byte, at new positions.
    pub(super) fn requeue_outgoing(&mut self, now: Nanos, number: u64, context: &mut Context) {
        let Some(message) = self.outbox.messages.get_mut(number) else {
            return;
        };
        message.was_sent |= message.get_sent_time(&context.records).is_some();
        let (submission, data) = (message.submission, message.copy_data(&context.records));
        release_body(
            &std::mem::replace(&mut message.body, Body::Delivered),
            &mut context.records,
        );
        let body = self.outbox.build_body(
            now,
            number,
            &submission,
            Payload::Shared(&data),
            &mut context.records,
        );
        if let Some(message) = self.outbox.messages.get_mut(number) {
            message.body = body;
        }
        self.start_long_message(now, number, context);
    }

    /// Prepares the messages that were not sent completely for a new path. Those that were are
    /// queried instead.
    pub(super) fn restart_outgoing(
        &mut self,
        now: Nanos,
        record_capacity: usize,
        context: &mut Context,
    ) {
        let must_repack =
            record_capacity < std::mem::replace(&mut self.outbox.record_capacity, record_capacity);
        if must_repack {
            self.outbox
                .unsent
                .iter()
                .for_each(|&id| context.records[id].is_open = false);
        }
        self.outbox.sendable.clear();
        let numbers = self.outbox.select_numbers(|message| {
            let is_affected = matches!(message.body, Body::Long(_))
                || (must_repack && matches!(message.body, Body::Inline { .. }));
            is_affected && message.get_sent_time(&context.records).is_none()
        });
        for number in numbers {
            self.requeue_outgoing(now, number, context);
        }
        self.outbox.drop_empty_records(&mut context.records);
    }

    /// Removes the messages that were never sent and may go to whoever now answers at `address`.
    pub fn take_redirectable(
        &mut self,
        address: SocketAddr,
        context: &mut Context,
    ) -> Vec<(Submission, Bytes)> {
        let address_hash = hash_address(address);
        let numbers = self.outbox.select_numbers(|message| {
            message.submission.address_hash == address_hash && message.is_unseen(&context.records)
        });
        let mut messages = Vec::new();
        for number in numbers {
            if let Some(message) = self.outbox.messages.remove(number) {
                messages.push((message.submission, message.copy_data(&context.records)));
                release_body(&message.body, &mut context.records);
            }
        }
        messages
    }
}
