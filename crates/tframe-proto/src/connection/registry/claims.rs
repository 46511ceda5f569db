//! Verifying that the peer which opened a connection owns the address that it states.
//!
//! The responder sends a probe to that address. If the owner of the port proves that it opened the
//! connection, the connection gets the address. Otherwise a message for the address causes a dial.

use std::net::SocketAddr;

use super::claim_index::{Claim, ClaimProbe};
use super::{Notice, Notices, Registry};
use crate::Nanos;
use crate::event::SubflowId;
use crate::path::FlowKey;
use crate::timeouts::CLAIM_ANSWER_INTERVAL_NS;
use crate::wire::claim::ClaimToken;

impl Registry {
    fn get_claim(&self, id: SubflowId) -> Option<Claim> {
        self.get_entry(id)?.connection?.claim
    }

    /// Returns the token with `token_id` of a connection that this endpoint has opened.
    pub fn find_local_claim(&self, token_id: u32) -> Option<ClaimToken> {
        Some(self.claims.local.get(&token_id)?.0)
    }

    /// Returns whether to answer a probe, which is false for a copy of one that was just answered.
    pub fn begin_claim_answer(&mut self, now: Nanos, token_id: u32) -> bool {
        match self.claims.local.get_mut(&token_id) {
            Some((_, earliest_at)) if now < *earliest_at => return false,
            Some((_, earliest_at)) => *earliest_at = now + CLAIM_ANSWER_INTERVAL_NS,
            None => {}
        }
        true
    }

    /// Returns the address that the peer claims on a subflow's connection, if a probe could verify it.
    pub fn get_unverified_address(&self, id: SubflowId) -> Option<SocketAddr> {
        match self.get_claim(id)? {
            Claim::Unverified(address, _) => Some(address),
            _ => None,
        }
    }

    /// Creates the probe for the pending claim of the remote address of `key`.
    pub fn begin_claim_probe(&mut self, key: FlowKey, sequence: u32) -> Option<ClaimProbe> {
        let claim = self.claims.pending.get_mut(&key.get_remote())?;
        claim.probe = Some(ClaimProbe {
            key,
            sequence,
            token: claim.token,
        });
        claim.probe
    }

    /// Returns the probe of `address` that awaits its answer.
    pub fn find_claim_probe(&self, address: SocketAddr) -> Option<ClaimProbe> {
        self.claims.pending.get(&address)?.probe
    }

    /// Ends the probe of `address`.
    pub fn finish_claim_probe(&mut self, address: SocketAddr, is_proven: bool) -> Notices {
        if let Some(claim) = self.claims.pending.get_mut(&address).filter(|_| is_proven)
            && let Some(connection) = &mut self.entries[claim.claimant.index as usize].connection
        {
            // It stays pending until `bind_claim`, so that no dial starts meanwhile.
            claim.probe = None;
            connection.claim = Some(Claim::Verified(address));
            return vec![(claim.claimant, Notice::BindClaim)];
        }
        self.claims.pending.remove(&address);
        Notices::from_iter(self.find_waiting_subflow(address).zip(Some(Notice::Redial)))
    }

    /// Returns whether a subflow should postpone its dial for a pending claim of its address. It does
    /// so once between two connections, so that claimants cannot keep it from dialling.
    pub fn begin_claim_wait(&mut self, id: SubflowId) -> bool {
        (self.get_address(id)).is_some_and(|address| self.claims.pending.contains_key(&address))
            && self.get_entry_mut(id).is_some_and(|entry| {
                entry.connection.is_none() && !std::mem::replace(&mut entry.has_awaited_claim, true)
            })
    }

    fn find_waiting_subflow(&self, address: SocketAddr) -> Option<SubflowId> {
        (self.find_address(address)).filter(|id| self.entries[id.index as usize].has_awaited_claim)
    }

    /// Gives a connection its verified address. Call on the engine that owns the subflow.
    pub fn bind_claim(&mut self, id: SubflowId, notices: &mut Notices) {
        if let claim @ Some(Claim::Verified(address)) = self.get_claim(id) {
            self.claims.replace_claim(id, claim, None);
            let waiting = self.find_waiting_subflow(address);
            self.bind_address(id, address, notices);
            // Only a dial resolves the messages that it has sent to the address's previous owner.
            notices.extend(waiting.zip(Some(Notice::Redial)));
        }
    }
}
