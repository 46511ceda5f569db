"""Messages move again within a second when a middlebox blocks the framing, and framing resumes after."""

import itertools
import math
import time
from collections.abc import Callable

import pytest

from tframe_checker.filters import Delay, InjectResets, Resegment
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load, by_address, by_name, mix_lengths
from tframe_checker.measurements import (
    get_first_outcome_time,
    get_latencies,
    get_longest_stall,
    select_sent_between,
)
from tframe_checker.network import FRAMED, HOST_INTERFACE, PORT, TAGGED, Network
from tframe_checker.payload import MAX_BYTES
from tframe_checker.process import build_affinity_wrapper, split_cores
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP

FALLBACK_LIMIT_S = 1.0
BLOCK_DURATION_S = 2.0
RECOVERY_LIMIT_S = 60.0

RULES = {
    "drop_both_directions": f"{FRAMED} counter name hits drop",
    "drop_from_client": f"iifname port0 {FRAMED} counter name hits drop",
    "drop_from_server": f"iifname port1 {FRAMED} counter name hits drop",
    "reject_with_reset": f"{FRAMED} counter name hits reject with tcp reset",
}
FILTERS = {"inject_resets": InjectResets, "resegment": Resegment}


def create_block(lab: Lab, network: Network, kind: str) -> Callable[[bool], None]:
    """Returns a function that starts or ends the block."""
    if kind in RULES:
        return lambda is_enabled: network.set_rules("block", RULES[kind] if is_enabled else "")
    stage = FILTERS[kind](is_enabled=False)
    lab.insert_middlebox(network, network.hosts[0], stage)
    return lambda is_enabled: setattr(stage.is_enabled, "value", is_enabled)


def measure_recovery(lab: Lab, pair: Pair) -> None:
    lab.figures["framing_resumed_s"] = lab.wait_for_path(pair, CONFIRMED_FRAMED, RECOVERY_LIMIT_S)
    assert lab.cluster.send_and_wait(pair.client, pair.to_server, 300_000) == CONFIRMED_FRAMED


def measure_first_message(lab: Lab, pair: Pair, length: int = 1000) -> None:
    record = lab.cluster.record
    index = lab.cluster.send(pair.client, pair.to_server, length)
    outcome = lab.cluster.wait_for_outcome(index)
    lab.figures["first_message_s"] = delay_s = record.outcome_times[index] - record.submit_times[index]
    assert outcome.event == "confirmed"
    assert delay_s < FALLBACK_LIMIT_S


@pytest.mark.parametrize("kind", [*RULES, *FILTERS])
def test_block_from_the_start(lab: Lab, kind: str) -> None:
    network = lab.create_network()
    set_block = create_block(lab, network, kind)
    set_block(True)
    pair = lab.start_pair(network)
    measure_first_message(lab, pair)
    for sender, destination in pair.directions:
        assert lab.cluster.send_and_wait(sender, destination, 300_000) == CONFIRMED_TCP
    set_block(False)
    measure_recovery(lab, pair)
    lab.cluster.check_promises()


@pytest.mark.parametrize("is_behind_nat", [False, True], ids=["routed", "nat"])
@pytest.mark.parametrize("kind", [*RULES, *FILTERS])
def test_block_under_load(lab: Lab, kind: str, is_behind_nat: bool) -> None:
    network, cluster = lab.create_network(), lab.cluster
    if is_behind_nat:
        network.enable_masquerading(network.hosts[0])
    set_block = create_block(lab, network, kind)
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    loads = lab.start_traffic(pair, 300)
    cluster.run_for(0.2)
    start = time.monotonic()
    set_block(True)
    cluster.run_for(BLOCK_DURATION_S)
    end = time.monotonic()
    assert cluster.send_and_wait(pair.client, pair.to_server, 1000) == CONFIRMED_TCP
    set_block(False)
    measure_recovery(lab, pair)
    cluster.check_promises()
    stall_s = max(get_longest_stall(cluster.record, load.indices, start, end) for load in loads)
    blocked = select_sent_between(cluster.record, range(len(cluster.record)), start, end)
    lab.figures.update(stall_s=stall_s, worst_latency_s=max(get_latencies(cluster.record, blocked)))
    assert stall_s < FALLBACK_LIMIT_S


@pytest.mark.parametrize("config", ["", "# example: endpoint_pipe\nengines = 2"], ids=["pipe", "two_engines"])
@pytest.mark.parametrize("pause_s", [0.0, 0.15], ids=["running", "after_a_pause"])
def test_block_of_a_full_mesh(lab: Lab, config: str, pause_s: float) -> None:
    """Each endpoint has nine sessions, so it probes one at a time. A pause lengthens its timeouts."""
    network, cluster = lab.create_network(10), lab.cluster
    nodes = cluster.start_processes(network.hosts, config)
    loads = [
        cluster.add_load(Load(sender, [by_address(receiver)], 10))
        for sender, receiver in itertools.permutations(nodes, 2)
    ]
    cluster.run_for(0.5)
    for node in nodes if pause_s else []:
        node.stop()
        cluster.run_for(pause_s)
        node.resume()
    start = time.monotonic()
    network.set_rules("block", RULES["drop_both_directions"])
    cluster.run_for(BLOCK_DURATION_S)
    end = time.monotonic()
    network.clear_rules("block")

    def has_resumed(load: Load) -> bool:
        return math.isfinite(get_first_outcome_time(cluster.record, load.indices, CONFIRMED_FRAMED, end))

    cluster.wait_until(lambda: all(map(has_resumed, loads)), RECOVERY_LIMIT_S, "return to framing")
    lab.figures["framing_resumed_s"] = time.monotonic() - end
    cluster.check_promises()
    indices = [index for load in loads for index in load.indices]
    latencies = get_latencies(cluster.record, select_sent_between(cluster.record, indices, start, end))
    lab.figures["worst_latency_s"] = max(latencies)
    assert max(latencies) < FALLBACK_LIMIT_S


def test_block_while_only_the_server_outside_the_nat_sends(lab: Lab) -> None:
    """Only the client can dial, and it has no message to send."""
    network = lab.create_network()
    network.enable_masquerading(network.hosts[0])
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.cluster.run_for(2)
    network.set_rules("block", RULES["drop_both_directions"])
    measure_first_message(lab, Pair(pair.server, pair.client, pair.to_client, pair.to_server))
    lab.cluster.check_promises()


@pytest.mark.parametrize("match", [FRAMED, TAGGED], ids=["framed", "tagged_only"])
def test_block_in_the_middle_of_a_long_message(lab: Lab, match: str) -> None:
    """The block starts after 2 MiB of tagged segments. The time is that of the whole message."""
    network = lab.create_network()
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    network.set_rules(
        "block",
        f"{TAGGED} quota over 2 mbytes add @triggered {{ ip version }}",
        f"ip version @triggered {match} counter name hits drop",
        objects="set triggered { typeof ip version; flags dynamic; }",
    )
    measure_first_message(lab, pair, MAX_BYTES)
    assert network.get_hit_count("block") > 0
    network.clear_rules("block")
    measure_recovery(lab, pair)
    lab.cluster.check_promises()


def test_block_of_tagged_segments_from_the_start(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.set_rules("block", f"{TAGGED} counter name hits drop")
    pair = lab.start_pair(network)
    measure_first_message(lab, pair, 300_000)
    start = time.monotonic()
    loads = lab.start_traffic(pair, 300, mix_lengths(0.02))
    cluster.run_for(BLOCK_DURATION_S)
    end = time.monotonic()
    cluster.check_promises()
    stall_s = max(get_longest_stall(cluster.record, load.indices, start, end) for load in loads)
    lab.figures.update(stall_s=stall_s, messages=cluster.summarize())
    assert network.get_hit_count("block") > 0
    assert stall_s < FALLBACK_LIMIT_S


def test_haproxy_as_the_destination(lab: Lab) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    lab.start_haproxy(network.router, network.hosts[0].gateway, network.hosts[1])
    pair.to_server = pair.to_server._replace(to=f"{network.hosts[0].gateway}:{PORT}")
    measure_first_message(lab, pair)
    start = time.monotonic()
    loads = lab.start_traffic(pair, 500, mix_lengths(0.01))
    lab.cluster.run_for(10 if lab.is_full else BLOCK_DURATION_S)
    end = time.monotonic()
    lab.cluster.check_promises()
    stall_s = max(get_longest_stall(lab.cluster.record, load.indices, start, end) for load in loads)
    lab.figures.update(stall_s=stall_s, messages=lab.cluster.summarize())
    assert stall_s < FALLBACK_LIMIT_S


def test_haproxy_intercepts_a_running_session(lab: Lab) -> None:
    """The router starts to terminate connections, and forwards none, in the middle of the traffic."""
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.start_haproxy(network.router, network.hosts[0].gateway, network.hosts[1])
    lab.connect_pair(pair)
    loads = lab.start_traffic(pair, 300)
    redirect = f"iifname port0 tcp dport {PORT} counter name hits redirect"
    network.set_rules("proxy", redirect, hook="prerouting priority dstnat")
    start = time.monotonic()
    network.set_rules("block", "drop")
    cluster.run_for(BLOCK_DURATION_S)
    end = time.monotonic()
    assert network.get_hit_count("proxy") > 0
    network.set_rules("proxy", hook="prerouting priority dstnat")
    network.clear_rules("block")
    measure_recovery(lab, pair)
    cluster.check_promises()
    lab.figures["stall_s"] = stall_s = max(
        get_longest_stall(cluster.record, load.indices, start, end) for load in loads
    )
    assert stall_s < FALLBACK_LIMIT_S


@pytest.mark.parametrize("paused", ["client", "server"])
def test_paused_peer_does_not_leave_the_session_in_fallback(lab: Lab, paused: str) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300)
    process = pair.client if paused == "client" else pair.server
    process.stop()
    lab.cluster.run_for(1.5)
    process.resume()
    lab.cluster.run_for(0.1)
    lab.figures["framing_resumed_s"] = 0.1 + lab.wait_for_path(pair, CONFIRMED_FRAMED, 5)
    lab.cluster.check_promises()
    lab.figures["messages"] = lab.cluster.summarize()


def test_congested_link_does_not_leave_the_session_in_fallback(lab: Lab) -> None:
    """The endpoints are not told the rate of a 50 Mb/s bottleneck, which three senders overload."""
    network, cluster = lab.create_network(4), lab.cluster
    network.limit_rate(network.hosts[1], 50)
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    for sender in (pair.client, *cluster.start_processes(network.hosts[2:])):
        cluster.add_load(Load(sender, [pair.to_server], 100, lambda _: 500_000, (20_000,), window_messages=4))
    cluster.run_for(10 if lab.is_full else 3)
    cluster.stop_loads()
    cluster.wait_until(lambda: not any(each.outstanding_count for each in cluster.processes), 21, "drain")
    lab.figures["messages"] = cluster.summarize()
    for sender in cluster.processes:
        if sender is not pair.server:
            lab.wait_for_path(Pair(sender, pair.server, pair.to_server, by_name(sender)), CONFIRMED_FRAMED, 5)
    cluster.check_promises()


def test_operator_forces_tcp_and_releases_it(lab: Lab) -> None:
    pair = lab.start_pair(lab.create_network())
    lab.connect_pair(pair)
    lab.start_traffic(pair, 500, mix_lengths(0.01))
    lab.cluster.run_pipe_command(pair.server, command="force_tcp", enabled=True)
    lab.figures["forced_s"] = lab.wait_for_path(pair, CONFIRMED_TCP, 2)
    lab.cluster.run_pipe_command(pair.server, command="force_tcp", enabled=False)
    measure_recovery(lab, pair)
    lab.cluster.check_promises()


@pytest.mark.benchmark
@pytest.mark.parametrize("delay_ms", [0, 5, 15])
@pytest.mark.parametrize("length", [1000, 300_000], ids=["short", "long"])
@pytest.mark.usefixtures("raise_priority")
def test_first_message_through_a_remote_proxy(lab: Lab, length: int, delay_ms: int) -> None:
    """Each endpoint's device sees its socket's own bytes, but no framed segment reaches the peer."""
    network = lab.create_network(3)
    proxy_host = network.hosts[2]
    if delay_ms:
        lab.insert_middlebox(network, proxy_host, Delay(delay_ms / 1000))
    pair = lab.start_pair(network)
    lab.start_haproxy(proxy_host.namespace, proxy_host.address, pair.server.host)
    pair.to_server = pair.to_server._replace(to=f"{proxy_host.address}:{PORT}")
    measure_first_message(lab, pair, length)
    lab.start_traffic(pair, 100, lambda generator: generator.choice((100, 1000, 5000, 30_000)))
    lab.cluster.run_for(10 if lab.is_full else BLOCK_DURATION_S)
    lab.cluster.check_promises()
    record = lab.cluster.record
    lab.figures["worst_latency_s"] = latency_s = max(get_latencies(record, range(len(record))))
    assert latency_s < FALLBACK_LIMIT_S


@pytest.mark.benchmark
@pytest.mark.usefixtures("raise_priority")
def test_first_message_from_behind_pasta_on_one_core(lab: Lab) -> None:
    """pasta terminates TCP in user space, and loses a SYN that follows the RST of its 4-tuple at once."""
    network, cluster = lab.create_network(), lab.cluster
    host, container = network.hosts[0], network.create_container(network.hosts[0])
    cluster.default_wrapper = build_affinity_wrapper(split_cores(1)[0])
    # pasta drops the capability to open another process's descriptors, so it needs a mount.
    namespace_path = lab.output_directory / "container"
    namespace_path.touch()
    host.namespace.run_command(f"mount --no-canonicalize --bind {container.namespace.path} {namespace_path}")
    lab.resources.callback(host.namespace.run_command, f"umount --lazy {namespace_path}")
    command = "pasta --foreground --quiet --runas 0 --ipv4-only --config-net --no-map-gw --no-udp --no-icmp"
    command += f" --no-netns-quit -t none -T none --address {container.private_address} --netmask 24"
    command += f" --gateway 172.17.0.1 --netns {namespace_path}"
    lab.start_program(host.namespace, [*cluster.default_wrapper, *command.split()], "pasta.log")
    server = cluster.start_process("server", network.hosts[1])
    cluster.wait_until(lambda: container.namespace.can_connect(server.host.address, PORT), 10, "pasta link")
    for number in range(30 if lab.is_full else 8):
        client = cluster.start_process(f"client{number}", container, port=PORT + 10 * number)
        for length in (1000, 300_000):
            cluster.send_and_wait(client, by_address(server), length)
        cluster.terminate_process(client)
    cluster.check_promises()
    record = cluster.record
    lab.figures["worst_latency_s"] = latency_s = max(get_latencies(record, range(len(record))))
    assert latency_s < FALLBACK_LIMIT_S


@pytest.mark.benchmark
@pytest.mark.parametrize(
    "hook",
    ["forward priority 10", pytest.param("prerouting priority -300", marks=pytest.mark.full)],
    ids=["after_firewall", "before_firewall"],
)
@pytest.mark.parametrize("path", ["framed", "fallback", "proxy"])
@pytest.mark.usefixtures("raise_priority")
def test_first_message_with_any_one_packet_lost(lab: Lab, path: str, hook: str) -> None:
    """Connects a new pair for each index, and drops the packet with that index on the client's link."""
    network, cluster = lab.create_network(3), lab.cluster
    client_host, server_host, proxy_host = network.hosts
    server = cluster.start_process("server", server_host)
    destination = by_address(server)
    if path == "proxy":
        lab.start_haproxy(proxy_host.namespace, proxy_host.address, server_host)
        destination = destination._replace(to=f"{proxy_host.address}:{PORT}")
    else:
        lab.select_path(network, path)
    latencies_s: list[float] = []
    for packet_index in range(100):
        # Each client has its own address, so that no packet of an earlier one is counted.
        address = f"10.88.0.{10 + packet_index}"
        client_host.namespace.run_ip(f"address add {address}/24 dev {HOST_INTERFACE}")
        client = cluster.start_process(f"client{packet_index}", client_host, bound_address=address)
        network.set_rules(
            "loss",
            *(f"ip {field} {address} jump count" for field in ("saddr", "daddr")),
            hook=hook,
            objects=f"chain count {{ numgen inc mod 1000000 == {packet_index} counter name hits drop; }}",
        )
        index = cluster.send(client, destination, 1000)
        cluster.wait_for_outcome(index)
        latencies_s.append(cluster.record.outcome_times[index] - cluster.record.submit_times[index])
        if path == "framed":
            lab.wait_for_path(Pair(client, server, destination, by_name(client)), CONFIRMED_FRAMED, 5)
        if not network.get_hit_count("loss"):
            break
        client.kill()
    cluster.check_promises()
    worst_s = max(latencies_s)
    lab.figures.update(packets=len(latencies_s) - 1, worst_s=worst_s, worst_index=latencies_s.index(worst_s))
    assert 5 < len(latencies_s) < 100
    assert worst_s < FALLBACK_LIMIT_S, (
        f"seconds by index of the lost packet: {[round(s, 2) for s in latencies_s]}"
    )
