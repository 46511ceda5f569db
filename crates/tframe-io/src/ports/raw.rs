//! Raw IP sockets, for the few packets that must pass the host's firewall, NAT and connection tracker.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::net::RecvFlags;
use socket2::{Domain, Socket};

use super::replace_port;
use crate::{filter, sys};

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
}

impl RawSockets {
    /// Returns `None` without `CAP_NET_RAW`.
    pub(super) fn open(endpoint: SocketAddr) -> Option<Self> {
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
        Some(Self {
            address,
            sender: open_socket(libc::IPPROTO_RAW, address)?,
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

    /// Sends IP packets to the endpoint's own address, unless the host is known to track no connection.
    pub fn send_to_tracker(&self, packets: &[Vec<u8>]) {
        let mut first_digit = [0];
        let result = self
            .entry_count
            .as_ref()
            .map(|file| file.read_exact_at(&mut first_digit, 0));
        if !matches!((result, first_digit), (Some(Ok(())), [b'0'])) {
            packets
                .iter()
                .for_each(|packet| self.send_packet(self.address.ip(), packet));
        }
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
