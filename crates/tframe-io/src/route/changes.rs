//! A log of the addresses whose routes may have changed, so that other flows wait for no comparison.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};

use ipnet::IpNet;
use netlink_packet_core::NetlinkPayload;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::{RouteAddress, RouteAttribute};
use netlink_packet_route::rule::{RuleAttribute, RuleFlags};
use rustc_hash::FxHashSet;
use rustix::event::{EventfdFlags, eventfd};

use crate::netlink;

/// Of each [`ChangeKind`].
const MAX_LOGGED_SUBNETS: usize = 256;
/// Datagrams read at a time. The owner of a namespace can produce them forever.
const MAX_BATCH_LENGTH: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ChangeKind {
    /// A rule, or a route that not every packet uses: one with a `tos`, or outside the main table.
    Policy,
    /// Anything else, or an unknown change. Such changes can come in floods.
    Other,
}

/// A subnet that contains the source or the destination of every packet that a change affects, or `None`
/// for all packets.
pub(super) type Change = (ChangeKind, Option<IpNet>);
pub(super) const UNKNOWN_CHANGE: Change = (ChangeKind::Other, None);

#[derive(Default)]
struct Log {
    /// The latest changes of each kind, each with its generation.
    changes: [VecDeque<(u64, Option<IpNet>)>; 2],
    /// The last generation that has left `changes`.
    evicted_generation: u64,
    /// The interfaces that flows have used. A change of another link affects none.
    interface_indices: FxHashSet<u32>,
}

/// The changes of one address family's routes, and those that the caller reports.
pub(super) struct RouteChanges {
    address: IpAddr,
    /// Of routes, links and next hops. It has no group unless `is_subscribed`.
    pub(super) notifications: netlink_sys::Socket,
    is_subscribed: AtomicBool,
    log: Mutex<Log>,
    /// Set from before notifications are read until `generation` reflects them.
    is_reading: AtomicBool,
    generation: AtomicU64,
    /// Written after each increase of `generation`, and never read.
    pub(super) change_event: OwnedFd,
}

fn classify_change(message: RouteNetlinkMessage) -> Change {
    use RouteNetlinkMessage::{DelRoute, DelRule, NewRoute, NewRule};
    let (kind, prefix) = match message {
        NewRoute(route) | DelRoute(route) => {
            let header = &route.header;
            let address = (route.attributes.iter()).find_map(|attribute| match *attribute {
                RouteAttribute::Destination(RouteAddress::Inet(ip)) => Some(ip.into()),
                RouteAttribute::Destination(RouteAddress::Inet6(ip)) => Some(ip.into()),
                _ => None,
            });
            let kind = match (header.table, header.tos) {
                (libc::RT_TABLE_MAIN, 0) => ChangeKind::Other,
                _ => ChangeKind::Policy,
            };
            (kind, address.zip(Some(header.destination_prefix_length)))
        }
        NewRule(rule) | DelRule(rule) => {
            let prefix = (rule.attributes.iter()).find_map(|attribute| match *attribute {
                RuleAttribute::Destination(ip) => Some((ip, rule.header.dst_len)),
                RuleAttribute::Source(ip) => Some((ip, rule.header.src_len)),
                _ => None,
            });
            let is_inverted = rule.header.flags.contains(RuleFlags::Invert);
            (ChangeKind::Policy, prefix.filter(|_| !is_inverted))
        }
        _ => return UNKNOWN_CHANGE,
    };
    (
        kind,
        prefix.and_then(|(ip, length)| IpNet::new(ip, length).ok()),
    )
}

impl RouteChanges {
    pub(super) fn open(address: IpAddr) -> io::Result<Self> {
        Ok(Self {
            address,
            notifications: netlink::open_notifications(&[])?,
            is_subscribed: false.into(),
            log: Mutex::default(),
            is_reading: false.into(),
            generation: 0.into(),
            change_event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    fn lock_log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts or stops following routes, links and next hops. Returns whether they were followed.
    pub(super) fn set_subscription(&self, is_subscribed: bool) -> bool {
        let route_group = match self.address {
            IpAddr::V4(_) => libc::RTNLGRP_IPV4_ROUTE,
            IpAddr::V6(_) => libc::RTNLGRP_IPV6_ROUTE,
        };
        for group in [route_group, libc::RTNLGRP_LINK, libc::RTNLGRP_NEXTHOP] {
            // These groups exist, and need no capability.
            _ = match is_subscribed {
                true => self.notifications.add_membership(group),
                false => self.notifications.drop_membership(group),
            };
        }
        self.is_subscribed.swap(is_subscribed, SeqCst)
    }

    /// From now on, a change of this link counts as an unknown one.
    pub(super) fn watch_interface(&self, index: u32) {
        self.lock_log().interface_indices.insert(index);
    }

    pub(super) fn get_generation(&self) -> u64 {
        self.generation.load(SeqCst)
    }

    /// Reads a batch of notifications from `socket`. Returns their changes, and whether none is left.
    pub(super) fn read_changes(&self, socket: &netlink_sys::Socket) -> (Vec<Change>, bool) {
        self.lock_log().read_changes(socket)
    }

    /// Starts a generation with `changes`.
    pub(super) fn record_changes(&self, changes: Vec<Change>) {
        self.append_generation(&mut self.lock_log(), changes);
    }

    fn append_generation(&self, log: &mut Log, changes: Vec<Change>) {
        let generation = self.get_generation() + 1;
        for (kind, subnet) in changes {
            let entries = &mut log.changes[kind as usize];
            if entries.len() == MAX_LOGGED_SUBNETS
                && let Some((oldest_generation, _)) = entries.pop_front()
            {
                log.evicted_generation = log.evicted_generation.max(oldest_generation);
            }
            // Every flow has the bound address.
            entries.push_back((
                generation,
                subnet.filter(|each| !each.contains(&self.address)),
            ));
        }
        self.generation.store(generation, SeqCst);
        // The counter cannot reach its maximum.
        _ = rustix::io::write(&self.change_event, &1_u64.to_ne_bytes());
    }

    /// Logs a batch of notifications. With `must_cover_all`, any that are left count as an unknown change.
    pub(super) fn read_batch(&self, must_cover_all: bool) {
        let mut log = self.lock_log();
        if netlink::is_readable(&self.notifications) {
            self.is_reading.store(true, SeqCst);
            let (mut changes, is_drained) = log.read_changes(&self.notifications);
            changes.extend((must_cover_all && !is_drained).then_some(UNKNOWN_CHANGE));
            self.append_generation(&mut log, changes);
            self.is_reading.store(false, SeqCst);
        }
    }

    /// Returns a generation that reflects every notification so far.
    pub(super) fn read_generation(&self) -> u64 {
        // In this order, a notification is either still in the socket or has set `is_reading`.
        if self.is_subscribed.load(SeqCst)
            && (netlink::is_readable(&self.notifications) || self.is_reading.load(SeqCst))
        {
            self.read_batch(true);
        }
        self.get_generation()
    }

    /// See [`PolicyRoutes::list_changed_subnets`](super::PolicyRoutes::list_changed_subnets).
    pub(super) fn list_subnets(&self, generation: u64, is_exhaustive: bool) -> Option<Vec<IpNet>> {
        let log = self.lock_log();
        if is_exhaustive && log.evicted_generation > generation {
            return None;
        }
        let lists = &log.changes[..1 + usize::from(is_exhaustive)];
        let changes = lists
            .iter()
            .flatten()
            .filter(|change| change.0 > generation);
        changes.map(|change| change.1).collect()
    }
}

impl Log {
    fn read_changes(&self, socket: &netlink_sys::Socket) -> (Vec<Change>, bool) {
        use RouteNetlinkMessage::{DelLink, NewLink};
        let classify_payload = |payload| match payload {
            Some(NetlinkPayload::InnerMessage(NewLink(link) | DelLink(link))) => {
                (self.interface_indices.contains(&link.header.index)).then_some(UNKNOWN_CHANGE)
            }
            Some(NetlinkPayload::InnerMessage(message)) => Some(classify_change(message)),
            _ => Some(UNKNOWN_CHANGE),
        };
        let mut changes = Vec::new();
        for _ in 0..MAX_BATCH_LENGTH {
            match socket.recv_from_full() {
                Ok((datagram, _)) => {
                    changes.extend(netlink::parse_messages(&datagram).filter_map(classify_payload))
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return (changes, true),
                // Notifications were lost.
                Err(_) => changes.push(UNKNOWN_CHANGE),
            }
        }
        (changes, false)
    }
}

#[cfg(test)]
mod tests {
    use netlink_packet_route::route::RouteMessage;
    use netlink_packet_route::rule::RuleMessage;

    use super::ChangeKind::{Other, Policy};
    use super::*;

    fn parse_subnet(text: &str) -> IpNet {
        text.parse().unwrap()
    }

    #[test]
    fn only_a_prefix_that_is_not_inverted_limits_a_change() {
        use RouteNetlinkMessage::{DelRoute, NewRoute, NewRule};
        let subnet = parse_subnet("192.0.2.0/24");
        let mut route = RouteMessage::default();
        route.header.table = 7;
        assert_eq!(classify_change(NewRoute(route.clone())), (Policy, None));
        (route.header.table, route.header.destination_prefix_length) = (libc::RT_TABLE_MAIN, 24);
        route.attributes = vec![RouteAttribute::Destination(subnet.addr().into())];
        assert_eq!(classify_change(DelRoute(route)), (Other, Some(subnet)));
        let mut rule = RuleMessage::default();
        rule.header.src_len = 24;
        rule.attributes = vec![RuleAttribute::Source(subnet.addr())];
        assert_eq!(
            classify_change(NewRule(rule.clone())),
            (Policy, Some(subnet))
        );
        rule.header.flags = RuleFlags::Invert;
        assert_eq!(classify_change(NewRule(rule)), (Policy, None));
    }

    #[test]
    fn flood_of_other_changes_neither_hides_nor_widens_a_policy_change() {
        let changes = RouteChanges::open([10, 0, 0, 1].into()).unwrap();
        let [own, denied, other] =
            ["10.0.0.0/8", "192.0.2.0/24", "198.51.100.0/24"].map(parse_subnet);
        changes.record_changes(vec![(Policy, Some(own))]);
        changes.record_changes(vec![(Policy, Some(denied)), (Other, Some(other))]);
        assert_eq!(changes.list_subnets(0, false), None);
        assert_eq!(changes.list_subnets(1, true), Some(vec![denied, other]));
        changes.record_changes(vec![(Other, Some(other)); MAX_LOGGED_SUBNETS]);
        assert_eq!(changes.list_subnets(1, false), Some(vec![denied]));
        assert_eq!(changes.list_subnets(1, true), None);
    }
}
