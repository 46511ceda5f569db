"""Framed flows through Linux conntrack and masquerading, with and without offloads."""

import base64
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address, mix_lengths
from tframe_checker.network import FLOW_PING, PORT, SYN_ONLY, Network
from tframe_checker.payload import MAX_BYTES, encode_payload
from tframe_checker.record import CONFIRMED_FRAMED

# An MTU of 1,500 less the IP and TCP headers and the timestamp option.
SEGMENT_BYTES = 1448


def create_nat_network(lab: Lab) -> Network:
    network = lab.create_network()
    network.enable_masquerading(network.hosts[0])
    network.set_rules("syns", f"{FLOW_PING} accept", f"{SYN_ONLY} counter name hits")
    return network


@pytest.mark.usefixtures("raise_priority")
@pytest.mark.parametrize("gro", ["on", "off"], ids=lambda value: f"gro_{value}")
@pytest.mark.parametrize("tso", ["on", "off"], ids=lambda value: f"tso_{value}")
def test_one_flow_carries_mixed_messages_without_invalid_packets(lab: Lab, tso: str, gro: str) -> None:
    network = create_nat_network(lab)
    for host in network.hosts:
        host.set_offloads(f"tso {tso} gro {gro}")
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    # The client's direction alone exceeds 4 GiB in the full run, so its sequence numbers wrap.
    message_counts = (1_000_000, 100_000) if lab.is_full else (15_000, 3_000)
    loads = [
        Load(sender, [destination], rate, mix_lengths(0.009), (30_000,), count, 2000, 16 << 20)
        for (sender, destination), count, rate in zip(
            pair.directions, message_counts, (100_000, 4_000), strict=True
        )
    ]
    for load in loads:
        lab.cluster.add_load(load)
    lab.cluster.wait_until(lambda: all(load.is_finished for load in loads), 900, "end of the load")
    lab.cluster.check_promises(allow_failures=True)
    outcomes = set(lab.cluster.record.outcome_counts)
    assert outcomes == {CONFIRMED_FRAMED}, lab.cluster.summarize()

    record = lab.cluster.record
    client_bytes = sum(
        record.lengths[index] for index in loads[0].indices if record.outcomes[index] == CONFIRMED_FRAMED
    )
    invalid_count, syn_count = network.get_hit_count("invalid"), network.get_hit_count("syns")
    lab.figures.update(
        messages=len(lab.cluster.record),
        client_gib=client_bytes / 2**30,
        invalid=invalid_count,
        syns=syn_count,
    )
    assert network.get_hit_count("masquerading") > 0
    assert invalid_count == 0, network.describe_invalid_packets()
    assert syn_count == 1
    assert client_bytes > 2**32 or not lab.is_full


# Data offset 8, SYN, and options that start with timestamps.
CLAIM_PROBE = "@th,96,16 0x8002 @th,160,16 0x080a counter name hits"
PROBE_ACTIONS = {"passed": "", "dropped": "drop", "stripped": "reset tcp option timestamp"}


@pytest.mark.parametrize("application", ["pipe", "three_engines"])
@pytest.mark.parametrize("probe", PROBE_ACTIONS)
@pytest.mark.usefixtures("raise_priority")
def test_claim_probe_leaves_no_entry_and_its_failure_causes_a_dial(
    lab: Lab, probe: str, application: str
) -> None:
    network = lab.create_network()
    network.set_rules("probes", f"{CLAIM_PROBE} {PROBE_ACTIONS[probe]}")
    pair = lab.start_pair(network, APPLICATIONS[application])
    network.set_rules("dials", "tcp flags & (syn | ack) == syn tcp option maxseg exists counter name hits")
    lab.check_delivery(pair.client, pair.to_server, pair.server)
    lab.check_delivery(pair.server, by_address(pair.client), pair.client)
    assert network.get_hit_count("probes") > 0
    assert network.get_hit_count("dials") == (1 if probe == "passed" else 2)
    if probe == "passed":
        with network.router.enter():
            assert int(Path("/proc/sys/net/netfilter/nf_conntrack_count").read_text()) == 1
        assert network.get_hit_count("invalid") == 0, network.describe_invalid_packets()
    lab.cluster.check_promises()


def read_capture(path: Path, display_filter: str, *fields: str) -> list[list[str]]:
    command = [
        "tshark",
        "-n",
        "-r",
        str(path),
        "-d",
        f"tcp.port=={PORT},data",
        "-Y",
        display_filter,
        "-Tfields",
    ]
    command += [argument for field in fields for argument in ("-e", field)]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [line.split("\t") for line in output.splitlines()]


@pytest.mark.own_credentials
@pytest.mark.usefixtures("raise_priority")
def test_capture_shows_bursts_with_slot_and_offset_in_the_header(lab: Lab) -> None:
    network = create_nat_network(lab)
    with ExitStack() as captures:
        paths = [captures.enter_context(lab.capture_tcp(host)) for host in network.hosts]
        pair = lab.start_pair(network)
        lab.connect_pair(pair)
        index = lab.cluster.send(pair.client, pair.to_server, MAX_BYTES)
        assert lab.cluster.wait_for_outcome(index) == CONFIRMED_FRAMED
        lab.cluster.close_input(pair.client)
        lab.cluster.wait_until(lambda: not pair.client.has_output, 10, "exit at end of input")
        lab.check_all_framed()

    message = base64.b64decode(encode_payload(index, MAX_BYTES))
    tagged = "tcp.window_size_value >= 0x8400 && tcp.flags.syn == 0 && tcp.len > 0"
    rows = read_capture(paths[0], tagged, "tcp.seq", "tcp.window_size_value", "tcp.payload")
    # The handshake's bytes precede position 0.
    framed = f"tcp.window_size_value >= 0x8000 && tcp.len > 0 && tcp.dstport == {PORT}"
    first_sequence = int(read_capture(paths[0], framed, "tcp.seq")[0][0])
    segment_index, covered, burst_lengths = 0, set[int](), []
    for relative_sequence, window, payload_hex in rows:
        position, phase, payload = (
            int(relative_sequence) - first_sequence,
            int(window) & 1023,
            bytes.fromhex(payload_hex),
        )
        # The header gives the index modulo 1024; the nearest such index to the previous one is meant.
        segment_index += (position // SEGMENT_BYTES + phase - segment_index + 512) % 1024 - 512
        offset = segment_index * SEGMENT_BYTES
        expected = message[offset : offset + len(payload)]
        assert payload[: len(expected)] == expected, f"position {position} is not at offset {offset}"
        covered.update(range(offset // SEGMENT_BYTES, (offset + len(payload)) // SEGMENT_BYTES))
        burst_lengths.append(len(payload))
    merged_lengths = [int(row[0]) for row in read_capture(paths[1], tagged, "tcp.len")]
    lab.figures.update(
        tagged_packets=len(rows), largest_burst=max(burst_lengths), largest_after_gro=max(merged_lengths)
    )
    assert len(covered) * SEGMENT_BYTES > 0.95 * MAX_BYTES
    assert len(rows) < len(covered) / 4
    assert max(burst_lengths) > 8 * SEGMENT_BYTES
    for path in paths:
        assert read_capture(path, "_ws.malformed || _ws.expert.severity >= error", "frame.number") == []
    assert network.get_hit_count("invalid") == 0, network.describe_invalid_packets()
