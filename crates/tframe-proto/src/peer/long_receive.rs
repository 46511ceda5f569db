//! Receiving long messages: grants, slots, and placing each segment from its own header.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Peer;
use super::long_send::{
    CHUNK_OVERHEAD_BYTES, MAX_UNSCHEDULED_BYTES, compute_priority, create_digest,
};
use super::window::GrantWindow;
use crate::Nanos;
use crate::collections::{RangeSet, allocate_buffer, freeze_buffer};
use crate::context::Context;
use crate::path::{Cursor, PathLoss};
use crate::wire::checksum::Digest;
use crate::wire::frame::{Frame, Role};
use crate::wire::record::AckPolicy;
use crate::wire::tag::{self, MAX_GRANTED_SEGMENTS, SLOT_COUNT};

/// Announcements kept per peer. The sender repeats those that are dropped.
const MAX_ANNOUNCEMENTS: usize = 4096;
const RESERVATION_TIMEOUT_NS: Nanos = crate::SECOND;
/// Bounds the memory that a peer can claim with scattered chunks.
const MAX_HOLES: usize = 4096;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Slot {
    #[default]
    Free,
    Bound {
        number: u64,
    },
    /// Its message was discarded. Segments below this position may still carry its tag.
    Draining {
        until_position: u64,
    },
}

struct Incoming {
    role: Role,
    length: usize,
    announced_at: Nanos,
    is_unscheduled: bool,
    /// Memory is reserved once this is not 0.
    granted_bytes: usize,
    slot: u8,
    received: RangeSet,
    received_bytes: usize,
    buffer: Vec<u8>,
    digest: Option<Digest>,
    checksum: Option<u64>,
}

impl Incoming {
    fn get_priority(&self, context: &Context) -> u64 {
        compute_priority(self.length - self.granted_bytes, self.announced_at, context)
    }

    fn reserve_memory(&mut self, reserved_bytes: &mut usize, context: &mut Context) {
        self.buffer = allocate_buffer(self.length);
        *reserved_bytes += self.length;
        context.queues.received.add_message(self.length);
    }

    /// Returns whether `length` bytes at `offset` are granted and have not arrived.
    fn is_expected(&self, offset: usize, length: usize) -> bool {
        let range = offset as u64..offset.saturating_add(length) as u64;
        range.end <= self.granted_bytes as u64
            && self.received.find_gap(range.clone()) == Some(range)
            && self.received.get_ranges().len() < MAX_HOLES
    }

    fn place_bytes(&mut self, offset: usize, data: &[u8]) {
        if offset >= self.buffer.len() {
            self.buffer.resize(offset, 0);
            self.buffer.extend_from_slice(data);
        } else {
            self.buffer[offset..offset + data.len()].copy_from_slice(data);
        }
        self.received
            .insert(offset as u64..(offset + data.len()) as u64);
        self.received_bytes += data.len();
        if let Some(digest) = &mut self.digest {
            digest.hash_prefix(&self.buffer[..self.received.get_floor() as usize]);
        }
    }
}

#[derive(Default)]
pub struct Reassembly {
    messages: BTreeMap<u64, Box<Incoming>>,
    /// Messages without a grant, by priority.
    waiting: BTreeSet<(u64, u64)>,
    /// Those among them that answer a call of this endpoint.
    waiting_replies: BTreeSet<(u64, u64)>,
    /// Messages that are granted in part.
    started: Vec<u64>,
    slots: [Slot; SLOT_COUNT],
    last_slot: usize,
    reserved_bytes: usize,
    /// When the peer last sent long data, or was given something new to send.
    progress_at: Nanos,
    pub window: GrantWindow,
}

impl Reassembly {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns when the peer will have held reserved memory for too long without sending.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        let is_waiting_for_peer = self.reserved_bytes > 0
            && (self.window.outstanding_bytes > 0 || self.started.is_empty());
        if is_waiting_for_peer {
            self.progress_at + RESERVATION_TIMEOUT_NS
        } else {
            Nanos::MAX
        }
    }

    /// Ends the path of a peer that holds memory without sending, if that memory is scarce.
    pub fn check_progress(&mut self, now: Nanos, context: &Context) -> Result<(), PathLoss> {
        if now >= self.get_deadline() {
            if context.queues.received.long_bytes > context.config.limits.receive_long_bytes / 2 {
                return Err(PathLoss::Stalled);
            }
            self.progress_at = now;
        }
        Ok(())
    }

    /// Returns whether a message lacks granted tagged bytes, and no long data came after `cutoff`.
    pub(super) fn is_stalled(&self, number: u64, cutoff: Nanos) -> bool {
        self.progress_at < cutoff
            && self.messages.get(&number).is_some_and(|message| {
                message.slot != 0 && message.received_bytes < message.granted_bytes
            })
    }

    pub fn has_bound_slots(&self) -> bool {
        self.slots.iter().any(|&slot| slot != Slot::Free)
    }

    pub fn iter_reserved_lengths(&self) -> impl Iterator<Item = usize> {
        self.messages
            .values()
            .filter(|message| message.granted_bytes > 0)
            .map(|message| message.length)
    }

    /// Returns the priority of the best message with bytes to grant, whether or not it can have them.
    pub fn get_priority(&self, context: &Context) -> Option<u64> {
        self.find_best_started(context)
            .into_iter()
            .chain(self.waiting.first().copied())
            .min()
            .map(|(priority, _)| priority)
    }

    fn find_best_started(&self, context: &Context) -> Option<(u64, u64)> {
        self.started
            .iter()
            .map(|number| (self.messages[number].get_priority(context), *number))
            .min()
    }

    /// Returns whether a reply may exceed the receive budget. The reader of other messages may be
    /// waiting for it, and one per peer bounds the excess.
    fn can_exempt_reply(&self) -> bool {
        self.reserved_bytes == 0
    }

    /// Returns the best message that has memory or can reserve it.
    fn find_grantable(&self, context: &Context) -> Option<u64> {
        let waiting = self.waiting.first().copied().filter(|(_, number)| {
            self.started.len() < SLOT_COUNT
                && context.queues.can_receive(
                    self.messages[number].length,
                    self.reserved_bytes,
                    &context.config.limits,
                )
        });
        let waiting = waiting.or_else(|| {
            self.waiting_replies
                .first()
                .copied()
                .filter(|_| self.can_exempt_reply())
        });
        self.find_best_started(context)
            .into_iter()
            .chain(waiting)
            .min()
            .map(|(_, number)| number)
    }

    /// Binds the next free slot, or returns 0. Rotating through the slots delays their reuse.
    fn bind_slot(&mut self, number: u64, received_position: u64) -> u8 {
        let is_free = |slot: &usize| match self.slots[*slot] {
            Slot::Free => true,
            Slot::Bound { .. } => false,
            Slot::Draining { until_position } => until_position <= received_position,
        };
        let Some(slot) = (self.last_slot + 1..SLOT_COUNT)
            .chain(1..=self.last_slot)
            .find(is_free)
        else {
            return 0;
        };
        self.slots[slot] = Slot::Bound { number };
        self.last_slot = slot;
        slot as u8
    }

    /// Removes a message. If bytes are missing, their positions lie below `position`.
    fn remove_message(
        &mut self,
        number: u64,
        position: u64,
        context: &mut Context,
    ) -> Option<Box<Incoming>> {
        let message = self.messages.remove(&number)?;
        if message.granted_bytes == 0 {
            let key = (message.get_priority(context), number);
            self.waiting.remove(&key);
            self.waiting_replies.remove(&key);
            return Some(message);
        }
        self.started.retain(|&started| started != number);
        self.reserved_bytes -= message.length;
        context.queues.received.remove_message(message.length);
        if !message.is_unscheduled {
            self.window
                .withdraw_grant(message.granted_bytes - message.received_bytes);
        }
        if message.slot != 0 {
            let is_complete = message.received_bytes == message.length;
            self.slots[usize::from(message.slot)] = if is_complete {
                Slot::Free
            } else {
                Slot::Draining {
                    until_position: position,
                }
            };
        }
        Some(message)
    }
}

impl Peer {
    pub(super) fn handle_announce(
        &mut self,
        now: Nanos,
        number: u64,
        role: Role,
        length: u64,
        is_unscheduled: bool,
        context: &mut Context,
    ) {
        if let Some(message) = self
            .reassembly
            .as_ref()
            .and_then(|reassembly| reassembly.messages.get(&number))
        {
            if !message.is_unscheduled && message.granted_bytes > 0 {
                self.push_control(
                    &Frame::Grant {
                        number,
                        slot: message.slot,
                        limit: message.granted_bytes as u64,
                    },
                    context,
                );
            }
            return;
        }
        if length == 0 || !self.is_acceptable(number, length, context) {
            return;
        }
        let Some(path) = &self.path else { return };
        let length = length as usize;
        let is_awaited_reply = matches!(role, Role::Reply { request }
            if self.outbox.messages.get_mut(request).is_some_and(|call| call.submission.is_call()));
        let reassembly = self.reassembly.get_or_insert_default();
        let has_room = if is_unscheduled {
            length <= MAX_UNSCHEDULED_BYTES
                && ((is_awaited_reply && reassembly.can_exempt_reply())
                    || context.queues.can_receive(
                        length,
                        reassembly.reserved_bytes,
                        &context.config.limits,
                    ))
        } else {
            reassembly.waiting.len() < MAX_ANNOUNCEMENTS
        };
        if !has_room {
            context.counters.dropped_queue_full += 1;
            return;
        }
        let mut message = Box::new(Incoming {
            role,
            length,
            announced_at: now,
            is_unscheduled,
            granted_bytes: 0,
            slot: 0,
            received: RangeSet::default(),
            received_bytes: 0,
            buffer: Vec::new(),
            digest: create_digest(path, path.receive_key, number, length),
            checksum: None,
        });
        if is_unscheduled {
            if reassembly.reserved_bytes == 0 {
                reassembly.progress_at = now;
            }
            message.granted_bytes = length;
            message.reserve_memory(&mut reassembly.reserved_bytes, context);
        } else {
            let key = (message.get_priority(context), number);
            reassembly.waiting.insert(key);
            if is_awaited_reply {
                reassembly.waiting_replies.insert(key);
            }
            context.grant_updates.push(self.id.index);
        }
        reassembly.messages.insert(number, message);
    }

    /// Grants bytes of the best message, at most `budget` on a flow. Returns the bytes granted,
    /// which are 0 if the budget is too small, or `None` if the peer can take no grant.
    pub fn issue_grant(
        &mut self,
        now: Nanos,
        budget: usize,
        context: &mut Context,
    ) -> Option<usize> {
        let (path, reassembly) = (self.path.as_mut()?, self.reassembly.as_mut()?);
        let number = reassembly.find_grantable(context)?;
        let message = reassembly.messages.get_mut(&number)?;
        let ungranted_bytes = message.length - message.granted_bytes;
        let allowance = reassembly
            .window
            .update_allowance(now, ungranted_bytes, path, context)?;
        let flow = path.get_flow();
        let is_first = message.granted_bytes == 0;
        let is_tagged = if is_first {
            flow.is_some_and(|flow| flow.receives_tags) && self.dialer.allows_tags(now)
        } else {
            message.slot != 0
        };
        let unit = flow.map_or(1, |flow| {
            flow.receive_segment_size - if is_tagged { 0 } else { CHUNK_OVERHEAD_BYTES }
        });
        // A tag resolves only near the first missing segment.
        let reach = if is_tagged {
            (message.received.get_floor() as usize / unit + MAX_GRANTED_SEGMENTS) * unit
        } else {
            usize::MAX
        };
        let min_bytes = ((allowance.min_grant_bytes / unit).max(1) * unit).min(ungranted_bytes);
        let peer_room = allowance.room_bytes.min(reach - message.granted_bytes);
        if peer_room < min_bytes
            && (reassembly.window.outstanding_bytes > 0
                || reach - message.granted_bytes < min_bytes)
        {
            return None;
        }
        let budget = if flow.is_some() { budget } else { usize::MAX };
        if budget < min_bytes.min(context.parameters.burst_bytes) {
            return Some(0);
        }
        let room = peer_room.min(budget).max(min_bytes);
        let bytes = if room >= ungranted_bytes {
            ungranted_bytes
        } else {
            room - room % unit
        };
        if is_first {
            let key = (message.get_priority(context), number);
            reassembly.waiting.remove(&key);
            reassembly.waiting_replies.remove(&key);
            reassembly.started.push(number);
            message.reserve_memory(&mut reassembly.reserved_bytes, context);
        }
        message.granted_bytes += bytes;
        let (mut slot, limit) = (message.slot, message.granted_bytes as u64);
        if bytes == ungranted_bytes {
            reassembly.started.retain(|&started| started != number);
        }
        if let Some(flow) = flow.filter(|_| is_first && is_tagged) {
            slot = reassembly.bind_slot(number, flow.receiver.received.get_floor());
            reassembly.messages.get_mut(&number)?.slot = slot;
        }
        if reassembly.window.outstanding_bytes == 0 {
            reassembly.progress_at = now;
        }
        reassembly.window.add_grant(now, bytes);
        self.push_control(
            &Frame::Grant {
                number,
                slot,
                limit,
            },
            context,
        );
        Some(bytes)
    }

    /// Returns whether a window field names a slot in use. Any other payload must verify as records.
    #[inline]
    pub(super) fn is_tag_bound(&self, window: u16) -> bool {
        let slot = tag::get_slot(window);
        slot != 0
            && self
                .reassembly
                .as_ref()
                .is_some_and(|reassembly| reassembly.slots[slot] != Slot::Free)
    }

    /// Places the new segments of a tagged packet.
    pub(super) fn handle_tagged(
        &mut self,
        now: Nanos,
        window: u16,
        packet: &Cursor<'_>,
        context: &mut Context,
    ) -> Result<(), PathLoss> {
        let (Some(flow), Some(reassembly)) = (
            self.path.as_mut().and_then(|path| path.get_flow_mut()),
            &mut self.reassembly,
        ) else {
            return Ok(());
        };
        let slot = reassembly.slots[tag::get_slot(window)];
        let segment_size = flow.receive_segment_size;
        let end = packet.position + packet.bytes.len() as u64;
        let ack_deadline = context.get_ack_deadline(now, AckPolicy::Prompt);
        if flow.receiver.received.contains(packet.position) {
            context.counters.dropped_duplicate_segment += 1;
            flow.receiver.add_duplicate(packet.position);
        }
        while let Some(gap) = flow.receiver.received.find_gap(packet.position..end) {
            let start = (gap.start - packet.position) as usize;
            let data = &packet.bytes[start..(gap.end - packet.position) as usize];
            let is_valid = match slot {
                Slot::Bound { number } => {
                    reassembly.messages.get_mut(&number).is_some_and(|message| {
                        let offset = tag::resolve_offset(
                            window,
                            gap.start,
                            message.received.get_floor() as usize,
                            segment_size,
                        );
                        let is_whole = start.is_multiple_of(segment_size)
                            && (data.len().is_multiple_of(segment_size)
                                || offset + data.len() == message.length);
                        let is_valid = is_whole && message.is_expected(offset, data.len());
                        if is_valid {
                            message.place_bytes(offset, data);
                            reassembly.window.add_arrival(now, data.len(), context);
                        }
                        is_valid
                    })
                }
                Slot::Draining { until_position } => gap.end <= until_position,
                Slot::Free => false,
            };
            if !is_valid {
                context.counters.dropped_bad_tag += 1;
                break;
            }
            flow.receiver.add_arrival(gap, ack_deadline, ack_deadline);
        }
        match slot {
            Slot::Bound { number } => self.complete_message(now, number, context),
            _ => Ok(()),
        }
    }

    pub(super) fn handle_chunk(
        &mut self,
        now: Nanos,
        number: u64,
        offset: u64,
        data: &[u8],
        context: &mut Context,
    ) -> Result<(), PathLoss> {
        let Some(reassembly) = &mut self.reassembly else {
            return Ok(());
        };
        let Some(message) = reassembly
            .messages
            .get_mut(&number)
            .filter(|message| message.is_expected(offset as usize, data.len()))
        else {
            return Ok(());
        };
        message.place_bytes(offset as usize, data);
        if !message.is_unscheduled {
            reassembly.window.add_arrival(now, data.len(), context);
        }
        self.complete_message(now, number, context)
    }

    pub(super) fn handle_finish(
        &mut self,
        now: Nanos,
        number: u64,
        checksum: u64,
        context: &mut Context,
    ) -> Result<(), PathLoss> {
        if let Some(message) = self
            .reassembly
            .as_mut()
            .and_then(|reassembly| reassembly.messages.get_mut(&number))
        {
            message.checksum = Some(checksum);
        }
        self.complete_message(now, number, context)
    }

    /// Checks and accepts a message if all its bytes and its checksum have arrived.
    fn complete_message(
        &mut self,
        now: Nanos,
        number: u64,
        context: &mut Context,
    ) -> Result<(), PathLoss> {
        let Some(reassembly) = &mut self.reassembly else {
            return Ok(());
        };
        let Some(message) = reassembly.messages.get(&number) else {
            return Ok(());
        };
        if !message.is_unscheduled && context.grant_updates.last() != Some(&self.id.index) {
            context.grant_updates.push(self.id.index);
        }
        reassembly.progress_at = now;
        if message.received_bytes < message.length || message.checksum.is_none() {
            return Ok(());
        }
        let Some(message) = reassembly.remove_message(number, 0, context) else {
            return Ok(());
        };
        if message
            .digest
            .is_some_and(|digest| message.checksum != Some(digest.finish(&message.buffer)))
        {
            context.counters.long_checksum_failures += 1;
            return Err(PathLoss::TagsFailed);
        }
        // A copy sent inline on an earlier path may have been accepted in the meantime.
        if self.is_acceptable(number, 0, context) {
            self.accept_message(
                now,
                message.announced_at,
                number,
                message.role,
                freeze_buffer(message.buffer),
                context,
            );
        }
        Ok(())
    }

    pub(super) fn has_granted_incoming(&self, numbers: Range<u64>) -> bool {
        self.reassembly.as_ref().is_some_and(|reassembly| {
            reassembly
                .messages
                .range(numbers)
                .any(|(_, message)| message.granted_bytes > 0 && !message.is_unscheduled)
        })
    }

    /// Discards unfinished messages of which the sender sends nothing after `position`.
    pub(super) fn discard_incoming(
        &mut self,
        numbers: Range<u64>,
        position: u64,
        context: &mut Context,
    ) {
        let Some(reassembly) = &mut self.reassembly else {
            return;
        };
        while let Some((&number, _)) = reassembly.messages.range(numbers.clone()).next() {
            reassembly.remove_message(number, position, context);
            if context.grant_updates.last() != Some(&self.id.index) {
                context.grant_updates.push(self.id.index);
            }
        }
    }
}
