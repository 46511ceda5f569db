#!/usr/bin/env python3
"""Measures where the time of a `tframe fleet` run goes. It needs `checker` in PYTHONPATH.

On each machine, `record DIRECTORY tframe fleet run ...` runs that command with one endpoint and with
`--output DIRECTORY`, and writes a summary there. `report DIRECTORY...` compares all machines' summaries.
"""

import argparse
import json
import math
import os
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from statistics import fmean

from tframe_checker.fleet import BASELINE, FAILED, REPLIED, SENT_LONG, SENT_SHORT, SESSIONS, parse_records

SUMMARY_NAME = "breakdown.json"
SAMPLE_INTERVAL_S = 0.25
START_UP_MS = 1000
BUCKETS_PER_DOUBLING = 16
FAILED_BUCKET = 1 << 16
# A short call is slow if it fails, or takes this many times its machine's median.
SLOW_FACTOR = 10
# The gaps of a fleet's schedule (docs/fleet.md).
MARGIN_MS, BIND_MS = 1000, 100


@dataclass
class PhaseSummary:
    """One machine's part of a phase. Times are milliseconds since the phase's start."""

    machine: int
    phase: int
    processor: str
    duration_ms: int
    transport: str = "tcp-tuned"
    call_count: int = 0
    failed_count: int = 0
    fallback_count: int = 0
    start_up_end_ms: int = 0
    last_outcome_ms: int = 0
    # Pairs of a bucket of the round trip and a count, for the short calls after the warm-up.
    round_trips: list[tuple[int, int]] = field(default_factory=list)
    slow_destinations: list[tuple[int, int]] = field(default_factory=list)
    # Cores, as a mean over the traffic after the warm-up.
    usage: dict[str, float] = field(default_factory=dict)


def read_cpu_seconds(process_id: int) -> dict[str, float]:
    """Returns the cumulative times of the process and of its machine."""
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    machine = [int(ticks) * tick_s for ticks in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, disk, interrupts, soft_interrupts, stolen = machine
    process = Path(f"/proc/{process_id}")
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    process_user, process_system = (int(ticks) * tick_s for ticks in fields[11:13])
    runnable_ns = sum(int(path.read_text().split()[1]) for path in process.glob("task/*/schedstat"))
    return {
        "tframe, computing": process_user,
        "tframe, in the kernel": process_system,
        "other programs": user + nice + system + interrupts + soft_interrupts - process_user - process_system,
        "disk": disk,
        "hypervisor": stolen,
        "idle": idle,
        "tframe, waiting for a core": runnable_ns / 1e9,
    }


def sample_command(command: list[str]) -> tuple[int, dict[float, dict[str, float]]]:
    """Runs the command. Returns its exit status, and the cumulative times by Unix time in ms."""
    samples = {}
    with subprocess.Popen(command) as process:
        while process.poll() is None:
            try:
                samples[time.time() * 1000] = read_cpu_seconds(process.pid)
            except (FileNotFoundError, ProcessLookupError):
                continue  # A thread has exited.
            time.sleep(SAMPLE_INTERVAL_S)
    return process.returncode, samples


def compute_usage(samples: dict[float, dict[str, float]], start_ms: int, end_ms: int) -> dict[str, float]:
    times = [time_ms for time_ms in samples if start_ms <= time_ms <= end_ms]
    if len(times) < 2:
        return {}
    first, last = samples[times[0]], samples[times[-1]]
    return {name: (last[name] - first[name]) * 1000 / (times[-1] - times[0]) for name in first}


def get_bucket(round_trip_us: int) -> int:
    return round(math.log2(max(round_trip_us, 1)) * BUCKETS_PER_DOUBLING)


def compute_round_trip_ms(buckets: Iterable[tuple[int, int]], quantile: float) -> float:
    ordered = sorted(buckets)
    rank = quantile * sum(count for _, count in ordered)
    for bucket, count in ordered:
        rank -= count
        if rank <= 0 and bucket != FAILED_BUCKET:
            return math.pow(2, bucket / BUCKETS_PER_DOUBLING) / 1000
    return math.inf


def add_records(summary: PhaseSummary, body: bytes, now_ms: int, warm_up_ms: int) -> None:
    """`now_ms` is the time from which the first record counts."""
    sends: list[tuple[int, int, int]] = []
    outcomes: list[tuple[int, int]] = []
    buckets: Counter[int] = Counter()
    for record_type, fields in parse_records(body):
        now_ms += fields[0]
        if record_type in (SENT_SHORT, SENT_LONG):
            sends.append((record_type, now_ms, fields[1]))
        elif record_type in (REPLIED, FAILED):
            send_type, sent_ms, destination = sends[-1 - fields[1]]
            summary.call_count += 1
            summary.failed_count += record_type == FAILED
            summary.last_outcome_ms = now_ms
            if send_type == SENT_SHORT and sent_ms < START_UP_MS:
                summary.start_up_end_ms = now_ms
            if send_type == SENT_SHORT and sent_ms >= warm_up_ms:
                bucket = get_bucket(fields[2]) if record_type == REPLIED else FAILED_BUCKET
                buckets[bucket] += 1
                outcomes.append((destination, bucket))
        elif record_type == SESSIONS:
            summary.fallback_count = fields[2]
        elif record_type == BASELINE:
            summary.call_count += fields[2] + sum(fields[5::2])
            summary.failed_count += fields[2]
            if not fields[1]:
                buckets[FAILED_BUCKET] += fields[2]
                for round_trip_us, count in zip(fields[4::2], fields[5::2], strict=True):
                    buckets[get_bucket(round_trip_us)] += count
    summary.round_trips = list(buckets.items())
    limit_ms = SLOW_FACTOR * compute_round_trip_ms(summary.round_trips, 0.5)
    limit = FAILED_BUCKET if math.isinf(limit_ms) else get_bucket(int(limit_ms * 1000))
    summary.slow_destinations = list(Counter(peer for peer, bucket in outcomes if bucket >= limit).items())


def record_machine(directory: Path, command: list[str]) -> int:
    exit_status, samples = sample_command([*command, "--output", str(directory)])
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    processor = " ".join(line.partition(":")[2].strip() for line in lines[1:5])
    summaries = []
    for path in directory.glob("*.tfr"):
        line, _, body = path.read_bytes().partition(b"\n")
        header = json.loads(line)
        workload = header["workload"]
        duration_ms = workload["duration_s"] * 1000
        warm_up_s = workload["warm_up_s"]
        warm_up_ms = min(duration_ms // 4, 10_000) if warm_up_s is None else warm_up_s * 1000
        # Rounds alternate their order, so the transports run as A, B, B, A.
        is_framed = [
            workload["no_baseline"] or (index % 4 in (0, 3)) != workload["baseline_first"]
            for index in range(header["phase"] + 1)
        ]
        period_ms = duration_ms + workload["timeout_ms"] + 2 * MARGIN_MS
        start_ms = sum(period_ms + BIND_MS * is_bound for is_bound in is_framed[1:])
        summary = PhaseSummary(header["endpoint"], header["phase"], processor, duration_ms)
        summary.transport = "framed" if is_framed[-1] else "tcp-tuned"
        add_records(summary, body, max(header["ready_ms"], 0) - start_ms, warm_up_ms)
        start_ms += header["start_unix_ms"]
        summary.usage = compute_usage(samples, start_ms + warm_up_ms, start_ms + duration_ms)
        summaries.append(asdict(summary))
    (directory / SUMMARY_NAME).write_text(json.dumps(summaries))
    return exit_status


def print_quantiles(name: str, values: Iterable[float]) -> None:
    ordered = sorted(values)
    half, most, last = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1))
    print(f"  {name:<52}{half:>10.1f}{most:>10.1f}{last:>10.1f}")


def print_phase(machines: list[PhaseSummary]) -> None:
    def get_p99(machine: PhaseSummary) -> float:
        return compute_round_trip_ms(machine.round_trips, 0.99)

    def sum_counts(get_count: Callable[[PhaseSummary], int]) -> str:
        return f"{sum(map(get_count, machines)):,}"

    first = machines[0]
    round_trips = [pair for machine in machines for pair in machine.round_trips]
    p1, p50, p99 = (compute_round_trip_ms(round_trips, quantile) for quantile in (0.01, 0.5, 0.99))
    print(f"phase {first.phase}, {first.transport}, {len(machines)} machines")
    print(f"  calls {sum_counts(lambda m: m.call_count)}, failed {sum_counts(lambda m: m.failed_count)}")
    print(f"  sessions that used TCP {sum_counts(lambda m: m.fallback_count)}")
    print(f"  short round trip, ms: p1 {p1:.2f}, p50 {p50:.2f}, p99 {p99:.1f}")
    print(f"  {'machines':<52}{'half':>10}{'90%':>10}{'last':>10}")
    print_quantiles("short p99, ms", map(get_p99, machines))
    if first.transport == "framed":
        print_quantiles("end of the first second's short calls, ms", (m.start_up_end_ms for m in machines))
        print_quantiles("last outcome, ms", (m.last_outcome_ms for m in machines))
    ordered = sorted((machine for machine in machines if machine.usage), key=get_p99)
    cut = math.ceil(0.9 * len(ordered))
    groups = [group for group in (ordered[:cut], ordered[cut:], ordered[-1:]) if group]
    print(f"  {'cores, of the machines by short p99':<52}{'first 90%':>10}{'last 10%':>10}{'last':>10}")
    for name in ordered[0].usage if ordered else ():
        print(f"  {name:<52}" + "".join(f"{fmean(m.usage[name] for m in group):>10.3f}" for group in groups))
    for processor in sorted({machine.processor for machine in ordered}):
        shares = (fmean(machine.processor == processor for machine in group) for group in groups)
        print(f"  {processor[:50]:<52}" + "".join(f"{share:>10.0%}" for share in shares))
    slow_counts: Counter[int] = Counter()
    for machine in machines:
        slow_counts.update(dict(machine.slow_destinations))
    if slow_counts:
        worst = slow_counts.most_common(math.ceil(len(machines) / 100))
        share = sum(count for _, count in worst) / slow_counts.total()
        print(
            f"  {share:.0%} of the {slow_counts.total():,} slow calls went to {[peer for peer, _ in worst]}"
        )


def print_report(directories: list[Path]) -> None:
    phases = defaultdict(list)
    for path in (path for directory in directories for path in directory.rglob(SUMMARY_NAME)):
        for fields in json.loads(path.read_text()):
            phases[fields["phase"]].append(PhaseSummary(**fields))
    if not phases:
        raise SystemExit(f"no {SUMMARY_NAME} with a phase is in {', '.join(map(str, directories))}")
    for phase in sorted(phases):
        print_phase(phases[phase])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="action", required=True)
    record = commands.add_parser("record")
    record.add_argument("directory", type=Path)
    record.add_argument("command", nargs=argparse.REMAINDER)
    commands.add_parser("report").add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.action == "record":
        raise SystemExit(record_machine(arguments.directory, arguments.command))
    print_report(arguments.directories)


if __name__ == "__main__":
    main()
