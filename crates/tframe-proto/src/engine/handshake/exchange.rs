//! Processing what the other side of a handshake sends.

use super::{Handshake, Remote, State};
use crate::Engine;
use crate::connection::{Binding, DialState};
use crate::path::{Carrier, Cursor, PathLoss};
use crate::wire::frame::{Frame, Reader, Rejection};
use crate::wire::hello::{Hello, PathParameters};
use crate::wire::packet::{ACK, RST, SYN, Segment};
use crate::wire::{MAX_SEGMENT_BYTES, MIN_SEGMENT_BYTES, VERSION, tag};
use crate::{MILLISECOND, Nanos};

/// The wait for full-size records after a prompt hello. Overload does not extend it, because three
/// such waits and a stall must fit in one second.
const VERIFICATION_TIMEOUT_NS: Nanos = 100 * MILLISECOND;

impl Engine {
    /// Returns whether the segment must be dispatched again, to the flow's new owner.
    pub(in crate::engine) fn handle_handshake_segment(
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
                flow.set_initial_rtt(
                    now - opened_at,
                    crate::path::pick_probe_allowance(
                        self.config.link.get_rate(),
                        &mut self.random,
                    ),
                );
                self.send_first_hello(now, index);
            }
            _ => self.counters.dropped_stray += 1,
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
        let Some(position) =
            flow.handle_header(now, segment, &mut self.records, &mut self.counters)?
        else {
            return Ok(false);
        };
        if position == 0 && !segment.payload.is_empty() {
            flow.receives_tags = self.config.tags && segment.header.window == tag::RECORD_WINDOW;
        }
        let mut cursor = Cursor {
            position,
            bytes: segment.payload,
        };
        Ok(self.advance_handshake(now, index, &mut cursor)? && !cursor.bytes.is_empty())
    }

    /// Returns the records that follow the handshake.
    pub(in crate::engine) fn handle_handshake_records<'a>(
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
                        && handshake
                            .path
                            .get_flow()
                            .is_none_or(|flow| flow.get_received_position() > remote.hello_end)))
            {
                self.complete_handshake(now, index);
                return Ok(true);
            }
            let (position, length) = (cursor.position, cursor.bytes.len());
            // Messages that overtake a lost Bind stay unacknowledged, and are retransmitted.
            if let (State::AwaitingBind(_), Some(flow)) =
                (&handshake.state, handshake.path.get_flow())
                && position > flow.get_received_position()
                && length > 0
            {
                return Ok(false);
            }
            let Some(reader) = handshake
                .path
                .read_record(now, cursor, &mut self.counters)?
            else {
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
                self.send_first_hello(now, index)
            }
            (State::Closing { .. }, _) | (_, Some(Frame::Padding)) => {}
            (State::AwaitingHello, Some(Frame::Hello(hello))) => {
                return self.handle_hello(now, index, hello, end);
            }
            (State::AwaitingBind(remote), Some(Frame::Bind(bind))) => {
                remote.bind = Some(*bind);
                self.complete_handshake(now, index);
                return Ok(true);
            }
            (state, Some(Frame::Reject(rejection))) => {
                if let State::AwaitingBind(remote) = state {
                    let admission = remote.admission.clone();
                    self.handle_rejection(&admission, rejection);
                }
                return Err(PathLoss::Rejected(rejection));
            }
            _ => return Err(PathLoss::ProtocolError),
        }
        Ok(false)
    }

    fn send_first_hello(&mut self, now: Nanos, index: u32) {
        if let Some((dialer, address)) = self
            .handshakes
            .get_mut(index)
            .and_then(|handshake| handshake.dial)
        {
            let hello = self.build_hello(dialer, address);
            self.send_hello(now, index, hello);
        }
    }

    fn send_hello(&mut self, now: Nanos, index: u32, mut hello: Box<Hello>) {
        let Some(mut handshake) = self.handshakes.entries[index as usize].take() else {
            return;
        };
        let path = &mut handshake.path;
        path.receive_key = hello.key;
        hello.path = PathParameters {
            version: VERSION,
            segment_size: path.get_segment_size() as u64,
            window_scale: path
                .get_flow()
                .and_then(|flow| flow.window_scale)
                .unwrap_or(0)
                .into(),
            verify_size: handshake.verifies_size,
        };
        handshake.sent_hello = path.is_initiator.then(|| hello.clone());
        handshake.path.push_handshake_frame(Frame::Hello(hello), 0);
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
                    (hello.path.segment_size as usize).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
                flow.window_scale = flow
                    .window_scale
                    .map(|scale| u64::from(scale).min(hello.path.window_scale) as u8);
                if dial.is_none() {
                    flow.set_initial_rtt(
                        elapsed,
                        crate::path::pick_probe_allowance(
                            self.config.link.get_rate(),
                            &mut self.random,
                        ),
                    );
                    handshake.verifies_size = hello.path.verify_size;
                }
            }
            Carrier::Stream(stream) => stream.rtt_ns = elapsed,
        }
        let is_flow = path.get_flow().is_some();
        let source = path.get_key().get_remote();
        let admission = match dial.zip(handshake.sent_hello.take()) {
            _ if hello.path.version != VERSION => Err(Rejection::Denied),
            Some(((dialer, _), sent)) => self.admit_responder(now, dialer, &sent, &hello),
            None => self.admit_initiator(now, &hello, source),
        };
        let admission = admission.and_then(|admission| {
            match is_flow && self.is_subflow_forced_tcp(admission.subflow) {
                true => Err(Rejection::UseTcp),
                false => Ok(admission),
            }
        });
        let admission = match admission {
            Ok(admitted) => admitted,
            Err(rejection) if dial.is_some() => return Err(PathLoss::Rejected(rejection)),
            Err(rejection) => {
                self.counters.dropped_handshake += u64::from(rejection == Rejection::Denied);
                if let Some(handshake) = self.remove_handshake(index) {
                    self.begin_closing(now, handshake.path, Some(Frame::Reject(rejection)));
                }
                return Ok(true);
            }
        };
        if dial.is_none() {
            self.send_hello(now, index, admission.hellos.local.clone().into());
        }
        let Some(handshake) = self.handshakes.get_mut(index) else {
            return Ok(true);
        };
        if handshake.verifies_size {
            if dial.is_some() {
                let timeout = VERIFICATION_TIMEOUT_NS.max(8 * elapsed);
                handshake.step_timeout_ns = handshake.step_timeout_ns.min(timeout);
            }
            handshake
                .path
                .push_handshake_frame(Frame::Padding, handshake.path.get_segment_size());
        }
        let remote = Remote {
            admission,
            bind: None,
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
        if let Some(peer) = dial.and_then(|(peer, _)| self.subflows.find(peer)) {
            peer.dialer.state = DialState::Binding;
        }
        let binding = Binding {
            started_at: path.opened_at,
            path,
            admission: remote.admission,
            hello_sent_at,
            bind: remote.bind,
        };
        self.route_binding(now, binding);
    }
}
