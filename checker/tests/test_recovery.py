"""Live endpoints exchange messages within a second after a fault heals, and dead ones fail promptly."""

import itertools
import shutil
import time

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.filters import KeepHalfOpenEntries
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Destination, Load, by_address, by_name
from tframe_checker.measurements import get_percentile
from tframe_checker.network import HOST_INTERFACE, PORT, SYN_ONLY, Network
from tframe_checker.process import PipeProcess, build_affinity_wrapper, split_cores
from tframe_checker.record import CONFIRMED_FRAMED, Ownership

RECOVERY_LIMIT_S = 1.0

OUTAGES = {
    "two_way": "drop",
    "from_client": "iifname port0 drop",
    "from_server": "iifname port1 drop",
    "reset": "meta l4proto tcp reject with tcp reset",
    "host_unreachable": "reject with icmp host-unreachable",
}

# Every stream setting is the default of Suricata 7 in IPS mode.
SURICATA_CONFIG = """%YAML 1.1
---
runmode: workers
af-packet:
  - {interface: h0, copy-iface: r0, copy-mode: ips, threads: 1, cluster-id: 1, defrag: no, use-mmap: yes}
  - {interface: r0, copy-iface: h0, copy-mode: ips, threads: 1, cluster-id: 2, defrag: no, use-mmap: yes}
stream: {inline: auto}
unix-command: {enabled: no}
logging: {default-log-level: notice, outputs: [{console: {enabled: yes}}]}
"""


def start_suricata(lab: Lab, network: Network) -> None:
    """Starts Suricata inline in the link of host 0, with no rules."""
    assert shutil.which("suricata"), "install Suricata 7; Debian 12 has it in bookworm-backports"
    network.detach_link(network.hosts[0])
    directory = lab.output_directory
    (directory / "suricata.yaml").write_text(SURICATA_CONFIG)
    command = [
        "suricata",
        "--af-packet",
        "-c",
        f"{directory}/suricata.yaml",
        "-S",
        "/dev/null",
        "-l",
        str(directory),
    ]
    lab.start_program(network.wire, command, "suricata.out")
    lab.cluster.wait_until(
        lambda: "Engine started" in (directory / "suricata.out").read_text(), 30, "Suricata"
    )


def measure_outages(lab: Lab, network: Network, pair: Pair, rule: str, durations_s: list[float]) -> None:
    """Applies rule for each duration while the client sends, and checks the recovery of both directions."""
    recovery_times_s = []
    lab.connect_pair(pair)
    lab.cluster.add_load(Load(pair.client, [pair.to_server], 100, timeouts_ms=(1000,)))
    for duration_s in durations_s:
        network.set_rules("outage", rule)
        lab.cluster.run_for(duration_s)
        network.clear_rules("outage")
        recovery_times_s.append(sum(lab.wait_for_confirmation(*direction) for direction in pair.directions))
        lab.wait_for_path(pair, CONFIRMED_FRAMED, 10)
    lab.cluster.check_promises(allow_failures=True)
    lab.figures["recovery_s"] = recovery_times_s
    assert max(recovery_times_s) < RECOVERY_LIMIT_S


@pytest.mark.benchmark
@pytest.mark.parametrize("is_behind_nat", [False, True], ids=["routed", "nat"])
@pytest.mark.parametrize("outage", OUTAGES)
@pytest.mark.usefixtures("raise_priority")
def test_recovery_after_an_outage(lab: Lab, outage: str, is_behind_nat: bool) -> None:
    network = lab.create_network()
    if is_behind_nat:
        network.enable_masquerading(network.hosts[0])
    durations_s = [0.1, 0.3, 0.7, 2, 5, 12] if lab.is_full else [0.3, 2]
    measure_outages(lab, network, lab.start_pair(network), OUTAGES[outage], durations_s)


@pytest.mark.parametrize("fault", ["draining_restart", pytest.param("long_outage", marks=pytest.mark.full)])
@pytest.mark.usefixtures("raise_priority")
def test_receiver_behind_nat_returns_without_a_message_to_send(lab: Lab, fault: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.enable_masquerading(network.hosts[0])
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    if fault == "long_outage":
        network.set_rules("outage", "drop")
        cluster.run_for(75)
        network.clear_rules("outage")
    else:
        cluster.terminate_process(pair.server)
        pair.server = cluster.start_process(pair.server.name, pair.server.host)
    lab.figures["recovery_s"] = recovery_s = lab.wait_for_confirmation(pair.server, pair.to_client)
    cluster.check_promises(allow_failures=True)
    assert recovery_s < RECOVERY_LIMIT_S


@pytest.mark.benchmark
@pytest.mark.parametrize("firewall", ["model", pytest.param("suricata", marks=pytest.mark.full)])
@pytest.mark.usefixtures("raise_priority")
def test_recovery_behind_a_firewall_that_keeps_half_open_entries(lab: Lab, firewall: str) -> None:
    """The server is cut off beyond the firewall, which therefore sees the client's unanswered SYNs."""
    network = lab.create_network()
    network.set_rules("one_way", f"iifname port1 {SYN_ONLY} drop")
    if firewall == "suricata":
        start_suricata(lab, network)
    else:
        lab.insert_middlebox(network, network.hosts[0], KeepHalfOpenEntries())
    measure_outages(lab, network, lab.start_pair(network), "drop", [2, 0.5, 5, 2] if lab.is_full else [2, 2])


@pytest.mark.parametrize("cause", ["eviction", pytest.param("expiry", marks=pytest.mark.full)])
@pytest.mark.usefixtures("raise_priority")
def test_recovery_after_one_side_forgets_the_other(lab: Lab, cause: str) -> None:
    """The side that forgets has been dialling its peer's address without success since before they met."""
    network, cluster = lab.create_network(3), lab.cluster
    config = "[limits]\nmax_peers = 3" if cause == "eviction" else ""
    first = cluster.start_process("first", network.hosts[0], config=config)
    second = cluster.start_process("second", network.hosts[1])
    network.set_rules("outage", f"iifname port0 oifname port1 {SYN_ONLY} drop")
    cluster.add_load(Load(first, [by_address(second)], 20, timeouts_ms=(1000,)))
    cluster.run_for(0.3)
    lab.check_delivery(second, by_address(first), first)
    network.set_rules("outage", "iifname port1 drop", "oifname port1 drop")
    cluster.send_and_wait(first, by_name(second), timeout_ms=500)
    cluster.add_load(Load(second, [by_address(first)], 20, timeouts_ms=(1000,)))
    if cause == "eviction":
        cluster.run_for(2)
        lab.run_transient_clients(network.hosts[2], first, 4)
    else:
        cluster.run_for(640)
    network.set_rules("outage", f"iifname port1 {SYN_ONLY} drop")
    recovery_times_s = [lab.wait_for_confirmation(first, by_address(second))]
    network.clear_rules("outage")
    recovery_times_s.append(lab.wait_for_confirmation(second, by_address(first)))
    cluster.check_promises(allow_failures=True)
    lab.figures["recovery_s"] = recovery_times_s
    assert max(recovery_times_s) < RECOVERY_LIMIT_S


@pytest.mark.parametrize("application", ["pipe", "three_engines"])
def test_departed_clients_leave_room_for_simultaneous_new_ones(lab: Lab, application: str) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    config = f"{APPLICATIONS[application]}\n[limits]\nmax_peers = 24"
    server = cluster.start_process("server", network.hosts[0], config=config)
    lab.run_transient_clients(network.hosts[1], server, 24)
    clients = [cluster.spawn_process(f"client{i}", network.hosts[2], port=PORT + 10 * i) for i in range(20)]
    cluster.wait_for_ready(*clients)
    # The pause makes the server handle all the handshakes at once.
    server.stop()
    for client in clients * 5:
        cluster.send(client, by_address(server), 100, timeout_ms=1500)
    server.resume()
    cluster.check_promises()


@pytest.mark.benchmark
@pytest.mark.parametrize("fault", ["partition", "pause"])
def test_recovery_of_many_sessions_on_two_cores(lab: Lab, request: pytest.FixtureRequest, fault: str) -> None:
    """One host with 10 endpoints on two cores is cut off or paused: 3,600 sessions in the full run.

    Both ends of every session send during the outage, and again when it ends.
    """
    is_failure_expected = lab.is_full and not lab.is_benchmark
    if is_failure_expected:
        request.applymarker(expect_failure("many-sessions-recover-slowly", is_race=True))
    network, cluster, record = lab.create_network(37 if lab.is_full else 2), lab.cluster, lab.cluster.record
    # The two cores run the host's own network stack, but not the router's or the peers'.
    local_cores, other_cores = split_cores(2)
    network.hosts[0].namespace.set_receive_cores(HOST_INTERFACE, local_cores)
    network.wire.set_receive_cores("h0", other_cores)
    cluster.default_wrapper = build_affinity_wrapper(local_cores)
    local_nodes = [
        cluster.spawn_process(f"local{i}", network.hosts[0], port=PORT + 10 * i) for i in range(10)
    ]
    cluster.default_wrapper = build_affinity_wrapper(other_cores)
    routes: list[tuple[PipeProcess, Destination]] = []

    def send_messages() -> list[int]:
        return cluster.send_all(routes, 15_000)

    def measure_round(indices: list[int], start: float) -> float:
        for index in indices:
            cluster.wait_for_outcome(index)
        return max(record.outcome_times[index] for index in indices) - start

    for host in network.hosts[1:]:
        # The peers stand for separate machines, so they must not take each other's cores by spinning.
        peers = [
            cluster.spawn_process(f"peer{host.index}_{i}", host, port=PORT + 10 * i, config="spin_us = 0")
            for i in range(10)
        ]
        cluster.wait_for_ready(*local_nodes, *peers)
        # Each side dials half of the sessions.
        pairs = [*itertools.product(peers, local_nodes[:5]), *itertools.product(local_nodes[5:], peers)]
        for direction in (pairs, [(second, first) for first, second in pairs]):
            new_routes = [(sender, by_address(receiver)) for sender, receiver in direction]
            measure_round(cluster.send_all(new_routes, 15_000), 0)
            routes += new_routes
    lab.figures["sessions"] = len(routes) // 2
    cluster.run_for(3 if lab.is_full else 0.5)
    start = time.monotonic()
    lab.figures["healthy_round_s"] = measure_round(send_messages(), start)
    cluster.check_confirmed(range(len(record)))
    paused_nodes = local_nodes if fault == "pause" else []
    network.set_rules("outage", "" if paused_nodes else "drop")
    for node in paused_nodes:
        node.stop()
    indices = send_messages()
    cluster.run_for(2)
    network.clear_rules("outage")
    start = time.monotonic()
    for node in paused_nodes:
        node.resume()
    recovery_s = measure_round(indices + send_messages(), start)
    lab.figures.update(first_exchange_s=measure_round(indices, start), messages=cluster.summarize())
    lab.figures["recovery_s"] = recovery_s
    cluster.check_promises(allow_failures=is_failure_expected and fault == "partition")
    require_promise(all(each.event == "confirmed" for each in record.outcome_counts), cluster.summarize())
    require_promise(recovery_s < RECOVERY_LIMIT_S or not lab.is_full, f"recovery took {recovery_s:.2f} s")


@pytest.mark.benchmark
@pytest.mark.parametrize("is_fail_fast", [False, True], ids=["default", "fail_fast"])
@pytest.mark.parametrize("port_count", [1, 200], ids=["same_port", "new_ports"])
def test_closed_port_fails_a_send_at_once(lab: Lab, is_fail_fast: bool, port_count: int) -> None:
    """The times include the pipes, and waking the sender from sleep."""
    network, cluster, record = lab.create_network(), lab.cluster, lab.cluster.record
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    network.set_rules("syns", f"{SYN_ONLY} tcp dport > {PORT} counter name hits")
    delays_ms = []
    for number in range(200 if lab.is_full else 10):
        address = f"{pair.server.host.address}:{8000 + number % port_count}"
        destination = Destination(address, Ownership(), is_fail_fast)
        index = cluster.send_and_poll(pair.client, destination)
        cluster.run_for(0.005)
        assert record.outcomes[index] == ("failed", "unreachable", "no")
        delays_ms.append(1000 * (record.outcome_times[index] - record.submit_times[index]))
    cluster.check_promises(allow_failures=True)
    lab.figures.update(p50_ms=get_percentile(delays_ms, 0.5), worst_ms=max(delays_ms))
    lab.check_target("p99_ms", get_percentile(delays_ms, 0.99), 2)
    if port_count == 1:
        assert 0 < network.get_hit_count("syns") <= len(delays_ms)
        # No send may wait for the backoff of an earlier dial.
        assert get_percentile(delays_ms, 0.5) < 25
    else:
        assert network.get_hit_count("syns") == len(delays_ms)


def test_send_to_a_starting_endpoint_waits_unless_it_is_fail_fast(lab: Lab) -> None:
    network, cluster, record = lab.create_network(), lab.cluster, lab.cluster.record
    client = cluster.start_process("client", network.hosts[0])
    server = cluster.spawn_process("server", network.hosts[1])
    cluster.wait_until(lambda: network.router.can_connect(server.host.address, PORT), 10, "listener")
    waiting_index = cluster.send(client, by_address(server), 100)
    fail_fast_index = cluster.send(client, by_address(server)._replace(is_fail_fast=True), 100)
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed([waiting_index])
    assert record.outcomes[fail_fast_index] == ("failed", "unreachable", "no")
    assert record.outcome_times[fail_fast_index] <= record.outcome_times[waiting_index]


@pytest.mark.benchmark
@pytest.mark.parametrize("application", ["pipe", "endpoint"])
@pytest.mark.parametrize(("fault", "limit_ms"), [("drain", 20), ("kill", 150)], ids=["drain", "kill"])
def test_failover_between_two_replicas(lab: Lab, fault: str, limit_ms: int, application: str) -> None:
    """A query is a fail-fast send to a random replica and, if that fails, one to the other replica."""
    network, cluster, record = lab.create_network(3), lab.cluster, lab.cluster.record
    client, *replicas = cluster.start_processes(network.hosts, APPLICATIONS[application])
    for replica in replicas:
        lab.check_delivery(client, by_address(replica), replica)
    destinations = [by_address(replica)._replace(is_fail_fast=True) for replica in replicas]
    retry_indices: dict[int, int] = {}
    retries: set[int] = set()

    def retry_failure(index: int) -> None:
        if record.outcomes[index].event == "failed" and index not in retries:
            other = destinations[record.expected_receivers[index] is destinations[0].expected_receiver]
            retry_indices[index] = cluster.send(client, other, record.lengths[index])
            retries.add(retry_indices[index])

    cluster.handle_outcome = retry_failure
    load = cluster.add_load(Load(client, destinations, 1000))
    for replica_index in (0, 1) * (5 if lab.is_full else 1):
        cluster.run_for(0.3)
        replica = replicas[replica_index]
        replica.kill() if fault == "kill" else cluster.terminate_process(replica)
        replicas[replica_index] = cluster.start_process(
            replica.name, replica.host, config=APPLICATIONS[application]
        )
        successor = replicas[replica_index].incarnation
        cluster.wait_until(successor.accepted_senders.__len__, 5, "query at the restarted replica")
    cluster.check_promises(allow_failures=True)
    last_indices = [retry_indices.get(index, index) for index in load.indices]
    cluster.check_confirmed(last_indices)
    assert retries
    assert fault == "kill" or {record.outcomes[index].delivery for index in retry_indices} == {"no"}
    latencies_ms = [
        1000 * (record.outcome_times[last] - record.submit_times[first])
        for first, last in zip(load.indices, last_indices, strict=True)
    ]
    lab.figures.update(
        queries=len(latencies_ms), retries=len(retries), p99_ms=get_percentile(latencies_ms, 0.99)
    )
    lab.figures["worst_query"] = record.describe_message(load.indices[latencies_ms.index(max(latencies_ms))])
    lab.check_target("worst_ms", max(latencies_ms), limit_ms)
