#!/usr/bin/env python3
"""Runs a command while each allowed CPU stalls at random times, as under a busy hypervisor.

A real-time process on each CPU spins for the duration of a stall. It needs CAP_SYS_NICE. Unlike a
hypervisor's stall, it lets interrupts run and the kernel move threads that are not pinned.

    taskset -c 0-4 benchmarks/inject_stalls.py -- target/release/tframe demo
"""

import argparse
import multiprocessing
import os
import random
import subprocess
import sys
import time

REAL_TIME_PRIORITY = os.sched_param(1)


def stall_cpu(cpu: int, parent_id: int, arguments: argparse.Namespace) -> None:
    """Stalls `cpu` independently of the others until the process `parent_id` has exited."""
    os.sched_setaffinity(0, {cpu})
    generator = random.Random(f"{arguments.seed} {cpu}")
    mean_gap_s = (arguments.min_ms + arguments.max_ms) / 2000 * (1 / arguments.share - 1)
    while os.getppid() == parent_id:
        time.sleep(generator.expovariate(1 / mean_gap_s))
        end_time = time.monotonic() + generator.uniform(arguments.min_ms, arguments.max_ms) / 1000
        while time.monotonic() < end_time:
            pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--share", type=float, default=0.05, help="share of each CPU's time (default 0.05)")
    parser.add_argument("--min-ms", type=float, default=2, help="shortest stall (default 2)")
    parser.add_argument("--max-ms", type=float, default=20, help="longest stall (default 20)")
    parser.add_argument("--seed", type=int, default=1, help="seed of the times and durations (default 1)")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    if not 0 < arguments.share <= 0.5:
        parser.error(f"--share must be above 0 and at most 0.5, not {arguments.share}")
    if not 0 < arguments.min_ms <= arguments.max_ms:
        parser.error(f"--min-ms must be above 0 and at most --max-ms, not {arguments.min_ms}")
    for cpu in sorted(os.sched_getaffinity(0)):
        process = multiprocessing.get_context("fork").Process(
            target=stall_cpu, args=(cpu, os.getpid(), arguments), daemon=True
        )
        process.start()
        assert process.pid is not None
        try:
            os.sched_setscheduler(process.pid, os.SCHED_FIFO, REAL_TIME_PRIORITY)
        except PermissionError:
            sys.exit("SCHED_FIFO was refused; run with CAP_SYS_NICE")
    return subprocess.run(arguments.command, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
