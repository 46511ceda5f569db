"""Stopped peers delay no other flow, although a firewall drops the pings that would tell them apart."""

import time

import pytest

from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import FRAMED, PORT, SYN_ONLY
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP


@pytest.mark.parametrize("fault", ["flush", "block"])
@pytest.mark.usefixtures("raise_priority")
def test_stopped_peers_delay_no_recovery_or_fallback(lab: Lab, fault: str) -> None:
    """The flows to five stopped peers stall first, so one of them is the canary."""
    network, cluster = lab.create_network(), lab.cluster
    client = cluster.spawn_process("client", network.hosts[0])
    servers = [cluster.spawn_process(f"server{i}", network.hosts[1], port=PORT + i) for i in range(6)]
    cluster.wait_for_ready(client, *servers)
    for server in servers:
        lab.check_delivery(client, by_address(server), server)
    live_server, *stopped_servers = servers
    network.set_rules(
        "dials", f"iifname port0 {SYN_ONLY} tcp option maxseg exists accept", f"{SYN_ONLY} drop"
    )
    for server in stopped_servers:
        server.stop()
    if fault == "flush":
        network.router.run_command("conntrack --flush")
    else:
        network.set_rules("block", f"{FRAMED} drop")
    cluster.send_all([(client, by_address(server)) for server in stopped_servers], 2000)
    cluster.run_for(0.05)
    start = time.monotonic()
    index = cluster.send(client, by_address(live_server), 100, 10_000)
    assert cluster.wait_for_outcome(index) == (CONFIRMED_FRAMED if fault == "flush" else CONFIRMED_TCP)
    lab.figures["delay_s"] = delay_s = cluster.record.outcome_times[index] - start
    assert delay_s < 1
    cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize("interval_s", [0.1, 1])
@pytest.mark.usefixtures("raise_priority")
def test_earlier_pause_of_another_peer_delays_no_fallback(lab: Lab, interval_s: float) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    network.set_rules(
        "pings", f"{SYN_ONLY} tcp option maxseg exists accept", f"oifname port1 {SYN_ONLY} drop"
    )
    client, server, slow_peer = cluster.start_processes(network.hosts)
    for peer in (server, slow_peer):
        lab.check_delivery(client, by_address(peer), peer)
    slow_peer.stop()
    cluster.send(client, by_address(slow_peer), 100, 5000)
    cluster.run_for(0.8)
    slow_peer.resume()
    cluster.run_for(interval_s)
    network.set_rules("block", f"oifname port1 {FRAMED} drop")
    start = time.monotonic()
    index = cluster.send(client, by_address(server), 100, 10_000)
    assert cluster.wait_for_outcome(index) == CONFIRMED_TCP
    lab.figures["delay_s"] = delay_s = cluster.record.outcome_times[index] - start
    assert delay_s < 1
    cluster.check_promises()
