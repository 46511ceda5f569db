"""A message goes only to the endpoint that answers at its address, or that holds its name."""

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.lab import Lab
from tframe_checker.load import Destination, Load, by_address, by_name
from tframe_checker.network import DESTINATION_NAT_HOOK, HOST_INTERFACE, PORT, SOURCE_NAT_HOOK
from tframe_checker.record import Ownership
from tframe_checker.virtual_address import VirtualAddress

PATHS = pytest.mark.parametrize("path", ["framed", "fallback"])
APPLICATION_NAMES = pytest.mark.parametrize("application", ["pipe", "three_engines"])


@APPLICATION_NAMES
@pytest.mark.parametrize("dialer", ["clones", "outside"])
def test_clones_with_default_names_are_distinct_peers(lab: Lab, dialer: str, application: str) -> None:
    """Two containers have one machine ID and one private address, behind different NATs."""
    network, cluster, config = lab.create_network(3), lab.cluster, APPLICATIONS[application]
    outside = cluster.spawn_process("outside", network.hosts[0], config=config)
    clones = [
        cluster.spawn_process(
            f"clone{host.index}", network.create_nat_container(host), config=config, has_default_name=True
        )
        for host in network.hosts[1:]
    ]
    cluster.wait_for_ready(outside, *clones)
    for clone in clones:
        sender, receiver = (clone, outside) if dialer == "clones" else (outside, clone)
        cluster.add_load(Load(sender, [by_address(receiver)], 100))
        cluster.run_for(0.3)
    clones[0].stop()
    cluster.run_for(1)
    clones[0].resume()
    cluster.run_for(0.5)
    cluster.check_promises()


@PATHS
@APPLICATION_NAMES
@pytest.mark.parametrize("first_dial", ["direct", "virtual"])
@pytest.mark.usefixtures("raise_priority")
def test_translated_address_moves_to_another_server(
    lab: Lab, path: str, first_dial: str, application: str
) -> None:
    """The client also has a direct connection to the old server, which stays in use."""
    network, cluster = lab.create_network(3), lab.cluster
    lab.select_path(network, path)
    client, old_server, new_server = cluster.start_processes(network.hosts, APPLICATIONS[application])
    service = VirtualAddress(network, old_server.host)
    destinations = [by_address(old_server), service.destination]
    for destination in destinations if first_dial == "direct" else reversed(destinations):
        lab.check_delivery(client, destination, old_server)
    direct_load, _ = (
        cluster.add_load(Load(client, [each], 200, timeouts_ms=(2000,))) for each in destinations
    )
    cluster.run_for(0.2)
    service.set_backends(new_server.host)
    lab.figures["recovery_s"] = recovery_s = lab.wait_for_confirmation(client, service.destination)
    cluster.run_for(0.5)
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed(direct_load.indices)
    assert recovery_s < 1


@PATHS
@APPLICATION_NAMES
def test_former_backend_that_redials_gets_no_later_message(lab: Lab, path: str, application: str) -> None:
    """The client transmits on the dead connection, and then the former backend resumes the session."""
    network, cluster = lab.create_network(3), lab.cluster
    lab.select_path(network, path)
    client, old_server, new_server = cluster.start_processes(network.hosts, APPLICATIONS[application])
    service = VirtualAddress(network, old_server.host)
    lab.check_delivery(client, service.destination, old_server)
    new_server.stop()
    service.set_backends(new_server.host)
    cluster.add_load(Load(client, [service.destination], 200, timeouts_ms=(3000,)))
    lab.wait_for_confirmation(old_server, by_name(client))
    new_server.resume()
    lab.wait_for_confirmation(client, service.destination)
    cluster.check_promises(allow_failures=True)


@PATHS
@APPLICATION_NAMES
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_process_that_moves_gets_no_message_for_its_old_address(
    lab: Lab, path: str, fault: str, application: str
) -> None:
    network, cluster, config = lab.create_network(3), lab.cluster, APPLICATIONS[application]
    lab.select_path(network, path)
    client, server = cluster.start_processes(network.hosts[:2], config)
    lab.check_delivery(client, by_address(server), server)
    server.kill() if fault == "kill" else server.stop()
    network.set_rules("silence", f"ip daddr {server.host.address} drop")
    load = cluster.add_load(Load(client, [by_address(server)], 100, timeouts_ms=(1500,)))
    moved = cluster.start_process(server.name, network.hosts[2], config=config)
    lab.check_delivery(moved, by_address(client), client)
    for destination in (by_name(moved), by_address(moved)):
        lab.check_delivery(client, destination, moved)
    cluster.run_for(0.3)
    lab.check_undelivered(load.indices)


@PATHS
@pytest.mark.usefixtures("raise_priority")
def test_floating_address_moves_to_another_host(lab: Lab, path: str) -> None:
    """Two live servers are bound to one IP address, and the router's route decides which has it."""
    network, cluster, address = lab.create_network(3), lab.cluster, "10.88.100.1"
    lab.select_path(network, path)
    client, servers = cluster.start_process("client", network.hosts[0]), []
    for host in network.hosts[1:]:
        host.namespace.run_ip(f"address add {address}/32 dev {HOST_INTERFACE}")
        servers.append(
            cluster.start_process(f"server{host.index}", host, bound_address=address, has_default_name=True)
        )
    recovery_times_s = []
    for server in servers * 2:
        network.router.run_ip(f"route replace {address} via {server.host.address}")
        destination = Destination(f"{address}:{PORT}", Ownership(server.address))
        recovery_times_s.append(lab.wait_for_confirmation(client, destination))
        recovery_times_s.append(lab.wait_for_confirmation(server, by_address(client)))
        cluster.wait_for_drain(client)
    cluster.check_promises(allow_failures=True)
    lab.figures["recovery_s"] = recovery_times_s
    assert max(recovery_times_s) < 1


@PATHS
@pytest.mark.parametrize("has_owner", [False, True], ids=["closed_port", "owned_port"])
def test_advertising_another_port_attracts_none_of_its_messages(lab: Lab, path: str, has_owner: bool) -> None:
    network, cluster = lab.create_network(), lab.cluster
    lab.select_path(network, path)
    host, address = network.hosts[1], f"{network.hosts[1].address}:{PORT}"
    sender = cluster.start_process("sender", network.hosts[0])
    if has_owner:
        cluster.start_process("owner", host)
    claimant = cluster.start_process(
        "claimant", host, port=PORT + 10, config=f'advertised_address = "{address}"'
    )
    lab.check_delivery(claimant, by_address(sender), sender)
    destination = Destination(address, Ownership(address))
    cluster.add_load(Load(sender, [destination], 100, timeouts_ms=(2000,)))
    cluster.run_for(0.5)
    cluster.check_promises(allow_failures=not has_owner)


@PATHS
@pytest.mark.parametrize("is_behind_nat", [False, True], ids=["routed", "nat"])
@pytest.mark.usefixtures("raise_priority")
def test_live_client_keeps_its_name_at_the_flow_budget(lab: Lab, path: str, is_behind_nat: bool) -> None:
    """Other peers exceed the budget while the client is idle. Its name is free only once it has died."""
    network, cluster = lab.create_network(4), lab.cluster
    lab.select_path(network, path)
    server = cluster.spawn_process("server", network.hosts[0], config="[limits]\nflow_budget = 2")
    host = network.hosts[1]
    if is_behind_nat:
        host = network.create_nat_container(host, is_forwarded=False)
    client = cluster.spawn_process("client", host)
    others = [cluster.spawn_process(f"other{i}", network.hosts[2], port=PORT + 10 * i) for i in range(3)]
    cluster.wait_for_ready(server, client, *others)
    claimant = cluster.start_process(client.name, network.hosts[3])
    for sender in (client, *others):
        lab.check_delivery(sender, by_address(server), server)
    claims = cluster.add_load(Load(claimant, [by_address(server)], 50, timeouts_ms=(1000,)))
    replies = cluster.add_load(Load(server, [by_name(client)], 50, timeouts_ms=(1000,)))
    cluster.run_for(1.5)
    cluster.stop_loads()
    cluster.wait_for_drain(claimant, server)
    receivers = cluster.record.receivers
    assert not sum(receivers[index] is claimant.incarnation for index in replies.indices)
    assert not sum(receivers[index] is not None for index in claims.indices)
    lab.check_delivery(client, by_address(server), server)
    client.kill()
    lab.figures["takeover_s"] = takeover_s = lab.wait_for_confirmation(claimant, by_address(server))
    cluster.check_promises(allow_failures=True)
    assert takeover_s < 1


@pytest.mark.parametrize(
    ("is_used", "idle_s"),
    [(False, 0.1), (False, 2), (True, 0.1)],
    ids=["first_message", "late_first_message", "renewal"],
)
def test_forwarded_port_moves_while_the_connection_of_its_old_owner_stays(
    lab: Lab, is_used: bool, idle_s: float
) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    client, old_owner, new_owner = cluster.start_processes(network.hosts)
    destination = Destination(old_owner.address, Ownership(old_owner.address, new_owner.address))
    lab.check_delivery(old_owner, by_address(client), client)
    cluster.run_for(idle_s)
    if is_used:
        lab.check_delivery(client, destination, old_owner)
        cluster.add_load(Load(client, [destination], 50))
    rule = f"ip daddr {old_owner.host.address} tcp dport {PORT} dnat to {new_owner.host.address}"
    network.set_rules("move", rule, hook=DESTINATION_NAT_HOOK)
    cluster.run_for(10 * is_used)
    lab.check_delivery(client, destination, new_owner)
    lab.check_delivery(client, by_name(old_owner), old_owner)
    cluster.check_promises()


@pytest.mark.parametrize("chain", ["sender_output", "claimant_prerouting"])
def test_claim_obeys_the_redirect_rules_of_both_hosts(lab: Lab, chain: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    sender, claimant = cluster.start_processes(network.hosts)
    owner = cluster.start_process("owner", claimant.host, port=PORT + 10)
    rule = f"ip daddr {claimant.host.address} tcp dport {PORT} dnat to {owner.address}"
    host = (sender if chain == "sender_output" else claimant).host
    host.namespace.set_rules("translation", rule, hook=f"{chain.split('_')[1]} priority -100", is_nat=True)
    lab.check_delivery(claimant, by_address(sender), sender)
    cluster.run_for(0.1)
    lab.check_delivery(sender, Destination(claimant.address, Ownership(owner.address)), owner)
    cluster.check_promises()


def test_former_owner_of_an_advertised_address_stops_delivering_to_itself(lab: Lab) -> None:
    network, cluster = lab.create_network(2), lab.cluster
    service = VirtualAddress(network, network.hosts[0])
    config = f'advertised_address = "{service.destination.to}"'
    old_owner = cluster.start_process("old_owner", network.hosts[0], config=config)
    new_owner = cluster.start_process("new_owner", network.hosts[1])
    lab.check_delivery(new_owner, service.destination, old_owner)
    service.set_backends(new_owner.host)
    lab.check_delivery(old_owner, service.destination, new_owner)
    cluster.check_promises()


def test_backend_reaches_itself_through_its_load_balancer_until_it_is_replaced(lab: Lab) -> None:
    network, cluster = lab.create_network(2), lab.cluster
    backend, replacement = cluster.start_processes(network.hosts)
    service = VirtualAddress(network, backend.host)
    network.set_rules("hairpin", "ct status dnat masquerade", hook=SOURCE_NAT_HOOK)
    destination = Destination(service.destination.to, Ownership(backend.address, replacement.address))
    lab.check_delivery(backend, destination, backend)
    cluster.add_load(Load(backend, [destination, by_address(backend)], 50))
    service.set_backends(replacement.host)
    cluster.run_for(10)
    lab.check_delivery(backend, service.destination, replacement)
    cluster.check_promises()


@PATHS
@pytest.mark.parametrize("ending", ["kill", "terminate"])
@pytest.mark.usefixtures("raise_priority")
def test_new_backend_is_reached_although_the_translation_of_the_old_one_remains(
    lab: Lab, path: str, ending: str
) -> None:
    network, cluster, address = lab.create_network(3), lab.cluster, "10.88.100.1"
    lab.select_path(network, path)
    client, *backends = cluster.start_processes(network.hosts)
    destination = Destination(f"{address}:{PORT}", Ownership(*(backend.address for backend in backends)))
    for backend in backends:
        network.set_rules(
            "service", f"ip daddr {address} dnat to {backend.host.address}", hook=DESTINATION_NAT_HOOK
        )
        lab.check_delivery(client, destination, backends[0])
    backends[0].kill() if ending == "kill" else cluster.terminate_process(backends[0])
    lab.figures["recovery_s"] = recovery_s = lab.wait_for_confirmation(client, destination)
    cluster.check_promises(allow_failures=True)
    assert recovery_s < 1
