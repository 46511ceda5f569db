//! The host's addresses and routes, as far as they decide whether a TAP interface gets its traffic.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::{Duration, Instant};

use ipnet::IpNet;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::address::{
    AddressAttribute, AddressHeaderFlags, AddressMessage, AddressScope,
};
use netlink_packet_route::link::LinkFlags;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};

use crate::error::{Context, Error};
use crate::interface::LinkLayer;
use crate::netlink::{self, Netlink};
use crate::{Interface, TunQueue};

/// Addresses that no network assigns, and so have the default route. They are only looked up.
const OFF_LINK_IPV4: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 8);
const OFF_LINK_IPV6: Ipv6Addr = Ipv6Addr::new(0x100, 0, 0, 1, 0, 0, 0, 1);
/// Duplicate address detection takes 1 to 3 s with the default settings.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(10);
const DETECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Attaches to the TAP interface `interface`, which has a carrier until the result is dropped.
pub(super) fn attach_queue(interface: &Interface) -> Result<TunQueue, Error> {
    TunQueue::attach_tap(&interface.name).map_err(|cause| Error::TapUnavailable {
        interface: interface.name.clone(),
        cause,
    })
}

fn is_tentative(ip: IpAddr) -> Result<bool, Error> {
    let replies = Netlink::open()
        .and_then(|netlink| {
            netlink.dump(RouteNetlinkMessage::GetAddress(AddressMessage::default()))
        })
        .context("list the addresses")?;
    Ok(replies.iter().any(|reply| {
        matches!(reply, RouteNetlinkMessage::NewAddress(message)
            if message.header.flags.contains(AddressHeaderFlags::Tentative)
                && message.attributes.contains(&AddressAttribute::Address(ip)))
    }))
}

/// Waits until sockets can bind `ip`, an address of a TAP interface. An IPv6 address is tentative until
/// its interface has had a carrier for the duration of duplicate address detection.
pub fn activate_address(ip: IpAddr) -> Result<(), Error> {
    if ip.is_ipv4() || !is_tentative(ip)? {
        return Ok(());
    }
    let interface = Interface::find_by_address(ip)?;
    let _queue = attach_queue(&interface)?;
    wait_for_detection(ip)
}

/// Waits until the duplicate address detection of `ip` has ended.
pub fn wait_for_detection(ip: IpAddr) -> Result<(), Error> {
    let interface = Interface::find_by_address(ip)?;
    let deadline = Instant::now() + DETECTION_TIMEOUT;
    while is_tentative(ip)? {
        if !interface.flags.contains(LinkFlags::Up) || Instant::now() >= deadline {
            return Err(Error::InvalidParameter(format!(
                "{ip} stays tentative; run `ip link set {:?} up`, or add the address with `nodad`",
                interface.name
            )));
        }
        std::thread::sleep(DETECTION_POLL_INTERVAL);
    }
    Ok(())
}

/// Returns each address that is neither link-local nor a loopback one, with its interface.
fn list_global_addresses() -> Result<Vec<(IpNet, Interface)>, Error> {
    let netlink = Netlink::open().context("open a netlink socket")?;
    let interfaces = Interface::dump(&netlink).context("list the interfaces")?;
    let parse_address = |reply| {
        let RouteNetlinkMessage::NewAddress(AddressMessage {
            header, attributes, ..
        }) = reply
        else {
            return None;
        };
        let ip = attributes
            .into_iter()
            .find_map(|attribute| match attribute {
                AddressAttribute::Address(ip) if header.scope == AddressScope::Universe => Some(ip),
                _ => None,
            })?;
        let interface = interfaces
            .iter()
            .find(|interface| interface.index == header.index)?;
        Some((IpNet::new(ip, header.prefix_len).ok()?, interface.clone()))
    };
    let replies = netlink.dump(RouteNetlinkMessage::GetAddress(AddressMessage::default()));
    Ok(replies
        .context("list the addresses")?
        .into_iter()
        .filter_map(parse_address)
        .collect())
}

/// Returns whether the interface called `name` has an address that is not link-local.
pub fn has_global_address(name: &str) -> bool {
    list_global_addresses().is_ok_and(|addresses| {
        addresses
            .iter()
            .any(|(_, interface)| interface.name == name)
    })
}

/// Returns the first address of each TAP interface that has one.
pub fn list_tap_addresses() -> Result<Vec<IpAddr>, Error> {
    let mut addresses = list_global_addresses()?;
    addresses.retain(|(_, interface)| {
        matches!(interface.link_layer, LinkLayer::Ethernet(_))
            && interface.get_driver_name().as_deref() == Some("tun")
    });
    addresses.sort_by_key(|(_, interface)| interface.index);
    addresses.dedup_by_key(|(_, interface)| interface.index);
    Ok(addresses.iter().map(|(subnet, _)| subnet.addr()).collect())
}

/// Fails if packets from or to `ip`, an address of `tap`, would use another interface.
pub(super) fn check_routes(ip: IpAddr, tap: &Interface) -> Result<(), Error> {
    let (addresses, name) = (list_global_addresses()?, &tap.name);
    let Some(subnet) = addresses
        .iter()
        .find(|entry| entry.0.addr() == ip)
        .map(|entry| entry.0.trunc())
    else {
        return Ok(());
    };
    let netlink = Netlink::open().context("open a netlink socket")?;
    let off_link: IpAddr = if ip.is_ipv4() {
        OFF_LINK_IPV4.into()
    } else {
        OFF_LINK_IPV6.into()
    };
    let mut destinations = subnet.hosts().take(3).chain([off_link]);
    if destinations.any(|destination| {
        find_egress(&netlink, ip, destination).is_some_and(|index| index != tap.index)
    }) {
        let family = if ip.is_ipv4() { "" } else { " -6" };
        return Err(Error::InvalidParameter(format!(
            "packets from {ip} would leave through another interface than {name:?}; run \
             `ip{family} rule add from {ip} table 100`, `ip route add {subnet} dev {name:?} table 100` and \
             `ip route add default via GATEWAY dev {name:?} table 100`, or without a gateway \
             `ip{family} route add unreachable default table 100`"
        )));
    }
    let has_setting = |scope: &str| {
        ["arp_ignore", "arp_filter"].iter().any(|key| {
            std::fs::read(format!("/proc/sys/net/ipv4/conf/{scope}/{key}"))
                .is_ok_and(|value| value != b"0\n")
        })
    };
    let responder = addresses.iter().find(|(other, interface)| {
        ip.is_ipv4()
            && interface.index != tap.index
            && other.contains(&ip)
            && !has_setting("all")
            && !has_setting(&interface.name)
    });
    match responder {
        Some((_, interface)) => Err(Error::InvalidParameter(format!(
            "{:?} would answer ARP requests for {ip}; run `sysctl net.ipv4.conf.all.arp_ignore=1`",
            interface.name
        ))),
        None => Ok(()),
    }
}

/// Returns the interface index of a unicast route.
fn find_egress(netlink: &Netlink, source: IpAddr, destination: IpAddr) -> Option<u32> {
    let mut query = RouteMessage::default();
    query.header.address_family = netlink::get_family(source);
    query.header.source_prefix_length = IpNet::from(source).prefix_len();
    query.header.destination_prefix_length = query.header.source_prefix_length;
    query.attributes = vec![
        RouteAttribute::Destination(destination.into()),
        RouteAttribute::Source(source.into()),
    ];
    let reply = netlink
        .request(RouteNetlinkMessage::GetRoute(query), 0)
        .ok()?
        .pop()?;
    let RouteNetlinkMessage::NewRoute(route) = reply else {
        return None;
    };
    route
        .attributes
        .iter()
        .find_map(|attribute| match attribute {
            RouteAttribute::Oif(index) if route.header.kind == RouteType::Unicast => Some(*index),
            _ => None,
        })
}
