//! Noticing that the bound address has left the host.
//!
//! The kernel then stops its own connections, but a device still receives the frames that a neighbour
//! addresses to this host. So a predecessor would keep its flows after its address has moved.

use std::io;
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};

use ipnet::IpNet;
use netlink_packet_core::NetlinkPayload;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::{RouteAddress, RouteAttribute};
use socket2::SockRef;

use crate::filter;
use crate::netlink::{self, MAX_NOTIFICATIONS};

/// Counts the deletions of local routes that contain an address. Deleting the address or its
/// interface deletes such a route too.
pub(super) struct AddressWatch {
    ip: IpAddr,
    notifications: netlink_sys::Socket,
    /// Locked while notifications are read, so that no engine misses one that another has taken.
    removal_count: Mutex<u64>,
}

impl AddressWatch {
    pub(super) fn open(ip: IpAddr) -> io::Result<Self> {
        let ip = ip.to_canonical();
        let notifications = netlink::open_notifications(&[])?;
        SockRef::from(&notifications).attach_filter(&filter::build_local_deletion_filter())?;
        notifications.add_membership(match ip {
            IpAddr::V4(_) => libc::RTNLGRP_IPV4_ROUTE,
            IpAddr::V6(_) => libc::RTNLGRP_IPV6_ROUTE,
        })?;
        Ok(Self {
            ip,
            notifications,
            removal_count: Mutex::new(0),
        })
    }

    pub(super) fn read_removal_count(&self) -> u64 {
        let mut count = (self.removal_count.lock()).unwrap_or_else(PoisonError::into_inner);
        for _ in 0..MAX_NOTIFICATIONS {
            if !netlink::is_readable(&self.notifications) {
                break;
            }
            // An error means that notifications were lost.
            let may_be_removed = match self.notifications.recv_from_full() {
                Ok((datagram, _)) => netlink::parse_messages(&datagram)
                    .any(|message| parse_prefix(message).is_none_or(|net| net.contains(&self.ip))),
                Err(error) => error.kind() != io::ErrorKind::WouldBlock,
            };
            *count += u64::from(may_be_removed);
        }
        *count
    }
}

/// Returns the destination of a deleted route, or `None` for a default route or another message.
fn parse_prefix(message: Option<NetlinkPayload<RouteNetlinkMessage>>) -> Option<IpNet> {
    let NetlinkPayload::InnerMessage(RouteNetlinkMessage::DelRoute(route)) = message? else {
        return None;
    };
    let ip = route
        .attributes
        .iter()
        .find_map(|attribute| match *attribute {
            RouteAttribute::Destination(RouteAddress::Inet(ip)) => Some(ip.into()),
            RouteAttribute::Destination(RouteAddress::Inet6(ip)) => Some(ip.into()),
            _ => None,
        })?;
    IpNet::new(ip, route.header.destination_prefix_length).ok()
}
