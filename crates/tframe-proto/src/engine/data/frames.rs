//! Passing a subflow's records to its session, and turning the results into events.

use std::mem::ManuallyDrop;

use super::handler::{Handler, MessageView, Recipient};
use super::subflow::Validity;
use crate::Nanos;
use crate::congestion::LinkState;
use crate::engine::Engine;
use crate::event::{Event, MessageId, PathKind, PeerEvent};
use crate::path::{Cursor, Flow, MAX_SHORT_RECORD_BYTES, Path, PathLoss};
use crate::session::{
    Announcement, Arrival, Confirmation, ConfirmedBody, Phase, QueueTimes, Ticket,
};
use crate::stats::{SLOW_MESSAGE_NS, SlowMessage};

use crate::wire::frame::{Frame, MESSAGE, PROBE, RECEIPT, REPLY, REQUEST, Reader, Role};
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
        now: Nanos,
        index: u32,
        segment: &Segment<'_>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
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
            self.handle_records(now, index, cursor, recipient)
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
    pub(crate) fn handle_records(
        &mut self,
        now: Nanos,
        index: u32,
        cursor: Cursor<'_>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        self.read_records::<false>(now, index, cursor, recipient)
    }

    #[inline(always)]
    pub(crate) fn read_records<const IS_FAST_PATH: bool>(
        &mut self,
        now: Nanos,
        index: u32,
        cursor: Cursor<'_>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        self.run_record_loop::<IS_FAST_PATH>(now, index, cursor, None, recipient)
    }

    /// A separate copy of the loop, so that the one for checksums has no cipher and no buffer.
    #[inline(never)]
    fn read_sealed_records<const IS_FAST_PATH: bool>(
        &mut self,
        now: Nanos,
        index: u32,
        cursor: Cursor<'_>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        let mut buffer = std::mem::take(&mut self.data.plaintext_buffer);
        let result =
            self.run_record_loop::<IS_FAST_PATH>(now, index, cursor, Some(&mut buffer), recipient);
        self.data.plaintext_buffer = buffer;
        result
    }

    #[inline(always)]
    fn run_record_loop<const IS_FAST_PATH: bool>(
        &mut self,
        now: Nanos,
        index: u32,
        mut cursor: Cursor<'_>,
        mut plaintext_buffer: Option<&mut Vec<u8>>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        while !cursor.bytes.is_empty()
            && let Some(path) = self
                .data
                .subflows
                .get_steady_mut(index)
                .and_then(|subflow| subflow.session.get_path_mut())
        {
            let buffer = plaintext_buffer.as_deref_mut();
            let has_buffer = buffer.is_some();
            let Some(mut reader) =
                path.read_record(now, &mut cursor, buffer, &mut self.counters)?
            else {
                if has_buffer || !path.is_sealed() {
                    break;
                }
                // A copy, so that `cursor` stays in registers.
                let rest = Cursor { ..cursor };
                return self.read_sealed_records::<IS_FAST_PATH>(now, index, rest, recipient);
            };
            self.counters.records_fast_path += u64::from(IS_FAST_PATH);
            self.counters.records_general_path += u64::from(!IS_FAST_PATH);
            while let Some(&frame_type) = reader.0.split_off_first() {
                let rest = match frame_type {
                    REPLY => self.handle_short_frame::<REPLY>(now, index, reader, recipient),
                    REQUEST => self.handle_short_frame::<REQUEST>(now, index, reader, recipient),
                    MESSAGE => self.handle_short_frame::<MESSAGE>(now, index, reader, recipient),
                    PROBE => self.handle_short_frame::<PROBE>(now, index, reader, recipient),
                    RECEIPT => self.handle_short_frame::<RECEIPT>(now, index, reader, recipient),
                    _ => Some(self.read_control_frame(
                        now,
                        index,
                        frame_type,
                        reader,
                        cursor.position,
                    )?),
                };
                let Some(rest) = rest else {
                    return self.handle_control_frame(now, index, None, cursor.position);
                };
                reader = rest;
            }
        }
        Ok(())
    }

    /// Processes a message or a receipt, and returns the rest of its record unless the frame is invalid.
    /// Each `FRAME_TYPE` is compiled separately, without the branches of the others.
    #[inline(never)]
    fn handle_short_frame<'a, const FRAME_TYPE: u8>(
        &mut self,
        now: Nanos,
        index: u32,
        mut reader: Reader<'a>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Option<Reader<'a>> {
        // These frames own nothing, and dropping a frame is a call.
        match *ManuallyDrop::new(reader.read_frame_fields(FRAME_TYPE)?) {
            Frame::Message { number, role, data } if data.len() <= MAX_SHORT_RECORD_BYTES => {
                self.handle_message(now, index, number, role, data, recipient)
            }
            Frame::Receipt(ref numbers) => {
                let mut numbers = numbers.clone();
                while !numbers.is_empty()
                    && let Some(subflow) = self.data.subflows.get_steady_mut(index)
                    && let Some(run) = subflow.session.take_receipt_run(&mut numbers)
                {
                    self.handle_receipt(now, index, run, recipient)
                }
            }
            _ => return None,
        }
        Some(reader)
    }

    /// Processes any other frame, and returns the rest of its record.
    #[inline(never)]
    fn read_control_frame<'a>(
        &mut self,
        now: Nanos,
        index: u32,
        frame_type: u8,
        mut reader: Reader<'a>,
        position: u64,
    ) -> Result<Reader<'a>, PathLoss> {
        match reader.read_frame_fields(frame_type) {
            Some(Frame::Padding) => {}
            frame => self.handle_control_frame(now, index, frame, position)?,
        }
        Ok(reader)
    }

    #[inline(always)]
    fn handle_message(
        &mut self,
        now: Nanos,
        index: u32,
        number: u64,
        role: Role,
        data: &[u8],
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        self.bulk.link_state.record_short_message(now);
        let Some(subflow) = self.data.subflows.get_steady_mut(index) else {
            return;
        };
        if !subflow.session.is_acceptable(number, &mut self.counters) {
            return;
        }
        if data.len() > self.config.limits.max_message_bytes {
            return self.refuse_oversized_message(index, number, role);
        }
        // Replies are bounded by the calls that this endpoint has made.
        if !matches!(role, Role::Reply { .. })
            && !self.delivery.receive_budget.has_room(data.len(), 0)
            && !self.make_inbound_room(now, index, data.len())
        {
            if let Some(subflow) = self.data.subflows.get_mut(index) {
                let dropped_count =
                    (subflow.session).handle_full_queue(now, number, role, &mut self.counters);
                self.delivery.events.set_dropped_count(index, dropped_count);
            }
            return;
        }
        let Some((id, ticket)) = self.accept_message(now, index, number, role) else {
            return;
        };
        if let Some(handler) = &mut recipient.handler
            && self.delivery.events.can_bypass()
            && ticket.is_none_or(|ticket| self.delivery.events.is_local(ticket))
            && let Some(subflow) = self.data.subflows.get_steady_mut(index)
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
            if ticket.is_some() || !handler.defers_receipts() {
                subflow.confirm_message(now, id);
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
            match ticket {
                Some(ticket) => self.queue_reply(now, (recipient.read_clock)(), id, ticket, data),
                None => {
                    let data = self.data.arena.copy_bytes(data);
                    self.queue_message(now, id, None, data)
                }
            }
        }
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

    /// Accepts a message. If it is for the application, returns its identifier, and for a reply its
    /// call's ticket.
    #[inline(always)]
    fn accept_message(
        &mut self,
        now: Nanos,
        index: u32,
        number: u64,
        role: Role,
    ) -> Option<(MessageId, Option<Ticket>)> {
        let subflow = self.data.subflows.get_steady_mut(index)?;
        if matches!(role, Role::Reply { .. })
            && !subflow.session.is_steady()
            && subflow.held.has_dropped_replies()
            && let Some(reply) =
                subflow.accept_repeated_reply(number, role, &mut self.delivery.receive_budget)
        {
            return Some(reply);
        }
        Some(
            match subflow
                .session
                .accept_message(now, number, role, &mut self.data.records)?
            {
                Arrival::OneWay { deadline_us } => (
                    subflow.build_message_id(number, AckPolicy::Immediate, deadline_us),
                    None,
                ),
                Arrival::Request { deadline_us } => (
                    subflow.build_message_id(number, AckPolicy::Prompt, deadline_us),
                    None,
                ),
                Arrival::Reply(call) => {
                    let id = MessageId {
                        call_deadline: call.deadline,
                        ..subflow.build_message_id(number, AckPolicy::Delayed, 0)
                    };
                    self.record_confirmation(now, index, &call);
                    (id, Some(call.ticket))
                }
            },
        )
    }

    #[inline(always)]
    fn handle_receipt(
        &mut self,
        now: Nanos,
        index: u32,
        mut numbers: std::ops::Range<u64>,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) {
        while !numbers.is_empty()
            && let Some(subflow) = self.data.subflows.get_steady_mut(index)
            && let Some(confirmation) = subflow
                .session
                .confirm_next(&mut numbers, &mut self.data.records)
        {
            let path = subflow
                .session
                .get_path()
                .map_or(PathKind::Framed, Path::get_kind);
            self.record_confirmation(now, index, &confirmation);
            let ticket = confirmation.ticket;
            let create_event = || Event::Confirmed {
                tag: ticket.tag,
                path,
            };
            match &mut recipient.handler {
                _ if confirmation.is_call => {}
                Some(handler)
                    if self.delivery.events.can_bypass()
                        && self.delivery.events.is_local(ticket) =>
                {
                    self.delivery.send_budget.release(ticket.charge);
                    handler.handle_event(create_event());
                }
                _ => self.delivery.events.report_outcome(ticket, create_event()),
            }
        }
    }

    /// Adds a confirmed message to the counters and latency statistics.
    #[inline(always)]
    fn record_confirmation(&mut self, now: Nanos, index: u32, confirmation: &Confirmation) {
        let latency = now.saturating_sub(confirmation.accepted_at);
        match confirmation.body {
            ConfirmedBody::Repeated => return,
            ConfirmedBody::Long => self.latencies.long.add_sample(latency),
            ConfirmedBody::Reply => self.latencies.reply.add_sample(latency),
            ConfirmedBody::Unsampled => {}
            ConfirmedBody::Short {
                first_sent_at,
                last_sent_at,
                acknowledged_at,
                length,
            } => {
                self.latencies.short.add_sample(latency);
                if latency > SLOW_MESSAGE_NS
                    && self.latencies.accepts_slow_message(now)
                    && let Some(peer) = self
                        .data
                        .subflows
                        .get(index)
                        .and_then(|subflow| subflow.identity.clone())
                {
                    std::hint::cold_path();
                    let first_sent_at = first_sent_at.unwrap_or(now);
                    let acknowledged_at =
                        (acknowledged_at != Nanos::MAX).then_some(acknowledged_at);
                    self.latencies.add_slow_message(SlowMessage {
                        peer,
                        length: length.into(),
                        confirmed_at: now,
                        send_queue_ns: first_sent_at.saturating_sub(confirmation.accepted_at),
                        retransmission_ns: last_sent_at.saturating_sub(first_sent_at),
                        network_ns: acknowledged_at
                            .map_or(0, |time| time.saturating_sub(last_sent_at)),
                        reader_ns: acknowledged_at.map_or(0, |time| now.saturating_sub(time)),
                        network_and_reader_ns: acknowledged_at
                            .is_none()
                            .then(|| now.saturating_sub(last_sent_at)),
                    });
                }
            }
        }
        self.counters.messages_confirmed += 1;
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
            && let Some((id, ticket)) =
                self.accept_message(now, index, message.number, message.role)
        {
            self.bulk.admission.record_completion(message.data.len());
            self.queue_message(now, id, ticket, message.data);
        }
        Ok(())
    }

    /// Handles a frame that ends at `position` and says that the peer has an outcome for `numbers`.
    fn handle_resolved(
        &mut self,
        now: Nanos,
        index: u32,
        numbers: std::ops::Range<u64>,
        position: u64,
    ) -> Result<(), PathLoss> {
        let Some(subflow) = self.data.subflows.get_mut(index) else {
            return Ok(());
        };
        subflow
            .session
            .handle_resolved(numbers, position, &mut self.delivery.receive_budget);
        self.bulk.grants.check_update(index, &mut subflow.session);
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
                let announcement = Announcement {
                    number,
                    role,
                    length,
                    is_unscheduled: unscheduled,
                };
                session.handle_announcement(
                    now,
                    announcement,
                    subflow.held.is_dropped_reply(number),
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
            }

            Some(Frame::HoldingTime(duration)) => session.handle_holding_time(duration),
            Some(Frame::Throttle(duration)) => session.handle_throttle(now, duration),
            Some(Frame::Cancel { number }) => {
                return self.handle_resolved(now, index, number..number + 1, position);
            }
            Some(Frame::Query(numbers)) => session.handle_query(now, numbers, position, budget)?,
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
