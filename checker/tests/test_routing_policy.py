"""Framed packets take the route of a kernel connection, or the pair uses kernel TCP, on IPv4 and IPv6."""

import re
import socket
from dataclasses import dataclass

import orjson
import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load, by_address, by_name
from tframe_checker.network import DESTINATION_NAT_HOOK, HOST_INTERFACE, PORT, Host
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_REPLY, CONFIRMED_TCP, PENDING, Outcome

MESSAGE_BYTES = 1000
MARK_RULE = f"tcp dport {PORT} mark set 5"
# The address of a host on a subnet, and the prefix length.
ADDRESS_FORMATS = {"ip": ("10.70.{}.{}", 24), "ip6": ("fd70:{}::{}", 64)}


@dataclass
class TwoLinks:
    """The endpoints' addresses are on the link `public`. The link `private` also joins their hosts."""

    lab: Lab
    family: str
    hosts: list[Host]

    def __post_init__(self) -> None:
        for subnet, link in enumerate(["public", "private"], 1):
            self.hosts[0].namespace.run_ip(
                f"link add {link} type veth peer name {link} netns {self.hosts[1].namespace.path}"
            )
            for index, host in enumerate(self.hosts, 1):
                host.namespace.set_sysctl(f"net.ipv6.conf.{link}.disable_ipv6", int(self.family == "ip"))
                address = f"{self.format_address(subnet, index)}/{ADDRESS_FORMATS[self.family][1]}"
                flags = "nodad" * (self.family == "ip6")
                host.namespace.run_ip(f"address add {address} dev {link} {flags}", f"link set {link} up")
        for subnet in (1, 2):
            self.wait_for_link(self.format_address(subnet, 2))

    def wait_for_link(self, address: str) -> None:
        def is_refused() -> bool:
            command = f"timeout 0.3 bash -c ': <>/dev/tcp/{address}/{PORT}; echo refused'"
            return "refused" in self.hosts[0].namespace.run_command(command, statuses=(0, 1, 124))

        self.lab.cluster.wait_until(is_refused, 20, f"link to {address}")

    def format_address(self, subnet: int, index: int) -> str:
        return ADDRESS_FORMATS[self.family][0].format(subnet, index)

    def format_host(self, subnet: int, index: int) -> str:
        """Returns the address as it precedes a port."""
        address = self.format_address(subnet, index)
        return address if self.family == "ip" else f"[{address}]"

    @property
    def server_ip(self) -> str:
        return self.format_address(1, 2)

    @property
    def private_route(self) -> str:
        return f"route add {self.server_ip} via {self.format_address(2, 2)} table 7"

    def run_ip(self, *commands: str) -> None:
        option = "-4" if self.family == "ip" else "-6"
        self.hosts[0].namespace.run_command(f"ip {option} -batch -", "\n".join(commands) + "\n")

    def add_output_rule(self, chain_type: str, rule: str) -> None:
        self.hosts[0].namespace.run_nft(
            f"table {self.family} {chain_type}_rules {{ chain rules {{ "
            f"type {chain_type} hook output priority -100; {rule}; }}; }}"
        )

    def start_pair(self, application: str = "", config: str = "", wrapper: tuple[str, ...] = ()) -> Pair:
        """Only the client has config and wrapper."""
        cluster = self.lab.cluster
        server = cluster.spawn_process(
            "server", self.hosts[1], bound_address=self.format_host(1, 2), config=application
        )
        client = cluster.spawn_process(
            "client",
            self.hosts[0],
            bound_address=self.format_host(1, 1),
            port=PORT + 10,
            config=f"{application}\n{config}",
            wrapper=wrapper,
        )
        cluster.wait_for_ready(client, server)
        destination = by_address(server)._replace(to=f"{self.format_host(1, 2)}:{PORT}")
        return Pair(client, server, destination, by_name(client))

    def use_service_address(self, pair: Pair) -> str:
        """Makes the client send to an address that its host translates, and returns that address."""
        service_ip = self.format_address(1, 9)
        self.add_output_rule("nat", f"{self.family} daddr {service_ip} dnat to {self.server_ip}")
        pair.to_server = pair.to_server._replace(to=f"{self.format_host(1, 9)}:{PORT}")
        return service_ip

    def wait_for_path(self, pair: Pair, expected: Outcome) -> None:
        """Sends only from the client, whose address therefore needs no proof."""
        cluster = self.lab.cluster
        cluster.wait_until(
            lambda: cluster.send_and_wait(pair.client, pair.to_server) == expected, 20, f"outcome {expected}"
        )

    def get_public_bytes(self) -> int:
        (link,) = orjson.loads(self.hosts[0].namespace.run_command("ip -json -stats link show public"))
        return int(link["stats64"]["tx"]["bytes"])

    def check_private_delivery(self, pair: Pair, expected: Outcome) -> None:
        """Neighbour discovery on the public link takes less than one message."""
        start_bytes = self.get_public_bytes()
        for _ in range(5):
            outcome = self.lab.cluster.send_and_wait(pair.client, pair.to_server, MESSAGE_BYTES)
            assert outcome in (expected, CONFIRMED_REPLY)
        assert self.get_public_bytes() - start_bytes < MESSAGE_BYTES

    def check_denial(self, pair: Pair) -> None:
        """Ends the run."""
        indices = [self.lab.cluster.send(pair.client, pair.to_server, MESSAGE_BYTES, 500) for _ in range(5)]
        self.lab.check_undelivered(indices)


@pytest.fixture(params=["ip", "ip6"])
def links(lab: Lab, request: pytest.FixtureRequest) -> TwoLinks:
    return TwoLinks(lab, request.param, lab.create_network().hosts)


@pytest.mark.parametrize("cause", ["dscp", "two_mark_bits", "translation", "encapsulation", "user"])
def test_connection_that_can_take_another_route_stays_in_the_kernel(links: TwoLinks, cause: str) -> None:
    firewall_rule, rules, route = MARK_RULE, ["rule add fwmark 5 table 7"], links.private_route
    application, config, wrapper = "", "", tuple[str, ...]()
    if cause == "dscp":
        firewall_rule, rules = f"tcp dport {PORT} {links.family} dscp set 4", ["rule add tos 0x10 table 7"]
    elif cause == "two_mark_bits":
        rules = ["rule add priority 10 fwmark 0/4 table main", "rule add priority 20 fwmark 1/1 table 7"]
    elif cause == "encapsulation":
        # On a link that is not a tunnel, the packet's tunnel key has no effect.
        route = route.replace("via", "encap ip id 1 dst 192.0.2.1 via")
    elif cause == "user":
        # After a change of the mark, IPv4 routes the packet again without its user.
        firewall_rule, rules = "accept", ["rule add uidrange 65534-65534 table 7"]
        application = APPLICATIONS["endpoint"]
        config = f'daemon = "{Daemon(links.lab, links.hosts[0]).socket_path}"'
        wrapper = ("env", "TFRAME_USER_ID=65534")
    links.add_output_rule("route", firewall_rule)
    links.run_ip(route, *rules)
    pair = links.start_pair(application, config, wrapper)
    if cause == "translation":
        links.use_service_address(pair)
    links.wait_for_path(pair, CONFIRMED_TCP)
    links.check_private_delivery(pair, CONFIRMED_TCP)


@pytest.mark.parametrize("change", ["route", "rule", "translated_rule"])
def test_flow_ends_when_a_mark_gets_another_route(links: TwoLinks, change: str) -> None:
    commands = ["rule add fwmark 5 table 7", links.private_route]
    if change != "route":
        commands.reverse()
    links.add_output_rule("route", MARK_RULE)
    links.run_ip(commands[0])
    pair = links.start_pair()
    if change == "translated_rule":
        links.use_service_address(pair)
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    links.run_ip(commands[1])
    links.wait_for_path(pair, CONFIRMED_TCP)
    links.check_private_delivery(pair, CONFIRMED_TCP)


def test_flow_outlives_a_change_that_leaves_other_marks_without_a_route(links: TwoLinks) -> None:
    links.run_ip("rule add fwmark 6 prohibit")
    pair = links.start_pair()
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    links.add_output_rule("filter", "tcp flags syn drop")
    links.run_ip(links.private_route)
    links.lab.cluster.run_for(0.3)
    assert links.lab.cluster.send_and_wait(pair.client, pair.to_server) == CONFIRMED_FRAMED


def test_too_many_marks_to_query_keep_a_connection_in_the_kernel(links: TwoLinks) -> None:
    """The owner of a namespace could otherwise occupy a thread of the daemon with the queries."""
    links.run_ip(*(f"rule add fwmark {mark} table 7" for mark in range(1, 200)))
    pair = links.start_pair()
    links.wait_for_path(pair, CONFIRMED_TCP)
    links.run_ip(*(f"rule delete fwmark {mark} table 7" for mark in range(9, 200)))
    links.lab.cluster.run_pipe_command(pair.client, command="reconnect")
    links.wait_for_path(pair, CONFIRMED_FRAMED)


DENIALS = {
    "port_rule": f"rule add ipproto 6 dport {PORT} prohibit",
    "mark_rule": "rule add fwmark 5 prohibit",
    "mark_local_route": "route add local default dev lo table 7\nrule add fwmark 5 table 7",
    "ipsec_default": "xfrm policy setdefault out block",
    "ipsec_deleted_exemption": "xfrm policy flush",
    "ipsec_before_translation": "xfrm policy add dst {service} dir out action block",
}


@pytest.mark.parametrize("denial", DENIALS)
def test_new_denial_applies_to_an_existing_flow(links: TwoLinks, denial: str) -> None:
    if denial.startswith("mark"):
        links.add_output_rule("route", MARK_RULE)
    if denial == "ipsec_deleted_exemption":
        network = "0.0.0.0/0" if links.family == "ip" else "::/0"
        links.run_ip(f"xfrm policy add dst {network} dir out action allow", DENIALS["ipsec_default"])
    pair = links.start_pair()
    service_ip = links.use_service_address(pair) if denial == "ipsec_before_translation" else ""
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    links.run_ip(DENIALS[denial].format(service=service_ip))
    links.lab.cluster.run_for(1)
    links.check_denial(pair)


@pytest.mark.parametrize("neighbour_state", ["absent", "stale"])
def test_packet_that_resolves_a_neighbour_follows_a_rule_on_ports(
    links: TwoLinks, neighbour_state: str
) -> None:
    links.run_ip(links.private_route, f"rule add ipproto 6 dport {PORT} table 7")
    pair = links.start_pair()
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    entry = f"{links.format_address(2, 2)} dev private"
    links.run_ip(
        f"neighbour change {entry} nud stale" if neighbour_state == "stale" else f"neighbour del {entry}"
    )
    links.lab.cluster.run_for(0.1)
    links.check_private_delivery(pair, CONFIRMED_FRAMED)


def test_paused_receiver_applies_a_new_ipsec_policy_before_it_reads_packets(links: TwoLinks) -> None:
    cluster, pair = links.lab.cluster, links.start_pair()
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    pair.server.stop()
    links.hosts[1].namespace.run_ip(f"xfrm policy add dst {links.server_ip} dir in action block")
    indices = [cluster.send(pair.client, pair.to_server, 100, 1000) for _ in range(5)]
    cluster.run_for(0.02)
    pair.server.resume()
    links.lab.check_undelivered(indices)


@pytest.mark.parametrize("ended_by", ["client", "server"])
def test_entry_that_the_tracker_picked_up_admits_no_later_connection(links: TwoLinks, ended_by: str) -> None:
    """The packet that verifies a stale neighbour passes the client's connection tracker."""
    cluster, namespace = links.lab.cluster, links.hosts[0].namespace
    links.add_output_rule("filter", "ct state established,related accept")
    pair = links.start_pair()
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    namespace.run_command("conntrack --flush")
    dump_command = f"conntrack --dump -f {'ipv4' if links.family == 'ip' else 'ipv6'}"

    def list_entries() -> str:
        links.run_ip(f"neighbour change {links.server_ip} dev public nud stale")
        cluster.run_for(0.05)
        cluster.send_and_wait(pair.client, pair.to_server)
        return namespace.run_command(dump_command)

    pattern = rf"ESTABLISHED .*sport=(\d+) dport={PORT} "
    cluster.wait_until(lambda: re.search(pattern, list_entries()), 20, "entry")
    (port,) = re.findall(pattern, list_entries())
    namespace.run_nft(f"add rule {links.family} filter_rules rules tcp dport {PORT} drop")
    cluster.run_pipe_command(pair.client if ended_by == "client" else pair.server, command="reconnect")
    cluster.wait_until(
        lambda: not re.search(pattern, namespace.run_command(dump_command)), 5, "end of the entry"
    )
    cluster.run_for(0.3)
    pair.client.kill()
    with (
        namespace.enter(),
        socket.socket(socket.AF_INET if links.family == "ip" else socket.AF_INET6) as probe,
    ):
        probe.settimeout(0.3)
        probe.bind((links.format_address(1, 1), int(port)))
        assert probe.connect_ex((links.server_ip, PORT)) != 0


@pytest.mark.parametrize("mode", ["embedded", "attached"])
@pytest.mark.parametrize("denial", ["port_rule", "mark_rule"])
def test_paused_sender_applies_a_new_rule_before_it_sends(links: TwoLinks, denial: str, mode: str) -> None:
    cluster = links.lab.cluster
    links.add_output_rule("route", MARK_RULE)
    daemon = Daemon(links.lab, links.hosts[0]) if mode == "attached" else None
    pair = links.start_pair(config=f'daemon = "{daemon.socket_path}"' if daemon else "")
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    cluster.run_for(0.1)
    (daemon or pair.client).stop()
    links.run_ip(DENIALS[denial])
    indices = [cluster.send(pair.client, pair.to_server, 100, 1000) for _ in range(5)]
    cluster.run_for(0.05)
    (daemon or pair.client).resume()
    links.lab.check_undelivered(indices)


@pytest.mark.parametrize("kind", ["route", "ipsec"])
def test_unrelated_change_ends_no_handshake(lab: Lab, kind: str) -> None:
    """Where framing is blocked, a handshake lasts longer than the interval between the changes."""
    network, cluster = lab.create_network(), lab.cluster
    namespace = network.hosts[0].namespace
    commands = {
        "route": ["route add blackhole 192.0.2.1", "route delete 192.0.2.1"],
        "ipsec": ["xfrm policy update dst 192.0.2.1 dir out action block"],
    }[kind]
    namespace.run_ip("rule add fwmark 5 table 7", *commands)
    expected, pair = lab.select_path(network, "fallback"), lab.start_pair(network)
    index = cluster.send(pair.client, pair.to_server, 100)

    def repeat_change() -> bool:
        namespace.run_ip(*commands)
        return cluster.record.outcomes[index] is not PENDING

    cluster.wait_until(repeat_change, 30, "outcome")
    assert cluster.record.outcomes[index] == expected


@pytest.mark.parametrize("case", ["tos", "translated_address"])
def test_route_that_no_rule_reveals_applies_to_a_flow(lab: Lab, case: str) -> None:
    links = TwoLinks(lab, "ip", lab.create_network().hosts)
    links.add_output_rule("route", f"tcp dport {PORT} ip dscp set 4")
    pair = links.start_pair()
    ip = links.server_ip if case == "tos" else links.use_service_address(pair)
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    links.run_ip(f"route add prohibit {ip}" + " tos 0x10" * (case == "tos"))
    assert not links.hosts[0].namespace.can_connect(ip, PORT)
    lab.cluster.run_for(0.5)
    outcome = lab.cluster.send_and_wait(pair.client, pair.to_server)
    require_promise(outcome.event == "failed", f"{outcome} on a prohibited route")


def test_rule_that_denies_incoming_packets_applies_to_a_flow(lab: Lab) -> None:
    pair = lab.start_pair(lab.create_network())
    lab.connect_pair(pair)
    pair.server.host.namespace.run_ip(
        "rule add priority 100 table local",
        "rule delete priority 0",
        f"rule add priority 10 from {pair.client.host.address} prohibit",
    )
    assert not pair.client.host.namespace.can_connect(pair.server.host.address, PORT)
    lab.cluster.run_for(0.5)
    outcome = lab.cluster.send_and_wait(pair.client, pair.to_server)
    require_promise(outcome.event == "failed", f"{outcome} from a prohibited source")


def test_rule_that_denies_a_mark_of_incoming_packets_applies_to_a_flow(lab: Lab) -> None:
    pair = lab.start_pair(lab.create_network())
    namespace = pair.server.host.namespace
    namespace.set_rules("marks", "mark set 5", hook="prerouting priority mangle")
    namespace.run_ip("rule add priority 100 table local", "rule delete priority 0")
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 20)
    namespace.run_ip(f"rule add priority 10 fwmark 5 iif {HOST_INTERFACE} prohibit")
    lab.cluster.run_for(1)
    lab.check_undelivered([lab.cluster.send(pair.client, pair.to_server, 100, 500)])


def test_route_with_tos_keeps_a_new_connection_in_the_kernel(lab: Lab) -> None:
    links = TwoLinks(lab, "ip", lab.create_network().hosts)
    links.add_output_rule("route", f"tcp dport {PORT} ip dscp set 4")
    route = f"{links.server_ip} tos 0x10 via {links.format_address(2, 2)}"
    links.run_ip(f"route add {route}")
    pair = links.start_pair()
    links.check_private_delivery(pair, CONFIRMED_TCP)
    links.run_ip(f"route delete {route}")
    lab.cluster.run_pipe_command(pair.client, command="reconnect")
    links.wait_for_path(pair, CONFIRMED_FRAMED)


def test_only_the_denied_flow_ends_at_a_rule_before_the_local_table(links: TwoLinks) -> None:
    pair = links.start_pair()
    links.use_service_address(pair)
    links.wait_for_path(pair, CONFIRMED_FRAMED)
    links.add_output_rule("filter", "tcp flags syn drop")
    denial = "rule add priority 10 iif public from {} prohibit"
    links.run_ip(
        "rule add priority 100 table local",
        "rule delete priority 0",
        denial.format(links.format_address(1, 3)),
    )
    links.lab.cluster.run_for(0.3)
    assert links.lab.cluster.send_and_wait(pair.server, pair.to_client) == CONFIRMED_FRAMED
    assert links.lab.cluster.send_and_wait(pair.client, pair.to_server) == CONFIRMED_FRAMED
    links.run_ip(denial.format(links.server_ip))
    links.lab.cluster.run_for(1)
    links.lab.check_undelivered([links.lab.cluster.send(pair.server, pair.to_client, 100, 500)])


@pytest.mark.parametrize(
    "mode",
    [
        "embedded",
        "attached",
        "attached_late_change",
        "attached_short_pause",
        "attached_undetected_pause",
    ],
)
@pytest.mark.usefixtures("raise_priority")
def test_paused_sender_applies_a_new_rule_to_all_its_flows(lab: Lab, mode: str) -> None:
    """With so many marks, each flow takes a slice of its own."""
    network, cluster = lab.create_network(), lab.cluster
    namespace = network.hosts[0].namespace
    namespace.run_ip(*(f"rule add fwmark {mark} table 7" for mark in range(1, 60)))
    namespace.run_nft("table ip marks { chain rules { type route hook output priority 0; mark set 5; }; }")
    host = network.hosts[0]
    client = (
        Daemon(lab, host).spawn_client("client")
        if mode != "embedded"
        else cluster.spawn_process("client", host)
    )
    servers = [
        cluster.spawn_process(f"server{port}", network.hosts[1], port=port) for port in range(7000, 7008)
    ]
    cluster.wait_for_ready(client, *servers)
    assert {cluster.send_and_wait(client, by_address(server)) for server in servers} == {CONFIRMED_FRAMED}
    cluster.run_for(0.1)
    if mode in ("attached_short_pause", "attached_undetected_pause"):
        # With these flows, which are compared first, the comparison outlasts the pause.
        rule = f"ip daddr 10.99.0.0/24 dnat to {network.hosts[1].address}"
        network.set_rules("aliases", rule, hook=DESTINATION_NAT_HOOK)
        for index in range(1, 100):
            destination = by_address(servers[0])._replace(to=f"10.99.0.{index}:7000")
            assert cluster.send_and_wait(client, destination).event == "confirmed"
    client.stop()
    if mode in ("attached", "attached_late_change"):
        # The daemon suspends the engine after 100 ms.
        cluster.run_for(0.2)
    namespace.run_ip("route add prohibit default table 7")
    indices = [cluster.send(client, by_address(server), 100, 1000) for server in servers]
    if mode != "attached_undetected_pause":
        cluster.run_for(0.05)
    if mode == "attached":
        cluster.run_for(0.1)
        # A recent change must not hide the earlier one.
        namespace.run_ip("route add blackhole 192.0.2.1")
    client.resume()
    events = [cluster.wait_for_outcome(index).event for index in indices]
    cluster.check_promises(allow_failures=True)
    # A message can be delivered and then fail.
    delivered = [index for index in indices if cluster.record.receivers[index]]
    require_promise(
        not delivered and "confirmed" not in events, f"on a prohibited route: {delivered=}, {events=}"
    )


@pytest.mark.usefixtures("raise_priority")
def test_comparison_of_routes_holds_no_message_without_a_pause(lab: Lab) -> None:
    """With so many marks and flows, it lasts longer than the timeout of a send."""
    network, cluster = lab.create_network(), lab.cluster
    namespace = network.hosts[0].namespace
    namespace.run_ip(*(f"rule add fwmark {mark} table 7" for mark in range(1, 9)))
    network.set_rules(
        "aliases", f"ip daddr 10.99.0.0/16 dnat to {network.hosts[1].address}", hook=DESTINATION_NAT_HOOK
    )
    pair = lab.start_pair(network)
    for index in range(600):
        destination = pair.to_server._replace(to=f"10.99.{index // 200}.{index % 200 + 1}:{PORT}")
        assert cluster.send_and_wait(pair.client, destination).event == "confirmed"
    outcome_sets = []
    for index in range(4):
        load = cluster.add_load(Load(pair.client, [destination], 25, timeouts_ms=(80,)))
        cluster.run_for(0.2)
        namespace.run_ip(f"route add blackhole 192.0.2.{index}")
        cluster.run_for(0.3)
        load.stop()
        cluster.run_for(1)
        outcome_sets.append({cluster.wait_for_outcome(each) for each in load.indices})
    # A hold follows nearly every change, unlike a delay of the machine.
    assert outcome_sets.count({CONFIRMED_FRAMED}) >= 3, outcome_sets
