"""Safe defaults, health checks, unprivileged use and rolling restarts."""

import json
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load, by_address, by_name, mix_lengths
from tframe_checker.network import PORT
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP

PATHS = pytest.mark.parametrize("path", ["framed", "fallback"])
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs"]
AS_NOBODY = "setpriv --reuid=nobody --regid=nogroup --clear-groups"


@PATHS
@pytest.mark.parametrize("is_idle", [False, True], ids=["busy", "idle"])
def test_stranger_cannot_take_a_live_peers_name(lab: Lab, path: str, is_idle: bool) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    expected = lab.select_path(network, path)
    pair = lab.start_pair(network)
    lab.connect_pair(pair, expected)
    loads = [] if is_idle else lab.start_traffic(pair, 300)
    stranger = cluster.start_process(pair.client.name, network.hosts[2])
    claims = cluster.add_load(Load(stranger, [pair.to_server], 50, timeouts_ms=(1000,)))
    cluster.run_for(2)
    indices = [cluster.send(sender, destination, 100) for sender, destination in pair.directions]
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed(indices + [index for load in loads for index in load.indices])
    assert stranger.incarnation not in cluster.record.receivers
    assert claims.indices
    assert not any(cluster.record.receivers[index] for index in claims.indices)


@pytest.mark.parametrize("config", ["", "tcp_only = true"], ids=["framed", "tcp_only"])
def test_peer_outside_allowed_subnets_is_refused(lab: Lab, config: str) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    server = cluster.start_process("server", network.hosts[0], config='allowed_subnets = ["10.88.1.0/24"]')
    inside, outside = cluster.start_processes(network.hosts[1:], config)
    assert cluster.send_and_wait(inside, by_address(server)).event == "confirmed"
    for sender, receiver in ((outside, server), (server, outside)):
        outcome = cluster.send_and_wait(sender, by_address(receiver), timeout_ms=1500)
        assert (outcome.event, outcome.delivery) == ("failed", "no")
    cluster.check_promises(allow_failures=True)


def test_endpoint_listens_only_on_its_address(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.hosts[1].namespace.run_ip("address add 10.88.1.3/24 dev host0")
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    other_address = pair.to_server._replace(to=f"10.88.1.3:{PORT}")
    assert cluster.send_and_wait(pair.client, other_address, timeout_ms=1000).delivery == "no"
    listeners = network.hosts[1].namespace.run_command("ss --no-header --listening --tcp --numeric")
    assert {line.split()[3].rpartition(":")[0] for line in listeners.splitlines()} == {"10.88.1.2"}
    cluster.check_promises(allow_failures=True)


def test_health_checks_succeed_and_leave_no_descriptor(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300)
    descriptor_count = pair.server.get_descriptor_count()
    with network.router.enter():
        for number in range(2000 if lab.is_full else 300):
            with socket.create_connection((pair.server.host.address, PORT), timeout=5) as connection:
                if number % 3 == 1:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                elif number % 3 == 2:
                    connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
    cluster.wait_until(
        lambda: pair.server.get_descriptor_count() <= descriptor_count, 15, "closed descriptors"
    )
    lab.check_all_framed()


@pytest.mark.parametrize("dialer", ["tcp_only", "framed"])
def test_tcp_only_endpoint_needs_no_privileges(lab: Lab, dialer: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    plain = cluster.start_process(
        "plain", network.hosts[0], config="tcp_only = true", wrapper=WITHOUT_CAPABILITIES
    )
    assert "CapPrm:\t0000000000000000" in Path(f"/proc/{plain.child.pid}/status").read_text()
    framed = cluster.start_process("framed", network.hosts[1])
    client, server = (plain, framed) if dialer == "tcp_only" else (framed, plain)
    pair = Pair(client, server, by_address(server), by_name(client))
    lab.connect_pair(pair, CONFIRMED_TCP)
    lab.figures["first_message_s"] = cluster.record.outcome_times[0] - cluster.record.submit_times[0]
    lab.start_traffic(pair, 1000, mix_lengths(0.01))
    cluster.run_for(1)
    cluster.check_promises()


@pytest.mark.own_credentials
def test_executable_with_file_capabilities_works_for_an_unprivileged_user(lab: Lab, binary: Path) -> None:
    network, cluster = lab.create_network(), lab.cluster
    directory = lab.resources.enter_context(tempfile.TemporaryDirectory())
    shutil.chown(directory, "nobody")
    cluster.binary, cluster.default_wrapper = Path(shutil.copy(binary, directory)), AS_NOBODY.split()
    network.router.run_command(f"setcap cap_net_raw,cap_net_admin+ep {cluster.binary}")
    lab.connect_pair(lab.start_pair(network))
    lab.check_all_framed()
    for arguments in ("bench --hosts 2 --link-gbps 0.05", "rate --peers 2 --baselines"):
        network.router.run_command(f"{AS_NOBODY} {cluster.binary} {arguments} --duration-ms 200")


def test_endpoints_on_one_host_exchange_framed_messages(lab: Lab) -> None:
    host, cluster = lab.create_network(1).hosts[0], lab.cluster
    client, server = (cluster.start_process(f"node{offset}", host, port=PORT + offset) for offset in (0, 1))
    pair = Pair(client, server, by_address(server), by_name(client))
    lab.connect_pair(pair, CONFIRMED_FRAMED)
    lab.start_traffic(pair, 1000, mix_lengths(0.01))
    cluster.run_for(1)
    lab.check_all_framed()


def test_messages_too_short_for_an_index_and_too_long_for_the_limit(lab: Lab, binary: Path) -> None:
    network = lab.create_network()
    texts = ["", "AA==", "/w==", "AAA=", "AAAA", "A" * (4 * ((4 << 20) // 3 + 1))]
    lines = [
        json.dumps({"id": index, "to": f"10.88.1.2:{PORT}", "data": text}) for index, text in enumerate(texts)
    ]
    command = [str(binary), "pipe", "--keep-open", "--bind", f"10.88.1.2:{PORT}"]
    lab.start_program(network.hosts[1].namespace, command, "receiver.log")
    log_path = lab.output_directory / "receiver.log"
    lab.cluster.wait_until(lambda: "ready" in log_path.read_text(), 10, "ready line")
    with network.hosts[0].namespace.enter():
        command = [str(binary), "pipe", "--bind", f"10.88.0.2:{PORT}"]
        sender = subprocess.run(command, input="\n".join(lines), capture_output=True, text=True, timeout=20)
    events = [json.loads(line) for line in sender.stdout.splitlines()]
    outcomes = {event["id"]: event.get("reason", event["event"]) for event in events if "id" in event}
    assert outcomes == {**dict.fromkeys(range(5), "confirmed"), 5: "too_large"}
    events = [json.loads(line) for line in log_path.read_text().splitlines()]
    assert sorted(event["data"] for event in events if event["event"] == "received") == sorted(texts[:5])


@PATHS
@pytest.mark.parametrize(
    "application", ["pipe", "three_engines", pytest.param("three_handlers", marks=pytest.mark.full)]
)
def test_rolling_restart_with_draining_gives_no_unknown_outcome(
    lab: Lab, path: str, application: str
) -> None:
    network, cluster, config = lab.create_network(4), lab.cluster, APPLICATIONS[application]
    lab.select_path(network, path)
    nodes = cluster.start_processes(network.hosts, config)
    loads = [
        cluster.add_load(
            Load(
                node,
                [by_address(peer) for peer in nodes if peer is not node],
                3000 if lab.is_full else 800,
                mix_lengths(0.003),
            )
        )
        for node in nodes
    ]
    cluster.run_for(1)
    drain_times_s = []
    for index in list(range(4)) * (5 if lab.is_full else 1):
        node, start = loads[index].sender, time.monotonic()
        assert cluster.terminate_process(node) == 0
        drain_times_s.append(time.monotonic() - start)
        loads[index].sender = cluster.start_process(node.name, node.host, config=config)
        cluster.run_for(0.7)
    cluster.check_promises(allow_failures=True)
    lab.figures.update(
        restarts=len(drain_times_s), longest_drain_s=max(drain_times_s), messages=cluster.summarize()
    )
    record = cluster.record
    cluster.check_confirmed(
        [index for index in range(len(record)) if record.outcomes[index].delivery != "no"]
    )
    assert record.delivered_count > len(record) / 2
