"""The delivery promises under load while processes and links fail."""

import re
import time
from functools import partial

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.faults import BLOCK_FRAMING, PARTITIONS, PROCESS_FAULTS, FaultSchedule
from tframe_checker.filters import Impair, KeepHalfOpenEntries, QueueOutOfOrder
from tframe_checker.identity_faults import HOST_COUNT, IDENTITY_FAULTS, IdentityFaultSchedule
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address, mix_lengths
from tframe_checker.measurements import ResourceMonitor, get_worst_overdue
from tframe_checker.network import HOST_INTERFACE
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP

FAULTS = PROCESS_FAULTS + PARTITIONS
DPDK_CONFIG = f"""device = "dpdk"
[dpdk]
port = "net_af_packet0,iface={HOST_INTERFACE},framecnt=4096"
eal_arguments = ["--no-pci", "--no-huge", "-m", "128"]
"""


@pytest.mark.parametrize("application", APPLICATIONS)
def test_nothing_fails_without_faults(lab: Lab, application: str) -> None:
    network = lab.create_network(4)
    nodes = lab.cluster.start_processes(network.hosts, APPLICATIONS[application])
    message_count = 100_000 if lab.is_full else 4_000
    loads = []
    for node in nodes:
        peers = [by_address(peer) for peer in nodes if peer is not node]
        load = Load(node, peers, 10_000, mix_lengths(0.002), (10_000,), message_count, 2000, 16 << 20)
        loads.append(lab.cluster.add_load(load))
    lab.cluster.wait_until(lambda: all(load.is_finished for load in loads), 300, "end of the load")
    lab.cluster.check_promises()
    lab.figures.update(messages=lab.cluster.summarize(), invalid=network.get_hit_count("invalid"))


@pytest.mark.parametrize(
    ("path", "application"),
    [
        ("framed", "pipe"),
        ("fallback", "pipe"),
        *(pytest.param(path, "handler", marks=pytest.mark.full) for path in ("framed", "fallback")),
        *(("flapping", name) for name in APPLICATIONS),
    ],
)
def test_promises_hold_under_faults(lab: Lab, path: str, application: str) -> None:
    """In the full run, each case has 2.5 million delivered messages and 500 faults."""
    cluster, network = lab.cluster, lab.create_network(6)
    if path == "fallback":
        lab.select_path(network, path)
    kinds = (*FAULTS, BLOCK_FRAMING, BLOCK_FRAMING) if path == "flapping" else FAULTS
    message_count, fault_count, rate = (2_500_000, 500, 18_000) if lab.is_full else (20_000, 30, 4_000)
    schedule = FaultSchedule(cluster, network, rate, APPLICATIONS[application])
    deadline = time.monotonic() + (1200 if lab.is_full else 60)

    def is_done() -> bool:
        assert time.monotonic() < deadline, f"too little progress: {cluster.summarize()}"
        return (
            cluster.record.delivered_count >= message_count and schedule.fault_counts.total() >= fault_count
        )

    schedule.inject_faults(kinds, 0.3, is_done)
    lab.figures.update(faults=dict(schedule.fault_counts), messages=cluster.summarize())
    schedule.check_promises_and_liveness()
    lab.figures["overdue_total_and_running_s"] = get_worst_overdue(cluster.record)
    assert path == "framed" or cluster.record.outcome_counts[CONFIRMED_TCP] > 0


@pytest.mark.parametrize(
    "application", ["pipe", "three_engines", pytest.param("three_handlers", marks=pytest.mark.full)]
)
def test_promises_hold_under_faults_with_small_limits_and_an_impaired_link(
    lab: Lab, application: str
) -> None:
    """Five peers share a budget of four flows, receive queues overflow, and one link damages packets."""
    cluster, network = lab.cluster, lab.create_network(6)
    impairment = Impair(cluster.seed, loss=0.01, duplication=0.02, delay=0.02, corruption=0.001)
    lab.insert_middlebox(network, network.hosts[0], impairment)
    limits = "flow_budget = 4\nreceive_short_messages = 16\nreceive_long_bytes = 4194304"
    schedule = FaultSchedule(cluster, network, 3_000, f"{APPLICATIONS[application]}\n[limits]\n{limits}")
    fault_count = 300 if lab.is_full else 15
    schedule.inject_faults((*FAULTS, BLOCK_FRAMING), 0.3, partial(schedule.has_injected, fault_count))
    lab.figures.update(messages=cluster.summarize())
    schedule.check_promises_and_liveness()


@pytest.mark.parametrize("application", ["pipe", "three_engines"])
def test_promises_hold_under_faults_with_extra_subflows(lab: Lab, application: str) -> None:
    """Loss in front of a firewall that queues out-of-order segments makes the endpoints open them."""
    cluster, network = lab.cluster, lab.create_network(3)
    impairment = Impair(cluster.seed, loss=0.05, duplication=0, delay=0, corruption=0)
    lab.insert_middlebox(network, network.hosts[0], impairment, QueueOutOfOrder())
    config = f'{APPLICATIONS[application]}\nmetrics_address = "127.0.0.1:9400"'
    schedule = FaultSchedule(cluster, network, 1_500, config)
    for load in schedule.loads:
        load.draw_length = lambda generator: generator.choices((500, 100_000), (50, 1))[0]
    extra_count = 0
    for round_number in range(1, 21 if lab.is_full else 3):
        schedule.inject_faults(
            (*FAULTS, BLOCK_FRAMING), 0.5, partial(schedule.has_injected, 10 * round_number)
        )
        cluster.run_for(1)
        for host in network.hosts:
            status = host.namespace.run_command(f"{cluster.binary} stat --json 127.0.0.1:9400")
            extra_count += sum(map(int, re.findall(r'"extra_subflows_opened": ?(\d+)', status)))
    lab.figures.update(extra_subflows=extra_count, messages=cluster.summarize())
    schedule.check_promises_and_liveness()
    assert extra_count > 0


@pytest.mark.parametrize("limits", ["", "flow_budget = 5\nmax_peers = 12"], ids=["default", "small_limits"])
@pytest.mark.parametrize(
    "application", ["pipe", "three_engines", pytest.param("three_handlers", marks=pytest.mark.full)]
)
def test_promises_hold_while_names_and_addresses_move(lab: Lab, application: str, limits: str) -> None:
    """The firewall also forgets a flow after two idle seconds, and one link keeps half-open entries."""
    cluster, network = lab.cluster, lab.create_network(HOST_COUNT)
    network.enable_firewall(idle_timeout_s=2)
    lab.insert_middlebox(network, network.hosts[0], KeepHalfOpenEntries())
    schedule = IdentityFaultSchedule(
        cluster, network, 2_500, f"{APPLICATIONS[application]}\n[limits]\n{limits}"
    )
    fault_count = 600 if lab.is_full else 50
    kinds = (*FAULTS, BLOCK_FRAMING, *IDENTITY_FAULTS)
    schedule.inject_faults(kinds, 0.25, partial(schedule.has_injected, fault_count))
    lab.figures.update(faults=dict(schedule.fault_counts), messages=cluster.summarize())
    schedule.check_promises_and_liveness()


@pytest.mark.full
def test_promises_hold_under_faults_on_the_dpdk_device(lab: Lab) -> None:
    network = lab.create_network(3)
    for host in network.hosts:
        network.move_address_to_tap(host)
    schedule = FaultSchedule(lab.cluster, network, 6_000, DPDK_CONFIG)
    schedule.inject_faults((*FAULTS, BLOCK_FRAMING), 0.5, partial(schedule.has_injected, 200))
    lab.figures.update(faults=dict(schedule.fault_counts), messages=lab.cluster.summarize())
    schedule.check_promises_and_liveness()
    assert lab.cluster.record.outcome_counts[CONFIRMED_FRAMED] > lab.cluster.record.delivered_count / 2


@pytest.mark.parametrize("corruption", [0.0, 0.002], ids=["intact", "corrupted"])
@pytest.mark.parametrize("application", ["pipe", pytest.param("handler", marks=pytest.mark.full)])
def test_impaired_link_delivers_every_message_once(lab: Lab, corruption: float, application: str) -> None:
    network = lab.create_network()
    impairment = Impair(lab.cluster.seed, loss=0.01, duplication=0.02, delay=0.02, corruption=corruption)
    lab.insert_middlebox(network, network.hosts[0], impairment)
    pair = lab.start_pair(network, APPLICATIONS[application])
    lab.connect_pair(pair)

    # A long message of n segments passes its checksum with probability (1 - corruption) ** n.
    for sender, destination in pair.directions:
        load = Load(sender, [destination], 1000, timeouts_ms=(20_000,), window_messages=1000)
        lab.cluster.add_load(load)
        lab.cluster.add_load(
            Load(sender, [destination], 5, lambda each: each.randint(1025, 300_000), (20_000,))
        )
    lab.cluster.run_for(30 if lab.is_full else 3)
    lab.cluster.check_promises()
    lab.figures.update(impaired=impairment.hit_count.value, messages=lab.cluster.summarize())
    assert impairment.hit_count.value > 50


@pytest.mark.soak
def test_soak_keeps_memory_and_descriptors_flat(lab: Lab, request: pytest.FixtureRequest) -> None:
    """Two of six processes are never killed. Their peaks must not rise in the last third."""
    cluster, network = lab.cluster, lab.create_network(6)
    schedule = FaultSchedule(cluster, network, 3_000)
    schedule.protected = {0, 1}
    monitors = [ResourceMonitor(schedule.nodes[index], interval_s=1) for index in schedule.protected]
    end_time = time.monotonic() + 60 * request.config.option.soak_minutes
    schedule.inject_faults((*FAULTS, BLOCK_FRAMING), 0.7, lambda: time.monotonic() > end_time)
    for monitor in monitors:
        monitor.stop()
    lab.figures.update(
        faults=dict(schedule.fault_counts),
        messages=cluster.summarize(),
        peak_mib_and_descriptors_by_sixth=[
            [monitor.get_peaks(sixth / 6, (sixth + 1) / 6) for sixth in range(6)] for monitor in monitors
        ],
    )
    schedule.check_promises_and_liveness()
    for monitor in monitors:
        earlier_mib, earlier_descriptors = monitor.get_peaks(0, 2 / 3)
        later_mib, later_descriptors = monitor.get_peaks(2 / 3, 1)
        assert later_mib <= 1.1 * earlier_mib + 8
        assert later_descriptors <= earlier_descriptors + 5
