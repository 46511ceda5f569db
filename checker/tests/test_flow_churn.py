"""A mesh whose flow budget is below its peer count falls back promptly."""

from itertools import permutations

import pytest

from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address
from tframe_checker.network import FRAMED, Network


def start_mesh(lab: Lab, messages_per_second: int) -> tuple[Network, list[Load]]:
    network, cluster = lab.create_network(5), lab.cluster
    config = "[limits]\nflow_budget = 2"
    nodes = [cluster.spawn_process(f"node{host.index}", host, config=config) for host in network.hosts]
    cluster.wait_for_ready(*nodes)
    return network, [
        cluster.add_load(Load(sender, [by_address(receiver)], messages_per_second + index))
        for index, (sender, receiver) in enumerate(permutations(nodes, 2))
    ]


@pytest.mark.benchmark
@pytest.mark.usefixtures("raise_priority")
def test_evictions_do_not_delay_the_fallback(lab: Lab) -> None:
    network, loads = start_mesh(lab, 40)
    lab.cluster.run_for(0.5)
    network.set_rules("block", f"{FRAMED} drop")
    lab.cluster.run_for(6)
    lab.cluster.check_promises()
    record = lab.cluster.record
    delays_s = [record.outcome_times[i] - record.submit_times[i] for load in loads for i in load.indices]
    lab.figures["delay_s"] = max(delays_s)
    assert max(delays_s) < 1
