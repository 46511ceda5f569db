//! The peers that an engine owns: creating, finding and forgetting them.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};

use super::Engine;
use super::group::{Directory, Target};
use super::subflow::Subflow;
use crate::connection::Dialer;
use crate::session::{Session, SessionSettings};
use crate::{Destination, FailureReason, Nanos, PeerId, SendError};

impl Engine {
    pub(super) fn fail_all_messages(&mut self, index: u32, reason: FailureReason) {
        if let Some(peer) = self.subflows.mark_ready(index) {
            let failures = peer
                .session
                .fail_messages(reason, &mut self.records, |_| true);
            self.events.report_failures(failures, &mut self.counters);
        }
    }

    pub(super) fn discard_held_messages(&mut self, index: u32, reason: FailureReason) {
        if let Some(peer) = self.subflows.get_mut(index) {
            let messages = peer.held.take_all(&mut self.receive_budget);
            self.events.report_failures(
                messages
                    .into_iter()
                    .filter_map(|held| held.into_failure(reason)),
                &mut self.counters,
            );
        }
    }

    pub(super) fn is_ip_allowed(&self, ip: IpAddr) -> bool {
        let config = &self.config;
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
        let mut directory = self.group.lock_directory();
        if let Some(id) = find(&directory) {
            return Some(id);
        }
        if directory.get_peer_count() >= self.config.limits.max_peers {
            drop(directory);
            let unused = self.subflows.iter().filter(|peer| {
                peer.session.get_path().is_none()
                    && !peer.dialer.is_dialing()
                    && !peer.session.has_unresolved_messages()
            });
            let index = unused
                .min_by_key(|peer| peer.dialer.get_deadline())?
                .id
                .index;
            self.forget_peer(index);
            return self.find_or_create_peer(now, find, register);
        }
        let id = directory.add_peer(self.index);
        register(&mut directory, id);
        drop(directory);
        let parameters = &self.link_state.parameters;
        let session = Session::new(SessionSettings {
            unscheduled_bytes: parameters.unscheduled_bytes,
            aging_bytes_per_us: parameters.aging_bytes_per_us,
        });
        let dialer = Dialer::new(now, &mut self.random);
        self.subflows
            .insert(Box::new(Subflow::new(id, session, dialer)));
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
        match self.group.find_ipv4_address(address) {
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
        if let Some(peer) = self.subflows.find(id) {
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
            Target::Address(address) => self.group.find_address(address)?,
        };
        if self.subflows.find(id).is_some() {
            Some(self.index)
        } else {
            self.group.find_peer_owner(id)
        }
    }

    /// Removes a peer from this engine's table and schedules.
    pub(super) fn detach_peer(&mut self, index: u32) -> Option<Box<Subflow>> {
        let mut peer = self.subflows.remove(index)?;
        if std::mem::take(&mut peer.is_sending) {
            self.scheduler.remove_sender(index);
        }
        self.grants.remove_peer(index);
        Some(peer)
    }

    /// Forgets a peer that has no path and no dial. If it returns, it finds a new session.
    pub(super) fn forget_peer(&mut self, index: u32) {
        let Some(id) = self.subflows.get(index).map(|peer| peer.id) else {
            return;
        };
        self.fail_all_messages(index, FailureReason::Unreachable);
        self.discard_held_messages(index, FailureReason::Unreachable);
        self.group.lock_directory().remove_peer(id);
        self.group.invalidate_caches();
        self.detach_peer(index);
    }
}
