//! Renewing the proof of an address while a firewall admits no new connection.
//!
//! A probe or a dial needs a firewall entry. Silence at the address alone renews nothing, because the
//! address may have moved to a host that is down. So the peer that last answered there dials this side,
//! which is known to run and to accept its dials. If those get no answer either, while their results
//! pass on the connection, the firewall keeps only its established entries, and the peer keeps the address.

use std::net::SocketAddr;

use super::{Notice, Notices, Registry};
use crate::Nanos;
use crate::event::SubflowId;
use crate::timeouts::{
    CLAIM_LIFETIME_NS, CLAIM_RENEWAL_NS, CONNECT_TIMEOUT_NS, MAX_FIRST_CONNECT_TIMEOUT_NS,
};

/// Test dials in a row that must get no answer. Each answered one doubles the number, so that random
/// loss does not reach it by repetition.
const MIN_UNANSWERED_COUNT: u32 = 3;
/// The wait for a `TableResult`, which a peer of protocol version 3 never sends.
const RESULT_TIMEOUT_NS: Nanos = 2 * MAX_FIRST_CONNECT_TIMEOUT_NS;
/// Bounds the test dials that one connection can cause.
const MIN_TEST_INTERVAL_NS: Nanos = CONNECT_TIMEOUT_NS;

impl Registry {
    /// Handles an unanswered dial of `address`. Returns whether the address may need no new connection.
    pub fn request_table_test(
        &mut self,
        now: Nanos,
        address: SocketAddr,
        notices: &mut Notices,
    ) -> bool {
        let expiry = (self.find_address(address)).and_then(|holder| self.get_proof_expiry(holder));
        let Some(owner) = self.claims.owners.get_mut(&address) else {
            return false;
        };
        if expiry > Some(now + CLAIM_RENEWAL_NS)
            || (owner.requested_at).is_some_and(|time| now < time + RESULT_TIMEOUT_NS)
        {
            return true;
        }
        notices.push((owner.subflow, Notice::TestTable { token: now }));
        owner.unanswered_count = 0;
        owner.requested_at.replace(now).is_none()
    }

    /// Returns whether the peer of `id` may cause a test dial.
    pub fn admit_table_request(&mut self, now: Nanos, id: SubflowId) -> bool {
        let Some(entry) = self
            .get_entry_mut(id)
            .filter(|entry| now >= entry.next_table_test_at)
        else {
            return false;
        };
        entry.next_table_test_at = now + MIN_TEST_INTERVAL_NS;
        true
    }

    /// Returns what the subflow must do after its peer's test dial.
    pub fn handle_table_result(
        &mut self,
        now: Nanos,
        id: SubflowId,
        token: u64,
        is_answered: bool,
    ) -> Option<Notice> {
        let (address, _) = self.get_proof(id)?;
        let owner = (self.claims.owners.get_mut(&address)).filter(|owner| owner.subflow == id)?;
        let requested_at = owner.requested_at.take_if(|time| *time == token)?;
        if is_answered {
            owner.answered_count = owner.answered_count.saturating_add(1);
            return None;
        }
        owner.unanswered_count = owner.unanswered_count.saturating_add(1);
        if owner.unanswered_count.unbounded_shr(owner.answered_count) < MIN_UNANSWERED_COUNT {
            owner.requested_at = Some(now);
            return Some(Notice::TestTable { token: now });
        }
        self.get_entry_mut(id)?.connection.as_mut()?.proof =
            Some((address, requested_at + CLAIM_LIFETIME_NS));
        Some(Notice::BindClaim)
    }

    /// Ends the renewals for `address`, which has given an answer that is not its owner's.
    pub fn forget_owner(&mut self, address: SocketAddr) {
        self.claims.owners.remove(&address);
    }

    /// Ends them unless the owner is `incarnation`, which has answered a dial of `address`.
    pub(super) fn forget_other_owner(&mut self, address: SocketAddr, incarnation: u64) {
        let key =
            (self.claims.owners.get(&address)).and_then(|owner| self.get_entry(owner.subflow)?.key);
        if key.is_none_or(|key| key.incarnation != incarnation) {
            self.forget_owner(address);
        }
    }

    /// Ends the renewals for the connection of `id`.
    pub(super) fn forget_ownership(&mut self, id: SubflowId) {
        if let Some((address, _)) = self.get_proof(id)
            && (self.claims.owners.get(&address)).is_some_and(|owner| owner.subflow == id)
        {
            self.forget_owner(address);
        }
    }
}
