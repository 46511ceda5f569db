//! Address and port rewriting: the NAT and the layer-4 load balancer.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use crate::expiring_map::ExpiringMap;
use crate::packet::{TupleKey, pack_tuple};
use crate::switch::hash_flow;
use crate::{DropReason, Header, LOAD_BALANCER_ADDRESS, NAT_ADDRESS, Network};

pub(crate) const DYNAMIC_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;
const MAX_ALLOCATION_ATTEMPTS: usize = 128;

/// Source translation to one public address, with one mapping per connection.
struct PortMap {
    public_address: Ipv4Addr,
    timeout_ns: u64,
    preserves_ports: bool,
    /// Only ports with this remainder and modulus are allocated.
    port_class: (u16, u16),
    /// (private, remote) to the public port and the key in `inbound`.
    outbound: ExpiringMap<(u16, TupleKey)>,
    /// (public, remote) to the private endpoint.
    inbound: FxHashMap<TupleKey, SocketAddrV4>,
    rng: fastrand::Rng,
}

impl PortMap {
    fn new(public_address: Ipv4Addr, timeout_ms: u64, preserves_ports: bool, seed: u64) -> Self {
        let timeout_ns = timeout_ms * 1_000_000;
        Self {
            public_address,
            timeout_ns,
            preserves_ports,
            port_class: (0, 1),
            outbound: ExpiringMap::new(timeout_ns),
            inbound: FxHashMap::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    #[inline]
    fn expire(&mut self, now: u64) {
        self.outbound
            .expire(now, |(_, key)| _ = self.inbound.remove(&key));
    }

    #[inline]
    fn translate_source(&mut self, now: u64, header: &mut Header) -> Option<()> {
        self.expire(now);
        let key = pack_tuple(header.protocol, header.source, header.destination);
        let port = match self.outbound.get_mut(key) {
            Some(entry) => {
                entry.expiry_ns = now + self.timeout_ns;
                entry.value.0
            }
            None => self.allocate_port(now, key, header)?,
        };
        header.source = SocketAddrV4::new(self.public_address, port);
        Some(())
    }

    #[cold]
    fn allocate_port(&mut self, now: u64, key: TupleKey, header: &Header) -> Option<u16> {
        let (remainder, modulus) = self.port_class;
        let is_allowed = |port: &u16| DYNAMIC_PORTS.contains(port) && port % modulus == remainder;
        let own_port =
            Some(header.source.port()).filter(|port| self.preserves_ports && is_allowed(port));
        let random_ports = std::iter::repeat_with(|| self.rng.u16(DYNAMIC_PORTS))
            .filter(is_allowed)
            .take(MAX_ALLOCATION_ATTEMPTS);
        let (port, inbound_key) = own_port
            .into_iter()
            .chain(random_ports)
            .map(|port| {
                let public = SocketAddrV4::new(self.public_address, port);
                (
                    port,
                    pack_tuple(header.protocol, public, header.destination),
                )
            })
            .find(|(_, inbound_key)| !self.inbound.contains_key(inbound_key))?;
        self.inbound.insert(inbound_key, header.source);
        self.outbound
            .insert(key, (port, inbound_key), now, self.timeout_ns);
        Some(port)
    }

    #[inline]
    fn translate_destination(&mut self, now: u64, header: &mut Header) -> Option<()> {
        self.expire(now);
        let key = pack_tuple(header.protocol, header.destination, header.source);
        header.destination = *self.inbound.get(&key)?;
        Some(())
    }
}

/// One public address for the inside hosts: static forwarded ports, and dynamic ports for the rest.
pub(crate) struct Nat {
    ports: PortMap,
}

impl Nat {
    pub(crate) fn new(network: &Network, seed: u64) -> Self {
        let config = &network.get_config().nat;
        Self {
            ports: PortMap::new(
                NAT_ADDRESS,
                config.idle_timeout_ms,
                config.preserve_ports,
                seed,
            ),
        }
    }

    pub(crate) fn restrict_ports(&mut self, remainder: u16, modulus: u16) {
        self.ports.port_class = (remainder, modulus);
    }

    pub(crate) fn rebind(&mut self) {
        self.ports.outbound.clear();
        self.ports.inbound.clear();
        // Preserving the ports would recreate the same mappings.
        self.ports.preserves_ports = false;
    }

    /// Loads a packet's mapping into the cache, and returns its private destination.
    #[inline]
    pub(crate) fn prefetch(&self, network: &Network, header: &Header) -> SocketAddrV4 {
        let Header {
            protocol,
            source,
            destination,
            ..
        } = *header;
        let private = if *destination.ip() == NAT_ADDRESS {
            let key = pack_tuple(protocol, destination, source);
            network
                .resolve_forwarded_port(destination.port())
                .or_else(|| self.ports.inbound.get(&key).copied())
        } else {
            let entry = self
                .ports
                .outbound
                .get(pack_tuple(protocol, source, destination));
            std::hint::black_box(entry.map(|entry| entry.expiry_ns));
            None
        };
        private.unwrap_or(destination)
    }

    #[inline]
    pub(crate) fn translate_outbound(
        &mut self,
        now: u64,
        network: &Network,
        host: usize,
        header: &mut Header,
    ) -> Result<(), DropReason> {
        match network.get_forwarded_address(host, header.source.port()) {
            Some(public) => header.source = public,
            None => self
                .ports
                .translate_source(now, header)
                .ok_or(DropReason::NatNoMapping)?,
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn translate_inbound(
        &mut self,
        now: u64,
        network: &Network,
        header: &mut Header,
    ) -> Result<(), DropReason> {
        match network.resolve_forwarded_port(header.destination.port()) {
            Some(private) => header.destination = private,
            None => self
                .ports
                .translate_destination(now, header)
                .ok_or(DropReason::NatNoMapping)?,
        }
        Ok(())
    }
}

/// Sends each connection to its own address to one backend, from its own address. The backend's
/// port is the one that the client dialled, which must be below the dynamic range.
pub(crate) struct LoadBalancer {
    backends: Vec<usize>,
    /// (client, balancer) to the backend.
    assignments: ExpiringMap<usize>,
    ports: PortMap,
    hash_seed: u64,
}

impl LoadBalancer {
    pub(crate) fn new(network: &Network, seed: u64) -> Self {
        let config = &network.get_config().load_balancer;
        let ports = PortMap::new(LOAD_BALANCER_ADDRESS, config.idle_timeout_ms, false, seed);
        Self {
            backends: config.backends.clone(),
            assignments: ExpiringMap::new(ports.timeout_ns),
            ports,
            hash_seed: seed,
        }
    }

    pub(crate) fn set_backends(&mut self, backends: Vec<usize>) {
        self.backends = backends;
    }

    pub(crate) fn translate_from_client(
        &mut self,
        now: u64,
        network: &Network,
        header: &mut Header,
    ) -> Result<(), DropReason> {
        self.assignments.expire(now, drop);
        let key = pack_tuple(header.protocol, header.source, header.destination);
        let backend = match self.assignments.get_mut(key) {
            Some(entry) if self.backends.contains(&entry.value) => {
                entry.expiry_ns = now + self.ports.timeout_ns;
                entry.value
            }
            _ => {
                let index = hash_flow(header, self.hash_seed, self.backends.len());
                let backend = *self
                    .backends
                    .get(index)
                    .ok_or(DropReason::LoadBalancerNoMapping)?;
                *self
                    .assignments
                    .insert(key, backend, now, self.ports.timeout_ns)
            }
        };
        header.destination.set_ip(network.get_host_address(backend));
        self.ports
            .translate_source(now, header)
            .ok_or(DropReason::LoadBalancerNoMapping)
    }

    pub(crate) fn translate_from_backend(
        &mut self,
        now: u64,
        network: &Network,
        header: &mut Header,
    ) -> Result<(), DropReason> {
        let backend = network.find_host(*header.source.ip());
        if !backend.is_some_and(|backend| self.backends.contains(&backend)) {
            return Err(DropReason::LoadBalancerNoMapping);
        }
        self.ports
            .translate_destination(now, header)
            .ok_or(DropReason::LoadBalancerNoMapping)?;
        header.source.set_ip(LOAD_BALANCER_ADDRESS);
        Ok(())
    }
}
