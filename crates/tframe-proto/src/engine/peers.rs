//! The peers that an engine owns: creating, finding and forgetting them.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};

use super::Engine;
use crate::group::{Directory, Target};
use crate::peer::Peer;
use crate::{Destination, FailureReason, Nanos, PeerId, SendError};

/// Indexed by `PeerId::index`, which is the same on all engines.
#[derive(Default)]
pub(super) struct PeerTable(Vec<Option<Box<Peer>>>);

impl PeerTable {
    #[inline(always)]
    pub fn get(&self, index: u32) -> Option<&Peer> {
        self.0.get(index as usize)?.as_deref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut Peer> {
        self.0.get_mut(index as usize)?.as_deref_mut()
    }

    #[inline(always)]
    pub fn find(&mut self, id: PeerId) -> Option<&mut Peer> {
        self.get_mut(id.index).filter(|peer| peer.id == id)
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, index: u32) {
        crate::collections::prefetch_element(&self.0, index as usize);
    }

    pub fn insert(&mut self, peer: Box<Peer>) {
        let index = peer.id.index as usize;
        if self.0.len() <= index {
            self.0.resize_with(index + 1, || None);
        }
        self.0[index] = Some(peer);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.0.iter().flatten().map(|peer| &**peer)
    }

    pub fn list_indices(&self) -> Vec<u32> {
        self.iter().map(|peer| peer.id.index).collect()
    }
}

impl Engine {
    pub(super) fn is_ip_allowed(&self, ip: IpAddr) -> bool {
        let config = &self.context.config;
        ip.is_ipv4() == config.address.is_ipv4()
            && !ip.is_unspecified()
            && !ip.is_multicast()
            && (config.allowed_subnets.is_empty()
                || config
                    .allowed_subnets
                    .iter()
                    .any(|subnet| subnet.contains(&ip)))
    }

    /// Returns the peer that `find` finds in the directory, or else a new one that `register` has
    /// entered there. Returns `None` if the table is full of peers in use.
    pub(super) fn find_or_create_peer(
        &mut self,
        now: Nanos,
        find: impl Fn(&Directory) -> Option<PeerId>,
        register: impl FnOnce(&mut Directory, PeerId),
    ) -> Option<PeerId> {
        let mut directory = self.context.group.lock_directory();
        if let Some(id) = find(&directory) {
            return Some(id);
        }
        if directory.get_peer_count() >= self.context.config.limits.max_peers {
            drop(directory);
            let unused = self.peers.iter().filter(|peer| {
                peer.path.is_none() && !peer.dialer.is_dialing() && !peer.has_unresolved_messages()
            });
            let index = unused
                .min_by_key(|peer| peer.dialer.get_deadline())?
                .id
                .index;
            self.forget_peer(index);
            return self.find_or_create_peer(now, find, register);
        }
        let id = directory.add_peer(self.context.index);
        register(&mut directory, id);
        drop(directory);
        let mut peer = Box::new(Peer::new(now, id, &mut self.context));
        peer.mark_ready(&mut self.context);
        self.peers.insert(peer);
        Some(id)
    }

    /// Returns the peer that a target refers to. An address gets one if it has none.
    #[inline(always)]
    pub(super) fn resolve_target(
        &mut self,
        now: Nanos,
        target: Target,
    ) -> Result<PeerId, SendError> {
        match target {
            Target::Peer(id) => Ok(id),
            Target::Address(address) => self
                .context
                .group
                .find_address(address)
                .map_or_else(|| self.create_addressed_peer(now, address), Ok),
        }
    }

    /// Like `resolve_target`, for an IPv4 address.
    #[inline(always)]
    pub(super) fn resolve_ipv4_address(
        &mut self,
        now: Nanos,
        address: SocketAddrV4,
    ) -> Result<PeerId, SendError> {
        match self.context.group.find_ipv4_address(address) {
            Some(id) => Ok(id),
            None => self.create_addressed_peer(now, address.into()),
        }
    }

    fn create_addressed_peer(
        &mut self,
        now: Nanos,
        address: SocketAddr,
    ) -> Result<PeerId, SendError> {
        if !self.is_ip_allowed(address.ip()) || address.port() == 0 {
            return Err(SendError::Unreachable);
        }
        let id = self
            .find_or_create_peer(
                now,
                |directory| directory.find_address(address),
                |directory, id| directory.set_address(id, address),
            )
            .ok_or(SendError::Backpressure)?;
        if let Some(peer) = self.peers.find(id) {
            peer.dialer.address.get_or_insert(address);
        }
        Ok(id)
    }

    #[inline(always)]
    pub(super) fn convert_destination(
        &self,
        destination: Destination<'_>,
    ) -> Result<Target, SendError> {
        match destination {
            Destination::Address(address) => Ok(Target::Address(address)),
            Destination::Peer(id) => Ok(Target::Peer(id)),
            Destination::Name(name) => self
                .context
                .group
                .lock_directory()
                .find_name(name)
                .map(Target::Peer)
                .ok_or(SendError::Unreachable),
        }
    }

    /// Returns the index of the engine that owns `destination`. Sending there avoids a hand-off.
    pub fn get_owner(&mut self, destination: Destination<'_>) -> Option<usize> {
        let id = match self.convert_destination(destination).ok()? {
            Target::Peer(id) => id,
            Target::Address(address) => self.context.group.find_address(address)?,
        };
        if self.peers.find(id).is_some() {
            Some(self.context.index)
        } else {
            self.context.group.find_peer_owner(id)
        }
    }

    /// Removes a peer from this engine's table and schedules.
    pub(super) fn detach_peer(&mut self, index: u32) -> Option<Box<Peer>> {
        let mut peer = self.peers.0.get_mut(index as usize)?.take()?;
        if std::mem::take(&mut peer.is_ready) {
            self.context.ready_peers.retain(|&ready| ready != index);
        }
        if std::mem::take(&mut peer.is_sending) {
            self.scheduler.remove_sender(index);
        }
        self.grants.remove_peer(index);
        Some(peer)
    }

    /// Forgets a peer that has no path and no dial. If it returns, it finds a new session.
    pub(super) fn forget_peer(&mut self, index: u32) {
        let Some(peer) = self.peers.get_mut(index) else {
            return;
        };
        peer.fail_all(FailureReason::Unreachable, &mut self.context);
        peer.discard_held_messages(FailureReason::Unreachable, &mut self.context);
        self.context.group.lock_directory().remove_peer(peer.id);
        self.context.group.invalidate_caches();
        self.detach_peer(index);
    }
}
