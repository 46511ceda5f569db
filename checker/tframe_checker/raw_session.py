"""The initiator's side of a fallback connection, for sending frames that a correct peer never would."""

import ipaddress
import socket
import struct

import xxhash

ANNOUNCE, CHUNK, HELLO, BIND = 5, 9, 23, 24
MAX_INTEGER = (1 << 62) - 1
MASK = (1 << 64) - 1


def encode_integers(*values: int) -> bytes:
    """Encodes each value in the eight-byte form of a QUIC variable-length integer."""
    return b"".join((value | 3 << 62).to_bytes(8) for value in values)


def encode_frame(frame_type: int, *fields: int) -> bytes:
    return bytes([frame_type]) + encode_integers(*fields)


def skip_integers(data: bytes, count: int) -> bytes:
    for _ in range(count):
        data = data[1 << (data[0] >> 6) :]
    return data


def mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def encode_ip(address: str) -> bytes:
    return ipaddress.IPv6Address(f"::ffff:{address}").packed


class RawSession:
    """Completes the handshake on a connected socket."""

    def __init__(self, connection: socket.socket, name: str, incarnation: int | None = None) -> None:
        self._connection, self._key, self._position = connection, 0, 0
        self._read_record()
        local_ip, local_port = connection.getsockname()
        # Version range, features, session, epoch, segment size, window scale and size verification.
        hello = encode_integers(1, 1, 0, 0, 0, 65535, 0, 0) + struct.pack("!QQ", 1, incarnation or local_port)
        hello += encode_ip(local_ip) + local_port.to_bytes(2) + encode_ip(connection.getpeername()[0])
        hello += encode_integers(len(name)) + name.encode()
        self.send_record(encode_frame(HELLO, len(hello)) + hello)
        answer = self._read_record()
        assert answer[0] == HELLO, f"expected a hello, got {answer!r}"
        self._key = int.from_bytes(skip_integers(answer[1:], 9)[:8])
        self.send_record(encode_frame(BIND, 1 << 30, 1 << 30))

    def _read_exactly(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            if not (part := self._connection.recv(length - len(data))):
                raise ConnectionError("the endpoint closed the connection")
            data += part
        return data

    def _read_record(self) -> bytes:
        return self._read_exactly(int.from_bytes(self._read_exactly(2)) - 2)[1:-8]

    def send_record(self, frames: bytes) -> None:
        record = struct.pack("!HB", len(frames) + 11, 0) + frames
        checksum = xxhash.xxh3_64_intdigest(record) ^ mix_bits(self._key ^ self._position)
        self._connection.sendall(record + checksum.to_bytes(8))
        self._position += len(record) + 8
