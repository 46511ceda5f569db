"""Sessions are framed whenever nothing blocks framing."""

import time

import pytest

from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import Destination, Load, by_address
from tframe_checker.network import DESTINATION_NAT_HOOK, FRAMED, HOST_INTERFACE, PORT, SYN_ONLY
from tframe_checker.payload import MAX_BYTES
from tframe_checker.process import PipeProcess
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP, Ownership


def require_framing(lab: Lab, senders: list[PipeProcess], destination: Destination, timeout_s: float) -> None:
    """Sends until each sender has a message confirmed on a framed flow."""
    deadline = time.monotonic() + timeout_s
    while senders and time.monotonic() < deadline:
        senders = [
            each for each in senders if lab.cluster.send_and_wait(each, destination) != CONFIRMED_FRAMED
        ]
        lab.cluster.run_for(0.05)
    require_promise(not senders, f"{len(senders)} senders are not framed after {timeout_s} s")


def require_no_fallback(lab: Lab) -> None:
    lab.cluster.check_promises()
    tcp_count = lab.cluster.record.outcome_counts[CONFIRMED_TCP]
    require_promise(not tcp_count, f"{tcp_count} messages were confirmed on kernel TCP")


def list_dial_ports(process: PipeProcess) -> set[str]:
    """Returns the listening ports of the host of `process`, other than the bound one."""
    sockets = process.host.namespace.run_command("ss --no-header --tcp --numeric --listening")
    return {line.split()[3].rpartition(":")[2] for line in sockets.splitlines()} - {str(PORT)}


def test_framing_resumes_behind_a_balancer_that_hashes_the_source_port(lab: Lab) -> None:
    network, cluster = lab.create_network(5), lab.cluster
    backends = cluster.start_processes(network.hosts[1:])
    entries = ", ".join(f"{index} : {backend.host.address}" for index, backend in enumerate(backends))
    rule = f"ip daddr 10.88.100.1 dnat to jhash tcp sport mod {len(backends)} seed 7 map {{ {entries} }}"
    network.set_rules("balancer", rule, hook=DESTINATION_NAT_HOOK)
    service = Destination(f"10.88.100.1:{PORT}", Ownership(*(backend.address for backend in backends)))
    network.set_rules("block", f"{FRAMED} drop")
    clients = [
        cluster.spawn_process(f"client{port}", network.hosts[0], port=port) for port in range(7000, 7006)
    ]
    cluster.wait_for_ready(*clients)
    for index in cluster.send_all([(client, service) for client in clients], 5000):
        assert cluster.wait_for_outcome(index) == CONFIRMED_TCP
    network.clear_rules("block")
    require_framing(lab, clients, service, 10)
    cluster.check_promises()


def test_framing_resumes_if_no_other_reserved_port_selects_the_streams_backend(lab: Lab) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    client, first, second = cluster.start_processes(network.hosts)
    to_first, to_second = (f"ip daddr 10.88.100.1 dnat to {each.host.address}" for each in (first, second))
    network.set_rules("balancer", to_first, hook=DESTINATION_NAT_HOOK)
    service = Destination(f"10.88.100.1:{PORT}", Ownership(first.address, second.address))
    network.set_rules("block", f"{FRAMED} drop")
    assert cluster.send_and_wait(client, service) == CONFIRMED_TCP
    sockets = client.host.namespace.run_command("ss --no-header --tcp --numeric state established")
    port = sockets.split()[2].rpartition(":")[2]
    other_ports = ", ".join(sorted(list_dial_ports(client) - {port}))
    to_second = f"tcp sport {{ {other_ports} }} {to_second}"
    network.set_rules("balancer", to_second, to_first, hook=DESTINATION_NAT_HOOK)
    # The entry of an earlier probe must not keep its port at the first backend.
    network.set_rules("block", f"ip daddr {first.host.address} tcp sport {{ {other_ports} }} drop")
    require_framing(lab, [client], service, 5)


def test_daemon_frames_after_its_address_moves_from_a_bridge_to_the_port(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host = network.hosts[0]

    def move_address(interface: str, *commands: str) -> None:
        address, route = (
            f"address add {host.address}/24 dev {interface}",
            f"route add default via {host.gateway}",
        )
        host.namespace.run_ip(*commands, address, route)
        network.router.run_ip(f"neighbour flush dev {host.router_interface}")

    host.namespace.run_ip(f"address flush dev {HOST_INTERFACE}", "link add bridge0 up type bridge")
    move_address("bridge0", f"link set {HOST_INTERFACE} master bridge0")
    daemon, server = Daemon(lab, host), cluster.start_process("server", network.hosts[1])
    first = daemon.start_client("first")
    cluster.wait_until(
        lambda: cluster.send_and_wait(first, by_address(server)) == CONFIRMED_FRAMED, 10, "flow"
    )
    assert cluster.terminate_process(first) == 0
    move_address(HOST_INTERFACE, "link delete bridge0")
    require_framing(lab, [daemon.start_client("second", PORT + 1)], by_address(server), 5)
    cluster.check_promises()


def test_restarts_cause_no_fallback_behind_a_rule_on_recent_tuples(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    key = "ip saddr . tcp sport . tcp dport"
    network.set_rules(
        "recent",
        f"{SYN_ONLY} {key} @tuples drop",
        f"tcp flags & (syn | ack | rst) == ack update @tuples {{ {key} }}",
        objects=f"set tuples {{ typeof {key}; flags dynamic, timeout; timeout 120s; }}",
    )
    pair = lab.start_pair(network)
    server = pair.server
    for _ in range(40 if lab.is_full else 10):
        assert cluster.send_and_wait(pair.client, by_address(server)).event == "confirmed"
        assert cluster.terminate_process(server) == 0
        server = cluster.start_process(server.name, server.host)
    require_framing(lab, [pair.client], by_address(server), 3)


@pytest.mark.parametrize("mode", ["embedded", "without_capabilities", "without_bpf", "attached"])
def test_added_port_carries_flows_after_one_handshake_and_is_released(lab: Lab, mode: str) -> None:
    """In each round, the firewall drops the SYNs of every port that the client has opened so far."""
    network, cluster = lab.create_network(), lab.cluster
    host, server = network.hosts[0], cluster.start_process("server", network.hosts[1])
    if mode == "attached":
        client = Daemon(lab, host).start_client("client")
    else:
        wrapper = ["setpriv", "--bounding-set=-bpf,-sys_admin"] * (mode == "without_bpf")
        config = "drop_capabilities = true" * (mode != "embedded")
        client = cluster.start_process("client", host, config=config, wrapper=wrapper)
    blocked_ports = list_dial_ports(client)
    reserved_count = len(blocked_ports)
    for _ in range(3):
        network.set_rules(
            "ports",
            f"{SYN_ONLY} tcp sport {{ {', '.join(blocked_ports)} }} drop",
            "tcp flags == syn | ack counter name hits",
        )
        cluster.run_pipe_command(client, command="reconnect")
        assert cluster.send_and_wait(client, by_address(server), 100_000) == CONFIRMED_FRAMED
        assert len(list_dial_ports(client)) == reserved_count + 1
        if len(blocked_ports) == reserved_count:
            assert network.get_hit_count("ports") == 1
        blocked_ports |= list_dial_ports(client)
    require_no_fallback(lab)


def test_downtime_causes_no_fallback_behind_a_rule_that_records_syns(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    key = "ip saddr . tcp sport . tcp dport"
    network.set_rules(
        "recent",
        f"{SYN_ONLY} {key} @tuples drop",
        f"{SYN_ONLY} update @tuples {{ {key} }}",
        objects=f"set tuples {{ typeof {key}; flags dynamic, timeout; timeout 120s; }}",
    )
    pair = lab.start_pair(network)
    server = pair.server
    cluster.add_load(Load(pair.client, [pair.to_server], 50))
    for _ in range(4):
        cluster.run_for(0.7)
        assert cluster.terminate_process(server) == 0
        cluster.run_for(1)
        server = cluster.start_process(server.name, server.host)
    cluster.stop_loads()
    require_framing(lab, [pair.client], by_address(server), 3)


def test_window_rewriting_in_one_direction_causes_no_fallback(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    server = cluster.start_process("server", network.hosts[1])
    network.set_rules(
        "rewriting", f"ip saddr {server.host.address} tcp flags & syn == 0 tcp window set 20000"
    )
    clients = [
        cluster.spawn_process(f"client{port}", network.hosts[0], port=port) for port in range(7000, 7030)
    ]
    cluster.wait_for_ready(*clients)
    for client in clients:
        cluster.send_and_wait(client, by_address(server))
    require_no_fallback(lab)


def test_outages_on_a_lossy_link_cause_no_fallback(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pairs = [
        [cluster.spawn_process(f"node{host.index}-{port}", host, port=port) for host in network.hosts]
        for port in range(7000, 7008)
    ]
    cluster.wait_for_ready(*cluster.processes)
    for client, server in pairs:
        cluster.add_load(Load(client, [by_address(server)], 20, timeouts_ms=(30_000,)))
    network.set_rules("loss", "numgen random mod 100 < 5 drop")
    for _ in range(8):
        cluster.run_for(1.2)
        network.set_rules("outage", "drop")
        network.router.run_command("conntrack --flush")
        cluster.run_for(1.5)
        network.clear_rules("outage")
    require_no_fallback(lab)


def test_two_rebindings_during_a_long_message_cause_no_fallback(lab: Lab) -> None:
    """The message needs 3.7 s, and each rebinding restarts it."""
    network, cluster = lab.create_network(), lab.cluster
    network.enable_masquerading(network.hosts[0])
    network.limit_rate(network.hosts[1], 10)
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    index = cluster.send(pair.client, pair.to_server, MAX_BYTES, 30_000)
    for _ in range(2):
        cluster.run_for(1.5)
        network.router.run_command("conntrack --flush")
    assert cluster.wait_for_outcome(index).event == "confirmed"
    cluster.check_promises()
    # Framing may resume before the confirmation, so the outcome does not show the fallback.
    changes = [event.get("change") for event in pair.client.events]
    require_promise("fallback" not in changes, f"the client has fallen back: {changes}")


def test_embedded_endpoint_frames_after_setuid(lab: Lab) -> None:
    """Without the tcx bypass, framed packets also reach the listeners of the dial ports."""
    network, cluster = lab.create_network(), lab.cluster
    config = "# example: endpoint_pipe\nengines = 1"
    server = cluster.start_process("server", network.hosts[1], config=config)
    wrapper = ["setpriv", "--bounding-set=-bpf,-sys_admin", "env", "TFRAME_USER_ID=65534"]
    client = cluster.start_process("client", network.hosts[0], config=config, wrapper=wrapper)
    require_framing(lab, [client], by_address(server), 3)
    cluster.check_promises()


@pytest.mark.full
def test_long_pause_during_a_redial_causes_no_fallback(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    cluster.run_for(1)
    pair.server.stop()
    network.set_rules("block", f"{FRAMED} reject with tcp reset")
    cluster.send(pair.client, pair.to_server, 100, 30_000)

    def has_unread_offer() -> bool:
        sockets = pair.server.host.namespace.run_command("ss --no-header --tcp --numeric state established")
        return any(int(line.split()[0]) > 100 for line in sockets.splitlines())

    cluster.wait_until(has_unread_offer, 5, "offer of the redial")
    pair.client.stop()
    network.clear_rules("block")
    pair.server.resume()
    # The server abandons the handshake after 5 s.
    cluster.run_for(6)
    pair.client.resume()
    require_no_fallback(lab)
