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
    Remote(SocketAddr, ClaimToken),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimProbe {
    pub key: FlowKey,
    /// Unpredictable, so that only a recipient of the SYN can acknowledge it.
    pub sequence: u32,
    pub started_at: Nanos,
    /// The longest wait before the first retransmission.
    pub interval_ns: Nanos,
    pub token: ClaimToken,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct RemoteClaim {
    pub claimant: SubflowId,
    pub token: ClaimToken,
    pub probe: Option<ClaimProbe>,
    /// Whether the last probe got no answer.
    pub was_unanswered: bool,
}

/// Indexes the claims of all connections. A later claim replaces one with the same key.
#[derive(Clone, Debug, Default)]
pub(super) struct ClaimIndex {
    /// Each token by its `id`, with the last port that it answered and the earliest time of the next answer to it.
    pub local: FxHashMap<u32, (ClaimToken, (u16, Nanos))>,
    pub remote: FxHashMap<SocketAddr, RemoteClaim>,
    /// When the last probe was scheduled, and within which time.
    pub last_probe_window: (Nanos, Nanos),
}

impl ClaimIndex {
    pub fn replace_claim(&mut self, id: SubflowId, previous: Option<Claim>, next: Option<Claim>) {
        match previous {
            Some(Claim::Local(token)) => _ = self.local.remove(&token.id),
            Some(Claim::Remote(address, _))
                if (self.remote.get(&address)).is_some_and(|claim| claim.claimant == id) =>
            {
                self.remote.remove(&address);
            }
            _ => {}
        }
        match next {
            Some(Claim::Local(token)) => _ = self.local.insert(token.id, (token, (0, 0))),
            Some(Claim::Remote(address, token)) => {
                let claim = RemoteClaim {
                    claimant: id,
                    token,
                    probe: None,
                    was_unanswered: false,
                };
                self.remote.insert(address, claim);
            }
            _ => {}
        }
    }
}
