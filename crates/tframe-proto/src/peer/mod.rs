//! Everything that an endpoint knows about one peer: its session, its path and its queues.

mod ambient;
mod dialer;
mod inbox;
mod lease;
mod long_receive;
mod long_send;
mod outbox;
mod outcomes;
mod query;
mod session;
mod window;

use std::sync::Arc;

pub use ambient::AmbientDelay;
pub use dialer::{DialFailure, DialResult, DialState, DialStep, Dialer};
pub use inbox::HeldMessage;
pub use outbox::{Submission, hash_address};
pub use session::{Binding, Verdict};

use crate::collections::{RecordId, prefetch_bytes};
use crate::context::Context;
use crate::handler::{Handler, Recipient};
use crate::path::{Class, Cursor, Path, PathLoss};
use crate::wire::frame::{Frame, Reader};
use crate::wire::packet::Segment;
use crate::{Event, Nanos, Output, PeerEvent, PeerId, PeerIdentity, PeerStatus};

pub struct Peer {
    pub id: PeerId,
    /// Whether the peer is in the engine's ready queue.
    pub is_ready: bool,
    /// Whether the peer is in the engine's list of senders of long data.
    pub is_sending: bool,
    /// When long data was last sent to the peer.
    pub served_at: Nanos,
    pub path: Option<Path>,
    pub identity: Option<Arc<PeerIdentity>>,
    outbox: outbox::Outbox,
    inbox: inbox::Inbox,
    lease: lease::Lease,
    session: session::Session,
    /// Long messages in progress on the current path.
    pub reassembly: Option<Box<long_receive::Reassembly>>,
    pub dialer: Dialer,
}

impl Peer {
    pub fn new(now: Nanos, id: PeerId, context: &mut Context) -> Self {
        Self {
            id,
            is_ready: false,
            is_sending: false,
            served_at: 0,
            path: None,
            identity: None,
            outbox: outbox::Outbox::new(),
            inbox: inbox::Inbox::new(),
            lease: lease::Lease::default(),
            session: session::Session::default(),
            reassembly: None,
            dialer: Dialer::new(now, context),
        }
    }

    #[inline(always)]
    pub fn mark_ready(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_ready, true) {
            context.ready_peers.push_back(self.id.index);
        }
    }

    /// Starts to load the allocations that a received packet is likely to touch.
    #[inline(always)]
    pub fn prefetch_queues(&self) {
        self.outbox.messages.prefetch_first();
        if let Some(flow) = self.path.as_ref().and_then(Path::get_flow) {
            flow.sender.prefetch_first_span();
        }
    }

    #[inline(always)]
    pub fn prefetch_identity(&self) {
        if let Some(identity) = &self.identity {
            // The reference counts precede the value.
            prefetch_bytes(Arc::as_ptr(identity).cast::<u8>().wrapping_sub(16), 1);
        }
    }

    /// Queues a control frame on the current path. Without a path the frame is not needed: a new
    /// path starts from a query.
    fn push_control(&mut self, frame: &Frame<'_>, context: &mut Context) {
        if let Some(path) = &mut self.path {
            path.push_control(frame, &mut context.records);
            self.mark_ready(context);
        }
    }

    fn report_event(&self, event: PeerEvent, context: &mut Context) {
        if let Some(identity) = self.identity.clone() {
            context.queues.push_outcome(
                Event::Peer {
                    peer: self.id,
                    identity,
                    event,
                },
                None,
            );
        }
    }

    /// Processes a segment of the peer's flow.
    #[inline(always)]
    pub fn handle_segment(
        &mut self,
        now: Nanos,
        segment: &Segment<'_>,
        context: &mut Context,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        self.mark_ready(context);
        let Some(path) = &mut self.path else {
            return Ok(());
        };
        let Some(flow) = path.get_flow_mut() else {
            return Ok(());
        };
        let Some(position) = flow.handle_header(now, segment, context)? else {
            return Ok(());
        };
        path.received_at = now;
        let cursor = Cursor {
            position,
            bytes: segment.payload,
        };
        if self.is_tag_bound(segment.header.window) && !cursor.bytes.is_empty() {
            return self.handle_tagged(now, segment.header.window, &cursor, context);
        }
        self.handle_records(now, cursor, context, recipient)
    }

    #[inline]
    pub fn handle_records(
        &mut self,
        now: Nanos,
        mut cursor: Cursor<'_>,
        context: &mut Context,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        while let Some(path) = &mut self.path
            && let Some(reader) = path.read_record(now, &mut cursor, context)?
        {
            self.handle_frames(now, reader, cursor.position, context, recipient)?;
        }
        Ok(())
    }

    /// Processes the frames of the record that ends at `position`.
    #[inline(always)]
    fn handle_frames(
        &mut self,
        now: Nanos,
        mut reader: Reader<'_>,
        position: u64,
        context: &mut Context,
        recipient: &mut Recipient<impl Handler, impl FnMut() -> Nanos>,
    ) -> Result<(), PathLoss> {
        while !reader.is_empty() {
            match reader.read_frame() {
                Some(Frame::Padding) => {}
                Some(Frame::Message { number, role, data }) => {
                    self.handle_message(now, number, role, data, context, recipient)
                }
                Some(Frame::Announce {
                    number,
                    role,
                    length,
                    unscheduled,
                }) => {
                    self.check_announcement(now, number)?;
                    self.handle_announce(now, number, role, length, unscheduled, context)
                }
                Some(Frame::Chunk {
                    number,
                    offset,
                    data,
                }) => self.handle_chunk(now, number, offset, data, context)?,
                Some(Frame::Finish { number, checksum }) => {
                    self.handle_finish(now, number, checksum, context)?
                }
                Some(Frame::Grant {
                    number,
                    slot,
                    limit,
                }) => self.handle_grant(now, number, slot, limit, context),
                Some(Frame::Cancel { number }) => self.handle_cancel(number, position, context),
                Some(Frame::Receipt(numbers)) => {
                    self.handle_receipt(now, numbers, context, recipient)
                }
                Some(Frame::Query(numbers)) => {
                    self.handle_query(now, numbers, position, context)?
                }
                Some(Frame::Missing(numbers)) => self.handle_missing(now, numbers, context),
                Some(Frame::Refuse { number, refusal }) => {
                    self.handle_refusal(number, refusal, context)
                }
                Some(Frame::Floor(floor)) => self.handle_floor(floor, position, context),
                Some(Frame::Token { value, urgent }) => {
                    self.handle_token(now, value, urgent, context)
                }
                Some(Frame::Echo(value)) => self.handle_echo(now, value, context),
                Some(Frame::Closing) => self.handle_closing(context),
                Some(Frame::Drained) => self.session.is_peer_drained = true,
                Some(Frame::Goodbye) => return Err(PathLoss::Goodbye),
                Some(Frame::Reject(rejection)) => return Err(PathLoss::Rejected(rejection)),
                Some(Frame::Hello(_) | Frame::Bind { .. }) | None => {
                    context.counters.dropped_bad_record += 1;
                    return Err(PathLoss::ProtocolError);
                }
            }
        }
        Ok(())
    }

    /// Sends repairs, control frames, one batch of short messages, and due receipts and
    /// acknowledgments. The peer is ready again if more short messages can go.
    #[inline]
    pub fn transmit_short(&mut self, now: Nanos, context: &mut Context, output: &mut impl Output) {
        self.announce_drained(context);
        self.lease.start_holding_time(now);
        let Some(path) = &mut self.path else { return };
        let capacity = path.get_short_capacity();
        let (inbox, lease) = (&mut self.inbox, &mut self.lease);
        let mut append_frames = |record: &mut _| {
            inbox.append_receipts(record, capacity);
            lease.append_frames(now, record, capacity);
        };
        path.send_control(now, context, output, &mut append_frames);
        let has_more_messages =
            self.outbox
                .send_records(now, path, context, output, &mut append_frames);
        if inbox.queue_due_receipts(now, has_more_messages, path, context) {
            path.send_control(now, context, output, |record| {
                lease.append_frames(now, record, capacity)
            });
        }
        path.flush(now, context, output);
        let has_control = path.has_control()
            || path
                .get_flow()
                .is_some_and(|flow| flow.sender.has_repairs(Class::Short));
        if has_more_messages || (has_control && !output.has_capacity()) {
            self.mark_ready(context);
        }
    }

    #[inline(always)]
    pub fn get_deadline(&self) -> Nanos {
        let common = self
            .outbox
            .expiry_at
            .min(self.inbox.held_expiry_at)
            .min(self.dialer.get_deadline());
        match &self.path {
            Some(path) => common
                .min(path.get_deadline())
                .min(self.inbox.receipt_deadline)
                .min(self.outbox.query_at)
                .min(self.get_liveness_deadline(path))
                .min(
                    self.reassembly
                        .as_ref()
                        .map_or(Nanos::MAX, |reassembly| reassembly.get_deadline()),
                ),
            None => common,
        }
    }

    /// Runs the timers of the session and its path. The engine runs those of the dialer.
    pub fn handle_timers(&mut self, now: Nanos, context: &mut Context) -> Result<(), PathLoss> {
        self.mark_ready(context);
        self.expire_messages(now, context);
        self.expire_held_messages(now, context);
        self.query_messages(now, context);
        if let Some(reassembly) = &mut self.reassembly {
            reassembly.check_progress(now, context)?;
        }
        self.check_liveness(now, context)
    }

    /// Returns whether closing the path would interrupt nothing.
    pub fn is_idle(&self) -> bool {
        self.outbox.messages.is_empty()
            && self.inbox.is_idle()
            && self
                .reassembly
                .as_ref()
                .is_none_or(|reassembly| reassembly.is_empty())
            && self.path.as_ref().is_none_or(Path::is_flushed)
    }

    pub fn has_unresolved_messages(&self) -> bool {
        !self.outbox.messages.is_empty()
    }

    /// Visits every reference to the record store.
    pub fn visit_records(&mut self, mut visit: impl FnMut(&mut RecordId)) {
        self.outbox.visit_records(&mut visit);
        if let Some(path) = &mut self.path {
            path.visit_records(&mut visit);
        }
    }

    /// Adds the peer's received messages to an engine's totals, or removes them.
    pub fn account_received(&self, is_added: bool, context: &mut Context) {
        let reassembling = self
            .reassembly
            .iter()
            .flat_map(|reassembly| reassembly.iter_reserved_lengths());
        for length in reassembling.chain(self.inbox.held.iter().map(|held| held.message.data.len()))
        {
            if is_added {
                context.queues.received.add_message(length)
            } else {
                context.queues.received.remove_message(length)
            }
        }
        if is_added {
            context.held_count += self.inbox.held.len()
        } else {
            context.held_count -= self.inbox.held.len()
        }
    }

    pub fn get_status(&self, now: Nanos) -> PeerStatus {
        let flow = self.path.as_ref().and_then(Path::get_flow);
        let tagged = flow.is_some_and(|flow| flow.receives_tags) && self.dialer.allows_tags(now);
        let tag_degradation = match flow {
            Some(flow) if !flow.receives_tags => Some("the path rewrites the TCP window field"),
            Some(_) if !tagged => Some("tagged segments were dropped, merged or damaged"),
            _ => None,
        };
        PeerStatus {
            peer: self.id,
            identity: self.identity.clone(),
            address: self
                .path
                .as_ref()
                .map(|path| path.get_key().get_remote())
                .or(self.dialer.address),
            path: self.path.as_ref().map(Path::get_kind),
            tagged,
            degradation: self.dialer.degradation.or(tag_degradation),
            segment_size: flow.map_or(0, |flow| flow.sender.segment_size),
            rtt_ns: self.path.as_ref().map_or(0, Path::get_rtt),
            unresolved_messages: self.outbox.messages.len(),
            messages_sent: self.outbox.next_number,
            messages_received: self.inbox.message_count,
            bytes_retransmitted: flow.map_or(0, |flow| flow.sender.retransmitted_bytes),
        }
    }
}
