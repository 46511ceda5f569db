"""Framing stays on through middleboxes that rewrite or forget flows."""

import time

import pytest

from tframe_checker.filters import RandomizeSequences
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load, mix_lengths
from tframe_checker.measurements import get_longest_stall
from tframe_checker.network import FRAMED, PORT
from tframe_checker.payload import MAX_BYTES
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP
from tframe_checker.virtual_address import VirtualAddress

SYN = "tcp flags & syn == syn counter name hits"
# These rules run before conntrack, which therefore tracks the rewritten packets.
REWRITES = {
    "strip_sack": f"{SYN} reset tcp option sack-perm",
    "strip_window_scale": f"{SYN} reset tcp option window",
    "strip_all_options": f"{SYN} reset tcp option sack-perm reset tcp option window reset tcp option maxseg",
    "clamp_mss": f"{SYN} tcp option maxseg size set 1200",
    "clamp_mss_one_way": f"iifname port0 {SYN} tcp option maxseg size set 536",
    "raise_window": f"{FRAMED} counter name hits tcp window set 0xffff",
    "lower_window": f"{FRAMED} counter name hits tcp window set 0x4000",
    "clear_dscp": "ip dscp != 0 counter name hits ip dscp set 0",
}


def exchange_messages(lab: Lab, pair: Pair) -> None:
    """Sends boundary lengths one at a time, then a second of mixed traffic, in both directions."""
    for length in (9, 536, 1024, 1025, 1460, 1461, 65_536, MAX_BYTES):
        for sender, destination in pair.directions:
            lab.cluster.send_and_wait(sender, destination, length)
    lab.start_traffic(pair, 1000, mix_lengths(0.005))
    lab.cluster.run_for(5 if lab.is_full else 0.5)


@pytest.mark.parametrize("rewrite", REWRITES)
def test_framing_survives_header_rewriting(lab: Lab, rewrite: str) -> None:
    network = lab.create_network()
    network.set_rules("rewrite", REWRITES[rewrite], hook="prerouting priority -300")
    exchange_messages(lab, lab.start_pair(network, "short_dscp = 46" if rewrite == "clear_dscp" else ""))
    lab.check_all_framed()
    lab.figures["invalid"] = network.get_hit_count("invalid")
    assert network.get_hit_count("rewrite") > 0


def test_framing_survives_window_rewriting_that_starts_later(lab: Lab) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    network.set_rules("rewrite", REWRITES["raise_window"], hook="prerouting priority -300")
    exchange_messages(lab, pair)
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 10)
    lab.cluster.check_promises()
    lab.figures["messages"] = lab.cluster.summarize()


@pytest.mark.usefixtures("raise_priority")
def test_framing_survives_sequence_randomization(lab: Lab) -> None:
    network, randomization = lab.create_network(), RandomizeSequences()
    lab.insert_middlebox(network, network.hosts[0], randomization)
    exchange_messages(lab, lab.start_pair(network))
    lab.check_all_framed()
    assert randomization.hit_count.value > 1000
    assert network.get_hit_count("invalid") == 0, network.describe_invalid_packets()


def test_framing_survives_nat_rebinding(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.enable_masquerading(network.hosts[0])
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    loads = lab.start_traffic(pair, 500, mix_lengths(0.005))
    start = time.monotonic()
    for _ in range(5 if lab.is_full else 2):
        network.router.run_command("conntrack --flush")
        cluster.run_for(1.5)
    end = time.monotonic()
    lab.check_all_framed()
    lab.figures["stall_s"] = stall_s = max(
        get_longest_stall(cluster.record, load.indices, start, end) for load in loads
    )
    assert network.get_hit_count("masquerading") > 2
    assert stall_s < 1


@pytest.mark.full
@pytest.mark.parametrize("path", ["framed", "fallback"])
def test_path_survives_35_seconds_of_idleness(lab: Lab, path: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.enable_masquerading(network.hosts[0])
    expected = lab.select_path(network, path)
    pair = lab.start_pair(network)
    lab.connect_pair(pair, expected)
    cluster.run_for(35)
    # The server is first: it cannot dial through the NAT, so the entry must still exist.
    for sender, destination in reversed(pair.directions):
        assert cluster.send_and_wait(sender, destination, timeout_ms=150) == expected
    cluster.check_promises()
    assert path == "fallback" or network.get_hit_count("invalid") == 0


@pytest.mark.usefixtures("raise_priority")
def test_framing_survives_a_load_balancer(lab: Lab) -> None:
    network, cluster = lab.create_network(4), lab.cluster
    balancer = VirtualAddress(network, *network.hosts[2:])
    nodes = cluster.start_processes(network.hosts)
    for client in nodes[:2]:
        cluster.add_load(Load(client, [balancer.destination], 1000, mix_lengths(0.005)))
    cluster.run_for(1.5)
    lab.check_all_framed()
    assert set(cluster.record.receivers) == {backend.incarnation for backend in nodes[2:]}
    assert network.get_hit_count("invalid") == 0


def test_backend_change_never_delivers_twice(lab: Lab) -> None:
    """Before each change the backend's packets are dropped, so that delivered messages lack receipts."""
    network, cluster = lab.create_network(3), lab.cluster
    balancer = VirtualAddress(network, network.hosts[1])
    client, *backends = cluster.start_processes(network.hosts)
    cluster.add_load(Load(client, [balancer.destination], 1000, mix_lengths(0.005), (3000,)))
    for backend in backends * (4 if lab.is_full else 1) + backends[:1]:
        balancer.set_backends(backend.host)
        network.clear_rules("receipts")
        cluster.run_for(1.2)
        index = cluster.send(client, balancer.destination, 100)
        assert cluster.wait_for_outcome(index) == CONFIRMED_FRAMED
        assert cluster.wait_for_receiver(index) is backend.incarnation
        network.set_rules("receipts", f"iifname {backend.host.router_interface} drop")
    cluster.check_promises(allow_failures=True)
    record = cluster.record
    lab.figures["messages"] = cluster.summarize()
    assert any(
        receiver and outcome.event == "failed"
        for receiver, outcome in zip(record.receivers, record.outcomes, strict=True)
    )


@pytest.mark.parametrize("sends_icmp", [True, False], ids=["icmp", "black_hole"])
def test_path_mtu_below_the_mss_does_not_hang(lab: Lab, sends_icmp: bool) -> None:
    network = lab.create_network()
    for host in network.hosts:
        network.router.run_ip(
            f"route replace 10.88.{host.index}.0/24 dev {host.router_interface} mtu lock 1300"
        )
    if not sends_icmp:
        network.set_rules("black_hole", "ip protocol icmp drop", hook="output priority 0")
    pair = lab.start_pair(network)
    measured = lab.cluster.send(pair.client, pair.to_server, 100_000)
    lab.cluster.wait_for_outcome(measured)
    lab.figures["first_message_s"] = (
        lab.cluster.record.outcome_times[measured] - lab.cluster.record.submit_times[measured]
    )
    exchange_messages(lab, pair)
    lab.cluster.check_promises()
    lab.figures["messages"] = lab.cluster.summarize()


def test_syn_proxy_costs_at_most_a_fallback(lab: Lab) -> None:
    network = lab.create_network()
    network.router.set_sysctl("net.ipv4.tcp_syncookies", 1)
    network.set_rules(
        "untracked", f"iifname port0 tcp dport {PORT} tcp flags syn notrack", hook="prerouting priority -300"
    )
    network.clear_rules("invalid")
    network.set_rules(
        "proxy",
        f"iifname port0 tcp dport {PORT} ct state invalid,untracked counter name hits"
        " synproxy mss 1460 wscale 7 timestamp sack-perm",
        "ct state invalid drop",
    )
    pair = lab.start_pair(network)
    index = lab.cluster.send(pair.client, pair.to_server, 100)
    assert lab.cluster.wait_for_outcome(index) in (CONFIRMED_FRAMED, CONFIRMED_TCP)
    delay_s = lab.cluster.record.outcome_times[index] - lab.cluster.record.submit_times[index]
    exchange_messages(lab, pair)
    lab.cluster.check_promises()
    lab.figures.update(first_message_s=delay_s, messages=lab.cluster.summarize())
    assert network.get_hit_count("proxy") > 0
    assert delay_s < 1
