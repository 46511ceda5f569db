"""Long messages finish on kernel TCP, also on slow links and behind firewalls that block late."""

import pytest

from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address, by_name
from tframe_checker.network import FRAMED, Network
from tframe_checker.payload import MAX_BYTES


def create_slow_network(lab: Lab, megabits_per_second: int) -> Network:
    network = lab.create_network()
    network.router.set_sysctl("net.netfilter.nf_conntrack_acct", 1)
    network.limit_rate(network.hosts[1], megabits_per_second)
    return network


def check_long_message(lab: Lab, network: Network, length: int, timeout_ms: int, config: str = "") -> None:
    cluster, pair = lab.cluster, lab.start_pair(network, config)
    assert cluster.send_and_wait(pair.client, pair.to_server).event == "confirmed"
    outcome = cluster.send_and_wait(pair.client, pair.to_server, length, timeout_ms)
    cluster.check_promises(allow_failures=True)
    require_promise(outcome.event == "confirmed", f"{length} bytes: {outcome}")


def test_slow_stream_is_not_reset_while_it_makes_progress(lab: Lab) -> None:
    """The message needs 4.2 s."""
    check_long_message(lab, create_slow_network(lab, 1), 500_000, 10_000, "tcp_only = true")


def test_block_after_the_first_megabyte_causes_a_fallback(lab: Lab) -> None:
    network = create_slow_network(lab, 50)
    network.set_rules("block", f"{FRAMED} ct bytes > 1000000 drop")
    check_long_message(lab, network, MAX_BYTES, 6000)


def test_probe_does_not_restart_a_long_message(lab: Lab) -> None:
    """Each probe passes its verification and is then reset. The message needs 3.7 s."""
    network = create_slow_network(lab, 10)
    network.set_rules("block", f"{FRAMED} ct packets > 20 reject with tcp reset")
    check_long_message(lab, network, MAX_BYTES, 6000)


@pytest.mark.usefixtures("raise_priority")
def test_responders_long_message_by_address_falls_back_within_a_second(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.router.set_sysctl("net.netfilter.nf_conntrack_acct", 1)
    network.set_rules("block", f"{FRAMED} ct bytes > 1000000 drop")
    for _ in range(10):
        pair = lab.start_pair(network)
        lab.connect_pair(pair)
        cluster.add_load(Load(pair.server, [by_address(pair.client)], 50))
        cluster.run_for(0.2)
        index = cluster.send(pair.server, by_address(pair.client), MAX_BYTES, 20_000)
        assert cluster.wait_for_outcome(index).event == "confirmed"
        delay_s = cluster.record.outcome_times[index] - cluster.record.submit_times[index]
        # The transfers themselves may take 0.3 s.
        require_promise(delay_s < 1.3, f"the message took {delay_s:.2f} s")
        cluster.stop_loads()
        for process in (pair.client, pair.server):
            assert cluster.terminate_process(process) == 0


def test_stream_outlasts_the_kernels_mtu_probing(lab: Lab) -> None:
    """A plain TCP connection needs under 7 s."""
    network = lab.create_network()
    for host in network.hosts:
        host.set_offloads("tso off gso off gro off")
        host.namespace.set_sysctl("net.ipv4.tcp_mtu_probing", 1)
    network.set_rules("mtu", "meta length > 1400 drop")
    check_long_message(lab, network, 3000, 10_000, "tcp_only = true")


def test_attached_clients_stream_passes_an_mtu_black_hole(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    for host in network.hosts:
        host.set_offloads("tso off gso off gro off")
        host.namespace.set_sysctl("net.ipv4.tcp_mtu_probing", 1)
    network.set_rules("mtu", "meta length > 1400 drop")
    client = Daemon(lab, network.hosts[0]).start_client("client")
    server = cluster.start_process("server", network.hosts[1], config="tcp_only = true")
    assert cluster.send_and_wait(client, by_address(server)).event == "confirmed"
    outcome = cluster.send_and_wait(client, by_address(server), 3000, 10_000)
    cluster.check_promises(allow_failures=True)
    require_promise(outcome.event == "confirmed", f"3000 bytes: {outcome}")


def test_stream_with_reverse_traffic_passes_an_mtu_black_hole(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    for host in network.hosts:
        host.set_offloads("tso off gso off gro off")
        host.namespace.set_sysctl("net.ipv4.tcp_mtu_probing", 1)
    network.set_rules("mtu", "meta length > 1400 drop")
    client = cluster.start_process("client", network.hosts[0], config="tcp_only = true")
    server = cluster.start_process("server", network.hosts[1], config="tcp_only = true")
    assert cluster.send_and_wait(client, by_address(server)).event == "confirmed"
    index = cluster.send(client, by_address(server), 3000, 10_000)
    for _ in range(200):
        cluster.send(server, by_name(client), 100, 1000)
        cluster.run_for(0.05)
    outcome = cluster.wait_for_outcome(index)
    cluster.check_promises(allow_failures=True)
    assert outcome.event == "confirmed", outcome
