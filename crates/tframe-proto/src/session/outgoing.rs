//! One accepted send, from its submission to its outcome.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::admission::Admission;
use super::budget::Charge;
use super::lease::Lease;
use super::long_message::LongMessage;
use crate::Nanos;
use crate::collections::{RecordId, RecordStore, StoredRecord};
use crate::event::{Delivery, FailureReason, PeerIdentity};
use crate::limits::SHORT_MESSAGE_BYTES;
use crate::stats::{Counters, LatencyRecorder, SLOW_MESSAGE_NS, SlowMessage};
use crate::timeouts::compute_reply_deadline;
use crate::wire::frame::Role;

/// A prompt transmission is within one part in this many of the message's timeout.
const PROMPT_DIVISOR: u64 = 8;

/// Where a send's outcome goes.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub tag: u64,
    /// The send's position among those that `engine` has accepted. Unlike a tag, it is never reused.
    pub serial: u64,
    pub engine: u32,
    /// Released when the application dequeues the outcome.
    pub charge: Option<Charge>,
}

/// An accepted send, apart from its bytes.
#[derive(Clone, Copy)]
pub struct Submission {
    pub ticket: Ticket,
    pub role: Role,
    /// For a reply, the serial number of the request's session.
    pub session: u32,
    /// Whether the message is for whoever answers at its subflow's address, and not for the peer.
    pub is_for_address: bool,
    /// Whether the application has named the peer by its `PeerId`.
    pub is_continuation: bool,
    pub accepted_at: Nanos,
    pub deadline: Nanos,
    /// For a reply, the deadline of its call in microseconds on the caller's clock.
    pub call_deadline_us: u64,
    /// Whether the message fails instead of waiting for a peer that is not ready.
    pub is_fail_fast: bool,
    /// Whether an overloaded session refuses the message.
    pub is_refusable: bool,
    /// The await level of a call, or of the call that a reply answers.
    pub await_level: u8,
    /// Whether the message has waited in another subflow, which had no path.
    pub is_rerouted: bool,
}

impl Submission {
    pub fn is_call(&self) -> bool {
        matches!(self.role, Role::Request { .. })
    }

    /// Sets the deadline of a reply from what `lease` now shows of its caller's clock.
    #[inline(always)]
    pub(super) fn update_reply_deadline(&mut self, lease: &Lease) {
        if let (Role::Reply { .. }, Some(call_deadline)) =
            (self.role, lease.compute_latest_time(self.call_deadline_us))
        {
            self.deadline = compute_reply_deadline(call_deadline, self.accepted_at);
        }
    }

    pub fn get_timeout(&self) -> Nanos {
        self.deadline.saturating_sub(self.accepted_at)
    }

    /// Returns whether the message has used only a small part of its timeout at `time`.
    pub fn is_prompt(&self, time: Nanos) -> bool {
        time.saturating_sub(self.accepted_at) <= self.get_timeout() / PROMPT_DIVISOR
    }

    pub fn is_reply(&self) -> bool {
        matches!(self.role, Role::Reply { .. })
    }
}

/// Selects the sends that an engine had accepted with one tag when the application cancelled them.
#[derive(Clone, Copy)]
pub struct Cancellation {
    pub engine: u32,
    pub tag: u64,
    pub last_serial: u64,
    pub includes_replies: bool,
}

impl Cancellation {
    pub fn covers_submission(&self, submission: &Submission) -> bool {
        let ticket = submission.ticket;
        (ticket.engine, ticket.tag) == (self.engine, self.tag)
            && ticket.serial <= self.last_serial
            && (self.includes_replies || !submission.is_reply())
    }
}

/// The outcome of a send that failed.
#[derive(Clone, Copy, Debug)]
pub struct Failure {
    pub ticket: Ticket,
    pub reason: FailureReason,
    pub delivery: Delivery,
}

/// A sent message that the receiving application has.
#[derive(Clone, Copy)]
pub struct Confirmation {
    pub ticket: Ticket,
    /// A call has its outcome only with the reply.
    pub is_call: bool,
    pub deadline: Nanos,
}

/// The statistics that one peer's confirmations at `now` add to.
pub struct ConfirmationLog<'a> {
    pub now: Nanos,
    pub peer: &'a Option<Arc<PeerIdentity>>,
    pub latencies: &'a mut LatencyRecorder,
    pub counters: &'a mut Counters,
}

/// Keeps the times of a short message of `length` bytes in `record` that is confirmed at `now`.
#[cold]
fn record_slow_message(
    now: Nanos,
    (accepted_at, length): (Nanos, u16),
    record: &StoredRecord,
    peer: &Option<Arc<PeerIdentity>>,
    latencies: &mut LatencyRecorder,
) {
    let Some(peer) = peer
        .as_ref()
        .filter(|_| latencies.accepts_slow_message(now))
    else {
        return;
    };
    let (first_sent_at, last_sent_at) = (record.first_sent_at.unwrap_or(now), record.last_sent_at);
    let acknowledged_at = Some(record.acknowledged_at).filter(|&time| time != Nanos::MAX);
    latencies.add_slow_message(SlowMessage {
        peer: peer.clone(),
        length: length.into(),
        confirmed_at: now,
        send_queue_ns: first_sent_at.saturating_sub(accepted_at),
        retransmission_ns: last_sent_at.saturating_sub(first_sent_at),
        network_ns: acknowledged_at.map_or(0, |time| time.saturating_sub(last_sent_at)),
        reader_ns: acknowledged_at.map_or(0, |time| now.saturating_sub(time)),
        network_and_reader_ns: (acknowledged_at.is_none())
            .then(|| now.saturating_sub(last_sent_at)),
    });
}

pub enum Body {
    /// The message's frame is `frame` in `record`, and ends with `length` bytes of data.
    Inline {
        record: RecordId,
        frame: Range<u16>,
        length: u16,
    },
    Long(Box<LongMessage>),
    /// The data of a message whose path ended during a resend. It counts as sent, and so is queried.
    Withheld(Box<Bytes>),
    /// A call whose request is confirmed.
    Delivered,
}

impl Body {
    /// A frame that has not been sent becomes padding, so it never will be.
    #[inline(always)]
    pub fn release(&self, records: &mut RecordStore) {
        if let Self::Inline {
            record, ref frame, ..
        } = *self
        {
            records.release_after(
                record,
                #[inline(always)]
                |record| {
                    if record.first_sent_at.is_none() {
                        std::hint::cold_path();
                        record.bytes[frame.start.into()..frame.end.into()].fill(0);
                    }
                },
            );
        }
    }

    pub fn copy_data(&self, records: &RecordStore) -> Bytes {
        match self {
            Self::Inline {
                record,
                frame,
                length,
            } => Bytes::copy_from_slice(
                &records[*record].bytes[usize::from(frame.end - length)..frame.end.into()],
            ),
            Self::Long(message) => message.get_data().clone(),
            Self::Withheld(data) => (**data).clone(),
            Self::Delivered => Bytes::new(),
        }
    }
}

/// It fills two cache lines.
#[repr(align(64))]
pub struct Outgoing {
    pub(super) submission: Submission,
    pub(super) body: Body,
    /// Whether an earlier body was sent completely.
    pub(super) was_sent: bool,
    /// Whether it was sent on an earlier path, and is neither queued nor sent on this one.
    pub(super) is_carried_over: bool,
    /// Whether the current session has been told of this long message.
    pub(super) is_announced: bool,
    pub(super) admission_class: AdmissionClass,
}

/// Which of its session's instances of `Admission` counts a message.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum AdmissionClass {
    #[default]
    Uncounted,
    Short,
    Long,
}

impl Outgoing {
    /// Empties `slot`, without the call that drops a body unless that owns memory.
    #[inline(always)]
    pub(super) fn clear_slot(slot: &mut Option<Self>) {
        if let Some(Self {
            body: Body::Inline { .. },
            ..
        }) = slot
        {
            std::mem::forget(slot.take());
        } else {
            *slot = None;
        }
    }

    /// Returns when the current body was sent completely.
    pub fn get_sent_time(&self, records: &RecordStore) -> Option<Nanos> {
        match &self.body {
            Body::Inline { record, .. } => records[*record].first_sent_at,
            Body::Long(message) => message.get_finish_time(),
            Body::Withheld(_) => Some(self.submission.accepted_at),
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

    /// Returns whether no byte of the message has left.
    pub fn is_unsent(&self, records: &RecordStore) -> bool {
        let is_started = matches!(&self.body, Body::Long(message) if message.get_remaining_bytes() < message.get_data().len());
        !is_started && self.get_delivery(records) == Delivery::No
    }

    /// Returns whether no incarnation has seen any part of the message, so that any may get it.
    pub fn is_unseen(&self, records: &RecordStore) -> bool {
        !self.is_announced && self.get_delivery(records) == Delivery::No
    }

    /// Removes the message from the `short` or the `long` ones that wait for a receipt.
    #[inline(always)]
    pub(super) fn record_receipt(&mut self, now: Nanos, [short, long]: [&mut Admission; 2]) {
        let latency_ns = now.saturating_sub(self.submission.accepted_at);
        match std::mem::take(&mut self.admission_class) {
            AdmissionClass::Uncounted => {}
            AdmissionClass::Short => short.confirm_message(latency_ns),
            AdmissionClass::Long => long.confirm_message(latency_ns),
        }
    }

    /// Releases the body, which the caller must then replace or drop.
    #[inline(always)]
    pub fn confirm(&self, records: &mut RecordStore, log: ConfirmationLog<'_>) -> Confirmation {
        let (submission, latencies) = (&self.submission, log.latencies);
        let latency = log.now.saturating_sub(submission.accepted_at);
        if let Body::Inline { record, length, .. } = self.body {
            if usize::from(length) > SHORT_MESSAGE_BYTES {
                std::hint::cold_path();
                latencies.long.add_sample(latency);
            } else if submission.is_reply() {
                // Its receipt is delayed on purpose.
                latencies.reply.add_sample(latency);
            } else {
                latencies.short.add_sample(latency);
                if latency > SLOW_MESSAGE_NS {
                    let message = (submission.accepted_at, length);
                    record_slow_message(log.now, message, &records[record], log.peer, latencies);
                }
            }
            log.counters.messages_confirmed += 1;
            self.body.release(records);
        } else if !matches!(self.body, Body::Delivered) {
            std::hint::cold_path();
            log.counters.messages_confirmed += 1;
            if !matches!(&self.body, Body::Withheld(data) if data.len() <= SHORT_MESSAGE_BYTES) {
                latencies.long.add_sample(latency);
            }
        }
        Confirmation {
            ticket: submission.ticket,
            is_call: submission.is_call(),
            deadline: submission.deadline,
        }
    }
}
