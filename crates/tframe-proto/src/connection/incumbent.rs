//! Deciding whether a completed handshake may take over a session.

use std::net::{IpAddr, SocketAddr};

use super::dialer::Dialer;
use crate::event::{PathKind, PeerId};
use crate::path::Path;
use crate::session::Session;
use crate::timeouts::LEASE_NS;
use crate::wire::frame::{Hello, Rejection};
use crate::{MICROSECOND, Nanos, SECOND};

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

/// The incarnation that holds a session.
#[derive(Default)]
pub struct Incumbent {
    incarnation: Option<u64>,
    remote_number: u64,
    /// The address that the incumbent stated, and the IP address that it was seen at.
    location: Option<Box<(SocketAddr, IpAddr)>>,
    retired_incarnations: Vec<u64>,
    challenged_at: Option<Nanos>,
}

impl Incumbent {
    /// Returns whether the state must be kept to keep rejecting an old incarnation.
    pub fn has_retired_incarnations(&self) -> bool {
        !self.retired_incarnations.is_empty()
    }

    /// Returns whether `binding` comes from where the incumbent was.
    pub fn is_at_same_location(&self, binding: &Binding) -> bool {
        self.location.as_deref().is_none_or(|location| {
            *location == (binding.hello.address, binding.path.get_key().remote_ip)
        })
    }

    pub fn judge_binding(
        &mut self,
        now: Nanos,
        binding: &Binding,
        is_forced_tcp: bool,
        session: &mut Session,
        dialer: &mut Dialer,
    ) -> Verdict {
        let hello = &binding.hello;
        if self.retired_incarnations.contains(&hello.incarnation) {
            return Verdict::Reject(Rejection::Denied);
        }
        if now >= binding.fresh_until {
            return Verdict::Reject(Rejection::Retry);
        }
        if binding.path.get_flow().is_some() && (dialer.is_forced_tcp || is_forced_tcp) {
            return Verdict::Reject(Rejection::UseTcp);
        }
        let Some(incarnation) = self.incarnation else {
            return Verdict::Accept;
        };
        if incarnation != hello.incarnation {
            // On one address the exclusive bind has fenced the incumbent.
            let is_fenced =
                self.is_at_same_location(binding) && now >= session.get_lease().get_end();
            return if is_fenced {
                Verdict::Accept
            } else {
                self.challenge(now, session, dialer)
            };
        }
        let is_better = |active: &Path| {
            if binding.path.is_initiator {
                (active.get_kind(), binding.path.get_kind()) == (PathKind::Tcp, PathKind::Framed)
            } else {
                binding.path.rank > active.rank
            }
        };
        match hello.session.cmp(&self.remote_number) {
            std::cmp::Ordering::Less => Verdict::Reject(Rejection::Retry),
            std::cmp::Ordering::Equal if !session.get_path().is_none_or(is_better) => {
                Verdict::Redundant
            }
            _ => Verdict::Accept,
        }
    }

    /// Gives the incumbent one lease to prove that it is running. The newcomer retries meanwhile.
    fn challenge(&mut self, now: Nanos, session: &mut Session, dialer: &mut Dialer) -> Verdict {
        let Some(challenged_at) = self
            .challenged_at
            .filter(|time| now < time + CHALLENGE_LIFETIME_NS)
        else {
            self.challenged_at = Some(now - now % MICROSECOND);
            session.send_urgent_token(now);
            if session.get_path().is_none() {
                dialer.request_path(now, LEASE_NS);
            }
            return Verdict::Reject(Rejection::Retry);
        };
        if session.get_lease().get_end() >= challenged_at + LEASE_NS {
            // The next attempt challenges again, in case the incumbent has stopped by then.
            self.challenged_at = None;
            Verdict::Reject(Rejection::Denied)
        } else if now >= challenged_at + LEASE_NS {
            Verdict::Accept
        } else {
            Verdict::Reject(Rejection::Retry)
        }
    }

    /// Forgets the older half of the retired incarnations if `binding` would exceed their limit,
    /// and returns whether it did. The caller then takes a new session number, so that none of them
    /// can resume a session whose deduplication state is gone.
    pub fn trim_retired_list(&mut self, binding: &Binding) -> bool {
        let is_full = self.retired_incarnations.len() >= MAX_RETIRED_INCARNATIONS
            && self.incarnation != Some(binding.hello.incarnation);
        if is_full {
            self.retired_incarnations
                .drain(..MAX_RETIRED_INCARNATIONS / 2);
        }
        is_full
    }

    /// Records an accepted binding, and returns whether it ends the previous session.
    pub fn record_binding(&mut self, binding: &Binding) -> bool {
        let hello = &binding.hello;
        let previous_incarnation = self.incarnation.replace(hello.incarnation);
        let previous_number = std::mem::replace(&mut self.remote_number, hello.session);
        self.location = Some(Box::new((hello.address, binding.path.get_key().remote_ip)));
        if previous_incarnation != self.incarnation {
            self.challenged_at = None;
            self.retired_incarnations.extend(previous_incarnation);
            return previous_incarnation.is_some();
        }
        previous_number != hello.session
    }
}
