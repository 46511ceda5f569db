//! Carrying the peers that must be redialled from one engine of an application to the next.

use std::net::SocketAddr;

use crate::engine::Engine;
use crate::engine::group::Target;
use crate::{Nanos, PeerId};

/// A peer that an engine keeps connected, because the peer may be unable to dial. An application that
/// outlives its engine passes it to the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DialledPeer {
    /// The address at which it was dialled.
    pub address: SocketAddr,
    /// Whether it sees this endpoint at a translated address.
    pub is_behind_nat: bool,
}

impl Engine {
    /// Returns the next peer to which this engine has opened a path since the first call.
    #[inline]
    pub fn take_dialled_peer(&mut self) -> Option<DialledPeer> {
        loop {
            let peer = self.control.dialled_peers.get_or_insert_default().pop()?;
            if let Some(peer) = self.find_dialled_peer(peer) {
                return Some(peer);
            }
        }
    }

    /// Returns how to redial `peer`, if this engine has opened the last path of its preferred subflow.
    fn find_dialled_peer(&mut self, peer: PeerId) -> Option<DialledPeer> {
        let id = self.group.find_peer_subflow(peer)?;
        let dialer = &self.data.subflows.find(id)?.dialer;
        dialer.was_initiator().then_some(DialledPeer {
            address: dialer.address?,
            is_behind_nat: dialer.is_behind_nat,
        })
    }

    /// Redials a peer of the application's previous engine, as if this one had lost the path.
    pub fn restore_dialled_peer(&mut self, now: Nanos, peer: DialledPeer) {
        if let Ok(id) = self.resolve_target(now, Target::Address(peer.address))
            && let Some(subflow) = self.data.subflows.activate(id)
            && subflow.session.get_path().is_none()
        {
            subflow.dialer.resume_redials(now, peer.is_behind_nat);
        }
    }
}
