#!/usr/bin/env python3
"""Writes a trace for `tframe sim --trace` with uneven traffic, for links of 25 Gb/s.

Every pattern has Poisson calls of 200 to 1,000 bytes, and one-way long messages.
"""

import argparse
import math
import random
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass

LINK_BYTES_PER_NS = 3.125
MEAN_CALL_LOAD_BYTES = 2 * (600 + 78)
HOT_SPOT_INTERVAL_NS = 2_000_000
MOVING_PEER_INTERVAL_NS = 5_000_000
WAVE_INTERVAL_NS = 500_000

Row = tuple[int, int, int, int, int]


def choose_uniform(source: int, _time_ns: float, host_count: int) -> int:
    return (source + random.randrange(1, host_count)) % host_count


def choose_hot_spot(source: int, time_ns: float, host_count: int) -> int:
    """An eighth of the hosts get 1.5 times the mean traffic. They change every 2 ms."""
    first_hot_host = int(time_ns // HOT_SPOT_INTERVAL_NS) * 3
    hot_host = (first_hot_host + 8 * random.randrange(host_count // 8)) % host_count
    if random.random() < 1 / 14 and hot_host != source:
        return hot_host
    return choose_uniform(source, time_ns, host_count)


def choose_dominant_peer(source: int, time_ns: float, host_count: int) -> int:
    """One peer in another rack gets 85% of a host's traffic."""
    if random.random() < 0.85:
        return (source + host_count // 2) % host_count
    return choose_uniform(source, time_ns, host_count)


def choose_moving_peer(source: int, time_ns: float, host_count: int) -> int:
    """One peer gets all of a host's traffic, and another peer every 5 ms."""
    offset = (host_count // 2 + int(time_ns // MOVING_PEER_INTERVAL_NS)) % (host_count - 1) + 1
    return (source + offset) % host_count


@dataclass(frozen=True)
class Pattern:
    choose_destination: Callable[[int, float, int], int] = choose_uniform
    max_long_bytes: int = 4 << 20
    # All hosts start their long messages at multiples of this time.
    long_interval_ns: int = 1


PATTERNS = {
    "hot-spots": Pattern(choose_hot_spot, max_long_bytes=1 << 20),
    "waves": Pattern(max_long_bytes=256 << 10, long_interval_ns=WAVE_INTERVAL_NS),
    "dominant-peer": Pattern(choose_dominant_peer),
    "moving-peer": Pattern(choose_moving_peer),
    "mid-sized": Pattern(max_long_bytes=64 << 10),
}


def generate_times(rate_per_ns: float, duration_ns: float) -> Iterator[float]:
    time_ns = random.expovariate(rate_per_ns)
    while time_ns < duration_ns:
        yield time_ns
        time_ns += random.expovariate(rate_per_ns)


def generate_rows(pattern: Pattern, host_count: int, load: float, duration_ns: float) -> Iterator[Row]:
    """Calls take half of `load`, and log-uniform long messages the other half."""
    byte_rate = load / 2 * LINK_BYTES_PER_NS
    length_ratio = pattern.max_long_bytes / 1025
    mean_long_load_bytes = (pattern.max_long_bytes - 1025) / math.log(length_ratio) * 1538 / 1460
    for source in range(host_count):
        for time_ns in generate_times(byte_rate / MEAN_CALL_LOAD_BYTES, duration_ns):
            destination = pattern.choose_destination(source, time_ns, host_count)
            yield int(time_ns), source, destination, random.randint(200, 1000), random.randint(200, 1000)
        for time_ns in generate_times(byte_rate / mean_long_load_bytes, duration_ns):
            destination = pattern.choose_destination(source, time_ns, host_count)
            start_ns = int(time_ns - time_ns % pattern.long_interval_ns)
            yield start_ns, source, destination, int(1025 * length_ratio ** random.random()), 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", choices=PATTERNS)
    parser.add_argument("--hosts", type=int, default=64)
    parser.add_argument("--load", type=float, default=0.8)
    parser.add_argument("--duration-ms", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.hosts < 8 or arguments.load <= 0:
        parser.error("--hosts must be at least 8, and --load above 0")
    random.seed(arguments.seed)
    rows = generate_rows(
        PATTERNS[arguments.pattern], arguments.hosts, arguments.load, arguments.duration_ms * 1e6
    )
    print("time_ns,source,destination,request_bytes,reply_bytes")
    sys.stdout.writelines(",".join(map(str, row)) + "\n" for row in sorted(rows))


if __name__ == "__main__":
    main()
