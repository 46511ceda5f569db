"""Faults that say nothing about the framing cause no fallback, and a reconnect obeys the host's rules."""

import time

import pytest

from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Destination, Load, by_address, by_name, mix_lengths
from tframe_checker.network import DESTINATION_NAT_HOOK, FRAMED, PORT, SYN_ONLY
from tframe_checker.record import CONFIRMED_TCP, Ownership


@pytest.mark.parametrize("pause_s", [0.25, 0.45, 1.0])
@pytest.mark.parametrize("paused", ["client", "server"])
def test_repeated_pauses_cause_no_fallback(lab: Lab, paused: str, pause_s: float) -> None:
    pair = lab.start_pair(lab.create_network())
    lab.connect_pair(pair)
    lab.start_traffic(pair, 100, mix_lengths(0.005))
    process = pair.client if paused == "client" else pair.server
    for _ in range(20 if lab.is_full else 3):
        process.stop()
        lab.cluster.run_for(pause_s)
        process.resume()
        lab.cluster.run_for(0.05)
    lab.check_all_framed()


@pytest.mark.parametrize(
    "fault",
    ["pause", "partition", "partition_and_flush", "flush_without_pings", "flush_without_pings_or_first_peer"],
)
@pytest.mark.usefixtures("raise_priority")
def test_stalled_flows_are_replaced_only_if_they_are_broken(lab: Lab, fault: str) -> None:
    """Of six flows that stall together, one is always replaced."""
    network, cluster = lab.create_network(), lab.cluster
    client = cluster.spawn_process("client", network.hosts[0])
    servers = [cluster.spawn_process(f"server{i}", network.hosts[1], port=PORT + 10 * i) for i in range(6)]
    cluster.wait_for_ready(client, *servers)
    for server in servers:
        lab.check_delivery(client, by_address(server), server)
    rules = [f"iifname port0 {SYN_ONLY} tcp option maxseg exists counter name hits accept"]
    rules += [f"{SYN_ONLY} drop"] * ("without_pings" in fault)
    network.set_rules("dials", *rules)
    network.set_rules("outage", "drop" if "partition" in fault else "")
    paused_servers = servers if fault == "pause" else []
    for server in paused_servers:
        server.stop()
    if "flush" in fault:
        network.router.run_command("conntrack --flush")
    has_dead_peer = fault.endswith("first_peer")
    if has_dead_peer:
        servers[0].stop()
        cluster.send(client, by_address(servers[0]), 100, 2000)
        cluster.run_for(0.05)
    indices = cluster.send_all([(client, by_address(server)) for server in servers[has_dead_peer:]], 5000)
    cluster.run_for(0 if "without_pings" in fault else 1.5)
    network.clear_rules("outage")
    start = time.monotonic()
    for server in paused_servers:
        server.resume()
    for index in indices:
        cluster.wait_for_outcome(index)
    counters = cluster.run_pipe_command(client, command="status")["engine"]["counters"]
    cluster.check_promises(allow_failures=has_dead_peer)
    cluster.check_confirmed(indices)
    lab.figures["recovery_s"] = recovery_s = max(cluster.record.outcome_times[i] for i in indices) - start
    assert recovery_s < 1
    assert counters["paths_opened"] - len(servers) == (6 - has_dead_peer if "flush" in fault else 1)
    # Each server gets a test connection, and then a redial or a second test. While a peer stays silent,
    # the canary's dial and one test are each repeated at most every 200 ms.
    lab.figures["syn_count"] = syn_count = network.get_hit_count("dials")
    assert 0 < syn_count <= 2 * len(servers) + (2 * 6 if has_dead_peer or fault == "pause" else 0)


@expect_failure("paused-peers-get-test-connections")
def test_only_the_canary_among_paused_peers_is_dialled(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    client = cluster.spawn_process("client", network.hosts[0])
    servers = [cluster.spawn_process(f"server{i}", network.hosts[1], port=PORT + 10 * i) for i in range(6)]
    cluster.wait_for_ready(client, *servers)
    for server in servers:
        lab.check_delivery(client, by_address(server), server)
    rule = f"iifname port0 {SYN_ONLY} tcp option maxseg exists add @dialled {{ tcp dport }}"
    network.set_rules("dials", rule, objects="set dialled { typeof tcp dport; flags dynamic; }")
    for server in servers:
        server.stop()
    cluster.send_all([(client, by_address(server)) for server in servers], 5000)
    cluster.run_for(1)
    listing = network.router.run_command("nft list set ip dials dialled")
    for server in servers:
        server.resume()
    cluster.check_promises()
    require_promise(sum(str(server.port) in listing for server in servers) <= 1, listing)


@pytest.mark.parametrize("host_index", [0, 1], ids=["client", "server"])
def test_carrier_loss_causes_no_fallback(lab: Lab, host_index: int) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.start_traffic(pair, 100)
    interface = network.hosts[host_index].router_interface
    for duration_s in [0.1, 0.5, 0.8, 1.5] * 3 if lab.is_full else [0.1, 0.8]:
        network.router.run_ip(f"link set {interface} down")
        lab.cluster.run_for(duration_s)
        network.router.run_ip(f"link set {interface} up")
        lab.cluster.send_and_wait(pair.client, pair.to_server)
    lab.check_all_framed()


def test_random_loss_causes_no_fallback(lab: Lab) -> None:
    """The reconnects expose the handshake to the loss too."""
    network = lab.create_network()
    network.set_rules("loss", "numgen random mod 100 < 5 counter name hits drop")
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300, mix_lengths(0.005))
    for _ in range(100 if lab.is_full else 4):
        lab.cluster.run_for(0.2)
        lab.cluster.run_pipe_command(pair.client, command="reconnect")
        lab.cluster.send_and_wait(pair.client, pair.to_server)
    lab.check_all_framed()
    assert network.get_hit_count("loss") > 0


@pytest.mark.parametrize(
    "wrapper", [[], ["setpriv", "--bounding-set=-bpf,-sys_admin"]], ids=["bpf", "no_bpf"]
)
@pytest.mark.parametrize("hook", ["input", "output"])
def test_reconnect_is_a_new_connection_to_a_stateful_host_firewall(
    lab: Lab, hook: str, wrapper: list[str]
) -> None:
    network, cluster = lab.create_network(), lab.cluster
    cluster.default_wrapper = wrapper
    namespace = network.hosts[hook == "input"].namespace
    established = "ct state established accept"
    namespace.set_rules("host", established, hook=f"{hook} priority 0")
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    # Afterwards the host's connection tracker has seen every dial port.
    for _ in range(10):
        cluster.run_pipe_command(pair.client, command="reconnect")
        lab.wait_for_confirmation(pair.client, pair.to_server)
    namespace.set_rules("host", established, f"tcp dport {PORT} drop", hook=f"{hook} priority 0")
    cluster.run_pipe_command(pair.server if hook == "input" else pair.client, command="reconnect")
    cluster.run_for(0.1)
    load = cluster.add_load(Load(pair.client, [pair.to_server], 50, timeouts_ms=(700,)))
    cluster.run_for(1.2)
    lab.check_undelivered(load.indices)


def test_responder_that_cannot_dial_falls_back(lab: Lab) -> None:
    """The initiator is idle, so only the responder can notice the block."""
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.check_delivery(pair.client, by_address(pair.server), pair.server)
    lab.check_delivery(pair.server, by_address(pair.client), pair.client)
    cluster.run_for(1)
    network.set_rules("block", f"{FRAMED} drop", f"ip daddr {pair.client.host.address} {SYN_ONLY} drop")
    index = cluster.send(pair.server, by_name(pair.client), 100, 5000)
    assert cluster.wait_for_outcome(index) == CONFIRMED_TCP
    cluster.check_promises()


def test_backend_change_fails_no_message_to_a_paused_client(lab: Lab) -> None:
    """The client's redial reaches a closed port before the server's dial reaches the client."""
    network, cluster = lab.create_network(3), lab.cluster
    pair = lab.start_pair(network)
    service = Destination(f"10.88.100.1:{PORT}", Ownership(pair.server.address))

    def select_backend(address: str) -> None:
        network.set_rules("balancer", f"ip daddr 10.88.100.1 dnat to {address}", hook=DESTINATION_NAT_HOOK)

    select_backend(pair.server.host.address)
    lab.check_delivery(pair.client, service, pair.server)
    lab.check_delivery(pair.server, by_name(pair.client), pair.client)
    pair.client.stop()
    indices = cluster.send_all([(pair.server, by_name(pair.client))] * 10, 5000)
    cluster.run_for(1.3)
    select_backend(network.hosts[2].address)
    network.router.run_command("conntrack -F")
    network.set_rules("outage", f"ip saddr {pair.server.host.address} drop")
    cluster.send(pair.client, service, 100)
    pair.client.resume()
    cluster.run_for(0.2)
    network.clear_rules("outage")
    cluster.check_promises(allow_failures=True)
    failure_count = sum(cluster.record.outcomes[index].event != "confirmed" for index in indices)
    assert not failure_count, f"{failure_count} messages to the client failed"


def test_reconnect_during_a_long_message_counts_no_bad_record(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.limit_rate(network.hosts[1], 50)
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    cluster.send(pair.client, pair.to_server, 4_000_000, 20_000)
    for _ in range(4):
        cluster.run_for(0.15)
        cluster.run_pipe_command(pair.server, command="reconnect")
    counters = cluster.run_pipe_command(pair.server, command="status")["engine"]["counters"]
    cluster.check_promises()
    assert counters["dropped_bad_record"] == 0
