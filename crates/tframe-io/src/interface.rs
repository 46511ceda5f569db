//! Facts about network interfaces.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;

use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{InfoKind, LinkAttribute, LinkFlags, LinkInfo, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};

use crate::error::{Context, Error};
use crate::ethtool::{self, Offloads};
use crate::filter::InterfaceFilter;
use crate::netlink::{self, Netlink};

pub(crate) const LOOPBACK_INDEX: u32 = 1;
/// The kernel segments in software a frame that is not shorter than the interface's limit.
const BURST_MARGIN_BYTES: usize = 32;
/// Drivers of PCI devices that hypervisors emulate or rate-limit. Their speed is nominal.
const VIRTUAL_DRIVERS: [&str; 7] = [
    "8139cp", "e1000", "ena", "gve", "mana", "pcnet32", "vmxnet3",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkLayer {
    /// Ethernet with this hardware address. The loopback interface is one.
    Ethernet([u8; 6]),
    /// IP packets without a link header.
    Ip,
    Unsupported,
}

/// A network interface in the calling thread's namespace.
#[derive(Clone, Debug)]
pub struct Interface {
    /// The name, such as `eth0`.
    pub name: String,
    /// The kernel's interface index.
    pub index: u32,
    /// Largest IP packet on the wire.
    pub mtu: usize,
    /// Largest IP packet that the kernel hands to the driver unsegmented.
    pub max_burst_bytes: usize,
    /// The rate of the physical link. `None` for a virtual interface, whose speed is nominal.
    pub link_bits_per_second: Option<u64>,
    /// Receive queues in use.
    pub receive_queue_count: usize,
    pub(crate) link_layer: LinkLayer,
    pub(crate) flags: LinkFlags,
    kind: Option<InfoKind>,
    /// The bond or bridge that takes the packets that arrive here.
    pub(crate) controller_index: Option<u32>,
    /// The VRF that this interface is or belongs to, or 0.
    vrf_index: u32,
    pub(crate) is_on_pci_bus: bool,
    /// The interface below a VLAN or MACVLAN, if it is in the same namespace.
    lower_index: Option<u32>,
}

impl Interface {
    /// Returns the interface that has `address`. That is the loopback interface for an address
    /// that is local only through a route, as with direct server return.
    pub fn find_by_address(address: IpAddr) -> Result<Self, Error> {
        let replies = Netlink::open()
            .and_then(|netlink| {
                netlink.dump(RouteNetlinkMessage::GetAddress(AddressMessage::default()))
            })
            .context("list the addresses")?;
        let owner = replies.iter().find_map(|reply| match reply {
            RouteNetlinkMessage::NewAddress(message)
                if get_local_address(message) == Some(address) =>
            {
                Some(message.header.index)
            }
            _ => None,
        });
        let index = owner.or_else(|| has_local_route(address).then_some(LOOPBACK_INDEX));
        Self::find(|interface| Some(interface.index) == index)?
            .ok_or(Error::AddressNotLocal(address))
    }

    /// Returns the interface called `name`.
    pub fn find_by_name(name: &str) -> Result<Self, Error> {
        Self::find(|interface| interface.name == name)?
            .ok_or_else(|| Error::InterfaceNotFound(name.into()))
    }

    /// Returns the offloads that are turned on.
    pub fn get_offloads(&self) -> Result<Offloads, Error> {
        ethtool::get_offloads(&self.name).context(format!("read the offloads of {}", self.name))
    }

    /// Returns the interfaces below a bond, bridge or VLAN, at any depth, or else this one.
    pub fn list_lowest_interfaces(&self) -> Result<Vec<Self>, Error> {
        Ok(self.select_lowest_interfaces(&Self::list_all()?))
    }

    fn select_lowest_interfaces(&self, interfaces: &[Self]) -> Vec<Self> {
        let is_below = |other: &&Self| match self.kind {
            Some(InfoKind::Vlan | InfoKind::MacVlan | InfoKind::IpVlan) => {
                Some(other.index) == self.lower_index
            }
            _ => other.controller_index == Some(self.index),
        };
        let lowest = (interfaces.iter().filter(is_below))
            .flat_map(|other| other.select_lowest_interfaces(interfaces));
        match Vec::from_iter(lowest) {
            lowest if lowest.is_empty() => vec![self.clone()],
            lowest => lowest,
        }
    }

    /// Returns the queue of each entry of the RSS indirection table, if the driver has one.
    pub fn get_rss_table(&self) -> Option<Vec<u32>> {
        ethtool::get_rss_table(&self.name)
    }

    /// Returns the moderation of receive interrupts, if the driver reports it.
    pub fn get_interrupt_moderation(&self) -> Option<ethtool::InterruptModeration> {
        ethtool::get_interrupt_moderation(&self.name)
    }

    /// Returns the name of the driver.
    pub fn get_driver_name(&self) -> Option<String> {
        ethtool::get_driver_name(&self.name)
    }

    /// Returns whether this is a GRE tunnel. A device receives from it, and sends to it through
    /// the kernel's IP layer.
    pub(crate) fn is_gre(&self) -> bool {
        matches!(self.kind, Some(InfoKind::GreTun | InfoKind::GreTun6))
    }

    pub(crate) fn is_veth(&self) -> bool {
        self.kind == Some(InfoKind::Veth)
    }

    /// Returns the interfaces on which packets to `address`, an address of this interface, are
    /// expected. The loopback interface comes last.
    pub(crate) fn list_ingress_interfaces(&self, address: IpAddr) -> Result<Vec<Self>, Error> {
        // An address on a loopback, dummy or GRE interface is routed to the machine over its uplinks.
        let is_routed = !address.is_loopback()
            && (self.index == LOOPBACK_INDEX
                || self.kind == Some(InfoKind::Dummy)
                || self.is_gre());
        let mut interfaces = Self::list_all()?;
        interfaces.retain(|other| {
            let is_uplink = other.controller_index.is_none()
                && other.vrf_index == self.vrf_index
                && other.flags.contains(LinkFlags::Up);
            other.link_layer != LinkLayer::Unsupported
                && (other.index == self.index
                    || other.index == LOOPBACK_INDEX
                    || (is_routed && is_uplink))
        });
        interfaces.sort_by_key(|interface| interface.index == LOOPBACK_INDEX);
        Ok(interfaces)
    }

    /// Returns the interfaces from which an endpoint on this one receives.
    pub(crate) fn read_interface_filter(&self) -> Result<InterfaceFilter, Error> {
        let vrf_index = get_process_vrf().context("read the process's VRF")?;
        Ok(self.build_interface_filter(Self::list_all()?, vrf_index))
    }

    /// The packets of a bond's or bridge's port appear again on the upper interface. On a host with
    /// VRFs, an interface that is created later may belong to any of them.
    pub(crate) fn build_interface_filter(
        &self,
        mut interfaces: Vec<Self>,
        vrf_index: u32,
    ) -> InterfaceFilter {
        interfaces.sort_by_key(|other| (other.name != self.name, other.index));
        let list_indices = |is_accepted| {
            let has_verdict = |other: &&Self| {
                is_accepted == (other.controller_index.is_none() && other.vrf_index == vrf_index)
            };
            Vec::from_iter(
                interfaces
                    .iter()
                    .filter(has_verdict)
                    .map(|other| other.index),
            )
        };
        if interfaces.iter().any(|other| other.vrf_index != 0) {
            InterfaceFilter::Allow(list_indices(true))
        } else {
            InterfaceFilter::Deny(list_indices(false))
        }
    }

    /// Lists the interfaces without querying their drivers.
    pub(crate) fn dump(netlink: &Netlink) -> io::Result<Vec<Self>> {
        let replies = netlink.dump(RouteNetlinkMessage::GetLink(LinkMessage::default()))?;
        let links = replies.into_iter().filter_map(|reply| match reply {
            RouteNetlinkMessage::NewLink(message) => Some(Self::parse(message)),
            _ => None,
        });
        let mut interfaces: Vec<_> = links.collect();
        // A VRF is a controller too, but packet sockets must receive on its members.
        let is_vrf = |interface: &&Self| interface.kind == Some(InfoKind::Vrf);
        let vrf_indices: Vec<_> = interfaces
            .iter()
            .filter(is_vrf)
            .map(|vrf| vrf.index)
            .collect();
        for interface in &mut interfaces {
            interface.vrf_index = match interface.kind {
                Some(InfoKind::Vrf) => interface.index,
                _ => (interface.controller_index)
                    .take_if(|index| vrf_indices.contains(index))
                    .unwrap_or(0),
            };
        }
        Ok(interfaces)
    }

    fn list_all() -> Result<Vec<Self>, Error> {
        Netlink::open()
            .and_then(|netlink| Self::dump(&netlink))
            .context("list the interfaces")
    }

    fn find(predicate: impl Fn(&Self) -> bool) -> Result<Option<Self>, Error> {
        let interfaces = Self::list_all()?;
        Ok(interfaces
            .iter()
            .find(|interface| predicate(interface))
            .map(|interface| Self {
                link_bits_per_second: interface.find_link_rate(&interfaces),
                receive_queue_count: ethtool::get_receive_queue_count(&interface.name).unwrap_or(1),
                ..interface.clone()
            }))
    }

    fn find_link_rate(&self, interfaces: &[Self]) -> Option<u64> {
        if matches!(
            self.kind,
            Some(InfoKind::Vlan | InfoKind::MacVlan | InfoKind::IpVlan)
        ) {
            let lower = interfaces
                .iter()
                .find(|other| Some(other.index) == self.lower_index)?;
            return lower.find_link_rate(interfaces);
        }
        if self.kind == Some(InfoKind::Bond) {
            let members = interfaces
                .iter()
                .filter(|other| other.controller_index == Some(self.index));
            return compute_bond_rate(
                members
                    .map(|member| member.find_link_rate(interfaces))
                    .collect(),
            );
        }
        let is_physical =
            self.is_on_pci_bus && !VIRTUAL_DRIVERS.contains(&self.get_driver_name()?.as_str());
        is_physical.then(|| ethtool::get_speed(&self.name))?
    }

    fn parse(message: LinkMessage) -> Self {
        let hardware_type = u16::from(message.header.link_layer_type);
        let is_ethernet = matches!(hardware_type, libc::ARPHRD_ETHER | libc::ARPHRD_LOOPBACK);
        let is_ip = matches!(
            hardware_type,
            libc::ARPHRD_NONE | libc::ARPHRD_TUNNEL | libc::ARPHRD_TUNNEL6 | libc::ARPHRD_SIT
        );
        let mut interface = Self {
            name: String::new(),
            index: message.header.index,
            mtu: 0,
            max_burst_bytes: 65_536 - BURST_MARGIN_BYTES,
            link_bits_per_second: None,
            receive_queue_count: 1,
            link_layer: if is_ip {
                LinkLayer::Ip
            } else {
                LinkLayer::Unsupported
            },
            flags: message.header.flags,
            kind: None,
            controller_index: None,
            vrf_index: 0,
            is_on_pci_bus: false,
            lower_index: None,
        };
        let mut is_lower_foreign = false;
        for attribute in message.attributes {
            match attribute {
                LinkAttribute::IfName(name) => interface.name = name,
                LinkAttribute::Mtu(mtu) => interface.mtu = mtu as usize,
                LinkAttribute::Address(bytes) if is_ethernet => {
                    interface.link_layer = bytes
                        .try_into()
                        .map_or(LinkLayer::Unsupported, LinkLayer::Ethernet);
                }
                LinkAttribute::GsoMaxSize(size) | LinkAttribute::GsoIpv4MaxSize(size) => {
                    let limit = (size as usize).saturating_sub(BURST_MARGIN_BYTES);
                    interface.max_burst_bytes = interface.max_burst_bytes.min(limit);
                }
                LinkAttribute::Controller(index) => interface.controller_index = Some(index),
                LinkAttribute::ParentDevBusName(bus) => interface.is_on_pci_bus = bus == "pci",
                LinkAttribute::Link(index) => interface.lower_index = Some(index),
                LinkAttribute::LinkNetNsId(_) => is_lower_foreign = true,
                LinkAttribute::LinkInfo(entries) => {
                    interface.kind = entries.into_iter().find_map(|entry| match entry {
                        LinkInfo::Kind(kind) => Some(kind),
                        _ => None,
                    });
                }
                _ => {}
            }
        }
        interface.lower_index.take_if(|_| is_lower_foreign);
        interface
    }
}

/// Returns the index of the interface or VRF to which `socket` is bound, or 0.
pub(crate) fn get_bound_interface(socket: impl AsFd) -> io::Result<u32> {
    // SAFETY: The option is an integer.
    unsafe { crate::sys::get_option(socket, libc::SOL_SOCKET, libc::SO_BINDTOIFINDEX) }
}

/// Returns the index of the VRF to which `ip vrf exec` binds this process's sockets, or 0.
pub(crate) fn get_process_vrf() -> io::Result<u32> {
    use socket2::{Domain, Socket, Type};
    get_bound_interface(Socket::new(Domain::IPV4, Type::STREAM, None)?)
}

fn has_local_route(address: IpAddr) -> bool {
    let mut query = RouteMessage::default();
    query.header.address_family = netlink::get_family(address);
    query.header.destination_prefix_length = if address.is_ipv4() { 32 } else { 128 };
    query.attributes = vec![RouteAttribute::Destination(address.into())];
    let replies = Netlink::open()
        .and_then(|netlink| netlink.request(RouteNetlinkMessage::GetRoute(query), 0));
    matches!(replies.as_deref(), Ok([RouteNetlinkMessage::NewRoute(route)]) if route.header.kind == RouteType::Local)
}

/// The result is an upper bound, so a member without a carrier counts like the fastest one.
fn compute_bond_rate(member_rates: Vec<Option<u64>>) -> Option<u64> {
    Some(member_rates.iter().flatten().max()? * member_rates.len() as u64)
}

/// On a point-to-point link `IFA_ADDRESS` is the peer's address, so `IFA_LOCAL` has precedence.
fn get_local_address(message: &AddressMessage) -> Option<IpAddr> {
    message
        .attributes
        .iter()
        .fold(None, |found, attribute| match *attribute {
            AddressAttribute::Local(address) => Some(address),
            AddressAttribute::Address(address) => found.or(Some(address)),
            _ => found,
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_with_vrfs_accepts_only_the_members_of_one() {
        // Index 4 is a VRF with the members 2 and 3. Index 5 is a port of 3.
        let interfaces = Vec::from_iter((1..=5).map(|index| Interface {
            index,
            name: format!("link{index}"),
            vrf_index: if (2..=4).contains(&index) { 4 } else { 0 },
            controller_index: (index == 5).then_some(3),
            ..Interface::parse(LinkMessage::default())
        }));
        let build_filter = |index: usize, vrf_index| {
            interfaces[index - 1].build_interface_filter(interfaces.clone(), vrf_index)
        };
        assert_eq!(build_filter(3, 4), InterfaceFilter::Allow(vec![3, 2, 4]));
        assert_eq!(build_filter(1, 0), InterfaceFilter::Allow(vec![1]));
    }

    #[test]
    fn a_bond_counts_its_members_without_a_carrier() {
        assert_eq!(compute_bond_rate(vec![Some(25), None]), Some(50));
        assert_eq!(compute_bond_rate(vec![None, None]), None);
    }
}
