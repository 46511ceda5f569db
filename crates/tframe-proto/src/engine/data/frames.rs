//! Passing a subflow's records to its session, and turning the results into events.

use std::ops::Range;

use super::handler::{Handler, MessageView, Recipient};
use super::subflow::Validity;
use crate::Nanos;
use crate::congestion::LinkState;
use crate::engine::Engine;
use crate::event::{Event, MessageId, PathKind, PeerEvent};
use crate::path::{Cursor, Flow, MAX_SHORT_RECORD_BYTES, Path, PathLoss};
use crate::session::{Announcement, ConfirmationLog, Phase, QueueTimes, Ticket};
use crate::wire::frame::{Frame, MESSAGE, PADDING, PROBE, RECEIPT, REPLY, REQUEST, Reader, Role};
use crate::wire::packet::Segment;
use crate::wire::record::AckPolicy;

/// Above the largest MTU.
const PROBE_PADDING_BYTES: usize = 10_000;

/// One frame or timer tells the application of at most this many cancellations.
const MAX_CANCELLATIONS_PER_CALL: usize = 1024;

/// Passes on the round trip that `flow` has measured at `now`, if any.
#[inline(always)]
pub(crate) fn report_round_trip(now: Nanos, flow: &Flow, link_state: &mut LinkState) {
    let rtt = flow.get_rtt();
    if rtt.is_sampled_at(now) {
        link_state.add_round_trip(rtt.get_latest(), rtt.get_minimum());
    }
}

impl Engine {
    /// Processes a segment of a ready subflow's flow.
    #[inline(always)]
    pub(crate) fn handle_segment(
        &mut self,
        index: u32,
        segment: &Segment<'_>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        let now = recipient.now;
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return Ok(());
        };
        let Some(path) = subflow.session.get_path_mut() else {
            return Ok(());
        };
        let Some(cursor) =
            path.handle_segment(now, segment, &mut self.data.records, &mut self.counters)?
        else {
            return Ok(());
        };
        if let Some(flow) = path.get_flow() {
            report_round_trip(now, flow, &mut self.bulk.link_state);
        }
        if subflow.session.is_tag_bound(segment.header.window) {
            self.handle_tagged_bytes(now, index, segment.header.window, cursor)
        } else {
            self.read_records(index, cursor, false, recipient)
        }
    }

    /// Places the payload of a ready subflow's segment whose `window` names a long message.
    #[inline(never)]
    pub(crate) fn handle_tagged_bytes(
        &mut self,
        now: Nanos,
        index: u32,
        window: u16,
        cursor: Cursor<'_>,
    ) -> Result<(), PathLoss> {
        let Some(subflow) = self
            .data
            .subflows
            .get_mut(index)
            .filter(|_| !cursor.bytes.is_empty())
        else {
            return Ok(());
        };
        match subflow
            .session
            .place_tagged(now, window, &cursor, &mut self.counters)
        {
            Some(number) => self.complete_long_message(now, index, number),
            None => Ok(()),
        }
    }

    /// Processes records of a ready subflow's path.
    #[inline(never)]
    pub(crate) fn read_records(
        &mut self,
        index: u32,
        mut cursor: Cursor<'_>,
        is_fast_path: bool,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        let mut buffer = std::mem::take(&mut self.data.plaintext_buffer);
        let mut result = Ok(());
        while result.is_ok()
            && !cursor.bytes.is_empty()
            && let Some(subflow) = self.data.subflows.get_steady_mut(index)
            && let Some(path) = subflow.session.get_path_mut()
            && let Some(reader) = (path.read_record(
                recipient.now,
                &mut cursor,
                Some(&mut buffer),
                &mut self.counters,
            ))
            .transpose()
        {
            result = reader.and_then(|reader| {
                self.counters.records_fast_path += u64::from(is_fast_path);
                self.counters.records_general_path += u64::from(!is_fast_path);
                self.read_frames(index, reader, cursor.position, recipient)
            });
        }
        self.data.plaintext_buffer = buffer;
        result
    }

    /// Processes the frames of a record that ends at `position`.
    #[inline(always)]
    pub(super) fn read_frames(
        &mut self,
        index: u32,
        mut reader: Reader<'_>,
        position: u64,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        while let Some(&frame_type) = reader.0.first() {
            let rest = match frame_type {
                REPLY => self.read_message::<REPLY>(index, reader, recipient),
                REQUEST => self.read_message::<REQUEST>(index, reader, recipient),
                RECEIPT => self.read_receipt(index, reader, recipient),
                _ => self.read_other_frame(index, reader, position, recipient)?,
            };
            let Some(rest) = rest else {
                return self.handle_control_frame(recipient.now, index, None, position);
            };
            reader = rest;
        }
        Ok(())
    }

    /// Processes a frame that no call has, and returns the rest of its record unless the frame is invalid.
    #[inline(never)]
    fn read_other_frame<'a>(
        &mut self,
        index: u32,
        mut reader: Reader<'a>,
        position: u64,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<Option<Reader<'a>>, PathLoss> {
        match reader.0.first() {
            Some(&MESSAGE) => {
                return Ok(self.read_message::<MESSAGE>(index, reader, recipient));
            }
            Some(&PROBE) => return Ok(self.read_message::<PROBE>(index, reader, recipient)),
            Some(&PADDING) => reader.skip_padding(),
            _ => match reader.read_frame() {
                Some(Frame::Padding) => {}
                Some(Frame::Backlog) => self.handle_backlog_report(recipient.now, index),
                frame => self.handle_control_frame(recipient.now, index, frame, position)?,
            },
        }
        Ok(Some(reader))
    }

    /// Processes a message, and returns the rest of its record unless the frame is invalid. Each `FRAME_TYPE` is
    /// compiled separately, without the branches of the others.
    #[inline(never)]
    fn read_message<'a, const FRAME_TYPE: u8>(
        &mut self,
        index: u32,
        mut reader: Reader<'a>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<Reader<'a>> {
        let (number, role, data) = reader.read_message::<FRAME_TYPE>()?;
        if data.len() > MAX_SHORT_RECORD_BYTES {
            return None;
        }
        self.handle_message(index, number, role, data, recipient);
        Some(reader)
    }

    /// The same for a receipt.
    #[inline(never)]
    fn read_receipt<'a>(
        &mut self,
        index: u32,
        mut reader: Reader<'a>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<Reader<'a>> {
        let numbers = reader.read_receipt()?;
        if numbers.end - numbers.start == 1 {
            self.confirm_first(index, numbers, recipient);
        } else {
            self.handle_receipts(index, numbers, recipient);
        }
        Some(reader)
    }

    #[inline(never)]
    fn handle_receipts(
        &mut self,
        index: u32,
        mut numbers: Range<u64>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        while !numbers.is_empty()
            && let Some(subflow) = self.data.subflows.get_steady_mut(index)
            && let Some(mut run) = subflow.session.take_receipt_run(&mut numbers)
        {
            while !run.is_empty()
                && let Some(next_number) = self.confirm_first(index, run.clone(), recipient)
            {
                run.start = next_number;
            }
        }
    }

    /// Returns whether a message of `length` bytes may be accepted. If not, it is dropped or refused.
    #[inline(never)]
    fn admit_message(
        &mut self,
        now: Nanos,
        index: u32,
        number: u64,
        role: Role,
        length: usize,
    ) -> bool {
        let subflow = self.data.subflows.get_steady_mut(index);
        if !subflow.is_some_and(|subflow| subflow.session.is_acceptable(number, &mut self.counters))
        {
            return false;
        }
        if length > self.config.limits.max_message_bytes {
            self.refuse_oversized_message(index, number, role);
            return false;
        }
        if !self.delivery.has_room(role, length) && self.has_queued_messages(index, number, role) {
            if let Some(subflow) = self.data.subflows.get_mut(index) {
                (subflow.session).handle_full_queue(now, number, role, &mut self.counters);
            }
            return false;
        }
        true
    }

    #[inline(always)]
    fn handle_message(
        &mut self,
        index: u32,
        number: u64,
        role: Role,
        data: &[u8],
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<()> {
        self.bulk.link_state.record_short_message(recipient.now);
        let subflow = self.data.subflows.get_steady_mut(index)?;
        if !subflow.session.is_next_message(number)
            || data.len() > self.config.limits.max_message_bytes
            || !self.delivery.has_room(role, data.len())
            || subflow.may_repeat_reply(role)
        {
            std::hint::cold_path();
            return self.handle_irregular_message(index, (number, role), data, recipient);
        }
        self.accept_short_message::<false>(index, (number, role), data, recipient)
    }

    #[inline(never)]
    fn handle_irregular_message(
        &mut self,
        index: u32,
        (number, role): (u64, Role),
        data: &[u8],
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<()> {
        (self.admit_message(recipient.now, index, number, role, data.len())).then_some(())?;
        self.accept_short_message::<true>(index, (number, role), data, recipient)
    }

    /// Lends or queues an admitted message. `MAY_REPEAT` is that of [`Subflow::accept_message`](super::subflow::Subflow::accept_message).
    #[inline(always)]
    fn accept_short_message<const MAY_REPEAT: bool>(
        &mut self,
        index: u32,
        (number, role): (u64, Role),
        data: &[u8],
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<()> {
        let now = recipient.now;
        // Another engine may have reported it, and this one stops only after its input.
        if self.is_superseded() {
            std::hint::cold_path();
            return None;
        }
        let subflow = self.data.subflows.get_steady_mut(index)?;
        let (id, ticket) = subflow.accept_message::<MAY_REPEAT>(
            now,
            (number, role),
            &mut self.data.records,
            &mut self.delivery.receive_budget,
            (&mut self.latencies, &mut self.counters),
        )?;
        if let Some(handler) = &mut recipient.handler
            && self.delivery.events.can_bypass()
            && ticket.is_none_or(|ticket| self.delivery.events.is_local(ticket))
            && let time = (recipient.read_clock)()
            && self.delivery.lending.is_open(now, time)
            && let Some(Validity {
                kind,
                valid_until,
                call_deadline,
                ..
            }) = subflow.check_lease(time, id, ticket)
            && time < valid_until
        {
            self.delivery
                .send_budget
                .release(ticket.and_then(|ticket| ticket.charge));
            self.counters.messages_delivered += 1;
            if ticket.is_some() {
                subflow.take_reply(now, id, self.delivery.defers_reply_receipts);
            } else if !handler.defers_receipts() {
                (subflow.session).confirm_message(now, number, id.receipt_policy);
            }
            handler.handle_message(MessageView {
                valid_until: ticket.map_or(valid_until, |_| Nanos::MAX),
                id: MessageId {
                    call_deadline,
                    ..id
                },
                kind,
                data,
                source: super::handler::Source::Packet,
                origin: super::handler::Origin::Engine(self),
                now,
            });
        } else {
            // Copies, so that the originals stay in registers.
            let id = MessageId { ..id };
            match ticket {
                Some(ticket) => {
                    self.queue_reply(now, (recipient.read_clock)(), id, Ticket { ..ticket }, data)
                }
                None => self.queue_short_message(now, id, data),
            }
        }
        Some(())
    }

    #[inline(never)]
    fn queue_short_message(&mut self, now: Nanos, id: MessageId, data: &[u8]) {
        let data = self.data.arena.copy_bytes(data);
        self.queue_message(now, id, None, data)
    }

    #[cold]
    fn refuse_oversized_message(&mut self, index: u32, number: u64, role: Role) {
        self.counters.dropped_too_large += 1;
        let failure = self.data.subflows.get_mut(index).and_then(|subflow| {
            subflow
                .session
                .refuse_oversized_message(number, role, &mut self.data.records)
        });
        self.delivery
            .events
            .report_failures(failure, &mut self.counters);
    }

    /// Applies a receipt to the first open message in `numbers`, and returns the number after it.
    #[inline(always)]
    fn confirm_first(
        &mut self,
        index: u32,
        mut numbers: Range<u64>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<u64> {
        let subflow = self.data.subflows.get_steady_mut(index)?;
        let log = ConfirmationLog {
            now: recipient.now,
            peer: &subflow.identity,
            latencies: &mut self.latencies,
            counters: &mut self.counters,
        };
        let session = &mut subflow.session;
        let confirmation = session.confirm_next(&mut numbers, &mut self.data.records, log)?;
        let ticket = confirmation.ticket;
        let path = session.get_path().map_or(PathKind::Framed, Path::get_kind);
        let create_event = || Event::Confirmed {
            tag: ticket.tag,
            path,
        };
        match &mut recipient.handler {
            _ if confirmation.is_call => {}
            Some(handler)
                if self.delivery.events.can_bypass() && self.delivery.events.is_local(ticket) =>
            {
                self.delivery.send_budget.release(ticket.charge);
                handler.handle_event(create_event());
            }
            _ => self.delivery.events.report_outcome(ticket, create_event()),
        }
        Some(numbers.start)
    }

    /// Queues a long message that has just made progress, if it is complete.
    fn complete_long_message(
        &mut self,
        now: Nanos,
        index: u32,
        number: u64,
    ) -> Result<(), PathLoss> {
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return Ok(());
        };
        subflow
            .session
            .apply_long_arrivals(now, &mut self.bulk.link_state);
        let message = subflow.session.take_complete(
            now,
            number,
            &mut self.delivery.receive_budget,
            &mut self.counters,
        )?;
        self.bulk.grants.check_update(index, &mut subflow.session);
        // The padding precedes the receipt, so the probe also tests the MTU of the return path.
        if (message.as_ref()).is_some_and(|message| {
            message.role == Role::Probe && message.data.len() >= PROBE_PADDING_BYTES
        }) && let Some(path) = subflow.session.get_path_mut()
            && path.get_flow().is_none()
            && !path.is_control_full()
        {
            path.push_handshake_frame(Frame::Padding, PROBE_PADDING_BYTES);
        }
        if let Some(message) = message
            && !self.group.is_superseded()
            && let Some((id, ticket)) = subflow.accept_message::<true>(
                now,
                (message.number, message.role),
                &mut self.data.records,
                &mut self.delivery.receive_budget,
                (&mut self.latencies, &mut self.counters),
            )
        {
            self.data.is_dispatch_due |= self.delivery.events.can_bypass();
            self.queue_message(now, id, ticket, message.data);
        }
        Ok(())
    }

    /// Handles a frame that ends at `position` and says that the peer has an outcome for `numbers`.
    fn handle_resolved(
        &mut self,
        now: Nanos,
        index: u32,
        numbers: Range<u64>,
        position: u64,
    ) -> Result<(), PathLoss> {
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return Ok(());
        };
        subflow
            .session
            .handle_resolved(numbers, position, &mut self.delivery.receive_budget);
        self.bulk.grants.check_update(index, &mut subflow.session);
        if subflow.held.has_dropped_replies() {
            self.request_held_scan(now, index);
        }
        self.report_cancellations(now, index);
        Ok(())
    }

    /// Queues the events of requests whose caller has stopped waiting. Those without room wait for a timer.
    pub(crate) fn report_cancellations(&mut self, now: Nanos, index: u32) {
        let budget = &mut self.delivery.receive_budget;
        for _ in 0..MAX_CANCELLATIONS_PER_CALL {
            let Some(subflow) = self.data.subflows.get_mut(index) else {
                return;
            };
            let Some(number) = subflow.session.pop_cancellation(now, budget.has_room(0, 0)) else {
                return;
            };
            let id = subflow.build_message_id(number, AckPolicy::Prompt, 0);
            self.delivery.events.push_inbound(
                index,
                QueueTimes::new(now, Nanos::MAX),
                Event::Cancelled(id),
                budget,
            );
        }
    }

    /// Offers the held messages now, or soon if the last scan was too recent.
    pub(crate) fn request_held_scan(&mut self, now: Nanos, index: u32) {
        let subflow = self.data.subflows.get_mut(index);
        if subflow.is_some_and(|subflow| subflow.held.request_scan(now)) {
            self.offer_held_messages(now, index);
        }
    }

    /// Processes any frame off the short-message path. Its record ends at `position`.
    #[inline(never)]
    fn handle_control_frame(
        &mut self,
        now: Nanos,
        index: u32,
        frame: Option<Frame<'_>>,
        position: u64,
    ) -> Result<(), PathLoss> {
        let request_level = match frame {
            Some(Frame::Announce { number, role, .. }) => {
                self.get_request_level(index, number, role)
            }
            _ => 0,
        };
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return Ok(());
        };
        let (session, budget) = (&mut subflow.session, &mut self.delivery.receive_budget);
        match frame {
            Some(Frame::Announce {
                number,
                role,
                length,
                ..
            }) if length > self.config.limits.max_message_bytes as u64 => {
                if session.is_acceptable(number, &mut self.counters) {
                    self.refuse_oversized_message(index, number, role);
                }
                return Ok(());
            }
            Some(Frame::Announce {
                number,
                role,
                length,
                unscheduled,
            }) => {
                session.update_scheduling(&self.bulk.link_state);
                let repeated_level = subflow.held.get_dropped_reply_level(number);
                let announcement = Announcement {
                    number,
                    role,
                    length,
                    is_unscheduled: unscheduled,
                    await_level: repeated_level.unwrap_or(request_level),
                };
                session.handle_announcement(
                    now,
                    announcement,
                    repeated_level.is_some(),
                    budget,
                    &mut self.counters,
                )?;
                if !unscheduled {
                    self.bulk.admission.record_announcement(now, index);
                }
            }
            Some(Frame::Chunk {
                number,
                offset,
                data,
            }) => {
                if session.get_reassembly_mut().is_some_and(|reassembly| {
                    reassembly.place_chunk(number, offset, data, position)
                }) {
                    return self.complete_long_message(now, index, number);
                }
            }
            Some(Frame::Finish { number, checksum }) => {
                if (session.get_reassembly_mut())
                    .is_some_and(|reassembly| reassembly.set_checksum(number, checksum))
                {
                    return self.complete_long_message(now, index, number);
                }
            }
            Some(Frame::Grant {
                number,
                slot,
                limit,
            }) => {
                let slot = if self.config.tags && subflow.dialer.fallback.allows_tags(now) {
                    slot
                } else {
                    0
                };
                session.record_grant_arrival(&self.bulk.link_state);
                session.handle_grant(now, number, slot, limit);
                self.bulk.grants.check_update(index, session);
                self.data.subflows.resume_output(index);
                return Ok(());
            }

            Some(Frame::HoldingTime(duration)) => session.handle_holding_time(duration),
            Some(Frame::Deferred(count)) => session.handle_deferred_count(now, count),
            Some(Frame::Await { number, level }) => {
                self.handle_await(now, index, number, level);
                return Ok(());
            }
            Some(Frame::Cancel { number }) => {
                return self.handle_resolved(now, index, number..number + 1, position);
            }
            Some(Frame::Query(numbers)) => {
                session.handle_query(now, numbers, position, budget)?;
                if subflow.held.is_empty() {
                    session
                        .report_deferred_count(now, self.delivery.events.count_messages_of(index));
                }
            }
            Some(Frame::Missing(numbers)) if numbers.is_empty() => {}
            Some(Frame::Missing(numbers)) => {
                let id = subflow.id;
                self.redirect_messages(now, id, numbers.clone());
                if let Some(subflow) = self.data.subflows.get_mut(index) {
                    self.counters.messages_resent +=
                        subflow
                            .session
                            .handle_missing(now, numbers, &mut self.data.records);
                }
                return Ok(());
            }
            Some(Frame::Refuse { number, refusal }) => {
                self.delivery.events.report_failures(
                    session.handle_refusal(number, refusal, &mut self.data.records),
                    &mut self.counters,
                );
            }
            Some(Frame::Resolved(end)) => {
                return self.handle_resolved(now, index, 0..end, position);
            }
            Some(Frame::ResolvedRange(numbers)) => {
                return self.handle_resolved(now, index, numbers, position);
            }
            Some(Frame::Token { value, urgent }) => {
                let is_first = session.get_lease().convert_peer_time(0).is_none();
                session.handle_token(now, value, urgent);
                if is_first {
                    self.request_held_scan(now, index);
                }
                return Ok(());
            }
            Some(Frame::Echo {
                value,
                clock,
                earliest,
            }) => {
                session.handle_echo(now, value, clock, earliest);
                self.request_held_scan(now, index);
                return Ok(());
            }
            Some(frame @ (Frame::Draining | Frame::Closing)) => {
                if frame == Frame::Closing && !session.is_peer_closing() {
                    self.group
                        .with_registry(|registry| registry.retire_extras(subflow.id));
                }
                let phase = if frame == Frame::Closing {
                    Phase::Closing
                } else {
                    Phase::Draining
                };
                if session.handle_drain_phase(phase) {
                    subflow.report_event(PeerEvent::Closing, &mut self.delivery.events);
                }
            }
            Some(Frame::Ping) => session.get_stream_mut()?.handle_ping(),
            Some(Frame::Pong) => session.get_stream_mut()?.handle_pong(now),
            Some(Frame::Drained) => session.handle_drained(),
            Some(Frame::DialBack(frame)) => {
                let id = subflow.id;
                self.handle_dial_back(now, id, frame);
                return Ok(());
            }
            Some(Frame::LossyPath) => {
                let id = subflow.id;
                self.move_lossy_flow(now, id);
                return Ok(());
            }
            Some(Frame::Tls(part)) => {
                let peer = subflow.credential.as_ref().ok_or(PathLoss::ProtocolError)?;
                peer.0.handle_renewal_part(&part);
            }
            Some(Frame::Goodbye) => return Err(PathLoss::Goodbye),
            Some(Frame::Reject(rejection)) => return Err(PathLoss::Rejected(rejection)),
            _ => {
                self.counters.dropped_bad_record += 1;
                return Err(PathLoss::ProtocolError);
            }
        }
        self.bulk.grants.check_update(index, &mut subflow.session);
        Ok(())
    }
}
