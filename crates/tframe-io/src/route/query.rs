//! Queries of the kernel's routing decision.

use std::net::{IpAddr, SocketAddr};

use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteType, RouteVia,
};
use netlink_packet_route::{IpProtocol, RouteNetlinkMessage};

use super::Destination;
use super::rules::{Labels, Rules};
use crate::interface::{LOOPBACK_INDEX, get_process_vrf};
use crate::netlink::{self, Netlink};

/// An interface index and the address of a neighbour on that interface.
pub(super) type NeighbourKey = (u32, IpAddr);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Neighbour(NeighbourKey),
    /// A route of this table that encapsulates its packets, which only the kernel can do.
    Encapsulated {
        table: u32,
    },
}

impl Route {
    /// Returns the interface through which the packet leaves the host as it is.
    pub(super) fn get_interface(self) -> Option<u32> {
        match self {
            Self::Neighbour((index, _)) if index != LOOPBACK_INDEX => Some(index),
            _ => None,
        }
    }
}

/// The routing properties of the sockets that the process opens at one time.
#[derive(Clone, Copy)]
pub(super) struct SocketOwner {
    pub(super) vrf_index: u32,
    pub(super) user_id: u32,
}

impl SocketOwner {
    pub(super) fn read_current() -> std::io::Result<Self> {
        Ok(Self {
            vrf_index: get_process_vrf()?,
            user_id: rustix::process::geteuid().as_raw(),
        })
    }
}

/// What the kernel routes a packet by. Every field is sent, because the kernel's defaults are UDP and
/// the querying thread's user.
#[derive(Clone, Copy)]
pub(super) struct RouteQuery {
    pub(super) source: IpAddr,
    pub(super) destination: IpAddr,
    pub(super) protocol: IpProtocol,
    /// The source and destination port. Those of a raw socket's packets count as 0.
    pub(super) ports: [u16; 2],
    pub(super) user_id: u32,
    /// The interface or VRF to which the socket is bound, or 0.
    pub(super) interface_index: u32,
    pub(super) labels: Labels,
}

impl RouteQuery {
    pub(super) fn new(source: SocketAddr, owner: SocketOwner, destination: Destination) -> Self {
        Self {
            source: source.ip(),
            destination: destination.ip,
            protocol: IpProtocol::Tcp,
            ports: [destination.source_port, destination.port],
            user_id: owner.user_id,
            interface_index: match source {
                SocketAddr::V6(source) if source.scope_id() != 0 => source.scope_id(),
                _ => owner.vrf_index,
            },
            labels: Labels::default(),
        }
    }

    /// Returns an address whose route gives a raw socket's packet the path of this query. The kernel
    /// routes such a packet without its protocol and ports, so there may be none if a rule tests them.
    pub(super) fn find_raw_destination(self, netlink: &Netlink, rules: &Rules) -> Option<IpAddr> {
        if !rules.has_transport_conditions() {
            return Some(self.destination);
        }
        let protocol = rules.find_raw_equivalent(self.destination)?;
        let route = self.find_route(netlink)?;
        let gateway = match route {
            Route::Neighbour((_, gateway)) => Some(gateway),
            Route::Encapsulated { .. } => None,
        };
        [self.destination]
            .into_iter()
            .chain(gateway)
            .find(|&destination| {
                let query = Self {
                    destination,
                    protocol,
                    ports: [0; 2],
                    ..self
                };
                destination.is_ipv4() == self.source.is_ipv4()
                    && query.find_route(netlink) == Some(route)
            })
    }

    /// Returns `None` if the kernel would not send the packet.
    pub(super) fn find_route(self, netlink: &Netlink) -> Option<Route> {
        self.request_route(netlink, RouteAttribute::Oif(self.interface_index))
    }

    /// Returns whether the kernel would deliver the answer to the packet if it arrived on an interface.
    pub(super) fn accepts_answer(self, netlink: &Netlink, interface_index: u32) -> bool {
        let answer = Self {
            source: self.destination,
            destination: self.source,
            ports: [self.ports[1], self.ports[0]],
            ..self
        };
        let route = answer.request_route(netlink, RouteAttribute::Iif(interface_index));
        matches!(route, Some(Route::Neighbour((LOOPBACK_INDEX, _))))
    }

    fn request_route(self, netlink: &Netlink, interface: RouteAttribute) -> Option<Route> {
        let mut query = RouteMessage::default();
        let prefix_length = if self.destination.is_ipv4() { 32 } else { 128 };
        query.header.address_family = netlink::get_family(self.destination);
        query.header.destination_prefix_length = prefix_length;
        query.header.source_prefix_length = prefix_length;
        query.header.tos = self.labels.traffic_class;
        if self.destination.is_ipv4() {
            // Without it, an IPv4 reply names the main table.
            query.header.flags = RouteFlags::LookupTable;
        }
        query.attributes = vec![
            RouteAttribute::Destination(self.destination.into()),
            RouteAttribute::Source(self.source.into()),
            interface,
            RouteAttribute::Mark(self.labels.mark),
            RouteAttribute::Uid(self.user_id),
            RouteAttribute::IpProtocol(self.protocol),
            RouteAttribute::Sport(self.ports[0]),
            RouteAttribute::Dport(self.ports[1]),
        ];
        let mut replies = netlink
            .request(RouteNetlinkMessage::GetRoute(query), 0)
            .ok()?;
        let RouteNetlinkMessage::NewRoute(route) = replies.pop()? else {
            return None;
        };
        let (mut table, mut is_encapsulated) = (0, false);
        let (mut interface_index, mut neighbour) = (None, self.destination);
        for attribute in route.attributes {
            match attribute {
                RouteAttribute::Table(id) => table = id,
                RouteAttribute::Oif(index) => interface_index = Some(index),
                RouteAttribute::Gateway(RouteAddress::Inet(gateway)) => neighbour = gateway.into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(gateway))
                | RouteAttribute::Via(RouteVia::Inet6(gateway)) => neighbour = gateway.into(),
                RouteAttribute::EncapType(_) => is_encapsulated = true,
                _ => {}
            }
        }
        match route.header.kind {
            RouteType::Local => Some(Route::Neighbour((LOOPBACK_INDEX, self.destination))),
            RouteType::Unicast if is_encapsulated => Some(Route::Encapsulated { table }),
            RouteType::Unicast => Some(Route::Neighbour((interface_index?, neighbour))),
            _ => None,
        }
    }
}
