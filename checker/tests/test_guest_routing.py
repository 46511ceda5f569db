"""GRE tunnels and VRFs, which need a distribution's kernel modules."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from test_guests import LENGTHS, TIMEOUT_MS, create_guest_pair

from tframe_checker.guest import Guest
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import by_address
from tframe_checker.network import PORT, Host
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP, Outcome

pytestmark = [pytest.mark.guest, pytest.mark.full]

IN_VRF = ("ip", "vrf", "exec", "red")


@dataclass
class GuestPair:
    """Two guests whose default route is a link on which no TCP packet may appear."""

    lab: Lab
    guests: list[Guest]
    hosts: list[Host]
    denied_indices: list[int] = field(default_factory=list)

    @classmethod
    def create(cls, lab: Lab, kernel: Path) -> "GuestPair":
        pair = cls(lab, *create_guest_pair(lab, kernel))
        pair.run_commands("ip route add default via {remote}; ip link set eth1 up")
        pair.guests[0].namespace.run_nft("""table netdev bypass { chain rules {
            type filter hook ingress devices = { a0, b0 } priority -1; ip protocol tcp counter; }; }""")
        return pair

    def run_commands(self, commands: str, guest_indices: Sequence[int] = (0, 1)) -> None:
        """{local} and {remote} are the addresses on eth0, and {own} and {peer} those of the endpoints."""
        for index in guest_indices:
            host, peer = self.hosts[index], self.hosts[1 - index]
            addresses = {"local": f"10.89.0.{host.index}", "remote": f"10.89.0.{peer.index}"}
            script = commands.format(own=host.address, peer=peer.address, index=host.index, **addresses)
            self.guests[index].run_command(f"set -e; {script}")

    def start_endpoints(self, config: str = "", wrapper: Sequence[str] = ()) -> Pair:
        client, server = (
            guest.start_process(f"node{host.index}", host, config, PORT, wrapper)
            for guest, host in zip(self.guests, self.hosts, strict=True)
        )
        return Pair(client, server, by_address(server), by_address(client))

    def check_delivery(self, pair: Pair, expected: Outcome) -> None:
        self.lab.wait_for_path(pair, expected, 30)
        for length in LENGTHS[:-1]:
            for direction in pair.directions:
                assert self.lab.cluster.send_and_wait(*direction, length, TIMEOUT_MS) == expected
        self.check_no_bypass()

    def check_no_bypass(self) -> None:
        assert "packets 0 " in self.guests[0].namespace.run_command("nft list table netdev bypass")

    def check_denial(self, pair: Pair, wrapper: Sequence[str] = ()) -> None:
        """Checks that neither kernel TCP nor tframe reaches the server."""
        connect = f"bash -c ': <>/dev/tcp/{pair.server.host.address}/{PORT}'"
        self.guests[0].run_command(f"! {' '.join(wrapper)} timeout 2 {connect}")
        self.denied_indices.append(self.lab.cluster.send(pair.client, pair.to_server, 100, 1500))
        assert self.lab.cluster.wait_for_outcome(self.denied_indices[-1]).event == "failed"
        self.check_no_bypass()


GRE = "ip link add upper type gre local {local} remote {remote}; ip link set upper up"
GRE_FROM_ETHERNET = GRE + "; ip address add {own} dev eth0"
ENCAPSULATING_ROUTE = """ip link add upper type gre external; ip link set upper up mtu 1400
    ip address add {own} dev eth0; ip route add {peer} encap ip src {local} dst {remote} dev upper"""
MARK_RULE = """ip rule add fwmark 5 table 7; nft 'table ip marks {{ chain rules {{
    type route hook output priority 0; ip protocol tcp mark set 5; }}; }}'"""
# The commands that route the endpoints' packets through a tunnel, and the expected outcome of a send.
TUNNELS = {
    "address": (GRE + "; ip address add {own}/16 dev upper", CONFIRMED_FRAMED),
    "ethernet": (GRE.replace("gre", "gretap") + "; ip address add {own}/16 dev upper", CONFIRMED_FRAMED),
    "route": (GRE_FROM_ETHERNET + "; ip route add {peer} dev upper", CONFIRMED_FRAMED),
    "encapsulating_route": (ENCAPSULATING_ROUTE, CONFIRMED_FRAMED),
    "protocol_rule": (
        GRE_FROM_ETHERNET + "; ip route add {peer} dev upper table 7; ip rule add ipproto 6 table 7",
        CONFIRMED_TCP,
    ),
    "two_protocol_rules": (
        GRE_FROM_ETHERNET
        + """; ip route add {peer} dev upper table 7
        ip rule add ipproto 6 table 7; ip rule add ipproto 17 table 7""",
        CONFIRMED_TCP,
    ),
    "protocol_rule_with_gateway": (
        GRE_FROM_ETHERNET
        + """; ip address add 10.90.0.{index}/24 dev upper; ip rule add ipproto 6 table 7
        ip route add {peer} via 10.90.0.$((3 - {index})) table 7""",
        CONFIRMED_FRAMED,
    ),
    "mark_rule": (f"{ENCAPSULATING_ROUTE} table 7; {MARK_RULE}", CONFIRMED_TCP),
}


@pytest.mark.parametrize("kind", TUNNELS)
def test_no_packet_bypasses_a_gre_tunnel(lab: Lab, kernel: Path, kind: str) -> None:
    guests, (commands, expected) = GuestPair.create(lab, kernel), TUNNELS[kind]
    guests.run_commands(commands)
    pair = guests.start_endpoints()
    for index, rule in enumerate(["dport", "sport"]):
        guests.run_commands(f"ip rule add priority 1 ipproto 6 {rule} {PORT} prohibit", [index])
        guests.check_denial(pair)
        guests.run_commands("ip rule delete priority 1", [index])
    guests.check_delivery(pair, expected)
    lab.check_undelivered(guests.denied_indices)


@pytest.mark.parametrize("mode", ["embedded", "without_capabilities", "daemon_inside", "daemon_outside"])
def test_no_packet_leaves_a_vrf(lab: Lab, kernel: Path, mode: str) -> None:
    """The default VRF has the same addresses, and connects them."""
    guests = GuestPair.create(lab, kernel)
    guests.run_commands("""mount -t cgroup2 none /sys/fs/cgroup; ip address add {own} dev eth0
        ip link add red type vrf table 7; ip link set red up; ip link set eth1 master red
        ip rule add priority 32765 table local; ip rule delete priority 0
        ip address add {own} dev eth1; ip route add unreachable default metric 4278198272 vrf red""")
    config = "drop_capabilities = true" if mode == "without_capabilities" else ""
    if mode.startswith("daemon"):
        config, wrapper = 'daemon = "/run/daemon.sock"', " ".join(IN_VRF) * (mode == "daemon_inside")
        guests.run_commands(f"""{wrapper} {lab.cluster.binary} daemon --socket /run/daemon.sock 2>/run/log &
            until grep -qs listening /run/log; do kill -0 $!; sleep 0.2; done""")
    expected = CONFIRMED_TCP if mode == "daemon_outside" else CONFIRMED_FRAMED
    pair = guests.start_endpoints(config, IN_VRF)
    # A SYN arrives on an interface of the default VRF that is newer than the endpoints.
    guests.run_commands(GRE + "; ip route add {peer} dev upper src {own}")
    guests.run_commands(f"timeout 1 bash -c ': <>/dev/tcp/{{peer}}/{PORT}' || true", [0])
    guests.run_commands("ip link delete upper")
    status = lab.cluster.run_pipe_command(pair.server, command="status")
    assert status["engine"]["counters"]["packets_received"] == 0
    for index in (0, 1):
        guests.check_denial(pair, IN_VRF)
        guests.run_commands("ip route add {peer} dev eth1 vrf red", [index])
    guests.check_delivery(pair, expected)
    local = guests.guests[0].start_process("local", pair.client.host, config, PORT + 1, IN_VRF)
    assert lab.cluster.send_and_wait(pair.client, by_address(local), 9000, TIMEOUT_MS).event == "confirmed"
    guests.check_no_bypass()
    lab.check_undelivered(guests.denied_indices)


def test_handshake_in_a_vrf_needs_no_capability(lab: Lab, kernel: Path) -> None:
    guests = GuestPair.create(lab, kernel)
    guests.run_commands("""mount -t cgroup2 none /sys/fs/cgroup
        ip link add red type vrf table 7; ip link set red up; ip link set eth1 master red
        ip address add {own} dev eth1; ip route add {peer} dev eth1 vrf red""")
    pair = guests.start_endpoints("drop_capabilities = true", IN_VRF)
    guests.check_delivery(pair, CONFIRMED_FRAMED)

    def has_silent_handshake() -> bool:
        """A handshake that a slow guest abandons also ends with a RST."""
        guests.run_commands("""nft flush ruleset; nft 'table ip resets {{ chain rules {{
            type filter hook postrouting priority 0; oifname eth1 tcp flags == syn counter;
            oifname eth1 tcp flags == rst | ack tcp window != 0 counter; }}; }}'""")
        lab.cluster.run_pipe_command(pair.client, command="reconnect")
        outcome = lab.cluster.send_and_wait(pair.client, pair.to_server, 100, TIMEOUT_MS)
        # The second rule counts the RSTs of kernel sockets, which have a window.
        counts = [
            re.findall(r"packets (\d+)", guest.run_command("nft list ruleset")) for guest in guests.guests
        ]
        syn_counts, reset_counts = zip(*counts, strict=True)
        return outcome == CONFIRMED_FRAMED and syn_counts != ("0", "0") and reset_counts == ("0", "0")

    lab.cluster.wait_until(has_silent_handshake, 30, "handshake without a RST")


@expect_failure("probe-passes-rule-on-user")
def test_daemons_probe_has_the_cgroup_of_its_client(lab: Lab, kernel: Path) -> None:
    guests, cluster = GuestPair.create(lab, kernel), lab.cluster
    guests.run_commands("ip address add {own} dev eth1; ip route add {peer} dev eth1")
    guests.run_commands(f"""mount -t cgroup2 none /sys/fs/cgroup; mkdir /sys/fs/cgroup/daemon
        mount -t tmpfs none /mnt; sh -c 'echo $$ >/sys/fs/cgroup/daemon/cgroup.procs
            exec {cluster.binary} daemon --socket /mnt/socket' >/dev/null 2>&1 &
        until [ -S /mnt/socket ]; do sleep 0.1; done""")
    guests.run_commands("""nft 'table ip probes {{ chain rules {{ type filter hook output priority 0;
        oifname eth1 tcp flags == syn socket cgroupv2 level 1 "daemon" counter; }}; }}'""")
    guests.check_delivery(guests.start_endpoints('daemon = "/mnt/socket"'), CONFIRMED_FRAMED)
    rules = guests.guests[1].run_command("nft list table ip probes")
    require_promise("packets 0 " in rules, f"SYNs had the daemon's cgroup: {rules}")
