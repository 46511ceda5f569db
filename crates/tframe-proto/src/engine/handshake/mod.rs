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

mod exchange;

use std::net::SocketAddr;

use super::{Engine, Route};
use crate::collections::TimerHeap;
use crate::connection::{Admission, DialFailure, DialResult, DialState};
use crate::engine::group::{Command, Target};
use crate::event::SubflowId;
use crate::path::{Carrier, Flow, FlowKey, PacketWriter, Path, PathLoss, Stream};
use crate::wire::frame::Frame;
use crate::wire::hello::{Bind, Hello};
use crate::wire::packet::{self, ACK, PSH, Segment};
use crate::wire::{MAX_SEGMENT_BYTES, MIN_SEGMENT_BYTES};
use crate::{MILLISECOND, Nanos, Output, SECOND, StreamId};

/// Incoming handshakes beyond this number are refused, which bounds the cost of a SYN flood.
const MAX_HANDSHAKES: usize = 4096;
/// The limit for a stream, whose source the kernel has verified. Forged SYNs cannot reach it, so a
/// new peer can fall back during a flood.
const MAX_STREAM_HANDSHAKES: usize = 2 * MAX_HANDSHAKES;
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
    admission: Box<Admission>,
    bind: Option<Bind>,
    /// The position after the hello.
    hello_end: u64,
}

pub(super) struct Handshake {
    pub path: Path,
    state: State,
    dial: Option<(SubflowId, SocketAddr)>,
    step_timeout_ns: Nanos,
    deadline: Nanos,
    /// The flags besides SYN of the SYN or SYN-ACK.
    syn_flags: u8,
    is_syn_due: bool,
    repeats_syn: bool,
    verifies_size: bool,
    /// An initiator's hello.
    sent_hello: Option<Box<Hello>>,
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
            sent_hello: None,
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
        let config = &self.config;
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
        peer: SubflowId,
        address: SocketAddr,
    ) {
        let Some(dialer) = self.subflows.find(peer).map(|peer| &peer.dialer) else {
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
        if let Some(peer) = self.subflows.find(peer) {
            peer.dialer.state = DialState::Active(index);
        }
    }

    fn can_accept(&mut self, key: FlowKey, max_handshakes: usize) -> bool {
        let is_allowed =
            self.is_ip_allowed(key.remote_ip) && self.handshakes.get_count() < max_handshakes;
        self.counters.dropped_handshake += u64::from(!is_allowed);
        is_allowed
    }

    pub(super) fn accept_syn(&mut self, now: Nanos, key: FlowKey, segment: &Segment<'_>) {
        if !self.can_accept(key, MAX_HANDSHAKES)
            || *self
                .group
                .lock_directory()
                .flows
                .entry(key)
                .or_insert(self.index)
                != self.index
        {
            return;
        }
        let mut flow = Flow::new_unconnected(
            key,
            self.get_max_segment_size(),
            self.index,
            &mut self.random,
            self.config.ecn,
        );
        flow.apply_syn(segment);
        let handshake = Handshake::new(
            now,
            Path::new(
                now,
                Carrier::Flow(flow),
                false,
                crate::path::compute_prompt_delay(self.config.link.get_rate()),
            ),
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
        if !self.can_accept(key, MAX_STREAM_HANDSHAKES) {
            return None;
        }
        let mut directory = self.group.lock_directory();
        let id = directory.allocate_stream();
        *directory.streams.entry(key).or_default() += 1;
        drop(directory);
        let mut path = Path::new(
            now,
            Carrier::Stream(Stream::new(id, key)),
            false,
            crate::path::compute_prompt_delay(self.config.link.get_rate()),
        );
        path.push_handshake_frame(Frame::Padding, 0);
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
        last_frame: Option<Frame<'static>>,
    ) {
        let with_fin = last_frame.is_none() && path.get_flow().is_some();
        if !with_fin {
            path.push_handshake_frame(last_frame.unwrap_or(Frame::Goodbye), 0);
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
                Target::Subflow(peer),
                Command::FinishDial(DialResult::Failed(failure)),
            );
        }
    }

    pub(super) fn handle_handshake_timers(&mut self, now: Nanos, index: u32) {
        let Some(handshake) = self.handshakes.mark_ready(index) else {
            return;
        };
        if now >= handshake.deadline
            || handshake
                .path
                .handle_timers(now, 0, &mut self.counters)
                .is_err()
        {
            self.fail_handshake(now, index, PathLoss::Stalled);
        }
    }

    pub(super) fn transmit_handshake(
        &mut self,
        now: Nanos,
        index: u32,
        writer: &mut PacketWriter<'_, impl Output>,
    ) {
        let Some(handshake) = self.handshakes.get_mut(index) else {
            return;
        };
        handshake.is_ready = false;
        let path = &mut handshake.path;
        let mut deadline = handshake.deadline;
        if let State::SynSent { retry_at } = &mut handshake.state {
            if now >= *retry_at {
                let allowance_ns = crate::path::pick_probe_allowance(
                    self.config.link.get_rate(),
                    &mut self.random,
                );
                *retry_at = now
                    + crate::connection::add_jitter(
                        &mut self.random,
                        (3 * allowance_ns).max(4 * (now - path.opened_at)),
                    );
                if !handshake.repeats_syn {
                    *retry_at = Nanos::MAX;
                }
                self.counters.syns_sent += 1;
                handshake.is_syn_due = true;
            }
            deadline = deadline.min(*retry_at);
        }
        if let State::AwaitingGreeting { padding_at } = &mut handshake.state {
            if now >= *padding_at {
                *padding_at = Nanos::MAX;
                path.push_handshake_frame(Frame::Padding, 0);
            }
            deadline = deadline.min(*padding_at);
        }
        if let Some(flow) = path
            .get_flow_mut()
            .filter(|_| std::mem::take(&mut handshake.is_syn_due))
        {
            flow.send_syn(handshake.syn_flags, writer);
        }
        path.send_control(now, &mut self.records, writer, |_| {});
        path.flush(now, writer);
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
            flow.build_fin().send_empty(&[], writer);
        }
        deadline = deadline.min(path.get_deadline());
        if path.has_control() && !writer.has_capacity() {
            deadline = now;
        }
        self.handshakes.timers.arm(index, deadline);
    }
}
