"""A client keeps control of the sockets that it passes and of its namespace, and harms no other client."""

import re
import socket
import struct
from contextlib import suppress

import pytest
from test_daemon import open_listener, start_attached_pair

from tframe_checker.daemon import INTERFACE_VERSION, Daemon, RawClient, encode_version
from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Destination, by_address
from tframe_checker.network import DESTINATION_NAT_HOOK, PORT, Host
from tframe_checker.payload import MAX_BYTES
from tframe_checker.record import CONFIRMED_FRAMED, PENDING

CONNECTIONS_PER_USER = 512


def wait_for_disconnection(control: socket.socket) -> None:
    """Raises TimeoutError if the daemon keeps the connection."""
    with suppress(ConnectionResetError):
        while control.recv(100):
            pass


def open_connection(lab: Lab, host: Host, listener: socket.socket) -> tuple[socket.socket, socket.socket]:
    """Returns the accepted and the connecting end."""
    with host.namespace.enter():
        peer = lab.resources.enter_context(socket.create_connection(listener.getsockname()))
    return listener.accept()[0], peer


def close_with_linger(stream: socket.socket) -> None:
    """Makes the last close of the socket, of which another descriptor must exist, wait for a minute."""
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60))
    with suppress(BlockingIOError):
        while True:
            stream.send(bytes(1 << 20), socket.MSG_DONTWAIT)
    stream.close()


@pytest.mark.parametrize("change", ["listener", "dial_socket", "other_port"])
def test_client_that_releases_a_port_is_disconnected(lab: Lab, change: str) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host)
    daemon.start_client("other")
    sockets = [open_listener(lab, host), open_listener(lab, host)]
    client = RawClient(daemon, sockets)
    assert client.queues
    daemon.stop()
    sockets[change == "dial_socket"].shutdown(socket.SHUT_RDWR)
    if change == "other_port":
        sockets[0].bind((host.address, PORT + 1))
        sockets[0].listen()
    daemon.resume()

    def is_disconnected() -> bool:
        with suppress(BrokenPipeError, ConnectionResetError):
            client.wake_daemon()
        return "no longer listens" in daemon.log_path.read_text()

    lab.cluster.wait_until(is_disconnected, 10, "disconnection")
    wait_for_disconnection(client.control)


def test_port_that_a_silent_client_has_released_goes_to_its_next_owner(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host)
    daemon.start_client("other")
    listener = open_listener(lab, host, PORT + 1)
    client = RawClient(daemon, [listener, open_listener(lab, host)])
    # The daemon runs no pass of a client that has ignored its ping.
    lab.cluster.run_for(0.5)
    listener.shutdown(socket.SHUT_RDWR)
    successor = RawClient(daemon, [open_listener(lab, host, PORT + 1), open_listener(lab, host)])
    assert successor.queues, successor.answer
    wait_for_disconnection(client.control)


def test_daemon_reads_no_sequence_number_in_repair_mode(lab: Lab) -> None:
    """The client holds the socket too, and could use the mode to take another's port."""
    network = lab.create_network()
    network.set_rules("resets", "tcp flags rst counter name hits", "drop", hook="prerouting priority -300")
    daemon = Daemon(lab, network.hosts[0])
    command = f"strace -f -p {daemon.child.pid} -e trace=setsockopt"
    lab.start_program(daemon.host.namespace, command.split(), "strace.log")
    read_trace = (lab.output_directory / "strace.log").read_text
    lab.cluster.wait_until(lambda: "attached" in read_trace(), 10, "tracer")
    client = daemon.start_client("client")
    lab.cluster.send(client, Destination(f"{network.hosts[1].address}:{PORT}", "absent"), 100, 60_000)
    lab.cluster.wait_until(lambda: network.get_hit_count("resets"), 20, "RST")
    # The socket is closed with this option before the RST is sent.
    assert "SO_LINGER" in read_trace()
    assert "TCP_REPAIR" not in read_trace()


@pytest.mark.parametrize(
    "rule", ["oifname lo accept", "oifname lo drop", "ip ttl set 64", "oifname lo drop; ip ttl set 64"]
)
def test_reset_that_withdraws_a_clients_syn_is_in_the_window(lab: Lab, rule: str) -> None:
    network = lab.create_network()
    network.hosts[0].namespace.set_rules("host", rule, hook="output priority 0")
    network.set_rules(
        "dials",
        *(f"tcp flags {flag} add @{flag}_sequences {{ tcp sequence }}" for flag in ("syn", "rst")),
        "drop",
        hook="prerouting priority -300",
        objects="\n".join(
            f"set {flag}_sequences {{ typeof tcp sequence; flags dynamic; }}" for flag in ("syn", "rst")
        ),
    )

    def list_sequences(flag: str) -> set[int]:
        listing = network.router.run_command(f"nft list set ip dials {flag}_sequences")
        return set(map(int, re.findall(r"\d+", listing.partition("elements")[2])))

    client = Daemon(lab, network.hosts[0]).start_client("client")
    lab.cluster.send(client, Destination(f"{network.hosts[1].address}:{PORT}", "absent"), 100, 60_000)
    lab.cluster.wait_until(lambda: list_sequences("rst"), 20, "RST")
    resets, expected = list_sequences("rst"), {(each + 1) % 2**32 for each in list_sequences("syn")}
    assert expected
    require_promise(resets <= expected, f"RSTs have the sequence numbers {resets}, expected {expected}")
    lab.cluster.wait_until(lambda: expected <= list_sequences("rst"), 20, "RST for each SYN")


@pytest.mark.parametrize("rule", ["", "ip ttl set 64"])
def test_resets_withdraw_a_clients_syns_on_a_host_that_translates_ports(lab: Lab, rule: str) -> None:
    """A RST with another port or sequence number than its SYN would leave a firewall entry."""
    network = lab.create_network()
    namespace = network.hosts[0].namespace
    namespace.set_rules("host", "oifname lo drop", rule, hook="output priority 0")
    # No dial port is in this range, so the translation never keeps a port.
    namespace.set_rules("nat", "ip protocol tcp masquerade to :2000-3000", hook="postrouting priority srcnat")
    network.hosts[1].namespace.set_rules("silent", "ip protocol tcp drop", hook="input priority 0")
    network.enable_firewall()
    flags = ("syn", "rst")
    network.set_rules(
        "dials",
        *(f"tcp flags {flag} add @{flag}_segments {{ tcp sport . tcp sequence }}" for flag in flags),
        hook="prerouting priority -300",
        objects="\n".join(
            f"set {flag}_segments {{ typeof tcp sport . tcp sequence; flags dynamic; }}" for flag in flags
        ),
    )

    def list_segments(flag: str, increment: int = 0) -> set[tuple[int, int]]:
        listing = network.router.run_command(f"nft list set ip dials {flag}_segments")
        pairs = re.findall(r"(\d+) \. (\d+)", listing)
        return {(int(port), (int(sequence) + increment) % 2**32) for port, sequence in pairs}

    client = Daemon(lab, network.hosts[0], "engines = 1").start_client("client")
    lab.cluster.send(client, Destination(f"{network.hosts[1].address}:{PORT}", "absent"), 100, 60_000)
    # The first dial shows that the host translates ports.
    lab.cluster.wait_until(lambda: list_segments("rst"), 20, "RST")
    first_syns = list_segments("syn", 1)
    lab.cluster.wait_until(lambda: len(list_segments("syn", 1) - first_syns) >= 10, 20, "five further dials")
    expected = list_segments("syn", 1) - first_syns
    lab.cluster.wait_until(lambda: expected <= list_segments("rst"), 20, "RST for each SYN")
    # The first dial and the current one.
    dump_command = "conntrack --dump --proto tcp --state SYN_SENT"
    lab.cluster.wait_until(
        lambda: len(network.router.run_command(dump_command).splitlines()) <= 2, 10, "two half-open entries"
    )


def test_lingering_stream_delays_no_other_client(lab: Lab) -> None:
    network = lab.create_network()
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network)
    listener = open_listener(lab, host)
    client = RawClient(daemon, [listener])
    lab.cluster.run_for(0.5)
    stream, peer = open_connection(lab, host, listener)
    address, port = peer.getsockname()
    accepted = b"\1\0" + socket.inet_aton(address) + struct.pack("<H", port)
    socket.send_fds(client.control, [accepted], [stream.fileno()])
    # The answer to a ping follows the adoption of the stream.
    client.control.send(b"\3")
    while client.control.recv(100) != b"\0":
        pass
    close_with_linger(stream)
    peer.shutdown(socket.SHUT_WR)
    client.wake_daemon()
    lab.cluster.run_for(0.2)
    lab.connect_pair(pair)


def test_refused_connection_with_a_lingering_socket_delays_no_attach(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host)
    daemon.start_client("first")
    stream, _ = open_connection(lab, host, open_listener(lab, host))
    daemon.stop()
    connection_count = CONNECTIONS_PER_USER + 1
    connections = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(connection_count)]
    for connection in connections:
        lab.resources.enter_context(connection).settimeout(20)
        connection.connect(str(daemon.socket_path))
    socket.send_fds(connections[-1], [b"x"], [stream.fileno()])
    close_with_linger(stream)
    daemon.resume()
    wait_for_disconnection(connections[-1])
    for connection in connections:
        connection.shutdown(socket.SHUT_WR)
    for connection in connections:
        wait_for_disconnection(connection)
    daemon.start_client("second", PORT + 1)


@pytest.mark.parametrize("kind", ["version", "status", "attach", "invalid"])
def test_request_with_a_lingering_socket_keeps_no_descriptor(lab: Lab, kind: str) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host)
    daemon.start_client("first")
    stream, peer = open_connection(lab, host, open_listener(lab, host))
    daemon.stop()
    descriptor_count = daemon.get_descriptor_count()
    control = lab.resources.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
    control.settimeout(20)
    control.connect(str(daemon.socket_path))
    message = encode_version(INTERFACE_VERSION, b"raw")
    if kind != "version":
        control.send(message)
        message = {"status": b"\1\0", "attach": bytes(19), "invalid": b"\7"}[kind]
    socket.send_fds(control, [message], [stream.fileno(), *[peer.fileno()] * 100])
    close_with_linger(stream)
    daemon.resume()
    wait_for_disconnection(control)
    lab.cluster.wait_until(
        lambda: daemon.get_descriptor_count() <= descriptor_count, 10, "closed descriptors"
    )


def test_device_is_closed_with_its_last_client(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host)
    clients = [daemon.start_client(f"client{index}", PORT + index) for index in range(2)]
    clients[0].kill()
    lab.cluster.wait_until(lambda: len(daemon.get_status()["clients"]) == 1, 10, "first detach")
    assert len(daemon.get_status()["devices"]) == 1
    clients[1].kill()
    lab.cluster.wait_until(
        lambda: not host.namespace.run_command("ss --packet --all --no-header"), 10, "closed packet sockets"
    )
    assert daemon.get_status()["devices"] == []


def test_changes_of_an_ipsec_exemption_fail_no_send_of_another_client(lab: Lab) -> None:
    """Each change makes the daemon compare all flows of the pod with all its policies."""
    cluster, network = lab.cluster, lab.create_network()
    daemon, pair = start_attached_pair(lab, network)
    pod, server = network.create_nat_container(daemon.host, is_forwarded=False), pair.server
    network.set_rules(
        "aliases", f"ip daddr 10.99.0.0/16 dnat to {server.host.address}", hook=DESTINATION_NAT_HOOK
    )
    pod.namespace.run_ip(
        *(
            f"xfrm policy add dst 10.100.{index // 256}.{index % 256} dir out action block"
            for index in range(16_000)
        )
    )
    client = daemon.start_client("pod", host=pod)
    for index in range(600):
        destination = by_address(server)._replace(to=f"10.99.{index // 200}.{index % 200 + 1}:{PORT}")
        assert cluster.send_and_wait(client, destination).event == "confirmed"
    index = cluster.send(pair.server, pair.to_client, MAX_BYTES)

    def repeat_change() -> bool:
        pod.namespace.run_ip("xfrm policy update dst 10.99.0.0/16 dir out action allow")
        return cluster.record.outcomes[index] is not PENDING

    cluster.wait_until(repeat_change, 30, "outcome")
    assert cluster.record.outcomes[index] == CONFIRMED_FRAMED


def test_slow_device_delays_only_its_own_clients(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network(1)
    host = network.hosts[0]
    daemon, pod = Daemon(lab, host, "engines = 2"), network.create_nat_container(host)
    daemon.start_client("first")
    # Opening a device for two threads calls bpf. The delay ends with the tracer.
    command = f"strace -f -p {daemon.child.pid} -e trace=bpf -e inject=bpf:delay_enter=60s"
    tracer = lab.start_program(host.namespace, command.split(), "strace.log")
    read_trace = (lab.output_directory / "strace.log").read_text
    cluster.wait_until(lambda: "attached" in read_trace(), 10, "tracer")
    predecessor = daemon.spawn_client("pod", host=pod)
    cluster.wait_until(lambda: "bpf(" in read_trace(), 10, "delayed attach")
    predecessor.kill()
    daemon.start_client("second", PORT + 1)
    assert len(daemon.get_status()["clients"]) == 2
    cluster.wait_until(lambda: not pod.namespace.run_command("ss -Htl"), 10, "released ports")
    # A daemon that is silent for 5 s fails a bind.
    successor = daemon.spawn_client("pod", host=pod)
    cluster.run_for(6)
    tracer.kill()
    cluster.wait_for_ready(successor)


@pytest.mark.parametrize("delay", ["300us", "2ms"])
def test_traced_daemon_serves_its_clients(lab: Lab, delay: str) -> None:
    """Each signal of the timer that interrupts a lingering close takes longer than that timer's timeout."""
    network = lab.create_network()
    daemon, pair = start_attached_pair(lab, network)
    calls = "timer_settime,rt_sigreturn"
    command = f"strace -f -p {daemon.child.pid} -e trace={calls} -e inject={calls}:delay_exit={delay}"
    lab.start_program(daemon.host.namespace, command.split(), "strace.log")
    read_trace = (lab.output_directory / "strace.log").read_text
    lab.cluster.wait_until(lambda: "attached" in read_trace(), 10, "tracer")
    daemon.start_client("second", PORT + 1).kill()
    lab.cluster.wait_until(lambda: len(daemon.get_status()["clients"]) == 1, 10, "detach")
    assert lab.cluster.send_and_wait(pair.client, pair.to_server).event == "confirmed"
    assert "SIGURG" in read_trace()
