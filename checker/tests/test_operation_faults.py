"""The delivery promises while operators act on endpoints that have several engines."""

from functools import partial

from tframe_checker.faults import BLOCK_FRAMING, PARTITIONS, PROCESS_FAULTS
from tframe_checker.filters import Impair, QueueOutOfOrder
from tframe_checker.lab import Lab
from tframe_checker.operation_faults import (
    FLUSH_AND_RECONNECT,
    HOST_APPLICATIONS,
    OPERATIONS,
    OperationSchedule,
)
from tframe_checker.record import REFUSED


def test_promises_hold_under_every_operation(lab: Lab) -> None:
    """Slow links cause shedding, and a lossy one behind an in-order firewall causes extra subflows."""
    cluster, network = lab.cluster, lab.create_network(len(HOST_APPLICATIONS))
    impairment = Impair(cluster.seed, loss=0.05, duplication=0, delay=0, corruption=0)
    lab.insert_middlebox(network, network.hosts[0], impairment, QueueOutOfOrder())
    for host in network.hosts[1:]:
        network.limit_rate(host, 20)
    schedule = OperationSchedule(lab, network, 2_000)
    for load in schedule.loads:
        load.draw_length = lambda generator: generator.choices((500, 100_000), (100, 1))[0]
    kinds = (*OPERATIONS * 2, *(FLUSH_AND_RECONNECT,) * 3, *PROCESS_FAULTS, *PARTITIONS, BLOCK_FRAMING)
    schedule.inject_faults(kinds, 0.3, partial(schedule.has_injected, 600 if lab.is_full else 60))
    for node in schedule.nodes:
        schedule.collect_counters(node)
    coverage = {name: schedule.counters[name] for name in ("peers_moved", "extra_subflows_opened")}
    coverage["shed"] = cluster.record.outcome_counts[REFUSED]
    coverage.update((kind, schedule.fault_counts[kind]) for kind in OPERATIONS)
    lab.figures.update(coverage, messages=cluster.summarize())
    schedule.check_promises_and_liveness()
    schedule.daemon.check_log()
    assert all(coverage.values()), coverage
