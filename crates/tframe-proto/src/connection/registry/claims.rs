//! Verifying that the peer which opened a connection owns the address that it states.
//!
//! The first message for that address causes a probe of it. If the owner of the port proves that it
//! opened the connection, the connection holds the address for `CLAIM_LIFETIME_NS`. Otherwise the message
//! causes a dial, which is also a proof if it reaches the same peer.

use std::net::SocketAddr;

use super::claim_index::ClaimProbe;
use super::{Notice, Notices, Registry};
use crate::Nanos;
use crate::event::SubflowId;
use crate::path::FlowKey;
use crate::timeouts::{
    CLAIM_ANSWER_INTERVAL_NS, CLAIM_LIFETIME_NS, CLAIM_PROBE_DELAY_NS, CLAIM_REPROBE_DELAY_NS,
};
use crate::wire::claim::ClaimToken;

impl Registry {
    pub(super) fn get_proof(&self, id: SubflowId) -> Option<(SocketAddr, Nanos)> {
        self.get_entry(id)?.connection?.proof
    }

    /// Returns the token with `token_id` of a connection that this endpoint has opened.
    pub fn find_local_claim(&self, token_id: u32) -> Option<ClaimToken> {
        Some(self.claims.local.get(&token_id)?.0)
    }

    /// Returns whether to answer a probe, which is false for a copy of one that was just answered.
    pub fn begin_claim_answer(&mut self, now: Nanos, token_id: u32, source_port: u16) -> bool {
        match self.claims.local.get_mut(&token_id) {
            Some((_, (port, earliest_at))) if *port == source_port && now < *earliest_at => {
                return false;
            }
            Some((_, last_answer)) => *last_answer = (source_port, now + CLAIM_ANSWER_INTERVAL_NS),
            None => {}
        }
        true
    }

    /// Returns the subflow whose connection claims `address`, unless a probe is in progress.
    pub fn find_unprobed_claimant(&self, address: SocketAddr) -> Option<SubflowId> {
        let claim = self.claims.remote.get(&address)?;
        claim.probe.is_none().then_some(claim.claimant)
    }

    /// Returns within which time to send a new probe for the connection of `claimant`.
    pub fn reserve_probe_window(&mut self, now: Nanos, claimant: SubflowId) -> Nanos {
        let (previous_at, previous_ns) = self.claims.last_probe_window;
        let window_ns = if self
            .get_entry(claimant)
            .is_some_and(|entry| entry.has_reconnected)
        {
            CLAIM_REPROBE_DELAY_NS
        } else if now < previous_at + CLAIM_PROBE_DELAY_NS {
            (2 * previous_ns).clamp(CLAIM_PROBE_DELAY_NS, CLAIM_REPROBE_DELAY_NS)
        } else {
            CLAIM_PROBE_DELAY_NS
        };
        self.claims.last_probe_window = (now, window_ns);
        window_ns
    }

    /// Creates the probe for the claim of the remote address of `key`.
    pub fn begin_claim_probe(
        &mut self,
        now: Nanos,
        key: FlowKey,
        sequence: u32,
        interval_ns: Nanos,
    ) -> Option<ClaimProbe> {
        let claim = self.claims.remote.get_mut(&key.get_remote())?;
        claim.probe = Some(ClaimProbe {
            key,
            sequence,
            started_at: now,
            interval_ns,
            token: claim.token,
        });
        claim.probe
    }

    /// Returns the probe of `address` that awaits its answer.
    pub fn find_claim_probe(&self, address: SocketAddr) -> Option<ClaimProbe> {
        self.claims.remote.get(&address)?.probe
    }

    /// Ends a successful probe without a proof, if nothing waits for `address`. The first proof must
    /// follow the first message, because the address may move until then.
    pub fn finish_unrequested_probe(&mut self, address: SocketAddr) -> Option<Notices> {
        let (holder, waiting) = (
            self.find_address(address),
            self.find_waiting_subflow(address),
        );
        let claim = (self.claims.remote.get_mut(&address))
            .filter(|claim| waiting.is_none() && holder != Some(claim.claimant))?;
        (claim.probe, claim.was_unanswered) = (None, false);
        Some(vec![(claim.claimant, Notice::BindClaim)])
    }

    /// Ends the probe of `address` with its answer.
    pub fn finish_claim_probe(&mut self, address: SocketAddr, is_proven: bool) -> Notices {
        let Some(claim) = self.claims.remote.get_mut(&address) else {
            return Notices::new();
        };
        let claimant = claim.claimant;
        if let Some(probe) = claim.probe.take().filter(|_| is_proven) {
            claim.was_unanswered = false;
            self.record_proof(claimant, address, probe.started_at);
            return vec![(claimant, Notice::BindClaim)];
        }
        self.claims.remote.remove(&address);
        match self.find_address(address) == Some(claimant) {
            true => self.expire_proof(claimant),
            false => {
                Notices::from_iter(self.find_waiting_subflow(address).zip(Some(Notice::Redial)))
            }
        }
    }

    /// Ends the probe of `address`, which got no answer.
    pub fn abandon_claim_probe(&mut self, address: SocketAddr) -> Notices {
        let waiting = self.find_waiting_subflow(address).zip(Some(Notice::Redial));
        let renewal = self.claims.remote.get_mut(&address).map(|claim| {
            (claim.probe, claim.was_unanswered) = (None, true);
            (claim.claimant, Notice::RenewClaim)
        });
        renewal.into_iter().chain(waiting).collect()
    }

    /// Returns whether a probe of `address` is likely to make a dial unnecessary.
    pub fn expects_claim_answer(&self, address: SocketAddr) -> bool {
        self.claims
            .remote
            .get(&address)
            .is_some_and(|claim| !claim.was_unanswered)
    }

    /// Returns whether a subflow should postpone its dial for a probe of its address. It does so once
    /// between two connections, so that claimants cannot keep it from dialling.
    pub fn begin_claim_wait(&mut self, id: SubflowId) -> bool {
        (self.get_address(id)).is_some_and(|address| self.expects_claim_answer(address))
            && self.get_entry_mut(id).is_some_and(|entry| {
                entry.connection.is_none() && !std::mem::replace(&mut entry.has_awaited_claim, true)
            })
    }

    /// Lets a subflow whose dial got no answer wait for a new probe, because the same outage explains an
    /// unanswered one. Returns the probe that this ends.
    pub fn restart_claim_wait(&mut self, id: SubflowId) -> Option<ClaimProbe> {
        let claim = self.claims.remote.get_mut(&self.get_address(id)?)?;
        self.entries[id.index as usize].has_awaited_claim = false;
        claim.was_unanswered = false;
        claim.probe.take()
    }

    fn find_waiting_subflow(&self, address: SocketAddr) -> Option<SubflowId> {
        (self.find_address(address)).filter(|id| self.entries[id.index as usize].has_awaited_claim)
    }

    /// Gives a connection the address that a probe has verified. Call on the engine that owns the subflow.
    pub fn bind_claim(&mut self, now: Nanos, id: SubflowId, notices: &mut Notices) {
        if let Some((address, _)) = self.get_proof(id).filter(|&(_, expiry)| now < expiry) {
            let waiting = self.find_waiting_subflow(address);
            self.bind_address(id, address, notices);
            // Only a dial resolves the messages that it has sent to the address's previous owner.
            notices.extend(waiting.zip(Some(Notice::Redial)));
        }
    }

    /// Records that the peer of a connection answered at `address` after `asked_at`.
    pub(super) fn record_proof(&mut self, id: SubflowId, address: SocketAddr, asked_at: Nanos) {
        if let Some(connection) = &mut self.entries[id.index as usize].connection {
            connection.proof = Some((address, asked_at + CLAIM_LIFETIME_NS));
        }
    }

    /// Returns when a subflow loses its address, if its connection was not dialled there.
    pub fn get_proof_expiry(&self, id: SubflowId) -> Option<Nanos> {
        let (address, expiry) = self.get_proof(id)?;
        (self.get_address(id) == Some(address)).then_some(expiry)
    }

    /// Takes the address from a subflow whose proof is no longer valid.
    pub fn expire_proof(&mut self, id: SubflowId) -> Notices {
        self.release_address(id);
        vec![(id, Notice::Reroute)]
    }
}
