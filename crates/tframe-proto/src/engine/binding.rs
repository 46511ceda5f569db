//! Finding the peer that a handshake belongs to, and giving it the path.

use std::net::SocketAddr;

use super::group::{Command, Handoff, Target};
use super::{Engine, Route};
use crate::collections::ExportedRecords;
use crate::connection::{Binding, DialFailure, DialResult, DialState, Verdict};
use crate::path::{Carrier, FlowKey, Path, PathLoss, Stream};
use crate::timeouts::{KEEPALIVE_NS, LEASE_NS, NAT_KEEPALIVE_NS, RESPONDER_KEEPALIVE_NS};
use crate::wire::VERSION;
use crate::wire::frame::{Frame, Hello, MAX_INTEGER, Rejection};
use crate::{FailureReason, Nanos, PathKind, PeerEvent, PeerId, PeerIdentity};

impl Engine {
    /// Returns the peer that has the hello's name, and this side's session number for it. A peer
    /// that was known only by the address that `dialer` dialled takes the name.
    pub(super) fn admit_hello(
        &mut self,
        now: Nanos,
        hello: &Hello,
        dialer: Option<PeerId>,
        is_flow: bool,
    ) -> Result<(PeerId, u64), Rejection> {
        if !hello.versions.contains(&VERSION) || hello.name == self.config.name {
            return Err(Rejection::Denied);
        }
        if dialer.is_none() && (now < self.ready_at || self.shutdown_deadline.is_some()) {
            return Err(Rejection::Retry);
        }
        self.find_named_peer(now, &hello.name, dialer, is_flow)
    }

    fn find_named_peer(
        &mut self,
        now: Nanos,
        name: &str,
        dialer: Option<PeerId>,
        is_flow: bool,
    ) -> Result<(PeerId, u64), Rejection> {
        let mut directory = self.group.lock_directory();
        if directory.find_name(name).is_none()
            && let Some(dialer) = dialer.filter(|&dialer| {
                directory
                    .get_entry(dialer)
                    .is_some_and(|entry| entry.name.is_none())
            })
        {
            directory.set_name(dialer, name);
        }
        drop(directory);
        let id = self
            .find_or_create_peer(
                now,
                |directory| directory.find_name(name),
                |directory, id| directory.set_name(id, name),
            )
            .ok_or(Rejection::Retry)?;
        match self.group.lock_directory().get_entry(id) {
            Some(entry) if is_flow && (entry.is_forced_tcp || self.is_forced_tcp) => {
                Err(Rejection::UseTcp)
            }
            Some(entry) => Ok((id, entry.session)),
            None => Err(Rejection::Retry),
        }
    }

    /// Gives a peer that is this endpoint itself a path that needs no socket.
    pub(super) fn bind_loopback(&mut self, now: Nanos, dialer: PeerId, address: SocketAddr) {
        let Ok((peer, local_session)) =
            self.find_named_peer(now, &self.config.name.clone(), Some(dialer), false)
        else {
            return;
        };
        if let Some(dialer) = self.subflows.find(dialer) {
            dialer.dialer.state = DialState::Binding;
        }
        let mut stream = Stream::new(
            self.group.lock_directory().allocate_stream(),
            FlowKey::new(self.config.address, 0),
        );
        stream.is_loopback = true;
        let path = Path::new(
            now,
            Carrier::Stream(stream),
            false,
            crate::path::compute_prompt_delay(self.config.link.get_rate()),
        );
        let mut hello = self.build_hello(&path, local_session, false);
        hello.epoch += 1;
        self.route_binding(
            now,
            Binding {
                path,
                peer,
                local_session,
                hello,
                fresh_until: now + LEASE_NS,
                dial: Some((dialer, address)),
            },
        );
    }

    pub(super) fn route_binding(&mut self, now: Nanos, mut binding: Binding) {
        let is_local = self.subflows.find(binding.peer).is_some();
        // A flow can also wait in this engine's hand-off queue for a peer that is on its way here.
        let can_move = |owner: &usize| {
            !is_local && (*owner != self.index || binding.path.get_flow().is_some())
        };
        match self.group.find_peer_owner(binding.peer).filter(can_move) {
            None => self.bind_path(now, binding),
            Some(owner) => {
                self.transfer_path(&binding.path, owner);
                let mut records = ExportedRecords::default();
                binding
                    .path
                    .visit_records(&mut |id| self.records.export_record(*id, &mut records));
                self.group
                    .post_handoff(owner, Handoff::Binding(Box::new((binding, records))));
                self.flush_handoffs();
            }
        }
    }

    /// Runs on the engine that owns the peer. A stream is transferred only once, so if its peer has
    /// moved again, the initiator retries.
    pub(super) fn bind_path(&mut self, now: Nanos, mut binding: Binding) {
        let (id, dial) = (binding.peer, binding.dial);
        if !binding.path.is_initiator {
            binding.path.rank = (binding.hello.epoch, binding.hello.incarnation);
            self.count_bound_path(&binding.path);
        }
        let verdict = self.judge_binding(now, &binding);
        let result = match (&verdict, dial) {
            (Verdict::Accept | Verdict::Redundant, Some((_, address))) => {
                DialResult::Reached(id, address)
            }
            (Verdict::Reject(rejection), _) => {
                DialResult::Failed(DialFailure::Lost(PathLoss::Rejected(*rejection)))
            }
            (_, None) => DialResult::Failed(DialFailure::Unanswered),
        };
        match verdict {
            Verdict::Accept => self.accept_binding(now, binding),
            Verdict::Reject(rejection) if dial.is_none() => {
                self.counters.dropped_handshake += 1;
                self.begin_closing(now, binding.path, Some(Frame::Reject(rejection)));
            }
            _ => self.close_path(binding.path, PathLoss::Replaced),
        }
        if let Some((dialer, _)) = dial {
            self.route_command(now, Target::Peer(dialer), Command::FinishDial(result));
        }
        self.place_peer(id);
    }

    fn count_bound_path(&self, path: &Path) {
        let mut directory = self.group.lock_directory();
        directory.path_count += usize::from(!path.is_initiator);
        directory.fallback_count += usize::from(path.get_kind() == PathKind::Tcp);
    }

    fn judge_binding(&mut self, now: Nanos, binding: &Binding) -> Verdict {
        let session = self
            .group
            .lock_directory()
            .get_entry(binding.peer)
            .map(|entry| entry.session);
        let Some(peer) = self
            .subflows
            .activate(binding.peer)
            .filter(|_| session == Some(binding.local_session))
        else {
            return Verdict::Reject(Rejection::Retry);
        };
        let verdict = peer.incumbent.judge_binding(
            now,
            binding,
            self.is_forced_tcp,
            &mut peer.session,
            &mut peer.dialer,
        );
        if matches!(verdict, Verdict::Accept) && peer.incumbent.trim_retired_list(binding) {
            let mut directory = self.group.lock_directory();
            let session = directory.allocate_session();
            if let Some(entry) = directory.get_entry(binding.peer) {
                entry.session = session;
            }
            return Verdict::Reject(Rejection::Retry);
        }
        verdict
    }

    fn accept_binding(&mut self, now: Nanos, mut binding: Binding) {
        let id = binding.peer;
        self.cancel_dial(now, id.index);
        if let Some(previous) = self.take_path(id.index) {
            self.close_path(previous, PathLoss::Replaced);
        }
        self.record_addresses(now, &binding);
        let mut directory = self.group.lock_directory();
        // One step is limited, so that a peer cannot exhaust the epochs.
        directory.epoch = directory
            .epoch
            .max(binding.hello.epoch.min(directory.epoch + (1 << 32)))
            .min(MAX_INTEGER - 1)
            + u64::from(binding.path.is_initiator);
        let epoch = directory.epoch;
        let is_over_budget =
            directory.path_count >= self.config.limits.flow_budget && !binding.path.is_initiator;
        drop(directory);
        if binding.path.is_initiator {
            binding.path.rank = (epoch, self.config.incarnation);
            self.count_bound_path(&binding.path);
            binding.path.push_handshake_frame(
                Frame::Bind {
                    session: binding.local_session,
                    epoch,
                },
                0,
            );
        }
        if is_over_budget {
            self.evict_path(now);
        }
        self.counters.paths_opened += 1;
        self.add_route(&binding.path, Route::Peer(id.index));
        self.steer_path(&binding.path, Some(self.index));
        self.attach_binding(now, binding);
    }

    /// Gives an accepted path to its session, which restarts if the peer has.
    fn attach_binding(&mut self, now: Nanos, binding: Binding) {
        let index = binding.peer.index;
        if let Some(peer) = self.subflows.activate(binding.peer)
            && peer.incumbent.record_binding(&binding)
        {
            peer.path_kind = None;
            self.events
                .report_failures(peer.session.restart(&mut self.records), &mut self.counters);
            self.discard_held_messages(index, FailureReason::PeerRestarted);
        }
        let Some(peer) = self.subflows.find(binding.peer) else {
            return;
        };
        let Binding {
            path,
            hello,
            fresh_until,
            ..
        } = binding;
        peer.dialer.is_behind_nat = self.config.advertised_address.is_none()
            && hello.observed_ip != self.config.address.ip();
        if peer
            .identity
            .as_ref()
            .is_none_or(|identity| identity.incarnation != hello.incarnation)
        {
            let identity = PeerIdentity {
                name: hello.name,
                incarnation: hello.incarnation,
            };
            if peer.identity.replace(identity.into()).is_some() {
                peer.report_event(PeerEvent::Restarted, &mut self.events);
            }
        }
        peer.report_path_kind(path.get_kind(), &mut self.events, &mut self.counters);
        peer.dialer.handle_path_opened(now, &path, &mut self.random);
        let keepalive_ns = match (path.is_initiator, peer.dialer.is_behind_nat) {
            (true, true) => NAT_KEEPALIVE_NS,
            (true, false) => KEEPALIVE_NS,
            (false, _) => RESPONDER_KEEPALIVE_NS,
        };
        peer.session
            .attach_path(now, path, fresh_until, keepalive_ns, &mut self.records);
        if self.shutdown_deadline.is_some() {
            peer.session.push_control(Frame::Closing);
        }
        self.offer_held_messages(now, index);
    }

    /// Remembers where the peer can be dialled. An address that the peer states is believed only
    /// if its packets come from that IP address, and only if no other peer has it.
    fn record_addresses(&mut self, now: Nanos, binding: &Binding) {
        let Some(peer) = self.subflows.find(binding.peer) else {
            return;
        };
        let mut directory = self.group.lock_directory();
        let dialled = binding.dial.map(|(_, address)| address);
        if binding.path.get_kind() == PathKind::Framed {
            directory.end_probe(now, peer.id);
        }
        if peer
            .identity
            .as_ref()
            .is_some_and(|identity| identity.incarnation != binding.hello.incarnation)
            && !peer.incumbent.is_at_same_location(binding)
        {
            directory.clear_addresses(peer.id);
            self.group.invalidate_caches();
            peer.dialer.address = None;
        }
        let stated = Some(binding.hello.address).filter(|address| {
            address.ip() == binding.path.get_key().remote_ip && address.port() != 0
        });
        let address = dialled.or(stated);
        if let Some(address) = address.filter(|&address| {
            directory.find_address(address).is_none() && !directory.has_address(peer.id)
        }) {
            directory.set_address(peer.id, address);
        }
        peer.dialer.address = dialled.or(peer.dialer.address).or(stated);
        // Messages may wait for that address under a peer whose dials have backed off.
        let holder = stated.and_then(|address| directory.find_address(address));
        drop(directory);
        if let Some(holder) = holder.filter(|&holder| holder != binding.peer) {
            self.route_command(now, Target::Peer(holder), Command::Redial);
        }
    }
}
