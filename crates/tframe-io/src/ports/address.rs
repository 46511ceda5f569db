//! Noticing that the bound address has left the host, and that it has returned.
//!
//! The kernel then stops its own connections, but a device still receives the frames that a neighbour
//! addresses to this host. So a predecessor would keep using its flows after its address has moved.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};
use socket2::SockRef;
use tframe_proto::Nanos;

use crate::filter;
use crate::interface::get_process_vrf;
use crate::netlink::{self, Netlink};

/// The kernel sends some notifications before it makes their change.
const SETTLING_NS: Nanos = 100_000_000;

/// Asks the kernel whether an address is local, after each change that can affect that.
pub(super) struct AddressWatch {
    query: RouteMessage,
    notifications: netlink_sys::Socket,
    netlink: Netlink,
    /// Locked while notifications are read, so that no engine misses one that another has taken.
    state: Mutex<State>,
    /// Whether the address is local and no query is due. It spares the engines the lock, whose holder
    /// may have been preempted.
    is_settled: AtomicBool,
}

struct State {
    is_local: bool,
    /// When notifications were last read, until a query has followed them by `SETTLING_NS`.
    notified_at: Option<Nanos>,
}

/// Returns a query whose answer is a local or broadcast route only while `address` is local.
fn build_query(address: SocketAddr) -> io::Result<RouteMessage> {
    let (mut query, ip) = (RouteMessage::default(), address.ip().to_canonical());
    query.header.address_family = netlink::get_family(ip);
    query.attributes = match address {
        SocketAddr::V6(address) if ip.is_ipv6() => {
            query.header.destination_prefix_length = 128;
            let interface_index = match address.scope_id() {
                0 => get_process_vrf()?,
                index => index,
            };
            vec![
                RouteAttribute::Destination(ip.into()),
                RouteAttribute::Oif(interface_index),
            ]
        }
        // For a limited broadcast, the kernel tests only the source, and no routing rule.
        _ => {
            query.header.destination_prefix_length = 32;
            query.header.source_prefix_length = 32;
            vec![
                RouteAttribute::Destination(IpAddr::V4(Ipv4Addr::BROADCAST).into()),
                RouteAttribute::Source(ip.into()),
            ]
        }
    };
    Ok(query)
}

impl AddressWatch {
    pub(super) fn open(address: SocketAddr) -> io::Result<Self> {
        let notifications = netlink::open_notifications(match address.ip().to_canonical() {
            // IPv4 routes vanish without a notification with their interface or its last address.
            IpAddr::V4(_) => &[
                libc::RTNLGRP_IPV4_ROUTE,
                libc::RTNLGRP_IPV4_IFADDR,
                libc::RTNLGRP_LINK,
            ],
            IpAddr::V6(_) => &[libc::RTNLGRP_IPV6_ROUTE, libc::RTNLGRP_LINK],
        })?;
        SockRef::from(&notifications).attach_filter(&filter::build_local_change_filter())?;
        // An overflow is a notification too, and an idle engine must not find a backlog.
        SockRef::from(&notifications).set_recv_buffer_size(0)?;
        Ok(Self {
            query: build_query(address)?,
            notifications,
            netlink: Netlink::open()?,
            is_settled: true.into(),
            state: Mutex::new(State {
                is_local: true,
                notified_at: None,
            }),
        })
    }

    pub(super) fn is_local(&self) -> bool {
        // In this order, a notification is either still in the socket or has cleared the flag.
        if !netlink::is_readable(&self.notifications) && self.is_settled.load(SeqCst) {
            return true;
        }
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.is_settled.store(false, SeqCst);
        if netlink::is_readable(&self.notifications) {
            netlink::discard_notifications(&self.notifications);
            state.notified_at = Some(crate::get_time());
        }
        if state.notified_at.is_some() || !state.is_local {
            (state.notified_at).take_if(|time| crate::get_time() >= *time + SETTLING_NS);
            let query = RouteNetlinkMessage::GetRoute(self.query.clone());
            state.is_local = matches!(
                self.netlink.request(query, 0).as_deref(),
                Ok([RouteNetlinkMessage::NewRoute(route)])
                    if matches!(route.header.kind, RouteType::Local | RouteType::Broadcast)
            );
        }
        (self.is_settled).store(state.is_local && state.notified_at.is_none(), SeqCst);
        state.is_local
    }
}
