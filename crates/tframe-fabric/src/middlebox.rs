//! The order of the middleboxes: inside hosts, firewall, NAT, then outside hosts and load balancer.

use crate::faults::Faults;
use crate::firewall::build_key;
use crate::nat::{DYNAMIC_PORTS, LoadBalancer, Nat};
use crate::packet::TupleKey;
use crate::{
    Change, DropReason, Firewall, Header, LOAD_BALANCER_ADDRESS, NAT_ADDRESS, Network, Packet,
    Payload, Scope, Stats,
};

pub(crate) struct Middleboxes<P> {
    network: Network,
    pub(crate) firewall: Firewall<P>,
    pub(crate) nat: Nat,
    load_balancer: LoadBalancer,
    prefetch_keys: Vec<TupleKey>,
}

impl<P: Payload> Middleboxes<P> {
    pub(crate) fn new(network: &Network, mut rng: fastrand::Rng) -> Self {
        Self {
            firewall: Firewall::new(network.get_config().firewall.clone(), rng.u64(..)),
            nat: Nat::new(network, rng.u64(..)),
            load_balancer: LoadBalancer::new(network, rng.u64(..)),
            network: network.clone(),
            prefetch_keys: Vec::new(),
        }
    }

    pub(crate) fn apply_change(&mut self, now: u64, change: Change) {
        match change {
            Change::Firewall(config) => self.firewall.set_config(config, now),
            Change::FlushFirewall => self.firewall.flush(),
            Change::RebindNat => self.nat.rebind(),
            Change::Backends(hosts) => self.load_balancer.set_backends(hosts),
            Change::Faults(_) | Change::LinkGbps(_) => {}
        }
    }

    /// Loads the table entries of several packets into the cache. These lookups are independent
    /// of each other, so their cache misses overlap, which those of `process` do not.
    pub(crate) fn prefetch<'a>(&mut self, headers: impl Iterator<Item = &'a Header>) {
        self.prefetch_keys.clear();
        self.prefetch_keys.extend(headers.map(|header| {
            let destination = self.nat.prefetch(&self.network, header);
            build_key(header.protocol, header.source, destination).0
        }));
        self.firewall.prefetch(&self.prefetch_keys);
    }

    /// Rewrites `packet` in place and returns whether it continues. Further packets that leave
    /// because of it go to `extra`. Every packet that leaves has its destination host.
    #[inline]
    pub(crate) fn process(
        &mut self,
        now: u64,
        packet: &mut Packet<P>,
        faults: &Faults,
        stats: &mut Stats,
        extra: &mut Vec<Packet<P>>,
    ) -> bool {
        let crosses_firewall = match self.translate_before_firewall(now, packet, faults) {
            Ok(crosses_firewall) => crosses_firewall,
            Err(reason) => {
                stats.count_drop(reason, packet.get_payload_len());
                return false;
            }
        };
        let mut continues = !crosses_firewall || self.firewall.inspect(now, packet, stats, extra);
        if continues && crosses_firewall && self.firewall.alters_segments() {
            self.firewall.forward(packet.clone(), stats, extra);
            continues = false;
        }
        let mut translate = |packet: &mut Packet<P>| {
            let result = self.translate_after_firewall(now, packet, faults);
            result
                .map_err(|reason| stats.count_drop(reason, packet.get_payload_len()))
                .is_ok()
        };
        if continues {
            return translate(packet);
        }
        extra.retain_mut(translate);
        false
    }

    /// Restores the private destination. Returns whether the packet crosses the firewall.
    #[inline]
    fn translate_before_firewall(
        &mut self,
        now: u64,
        packet: &mut Packet<P>,
        faults: &Faults,
    ) -> Result<bool, DropReason> {
        let network = &self.network;
        let header = &mut packet.header;
        if *header.destination.ip() == LOAD_BALANCER_ADDRESS
            && DYNAMIC_PORTS.contains(&header.destination.port())
        {
            self.load_balancer
                .translate_from_backend(now, network, header)?;
        }
        let is_from_inside = network.is_inside(*header.source.ip());
        if network.get_config().nat.enabled && !is_from_inside {
            if *header.destination.ip() == NAT_ADDRESS {
                self.nat.translate_inbound(now, network, header)?;
            } else if network.is_inside(*header.destination.ip()) {
                return Err(DropReason::NoRoute);
            }
        }
        let destination = *header.destination.ip();
        match network.find_host(destination) {
            Some(host) if faults.is_partitioned(packet.get_source_host(), host) => {
                return Err(DropReason::Partitioned);
            }
            None if destination != LOAD_BALANCER_ADDRESS => return Err(DropReason::NoRoute),
            _ => {}
        }
        let firewall = self.firewall.get_config();
        let crosses_boundary = is_from_inside != network.is_inside(destination);
        Ok(firewall.enabled && (crosses_boundary || firewall.scope == Scope::All))
    }

    #[inline]
    fn translate_after_firewall(
        &mut self,
        now: u64,
        packet: &mut Packet<P>,
        faults: &Faults,
    ) -> Result<(), DropReason> {
        let network = &self.network;
        let header = &mut packet.header;
        if network.get_config().nat.enabled
            && network.is_inside(*header.source.ip())
            && !network.is_inside(*header.destination.ip())
        {
            let host = network
                .find_host(*header.source.ip())
                .ok_or(DropReason::NoRoute)?;
            self.nat.translate_outbound(now, network, host, header)?;
        }
        let is_balanced = *header.destination.ip() == LOAD_BALANCER_ADDRESS;
        if is_balanced {
            self.load_balancer
                .translate_from_client(now, network, header)?;
        }
        let host = network
            .find_host(*header.destination.ip())
            .ok_or(DropReason::NoRoute)?;
        if is_balanced && faults.is_partitioned(packet.get_source_host(), host) {
            return Err(DropReason::Partitioned);
        }
        packet.destination_host = host as u16;
        Ok(())
    }
}
