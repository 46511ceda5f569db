"""What an operator does to `tframe daemon`, and sees of it."""

import os
import re
import signal
import socket
import struct
import subprocess
from contextlib import suppress
from functools import partial

import pytest
from test_daemon import INTERFACES, open_listener, select_device, start_attached_pair
from test_host_policy import set_firewall_rule

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.daemon import INTERFACE_VERSION, Daemon, RawClient, ReattachingRecord
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address, by_name, mix_lengths
from tframe_checker.network import PORT, Host
from tframe_checker.process import split_cores
from tframe_checker.record import CONFIRMED_FRAMED

METRICS_PORT = 9400
METRICS_CONFIG = f'metrics_address = "127.0.0.1:{METRICS_PORT}"'


def run_failing_command(lab: Lab, host: Host, arguments: str, config: str, wrapper: str = "") -> str:
    """Returns the error message."""
    path = lab.output_directory / "failing.toml"
    path.write_text(config)
    command = f"{wrapper} {lab.cluster.binary} {arguments} --config {path}".split()
    with host.namespace.enter():
        result = subprocess.run(command, input="", capture_output=True, text=True, timeout=20, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


def test_descriptor_that_blocks_when_closed_delays_no_other_client(lab: Lab) -> None:
    network = lab.create_network()
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network)
    client, sink = RawClient(daemon, [open_listener(lab, host)]), open_listener(lab, host)
    # The daemon must hold the last reference.
    daemon.stop()
    with host.namespace.enter(), socket.create_connection(sink.getsockname()) as lingering:
        lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60))
        with suppress(BlockingIOError):
            while lingering.send(bytes(1 << 16), socket.MSG_DONTWAIT):
                pass
        socket.send_fds(client.control, [b"\0"], [lingering.fileno()])
    daemon.resume()
    lab.cluster.run_for(0.1)
    lab.connect_pair(pair)
    lab.cluster.check_promises()


@pytest.mark.full
@expect_failure("restart-with-400-clients-fails-calls", is_race=True)
def test_restart_of_a_daemon_with_400_clients_on_two_cores_fails_no_send(lab: Lab) -> None:
    cluster, network = lab.cluster, lab.create_network()
    cluster.record = ReattachingRecord()
    daemon, server = Daemon(lab, network.hosts[0]), cluster.start_process("server", network.hosts[1])
    clients = [daemon.spawn_client(f"client{index}", PORT + index) for index in range(400)]
    cluster.wait_for_ready(*clients)

    def restrict_cores(process_id: int) -> None:
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), split_cores(2)[0])

    for child in (daemon.child, *(client.child for client in clients)):
        restrict_cores(child.pid)
    loads = [cluster.add_load(Load(client, [by_address(server)], 5)) for client in clients]
    cluster.run_for(3)
    daemon.child.terminate()
    cluster.wait_until(lambda: daemon.child.poll() == 0, 60, "exit of the daemon")
    daemon.start()
    restrict_cores(daemon.child.pid)
    cluster.run_for(10)
    cluster.check_promises(allow_failures=True)
    outcomes = [cluster.record.outcomes[index] for load in loads for index in load.indices]
    failure_count = sum(outcome.event != "confirmed" for outcome in outcomes)
    require_promise(failure_count == 0, f"{failure_count} of {len(outcomes)} sends have failed")


@pytest.mark.parametrize("device", ["packet", "dpdk"])
def test_rolling_restart_of_daemons_gives_no_unknown_outcome(lab: Lab, device: str) -> None:
    cluster, network = lab.cluster, lab.create_network(3)
    record = cluster.record = ReattachingRecord()
    config = select_device(lab, network, device)
    daemons = [Daemon(lab, host, config) for host in network.hosts]
    nodes = [
        daemon.spawn_client(f"node{daemon.host.index}", config=application)
        for daemon, application in zip(daemons, INTERFACES[1:] * 2, strict=False)
    ]
    cluster.wait_for_ready(*nodes)
    for node in nodes:
        peers = [by_address(peer) for peer in nodes if peer is not node]
        cluster.add_load(Load(node, peers, 3000 if lab.is_full else 800, mix_lengths(0.003), (5000,)))
    for daemon in daemons * (5 if lab.is_full else 1):
        cluster.run_for(1.5)
        daemon.drain()
        daemon.start()
    cluster.run_for(1.5)
    cluster.check_promises(allow_failures=True)
    lab.figures.update(messages=cluster.summarize())
    cluster.check_confirmed(
        [index for index in range(len(record)) if record.outcomes[index].delivery != "no"]
    )
    assert record.delivered_count > len(record) / 2
    assert all(outcome.detail != "closed" for outcome in record.outcome_counts)


def test_sighup_applies_a_new_firewall_rule(lab: Lab) -> None:
    daemon, pair = start_attached_pair(lab, lab.create_network())
    daemon.child.send_signal(signal.SIGHUP)
    lab.cluster.run_for(0.3)
    lab.connect_pair(pair)
    set_firewall_rule("input", f"ip saddr {pair.server.host.address} drop", daemon.host, True)
    daemon.child.send_signal(signal.SIGHUP)
    lab.cluster.run_for(0.3)
    daemon.check_log()
    lab.check_undelivered([lab.cluster.send(*direction, 100, 500) for direction in pair.directions])


def test_exit_leaves_the_socket_of_a_successor(lab: Lab) -> None:
    daemon = Daemon(lab, lab.create_network(1).hosts[0])
    predecessor = daemon.child
    lab.cluster.wait_until(lambda: "listening" in daemon.log_path.read_text(), 10, "readiness")
    daemon.socket_path.unlink()
    daemon.start()
    daemon.start_client("first")
    predecessor.terminate()
    assert predecessor.wait(10) == 0
    daemon.start_client("second", PORT + 1)


def test_service_without_its_daemon_fails_every_health_check(lab: Lab) -> None:
    cluster = lab.cluster
    cluster.record = ReattachingRecord()
    daemon, pair = start_attached_pair(lab, lab.create_network(), application=METRICS_CONFIG)
    namespace = daemon.host.namespace

    def check_http_health(is_up: bool) -> None:
        assert ("200 OK" in namespace.fetch_page(METRICS_PORT, "/health")) == is_up
        assert f"tframe_up {is_up:d}\n" in namespace.fetch_page(METRICS_PORT, "/metrics")
        command = f"{cluster.binary} stat --interval-ms 1 127.0.0.1:{METRICS_PORT}"
        namespace.run_command(command, statuses=(int(not is_up),))

    check_http_health(True)
    daemon.stop()
    check_http_health(False)
    daemon.kill()
    cluster.run_for(1.5)
    check_http_health(False)
    assert not pair.server.host.namespace.can_connect(daemon.host.address, PORT)
    daemon.start()
    lab.wait_for_confirmation(pair.server, by_address(pair.client))
    check_http_health(True)
    assert all(pair.server.host.namespace.can_connect(daemon.host.address, PORT, 2) for _ in range(5))
    cluster.check_promises(allow_failures=True)


def test_service_is_healthy_after_its_setuid(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    config = f'{APPLICATIONS["endpoint"]}\n{METRICS_CONFIG}\ndaemon = "{Daemon(lab, host).socket_path}"'
    lab.cluster.start_process("service", host, config=config, wrapper=["env", "TFRAME_USER_ID=65534"])
    lab.cluster.wait_until(
        lambda: "200 OK" in host.namespace.fetch_page(METRICS_PORT, "/health"), 10, "healthy service"
    )


@pytest.mark.parametrize("application", ["pipe", "endpoint", "direct"])
def test_service_with_a_stopped_daemon_fails_the_tcp_health_check(lab: Lab, application: str) -> None:
    cluster = lab.cluster
    daemon, pair = start_attached_pair(lab, lab.create_network(), application=APPLICATIONS[application])
    can_connect = partial(pair.server.host.namespace.can_connect, daemon.host.address, PORT)
    cluster.run_for(2)
    assert all(can_connect(2) for _ in range(5))
    daemon.stop()
    cluster.run_for(2.5)
    assert not any(can_connect() for _ in range(3))
    daemon.resume()
    assert all(can_connect(2) for _ in range(5))
    newcomer = cluster.start_process(
        "newcomer", pair.server.host, port=PORT + 1, config=APPLICATIONS[application]
    )
    assert cluster.send_and_wait(newcomer, by_address(pair.client)).event == "confirmed"
    cluster.check_promises()


def test_setting_without_effect_is_refused_by_name(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    daemon = Daemon(lab, host, "link_gbps = 10")
    daemon.start_client("same_settings", config='link_gbps = 10\ndevice = "packet"')
    start_daemon = f"daemon --socket {daemon.directory}/other"
    for arguments, settings in (
        (start_daemon, ["drop_capabilities = true", "max_engines = 2", "fencing_token = 1"]),
        (
            f"pipe --bind {host.address}:0 --daemon {daemon.socket_path}",
            ["short_dscp = 46", "link_gbps = 1", 'device = "xdp"', "max_engines = 2", "fencing_token = 1"],
        ),
    ):
        for setting in settings:
            assert setting.split()[0] in run_failing_command(lab, host, arguments, setting)
    assert "RLIMIT_FSIZE" in run_failing_command(lab, host, start_daemon, "", "prlimit --fsize=1048576")
    daemon.start_client("named_by_option", PORT + 1, "fencing_token = 1")


def test_daemon_that_can_open_no_device_is_not_ready(lab: Lab) -> None:
    """In a new user namespace the process has every capability, and none applies to the network."""
    host, arguments = lab.create_network(1).hosts[0], f"daemon --socket {lab.output_directory}/socket"
    error = run_failing_command(lab, host, arguments, "", "unshare --map-root-user")
    assert "AF_PACKET" in error and "listening" not in error, error


def test_daemon_returns_the_memory_of_clients_that_have_exited(lab: Lab) -> None:
    cluster = lab.cluster
    daemon, pair = start_attached_pair(lab, lab.create_network(), application=INTERFACES[1])
    clients = [daemon.spawn_client(f"client{index}", PORT + index, INTERFACES[1]) for index in range(1, 21)]
    cluster.wait_for_ready(*clients)
    # Glibc takes a buffer from its heap once it has freed one of that size.
    for _ in range(2):
        pair.server.stop()
        for client in clients * 3:
            cluster.send(client, pair.to_server, 4 << 20, 60_000)
        cluster.wait_until(lambda: daemon.get_resident_bytes() > 240 << 20, 30, "queued messages")
        daemon.start_client(f"survivor{len(cluster.processes)}", PORT + len(cluster.processes))
        pair.server.resume()
        cluster.wait_until(lambda: not any(client.outstanding_count for client in clients), 60, "outcomes")
    for client in clients:
        client.kill()
    # The pool of reassembly buffers may keep 64 MiB.
    cluster.wait_until(lambda: daemon.get_resident_bytes() < 128 << 20, 5, "release of the memory")
    lab.figures["daemon_mib"] = daemon.get_resident_bytes() >> 20


def test_daemon_exports_the_metrics_of_the_library(lab: Lab) -> None:
    network = lab.create_network()
    daemon = Daemon(lab, network.hosts[0], METRICS_CONFIG)
    for host, config in zip(network.hosts, (f'daemon = "{daemon.socket_path}"', METRICS_CONFIG), strict=True):
        lab.cluster.start_process(f"node{host.index}", host, config=config, has_default_name=True)
    pages = [host.namespace.fetch_page(METRICS_PORT, "/metrics") for host in network.hosts]
    daemon_names, library_names = (set(re.findall(r"^tframe_(?!daemon)\w+", page, re.M)) for page in pages)
    assert daemon_names == library_names
    assert re.findall(r"^(\w+).*@", pages[0], re.M) == ["tframe_info"]


def test_version_names_the_wire_and_the_interface(lab: Lab) -> None:
    output = subprocess.check_output([lab.cluster.binary, "--version"], text=True)
    assert re.fullmatch(rf"tframe \S+ \(wire protocol \d+, daemon interface {INTERFACE_VERSION}\)\n", output)


def test_daemon_logs_a_fallback_with_its_cause(lab: Lab) -> None:
    network = lab.create_network()
    daemon, pair = start_attached_pair(lab, network)
    lab.wait_for_path(pair, lab.select_path(network, "fallback"), 10)
    lab.cluster.wait_until(lambda: "Fallback" in daemon.log_path.read_text(), 10, "log line")
    prefix, log = re.escape(f"endpoint{{address={pair.client.address}}}:"), daemon.log_path.read_text()
    assert re.search(rf'INFO {prefix} Connected\(Framed\) peer="server"', log), log
    assert re.search(rf'WARN {prefix} Fallback peer="server".* cause=".+"', log), log


@pytest.mark.parametrize("mode", ["embedded", "attached", "attached_without_chown"])
def test_application_changes_its_user_after_the_bind(lab: Lab, mode: str) -> None:
    cluster, network = lab.cluster, lab.create_network()
    config, can_chown = f"{INTERFACES[1]}\n{METRICS_CONFIG}", mode != "attached_without_chown"
    if mode != "embedded":
        daemon = Daemon(lab, network.hosts[0], wrapper="" if can_chown else "setpriv --bounding-set=-chown")
        config += f'\ndaemon = "{daemon.socket_path}"'
    server = cluster.start_process("server", network.hosts[1], config=INTERFACES[1])
    client = cluster.start_process(
        "client", network.hosts[0], config=config, wrapper=["env", "TFRAME_USER_ID=65534"]
    )
    assert cluster.send_and_wait(client, by_address(server)) == CONFIRMED_FRAMED
    if mode == "embedded":
        status = client.host.namespace.fetch_page(METRICS_PORT, "/status")
    else:
        status = daemon.run_tframe("stat --json client")
    assert "source port" not in status, status
    cluster.check_promises()


def test_latency_histogram_has_the_replies_of_a_server(lab: Lab) -> None:
    daemon, _ = start_attached_pair(lab, lab.create_network(), METRICS_CONFIG, INTERFACES[1])
    sample = r'tframe_latency_seconds_count{.*size="reply"} 1\n'
    fetch_metrics = partial(daemon.host.namespace.fetch_page, METRICS_PORT, "/metrics")
    lab.cluster.wait_until(lambda: re.search(sample, fetch_metrics()), 5, "sample of the reply")


def test_stopped_client_does_not_suspend_the_others_during_a_drain(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    daemon = Daemon(lab, network.hosts[0], options="--drain-timeout-ms 60000")
    client, stopped = daemon.start_client("client"), daemon.start_client("stopped", PORT + 1)
    server = cluster.start_process("server", network.hosts[1])
    stopped.stop()
    cluster.run_for(0.2)
    daemon.is_running = False
    daemon.child.terminate()
    cluster.wait_until(lambda: not daemon.socket_path.exists(), 10, "removal of the socket")
    cluster.run_for(0.2)
    assert cluster.send_and_wait(client, by_address(server)) == CONFIRMED_FRAMED
    stopped.resume()
    cluster.wait_until(lambda: daemon.child.poll() == 0, 20, "end of the drain")


def test_sends_by_name_wait_for_the_next_daemon(lab: Lab) -> None:
    daemon, pair = start_attached_pair(lab, lab.create_network())
    destination = by_name(pair.server)
    daemon.drain()
    lab.cluster.run_for(0.1)
    indices = [lab.cluster.send(pair.client, destination, 100, 20_000)]
    daemon.start()
    for _ in range(10):
        lab.cluster.run_for(0.05)
        indices.append(lab.cluster.send(pair.client, destination, 100, 20_000))
    assert {lab.cluster.wait_for_outcome(index).event for index in indices} == {"confirmed"}


def test_partition_during_a_drain_fails_no_send(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    daemon, pair = start_attached_pair(lab, network)
    network.set_rules("outage", "drop")
    load = cluster.add_load(Load(pair.client, [pair.to_server], 100, timeouts_ms=(20_000,)))
    cluster.run_for(0.05)
    daemon.is_running = False
    daemon.child.terminate()
    cluster.run_for(0.8)
    network.clear_rules("outage")
    load.stop()
    cluster.wait_until(lambda: daemon.child.poll() == 0, 20, "end of the drain")
    daemon.start()
    assert {cluster.wait_for_outcome(index).event for index in load.indices} == {"confirmed"}


def test_stopped_peer_of_one_client_does_not_suspend_the_others_during_a_drain(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    daemon = Daemon(lab, network.hosts[0], options="--drain-timeout-ms 60000")
    clients = [daemon.start_client(f"client{index}", PORT + index) for index in range(2)]
    servers = [cluster.start_process(f"server{i}", network.hosts[1], port=PORT + i) for i in range(2)]
    assert cluster.send_and_wait(clients[0], by_address(servers[0])).event == "confirmed"
    servers[0].stop()
    daemon.is_running = False
    daemon.child.terminate()
    cluster.run_for(2)
    outcome = cluster.send_and_wait(clients[1], by_address(servers[1]), timeout_ms=1000)
    require_promise(outcome.event == "confirmed", f"{outcome} between live endpoints")


@pytest.mark.parametrize("stopped_role", ["client", "peer"])
@pytest.mark.parametrize("config", ["", "tcp_only = true"], ids=["framed", "tcp"])
def test_drain_waits_for_a_stopped_process_only_once(lab: Lab, stopped_role: str, config: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    daemon = Daemon(lab, network.hosts[0], config)
    client = daemon.start_client("client")
    if stopped_role == "client":
        stopped = daemon.start_client("stopped", PORT + 1)
    else:
        stopped = cluster.start_process("stopped", network.hosts[1])
    assert cluster.send_and_wait(client, by_address(stopped)).event == "confirmed"
    stopped.stop()
    cluster.add_load(Load(client, [by_address(stopped)], 20, timeouts_ms=(20_000,)))
    cluster.run_for(0.2)
    daemon.is_running = False
    daemon.child.terminate()
    cluster.run_for(3)
    assert daemon.child.poll() is None
    cluster.wait_until(lambda: daemon.child.poll() == 0, 6, "exit before twice the drain's timeout")


def test_served_client_stays_healthy_while_a_drain_waits_for_a_stopped_one(lab: Lab) -> None:
    cluster, daemon = (
        lab.cluster,
        Daemon(lab, lab.create_network(1).hosts[0], options="--drain-timeout-ms 60000"),
    )
    daemon.start_client("client", config=METRICS_CONFIG)
    stopped, predecessor = daemon.start_client("stopped", PORT + 1), daemon.child
    stopped.stop()
    cluster.run_for(0.2)
    predecessor.terminate()
    cluster.wait_until(lambda: not daemon.socket_path.exists(), 10, "removal of the socket")
    assert "200 OK" in daemon.host.namespace.fetch_page(METRICS_PORT, "/health")
    daemon.start()
    cluster.wait_until(lambda: "listening" in daemon.log_path.read_text(), 10, "readiness")
    assert "200 OK" in daemon.host.namespace.fetch_page(METRICS_PORT, "/health")
    stopped.resume()
    cluster.wait_until(lambda: predecessor.poll() == 0, 20, "end of the drain")
    assert list(daemon.directory.glob("daemon.sock*")) == [daemon.socket_path]
