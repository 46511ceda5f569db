"""Traffic generators."""

import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from .payload import draw_long_length, draw_short_length
from .process import PipeProcess
from .record import ExpectedReceiver, Ownership

LengthDistribution = Callable[[random.Random], int]


class Destination(NamedTuple):
    """The `to` field of a send, and who must receive it."""

    to: str
    expected_receiver: ExpectedReceiver
    is_fail_fast: bool = False


def by_address(process: PipeProcess) -> Destination:
    return Destination(process.address, Ownership(process.address))


def by_name(process: PipeProcess) -> Destination:
    return Destination(process.name, process.name)


def mix_lengths(long_share: float) -> LengthDistribution:
    def draw_length(generator: random.Random) -> int:
        is_long = generator.random() < long_share
        return draw_long_length(generator) if is_long else draw_short_length(generator)

    return draw_length


@dataclass
class Load:
    """Sends at a fixed rate whenever sender can, until message_count messages are sent."""

    sender: PipeProcess
    destinations: Sequence[Destination]
    messages_per_second: float
    draw_length: LengthDistribution = draw_short_length
    timeouts_ms: Sequence[int] = (5000,)
    message_count: float = math.inf
    # Closes the loop: no send while the sender has this many messages or bytes without an outcome.
    window_messages: float = math.inf
    window_bytes: float = math.inf
    # A message that is due while this returns True is not sent, then or later.
    should_skip: Callable[[], bool] | None = None
    # Record indices of the messages sent.
    indices: list[int] = field(default_factory=list)
    credit: float = 0.0

    @property
    def is_finished(self) -> bool:
        return len(self.indices) >= self.message_count

    @property
    def is_window_open(self) -> bool:
        sender = self.sender
        return (
            sender.outstanding_count < self.window_messages and sender.outstanding_bytes < self.window_bytes
        )

    def stop(self) -> None:
        self.message_count = 0
