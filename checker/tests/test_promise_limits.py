"""Cases at the limits of the promises on recovery and addresses."""

import time

import pytest

from tframe_checker.lab import Lab
from tframe_checker.load import Destination, Load, by_address
from tframe_checker.network import DESTINATION_NAT_HOOK, FRAMED, PORT, SYN_ONLY
from tframe_checker.record import Ownership


@pytest.mark.parametrize("fault", ["flush", "block"])
@pytest.mark.usefixtures("raise_priority")
def test_stopped_peers_delay_no_recovery_without_pings(lab: Lab, fault: str) -> None:
    """The flows of four stopped peers stall first."""
    network, cluster = lab.create_network(), lab.cluster
    client = cluster.spawn_process("client", network.hosts[0])
    servers = [cluster.spawn_process(f"server{i}", network.hosts[1], port=PORT + 10 * i) for i in range(6)]
    cluster.wait_for_ready(client, *servers)
    for server in servers:
        lab.check_delivery(client, by_address(server), server)
    network.set_rules(
        "pings", f"iifname port0 {SYN_ONLY} tcp option maxseg exists accept", f"{SYN_ONLY} drop"
    )
    for server in servers[:4]:
        server.stop()
    if fault == "flush":
        network.router.run_command("conntrack --flush")
    else:
        network.set_rules("block", f"{FRAMED} drop")
    cluster.send_all([(client, by_address(server)) for server in servers[:4]], 2000)
    cluster.run_for(0.05)
    start = time.monotonic()
    indices = cluster.send_all([(client, by_address(server)) for server in servers[4:]], 5000)
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed(indices)
    lab.figures["recovery_s"] = recovery_s = max(cluster.record.outcome_times[i] for i in indices) - start
    assert recovery_s < 1


def test_former_owner_gets_no_message_while_no_connection_reaches_the_new_one(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.check_delivery(pair.server, by_address(pair.client), pair.client)
    new_host = network.hosts[2].address
    rule = f"ip daddr {pair.client.host.address} tcp dport {PORT} dnat to {new_host}"
    network.set_rules("move", rule, hook=DESTINATION_NAT_HOOK)
    network.set_rules("full", "ct state new drop")
    cluster.add_load(Load(pair.server, [by_address(pair.client)], 20, timeouts_ms=(1000,)))
    cluster.run_for(10)
    destination = Destination(pair.client.address, Ownership(f"{new_host}:{PORT}"))
    assert cluster.send_and_wait(pair.server, destination, timeout_ms=2000) == ("failed", "unreachable", "no")
    cluster.check_promises(allow_failures=True)
