"""The daemon's devices: a DPDK port whose TAP interface changes, and those of pods."""

import os
import time
from pathlib import Path

import orjson
import pytest
from test_daemon import select_device, start_attached_pair
from test_daemon_operations import run_failing_command

from tframe_checker.daemon import Daemon
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Destination, by_address, by_name
from tframe_checker.network import DESTINATION_NAT_HOOK, HOST_INTERFACE, PORT, Host
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP, Ownership

SERVICE_ADDRESS = "10.96.0.1"


@pytest.mark.parametrize("change", ["recreated", "larger_mtu", "lost_link"])
def test_dpdk_port_follows_its_interfaces(lab: Lab, change: str) -> None:
    """This driver supports no larger MTU, so the TAP interface gets its previous one."""
    network = lab.create_network()
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network, select_device(lab, network, "dpdk", [host]))
    if change == "recreated":
        host.namespace.run_ip(
            "link delete tf0",
            "tuntap add tf1 mode tap",
            f"address add {host.address}/24 dev tf1",
            "link set tf1 up",
            f"route add default via {host.gateway}",
        )
    elif change == "larger_mtu":
        for each in network.hosts:
            each.namespace.run_ip(f"link set {HOST_INTERFACE} mtu 3000")
            network.wire.run_ip(*(f"link set {side}{each.index} mtu 3000" for side in "hr"))
            network.router.run_ip(f"link set {each.router_interface} mtu 3000")
        host.namespace.run_ip("link set tf0 mtu 3000")
    else:
        network.wire.run_ip("link set h0 down")
        lab.cluster.run_for(1)
        network.wire.run_ip("link set h0 up")
    if change != "lost_link":
        lab.cluster.wait_until(lambda: "opened the port again" in daemon.log_path.read_text(), 10, "new port")
    lab.wait_for_path(pair, CONFIRMED_FRAMED, 10)
    stream_peer = lab.cluster.start_process(
        "stream", network.hosts[1], port=PORT + 1, config="tcp_only = true"
    )
    assert lab.cluster.send_and_wait(pair.client, by_address(stream_peer), 1 << 20) == CONFIRMED_TCP
    assert lab.cluster.send_and_wait(stream_peer, by_address(pair.client), 1 << 20) == CONFIRMED_TCP
    daemon.check_log()
    lab.cluster.check_promises()


@pytest.mark.parametrize("mode", ["embedded", "attached"])
def test_dpdk_port_serves_a_tentative_ipv6_address(lab: Lab, mode: str) -> None:
    """The TAP interface has no carrier until a process attaches to it."""
    cluster, network = lab.cluster, lab.create_network(1)
    host, config = network.hosts[0], select_device(lab, network, "dpdk")
    host.namespace.set_sysctl("net.ipv6.conf.tf0.router_solicitation_delay", 0)
    host.namespace.set_sysctl("net.ipv6.neigh.tf0.retrans_time_ms", 300)
    for namespace, interface, address in (
        (network.router, host.router_interface, "2001:db8::1/64 nodad"),
        (host.namespace, "tf0", "2001:db8::2/64"),
    ):
        namespace.set_sysctl(f"net.ipv6.conf.{interface}.disable_ipv6", 0)
        namespace.run_ip(f"address add {address} dev {interface}")
    assert "2001:db8::2" in host.namespace.run_command("ip -6 address show tentative")
    if mode == "attached":
        daemon = Daemon(lab, host, config, "--address 2001:db8::2")
        config = f'daemon = "{daemon.socket_path}"'
    client = cluster.spawn_process("client", host, config=config, bound_address="[2001:db8::2]")
    cluster.wait_until(lambda: client.is_ready, 30, "ready line")
    server = cluster.start_process("server", Host(1, network.router), bound_address="[2001:db8::1]")
    destination = by_address(server)._replace(to=f"[2001:db8::1]:{PORT}")
    lab.wait_for_path(Pair(client, server, destination, by_name(client)), CONFIRMED_FRAMED, 10)
    cluster.check_promises()


def test_attached_bind_waits_while_its_address_is_tentative(lab: Lab) -> None:
    """The daemon already answers, as it does once the first address of a TAP interface is usable."""
    host = lab.create_network(1).hosts[0]
    config = f'daemon = "{Daemon(lab, host).socket_path}"'
    lab.cluster.start_process("first", host, config=config)
    host.namespace.set_sysctl(f"net.ipv6.conf.{HOST_INTERFACE}.disable_ipv6", 0)
    host.namespace.run_ip(f"address add 2001:db8::2/64 dev {HOST_INTERFACE}")
    client = lab.cluster.spawn_process("second", host, config=config, bound_address="[2001:db8::2]")
    lab.cluster.wait_until(lambda: client.is_ready, 30, "ready line")


def test_dpdk_port_announces_a_new_hardware_address(lab: Lab) -> None:
    network, hardware_address = lab.create_network(), "02:00:00:00:00:77"
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network, select_device(lab, network, "dpdk", [host]))
    # Their packets would also update the router's entry.
    pair.client.kill()
    pair.server.kill()
    daemon.kill()
    host.namespace.run_ip(f"link set {HOST_INTERFACE} address {hardware_address}")
    daemon.start()
    lab.cluster.wait_until(
        lambda: hardware_address in network.router.run_command("ip neighbour"), 30, "announcement"
    )


@pytest.mark.own_credentials
def test_dpdk_daemon_serves_every_client_and_address(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network()
    host = network.hosts[0]
    daemon = Daemon(lab, host, select_device(lab, network, "dpdk", [host]))
    server = cluster.start_process("server", network.hosts[1])
    tcp_only = daemon.start_client("tcp_only", config="tcp_only = true")
    assert cluster.send_and_wait(tcp_only, by_address(server)) == CONFIRMED_TCP

    host.namespace.set_sysctl("net.ipv6.conf.tf0.disable_ipv6", 0)
    host.namespace.run_ip("address add 10.88.0.3/24 dev tf0", "address add 2001:db8::1/64 dev tf0")
    config = f'daemon = "{daemon.socket_path}"'
    second = cluster.start_process("second", host, port=PORT + 1, config=config, bound_address="10.88.0.3")
    assert cluster.send_and_wait(second, by_address(server), 1 << 20) == CONFIRMED_FRAMED
    assert cluster.send_and_wait(server, by_name(second), 1 << 20) == CONFIRMED_FRAMED
    cluster.wait_until(
        lambda: not host.namespace.run_command("ip -6 address show tentative"), 10, "end of DAD"
    )
    cluster.start_process("ipv6", host, port=PORT + 2, config=config, bound_address="[2001:db8::1]")

    network.add_second_interface(host)
    local = daemon.start_client("local", PORT + 3)
    for peer in ("", local.address):
        findings = orjson.loads(daemon.run_tframe(f"doctor --json {peer}"))["findings"]
        assert all(each["verdict"] == "ok" for each in findings if each["check"] == "framing"), findings
    for path in Path(f"/proc/{daemon.child.pid}/fdinfo").iterdir():
        flags = int(path.read_text().split()[3], 8) if path.exists() else os.O_CLOEXEC
        assert int(path.name) <= 2 or flags & os.O_CLOEXEC, f"descriptor {path.name} is inheritable"
    cluster.check_promises()


def test_dpdk_daemon_refuses_a_wrong_setup_before_it_is_ready(lab: Lab) -> None:
    network = lab.create_network(1)
    host, config = network.hosts[0], select_device(lab, network, "dpdk")

    def check_refusal(config: str, remedy: str) -> None:
        error = run_failing_command(lab, host, f"daemon --socket {lab.output_directory}/socket", config)
        assert remedy in error and "listening" not in error, error

    check_refusal(config.replace("net_af_packet0", "net_missing0"), "dpdk-devbind.py")
    _, gateway = network.add_second_interface(host)
    host.namespace.run_ip(f"route replace default via {gateway}", "address add 10.88.0.9/24 dev second")
    host.namespace.set_sysctl("net.ipv4.conf.all.arp_ignore", 0)
    check_refusal(config, f"ip rule add from {host.address}")
    host.namespace.run_ip(
        f"rule add from {host.address} table 100", f"route add default via {host.gateway} dev tf0 table 100"
    )
    check_refusal(config, "arp_ignore=1")
    host.namespace.set_sysctl("net.ipv4.conf.all.arp_ignore", 1)
    Daemon(lab, host, config).start_client("client")


def test_pod_is_framed_through_a_service_address_and_its_device_is_closed(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network()
    host = network.hosts[0]
    daemon, pod = Daemon(lab, host), network.create_nat_container(host)
    client, server = daemon.start_client("pod", host=pod), cluster.start_process("server", network.hosts[1])
    rule = f"ip daddr {SERVICE_ADDRESS} dnat to {server.host.address}"
    host.namespace.set_rules("service", rule, hook=DESTINATION_NAT_HOOK)
    service = Destination(f"{SERVICE_ADDRESS}:{PORT}", Ownership(server.address))
    for sender, destination in Pair(client, server, service, by_address(client)).directions:
        cluster.send_and_wait(sender, destination, 1 << 20)
    assert len(daemon.get_status()["devices"]) == 1
    lab.check_all_framed()
    deadline = time.monotonic() + 5
    while daemon.get_status()["devices"] or pod.namespace.run_command("ss --packet --no-header"):
        assert time.monotonic() < deadline, "the pod's device is still open"
