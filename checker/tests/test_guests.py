"""Each device on distribution kernels and real NIC drivers. Emulation shows that it works, not how fast."""

import socket
import struct
import time
from pathlib import Path

import pytest

from tframe_checker.guest import Guest, connect_interfaces, replace_host
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Destination, by_address, by_name
from tframe_checker.namespace import Namespace
from tframe_checker.network import PORT, Host, Network
from tframe_checker.process import PipeProcess
from tframe_checker.record import CONFIRMED_FRAMED, Outcome
from tframe_checker.segment import ACK, PSH

pytestmark = pytest.mark.guest

LENGTHS = (9, 100, 1024, 1025, 1400, 1500, 9000, 65_536, 300_001, 4 << 20)
TIMEOUT_MS = 120_000
# A kernel TCP service in the guest, which stands for the host's other traffic.
OTHER_PORT = 8080
# The source port of segments that belong to no flow.
FILLER_PORT = 9


def create_pair(client: PipeProcess, server: PipeProcess) -> Pair:
    return Pair(client, server, by_address(server), by_name(client))


def exchange_mixed_sizes(lab: Lab, pair: Pair, expected: Outcome) -> None:
    lab.wait_for_path(pair, expected, 60)
    lengths = [*LENGTHS, *range(200, 1000, 4)]
    indices = [
        lab.cluster.send(*direction, length, TIMEOUT_MS)
        for length in lengths
        for direction in pair.directions
    ]
    assert {lab.cluster.wait_for_outcome(index) for index in indices} == {expected}


def describe_device(lab: Lab, guest: Guest, host: Host, device: str) -> str:
    """Returns what `tframe doctor` says about device, or why it cannot be used."""
    return guest.run_command(f"""echo 'device = "{device}"' >/run/device.toml
        {lab.cluster.binary} doctor --bind {host.address}:0 --config /run/device.toml | grep AF_""").strip()


def check_device(lab: Lab, network: Network, guest: Guest, server: PipeProcess) -> None:
    """Checks framing, fallback, and the guest's other traffic while server is paused and after its death."""
    client_host, guest_host = network.hosts[:2]
    pair = create_pair(lab.cluster.start_process("client", client_host), server)
    exchange_mixed_sizes(lab, pair, CONFIRMED_FRAMED)
    exchange_mixed_sizes(lab, pair, lab.select_path(network, "fallback"))
    network.clear_rules("block")
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 60)

    guest.run_command(f"busybox httpd -p {OTHER_PORT} -h /run")
    guest.signal_process(server, "STOP")
    send_framed_segments(client_host, server.host, 12_000)
    # Enough connections to reach every receive queue.
    assert all(client_host.namespace.can_connect(guest_host.address, OTHER_PORT, 30) for _ in range(16))
    server.kill()
    guest.signal_process(server, "KILL")
    assert all(client_host.namespace.can_connect(guest_host.address, OTHER_PORT, 30) for _ in range(16))
    lab.cluster.check_promises(allow_failures=True)


def send_framed_segments(source: Host, destination: Host, count: int) -> None:
    """Sends what many peers would send to a paused endpoint: more segments than its rings hold."""
    addresses = socket.inet_aton(source.address) + socket.inet_aton(destination.address)
    with source.namespace.enter(), socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP) as sender:
        header = struct.pack("!HHIIBBH", FILLER_PORT, PORT, 1, 1, 5 << 4, ACK | PSH, 0x83FF)
        checksum = -int.from_bytes(addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20) + header) % 0xFFFF
        for _ in range(count):
            sender.sendto(header + struct.pack("!HH", checksum, 0), (destination.address, 0))
            time.sleep(0.0002)


@pytest.mark.parametrize(
    ("model", "device"),
    [
        pytest.param(model, device, marks=() if model == "virtio" else pytest.mark.full)
        for model in ("virtio", "e1000e", "vmxnet3")
        for device in ("packet", "xdp")
    ],
)
def test_kernel_device(lab: Lab, kernel: Path, model: str, device: str) -> None:
    network = create_network(lab, 2)
    guest = replace_host(lab, kernel, network, network.hosts[1:], model)
    lab.figures["device"] = describe_device(lab, guest, network.hosts[1], device)
    server = guest.start_process("server", network.hosts[1], f'device = "{device}"\nengines = 2')
    check_device(lab, network, guest, server)


def test_doctor_restores_lro_after_its_xdp_check(lab: Lab, kernel: Path) -> None:
    network = create_network(lab, 2)
    guest = replace_host(lab, kernel, network, network.hosts[1:], "vmxnet3")
    offloads = guest.run_command("ethtool --show-offload eth0")
    assert "large-receive-offload: on" in offloads
    assert "AF_XDP" in describe_device(lab, guest, network.hosts[1], "xdp")
    assert guest.run_command("ethtool --show-offload eth0") == offloads
    guest.run_ip("link add upper type bond", "link set eth0 down", "link set eth0 master upper")
    guest.run_ip("address add 10.89.0.1/24 dev upper")
    assert "ethtool -K eth0 lro off" in guest.run_command(
        f"{lab.cluster.binary} doctor --bind 10.89.0.1:0 | cat"
    )


@pytest.mark.full
def test_dedicated_xdp_queue(lab: Lab, kernel: Path) -> None:
    network = create_network(lab, 2)
    guest = replace_host(lab, kernel, network, network.hosts[1:], "virtio_rss")
    guest.run_command("ethtool --set-rxfh-indir eth0 weight 1 0")
    assert "dedicated queues [1]" in describe_device(lab, guest, network.hosts[1], "xdp")
    server = guest.start_process("server", network.hosts[1], 'device = "xdp"')
    # This NIC has no steering rules, so the RSS table takes their place.
    guest.run_command("ethtool --set-rxfh-indir eth0 weight 0 1")
    pair = create_pair(lab.cluster.start_process("client", network.hosts[0]), server)
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 60)
    # With QEMU's software RSS, bulk traffic stops the queue whatever the device.
    for length in LENGTHS[:8] * 10:
        for direction in pair.directions:
            assert lab.cluster.send_and_wait(*direction, length, TIMEOUT_MS) == CONFIRMED_FRAMED
    assert int(guest.run_command("ethtool -S eth0 | grep -E 'rx(_queue_)?1.xdp_redirects'").split()[1]) >= 80
    lab.cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize("model", ["virtio", pytest.param("e1000e", marks=pytest.mark.full)])
def test_dpdk_device(lab: Lab, kernel: Path, model: str) -> None:
    """DPDK drives the guest's second PCI NIC, and the kernel keeps the first."""
    network = create_network(lab, 3)
    host = network.hosts[2]
    guest = replace_host(lab, kernel, network, network.hosts[1:], model)
    pci_address = guest.run_command("ethtool --driver eth1 | sed -n 's/^bus-info: //p'").strip()
    guest.run_command(f"""set -e; echo 256 >/proc/sys/vm/nr_hugepages; modprobe -a tun uio_pci_generic
        cd /sys/bus/pci/devices/{pci_address}; echo uio_pci_generic >driver_override
        echo {pci_address} >driver/unbind; echo {pci_address} >/sys/bus/pci/drivers_probe""")
    manual = (Path(__file__).parents[2] / "docs/devices.md").read_text()
    commands = manual[manual.index("ip tuntap add tframe0") :].split("```")[0]
    subnet = host.address.rpartition(".")[0]
    guest.run_command("set -e\n" + commands.replace("192.0.2.7", host.address).replace("192.0.2", subnet))
    server = guest.start_process("server", host, f'device = "dpdk"\n[dpdk]\nport = "{pci_address}"')
    check_device(lab, network, guest, server)


def create_network(lab: Lab, host_count: int) -> Network:
    """Returns a network whose firewall passes the segments of `send_framed_segments`."""
    network = lab.create_network(host_count)
    network.set_rules("filler", f"tcp sport {FILLER_PORT} notrack", hook="prerouting priority raw")
    return network


def create_guest_pair(lab: Lab, kernel: Path) -> tuple[list[Guest], list[Host]]:
    """Boots two guests with two links. Only eth0 is configured, as 10.89.0.1 and 10.89.0.2."""
    namespace = Namespace()
    lab.resources.callback(namespace.close)
    hosts = [Host(index, namespace) for index in (1, 2)]
    guests = [Guest(lab, kernel, namespace, [(f"{side}{port}", "virtio") for port in "01"]) for side in "ab"]
    for port in "01":
        connect_interfaces(namespace, f"a{port}", f"b{port}")
    for guest, host in zip(guests, hosts, strict=True):
        guest.wait_for_boot()
        guest.run_ip(f"address add 10.89.0.{host.index}/24 dev eth0", "link set eth0 up")
    return guests, hosts


def build_bond(mode: str) -> str:
    return f"""ip link set eth0 down; ip link add upper type bond mode {mode} miimon 100
        ip link set eth0 master upper; ip link set eth1 master upper"""


# Commands that create the interface `upper` on each of two guests. They may use {local} and {remote},
# the guests' addresses on eth0.
UPPER_INTERFACES = {
    "vlan": "ip link add link eth0 upper type vlan id 7",
    "bridge": "ip link add upper type bridge; ip link set eth0 master upper",
    "vxlan": "ip link add upper type vxlan id 7 dstport 4789 dev eth0 remote {remote}",
    "ipip": "ip link add upper type ipip local {local} remote {remote}",
    "netem": "ip link add link eth0 upper type macvlan; tc qdisc add dev eth0 root netem delay 2ms loss 1%",
    "jumbo": "ip link set eth1 name upper mtu 9000",
    "bond_failover": build_bond("active-backup"),
    "bond_xor": build_bond("balance-xor xmit_hash_policy layer3+4"),
    "bond_lacp": build_bond("802.3ad lacp_rate fast xmit_hash_policy layer3+4"),
}


@pytest.mark.parametrize(
    "kind",
    [
        pytest.param(kind, marks=() if kind == "bond_failover" else pytest.mark.full)
        for kind in UPPER_INTERFACES
    ],
)
def test_upper_interface(lab: Lab, kernel: Path, kind: str) -> None:
    guests, hosts = create_guest_pair(lab, kernel)
    for guest, host in zip(guests, hosts, strict=True):
        local, remote = (f"10.89.0.{index}" for index in (host.index, 3 - host.index))
        guest.run_command("set -e; " + UPPER_INTERFACES[kind].format(local=local, remote=remote))
        guest.run_ip(f"address add {host.address}/16 dev upper", "link set upper up")
    guests[0].wait_for_reply(hosts[1].address)

    if cause := {"bond": "is a bond", "jumbo": "MTU is 9000"}.get(kind.split("_")[0]):
        assert cause in describe_device(lab, guests[0], hosts[0], "xdp")
    if kind.startswith("bond"):
        # The bond has the flag, and no member has.
        assert "lro off" not in guests[0].run_command(
            f"{lab.cluster.binary} doctor --bind {hosts[0].address}:0"
        )
    pair = create_pair(
        *(guest.start_process(f"node{host.index}", host) for guest, host in zip(guests, hosts, strict=True))
    )
    exchange_mixed_sizes(lab, pair, CONFIRMED_FRAMED)
    if kind.startswith("bond"):
        for guest in guests:
            guest.run_ip("link set eth0 down")
        guests[0].wait_for_reply(hosts[1].address)
        exchange_mixed_sizes(lab, pair, CONFIRMED_FRAMED)
    lab.cluster.check_promises(allow_failures=True)


@pytest.mark.full
def test_loopback_address_behind_a_vlan(lab: Lab, kernel: Path) -> None:
    """The tcx bypass of the lower interface sees each packet first, with its VLAN tag."""
    guests, hosts = create_guest_pair(lab, kernel)
    for guest, host, remote in zip(guests, hosts, reversed(hosts), strict=True):
        guest.run_command(UPPER_INTERFACES["vlan"])
        guest.run_ip(
            "link set upper up",
            f"address add 10.90.0.{host.index}/24 dev upper",
            f"address add {host.address}/32 dev lo",
            f"route add {remote.address} via 10.90.0.{remote.index} src {host.address}",
        )
    guests[0].wait_for_reply(hosts[1].address)
    pair = create_pair(
        *(guest.start_process(f"node{host.index}", host) for guest, host in zip(guests, hosts, strict=True))
    )
    exchange_mixed_sizes(lab, pair, CONFIRMED_FRAMED)
    lab.cluster.check_promises(allow_failures=True)


@pytest.mark.full
@pytest.mark.parametrize("mode", ["masquerading", "gatewaying"])
def test_ipvs_balancer(lab: Lab, kernel: Path, mode: str) -> None:
    """The balancer has a link to each side. With direct routing, replies take a third link."""
    cables, client_side, server_side = namespaces = [Namespace() for _ in range(3)]
    for namespace in namespaces:
        lab.resources.callback(namespace.close)
    hosts = client_host, server_host = Host(0, client_side), Host(1, server_side)
    service = "10.88.9.9"
    guest = Guest(lab, kernel, cables, [("tap0", "virtio"), ("tap1", "virtio")])
    guest.wait_for_boot()
    for host in hosts:
        cables.run_ip(
            f"link add v{host.index} type veth peer name host0 netns {host.namespace.path}",
            f"link set v{host.index} up",
        )
        connect_interfaces(cables, f"tap{host.index}", f"v{host.index}")
        host.namespace.run_ip(
            "link set lo up",
            f"address add {host.address}/24 dev host0",
            "link set host0 up",
            f"route add default via {host.gateway}",
        )
        guest.run_ip(f"address add {host.gateway}/24 dev eth{host.index}", f"link set eth{host.index} up")
    guest.run_command(f"""set -e; echo 1 >/proc/sys/net/ipv4/ip_forward; ip address add {service} dev lo
        modprobe ip_vs; ipvsadm --add-service --tcp-service {service}:{PORT}
        ipvsadm --add-server --tcp-service {service}:{PORT} --real-server {server_host.address} --{mode}""")
    if mode == "gatewaying":
        server_side.run_ip(
            f"link add direct type veth peer name direct netns {client_side.path}",
            f"address add {service} dev lo",
        )
        for host in hosts:
            host.namespace.run_ip(f"address add 10.89.0.{host.index + 1}/24 dev direct", "link set direct up")
        server_side.run_ip(f"route add {client_host.address} via 10.89.0.1")
    client = lab.cluster.start_process("client", client_host)
    server = lab.cluster.start_process(
        "server", server_host, bound_address=service if mode == "gatewaying" else server_host.address
    )
    exchange_mixed_sizes(
        lab,
        Pair(client, server, Destination(f"{service}:{PORT}", "server"), by_name(client)),
        CONFIRMED_FRAMED,
    )
    lab.cluster.check_promises(allow_failures=True)
