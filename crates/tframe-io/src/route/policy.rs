//! Routes that depend on more than a packet's headers.
//!
//! The firewall can mark a connection's packets, and its socket can be bound to a VRF. Framed packets
//! have neither, so a connection that either could route differently stays in the kernel.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Mutex, PoisonError};

use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::RouteAttribute;
use netlink_packet_route::rule::{RuleAttribute, RuleMessage};

use super::Destination;
use super::resolver::query_route;
use crate::interface::LOOPBACK_INDEX;
use crate::netlink::Netlink;
use crate::sys;

pub(crate) struct PolicyRoutes {
    notifications: netlink_sys::Socket,
    /// The request socket, and the marks that routing rules match unless the rules have changed.
    state: Mutex<(Netlink, Option<Vec<u32>>)>,
}

impl PolicyRoutes {
    pub(crate) fn open() -> io::Result<Self> {
        let notifications = netlink_sys::Socket::new(libc::NETLINK_ROUTE)?;
        notifications.bind_auto()?;
        notifications.set_nonblocking(true)?;
        notifications.add_membership(libc::RTNLGRP_IPV4_RULE)?;
        notifications.add_membership(libc::RTNLGRP_IPV6_RULE)?;
        // A dump can wait for the kernel's RTNL lock, so the first one is not left to an engine.
        let netlink = Netlink::open()?;
        let marks = list_marks(&netlink).ok();
        Ok(Self {
            notifications,
            state: Mutex::new((netlink, marks)),
        })
    }

    /// Returns whether the packets of `stream` may take another route than unmarked ones.
    pub(crate) fn may_divert_stream(
        &self,
        stream: &TcpStream,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> bool {
        let (netlink, marks) = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        while (self.notifications.recv_from_full().err())
            .is_none_or(|error| error.raw_os_error() == Some(libc::ENOBUFS))
        {
            *marks = None;
        }
        if marks.is_none() {
            *marks = list_marks(netlink).ok();
        }
        let Some(marks) = marks else { return true };
        // SAFETY: The option is an integer.
        let interface_index: io::Result<u32> =
            unsafe { sys::get_option(stream, libc::SOL_SOCKET, libc::SO_BINDTOIFINDEX) };
        let interface = interface_index
            .ok()
            .filter(|&index| index != 0)
            .map(RouteAttribute::Oif);
        let destination = Destination {
            ip: remote.ip(),
            port: remote.port(),
            source_port: local.port(),
        };
        let query = |selector| query_route(netlink, local, destination, selector);
        // The connection is established, so it has no mark without a route. A local route leads to a
        // transparent proxy, which the handshake detects.
        marks
            .iter()
            .map(|&mark| RouteAttribute::Mark(mark))
            .chain(interface)
            .filter_map(|selector| query(Some(selector)))
            .any(|route| route.0 != LOOPBACK_INDEX && Some(route) != query(None))
    }
}

/// Returns, for each rule on marks, a mark that it distinguishes from 0.
fn list_marks(netlink: &Netlink) -> io::Result<Vec<u32>> {
    let mut marks = Vec::new();
    for message in netlink.dump(RouteNetlinkMessage::GetRule(RuleMessage::default()))? {
        let RouteNetlinkMessage::NewRule(rule) = message else {
            continue;
        };
        // The kernel omits a mark of 0, and puts the mask after the mark.
        marks.extend(
            rule.attributes
                .iter()
                .find_map(|attribute| match attribute {
                    RuleAttribute::FwMark(value) | RuleAttribute::FwMask(value) => Some(*value),
                    _ => None,
                }),
        );
    }
    marks.sort_unstable();
    marks.dedup();
    Ok(marks)
}
