use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use tframe_fabric::DropReason::*;
use tframe_fabric::flags::SYN;
use tframe_fabric::{Change, LOAD_BALANCER_ADDRESS, NAT_ADDRESS, SERVICE_PORT};

use crate::harness::{End, Harness, SECOND_NS};

#[test]
fn inside_is_the_first_half_or_the_first_two_racks() {
    for (host_count, expected) in [(1, 0), (4, 2), (64, 32), (65, 64), (1000, 64)] {
        assert_eq!(
            Harness::new(host_count, "").network.get_inside_host_count(),
            expected
        );
    }
}

#[test]
fn every_kind_of_pair_connects() {
    let mut harness = Harness::new(1000, "");
    let hosts = [0, 31, 32, 63, 64, 999];
    for (from, to) in hosts.iter().flat_map(|&from| hosts.map(|to| (from, to))) {
        let (_, server) = harness.connect(from, to);
        assert_eq!(
            (server.host, server.header.source.port()),
            (to, SERVICE_PORT)
        );
        let is_translated = *server.header.destination.ip() == NAT_ADDRESS;
        assert_eq!(is_translated, from < 64 && to >= 64, "{from} to {to}");
    }
    assert_eq!(harness.partition.get_stats().firewall_entries, 16);
}

#[test]
fn inside_addresses_are_reachable_only_without_the_nat() {
    for (enabled, expected) in [(true, Some(NoRoute)), (false, None)] {
        let mut harness = Harness::new(4, &format!("nat.enabled = {enabled}"));
        let mut syn = harness.create_end(3, 0, 40_000).with_flags(SYN);
        syn.header.destination =
            SocketAddrV4::new(harness.network.get_host_address(0), SERVICE_PORT);
        assert_eq!(harness.get_drop_reason(syn, 0), expected);
    }
}

#[test]
fn preserved_ports_collide_only_for_the_same_peer() {
    let mut harness = Harness::new(4, "nat.preserve_ports = true");
    let ports = [(0, 3), (1, 2), (1, 3)]
        .map(|(from, to)| harness.connect(from, to).1.header.destination.port());
    assert_eq!(ports.map(|port| port == 40_000), [true, true, false]);
}

#[test]
fn rebinding_changes_the_public_port() {
    let mut harness = Harness::new(4, "nat.preserve_ports = true");
    let (client, server) = harness.connect(0, 3);
    harness.apply(Change::RebindNat);
    assert_eq!(harness.get_drop_reason(server, 10), Some(NatNoMapping));
    assert_ne!(
        harness.try_send(client, 10).unwrap().packet.header.source,
        server.header.destination
    );
}

#[test]
fn idle_mappings_expire() {
    let mut harness = Harness::new(4, "firewall.enabled = false");
    let (_, server) = harness.connect(0, 3);
    harness.run_for(29 * SECOND_NS);
    assert_eq!(harness.get_drop_reason(server, 10), None);
    harness.run_for(SECOND_NS);
    assert_eq!(harness.get_drop_reason(server, 10), Some(NatNoMapping));
}

fn connect_through_balancer(harness: &mut Harness, from: usize, source_port: u16) -> (End, End) {
    let mut client = harness.create_end(from, from, source_port);
    client.header.destination = SocketAddrV4::new(LOAD_BALANCER_ADDRESS, SERVICE_PORT);
    harness.try_connect(client).unwrap()
}

#[test]
fn load_balancer_spreads_connections_from_both_zones() {
    let mut harness = Harness::new(8, "load_balancer.backends = [1, 5, 6]");
    for from in [0, 7] {
        let backends: BTreeSet<_> = (40_000..40_030)
            .map(|port| connect_through_balancer(&mut harness, from, port).1.host)
            .collect();
        assert_eq!(backends, BTreeSet::from([1, 5, 6]));
    }
}

#[test]
fn connection_moves_only_when_its_backend_is_removed() {
    let mut harness = Harness::new(8, "load_balancer.backends = [5]");
    let (client, server) = connect_through_balancer(&mut harness, 7, 40_000);
    harness.apply(Change::Backends(vec![2, 3, 4, 5, 6]));
    assert_eq!(harness.try_send(client, 10).unwrap().host, 5);
    harness.apply(Change::Backends(vec![6]));
    assert_eq!(harness.try_send(client, 10).unwrap().host, 6);
    assert_eq!(
        harness.get_drop_reason(server, 10),
        Some(LoadBalancerNoMapping)
    );
    harness.apply(Change::Backends(Vec::new()));
    assert_eq!(
        harness.get_drop_reason(client, 10),
        Some(LoadBalancerNoMapping)
    );
}

#[test]
fn foreign_addresses_have_no_route() {
    let mut harness = Harness::new(4, "");
    for from in [0, 2] {
        let mut client = harness.create_end(from, 3, 40_000);
        client
            .header
            .destination
            .set_ip(Ipv4Addr::new(192, 0, 2, 1));
        assert_eq!(harness.try_connect(client).err(), Some(NoRoute));
    }
}
