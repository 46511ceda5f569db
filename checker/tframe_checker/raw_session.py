"""One side of a fallback connection, for sending frames that a correct peer never would."""

import ipaddress
import socket
import struct
from contextlib import suppress

import xxhash

VERSION = 6
PADDING, PROBE, ANNOUNCE, CHUNK, MISSING, HELLO, BIND, OFFER = 0, 4, 5, 9, 15, 23, 24, 128
MAX_INTEGER = (1 << 62) - 1
MASK = (1 << 64) - 1


def encode_integers(*values: int) -> bytes:
    """Encodes each value in the eight-byte form of a QUIC variable-length integer."""
    return b"".join((value | 3 << 62).to_bytes(8) for value in values)


def encode_frame(frame_type: int, *fields: int) -> bytes:
    return bytes([frame_type]) + encode_integers(*fields)


def encode_offer(version: int) -> bytes:
    """Returns an offer that declines framing."""
    body = struct.pack("!BBBBHQQ", version, version, 0, 0, 1448, 0, 0)
    return bytes([OFFER, len(body)]) + body


def encode_address(ip: str, port: int) -> bytes:
    return ipaddress.IPv6Address(f"::ffff:{ip}").packed + port.to_bytes(2)


def skip_integers(data: bytes, count: int) -> bytes:
    for _ in range(count):
        data = data[1 << (data[0] >> 6) :]
    return data


def mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def encode_record(frames: bytes, key: int = 0, position: int = 0) -> bytes:
    record = struct.pack("!HB", len(frames) + 11, 0) + frames
    return record + (xxhash.xxh3_64_intdigest(record) ^ mix_bits(key ^ position)).to_bytes(8)


class RawSession:
    """Reads and writes records on a connected socket."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection, self._key, self._position = connection, 0, 0

    def run_handshake(self, name: str, *, incarnation: int = 0, claimed_port: int = 0) -> None:
        """Acts as the initiator. With claimed_port, states that it answers probes at that port."""
        local_ip, local_port = self._connection.getsockname()
        # Features, epoch, key, incarnation and fencing token.
        hello = encode_integers(0, 0) + struct.pack("!QQQ", 1, incarnation or local_port, 0)
        # The stated address, the bound one and the recipient's.
        hello += 2 * encode_address(local_ip, claimed_port or local_port)
        hello += encode_address(*self._connection.getpeername())
        # The name, with no subflow request and no credentials.
        hello += encode_integers(len(name)) + name.encode() + encode_integers(0, 0)
        self.send_record(encode_offer(VERSION))
        self.send_record(encode_frame(HELLO, len(hello)) + hello)
        while (answer := self.read_record())[0] == OFFER:
            pass
        if answer[0] != HELLO:
            raise ConnectionRefusedError(f"expected a hello, got {answer!r}")
        self._key = int.from_bytes(skip_integers(answer[1:], 3)[:8])
        # Epoch, probe flag, session, age and start. The numbers exceed any in use.
        bind = encode_integers(1 << 30, bool(claimed_port), 1 << 30, 0, 0)
        # Boot identifier, mask flag and secret.
        bind += bytes(8) + encode_integers(0) + bytes(range(16))
        self.send_record(encode_frame(BIND, len(bind)) + bind)

    def _read_exactly(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            if not (part := self._connection.recv(length - len(data))):
                raise ConnectionError("the endpoint closed the connection")
            data += part
        return data

    def read_record(self) -> bytes:
        return self._read_exactly(int.from_bytes(self._read_exactly(2)) - 2)[1:-8]

    def read_until_idle(self, timeout_s: float) -> bytes:
        """Returns the frames that arrive until the connection closes or is idle for timeout_s."""
        frames = b""
        self._connection.settimeout(timeout_s)
        with suppress(ConnectionError, TimeoutError):
            while True:
                frames += self.read_record()
        return frames

    def send_record(self, frames: bytes) -> None:
        record = encode_record(frames, self._key, self._position)
        self._connection.sendall(record)
        self._position += len(record)
