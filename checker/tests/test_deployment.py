"""Host and network configurations that the manual describes, and changes to them under load."""

import itertools

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import by_address, mix_lengths
from tframe_checker.network import HOST_INTERFACE, PORT, Network
from tframe_checker.payload import MAX_BYTES
from tframe_checker.record import CONFIRMED_FRAMED


def count_established_entries(network: Network) -> int:
    return len(network.router.run_command("conntrack --dump --proto tcp --state ESTABLISHED").splitlines())


@pytest.mark.parametrize("device", ["auto", "packet", "xdp"])
@pytest.mark.parametrize("change", ["link_down", "carrier_loss", "lower_mtu"])
def test_interface_change_fails_no_message(lab: Lab, change: str, device: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair, host = lab.start_pair(network, f'device = "{device}"'), network.hosts[0]
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300, mix_lengths(0.01))
    cluster.run_for(0.2)
    if change == "lower_mtu":
        host.namespace.run_ip(f"link set {HOST_INTERFACE} mtu 1300")
    else:
        namespace, link = (host.namespace, HOST_INTERFACE) if change == "link_down" else (network.wire, "h0")
        namespace.run_ip(f"link set {link} down")
        cluster.run_for(0.5)
        namespace.run_ip(f"link set {link} up")
        host.namespace.run_ip(f"route replace default via {host.gateway}")
    lab.figures["framing_resumed_s"] = lab.wait_for_path(pair, CONFIRMED_FRAMED, 15)
    for sender, destination in pair.directions:
        cluster.send_and_wait(sender, destination, MAX_BYTES)
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 15)
    cluster.check_promises()


@pytest.mark.parametrize("application", ["pipe", "three_engines"])
def test_simultaneous_dials_leave_one_firewall_entry_per_pair(lab: Lab, application: str) -> None:
    network, cluster = lab.create_network(5), lab.cluster
    pairs = list(itertools.permutations(cluster.start_processes(network.hosts, APPLICATIONS[application]), 2))
    for index in [cluster.send(sender, by_address(receiver), 100) for sender, receiver in pairs]:
        cluster.wait_for_outcome(index)
    cluster.wait_until(lambda: count_established_entries(network) == len(pairs) // 2, 2, "entry per pair")
    cluster.check_promises()


@pytest.mark.parametrize("first_dialer", ["inside", "outside"])
def test_advertised_address_behind_nat_takes_one_firewall_entry(lab: Lab, first_dialer: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    inside_host, outside_host = network.hosts
    forwarded_address = f"{outside_host.gateway}:{PORT + 1}"
    network.enable_masquerading(inside_host)
    rule = f"ip daddr {outside_host.gateway} tcp dport {PORT + 1} dnat to {inside_host.address}:{PORT}"
    network.set_rules("forwarding", rule, hook="prerouting priority dstnat")
    inside = cluster.start_process(
        "inside", inside_host, config=f'advertised_address = "{forwarded_address}"'
    )
    outside = cluster.start_process("outside", outside_host)
    to_inside, to_outside = by_address(inside)._replace(to=forwarded_address), by_address(outside)
    if first_dialer == "inside":
        lab.connect_pair(Pair(inside, outside, to_outside, to_inside))
    else:
        lab.connect_pair(Pair(outside, inside, to_inside, to_outside))
    cluster.wait_until(lambda: count_established_entries(network) == 1, 2, "single entry")
    lab.check_all_framed()


@pytest.mark.parametrize("path", ["framed", "fallback"])
def test_message_above_the_receivers_limit_fails_alone(lab: Lab, path: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    expected = lab.select_path(network, path)
    client = cluster.start_process("client", network.hosts[0])
    server = cluster.start_process("server", network.hosts[1], config="[limits]\nmax_message_bytes = 2000")
    for length in (2001, 100_000, MAX_BYTES):
        assert cluster.send_and_wait(client, by_address(server), length) == ("failed", "too_large", "no")
        assert cluster.send_and_wait(client, by_address(server), 2000) == expected
    cluster.check_promises(allow_failures=True)
