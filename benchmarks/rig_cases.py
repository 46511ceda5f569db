#!/usr/bin/env python3
"""Runs cases of the rig at full size, and prints a short summary of each.

A case is a string of options that are added to the main job's, such as "--cores 8 --tls".
docs/rig.md defines the fields.
"""

import argparse
import json
import shlex
import statistics
import subprocess
from collections import Counter
from typing import Any

MAIN_JOB = {
    "--peers": "799",
    "--attach": "vhost",
    "--cores": "8",
    "--link-gbps": "25",
    "--load": "0.8",
    "--duration-ms": "10000",
}

Report = dict[str, Any]


def run_case(binary: str, case: str) -> Report:
    options = shlex.split(case)
    defaults = [word for pair in MAIN_JOB.items() if pair[0] not in options for word in pair]
    command = [binary, "bench", "--json", *defaults, *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        raise SystemExit(f"{shlex.join(command)} exited with {result.returncode}: {result.stderr}")
    report: Report = json.loads(result.stdout)
    return report


def format_latency(latency_us: float | None) -> str:
    return "inf" if latency_us is None else f"{latency_us:.0f}"


def format_longest_pass(report: Report) -> str:
    """Returns a range in µs, because a slice's suspensions may or may not have struck its longest pass."""
    hosts = [entry["host"] for entry in report["slices"]]
    passes = [(host.get("longest_pass_us") or 0, host["counters"].get("suspended_us", 0)) for host in hosts]
    least_us = max(max(pass_us - suspended_us, 0) for pass_us, suspended_us in passes)
    return f"{least_us}..{max(pass_us for pass_us, _ in passes)}"


def summarize_result(report: Report) -> str:
    messages, latency = report["messages"], report["short_latency_us"]
    errors = [
        f"{name}={count}"
        for name in ("refused", "failed", "duplicated", "corrupted")
        if (count := messages[name])
    ]
    return " ".join(
        [
            "holds" if report["holds"] else "FAILS",
            f"use={report['link_utilization']:.2f}",
            f"p50={format_latency(latency['p50'])}",
            f"p99={format_latency(latency['p99'])}",
            f"idle={format_latency(report['idle_latency_us']['p99'])}",
            f"pass={format_longest_pass(report)}",
            f"suspended={report['suspended_time_ratio']:.2%}",
            *errors,
        ]
    )


def summarize_causes(report: Report) -> list[str]:
    lines = []
    if cores := report.get("core_time"):
        shares = {
            name: statistics.mean(core["shares"][name] for core in cores) for name in cores[0]["shares"]
        }
        lines.append("% " + " ".join(f"{name}={100 * share:.0f}" for name, share in shares.items()))
    if breakdown := report.get("latency_breakdown"):
        typical, tail = breakdown["typical"]["parts_us"], breakdown["around_p99"]["parts_us"]
        lines.append("us " + " ".join(f"{name}={typical[name]:.0f}/{tail[name]:.0f}" for name in typical))
    refusals: Counter[str] = Counter()
    for entry in report["slices"]:
        for part in ("host", "nic", "peers"):
            for name, count in entry[part]["counters"].items():
                if name.startswith("refused_") or name == "network_drops":
                    refusals[f"{part}.{name}"] += count
    if refusals:
        lines.append(" ".join(f"{name}={count}" for name, count in refusals.items()))
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--causes", action="store_true", help="add core time, typical/p99 latency parts and refusals"
    )
    parser.add_argument("binary", help="a tframe binary with the dpdk feature")
    parser.add_argument("cases", nargs=argparse.REMAINDER, help="one argument for each case")
    arguments = parser.parse_args()
    for case in arguments.cases:
        report = run_case(arguments.binary, case)
        print(f"{case}: {summarize_result(report)}", flush=True)
        if arguments.causes:
            print(*(f"  {line}" for line in summarize_causes(report)), sep="\n", flush=True)


if __name__ == "__main__":
    main()
