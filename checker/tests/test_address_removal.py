"""An endpoint whose address has left its host stops using its flows."""

import pytest

from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import HOST_INTERFACE
from tframe_checker.record import CONFIRMED_FRAMED

MOVED_IP = "10.88.100.1"


@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
def test_predecessor_whose_address_was_deleted_delivers_nothing(lab: Lab, is_paused: bool) -> None:
    """The router still sends the address's packets to the predecessor, as with a stale neighbour entry."""
    network, cluster = lab.create_network(3), lab.cluster
    server_host, old_host, new_host = network.hosts
    server = cluster.start_process("server", server_host)
    old_host.namespace.run_ip(f"address add {MOVED_IP}/32 dev {HOST_INTERFACE}")
    network.router.run_ip(f"route add {MOVED_IP} via {old_host.address}")
    predecessor = cluster.start_process("client", old_host, bound_address=MOVED_IP)
    lab.check_delivery(predecessor, by_address(server), server)
    if is_paused:
        predecessor.stop()
    old_host.namespace.run_ip(f"address delete {MOVED_IP}/32 dev {HOST_INTERFACE}")
    new_host.namespace.run_ip(f"address add {MOVED_IP}/32 dev {HOST_INTERFACE}")
    cluster.start_process("client", new_host, bound_address=MOVED_IP)
    if is_paused:
        predecessor.resume()
    indices = [cluster.send(predecessor, by_address(server), 100, 500) for _ in range(5)]
    for index in indices:
        cluster.wait_for_outcome(index)
    lab.check_undelivered(indices)


def test_flow_outlives_a_deletion_of_its_address_that_is_undone(lab: Lab) -> None:
    """No new connection is possible, as for a server whose client is behind a firewall."""
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    network.set_rules("dials", "tcp flags syn drop")
    host = pair.server.host
    address = f"{host.address}/24 dev {HOST_INTERFACE}"
    pair.server.stop()
    pair.client.stop()
    host.namespace.run_ip(
        f"address delete {address}", f"address add {address}", f"route add default via {host.gateway}"
    )
    pair.client.resume()
    pair.server.resume()
    assert cluster.send_and_wait(pair.server, pair.to_client) == CONFIRMED_FRAMED
    cluster.check_promises()


def test_framing_continues_after_the_interface_joins_a_bridge(lab: Lab) -> None:
    pair = lab.start_pair(lab.create_network())
    lab.connect_pair(pair)
    host = pair.server.host
    host.namespace.run_ip(
        "link add upper up type bridge",
        f"link set {HOST_INTERFACE} master upper",
        f"address flush dev {HOST_INTERFACE}",
        f"address add {host.address}/24 dev upper",
        f"route add default via {host.gateway}",
    )
    lab.cluster.run_for(0.3)
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 20)
    lab.cluster.check_promises()


def test_framing_continues_on_a_bridge_with_its_own_hardware_address(lab: Lab) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    host = pair.server.host
    host.namespace.run_ip(
        "link add upper up address 02:00:00:00:00:77 type bridge",
        f"link set {HOST_INTERFACE} master upper",
        f"address flush dev {HOST_INTERFACE}",
        f"address add {host.address}/24 dev upper",
        f"route add default via {host.gateway}",
    )
    network.router.run_ip(f"neighbour flush dev {host.router_interface}")
    lab.cluster.run_for(0.3)
    outcome = lab.cluster.send_and_wait(pair.client, pair.to_server)
    assert outcome.event == "confirmed"
    require_promise(outcome == CONFIRMED_FRAMED, f"{outcome} through the bridge")
