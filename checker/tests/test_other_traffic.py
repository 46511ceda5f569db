"""An endpoint does not disturb ordinary TCP connections that pass its ports."""

import re
import socket

import pytest
from test_host_firewall import find_dial_port

from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.network import PORT, Host


def open_socket(lab: Lab, host: Host) -> socket.socket:
    with host.namespace.enter():
        opened = lab.resources.enter_context(socket.socket())
    opened.settimeout(10)
    return opened


def use_wide_windows(host: Host, *, has_timestamps: bool) -> None:
    """Without scaling, the window field of the host's segments looks like a tag."""
    host.namespace.set_sysctl("net.ipv4.tcp_window_scaling", 0)
    host.namespace.set_sysctl("net.ipv4.tcp_timestamps", int(has_timestamps))


def exchange_data(lab: Lab, ends: list[socket.socket]) -> None:
    """Each side waits before it answers, so that a RST for its last segment has the expected number."""
    for sender, receiver in [ends, ends[::-1]] * 5:
        receiver.settimeout(10)
        sender.sendall(bytes(1000))
        assert len(receiver.recv(1000)) == 1000
        lab.cluster.run_for(0.02)


@pytest.mark.parametrize("has_timestamps", [True, False], ids=["timestamps", "no_timestamps"])
@pytest.mark.parametrize("port_kind", ["dial", "bound"])
def test_connection_that_is_masqueraded_on_a_port_continues(
    lab: Lab, port_kind: str, has_timestamps: bool
) -> None:
    network = lab.create_network()
    host, server_host = network.hosts
    container = network.create_nat_container(host, is_forwarded=False)
    use_wide_windows(server_host, has_timestamps=has_timestamps)
    lab.cluster.start_process("endpoint", host)
    ports = {
        int(port) for port in re.findall(rf"{host.address}:(\d+)", host.namespace.run_command("ss -Htln"))
    }
    port = PORT if port_kind == "bound" else min(ports - {PORT})
    listener, client = open_socket(lab, server_host), open_socket(lab, container)
    listener.bind((server_host.address, 80))
    listener.listen()
    client.bind(("", port))
    client.connect(listener.getsockname())
    server, source = listener.accept()
    assert source == (host.address, port)
    exchange_data(lab, [client, lab.resources.enter_context(server)])


def test_connection_of_the_ports_previous_server_continues(lab: Lab) -> None:
    client_host, host = lab.create_network().hosts
    use_wide_windows(client_host, has_timestamps=False)
    listener, client = open_socket(lab, host), open_socket(lab, client_host)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind((host.address, PORT))
    listener.listen()
    client.connect(listener.getsockname())
    server = lab.resources.enter_context(listener.accept()[0])
    listener.close()
    lab.cluster.start_process("endpoint", host)
    exchange_data(lab, [client, server])


@expect_failure("masquerading-reuses-flow-tuple")
def test_masqueraded_connection_does_not_get_the_ports_of_a_flow(lab: Lab) -> None:
    network = lab.create_network()
    host, server_host = network.hosts
    container = network.create_nat_container(host, is_forwarded=False)
    host.namespace.set_sysctl("net.netfilter.nf_conntrack_tcp_timeout_close", 1)
    lab.connect_pair(lab.start_pair(network))
    port = find_dial_port(network)
    dump_command = f"conntrack --dump --proto tcp --reply-port-dst {port}"
    lab.cluster.wait_until(lambda: not host.namespace.run_command(dump_command), 10, "expiry of the entry")
    client = open_socket(lab, container)
    client.bind(("", port))
    client.settimeout(0.3)
    client.connect_ex((server_host.address, PORT))
    entries = host.namespace.run_command(f"{dump_command} --src {container.private_address}")
    require_promise(not entries, entries)
