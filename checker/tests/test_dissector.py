"""The Wireshark dissector, run by tshark on captures of real traffic."""

import base64
import json
import signal
import subprocess
from pathlib import Path

import pytest

from tframe_checker.lab import Lab
from tframe_checker.network import HOST_INTERFACE, TAGGED
from tframe_checker.payload import MAX_BYTES, encode_payload

DISSECTOR = Path(__file__).parents[2] / "contrib/wireshark/tframe.lua"
# A capture on the sending interface does not see what AF_XDP sends.
FRAMED_CONFIG = 'device = "packet"'


def dissect_capture(path: Path, display_filter: str, *fields: str) -> list[dict[str, list[str]]]:
    command = [
        "tshark",
        "-n",
        "-X",
        f"lua_script:{DISSECTOR}",
        "-r",
        str(path),
        "-Y",
        display_filter,
        "-Tjson",
    ]
    command += [argument for field in fields for argument in ("-e", field)]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "Lua" not in result.stderr, result.stderr
    return [packet["_source"]["layers"] for packet in json.loads(result.stdout)]


def list_values(path: Path, display_filter: str, field: str) -> list[str]:
    return [value for packet in dissect_capture(path, display_filter, field) for value in packet[field]]


@pytest.mark.parametrize("config", [FRAMED_CONFIG, "tcp_only = true"], ids=["framed", "fallback"])
def test_dissector_recovers_names_and_message_bytes(lab: Lab, config: str) -> None:
    network = lab.create_network()
    # Retransmitted segments must be decoded too. On kernel TCP, that is Wireshark's own task.
    network.set_rules("loss", f"{TAGGED} numgen inc mod 200 == 100 drop")
    capture, path = lab.start_capture(
        network.hosts[0].namespace, "capture", "-i", HOST_INTERFACE, "-f", "tcp"
    )
    pair = lab.start_pair(network, config)
    messages = []
    for length in (100, MAX_BYTES):
        index = lab.cluster.send(pair.client, pair.to_server, length)
        lab.cluster.wait_for_outcome(index)
        messages.append(base64.b64decode(encode_payload(index, length)))
    lab.cluster.check_promises()
    capture.send_signal(signal.SIGINT)
    capture.wait(10)

    assert dissect_capture(path, "_ws.malformed || _ws.lua.error || tframe.invalid", "frame.number") == []
    assert set(list_values(path, "tframe.name", "tframe.name")) == {pair.client.name, pair.server.name}
    assert messages[0].hex() in list_values(path, 'tframe.frame == "Message"', "tframe.data")
    assert dissect_capture(path, 'tframe.frame == "Receipt"', "tframe.count"), "no receipt frame"
    assert bool(dissect_capture(path, "tframe.slot > 0", "tframe.phase")) == (config == FRAMED_CONFIG)
    reassembled = bytearray(MAX_BYTES)
    for packet in dissect_capture(path, "tframe.offset", "tframe.offset", "tframe.data"):
        for offset, data in zip(map(int, packet["tframe.offset"]), packet["tframe.data"], strict=True):
            reassembled[offset : offset + len(data) // 2] = bytes.fromhex(data)
    assert reassembled == messages[1]
