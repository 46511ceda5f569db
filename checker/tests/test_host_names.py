"""A silent DNS server delays no other send, and no timeout."""

import socket

from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.record import Outcome


def test_sends_keep_their_timeouts_while_a_look_up_hangs(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host = network.hosts[0]
    with host.namespace.enter():
        lab.resources.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((host.address, 53))
    path = lab.output_directory / "resolv.conf"
    path.write_text(f"nameserver {host.address}\noptions timeout:30\n")
    server = cluster.start_process("server", network.hosts[1])
    script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
    client = cluster.start_process(
        "client", host, wrapper=["unshare", "--mount", "sh", "-c", script, str(path)]
    )
    unresolved = cluster.send(client, by_address(server)._replace(to="silent.example:7000"), 100, 200)
    lab.check_delivery(client, by_address(server), server)
    assert cluster.wait_for_outcome(unresolved) == Outcome("failed", "timeout", "no")
