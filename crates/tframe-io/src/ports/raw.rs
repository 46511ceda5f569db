//! Raw IP sockets, for the few packets that must pass the host's firewall, NAT and connection tracker.

use std::fs::File;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use rustc_hash::FxHashSet;
use rustix::net::RecvFlags;
use rustix::thread::CapabilitySet;
use socket2::{Domain, SockRef, Socket};
use tframe_proto::TrackerClose;

use super::replace_port;
use crate::{PolicyRoutes, filter, headers, sys};

const MAX_DIALLED_ADDRESSES: usize = 65_536;
/// Every interface is a member.
const ALL_HOSTS_GROUP: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 1);
/// RFC 5453 reserves its interface identifier, so no neighbour has it.
const ABSENT_NEIGHBOUR: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 0xfdff, 0xffff, 0xffff, 0xffff);
/// Above the bytes that can wait for that neighbour, which count against the sender.
const SEND_BUFFER_BYTES: usize = 4 << 20;

/// Makes firewall rules see the user and the group `owner` in the sockets of `open`, and returns those
/// that they see. Without `CAP_SETUID` or `CAP_SETGID` they can be this process's.
fn run_as_user<T>(owner: (u32, u32), open: impl FnOnce() -> T) -> ((u32, u32), T) {
    static CREDENTIAL_CHANGE: Mutex<()> = Mutex::new(());
    let own = (
        rustix::process::geteuid().as_raw(),
        rustix::process::getegid().as_raw(),
    );
    let mut required = CapabilitySet::empty();
    required.set(CapabilitySet::SETUID, owner.0 != own.0);
    required.set(CapabilitySet::SETGID, owner.1 != own.1);
    // A seccomp filter may forbid the calls below.
    if required.is_empty()
        || !rustix::thread::capabilities(None).is_ok_and(|sets| sets.effective.contains(required))
    {
        return (own, open());
    }
    // The kernel disables the process's core dumps at each change.
    let (_guard, dumpable) = (
        CREDENTIAL_CHANGE.lock(),
        rustix::process::dumpable_behavior(),
    );
    // SAFETY: The calls affect only this thread's credentials.
    let set_owner = |(user_id, group_id)| unsafe {
        libc::setfsgid(group_id);
        libc::setfsuid(user_id);
    };
    set_owner(owner);
    let result = open();
    set_owner(own);
    _ = dumpable.and_then(rustix::process::set_dumpable_behavior);
    (owner, result)
}

/// An endpoint's raw sockets. The descriptor is readable when a claim probe has arrived.
pub struct RawSockets {
    /// With port 0.
    address: SocketAddr,
    sender: Socket,
    /// The kernel clones every TCP packet that matches a raw socket before it runs the filter. So this
    /// one is bound to a multicast address, which matches none, until a peer probes.
    receiver: Socket,
    is_receiving: AtomicBool,
    /// The count of the connection tracker's entries in the sockets' namespace.
    entry_count: Option<File>,
    /// Whether a stream had no entry in the tracker's default zone.
    has_other_zones: AtomicBool,
    /// The user and the group for which `sender` was opened.
    owner: (u32, u32),
    /// The destinations to which the host's firewall has let a stream connect.
    dialled_addresses: Mutex<FxHashSet<(IpAddr, u16)>>,
}

impl RawSockets {
    /// Opens the sockets for the owner of `listener`. Returns `None` without `CAP_NET_RAW`.
    pub(super) fn open(endpoint: SocketAddr, listener: &Socket) -> Option<Self> {
        let status = rustix::fs::fstat(listener).ok()?;
        let address = replace_port(endpoint, 0);
        let open_socket = |protocol, address: SocketAddr| {
            let socket = sys::open_raw_socket(Domain::for_address(address), protocol).ok()?;
            socket
                .attach_filter(&filter::build_probe_filter(endpoint))
                .ok()?;
            socket.bind(&address.into()).ok()?;
            Some(socket)
        };
        let multicast: IpAddr = match address {
            SocketAddr::V4(_) => Ipv4Addr::new(239, 0, 0, 1).into(),
            SocketAddr::V6(_) => Ipv6Addr::new(0xff0e, 0, 0, 0, 0, 0, 0, 1).into(),
        };
        let receiver = open_socket(libc::IPPROTO_TCP, (multicast, 0).into())?;
        // Packets that arrived before the filter was attached may be for any port.
        while rustix::net::recv(&receiver, &mut [0; 1], RecvFlags::DONTWAIT).is_ok() {}
        let (owner, sender) = run_as_user((status.st_uid, status.st_gid), || {
            open_socket(libc::IPPROTO_RAW, address)
        });
        let sender = sender?;
        _ = sys::set_send_buffer(&sender, SEND_BUFFER_BYTES);
        // Routing rules see the current owner instead, and `PolicyRoutes` queries them for this process.
        _ = rustix::fs::fchown(&sender, Some(rustix::process::geteuid()), None);
        _ = sender.set_multicast_loop_v4(false);
        Some(Self {
            address,
            sender,
            has_other_zones: AtomicBool::new(false),
            owner,
            dialled_addresses: Mutex::default(),
            receiver,
            is_receiving: AtomicBool::new(false),
            entry_count: File::open("/proc/sys/net/netfilter/nf_conntrack_count").ok(),
        })
    }

    /// Sends an IP packet on the route to `next_hop`. The host's firewall and routing rules may refuse it.
    pub fn send_packet(&self, next_hop: IpAddr, packet: &[u8]) {
        // A copy of the address keeps the scope of a link-local one.
        let mut destination = self.address;
        destination.set_ip(next_hop);
        let _ = self.sender.send_to(packet, &destination.into());
    }

    /// Returns false if the host is known to track no connection.
    fn may_have_entries(&self) -> bool {
        let mut first_digit = [0];
        let result = self
            .entry_count
            .as_ref()
            .map(|file| file.read_exact_at(&mut first_digit, 0));
        !matches!((result, first_digit), (Some(Ok(())), [b'0']))
    }

    /// Notes whether the tracker may keep the entry of `stream` in another zone than the default one.
    pub(super) fn check_zone(&self, stream: &TcpStream) {
        // The option searches only the default zone.
        let destination = match self.address {
            SocketAddr::V4(_) => SockRef::from(stream).original_dst_v4(),
            SocketAddr::V6(_) => SockRef::from(stream).original_dst_v6(),
        };
        if destination.is_err_and(|error| error.kind() == ErrorKind::NotFound)
            && self.may_have_entries()
        {
            self.has_other_zones.store(true, Ordering::Relaxed);
        }
    }

    /// Shows IP packets to the host's connection tracker. None leaves the host.
    pub(super) fn send_to_tracker(&self, close: &TrackerClose, routes: &PolicyRoutes) {
        if !self.may_have_entries() {
            return;
        }
        let packets = &close.packets;
        (packets.iter()).for_each(|packet| self.send_packet(self.address.ip(), packet));
        if self.has_other_zones.load(Ordering::Relaxed)
            && let Some((remote, local)) =
                packets.first().and_then(|first| headers::parse_flow(first))
            && let Some(interface_index) = routes.find_interface(local.port(), remote)
        {
            if local.is_ipv4() {
                (packets.iter()).for_each(|packet| self.send_to_zone(interface_index, packet));
            }
            for packet in &close.outgoing_packets {
                self.send_to_ipv6_zone(interface_index, remote.ip(), packet);
            }
        }
    }

    /// Like `send_to_zone`. The kernel discards the packet when it fails to resolve its next hop. A
    /// tunnel resolves none, so the packet has IP version 0, which every receiver discards.
    fn send_to_ipv6_zone(&self, interface_index: u32, remote: IpAddr, packet: &[u8]) {
        let mut packet = packet.to_vec();
        packet[0] = 0;
        packet[headers::IPV6.header_bytes + headers::tcp::CHECKSUM] ^= 1;
        let neighbour = SocketAddrV6::new(ABSENT_NEIGHBOUR, 0, 0, interface_index);
        // A tunnel may have no link-local route.
        if (self.sender.send_to(&packet, &neighbour.into()))
            .is_err_and(|error| error.kind() == ErrorKind::NetworkUnreachable)
        {
            self.send_packet(remote, &packet);
        }
    }

    /// Passes an IPv4 packet through the output chain as one of an interface, whose zone it then gets.
    /// The kernel discards it afterwards, because it has a multicast route and a time to live of 0.
    fn send_to_zone(&self, interface_index: u32, packet: &[u8]) {
        static INTERFACE_SELECTION: Mutex<()> = Mutex::new(());
        let mut packet = packet.to_vec();
        packet[headers::IPV4.hop_limit] = 0;
        // The tracker verifies no outgoing packet's checksum. A `reject` rule does, and then answers nothing.
        packet[headers::IPV4.header_bytes + headers::tcp::CHECKSUM] ^= 1;
        let _guard = INTERFACE_SELECTION.lock();
        let selection = libc::ip_mreqn {
            imr_multiaddr: libc::in_addr { s_addr: 0 },
            imr_address: libc::in_addr { s_addr: 0 },
            imr_ifindex: interface_index as libc::c_int,
        };
        if sys::set_option(
            &self.sender,
            libc::IPPROTO_IP,
            libc::IP_MULTICAST_IF,
            selection,
        )
        .is_ok()
        {
            self.send_packet(ALL_HOSTS_GROUP.into(), &packet);
        }
    }

    pub(super) fn record_dial(&self, remote: SocketAddr) {
        let mut addresses = (self.dialled_addresses.lock()).unwrap_or_else(PoisonError::into_inner);
        if addresses.len() >= MAX_DIALLED_ADDRESSES {
            addresses.clear();
        }
        addresses.insert((remote.ip(), remote.port()));
    }

    /// Returns whether a SYN to `remote` would pass no firewall rule that denies it to `owner`.
    pub(super) fn may_probe(&self, owner: Option<(u32, u32)>, remote: SocketAddr) -> bool {
        let addresses = (self.dialled_addresses.lock()).unwrap_or_else(PoisonError::into_inner);
        owner.is_none_or(|owner| owner == self.owner)
            || addresses.contains(&(remote.ip(), remote.port()))
    }

    /// Starts to receive claim probes. Returns whether this is the first call.
    pub fn enable_probes(&self) -> bool {
        !self.is_receiving.swap(true, Ordering::Relaxed)
            && self.receiver.bind(&self.address.into()).is_ok()
    }

    /// Returns the source and the TCP header of a claim probe that has arrived.
    pub fn read_probe<'a>(&self, buffer: &'a mut [u8]) -> Option<(IpAddr, &'a [u8])> {
        let (length, _, source) =
            rustix::net::recvfrom(&self.receiver, &mut *buffer, RecvFlags::DONTWAIT).ok()?;
        // Only an IPv4 socket returns the IP header.
        let offset = usize::from(buffer[0] & 0xf) * 4 * usize::from(self.address.is_ipv4());
        Some((
            SocketAddr::try_from(source?).ok()?.ip(),
            buffer.get(offset..length)?,
        ))
    }
}

impl AsFd for RawSockets {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.receiver.as_fd()
    }
}
