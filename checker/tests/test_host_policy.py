"""What a host denies to a new kernel connection is denied to tframe, and what it allows is framed."""

import socket
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from tframe_checker import deny_socket_option
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load, by_address, by_name, mix_lengths
from tframe_checker.network import DESTINATION_NAT_HOOK, HOST_INTERFACE, PORT, SYN_ONLY, Host
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP

SO_BUF_LOCK = 72
SERVICE_ADDRESS = "10.88.100.1"
CLIENT, SERVER = "10.88.0.2", "10.88.1.2"
REQUIRE_ESP = "tmpl proto esp mode transport"

# Installs a policy on a host, or removes it.
Policy = Callable[[Host, bool], None]


def set_firewall_rule(hook: str, rule: str, host: Host, is_enabled: bool) -> None:
    host.namespace.set_rules("host", rule if is_enabled else "", hook=f"{hook} priority 0")


def set_ipsec_policy(selector: str, action: str, host: Host, is_enabled: bool) -> None:
    host.namespace.run_ip(
        f"xfrm policy add {selector} {action}" if is_enabled else f"xfrm policy delete {selector}"
    )


def set_routing_entry(kind: str, entry: str, host: Host, is_enabled: bool) -> None:
    host.namespace.run_ip(f"{kind} {'add' if is_enabled else 'delete'} {entry}")


FORWARD, REVERSE = f"src {CLIENT} dst {SERVER}", f"src {SERVER} dst {CLIENT}"
# Each name begins with the host that has the policy.
POLICIES: dict[str, Policy] = {
    "server_input_drop": partial(set_firewall_rule, "input", f"tcp dport {PORT} drop"),
    "server_input_reject": partial(set_firewall_rule, "input", f"tcp dport {PORT} reject with tcp reset"),
    "server_input_stateful": partial(set_firewall_rule, "input", "ct state != established reject"),
    "server_output_drop": partial(set_firewall_rule, "output", f"tcp sport {PORT} drop"),
    "client_output_drop": partial(set_firewall_rule, "output", f"tcp dport {PORT} drop"),
    "client_output_by_user": partial(set_firewall_rule, "output", "meta skuid 0 reject"),
    "client_input_drop": partial(set_firewall_rule, "input", f"ip saddr {SERVER} drop"),
    "server_ipsec_in": partial(set_ipsec_policy, f"{FORWARD} dir in", REQUIRE_ESP),
    "server_ipsec_in_by_port": partial(
        set_ipsec_policy, f"{FORWARD} proto tcp dport {PORT} dir in", REQUIRE_ESP
    ),
    "server_ipsec_out": partial(set_ipsec_policy, f"{REVERSE} dir out", REQUIRE_ESP),
    "client_ipsec_out": partial(set_ipsec_policy, f"{FORWARD} dir out", REQUIRE_ESP),
    "client_ipsec_in": partial(set_ipsec_policy, f"{REVERSE} dir in", REQUIRE_ESP),
    "client_ipsec_block": partial(set_ipsec_policy, f"{FORWARD} dir out", "action block"),
    "client_route_blackhole": partial(set_routing_entry, "route", f"blackhole {SERVER}"),
    "client_rule_by_port": partial(set_routing_entry, "rule", f"ipproto 6 dport {PORT} prohibit"),
    "client_rule_by_user": partial(set_routing_entry, "rule", f"to {SERVER} uidrange 0-0 prohibit"),
    "server_route_unreachable": partial(set_routing_entry, "route", f"unreachable {CLIENT}"),
    "server_rule_by_port": partial(set_routing_entry, "rule", f"to {CLIENT} ipproto 6 sport {PORT} prohibit"),
}


def exchange_framed_messages(lab: Lab, pair: Pair) -> None:
    """Waits for framing, then ends the run after traffic of which every message must be framed."""
    lab.figures["framed_after_s"] = lab.wait_for_path(pair, CONFIRMED_FRAMED, 5)
    loads = lab.start_traffic(pair, 500, mix_lengths(0.01))
    lab.cluster.run_for(5 if lab.is_full else 0.7)
    lab.cluster.check_promises()
    outcomes = {lab.cluster.record.outcomes[index] for load in loads for index in load.indices}
    assert outcomes == {CONFIRMED_FRAMED}, lab.cluster.summarize()


@pytest.mark.parametrize("policy", POLICIES)
def test_policy_that_denies_a_kernel_connection_denies_tframe(lab: Lab, policy: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host = network.hosts[policy.startswith("server")]
    POLICIES[policy](host, True)
    pair = lab.start_pair(network)
    load = cluster.add_load(Load(pair.client, [pair.to_server], 50, timeouts_ms=(700,), message_count=15))
    assert not pair.client.host.namespace.can_connect(SERVER, PORT), "the policy admits kernel TCP"
    cluster.wait_until(lambda: load.is_finished and not pair.client.outstanding_count, 10, "outcomes")
    assert {cluster.record.outcomes[index].delivery for index in load.indices} == {"no"}, cluster.summarize()
    POLICIES[policy](host, False)
    recovery_s = lab.wait_for_confirmation(pair.client, pair.to_server)
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 5)
    lab.check_undelivered(load.indices)
    assert recovery_s < 1


@pytest.mark.parametrize(
    "policy", ["client_ipsec_out", "client_ipsec_in", "server_ipsec_out", "server_ipsec_in"]
)
def test_new_ipsec_policy_ends_the_flow(lab: Lab, policy: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    POLICIES[policy](network.hosts[policy.startswith("server")], True)
    cluster.run_for(0.5)
    sender, destination = pair.directions[policy in ("client_ipsec_in", "server_ipsec_out")]
    network.set_rules("clear_text", f"ip saddr {sender.host.address} ip length > 200 counter name hits")
    load = cluster.add_load(Load(sender, [destination], 50, timeouts_ms=(500,)))
    cluster.run_for(0.7)
    lab.check_undelivered(load.indices)
    assert policy.endswith("_in") or network.get_hit_count("clear_text") == 0


@pytest.mark.parametrize("cause", ["lost_flow", "command", "lost_flow_with_nonlocal_bind"])
def test_new_firewall_rule_applies_when_the_pair_reconnects(lab: Lab, cause: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.hosts[1].namespace.set_sysctl("net.ipv4.ip_nonlocal_bind", int(cause.endswith("nonlocal_bind")))
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    set_firewall_rule("input", f"ip saddr {CLIENT} drop", pair.server.host, True)
    if cause == "command":
        cluster.run_pipe_command(pair.server, command="reconnect")
    else:
        network.router.run_command("conntrack --flush")
    load = cluster.add_load(Load(pair.client, [pair.to_server], 50, timeouts_ms=(700,)))
    cluster.run_for(1.2)
    lab.check_undelivered(load.indices)


@pytest.mark.parametrize(
    "wrapper", [[], ["setpriv", "--bounding-set=-bpf,-sys_admin"]], ids=["bpf", "no_bpf"]
)
def test_stateful_host_firewall_that_allows_the_port_keeps_framing(lab: Lab, wrapper: list[str]) -> None:
    """Both hosts have the rules of a default firewalld zone."""
    network, lab.cluster.default_wrapper = lab.create_network(), wrapper
    rules = [
        "ct state established,related accept",
        "ct state invalid drop",
        f"tcp dport {PORT} accept",
        "reject",
    ]
    for host in network.hosts:
        host.namespace.set_rules("host", *rules, hook="input priority 0")
    exchange_framed_messages(lab, lab.start_pair(network))


def test_framed_packets_follow_a_routing_rule_for_their_port(lab: Lab) -> None:
    network = lab.create_network()
    _, gateway = network.add_second_interface(network.hosts[0])
    network.hosts[0].namespace.run_ip(
        f"route add default via {gateway} table 7", f"rule add ipproto 6 dport {PORT} table 7"
    )
    network.set_rules("default_route", f"iifname port0 tcp dport {PORT} counter name hits")
    exchange_framed_messages(lab, lab.start_pair(network))
    assert network.get_hit_count("default_route") == 0


def test_no_packet_bypasses_a_routing_rule_for_marks(lab: Lab) -> None:
    network = lab.create_network()
    namespace, (_, gateway) = network.hosts[0].namespace, network.add_second_interface(network.hosts[0])
    namespace.run_ip(f"route add default via {gateway} table 7", "rule add fwmark 5 table 7")
    namespace.run_nft(
        f"table ip marks {{ chain rules {{ type route hook output priority 0; "
        f"tcp dport {PORT} mark set 5; }}; }}"
    )
    network.set_rules("default_route", f"iifname port0 tcp dport {PORT} counter name hits")
    pair = lab.start_pair(network)
    lab.check_delivery(pair.client, pair.to_server, pair.server)
    lab.start_traffic(pair)
    lab.cluster.run_for(0.5)
    assert network.get_hit_count("default_route") == 0
    lab.cluster.stop_loads()
    namespace.run_ip("route flush table 7")
    exchange_framed_messages(lab, pair)


def test_changes_among_many_ipsec_policies_fail_no_send(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    namespace = network.hosts[0].namespace
    network.set_rules("aliases", f"ip daddr 10.99.0.0/16 dnat to {SERVER}", hook=DESTINATION_NAT_HOOK)
    namespace.run_ip(
        *(f"xfrm policy add dst 10.200.{i // 250}.{i % 250} dir out action block" for i in range(8000))
    )
    pair = lab.start_pair(network)
    for index in range(400):
        destination = pair.to_server._replace(to=f"10.99.{index // 200}.{index % 200 + 1}:{PORT}")
        assert cluster.send_and_wait(pair.client, destination).event == "confirmed"
    load = cluster.add_load(Load(pair.client, [destination], 50, timeouts_ms=(2000,)))
    for action, verdict in [("add", "action allow"), ("delete", "")] * 75:
        namespace.run_ip(f"xfrm policy {action} dst 10.99.0.0/16 dir out {verdict}")
        cluster.run_for(0.015)
    load.stop()
    assert {cluster.wait_for_outcome(index) for index in load.indices} == {CONFIRMED_FRAMED}


def test_translated_connection_stays_in_the_kernel_on_a_host_with_ipsec(lab: Lab) -> None:
    """An optional template passes clear text, as a tunnel's decrypted packets do."""
    network = lab.create_network()
    rule = f"ip daddr {SERVICE_ADDRESS} dnat to {SERVER}"
    network.hosts[0].namespace.set_rules("service", rule, hook="output priority -100", is_nat=True)
    set_ipsec_policy(f"{FORWARD} dir out", f"{REQUIRE_ESP} level use", network.hosts[0], True)
    pair = lab.start_pair(network)
    pair.to_server = pair.to_server._replace(to=f"{SERVICE_ADDRESS}:{PORT}")
    lab.connect_pair(pair, CONFIRMED_TCP)
    lab.cluster.check_promises()


@pytest.mark.parametrize("hook", ["input", "output"])
@pytest.mark.parametrize("route", ["ipv4", "ipv6", "ipv6_zone", "ipv6_zone_without_arp", "same_host"])
def test_flow_leaves_no_entry_that_admits_a_later_connection(lab: Lab, route: str, hook: str) -> None:
    """A connection on the flow's ports is new to a rule that is added after `ct state established accept`."""
    network, cluster = lab.create_network(), lab.cluster
    hosts = [network.hosts[0], network.hosts[route != "same_host"]]
    addresses = ["[fd88::1]", "[fd88::2]"] if "ipv6" in route else [host.address for host in hosts]
    if "ipv6" in route:
        hosts[0].namespace.run_ip(
            f"link add direct type veth peer name direct netns {hosts[1].namespace.path}"
        )
        for host, address in zip(hosts, addresses, strict=True):
            host.namespace.set_sysctl("net.ipv6.conf.direct.disable_ipv6", 0)
            host.namespace.run_ip(f"address add {address[1:-1]}/64 dev direct nodad", "link set direct up")
            if route.endswith("without_arp"):
                # Like a tunnel, it resolves no neighbour and has no link-local route.
                host.namespace.run_ip(
                    "link set direct arp off address 02:00:00:00:00:01", "address flush dev direct scope link"
                )
    namespace = hosts[hook == "input"].namespace
    if "zone" in route:
        namespace.run_nft("""table ip6 zones {
            chain incoming { type filter hook prerouting priority raw; iifname direct ct zone set 5; }
            chain outgoing { type filter hook output priority raw; oifname direct ct zone set 5; }
        }""")
    namespace.run_nft(
        f"table inet host {{ chain rules {{ type filter hook {hook} priority 0; "
        f"ct state established accept; }}; }}"
    )
    client = cluster.start_process("client", hosts[0], bound_address=addresses[0], port=PORT + 10)
    server = cluster.start_process("server", hosts[1], bound_address=addresses[1])
    pair = Pair(client, server, by_address(server)._replace(to=f"{addresses[1]}:{PORT}"), by_name(client))
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 5)
    cluster.run_for(0.1)
    entries = namespace.run_command(
        f"conntrack --dump -p tcp --dport {PORT} -f {'ipv6' if 'ipv6' in route else 'ipv4'}"
    )
    assert entries
    assert "ESTABLISHED" not in entries
    namespace.run_nft(f"add rule inet host rules tcp dport {PORT} drop")
    client.kill()
    for entry in entries.splitlines():
        with (
            hosts[0].namespace.enter(),
            socket.socket(socket.AF_INET6 if "ipv6" in route else socket.AF_INET) as probe,
        ):
            probe.settimeout(0.2)
            probe.bind((addresses[0].strip("[]"), int(entry.split("sport=")[1].split()[0])))
            assert probe.connect_ex((addresses[1].strip("[]"), PORT)) != 0, entry


def test_framing_with_a_service_address_translated_in_the_output_chain(lab: Lab) -> None:
    network = lab.create_network()
    rule = f"ip daddr {SERVICE_ADDRESS} tcp dport 80 dnat to {SERVER}:{PORT}"
    network.hosts[0].namespace.set_rules("service", rule, hook="output priority -100", is_nat=True)
    pair = lab.start_pair(network)
    pair.to_server = pair.to_server._replace(to=f"{SERVICE_ADDRESS}:80")
    exchange_framed_messages(lab, pair)


@pytest.mark.parametrize("role", ["client", "server"])
def test_framing_resumes_on_a_recreated_interface(lab: Lab, role: str) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    network.recreate_interface(network.hosts[role == "server"])
    exchange_framed_messages(lab, pair)


def test_xdp_framing_resumes_on_an_interface_that_returns_with_its_index(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host = network.hosts[1]
    client = cluster.start_process("client", network.hosts[0])
    server = cluster.start_process("server", host, config='device = "xdp"')
    pair = Pair(client, server, by_address(server), by_name(client))
    lab.connect_pair(pair)
    network.unregister_interface(host)
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 20)


@pytest.mark.parametrize("role", ["client", "server"])
def test_framing_with_packets_that_arrive_on_a_second_interface(lab: Lab, role: str) -> None:
    network = lab.create_network()
    host = network.hosts[role == "server"]
    address, _ = network.add_second_interface(host)
    network.router.run_ip(f"route add {host.address} via {address}")
    exchange_framed_messages(lab, lab.start_pair(network))


def test_framing_on_an_address_that_is_only_a_local_route(lab: Lab) -> None:
    """Load balancers with direct server return give their address to the backends in this way."""
    network, cluster = lab.create_network(), lab.cluster
    network.hosts[1].namespace.run_ip(f"route add local {SERVICE_ADDRESS} dev {HOST_INTERFACE}")
    network.router.run_ip(f"route add {SERVICE_ADDRESS} via {SERVER}")
    client = cluster.start_process("client", network.hosts[0])
    server = cluster.start_process("server", network.hosts[1], bound_address=SERVICE_ADDRESS)
    destination = by_address(server)._replace(to=f"{SERVICE_ADDRESS}:{PORT}")
    exchange_framed_messages(lab, Pair(client, server, destination, by_name(client)))


@pytest.mark.parametrize("config", ["", "tcp_only = true"], ids=["framed", "tcp_only"])
def test_endpoint_binds_on_a_kernel_without_so_buf_lock(lab: Lab, config: str) -> None:
    network = lab.create_network()
    wrapper = [sys.executable, "-P", str(Path(deny_socket_option.__file__)), str(SO_BUF_LOCK)]
    control = f"import socket; socket.socket().setsockopt({socket.SOL_SOCKET}, {SO_BUF_LOCK}, 0)"
    with pytest.raises(RuntimeError, match="Protocol not available"):
        network.router.run_command(f"{' '.join(wrapper)} {sys.executable} -c '{control}'")
    lab.cluster.default_wrapper = wrapper
    pair, expected = lab.start_pair(network, config), CONFIRMED_TCP if config else CONFIRMED_FRAMED
    lab.connect_pair(pair, expected)
    assert lab.cluster.send_and_wait(pair.client, pair.to_server, 1 << 20) == expected
    lab.cluster.check_promises()


@pytest.mark.parametrize("config", ["", "tcp_only = true"], ids=["framed", "tcp_only"])
def test_every_syn_has_ordinary_flags(lab: Lab, config: str) -> None:
    """Several firewalls drop a SYN that has PSH. This one also rewrites the window of a SYN."""
    network, cluster = lab.create_network(), lab.cluster
    rule = f"{SYN_ONLY} tcp flags & (psh | urg | fin | rst) != 0 counter name hits drop"
    network.set_rules(
        "scrub", rule, "tcp flags & syn == syn tcp window set 29200", hook="prerouting priority -300"
    )
    client = cluster.start_process("client", network.hosts[0])
    server = cluster.start_process("server", network.hosts[1], config=config)
    cluster.add_load(Load(client, [by_address(server)], 100))
    cluster.run_for(1.5)
    cluster.check_promises()
    assert network.get_hit_count("scrub") == 0
