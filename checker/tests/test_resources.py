"""Flows, devices and listeners are released, and one client's load stays its own."""

import sys
import time

import pytest

from tframe_checker import deny_socket_option
from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address
from tframe_checker.network import PORT, Network
from tframe_checker.payload import MAX_BYTES
from tframe_checker.process import PipeProcess
from tframe_checker.record import CONFIRMED_FRAMED

SO_SNDBUFFORCE = 32


def test_idle_flows_above_the_budget_close(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    client = cluster.start_process("client", network.hosts[0], config="[limits]\nflow_budget = 2")
    servers = [
        cluster.spawn_process(f"server{port}", network.hosts[1], port=port) for port in range(7000, 7006)
    ]
    cluster.wait_for_ready(*servers)

    def count_flows() -> int:
        return sum(bool(peer["path"]) for peer in cluster.run_pipe_command(client, command="status")["peers"])

    # A message is not confirmed while its line is longer than the unread output can hold.
    for server in servers:
        server.stop_reading()
    indices = [cluster.send(client, by_address(server), 1 << 20, 20_000) for server in servers]
    cluster.wait_until(lambda: count_flows() == len(servers), 10, "flow to each server")
    for server in servers:
        server.resume_reading()
    assert {cluster.wait_for_outcome(index).event for index in indices} == {"confirmed"}
    deadline = time.monotonic() + 5
    while count_flows() > 2 and time.monotonic() < deadline:
        cluster.run_for(0.1)
    require_promise(count_flows() <= 2, f"{count_flows()} idle flows with a flow_budget of 2")
    cluster.check_promises()


def create_network_with_second_route(lab: Lab) -> Network:
    """Host 0 reaches host 2 through its interface "second"."""
    network = lab.create_network(3)
    _, gateway = network.add_second_interface(network.hosts[0])
    network.hosts[0].namespace.run_ip(f"route add {network.hosts[2].address} via {gateway}")
    return network


@pytest.mark.parametrize("can_force_buffer", [True, False])
def test_congested_route_of_one_client_fails_no_send_of_another(lab: Lab, can_force_buffer: bool) -> None:
    """In a user namespace, the kernel refuses SO_SNDBUFFORCE."""
    network = create_network_with_second_route(lab)
    wrapper = f"{sys.executable} -P {deny_socket_option.__file__} {SO_SNDBUFFORCE}"
    daemon = Daemon(lab, network.hosts[0], wrapper="" if can_force_buffer else wrapper)
    bulk_sender, client = daemon.start_client("bulk"), daemon.start_client("client", PORT + 1)
    check_congested_route(lab, network, bulk_sender, client, [MAX_BYTES] * 48)


def check_congested_route(
    lab: Lab, network: Network, bulk_sender: PipeProcess, client: PipeProcess, lengths: list[int]
) -> None:
    cluster, host, sink_host = lab.cluster, network.hosts[0], network.hosts[2]
    server = cluster.start_process("server", network.hosts[1])
    sinks = [
        cluster.spawn_process(f"sink{port}", sink_host, port=port)
        for port in range(7000, 7000 + len(lengths))
    ]
    cluster.wait_for_ready(*sinks)
    for sink in sinks:
        assert cluster.send_and_wait(bulk_sender, by_address(sink), 1 << 20).event == "confirmed"
    assert cluster.send_and_wait(client, by_address(server)) == CONFIRMED_FRAMED
    host.namespace.run_command("tc qdisc add dev second root tbf rate 200kbit burst 100k limit 20m")
    for sink, length in zip(sinks, lengths, strict=True):
        cluster.send(bulk_sender, by_address(sink), length, 30_000)
    load = cluster.add_load(Load(client, [by_address(server)], 10, timeouts_ms=(1000,)))
    cluster.run_for(10)
    load.stop()
    outcomes = {cluster.wait_for_outcome(index) for index in load.indices}
    require_promise(outcomes == {CONFIRMED_FRAMED}, f"outcomes on the idle interface: {outcomes}")


@pytest.mark.full
def test_congested_route_fails_no_other_send_without_capabilities(lab: Lab) -> None:
    """Whether the flows' windows fill the send buffer depends on their timing and on net.core.wmem_max."""
    network = create_network_with_second_route(lab)
    wrapper = [sys.executable, "-P", deny_socket_option.__file__, str(SO_SNDBUFFORCE)]
    client = lab.cluster.start_process(
        "client", network.hosts[0], config="drop_capabilities = true", wrapper=wrapper
    )
    check_congested_route(lab, network, client, client, [1 << 20] * 96)


def test_health_checks_fail_while_a_daemons_successor_is_stopped(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    daemon = Daemon(lab, network.hosts[0])
    client = daemon.start_client("client")
    client.stop()
    daemon.kill()
    daemon.start()
    stat_command = f"{cluster.binary} stat --json --daemon {daemon.socket_path}"
    cluster.wait_until(lambda: client.host.namespace.run_command(stat_command, statuses=(0, 1)), 10, "status")
    daemon.stop()
    client.resume()
    cluster.run_for(2.5)
    is_open = network.router.can_connect(client.host.address, PORT, 1)
    require_promise(not is_open, "the port accepts connections 2.5 s after the daemon stopped")


def test_host_that_the_firewall_denies_gets_no_reset(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    host, denied_address = pair.server.host, pair.client.host.address
    host.namespace.set_rules("incoming", f"ip saddr {denied_address} drop", hook="input priority 0")
    host.namespace.set_rules("outgoing", f"ip daddr {denied_address} drop", hook="output priority 0")
    pair.server.kill()
    network.set_rules(
        "answers", f"ip saddr {host.address} counter name hits", hook="prerouting priority -300"
    )
    cluster.start_process(pair.server.name, host)
    assert cluster.send_and_wait(pair.client, pair.to_server, timeout_ms=1000).event == "failed"
    packet_count = network.get_hit_count("answers")
    require_promise(packet_count == 0, f"{packet_count} packets passed the host's firewall")
