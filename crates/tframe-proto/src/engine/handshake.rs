//! Paths that belong to no session: handshakes, and paths that are closing.
//!
//! ```text
//! initiator                      responder
//! SYN (or connect)        ->
//!                         <-     SYN-ACK (or a greeting record)
//! Hello                   ->
//!                         <-     Hello [, full-size record]
//! [full-size record]      ->
//! Bind, messages          ->
//! ```

use std::net::SocketAddr;

use super::{Engine, Route};
use crate::collections::TimerHeap;
use crate::group::{Command, Target};
use crate::path::{Carrier, Cursor, Flow, FlowKey, Path, PathLoss, Stream};
use crate::peer::{Binding, DialFailure, DialResult, DialState};
use crate::wire::frame::{Frame, Hello, Reader, Rejection};
use crate::wire::packet::{self, ACK, PSH, RST, SYN, Segment};
use crate::wire::{MAX_SEGMENT_BYTES, MIN_SEGMENT_BYTES, VERSION, tag};
use crate::{LEASE_NS, MILLISECOND, Nanos, Output, PeerId, SECOND, StreamId};

/// Incoming handshakes beyond this number are refused, which bounds the cost of a SYN flood.
const MAX_HANDSHAKES: usize = 4096;
const RESPONDER_TIMEOUT_NS: Nanos = SECOND;
const GREETING_DELAY_NS: Nanos = 20 * MILLISECOND;
const CLOSING_TIMEOUT_NS: Nanos = 50 * MILLISECOND;

enum State {
    SynSent {
        retry_at: Nanos,
    },
    /// Behind a SYN proxy the responder's kernel may complete the connection only on a further
    /// packet, so a padding record is sent if the greeting is late.
    AwaitingGreeting {
        padding_at: Nanos,
    },
    AwaitingHello,
    /// The initiator waits until the full-size records have passed, if it asked for them.
    Verifying(Remote),
    AwaitingBind(Remote),
    /// Waits for the last frames to be acknowledged, and for the answer to FIN if `with_fin`.
    Closing {
        with_fin: bool,
        has_sent_fin: bool,
    },
}

/// The other side, once its hello has arrived.
struct Remote {
    hello: Box<Hello>,
    peer: PeerId,
    local_session: u64,
    /// The position after the hello.
    hello_end: u64,
}

pub(super) struct Handshake {
    pub path: Path,
    state: State,
    dial: Option<(PeerId, SocketAddr)>,
    step_timeout_ns: Nanos,
    deadline: Nanos,
    /// The flags besides SYN of the SYN or SYN-ACK.
    syn_flags: u8,
    is_syn_due: bool,
    repeats_syn: bool,
    verifies_size: bool,
    /// When this side's hello was queued.
    hello_sent_at: Nanos,
    is_ready: bool,
}

impl Handshake {
    fn new(now: Nanos, path: Path, state: State, step_timeout_ns: Nanos) -> Self {
        Self {
            path,
            state,
            dial: None,
            step_timeout_ns,
            deadline: now + step_timeout_ns,
            syn_flags: 0,
            is_syn_due: false,
            repeats_syn: true,
            verifies_size: false,
            hello_sent_at: now,
            is_ready: false,
        }
    }

    fn set_state(&mut self, now: Nanos, state: State) {
        self.state = state;
        self.deadline = now + self.step_timeout_ns;
    }
}

#[derive(Default)]
pub(super) struct HandshakeTable {
    entries: Vec<Option<Box<Handshake>>>,
    free_indices: Vec<u32>,
    pub ready: Vec<u32>,
    pub timers: TimerHeap,
}

impl HandshakeTable {
    fn get_mut(&mut self, index: u32) -> Option<&mut Handshake> {
        self.entries.get_mut(index as usize)?.as_deref_mut()
    }

    fn get_count(&self) -> usize {
        self.entries.len() - self.free_indices.len()
    }

    pub fn mark_ready(&mut self, index: u32) -> Option<&mut Handshake> {
        let handshake = self.entries.get_mut(index as usize)?.as_deref_mut()?;
        if !std::mem::replace(&mut handshake.is_ready, true) {
            self.ready.push(index);
        }
        Some(handshake)
    }

    /// Returns whether a path may still carry messages or has a close to finish.
    pub fn has_unfinished(&self) -> bool {
        self.entries.iter().flatten().any(|handshake| {
            matches!(
                handshake.state,
                State::AwaitingBind(_) | State::Closing { .. }
            )
        })
    }
}

impl Engine {
    pub(super) fn get_max_segment_size(&self) -> usize {
        let config = &self.context.config;
        config
            .mtu
            .saturating_sub(packet::get_header_length(config.address.ip()))
            .clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)
    }

    fn insert_handshake(&mut self, handshake: Handshake) -> u32 {
        let index = self.handshakes.free_indices.pop().unwrap_or_else(|| {
            self.handshakes.entries.push(None);
            self.handshakes.entries.len() as u32 - 1
        });
        self.add_route(&handshake.path, Route::Handshake(index));
        self.handshakes.entries[index as usize] = Some(Box::new(handshake));
        self.handshakes.mark_ready(index);
        index
    }

    pub(super) fn remove_handshake(&mut self, index: u32) -> Option<Box<Handshake>> {
        let handshake = self.handshakes.entries.get_mut(index as usize)?.take()?;
        self.handshakes.free_indices.push(index);
        Some(handshake)
    }

    pub(super) fn begin_dial_handshake(
        &mut self,
        now: Nanos,
        path: Path,
        peer: PeerId,
        address: SocketAddr,
    ) {
        let Some(dialer) = self.peers.find(peer).map(|peer| &peer.dialer) else {
            return;
        };
        let mut handshake = match path.carrier {
            Carrier::Flow(_) => Handshake {
                syn_flags: if dialer.uses_push_mark { PSH } else { 0 },
                verifies_size: dialer.verifies_size,
                repeats_syn: !dialer.is_unresponsive(),
                ..Handshake::new(
                    now,
                    path,
                    State::SynSent { retry_at: now },
                    dialer.get_step_timeout(),
                )
            },
            Carrier::Stream(_) => Handshake::new(
                now,
                path,
                State::AwaitingGreeting {
                    padding_at: now + GREETING_DELAY_NS,
                },
                2 * dialer.get_step_timeout(),
            ),
        };
        handshake.dial = Some((peer, address));
        let index = self.insert_handshake(handshake);
        if let Some(peer) = self.peers.find(peer) {
            peer.dialer.state = DialState::Active(index);
        }
    }

    fn can_accept(&mut self, key: FlowKey) -> bool {
        let is_allowed =
            self.is_ip_allowed(key.remote_ip) && self.handshakes.get_count() < MAX_HANDSHAKES;
        self.context.counters.dropped_handshake += u64::from(!is_allowed);
        is_allowed
    }

    pub(super) fn accept_syn(&mut self, now: Nanos, key: FlowKey, segment: &Segment<'_>) {
        if !self.can_accept(key)
            || *self
                .context
                .group
                .lock_directory()
                .flows
                .entry(key)
                .or_insert(self.context.index)
                != self.context.index
        {
            return;
        }
        let mut flow = Flow::new(key, self.get_max_segment_size(), &mut self.context);
        flow.apply_syn(segment);
        let handshake = Handshake::new(
            now,
            Path::new(now, Carrier::Flow(flow), false),
            State::AwaitingHello,
            RESPONDER_TIMEOUT_NS,
        );
        self.insert_handshake(Handshake {
            syn_flags: ACK | (segment.header.flags & PSH),
            is_syn_due: true,
            ..handshake
        });
    }

    pub(super) fn begin_stream_handshake(&mut self, now: Nanos, key: FlowKey) -> Option<StreamId> {
        if !self.can_accept(key) {
            return None;
        }
        let mut directory = self.context.group.lock_directory();
        let id = directory.allocate_stream();
        *directory.streams.entry(key).or_default() += 1;
        drop(directory);
        let mut path = Path::new(now, Carrier::Stream(Stream::new(id, key)), false);
        path.push_handshake_frame(&Frame::Padding, 0, &mut self.context.records);
        self.insert_handshake(Handshake::new(
            now,
            path,
            State::AwaitingHello,
            RESPONDER_TIMEOUT_NS,
        ));
        Some(id)
    }

    /// Closes a path after a last frame, or with FIN if there is none.
    pub(super) fn begin_closing(
        &mut self,
        now: Nanos,
        mut path: Path,
        last_frame: Option<Frame<'_>>,
    ) {
        let with_fin = last_frame.is_none() && path.get_flow().is_some();
        if !with_fin {
            path.push_handshake_frame(
                &last_frame.unwrap_or(Frame::Goodbye),
                0,
                &mut self.context.records,
            );
        }
        let timeout = CLOSING_TIMEOUT_NS.max(4 * path.get_rtt());
        self.insert_handshake(Handshake::new(
            now,
            path,
            State::Closing {
                with_fin,
                has_sent_fin: false,
            },
            timeout,
        ));
    }

    /// Ends a handshake and reports that to the peer that dialled.
    pub(super) fn fail_handshake(&mut self, now: Nanos, index: u32, loss: PathLoss) {
        let Some(mut handshake) = self.remove_handshake(index) else {
            return;
        };
        let mut closing_loss = loss;
        let failure = match (&handshake.state, loss) {
            (State::SynSent { .. } | State::AwaitingGreeting { .. }, PathLoss::Stalled) => {
                DialFailure::Unanswered
            }
            (State::Verifying(_), PathLoss::Stalled) => DialFailure::SegmentTooLarge,
            _ => DialFailure::Lost(loss),
        };
        match (&handshake.state, handshake.path.get_flow_mut()) {
            (State::SynSent { .. }, Some(flow)) => {
                // A firewall that still tracks this SYN would drop half of the later ones on its
                // 4-tuple: those whose sequence number is lower.
                if loss != PathLoss::Refused {
                    self.final_packets.push_back(flow.build_syn_reset());
                }
                closing_loss = PathLoss::Refused;
            }
            (&State::Closing { has_sent_fin, .. }, Some(flow)) if loss == PathLoss::Finished => {
                self.final_packets
                    .push_back(flow.build_fin_answer(has_sent_fin))
            }
            (State::Closing { .. }, None) => closing_loss = PathLoss::Finished,
            _ => {}
        }
        self.close_path(handshake.path, closing_loss);
        if let Some((peer, _)) = handshake.dial {
            self.route_command(
                now,
                Target::Peer(peer),
                Command::FinishDial(DialResult::Failed(failure)),
            );
        }
    }

    pub(super) fn handle_handshake_timers(&mut self, now: Nanos, index: u32) {
        let Some(handshake) = self.handshakes.mark_ready(index) else {
            return;
        };
        if now >= handshake.deadline {
            self.fail_handshake(now, index, PathLoss::Stalled);
        } else if let Some(flow) = handshake.path.get_flow_mut() {
            flow.sender.handle_timers(now);
        }
    }

    pub(super) fn transmit_handshake(&mut self, now: Nanos, index: u32, output: &mut impl Output) {
        let (Some(handshake), context) = (self.handshakes.get_mut(index), &mut self.context) else {
            return;
        };
        handshake.is_ready = false;
        let path = &mut handshake.path;
        let mut deadline = handshake.deadline;
        if let State::SynSent { retry_at } = &mut handshake.state {
            if now >= *retry_at {
                *retry_at = now
                    + context.add_jitter(
                        (4 * context.parameters.min_retransmission_ns)
                            .max(4 * (now - path.opened_at)),
                    );
                if !handshake.repeats_syn {
                    *retry_at = Nanos::MAX;
                }
                context.counters.syns_sent += 1;
                handshake.is_syn_due = true;
            }
            deadline = deadline.min(*retry_at);
        }
        if let State::AwaitingGreeting { padding_at } = &mut handshake.state {
            if now >= *padding_at {
                *padding_at = Nanos::MAX;
                path.push_handshake_frame(&Frame::Padding, 0, &mut context.records);
            }
            deadline = deadline.min(*padding_at);
        }
        if let Some(flow) = path
            .get_flow_mut()
            .filter(|_| std::mem::take(&mut handshake.is_syn_due))
        {
            flow.send_syn(handshake.syn_flags, context, output);
        }
        path.send_control(now, context, output, |_| {});
        path.flush(now, context, output);
        let is_flushed = path.is_flushed();
        if let (
            State::Closing {
                with_fin: true,
                has_sent_fin,
            },
            Some(flow),
        ) = (&mut handshake.state, path.get_flow_mut())
            && is_flushed
            && !std::mem::replace(has_sent_fin, true)
        {
            flow.build_fin().send_empty(&[], context, output);
        }
        if let Some(flow) = path.get_flow() {
            deadline = deadline
                .min(flow.sender.get_repair_deadline())
                .min(flow.receiver.ack_deadline);
        }
        if path.has_control() && !output.has_capacity() {
            deadline = now;
        }
        self.handshakes.timers.arm(index, deadline);
    }

    /// Returns whether the segment must be dispatched again, to the flow's new owner.
    pub(super) fn handle_handshake_segment(
        &mut self,
        now: Nanos,
        index: u32,
        segment: &Segment<'_>,
        arrival_engine: usize,
    ) -> bool {
        let Some(handshake) = self.handshakes.mark_ready(index) else {
            return false;
        };
        let Some(flow) = handshake.path.get_flow_mut() else {
            return false;
        };
        flow.arrival_engine = arrival_engine;
        let result = if let State::SynSent { .. } = handshake.state {
            self.handle_syn_answer(now, index, segment).map(|()| false)
        } else if !segment.has_flag(SYN) {
            self.handle_handshake_payload(now, index, segment)
        } else if segment.has_flag(ACK | RST) || handshake.dial.is_some() {
            Ok(false)
        } else if flow.is_own_syn(segment) {
            handshake.is_syn_due = matches!(handshake.state, State::AwaitingHello);
            Ok(false)
        } else {
            self.fail_handshake(now, index, PathLoss::ResetByPeer);
            Ok(true)
        };
        result.unwrap_or_else(|loss| {
            self.fail_handshake(now, index, loss);
            false
        })
    }

    fn handle_syn_answer(
        &mut self,
        now: Nanos,
        index: u32,
        segment: &Segment<'_>,
    ) -> Result<(), PathLoss> {
        let Some(path) = self
            .handshakes
            .get_mut(index)
            .map(|handshake| &mut handshake.path)
        else {
            return Ok(());
        };
        let opened_at = path.opened_at;
        match path
            .get_flow_mut()
            .filter(|flow| flow.is_syn_acknowledged(segment))
        {
            Some(_) if segment.has_flag(RST) => return Err(PathLoss::Refused),
            Some(_) if segment.has_flag(SYN) && !segment.has_syn_mark() => {
                return Err(PathLoss::KernelAnswered);
            }
            Some(flow) if segment.has_flag(SYN) => {
                flow.apply_syn(segment);
                flow.set_initial_rtt(now - opened_at);
                self.send_hello(now, index, 0);
            }
            _ => self.context.counters.dropped_stray += 1,
        }
        Ok(())
    }

    fn handle_handshake_payload(
        &mut self,
        now: Nanos,
        index: u32,
        segment: &Segment<'_>,
    ) -> Result<bool, PathLoss> {
        let Some(flow) = self
            .handshakes
            .get_mut(index)
            .and_then(|handshake| handshake.path.get_flow_mut())
        else {
            return Ok(false);
        };
        let Some(position) = flow.handle_header(now, segment, &mut self.context)? else {
            return Ok(false);
        };
        if position == 0 && !segment.payload.is_empty() {
            flow.receives_tags = segment.header.window == tag::RECORD_WINDOW;
        }
        let mut cursor = Cursor {
            position,
            bytes: segment.payload,
        };
        Ok(self.advance_handshake(now, index, &mut cursor)? && !cursor.bytes.is_empty())
    }

    /// Returns the records that follow the handshake.
    pub(super) fn handle_handshake_records<'a>(
        &mut self,
        now: Nanos,
        index: u32,
        records: &'a [u8],
    ) -> &'a [u8] {
        let Some(stream) = self
            .handshakes
            .mark_ready(index)
            .and_then(|handshake| handshake.path.get_stream_mut())
        else {
            return &[];
        };
        let mut cursor = Cursor {
            position: stream.read_position,
            bytes: records,
        };
        match self.advance_handshake(now, index, &mut cursor) {
            Ok(true) => return cursor.bytes,
            Ok(false) => {}
            Err(loss) => self.fail_handshake(now, index, loss),
        }
        &[]
    }

    /// Reads records until the path leaves this handshake, and returns whether it has.
    fn advance_handshake(
        &mut self,
        now: Nanos,
        index: u32,
        cursor: &mut Cursor<'_>,
    ) -> Result<bool, PathLoss> {
        loop {
            let Some(handshake) = self.handshakes.get_mut(index) else {
                return Ok(true);
            };
            if let State::Verifying(remote) = &handshake.state
                && (!handshake.verifies_size
                    || (handshake.path.is_flushed()
                        && handshake.path.get_flow().is_none_or(|flow| {
                            flow.receiver.received.get_floor() > remote.hello_end
                        })))
            {
                self.complete_handshake(now, index);
                return Ok(true);
            }
            let (position, length) = (cursor.position, cursor.bytes.len());
            // Messages that overtake a lost Bind stay unacknowledged, and are retransmitted.
            if let (State::AwaitingBind(_), Some(flow)) =
                (&handshake.state, handshake.path.get_flow())
                && position > flow.receiver.received.get_floor()
                && length > 0
            {
                return Ok(false);
            }
            let Some(reader) = handshake.path.read_record(now, cursor, &mut self.context)? else {
                return Ok(false);
            };
            if self.handle_handshake_record(now, index, reader, cursor.position)? {
                return Ok(true);
            }
        }
    }

    /// Handles a record, which holds one frame and padding. Returns whether the path has left.
    fn handle_handshake_record(
        &mut self,
        now: Nanos,
        index: u32,
        mut reader: Reader<'_>,
        end: u64,
    ) -> Result<bool, PathLoss> {
        let Some(handshake) = self.handshakes.get_mut(index) else {
            return Ok(true);
        };
        match (&mut handshake.state, reader.read_frame()) {
            (State::AwaitingGreeting { .. }, Some(Frame::Padding)) => {
                self.send_hello(now, index, 0)
            }
            (State::Closing { .. }, _) | (_, Some(Frame::Padding)) => {}
            (State::AwaitingHello, Some(Frame::Hello(hello))) => {
                return self.handle_hello(now, index, hello, end);
            }
            (State::AwaitingBind(remote), Some(Frame::Bind { session, epoch })) if epoch > 0 => {
                remote.hello.session = session;
                remote.hello.epoch = epoch;
                self.complete_handshake(now, index);
                return Ok(true);
            }
            (_, Some(Frame::Reject(rejection))) => return Err(PathLoss::Rejected(rejection)),
            _ => return Err(PathLoss::ProtocolError),
        }
        Ok(false)
    }

    pub(super) fn build_hello(&self, path: &Path, session: u64, verify_size: bool) -> Box<Hello> {
        let config = &self.context.config;
        Box::new(Hello {
            versions: VERSION..VERSION + 1,
            features: 0,
            key: path.receive_key,
            incarnation: config.incarnation,
            session,
            epoch: self.context.group.lock_directory().epoch,
            segment_size: path.get_segment_size() as u64,
            window_scale: path
                .get_flow()
                .and_then(|flow| flow.window_scale)
                .unwrap_or(0)
                .into(),
            verify_size,
            address: config.advertised_address.unwrap_or(config.address),
            observed_ip: path.get_key().remote_ip,
            name: config.name.clone(),
        })
    }

    fn send_hello(&mut self, now: Nanos, index: u32, session: u64) {
        let Some(mut handshake) = self.handshakes.entries[index as usize].take() else {
            return;
        };
        handshake.path.receive_key = self.context.random.u64(..);
        let hello = self.build_hello(&handshake.path, session, handshake.verifies_size);
        handshake
            .path
            .push_handshake_frame(&Frame::Hello(hello), 0, &mut self.context.records);
        handshake.hello_sent_at = now;
        handshake.set_state(now, State::AwaitingHello);
        self.handshakes.entries[index as usize] = Some(handshake);
    }

    /// Returns whether the path has left the handshake.
    fn handle_hello(
        &mut self,
        now: Nanos,
        index: u32,
        hello: Box<Hello>,
        hello_end: u64,
    ) -> Result<bool, PathLoss> {
        let Some(handshake) = self.handshakes.get_mut(index) else {
            return Ok(true);
        };
        let (path, dial) = (&mut handshake.path, handshake.dial);
        path.send_key = hello.key;
        let elapsed = now.saturating_sub(handshake.hello_sent_at);
        match &mut path.carrier {
            Carrier::Flow(flow) => {
                flow.receive_segment_size =
                    (hello.segment_size as usize).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
                flow.window_scale = flow
                    .window_scale
                    .map(|scale| u64::from(scale).min(hello.window_scale) as u8);
                if dial.is_none() {
                    flow.set_initial_rtt(elapsed);
                    handshake.verifies_size = hello.verify_size;
                }
            }
            Carrier::Stream(stream) => stream.rtt_ns = elapsed,
        }
        let is_flow = path.get_flow().is_some();
        let (peer, local_session) =
            match self.admit_hello(now, &hello, dial.map(|(peer, _)| peer), is_flow) {
                Ok(admitted) => admitted,
                Err(rejection) if dial.is_some() => return Err(PathLoss::Rejected(rejection)),
                Err(rejection) => {
                    self.context.counters.dropped_handshake +=
                        u64::from(rejection == Rejection::Denied);
                    if let Some(handshake) = self.remove_handshake(index) {
                        self.begin_closing(now, handshake.path, Some(Frame::Reject(rejection)));
                    }
                    return Ok(true);
                }
            };
        if dial.is_none() {
            self.send_hello(now, index, local_session);
        }
        let Some(handshake) = self.handshakes.get_mut(index) else {
            return Ok(true);
        };
        if handshake.verifies_size {
            handshake.path.push_handshake_frame(
                &Frame::Padding,
                handshake.path.get_segment_size(),
                &mut self.context.records,
            );
        }
        let remote = Remote {
            hello,
            peer,
            local_session,
            hello_end,
        };
        handshake.set_state(
            now,
            if dial.is_some() {
                State::Verifying(remote)
            } else {
                State::AwaitingBind(remote)
            },
        );
        Ok(false)
    }

    fn complete_handshake(&mut self, now: Nanos, index: u32) {
        let Some(handshake) = self.remove_handshake(index) else {
            return;
        };
        let Handshake {
            path,
            state: State::Verifying(remote) | State::AwaitingBind(remote),
            dial,
            hello_sent_at,
            ..
        } = *handshake
        else {
            return;
        };
        if let Some(peer) = dial.and_then(|(peer, _)| self.peers.find(peer)) {
            peer.dialer.state = DialState::Binding;
        }
        let Remote {
            hello,
            peer,
            local_session,
            ..
        } = remote;
        self.route_binding(
            now,
            Binding {
                path,
                peer,
                local_session,
                hello,
                fresh_until: hello_sent_at + LEASE_NS,
                dial,
            },
        );
    }
}
