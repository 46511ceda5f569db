"""Sends to `HOST:PORT`: a look-up delays no other send, and every address of the name is tried."""

import socket

import pytest

from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Destination, by_address
from tframe_checker.network import PORT, SYN_ONLY, Host
from tframe_checker.process import PipeProcess
from tframe_checker.record import Outcome


def build_resolver_wrapper(lab: Lab, host: Host, hosts_text: str) -> list[str]:
    (lab.output_directory / "resolv.conf").write_text(f"nameserver {host.address}\noptions timeout:30\n")
    (lab.output_directory / "hosts").write_text(hosts_text)
    script = 'for file in resolv.conf hosts; do mount --bind "$0/$file" /etc/$file || exit; done; exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, str(lab.output_directory)]


def start_client(
    lab: Lab, host: Host, hosts_text: str = "", *, has_silent_server: bool = True
) -> PipeProcess:
    """Starts a process whose /etc/hosts is `hosts` in the output directory, and whose DNS server is host."""
    if has_silent_server:
        with host.namespace.enter():
            lab.resources.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((host.address, 53))
    return lab.cluster.start_process("client", host, wrapper=build_resolver_wrapper(lab, host, hosts_text))


def by_host_name(server: PipeProcess, host_name: str = "server.example") -> Destination:
    return by_address(server)._replace(to=f"{host_name}:{PORT}")


def test_sends_keep_their_timeouts_while_a_look_up_hangs(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    server = cluster.start_process("server", network.hosts[1])
    client = start_client(lab, network.hosts[0])
    unresolved = cluster.send(client, by_host_name(server, "silent.example"), 100, 200)
    lab.check_delivery(client, by_address(server), server)
    assert cluster.wait_for_outcome(unresolved) == Outcome("failed", "timeout", "no")


def test_many_hanging_look_ups_delay_no_other_look_up(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    server = cluster.start_process("server", network.hosts[1])
    client = start_client(lab, network.hosts[0], f"{server.host.address} server.example\n")
    cluster.send_all([(client, by_host_name(server, f"silent{index}.example")) for index in range(800)], 200)
    lab.check_delivery(client, by_host_name(server), server)


def test_failed_look_up_is_repeated(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    server = cluster.start_process("server", network.hosts[1])
    client = start_client(lab, network.hosts[0], has_silent_server=False)
    assert cluster.send_and_wait(client, by_host_name(server)) == Outcome("failed", "unreachable", "no")
    (lab.output_directory / "hosts").write_text(f"{server.host.address} server.example\n")
    cluster.run_for(0.5)
    lab.check_delivery(client, by_host_name(server), server)


def test_send_reaches_whichever_address_of_a_name_listens(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    for port, host in enumerate(network.hosts[1:], PORT):
        server = cluster.start_process(f"server{port}", host, port=port)
        lab.check_delivery(client, by_address(server)._replace(to=f"server.example:{port}"), server)
    cluster.check_promises()


def test_later_sends_avoid_an_address_that_does_not_answer(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    for port, host in enumerate(network.hosts[1:], PORT):
        network.set_rules(f"port{port}", f"tcp dport {port} ip daddr != {host.address} drop")
        server = cluster.start_process(f"server{port}", host, port=port)
        destination = by_address(server)._replace(to=f"server.example:{port}")
        cluster.send_and_wait(client, destination, timeout_ms=1000)
        lab.check_delivery(client, destination, server)
    cluster.check_promises(allow_failures=True)


def test_first_send_avoids_an_address_that_does_not_answer(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    for port, host in enumerate(network.hosts[1:], PORT):
        network.set_rules(f"port{port}", f"tcp dport {port} ip daddr != {host.address} drop")
        server = cluster.start_process(f"server{port}", host, port=port)
        outcome = cluster.send_and_wait(client, by_address(server)._replace(to=f"server.example:{port}"))
        require_promise(outcome.event == "confirmed", f"{outcome} although one address answers")
    cluster.check_promises()


@pytest.mark.parametrize("dead_state", ["silent", "paused"])
def test_lost_syn_does_not_select_a_dead_address(lab: Lab, dead_state: str) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    live_host, dead_host = network.hosts[1:]
    client = start_client(
        lab, network.hosts[0], f"{live_host.address} server.example\n{dead_host.address} server.example\n"
    )
    server = cluster.start_process("server", live_host)
    rules = [f"{SYN_ONLY} numgen inc mod 1000000 0 drop"]
    if dead_state == "paused":
        cluster.start_process("paused", dead_host).stop()
    else:
        rules.insert(0, f"ip daddr {dead_host.address} drop")
    network.set_rules("loss", *rules)
    lab.check_delivery(client, by_host_name(server), server)


def test_send_waits_for_whichever_address_answers_first_after_an_outage(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    for port, host in enumerate(network.hosts[1:], PORT):
        server = cluster.start_process(f"server{port}", host, port=port)
        destination = by_address(server)._replace(to=f"server.example:{port}")
        network.set_rules("outage", f"tcp dport {port} counter name hits", "drop")
        index = cluster.send(client, destination, 100, 20_000 if lab.is_full else 8000)
        cluster.wait_until(lambda: network.get_hit_count("outage"), 10, "end of the look-up")
        outcome = cluster.send_and_wait(client, destination, timeout_ms=700)
        assert outcome == Outcome("failed", "unreachable", "no")
        cluster.run_for(11 if lab.is_full else 0)
        network.set_rules("outage", f"tcp dport {port} ip daddr != {host.address} drop")
        assert cluster.wait_for_outcome(index).event == "confirmed"


def test_refused_address_is_probed_again_while_another_is_silent(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    network.set_rules("silence", f"ip daddr {network.hosts[2].address} drop")
    former = cluster.start_process("former", network.hosts[1])
    former.kill()
    assert cluster.send_and_wait(client, by_host_name(former), timeout_ms=500).event == "failed"
    server = cluster.start_process("server", network.hosts[1])
    assert cluster.send_and_wait(client, by_host_name(server), timeout_ms=4000).event == "confirmed"


def test_send_skips_an_address_that_drains(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    first = cluster.start_process("first", network.hosts[1])
    lab.check_delivery(client, by_host_name(first), first)
    second = cluster.start_process("second", network.hosts[2])
    # This message prolongs the drain.
    first.stop_reading()
    cluster.send(client, by_address(first), 2 << 20)
    cluster.run_for(0.5)
    first.child.terminate()
    cluster.run_for(0.5)
    lab.check_delivery(client, by_host_name(second), second)
    first.kill()


def test_forced_tcp_applies_to_every_address_of_a_name(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    hosts_text = "".join(f"{host.address} server.example\n" for host in network.hosts[1:])
    client = start_client(lab, network.hosts[0], hosts_text)
    servers = cluster.start_processes(network.hosts[1:])
    cluster.run_pipe_command(client, command="force_tcp", enabled=True, to=f"server.example:{PORT}")
    assert [cluster.send_and_wait(client, by_address(server)).detail for server in servers] == ["tcp", "tcp"]
