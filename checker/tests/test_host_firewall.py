"""The host's firewall applies to the packets of no flow, and no entry of a flow admits a later connection."""

import re
import socket
import struct

import pytest
from test_host_policy import set_firewall_rule

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import HOST_INTERFACE, PORT, SYN_ONLY, Host, Network
from tframe_checker.record import CONFIRMED_FRAMED
from tframe_checker.segment import SYN


def send_ping(source: Host, destination: Host) -> None:
    header = struct.pack("!HHIIBBH", 9, PORT, 1, 0, 8 << 4, SYN, 1000)
    timestamps = struct.pack("!BBIIBB", 8, 10, 1, 0, 1, 1)
    addresses = socket.inet_aton(source.address) + socket.inet_aton(destination.address)
    pseudo_header = addresses + struct.pack("!HH", socket.IPPROTO_TCP, 32)
    checksum = -int.from_bytes(pseudo_header + header + timestamps) % 0xFFFF
    with source.namespace.enter(), socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP) as sender:
        sender.sendto(header + struct.pack("!HH", checksum, 0) + timestamps, (destination.address, 0))


def count_packets(network: Network, table: str, condition: str) -> None:
    network.set_rules(table, f"{condition} counter name hits", hook="prerouting priority -300")


def find_dial_port(network: Network) -> int:
    """Returns the source port of the only connection through the router."""
    (port,) = re.findall(r"ESTABLISHED .*?sport=(\d+)", network.router.run_command("conntrack --dump"))
    return int(port)


@pytest.mark.parametrize(
    "chain", ["output", pytest.param("input", marks=expect_failure("reset-bypasses-host-firewall"))]
)
def test_denied_host_gets_no_answer_to_a_stray_segment_or_a_ping(lab: Lab, chain: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    host, field = pair.server.host, "saddr" if chain == "input" else "daddr"
    set_firewall_rule(chain, f"ip {field} {pair.client.host.address} drop", host, True)
    pair.server.kill()
    count_packets(network, "answers", f"ip saddr {host.address}")
    cluster.start_process(pair.server.name, host)
    send_ping(pair.client.host, host)
    assert cluster.send_and_wait(pair.client, pair.to_server, timeout_ms=1000).event == "failed"
    packet_count = network.get_hit_count("answers")
    require_promise(packet_count == 0, f"{packet_count} packets passed the host's firewall")
    pair.client.kill()
    set_firewall_rule(chain, "", host, False)
    count_packets(network, "ping_answers", "tcp dport 9 tcp flags & rst != 0")
    send_ping(pair.client.host, host)
    cluster.wait_until(lambda: network.get_hit_count("ping_answers"), 10, "answer without the rule")


def test_restart_is_detected_behind_an_output_chain_that_drops_stray_resets(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host = network.hosts[1]
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    set_firewall_rule("output", "ct state invalid counter name hits drop", host, True)
    pair.server.kill()
    pair.server = cluster.start_process(pair.server.name, host)
    assert lab.wait_for_confirmation(pair.client, pair.to_server) < 1
    assert host.namespace.get_hit_count("host") > 0
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 5)
    cluster.check_promises(allow_failures=True)


@expect_failure("probe-passes-rule-on-user")
def test_probe_follows_a_firewall_rule_on_the_current_user(lab: Lab) -> None:
    network, cluster, config = lab.create_network(), lab.cluster, APPLICATIONS["endpoint"]
    host = network.hosts[0]
    set_firewall_rule("output", "meta skuid 65534 ct state new drop", host, True)
    count_packets(network, "syns", f"ip saddr {host.address} {SYN_ONLY}")
    server = cluster.start_process("server", host, config=config, wrapper=["env", "TFRAME_USER_ID=65534"])
    client = cluster.start_process("client", network.hosts[1], config=config)
    assert cluster.send_and_wait(client, by_address(server)).event == "confirmed"
    cluster.send_and_wait(server, by_address(client), timeout_ms=1000)
    syn_count = network.get_hit_count("syns")
    require_promise(syn_count == 0, f"{syn_count} SYNs passed the rule")


@pytest.mark.parametrize("zone", [0, pytest.param(5, marks=expect_failure("conntrack-zone-keeps-entry"))])
def test_handshake_leaves_no_established_entry(lab: Lab, zone: int) -> None:
    """A rule that accepts established connections would pass a later SYN with the entry's ports."""
    network = lab.create_network()
    namespace = network.hosts[1].namespace
    for key, hook in (("iifname", "prerouting"), ("oifname", "output")):
        rule = f"{key} {HOST_INTERFACE} ct zone set {zone}"
        namespace.set_rules(f"{hook}_zone", rule, hook=f"{hook} priority raw")
    set_firewall_rule("input", "ct state established accept", network.hosts[1], True)
    lab.connect_pair(lab.start_pair(network))
    entries = namespace.run_command(f"conntrack --dump --proto tcp --sport {find_dial_port(network)}")
    require_promise("ESTABLISHED" not in entries, entries)


def test_attached_endpoint_frames_behind_a_rule_that_resets(lab: Lab) -> None:
    client_host, host = lab.create_network().hosts
    set_firewall_rule("input", f"iifname {HOST_INTERFACE} ct state invalid reject with tcp reset", host, True)
    server, client = (
        Daemon(lab, host).start_client("server"),
        lab.cluster.start_process("client", client_host),
    )
    outcomes = {lab.cluster.send_and_wait(client, by_address(server)) for _ in range(20)}
    assert outcomes == {CONFIRMED_FRAMED}
