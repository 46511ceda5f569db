#!/usr/bin/env python3
"""Counts the instructions of the host under test in `tframe rate --device dpdk`, on x86-64.

It single-steps the host's thread with ptrace, so it needs no hardware counter and works on any
unstripped release binary. The thread's clock advances with its instructions, so no timer expires
because of the stepping. The packets that it reads were queued when it was stopped.
"""

import argparse
import contextlib
import ctypes
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

PTRACE_POKEDATA, PTRACE_CONT, PTRACE_SINGLESTEP, PTRACE_GETREGS = 5, 7, 9, 12
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_ALL_THREADS = 0x40000000
RAX, RSI, RDI, RIP, RSP = 10, 13, 14, 16, 19  # Indexes in user_regs_struct.
INSTRUCTIONS_PER_NS = 7
WARM_UP_NS = 1_200_000_000
START_TIMEOUT_S = 30
ATTEMPT_COUNT = 6
SAMPLE_PACKETS = 96
MIN_SAMPLE_PACKETS = 32
SAMPLE_EMPTY_PASSES = 9
# A longer pass makes up for a preemption, and would take minutes to step through.
MAX_PASS_INSTRUCTIONS = 250_000
RATE_OPTIONS = {
    "caller": [],
    "replier": ["--role", "replier"],
    "segment": ["--role", "replier", "--peers", "8", "--size", "4194304"],
    "empty-pass": ["--peers", "1"],
}

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long] * 4


@dataclass
class Pass:
    """The instructions from one poll of the DPDK driver to the next."""

    packet_count: int = 0
    addresses: list[int] = field(default_factory=list)


def call_ptrace(request: int, thread_id: int, address: int = 0, data: int = 0) -> None:
    if libc.ptrace(request, thread_id, address, data) < 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} failed for thread {thread_id}")


def get_child(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text())


def wait_for_warm_thread(rate: subprocess.Popen[bytes], skipped_count: int) -> int:
    """Returns the host's first thread that has run for WARM_UP_NS, after `skipped_count` others."""
    deadline = time.monotonic() + START_TIMEOUT_S
    warm_ids: set[str] = set()
    while rate.poll() is None and time.monotonic() < deadline:
        time.sleep(0.05)
        with contextlib.suppress(OSError, ValueError):
            for task in Path(f"/proc/{get_child(rate.pid)}/task").iterdir():
                if int((task / "schedstat").read_text().split()[0]) > WARM_UP_NS:
                    warm_ids.add(task.name)
                    if len(warm_ids) > skipped_count:
                        return int(task.name)
    raise RuntimeError("tframe rate did not reach its measured interval")


def list_mappings(thread_id: int) -> list[tuple[range, str]]:
    rows = re.findall(r"^(\w+)-(\w+)(?: \S+){4} +(\S+)$", Path(f"/proc/{thread_id}/maps").read_text(), re.M)
    return [(range(int(start, 16), int(end, 16)), name) for start, end, name in rows]


def step_passes(thread_id: int, peers_id: int, poll_address: int, vdso: range) -> Iterator[Pass]:
    registers = (ctypes.c_ulong * 27)()

    def wait_for_stop(request: int) -> None:
        call_ptrace(request, thread_id)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
        call_ptrace(PTRACE_GETREGS, thread_id, 0, ctypes.addressof(registers))

    wait_for_stop(PTRACE_INTERRUPT)
    while registers[RIP] in vdso:
        call_ptrace(PTRACE_CONT, thread_id)
        time.sleep(0.1)
        wait_for_stop(PTRACE_INTERRUPT)
    start_times = [time.clock_gettime_ns(clock) for clock in range(time.CLOCK_BOOTTIME + 1)]
    # The peers send what is due, but no retransmission.
    time.sleep(0.0005)
    os.kill(peers_id, signal.SIGSTOP)
    # Steps are several times faster if tracer and thread share a CPU.
    os.sched_setaffinity(0, os.sched_getaffinity(thread_id))
    current, step_count, poll_stack, clock_call = Pass(), 0, 0, None
    while len(current.addresses) < MAX_PASS_INSTRUCTIONS:
        wait_for_stop(PTRACE_SINGLESTEP)
        address, step_count = registers[RIP], step_count + 1
        if address == poll_address:
            yield current
            current, poll_stack = Pass(), registers[RSP]
        elif poll_stack and registers[RSP] > poll_stack:
            current.packet_count, poll_stack = registers[RAX] & 0xFFFF, 0
        elif address in vdso:
            clock_call = clock_call or (registers[RDI], registers[RSI])
        elif clock_call:
            (clock, timespec), clock_call = clock_call, None
            now = start_times[clock] + step_count // INSTRUCTIONS_PER_NS * (clock == time.CLOCK_BOOTTIME)
            for index, value in enumerate(divmod(now, 10**9)):
                call_ptrace(PTRACE_POKEDATA, thread_id, timespec + 8 * index, value)
        current.addresses.append(address)


def sample_passes(passes: Iterator[Pass], is_empty: bool) -> tuple[list[int], int]:
    """Returns executed addresses, and the number of packets or passes that they are for."""
    next(passes, None)  # It is incomplete.
    if is_empty:
        empty_passes = (each.addresses for each in passes if each.packet_count == 0)
        samples = sorted((next(empty_passes) for _ in range(SAMPLE_EMPTY_PASSES)), key=len)
        return samples[SAMPLE_EMPTY_PASSES // 2], 1
    total = Pass()
    while total.packet_count < SAMPLE_PACKETS and (each := next(passes, Pass())).packet_count > 0:
        total.packet_count += each.packet_count
        total.addresses += each.addresses
    if total.packet_count < MIN_SAMPLE_PACKETS:
        return [], 1
    return total.addresses, total.packet_count


def trace_rate(binary: Path, subject: str, poll_offset: int, skipped_count: int) -> dict[str, float]:
    options = ["--device", "dpdk", "--duration-ms", "4000", *RATE_OPTIONS[subject], "--baselines"]
    allowed_cpus = sorted(os.sched_getaffinity(0))
    traced_ids: list[int] = []
    os.sched_setaffinity(0, allowed_cpus[:-1])
    rate = subprocess.Popen([binary, "rate", *options], stderr=subprocess.DEVNULL, start_new_session=True)
    try:
        os.sched_setaffinity(0, allowed_cpus[-1:])
        thread_id = wait_for_warm_thread(rate, skipped_count)
        # The other threads would request status snapshots and update routes, in real time.
        for traced_id in map(int, os.listdir(f"/proc/{thread_id}/task")):
            call_ptrace(PTRACE_SEIZE, traced_id)
            traced_ids.append(traced_id)
            if traced_id != thread_id:
                call_ptrace(PTRACE_INTERRUPT, traced_id)
        time.sleep(0.05)
        mappings = list_mappings(thread_id)
        program = str(binary.resolve())
        base = next(addresses.start for addresses, name in mappings if name == program)
        vdso = next(addresses for addresses, name in mappings if name == "[vdso]")
        passes = step_passes(thread_id, get_child(get_child(rate.pid)), base + poll_offset, vdso)
        addresses, divisor = sample_passes(passes, subject == "empty-pass")
    finally:
        with contextlib.suppress(OSError):
            os.killpg(rate.pid, signal.SIGKILL)
            for traced_id in reversed(traced_ids):
                os.waitpid(traced_id, WAIT_ALL_THREADS)
        rate.wait()
        os.sched_setaffinity(0, allowed_cpus)
    counts: Counter[str] = Counter()
    for address, count in Counter(addresses).items():
        name = next(name for addresses, name in mappings if address in addresses)
        counts[hex(address - base) if name == program else Path(name).name] += count
    return {location: count / divisor for location, count in counts.items()}


def count_instructions(binary: Path, subject: str) -> dict[str, float]:
    """Returns instructions per received packet or empty pass, by offset in `binary` or library name."""
    symbols = subprocess.check_output(["nm", binary], text=True)
    poll_offset, transmit_offset = (
        int(re.findall(rf"^(\w+) \w tframe_{name}_burst$", symbols, re.M)[0], 16)
        for name in ("receive", "transmit")
    )
    skipped_count = 0
    for _ in range(ATTEMPT_COUNT):
        counts = trace_rate(binary, subject, poll_offset, skipped_count)
        # A sample without packets is of the thread that connects to the peers, if that takes long.
        skipped_count |= not counts
        # After a preemption the host reads all its input before it sends, and the count is too low.
        if subject == "empty-pass" or counts.get(hex(transmit_offset), 0) >= counts.get(hex(poll_offset), 1):
            return counts
    raise RuntimeError(f"none of {ATTEMPT_COUNT} samples of {subject} was complete; use five idle CPUs")


def print_profile(binary: Path, counts: dict[str, float]) -> None:
    """Prints the inclusive counts of each function and of those inlined into it, as a tree."""
    offsets = [location for location in counts if location.startswith("0x")]
    command = ["llvm-symbolizer", "--output-style=JSON", "--functions=short", f"--obj={binary}"]
    lines = subprocess.check_output(command, input="\n".join(offsets), text=True).splitlines()
    totals: dict[tuple[str, ...], float] = {(name,): counts[name] for name in counts.keys() - offsets}
    for offset, line in zip(offsets, lines, strict=True):
        stack: tuple[str, ...] = ()
        for frame in reversed(json.loads(line)["Symbol"]):
            if not stack or "crates/tframe" in frame["FileName"]:
                stack += (f"{frame['FunctionName'].split('<')[0]} ({Path(frame['FileName']).name})",)
                totals[stack] = totals.get(stack, 0) + counts[offset]

    def print_children(parent: tuple[str, ...]) -> None:
        for stack in sorted(totals, key=lambda stack: -totals[stack]):
            if stack[:-1] == parent and totals[stack] >= 6:
                print(f"{totals[stack]:5.0f} {' ' * len(parent)}{stack[-1]}")
                print_children(stack)

    print_children(())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="tframe, built with --release --features dpdk")
    parser.add_argument("subject", choices=RATE_OPTIONS)
    parser.add_argument("--profile", action="store_true", help="list functions; needs llvm-symbolizer")
    arguments = parser.parse_args()
    result = count_instructions(arguments.binary, arguments.subject)
    if arguments.profile:
        print_profile(arguments.binary, result)
    print(f"{sum(result.values()):5.0f} instructions: {arguments.subject}")
