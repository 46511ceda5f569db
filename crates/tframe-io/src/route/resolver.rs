//! The thread that follows the kernel's interfaces, routes and neighbours.
//!
//! Engines share its mutex. A dump waits for the kernel's RTNL lock, which a change of any interface
//! can hold for seconds, so no dump runs under the mutex. A route query does not take that lock.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use netlink_packet_core::NetlinkPayload;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::LinkFlags;
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use rustix::event::{PollFd, PollFlags, poll};

use super::confirmation::{ScheduledConfirmations, confirm_neighbour};
use super::query::{NeighbourKey, Route, RouteQuery, SocketOwner};
use super::rules::Rules;
use super::{
    Destination, InterfaceObserver, MAX_DESTINATIONS, NextHop, RETRY_INTERVAL, Signals, Update,
};
use crate::headers::IpLayout;
use crate::interface::{Interface, LOOPBACK_INDEX, LinkLayer};
use crate::netlink::{self, MAX_NOTIFICATIONS, Netlink};

#[derive(Clone, Copy)]
struct Neighbour {
    hardware_address: [u8; 6],
    is_stale: bool,
}

#[derive(Default)]
struct Tables {
    interfaces: Vec<Interface>,
    neighbours: HashMap<NeighbourKey, Neighbour>,
    rules: Rules,
}

impl Tables {
    fn dump(netlink: &Netlink, source: SocketAddr) -> io::Result<Self> {
        let mut tables = Self {
            interfaces: Interface::dump(netlink)?,
            rules: Rules::dump(netlink, source.ip(), &Default::default())?,
            ..Self::default()
        };
        for reply in netlink.dump(RouteNetlinkMessage::GetNeighbour(
            NeighbourMessage::default(),
        ))? {
            if let RouteNetlinkMessage::NewNeighbour(message) = reply
                && let Some((key, neighbour)) = parse_neighbour(&message)
            {
                tables.set_neighbour(key, neighbour);
            }
        }
        Ok(tables)
    }

    fn set_neighbour(&mut self, key: NeighbourKey, neighbour: Option<Neighbour>) {
        match neighbour {
            Some(neighbour) => self.neighbours.insert(key, neighbour),
            None => self.neighbours.remove(&key),
        };
    }
}

pub(super) struct Resolver {
    source: SocketAddr,
    owner: SocketOwner,
    netlink: Netlink,
    notifications: netlink_sys::Socket,
    subscribers: Vec<Sender<Update>>,
    signals: Arc<Signals>,
    tables: Tables,
    /// Present during a dump, whose result may predate these changes.
    concurrent_changes: Option<HashMap<NeighbourKey, Option<Neighbour>>>,
    /// `None` for a destination that has no route, or a route that only the kernel can use.
    routes: HashMap<Destination, Option<NeighbourKey>>,
    confirmations: ScheduledConfirmations,
    is_outdated: bool,
    /// Whether the thread is applying the changes that had set `is_outdated`.
    is_reloading: bool,
    pub(super) interface_observer: Option<InterfaceObserver>,
}

/// Starts the thread in the caller's network namespace. It exits when `signals` is closed.
pub(super) fn start_thread(
    source: SocketAddr,
    signals: Arc<Signals>,
    subscribers: Vec<Sender<Update>>,
) -> io::Result<Arc<Mutex<Resolver>>> {
    let [route_group, rule_group] = match source {
        SocketAddr::V4(_) => [libc::RTNLGRP_IPV4_ROUTE, libc::RTNLGRP_IPV4_RULE],
        SocketAddr::V6(_) => [libc::RTNLGRP_IPV6_ROUTE, libc::RTNLGRP_IPV6_RULE],
    };
    let notifications = netlink::open_notifications(&[
        libc::RTNLGRP_LINK,
        libc::RTNLGRP_NEIGH,
        libc::RTNLGRP_NEXTHOP,
        route_group,
        rule_group,
    ])?;
    let dump_socket = Netlink::open()?;
    let resolver = Resolver {
        source,
        owner: SocketOwner::read_current()?,
        netlink: Netlink::open()?,
        notifications,
        subscribers,
        signals,
        tables: Tables::dump(&dump_socket, source)?,
        concurrent_changes: None,
        routes: HashMap::new(),
        confirmations: ScheduledConfirmations::default(),
        is_outdated: false,
        is_reloading: false,
        interface_observer: None,
    };
    let descriptor = resolver.notifications.as_fd().try_clone_to_owned()?;
    let resolver = Arc::new(Mutex::new(resolver));
    let shared = resolver.clone();
    let thread = std::thread::Builder::new().name("tframe-routes".into());
    thread.spawn(move || follow_changes(&shared, &descriptor, &dump_socket))?;
    Ok(resolver)
}

pub(super) fn lock_resolver(resolver: &Mutex<Resolver>) -> MutexGuard<'_, Resolver> {
    resolver.lock().unwrap_or_else(PoisonError::into_inner)
}

fn follow_changes(shared: &Mutex<Resolver>, notifications: &OwnedFd, dump_socket: &Netlink) {
    crate::thread::apply_confinement();
    let signals = lock_resolver(shared).signals.clone();
    let source = lock_resolver(shared).source;
    while !signals.is_closed.load(Ordering::Acquire) {
        let mut resolver = lock_resolver(shared);
        resolver.read_notifications();
        let is_outdated = std::mem::take(&mut resolver.is_outdated);
        resolver.is_reloading = is_outdated;
        let (neighbours, mut timeout) = resolver.confirmations.take_due_neighbours();
        drop(resolver);
        for neighbour in neighbours {
            // After a failure the kernel probes the neighbour instead.
            let _ = confirm_neighbour(neighbour);
        }
        if is_outdated && reload_tables(shared, || Tables::dump(dump_socket, source)).is_err() {
            lock_resolver(shared).is_outdated = true;
            timeout = Some(RETRY_INTERVAL);
        }
        lock_resolver(shared).is_reloading = false;
        let mut descriptors = [
            PollFd::new(&signals.wake_event, PollFlags::IN),
            PollFd::new(notifications, PollFlags::IN),
        ];
        let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
        let _ = poll(&mut descriptors, timeout.as_ref());
        let _ = rustix::io::read(&signals.wake_event, &mut [0; 8]);
    }
}

/// Replaces the tables, and publishes the next hops that have changed.
fn reload_tables(
    shared: &Mutex<Resolver>,
    dump_tables: impl FnOnce() -> io::Result<Tables>,
) -> io::Result<()> {
    lock_resolver(shared).concurrent_changes = Some(HashMap::new());
    let tables = dump_tables();
    let previous = lock_resolver(shared).replace_tables(tables)?;
    // Each query takes the lock separately, so that an engine does not wait for all of them.
    for (destination, previous_next_hop) in previous {
        let mut resolver = lock_resolver(shared);
        let next_hop = resolver.resolve_destination(destination);
        if next_hop != previous_next_hop {
            resolver.publish(Update::Set(destination, next_hop));
        }
    }
    Ok(())
}

impl Resolver {
    pub(super) fn report_interfaces(&mut self) {
        if let Some(observer) = &mut self.interface_observer {
            observer(&self.tables.interfaces, self.owner.vrf_index);
        }
    }

    pub(super) fn request_confirmation(&mut self, neighbour: NeighbourKey) {
        self.confirmations.add_neighbour(neighbour);
        self.signals.wake_thread();
    }

    /// See [`RouteQuery::find_raw_destination`].
    pub(super) fn find_raw_destination(&self, destination: Destination) -> Option<IpAddr> {
        RouteQuery::new(self.source, self.owner, destination)
            .find_raw_destination(&self.netlink, &self.tables.rules)
    }

    fn read_notifications(&mut self) {
        for _ in 0..MAX_NOTIFICATIONS {
            let datagram = match self.notifications.recv_from_full() {
                Ok((datagram, _)) => datagram,
                Err(error) => {
                    // Any other error means that notifications were lost.
                    if error.kind() != io::ErrorKind::WouldBlock {
                        self.is_outdated = true;
                    }
                    if error.raw_os_error() == Some(libc::ENOBUFS) {
                        continue;
                    }
                    return;
                }
            };
            for payload in netlink::parse_messages(&datagram) {
                match payload {
                    Some(NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewNeighbour(
                        message,
                    ))) => {
                        self.update_neighbour(&message, true);
                    }
                    Some(NetlinkPayload::InnerMessage(RouteNetlinkMessage::DelNeighbour(
                        message,
                    ))) => {
                        self.update_neighbour(&message, false);
                    }
                    _ => self.is_outdated = true,
                }
            }
        }
    }

    fn update_neighbour(&mut self, message: &NeighbourMessage, exists: bool) {
        let Some((key, neighbour)) = parse_neighbour(message) else {
            return;
        };
        self.set_neighbour(key, neighbour.filter(|_| exists));
    }

    fn set_neighbour(&mut self, key: NeighbourKey, neighbour: Option<Neighbour>) {
        self.tables.set_neighbour(key, neighbour);
        if let Some(changes) = &mut self.concurrent_changes {
            changes.insert(key, neighbour);
        }
        for (&destination, &route) in &self.routes {
            if route == Some(key) {
                self.publish(Update::Set(destination, self.build_next_hop(route)));
            }
        }
    }

    /// Ends a dump, and returns the previous next hops.
    fn replace_tables(
        &mut self,
        tables: io::Result<Tables>,
    ) -> io::Result<Vec<(Destination, Option<NextHop>)>> {
        let changes = self.concurrent_changes.take();
        let previous: Vec<_> = self
            .routes
            .iter()
            .map(|(&destination, &route)| (destination, self.build_next_hop(route)))
            .collect();
        self.tables = tables?;
        self.report_interfaces();
        self.signals.reload_count.fetch_add(1, Ordering::Release);
        for (key, neighbour) in changes.into_iter().flatten() {
            self.tables.set_neighbour(key, neighbour);
        }
        Ok(previous)
    }

    /// Reads the notifications, and returns whether a published next hop may be out of date.
    pub(super) fn check_changes(&mut self) -> bool {
        self.read_notifications();
        if self.is_outdated {
            self.signals.wake_thread();
        }
        self.is_outdated || self.is_reloading
    }

    /// Publishes the next hop of `destination`, now and after each change.
    pub(super) fn track_destination(&mut self, destination: Destination) {
        // The kernel may just have resolved the neighbour, for the flow's handshake.
        self.check_changes();
        if self.routes.len() >= MAX_DESTINATIONS {
            self.routes.clear();
            self.publish(Update::Clear);
        }
        let next_hop = self.resolve_destination(destination);
        self.publish(Update::Set(destination, next_hop));
    }

    fn resolve_destination(&mut self, destination: Destination) -> Option<NextHop> {
        let query = RouteQuery::new(self.source, self.owner, destination);
        let route = match query.find_route(&self.netlink) {
            // The loopback interface is outside every VRF.
            Some(Route::Neighbour((LOOPBACK_INDEX, _))) if self.owner.vrf_index != 0 => None,
            Some(Route::Neighbour(key)) => Some(key),
            Some(Route::Encapsulated { .. }) | None => None,
        };
        self.routes.insert(destination, route);
        self.build_next_hop(route)
    }

    fn publish(&self, update: Update) {
        for subscriber in &self.subscribers {
            // This fails if the device has been closed.
            let _ = subscriber.send(update);
        }
        self.signals.update_count.fetch_add(1, Ordering::Release);
    }

    fn build_next_hop(&self, route: Option<NeighbourKey>) -> Option<NextHop> {
        let key @ (interface_index, _) = route?;
        let interface = self
            .tables
            .interfaces
            .iter()
            .find(|interface| interface.index == interface_index)?;
        let own_address = match interface.link_layer {
            LinkLayer::Ethernet(address) => address,
            LinkLayer::Ip => {
                return Some(NextHop {
                    interface_index,
                    ethernet_header: None,
                    stale_neighbour: None,
                });
            }
            LinkLayer::Unsupported => return None,
        };
        // Without ARP the kernel addresses frames to the interface itself.
        let implicit = Some(Neighbour {
            hardware_address: own_address,
            is_stale: false,
        })
        .filter(|_| {
            interface
                .flags
                .intersects(LinkFlags::NoArp | LinkFlags::Loopback)
        });
        let neighbour = self.tables.neighbours.get(&key).copied().or(implicit)?;
        let ethertype = IpLayout::for_address(self.source.ip())
            .ethertype
            .to_be_bytes();
        let header = [&neighbour.hardware_address[..], &own_address, &ethertype].concat();
        Some(NextHop {
            interface_index,
            ethernet_header: header.try_into().ok(),
            stale_neighbour: neighbour.is_stale.then_some(key),
        })
    }
}

/// Returns the key of an IP neighbour, and its entry if the hardware address is known.
fn parse_neighbour(message: &NeighbourMessage) -> Option<(NeighbourKey, Option<Neighbour>)> {
    let (mut address, mut hardware_address) = (None, None);
    for attribute in &message.attributes {
        match attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(value)) => {
                address = Some((*value).into())
            }
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(value)) => {
                address = Some((*value).into())
            }
            NeighbourAttribute::LinkLayerAddress(bytes) => {
                hardware_address = bytes[..].try_into().ok()
            }
            _ => {}
        }
    }
    let is_stale = message.header.state.contains(NeighbourState::Stale);
    let neighbour = hardware_address.map(|hardware_address| Neighbour {
        hardware_address,
        is_stale,
    });
    Some(((message.header.ifindex, address?), neighbour))
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::mpsc;
    use std::time::Duration;

    use rustix::event::{EventfdFlags, eventfd};

    use super::*;

    #[test]
    fn an_engine_resolves_a_destination_during_a_dump() {
        let source = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
        let signals = Arc::new(Signals {
            wake_event: eventfd(0, EventfdFlags::CLOEXEC).unwrap(),
            is_closed: true.into(),
            update_count: 0.into(),
            reload_count: 0.into(),
        });
        let (subscriber, updates) = mpsc::channel();
        let shared = start_thread(source, signals, vec![subscriber]).unwrap();
        let destination = Destination {
            ip: source.ip(),
            port: 2,
            source_port: 1,
        };
        let key = (LOOPBACK_INDEX, source.ip());
        let neighbour = Neighbour {
            hardware_address: [2; 6],
            is_stale: false,
        };
        reload_tables(&shared, || {
            let shared = shared.clone();
            std::thread::spawn(move || {
                let mut resolver = lock_resolver(&shared);
                resolver.set_neighbour(key, Some(neighbour));
                resolver.track_destination(destination);
            });
            let update = updates.recv_timeout(Duration::from_secs(20));
            assert!(matches!(update, Ok(Update::Set(_, Some(_)))));
            Ok(Tables::default())
        })
        .unwrap();
        // The dump lacks the neighbour that appeared during it.
        assert!(lock_resolver(&shared).tables.neighbours.contains_key(&key));
    }
}
