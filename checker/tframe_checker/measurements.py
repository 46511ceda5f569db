"""Figures computed from a record."""

import math
import threading
import time
from collections.abc import Iterable, Sequence
from itertools import pairwise

from .process import PipeProcess
from .record import Outcome, Record


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


def select_sent_between(record: Record, indices: Sequence[int], start: float, end: float) -> list[int]:
    return [index for index in indices if start <= record.submit_times[index] < end]


def get_latencies(record: Record, indices: Iterable[int]) -> list[float]:
    """Returns the time from send to delivery of each message, infinite if it was not delivered."""
    return [record.delivery_times[index] - record.submit_times[index] for index in indices]


def get_longest_stall(record: Record, indices: Sequence[int], start: float, end: float) -> float:
    """Returns the longest time from start on without a confirmation of a message sent before end."""
    times = [
        record.outcome_times[index] if record.outcomes[index].event == "confirmed" else math.inf
        for index in select_sent_between(record, indices, start, end)
    ]
    return max((later - earlier for earlier, later in pairwise([start, *sorted(times)])), default=math.inf)


def get_first_outcome_time(record: Record, indices: Sequence[int], outcome: Outcome, start: float) -> float:
    """Returns the time of the first such outcome among the messages sent after start."""
    later = select_sent_between(record, indices, start, math.inf)
    return min((record.outcome_times[i] for i in later if record.outcomes[i] == outcome), default=math.inf)


def get_worst_overdue(record: Record) -> tuple[float, float]:
    """Returns the most by which an outcome missed its timeout: in total, and while everything could run."""
    worst_total_s = worst_running_s = 0.0
    for index, end in enumerate(record.outcome_times):
        overdue_s = end - record.submit_times[index] - record.timeouts_ms[index] / 1000
        if worst_running_s < overdue_s < math.inf:
            worst_total_s = max(worst_total_s, overdue_s)
            worst_running_s = max(worst_running_s, overdue_s - record.get_unscheduled_seconds(index, end))
    return worst_total_s, worst_running_s


def get_link_bytes(length: int) -> int:
    """Counts a message as load is counted: its payload plus 78 bytes per 1,460-byte segment."""
    return length + 78 * math.ceil(length / 1460)


class ResourceMonitor:
    """Samples the resident bytes and descriptor count of a process until it is stopped."""

    def __init__(self, process: PipeProcess, interval_s: float = 0.05) -> None:
        self.samples: list[tuple[float, int, int]] = []
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample, args=(process, interval_s), daemon=True)
        self._thread.start()

    def _sample(self, process: PipeProcess, interval_s: float) -> None:
        while not self._is_stopped.wait(interval_s) and not process.is_killed:
            self.samples.append(
                (time.monotonic(), process.get_resident_bytes(), process.get_descriptor_count())
            )

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def get_peaks(self, start_fraction: float = 0.0, end_fraction: float = 1.0) -> tuple[float, int]:
        """Returns the peak resident MiB and descriptor count in a part of the samples."""
        count = len(self.samples)
        part = self.samples[int(start_fraction * count) : math.ceil(end_fraction * count)]
        return max(sample[1] for sample in part) / 2**20, max(sample[2] for sample in part)
