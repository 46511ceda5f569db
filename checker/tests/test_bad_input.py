"""Floods and stray segments, sent to the test's own endpoints, cost bounded memory and no message."""

import base64
import random
import socket
from contextlib import ExitStack, suppress

import pytest

from tframe_checker.filters import InjectStraySegments
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address, mix_lengths
from tframe_checker.measurements import ResourceMonitor
from tframe_checker.network import PORT
from tframe_checker.payload import MAX_BYTES, encode_payload
from tframe_checker.raw_session import (
    ANNOUNCE,
    CHUNK,
    MAX_INTEGER,
    MISSING,
    VERSION,
    RawSession,
    encode_frame,
    encode_offer,
    encode_record,
)
from tframe_checker.record import CONFIRMED_FRAMED
from tframe_checker.segment import PSH, SEQUENCE_MODULUS, SYN, Segment

SYN_OPTIONS = bytes.fromhex("020405b4 01010402 01030307")
MEMORY_LIMIT_MIB = 64


def check_bounded_memory(lab: Lab, monitor: ResourceMonitor, initial_bytes: int) -> None:
    monitor.stop()
    peak_mib, descriptor_count = monitor.get_peaks()
    lab.figures.update(
        initial_mib=initial_bytes / 2**20, peak_mib=peak_mib, peak_descriptors=descriptor_count
    )
    assert peak_mib - initial_bytes / 2**20 < MEMORY_LIMIT_MIB


@pytest.mark.parametrize("flags", [SYN, SYN | PSH], ids=["plain", "push"])
def test_syn_flood_costs_bounded_memory(lab: Lab, flags: int) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    pair = lab.start_pair(network)
    late_client = cluster.start_process("late", network.hosts[2])
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300)
    cluster.run_for(0.2)
    initial_bytes, monitor = pair.server.get_resident_bytes(), ResourceMonitor(pair.server)
    # The sources are in a subnet that the router discards, and conntrack ignores them.
    network.router.run_ip("route add blackhole 10.89.0.0/16")
    network.set_rules("untracked_in", "ip daddr 10.89.0.0/16 notrack", hook="prerouting priority -300")
    network.set_rules("untracked_out", "ip saddr 10.89.0.0/16 notrack", hook="output priority -300")
    generator, address = random.Random(cluster.seed), pair.server.host.address
    syn_count = 1_000_000 if lab.is_full else 60_000
    with network.router.enter(), socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw:
        for number in range(syn_count):
            source, source_port = bytes([10, 89]) + generator.randbytes(2), generator.randrange(1024, 65536)
            sequence = generator.getrandbits(32)
            syn = Segment(
                b"",
                source,
                socket.inet_aton(address),
                source_port,
                PORT,
                sequence,
                0,
                flags,
                64240,
                SYN_OPTIONS,
            )
            raw.sendto(syn.serialize(), (address, 0))
            if number == syn_count * 3 // 4:
                index = cluster.send(late_client, by_address(pair.server), 100)
    lab.figures["syns"] = syn_count
    assert cluster.wait_for_outcome(index) == CONFIRMED_FRAMED
    lab.figures["new_peer_s"] = cluster.record.outcome_times[index] - cluster.record.submit_times[index]
    check_bounded_memory(lab, monitor, initial_bytes)
    cluster.check_promises()


def test_forged_lengths_on_kernel_connections_cost_bounded_memory(lab: Lab) -> None:
    """Connections stay open after a prefix of the server's own greeting and then extreme or random bytes."""
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300)
    cluster.run_for(0.2)
    initial_bytes, monitor = pair.server.get_resident_bytes(), ResourceMonitor(pair.server)
    generator, greeting = random.Random(cluster.seed), encode_record(encode_offer(VERSION))
    for _ in range(20 if lab.is_full else 2):
        with network.router.enter(), ExitStack() as connections:
            for _ in range(300):
                connection = socket.create_connection((pair.server.host.address, PORT), timeout=5)
                connections.enter_context(connection)
                with suppress(ConnectionError):
                    filler = generator.choice((b"\xff", b"\x7f", b"\x00", generator.randbytes(61)))
                    prefix = greeting[: generator.randint(0, len(greeting))]
                    connection.sendall(prefix + (filler * 30_000)[: generator.choice((4, 64, 30_000))])
            cluster.run_for(0.2)
    check_bounded_memory(lab, monitor, initial_bytes)
    lab.check_all_framed()


def encode_announcement(generator: random.Random, number: int) -> bytes:
    """Returns an announcement, often with a forged length, and sometimes one of the message's chunks."""
    length = generator.choice((1025, 5000, MAX_BYTES, MAX_BYTES, MAX_BYTES + 1, MAX_INTEGER))
    frames = encode_frame(ANNOUNCE, number, MAX_INTEGER, length, generator.getrandbits(1))
    if length <= MAX_BYTES and generator.random() < 0.2:
        frames += encode_frame(CHUNK, number, generator.choice((0, length - 10)), 10) + bytes(10)
    return frames


@pytest.mark.own_credentials
def test_announcement_flood_costs_bounded_memory(lab: Lab) -> None:
    """Twenty peers announce messages that they never send, while a correct peer sends long messages."""
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network, "[limits]\nreceive_long_bytes = 33554432")
    lab.connect_pair(pair)
    lab.start_traffic(pair, 300)
    cluster.add_load(Load(pair.client, [pair.to_server], 5, lambda _: 200_000))
    cluster.run_for(0.2)
    initial_bytes, monitor = pair.server.get_resident_bytes(), ResourceMonitor(pair.server)
    generator, announcement_count = random.Random(cluster.seed), 0
    for peer_index in range(20):
        with network.router.enter():
            connection = socket.create_connection((pair.server.host.address, PORT), timeout=5)
        session = RawSession(lab.resources.enter_context(connection))
        session.run_handshake(f"announcer{peer_index}")
        with suppress(ConnectionError):
            for first in range(0, 100_000 if lab.is_full else 10_000, 500):
                # Odd peers leave gaps between message numbers, which fragments the deduplication state.
                numbers = (number << (peer_index & 1) for number in range(first, first + 500))
                session.send_record(b"".join(encode_announcement(generator, each) for each in numbers))
                announcement_count += 500
    cluster.run_for(1)
    lab.figures["announcements"] = announcement_count
    check_bounded_memory(lab, monitor, initial_bytes)
    assert sum(event.get("change") == "connected" for event in pair.server.events) == 21
    cluster.check_promises()


@pytest.mark.parametrize("sequence_range", [SEQUENCE_MODULUS, 30_000], ids=["blind", "in_window"])
def test_stray_resets_and_data_cost_at_most_a_resend(lab: Lab, sequence_range: int) -> None:
    network, strays = lab.create_network(), InjectStraySegments(lab.cluster.seed, sequence_range)
    network.clear_rules("invalid")
    lab.insert_middlebox(network, network.hosts[0], strays)
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    lab.start_traffic(pair, 1000, mix_lengths(0.003))
    strays.is_enabled.value = True
    lab.cluster.run_for(20 if lab.is_full else 2)
    lab.cluster.check_promises()
    lab.figures.update(injected_pairs=strays.hit_count.value, messages=lab.cluster.summarize())
    assert strays.hit_count.value > 0


@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
@pytest.mark.parametrize("host_index", [0, 2], ids=["same_host", "other_host"])
@pytest.mark.own_credentials
def test_name_and_incarnation_do_not_suffice_to_take_over_a_session(
    lab: Lab, host_index: int, is_paused: bool
) -> None:
    """Every peer of the client knows both."""
    network, cluster = lab.create_network(3), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    incarnation = int(str(pair.client.incarnation.identifier), 16)
    if is_paused:
        pair.client.stop()
    indices, received = [cluster.send(pair.server, pair.to_client, 100)], b""
    for _ in range(8):
        with network.hosts[host_index].namespace.enter():
            connection = socket.create_connection((pair.server.host.address, PORT), timeout=5)
        with connection, suppress(ConnectionError):
            session = RawSession(connection)
            session.run_handshake(pair.client.name, incarnation=incarnation)
            session.send_record(encode_frame(MISSING, 1, len(indices)))
            indices.append(cluster.send(pair.server, pair.to_client, 100))
            received += session.read_until_idle(0.1)
        cluster.run_for(0.1)
    assert received, "no handshake reached its verdict"
    assert [index for index in indices if base64.b64decode(encode_payload(index, 100)) in received] == []
    assert not any(event.get("change") == "restarted" for event in pair.server.events)
    if is_paused:
        pair.client.resume()
        assert lab.wait_for_confirmation(pair.client, pair.to_server) < 1
    lab.check_delivery(pair.server, pair.to_client, pair.client)
    lab.check_delivery(pair.client, pair.to_server, pair.server)
    cluster.check_promises()


@pytest.mark.own_credentials
def test_false_claim_of_another_port_is_ignored(lab: Lab) -> None:
    network = lab.create_network()
    pair = lab.start_pair(network)
    with pair.server.host.namespace.enter():
        connection = socket.create_connection((pair.client.host.address, PORT), timeout=5)
    RawSession(lab.resources.enter_context(connection)).run_handshake("claimant", claimed_port=PORT)
    lab.cluster.wait_until(lambda: pair.client.events, 5, "`connected` line")
    lab.check_delivery(pair.client, pair.to_server, pair.server)
    lab.check_all_framed()
