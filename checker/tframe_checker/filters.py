"""Middlebox behaviours."""

import ctypes
import random
import struct
import time
from bisect import insort
from collections import deque
from dataclasses import replace
from multiprocessing.sharedctypes import RawValue

from .middlebox import Filter
from .segment import ACK, FIN, PSH, RST, SEQUENCE_MODULUS, SYN, Segment, find_option, subtract_sequences

SACK_OPTION = 5
Flow = tuple[bytes, int, bytes, int]


class Resegment(Filter):
    """Splits every payload into pieces of at most 300 bytes."""

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        payload = segment.payload
        if not self.is_enabled.value or len(payload) <= 300:
            return [segment]
        self.hit_count.value += 1
        pieces = [
            replace(
                segment,
                sequence=segment.sequence + offset,
                payload=payload[offset : offset + 300],
                flags=segment.flags & ~(PSH | FIN),
            )
            for offset in range(0, len(payload), 300)
        ]
        pieces[-1].flags = segment.flags
        return pieces


class InjectResets(Filter):
    """Answers each framed segment that has payload with an exact RST to both endpoints."""

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        if not (self.is_enabled.value and segment.is_framed and segment.payload):
            return [segment]
        self.hit_count.value += 1
        reset = replace(segment, flags=RST | ACK, window=0, options=b"", payload=b"")
        return [reset, reset.reverse_direction()]


class RandomizeSequences(Filter):
    """Shifts the host's sequence numbers by a constant per connection, as a firewall does."""

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        offset = (segment.source_port + segment.destination_port) * 0x9E3779B1
        self.hit_count.value += 1
        if is_outbound:
            segment.sequence = (segment.sequence + offset) % SEQUENCE_MODULUS
        elif segment.flags & ACK:
            segment.acknowledgment -= offset
            if blocks := find_option(segment.options, SACK_OPTION):
                options = bytearray(segment.options)
                edges = (
                    (edge - offset) % SEQUENCE_MODULUS
                    for (edge,) in struct.iter_unpack("!I", options[blocks])
                )
                options[blocks] = b"".join(edge.to_bytes(4) for edge in edges)
                segment.options = bytes(options)
        return [segment]


class Impair(Filter):
    """Drops, duplicates, delays or corrupts segments, each with the given probability.

    A corrupted segment gets a correct TCP checksum, so only the transport's own checksum can detect it.
    """

    def __init__(self, seed: int, loss: float, duplication: float, delay: float, corruption: float) -> None:
        super().__init__()
        self.loss, self.duplication, self.delay, self.corruption = loss, duplication, delay, corruption
        self._generator = random.Random(seed)
        self._held: list[tuple[float, Segment]] = []

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        if not self.is_enabled.value:
            return [segment]
        generator = self._generator
        if generator.random() < self.duplication:
            self._hold_segment(replace(segment), generator.choice((0.0, 0.01, 0.5)))
        if segment.payload and generator.random() < self.corruption:
            payload = bytearray(segment.payload)
            payload[generator.randrange(len(payload))] ^= 1 << generator.randrange(8)
            segment.payload = bytes(payload)
            self.hit_count.value += 1
        if generator.random() < self.delay:
            self._hold_segment(segment, generator.random() * 0.02)
            return []
        return [] if generator.random() < self.loss else [segment]

    def _hold_segment(self, segment: Segment, delay_s: float) -> None:
        self.hit_count.value += 1
        self._held.append((time.monotonic() + delay_s, segment))
        self._held.sort(key=lambda entry: entry[0], reverse=True)

    def release_segments(self) -> list[Segment]:
        due = []
        while self._held and self._held[-1][0] <= time.monotonic():
            due.append(self._held.pop()[1])
        return due


class DelayAndReplay(Filter):
    """Stores the host's outbound segments, withholds them while enabled, and replays all on request."""

    def __init__(self) -> None:
        super().__init__(is_enabled=False)
        self.is_replay_requested = RawValue(ctypes.c_bool, False)
        self._stored: list[Segment] = []

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        if not is_outbound:
            return [segment]
        self._stored.append(segment)
        if not self.is_enabled.value:
            return [segment]
        self.hit_count.value += bool(segment.payload)
        return []

    def release_segments(self) -> list[Segment]:
        if not self.is_replay_requested.value:
            return []
        self.is_replay_requested.value = False
        return [segment for segment in self._stored if not segment.flags & (RST | FIN)]


class HoldHole(Filter):
    """Once enabled, drops the next tagged segment and its retransmissions for duration_s."""

    def __init__(self, duration_s: float) -> None:
        super().__init__(is_enabled=False)
        self.duration_s = duration_s
        self.start_time = RawValue(ctypes.c_double, 0.0)
        self._sequence = -1

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        if not (is_outbound and segment.slot and segment.payload):
            return [segment]
        if self.is_enabled.value:
            self._sequence = segment.sequence
            self.start_time.value = time.monotonic()
            self.is_enabled.value = False
        if segment.sequence == self._sequence and time.monotonic() < self.start_time.value + self.duration_s:
            self.hit_count.value += 1
            return []
        return [segment]


class QueueOutOfOrder(Filter):
    """Holds segments behind a hole until it is filled, as a firewall that inspects streams does."""

    def __init__(self) -> None:
        super().__init__()
        self._next_sequences: dict[Flow, int] = {}
        self._queues: dict[Flow, list[Segment]] = {}

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        flow = segment.flow
        if segment.flags & SYN:
            self._next_sequences[flow] = (segment.sequence + 1) % SEQUENCE_MODULUS
            self._queues[flow] = []
        if not segment.payload or flow not in self._queues:
            return [segment]
        queue, expected = self._queues[flow], self._next_sequences[flow]
        self.hit_count.value += subtract_sequences(segment.sequence, expected) > 0
        insort(queue, segment, key=lambda each: subtract_sequences(segment.sequence, each.sequence))
        released = []
        while queue and subtract_sequences(queue[-1].sequence, expected) <= 0:
            released.append(queue.pop())
            advance = subtract_sequences(released[-1].sequence + len(released[-1].payload), expected)
            expected = (expected + max(advance, 0)) % SEQUENCE_MODULUS
        self._next_sequences[flow] = expected
        return released


class InjectStraySegments(Filter):
    """Adds an RST and a data segment with random content after every tenth framed segment.

    Their sequence numbers are up to sequence_range ahead of the real ones: 2**32 models a sender that
    knows only the 4-tuple, and a small range one that guessed the window.
    """

    def __init__(self, seed: int, sequence_range: int) -> None:
        super().__init__(is_enabled=False)
        self.sequence_range = sequence_range
        self._generator = random.Random(seed)

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        generator = self._generator
        if not (self.is_enabled.value and segment.is_framed) or generator.random() > 0.1:
            return [segment]
        self.hit_count.value += 1
        end = segment.sequence + len(segment.payload)
        stray = replace(segment, sequence=end + generator.randrange(1, self.sequence_range), options=b"")
        if self.sequence_range == SEQUENCE_MODULUS:
            stray.acknowledgment = generator.getrandbits(32)
        data = generator.randbytes(generator.choice((1, 100, 1460)))
        return [
            segment,
            replace(stray, flags=RST, window=0, payload=b""),
            replace(
                stray,
                flags=ACK,
                window=0x8000 | generator.getrandbits(generator.choice((10, 15))),
                payload=data,
            ),
        ]


class KeepHalfOpenEntries(Filter):
    """Keeps the first SYN of a 4-tuple until a SYN-ACK or RST answers it, and drops any other answer.

    No packet of the initiator and no timeout removes the entry, which is the worst case of an inline IPS.
    """

    def __init__(self) -> None:
        super().__init__()
        self._expected_acknowledgments: dict[Flow, int] = {}

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        entries = self._expected_acknowledgments
        if segment.flags & (SYN | ACK) == SYN:
            entries.setdefault(segment.reverse_direction().flow, (segment.sequence + 1) % SEQUENCE_MODULUS)
        elif segment.flags & (SYN | RST) and segment.flow in entries:
            if segment.acknowledgment != entries[segment.flow]:
                self.hit_count.value += 1
                return []
            del entries[segment.flow]
        return [segment]


class Delay(Filter):
    """Delays every segment by at least delay_s, in order."""

    def __init__(self, delay_s: float) -> None:
        super().__init__()
        self.delay_s = delay_s
        self._held: deque[tuple[float, Segment]] = deque()

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        self._held.append((time.monotonic() + self.delay_s, segment))
        return []

    def release_segments(self) -> list[Segment]:
        due = []
        while self._held and self._held[0][0] <= time.monotonic():
            due.append(self._held.popleft()[1])
        return due
