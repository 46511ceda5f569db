"""The Wireshark dissector, run by tshark on captures of real traffic."""

import base64
import json
import struct
import subprocess
from collections.abc import Sequence
from pathlib import Path

import pytest

from tframe_checker.lab import Lab
from tframe_checker.network import TAGGED
from tframe_checker.payload import MAX_BYTES, encode_payload

# The dissector reads only plaintext.
pytestmark = pytest.mark.own_credentials

DISSECTOR = Path(__file__).parents[2] / "contrib/wireshark/tframe.lua"
# A capture on the sending interface does not see what AF_XDP sends.
FRAMED_CONFIG = 'device = "packet"'


def dissect_capture(
    path: Path, display_filter: str, *fields: str, options: Sequence[str] = ()
) -> list[dict[str, list[str]]]:
    command = [
        "tshark",
        *options,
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
    with lab.capture_tcp(network.hosts[0]) as path:
        pair = lab.start_pair(network, config)
        messages = []
        for length in (100, MAX_BYTES):
            index = lab.cluster.send(pair.client, pair.to_server, length)
            lab.cluster.wait_for_outcome(index)
            messages.append(base64.b64decode(encode_payload(index, length)))
        lab.cluster.check_promises()

    assert dissect_capture(path, "_ws.malformed || _ws.lua.error || tframe.invalid", "frame.number") == []
    assert set(list_values(path, "tframe.name", "tframe.name")) == {pair.client.name, pair.server.name}
    assert messages[0].hex() in list_values(path, 'tframe.frame == "Message"', "tframe.data")
    assert dissect_capture(path, 'tframe.frame == "Receipt"', "tframe.count"), "no receipt frame"
    assert bool(dissect_capture(path, "tframe.slot > 0", "tframe.phase")) == (config == FRAMED_CONFIG)
    reassembled = bytearray(MAX_BYTES)
    for packet in dissect_capture(path, "tframe.offset", "tframe.offset", "tframe.data"):
        for offset, data in zip(map(int, packet["tframe.offset"]), packet["tframe.data"], strict=True):
            reassembled[offset : offset + len(data) // 2] = bytes.fromhex(data)
    # In CI, pytest would take many minutes to print the difference of two such values.
    is_equal = reassembled == messages[1]
    assert is_equal, "the dissected segments differ from the long message"


def capture_messages(lab: Lab, config: str, host_index: int) -> tuple[Path, list[bytes]]:
    """Captures two long messages on one host. One segment is lost until 2,000 others have passed."""
    network, cluster = lab.create_network(), lab.cluster
    network.set_rules(
        "loss",
        f"{TAGGED} counter name hits numgen inc mod 1000000 == 100 add @lost {{ tcp sequence }}",
        "tcp sequence @lost drop",
        objects="set lost { typeof tcp sequence; flags dynamic; }",
    )
    with lab.capture_tcp(network.hosts[host_index]) as path:
        pair = lab.start_pair(network, config)
        indices = [cluster.send(pair.client, pair.to_server, MAX_BYTES)]
        if config == FRAMED_CONFIG:
            cluster.wait_until(lambda: network.get_hit_count("loss") > 2000, 5, "segments above the hole")
            network.clear_rules("loss")
        cluster.wait_for_outcome(indices[0])
        indices.append(cluster.send(pair.client, pair.to_server, MAX_BYTES))
        cluster.check_promises()
    return path, [base64.b64decode(encode_payload(index, MAX_BYTES)) for index in indices]


def count_located_segments(path: Path, messages: list[bytes]) -> int:
    """Returns the number of tagged packets with an offset, and checks that their bytes belong there."""
    packets = dissect_capture(path, "tframe.slot > 0 && tframe.offset", "tframe.offset", "tframe.data")
    for packet in packets:
        offset, data = int(packet["tframe.offset"][0]), bytes.fromhex(packet["tframe.data"][0])
        assert any(message.startswith(data, offset) for message in messages), f"wrong offset {offset}"
    return len(packets)


@pytest.mark.parametrize("host_index", [0, 1], ids=["sender", "receiver"])
def test_dissector_locates_a_late_retransmission(lab: Lab, host_index: int) -> None:
    path, messages = capture_messages(lab, FRAMED_CONFIG, host_index)
    numbers = list_values(path, "tframe.slot > 0", "frame.number")
    assert count_located_segments(path, messages) == len(numbers)

    # A capture that has dropped more than 1,024 segments in a row does not determine every offset.
    number = list_values(path, "tframe.slot > 0", "tframe.number")[-1]
    gap = list_values(
        path, f"tframe.number == {number} && tframe.offset in {{200000..2000000}}", "frame.number"
    )
    incomplete_path = path.with_stem("incomplete")
    subprocess.run(["editcap", path, incomplete_path, f"{gap[0]}-{gap[-1]}"], check=True)
    assert count_located_segments(incomplete_path, messages) > 0


def insert_retransmissions(path: Path, segment_bytes: int) -> Path:
    """Returns a copy of the capture in which each tagged burst is followed by its second segment."""
    ethernet_bytes, tcp_offset = 14, 34
    output_path = path.with_name("retransmissions.pcap")
    subprocess.run(["editcap", "-F", "pcap", path, output_path], check=True)
    with output_path.open("rb") as file:
        output = bytearray(file.read(24))
        while header := file.read(16):
            packet = file.read(struct.unpack("8xI4x", header)[0])
            output += header + packet
            if len(packet) < 4 * segment_bytes:
                continue
            sequence, data_offset, window = struct.unpack_from("!4xI4xBxH", packet, tcp_offset)
            if window >= 0x8400:
                payload_offset = tcp_offset + (data_offset >> 4) * 4
                copy = bytearray(
                    packet[:payload_offset] + packet[payload_offset:][segment_bytes:][:segment_bytes]
                )
                struct.pack_into("!H", copy, ethernet_bytes + 2, len(copy) - ethernet_bytes)
                struct.pack_into("!I", copy, tcp_offset + 4, (sequence + segment_bytes) % 2**32)
                output += header[:8] + struct.pack("II", len(copy), len(copy)) + copy
    output_path.write_bytes(output)
    return output_path


def test_dissector_locates_a_burst_that_follows_a_retransmission_from_the_previous_one(lab: Lab) -> None:
    path, messages = capture_messages(lab, FRAMED_CONFIG, 0)
    segment_bytes = int(list_values(path, "tframe.segment_size", "tframe.segment_size")[-1])
    altered_path = insert_retransmissions(path, segment_bytes)
    original_count, altered_count = (
        len(list_values(each, "tframe.slot > 0", "frame.number")) for each in (path, altered_path)
    )
    assert count_located_segments(altered_path, messages) == altered_count > original_count


@pytest.mark.parametrize("config", [FRAMED_CONFIG, "tcp_only = true"], ids=["framed", "fallback"])
def test_dissector_gives_the_same_fields_in_two_passes(lab: Lab, config: str) -> None:
    path, _ = capture_messages(lab, config, 0)
    fields = ("_ws.lua.error", "tframe.frame", "tframe.position", "tframe.number", "tframe.offset")
    # With a display filter, the first pass would build a tree too.
    expected = dissect_capture(path, "", *fields)
    assert any("tframe.offset" in packet for packet in expected)
    assert dissect_capture(path, "", *fields, options=["-2"]) == expected
