"""An endpoint whose address has left its host stops using its flows."""

import pytest

from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import HOST_INTERFACE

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
