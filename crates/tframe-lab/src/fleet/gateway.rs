//! The emulator in the path of a fleet run.
//!
//! The endpoints of a machine run in their own network namespace, as the inside hosts of an
//! emulated network. Every machine of the fleet has an outside host in that network, with the same
//! address in all machines' networks. A packet that reaches such a host travels to the real machine
//! in a UDP datagram, and enters the network there from the host that stands for its sender. It
//! therefore crosses the NIC, firewall, NAT and switch models of both machines.

use std::collections::{BTreeMap, HashSet};
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::sockopt;
use tframe::{Bytes, IpNet, Nanos, read_clock};
use tframe_fabric::{
    Checksum, Delivery, DropReason, FORWARDED_PORT_COUNT, Layout, NAT_ADDRESS, Network,
    NetworkConfig, Outbox, Packet, Partition, SERVICE_PORT, Stats,
};
use tframe_io::Interface;

use super::phase::Binding;
use super::recorder::MAX_SLEEP;
use crate::emulator::KernelPort;
use crate::namespace::{self, Namespace};

/// An Ethernet MTU less the tunnel's IPv4 and UDP headers.
const MTU: usize = 1500 - 28;
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
const PACKETS_PER_STEP: usize = 256;
/// Events this close to the present run at once, which saves a wake-up for each emulated hop.
const RUN_AHEAD_NS: Nanos = 50_000;

/// The emulated network of one machine, between its endpoints and the tunnel.
pub struct Gateway {
    network: Network,
    partition: Partition,
    outbox: Outbox,
    /// Deliveries whose time has not come, by time and order of arrival.
    waiting: BTreeMap<(Nanos, u64), Delivery>,
    delivery_count: u64,
    interface: KernelPort,
    tunnel: UdpSocket,
    tunnel_addresses: Vec<SocketAddr>,
    allowed_sources: HashSet<SocketAddr>,
    machine_index: usize,
    origin: Nanos,
}

impl Gateway {
    /// Opens the tunnel on UDP port `port`, then moves the calling thread into a new namespace
    /// with `port_count` forwarded ports. The process must have one thread.
    pub fn create(
        machines: &[IpAddr],
        machine_index: usize,
        port: u16,
        port_count: u16,
        link_gbps: f64,
    ) -> anyhow::Result<Self> {
        ensure!(
            machines[0].is_ipv4(),
            "--emulator needs hosts with IPv4 addresses"
        );
        let tunnel_addresses: Vec<_> = machines
            .iter()
            .map(|&ip| SocketAddr::new(ip, port))
            .collect();
        let tunnel = open_tunnel(tunnel_addresses[machine_index])?;
        let inside_count = usize::from(port_count.div_ceil(FORWARDED_PORT_COUNT));
        let config = NetworkConfig {
            link_gbps,
            mtu: MTU,
            rack_size: 64,
            inside_hosts: Some(inside_count),
            ..NetworkConfig::default()
        };
        let network = Network::new(config, inside_count + machines.len())?;

        namespace::acquire_privileges()?;
        Namespace::create()?.enter()?;
        let interface = KernelPort::create(&network, 0, 1)?;
        let name = Interface::find_by_address(network.get_host_address(0).into())?.name;
        for host in 1..inside_count {
            namespace::add_address(&name, network.get_host_address(host).into(), 32)?;
        }
        Ok(Self {
            partition: network
                .create_partitions(Layout::Single, fastrand::u64(..))
                .remove(0),
            network,
            outbox: Outbox::default(),
            waiting: BTreeMap::new(),
            delivery_count: 0,
            interface,
            tunnel,
            allowed_sources: tunnel_addresses.iter().copied().collect(),
            tunnel_addresses,
            machine_index,
            origin: read_clock(),
        })
    }

    /// Returns the addresses of a machine's forwarded port `port_index`.
    pub fn get_binding(&self, machine: usize, port_index: u16) -> Binding {
        let host = usize::from(port_index / FORWARDED_PORT_COUNT);
        let port = SERVICE_PORT + port_index % FORWARDED_PORT_COUNT;
        let forwarded = self
            .network
            .get_forwarded_address(host, port)
            .expect("the host is inside");
        Binding {
            local: (self.network.get_host_address(host), port).into(),
            public: (self.get_machine_address(machine), forwarded.port()).into(),
        }
    }

    /// Returns the emulated address of each machine whose real address is in `subnets`. An empty list
    /// allows every address, so the result is empty only if `subnets` is.
    pub fn translate_allowed_subnets(&self, subnets: &[IpNet]) -> Vec<IpNet> {
        (self.tunnel_addresses.iter().enumerate())
            .filter(|(_, real)| subnets.iter().any(|subnet| subnet.contains(&real.ip())))
            .map(|(machine, _)| self.get_machine_address(machine))
            .chain((!subnets.is_empty()).then_some(Ipv4Addr::UNSPECIFIED))
            .map(|address| IpNet::V4(address.into()))
            .collect()
    }

    fn get_machine_address(&self, machine: usize) -> Ipv4Addr {
        self.network
            .get_host_address(self.network.get_inside_host_count() + machine)
    }

    /// Forwards packets until `is_done` returns true, and returns the network's counters.
    pub fn forward_until(mut self, is_done: impl Fn() -> bool) -> anyhow::Result<Stats> {
        while !is_done() {
            let now = read_clock() - self.origin;
            self.receive_packets(now)?;
            self.partition.advance(now + RUN_AHEAD_NS, &mut self.outbox);
            self.deliver_packets(now + RUN_AHEAD_NS)?;
            self.wait_for_input()?;
        }
        Ok(self.partition.get_stats())
    }

    fn receive_packets(&mut self, now: Nanos) -> anyhow::Result<()> {
        for _ in 0..PACKETS_PER_STEP {
            let Some(parsed) = self.interface.reader.receive(0)? else {
                break;
            };
            self.inject_packet(
                now,
                parsed.ok().map(|sent| (sent.packet, sent.segment_size)),
            );
        }
        let mut buffer = [0; MTU];
        for _ in 0..PACKETS_PER_STEP {
            match self.tunnel.recv_from(&mut buffer) {
                Ok((length, source)) if self.allowed_sources.contains(&source) => {
                    let parsed = Packet::parse(
                        &Bytes::copy_from_slice(&buffer[..length]),
                        Checksum::Offloaded,
                    );
                    self.inject_packet(now, parsed.ok().map(|packet| (packet, None)));
                }
                Ok((length, _)) => self.partition.count_drop(DropReason::NoRoute, length),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error).context("cannot read from the tunnel"),
            }
        }
        Ok(())
    }

    /// Gives a packet and its segment size to the NIC of the host that has its source address.
    fn inject_packet(&mut self, now: Nanos, parsed: Option<(Packet, Option<u16>)>) {
        if let Some((packet, segment_size)) = parsed
            && let Some(host) = self.network.find_host(*packet.header.source.ip())
        {
            self.partition
                .send(now, host, packet, segment_size, &mut self.outbox);
        } else {
            self.partition.count_drop(DropReason::Malformed, 0);
        }
    }

    /// A packet that a full interface or an unreachable tunnel refuses is lost, as on a wire.
    fn deliver_packets(&mut self, until: Nanos) -> std::io::Result<()> {
        for delivery in self.outbox.deliveries.drain(..) {
            self.delivery_count += 1;
            self.waiting
                .insert((delivery.time_ns, self.delivery_count), delivery);
        }
        let own_address = self.get_machine_address(self.machine_index);
        let mut datagram = Vec::new();
        while let Some(entry) = self
            .waiting
            .first_entry()
            .filter(|entry| entry.key().0 <= until)
        {
            let mut delivery = entry.remove();
            match delivery
                .host
                .checked_sub(self.network.get_inside_host_count())
            {
                None => self.interface.writer.deliver(delivery, &mut drop)?,
                Some(machine) => {
                    delivery.packet.header.source.set_ip(own_address);
                    delivery.packet.header.destination.set_ip(NAT_ADDRESS);
                    datagram.clear();
                    delivery
                        .packet
                        .append_to(&mut datagram, Checksum::Offloaded);
                    let _ = self
                        .tunnel
                        .send_to(&datagram, self.tunnel_addresses[machine]);
                }
            }
        }
        self.interface.writer.flush(&mut drop)
    }

    fn wait_for_input(&self) -> anyhow::Result<()> {
        let next_delivery = self.waiting.keys().next().map(|&(time, _)| time);
        let next_time = next_delivery
            .into_iter()
            .chain(self.partition.get_next_event_time())
            .min();
        let timeout = next_time.map_or(MAX_SLEEP, |time| {
            Duration::from_nanos(time.saturating_sub(read_clock() - self.origin)).min(MAX_SLEEP)
        });
        let mut descriptors: Vec<_> = (self.interface.reader.list_descriptors())
            .chain([self.tunnel.as_fd()])
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
            .collect();
        match poll(&mut descriptors, Some(&timeout.try_into()?)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error).context("cannot wait for packets"),
        }
    }
}

fn open_tunnel(address: SocketAddr) -> anyhow::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).with_context(|| {
        format!("cannot bind the emulator's UDP tunnel to {address}; check --index and --port")
    })?;
    socket.set_nonblocking(true)?;
    // Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max limit the sizes.
    sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER_BYTES)
        .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES))?;
    sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BUFFER_BYTES)
        .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES))?;
    Ok(socket)
}
