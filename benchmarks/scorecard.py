"""Prints the working tree's instruction counts and short benchmarks beside those of another commit.

It needs root, DPDK's development files and eight idle CPUs.
"""

import argparse
import json
import math
import shutil
import subprocess
from collections.abc import Callable
from functools import partial, reduce
from operator import getitem
from pathlib import Path

from count_instructions import RATE_OPTIONS, count_instructions

REPOSITORY = Path(__file__).resolve().parent.parent
OUTPUT_DIRECTORY = REPOSITORY / "target/scorecard"
RUN_TIMEOUT_S = 30
RATE = "rate --duration-ms 500 --idle-ms 10 --baselines"
LATENCY_FIELDS = ["short_latency_us.p50", "short_latency_us.p99", "link_utilization"]
# The arguments of tframe, the fields to print, and the number of alternated runs.
BENCHMARKS = [
    (f"{RATE} --device dpdk", ["calls_per_second"], 3),
    (f"{RATE} --device dpdk --peers 4 --size 4194304", ["gbps_per_core"], 3),
    ("bench --hosts 2 --cores 1 --link-gbps 5 --attach vhost --duration-ms 1000", LATENCY_FIELDS, 3),
    ("sim --hosts 16 --duration-ms 20", LATENCY_FIELDS, 1),
    ("sim --hosts 64 --duration-ms 3 --cold", ["short_latency_us.p50", "completion_us"], 1),
    ("sim --hosts 4 --link-gbps 5 --duration-ms 200 --load 1.5", LATENCY_FIELDS, 1),
]


def build_binary(source_directory: Path) -> Path:
    options = ["--release", "--package", "tframe-cli", "--features", "dpdk", "--target-dir", "target"]
    subprocess.run(["cargo", "build", "--quiet", *options], cwd=source_directory, check=True)
    return source_directory / "target/release/tframe"


def build_commit(revision: str) -> Path:
    """Returns the binary of `revision`, which is kept for later runs."""
    commit = subprocess.check_output(["git", "rev-parse", "--verify", revision], cwd=REPOSITORY, text=True)
    binary = OUTPUT_DIRECTORY / f"tframe-{commit.strip()}"
    if not binary.exists():
        source_directory = OUTPUT_DIRECTORY / commit.strip()
        source_directory.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "archive", revision], cwd=REPOSITORY)
        subprocess.run(["tar", "--extract"], input=archive, cwd=source_directory, check=True)
        shutil.move(build_binary(source_directory), binary)
        shutil.rmtree(source_directory)
    return binary


def measure_instructions(subject: str, binary: Path) -> list[float]:
    return [sum(count_instructions(binary, subject).values())]


def measure_fields(arguments: str, fields: list[str], binary: Path) -> list[float]:
    command = [str(binary), *arguments.split(), "--json"]
    report = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL, timeout=RUN_TIMEOUT_S))
    values = (reduce(getitem, field.split("."), report) for field in fields)
    return [math.inf if value is None else value for value in values]


def print_comparison(
    labels: list[str], measure: Callable[[Path], list[float]], binaries: list[Path], run_count: int
) -> None:
    """Prints one row per label, with each run's value, or a dash if the run failed."""
    rows: list[list[list[str]]] = [[[] for _ in binaries] for _ in labels]
    for column, binary in list(enumerate(binaries)) * run_count:
        try:
            texts = [f"{value:,.0f}" if value >= 100 else f"{value:.3g}" for value in measure(binary)]
        except (RuntimeError, subprocess.SubprocessError):
            texts = ["-"] * len(labels)
        for row, text in zip(rows, texts, strict=True):
            row[column].append(text)
    for label, row in zip(labels, rows, strict=True):
        print(f"  {label:22}", *(f"{' '.join(cell):>32}" for cell in row), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="benchmarks/scorecard", description=__doc__)
    parser.add_argument("baseline", help="a commit, or a binary built with --release --features dpdk")
    baseline = parser.parse_args().baseline
    baseline_binary = Path(baseline).resolve() if Path(baseline).is_file() else build_commit(baseline)
    compared = [baseline_binary, build_binary(REPOSITORY)]
    print(f"{'':24} {baseline:>32} {'working tree':>32}\ninstructions")
    for name in RATE_OPTIONS:
        print_comparison([name], partial(measure_instructions, name), compared, 1)
    for command_line, field_names, count in BENCHMARKS:
        print(command_line)
        print_comparison(field_names, partial(measure_fields, command_line, field_names), compared, count)
