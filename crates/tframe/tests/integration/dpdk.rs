//! The DPDK device on two of DPDK's software drivers, against the packet device. The tests of
//! `tframe rate` and `tframe bench` cover the virtio driver.

use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;

use tframe::{Config, DeviceChoice, DpdkConfig, Endpoint, PathKind};
use tframe_io::{Offloads, TunQueue};
use tframe_lab::namespace::{self, Namespace};

use crate::network::check_traffic;
use crate::support::*;

fn create_config(port: &str, engines: usize) -> Config {
    let eal_arguments = ["--no-pci", "--no-huge", "-m", "128"]
        .map(String::from)
        .into();
    Config {
        device: DeviceChoice::Dpdk,
        dpdk: DpdkConfig {
            port: port.into(),
            eal_arguments,
        },
        engines,
        ..Config::default()
    }
}

fn configure_interface(hosts: &Hosts, index: usize) {
    let address = hosts.addresses[index];
    hosts.run(index, || {
        namespace::set_link_up("eth0", 1500).unwrap();
        namespace::add_address("eth0", address, if address.is_ipv4() { 24 } else { 64 }).unwrap();
    });
}

/// Host 0 has its address on a TAP interface, and host 1 has no interface yet.
fn create_hosts(addresses: [&str; 2]) -> Hosts {
    let hosts = Hosts {
        namespaces: [(); 2].map(|()| Namespace::create().unwrap()),
        addresses: addresses.map(|address| address.parse().unwrap()),
    };
    hosts.run(0, || TunQueue::create_persistent_tap("eth0").unwrap());
    configure_interface(&hosts, 0);
    hosts
}

/// Checks framed traffic with a peer that the DPDK `endpoint` dials, and fallback with one that dials it.
fn check_both_paths(hosts: &Hosts, endpoint: Endpoint) {
    let pair = check_traffic(
        Pair::new(endpoint, hosts.bind(1, 7000, &Config::default())),
        PathKind::Framed,
    );
    spawn_echo_server(&pair.client);
    check_echoes(
        &hosts.bind(1, 0, &create_tcp_config()),
        pair.client.get_info().address,
        MIXED_LENGTHS,
    );
}

#[test]
fn driver_with_offloads_and_two_queues_carries_both_paths() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = create_hosts(IPV4_ADDRESSES);
    // The driver creates the interface `wire`, which becomes the other host's.
    let endpoint = hosts.bind(0, 7000, &create_config("net_tap0,iface=wire", 2));
    let description = &endpoint.get_info().device_description;
    assert!(
        description.starts_with("DPDK net_tap, TSO"),
        "{description}"
    );
    let target = format!(
        "/proc/{}/fd/{}",
        std::process::id(),
        hosts.namespaces[1].as_fd().as_raw_fd()
    );
    let arguments =
        format!("link set wire down netns {target} name eth0 address 02:00:00:00:00:09");
    assert!(
        hosts
            .run(0, || Command::new("ip").args(arguments.split(' ')).status())
            .unwrap()
            .success()
    );
    configure_interface(&hosts, 1);
    // This driver counts the Ethernet header of a TSO segment against its MTU.
    hosts.run(1, || namespace::set_link_up("eth0", 1400).unwrap());
    check_both_paths(&hosts, endpoint);
}

#[test]
fn driver_without_offloads_works_and_its_port_can_be_reopened() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = create_hosts(["2001:db8::1", "2001:db8::2"]);
    hosts.run(0, || {
        namespace::create_veth("wire", "eth0", &hosts.namespaces[1], 1).unwrap();
        // The kernel also receives on `wire`, and must ignore it.
        std::fs::write("/proc/sys/net/ipv6/conf/wire/disable_ipv6", "1").unwrap();
        namespace::set_link_up("wire", 1500).unwrap();
    });
    configure_interface(&hosts, 1);
    let offloads = Offloads {
        transmit_checksum: false,
        tso: false,
        gro: false,
        lro: false,
    };
    hosts.run(1, || namespace::set_offloads("eth0", offloads).unwrap());
    let config = create_config("net_af_packet0,iface=wire,framecnt=4096", 1);
    drop(hosts.run(0, || {
        tframe::Poller::bind((hosts.addresses[0], 7000), &config).unwrap()
    }));
    let endpoint = hosts.bind(0, 7000, &config);
    let description = &endpoint.get_info().device_description;
    assert!(
        description.contains("no TSO, no transmit checksums"),
        "{description}"
    );
    check_both_paths(&hosts, endpoint);
}

#[test]
fn mistakes_in_the_set_up_name_their_fix() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = create_hosts(IPV4_ADDRESSES);
    let mut other_arguments = create_config("net_null0", 1);
    other_arguments.dpdk.eal_arguments.clear();
    for (address, config, expected) in [
        ("192.0.2.1:0", create_config("", 1), "needs dpdk.port"),
        (
            "127.0.0.1:0",
            create_config("net_null0", 1),
            "ip tuntap add",
        ),
        (
            "192.0.2.1:0",
            create_config("net_missing0", 1),
            "dpdk-devbind.py",
        ),
        (
            "192.0.2.1:0",
            create_config("net_af_packet0,iface=lo", 2),
            "use 1 to 1 engines",
        ),
        (
            "192.0.2.1:0",
            other_arguments,
            "give all of its endpoints the same",
        ),
    ] {
        let error = hosts
            .run(0, || Endpoint::bind(address, &config))
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}
