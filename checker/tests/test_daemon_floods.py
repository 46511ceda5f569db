"""Peers that send frames without pause to some clients of a daemon do not stop its other clients."""

import itertools
import random
import socket
import threading
from contextlib import suppress

import pytest
from test_daemon import start_attached_pair

from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import PORT
from tframe_checker.raw_session import PROBE, RawSession


def check_sends_during_floods(lab: Lab, client_count: int, records: list[bytes]) -> None:
    """Repeats `records` to each of `client_count` clients, while a correct peer sends to one more."""
    network, cluster = lab.create_network(), lab.cluster
    daemon, pair = start_attached_pair(lab, network)
    clients = [daemon.spawn_client(f"flooded{index}", PORT + 1 + index) for index in range(client_count)]
    cluster.wait_for_ready(*clients)
    sessions, connections = [], []
    for client in clients:
        with network.router.enter():
            connection = socket.create_connection((client.host.address, client.port), timeout=10)
        connections.append(lab.resources.enter_context(connection))
        sessions.append(RawSession(connection))
        sessions[-1].run_handshake("flooder")

    def send_records(session: RawSession) -> None:
        with suppress(OSError):
            for frames in itertools.cycle(records):
                session.send_record(frames)

    threads = [threading.Thread(target=send_records, args=(session,), daemon=True) for session in sessions]
    for thread in threads:
        thread.start()
    cluster.run_for(1)
    indices = [cluster.send(pair.server, by_address(pair.client), 100) for _ in range(10)]
    outcomes = [cluster.wait_for_outcome(index) for index in indices]
    flood_count = sum(thread.is_alive() for thread in threads)
    for connection, thread in zip(connections, threads, strict=True):
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
        thread.join()
    assert all(outcome.event == "confirmed" for outcome in outcomes), f"outcomes: {set(outcomes)}"
    assert flood_count, "every flood ended before the outcomes"


@pytest.mark.own_credentials
def test_floods_of_duplicates_fail_no_send_to_another_client(lab: Lab) -> None:
    check_sends_during_floods(lab, 10, [bytes([PROBE, 0, 0]) * 20_000])


@pytest.mark.full
@pytest.mark.own_credentials
def test_floods_of_scattered_numbers_fail_no_send_to_another_client(lab: Lab) -> None:
    generator = random.Random(lab.cluster.seed)

    def encode_probe() -> bytes:
        # The four-byte form of a number. Even numbers leave a gap after each.
        return bytes([PROBE]) + (2 << 30 | 2 * generator.randrange(1 << 17)).to_bytes(4) + bytes(1)

    check_sends_during_floods(lab, 32, [b"".join(encode_probe() for _ in range(10_000)) for _ in range(20)])
