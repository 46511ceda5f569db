"""Self-identifying payloads, generated and compared as base64 text.

A payload is its message index as 12 decimal digits, which are valid base64, followed by a slice
of a random pool at an offset derived from the index. Bytes of another message, or at another
offset, therefore never compare equal.
"""

import base64
import math
import random

INDEX_DIGITS = 12
MIN_BYTES = 9
MAX_BYTES = 4 << 20
SHORT_BYTES = 1024

OFFSET_COUNT = 1_000_003
POOL = base64.b64encode(random.Random(0).randbytes(3 * OFFSET_COUNT + MAX_BYTES + 3)).decode()
PADDING = ("", "5w==", "5/c=")


def encode_payload(index: int, length: int) -> str:
    """Returns the base64 text of message index, for MIN_BYTES <= length <= MAX_BYTES."""
    group_count, remainder = divmod(length - MIN_BYTES, 3)
    start = index * 7919 % OFFSET_COUNT * 4
    return f"{index:012d}{POOL[start : start + 4 * group_count]}{PADDING[remainder]}"


def parse_index(data: str) -> int | None:
    digits = data[:INDEX_DIGITS]
    return int(digits) if len(digits) == INDEX_DIGITS and digits.isdigit() else None


def draw_short_length(generator: random.Random) -> int:
    return 200 + int(generator.random() * 801)


def draw_long_length(generator: random.Random) -> int:
    """Draws log-uniformly from 1,025 bytes to 4 MiB."""
    return int(math.exp(generator.uniform(math.log(SHORT_BYTES + 1.5), math.log(MAX_BYTES))))
