//! Binding paths to a session, and ending a session when the peer restarts or drains.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use super::Peer;
use super::inbox::Inbox;
use crate::context::Context;
use crate::path::Path;
use crate::wire::frame::{Frame, Hello, Rejection};
use crate::{
    FailureReason, LEASE_NS, MILLISECOND, Nanos, PathKind, PeerEvent, PeerId, PeerIdentity, SECOND,
};

/// Superseded incarnations remembered per name.
const MAX_RETIRED_INCARNATIONS: usize = 32;
/// The answer to a challenge is trusted for this long.
const CHALLENGE_LIFETIME_NS: Nanos = 2 * SECOND;

/// A completed handshake, on its way to the engine that owns the peer.
pub struct Binding {
    pub path: Path,
    pub peer: PeerId,
    /// The session number that this side states in the handshake.
    pub local_session: u64,
    /// The peer's hello, with the session number and epoch of its `Bind` if it is the initiator.
    pub hello: Box<Hello>,
    /// One lease after this side's key was first sent. A later binding could come from an
    /// incarnation that has already been succeeded.
    pub fresh_until: Nanos,
    /// The peer that dialled, and the address.
    pub dial: Option<(PeerId, SocketAddr)>,
}

pub enum Verdict {
    Accept,
    /// The session has a path that is at least as good.
    Redundant,
    Reject(Rejection),
}

#[derive(Default)]
pub struct Session {
    /// Increases when the session is replaced, which invalidates its message identifiers.
    pub serial: u32,
    pub is_peer_closing: bool,
    has_announced_drained: bool,
    pub is_peer_drained: bool,
    /// The kind of the last path.
    path_kind: Option<PathKind>,
    remote_number: u64,
    /// The address that the incumbent stated, and the IP address that it was seen at.
    location: Option<Box<(SocketAddr, IpAddr)>>,
    retired_incarnations: Vec<u64>,
    challenged_at: Option<Nanos>,
}

impl Peer {
    /// Returns whether the peer's state must be kept to keep rejecting an old incarnation.
    pub fn has_retired_incarnations(&self) -> bool {
        !self.session.retired_incarnations.is_empty()
    }

    /// Returns whether `binding` comes from where the incumbent was.
    pub fn is_at_same_location(&self, binding: &Binding) -> bool {
        self.session.location.as_deref().is_none_or(|location| {
            *location == (binding.hello.address, binding.path.get_key().remote_ip)
        })
    }

    pub fn judge_binding(
        &mut self,
        now: Nanos,
        binding: &Binding,
        context: &mut Context,
    ) -> Verdict {
        let hello = &binding.hello;
        if self
            .session
            .retired_incarnations
            .contains(&hello.incarnation)
        {
            return Verdict::Reject(Rejection::Denied);
        }
        if now >= binding.fresh_until {
            return Verdict::Reject(Rejection::Retry);
        }
        if binding.path.get_flow().is_some() && (self.dialer.is_forced_tcp || context.is_forced_tcp)
        {
            return Verdict::Reject(Rejection::UseTcp);
        }
        let Some(identity) = &self.identity else {
            return Verdict::Accept;
        };
        if identity.incarnation != hello.incarnation {
            // On one address the exclusive bind has fenced the incumbent.
            let is_fenced = self.is_at_same_location(binding) && now >= self.lease.valid_until;
            return if is_fenced {
                Verdict::Accept
            } else {
                self.challenge_incumbent(now, context)
            };
        }
        let is_better = |active: &Path| {
            if binding.path.is_initiator {
                (active.get_kind(), binding.path.get_kind()) == (PathKind::Tcp, PathKind::Framed)
            } else {
                binding.path.rank > active.rank
            }
        };
        match hello.session.cmp(&self.session.remote_number) {
            std::cmp::Ordering::Less => Verdict::Reject(Rejection::Retry),
            std::cmp::Ordering::Equal if !self.path.as_ref().is_none_or(is_better) => {
                Verdict::Redundant
            }
            _ => Verdict::Accept,
        }
    }

    /// Gives the incumbent one lease to prove that it is running. The newcomer retries meanwhile.
    fn challenge_incumbent(&mut self, now: Nanos, context: &mut Context) -> Verdict {
        let Some(challenged_at) = self
            .session
            .challenged_at
            .filter(|time| now < time + CHALLENGE_LIFETIME_NS)
        else {
            self.session.challenged_at = Some(now - now % MILLISECOND);
            self.send_urgent_token(now, context);
            if self.path.is_none() {
                self.dialer.request_path(now, LEASE_NS);
                self.mark_ready(context);
            }
            return Verdict::Reject(Rejection::Retry);
        };
        if self.lease.valid_until >= challenged_at + LEASE_NS {
            // The next attempt challenges again, in case the incumbent has stopped by then.
            self.session.challenged_at = None;
            Verdict::Reject(Rejection::Denied)
        } else if now >= challenged_at + LEASE_NS {
            Verdict::Accept
        } else {
            Verdict::Reject(Rejection::Retry)
        }
    }

    /// Ends the session because the peer restarted or forgot it. Messages that were never sent,
    /// other than replies, pass to the next session.
    fn end_session(&mut self, context: &mut Context) {
        self.fail_selected(FailureReason::PeerRestarted, context, |message, records| {
            message.submission.is_reply() || !message.is_unseen(records)
        });
        self.discard_held_messages(FailureReason::PeerRestarted, context);
        self.inbox = Inbox::new();
        self.session.serial = self.session.serial.wrapping_add(1);
        self.session.path_kind = None;
    }

    /// Returns whether the list of retired incarnations has no room for the incumbent.
    pub fn is_retired_list_full(&self, binding: &Binding) -> bool {
        self.session.retired_incarnations.len() >= MAX_RETIRED_INCARNATIONS
            && self
                .identity
                .as_ref()
                .is_some_and(|identity| identity.incarnation != binding.hello.incarnation)
    }

    /// Forgets the older half of the retired incarnations. The caller takes a new session number,
    /// so that none of them can resume a session whose deduplication state is gone.
    pub fn trim_retired_list(&mut self) {
        self.session
            .retired_incarnations
            .drain(..MAX_RETIRED_INCARNATIONS / 2);
    }

    /// Adopts an accepted path. The previous one has been taken.
    pub fn bind_path(&mut self, now: Nanos, binding: Binding, context: &mut Context) {
        let Binding {
            path,
            hello,
            fresh_until,
            ..
        } = binding;
        let previous_incarnation = self.identity.as_ref().map(|identity| identity.incarnation);
        let is_new_incarnation = previous_incarnation != Some(hello.incarnation);
        if previous_incarnation.is_some()
            && (is_new_incarnation || hello.session != self.session.remote_number)
        {
            self.end_session(context);
        }
        self.session.remote_number = hello.session;
        self.session.location = Some(Box::new((hello.address, path.get_key().remote_ip)));
        self.dialer.is_behind_nat = context.config.advertised_address.is_none()
            && hello.observed_ip != context.config.address.ip();
        if is_new_incarnation {
            self.identity = Some(Arc::new(PeerIdentity {
                name: hello.name,
                incarnation: hello.incarnation,
            }));
            self.session.challenged_at = None;
            if let Some(incarnation) = previous_incarnation {
                self.session.retired_incarnations.push(incarnation);
                self.report_event(PeerEvent::Restarted, context);
            }
        }
        self.report_path_kind(path.get_kind(), context);
        self.lease
            .restart(fresh_until, path.is_initiator, self.dialer.is_behind_nat);
        self.dialer.handle_path_opened(now, &path, context);
        let record_capacity = path.get_short_capacity();
        self.path = Some(path);
        self.send_floor(context);
        self.query_all_messages(context);
        self.restart_outgoing(now, record_capacity, context);
        self.offer_held_messages(now, context);
        if context.shutdown_deadline.is_some() {
            self.announce_closing(context);
        }
        self.mark_ready(context);
    }

    fn report_path_kind(&mut self, kind: PathKind, context: &mut Context) {
        let event = match (self.session.path_kind.replace(kind), kind) {
            (None, _) => PeerEvent::Connected(kind),
            (Some(PathKind::Framed), PathKind::Tcp) => PeerEvent::Fallback,
            (Some(PathKind::Tcp), PathKind::Framed) => PeerEvent::Recovered,
            _ => return,
        };
        context.counters.fallbacks += u64::from(kind == PathKind::Tcp);
        context.counters.recoveries += u64::from(event == PeerEvent::Recovered);
        self.report_event(event, context);
    }

    /// Removes the path, with the state that refers to its slots and positions.
    pub fn take_path(&mut self, context: &mut Context) -> Option<Path> {
        self.discard_incoming(0..u64::MAX, 0, context);
        self.reassembly = None;
        self.session.is_peer_closing = false;
        self.session.has_announced_drained = false;
        self.session.is_peer_drained = false;
        self.mark_ready(context);
        self.path.take()
    }

    pub fn announce_closing(&mut self, context: &mut Context) {
        self.push_control(&Frame::Closing, context);
    }

    pub(super) fn handle_closing(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.session.is_peer_closing, true) {
            self.report_event(PeerEvent::Closing, context);
        }
    }

    /// Tells a closing peer when every message to it has an outcome.
    #[inline]
    pub(super) fn announce_drained(&mut self, context: &mut Context) {
        if self.session.is_peer_closing
            && !self.session.has_announced_drained
            && !self.has_unresolved_messages()
        {
            self.session.has_announced_drained = true;
            self.push_control(&Frame::Drained, context);
        }
    }

    /// Returns whether a closing endpoint can end the path without causing an unknown outcome.
    pub fn is_drained(&self) -> bool {
        self.session.is_peer_drained && self.is_idle()
    }
}
