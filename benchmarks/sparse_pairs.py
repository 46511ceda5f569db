#!/usr/bin/env python3
"""Runs `tframe fleet` on ten hosts in new network namespaces, and prints what a call costs each transport.

It needs root, and `checker` in PYTHONPATH. The first half of a phase includes its cold start.
"""

import argparse
import json
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from tframe_checker.namespace import Namespace
from tframe_checker.segment import FIN, RST, SYN, Segment, parse_segment

HOST_COUNT = 10
# The gap between the end of a phase's last timeout and the next phase (docs/fleet.md).
PHASE_GAP_S = 2
SO_RCVBUFFORCE, ETH_P_ALL = 33, 3
CAPTURE_BYTES = (1 << 30) - 1
TIMESTAMP_OPTION = b"\x08\x0a"
# By the type of a record's first frame (docs/protocol.md).
RECORD_KINDS = {
    **{0: "padding", 2: "request", 3: "reply", 13: "receipt", 14: "query"},
    **{18: "token", 19: "echo", 24: "bind", 130: "dial-back"},
}


def create_network() -> tuple[Namespace, list[Namespace]]:
    """Returns a router and its hosts."""
    router, hosts = Namespace(), [Namespace() for _ in range(HOST_COUNT)]
    router.set_sysctl("net.ipv4.ip_forward", 1)
    for index, host in enumerate(hosts):
        router.run_ip(
            f"link add port{index} type veth peer name host0 netns {host.path}",
            f"address add 10.88.{index}.1/24 dev port{index}",
            f"link set port{index} up",
        )
        host.run_ip(
            "link set lo up",
            f"address add 10.88.{index}.2/24 dev host0",
            "link set host0 up",
            f"route add default via 10.88.{index}.1",
        )
    return router, hosts


def read_usage(router: Namespace, machines: list[subprocess.Popen[bytes]]) -> Counter[str]:
    """Returns the totals of the processes, and the packets that the router has received."""
    usage: Counter[str] = Counter()
    for task in (task for machine in machines for task in Path(f"/proc/{machine.pid}/task").iterdir()):
        with suppress(OSError):
            usage["CPU us"] += int((task / "schedstat").read_text().split()[0]) // 1000
            status = (task / "status").read_text()
            usage["wake-ups"] += int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
    with router.enter():
        rows = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    usage["packets"] = sum(int(row.split(":")[1].split()[1]) for row in rows)
    return usage


def open_capture(router: Namespace) -> socket.socket:
    """Returns a socket that keeps the router's packets until they are read."""
    with router.enter():
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, CAPTURE_BYTES)
    capture.setblocking(False)
    return capture


def read_segments(capture: socket.socket) -> Iterator[Segment]:
    with suppress(BlockingIOError):
        while True:
            frame, address = capture.recvfrom(1 << 16)
            if address[2] == socket.PACKET_HOST and (segment := parse_segment(frame)):
                yield segment


def count_packet_kinds(segments: Iterator[Segment]) -> Counter[str]:
    counts: Counter[str] = Counter()
    sent_segments: set[tuple[object, int]] = set()
    last_kinds: dict[object, str] = {}
    for segment in segments:
        if segment.flags & (SYN | RST) and segment.options.startswith(TIMESTAMP_OPTION):
            kind = "claim probe" if segment.options[2 if segment.flags & SYN else 6] & 0x80 else "ping"
        elif segment.flags & (FIN | RST):
            kind = "close"
        elif not segment.is_framed:
            kind = "kernel" if segment.payload or segment.flags & SYN else "kernel ACK"
        elif not segment.payload:
            kind = f"ACK of {last_kinds.get(segment.reverse_direction().flow)}"
        else:
            is_repeated = (segment.flow, segment.sequence) in sent_segments
            sent_segments.add((segment.flow, segment.sequence))
            kind = "retransmission" if is_repeated else RECORD_KINDS.get(segment.payload[3], "other")
            last_kinds[segment.flow] = kind
        counts[kind] += 1
    return counts


def format_ratios(counts: Counter[str], call_count: float) -> str:
    ratios = ((name, count / call_count) for name, count in counts.most_common())
    return ", ".join(f"{name} {ratio:.2f}" for name, ratio in ratios if ratio >= 0.005)


def run_fleet(options: argparse.Namespace, directory: Path) -> None:
    router, hosts = create_network()
    start = int(time.time() + 2.5 + 0.15 * options.endpoints)
    rate = options.rate or (HOST_COUNT - 1) * options.endpoints / 2 / options.interval_s
    call_count = rate * HOST_COUNT * options.endpoints * options.duration_s
    command = (
        f"taskset -c {options.cpus} {options.binary} fleet run --start {start} --output {directory}/records "
        f"--hosts {','.join(f'10.88.{index}.2' for index in range(HOST_COUNT))} --long-share 0 --warm-up-s 0 "
        f"--endpoints {options.endpoints} --rate {rate:g} --duration-s {options.duration_s} "
        f"--timeout-ms {options.timeout_s * 1000} {'--no-baseline' * options.no_baseline}"
    )
    capture = open_capture(router) if options.classify else None
    machines: list[subprocess.Popen[bytes]] = []
    try:
        for index, host in enumerate(hosts):
            with host.enter(), (directory / f"machine{index}.log").open("w") as log:
                machines.append(subprocess.Popen(command.split(), stdout=log, stderr=log))
        for transport in ["tframe"] if options.no_baseline else ["tframe", "tcp-tuned"]:
            samples = []
            for share in (0, 0.5, 1):
                time.sleep(max(0, start + share * options.duration_s - 0.02 - time.time()))
                samples.append(read_usage(router, machines))
            for half, (before, after) in enumerate(pairwise(samples), 1):
                print(f"{transport}, half {half}, per call: {format_ratios(after - before, call_count / 2)}")
            start += options.duration_s + options.timeout_s + PHASE_GAP_S
        for machine in machines:
            machine.wait(60)
    finally:
        for machine in machines:
            machine.terminate()
            machine.wait()
    if capture:
        print(f"packets per call: {format_ratios(count_packet_kinds(read_segments(capture)), call_count)}")
    counters: Counter[str] = Counter()
    for line in (line for log in directory.glob("machine*.log") for line in log.read_text().splitlines()):
        counters.update(json.loads(line[line.index("{") :]) if "{" in line else {})
    names = ["syns_sent", "paths_opened", "fallbacks", "packets_sent", "retransmission_timeouts"]
    print(", ".join(f"{name} {counters[name]}" for name in names), flush=True)
    subprocess.run([options.binary, "fleet", "merge", directory / "records"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the tframe command")
    parser.add_argument("--cpus", required=True, help="the CPUs of all hosts, as for taskset")
    parser.add_argument("--endpoints", type=int, default=5, help="per host")
    parser.add_argument("--interval-s", type=float, default=0.5, help="between a pair's calls, on average")
    parser.add_argument("--rate", type=float, help="calls per second and endpoint, instead of --interval-s")
    parser.add_argument("--duration-s", type=int, default=8, help="of each transport's phase")
    parser.add_argument("--timeout-s", type=int, default=5, help="of a call")
    parser.add_argument("--no-baseline", action="store_true", help="omit tuned TCP")
    parser.add_argument("--classify", action="store_true", help="count packets by kind, without tuned TCP")
    options = parser.parse_args()
    options.no_baseline |= options.classify
    with tempfile.TemporaryDirectory() as directory:
        run_fleet(options, Path(directory))


if __name__ == "__main__":
    main()
