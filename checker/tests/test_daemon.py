"""The promises through `tframe daemon`. No application here has a capability."""

import os
import random
import shutil
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import orjson
import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.daemon import (
    DAEMON_FAULTS,
    DPDK_CONFIG,
    INTERFACE_VERSION,
    WITHOUT_CAPABILITIES,
    Daemon,
    DaemonFaultSchedule,
    RawClient,
    ReattachingRecord,
    encode_send,
    encode_version,
    move_address_to_tap,
)
from tframe_checker.faults import BLOCK_FRAMING, PARTITIONS, PROCESS_FAULTS
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load, by_address, by_name, mix_lengths
from tframe_checker.network import PORT, Host, Network
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP, Outcome

INTERFACES = [APPLICATIONS[name] for name in ("pipe", "endpoint", "handler")]


def select_device(lab: Lab, network: Network, device: str, hosts: Sequence[Host] = ()) -> str:
    """Prepares hosts, by default all, and returns the configuration of their daemons."""
    if device == "packet":
        return "engines = 2"
    assert b"rte_eal_init" in lab.cluster.binary.read_bytes(), "build tframe with --features dpdk"
    for host in hosts or network.hosts:
        move_address_to_tap(host)
    return DPDK_CONFIG


def start_attached_pair(
    lab: Lab, network: Network, daemon_config: str = "", application: str = ""
) -> tuple[Daemon, Pair]:
    """Returns an attached client that is connected to an embedded server."""
    daemon = Daemon(lab, network.hosts[0], daemon_config)
    client, server = (
        daemon.spawn_client("client", config=application),
        lab.cluster.spawn_process("server", network.hosts[1], config=application),
    )
    lab.cluster.wait_for_ready(client, server)
    pair = Pair(client, server, by_address(server), by_name(client))
    lab.connect_pair(pair)
    return daemon, pair


def open_listener(lab: Lab, host: Host, port: int = 0) -> socket.socket:
    with host.namespace.enter():
        return lab.resources.enter_context(socket.create_server((host.address, port), reuse_port=True))


@pytest.mark.parametrize("device", ["packet", "dpdk"])
def test_nothing_fails_through_daemons(lab: Lab, device: str) -> None:
    """Each client also sends to the others on its host."""
    cluster, network = lab.cluster, lab.create_network()
    config = select_device(lab, network, device)
    nodes = [
        daemon.spawn_client(f"node{daemon.host.index}-{index}", PORT + index, application)
        for daemon in [Daemon(lab, host, config) for host in network.hosts]
        for index, application in enumerate(INTERFACES[1:])
    ]
    cluster.wait_for_ready(*nodes)
    loads = []
    for node in nodes:
        peers = [by_address(peer) for peer in nodes if peer is not node]
        load = Load(
            node, peers, 5000, mix_lengths(0.005), (10_000,), 50_000 if lab.is_full else 3000, 1000, 16 << 20
        )
        loads.append(cluster.add_load(load))
    cluster.wait_until(lambda: all(load.is_finished for load in loads), 300, "end of the load")
    cluster.check_promises()
    lab.figures.update(messages=cluster.summarize(), invalid=network.get_hit_count("invalid"))
    assert cluster.record.outcome_counts[CONFIRMED_FRAMED] > cluster.record.outcome_counts[CONFIRMED_TCP]


@pytest.mark.parametrize(
    ("device", "applications"),
    [
        ("packet", INTERFACES[:1] * 2),
        ("packet", INTERFACES[1:]),
        ("dpdk", INTERFACES[1:]),
        ("packet", [APPLICATIONS["direct"]] * 2),
    ],
    ids=["pipe", "library", "dpdk", "direct"],
)
def test_promises_hold_while_applications_and_daemons_fail(
    lab: Lab, device: str, applications: list[str]
) -> None:
    network = lab.create_network(3 if device == "packet" else 2)
    schedule = DaemonFaultSchedule(
        lab, network, 6000 if lab.is_full else 2000, select_device(lab, network, device), applications
    )
    kinds = (*PROCESS_FAULTS, *DAEMON_FAULTS, *DAEMON_FAULTS, *PARTITIONS, BLOCK_FRAMING)
    schedule.inject_faults(kinds, 0.3, partial(schedule.has_injected, 300 if lab.is_full else 30))
    lab.figures.update(faults=dict(schedule.fault_counts), messages=lab.cluster.summarize())
    schedule.check_promises_and_liveness()


@pytest.mark.parametrize("application", ["pipe", "endpoint", "direct"])
def test_sends_get_outcomes_while_the_daemon_is_paused_or_dead(lab: Lab, application: str) -> None:
    cluster = lab.cluster
    record = cluster.record = ReattachingRecord()
    daemon, pair = start_attached_pair(lab, lab.create_network(), application=APPLICATIONS[application])
    send = partial(cluster.send, pair.client, by_address(pair.server), 100)
    daemon.stop()
    assert cluster.wait_for_outcome(send(100)) == Outcome("failed", "timeout", "unknown")
    daemon.resume()
    assert cluster.wait_for_outcome(send()).event == "confirmed"
    assert record.receivers[-2] is None
    daemon.stop()
    accepted = send()
    cluster.run_for(0.3)
    daemon.kill()
    assert cluster.wait_for_outcome(accepted) == Outcome("failed", "closed", "unknown")
    assert cluster.wait_for_outcome(send(100)) == Outcome("failed", "timeout", "no")
    queued = send()
    daemon.start()
    cluster.wait_for_outcome(queued)
    cluster.check_confirmed([queued])
    cluster.check_promises(allow_failures=True)
    assert len(record.identifiers[pair.client.incarnation]) == 2


@pytest.mark.benchmark
@pytest.mark.parametrize("role", ["initiator", "responder"])
@pytest.mark.usefixtures("raise_priority")
def test_killed_application_is_reported_to_peers_and_freed(lab: Lab, role: str) -> None:
    cluster = lab.cluster
    daemon, pair = start_attached_pair(lab, lab.create_network())
    descriptor_count, delays_s = daemon.get_descriptor_count(), []
    for index in range(5):
        victim = daemon.start_client(f"victim{index}", PORT + 1 + index)
        if role == "initiator":
            assert cluster.send_and_wait(victim, by_address(pair.server)) == CONFIRMED_FRAMED
        assert cluster.send_and_wait(pair.server, by_address(victim)) == CONFIRMED_FRAMED
        # Its output blocks, so the message stays unconfirmed.
        victim.stop_reading()
        unconfirmed = cluster.send(pair.server, by_address(victim), 2 << 20)
        cluster.run_for(0.5)
        kill_time = time.monotonic()
        victim.kill()
        assert cluster.wait_for_outcome(unconfirmed).delivery == "unknown"
        delays_s.append(cluster.record.outcome_times[unconfirmed] - kill_time)
    # A responder that expects a redial waits 0.3 s.
    assert min(delays_s) < 0.25
    assert max(delays_s) < 1
    lab.check_target("median_notice_ms", 1000 * sorted(delays_s)[2], 5)
    cluster.wait_until(lambda: daemon.get_descriptor_count() <= descriptor_count, 2, "release of descriptors")
    assert len(daemon.get_status()["clients"]) == 1
    cluster.check_promises(allow_failures=True)


def test_stopped_application_does_not_keep_its_name(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network(3)
    _, pair = start_attached_pair(lab, network)
    pair.client.stop()
    successor = cluster.start_process("client", network.hosts[2])
    assert cluster.send_and_wait(successor, by_address(pair.server)).event == "confirmed"
    pair.client.resume()
    assert cluster.send_and_wait(pair.client, by_address(pair.server)).event == "failed"
    cluster.check_promises(allow_failures=True)


def test_misbehaving_clients_harm_only_themselves(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network()
    host, generator = network.hosts[0], random.Random(cluster.seed)
    daemon, pair = start_attached_pair(lab, network)
    loads = lab.start_traffic(pair, 500, mix_lengths(0.002))

    def attach_client() -> RawClient:
        return RawClient(daemon, [open_listener(lab, host), open_listener(lab, host)])

    stopped, blocked = daemon.start_client("stopped", PORT + 1), daemon.start_client("blocked", PORT + 2)
    source = cluster.start_process("source", network.hosts[1], port=PORT + 1)
    cluster.add_load(Load(source, [by_address(stopped), by_address(blocked)], 3000, timeouts_ms=(500,)))
    cluster.run_for(0.3)
    stopped.stop()
    blocked.stop_reading()

    # These never read a completion. The second command is `ReconnectAll`.
    sink = [str(cluster.binary), "pipe", "--keep-open", "--bind", f"{network.hosts[1].address}:{PORT + 2}"]
    lab.start_program(network.hosts[1].namespace, sink, "sink.log")
    floods = [(attach_client(), command) for command in (encode_send(network.hosts[1], PORT + 2, 8), b"\x0b")]
    end_time, command_count, corruption_count = time.monotonic() + (20 if lab.is_full else 3), 0, 0
    while time.monotonic() < end_time:
        command_count += sum(client.fill_commands(command) for client, command in floods)
        corrupt = attach_client()
        with pytest.raises(PermissionError):
            os.ftruncate(corrupt.descriptors[0], 0)
        for queue in reversed(corrupt.queues):
            queue[8:] = generator.randbytes(len(queue) - 8)
            queue[:8] = generator.randbytes(generator.choice((2, 8))).ljust(8, b"\0")
        corruption_count += 1
        with suppress(ConnectionError):
            corrupt.wake_daemon()
            while corrupt.control.recv(100):
                pass
        cluster.run_for(0.02)
    status = daemon.get_status()
    lab.figures.update(
        commands=command_count, corruptions=corruption_count, daemon_mib=daemon.get_resident_bytes() >> 20
    )
    assert (status["rejection_count"], len(status["clients"])) == (corruption_count, 5)
    assert daemon.get_resident_bytes() < 256 << 20
    assert "panicked" not in daemon.log_path.read_text()
    stopped.resume()
    blocked.resume_reading()
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed([index for load in loads for index in load.indices])


def test_client_gets_only_the_ports_that_it_holds(lab: Lab) -> None:
    network = lab.create_network()
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network)
    with host.namespace.enter(), socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as unbound:
        udp.bind((host.address, PORT))
        for sockets, expected in (
            ([], b"has no socket"),
            ([udp], b"not a TCP socket"),
            ([unbound], b"does not listen"),
            ([open_listener(lab, host), udp], b"not a TCP socket"),
            ([open_listener(lab, host), open_listener(lab, network.hosts[1])], b"does not belong"),
        ):
            assert expected in RawClient(daemon, sockets).answer
    first, second = (
        RawClient(daemon, [open_listener(lab, host, PORT + 1), open_listener(lab, host)]) for _ in range(2)
    )
    assert first.queues
    assert b"belongs to another client" in second.answer

    # The same address and port in a namespace of the client's own give no access to the host's device.
    twin = network.create_container(host)
    twin.namespace.run_ip("link set lo up", f"address add {host.address}/32 dev lo")
    assert RawClient(daemon, [open_listener(lab, twin, PORT), open_listener(lab, twin)]).queues
    assert len(daemon.get_status()["devices"]) == 2
    lab.connect_pair(pair)
    lab.check_all_framed()


def test_container_with_its_own_network_uses_its_own_policy(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network(3)
    daemon, pair = start_attached_pair(lab, network)
    container = network.create_nat_container(network.hosts[0], is_forwarded=False)
    denied = cluster.start_process("denied", network.hosts[2])
    container.namespace.set_rules("egress", f"ip daddr {denied.host.address} drop", hook="output priority 0")
    client = daemon.start_client("container", PORT + 1, host=container)
    assert cluster.send_and_wait(client, by_address(pair.server), 1 << 20) == CONFIRMED_FRAMED
    assert cluster.send_and_wait(pair.server, by_name(client)) == CONFIRMED_FRAMED
    assert cluster.send_and_wait(client, by_address(denied), timeout_ms=500).event == "failed"
    cluster.check_promises(allow_failures=True)
    assert cluster.record.receivers[-1] is None


@pytest.mark.own_credentials
def test_tools_cover_the_daemon_and_each_client(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network()
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network, 'metrics_address = "127.0.0.1:9400"')
    cluster.binary = Path(shutil.copy(cluster.binary, daemon.directory))
    cluster.output_directory = daemon.directory
    as_nobody = [*WITHOUT_CAPABILITIES, "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    other = cluster.start_process(
        "other", host, port=PORT + 1, config=f'daemon = "{daemon.socket_path}"', wrapper=as_nobody
    )
    assert cluster.send_and_wait(other, by_address(pair.server)) == CONFIRMED_FRAMED
    assert cluster.run_pipe_command(other, command="status")["peers"][0]["name"] == "server"

    own = host.namespace.run_command(
        f"{' '.join(as_nobody)} {cluster.binary} stat --json --daemon {daemon.socket_path}"
    )
    for status, names in ((daemon.get_status(), ["client", "other"]), (orjson.loads(own), ["other"])):
        assert [client["endpoint"]["name"] for client in status["clients"]] == names
    assert str(other.child.pid) in daemon.run_tframe("stat --interval-ms 10")
    assert pair.server.address in daemon.run_tframe("stat other --peers --interval-ms 10")
    diagnosis = orjson.loads(daemon.run_tframe(f"doctor --json {pair.server.address}"))
    assert (diagnosis["findings"][0]["check"], diagnosis["mode"]) == ("daemon", "tagged")
    labels = f'name="other",address="{other.address}",engine="0"'
    assert f"tframe_messages_accepted_total{{{labels}}} 1\n" in host.namespace.fetch_page(9400, "/metrics")
    daemon.child.terminate()
    assert daemon.child.wait() == 0
    assert not daemon.socket_path.exists()


def test_errors_name_their_remedies(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host)
    daemon.start_client("client")

    def start_command(
        arguments: str, wrapper: tuple[str, ...] = WITHOUT_CAPABILITIES
    ) -> subprocess.Popen[str]:
        with host.namespace.enter():
            command = [*wrapper, str(lab.cluster.binary), *arguments.split()]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    def check_error(child: subprocess.Popen[str], *words: str) -> None:
        error = child.communicate(timeout=20)[1]
        assert child.returncode == 1, error
        assert all(word in error for word in words), error

    pipe, other_path = f"pipe --bind {host.address}:0", daemon.directory / "other"
    check_error(start_command(pipe), "setcap", "tframe daemon", "tcp_only")
    check_error(start_command(f"{pipe} --daemon {other_path}"), str(other_path), "start `tframe daemon`")
    check_error(start_command(f"daemon --socket {other_path}"), "CAP_NET_RAW")
    check_error(start_command(f"daemon --socket {daemon.socket_path}", ()), "another process listens")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(str(other_path))
        listener.listen()
        child = start_command(f"{pipe} --daemon {other_path}")
        with listener.accept()[0] as connection:
            connection.send(encode_version(99, b"9.9.9"))
            check_error(child, "version mismatch", "9.9.9", "version 99", f"version {INTERFACE_VERSION}")
    other_path.unlink()
    other_path.write_text("[limits]\nmax_peers = 100000")
    check_error(start_command(f"daemon --socket {other_path}", ()), "is not a socket")
    check_error(
        start_command(f"{pipe} --daemon {daemon.socket_path} --config {other_path}"), "limits.max_peers"
    )


@pytest.mark.full
@pytest.mark.benchmark
def test_idle_clients_cost_little(lab: Lab) -> None:
    cluster = lab.cluster
    daemon, pair = start_attached_pair(lab, lab.create_network(), application=APPLICATIONS["endpoint"])
    clients = [
        daemon.spawn_client(f"idle{index}", PORT + index, APPLICATIONS["endpoint"]) for index in range(1, 100)
    ]
    cluster.wait_for_ready(*clients)
    for client in clients:
        cluster.send_and_wait(client, by_address(pair.server))

    def get_run_seconds() -> float:
        paths = Path(f"/proc/{daemon.child.pid}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    cluster.run_for(2)
    start_s = get_run_seconds()
    cluster.run_for(20)
    lab.check_target("daemon_core_percent", 100 * (get_run_seconds() - start_s) / 20, 1)
    lab.figures["daemon_mib"] = daemon.get_resident_bytes() >> 20
    cluster.check_promises()
