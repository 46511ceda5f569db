//! Configuration of interfaces, addresses and routes.

use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixDatagram;

use anyhow::Context;
use netlink_packet_core::{DefaultNla, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::address::{AddressAttribute, AddressHeaderFlags, AddressMessage};
use netlink_packet_route::link::{
    InfoData, InfoKind, InfoVeth, LinkAttribute, LinkFlags, LinkInfo, LinkMessage,
};
use netlink_packet_route::route::{
    RouteAttribute, RouteHeader, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage, TcOption};
use tframe_io::netlink::{self, Netlink};
use tframe_io::{Error, Offloads};

use super::Namespace;

const TCA_TBF_PARMS: u16 = 1;
const TCA_TBF_RATE64: u16 = 4;
const TCA_TBF_BURST: u16 = 6;
const TC_LINKLAYER_ETHERNET: u8 = 1;

fn apply_change(message: RouteNetlinkMessage, flags: u16, operation: String) -> anyhow::Result<()> {
    Netlink::open()
        .and_then(|netlink| netlink.request(message, flags))
        .map(drop)
        .with_context(|| format!("cannot {operation}"))
}

fn get_interface_index(name: &str) -> anyhow::Result<u32> {
    let socket = UnixDatagram::unbound().context("cannot open a socket")?;
    rustix::net::netdevice::name_to_index(socket, name)
        .map_err(|_| Error::InterfaceNotFound(name.into()).into())
}

fn change_link(name: &str, flags: LinkFlags, attributes: Vec<LinkAttribute>) -> anyhow::Result<()> {
    let mut message = LinkMessage::default();
    message.header.index = get_interface_index(name)?;
    message.header.flags = flags;
    message.header.change_mask = flags;
    message.attributes = attributes;
    apply_change(
        RouteNetlinkMessage::SetLink(message),
        0,
        format!("configure {name}"),
    )
}

/// Creates a veth pair with `queue_count` queues in each direction. Both ends are down.
pub fn create_veth(
    name: &str,
    peer_name: &str,
    peer_namespace: &Namespace,
    queue_count: u32,
) -> anyhow::Result<()> {
    let describe_end = |name: &str, attribute| {
        let mut message = LinkMessage::default();
        message.attributes = vec![
            LinkAttribute::IfName(name.into()),
            LinkAttribute::NumTxQueues(queue_count),
            LinkAttribute::NumRxQueues(queue_count),
            attribute,
        ];
        message
    };
    let peer = describe_end(
        peer_name,
        LinkAttribute::NetNsFd(peer_namespace.as_fd().as_raw_fd()),
    );
    let info = vec![
        LinkInfo::Kind(InfoKind::Veth),
        LinkInfo::Data(InfoData::Veth(vec![InfoVeth::Peer(peer)])),
    ];
    let message = RouteNetlinkMessage::NewLink(describe_end(name, LinkAttribute::LinkInfo(info)));
    apply_change(
        message,
        NLM_F_CREATE | NLM_F_EXCL,
        format!("create the veth pair {name}"),
    )
}

/// Sets the MTU of an interface and brings it up.
pub fn set_link_up(name: &str, mtu: u32) -> anyhow::Result<()> {
    change_link(name, LinkFlags::Up, vec![LinkAttribute::Mtu(mtu)])
}

/// Makes an interface address all frames to its own hardware address instead of using ARP.
pub fn disable_arp(name: &str) -> anyhow::Result<()> {
    change_link(name, LinkFlags::NoArp, Vec::new())
}

/// Sets the hardware address of an Ethernet interface.
pub fn set_hardware_address(name: &str, address: [u8; 6]) -> anyhow::Result<()> {
    change_link(
        name,
        LinkFlags::empty(),
        vec![LinkAttribute::Address(address.into())],
    )
}

/// Sets the length of an interface's transmit queue.
pub fn set_queue_length(name: &str, packet_count: u32) -> anyhow::Result<()> {
    change_link(
        name,
        LinkFlags::empty(),
        vec![LinkAttribute::TxQueueLen(packet_count)],
    )
}

/// Turns the offloads of an interface on or off.
pub fn set_offloads(name: &str, offloads: Offloads) -> anyhow::Result<()> {
    tframe_io::set_offloads(name, offloads).context(format!("cannot set the offloads of {name}"))
}

/// Adds an address. An IPv6 address skips duplicate address detection.
pub fn add_address(name: &str, address: IpAddr, prefix_length: u8) -> anyhow::Result<()> {
    let mut message = AddressMessage::default();
    message.header.family = netlink::get_family(address);
    message.header.prefix_len = prefix_length;
    message.header.flags = AddressHeaderFlags::NoDad;
    message.header.index = get_interface_index(name)?;
    message.attributes = vec![
        AddressAttribute::Local(address),
        AddressAttribute::Address(address),
    ];
    let operation = format!("add {address}/{prefix_length} to {name}");
    apply_change(
        RouteNetlinkMessage::NewAddress(message),
        NLM_F_CREATE | NLM_F_EXCL,
        operation,
    )
}

/// Adds or replaces a route through an interface.
pub fn add_route(
    name: &str,
    destination: IpAddr,
    prefix_length: u8,
    gateway: Option<IpAddr>,
) -> anyhow::Result<()> {
    let mut message = RouteMessage::default();
    message.header.address_family = netlink::get_family(destination);
    message.header.destination_prefix_length = prefix_length;
    message.header.table = RouteHeader::RT_TABLE_MAIN;
    message.header.protocol = RouteProtocol::Static;
    message.header.scope = if gateway.is_some() {
        RouteScope::Universe
    } else {
        RouteScope::Link
    };
    message.header.kind = RouteType::Unicast;
    message.attributes = vec![
        RouteAttribute::Destination(destination.into()),
        RouteAttribute::Oif(get_interface_index(name)?),
    ];
    message
        .attributes
        .extend(gateway.map(|gateway| RouteAttribute::Gateway(gateway.into())));
    let operation = format!("add a route to {destination}/{prefix_length} through {name}");
    apply_change(
        RouteNetlinkMessage::NewRoute(message),
        NLM_F_CREATE | NLM_F_REPLACE,
        operation,
    )
}

/// Makes every address of a subnet local, without assigning one to an interface.
pub fn add_local_route(destination: IpAddr, prefix_length: u8) -> anyhow::Result<()> {
    let mut message = RouteMessage::default();
    message.header.address_family = netlink::get_family(destination);
    message.header.destination_prefix_length = prefix_length;
    message.header.table = RouteHeader::RT_TABLE_MAIN;
    message.header.protocol = RouteProtocol::Static;
    message.header.scope = RouteScope::Host;
    message.header.kind = RouteType::Local;
    message.attributes = vec![
        RouteAttribute::Destination(destination.into()),
        RouteAttribute::Oif(get_interface_index("lo")?),
    ];
    let operation = format!("add a local route to {destination}/{prefix_length}");
    apply_change(
        RouteNetlinkMessage::NewRoute(message),
        NLM_F_CREATE | NLM_F_REPLACE,
        operation,
    )
}

/// Limits an interface's transmit rate with a token bucket in front of `pfifo_fast`, so that
/// sockets feel backpressure as they do from a NIC. Each packet counts `overhead_bytes` extra.
/// The kernel segments bursts that are larger than `burst_bytes`.
pub fn set_rate_limit(
    name: &str,
    bits_per_second: u64,
    burst_bytes: u32,
    overhead_bytes: u16,
) -> anyhow::Result<()> {
    let bytes_per_second = bits_per_second / 8;
    // `tc_tbf_qopt`: a `tc_ratespec`, an unused peak rate, the queue limit, and two unused words.
    let mut parameters = vec![0; 36];
    parameters[1] = TC_LINKLAYER_ETHERNET;
    parameters[2..4].copy_from_slice(&overhead_bytes.to_ne_bytes());
    parameters[8..12].copy_from_slice(
        &u32::try_from(bytes_per_second)
            .unwrap_or(u32::MAX)
            .to_ne_bytes(),
    );
    parameters[24..28].copy_from_slice(&burst_bytes.to_ne_bytes());
    let options = [
        (TCA_TBF_PARMS, parameters),
        (TCA_TBF_RATE64, bytes_per_second.to_ne_bytes().into()),
        (TCA_TBF_BURST, burst_bytes.to_ne_bytes().into()),
    ];
    let options = options.map(|(kind, value)| TcOption::Other(DefaultNla::new(kind, value)));
    let bucket = vec![
        TcAttribute::Kind("tbf".into()),
        TcAttribute::Options(options.into()),
    ];
    let queue = vec![TcAttribute::Kind("pfifo_fast".into())];
    for (parent, major, attributes) in [
        (TcHandle::ROOT, 1, bucket),
        (TcHandle::from(0x1_0001), 2, queue),
    ] {
        let mut message = TcMessage::default();
        message.header.index = get_interface_index(name)? as i32;
        message.header.parent = parent;
        message.header.handle = TcHandle::from(major << 16);
        message.attributes = attributes;
        let message = RouteNetlinkMessage::NewQdisc(message);
        apply_change(
            message,
            NLM_F_CREATE | NLM_F_REPLACE,
            format!("limit the rate of {name}"),
        )?;
    }
    Ok(())
}
