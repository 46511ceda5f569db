//! The address claims of an endpoint's connections.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use crate::Nanos;
use crate::event::SubflowId;
use crate::path::FlowKey;
use crate::wire::claim::ClaimToken;

#[derive(Clone, Copy, Debug, Hash)]
pub(super) enum Claim {
    /// This endpoint opened the connection, and answers probes for it.
    Local(ClaimToken),
    /// The peer opened the connection, and states this address.
    Unverified(SocketAddr, ClaimToken),
    /// The engine that owns the subflow may bind this address.
    Verified(SocketAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimProbe {
    pub key: FlowKey,
    /// Unpredictable, so that only a recipient of the SYN can acknowledge it.
    pub sequence: u32,
    pub token: ClaimToken,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PendingClaim {
    pub claimant: SubflowId,
    pub token: ClaimToken,
    pub probe: Option<ClaimProbe>,
}

/// Indexes the claims of all connections. A later claim replaces one with the same key.
#[derive(Clone, Debug, Default)]
pub(super) struct ClaimIndex {
    /// Each token by its `id`, and the earliest time of its next answer.
    pub local: FxHashMap<u32, (ClaimToken, Nanos)>,
    pub pending: FxHashMap<SocketAddr, PendingClaim>,
}

impl ClaimIndex {
    pub fn replace_claim(&mut self, id: SubflowId, previous: Option<Claim>, next: Option<Claim>) {
        match previous {
            Some(Claim::Local(token)) => _ = self.local.remove(&token.id),
            Some(Claim::Unverified(address, _) | Claim::Verified(address))
                if (self.pending.get(&address)).is_some_and(|claim| claim.claimant == id) =>
            {
                self.pending.remove(&address);
            }
            _ => {}
        }
        match next {
            Some(Claim::Local(token)) => _ = self.local.insert(token.id, (token, 0)),
            Some(Claim::Unverified(address, token)) => {
                let claim = PendingClaim {
                    claimant: id,
                    token,
                    probe: None,
                };
                self.pending.insert(address, claim);
            }
            _ => {}
        }
    }
}
