//! Finding out whether a peer that states a fenced address is the fenced peer's successor.
//!
//! It is refused unless a dial of that address reaches another endpoint.

use std::net::SocketAddr;

use super::{Admission, Notice, Notices, Registry};
use crate::Nanos;
use crate::connection::incarnation::Incarnation;
use crate::connection::local::{FenceCheck, FenceMatch};
use crate::timeouts::REDIAL_NS;
use crate::wire::frame::Rejection;

/// The oldest check beyond this number is forgotten, and repeated when its peer next connects.
const MAX_FENCE_CHECKS: usize = 64;

impl Registry {
    /// Fails if `candidate` is, or may be, the successor of a peer at which this endpoint is superseded.
    pub(super) fn check_fences(
        &mut self,
        now: Nanos,
        admission: &Admission,
        candidate: &Incarnation,
        notices: &mut Notices,
    ) -> Result<(), Rejection> {
        let address = match self.local.match_successor(&admission.hellos, candidate) {
            None => return Ok(()),
            Some(FenceMatch::Conclusive) => return Err(Rejection::Denied),
            Some(FenceMatch::StatedAddress(address)) => address,
        };
        let checks = &mut self.fence_checks;
        let index = (checks.iter())
            .position(|check| (check.incarnation, check.address) == (candidate.id, address))
            .unwrap_or_else(|| {
                checks.truncate(MAX_FENCE_CHECKS - 1);
                checks.push_front(FenceCheck {
                    incarnation: candidate.id,
                    address,
                    started_at: now,
                    next_dial_at: now,
                    is_owner: None,
                });
                0
            });
        let check = &mut checks[index];
        if check.is_owner.is_none() && now >= check.next_dial_at {
            check.next_dial_at = now + REDIAL_NS;
            notices.push((admission.subflow, Notice::VerifyAddress(address)));
        }
        match check.is_owner {
            Some(false) => Ok(()),
            None if now < check.started_at + REDIAL_NS => Err(Rejection::Retry),
            _ => Err(Rejection::Denied),
        }
    }

    /// Records that `incarnation` has answered a dial of `address`.
    pub(super) fn finish_fence_checks(&mut self, address: SocketAddr, incarnation: u64) {
        for check in &mut self.fence_checks {
            if check.address == address {
                check.is_owner = check.is_owner.max(Some(check.incarnation == incarnation));
            }
        }
    }
}
