"""Checks the record files of a `tframe fleet` run against each promise."""

import argparse
import json
import math
import sys
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .promises import format_violations
from .record import Violation

# An endpoint records only those pauses that exceed 250 ms.
OUTCOME_ALLOWANCE_MS = 1000
FORMAT, FIRST_FORMAT = "tframe-fleet-2", "tframe-fleet-1"
SENT_SHORT, SENT_LONG, RECEIVED, REPLIED, FAILED, CORRUPT, SESSIONS, ALIVE, RESUMED, BASELINE = range(1, 11)
BASELINE_END = 11
# Field counts, including delta_ms. A BASELINE record continues with two fields per bucket.
FIELD_COUNTS = {
    SENT_SHORT: 2, SENT_LONG: 2, RECEIVED: 4, REPLIED: 3, FAILED: 4,
    CORRUPT: 2, SESSIONS: 4, ALIVE: 1, RESUMED: 1, BASELINE: 4, BASELINE_END: 2,
}  # fmt: skip
DELIVERY_NO, DELIVERY_UNKNOWN, DELIVERY_YES, NO_OUTCOME = range(4)


def parse_records(body: bytes) -> Iterator[tuple[int, list[int]]]:
    """Yields each record's type and LEB128 fields. A truncated last record is ignored."""
    stream = iter(body)
    for record_type in stream:
        if record_type not in FIELD_COUNTS:
            raise ValueError(f"unknown record type {record_type}")
        field_count = FIELD_COUNTS[record_type]
        fields: list[int] = []
        value = shift = 0
        for byte in stream:
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                fields.append(value)
                value = shift = 0
                if record_type == BASELINE and len(fields) == 4:
                    field_count += 2 * fields[3]
                if len(fields) == field_count:
                    yield record_type, fields
                    break


@dataclass
class EndpointRun:
    """One file. The arrays are indexed by sequence."""

    path: Path
    endpoint: int
    epoch: int
    ready_ms: int
    timeout_ms: int
    destinations: "array[int]" = field(default_factory=lambda: array("I"))
    send_times_ms: "array[int]" = field(default_factory=lambda: array("I"))
    deliveries: bytearray = field(default_factory=bytearray)
    is_received: bytearray = field(default_factory=bytearray)
    pauses_ms: list[tuple[int, int]] = field(default_factory=list)
    fence_ms: float = math.inf

    def read_records(self) -> Iterator[tuple[int, int, list[int]]]:
        now_ms = max(self.ready_ms, 0)
        for record_type, fields in parse_records(self.path.read_bytes().partition(b"\n")[2]):
            now_ms += fields[0]
            yield record_type, now_ms, fields

    def is_overdue(self, sequence: int, now_ms: int) -> bool:
        start_ms = self.send_times_ms[sequence]
        overdue_ms = now_ms - start_ms - self.timeout_ms - OUTCOME_ALLOWANCE_MS
        return overdue_ms > 0 and overdue_ms > sum(
            max(0, min(end, now_ms) - max(start, start_ms)) for start, end in self.pauses_ms
        )

    def describe_send(self, sequence: int) -> str:
        return f"sequence {sequence} of {self.path}"


class FleetCheck:
    def __init__(self, paths: list[Path], clock_tolerance_ms: int, allow_missing: bool = False) -> None:
        self.allow_missing = allow_missing
        self.clock_tolerance_ms = clock_tolerance_ms
        self.violations: list[Violation] = []
        self.counts: Counter[str] = Counter()
        self.runs = load_headers(paths)
        self.endpoints = {run.endpoint for run in self.runs}
        for run in self.runs:
            self._check_sends(run)
        senders = {(run.endpoint, run.epoch): run for run in self.runs if run.destinations}
        for run in self.runs:
            self._check_receptions(run, senders)
        for run in self.runs:
            self._compare_outcomes(run)

    def _report(self, promise: str, description: str) -> None:
        self.violations.append(Violation(promise, description))

    def _skip_missing(self, endpoint: int) -> bool:
        is_skipped = self.allow_missing and endpoint not in self.endpoints
        self.counts["unverifiable"] += is_skipped
        return is_skipped

    def _check_sends(self, run: EndpointRun) -> None:
        now_ms = 0
        for record_type, now_ms, fields in run.read_records():
            if record_type in (SENT_SHORT, SENT_LONG):
                run.destinations.append(fields[1])
                run.send_times_ms.append(now_ms)
                run.deliveries.append(NO_OUTCOME)
            elif record_type in (REPLIED, FAILED):
                sequence = len(run.deliveries) - 1 - fields[1]
                if sequence < 0 or run.deliveries[sequence] != NO_OUTCOME:
                    self._report("one outcome", f"extra outcome for {run.describe_send(sequence)}")
                    continue
                run.deliveries[sequence] = DELIVERY_YES if record_type == REPLIED else fields[3]
                self.counts["replied" if record_type == REPLIED else "failed"] += 1
                if run.is_overdue(sequence, now_ms):
                    self._report("outcome by timeout", f"{run.describe_send(sequence)} at {now_ms} ms")
            elif record_type == CORRUPT:
                self._report("integrity", f"{fields[1]} bytes at {now_ms} ms in {run.path}")
            elif record_type == RESUMED:
                run.pauses_ms.append((now_ms - fields[0], now_ms))
        run.is_received = bytearray(len(run.deliveries))
        self.counts["sent"] += len(run.deliveries)
        for sequence, delivery in enumerate(run.deliveries):
            if delivery == NO_OUTCOME and run.is_overdue(sequence, now_ms):
                self._report("outcome by timeout", f"no outcome for {run.describe_send(sequence)}")

    def _check_receptions(self, run: EndpointRun, senders: dict[tuple[int, int], EndpointRun]) -> None:
        pause_starts = {end: start for start, end in run.pauses_ms}
        for record_type, now_ms, fields in run.read_records():
            if record_type != RECEIVED:
                continue
            _, endpoint, epoch, sequence = fields
            self.counts["received"] += 1
            sender = senders.get((endpoint, epoch))
            if sender is None and self._skip_missing(endpoint):
                continue
            if sender is None or sequence >= len(sender.destinations):
                self._report("integrity", f"{run.path} holds unsent {(endpoint, epoch, sequence)}")
                continue
            if sender.is_received[sequence]:
                self._report("exactly once", f"{sender.describe_send(sequence)} again in {run.path}")
            sender.is_received[sequence] = 1
            if sender.destinations[sequence] != run.endpoint:
                self._report("right receiver", f"{sender.describe_send(sequence)} in {run.path}")
            latest_ms = sender.fence_ms + self.clock_tolerance_ms
            # A receiver can be stopped between dequeuing a message and writing its record.
            earliest_send_ms = sender.send_times_ms[sequence] - self.clock_tolerance_ms
            if now_ms > latest_ms and not earliest_send_ms <= pause_starts.get(now_ms, math.inf) <= latest_ms:
                self._report("no previous incarnation", f"{sender.describe_send(sequence)} at {now_ms} ms")

    def _compare_outcomes(self, run: EndpointRun) -> None:
        for sequence, (delivery, is_received) in enumerate(zip(run.deliveries, run.is_received, strict=True)):
            if (
                delivery == DELIVERY_YES
                and not is_received
                and not self._skip_missing(run.destinations[sequence])
            ):
                description = f"{run.describe_send(sequence)} to endpoint {run.destinations[sequence]}"
                self._report("confirmed means received", description)
            elif delivery == DELIVERY_NO and is_received:
                self._report("failure with delivery no means not received", run.describe_send(sequence))


def load_headers(paths: list[Path]) -> list[EndpointRun]:
    """Reads each file's header, and sets fence_ms to the earliest ready time of a later epoch."""
    by_endpoint: dict[int, list[EndpointRun]] = defaultdict(list)
    run_identifiers = set()
    for path in paths:
        with path.open("rb") as file:
            line = file.readline(65536)
        if not line:
            continue
        header = json.loads(line) if line.startswith(b"{") else {}
        if header.get("format") not in (FORMAT, FIRST_FORMAT):
            raise ValueError(f"{path} is not in the format {FORMAT}")
        run_identifiers.add((header["run"], header["start_unix_ms"]))
        run = EndpointRun(path, header["endpoint"], header["epoch"], header["ready_ms"], header["timeout_ms"])
        by_endpoint[run.endpoint].append(run)
    if len(run_identifiers) != 1:
        raise ValueError(
            f"found record files (*.tfr) of {len(run_identifiers)} runs; give those of exactly one"
        )
    for runs in by_endpoint.values():
        for run in runs:
            run.fence_ms = min(
                (other.ready_ms for other in runs if other.epoch > run.epoch), default=math.inf
            )
    return [run for runs in by_endpoint.values() for run in runs]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tframe_checker.fleet", description=__doc__)
    parser.add_argument("directory", type=Path, nargs="+", help="searched recursively for *.tfr")
    parser.add_argument("--clock-tolerance-ms", type=int, default=100, help="largest offset between machines")
    parser.add_argument(
        "--allow-missing", action="store_true", help="skip messages to and from endpoints that have no file"
    )
    arguments = parser.parse_args()
    paths = sorted({path for directory in arguments.directory for path in directory.rglob("*.tfr")})
    try:
        check = FleetCheck(paths, arguments.clock_tolerance_ms, arguments.allow_missing)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(f"{len(check.endpoints)} endpoints, {len(check.runs)} starts, messages: {dict(check.counts)}")
    print(format_violations(check.violations) or "no promise is broken")
    return 1 if check.violations or not check.counts["received"] else 0


if __name__ == "__main__":
    sys.exit(main())
