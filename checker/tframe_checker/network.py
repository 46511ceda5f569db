"""A star of hosts around one Linux router.

    host (host0) --- (hN) wire (rN) --- (portN) router

The wire namespace stands in for the NICs: it segments bursts and fills in checksums, so the
router's conntrack and nftables see the packets that a physical link would carry.
"""

import socket
import time
from dataclasses import dataclass

from .namespace import Namespace

HOST_INTERFACE = "host0"
PORT = 7411
CONTAINER_ADDRESS = "172.17.0.2"

# nftables matches. The top bit of the window field marks a framed segment; the next five are its slot.
FRAMED = "tcp flags & syn == 0 tcp window >= 0x8000"
TAGGED = "tcp flags & syn == 0 tcp window >= 0x8400"
SYN_ONLY = "tcp flags & (syn | ack) == syn"
# A probe SYN whose TSval starts with the bits 01. A peer that is descheduled for milliseconds gets one, and
# it opens no connection.
FLOW_PING = "@th,96,16 0x8002 @th,160,16 0x080a @th,176,8 & 0xc0 == 0x40"
SOURCE_NAT_HOOK = "postrouting priority srcnat"
DESTINATION_NAT_HOOK = "prerouting priority dstnat"
INVALID_PACKET_FIELDS = ("sport", "flags", "window", "sequence")


@dataclass(frozen=True)
class Host:
    index: int
    namespace: Namespace
    # The address of a container, which its host translates.
    private_address: str = ""

    @property
    def address(self) -> str:
        """Returns the address that the router sees."""
        return f"10.88.{self.index}.2"

    @property
    def gateway(self) -> str:
        return f"10.88.{self.index}.1"

    @property
    def router_interface(self) -> str:
        return f"port{self.index}"

    def set_offloads(self, settings: str) -> None:
        self.namespace.run_command(f"ethtool -K {HOST_INTERFACE} {settings}")


class Network:
    def __init__(self, host_count: int) -> None:
        self.router = Namespace()
        self.wire = Namespace()
        self.hosts = [Host(index, Namespace()) for index in range(host_count)]
        self._containers: list[Host] = []
        self.router.set_sysctl("net.ipv4.ip_forward", 1)
        self.router.run_ip("link set lo up")
        for host in self.hosts:
            self._attach_host(host)
        for host in self.hosts:
            self._wait_for_link(host)

    def _attach_host(self, host: Host) -> None:
        index, port = host.index, host.router_interface
        self.wire.run_ip(
            f"link add h{index} type veth peer name {HOST_INTERFACE} netns {host.namespace.path}",
            f"link add r{index} type veth peer name {port} netns {self.router.path}",
            f"link set h{index} up",
            f"link set r{index} up",
        )
        for interface in (f"h{index}", f"r{index}"):
            self.wire.run_command(f"ethtool -K {interface} tx off tso off gso off")
        self.wire.run_nft(f"""table netdev link{index} {{
            chain up {{ type filter hook ingress device h{index} priority 0; fwd to r{index}; }}
            chain down {{ type filter hook ingress device r{index} priority 0; fwd to h{index}; }}
        }}""")
        self.router.run_ip(f"address add {host.gateway}/24 dev {port}", f"link set {port} up")
        # Without receive offload, conntrack verifies the checksum of every segment.
        self.router.run_command(f"ethtool -K {port} rx off")
        host.namespace.run_ip(
            "link set lo up",
            f"address add {host.address}/24 dev {HOST_INTERFACE}",
            f"link set {HOST_INTERFACE} up",
            f"route add default via {host.gateway}",
        )
        host.set_offloads("gro on")

    def _wait_for_link(self, host: Host) -> None:
        """Waits until the host refuses a connection, then empties its neighbour cache."""
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            with self.router.enter(), socket.socket() as probe:
                probe.settimeout(0.2)
                try:
                    probe.connect((host.address, 1))
                except ConnectionRefusedError:
                    host.namespace.run_ip(f"neighbour flush dev {HOST_INTERFACE}")
                    return
                except OSError:
                    continue
        raise TimeoutError(f"link of host {host.index} carried no packet within 10 s")

    def create_container(self, host: Host) -> Host:
        """Returns a namespace with no link, whose traffic will have the address of host."""
        container = Host(host.index, Namespace(), CONTAINER_ADDRESS)
        self._containers.append(container)
        return container

    def create_nat_container(self, host: Host, *, is_forwarded: bool = True) -> Host:
        """Returns a container behind NAT on host. If is_forwarded, host passes new connections to it."""
        container = self.create_container(host)
        host.namespace.set_sysctl("net.ipv4.ip_forward", 1)
        host.namespace.run_ip(
            f"link add inside type veth peer name {HOST_INTERFACE} netns {container.namespace.path}",
            "address add 172.17.0.1/24 dev inside",
            "link set inside up",
        )
        container.namespace.run_ip(
            "link set lo up",
            f"address add {CONTAINER_ADDRESS}/24 dev {HOST_INTERFACE}",
            f"link set {HOST_INTERFACE} up",
            "route add default via 172.17.0.1",
        )
        host.namespace.set_rules("out", f"oifname {HOST_INTERFACE} masquerade", hook=SOURCE_NAT_HOOK)
        if is_forwarded:
            rule = f"iifname {HOST_INTERFACE} tcp dport {PORT} dnat to {CONTAINER_ADDRESS}"
            host.namespace.set_rules("forwarding", rule, hook=DESTINATION_NAT_HOOK)
        return container

    def recreate_interface(self, host: Host) -> None:
        """Deletes the interface of host and creates one with the same name and IP address."""
        self.wire.run_nft(f"delete table netdev link{host.index}")
        self.wire.run_ip(f"link delete h{host.index}", f"link delete r{host.index}")
        self._attach_host(host)

    def unregister_interface(self, host: Host) -> None:
        """Moves the interface of host to another namespace and back, which keeps its index."""
        spare = self.create_container(host).namespace
        routes = host.namespace.run_command("ip route show default")
        addresses = host.namespace.run_command(f"ip -4 -brief address show {HOST_INTERFACE}").split()[2:]
        host.namespace.run_ip(f"link set {HOST_INTERFACE} netns {spare.path}")
        spare.run_ip(f"link set {HOST_INTERFACE} netns {host.namespace.path}")
        host.namespace.run_ip(
            *(f"address add {address} dev {HOST_INTERFACE}" for address in addresses),
            f"link set {HOST_INTERFACE} up",
            *(f"route add {route}" for route in routes.splitlines()),
        )

    def add_second_interface(self, host: Host) -> tuple[str, str]:
        """Links host to the router as `second`, with no route. Returns their addresses on that link."""
        address, gateway = f"10.87.{host.index}.2", f"10.87.{host.index}.1"
        self.router.run_ip(f"link add second type veth peer name second netns {host.namespace.path}")
        for namespace, each in ((host.namespace, address), (self.router, gateway)):
            namespace.run_ip(f"address add {each}/24 dev second", "link set second up")
        return address, gateway

    def move_address_to_tap(self, host: Host) -> None:
        """Leaves the interface of host to a DPDK port, which passes the kernel's packets through a TAP."""
        host.namespace.set_sysctl(f"net.ipv4.conf.{HOST_INTERFACE}.rp_filter", 1)
        host.set_offloads("gro off")
        host.namespace.run_ip(
            f"address flush dev {HOST_INTERFACE}",
            f"link set {HOST_INTERFACE} arp off",
            "tuntap add tap0 mode tap",
            f"address add {host.address}/24 dev tap0",
            "link set tap0 up",
            f"route add default via {host.gateway}",
        )
        self.router.run_ip(f"neighbour flush dev {host.router_interface}")

    def detach_link(self, host: Host) -> None:
        """Ends the forwarding between hN and rN in the wire namespace, so that a middlebox can do it."""
        host.set_offloads("tx off tso off")
        self.router.run_command(f"ethtool -K {host.router_interface} tx off tso off")
        self.wire.run_nft(f"delete table netdev link{host.index}")

    def set_rules(self, table: str, *rules: str, hook: str = "forward priority 0", objects: str = "") -> None:
        self.router.set_rules(table, *rules, hook=hook, objects=objects)

    def clear_rules(self, table: str) -> None:
        self.set_rules(table)

    def get_hit_count(self, table: str) -> int:
        return self.router.get_hit_count(table)

    def enable_firewall(self, idle_timeout_s: int = 30) -> None:
        """Makes conntrack strict and drops INVALID packets, counted in the table `invalid`."""
        self.set_rules(
            "invalid",
            *(
                f"ct state invalid add @tcp_{field} {{ tcp {field} counter }}"
                for field in INVALID_PACKET_FIELDS
            ),
            "ct state invalid counter name hits drop",
            hook="prerouting priority -150",
            objects="\n".join(
                f"set tcp_{field} {{ typeof tcp {field}; size 20; flags dynamic; timeout 1h; }}"
                for field in INVALID_PACKET_FIELDS
            ),
        )
        self.router.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
        self.router.set_sysctl("net.netfilter.nf_conntrack_tcp_be_liberal", 0)
        for state in ("established", "unacknowledged", "max_retrans"):
            self.router.set_sysctl(f"net.netfilter.nf_conntrack_tcp_timeout_{state}", idle_timeout_s)

    def describe_invalid_packets(self) -> str:
        """Lists header fields of the first INVALID packets. Each expires one hour after its packet."""
        return self.router.run_command("nft --numeric list table ip invalid")

    def enable_masquerading(self, host: Host) -> None:
        """Gives the connections of host the router's address and random source ports."""
        rule = f"ip saddr {host.address} counter name hits masquerade fully-random"
        self.set_rules("masquerading", rule, hook="postrouting priority srcnat")

    def limit_rate(self, host: Host, megabits_per_second: int) -> None:
        """Limits both directions of a host's link, each with a 20 ms tail-drop queue."""
        shaper = f"root tbf rate {megabits_per_second}mbit burst 64kb latency 20ms overhead 24"
        host.namespace.run_command(f"tc qdisc replace dev {HOST_INTERFACE} {shaper}")
        self.wire.run_command(f"tc qdisc replace dev h{host.index} {shaper}")

    def close(self) -> None:
        for namespace in (
            self.router,
            self.wire,
            *(host.namespace for host in self.hosts + self._containers),
        ):
            namespace.close()
