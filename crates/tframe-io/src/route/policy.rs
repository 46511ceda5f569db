//! Routes that depend on more than a packet's addresses and ports.
//!
//! Framed packets have no mark, and the user and VRF of the process that opened the device. A connection
//! can differ in each, and the firewall can set its DSCP. If that could change its route, it stays in
//! the kernel. A thread reads the rules, because their number is unbounded and a dump can wait for the
//! kernel's RTNL lock.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::io::{self, PipeReader, PipeWriter};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ipnet::IpNet;
use rustc_hash::FxBuildHasher;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tframe_proto::{FlowOrigin, TcpParameters};

use super::changes::{ChangeKind, RouteChanges, UNKNOWN_CHANGE};
use super::query::{Route, RouteQuery, SocketOwner};
use super::rules::{Labels, Rules, dump_route_tos_values};
use super::{Destination, RETRY_INTERVAL};
use crate::interface::{LOOPBACK_INDEX, get_bound_interface};
use crate::netlink::{self, Netlink, discard_notifications};

/// The kernel gives no user this ID.
const UNKNOWN_USER: u32 = u32::MAX;

struct State {
    netlink: Netlink,
    /// `None` while the thread reads them.
    rules: Option<Rules>,
}

struct Shared {
    address: SocketAddr,
    state: Mutex<State>,
    rule_notifications: netlink_sys::Socket,
    /// Of the IPv4 routes with a `tos`, which count as rules.
    tos_notifications: netlink_sys::Socket,
    /// It follows no route while no rule has a condition and no flow is translated.
    changes: RouteChanges,
    /// See `follow_all_routes`.
    has_translated_flows: AtomicBool,
    /// Set from before the thread reads notifications of rules until the generation reflects them.
    is_updating: AtomicBool,
}

/// The routing rules that apply to one endpoint. The descriptor has an edge-triggered event after each
/// increase of [`get_generation`](Self::get_generation).
pub struct PolicyRoutes {
    shared: Arc<Shared>,
    owner: SocketOwner,
    /// The user of the latest stream, or `UNKNOWN_USER`. In the daemon, that is the client's.
    stream_user_id: AtomicU32,
    stream_group_id: AtomicU32,
    /// The thread exits when this is closed. A byte wakes it.
    stop_writer: PipeWriter,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn has_unread_rules(&self) -> bool {
        netlink::is_readable(&self.rule_notifications)
            || netlink::is_readable(&self.tos_notifications)
    }

    /// Runs until `stop_reader` hangs up.
    fn follow_changes(
        &self,
        dump_socket: &Netlink,
        stop_reader: &PipeReader,
        tos_values: BTreeSet<u8>,
    ) {
        crate::thread::apply_confinement();
        let (mut tos_values, mut is_dump_due) = (Some(tos_values), false);
        // The changes that the generation does not reflect yet.
        let mut unlogged_changes = Some(vec![UNKNOWN_CHANGE]);
        loop {
            if let Some(changes) = unlogged_changes.take() {
                // Without conditions, the device's own resolver follows every route that matters.
                let has_conditions = (self.lock_state().rules.as_ref())
                    .is_none_or(Rules::has_conditions)
                    || self.has_translated_flows.load(Ordering::Relaxed);
                if self.changes.set_subscription(has_conditions) || has_conditions {
                    self.changes.record_changes(changes);
                }
                self.is_updating.store(false, Ordering::SeqCst);
            }
            let mut watched = [
                stop_reader.as_fd(),
                self.rule_notifications.as_fd(),
                self.tos_notifications.as_fd(),
                self.changes.notifications.as_fd(),
            ]
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
            let timeout = Timespec::try_from(RETRY_INTERVAL)
                .ok()
                .filter(|_| is_dump_due);
            // After EINTR no descriptor has an event.
            _ = poll(&mut watched, timeout.as_ref());
            let [is_woken, has_new_rules, has_new_tos_routes, _] =
                watched.map(|entry| !entry.revents().is_empty());
            if is_woken {
                if rustix::io::read(stop_reader, &mut [0]) == Ok(0) {
                    return;
                }
                unlogged_changes = Some(vec![UNKNOWN_CHANGE]);
            }
            self.changes.read_batch(false);
            tos_values.take_if(|_| has_new_tos_routes);
            if is_dump_due || tos_values.is_none() || has_new_rules {
                self.is_updating.store(true, Ordering::SeqCst);
                self.lock_state().rules = None;
                let (changes, is_drained) = self.changes.read_changes(&self.rule_notifications);
                let unlogged_changes = unlogged_changes.get_or_insert_default();
                unlogged_changes.extend(changes);
                if !is_drained || is_dump_due || tos_values.is_none() {
                    discard_notifications(&self.rule_notifications);
                    // The discarded rules may deny any flow.
                    unlogged_changes.push((ChangeKind::Policy, None));
                }
                let ip = self.address.ip();
                tos_values = tos_values.or_else(|| {
                    discard_notifications(&self.tos_notifications);
                    dump_route_tos_values(dump_socket, ip).ok()
                });
                let rules = (tos_values.as_ref())
                    .and_then(|values| Rules::dump(dump_socket, ip, values).ok());
                is_dump_due = rules.is_none();
                self.lock_state().rules = Some(rules.unwrap_or_default());
            }
        }
    }
}

impl PolicyRoutes {
    /// Reads the rules for packets from `address`, and starts the thread that follows them.
    pub(crate) fn open(address: SocketAddr) -> io::Result<Self> {
        let rule_notifications = netlink::open_notifications(&[match address {
            SocketAddr::V4(_) => libc::RTNLGRP_IPV4_RULE,
            SocketAddr::V6(_) => libc::RTNLGRP_IPV6_RULE,
        }])?;
        let tos_notifications = netlink::open_notifications(match address {
            SocketAddr::V4(_) => &[libc::RTNLGRP_IPV4_ROUTE],
            SocketAddr::V6(_) => &[],
        })?;
        socket2::SockRef::from(&tos_notifications)
            .attach_filter(&crate::filter::build_tos_route_filter())?;
        let dump_socket = Netlink::open()?;
        let tos_values = dump_route_tos_values(&dump_socket, address.ip())?;
        let shared = Arc::new(Shared {
            address,
            state: Mutex::new(State {
                netlink: Netlink::open()?,
                rules: Some(Rules::dump(&dump_socket, address.ip(), &tos_values)?),
            }),
            rule_notifications,
            tos_notifications,
            has_translated_flows: AtomicBool::new(false),
            changes: RouteChanges::open(address.ip())?,
            is_updating: AtomicBool::new(false),
        });
        let ((stop_reader, stop_writer), owner) = (io::pipe()?, SocketOwner::read_current()?);
        let thread_state = shared.clone();
        let thread = std::thread::Builder::new().name("tframe-rules".into());
        thread
            .spawn(move || thread_state.follow_changes(&dump_socket, &stop_reader, tos_values))?;
        Ok(Self {
            shared,
            owner,
            stream_user_id: UNKNOWN_USER.into(),
            stream_group_id: 0.into(),
            stop_writer,
        })
    }

    /// From now on, every change of a route increases the generation. A device follows only the route of
    /// a flow's own address, and not that of the address which the host has translated to it.
    pub(crate) fn follow_all_routes(&self) {
        if !self
            .shared
            .has_translated_flows
            .swap(true, Ordering::Relaxed)
        {
            // The pipe is empty, and its reader open.
            _ = rustix::io::write(&self.stop_writer, &[0]);
        }
    }

    /// Returns the interface of a flow's packets, unless they stay on the host or are encapsulated.
    pub(crate) fn find_interface(&self, local_port: u16, remote: SocketAddr) -> Option<u32> {
        let query = self.build_query(local_port, remote);
        query
            .find_route(&self.shared.lock_state().netlink)?
            .get_interface()
    }

    /// Returns the user of the latest stream.
    fn get_stream_user(&self) -> Option<u32> {
        Some(self.stream_user_id.load(Ordering::Relaxed)).filter(|&id| id != UNKNOWN_USER)
    }

    /// Returns the user and the group of the latest stream.
    pub(crate) fn get_stream_owner(&self) -> Option<(u32, u32)> {
        Some((
            self.get_stream_user()?,
            self.stream_group_id.load(Ordering::Relaxed),
        ))
    }

    /// Returns a number that increases whenever [`may_divert_flow`](Self::may_divert_flow) may have
    /// become true for a flow.
    pub fn get_generation(&self) -> u64 {
        self.shared.changes.get_generation()
    }

    /// Like [`get_generation`](Self::get_generation), after reading the notifications of routes and links.
    pub fn read_generation(&self) -> u64 {
        self.shared.changes.read_generation()
    }

    /// Returns the subnets of the peers that the changes after `generation` affect, or `None` for all peers.
    /// Unless `is_exhaustive`, it omits links, next hops, the main table and lost notifications.
    pub fn list_changed_subnets(&self, generation: u64, is_exhaustive: bool) -> Option<Vec<IpNet>> {
        self.shared.changes.list_subnets(generation, is_exhaustive)
    }

    /// Returns whether [`get_generation`](Self::get_generation) reflects every change of a rule so far.
    pub fn has_current_rules(&self) -> bool {
        !self.shared.has_unread_rules() && !self.shared.is_updating.load(Ordering::SeqCst)
    }

    /// Returns `None` if the rules have changed and the thread has not read them yet.
    fn apply_rules<T>(&self, apply: impl FnOnce(&Netlink, &Rules) -> T) -> Option<T> {
        let state = self.shared.lock_state();
        let is_current = !self.shared.has_unread_rules();
        let rules = state.rules.as_ref().filter(|_| is_current)?;
        Some(apply(&state.netlink, rules))
    }

    fn build_query(&self, local_port: u16, remote: SocketAddr) -> RouteQuery {
        let destination = Destination {
            ip: remote.ip(),
            port: remote.port(),
            source_port: local_port,
        };
        RouteQuery::new(self.shared.address, self.owner, destination)
    }

    /// Takes the user of `stream` for that of later raw packets, and returns it.
    pub(crate) fn record_user(&self, stream: &TcpStream) -> Option<u32> {
        let status = rustix::fs::fstat(stream).ok()?;
        self.stream_group_id.store(status.st_gid, Ordering::Relaxed);
        self.stream_user_id.store(status.st_uid, Ordering::Relaxed);
        Some(status.st_uid)
    }

    /// Returns the address to which a raw socket sends `packet` so that it takes the route of a
    /// connection, or `None` if there is none.
    pub(crate) fn find_raw_destination(&self, packet: &[u8]) -> Option<IpAddr> {
        let destination = Destination::from_headers(packet)?;
        let query = RouteQuery::new(self.shared.address, self.owner, destination);
        let user_id = self.get_stream_user().unwrap_or(self.owner.user_id);
        self.apply_rules(|netlink, rules| {
            let is_diverted = self.is_user_relevant(rules, user_id)
                && RouteQuery { user_id, ..query }.find_route(netlink) != query.find_route(netlink);
            query
                .find_raw_destination(netlink, rules)
                .filter(|_| !is_diverted)
        })?
    }

    fn is_user_relevant(&self, rules: &Rules, user_id: u32) -> bool {
        rules.has_users && user_id != self.owner.user_id
    }

    /// Returns whether the rules can treat a connection of `user_id` differently from a flow.
    fn has_variants(&self, rules: &Rules, user_id: u32) -> bool {
        rules.classes.len() != 1 || self.is_user_relevant(rules, user_id)
    }

    /// Records in `parameters` whether the packets of `stream` may take another route than a flow's.
    pub(crate) fn inspect_stream(
        &self,
        stream: &TcpStream,
        remote: SocketAddr,
        parameters: &mut TcpParameters,
    ) {
        let query = self.build_query(parameters.local_port, remote);
        // A client of the daemon can pass any socket.
        let has_expected_peer = (stream.peer_addr())
            .is_ok_and(|peer| (peer.ip(), peer.port()) == (remote.ip(), remote.port()));
        let has_expected_interface = get_bound_interface(stream)
            .is_ok_and(|index| [0, query.interface_index].contains(&index));
        let user_id =
            (self.record_user(stream)).filter(|_| has_expected_peer && has_expected_interface);
        let origin = user_id.and_then(|user_id| {
            self.apply_rules(|netlink, rules| {
                parameters.has_conditional_routes = self.has_variants(rules, user_id);
                Some(FlowOrigin {
                    user_id,
                    denial_digest: self.compare_routes(netlink, rules, query, user_id)?,
                    socket_remote: Some(remote),
                    is_translated: false,
                })
            })?
        });
        parameters.has_policy_route = origin.is_none();
        parameters.origin = origin.unwrap_or_default();
    }

    /// Returns whether a connection like the one that a flow continues may now take another route, or
    /// be denied. During a change of the rules the result is `None`, and a new generation follows.
    pub fn may_divert_flow(
        &self,
        local_port: u16,
        remote: SocketAddr,
        origin: FlowOrigin,
    ) -> Option<bool> {
        let query = self.build_query(local_port, remote);
        self.apply_rules(|netlink, rules| {
            // If the flow has no route either, the link may be down, which a connection outlives.
            let is_denied = |socket_remote| {
                (self.watch_route(netlink, self.build_query(local_port, socket_remote))).is_none()
                    && query.find_route(netlink).is_some()
            };
            (origin.is_translated
                && (self.has_variants(rules, origin.user_id)
                    || origin.socket_remote.is_some_and(is_denied)))
                || (self.compare_routes(netlink, rules, query, origin.user_id))
                    .is_none_or(|digest| ![0, origin.denial_digest].contains(&digest))
        })
    }

    /// Returns the route of `query`. Later changes of its link are logged.
    fn watch_route(&self, netlink: &Netlink, query: RouteQuery) -> Option<Route> {
        let route = query.find_route(netlink)?;
        if let Some(index) = route.get_interface() {
            self.shared.changes.watch_interface(index);
        }
        Some(route)
    }

    /// Compares the route of a flow's `query` with those that a connection of `user_id` can take.
    /// Returns `None` if one differs. Otherwise returns a digest of the denials, which cannot apply to an
    /// established connection, or 0 if there are none.
    fn compare_routes(
        &self,
        netlink: &Netlink,
        rules: &Rules,
        query: RouteQuery,
        user_id: u32,
    ) -> Option<u32> {
        if !self.has_variants(rules, user_id) && !rules.has_input_rules {
            return Some(0);
        }
        rules.classes.first()?;
        let flow_route = self.watch_route(netlink, query);
        let mut denied_classes = Vec::new();
        for &labels in &rules.classes {
            let variant = RouteQuery {
                labels,
                user_id,
                ..query
            };
            match variant.find_route(netlink) {
                route if route == flow_route => {}
                None if labels == Labels::default() => return None,
                // A null route or a transparent proxy would have failed the handshake too.
                None | Some(Route::Neighbour((LOOPBACK_INDEX, _))) => denied_classes.push(labels),
                Some(_) => return None,
            }
        }
        // The device does not report where packets arrive, so this assumes a symmetric route.
        let input_interface =
            (flow_route.and_then(Route::get_interface)).filter(|_| rules.has_input_rules);
        let denied_inputs = Vec::from_iter(rules.classes.iter().filter(|&&labels| {
            input_interface
                .is_some_and(|index| !RouteQuery { labels, ..query }.accepts_answer(netlink, index))
        }));
        Some(
            match denied_classes.is_empty() && denied_inputs.is_empty() {
                true => 0,
                false => {
                    FxBuildHasher.hash_one((rules.digest, denied_classes, denied_inputs)) as u32 | 1
                }
            },
        )
    }
}

impl AsFd for PolicyRoutes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.changes.change_event.as_fd()
    }
}
