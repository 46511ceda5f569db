"""A flow keeps its next hops in the cases in which a kernel connection does."""

import pytest
from test_daemon import select_device, start_attached_pair

from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Destination
from tframe_checker.network import HOST_INTERFACE, PORT, Host, Network
from tframe_checker.record import CONFIRMED_FRAMED, Ownership

ANYCAST_ADDRESS = "2001:db8:ffff::1"


def read_gateway_state(host: Host) -> str:
    return host.namespace.run_command(f"ip neighbour show {host.gateway}")


def expire_silent_gateway(network: Network, host: Host, interface: str) -> None:
    """Makes the router ignore the ARP requests of host, whose entry for it becomes stale."""
    network.router.set_sysctl(f"net.ipv4.conf.{host.router_interface}.arp_ignore", 8)
    host.namespace.set_sysctl(f"net.ipv4.neigh.{interface}.retrans_time_ms", 100)
    host.namespace.run_ip(f"neighbour change {host.gateway} dev {interface} nud stale")


@pytest.mark.parametrize("device", ["embedded", "packet", "dpdk"])
def test_acknowledgments_confirm_a_gateway_that_ignores_arp(lab: Lab, device: str) -> None:
    network = lab.create_network()
    host = network.hosts[0]
    pair: Pair
    if device == "embedded":
        pair = lab.start_pair(network)
        lab.connect_pair(pair)
    else:
        _, pair = start_attached_pair(lab, network, select_device(lab, network, device, [host]))
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 10)
    lab.start_traffic(pair, 50)
    expire_silent_gateway(network, host, "tf0" if device == "dpdk" else HOST_INTERFACE)
    lab.cluster.wait_until(lambda: "REACHABLE" in read_gateway_state(host), 20, "confirmed gateway")
    lab.cluster.check_promises()


def test_unacknowledged_packets_confirm_no_gateway(lab: Lab) -> None:
    """The kernel must still find out that a gateway is gone, although the peer's packets arrive."""
    network = lab.create_network()
    host, pair = network.hosts[0], lab.start_pair(network)
    lab.connect_pair(pair)
    network.set_rules("outage", f"ip saddr {host.address} drop")
    host.namespace.set_sysctl(f"net.ipv4.neigh.{HOST_INTERFACE}.delay_first_probe_time", 1)
    expire_silent_gateway(network, host, HOST_INTERFACE)
    for direction in pair.directions:
        lab.cluster.send(*direction, 100, 3000)

    def has_lost_gateway() -> bool:
        state = read_gateway_state(host)
        assert "REACHABLE" not in state
        return "PROBE" in state or "FAILED" in state or "INCOMPLETE" in state

    lab.cluster.wait_until(has_lost_gateway, 20, "probe of the gateway")
    lab.cluster.check_promises(allow_failures=True)


def test_flow_reaches_the_anycast_backend_of_its_handshake(lab: Lab) -> None:
    """By default, Linux's multipath hash of an IPv6 packet includes its flow label."""
    cluster, network = lab.cluster, lab.create_network(3)
    client_host, *backend_hosts = network.hosts
    network.router.set_sysctl("net.ipv6.conf.all.forwarding", 1)
    for host in network.hosts:
        for namespace, interface, suffix in (
            (network.router, host.router_interface, 1),
            (host.namespace, HOST_INTERFACE, 2),
        ):
            namespace.set_sysctl(f"net.ipv6.conf.{interface}.accept_dad", 0)
            namespace.set_sysctl(f"net.ipv6.conf.{interface}.disable_ipv6", 0)
            namespace.run_ip(f"address add 2001:db8:{host.index}::{suffix}/64 dev {interface} nodad")
        host.namespace.run_ip(f"route add default via 2001:db8:{host.index}::1")
    next_hops = " ".join(f"nexthop via 2001:db8:{host.index}::2" for host in backend_hosts)
    network.router.run_ip(f"route add {ANYCAST_ADDRESS} {next_hops}")
    backends = []
    for host in backend_hosts:
        host.namespace.run_ip(f"address add {ANYCAST_ADDRESS}/128 dev {HOST_INTERFACE} nodad")
        backends.append(
            cluster.start_process(f"backend{host.index}", host, bound_address=f"[{ANYCAST_ADDRESS}]")
        )
    destination = Destination(f"[{ANYCAST_ADDRESS}]:{PORT}", Ownership(*(each.address for each in backends)))
    for index in range(8):
        client = cluster.start_process(
            f"client{index}", client_host, bound_address="[2001:db8:0::2]", port=PORT + index
        )
        assert cluster.send_and_wait(client, destination) == CONFIRMED_FRAMED
    cluster.check_promises()
