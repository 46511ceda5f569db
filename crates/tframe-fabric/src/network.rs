//! The topology: addresses, racks and spines, and their division into partitions.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use crate::packet::get_wire_len;
use crate::port::Rate;
use crate::{Change, ConfigError, NetworkConfig, Partition, Payload, Rss};

/// The public address of the inside hosts.
pub const NAT_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 1);
/// The load balancer's address.
pub const LOAD_BALANCER_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 2);
/// The first port that the NAT forwards to each inside host.
pub const SERVICE_PORT: u16 = 7000;
/// The number of consecutive ports that the NAT forwards to each inside host.
pub const FORWARDED_PORT_COUNT: u16 = 16;
/// The most hosts that a network can have.
pub const MAX_HOST_COUNT: usize = 16_000;

/// The most hosts whose forwarded ports fit below the NAT's dynamic ports.
pub(crate) const MAX_INSIDE_HOSTS: usize = 1400;
const FIRST_FORWARDED_PORT: u16 = 10_000;
/// IP and TCP headers without options.
pub(crate) const HEADER_LEN: usize = 40;

/// Returns what a message counts towards the load: its size plus 78 bytes per 1,460-byte segment.
pub fn get_wire_bytes(message_bytes: u64) -> u64 {
    message_bytes + 78 * message_bytes.div_ceil(1460).max(1)
}

/// How a network is divided into partitions, which may run on different threads.
///
/// Partitions with hosts come first. A network of one rack has no spines, and its middleboxes
/// share the partition of its switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One partition.
    Single,
    /// One for each rack's NICs and switch, one for each spine, and one for the middleboxes.
    PerRack,
    /// One for each group of this many NICs, one for each switch, and one for the middleboxes.
    HostGroups(usize),
}

/// A validated network. It holds no run-time state, and clones share it.
#[derive(Clone, Debug)]
pub struct Network(Arc<Topology>);

/// Nodes are numbered NICs first, then rack switches, then spines, then the middleboxes.
#[derive(Debug)]
pub(crate) struct Topology {
    pub(crate) config: NetworkConfig,
    pub(crate) host_count: usize,
    pub(crate) rack_count: usize,
    pub(crate) spine_count: usize,
    pub(crate) host_rate: Rate,
    pub(crate) uplink_rate: Rate,
    pub(crate) rss: Rss,
    /// Each host's rack and its port on that rack's switch.
    pub(crate) locations: Vec<(u8, u8)>,
    inside_host_count: usize,
    /// The address of the first outside host. Lower host addresses are inside.
    first_outside_address: Ipv4Addr,
}

fn compute_host_address(host: usize, rack_size: usize) -> Ipv4Addr {
    Ipv4Addr::new(
        10,
        0,
        (host / rack_size) as u8,
        (host % rack_size + 1) as u8,
    )
}

impl Topology {
    pub(crate) fn get_middlebox_node(&self) -> usize {
        self.host_count + self.rack_count + self.spine_count
    }

    /// Returns the node and the port index of the switch port that leads to `host`.
    pub(crate) fn get_downlink(&self, host: usize) -> (usize, usize) {
        let (rack, port_index) = self.locations[host];
        (self.host_count + usize::from(rack), usize::from(port_index))
    }

    /// Returns the rack and the spine that a port of `node` connects, if it is between two switches.
    #[inline]
    pub(crate) fn find_spine_link(&self, node: usize, port_index: usize) -> Option<(usize, usize)> {
        let switch_index = node.checked_sub(self.host_count)?;
        match switch_index.checked_sub(self.rack_count) {
            Some(spine) => Some((port_index, spine)),
            None => Some((switch_index, port_index.checked_sub(self.config.rack_size)?)),
        }
    }

    /// Returns the time from a packet's last bit leaving the transmit queue to its arrival at the
    /// egress queue of the first switch.
    pub(crate) fn get_uplink_delay_ns(&self) -> u64 {
        self.config.nic.delay_ns + self.get_hop_delay_ns()
    }

    /// Returns the time from one switch's egress to the next switch's egress queue.
    pub(crate) fn get_hop_delay_ns(&self) -> u64 {
        self.config.link_delay_ns + self.config.switch.delay_ns
    }

    /// Returns the time from the last switch's egress to the host's receive queue.
    pub(crate) fn get_downlink_delay_ns(&self) -> u64 {
        self.config.link_delay_ns + self.config.nic.delay_ns
    }

    pub(crate) fn get_node_partition(&self, layout: Layout, node: usize) -> usize {
        let is_merged_middlebox = self.rack_count == 1 && node == self.get_middlebox_node();
        let switch_index = node.checked_sub(self.host_count + usize::from(is_merged_middlebox));
        match (layout, switch_index) {
            (Layout::Single, _) => 0,
            (Layout::PerRack, None) => node / self.config.rack_size,
            (Layout::PerRack, Some(index)) => index,
            (Layout::HostGroups(size), None) => node / size,
            (Layout::HostGroups(size), Some(index)) => self.host_count.div_ceil(size) + index,
        }
    }
}

impl Network {
    /// Checks `config` and lays out `host_count` hosts.
    pub fn new(config: NetworkConfig, host_count: usize) -> Result<Self, ConfigError> {
        config.validate(host_count)?;
        let rack_size = config.rack_size;
        let rack_count = host_count.div_ceil(rack_size);
        let default_inside_count = if host_count <= 2 * rack_size {
            host_count / 2
        } else {
            2 * rack_size
        };
        let inside_host_count = config.inside_hosts.unwrap_or(default_inside_count);
        let uplink_gbps =
            config.link_gbps * rack_size as f64 / (config.spines as f64 * config.oversubscription);
        Ok(Self(Arc::new(Topology {
            host_count,
            rack_count,
            spine_count: if rack_count > 1 { config.spines } else { 0 },
            host_rate: Rate::from_gbps(config.link_gbps),
            uplink_rate: Rate::from_gbps(uplink_gbps),
            rss: Rss::new(&config.nic),
            locations: (0..host_count)
                .map(|host| ((host / rack_size) as u8, (host % rack_size) as u8))
                .collect(),
            inside_host_count,
            first_outside_address: compute_host_address(inside_host_count, rack_size),
            config,
        })))
    }

    #[inline]
    pub(crate) fn get_topology(&self) -> &Topology {
        &self.0
    }

    /// Returns the configuration at the start of a run.
    #[inline]
    pub fn get_config(&self) -> &NetworkConfig {
        &self.0.config
    }

    /// Returns the number of hosts.
    pub fn get_host_count(&self) -> usize {
        self.0.host_count
    }

    /// Returns the number of hosts behind the firewall and the NAT. They are the first hosts.
    pub fn get_inside_host_count(&self) -> usize {
        self.0.inside_host_count
    }

    /// Returns the index of a host's rack.
    #[inline]
    pub fn get_rack(&self, host: usize) -> usize {
        usize::from(self.0.locations[host].0)
    }

    /// Returns the RSS function of every NIC.
    pub fn get_rss(&self) -> &Rss {
        &self.0.rss
    }

    /// Returns a host's own address: `10.0.RACK.N`, with `N` from 1.
    #[inline]
    pub fn get_host_address(&self, host: usize) -> Ipv4Addr {
        let (rack, port) = self.0.locations[host];
        Ipv4Addr::new(10, 0, rack, port + 1)
    }

    /// Returns the host that owns `address`.
    #[inline]
    pub fn find_host(&self, address: Ipv4Addr) -> Option<usize> {
        let [10, 0, rack, number] = address.octets() else {
            return None;
        };
        let (rack_size, port) = (self.0.config.rack_size, usize::from(number).wrapping_sub(1));
        (port < rack_size)
            .then(|| usize::from(rack) * rack_size + port)
            .filter(|&host| host < self.0.host_count)
    }

    #[inline]
    pub(crate) fn is_inside(&self, address: Ipv4Addr) -> bool {
        let first_address = Ipv4Addr::new(10, 0, 0, 1).to_bits();
        (first_address..self.0.first_outside_address.to_bits()).contains(&address.to_bits())
    }

    /// Returns the public address that the NAT forwards to `port` of `host`, if there is one.
    #[inline]
    pub fn get_forwarded_address(&self, host: usize, port: u16) -> Option<SocketAddrV4> {
        let offset = port.wrapping_sub(SERVICE_PORT);
        let is_behind_nat = self.0.config.nat.enabled && host < self.0.inside_host_count;
        (is_behind_nat && offset < FORWARDED_PORT_COUNT).then(|| {
            let public_port = FIRST_FORWARDED_PORT + host as u16 * FORWARDED_PORT_COUNT + offset;
            SocketAddrV4::new(NAT_ADDRESS, public_port)
        })
    }

    /// Returns the private address that the NAT forwards `public_port` to, if there is one.
    #[inline]
    pub fn resolve_forwarded_port(&self, public_port: u16) -> Option<SocketAddrV4> {
        let index = public_port.checked_sub(FIRST_FORWARDED_PORT)?;
        let host = usize::from(index / FORWARDED_PORT_COUNT);
        let port = SERVICE_PORT + index % FORWARDED_PORT_COUNT;
        (host < self.0.inside_host_count)
            .then(|| SocketAddrV4::new(self.get_host_address(host), port))
    }

    /// Returns the address that host `from` dials to reach `port` of host `to`.
    pub fn get_peer_address(&self, from: usize, to: usize, port: u16) -> SocketAddrV4 {
        self.get_forwarded_address(to, port)
            .filter(|_| from >= self.0.inside_host_count)
            .unwrap_or_else(|| SocketAddrV4::new(self.get_host_address(to), port))
    }

    /// Returns the time from the send of a message to the arrival of its last byte, when it is
    /// alone on the network in full-size TCP segments.
    pub fn get_idle_time_ns(&self, from: usize, to: usize, message_bytes: u64) -> u64 {
        let Topology {
            host_rate,
            uplink_rate,
            ..
        } = *self.0;
        let rates: &[Rate] = if self.get_rack(from) == self.get_rack(to) {
            &[host_rate, host_rate]
        } else {
            &[host_rate, uplink_rate, uplink_rate, host_rate]
        };
        let segment_size = (self.0.config.mtu - HEADER_LEN) as u64;
        let full_count = message_bytes.saturating_sub(1) / segment_size;
        let full_len = get_wire_len(segment_size + HEADER_LEN as u64);
        let last_len = get_wire_len(message_bytes - full_count * segment_size + HEADER_LEN as u64);
        // When the last full segment and the final segment leave each store-and-forward stage.
        let (mut first_ps, mut slowest_ps, mut last_ps) = (0, 0, 0);
        for rate in rates {
            if full_count > 0 {
                first_ps += rate.get_duration_ps(full_len);
                slowest_ps = rate.get_duration_ps(full_len).max(slowest_ps);
                last_ps = (first_ps + (full_count - 1) * slowest_ps).max(last_ps);
            }
            last_ps += rate.get_duration_ps(last_len);
        }
        last_ps.div_ceil(1000)
            + self.0.get_uplink_delay_ns()
            + self.0.get_hop_delay_ns() * (rates.len() as u64 - 2)
            + self.0.get_downlink_delay_ns()
    }

    /// Returns the least time from a send or an event to any [`Transit`](crate::Transit) or
    /// [`Delivery`](crate::Delivery) that it causes.
    pub fn get_lookahead_ns(&self) -> u64 {
        let middlebox_delay_ns = self.0.get_uplink_delay_ns() / 2;
        middlebox_delay_ns
            .min(self.0.get_hop_delay_ns())
            .min(self.0.get_downlink_delay_ns())
    }

    /// Checks a change that does not come from the network file.
    pub fn validate_change(&self, change: &Change) -> Result<(), ConfigError> {
        self.0.config.validate_change("", change, self.0.host_count)
    }

    /// Returns the index of the partition that takes a host's sends.
    pub fn get_host_partition(&self, layout: Layout, host: usize) -> usize {
        self.0.get_node_partition(layout, host)
    }

    /// Returns the partitions of an idle network. `seed` determines every random choice.
    pub fn create_partitions<P: Payload>(&self, layout: Layout, seed: u64) -> Vec<Partition<P>> {
        let last_node = self.0.get_middlebox_node();
        let node_partitions: Arc<[u16]> = (0..=last_node)
            .map(|node| self.0.get_node_partition(layout, node) as u16)
            .collect();
        (0..=node_partitions[last_node])
            .map(|index| Partition::new(self, index, node_partitions.clone(), seed))
            .collect()
    }
}
