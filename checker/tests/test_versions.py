"""A peer of another protocol version gets an error that names both versions, and no message."""

import contextlib
import json
import re
import socket
import threading

import pytest

from tframe_checker.lab import Lab
from tframe_checker.load import Destination
from tframe_checker.network import PORT
from tframe_checker.raw_session import OFFER, PADDING, VERSION, RawSession, encode_offer
from tframe_checker.record import Ownership

# The first record of a responder of each version.
FIRST_RECORDS = {1: bytes([PADDING])} | {
    version: encode_offer(version) for version in (2, 3, 4, 5, VERSION + 1)
}


@pytest.mark.parametrize("version", FIRST_RECORDS)
def test_send_to_another_version_fails_with_both_versions(lab: Lab, version: int) -> None:
    network, cluster = lab.create_network(), lab.cluster
    client, host = cluster.start_process("client", network.hosts[0]), network.hosts[1]
    with host.namespace.enter(), socket.create_server((host.address, PORT)) as listener:
        listener.settimeout(5)
        index = cluster.send(client, Destination(f"{host.address}:{PORT}", Ownership()), 100)
        with listener.accept()[0] as connection:
            RawSession(connection).send_record(FIRST_RECORDS[version])
            assert cluster.wait_for_outcome(index) == ("failed", "rejected", "no")
    assert set(re.findall(r"version (\d+)", client.last_error)) == {str(version), str(VERSION)}, (
        client.last_error
    )


@pytest.mark.parametrize("waits_for_offer", [True, False])
def test_responder_states_its_version_and_counts_the_mismatch(lab: Lab, waits_for_offer: bool) -> None:
    """An initiator of version 2 to 4 sends padding, and then waits for the responder's offer."""
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    with network.router.enter(), socket.create_connection((pair.server.host.address, PORT), 5) as connection:
        session = RawSession(connection)
        first_records = waits_for_offer * [bytes([PADDING])]
        for record in [*first_records, encode_offer(VERSION + 1)]:
            session.send_record(record)
            offer = session.read_record()
            assert (offer[0], offer[2], offer[3]) == (OFFER, VERSION, VERSION)
        with pytest.raises(ConnectionError):
            session.read_record()
    assert '"dropped_version_mismatch": 1' in json.dumps(
        cluster.run_pipe_command(pair.server, command="status")
    )
    lab.connect_pair(pair)
    lab.check_all_framed()


def test_doctor_advises_an_upgrade(lab: Lab) -> None:
    client_host, host = lab.create_network().hosts
    with host.namespace.enter():
        listener = lab.resources.enter_context(socket.create_server((host.address, PORT)))

    def answer_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                connection = lab.resources.enter_context(listener.accept()[0])
                RawSession(connection).send_record(encode_offer(VERSION + 1))

    threading.Thread(target=answer_connections, daemon=True).start()
    lab.resources.callback(listener.shutdown, socket.SHUT_RD)
    command = f"{lab.cluster.binary} doctor --json {host.address}:{PORT}"
    findings = json.loads(client_host.namespace.run_command(command, statuses=(1,)))["findings"]
    fixes = {finding["check"]: finding["fix"] for finding in findings if finding["verdict"] == "failure"}
    assert list(fixes) == ["kernel tcp", "framing"]
    assert all("protocol version" in fix for fix in fixes.values()), fixes
