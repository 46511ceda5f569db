"""A link flap delays no later fallback or recovery, although its dials wait for ARP."""

import time

import pytest

from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address
from tframe_checker.network import FRAMED


@pytest.mark.parametrize("fault", ["flush", "block"])
@pytest.mark.usefixtures("raise_priority")
def test_link_flap_delays_no_later_recovery_or_fallback(lab: Lab, fault: str) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    client, *servers = cluster.start_processes(network.hosts)
    cluster.add_load(Load(client, [by_address(server) for server in servers], 200))
    cluster.run_for(0.5)
    network.wire.run_ip("link set h0 down")
    cluster.run_for(0.35)
    network.wire.run_ip("link set h0 up")
    cluster.run_for(3)
    if fault == "flush":
        network.router.run_command("conntrack --flush")
    else:
        network.set_rules("block", f"{FRAMED} drop")
    start = time.monotonic()
    indices = cluster.send_all([(client, by_address(server)) for server in servers], 8000)
    for index in indices:
        cluster.wait_for_outcome(index)
    lab.figures["delay_s"] = delay_s = max(cluster.record.outcome_times[index] for index in indices) - start
    assert delay_s < 1
    cluster.check_promises()


@pytest.mark.usefixtures("raise_priority")
def test_retransmitted_syn_ack_delays_no_fallback_of_another_peer(lab: Lab) -> None:
    """The client is paused during a dial whose first SYN-ACKs are lost, so the kernel measures seconds."""
    network, cluster = lab.create_network(3), lab.cluster
    client, server, other = cluster.start_processes(network.hosts)
    cluster.add_load(Load(client, [by_address(server)], 400))
    cluster.run_for(0.3)
    network.set_rules("outage", "iifname port2 drop")
    cluster.send(client, by_address(other), 100, 10_000)
    cluster.run_for(0.03)
    client.stop()
    cluster.run_for(1.5)
    network.clear_rules("outage")
    cluster.run_for(1.3)
    client.resume()
    cluster.run_for(0.5)
    network.set_rules("block", f"{FRAMED} drop")
    start = time.monotonic()
    index = cluster.send(client, by_address(server), 100, 8000)
    cluster.wait_for_outcome(index)
    lab.figures["delay_s"] = delay_s = cluster.record.outcome_times[index] - start
    assert delay_s < 1
    cluster.check_promises()
