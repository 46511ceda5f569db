"""The host's firewall applies to the packets of no flow, and no entry of a flow admits a later connection."""

import re
import socket
import struct
from functools import partial

import pytest
from test_host_policy import set_firewall_rule
from test_routing_policy import TwoLinks

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import HOST_INTERFACE, PORT, SYN_ONLY, Host, Network
from tframe_checker.record import CONFIRMED_FRAMED
from tframe_checker.segment import SYN

CHANGE_USER = ["env", "TFRAME_USER_ID=65534"]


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
    # While the port is closed, a segment would get the kernel's RST, which the rule passes.
    pair.client.stop()
    pair.server.kill()
    pair.server = cluster.start_process(pair.server.name, host)
    pair.client.resume()
    assert lab.wait_for_confirmation(pair.client, pair.to_server) < 1
    assert host.namespace.get_hit_count("host") > 0
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 5)
    cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize("mode", ["embedded", "attached"])
def test_probe_follows_a_firewall_rule_on_the_current_user(lab: Lab, mode: str) -> None:
    network, cluster, config = lab.create_network(), lab.cluster, APPLICATIONS["endpoint"]
    host = network.hosts[0]
    set_firewall_rule("output", "meta skuid 65534 ct state new drop", host, True)
    count_packets(network, "syns", f"ip saddr {host.address} {SYN_ONLY}")
    server_config = f'{config}\ndaemon = "{Daemon(lab, host).socket_path}"' if mode == "attached" else config
    server = cluster.start_process("server", host, config=server_config, wrapper=CHANGE_USER)
    client = cluster.start_process("client", network.hosts[1], config=config)
    assert cluster.send_and_wait(client, by_address(server)).event == "confirmed"
    cluster.send_and_wait(server, by_address(client), timeout_ms=1000)
    assert network.get_hit_count("syns") == 0
    set_firewall_rule("output", "", host, False)
    assert cluster.send_and_wait(server, by_address(client)).event == "confirmed"


@pytest.mark.parametrize("can_set_user", [True, False])
def test_daemons_probe_has_the_user_of_its_client(lab: Lab, can_set_user: bool) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host = network.hosts[0]
    set_firewall_rule("output", f"meta skuid != 65534 {SYN_ONLY} counter name hits", host, True)
    rule = f"meta skgid != 65534 {SYN_ONLY} counter name hits"
    host.namespace.set_rules("groups", rule, hook="output priority 0")
    daemon = Daemon(lab, host, wrapper="" if can_set_user else "setpriv --bounding-set=-setuid")
    # The capability lets the user reach the program and its configuration.
    wrapper = "setpriv --reuid=65534 --regid=65534 --clear-groups"
    wrapper += " --inh-caps=+dac_read_search --ambient-caps=+dac_read_search"
    config = f'daemon = "{daemon.socket_path}"'
    server = cluster.start_process("server", host, config=config, wrapper=wrapper.split())
    client = cluster.start_process("client", network.hosts[1])
    assert cluster.send_and_wait(client, by_address(server)) == CONFIRMED_FRAMED
    # A probe has no option other than timestamps. Without CAP_SETUID, the client's dial replaces it.
    if can_set_user:
        network.set_rules("no_dials", f"ip saddr {host.address} {SYN_ONLY} tcp option maxseg exists drop")
    assert cluster.send_and_wait(server, by_address(client)) == CONFIRMED_FRAMED
    syn_count = host.namespace.get_hit_count("host") + host.namespace.get_hit_count("groups")
    require_promise(syn_count == 0, f"{syn_count} SYNs had another user or group")


@pytest.mark.parametrize("zone", [0, 5])
@pytest.mark.parametrize("family", ["ip", "ip6"])
def test_handshake_leaves_no_established_entry_on_either_host(lab: Lab, family: str, zone: int) -> None:
    """The rule that rejects the packets which end the entry must not reset the flow."""
    links = TwoLinks(lab, family, lab.create_network().hosts)
    for index, host in enumerate(links.hosts, 1):
        host.namespace.run_nft(f"""table {family} zones {{
            chain incoming {{ type filter hook prerouting priority raw; iifname public ct zone set {zone}; }}
            chain outgoing {{ type filter hook output priority raw; oifname public ct zone set {zone}; }}
            chain state {{ type filter hook input priority 0; ct state established accept; }}
            chain source {{ type filter hook output priority 0;
                oifname public {family} saddr != {links.format_address(1, index)} reject with tcp reset; }}
        }}""")
    pair = links.start_pair()
    for _ in range(3):
        assert lab.cluster.send_and_wait(pair.client, pair.to_server) == CONFIRMED_FRAMED
    for host in links.hosts:
        entries = host.namespace.run_command(f"conntrack --dump -f {'ipv4' if family == 'ip' else 'ipv6'}")
        require_promise("ESTABLISHED" not in entries, entries)
    if (family, zone) == ("ip6", 5):
        # The kernel discards the packets, and reports that to their source, after three solicitations.
        for host in links.hosts:
            host.namespace.run_nft("""table ip6 errors { chain rules {
                type filter hook postrouting priority 0;
                oifname public icmpv6 type destination-unreachable counter; }; }""")
        lab.cluster.run_for(3.5)
        for host in links.hosts:
            assert "packets 0 " in host.namespace.run_command("nft list table ip6 errors")
            assert re.search(r"Ip6InHdrErrors\s+0", host.namespace.run_command("cat /proc/net/snmp6"))
        assert lab.cluster.send_and_wait(pair.client, pair.to_server) == CONFIRMED_FRAMED


@pytest.mark.parametrize("zone", [0, 5])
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


def test_handshake_on_a_link_local_address_needs_no_capability(lab: Lab) -> None:
    """Such a socket is bound to its interface, as one in a VRF is."""
    cluster, hosts = lab.cluster, lab.create_network().hosts
    hosts[0].namespace.run_ip(
        f"link add direct index 50 type veth peer name direct index 50 netns {hosts[1].namespace.path}"
    )
    for host in hosts:
        host.namespace.set_sysctl("net.ipv6.conf.direct.disable_ipv6", 0)
        host.namespace.run_ip(f"address add fe80::{host.index + 1}/64 dev direct nodad", "link set direct up")
        host.namespace.run_nft("""table ip6 resets { chain rules {
            type filter hook postrouting priority 0; oifname direct tcp flags == rst | ack counter; }; }""")
    for host in hosts:
        cluster.wait_until(
            partial(host.namespace.run_command, "ip -6 route show table local type multicast dev direct"),
            10,
            "link",
        )
    client, server = (
        cluster.start_process(
            f"node{host.index}",
            host,
            bound_address=f"[fe80::{host.index + 1}%50]",
            config="drop_capabilities = true",
        )
        for host in hosts
    )
    destination = by_address(server)._replace(to=f"[fe80::2%50]:{PORT}")
    assert cluster.send_and_wait(client, destination) == CONFIRMED_FRAMED
    for host in hosts:
        assert "packets 0 " in host.namespace.run_command("nft list table ip6 resets")
